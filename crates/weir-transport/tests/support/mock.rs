//! Mock middleboxes. Each listens on loopback and forwards only to the node that the test gives it.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use rustls::{ClientConfig, RootCertStore, ServerConfig, crypto::aws_lc_rs::default_provider};
use tempfile::TempDir;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, client::TlsStream};

use super::{Node, get_loopback_address, start_configured_node};

pub struct Mock {
    pub address: SocketAddr,
    connection_count: Arc<AtomicUsize>,
}

impl Mock {
    /// Returns the number of connections since the last call.
    pub fn take_connection_count(&self) -> usize {
        self.connection_count.swap(0, Ordering::Relaxed)
    }
}

pub async fn start_mock<Handler>(handle: impl Fn(TcpStream) -> Handler + Send + 'static) -> Mock
where
    Handler: Future<Output = std::io::Result<()>> + Send + 'static,
{
    let listener = TcpListener::bind(get_loopback_address()).await.unwrap();
    let (address, connection_count) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
    let mock = Mock { address, connection_count: connection_count.clone() };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            connection_count.fetch_add(1, Ordering::Relaxed);
            tokio::spawn(handle(stream));
        }
    });
    mock
}

/// Returns a socket that is bound and does not listen, and its address, which refuses connections.
pub fn reserve_closed_port() -> (TcpSocket, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(get_loopback_address()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

pub async fn read_head(stream: &mut (impl AsyncRead + Unpin)) -> std::io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await?.into());
    }
    Ok(head)
}

pub async fn forward_stream(mut stream: TcpStream, upstream: SocketAddr) -> std::io::Result<()> {
    copy_bidirectional(&mut stream, &mut TcpStream::connect(upstream).await?).await.map(drop)
}

/// Sends `response`, which may be empty, then discards input until the peer closes.
pub async fn start_responder(response: &'static str) -> Mock {
    start_mock(move |mut stream| async move {
        stream.write_all(response.as_bytes()).await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    })
    .await
}

/// A forwarder that completes the TCP handshake at once and then waits, as a satellite modem does.
pub async fn start_delayed_forwarder(upstream: SocketAddr, delay: Duration) -> Mock {
    start_mock(move |stream| async move {
        sleep(delay).await;
        forward_stream(stream, upstream).await
    })
    .await
}

pub const PROXY_TARGET: &str = "relay.test:443";
pub const PROXY_CREDENTIALS: &str = "user:p%40ss";

/// A CONNECT proxy that requires [`PROXY_CREDENTIALS`] and maps [`PROXY_TARGET`] to `upstream`.
pub async fn start_proxy(upstream: SocketAddr, reply_delay: Duration) -> Mock {
    start_mock(move |mut stream| async move {
        let head = read_head(&mut stream).await?;
        sleep(reply_delay).await;
        if !head.contains("\r\nProxy-Authorization: Basic dXNlcjpwQHNz\r\n") {
            let response = "HTTP/1.1 407 Denied\r\nProxy-Authenticate: NTLM\r\n\
                proxy-authenticate: Digest realm=\"a, b\", qop = auth, Basic realm=\"c\"\r\n\r\n";
            return stream.write_all(response.as_bytes()).await;
        }
        if !head.starts_with(&format!("CONNECT {PROXY_TARGET} HTTP/1.1\r\nHost: {PROXY_TARGET}\r\n")) {
            return stream.write_all(b"HTTP/1.1 403 Forbidden\r\n\r\n").await;
        }
        stream.write_all(b"HTTP/1.0 200 Connection established\r\n\r\n").await?;
        forward_stream(stream, upstream).await
    })
    .await
}

/// An operator's certificate for `relay.test`, and a client that verifies it.
pub struct Certificate {
    directory: TempDir,
    connector: TlsConnector,
}

impl Certificate {
    pub fn generate() -> Self {
        let generated = rcgen::generate_simple_self_signed(["relay.test".to_owned()]).unwrap();
        let directory = TempDir::new().unwrap();
        std::fs::write(directory.path().join("certificate.pem"), generated.cert.pem()).unwrap();
        std::fs::write(directory.path().join("key.pem"), generated.signing_key.serialize_pem()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(generated.cert.into()).unwrap();
        let config =
            ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
        let config = config.unwrap().with_root_certificates(roots).with_no_client_auth();
        Self { directory, connector: Arc::new(config).into() }
    }

    pub fn configure_listener(&self, config: &mut weir_transport::ListenerConfig) {
        config.certificate_file = Some(self.directory.path().join("certificate.pem"));
        config.key_file = Some(self.directory.path().join("key.pem"));
    }

    pub async fn connect(&self, address: SocketAddr) -> std::io::Result<TlsStream<TcpStream>> {
        self.connector.connect("relay.test".try_into().unwrap(), TcpStream::connect(address).await?).await
    }

    /// Returns a blocking WebSocket client from tungstenite.
    pub fn connect_websocket(&self, address: SocketAddr) -> tungstenite::WebSocket<BlockingTlsStream> {
        let connection =
            rustls::ClientConnection::new(self.connector.config().clone(), "relay.test".try_into().unwrap());
        let stream = rustls::StreamOwned::new(connection.unwrap(), std::net::TcpStream::connect(address).unwrap());
        tungstenite::client("wss://relay.test/weir", stream).unwrap().0
    }
}

pub type BlockingTlsStream = rustls::StreamOwned<rustls::ClientConnection, std::net::TcpStream>;

/// Starts a node behind an interceptor that terminates TLS `version` with its own certificate and forwards HTTP.
pub async fn start_intercepted_node(
    version: &'static rustls::SupportedProtocolVersion,
    allows_websocket: bool,
) -> (Node, Mock) {
    let certificate = Arc::new(Certificate::generate());
    let node = start_configured_node(|config| certificate.configure_listener(config)).await;
    let own = rcgen::generate_simple_self_signed(["interceptor.test".to_owned()]).unwrap();
    let config = ServerConfig::builder_with_provider(default_provider().into())
        .with_protocol_versions(&[version])
        .unwrap()
        .with_no_client_auth();
    let config = config.with_single_cert(vec![own.cert.into()], own.signing_key.into()).unwrap();
    let (acceptor, upstream) = (TlsAcceptor::from(Arc::new(config)), node.address);
    let interceptor = start_mock(move |stream| {
        let (acceptor, certificate) = (acceptor.clone(), certificate.clone());
        async move {
            let mut stream = acceptor.accept(stream).await?;
            let head = read_head(&mut stream).await?;
            if !allows_websocket {
                stream.write_all(b"HTTP/1.1 403 Forbidden\r\n\r\n").await?;
                return stream.shutdown().await;
            }
            let mut upstream = certificate.connect(upstream).await?;
            upstream.write_all(head.as_bytes()).await?;
            copy_bidirectional(&mut stream, &mut upstream).await.map(drop)
        }
    });
    (node, interceptor.await)
}
