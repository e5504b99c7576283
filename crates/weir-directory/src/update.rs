//! The updates that carry a directory's records.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Head, Record, Signed, migration};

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
}

impl Update {
    /// Each of `records` has the version at which it last changed.
    pub fn from_records(head: Signed<Head>, base_version: u64, records: Vec<(u64, Record)>) -> Self {
        Self { head, base_version, changes: Changes::Records(records) }
    }

    /// Replaces the update's records. It has no effect on a directory that an earlier release has signed.
    pub fn replace_records(&mut self, records: Vec<(u64, Record)>) -> Vec<(u64, Record)> {
        match &mut self.changes {
            Changes::Records(held) => std::mem::replace(held, records),
            Changes::Format1(_) => Vec::new(),
        }
    }
}

impl From<migration::Update> for Update {
    fn from(migration::Update { head, signature, base_version, contents }: migration::Update) -> Self {
        Self { head: Signed::from_value(head, signature), base_version, changes: Changes::Format1(contents.into()) }
    }
}
