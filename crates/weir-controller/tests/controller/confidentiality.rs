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
