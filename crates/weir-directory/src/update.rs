//! The signed head of a directory, and the updates that carry its records.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{KeyChain, Record, Signable, Signed, UnixSeconds, migration};

/// The signed part of a directory. Its hashes cover the contents.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub version: u64,
    pub issued_at: UnixSeconds,
    pub expires_at: UnixSeconds,
    /// `HOST:PORT` of each controller.
    pub controllers: Vec<String>,
    pub chain: KeyChain,
    /// Credentials signed by a key with a lower index are refused.
    pub oldest_key_index: u32,
    pub public_hash: [u8; 32],
    pub private_hash: [u8; 32],
}

impl Signable for Head {
    const CONTEXT: &'static str = "weir/1 directory";
}

/// Proof that a version of the directory exists.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHead {
    /// Not to be trusted until [`SignedHead::verify`] has accepted it.
    pub head: Signed<Head>,
}

impl SignedHead {
    /// Returns whether it is signed by the newest key of a chain that extends `trusted`.
    pub fn verify(&self, trusted: &KeyChain) -> bool {
        verify_head(&self.head, trusted)
    }
}

pub(crate) fn verify_head(head: &Signed<Head>, trusted: &KeyChain) -> bool {
    head.chain.extends(trusted) && head.is_signed_by(head.chain.newest_key())
}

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
