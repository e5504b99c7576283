//! The key of a record that must name nobody.

use serde::{Deserialize, Serialize};

use crate::{Key, keys::compute_hash};

/// The leading bits of a value's SHA-256, followed by zeros.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Fingerprint(pub [u8; 8]);

impl Fingerprint {
    pub fn new(value: &impl Serialize, bit_count: u32) -> Self {
        let prefix = u64::from_be_bytes(*compute_hash(value).first_chunk().expect("a hash has 32 bytes"));
        Self((prefix & !(u64::MAX >> bit_count)).to_be_bytes())
    }
}

impl Key for Fingerprint {
    type Borrowed = Self;
}
