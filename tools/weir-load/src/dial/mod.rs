//! Ways to open a stream to a service.

pub(crate) mod chunked;
mod library;
mod stdio;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use self::chunked::ChunkedStream;
use self::library::LibraryClient;
use crate::protocol::encode_hop;

const MAX_HTTP_RESPONSE_SIZE: usize = 8192;
/// Both proxy protocols require a password beside the username that selects a circuit.
const PROXY_PASSWORD: &str = "x";

/// The latest report on a stream of a client inside this process.
pub(crate) type Reports = tokio::sync::watch::Receiver<Option<Box<weir_endpoint::StreamReport>>>;

/// An open byte stream.
pub(crate) trait Transport: AsyncRead + AsyncWrite + Send + Unpin {
    /// Returns the local and peer socket addresses, by which the checker joins node logs to the history.
    fn get_addresses(&self) -> Option<(SocketAddr, SocketAddr)> {
        None
    }

    fn watch_reports(&self) -> Option<Reports> {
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
#[derive(Clone, Debug, Default)]
pub struct ServiceAddress {
    pub site_index: usize,
    pub name: String,
    pub host: String,
    pub port: u16,
}

/// One client of the system under test.
#[derive(Clone)]
pub enum Dialer {
    /// Connects to the service's host and port, with this TCP congestion control or else the system's.
    Direct(Option<String>),
    /// Connects to the port forward listed under the service's name.
    Forward(BTreeMap<String, SocketAddr>),
    Socks(SocketAddr),
    HttpConnect(SocketAddr),
    /// Sends one plain request through an HTTP proxy, and uses its body and the response's as the stream.
    HttpRequest(SocketAddr),
    /// Runs `weir connect` for each stream. All its streams share a circuit.
    Stdio {
        executable: PathBuf,
        config_path: PathBuf,
    },
    Library(Arc<LibraryClient>),
}

impl Dialer {
    /// Returns the client, started, if it is inside this process.
    pub(crate) fn get_client(&self) -> Option<&weir_endpoint::Client> {
        if let Self::Library(library) = self { Some(&library.client) } else { None }
    }

    /// Streams with different `circuit_index` values use different circuits. The library has its own timeout.
    pub(crate) async fn open_stream(
        &self,
        service: &ServiceAddress,
        circuit_index: Option<usize>,
        timeout: Duration,
    ) -> io::Result<Box<dyn Transport>> {
        let Some(client) = self.get_client() else {
            let username = circuit_index.map(|index| format!("circuit-{index}"));
            let result = tokio::time::timeout(timeout, self.open_external_stream(service, username.as_deref())).await;
            return result.map_err(|_| io::Error::other("timeout"))?;
        };
        let stream = client.connect_isolated(&service.name, circuit_index.unwrap_or(0) as u64).await;
        Ok(Box::new(stream.map_err(|error| io::Error::other(error.reason.code()))?))
    }

    async fn open_external_stream(
        &self,
        service: &ServiceAddress,
        username: Option<&str>,
    ) -> io::Result<Box<dyn Transport>> {
        let mut stream = match self {
            Self::Direct(_) => TcpStream::connect((service.host.as_str(), service.port)).await?,
            Self::Forward(forwards) => match forwards.get(&service.name) {
                Some(address) => TcpStream::connect(address).await?,
                None => return Err(io::Error::other(format!("no forward for service {}", service.name))),
            },
            Self::Socks(proxy) | Self::HttpConnect(proxy) | Self::HttpRequest(proxy) => {
                TcpStream::connect(proxy).await?
            }
            Self::Stdio { executable, config_path } => return stdio::spawn_stream(executable, config_path, service),
            Self::Library(_) => unreachable!("`open_stream` handles the library"),
        };
        stream.set_nodelay(true)?;
        match self {
            Self::Direct(Some(algorithm)) => {
                socket2::SockRef::from(&stream).set_tcp_congestion(algorithm.as_bytes())?
            }
            Self::Socks(_) => negotiate_socks(&mut stream, service, username).await?,
            Self::HttpConnect(_) => negotiate_http(&mut stream, service, username).await?,
            Self::HttpRequest(_) => {
                let (authority, headers) = format_http_target(service, username);
                let head = format!("POST http://{authority}/ HTTP/1.1\r\n{headers}Transfer-Encoding: chunked\r\n\r\n");
                return Ok(Box::new(ChunkedStream::new(stream, &head, Vec::new())));
            }
            _ => {}
        }
        Ok(Box::new(stream))
    }
}

/// Opens a stream that each of `forwarders` passes to the next, and that the last one serves.
pub(crate) async fn connect_through_forwarders(forwarders: &[SocketAddr]) -> io::Result<Box<dyn Transport>> {
    let (first, others) = forwarders.split_first().ok_or(ErrorKind::NotFound)?;
    let mut stream = TcpStream::connect(first).await?;
    stream.set_nodelay(true)?;
    stream.write_all(&others.iter().flat_map(encode_hop).collect::<Vec<_>>()).await?;
    Ok(Box::new(stream))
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
