//! Numbers paced records, spreads them over the connections, and finds out from reports which have been lost.
//!
//! Each connection's kernel halves its window after a loss, whatever the cause. The sender stays within that window, and
//! when the windows are too small together, another connection is needed. Where the kernel does not report its window,
//! or reports only the path to a proxy, the sender follows it with Reno's rules, the most cautious in use.

use std::{collections::VecDeque, time::Duration};

use super::{ConnectionSet, connections::RENO_CONNECTION_COUNT};
use crate::{
    Instant,
    link::{
        Connection,
        rate::{INITIAL_WINDOW, LONG_RTT, PACKET_SIZE, SentRecord},
    },
    wire::Violation,
};

/// The end of the handshake may still be in flight.
const FIRST_WINDOW: f64 = INITIAL_WINDOW - 1.0;
/// After a loss, a kernel's window grows only while about this much of it is used.
const USED_FRACTION: f64 = 0.75;
/// A full record with its TLS overhead.
const SEGMENT_SIZE: f64 = 1448.0;
const MIN_WINDOW: f64 = 2.0;
/// A kernel that has been idle for an RTT and this long starts again from its initial window.
pub(super) const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Half of what the 16-bit counts of a report can tell apart.
const MAX_RECORD_COUNT: usize = 1 << 15;

/// A report lags behind TCP's acknowledgements, and a kernel's window grows only while it is full.
const OVERCOMMITMENT: f64 = 1.2;

/// The sending side of a TCP connection, as its kernel reports it.
#[derive(Debug, Clone, Copy)]
pub struct KernelState {
    /// The least of the congestion window, the peer's receive window, and what the kernel's pacing allows in `rtt`.
    pub window_bytes: u64,
    pub rtt: Duration,
    pub is_in_slow_start: bool,
    /// The running total of the segments that are considered lost. It wraps.
    pub lost_count: u32,
}

impl KernelState {
    /// Under random loss on a long path, CUBIC's window is about twice Reno's. It would end a paced slow start early.
    pub fn prefers_cubic(&self) -> bool {
        !self.is_in_slow_start && self.rtt.as_secs_f64() > LONG_RTT
    }
}

/// How far a connection follows the window that its kernel reports.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum WindowLimit {
    Overcommitted,
    Exact,
    /// No further than Reno's rules allow.
    Reno,
}

/// A late record. It is lost unless the kernel knows that it has only been held back.
#[derive(Debug, Clone, Copy)]
struct LateRecord {
    record: SentRecord,
    /// The packets that were in flight.
    packet_count: u32,
}

/// What a connection has lost since it was last checked.
#[derive(Debug, Clone, Copy)]
pub(super) struct Loss {
    /// If a recovery has started.
    pub first_record: Option<SentRecord>,
    /// If the kernel reports it.
    pub packet_count: Option<u32>,
}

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
    late_record: Option<LateRecord>,
    /// The kernel's last count.
    lost_count: u32,
    has_kernel_state: bool,
    last_reported: SentRecord,
    reported_offset: u64,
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
            late_record: None,
            lost_count: 0,
            has_kernel_state: false,
            last_reported: SentRecord::default(),
            reported_offset: 0,
        }
    }
}

fn count_packets(byte_count: u32) -> u32 {
    byte_count.div_ceil(PACKET_SIZE as u32)
}

impl Ledger {
    fn is_idle(&self, now: Instant, rtt: Duration) -> bool {
        now - self.last_sent_at > rtt + MIN_RETRANSMISSION_TIMEOUT
    }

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
        self.last_reported = newest.unwrap_or(self.last_reported);
        self.reported_offset = self.reported_offset.max(self.last_reported.end_offset);
        Ok(newest)
    }

    /// Only the first of a recovery counts.
    fn suspect_loss(&mut self, sent_at: Instant, late_record: LateRecord) {
        if sent_at >= self.recovery_end {
            self.late_record.get_or_insert(late_record);
        }
    }

    /// Without a `state`, a late record is a lost one.
    fn apply_kernel_state(&mut self, now: Instant, state: Option<KernelState>, limit: WindowLimit) -> Loss {
        let mut late_record = self.late_record.take();
        self.has_kernel_state = state.is_some();
        let packet_count = state.map(|state| {
            // The count falls if a segment was only reordered, and an idle connection's includes its keystrokes.
            let added_count = (state.lost_count.wrapping_sub(self.lost_count) as i32).max(0) as u32;
            self.lost_count = self.lost_count.wrapping_add(added_count);
            added_count.min(self.window.max(self.packet_count.into()) as u32)
        });
        if let Some(count) = packet_count {
            let record = self.records.front().copied().unwrap_or(self.last_reported);
            let oldest = LateRecord { record, packet_count: self.packet_count };
            late_record = late_record.or((record.sent_at >= self.recovery_end).then_some(oldest)).filter(|_| count > 0);
        }
        if let Some(late) = late_record {
            // The kernel's window is at most twice what has been in flight.
            self.window = (self.window / 2.0).min(late.packet_count.into()).max(MIN_WINDOW);
            (self.threshold, self.recovery_end) = (self.window, now);
        }
        if let Some(state) = state {
            // A slow start sends in bursts, so a record beyond the window would wait for up to an RTT.
            let gain = if state.is_in_slow_start || limit != WindowLimit::Overcommitted { 1.0 } else { OVERCOMMITMENT };
            let max_window = if limit == WindowLimit::Reno { self.window } else { f64::INFINITY };
            self.window = (gain * state.window_bytes as f64 / SEGMENT_SIZE).min(max_window).max(MIN_WINDOW);
        }
        Loss { first_record: late_record.map(|late| late.record), packet_count }
    }
}

#[derive(Debug, Default)]
pub(in crate::link) struct BulkSender {
    /// By connection index.
    ledgers: Vec<Ledger>,
    next_sequence: u32,
    /// The connections whose kernel state would change a decision.
    pub stale_connections: ConnectionSet,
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
        if ledger.is_idle(record.sent_at, rtt) {
            // The kernel may keep more, which shows only after this write.
            if ledger.window > INITIAL_WINDOW && has_runs {
                self.stale_connections.insert(connection);
            }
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
            (ledger.window, ledger.threshold, ledger.lost_count) = (FIRST_WINDOW, f64::INFINITY, 0);
        }
    }

    /// Whether the connection's kernel has restarted from its initial window.
    pub fn is_idle(&self, now: Instant, connection: Connection, rtt: Duration) -> bool {
        self.ledgers.get(connection.index()).is_none_or(|ledger| ledger.is_idle(now, rtt))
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

    /// Whether the window has been reduced by Reno's rule, which the kernel may not follow.
    pub fn is_reduction_assumed(&self, connection: Connection) -> bool {
        self.has_lost_record(connection) && !self.ledgers[connection.index()].has_kernel_state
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

    /// Returns the connections that lack a record from before `deadline`.
    pub fn find_blocked_connections(&self, deadline: Instant) -> ConnectionSet {
        let mut blocked = ConnectionSet::default();
        for (index, ledger) in self.ledgers.iter().enumerate() {
            if ledger.records.front().is_some_and(|record| record.sent_at < deadline) {
                blocked.insert(Connection::from_index(index));
            }
        }
        blocked
    }

    /// The connection's records have arrived up to this offset.
    pub fn get_reported_offset(&self, connection: Connection) -> u64 {
        self.ledgers[connection.index()].reported_offset
    }

    /// Asks for the kernel states of the connections that have records in flight.
    pub fn expire_kernel_states(&mut self) {
        let indexes = (0..self.ledgers.len()).filter(|&index| self.ledgers[index].packet_count > 0);
        indexes.for_each(|index| self.stale_connections.insert(Connection::from_index(index)));
    }

    /// Whether a kernel that has lost packets may have held back the connection's latest records.
    pub fn may_hold_records(&self, connection: Connection, sent_at: Instant, rtt: Duration) -> bool {
        let ledger = &self.ledgers[connection.index()];
        sent_at < ledger.recovery_end + rtt || (ledger.get_load() >= USED_FRACTION && ledger.threshold.is_finite())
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

    /// Suspects the loss of what was sent before `deadline` and has not arrived, once per recovery of each connection.
    /// A kernel in slow start holds records back, so a connection without an earlier loss gets `max_hold_time` more.
    pub fn find_late_records(&mut self, deadline: Instant, max_hold_time: Duration) {
        for index in 0..self.ledgers.len() {
            let ledger = &self.ledgers[index];
            let deadline = if ledger.threshold.is_infinite() { deadline - max_hold_time } else { deadline };
            if let Some(&record) = ledger.records.front().filter(|record| record.sent_at < deadline) {
                self.suspect_loss(Connection::from_index(index), record.sent_at, record, ledger.packet_count);
            }
        }
    }

    /// A packet that was sent at `sent_at`, while `packet_count` were in flight, is late. `record` stands for it.
    pub fn suspect_loss(&mut self, connection: Connection, sent_at: Instant, record: SentRecord, packet_count: u32) {
        let ledger = &mut self.ledgers[connection.index()];
        ledger.suspect_loss(sent_at, LateRecord { record, packet_count });
        if ledger.late_record.is_some() {
            self.stale_connections.insert(connection);
        }
    }

    pub(super) fn apply_kernel_state(
        &mut self,
        now: Instant,
        connection: Connection,
        state: Option<KernelState>,
        is_competing: bool,
    ) -> Loss {
        let limit = match connection {
            // A keystroke must find room in its kernel's window.
            Connection::Interactive => WindowLimit::Reno,
            _ if !is_competing => WindowLimit::Overcommitted,
            // At a long RTT, Reno's growth is no match for a competitor's CUBIC.
            Connection::Bulk(..RENO_CONNECTION_COUNT) if state.is_some_and(|it| it.prefers_cubic()) => {
                WindowLimit::Exact
            }
            // A competing link must not take BBR's share.
            Connection::Bulk(_) => WindowLimit::Reno,
        };
        self.ledgers[connection.index()].apply_kernel_state(now, state, limit)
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
        let mut count_losses = |deadline| {
            sender.find_late_records(get_time(deadline), Duration::ZERO);
            sender.apply_kernel_state(get_time(100), FIRST, None, false).first_record.iter().count()
        };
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
