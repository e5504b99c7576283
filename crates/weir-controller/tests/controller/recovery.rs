use std::{fs, time::Duration};

use serde_json::json;
use weir_directory::{AdmissionError, Credential, Directory, DirectoryError, Identity, Scope};
use weir_enrollment::api::Refusal;

use crate::{
    merge::{copy_disk, restore_and_recover},
    staff::sync_rows,
    support::*,
};

/// Signs a credential like that of `model` for `bo`, who has not enrolled.
fn create_unrecorded_identity(network: &Network, model: &Node) -> Node {
    let credential = Credential { name: "bo".parse().unwrap(), ..model.identity.credential().clone() };
    let (signed_credential, state_directory) =
        (load_authority(network).sign_credential(credential), network.get_state_directory("bo"));
    state_directory.save_identity(&Identity { signed_credential, ..model.identity.clone() }).unwrap();
    state_directory.save_directory(&model.directory).unwrap();
    Node::load(state_directory)
}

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
    assert_eq!(get_refusal(ada.renew_identity().await), Refusal::EnrollmentLost);
    let report = network.run_admin("recover").await.unwrap();
    assert!(report.contains("not restored  unused tokens, which are void: 1"), "{report}");
}

#[tokio::test]
async fn enrollments_after_the_backup_are_restored() {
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

    assert_eq!([network.get_state("ada").await, network.get_state("bo").await], ["enrolled"; 2]);
    network.run_admin("revoke bo").await.unwrap();
    assert_eq!(network.query_admin("invite bo --re-enroll").await["tokens"][0]["groups"], json!(["ops"]));
}

#[tokio::test]
async fn enrollment_that_no_relay_holds_lasts_an_hour_and_is_not_renewed_once_it_is_lost() {
    let get_lifetime = |node: &Node| node.identity.credential().expires_at - node.identity.credential().issued_at;
    let mut network = Network::start().await;
    let (mut relay, mut ada) = (network.add_node("relay-0").await, network.add_node("ada").await);
    ada.renew_identity().await.unwrap();
    assert_eq!(get_lifetime(&ada), 3600);
    relay.synchronize_directory().await;
    ada.renew_identity().await.unwrap();
    assert_eq!(get_lifetime(&ada), network.config.credential_lifetime.as_secs());

    network.run_admin("backup @backup.db").await.unwrap();
    let mut lost = network.add_node("bo --group field").await;
    network.restore_disk(Some("backup.db")).await;
    relay.synchronize_directory().await;
    assert_eq!((get_lifetime(&lost), get_refusal(lost.renew_identity().await)), (3600, Refusal::EnrollmentLost));
    let new = network.enroll(&network.invite("bo --group field --re-enroll").await, "new").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!([relay.admit_node(&lost), relay.admit_node(&new)], [Err(AdmissionError::Revoked), Ok(())]);
}

#[tokio::test]
async fn sync_after_a_restoration_counts_each_enrollment_against_the_revocation_limit() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("backup @backup.db").await.unwrap();
    let laptops = [network.add_node("bo --group field").await, network.add_node("cy --group field").await];
    restore_and_recover(&mut network, &mut relay, Some("backup.db")).await;
    let error = sync_rows(&network, "ada,field", "--yes --max-revocations 1").await.unwrap_err();
    assert!(error.contains("would revoke 2 technicians"), "{error}");
    relay.synchronize_directory().await;
    assert_eq!(laptops.each_ref().map(|laptop| relay.admit_node(laptop)), [Ok(()); 2]);
    assert!(
        network.run_admin("recover").await.unwrap().contains("Everything from the relays that answered is restored")
    );
}

#[tokio::test]
async fn disk_image_that_lists_no_relay_waits_for_a_report() {
    let mut network = Network::start().await;
    network.add_node("ada").await;
    network.wait_for_own_copy().await;
    network.stop_replica(0).await;
    let image = ["controller.db", "control-log"].map(|name| network.get_path("replica-0").join(name));
    let image = image.map(|path| (fs::read(&path).unwrap(), path));
    network.start_without_relays().await;
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("revoke ada").await.unwrap();
    relay.synchronize_directory().await;
    network.stop_replica(0).await;
    image.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    network.start_replica(0).await;
    assert!(network.run_admin("list").await.unwrap_err().contains("skip-catch-up"));
    relay.synchronize_directory().await;
    assert_eq!(network.get_state("ada").await, "revoked");
}

#[tokio::test]
async fn directory_without_its_log_is_restored_and_the_loss_is_listed() {
    let mut network = Network::start().await;
    let (mut relay, ada) = (network.add_node("relay-0").await, network.add_node("ada --group ops").await);
    let (bo, token) = (network.add_node("bo --group ops").await, network.invite("cy").await);
    for command in ["backup @backup.db", "revoke ada", "set-groups bo field"] {
        network.run_admin(command).await.unwrap();
    }
    relay.synchronize_directory().await;
    relay.delete_log();
    network.restore_disk(Some("backup.db")).await;
    relay.synchronize_directory().await;
    assert_eq!((relay.admit_node(&ada), relay.is_authorized(&bo, "ssh")), (Err(AdmissionError::Revoked), false));
    let identities = network.query_admin("list technicians").await;
    assert_eq!([&identities[0]["state"], &identities[1]["groups"]], [&json!("revoked"), &json!(["field"])]);
    assert_eq!(get_refusal(network.enroll(&token, "cy").await), Refusal::TokenExpired);
    assert!(network.run_admin("recover").await.unwrap().contains("not restored  the audit entries and tokens"));
}

#[tokio::test]
async fn large_entry_and_a_copy_that_is_cut_at_any_point_are_restored() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let rows: String = (0..12_000).map(|index| format!("person-{index}@example.com,field\n")).collect();
    sync_rows(&network, &rows, "--yes").await.unwrap();
    relay.synchronize_directory().await;
    let path = relay.state_directory.path().join("control-log");
    let copy = fs::read(&path).unwrap();
    assert!(copy.len() > 2 << 20, "the entry takes only one transfer");
    for (length, expected_count) in [(copy.len(), 12_000), (copy.len() - 3, 12_000), (copy.len() / 2, 0)] {
        network.restore_disk(None).await;
        fs::write(&path, &copy[..length]).unwrap();
        relay = Node::load(relay.state_directory);
        relay.synchronize_directory().await;
        assert_eq!(network.query_admin("list technicians").await.as_array().unwrap().len(), expected_count, "{length}");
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
    network.wait_for_own_copy().await;
    network.stop_replica(0).await;
    fs::copy(network.get_path("backup.db"), network.get_path("replica-0/controller.db")).unwrap();
    network.start_without_relays().await;

    assert_eq!(network.get_state("ada").await, "revoked");
    assert_eq!(get_refusal(ada.renew_identity().await), AdmissionError::Revoked.into());
}

#[tokio::test]
async fn old_database_does_not_undo_a_key_retirement() {
    let mut network = Network::start().await;
    let (mut relay, mut ada) = (network.add_node("relay-0").await, network.add_node("ada").await);
    network.run_admin("backup @backup.db").await.unwrap();
    let mut unrecorded = create_unrecorded_identity(&network, &ada);
    network.run_admin("rotate-key").await.unwrap();
    network.run_admin("retire-keys --force").await.unwrap();
    relay.synchronize_directory().await;
    network.restore_disk(Some("backup.db")).await;
    relay.synchronize_directory().await;

    assert_eq!(get_refusal(unrecorded.renew_identity().await), Refusal::EnrollmentLost);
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
        // A shorter wait can expire before the request is sent, and a relay is expected back only after a long poll.
        relay.poll_directory(Duration::from_millis(200)).await.unwrap();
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

    assert_eq!([network.get_state("bo").await, network.get_state("cy").await], ["enrolled"; 2]);
    assert!(network.run_admin("invite cy").await.unwrap_err().contains("name of an admin"));
    let mut context = network.create_admin_context();
    context.admin.credential = Some(network.get_path("cy"));
    network.run_admin_as(&context, "revoke bo").await.unwrap();
    assert_eq!([network.get_state("bo").await, network.get_state("cy").await], ["revoked", "enrolled"]);
}

#[tokio::test]
async fn offline_admin_keeps_the_tokens_under_a_new_name_and_reports_them_void_under_the_old_one() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let tokens = [network.invite("ada").await, network.invite("bo").await];
    restore_and_recover(&mut network, &mut relay, None).await;
    fs::remove_file(network.get_path("admin")).unwrap();
    assert!(network.run_admin("status").await.unwrap_err().contains("--offline"));
    network.run_admin("add-admin grace --offline --output @admin").await.unwrap();
    network.run_admin("revoke --force cy").await.unwrap();
    network.enroll(&tokens[0], "ada").await.unwrap();
    fs::remove_file(network.get_path("admin")).unwrap();
    network.run_admin("add-admin admin --offline --output @admin").await.unwrap();
    assert!(network.run_admin("recover").await.unwrap().contains("which are void: 1"));
    assert_eq!(get_refusal(network.enroll(&tokens[1], "bo").await), Refusal::TokenExpired);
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
