//! Streams reach the access record through outages of the controller and restarts of the connector.

use std::{
    fs,
    io::Read,
    net::Shutdown,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde_json::Value;

use crate::support::*;

fn list_accesses(network: &DevNetwork) -> Vec<Value> {
    let mut command = create_command(&["admin", "access", "--json", "--user", "client-0", "--config"]);
    let output = command.arg(&network.admin_config).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

fn wait_for_outcomes(network: &DevNetwork, expected: &[&str]) -> Vec<Value> {
    wait_for_value(&format!("the record has {expected:?}"), || {
        Some(list_accesses(network)).filter(|rows| rows.iter().map(|row| &row["outcome"]).eq(expected))
    })
}

fn exchange_bytes(network: &DevNetwork, size: usize) {
    let mut stream = wait_for_value("a stream opens", || network.open_stream(0, "echo").ok());
    assert_echo(&mut stream, &vec![0; size]);
    stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
}

#[test]
fn streams_outlast_a_silent_controller_and_a_restart_of_the_connector() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&[&service.format_argument("echo")]);
    network.get_node("controller-0").pause();
    (1..=3).for_each(|index| exchange_bytes(&network, 1000 * index));
    let connector = network.get_node("connector-0");
    connector.wait_for_events("stream_closed", 3);
    network.get_node("controller-0").kill();
    connector.send_signal(Signal::TERM);
    connector.wait_for_exit();
    network.restart_node("connector-0");
    network.restart_node("controller-0");
    let rows = wait_for_outcomes(&network, &["closed"; 3]);
    let lines = network.get_node("connector-0").read_events("stream_closed");
    for (row, size) in rows.iter().zip([1000, 2000, 3000]) {
        assert_eq!([&row["uploaded_bytes"], &row["downloaded_bytes"]], [size; 2]);
        assert!(lines.iter().any(|line| line["stream_id"] == row["stream_id"]), "{row}");
    }
}

#[test]
fn a_denial_and_a_crash_are_recorded_and_shown_for_a_client_that_has_gone() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&[&service.format_argument("echo")]);
    let _stream = network.open_stream(0, "echo").unwrap();
    wait_for_outcomes(&network, &["open"]);
    let show_client = |network: &DevNetwork| network.run_admin(&["show", "client-0"]);
    wait_until("the version is known", || show_client(&network).contains(env!("CARGO_PKG_VERSION")));
    network.get_node("connector-0").kill();
    network.restart_node("connector-0");
    network.run_admin(&["set-groups", "client-0", "--none"]);
    wait_until("the connector denies access", || network.open_stream(0, "echo").err() == Some(2));
    network.get_node("client-0").kill();
    wait_until("the denial is shown", || show_client(&network).contains("denied"));
    let rows = list_accesses(&network);
    assert_eq!(rows[0]["outcome"], "end_unrecorded");
    assert!(rows.iter().any(|row| row["reason"] == "connector_crashed"), "{rows:?}");
    assert!(rows.iter().any(|row| row["outcome"] == "refused" && row["reason"] == "denied"), "{rows:?}");
}

/// Waits until a period that starts now has a row of each of `stream_count` streams, all with starts before `opened_by`.
fn wait_for_current_streams(network: &DevNetwork, stream_count: usize, opened_by: SystemTime) {
    let rows = wait_for_value("a later period has the open streams", || {
        let since = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        let mut command = create_command(&["admin", "access", "--json", "--since", &since, "--config"]);
        let mut rows: Vec<Value> =
            serde_json::from_slice(&command.arg(&network.admin_config).output().unwrap().stdout).ok()?;
        rows.retain(|row| row["service"] == "echo");
        (rows.len() == stream_count).then_some(rows)
    });
    for row in rows {
        assert!(UNIX_EPOCH + Duration::from_millis(row["started_at_ms"].as_u64().unwrap()) <= opened_by, "{row}");
    }
}

#[test]
fn streams_whose_openings_are_lost_show_in_a_later_period() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&["--clients=2", &service.format_argument("echo")]);
    let _streams = [0, 0, 1].map(|client_index| network.open_stream(client_index, "echo").unwrap());
    wait_for_outcomes(&network, &["open"; 2]);
    std::thread::sleep(Duration::from_secs(1));
    let opened_by = SystemTime::now();
    for _ in 0..2 {
        wait_for_current_streams(&network, 3, opened_by);
        let controller = network.get_node("controller-0");
        controller.kill();
        for name in ["access.db", "access.db-wal", "access.db-shm"] {
            let result = fs::remove_file(controller.get_state_directory().path().join(name));
            assert!(result.is_ok() || name != "access.db", "{result:?}");
        }
        network.restart_node("controller-0");
        // The connector's next batch shows the gap.
        exchange_bytes(&network, 1);
    }
    wait_for_current_streams(&network, 3, opened_by);
}

#[test]
fn successor_records_a_stream_whose_opening_its_predecessor_has_lost() {
    let service = EchoService::start();
    let mut network = DevNetwork::start(&[&service.format_argument("echo")]);
    exchange_bytes(&network, 1);
    wait_for_outcomes(&network, &["closed"]);
    network.get_node("controller-0").kill();
    // A file at the spool's path makes every write fail.
    let connector = network.get_node("connector-0");
    let spool_path = connector.get_state_directory().path().join("access-spool");
    fs::rename(&spool_path, spool_path.with_extension("moved")).and_then(|()| fs::write(&spool_path, "")).unwrap();
    let _stream = network.open_stream(0, "echo").unwrap();
    connector.wait_for_events("access_entries_dropped", 1);
    std::thread::sleep(Duration::from_secs(1));
    fs::remove_file(spool_path).unwrap();
    let opened_by = SystemTime::now();
    read_output(create_command(&["connector", "upgrade", "--config"]).arg(&connector.config));
    network.restart_node("controller-0");
    wait_for_current_streams(&network, 1, opened_by);
}
