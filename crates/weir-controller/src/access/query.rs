//! Lists the access record, with the periods for which it is incomplete.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, AssertSqlSafe, Row, any::AnyRow};
use weir_directory::{
    Directory, Name,
    access::{AccessBatch, UnixMilliseconds},
};

use super::{get_unix_milliseconds, to_column};
use crate::{
    controller::Controller,
    database::get_unsigned,
    error::{Error, refuse_input},
};

/// Of one reply.
pub const MAX_ROW_COUNT: u32 = 1_000_000;
/// A running connector whose newest batch is older than this has entries outstanding.
const MAX_DELIVERY_DELAY_MS: u64 = 2 * AccessBatch::MAX_INTERVAL_MS;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AccessFilter {
    pub user: Option<Name>,
    pub service: Option<Name>,
    /// Selects the streams that started in `since..until`.
    pub since: UnixMilliseconds,
    pub until: Option<UnixMilliseconds>,
    /// The newest streams are returned.
    pub limit: u32,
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

#[derive(Clone)]
struct Source {
    process: u64,
    complete_until: UnixMilliseconds,
    is_final: bool,
}

/// By connector, in the order of their starts.
type Sources = BTreeMap<String, Vec<Source>>;

impl Controller {
    /// Returns the rows in the order of their starts, and whether the limit has left out older ones.
    pub(crate) async fn list_accesses(&self, mut filter: AccessFilter) -> Result<(Vec<AccessRow>, bool), Error> {
        if !(1..=MAX_ROW_COUNT).contains(&filter.limit) {
            let message = format!("the limit is {}; expected 1 to {MAX_ROW_COUNT}", filter.limit);
            return Err(refuse_input(None, message).into());
        }
        filter.since = filter.since.max(self.get_retention_start());
        let _query_slot = self.access.query_slots.acquire().await;
        let mut connection = self.access.acquire_connection(&self.database).await?;
        self.access.track_failure(load_rows(&mut connection, &self.get_snapshot().directory, filter).await)
    }
}

async fn load_rows(
    connection: &mut AnyConnection,
    directory: &Directory,
    filter: AccessFilter,
) -> Result<(Vec<AccessRow>, bool), Error> {
    let sources = load_sources(connection).await?;
    let mut rows = load_streams(connection, &sources, &filter).await?;
    let is_truncated = rows.len() > filter.limit as usize;
    rows.truncate(filter.limit as usize);
    rows.reverse();
    let since = rows.first().filter(|_| is_truncated).map_or(filter.since, |oldest| oldest.started_at_ms);
    let mut gaps = find_silences(&sources, directory);
    for row in sqlx::query("SELECT * FROM access_gaps").fetch_all(connection).await? {
        let (connector, count) =
            (get_text(&row, "connector")?, get_unsigned(&row, "end_sequence")? - get_unsigned(&row, "first_sequence")?);
        let reason = if connector.is_some() { "entries_lost" } else { "record_limit" };
        let gap =
            create_gap(connector, reason, get_unsigned(&row, "started_at")?, Some(get_unsigned(&row, "ended_at")?));
        gaps.push(AccessRow { missing_entry_count: (count > 0).then_some(count), ..gap });
    }
    gaps.retain(|gap| {
        gap.ended_at_ms.is_none_or(|end| end >= since) && filter.until.is_none_or(|until| gap.started_at_ms < until)
    });
    rows.extend(gaps);
    rows.sort_by_key(|row| row.started_at_ms);
    Ok((rows, is_truncated))
}

/// Returns up to one row more than the limit, newest first.
async fn load_streams(
    connection: &mut AnyConnection,
    sources: &Sources,
    filter: &AccessFilter,
) -> Result<Vec<AccessRow>, Error> {
    let condition = match (&filter.user, &filter.service) {
        // SQLite has no statistics here. Most users have fewer rows than a service, so `+` rules out the service's index.
        (Some(_), Some(_)) if connection.backend_name() == "SQLite" => "AND user_name = $4 AND +service = $5",
        (Some(_), Some(_)) => "AND user_name = $4 AND service = $5",
        (Some(_), None) => "AND user_name = $4",
        (None, Some(_)) => "AND service = $4",
        (None, None) => "",
    };
    // The driver costs more for each row than the database does, so the result is one text with a line for
    // each stream. No name or destination has a tab or a line feed.
    let statement = format!(
        "SELECT COALESCE(string_agg(line, '\n'), '') FROM (SELECT concat_ws('\t', started_at, duration_ms, user_name, \
         device, service, destination, connector, process, outcome, reason, uploaded_bytes, downloaded_bytes, \
         session_id, stream_index) AS line FROM access_records WHERE started_at >= $1 AND started_at < $2 {condition} \
         ORDER BY started_at DESC LIMIT $3) AS streams"
    );
    let query = sqlx::query(AssertSqlSafe(statement)).bind(to_column(filter.since));
    let query = query.bind(filter.until.map_or(i64::MAX, to_column)).bind(i64::from(filter.limit) + 1);
    let query = filter.user.iter().chain(&filter.service).fold(query, |query, name| query.bind(name.as_str()));
    let (result, sources) = (query.fetch_one(connection).await?, sources.clone());
    let parse_streams = move || {
        let rows = result.try_get::<&str, _>(0)?.lines().map(|line| parse_stream(line, &sources));
        let mut rows: Vec<_> = rows.collect::<Option<_>>().ok_or(Error::MalformedRecord("access record"))?;
        rows.sort_by_key(|row| Reverse(row.started_at_ms));
        Ok(rows)
    };
    tokio::task::spawn_blocking(parse_streams).await.expect("the parser does not panic")
}

fn parse_stream(line: &str, sources: &Sources) -> Option<AccessRow> {
    let mut fields = line.split('\t');
    let [started_at, duration, user, device, service, destination, connector, process, outcome, reason, numbers @ ..] =
        std::array::from_fn::<_, 14, _>(|_| fields.next().unwrap_or_default());
    let parse_number = |text: &str| text.parse::<i64>().ok().map(|value| value as u64);
    let [uploaded_bytes, downloaded_bytes, session_id, stream_index] = numbers.map(parse_number);
    let (started_at_ms, has_ended) = (started_at.parse::<u64>().ok()?, outcome != "open");
    let newest_source = sources.get(connector).and_then(|sources| sources.last()).filter(|it| !it.is_final);
    let is_end_unrecorded = !has_ended && newest_source.map(|source| source.process) != Some(parse_number(process)?);
    let convert_text = |text: &str| (!text.is_empty()).then(|| text.into());
    fields.next().is_none().then_some(AccessRow {
        started_at_ms,
        ended_at_ms: has_ended.then_some(to_column(started_at_ms.saturating_add(parse_number(duration)?)) as u64),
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
    })
}

fn get_text(row: &AnyRow, column: &'static str) -> Result<Option<String>, Error> {
    Ok(Some(row.try_get::<String, _>(column)?).filter(|text| !text.is_empty()))
}

async fn load_sources(connection: &mut AnyConnection) -> Result<Sources, Error> {
    let mut sources = Sources::new();
    for row in sqlx::query("SELECT * FROM access_sources ORDER BY process").fetch_all(connection).await? {
        sources.entry(row.try_get("connector")?).or_default().push(Source {
            process: row.try_get::<i64, _>("process")? as u64,
            complete_until: get_unsigned(&row, "complete_until")?,
            is_final: get_unsigned(&row, "is_final")? != 0,
        });
    }
    Ok(sources)
}

/// Returns a gap for each process that has neither finished nor delivered recently. A connector that has left the
/// topology will deliver nothing more, and one that has just stopped delivers its last batch when it starts again.
fn find_silences(sources: &Sources, directory: &Directory) -> Vec<AccessRow> {
    let (now, mut gaps) = (get_unix_milliseconds(), Vec::new());
    for (connector, processes) in sources {
        for (index, source) in processes.iter().enumerate().filter(|(_, source)| !source.is_final) {
            let (connector, since) = (Some(connector.clone()), source.complete_until);
            let is_listed =
                connector.as_ref().is_some_and(|it| directory.contents().connectors.get(it.as_str()).is_some());
            if let Some(next) = processes.get(index + 1) {
                let restarted_at = to_column(next.process / 1000) as u64;
                gaps.push(create_gap(connector, "connector_crashed", since, Some(restarted_at.max(since))));
            } else if !is_listed || now.saturating_sub(since) > MAX_DELIVERY_DELAY_MS {
                gaps.push(create_gap(connector, "not_delivered", since, None));
            }
        }
    }
    gaps
}

fn create_gap(connector: Option<String>, reason: &str, started_at_ms: u64, ended_at_ms: Option<u64>) -> AccessRow {
    let (outcome, reason) = ("gap".into(), Some(reason.into()));
    AccessRow { started_at_ms, ended_at_ms, connector, outcome, reason, ..AccessRow::default() }
}
