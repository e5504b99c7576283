//! The admin's views of nodes, services and sessions.

use serde_json::{Value, json};
use toml::toml;

use crate::fixture::*;

fn find_row(rows: &Value, name: &str) -> Value {
    rows.as_array().unwrap().iter().find(|row| row["name"] == name).unwrap().clone()
}

fn format_closed_label(address: std::net::SocketAddr) -> String {
    format!("relays unreachable at {address}")
}

#[test]
fn views_follow_sessions_service_health_and_a_site_that_goes_offline() {
    let (address, _lock) = reserve_address();
    let network = start_network(&["--relays=3", "--clients=2", &format!("--service=dead={address}")]);
    let _streams = [network.open_echo_stream(1), network.open_echo_stream(1)];
    let session = wait_for_value("the streams are listed", || {
        network.query_admin(&["sessions", "client-1"]).get(0).cloned().filter(|session| session["stream_count"] == 2)
    });
    assert_eq!((&session["site"], &session["connector"]), (&json!("site-0"), &json!(CONNECTOR)));
    let relays: Vec<String> = serde_json::from_value(session["relays"].clone()).unwrap();
    assert!(relays.len() == 3 && relays.iter().all(|name| network.get_node(name).role == "relay"), "{relays:?}");
    assert!(session["rtt_ms"].as_f64().unwrap() > 0.0);
    network.run_admin(&["invite", "nobody"]);
    assert_eq!(network.query_admin(&["sessions", "nobody"]), json!([]));

    network.apply_topology(|topology| {
        topology["service"].as_array_mut().unwrap().push(toml! { name = "forgotten" site = "site-0" port = 80 }.into());
    });
    let expected = json!({ "services down": ["dead"], "services not-configured": ["forgotten"] });
    wait_until("only the two services have a problem", || network.query_admin(&["status"])["problems"] == expected);
    assert_eq!(find_row(&network.query_admin(&["services"]), "echo")["connectors"], json!({ CONNECTOR: "ok" }));
    let relay = find_row(&network.query_admin(&["nodes"]), "relay-0");
    assert_eq!((&relay["health"], &relay["version"]), (&json!("ok"), &json!(env!("CARGO_PKG_VERSION"))));

    network.get_node(CONNECTOR).kill();
    wait_until("the site is offline", || network.run_admin(&["status"]).contains("sites offline: site-0"));
    assert!(network.run_admin(&["status"]).starts_with("state        degraded"));
    assert_eq!(find_row(&network.query_admin(&["nodes"]), CONNECTOR)["health"], "offline");
    assert_eq!(find_row(&network.query_admin(&["services"]), "echo")["health"], "offline");
    assert_eq!(network.query_admin(&["sessions"]), json!([]));
}

#[test]
fn alerts_and_dashboard_use_only_metrics_that_exist() {
    let dashboard = include_str!("../../../../deploy/grafana-dashboard.json");
    serde_json::from_str::<Value>(dashboard).unwrap();
    let text = [dashboard, include_str!("../../../../deploy/alerts.yml")].concat();
    let network = start_network(&["--relays=3"]);
    network.open_echo_stream(0);
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    // A labelled counter appears with its first event, and a healthy network refuses no circuit.
    for name in words.filter(|word| word.starts_with("weir_") && *word != "weir_relay_refused_circuits_total") {
        let node = network.select_nodes(name.split('_').nth(1).unwrap())[0];
        let declaration = format!("# TYPE {} ", name.trim_end_matches("_total"));
        wait_until(&format!("{name} exists"), || {
            fetch_document(node.metrics, "/metrics").unwrap().contains(&declaration)
        });
    }
}

#[test]
fn readiness_script_fails_in_time_for_a_frozen_node_and_an_isolated_relay() {
    let network = start_network(&["--relays=3"]);
    let run_script = |name: &str| {
        // The script's own clock runs 30 times as fast.
        let mut command = std::process::Command::new("sh");
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/weir-wait-ready");
        command.args(["-c", r#"date() { echo $((30 * $(command date +%s))); }; . "$0""#, script]);
        Process::spawn(command.arg(network.get_node(name).metrics.to_string())).wait_for_exit().code()
    };
    assert_eq!(run_script("relay-0"), Some(0));
    network.get_node("relay-1").pause();
    assert_eq!(run_script("relay-1"), Some(1));
    ["relay-1", "relay-2"].iter().for_each(|name| network.get_node(name).kill());
    wait_until("the links have closed", || network.get_node("relay-0").read_role_metric("unreachable_relays") == 2);
    assert_eq!(run_script("relay-0"), Some(1));
}

#[test]
fn status_is_degraded_while_a_topology_leaves_new_clients_no_path() {
    let ((closed_address, _lock), network) = (reserve_address(), start_network(&["--relays=3"]));
    let wait_for_problems = |expected: Value| {
        wait_until(&format!("the problems are {expected}"), || {
            network.query_admin(&["status"])["problems"] == expected
        });
    };
    let set_address = |address: std::net::SocketAddr| {
        network.apply_topology(|topology| topology["relay"][0]["addresses"] = vec![address.to_string()].into());
    };
    set_address(closed_address);
    wait_for_problems(json!({ format_closed_label(closed_address): ["relay-0"] }));
    set_address(network.get_node("relay-0").listen.unwrap());
    wait_for_problems(json!({}));

    edit_table(&network.topology, |topology| _ = topology["relay"].as_array_mut().unwrap().pop());
    network.run_admin(&["apply", "--yes", network.topology.to_str().unwrap()]);
    wait_for_problems(json!({ "fewer relays than the 3 of a path": ["relay-0", "relay-1"] }));
}

#[test]
fn closed_address_is_still_reported_after_the_relays_restart() {
    let ((closed_address, _lock), mut network) = (reserve_address(), start_network(&["--relays=3"]));
    let expected = json!({ format_closed_label(closed_address): ["relay-0"] });
    network.apply_topology(|topology| topology["relay"][0]["addresses"] = vec![closed_address.to_string()].into());
    wait_until("the address is reported", || network.query_admin(&["status"])["problems"] == expected);
    let restarted_names = ["relay-1", "relay-2"];
    for name in restarted_names {
        network.get_node(name).kill();
        network.restart_node(name);
    }
    // Only a report of a restarted relay can have this version.
    let version = network.query_admin(&["revoke", "--force", "nobody"])["directory_version"].take();
    wait_until("the restarted relays have reported", || {
        let nodes = network.query_admin(&["nodes"]);
        restarted_names.iter().all(|name| find_row(&nodes, name)["directory_version"] == version)
    });
    wait_until("the address is reported again", || network.query_admin(&["status"])["problems"] == expected);
}

/// Revokes a stopped relay, and enrolls and starts it again with `address` in the topology.
fn enroll_relay_at(network: &mut DevNetwork, index: usize, address: std::net::SocketAddr) {
    let name = format!("relay-{index}");
    network.run_admin(&["revoke", &name]);
    let version = network.apply_topology(|it| it["relay"][index]["addresses"] = vec![address.to_string()].into());
    let running_relays = network.select_nodes("relay").into_iter().filter(|relay| relay.is_running());
    running_relays.for_each(|relay| relay.wait_for_saved_directory(version));
    let token = network.run_admin(&["invite", &name, "--re-enroll"]);
    read_output(&mut network.get_node(&name).create_command(&["enroll", token.trim()]));
    network.restart_node(&name);
}

#[test]
fn closed_address_of_a_new_relay_is_reported() {
    let ((closed_address, _lock), mut network) = (reserve_address(), start_network(&["--relays=4"]));
    network.get_node("relay-0").kill();
    enroll_relay_at(&mut network, 0, closed_address);
    let has_problem = |network: &DevNetwork| {
        network.query_admin(&["status"])["problems"][format_closed_label(closed_address)] == json!(["relay-0"])
    };
    wait_until("the address is reported", || has_problem(&network));
    let address = network.get_node("relay-0").listen.unwrap();
    network.apply_topology(|topology| topology["relay"][0]["addresses"] = vec![address.to_string()].into());
    wait_until("the report ends", || !has_problem(&network));
}

#[test]
fn running_relay_and_connector_exit_after_a_new_enrollment_and_serve_after_a_restart() {
    let mut network = start_network(&["--relays=3"]);
    for (name, is_revoked) in [(CONNECTOR, true), ("relay-0", true), (CONNECTOR, false), ("relay-1", false)] {
        let node = network.get_node(name).clone();
        if is_revoked {
            network.run_admin(&["revoke", name]);
            wait_until("the node is refused", || node.read_role_metric("synchronized") == 0);
        }
        let token = network.run_admin(&["invite", name, "--re-enroll"]);
        assert!(node.is_running());
        read_output(&mut node.create_command(&["enroll", token.trim()]));
        node.wait_for_exit();
        let failure = node.read_events("failed").pop().unwrap();
        assert!(failure["error"].as_str().unwrap().contains("replaced the node's keys"), "{failure}");
        network.restart_node(name);
        wait_until("the node is admitted", || network.get_node(name).read_role_metric("synchronized") == 1);
    }
    network.wait_for_echo_stream(0);
}

#[test]
fn closed_address_is_reported_by_a_relay_that_enrolled_later() {
    let ((closed_address, _lock), mut network) = (reserve_address(), start_network(&["--relays=3"]));
    ["relay-1", "relay-2"].iter().for_each(|name| network.get_node(name).kill());
    network.apply_topology(|topology| topology["relay"][0]["addresses"] = vec![closed_address.to_string()].into());
    for index in [1, 2] {
        let address = network.get_node(&format!("relay-{index}")).listen.unwrap();
        enroll_relay_at(&mut network, index, address);
    }
    wait_until("the closed address is reported", || {
        network.query_admin(&["status"])["problems"][format_closed_label(closed_address)] == json!(["relay-0"])
    });
}

#[test]
fn closed_address_is_reported_beside_an_open_one_and_when_it_closes_later() {
    let network = start_network(&["--relays=3"]);
    let (listen, runtime) = (network.get_node("relay-0").listen.unwrap(), tokio::runtime::Runtime::new().unwrap());
    let (address, _lock) = reserve_address();
    let forwarder = runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
    runtime.spawn(async move {
        while let Ok((mut near, _)) = forwarder.accept().await {
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut near, &mut tokio::net::TcpStream::connect(listen).await?).await
            });
        }
    });
    network
        .apply_topology(|it| it["relay"][0]["addresses"] = [listen, address].map(|it| it.to_string()).to_vec().into());
    let wait_for_problems = |expected: Value| {
        wait_until(&format!("the problems are {expected}"), || {
            network.query_admin(&["status"])["problems"] == expected
        });
    };
    wait_for_problems(json!({}));
    drop(runtime);
    wait_for_problems(json!({ format_closed_label(address): ["relay-0"] }));
}

#[test]
fn address_that_no_relay_has_probed_is_reported() {
    let network = start_network(&["--relays=3"]);
    wait_until("every address is verified", || network.query_admin(&["status"])["problems"] == json!({}));
    ["relay-1", "relay-2"].iter().for_each(|name| network.get_node(name).pause());
    let address = format!("localhost:{}", network.get_node("relay-0").listen.unwrap().port());
    // The command waits for the paused relays, and by its end relay-0 counts as isolated.
    std::thread::scope(|scope| {
        scope.spawn(|| network.apply_topology(|topology| topology["relay"][0]["addresses"] = vec![address].into()));
        wait_until("the address is unverified", || {
            network.query_admin(&["status"])["problems"]["relays with an unverified address"] == json!(["relay-0"])
        });
    });
}
