//! What a restored controller recovers from the directory, and how it merges commands that it confirmed meanwhile.

use std::{fs, time::Duration};

use serde_json::json;
use weir_directory::{AdmissionError, Authority, Credential, Identity, NodeKeys};
use weir_enrollment::{
    Client, LogCopy,
    api::{POLL_PATH, PollReply, PollRequest, Upload, encode_authorization},
};

use crate::{staff::sync_rows, support::*};

/// Returns a network with one relay and the technician `ada` in `field`, and its backup `backup.db`.
async fn start_with_backup() -> (Network, Node, Node) {
    let network = Network::start().await;
    let (relay, ada) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
    network.run_admin("backup @backup.db").await.unwrap();
    (network, relay, ada)
}

/// Restores `backup`, and lets the controller recover the directory from `relay`.
pub async fn restore_and_recover(network: &mut Network, relay: &mut Node, backup: Option<&str>) {
    relay.synchronize_directory().await;
    network.restore_disk(backup).await;
    relay.synchronize_directory().await;
}

/// Restores `backup` without the directory of `relay`, whose next poll causes a merge.
pub async fn restore_and_fork(network: &mut Network, relay: &mut Node, backup: Option<&str>) {
    relay.synchronize_directory().await;
    network.restore_disk(backup).await;
    network.run_admin("skip-catch-up").await.unwrap();
}

#[tokio::test]
async fn applying_the_current_file_before_a_merge_keeps_keys_and_memberships() {
    for backup in [Some("backup.db"), None] {
        let (mut network, mut relay, ada) = start_with_backup().await;
        let topology = TOPOLOGY.replace("ops", "it");
        network.apply_topology(&topology).await.unwrap();
        let (connector, bo) = (network.add_node("york-0").await, network.add_node("bo --group it").await);
        restore_and_fork(&mut network, &mut relay, backup).await;
        network.apply_topology(&topology.replace("relay-0.example", "moved.example")).await.unwrap();
        let (cy, token) = (network.add_node("cy --group it").await, network.invite("di --group it").await);
        relay.synchronize_directory().await;
        let di = network.enroll(&token, "di").await.unwrap();

        assert_eq!([relay.admit_node(&relay), relay.admit_node(&connector)], [Ok(()); 2]);
        assert_eq!(relay.directory.contents().relays.get("relay-0").unwrap().addresses, ["moved.example:443"]);
        assert_eq!([&ada, &bo, &cy, &di].map(|client| relay.is_authorized(client, "ssh")), [false, true, true, true]);
        assert!(relay.is_authorized(&ada, "tickets"));
    }
}

#[tokio::test]
async fn directory_that_arrives_before_its_log_revokes_nobody() {
    let (mut network, mut relay, _) = start_with_backup().await;
    let mut connector = network.add_node("york-0").await;
    network.run_admin("backup @second.db").await.unwrap();
    let bo = network.add_node("bo --group field").await;
    network.run_admin("set-groups bo ops").await.unwrap();
    connector.synchronize_directory().await;
    restore_and_fork(&mut network, &mut relay, Some("second.db")).await;
    connector.synchronize_directory().await;
    relay.synchronize_directory().await;
    assert_eq!(network.get_state("bo").await, "enrolled");
    assert_eq!([relay.is_authorized(&bo, "ssh"), relay.admit_node(&bo).is_ok()], [true; 2]);
}

#[tokio::test]
async fn entry_that_is_written_during_an_upload_truncates_no_copy() {
    let (mut network, mut relay, _) = start_with_backup().await;
    for name in ["bo", "cy", "di"] {
        network.add_node(&format!("{name} --group field")).await;
    }
    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    let (log, dialer) = (LogCopy::new(relay.state_directory.clone()), create_dialer());
    let client = Client {
        dialer: &dialer,
        addresses: relay.identity.controllers.clone(),
        key: &relay.identity.keys.signing,
        pinned_key: relay.identity.chain.newest_key(),
        authorization: Some(encode_authorization(&relay.identity.signed_credential)),
    };
    let send_poll = async |upload| -> PollReply {
        let request = PollRequest { held: None, log: Some(log.get_held_log().await), upload, wait: Duration::ZERO };
        client.send_request(POLL_PATH, &request, Duration::from_secs(30)).await.unwrap()
    };
    let reply = send_poll(None).await;
    let PollReply::BlocksRequired { sequence: sequence @ 1.. } = reply else { panic!("{reply:?}") };
    network.run_admin("set-groups ada ops").await.unwrap();
    let reply = send_poll(Some(Upload::Blocks(log.read_blocks(sequence).await.unwrap()))).await;
    assert!(matches!(reply, PollReply::BlocksRequired { sequence: 0 }), "{reply:?}");
    relay.synchronize_directory().await;
    assert_eq!(network.get_state("di").await, "enrolled");
}

#[tokio::test]
async fn backup_that_replaces_an_empty_database_keeps_keys_and_memberships() {
    let (mut network, mut relay, ada) = start_with_backup().await;
    restore_and_fork(&mut network, &mut relay, None).await;
    network.apply_topology(TOPOLOGY).await.unwrap();
    let (bo, mut second_relay) = (network.add_node("bo --group field").await, network.add_node("relay-1").await);
    restore_and_fork(&mut network, &mut second_relay, Some("backup.db")).await;
    second_relay.synchronize_directory().await;
    relay.synchronize_directory().await;
    assert!(relay.is_authorized(&ada, "tickets") && relay.is_authorized(&bo, "tickets"));
}

#[tokio::test]
async fn later_command_wins_although_it_equals_the_backup() {
    for (earlier, later) in [
        ("set-groups ada ops", "set-groups ada field"),
        ("set-groups ada ops", "sync @staff.csv --yes"),
        ("apply @wide.toml", "apply @network.toml"),
    ] {
        let (mut network, mut relay, ada) = start_with_backup().await;
        let service = "[[service]]\nname = 'vault'\nsite = 'york'\nport = 1\n";
        fs::write(network.get_path("wide.toml"), TOPOLOGY.replace("[\"ops\"]", "[\"field\"]") + service).unwrap();
        fs::write(network.get_path("staff.csv"), "name,groups\nada,field\n").unwrap();
        network.run_admin(earlier).await.unwrap();
        restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
        network.run_admin(later).await.unwrap();
        relay.synchronize_directory().await;
        let access = ["tickets", "ssh", "vault"].map(|service| relay.is_authorized(&ada, service));
        assert_eq!(access, [true, false, false], "{later}");
    }
}

#[tokio::test]
async fn later_command_leaves_the_fields_that_it_did_not_set() {
    let (mut network, mut relay, _) = start_with_backup().await;
    let controllers = json!([network.addresses[0].to_string(), reserve_address().to_string()]);
    let topology = format!("controllers = {controllers}\n{}", TOPOLOGY.replace("192.0.2.1", "192.0.2.2"));
    network.apply_topology(&topology).await.unwrap();
    network.run_admin("set-groups ada --none").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    let (ada, second_relay) = (network.add_node("ada --re-enroll").await, network.add_node("relay-1").await);
    relay.synchronize_directory().await;

    assert_eq!(network.query_admin("status").await["controllers"], controllers);
    assert_eq!(relay.directory.contents().relays.get("relay-1").unwrap().addresses[0], "192.0.2.2:443");
    assert_eq!([relay.admit_node(&ada), relay.admit_node(&second_relay)], [Ok(()); 2]);
    assert!(!relay.is_authorized(&ada, "tickets"));
}

#[tokio::test]
async fn merge_revives_no_revoked_name_and_no_deleted_membership() {
    let (mut network, mut relay, ada) = start_with_backup().await;
    network.add_node("bo").await;
    network.run_admin("backup @second.db").await.unwrap();
    network.run_admin("revoke --force bo cy").await.unwrap();
    network.apply_topology(&TOPOLOGY.replace("field", "sales")).await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("second.db")).await;
    network.run_admin("set-groups bo ops").await.unwrap();
    let token = network.invite("cy --group ops").await;
    network.apply_topology(TOPOLOGY).await.unwrap();
    relay.synchronize_directory().await;

    assert_eq!([network.get_state("bo").await, network.get_state("cy").await], ["revoked"; 2]);
    network.enroll(&token, "cy").await.unwrap_err();
    assert!(!relay.is_authorized(&ada, "tickets"));
}

#[tokio::test]
async fn sync_after_a_restoration_regroups_and_revokes() {
    for backup in [Some("second.db"), None] {
        let (mut network, mut relay, _) = start_with_backup().await;
        let token = network.invite("joiner --group field").await;
        network.run_admin("backup @second.db").await.unwrap();
        let (bo, leaver) = (network.add_node("bo --group ops").await, network.add_node("leaver --group ops").await);
        restore_and_recover(&mut network, &mut relay, backup).await;

        let rows = "ada,field\nbo,field\njoiner,field\n";
        let tokens = &sync_rows(&network, rows, "--yes").await.unwrap()["tokens"];
        relay.synchronize_directory().await;
        assert_eq!((relay.is_authorized(&bo, "ssh"), relay.admit_node(&leaver)), (false, Err(AdmissionError::Revoked)));
        assert_eq!(*tokens, json!([]));
        network.enroll(&token, "joiner").await.unwrap();
        assert_eq!(sync_rows(&network, rows, "--yes").await.unwrap()["changes"], json!([]));
    }
}

#[tokio::test]
async fn re_enrollment_after_a_restoration_regains_no_removed_group() {
    for (before_backup, after_backup) in [
        (&[][..], &["set-groups bo field"][..]),
        (&[], &["invite bo --group field"]),
        (&[], &["set-groups bo field", "revoke bo"]),
        (&["revoke bo", "invite bo --re-enroll"], &["set-groups bo field"]),
    ] {
        let (mut network, mut relay, _) = start_with_backup().await;
        for command in [&["invite bo --group field,ops"], before_backup, &["backup @second.db"], after_backup].concat()
        {
            network.run_admin(command).await.unwrap();
        }
        restore_and_recover(&mut network, &mut relay, Some("second.db")).await;
        assert_eq!(network.query_admin("invite bo --re-enroll").await["tokens"][0]["groups"], json!(["field"]));
    }
}

/// Returns a network, its relay, and a token of `bo` that is unused in the stopped controller's copy `disk.db`.
async fn start_with_disk_copy() -> (Network, Node, String) {
    let (mut network, mut relay, _) = start_with_backup().await;
    let token = network.invite("bo").await;
    copy_disk(&mut network, &mut relay).await;
    (network, relay, token)
}

/// Copies the stopped controller's database to `disk.db`, which unlike a backup does not show a restoration.
pub async fn copy_disk(network: &mut Network, relay: &mut Node) {
    network.stop_replica(0).await;
    fs::copy(network.get_path("replica-0/controller.db"), network.get_path("disk.db")).unwrap();
    network.start_replica(0).await;
    relay.synchronize_directory().await;
}

#[tokio::test]
async fn controller_with_an_old_disk_refuses_a_used_token() {
    let (mut network, mut relay, token) = start_with_disk_copy().await;
    let mut bo = network.enroll(&token, "bo").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("disk.db")).await;

    network.enroll(&token, "second-laptop").await.unwrap_err();
    bo.renew_identity().await.unwrap();
}

#[tokio::test]
async fn merge_revokes_the_second_use_of_a_token() {
    let (mut network, mut late_relay, token) = start_with_disk_copy().await;
    network
        .apply_topology(&format!(
            "{TOPOLOGY}[[relay]]\nname = 'relay-2'\nregion = 'eu'\naddresses = ['relay-2.example:443']\n"
        ))
        .await
        .unwrap();
    let mut majority = [network.add_node("relay-1").await, network.add_node("relay-2").await];
    futures_util::future::join_all(majority.iter_mut().map(Node::synchronize_directory)).await;
    network.run_admin("backup @second.db").await.unwrap();
    let first_laptop = network.enroll(&token, "bo").await.unwrap();
    late_relay.synchronize_directory().await;
    network.restore_disk(Some("second.db")).await;
    futures_util::future::join_all(majority.iter_mut().map(Node::synchronize_directory)).await;
    let second_laptop = network.enroll(&token, "second-laptop").await.unwrap();
    late_relay.synchronize_directory().await;
    assert_eq!(
        [&first_laptop, &second_laptop].map(|it| late_relay.admit_node(it)),
        [Ok(()), Err(AdmissionError::Revoked)]
    );
    assert!(network.run_admin("recover").await.unwrap().contains("not restored  a change to bo"));
}

#[tokio::test]
async fn controller_with_an_old_disk_refuses_a_replaced_token() {
    let (mut network, mut relay, token) = start_with_disk_copy().await;
    network.invite("bo").await;
    restore_and_recover(&mut network, &mut relay, Some("disk.db")).await;
    assert!(network.enroll(&token, "bo").await.is_err());
}

#[tokio::test]
async fn invitation_before_a_merge_undoes_no_revocation_or_group_removal() {
    for (arguments, enrolls_before_merge) in
        [("bo --group field", true), ("ada --re-enroll", false), ("ada --re-enroll", true)]
    {
        let (mut network, mut relay, _) = start_with_backup().await;
        network.run_admin("set-groups ada --none").await.unwrap();
        network.run_admin("revoke --force ada bo").await.unwrap();
        restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
        let token = network.invite(arguments).await;
        if !enrolls_before_merge {
            relay.synchronize_directory().await;
        }
        let result = network.enroll(&token, "laptop").await;
        relay.synchronize_directory().await;
        assert_eq!(result.is_ok(), enrolls_before_merge);
        assert!(!result.is_ok_and(|laptop| relay.admit_node(&laptop).is_ok()), "{arguments}");
    }
}

#[tokio::test]
async fn name_that_was_reinstated_after_the_backup_gets_no_group_that_a_later_staff_list_withholds() {
    let (mut network, mut relay, _) = start_with_backup().await;
    network.run_admin("revoke ada").await.unwrap();
    network.run_admin("backup @second.db").await.unwrap();
    let ada = network.add_node("ada --re-enroll --group ops").await;
    restore_and_fork(&mut network, &mut relay, Some("second.db")).await;
    sync_rows(&network, "ada,field", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    assert!(!relay.is_authorized(&ada, "ssh"));
    assert!(network.run_admin("recover").await.unwrap().contains("not restored  a change to ada"));
    sync_rows(&network, "ada,field", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&ada, service)), [true, false]);
}

#[tokio::test]
async fn controller_with_an_old_disk_gives_a_token_no_group_that_it_has_lost() {
    let (mut network, mut relay, _) = start_with_backup().await;
    let token = network.invite("ada --re-enroll --group field,ops").await;
    copy_disk(&mut network, &mut relay).await;
    network.run_admin("set-groups ada field").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("disk.db")).await;
    assert!(!relay.is_authorized(&network.enroll(&token, "laptop").await.unwrap(), "ssh"));
}

#[tokio::test]
async fn retirement_before_a_merge_loses_no_revocation() {
    let (mut network, mut relay, ada) = start_with_backup().await;
    let bo = network.add_node("bo").await;
    copy_disk(&mut network, &mut relay).await;
    network.run_admin("revoke ada").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("disk.db")).await;
    for command in ["rotate-key", "retire-keys --force", "revoke bo"] {
        network.run_admin(command).await.unwrap();
    }
    relay.renew_identity().await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!([relay.admit_node(&ada), relay.admit_node(&bo)], [Err(AdmissionError::Revoked); 2]);
}

#[tokio::test]
async fn retired_key_is_not_trusted_from_a_node_that_is_unlisted_or_has_renewed() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    copy_disk(&mut network, &mut relay).await;
    let mut unlisted = network.add_node("relay-1").await;
    network.restore_disk(Some("disk.db")).await;
    relay.synchronize_directory().await;
    network.run_admin("rotate-key").await.unwrap();
    relay.renew_identity().await.unwrap();
    network.run_admin("retire-keys").await.unwrap();
    relay.directory = unlisted.directory.clone();
    let _ = tokio::join!(relay.poll_directory(Duration::ZERO), unlisted.poll_directory(Duration::ZERO));
    assert_eq!(network.get_state("relay-1").await, "not-invited");
}

#[tokio::test]
async fn groups_of_a_re_enrollment_apply_to_both_credentials_after_a_merge() {
    // `ada` is in `field` in the backup, and in `ops` in the relay's directory.
    // An unused token for one device leaves the groups of the previous credential alone.
    for (option, expected_before_use, expected) in [
        ("", [true, true], [true, true]),
        (" --group field", [true, false], [true, false]),
        (" --group guests", [false, false], [false, false]),
        (" --device default", [true, true], [true, true]),
        (" --device default --group field", [true, true], [true, false]),
        (" --device default --group guests", [true, true], [false, false]),
    ] {
        for enrolls_before_merge in [false, true] {
            let mut network = Network::start().await;
            network.apply_topology(&TOPOLOGY.replace("\"field\", ", "\"field\", \"guests\", ")).await.unwrap();
            let (mut relay, ada) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
            network.run_admin("backup @backup.db").await.unwrap();
            network.run_admin("set-groups ada ops").await.unwrap();
            restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
            let token = network.invite(&format!("ada --re-enroll{option}")).await;
            if !enrolls_before_merge {
                relay.synchronize_directory().await;
                let access = ["tickets", "ssh"].map(|service| relay.is_authorized(&ada, service));
                assert_eq!(access, expected_before_use, "{option}");
            }
            let laptop = network.enroll(&token, "laptop").await.unwrap();
            relay.synchronize_directory().await;
            let access = ["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service));
            assert_eq!(access, expected, "{option}, enrolls_before_merge: {enrolls_before_merge}");
        }
    }
}

#[tokio::test]
async fn sessions_of_a_backup_are_not_listed_as_current() {
    let (mut network, mut relay, _) = start_with_backup().await;
    let connector = network.add_node("york-0").await;
    connector.report_sessions(&["ada"]).await;
    assert_eq!(network.query_admin("sessions").await[0]["identity"], "ada");
    network.run_admin("backup @second.db").await.unwrap();
    execute_sqlite(&network.get_path("second.db"), "UPDATE session_reports SET received_at = received_at - 36").await;
    restore_and_recover(&mut network, &mut relay, Some("second.db")).await;
    // A connector with many sessions leaves them out of most reports.
    connector.send_report().await;
    assert_eq!(network.query_admin("sessions").await, json!([]));
}

#[tokio::test]
async fn preview_of_a_group_removal_counts_the_members_that_only_the_directory_has() {
    let (mut network, mut relay, _) = start_with_backup().await;
    network.add_node("bo --group field").await;
    restore_and_recover(&mut network, &mut relay, Some("backup.db")).await;
    let output = network.apply_topology(&TOPOLOGY.replace("field", "sales")).await.unwrap();
    assert!(output.contains("group field: memberships deleted: 2"), "{output}");
}

#[tokio::test]
async fn record_lets_a_lost_enrollment_renew_after_a_retirement() {
    let (mut network, mut relay, _) = start_with_backup().await;
    let mut bo = network.add_node("bo --group field").await;
    let key_file = network.get_state_directory("replica-0").load_file::<([u8; 32], Authority)>("network-key");
    restore_and_recover(&mut network, &mut relay, Some("backup.db")).await;
    for command in ["rotate-key", "retire-keys --force"] {
        network.run_admin(command).await.unwrap();
    }

    // The retired key signs the same name and generation for other keys.
    let (state_directory, keys) = (network.get_state_directory("other"), NodeKeys::generate(&mut rand::rng()));
    let credential = Credential { keys: keys.public_keys(), ..bo.identity.credential().clone() };
    let signed_credential = key_file.unwrap().unwrap().1.sign_credential(credential);
    state_directory.save_identity(&Identity { keys, signed_credential, ..bo.identity.clone() }).unwrap();
    let result = weir_enrollment::renew_identity(&create_dialer(), &state_directory).await;
    assert_eq!(get_refusal(result), AdmissionError::Revoked.into());

    tokio::try_join!(bo.renew_identity(), relay.renew_identity()).unwrap();
    relay.synchronize_directory().await;
    assert_eq!((relay.admit_node(&bo), relay.is_authorized(&bo, "tickets")), (Ok(()), true));
}

#[tokio::test]
async fn enrollment_that_is_merged_later_gets_the_groups_of_the_last_command() {
    const INVITE: &str = "invite bo --re-enroll --group ops";
    const REISSUE: &str = "invite bo --re-enroll";
    for (commands, expected) in [
        (&[INVITE][..], [true, true]),
        (&["invite bo --group ops"], [true, true]),
        (&[INVITE, "invite bo --group field"], [true, false]),
        (&["invite bo"], [true, false]),
        (&[INVITE, "set-groups bo --none", REISSUE], [false, false]),
        (&["sync @staff.csv --yes", REISSUE], [false, false]),
        (&["sync @staff.csv --yes --group field", REISSUE], [true, false]),
        (&["sync @staff.csv --yes", INVITE], [true, true]),
    ] {
        let (mut network, mut relay, _) = start_with_backup().await;
        let previous = network.add_node("bo --group field").await;
        restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
        fs::write(network.get_path("staff.csv"), "name,groups\nada,field\nbo,\n").unwrap();
        let mut reply = json!(null);
        for command in commands {
            reply = network.query_admin(command).await;
        }
        relay.synchronize_directory().await;
        let access = ["tickets", "ssh"].map(|service| relay.is_authorized(&previous, service));
        assert_eq!((relay.admit_node(&previous), access), (Ok(()), expected), "{commands:?}");
        let laptop = network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "new-laptop").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service)), expected, "{commands:?}");
        assert_eq!(relay.admit_node(&previous), Err(AdmissionError::Revoked));
    }
}

#[tokio::test]
async fn unused_token_for_one_device_gives_no_group_to_an_enrollment_that_is_merged_later() {
    const INVITE: &str = "invite bo --device tablet --group ops";
    for (commands, keeps_access) in [
        (&[INVITE][..], true),
        (&["invite bo --device tablet --re-enroll --group ops"], true),
        (&["invite bo --group field", INVITE], true),
        (&[INVITE, "invite bo --device tablet --reissue"], true),
        (&[INVITE, "invite bo --device phone"], true),
        (&[INVITE, "set-groups bo --none", INVITE], false),
        (&["sync @staff.csv --yes", INVITE], false),
        (&["sync @staff.csv --yes --group field", INVITE], true),
    ] {
        let (mut network, mut relay, _) = start_with_backup().await;
        let previous = network.add_node("bo --group field").await;
        restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
        fs::write(network.get_path("staff.csv"), "name,groups\nada,field\nbo,\n").unwrap();
        let mut reply = json!(null);
        for command in commands {
            reply = network.query_admin(command).await;
        }
        relay.synchronize_directory().await;
        let access = ["tickets", "ssh"].map(|service| relay.is_authorized(&previous, service));
        assert_eq!((relay.admit_node(&previous), access), (Ok(()), [keeps_access, false]), "{commands:?}");
        let tablet = network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "tablet").await.unwrap();
        relay.synchronize_directory().await;
        assert!(relay.is_authorized(&tablet, "ssh"), "{commands:?}");
        assert_eq!(relay.admit_node(&previous), Ok(()), "{commands:?}");
    }
}

#[tokio::test]
async fn later_token_of_a_new_technician_keeps_the_deferred_groups_after_a_restoration() {
    for (command, used_index, expected) in [
        ("invite bo --device tablet --reissue", 1, [true, true]),
        ("invite bo --reissue", 1, [true, true]),
        ("invite bo --device phone", 0, [true, true]),
        ("invite bo --device phone", 1, [true, true]),
        ("invite bo --device phone --group ops", 0, [true, true]),
        ("invite bo --device phone --group field", 0, [true, false]),
        ("set-groups bo --none", 0, [false, false]),
    ] {
        let (mut network, mut relay, _) = start_with_backup().await;
        restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
        let replies =
            [network.query_admin("invite bo --device tablet --group ops").await, network.query_admin(command).await];
        let issued = &replies[used_index]["tokens"][0];
        assert_eq!(issued["groups"], json!(["ops"]), "{command}");
        let device = network.enroll(issued["token"].as_str().unwrap(), "device").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&device, service)), expected, "{command}");
    }
}

#[tokio::test]
async fn token_for_one_device_withdraws_the_groups_of_a_reinstated_name_after_a_restoration() {
    let (mut network, mut relay, _) = start_with_backup().await;
    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    network.run_admin("revoke ada").await.unwrap();
    network.invite("ada --re-enroll --device tablet --group ops").await;
    network.run_admin("revoke ada --device tablet").await.unwrap();
    assert_eq!(network.query_admin("invite ada").await["tokens"][0]["groups"], json!([]));
}

#[tokio::test]
async fn unused_token_gives_no_group_to_an_enrollment_that_left_no_trace() {
    for is_invited_before_backup in [false, true] {
        let (mut network, mut relay, _) = start_with_backup().await;
        relay.synchronize_directory().await;
        let token = network.invite("bo --group field").await;
        network.run_admin("backup @second.db").await.unwrap();
        let previous = network.enroll(&token, "bo").await.unwrap();
        network.restore_disk(Some(if is_invited_before_backup { "second.db" } else { "backup.db" })).await;
        relay.synchronize_directory().await;
        network.invite("bo --re-enroll --group field,ops").await;
        relay.synchronize_directory().await;
        assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&previous, service)), [true, false]);
        let token = network.invite("bo --re-enroll --group ops").await;
        relay.synchronize_directory().await;
        assert!(!relay.is_authorized(&previous, "ssh"));
        let laptop = network.enroll(&token, "new-laptop").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(
            (relay.admit_node(&previous), relay.is_authorized(&laptop, "ssh")),
            (Err(AdmissionError::Revoked), true)
        );
    }
}

#[tokio::test]
async fn node_that_renews_before_its_first_poll_brings_a_lost_revocation() {
    let (mut network, mut relay, ada) = start_with_backup().await;
    network.run_admin("revoke ada").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    for command in ["rotate-key", "retire-keys --force"] {
        network.run_admin(command).await.unwrap();
    }
    relay.renew_identity().await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(network.get_state("ada").await, "revoked");
    assert_eq!(relay.admit_node(&ada), Err(AdmissionError::Revoked));
}

#[tokio::test]
async fn staff_list_gives_a_merged_reinstatement_no_group_that_was_removed_since() {
    let (mut network, mut relay, _) = start_with_backup().await;
    for command in ["revoke ada", "backup @second.db"] {
        network.run_admin(command).await.unwrap();
    }
    let laptop = network.enroll(&network.invite("ada --re-enroll").await, "new-laptop").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("second.db")).await;
    sync_rows(&network, "ada,field ops", "--yes").await.unwrap();
    for topology in [&TOPOLOGY.replace("ops", "it"), TOPOLOGY] {
        network.apply_topology(topology).await.unwrap();
    }
    relay.synchronize_directory().await;
    assert!(!relay.is_authorized(&laptop, "ssh"));
}

#[tokio::test]
async fn token_of_a_staff_list_does_not_outlast_a_merged_revocation() {
    for options in ["--yes --reinstate", "--yes"] {
        let (mut network, mut relay, _) = start_with_backup().await;
        network.run_admin("revoke --force bo").await.unwrap();
        restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
        let reply = sync_rows(&network, "ada,field\nbo,ops", options).await.unwrap();
        relay.synchronize_directory().await;
        let result = network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "bo").await;
        assert!(result.is_err() && network.get_state("bo").await == "revoked", "{options}");
    }
}

#[tokio::test]
async fn groups_of_an_invitation_between_two_restorations_are_kept() {
    const BACKUP: &str = "backup @second.db";
    const INVITE: &str = "invite bo --re-enroll --group field";
    for (commands, expected) in [
        (&[INVITE, BACKUP][..], json!(["field"])),
        (&["invite bo --group field", BACKUP], json!(["field"])),
        (&[INVITE, BACKUP, "set-groups bo field ops"], json!(["field", "ops"])),
        (&[BACKUP, INVITE], json!(["field"])),
        (&[INVITE, BACKUP, "set-groups bo ops"], json!(["ops"])),
    ] {
        let (mut network, mut relay, _) = start_with_backup().await;
        restore_and_recover(&mut network, &mut relay, Some("backup.db")).await;
        sync_rows(&network, "ada,field\nbo,ops", "--yes").await.unwrap();
        for command in commands {
            network.run_admin(command).await.unwrap();
        }
        restore_and_recover(&mut network, &mut relay, Some("second.db")).await;
        assert_eq!(network.query_admin("invite bo").await["tokens"][0]["groups"], expected, "{commands:?}");
    }
}

#[tokio::test]
async fn invitation_in_a_database_that_started_empty_sets_the_groups_of_the_credential() {
    // An unused token for one device gives the credential no group.
    for (groups, expected) in [
        ("field", [true, false]),
        ("field,ops", [true, true]),
        ("field --device tablet", [true, false]),
        ("field,ops --device tablet", [true, false]),
    ] {
        let (mut network, mut relay, _) = start_with_backup().await;
        let laptop = network.add_node("bo --group field").await;
        restore_and_fork(&mut network, &mut relay, None).await;
        network.apply_topology(TOPOLOGY).await.unwrap();
        sync_rows(&network, "bo,field", "--yes").await.unwrap();
        network.invite(&format!("bo --group {groups}")).await;
        relay.synchronize_directory().await;
        assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service)), expected, "{groups}");
    }
}

#[tokio::test]
async fn unused_token_returns_no_membership_of_a_group_that_was_removed_and_added_again() {
    let (mut network, mut relay, _) = start_with_backup().await;
    let laptop = network.add_node("bo --group field,ops").await;
    network.apply_topology(&TOPOLOGY.replace("ops", "it")).await.unwrap();
    network.apply_topology(TOPOLOGY).await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    network.invite("bo --group field,ops").await;
    relay.synchronize_directory().await;
    assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service)), [true, false]);
}

#[tokio::test]
async fn directory_that_a_key_signs_after_its_retirement_admits_nobody() {
    let (mut network, mut relay, ada) = start_with_backup().await;
    let (mut other_relay, authority) = (network.add_node("relay-1").await, load_authority(&network));
    other_relay.synchronize_directory().await;
    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    relay.synchronize_directory().await;
    network.run_admin("rotate-key").await.unwrap();
    network.run_admin("retire-keys --force").await.unwrap();

    let (mut contents, now) = (relay.directory.contents().clone(), weir_enrollment::get_unix_seconds());
    contents.regions.insert("forged".parse().unwrap(), ());
    contents.revoke_device(ada.identity.name(), ada.identity.credential().generation);
    let forged = authority.sign_directory(contents, network.get_version().await + 1, now, now + 3600);
    for (node, expected_state) in [(&mut relay, "enrolled"), (&mut other_relay, "revoked")] {
        node.directory = forged.clone();
        let _ = node.poll_directory(Duration::ZERO).await;
        assert!(!network.run_admin("topology").await.unwrap().contains("forged"));
        assert_eq!(network.get_state("ada").await, expected_state, "only most relays together bring a revocation");
    }
}

#[tokio::test]
async fn log_that_a_retired_key_has_signed_waits_for_an_admin() {
    for backup in [Some("backup.db"), None] {
        let (mut network, mut relay, ada) = start_with_backup().await;
        network.run_admin("set-groups ada ops").await.unwrap();
        restore_and_fork(&mut network, &mut relay, backup).await;
        for command in ["rotate-key", "retire-keys --force"] {
            network.run_admin(command).await.unwrap();
        }
        let _ = relay.poll_directory(Duration::ZERO).await;
        assert!(network.run_admin("status").await.unwrap().contains("see `weir admin recover`: relay-0"));
        let preview = network.run_admin("recover").await.unwrap_err();
        assert!(preview.contains("pass --yes") && preview.contains("groups [ops], devices"), "{preview}");
        assert!(!network.run_admin("list").await.unwrap().contains("ops"));

        network.run_admin("recover --yes").await.unwrap();
        relay.renew_identity().await.unwrap();
        relay.synchronize_directory().await;
        assert!(relay.is_authorized(&ada, "ssh") && !network.run_admin("status").await.unwrap().contains("recover"));
    }
}

#[tokio::test]
async fn withdrawn_group_ends_for_a_device_whose_enrollment_is_lost() {
    for command in ["set-groups bo field", "sync @staff.csv --yes", "grant bo ops --end", "invite bo --group field"] {
        let (mut network, mut relay, _) = start_with_backup().await;
        fs::write(network.get_path("staff.csv"), "name,groups\nada,field\nbo,field\n").unwrap();
        let is_granted = command.starts_with("grant");
        let token = network.invite(if is_granted { "bo --group field" } else { "bo --group field,ops" }).await;
        if is_granted {
            network.run_admin("grant bo ops --for 1h").await.unwrap();
        }
        relay.synchronize_directory().await;
        let bo = network.enroll(&token, "bo").await.unwrap();
        network.restore_disk(Some("backup.db")).await;
        relay.synchronize_directory().await;
        assert!(relay.is_authorized(&bo, "ssh") && network.get_state("bo").await != "enrolled", "{command}");
        network.run_admin(command).await.unwrap();
        relay.synchronize_directory().await;
        assert!(!relay.is_authorized(&bo, "ssh"), "{command}");
        let laptop = network.enroll(&network.invite("bo").await, "laptop").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service)), [true, false], "{command}");
    }
}

/// The restored database has all that the relay has, so the controller sees only a restart.
#[tokio::test]
async fn withdrawn_group_ends_for_a_lost_device_after_a_restoration_that_looks_like_a_restart() {
    let commands =
        ["set-groups bo field", "sync @staff.csv --yes", "invite bo --group field", "revoke bo --device default"];
    for (command, is_reinstated) in commands.into_iter().flat_map(|command| [(command, false), (command, true)]) {
        let mut network = Network::start().await;
        fs::write(network.get_path("staff.csv"), "name,groups\nbo,field\n").unwrap();
        let mut relay = network.add_node("relay-0").await;
        if is_reinstated {
            network.run_admin("revoke bo --force").await.unwrap();
        }
        let token = network.invite(if is_reinstated { "bo --group ops --re-enroll" } else { "bo --group ops" }).await;
        relay.synchronize_directory().await;
        network.copy_database("backup.db").await;
        relay.synchronize_directory().await;
        let bo = network.enroll(&token, "bo").await.unwrap();
        network.restore_disk(Some("backup.db")).await;
        relay.synchronize_directory().await;
        assert!(relay.admit_node(&bo).is_ok() && relay.is_authorized(&bo, "ssh"), "{command}");
        network.run_admin(&command.replace("invite", "invite --reissue")).await.unwrap();
        relay.synchronize_directory().await;
        assert!(!relay.is_authorized(&bo, "ssh"), "{command}, is_reinstated {is_reinstated}");
        let laptop = network.enroll(&network.invite("bo --reissue").await, "laptop").await.unwrap();
        relay.synchronize_directory().await;
        let access = ["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service));
        assert_eq!(access, [true, command.starts_with("revoke")], "{command}");
    }
}

/// Only the connector has the newest directory, so the accounts are inferred from it.
#[tokio::test]
async fn suspension_in_a_recovered_directory_changes_no_account() {
    let mut network = Network::start().await;
    let (mut relay, mut connector) = (network.add_node("relay-0").await, network.add_node("york-0").await);
    network.run_admin("revoke cy --force").await.unwrap();
    for name in ["bo", "cy"] {
        network.invite(&format!("{name} --group field,ops --re-enroll")).await;
        network.run_admin(&format!("set-groups {name} field")).await.unwrap();
        network.run_admin(&format!("revoke {name} --device default")).await.unwrap();
    }
    let technicians = network.query_admin("list technicians").await;
    relay.synchronize_directory().await;
    network.copy_database("backup.db").await;
    relay.synchronize_directory().await;
    network.run_admin("revoke di --force").await.unwrap();
    connector.synchronize_directory().await;
    network.restore_disk(Some("backup.db")).await;
    relay.synchronize_directory().await;
    connector.synchronize_directory().await;
    assert!(network.run_admin("recover").await.unwrap().contains("directory version"));
    assert_eq!(network.query_admin("list technicians").await, technicians);
}

#[tokio::test]
async fn leaver_of_a_merged_staff_list_keeps_its_groups_for_a_reinstatement() {
    let (mut network, mut relay, _) = start_with_backup().await;
    crate::staff::sync_rows(&network, "bo,field", "--yes").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    let tablet = network.enroll(&network.invite("ada --device tablet").await, "tablet").await.unwrap();
    relay.synchronize_directory().await;
    assert!(relay.admit_node(&tablet).is_err() && network.get_state("ada").await == "revoked");
    let laptop = network.enroll(&network.invite("ada --re-enroll").await, "laptop").await.unwrap();
    relay.synchronize_directory().await;
    assert!(relay.is_authorized(&laptop, "tickets"));
}

/// Only the connector has the directory of the last command, and the relay at most the first.
#[tokio::test]
async fn grant_in_a_recovered_directory_keeps_its_end() {
    for (saved_command, lost_command, expected_groups) in [
        ("status", "grant ada ops --for 1h", json!(["field", "ops"])),
        ("grant ada ops --for 1h", "set-groups ada --none", json!(["ops"])),
        ("grant ada ops --for 8h", "grant ada ops --for 1h", json!(["field", "ops"])),
    ] {
        let (mut network, mut relay, ada) = start_with_backup().await;
        let mut connector = network.add_node("york-0").await;
        network.run_admin(saved_command).await.unwrap();
        relay.synchronize_directory().await;
        network.run_admin(lost_command).await.unwrap();
        let grants = network.query_admin("list technicians").await[0]["grants"].take();
        connector.synchronize_directory().await;
        network.restore_disk(Some("backup.db")).await;
        relay.synchronize_directory().await;
        connector.synchronize_directory().await;
        let row = network.query_admin("list technicians").await[0].take();
        assert_eq!([&row["groups"], &row["grants"]], [&expected_groups, &grants], "{lost_command}");
        network.run_admin("grant ada ops --end").await.unwrap();
        connector.synchronize_directory().await;
        assert!(!connector.is_authorized(&ada, "ssh"), "{lost_command}");
    }
}

#[tokio::test]
async fn later_staff_list_revokes_a_technician_whom_only_another_branch_has() {
    for is_list_later in [true, false] {
        let (mut network, mut relay, _) = start_with_backup().await;
        let change_network = async |network: &Network, is_list: bool| match is_list {
            true => sync_rows(network, "ada,field", "--yes").await.map(|_| None).unwrap(),
            false => Some(network.add_node("cy --group field").await),
        };
        let first = change_network(&network, !is_list_later).await;
        restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
        let cy = change_network(&network, is_list_later).await.or(first).unwrap();
        relay.synchronize_directory().await;
        assert_eq!(relay.admit_node(&cy).is_err(), is_list_later);
        assert_eq!(network.get_state("cy").await, if is_list_later { "revoked" } else { "enrolled" });
        assert!(!is_list_later || network.run_admin("recover").await.unwrap().contains("a change to cy"));
        assert_eq!(network.query_admin("invite cy --re-enroll").await["tokens"][0]["groups"], json!(["field"]));
    }
}

/// Restores `second.db` while only `connector` answers, so that its directory is taken without its log entries.
async fn restore_from_directory(network: &mut Network, relay: &mut Node, connector: &mut Node) {
    connector.synchronize_directory().await;
    relay.synchronize_directory().await;
    network.restore_disk(Some("second.db")).await;
    // The catch-up takes the directory, and then refuses the poll.
    connector.poll_directory(Duration::ZERO).await.unwrap_err();
    network.run_admin("skip-catch-up").await.unwrap();
}

#[tokio::test]
async fn end_of_a_restored_grant_outlasts_the_return_of_its_entry() {
    for option in ["--end", "--for 1h"] {
        let (mut network, mut relay, ada) = start_with_backup().await;
        let mut connector = network.add_node("york-0").await;
        network.run_admin("backup @second.db").await.unwrap();
        network.run_admin("grant ada ops --for 8h").await.unwrap();
        restore_from_directory(&mut network, &mut relay, &mut connector).await;
        network.run_admin(&format!("grant ada ops {option}")).await.unwrap();
        let grants = network.query_admin("list technicians").await[0]["grants"].take();
        relay.synchronize_directory().await;
        assert_eq!(network.query_admin("list technicians").await[0]["grants"], grants, "{option}");
        assert_eq!(relay.is_authorized(&ada, "ssh"), option != "--end");
    }
}

#[tokio::test]
async fn merge_revokes_no_listed_technician_whom_only_a_directory_has_shown() {
    for is_directory_late in [false, true] {
        let (mut network, mut relay, _) = start_with_backup().await;
        let mut connector = network.add_node("york-0").await;
        network.run_admin("backup @second.db").await.unwrap();
        let cy = network.add_node("cy --group field").await;
        network.run_admin("set-groups cy --none").await.unwrap();
        if is_directory_late {
            // The controller then takes only the directory's minimum generations.
            connector.synchronize_directory().await;
            restore_and_fork(&mut network, &mut relay, Some("second.db")).await;
            connector.synchronize_directory().await;
        } else {
            restore_from_directory(&mut network, &mut relay, &mut connector).await;
        }
        sync_rows(&network, "ada,field\ncy,", "--yes").await.unwrap();
        relay.synchronize_directory().await;
        let expected = (Ok(()), "enrolled".into());
        assert_eq!((relay.admit_node(&cy), network.get_state("cy").await), expected, "{is_directory_late}");
    }
}

#[tokio::test]
async fn revocation_of_a_device_ends_its_earlier_replacement_in_another_branch() {
    for is_token_used in [true, false] {
        let (mut network, mut relay, ada) = start_with_backup().await;
        network.enroll(&network.invite("ada --device tablet").await, "tablet").await.unwrap();
        network.run_admin("backup @second.db").await.unwrap();
        let token = network.invite("ada --device tablet --re-enroll").await;
        let replacement = if is_token_used { Some(network.enroll(&token, "replacement").await.unwrap()) } else { None };
        restore_and_fork(&mut network, &mut relay, Some("second.db")).await;
        network.run_admin("revoke ada --device tablet").await.unwrap();
        relay.synchronize_directory().await;
        assert!(replacement.is_none_or(|it| relay.admit_node(&it).is_err()) && relay.admit_node(&ada).is_ok());
        network.enroll(&token, "other").await.unwrap_err();
        assert!(network.run_admin("recover").await.unwrap().contains("a change to ada"));
    }
}
