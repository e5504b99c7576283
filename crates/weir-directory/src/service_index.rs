//! A Merkle trie over the services by group, name and host, so that a relay can prove any part of them to a client.
//!
//! Each leaf hashes the records of all services that have its key. The directory's public records hold the root.

use std::{collections::BTreeMap, sync::Arc};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{
    Contents, DOMAIN_SUFFIX, Destination, GroupId, HostPattern, Name, Service, Table,
    contents::SERVICE_KIND,
    hash_tree::{EMPTY_HASH, Hash, HashTree, Leaf, hash_list, hash_record},
    keys::{compute_hash, compute_sha256},
};

/// The hash of a group, a service's name or a host pattern.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ServiceKey(Hash);

impl ServiceKey {
    pub(crate) fn from_group(group: GroupId) -> Self {
        Self(compute_hash(&("weir/3 group", group)))
    }

    pub fn from_name(name: &str) -> Self {
        Self(compute_hash(&("weir/3 name", name)))
    }

    /// Subnets share the key of a supernet, so that an IPv4 address has 5 keys and an IPv6 address 9.
    fn from_pattern(pattern: &HostPattern) -> Self {
        let text = match pattern {
            HostPattern::Subnet(subnet) => {
                let length = subnet.prefix_len() - subnet.prefix_len() % if subnet.addr().is_ipv4() { 8 } else { 16 };
                IpNet::new_assert(subnet.addr(), length).trunc().to_string()
            }
            _ => pattern.to_string(),
        };
        Self(compute_hash(&("weir/3 host", text)))
    }

    /// Returns the keys of all services that bear on the meaning of `destination`.
    pub fn list_for_destination(destination: &Destination) -> Vec<Self> {
        let name = destination.host().strip_suffix(DOMAIN_SUFFIX).unwrap_or(destination.host());
        let name_key = destination.get_address().is_none().then(|| Self::from_name(name));
        let patterns = HostPattern::list_matching(destination.host()).filter(|_| destination.may_move());
        let mut keys: Vec<_> = name_key.into_iter().chain(patterns.map(|it| Self::from_pattern(&it))).collect();
        keys.dedup();
        keys
    }

    /// Iterates over the keys of the name and of the hosts. A key may repeat.
    pub(crate) fn list_for_service(name: &Name, service: &Service) -> impl Iterator<Item = Self> {
        service.hosts.iter().map(|host| Self::from_pattern(&host.pattern)).chain([Self::from_name(name.as_str())])
    }

    /// A proof can show a neighbor's path. That does not give its key, so a client cannot enumerate the services.
    pub(crate) fn compute_path(self) -> Hash {
        compute_sha256(&self.0)
    }
}

/// Each leaf has the sorted names of its services. That of a group has none.
pub(crate) type ServiceIndex = HashTree<Arc<[Name]>>;

/// Hashes the records of `names`, which are sorted and are entries of `services`.
pub(crate) fn hash_services<'a>(services: &Table<Service>, names: impl IntoIterator<Item = &'a Name>) -> Hash {
    let records = names.into_iter().filter_map(|name| services.encode_record(SERVICE_KIND, name));
    hash_list(&records.map(|(version, record)| hash_record(version, &record)).collect::<Vec<_>>())
}

/// Hashes the services of each group that has any, and that `is_selected` accepts.
pub(crate) fn hash_groups(
    services: &Table<Service>,
    is_selected: impl Fn(&GroupId) -> bool,
) -> BTreeMap<GroupId, Hash> {
    let mut hashes = BTreeMap::<_, Vec<_>>::new();
    for (name, service) in services.iter() {
        let Some((version, record)) = services.encode_record(SERVICE_KIND, name) else { continue };
        let hash = hash_record(version, &record);
        for group in service.allowed_groups.iter().filter(|group| is_selected(group)) {
            let hashes = hashes.entry(*group).or_default();
            hashes.extend((hashes.last() != Some(&hash)).then_some(hash));
        }
    }
    hashes.into_iter().map(|(group, hashes)| (group, hash_list(&hashes))).collect()
}

impl ServiceIndex {
    /// Turns the index of `previous` into that of `contents`. Its cost depends only on their differences, because the
    /// authority has hashed the groups.
    pub(crate) fn update_leaves(&mut self, previous: &Contents, contents: &Contents) {
        let mut edits = Vec::new();
        for (name, _, service) in contents.services.iter_differences(&previous.services) {
            for (service, is_member) in [(previous.services.get(name.as_str()), false), (service, true)] {
                let keys = service.into_iter().flat_map(|service| ServiceKey::list_for_service(name, service));
                edits.extend(keys.map(|key| (key.compute_path(), name, is_member)));
            }
        }
        edits.sort_unstable();
        let create_leaf = |edits: &[(Hash, &Name, bool)]| {
            let path = edits[0].0;
            let mut names = self.get_value(&path).map_or_else(Vec::new, |names| names.to_vec());
            for &(_, name, is_member) in edits {
                match names.binary_search(name) {
                    Ok(index) if !is_member => drop(names.remove(index)),
                    Err(index) if is_member => names.insert(index, name.clone()),
                    _ => {}
                }
            }
            Leaf { path, hash: hash_services(&contents.services, &names), value: names.into() }
        };
        let groups = contents.group_hashes.iter_differences(&previous.group_hashes).map(|(group, _, hash)| Leaf {
            path: ServiceKey::from_group(*group).compute_path(),
            hash: hash.copied().unwrap_or(EMPTY_HASH),
            value: Arc::default(),
        });
        let leaves = edits.chunk_by(|first, second| first.0 == second.0).map(create_leaf).chain(groups).collect();
        drop(edits);
        self.insert_leaves(leaves);
    }
}
