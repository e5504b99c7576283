//! A session: the streams between one client and one connector process, and the circuit that carries them now.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use weir_directory::Name;

use super::{
    CircuitKey, Engine, Phase, SessionKey, StreamEvent, StreamId, StreamKey, bulk_window::BulkWindow,
    stream::INTERACTIVE_BURST,
};
use crate::{
    Instant, TokenBucket,
    scheduler::Scheduler,
    wire::{Lane, Message, Outcome, Reason, Teardown},
};

/// Stateless replies beyond this are dropped. The far end's probes ask for them again.
const MAX_REPLY_COUNT: usize = 4096;
/// What a session's streams may send together on the interactive lane, keystrokes aside.
const INTERACTIVE_RATE: f64 = 65_536.0;

#[derive(Debug)]
pub(crate) struct Session {
    pub id: [u8; 16],
    pub peer: Option<Name>,
    pub circuit: Option<CircuitKey>,
    pub epoch: u32,
    /// A client's bulk cells could overtake its `Activate`, so they wait for the answer.
    pub is_bulk_allowed: bool,
    pub streams: BTreeMap<u64, StreamKey>,
    /// Stream indexes only rise, so a lower one without state belongs to a stream that has ended.
    pub next_stream_index: u64,
    /// The streams with a lower index were dropped without an `End`.
    pub dropped_below: u64,
    pub interruption: Option<Interruption>,
    pub rtt: Duration,
    /// When a stream's message last arrived.
    pub received_at: Instant,
    pub(super) ping_sent_at: Instant,
    /// The last two measurements of `rtt` on this circuit agree.
    pub(super) is_rtt_stable: bool,
    pub(super) interactive_allowance: TokenBucket,
    /// Sent before any stream's messages.
    pub(super) replies: VecDeque<Message<'static>>,
    /// In order of first arrival, which keeps `Open`s in the order of their indexes.
    pub(super) interactive_queue: VecDeque<StreamKey>,
    pub(super) bulk_scheduler: Scheduler<StreamKey>,
    pub(super) bulk_window: BulkWindow,
    /// The `stream` and `cell_count` of an `AckRequest` to send although `bulk_window` is full.
    pub(super) window_probe: Option<(u64, u64)>,
    /// `AckRequest`s received since the last ping.
    pub(super) ack_request_count: u8,
}

#[derive(Debug)]
pub(crate) struct Interruption {
    pub cause: Teardown,
    pub failed_at: Instant,
    pub timeout: Duration,
}

impl Interruption {
    pub fn deadline(&self) -> Instant {
        self.failed_at + self.timeout
    }
}

impl Engine {
    pub(crate) fn create_session(&mut self, id: [u8; 16], peer: Option<Name>) -> SessionKey {
        self.sessions.insert(Box::new(Session {
            id,
            peer,
            circuit: None,
            epoch: 0,
            is_bulk_allowed: false,
            streams: BTreeMap::new(),
            next_stream_index: 0,
            dropped_below: 0,
            interruption: None,
            rtt: Duration::ZERO,
            received_at: Instant::ZERO,
            ping_sent_at: Instant::ZERO,
            is_rtt_stable: false,
            interactive_allowance: TokenBucket::new(INTERACTIVE_RATE, 2.0 * INTERACTIVE_BURST as f64),
            replies: VecDeque::new(),
            interactive_queue: VecDeque::new(),
            bulk_scheduler: Scheduler::default(),
            bulk_window: BulkWindow::default(),
            window_probe: None,
            ack_request_count: 0,
        }))
    }

    pub(crate) fn get_stream_keys(&self, key: SessionKey) -> Vec<StreamKey> {
        self.sessions[key].streams.values().copied().collect()
    }

    /// Whether a stream is opening or closing, or has bytes that the far application lacks.
    pub(crate) fn has_undelivered_data(&self, key: SessionKey) -> bool {
        let mut streams = self.sessions[key].streams.values().map(|&stream| &self.streams[stream]);
        streams.any(|stream| stream.phase != Phase::Open || !stream.send.is_confirmed())
    }

    pub(crate) fn attach_stream(&mut self, now: Instant, key: StreamKey, session_key: SessionKey, index: u64) {
        let (stream, session) = (&mut self.streams[key], &mut self.sessions[session_key]);
        let id = u64::from_be_bytes(*session.id.first_chunk().expect("8 is less than 16"));
        (stream.session, stream.id) = (Some(session_key), StreamId { session: id, index });
        stream.pending.open = stream.phase == Phase::Unsent;
        session.streams.insert(index, key);
        session.next_stream_index = index + 1;
        self.schedule_stream(now, key);
    }

    pub(crate) fn detach_stream(&mut self, key: StreamKey) {
        let Some(stream) = self.streams.get_mut(key) else { return };
        if let Some(session) = stream.session.take().and_then(|session| self.sessions.get_mut(session)) {
            session.streams.remove(&stream.id.index);
        }
        stream.is_queued = [false; _];
    }

    /// Client only: makes a stream that no service has seen ready for another session.
    pub(crate) fn restart_stream(&mut self, now: Instant, key: StreamKey) {
        self.resume_stream(now, key);
        self.detach_stream(key);
        let stream = &mut self.streams[key];
        stream.phase = Phase::Unsent;
        stream.pending = Default::default();
        stream.send.restart();
    }

    /// The service has accepted.
    pub(crate) fn mark_stream_open(&mut self, now: Instant, key: StreamKey, is_client: bool) {
        let stream = &mut self.streams[key];
        stream.phase = Phase::Open;
        stream.deadline = stream.deadline.filter(|_| stream.is_flushing());
        if is_client {
            // A repeated `Open` that has not left would take the stream back to `Opening`.
            stream.pending.ack |= std::mem::take(&mut stream.pending.open);
            self.events.push_back(StreamEvent::Opened(key));
        } else {
            stream.pending.ack = true;
        }
        self.signal_ready(key);
        self.schedule_stream(now, key);
    }

    /// Moves the session to `circuit`, fences off the previous one, and sends each stream's state and unacknowledged
    /// data again after `first_message`.
    pub(crate) fn activate_session(
        &mut self,
        now: Instant,
        key: SessionKey,
        circuit: CircuitKey,
        first_message: Message<'static>,
    ) {
        let session = &mut self.sessions[key];
        if let Some(previous) = session.circuit.replace(circuit).and_then(|previous| self.circuits.get_mut(previous)) {
            previous.session = None;
        }
        self.circuits[circuit].session = Some(key);
        session.is_rtt_stable = false;
        session.bulk_window.restart(now);
        session.is_bulk_allowed = matches!(first_message, Message::Activated { .. });
        (session.replies, session.interactive_queue, session.bulk_scheduler) = Default::default();
        self.send_reply(key, first_message);
        let is_client = !self.sessions[key].is_bulk_allowed;
        for stream_key in self.get_stream_keys(key) {
            let stream = &mut self.streams[stream_key];
            stream.is_queued = [false; _];
            match stream.phase {
                Phase::Unsent | Phase::Opening => stream.pending.open = is_client,
                Phase::Open => stream.pending.ack = true,
                Phase::Ended(_) => stream.pending.end = true,
            }
            if stream.is_live() {
                stream.send.rewind(INTERACTIVE_BURST);
            }
            self.schedule_stream(now, stream_key);
        }
    }

    /// Client only: the connector has answered the `Activate`.
    pub(crate) fn confirm_session(&mut self, now: Instant, key: SessionKey, dropped_below: u64) {
        let session = &mut self.sessions[key];
        session.is_bulk_allowed = true;
        let reason = session.interruption.take().map_or(Reason::StreamUnknown, |it| it.cause.reason);
        self.wake_session(key, Lane::Bulk);
        for stream_key in self.get_stream_keys(key) {
            if self.streams[stream_key].id.index < dropped_below {
                self.remove_stream(now, stream_key, Outcome::Reset(reason));
            } else {
                self.resume_stream(now, stream_key);
            }
        }
    }

    pub(crate) fn send_reply(&mut self, key: SessionKey, message: Message<'static>) {
        let session = &mut self.sessions[key];
        if session.replies.len() < MAX_REPLY_COUNT {
            session.replies.push_back(message);
        }
        self.wake_session(key, Lane::Interactive);
    }

    pub(super) fn wake_session(&mut self, key: SessionKey, lane: Lane) {
        if let Some(circuit) = self.sessions[key].circuit.and_then(|circuit| self.circuits.get(circuit))
            && self.wakes.last() != Some(&(circuit.attachment, lane))
        {
            self.wakes.push((circuit.attachment, lane));
        }
    }

    /// Reports the break for every stream. A second break before the session resumes can only extend the timeout.
    pub(crate) fn interrupt_session(
        &mut self,
        now: Instant,
        key: SessionKey,
        cause: &Teardown,
        failed_at: Instant,
        timeout: Duration,
    ) {
        let create_interruption = || Interruption { cause: cause.clone(), failed_at, timeout };
        let interruption = self.sessions[key].interruption.get_or_insert_with(create_interruption);
        interruption.timeout = interruption.timeout.max(timeout);
        for stream_key in self.get_stream_keys(key) {
            self.interrupt_stream(now, stream_key, cause);
        }
    }

    /// Client only: resets the interrupted streams, and keeps the session for those that were opened since.
    pub(crate) fn expire_interruption(&mut self, now: Instant, key: SessionKey) {
        let Some(interruption) = self.sessions[key].interruption.take() else { return };
        for stream_key in self.get_stream_keys(key) {
            if self.streams[stream_key].interruption.is_some() {
                self.end_stream(now, stream_key, Outcome::Reset(interruption.cause.reason));
            }
        }
    }

    /// Drops every stream without telling the far end, which cannot be reached or no longer has them.
    pub(crate) fn reset_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        for stream_key in self.get_stream_keys(key) {
            self.remove_stream(now, stream_key, Outcome::Reset(reason));
        }
        let session = &mut self.sessions[key];
        (session.interruption, session.dropped_below) = (None, session.next_stream_index);
        (session.replies, session.interactive_queue, session.bulk_scheduler) = Default::default();
    }

    /// Resets every stream and tells the far ends, as when this endpoint shuts down.
    pub fn reset_all_streams(&mut self, now: Instant, reason: Reason) {
        for key in self.streams.keys().collect::<Vec<_>>() {
            self.end_stream(now, key, Outcome::Reset(reason));
        }
    }
}
