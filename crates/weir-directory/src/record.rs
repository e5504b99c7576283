//! The unit by which signed structures grow.

use serde::{Deserialize, Serialize};

/// A typed key and value. A node keeps and forwards one that it does not know, unless it is critical.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub kind: u16,
    /// A node that does not know `kind` must refuse the structure that holds the record.
    pub is_critical: bool,
    #[serde(with = "serde_bytes")]
    pub key: Box<[u8]>,
    /// `None` is a tombstone.
    #[serde(with = "serde_bytes")]
    pub value: Option<Box<[u8]>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a critical record has kind {kind}, which this release does not know; upgrade this node")]
pub struct UnknownRecordError {
    pub kind: u16,
}

impl Record {
    /// Checks a record whose kind this release does not know.
    pub fn check_ignorable(&self) -> Result<(), UnknownRecordError> {
        if self.is_critical && self.value.is_some() { Err(UnknownRecordError { kind: self.kind }) } else { Ok(()) }
    }
}
