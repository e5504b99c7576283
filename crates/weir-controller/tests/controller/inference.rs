//! A directory that arrives before its log entries leaves no trace once they have arrived.

use std::{collections::BTreeSet, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use weir_directory::AdmissionError;

use crate::{merge::restore_and_fork, support::*};

const NAMES: [&str; 3] = ["ada", "bo", "cy"];

async fn run_random_command(network: &Network, random: &mut StdRng, laptops: &mut Vec<Node>) {
    let (name, group) = (NAMES[random.random_range(0..NAMES.len())], ["field", "ops"][random.random_range(0..2)]);
    let device = ["default", "tablet"][random.random_range(0..2)];
    let command = match random.random_range(0..10) {
        0 | 1 => format!("invite {name} --re-enroll --group {group}"),
        2 | 3 => format!("invite {name} --device {device} --re-enroll"),
        4 => format!("invite {name}"),
        5 => format!("set-groups {name} {group}"),
        6 => format!("revoke {name}"),
        7 | 8 => format!("revoke {name} --device {device}"),
        _ => format!("grant {name} {group} --for 1h"),
    };
    let Ok(output) = network.run_admin(&format!("{command} --json")).await else { return };
    eprintln!("{command}");
    if let Some(token) = serde_json::from_str::<Value>(&output).unwrap()["tokens"][0]["token"].as_str() {
        laptops.push(network.enroll(token, &format!("laptop-{}", laptops.len())).await.unwrap());
    }
}

async fn describe_state(network: &Network, relay: &Node, laptops: &[Node]) -> Value {
    let select = |rows: Value, keys: &[&str]| -> BTreeSet<String> {
        rows.as_array().unwrap().iter().map(|row| keys.iter().map(|key| format!("{} ", row[key])).collect()).collect()
    };
    let describe_access = |laptop: &Node| relay.admit_node(laptop).is_ok().then(|| relay.is_authorized(laptop, "ssh"));
    json!([
        select(network.query_admin("list technicians").await, &["name", "state", "groups", "grants"]),
        select(network.query_admin("devices").await, &["name", "device", "state", "enrolled_at"]),
        laptops.iter().map(describe_access).collect::<Vec<_>>(),
    ])
}

/// `WEIR_MODEL_SEEDS=FIRST..END` runs other seeds.
#[tokio::test]
async fn recovery_gives_the_same_accounts_in_every_order_of_directories_and_logs() {
    let seeds = std::env::var("WEIR_MODEL_SEEDS").unwrap_or("0..32".into());
    let (first_seed, end_seed) = seeds.split_once("..").unwrap();
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        eprintln!("seed {seed}");
        let (mut random, mut network, mut laptops) = (StdRng::seed_from_u64(seed), Network::start().await, Vec::new());
        let mut connector = network.add_node("york-0").await;
        let (mut relay, mut short_relay) = (network.add_node("relay-0").await, network.add_node("relay-1").await);
        for index in 0..30 {
            run_random_command(&network, &mut random, &mut laptops).await;
            match index {
                9 => _ = network.run_admin("backup @backup").await.unwrap(),
                19 if seed % 4 == 3 => short_relay.synchronize_directory().await,
                24 if seed % 4 == 2 => connector.synchronize_directory().await,
                _ => {}
            }
        }
        if seed % 4 != 2 {
            connector.synchronize_directory().await;
        }
        relay.synchronize_directory().await;
        let expected = describe_state(&network, &relay, &laptops).await;
        network.restore_disk(Some("backup").filter(|_| seed % 3 != 1)).await;
        // The controller takes the directory although it refuses these polls.
        if seed % 5 != 4 {
            _ = connector.poll_directory(Duration::ZERO).await;
        }
        network.run_admin("skip-catch-up").await.unwrap();
        _ = connector.poll_directory(Duration::ZERO).await;
        if seed % 4 == 3 {
            short_relay.synchronize_directory().await;
        }
        relay.synchronize_directory().await;
        assert_eq!(describe_state(&network, &relay, &laptops).await.to_string(), expected.to_string(), "seed {seed}");
        network.stop_replica(0).await;
    }
}

#[tokio::test]
async fn command_after_an_inference_is_kept_and_the_inference_is_not() {
    let mut network = Network::start().await;
    let (mut relay, mut connector) = (network.add_node("relay-0").await, network.add_node("york-0").await);
    network.add_node("ada --group field").await;
    network.run_admin("backup @backup").await.unwrap();
    network.run_admin("grant ada ops --for 1h").await.unwrap();
    tokio::join!(connector.synchronize_directory(), relay.synchronize_directory());
    network.restore_disk(Some("backup")).await;
    connector.poll_directory(Duration::ZERO).await.unwrap_err();
    network.run_admin("skip-catch-up").await.unwrap();
    let token = network.invite("ada --device tablet").await;
    relay.synchronize_directory().await;
    let tablet = network.enroll(&token, "tablet").await.unwrap();
    network.run_admin("grant ada ops --end").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&tablet, service)), [true, false]);
}

#[tokio::test]
async fn merge_ends_the_token_of_a_connector_that_was_revoked_by_name() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("backup @backup").await.unwrap();
    network.apply_topology(&TOPOLOGY.replace("[\"york-0\"]", "[\"york-0\", \"york-1\"]")).await.unwrap();
    let token = network.invite("york-1").await;
    restore_and_fork(&mut network, &mut relay, Some("backup")).await;
    network.run_admin("revoke york-1 --force").await.unwrap();
    relay.synchronize_directory().await;
    assert!(network.enroll(&token, "york-1").await.is_err());
}

#[tokio::test]
async fn merge_ends_a_device_whose_token_was_revoked_and_keeps_one_whose_void_token_was_replaced() {
    for (command, expected) in
        [("revoke ada --device tablet", Err(AdmissionError::Revoked)), ("invite ada --device phone", Ok(()))]
    {
        let mut network = Network::start().await;
        let (mut relay, laptop) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
        let token = network.invite("ada --device tablet").await;
        network.run_admin("backup @backup").await.unwrap();
        let tablet = network.enroll(&token, "tablet").await.unwrap();
        restore_and_fork(&mut network, &mut relay, Some("backup")).await;
        network.run_admin(command).await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!([relay.admit_node(&laptop), relay.admit_node(&tablet)], [Ok(()), expected]);
    }
}
