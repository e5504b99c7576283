//! Checks how the two ends of each stream report a break.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use serde::Deserialize;
use weir_load::history::{Ending, StreamRecord};

use crate::support::*;

/// The failure promise. No test asserts any other time.
pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(5);
pub const INTERRUPTED: &str = "stream_interrupted";
pub const RESUMED: &str = "stream_resumed";
pub const RESET: &str = "stream_reset";

/// A line of a log or of `weir events`.
#[derive(Debug, Clone, Deserialize)]
pub struct BreakLine {
    #[serde(default)]
    timestamp: String,
    pub event: String,
    pub stream_id: String,
    pub reason: Option<String>,
    pub sent_offset: u64,
    pub confirmed_offset: u64,
    pub received_offset: u64,
}

impl BreakLine {
    pub fn get_delay(&self, failed_at: SystemTime) -> Duration {
        humantime::parse_rfc3339(&self.timestamp).unwrap().duration_since(failed_at).unwrap_or_default()
    }
}

pub fn read_breaks(node: &Node) -> Vec<BreakLine> {
    let is_break = |line: &serde_json::Value| [INTERRUPTED, RESUMED, RESET].iter().any(|it| line["event"] == *it);
    node.read_log().into_iter().filter(is_break).map(|line| serde_json::from_value(line).unwrap()).collect()
}

#[track_caller]
pub fn assert_no_event(node: &Node, event: &str) {
    assert_eq!(node.read_events(event), [] as [serde_json::Value; 0], "{} logged {event}", node.name);
}

/// One end's first interruption of a stream, and the line that followed it.
#[derive(Debug, Clone)]
pub struct Break {
    pub interruption: BreakLine,
    pub outcome: BreakLine,
}

/// Waits until the node has logged an interruption and its outcome for `stream_count` streams. The key is `stream_id`.
#[track_caller]
pub fn wait_for_breaks(node: &Node, stream_count: usize) -> BTreeMap<String, Break> {
    wait_for_value(&format!("{} logs the outcome of {stream_count} interruptions", node.name), || {
        let (lines, mut breaks) = (read_breaks(node), BTreeMap::new());
        for (index, line) in lines.iter().enumerate().filter(|(_, line)| line.event == INTERRUPTED) {
            if let Some(outcome) = lines[index + 1..].iter().find(|later| later.stream_id == line.stream_id) {
                let first_break = Break { interruption: line.clone(), outcome: outcome.clone() };
                breaks.entry(line.stream_id.clone()).or_insert(first_break);
            }
        }
        (breaks.len() >= stream_count).then_some(breaks)
    })
}

/// Asserts that both ends interrupt the same streams, with `expected` as the outcome and with offsets that the far
/// end bears out. Returns the breaks of both ends.
#[track_caller]
pub fn assert_reported_breaks(client: &Node, connector: &Node, stream_count: usize, expected: &str) -> Vec<Break> {
    let client_breaks = wait_for_breaks(client, stream_count);
    assert_eq!(client_breaks.len(), stream_count, "{client_breaks:?}");
    // The connector also logs the streams of other clients.
    let connector_breaks = wait_for_value("the connector logs the same streams", || {
        Some(wait_for_breaks(connector, stream_count)).filter(|it| client_breaks.keys().all(|id| it.contains_key(id)))
    });
    let mut breaks = Vec::new();
    for (stream_id, client_break) in &client_breaks {
        let connector_break = &connector_breaks[stream_id];
        for (near, far) in [(client_break, connector_break), (connector_break, client_break)] {
            let Break { interruption, outcome } = near;
            assert_eq!(outcome.event, expected, "{near:?}");
            assert!(interruption.reason.is_some(), "{near:?}");
            // `wait_for_confirmed_streams` has seen this offset above 0.
            assert!(interruption.confirmed_offset > 0, "{near:?}");
            assert!(interruption.confirmed_offset <= interruption.sent_offset, "{near:?}");
            assert!(interruption.confirmed_offset <= far.outcome.received_offset, "{near:?} {far:?}");
            assert!(far.interruption.received_offset <= outcome.sent_offset, "{near:?} {far:?}");
            breaks.push(near.clone());
        }
    }
    breaks
}

/// Asserts the failure promise for the interruptions, prints the delays, and returns that of the last outcome.
#[track_caller]
pub fn assert_timely_interruptions(case: &str, breaks: &[Break], failed_at: SystemTime) -> Duration {
    let interruption_delay = breaks.iter().map(|it| it.interruption.get_delay(failed_at)).max().unwrap();
    let outcome_delay = breaks.iter().map(|it| it.outcome.get_delay(failed_at)).max().unwrap();
    println!("measured {case}: interrupted {interruption_delay:.2?}, {} {outcome_delay:.2?}", breaks[0].outcome.event);
    assert!(interruption_delay <= FAILURE_TIMEOUT, "interrupted after {interruption_delay:?}");
    outcome_delay
}

/// Asserts that both applications of every stream read a reset. Returns how long after `failed_at` the last one did.
#[track_caller]
pub fn assert_application_resets(records: &[StreamRecord], stream_count: usize, failed_at: SystemTime) -> Duration {
    assert_eq!(records.len(), 2 * stream_count, "{records:?}");
    assert!(records.iter().all(|record| record.received.ending == Ending::Reset), "{records:?}");
    let last_closed_at = records.iter().map(|record| record.closed_at).max().unwrap();
    humantime::parse_rfc3339(&last_closed_at.to_string()).unwrap().duration_since(failed_at).unwrap_or_default()
}
