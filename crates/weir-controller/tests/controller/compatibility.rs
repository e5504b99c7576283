//! A network whose relays and connectors may still run 0.1.0.

use std::fs;

use crate::{
    audit::start_untagged_network,
    merge::{restore_and_fork, restore_and_recover},
    support::*,
};

#[tokio::test]
async fn entries_that_version_0_1_0_cannot_read_wait_for_the_last_node() {
    let network = Network::start().await;
    for name in ["relay-0", "york-0"] {
        network.add_node(name).await.synchronize_directory().await;
    }
    let path = network.get_path("replica-0/controller.db");
    execute_sqlite(&path, "UPDATE audit_log SET tag = 0; INSERT INTO node_reports VALUES ('relay-0', 1, x'00')").await;
    fs::write(network.get_path("staff.csv"), "name,groups\no'brien,field\n").unwrap();
    fs::write(network.get_path("hosts.toml"), TOPOLOGY.replace("port = 22", "port = 22\nhosts = ['a.example']"))
        .unwrap();
    let commands =
        ["sync @staff.csv --yes", "invite o'hara --group field", "revoke o'neil --force", "apply @hosts.toml"];
    let version = network.get_version().await;
    for command in commands {
        let error = network.run_admin(command).await.unwrap_err();
        assert!(error.contains("0.1.0 cannot read") && error.contains("1, among them \"york-0\""), "{error}");
    }
    assert_eq!(network.get_version().await, version);

    network.run_admin("revoke york-0").await.unwrap();
    for command in commands {
        network.run_admin(command).await.unwrap();
    }
}

#[tokio::test]
async fn node_that_is_off_blocks_no_revocation_or_enrollment() {
    let network = Network::start().await;
    network.add_node("relay-0").await;
    let token = network.invite("o'brien --group field").await;
    execute_sqlite(&network.get_path("replica-0/controller.db"), "UPDATE audit_log SET tag = 0").await;
    network.enroll(&token, "laptop").await.unwrap();
    fs::write(network.get_path("staff.csv"), "name,groups\no'brien,ops\n").unwrap();
    network.run_admin("sync @staff.csv --yes").await.unwrap();
    network.run_admin("revoke o'brien").await.unwrap();
}

#[tokio::test]
async fn node_that_has_not_polled_a_new_controller_yet_counts_as_running() {
    let mut network = Network::start().await;
    let mut connector = network.add_node("york-0").await;
    execute_sqlite(&network.get_path("replica-0/controller.db"), "UPDATE audit_log SET tag = 0").await;
    network.stop_replica(0).await;
    network.start_replica(0).await;
    let poll_late = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        connector.synchronize_directory().await;
    };
    let (result, ()) = tokio::join!(network.run_admin("revoke o'brien --force"), poll_late);
    assert!(result.unwrap_err().contains("0.1.0 cannot read"));
}

#[tokio::test]
async fn restoration_from_the_key_alone_keeps_the_directory_readable() {
    let mut network = start_untagged_network().await;
    let mut relay = network.add_node("relay-0").await;
    restore_and_recover(&mut network, &mut relay, None).await;
    assert!(network.run_admin("invite o'brien").await.unwrap_err().contains("0.1.0 cannot read"));
}

#[tokio::test]
async fn node_that_may_poll_another_replica_counts_as_running() {
    let database = postgresql::PostgreSql::start(reserve_address());
    let mut network = Network::start_with(1, |config| config.database = Some(database.get_url())).await;
    network.add_node("york-0").await;
    let pool = sqlx::PgPool::connect(&database.get_url()).await.unwrap();
    sqlx::query("UPDATE audit_log SET tag = 0").execute(&pool).await.unwrap();
    network.stop_replica(0).await;
    network.start_replica(0).await;
    assert!(network.run_admin("revoke o'brien --force").await.unwrap_err().contains("0.1.0 cannot read"));
}

/// An earlier release takes each entry with groups for a technician, whom its `sync` revokes.
#[tokio::test]
async fn admins_have_no_groups_in_the_directory_and_outlast_a_restoration() {
    for is_fork in [false, true] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @backup").await.unwrap();
        for command in [
            "add-admin bo --output @bo",
            "add-admin cy --output @cy",
            "add-admin di --output @di",
            "revoke cy di",
            "add-admin di --output @di-2",
        ] {
            network.run_admin(command).await.unwrap();
        }
        let mut expected_names = vec!["bo", "di"];
        if is_fork {
            restore_and_fork(&mut network, &mut relay, Some("backup")).await;
            network.run_admin("add-admin eve --output @eve").await.unwrap();
            expected_names.push("eve");
        } else {
            restore_and_recover(&mut network, &mut relay, Some("backup")).await;
        }
        relay.synchronize_directory().await;
        for (name, identity) in relay.directory.contents().identities.iter() {
            assert_eq!(identity.groups, None, "{name}");
        }
        let rows = network.query_admin("list").await;
        let admins = rows.as_array().unwrap().iter().filter(|row| row["kind"] == "admin" && row["name"] != "admin");
        assert_eq!(admins.map(|row| row["name"].as_str().unwrap()).collect::<Vec<_>>(), expected_names);
    }
}
