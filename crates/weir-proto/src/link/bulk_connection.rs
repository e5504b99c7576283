//! The state of a link's second connection.

use std::time::Duration;

use crate::{
    Instant,
    wire::{CELL_SIZE, Purpose},
};

/// A client dials the second connection after this many bulk cells. One small reply is not worth a TLS handshake.
const DIAL_THRESHOLD_CELLS: u32 = ((32 << 10) / CELL_SIZE) as u32;
const REDIAL_INTERVAL: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// The connection has failed if the peer, although it answers pings, receives nothing on it for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum State {
    #[default]
    Absent,
    Dialing,
    /// `BulkMoved` has not been sent yet, so bulk cells still use the first connection.
    Attached,
    Moved,
}

#[derive(Debug, Default)]
pub(super) struct BulkConnection {
    state: State,
    /// From `Welcome`, on the dialer's side.
    pub purpose: Option<Purpose>,
    pub has_peer_moved: bool,
    pub is_keepalive_due: bool,
    cell_count: u32,
    redial_at: Instant,
    pub received_bytes: u64,
    sent_bytes: u64,
    last_sent_at: Instant,
    acknowledged_bytes: u64,
    /// Since when pongs have shown bytes outstanding and no progress.
    stalled_since: Option<Instant>,
}

impl BulkConnection {
    pub fn is_attached(&self) -> bool {
        matches!(self.state, State::Attached | State::Moved)
    }

    pub fn has_moved(&self) -> bool {
        self.state == State::Moved
    }

    /// The dialer moves after the listener, because the listener may yet refuse the connection.
    pub fn is_move_pending(&self) -> bool {
        self.state == State::Attached && (self.purpose.is_none() || self.has_peer_moved)
    }

    /// Whether a failure of the connection may have lost cells.
    pub fn is_in_use(&self) -> bool {
        self.has_peer_moved || self.has_moved() || self.is_move_pending()
    }

    pub fn count_cells(&mut self, cell_count: u32) {
        self.cell_count = self.cell_count.saturating_add(cell_count);
    }

    /// Returns what to dial, if it is time to.
    pub fn start_dial(&mut self, now: Instant) -> Option<Purpose> {
        let is_due = self.state == State::Absent && self.cell_count >= DIAL_THRESHOLD_CELLS && now >= self.redial_at;
        let purpose = self.purpose.filter(|_| is_due)?;
        self.state = State::Dialing;
        Some(purpose)
    }

    pub fn handle_dial_failure(&mut self, now: Instant) {
        (self.state, self.redial_at, self.cell_count) = (State::Absent, now + REDIAL_INTERVAL, 0);
    }

    pub fn attach(&mut self, now: Instant) {
        (self.state, self.last_sent_at) = (State::Attached, now);
    }

    pub fn finish_move(&mut self) {
        self.state = State::Moved;
    }

    pub fn record_sent(&mut self, now: Instant, byte_count: usize) {
        self.sent_bytes += byte_count as u64;
        self.last_sent_at = now;
    }

    pub fn has_unacknowledged_bytes(&self) -> bool {
        self.acknowledged_bytes < self.sent_bytes
    }

    pub fn schedule_keepalive(&mut self, now: Instant) {
        self.is_keepalive_due |= self.has_moved() && now - self.last_sent_at >= KEEPALIVE_INTERVAL;
    }

    /// Returns whether the connection has stalled.
    pub fn handle_pong(&mut self, now: Instant, acknowledged_bytes: u64) -> bool {
        let has_progressed = acknowledged_bytes > self.acknowledged_bytes;
        self.acknowledged_bytes = self.acknowledged_bytes.max(acknowledged_bytes);
        if has_progressed || !self.has_unacknowledged_bytes() {
            self.stalled_since = None;
            return false;
        }
        now - *self.stalled_since.get_or_insert(now) > STALL_TIMEOUT
    }

    /// After an outage, TCP's retransmission backoff gets the whole timeout again.
    pub fn restart_stall_timer(&mut self) {
        self.stalled_since = None;
    }
}
