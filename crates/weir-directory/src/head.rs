//! The signed part of a directory.

use serde::{Deserialize, Serialize};

use crate::{KeyChain, Signable, Signed, UnixSeconds};

/// Its hashes cover the directory's contents.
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
