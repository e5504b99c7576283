//! Open bugs. Each test asserts the right behavior, and is expected to fail.

use crate::{
    audit::start_upgraded_network,
    support::{postgresql::PostgreSql, *},
};

#[tokio::test]
#[should_panic(expected = "the edited log verifies")]
async fn edit_of_an_untagged_audit_log_before_its_sealing_is_detected() {
    let network = start_upgraded_network("0.1.0", "UPDATE audit_log SET actor = 'ada' WHERE sequence = 1").await;
    assert!(network.run_admin("audit --verify").await.is_err(), "the edited log verifies");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the URL is malformed")]
async fn database_password_may_hold_the_characters_that_libpq_accepts() {
    let database = PostgreSql::start(reserve_address());
    Network::start_with(1, |config| config.database = Some(database.get_url().replace('@', ":Secret#1@"))).await;
}
