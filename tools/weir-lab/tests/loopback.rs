//! Links and black holes between the sockets of one loopback host.
#![cfg(target_os = "linux")]

mod common;

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use common::*;
use weir_lab::{Host, Lab, LinkConfig, Nodes, Selector, should_skip_test};

const DELAY: Duration = Duration::from_millis(20);

fn create_host() -> Option<(Lab, Host)> {
    if should_skip_test() {
        return None;
    }
    let lab = Lab::new().unwrap();
    let host = lab.add_loopback_host("loopback").unwrap();
    Some((lab, host))
}

/// A process that, on request, replaces its connection to the test's listener. It echoes single bytes.
struct EchoClient(Child);

impl EchoClient {
    const SCRIPT: &str = r#"while read -r port; do
        exec 3<>"/dev/tcp/127.0.0.1/$port"
        while read -r -n 1 byte <&3; do printf %s "$byte" >&3; done
    done"#;

    fn start(host: &Host) -> Self {
        Self(host.command("bash").args(["-c", Self::SCRIPT]).stdin(Stdio::piped()).spawn().unwrap())
    }

    /// The previous connection must have been dropped.
    fn connect(&mut self, listener: &TcpListener) -> TcpStream {
        writeln!(self.0.stdin.as_mut().unwrap(), "{}", listener.local_addr().unwrap().port()).unwrap();
        let (stream, _) = listener.accept().unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream
    }
}

fn measure_echo(mut stream: &TcpStream) -> Duration {
    let start_time = Instant::now();
    stream.write_all(b"x").unwrap();
    assert_eq!(read_byte(&mut stream), b'x');
    start_time.elapsed()
}

#[test]
fn host_has_no_default_route() {
    let Some((_lab, host)) = create_host() else { return };
    for family in ["-4", "-6"] {
        let output = host.command("ip").args([family, "route", "show", "table", "all"]).output().unwrap();
        let routes = String::from_utf8(output.stdout).unwrap();
        assert!(routes.contains("dev lo") && !routes.contains("default"), "{routes}");
    }
}

#[test]
fn port_rule_shapes_old_and_new_connections_and_others_bypass_the_router() {
    let Some((lab, host)) = create_host() else { return };
    let (shaped, unshaped) = (listen(&host, 443), listen(&host, 80));
    let old_connection = open_connection(&host, &shaped);
    let config = LinkConfig::default().with_delay(DELAY);
    lab.connect("https", Selector::any(), Selector::from_ports([443]), config).unwrap();

    let bypassing_connection = open_connection(&host, &unshaped);
    measure_round_trip(&bypassing_connection);
    let read_counter = || host.command("sh").args(["-c", "grep bypass: /proc/net/dev"]).output().unwrap().stdout;
    let counter = read_counter();
    measure_round_trip(&bypassing_connection);
    assert!(!counter.is_empty() && read_counter() == counter);
    assert_eq!(lab.get_statistics().delivered_count, 0);

    assert!(measure_round_trip(&old_connection) >= 2 * DELAY);
    assert!(measure_round_trip(&open_connection(&host, &shaped)) >= 2 * DELAY);
    lab.connect("http", Selector::any(), Selector::from_ports([80]), config).unwrap();
    assert!(measure_round_trip(&bypassing_connection) >= 2 * DELAY);
}

#[test]
fn node_rule_tells_processes_apart_on_one_port() {
    let Some((lab, host)) = create_host() else { return };
    let listener = listen(&host, 443);
    let (mut selected, mut other) = (EchoClient::start(&host), EchoClient::start(&host));
    let old_stream = selected.connect(&listener);
    let file = tempfile::NamedTempFile::new().unwrap();
    let description = serde_json::json!({"nodes": [
        {"name": "client-0", "role": "client", "pid": selected.0.id()},
        {"name": "client-1", "role": "client", "pid": other.0.id()},
        {"name": "relay-0", "role": "relay", "pid": std::process::id()},
    ]});
    serde_json::to_writer(&file, &description).unwrap();
    let nodes = Nodes::load(file.path()).unwrap();
    assert!(nodes.select("connector").is_err());
    let (client, relays) = (nodes.select("client-0").unwrap(), nodes.select("relay").unwrap());
    let access = lab.connect("access", client, relays, LinkConfig::default().with_delay(DELAY)).unwrap();

    let other_stream = other.connect(&listener);
    measure_echo(&other_stream);
    assert_eq!(access.forward.get_statistics().packet_count + access.reverse.get_statistics().packet_count, 0);
    assert!(measure_echo(&old_stream) >= 2 * DELAY);
    drop(old_stream);
    let mut new_stream = selected.connect(&listener);
    assert!(measure_echo(&new_stream) >= 2 * DELAY);

    let black_hole = lab.isolate(nodes.select("client-0").unwrap()).unwrap();
    new_stream.write_all(b"y").unwrap();
    assert_silent(&new_stream);
    wait_until("a packet is dropped", || lab.get_statistics().black_hole_drop_count > 0);
    measure_echo(&other_stream);
    lab.remove_black_hole(black_hole);
    assert_eq!(read_byte(&mut new_stream), b'y');
}

#[test]
fn cubic_fills_the_queue() {
    let Some((lab, host)) = create_host() else { return };
    host.set_congestion_control("cubic").unwrap();
    let connection = open_connection(&host, &listen(&host, 443));
    assert_eq!([&connection.0, &connection.1].map(get_congestion_control), ["cubic", "cubic"]);
    let queue_time = Duration::from_millis(20);
    let config = LinkConfig::default().with_rate_mbit(10.0).with_queue_time(queue_time);
    let path = lab.connect("path", Selector::any(), Selector::from_ports([443]), config).unwrap();
    assert_transfer_fills_queue(connection, &path.forward, queue_time);
}
