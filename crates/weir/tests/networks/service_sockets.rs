//! Errors of a service's socket that must lose no data and give no wrong answer.

use std::{
    io::{ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    process::Stdio,
    thread,
    time::Duration,
};

use rustix::{
    net::{
        self, AddressFamily, SocketType,
        sockopt::{self, set_socket_linger},
    },
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

const SHELL_PORT: u16 = 22;
const DROP_RULE: &str = "table ip fault { chain input { type filter hook input priority 0; tcp dport 22 drop; }; }";

fn bind_shell_port(deployment: &Deployment) -> TcpListener {
    deployment.connector.host.run(|| TcpListener::bind(("127.0.0.1", SHELL_PORT)).unwrap())
}

/// Returns what `ss` says about the sockets in `state` that match `filter` on the connector's host.
fn list_sockets(deployment: &Deployment, state: &str, filter: &str) -> String {
    read_output(deployment.connector.host.command("ss").args(["-Htni", "state", state, filter]))
}

#[test]
fn response_and_fin_wait_for_a_paused_reader_after_the_service_socket_has_failed() {
    require_lab!();
    let deployment = start_deployment(3);
    deployment.connector.host.set_sysctl("net.ipv4.tcp_fin_timeout", "1").unwrap();
    let (listener, client) = (bind_shell_port(&deployment), deployment.start_client("laptop"));
    client.host.set_sysctl("net.ipv4.tcp_rmem", "4096 16384 16384").unwrap();
    let response = vec![7; 150_000];
    let applications = [false, true].map(|is_reset_after_fin| {
        let application = client.open_stream("shell", SHELL_PORT).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        service.write_all(&response).and_then(|()| service.shutdown(Shutdown::Write)).unwrap();
        wait_until("the FIN is acknowledged", || list_sockets(&deployment, "fin-wait-1", "sport = :22").is_empty());
        set_socket_linger(&service, is_reset_after_fin.then_some(Duration::ZERO)).unwrap();
        application
    });
    wait_until("keepalive draws a reset", || list_sockets(&deployment, "close-wait", "dport = :22").is_empty());
    // The connector checks an idle socket every 2 s.
    thread::sleep(Duration::from_secs(5));
    for mut application in &applications {
        let mut received = Vec::new();
        application.read_to_end(&mut received).unwrap();
        assert!(received == response, "received {} bytes", received.len());
    }
    // Only the service's own reset is passed on.
    deployment.connector.wait_for_events("stream_reset", 1);
    drop(applications);
    deployment.connector.wait_for_events("stream_closed", 1);
}

/// Returns once the FIN is acknowledged. If that acknowledgement meets a closed socket that is still locked, Linux
/// sends a reset after `tcp_fin_timeout` instead of forgetting the socket.
fn close_without_reset(socket: TcpStream) {
    set_socket_linger(&socket, Some(Duration::from_secs(10))).unwrap();
}

#[test]
fn stream_completes_after_a_close_although_the_other_end_stays_open() {
    require_lab!();
    let deployment = start_deployment(3);
    let (listener, client) = (bind_shell_port(&deployment), deployment.start_client("laptop"));
    let nodes = [&client, &deployment.connector];
    nodes.iter().for_each(|node| node.host.set_sysctl("net.ipv4.tcp_fin_timeout", "1").unwrap());
    close_without_reset(client.open_stream("shell", SHELL_PORT).unwrap());
    let (silent_service, _) = listener.accept().unwrap();
    let idle_application = client.open_stream("shell", SHELL_PORT).unwrap();
    close_without_reset(listener.accept().unwrap().0);
    let commands = ["", "late input"].map(|input| {
        let command = client.create_command(&["connect", "shell"]).stdin(Stdio::piped()).stdout(Stdio::null()).spawn();
        close_without_reset(listener.accept().unwrap().0);
        (command.unwrap(), input)
    });
    wait_until("keepalive draws a reset", || list_sockets(&deployment, "close-wait", "dport = :22").is_empty());
    deployment.connector.wait_for_events("stream_closed", 4);
    wait_until("the client has no streams", || client.read_metric("weir_client_streams") == 0.0);
    for mut socket in [silent_service, idle_application] {
        assert!(socket.take_error().unwrap().is_none());
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
        wait_until("a write fails", || socket.write(b"a").is_err());
    }
    for (mut command, input) in commands {
        command.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        assert_eq!(command.wait().unwrap().success(), input.is_empty());
    }
}

#[test]
fn connect_fails_exactly_if_input_followed_the_close_of_the_service() {
    require_lab!();
    let deployment = start_deployment(3);
    let (listener, client) = (bind_shell_port(&deployment), deployment.start_client("laptop"));
    for node in [&client, &deployment.connector] {
        node.host.set_sysctl("net.ipv4.tcp_fin_timeout", "1").unwrap();
    }
    let commands = [0, 3].map(|write_count| {
        let local_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let peer = std::net::TcpStream::connect(local_listener.local_addr().unwrap()).unwrap();
        let socket = std::os::fd::OwnedFd::from(local_listener.accept().unwrap().0);
        let mut command = client.create_command(&["connect", "shell"]);
        let process = Process::spawn(command.stdin(socket.try_clone().unwrap()).stdout(socket));
        close_without_reset(listener.accept().unwrap().0);
        (process, peer, write_count)
    });
    deployment.connector.wait_for_events("stream_closed", 2);
    // The client's kernel forgets the closed sockets.
    thread::sleep(Duration::from_secs(3));
    for (mut process, mut peer, write_count) in commands {
        for _ in 0..write_count {
            _ = peer.write(b"late");
            thread::sleep(Duration::from_millis(100));
        }
        _ = peer.shutdown(std::net::Shutdown::Write);
        assert_eq!(process.wait_for_exit().success(), write_count == 0, "{write_count} writes");
    }
}

/// Unread progress lines would fill the report's connection, and the client's exit would discard the later ones.
#[test]
fn connect_reads_its_progress_lines_during_an_upload() {
    require_lab!();
    let deployment = start_deployment(3);
    let (listener, client) = (bind_shell_port(&deployment), deployment.start_client("laptop"));
    wait_until("the client is connected", || client.create_command(&["status"]).output().unwrap().status.success());
    let mut command = client.create_command(&["connect", "shell"]);
    let mut process = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()));
    let (mut service, _) = listener.accept().unwrap();
    for _ in 0..20 {
        process.0.stdin.as_mut().unwrap().write_all(b"a").unwrap();
        service.read_exact(&mut [0]).unwrap();
        thread::sleep(Duration::from_millis(100));
    }
    // The last line follows within 0.15 s. The client has run its timers once it has answered again.
    for _ in 0..4 {
        thread::sleep(Duration::from_millis(200));
        wait_until("the upload is confirmed", || client.read_json(&["status"])["streams"][0]["confirmed_offset"] == 20);
    }
    wait_until("no loopback socket has unread data", || {
        let sockets = read_output(client.host.command("ss").args(["-Htn", "state", "established", "dst 127.0.0.1"]));
        !sockets.is_empty() && sockets.lines().all(|line| line.starts_with("0 "))
    });
    client.kill();
    let error = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(error.contains(" confirmed_offset=20]"), "{error}");
}

#[test]
fn greeting_arrives_if_the_service_resets_before_the_connector_sees_the_handshake() {
    require_lab!();
    let deployment = start_deployment(3);
    let (client, connector) = (deployment.start_client("laptop"), &deployment.connector);
    connector.host.run_nftables(&DROP_RULE.replace("drop", "tcp flags & (syn | ack) == syn drop")).unwrap();
    thread::scope(|scope| {
        let application = scope.spawn(|| client.open_stream("shell", SHELL_PORT));
        connector.wait_for_metric("weir_connector_streams", 1.0);
        // A health probe may be connecting too.
        let sockets = wait_for_value("a SYN has left", || {
            Some(list_sockets(&deployment, "syn-sent", "dport = :22")).filter(|sockets| !sockets.is_empty())
        });
        let addresses = sockets.split_whitespace().filter_map(|word| word.parse::<SocketAddr>().ok());
        // A simultaneous open completes each handshake at once. During a wait for the SYN's retransmission, the relays
        // could time out their links to the paused connector.
        connector.host.run(|| {
            connector.pause();
            for address in addresses.filter(|address| address.port() != SHELL_PORT) {
                let mut service = TcpStream::from(net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap());
                set_socket_linger(&service, Some(Duration::ZERO)).unwrap();
                net::bind(&service, &SocketAddr::new(address.ip(), SHELL_PORT)).unwrap();
                if net::connect(&service, &address).is_ok() {
                    service.write_all(b"421 busy").unwrap();
                }
            }
        });
        connector.resume();
        let mut received = Vec::new();
        let error = application.join().unwrap().unwrap().read_to_end(&mut received).unwrap_err();
        assert_eq!((&received[..], error.kind()), (&b"421 busy"[..], ErrorKind::ConnectionReset));
    });
    assert_eq!(connector.wait_for_events("stream_opened", 1)[0]["peer_address"], "127.0.0.1:22");
}

#[test]
fn socket_that_connects_to_itself_is_no_service() {
    require_lab!();
    const PORT: u16 = 50_051;
    let services = &[("stopped", PORT)];
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, services, ..Default::default() });
    let client = deployment.start_client("laptop");
    let refusal_code = client.open_stream("stopped", PORT).unwrap_err();
    deployment.connector.host.set_sysctl("net.ipv4.ip_local_port_range", &format!("{PORT} {PORT}")).unwrap();
    assert_eq!(client.open_stream("stopped", PORT).err(), Some(refusal_code));
}

/// Returns a duplicate of the socket of `node` whose peer is `peer_address`.
fn duplicate_socket(node: &HostedNode, peer_address: SocketAddr) -> TcpStream {
    let process = pidfd_open(Pid::from_raw(node.pid as i32).unwrap(), PidfdFlags::empty()).unwrap();
    let entries = std::fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap();
    let descriptors = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let sockets = descriptors.filter_map(|descriptor| pidfd_getfd(&process, descriptor, PidfdGetfdFlags::empty()).ok());
    sockets.map(TcpStream::from).find(|socket| socket.peer_addr().ok() == Some(peer_address)).unwrap()
}

#[test]
fn keepalive_ends_no_socket_within_two_hours() {
    require_lab!();
    let deployment = start_deployment(3);
    let (listener, client) = (bind_shell_port(&deployment), deployment.start_client("laptop"));
    let peers = [client.open_stream("shell", SHELL_PORT).unwrap(), listener.accept().unwrap().0];
    for (node, peer) in [&client, &deployment.connector].into_iter().zip(&peers) {
        let socket = duplicate_socket(node, peer.local_addr().unwrap());
        let timeout = sockopt::tcp_keepintvl(&socket).unwrap() * sockopt::tcp_keepcnt(&socket).unwrap();
        assert!(timeout >= Duration::from_secs(7200), "{}: {timeout:?}", node.name);
        assert!(sockopt::socket_keepalive(&socket).unwrap(), "{}", node.name);
        assert_eq!(sockopt::tcp_user_timeout(&socket).unwrap(), 0, "{}", node.name);
    }
}

/// The kernel derives its timeouts for a silent peer from the maximum RTO. The route makes every RTO exceed 30 s.
#[test]
fn service_socket_keeps_the_maximum_retransmission_timeout() {
    require_lab!();
    let deployment = start_deployment(3);
    let (listener, client) = (bind_shell_port(&deployment), deployment.start_client("laptop"));
    let route = "route replace table local local 127.0.0.1 dev lo proto kernel scope host src 127.0.0.1 rto_min 30s";
    read_output(deployment.connector.host.command("ip").args(route.split(' ')));
    let (mut application, (mut service, _)) =
        (client.open_stream("shell", SHELL_PORT).unwrap(), listener.accept().unwrap());
    application.write_all(b"a").and_then(|()| service.read_exact(&mut [0])).unwrap();
    service.write_all(b"b").and_then(|()| application.read_exact(&mut [0])).unwrap();
    let sockets = list_sockets(&deployment, "established", "dport = :22");
    let timeout_ms = sockets.split_whitespace().find_map(|word| word.strip_prefix("rto:")?.parse::<f64>().ok());
    assert!(timeout_ms.is_some_and(|timeout_ms| timeout_ms >= 30_000.0), "{sockets}");
}

#[test]
fn stream_survives_icmp_errors_from_the_service_host() {
    require_lab!();
    let deployment = start_deployment(3);
    let client = deployment.start_client("laptop");
    let mut stream = open_echo_stream(&client);
    let rule = "type filter hook input priority 0; tcp dport 7 reject with icmp type host-unreachable;";
    deployment.connector.host.run_nftables(&format!("table ip fault {{ chain input {{ {rule} }}; }}")).unwrap();
    stream.write_all(b"a").unwrap();
    thread::sleep(Duration::from_secs(2));
    deployment.connector.host.run_nftables("delete table ip fault").unwrap();
    stream.read_exact(&mut [0]).unwrap();
    assert_echo(&mut stream, b"b");
}

#[test]
fn unanswered_connect_is_refused_as_a_timeout() {
    require_lab!();
    const TIMEOUT_CODE: u8 = 6;
    let mut deployment = start_deployment(3);
    let connector = &mut deployment.connector;
    let text = std::fs::read_to_string(&connector.config).unwrap();
    let text = text.replace("'127.0.0.1:22'", "{ target = '127.0.0.1:22', connect_timeout = '1s' }");
    std::fs::write(&connector.config, text).unwrap();
    connector.host.run_nftables(DROP_RULE).unwrap();
    connector.start();
    connector.wait_for_metric("weir_connector_attached_relays", 3.0);
    assert_eq!(deployment.start_client("laptop").open_stream("shell", SHELL_PORT).err(), Some(TIMEOUT_CODE));
}
