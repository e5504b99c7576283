//! Rows and directory entries as earlier releases left them.

use serde_json::json;
use weir_controller::{Controller, MintRequest};
use weir_directory::{AdmissionError, Authority, IdentityOverride};

use crate::{
    audit::{edit_database, start_earlier_network},
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::*,
};

/// Enrolls `name` in the group `ops` without a trace in the directory, as earlier releases did.
pub async fn enroll_unpublished(network: &Network, name: &str) -> Node {
    let controller = Controller::open(network.config.clone(), network.get_state_directory("replica-0")).await.unwrap();
    let request = MintRequest { name: name.parse().unwrap(), groups: vec!["ops".parse().unwrap()] };
    let identity = controller.mint_identities(vec![request]).await.unwrap().remove(0);
    let (state_directory, directory) = (network.get_state_directory(name), controller.load_directory().await.unwrap());
    controller.close().await;
    state_directory.save_identity(&identity).unwrap();
    Node { state_directory, identity, directory }
}

#[tokio::test]
async fn sync_after_a_restoration_revokes_a_leaver_whose_enrollment_is_unpublished() {
    for backup in [Some("backup"), None] {
        let mut network = start_earlier_network().await;
        let (mut relay, early) = (network.add_node("relay-0").await, enroll_unpublished(&network, "early").await);
        network.run_admin("backup @backup").await.unwrap();
        let (late, mut leaver) =
            (enroll_unpublished(&network, "late").await, enroll_unpublished(&network, "leaver").await);
        let (invited, recorded) = (enroll_unpublished(&network, "invited").await, network.add_node("recorded").await);
        restore_and_recover(&mut network, &mut relay, backup).await;
        network.invite("invited").await;
        let rows = "early,ops\nlate,ops\ninvited,\nrecorded,\n";
        sync_rows(&network, rows, "--dry-run").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(relay.admit_node(&leaver), Ok(()));

        sync_rows(&network, rows, "--yes").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked), "the leaver is still admitted");
        assert_eq!(get_refusal(leaver.renew_identity().await), AdmissionError::Revoked.into());
        for mut laptop in [early, late, invited, recorded] {
            laptop.renew_identity().await.unwrap();
            assert_eq!(relay.admit_node(&laptop), Ok(()), "{}", laptop.identity.name());
        }

        // A later list gives the name access only through a new token.
        let reply = sync_rows(&network, &format!("{rows}leaver,field"), "--yes").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(relay.admit_node(&leaver), Err(AdmissionError::Revoked));
        let laptop = network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "new-laptop").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(relay.admit_node(&laptop), Ok(()));
        assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service)), [true, false]);
    }
}

#[tokio::test]
async fn sync_invites_a_name_that_an_earlier_release_reinstated_and_regrouped_after_the_backup() {
    for group in ["field", "ops"] {
        let mut network = start_earlier_network().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @backup").await.unwrap();
        network.add_node("bo --re-enroll --group ops").await;
        relay.synchronize_directory().await;
        // The entry of an earlier release's `revoke`, `invite --re-enroll` and `set-groups`.
        let key_file = network.get_state_directory("replica-0").load_file::<([u8; 32], Authority)>("network-key");
        let (mut contents, head) = (relay.directory.contents().clone(), relay.directory.head());
        let groups = Some(vec![*contents.groups.get(group).unwrap()]);
        contents
            .identities
            .insert("ada".parse().unwrap(), IdentityOverride { minimum_generation: head.version, groups });
        relay.directory =
            key_file.unwrap().unwrap().1.sign_directory(contents, head.version + 1, head.issued_at, head.expires_at);
        network.restore_disk(Some("backup")).await;
        relay.synchronize_directory().await;

        let tokens = &sync_rows(&network, "ada,field\nbo,ops", "--yes").await.unwrap()["tokens"];
        assert_eq!((tokens.as_array().unwrap().len(), &tokens[0]["name"]), (1, &json!("ada")));
        assert_eq!(sync_rows(&network, "ada,field\nbo,ops", "--yes").await.unwrap()["changes"], json!([]));
        network.enroll(tokens[0]["token"].as_str().unwrap(), "ada").await.unwrap();
    }
}

#[tokio::test]
async fn groups_beside_a_revocation_are_no_credential() {
    for is_restored in [false, true] {
        let mut network = Network::start().await;
        let (mut relay, _) = (network.add_node("relay-0").await, network.add_node("ada --group ops").await);
        network.invite("ada --re-enroll --group field").await;
        // The entry becomes a revocation with the group `ops`, as after an earlier release's `set-groups`.
        edit_database(&network, "UPDATE enrollments SET generation = generation - 1 WHERE name = 'ada'").await;
        if is_restored {
            network.run_admin("backup @backup").await.unwrap();
            restore_and_recover(&mut network, &mut relay, Some("backup")).await;
        } else {
            edit_database(&network, "UPDATE invitations SET expires_at = 2").await;
        }
        let identities = network.query_admin("list").await;
        assert_eq!([&identities[0]["name"], &identities[0]["groups"]], [&json!("ada"), &json!(["field"])]);
        assert_eq!(sync_rows(&network, "ada,field", "--yes").await.unwrap()["tokens"][0]["groups"], json!(["field"]));
    }
}

#[tokio::test]
async fn lost_enrollment_with_a_newer_token_stays_a_credential() {
    for is_merged_first in [false, true] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @backup").await.unwrap();
        let ada = network.add_node("ada --group ops").await;
        restore_and_fork(&mut network, &mut relay, Some("backup")).await;
        if is_merged_first {
            relay.synchronize_directory().await;
        }
        network.invite("ada --re-enroll --group ops").await;
        relay.synchronize_directory().await;
        network.run_admin("set-groups ada field").await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!((relay.admit_node(&ada), relay.is_authorized(&ada, "ssh")), (Ok(()), false));
    }
}

#[tokio::test]
async fn rows_from_before_the_addition_of_a_node_do_not_block_its_invitation() {
    let network = Network::start().await;
    network.add_node("york-0").await;
    edit_database(&network, "CREATE TABLE former_rows AS SELECT * FROM enrollments WHERE name = 'york-0'").await;
    network.apply_topology(&TOPOLOGY.replace("york-0", "york-1")).await.unwrap();
    network.apply_topology(TOPOLOGY).await.unwrap();
    edit_database(&network, "INSERT INTO enrollments SELECT * FROM former_rows").await;
    network.add_node("york-0").await;
    network.run_admin("revoke york-0").await.unwrap();
    assert!(network.run_admin("invite york-0").await.unwrap_err().contains("--re-enroll"));
}

#[tokio::test]
async fn admins_have_no_groups_in_the_directory_and_outlast_a_restoration() {
    for is_fork in [false, true] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @backup").await.unwrap();
        for command in [
            "add-admin bo --output @bo",
            "add-admin cy --output @cy",
            "add-admin di --output @di",
            "revoke cy di",
            "add-admin di --output @di-2",
        ] {
            network.run_admin(command).await.unwrap();
        }
        let mut expected_names = vec!["bo", "di"];
        if is_fork {
            restore_and_fork(&mut network, &mut relay, Some("backup")).await;
            network.run_admin("add-admin eve --output @eve").await.unwrap();
            expected_names.push("eve");
        } else {
            restore_and_recover(&mut network, &mut relay, Some("backup")).await;
        }
        relay.synchronize_directory().await;
        for (name, identity) in relay.directory.contents().identities.iter() {
            assert_eq!(identity.groups, None, "{name}");
        }
        let rows = network.query_admin("list").await;
        let admins = rows.as_array().unwrap().iter().filter(|row| row["kind"] == "admin" && row["name"] != "admin");
        assert_eq!(admins.map(|row| row["name"].as_str().unwrap()).collect::<Vec<_>>(), expected_names);
    }
}
