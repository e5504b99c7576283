//! Gets the text of a PAC file, without a proxy.

use std::{io, io::Read, path::Path};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    task::spawn_blocking,
};
use url::{Position, Url};

use super::PacFile;
use crate::{Address, HttpsStream, http};

/// As much as Chromium accepts.
const MAX_SIZE: u64 = 1 << 20;
const MAX_REDIRECT_COUNT: usize = 5;

enum Response {
    Body(Vec<u8>),
    Redirect(String),
}

/// Accepts an absolute path too.
pub fn parse_url(text: &str) -> Option<Url> {
    let url = if Path::new(text).is_absolute() { Url::from_file_path(text).ok() } else { Url::parse(text).ok() };
    url.filter(|url| ["http", "https", "file"].contains(&url.scheme()) && url.password().is_none())
}

/// Formats `url` for messages and logs, without the userinfo, query and fragment, which may hold a token.
pub fn redact_url(url: &Url) -> String {
    format!("{}{}", &url[..Position::BeforeUsername], &url[Position::BeforeHost..Position::AfterPath])
}

impl PacFile {
    pub(super) async fn download_script(&self, mut url: Url) -> io::Result<String> {
        if url.scheme() == "file" {
            let path = url.to_file_path().map_err(|()| io::Error::other("the URL is no local path"))?;
            let read_file = || {
                let mut bytes = Vec::new();
                std::fs::File::open(path)?.take(MAX_SIZE + 1).read_to_end(&mut bytes).map(|_| bytes)
            };
            return decode_text(&spawn_blocking(read_file).await??);
        }
        for _ in 0..=MAX_REDIRECT_COUNT {
            let address = url.host().zip(url.port_or_known_default()).filter(|_| url.scheme().starts_with("http"));
            let (host, port) =
                address.ok_or_else(|| io::Error::other(format!("it redirects to {}", redact_url(&url))))?;
            let address = Address { host: host.to_owned(), port };
            let stream = TcpStream::connect(&self.resolver.resolve(&address, super::LOAD_TIMEOUT).await?[..]).await?;
            let response = match url.scheme() {
                "https" => request_page(HttpsStream::connect(stream, &address.host).await?, &url).await?,
                _ => request_page(stream, &url).await?,
            };
            match response {
                Response::Body(bytes) => return decode_text(&bytes),
                Response::Redirect(location) => url = url.join(&location).map_err(io::Error::other)?,
            }
        }
        Err(io::Error::other(format!("it has more than {MAX_REDIRECT_COUNT} redirects")))
    }
}

/// No response to HTTP/1.0 is chunked.
async fn request_page(mut stream: impl AsyncRead + AsyncWrite + Unpin, url: &Url) -> io::Result<Response> {
    let (authority, path) =
        (&url[Position::BeforeHost..Position::AfterPort], &url[Position::BeforePath..Position::AfterQuery]);
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {authority}\r\nAccept: */*\r\n\r\n").as_bytes()).await?;
    stream.flush().await?;
    let head = http::read_response(&mut stream).await?;
    match (head.start_line, &head.get_headers("location")[..]) {
        (200, _) => {}
        (300..400, &[location]) => return Ok(Response::Redirect(location.into())),
        (status, _) => return Err(io::Error::other(format!("its server answered with status {status}"))),
    }
    let size = head.get_headers("content-length").first().and_then(|text| text.trim().parse::<u64>().ok());
    let (remainder, mut body, limit) = (head.into_remainder(), Vec::new(), size.unwrap_or(u64::MAX).min(MAX_SIZE + 1));
    match AsyncReadExt::chain(&remainder[..], stream).take(limit).read_to_end(&mut body).await {
        // Many servers end TLS without `close_notify`.
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
        _ if size.is_some() && (body.len() as u64) < limit => Err(io::Error::other("its server's response was cut")),
        _ => Ok(Response::Body(body)),
    }
}

/// Windows' editors also save UTF-16, and old files have comments in a code page.
pub fn decode_text(bytes: &[u8]) -> io::Result<String> {
    let decode_utf16 = |bytes: &[u8], decode_unit: fn([u8; 2]) -> u16| {
        String::from_utf16_lossy(&bytes.as_chunks().0.iter().copied().map(decode_unit).collect::<Vec<_>>())
    };
    match bytes {
        _ if bytes.len() as u64 > MAX_SIZE => Err(io::Error::other(format!("it is larger than {MAX_SIZE} bytes"))),
        [0xff, 0xfe, rest @ ..] => Ok(decode_utf16(rest, u16::from_le_bytes)),
        [0xfe, 0xff, rest @ ..] => Ok(decode_utf16(rest, u16::from_be_bytes)),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => Ok(String::from_utf8_lossy(rest).into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_encoding_of_an_editor_gives_the_same_text() {
        for bytes in [&b"a;"[..], b"\xef\xbb\xbfa;", b"\xff\xfea\0;\0", b"\xfe\xff\0a\0;"] {
            assert_eq!(decode_text(bytes).unwrap(), "a;");
        }
        assert!(decode_text(&vec![b' '; MAX_SIZE as usize + 1]).is_err());
    }

    #[tokio::test]
    async fn only_a_whole_body_is_accepted() {
        for (response, expected) in [
            ("200 OK\r\n\r\nabc", Some("abc")),
            ("200 OK\r\nContent-Length: 2\r\n\r\nabc", Some("ab")),
            ("200 OK\r\nContent-Length: 4\r\n\r\nabc", None),
            ("404 Not Found\r\n\r\nabc", None),
        ] {
            let (response, url) = (format!("HTTP/1.1 {response}"), parse_url("http://a/").unwrap());
            let result = request_page(tokio::io::join(response.as_bytes(), tokio::io::sink()), &url).await;
            let body = if let Ok(Response::Body(body)) = result { String::from_utf8(body).ok() } else { None };
            assert_eq!(body.as_deref(), expected, "{response}");
        }
    }
}
