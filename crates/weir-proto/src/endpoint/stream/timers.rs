//! A stream's deadline, delayed acknowledgements and probes.

use std::time::Duration;

use super::{Phase, Stream, application::FLUSH_TIMEOUT};
use crate::{
    Instant,
    endpoint::{Engine, StreamEvent, StreamKey},
    wire::{Lane, Outcome},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PROBE_BACKOFF_EXPONENT: u8 = 4;

impl Engine {
    /// Queues whatever the stream has to send, and arms its timer.
    pub(crate) fn schedule_stream(&mut self, now: Instant, key: StreamKey) {
        let stream = &mut self.streams[key];
        stream.check_at = stream.check_at.min(now + CHECK_INTERVAL);
        let deadline = stream.next_deadline();
        self.timers.schedule(key, &mut stream.queued_deadline, deadline);
        self.enqueue_stream(key);
    }

    pub(in crate::endpoint) fn handle_stream_timeout(&mut self, now: Instant, key: StreamKey) {
        let stream = &mut self.streams[key];
        stream.queued_deadline = Instant::NEVER;
        if let Some((_, reason)) = stream.deadline.filter(|(deadline, _)| now >= *deadline)
            && !stream.extend_flush(now)
        {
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
    fn is_awaiting_peer(&self) -> bool {
        match self.phase {
            Phase::Unsent => false,
            Phase::Opening | Phase::Ended(_) => true,
            Phase::Open => !self.send.is_confirmed() || self.send.is_at_limit() || self.interruption.is_some(),
        }
    }

    /// A flush waits for a slow or broken path, and ends only when the far application has stopped reading.
    fn extend_flush(&mut self, now: Instant) -> bool {
        let progress = self.send.confirmed_offset();
        let is_moving = std::mem::replace(&mut self.flushed_progress, progress) != progress
            || self.send.has_sendable_data()
            || self.send.has_unacknowledged_data()
            || self.interruption.is_some();
        let is_extended = self.is_flushing() && self.phase == Phase::Open && is_moving;
        if is_extended {
            self.deadline.iter_mut().for_each(|(deadline, _)| *deadline = now + FLUSH_TIMEOUT);
            self.pending.probe = true;
        }
        is_extended
    }

    fn next_deadline(&self) -> Instant {
        let deadline = self.deadline.map_or(Instant::NEVER, |(deadline, _)| deadline);
        deadline.min(self.ack_at).min(self.confirm_at).min(self.check_at)
    }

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
