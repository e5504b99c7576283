//! The groups that `invite` without `--group` gives to a name that has not enrolled.
//!
//! They are those of the name's last `sync`, `set-groups` or `invite --group`. No restoration changes that.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;

use crate::{
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::*,
};

const GROUP_SETS: [&[&str]; 3] = [&["field"], &["ops"], &["field", "ops"]];
const NAME_COUNT: usize = 12;
const STEP_COUNT: usize = 60;

#[derive(Default)]
struct InviteeModel {
    name: String,
    groups: &'static [&'static str],
    history: Vec<String>,
}

async fn run_sequence(seed: u64) {
    let (mut network, mut rng) = (Network::start().await, StdRng::seed_from_u64(seed));
    let mut relay = network.add_node("relay-0").await;
    let create_invitee = |index| InviteeModel { name: format!("user-{index}"), ..InviteeModel::default() };
    let mut invitees: Vec<_> = (0..NAME_COUNT).map(create_invitee).collect();
    for invitee in &invitees {
        network.invite(&invitee.name).await;
    }
    network.run_admin("backup @backup-0").await.unwrap();
    let mut backup_step = 0;
    for step in 1..=STEP_COUNT {
        match rng.random_range(0..6) {
            0 => {
                backup_step = step;
                network.run_admin(&format!("backup @backup-{step}")).await.unwrap();
                invitees.iter_mut().for_each(|invitee| invitee.history.push("backup".into()));
            }
            1 => {
                restore_and_recover(&mut network, &mut relay, Some(&format!("backup-{backup_step}"))).await;
                for invitee in &mut invitees {
                    invitee.history.push("restore".into());
                }
            }
            2 => {
                let mut rows = Vec::new();
                for invitee in &mut invitees {
                    let groups = GROUP_SETS[rng.random_range(0..GROUP_SETS.len())];
                    rows.push(format!("{},{}", invitee.name, groups.join(" ")));
                    invitee.groups = groups;
                    invitee.history.push(format!("sync {}", groups.join(" ")));
                }
                sync_rows(&network, &rows.join("\n"), "--yes").await.unwrap();
            }
            _ => {
                for invitee in &mut invitees {
                    run_name_command(&network, &mut rng, invitee).await;
                }
            }
        }
    }
}

async fn run_name_command(network: &Network, rng: &mut StdRng, invitee: &mut InviteeModel) {
    let (name, groups) = (invitee.name.clone(), GROUP_SETS[rng.random_range(0..GROUP_SETS.len())]);
    let command = match rng.random_range(0..5) {
        0 => {
            invitee.groups = groups;
            format!("set-groups {name} {}", groups.join(" "))
        }
        choice @ (1 | 2) => {
            invitee.groups = groups;
            format!("invite {name} --group {}{}", groups.join(","), if choice == 1 { "" } else { " --re-enroll" })
        }
        _ => format!("invite {name}"),
    };
    invitee.history.push(command.clone());
    let reply = network.query_admin(&command).await;
    if command.starts_with("invite") {
        let actual = &reply["tokens"][0]["groups"];
        assert_eq!(*actual, json!(invitee.groups), "{:?}", invitee.history);
    }
}

#[tokio::test]
async fn reissued_token_has_the_groups_of_the_last_command() {
    tokio::join!(run_sequence(0), run_sequence(1), run_sequence(2));
}

/// Returns a restored network and its relay. `bo` is listed with `ops` in `second.db`, and then invited with `field`.
async fn start_with_regrouped_token() -> (Network, Node) {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("backup @first.db").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("first.db")).await;
    sync_rows(&network, "bo,ops", "--yes").await.unwrap();
    network.run_admin("backup @second.db").await.unwrap();
    network.invite("bo --group field").await;
    (network, relay)
}

#[tokio::test]
async fn revocation_keeps_the_groups_of_a_token() {
    for backup in ["third.db", "second.db"] {
        let (mut network, mut relay) = start_with_regrouped_token().await;
        network.run_admin("backup @third.db").await.unwrap();
        restore_and_recover(&mut network, &mut relay, Some(backup)).await;
        network.run_admin("revoke bo").await.unwrap();
        assert_eq!(network.query_admin("invite bo --re-enroll").await["tokens"][0]["groups"], json!(["field"]));
    }
}

#[tokio::test]
async fn groups_set_before_a_merge_replace_those_of_a_lost_invitation() {
    let (mut network, mut relay) = start_with_regrouped_token().await;
    restore_and_fork(&mut network, &mut relay, Some("second.db")).await;
    network.run_admin("set-groups bo field ops").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(network.query_admin("invite bo").await["tokens"][0]["groups"], json!(["field", "ops"]));
}

#[tokio::test]
async fn newer_backup_returns_no_groups_that_were_replaced_in_an_older_one() {
    for (is_revoked, is_listed) in [(false, false), (true, false), (false, true)] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        network.run_admin("backup @older.db").await.unwrap();
        network.invite("bo --group ops").await;
        if is_revoked {
            network.run_admin("revoke bo").await.unwrap();
        }
        network.run_admin("backup @newer.db").await.unwrap();
        restore_and_recover(&mut network, &mut relay, Some("older.db")).await;
        if is_listed {
            sync_rows(&network, "ada,field\nbo,field", "--yes").await.unwrap();
        } else {
            network.invite("bo --re-enroll --group field").await;
        }
        network.run_admin("backup @latest.db").await.unwrap();

        restore_and_recover(&mut network, &mut relay, Some("newer.db")).await;
        assert_eq!(network.query_admin("invite bo --re-enroll").await["tokens"][0]["groups"], json!(["field"]));
        restore_and_recover(&mut network, &mut relay, Some("latest.db")).await;
        assert_eq!(network.query_admin("invite bo --re-enroll").await["tokens"][0]["groups"], json!(["field"]));
    }
}

#[tokio::test]
async fn groups_repeated_before_a_merge_replace_those_of_a_newer_backup() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.invite("bo --group ops").await;
    network.run_admin("backup @first.db").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("first.db")).await;
    network.invite("bo --group field").await;
    network.run_admin("backup @older.db").await.unwrap();
    network.invite("bo --group ops").await;
    network.run_admin("backup @newer.db").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("older.db")).await;
    network.invite("bo --group field").await;
    restore_and_recover(&mut network, &mut relay, Some("newer.db")).await;
    assert_eq!(network.query_admin("invite bo").await["tokens"][0]["groups"], json!(["field"]));
}

#[tokio::test]
async fn lost_invitation_with_the_groups_of_a_newer_backup_keeps_them() {
    let cases = [
        ("bo", &["field"][..], json!(["field"])),
        ("cy", &["ops", "field"], json!(["field"])),
        ("di", &["field", "ops"], json!(["ops"])),
        ("ed", &["field,ops"], json!(["field", "ops"])),
    ];
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.run_admin("backup @older.db").await.unwrap();
    network.invite("bo cy di ed --group field").await;
    network.run_admin("backup @newer.db").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("older.db")).await;
    for (name, invitations, _) in &cases {
        for groups in *invitations {
            network.invite(&format!("{name} --group {groups}")).await;
        }
    }
    restore_and_recover(&mut network, &mut relay, Some("newer.db")).await;
    for (name, _, expected) in cases {
        assert_eq!(network.query_admin(&format!("invite {name}")).await["tokens"][0]["groups"], expected, "{name}");
    }
}

#[tokio::test]
async fn unmarked_groups_repeated_before_a_merge_replace_those_of_a_newer_backup() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.invite("bo cy --group field").await;
    network.run_admin("set-groups cy field").await.unwrap();
    network.run_admin("backup @older.db").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("older.db")).await;
    network.invite("bo cy --group ops").await;
    network.run_admin("backup @newer.db").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("older.db")).await;
    network.invite("bo cy --group field").await;
    for (backup, expected) in [("newer.db", json!(["field"])), ("older.db", json!(["field"]))] {
        restore_and_recover(&mut network, &mut relay, Some(backup)).await;
        let tokens = &network.query_admin("invite bo cy").await["tokens"];
        assert_eq!([&tokens[0]["groups"], &tokens[1]["groups"]], [&expected, &json!(["field"])], "{backup}");
    }
}

#[tokio::test]
async fn revocation_before_a_merge_keeps_no_groups_that_a_lost_invitation_replaced() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    network.invite("bo cy di --group ops").await;
    network.run_admin("backup @backup.db").await.unwrap();
    restore_and_recover(&mut network, &mut relay, Some("backup.db")).await;
    network.invite("bo di --group field").await;
    network.invite("cy --group ops").await;
    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    network.run_admin("set-groups di ops").await.unwrap();
    network.run_admin("revoke bo cy di").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(network.query_admin("invite bo --re-enroll").await["tokens"][0]["groups"], json!(["field"]));
    let tokens = &network.query_admin("invite cy di --re-enroll").await["tokens"];
    assert_eq!([&tokens[0]["groups"], &tokens[1]["groups"]], [&json!(["ops"]); 2]);
}
