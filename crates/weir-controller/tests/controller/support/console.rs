//! An HTTP client for the web console.

use std::net::SocketAddr;

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};

#[derive(Debug)]
pub struct HttpResponse {
    pub status: u16,
    head: String,
    pub body: String,
}

impl HttpResponse {
    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }

    /// Returns each piece of the body between `start` and the next `end`.
    pub fn list_between<'a>(&'a self, start: &'a str, end: &str) -> Vec<&'a str> {
        self.body.split(start).skip(1).map(|rest| rest.split(end).next().unwrap()).collect()
    }
}

/// `line` is a method and a target. Each of `headers` ends with CRLF.
pub async fn exchange_messages(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    line: &str,
    headers: &str,
    body: &str,
) -> HttpResponse {
    let request =
        format!("{line} HTTP/1.1\r\nHost: controller.test\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut text = String::new();
    stream.read_to_string(&mut text).await.unwrap();
    let (head, body) = text.split_once("\r\n\r\n").unwrap();
    HttpResponse { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
}

/// A browser's state, for `controller.console_listen`.
#[derive(Clone)]
pub struct ConsoleClient {
    pub address: SocketAddr,
    pub cookie: String,
}

impl ConsoleClient {
    pub async fn log_in(address: SocketAddr, token: &str) -> Self {
        let client = Self { address, cookie: String::new() };
        let response = client.send_request("POST /console/login", "", &format!("token={token}")).await;
        assert_eq!(response.status, 303, "{response:?}");
        Self { cookie: response.get_header("set-cookie").unwrap().split(';').next().unwrap().into(), ..client }
    }

    pub async fn send_request(&self, line: &str, headers: &str, body: &str) -> HttpResponse {
        let headers = format!("Cookie: other=1; {}\r\n{headers}", self.cookie);
        exchange_messages(TcpStream::connect(self.address).await.unwrap(), line, &headers, body).await
    }

    /// `target` is below `/console/`.
    pub async fn fetch_page(&self, target: &str) -> HttpResponse {
        self.send_request(&format!("GET /console/{target}"), "", "").await
    }
}
