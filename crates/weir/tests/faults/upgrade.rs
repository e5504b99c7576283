//! `weir connector upgrade` keeps every stream, and a successor that fails leaves the old process serving.

use std::{
    fs,
    io::{BufRead, BufReader, ErrorKind, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
};

use crate::{breaks::*, relay_failure::BUSY, scenario::*, support::*};

const CONNECTOR: &str = "connector-0";
const BINARY: &str = env!("CARGO_BIN_EXE_weir");
/// More than one `SCM_RIGHTS` message holds.
const IDLE_COUNT: usize = 300;

fn create_request(connector: &Node, subcommand: &str) -> Command {
    create_command(&["connector", subcommand, "--config", connector.config.to_str().unwrap()])
}

/// Returns the id of the process that has taken over.
fn upgrade_connector(connector: &Node) -> u32 {
    let output = read_output(&mut create_request(connector, "upgrade"));
    output.split(' ').nth(1).and_then(|pid| pid.parse().ok()).unwrap_or_else(|| panic!("no pid in {output:?}"))
}

fn set_setting(connector: &Node, key: &str, value: impl Into<toml::Value>) {
    let mut table: toml::Table = fs::read_to_string(&connector.config).unwrap().parse().unwrap();
    table["connector"].as_table_mut().unwrap().insert(key.into(), value.into());
    fs::write(&connector.config, table.to_string()).unwrap();
}

/// Restarts the connector through a link, which the test can point at another program.
fn restart_through_link(network: &mut DevNetwork) -> PathBuf {
    let link = network.directory().join("weir");
    symlink(BINARY, &link).unwrap();
    network.get_node(CONNECTOR).kill();
    let node = network.description.nodes.iter_mut().find(|node| node.name == CONNECTOR).unwrap();
    node.command[0] = link.to_str().unwrap().into();
    network.restart_node(CONNECTOR);
    wait_until("a stream opens", || network.open_stream(0, "echo").is_ok());
    link
}

fn install_script(link: &Path, script: &str) {
    fs::remove_file(link).unwrap();
    // A file that this process has open for writing could be inherited by another test's child, and could not be run.
    read_output(Command::new("sh").args(["-c", "printf '#!/bin/sh\\n%s\\n' \"$0\" >\"$1\"", script]).arg(link));
    fs::set_permissions(link, fs::Permissions::from_mode(0o755)).unwrap();
}

fn read_until_end(mut stream: &TcpStream) -> (Vec<u8>, Option<ErrorKind>) {
    let mut data = Vec::new();
    let result = stream.read_to_end(&mut data);
    (data, result.err().map(|error| error.kind()))
}

#[test]
fn upgrades_under_load_keep_every_stream_with_any_number_of_workers() {
    run_scenario("", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 20));
        let loads = [BUSY.0, &format!("--idle {IDLE_COUNT}")].map(|options| scenario.start_load(0, options));
        let stream_count = BUSY.1 + IDLE_COUNT;
        scenario.wait_for_streams(0, stream_count);
        let (client, connector) = (scenario.get_client(0), scenario.get_node(CONNECTOR));
        for (index, worker_count) in [1, 3].into_iter().enumerate() {
            set_setting(connector, "workers", worker_count);
            upgrade_connector(connector);
            [client, connector].iter().for_each(|it| _ = it.wait_for_events(RESUMED, (index + 1) * stream_count));
            assert_eq!(connector.read_metric("weir_connector_workers"), worker_count as f64);
            assert_eq!(connector.read_metric("weir_connector_streams"), stream_count as f64);
        }
        assert!(read_breaks(connector).iter().any(|line| line.reason.as_deref() == Some("connector_restarting")));
        loads.into_iter().for_each(|load| _ = load.assert_success());
        for event in ["stream_opened", "stream_closed"] {
            let lines = connector.wait_for_events(event, stream_count);
            let ids: std::collections::BTreeSet<_> = lines.iter().map(|line| line["stream_id"].to_string()).collect();
            assert_eq!(ids.len(), lines.len(), "a stream has two {event} lines");
            assert!(lines.iter().all(|line| line["local_address"].is_string() && line["peer"] == "client-0"));
        }
        wait_until("the access record has each stream once, and no gap", || {
            let rows = scenario.run_admin(&["access", "--csv"]);
            let stream_count = connector.read_events("stream_closed").len();
            rows.lines().count() == 1 + stream_count && rows.matches(",closed,").count() == stream_count
        });
        scenario.assert_valid_history_within(TIMEOUT);
    });
}

#[test]
fn half_closed_stalled_and_failed_sockets_end_as_they_would_have() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let network = DevNetwork::start(&["--relays=3", &format!("--service=raw={}", listener.local_addr().unwrap())]);
    let [client_closed, service_closed, download, upload, failed] = [(); 5].map(|()| {
        let (client, service) = (network.open_stream(0, "raw").unwrap(), listener.accept().unwrap().0);
        service.set_read_timeout(Some(TIMEOUT)).unwrap();
        (client, service)
    });
    let half_closed = [(&client_closed.0, &client_closed.1), (&service_closed.1, &service_closed.0)];
    for (closed, open) in half_closed {
        closed.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_until_end(open), (vec![], None));
    }
    let payload = &Vec::from_iter((0..48u32 << 20).map(|index| (index % 251) as u8));
    let stalled = [(&download.1, &download.0), (&upload.0, &upload.1)];
    let (connector, (failed_client, mut failed_service)) = (network.get_node(CONNECTOR), failed);
    // Closing with unread data resets the connection. The client's application has not read what precedes that.
    (&failed_client).write_all(b"unread").unwrap();
    failed_service.peek(&mut [0]).unwrap();
    failed_service.write_all(b"last words").unwrap();
    thread::scope(|scope| {
        for (mut writer, reader) in stalled {
            scope.spawn(move || writer.write_all(payload).and_then(|()| writer.shutdown(Shutdown::Write)).unwrap());
            reader.peek(&mut [0]).unwrap();
        }
        upgrade_connector(connector);
        drop(failed_service);
        upgrade_connector(connector);
        stalled.into_iter().for_each(|(_, reader)| assert!(read_until_end(reader) == (payload.clone(), None)));
    });
    assert_eq!(read_until_end(&failed_client), (b"last words".into(), Some(ErrorKind::ConnectionReset)));
    for (closed, mut open) in half_closed {
        open.write_all(b"reply").and_then(|()| open.shutdown(Shutdown::Write)).unwrap();
        assert_eq!(read_until_end(closed), (b"reply".into(), None));
    }
    assert_eq!(connector.wait_for_events("stream_closed", 2).len(), 2);
}

#[test]
fn a_successor_that_fails_leaves_the_old_process_serving() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&["--relays=3", &service.format_argument("echo")]);
    let link = restart_through_link(&mut network);
    let mut streams = Vec::from_iter((0..IDLE_COUNT).map(|_| network.open_stream(0, "echo").unwrap()));
    streams.iter_mut().for_each(|stream| assert_echo(stream, b"accepted"));
    let (connector, connection_count) = (network.get_node(CONNECTOR), service.connection_count());
    let (config, run_binary) = (fs::read_to_string(&connector.config).unwrap(), format!("exec '{BINARY}' \"$@\""));
    let cases = [
        ("exit 3".into(), None, "exit status: 3"),
        ("kill -KILL $$".into(), None, "signal: 9"),
        (format!("ulimit -n 200; {run_binary}"), None, "descriptor limit"),
        (run_binary.clone(), Some(("no_such_key", "1")), "no_such_key"),
        (run_binary.clone(), Some(("buffer_limit", "1MiB")), "connector.buffer_limit"),
    ];
    for (script, setting, expected) in cases {
        install_script(&link, &script);
        // The request itself reads an intact file.
        let request = Node { config: connector.config.with_extension("copy"), ..connector.clone() };
        fs::write(&request.config, &config).and_then(|()| fs::write(&connector.config, &config)).unwrap();
        setting.into_iter().for_each(|(key, value)| set_setting(connector, key, value));
        let error = read_error(&mut create_request(&request, "upgrade"));
        assert!(error.contains("keeps serving") && error.contains(expected), "{script}: {error}");
        streams.iter_mut().for_each(|stream| assert_echo(stream, expected.as_bytes()));
    }
    assert_no_event(connector, "handed_over");
    fs::write(&connector.config, &config).unwrap();
    upgrade_connector(connector);
    streams.iter_mut().for_each(|stream| assert_echo(stream, b"upgraded"));
    assert_eq!(service.connection_count(), connection_count);
}

#[test]
fn a_reload_replaces_the_process_only_for_a_new_binary_or_setting() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&["--relays=3", &service.format_argument("echo")]);
    let link = restart_through_link(&mut network);
    let (connector, mut stream) = (network.get_node(CONNECTOR), network.open_stream(0, "echo").unwrap());
    let mut assert_reload = |expected: &str| {
        let output = read_output(&mut create_request(connector, "reload"));
        assert!(output.contains(expected), "{output}");
        assert_echo(&mut stream, b"reloaded");
    };
    set_setting(connector, "share_threads", false);
    assert_reload("Reloaded the services");
    set_setting(connector, "drain_timeout", "7s");
    assert_reload("has taken over");
    assert_reload("Reloaded the services");
    install_script(&link, &format!("exec '{BINARY}' \"$@\""));
    assert_reload("has taken over");
}

#[test]
fn a_reload_signal_during_an_upgrade_reaches_the_successor() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&["--relays=3", &service.format_argument("echo")]);
    let link = restart_through_link(&mut network);
    install_script(&link, &format!("until [ -e \"$0.start\" ]; do sleep 0.05; done; exec '{BINARY}' \"$@\""));
    let connector = network.get_node(CONNECTOR);
    thread::scope(|scope| {
        scope.spawn(|| upgrade_connector(connector));
        connector.wait_for_events("upgrade_started", 1);
        connector.send_signal(Signal::HUP);
        connector.wait_for_events("services_reloaded", 1);
        fs::write(link.with_extension("start"), "").unwrap();
    });
    connector.wait_for_events("services_reloaded", 2);
}

#[test]
fn the_first_process_id_stands_for_its_successors() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&["--relays=3", &service.format_argument("echo")]);
    for (signal, is_sent_to_successor) in [(Signal::TERM, false), (Signal::KILL, false), (Signal::KILL, true)] {
        let mut stream = wait_for_value("a stream opens", || network.open_stream(0, "echo").ok());
        let connector = network.get_node(CONNECTOR);
        let [_, successor] = [(); 2].map(|()| Node { pid: upgrade_connector(connector), ..connector.clone() });
        let reload_count = connector.read_events("services_reloaded").len();
        connector.send_signal(Signal::HUP);
        connector.wait_for_events("services_reloaded", reload_count + 1);
        assert_echo(&mut stream, b"before the signal");
        if is_sent_to_successor { &successor } else { connector }.send_signal(signal);
        if signal == Signal::TERM {
            connector.wait_for_events("drain_started", 1);
            assert_echo(&mut stream, b"during the drain");
            stream.shutdown(Shutdown::Write).unwrap();
        }
        let expected_error = (signal == Signal::KILL).then_some(ErrorKind::ConnectionReset);
        assert_eq!(read_until_end(&stream), (vec![], expected_error));
        [connector, &successor].into_iter().for_each(Node::wait_for_exit);
        assert!(read_error(&mut create_request(connector, "upgrade")).contains("cannot reach a connector"));
        network.restart_node(CONNECTOR);
    }
    assert!(network.read_output().contains("connector-0 has ended (exit status: 0)"), "{}", network.read_output());
}

#[test]
fn a_reload_moves_the_metrics_to_an_overlapping_address() {
    let network = DevNetwork::start(&["--relays=3"]);
    let connector = network.get_node(CONNECTOR);
    let mut table: toml::Table = fs::read_to_string(&connector.config).unwrap().parse().unwrap();
    let port: u16 = table["metrics"]["listen"].as_str().unwrap().rsplit_once(':').unwrap().1.parse().unwrap();
    for host in ["0.0.0.0", "127.0.0.2"] {
        table["metrics"]["listen"] = format!("{host}:{port}").into();
        fs::write(&connector.config, table.to_string()).unwrap();
        assert!(read_output(&mut create_request(connector, "reload")).contains("has taken over"));
        TcpStream::connect(("127.0.0.2", port)).unwrap();
    }
    wait_until("the old address is closed", || TcpStream::connect(("127.0.0.1", port)).is_err());
}

#[test]
fn a_successor_counts_the_receive_buffers_of_stalled_streams() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let network = DevNetwork::start(&["--relays=3", &format!("--service=files={}", listener.local_addr().unwrap())]);
    let (connector, stream) = (network.get_node(CONNECTOR), network.open_stream(0, "files").unwrap());
    let mut service_end = listener.accept().unwrap().0;
    thread::spawn(move || while service_end.write_all(&[0; 1 << 16]).is_ok() {});
    let read_growth = || connector.read_metric("weir_connector_receive_buffer_growth_bytes");
    wait_until("the buffer has grown", || (&stream).read_exact(&mut vec![0; 1 << 20]).is_ok() && read_growth() > 0.0);
    wait_until("the stream has stalled", || {
        let reserved_bytes = connector.read_metric("weir_connector_buffer_bytes");
        thread::sleep(std::time::Duration::from_millis(500));
        connector.read_metric("weir_connector_buffer_bytes") == reserved_bytes
    });
    let growth = read_growth();
    upgrade_connector(connector);
    wait_until("the growth is counted", || read_growth() >= growth);
}

/// Spins until the connector's log has `count` lines of `event`, since the race that follows takes milliseconds.
fn spin_until_event(connector: &Node, event: &str, count: usize) {
    let started_at = std::time::Instant::now();
    while fs::read_to_string(&connector.log).unwrap().matches(&format!("\"{event}\"")).count() < count {
        assert!(started_at.elapsed() < TIMEOUT, "no {event}");
        thread::sleep(std::time::Duration::from_micros(200));
    }
}

#[test]
fn a_stop_signal_at_the_end_of_an_upgrade_stops_the_successor() {
    let mut network = DevNetwork::start(&["--relays=3"]);
    for index in 0..60 {
        let connector = network.get_node(CONNECTOR);
        let mut request = create_request(connector, "upgrade").stdout(std::process::Stdio::null()).spawn().unwrap();
        spin_until_event(connector, "handed_over", index + 1);
        thread::sleep(std::time::Duration::from_micros(130) * index as u32);
        connector.send_signal(Signal::TERM);
        connector.wait_for_exit();
        request.wait().unwrap();
        let attachment_count = connector.read_events("relay_attached").len();
        network.restart_node(CONNECTOR);
        network.get_node(CONNECTOR).wait_for_events("relay_attached", attachment_count + 3);
    }
}

#[test]
fn a_first_process_that_is_paused_through_a_second_upgrade_ends_with_the_connector() {
    let network = DevNetwork::start(&["--relays=3"]);
    let connector = network.get_node(CONNECTOR);
    let successor = thread::scope(|scope| {
        scope.spawn(|| create_request(connector, "upgrade").output().unwrap());
        spin_until_event(connector, "took_over", 1);
        connector.send_signal(Signal::STOP);
        let first_pid = connector.read_events("starting")[1]["pid"].as_u64().unwrap() as u32;
        let successor = Node { pid: upgrade_connector(connector), ..connector.clone() };
        Node { pid: first_pid, ..connector.clone() }.wait_for_exit();
        connector.send_signal(Signal::CONT);
        successor
    });
    let read_name = || fs::read_to_string(format!("/proc/{}/comm", connector.pid)).unwrap();
    wait_until("the first process is the monitor", || read_name().trim() == "weir-monitor");
    successor.send_signal(Signal::KILL);
    connector.wait_for_exit();
}

#[test]
fn a_successor_ends_if_the_old_process_hangs_before_the_handover() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&["--relays=3", &service.format_argument("echo")]);
    let link = restart_through_link(&mut network);
    // The script stops the old process once that has sent its first frame.
    install_script(
        &link,
        &format!(
            "python3 -c 'import select; select.select([0], [], [])'; sleep 0.5; kill -STOP $PPID; exec '{BINARY}' \"$@\""
        ),
    );
    let connector = network.get_node(CONNECTOR);
    let start_count = connector.read_events("starting").len();
    thread::scope(|scope| {
        let request = scope.spawn(|| read_error(&mut create_request(connector, "upgrade")));
        let pid = connector.wait_for_events("starting", start_count + 1)[start_count]["pid"].as_u64().unwrap();
        let read_state = || fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        let has_exited =
            std::panic::catch_unwind(|| wait_until("the successor has exited", || read_state().contains(") Z ")));
        connector.send_signal(Signal::CONT);
        has_exited.unwrap();
        assert!(request.join().unwrap().contains("keeps serving"));
    });
    assert_echo(&mut wait_for_value("a stream opens", || network.open_stream(0, "echo").ok()), b"continued");
}

#[test]
fn the_monitor_exits_with_the_code_of_the_connector_and_not_that_of_a_later_child() {
    // The shell's children become the monitor's. Both exit while it is stopped, and it reaps the connector first.
    let script = "setsid sh -c 'read _ <&3; exit 3' & connector=$!; sh -c 'read _ <&3' & echo $connector $!; \
                  until kill -0 -$connector 2>/dev/null; do sleep 0.01; done; exec \"$0\" connector monitor $connector";
    let mut command = Command::new("sh");
    command.args(["-c", &format!("exec 3<&0; {script}"), BINARY]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut monitor = Process::spawn(&mut command);
    let child_pids = BufReader::new(monitor.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let has_status = |pid: &str, text| fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains(text);
    let monitor_pid = monitor.0.id().to_string();
    wait_until("the shell is the monitor", || has_status(&monitor_pid, "weir-monitor"));
    monitor.send_signal(Signal::STOP);
    wait_until("the monitor is stopped", || has_status(&monitor_pid, "(stopped)"));
    drop(monitor.0.stdin.take());
    wait_until("both children have exited", || child_pids.split(' ').all(|pid| has_status(pid, "(zombie)")));
    monitor.send_signal(Signal::CONT);
    assert_eq!(monitor.wait_for_exit().code(), Some(3));
}

#[test]
fn the_monitor_reaps_a_child_whose_process_group_is_outside_its_pid_namespace() {
    if weir_lab::should_skip_test() {
        return;
    }
    // The second child stays in the group of `unshare`. The connector exits once the monitor has reaped that child.
    let script = "sh -c 'until grep -qs weir-monitor /proc/1/comm; do sleep 0.01; done' & \
                  setsid sh -c \"while [ -e /proc/$! ]; do sleep 0.01; done; sleep 0.1; exit 3\" & \
                  until kill -0 -$! 2>/dev/null; do sleep 0.01; done; exec \"$0\" connector monitor $!";
    let mut command = Command::new("unshare");
    command.args(["--pid", "--kill-child", "--mount-proc", "sh", "-c", script, BINARY]);
    assert_eq!(Process::spawn(&mut command).wait_for_exit().code(), Some(3));
}

/// The paused client cannot answer, so its stream resumes only after both commands.
#[test]
fn a_second_upgrade_waits_for_the_failover_of_the_first() {
    let service = EchoService::start();
    let network = DevNetwork::start(&["--relays=3", &service.format_argument("echo")]);
    let (client, connector) = (network.get_node("client-0"), network.get_node(CONNECTOR));
    let mut stream = network.open_stream(0, "echo").unwrap();
    assert_echo(&mut stream, b"before");
    client.pause();
    let started_at = std::time::Instant::now();
    (0..2).for_each(|_| _ = upgrade_connector(connector));
    let elapsed = started_at.elapsed();
    client.resume();
    assert_echo(&mut stream, b"after");
    // On a slow host, the client's silence can precede the first handover. The session's outage then has that cause.
    let is_restart = connector.read_events(INTERRUPTED)[0]["reason"] == "connector_restarting";
    assert!(elapsed.as_secs() >= 4 || !is_restart, "both upgrades took {elapsed:?}");
}

#[test]
fn a_second_connector_with_the_same_state_directory_is_refused() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&["--relays=3", &service.format_argument("echo")]);
    for _ in 0..2 {
        let connector = network.get_node(CONNECTOR);
        let output = create_command(&["connector", "--config", connector.config.to_str().unwrap()]).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains("is already running"), "{error}");
        upgrade_connector(connector);
    }
    network.get_node(CONNECTOR).kill();
    network.restart_node(CONNECTOR);
    wait_until("a stream opens", || network.open_stream(0, "echo").is_ok());
}
