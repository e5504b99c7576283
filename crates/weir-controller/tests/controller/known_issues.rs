//! Open bugs. Each test asserts the right behavior, and is expected to fail.

use crate::audit::{edit_database, restart_replica, start_untagged_network};

#[tokio::test]
#[should_panic(expected = "the edited log verifies")]
async fn edit_of_an_untagged_audit_log_before_its_sealing_is_detected() {
    let mut network = start_untagged_network().await;
    edit_database(&network, "UPDATE audit_log SET actor = 'ada' WHERE sequence = 1").await;
    restart_replica(&mut network, &["audit-seals"]).await;
    assert!(network.run_admin("audit --verify").await.is_err(), "the edited log verifies");
}
