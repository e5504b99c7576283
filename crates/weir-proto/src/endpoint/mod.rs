//! The stream engine that the client and the connector share.
//!
//! A stream belongs to a session, and a session to its two endpoints. The session keeps what it sends until the far end
//! has it, and uses whichever of its circuits work, so a stream outlives any of them.

mod block_queue;
mod circuit;
mod memory;
mod receive_half;
pub(crate) mod relay_check;
mod report;
pub(crate) mod reset_rule;
mod ring_buffer;
mod send_half;
mod session;
pub mod snapshot;
mod stream;
#[cfg(test)]
mod tests;
pub(crate) mod timeouts;

use std::collections::VecDeque;

use slotmap::SlotMap;
use weir_directory::Name;

pub(crate) use self::{
    circuit::Circuit,
    memory::MemoryAccount,
    session::{MAX_SUBFLOW_COUNT, Session, SessionEvent, SignalHandler, Silence, Subflow, SubflowState},
    stream::{Phase, Stream},
};
pub use self::{
    report::{ReportKind, StreamId, StreamReport},
    stream::get_reader_timeout,
};
use crate::{
    Instant,
    budget::Budget,
    link::LinkTable,
    time::TimerQueue,
    wire::{Lane, Outcome},
};

slotmap::new_key_type! {
    /// A stream's local handle. Operations on a stream that has closed do nothing.
    pub struct StreamKey;
    pub struct CircuitKey;
    pub(crate) struct SessionKey;
}

/// What the driver must do for a stream's application socket.
#[derive(Debug)]
pub enum StreamEvent {
    /// Connector only: connect to the service, then call `accept_stream` or `refuse_stream`.
    Connect(StreamKey, Name),
    /// Client only: the service has accepted.
    Opened(StreamKey),
    /// There is data or a FIN to deliver, or room to send.
    Ready(StreamKey),
    /// Call `confirm_delivery`, and `abort_stream` if the socket has an error.
    Check(StreamKey),
    /// Log an interruption or a resumption.
    Report(StreamKey, Box<StreamReport>),
    /// The last event of a stream. Close the socket cleanly if the outcome is `Complete`, and reset it otherwise.
    Closed(StreamKey, Outcome, Box<StreamReport>),
}

#[derive(Debug)]
pub struct Engine {
    pub(crate) circuits: SlotMap<CircuitKey, Circuit>,
    /// Sessions and streams are boxed so that their tables stay small after a peak.
    pub(crate) sessions: SlotMap<SessionKey, Box<Session>>,
    pub(crate) streams: SlotMap<StreamKey, Box<Stream>>,
    budget: Budget,
    events: VecDeque<StreamEvent>,
    stream_timers: TimerQueue<StreamKey>,
    session_timers: TimerQueue<SessionKey>,
    is_client: bool,
    /// Client only.
    pub(crate) session_events: VecDeque<(SessionKey, SessionEvent)>,
    /// Lanes that have gained something to send, for the link table.
    wakes: Vec<(CircuitKey, Lane)>,
}

impl Engine {
    pub(crate) fn new(budget: Budget, is_client: bool) -> Self {
        Self {
            circuits: SlotMap::with_key(),
            sessions: SlotMap::with_key(),
            streams: SlotMap::with_key(),
            budget,
            events: VecDeque::new(),
            stream_timers: TimerQueue::default(),
            session_timers: TimerQueue::default(),
            is_client,
            session_events: VecDeque::new(),
            wakes: Vec::new(),
        }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn circuit_count(&self) -> usize {
        self.circuits.len()
    }

    /// Includes streams that have closed locally and have not told the far end.
    pub fn stream_count(&self) -> usize {
        self.streams.len()
    }

    /// Visits every stream, so it is for a metrics scrape and not for the event loop.
    pub fn collect_statistics(&self) -> EngineStatistics {
        self.add_statistics(EngineStatistics::default())
    }

    pub(crate) fn add_statistics(&self, mut statistics: EngineStatistics) -> EngineStatistics {
        for stream in self.streams.values().filter(|stream| stream.is_live()) {
            statistics.stream_count += 1;
            statistics.unbounded_wait = statistics
                .unbounded_wait
                .or(stream.find_unbounded_wait().filter(|_| !self.is_stream_suspended(stream)));
            statistics.buffered_bytes += stream.send.retained() + stream.receive.buffered();
            statistics.spare_capacity_bytes += stream.send.capacity() - stream.send.retained();
            statistics.spare_capacity_bytes += stream.receive.capacity() - stream.receive.buffered();
            statistics.interrupted_count += usize::from(stream.interruption.is_some());
            statistics.credit_blocked_count += usize::from(stream.send.is_at_limit());
            statistics.unconfirmed_count += usize::from(stream.send.confirmed_offset() == 0);
        }
        for session in self.sessions.values() {
            statistics.buffered_bytes += session.count_retained_bytes();
            statistics.unbounded_wait = statistics.unbounded_wait.or(session.find_unbounded_wait());
            statistics.window_blocked_count += usize::from(session.is_window_full());
        }
        statistics
    }

    pub(crate) fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub(crate) fn poll_event(&mut self) -> Option<StreamEvent> {
        let Some(event) = self.events.pop_front() else {
            // A connector has an engine for each session, and the budget does not count this queue.
            self.events.shrink_to(64);
            return None;
        };
        if let StreamEvent::Ready(key) = event
            && let Some(stream) = self.streams.get_mut(key)
        {
            stream.is_ready_queued = false;
        }
        Some(event)
    }

    pub(crate) fn push_event(&mut self, event: StreamEvent) {
        self.events.push_back(event);
    }

    pub(crate) fn flush_wakes(&mut self, links: &mut LinkTable<CircuitKey>) {
        for (key, lane) in self.wakes.drain(..) {
            self.circuits.get(key).into_iter().for_each(|circuit| links.wake_lane(circuit.attachment, lane));
        }
    }

    /// Like [`Self::flush_wakes`], for circuits that are in several link tables.
    pub(crate) fn drain_wakes(&mut self) -> impl Iterator<Item = (CircuitKey, Lane)> {
        self.wakes.drain(..)
    }

    pub(crate) fn next_deadline(&self) -> Instant {
        self.stream_timers.next_deadline().min(self.session_timers.next_deadline())
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        while let Some((deadline, key)) = self.stream_timers.pop_expired(now) {
            if self.streams.get(key).is_some_and(|stream| stream.queued_deadline == deadline) {
                self.handle_stream_timeout(now, key);
            }
        }
        while let Some((_, key)) = self.session_timers.pop_expired(now) {
            if self.sessions.contains_key(key) {
                self.handle_session_timeout(now, key);
            }
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct EngineStatistics {
    pub stream_count: usize,
    pub interrupted_count: usize,
    /// Streams that have used all their stream credit.
    pub credit_blocked_count: usize,
    /// Streams of which the far application has confirmed no byte.
    pub unconfirmed_count: usize,
    /// Sessions whose bulk window is full.
    pub window_blocked_count: usize,
    /// Describes a wait of a stream or session that nothing would end, which is a bug.
    pub unbounded_wait: Option<&'static str>,
    pub buffered_bytes: usize,
    /// What the streams' buffers have allocated beyond their contents.
    pub spare_capacity_bytes: usize,
}
