//! Admin certificates. They are signed like a node's credential, so they work with an empty database, and are revoked,
//! renewed and retired like one.

use serde::{Deserialize, Serialize};
use weir_directory::{AdmissionError, Authority, KeyChain, Name, PublicKeys, Signature, UnixSeconds, VerifyingKey};

use crate::records::{Enrollment, Kind, Subject};

const UNDATED_CONTEXT: &str = "weir/1 admin";
const CONTEXT: &str = "weir/2 admin";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminCertificate {
    pub(super) body: CertificateBody,
    /// `None` in a file of version 0.1.0, until its first use renews it.
    pub(super) issued_at: Option<UnixSeconds>,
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
    pub(super) fn new(authority: &Authority, name: Name, generation: u64, key: VerifyingKey, now: UnixSeconds) -> Self {
        let signature = authority.signing_key().sign(CONTEXT, &(&name, generation, key, now));
        let body = CertificateBody { name, generation, key, key_index: authority.chain().newest_index(), signature };
        Self { body, issued_at: Some(now) }
    }

    pub(super) fn verify(&self, chain: &KeyChain, tls_key: VerifyingKey) -> Result<(), AdmissionError> {
        let CertificateBody { name, generation, key, key_index, signature } = &self.body;
        let is_signed = chain.get_key(*key_index).is_some_and(|signer| match self.issued_at {
            Some(issued_at) => signer.verify(CONTEXT, &(name, generation, key, issued_at), signature),
            None => signer.verify(UNDATED_CONTEXT, &(name, generation, key), signature),
        });
        if !is_signed {
            return Err(AdmissionError::InvalidSignature);
        }
        if *key == tls_key { Ok(()) } else { Err(AdmissionError::KeyMismatch) }
    }

    pub(super) fn to_enrollment(&self, expires_at: UnixSeconds) -> Enrollment {
        let CertificateBody { name, generation, key, key_index, .. } = self.body.clone();
        let subject = Subject { name, kind: Kind::Admin, groups: Vec::new(), generation };
        Enrollment { subject, keys: PublicKeys { signing: key, agreement: [0; 32] }, key_index, expires_at }
    }
}
