//! SOCKS5, HTTP CONNECT and forwards.

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use weir_transport::platform;

use super::fixture::*;
use crate::support::*;

#[test]
fn either_end_may_speak_first_and_half_close_first() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(8 << 20));
    let send_and_close = |sender: &mut TcpStream, receiver: &mut TcpStream| {
        thread::scope(|scope| {
            scope.spawn(|| sender.write_all(&payload).and_then(|()| sender.shutdown(Shutdown::Write)).unwrap());
            assert!(read_until_eof(receiver) == payload);
        })
    };
    for interface in INTERFACES {
        for is_service_first in [false, true] {
            let (application, service) = fixture.open_tunnel(interface);
            let (mut first, mut second) =
                if is_service_first { (service, application) } else { (application, service) };
            send_and_close(&mut first, &mut second);
            send_and_close(&mut second, &mut first);
        }
    }
}

#[test]
fn data_and_fin_may_precede_the_reply() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(20_000));
    for interface in INTERFACES {
        let (mut application, reply) = fixture.start_handshake(interface, &payload);
        application.shutdown(Shutdown::Write).unwrap();
        let mut service = fixture.app.accept_connection();
        assert!(read_until_eof(&mut service) == payload, "{interface:?}");
        service.write_all(b"response").unwrap();
        drop(service);
        assert_eq!(read_until_eof(&mut application), [reply, b"response"].concat(), "{interface:?}");
    }
}

#[test]
fn refusals_have_distinct_replies_that_survive_pipelined_data() {
    let fixture = Fixture::start(&[]);
    let assert_refusal = |host: &str, socks_code: u8, http_status: u16, text: &str| {
        let handshake = [&[5, 1, 0, 5, 1, 0, 3, host.len() as u8], host.as_bytes(), &[0, 80]].concat();
        let mut stream = send_request(fixture.client.socks, [handshake, create_payload(1 << 20)].concat());
        assert_eq!(read_until_eof(&mut stream), [5, 0, 5, socks_code, 0, 1, 0, 0, 0, 0, 0, 0], "{host}");
        let connect = [format!("CONNECT {host}:80 HTTP/1.1\r\n\r\n").into(), create_payload(1 << 20)].concat();
        for request in [connect, format!("GET http://{host}/ HTTP/1.1\r\nHost: {host}\r\n\r\n").into()] {
            let (status, page) = read_response(&mut send_request(fixture.client.http, request));
            assert!(status == http_status && page.contains(text), "{host}: {status} {page}");
        }
    };
    assert_refusal("127.0.0.1", 8, 403, "serves only NAME.weir");
    assert_refusal("missing.weir", 4, 404, "no service named missing");
    assert_refusal("down", 5, 502, "down is down");
    assert_eq!(read_until_reset(&mut connect_tcp(fixture.client.forwards["down"]).unwrap()), b"");
    fixture.remove_client_groups();
    wait_until("the connector denies access", || fixture.network.open_stream(0, "down").err() == Some(2));
    assert_refusal("app.weir", 2, 403, "denied");
    fixture.network.get_node("connector-0").kill();
    // Data that leaves on the lost circuit could have been delivered, which would make the reply a reset.
    wait_until("the client knows that the site is offline", || fixture.network.open_stream(0, "app").err() == Some(3));
    assert_refusal("app.weir", 3, 503, "offline");
    assert!(fixture.app.try_accept_connection().is_none());
}

#[test]
fn usernames_select_circuits() {
    let fixture = Fixture::start(&[]);
    let mut streams = Vec::new();
    for username in [b"a", b"b", b"a"] {
        let handshake = [&b"\x05\x02\0\x02\x01\x01"[..], username, b"\x01x\x05\x01\0\x03\x03app\0\0"].concat();
        streams.push(send_request(fixture.client.socks, handshake));
        assert_received(streams.last_mut().unwrap(), b"\x05\x02\x01\0\x05\0");
    }
    // The credentials are `a:y`.
    streams
        .push(send_request(fixture.client.http, "CONNECT app:80 HTTP/1.1\r\nProxy-Authorization: Basic YTp5\r\n\r\n"));
    assert_received(streams.last_mut().unwrap(), "HTTP/1.1 200 ");
    let status = fixture.client.get_status();
    let mut counts: Vec<_> = status["sites"].as_array().unwrap().iter().map(|it| it["stream_count"].as_u64()).collect();
    counts.sort();
    assert_eq!(counts, [Some(0), Some(1), Some(3)]);
}

#[test]
fn reset_by_either_end_is_a_reset_at_the_other() {
    let fixture = Fixture::start(&[]);
    for interface in INTERFACES {
        let (mut application, service) = fixture.open_tunnel(interface);
        reset_connection(service);
        assert_eq!(read_until_reset(&mut application), b"");
        let (application, mut service) = fixture.open_tunnel(interface);
        reset_connection(application);
        assert_eq!(read_until_reset(&mut service), b"");
    }
}

#[test]
fn urgent_bytes_arrive_in_line_in_both_directions() {
    let fixture = Fixture::start(&[]);
    for interface in INTERFACES {
        let (application, service) = fixture.open_tunnel(interface);
        assert_urgent_bytes_arrive(&fixture, application, service);
    }
}

#[test]
fn data_that_precedes_a_reset_arrives() {
    let fixture = Fixture::start(&[]);
    for is_service_resetting in [true, false].into_iter().cycle().take(600) {
        let (application, service) = fixture.open_tunnel(Interface::Forward);
        let (uploader, mut responder) =
            if is_service_resetting { (application, service) } else { (service, application) };
        responder.set_nodelay(true).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| while (&uploader).write_all(&[0; 16 << 10]).is_ok() {});
            responder.read_exact(&mut [0; 64 << 10]).unwrap();
            responder.write_all(b"too large").unwrap();
            reset_connection(responder);
            assert_received(&mut &uploader, "too large");
            _ = uploader.shutdown(Shutdown::Write);
        });
    }
}

#[test]
fn data_that_precedes_a_reset_waits_for_a_slow_reader() {
    assert_data_precedes_reset(Duration::ZERO, Duration::from_millis(200), false);
}

/// A reader of 10 kB/s looks the same, because its kernel opens the window only this often.
#[test]
fn data_that_precedes_a_reset_waits_for_a_reader_that_pauses() {
    assert_data_precedes_reset(Duration::from_secs(8), Duration::ZERO, false);
}

#[test]
fn data_that_precedes_a_reset_waits_for_a_reader_that_also_uploads() {
    assert_data_precedes_reset(Duration::from_secs(8), Duration::ZERO, true);
}

/// For 8 s, the application reads too little for its kernel to open the window, or processes one large read.
#[test]
fn data_that_precedes_a_reset_waits_for_a_slow_or_buffering_reader_that_uploads() {
    let fixture = Fixture::start(&[]);
    thread::scope(|scope| {
        for (read_count, read_size) in [(80, 100), (1, 200_000)] {
            let (mut application, service) = fixture.open_tunnel(Interface::Forward);
            scope.spawn(move || {
                let (written_size, uploader) = (fill_and_reset_connection(service), application.try_clone().unwrap());
                thread::spawn(move || write_until_error(&uploader));
                for _ in 0..read_count {
                    application.read_exact(&mut vec![0; read_size]).unwrap();
                    thread::sleep(Duration::from_secs(8) / read_count as u32);
                }
                assert_remaining_data(application, written_size - read_count * read_size, Duration::ZERO);
            });
        }
    });
}

#[test]
fn data_that_precedes_a_reset_waits_for_a_reader_whose_upload_has_ended() {
    let fixture = Fixture::start(&[]);
    let (mut application, service) = fixture.open_tunnel(Interface::Forward);
    fill_buffers(&mut application);
    application.shutdown(Shutdown::Write).unwrap();
    let written_size = fill_and_reset_connection(service);
    thread::sleep(Duration::from_secs(8));
    assert_remaining_data(application, written_size, Duration::ZERO);
}

#[test]
fn data_that_precedes_a_reset_waits_for_a_paused_reader_that_sends_heartbeats() {
    let fixture = Fixture::start(&[]);
    thread::scope(|scope| {
        for is_service_reading in [false, true] {
            let (application, service) = fixture.open_tunnel(Interface::Forward);
            let (sender, mut reader) = if is_service_reading { (application, service) } else { (service, application) };
            scope.spawn(move || {
                let written_size = fill_and_reset_connection(sender);
                for _ in 0..80 {
                    _ = reader.write_all(b"heartbeat");
                    thread::sleep(Duration::from_millis(100));
                }
                assert_remaining_data(reader, written_size, Duration::ZERO);
            });
        }
    });
}

/// The application or the service is blocked in a write, or sends heartbeats.
#[test]
fn reset_reaches_a_writer_that_never_reads_after_the_flush_timeout() {
    let fixture = Fixture::start(&[]);
    thread::scope(|scope| {
        for (is_service_writing, is_blocked) in [(false, false), (false, true), (true, false), (true, true)] {
            let (application, service) = fixture.open_tunnel(Interface::Forward);
            let (sender, mut writer) = if is_service_writing { (application, service) } else { (service, application) };
            scope.spawn(move || {
                fill_and_reset_connection(sender);
                let (reset_at, max_delay) = (Instant::now(), Duration::from_secs(if is_blocked { 45 } else { 35 }));
                if is_blocked {
                    assert_eq!(write_until_error(&writer), ErrorKind::ConnectionReset);
                }
                while writer.write_all(b"heartbeat").is_ok() && reset_at.elapsed() < TIMEOUT {
                    thread::sleep(Duration::from_millis(100));
                }
                assert!(reset_at.elapsed() < max_delay, "the reset took {:?}", reset_at.elapsed());
            });
        }
    });
}

#[test]
fn reset_after_a_half_close_reaches_a_service_that_never_reads_and_waits_for_one_that_pauses() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(200_000));
    let [stalled_service, mut paused_service, half_closed_service] = [(); 3].map(|()| {
        let (mut application, service) = fixture.open_tunnel(Interface::Forward);
        application.write_all(&payload).and_then(|()| application.shutdown(Shutdown::Write)).unwrap();
        wait_until("the FIN is acknowledged", || platform::get_unacknowledged_bytes(&application).unwrap() == 0);
        reset_connection(application);
        service
    });
    half_closed_service.shutdown(Shutdown::Write).unwrap();
    thread::sleep(Duration::from_secs(8));
    assert_received(&mut paused_service, &payload);
    wait_until("the service is reset", || stalled_service.take_error().unwrap().is_some());
    wait_until("the half-closed service is reset", || half_closed_service.take_error().unwrap().is_some());
}

mod known_issues {
    use super::*;

    /// Until its first read, a reader that pauses is indistinguishable from this writer.
    #[test]
    #[should_panic(expected = "writes succeeded for 4 s after the reset")]
    fn reset_behind_unread_data_fails_a_write_promptly() {
        let fixture = Fixture::start(&[]);
        let (mut application, service) = fixture.open_tunnel(Interface::Forward);
        fill_and_reset_connection(service);
        let has_failed = (0..40).any(|_| {
            thread::sleep(Duration::from_millis(100));
            application.write_all(b"heartbeat").is_err()
        });
        assert!(has_failed, "writes succeeded for 4 s after the reset");
    }

    /// A firewall's reset of a half-closed connection is indistinguishable from this one.
    #[test]
    #[should_panic(expected = "the socket has no error after the flush timeout")]
    fn reset_after_a_services_fin_reaches_an_application_that_never_reads() {
        let fixture = Fixture::start(&[]);
        let (application, mut service) = fixture.open_tunnel(Interface::Forward);
        service.write_all(&create_payload(200_000)).and_then(|()| service.shutdown(Shutdown::Write)).unwrap();
        wait_until("the FIN is acknowledged", || platform::get_unacknowledged_bytes(&service).unwrap() == 0);
        reset_connection(service);
        thread::sleep(weir_proto::endpoint::get_reader_timeout(0) + Duration::from_secs(10));
        application.take_error().unwrap().expect("the socket has no error after the flush timeout");
    }
}

fn write_until_error(mut stream: &TcpStream) -> ErrorKind {
    stream.set_write_timeout(Some(TIMEOUT)).unwrap();
    std::iter::repeat_with(|| stream.write_all(&[0; 16 << 10])).find_map(Result::err).unwrap().kind()
}

/// Returns the number of bytes written.
pub(super) fn fill_and_reset_connection(mut stream: TcpStream) -> usize {
    stream.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    rustix::net::sockopt::set_socket_send_buffer_size(&stream, 16 << 10).unwrap();
    let written_size = std::iter::from_fn(|| stream.write(&[0; 16 << 10]).ok()).sum();
    reset_connection(stream);
    written_size
}

fn assert_data_precedes_reset(initial_delay: Duration, read_interval: Duration, is_uploading: bool) {
    let fixture = Fixture::start(&[]);
    let (application, service) = fixture.open_tunnel(Interface::Forward);
    let written_size = fill_and_reset_connection(service);
    if is_uploading {
        let uploader = application.try_clone().unwrap();
        thread::spawn(move || write_until_error(&uploader));
    }
    thread::sleep(initial_delay);
    assert_remaining_data(application, written_size, read_interval);
}

pub(super) fn assert_remaining_data(mut application: impl Read, written_size: usize, read_interval: Duration) {
    let mut read_size = 0;
    while let Ok(size @ 1..) = application.read(&mut vec![0; written_size / 32]) {
        read_size += size;
        thread::sleep(read_interval);
    }
    // The reset discards what the service's own send buffer holds.
    assert!(written_size - read_size <= 64 << 10, "read {read_size} of {written_size} bytes");
}

#[test]
fn cut_stream_with_pipelined_data_gets_no_refusal_reply() {
    let fixture = Fixture::start(&[]);
    let (_application, _service) = fixture.open_tunnel(Interface::Forward);
    let connector = fixture.network.get_node("connector-0");
    connector.pause();
    let mut handshakes =
        [Interface::Socks, Interface::HttpConnect].map(|interface| fixture.start_handshake(interface, b"pay").0);
    wait_until("the data has left", || {
        fixture.client.get_status()["streams"].as_array().unwrap().iter().filter(|it| it["sent_offset"] == 3).count()
            == 2
    });
    connector.kill();
    assert_eq!(handshakes.each_mut().map(read_until_reset), [&b"\x05\0"[..], b""]);
}

#[test]
fn killed_client_resets_open_and_unfinished_connections() {
    let fixture = Fixture::start(&[]);
    let mut unfinished = [send_request(fixture.client.socks, [5]), send_request(fixture.client.http, "CONN")];
    let mut tunnels = INTERFACES.map(|interface| fixture.open_tunnel(interface));
    fixture.get_client_node().kill();
    for application in tunnels.iter_mut().map(|(application, _)| application).chain(&mut unfinished) {
        assert_eq!(read_until_reset(application), b"");
    }
}

#[test]
fn unfinished_handshakes_time_out_and_open_tunnels_do_not() {
    let fixture = Fixture::start(&[]);
    let mut tunnels = INTERFACES.map(|interface| fixture.open_tunnel(interface));
    let control = fixture.read_control_file().0;
    for mut stream in [fixture.client.socks, fixture.client.http, control].map(|it| connect_tcp(it).unwrap()) {
        assert_eq!(read_until_reset(&mut stream), b"");
    }
    for (application, service) in &mut tunnels {
        application.write_all(b"alive").unwrap();
        assert_received(service, "alive");
    }
}

#[test]
fn descriptor_exhaustion_costs_new_connections_only() {
    let fixture = Fixture::start(&[]);
    let (node, (mut application, mut service)) = (fixture.get_client_node(), fixture.open_tunnel(Interface::Forward));
    let limit = Rlimit { current: Some(64), maximum: Some(64) };
    prlimit(Pid::from_raw(node.pid as i32), Resource::Nofile, limit).unwrap();
    let addresses = [fixture.client.socks, fixture.client.http].into_iter().cycle();
    let idle_streams: Vec<_> = addresses.take(120).map(|address| connect_tcp(address).unwrap()).collect();
    node.wait_for_events("accept_failed", 1);

    let read_cpu_ticks = || -> u64 {
        let text = fs::read_to_string(format!("/proc/{}/stat", node.pid)).unwrap();
        text.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum()
    };
    let initial_ticks = read_cpu_ticks();
    thread::sleep(Duration::from_secs(1));
    assert!(read_cpu_ticks() - initial_ticks < 25, "the client spins");
    application.write_all(b"alive").unwrap();
    assert_received(&mut service, "alive");

    drop(idle_streams);
    for interface in INTERFACES {
        fixture.open_tunnel(interface);
    }
}

#[test]
fn connector_logs_the_source_port_of_a_cancelled_open() {
    let fixture = Fixture::start(&[]);
    let mut sources = Vec::new();
    for delay_us in (0..3000).step_by(5) {
        let application = connect_tcp(fixture.client.forwards["app"]).unwrap();
        thread::sleep(Duration::from_micros(delay_us));
        reset_connection(application);
        sources.extend(fixture.app.take_peer_addresses());
    }
    let _application = connect_tcp(fixture.client.forwards["app"]).unwrap();
    sources.push(wait_for_value("the service has a connection", || fixture.app.take_peer_addresses().next()));
    let connector = fixture.network.get_node("connector-0");
    wait_until("every source address is logged", || {
        let events = ["stream_opened", "stream_reset"].map(|name| connector.read_events(name)).concat();
        sources.iter().all(|source| events.iter().any(|event| event["local_address"] == source.to_string()))
    });
}
