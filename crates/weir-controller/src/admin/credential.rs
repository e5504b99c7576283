//! An admin's credential file.

use std::path::Path;

use serde::{Deserialize, Serialize};
use weir_directory::{Name, SigningKey, StateDirectory, VerifyingKey};
use weir_enrollment::{Client, api::encode_authorization, get_unix_seconds};
use weir_transport::Dialer;

use super::{
    api::{ADMIN_PATH, ADMIN_TIMEOUT, AdminRequest, AdminResponse},
    certificate::AdminCertificate,
};
use crate::{error::Error, key_file::KeyFile, transaction::create_serial_number};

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
        let certificate =
            AdminCertificate::new(&authority, name, create_serial_number(0), key.verifying_key(), get_unix_seconds());
        Ok(Self { key, certificate, pinned_key: authority.chain().newest_key(), controllers: authority.controllers })
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let (directory, file_name) = split_path(path)?;
        let load_undated = || {
            let (key, body, pinned_key, controllers) = directory.load_file(file_name).ok()??;
            Some(Self { key, certificate: AdminCertificate { body, issued_at: None }, pinned_key, controllers })
        };
        let credential = directory.load_file(file_name).or_else(|error| load_undated().map(Some).ok_or(error))?;
        credential.ok_or_else(|| Error::NoAdminCredential(path.into()))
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
