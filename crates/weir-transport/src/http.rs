//! Bounded reading of HTTP/1.1 message heads, for CONNECT and the WebSocket upgrade.

use std::io;

use httparse::{EMPTY_HEADER, Header, Status};
use tokio::io::AsyncRead;

use crate::socket::read_more;

const MAX_HEAD_SIZE: usize = 16 * 1024;
const MAX_HEADER_COUNT: usize = 100;

/// A complete head, and the bytes that were read after it. Headers are parsed on demand, which keeps one copy.
pub struct Head<StartLine> {
    pub start_line: StartLine,
    /// Everything that was read.
    pub received: Vec<u8>,
    length: usize,
}

pub struct RequestLine {
    pub method: String,
    pub path: String,
}

/// Reads a response head, whose start line is reduced to the status code.
pub async fn read_response(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Head<u16>> {
    read_head(stream, |bytes| {
        let mut headers = [EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut response = httparse::Response::new(&mut headers);
        let Status::Complete(length) = response.parse(bytes)? else { return Ok(None) };
        Ok(response.code.map(|code| (code, length)))
    })
    .await
}

pub async fn read_request(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Head<RequestLine>> {
    read_head(stream, |bytes| {
        let mut headers = [EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        let Status::Complete(length) = request.parse(bytes)? else { return Ok(None) };
        let fields = request.method.zip(request.path);
        Ok(fields.map(|(method, path)| (RequestLine { method: method.into(), path: path.into() }, length)))
    })
    .await
}

async fn read_head<StartLine>(
    stream: &mut (impl AsyncRead + Unpin),
    parse: impl Fn(&[u8]) -> Result<Option<(StartLine, usize)>, httparse::Error>,
) -> io::Result<Head<StartLine>> {
    let mut received = Vec::new();
    loop {
        read_more(stream, &mut received, MAX_HEAD_SIZE).await?;
        match parse(&received) {
            Ok(Some((start_line, length))) => return Ok(Head { start_line, received, length }),
            Ok(None) => {}
            Err(error) => return Err(io::Error::new(io::ErrorKind::InvalidData, format!("malformed HTTP: {error}"))),
        }
    }
}

impl<StartLine> Head<StartLine> {
    /// Returns the values of every header called `name`.
    pub fn get_headers(&self, name: &str) -> Vec<&str> {
        let head = self.received[..self.length].trim_ascii_start();
        let start = head.iter().position(|byte| *byte == b'\n').map_or(0, |index| index + 1);
        let mut headers = [EMPTY_HEADER; MAX_HEADER_COUNT];
        let headers: &[Header<'_>] = match httparse::parse_headers(&head[start..], &mut headers) {
            Ok(Status::Complete((_, headers))) => headers,
            _ => &[],
        };
        let matching = headers.iter().filter(|header| header.name.eq_ignore_ascii_case(name));
        matching.filter_map(|header| str::from_utf8(header.value).ok()).collect()
    }

    /// Returns the bytes that were read after the head.
    pub fn into_remainder(mut self) -> Vec<u8> {
        self.received.split_off(self.length)
    }
}
