//! Fills a body for a subflow's lane, when the link asks for one.

use super::{
    Channel, IDLE_DELAY, INTERACTIVE, MIN_LOG_SIZE, Session, receive::ACK_MARGIN, timers::RTT_REFRESH_INTERVAL,
};
use crate::{
    Instant,
    endpoint::{CircuitKey, Engine, SessionKey, StreamKey, timeouts::get_ack_delay},
    wire::{BodyWriter, CELL_SIZE, Lane, Message, Progress},
};

/// The length field, the kind, the offset and the flag.
const MAX_SEGMENT_HEADER_SIZE: usize = 14;
/// The same for a `Progress`, with counts that a session does not outlive.
const MAX_PROGRESS_SIZE: usize = 17 + 8 * Lane::ALL.len();

impl Channel {
    pub(super) fn has_paced_output(&self, cursor: u64) -> bool {
        let cursor = cursor.max(self.sender.acknowledged());
        let has_data = cursor < self.sender.end() || (!self.scheduler.is_empty() && !self.is_blocked);
        self.needs_probe || (has_data && !self.window.is_full(cursor - self.sender.acknowledged()))
    }

    /// Returns the offset and the size of the next segment of at most `max_size` bytes.
    fn locate_segment(&self, cursor: u64, max_size: usize) -> (u64, usize) {
        let offset = cursor.max(self.sender.acknowledged());
        (offset, (self.sender.end() - offset).min(max_size as u64) as usize)
    }

    fn write_segment(&self, (offset, size): (u64, usize), needs_ack: bool, writer: &mut BodyWriter<'_>) {
        let output = writer.write_item(&Message::Segment { offset, needs_ack }, size).expect("room was reserved");
        self.sender.copy_range(offset, output);
    }
}

impl Session {
    /// Returns how many bytes the channel may take so that a subflow at `cursor` can send `max_size`, and whether that
    /// is too few for lack of memory.
    fn reserve_log_space(&mut self, lane: Lane, cursor: u64, max_size: usize) -> (usize, bool) {
        let channel = &self.channels[lane as usize];
        let (size, retained) = (max_size - channel.locate_segment(cursor, max_size).1, channel.sender.retained());
        if size == 0 || self.try_reserve(lane, size) {
            (size, false)
        } else {
            (MIN_LOG_SIZE.saturating_sub(retained), true)
        }
    }

    /// Only an acknowledgement frees memory, and the far end sends none for `Ack`s and answers unless it is asked. So
    /// the whole log becomes urgent, which also has it repeated if the subflow at `index` fails.
    fn block_interactive_channel(&mut self, index: usize) {
        let channel = &mut self.channels[INTERACTIVE];
        if !std::mem::replace(&mut channel.is_blocked, true) {
            (self.urgent_end, self.subflows[index].due_progress) = (channel.sender.end(), Some(true));
        }
    }
}

impl Engine {
    /// Returns whether more is waiting.
    pub(in crate::endpoint) fn write_session_messages(
        &mut self,
        now: Instant,
        key: SessionKey,
        circuit: CircuitKey,
        lane: Lane,
        writer: &mut BodyWriter<'_>,
    ) -> bool {
        let Some(index) = self.sessions[key].find_index(circuit) else { return false };
        self.sessions[key].trim_at = now + IDLE_DELAY;
        match lane {
            Lane::Interactive => self.write_interactive_messages(now, key, index, writer),
            _ => self.write_paced_segment(now, key, index, lane, writer),
        }
    }

    fn write_interactive_messages(
        &mut self,
        now: Instant,
        key: SessionKey,
        index: usize,
        writer: &mut BodyWriter<'_>,
    ) -> bool {
        let subflow = &self.sessions[key].subflows[index];
        if !subflow.is_due {
            return false;
        }
        let room = writer.remaining() - MAX_PROGRESS_SIZE - MAX_SEGMENT_HEADER_SIZE;
        let max_size = if self.sessions[key].may_carry_data(index) { room } else { 0 };
        self.fill_interactive_channel(now, key, index, max_size);
        let session = &mut self.sessions[key];
        let (channel, is_hedging) = (&session.channels[INTERACTIVE], session.subflows[0].is_suspect());
        let received = session.channels.each_ref().map(|channel| channel.receiver.received());
        let subflow = &mut session.subflows[index];
        let segment @ (offset, size) = channel.locate_segment(subflow.cursors[INTERACTIVE], max_size);
        // Only a client acts on RTT samples, and only a transfer lacks them.
        let is_refresh_due =
            self.is_client && index == 0 && session.owes_ack && now - session.requested_at >= RTT_REFRESH_INTERVAL;
        let needs_reply = (size > 0 && offset < session.urgent_end) || is_refresh_due;
        let mut progress = Progress { received, needs_reply, is_hedging, ..Progress::default() };
        subflow.prepare_progress(now, &mut progress);
        subflow.cursors[INTERACTIVE] = offset + size as u64;
        subflow.record_sent(now, progress.needs_reply, segment);
        // The segment goes first, so that an answer to it does not look overdue to the `Progress`.
        if size > 0 {
            channel.write_segment(segment, false, writer);
        }
        writer.write_item(&Message::Progress(progress), 0);
        if index == 0 {
            session.owes_ack = false;
            session.ack_at =
                session.bulk_received_at.map_or(Instant::NEVER, |_| now + get_ack_delay(session.rtt()) + ACK_MARGIN);
            session.requested_at = if progress.needs_reply { now } else { session.requested_at };
        }
        // Copies that have waited for their delay do not wait again for the rest.
        if size > 0 && session.get_copy_delay(index).is_some() && session.has_interactive_output(index) {
            session.subflows[index].due_progress = Some(false);
        }
        self.schedule_session(now, key);
        self.sessions[key].subflows[index].is_due
    }

    /// Moves signals from the streams to the channel. They are written this late so that `Ack`s coalesce.
    fn fill_interactive_channel(&mut self, now: Instant, key: SessionKey, index: usize, max_size: usize) {
        let session = &mut self.sessions[key];
        // If an answer is lost, the far end's hedge pulls it, so it needs no reply of its own.
        let is_answer = (0..session.subflows.len())
            .any(|index| session.subflows[index].is_reply_awaited && session.get_copy_delay(index).is_some());
        let has_written_reports = session.write_pending_reports();
        let (space, is_memory_short) =
            session.reserve_log_space(Lane::Interactive, session.subflows[index].cursors[INTERACTIVE], max_size);
        let (max_end, rtt) = (session.channels[INTERACTIVE].sender.end() + space as u64, session.rtt());
        while let session = &mut self.sessions[key]
            && session.channels[INTERACTIVE].sender.end() < max_end
            && let Some(stream_key) = session.interactive_queue.pop_front()
        {
            let Some(stream) = self.streams.get_mut(stream_key).filter(|it| it.session == Some(key)) else { continue };
            session.enforce_interactive_window(stream);
            let sender = &mut session.channels[INTERACTIVE].sender;
            let has_end = stream.pending.end;
            let is_urgent =
                stream.write_control(now, rtt, sender) | stream.write_data(Lane::Interactive, sender, max_end);
            session.signal_end = sender.end();
            session.last_end_offset = if has_end { sender.end() } else { session.last_end_offset };
            if is_urgent {
                session.stream_end = if is_answer { session.stream_end } else { sender.end() };
                *(if is_answer { &mut session.answer_end } else { &mut session.urgent_end }) = sender.end();
            }
            stream.is_queued[INTERACTIVE] = false;
            let is_full = stream.has_output(Lane::Interactive);
            self.finish_stream_turn(now, stream_key);
            if is_full {
                break;
            }
        }
        let session = &mut self.sessions[key];
        let has_waiting_streams = !session.interactive_queue.is_empty();
        // Refusals may use more memory than streams, so they take turns with them.
        let has_refusal_turn = space > 0 || !has_waiting_streams;
        if (has_refusal_turn && !session.write_refusals())
            || (has_waiting_streams && is_memory_short)
            || !has_written_reports
        {
            session.block_interactive_channel(index);
        }
    }

    fn write_paced_segment(
        &mut self,
        now: Instant,
        key: SessionKey,
        index: usize,
        lane: Lane,
        writer: &mut BodyWriter<'_>,
    ) -> bool {
        let session = &mut self.sessions[key];
        if let (Lane::Bulk, [_, short, bulk]) = (lane, &mut session.channels)
            && bulk.sender.retained() == 0
        {
            bulk.window.inherit_size(&short.window);
        }
        let (channel, subflow) = (&mut session.channels[lane as usize], &session.subflows[index]);
        let (cursor, was_idle) =
            (subflow.cursors[lane as usize].max(channel.sender.acknowledged()), channel.sender.retained() == 0);
        if channel.carrier != Some(subflow.circuit) {
            return false;
        }
        let needs_probe = std::mem::take(&mut channel.needs_probe);
        let is_full = channel.window.is_full(cursor - channel.sender.acknowledged());
        let max_size = if is_full { 0 } else { writer.remaining() - MAX_SEGMENT_HEADER_SIZE };
        let max_size = max_size.min(channel.window.get_max_segment_size());
        self.fill_paced_channel(now, key, lane, cursor, max_size);
        let (rtt, session) = (self.sessions[key].rtt(), &mut self.sessions[key]);
        let channel = &mut session.channels[lane as usize];
        let segment @ (offset, size) = channel.locate_segment(cursor, max_size);
        let end = offset + size as u64;
        if size > 0 || needs_probe {
            let in_flight = end - channel.sender.acknowledged();
            // A log that cannot grow needs its acknowledgement as much as a full window does.
            let is_memory_short = size < max_size && !channel.scheduler.is_empty();
            let needs_ack = channel.window.record_segment(now, end, in_flight, rtt) || needs_probe || is_memory_short;
            channel.write_segment(segment, needs_ack, writer);
        }
        session.subflows[index].cursors[lane as usize] = end;
        let has_more = channel.has_paced_output(end);
        if was_idle {
            channel.stall.start_interval(now, offset, 0);
            channel.busy_offset = offset;
            self.schedule_session(now, key);
        }
        has_more
    }

    fn fill_paced_channel(&mut self, now: Instant, key: SessionKey, lane: Lane, cursor: u64, max_size: usize) {
        let session = &mut self.sessions[key];
        let (space, is_memory_short) = session.reserve_log_space(lane, cursor, max_size);
        // A log is FIFO, and its backlog may belong to streams that have ended.
        let bulk = &session.channels[Lane::Bulk as usize];
        let avoids_bulk = lane == Lane::Short
            && !session.is_path_saturated(now)
            && bulk.window.is_backlogged(now, bulk.sender.retained() as u64, session.rtt());
        let channel = &mut session.channels[lane as usize];
        channel.is_blocked = is_memory_short && space == 0;
        let max_end = channel.sender.end() + space as u64;
        if lane == Lane::Short {
            self.write_overflow(now, key, space / 2);
        }
        while let Channel { sender, scheduler, window, .. } = &mut self.sessions[key].channels[lane as usize]
            && let Some(stream_key) = scheduler.current()
        {
            let Some(stream) = self.streams.get_mut(stream_key).filter(|it| it.session == Some(key)) else {
                scheduler.remove_current();
                continue;
            };
            if !stream.has_output(lane) {
                stream.is_queued[lane as usize] = !scheduler.retire_current(false);
                continue;
            }
            let start = sender.end();
            if !stream.write_data(lane, sender, max_end) {
                return;
            }
            if stream.is_flow() {
                window.datagram_limit.end_offset = sender.end();
            }
            if avoids_bulk {
                stream.send.extend_short_range(max_size);
            } else if lane == Lane::Short && scheduler.len() > 1 {
                stream.send.end_short_range_if_transfer();
            }
            let cell_count = ((sender.end() - start) as usize).div_ceil(CELL_SIZE);
            scheduler.charge_current_with_sparse_limit(cell_count * window.get_turn_divisor());
            self.finish_stream_turn(now, stream_key);
        }
    }

    /// Queues what the stream has left, on whichever lane, and lets its driver read more.
    pub(super) fn finish_stream_turn(&mut self, now: Instant, key: StreamKey) {
        let stream = &mut self.streams[key];
        if !stream.is_live() && !stream.pending.end {
            self.detach_stream(key);
            self.streams.remove(key);
            return;
        }
        if stream.take_read_wakeup() {
            self.signal_ready(key);
        }
        self.enqueue_stream(now, key);
    }

    /// Puts the stream in the queue of each lane for which it has something.
    pub(in crate::endpoint) fn enqueue_stream(&mut self, now: Instant, key: StreamKey) {
        let stream = &mut self.streams[key];
        let Some(session_key) = stream.session else { return };
        let (session, mut has_changed) = (&mut self.sessions[session_key], false);
        for lane in Lane::ALL {
            if stream.has_output(lane) && !std::mem::replace(&mut stream.is_queued[lane as usize], true) {
                has_changed = true;
                match lane {
                    Lane::Interactive => session.interactive_queue.push_back(key),
                    _ => session.channels[lane as usize].scheduler.push_sparse(key),
                }
            }
        }
        if has_changed {
            session.used_at = now;
            self.schedule_session(now, session_key);
        }
    }
}
