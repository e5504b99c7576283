//! What relays, and the thief of a key or a dump, can learn.

use std::fs;

use weir_directory::{AdmissionError, Scope, encode};

use crate::{
    merge::{copy_disk, restore_and_fork, restore_and_recover},
    support::*,
};

fn contains_name(relay: &Node, name: &str) -> bool {
    let log = fs::read(relay.state_directory.path().join("control-log")).unwrap();
    String::from_utf8_lossy(&[encode(&relay.directory.create_update(0, Scope::Full)), log].concat()).contains(name)
}

#[tokio::test]
async fn relays_restore_enrollments_whose_names_they_cannot_read() {
    let mut network = Network::start().await;
    let groups: Vec<_> = (10..74).map(|index| format!("group-{index}")).collect();
    let declaration = format!("[\"field\", \"ops\", \"{}\"]", groups.join("\", \""));
    network.apply_topology(&TOPOLOGY.replace("[\"field\", \"ops\"]", &declaration)).await.unwrap();
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("backup @backup").await.unwrap();
    let technicians =
        [(8, 1), (22, 1), (23, 1), (40, 3), (64, 64)].map(|(length, count)| ("z".repeat(length), &groups[..count]));
    for (name, groups) in &technicians {
        network.add_node(&format!("{name} --group {}", groups.join(","))).await;
    }
    for (backup, is_fork) in [(Some("backup"), true), (Some("backup"), false), (None, false)] {
        match is_fork {
            true => restore_and_fork(&mut network, &mut relay, backup).await,
            false => restore_and_recover(&mut network, &mut relay, backup).await,
        }
        network.run_admin("revoke --force leaver").await.unwrap();
        relay.synchronize_directory().await;
        assert!(contains_name(&relay, "leaver") && !contains_name(&relay, "zzzzzzzz"));
        let identities = network.query_admin("list technicians").await;
        assert_eq!(identities.as_array().unwrap().len(), technicians.len());
        for (identity, (name, groups)) in identities.as_array().unwrap().iter().zip(&technicians) {
            assert_eq!((&identity["name"], &identity["groups"]), (&name[..].into(), &(*groups).into()));
        }
    }
    // A name cannot address a record of another kind.
    network.run_admin("revoke --force 0+@.cutoff").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(relay.directory.contents().get_cutoff_generation(), 0);
}

#[tokio::test]
async fn merge_revokes_the_earlier_of_two_first_enrollments() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    copy_disk(&mut network, &mut relay).await;
    let first = network.add_node("ada --group ops").await;
    restore_and_fork(&mut network, &mut relay, Some("disk.db")).await;
    let second = network.enroll(&network.invite("ada --group ops").await, "second").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!([relay.admit_node(&first), relay.admit_node(&second)], [Err(AdmissionError::Revoked), Ok(())]);
}

#[tokio::test]
async fn key_and_database_do_not_give_a_delivered_token() {
    let network = Network::start().await;
    fs::write(network.get_path("staff.csv"), "name,groups\nada,field\n").unwrap();
    network.invite("--csv @staff.csv").await;
    let pool =
        sqlx::SqlitePool::connect(&format!("sqlite://{}", network.get_path("replica-0/controller.db").display())).await;
    let seed_count: i64 =
        sqlx::query_scalar("SELECT COUNT(*) FROM delivery_seeds").fetch_one(&pool.unwrap()).await.unwrap();
    assert_eq!(seed_count, 0);
}

#[tokio::test]
async fn client_gets_a_target_only_while_a_connector_of_its_site_reads_no_private_one() {
    let topology = TOPOLOGY.replace("port = 22\n", "port = 22\ntarget = 'vault.internal:2222'\n");
    let mut network = Network::start().await;
    network.apply_topology(&topology).await.unwrap();
    let (mut relay, connector) = (network.add_node("relay-0").await, network.add_node("york-0").await);
    let mut is_public = async |network: &Network| {
        relay.synchronize_directory().await;
        let (name, contents) = ("ssh".parse().unwrap(), relay.directory.contents());
        let target = contents.get_target(&name, contents.services.get("ssh").unwrap());
        assert_eq!(target.unwrap().to_string(), "vault.internal:2222");
        assert!(network.run_admin("topology").await.unwrap().contains("target vault.internal:2222"));
        assert_eq!(network.apply_topology(&topology).await.unwrap(), "No changes.\n");
        let bytes = weir_directory::encode(&relay.directory.create_update(0, weir_directory::Scope::Public));
        String::from_utf8_lossy(&bytes).contains("vault")
    };
    assert!(!is_public(&network).await);
    let version = network.get_version().await;
    connector.send_report().await;
    assert!(!is_public(&network).await && network.get_version().await == version);
    // Version 0.3.0 sends no details.
    connector.send_edited_report(None, &[], |report| report.details = None).await;
    assert!(is_public(&network).await);
    connector.send_edited_report(None, &[], |report| report.details.as_mut().unwrap().is_standby = true).await;
    assert!(is_public(&network).await);
    network.run_admin("backup @backup.db").await.unwrap();
    connector.send_report().await;
    assert!(!is_public(&network).await);
    network.restore_disk(Some("backup.db")).await;
    network.run_admin("skip-catch-up").await.unwrap();
    network.invite("ada").await;
    is_public(&network).await;
    connector.send_report().await;
    assert!(!is_public(&network).await);
}

#[tokio::test]
async fn merge_keeps_a_target_public_or_private() {
    for (backup, is_reader) in [Some("backup.db"), None].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut network = Network::start().await;
        network.apply_topology(&TOPOLOGY.replace("port = 22\n", "port = 22\ntarget = 'vault'\n")).await.unwrap();
        let (mut relay, connector) = (network.add_node("relay-0").await, network.add_node("york-0").await);
        connector.send_edited_report(None, &[], |report| _ = report.details.take_if(|_| !is_reader)).await;
        network.run_admin("backup @backup.db").await.unwrap();
        network.invite("ada").await;
        restore_and_fork(&mut network, &mut relay, backup).await;
        network.invite("bo").await;
        relay.synchronize_directory().await;
        let (name, contents) = ("ssh".parse().unwrap(), relay.directory.contents());
        let service = contents.services.get("ssh").unwrap();
        assert_eq!(contents.get_target(&name, service).unwrap().host, "vault");
        assert_eq!(service.target.as_ref().unwrap().host.is_empty(), is_reader, "{backup:?}");
    }
}
