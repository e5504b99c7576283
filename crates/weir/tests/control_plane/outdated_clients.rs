//! A client that has missed changes of the network catches up by itself.

use weir_endpoint::ClientOptions;

use crate::fixture::*;

const CLIENT: &str = "client-0";

fn enroll_node(network: &DevNetwork, node: &Node, invitation: &[&str]) {
    let token = network.run_admin(&[&["invite"], invitation].concat());
    read_output(&mut node.create_command(&["enroll", "--replace", token.trim()]));
}

fn stop_and_expire_client(network: &DevNetwork) {
    let client = network.get_node(CLIENT);
    client.kill();
    let expired = network.reissue_identity(&client.load_identity(), |it| it.expires_at = it.issued_at);
    client.get_state_directory().save_identity(&expired).unwrap();
}

#[test]
fn running_client_uses_a_new_enrollment() {
    let network = start_network(&["--relays=3"]);
    for invitation in [&[CLIENT, "--re-enroll", "--group=technicians"][..], &["ann", "--group=technicians"]] {
        network.wait_for_saved_directories(network.change_directory(&["revoke", CLIENT]));
        assert_eq!(network.open_stream(0, "echo").err(), Some(NOT_ALLOWED));
        enroll_node(&network, network.get_node(CLIENT), invitation);
        network.open_echo_stream(0);
    }
}

#[test]
fn sleeping_client_finds_the_relays_that_have_replaced_all_of_its_own() {
    let mut network = start_network(&["--relays=3"]);
    network.clients[0].get_status();
    network.get_node(CLIENT).pause();
    for name in ["relay-0", "relay-1", "relay-2"] {
        network.get_node(name).kill();
        enroll_node(&network, network.get_node(name), &[name, "--re-enroll"]);
        network.restart_node(name);
    }
    wait_until("the connector is attached", || network.get_node(CONNECTOR).read_role_metric("attached_relays") == 3);
    network.get_node(CLIENT).resume();
    network.wait_for_echo_stream(0);
}

#[test]
fn held_stream_resumes_through_relays_that_were_all_enrolled_again_during_a_sleep() {
    let mut network = start_network(&["--relays=4"]);
    let mut stream = network.open_echo_stream(0);
    network.get_node(CLIENT).pause();
    network.get_node(CONNECTOR).wait_for_events("stream_interrupted", 1);
    // The connector takes a client for dead if its relays fail at the start of its silence.
    std::thread::sleep(std::time::Duration::from_secs(5));
    for name in ["relay-0", "relay-1", "relay-2", "relay-3"] {
        network.get_node(name).kill();
        enroll_node(&network, network.get_node(name), &[name, "--re-enroll"]);
        network.restart_node(name);
        let connector = network.get_node(CONNECTOR);
        wait_until("the connector is attached", || connector.read_role_metric("attached_relays") == 4);
    }
    network.get_node(CLIENT).resume();
    assert_echo(&mut stream, b"resumed");
}

/// On a slow link, the update would delay the dials that the held stream waits for.
#[test]
fn first_fetch_for_a_held_stream_leaves_a_large_update_to_the_next() {
    let network = start_network(&["--relays=4"]);
    let (client, controller) = (network.get_node(CLIENT), network.get_node(CONTROLLER));
    let count_fetches = || {
        let metrics = controller.read_metrics().into_iter();
        metrics.filter(|(series, _)| series.contains(r#"endpoint="fetch""#)).map(|(_, count)| count).sum::<f64>()
    };
    let _stream = network.open_echo_stream(0);
    let previous_count = count_fetches();
    client.pause();
    network.select_nodes("relay").iter().for_each(|relay| relay.pause());
    let version = network.apply_topology(|topology| {
        let names = (0..300).map(|index| format!("service-{index:040}"));
        let services = names.map(|name| toml::toml! { name = name site = "site-0" port = 80 }.into());
        topology["service"].as_array_mut().unwrap().extend::<Vec<toml::Value>>(services.collect());
    });
    std::thread::sleep(std::time::Duration::from_secs(6));
    client.resume();
    client.wait_for_saved_directory(version);
    assert!(count_fetches() >= previous_count + 2.0, "the first fetch after the sleep returned the update");
}

#[test]
fn expired_client_renews_at_a_new_controller_address() {
    let mut network = start_network(&["--relays=3"]);
    let (address, _lock) = reserve_address();
    stop_and_expire_client(&network);
    let version = network
        .apply_topology(|topology| drop(topology.insert("controllers".into(), vec![address.to_string()].into())));
    network.wait_for_saved_directories(version);
    network.get_node(CONTROLLER).kill();
    edit_table(&network.get_node(CONTROLLER).config, |it| it["controller"]["listen"] = address.to_string().into());
    network.restart_node(CONTROLLER);
    network.restart_node(CLIENT);
    network.wait_for_echo_stream(0);
}

#[test]
fn stream_waits_for_a_slow_renewal_of_an_expired_credential() {
    let mut network = start_network(&["--relays=3"]);
    stop_and_expire_client(&network);
    network.get_node(CONTROLLER).pause();
    network.restart_node(CLIENT);
    let mut stream = connect_tcp(network.clients[0].forwards["echo"]).unwrap();
    // Longer than a stream waits after a refusal, and shorter than the timeout of a dial.
    std::thread::sleep(std::time::Duration::from_secs(6));
    network.get_node(CONTROLLER).resume();
    assert_echo(&mut stream, b"after the renewal");
}

#[test]
fn library_connects_to_a_host_that_its_cached_directory_lacks() {
    let network = start_network(&["--relays=3"]);
    network.get_node(CLIENT).kill();
    network.wait_for_saved_directories(network.apply_topology(|topology| {
        topology["service"][0].as_table_mut().unwrap().insert("hosts".into(), vec!["echo.example:7"].into());
    }));
    let options = ClientOptions::new(network.get_node(CLIENT).get_state_directory().path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        weir_endpoint::Client::start(options).await.unwrap().connect("echo.example:7").await.unwrap();
    });
}
