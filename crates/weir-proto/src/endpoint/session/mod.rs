//! A session: the streams between one client and one connector process, and the subflows that carry them.
//!
//! Streams write signals to one [channel](channel) per lane, and never see a circuit. The client orders the subflows,
//! and both ends follow that order. Paced channels use the first subflow. The interactive channel uses the first, each
//! one after a suspect one, and those that the client names for copies.

mod breaks;
mod channel;
mod control;
mod datagram_limit;
mod lanes;
mod lifecycle;
mod path_load;
mod receive;
mod sample;
mod stall;
mod subflow;
mod suspicion;
mod throughput;
mod timers;
mod transmit;
pub(super) mod typing;
mod window;
mod write_pacer;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use weir_directory::Name;

pub(super) use self::channel::ChannelSender;
use self::{
    channel::ChannelReceiver,
    control::{CONTROL_RESERVE_SIZE, DeferredSignals},
    lanes::InteractiveBudget,
    lifecycle::SessionState,
    path_load::AckHold,
    stall::StallDetector,
    throughput::ThroughputMeter,
    window::Window,
};
pub(crate) use self::{
    receive::SignalHandler,
    subflow::{Subflow, SubflowState},
    suspicion::Silence,
};
use super::{CircuitKey, Engine, MemoryAccount, Phase, SessionKey, StreamEvent, StreamId, StreamKey, memory::Holding};
use crate::{
    Instant, TokenBucket,
    scheduler::Scheduler,
    wire::{Lane, Lease, Outcome, Reason, Routing},
};

/// What each channel may keep however full the budget is.
const MIN_LOG_SIZE: usize = 2 << 10;
/// The most unacknowledged interactive data that is copied or hedged on suspicion alone.
const MAX_COPY_SIZE: usize = 2 << 10;
/// Copies that meet no queue cover one RTT of this many bytes per second, since a loss leaves more unacknowledged on a
/// long path.
const COPY_RATE: f64 = 10_240.0;
/// A session is idle, and its buffers are trimmed, when it has sent nothing for this long.
const IDLE_DELAY: Duration = Duration::from_secs(2);
const INTERACTIVE: usize = Lane::Interactive as usize;
/// The preferred subflow, two alternatives, and those that are being replaced.
pub(crate) const MAX_SUBFLOW_COUNT: usize = 8;
/// Each `Break` costs two reports per stream. A real one takes a lost circuit, so it is much rarer than this.
const BREAKS_PER_SECOND: f64 = 2.0;
const BREAK_BURST: f64 = 4.0;

/// What the client's policy needs to know about a session.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SessionEvent {
    Sample(CircuitKey, Duration),
    /// A subflow has become suspect. `is_masked` if a copy has delivered the overdue data.
    Timeout {
        circuit: CircuitKey,
        is_masked: bool,
    },
    /// A paced channel makes no progress on this subflow, although the far end answers.
    Stalled {
        circuit: CircuitKey,
        lane: Lane,
        is_repeated: bool,
    },
    /// The outage has ended, or a suspect subflow has answered.
    Recovered,
    /// A deferred break has been reported, so its subflow may be removed.
    Reported,
}

#[derive(Debug, Default)]
struct Channel {
    sender: ChannelSender,
    receiver: ChannelReceiver,
    /// Streams that have data for a paced channel.
    scheduler: Scheduler<StreamKey>,
    window: Window,
    /// The subflow that carries a paced channel.
    carrier: Option<CircuitKey>,
    stall: StallDetector,
    /// An empty segment is due. A cell that was dropped from the end of a lane is noticed only when another follows it.
    needs_probe: bool,
    /// The log's offset when it was last empty.
    busy_offset: u64,
    /// The log has no memory to grow. An acknowledgement has been requested, and ends the wait.
    is_blocked: bool,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub id: [u8; 16],
    pub peer: Option<Name>,
    pub streams: BTreeMap<u64, StreamKey>,
    /// Stream indexes only rise, so a lower one without state belongs to a stream that has ended.
    pub next_stream_index: u64,
    /// In the order of `routing`, followed by those that it does not name.
    pub subflows: Vec<Subflow>,
    pub routing: Routing,
    pub state: SessionState,
    /// For a stream that has none of its own yet. The connector decides it.
    pub lease: Lease,
    /// The longest lease of a stream that has ended here. The far end holds the stream for that long without its `End`.
    pub ended_lease: Lease,
    pub account: MemoryAccount,
    interactive_allowance: InteractiveBudget,
    memory: Holding,
    channels: [Channel; Lane::ALL.len()],
    /// Streams that have interactive signals to write, in order of arrival, which keeps `Open`s in the order of their
    /// indexes.
    interactive_queue: VecDeque<StreamKey>,
    /// The end of the interactive channel's last signal that needs a reply.
    urgent_end: u64,
    /// The end of its last signal that an application waits for and that is itself a reply.
    answer_end: u64,
    /// The end of its last urgent signal from a stream.
    stream_end: u64,
    /// The end of its last signal of any kind from a stream.
    signal_end: u64,
    /// The end of its last `End`.
    last_end_offset: u64,
    deferred: DeferredSignals,
    is_routing_pending: bool,
    /// The end of the last `Routing` in the interactive channel.
    routing_end: u64,
    /// A segment has asked for a `Progress`, which the next stream to get data shares with its `Ack`.
    is_ack_requested: bool,
    is_peer_hedging: bool,
    /// The far end's hedge has delivered something before the preferred subflow did.
    has_hedge_won: bool,
    /// The number and the stream limit of the last break that this end has reported.
    last_break: (u32, u64),
    break_allowance: TokenBucket,
    /// The far end waits for an acknowledgement of paced data, and so notices if the next `Progress` is lost.
    pub(super) owes_ack: bool,
    /// Client only: when bulk data last arrived, until the download has gone quiet.
    bulk_received_at: Option<Instant>,
    /// Only a client measures it.
    pub throughput: ThroughputMeter,
    /// When paced data must be acknowledged, or a download checked.
    ack_at: Instant,
    ack_hold: AckHold,
    /// When the interactive channel is sent although none of it is urgent.
    flush_at: Instant,
    /// When a `Progress` that needs a reply last left on the preferred subflow.
    requested_at: Instant,
    /// When a stream last had anything to send.
    used_at: Instant,
    trim_at: Instant,
    pub(super) queued_deadline: Instant,
}

impl Session {
    pub fn preferred(&self) -> Option<&Subflow> {
        self.subflows.first()
    }

    pub fn find_subflow(&self, circuit: CircuitKey) -> Option<&Subflow> {
        self.subflows.iter().find(|subflow| subflow.circuit == circuit)
    }

    fn find_index(&self, circuit: CircuitKey) -> Option<usize> {
        self.subflows.iter().position(|subflow| subflow.circuit == circuit)
    }

    pub fn rtt(&self) -> Duration {
        self.preferred().map_or(Duration::ZERO, Subflow::rtt)
    }

    /// Whether the far end lacks anything that an application is waiting for.
    pub fn has_undelivered_data(&self) -> bool {
        self.urgent_end > self.channels[INTERACTIVE].sender.acknowledged()
            || self.has_unwritten_signals()
            || self.has_paced_data()
    }

    /// Whether a paced lane has bytes that are unsent or unacknowledged.
    pub fn has_paced_data(&self) -> bool {
        self.channels[1..].iter().any(|channel| channel.sender.retained() > 0 || !channel.scheduler.is_empty())
    }

    /// Whether signals wait to be written to the interactive log.
    fn has_unwritten_signals(&self) -> bool {
        !self.interactive_queue.is_empty() || !self.deferred.is_empty()
    }

    /// Whether an application would notice a delay. Most sessions of a failed relay are idle, and can wait for the others.
    pub fn is_in_use(&self, now: Instant) -> bool {
        now - self.used_at < IDLE_DELAY + self.rtt()
            || self.channels[1..].iter().any(|it| it.sender.retained() > 0)
            || !self.is_acknowledged((Lane::Interactive, self.stream_end))
    }

    pub(crate) fn has_unacknowledged_stream_signals(&self) -> bool {
        !self.is_acknowledged((Lane::Interactive, self.stream_end.max(self.answer_end)))
    }

    /// Whether the far end may still hold a stream that has ended here.
    pub(crate) fn has_unacknowledged_end(&self) -> bool {
        !self.is_acknowledged((Lane::Interactive, self.last_end_offset))
    }

    pub fn is_routing_acknowledged(&self) -> bool {
        !self.is_routing_pending && self.is_acknowledged((Lane::Interactive, self.routing_end))
    }

    pub(super) fn is_acknowledged(&self, (lane, offset): (Lane, u64)) -> bool {
        offset <= self.channels[lane as usize].sender.acknowledged()
    }

    pub(super) fn take_ack_request(&mut self) -> bool {
        std::mem::take(&mut self.is_ack_requested)
    }

    pub(super) fn count_retained_bytes(&self) -> usize {
        self.channels.iter().map(|channel| channel.sender.retained()).sum()
    }

    pub(super) fn is_window_full(&self) -> bool {
        self.channels.iter().any(|channel| channel.window.is_full(channel.sender.retained() as u64))
    }

    /// The number of leading subflows that carry interactive data at once because those before them are in doubt.
    fn count_hedged_subflows(&self) -> usize {
        let is_working =
            |(index, subflow): (usize, &Subflow)| !subflow.is_suspect() && (index > 0 || !self.is_peer_hedging);
        self.subflows.iter().enumerate().position(is_working).map_or(self.subflows.len(), |index| index + 1)
    }

    /// Behind a queue that all subflows share, repeating much data would only lengthen it. So a subflow repeats more than
    /// a few keystrokes only once it has proved to be better than those before it.
    fn may_carry_data(&self, index: usize) -> bool {
        let subflow = &self.subflows[index];
        let is_bypassed = |other: &Subflow| {
            other.is_reported || matches!(other.state, SubflowState::Suspect(since) if subflow.answered_at >= since)
        };
        let is_copy = index <= self.routing.copy_delays_ms.len() && !subflow.has_standing_queue();
        let max_size = MAX_COPY_SIZE.max(if is_copy { (COPY_RATE * subflow.rtt().as_secs_f64()) as usize } else { 0 });
        subflow.count_unanswered() < subflow::MAX_UNANSWERED_COUNT
            && (self.channels[INTERACTIVE].sender.retained() <= max_size
                || self.has_hedge_won
                || self.subflows[..index].iter().all(is_bypassed))
    }

    /// Returns the delay with which the subflow at `index` carries interactive data, if it does.
    fn get_copy_delay(&self, index: usize) -> Option<Duration> {
        if !self.may_carry_data(index) {
            return None;
        }
        if index < self.count_hedged_subflows() {
            return Some(Duration::ZERO);
        }
        let delay = self.routing.copy_delays_ms.get(index - 1);
        delay
            .filter(|_| !self.interactive_allowance.pacer.is_overloaded())
            .map(|&delay| Duration::from_millis(delay.into()))
    }

    fn sort_subflows(&mut self) {
        let order = &self.routing.order;
        self.subflows.sort_by_key(|subflow| order.iter().position(|&id| id == subflow.id).unwrap_or(usize::MAX));
    }

    /// Returns the bytes of the channels' logs above their floors, with `additional` more in that of `lane`.
    fn count_excess_bytes(&self, lane: Lane, additional: usize) -> usize {
        let mut sizes = self.channels.each_ref().map(|channel| channel.sender.retained());
        sizes[lane as usize] += additional;
        sizes.into_iter().map(|size| size.saturating_sub(MIN_LOG_SIZE)).sum()
    }

    /// Reserves memory for `additional` more bytes in the log of `lane`. Returns whether it may grow by that much.
    fn try_reserve(&mut self, lane: Lane, additional: usize) -> bool {
        if self.channels[lane as usize].sender.retained() + additional <= MIN_LOG_SIZE {
            return true;
        }
        let size = self.count_excess_bytes(lane, additional);
        // Steps of an eighth keep the shared counters out of most segments.
        size <= self.memory.size()
            || (size <= 4 * self.memory.get_max_size() && self.memory.try_resize(size + size / 8))
            || self.memory.try_resize_urgently(size)
    }
}

impl Engine {
    pub(crate) fn create_account(&self) -> MemoryAccount {
        MemoryAccount::new(&self.budget)
    }

    /// Reserves the session's floor, or returns `None` if the budget is spent.
    pub(crate) fn create_session(
        &mut self,
        id: [u8; 16],
        peer: Option<Name>,
        account: MemoryAccount,
    ) -> Option<SessionKey> {
        Some(self.sessions.insert(Box::new(Session {
            id,
            peer,
            streams: BTreeMap::new(),
            next_stream_index: 0,
            subflows: Vec::new(),
            routing: Routing::default(),
            state: SessionState::Connecting,
            lease: Lease::DEFAULT,
            ended_lease: Lease::MIN,
            memory: account.create_holding(Lane::ALL.len() * MIN_LOG_SIZE + CONTROL_RESERVE_SIZE)?,
            account,
            interactive_allowance: InteractiveBudget::default(),
            channels: Default::default(),
            interactive_queue: VecDeque::new(),
            urgent_end: 0,
            answer_end: 0,
            stream_end: 0,
            signal_end: 0,
            last_end_offset: 0,
            deferred: DeferredSignals::default(),
            is_routing_pending: false,
            routing_end: 0,
            is_ack_requested: false,
            is_peer_hedging: false,
            has_hedge_won: false,
            last_break: (0, 0),
            break_allowance: TokenBucket::new(BREAKS_PER_SECOND, BREAK_BURST),
            owes_ack: false,
            bulk_received_at: None,
            throughput: ThroughputMeter::default(),
            ack_at: Instant::NEVER,
            ack_hold: AckHold::default(),
            flush_at: Instant::NEVER,
            requested_at: Instant::ZERO,
            used_at: Instant::ZERO,
            trim_at: Instant::NEVER,
            queued_deadline: Instant::NEVER,
        })))
    }

    /// Resets every stream without telling the far end, which cannot be reached or no longer has them. The caller
    /// destroys the circuits.
    pub(crate) fn remove_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        for stream_key in self.get_stream_keys(key) {
            self.remove_stream(now, stream_key, Outcome::Reset(reason));
        }
        self.sessions.remove(key);
    }

    /// Makes a complete circuit the session's last subflow. `rtt` comes from its last handshake.
    pub(crate) fn add_subflow(&mut self, key: SessionKey, circuit_key: CircuitKey, id: u32, rtt: Duration) {
        let (session, circuit) = (&mut self.sessions[key], &mut self.circuits[circuit_key]);
        let subflow = Subflow::new(id, circuit_key, rtt);
        circuit.session = Some(key);
        session.subflows.reserve_exact(1);
        session.subflows.push(subflow);
        session.sort_subflows();
    }

    /// Client only: adopts `routing` and passes it on, at once if the preferred subflow or the copies change.
    pub(crate) fn set_routing(&mut self, now: Instant, key: SessionKey, routing: Routing) {
        let session = &mut self.sessions[key];
        if session.routing == routing {
            return;
        }
        let previous = std::mem::replace(&mut session.routing, routing);
        let has_moved = previous.order.first() != session.routing.order.first();
        let stream_limit = session.next_stream_index;
        if let Some(left) = session.subflows.iter_mut().find(|it| has_moved && Some(&it.id) == previous.order.first()) {
            (left.unreleased, left.due_progress) = ((!left.is_reported).then_some((now, stream_limit)), Some(true));
        }
        // After a break, the streams may have resumed on a subflow that never became the preferred one.
        let carrier_id = session.find_carrier().map(|it| it.id).filter(|_| has_moved && session.outage().is_none());
        session.is_routing_pending = true;
        session.sort_subflows();
        if let Some(left) = session.subflows.iter_mut().skip(1).find(|it| Some(it.id) == carrier_id && !it.is_reported)
        {
            (left.unreleased, left.due_progress) = (Some((now, stream_limit)), Some(true));
        }
        let is_urgent = previous.copy_delays_ms != session.routing.copy_delays_ms
            || session.subflows.iter().any(|subflow| subflow.due_progress.is_some());
        if is_urgent && let Some(preferred) = session.subflows.first_mut() {
            preferred.due_progress = Some(true);
        }
        self.schedule_session(now, key);
    }

    /// Asks for a reply on the subflow, unless one is awaited already.
    pub(crate) fn probe_subflow(&mut self, now: Instant, circuit: CircuitKey) {
        let Some(key) = self.circuits.get(circuit).and_then(|circuit| circuit.session) else { return };
        let subflows = self.sessions[key].subflows.iter_mut();
        subflows
            .filter(|it| it.circuit == circuit && !it.is_awaiting_reply())
            .for_each(|it| it.due_progress = Some(true));
        self.schedule_session(now, key);
    }

    pub(crate) fn get_stream_keys(&self, key: SessionKey) -> Vec<StreamKey> {
        self.sessions[key].streams.values().copied().collect()
    }

    pub(crate) fn attach_stream(&mut self, now: Instant, key: StreamKey, session_key: SessionKey, index: u64) {
        let (stream, session) = (&mut self.streams[key], &mut self.sessions[session_key]);
        let id = u64::from_be_bytes(*session.id.first_chunk().expect("8 is less than 16"));
        (stream.session, stream.id) = (Some(session_key), StreamId { session: id, index });
        stream.pending.open = stream.phase == Phase::Unsent;
        stream.memory.move_to(&session.account);
        session.streams.insert(index, key);
        session.next_stream_index = index + 1;
        self.schedule_stream(now, key);
    }

    pub(crate) fn detach_stream(&mut self, key: StreamKey) {
        let Some(stream) = self.streams.get_mut(key) else { return };
        let Some(session) = stream.session.take().and_then(|session| self.sessions.get_mut(session)) else { return };
        session.streams.remove(&stream.id.index);
        session.interactive_allowance.overflow_indexes.remove(&stream.id.index);
        stream.is_queued = Default::default();
        // A session that cannot send would otherwise collect the keys of all streams that have come and gone.
        let (max_length, streams) = (2 * session.streams.len() + 16, &self.streams);
        let is_queued = |key: &StreamKey| streams.get(*key).is_some_and(|stream| stream.is_queued.contains(&true));
        if session.interactive_queue.len() > max_length {
            session.interactive_queue.retain(is_queued);
        }
        for channel in session.channels.iter_mut().filter(|channel| channel.scheduler.len() > max_length) {
            channel.scheduler.retain(is_queued);
        }
    }

    /// Client only: makes a stream that no service has seen ready for another session.
    pub(crate) fn restart_stream(&mut self, now: Instant, key: StreamKey) {
        self.resume_stream(now, key);
        // If the stream returns to this session, a stale entry would send its `Open` out of order.
        let stream = &self.streams[key];
        if stream.is_queued[INTERACTIVE]
            && let Some(session) = stream.session.and_then(|session| self.sessions.get_mut(session))
        {
            session.interactive_queue.retain(|&queued| queued != key);
        }
        self.detach_stream(key);
        let stream = &mut self.streams[key];
        stream.restart();
    }

    /// The service has accepted.
    pub(crate) fn mark_stream_open(&mut self, now: Instant, key: StreamKey) {
        let stream = &mut self.streams[key];
        stream.phase = Phase::Open;
        stream.deadline = None;
        stream.send.release_sent();
        if self.is_client {
            self.events.push_back(StreamEvent::Opened(key));
        } else {
            (stream.pending.urgent_ack, stream.pending.lease) = (true, true);
        }
        self.signal_ready(key);
        self.schedule_stream(now, key);
    }

    /// Resets every stream and tells the far ends, as when this endpoint shuts down.
    /// Returns the number of streams that were live.
    pub fn reset_all_streams(&mut self, now: Instant, reason: Reason) -> usize {
        let keys: Vec<_> = self.streams.keys().filter(|&key| self.streams[key].is_live()).collect();
        for &key in &keys {
            self.end_stream(now, key, Outcome::Reset(reason));
        }
        keys.len()
    }
}

fn wake_lane(wakes: &mut Vec<(CircuitKey, Lane)>, subflow: &Subflow, lane: Lane) {
    if wakes.last() != Some(&(subflow.circuit, lane)) {
        wakes.push((subflow.circuit, lane));
    }
}
