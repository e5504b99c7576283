//! Numbers paced records, spreads them over the connections, and finds out from reports which have been lost.
//!
//! Each connection's kernel halves its window after a loss, whatever the cause. The sender follows that window with
//! Reno's rules, the most cautious in use, and stays within it. A record that is late has therefore been lost and not
//! held back, and when the windows are too small together, another connection is needed.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Instant,
    link::{
        Connection,
        rate::{INITIAL_WINDOW, PACKET_SIZE, SentRecord},
    },
    wire::Violation,
};

/// The end of the handshake may still be in flight.
const FIRST_WINDOW: f64 = INITIAL_WINDOW - 1.0;
/// After a loss, a kernel's window grows only while about this much of it is used.
const USED_FRACTION: f64 = 0.75;
const MIN_WINDOW: f64 = 2.0;
/// A kernel that has been idle for an RTT and this long starts again from its initial window.
pub(super) const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Half of what the 16-bit counts of a report can tell apart.
const MAX_RECORD_COUNT: usize = 1 << 15;

/// One connection's unreported records, and its kernel's window in packets.
#[derive(Debug)]
struct Ledger {
    records: VecDeque<SentRecord>,
    reported_count: u16,
    packet_count: u32,
    window: f64,
    threshold: f64,
    /// Records sent before this time cause no further reduction.
    recovery_end: Instant,
    last_sent_at: Instant,
}

impl Default for Ledger {
    fn default() -> Self {
        Self {
            records: VecDeque::new(),
            reported_count: 0,
            packet_count: 0,
            window: FIRST_WINDOW,
            threshold: f64::INFINITY,
            recovery_end: Instant::ZERO,
            last_sent_at: Instant::ZERO,
        }
    }
}

fn count_packets(byte_count: u32) -> u32 {
    byte_count.div_ceil(PACKET_SIZE as u32)
}

impl Ledger {
    /// The part of the window that is in use.
    fn get_load(&self) -> f64 {
        if self.records.len() >= MAX_RECORD_COUNT { f64::INFINITY } else { self.packet_count as f64 / self.window }
    }

    /// Returns the newest record that `count` adds. Reports can overtake each other, so `count` may be old.
    fn apply_count(&mut self, count: u16, byte_count: &mut u64) -> Result<Option<SentRecord>, Violation> {
        let added_count = usize::from(count.wrapping_sub(self.reported_count));
        if added_count > MAX_RECORD_COUNT {
            return Ok(None);
        } else if added_count > self.records.len() {
            return Err(Violation::UnexpectedFrame);
        }
        self.reported_count = count;
        let is_used = self.get_load() >= USED_FRACTION;
        let max_window = self.window.max(2.0 * f64::from(self.packet_count));
        let mut newest = None;
        for record in self.records.drain(..added_count) {
            let packet_count = count_packets(record.size);
            self.packet_count -= packet_count;
            if self.window < self.threshold {
                self.window = (self.window + packet_count as f64).min(max_window);
            } else if is_used && record.sent_at >= self.recovery_end {
                self.window += packet_count as f64 / self.window;
            }
            *byte_count += u64::from(record.size);
            // A keepalive has no offset, and the rate controller waits for that of the last record before it.
            newest = newest.into_iter().chain([record]).max_by_key(|record: &SentRecord| record.end_offset);
        }
        Ok(newest)
    }

    /// Returns whether the loss of a record sent at `sent_at` starts a new recovery.
    fn record_loss(&mut self, now: Instant, sent_at: Instant, packet_count: u32) -> bool {
        let is_new = sent_at >= self.recovery_end;
        if is_new {
            // The kernel's window is at most twice what has been in flight.
            self.window = (self.window / 2.0).min(packet_count as f64).max(MIN_WINDOW);
            (self.threshold, self.recovery_end) = (self.window, now);
        }
        is_new
    }
}

#[derive(Debug, Default)]
pub(in crate::link) struct BulkSender {
    /// By connection index.
    ledgers: Vec<Ledger>,
    next_sequence: u32,
}

impl BulkSender {
    pub fn next_sequence(&self) -> u32 {
        self.next_sequence
    }

    pub fn record_sent(&mut self, connection: Connection, record: SentRecord, rtt: Duration, has_runs: bool) {
        if self.ledgers.len() <= connection.index() {
            self.ledgers.resize_with(connection.index() + 1, Ledger::default);
        }
        let ledger = &mut self.ledgers[connection.index()];
        if record.sent_at - ledger.last_sent_at > rtt + MIN_RETRANSMISSION_TIMEOUT {
            ledger.window = ledger.window.min(INITIAL_WINDOW);
        }
        ledger.last_sent_at = record.sent_at;
        ledger.packet_count += count_packets(record.size);
        ledger.records.push_back(record);
        self.next_sequence = self.next_sequence.wrapping_add(has_runs.into());
    }

    /// A new connection has taken the index of one that has retired. The counts of records go on.
    pub fn reset_window(&mut self, connection: Connection) {
        if let Some(ledger) = self.ledgers.get_mut(connection.index()) {
            (ledger.window, ledger.threshold) = (FIRST_WINDOW, f64::INFINITY);
        }
    }

    pub fn has_used(&self, connection: Connection) -> bool {
        self.ledgers.get(connection.index()).is_some_and(|ledger| ledger.last_sent_at != Instant::ZERO)
    }

    /// The part of the connection's window that is in use.
    pub fn get_load(&self, connection: Connection) -> f64 {
        self.ledgers.get(connection.index()).map_or(0.0, Ledger::get_load)
    }

    /// The rest of the connection's window, in whole packets.
    pub fn count_free_bytes(&self, connection: Connection) -> usize {
        let ledger = self.ledgers.get(connection.index());
        ledger.map_or(FIRST_WINDOW, |it| it.window - f64::from(it.packet_count)).ceil() as usize * PACKET_SIZE
    }

    /// Whether a connection that has never lost a record uses most of its window.
    pub fn is_filling_first_window(&self) -> bool {
        self.ledgers.iter().any(|ledger| ledger.threshold.is_infinite() && ledger.get_load() >= USED_FRACTION)
    }

    pub fn get_window_bytes(&self, connection: Connection) -> f64 {
        self.ledgers.get(connection.index()).map_or(FIRST_WINDOW, |it| it.window) * PACKET_SIZE as f64
    }

    pub fn has_lost_record(&self, connection: Connection) -> bool {
        self.ledgers.get(connection.index()).is_some_and(|ledger| ledger.threshold.is_finite())
    }

    pub fn has_unreported_records(&self) -> bool {
        self.ledgers.iter().any(|ledger| !ledger.records.is_empty())
    }

    /// The oldest record on a bulk connection that no report has covered.
    pub fn get_oldest_record(&self) -> Option<SentRecord> {
        self.ledgers.iter().skip(1).filter_map(|ledger| ledger.records.front().copied()).min_by_key(|it| it.sent_at)
    }

    /// Returns the newest record that the report adds, with its connection.
    pub fn apply_counts(
        &mut self,
        record_counts: &[u16],
        byte_count: &mut u64,
    ) -> Result<Option<(Connection, SentRecord)>, Violation> {
        if record_counts.len() > self.ledgers.len() {
            return Err(Violation::UnexpectedFrame);
        }
        let mut newest: Option<(Connection, SentRecord)> = None;
        for (index, (ledger, &count)) in self.ledgers.iter_mut().zip(record_counts).enumerate() {
            let record = ledger.apply_count(count, byte_count)?.map(|record| (Connection::from_index(index), record));
            newest = newest.into_iter().chain(record).max_by_key(|(_, record)| record.end_offset);
        }
        Ok(newest)
    }

    /// Declares lost what was sent before `deadline` and has not arrived, once per recovery of each connection.
    /// A kernel in slow start holds records back, so a connection without an earlier loss gets `max_hold_time` more.
    pub fn detect_losses(
        &mut self,
        now: Instant,
        deadline: Instant,
        max_hold_time: Duration,
    ) -> impl Iterator<Item = SentRecord> {
        self.ledgers.iter_mut().filter_map(move |ledger| {
            let deadline = if ledger.threshold.is_infinite() { deadline - max_hold_time } else { deadline };
            let record = *ledger.records.front().filter(|record| record.sent_at < deadline)?;
            ledger.record_loss(now, record.sent_at, ledger.packet_count).then_some(record)
        })
    }

    /// Returns whether the loss of a record sent at `sent_at` starts a new recovery.
    pub fn record_loss(&mut self, now: Instant, connection: Connection, sent_at: Instant, in_flight: f64) -> bool {
        self.ledgers[connection.index()].record_loss(now, sent_at, count_packets(in_flight as u32))
    }

    pub fn release_memory(&mut self) {
        self.ledgers.iter_mut().filter(|it| it.records.is_empty()).for_each(|it| it.records = VecDeque::new());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Connection = Connection::Bulk(0);
    const SECOND: Connection = Connection::Bulk(1);
    const RTT: Duration = Duration::from_millis(100);

    fn get_time(milliseconds: u64) -> Instant {
        Instant::from_micros(milliseconds * 1000)
    }

    /// Sends one packet in each millisecond of `times`.
    fn send_packets(sender: &mut BulkSender, connection: Connection, times: std::ops::Range<u64>) {
        for time in times {
            let mut record = SentRecord::default();
            (record.sent_at, record.end_offset, record.size) = (get_time(time), time, PACKET_SIZE as u32);
            sender.record_sent(connection, record, RTT, true);
        }
    }

    fn count_window_packets(sender: &BulkSender) -> f64 {
        sender.get_window_bytes(FIRST) / PACKET_SIZE as f64
    }

    #[test]
    fn a_report_adds_each_record_once_and_none_that_was_not_sent() {
        let (mut sender, mut byte_count) = (BulkSender::default(), 0);
        send_packets(&mut sender, SECOND, 1..4);
        send_packets(&mut sender, FIRST, 4..7);
        let mut apply_counts = |counts: &[u16]| {
            let newest = sender.apply_counts(counts, &mut byte_count)?;
            Ok(newest.map(|(connection, record)| (connection, record.end_offset)))
        };
        assert_eq!(apply_counts(&[0, 2, 3]), Ok(Some((FIRST, 5))));
        assert_eq!([apply_counts(&[0, 2, 3]), apply_counts(&[0, 1])], [Ok(None), Ok(None)]);
        assert_eq!(apply_counts(&[0, 4, 3]), Err(Violation::UnexpectedFrame));
        assert_eq!(apply_counts(&[0, 2, 3, 0]), Err(Violation::UnexpectedFrame));
        assert_eq!(byte_count, 5 * PACKET_SIZE as u64);
        assert_eq!(sender.get_oldest_record().map(|record| record.end_offset), Some(6));
    }

    #[test]
    fn a_keepalive_does_not_hide_the_records_that_its_report_adds() {
        let mut sender = BulkSender::default();
        send_packets(&mut sender, FIRST, 1..4);
        sender.record_sent(FIRST, SentRecord::for_keepalive(get_time(5)), RTT, false);
        let newest = sender.apply_counts(&[0, 4], &mut 0).unwrap();
        assert_eq!(newest.map(|(_, record)| record.end_offset), Some(3));
    }

    #[test]
    fn counts_wrap_and_a_connection_is_full_before_they_become_ambiguous() {
        let (mut sender, limit) = (BulkSender::default(), MAX_RECORD_COUNT as u64);
        for round in 0..3 {
            send_packets(&mut sender, FIRST, round * limit..(round + 1) * limit);
            assert!(sender.get_load(FIRST).is_infinite());
            sender.apply_counts(&[0, ((round + 1) * limit) as u16], &mut 0).unwrap();
            assert!(!sender.has_unreported_records() && sender.get_load(FIRST) == 0.0);
        }
    }

    #[test]
    fn a_window_doubles_only_while_it_is_used_and_restarts_after_an_idle_period() {
        let mut sender = BulkSender::default();
        send_packets(&mut sender, FIRST, 1..10);
        assert_eq!(sender.count_free_bytes(FIRST), 0);
        sender.apply_counts(&[0, 9], &mut 0).unwrap();
        send_packets(&mut sender, FIRST, 100..105);
        sender.apply_counts(&[0, 14], &mut 0).unwrap();
        assert_eq!(count_window_packets(&sender), 18.0);
        send_packets(&mut sender, FIRST, 1000..1001);
        assert_eq!(count_window_packets(&sender), INITIAL_WINDOW);
    }

    #[test]
    fn a_loss_halves_the_window_once_per_recovery_and_it_then_grows_by_a_packet_per_round() {
        let mut sender = BulkSender::default();
        send_packets(&mut sender, FIRST, 1..10);
        let mut count_losses =
            |deadline| sender.detect_losses(get_time(100), get_time(deadline), Duration::ZERO).count();
        assert_eq!([1, 2, 9].map(&mut count_losses), [0, 1, 0]);
        sender.apply_counts(&[0, 9], &mut 0).unwrap();
        assert!(sender.has_lost_record(FIRST) && count_window_packets(&sender) == 4.5);
        send_packets(&mut sender, FIRST, 200..205);
        sender.apply_counts(&[0, 14], &mut 0).unwrap();
        assert!((5.4..5.6).contains(&count_window_packets(&sender)));
        sender.reset_window(FIRST);
        assert!(!sender.has_lost_record(FIRST) && count_window_packets(&sender) == FIRST_WINDOW);
    }
}
