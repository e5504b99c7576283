//! Socket helpers for the lab's tests. Success has a long timeout; only expected silence has a short one.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use weir_lab::{Host, Link};

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const SILENCE_DURATION: Duration = Duration::from_millis(200);

pub fn listen(host: &Host, port: u16) -> TcpListener {
    host.run(|| TcpListener::bind((host.get_address(), port))).unwrap()
}

pub fn connect(host: &Host, address: SocketAddr) -> TcpStream {
    let stream = host.run(|| TcpStream::connect_timeout(&address, TIMEOUT)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

/// Returns the client's and the server's end of a new connection.
pub fn open_connection(client: &Host, listener: &TcpListener) -> (TcpStream, TcpStream) {
    let outgoing = connect(client, listener.local_addr().unwrap());
    let (incoming, _) = listener.accept().unwrap();
    incoming.set_read_timeout(Some(TIMEOUT)).unwrap();
    (outgoing, incoming)
}

/// Sends one byte each way and returns the time taken.
pub fn measure_round_trip((first, second): &(TcpStream, TcpStream)) -> Duration {
    let start_time = Instant::now();
    for (mut sender, mut receiver) in [(first, second), (second, first)] {
        sender.write_all(b"x").unwrap();
        assert_eq!(read_byte(&mut receiver), b'x');
    }
    start_time.elapsed()
}

pub fn read_byte(reader: &mut impl Read) -> u8 {
    let mut byte = [0];
    reader.read_exact(&mut byte).unwrap();
    byte[0]
}

#[track_caller]
pub fn assert_silent(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(SILENCE_DURATION)).unwrap();
    assert_eq!(stream.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout waiting until {description}");
        thread::sleep(Duration::from_millis(5));
    }
}

pub fn get_congestion_control(stream: &TcpStream) -> String {
    let name = socket2::SockRef::from(stream).tcp_congestion().unwrap();
    String::from_utf8(name).unwrap().trim_end_matches('\0').to_owned()
}

/// Transfers data until `link` overflows, and checks that its queue was nearly as long as `queue_time`.
pub fn assert_transfer_fills_queue(
    (mut sender, mut receiver): (TcpStream, TcpStream),
    link: &Link,
    queue_time: Duration,
) {
    let reader = thread::spawn(move || std::io::copy(&mut receiver, &mut std::io::sink()).unwrap());
    let (deadline, mut byte_count) = (Instant::now() + TIMEOUT, 0);
    while link.get_statistics().queue_drop_count == 0 {
        assert!(Instant::now() < deadline, "the queue did not overflow: {}", link.get_statistics());
        sender.write_all(&[0; 1 << 14]).unwrap();
        byte_count += 1 << 14;
    }
    drop(sender);
    assert_eq!(reader.join().unwrap(), byte_count);
    let statistics = link.get_statistics();
    assert!(statistics.queue_delay.get_maximum() >= queue_time * 9 / 10, "{statistics}");
    assert!(statistics.byte_count >= byte_count && statistics.byte_count <= statistics.packet_count * 1500);
}
