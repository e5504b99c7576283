//! A stream's state, its memory and its life cycle.

mod application;
mod timers;

use std::time::Duration;

use weir_directory::Name;

use super::{Engine, SessionKey, StreamEvent, StreamId, StreamKey, receive_half::ReceiveHalf, send_half::SendHalf};
use crate::{
    Instant, TokenBucket,
    budget::Reservation,
    window::WindowEstimator,
    wire::{Lane, Outcome, Reason, Teardown},
};

/// What a client may send before the connector has answered, and the receive window that every stream keeps.
pub(crate) const MIN_WINDOW: usize = 8 << 10;
/// Covers a 100 KB reply while a quarter of the window is unreported.
const INITIAL_WINDOW: usize = 160 << 10;
/// For transfers once half of the budget is spent. At `MIN_WINDOW` every third cell needs an `Ack`.
const REDUCED_WINDOW: usize = 32 << 10;
const MAX_WINDOW: usize = 32 << 20;
const MIN_SEND_BUFFER: usize = 4 << 10;
/// Read ahead of the link by this much, so that reads are large.
const MAX_UNSENT: usize = 256 << 10;
const SLOW_STREAM_UNSENT: usize = 16 << 10;
const STREAM_OVERHEAD: usize = 1 << 10;
/// Windows are sized for at least this RTT, which covers the batching in five processes on a fast path.
const MIN_RTT: Duration = Duration::from_millis(10);
/// A stream that stays within this rate and burst uses the interactive lane.
const INTERACTIVE_RATE: f64 = 16_384.0;
pub(super) const INTERACTIVE_BURST: usize = 8 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Client only: no `Open` has left.
    Unsent,
    /// The service has not accepted yet.
    Opening,
    Open,
    /// Closed locally. The state stays until the far end acknowledges the `End`.
    Ended(Outcome),
}

/// Messages that the stream owes the far end.
#[derive(Debug, Default)]
pub(crate) struct Pending {
    pub open: bool,
    pub ack: bool,
    pub probe: bool,
    /// A cell dropped from the end of the bulk lane is noticed only when another follows it.
    pub bulk_probe: bool,
    pub end: bool,
}

#[derive(Debug)]
pub(crate) struct Stream {
    pub session: Option<SessionKey>,
    pub id: StreamId,
    pub service: Name,
    pub phase: Phase,
    pub send: SendHalf,
    pub receive: ReceiveHalf,
    pub pending: Pending,
    /// Why the stream is interrupted.
    pub interruption: Option<Box<Teardown>>,
    /// When the stream is reset unless it has opened, or has flushed its data after a local reset.
    pub deadline: Option<(Instant, Reason)>,
    pub(super) is_aborting: bool,
    /// The far end's progress when the flush's deadline was set.
    flushed_progress: u64,
    pub(super) created_at: Instant,

    reservation: Reservation,
    /// What the driver may be reading from the socket, possibly on another thread. It stays reserved until written.
    read_capacity: usize,
    window: usize,
    estimator: WindowEstimator,
    interactive_allowance: TokenBucket,
    /// The values in the last `Ack`.
    pub(super) acknowledged: (u64, u64),
    /// The last `Data` filled its cell, so more is likely to follow.
    pub(super) is_in_transfer: bool,

    pub(super) is_queued: [bool; Lane::ALL.len()],
    pub(super) is_ready_queued: bool,
    /// The driver found no room to send and waits for a `Ready` event.
    is_read_blocked: bool,

    pub(super) queued_deadline: Instant,
    pub(super) ack_at: Instant,
    confirm_at: Instant,
    confirm_interval: Duration,
    check_at: Instant,
    checked_progress: u64,
    stalled_check_count: u8,
}

impl Stream {
    pub fn is_live(&self) -> bool {
        !matches!(self.phase, Phase::Ended(_))
    }

    pub(super) fn is_flushing(&self) -> bool {
        matches!(self.deadline, Some((_, Reason::ApplicationReset)))
    }

    /// The credit that is outstanding or whose data is still buffered.
    fn get_receive_commitment(&self) -> usize {
        ((self.receive.limit() - self.receive.delivered()) as usize).max(MIN_WINDOW)
    }

    fn get_needed_bytes(&self, receive_bytes: usize, extra_send_bytes: usize) -> usize {
        let send_bytes = self.send.retained() + extra_send_bytes.max(self.read_capacity);
        STREAM_OVERHEAD + receive_bytes + send_bytes.max(MIN_SEND_BUFFER)
    }

    pub(super) fn release_surplus(&mut self) {
        self.reservation.shrink_to(self.get_needed_bytes(self.get_receive_commitment(), 0));
    }

    /// Growth leaves a sixteenth of the budget for the floors of new streams.
    fn try_reserve(&mut self, receive_bytes: usize, extra_send_bytes: usize) -> bool {
        let headroom = self.reservation.budget().limit() / 16;
        self.reservation.try_resize(self.get_needed_bytes(receive_bytes, extra_send_bytes), headroom)
    }

    /// Raises the receive limit as far as the drain rate justifies and the budget allows, and returns it.
    pub(super) fn grant_credit(&mut self, now: Instant, rtt: Duration) -> u64 {
        let budget = self.reservation.budget();
        let idle_window = match budget.available() {
            available if available > budget.limit() / 2 => INITIAL_WINDOW,
            available if available > budget.limit() / 4 && self.is_in_transfer => REDUCED_WINDOW,
            _ => MIN_WINDOW,
        };
        let affordable = (budget.available() + self.get_receive_commitment()) / 8;
        let estimate = self.estimator.update(now, self.receive.delivered(), rtt.max(MIN_RTT)) as usize;
        self.window = estimate.max(idle_window).min(affordable).clamp(MIN_WINDOW, MAX_WINDOW);
        if !self.try_reserve(self.window.max(self.get_receive_commitment()), 0) {
            self.window = MIN_WINDOW;
        }
        self.receive.raise_limit(self.receive.delivered() + self.window as u64);
        self.receive.limit()
    }

    /// Whether the sender needs an `Ack` soon, for credit or to release its buffer.
    pub(super) fn is_ack_urgent(&self) -> bool {
        // A window is this small only for lack of memory, where the cost of each `Ack` matters more than a full pipe.
        let threshold =
            if self.window <= REDUCED_WINDOW { self.window / 2 } else { (self.window / 4).min(1 << 20) } as u64;
        let new_credit = (self.receive.delivered() + self.window as u64).saturating_sub(self.receive.limit());
        (new_credit >= threshold && !self.receive.has_final_offset())
            || self.receive.get_ack().0.saturating_sub(self.acknowledged.0) >= 2 * threshold
    }

    fn get_max_unsent(&self) -> usize {
        let budget = self.reservation.budget();
        let affordable = (budget.available() / 64).clamp(MIN_SEND_BUFFER, MAX_UNSENT);
        if budget.available() > budget.limit() / 2 {
            return affordable;
        }
        // A stream that waits for its circuit has little in flight, and must leave the rest for new streams' floors.
        affordable.min((self.send.retained() - self.send.unsent()).max(SLOW_STREAM_UNSENT))
    }

    /// Returns `true` once, when a driver that found no room to send should try again.
    pub(super) fn take_read_wakeup(&mut self) -> bool {
        let is_due = self.is_read_blocked && self.send.credit() > 0 && self.send.unsent() <= self.get_max_unsent() / 4;
        self.is_read_blocked &= !is_due;
        is_due
    }

    pub(super) fn is_complete(&self) -> bool {
        self.send.is_finished()
            && self.send.is_confirmed()
            && self.receive.is_fin_delivered()
            && self.receive.is_confirmed()
    }
}

impl Engine {
    /// Reserves the stream's floors, or returns `None` if the budget is spent.
    pub(crate) fn create_stream(&mut self, now: Instant, service: Name, phase: Phase) -> Option<StreamKey> {
        let mut reservation = self.budget.create_reservation();
        if !reservation.try_resize(STREAM_OVERHEAD + MIN_WINDOW + MIN_SEND_BUFFER, 0) {
            return None;
        }
        let mut stream = Stream {
            session: None,
            id: StreamId::default(),
            service,
            phase,
            send: SendHalf::default(),
            receive: ReceiveHalf::default(),
            pending: Pending::default(),
            interruption: None,
            deadline: None,
            is_aborting: false,
            flushed_progress: 0,
            created_at: now,
            reservation,
            read_capacity: 0,
            window: MIN_WINDOW,
            estimator: WindowEstimator::default(),
            interactive_allowance: TokenBucket::new(INTERACTIVE_RATE, INTERACTIVE_BURST as f64),
            acknowledged: (0, 0),
            is_in_transfer: false,
            is_queued: [false; _],
            is_ready_queued: false,
            is_read_blocked: false,
            queued_deadline: Instant::NEVER,
            ack_at: Instant::NEVER,
            confirm_at: Instant::NEVER,
            confirm_interval: Duration::ZERO,
            check_at: Instant::NEVER,
            checked_progress: 0,
            stalled_check_count: 0,
        };
        stream.send.raise_limit(MIN_WINDOW as u64);
        stream.receive.raise_limit(MIN_WINDOW as u64);
        Some(self.streams.insert(Box::new(stream)))
    }

    /// Ends the stream if nothing is left to do, and otherwise schedules what is.
    pub(super) fn advance_stream(&mut self, now: Instant, key: StreamKey) {
        let stream = &self.streams[key];
        if stream.is_live() && stream.is_complete() {
            self.end_stream(now, key, Outcome::Complete);
        } else if stream.is_live() && stream.is_aborting && stream.send.is_confirmed() {
            self.end_stream(now, key, Outcome::Reset(Reason::ApplicationReset));
        } else {
            self.schedule_stream(now, key);
        }
    }

    /// Closes the stream locally and tells the far end.
    pub fn end_stream(&mut self, now: Instant, key: StreamKey, outcome: Outcome) {
        let Some(stream) = self.streams.get(key).filter(|stream| stream.is_live()) else { return };
        if stream.phase == Phase::Unsent {
            return self.remove_stream(now, key, outcome);
        }
        self.report_closed(now, key, outcome);
        let stream = &mut self.streams[key];
        stream.phase = Phase::Ended(outcome);
        stream.pending = Pending { end: true, ..Pending::default() };
        (stream.deadline, stream.ack_at, stream.confirm_at) = (None, Instant::NEVER, Instant::NEVER);
        stream.send.discard_buffer();
        stream.receive.discard_buffer();
        stream.reservation.shrink_to(STREAM_OVERHEAD);
        self.schedule_stream(now, key);
    }

    /// Forgets the stream without telling the far end. This is the only place where a stream's state is dropped.
    pub(crate) fn remove_stream(&mut self, now: Instant, key: StreamKey, outcome: Outcome) {
        if self.streams.get(key).is_some_and(|stream| stream.is_live()) {
            self.report_closed(now, key, outcome);
        }
        self.detach_stream(key);
        self.streams.remove(key);
    }

    pub(super) fn signal_ready(&mut self, key: StreamKey) {
        if !std::mem::replace(&mut self.streams[key].is_ready_queued, true) {
            self.events.push_back(StreamEvent::Ready(key));
        }
    }
}
