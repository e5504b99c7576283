//! `audit --verify` after edits of the database, including those of entries that version 0.1.0 wrote without a tag.

use std::fs;

use crate::{merge::restore_and_recover, support::*};

const EDIT_FIRST_ENTRY: &str = "UPDATE audit_log SET actor = 'ada', tag = 0 WHERE sequence = 1";

pub async fn edit_database(network: &Network, statements: &'static str) {
    execute_sqlite(&network.get_path("replica-0/controller.db"), statements).await;
}

/// Returns the network of `release` after its upgrade. `edit` runs before that.
pub async fn start_upgraded_network(release: &str, edit: &'static str) -> Network {
    let mut network = Network::extract_fixture(release, edit).await;
    network.start_without_relays().await;
    network
}

async fn assert_edited(network: &Network) {
    let error = network.run_admin("audit --verify").await.unwrap_err();
    assert!(error.contains("the audit log has been edited"), "{error}");
}

#[tokio::test]
async fn no_edit_of_the_table_is_hidden_by_a_restart_or_a_new_disk() {
    for edit in [
        EDIT_FIRST_ENTRY,
        "UPDATE audit_log SET actor = 'ada', tag = 0; UPDATE network SET upgraded_at = 0",
        "DELETE FROM audit_log WHERE sequence = 2",
        "INSERT INTO audit_log VALUES (0, 1, 'ada', 'revoke', 'bo', '', 12345)",
        "INSERT INTO audit_log VALUES (-1, 1, 'ada', 'revoke', 'bo', '', 0)",
        "INSERT INTO audit_log SELECT MAX(sequence) + 1, 1, 'bo', 'enroll', 'bo', '', 0 FROM audit_log",
    ] {
        for mut network in <[Network; 2]>::from(tokio::join!(Network::start(), start_upgraded_network("0.1.0", ""))) {
            network.run_admin("audit --verify").await.unwrap();
            edit_database(&network, edit).await;
            assert_edited(&network).await;
            network.run_admin("backup @edited").await.unwrap();
            network.restore_disk(Some("edited")).await;
            network.run_admin("skip-catch-up").await.unwrap();
            assert_edited(&network).await;
        }
    }
}

#[tokio::test]
async fn removed_newest_entries_return_from_the_log() {
    let network = Network::start().await;
    network.run_admin("revoke --force ada").await.unwrap();
    let entries = network.query_admin("audit").await;
    edit_database(&network, "DELETE FROM audit_log WHERE sequence > 3").await;
    assert_eq!(network.query_admin("audit").await, entries);
}

#[tokio::test]
async fn restoration_loses_no_entry() {
    for backup in [Some("backup"), None] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @backup").await.unwrap();
        network.add_node("ada").await;
        let entries = network.query_admin("audit").await;
        restore_and_recover(&mut network, &mut relay, backup).await;
        assert!(network.query_admin("audit").await.as_array().unwrap().starts_with(entries.as_array().unwrap()));
        network.run_admin("audit --verify").await.unwrap();
    }
}

#[tokio::test]
async fn edit_from_before_the_upgrade_is_found_by_the_earlier_tags_and_seals() {
    for edit in [EDIT_FIRST_ENTRY, "UPDATE audit_log SET actor = 'ada', tag = 0 WHERE tag <> 0"] {
        for removed_file in ["absent", "audit-seals"] {
            let mut network = Network::extract_fixture("de75b2e", edit).await;
            let _ = fs::remove_file(network.get_path("replica-0").join(removed_file));
            network.start_without_relays().await;
            assert_edited(&network).await;
        }
    }
}

#[tokio::test]
async fn edit_of_an_untagged_entry_is_found_by_the_checkpoints_without_any_seals() {
    const EDIT: &str = "DELETE FROM audit_seals; UPDATE audit_log SET actor = 'ada' WHERE sequence = 2";
    for edit in ["DELETE FROM audit_seals", EDIT] {
        let mut network = Network::extract_fixture("de75b2e", edit).await;
        fs::remove_file(network.get_path("replica-0/audit-seals")).unwrap();
        network.start_without_relays().await;
        assert_eq!(network.run_admin("audit --verify").await.is_err(), edit == EDIT);
    }
}

#[tokio::test]
async fn edited_block_is_reported_and_stops_the_next_start() {
    let mut network = Network::start().await;
    edit_database(
        &network,
        "UPDATE log_blocks SET block = (SELECT block FROM log_blocks WHERE sequence = 1) WHERE sequence = 2",
    )
    .await;
    let error = network.run_admin("audit --verify").await.unwrap_err();
    assert!(error.contains("block 2 of the log"), "{error}");
    network.stop_replica(0).await;
    let result =
        weir_controller::Controller::open(network.config.clone(), network.get_state_directory("replica-0")).await;
    assert!(result.err().unwrap().to_string().contains("block 2 of the log"));
}

#[tokio::test]
async fn edited_block_is_reported_while_the_table_lacks_its_entries() {
    let network = Network::start().await;
    let statements = "UPDATE log_blocks SET block = (SELECT block FROM log_blocks WHERE sequence = 1) WHERE sequence = 2; \
                      DELETE FROM audit_log";
    edit_database(&network, statements).await;
    let error = network.run_admin("audit --verify").await.unwrap_err();
    assert!(error.contains("block 2 of the log"), "{error}");
}
