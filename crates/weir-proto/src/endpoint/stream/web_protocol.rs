//! Recognizes the streams that a browser or an HTTP library keeps in a pool for later requests to the same host.

const TLS_HANDSHAKE: u8 = 0x16;
const TLS_MAJOR_VERSION: u8 = 3;
/// The header of a SETTINGS frame of less than 256 bytes. `None` is its size.
const HTTP2_SETTINGS_HEADER: [Option<u8>; 9] =
    [Some(0), Some(0), None, Some(4), Some(0), Some(0), Some(0), Some(0), Some(0)];

/// Returns whether a stream on which the application has first sent `data` may carry HTTP or TLS.
pub(super) fn may_be_web_protocol(data: &[u8]) -> bool {
    let method_size = data.iter().take_while(|byte| byte.is_ascii_uppercase()).count();
    match (method_size, &data[method_size..]) {
        (_, []) | (0, [TLS_HANDSHAKE] | [TLS_HANDSHAKE, TLS_MAJOR_VERSION, ..]) | (1.., [b' ', b'/' | b'*', ..]) => {
            true
        }
        (1.., rest) => rest.iter().zip(b" http").all(|(byte, expected)| byte == expected),
        _ => false,
    }
}

/// Returns whether a stream may carry HTTP if its service speaks first, as only HTTP/2 allows, and sends `data` at
/// `offset`.
pub(super) fn may_be_web_greeting<'a>(offset: u64, data: impl Iterator<Item = &'a u8>) -> bool {
    let header = HTTP2_SETTINGS_HEADER.into_iter().skip(offset.try_into().unwrap_or(usize::MAX));
    data.zip(header).all(|(&byte, expected)| expected.is_none_or(|expected| byte == expected))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_prefix_of_http_and_tls_matches_and_other_protocols_do_not() {
        for data in ["POST /a HTTP/1.1", "PRI * HTTP/2.0", "GET http://a/ HTTP/1.1", "\x16\x03\x01\x02"] {
            assert!((0..=data.len()).all(|size| may_be_web_protocol(&data.as_bytes()[..size])), "{data:?}");
        }
        for data in ["SSH-2.0-OpenSSH", "EHLO host", "\0\0\0\x08", "*1\r\n", "hello"] {
            assert!(!may_be_web_protocol(data.as_bytes()), "{data:?}");
        }
    }
}
