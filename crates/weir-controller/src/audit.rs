//! The audit log. Each entry has a tag that whoever holds only the database cannot compute.

use aws_lc_rs::hmac;
use futures_util::TryStreamExt;
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, Row, any::AnyRow};
use weir_directory::{Name, UnixSeconds, encode};

use crate::{
    controller::Controller,
    database::{get_unsigned, upsert_rows},
    error::Error,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub sequence: u64,
    pub recorded_at: UnixSeconds,
    pub actor: String,
    pub action: String,
    pub subject: String,
    pub detail: String,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AuditVerification {
    pub verified_count: u64,
    pub verified_since: Option<UnixSeconds>,
    /// The entries that version 0.1.0 wrote, and that are unchanged since the upgrade.
    pub untagged_count: u64,
    /// Sequence numbers, with 0 for an invalid one.
    pub altered: Vec<u64>,
    /// Gaps in the sequence. The loss of the newest entries leaves none, and looks like a restoration.
    pub missing_count: u64,
}

impl AuditEntry {
    pub(crate) fn parse_row(row: &AnyRow) -> Result<Self, Error> {
        Ok(Self {
            sequence: get_unsigned(row, "sequence")?,
            recorded_at: get_unsigned(row, "recorded_at")?,
            actor: row.try_get("actor")?,
            action: row.try_get("action")?,
            subject: row.try_get("subject")?,
            detail: row.try_get("detail")?,
        })
    }

    pub(crate) fn compute_tag(&self, key: &hmac::Key) -> i64 {
        i64::from_le_bytes(*hmac::sign(key, &encode(self)).as_ref().first_chunk().expect("an HMAC has 32 bytes"))
    }
}

/// Numbers `entries` and appends them. The caller holds the write lock.
pub(crate) async fn append_audit_entries(
    connection: &mut AnyConnection,
    key: &hmac::Key,
    entries: &mut [AuditEntry],
) -> Result<(), Error> {
    if entries.is_empty() {
        return Ok(());
    }
    let query = sqlx::query("SELECT COALESCE(MAX(sequence), 0) AS last_sequence FROM audit_log");
    let last_sequence = get_unsigned(&query.fetch_one(&mut *connection).await?, "last_sequence")?;
    entries.iter_mut().zip(last_sequence + 1..).for_each(|(entry, sequence)| entry.sequence = sequence);
    let columns = ["sequence", "recorded_at", "actor", "action", "subject", "detail", "tag"];
    upsert_rows(connection, "audit_log", &columns, entries, |query, entry| {
        let query = query.bind(entry.sequence as i64).bind(entry.recorded_at as i64);
        query
            .bind(&entry.actor)
            .bind(&entry.action)
            .bind(&entry.subject)
            .bind(&entry.detail)
            .bind(entry.compute_tag(key))
    })
    .await
}

/// Loads the newest `limit` entries that have `name` as their actor or subject, oldest first.
pub(crate) async fn load_audit_entries(
    connection: &mut AnyConnection,
    name: Option<&Name>,
    limit: u32,
) -> Result<Vec<AuditEntry>, Error> {
    let statement = "SELECT * FROM audit_log WHERE $1 IN ('', actor, subject) ORDER BY sequence DESC LIMIT $2";
    let query = sqlx::query(statement).bind(name.map_or("", Name::as_str)).bind(i64::from(limit));
    query.fetch_all(connection).await?.iter().rev().map(AuditEntry::parse_row).collect()
}

impl Controller {
    pub(crate) async fn verify_audit_log(&self) -> Result<AuditVerification, Error> {
        self.publish_seal_bound().await?;
        let seals = self.load_audit_seals().await?;
        let key = self.replica.lock().await.key_file.derive_audit_key();
        let (mut result, mut last_sequence) = (AuditVerification::default(), 0);
        // Any condition on `sequence` would skip a row that has been given an invalid or repeated one.
        let mut rows = sqlx::query("SELECT * FROM audit_log ORDER BY sequence").fetch(&self.database.pool);
        while let Some(row) = rows.try_next().await? {
            let (sequence, tag) = (get_unsigned(&row, "sequence").unwrap_or(0), row.try_get::<i64, _>("tag").ok());
            match AuditEntry::parse_row(&row).ok().filter(|_| sequence > last_sequence) {
                Some(entry) if tag == Some(entry.compute_tag(&key)) => {
                    result.verified_count += 1;
                    result.verified_since.get_or_insert(entry.recorded_at);
                }
                Some(entry) if tag == Some(0) && seals.contains_entry(&entry) => result.untagged_count += 1,
                _ => result.altered.push(sequence),
            }
            result.missing_count += sequence.saturating_sub(last_sequence + 1);
            last_sequence = last_sequence.max(sequence);
        }
        Ok(result)
    }
}
