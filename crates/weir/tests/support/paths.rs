//! Decides from a client's log whether a relay's fault hit the path in use.
//!
//! A client may move to a shorter path at any time, also between `weir status` and the fault, and a move is no break.
//! The client must have one session and `log.level = "debug"`.

use std::time::{Duration, SystemTime};

use super::{Node, wait_for_value};

pub const CLIENT_DEBUG_LOG_OPTION: &str = "--set=client.log.level=debug";
/// A race is rare, so a second one suggests that the client disguises a failover as a planned move.
const MAX_ATTEMPT_COUNT: usize = 2;
/// Heartbeats confirm a silent relay's failure in this time.
const DETECTION_TIME: Duration = Duration::from_secs(3);
/// The loss of a path that a session has left is a break until the connector has acknowledged the move.
const MOVE_ACKNOWLEDGEMENT_TIME: Duration = Duration::from_millis(500);
/// A client moves to a path that has answered within 1 s and a reply timeout.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(2);

/// A `circuit_activated` line of a move.
#[derive(Debug, Clone)]
pub struct PathChange {
    time: SystemTime,
    relays: Vec<String>,
    reason: String,
}

impl PathChange {
    fn is_planned(&self) -> bool {
        self.reason == "Some(Planned)"
    }
}

pub fn parse_timestamp(line: &serde_json::Value) -> SystemTime {
    humantime::parse_rfc3339(line["timestamp"].as_str().unwrap()).unwrap()
}

impl Node {
    fn read_path_changes(&self) -> Vec<PathChange> {
        let parse_line = |line: serde_json::Value| PathChange {
            time: parse_timestamp(&line),
            relays: serde_json::from_str(line["relays"].as_str().unwrap()).unwrap(),
            reason: line["reason"].as_str().unwrap().into(),
        };
        // The reason is `None` for a session's first path, and after the loss of a path.
        self.read_events("circuit_activated").into_iter().map(parse_line).filter(|it| it.reason != "None").collect()
    }

    /// Waits until the client logs an interruption. The error is a move off `relay` that the fault has not caused: one
    /// before `failed_at`, or a planned one before the client noticed anything.
    #[track_caller]
    pub fn wait_for_interruption(&self, relay: &Node, failed_at: SystemTime) -> Result<(), PathChange> {
        let is_unrelated = |change: &PathChange| {
            change.time < failed_at || (change.is_planned() && change.time < failed_at + DETECTION_TIME)
        };
        wait_for_value(&format!("{} logs an interruption after the fault of {}", self.name, relay.name), || {
            let last_change = self.read_path_changes().into_iter().take_while(is_unrelated).last();
            if !self.read_events("stream_interrupted").is_empty() {
                return Some(Ok(()));
            }
            last_change.filter(|it| !it.relays.contains(&relay.name)).map(Err)
        })
    }

    /// Asserts that the client has logged no interruption. The error is a move that put `relay` on its path at about
    /// `failed_at`: before it, or a planned one before the first interruption.
    #[track_caller]
    pub fn assert_no_interruption(&self, relay: &Node, failed_at: SystemTime) -> Result<(), PathChange> {
        let interruptions = self.read_events("stream_interrupted");
        if interruptions.is_empty() {
            return Ok(());
        }
        let period_end = parse_timestamp(&interruptions[0]).min(failed_at + MAX_ANSWER_AGE);
        let is_unrelated = |it: &PathChange| it.time < period_end && (it.time < failed_at || it.is_planned());
        let changes: Vec<_> = self.read_path_changes().into_iter().take_while(is_unrelated).collect();
        let first_index = changes.iter().rposition(|it| it.time < failed_at - MOVE_ACKNOWLEDGEMENT_TIME).unwrap_or(0);
        let change = changes.into_iter().skip(first_index).find(|it| it.relays.contains(&relay.name));
        Err(change.unwrap_or_else(|| panic!("{} avoided {}, but logged {interruptions:?}", self.name, relay.name)))
    }
}

/// Runs `test`, and again only if it returns the logged move that voided its precondition. A failed assertion is final.
#[track_caller]
pub fn repeat_after_path_change(mut test: impl FnMut() -> Result<(), PathChange>) {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Err(change) = test() else { return };
        println!("The fault raced a move: {change:?}");
    }
    panic!("the fault raced a move in each of {MAX_ATTEMPT_COUNT} attempts");
}
