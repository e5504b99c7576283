//! Blocking clients and an echo service. Every client socket has a timeout.

use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use super::TIMEOUT;

pub fn connect_tcp(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address, TIMEOUT)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// The error is the SOCKS5 reply code.
#[track_caller]
pub fn connect_socks(proxy: SocketAddr, host: &str, port: u16) -> Result<TcpStream, u8> {
    let mut stream = connect_tcp(proxy).unwrap();
    let greeting_and_header = [5, 1, 0, 5, 1, 0, 3, host.len().try_into().unwrap()];
    stream.write_all(&[&greeting_and_header, host.as_bytes(), &port.to_be_bytes()].concat()).unwrap();
    let mut replies = [0; 12];
    stream.read_exact(&mut replies).unwrap();
    match replies {
        [5, 0, 5, 0, 0, 1, ..] => Ok(stream),
        [5, 0, 5, code @ 1..=u8::MAX, ..] => Err(code),
        _ => panic!("unexpected SOCKS5 replies {replies:?}"),
    }
}

/// Returns the body of an HTTP response with status 200.
pub fn fetch_document(address: SocketAddr, path: &str) -> io::Result<String> {
    let (mut stream, mut response) = (connect_tcp(address)?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").as_bytes())?;
    stream.read_to_string(&mut response)?;
    match response.split_once("\r\n\r\n") {
        Some((head, body)) if head.starts_with("HTTP/1.1 200 ") => Ok(body.into()),
        _ => Err(io::Error::other(format!("unexpected response {response:?}"))),
    }
}

/// Sends `payload`, which must fit in the socket buffers, and checks that it comes back.
#[track_caller]
pub fn assert_echo(stream: &mut TcpStream, payload: &[u8]) {
    stream.write_all(payload).unwrap();
    let mut received = vec![0; payload.len()];
    stream.read_exact(&mut received).unwrap();
    assert_eq!(received, payload);
}

/// Runs until the test process ends.
pub struct EchoService {
    pub address: SocketAddr,
    connection_count: Arc<AtomicUsize>,
}

impl EchoService {
    pub fn start() -> Self {
        Self::start_on_port(0)
    }

    pub fn start_on_port(port: u16) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        let service = Self { address: listener.local_addr().unwrap(), connection_count: Arc::default() };
        let connection_count = service.connection_count.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                connection_count.fetch_add(1, Ordering::SeqCst);
                thread::spawn(move || {
                    stream.set_nodelay(true)?;
                    io::copy(&mut &stream, &mut &stream)?;
                    stream.shutdown(Shutdown::Write)
                });
            }
        });
        service
    }

    /// Returns the argument of `weir dev` that publishes this service as `name`.
    pub fn format_argument(&self, name: &str) -> String {
        format!("--service={name}={}", self.address)
    }

    /// Returns how many connections it has accepted.
    pub fn connection_count(&self) -> usize {
        self.connection_count.load(Ordering::SeqCst)
    }
}
