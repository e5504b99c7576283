//! The services that a client holds: those of its groups, and those that it has looked up.
//!
//! A relay selects them, and proves against the signed directory that they are all, and that the groups are the client's.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Contents, Credential, Directory, DirectoryError, GroupId, Identity, Name, Record, Scope, Service, ServiceKey,
    Update,
    contents::{IDENTITY_KIND, SERVICE_KIND, USER_KIND},
    encode,
    hash_tree::{EMPTY_HASH, Hash, Leaf, Proof, compute_record_path},
    service_index::{hash_groups, hash_services},
};

/// A relay answers only so many keys of one query, each with a proof of about 500 bytes.
pub const MAX_LOOKUP_KEY_COUNT: usize = 16;
/// A client that holds the results for more keys discards them all.
const MAX_HELD_KEY_COUNT: usize = 4096;
/// A service's record takes at least the bytes of so many buckets.
const BUCKETS_PER_RECORD: usize = 8;

#[derive(Debug, Clone)]
pub(crate) struct ServiceView {
    /// Sorted.
    groups: Vec<GroupId>,
    /// Of the leaves of `groups`.
    proof: Proof,
    /// The view has every service with one of these keys.
    lookup_keys: imbl::OrdSet<ServiceKey>,
}

/// Turns a client's view into that of `groups`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServiceUpdate {
    groups: Vec<GroupId>,
    /// The client drops the services in these sorted buckets, or all with `None`. A bucket names no service, since a
    /// relay does not know which of the changed ones the client has held.
    stale_buckets: Option<Vec<u16>>,
    records: Vec<(u64, Record)>,
    proof: Proof,
    /// Present if `groups` are not the ones that the client held.
    membership: Option<MembershipProof>,
}

/// The client's own identity and user records, with the proof that the private trie has these and no others.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct MembershipProof {
    records: Vec<(u64, Record)>,
    proof: Proof,
}

/// All services that have one of `keys`, whether or not the client may use them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServiceLookup {
    keys: Vec<ServiceKey>,
    records: Vec<(u64, Record)>,
    proof: Proof,
}

/// Determines the services that an update holds. Clients with equal selections can share one.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Selection {
    groups: Vec<GroupId>,
    /// Those of `groups` whose services the client has.
    held_groups: Vec<GroupId>,
    /// The client's name, if its groups have changed.
    member: Option<Name>,
}

impl Selection {
    /// Selects the services of `groups`, for a client that holds none and needs no proof of its groups.
    pub fn from_groups(groups: &[GroupId]) -> Self {
        Self { groups: sort_groups(groups), held_groups: Vec::new(), member: None }
    }
}

fn sort_groups(groups: &[GroupId]) -> Vec<GroupId> {
    Vec::from_iter(groups.iter().copied().collect::<BTreeSet<_>>())
}

fn is_allowed(service: &Service, sorted_groups: &[GroupId]) -> bool {
    service.allowed_groups.iter().any(|group| sorted_groups.binary_search(group).is_ok())
}

/// Folds the 32-bit FNV-1a hash of `name`. A collision only repeats a record.
fn compute_bucket(name: &Name) -> u16 {
    let hash =
        name.as_str().bytes().fold(0x811c_9dc5, |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    (hash ^ (hash >> 16)) as u16
}

fn list_membership_paths(name: &Name) -> [Hash; 2] {
    [IDENTITY_KIND, USER_KIND].map(|kind| compute_record_path(kind, &encode(name)))
}

fn decode_private_records(records: Vec<(u64, Record)>) -> Result<Contents, DirectoryError> {
    Contents::decode_records(records, Scope::Full).map_err(|kind| DirectoryError::MalformedRecord { kind })
}

/// The side of a node that has every record.
impl Directory {
    /// Returns what the holder of `credential` needs beside the public records, if it has the services of `held_groups`
    /// at `base_version`. `None` means that it needs no service.
    pub fn select_services(
        &self,
        credential: &Credential,
        base_version: u64,
        held_groups: &[GroupId],
    ) -> Option<Selection> {
        let (groups, mut held_groups) = (sort_groups(&self.get_policy_groups(credential)), sort_groups(held_groups));
        let member = (groups != held_groups).then(|| credential.name.clone());
        held_groups.retain(|group| groups.contains(group));
        let is_needed = member.is_some() || self.contents.service_root.get_version(&()) > base_version;
        (is_needed && !self.is_format_1()).then_some(Selection { groups, held_groups, member })
    }

    /// Like [`Self::create_update`] for a client.
    pub fn create_client_update(&self, base_version: u64, selection: Option<&Selection>) -> Update {
        let mut update = self.create_update(base_version, Scope::Public);
        update.replace_services(selection.map(|it| self.create_service_update(base_version, it)));
        update
    }

    /// Returns the directory that a client in `groups` holds.
    pub fn create_client_view(&self, groups: &[GroupId]) -> Result<Self, DirectoryError> {
        let update = self.create_client_update(0, Some(&Selection::from_groups(groups)));
        Self::apply_update(None, &self.head().chain, Scope::Public, update)
    }

    fn create_service_update(&self, base_version: u64, selection: &Selection) -> ServiceUpdate {
        let Selection { groups, held_groups, member } = selection;
        let services = &self.contents.services;
        let (mut allowed, mut buckets) = (Vec::new(), Vec::new());
        for (name, version, service) in services.iter_entries() {
            match service.filter(|service| is_allowed(service, groups)) {
                Some(service) => allowed.push((name, version <= base_version && is_allowed(service, held_groups))),
                None if version > base_version && base_version > 0 => buckets.push(compute_bucket(name)),
                None => {}
            }
        }
        let held_count = allowed.iter().filter(|(_, is_held)| *is_held).count();
        let stale_buckets = (buckets.len() < held_count * BUCKETS_PER_RECORD).then(|| {
            buckets.sort_unstable();
            buckets.dedup();
            buckets
        });
        let missing =
            allowed.into_iter().filter(|(name, is_held)| !is_held || is_stale(stale_buckets.as_deref(), name));
        let paths = groups.iter().map(|group| ServiceKey::from_group(*group).compute_path());
        ServiceUpdate {
            groups: groups.clone(),
            records: missing.filter_map(|(name, _)| services.encode_record(SERVICE_KIND, name)).collect(),
            stale_buckets,
            proof: self.service_index.create_proof(paths.collect()),
            membership: member.as_ref().map(|name| {
                let identity = self.contents.identities.encode_record(IDENTITY_KIND, name);
                let records = identity.into_iter().chain(self.contents.users.encode_record(USER_KIND, name)).collect();
                MembershipProof { records, proof: self.trees[1].create_proof(list_membership_paths(name).into()) }
            }),
        }
    }

    pub fn create_lookup(&self, keys: &[ServiceKey]) -> ServiceLookup {
        let keys = keys[..keys.len().min(MAX_LOOKUP_KEY_COUNT)].to_vec();
        let paths: Vec<_> = keys.iter().map(|key| key.compute_path()).collect();
        let members = paths.iter().filter_map(|path| self.service_index.get_value(path));
        let names: BTreeSet<_> = members.flat_map(|names| names.iter()).collect();
        let records = names.into_iter().filter_map(|name| self.contents.services.encode_record(SERVICE_KIND, name));
        ServiceLookup { keys, records: records.collect(), proof: self.service_index.create_proof(paths) }
    }
}

fn is_stale(stale_buckets: Option<&[u16]>, name: &Name) -> bool {
    stale_buckets.is_none_or(|buckets| !buckets.is_empty() && buckets.binary_search(&compute_bucket(name)).is_ok())
}

impl ServiceUpdate {
    /// Applies it to `contents`, whose public records have been verified.
    pub(crate) fn apply_to(self, contents: &mut Contents) -> Result<ServiceView, DirectoryError> {
        let (groups, mut services) = (sort_groups(&self.groups), std::mem::take(&mut contents.services));
        services.retain_entries(|name, _| !is_stale(self.stale_buckets.as_deref(), name));
        services.merge_changes(decode_private_records(self.records)?.services);
        services.retain_entries(|_, service| is_allowed(service, &groups));
        let hashes = hash_groups(&services, |group| groups.binary_search(group).is_ok());
        let get_leaf = |group: &GroupId| {
            (ServiceKey::from_group(*group).compute_path(), hashes.get(group).copied().unwrap_or(EMPTY_HASH))
        };
        verify_leaves(contents, &self.proof, &groups.iter().map(get_leaf).collect())?;
        contents.services = services;
        Ok(ServiceView { groups, proof: self.proof, lookup_keys: imbl::OrdSet::new() })
    }

    /// Returns whether it is for other groups than those of `directory`'s view.
    pub(crate) fn changes_groups_of(&self, directory: &Directory) -> bool {
        directory.get_held_groups().is_some_and(|groups| groups != self.groups)
    }
}

fn verify_leaves(contents: &Contents, proof: &Proof, leaves: &BTreeMap<Hash, Hash>) -> Result<(), DirectoryError> {
    let is_valid = contents.service_root.get(&()).is_some_and(|root| proof.verify(root, leaves));
    is_valid.then_some(()).ok_or(DirectoryError::HashMismatch)
}

impl MembershipProof {
    /// Returns the sorted groups that the holder of `credential` has in the directory with `private_hash`.
    fn verify(&self, credential: &Credential, private_hash: &Hash) -> Option<Vec<GroupId>> {
        let mut leaves = BTreeMap::from(list_membership_paths(&credential.name).map(|path| (path, EMPTY_HASH)));
        for (version, record) in &self.records {
            let leaf = Leaf::new(*version, record);
            *leaves.get_mut(&leaf.path)? = leaf.hash;
        }
        let contents = decode_private_records(self.records.clone()).ok()?;
        self.proof.verify(private_hash, &leaves).then(|| sort_groups(&contents.get_policy_groups(credential)))
    }
}

/// The client's side.
impl Directory {
    /// Like [`Self::apply_update`] for an update from a relay, which must prove any change of the client's groups.
    pub fn apply_relay_update(&self, identity: &Identity, update: Update) -> Result<Self, DirectoryError> {
        let credential = identity.credential();
        if let Some(services) = update.get_services().filter(|_| update.head.version >= self.version()) {
            let expected_groups = match &services.membership {
                Some(membership) => membership.verify(credential, &update.head.private_hash),
                None => Some(sort_groups(self.get_held_groups().unwrap_or(&credential.groups))),
            };
            if expected_groups.as_ref() != Some(&services.groups) {
                return Err(DirectoryError::UnprovenGroups);
            }
        }
        Self::apply_update(Some(self), &identity.chain, Scope::Public, update)
    }

    /// Encodes it for a state file, whole or as a delta to `base`. A client's lookups are left out.
    pub fn create_saved_update(&self, base: Option<&Self>) -> Update {
        let base_version = base.map_or(0, Self::version);
        let Some(ServiceView { groups, proof, .. }) = &self.view else {
            return self.create_update(base_version, Scope::Full);
        };
        let mut update = self.create_update(base_version, Scope::Public);
        if base.is_some_and(|it| {
            it.contents.service_root == self.contents.service_root && it.get_held_groups() == Some(groups)
        }) {
            return update;
        }
        let stale_buckets = base.map(|base| {
            let names = base.contents.services.iter().map(|(name, _)| name);
            let removed = names.filter(|name| base.is_service_subscribed(name) && !self.is_service_subscribed(name));
            Vec::from_iter(removed.map(compute_bucket).collect::<BTreeSet<_>>())
        });
        let missing = self.contents.services.iter_entries().filter(|&(name, version, _)| {
            let is_held = version <= base_version && base.is_some_and(|base| base.is_service_subscribed(name));
            self.is_service_subscribed(name) && (!is_held || is_stale(stale_buckets.as_deref(), name))
        });
        let records =
            missing.filter_map(|(name, ..)| self.contents.services.encode_record(SERVICE_KIND, name)).collect();
        let (groups, proof) = (groups.clone(), proof.clone());
        update.replace_services(Some(ServiceUpdate { groups, stale_buckets, records, proof, membership: None }));
        update
    }

    /// Returns the sorted groups whose services it has, or `None` if it has every service.
    pub fn get_held_groups(&self) -> Option<&[GroupId]> {
        self.view.as_ref().map(|view| &view.groups[..])
    }

    /// Returns whether a relay that has `version`, and gives this client `groups`, has an update for it.
    pub fn is_behind(&self, version: u64, groups: &[GroupId]) -> bool {
        let has_other_groups = || self.get_held_groups().is_some_and(|held| held != sort_groups(groups));
        version > self.version() || (version == self.version() && has_other_groups())
    }

    /// Returns whether it has `service` for a reason other than a lookup.
    pub fn is_service_subscribed(&self, service: &Name) -> bool {
        let entry = self.contents.services.get(service.as_str());
        entry.is_some_and(|entry| self.get_held_groups().is_none_or(|groups| is_allowed(entry, groups)))
    }

    /// Returns whether it has every service with `key`.
    pub fn has_key(&self, key: &ServiceKey) -> bool {
        self.view.as_ref().is_none_or(|view| view.lookup_keys.contains(key))
    }

    /// Returns a copy that also has the services of `lookup`, or `None` if that adds no key. The lookup must be from a
    /// directory with the same services.
    pub fn apply_lookup(&self, lookup: ServiceLookup) -> Result<Option<Self>, DirectoryError> {
        let Some(mut view) = self.view.clone().filter(|_| !lookup.keys.iter().all(|key| self.has_key(key))) else {
            return Ok(None);
        };
        let mut found = decode_private_records(lookup.records)?.services;
        let mut members: BTreeMap<_, _> = lookup.keys.iter().map(|key| (*key, BTreeSet::new())).collect();
        found.retain_entries(|name, service| {
            let keys = ServiceKey::list_for_service(name, service);
            keys.filter_map(|key| members.get_mut(&key).map(|names| names.insert(name.clone()))).count() > 0
        });
        let leaves = members.iter().map(|(key, names)| (key.compute_path(), hash_services(&found, names)));
        verify_leaves(&self.contents, &lookup.proof, &leaves.collect())?;
        let mut directory = self.clone();
        if view.lookup_keys.len() >= MAX_HELD_KEY_COUNT {
            view.lookup_keys.clear();
            directory.contents.services.retain_entries(|_, service| is_allowed(service, &view.groups));
        }
        view.lookup_keys.extend(lookup.keys);
        directory.contents.services.merge_changes(found);
        if directory.contents.services.iter_differences(&self.contents.services).next().is_some()
            || self.contents.services.iter_differences(&directory.contents.services).next().is_some()
        {
            directory.host_index = Default::default();
        }
        (directory.view, directory.revision) = (Some(view), self.revision + 1);
        Ok(Some(directory))
    }
}
