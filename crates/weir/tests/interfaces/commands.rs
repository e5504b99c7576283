//! `weir connect`, `status`, `ping` and `events`.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{ChildStdin, ChildStdout, Command, Stdio},
    thread,
    time::{Duration, SystemTime},
};

use serde_json::{Value, json};
use weir_transport::platform;

use super::{
    fixture::*,
    tunnels::{assert_remaining_data, fill_and_reset_connection},
};
use crate::support::{paths::*, *};

struct ConnectProcess {
    process: Process,
    input: Option<ChildStdin>,
    output: ChildStdout,
    service: TcpStream,
}

impl ConnectProcess {
    fn start(fixture: &Fixture) -> Self {
        Self::start_command(fixture, fixture.client.create_command(&["connect", "App.weir"]))
    }

    /// `option` is for `env`. The test itself may run under `nohup`.
    fn start_with_signal_option(fixture: &Fixture, option: &str) -> Self {
        let (weir, mut command) = (fixture.client.create_command(&["connect", "app"]), Command::new("env"));
        command.arg(option).arg(weir.get_program()).args(weir.get_args());
        command.envs(weir.get_envs().filter_map(|(name, value)| Some((name, value?))));
        Self::start_command(fixture, command)
    }

    fn start_command(fixture: &Fixture, mut command: Command) -> Self {
        Self::spawn(fixture, command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()))
    }

    fn spawn(fixture: &Fixture, command: &mut Command) -> Self {
        let mut process = Process::spawn(command);
        let (input, output) = (process.0.stdin.take(), process.0.stdout.take().unwrap());
        Self { process, input, output, service: fixture.app.accept_connection() }
    }

    #[track_caller]
    fn exchange_data(&mut self) {
        self.service.write_all(b"greeting").unwrap();
        assert_received(&mut self.output, "greeting");
        self.input.as_ref().unwrap().write_all(b"request").unwrap();
        assert_received(&mut self.service, "request");
    }

    fn upload_and_close(&mut self, payload: &[u8]) {
        let mut input = self.input.take().unwrap();
        thread::scope(|scope| {
            scope.spawn(move || input.write_all(payload).unwrap());
            assert!(read_until_eof(&mut self.service) == payload);
        });
    }

    fn download_and_close(&mut self, payload: &[u8]) {
        let service = &mut self.service;
        thread::scope(|scope| {
            scope.spawn(|| service.write_all(payload).and_then(|()| service.shutdown(Shutdown::Write)).unwrap());
            assert!(read_until_eof(&mut self.output) == payload);
        });
    }

    /// Returns the exit status and standard error.
    fn wait_for_exit(mut self) -> (Option<i32>, String) {
        let code = self.process.wait_for_exit().code();
        (code, String::from_utf8(read_until_eof(self.process.0.stderr.as_mut().unwrap())).unwrap())
    }
}

#[test]
fn connect_half_closes_both_ways_with_a_running_or_an_embedded_client() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(16 << 20));
    for is_embedded in [false, true] {
        if is_embedded {
            fixture.get_client_node().kill();
        }
        let mut connect = ConnectProcess::start(&fixture);
        connect.exchange_data();
        assert!(is_embedded || fixture.client.get_status()["streams"][0]["service"] == "app");
        connect.upload_and_close(&payload);
        connect.download_and_close(&payload);
        assert_eq!(connect.wait_for_exit(), (Some(0), String::new()));

        let mut connect = ConnectProcess::start(&fixture);
        connect.download_and_close(&payload);
        connect.upload_and_close(&payload);
        assert_eq!(connect.wait_for_exit(), (Some(0), String::new()));

        let error = read_error(&mut fixture.client.create_command(&["connect", "down"]));
        assert!(error.contains("The service down is down"), "{error}");
    }
}

#[test]
fn connect_accepts_one_non_blocking_socket_as_input_and_output() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(4 << 20));
    let (mut parent, child) = UnixStream::pair().unwrap();
    child.set_nonblocking(true).unwrap();
    let (input, output) = (OwnedFd::from(child.try_clone().unwrap()), OwnedFd::from(child));
    let mut process = Process::spawn(fixture.client.create_command(&["connect", "app"]).stdin(input).stdout(output));
    let mut service = fixture.app.accept_connection();
    thread::scope(|scope| {
        scope.spawn(|| service.write_all(&payload).and_then(|()| service.shutdown(Shutdown::Write)).unwrap());
        assert!(read_until_eof(&mut parent) == payload);
    });
    parent.write_all(b"last").and_then(|()| parent.shutdown(Shutdown::Write)).unwrap();
    assert_eq!(read_until_eof(&mut service), b"last");
    assert!(process.wait_for_exit().success());
}

/// All three standard streams are one TCP socket, as under inetd. Returns its other end.
fn connect_on_socket(fixture: &Fixture, service: &str) -> (TcpStream, Process) {
    let parent = connect_tcp(fixture.other.address()).unwrap();
    let child = OwnedFd::from(fixture.other.accept_connection());
    let mut command = fixture.client.create_command(&["connect", service]);
    command.stdin(child.try_clone().unwrap()).stdout(child.try_clone().unwrap()).stderr(child);
    (parent, Process::spawn(&mut command))
}

#[test]
fn connect_writes_no_message_into_its_socket() {
    let fixture = Fixture::start(&[]);
    assert_eq!(read_until_reset(&mut connect_on_socket(&fixture, "down").0), b"");
    std::fs::write(&fixture.client.config, "invalid").unwrap();
    assert_eq!(read_until_reset(&mut connect_on_socket(&fixture, "app").0), b"");
}

#[test]
fn connect_passes_on_the_reset_of_its_socket_beside_a_blocked_download() {
    let fixture = Fixture::start(&[]);
    // Either of the command's two threads may take the error.
    thread::scope(|scope| {
        for index in 0..24 {
            let ((mut parent, process), mut service) =
                (connect_on_socket(&fixture, "app"), fixture.app.accept_connection());
            scope.spawn(move || {
                let (_process, payload) = (process, create_payload(index % 2 * 5000));
                fill_buffers(&mut service);
                parent.write_all(&payload).unwrap();
                reset_connection(parent);
                assert_eq!(read_until_reset(&mut service).len(), payload.len());
            });
        }
    });
}

#[test]
fn connect_delivers_the_input_before_a_reset_to_a_paused_service() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(250_000));
    for is_embedded in [false, true] {
        if is_embedded {
            fixture.get_client_node().kill();
        }
        let ((mut parent, mut process), mut service) =
            (connect_on_socket(&fixture, "app"), fixture.app.accept_connection());
        parent.write_all(&payload).unwrap();
        wait_until("the input is acknowledged", || platform::get_unacknowledged_bytes(&parent).unwrap() == 0);
        reset_connection(parent);
        thread::sleep(Duration::from_secs(3));
        let received = read_until_reset(&mut service);
        assert!(received == payload, "received {} bytes, is_embedded={is_embedded}", received.len());
        assert_eq!(process.wait_for_exit().code(), Some(1));
    }
}

#[test]
fn connect_delivers_the_input_before_the_reset_of_a_unix_socket() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(64 << 20));
    for (is_embedded, is_duplex) in [(false, true), (false, false), (true, true)] {
        if is_embedded {
            fixture.get_client_node().kill();
        }
        let (mut parent, mut child) = UnixStream::pair().unwrap();
        // Closing a socket with unread data is a reset.
        child.write_all(b"unread").unwrap();
        let output = if is_duplex { OwnedFd::from(child.try_clone().unwrap()).into() } else { Stdio::null() };
        let mut command = fixture.client.create_command(&["connect", "app"]);
        let mut process = Process::spawn(command.stdin(OwnedFd::from(child)).stdout(output).stderr(Stdio::null()));
        let (mut service, mut written_size) = (fixture.app.accept_connection(), 0);
        parent.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        while let Ok(size @ 1..) = parent.write(&payload[written_size..]) {
            written_size += size;
        }
        drop(parent);
        // A slow reader keeps the command's connection to the client full until the input ends.
        let mut received = Vec::new();
        while (&service).take(16 << 10).read_to_end(&mut received).is_ok_and(|size| size > 0) {
            thread::sleep(Duration::from_millis(5));
        }
        assert!(received == payload[..written_size], "received {} of {written_size} bytes", received.len());
        assert!(service.write(b"a").is_err() && process.wait_for_exit().code() == Some(1));
    }
}

#[test]
fn connect_sends_no_eof_if_a_blocked_write_takes_the_reset_of_a_unix_socket() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(1 << 20));
    // Linux gives the error to a write that has sent nothing, and discards it if the write returns a count.
    for is_full in [true, false] {
        let (mut parent, mut child) = UnixStream::pair().unwrap();
        rustix::net::sockopt::set_socket_send_buffer_size(&child, 4096).unwrap();
        if is_full {
            child.set_nonblocking(true).unwrap();
            while child.write(&payload).is_ok() {}
            child.set_nonblocking(false).unwrap();
        }
        let mut process = spawn_on_unix_socket(&fixture, child);
        let mut service = fixture.app.accept_connection();
        service.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        parent.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        while service.write(&payload).is_ok() {}
        while parent.write(&payload).is_ok() {}
        drop(parent);
        let result = std::io::copy(&mut service, &mut std::io::sink()).map_err(|error| error.kind());
        assert_eq!(result, Err(std::io::ErrorKind::ConnectionReset), "is_full={is_full}");
        assert_eq!(process.wait_for_exit().code(), Some(1));
    }
}

#[test]
fn connect_ends_at_the_reset_that_follows_the_eof_of_a_unix_socket() {
    let fixture = Fixture::start(&[]);
    let (parent, mut child) = UnixStream::pair().unwrap();
    child.write_all(b"unread").unwrap();
    parent.shutdown(Shutdown::Write).unwrap();
    let mut process = spawn_on_unix_socket(&fixture, child);
    let mut service = fixture.app.accept_connection();
    assert_eq!(service.read(&mut [0]).unwrap(), 0);
    drop(parent);
    assert_eq!(process.wait_for_exit().code(), Some(1));
}

#[test]
fn connect_reports_its_offset_if_the_output_closes_before_the_input_ends() {
    let fixture = Fixture::start(&[]);
    for is_embedded in [false, true] {
        if is_embedded {
            fixture.get_client_node().kill();
        }
        let mut command = fixture.client.create_command(&["connect", "app"]);
        let (reader, mut writer) = std::io::pipe().unwrap();
        command.stdin(Stdio::piped()).stdout(writer.try_clone().unwrap()).stderr(Stdio::piped());
        let (mut process, mut service) = (Process::spawn(&mut command), fixture.app.accept_connection());
        drop(reader);
        // A parallel test's child process has a copy of `reader` until its exec.
        wait_until("the pipe has no reader", || writer.write(b"a").is_err());
        service.write_all(b"progress").unwrap();
        let error = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
        assert!(error.contains("cannot write standard output") && error.contains("confirmed_offset=0]"), "{error}");
        assert_eq!(process.wait_for_exit().code(), Some(1));
    }
}

#[test]
fn connect_resets_a_silent_stream_whose_parent_has_closed_both_directions() {
    let fixture = Fixture::start(&[]);
    let mut half_closed = ConnectProcess::start(&fixture);
    half_closed.upload_and_close(b"request");
    let mut uploader = ConnectProcess::start(&fixture);
    drop(uploader.output);

    let mut closed = ConnectProcess::start(&fixture);
    closed.upload_and_close(b"request");
    drop(closed.output);
    let (parent, child) = UnixStream::pair().unwrap();
    let (mut process, _service) = (spawn_on_unix_socket(&fixture, child), fixture.app.accept_connection());
    drop(parent);
    thread::sleep(weir_proto::endpoint::get_reader_timeout(0));
    assert_eq!([closed.process.wait_for_exit().code(), process.wait_for_exit().code()], [Some(1); 2]);
    let error = std::io::read_to_string(closed.process.0.stderr.take().unwrap()).unwrap();
    assert!(error.contains("confirmed_offset=7]"), "{error}");
    wait_until("two streams remain", || fixture.client.get_status()["streams"].as_array().unwrap().len() == 2);

    uploader.input.unwrap().write_all(b"late input").unwrap();
    assert_eq!(read_until_eof(&mut uploader.service), b"late input");
    half_closed.download_and_close(b"late reply");
    assert_eq!(half_closed.wait_for_exit(), (Some(0), String::new()));
}

fn spawn_on_unix_socket(fixture: &Fixture, socket: UnixStream) -> Process {
    let (input, output) = (OwnedFd::from(socket.try_clone().unwrap()), OwnedFd::from(socket));
    Process::spawn(fixture.client.create_command(&["connect", "app"]).stdin(input).stdout(output).stderr(Stdio::null()))
}

#[test]
fn embedded_client_exits_and_reports_its_offset_if_the_output_closes_with_input_unread() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(16 << 20));
    fixture.get_client_node().kill();
    let input_path = fixture.client.config.with_file_name("input");
    for input_size in [1 << 20, payload.len()] {
        std::fs::write(&input_path, &payload[..input_size]).unwrap();
        let mut command = fixture.client.create_command(&["connect", "app"]);
        command.stdin(std::fs::File::open(&input_path).unwrap()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let (mut process, mut service) = (Process::spawn(&mut command), fixture.app.accept_connection());
        drop(process.0.stdout.take());
        // Each read restarts the connector's flush timeout, and together they take only a fraction of the input.
        let mut received = Vec::new();
        let status = wait_for_value("the command exits", || {
            _ = (&service).take(1).read_to_end(&mut received).and_then(|_| (&service).write(b"a"));
            process.0.try_wait().unwrap()
        });
        _ = service.read_to_end(&mut received);
        assert!(status.code() == Some(1) && payload.starts_with(&received));
        let error = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
        let offset = error.rsplit_once(" confirmed_offset=").and_then(|(_, it)| it.strip_suffix("]\n")?.parse().ok());
        assert!(offset.is_some_and(|offset: usize| offset <= received.len()), "{error}");
    }
}

#[test]
fn connect_leaves_the_timeout_for_unread_input_to_the_connector() {
    let fixture = Fixture::start(&[]);
    let ((mut parent, mut process), mut service) =
        (connect_on_socket(&fixture, "app"), fixture.app.accept_connection());
    fill_buffers(&mut parent);
    reset_connection(parent);
    // The command finds the reset when it writes this.
    service.write_all(b"reply").unwrap();
    wait_until("the service is reset", || service.take_error().unwrap().is_some());
    assert_eq!(process.wait_for_exit().code(), Some(1));
}

#[test]
fn connect_passes_on_the_end_of_its_input_beside_a_blocked_output() {
    let fixture = Fixture::start(&[]);
    let mut connect = ConnectProcess::start(&fixture);
    fill_buffers(&mut connect.service);
    connect.upload_and_close(b"request");
}

#[test]
fn connect_leaves_an_output_socket_that_is_not_its_input_usable() {
    let fixture = Fixture::start(&[]);
    let (mut reader, mut writer) = UnixStream::pair().unwrap();
    let mut command = fixture.client.create_command(&["connect", "app"]);
    let mut process = Process::spawn(command.stdin(Stdio::null()).stdout(OwnedFd::from(writer.try_clone().unwrap())));
    fixture.app.accept_connection().write_all(b"reply, ").unwrap();
    assert!(process.wait_for_exit().success());
    writer.write_all(b"later output").unwrap();
    assert_received(&mut reader, "reply, later output");
}

#[test]
fn embedded_client_applies_allowed_hosts() {
    const REQUEST: &str = "GET / HTTP/1.1\r\nHost: alias.example\r\nUser-Agent: Mozilla/5.0\r\n\r\n";
    let fixture = Fixture::start(&["--set", "client.allowed_hosts=['alias.example']"]);
    fixture.get_client_node().kill();
    let mut connect = ConnectProcess::start(&fixture);
    connect.input.as_ref().unwrap().write_all(REQUEST.as_bytes()).unwrap();
    assert_received(&mut connect.service, REQUEST);
}

#[test]
fn connect_notices_a_reset_after_the_end_of_its_input() {
    let fixture = Fixture::start(&[]);
    let ((parent, mut process), mut service) = (connect_on_socket(&fixture, "app"), fixture.app.accept_connection());
    parent.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_until_eof(&mut service), b"");
    reset_connection(parent);
    assert!(!process.wait_for_exit().success());
}

#[test]
fn connect_passes_a_fin_or_a_reset_to_a_tcp_socket() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(5000));
    for is_reset in [false, true] {
        let (mut parent, mut process) = connect_on_socket(&fixture, "app");
        let mut service = fixture.app.accept_connection();
        service.write_all(&payload).unwrap();
        let received = if is_reset {
            reset_connection(service);
            read_until_reset(&mut parent)
        } else {
            drop(service);
            parent.shutdown(Shutdown::Write).unwrap();
            read_until_eof(&mut parent)
        };
        assert!(received == payload && process.wait_for_exit().success() != is_reset);
    }
}

#[test]
fn connect_fails_a_blocked_write_to_its_input_after_a_break() {
    let fixture = Fixture::start(&[]);
    let mut connect = ConnectProcess::start(&fixture);
    fill_buffers(&mut connect.service);
    fixture.network.get_node("connector-0").kill();
    let mut input = connect.input.take().unwrap();
    let writer = thread::spawn(move || while input.write_all(&[0; 1 << 16]).is_ok() {});
    wait_until("the write fails", || writer.is_finished());
}

#[test]
fn connect_fails_a_write_after_a_reset_and_keeps_the_unread_data() {
    let fixture = Fixture::start(&[]);
    for is_embedded in [false, true] {
        if is_embedded {
            fixture.get_client_node().kill();
        }
        let ConnectProcess { mut process, input, output, service } = ConnectProcess::start(&fixture);
        let (written_size, mut input) = (fill_and_reset_connection(service), input.unwrap());
        wait_until("the write fails", || input.write_all(b"heartbeat").is_err());
        assert_remaining_data(output, written_size, Duration::ZERO);
        assert_eq!(process.wait_for_exit().code(), Some(1));
    }
}

#[test]
fn connect_buffers_the_data_before_a_reset_in_order() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(64 << 20));
    let ConnectProcess { process: _process, input: _input, mut output, mut service } = ConnectProcess::start(&fixture);
    service.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    let mut remainder = &payload[..];
    while let Ok(size @ 1..) = service.write(remainder) {
        remainder = &remainder[size..];
    }
    reset_connection(service);
    let report = fixture.network.get_node("connector-0").wait_for_events("stream_reset", 1).remove(0);
    let received = read_until_eof(&mut output);
    assert!(payload.starts_with(&received) && report["sent_offset"] == received.len(), "{} {report}", received.len());
}

#[test]
fn connect_ignores_a_hangup_under_nohup_and_otherwise_reports_its_offset() {
    let fixture = Fixture::start(&[]);
    let mut connects = ["--ignore-signal=HUP", "--default-signal=HUP"]
        .map(|option| ConnectProcess::start_with_signal_option(&fixture, option));
    for connect in &mut connects {
        connect.exchange_data();
        connect.process.send_signal(Signal::HUP);
    }
    let [mut protected, unprotected] = connects;
    let (code, error) = unprotected.wait_for_exit();
    assert!(code == Some(1) && error.contains("SIGHUP") && error.contains(" confirmed_offset=7 "), "{error}");
    protected.upload_and_close(b"after");
    protected.download_and_close(b"after");
    assert_eq!(protected.wait_for_exit(), (Some(0), String::new()));
}

#[test]
fn an_embedded_client_resets_its_stream_before_a_signal_ends_it() {
    let fixture = Fixture::start(&[]);
    fixture.get_client_node().kill();
    for signal in [Signal::TERM, Signal::INT] {
        let mut connect = ConnectProcess::start_with_signal_option(&fixture, "--default-signal=INT");
        connect.exchange_data();
        connect.process.send_signal(signal);
        assert_eq!(read_until_reset(&mut connect.service), b"");
        assert_eq!(connect.wait_for_exit().0, None, "{signal:?} must remain the cause of the exit");
    }
}

#[test]
fn hangup_ends_connect_although_the_service_is_still_reading_its_input() {
    let fixture = Fixture::start(&[]);
    let mut connect = ConnectProcess::start_with_signal_option(&fixture, "--default-signal=HUP");
    connect.input.take().unwrap().write_all(&[0; 300_000]).unwrap();
    connect.process.send_signal(Signal::HUP);
    // Each read restarts the connector's flush timeout.
    wait_until("the command exits", || {
        connect.service.read_exact(&mut [0]).unwrap();
        connect.process.0.try_wait().unwrap().is_some()
    });
    let (code, error) = connect.wait_for_exit();
    assert!(code == Some(1) && error.contains("SIGHUP") && error.contains(" confirmed_offset="), "{error}");
}

#[test]
fn connect_reports_a_break_and_a_killed_connect_is_a_reset() {
    let fixture = Fixture::start(&[]);
    let mut connect = ConnectProcess::start(&fixture);
    connect.exchange_data();
    connect.process.send_signal(Signal::KILL);
    assert_eq!(read_until_reset(&mut connect.service), b"");

    let mut connect = ConnectProcess::start(&fixture);
    connect.exchange_data();
    wait_until("the request is confirmed", || fixture.client.get_status()["streams"][0]["confirmed_offset"] == 7);
    // The download is complete, so only the exit status can tell that the upload is not.
    connect.download_and_close(b"");
    fixture.network.get_node("connector-0").kill();
    let (code, error) = connect.wait_for_exit();
    assert!(code == Some(1) && error.contains("reason=") && error.contains(" confirmed_offset=7 "), "{error}");
}

#[test]
fn connect_reports_offsets_if_its_data_left_with_an_unanswered_open() {
    let fixture = Fixture::start(&["--set=topology.roaming_timeout=5s"]);
    // Unanswered data would make the session suspect, and the client would then hold the open back and refuse it.
    let mut idle_connect = ConnectProcess::start(&fixture);
    idle_connect.exchange_data();
    wait_until("the request is confirmed", || fixture.client.get_status()["streams"][0]["confirmed_offset"] == 7);
    fixture.network.get_node("connector-0").send_signal(Signal::STOP);
    let mut command = fixture.client.create_command(&["connect", "app"]);
    let mut connect = Process::spawn(command.stdin(Stdio::piped()).stderr(Stdio::piped()));
    connect.0.stdin.as_mut().unwrap().write_all(b"request").unwrap();
    let error = std::io::read_to_string(connect.0.stderr.take().unwrap()).unwrap();
    fixture.network.get_node("connector-0").kill();
    assert!(error.contains("was reset") && error.contains(" sent_offset=7 confirmed_offset=0 "), "{error}");
}

#[test]
fn connect_fails_when_the_running_client_is_killed() {
    let fixture = Fixture::start(&[]);
    let mut connect = ConnectProcess::start(&fixture);
    connect.exchange_data();
    wait_until("the request is confirmed", || fixture.client.get_status()["streams"][0]["confirmed_offset"] == 7);
    // The offset follows within 0.15 s. The client has run its timers once it has answered again.
    for _ in 0..3 {
        thread::sleep(Duration::from_millis(200));
        fixture.client.get_status();
    }
    fixture.get_client_node().kill();
    let (code, error) = connect.wait_for_exit();
    assert!(code == Some(1) && error.contains("[reason=client_stopped confirmed_offset=7]"), "{error}");
    assert!(read_error(&mut fixture.client.create_command(&["status"])).contains("no client is running"));
}

#[test]
fn stopping_client_lets_streams_finish_and_reports_those_that_it_resets() {
    let fixture = Fixture::start(&[]);
    assert_eq!(fixture.network.open_stream(0, "down").err(), Some(5));
    let mut events =
        Process::spawn(fixture.client.create_command(&["events"]).stdout(Stdio::piped()).stderr(Stdio::null()));
    let mut lines = BufReader::new(events.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("stream_refused"));
    let [mut finished, mut unfinished] = [(); 2].map(|()| ConnectProcess::start(&fixture));
    unfinished.exchange_data();
    let (mut application, mut service) = fixture.start_http_exchange("", "200 OK\r\nContent-Length: 4\r\n");
    fixture.get_client_node().send_signal(Signal::TERM);
    fixture.get_client_node().wait_for_events("stopping", 1);

    service.write_all(b"body").unwrap();
    assert_received(&mut application, "body");
    finished.upload_and_close(b"last");
    finished.download_and_close(b"last");
    assert_eq!(finished.wait_for_exit(), (Some(0), String::new()));
    let (code, error) = unfinished.wait_for_exit();
    assert!(code == Some(1) && error.contains(" confirmed_offset=7 "), "{error}");
    assert!(lines.any(|line| line.contains("stream_reset")));
}

#[test]
fn embedded_client_tells_the_connector_that_its_stream_is_complete() {
    const STREAM_COUNT: usize = 30;
    let fixture = Fixture::start(&[]);
    fixture.get_client_node().kill();
    for _ in 0..STREAM_COUNT {
        let mut connect = ConnectProcess::start(&fixture);
        connect.upload_and_close(b"request");
        connect.download_and_close(b"response");
        assert_eq!(connect.wait_for_exit().0, Some(0));
    }
    fixture.network.get_node("connector-0").wait_for_events("stream_closed", STREAM_COUNT);
}

/// The exit is the application's reset, and the shutdown's timeout of 1 s would put it beyond the promised 5 s.
#[test]
fn embedded_client_does_not_wait_for_a_lost_connector_before_it_exits() {
    let fixture = Fixture::start(&[]);
    fixture.get_client_node().kill();
    let mut connect = ConnectProcess::start(&fixture);
    connect.exchange_data();
    fixture.network.get_node("connector-0").kill();
    fixture.get_client_node().wait_for_events("stream_reset", 1);
    let reset_at = std::time::Instant::now();
    assert_eq!(connect.wait_for_exit().0, Some(1));
    assert!(reset_at.elapsed() < Duration::from_millis(900), "exited {:?} after the reset", reset_at.elapsed());
}

/// Without the stream's `End`, the connector would hold the service's connection for the roaming timeout.
#[test]
fn stopping_client_waits_for_a_circuit_to_report_the_reset_of_an_interrupted_stream() {
    let fixture = Fixture::start(&[]);
    let (mut application, _service) = fixture.open_tunnel(Interface::Socks);
    let (client, relays) = (fixture.get_client_node(), fixture.network.select_nodes("relay"));
    relays.iter().for_each(|relay| relay.pause());
    client.wait_for_events("stream_interrupted", 1);
    let signaled_at = std::time::Instant::now();
    client.send_signal(Signal::TERM);
    read_until_reset(&mut application);
    client.wait_for_exit();
    // The drain takes 3 s, and the wait for a circuit 1 s.
    assert!(signaled_at.elapsed() >= Duration::from_secs(4), "exited {:?} after SIGTERM", signaled_at.elapsed());
    relays.iter().for_each(|relay| relay.resume());
}

#[test]
fn embedded_client_reports_a_break_in_its_log_or_on_standard_error() {
    let fixture = Fixture::start(&[]);
    fixture.get_client_node().kill();
    let config = fixture.client.config.with_file_name("no-log.toml");
    std::fs::write(&config, "state_directory = 'state'").unwrap();
    let command = create_command(&["connect", "app", "--config", config.to_str().unwrap()]);
    let mut connects = [ConnectProcess::start(&fixture), ConnectProcess::start_command(&fixture, command)];
    connects.iter_mut().for_each(ConnectProcess::exchange_data);
    fixture.network.get_node("connector-0").kill();
    assert_eq!(connects.map(|connect| connect.wait_for_exit().1.contains("stream_interrupted")), [false, true]);
    fixture.get_client_node().wait_for_events("stream_interrupted", 1);
}

#[test]
fn connect_reports_an_interruption_before_the_service_has_accepted() {
    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
    let target = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = target.local_addr().unwrap();
    // A full backlog drops further SYNs.
    rustix::net::listen(&target, 0).unwrap();
    let _queued = std::net::TcpStream::connect(address).unwrap();
    let fixture = Fixture::start(&[
        &format!("--service=silent={address}"),
        "--set=connector.services.silent.connect_timeout=25s",
    ]);
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = openpt(flags).unwrap();
    unlockpt(&terminal).unwrap();
    let mut command = fixture.client.create_command(&["connect", "silent"]);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(ioctl_tiocgptpeer(&terminal, flags).unwrap());
    let mut process = Process::spawn(&mut command);
    process.0.stdin.as_mut().unwrap().write_all(b"banner").unwrap();
    let (sender, lines) = std::sync::mpsc::channel();
    let terminal = BufReader::new(std::fs::File::from(terminal));
    thread::spawn(move || terminal.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
    let connector = fixture.network.get_node("connector-0");
    wait_until("the connect is pending", || connector.read_metric("weir_connector_streams") == 1.0);
    wait_until("the banner has left", || fixture.client.get_status()["streams"][0]["sent_offset"] == 6);
    let relays = fixture.network.select_nodes("relay");
    relays.iter().for_each(|relay| relay.pause());
    let line = lines.recv_timeout(TIMEOUT).unwrap();
    assert!(line.contains("The stream to silent was interrupted"), "{line}");
    rustix::net::listen(&target, 16).unwrap();
    relays.iter().for_each(|relay| relay.resume());
    let line = lines.recv_timeout(TIMEOUT).unwrap();
    assert!(line.contains("The stream to silent has resumed"), "{line}");
}

#[test]
fn connect_reports_an_interruption_and_its_resumption_on_a_terminal() {
    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
    let fixture = Fixture::start(&[]);
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = openpt(flags).unwrap();
    unlockpt(&terminal).unwrap();
    let mut command = fixture.client.create_command(&["connect", "app"]);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(ioctl_tiocgptpeer(&terminal, flags).unwrap());
    let mut connect = ConnectProcess::spawn(&fixture, &mut command);
    connect.exchange_data();
    wait_until("the request is confirmed", || fixture.client.get_status()["streams"][0]["confirmed_offset"] == 7);

    let (sender, lines) = std::sync::mpsc::channel();
    let terminal = BufReader::new(std::fs::File::from(terminal));
    thread::spawn(move || terminal.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
    let relays = fixture.network.select_nodes("relay");
    relays.iter().for_each(|relay| relay.pause());
    let line = lines.recv_timeout(TIMEOUT).unwrap();
    assert!(line.contains("The stream to app was interrupted") && line.contains("confirmed_offset=7]"), "{line}");
    relays.iter().for_each(|relay| relay.resume());
    let line = lines.recv_timeout(TIMEOUT).unwrap();
    assert!(line.contains("The stream to app has resumed"), "{line}");
    connect.upload_and_close(b"after");
    connect.download_and_close(b"after");
    assert!(connect.process.wait_for_exit().success());
}

#[test]
fn stream_whose_host_selects_no_service_is_logged_as_refused() {
    let fixture = Fixture::start(&[]);
    assert_eq!(connect_socks(fixture.client.socks, &"long.".repeat(20), 80).err(), Some(4));
    assert_eq!(fixture.get_client_node().wait_for_events("stream_refused", 1)[0]["reason"], "unknown_service");
}

#[test]
fn relay_failure_is_silent_in_connect_and_visible_in_events() {
    repeat_after_path_change(check_relay_failure_reports);
}

fn check_relay_failure_reports() -> Result<(), PathChange> {
    let fixture = Fixture::start(&[CLIENT_DEBUG_LOG_OPTION]);
    assert_eq!(fixture.network.open_stream(0, "down").err(), Some(5));
    let mut events = Process::spawn(fixture.client.create_command(&["events"]).stdout(Stdio::piped()));
    let mut lines = BufReader::new(events.0.stdout.take().unwrap()).lines();
    let mut read_event = || serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap();
    assert_eq!(read_event()["reason"], "service_down");

    let mut connect = ConnectProcess::start(&fixture);
    connect.exchange_data();
    let status = fixture.client.get_status();
    let relay = fixture.network.get_node(status["sites"][0]["active_path"]["relays"][1].as_str().unwrap());
    relay.kill();
    fixture.get_client_node().wait_for_interruption(relay, SystemTime::now())?;
    for expected in ["stream_interrupted", "stream_resumed"] {
        let event = read_event();
        assert_eq!((&event["event"], &event["stream_id"]), (&json!(expected), &status["streams"][0]["stream_id"]));
    }
    connect.upload_and_close(b"after");
    connect.download_and_close(b"after");
    assert_eq!(connect.wait_for_exit(), (Some(0), String::new()));
    Ok(())
}

#[test]
fn status_and_ping_describe_the_path_and_status_needs_a_round_trip() {
    let fixture = Fixture::start(&[]);
    let run_command = |arguments: &[&str]| read_output(&mut fixture.client.create_command(arguments));
    let status = fixture.client.get_status();
    let expected_service =
        json!({"name": "app", "host": "app.weir", "hosts": [], "port": fixture.network.services["app"].port});
    assert_eq!((&status["connected"], &status["services"][0]), (&json!(true), &expected_service));
    assert_eq!(status["sites"][0]["standby_path"]["connector"], "connector-0");
    assert!(run_command(&["status"]).starts_with("client-0: connected (direct)\n"));

    let ping: Value = serde_json::from_str(&run_command(&["ping", "app.weir", "--json"])).unwrap();
    let hops = ping["hops"].as_array().unwrap();
    assert!(hops.len() == 4 && hops.iter().all(|hop| hop["rtt_ms"].as_f64().unwrap() > 0.0), "{ping}");
    assert!(run_command(&["ping", "app"]).lines().last().unwrap().contains("connector-0"));
    assert!(read_error(&mut fixture.client.create_command(&["ping", "missing"])).contains("no service named missing"));

    // The connections stay open, as after a laptop's sleep.
    let relays = fixture.network.select_nodes("relay");
    relays.iter().for_each(|relay| relay.pause());
    let output = fixture.client.create_command(&["status"]).output().unwrap();
    relays.iter().for_each(|relay| relay.resume());
    assert!(!output.status.success() && output.stdout.starts_with(b"client-0: not connected."), "{output:?}");
}

mod known_issues {
    use super::*;

    /// Until its next write, a parent that pauses its upload is indistinguishable from this one.
    #[test]
    #[should_panic(expected = "the stream is open 4 s after the output closed")]
    fn connect_resets_a_silent_stream_whose_output_has_closed_while_its_input_is_open() {
        let fixture = Fixture::start(&[]);
        let mut connect = ConnectProcess::start(&fixture);
        connect.exchange_data();
        drop(connect.output);
        thread::sleep(Duration::from_secs(4));
        connect.service.take_error().unwrap().expect("the stream is open 4 s after the output closed");
    }
}

#[test]
fn show_follows_a_laptop_that_sleeps_with_an_open_stream() {
    let fixture = Fixture::start(&[]);
    let _tunnel = fixture.open_tunnel(Interface::Forward);
    let is_online = || fixture.network.run_admin(&["show", "client-0"]).contains("online");
    wait_until("the session is reported", is_online);
    fixture.get_client_node().pause();
    wait_until("the session is no longer listed", || !is_online());
    fixture.get_client_node().resume();
    wait_until("the session is listed again", is_online);
}
