//! Repeats a missing record on another connection, while a lossy link has capacity to spare.
//!
//! A connection with a few packets in flight often repairs a loss only by a timeout, and holds up every later record of
//! the link meanwhile. `journal/transfer-start.md` has the measurements.

use std::collections::VecDeque;

use super::{ConnectionSet, sender::BulkSender};
use crate::{
    Instant,
    link::{Connection, rate::SentRecord},
};

/// Two RTTs of video on an ordinary path. Records beyond it rely on TCP alone.
pub(super) const MAX_RETAINED_SIZE: usize = 48 << 10;

#[derive(Debug)]
struct RetainedRecord {
    sequence: u32,
    connection: Connection,
    record: SentRecord,
    runs: Box<[u8]>,
    is_due: bool,
}

#[derive(Debug, Default)]
pub(super) struct RepairQueue {
    records: VecDeque<RetainedRecord>,
    /// The connections that have a missing record.
    blocked: ConnectionSet,
}

impl RepairQueue {
    pub fn retain_record(&mut self, sequence: u32, connection: Connection, record: SentRecord, runs: &[u8]) {
        if self.records.iter().map(|it| it.runs.len()).sum::<usize>() + runs.len() <= MAX_RETAINED_SIZE {
            let is_due = false;
            self.records.push_back(RetainedRecord { sequence, connection, record, runs: runs.into(), is_due });
        }
    }

    /// A connection is blocked if it still lacks a record from before `deadline`. Its later records wait behind that.
    pub fn apply_report(&mut self, sender: &BulkSender, deadline: Instant) {
        if self.records.is_empty() {
            return *self = Self::default();
        }
        self.blocked = sender.find_blocked_connections(deadline);
        self.records.retain_mut(|it| {
            it.is_due = self.blocked.contains(it.connection);
            it.record.end_offset > sender.get_reported_offset(it.connection)
        });
    }

    /// Returns the least loaded of the `open` connections that is not blocked, if a record is due.
    pub fn select_connection(&self, sender: &BulkSender, open: ConnectionSet) -> Option<Connection> {
        self.records.iter().find(|it| it.is_due)?;
        let candidates = open.iter().filter(|&it| !self.blocked.contains(it) && sender.get_load(it).is_finite());
        candidates.min_by(|&first, &second| sender.get_load(first).total_cmp(&sender.get_load(second)))
    }

    /// Returns the sequence and the runs of the oldest record that is due, if those have at most `max_size` bytes.
    pub fn take_record(&mut self, max_size: usize) -> Option<(u32, Box<[u8]>)> {
        let index = self.records.iter().position(|it| it.is_due)?;
        self.records.remove(index).filter(|it| it.runs.len() <= max_size).map(|it| (it.sequence, it.runs))
    }
}
