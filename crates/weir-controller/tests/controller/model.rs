//! Seeded sequences of admin commands, backups, restorations and merges, checked against a model without restorations.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::Value;

use crate::{
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::*,
};

const NAMES: [&str; 3] = ["ada", "bo", "cy"];
const STEP_COUNT: usize = 60;

#[derive(Default)]
struct Technician {
    /// Every credential that the name has had, oldest first.
    laptops: Vec<Node>,
    /// Whether the newest credential is unrevoked.
    is_enrolled: bool,
    groups: Vec<String>,
    /// The unused token and its groups.
    token: Option<(String, Vec<String>)>,
    used_token: Option<String>,
}

struct Model {
    network: Network,
    relay: Node,
    rng: StdRng,
    technicians: BTreeMap<&'static str, Technician>,
    /// The group that may use `ssh`. Only the file in which it is `extra` declares that group.
    ssh_group: &'static str,
    backups: Vec<Option<String>>,
    /// The controller has not merged the relay's directory yet.
    is_forked: bool,
    log: Vec<String>,
}

impl Model {
    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.rng.random_range(0..items.len())].clone()
    }

    fn choose_groups(&mut self) -> Vec<String> {
        let groups =
            self.choose_item(&[&["field"][..], &["ops"], &["field", "ops"], &[self.ssh_group]].map(<[_]>::to_vec));
        groups.into_iter().map(String::from).collect()
    }

    async fn run_command(&mut self, command: String) -> Option<Value> {
        let result = self.network.run_admin(&format!("{command} --json")).await;
        self.log.push(format!("{command}: {:?}", result.as_ref().map(drop)));
        result.ok().map(|text| text.parse().unwrap())
    }

    fn record_tokens(&mut self, reply: &Value) {
        for issued in reply["tokens"].as_array().unwrap() {
            let token = serde_json::from_value(vec![issued["token"].clone(), issued["groups"].clone()].into()).unwrap();
            self.technicians.get_mut(issued["name"].as_str().unwrap()).unwrap().token = Some(token);
        }
    }

    fn record_groups(&mut self, name: &str, groups: Vec<String>) {
        let technician = self.technicians.get_mut(name).unwrap();
        technician.token.iter_mut().for_each(|(_, token_groups)| token_groups.clone_from(&groups));
        technician.groups = groups;
    }

    async fn revoke_name(&mut self, name: &str) {
        self.run_command(format!("revoke --force {name}")).await.unwrap();
        let technician = self.technicians.get_mut(name).unwrap();
        (technician.is_enrolled, technician.token) = (false, None);
    }

    async fn enroll_name(&mut self, name: &'static str) {
        if self.technicians[name].token.is_none() {
            let (groups, is_enrolled) = (self.choose_groups().join(","), self.technicians[name].is_enrolled);
            let keeps_groups = is_enrolled && self.rng.random();
            let option = if keeps_groups { String::new() } else { format!(" --group {groups}") };
            let reply = self.run_command(format!("invite {name} --re-enroll{option}")).await;
            self.record_tokens(&reply.unwrap_or_else(|| panic!("{:#?}", self.log)));
            let Technician { token, groups, .. } = &self.technicians[name];
            assert!(!keeps_groups || token.as_ref().unwrap().1 == *groups, "{:#?}", self.log);
        }
        self.log.push(format!("enroll {name}"));
        let technician = self.technicians.get_mut(name).unwrap();
        let (token, groups) = technician.token.take().unwrap();
        let laptop = self.network.enroll(&token, &format!("laptop-{}", self.log.len())).await;
        technician.laptops.push(laptop.unwrap_or_else(|error| panic!("{error}: {:#?}", self.log)));
        (technician.is_enrolled, technician.groups, technician.used_token) = (true, groups, Some(token));
    }

    async fn apply_policy(&mut self) {
        // A fork removes no group that it does not know, which the model does not track.
        if !self.is_forked || self.ssh_group != "extra" {
            self.ssh_group = self.choose_item(&["field", "ops", "extra"]);
        }
        let mut topology = TOPOLOGY.replace("[\"ops\"]", &format!("[{:?}]", self.ssh_group));
        if self.ssh_group == "extra" {
            topology = topology.replace("\"ops\"]", "\"ops\", \"extra\"]");
        } else {
            for Technician { groups, token, .. } in self.technicians.values_mut() {
                let lists = token.iter_mut().map(|(_, groups)| groups).chain([groups]);
                lists.for_each(|groups| groups.retain(|group| group != "extra"));
            }
        }
        self.log.push(format!("apply with ssh for {}", self.ssh_group));
        self.network.apply_topology(&topology).await.unwrap();
    }

    /// Returns whether the list, which lacks `leaver`, was applied.
    async fn sync_staff(&mut self, leaver: &str) -> bool {
        let staff: Vec<_> = NAMES.into_iter().filter(|it| *it != leaver).map(|it| (it, self.choose_groups())).collect();
        let rows: String = staff.iter().map(|(name, groups)| format!("{name},{}\n", groups.join(" "))).collect();
        let result = sync_rows(&self.network, &rows, "--yes --reinstate").await;
        self.log.push(format!("sync {rows:?}: {:?}", result.as_ref().map(drop)));
        assert!(result.is_ok() || self.is_forked, "{:#?}", self.log);
        let Ok(reply) = result else { return false };
        for (name, groups) in staff {
            self.record_groups(name, groups);
        }
        self.record_groups(leaver, Vec::new());
        self.record_tokens(&reply);
        true
    }

    async fn set_groups(&mut self, name: &str) {
        let groups = self.choose_groups();
        match self.run_command(format!("set-groups {name} {}", groups.join(" "))).await {
            Some(_) => self.record_groups(name, groups),
            None => assert!(self.is_forked || !self.technicians[name].is_enrolled, "{:#?}", self.log),
        }
    }

    async fn restore_backup(&mut self) {
        let backup = self.choose_item(&self.backups.clone());
        self.is_forked = self.rng.random();
        self.log.push(format!("restore {backup:?}, fork: {}", self.is_forked));
        if self.is_forked {
            restore_and_fork(&mut self.network, &mut self.relay, backup.as_deref()).await;
            self.run_fork().await;
        } else {
            restore_and_recover(&mut self.network, &mut self.relay, backup.as_deref()).await;
        }
        for (name, technician) in &mut self.technicians {
            // A merged revocation voids a token of the fork.
            if self.network.get_state(name).await != "invited" {
                technician.token = None;
            }
            if let Some(token) = &technician.used_token {
                assert!(self.network.enroll(token, "other").await.is_err(), "{:#?}", self.log);
            }
        }
    }

    async fn run_fork(&mut self) {
        let mut leavers = Vec::new();
        for _ in 0..self.rng.random_range(0..4) {
            let name = self.choose_item(&NAMES);
            match self.rng.random_range(0..6) {
                0 | 1 => self.apply_policy().await,
                // A leaver that the fork does not know is revoked only after the merge.
                _ if !leavers.is_empty() => {}
                2 | 3 => self.set_groups(name).await,
                4 => self.revoke_name(name).await,
                _ => leavers.extend(self.sync_staff(name).await.then_some(name)),
            }
        }
        self.log.push("merge".into());
        self.is_forked = false;
        self.check_access().await;
        for name in leavers {
            self.revoke_name(name).await;
        }
    }

    async fn run_step(&mut self) {
        let name = self.choose_item(&NAMES);
        match self.rng.random_range(0..12) {
            0..=2 => self.enroll_name(name).await,
            3 | 4 => self.set_groups(name).await,
            5 => self.revoke_name(name).await,
            6 => self.apply_policy().await,
            7 => {
                self.sync_staff(name).await;
                let leaver = self.technicians.get_mut(name).unwrap();
                (leaver.is_enrolled, leaver.token) = (false, None);
                let is_served =
                    |(other, it): (&&str, &Technician)| *other == name || it.is_enrolled || it.token.is_some();
                assert!(self.technicians.iter().all(is_served), "{:#?}", self.log);
            }
            8 | 9 => {
                let file_name = format!("backup-{}", self.backups.len());
                self.run_command(format!("backup @{file_name}")).await.unwrap();
                self.backups.push(Some(file_name));
            }
            _ => self.restore_backup().await,
        }
    }

    async fn check_access(&mut self) {
        self.relay.synchronize_directory().await;
        assert_eq!(self.relay.admit_node(&self.relay), Ok(()), "{:#?}", self.log);
        for (name, Technician { laptops, is_enrolled, groups, .. }) in &self.technicians {
            for (index, laptop) in laptops.iter().enumerate() {
                let is_current = *is_enrolled && index + 1 == laptops.len();
                let is_member = |group: &str| is_current && groups.iter().any(|it| it == group);
                let expected = [is_member(self.ssh_group), is_member(self.ssh_group) || is_member("field")];
                let is_admitted = self.relay.admit_node(laptop).is_ok();
                let access = ["ssh", "tickets"].map(|service| is_admitted && self.relay.is_authorized(laptop, service));
                assert_eq!(access, expected, "laptop {index} of {name}: {:#?}", self.log);
            }
        }
    }
}

/// `WEIR_MODEL_SEEDS=FIRST..END` runs other seeds.
#[tokio::test]
async fn access_follows_the_confirmed_commands_through_restorations() {
    let seeds = std::env::var("WEIR_MODEL_SEEDS").unwrap_or("0..4".into());
    let (first_seed, end_seed) = seeds.split_once("..").unwrap();
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        let network = Network::start().await;
        let mut model = Model {
            relay: network.add_node("relay-0").await,
            network,
            rng: StdRng::seed_from_u64(seed),
            technicians: NAMES.map(|name| (name, Technician::default())).into(),
            ssh_group: "ops",
            backups: vec![None],
            is_forked: false,
            log: vec![format!("seed {seed}")],
        };
        for _ in 0..STEP_COUNT {
            model.run_step().await;
            model.check_access().await;
        }
        model.network.stop_replica(0).await;
    }
}
