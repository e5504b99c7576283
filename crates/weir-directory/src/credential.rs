//! Credentials, which bind a name and a role to a node's public keys.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{KeyChain, Name, NodeKeys, PublicKeys, Signable, Signed, UnixSeconds};

/// The largest encoded [`SignedCredential`]. A client's credential must fit in one cell beside its handshake.
pub const MAX_CREDENTIAL_SIZE: usize = 720;

/// A group's number. Numbers are never reused, so an old credential gains nothing from a new group with an old name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Client,
    Connector,
    Relay,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Client => "client",
            Self::Connector => "connector",
            Self::Relay => "relay",
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// Unique in the network across all roles.
    pub name: Name,
    pub role: Role,
    pub keys: PublicKeys,
    pub groups: Vec<GroupId>,
    /// Rises each time the name is enrolled again. Renewal keeps it.
    pub generation: u64,
    pub issued_at: UnixSeconds,
    pub expires_at: UnixSeconds,
}

impl Signable for Credential {
    const CONTEXT: &'static str = "weir/1 credential";
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCredential {
    /// Not to be trusted until [`SignedCredential::verify`] or [`crate::Directory::admit`] has accepted it.
    pub credential: Signed<Credential>,
    pub key_index: u32,
}

/// Why a credential is not accepted. A relay sends this to the node that it refuses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdmissionError {
    #[error("the credential is not signed by this network")]
    InvalidSignature,
    #[error("the credential is signed by a retired key")]
    RetiredKey,
    #[error("the credential has expired")]
    Expired,
    #[error("the credential has been revoked")]
    Revoked,
    #[error("the credential was issued for another key")]
    KeyMismatch,
    #[error("the credential's role does not allow this")]
    WrongRole,
    #[error("the node is not in the directory")]
    NotListed,
    #[error("the verifier's directory has expired")]
    DirectoryExpired,
    #[error("this node and the relay use different protocol versions; upgrade the older of the two")]
    UnsupportedVersion,
}

impl SignedCredential {
    /// Checks the signature, and that this release can interpret what it covers.
    pub fn verify(&self, chain: &KeyChain) -> Result<(), AdmissionError> {
        match chain.get_key(self.key_index) {
            Some(key) if self.credential.is_signed_by(key) => {
                self.credential.check_records().or(Err(AdmissionError::UnsupportedVersion))
            }
            _ => Err(AdmissionError::InvalidSignature),
        }
    }
}

/// Everything that an enrolled node needs to prove who it is and to recognize its network.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Identity {
    pub keys: NodeKeys,
    pub signed_credential: SignedCredential,
    /// The network's signing keys when the credential was issued.
    pub chain: KeyChain,
    /// `HOST:PORT` of each controller when the credential was issued. The directory has the current list.
    pub controllers: Vec<String>,
}

impl Identity {
    pub fn credential(&self) -> &Credential {
        &self.signed_credential.credential
    }

    pub fn name(&self) -> &Name {
        &self.credential().name
    }
}
