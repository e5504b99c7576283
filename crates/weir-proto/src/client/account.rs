//! The account that marks a client's circuits.

use aws_lc_rs::hmac;
use weir_directory::Identity;

use crate::wire::AccountId;

/// All processes that start with one credential get the same account, and so one share of each relay. Without the
/// private key it cannot be linked to the identity, or to the account of another credential.
pub(super) fn derive_account(identity: &Identity) -> AccountId {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &identity.keys.agreement);
    let tag = hmac::sign(&key, &weir_directory::encode(&("weir/1 account", identity.credential().issued_at)));
    AccountId(u64::from_le_bytes(*tag.as_ref().first_chunk().expect("the tag has 32 bytes")))
}
