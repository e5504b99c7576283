//! Authenticates the audit entries that version 0.1.0 wrote, which have no tag.
//!
//! The database cannot say which entries those are, because whoever edits an entry can also remove its tag. So each
//! replica computes their seals once, at its upgrade, and a file on its own disk keeps it from doing so again. The
//! last replica to be upgraded covers what 0.1.0 wrote beside the others. The directory records where those entries
//! end, for a replica on a new disk.

use std::collections::BTreeMap;

use aws_lc_rs::{digest, hmac};
use serde::{Deserialize, Serialize};
use sqlx::AnyConnection;
use weir_directory::{UnixSeconds, encode};
use weir_enrollment::get_unix_seconds;

use crate::{
    audit::AuditEntry,
    controller::{CONTROLLER_ACTOR, Controller},
    database::get_encoded,
    error::Error,
};

const FILE_NAME: &str = "audit-seals";

/// By sequence number.
type Seals = BTreeMap<u64, i64>;

#[derive(Serialize, Deserialize)]
enum SealFile {
    /// The log began with a tag, so no entry may lack one.
    Tagged,
    /// The replica started on a new disk, so it cannot tell whether the log had been sealed before.
    Sealed(Seals),
    /// The replica's first start found an unused database, into which a dump from before `started_at` may be restored.
    Deferred { started_at: UnixSeconds, has_served_before: bool },
    /// The replica ran an earlier release on this disk, so the directory must accept all of these seals.
    Upgraded(Seals),
}

pub(crate) struct AuditSeals {
    key: hmac::Key,
    seals: Seals,
}

impl AuditSeals {
    pub fn contains_entry(&self, entry: &AuditEntry) -> bool {
        self.seals.get(&entry.sequence) == Some(&entry.compute_tag(&self.key))
    }
}

impl Controller {
    /// Runs at each start. `has_served_before` is false for a replica on a new disk.
    pub(crate) async fn seal_audit_log(&self, has_served_before: bool) -> Result<(), Error> {
        let key_file = self.replica.lock().await.key_file.clone();
        if key_file.requires_audit_tags() {
            return Ok(());
        }
        let mut connection = self.database.pool.acquire().await?;
        let pending = match self.state_directory.load_file(FILE_NAME)? {
            None => Some((None, has_served_before)),
            Some(SealFile::Deferred { started_at, has_served_before }) => Some((Some(started_at), has_served_before)),
            Some(SealFile::Tagged | SealFile::Sealed(_) | SealFile::Upgraded(_)) => None,
        };
        if let Some((deferred_at, has_served_before)) = pending {
            let file =
                create_seal_file(&mut connection, &key_file.derive_seal_key(), deferred_at, has_served_before).await?;
            self.state_directory.save_file(FILE_NAME, &file)?;
        }
        if let Some(seals) = self.load_own_seals()?.filter(|seals| !seals.is_empty()).as_ref().map(encode) {
            let query = sqlx::query("INSERT INTO audit_seals VALUES ($1, $2) ON CONFLICT DO NOTHING");
            query.bind(digest::digest(&digest::SHA256, &seals).as_ref()).bind(seals).execute(&mut *connection).await?;
        }
        Ok(())
    }

    /// Runs after the catch-up. Once the directory has a bound, only a replica's upgrade raises it.
    pub(crate) async fn publish_seal_bound(&self) -> Result<(), Error> {
        let upgrade_bound = match self.state_directory.load_file(FILE_NAME) {
            Ok(Some(SealFile::Upgraded(seals))) => compute_bound(&seals),
            Ok(Some(SealFile::Tagged | SealFile::Sealed(_))) => 0,
            Ok(None | Some(SealFile::Deferred { .. })) | Err(_) => return Ok(()),
        };
        let published_bound = self.get_snapshot().contents.get_seal_bound();
        let bound = match published_bound {
            0 => compute_bound(&self.load_audit_seals().await?.seals),
            _ => upgrade_bound,
        };
        if bound > published_bound {
            let mut transaction = self.begin_transaction(CONTROLLER_ACTOR).await?;
            let bound = bound.max(transaction.contents().get_seal_bound());
            transaction.contents_mut().set_seal_bound(bound);
            transaction.commit().await?;
        }
        Ok(())
    }

    pub(crate) async fn load_audit_seals(&self) -> Result<AuditSeals, Error> {
        let (key, mut seals) = (self.replica.lock().await.key_file.derive_seal_key(), Seals::new());
        if let Some(own_seals) = self.load_own_seals()? {
            for row in sqlx::query("SELECT seals FROM audit_seals").fetch_all(&self.database.pool).await? {
                seals.extend(get_encoded::<Seals>(&row, "seals")?);
            }
            seals.extend(own_seals);
        }
        let bound = self.get_snapshot().contents.get_seal_bound();
        seals.retain(|sequence, _| bound == 0 || *sequence < bound);
        Ok(AuditSeals { key, seals })
    }

    /// Returns `None` if the log began with a tag, so that no entry may lack one.
    fn load_own_seals(&self) -> Result<Option<Seals>, Error> {
        Ok(match self.state_directory.load_file(FILE_NAME)? {
            None | Some(SealFile::Tagged) => None,
            Some(SealFile::Sealed(seals) | SealFile::Upgraded(seals)) => Some(seals),
            Some(SealFile::Deferred { .. }) => Some(Seals::new()),
        })
    }
}

fn compute_bound(seals: &Seals) -> u64 {
    seals.keys().next_back().map_or(1, |sequence| sequence.saturating_add(1))
}

async fn create_seal_file(
    connection: &mut AnyConnection,
    key: &hmac::Key,
    deferred_at: Option<UnixSeconds>,
    has_served_before: bool,
) -> Result<SealFile, Error> {
    let query = sqlx::query("SELECT sequence FROM audit_log WHERE tag = 0 OR actor <> $1 LIMIT 1");
    if query.bind(CONTROLLER_ACTOR).fetch_optional(&mut *connection).await?.is_none() {
        return Ok(SealFile::Deferred { started_at: deferred_at.unwrap_or_else(get_unix_seconds), has_served_before });
    }
    let query = sqlx::query("SELECT sequence FROM audit_log WHERE sequence = 1 AND tag <> 0");
    if query.fetch_optional(&mut *connection).await?.is_some() {
        // After a deferral, a dump with the seals of another replica may still replace this log.
        return Ok(if deferred_at.is_some() { SealFile::Sealed(Seals::new()) } else { SealFile::Tagged });
    }
    let query = sqlx::query("SELECT digest FROM audit_seals LIMIT 1");
    if !has_served_before && query.fetch_optional(&mut *connection).await?.is_some() {
        return Ok(SealFile::Sealed(Seals::new()));
    }
    let rows = sqlx::query("SELECT * FROM audit_log WHERE tag = 0").fetch_all(connection).await?;
    let entries = rows.iter().filter_map(|row| AuditEntry::parse_row(row).ok());
    let entries = entries.filter(|entry| deferred_at.is_none_or(|time| entry.recorded_at <= time));
    let seals = entries.map(|entry| (entry.sequence, entry.compute_tag(key))).collect();
    Ok(if has_served_before { SealFile::Upgraded(seals) } else { SealFile::Sealed(seals) })
}
