//! The audit log. Each entry has a tag that whoever holds only the database cannot compute.

use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, Row, any::AnyRow};
use weir_directory::{Name, UnixSeconds, encode};

use crate::{
    database::{get_unsigned, upsert_rows},
    error::Error,
};

const VERIFICATION_BATCH_SIZE: i64 = 4096;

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
    /// The oldest entries, which version 0.1.0 wrote.
    pub untagged_count: u64,
    /// Sequence numbers.
    pub altered: Vec<u64>,
    /// Gaps in the sequence. The loss of the newest entries leaves none, and looks like a restoration.
    pub missing_count: u64,
}

impl AuditEntry {
    fn parse_row(row: &AnyRow) -> Result<Self, Error> {
        Ok(Self {
            sequence: get_unsigned(row, "sequence")?,
            recorded_at: get_unsigned(row, "recorded_at")?,
            actor: row.try_get("actor")?,
            action: row.try_get("action")?,
            subject: row.try_get("subject")?,
            detail: row.try_get("detail")?,
        })
    }

    fn compute_tag(&self, key: &hmac::Key) -> i64 {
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

pub(crate) async fn verify_audit_log(
    connection: &mut AnyConnection,
    key: &hmac::Key,
) -> Result<AuditVerification, Error> {
    let (mut result, mut last_sequence) = (AuditVerification::default(), 0);
    loop {
        let query = sqlx::query("SELECT * FROM audit_log WHERE sequence > $1 ORDER BY sequence LIMIT $2");
        let rows = query.bind(last_sequence as i64).bind(VERIFICATION_BATCH_SIZE).fetch_all(&mut *connection).await?;
        if rows.is_empty() {
            return Ok(result);
        }
        for row in &rows {
            let (entry, tag) = (AuditEntry::parse_row(row)?, row.try_get::<i64, _>("tag")?);
            result.missing_count += entry.sequence - last_sequence - 1;
            last_sequence = entry.sequence;
            if tag == entry.compute_tag(key) {
                result.verified_count += 1;
                result.verified_since.get_or_insert(entry.recorded_at);
            } else if tag == 0 && result.verified_count == 0 {
                result.untagged_count += 1;
            } else {
                result.altered.push(entry.sequence);
            }
        }
    }
}
