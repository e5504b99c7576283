//! A client or a connector fails. A cut stream never looks complete, and new streams find a working replica.

use std::{fs, time::SystemTime};

use weir_load::check::{ViolationKind, check_history};

use crate::{
    breaks::*,
    relay_failure::{BUSY, IDLE},
    scenario::*,
    support::*,
};

/// Enough sessions that each of two replicas gets one, except with a probability of 2^-31.
const SESSIONS: &str = "--idle 32 --circuits 32";
const SESSION_COUNT: usize = 32;

fn check_endpoint_kill(name: &str, arguments: &str) {
    run_scenario(arguments, |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 20));
        // A write can consume a reset, so each direction also runs alone.
        let directions = ["--bulk 1 --direction up", "--bulk 1 --direction down", BUSY.0];
        let (loads, stream_count) = (directions.map(|options| scenario.start_load(0, options)), BUSY.1 + 2);
        scenario.wait_for_streams(0, stream_count);
        scenario.get_node(name).send_signal(Signal::KILL);
        let failed_at = SystemTime::now();
        let survivor = scenario.get_node(if name == "client-0" { "connector-0" } else { "client-0" });
        let breaks: Vec<_> = wait_for_breaks(survivor, stream_count).into_values().collect();
        assert_timely_interruptions(&format!("kill of {name}"), &breaks, failed_at);
        loads.into_iter().for_each(|load| drop(load.finish()));

        let (records, logs) = scenario.collect_history();
        let delay = assert_application_resets(&records, stream_count, failed_at);
        assert!(delay <= FAILURE_TIMEOUT, "reset after {delay:?}");
        let mut violations = check_history(&records, &logs, FAILURE_TIMEOUT).violations;
        // The killed node logs nothing.
        violations.retain(|violation| violation.kind != ViolationKind::OneSidedInterruption);
        assert!(violations.is_empty(), "{violations:#?}");
    });
}

#[test]
fn a_killed_client_resets_both_applications_with_a_lease_of_5_s() {
    check_endpoint_kill("client-0", "--set topology.roaming_timeout=5s");
}

#[test]
fn a_killed_connector_resets_both_applications() {
    check_endpoint_kill("connector-0", "");
}

fn count_streams(scenario: &Scenario<'_>, connector: &str) -> usize {
    scenario.get_node(connector).read_metric("weir_connector_streams") as usize
}

#[test]
fn sessions_spread_over_replicas_and_new_streams_avoid_a_dead_one() {
    run_scenario("--connectors 2", |mut scenario| {
        let first_load = scenario.start_load(0, SESSIONS);
        scenario.wait_for_streams(0, SESSION_COUNT);
        let counts = ["connector-0", "connector-1"].map(|name| count_streams(&scenario, name));
        println!("measured spread over replicas: {counts:?}");
        assert!(!counts.contains(&0), "{counts:?}");

        scenario.get_node("connector-0").kill();
        // These join the existing sessions, while the dead replica's streams are still held.
        scenario.get_client(0).wait_for_events(INTERRUPTED, counts[0]);
        let second_load = scenario.start_load(0, SESSIONS);
        scenario.get_client(0).wait_for_events(RESET, counts[0]);
        wait_until("the new streams are open", || count_streams(&scenario, "connector-1") == counts[1] + SESSION_COUNT);
        second_load.assert_success();
        assert_eq!(first_load.finish().count_errors(), counts[0] as u64);
    });
}

#[test]
fn new_streams_avoid_a_replica_whose_service_is_down() {
    run_scenario("--connectors 2", |mut scenario| {
        let connector = scenario.get_node("connector-0");
        let config = fs::read_to_string(&connector.config).unwrap();
        fs::write(&connector.config, config.replace(&SERVICE_ADDRESS.to_string(), "127.0.0.1:7999")).unwrap();
        connector.send_signal(Signal::HUP);
        connector.wait_for_events("services_reloaded", 1);

        let load = scenario.start_load(0, SESSIONS);
        scenario.wait_for_streams(0, SESSION_COUNT);
        assert_eq!(count_streams(&scenario, "connector-1"), SESSION_COUNT);
        assert_eq!(scenario.get_node("connector-0").read_metric("weir_connector_unhealthy_services"), 1.0);
        load.assert_success();
        assert_eq!(scenario.assert_valid_history().stream_count, SESSION_COUNT);
    });
}

/// Calls `interrupt`, which must return after the outage, and waits until streams work again.
fn check_reattachment(interrupt: impl FnOnce(&mut Scenario<'_>) + Send) {
    run_scenario("--relays 3", |mut scenario| {
        interrupt(&mut scenario);
        let connector = scenario.get_node("connector-0");
        wait_until("the connector has attached", || connector.read_metric("weir_connector_attached_relays") == 3.0);
        scenario.wait_until_reachable(0);
        let load = scenario.start_load(0, IDLE.0);
        scenario.wait_for_streams(0, IDLE.1);
        load.assert_success();
        scenario.assert_valid_history();
    });
}

#[test]
fn a_connector_reattaches_after_its_network_was_down() {
    check_reattachment(|scenario| {
        let connector = scenario.get_node("connector-0");
        let outage = scenario.lab.add_partition(select_process(connector), scenario.select_relay_ports()).unwrap();
        wait_until("every link is closed", || connector.read_metric("weir_connector_attached_relays") == 0.0);
        scenario.lab.remove_black_hole(outage);
    });
}

#[test]
fn a_connector_reattaches_after_every_relay_crashed() {
    check_reattachment(|scenario| {
        scenario.select_nodes("relay").into_iter().for_each(Node::kill);
        let connector = scenario.get_node("connector-0");
        wait_until("every link is closed", || connector.read_metric("weir_connector_attached_relays") == 0.0);
        (0..3).for_each(|index| scenario.restart_node(&format!("relay-{index}")));
    });
}
