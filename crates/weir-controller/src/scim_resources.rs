//! The SCIM users and groups that the log holds, with their indexes.

use std::sync::Arc;

use imbl::{
    OrdMap, OrdSet,
    ordmap::DiffItem::{Add, Remove, Update},
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use weir_directory::Name;

use crate::account::{Account, convert_to_name};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ResourceKind {
    User,
    Group,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Resource {
    /// A JSON object, in the form of the schema and without memberships, which the accounts hold.
    pub attributes: String,
    /// A user's account, or the group of the topology that a group stands for.
    pub name: Option<Name>,
    /// False for a group.
    pub is_active: bool,
    /// Of the log entry that last changed it.
    pub version: u64,
}

/// A resource's id is the version of the log entry that created it. Without a resource, the record deletes it.
pub(crate) type ResourceRecord = (ResourceKind, u64, Option<Arc<Resource>>);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum IndexKey {
    /// A user's `userName` or a group's `displayName`, in lowercase.
    UniqueName(Box<str>),
    ExternalId(Box<str>),
    /// In lowercase.
    Email(Box<str>),
    TopologyGroup(Name),
}

#[derive(Clone, Default)]
pub(crate) struct Resources {
    /// By kind.
    tables: [OrdMap<u64, Arc<Resource>>; 2],
    index: OrdSet<(ResourceKind, IndexKey, u64)>,
    /// The ids of a group and of a user.
    memberships: OrdSet<(u64, u64)>,
    /// The version of the entry that last stored a resource, if it did so without changing it.
    write_versions: OrdMap<u64, u64>,
    /// The account of each `userName` that a user no longer has, unless it is that account's name.
    pub former_user_names: OrdMap<Name, Name>,
    /// The `externalId` of each account's last deleted user.
    pub deleted_external_ids: OrdMap<Name, Box<str>>,
    pub active_user_count: usize,
}

impl ResourceKind {
    pub const ALL: [Self; 2] = [Self::User, Self::Group];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::User => "User",
            Self::Group => "Group",
        }
    }

    pub fn get_unique_attribute(self) -> &'static str {
        match self {
            Self::User => "userName",
            Self::Group => "displayName",
        }
    }

    /// Returns the attribute that decides who may sign in as a user, or what a group's members may reach.
    pub fn get_identifier_attribute(self) -> &'static str {
        match self {
            Self::User => "externalId",
            Self::Group => "displayName",
        }
    }

    /// `attributes` are in the form of the schema.
    pub fn list_index_keys(self, attributes: &Value) -> Vec<IndexKey> {
        let unique_name = attributes[self.get_unique_attribute()].as_str();
        let emails = attributes["emails"].as_array().into_iter().flatten().filter_map(|email| email["value"].as_str());
        let topology_group = unique_name.filter(|_| self == Self::Group).and_then(convert_to_name);
        (unique_name.map(|name| IndexKey::UniqueName(name.to_lowercase().into())).into_iter())
            .chain(attributes["externalId"].as_str().map(|id| IndexKey::ExternalId(id.into())))
            .chain(emails.map(|email| IndexKey::Email(email.to_lowercase().into())))
            .chain(topology_group.map(IndexKey::TopologyGroup))
            .collect()
    }
}

impl Resource {
    pub fn parse_attributes(&self) -> Value {
        self.attributes.parse().unwrap_or_default()
    }
}

impl Resources {
    pub fn get_table(&self, kind: ResourceKind) -> &OrdMap<u64, Arc<Resource>> {
        &self.tables[kind as usize]
    }

    pub fn get_resource(&self, kind: ResourceKind, id: u64) -> Option<&Resource> {
        self.get_table(kind).get(&id).map(Arc::as_ref)
    }

    pub fn find_ids(&self, kind: ResourceKind, key: IndexKey) -> impl Iterator<Item = u64> {
        self.index.range((kind, key.clone(), 0)..=(kind, key, u64::MAX)).map(|(.., id)| *id)
    }

    pub fn iter_members(&self, group_id: u64) -> impl Iterator<Item = u64> {
        self.memberships.range((group_id, 0)..=(group_id, u64::MAX)).map(|(_, user_id)| *user_id)
    }

    /// Returns the version of the last request that changed the resource or its members, or repeated a removal.
    pub fn get_write_version(&self, id: u64, resource: &Resource) -> u64 {
        self.write_versions.get(&id).copied().unwrap_or(resource.version)
    }

    /// `version` is that of the record's entry.
    pub fn apply_record(&mut self, (kind, id, resource): &ResourceRecord, version: u64) {
        match resource {
            Some(resource) if resource.version < version => self.write_versions.insert(*id, version),
            _ => self.write_versions.remove(id),
        };
        let previous = match resource {
            Some(resource) => self.tables[*kind as usize].insert(*id, resource.clone()),
            None => self.tables[*kind as usize].remove(id),
        };
        let list_entries = |resource: &Resource| {
            kind.list_index_keys(&resource.parse_attributes()).into_iter().map(|key| (*kind, key, *id))
        };
        if let Some(previous) = previous {
            list_entries(&previous).for_each(|entry| _ = self.index.remove(&entry));
            self.active_user_count -= usize::from(previous.is_active);
            if *kind == ResourceKind::User {
                self.record_former_identifiers(&previous, resource.as_deref());
            }
        }
        if let Some(resource) = resource {
            self.index.extend(list_entries(resource));
            self.active_user_count += usize::from(resource.is_active);
        }
    }

    fn record_former_identifiers(&mut self, previous: &Resource, user: Option<&Resource>) {
        let (Some(name), attributes) = (&previous.name, previous.parse_attributes()) else { return };
        let user_name = attributes["userName"].as_str().and_then(|text| text.trim().parse::<Name>().ok());
        let is_former =
            |it: &Name| it != name && user.is_none_or(|it| it.parse_attributes()["userName"] != attributes["userName"]);
        self.former_user_names.extend(user_name.filter(is_former).map(|user_name| (user_name, name.clone())));
        if user.is_none() {
            self.deleted_external_ids.remove(name);
            self.deleted_external_ids
                .extend(attributes["externalId"].as_str().map(|id| (name.clone(), Box::<str>::from(id))));
        }
    }

    pub fn update_memberships(&mut self, previous: Option<&Account>, account: Option<&Account>) {
        let [before, after] = [previous, account].map(|account| {
            let link = account.and_then(|account| account.provider.as_deref());
            link.and_then(|link| Some((link.scim_id?, &link.scim_groups)))
        });
        if before != after {
            for (user_id, group_ids) in before.into_iter() {
                group_ids.iter().for_each(|group_id| _ = self.memberships.remove(&(*group_id, user_id)));
            }
            self.memberships.extend(after.iter().flat_map(|(user_id, ids)| ids.iter().map(|id| (*id, *user_id))));
        }
    }

    /// Returns what `other` has changed since `shared`. Where this side has too, a deletion counts, then a
    /// deactivation, and then the later change.
    pub fn merge_changes(&self, shared: &Self, other: &Self) -> Vec<ResourceRecord> {
        let mut records = Vec::new();
        for kind in ResourceKind::ALL {
            for item in shared.get_table(kind).diff(other.get_table(kind)) {
                let (Add(id, _) | Remove(id, _) | Update { new: (id, _), .. }) = item;
                let [base, own, changed] = [shared, self, other].map(|side| side.get_table(kind).get(id));
                let get_rank =
                    |it: Option<&Arc<Resource>>| it.map_or((2, 0), |it| (u8::from(!it.is_active), it.version));
                if own == base || get_rank(changed) > get_rank(own) {
                    records.push((kind, *id, changed.cloned()));
                }
            }
        }
        records
    }
}
