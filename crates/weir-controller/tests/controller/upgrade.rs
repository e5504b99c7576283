//! Rows and directory entries as earlier releases left them.

use serde_json::json;

use crate::{
    audit::edit_database,
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::*,
};

#[tokio::test]
async fn groups_beside_a_revocation_are_no_credential() {
    for is_restored in [false, true] {
        let mut network = Network::start().await;
        let (mut relay, _) = (network.add_node("relay-0").await, network.add_node("ada --group ops").await);
        network.invite("ada --re-enroll --group field").await;
        // The entry becomes a revocation with the group `ops`, as after an earlier release's `set-groups`.
        edit_database(&network, "UPDATE enrollments SET generation = generation - 1 WHERE name = 'ada'").await;
        if is_restored {
            network.run_admin("backup @backup").await.unwrap();
            restore_and_recover(&mut network, &mut relay, Some("backup")).await;
        } else {
            edit_database(&network, "UPDATE invitations SET expires_at = 2").await;
        }
        let identities = network.query_admin("list").await;
        assert_eq!([&identities[0]["name"], &identities[0]["groups"]], [&json!("ada"), &json!(["field"])]);
        assert_eq!(sync_rows(&network, "ada,field", "--yes").await.unwrap()["tokens"][0]["groups"], json!(["field"]));
    }
}

#[tokio::test]
async fn lost_enrollment_with_a_newer_token_stays_a_credential() {
    for is_merged_first in [false, true] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @backup").await.unwrap();
        let ada = network.add_node("ada --group ops").await;
        restore_and_fork(&mut network, &mut relay, Some("backup")).await;
        if is_merged_first {
            relay.synchronize_directory().await;
        }
        network.invite("ada --re-enroll --group ops").await;
        relay.synchronize_directory().await;
        network.run_admin("set-groups ada field").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!((relay.admit_node(&ada), relay.is_authorized(&ada, "ssh")), (Ok(()), false));
    }
}

#[tokio::test]
async fn rows_from_before_the_addition_of_a_node_do_not_block_its_invitation() {
    let network = Network::start().await;
    network.add_node("york-0").await;
    edit_database(&network, "CREATE TABLE former_rows AS SELECT * FROM enrollments WHERE name = 'york-0'").await;
    network.apply_topology(&TOPOLOGY.replace("york-0", "york-1")).await.unwrap();
    network.apply_topology(TOPOLOGY).await.unwrap();
    edit_database(&network, "INSERT INTO enrollments SELECT * FROM former_rows").await;
    network.add_node("york-0").await;
    network.run_admin("revoke york-0").await.unwrap();
    assert!(network.run_admin("invite york-0").await.unwrap_err().contains("--re-enroll"));
}
