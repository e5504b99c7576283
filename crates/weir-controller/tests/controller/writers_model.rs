//! Seeded sequences in which admins, staff lists, SCIM, logins, tokens and expiries change the same people.
//!
//! The controller may refuse a command. The model checks the groups, tokens and revocations that follow, and that a
//! connector enforces them for every credential that has ever been issued. A second test adds the steps of [`faults`].

mod faults;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use weir_controller::OidcConfig;

use crate::{
    scim::{Scim, create_activation, format_members},
    staff::sync_rows,
    support::{provider::Provider, *},
};

const NAMES: [&str; 3] = ["ada", "bo", "cy"];
const SUBJECTS: [&str; 3] = ["1", "2", "3"];
const GROUP_SETS: [&[&str]; 3] = [&["field"], &["ops"], &["field", "ops"]];
const STEP_COUNT: usize = 300;
/// Of the about 90 SCIM requests of a sequence.
const MAX_UNCONFIRMED_COUNT: usize = 3;

/// What `list` shows of the technicians, by name.
type Rows = BTreeMap<String, Value>;

struct User {
    path: String,
    user_name: &'static str,
    external_id: &'static str,
    is_active: bool,
}

struct Token {
    text: String,
    name: String,
    device: Option<&'static str>,
    /// They apply when it is used.
    groups: Option<Value>,
    is_valid: bool,
}

struct Laptop {
    node: Node,
    /// `None` if it has enrolled with a token.
    subject: Option<&'static str>,
    /// A command has ended its credential.
    is_revoked: bool,
}

struct Model {
    scim: Scim,
    provider: Provider,
    has_groups_claim: bool,
    connector: Node,
    rng: StdRng,
    users: Vec<User>,
    /// The SCIM group of `ops`. No SCIM group stands for `field`.
    group: String,
    tokens: Vec<Token>,
    laptops: Vec<Laptop>,
    rows: Rows,
    /// The groups that each technician had when a command last named them.
    groups: BTreeMap<String, Value>,
    /// The technicians whom an admin has revoked, and not reinstated.
    revoked_names: BTreeSet<String>,
    /// The provider's groups, by subject.
    claims: BTreeMap<&'static str, &'static [&'static str]>,
    /// A catch-up has been skipped, so a token for one device keeps its groups until its use, even without other devices.
    may_lack_devices: bool,
    /// That of [`faults`].
    relay: Option<Arc<Mutex<Node>>>,
    unconfirmed_count: usize,
    log: Vec<String>,
}

impl Model {
    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.rng.random_range(0..items.len())]
    }

    async fn load_rows(&self) -> Rows {
        let rows = self.scim.api.network.query_admin("list technicians").await;
        rows.as_array().unwrap().iter().map(|row| (row["name"].as_str().unwrap().into(), row.clone())).collect()
    }

    async fn run_command(&mut self, command: String) -> Option<Value> {
        let result = self.scim.api.network.run_admin(&format!("{command} --json")).await;
        self.log.push(format!("{command}: {:?}", result.as_ref().map(drop)));
        result.ok().map(|text| text.parse().unwrap())
    }

    fn record_groups(&mut self, name: &str, groups: Value) {
        self.groups.insert(name.into(), groups);
        self.tokens.iter_mut().filter(|it| it.name == name).for_each(|it| it.groups = None);
    }

    fn record_revocation(&mut self, name: &str) {
        self.laptops.iter_mut().for_each(|it| it.is_revoked |= it.node.identity.name().as_str() == name);
        self.tokens.iter_mut().for_each(|it| it.is_valid &= it.name != name);
    }

    fn record_token(&mut self, issued: &Value, device: Option<&'static str>, groups: Option<Value>, is_valid: bool) {
        let [name, text] = ["name", "token"].map(|key| issued[key].as_str().unwrap().to_owned());
        // Each invitation has `--re-enroll`, and only one device has a name.
        self.tokens.iter_mut().for_each(|it| it.is_valid &= it.name != name);
        self.revoked_names.remove(&name);
        self.tokens.push(Token { text, name, device, groups, is_valid });
    }

    async fn invite_name(&mut self, name: &str) {
        let (device, groups) = (self.choose_item(&[None, Some("tablet")]), self.choose_item(&GROUP_SETS));
        let (has_groups, expires) = (self.rng.random::<bool>(), self.rng.random_ratio(1, 20));
        let has_groups = has_groups && !(self.may_lack_devices && device.is_some());
        let mut command = format!("invite {name} --re-enroll");
        command.extend(device.map(|device| format!(" --device {device}")));
        command.extend(Some(format!(" --group {}", groups.join(","))).filter(|_| has_groups));
        command.extend(expires.then_some(" --lifetime 1s"));
        let Some(reply) = self.run_command(command).await else { return };
        let is_deferred = device.is_some() && self.rows.get(name).is_some_and(|row| row["device_count"] != 0);
        if has_groups {
            let current = self.groups.get(name).cloned().filter(|_| is_deferred);
            self.record_groups(name, current.unwrap_or(json!(groups)));
        }
        self.record_token(&reply["tokens"][0], device, (has_groups && is_deferred).then(|| json!(groups)), !expires);
        if expires {
            tokio::time::sleep(Duration::from_millis(1100)).await;
        }
    }

    async fn use_token(&mut self) {
        let Some(index) = self.tokens.len().checked_sub(self.rng.random_range(1..=3)) else { return };
        let Token { text, name, device, groups, is_valid } = self.tokens.remove(index);
        self.log.push(format!("enroll {name}, device {device:?}"));
        let result = self.scim.api.network.enroll(&text, &format!("laptop-{}", self.log.len())).await;
        assert_eq!(result.is_ok(), is_valid, "{result:?}: {:#?}", self.log);
        let Ok(node) = result else { return };
        if let Some(groups) = groups {
            self.record_groups(&name, groups);
        }
        self.laptops
            .iter_mut()
            .for_each(|it| it.is_revoked |= device.is_none() && it.node.identity.name().as_str() == name);
        self.laptops.push(Laptop { node, subject: None, is_revoked: false });
    }

    async fn sign_in(&mut self, subject: &'static str) {
        let (email, groups) = (self.choose_item(&NAMES), self.choose_item(&GROUP_SETS));
        self.provider.set_claims(subject, json!({ "email": email, "groups": groups }));
        self.claims.insert(subject, groups);
        let result =
            self.provider.sign_in(&self.scim.api.network, subject, &format!("laptop-{}", self.log.len())).await;
        self.log.push(format!(
            "login {subject} as {email} in {groups:?}: {:?}",
            result.as_ref().map(|it| it.identity.name())
        ));
        let Ok(node) = result else { return };
        self.check_login(node.identity.name().to_string(), subject).await;
        self.laptops.push(Laptop { node, subject: Some(subject), is_revoked: false });
    }

    /// The provider has just confirmed `subject` for the technician `name`.
    async fn check_login(&mut self, name: String, subject: &str) {
        let groups = self.claims[subject];
        let user = self.users.iter().find(|user| user.external_id == subject);
        assert!(user.is_none_or(|user| user.is_active) && !self.revoked_names.contains(&name), "{:#?}", self.log);
        if self.has_groups_claim {
            let actual = list_groups(&self.load_rows().await[&name]["groups"]);
            // SCIM decides who of its users is in `ops`.
            let is_decided = |group: &str| user.is_some() && group == "ops";
            let expected = groups.iter().filter(|it| !is_decided(it));
            assert!(actual.iter().filter(|it| !is_decided(it)).eq(expected), "{:#?}", self.log);
            let actual = json!(actual);
            if self.groups.get(&name) != Some(&actual) {
                self.record_groups(&name, actual);
            }
        }
    }

    async fn sync_staff(&mut self) {
        let staff: Vec<_> =
            NAMES.into_iter().skip(self.rng.random_range(0..2)).map(|it| (it, self.choose_item(&GROUP_SETS))).collect();
        let text: String = staff.iter().map(|(name, groups)| format!("{name},{}\n", groups.join(" "))).collect();
        let result = sync_rows(&self.scim.api.network, &text, "--yes --reinstate").await;
        self.log.push(format!("sync {text:?}: {:?}", result.as_ref().map(|it| it["changes"].to_string())));
        let Ok(reply) = result else { return };
        for change in reply["changes"].as_array().unwrap() {
            let name = change["name"].as_str().unwrap();
            match staff.iter().find(|it| it.0 == name) {
                Some((_, groups)) => {
                    self.revoked_names.remove(name);
                    self.record_groups(name, json!(groups));
                }
                None => {
                    self.revoked_names.insert(name.into());
                    self.record_revocation(name);
                }
            }
        }
        for issued in reply["tokens"].as_array().unwrap() {
            assert!(self.users.iter().all(|user| issued["name"] != user.user_name), "{:#?}", self.log);
            self.record_token(issued, None, None, true);
        }
    }

    async fn run_admin_step(&mut self) {
        let (name, subject, groups) =
            (self.choose_item(&NAMES), self.choose_item(&SUBJECTS), self.choose_item(&GROUP_SETS));
        match self.rng.random_range(0..10) {
            0..=3 => self.invite_name(name).await,
            4 if self.run_command(format!("set-groups {name} {}", groups.join(" "))).await.is_some() => {
                self.record_groups(name, json!(groups));
            }
            5 if self.run_command(format!("revoke {name}")).await.is_some() => {
                self.revoked_names.insert(name.into());
                self.record_revocation(name);
            }
            6 if self.run_command(format!("revoke {name} --device default")).await.is_some() => {
                self.tokens.iter_mut().for_each(|it| it.is_valid &= it.name != name || it.device.is_some());
            }
            7 => _ = self.run_command(format!("link {name} {subject}")).await,
            8 if self.run_command(format!("link {name} --none")).await.is_some() => {
                let is_unlinked = |it: &Laptop| it.subject.is_some() && it.node.identity.name().as_str() == name;
                self.laptops.iter_mut().for_each(|it| it.is_revoked |= is_unlinked(it));
            }
            9 => self.sync_staff().await,
            _ => {}
        }
    }

    /// Returns the technician of the user at `path`.
    async fn find_technician(&self, path: &str) -> String {
        let entries = self.scim.api.network.query_admin("audit --limit 100000").await;
        let is_creation =
            |it: &&Value| it["action"] == "add-scim-user" && path.ends_with(it["detail"].as_str().unwrap());
        entries.as_array().unwrap().iter().find(is_creation).unwrap()["subject"].as_str().unwrap().into()
    }

    async fn send_request(&mut self, line: String, body: Value) -> Option<Value> {
        let (mut status, mut reply) = self.scim.send_request(&line, body.clone()).await;
        // On a busy machine the relay can confirm a removal late. Once it has, one repetition must get the final answer.
        if let Some(relay) = self.relay.as_ref().filter(|_| status == 503) {
            self.unconfirmed_count += 1;
            assert!(reply["detail"].as_str().unwrap().contains("fewer than half of the relays"), "{reply}");
            assert!(self.unconfirmed_count <= MAX_UNCONFIRMED_COUNT, "{line}: {:#?}", self.log);
            relay.lock().await.synchronize_directory().await;
            (status, reply) = self.scim.send_request(&line, body.clone()).await;
            if line.starts_with("DELETE") {
                assert_eq!(status, 404, "the first request has not deleted the user: {:#?}", self.log);
                status = 204;
            }
        }
        self.log.push(format!("{line} {body}: {status}"));
        assert!(status < 300 || status == 409, "{reply}: {:#?}", self.log);
        (status < 300).then_some(reply)
    }

    async fn run_scim_step(&mut self) {
        let (user_name, external_id) = (self.choose_item(&NAMES), self.choose_item(&SUBJECTS));
        let index = self.rng.random_range(0..2);
        let Some(path) = self.users.get(index).map(|user| user.path.clone()) else {
            let body = json!({ "userName": user_name, "externalId": external_id });
            let Some(reply) = self.send_request("POST Users".into(), body).await else { return };
            let path = format!("Users/{}", reply["id"].as_str().unwrap());
            let name = self.find_technician(&path).await;
            self.tokens.iter_mut().filter(|it| it.name == name).for_each(|it| it.groups = None);
            return self.users.push(User { path, user_name, external_id, is_active: true });
        };
        let (name, is_set) = (self.find_technician(&path).await, self.rng.random_ratio(2, 3));
        let create_patch = |operation: Value| json!({ "Operations": [operation] });
        match self.rng.random_range(0..8) {
            0 | 1 => {
                let body = json!({ "userName": user_name, "externalId": external_id });
                if self.send_request(format!("PUT {path}"), body).await.is_some() {
                    (self.users[index].user_name, self.users[index].external_id) = (user_name, external_id);
                }
            }
            2 | 3 => {
                let operation = json!({ "op": if is_set { "add" } else { "remove" }, "path": "members", "value": format_members(&[path]) });
                self.send_request(format!("PATCH {}", self.group), create_patch(operation)).await.unwrap();
                let mut groups = self.groups.get(&name).map(list_groups).unwrap_or_default();
                groups.retain(|group| group != "ops");
                groups.extend(is_set.then(|| "ops".into()));
                self.record_groups(&name, json!(groups));
            }
            choice => {
                let is_deletion = choice == 4;
                let (method, is_active) = if is_deletion { ("DELETE", false) } else { ("PATCH", is_set) };
                self.send_request(format!("{method} {path}"), create_patch(create_activation(is_active)))
                    .await
                    .unwrap();
                self.users[index].is_active = is_active;
                if !is_active {
                    // Whatever account the person has reached by subject or by name, it ends.
                    let User { user_name, external_id, .. } = self.users[index];
                    self.laptops.iter_mut().for_each(|it| it.is_revoked |= it.subject == Some(external_id));
                    self.record_revocation(&name);
                    let mut others = Vec::new();
                    for user in &self.users {
                        others.push(self.find_technician(&user.path).await);
                    }
                    if !others.iter().any(|other| other == user_name) {
                        self.record_revocation(user_name);
                    }
                }
                if is_deletion {
                    self.users.remove(index);
                    self.record_groups(&name, json!([]));
                }
            }
        }
    }

    async fn check_access(&mut self) {
        self.rows = self.load_rows().await;
        self.connector.synchronize_directory().await;
        for (name, row) in self.rows.iter().filter(|(_, row)| row["state"] != "revoked") {
            assert!(!self.revoked_names.contains(name), "{name}: {:#?}", self.log);
            assert_eq!(row["groups"], self.groups.get(name).cloned().unwrap_or(json!([])), "{name}: {:#?}", self.log);
        }
        let mut device_counts = BTreeMap::new();
        for Laptop { node, is_revoked, .. } in
            self.laptops.iter().filter(|it| self.connector.admit_node(&it.node).is_ok())
        {
            let name = node.identity.name().as_str();
            let groups = list_groups(&self.rows[name]["groups"]);
            let access = ["tickets", "ssh"].map(|service| self.connector.is_authorized(node, service));
            assert!(!is_revoked, "{name}: {:#?}", self.log);
            assert_eq!(access, [!groups.is_empty(), groups.contains(&"ops".into())], "{name}: {:#?}", self.log);
            *device_counts.entry(name).or_insert(0) += 1;
        }
        for (name, row) in &self.rows {
            assert_eq!(row["device_count"], *device_counts.get(name.as_str()).unwrap_or(&0), "{name}: {:#?}", self.log);
        }
    }
}

fn list_groups(groups: &Value) -> Vec<String> {
    serde_json::from_value(groups.clone()).unwrap()
}

async fn run_sequence(seed: u64, has_faults: bool) {
    let (provider, has_groups_claim) = (Provider::start().await, seed % 2 == 1);
    let oidc = OidcConfig { groups_claim: has_groups_claim.then(|| "groups".into()), ..provider.create_config() };
    let scim = Scim::start_with(Some(oidc)).await;
    scim.api.network.run_admin("allow-removals 1000").await.unwrap();
    let mut model = Model {
        connector: scim.api.network.add_node("york-0").await,
        group: scim.create_group("ops", &[]).await,
        scim,
        provider,
        has_groups_claim,
        rng: StdRng::seed_from_u64(seed),
        users: Vec::new(),
        tokens: Vec::new(),
        laptops: Vec::new(),
        rows: Rows::new(),
        groups: BTreeMap::new(),
        revoked_names: BTreeSet::new(),
        claims: BTreeMap::new(),
        may_lack_devices: false,
        relay: None,
        unconfirmed_count: 0,
        log: vec![format!("seed {seed}")],
    };
    let mut faults = if has_faults { Some(faults::Faults::start(&mut model).await) } else { None };
    for index in 0..STEP_COUNT {
        // A renewal reads its device's directory, whose name must differ from that of the next device.
        model.log.extend(has_faults.then(|| format!("step {index}")));
        if let Some(faults) = &mut faults
            && model.rng.random_ratio(1, 4)
        {
            faults.run_step(&mut model).await;
            model.check_access().await;
        }
        match (model.rng.random_range(0..10), model.choose_item(&SUBJECTS)) {
            (0..=3, _) => model.run_admin_step().await,
            (4..=6, _) => model.run_scim_step().await,
            (7, _) => model.use_token().await,
            (_, subject) => model.sign_in(subject).await,
        }
        model.check_access().await;
    }
    let login_count = model.laptops.iter().filter(|it| it.subject.is_some()).count();
    println!("seed {seed}: {login_count} logins among {} devices", model.laptops.len());
    model.scim.api.network.stop_replica(0).await;
}

/// `WEIR_MODEL_SEEDS=FIRST..END` replaces `default_seeds`.
async fn run_sequences(default_seeds: &str, has_faults: bool) {
    let seeds = std::env::var("WEIR_MODEL_SEEDS").unwrap_or(default_seeds.into());
    let (first_seed, end_seed) = seeds.split_once("..").unwrap();
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        run_sequence(seed, has_faults).await;
    }
}

#[tokio::test]
async fn access_follows_the_owner_of_each_field() {
    run_sequences("0..4", false).await;
}

#[tokio::test]
async fn access_outlasts_renewals_expiries_freezes_and_restorations() {
    run_sequences("0..2", true).await;
}
