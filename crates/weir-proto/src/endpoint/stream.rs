//! A stream's state, its application-facing operations and its timers.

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
/// An `Ack` costs a whole cell, so it waits for data to travel with.
const ACK_DELAY: Duration = Duration::from_millis(500);
/// The delay in mid-transfer, where the sender asks for the `Ack`s that it needs. It is below `CHECK_INTERVAL`, after
/// which the sender would probe.
const TRANSFER_ACK_DELAY: Duration = Duration::from_millis(1800);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PROBE_BACKOFF_EXPONENT: u8 = 4;
/// How long data that an application wrote before it reset its connection may take to reach the far application.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// A stream that stays within this rate and burst uses the interactive lane.
const INTERACTIVE_RATE: f64 = 16_384.0;
pub(super) const INTERACTIVE_BURST: usize = 8 << 10;
/// This much of a large first write shares a cell with the stream's `Ack`. On the bulk lane a reply's headers would wait
/// for the windows of the session's other streams, which is half a minute at 128 kbit/s.
const HEAD_SIZE: usize = 896;
/// Even one byte takes a cell, so a write costs at least this much of the stream's interactive allowance.
const MIN_WRITE_COST: usize = 128;
/// Writes up to this size do not draw on the session's allowance, so a burst of requests cannot demote keystrokes.
const KEYSTROKE_SIZE: usize = 256;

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

    pub(super) is_queued: [bool; 2],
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

    fn is_awaiting_peer(&self) -> bool {
        match self.phase {
            Phase::Unsent => false,
            Phase::Opening | Phase::Ended(_) => true,
            Phase::Open => !self.send.is_confirmed() || self.send.is_at_limit() || self.interruption.is_some(),
        }
    }

    fn next_deadline(&self) -> Instant {
        let deadline = self.deadline.map_or(Instant::NEVER, |(deadline, _)| deadline);
        deadline.min(self.ack_at).min(self.confirm_at).min(self.check_at)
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
            created_at: now,
            reservation,
            read_capacity: 0,
            window: MIN_WINDOW,
            estimator: WindowEstimator::default(),
            interactive_allowance: TokenBucket::new(INTERACTIVE_RATE, INTERACTIVE_BURST as f64),
            acknowledged: (0, 0),
            is_in_transfer: false,
            is_queued: [false; 2],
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

    fn get_attached_stream(&mut self, key: StreamKey) -> Option<&mut Stream> {
        self.streams.get_mut(key).map(Box::as_mut).filter(|stream| stream.is_live() && !stream.is_aborting)
    }

    /// Returns how many bytes the next [`Self::write_stream`] may take, and reserves memory for them. After 0, a
    /// `Ready` event tells when to ask again.
    pub fn reserve_send_capacity(&mut self, key: StreamKey) -> usize {
        let Some(stream) = self.get_attached_stream(key).filter(|stream| !stream.send.is_finished()) else { return 0 };
        let max_unsent = stream.get_max_unsent();
        let room = if stream.send.unsent() > max_unsent / 2 { 0 } else { max_unsent - stream.send.unsent() };
        // A peer that grants credit and acknowledges nothing must not take the whole budget.
        let max_retained =
            ((stream.reservation.budget().available() + stream.send.retained()) / 8).max(MIN_SEND_BUFFER);
        let mut capacity = stream.send.credit().min(room).min(max_retained.saturating_sub(stream.send.retained()));
        if !stream.try_reserve(stream.get_receive_commitment(), capacity) {
            capacity = capacity.min(MIN_SEND_BUFFER.saturating_sub(stream.send.retained()));
        }
        (stream.read_capacity, stream.is_read_blocked) = (capacity, capacity == 0);
        capacity
    }

    /// Takes bytes from the application, at most the reserved capacity. Empty `data` only returns the reservation.
    pub fn write_stream(&mut self, now: Instant, key: StreamKey, data: &[u8]) {
        if let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.is_live()) {
            stream.send.stage(data);
            self.commit_stream(now, key, data.len());
        }
    }

    /// Like [`Self::write_stream`], for `size` bytes that are already in the free space of [`Self::borrow_buffers`].
    pub fn commit_stream(&mut self, now: Instant, key: StreamKey, size: usize) {
        let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.is_live()) else { return };
        stream.read_capacity = 0;
        if size == 0 {
            return stream.release_surplus();
        }
        assert!(size <= stream.send.credit(), "wrote {size} bytes, which exceeds the reserved capacity");
        let cost = size.max(MIN_WRITE_COST);
        let session = stream.session.and_then(|session| self.sessions.get_mut(session));
        let mut session_allowance = session.map(|it| &mut it.interactive_allowance).filter(|_| cost > KEYSTROKE_SIZE);
        let is_sparse = !stream.send.has_bulk_backlog()
            && stream.interactive_allowance.refill(now) >= cost
            && session_allowance.as_mut().is_none_or(|allowance| allowance.refill(now) >= cost);
        // Optimistic data must not overtake its `Open`.
        let lane = if is_sparse || stream.phase != Phase::Open { Lane::Interactive } else { Lane::Bulk };
        let mut head_size = 0;
        if is_sparse {
            stream.interactive_allowance.spend(cost);
            session_allowance.into_iter().for_each(|allowance| allowance.spend(cost));
        } else {
            if let Some(allowance) = session_allowance.filter(|_| stream.send.end() == 0)
                && allowance.refill(now) >= HEAD_SIZE
            {
                allowance.spend(HEAD_SIZE);
                head_size = size.min(HEAD_SIZE);
                stream.send.commit(head_size, Lane::Interactive);
            }
            stream.interactive_allowance.refill(now);
            stream.interactive_allowance.clear();
        }
        stream.send.commit(size - head_size, lane);
        stream.release_surplus();
        self.schedule_stream(now, key);
    }

    /// Whether the stream has bulk data in flight, so that the driver can serve it after the interactive ones.
    pub fn is_sending_bulk(&self, key: StreamKey) -> bool {
        self.streams.get(key).is_some_and(|stream| stream.send.retained() > 4 * INTERACTIVE_BURST)
    }

    /// The application has closed its sending direction.
    pub fn finish_stream(&mut self, now: Instant, key: StreamKey) {
        if let Some(stream) = self.get_attached_stream(key) {
            stream.send.finish();
            stream.release_surplus();
            self.schedule_stream(now, key);
        }
    }

    /// Returns the bytes that are ready for the application, in two parts.
    pub fn peek_stream(&self, key: StreamKey) -> [&[u8]; 2] {
        self.streams.get(key).map_or([&[], &[]], |stream| stream.receive.peek())
    }

    /// Returns the bytes of [`Self::peek_stream`], and the send buffer's free space, which may be of any size.
    pub fn borrow_buffers(&mut self, key: StreamKey) -> ([&[u8]; 2], &mut [u8]) {
        self.streams.get_mut(key).map_or(Default::default(), |it| (it.receive.peek(), it.send.get_free_space()))
    }

    /// Whether the far end's FIN directly follows the bytes of [`Self::peek_stream`].
    pub fn has_stream_fin(&self, key: StreamKey) -> bool {
        self.streams.get(key).map(|stream| &stream.receive).is_some_and(|receive| {
            let ready_size: usize = receive.peek().iter().map(|part| part.len()).sum();
            receive.get_ack().0 > receive.delivered() + ready_size as u64
        })
    }

    /// The application's socket has taken bytes from [`Self::peek_stream`].
    pub fn consume_stream(&mut self, now: Instant, key: StreamKey, byte_count: usize) {
        if let Some(stream) = self.get_attached_stream(key) {
            stream.receive.consume(byte_count);
            stream.pending.ack |= stream.is_ack_urgent();
            self.schedule_stream(now, key);
        }
    }

    /// Returns `true` once, when the driver must shut down its sending direction of the application's socket.
    pub fn take_stream_fin(&mut self, key: StreamKey) -> bool {
        let Some(stream) = self.get_attached_stream(key) else { return false };
        let is_due = stream.receive.take_fin();
        if is_due {
            stream.confirm_interval = Duration::ZERO;
        }
        is_due
    }

    /// Reports how many of the bytes written to the application's socket, counting a FIN as one, its kernel has not
    /// acknowledged. The driver calls this after writing and on each `Check` event.
    pub fn confirm_delivery(&mut self, now: Instant, key: StreamKey, unconfirmed: u64) {
        let Some(stream) = self.get_attached_stream(key) else { return };
        stream.receive.confirm(unconfirmed);
        let is_closing = stream.receive.is_fin_delivered();
        if !stream.receive.is_confirmed() {
            let shortest = if is_closing { Duration::from_millis(5) } else { ACK_DELAY / 2 };
            stream.confirm_interval = (stream.confirm_interval * 2).clamp(shortest, ACK_DELAY);
            stream.confirm_at = stream.confirm_at.min(now + stream.confirm_interval);
        }
        if stream.receive.get_ack() != stream.acknowledged {
            stream.pending.ack |= is_closing && stream.receive.is_confirmed();
            let delay = if stream.is_in_transfer && !is_closing { TRANSFER_ACK_DELAY } else { ACK_DELAY };
            stream.ack_at = stream.ack_at.min(now + delay);
        }
        self.advance_stream(now, key);
    }

    /// The application's socket failed. What it wrote before is still delivered, as it would be over plain TCP, and
    /// then the far application gets a reset.
    pub fn abort_stream(&mut self, now: Instant, key: StreamKey) {
        let Some(stream) = self.get_attached_stream(key) else { return };
        stream.is_aborting = true;
        stream.receive.discard_buffer();
        let timeout = if stream.phase == Phase::Unsent { Duration::ZERO } else { FLUSH_TIMEOUT };
        stream.deadline = Some((now + timeout, Reason::ApplicationReset));
        self.advance_stream(now, key);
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

    /// Queues whatever the stream has to send, and arms its timer.
    pub(crate) fn schedule_stream(&mut self, now: Instant, key: StreamKey) {
        let stream = &mut self.streams[key];
        stream.check_at = stream.check_at.min(now + CHECK_INTERVAL);
        let deadline = stream.next_deadline();
        self.timers.schedule(key, &mut stream.queued_deadline, deadline);
        self.enqueue_stream(key);
    }

    pub(super) fn handle_stream_timeout(&mut self, now: Instant, key: StreamKey) {
        let stream = &mut self.streams[key];
        stream.queued_deadline = Instant::NEVER;
        if let Some((_, reason)) = stream.deadline.filter(|(deadline, _)| now >= *deadline) {
            return self.end_stream(now, key, Outcome::Reset(reason));
        }
        if now >= stream.ack_at {
            (stream.ack_at, stream.pending.ack) = (Instant::NEVER, true);
        }
        let mut needs_check = now >= stream.confirm_at;
        if needs_check {
            stream.confirm_at = Instant::NEVER;
        }
        if now >= stream.check_at {
            // A socket that is neither read nor written does not report its error by itself.
            let is_unwatched = stream.is_live() && (stream.is_read_blocked || stream.send.is_finished());
            needs_check |= is_unwatched;
            stream.check_at =
                if is_unwatched || stream.is_awaiting_peer() { now + CHECK_INTERVAL } else { Instant::NEVER };
            stream.run_check();
            if let Some(session) = stream.session.and_then(|session| self.sessions.get_mut(session))
                && stream.send.get_pending_lane() == Some(Lane::Bulk)
                && let Some(cell_count) = session.bulk_window.take_probe(now)
            {
                session.window_probe = Some((stream.id.index, cell_count));
            }
        }
        if needs_check {
            self.events.push_back(StreamEvent::Check(key));
        }
        let deadline = stream.next_deadline();
        self.timers.schedule(key, &mut stream.queued_deadline, deadline);
        self.enqueue_stream(key);
    }
}

impl Stream {
    /// Trims idle buffers, and probes with backoff while the far end owes an answer and nothing has changed.
    fn run_check(&mut self) {
        let progress = self.send.get_progress().wrapping_add(self.receive.delivered());
        let is_stalled = std::mem::replace(&mut self.checked_progress, progress) == progress;
        if is_stalled || self.check_at == Instant::NEVER {
            self.send.trim_buffer();
            self.receive.trim_buffer();
        }
        // Unsent data waits for a busy link and not for the far end, and a probe would only add to the load.
        if !is_stalled || !self.is_awaiting_peer() || (self.is_live() && self.send.has_sendable_data()) {
            self.stalled_check_count = 0;
            return;
        }
        let longest = 1 << MAX_PROBE_BACKOFF_EXPONENT;
        self.stalled_check_count =
            if self.stalled_check_count == 2 * longest { longest } else { self.stalled_check_count } + 1;
        if self.stalled_check_count.is_power_of_two() {
            self.pending.probe = self.is_live();
            self.pending.end = !self.is_live();
            self.pending.bulk_probe = self.phase == Phase::Open && self.send.has_unacknowledged_data();
        }
    }
}
