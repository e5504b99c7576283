//! The audit table, which repeats the log's audit entries for queries.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sqlx::{AssertSqlSafe, Row};
use weir_directory::{Name, UnixSeconds, access::UnixMilliseconds};

use crate::{
    controller::Controller,
    database::{format_parameters, get_unsigned},
    entry::{AuditEntry, LogEntry},
    error::{Error, refuse_input},
    import::parse_audit_row,
    log_store::{Block, load_blocks},
    snapshot::{EntryReader, Snapshot},
};

const ROWS_PER_STATEMENT: usize = 1024;
const BLOCKS_PER_QUERY: u64 = 64;
const MAX_WORD_COUNT: usize = 8;
const MAX_WORD_SIZE: usize = 256;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AuditFilter {
    /// Selects the entries that contain each of its words, whatever their case.
    pub text: String,
    pub since: UnixMilliseconds,
    pub until: Option<UnixMilliseconds>,
    /// Selects the entries with a lower sequence number.
    pub before: Option<u64>,
    /// The newest entries are returned.
    pub limit: u32,
    /// Selects the entries with this actor or subject, for a page of the console.
    #[serde(skip)]
    pub name: Option<Name>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AuditVerification {
    pub verified_count: u64,
    pub verified_since: Option<UnixSeconds>,
    /// The entries that version 0.1.0 wrote, and that are unchanged since the upgrade.
    pub untagged_count: u64,
    /// Sequence numbers, with 0 for an invalid one.
    pub altered: Vec<u64>,
    pub missing_count: u64,
}

/// Reads the entries of a snapshot's log from the database.
pub(crate) struct EntryScan<'a> {
    controller: &'a Controller,
    snapshot: &'a Snapshot,
    /// The number of blocks before the next.
    sequence: u64,
    reader: EntryReader,
}

impl<'a> EntryScan<'a> {
    /// An entry starts after the first `sequence` blocks.
    pub fn new(controller: &'a Controller, snapshot: &'a Snapshot, sequence: u64) -> Self {
        Self { controller, snapshot, sequence, reader: EntryReader::default() }
    }

    /// Returns at least one entry, or `None` at the end.
    pub async fn load_entries(&mut self) -> Result<Option<Vec<LogEntry>>, Error> {
        let mut entries = Vec::new();
        while entries.is_empty() && self.sequence < self.snapshot.position().sequence {
            let count = BLOCKS_PER_QUERY.min(self.snapshot.position().sequence - self.sequence);
            let blocks =
                load_blocks(&mut *self.controller.database.pool.acquire().await?, self.sequence, count).await?;
            for index in 0..count as usize {
                self.sequence += 1;
                let is_expected = |it: &&Block| {
                    it.previous.sequence + 1 == self.sequence && self.snapshot.includes_position(it.compute_position())
                };
                let error = Error::InvalidLog { sequence: self.sequence, cause: "has been edited or removed" };
                let block = blocks.get(index).filter(is_expected).ok_or(error)?;
                entries.extend(self.reader.read_block(block, &self.controller.key_file)?);
            }
        }
        Ok(Some(entries).filter(|entries| !entries.is_empty()))
    }
}

impl Controller {
    /// Adds the rows that follow the table's last.
    pub(crate) async fn extend_audit_table(&self) -> Result<(), Error> {
        let (_guard, snapshot) = (self.audit_lock.lock().await, self.get_snapshot());
        let last_sequence = snapshot.get_last_summary().audit_sequence;
        let mut stored_sequence = self.load_last_audit_sequence(last_sequence).await?;
        let mut scan = EntryScan::new(self, &snapshot, snapshot.find_audit_entry(stored_sequence + 1));
        while stored_sequence < last_sequence
            && let Some(entries) = scan.load_entries().await?
        {
            let rows: Vec<_> = entries.iter().flat_map(|entry| &entry.audit).collect();
            // Another replica may be adding the same rows.
            while let Some(batch) =
                rows[rows.partition_point(|it| it.sequence <= stored_sequence)..].chunks(ROWS_PER_STATEMENT).next()
            {
                self.insert_audit_rows(batch).await?;
                let written_sequence = batch.last().map_or(0, |row| row.sequence);
                stored_sequence = self.load_last_audit_sequence(last_sequence).await?.max(written_sequence);
            }
        }
        Ok(())
    }

    async fn load_last_audit_sequence(&self, max_sequence: u64) -> Result<u64, Error> {
        let query = sqlx::query("SELECT COALESCE(MAX(sequence), 0) AS sequence FROM audit_log WHERE sequence <= $1");
        get_unsigned(&query.bind(max_sequence as i64).fetch_one(&self.database.pool).await?, "sequence")
    }

    async fn insert_audit_rows(&self, rows: &[&AuditEntry]) -> Result<(), Error> {
        // SQLite searches a list for each numbered parameter, which takes quadratic time.
        let format_tuple =
            |index| if self.database.is_sqlite { "(?, ?, ?, ?, ?, ?)".into() } else { format_parameters(6 * index, 6) };
        let tuples: Vec<_> = (0..rows.len()).map(format_tuple).collect();
        let statement = format!(
            "INSERT INTO audit_log (sequence, recorded_at, actor, action, subject, detail) VALUES {} \
             ON CONFLICT DO NOTHING",
            tuples.join(", ")
        );
        let mut query = sqlx::query(AssertSqlSafe(statement)).persistent([1, ROWS_PER_STATEMENT].contains(&rows.len()));
        for AuditEntry { sequence, recorded_at, actor, action, subject, detail } in rows {
            query = query
                .bind(*sequence as i64)
                .bind(*recorded_at as i64)
                .bind(actor)
                .bind(action)
                .bind(subject)
                .bind(detail);
        }
        let (mut connection, _turn) = self.database.acquire_writer().await?;
        Ok(query.execute(&mut *connection).await.map(drop)?)
    }

    /// Loads the newest `limit` entries that have `name` as their actor or subject, oldest first.
    pub(crate) async fn load_audit_entries(&self, name: Option<&Name>, limit: u32) -> Result<Vec<AuditEntry>, Error> {
        self.extend_audit_table().await?;
        let statement = "SELECT * FROM audit_log WHERE $1 IN ('', actor, subject) ORDER BY sequence DESC LIMIT $2";
        let query = sqlx::query(statement).bind(name.map_or("", Name::as_str)).bind(i64::from(limit));
        query.fetch_all(&self.database.pool).await?.iter().rev().map(parse_audit_row).collect()
    }

    /// Returns the entries oldest first.
    pub(crate) async fn search_audit_entries(&self, filter: &AuditFilter) -> Result<Vec<AuditEntry>, Error> {
        let words = filter.text.split(|character: char| character.is_whitespace() || character.is_control());
        let words: Vec<_> = words.filter(|word| !word.is_empty()).map(str::to_ascii_lowercase).collect();
        if words.len() > MAX_WORD_COUNT || words.iter().any(|word| word.len() > MAX_WORD_SIZE) {
            let message = format!("the text has more than {MAX_WORD_COUNT} words, or one above {MAX_WORD_SIZE} bytes");
            return Err(refuse_input(None, message).into());
        }
        self.extend_audit_table().await?;
        let format_condition = |number| {
            format!("AND LOWER(actor || ' ' || action || ' ' || subject || ' ' || detail) LIKE ${number} ESCAPE '!' ")
        };
        let statement = format!(
            "SELECT * FROM audit_log WHERE sequence < $1 AND recorded_at >= $2 AND recorded_at < $3 \
             AND $5 IN ('', actor, subject) {}ORDER BY sequence DESC LIMIT $4",
            (6..6 + words.len()).map(format_condition).collect::<String>(),
        );
        let bounds = [filter.before, Some(filter.since / 1000), filter.until.map(|time| time.div_ceil(1000))];
        let bounds = bounds.map(|bound| bound.and_then(|bound| i64::try_from(bound).ok()).unwrap_or(i64::MAX));
        let query = bounds.into_iter().fold(sqlx::query(AssertSqlSafe(statement)), |query, bound| query.bind(bound));
        let escape_word = |word: &String| word.replace('!', "!!").replace('%', "!%").replace('_', "!_");
        let query = query.bind(i64::from(filter.limit)).bind(filter.name.as_ref().map_or("", Name::as_str));
        let query = words.iter().fold(query, |query, word| query.bind(format!("%{}%", escape_word(word))));
        query.fetch_all(&self.database.pool).await?.iter().rev().map(parse_audit_row).collect()
    }

    /// Compares the table with the log.
    pub(crate) async fn verify_audit_log(&self) -> Result<AuditVerification, Error> {
        // The admin gets the cause, which a server error would hide.
        self.compare_audit_table().await.map_err(|error| match error {
            Error::InvalidLog { .. } => refuse_input(None, error.to_string()).into(),
            error => error,
        })
    }

    async fn compare_audit_table(&self) -> Result<AuditVerification, Error> {
        let snapshot = self.get_snapshot();
        self.extend_audit_table().await?;
        let import = &snapshot.marks.import;
        let mut result = AuditVerification { altered: import.altered.clone(), ..AuditVerification::default() };
        let (mut scan, mut last_sequence) = (EntryScan::new(self, &snapshot, 0), 0);
        while let Some(entries) = scan.load_entries().await? {
            let mut expected: BTreeMap<_, _> =
                entries.into_iter().flat_map(|it| it.audit).map(|it| (it.sequence, it)).collect();
            let Some(&end) = expected.keys().next_back() else { continue };
            // The log of an earlier release may have had gaps.
            result.missing_count += end - last_sequence - expected.len() as u64;
            let query = sqlx::query("SELECT * FROM audit_log WHERE sequence > $1 AND sequence <= $2 ORDER BY sequence");
            for row in query.bind(last_sequence as i64).bind(end as i64).fetch_all(&self.database.pool).await? {
                let sequence = get_unsigned(&row, "sequence").unwrap_or(0);
                match parse_audit_row(&row).ok().zip(expected.remove(&sequence)) {
                    Some((stored, logged)) if stored != logged => result.altered.push(sequence),
                    Some(_) if result.untagged_count < import.untagged_count => result.untagged_count += 1,
                    Some((stored, _)) => {
                        result.verified_count += 1;
                        result.verified_since.get_or_insert(stored.recorded_at);
                    }
                    None => result.altered.push(sequence),
                }
            }
            (result.missing_count, last_sequence) = (result.missing_count + expected.len() as u64, end);
        }
        // A row that another replica has just added is in the log by now.
        let statement = "SELECT sequence FROM audit_log WHERE sequence IS NULL OR NOT (sequence BETWEEN 1 AND $1)";
        let rows = sqlx::query(statement).bind(last_sequence as i64).fetch_all(&self.database.pool).await?;
        self.refresh_snapshot().await?;
        let later = last_sequence + 1..=self.get_snapshot().get_last_summary().audit_sequence;
        let sequences = rows.iter().map(|row| row.try_get::<i64, _>(0).map_or(0, |it| it.max(0) as u64));
        result.altered.extend(sequences.filter(|sequence| !later.contains(sequence)));
        Ok(result)
    }
}
