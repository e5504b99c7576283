//! Applies a topology file to the directory and describes the difference.

mod client_defaults;
mod file;
mod restricted_targets;
mod services;
mod values;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use humantime::format_duration;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use weir_directory::{Connector, Contents, GroupId, Name, Relay, Service, Table, format_port_ranges};
use weir_enrollment::api::Refusal;

use file::Subject;
pub(crate) use file::Topology;
pub(crate) use restricted_targets::find_restricted_targets;
pub use values::RoamingTimeout;
pub(crate) use values::check_addresses;

use crate::{
    account::{Account, Kind, UNKNOWN_GROUPS},
    controller::{Controller, LOCAL_ACTOR},
    error::Error,
    identities::{GroupNames, join_names},
    transaction::{Transaction, WriteMode},
};

/// One entry that an applied topology adds, changes or removes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// `add`, `change` or `remove`.
    pub action: String,
    pub kind: String,
    pub name: String,
    pub before: Option<String>,
    pub after: Option<String>,
}

/// A removal that applying the previous file again would not undo.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub kind: String,
    pub name: Name,
    pub description: String,
}

impl Controller {
    /// Applies the text of a topology file, all or nothing.
    pub async fn apply_topology(&self, text: &str) -> Result<Vec<Change>, Error> {
        let topology = Topology::parse(text)?;
        let apply = |transaction: &mut Transaction<'_>| Ok(transaction.apply_topology(&topology)?);
        Ok(self.write(LOCAL_ACTOR, WriteMode::Command, apply).await?.0)
    }
}

impl Transaction<'_> {
    pub fn apply_topology(&mut self, topology: &Topology<'_>) -> Result<Vec<Change>, Refusal> {
        let previous = self.base.contents();
        self.check_node_names(topology)?;
        find_removed_nodes(previous, topology).iter().try_for_each(|name| self.revoke(name, false))?;
        // Any account of an added node is revoked, and would make its invitation need `--re-enroll`.
        for name in topology.nodes.keys().filter(|name| Kind::find_in_topology(previous, name.as_str()).is_none()) {
            self.accounts.remove(name);
        }
        let mut subjects: BTreeSet<_> = topology.groups.keys().cloned().map(Subject::Group).collect();
        subjects.extend(topology.services.values().flat_map(|service| &service.subjects).cloned());
        let mut allocated = BTreeSet::new();
        let assign_id = |subject: Subject| {
            let previous_id = match &subject {
                Subject::Group(name) => previous.groups.get(name.as_str()),
                Subject::User(name) => previous.users.get(name.as_str()),
            };
            (subject, previous_id.copied().unwrap_or_else(|| self.allocate_group_id(&mut allocated)))
        };
        let ids = subjects.into_iter().map(assign_id).collect();
        replace_contents(&mut self.contents, topology, ids);
        self.fill_new_groups()?;
        self.marks.topology_version = self.entry.version;

        let mut changes = compare_contents(previous, &self.contents);
        if let Some(controllers) = topology.controllers.as_ref().filter(|list| **list != self.authority.controllers) {
            let before = std::mem::replace(&mut self.authority.controllers, controllers.clone());
            changes.extend(create_change("controllers", "", Some(before.join(" ")), Some(controllers.join(" "))));
        }
        for Change { action, kind, name, before, after } in &changes {
            let detail = after.as_ref().or(before.as_ref()).cloned().unwrap_or_default();
            self.record_audit(&format!("{action}-{kind}"), name, detail);
        }
        Ok(changes)
    }

    /// Describes what applying `topology` would destroy.
    pub fn find_losses(&self, topology: &Topology<'_>) -> Vec<Loss> {
        let (removed_groups, mut member_counts) = (find_removed_groups(&self.contents, topology), BTreeMap::new());
        for account in self.accounts.values().take_while(|_| !removed_groups.is_empty()).filter(|it| !it.is_revoked) {
            account.get_effective_groups().into_iter().for_each(|id| *member_counts.entry(id).or_insert(0) += 1);
        }
        let describe_group = |name: &Name| {
            let member_count = self.contents.groups.get(name.as_str()).and_then(|id| member_counts.get(id));
            let description = format!("memberships deleted: {}", member_count.unwrap_or(&0));
            Loss { kind: "group".into(), name: name.clone(), description }
        };
        let describe_node = |name: Name| {
            let kind = self.get_account(&name)?.get_active_kind()?.as_str().into();
            Some(Loss { kind, name, description: "revoked, and needs a new token to return".into() })
        };
        let nodes = find_removed_nodes(&self.contents, topology).into_iter().filter_map(describe_node);
        removed_groups.into_iter().map(describe_group).chain(nodes).collect()
    }

    fn check_node_names(&self, topology: &Topology<'_>) -> Result<(), Refusal> {
        for (name, offset) in &topology.nodes {
            let kind = if topology.relays.contains_key(name) { Kind::Relay } else { Kind::Connector };
            let reserved_kind = self.get_account(name).and_then(Account::get_reserved_kind);
            let current_kind = Kind::find_in_topology(&self.contents, name.as_str()).or(reserved_kind);
            if let Some(other) = current_kind.filter(|current| *current != kind) {
                let message = format!("{name:?} is already the name of {}", other.get_noun_phrase());
                return Err(topology.refuse_at(*offset, message));
            }
        }
        Ok(())
    }

    /// Ids are random, because a counter would repeat the ids that a restored database has forgotten. `allocated` has
    /// those of this write.
    fn allocate_group_id(&self, allocated: &mut BTreeSet<GroupId>) -> GroupId {
        loop {
            let id = GroupId(rand::rng().random());
            if !UNKNOWN_GROUPS.contains(&id) && !self.base.group_ids.contains(&id) && allocated.insert(id) {
                return id;
            }
        }
    }
}

fn find_removed_groups<'a>(contents: &'a Contents, topology: &Topology<'_>) -> Vec<&'a Name> {
    contents.groups.iter().map(|(name, _)| name).filter(|name| !topology.groups.contains_key(*name)).collect()
}

fn find_removed_nodes(contents: &Contents, topology: &Topology<'_>) -> Vec<Name> {
    let names = contents.relays.iter().map(|(name, _)| name).chain(contents.connectors.iter().map(|(name, _)| name));
    names.filter(|name| !topology.nodes.contains_key(*name)).cloned().collect()
}

/// Enrolled relays and connectors keep their keys.
fn replace_contents(contents: &mut Contents, topology: &Topology<'_>, ids: BTreeMap<Subject, GroupId>) {
    let relays = map_values(&topology.relays, |name, (region, addresses)| {
        let keys = contents.relays.get(name).and_then(|relay| relay.keys);
        Relay { region: region.clone(), addresses: addresses.clone(), keys }
    });
    let connectors = map_values(&topology.connectors, |name, site| Connector {
        site: site.clone(),
        keys: contents.connectors.get(name).and_then(|connector| connector.keys),
    });
    contents.relays.replace_all(relays);
    contents.connectors.replace_all(connectors);
    contents.regions.replace_all(map_values(&topology.regions, |_, _| ()));
    contents.sites.replace_all(map_values(&topology.sites, |_, _| ()));
    contents.replace_services(map_values(&topology.services, |_, declaration| Service {
        allowed_groups: declaration.subjects.iter().map(|subject| ids[subject]).collect(),
        ..declaration.service.clone()
    }));
    contents.set_roaming_timeout(topology.roaming_timeout);
    contents.client_defaults.replace_all(topology.client_defaults.clone());
    let (mut groups, mut users) = (BTreeMap::new(), BTreeMap::new());
    for (subject, id) in ids {
        match subject {
            Subject::Group(name) => groups.insert(name, id),
            Subject::User(name) => users.insert(name, id),
        };
    }
    contents.groups.replace_all(groups);
    contents.users.replace_all(users);
}

fn map_values<T, U>(map: &BTreeMap<Name, T>, map_value: impl Fn(&str, &T) -> U) -> BTreeMap<Name, U> {
    map.iter().map(|(name, value)| (name.clone(), map_value(name.as_str(), value))).collect()
}

pub(crate) fn compare_contents(before: &Contents, after: &Contents) -> Vec<Change> {
    let mut before = describe_contents(before);
    let mut changes = Vec::new();
    for (key, description) in describe_contents(after) {
        changes.extend(create_change(key.0, key.1.as_str(), before.remove(&key), Some(description)));
    }
    changes
        .extend(before.into_iter().flat_map(|((kind, name), old)| create_change(kind, name.as_str(), Some(old), None)));
    changes
}

pub(crate) fn create_change(kind: &str, name: &str, before: Option<String>, after: Option<String>) -> Option<Change> {
    let action = match (&before, &after) {
        _ if before == after => return None,
        (None, _) => "add",
        (_, None) => "remove",
        _ => "change",
    };
    Some(Change { action: action.into(), kind: kind.into(), name: name.into(), before, after })
}

/// Describes everything that the topology file controls, by kind and name.
pub(crate) fn describe_contents(contents: &Contents) -> BTreeMap<(&'static str, Name), String> {
    fn describe_table<V: Clone + PartialEq>(
        kind: &'static str,
        table: &Table<V>,
        describe_value: impl Fn(&V) -> String,
    ) -> impl Iterator<Item = ((&'static str, Name), String)> {
        table.iter().map(move |(name, value)| ((kind, name.clone()), describe_value(value)))
    }
    let group_names = GroupNames::new(contents);
    let user_names: HashMap<_, _> = contents.users.iter().map(|(name, id)| (id, name)).collect();
    let describe_relay = |relay: &Relay| format!("region {}, addresses [{}]", relay.region, relay.addresses.join(" "));
    let describe_service = |(name, service): (&Name, &Service)| {
        let groups = join_names(&group_names.get_names(&service.allowed_groups));
        let mut hosts: String = service.hosts.iter().map(|host| format!(", host {host}")).collect();
        hosts.extend(contents.get_target(name, service).map(|target| format!(", target {target}")));
        hosts.extend(service.keep_streams.map(|is_kept| format!(", keep_streams {is_kept}")));
        let timeout = service.roaming_timeout.map(|it| format!(", roaming_timeout {}", format_duration(it)));
        let ports = match service.ports.is_empty() {
            true => format!("port {}", service.port),
            false => format!("ports {}", format_port_ranges(&service.ports)),
        };
        let users: Vec<_> =
            service.allowed_groups.iter().filter_map(|id| user_names.get(id).copied().cloned()).collect();
        let users = if users.is_empty() { String::new() } else { format!(", users [{}]", join_names(&users)) };
        format!("site {}, {ports}{hosts}{}, groups [{groups}]{users}", service.site, timeout.unwrap_or_default())
    };
    let describe_timeout = |timeout| {
        (("setting", "roaming_timeout".parse().expect("the key is a name")), format_duration(timeout).to_string())
    };
    describe_table("region", &contents.regions, |()| String::new())
        .chain(describe_table("site", &contents.sites, |()| String::new()))
        .chain(describe_table("group", &contents.groups, |_| String::new()))
        .chain(describe_table("relay", &contents.relays, describe_relay))
        .chain(describe_table("connector", &contents.connectors, |connector| format!("site {}", connector.site)))
        .chain(contents.services.iter().map(|entry| (("service", entry.0.clone()), describe_service(entry))))
        .chain(describe_table("client-default", &contents.client_defaults, String::clone))
        .chain(contents.get_roaming_timeout().map(describe_timeout))
        .collect()
}
