//! Applies a topology file to the directory and describes the difference.

mod file;
mod services;

use std::collections::BTreeMap;

use humantime::format_duration;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use weir_directory::{Connector, Contents, GroupId, Name, Relay, Service, Table, format_port_ranges};

pub use file::RoamingTimeout;
pub(crate) use file::{Topology, check_addresses};

use crate::{
    controller::{Controller, LOCAL_ACTOR},
    edit_versions::Field,
    error::Error,
    identities::{GroupNames, find_active_kind, join_names},
    records::{ADMIN_GROUPS, Kind, UNKNOWN_GROUPS, delete_record, load_records},
    transaction::Transaction,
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
        let mut transaction = self.begin_transaction(LOCAL_ACTOR).await?;
        let changes = transaction.apply_topology(&topology).await?;
        transaction.commit().await?;
        Ok(changes)
    }
}

impl Controller {
    /// Counts each group's members, if `topology` removes a group. It reads all rows, so it must not hold the write lock.
    pub(crate) async fn count_lost_members(&self, topology: &Topology<'_>) -> Result<BTreeMap<Name, usize>, Error> {
        let mut member_counts = BTreeMap::new();
        if !find_removed_groups(&self.get_snapshot().contents, topology).is_empty() {
            for group in self.list_identities().await?.into_iter().flat_map(|identity| identity.groups) {
                *member_counts.entry(group).or_default() += 1;
            }
        }
        Ok(member_counts)
    }
}

impl Transaction<'_> {
    pub async fn apply_topology(&mut self, topology: &Topology<'_>) -> Result<Vec<Change>, Error> {
        let base = self.base.clone();
        let previous = &base.contents;
        self.check_node_names(topology).await?;
        self.revoke(&find_removed_nodes(previous, topology), false).await?;
        // Any rows of an added node are revoked, and would make its invitation need `--re-enroll`.
        for name in topology.nodes.keys().filter(|name| Kind::find_in_topology(previous, name.as_str()).is_none()) {
            delete_record(self.connection(), name).await?;
        }

        let mut groups = BTreeMap::new();
        for name in topology.groups.keys() {
            let id = match previous.groups.get(name.as_str()) {
                Some(id) => *id,
                None => {
                    self.record_edit(Field::GroupCreation(name));
                    self.allocate_group_id().await?
                }
            };
            groups.insert(name.clone(), id);
        }
        replace_contents(self.contents_mut(), topology, groups);
        self.record_topology_edits(previous, topology);

        let mut changes = compare_contents(previous, self.contents());
        if let Some(controllers) = topology.controllers.as_ref().filter(|list| **list != self.authority.controllers) {
            let before = std::mem::replace(&mut self.authority.controllers, controllers.clone());
            changes.extend(create_change("controllers", "", Some(before.join(" ")), Some(controllers.join(" "))));
            self.require_signature();
        }
        for Change { action, kind, name, before, after } in &changes {
            self.record_audit(
                &format!("{action}-{kind}"),
                name,
                after.as_ref().or(before.as_ref()).cloned().unwrap_or_default(),
            );
        }
        Ok(changes)
    }

    /// The file also sets the fields that it leaves as they are.
    fn record_topology_edits(&mut self, previous: &Contents, topology: &Topology<'_>) {
        self.record_edit(Field::Topology);
        if topology.controllers.is_some() {
            self.record_edit(Field::Controllers);
        }
        for name in previous.groups.iter().map(|(name, _)| name).chain(topology.groups.keys()) {
            self.record_edit(Field::Group(name));
            if !topology.groups.contains_key(name) {
                self.record_edit(Field::GroupId(name));
            }
        }
        for name in previous.relays.iter().map(|(name, _)| name).chain(topology.relays.keys()) {
            self.record_edit(Field::Relay(name));
        }
        for name in previous.connectors.iter().map(|(name, _)| name).chain(topology.connectors.keys()) {
            self.record_edit(Field::Connector(name));
        }
    }

    /// Describes what applying `topology` would destroy. `member_counts` is from [`Controller::count_lost_members`].
    pub async fn find_losses(
        &mut self,
        topology: &Topology<'_>,
        member_counts: &BTreeMap<Name, usize>,
    ) -> Result<Vec<Loss>, Error> {
        let base = self.base.clone();
        let (contents, mut losses) = (&base.contents, Vec::new());
        let nodes = find_removed_nodes(contents, topology);
        let records = load_records(self.connection(), Some(&nodes)).await?;
        // A group with no known member counts too, because a restored database may have forgotten its members.
        for name in find_removed_groups(contents, topology) {
            let description = format!("memberships deleted: {}", member_counts.get(name).unwrap_or(&0));
            losses.push(Loss { kind: "group".into(), name: name.clone(), description });
        }
        for name in nodes {
            let enrolled_kind = base.directory.get_node(name.as_str()).map(|(role, _)| Kind::from(role));
            if let Some(kind) = enrolled_kind.or_else(|| records.get(&name)?.get_active_kind(contents)) {
                let description = "revoked, and needs a new token to return".into();
                losses.push(Loss { kind: kind.as_str().into(), name, description });
            }
        }
        Ok(losses)
    }

    async fn check_node_names(&mut self, topology: &Topology<'_>) -> Result<(), Error> {
        let names: Vec<_> = topology.nodes.keys().cloned().collect();
        let records = load_records(self.connection(), Some(&names)).await?;
        for (name, offset) in &topology.nodes {
            let kind = if topology.relays.contains_key(name) { Kind::Relay } else { Kind::Connector };
            let current_kind = Kind::find_in_topology(self.contents(), name.as_str()).or(find_active_kind(
                self.contents(),
                name,
                records.get(name),
            ));
            if let Some(other) = current_kind.filter(|current| *current != kind) {
                let message = format!("{name:?} is already the name of {}", other.get_noun_phrase());
                return Err(topology.refuse_at(*offset, message).into());
            }
        }
        Ok(())
    }

    /// Ids are random, because a counter would repeat the ids that a restored database has forgotten.
    pub async fn allocate_group_id(&mut self) -> Result<GroupId, Error> {
        loop {
            let id = GroupId(rand::rng().random());
            if !UNKNOWN_GROUPS.contains(&id) && !ADMIN_GROUPS.contains(&id) && self.reserve_group_id(id).await? {
                return Ok(id);
            }
        }
    }

    /// Returns false if the database has seen `id` before.
    pub async fn reserve_group_id(&mut self, id: GroupId) -> Result<bool, Error> {
        let query = sqlx::query("INSERT INTO used_group_ids VALUES ($1) ON CONFLICT DO NOTHING").bind(i64::from(id.0));
        Ok(query.execute(self.connection()).await?.rows_affected() == 1)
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
fn replace_contents(contents: &mut Contents, topology: &Topology<'_>, groups: BTreeMap<Name, GroupId>) {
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
    contents.services.replace_all(map_values(&topology.services, |_, declaration| Service {
        allowed_groups: declaration.groups.iter().map(|group| groups[group]).collect(),
        ..declaration.service.clone()
    }));
    contents.set_roaming_timeout(topology.roaming_timeout);
    contents.groups.replace_all(groups);
}

fn map_values<T, U>(map: &BTreeMap<Name, T>, map_value: impl Fn(&str, &T) -> U) -> BTreeMap<Name, U> {
    map.iter().map(|(name, value)| (name.clone(), map_value(name.as_str(), value))).collect()
}

fn compare_contents(before: &Contents, after: &Contents) -> Vec<Change> {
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
    let describe_relay = |relay: &Relay| format!("region {}, addresses [{}]", relay.region, relay.addresses.join(" "));
    let describe_service = |service: &Service| {
        let groups = join_names(&group_names.get_names(&service.allowed_groups));
        let mut hosts: String = service.hosts.iter().map(|host| format!(", host {host}")).collect();
        hosts.extend(service.target.as_ref().map(|target| format!(", target {target}")));
        hosts.extend(service.keep_streams.map(|is_kept| format!(", keep_streams {is_kept}")));
        let timeout = service.roaming_timeout.map(|it| format!(", roaming_timeout {}", format_duration(it)));
        let ports = match service.ports.is_empty() {
            true => format!("port {}", service.port),
            false => format!("ports {}", format_port_ranges(&service.ports)),
        };
        format!("site {}, {ports}{hosts}{}, groups [{groups}]", service.site, timeout.unwrap_or_default())
    };
    let describe_timeout = |timeout| {
        (("setting", "roaming_timeout".parse().expect("the key is a name")), format_duration(timeout).to_string())
    };
    describe_table("region", &contents.regions, |()| String::new())
        .chain(describe_table("site", &contents.sites, |()| String::new()))
        .chain(describe_table("group", &contents.groups, |_| String::new()))
        .chain(describe_table("relay", &contents.relays, describe_relay))
        .chain(describe_table("connector", &contents.connectors, |connector| format!("site {}", connector.site)))
        .chain(describe_table("service", &contents.services, describe_service))
        .chain(contents.get_roaming_timeout().map(describe_timeout))
        .collect()
}
