//! The cutoff, with which the first `sync` after a restoration revokes the enrollments that nothing names.

use std::fs;

use serde_json::json;
use weir_directory::AdmissionError;

use crate::{
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::*,
    upgrade::enroll_unpublished,
};

/// Returns a restored network, its relay, and a laptop for each of `names`, whose enrollments left no trace.
pub async fn start_with_lost_enrollments<const N: usize>(names: [&str; N]) -> (Network, Node, [Node; N]) {
    let mut network = Network::start().await;
    let (mut relay, mut laptops) = (network.add_node("relay-0").await, Vec::new());
    network.add_node("ada --group field").await;
    network.run_admin("backup @backup").await.unwrap();
    for name in names {
        laptops.push(enroll_unpublished(&network, name).await);
    }
    restore_and_recover(&mut network, &mut relay, Some("backup")).await;
    (network, relay, laptops.try_into().unwrap())
}

#[tokio::test]
async fn no_command_for_its_name_readmits_a_credential_that_was_cut_off() {
    let run_case = async |commands: &[&str], is_restored_again: bool| {
        let (mut network, mut relay, [mut leaver]) = start_with_lost_enrollments(["bo"]).await;
        sync_rows(&network, "ada,field", "--yes").await.unwrap();
        if is_restored_again {
            restore_and_recover(&mut network, &mut relay, Some("backup")).await;
        }
        fs::write(network.get_path("staff.csv"), "name,groups\nada,field\nbo,field\n").unwrap();
        let mut token = None;
        for command in commands {
            token = network.query_admin(command).await["tokens"][0]["token"].as_str().map(String::from).or(token);
            relay.synchronize_directory().await;
            assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked), "{command}");
            assert_eq!(get_refusal(leaver.renew_identity().await), AdmissionError::Revoked.into());
        }
        let laptop = network.enroll(&token.unwrap(), "new-laptop").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!([relay.admit_node(&leaver), relay.admit_node(&laptop)], [Err(AdmissionError::Revoked), Ok(())]);
        assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service)), [true, false]);
    };
    for commands in [
        &["invite bo --re-enroll --group field"][..],
        &["invite bo --group ops", "set-groups bo field"],
        &["sync @staff.csv --yes"],
    ] {
        tokio::join!(run_case(commands, false), run_case(commands, true));
    }
}

#[tokio::test]
async fn merge_readmits_no_credential_that_the_other_branch_has_cut_off() {
    let (mut network, mut relay, [leaver]) = start_with_lost_enrollments(["bo"]).await;
    sync_rows(&network, "ada,field", "--yes").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("backup")).await;
    network.invite("bo --re-enroll --group field").await;
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked));
}

#[tokio::test]
async fn merged_enrollment_that_was_cut_off_gets_no_group_of_a_later_token() {
    let (mut network, mut relay, []) = start_with_lost_enrollments([]).await;
    let leaver = network.add_node("bo --group field").await;
    restore_and_fork(&mut network, &mut relay, Some("backup")).await;
    sync_rows(&network, "ada,field", "--yes").await.unwrap();
    let token = network.invite("bo --re-enroll --group ops").await;
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked));
    let laptop = network.enroll(&token, "new-laptop").await.unwrap();
    relay.synchronize_directory().await;
    assert!(relay.is_authorized(&laptop, "ssh"));
}

#[tokio::test]
async fn cutoff_is_previewed_confirmed_and_counted_as_a_revocation() {
    let (network, mut relay, [laptop]) = start_with_lost_enrollments(["bo"]).await;
    let error = sync_rows(&network, "ada,field", "--yes --max-revocations 0").await.unwrap_err();
    assert!(error.contains("--max-revocations is 0") && error.contains("restoration"), "{error}");
    let preview = sync_rows(&network, "ada,field", "--dry-run").await.unwrap()["changes"].clone();
    assert_eq!([&preview[0]["action"], &preview[0]["kind"]], ["remove", "lost-enrollments"]);
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&laptop), Ok(()));

    assert_eq!(sync_rows(&network, "ada,field", "--yes --max-revocations 1").await.unwrap()["changes"], preview);
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&laptop), Err(AdmissionError::Revoked));
    assert_eq!(sync_rows(&network, "ada,field", "--yes --max-revocations 0").await.unwrap()["changes"], json!([]));
}

#[tokio::test]
async fn lost_enrollments_with_a_session_are_named_and_counted() {
    let (network, mut relay, laptops) = start_with_lost_enrollments(["bo", "cy", "di"]).await;
    let connector = network.add_node("york-0").await;
    connector.report_sessions(&["ada", "bo", "bo", "cy", "di", "relay-0", "admin"]).await;
    let rows = "ada,field\ndi,ops";
    sync_rows(&network, rows, "--yes --max-revocations 2").await.unwrap_err();
    let reply = sync_rows(&network, rows, "--yes --max-revocations 3").await.unwrap();
    let removals = reply["changes"].as_array().unwrap().iter().filter(|change| change["action"] == "remove");
    assert_eq!(removals.map(|change| &change["name"]).collect::<Vec<_>>(), ["bo", "cy", ""]);
    relay.synchronize_directory().await;
    assert_eq!(laptops.map(|laptop| relay.admit_node(&laptop).is_ok()), [false, false, true]);
}

#[tokio::test]
async fn cutoff_ends_a_lost_enrollment_of_a_name_that_is_listed_as_revoked() {
    for rows in ["ada,field", "ada,field\nbo,field"] {
        let mut network = Network::start().await;
        let (mut relay, _) = (network.add_node("relay-0").await, network.add_node("bo --group ops").await);
        network.run_admin("revoke bo").await.unwrap();
        network.run_admin("backup @backup").await.unwrap();
        relay.synchronize_directory().await;
        let mut leaver = network.enroll(&network.invite("bo --re-enroll").await, "leaver").await.unwrap();
        network.restore_disk(Some("backup")).await;
        relay.synchronize_directory().await;
        sync_rows(&network, rows, "--yes").await.unwrap();
        let token = network.invite("bo --re-enroll").await;
        relay.synchronize_directory().await;
        assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked));
        assert_eq!(get_refusal(leaver.renew_identity().await), AdmissionError::Revoked.into());
        let laptop = network.enroll(&token, "new-laptop").await.unwrap();
        assert_eq!(relay.admit_node(&laptop), Ok(()));
    }
}

#[tokio::test]
async fn staff_list_gives_no_group_to_a_merged_enrollment_whose_name_was_cut_off_and_invited_again() {
    let (mut network, mut relay, []) = start_with_lost_enrollments([]).await;
    let leaver = network.add_node("bo --group field").await;
    restore_and_fork(&mut network, &mut relay, Some("backup")).await;
    sync_rows(&network, "ada,field", "--yes").await.unwrap();
    let reply = sync_rows(&network, "ada,field\nbo,ops", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    sync_rows(&network, "ada,field\nbo,ops", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked));
    let laptop = network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "new-laptop").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!((relay.admit_node(&laptop), relay.is_authorized(&laptop, "ssh")), (Ok(()), true));
}

/// Cuts off `bo` after the restoration of a backup without that name, and then restores one with it.
async fn restore_newer_backup(has_record: bool) -> (Network, Node, Node) {
    let mut network = Network::start().await;
    let (mut relay, ada) = (network.add_node("relay-0").await, enroll_unpublished(&network, "ada").await);
    network.run_admin("backup @older").await.unwrap();
    let leaver =
        if has_record { network.add_node("bo --group ops").await } else { enroll_unpublished(&network, "bo").await };
    network.run_admin("backup @newer").await.unwrap();
    network.restore_disk(Some("older")).await;
    relay.synchronize_directory().await;
    sync_rows(&network, "ada,ops", "--yes").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("newer")).await;
    assert_eq!((relay.admit_node(&ada), relay.is_authorized(&ada, "ssh")), (Ok(()), true));
    assert_eq!(network.get_state("ada").await, "enrolled");
    (network, relay, leaver)
}

#[tokio::test]
async fn record_in_a_newer_backup_returns_no_access_that_was_cut_off() {
    let (network, mut relay, leaver) = restore_newer_backup(true).await;
    assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked));
    sync_rows(&network, "ada,ops\nbo,ops", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked));
}

#[tokio::test]
async fn row_in_a_newer_backup_returns_no_access_that_was_cut_off() {
    let (network, mut relay, leaver) = restore_newer_backup(false).await;
    let reply = sync_rows(&network, "ada,ops\nbo,ops", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked));
    let laptop = network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "new-laptop").await.unwrap();
    assert_eq!(relay.admit_node(&laptop), Ok(()));
}

#[tokio::test]
async fn exempt_enrollment_follows_the_staff_list_and_not_an_unused_token() {
    let (network, mut relay, [laptop]) = start_with_lost_enrollments(["bo"]).await;
    sync_rows(&network, "ada,field\nbo,field", "--yes").await.unwrap();
    network.invite("bo --re-enroll --group ops").await;
    relay.synchronize_directory().await;
    assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service)), [true, false]);
    sync_rows(&network, "ada,field\nbo,ops", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!((relay.admit_node(&laptop), relay.is_authorized(&laptop, "ssh")), (Ok(()), true));
    assert_eq!(sync_rows(&network, "ada,field\nbo,ops", "--yes").await.unwrap()["changes"], json!([]));
}

#[tokio::test]
async fn lost_enrollment_between_quotes_is_not_revoked() {
    let (network, mut relay, [laptop]) = start_with_lost_enrollments(["bo"]).await;
    network.add_node("york-0").await.report_sessions(&["bo"]).await;
    fs::write(network.get_path("staff.csv"), "user,groups,note\nada,field,\"away\nbo,field\"\n").unwrap();
    let error = network.run_admin("sync @staff.csv --yes").await.unwrap_err();
    assert!(error.contains("line 2: a quoted field") && error.contains("line 3 also reads as a row"), "{error}");
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&laptop), Ok(()));

    network.run_admin("sync @staff.csv --yes --ignore-column note").await.unwrap();
}

#[tokio::test]
async fn lost_enrollment_without_a_session_between_quotes_is_not_revoked() {
    let (network, mut relay, [laptop]) = start_with_lost_enrollments(["bo"]).await;
    fs::write(network.get_path("staff.csv"), "user,groups,note\nada,field,\"away\nbo,field\"\n").unwrap();
    let _ = network.run_admin("sync @staff.csv --yes").await;
    relay.synchronize_directory().await;
    assert!(relay.admit_node(&laptop).is_ok(), "the enrollment of the hidden row is revoked");
}
