//! Checks, records, issues and renews admin certificates.

use sqlx::AnyConnection;
use weir_directory::{AdmissionError, Contents, Name, UnixSeconds, VerifyingKey};
use weir_enrollment::{api::Refusal, get_unix_seconds};

use super::certificate::AdminCertificate;
use crate::{
    controller::Controller,
    database::get_unsigned,
    enrollment::check_enrollment,
    error::{Error, refuse_input},
    identities::check_unreserved,
    records::{Enrollment, Kind, Record, Restoration, Subject, load_record, save_enrollments},
    recovery::was_restored_after,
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
        let issued_at = match certificate.issued_at {
            Some(issued_at) => issued_at,
            None => {
                get_unsigned(&sqlx::query("SELECT * FROM network").fetch_one(&mut *connection).await?, "upgraded_at")?
            }
        };
        let (admin, snapshot) = (certificate.to_enrollment(self.get_admin_expiry(issued_at)), self.get_snapshot());
        // Until the catch-up ends, a restoration may be unrecorded.
        let is_caught_up = self.check_caught_up().is_ok();
        let record = load_record(&mut connection, &admin.subject.name).await?;
        let (stored, now) = (check_enrollment(&snapshot, &admin, &record)?, get_unix_seconds());
        let mut is_expired = now >= admin.expires_at;
        // The row has the expiry under an earlier lifetime, unless a restoration has lost a renewal.
        if is_caught_up && stored.is_some_and(|row| (issued_at.max(1)..=now).contains(&row.expires_at)) {
            let network = sqlx::query("SELECT * FROM network").fetch_one(&mut *connection).await?;
            is_expired |= !Restoration::new(&network, &self.config)?.is_recent(now)
                && !was_restored_after(&mut connection, issued_at.saturating_sub(1)).await?;
        }
        // Unlike a node's, it cannot be renewed afterwards: a stolen copy would have every right again.
        let oldest_key_index = snapshot.authority.oldest_key_index;
        let is_retired = admin.key_index < oldest_key_index
            && (certificate.issued_at.is_some()
                || !was_retired_before_upgrade(&mut connection, oldest_key_index).await?);
        match is_retired.then_some(AdmissionError::RetiredKey).or(is_expired.then_some(AdmissionError::Expired)) {
            Some(error) => Err(create_renewal_refusal(error).into()),
            None => Ok(admin),
        }
    }

    /// Records the certificate's first use. Later uses take no write lock.
    pub(super) async fn record_admin(&self, admin: Enrollment) -> Result<(), Error> {
        let record = load_record(&mut *self.database.pool.acquire().await?, &admin.subject.name).await?;
        if check_enrollment(&self.get_snapshot(), &admin, &record)?.is_some_and(|it| it.key_index >= admin.key_index) {
            return Ok(());
        }
        let mut transaction = self.begin_urgent_transaction(admin.subject.name.as_str()).await?;
        let record = load_record(transaction.connection(), &admin.subject.name).await?;
        match check_enrollment(&transaction.base, &admin, &record)? {
            None => transaction.enroll_admin(admin, &record).await?,
            Some(_) => save_enrollments(transaction.connection(), &[admin]).await?,
        }
        transaction.commit().await.map(drop)
    }

    /// Returns a new certificate if `certificate` is undated, due, or signed by a key that is no longer the newest,
    /// or if its row expires before it.
    pub(super) async fn renew_admin(&self, certificate: &AdminCertificate) -> Result<Option<AdminCertificate>, Error> {
        let renewal_age = self.config.admin_credential_lifetime.as_secs() / RENEWAL_DIVISOR;
        let is_due = certificate.issued_at.is_none_or(|issued_at| get_unix_seconds() > issued_at + renewal_age);
        let is_rotated = certificate.body.key_index < self.get_snapshot().authority.chain().newest_index();
        let record = load_record(&mut *self.database.pool.acquire().await?, &certificate.body.name).await?;
        let expiries = record.enrollment.zip(certificate.issued_at.map(|issued_at| self.get_admin_expiry(issued_at)));
        if !is_due && !is_rotated && expiries.is_none_or(|(row, expires_at)| row.expires_at >= expires_at) {
            return Ok(None);
        }
        // `check_admin` ignores the row's expiry during a catch-up.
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
        );
        let admin = renewed.to_enrollment(self.get_admin_expiry(transaction.now));
        let record = load_record(transaction.connection(), &body.name).await?;
        check_enrollment(&transaction.base, &admin, &record)?;
        transaction.record_audit("renew", name, format!("admin, key {}", admin.key_index));
        // The caller may be unable to save the certificate, so its key counts only from its first use.
        save_enrollments(transaction.connection(), &[Enrollment { key_index: body.key_index, ..admin }]).await?;
        transaction.commit().await?;
        Ok(Some(renewed))
    }

    fn get_admin_expiry(&self, issued_at: UnixSeconds) -> UnixSeconds {
        issued_at.saturating_add(self.config.admin_credential_lifetime.as_secs())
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
        let certificate = AdminCertificate::new(&self.authority, name, generation, key, self.now);
        self.enroll_admin(certificate.to_enrollment(self.controller.get_admin_expiry(self.now)), &record).await?;
        Ok(certificate)
    }

    async fn enroll_admin(&mut self, admin: Enrollment, record: &Record) -> Result<(), Error> {
        check_admin_name(self.contents(), &admin.subject.name, record.get_newest_subject())?;
        self.start_generation(admin.subject.clone(), admin.keys, Some(record));
        save_enrollments(self.connection(), &[admin]).await
    }
}

/// Refuses a name that is reserved, or belongs to a relay, a connector or an unrevoked technician. `subject` is the
/// name's newest.
pub(super) fn check_admin_name(contents: &Contents, name: &Name, subject: Option<&Subject>) -> Result<(), Refusal> {
    check_unreserved(name).map_err(|message| refuse_input(None, message))?;
    let stored_kind = subject.filter(|it| !it.is_revoked(contents)).map(|it| it.kind);
    let active_kind = stored_kind.or(Kind::find_in_identities(contents, name.as_str()));
    match Kind::find_in_topology(contents, name.as_str()).or(active_kind) {
        None | Some(Kind::Admin) => Ok(()),
        Some(kind) => Err(refuse_input(None, format!("{name:?} is already the name of {}", kind.get_noun_phrase()))),
    }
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
