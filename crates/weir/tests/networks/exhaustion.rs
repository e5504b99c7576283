//! Exhaustion of descriptors or ports and connection floods cost new connections only.

use std::{
    fs,
    io::Write,
    net::{SocketAddr, TcpStream},
    thread,
    time::Duration,
};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use weir_lab::Host;

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

const SPARE_DESCRIPTOR_COUNT: usize = 16;
/// What the listener documents: 512 pending connections of 128 KiB.
const MAX_PENDING_BYTES: u64 = 64 << 20;

fn list_descriptors(node: &Node) -> impl Iterator<Item = usize> {
    let entries = fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap();
    entries.map(|entry| entry.unwrap().file_name().to_str().unwrap().parse().unwrap())
}

/// Returns the new limit.
fn lower_descriptor_limit(node: &Node) -> usize {
    // The highest number would not do: it may be that of a descriptor that the test's own parent has leaked.
    let limit = list_descriptors(node).count() + SPARE_DESCRIPTOR_COUNT;
    let limits = Rlimit { current: Some(limit as u64), maximum: Some(limit as u64) };
    prlimit(Pid::from_raw(node.pid.try_into().unwrap()), Resource::Nofile, limits).unwrap();
    limit
}

/// `accept` takes a descriptor before it looks at the backlog, so a listener that evicts keeps the last one free.
fn wait_for_exhaustion(node: &Node, limit: usize) {
    wait_until(&format!("{} has {limit} descriptors", node.name), || list_descriptors(node).count() + 1 >= limit);
}

fn read_cpu_time(node: &Node) -> Duration {
    let text = fs::read_to_string(format!("/proc/{}/stat", node.pid)).unwrap();
    // `utime` and `stime`, in units of 10 ms.
    let fields = text.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    Duration::from_millis(10 * fields.map(|field| field.parse::<u64>().unwrap()).sum::<u64>())
}

/// Checks that `stream` works, and that no node spins.
#[track_caller]
fn assert_stable(nodes: &[HostedNode], stream: &mut TcpStream) {
    const PERIOD: Duration = Duration::from_secs(2);
    let initial_times: Vec<_> = nodes.iter().map(|node| read_cpu_time(node)).collect();
    thread::sleep(PERIOD);
    for (node, initial_time) in nodes.iter().zip(initial_times) {
        let cpu_time = read_cpu_time(node) - initial_time;
        assert!(node.is_running() && cpu_time < PERIOD / 4, "{} used {cpu_time:?} in {PERIOD:?}", node.name);
    }
    assert_echo(stream, &[7; 32 << 10]);
}

fn open_connections(host: &Host, address: SocketAddr, count: usize, data: &[u8]) -> Vec<TcpStream> {
    weir_transport::platform::raise_descriptor_limit().unwrap();
    let open_connection = |_| {
        let mut stream = connect_tcp(address).unwrap();
        // The peer may already have closed the connection.
        _ = stream.write_all(data);
        stream
    };
    host.run(|| (0..count).map(open_connection).collect())
}

fn get_listen_address(relay: &HostedNode) -> SocketAddr {
    (relay.host.get_address(), 443).into()
}

#[test]
fn relays_without_descriptors_keep_their_streams() {
    require_lab!();
    assert_relays_survive_exhaustion(&start_deployment(3));
}

/// Their event loops and links to other nodes hold more than three quarters of the lowered limit.
#[test]
fn relays_whose_workers_hold_most_descriptors_still_admit_clients() {
    require_lab!();
    let options = DeploymentOptions { relay_count: 3, services: &[("echo", ECHO_PORT)], settings: "relay.workers = 8" };
    let deployment = Deployment::start(options);
    deployment.connector.host.run(|| EchoService::start_on_port(ECHO_PORT));
    assert_relays_survive_exhaustion(&deployment);
}

fn assert_relays_survive_exhaustion(deployment: &Deployment) {
    let (client, source) = (deployment.start_client("laptop"), deployment.lab.add_host("source").unwrap());
    let mut stream = open_echo_stream(&client);
    let mut connections = Vec::new();
    for relay in &deployment.relays {
        let limit = lower_descriptor_limit(relay);
        connections.extend(open_connections(&source, get_listen_address(relay), limit + 100, b""));
        wait_for_exhaustion(relay, limit);
    }
    assert_stable(&deployment.relays, &mut stream);
    drop(connections);
    open_echo_stream(&deployment.start_client("second-laptop"));
}

#[test]
fn connector_without_descriptors_refuses_new_streams_only() {
    require_lab!();
    let deployment = start_deployment(3);
    let client = deployment.start_client("laptop");
    let mut stream = open_echo_stream(&client);
    let limit = lower_descriptor_limit(&deployment.connector);
    let streams: Vec<_> = (0..limit).map_while(|_| client.open_stream("echo", ECHO_PORT).ok()).collect();
    assert!(streams.len() < limit, "no stream was refused");
    assert_stable(std::slice::from_ref(&deployment.connector), &mut stream);
    drop(streams);
    let mut new_stream = wait_for_value("a new stream opens", || client.open_stream("echo", ECHO_PORT).ok());
    assert_echo(&mut new_stream, b"after the exhaustion");
}

#[test]
fn endpoints_whose_streams_hold_every_descriptor_still_replace_their_relays() {
    const LIMIT: u64 = 200;
    require_lab!();
    let mut deployment = start_deployment(6);
    let client = deployment.start_client("laptop");
    let mut stream = open_echo_stream(&client);
    for node in [&client, &deployment.connector] {
        let limits = Rlimit { current: Some(LIMIT), maximum: Some(LIMIT) };
        prlimit(Pid::from_raw(node.pid.try_into().unwrap()), Resource::Nofile, limits).unwrap();
    }
    let handshake = b"\x05\x01\0\x05\x01\0\x03\x04echo\0\0";
    let other_client = deployment.start_client("second-laptop");
    let mut connections = open_connections(&client.host, SOCKS_ADDRESS, 2 * LIMIT as usize, handshake);
    client.wait_for_events("accept_failed", 1);
    for relay in &mut deployment.relays {
        // These take each descriptor that a lost link has freed.
        relay.kill();
        connections.extend(std::iter::from_fn(|| other_client.open_stream("echo", ECHO_PORT).ok()));
        relay.start();
        relay.wait_for_metric("weir_relay_synchronized", 1.0);
        deployment.connector.wait_for_metric("weir_connector_attached_relays", 4.0);
        assert_echo(&mut stream, b"after a relay's restart");
    }
    assert!(deployment.connector.read_events("service_connect_failed").len() >= 6);
}

#[test]
fn connector_uses_every_local_port_and_then_refuses_new_streams_only() {
    const PORT_COUNT: usize = 32;
    require_lab!();
    let deployment = start_deployment(3);
    let client = deployment.start_client("laptop");
    let range = format!("20000 {}", 20_000 + PORT_COUNT - 1);
    deployment.connector.host.set_sysctl("net.ipv4.ip_local_port_range", &range).unwrap();
    let open_stream = || client.open_stream("echo", ECHO_PORT).ok();
    let mut streams: Vec<_> = std::iter::from_fn(open_stream).take(2 * PORT_COUNT).collect();
    assert_eq!(streams.len(), PORT_COUNT);
    assert_echo(&mut streams[0], b"during the exhaustion");
    assert!(is_echo_healthy(&deployment));
    // A reset frees the port at once, where a clean close would leave it in TIME-WAIT.
    rustix::net::sockopt::set_socket_linger(streams.pop().unwrap(), Some(Duration::ZERO)).unwrap();
    assert_echo(&mut wait_for_value("a new stream opens", open_stream), b"after the exhaustion");
}

/// Each search blocks a worker for milliseconds with the default range, and is logged.
#[test]
fn services_at_one_address_share_a_failed_search_for_a_local_port() {
    require_lab!();
    let names: Vec<&str> = (0..20).map(|index| &*format!("service-{index}").leak()).collect();
    let services = Vec::from_iter(names.iter().chain(&["echo"]).map(|&name| (name, ECHO_PORT))).leak();
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, services, ..Default::default() });
    deployment.connector.host.run(|| _ = EchoService::start_on_port(ECHO_PORT));
    let client = deployment.start_client("laptop");
    names.iter().for_each(|name| drop(client.open_stream(name, ECHO_PORT).unwrap()));
    deployment.connector.host.set_sysctl("net.ipv4.ip_local_port_range", "20000 20007").unwrap();
    let started_at = std::time::Instant::now();
    let _streams: Vec<_> = std::iter::from_fn(|| client.open_stream("echo", ECHO_PORT).ok()).take(16).collect();
    for name in names.iter().cycle().take(200) {
        _ = client.open_stream(name, ECHO_PORT);
    }
    deployment.connector.wait_for_events("stream_refused", 190);
    let search_count = deployment.connector.read_events("service_connect_failed").len() as u128;
    // Two workers can search at once.
    let max_count = 2 * (started_at.elapsed().as_millis() / 100 + 1);
    assert!(search_count <= max_count, "search_count is {search_count}, above {max_count}");
}

#[test]
fn client_without_descriptors_keeps_its_streams() {
    require_lab!();
    let deployment = start_deployment(3);
    let client = deployment.start_client("laptop");
    let mut stream = open_echo_stream(&client);
    let limit = lower_descriptor_limit(&client);
    let connections = open_connections(&client.host, SOCKS_ADDRESS, limit, b"");
    client.wait_for_events("accept_failed", 1);
    assert_stable(std::slice::from_ref(&client), &mut stream);
    drop(connections);
    open_echo_stream(&client);
}

#[test]
fn flood_of_silent_or_garbage_connections_is_bounded() {
    require_lab!();
    let deployment = start_deployment(3);
    let (client, source) = (deployment.start_client("laptop"), deployment.lab.add_host("source").unwrap());
    let mut stream = open_echo_stream(&client);
    let relay = deployment.get_relay(&client.get_active_path()[0]);
    let (initial_bytes, initial_descriptor_count) = (relay.get_resident_bytes(), list_descriptors(relay).count());
    let garbage = fs::read(create_payload(deployment.directory(), 2000)).unwrap();
    // The header of a handshake record of 8,000 bytes, and a quarter of them.
    let unfinished_record = [&[0x16, 3, 1, 0x1f, 0x40], &garbage[..]].concat();
    for data in [&[][..], &garbage, &unfinished_record] {
        let _connections = open_connections(&source, get_listen_address(relay), 2000, data);
        assert_stable(std::slice::from_ref(relay), &mut stream);
        assert!(relay.get_resident_bytes() < initial_bytes + MAX_PENDING_BYTES);
        assert!(list_descriptors(relay).count() < initial_descriptor_count + 512 + SPARE_DESCRIPTOR_COUNT);
    }
    open_echo_stream(&deployment.start_client("second-laptop"));
}
