//! A map that records the directory version at which each entry last changed.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
};

use imbl::{OrdMap, OrdSet, ordmap::DiffItem};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Name, Record, decode, encode};

/// Removed entries stay as tombstones, so any node can compute the delta from any older version without a history.
/// Copies share the entries that they have in common.
#[derive(Debug, Clone)]
pub struct Table<V, K: Key = Name> {
    entries: OrdMap<K, Entry<V>>,
    /// The version and key of every entry above `recent_base_version`, and of some replaced ones, so that a recent delta
    /// needs no scan.
    recent_keys: OrdSet<(u64, K)>,
    recent_base_version: u64,
}

const MAX_RECENT_KEY_COUNT: usize = 1024;

impl<V: PartialEq, K: Key> PartialEq for Table<V, K> {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl<V: Eq, K: Key> Eq for Table<V, K> {}

pub trait Key: Ord + Clone + Borrow<Self::Borrowed> {
    /// The type by which entries are looked up.
    type Borrowed: Ord + ?Sized;
}

impl Key for Name {
    type Borrowed = str;
}

impl Key for () {
    type Borrowed = ();
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Entry<V> {
    version: u64,
    value: Option<V>,
    /// The value as received, if encoding `value` would give other bytes, as when a later release has appended fields.
    received_bytes: Option<Box<[u8]>>,
}

/// The version of an entry that has been edited and not yet signed.
const UNSIGNED_VERSION: u64 = 0;

impl<V: Clone> Entry<V> {
    fn with_version(&self, version: u64) -> Self {
        Self { version, ..self.clone() }
    }
}

impl<V, K: Key> Default for Table<V, K> {
    fn default() -> Self {
        Self { entries: OrdMap::new(), recent_keys: OrdSet::new(), recent_base_version: UNSIGNED_VERSION }
    }
}

impl<V: Clone, K: Key> Table<V, K> {
    fn store_entry(&mut self, key: K, entry: Entry<V>) {
        if entry.version > self.recent_base_version {
            self.recent_keys.insert((entry.version, key.clone()));
        }
        if self.recent_keys.len() > MAX_RECENT_KEY_COUNT {
            let oldest_version = self.recent_keys.remove_min().map_or(0, |(version, _)| version);
            self.recent_base_version = self.recent_base_version.max(oldest_version);
        }
        self.entries.insert(key, entry);
    }

    /// Returns the entries that changed after `base_version`, or all, in the order of their keys.
    fn iter_entries_after(&self, base_version: Option<u64>) -> impl Iterator<Item = (&K, &Entry<V>)> {
        let is_recent = base_version >= Some(self.recent_base_version);
        let recent =
            self.recent_keys.iter().rev().take_while(|(version, _)| is_recent && Some(*version) > base_version);
        let recent_keys: BTreeSet<_> = recent.map(|(_, key)| key).collect();
        let recent_entries = recent_keys.into_iter().filter_map(|key| self.entries.get_key_value::<K>(key));
        let all_entries = (!is_recent).then(|| self.entries.iter()).into_iter().flatten();
        recent_entries.chain(all_entries).filter(move |(_, entry)| Some(entry.version) > base_version)
    }
}

impl<V: Clone + PartialEq, K: Key> Table<V, K> {
    pub fn get(&self, key: &K::Borrowed) -> Option<&V> {
        self.entries.get(key)?.value.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().filter_map(|(key, entry)| Some((key, entry.value.as_ref()?)))
    }

    /// Iterates over the key, version and value of each entry, including removed ones.
    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = (&K, u64, Option<&V>)> {
        self.entries.iter().map(|(key, entry)| (key, entry.version, entry.value.as_ref()))
    }

    /// Returns the version at which `key` was last set or removed, or 0 if it never was.
    pub fn get_version(&self, key: &K) -> u64 {
        self.entries.get(key.borrow()).map_or(0, |entry| entry.version)
    }

    /// Iterates over the key, version and value of each entry that `other` does not have in the same form, including
    /// removed ones.
    pub fn iter_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (&'a K, u64, Option<&'a V>)> {
        self.iter_changed_entries(other).map(|(key, entry)| (key, entry.version, entry.value.as_ref()))
    }

    /// It skips the subtrees that the two tables share.
    fn iter_changed_entries<'a>(&'a self, base: &'a Self) -> impl Iterator<Item = (&'a K, &'a Entry<V>)> {
        base.entries.diff(&self.entries).filter_map(|item| match item {
            DiffItem::Add(key, entry) | DiffItem::Update { new: (key, entry), .. } => Some((key, entry)),
            DiffItem::Remove(..) => None,
        })
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.set_value(key, Some(value));
    }

    /// Inserts an entry that was set at `version`, and so does not count as an edit.
    pub fn insert_with_version(&mut self, key: K, version: u64, value: V) {
        self.insert_entry(key, version, Some(value));
    }

    pub(crate) fn insert_entry(&mut self, key: K, version: u64, value: Option<V>) {
        self.store_entry(key, Entry { version, value, received_bytes: None });
    }

    pub fn remove(&mut self, key: &K) {
        self.set_value(key.clone(), None);
    }

    /// Makes the table equal to `values`. Entries that stay the same keep their version.
    pub fn replace_all(&mut self, values: BTreeMap<K, V>) {
        let removed: Vec<_> =
            self.iter().map(|(key, _)| key).filter(|key| !values.contains_key::<K>(key)).cloned().collect();
        removed.iter().for_each(|key| self.remove(key));
        values.into_iter().for_each(|(key, value)| self.insert(key, value));
    }

    fn set_value(&mut self, key: K, value: Option<V>) {
        if self.get(key.borrow()) != value.as_ref() {
            self.insert_entry(key, UNSIGNED_VERSION, value);
        }
    }

    /// Returns the entries that differ from those of `base`, where the edited ones get `version`.
    pub(crate) fn stamp_changes(&self, base: &Self, version: u64) -> Self {
        let mut changes = Self::default();
        for (key, entry) in self.iter_changed_entries(base) {
            let version = if entry.version == UNSIGNED_VERSION { version } else { entry.version };
            changes.store_entry(key.clone(), entry.with_version(version));
        }
        changes
    }

    /// See [`crate::Contents::restamp_differences`].
    pub(crate) fn restamp_differences(&mut self, other: &Self) {
        for item in other.entries.diff(&self.entries.clone()) {
            match item {
                DiffItem::Add(key, entry) | DiffItem::Update { new: (key, entry), .. } => {
                    self.store_entry(key.clone(), entry.with_version(UNSIGNED_VERSION));
                }
                DiffItem::Remove(key, _) => self.insert_entry(key.clone(), UNSIGNED_VERSION, None),
            }
        }
    }

    /// Inserts every entry of `changes`, with its version.
    pub fn merge_changes(&mut self, mut changes: Self) {
        if self.entries.len() < changes.entries.len() {
            // This keeps the full nodes of a decoded table.
            for (key, entry) in std::mem::take(&mut self.entries) {
                if !changes.entries.contains_key::<K>(&key) {
                    changes.store_entry(key, entry);
                }
            }
            *self = changes;
        } else {
            changes.entries.into_iter().for_each(|(key, entry)| self.store_entry(key, entry));
        }
    }
}

impl<V: Clone + Serialize + DeserializeOwned, K: Key + Serialize + DeserializeOwned> Table<V, K> {
    /// Encodes the entries that changed after `base_version`, each with its version.
    pub(crate) fn encode_records(
        &self,
        kind: (u16, bool),
        base_version: Option<u64>,
    ) -> impl Iterator<Item = (u64, Record)> {
        self.iter_entries_after(base_version).map(move |(key, entry)| Self::encode_entry(kind, key, entry))
    }

    fn encode_entry((kind, is_critical): (u16, bool), key: &K, entry: &Entry<V>) -> (u64, Record) {
        let value = entry.received_bytes.clone().or_else(|| entry.value.as_ref().map(|it| encode(it).into()));
        (entry.version, Record { kind, is_critical, key: encode(key).into(), value })
    }

    /// Returns `None` if the record's key or value is malformed.
    pub(crate) fn insert_record(&mut self, version: u64, record: Record) -> Option<()> {
        let value = record.value.as_deref().map(postcard::take_from_bytes::<V>).transpose().ok()?.map(|it| it.0);
        let received_bytes = record.value.filter(|bytes| value.as_ref().is_some_and(|it| **bytes != encode(it)));
        self.store_entry(decode(&record.key)?, Entry { version, value, received_bytes });
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delta_from_the_recent_keys_equals_that_of_a_scan() {
        let mut table = Table::<u64, (Name, u64)>::default();
        for step in 1..3000u64 {
            // A merge of branches also inserts entries of earlier versions.
            let version = if step % 7 == 0 { step / 6 } else { step / 2 };
            table.insert_with_version(("a".parse().unwrap(), step * step % 1499), version, step);
        }
        assert!((1..1400).contains(&table.recent_base_version), "{}", table.recent_base_version);
        for base_version in 0..1501 {
            let expected = table.entries.iter().filter(|(_, entry)| entry.version > base_version);
            assert!(table.iter_entries_after(Some(base_version)).eq(expected), "base_version = {base_version}");
        }
    }
}
