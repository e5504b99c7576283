//! Streams reach the access record through outages of the controller and restarts of the connector.

use std::{io::Read, net::Shutdown};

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
