//! A network whose services are bare listeners, and the ways to open a stream to them.

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    os::fd::OwnedFd,
};

use rustix::net::{AddressFamily, SocketType};
use serde_json::Value;

use crate::support::*;

pub const CONNECT_REQUEST: &str = "CONNECT app.weir:80 HTTP/1.1\r\nHost: app.weir:80\r\n\r\n";
pub const UPGRADE_HEADERS: &str = "Connection: Upgrade\r\nUpgrade: websocket\r\n";
pub const ENDLESS_LENGTH_HEADER: &str = "Content-Length: 1000000000000\r\n";
const CONNECT_REPLY: &str = "HTTP/1.1 200 Connection established\r\n\r\n";

#[derive(Debug, Clone, Copy)]
pub enum Interface {
    Socks,
    HttpConnect,
    Forward,
}

pub const INTERFACES: [Interface; 3] = [Interface::Socks, Interface::HttpConnect, Interface::Forward];

pub struct MockServer(TcpListener);

impl MockServer {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self(listener)
    }

    pub fn address(&self) -> SocketAddr {
        self.0.local_addr().unwrap()
    }

    /// Accepts and closes the waiting connections.
    pub fn take_peer_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        std::iter::from_fn(|| Some(self.0.accept().ok()?.1))
    }

    pub fn try_accept_connection(&self) -> Option<TcpStream> {
        let (stream, _) = self.0.accept().ok()?;
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_write_timeout(Some(TIMEOUT)).unwrap();
        Some(stream)
    }

    #[track_caller]
    pub fn accept_connection(&self) -> TcpStream {
        wait_for_value("the server has a connection", || self.try_accept_connection())
    }
}

/// A port that refuses connections, and that no other test can take.
pub struct ClosedPort {
    pub address: SocketAddr,
    _socket: OwnedFd,
}

impl ClosedPort {
    pub fn reserve() -> Self {
        let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        rustix::net::bind(&socket, &SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        Self { address: rustix::net::getsockname(&socket).unwrap().try_into().unwrap(), _socket: socket }
    }
}

/// The services are `app`, `other` and `down`.
pub struct Fixture {
    pub network: DevNetwork,
    pub client: Client,
    pub app: MockServer,
    pub other: MockServer,
    _down: ClosedPort,
}

impl Fixture {
    pub fn start(arguments: &[&str]) -> Self {
        let (app, other, down) = (MockServer::start(), MockServer::start(), ClosedPort::reserve());
        let services = [("app", app.address()), ("other", other.address()), ("down", down.address)];
        let services = services.map(|(name, address)| format!("--service={name}={address}"));
        let network = DevNetwork::start(&[arguments, &services.each_ref().map(String::as_str)].concat());
        Self { client: network.clients[0].clone(), network, app, other, _down: down }
    }

    pub fn get_client_node(&self) -> &Node {
        self.network.get_node(&self.client.name)
    }

    /// Sends the handshake for `app` and `early_data` in one write. Returns the socket and the expected reply.
    pub fn start_handshake(&self, interface: Interface, early_data: &[u8]) -> (TcpStream, &'static [u8]) {
        let (address, handshake, reply): (_, &[u8], &[u8]) = match interface {
            Interface::Socks => {
                (self.client.socks, b"\x05\x01\0\x05\x01\0\x03\x09App.WEIR.\0\x50", b"\x05\0\x05\0\0\x01\0\0\0\0\0\0")
            }
            Interface::HttpConnect => (self.client.http, CONNECT_REQUEST.as_bytes(), CONNECT_REPLY.as_bytes()),
            Interface::Forward => (self.client.forwards["app"], b"", b""),
        };
        (send_request(address, [handshake, early_data].concat()), reply)
    }

    /// Returns the application's socket and the service's.
    #[track_caller]
    pub fn open_tunnel(&self, interface: Interface) -> (TcpStream, TcpStream) {
        let (mut application, reply) = self.start_handshake(interface, b"");
        assert_received(&mut application, reply);
        (application, self.app.accept_connection())
    }

    /// Returns the application's socket and the service's, after the heads of a plain request and of its response.
    #[track_caller]
    pub fn start_http_exchange(&self, request_headers: &str, status_and_headers: &str) -> (TcpStream, TcpStream) {
        let mut application =
            send_request(self.client.http, format!("PUT http://app/ HTTP/1.1\r\n{request_headers}\r\n"));
        let mut service = self.app.accept_connection();
        read_head(&mut service);
        service.write_all(format!("HTTP/1.1 {status_and_headers}\r\n").as_bytes()).unwrap();
        read_head(&mut application);
        (application, service)
    }

    /// Starts the library's client with the identity of the running one.
    pub async fn start_library_client(&self) -> weir_endpoint::Client {
        let mut options = weir_endpoint::ClientOptions::new(self.client.config.with_file_name("state")).unwrap();
        options.dialer = raw_client::create_dialer();
        weir_endpoint::Client::start(options).await.unwrap()
    }

    /// Waits until the client has learned of the change.
    pub fn remove_client_groups(&self) {
        self.network.run_admin(&["set-groups", &self.client.name, "--none"]);
        wait_until("the client has no services", || self.client.get_status()["services"] == Value::Array(Vec::new()));
    }

    /// Returns the control API's address and token.
    pub fn read_control_file(&self) -> (SocketAddr, String) {
        let text = fs::read_to_string(self.client.config.with_file_name("state").join("control.json")).unwrap();
        let file: Value = serde_json::from_str(&text).unwrap();
        (file["address"].as_str().unwrap().parse().unwrap(), file["token"].as_str().unwrap().into())
    }
}

#[track_caller]
pub fn send_request(address: SocketAddr, request: impl AsRef<[u8]>) -> TcpStream {
    let mut stream = connect_tcp(address).unwrap();
    stream.write_all(request.as_ref()).unwrap();
    stream
}

#[track_caller]
pub fn assert_received(stream: &mut impl Read, expected: impl AsRef<[u8]>) {
    let mut received = vec![0; expected.as_ref().len()];
    stream.read_exact(&mut received).unwrap();
    assert!(received == expected.as_ref(), "received {:.200}", received.escape_ascii().to_string());
}

#[track_caller]
pub fn read_until_eof(stream: &mut impl Read) -> Vec<u8> {
    let mut received = Vec::new();
    stream.read_to_end(&mut received).unwrap();
    received
}

/// Returns what arrived before the reset.
#[track_caller]
pub fn read_until_reset(stream: &mut TcpStream) -> Vec<u8> {
    let mut received = Vec::new();
    assert_eq!(stream.read_to_end(&mut received).map_err(|error| error.kind()), Err(ErrorKind::ConnectionReset));
    received
}

/// Reads no further than the end of an HTTP head.
#[track_caller]
pub fn read_head(stream: &mut TcpStream) -> String {
    let (mut head, mut byte) = (Vec::new(), [0]);
    while !head.ends_with(b"\r\n\r\n") {
        stream.read_exact(&mut byte).unwrap();
        head.extend(byte);
    }
    String::from_utf8(head).unwrap()
}

/// Returns the status and body of a response that has a `Content-Length`.
#[track_caller]
pub fn read_response(stream: &mut TcpStream) -> (u16, String) {
    let head = read_head(stream).to_lowercase();
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).expect(&head);
    let mut body = vec![0; length.parse().unwrap()];
    stream.read_exact(&mut body).unwrap();
    (head[9..12].parse().unwrap(), String::from_utf8(body).unwrap())
}

/// Writes until every buffer on the way to the reader is full.
pub fn fill_buffers(stream: &mut TcpStream) {
    stream.set_write_timeout(Some(std::time::Duration::from_millis(500))).unwrap();
    while stream.write(&[0; 16 << 10]).is_ok() {}
    stream.set_write_timeout(Some(TIMEOUT)).unwrap();
}

pub fn reset_connection(stream: TcpStream) {
    rustix::net::sockopt::set_socket_linger(&stream, Some(std::time::Duration::ZERO)).unwrap();
    // The close alone sends nothing while a parallel test's child process has a copy of the descriptor, until its exec.
    _ = weir_transport::platform::disconnect_socket((&stream).into());
}

/// The endpoint that reads the bytes is paused meanwhile, so that it finds them all, with the urgent mark among them.
#[track_caller]
pub fn assert_urgent_bytes_arrive(fixture: &Fixture, application: TcpStream, service: TcpStream) {
    let connector = fixture.network.get_node("connector-0");
    for (mut sender, mut receiver, node) in
        [(&application, &service, fixture.get_client_node()), (&service, &application, connector)]
    {
        sender.set_nodelay(true).unwrap();
        node.pause();
        rustix::net::send(sender, b"before!", rustix::net::SendFlags::OOB).unwrap();
        sender.write_all(b"after").unwrap();
        node.resume();
        assert_received(&mut receiver, "before!after");
    }
}

/// Each 8 bytes depend on their offset, so that a gap or a repetition shows.
pub fn create_payload(size: usize) -> Vec<u8> {
    (0u64..).flat_map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()).take(size).collect()
}
