//! The break events in the JSON logs of Weir's clients and connectors.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use jiff::Timestamp;
use serde::de::value::StrDeserializer;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::get_elapsed;
use crate::Error;
use crate::history::{Side, StreamRecord, read_json_lines};

/// The break events of one node, in the order in which it wrote them.
#[derive(Clone, Debug)]
pub struct NodeLog {
    pub name: String,
    /// The log is that of the clients inside a generator, whose history has a record of each stream that has opened.
    pub is_in_process: bool,
    pub events: Vec<BreakEvent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BreakEvent {
    pub event: BreakKind,
    pub timestamp: Timestamp,
    /// Weir's id, the same at both ends, and unrelated to the id in a history.
    pub stream_id: Value,
    /// The reason, and the nodes at the failed link.
    pub detail: Option<Arc<str>>,
    pub confirmed_offset: u64,
    /// The node's end of the application socket.
    pub local_address: Option<SocketAddr>,
    pub peer_address: Option<SocketAddr>,
    /// The id and side of the history record at the event's end of the stream, if it has been joined already.
    #[serde(skip)]
    pub record_key: Option<(u64, Side)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BreakKind {
    #[serde(rename = "stream_interrupted")]
    Interrupted,
    #[serde(rename = "stream_resumed")]
    Resumed,
    #[serde(rename = "stream_reset")]
    Reset,
    #[serde(rename = "stream_refused")]
    Refused,
}

impl BreakKind {
    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        Self::deserialize(StrDeserializer::<serde_json::Error>::new(name)).ok()
    }
}

impl NodeLog {
    /// Skips all other lines, but fails on a break event that lacks a field.
    pub fn load(path: &Path) -> Result<Self, Error> {
        // Most lines of a connector's log are routine, and are not worth parsing.
        let is_break_event = |line: &str| {
            (line.contains("stream_interrupted") || line.contains("stream_re"))
                && serde_json::from_str::<Value>(line).is_ok_and(|value| {
                    // A connector refuses some opens before it has created a stream, and then logs no `stream_id`.
                    BreakKind::deserialize(&value["event"])
                        .is_ok_and(|kind| kind != BreakKind::Refused || value.get("stream_id").is_some())
                })
        };
        let mut events: Vec<BreakEvent> = read_json_lines(path, is_break_event)?;
        // A refusal matters only as the end of an interruption.
        let mut interrupted_ids = HashSet::new();
        events.retain(|event| match event.event {
            BreakKind::Interrupted => interrupted_ids.insert(event.stream_id.clone()) | true,
            kind => interrupted_ids.remove(&event.stream_id) || kind != BreakKind::Refused,
        });
        Ok(Self { name: path.display().to_string(), is_in_process: false, events })
    }

    /// Loads the events that in-process clients wrote to a history, and joins them to that history's `records`.
    pub fn load_from_history(path: &Path, records: &[StreamRecord]) -> Result<Self, Error> {
        let mut log = Self { is_in_process: true, ..Self::load(path)? };
        let keys: HashMap<&str, _> = records
            .iter()
            .filter_map(|record| Some((record.stream_id.as_deref()?, (record.id?, record.side))))
            .collect();
        for event in &mut log.events {
            event.record_key = event.stream_id.as_str().and_then(|stream_id| keys.get(stream_id)).copied();
        }
        Ok(log)
    }
}

/// Stream records by the application's local and peer address.
pub(crate) struct SocketIndex<'a>(HashMap<(SocketAddr, SocketAddr), Vec<&'a StreamRecord>>);

impl<'a> SocketIndex<'a> {
    pub fn new(records: &'a [StreamRecord]) -> Self {
        let mut index = HashMap::<_, Vec<_>>::new();
        for record in records {
            if let Some(addresses) = record.local_address.zip(record.peer_address) {
                index.entry(addresses).or_default().push(record);
            }
        }
        Self(index)
    }

    /// Finds the record of the application socket in `event`. Ports are reused, so the closest lifetime decides.
    pub fn find_record(&self, event: &BreakEvent) -> Option<&'a StreamRecord> {
        let candidates = self.0.get(&event.peer_address.zip(event.local_address)?)?;
        let get_distance = |record: &StreamRecord| {
            get_elapsed(event.timestamp, record.opened_at).max(get_elapsed(record.closed_at, event.timestamp))
        };
        let distance = candidates.iter().map(|record| get_distance(record)).min()?;
        let mut closest = candidates.iter().filter(|record| get_distance(record) == distance);
        // Loopback addresses repeat across hosts, so a tie is possible.
        closest.next().copied().filter(|_| closest.next().is_none())
    }
}
