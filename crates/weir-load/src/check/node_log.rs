//! The break events in the JSON logs of Weir's clients and connectors.

use std::net::SocketAddr;
use std::path::Path;

use jiff::Timestamp;
use serde::Deserialize;
use serde_json::Value;

use crate::Error;
use crate::history::read_json_lines;

/// The break events of one node, in the order in which it wrote them.
#[derive(Clone, Debug)]
pub struct NodeLog {
    pub name: String,
    pub events: Vec<BreakEvent>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct BreakEvent {
    pub event: BreakKind,
    pub timestamp: Timestamp,
    /// Weir's id, the same at both ends, and unrelated to the id in a history.
    pub stream_id: Value,
    pub confirmed_offset: u64,
    /// The node's end of the application socket.
    pub local_address: Option<SocketAddr>,
    pub peer_address: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub enum BreakKind {
    #[serde(rename = "stream_interrupted")]
    Interrupted,
    #[serde(rename = "stream_resumed")]
    Resumed,
    #[serde(rename = "stream_reset")]
    Reset,
}

impl NodeLog {
    /// Skips all other lines, but fails on a break event that lacks a field.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let is_break_event = |line: &str| {
            serde_json::from_str::<Value>(line).is_ok_and(|value| BreakKind::deserialize(&value["event"]).is_ok())
        };
        Ok(Self { name: path.display().to_string(), events: read_json_lines(path, is_break_event)? })
    }
}
