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

/// See `journal/bugs/interface-53.md`.
#[tokio::test]
#[should_panic(expected = "the command accepts a technician's name")]
async fn offline_admin_gets_no_technicians_name_from_the_key_alone() {
    let mut network = Network::start().await;
    network.invite("bo").await;
    network.stop_replica(0).await;
    for name in ["controller.db", "control-log"] {
        let _ = std::fs::remove_file(network.get_path(&format!("replica-0/{name}")));
    }
    let result = network.run_admin("add-admin bo --offline --output @new").await;
    assert!(result.is_err(), "the command accepts a technician's name");
}

/// See `journal/bugs/directory-leak.md`.
#[tokio::test]
#[should_panic(expected = "the laptop holds a service of another group")]
async fn laptop_holds_only_the_services_of_its_groups() {
    let network = Network::start().await;
    let ada = network.add_node("ada --group field").await;
    assert!(ada.directory.contents().services.get("ssh").is_none(), "the laptop holds a service of another group");
}

/// See `journal/bugs/lost-device-groups.md`.
#[tokio::test]
#[should_panic(expected = "the lost device is admitted")]
async fn revocation_ends_a_lost_device_beside_a_recorded_one() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.add_node("bo --group ops").await;
    let token = network.invite("bo --device tablet").await;
    relay.synchronize_directory().await;
    network.copy_database("backup.db").await;
    relay.synchronize_directory().await;
    let tablet = network.enroll(&token, "tablet").await.unwrap();
    network.restore_disk(Some("backup.db")).await;
    relay.synchronize_directory().await;
    network.run_admin("revoke bo --device tablet").await.unwrap();
    relay.synchronize_directory().await;
    assert!(relay.admit_node(&tablet).is_err(), "the lost device is admitted");
}
