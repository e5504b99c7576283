//! Admin credentials. They are signed like a node's, so they work with an empty database, and are revoked like one.

use std::path::Path;

use serde::{Deserialize, Serialize};
use weir_directory::{
    AdmissionError, Authority, KeyChain, Name, PublicKeys, Signature, SigningKey, StateDirectory, VerifyingKey,
};
use weir_enrollment::{Client, api::encode_authorization};
use weir_transport::Dialer;

use super::api::{ADMIN_PATH, ADMIN_TIMEOUT, AdminRequest, AdminResponse};
use crate::{
    Error,
    key_file::KeyFile,
    records::{Enrollment, Kind, Subject},
    transaction::create_serial_number,
};

const CERTIFICATE_CONTEXT: &str = "weir/1 admin";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AdminCertificate {
    pub name: Name,
    generation: u64,
    key: VerifyingKey,
    key_index: u32,
    signature: Signature,
}

impl AdminCertificate {
    pub(crate) fn new(authority: &Authority, name: Name, generation: u64, key: VerifyingKey) -> Self {
        let signature = authority.signing_key().sign(CERTIFICATE_CONTEXT, &(&name, generation, key));
        Self { name, generation, key, key_index: authority.chain().newest_index(), signature }
    }

    pub(crate) fn verify(&self, chain: &KeyChain, tls_key: VerifyingKey) -> Result<(), AdmissionError> {
        let signed = (&self.name, self.generation, self.key);
        if !chain.get_key(self.key_index).is_some_and(|key| key.verify(CERTIFICATE_CONTEXT, &signed, &self.signature)) {
            return Err(AdmissionError::InvalidSignature);
        }
        if self.key == tls_key { Ok(()) } else { Err(AdmissionError::KeyMismatch) }
    }

    pub(crate) fn to_enrollment(&self) -> Enrollment {
        Enrollment {
            subject: Subject {
                name: self.name.clone(),
                kind: Kind::Admin,
                groups: Vec::new(),
                generation: self.generation,
            },
            keys: PublicKeys { signing: self.key, agreement: [0; 32] },
            key_index: self.key_index,
            expires_at: 0,
        }
    }
}

/// The contents of an admin's credential file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AdminCredential {
    pub(super) key: SigningKey,
    pub(super) certificate: AdminCertificate,
    /// The newest signing key that a controller has shown.
    pub(super) pinned_key: VerifyingKey,
    /// `HOST:PORT` of each controller.
    pub controllers: Vec<String>,
}

impl AdminCredential {
    /// Signs a credential with the key in a controller's `state_directory`, without the database. Its first use
    /// records it and revokes any older credential of that name.
    pub fn issue(state_directory: &StateDirectory, name: Name) -> Result<Self, Error> {
        let (authority, key) = (KeyFile::load(state_directory)?.authority, SigningKey::generate(&mut rand::rng()));
        let certificate = AdminCertificate::new(&authority, name, create_serial_number(0), key.verifying_key());
        Ok(Self { key, certificate, pinned_key: authority.chain().newest_key(), controllers: authority.controllers })
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let (directory, file_name) = split_path(path)?;
        directory.load_file(file_name)?.ok_or_else(|| Error::NoAdminCredential(path.into()))
    }

    /// Writes an owner-only file.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let (directory, file_name) = split_path(path)?;
        Ok(directory.save_file(file_name, self)?)
    }

    pub async fn send_request(
        &self,
        dialer: &Dialer,
        request: &AdminRequest,
    ) -> Result<AdminResponse, weir_enrollment::Error> {
        let (addresses, authorization) = (self.controllers.clone(), Some(encode_authorization(&self.certificate)));
        let client = Client { dialer, addresses, key: &self.key, pinned_key: self.pinned_key, authorization };
        client.send_request(ADMIN_PATH, request, ADMIN_TIMEOUT).await
    }
}

fn split_path(path: &Path) -> Result<(StateDirectory, &str), Error> {
    let parts = path.parent().map(StateDirectory::new).zip(path.file_name().and_then(|name| name.to_str()));
    parts.ok_or_else(|| Error::InvalidConfig(format!("{} is not a valid file name", path.display())))
}
