//! Compares the histories of both ends, and optionally the node logs, with Weir's delivery promise.

mod node_log;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use jiff::Timestamp;
use serde::Serialize;
use weir_endpoint::Reason;

pub(crate) use self::node_log::SocketIndex;
pub use self::node_log::{BreakEvent, BreakKind, NodeLog};
use crate::history::{Ending, Side, StreamRecord};
use crate::protocol::HEADER_SIZE;

/// How far two hosts' clocks may differ where the order of their records matters. It extends no deadline.
pub(crate) const CLOCK_SKEW: Duration = Duration::from_millis(100);

#[derive(Debug, Default, Serialize)]
pub struct CheckReport {
    pub stream_count: usize,
    /// Streams that an application saw reset. A reset is not a violation.
    pub reset_stream_count: usize,
    pub event_count: usize,
    /// Events that match no single stream of the histories, so that their offsets were not checked.
    pub unjoined_event_count: usize,
    pub violations: Vec<Violation>,
    /// The details of the one-sided interruptions whose stream was reset before it had opened.
    #[serde(skip)]
    failed_opens: HashSet<String>,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// The id in the histories, if known.
    pub id: Option<u64>,
    /// When the event was logged or the stream closed.
    pub timestamp: Timestamp,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ViolationKind {
    WrongBytes,
    TruncatedEof,
    DuplicateConnection,
    MissingRecord,
    OneSidedReset,
    FalseConfirmedOffset,
    OneSidedInterruption,
    UnresolvedInterruption,
    UnloggedBreak,
}

/// Checks the `records` of generators and services. Both ends must learn of a break within `report_timeout`.
pub fn check_history(records: &[StreamRecord], logs: &[NodeLog], report_timeout: Duration) -> CheckReport {
    let mut checker = Checker {
        by_id: HashMap::new(),
        by_socket: SocketIndex::new(records),
        logged_ids: HashSet::new(),
        in_process_logs: logs.iter().filter(|log| log.is_in_process).map(|log| log.name.as_str()).collect(),
        report_timeout,
        report: CheckReport::default(),
    };
    for record in records {
        if let Some(id) = record.id {
            checker.by_id.entry((id, record.side)).or_default().push(record);
        }
    }
    let mut events_by_stream: BTreeMap<String, Vec<NodeEvent<'_>>> = BTreeMap::new();
    for log in logs {
        for event in &log.events {
            events_by_stream.entry(event.stream_id.to_string()).or_default().push((&log.name, event));
        }
    }
    events_by_stream.values().for_each(|events| checker.check_events(events));
    records.iter().for_each(|record| checker.check_record(record, !logs.is_empty()));
    checker.report
}

impl CheckReport {
    /// A connector that was killed at `killed_at` logs nothing. Its streams are excused from the far node's report if
    /// the service read a reset within `report_timeout`, or if they never opened.
    pub fn excuse_killed_connector(
        &mut self,
        records: &[StreamRecord],
        killed_at: Timestamp,
        report_timeout: Duration,
    ) {
        let is_timely =
            |time| get_elapsed(time, killed_at) < CLOCK_SKEW && get_elapsed(killed_at, time) <= report_timeout;
        let is_reset = |it: &&StreamRecord| it.side == Side::Service && it.received.ending == Ending::Reset;
        let reset_ids: HashSet<_> =
            records.iter().filter(is_reset).filter(|it| is_timely(it.closed_at)).filter_map(|it| it.id).collect();
        self.violations.retain(|violation| {
            violation.kind != ViolationKind::OneSidedInterruption
                || !violation.id.map_or(self.failed_opens.contains(&violation.detail), |id| reset_ids.contains(&id))
                || !is_timely(violation.timestamp)
        });
    }
}

/// An event and the name of the log that it is from.
type NodeEvent<'a> = (&'a str, &'a BreakEvent);

struct Checker<'a> {
    by_id: HashMap<(u64, Side), Vec<&'a StreamRecord>>,
    by_socket: SocketIndex<'a>,
    /// The streams for which some node logged a reset.
    logged_ids: HashSet<u64>,
    in_process_logs: HashSet<&'a str>,
    report_timeout: Duration,
    report: CheckReport,
}

impl<'a> Checker<'a> {
    fn check_record(&mut self, record: &StreamRecord, has_logs: bool) {
        let StreamRecord { side, id, received, .. } = *record;
        let far_record = self.find_far_record(record);
        let mut add_violation = |kind, problem: String| {
            self.report.violations.push(Violation {
                kind,
                id,
                timestamp: record.closed_at,
                detail: format!("the {side:?} {problem}"),
            });
        };

        if received.ending == Ending::Mismatch {
            add_violation(ViolationKind::WrongBytes, format!("read wrong bytes at offset {}", received.bytes));
        }
        // A connection that closes without a byte is a health check.
        if received.ending == Ending::Eof && !received.is_complete && (id.is_some() || received.bytes > 0) {
            add_violation(
                ViolationKind::TruncatedEof,
                format!("read EOF at offset {}, before the end record", received.bytes),
            );
        }
        let Some(id) = id else { return };
        let duplicates = &self.by_id[&(id, side)];
        if duplicates.len() > 1 && std::ptr::eq(duplicates[0], record) {
            add_violation(
                ViolationKind::DuplicateConnection,
                format!("has {} connections for this stream", duplicates.len()),
            );
        }

        let is_reset = received.ending == Ending::Reset;
        match far_record {
            None if received.bytes > 0 => {
                add_violation(ViolationKind::MissingRecord, "received bytes, but the far end has no record".into());
            }
            None => {}
            Some(far) => {
                if received.bytes > far.sent.bytes {
                    add_violation(
                        ViolationKind::WrongBytes,
                        format!("read {} bytes of {} sent", received.bytes, far.sent.bytes),
                    );
                }
                let is_far_unaware =
                    far.received.ending == Ending::Open && far.sent.ending != Ending::Reset && !far.is_stalled;
                if is_reset && is_far_unaware && get_elapsed(record.closed_at, far.closed_at) > self.report_timeout {
                    let problem =
                        format!("was reset at {}; the far end was still open at {}", record.closed_at, far.closed_at);
                    add_violation(ViolationKind::OneSidedReset, problem);
                }
                // When both applications read a reset, neither caused it.
                let is_break = is_reset && far.received.ending == Ending::Reset;
                if has_logs && side == Side::Generator && is_break && !self.logged_ids.contains(&id) {
                    add_violation(
                        ViolationKind::UnloggedBreak,
                        "and the Service were reset, but no node logged it".into(),
                    );
                }
            }
        }
        if side == Side::Generator {
            let is_far_reset = far_record.is_some_and(|far| far.received.ending == Ending::Reset);
            self.report.stream_count += 1;
            self.report.reset_stream_count += usize::from(is_reset || is_far_reset);
        }
    }

    /// Checks all the events that have one `stream_id`.
    fn check_events(&mut self, events: &[NodeEvent<'_>]) {
        // A client that repeats an open at a replica gives it another id. The first connector can report the break only
        // when the withdrawn open reaches it.
        let withdrawal = Reason::OpenWithdrawn.to_string();
        let is_withdrawn =
            events.iter().any(|(_, event)| event.detail.as_ref().is_some_and(|it| it.starts_with(&withdrawal)))
                && events.iter().all(|(_, event)| event.confirmed_offset == 0 && self.join_record(event).is_none());
        // A connector can close its socket long before the stream ends, and another stream then reuses the port.
        let records = events.iter().filter_map(|(_, event)| self.join_record(event));
        let client_id = records.filter(|record| record.side == Side::Generator).find_map(|record| record.id);
        let service_record = client_id.and_then(|id| self.by_id.get(&(id, Side::Service))).map(|records| records[0]);
        for (index, &(log_name, event)) in events.iter().enumerate() {
            let record = self.join_record(event);
            let record = record.map(|it| service_record.filter(|_| it.side == Side::Service).unwrap_or(it));
            let (id, far_record) =
                (record.and_then(|record| record.id), record.and_then(|record| self.find_far_record(record)));
            self.report.event_count += 1;
            self.report.unjoined_event_count += usize::from(id.is_none());
            self.logged_ids.extend(id.filter(|_| event.event == BreakKind::Reset));
            let mut add_violation = |kind, problem: String| {
                let detail = format!("{log_name}: stream_id {} at {}: {problem}", event.stream_id, event.timestamp);
                self.report.violations.push(Violation { kind, id, timestamp: event.timestamp, detail });
            };

            if let Some(record) = record.filter(|_| id.is_some()) {
                let readable_bytes = match far_record.map(|far| far.received) {
                    Some(received) if matches!(received.ending, Ending::Eof | Ending::Reset) => received.bytes,
                    // The far application stopped reading by itself, so only the bytes sent are a bound.
                    Some(_) => record.sent.bytes,
                    // The service records an id as soon as it has read a header.
                    None if record.side == Side::Generator => HEADER_SIZE as u64 - 1,
                    None => record.sent.bytes,
                };
                if event.confirmed_offset > readable_bytes {
                    let problem = format!(
                        "confirmed_offset is {}, but the far application could read {readable_bytes} bytes",
                        event.confirmed_offset
                    );
                    add_violation(ViolationKind::FalseConfirmedOffset, problem);
                }
            }
            if event.event != BreakKind::Interrupted {
                continue;
            }
            let later_kinds = events[index..].iter().filter(|(name, _)| *name == log_name).map(|(_, it)| it.event);
            let outcome = later_kinds.into_iter().find(|&kind| kind != BreakKind::Interrupted);
            if outcome.is_none() {
                add_violation(
                    ViolationKind::UnresolvedInterruption,
                    "no stream_resumed or stream_reset follows".into(),
                );
            }
            // The far node has nothing to report if the stream had not reached it or was finishing there.
            // An open whose circuit has resumed can still be refused, or be repeated at a replica under another id.
            let is_resumed_open = outcome == Some(BreakKind::Resumed)
                && event.confirmed_offset == 0
                && self.in_process_logs.contains(log_name);
            let is_unopened = record.is_none() && (outcome == Some(BreakKind::Refused) || is_resumed_open);
            let is_far_exempt = is_unopened
                || is_withdrawn
                || record.is_some()
                    && far_record.is_none_or(|far| {
                        get_elapsed(far.opened_at, event.timestamp) < CLOCK_SKEW
                            || far.received.ending != Ending::Reset
                                && get_elapsed(event.timestamp, far.closed_at) <= self.report_timeout
                    });
            if !is_far_exempt && !is_reported_by_far_node(events, (log_name, event), self.report_timeout) {
                add_violation(ViolationKind::OneSidedInterruption, "the far node did not report the break".into());
                if record.is_none() && event.confirmed_offset == 0 && outcome == Some(BreakKind::Reset) {
                    self.report.failed_opens.extend(self.report.violations.last().map(|it| it.detail.clone()));
                }
            }
        }
    }

    fn find_far_record(&self, record: &StreamRecord) -> Option<&'a StreamRecord> {
        let far_side = if record.side == Side::Generator { Side::Service } else { Side::Generator };
        self.by_id.get(&(record.id?, far_side)).map(|records| records[0])
    }

    fn join_record(&self, event: &BreakEvent) -> Option<&'a StreamRecord> {
        match event.record_key {
            Some(key) => self.by_id.get(&key).map(|records| records[0]),
            None => self.by_socket.find_record(event),
        }
    }
}

/// Returns whether another node logged an event within `timeout` of `event`, or was still in an earlier break.
fn is_reported_by_far_node(events: &[NodeEvent<'_>], (log_name, event): NodeEvent<'_>, timeout: Duration) -> bool {
    let mut far_events = events.iter().filter(|(name, _)| *name != log_name).map(|(_, far)| far);
    far_events.rfind(|far| get_elapsed(event.timestamp, far.timestamp) <= timeout).is_some_and(|latest| {
        latest.event == BreakKind::Interrupted || get_elapsed(latest.timestamp, event.timestamp) <= timeout
    })
}

/// Returns zero if `end` is before `start`.
fn get_elapsed(start: Timestamp, end: Timestamp) -> Duration {
    end.duration_since(start).try_into().unwrap_or_default()
}
