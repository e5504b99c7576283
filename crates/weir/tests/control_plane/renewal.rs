//! Credential renewal, key rotation and wrong clocks.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use weir_directory::{AdmissionError, Head};
use weir_enrollment::get_unix_seconds;

use crate::{fixture::*, support::raw_client::RawClient};

const DAY: u64 = 86_400;

fn select_enrolled_nodes(network: &DevNetwork) -> Vec<&Node> {
    network.nodes.iter().filter(|node| node.role != "controller").collect()
}

#[track_caller]
fn assert_no_infrastructure_link_was_refused(network: &DevNetwork) {
    let reasons = [AdmissionError::Expired, AdmissionError::RetiredKey].map(|error| error.to_string());
    for line in network.select_nodes("relay").iter().flat_map(|relay| relay.read_events("link_closed")) {
        assert!(line["role"] == "client" || reasons.iter().all(|reason| line["reason"] != *reason), "{line}");
    }
}

#[test]
fn stream_survives_renewal_and_the_expiry_of_every_old_credential() {
    let network = start_network(&["--set=controller.credential_lifetime=12s"]);
    let mut stream = network.open_echo_stream(0);
    let (nodes, old_identity) = (select_enrolled_nodes(&network), network.get_node("client-0").load_identity());
    // Nodes look for expired credentials every 5 s at most, so this covers the expiry and its consequences.
    let end_time = nodes.iter().map(|node| node.load_identity().credential().expires_at).max().unwrap() + 12;
    wait_until("a second lifetime has passed", || {
        assert_echo(&mut stream, b"across the expiry");
        get_unix_seconds() > end_time
    });
    for node in nodes {
        assert!(node.load_identity().credential().expires_at > end_time, "{} has not renewed", node.name);
    }
    assert_no_infrastructure_link_was_refused(&network);
    for line in network.get_node("client-0").read_events("stream_interrupted") {
        assert!(!line["detail"].as_str().unwrap().contains(&AdmissionError::Expired.to_string()), "{line}");
    }
    assert!(RawClient::connect(network.get_node("relay-0"), &old_identity).is_err());
    network.open_echo_stream(0);
}

#[test]
fn stream_survives_key_rotation_and_retirement() {
    let mut network = start_network(&["--clients=2"]);
    let (mut stream, old_identity) = (network.open_echo_stream(0), network.get_node("client-0").load_identity());
    network.get_node("client-1").kill();
    network.run_admin(&["rotate-key"]);
    wait_until("every relay and connector has renewed", || {
        assert_echo(&mut stream, b"during the rotation");
        network.select_infrastructure().iter().all(|node| node.load_identity().signed_credential.key_index == 1)
    });
    let error = read_error(&mut network.get_node(CONTROLLER).create_command(&["admin", "retire-keys"]));
    assert!(error.contains("credentials signed by an older key"), "{error}");
    // A node sends its new credential on its links at its next tick, which nothing shows.
    std::thread::sleep(Duration::from_secs(2));

    network.wait_for_saved_directories(network.change_directory(&["retire-keys", "--force"]));
    assert_echo(&mut stream, b"after the retirement");
    let relay = network.get_node("relay-0");
    assert!(RawClient::connect(relay, &old_identity).is_err());
    relay.wait_for_matching_event("link_refused", |line| line["reason"] == AdmissionError::RetiredKey.to_string());

    assert_no_infrastructure_link_was_refused(&network);
    network.restart_node("client-1");
    network.wait_for_echo_stream(1);
    assert!(select_enrolled_nodes(&network).iter().all(|node| node.load_identity().signed_credential.key_index == 1));
}

#[test]
fn stream_survives_forced_retirements_in_quick_succession() {
    let network = start_network(&[]);
    let mut stream = network.open_echo_stream(0);
    for key_index in 1..=3 {
        network.run_admin(&["rotate-key"]);
        network.run_admin(&["retire-keys", "--force"]);
        wait_until("every node has renewed", || {
            select_enrolled_nodes(&network).iter().all(|it| it.load_identity().signed_credential.key_index == key_index)
        });
        assert_echo(&mut stream, b"after the retirement");
    }
}

/// The nodes named `late_names` sleep through a forced retirement, and then find the controller frozen.
fn check_stream_survives_late_renewals(late_names: &[&str]) {
    let network = start_network(&["--relays=3"]);
    let mut stream = network.open_echo_stream(0);
    let (late_nodes, other_nodes): (Vec<_>, Vec<_>) =
        select_enrolled_nodes(&network).into_iter().partition(|node| late_names.contains(&node.name.as_str()));
    late_nodes.iter().for_each(|node| node.pause());
    network.run_admin(&["rotate-key"]);
    let version = network.change_directory(&["retire-keys", "--force"]);
    other_nodes.iter().filter(|node| node.role == "relay").for_each(|node| node.wait_for_saved_directory(version));
    network.get_node(CONTROLLER).pause();
    late_nodes.iter().for_each(|node| node.resume());
    // Longer than any failure that resets a stream before its lease ends takes to do so.
    stream.set_read_timeout(Some(Duration::from_secs(8))).unwrap();
    assert_eq!(stream.peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    network.get_node(CONTROLLER).resume();
    assert_echo(&mut stream, b"after the renewals");
}

#[test]
fn stream_survives_a_forced_retirement_while_its_connector_cannot_renew() {
    check_stream_survives_late_renewals(&[CONNECTOR]);
}

#[test]
fn stream_survives_a_forced_retirement_while_relays_and_its_client_cannot_renew() {
    check_stream_survives_late_renewals(&["relay-1", "relay-2", "client-0"]);
}

/// Starts `node` with the wall clock that `specification` describes to libfaketime.
pub fn start_with_fake_clock(node: &Node, specification: &str) -> Process {
    let mut libraries =
        fs::read_dir("/usr/lib").unwrap().map(|it| it.unwrap().path().join("faketime/libfaketimeMT.so.1"));
    let library = libraries.find(|path| path.exists()).expect("the Debian package `libfaketime` is installed");
    let mut command = node.create_command(&[&node.role]);
    Process::spawn(
        command.env("LD_PRELOAD", library).env("FAKETIME", specification).env("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    )
}

#[test]
fn steps_of_the_wall_clock_fail_no_stream() {
    let network = start_network(&["--relays=3"]);
    let client = network.get_node("client-0");
    client.kill();
    // Each reading advances the clock by 60 s.
    let _process = start_with_fake_clock(client, "+0 i60");
    wait_until("the client serves metrics", || fetch_document(client.metrics, "/metrics").is_ok());
    network.open_echo_stream(0);
}

/// Starts `client-0` with its wall clock `offset_days` off, and checks the offset in its log.
fn start_client_with_offset(network: &DevNetwork, offset_days: i64) -> Process {
    let client = network.get_node("client-0");
    let start_count = client.read_events("starting").len();
    let process = start_with_fake_clock(client, &format!("{offset_days:+}d"));
    let logged_at = get_timestamp(&client.wait_for_events("starting", start_count + 1)[start_count]);
    let offset = logged_at.duration_since(SystemTime::now()).unwrap_or_else(|error| error.duration());
    assert!(offset.abs_diff(Duration::from_secs(offset_days.unsigned_abs() * DAY)) < TIMEOUT, "{offset:?}");
    wait_until("the client serves metrics", || fetch_document(client.metrics, "/metrics").is_ok());
    process
}

#[test]
fn wrong_client_clock_neither_locks_out_nor_admits_an_expired_credential() {
    let mut network = start_network(&["--relays=3"]);
    let client = network.get_node("client-0").clone();
    network.get_node(CONTROLLER).kill();
    client.kill();
    for offset_days in [-3650, 3650] {
        let _process = start_client_with_offset(&network, offset_days);
        network.open_echo_stream(0);
    }

    // By the client's clock, this credential has 20 more days.
    let expired = network.reissue_identity(&client.load_identity(), |credential| {
        (credential.issued_at, credential.expires_at) =
            (credential.issued_at - 40 * DAY, credential.issued_at - 10 * DAY);
    });
    client.get_state_directory().save_identity(&expired).unwrap();
    let _process = start_client_with_offset(&network, -30);
    assert_eq!(network.open_stream(0, "echo").err(), Some(NOT_ALLOWED));
    let refusals: Vec<_> = network.select_nodes("relay").iter().flat_map(|it| it.read_events("link_refused")).collect();
    assert!(refusals.iter().any(|line| line["reason"] == AdmissionError::Expired.to_string()));

    network.restart_node(CONTROLLER);
    network.wait_for_echo_stream(0);
    assert!(client.load_identity().credential().expires_at > get_unix_seconds());
}

/// Runs the controller with its wall clock `offset_days` off, and returns the head after a command that changes the directory.
fn sign_with_clock_offset(network: &DevNetwork, offset_days: i64, revoked_name: &str) -> (Process, Head) {
    let (controller, relay) = (network.get_node(CONTROLLER), network.get_node("relay-0"));
    let process = start_with_fake_clock(controller, &format!("{offset_days:+}d"));
    wait_until("the controller is ready", || {
        fetch_document(controller.metrics, "/metrics").is_ok_and(|text| text.contains("weir_controller_ready 1"))
    });
    network.change_directory(&["revoke", "--force", revoked_name]);
    let directory = relay.get_state_directory().load_directory(&relay.load_identity()).unwrap().unwrap();
    (process, Head::clone(directory.head()))
}

#[test]
fn command_at_a_controller_with_a_slow_clock_expires_nothing() {
    let network = start_network(&["--relays=3"]);
    let (mut stream, started_at) = (network.open_echo_stream(0), get_unix_seconds());
    network.get_node(CONTROLLER).kill();
    // Each start follows a directory that a slow clock has signed.
    for (offset_days, name) in [(-8, "ada"), (-8, "bo"), (-40, "cy")] {
        let (_process, head) = sign_with_clock_offset(&network, offset_days, name);
        assert!(head.expires_at > started_at + 6 * DAY, "{offset_days}: {head:?}");
        // The rotation makes every node renew.
        let key_index = head.chain.newest_index() + 1;
        network.run_admin(&["rotate-key"]);
        for node in network.select_infrastructure() {
            wait_until("the node has renewed", || node.load_identity().signed_credential.key_index == key_index);
            assert!(node.load_identity().credential().expires_at > started_at + 29 * DAY, "{offset_days}");
        }
        // A token is issued and checked by the controller's own clock.
        let token = network.run_admin(&["invite", &format!("{name}-2"), "--lifetime", "1h"]);
        read_output(create_command(&["enroll", token.trim()]).env_clear().env("HOME", network.directory().join(name)));
        assert_echo(&mut stream, b"after the command");
        network.open_echo_stream(0);
    }
}

#[test]
fn directory_does_not_keep_the_time_of_a_clock_that_was_ahead() {
    let network = start_network(&["--relays=3"]);
    network.get_node(CONTROLLER).kill();
    let (_, head) = sign_with_clock_offset(&network, 20, "ada");
    assert!(head.expires_at > get_unix_seconds() + 26 * DAY, "{head:?}");
    let (_process, head) = sign_with_clock_offset(&network, 0, "bo");
    assert!(head.issued_at <= get_unix_seconds() && head.expires_at == head.issued_at + 7 * DAY, "{head:?}");
}

mod known_issues {
    use super::*;

    /// Only a controller can extend a credential.
    #[test]
    #[should_panic(expected = "no stream opens after the credentials have expired")]
    fn network_with_short_credentials_runs_without_a_controller() {
        let network = start_network(&["--set=controller.credential_lifetime=12s"]);
        network.open_echo_stream(0);
        network.get_node(CONTROLLER).kill();
        let nodes = select_enrolled_nodes(&network);
        // Nodes look for expired credentials every 5 s at most.
        let end_time = nodes.iter().map(|node| node.load_identity().credential().expires_at).max().unwrap() + 6;
        wait_until("the credentials have expired", || get_unix_seconds() > end_time);
        network.open_stream(0, "echo").expect("no stream opens after the credentials have expired");
    }
}

#[test]
fn mistyped_controller_address_can_be_corrected_after_a_move() {
    let mut network = start_network(&["--relays=3"]);
    let locks = [reserve_address(), reserve_address()];
    let [address, closed_address] = locks.each_ref().map(|(address, _)| address.to_string());
    let set_address = |network: &DevNetwork, address: &str| {
        let version = network.apply_topology(|it| drop(it.insert("controllers".into(), vec![address].into())));
        network.wait_for_saved_directories(version);
    };
    set_address(&network, &address);
    network.get_node(CONTROLLER).kill();
    edit_table(&network.get_node(CONTROLLER).config, |it| it["controller"]["listen"] = address.clone().into());
    network.restart_node(CONTROLLER);
    wait_until("every relay and connector has the address in its identity", || {
        network.select_infrastructure().iter().all(|node| node.load_identity().controllers.contains(&address))
    });
    wait_until("the controller has caught up", || network.get_node(CONTROLLER).read_role_metric("ready") == 1);
    set_address(&network, &closed_address);
    set_address(&network, &address);
}
