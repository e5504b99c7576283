//! Admin certificates. They are signed like a node's credential, so they work with an empty database, and are revoked,
//! renewed and retired like one.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_directory::{AdmissionError, Authority, KeyChain, Name, PublicKeys, Signature, UnixSeconds, VerifyingKey};

use crate::account::AdminRole;

const UNDATED_CONTEXT: &str = "weir/1 admin";
const DATED_CONTEXT: &str = "weir/2 admin";
const CONTEXT: &str = "weir/3 admin";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminCertificate {
    pub(super) body: CertificateBody,
    pub(super) validity: Validity,
}

/// Stored files have the first two variants, encoded as an `Option`, until their first use renews them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Validity {
    Undated,
    Dated { issued_at: UnixSeconds },
    Period { issued_at: UnixSeconds, expires_at: UnixSeconds, role: AdminRole },
}

impl Validity {
    pub fn get_expiry(self) -> Option<UnixSeconds> {
        if let Self::Period { expires_at, .. } = self { Some(expires_at) } else { None }
    }

    pub fn get_issue_time(self) -> Option<UnixSeconds> {
        match self {
            Self::Undated => None,
            Self::Dated { issued_at } | Self::Period { issued_at, .. } => Some(issued_at),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CertificateBody {
    pub name: Name,
    pub generation: u64,
    pub key: VerifyingKey,
    pub key_index: u32,
    signature: Signature,
}

impl AdminCertificate {
    pub(super) fn new(
        authority: &Authority,
        name: Name,
        role: AdminRole,
        generation: u64,
        key: VerifyingKey,
        issued_at: UnixSeconds,
        lifetime: Duration,
    ) -> Self {
        let expires_at = issued_at.saturating_add(lifetime.as_secs());
        let signature = authority.signing_key().sign(CONTEXT, &(&name, generation, key, issued_at, expires_at, role));
        let body = CertificateBody { name, generation, key, key_index: authority.chain().newest_index(), signature };
        Self { body, validity: Validity::Period { issued_at, expires_at, role } }
    }

    pub(super) fn verify(&self, chain: &KeyChain, tls_key: VerifyingKey) -> Result<(), AdmissionError> {
        let CertificateBody { name, generation, key, key_index, signature } = &self.body;
        let is_signed = chain.get_key(*key_index).is_some_and(|signer| match self.validity {
            Validity::Period { issued_at, expires_at, role } => {
                signer.verify(CONTEXT, &(name, generation, key, issued_at, expires_at, role), signature)
            }
            Validity::Dated { issued_at } => {
                signer.verify(DATED_CONTEXT, &(name, generation, key, issued_at), signature)
            }
            Validity::Undated => signer.verify(UNDATED_CONTEXT, &(name, generation, key), signature),
        });
        if !is_signed {
            return Err(AdmissionError::InvalidSignature);
        }
        if *key == tls_key { Ok(()) } else { Err(AdmissionError::KeyMismatch) }
    }

    /// Earlier releases had no roles.
    pub(super) fn get_role(&self) -> AdminRole {
        if let Validity::Period { role, .. } = self.validity { role } else { AdminRole::Owner }
    }

    pub(super) fn get_keys(&self) -> PublicKeys {
        PublicKeys { signing: self.body.key, agreement: [0; 32] }
    }
}
