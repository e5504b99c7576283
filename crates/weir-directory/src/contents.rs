//! The directory's tables, and their encoding as records.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Fingerprint, GroupId, Name, PublicKeys, Record, Role, Service, Table, TargetAddress, UnixSeconds,
    UnknownRecordError, table::Key,
};

/// The key of the only entry of [`Contents::settings`].
const NETWORK_KEY: &str = "network";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    pub region: Name,
    /// `HOST:PORT` entries, where a host is a DNS name or an IP address.
    pub addresses: Vec<String>,
    /// `None` until the relay has enrolled.
    pub keys: Option<PublicKeys>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connector {
    pub site: Name,
    /// `None` until the connector has enrolled.
    pub keys: Option<PublicKeys>,
}

/// What has changed about an identity since credentials were issued for it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentityOverride {
    /// Credentials of a lower generation are revoked.
    pub minimum_generation: u64,
    /// Replaces the groups in the credential.
    pub groups: Option<Vec<GroupId>>,
}

/// The encrypted record of an enrollment, which releases without the log published.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SealedEnrollment {
    pub generation: u64,
    /// Of the name, the groups and the padding.
    pub ciphertext: Arc<[u8]>,
}

/// What the topology sets for the whole network.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub roaming_timeout: Option<Duration>,
}

/// Which records a copy of the directory holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// The records of even kinds. Those of odd kinds concern identities, and are withheld from clients.
    Public,
    Full,
}

impl Scope {
    pub(crate) fn includes_kind(self, kind: u16) -> bool {
        self == Self::Full || kind.is_multiple_of(2)
    }
}

impl From<Role> for Scope {
    fn from(role: Role) -> Self {
        if role == Role::Client { Self::Public } else { Self::Full }
    }
}

/// The kind, criticality and key of a record that this release does not know.
type UnknownKey = (u16, bool, Box<[u8]>);

impl Key for UnknownKey {
    type Borrowed = Self;
}

impl Key for (Name, u64) {
    type Borrowed = Self;
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Contents {
    pub regions: Table<()>,
    pub sites: Table<()>,
    pub groups: Table<GroupId>,
    pub relays: Table<Relay>,
    pub connectors: Table<Connector>,
    pub services: Table<Service>,
    pub settings: Table<Settings>,
    /// The TOML text of each key of the topology's `[client]`.
    pub client_defaults: Table<String>,
    pub identities: Table<IdentityOverride>,
    /// The id that stands in `allowed_groups` for a technician whom a policy names. Clients learn only their own.
    pub users: Table<GroupId>,
    /// Which of the groups in `identities` a technician has only until a time, for a controller that has lost its log.
    pub grants: Table<Vec<(GroupId, UnixSeconds)>>,
    /// By service. See [`Self::get_target`].
    pub(crate) private_targets: Table<TargetAddress>,
    /// Whether a connector reads `private_targets`. Only those of sites that have had version 0.3.0 need an entry.
    pub(crate) target_readers: Table<bool>,
    /// The devices that were revoked alone, by name and generation. The value is the generation.
    pub(crate) revoked_devices: Table<u64, (Name, u64)>,
    /// This table and the next five hold what releases without the log published. Nothing is added to them.
    pub(crate) enrollments: Table<SealedEnrollment, Fingerprint>,
    /// The minimum generation of the clients that have neither an entry nor an enrollment record.
    pub(crate) cutoff: Table<u64, ()>,
    /// The cutoff that applies to a name although the name has an entry.
    pub(crate) name_cutoffs: Table<u64, Fingerprint>,
    /// For each checkpoint of the controllers' audit log, the first sequence number after it.
    pub(crate) checkpoints: Table<u64, Fingerprint>,
    /// The newest generation at which a name was an admin's.
    pub(crate) admins: Table<u64, Fingerprint>,
    /// For a name, the generation below which its tokens may have outdated groups. For a tag of a name and groups, the
    /// newest such generation whose token had those groups.
    pub(crate) token_groups: Table<u64, Fingerprint>,
    unknown: Table<Box<[u8]>, UnknownKey>,
}

/// Lists each known table with the kind and the criticality of its records.
macro_rules! for_each_table {
    ($operation:ident) => {
        $operation!(
            regions(0, true),
            sites(2, true),
            groups(4, true),
            relays(6, true),
            connectors(8, true),
            services(10, true),
            settings(12, false),
            client_defaults(14, false),
            identities(1, true),
            enrollments(3, true),
            cutoff(5, true),
            name_cutoffs(7, true),
            checkpoints(9, false),
            admins(11, false),
            token_groups(13, false),
            revoked_devices(15, true),
            users(17, false),
            private_targets(19, false),
            target_readers(21, false),
            grants(23, false)
        )
    };
}

/// Lists the tables whose values are or have a generation, which must never fall.
macro_rules! for_each_generation_table {
    ($operation:ident) => {
        $operation!(identities, revoked_devices, cutoff, name_cutoffs)
    };
}

impl Contents {
    /// Credentials for `name` of a lower generation are revoked.
    pub fn get_minimum_generation(&self, name: &str) -> u64 {
        self.identities.get_generation(name)
    }

    /// Returns whether the credential of `name` that has `generation` is revoked.
    pub fn is_revoked(&self, name: &Name, generation: u64) -> bool {
        generation < self.get_minimum_generation(name.as_str())
            || self.revoked_devices.get(&(name.clone(), generation)).is_some()
    }

    /// Revokes the one credential of `name` that has `generation`.
    pub fn revoke_device(&mut self, name: &Name, generation: u64) {
        if !self.is_revoked(name, generation) {
            self.revoked_devices.insert((name.clone(), generation), generation);
        }
    }

    pub fn get_roaming_timeout(&self) -> Option<Duration> {
        self.settings.get(NETWORK_KEY)?.roaming_timeout
    }

    pub fn set_roaming_timeout(&mut self, roaming_timeout: Option<Duration>) {
        if roaming_timeout != self.get_roaming_timeout() {
            self.settings.insert(NETWORK_KEY.parse().expect("NETWORK_KEY is a name"), Settings { roaming_timeout });
        }
    }

    /// Adds the revocations of `other`, the contents of another branch of the directory.
    pub fn keep_revocations(&mut self, other: &Self) {
        macro_rules! raise { ($($table:ident),*) => { $(self.$table.raise_generations(&other.$table);)* } }
        for_each_generation_table!(raise);
    }

    /// Marks each entry that differs in `other` as edited. Once signed, the contents are then reachable by a delta from
    /// that branch too.
    pub fn restamp_differences(&mut self, other: &Self) {
        macro_rules! restamp { ($($table:ident $kind:tt),*) => { $(self.$table.restamp_differences(&other.$table);)* } }
        for_each_table!(restamp);
        self.unknown.restamp_differences(&other.unknown);
    }

    pub fn drops_revocation_of(&self, previous: &Self) -> bool {
        macro_rules! check { ($($table:ident),*) => {
            $(self.$table.iter_lower_generations(&previous.$table).next().is_some())||*
        } }
        for_each_generation_table!(check)
    }

    /// Returns the entries that differ from those of `base`, where the edited ones get `version`.
    pub(crate) fn stamp_changes(&self, base: &Self, version: u64) -> Self {
        let unknown = self.unknown.stamp_changes(&base.unknown, version);
        macro_rules! stamp { ($($table:ident $kind:tt),*) => {
            Self { $($table: self.$table.stamp_changes(&base.$table, version),)* unknown }
        } }
        for_each_table!(stamp)
    }

    pub(crate) fn merge_changes(&mut self, changes: Self) {
        macro_rules! merge { ($($table:ident $kind:tt),*) => { $(self.$table.merge_changes(changes.$table);)* } }
        for_each_table!(merge);
        self.unknown.merge_changes(changes.unknown);
    }

    /// Calls `visit` with the version and record of each entry that changed after `base_version`, or of every entry.
    pub(crate) fn visit_records(&self, base_version: Option<u64>, scope: Scope, visit: &mut dyn FnMut(u64, Record)) {
        macro_rules! encode { ($($table:ident $kind:tt),*) => { $(
            if scope.includes_kind($kind.0) {
                self.$table.encode_records($kind, base_version).for_each(|(version, record)| visit(version, record));
            }
        )* } }
        for_each_table!(encode);
        for (version, record) in self.iter_unknown_records() {
            if Some(version) > base_version && scope.includes_kind(record.kind) {
                visit(version, record);
            }
        }
    }

    /// Skips the records outside `scope`. The error is the kind of a malformed record.
    pub fn decode_records(mut records: Vec<(u64, Record)>, scope: Scope) -> Result<Self, u16> {
        let mut contents = Self::default();
        // Sorted keys would leave each node of a table half full. Inserting every second one last fills them.
        let mut indices = 0usize..;
        let first_half: Vec<_> = records.extract_if(.., |_| indices.next().is_some_and(|it| it % 2 == 0)).collect();
        for (version, record) in first_half.into_iter().chain(records).filter(|(_, it)| scope.includes_kind(it.kind)) {
            let (kind, is_critical) = (record.kind, record.is_critical);
            macro_rules! decode { ($($table:ident $kind:tt),*) => {
                match (kind, is_critical) {
                    $($kind => contents.$table.insert_record(version, record).ok_or(kind)?,)*
                    _ => contents.unknown.insert_entry((kind, is_critical, record.key), version, record.value),
                }
            } }
            for_each_table!(decode);
        }
        Ok(contents)
    }

    pub(crate) fn check_unknown_records(&self) -> Result<(), UnknownRecordError> {
        self.iter_unknown_records().try_for_each(|(_, record)| record.check_ignorable())
    }

    fn iter_unknown_records(&self) -> impl Iterator<Item = (u64, Record)> {
        self.unknown.iter_entries().map(|(&(kind, is_critical, ref key), version, value)| {
            (version, Record { kind, is_critical, key: key.clone(), value: value.cloned() })
        })
    }
}

/// A value with a generation that no later directory may lower.
pub(crate) trait HasGeneration: Clone + PartialEq + Default {
    fn generation(&self) -> u64;
    fn with_generation(self, generation: u64) -> Self;
}

impl HasGeneration for u64 {
    fn generation(&self) -> u64 {
        *self
    }

    fn with_generation(self, generation: u64) -> Self {
        generation
    }
}

impl HasGeneration for IdentityOverride {
    fn generation(&self) -> u64 {
        self.minimum_generation
    }

    fn with_generation(self, minimum_generation: u64) -> Self {
        Self { minimum_generation, ..self }
    }
}

#[expect(private_bounds, reason = "none of the methods is public")]
impl<V: HasGeneration, K: Key> Table<V, K> {
    /// Returns 0 for a key without an entry.
    pub(crate) fn get_generation(&self, key: &K::Borrowed) -> u64 {
        self.get(key).map_or(0, V::generation)
    }

    pub(crate) fn raise_generation(&mut self, key: K, generation: u64) {
        let value = self.get(key.borrow()).cloned().unwrap_or_default();
        let generation = generation.max(value.generation());
        self.insert(key, value.with_generation(generation));
    }

    /// Iterates over the keys and generations of `source` that exceed this table's.
    fn iter_lower_generations<'a>(&'a self, source: &'a Self) -> impl Iterator<Item = (&'a K, u64)> {
        let generations = source.iter_differences(self).filter_map(|(key, _, value)| Some((key, value?.generation())));
        generations.filter(|&(key, generation)| self.get_generation(key.borrow()) < generation)
    }

    fn raise_generations(&mut self, source: &Self) {
        for (key, generation) in self.clone().iter_lower_generations(source) {
            self.raise_generation(key.clone(), generation);
        }
    }
}
