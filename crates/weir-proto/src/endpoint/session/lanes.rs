//! Decides whether a stream's unsent bytes take the interactive lane, wait for a batch, or take a paced lane.
//!
//! The decision covers the stream's whole backlog. It is made again when that grows, and when the link pulls.

use std::{collections::BTreeSet, time::Duration};

use super::{
    INTERACTIVE, MAX_COPY_SIZE, Session,
    typing::TypingBudget,
    write_pacer::{BATCH_SIZE, WritePacer},
};
use crate::{
    Instant, TokenBucket,
    allowance::INTERACTIVE_BURST,
    endpoint::{Engine, Phase, SessionKey, StreamKey, stream::Stream},
    wire::{CELL_SIZE, Lane},
};

/// What a session's streams may send together on the interactive lane, keystrokes aside. It keeps the session within
/// the priority that relays grant.
const SESSION_RATE: f64 = 65_536.0;
/// Only keystrokes and control signals are added to a full window. It holds a round trip of `WINDOW_RATE`, and at least
/// one stream's optimistic data.
const MIN_WINDOW_SIZE: usize = 8 << 10;
const WINDOW_RATE: f64 = 40_960.0;
/// This much of a large first write goes on the interactive lane. Otherwise a reply's headers would wait for the session's
/// other replies, which is many seconds at 128 kbit/s.
const HEAD_SIZE: usize = 896;
/// Even one byte takes a cell, so a write costs at least this much of the stream's interactive allowance.
const MIN_WRITE_COST: usize = CELL_SIZE / 2;
/// Writes up to this size do not draw on the session's allowance, so a burst of requests cannot demote keystrokes.
const KEYSTROKE_SIZE: usize = CELL_SIZE;
/// A larger backlog fills its cells without waiting for a batch.
const MAX_HELD_SIZE: usize = 4 * CELL_SIZE;
/// The write pacer needs two RTTs to start. Streams that write in turn start it once this many messages are unanswered,
/// which fill about one initial window. Below `LONG_RTT` the oldest must also be `REPLY_MARGIN` late. Both are in seconds.
const MAX_UNPACED_COUNT: usize = 32;
const LONG_RTT: f64 = 0.25;
const REPLY_MARGIN: f64 = 0.04;
/// Fewer writes in quick succession can be keystrokes that a delay has bunched.
const MIN_DENSE_WRITE_COUNT: u8 = 4;
/// The usual size of a `Data` signal without its bytes.
const DATA_HEADER_SIZE: usize = 8;

/// What limits a session's stream data on the interactive lane.
#[derive(Debug)]
pub(super) struct InteractiveBudget {
    tokens: TokenBucket,
    typing: TypingBudget,
    pub pacer: WritePacer,
    /// Streams whose backlog waits for the next batch, and when that is due.
    held_streams: Vec<StreamKey>,
    pub release_at: Instant,
    /// The indexes of streams whose small writes have had to take a paced lane, and the index whose turn is next.
    pub overflow_indexes: BTreeSet<u64>,
    next_overflow_index: u64,
    /// The stream that last wrote.
    last_writer_index: u64,
}

impl Default for InteractiveBudget {
    fn default() -> Self {
        let tokens = TokenBucket::new(SESSION_RATE, INTERACTIVE_BURST as f64);
        let (pacer, held_streams, overflow_indexes, next_overflow_index, last_writer_index) = Default::default();
        Self {
            tokens,
            typing: TypingBudget::default(),
            pacer,
            held_streams,
            release_at: Instant::NEVER,
            overflow_indexes,
            next_overflow_index,
            last_writer_index,
        }
    }
}

impl Stream {
    fn is_writing_densely(&self) -> bool {
        self.send.dense_write_count >= MIN_DENSE_WRITE_COUNT
    }
}

impl Session {
    /// Gives the stream's backlog to the interactive lane if the allowances cover it, and returns the bytes that it took.
    fn assign_backlog(&mut self, now: Instant, stream: &mut Stream, is_allowed: bool) -> usize {
        let (size, backlog_size) = (stream.send.count_unassigned_bytes(), stream.send.unsent());
        if stream.typing.is_backlog_typed() && stream.send.try_assign_interactive(size) {
            return size + DATA_HEADER_SIZE;
        }
        let (cost, tokens) = (size.max(MIN_WRITE_COST), &mut self.interactive_allowance.tokens);
        let has_room = backlog_size + self.channels[INTERACTIVE].sender.retained() <= MAX_COPY_SIZE;
        let is_keystroke = size <= KEYSTROKE_SIZE && backlog_size <= MAX_COPY_SIZE;
        if stream.interactive_allowance.refill(now) >= cost
            && is_allowed
            && (is_keystroke || (has_room && tokens.refill(now) >= cost))
            && stream.send.try_assign_interactive(size)
        {
            stream.interactive_allowance.spend(cost);
            tokens.spend(if is_keystroke { 0 } else { cost });
            return size + DATA_HEADER_SIZE;
        }
        stream.interactive_allowance.clear();
        stream.send.assign_paced();
        if stream.send.end() == size as u64 && cost > KEYSTROKE_SIZE && tokens.refill(now) >= HEAD_SIZE {
            tokens.spend(HEAD_SIZE);
            stream.send.try_assign_interactive(size.min(HEAD_SIZE));
        }
        0
    }

    /// Whether so many messages are in flight that a slow link or a kernel's initial window would hold them for seconds.
    fn is_crowded(&self, now: Instant) -> bool {
        let (Some(rtt), Some(subflow)) = (self.interactive_allowance.pacer.get_base_rtt(), self.preferred()) else {
            return false;
        };
        subflow.count_unanswered() >= MAX_UNPACED_COUNT
            && (rtt > LONG_RTT || subflow.get_unanswered_age(now).as_secs_f64() > rtt + REPLY_MARGIN)
    }

    /// Called when the link pulls the stream's interactive bytes. Those beyond the window take a paced lane.
    pub(super) fn enforce_interactive_window(&self, stream: &mut Stream) {
        if stream.typing.is_backlog_typed() {
            return;
        }
        let size: usize = stream.send.get_pending_data(Lane::Interactive).1.iter().map(|part| part.len()).sum();
        let rtt = self.interactive_allowance.pacer.get_base_rtt().unwrap_or(self.rtt().as_secs_f64());
        let window_size = MIN_WINDOW_SIZE.max((WINDOW_RATE * rtt) as usize);
        // Such a stream needs another round trip anyway, and a kernel's window after a loss has no room for its data.
        let is_transfer_start = stream.send.is_at_limit() && !self.routing.copy_delays_ms.is_empty();
        if size > KEYSTROKE_SIZE && (self.channels[INTERACTIVE].sender.retained() >= window_size || is_transfer_start) {
            stream.send.assign_paced();
        }
    }
}

impl Engine {
    /// Appends `size` bytes to the stream's backlog, and chooses the lane.
    pub(in crate::endpoint) fn append_backlog(
        &mut self,
        now: Instant,
        key: StreamKey,
        size: usize,
        is_read_full: bool,
    ) {
        let stream = &mut *self.streams[key];
        let (was_held, has_paced_backlog) = (stream.send.is_held(), stream.send.has_paced_backlog());
        let idle_time = stream.send.commit(now, size, is_read_full, stream.is_flow());
        let is_sparse = WritePacer::is_sparse(idle_time);
        stream.send.dense_write_count = if is_sparse { 0 } else { stream.send.dense_write_count.saturating_add(1) };
        // Optimistic data follows its `Open`, and uses no paced lane before the service has accepted.
        let Some(session_key) = stream.session.filter(|_| stream.phase == Phase::Open) else {
            stream.send.try_assign_interactive(if has_paced_backlog { 0 } else { size });
            return;
        };
        let session = &mut self.sessions[session_key];
        let budget = &mut session.interactive_allowance;
        // A stream's first write is a request or a reply.
        if stream.send.end() > size as u64 {
            let answered_at = session.subflows.iter().map(|it| it.answered_at).max().unwrap_or_default();
            stream.typing.record_write(answered_at, idle_time, (size, stream.send.unsent()), &mut budget.typing);
        }
        if has_paced_backlog && size <= KEYSTROKE_SIZE && !is_read_full {
            budget.overflow_indexes.insert(stream.id.index);
        }
        let size = stream.send.count_unassigned_bytes();
        let is_alone = std::mem::replace(&mut budget.last_writer_index, stream.id.index) == stream.id.index;
        if !is_alone && !is_sparse && !was_held && session.is_crowded(now) {
            let unanswered_age = session.preferred().map_or(Duration::ZERO, |it| it.get_unanswered_age(now));
            session.interactive_allowance.pacer.saturate(unanswered_age);
        }
        let budget = &mut session.interactive_allowance;
        if has_paced_backlog || !budget.pacer.is_active() || size > MAX_HELD_SIZE {
            let is_allowed = !has_paced_backlog && (is_sparse || !budget.pacer.is_active());
            session.assign_backlog(now, stream, is_allowed);
            return;
        }
        let release_at = budget.pacer.get_release_time(now, is_sparse);
        if is_sparse && release_at <= now {
            let size = session.assign_backlog(now, stream, true);
            return self.release_batch(now, session_key, size);
        }
        stream.send.hold_backlog();
        budget.held_streams.extend((!was_held).then_some(key));
        if release_at <= now {
            self.release_batch(now, session_key, 0);
        } else if release_at < budget.release_at {
            budget.release_at = release_at;
            self.schedule_session(now, session_key);
        }
    }

    /// Gives up to `size` bytes of the short channel to streams of small writes. Among hundreds of transfers, an equal
    /// share would never clear their backlog, and they could not return to the interactive lane.
    pub(super) fn write_overflow(&mut self, now: Instant, key: SessionKey, size: usize) {
        let max_end = self.sessions[key].channels[Lane::Short as usize].sender.end() + size as u64;
        while let Session { interactive_allowance: budget, channels, streams, .. } = &mut *self.sessions[key]
            && let indexes = &mut budget.overflow_indexes
            && let Some(&index) = indexes.range(budget.next_overflow_index..).next().or(indexes.first())
        {
            let Some(&stream_key) = streams.get(&index).filter(|&&it| self.streams[it].has_output(Lane::Short)) else {
                indexes.remove(&index);
                continue;
            };
            if !self.streams[stream_key].write_data(Lane::Short, &mut channels[Lane::Short as usize].sender, max_end) {
                return;
            }
            budget.next_overflow_index = index + 1;
            self.finish_stream_turn(now, stream_key);
        }
    }

    /// Adds the held backlogs to a batch of `size` bytes, the smallest first. The others take a paced lane, and so
    /// do all but keystrokes in an overload, since only the link's controller keeps a slow link's queue short.
    pub(super) fn release_batch(&mut self, now: Instant, key: SessionKey, mut size: usize) {
        let session = &mut self.sessions[key];
        let mut keys = std::mem::take(&mut session.interactive_allowance.held_streams);
        let (streams, is_joining) = (&mut self.streams, !session.interactive_queue.is_empty());
        keys.retain(|&key| streams.get_mut(key).is_some_and(|it| it.send.release_backlog() && it.is_live()));
        keys.sort_by_key(|&key| (streams[key].is_writing_densely(), streams[key].send.count_unassigned_bytes()));
        let get_size = |stream: &Stream| stream.send.count_unassigned_bytes() + DATA_HEADER_SIZE;
        let total_size: usize = keys.iter().map(|&key| get_size(&streams[key])).sum();
        let has_room_for_all = total_size <= BATCH_SIZE;
        let is_overload = session.interactive_allowance.pacer.record_demand(now, total_size);
        let max_size = size + BATCH_SIZE;
        for &key in &keys {
            let stream = &mut *streams[key];
            // Bytes that overtake their stream's paced ones would only wait at the receiver.
            let has_room = has_room_for_all || (!stream.send.was_paced() && size + get_size(stream) <= max_size);
            size += session.assign_backlog(now, stream, has_room && !(is_overload && stream.is_writing_densely()));
        }
        session.interactive_allowance.release_at = Instant::NEVER;
        session.interactive_allowance.pacer.record_batch(now, size, is_joining);
        keys.into_iter().for_each(|key| self.enqueue_stream(now, key));
    }
}
