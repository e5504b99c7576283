//! Open bugs. Each test asserts the right behavior, and is expected to fail.

use weir_directory::access::AccessBatch;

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

#[tokio::test]
#[should_panic(expected = "neither a row nor a gap")]
async fn stream_whose_opening_is_lost_shows_in_a_later_period() {
    let network = Network::start().await;
    let (connector, now) = (network.add_node("york-0").await, weir_enrollment::get_unix_seconds() * 1000);
    // Entry 0 is the opening of a stream that is still open.
    for complete_until in [now - 30_000, now] {
        let batch =
            AccessBatch { process: (now - 60_000) * 1000, first_sequence: 1, complete_until, ..Default::default() };
        weir_enrollment::send_access_batch(&create_dialer(), &connector.identity, None, &batch).await.unwrap();
    }
    assert!(!network.query_admin("access --since 10s").await.as_array().unwrap().is_empty(), "neither a row nor a gap");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the URL is malformed")]
async fn database_password_may_hold_the_characters_that_libpq_accepts() {
    let database = PostgreSql::start(reserve_address());
    Network::start_with(1, |config| config.database = Some(database.get_url().replace('@', ":Secret#1@"))).await;
}
