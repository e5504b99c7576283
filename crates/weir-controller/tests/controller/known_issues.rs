//! Open bugs. Each test asserts the right behavior, and is expected to fail.

use std::{fs, time::Duration};

use weir_directory::Authority;

use crate::{
    audit::{edit_database, restart_replica, restore_long_log, start_untagged_network},
    cutoff::start_with_lost_enrollments,
    merge::restore_and_recover,
    staff::sync_rows,
    support::{postgresql::PostgreSql, *},
};

#[tokio::test]
#[should_panic(expected = "the edited log verifies")]
async fn edit_of_an_untagged_audit_log_before_its_sealing_is_detected() {
    let mut network = start_untagged_network().await;
    edit_database(&network, "UPDATE audit_log SET actor = 'ada' WHERE sequence = 1").await;
    restart_replica(&mut network, &["audit-seals"]).await;
    assert!(network.run_admin("audit --verify").await.is_err(), "the edited log verifies");
}

#[tokio::test]
#[should_panic(expected = "the edited log verifies")]
async fn edit_of_an_old_backup_after_its_last_checkpoint_is_detected() {
    let network = restore_long_log("UPDATE audit_log SET actor = 'ada' WHERE sequence = 2002").await;
    assert!(network.run_admin("audit --verify").await.is_err(), "the edited log verifies");
}

#[tokio::test]
#[should_panic(expected = "the controller answers without a report")]
async fn disk_image_that_lists_no_relay_waits_for_a_report() {
    let mut network = Network::start().await;
    let path = network.get_path("replica-0/published-directory");
    wait_until("the replica has served", async || path.exists()).await;
    let directory_copy = fs::read(&path).unwrap();
    network.run_admin("backup @backup").await.unwrap();
    network.add_node("relay-0").await;
    network.restore_disk(Some("backup")).await;
    network.stop_replica(0).await;
    fs::write(path, directory_copy).unwrap();
    network.start_replica(0).await;
    assert!(network.run_admin("list").await.is_err(), "the controller answers without a report");
}

#[tokio::test]
#[should_panic(expected = "more enrollments are revoked than the limit")]
async fn lost_enrollments_without_a_session_count_against_the_revocation_limit() {
    let (network, mut relay, laptops) = start_with_lost_enrollments(["bo", "cy"]).await;
    let _ = sync_rows(&network, "ada,field", "--yes --max-revocations 1").await;
    relay.synchronize_directory().await;
    assert!(laptops.iter().any(|it| relay.admit_node(it).is_ok()), "more enrollments are revoked than the limit");
}

#[tokio::test]
#[should_panic(expected = "the retired key has changed the directory")]
async fn directory_that_a_key_signs_after_its_retirement_is_not_merged() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let key_file = network.get_state_directory("replica-0").load_file::<([u8; 32], Authority)>("network-key");
    network.run_admin("backup @backup").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("backup")).await;
    network.run_admin("rotate-key").await.unwrap();
    relay.renew_identity().await.unwrap();
    network.run_admin("retire-keys --force").await.unwrap();

    let (mut contents, now) = (relay.directory.contents().clone(), weir_enrollment::get_unix_seconds());
    contents.regions.insert("forged".parse().unwrap(), ());
    let version = network.get_version().await + 1;
    relay.directory = key_file.unwrap().unwrap().1.sign_directory(contents, version, now, now + 3600);
    let _ = relay.poll_directory(Duration::ZERO).await;
    let topology = network.run_admin("topology").await.unwrap();
    assert!(!topology.contains("forged"), "the retired key has changed the directory");
}

#[tokio::test]
#[should_panic(expected = "a technician's name gets an admin credential")]
async fn offline_admin_gets_no_invited_name_without_the_database() {
    let network = Network::start().await;
    network.invite("bo").await;
    let mut context = network.create_admin_context();
    context.controller.database = Some(format!("sqlite://{}", network.get_path("absent.db").display()));
    let result = network.run_admin_as(&context, "add-admin bo --offline --output @new").await;
    assert!(result.is_err(), "a technician's name gets an admin credential");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the URL is malformed")]
async fn database_password_may_hold_the_characters_that_libpq_accepts() {
    let database = PostgreSql::start(reserve_address());
    Network::start_with(1, |config| config.database = Some(database.get_url().replace('@', ":Secret#1@"))).await;
}
