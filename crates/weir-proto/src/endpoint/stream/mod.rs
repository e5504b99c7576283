//! A stream's state, its memory and its life cycle.

mod application;
mod flush;
mod signals;
mod snapshot;
mod timers;

use std::time::Duration;

use weir_directory::{Destination, Name};

use self::flush::ReaderMonitor;
pub use self::flush::get_reader_timeout;
use super::{
    Engine, MemoryAccount, SessionKey, StreamEvent, StreamId, StreamKey,
    memory::{DORMANT_WINDOW, Holding, INITIAL_WINDOW, MIN_WINDOW},
    receive_half::ReceiveHalf,
    send_half::SendHalf,
    session::typing::TypingState,
};
use crate::{
    Instant, TokenBucket,
    window::WindowEstimator,
    wire::{Lane, Lease, Outcome, Reason, Teardown},
};

const MIN_SEND_BUFFER: usize = 4 << 10;
/// Read ahead of the link by this much, so that reads are large.
const MAX_UNSENT: usize = 256 << 10;
const STREAM_OVERHEAD: usize = 1 << 10;
const DORMANT_SEND_BUFFER: usize = 1 << 10;
/// What a stream always has reserved: the first while it is in use, and the second once it has returned its credit.
const ACTIVE_FLOOR: usize = STREAM_OVERHEAD + MIN_WINDOW + MIN_SEND_BUFFER;
const DORMANT_FLOOR: usize = STREAM_OVERHEAD + DORMANT_WINDOW + DORMANT_SEND_BUFFER;
/// Windows are sized for at least this RTT, which covers the batching in five processes on a fast path.
const MIN_RTT: Duration = Duration::from_millis(10);
/// A stream that stays within this rate and burst uses the interactive lane.
const INTERACTIVE_RATE: f64 = 16_384.0;
const INTERACTIVE_BURST: usize = 8 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Client only: no `Open` has left.
    Unsent,
    /// The service has not accepted yet.
    Opening,
    Open,
    /// Closed locally. The state stays until the channel has taken the `End`.
    Ended(Outcome),
}

/// Messages that the stream owes the far end.
#[derive(Debug, Default)]
pub(crate) struct Pending {
    pub open: bool,
    pub ack: bool,
    /// An `Ack` that the far application waits for, and whose loss nothing else would reveal.
    pub urgent_ack: bool,
    /// The `keep` of a `Reclaim`.
    pub reclaim: Option<usize>,
    /// The `total` of a `Returned`.
    pub returned: Option<u64>,
    pub flush: bool,
    pub lease: bool,
    pub end: bool,
}

#[derive(Debug)]
pub(crate) struct Stream {
    pub session: Option<SessionKey>,
    pub id: StreamId,
    pub service: Name,
    /// What `service` was resolved from. A connector keeps it if a directory can give it to another service.
    pub destination: Option<Box<Destination>>,
    /// Connector only: `destination` has moved, so further data of the application resets the stream.
    pub is_outdated: bool,
    /// The client can try a replica, so a connector refuses the stream if its probes find the service down.
    pub has_replica: bool,
    /// Client only: when the connector's refusal should arrive, if the service has not accepted by then.
    pub refusal_deadline: Instant,
    /// Client only: the `Open` waits until the connector has answered.
    pub is_open_held: bool,
    pub phase: Phase,
    pub send: SendHalf,
    pub receive: ReceiveHalf,
    pub pending: Pending,
    /// Replaces the session's. A client has it from its directory until the connector's arrives.
    pub lease: Option<Lease>,
    /// Why the stream is interrupted.
    pub interruption: Option<Box<Teardown>>,
    /// Connector only: when the stream is refused unless it has opened.
    pub deadline: Option<(Instant, Reason)>,
    /// The application's socket has failed, and the stream is reset once the far application has its data.
    is_flushing: bool,
    /// Also, that socket has been read to its end.
    pub(super) is_aborting: bool,
    reader: ReaderMonitor,
    pub(super) created_at: Instant,

    pub(super) memory: Holding,
    /// What the driver may be reading from the socket, possibly on another thread. It stays reserved until written.
    read_capacity: usize,
    window: usize,
    estimator: WindowEstimator,
    /// The latest data came on a paced lane and has crossed a saturated CPU.
    is_path_saturated: bool,
    /// Interactive output waits for the rest of a turn of bulk data.
    held_until: Option<Instant>,
    pub(super) interactive_allowance: TokenBucket,
    pub(super) typing: TypingState,
    /// The `confirmed` of the last `Ack`.
    acknowledged: u64,
    /// The end of the latest data that arrived on the interactive lane.
    interactive_received_end: u64,

    pub(super) is_queued: [bool; Lane::ALL.len()],
    pub(super) is_ready_queued: bool,
    /// The driver found no room to send and waits for a `Ready` event.
    is_read_blocked: bool,

    pub(super) queued_deadline: Instant,
    ack_at: Instant,
    /// `ack_at` has passed, and the `Ack` waits for the driver's next confirmation.
    is_ack_due: bool,
    /// When the application's socket last took data.
    delivered_at: Instant,
    /// Between checks of a socket that has not confirmed everything.
    confirm_interval: Duration,
    check_at: Instant,
    /// The offsets that were sent and delivered at the last check.
    checked_offsets: (u64, u64),
}

impl Stream {
    pub fn is_live(&self) -> bool {
        !matches!(self.phase, Phase::Ended(_))
    }

    /// Whether the far application only receives: it has finished sending, or has sent nothing since the service spoke.
    pub fn is_peer_passive(&self) -> bool {
        self.receive.has_final_offset()
            || (self.send.end() > 0 && self.receive.delivered() == 0 && self.receive.buffered() == 0)
    }

    /// Forgets an attempt that no service has seen.
    pub(super) fn restart(&mut self) {
        (self.phase, self.pending) = (Phase::Unsent, Pending { flush: self.is_flushing, ..Pending::default() });
        self.send.restart();
    }

    /// Whether the far end waits for the confirmation of its last byte.
    fn is_closing(&self) -> bool {
        self.receive.is_fin_delivered() || self.reader.is_peer_flushing()
    }

    /// Whether the far application has all that preceded the local reset, or has reset its own connection too.
    fn is_flushed(&self) -> bool {
        (self.is_aborting && self.send.is_confirmed()) || (self.is_flushing && self.reader.is_peer_flushing())
    }

    /// Returns the window and the send buffer that the stream's floor covers.
    fn get_floors(&self) -> (usize, usize) {
        if self.memory.floor() == DORMANT_FLOOR {
            (DORMANT_WINDOW, DORMANT_SEND_BUFFER)
        } else {
            (MIN_WINDOW, MIN_SEND_BUFFER)
        }
    }

    /// Returns the bytes above the floors for a receive commitment of `window` and `send_size` more bytes to send.
    /// They cover the capacity of both buffers.
    fn get_needed_bytes(&self, window: usize, send_size: usize) -> usize {
        let send_bytes = self.send.retained() + send_size.max(self.read_capacity);
        let (window_floor, send_floor) = self.get_floors();
        window.max(self.receive.count_committed()).max(self.receive.capacity()).saturating_sub(window_floor)
            + send_bytes.max(self.send.capacity()).saturating_sub(send_floor)
    }

    /// A send buffer keeps its capacity for the next read only while no other stream needs the memory.
    pub(super) fn release_surplus(&mut self) {
        if self.send.capacity() > MIN_SEND_BUFFER && self.send.is_confirmed() && !self.memory.has_spare_memory() {
            self.send.trim_buffer();
        }
        if self.window.max(self.receive.count_committed()).max(self.receive.capacity()) <= DORMANT_WINDOW
            && self.send.capacity().max(self.send.retained() + self.read_capacity) <= DORMANT_SEND_BUFFER
        {
            self.memory.request_floor(DORMANT_FLOOR);
        }
        self.memory.shrink_to(self.get_needed_bytes(0, 0));
    }

    /// Raises the receive limit as far as the drain rate justifies and the budget allows. Returns the total granted.
    fn grant_credit(&mut self, now: Instant, rtt: Duration) -> u64 {
        self.memory.request_floor(ACTIVE_FLOOR);
        let delivered = self.receive.delivered();
        let initial_window = self.memory.get_initial_window();
        let (mut estimate, min_window) = if self.is_path_saturated && delivered >= MIN_WINDOW as u64 {
            let min_window = self.memory.get_saturated_window().max(initial_window);
            (self.estimator.update_saturated(now, delivered, rtt) as usize, min_window)
        } else {
            (self.estimator.update(now, delivered, rtt.max(MIN_RTT)) as usize, initial_window)
        };
        if estimate > min_window {
            estimate = estimate.min(self.memory.request_transfer_window(rtt));
        }
        self.window = estimate.max(min_window).min(self.memory.get_max_window(delivered));
        if self.receive.capacity() > 2 * self.window.max(self.receive.count_committed()) {
            self.receive.trim_buffer();
        }
        if self.receive.has_final_offset() || !self.memory.try_resize(self.get_needed_bytes(self.window, 0)) {
            self.window = self.get_floors().0;
        }
        self.memory.set_window(self.window.max(self.receive.count_committed()));
        self.receive.raise_limit(delivered + self.window as u64)
    }

    /// Whether enough of the window has drained to be worth an `Ack`.
    fn needs_credit(&self) -> bool {
        // A window is this small only for lack of memory, where the cost of each `Ack` matters more than a full pipe.
        let threshold = if self.window <= if self.is_path_saturated { INITIAL_WINDOW } else { 4 * MIN_WINDOW } {
            self.window / 2
        } else {
            (self.window / 4).min(1 << 20)
        };
        self.window.saturating_sub(self.receive.count_committed()) >= threshold && !self.receive.has_final_offset()
    }

    fn get_max_unsent(&self) -> usize {
        (self.memory.get_max_size() / 32).clamp(MIN_SEND_BUFFER, MAX_UNSENT)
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
    pub(crate) fn create_stream(
        &mut self,
        now: Instant,
        service: Name,
        phase: Phase,
        account: &MemoryAccount,
    ) -> Option<StreamKey> {
        let memory = account.create_stream_holding(ACTIVE_FLOOR)?;
        let mut stream = Stream {
            session: None,
            id: StreamId::default(),
            service,
            destination: None,
            is_outdated: false,
            has_replica: false,
            refusal_deadline: Instant::NEVER,
            is_open_held: false,
            phase,
            send: SendHalf::default(),
            receive: ReceiveHalf::default(),
            pending: Pending::default(),
            lease: None,
            interruption: None,
            deadline: None,
            is_aborting: false,
            is_flushing: false,
            reader: ReaderMonitor::default(),
            created_at: now,
            memory,
            read_capacity: 0,
            window: MIN_WINDOW,
            estimator: WindowEstimator::default(),
            is_path_saturated: false,
            held_until: None,
            interactive_allowance: TokenBucket::new(INTERACTIVE_RATE, INTERACTIVE_BURST as f64),
            typing: TypingState::default(),
            acknowledged: 0,
            interactive_received_end: 0,
            is_queued: Default::default(),
            is_ready_queued: false,
            is_read_blocked: false,
            queued_deadline: Instant::NEVER,
            ack_at: Instant::NEVER,
            is_ack_due: false,
            delivered_at: now,
            confirm_interval: Duration::ZERO,
            check_at: Instant::NEVER,
            checked_offsets: (0, 0),
        };
        stream.send.apply_grant(MIN_WINDOW as u64);
        stream.receive.raise_limit(MIN_WINDOW as u64);
        Some(self.streams.insert(Box::new(stream)))
    }

    /// Ends the stream if nothing is left to do, and otherwise schedules what is.
    pub(super) fn advance_stream(&mut self, now: Instant, key: StreamKey) {
        let stream = &self.streams[key];
        if stream.is_live() && stream.is_complete() {
            self.end_stream(now, key, Outcome::Complete);
        } else if stream.is_live() && stream.is_flushed() {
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
        if let Some(session) = stream.session.and_then(|session| self.sessions.get_mut(session)) {
            session.ended_lease = session.ended_lease.max(stream.lease.unwrap_or(session.lease));
        }
        stream.phase = Phase::Ended(outcome);
        stream.pending = Pending { end: true, ..Pending::default() };
        (stream.deadline, stream.ack_at, stream.reader) = (None, Instant::NEVER, ReaderMonitor::default());
        stream.send.discard_buffer();
        stream.receive.discard_buffer();
        stream.memory.shrink_to(0);
        stream.memory.set_window(0);
        stream.memory.finish_transfer();
        self.schedule_stream(now, key);
    }

    /// Forgets the stream without telling the far end.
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
