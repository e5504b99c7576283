//! An admin's credential file.

use std::{
    cmp::max_by_key,
    fs::File,
    path::Path,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use weir_directory::{Authority, Name, SigningKey, StateDirectory, VerifyingKey};
use weir_enrollment::{
    Client,
    api::{Refusal, encode_authorization},
    get_unix_seconds,
};
use weir_transport::Dialer;

use super::{
    api::{ADMIN_PATH, ADMIN_TIMEOUT, AdminRequest, AdminResponse},
    certificate::{AdminCertificate, Validity},
};
use crate::{
    account::AdminRole,
    config::ControllerConfig,
    error::Error,
    key_file::{KeyFile, split_path},
    transaction::create_serial_number,
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PREVIOUS_ADDRESS_COUNT: usize = 8;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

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
    /// Like [`Self::issue_with_lifetime`], with the default of `controller.admin_credential_lifetime`.
    pub fn issue(state_directory: &StateDirectory, name: Name) -> Result<Self, Error> {
        Self::issue_with_lifetime(
            state_directory,
            name,
            AdminRole::Owner,
            ControllerConfig::default().admin_credential_lifetime,
        )
    }

    /// Signs a credential with the key in a controller's `state_directory`, without the database. Its first use
    /// records it and revokes any older credential of that name.
    pub(super) fn issue_with_lifetime(
        state_directory: &StateDirectory,
        name: Name,
        role: AdminRole,
        lifetime: Duration,
    ) -> Result<Self, Error> {
        Ok(Self::sign_with_authority(&KeyFile::load(state_directory)?.authority, name, role, lifetime))
    }

    pub(super) fn sign_with_authority(authority: &Authority, name: Name, role: AdminRole, lifetime: Duration) -> Self {
        let key = SigningKey::generate(&mut rand::rng());
        let certificate = AdminCertificate::new(
            authority,
            name,
            role,
            create_serial_number(0),
            key.verifying_key(),
            get_unix_seconds(),
            lifetime,
        );
        Self {
            key,
            certificate,
            pinned_key: authority.chain().newest_key(),
            controllers: authority.controllers.clone(),
        }
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let (directory, file_name) = split_path(path)?;
        let load_undated = || {
            let (key, body, pinned_key, controllers) = directory.load_file(file_name).ok()??;
            Some(Self {
                key,
                certificate: AdminCertificate { body, validity: Validity::Undated },
                pinned_key,
                controllers,
            })
        };
        let credential = directory.load_file(file_name).or_else(|error| load_undated().map(Some).ok_or(error))?;
        credential.ok_or_else(|| Error::NoAdminCredential(path.into()))
    }

    /// Writes an owner-only file.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let (directory, file_name) = split_path(path)?;
        Ok(directory.save_file(file_name, self)?)
    }

    /// Returns the addresses to store after `response`, which came from `address`. A listed address may be mistyped, so
    /// the previous ones stay until every listed one answers.
    pub(super) async fn merge_controllers(
        &self,
        dialer: &Dialer,
        response: &AdminResponse,
        address: &str,
    ) -> Vec<String> {
        let listed = &response.status.controllers;
        let previous: Vec<_> = self.controllers.iter().filter(|it| !listed.contains(it)).cloned().collect();
        let probe_address = async |address: &String| {
            let credential = Self { controllers: vec![address.clone()], ..self.clone() };
            let status = timeout(PROBE_TIMEOUT, credential.send_request(dialer, &AdminRequest::GetStatus)).await;
            matches!(status, Ok(Ok(_)))
        };
        let unconfirmed = listed.iter().filter(|it| !previous.is_empty() && *it != address);
        let is_confirmed = !join_all(unconfirmed.map(probe_address)).await.contains(&false);
        // A restored database can name former addresses, so the one that works stays in any case.
        let (working, others): (Vec<_>, Vec<_>) = previous.into_iter().partition(|it| it == address);
        let others = others.into_iter().take(if is_confirmed { 0 } else { MAX_PREVIOUS_ADDRESS_COUNT });
        listed.iter().cloned().chain(working).chain(others).collect()
    }

    /// Applies `response` and the merged `controllers` to the file that held `self` before the request.
    pub(super) fn update_file(
        &self,
        path: &Path,
        response: &AdminResponse,
        controllers: Vec<String>,
    ) -> Result<(), Error> {
        let has_new_controllers = response.status.catching_up.is_none() && controllers != self.controllers;
        if !has_new_controllers && response.newest_key == self.pinned_key && response.renewed_certificate.is_none() {
            return Ok(());
        }
        let describe_failure = || Error::from_io(format!("cannot access {}", path.display()));
        let path = path.canonicalize().map_err(describe_failure())?;
        let lock = File::open(split_path(&path)?.0.path()).map_err(describe_failure())?;
        // NFS cannot lock a directory, and the credential must still be renewed there.
        let _ = lock.lock();
        // Another command may have saved a later response, or another credential.
        let mut current = Self::load(&path)?;
        if current.certificate.body.key != self.certificate.body.key {
            return Ok(());
        }
        // Following rotations keeps a stolen older key from posing as the controller.
        if current.pinned_key == self.pinned_key {
            current.pinned_key = response.newest_key;
        }
        if has_new_controllers && current.controllers == self.controllers {
            current.controllers = controllers;
        }
        if let Some(renewed) = response.renewed_certificate.clone() {
            current.certificate =
                max_by_key(current.certificate, renewed, |it| (it.body.key_index, it.validity.get_issue_time()));
        }
        current.save(&path)
    }

    pub async fn send_request(
        &self,
        dialer: &Dialer,
        request: &AdminRequest,
    ) -> Result<AdminResponse, weir_enrollment::Error> {
        Ok(self.post_request(dialer, ADMIN_PATH, request).await?.0)
    }

    /// `target` is [`ADMIN_PATH`] with an optional query. Also returns the address that answered.
    pub(super) async fn post_request(
        &self,
        dialer: &Dialer,
        target: &str,
        request: &AdminRequest,
    ) -> Result<(AdminResponse, String), weir_enrollment::Error> {
        let (addresses, authorization) = (self.controllers.clone(), Some(encode_authorization(&self.certificate)));
        let client = Client { dialer, addresses, key: &self.key, pinned_key: self.pinned_key, authorization };
        let (deadline, mut retry_delay) = (Instant::now() + ADMIN_TIMEOUT, MIN_RETRY_DELAY);
        loop {
            match client.send_observed_request(target, request, ADMIN_TIMEOUT, &|| ()).await {
                Err(weir_enrollment::Error::Refused(Refusal::Superseded)) if Instant::now() < deadline => {}
                result => return result,
            }
            tokio::time::sleep(retry_delay.mul_f64(rand::random())).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        }
    }

    /// Reports that the tokens of the command `command_id` are saved.
    pub(super) async fn confirm_delivery(
        &self,
        dialer: &Dialer,
        command_id: i64,
    ) -> Result<(), weir_enrollment::Error> {
        self.send_request(dialer, &AdminRequest::ConfirmDelivery { command_id }).await.map(drop)
    }
}
