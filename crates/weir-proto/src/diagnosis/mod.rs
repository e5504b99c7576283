//! Finds the part of a path that limits a transfer.
//!
//! Credit holds a transfer's backlog in front of its bottleneck, and nothing queues behind it. So a client asks each hop
//! several times where the session's data waits, and names the last link that has a standing backlog.
//! `journal/path-diagnosis.md` has the alternatives.

mod monitor;
mod verdict;

pub use monitor::{PathMeasurement, PathMonitor};
