//! A map that records the directory version at which each entry last changed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Name;

/// Removed entries stay as tombstones, so any node can compute the delta from any older version without a history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table<V> {
    entries: BTreeMap<Name, Entry<V>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Entry<V> {
    version: u64,
    value: Option<V>,
}

/// The version of an entry that has been edited and not yet signed.
const UNSIGNED_VERSION: u64 = 0;

impl<V> Default for Table<V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new() }
    }
}

impl<V: Clone + PartialEq> Table<V> {
    pub fn get(&self, name: &str) -> Option<&V> {
        self.entries.get(name)?.value.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Name, &V)> {
        self.entries.iter().filter_map(|(name, entry)| Some((name, entry.value.as_ref()?)))
    }

    pub fn insert(&mut self, name: Name, value: V) {
        self.set_value(name, Some(value));
    }

    pub fn remove(&mut self, name: &Name) {
        self.set_value(name.clone(), None);
    }

    fn set_value(&mut self, name: Name, value: Option<V>) {
        if self.get(name.as_str()) != value.as_ref() {
            self.entries.insert(name, Entry { version: UNSIGNED_VERSION, value });
        }
    }

    pub(crate) fn stamp_edits(&mut self, version: u64) {
        for entry in self.entries.values_mut().filter(|entry| entry.version == UNSIGNED_VERSION) {
            entry.version = version;
        }
    }

    pub(crate) fn select_changes(&self, base_version: u64) -> Self {
        let changes = self.entries.iter().filter(|(_, entry)| entry.version > base_version);
        Self { entries: changes.map(|(name, entry)| (name.clone(), entry.clone())).collect() }
    }

    pub(crate) fn merge_changes(&mut self, changes: Self) {
        self.entries.extend(changes.entries);
    }
}
