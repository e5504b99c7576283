//! Checks, records, issues and renews admin certificates.

use sqlx::AnyConnection;
use weir_directory::{AdmissionError, Contents, Name, UnixSeconds, VerifyingKey};
use weir_enrollment::{api::Refusal, get_unix_seconds};

use super::certificate::{AdminCertificate, Validity};
use crate::{
    controller::Controller,
    database::get_unsigned,
    enrollment::check_enrollment,
    error::{Error, refuse_input},
    records::{Enrollment, Kind, Record, Subject, load_record, save_enrollments},
    transaction::Transaction,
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
        // A refresh queues behind this replica's own writes, so it is needed only for a key that may be new.
        if certificate.verify(self.get_snapshot().authority.chain(), tls_key).is_err() {
            self.refresh_snapshot().await?;
            certificate.verify(self.get_snapshot().authority.chain(), tls_key)?;
        }
        self.check_admin(certificate).await.map(drop)
    }

    /// `certificate` has a valid signature.
    pub(super) async fn check_admin(&self, certificate: &AdminCertificate) -> Result<Enrollment, Error> {
        let mut connection = self.database.pool.acquire().await?;
        let admin = certificate.to_enrollment(load_expiry(&mut connection, certificate).await?);
        let (record, snapshot) = (load_record(&mut connection, &admin.subject.name).await?, self.get_snapshot());
        check_enrollment(&snapshot, &admin, &record)?;
        let is_expired = get_unix_seconds() >= admin.expires_at;
        // Unlike a node's, it cannot be renewed afterwards: a stolen copy would have every right again.
        let oldest_key_index = snapshot.authority.oldest_key_index;
        let is_retired = admin.key_index < oldest_key_index
            && (certificate.validity != Validity::Undated
                || !was_retired_before_upgrade(&mut connection, oldest_key_index).await?);
        match is_retired.then_some(AdmissionError::RetiredKey).or(is_expired.then_some(AdmissionError::Expired)) {
            Some(error) => Err(create_renewal_refusal(error).into()),
            None => Ok(admin),
        }
    }

    /// Records the certificate's first use, for `list`. Later uses take no write lock.
    pub(super) async fn record_admin(&self, admin: Enrollment) -> Result<(), Error> {
        let record = load_record(&mut *self.database.pool.acquire().await?, &admin.subject.name).await?;
        let is_recorded = |row: &Enrollment| row.key_index >= admin.key_index && row.expires_at >= admin.expires_at;
        if check_enrollment(&self.get_snapshot(), &admin, &record)?.is_some_and(is_recorded) {
            return Ok(());
        }
        let mut transaction = self.begin_urgent_transaction(admin.subject.name.as_str()).await?;
        let record = load_record(transaction.connection(), &admin.subject.name).await?;
        match check_enrollment(&transaction.base, &admin, &record)? {
            None => transaction.enroll_admin(admin, &record).await?,
            Some(row) => {
                let (key_index, expires_at) =
                    (row.key_index.max(admin.key_index), row.expires_at.max(admin.expires_at));
                save_enrollments(transaction.connection(), &[Enrollment { key_index, expires_at, ..admin }]).await?
            }
        }
        transaction.commit().await.map(drop)
    }

    /// Returns a new certificate if `certificate` is due, has another lifetime than the configured one, or is signed by a
    /// key that is no longer the newest.
    pub(super) async fn renew_admin(&self, certificate: &AdminCertificate) -> Result<Option<AdminCertificate>, Error> {
        let lifetime = self.config.admin_credential_lifetime;
        if let Validity::Period { issued_at, expires_at } = certificate.validity
            && expires_at.saturating_sub(issued_at) == lifetime.as_secs()
            && get_unix_seconds().saturating_sub(issued_at) <= lifetime.as_secs() / RENEWAL_DIVISOR
            && certificate.body.key_index >= self.get_snapshot().authority.chain().newest_index()
        {
            return Ok(None);
        }
        // The catch-up may bring its revocation.
        self.check_caught_up()?;
        self.record_admin(self.check_admin(certificate).await?).await?;
        let (body, name) = (&certificate.body, certificate.body.name.as_str());
        let mut transaction = self.begin_urgent_transaction(name).await?;
        let renewed = AdminCertificate::new(
            &transaction.authority,
            body.name.clone(),
            body.generation,
            body.key,
            transaction.now,
            lifetime,
        );
        let admin = renewed.to_enrollment(load_expiry(transaction.connection(), &renewed).await?);
        let record = load_record(transaction.connection(), &body.name).await?;
        check_enrollment(&transaction.base, &admin, &record)?;
        transaction.record_audit("renew", name, format!("admin, key {}", admin.key_index));
        // The caller may be unable to save the certificate, so its key counts only from its first use.
        save_enrollments(transaction.connection(), &[Enrollment { key_index: body.key_index, ..admin }]).await?;
        transaction.commit().await?;
        Ok(Some(renewed))
    }
}

impl Transaction<'_> {
    pub(super) async fn add_admin(&mut self, name: Name, key: VerifyingKey) -> Result<AdminCertificate, Error> {
        let record = load_record(self.connection(), &name).await?;
        let is_retry = |row: &Enrollment| row.keys.signing == key && !row.subject.is_revoked(self.contents());
        if record.has_credential(self.contents().identities.get(name.as_str()))
            && !record.enrollment.as_ref().is_some_and(is_retry)
        {
            return Err(refuse_input(None, format!("the name {name:?} is in use; revoke it first")).into());
        }
        let generation = self.create_generation(&name, Some(&record));
        let lifetime = self.controller.config.admin_credential_lifetime;
        let certificate = AdminCertificate::new(&self.authority, name, generation, key, self.now, lifetime);
        let expires_at = load_expiry(self.connection(), &certificate).await?;
        self.enroll_admin(certificate.to_enrollment(expires_at), &record).await?;
        Ok(certificate)
    }

    async fn enroll_admin(&mut self, admin: Enrollment, record: &Record) -> Result<(), Error> {
        check_admin_name(self.contents(), &admin.subject.name, record.get_newest_subject())?;
        self.start_generation(admin.subject.clone(), admin.keys, Some(record));
        save_enrollments(self.connection(), &[admin]).await
    }
}

/// Refuses a name that belongs to a relay, a connector or an unrevoked technician. `subject` is the
/// name's newest.
pub(super) fn check_admin_name(contents: &Contents, name: &Name, subject: Option<&Subject>) -> Result<(), Refusal> {
    let stored_kind = subject.filter(|it| !it.is_revoked(contents)).map(|it| it.kind);
    let active_kind = stored_kind.or(Kind::find_in_identities(contents, name.as_str()));
    match Kind::find_in_topology(contents, name.as_str()).or(active_kind) {
        None | Some(Kind::Admin) => Ok(()),
        Some(kind) => Err(refuse_input(None, format!("{name:?} is already the name of {}", kind.get_noun_phrase()))),
    }
}

/// Returns the signed expiry, or the one that the upgrade fixed for a certificate without one.
async fn load_expiry(connection: &mut AnyConnection, certificate: &AdminCertificate) -> Result<UnixSeconds, Error> {
    if let Validity::Period { expires_at, .. } = certificate.validity {
        return Ok(expires_at);
    }
    let statement = "SELECT upgraded_at, upgrade_admin_lifetime, COALESCE(upgrade_expires_at, 0) AS stored_expiry \
                     FROM network LEFT JOIN enrollments ON name = $1 AND generation = $2";
    let query = sqlx::query(statement).bind(certificate.body.name.as_str()).bind(certificate.body.generation as i64);
    let (row, issued_at) = (query.fetch_one(connection).await?, certificate.validity.get_issue_time());
    let start = issued_at.unwrap_or(get_unsigned(&row, "upgraded_at")?);
    let expires_at = start.saturating_add(get_unsigned(&row, "upgrade_admin_lifetime")?);
    // A certificate that is newer than the stored expiry is from a renewal that the database lacks.
    let stored_expiry = Some(get_unsigned(&row, "stored_expiry")?).filter(|it| *it > issued_at.unwrap_or(0));
    Ok(stored_expiry.map_or(expires_at, |it| it.min(expires_at)))
}

/// Returns whether version 0.1.0 retired the keys below `oldest_key_index`. Its retirements did not apply to admins, and
/// its audit entries have no tag.
async fn was_retired_before_upgrade(connection: &mut AnyConnection, oldest_key_index: u32) -> Result<bool, Error> {
    let statement = "SELECT detail, tag FROM audit_log WHERE action = 'retire-keys' ORDER BY sequence DESC LIMIT 1";
    let entry: Option<(String, i64)> = sqlx::query_as(statement).fetch_optional(connection).await?;
    Ok(entry == Some((format!("accepted keys: {oldest_key_index} to {oldest_key_index}"), 0)))
}

fn create_renewal_refusal(error: AdmissionError) -> Refusal {
    refuse_input(None, format!("{error}; get another from `weir admin add-admin`, with --offline if no admin is left"))
}
