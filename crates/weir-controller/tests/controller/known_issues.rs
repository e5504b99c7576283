//! Open bugs. Each test asserts the right behavior, and is expected to fail.

use crate::{
    audit::{edit_database, restart_replica, start_untagged_network},
    merge::restore_and_recover,
    staff::sync_rows,
    support::*,
};

/// No node holds a directory with the enrollment, as with those of earlier releases.
#[tokio::test]
#[should_panic(expected = "the leaver is still admitted")]
async fn sync_after_a_restoration_revokes_a_leaver_whose_enrollment_is_unpublished() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("backup @backup").await.unwrap();
    let leaver = network.add_node("leaver --group ops").await;
    network.restore_disk(Some("backup")).await;
    relay.synchronize_directory().await;
    sync_rows(&network, "ada,field", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    assert!(relay.admit_node(&leaver).is_err(), "the leaver is still admitted");
}

#[tokio::test]
#[should_panic(expected = "the edited log verifies")]
async fn edit_of_an_untagged_audit_log_before_its_sealing_is_detected() {
    let mut network = start_untagged_network().await;
    edit_database(&network, "UPDATE audit_log SET actor = 'ada' WHERE sequence = 1").await;
    restart_replica(&mut network, &["audit-seals"]).await;
    assert!(network.run_admin("audit --verify").await.is_err(), "the edited log verifies");
}

#[tokio::test]
#[should_panic(expected = "the reinstated name gets no token")]
async fn sync_invites_a_name_that_an_earlier_release_reinstated_and_regrouped_after_the_backup() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("backup @backup").await.unwrap();
    // These rows and this entry equal those of an earlier release's `revoke`, `invite --re-enroll` and `set-groups`.
    network.add_node("ada --group field").await;
    network.invite("ada --re-enroll").await;
    edit_database(&network, "UPDATE enrollments SET generation = generation - 1 WHERE name = 'ada'").await;
    restore_and_recover(&mut network, &mut relay, Some("backup")).await;
    let reply = sync_rows(&network, "ada,field", "--yes").await.unwrap();
    assert_eq!(reply["tokens"][0]["name"], "ada", "the reinstated name gets no token");
}
