use std::{fs, time::Duration};

use serde_json::json;
use weir_directory::{AdmissionError, Directory, DirectoryError, Scope};
use weir_enrollment::api::Refusal;

use crate::{
    merge::{copy_disk, restore_and_recover},
    staff::sync_rows,
    support::*,
    upgrade::enroll_unpublished,
};

#[tokio::test]
async fn restored_controller_answers_only_after_it_has_the_newest_directory() {
    for backup in [Some("backup.db"), None] {
        let mut network = Network::start_with(1, |config| config.catch_up_period = Duration::from_secs(1)).await;
        let (mut stale_relay, mut relay) = (network.add_node("relay-0").await, network.add_node("relay-1").await);
        let (mut ada, old_token) = (network.add_node("ada --group ops").await, network.invite("bo").await);
        let mut second_admin = network.create_admin_context();
        second_admin.admin.credential = Some(network.get_path("grace"));
        network.run_admin("add-admin grace --output @grace").await.unwrap();
        network.run_admin("backup @backup.db").await.unwrap();

        let mut cy = network.add_node("cy --group ops").await;
        network.run_admin("set-groups cy field").await.unwrap();
        stale_relay.synchronize_directory().await;
        network.run_admin("revoke ada bo grace").await.unwrap();
        relay.synchronize_directory().await;
        network.restore_disk(backup).await;

        assert!(matches!(get_refusal(ada.renew_identity().await), Refusal::CatchingUp { reported_count: 0, .. }));
        assert!(network.run_admin("invite di").await.unwrap_err().contains("catching up"));
        let version = relay.directory.version();
        tokio::join!(relay.synchronize_directory(), stale_relay.synchronize_directory());
        stale_relay.synchronize_directory().await;
        assert_eq!((network.get_version().await, stale_relay.directory.version()), (version, version));

        assert_eq!(get_refusal(ada.renew_identity().await), AdmissionError::Revoked.into());
        assert_eq!(get_refusal(network.enroll(&old_token, "bo").await), Refusal::InvalidToken);
        assert!(network.run_admin_as(&second_admin, "list").await.unwrap_err().contains("revoked"));
        cy.renew_identity().await.unwrap();
        assert_eq!(cy.identity.credential().groups, [*relay.directory.contents().groups.get("field").unwrap()]);
        assert_eq!(network.apply_topology(TOPOLOGY).await.unwrap(), "No changes.\n");
        network.run_admin("revoke cy").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!([relay.admit_node(&ada), relay.admit_node(&cy)], [Err(AdmissionError::Revoked); 2]);
    }
}

#[tokio::test]
async fn token_used_after_the_backup_cannot_be_used_again() {
    let mut network = Network::start().await;
    let token = network.invite("ada").await;
    network.run_admin("backup @backup.db").await.unwrap();
    let mut ada = network.enroll(&token, "ada").await.unwrap();
    network.restore_disk(Some("backup.db")).await;
    network.run_admin("skip-catch-up").await.unwrap();

    assert_eq!(get_refusal(network.enroll(&token, "other").await), Refusal::TokenExpired);
    assert!(matches!(get_refusal(ada.renew_identity().await), Refusal::CatchingUp { .. }), "no relay has reported");
    network.add_node("relay-0").await;
    ada.renew_identity().await.unwrap();
    assert_eq!(network.get_state("ada").await, "enrolled");
}

#[tokio::test]
async fn list_claims_nothing_about_enrollments_that_a_restoration_may_have_lost() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let token = network.invite("ada").await;
    network.add_node("bo --group field").await;
    network.run_admin("backup @backup.db").await.unwrap();
    network.enroll(&token, "ada").await.unwrap();
    network.add_node("bo --re-enroll --group ops").await;
    relay.synchronize_directory().await;
    network.restore_disk(Some("backup.db")).await;
    relay.synchronize_directory().await;

    assert_eq!([network.get_state("ada").await, network.get_state("bo").await], ["unknown"; 2]);
    network.run_admin("revoke bo").await.unwrap();
    assert_eq!(network.query_admin("invite bo --re-enroll").await["tokens"][0]["groups"], json!(["ops"]));
}

#[tokio::test]
async fn enrollment_revokes_a_credential_that_a_restoration_lost() {
    // A copy of the stopped controller's files is a restoration that nothing reveals.
    for (is_backup, options) in [(true, ""), (true, " --re-enroll"), (false, " --re-enroll")] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        if is_backup {
            network.run_admin("backup @backup.db").await.unwrap();
        } else {
            network.stop_replica(0).await;
            fs::copy(network.get_path("replica-0/controller.db"), network.get_path("backup.db")).unwrap();
            network.start_replica(0).await;
            relay.synchronize_directory().await;
        }
        let old = network.add_node("bo --group field").await;
        network.restore_disk(Some("backup.db")).await;
        relay.synchronize_directory().await;

        let new = network.enroll(&network.invite(&format!("bo --group field{options}")).await, "new").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!([relay.admit_node(&old), relay.admit_node(&new)], [Err(AdmissionError::Revoked), Ok(())]);
    }
}

#[tokio::test]
async fn late_reports_are_merged_with_what_was_signed_meanwhile() {
    let mut network = Network::start().await;
    let (mut first_late, mut second_late) = (network.add_node("relay-0").await, network.add_node("relay-1").await);
    let (mut ada, bo) = (network.add_node("ada").await, network.add_node("bo").await);
    let (cy, mut connector) = (network.add_node("cy --group field").await, network.add_node("york-0").await);
    network.run_admin("backup @backup.db").await.unwrap();
    network.run_admin("revoke ada").await.unwrap();
    network.apply_topology(&TOPOLOGY.replace("port = 443", "port = 8443")).await.unwrap();
    first_late.synchronize_directory().await;
    network.apply_topology(&TOPOLOGY.replace("groups = [\"field\"]", "groups = []")).await.unwrap();
    second_late.synchronize_directory().await;

    network.restore_disk(Some("backup.db")).await;
    network.run_admin("skip-catch-up").await.unwrap();
    ada.renew_identity().await.expect("no node has reported the revocation yet");
    network.run_admin("revoke bo").await.unwrap();
    connector.synchronize_directory().await;
    assert!(connector.directory.version() > second_late.directory.version(), "versions are not reused");
    let fork = connector.directory.create_update(0, Scope::Full);
    let result = Directory::apply_update(Some(&first_late.directory), &first_late.identity.chain, Scope::Full, fork);
    assert_eq!(result.unwrap_err(), DirectoryError::DroppedRevocation);

    first_late.synchronize_directory().await;
    second_late.synchronize_directory().await;
    for node in [&mut first_late, &mut second_late, &mut connector] {
        node.synchronize_directory().await;
        assert_eq!([node.admit_node(&ada), node.admit_node(&bo)], [Err(AdmissionError::Revoked); 2]);
        assert!(!node.is_authorized(&cy, "tickets"), "the last lost policy change is recovered");
    }
    assert_eq!(get_refusal(ada.renew_identity().await), AdmissionError::Revoked.into());
}

#[tokio::test]
async fn replica_recovers_revocations_that_no_relay_has_from_its_own_copy() {
    let mut network = Network::start().await;
    let mut ada = network.add_node("ada").await;
    network.run_admin("backup @backup.db").await.unwrap();
    network.run_admin("revoke ada").await.unwrap();
    let (version, state_directory) = (network.get_version().await, network.get_state_directory("replica-0"));
    let load_copy = || state_directory.load_file::<weir_directory::Update>("published-directory").unwrap();
    wait_until("the copy is saved", async || load_copy().is_some_and(|copy| copy.head.version == version)).await;
    network.stop_replica(0).await;
    fs::copy(network.get_path("backup.db"), network.get_path("replica-0/controller.db")).unwrap();
    network.start_replica(0).await;

    assert_eq!(network.get_state("ada").await, "revoked");
    assert_eq!(get_refusal(ada.renew_identity().await), AdmissionError::Revoked.into());
}

#[tokio::test]
async fn old_database_does_not_undo_a_key_retirement() {
    let mut network = Network::start().await;
    let (mut relay, mut ada) = (network.add_node("relay-0").await, network.add_node("ada").await);
    network.run_admin("backup @backup.db").await.unwrap();
    let mut unrecorded = enroll_unpublished(&network, "bo").await;
    network.run_admin("rotate-key").await.unwrap();
    network.run_admin("retire-keys --force").await.unwrap();
    relay.synchronize_directory().await;
    network.restore_disk(Some("backup.db")).await;
    relay.synchronize_directory().await;

    assert_eq!(get_refusal(unrecorded.renew_identity().await), AdmissionError::RetiredKey.into());
    ada.renew_identity().await.unwrap();
    assert_eq!((ada.identity.signed_credential.key_index, relay.admit_node(&ada)), (1, Ok(())));
}

#[tokio::test]
async fn revocation_just_after_a_start_is_confirmed_only_once_a_relay_holds_it() {
    let mut network = Network::start().await;
    let (mut relay, ada) = (network.add_node("relay-0").await, network.add_node("ada").await);
    network.stop_replica(0).await;
    network.start_replica(0).await;
    // The refused poll ends the catch-up, and the relay waits before it polls again.
    if relay.poll_directory(Duration::ZERO).await.is_ok() {
        relay.poll_directory(Duration::from_millis(1)).await.unwrap();
    }
    let follow_controller = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        loop {
            relay.poll_directory(Duration::from_secs(1)).await.unwrap();
        }
    };
    tokio::select! {
        result = network.run_admin("revoke ada") => result.unwrap(),
        never = follow_controller => never,
    };
    assert_eq!(relay.admit_node(&ada), Err(AdmissionError::Revoked));
}

#[tokio::test]
async fn admin_who_was_revoked_after_the_backup_cannot_skip_the_catch_up() {
    let mut network = Network::start().await;
    network.add_node("relay-0").await;
    let mut context = network.create_admin_context();
    (context.admin.credential, context.state_directory) =
        (Some(network.get_path("grace")), network.get_state_directory("laptop"));
    for command in ["add-admin grace --output @grace", "backup @backup.db", "revoke grace"] {
        network.run_admin(command).await.unwrap();
    }
    network.restore_disk(Some("backup.db")).await;
    assert!(network.run_admin_as(&context, "skip-catch-up").await.unwrap_err().contains("network-key"));
    assert_eq!(network.query_admin("status").await["state"], "catching-up");
}

#[tokio::test]
async fn admins_who_were_added_after_the_backup_are_listed_and_are_no_leavers() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let commands = [
        "add-admin bo --output @lost",
        "backup @backup.db",
        "revoke bo",
        "add-admin bo --output @bo",
        "add-admin cy --output @cy",
    ];
    for command in commands {
        network.run_admin(command).await.unwrap();
    }
    restore_and_recover(&mut network, &mut relay, Some("backup.db")).await;
    sync_rows(&network, "ada,field", "--yes").await.unwrap();

    assert_eq!([network.get_state("bo").await, network.get_state("cy").await], ["unknown"; 2]);
    assert!(network.run_admin("invite cy").await.unwrap_err().contains("name of an admin"));
    let mut context = network.create_admin_context();
    context.admin.credential = Some(network.get_path("cy"));
    network.run_admin_as(&context, "revoke bo").await.unwrap();
    assert_eq!([network.get_state("bo").await, network.get_state("cy").await], ["revoked", "enrolled"]);
}

#[tokio::test]
async fn add_admin_takes_no_name_that_only_the_directory_knows() {
    let mut network = Network::start().await;
    let (mut relay, _) = (network.add_node("relay-0").await, network.add_node("ada").await);
    network.run_admin("add-admin bo --output @bo").await.unwrap();
    restore_and_recover(&mut network, &mut relay, None).await;
    for name in ["ada", "bo"] {
        let error = network.run_admin(&format!("add-admin {name} --output @new")).await.unwrap_err();
        assert!(error.contains("in use"), "{error}");
    }
}

#[tokio::test]
async fn database_with_another_rotation_does_not_overwrite_the_key_file() {
    let mut network = Network::start().await;
    let key_path = network.get_path("replica-0/network-key");
    let first_file = fs::read(&key_path).unwrap();
    network.run_admin("backup @backup.db").await.unwrap();
    fs::copy(network.get_path("admin"), network.get_path("first-admin")).unwrap();
    network.run_admin("rotate-key").await.unwrap();
    let rotated_file = fs::read(&key_path).unwrap();

    // A replica that has missed the rotation serves the backup, and rotates too.
    fs::write(&key_path, first_file).unwrap();
    fs::copy(network.get_path("first-admin"), network.get_path("admin")).unwrap();
    network.restore_disk(Some("backup.db")).await;
    network.run_admin("skip-catch-up").await.unwrap();
    network.run_admin("rotate-key").await.unwrap();
    network.stop_replica(0).await;

    fs::write(&key_path, &rotated_file).unwrap();
    let result =
        weir_controller::Controller::open(network.config.clone(), network.get_state_directory("replica-0")).await;
    assert!(fs::read(&key_path).unwrap() == rotated_file, "the key of the first rotation is lost");
    assert!(result.err().unwrap().to_string().contains("different rotations"));
}

#[tokio::test]
async fn retirement_that_only_the_key_file_has_reaches_the_nodes() {
    let mut network = Network::start().await;
    let (mut relay, ada) = (network.add_node("relay-0").await, network.add_node("ada").await);
    network.run_admin("rotate-key").await.unwrap();
    relay.renew_identity().await.unwrap();
    copy_disk(&mut network, &mut relay).await;
    network.run_admin("retire-keys --force").await.unwrap();
    network.restore_disk(Some("disk.db")).await;
    wait_until("the relay refuses the retired key", async || {
        relay.synchronize_directory().await;
        relay.admit_node(&ada) == Err(AdmissionError::RetiredKey)
    })
    .await;
}

#[tokio::test]
async fn backup_that_lists_no_relay_waits_for_a_report() {
    let mut network = Network::start().await;
    network.add_node("ada").await;
    network.run_admin("backup @backup").await.unwrap();
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("revoke ada").await.unwrap();
    relay.synchronize_directory().await;
    network.restore_disk(Some("backup")).await;
    for _ in 0..2 {
        assert!(network.run_admin("list").await.unwrap_err().contains("skip-catch-up"));
        network.stop_replica(0).await;
        network.start_replica(0).await;
    }
    relay.synchronize_directory().await;
    assert_eq!(network.get_state("ada").await, "revoked");
}

#[tokio::test]
async fn skip_catch_up_names_an_outdated_or_damaged_key_file() {
    let mut network = Network::start().await;
    network.add_node("relay-0").await;
    let old_key_file = fs::read(network.get_path("replica-0/network-key")).unwrap();
    network.run_admin("rotate-key").await.unwrap();
    network.stop_replica(0).await;
    network.start_replica(0).await;

    let (mut context, path) = (network.create_admin_context(), network.get_path("copy/network-key"));
    context.state_directory = network.get_state_directory("copy");
    for contents in [&old_key_file[..], b"damaged"] {
        weir_directory::write_private_file(&path, contents).unwrap();
        let error = network.run_admin_as(&context, "skip-catch-up").await.unwrap_err();
        assert!(error.contains(path.to_str().unwrap()), "{error}");
        assert_eq!(error.contains("needs signing key 1"), contents == old_key_file, "{error}");
    }
    fs::copy(network.get_path("replica-0/network-key"), path).unwrap();
    network.run_admin_as(&context, "skip-catch-up").await.unwrap();
}
