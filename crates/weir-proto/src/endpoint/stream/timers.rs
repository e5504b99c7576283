//! A stream's deadline, its delayed acknowledgement and its periodic check.

use std::time::Duration;

use super::{Phase, Stream, application::FLUSH_TIMEOUT};
use crate::{
    Instant,
    endpoint::{Engine, StreamEvent, StreamKey},
    wire::Outcome,
};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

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
        let stream = &mut self.streams[key];
        stream.queued_deadline = Instant::NEVER;
        let session = stream.session.and_then(|session| self.sessions.get(session));
        let is_in_transit = session.is_some_and(|it| it.outage.is_some() || !it.is_acknowledged(stream.last_sent));
        if let Some((_, reason)) = stream.deadline.filter(|(deadline, _)| now >= *deadline)
            && !stream.extend_flush(now, is_in_transit)
        {
            return self.end_stream(now, key, Outcome::Reset(reason));
        }
        stream.held_until.take_if(|until| now >= *until);
        let mut needs_check = false;
        if now >= stream.ack_at {
            // The socket is asked first, so that the `Ack` is current.
            (stream.ack_at, needs_check) = (Instant::NEVER, !stream.receive.is_confirmed());
            stream.is_ack_due = needs_check;
            stream.pending.ack |= !needs_check && stream.receive.confirmed() != stream.acknowledged;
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
    /// A flush waits for a slow or broken path, and ends only when the far application has stopped reading.
    fn extend_flush(&mut self, now: Instant, is_in_transit: bool) -> bool {
        let progress = self.send.confirmed_offset();
        let has_progressed = std::mem::replace(&mut self.flushed_progress, progress) != progress;
        let is_extended = self.is_flushing()
            && self.phase == Phase::Open
            && (has_progressed || is_in_transit || self.send.unsent() > 0);
        if is_extended {
            self.deadline.iter_mut().for_each(|(deadline, _)| *deadline = now + FLUSH_TIMEOUT);
        }
        is_extended
    }

    fn next_deadline(&self) -> Instant {
        self.deadline
            .map_or(Instant::NEVER, |(deadline, _)| deadline)
            .min(self.ack_at)
            .min(self.check_at)
            .min(self.held_until.unwrap_or(Instant::NEVER))
    }

    /// Trims the buffers and reclaims the credit of each direction that has not moved since the last call. Returns
    /// whether either has.
    fn release_idle_memory(&mut self) -> bool {
        let offsets = (self.send.end(), self.receive.delivered());
        let (sent, delivered) = std::mem::replace(&mut self.checked_offsets, offsets);
        if sent == offsets.0 {
            self.send.trim_buffer();
            self.release_surplus();
        }
        if delivered == offsets.1 {
            self.receive.trim_buffer();
            // A stream that is sending may get a reply at any time.
            let keep = if sent == offsets.0 { self.memory.get_idle_window() } else { self.memory.get_initial_window() };
            if self.phase == Phase::Open && self.receive.count_unused_credit() > keep + keep / 2 {
                (self.window, self.pending.reclaim) = (keep, Some(keep));
                self.memory.set_window(keep);
            }
        }
        (sent, delivered) != offsets
    }
}
