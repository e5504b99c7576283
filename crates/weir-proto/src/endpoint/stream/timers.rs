//! A stream's deadline, its delayed acknowledgement and its periodic check.

use std::time::Duration;

use super::{INITIAL_WINDOW, Phase, Stream};
use crate::{
    Instant,
    endpoint::{Engine, StreamEvent, StreamKey},
    wire::{Lane, Outcome, Reason},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A stream keeps credit for this many times what it has delivered in a `CHECK_INTERVAL`.
const CREDIT_GAIN: usize = 4;

impl Engine {
    /// Queues whatever the stream has to send, and arms its timer.
    pub(crate) fn schedule_stream(&mut self, now: Instant, key: StreamKey) {
        let stream = &mut self.streams[key];
        stream.check_at = stream.check_at.min(now + CHECK_INTERVAL);
        let deadline = stream.next_deadline();
        self.stream_timers.schedule(key, &mut stream.queued_deadline, deadline);
        self.enqueue_stream(now, key);
    }

    pub(in crate::endpoint) fn handle_stream_timeout(&mut self, now: Instant, key: StreamKey) {
        self.streams[key].queued_deadline = Instant::NEVER;
        if self.is_stream_suspended(&self.streams[key]) {
            return;
        }
        let stream = &mut self.streams[key];
        if let Some((_, reason)) = stream.deadline.filter(|(deadline, _)| now >= *deadline) {
            return self.end_stream(now, key, Outcome::Refused(reason));
        }
        let mut needs_check = now >= stream.reader.next_deadline();
        if needs_check && stream.reader.handle_timeout(now) {
            return self.end_stream(now, key, Outcome::Reset(Reason::ApplicationReset));
        }
        stream.held_until.take_if(|until| now >= *until);
        if now >= stream.ack_at {
            // The socket is asked first, so that the `Ack` is current.
            (stream.ack_at, stream.is_ack_due) = (Instant::NEVER, !stream.receive.is_confirmed());
            needs_check |= stream.is_ack_due;
            stream.pending.ack |= !stream.is_ack_due && stream.receive.confirmed() != stream.acknowledged;
        }
        if now >= stream.check_at {
            // A socket that is neither read nor written does not report its error by itself.
            let is_unwatched = stream.is_live() && (stream.is_read_blocked || stream.send.is_finished());
            needs_check |= is_unwatched;
            let is_active = stream.release_idle_memory();
            stream.check_at = if is_unwatched || is_active { now + CHECK_INTERVAL } else { Instant::NEVER };
        }
        if needs_check {
            self.events.push_back(StreamEvent::Check(key));
        }
        let deadline = stream.next_deadline();
        self.stream_timers.schedule(key, &mut stream.queued_deadline, deadline);
        self.enqueue_stream(now, key);
    }
}

impl Stream {
    /// Describes a wait that no message or timer would end. `docs/algorithms.md` lists the waits.
    pub(in crate::endpoint) fn find_unbounded_wait(&self) -> Option<&'static str> {
        // The driver's response to a `Ready` event schedules the stream.
        if self.is_ready_queued || self.session.is_none() {
            return None;
        }
        let is_open = self.phase == Phase::Open && !self.is_aborting;
        let is_ack_pending = self.pending.ack || self.pending.urgent_ack;
        let owes_confirmation = !self.receive.is_confirmed() || self.receive.confirmed() != self.acknowledged;
        if Lane::ALL.into_iter().any(|lane| self.has_output(lane) && !self.is_queued[lane as usize]) {
            Some("a stream has output, and is in no queue")
        } else if is_open && self.is_read_blocked && self.send.credit() > 0 && self.send.unsent() == 0 {
            Some("a stream has room to send, and its driver waits for a Ready event")
        } else if is_open && self.receive.count_committed() == 0 && !self.receive.has_final_offset() && !is_ack_pending
        {
            Some("a stream's window is empty, and no Ack is pending")
        } else if is_open && owes_confirmation && !is_ack_pending && !self.is_ack_due && self.ack_at == Instant::NEVER {
            Some("a stream owes a confirmation, and no Ack is scheduled")
        } else if self.next_deadline() != Instant::NEVER && self.queued_deadline == Instant::NEVER {
            Some("a stream has a deadline, and no timer is set")
        } else {
            None
        }
    }

    fn next_deadline(&self) -> Instant {
        self.deadline
            .map_or(Instant::NEVER, |(deadline, _)| deadline)
            .min(self.ack_at)
            .min(self.check_at)
            .min(self.reader.next_deadline())
            .min(self.held_until.unwrap_or(Instant::NEVER))
    }

    /// Trims the buffers and reclaims the credit that the traffic since the last call does not justify. Returns whether
    /// another call may release more.
    fn release_idle_memory(&mut self) -> bool {
        let offsets = (self.send.end(), self.receive.delivered());
        let (sent, delivered) = std::mem::replace(&mut self.checked_offsets, offsets);
        let [sent_size, delivered_size] =
            [offsets.0 - sent, offsets.1 - delivered].map(|size| usize::try_from(size).unwrap_or(usize::MAX));
        if sent_size < self.send.capacity() {
            self.send.trim_buffer();
        }
        if delivered_size < self.receive.capacity() {
            self.receive.trim_buffer();
        }
        self.release_surplus();
        let (justified, initial_window) =
            (delivered_size.saturating_mul(CREDIT_GAIN), self.memory.get_initial_window());
        let keep = match (sent_size, delivered_size) {
            (0, 0) => self.memory.get_idle_window(),
            // A stream that is sending may get a reply at any time.
            (_, 0) => initial_window,
            _ => justified.max(self.memory.get_max_window(offsets.1).min(INITIAL_WINDOW)),
        };
        if self.phase == Phase::Open && self.receive.count_unused_credit() > keep.saturating_add(keep / 2) {
            (self.window, self.pending.reclaim) = (keep, Some(keep));
            self.memory.set_window(keep + self.receive.buffered());
        }
        if justified.max(self.receive.buffered()) <= initial_window {
            self.memory.finish_transfer();
        }
        (sent, delivered) != offsets || self.send.retained() > 0
    }
}
