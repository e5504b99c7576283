//! How many relays must hold a command before it is confirmed.

use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use weir_controller::admin::{AdminCredential, api::AdminRequest};

use crate::support::{postgresql::PostgreSql, *};

async fn add_relays(network: &Network) -> Vec<Node> {
    let third = "[[relay]]\nname = 'relay-2'\nregion = 'eu'\naddresses = ['relay-2.example:443']\n";
    network.apply_topology(&format!("{TOPOLOGY}\n{third}")).await.unwrap();
    let mut relays = Vec::new();
    for name in ["relay-0", "relay-1", "relay-2"] {
        relays.push(network.add_node(name).await);
    }
    relays
}

/// Revokes `name` through replica 0 while `relays` poll, and returns whether the revocation is confirmed.
async fn revoke_beside_polls(network: &Network, name: &str, relays: &mut [Node]) -> bool {
    join_all(relays.iter_mut().map(Node::synchronize_directory)).await;
    // A controller expects a relay back only after a long poll, and the revocation may overtake the first one below.
    for relay in relays.iter_mut() {
        relay.poll_directory(Duration::from_millis(50)).await.unwrap();
    }
    let polls = join_all(relays.iter_mut().map(async |relay| {
        loop {
            relay.poll_directory(Duration::from_millis(200)).await.unwrap();
        }
    }));
    let mut credential = AdminCredential::load(&network.get_path("admin")).unwrap();
    credential.controllers.truncate(1);
    let (dialer, request) =
        (create_dialer(), AdminRequest::Revoke { names: vec![name.parse().unwrap()], allow_unknown: true });
    tokio::select! {
        _ = polls => unreachable!("the polls never end"),
        response = credential.send_request(&dialer, &request) => response.unwrap().is_replicated,
    }
}

#[tokio::test]
async fn confirmed_revocation_outlasts_a_restoration_from_any_majority_and_absent_relays_are_named() {
    let mut network = Network::start().await;
    let mut relays = add_relays(&network).await;
    network.run_admin("invite ada bo").await.unwrap();
    network.run_admin("backup @backup").await.unwrap();
    relays[0].synchronize_directory().await;
    assert!(revoke_beside_polls(&network, "ada", &mut relays[1..]).await);
    assert!(!revoke_beside_polls(&network, "bo", &mut relays[2..]).await, "one relay of three confirms");

    network.restore_disk(Some("backup")).await;
    join_all(relays[..2].iter_mut().map(Node::synchronize_directory)).await;
    assert_eq!(network.get_state("ada").await, "revoked");
    assert!(network.run_admin("recover").await.unwrap().contains("have not answered: relay-2."));
    relays[2].synchronize_directory().await;
    assert_eq!(network.get_state("bo").await, "revoked");
    assert_eq!(network.query_admin("recover").await["absent_relays"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_that_poll_another_replica_count_towards_the_quorum() {
    let database = PostgreSql::start(reserve_address());
    let network = Network::start_with(2, |config| config.database = Some(database.get_url())).await;
    let mut relays = add_relays(&network).await;
    // The directory lists no address that answers, so each relay reaches only the replica in its identity.
    let topology = std::fs::read_to_string(network.get_path("network.toml")).unwrap();
    network.apply_topology(&format!("controllers = ['{}']\n{topology}", reserve_address())).await.unwrap();
    for (relay, index) in relays.iter_mut().zip([0, 1, 1]) {
        relay.synchronize_directory().await;
        relay.identity.controllers = vec![network.addresses[index].to_string()];
    }
    let mut credential = AdminCredential::load(&network.get_path("admin")).unwrap();
    credential.controllers = vec![network.addresses[0].to_string()];
    credential.save(&network.get_path("admin")).unwrap();
    assert!(revoke_beside_polls(&network, "ada", &mut relays[..2]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_no_relay_polls_confirms_a_command_and_lists_an_unwritable_copy() {
    let database = PostgreSql::start(reserve_address());
    let mut network = Network::start_with(2, |config| config.database = Some(database.get_url())).await;
    let mut relays = add_relays(&network).await;
    // As above, each relay reaches only the replica in its identity.
    let topology = std::fs::read_to_string(network.get_path("network.toml")).unwrap();
    network.apply_topology(&format!("controllers = ['{}']\n{topology}", reserve_address())).await.unwrap();
    std::fs::create_dir(network.get_path("relay-2/control-log")).unwrap();
    for relay in &mut relays {
        relay.synchronize_directory().await;
        relay.identity.controllers = vec![network.addresses[1].to_string()];
        relay.send_report().await;
    }
    // It forgets the polls above.
    network.stop_replica(0).await;
    network.start_replica(0).await;
    let mut context = network.create_admin_context();
    context.admin.controllers = vec![network.addresses[0].to_string()];
    network.run_admin_as(&context, "list").await.unwrap();
    let mut credential = AdminCredential::load(&network.get_path("admin")).unwrap();
    credential.controllers.clone_from(&context.admin.controllers);
    credential.save(&network.get_path("admin")).unwrap();
    assert!(revoke_beside_polls(&network, "ada", &mut relays[..2]).await);

    let is_listed = async || {
        relays[2].poll_directory(Duration::from_millis(50)).await.unwrap();
        let status: serde_json::Value = network.run_admin_as(&context, "status --json").await.unwrap().parse().unwrap();
        status["problems"]["relays that cannot save the log"] == json!(["relay-2"])
    };
    wait_until("the other replica lists the relay", is_listed).await;
}
