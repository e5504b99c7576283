//! Lists the access record, with the periods for which it is incomplete.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, AssertSqlSafe, Row};
use weir_directory::{Name, access::UnixMilliseconds};

use super::{coverage::Histories, get_unix_milliseconds, to_column};
use crate::{
    account::Kind,
    controller::Controller,
    database::Query,
    error::{Error, refuse_input},
    snapshot::Snapshot,
};

/// Of one reply.
pub const MAX_ROW_COUNT: u32 = 1_000_000;
/// These three are as in the index `access_records_by_end`.
pub(super) const LONG_DURATION_MS: u64 = 10_000;
pub(super) const IS_LONG: &str = "(outcome = 'open' OR duration_ms >= 10000)";
pub(super) const LATEST_END: &str =
    "(CASE WHEN outcome = 'open' THEN 140737488355328 ELSE started_at + duration_ms END)";
const MAX_SUGGESTION_COUNT: usize = 10;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AccessFilter {
    pub user: Option<Name>,
    pub service: Option<Name>,
    /// Selects the streams that were open at any time in `since..until`.
    pub since: UnixMilliseconds,
    pub until: Option<UnixMilliseconds>,
    /// The newest streams are returned.
    pub limit: u32,
    /// Leaves out the streams that started earlier, for a page of the console.
    #[serde(skip)]
    pub min_start: UnixMilliseconds,
}

/// A stream, or a period in which a connector's streams may be missing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRow {
    pub started_at_ms: UnixMilliseconds,
    pub ended_at_ms: Option<UnixMilliseconds>,
    pub user: Option<String>,
    pub device: Option<String>,
    pub service: Option<String>,
    pub destination: Option<String>,
    pub connector: Option<String>,
    /// `open`, `closed`, `reset`, `refused`, `end_unrecorded` or `gap`.
    pub outcome: String,
    pub reason: Option<String>,
    pub uploaded_bytes: Option<u64>,
    pub downloaded_bytes: Option<u64>,
    pub stream_id: Option<String>,
    /// Of a gap, if known: how many openings, ends and client reports it lacks.
    pub missing_entry_count: Option<u64>,
}

impl Controller {
    /// Returns the rows in the order of their starts, and whether the limit has left out older ones.
    pub(crate) async fn list_accesses(&self, filter: AccessFilter) -> Result<(Vec<AccessRow>, bool), Error> {
        if !(1..=MAX_ROW_COUNT).contains(&filter.limit) {
            let message = format!("the limit is {}; expected 1 to {MAX_ROW_COUNT}", filter.limit);
            return Err(refuse_input(None, message).into());
        }
        let _query_slot = self.access.query_slots.acquire().await;
        let (mut connection, snapshot) = (self.access.acquire_connection(&self.database).await?, self.get_snapshot());
        if let Some(message) =
            self.access.track_failure(find_unknown_name(&mut connection, &snapshot, &filter).await)?
        {
            return Err(refuse_input(None, message).into());
        }
        let (rows, is_truncated) = self
            .access
            .track_failure(load_rows(&mut connection, &snapshot, filter, self.get_retention_start()).await)?;
        let rows = tokio::task::spawn_blocking(move || insert_device_names(rows, &snapshot));
        Ok((rows.await.expect("a lookup does not panic"), is_truncated))
    }
}

fn insert_device_names(mut rows: Vec<AccessRow>, snapshot: &Snapshot) -> Vec<AccessRow> {
    let mut names = HashMap::new();
    for row in &mut rows {
        let (Some(user), Some(device)) = (&row.user, &mut row.device) else { continue };
        let entry = names.entry((user.as_str(), std::mem::take(device)));
        device.clone_from(entry.or_insert_with_key(|(user, id)| snapshot.format_device_name(user, id)));
    }
    drop(names);
    rows
}

/// Describes a name in `filter` that neither the network nor the record has, for which no rows would mean "nobody".
async fn find_unknown_name(
    connection: &mut AnyConnection,
    snapshot: &Snapshot,
    filter: &AccessFilter,
) -> Result<Option<String>, Error> {
    let mut is_unrecorded = async |statement: &'static str, name: &Name| {
        Ok::<_, Error>(sqlx::query(statement).bind(name.as_str()).fetch_optional(&mut *connection).await?.is_none())
    };
    let format_message = |kind: &str, name: &Name, similar: Vec<&str>| {
        let message = format!("no {kind} is named {name}, and the record has no stream of that name");
        let similar = similar[..similar.len().min(MAX_SUGGESTION_COUNT)].join(", ");
        Some(if similar.is_empty() { message } else { format!("{message}; did you mean {similar}?") })
    };
    let technicians = || snapshot.accounts.iter().filter(|(_, it)| it.kind == Kind::Technician);
    if let Some(name) = &filter.user
        && snapshot.get_account(name).is_none_or(|it| it.kind != Kind::Technician)
        && is_unrecorded("SELECT 1 FROM access_records WHERE user_name = $1 LIMIT 1", name).await?
    {
        let similar = technicians().map(|(it, _)| it.as_str()).filter(|it| it.contains(name.as_str()));
        return Ok(format_message("technician", name, similar.collect()));
    }
    let services = &snapshot.contents().services;
    if let Some(name) = filter.service.as_ref().filter(|name| services.get(name.as_str()).is_none())
        && is_unrecorded("SELECT 1 FROM access_records WHERE service = $1 LIMIT 1", name).await?
    {
        let label = name.as_str().strip_suffix(".weir").unwrap_or(name.as_str());
        let owners: Vec<_> = snapshot.directory.match_host(name.as_str()).map(|(it, _)| it).collect();
        let similar = services.iter().map(|(it, _)| it).filter(|it| it.as_str().contains(label) || owners.contains(it));
        return Ok(format_message("service", name, similar.map(Name::as_str).collect()));
    }
    Ok(None)
}

async fn load_rows(
    connection: &mut AnyConnection,
    snapshot: &Snapshot,
    mut filter: AccessFilter,
    retention_start: UnixMilliseconds,
) -> Result<(Vec<AccessRow>, bool), Error> {
    // The streams that start from `scan_start` on are read in order, and the earlier ones by their ends. Few precede the
    // retention period, so one scan from the start finds them.
    let requested_since = filter.since;
    let scan_start = if requested_since > retention_start { requested_since } else { 0 };
    filter.since = requested_since.max(retention_start);
    let histories = Arc::new(Histories::load(connection, snapshot, get_unix_milliseconds()).await?);
    let (limit, until) = (filter.limit as usize, filter.until.unwrap_or(u64::MAX));
    let selection = Selection { filter: &filter, histories: &histories };
    let long_until = scan_start.saturating_sub(LONG_DURATION_MS).max(filter.min_start);
    let mut rows =
        selection.load_streams(connection, scan_start.max(filter.min_start)..until, false, limit + 1).await?;
    // Those that started earlier may have no recorded end, so the database cannot tell how many are in the period.
    for (starts, is_long) in
        [(long_until..scan_start.min(until), false), (filter.min_start..long_until.min(until), true)]
    {
        if rows.len() <= limit && !starts.is_empty() {
            rows.extend(selection.load_streams(connection, starts, is_long, i32::MAX as usize).await?);
        }
    }
    let is_truncated = rows.len() > limit;
    rows.truncate(limit);
    rows.reverse();
    let oldest_start = rows.first().filter(|_| is_truncated).map_or(0, |oldest| oldest.started_at_ms);
    let since = filter.since.max(filter.min_start).max(oldest_start);
    rows.extend(
        histories.list_gaps().filter(|gap| gap.ended_at_ms.is_none_or(|end| end >= since) && gap.started_at_ms < until),
    );
    // A period without a start begins with the retention period, unless it ends before that.
    let since = if requested_since == 0 && until > retention_start { retention_start } else { requested_since };
    let since = Some(since.max(filter.min_start).max(oldest_start));
    let is_in_period = |gap: &AccessRow| gap.ended_at_ms > since && gap.started_at_ms < until;
    rows.extend(histories.find_expired_period(retention_start).filter(is_in_period));
    rows.sort_by_key(|row| row.started_at_ms);
    Ok((rows, is_truncated))
}

struct Selection<'a> {
    filter: &'a AccessFilter,
    histories: &'a Arc<Histories>,
}

impl Selection<'_> {
    /// Returns up to `limit` streams that started in `starts` and reach into the filter's period, newest first. With
    /// `is_long`, it reads only `access_records_by_end`.
    async fn load_streams(
        &self,
        connection: &mut AnyConnection,
        starts: std::ops::Range<UnixMilliseconds>,
        is_long: bool,
        limit: usize,
    ) -> Result<Vec<AccessRow>, Error> {
        let AccessFilter { user, service, since, .. } = self.filter;
        let is_sqlite = connection.backend_name() == "SQLite";
        let names = match (user, service) {
            // SQLite has no statistics here. Most users have fewer rows than a service, so `+` rules out the service's index.
            (Some(_), Some(_)) if is_sqlite => "AND user_name = $5 AND +service = $6",
            (Some(_), Some(_)) => "AND user_name = $5 AND service = $6",
            (Some(_), None) => "AND user_name = $5",
            (None, Some(_)) => "AND service = $5",
            (None, None) => "",
        };
        let selection = if is_long {
            let index = if is_sqlite { "INDEXED BY access_records_by_end" } else { "" };
            format!(
                "{index} WHERE {IS_LONG} AND {LATEST_END} >= $3 AND started_at + 0 >= $1 AND started_at + 0 < $2 {names}"
            )
        } else {
            // `+ 0` keeps the planner from `access_records_by_end`.
            format!(
                "WHERE started_at >= $1 AND started_at < $2 AND {LATEST_END} + 0 >= $3 {names} ORDER BY started_at DESC"
            )
        };
        // The driver costs more for each row than the database does, so the result is one text with a line for
        // each stream. No name or destination has a tab or a line feed.
        let statement = format!(
            "SELECT COALESCE(string_agg(line, '\n'), '') FROM (SELECT concat_ws('\t', started_at, duration_ms, \
             user_name, device, service, destination, connector, process, outcome, reason, uploaded_bytes, \
             downloaded_bytes, session_id, stream_index) AS line FROM access_records {selection} LIMIT $4) AS streams"
        );
        let query: Query<'_> = sqlx::query(AssertSqlSafe(statement));
        let query = [starts.start, starts.end, *since, limit as u64]
            .into_iter()
            .fold(query, |query, it| query.bind(it.min(i64::MAX as u64) as i64));
        let query = user.iter().chain(service).fold(query, |query, name| query.bind(name.as_str()));
        let (result, histories, since) = (query.fetch_one(connection).await?, self.histories.clone(), *since);
        let parse_streams = move || {
            let mut rows = Vec::new();
            for line in result.try_get::<&str, _>(0)?.lines() {
                let (row, latest_end) =
                    parse_stream(line, &histories).ok_or(Error::MalformedRecord("access record"))?;
                rows.extend((latest_end.max(row.started_at_ms) >= since).then_some(row));
            }
            rows.sort_by_key(|row| Reverse(row.started_at_ms));
            Ok(rows)
        };
        tokio::task::spawn_blocking(parse_streams).await.expect("the parser does not panic")
    }
}

/// Also returns a time by which the stream has ended.
fn parse_stream(line: &str, histories: &Histories) -> Option<(AccessRow, UnixMilliseconds)> {
    let mut fields = line.split('\t');
    let [started_at, duration, user, device, service, destination, connector, process, outcome, reason, numbers @ ..] =
        std::array::from_fn::<_, 14, _>(|_| fields.next().unwrap_or_default());
    let parse_number = |text: &str| text.parse::<i64>().ok().map(|value| value as u64);
    let [uploaded_bytes, downloaded_bytes, session_id, stream_index] = numbers.map(parse_number);
    let (started_at_ms, has_ended, process) =
        (started_at.parse::<u64>().ok()?, outcome != "open", parse_number(process)?);
    let is_end_unrecorded = !has_ended && !histories.is_open(connector, process, started_at_ms);
    let ended_at_ms = has_ended.then_some(to_column(started_at_ms.saturating_add(parse_number(duration)?)) as u64);
    let convert_text = |text: &str| (!text.is_empty()).then(|| text.into());
    let row = AccessRow {
        started_at_ms,
        ended_at_ms,
        user: convert_text(user),
        device: convert_text(device),
        service: convert_text(service),
        destination: convert_text(destination),
        connector: Some(connector.into()),
        outcome: if is_end_unrecorded { "end_unrecorded" } else { outcome }.into(),
        reason: convert_text(reason),
        uploaded_bytes: has_ended.then_some(uploaded_bytes?),
        downloaded_bytes: has_ended.then_some(downloaded_bytes?),
        stream_id: Some(format!("{:016x}-{}", session_id?, stream_index?)),
        missing_entry_count: None,
    };
    fields.next().is_none().then(|| (row, ended_at_ms.unwrap_or_else(|| histories.find_latest_end(connector, process))))
}
