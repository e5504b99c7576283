//! Decides which subflows have something to send, and runs a session's timers.

use std::time::Duration;

use super::{Channel, INTERACTIVE, Session, SessionEvent, stall::Stall, wake_lane};
use crate::{
    Instant,
    endpoint::{Engine, SessionKey, timeouts::get_ack_delay},
    wire::{Lane, Reason, Signal},
};

/// A subflow that carries only acknowledgements asks for a reply this often, to measure its RTT.
pub(super) const RTT_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A late keystroke alone is not worth repeating more than this, which takes a slow access link seconds.
const MAX_HEDGE_SIZE: usize = 16 << 10;
/// A channel that has not been empty for this many bytes carries a stream such as video. All of that would follow a hedge
/// to a link that has yet to start.
const MAX_REPLY_SIZE: u64 = 64 << 10;

impl Channel {
    fn is_too_long_to_hedge(&self) -> bool {
        let is_continuous = self.sender.retained() > 0 && self.sender.end() - self.busy_offset > MAX_REPLY_SIZE;
        (self.sender.retained() > MAX_HEDGE_SIZE || is_continuous) && !self.stall.has_timed_out()
    }
}

impl Session {
    /// How much longer than usual a reply may take on any path.
    pub fn get_margin(&self) -> Duration {
        Duration::from_millis(self.routing.margin_ms.into())
    }

    fn get_stall_time(&self, channel: &Channel) -> Instant {
        if channel.sender.retained() == 0 || channel.carrier.is_none() {
            return Instant::NEVER;
        }
        channel.stall.get_deadline(self.rtt()) + self.get_margin()
    }

    /// Whether the subflow at `index` has yet to carry interactive data that an application is waiting for.
    pub(super) fn has_interactive_output(&self, index: usize) -> bool {
        let (channel, subflow) = (&self.channels[INTERACTIVE], &self.subflows[index]);
        let cursor = subflow.cursors[INTERACTIVE].max(channel.sender.acknowledged());
        // An `Ack` may have crossed the end of a body, or left on another subflow. A scheduled flush sends it too.
        let signal_end = if index == 0 && self.flush_at == Instant::NEVER { self.signal_end } else { 0 };
        // An answer needs no reply, but the subflows that carry copies must not leave it out.
        cursor < self.urgent_end.max(self.answer_end).max(signal_end)
            || (self.has_unwritten_signals() && !channel.is_blocked)
    }

    /// Returns the subflow for a paced channel. Bulk data stays on the preferred one until the client moves it.
    fn select_carrier(&self, now: Instant, lane: Lane) -> Option<usize> {
        let preferred = self.preferred()?;
        // A client that is silent on one link is probably away, and repeated data would only fill other relays' queues.
        if self.outage().is_some_and(|outage| outage.cause.reason == Reason::ClientLinkSilent) {
            return self.channels[lane as usize].carrier.and_then(|circuit| self.find_index(circuit));
        }
        let answered_after = match preferred.state {
            _ if lane == Lane::Bulk || self.channels[lane as usize].is_too_long_to_hedge() => Instant::NEVER,
            // A late reply is then a lost packet, and a second link would add to the queue of the transfer's access link.
            _ if self.routing.has_spaced_copies()
                && self.throughput.get_bulk_progress_time(now, preferred.rtt()).is_some()
                && !self.channels[lane as usize].stall.has_timed_out() =>
            {
                Instant::NEVER
            }
            super::SubflowState::Suspect(since) => since,
            super::SubflowState::Ready if self.has_hedge_won => Instant::ZERO,
            super::SubflowState::Ready => Instant::NEVER,
        };
        let is_working = |&index: &usize| {
            let subflow = &self.subflows[index];
            // A long repetition would only add to a queue that both subflows share.
            let is_costly = subflow.is_queued() && self.channels[lane as usize].sender.retained() > MAX_HEDGE_SIZE;
            !subflow.is_suspect() && !is_costly && (self.has_hedge_won || subflow.answered_at >= answered_after)
        };
        let channel = &self.channels[lane as usize];
        // A detour lasts until its data has arrived, so that a brief suspicion repeats that data only once.
        let detour = channel.carrier.and_then(|it| self.find_index(it)).filter(|&index| {
            index > 0
                && lane != Lane::Bulk
                && channel.sender.retained() > 0
                && !channel.stall.has_timed_out()
                && !self.subflows[index].is_suspect()
        });
        let hedge = (1..self.subflows.len()).find(is_working).filter(|_| answered_after != Instant::NEVER);
        Some(detour.or(hedge).unwrap_or(0))
    }

    fn get_next_deadline(&self) -> Instant {
        let stall_times = self.channels[1..].iter().map(|channel| self.get_stall_time(channel));
        let overload_end = self.get_overload_end();
        let subflow_times = self.subflows.iter().map(|it| {
            it.get_suspect_time(self.get_margin())
                .max(overload_end)
                .min(it.get_probe_time())
                .min(it.get_report_time())
                .min(it.padding_at)
                .min(it.reply_at)
                .min(it.copy_at)
        });
        let own_times = [self.ack_at, self.flush_at, self.trim_at, self.interactive_allowance.release_at];
        stall_times.chain(subflow_times).chain(own_times).fold(Instant::NEVER, Instant::min)
    }

    /// Describes a wait that no message or timer would end. `docs/algorithms.md` lists the waits.
    pub(in crate::endpoint) fn find_unbounded_wait(&self) -> Option<&'static str> {
        let [interactive, paced @ ..] = &self.channels;
        let needs_reply = self.urgent_end > interactive.sender.acknowledged();
        // A lease bounds the wait of a session without subflows.
        let expects_reply = self.subflows.is_empty()
            || self.flush_at != Instant::NEVER
            || self.subflows.iter().any(|it| it.is_awaiting_reply() || it.is_due || it.copy_at != Instant::NEVER);
        if interactive.is_blocked && !needs_reply {
            Some("the interactive log is full, and none of it needs a reply")
        } else if (needs_reply || self.has_unwritten_signals()) && !expects_reply {
            Some("interactive signals wait, and no subflow is due or awaits a reply")
        } else if paced.iter().any(|channel| channel.is_blocked && channel.sender.retained() == 0) {
            Some("a paced log is blocked although it is empty")
        } else if paced.iter().any(|it| self.get_stall_time(it) != Instant::NEVER)
            && self.queued_deadline == Instant::NEVER
        {
            Some("paced data is unacknowledged, and no timer is set")
        } else {
            None
        }
    }

    /// Has a `Progress` sent on the preferred subflow, or on the first that works, and on all before that one.
    pub(super) fn request_progress(&mut self, needs_reply: bool) {
        let count = self.count_hedged_subflows();
        for subflow in &mut self.subflows[..count] {
            subflow.due_progress = subflow.due_progress.max(Some(needs_reply));
        }
    }
}

impl Engine {
    /// Wakes the lanes that have something to send, and arms the session's timer.
    pub(crate) fn schedule_session(&mut self, now: Instant, key: SessionKey) {
        let session = &mut self.sessions[key];
        for index in 0..session.subflows.len() {
            let copy_delay = session.get_copy_delay(index).filter(|_| session.has_interactive_output(index));
            let subflow = &mut session.subflows[index];
            let due_at = match copy_delay {
                _ if subflow.due_progress.is_some() => now,
                Some(delay) => subflow.copy_at.min(now + delay),
                None => Instant::NEVER,
            };
            subflow.copy_at = due_at.max(subflow.get_send_time());
            subflow.is_due = subflow.copy_at <= now;
            if subflow.is_due {
                subflow.copy_at = Instant::NEVER;
                // The data stays due while it waits for the link.
                subflow.due_progress.get_or_insert(false);
                wake_lane(&mut self.wakes, subflow, Lane::Interactive);
            }
        }
        for lane in Lane::ALL.into_iter().skip(1) {
            let carrier = session.select_carrier(now, lane).map(|index| &session.subflows[index]);
            let channel = &mut session.channels[lane as usize];
            if channel.carrier != carrier.map(|it| it.circuit) {
                channel.carrier = carrier.map(|it| it.circuit);
                channel.stall.restart(now, channel.sender.acknowledged(), channel.sender.end());
                channel.window.restart(now);
            }
            if let Some(carrier) = carrier.filter(|carrier| channel.has_paced_output(carrier.cursors[lane as usize])) {
                wake_lane(&mut self.wakes, carrier, lane);
            }
        }
        let deadline = session.get_next_deadline();
        self.session_timers.reschedule(key, &mut session.queued_deadline, deadline);
    }

    pub(in crate::endpoint) fn handle_session_timeout(&mut self, now: Instant, key: SessionKey) {
        self.sessions[key].queued_deadline = Instant::NEVER;
        if now >= self.sessions[key].interactive_allowance.release_at {
            self.release_batch(now, key, 0);
        }
        self.confirm_suspicions(now, key, now);
        let session = &mut self.sessions[key];
        let (overload_end, margin) = (session.get_overload_end(), session.get_margin());
        for index in 0..session.subflows.len() {
            let subflow = &mut session.subflows[index];
            if now >= subflow.reply_at {
                subflow.reply_at = Instant::NEVER;
                subflow.due_progress.get_or_insert(false);
            }
            if now >= subflow.padding_at {
                subflow.padding_at = Instant::NEVER;
                self.circuits[subflow.circuit].request_padding(Lane::Interactive, subflow.get_max_unanswered_size());
                wake_lane(&mut self.wakes, subflow, Lane::Interactive);
            }
            if now >= subflow.get_probe_time() {
                subflow.due_progress = Some(true);
            }
            if now >= subflow.get_suspect_time(margin).max(overload_end) {
                let (circuit, segment_end) = (subflow.circuit, subflow.mark_suspect(now));
                let is_masked = (1..=session.channels[INTERACTIVE].sender.acknowledged()).contains(&segment_end);
                // The hedge asks for a reply even if it has no data, so that the far end learns of the suspicion.
                let hedged_count = session.count_hedged_subflows();
                if !is_masked && index + 2 == hedged_count && !session.subflows[index + 1].is_awaiting_reply() {
                    session.subflows[index + 1].due_progress = Some(true);
                }
                if self.is_client {
                    self.session_events.push_back((key, SessionEvent::Timeout { circuit, is_masked }));
                }
            }
        }
        if now >= session.ack_at {
            // A download that has gone quiet may have lost its path, which only a reply can tell.
            let is_quiet = now - session.bulk_received_at.unwrap_or(now) > get_ack_delay(session.rtt()) / 2;
            session.bulk_received_at.take_if(|_| is_quiet);
            session.ack_at = Instant::NEVER;
            if session.owes_ack || !session.streams.is_empty() {
                session.request_progress(is_quiet);
            }
        }
        if now >= session.flush_at {
            session.flush_at = Instant::NEVER;
            session.urgent_end = session.channels[INTERACTIVE].sender.end();
            session.request_progress(true);
        }
        if now >= session.trim_at {
            session.trim_at = Instant::NEVER;
            session.channels.iter_mut().for_each(|channel| channel.sender.trim_buffer());
            session.interactive_queue.shrink_to_fit();
            session.memory.shrink_to(session.count_retained_bytes());
        }
        for lane in Lane::ALL.into_iter().skip(1) {
            if now >= session.get_stall_time(&session.channels[lane as usize]) {
                session.handle_stall(now, lane, self.is_client);
                let channel = &session.channels[lane as usize];
                if let Some(carrier) = channel.carrier.filter(|_| channel.stall.get_stall().is_some()) {
                    self.circuits[carrier].request_padding(lane, channel.sender.retained());
                }
            }
        }
        self.schedule_session(now, key);
    }
}

impl Session {
    /// The client moves the session once it knows that the receiver lacks the data although a subflow works: from a reply
    /// if it is the sender, and from `Stalled` if it is the receiver.
    fn handle_stall(&mut self, now: Instant, lane: Lane, is_client: bool) {
        let carrier = self.channels[lane as usize].carrier.and_then(|it| self.find_subflow(it)).map(|it| it.id);
        let (is_saturated, channel) = (self.is_path_saturated(now), &mut self.channels[lane as usize]);
        channel.stall.record_timeout(now, is_saturated);
        channel.needs_probe = true;
        // While no subflow answers, more signals would only pile up.
        if let (Some(subflow), Some(Stall { offset, is_repeated, .. })) = (carrier, channel.stall.get_stall())
            && !is_client
            && self.subflows.iter().any(|it| !it.is_suspect())
        {
            self.push_report(&Signal::Stalled { subflow, lane, offset, is_repeated });
            self.urgent_end = self.channels[INTERACTIVE].sender.end();
        }
        let count = self.count_hedged_subflows();
        self.subflows[..count]
            .iter_mut()
            .filter(|it| !it.is_awaiting_reply())
            .for_each(|it| it.due_progress = Some(true));
    }
}
