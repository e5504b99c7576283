//! Databases, directories and admin files as earlier releases left them.

use std::{fs, time::Duration};

use weir_directory::{AdmissionError, Authority, SigningKey};
use weir_enrollment::{api::Refusal, get_unix_seconds};

use crate::{
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::{postgresql::PostgreSql, *},
};

/// Runs a command with a file that the signing key `authority` has signed as earlier releases did. That of version
/// 0.1.0 has no `issued_at`.
async fn use_old_credential(
    network: &Network,
    authority: &Authority,
    name: &str,
    issued_at: Option<u64>,
) -> Result<String, String> {
    let (signer, key, key_index) =
        (authority.signing_key(), SigningKey::from([7; 32]), authority.chain().newest_index());
    let (subject, directory) = ((name, 1u64, key.verifying_key()), network.get_state_directory(""));
    let controller = (signer.verifying_key(), [network.addresses[0].to_string()].to_vec());
    match issued_at {
        None => {
            directory.save_file("old", &(key, (subject, key_index, signer.sign("weir/1 admin", &subject)), controller))
        }
        Some(time) => {
            let certificate = (subject, key_index, signer.sign("weir/2 admin", &(subject, time)), issued_at);
            directory.save_file("old", &(key, certificate, controller))
        }
    }
    .unwrap();
    let mut context = network.create_admin_context();
    context.admin.credential = Some(network.get_path("old"));
    network.run_admin_as(&context, "status").await
}

fn is_expired(result: Result<String, String>) -> bool {
    result.is_err_and(|error| error.contains("has expired"))
}

/// Returns a node of the fixture, which dials the replica's present address.
fn load_node(network: &Network, name: &str) -> Node {
    let mut node = Node::load(network.get_state_directory(name));
    node.identity.controllers = vec![network.addresses[0].to_string()];
    node.state_directory.save_identity(&node.identity).unwrap();
    node
}

#[tokio::test]
async fn expiry_of_an_earlier_release_is_fixed_at_the_upgrade_and_outlasts_the_database() {
    // The row that a lifetime of 300 s has left.
    let edit = "INSERT INTO enrollments SELECT 'idle', kind, group_ids, 1, public_keys, key_index, unixepoch() - 300 \
                FROM enrollments WHERE name = 'admin'; UPDATE network SET restored_at = 0";
    let mut network = Network::extract_fixture("de75b2e", edit).await;
    let (authority, now) = (load_authority(&network), get_unix_seconds());
    network.config.admin_credential_lifetime = Duration::from_secs(1000);
    network.start_without_relays().await;
    let mut relay = load_node(&network, "relay-1");
    for is_recovered in [false, true] {
        if is_recovered {
            network.config.admin_credential_lifetime = Duration::from_secs(1_000_000);
            restore_and_fork(&mut network, &mut relay, None).await;
            assert!(is_expired(use_old_credential(&network, &authority, "recent", Some(now - 600)).await));
            relay.synchronize_directory().await;
        }
        use_old_credential(&network, &authority, "recent", Some(now - 600)).await.unwrap();
        assert!(is_expired(use_old_credential(&network, &authority, "unused", Some(now - 1000)).await));
        assert!(use_old_credential(&network, &authority, "idle", Some(now - 600)).await.is_err());
    }
}

#[tokio::test]
async fn network_that_began_with_the_log_accepts_no_certificate_without_an_expiry() {
    let network = Network::start().await;
    for issued_at in [None, Some(get_unix_seconds())] {
        assert!(is_expired(use_old_credential(&network, &load_authority(&network), "grace", issued_at).await));
    }
}

#[tokio::test]
async fn retirement_by_version_0_1_0_does_not_end_its_admin_credentials() {
    let edit = "INSERT INTO audit_log SELECT MAX(sequence) + 1, 1, 'admin', 'retire-keys', '', 'accepted keys: 1 to 1' FROM audit_log";
    let mut network = Network::extract_fixture("0.1.0", edit).await;
    let state_directory = network.get_state_directory("replica-0");
    let (storage_key, mut authority): ([u8; 32], Authority) =
        state_directory.load_file("network-key").unwrap().unwrap();
    authority.oldest_key_index = 1;
    state_directory.save_file("network-key", &(storage_key, authority)).unwrap();
    network.start_without_relays().await;
    let mut context = network.create_admin_context();
    (context.admin.credential, context.admin.controllers) =
        (Some(network.get_path("old")), vec![network.addresses[0].to_string()]);
    let use_old_file = async || {
        fs::copy(network.get_path("replica-0/admin-credential"), network.get_path("old")).unwrap();
        network.run_admin_as(&context, "list").await
    };
    assert_eq!(network.query_admin("status").await["oldest_key_index"], 1);
    use_old_file().await.unwrap();
    network.run_admin("rotate-key").await.unwrap();
    network.run_admin("retire-keys --force").await.unwrap();
    assert!(use_old_file().await.unwrap_err().contains("retired key"));
}

#[tokio::test]
async fn enrollment_that_only_an_earlier_directory_shows_is_listed_renews_and_can_be_revoked() {
    const LONG_NAME: &str = "gus.whose.name.needs.several.parts@example.com";
    let mut network = Network::extract_fixture("de75b2e", "").await;
    network.restore_stopped_disk(Some("backup")).await;
    let [mut first, mut second, mut third, mut gus, hal] =
        ["relay-1", "relay-2", "relay-3", "gus", "hal"].map(|it| load_node(&network, it));
    tokio::join!(first.synchronize_directory(), second.synchronize_directory(), third.synchronize_directory());
    assert_eq!([network.get_state(LONG_NAME).await, network.get_state("hal").await], ["unknown", "absent"]);
    assert_eq!(first.admit_node(&hal), Err(AdmissionError::Revoked));
    gus.renew_identity().await.unwrap();
    assert_eq!(network.get_state(LONG_NAME).await, "enrolled");

    let error = sync_rows(&network, "ada,field", "--yes --max-revocations 1").await.unwrap_err();
    assert!(error.contains("would revoke 3 technicians"), "{error}");
    sync_rows(&network, "ada,field", "--yes").await.unwrap();
    assert_eq!(get_refusal(gus.renew_identity().await), Refusal::from(AdmissionError::Revoked));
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
        let admins = rows
            .as_array()
            .unwrap()
            .iter()
            .filter(|row| row["kind"] == "admin" && row["name"] != "admin" && row["state"] != "revoked");
        assert_eq!(admins.map(|row| row["name"].as_str().unwrap()).collect::<Vec<_>>(), expected_names);
    }
}

#[tokio::test]
async fn node_that_version_0_1_0_removed_and_added_again_is_invited_like_a_new_one() {
    let mut network = Network::extract_fixture("0.1.0-readded", "").await;
    network.start_without_relays().await;
    for name in ["readded", "unused-token"] {
        assert_eq!(network.get_state(name).await, "not-invited");
        network.run_admin(&format!("invite {name}")).await.unwrap();
    }
    for name in ["revoked", "revoked-again"] {
        assert!(network.run_admin(&format!("invite {name}")).await.unwrap_err().contains("--re-enroll"), "{name}");
    }
}

/// The fixture's `backup` stands for the state at the first upgrade, and its database for that after the rollback.
#[tokio::test]
async fn upgrade_after_a_rollback_keeps_the_commands_of_both_releases() {
    let mut reference = Network::extract_fixture("de75b2e", "").await;
    reference.start_without_relays().await;
    let mut network = Network::extract_fixture("de75b2e", "").await;
    fs::copy(network.get_path("replica-0/controller.db"), network.get_path("later.db")).unwrap();
    network.restore_stopped_disk(Some("backup")).await;
    network.run_admin("skip-catch-up").await.unwrap();
    network.run_admin("revoke ada").await.unwrap();
    network.wait_for_own_copy().await;
    network.stop_replica(0).await;
    fs::copy(network.get_path("later.db"), network.get_path("replica-0/controller.db")).unwrap();
    network.start_without_relays().await;

    reference.run_admin("revoke ada").await.unwrap();
    let list_rows = async |network: &Network, command, keys: &[&str]| -> Vec<Vec<_>> {
        let rows = network.query_admin(command).await;
        rows.as_array().unwrap().iter().map(|row| keys.iter().map(|key| row[key].clone()).collect()).collect()
    };
    for command in ["list technicians", "list relays", "list connectors"] {
        let keys = ["name", "state", "groups"];
        assert_eq!(list_rows(&network, command, &keys).await, list_rows(&reference, command, &keys).await);
    }
    let keys = ["actor", "action", "subject"];
    let (actual, expected) = (list_rows(&network, "audit", &keys).await, list_rows(&reference, "audit", &keys).await);
    assert!(expected.iter().all(|row| actual.contains(row)), "{actual:?}");
    network.run_admin("audit --verify").await.unwrap();
}

#[tokio::test]
async fn tables_that_nothing_authenticates_are_neither_merged_nor_deleted() {
    let mut network = Network::extract_fixture("0.1.0", "").await;
    fs::copy(network.get_path("replica-0/controller.db"), network.get_path("earlier.db")).unwrap();
    network.start_without_relays().await;
    network.wait_for_own_copy().await;
    network.stop_replica(0).await;
    let path = network.get_path("replica-0/controller.db");
    fs::copy(network.get_path("earlier.db"), &path).unwrap();
    execute_sqlite(
        &path,
        "INSERT INTO audit_log SELECT MAX(sequence) + 1, 1, 'admin', 'invite', 'di', '' FROM audit_log",
    )
    .await;
    network.start_replica(0).await;
    assert!(network.run_admin("skip-catch-up").await.unwrap_err().contains("After a rollback"));
}

#[tokio::test(flavor = "multi_thread")]
async fn import_waits_until_the_replicas_of_the_earlier_release_have_stopped() {
    let database = PostgreSql::start(reserve_address());
    let mut network = Network::extract_dump("de75b2e", &database);
    network.start_replica(0).await;
    let pool = sqlx::AnyPool::connect(&database.get_url()).await.unwrap();
    let send_heartbeats = async {
        loop {
            sqlx::query("UPDATE network SET heartbeat_count = heartbeat_count + 1").execute(&pool).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        result = network.run_admin("skip-catch-up") => assert!(result.unwrap_err().contains("earlier release")),
        never = send_heartbeats => never,
    }
    database.execute_sql("UPDATE enrollments SET name = 'ada-2' WHERE name = 'ada'");
    wait_until("the import starts", async || network.run_admin("skip-catch-up").await.is_ok()).await;
    assert_ne!(network.get_state("ada-2").await, "absent");
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_of_any_release_without_if_exists_loads_after_recover() {
    let database = PostgreSql::start(reserve_address());
    let clear_database = || database.execute_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    for release in ["0.1.0", "cdf109b", "de75b2e"] {
        clear_database();
        let mut network = Network::extract_dump(release, &database);
        // The second dump is of this release.
        for _ in 0..2 {
            database.save_dump();
            clear_database();
            network.run_admin("recover").await.unwrap();
            database.restore_dump();
            network.start_replica(0).await;
            wait_until("the catch-up ends", async || network.run_admin("skip-catch-up").await.is_ok()).await;
            network.run_admin("access --user ada").await.unwrap();
            network.stop_replica(0).await;
        }
    }
}

#[tokio::test]
async fn revoked_token_of_an_earlier_release_has_set_the_groups_of_a_reinstatement() {
    // `bo` has enrolled and is revoked. A later token without groups was revoked with it.
    let edit = "DELETE FROM invitations WHERE name = 'bo'; \
                INSERT INTO invitations (name, kind, group_ids, generation, secret_hash, expires_at, is_replacement) \
                SELECT name, kind, x'00', generation + 1, zeroblob(32), 9999999999, 1 FROM enrollments WHERE name = 'bo'";
    for (edit, has_groups) in [("", true), (edit, false)] {
        let mut network = Network::extract_fixture("de75b2e", edit).await;
        network.start_without_relays().await;
        let reply = network.query_admin("invite bo --re-enroll").await;
        assert_eq!(!reply["tokens"][0]["groups"].as_array().unwrap().is_empty(), has_groups);
    }
}
