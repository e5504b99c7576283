//! Repeats a missing record on another connection, while a lossy link has capacity to spare.
//!
//! A connection with a few packets in flight often repairs a loss only by a timeout, and holds up every later record of
//! the link meanwhile. `journal/transfer-start.md` has the measurements.

use std::collections::VecDeque;

use super::{ConnectionSet, sender::BulkSender};
use crate::{
    Instant,
    budget::Reservation,
    link::{Connection, credit::CreditPool, rate::SentRecord},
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
    reservation: Option<Reservation>,
}

impl RepairQueue {
    pub fn retain_record(&mut self, sequence: u32, connection: Connection, record: SentRecord, runs: &[u8]) {
        if self.count_bytes() + runs.len() <= MAX_RETAINED_SIZE {
            let is_due = false;
            self.records.push_back(RetainedRecord { sequence, connection, record, runs: runs.into(), is_due });
        }
    }

    fn count_bytes(&self) -> usize {
        self.records.iter().map(|it| it.runs.len()).sum()
    }

    pub fn reserved_bytes(&self) -> usize {
        self.reservation.as_ref().map_or(0, Reservation::size)
    }

    /// Follows [`Self::retain_record`]. It drops that record if its memory would keep a new circuit out.
    pub fn reserve_memory(&mut self, pool: &CreditPool) {
        let size = self.count_bytes();
        if size > self.reserved_bytes() {
            let reservation = self.reservation.get_or_insert_with(|| pool.budget().create_reservation());
            if !reservation.try_resize(size, pool.get_admission_headroom() + pool.budget().limit() / 8) {
                self.records.pop_back();
            }
        }
    }

    fn release_memory(&mut self) {
        let size = self.count_bytes();
        self.reservation.iter_mut().for_each(|reservation| reservation.shrink_to(size));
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
        self.release_memory();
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
        let record = self.records.remove(index);
        self.release_memory();
        record.filter(|it| it.runs.len() <= max_size).map(|it| (it.sequence, it.runs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retained_records_stay_within_the_budget_and_return_it() {
        let pool = CreditPool::new(1 << 20);
        let mut queues: Vec<RepairQueue> = (0..100).map(|_| RepairQueue::default()).collect();
        for (sequence, index) in (0..5000).zip((0..queues.len()).cycle()) {
            queues[index].retain_record(sequence, Connection::Bulk(0), SentRecord::default(), &[0; 1000]);
            queues[index].reserve_memory(&pool);
        }
        let retained_size: usize = queues.iter().map(RepairQueue::count_bytes).sum();
        assert_eq!(pool.budget().reserved(), retained_size);
        assert!(retained_size > 1 << 19 && pool.budget().available() > pool.get_admission_headroom());
        let mut sender = BulkSender::default();
        sender.record_sent(Connection::Bulk(0), SentRecord::default(), Default::default(), true);
        queues.iter_mut().for_each(|queue| queue.apply_report(&sender, Instant::ZERO));
        assert_eq!(pool.budget().reserved(), 0);
    }
}
