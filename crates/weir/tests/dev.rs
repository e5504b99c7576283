//! The contract of `weir dev`, and the behaviour that every node process shares.

mod support;

use std::{fs, net::Ipv4Addr, process::Command};

use support::*;

#[test]
fn default_network_serves_the_printed_curl_command() {
    // Nothing accepts on this port, so a node that used the proxy could not connect.
    let unused_proxy = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let proxy_url = format!("http://{}", unused_proxy.local_addr().unwrap());
    let network = DevNetwork::start_command(create_command(&["dev"]).env("HTTPS_PROXY", proxy_url));
    let node_counts = ["controller", "relay", "connector", "client"].map(|role| network.select_nodes(role).len());
    assert_eq!(node_counts, [1, 6, 1, 1]);

    let line = wait_for_value("the curl command is printed", || {
        network.read_output().lines().find(|line| line.trim_start().starts_with("curl ")).map(String::from)
    });
    let body = read_output(Command::new("sh").args(["-c", &line]).env_remove("NO_PROXY").env_remove("no_proxy"));
    assert!(body.starts_with("Hello from the demo service"), "{body}");
    assert_eq!(fetch_document(network.clients[0].forwards["demo"], "/").unwrap(), body);

    for node in &network.nodes {
        assert_eq!(node.listen.is_some(), ["relay", "controller"].contains(&node.role.as_str()));
        assert!(!node.read_metrics().is_empty(), "{} has no metrics", node.name);
        let line = &node.wait_for_events("starting", 1)[0];
        assert_eq!((&line["level"], &line["pid"]), (&"INFO".into(), &node.pid.into()));
        let table_size: u64 = node.read_process_field("FDSize").unwrap().parse().unwrap();
        assert!(table_size >= line["descriptor_limit"].as_u64().unwrap().min(1 << 15), "{}", node.name);
        let timestamp = line["timestamp"].as_str().unwrap();
        assert_eq!(
            humantime::format_rfc3339_micros(humantime::parse_rfc3339(timestamp).unwrap()).to_string(),
            timestamp
        );
    }
    let relays = network.select_nodes("relay");
    // The active and the standby circuit share no relay.
    wait_until("every relay has a circuit", || relays.iter().all(|it| it.read_metric("weir_relay_circuits") > 0.0));
    assert!(relays.iter().filter(|relay| relay.read_metric("weir_relay_forwarded_bytes_total") > 0.0).count() >= 3);
}

#[test]
fn options_reach_every_node_and_startup_leaves_services_alone() {
    let (first, second) = (EchoService::start(), EchoService::start());
    let network = DevNetwork::start(&[
        "--relays=4",
        "--clients=2",
        "--connectors=2",
        "--regions=2",
        &first.format_argument("first"),
        &second.format_argument("second"),
        "--set=relay.total_buffer_limit=64MiB",
        "--set=relay.workers=2",
        "--set=topology.roaming_timeout=5s",
    ]);
    assert_eq!(network.services.keys().collect::<Vec<_>>(), ["first", "second"]);
    assert_eq!(network.nodes.len(), 1 + 4 + 2 + 2);
    for (index, client) in network.clients.iter().enumerate() {
        assert_echo(&mut network.open_stream(index, "first").unwrap(), b"through SOCKS5");
        assert_echo(&mut connect_tcp(client.forwards["first"]).unwrap(), b"through a forward");
    }
    assert_eq!((first.connection_count(), second.connection_count()), (4, 0));
    for relay in network.select_nodes("relay") {
        assert_eq!(relay.read_metric("weir_relay_buffer_limit_bytes"), f64::from(64 << 20));
    }
    let topology = network.run_admin(&["topology"]);
    let has_timeout = topology.lines().any(|line| line.contains("roaming_timeout") && line.ends_with(" 5s"));
    assert!(topology.contains("region-1") && has_timeout, "{topology}");
}

#[test]
fn invalid_options_fail_before_any_file_is_written() {
    let directory = tempfile::tempdir().unwrap();
    for (argument, expected) in [
        ("--set=relay.total_buffer_limit=1MiB", "relay.total_buffer_limit = \"1MiB\": expected a size from 4 MiB"),
        ("--set=client.bufer_limit=1", "client.bufer_limit = 1: unknown field"),
        ("--set=topology.roaming_timeout=5", "invalid roaming_timeout 5: expected a duration from 5s"),
        ("--set=topology.regions=[]", "only topology.roaming_timeout can be set"),
        ("--set=router.workers=1", "unknown role \"router\""),
        ("--set=relay.listen=127.0.0.1:1", "sets relay.listen itself"),
        ("--service=ssh=localhost", "expected HOST:PORT"),
        ("--relays=2", "--relays"),
    ] {
        let error = read_error(create_command(&["dev", argument, "--state-dir"]).arg(directory.path()));
        assert!(error.contains(expected), "{argument}: {error}");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}

#[test]
fn dead_nodes_are_reaped_and_their_commands_restart_them() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&["--relays=3", &service.format_argument("echo")]);
    let names = ["controller-0", "relay-1", "connector-0", "client-0"];
    for node in names.map(|name| network.get_node(name)) {
        node.kill();
        wait_until("the node is reaped", || node.read_process_field("State").is_none());
    }
    for name in names {
        network.restart_node(name);
        let node = network.get_node(name);
        let starts = node.wait_for_events("starting", 2);
        assert_eq!((starts.len(), &starts[1]["pid"]), (2, &node.pid.into()));
    }
    assert_echo(&mut wait_for_value("a stream opens", || network.open_stream(0, "echo").ok()), b"after the restarts");

    network.process.send_signal(Signal::KILL);
    network.nodes.iter().filter(|node| !names.contains(&node.name.as_str())).for_each(Node::wait_for_exit);
    assert!(names.iter().all(|name| network.get_node(name).is_running()));
}

#[test]
fn stop_signals_end_every_node_even_a_paused_one() {
    for signal in [Signal::TERM, Signal::INT] {
        let mut network = DevNetwork::start(&["--relays=3"]);
        network.get_node("relay-0").pause();
        network.process.send_signal(signal);
        assert!(network.process.wait_for_exit().success());
        assert!(network.nodes.iter().all(|node| !node.is_running()));
    }
}

#[test]
fn state_directory_is_exclusive_and_reusable() {
    let mut network = DevNetwork::start(&["--relays=4"]);
    let mut command = create_command(&["dev", "--relays=3", "--state-dir"]);
    command.arg(network.directory()).stdout(std::process::Stdio::null());
    assert!(read_error(&mut command).contains("another `weir dev` is using it"));
    assert!(network.get_network_file().exists());

    network.process.send_signal(Signal::TERM);
    network.process.wait_for_exit();
    network.process = Process::spawn(&mut command);
    network.description = wait_for_value("network.json describes the new network", || {
        let description: Description = serde_json::from_slice(&fs::read(network.get_network_file()).ok()?).unwrap();
        (description.nodes.len() == 1 + 3 + 1 + 1).then_some(description)
    });
    fetch_document(network.clients[0].forwards["demo"], "/").unwrap();
    assert_eq!(network.get_node("relay-0").read_events("starting").len(), 1);
}

#[test]
fn sighup_reloads_services_and_keeps_them_after_an_error() {
    let (old_service, new_service) = (EchoService::start(), EchoService::start());
    let network = DevNetwork::start(&["--relays=3", &old_service.format_argument("echo")]);
    let mut old_stream = network.open_stream(0, "echo").unwrap();
    let connector = network.get_node("connector-0");
    let text = fs::read_to_string(&connector.config).unwrap();
    for (target, event) in [(new_service.address.to_string(), "services_reloaded"), ("no-port".into(), "reload_failed")]
    {
        fs::write(&connector.config, text.replace(&old_service.address.to_string(), &target)).unwrap();
        connector.send_signal(Signal::HUP);
        connector.wait_for_events(event, 1);
        assert_echo(&mut network.open_stream(0, "echo").unwrap(), b"new");
    }
    assert_echo(&mut old_stream, b"old");
    assert_eq!((old_service.connection_count(), new_service.connection_count()), (1, 2));
}

#[test]
fn sigterm_drains_and_a_second_signal_ends_the_drain() {
    let service = EchoService::start();
    let network =
        DevNetwork::start(&["--relays=3", "--set=connector.drain_timeout=1h", &service.format_argument("echo")]);
    let mut stream = network.open_stream(0, "echo").unwrap();
    let connector = network.get_node("connector-0");
    connector.send_signal(Signal::TERM);
    connector.wait_for_events("stopping", 1);
    assert_echo(&mut stream, b"during the drain");
    connector.send_signal(Signal::TERM);
    connector.wait_for_exit();
    assert_eq!(connector.read_events("drain_interrupted").len(), 1);
}

#[test]
fn technician_enrolls_and_connects_without_a_configuration_file() {
    let network = DevNetwork::start(&["--relays=3"]);
    let token = network.run_admin(&["invite", "ada", "--group=technicians"]);
    let home = tempfile::tempdir().unwrap();
    let create_user_command = |arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.env_clear().env("HOME", home.path());
        command
    };
    assert!(read_output(&mut create_user_command(&["enroll", token.trim()])).contains("Start it with: weir client\n"));
    assert!(home.path().join(".local/state/weir/identity").exists());

    let request_path = home.path().join("request");
    fs::write(&request_path, "GET / HTTP/1.0\r\n\r\n").unwrap();
    let response = read_output(create_user_command(&["connect", "demo"]).stdin(fs::File::open(request_path).unwrap()));
    assert!(response.contains("Hello from the demo service"), "{response}");
}
