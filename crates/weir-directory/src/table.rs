//! A map that records the directory version at which each entry last changed.

use std::{collections::BTreeMap, ops::Bound};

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

    /// Iterates over the name, version and value of each entry whose name starts with `prefix`.
    pub(crate) fn iter_prefix(&self, prefix: &str) -> impl Iterator<Item = (&Name, u64, &V)> {
        let entries = self.entries.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let entries = entries.take_while(move |(name, _)| name.as_str().starts_with(prefix));
        entries.filter_map(|(name, entry)| Some((name, entry.version, entry.value.as_ref()?)))
    }

    /// Returns the version at which `name` was last set or removed, or 0 if it never was.
    pub fn get_version(&self, name: &Name) -> u64 {
        self.entries.get(name).map_or(0, |entry| entry.version)
    }

    /// Iterates over the name, version and value of each entry that `other` does not have in the same form, including
    /// removed ones.
    pub fn iter_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (&'a Name, u64, Option<&'a V>)> {
        let entries = self.entries.iter().filter(|(name, entry)| other.entries.get(*name) != Some(entry));
        entries.map(|(name, entry)| (name, entry.version, entry.value.as_ref()))
    }

    pub fn insert(&mut self, name: Name, value: V) {
        self.set_value(name, Some(value));
    }

    /// Inserts an entry that was set at `version`, and so does not count as an edit.
    pub fn insert_with_version(&mut self, name: Name, version: u64, value: V) {
        self.entries.insert(name, Entry { version, value: Some(value) });
    }

    /// Copies the entries of `source` that have been edited and not yet signed.
    pub fn copy_edits(&mut self, source: &Self) {
        let edits = source.entries.iter().filter(|(_, entry)| entry.version == UNSIGNED_VERSION);
        self.entries.extend(edits.map(|(name, entry)| (name.clone(), entry.clone())));
    }

    pub fn remove(&mut self, name: &Name) {
        self.set_value(name.clone(), None);
    }

    /// Makes the table equal to `values`. Entries that stay the same keep their version.
    pub fn replace_all(&mut self, values: BTreeMap<Name, V>) {
        let removed: Vec<_> =
            self.iter().map(|(name, _)| name).filter(|name| !values.contains_key(*name)).cloned().collect();
        removed.iter().for_each(|name| self.remove(name));
        values.into_iter().for_each(|(name, value)| self.insert(name, value));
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

    pub(crate) fn has_edits(&self) -> bool {
        self.entries.values().any(|entry| entry.version == UNSIGNED_VERSION)
    }

    /// See [`crate::Contents::merge_branch`].
    pub(crate) fn merge_branch(&mut self, older: &Self, older_version: u64, get_edit_version: &dyn Fn(u64) -> u64) {
        for (name, entry) in &mut self.entries {
            // A delta from `older_version` would leave this entry out, although its receiver does not have it.
            let is_hidden = entry.version <= older_version && older.entries.get(name) != Some(entry);
            let later_edit = older.entries.get(name).filter(|other| {
                other.value != entry.value && get_edit_version(other.version) > get_edit_version(entry.version)
            });
            if is_hidden || later_edit.is_some() {
                *entry = Entry { version: UNSIGNED_VERSION, value: later_edit.unwrap_or(entry).value.clone() };
            }
        }
        for (name, other) in &older.entries {
            let create_entry = || Entry { version: UNSIGNED_VERSION, value: other.value.clone() };
            self.entries.entry(name.clone()).or_insert_with(create_entry);
        }
    }

    pub(crate) fn select_changes(&self, base_version: u64) -> Self {
        let changes = self.entries.iter().filter(|(_, entry)| entry.version > base_version);
        Self { entries: changes.map(|(name, entry)| (name.clone(), entry.clone())).collect() }
    }

    pub(crate) fn select_entries(&self, is_selected: impl Fn(&Name) -> bool) -> Self {
        let entries = self.entries.iter().filter(|(name, _)| is_selected(name));
        Self { entries: entries.map(|(name, entry)| (name.clone(), entry.clone())).collect() }
    }

    /// Inserts every entry of `changes`, with its version.
    pub fn merge_changes(&mut self, changes: Self) {
        self.entries.extend(changes.entries);
    }
}
