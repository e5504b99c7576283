//! The updates that carry a directory's records.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Head, Record, Scope, ServiceUpdate, Signed, migration};

/// The entries that changed after `base_version`. With a `base_version` of 0 it is a whole directory.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Update {
    pub head: Signed<Head>,
    pub base_version: u64,
    pub(crate) changes: Changes,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Changes {
    /// Each with the version at which it last changed.
    Records(Vec<(u64, Record)>),
    /// A whole directory that an earlier release has signed.
    Format1(Arc<migration::Contents>),
    /// The public records, and a client's services.
    View(Vec<(u64, Record)>, Box<ServiceUpdate>),
}

impl Update {
    /// Each of `records` has the version at which it last changed.
    pub fn from_records(head: Signed<Head>, base_version: u64, records: Vec<(u64, Record)>) -> Self {
        Self { head, base_version, changes: Changes::Records(records) }
    }

    /// Replaces the update's records. It has no effect on a directory that an earlier release has signed.
    pub fn replace_records(&mut self, records: Vec<(u64, Record)>) -> Vec<(u64, Record)> {
        match &mut self.changes {
            Changes::Records(held) | Changes::View(held, _) => std::mem::replace(held, records),
            Changes::Format1(_) => Vec::new(),
        }
    }

    /// Like [`Self::replace_records`], for a client's services.
    pub fn replace_services(&mut self, services: Option<ServiceUpdate>) -> Option<ServiceUpdate> {
        if matches!(self.changes, Changes::Format1(_)) {
            return None;
        }
        let records = self.replace_records(Vec::new());
        let changes = match services {
            Some(services) => Changes::View(records, services.into()),
            None => Changes::Records(records),
        };
        match std::mem::replace(&mut self.changes, changes) {
            Changes::View(_, previous) => Some(*previous),
            _ => None,
        }
    }

    pub(crate) fn get_services(&self) -> Option<&ServiceUpdate> {
        match &self.changes {
            Changes::View(_, services) => Some(services),
            _ => None,
        }
    }

    /// Returns whether it has a record that only relays and connectors get.
    pub(crate) fn has_private_records(&self) -> bool {
        matches!(&self.changes, Changes::Records(it) if it.iter().any(|(_, it)| !Scope::Public.includes_kind(it.kind)))
    }
}

impl From<migration::Update> for Update {
    fn from(migration::Update { head, signature, base_version, contents }: migration::Update) -> Self {
        Self { head: Signed::from_value(head, signature), base_version, changes: Changes::Format1(contents.into()) }
    }
}
