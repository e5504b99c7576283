//! `audit --verify` on logs with entries that have no tag, as version 0.1.0 and an editor of the database leave them.

use std::{fs, net::TcpListener};

use weir_controller::{ControllerConfig, Metrics, Server};
use weir_directory::Authority;

use crate::{merge::restore_and_recover, support::*};

const APPEND_UNTAGGED_ENTRY: &str =
    "INSERT INTO audit_log SELECT MAX(sequence) + 1, 1, 'bo', 'enroll', 'bo', '', 0 FROM audit_log";

pub async fn edit_database(network: &Network, statements: &'static str) {
    execute_sqlite(&network.get_path("replica-0/controller.db"), statements).await;
}

/// Restarts the replica without the files `removed_names`.
pub async fn restart_replica(network: &mut Network, removed_names: &[&str]) {
    wait_until("the replica has served", async || network.get_path("replica-0/published-directory").exists()).await;
    network.stop_replica(0).await;
    for name in removed_names {
        let _ = fs::remove_file(network.get_path("replica-0").join(name));
    }
    network.start_replica(0).await;
}

/// Returns a network with the key file of an earlier release.
pub async fn start_earlier_network() -> Network {
    let mut network = Network::start().await;
    let state_directory = network.get_state_directory("replica-0");
    let (_, authority): ([u8; 32], Authority) = state_directory.load_file("network-key").unwrap().unwrap();
    state_directory.save_file("network-key", &([7_u8; 32], authority)).unwrap();
    network.restore_disk(None).await;
    network.run_admin("skip-catch-up").await.unwrap();
    network.apply_topology(TOPOLOGY).await.unwrap();
    edit_database(&network, "UPDATE network SET restored_at = 0").await;
    network
}

/// Returns a network with the key file and audit log of version 0.1.0, and its backup `backup`.
pub async fn start_untagged_network() -> Network {
    let network = start_earlier_network().await;
    edit_database(&network, "UPDATE audit_log SET tag = 0").await;
    network.run_admin("backup @backup").await.unwrap();
    network
}

/// Like [`start_untagged_network`], after the upgrade of the replica.
async fn start_upgraded_network() -> Network {
    let mut network = start_untagged_network().await;
    restart_replica(&mut network, &["audit-seals"]).await;
    network.run_admin("audit --verify").await.unwrap();
    network
}

async fn assert_edited(network: &Network) {
    let error = network.run_admin("audit --verify").await.unwrap_err();
    assert!(error.contains("the audit log has been edited"), "{error}");
}

#[tokio::test]
async fn removing_tags_or_leaving_the_sequence_hides_no_edit() {
    for edit in [
        "UPDATE audit_log SET actor = 'ada', tag = 0 WHERE sequence = 1",
        "UPDATE audit_log SET actor = 'ada', tag = 0; UPDATE network SET upgraded_at = 0",
        "INSERT INTO audit_log VALUES (0, 1, 'ada', 'revoke', 'bo', '', 12345)",
        "INSERT INTO audit_log VALUES (-1, 1, 'ada', 'revoke', 'bo', '', 0)",
        APPEND_UNTAGGED_ENTRY,
    ] {
        for mut network in <[Network; 2]>::from(tokio::join!(Network::start(), start_upgraded_network())) {
            edit_database(&network, edit).await;
            assert_edited(&network).await;
            edit_database(&network, "DELETE FROM audit_seals").await;
            restart_replica(&mut network, &[]).await;
            assert_edited(&network).await;
        }
    }
}

#[tokio::test]
async fn replica_on_a_new_disk_seals_no_edit() {
    for mut network in [Network::start().await, start_upgraded_network().await] {
        edit_database(&network, "UPDATE audit_log SET actor = 'ada', tag = 0").await;
        restart_replica(&mut network, &["audit-seals", "published-directory"]).await;
        network.run_admin("skip-catch-up").await.unwrap();
        assert_edited(&network).await;
    }
}

#[tokio::test]
async fn entries_of_a_rolling_upgrade_and_of_an_old_backup_verify() {
    let mut network = start_upgraded_network().await;
    let untagged_count = network.query_admin("audit --verify").await["untagged_count"].as_u64().unwrap();
    // The same disk stands for a second replica, which writes as 0.1.0 and is then upgraded.
    let first_file = fs::read(network.get_path("replica-0/audit-seals"));
    edit_database(&network, APPEND_UNTAGGED_ENTRY).await;
    restart_replica(&mut network, &["audit-seals"]).await;
    assert_eq!(network.query_admin("audit --verify").await["untagged_count"], untagged_count + 1);
    fs::write(network.get_path("replica-0/audit-seals"), first_file.unwrap()).unwrap();
    assert_eq!(network.query_admin("audit --verify").await["untagged_count"], untagged_count + 1);

    network.restore_disk(Some("backup")).await;
    network.run_admin("skip-catch-up").await.unwrap();
    assert_eq!(network.query_admin("audit --verify").await["untagged_count"], untagged_count);
}

#[tokio::test]
async fn first_start_on_an_empty_database_defers_sealing_to_the_restored_backup() {
    for is_postdated in [false, true] {
        let mut network = start_untagged_network().await;
        network.restore_disk(None).await;
        network.stop_replica(0).await;
        network.config.database = Some(format!("sqlite:{}", network.get_path("backup").display()));
        if is_postdated {
            execute_sqlite(&network.get_path("backup"), "UPDATE audit_log SET recorded_at = recorded_at + 3600").await;
        }
        network.start_replica(0).await;
        network.run_admin("skip-catch-up").await.unwrap();
        if !is_postdated {
            network.run_admin("audit --verify").await.unwrap();
            execute_sqlite(&network.get_path("backup"), "UPDATE audit_log SET actor = 'ada' WHERE sequence = 1").await;
            restart_replica(&mut network, &[]).await;
        }
        assert_edited(&network).await;
    }
}

#[tokio::test]
async fn restoration_onto_a_new_disk_seals_no_entry_that_had_a_tag() {
    let mut network = start_upgraded_network().await;
    let mut relay = network.add_node("relay-0").await;
    edit_database(&network, "UPDATE audit_log SET actor = 'ada', tag = 0 WHERE tag <> 0; DELETE FROM audit_seals")
        .await;
    network.run_admin("backup @edited").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("edited")).await;
    assert_edited(&network).await;
}

#[tokio::test]
async fn entries_of_a_rolling_upgrade_verify_after_a_first_start_that_fails() {
    let mut network = start_upgraded_network().await;
    let untagged_count = network.query_admin("audit --verify").await["untagged_count"].as_u64().unwrap();
    // The same disk stands for the last replica, whose port is in use at its first start.
    network.stop_replica(0).await;
    edit_database(&network, APPEND_UNTAGGED_ENTRY).await;
    fs::remove_file(network.get_path("replica-0/audit-seals")).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = ControllerConfig { listen: listener.local_addr().unwrap(), ..network.config.clone() };
    assert!(Server::bind(config, network.get_state_directory("replica-0"), Metrics::default()).await.is_err());
    // The failed start has sealed the log, so the next one must accept no later entry.
    edit_database(&network, APPEND_UNTAGGED_ENTRY).await;
    network.start_replica(0).await;
    assert_edited(&network).await;
    edit_database(
        &network,
        "DELETE FROM audit_log WHERE sequence >= (SELECT MAX(sequence) FROM audit_log WHERE tag = 0)",
    )
    .await;
    assert_eq!(network.query_admin("audit --verify").await["untagged_count"], untagged_count + 1);
}

#[tokio::test]
async fn sealing_that_fails_at_the_start_is_repeated() {
    let mut network = start_untagged_network().await;
    restart_replica(&mut network, &["audit-seals"]).await;
    network.stop_replica(0).await;
    let path = network.get_path("replica-0/audit-seals");
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    network.start_replica(0).await;
    fs::remove_dir(&path).unwrap();
    wait_until("the log verifies", async || network.run_admin("audit --verify").await.is_ok()).await;
}

#[tokio::test]
async fn restoration_onto_a_new_disk_seals_no_edit_from_after_the_upgrade() {
    const EDIT: &str = "UPDATE audit_log SET actor = 'ada' WHERE sequence = 1";
    const DELETE_LAST: &str =
        "DELETE FROM audit_log WHERE sequence = (SELECT MAX(sequence) FROM audit_log WHERE tag = 0)";
    // Without its last entry, the backup of 0.1.0 is an older one.
    for (backup, edits, is_authentic) in [
        ("backup", &[][..], true),
        ("backup", &[DELETE_LAST], true),
        ("backup", &[EDIT], false),
        ("backup", &[EDIT, DELETE_LAST], false),
        ("upgraded", &[], true),
        ("upgraded", &[EDIT], false),
        ("upgraded", &[EDIT, DELETE_LAST], false),
    ] {
        let mut network = start_upgraded_network().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @upgraded").await.unwrap();
        for statement in edits.iter().chain(&["DELETE FROM audit_seals"]) {
            execute_sqlite(&network.get_path(backup), statement).await;
        }
        restore_and_recover(&mut network, &mut relay, Some(backup)).await;
        let result = network.run_admin("audit --verify").await;
        let is_reported = result.as_ref().is_err_and(|error| error.contains("the audit log has been edited"));
        assert_eq!((result.is_ok(), is_reported), (is_authentic, !is_authentic), "{backup}, {edits:?}: {result:?}");
    }
}

#[tokio::test]
async fn backup_that_ends_between_two_checkpoints_verifies_unless_it_is_edited() {
    for (edit, is_authentic) in
        [("SELECT 1", true), ("UPDATE audit_log SET actor = 'ada' WHERE sequence = 2000", false)]
    {
        assert_eq!(restore_long_log(edit).await.run_admin("audit --verify").await.is_ok(), is_authentic, "{edit}");
    }
}

/// Upgrades a log of 3,000 entries, and restores its first 2,002 onto a new disk after the statement `edit`.
pub async fn restore_long_log(edit: &'static str) -> Network {
    let mut network = start_untagged_network().await;
    let append_entries = "WITH RECURSIVE numbers (number) AS (SELECT MAX(sequence) + 1 FROM audit_log UNION ALL \
                          SELECT number + 1 FROM numbers WHERE number < 3000) \
                          INSERT INTO audit_log SELECT number, 1, 'bo', 'enroll', 'bo', '', 0 FROM numbers";
    edit_database(&network, append_entries).await;
    network.run_admin("backup @older").await.unwrap();
    restart_replica(&mut network, &["audit-seals"]).await;
    network.run_admin("audit --verify").await.unwrap();
    let mut relay = network.add_node("relay-0").await;
    for statement in ["DELETE FROM audit_log WHERE sequence > 2002", edit] {
        execute_sqlite(&network.get_path("older"), statement).await;
    }
    restore_and_recover(&mut network, &mut relay, Some("older")).await;
    network
}

#[tokio::test]
async fn old_backup_verifies_on_a_disk_that_was_replaced_before_its_restoration() {
    let mut network = restore_long_log("SELECT 1").await;
    restart_replica(&mut network, &["audit-seals", "published-directory"]).await;
    network.run_admin("skip-catch-up").await.unwrap();
    // This disk has relied on the database's seals, which a backup from before the upgrade lacks.
    edit_database(&network, "DELETE FROM audit_seals").await;
    network.run_admin("audit --verify").await.unwrap();
    edit_database(&network, "UPDATE audit_log SET actor = 'ada' WHERE sequence = 2000").await;
    assert_edited(&network).await;
}
