//! What a connector knows about its services and its log, and what it tells applications.

use std::{
    fs::{self, File},
    io::{self, Write},
    net::{TcpListener, TcpStream},
    process::{Command, Stdio},
};

use super::fixture::*;
use crate::support::*;

fn edit_config(node: &Node, edit: impl FnOnce(&mut toml::Table)) {
    let mut config = fs::read_to_string(&node.config).unwrap().parse().unwrap();
    edit(&mut config);
    fs::write(&node.config, config.to_string()).unwrap();
}

fn read_service_gauge(node: &Node, metric: &str, service: &str) -> Option<f64> {
    node.read_metrics().get(&format!("weir_connector_service_{metric}{{service=\"{service}\"}}")).copied()
}

#[test]
fn health_is_known_before_any_stream_and_the_service_sees_no_probe() {
    let (service, down) = (TcpListener::bind("127.0.0.1:0").unwrap(), ClosedPort::reserve());
    let app_argument = format!("--service=app={}", service.local_addr().unwrap());
    let network = DevNetwork::start(&[&app_argument, &format!("--service=down={}", down.address)]);
    let connector = network.get_node("connector-0");
    let read_health = || ["app", "down"].map(|service| read_service_gauge(connector, "healthy", service));
    wait_until("both are probed", || read_health() == [Some(1.0), Some(0.0)]);
    service.set_nonblocking(true).unwrap();
    assert_eq!(service.accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);
    drop(service);
    wait_until("the failure is found", || read_health() == [Some(0.0); 2]);
}

#[test]
fn service_without_a_target_is_reported_as_that() {
    let fixture = Fixture::start(&[]);
    let connector = fixture.network.get_node("connector-0");
    edit_config(connector, |config| drop(config["connector"]["services"].as_table_mut().unwrap().remove("other")));
    connector.send_signal(Signal::HUP);
    assert_eq!(connector.wait_for_events("service_not_configured", 1)[0]["service"], "other");
    assert_eq!(["app", "other"].map(|it| read_service_gauge(connector, "configured", it)), [Some(1.0), Some(0.0)]);
    let (status, page) = read_response(&mut send_request(fixture.client.http, "GET http://other/ HTTP/1.1\r\n\r\n"));
    assert!(status == 502 && page.contains("not in its connector's file"), "{status} {page}");
}

#[test]
fn target_that_refused_and_then_became_silent_is_left_to_a_replica() {
    let fixture = Fixture::start(&["--connectors", "2"]);
    let connect = |username: u8| {
        let handshake = [&b"\x05\x01\x02\x01\x01"[..], &[username], b"\x01x\x05\x01\0\x03\x03app\0\0"].concat();
        let mut stream = send_request(fixture.client.socks, handshake);
        assert_received(&mut stream, b"\x05\x02\x01\0\x05\0");
        stream
    };
    // Each username has its own session.
    let _streams: Vec<_> = (0..40).map(connect).collect();
    let (connector, target) = (fixture.network.get_node("connector-0"), tokio::net::TcpSocket::new_v4().unwrap());
    target.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = target.local_addr().unwrap();
    let settings = format!("target = '{address}'\nconnect_timeout = '1s'\nhealth_check_interval = '1s'");
    edit_config(connector, |config| {
        config["connector"]["services"]["app"] = settings.parse::<toml::Table>().unwrap().into()
    });
    connector.send_signal(Signal::HUP);
    connector.wait_for_events("services_reloaded", 1);
    (0..20).map(connect).for_each(drop);

    // Linux drops the SYNs of a listener whose queue is full.
    rustix::net::listen(&target, 0).unwrap();
    let _queued = TcpStream::connect(address).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(8));
    let failure_count = connector.read_events("service_connect_failed").len();
    (20..40).map(connect).for_each(drop);
    assert_eq!(connector.read_events("service_connect_failed").len(), failure_count);
}

/// A host that does not answer ARP gives such an error only after 3 s, so further attempts would delay their streams.
#[test]
fn unreachable_target_is_left_to_a_replica() {
    let fixture = Fixture::start(&["--connectors", "2"]);
    let _tunnel = fixture.open_tunnel(Interface::Socks);
    let status = fixture.client.get_status();
    let mut connectors = fixture.network.select_nodes("connector");
    connectors.sort_by_key(|node| status["sites"][0]["active_path"]["connector"] != node.name);
    let set_target = |connector: &Node, target: &str, reload_count| {
        edit_config(connector, |config| config["connector"]["services"]["app"] = target.into());
        connector.send_signal(Signal::HUP);
        connector.wait_for_events("services_reloaded", reload_count);
    };
    // A connect to the loopback network's broadcast address fails with `ENETUNREACH`.
    connectors.iter().for_each(|connector| set_target(connector, "127.255.255.255:9", 1));
    assert_eq!(fixture.network.open_stream(0, "app").err(), Some(5));
    let failure_count = connectors[0].wait_for_events("service_connect_failed", 1).len();

    set_target(connectors[1], &fixture.app.address().to_string(), 2);
    wait_until("the replica is healthy", || read_service_gauge(connectors[1], "healthy", "app") == Some(1.0));
    (0..3).for_each(|_| drop(fixture.open_tunnel(Interface::Socks)));
    assert_eq!(connectors[0].read_events("service_connect_failed").len(), failure_count);
}

/// Starts `connector-0` again with standard error as its log.
fn restart_with_log(fixture: &Fixture, log: impl Into<Stdio>) -> Process {
    let connector = fixture.network.get_node("connector-0");
    if connector.is_running() {
        connector.kill();
    }
    edit_config(connector, |config| drop(config.remove("log")));
    let process = Process::spawn(Command::new(&connector.command[0]).args(&connector.command[1..]).stderr(log));
    wait_until("it serves metrics", || fetch_document(connector.metrics, "/metrics").is_ok());
    process
}

fn wait_for_acceptance(fixture: &Fixture, expected: f64) {
    let connector = fixture.network.get_node("connector-0");
    wait_until("the gauge changes", || connector.read_metric("weir_connector_accepting_streams") == expected);
}

#[test]
fn unread_log_refuses_new_streams_only_and_loses_no_audit_line() {
    let (fixture, (mut log_reader, log_writer)) = (Fixture::start(&[]), io::pipe().unwrap());
    let mut process = restart_with_log(&fixture, log_writer);
    let mut application = wait_for_value("a stream opens", || fixture.network.open_stream(0, "app").ok());
    let mut service = fixture.app.accept_connection();
    let open_and_close = |stream: TcpStream| drop((fixture.other.accept_connection(), stream));
    let opened_count = std::iter::from_fn(|| fixture.network.open_stream(0, "other").ok().map(open_and_close)).count();
    wait_for_acceptance(&fixture, 0.0);
    let head = read_head(&mut send_request(fixture.client.http, CONNECT_REQUEST));
    assert!(head.contains("Weir-Reason: audit_log_blocked"), "{head}");
    application.write_all(b"alive").unwrap();
    assert_received(&mut service, "alive");

    let reader = std::thread::spawn(move || read_until_eof(&mut log_reader));
    wait_for_acceptance(&fixture, 1.0);
    drop((application, service, fixture.open_tunnel(Interface::Socks)));
    process.send_signal(Signal::TERM);
    let log = String::from_utf8(reader.join().unwrap()).unwrap();
    assert_eq!(log.matches(r#""event":"stream_opened""#).count(), opened_count + 2);
}

#[test]
fn replica_takes_the_streams_of_a_connector_that_cannot_log_and_that_one_still_stops() {
    let fixture = Fixture::start(&["--connectors", "2"]);
    let (_log_reader, mut log_writer) = io::pipe().unwrap();
    log_writer.write_all(&[b'\n'; 64 << 10]).unwrap();
    for log in [Stdio::from(log_writer), File::create("/dev/full").unwrap().into()] {
        let mut process = restart_with_log(&fixture, log);
        wait_for_acceptance(&fixture, 0.0);
        let count_streams = || fixture.network.get_node("connector-1").read_metric("weir_connector_streams");
        wait_until("earlier streams have ended", || count_streams() == 0.0);
        let tunnels = [Interface::Socks; 8].map(|interface| fixture.open_tunnel(interface));
        assert_eq!(count_streams(), 8.0);
        process.send_signal(Signal::TERM);
        assert!(process.wait_for_exit().success());
        drop(tunnels);
    }
}

#[test]
fn audit_lines_that_a_full_file_does_not_take_go_to_standard_error_at_exit() {
    const STREAM_COUNT: usize = 40;
    let fixture = Fixture::start(&[]);
    let connector = fixture.network.get_node("connector-0");
    connector.kill();
    fs::remove_file(&connector.log).unwrap();
    // A write across the limit of 8 KiB is cut short, as on a full disk.
    let mut command = Command::new("bash");
    command.args(["-c", r#"trap '' XFSZ; ulimit -f 8; exec "$@""#, "bash"]).args(&connector.command);
    let mut process = Process::spawn(command.stderr(Stdio::piped()));
    let open_stream = || Some((fixture.network.open_stream(0, "app").ok()?, fixture.app.accept_connection()));
    wait_for_value("a stream opens", open_stream);
    let opened_count = 1 + std::iter::from_fn(open_stream).take(STREAM_COUNT).count();
    process.send_signal(Signal::TERM);
    let printed = String::from_utf8(read_until_eof(process.0.stderr.as_mut().unwrap())).unwrap();
    assert!(process.wait_for_exit().success());
    let saved = fs::read_to_string(&connector.log).unwrap();
    assert!(saved.ends_with('\n'));
    assert_eq!((saved + &printed).matches(r#""event":"stream_opened""#).count(), opened_count);
}

#[test]
fn refusals_at_a_limit_and_by_the_service_are_both_counted() {
    let fixture = Fixture::start(&["--set=connector.services.app.max_streams=1"]);
    let _tunnel = fixture.open_tunnel(Interface::Socks);
    assert!(["app", "app", "down"].iter().all(|service| fixture.network.open_stream(0, service).is_err()));
    let metrics = fetch_document(fixture.network.get_node("connector-0").metrics, "/metrics").unwrap();
    assert!(metrics.contains("weir_connector_stream_events_total{event=\"stream_refused\"} 3\n"), "{metrics}");
}

#[test]
fn second_stop_signal_leaves_no_stream_without_its_final_line() {
    let fixture = Fixture::start(&[]);
    let (_tunnels, connector) =
        ([Interface::Socks; 5].map(|it| fixture.open_tunnel(it)), fixture.network.get_node("connector-0"));
    connector.send_signal(Signal::TERM);
    connector.wait_for_events("drain_started", 1);
    connector.send_signal(Signal::TERM);
    connector.wait_for_exit();
    assert_eq!(["drain_interrupted", "stream_reset"].map(|event| connector.read_events(event).len()), [1, 5]);
}

#[test]
fn second_signal_ends_the_wait_for_a_sleeping_client() {
    let fixture = Fixture::start(&[]);
    read_output(&mut fixture.client.create_command(&["ping", "app.weir"]));
    fixture.get_client_node().pause();
    let connector = fixture.network.get_node("connector-0");
    connector.send_signal(Signal::TERM);
    connector.wait_for_events("drain_started", 1);
    let signaled_at = std::time::Instant::now();
    connector.send_signal(Signal::TERM);
    connector.wait_for_exit();
    // The wait that the signal ends has a timeout of 5 s.
    assert!(signaled_at.elapsed().as_secs() < 4);
}

#[test]
fn end_of_a_drain_refuses_a_stream_that_the_service_has_not_accepted() {
    let target = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = target.local_addr().unwrap();
    // A full backlog drops further SYNs.
    rustix::net::listen(&target, 0).unwrap();
    let _queued = TcpStream::connect(address).unwrap();
    let fixture = Fixture::start(&[
        &format!("--service=silent={address}"),
        "--set=connector.drain_timeout=100ms",
        "--set=connector.services.silent.connect_timeout=25s",
    ]);
    let connector = fixture.network.get_node("connector-0");
    let mut application = send_request(fixture.client.http, "POST http://silent/ HTTP/1.1\r\n\r\n");
    wait_until("the connect is pending", || connector.read_metric("weir_connector_streams") == 1.0);
    connector.send_signal(Signal::TERM);
    let head = read_head(&mut application);
    assert!(head.contains("Weir-Reason"), "{head}");
    connector.wait_for_exit();
    assert_eq!(connector.read_events("stream_reset").len(), 0);
}
