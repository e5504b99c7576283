//! Finds the periods in which a connector was enrolled and no delivered batch covers it.

use std::collections::{BTreeMap, BTreeSet};

use sqlx::{AnyConnection, Row};
use weir_directory::{
    UnixSeconds,
    access::{AccessBatch, UnixMilliseconds},
};

use super::AccessRow;
use crate::{
    database::get_unsigned,
    error::Error,
    snapshot::{EnrollmentPeriod, Snapshot},
};

/// A running connector whose newest batch is older than this has entries outstanding.
const MAX_DELIVERY_DELAY_MS: u64 = 2 * AccessBatch::MAX_INTERVAL_MS;
/// A revoked connector may still open streams for this long.
const REVOCATION_DELAY_MS: u64 = 5000;
const NO_END: UnixMilliseconds = u64::MAX;

/// A process of a connector.
#[derive(Debug, Clone)]
struct Source {
    process: u64,
    started_at: UnixMilliseconds,
    /// No other process has run since. Version 0.3.0 does not report it.
    covered_since: Option<UnixMilliseconds>,
    complete_until: UnixMilliseconds,
    is_final: bool,
}

impl Source {
    /// Returns whether this process has handed its streams to `next`.
    fn has_handed_over(&self, next: &Self) -> bool {
        self.is_final && next.started_at <= self.complete_until
    }
}

struct Gap {
    start: UnixMilliseconds,
    end: UnixMilliseconds,
    /// A stream whose opening lies in the gap may be missing until then.
    missing_until: UnixMilliseconds,
    reason: &'static str,
    missing_entry_count: u64,
}

#[derive(Default)]
struct History {
    /// In the order of their starts.
    sources: Vec<Source>,
    periods: Vec<EnrollmentPeriod>,
    gaps: Vec<Gap>,
    /// The index in `gaps` of each run of lost entries, by its process and end sequence.
    gap_indexes: BTreeMap<(u64, u64), usize>,
    /// The rows of `access_repetitions`, as a process and a sequence number.
    repetitions: BTreeSet<(u64, u64)>,
    /// When the controller's database was last found to be behind, or 0.
    restored_at: UnixSeconds,
}

impl History {
    /// A stream has no row if its opening lies in one gap, and its end in a later one or in no delivered batch. So a gap
    /// extends to the next loss, unless the openings were repeated in between or the connector has stopped cleanly.
    fn extend_unrepeated_gaps(&mut self) {
        let mut unrepeated_index = None::<usize>;
        for (index, source) in self.sources.iter().enumerate() {
            let (process, next) = (source.process, self.sources.get(index + 1));
            let gaps = self.gap_indexes.range((process, 0)..=(process, u64::MAX));
            let mut previous_end = 0;
            for (&(_, end_sequence), &gap_index) in gaps {
                let mut repetitions = self.repetitions.range((process, previous_end)..(process, end_sequence));
                if let Some(previous_index) = unrepeated_index.filter(|_| repetitions.next().is_none()) {
                    self.gaps[previous_index].missing_until = self.gaps[gap_index].start;
                }
                (unrepeated_index, previous_end) = (Some(gap_index), end_sequence);
            }
            if self.repetitions.range((process, previous_end)..=(process, u64::MAX)).next().is_some() {
                unrepeated_index = None;
            }
            if next.is_some_and(|next| source.has_handed_over(next)) {
                continue;
            }
            let is_contiguous = |next: &Source| next.covered_since.is_none_or(|time| time <= source.complete_until);
            let has_stopped = source.is_final && next.is_some_and(is_contiguous);
            if let Some(gap_index) = unrepeated_index.take().filter(|_| !has_stopped) {
                self.gaps[gap_index].missing_until = source.complete_until;
            }
        }
    }

    /// Adds the time before each process and after the last one that is not covered.
    fn add_uncovered_periods(&mut self, now: UnixMilliseconds) {
        for index in 0..self.sources.len() {
            let (previous, source) = (index.checked_sub(1).map(|it| &self.sources[it]), &self.sources[index]);
            // A disk that was restored or read-only can hold the stop time of an earlier process.
            let is_plausible = |time: &u64| previous.is_none_or(|it| *time >= it.started_at);
            let end = source.covered_since.filter(is_plausible).unwrap_or(source.started_at);
            let is_reported = source.covered_since.is_some() && previous.is_none_or(|it| it.covered_since.is_some());
            // A stop time that no known process confirms may be older than the last process that has run.
            let unconfirmed_end = end.max(source.started_at);
            let is_first = previous.is_none() && self.periods.first().is_none_or(|it| end <= it.enrolled_at);
            match previous {
                Some(previous) if !previous.is_final => {
                    let start = previous.complete_until;
                    self.add_gap(Some(start), unconfirmed_end.max(start), "connector_crashed");
                }
                Some(previous) if previous.has_handed_over(source) || previous.complete_until >= end => {}
                previous if is_reported || self.may_lack_process_before(source, previous) => {
                    let end = if is_first { end } else { unconfirmed_end };
                    self.add_gap(previous.map(|it| it.complete_until), end, "entries_lost")
                }
                _ => {}
            }
        }
        let (start, last_period) = (self.sources.iter().map(|it| it.complete_until).max(), self.periods.last());
        // The connector may have been enrolled since its last batch.
        let enrolled_at =
            last_period.filter(|_| start.is_none() || self.periods.len() > 1).map_or(0, |it| it.enrolled_at);
        let is_removed = last_period.is_some_and(|it| it.revoked_at.is_some());
        let is_late = now.saturating_sub(start.unwrap_or(0).max(enrolled_at)) > MAX_DELIVERY_DELAY_MS;
        let end = if is_removed || is_late { NO_END } else { enrolled_at };
        if start.is_none_or(|start| start < end) {
            self.add_gap(start, end, "not_delivered");
        }
    }

    /// Returns whether a restoration may have lost a process between `previous` and `source`. Version 0.3.0 does not tell.
    fn may_lack_process_before(&self, source: &Source, previous: Option<&Source>) -> bool {
        let has_lost_start = match previous {
            Some(_) => (self.gap_indexes.range((source.process, 0)..=(source.process, u64::MAX)))
                .any(|(_, index)| self.gaps[*index].start <= source.started_at),
            None => self.gaps.iter().any(|gap| gap.start <= source.started_at),
        };
        has_lost_start || previous.map_or(source.started_at, |it| it.complete_until) / 1000 <= self.restored_at
    }

    /// Adds the parts of the time until `end` in which the connector was enrolled. Without `start`, it begins with the
    /// first enrollment.
    fn add_gap(&mut self, start: Option<UnixMilliseconds>, end: UnixMilliseconds, reason: &'static str) {
        let mut add_part =
            |start, end| self.gaps.push(Gap { start, end, missing_until: 0, reason, missing_entry_count: 0 });
        if let Some(start) = start.filter(|_| self.periods.is_empty()) {
            add_part(start, end);
        }
        for (index, period) in self.periods.iter().enumerate() {
            // A restoration may have lost an earlier enrollment.
            let part_start =
                start.map_or(period.enrolled_at, |it| if index == 0 { it } else { it.max(period.enrolled_at) });
            let part_end = period.revoked_at.map_or(end, |time| end.min(time + REVOCATION_DELAY_MS));
            if part_start < part_end || (start == Some(end) && part_start == part_end) {
                add_part(part_start, part_end);
            }
        }
    }

    /// Returns a time by which every stream of `process` has ended.
    fn find_latest_end(&self, process: u64) -> UnixMilliseconds {
        let sources = &self.sources[self.sources.iter().position(|it| it.process == process).unwrap_or(0)..];
        let removed_at = self.periods.last().and_then(|it| it.revoked_at).map(|time| time + REVOCATION_DELAY_MS);
        // The source of a stream that outlasts its retention may have been deleted.
        let Some(mut last) = sources.first() else { return removed_at.unwrap_or(NO_END) };
        for next in &sources[1..] {
            if !last.has_handed_over(next) {
                let restarted_at = next.started_at.max(next.covered_since.unwrap_or(0));
                return restarted_at.max(last.complete_until);
            }
            last = next;
        }
        removed_at.unwrap_or(NO_END).max(last.complete_until)
    }
}

/// What the record knows about each connector's deliveries. The empty name has the gap of the row limit.
pub(super) struct Histories(
    BTreeMap<String, History>,
    /// The time up to which expired rows have been deleted.
    UnixMilliseconds,
);

impl Histories {
    pub async fn load(
        connection: &mut AnyConnection,
        snapshot: &Snapshot,
        now: UnixMilliseconds,
    ) -> Result<Self, Error> {
        let (mut histories, mut deleted_until) = (BTreeMap::<String, History>::new(), 0);
        let statement = "SELECT *, COALESCE(started_at, ABS(process / 1000)) AS start_time FROM access_sources \
             LEFT JOIN access_coverage USING (connector, process) ORDER BY start_time, process";
        for row in sqlx::query(statement).fetch_all(&mut *connection).await? {
            histories.entry(row.try_get("connector")?).or_default().sources.push(Source {
                process: row.try_get::<i64, _>("process")? as u64,
                started_at: get_unsigned(&row, "start_time")?,
                covered_since: row.try_get::<Option<i64>, _>("covered_since")?.map(|time| time as u64),
                complete_until: get_unsigned(&row, "complete_until")?,
                is_final: get_unsigned(&row, "is_final")? != 0,
            });
        }
        for (name, periods) in &snapshot.connector_periods {
            histories.entry(name.to_string()).or_default().periods.clone_from(periods);
        }
        let get_process = |row: &sqlx::any::AnyRow| row.try_get::<i64, _>("process").map(|process| process as u64);
        for row in sqlx::query("SELECT * FROM access_repetitions").fetch_all(&mut *connection).await? {
            let repetition = (get_process(&row)?, get_unsigned(&row, "sequence_number")?);
            histories.entry(row.try_get("connector")?).or_default().repetitions.insert(repetition);
        }
        for row in sqlx::query("SELECT * FROM access_gaps").fetch_all(connection).await? {
            let connector: String = row.try_get("connector")?;
            if connector.is_empty() && get_process(&row)? == 1 {
                deleted_until = get_unsigned(&row, "ended_at")?;
                continue;
            }
            let gap = Gap {
                start: get_unsigned(&row, "started_at")?,
                end: get_unsigned(&row, "ended_at")?,
                missing_until: 0,
                reason: if connector.is_empty() { "record_limit" } else { "entries_lost" },
                missing_entry_count: get_unsigned(&row, "end_sequence")? - get_unsigned(&row, "first_sequence")?,
            };
            let history = histories.entry(connector).or_default();
            history.gap_indexes.insert((get_process(&row)?, get_unsigned(&row, "end_sequence")?), history.gaps.len());
            history.gaps.push(gap);
        }
        for history in histories.values_mut() {
            history.restored_at = snapshot.marks.restored_at;
            history.extend_unrepeated_gaps();
            history.add_uncovered_periods(now);
            history.gaps.sort_by_key(|gap| gap.end);
        }
        Ok(Self(histories, deleted_until))
    }

    /// Returns the period whose streams have expired, now or under an earlier `access_retention`.
    pub fn find_expired_period(&self, retention_start: UnixMilliseconds) -> Option<AccessRow> {
        let get_start = |history: &History| {
            let enrolled_at = history.periods.first().map(|it| it.enrolled_at);
            enrolled_at.into_iter().chain(history.sources.first().map(|it| it.started_at)).min()
        };
        let (start, end) = (self.0.values().filter_map(get_start).min()?, self.1.max(retention_start));
        (start < end).then(|| AccessRow {
            started_at_ms: start,
            ended_at_ms: Some(end),
            outcome: "gap".into(),
            reason: Some("expired".into()),
            ..AccessRow::default()
        })
    }

    pub fn list_gaps(&self) -> impl Iterator<Item = AccessRow> {
        self.0.iter().flat_map(|(connector, history)| {
            history.gaps.iter().map(|gap| AccessRow {
                started_at_ms: gap.start,
                ended_at_ms: Some(gap.end.max(gap.missing_until)).filter(|end| *end != NO_END),
                connector: Some(connector.clone()).filter(|it| !it.is_empty()),
                outcome: "gap".into(),
                reason: Some(gap.reason.into()),
                missing_entry_count: Some(gap.missing_entry_count).filter(|count| *count > 0),
                ..AccessRow::default()
            })
        })
    }

    /// Returns whether a stream without a recorded end is known to be open: its process runs, and no gap can hide its end.
    pub fn is_open(&self, connector: &str, process: u64, started_at: UnixMilliseconds) -> bool {
        self.0.get(connector).is_some_and(|history| {
            history.sources.last().is_some_and(|it| it.process == process && !it.is_final)
                && history.gaps.last().is_none_or(|gap| gap.end < started_at)
        })
    }

    /// Returns a time by which every stream that `process` has opened has ended.
    pub fn find_latest_end(&self, connector: &str, process: u64) -> UnixMilliseconds {
        self.0.get(connector).map_or(NO_END, |history| history.find_latest_end(process))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Processes stop, crash and hand over, and the record has any subset of them, each up to any time.
    #[test]
    fn every_moment_of_a_process_is_delivered_or_lies_in_a_gap() {
        for seed in 0..5000 {
            let mut random = StdRng::seed_from_u64(seed);
            let (enrolled_at, is_faultless) = (1_000_000, seed % 4 == 0);
            let (mut history, mut undelivered) = (History::default(), Vec::new());
            let (mut time, mut stop_time, mut is_handover) = (enrolled_at, Some(enrolled_at), false);
            for _ in 0..random.random_range(1..6) {
                let serving_since = if is_handover { time } else { time + random.random_range(1000..100_000) };
                let started_at = serving_since - if is_handover { random.random_range(1..900) } else { 0 };
                let covered_since = stop_time.take().unwrap_or(serving_since) + u64::from(is_handover) * 200;
                time = serving_since + random.random_range(2000..100_000);
                let has_crashed = !is_faultless && random.random_ratio(1, 4);
                is_handover = !has_crashed && random.random();
                stop_time = (!has_crashed && !is_handover).then_some(time);
                let (is_final, is_known) =
                    (!has_crashed && (is_faultless || random.random()), is_faultless || random.random_ratio(3, 4));
                let complete_until = if is_final { time } else { random.random_range(serving_since..time) };
                if is_known {
                    let (process, covered_since) = (started_at * 1000, Some(covered_since));
                    history.sources.push(Source { process, started_at, covered_since, complete_until, is_final });
                }
                undelivered.extend(if is_known {
                    (!is_final).then_some((complete_until, time))
                } else {
                    Some((serving_since, time))
                });
            }
            let revoked_at = (!is_faultless && random.random()).then_some(time);
            history.periods.push(EnrollmentPeriod { enrolled_at, revoked_at });
            history.add_uncovered_periods(time + if is_faultless { 0 } else { MAX_DELIVERY_DELAY_MS + 1 });
            for (start, end) in undelivered {
                assert!(history.gaps.iter().any(|gap| gap.start <= start && end <= gap.end), "seed {seed}");
            }
            let max_end = revoked_at.map_or(NO_END, |time| time + REVOCATION_DELAY_MS);
            assert!(history.gaps.iter().all(|gap| !is_faultless && gap.end <= max_end), "seed {seed}");
        }
    }

    /// Each of a process's steps is delivered or lost, and opens a stream, ends one or repeats the openings.
    #[test]
    fn every_moment_of_a_stream_has_a_row_or_lies_in_a_gap() {
        let mut exact_count = 0;
        for seed in 0..5000 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut history, mut time) = (History::default(), 1000);
            // The start, the end and whether the record has an entry, for each stream.
            let mut streams = Vec::<(u64, Option<u64>, bool)>::new();
            let process_count = random.random_range(1..4);
            for process in 0..process_count {
                let (started_at, mut gap_end) = (time, 0);
                for sequence in 0..random.random_range(1..12) {
                    time += 1000;
                    let (is_delivered, step) = (random.random_ratio(2, 3), random.random_range(0..3));
                    if !is_delivered {
                        gap_end = sequence + 1;
                        history.gap_indexes.insert((process, gap_end), history.gaps.len());
                        let (start, end) = (time - 1, time + 1);
                        history.gaps.push(Gap { start, end, missing_until: 0, reason: "", missing_entry_count: 1 });
                    }
                    let mut open_streams = streams.iter_mut().filter(|stream| stream.1.is_none());
                    match step {
                        0 => streams.push((time, None, is_delivered)),
                        1 => (open_streams.next().into_iter())
                            .for_each(|stream| (stream.1, stream.2) = (Some(time), stream.2 || is_delivered)),
                        _ if is_delivered => {
                            open_streams.for_each(|stream| stream.2 = true);
                            history.repetitions.insert((process, gap_end));
                        }
                        _ => {}
                    }
                }
                time += 1000;
                let [is_final, is_handover] = [[false, false], [true, false], [true, true]][random.random_range(0..3)];
                for stream in streams.iter_mut().filter(|stream| stream.1.is_none() && !is_handover) {
                    (stream.1, stream.2) = (Some(time), stream.2 || is_final);
                }
                let covered_since = Some(history.sources.last().map_or(started_at, |it| it.complete_until));
                history.sources.push(Source { process, started_at, covered_since, complete_until: time, is_final });
                time += if is_handover { 0 } else { 1000 };
            }
            history.extend_unrepeated_gaps();
            let last_time = history.sources.last().unwrap().complete_until;
            let is_in_gap =
                |time: u64| history.gaps.iter().any(|gap| gap.start <= time && time <= gap.end.max(gap.missing_until));
            for (start, end, _) in streams.iter().filter(|stream| !stream.2) {
                assert!((*start..=end.unwrap_or(last_time)).step_by(500).all(is_in_gap), "seed {seed}");
            }
            if let [gap] = &history.gaps[..]
                && history.repetitions.last() >= history.gap_indexes.keys().next()
                && process_count == 1
            {
                assert_eq!(gap.missing_until, 0, "seed {seed}");
                exact_count += 1;
            }
        }
        assert!(exact_count > 50, "{exact_count}");
    }
}
