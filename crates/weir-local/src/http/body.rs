//! Finds the end of a message's body (RFC 9112, sections 6 and 7). It changes and holds no byte.

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the chunked coding is invalid")]
pub struct ChunkError;

/// What remains of a body.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BodyFraming {
    Length(u64),
    Chunked(ChunkState),
    UntilClose,
}

/// What the next byte of a chunked body belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ChunkState {
    /// With the value of the digits so far.
    Size(Option<u64>),
    /// The rest of the size line, with the chunk's size.
    Extension(u64),
    /// With the bytes that remain.
    Data(u64),
    DataEnd,
    Trailer {
        is_line_empty: bool,
    },
}

impl BodyFraming {
    pub const COMPLETE: Self = Self::Length(0);
    pub const CHUNKED: Self = Self::Chunked(ChunkState::Size(None));

    pub fn is_complete(self) -> bool {
        self == Self::COMPLETE
    }

    /// Returns how many of the next bytes belong to the body whatever their values.
    pub fn get_opaque_size(self) -> usize {
        match self {
            Self::Length(size) | Self::Chunked(ChunkState::Data(size)) => size.try_into().unwrap_or(usize::MAX),
            Self::Chunked(_) => 0,
            Self::UntilClose => usize::MAX,
        }
    }

    /// Advances over the longest valid prefix of `data` that belongs to the body, and returns its size. It fails only
    /// at the first byte of `data`.
    pub fn scan_bytes(&mut self, data: &[u8]) -> Result<usize, ChunkError> {
        let mut index = 0;
        while index < data.len() && !self.is_complete() {
            let size = self.get_opaque_size().clamp(1, data.len() - index);
            *self = match *self {
                Self::UntilClose => Self::UntilClose,
                Self::Length(length) => Self::Length(length - size as u64),
                Self::Chunked(state) => match state.consume_bytes(data[index], size as u64) {
                    Some(next) => next,
                    None if index > 0 => break,
                    None => return Err(ChunkError),
                },
            };
            index += size;
        }
        Ok(index)
    }
}

impl ChunkState {
    /// Takes `data_size` bytes of a chunk's data, or else `byte`. Like browsers, it accepts LF alone as a line's end.
    fn consume_bytes(self, byte: u8, data_size: u64) -> Option<BodyFraming> {
        Some(BodyFraming::Chunked(match (self, byte) {
            (Self::Data(size), _) if size > data_size => Self::Data(size - data_size),
            (Self::Data(_), _) | (Self::DataEnd, b'\r') => Self::DataEnd,
            (Self::DataEnd, b'\n') => Self::Size(None),
            (Self::DataEnd, _) => return None,
            (Self::Trailer { is_line_empty: true }, b'\n') => return Some(BodyFraming::COMPLETE),
            (Self::Size(Some(0)) | Self::Extension(0) | Self::Trailer { .. }, b'\n') => {
                Self::Trailer { is_line_empty: true }
            }
            (Self::Trailer { is_line_empty }, _) => Self::Trailer { is_line_empty: is_line_empty && byte == b'\r' },
            (Self::Size(Some(size)) | Self::Extension(size), b'\n') => Self::Data(size),
            (Self::Size(Some(size)), b';' | b' ' | b'\t' | b'\r') | (Self::Extension(size), _) => Self::Extension(size),
            (Self::Size(size), _) => {
                Self::Size(Some(size.unwrap_or(0).checked_mul(16)? + u64::from(char::from(byte).to_digit(16)?)))
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn body_ends_at_the_same_byte_however_it_is_split() {
        for (initial_framing, body) in [
            (BodyFraming::Length(5), "0\r\n\r\n"),
            (BodyFraming::CHUNKED, "5;a=\"b\"\r\n0\r\n\r\n\r\n00A \r\n0123456789\r\n0;c\r\nDigest: 1\r\n\r\n"),
            (BodyFraming::CHUNKED, "1\na\n0\n\n"),
        ] {
            let data = format!("{body}GET / HTTP/1.1\r\n\r\n");
            for part_size in 1..data.len() {
                let mut framing = initial_framing;
                let size: usize = data.as_bytes().chunks(part_size).map(|part| framing.scan_bytes(part).unwrap()).sum();
                assert_eq!((size, framing), (body.len(), BodyFraming::COMPLETE), "{body:?} {part_size}");
            }
        }
    }

    #[test]
    fn invalid_chunk_fails_after_the_valid_prefix() {
        for (prefix, rest) in
            [("1\r\na", "b\r\n"), ("1", "g\r\n"), ("ffffffffffffffff", "f\r\n"), ("1\r\na\r\n", "\r\n")]
        {
            let mut framing = BodyFraming::CHUNKED;
            assert_eq!(framing.scan_bytes(format!("{prefix}{rest}").as_bytes()), Ok(prefix.len()));
            assert_eq!(framing.scan_bytes(rest.as_bytes()), Err(ChunkError));
        }
    }
}
