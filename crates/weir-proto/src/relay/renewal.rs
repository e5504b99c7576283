//! Lets a link outlive the credential that opened it.
//!
//! Otherwise a key's retirement would close every link between relays and connectors at once, although all have renewed.

use std::sync::Arc;

use weir_directory::{AdmissionError, Credential, SignedCredential};

use super::Relay;
use crate::link::LinkId;

/// The newest credential that a peer has sent. It is verified when it is needed, since the key that signed it may reach
/// this relay later.
pub(super) struct RenewedCredential {
    signed: Arc<SignedCredential>,
    is_verified: bool,
}

impl RenewedCredential {
    pub fn new(signed: Arc<SignedCredential>) -> Self {
        Self { signed, is_verified: false }
    }
}

impl Relay {
    /// Returns whether the peer has replaced the credential that `error` refuses with one that is admitted.
    pub(super) fn has_peer_renewed(&mut self, id: LinkId, error: AdmissionError) -> bool {
        let original = self.links.get(id).and_then(|link| link.peer().signed_credential.as_ref());
        let renewed = self.link_states.get_mut(id).and_then(|state| state.gossip.renewed_credential.as_mut());
        let (Some(original), Some(renewed), Some(directory)) = (original, renewed, self.shared.get_directory()) else {
            return false;
        };
        let get_holder = |credential: &Credential| (credential.name.clone(), credential.role, credential.keys);
        renewed.is_verified = renewed.is_verified || renewed.signed.verify(&directory.head().chain).is_ok();
        matches!(error, AdmissionError::Expired | AdmissionError::RetiredKey)
            && renewed.is_verified
            && get_holder(&renewed.signed.credential) == get_holder(&original.credential)
            && directory.admit_verified(&renewed.signed, self.shared.unix_time()).is_ok()
    }
}
