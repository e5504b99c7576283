//! A revocation or a policy change cuts live streams and refuses new ones within 5 s.

use std::{net::UdpSocket, sync::Mutex, time::SystemTime};

use toml::toml;

use crate::fixture::*;

/// Keeps the start of one test's 60 relays off the cores on which the other test is being timed.
static LARGE_NETWORK_LOCK: Mutex<()> = Mutex::new(());
/// The SOCKS5 reply code.
const SITE_OFFLINE: u8 = 3;

/// Changes the access of two clients and one service, and checks each change's deadline at every node.
fn check_enforcement(network: &DevNetwork, label: &str) {
    let mut unaffected_stream = network.open_echo_stream(0);
    let withdraw_service = || {
        network.apply_topology(|topology| {
            topology.extend(toml! { policy = [{ groups = ["technicians"], services = ["echo"] }] });
        })
    };
    let changes: [(_, _, _, _, &dyn Fn() -> u64); 3] = [
        ("revoke", 1, "echo", "revoked", &|| network.change_directory(&["revoke", "client-1"])),
        ("set-groups", 2, "echo", "denied", &|| network.change_directory(&["set-groups", "client-2", "--none"])),
        ("apply", 0, "withdrawn", "denied", &withdraw_service),
    ];
    for (command, client_index, service, reason, make_change) in changes {
        let mut stream = network.open_stream(client_index, service).unwrap();
        assert_echo(&mut stream, b"before the change");
        let started_at = SystemTime::now();
        let version = make_change();
        assert_reset(&mut stream);
        let reset_time = started_at.elapsed().unwrap();
        let audit_line = network.get_node(CONNECTOR).wait_for_matching_event("stream_reset", |line| {
            line["peer"] == format!("client-{client_index}") && line["service"] == service
        });
        assert_eq!(audit_line["reason"], reason);
        // The entry relay alone can cause the reset, so only the connector's line shows that it has the change.
        assert_eq!(network.open_stream(client_index, service).err(), Some(NOT_ALLOWED));
        let refusal_time = started_at.elapsed().unwrap();

        let get_update = |node: &Node| node.wait_for_matching_event("directory_updated", |it| it["version"] == version);
        let lines = network.select_infrastructure().iter().map(get_update).chain([audit_line]).collect::<Vec<_>>();
        let last_node_time = lines.iter().map(get_timestamp).max().unwrap().duration_since(started_at).unwrap();
        println!("{label}, {command}: reset {reset_time:?}, refusal {refusal_time:?}, last node {last_node_time:?}");
        assert!(refusal_time.max(last_node_time) < ENFORCEMENT_DEADLINE);
        assert_echo(&mut unaffected_stream, b"after the change");
    }
}

fn start_large_network() -> DevNetwork {
    start_network(&["--relays=60", "--regions=12", "--clients=3", &EchoService::start().format_argument("withdrawn")])
}

/// Moves the controller to an address that only the admin and `node` are given. Returns the lock of its port.
fn move_controller(network: &mut DevNetwork, node: &Node) -> UdpSocket {
    let (address, lock) = reserve_address();
    let addresses = vec![address.to_string()];
    network.get_node(CONTROLLER).kill();
    edit_table(&network.admin_config, |config| {
        config.extend(toml! { controller.listen = (addresses[0].clone()) admin.controllers = (addresses.clone()) });
    });
    network.restart_node(CONTROLLER);
    network.run_admin(&["skip-catch-up"]);
    node.kill();
    let identity = weir_directory::Identity { controllers: addresses, ..node.load_identity() };
    node.get_state_directory().save_identity(&identity).unwrap();
    network.restart_node(&node.name);
    lock
}

#[test]
fn changes_are_enforced_within_five_seconds_on_60_relays() {
    let _guard = LARGE_NETWORK_LOCK.lock();
    check_enforcement(&start_large_network(), "polling");
}

#[test]
fn changes_are_enforced_within_five_seconds_when_one_relay_of_60_reaches_the_controller() {
    let _guard = LARGE_NETWORK_LOCK.lock();
    let mut network = start_large_network();
    let attached = network.get_node(CONNECTOR).read_events("relay_attached");
    let is_unused = |relay: &&Node| {
        relay.read_role_metric("circuits") == 0 && attached.iter().all(|line| line["relay"] != relay.name)
    };
    let relay = network.select_nodes("relay").into_iter().find(is_unused).unwrap().clone();
    let _lock = move_controller(&mut network, &relay);
    relay.wait_for_events("synchronized", 2);

    check_enforcement(&network, "gossip");
    assert!(!network.get_node(CONNECTOR).read_events("controller_unreachable").is_empty());
}

#[cfg(target_os = "linux")]
#[test]
fn revocation_is_enforced_although_the_open_polls_have_gone_silent() {
    use deployment::{Deployment, DeploymentOptions};

    if weir_lab::should_skip_test() {
        return;
    }
    let _guard = LARGE_NETWORK_LOCK.lock();
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, services: &[("echo", 7)], settings: "" });
    let (controller, connector) = (&deployment.controller.host, &deployment.connector);
    let _service = connector.host.run(|| EchoService::start_on_port(7));
    let client = deployment.start_client("laptop");
    let mut stream = wait_for_value("a stream opens", || client.open_stream("echo", 7).ok());
    assert_echo(&mut stream, b"before the revocation");

    // A firewall forgets the connections that are open, and passes new ones.
    let ports = wait_for_value("every node holds a poll", || {
        let sockets = read_output(controller.command("ss").args(["-Htn", "state", "established", "sport = :443"]));
        let ports: Vec<_> = sockets.lines().filter_map(|line| line.trim().rsplit(':').next()).collect();
        (ports.len() >= 4).then(|| ports.join(", "))
    });
    let create_filter =
        |rule| format!("table inet silence {{ chain output {{ type filter hook output priority 0; {rule} drop; }}; }}");
    controller.run_nftables(&create_filter(format!("oif != lo tcp dport {{ {ports} }}"))).unwrap();
    deployment.run_admin(&["revoke", "laptop"]);
    let revoked_at = SystemTime::now();
    assert_reset(&mut stream);
    assert!(revoked_at.elapsed().unwrap() < ENFORCEMENT_DEADLINE);

    connector.host.run_nftables(&create_filter("oif != lo".into())).unwrap();
    let isolated_at = SystemTime::now();
    wait_until("the connector reports its isolation", || connector.read_metric("weir_connector_synchronized") == 0.0);
    assert!(isolated_at.elapsed().unwrap() < 3 * ENFORCEMENT_DEADLINE);
}

/// Returns a network whose relays and connector hear of no change, as if they withheld it, and the client does reach
/// the controller.
fn start_withholding_network() -> (DevNetwork, UdpSocket) {
    let mut network = start_network(&["--relays=3"]);
    let client = network.get_node("client-0").clone();
    let lock = move_controller(&mut network, &client);
    (network, lock)
}

#[test]
fn connector_without_an_endorsement_gets_no_stream_after_its_revocation() {
    let (mut network, _lock) = start_withholding_network();
    network.get_node(CONNECTOR).kill();
    network.restart_node(CONNECTOR);
    let connector = network.get_node(CONNECTOR);
    wait_until("the connector serves", || connector.read_role_metric("synchronized") == 1);
    let version = network.change_directory(&["revoke", CONNECTOR]);
    assert_eq!(network.open_stream(0, "echo").err(), Some(SITE_OFFLINE));
    network.get_node("client-0").wait_for_saved_directory(version);
    assert!(connector.read_role_metric("directory_version") < version);
    assert_eq!(connector.read_events("stream_opened"), Vec::<serde_json::Value>::new());
}

#[test]
fn client_asks_no_controller_while_its_connector_is_endorsed() {
    let mut network = start_network(&["--relays=3"]);
    let controller = network.get_node(CONTROLLER).clone();
    let count_requests = |endpoint: &str| {
        let metrics = controller.read_metrics().into_iter();
        metrics.filter(|(series, _)| series.contains(&format!("endpoint=\"{endpoint}\""))).map(|it| it.1).sum::<f64>()
    };
    wait_until("the connector has asked again", || count_requests("endorse") >= 2.0);
    network.get_node("client-0").kill();
    let fetch_count = count_requests("fetch");
    network.restart_node("client-0");
    network.wait_for_echo_stream(0);
    assert_eq!(count_requests("fetch"), fetch_count);
}

#[test]
fn connector_without_an_endorsement_serves_while_the_controller_is_frozen() {
    let (mut network, _lock) = start_withholding_network();
    network.get_node(CONNECTOR).kill();
    network.restart_node(CONNECTOR);
    wait_until("the connector serves", || network.get_node(CONNECTOR).read_role_metric("synchronized") == 1);
    network.get_node(CONTROLLER).pause();
    network.open_echo_stream(0);
}

mod known_issues {
    use std::io::Read;

    use super::*;

    /// X24: an endorsement lasts at least 20 s, and a check with a controller 30 s.
    #[test]
    #[should_panic(expected = "the stream outlasts the revocation")]
    fn a_connector_is_cut_off_within_five_seconds_although_relays_withhold_its_revocation() {
        let (network, _lock) = start_withholding_network();
        let mut stream = network.wait_for_echo_stream(0);
        network.change_directory(&["revoke", CONNECTOR]);
        stream.set_read_timeout(Some(ENFORCEMENT_DEADLINE)).unwrap();
        let error_kind = stream.read(&mut [0]).map_err(|error| error.kind());
        assert_eq!(error_kind, Err(std::io::ErrorKind::ConnectionReset), "the stream outlasts the revocation");
    }
}

#[test]
fn revoking_one_device_keeps_the_streams_of_the_other() {
    let mut network = start_network(&["--relays=3", "--clients=2"]);
    let mut first_stream = network.open_echo_stream(0);
    let tablet = network.get_node("client-1").clone();
    tablet.kill();
    std::fs::remove_dir_all(tablet.get_state_directory().path()).unwrap();
    let token = network.run_admin(&["invite", "client-0", "--device", "tablet"]);
    read_output(&mut tablet.create_command(&["enroll", token.trim()]));
    network.restart_node(&tablet.name);
    let mut tablet_stream = network.wait_for_echo_stream(1);
    assert_echo(&mut first_stream, b"beside the tablet");

    let started_at = SystemTime::now();
    let version = network.change_directory(&["revoke", "client-0", "--device", "tablet"]);
    assert_reset(&mut tablet_stream);
    assert!(started_at.elapsed().unwrap() < ENFORCEMENT_DEADLINE);
    network.wait_for_saved_directories(version);
    assert!(network.open_stream(1, "echo").is_err());
    assert_echo(&mut first_stream, b"after the revocation");
    network.open_echo_stream(0);
}

#[test]
fn policy_that_names_a_user_keeps_only_the_streams_of_that_user() {
    let network = start_network(&["--relays=3", "--clients=2"]);
    let mut streams = [0, 1].map(|index| network.open_echo_stream(index));
    let allow_user = |name: &str| {
        let policy = toml! { policy = [{ users = [name], services = ["echo"] }] };
        network.wait_for_saved_directories(network.apply_topology(|topology| topology.extend(policy)));
    };
    allow_user("client-0");
    assert_reset(&mut streams[1]);
    assert_eq!(network.open_stream(1, "echo").err(), Some(NOT_ALLOWED));
    assert_echo(&mut streams[0], b"named by the policy");
    network.open_echo_stream(0);

    allow_user("client-1");
    assert_reset(&mut streams[0]);
    network.wait_for_echo_stream(1);
    let is_listed = || network.clients[1].get_status()["services"][0]["name"] == "echo";
    wait_until("the client lists the service", is_listed);
}
