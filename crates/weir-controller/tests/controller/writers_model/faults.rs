//! Renewals, expiring grants, frozen requests and restorations, none of which may change what the commands have set.

use std::{sync::Arc, time::Duration};

use rand::RngExt;
use serde_json::json;
use tokio::{sync::Mutex, task::JoinSet};

use super::{GROUP_SETS, Model, NAMES};
use crate::{interruptions::abandon_command, json_api::CLIENT_TIMEOUT, scim::create_activation, support::*};

pub struct Faults {
    /// It polls unless it is locked, and so confirms each command.
    relay: Arc<Mutex<Node>>,
    _tasks: JoinSet<()>,
    backups: Vec<String>,
}

impl Faults {
    pub async fn start(model: &mut Model) -> Self {
        let (relay, mut tasks) =
            (Arc::new(Mutex::new(model.scim.api.network.add_node("relay-0").await)), JoinSet::new());
        relay.lock().await.synchronize_directory().await;
        model.relay = Some(relay.clone());
        let polling_relay = relay.clone();
        tasks.spawn(async move {
            loop {
                if polling_relay.lock().await.poll_directory(Duration::from_millis(200)).await.is_err() {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
        });
        Self { relay, _tasks: tasks, backups: Vec::new() }
    }

    pub async fn run_step(&mut self, model: &mut Model) {
        match model.rng.random_range(0..20) {
            0..=1 => {
                let name = format!("backup-{}.db", model.log.len());
                model.run_command(format!("backup @{name}")).await.unwrap();
                self.backups.push(name);
            }
            2..=4 => self.restore_database(model).await,
            5..=7 => model.abandon_group_change().await,
            8..=9 => model.abandon_invitation().await,
            10 => model.abandon_activation().await,
            11 => model.wait_for_expired_grant().await,
            _ => model.renew_credential().await,
        }
    }

    /// Restores a backup or only the key. With a command before the relay returns, the two logs must be merged.
    async fn restore_database(&self, model: &mut Model) {
        let backup = self.backups.get(model.rng.random_range(0..=self.backups.len())).map(String::as_str);
        let (has_branch, network) = (model.rng.random(), &mut model.scim.api.network);
        model.log.push(format!("restore {backup:?}, has_branch {has_branch}"));
        let mut relay = self.relay.lock().await;
        relay.synchronize_directory().await;
        network.restore_disk(backup).await;
        if has_branch {
            network.run_admin("skip-catch-up").await.unwrap();
            network.run_admin(&format!("add-token branch-{} --role auditor", model.log.len())).await.unwrap();
            // The skip may void a valid token. A void one must stay so.
            model.tokens.retain(|token| !token.is_valid);
            model.may_lack_devices = true;
        }
        relay.synchronize_directory().await;
    }
}

impl Model {
    async fn abandon_group_change(&mut self) {
        let (name, old_groups, groups) =
            (self.choose_item(&NAMES), self.choose_item(&GROUP_SETS), self.choose_item(&GROUP_SETS));
        let [old_command, command] = [old_groups, groups].map(|it| format!("set-groups {name} {}", it.join(" ")));
        // After a refusal of the later command, the earlier one could rightly take effect.
        if self.run_command(command.clone()).await.is_some() {
            self.record_groups(name, json!(groups));
            self.run_after_abandoned(&old_command, &command).await;
        }
    }

    async fn abandon_invitation(&mut self) {
        let name = self.choose_item(&NAMES);
        if self.run_command(format!("revoke {name}")).await.is_none() {
            return;
        }
        let mut names = vec![name.to_owned()];
        // If another technician has the name as its `userName`, a repetition must name that one too.
        if let Some(user) = self.users.iter().find(|user| user.user_name == name) {
            let other = self.find_technician(&user.path).await;
            if other != name && self.rows[&other]["state"] != "revoked" {
                assert!(self.run_command(format!("revoke {name}")).await.is_none(), "{:#?}", self.log);
                names.push(other);
            }
        }
        self.run_after_abandoned(&format!("invite {name} --re-enroll"), &format!("revoke {}", names.join(" "))).await;
        for name in names {
            self.record_revocation(&name);
            self.revoked_names.insert(name);
        }
    }

    async fn run_after_abandoned(&mut self, old_command: &str, command: &str) {
        self.log.push(format!("{command}, before the abandoned {old_command}"));
        let network = &self.scim.api.network;
        abandon_command(network, old_command, async || _ = network.run_admin(command).await.unwrap()).await;
    }

    /// The provider gives up an activation of an inactive user, and repeats the deactivation.
    async fn abandon_activation(&mut self) {
        let Some(user) = self.users.iter().find(|user| !user.is_active) else { return };
        let (scim, line) = (&self.scim, format!("PATCH {}", user.path));
        let deactivate_user = async {
            tokio::time::sleep(CLIENT_TIMEOUT).await;
            assert_eq!(scim.patch_resource(&user.path, create_activation(false)).await.0, 200);
        };
        let body = json!({ "Operations": [create_activation(true)] });
        let (status, _) = scim.api.send_delayed_request("/scim/v2/", &scim.token, &line, body, deactivate_user).await;
        let (_, resource) = scim.send_request(&format!("GET {}", user.path), json!(null)).await;
        self.log.push(format!("abandoned {line}: {status}"));
        assert_eq!(resource["active"], false, "{:#?}", self.log);
    }

    async fn wait_for_expired_grant(&mut self) {
        let (name, group) = (self.choose_item(&NAMES), self.choose_item(&["field", "ops"]));
        if self.run_command(format!("grant {name} {group} --for 1s")).await.is_some() {
            let network = &self.scim.api.network;
            let has_ended = async || {
                let rows = network.query_admin("list technicians").await;
                rows.as_array().unwrap().iter().all(|row| row["grants"] == json!([]))
            };
            wait_until("the grant has ended", has_ended).await;
        }
    }

    async fn renew_credential(&mut self) {
        let Some(index) = self.laptops.len().checked_sub(self.rng.random_range(1..=4)) else { return };
        let laptop = &mut self.laptops[index];
        let was_admitted = self.connector.admit_node(&laptop.node).is_ok();
        let (result, name) = (laptop.node.renew_identity().await, laptop.node.identity.name().to_string());
        self.log.push(format!("renew {name}, subject {:?}: {result:?}", laptop.subject));
        assert!(result.is_err() || was_admitted, "{:#?}", self.log);
        assert!(result.is_ok() || !was_admitted || laptop.subject.is_some(), "{:#?}", self.log);
        if let (Ok(()), Some(subject)) = (result, laptop.subject) {
            self.check_login(name, subject).await;
        }
    }
}
