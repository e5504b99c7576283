//! The same writes, pauses, closes and resets over plain TCP and through every interface must have the same results.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
    os::fd::OwnedFd,
    process::Stdio,
    thread,
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::{Handle, Runtime},
};

use super::fixture::*;
use crate::support::*;

const PAUSE: Duration = Duration::from_millis(30);

trait Connection: Read + Write + Send {
    fn send_fin(&mut self);
    fn send_reset(self: Box<Self>);
}

impl Connection for TcpStream {
    fn send_fin(&mut self) {
        self.shutdown(Shutdown::Write).unwrap();
    }

    fn send_reset(self: Box<Self>) {
        reset_connection(*self);
    }
}

struct LibraryConnection(weir_endpoint::Stream, Handle);

fn run_with_timeout<T>(runtime: &Handle, future: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    runtime.block_on(async { tokio::time::timeout(TIMEOUT, future).await? })
}

impl Read for LibraryConnection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        run_with_timeout(&self.1, self.0.read(buffer))
    }
}

impl Write for LibraryConnection {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        run_with_timeout(&self.1, self.0.write(data))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Connection for LibraryConnection {
    fn send_fin(&mut self) {
        run_with_timeout(&self.1, self.0.shutdown()).unwrap();
    }

    fn send_reset(mut self: Box<Self>) {
        self.0.reset_on_drop();
    }
}

/// What one end, the closer, does before it closes its connection. The other end is the observer.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    /// Each end writes more than the buffers hold, and the other reads it after a pause.
    ExchangeBulkData,
    /// The observer writes two bytes, and the closer reads one.
    LeaveInputUnread,
    ReceiveFin,
    /// The observer does not read them yet.
    WriteBytes,
    SendFin,
    /// The close is a reset.
    Reset,
    /// The observer waits after the close.
    Pause,
}

/// Every subset is run, in this order.
const STEPS: [Step; 7] = [
    Step::ExchangeBulkData,
    Step::LeaveInputUnread,
    Step::ReceiveFin,
    Step::WriteBytes,
    Step::SendFin,
    Step::Reset,
    Step::Pause,
];

/// What the observer finds after the close.
#[derive(Debug, PartialEq)]
struct Observation {
    read_size: usize,
    read_error: Option<ErrorKind>,
    do_writes_fail: bool,
}

fn transfer_bulk_data(sender: &mut Box<dyn Connection>, receiver: &mut Box<dyn Connection>, payload: &[u8]) {
    thread::scope(|scope| {
        scope.spawn(|| sender.write_all(payload).unwrap());
        thread::sleep(PAUSE);
        assert_received(receiver, payload);
    });
}

fn run_steps(
    steps: &[Step],
    is_service_closer: bool,
    application: impl Connection + 'static,
    service: TcpStream,
) -> Observation {
    service.set_nodelay(true).unwrap();
    let mut ends: [Box<dyn Connection>; 2] = [Box::new(application), Box::new(service)];
    ends.rotate_left(is_service_closer.into());
    let ([mut closer, mut observer], payload) = (ends, create_payload(600_000));
    for step in steps {
        match step {
            Step::ExchangeBulkData => {
                transfer_bulk_data(&mut closer, &mut observer, &payload);
                transfer_bulk_data(&mut observer, &mut closer, &payload);
            }
            Step::LeaveInputUnread => observer.write_all(b"ab").and_then(|()| closer.read_exact(&mut [0])).unwrap(),
            Step::ReceiveFin => observer.send_fin(),
            Step::WriteBytes => closer.write_all(&payload[..10_000]).unwrap(),
            Step::SendFin => closer.send_fin(),
            Step::Reset | Step::Pause => {}
        }
    }
    if steps.contains(&Step::Reset) {
        closer.send_reset()
    } else {
        drop(closer)
    }
    if steps.contains(&Step::Pause) {
        thread::sleep(PAUSE);
    }
    let mut received = Vec::new();
    let read_error = observer.read_to_end(&mut received).err().map(|error| error.kind());
    assert!(payload.starts_with(&received));
    let write_error = std::iter::repeat_with(|| observer.write_all(&[0; 1000])).find_map(Result::err).unwrap();
    let do_writes_fail = matches!(write_error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset);
    Observation { read_size: received.len(), read_error, do_writes_fail }
}

fn connect_directly(server: &MockServer) -> (TcpStream, TcpStream) {
    (connect_tcp(server.address()).unwrap(), server.accept_connection())
}

/// `open_stream` returns the application's connection and the service's.
fn compare_with_tcp<C: Connection + 'static>(mut open_stream: impl FnMut() -> (C, TcpStream)) {
    let server = MockServer::start();
    for mask in 0..1 << STEPS.len() {
        let steps: Vec<_> = (0..STEPS.len()).filter(|index| mask & 1 << index != 0).map(|index| STEPS[index]).collect();
        for is_service_closer in [false, true] {
            let (expected, observed) = thread::scope(|scope| {
                let (direct, relayed) = (connect_directly(&server), open_stream());
                let expected = scope.spawn(|| run_steps(&steps, is_service_closer, direct.0, direct.1));
                let observed = run_steps(&steps, is_service_closer, relayed.0, relayed.1);
                (expected.join().unwrap(), observed)
            });
            assert_eq!(observed, expected, "{steps:?}, is_service_closer={is_service_closer}");
        }
    }
}

fn compare_tunnel(interface: Interface) {
    let fixture = Fixture::start(&[]);
    compare_with_tcp(|| fixture.open_tunnel(interface));
}

/// The bytes after the two heads are the stream.
fn compare_http_exchange(request_headers: &str, status_and_headers: &str) {
    let fixture = Fixture::start(&[]);
    compare_with_tcp(|| fixture.start_http_exchange(request_headers, status_and_headers));
}

#[test]
fn socks_matches_tcp() {
    compare_tunnel(Interface::Socks);
}

#[test]
fn http_connect_matches_tcp() {
    compare_tunnel(Interface::HttpConnect);
}

#[test]
fn forward_matches_tcp() {
    compare_tunnel(Interface::Forward);
}

#[test]
fn http_bodies_match_tcp() {
    compare_http_exchange(ENDLESS_LENGTH_HEADER, "200 OK\r\n");
}

#[test]
fn http_upgrade_matches_tcp() {
    compare_http_exchange(UPGRADE_HEADERS, &format!("101 OK\r\n{UPGRADE_HEADERS}"));
}

/// The command uses the control API's CONNECT.
#[test]
fn connect_command_matches_tcp() {
    let (fixture, mut process) = (Fixture::start(&[]), None);
    compare_with_tcp(|| {
        let (application, child) = connect_directly(&fixture.other);
        let (child, mut command) = (OwnedFd::from(child), fixture.client.create_command(&["connect", "app"]));
        process.replace(Process::spawn(command.stdin(child.try_clone().unwrap()).stdout(child).stderr(Stdio::null())));
        (application, fixture.app.accept_connection())
    });
}

#[test]
fn library_stream_matches_tcp() {
    let (fixture, runtime) = (Fixture::start(&[]), Runtime::new().unwrap());
    let client = runtime.block_on(fixture.start_library_client());
    compare_with_tcp(|| {
        let stream = runtime.block_on(client.connect("app")).unwrap();
        (LibraryConnection(stream, runtime.handle().clone()), fixture.app.accept_connection())
    });
}
