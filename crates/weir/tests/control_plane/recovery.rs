//! Nodes that restart without a controller, or with an old or empty disk.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use weir_directory::{AdmissionError, Identity, StateDirectory};
use weir_proto::wire::{CloseReason, Reason};

use crate::{
    admission::FULL_PATH,
    fixture::*,
    support::raw_client::{RawClient, Refusal, create_dialer, create_runtime},
};

/// Copies the node's state directory while the node is paused, as a disk snapshot does.
fn save_snapshot(node: &Node) -> PathBuf {
    let path = node.config.with_file_name("snapshot");
    node.pause();
    read_output(Command::new("cp").arg("-a").arg(node.get_state_directory().path()).arg(&path));
    node.resume();
    path
}

/// Kills the node and replaces its state directory with the files of `snapshot` that `should_keep` accepts.
fn restore_snapshot(node: &Node, snapshot: &Path, should_keep: impl Fn(&str) -> bool) {
    node.kill();
    let path = node.get_state_directory().path().to_owned();
    fs::remove_dir_all(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    for name in fs::read_dir(snapshot).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()) {
        if should_keep(&name) {
            read_output(Command::new("cp").arg("-a").arg(snapshot.join(&name)).arg(&path));
        }
    }
}

/// Returns the identity of `client-1` and the version that revokes it, once every node has saved that.
fn revoke_client(network: &DevNetwork) -> (Identity, u64) {
    let version = network.change_directory(&["revoke", "client-1"]);
    network.wait_for_saved_directories(version);
    (network.get_node("client-1").load_identity(), version)
}

/// Connects until the relay has caught up. It must never admit `revoked`.
fn wait_for_link_refusal(relay: &Node, revoked: &Identity) {
    wait_until("the relay refuses the identity as revoked", || match RawClient::connect(relay, revoked).err() {
        Some(Refusal::Link(CloseReason::Unavailable { .. })) => false,
        Some(Refusal::Link(CloseReason::Refused(AdmissionError::Revoked))) => true,
        refusal => panic!("a revoked identity got {refusal:?}"),
    });
}

#[test]
fn streams_survive_without_a_controller_while_each_relay_restarts() {
    let mut network = start_network(&[]);
    let mut stream = network.open_echo_stream(0);
    network.get_node(CONTROLLER).kill();
    for name in (0..6).map(|index| format!("relay-{index}")) {
        network.get_node(&name).kill();
        assert_echo(&mut stream, b"while the relay is down");
        network.restart_node(&name);
        network.get_node(&name).wait_for_events("synchronized", 2);
        network.open_echo_stream(0);
    }
    assert_echo(&mut stream, b"after the restarts");
}

#[test]
fn whole_network_restarts_without_a_controller_and_keeps_its_revocations() {
    let mut network = start_network(&["--clients=2"]);
    let (revoked, version) = revoke_client(&network);
    let nodes = network.select_infrastructure();
    network.get_node(CONTROLLER).kill();
    nodes.iter().for_each(Node::kill);
    nodes.iter().for_each(|node| network.restart_node(&node.name));

    network.select_nodes("relay").iter().for_each(|relay| wait_for_link_refusal(relay, &revoked));
    network.wait_for_echo_stream(0);
    assert!(nodes.iter().all(|node| node.read_role_metric("directory_version") == version));
    network.get_node("client-0").kill();
    network.restart_node("client-0");
    network.wait_for_echo_stream(0);
}

#[test]
fn relay_with_an_old_or_no_directory_catches_up_from_its_peers_before_it_admits_clients() {
    let mut network = start_network(&["--relays=3", "--clients=2"]);
    let snapshot = save_snapshot(network.get_node("relay-0"));
    let (revoked, version) = revoke_client(&network);
    let valid = network.get_node("client-0").load_identity();
    let peers = ["relay-1", "relay-2"].map(|name| network.get_node(name).clone());
    network.get_node(CONTROLLER).kill();
    for has_directory in [true, false] {
        restore_snapshot(network.get_node("relay-0"), &snapshot, |file| has_directory || file != "directory");
        peers.iter().for_each(Node::pause);
        network.restart_node("relay-0");
        let relay = network.get_node("relay-0");
        for identity in [&revoked, &valid] {
            let refusal = RawClient::connect(relay, identity).err();
            assert!(matches!(refusal, Some(Refusal::Link(CloseReason::Unavailable { .. }))), "{refusal:?}");
        }
        peers.iter().for_each(Node::resume);
        wait_for_link_refusal(relay, &revoked);
        // Every path crosses all three relays.
        network.wait_for_echo_stream(0);
        assert!(network.select_infrastructure().iter().all(|it| it.read_role_metric("directory_version") == version));
    }
}

#[test]
fn connector_with_an_old_or_no_directory_catches_up_before_it_admits_clients() {
    let mut network = start_network(&["--relays=3", "--clients=2"]);
    let snapshot = save_snapshot(network.get_node(CONNECTOR));
    let (revoked, version) = revoke_client(&network);
    let valid = network.get_node("client-0").load_identity();
    // Only a directory names the relays, so a connector that has none needs the controller.
    for has_directory in [false, true] {
        if has_directory {
            network.get_node(CONTROLLER).kill();
        }
        restore_snapshot(network.get_node(CONNECTOR), &snapshot, |file| has_directory || file != "directory");
        let mut peer = RawClient::connect(network.get_node("relay-0"), &valid).unwrap();
        network.restart_node(CONNECTOR);
        wait_until("the connector refuses the identity as revoked", || {
            let refusal = peer.build_circuit(&network, &FULL_PATH, &revoked).unwrap_err();
            refusal == Refusal::Circuit(Reason::Refused(AdmissionError::Revoked))
        });
        assert_eq!(network.get_node(CONNECTOR).read_role_metric("directory_version"), version);
        network.wait_for_echo_stream(0);
    }
}

#[test]
fn half_of_the_relays_with_old_disks_admit_nobody_until_they_hear_from_another() {
    let mut network = start_network(&["--relays=6", "--clients=2"]);
    let (restored, current) =
        (["relay-0", "relay-1", "relay-2", CONTROLLER, CONNECTOR], ["relay-3", "relay-4", "relay-5"]);
    let snapshots = restored.map(|name| save_snapshot(network.get_node(name)));
    let (revoked, _) = revoke_client(&network);
    current.iter().for_each(|name| network.get_node(name).pause());
    restored.iter().zip(&snapshots).for_each(|(name, path)| restore_snapshot(network.get_node(name), path, |_| true));
    restored.iter().for_each(|name| network.restart_node(name));

    // Twice the longest delay of the rule.
    let deadline = Instant::now() + Duration::from_secs(6);
    while Instant::now() < deadline {
        let refusal = RawClient::connect(network.get_node("relay-0"), &revoked).err();
        assert!(matches!(refusal, Some(Refusal::Link(CloseReason::Unavailable { .. }))), "{refusal:?}");
        assert_eq!(network.get_node(CONNECTOR).read_role_metric("synchronized"), 0);
        thread::sleep(Duration::from_millis(100));
    }
    current.iter().for_each(|name| network.get_node(name).resume());
    wait_for_link_refusal(network.get_node("relay-0"), &revoked);
    network.wait_for_echo_stream(0);
}

#[test]
fn old_disks_take_the_directory_of_relays_and_a_signing_key_that_they_do_not_list() {
    let mut network = start_network(&["--relays=7", "--clients=2"]);
    let relays: Vec<_> = network.select_nodes("relay").into_iter().cloned().collect();
    let (restored, added) = relays.split_at(3);
    let version = added.iter().map(|relay| network.change_directory(&["revoke", &relay.name])).max().unwrap();
    restored.iter().for_each(|relay| relay.wait_for_saved_directory(version));
    network.select_infrastructure().iter().for_each(Node::kill);
    network.run_admin(&["rotate-key"]);
    for relay in added {
        let token = network.run_admin(&["invite", &relay.name, "--re-enroll"]);
        read_output(&mut relay.create_command(&["enroll", token.trim()]));
        network.restart_node(&relay.name);
    }
    let version = network.change_directory(&["revoke", "client-1"]);
    added.iter().for_each(|relay| relay.wait_for_saved_directory(version));
    network.get_node(CONTROLLER).kill();
    // The delay between the added relays' dials reaches its maximum.
    thread::sleep(Duration::from_secs(7));

    restored.iter().for_each(|relay| network.restart_node(&relay.name));
    let revoked = network.get_node("client-1").load_identity();
    restored.iter().for_each(|relay| wait_for_link_refusal(relay, &revoked));
}

#[test]
fn old_disks_take_the_directory_of_a_connector() {
    let mut network = start_network(&["--relays=3", "--clients=2"]);
    let relays = ["relay-0", "relay-1", "relay-2"];
    let snapshots = relays.map(|name| save_snapshot(network.get_node(name)));
    let (revoked, version) = revoke_client(&network);
    network.get_node(CONTROLLER).kill();
    relays.iter().zip(&snapshots).for_each(|(name, path)| restore_snapshot(network.get_node(name), path, |_| true));
    relays.iter().for_each(|name| network.restart_node(name));
    network.wait_for_saved_directories(version);
    relays.iter().for_each(|name| wait_for_link_refusal(network.get_node(name), &revoked));
}

#[test]
fn copy_of_an_old_directory_is_no_vote_after_a_restart() {
    let mut network = start_network(&["--relays=5", "--clients=2"]);
    let (restored, empty) = (["relay-0", "relay-1", "relay-2", CONTROLLER], ["relay-1", "relay-2"]);
    let snapshots = restored.map(|name| save_snapshot(network.get_node(name)));
    let (revoked, _) = revoke_client(&network);
    ["relay-3", "relay-4", CONNECTOR].iter().for_each(|name| network.get_node(name).kill());
    for (name, path) in restored.iter().zip(&snapshots) {
        restore_snapshot(network.get_node(name), path, |file| file != "directory" || !empty.contains(name));
    }
    restored.iter().for_each(|name| network.restart_node(name));
    for name in empty {
        let relay = network.get_node(name);
        wait_until("the relay copies the old directory", || relay.read_role_metric("directory_version") > 0);
        relay.send_signal(Signal::TERM);
        relay.wait_for_exit();
        network.restart_node(name);
    }
    thread::sleep(Duration::from_secs(6));
    let refusal = RawClient::connect(network.get_node("relay-0"), &revoked).err();
    assert!(matches!(refusal, Some(Refusal::Link(CloseReason::Unavailable { .. }))), "{refusal:?}");

    ["relay-3", "relay-4", CONNECTOR].iter().for_each(|name| network.restart_node(name));
    wait_for_link_refusal(network.get_node("relay-0"), &revoked);
    network.wait_for_saved_directories(network.get_node("relay-0").read_role_metric("directory_version"));
}

#[test]
fn directory_is_saved_before_it_is_enforced_and_a_failed_save_is_repeated() {
    let network = start_network(&["--relays=3"]);
    let (mut stream, nodes) = (network.open_echo_stream(0), network.select_infrastructure());
    // A directory in the file's place makes the final rename fail.
    let blocked_path = nodes[0].get_state_directory().path().join("directory");
    fs::remove_file(&blocked_path).and_then(|()| fs::create_dir(&blocked_path)).unwrap();
    let version = network.change_directory(&["revoke", "client-0"]);
    assert_reset(&mut stream);
    nodes[0].wait_for_events("directory_not_saved", 1);
    fs::remove_dir(&blocked_path).unwrap();
    network.wait_for_saved_directories(version);

    let relay = &nodes[1];
    nodes.iter().filter(|node| node.name != relay.name).for_each(Node::kill);
    for index in 0..5 {
        let version = network.change_directory(&["revoke", "--force", &format!("user-{index}")]);
        wait_until("the relay adopts the change", || relay.read_role_metric("directory_version") >= version);
        let saved = relay.get_state_directory().load_directory(&relay.load_identity()).unwrap().unwrap();
        assert_eq!(saved.version(), version);
    }
}

#[test]
fn revoked_node_does_not_report_that_it_is_synchronized() {
    let mut network = start_network(&["--relays=4"]);
    network.get_node("relay-1").pause();
    network.run_admin(&["revoke", "relay-0", "relay-1", CONNECTOR]);
    let wait_for_state = |node: &Node, expected| {
        wait_until(&format!("{} reports {expected}", node.name), || node.read_role_metric("synchronized") == expected);
    };
    ["relay-0", CONNECTOR].iter().for_each(|name| wait_for_state(network.get_node(name), 0));
    // This one hears of its revocation from nobody.
    let version = network.change_directory(&["status"]);
    ["relay-2", "relay-3"].iter().for_each(|name| network.get_node(name).wait_for_saved_directory(version));
    [CONTROLLER, "relay-0", "relay-1"].iter().for_each(|name| network.get_node(name).kill());
    network.restart_node("relay-1");
    thread::sleep(Duration::from_secs(4));
    assert_eq!(network.get_node("relay-1").read_role_metric("synchronized"), 0);
    wait_for_state(network.get_node("relay-2"), 1);
}

#[test]
fn relay_and_connector_with_an_empty_disk_enroll_again_and_their_old_keys_are_refused() {
    let mut network = start_network(&["--relays=3", "--clients=2"]);
    let (revoked, _) = revoke_client(&network);
    for node in ["relay-0", CONNECTOR].map(|name| network.get_node(name).clone()) {
        let old_identity = node.load_identity();
        node.kill();
        fs::remove_dir_all(node.get_state_directory().path()).unwrap();
        assert!(read_error(&mut node.create_command(&[&node.role])).contains("holds no identity"));
        let token = network.run_admin(&["invite", &node.name, "--re-enroll"]);
        read_output(&mut node.create_command(&["enroll", token.trim()]));
        network.restart_node(&node.name);
        network.wait_for_saved_directories(network.change_directory(&["status"]));
        wait_for_link_refusal(network.get_node("relay-1"), &old_identity);
        wait_for_link_refusal(network.get_node("relay-0"), &revoked);
        network.wait_for_echo_stream(0);
    }
}

#[test]
fn client_without_a_directory_fetches_one() {
    let mut network = start_network(&["--relays=3"]);
    let client = network.get_node("client-0");
    client.kill();
    fs::write(client.get_state_directory().path().join("directory"), "damaged").unwrap();
    network.restart_node("client-0");
    network.wait_for_echo_stream(0);
}

#[test]
fn controller_with_an_old_or_empty_database_catches_up_before_it_renews() {
    let mut network = start_network(&["--relays=3", "--clients=2"]);
    let mut stream = network.open_echo_stream(0);
    let snapshot = save_snapshot(network.get_node(CONTROLLER));
    let (revoked, mut version) = revoke_client(&network);
    let revoked_state = StateDirectory::new(network.directory().join("revoked"));
    revoked_state.save_identity(&revoked).unwrap();
    let (runtime, dialer) = (create_runtime(), create_dialer());
    for has_database in [true, false] {
        let should_keep = |file: &str| has_database || ["network-key", "admin-credential"].contains(&file);
        restore_snapshot(network.get_node(CONTROLLER), &snapshot, should_keep);
        if !has_database {
            read_output(&mut network.get_node(CONTROLLER).create_command(&["admin", "recover"]));
        }
        network.restart_node(CONTROLLER);
        let error = wait_for_value("the controller gives a final answer", || {
            let result = runtime.block_on(weir_enrollment::renew_identity(&dialer, &revoked_state));
            Some(result.unwrap_err()).filter(|error| !error.is_transient())
        });
        assert!(error.to_string().contains(&AdmissionError::Revoked.to_string()), "{error}");
        assert!(network.change_directory(&["status"]) >= version);

        version = network.change_directory(&["revoke", "--force", &format!("after-{version}")]);
        network.wait_for_saved_directories(version);
        network.select_nodes("relay").iter().for_each(|relay| wait_for_link_refusal(relay, &revoked));
        assert_echo(&mut stream, b"after the restoration");
    }
    for node in network.select_infrastructure() {
        assert!(node.read_events("directory_updated").iter().map(|line| line["version"].as_u64()).is_sorted());
        assert!(node.read_events("directory_refused").is_empty());
    }
}
