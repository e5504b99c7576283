//! Bounded reading of HTTP/1.1 message heads, for CONNECT and the WebSocket upgrade.

use std::io;

use httparse::{EMPTY_HEADER, Header, ParserConfig, Status};
use tokio::io::AsyncRead;

use crate::socket::read_more;

/// A listener reads requests from anyone, within its memory for a pending handshake.
const MAX_REQUEST_SIZE: usize = 16 << 10;
const MAX_REQUEST_HEADER_COUNT: usize = 100;
/// As much as browsers accept.
const MAX_RESPONSE_SIZE: usize = 256 << 10;

/// A complete head, and the bytes that were read after it.
pub struct Head<StartLine> {
    pub start_line: StartLine,
    /// Everything that was read.
    pub received: Vec<u8>,
    length: usize,
    headers: Vec<(String, String)>,
}

pub struct RequestLine {
    pub method: String,
    pub path: String,
}

/// Reads a response head, whose start line is reduced to the status code. Interim responses are skipped.
pub async fn read_response(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Head<u16>> {
    let mut config = ParserConfig::default();
    config
        .allow_spaces_after_header_name_in_responses(true)
        .allow_obsolete_multiline_headers_in_responses(true)
        .allow_multiple_spaces_in_response_status_delimiters(true)
        .allow_space_before_first_header_name(true)
        .ignore_invalid_headers_in_responses(true);
    read_head(stream, MAX_RESPONSE_SIZE, |bytes| {
        let (mut headers, mut offset) = (vec![EMPTY_HEADER; bytes.iter().filter(|&&byte| byte == b'\n').count()], 0);
        loop {
            let mut response = httparse::Response::new(&mut headers);
            let Status::Complete(length) = config.parse_response(&mut response, &bytes[offset..])? else {
                return Ok(None);
            };
            offset += length;
            if !matches!(response.code, Some(100 | 102..200)) {
                return Ok(response.code.map(|code| Head::new(code, offset, response.headers)));
            }
        }
    })
    .await
}

pub async fn read_request(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Head<RequestLine>> {
    read_head(stream, MAX_REQUEST_SIZE, |bytes| {
        let mut headers = [EMPTY_HEADER; MAX_REQUEST_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        let Status::Complete(length) = request.parse(bytes)? else { return Ok(None) };
        let Some((method, path)) = request.method.zip(request.path) else { return Ok(None) };
        Ok(Some(Head::new(RequestLine { method: method.into(), path: path.into() }, length, request.headers)))
    })
    .await
}

async fn read_head<StartLine>(
    stream: &mut (impl AsyncRead + Unpin),
    max_size: usize,
    parse: impl Fn(&[u8]) -> Result<Option<Head<StartLine>>, httparse::Error>,
) -> io::Result<Head<StartLine>> {
    let mut received = Vec::new();
    loop {
        read_more(stream, &mut received, max_size).await?;
        match parse(&received) {
            Ok(Some(head)) => return Ok(Head { received, ..head }),
            Ok(None) => {}
            Err(error) => return Err(io::Error::new(io::ErrorKind::InvalidData, format!("malformed HTTP: {error}"))),
        }
    }
}

impl<StartLine> Head<StartLine> {
    fn new(start_line: StartLine, length: usize, headers: &[Header<'_>]) -> Self {
        let copy_header = |header: &Header<'_>| Some((header.name.into(), str::from_utf8(header.value).ok()?.into()));
        Self { start_line, received: Vec::new(), length, headers: headers.iter().filter_map(copy_header).collect() }
    }

    /// Returns the values of every header called `name`.
    pub fn get_headers(&self, name: &str) -> Vec<&str> {
        self.headers.iter().filter(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value.as_str()).collect()
    }

    /// Reads the rest of a response whose connection stays open.
    pub async fn skip_body(self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        let is_chunked = !self.get_headers("transfer-encoding").is_empty();
        let size = self.get_headers("content-length").first().and_then(|text| text.trim().parse().ok()).unwrap_or(0);
        let mut body = self.into_remainder();
        while if is_chunked { !is_chunked_body_complete(&body) } else { body.len() < size } {
            read_more(stream, &mut body, MAX_RESPONSE_SIZE).await?;
        }
        Ok(())
    }

    /// Returns the bytes that were read after the head.
    pub fn into_remainder(mut self) -> Vec<u8> {
        self.received.split_off(self.length)
    }
}

fn is_chunked_body_complete(mut body: &[u8]) -> bool {
    while let Ok(Status::Complete((offset, size))) = httparse::parse_chunk_size(body) {
        if size == 0 {
            return body.ends_with(b"\r\n\r\n");
        }
        let data_size = usize::try_from(size).unwrap_or(usize::MAX).saturating_add("\r\n".len());
        body = body[offset..].get(data_size..).unwrap_or_default();
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn body_is_skipped_to_its_end() {
        let chunks = "9\r\n\r\n0\r\n\r\nab\r\n0\r\nTrailer: a\r\n\r\n";
        for (header, body) in [("Content-Length: 3", "abc"), ("Transfer-Encoding: chunked", chunks), ("A: a", "")] {
            let head = format!("HTTP/1.1 407 No\r\n{header}\r\n\r\n");
            for size in 0..=body.len() {
                let response = read_response(&mut head.as_bytes()).await.unwrap();
                assert_eq!(response.skip_body(&mut &body.as_bytes()[..size]).await.is_ok(), size == body.len());
            }
        }
    }

    #[tokio::test]
    async fn response_may_be_as_irregular_as_browsers_allow() {
        let cookies = format!("Set-Cookie: {}\r\n", "a".repeat(200)).repeat(120);
        let text = format!(
            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: a\r\n\r\nHTTP/1.0  407  No\r\n{cookies}\
             Via : a,\r\n b\r\nno colon\r\nProxy-Authenticate : Basic\n\r\nbody"
        );
        let head = read_response(&mut text.as_bytes()).await.unwrap();
        assert_eq!((head.start_line, head.get_headers("proxy-authenticate")), (407, vec!["Basic"]));
        assert_eq!(head.into_remainder(), b"body");
    }
}
