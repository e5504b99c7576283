//! Ways to open a stream to a service.

pub(crate) mod chunked;
pub(crate) mod library;
pub(crate) mod stdio;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;

use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use self::chunked::ChunkedStream;

const MAX_HTTP_RESPONSE_SIZE: usize = 8192;
/// Both proxy protocols require a password beside the username that selects a circuit.
const PROXY_PASSWORD: &str = "x";

/// One client of the system under test.
pub trait Dialer: Send + Sync {
    /// Opens a stream to `service`. Streams with different `circuit_index` values should use different circuits.
    fn open_stream<'a>(&'a self, service: &'a ServiceAddress, circuit_index: Option<usize>) -> OpenFuture<'a>;
}

pub type OpenFuture<'a> = Pin<Box<dyn Future<Output = io::Result<Box<dyn Transport>>> + Send + 'a>>;

/// An open byte stream.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {
    /// Returns the local and peer socket addresses, by which the checker joins node logs to the history.
    fn get_addresses(&self) -> Option<(SocketAddr, SocketAddr)> {
        None
    }

    /// Makes the coming drop abort the stream, if a drop would otherwise look like EOF to the peer.
    fn reset_on_drop(&mut self) {}
}

impl Transport for TcpStream {
    fn get_addresses(&self) -> Option<(SocketAddr, SocketAddr)> {
        self.local_addr().ok().zip(self.peer_addr().ok())
    }

    fn reset_on_drop(&mut self) {
        // Setting SO_LINGER fails only for an invalid descriptor.
        let _ = self.set_zero_linger();
    }
}

/// A service's name, and the host and port by which a proxy knows it.
#[derive(Clone, Debug)]
pub struct ServiceAddress {
    pub name: String,
    pub host: String,
    pub port: u16,
}

/// A client that is reached over TCP.
#[derive(Clone, Debug)]
pub enum TcpDialer {
    /// Connects to the service's host and port.
    Direct,
    /// Connects to the port forward listed under the service's name.
    Forward(BTreeMap<String, SocketAddr>),
    Socks(SocketAddr),
    HttpConnect(SocketAddr),
    /// Sends one plain request through an HTTP proxy, and uses its body and the response's as the stream.
    HttpRequest(SocketAddr),
}

impl Dialer for TcpDialer {
    fn open_stream<'a>(&'a self, service: &'a ServiceAddress, circuit_index: Option<usize>) -> OpenFuture<'a> {
        Box::pin(async move {
            let mut stream = match self {
                Self::Direct => TcpStream::connect((service.host.as_str(), service.port)).await?,
                Self::Forward(forwards) => match forwards.get(&service.name) {
                    Some(address) => TcpStream::connect(address).await?,
                    None => return Err(io::Error::other(format!("no forward for service {}", service.name))),
                },
                Self::Socks(proxy) | Self::HttpConnect(proxy) | Self::HttpRequest(proxy) => {
                    TcpStream::connect(proxy).await?
                }
            };
            stream.set_nodelay(true)?;
            let username = circuit_index.map(|index| format!("circuit-{index}"));
            match self {
                Self::Direct | Self::Forward(_) => {}
                Self::Socks(_) => negotiate_socks(&mut stream, service, username.as_deref()).await?,
                Self::HttpConnect(_) => negotiate_http(&mut stream, service, username.as_deref()).await?,
                Self::HttpRequest(_) => {
                    let (authority, headers) = format_http_target(service, username.as_deref());
                    let head =
                        format!("POST http://{authority}/ HTTP/1.1\r\n{headers}Transfer-Encoding: chunked\r\n\r\n");
                    return Ok(Box::new(ChunkedStream::new(stream, &head, Vec::new())) as Box<dyn Transport>);
                }
            }
            Ok(Box::new(stream) as Box<dyn Transport>)
        })
    }
}

/// Performs a SOCKS5 CONNECT (RFC 1928), with username authentication (RFC 1929) if `username` is given.
async fn negotiate_socks(stream: &mut TcpStream, service: &ServiceAddress, username: Option<&str>) -> io::Result<()> {
    let method = if username.is_some() { 2 } else { 0 };
    stream.write_all(&[5, 1, method]).await?;
    if stream.read_u16().await?.to_be_bytes() != [5, method] {
        return Err(io::Error::other(format!("SOCKS5 proxy rejected authentication method {method}")));
    }
    if let Some(username) = username {
        stream.write_all(&[vec![1], prefix_length(username)?, prefix_length(PROXY_PASSWORD)?].concat()).await?;
        if stream.read_u16().await?.to_be_bytes() != [1, 0] {
            return Err(io::Error::other("SOCKS5 proxy rejected the username"));
        }
    }
    let (address_type, address) = match service.host.parse() {
        Ok(IpAddr::V4(address)) => (1, address.octets().to_vec()),
        Ok(IpAddr::V6(address)) => (4, address.octets().to_vec()),
        Err(_) => (3, prefix_length(&service.host)?),
    };
    stream.write_all(&[&[5, 1, 0, address_type][..], &address, &service.port.to_be_bytes()].concat()).await?;
    let address_length = match stream.read_u32().await?.to_be_bytes() {
        [5, 0, _, 1] => 4,
        [5, 0, _, 3] => usize::from(stream.read_u8().await?),
        [5, 0, _, 4] => 16,
        [5, code @ 1..=255, ..] => return Err(io::Error::other(format!("SOCKS5 reply code {code}"))),
        _ => return Err(io::Error::other("malformed SOCKS5 reply")),
    };
    stream.read_exact(&mut vec![0; address_length + 2]).await?;
    Ok(())
}

fn prefix_length(text: &str) -> io::Result<Vec<u8>> {
    let length = u8::try_from(text.len()).map_err(|_| io::Error::other("SOCKS5 field exceeds 255 bytes"))?;
    Ok([&[length], text.as_bytes()].concat())
}

/// Returns the authority of `service`, and the header lines of a request for it.
fn format_http_target(service: &ServiceAddress, username: Option<&str>) -> (String, String) {
    let authority = match service.host.parse::<IpAddr>() {
        Ok(address) => SocketAddr::new(address, service.port).to_string(),
        Err(_) => format!("{}:{}", service.host, service.port),
    };
    let credentials = username.map(|username| BASE64_STANDARD.encode(format!("{username}:{PROXY_PASSWORD}")));
    let authorization = credentials.map(|text| format!("Proxy-Authorization: Basic {text}\r\n")).unwrap_or_default();
    let headers = format!("Host: {authority}\r\n{authorization}");
    (authority, headers)
}

async fn negotiate_http(stream: &mut TcpStream, service: &ServiceAddress, username: Option<&str>) -> io::Result<()> {
    let (authority, headers) = format_http_target(service, username);
    let request = format!("CONNECT {authority} HTTP/1.1\r\n{headers}\r\n");
    stream.write_all(request.as_bytes()).await?;

    // The service is silent until it has a header, so these reads cannot consume stream bytes.
    let mut response = Vec::with_capacity(256);
    while !response.windows(4).any(|window| window == b"\r\n\r\n") {
        if response.len() > MAX_HTTP_RESPONSE_SIZE {
            return Err(io::Error::other(format!("HTTP CONNECT response exceeds {MAX_HTTP_RESPONSE_SIZE} bytes")));
        }
        if stream.read_buf(&mut response).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    match String::from_utf8_lossy(&response).split_whitespace().nth(1) {
        Some("200") if response.ends_with(b"\r\n\r\n") => Ok(()),
        Some("200") | None => Err(io::Error::other("malformed HTTP CONNECT response")),
        Some(status) => Err(io::Error::other(format!("HTTP CONNECT status {status}"))),
    }
}
