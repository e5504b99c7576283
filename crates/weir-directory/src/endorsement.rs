//! A controller's recent word that a connector is not revoked. Relays can withhold a directory, but cannot forge this.

use serde::{Deserialize, Serialize};

use crate::{Authority, Directory, Name, Signable, Signed, UnixSeconds, keys::compute_hash};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The key of the connector's circuit handshakes.
    pub agreement_key: [u8; 32],
    /// The controller's newest directory listed a connector with `agreement_key` at this time.
    pub issued_at: UnixSeconds,
}

impl Signable for Endorsement {
    const CONTEXT: &'static str = "weir/3 endorsement";
}

impl Authority {
    pub fn sign_endorsement(&self, endorsement: Endorsement) -> Signed<Endorsement> {
        Signed::new(self.signing_key(), endorsement)
    }
}

impl Directory {
    /// Returns whether the newest signing key has endorsed `connector` with the key that this directory lists.
    pub fn verify_endorsement(&self, signed: &Signed<Endorsement>, connector: &Name) -> bool {
        self.get_node(connector.as_str()).is_some_and(|(_, keys)| keys.agreement == signed.agreement_key)
            && signed.check_records().is_ok()
            && signed.is_signed_by(self.head().chain.newest_key())
    }

    /// Two directories with the same digest accept the same connectors and the same endorsements.
    pub fn compute_connector_digest(&self) -> [u8; 32] {
        let connectors: Vec<_> = self.contents().connectors.iter().collect();
        compute_hash(&(self.head().chain.newest_key(), connectors))
    }
}
