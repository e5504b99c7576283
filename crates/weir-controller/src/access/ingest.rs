//! Stores a connector's batch. Repeating one, or storing them in another order, gives the same rows.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use sqlx::{AnyConnection, AssertSqlSafe, Connection};
use weir_directory::{
    AdmissionError, Credential, Name, Role,
    access::{AccessBatch, AccessEntry, AccessEvent, Coverage, StreamAccess},
    diagnosis::ClientReport,
    encode,
};

use super::{get_unix_milliseconds, to_column};
use crate::{
    access_store::AccessStore,
    controller::Controller,
    database::{Query, format_parameters, get_unsigned},
    error::Error,
};

/// Rows per statement.
const CHUNK_LENGTH: usize = 64;
/// A connector's time that is further ahead of the controller's comes from a wrong clock.
const MAX_CLOCK_OFFSET_MS: u64 = 5000;
/// A request that ends sooner without a result is taken for one whose connector has gone.
const MAX_SAVE_TIME: Duration = Duration::from_secs(5);
/// A device has at most this many errors, whatever it reports.
const ERROR_TOPIC_COUNT: u32 = 16;

/// An end or a later repetition replaces an opening, and nothing replaces an end. A repetition names the process that has
/// taken the stream over.
const UPSERT_RECORDS: [&str; 2] = [
    "access_records (session_token, stream_index, session_id, user_name, device, service, destination, connector, \
     process, started_at, duration_ms, outcome, reason, uploaded_bytes, downloaded_bytes)",
    "(session_token, stream_index) DO UPDATE SET duration_ms = excluded.duration_ms, outcome = excluded.outcome, \
     reason = excluded.reason, uploaded_bytes = excluded.uploaded_bytes, downloaded_bytes = excluded.downloaded_bytes, \
     process = excluded.process WHERE access_records.outcome = 'open' AND access_records.connector = excluded.connector \
     AND (excluded.outcome <> 'open' OR excluded.duration_ms > access_records.duration_ms)",
];
const UPSERT_REPORTS: [&str; 2] = [
    "client_reports (user_name, device, topic, site, recorded_at, report)",
    "(user_name, device, topic) DO UPDATE SET site = excluded.site, recorded_at = excluded.recorded_at, \
     report = excluded.report WHERE client_reports.recorded_at <= excluded.recorded_at",
];

/// Counts a batch as failed if its request is dropped after [`MAX_SAVE_TIME`].
struct BatchAttempt<'a> {
    store: &'a AccessStore,
    started_at: Option<Instant>,
}

impl Drop for BatchAttempt<'_> {
    fn drop(&mut self) {
        if self.started_at.is_some_and(|time| time.elapsed() >= MAX_SAVE_TIME) {
            self.store.record_batch_result(false);
        }
    }
}

impl Controller {
    /// `credential` has a valid signature and is not revoked, and the caller holds its key. Returns the `end_sequence` of
    /// the newest gap in the entries of the batch's process.
    pub(crate) async fn save_access_batch(
        &self,
        credential: &Credential,
        mut batch: AccessBatch,
    ) -> Result<Option<u64>, Error> {
        let snapshot = self.get_snapshot();
        let entry = snapshot.contents().connectors.get(credential.name.as_str());
        let Some(entry) = entry.filter(|it| credential.role == Role::Connector && it.keys == Some(credential.keys))
        else {
            return Err(AdmissionError::NotListed.into());
        };
        if batch.coverage == Some(Coverage::SinceEnrollment) {
            // A release without the log kept no record, and leaves no sign of its processes.
            let is_imported = credential.generation < snapshot.marks.import.version;
            batch.coverage =
                Some(Coverage::Since(if is_imported { batch.process / 1000 } else { credential.generation }));
        }
        let _write_lock = self.access.write_lock.lock().await;
        // A request can time out before a damaged database reports its error.
        let mut attempt = BatchAttempt { store: &self.access, started_at: Some(Instant::now()) };
        let save_rows = async {
            let mut connection = self.access.acquire_connection(&self.database).await?;
            self.access.track_failure(save_batch(&mut connection, &credential.name, &entry.site, &batch).await)
        };
        let result = save_rows.await;
        attempt.started_at = None;
        self.access.record_batch_result(result.is_ok());
        result
    }

    /// Records a contact at `time` for each user and device in `devices`, which is sorted and has no duplicate.
    pub(crate) async fn save_device_contacts(&self, devices: &[(&str, &str)], time: u64) -> Result<(), Error> {
        let _write_lock = self.access.write_lock.lock().await;
        let mut connection = self.access.acquire_connection(&self.database).await?;
        let save_rows = async {
            let mut transaction = connection.begin().await?;
            for chunk in split_rows(devices) {
                let mut query = create_upsert(UPSERT_REPORTS, chunk.len());
                for (user, device) in chunk {
                    query = query.bind(*user).bind(*device).bind("contact").bind("");
                    query = query.bind(to_column(time)).bind(Vec::<u8>::new());
                }
                query.execute(&mut *transaction).await?;
            }
            Ok(transaction.commit().await?)
        };
        self.access.track_failure(save_rows.await)
    }
}

async fn save_batch(
    connection: &mut AnyConnection,
    connector: &Name,
    site: &Name,
    batch: &AccessBatch,
) -> Result<Option<u64>, Error> {
    // One statement must not change a row twice, and a fixed order keeps replicas from deadlocking.
    let (mut streams, mut reports) = (BTreeMap::new(), BTreeMap::new());
    for entry in &batch.entries {
        match &entry.event {
            AccessEvent::Stream(access) => {
                _ = streams.insert((access.session_token, access.stream_index), (entry, access))
            }
            AccessEvent::Client(report) => {
                let key = (&entry.accessor.user, &entry.accessor.device, create_topic(report, site));
                reports.insert(key, (entry.recorded_at, report));
            }
        }
    }
    let (streams, reports): (Vec<_>, Vec<_>) = (streams.into_values().collect(), reports.into_iter().collect());
    let mut transaction = connection.begin().await?;
    advance_source(&mut transaction, connector, batch).await?;
    for chunk in split_rows(&streams) {
        let bind_row = |query, &(entry, access): &(_, _)| bind_stream(query, connector, batch.process, entry, access);
        chunk.iter().fold(create_upsert(UPSERT_RECORDS, chunk.len()), bind_row).execute(&mut *transaction).await?;
    }
    for chunk in split_rows(&reports) {
        let mut query = create_upsert(UPSERT_REPORTS, chunk.len());
        for ((user, device, topic), (recorded_at, report)) in chunk {
            query = query.bind(user.as_str()).bind(device.as_str()).bind(topic).bind(site.as_str());
            query = query.bind(to_column(*recorded_at)).bind(encode(report));
        }
        query.execute(&mut *transaction).await?;
    }
    let statement = "SELECT end_sequence FROM access_gaps WHERE connector = $1 AND process = $2 \
                     ORDER BY first_sequence DESC LIMIT 1";
    let query = sqlx::query(statement).bind(connector.as_str()).bind(batch.process as i64);
    let newest_gap = query.fetch_optional(&mut *transaction).await?;
    let gap_end = newest_gap.map(|row| get_unsigned(&row, "end_sequence")).transpose()?;
    // A later gap may hold some of the repeated openings.
    if let Some(sequence) = batch.repeated_after.filter(|sequence| *sequence >= gap_end.unwrap_or(0)) {
        let query = sqlx::query("INSERT INTO access_repetitions VALUES ($1, $2, $3) ON CONFLICT DO NOTHING");
        let query = query.bind(connector.as_str()).bind(batch.process as i64).bind(to_column(sequence));
        query.execute(&mut *transaction).await?;
    }
    transaction.commit().await?;
    Ok(gap_end)
}

/// Returns full chunks and then single rows, so that a connection prepares only two statements for a table.
fn split_rows<T>(rows: &[T]) -> impl Iterator<Item = &[T]> {
    let (full_chunks, rest) = rows.split_at(rows.len() / CHUNK_LENGTH * CHUNK_LENGTH);
    full_chunks.chunks(CHUNK_LENGTH).chain(rest.chunks(1))
}

fn create_upsert<'q>([target, conflict]: [&str; 2], row_count: usize) -> Query<'q> {
    let column_count = target.split(',').count();
    let tuples: Vec<_> = (0..row_count).map(|index| format_parameters(index * column_count, column_count)).collect();
    sqlx::query(AssertSqlSafe(format!("INSERT INTO {target} VALUES {} ON CONFLICT {conflict}", tuples.join(", "))))
}

fn bind_stream<'q>(
    query: Query<'q>,
    connector: &Name,
    process: u64,
    AccessEntry { recorded_at, accessor, .. }: &AccessEntry,
    access: &StreamAccess,
) -> Query<'q> {
    let end = access.end.as_ref();
    let reason = end.and_then(|end| end.reason.as_ref());
    let outcome = match end {
        None => "open",
        Some(end) if end.is_refused => "refused",
        Some(_) if reason.is_some() => "reset",
        Some(_) => "closed",
    };
    (query.bind(access.session_token as i64).bind(access.stream_index as i64).bind(access.session_id as i64))
        .bind(accessor.user.as_str())
        .bind(accessor.device.as_str())
        .bind(access.service.as_str())
        .bind(access.destination.as_ref().map(ToString::to_string).unwrap_or_default())
        .bind(connector.as_str())
        .bind(process as i64)
        .bind(to_column(recorded_at.saturating_sub(access.age_ms)))
        .bind(to_column(access.age_ms))
        .bind(outcome)
        .bind(reason.map_or("", Name::as_str))
        .bind(to_column(end.map_or(0, |end| end.uploaded_bytes)))
        .bind(to_column(end.map_or(0, |end| end.downloaded_bytes)))
}

fn create_topic(report: &ClientReport, site: &Name) -> String {
    match report {
        ClientReport::Release(_) => "release".into(),
        ClientReport::Path(_) => format!("path {site}"),
        ClientReport::Error(error) => {
            let sum: u32 = encode(&(&error.service, &error.reason)).into_iter().map(u32::from).sum();
            format!("error {}", sum % ERROR_TOPIC_COUNT)
        }
    }
}

/// Records how far the process has delivered, and any entries that it has skipped.
async fn advance_source(connection: &mut AnyConnection, connector: &Name, batch: &AccessBatch) -> Result<(), Error> {
    let create_query =
        |statement: &'static str| sqlx::query(statement).bind(connector.as_str()).bind(batch.process as i64);
    let (first_sequence, end_sequence) = (to_column(batch.first_sequence), to_column(batch.get_end_sequence()));
    // A time in the future would put a process after its successors, and hide their gaps.
    let now = get_unix_milliseconds();
    let limit_time =
        |time: u64| to_column(if batch.coverage.is_some() && time > now + MAX_CLOCK_OFFSET_MS { now } else { time });
    // The update changes nothing, and locks the row.
    let query = create_query(
        "INSERT INTO access_sources VALUES ($1, $2, 0, $3, 0) ON CONFLICT (connector, process) \
         DO UPDATE SET is_final = access_sources.is_final RETURNING end_sequence, complete_until, is_final",
    );
    let source = query.bind(limit_time(batch.process / 1000)).fetch_one(&mut *connection).await?;
    let stored_sequence = get_unsigned(&source, "end_sequence")? as i64;
    let stored_until = get_unsigned(&source, "complete_until")? as i64;
    if let Some(Coverage::Since(time)) = batch.coverage {
        // A process that appears and still runs follows the known ones, even if either clock is behind.
        let query = create_query(
            "INSERT INTO access_coverage SELECT $1, $2, $3, COALESCE(MAX(started_at) + 1, $4) FROM access_coverage \
             WHERE connector = $1 AND started_at >= $4 AND $5 = 0 ON CONFLICT DO NOTHING",
        );
        let query = query.bind(limit_time(time)).bind(limit_time(batch.process / 1000));
        query.bind(i64::from(batch.is_final)).execute(&mut *connection).await?;
    }
    if first_sequence > stored_sequence {
        let resumed_at = batch.entries.first().map_or(batch.complete_until, |entry| entry.recorded_at);
        let query = create_query("INSERT INTO access_gaps VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING");
        let query = query
            .bind(stored_sequence)
            .bind(first_sequence)
            .bind(stored_until.min(to_column(resumed_at)))
            .bind(to_column(resumed_at));
        query.execute(&mut *connection).await?;
    } else if first_sequence < stored_sequence {
        // A late file arrives in several requests, each of which fills the start of its gap.
        for statement in [
            "DELETE FROM access_gaps \
             WHERE connector = $1 AND process = $2 AND first_sequence >= $3 AND end_sequence <= $4",
            "UPDATE access_gaps SET first_sequence = $4 \
             WHERE connector = $1 AND process = $2 AND first_sequence >= $3 AND first_sequence < $4",
        ] {
            create_query(statement).bind(first_sequence).bind(end_sequence).execute(&mut *connection).await?;
        }
    }
    let query = create_query(
        "UPDATE access_sources SET end_sequence = $3, complete_until = $4, is_final = is_final | $5 \
         WHERE connector = $1 AND process = $2",
    );
    // The newest batch decides, since the connector's clock may have been set back. An announcement has no time.
    let is_newest =
        end_sequence >= stored_sequence && batch.complete_until > 0 && get_unsigned(&source, "is_final")? == 0;
    let complete_until = limit_time(batch.complete_until).max(if is_newest { 0 } else { stored_until });
    let query = query.bind(end_sequence.max(stored_sequence)).bind(complete_until);
    query.bind(i64::from(batch.is_final)).execute(connection).await?;
    Ok(())
}
