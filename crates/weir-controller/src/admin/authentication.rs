//! Checks, records, issues and renews admin certificates.

use std::sync::Arc;

use weir_directory::{AdmissionError, Name, UnixSeconds, VerifyingKey};
use weir_enrollment::{api::Refusal, get_unix_seconds};

use super::certificate::{AdminCertificate, CertificateBody, Validity};
use crate::{
    account::{Account, AdminRole, Device, Kind},
    controller::Controller,
    enrollment::NewDevice,
    entry::Recovery,
    error::{Error, refuse_input},
    snapshot::Snapshot,
    transaction::{Transaction, WriteMode},
};

/// A certificate is renewed by the first command after this fraction of its lifetime.
const RENEWAL_DIVISOR: u64 = 100;

impl Controller {
    /// Runs before the request is read.
    pub(crate) async fn authenticate_admin(
        &self,
        certificate: &AdminCertificate,
        tls_key: VerifyingKey,
    ) -> Result<(), Error> {
        let check = |snapshot: &Snapshot| -> Result<_, Refusal> {
            certificate.verify(snapshot.authority.chain(), tls_key)?;
            check_admin(snapshot, certificate).map(drop)
        };
        if check(&self.get_snapshot()).is_err() {
            self.refresh_snapshot().await?;
            // Only the log that the catch-up brings knows when a certificate of an earlier release expires.
            if certificate.validity.get_expiry().is_none() && self.get_snapshot().marks.import.admin_lifetime == 0 {
                let _ = self.wait_for_startup().await;
            }
        }
        Ok(check(&self.get_snapshot())?)
    }

    /// Records the certificate's first use, for `list`. Later uses write nothing.
    pub(super) async fn record_admin(&self, certificate: &AdminCertificate) -> Result<(), Error> {
        let is_recorded = |snapshot: &Snapshot| -> Result<_, Refusal> {
            let expires_at = check_admin(snapshot, certificate)?;
            let is_current = |it: &Device| it.key_index >= certificate.body.key_index && it.expires_at >= expires_at;
            Ok(find_device(snapshot, certificate).is_some_and(|it| it.keys.is_some() && is_current(it)))
        };
        if !is_recorded(&self.get_snapshot())? {
            let record_use = |transaction: &mut Transaction<'_>| {
                if !is_recorded(transaction.base)? {
                    let expires_at = check_admin(transaction.base, certificate)?;
                    transaction.record_certificate(certificate, certificate.body.key_index, expires_at)?;
                }
                Ok(())
            };
            self.write(certificate.body.name.as_str(), WriteMode::Command, record_use).await?;
        }
        Ok(())
    }

    /// Returns a new certificate if `certificate` is due, has another lifetime than the configured one, or is signed by a
    /// key that is no longer the newest.
    pub(super) async fn renew_admin(&self, certificate: &AdminCertificate) -> Result<Option<AdminCertificate>, Error> {
        let (lifetime, body) = (self.config.admin_credential_lifetime, &certificate.body);
        if let Validity::Period { issued_at, expires_at, .. } = certificate.validity
            && expires_at.saturating_sub(issued_at) == lifetime.as_secs()
            && get_unix_seconds().saturating_sub(issued_at) <= lifetime.as_secs() / RENEWAL_DIVISOR
            && body.key_index >= self.get_snapshot().authority.chain().newest_index()
        {
            return Ok(None);
        }
        let renew = |transaction: &mut Transaction<'_>| {
            check_admin(transaction.base, certificate)?;
            let (authority, now, role) = (&transaction.authority, transaction.now, certificate.get_role());
            let renewed =
                AdminCertificate::new(authority, body.name.clone(), role, body.generation, body.key, now, lifetime);
            // The caller may be unable to save the certificate, so its key counts only from its first use.
            transaction.record_certificate(certificate, body.key_index, now + lifetime.as_secs())?;
            transaction.record_audit("renew", body.name.as_str(), format!("admin, key {}", renewed.body.key_index));
            Ok(Some(renewed))
        };
        Ok(self.write(body.name.as_str(), WriteMode::Command, renew).await?.0)
    }
}

impl Transaction<'_> {
    pub(super) fn add_admin(
        &mut self,
        name: &Name,
        role: AdminRole,
        key: VerifyingKey,
    ) -> Result<AdminCertificate, Refusal> {
        if self.get_account(name).is_some_and(|account| !account.devices.is_empty()) {
            return Err(refuse_input(None, format!("the name {name:?} is in use; revoke it first")));
        }
        let (generation, lifetime) = (self.create_generation(name), self.config.admin_credential_lifetime);
        let certificate =
            AdminCertificate::new(&self.authority, name.clone(), role, generation, key, self.now, lifetime);
        self.record_certificate(&certificate, certificate.body.key_index, self.now + lifetime.as_secs())?;
        Ok(certificate)
    }

    /// Enrolls the admin unless the account lists the certificate, and stores the two numbers.
    fn record_certificate(
        &mut self,
        certificate: &AdminCertificate,
        key_index: u32,
        expires_at: UnixSeconds,
    ) -> Result<(), Refusal> {
        let (&CertificateBody { ref name, generation, .. }, keys) = (&certificate.body, certificate.get_keys());
        let previous = find_device(self.base, certificate).filter(|device| device.keys.is_some());
        if previous.is_none() {
            check_admin_name(self.base, name)?;
            let (kind, groups) = (Kind::Admin, Some(Vec::new()));
            self.add_device(
                name,
                NewDevice { kind, groups, name: None, generation, keys, is_replacement: true, is_signed_in: false },
            );
            // A certificate that was signed offline revokes the name's earlier one, which may be stolen.
            let voided_count = self.void_tokens_of_revoked_admins().len();
            if voided_count > 0 && self.base.recovery.as_ref().is_some_and(|it| self.is_recent(it.recorded_at)) {
                let description = format!(
                    "unused tokens from the replaced credential of {name}, which are void: {voided_count}; `sync` issues new ones"
                );
                self.record_recovery(Recovery { not_restored: vec![description], ..Recovery::default() });
            }
        }
        let account = Arc::make_mut(self.accounts.get_mut(name).expect("an enrolled admin has an account"));
        account.role = Some(certificate.get_role());
        for device in &mut account.devices {
            (device.key_index, device.expires_at) = (key_index.max(previous.map_or(0, |it| it.key_index)), expires_at);
        }
        Ok(())
    }
}

pub(super) fn find_device<'a>(snapshot: &'a Snapshot, certificate: &AdminCertificate) -> Option<&'a Device> {
    let account = snapshot.get_account(&certificate.body.name).filter(|account| account.kind == Kind::Admin)?;
    account.find_device(certificate.body.generation)
}

/// Returns the expiry of `certificate`, which has a valid signature, if it is still accepted.
pub(super) fn check_admin(snapshot: &Snapshot, certificate: &AdminCertificate) -> Result<UnixSeconds, Refusal> {
    let (body, import) = (&certificate.body, &snapshot.marks.import);
    let is_successor = |device: &Device| {
        device.generation > body.generation
            || (device.generation == body.generation && device.keys.is_some_and(|keys| keys != certificate.get_keys()))
    };
    if snapshot.contents().is_revoked(&body.name, body.generation)
        || snapshot.get_account(&body.name).is_some_and(|account| account.devices.iter().any(is_successor))
    {
        return Err(AdmissionError::Revoked.into());
    }
    // Unlike a node's, it cannot be renewed afterwards: a stolen copy would have every right again.
    let oldest_key_index = snapshot.authority.oldest_key_index;
    let is_exempt = certificate.validity == Validity::Undated && import.exempt_key_index == oldest_key_index;
    let expires_at = certificate.validity.get_expiry().unwrap_or_else(|| compute_earlier_expiry(snapshot, certificate));
    let error = match () {
        () if body.key_index < oldest_key_index && !is_exempt => AdmissionError::RetiredKey,
        () if get_unix_seconds() >= expires_at => AdmissionError::Expired,
        () => return Ok(expires_at),
    };
    let message = format!("{error}; get another from `weir admin add-admin`, with --offline if no admin is left");
    Err(refuse_input(None, message))
}

/// A certificate of an earlier release has no expiry, and the log's first entry fixes one. No later setting extends it.
fn compute_earlier_expiry(snapshot: &Snapshot, certificate: &AdminCertificate) -> UnixSeconds {
    let (import, issued_at) = (&snapshot.marks.import, certificate.validity.get_issue_time());
    if import.admin_lifetime == 0 {
        return 0;
    }
    let expires_at = issued_at.unwrap_or(import.imported_at).saturating_add(import.admin_lifetime);
    // A certificate that is newer than the stored expiry is from a renewal that the database lacked.
    let stored = import
        .admin_expiries
        .iter()
        .find(|it| (&it.0, it.1) == (&certificate.body.name, certificate.body.generation))
        .map(|it| it.2);
    stored.filter(|time| *time > issued_at.unwrap_or(0)).map_or(expires_at, |time| time.min(expires_at))
}

/// Refuses a name that belongs to a relay, a connector or an unrevoked technician.
pub(super) fn check_admin_name(snapshot: &Snapshot, name: &Name) -> Result<(), Refusal> {
    let reserved_kind = snapshot.get_account(name).and_then(Account::get_reserved_kind);
    match Kind::find_in_topology(snapshot.contents(), name.as_str()).or(reserved_kind) {
        None | Some(Kind::Admin) => Ok(()),
        Some(kind) => Err(refuse_input(None, format!("{name:?} is already the name of {}", kind.get_noun_phrase()))),
    }
}
