//! The signals that a stream writes to its session's channels, and those that it gets from them.

use std::time::Duration;

use weir_directory::Protocol;

use super::{Phase, Stream};
use crate::{
    Instant,
    endpoint::{Engine, SessionKey, StreamKey, session::ChannelSender, timeouts::get_ack_delay},
    wire::{Lane, Outcome, Reason, Signal, Violation},
};

/// The time that a service gets to accept a stream whose `Open` leaves near its `refusal_deadline`, or later.
const MIN_ACCEPT_TIMEOUT: Duration = Duration::from_secs(1);

impl Stream {
    /// Whether its bytes are UDP datagrams.
    pub(in crate::endpoint) fn is_flow(&self) -> bool {
        self.destination.as_ref().is_some_and(|destination| destination.protocol == Protocol::Udp)
    }

    pub(in crate::endpoint) fn has_output(&self, lane: Lane) -> bool {
        if self.is_open_held || (lane == Lane::Interactive && self.held_until.is_some() && self.phase == Phase::Open) {
            return false;
        }
        let pending = &self.pending;
        let has_ack = (pending.ack || pending.urgent_ack || pending.flush || pending.reclaim.is_some())
            && self.phase == Phase::Open;
        let has_control =
            lane == Lane::Interactive && (pending.open || pending.end || pending.returned.is_some() || has_ack);
        // Data on a paced lane could overtake the `Open`.
        let may_send = if lane == Lane::Interactive { self.is_live() } else { self.phase == Phase::Open };
        has_control || (may_send && self.send.get_pending_lane() == Some(lane))
    }

    /// Returns whether the far application may be waiting for what was written.
    pub(in crate::endpoint) fn write_control(
        &mut self,
        now: Instant,
        rtt: Duration,
        sender: &mut ChannelSender,
    ) -> bool {
        let (stream, mut is_urgent) = (self.id.index, false);
        if std::mem::take(&mut self.pending.open) {
            let granted = self.grant_credit(now, rtt);
            let (service, destination) = (self.service.clone(), self.destination.clone());
            let timeout = (self.refusal_deadline - (now + rtt)).max(MIN_ACCEPT_TIMEOUT);
            let (has_replica, timeout_ms) = (self.has_replica, timeout.as_millis().try_into().unwrap_or(0));
            sender.push_signal(&Signal::Open { stream, service, granted, destination, has_replica, timeout_ms });
            (self.phase, is_urgent) = (Phase::Opening, true);
        }
        if let Some(total) = self.pending.returned.take() {
            sender.push_signal(&Signal::Returned { stream, total });
        }
        let confirmed = self.receive.confirmed();
        if self.phase == Phase::Open {
            if let Some(lease) = self.lease.filter(|_| std::mem::take(&mut self.pending.lease)) {
                sender.push_signal(&Signal::Lease { stream, lease });
            }
            if self.pending.ack || self.pending.urgent_ack || confirmed != self.acknowledged {
                sender.push_signal(&Signal::Ack { stream, confirmed, granted: self.grant_credit(now, rtt) });
                is_urgent |= std::mem::take(&mut self.pending.urgent_ack);
                (self.pending.ack, self.acknowledged) = (false, confirmed);
                if self.receive.is_confirmed() {
                    self.ack_at = Instant::NEVER;
                } else if !self.is_closing() {
                    self.ack_at = (self.delivered_at + get_ack_delay(rtt)).max(self.ack_at);
                }
            }
            if std::mem::take(&mut self.pending.flush) {
                sender.push_signal(&Signal::Flush { stream });
                is_urgent = true;
            }
            if let Some(keep) = self.pending.reclaim.take() {
                sender.push_signal(&Signal::Reclaim { stream, keep: keep as u64 });
            }
        }
        if let (true, Phase::Ended(outcome)) = (std::mem::take(&mut self.pending.end), self.phase) {
            sender.push_signal(&Signal::End { stream, outcome, confirmed });
            is_urgent = true;
        }
        is_urgent
    }

    /// Writes data up to the channel offset `max_end`, and the FIN if it is next. Returns whether it wrote anything.
    pub(in crate::endpoint) fn write_data(&mut self, lane: Lane, sender: &mut ChannelSender, max_end: u64) -> bool {
        if !self.is_live() {
            return false;
        }
        let (stream, (offset, data)) = (self.id.index, self.send.get_pending_data(lane));
        let size = sender.push_data(stream, offset, data, max_end.saturating_sub(sender.end()) as usize);
        self.send.mark_sent(size);
        let final_offset = self.send.take_fin();
        final_offset.into_iter().for_each(|offset| sender.push_signal(&Signal::Fin { stream, offset }));
        size > 0 || final_offset.is_some()
    }
}

impl Engine {
    pub(in crate::endpoint) fn handle_stream_signal(
        &mut self,
        now: Instant,
        session: SessionKey,
        lane: Lane,
        signal: Signal,
        data: &[u8],
    ) -> Result<(), Violation> {
        let (Signal::Data { stream: index, .. }
        | Signal::Ack { stream: index, .. }
        | Signal::Fin { stream: index, .. }
        | Signal::End { stream: index, .. }
        | Signal::Flush { stream: index }
        | Signal::Lease { stream: index, .. }
        | Signal::Reclaim { stream: index, .. }
        | Signal::Returned { stream: index, .. }) = signal
        else {
            return Err(Violation::UnexpectedMessage);
        };
        // The stream has ended here, and the far end has its `End` or will get it.
        let Some(&key) = self.sessions[session].streams.get(&index) else { return Ok(()) };
        match (self.streams[key].phase, &signal) {
            (Phase::Unsent, _) => return Err(Violation::UnexpectedMessage),
            (_, &Signal::End { outcome, confirmed, .. }) => return self.handle_end(now, key, outcome, confirmed),
            (Phase::Ended(_), _) => return Ok(()),
            // A connector sends nothing but `End` for a stream until the service has accepted it.
            (Phase::Opening, _) if self.is_client => self.mark_stream_open(now, key),
            _ => {}
        }
        let stream = &mut self.streams[key];
        match signal {
            Signal::Data { .. } | Signal::Fin { .. } if stream.is_aborting => {}
            Signal::Data { .. } if stream.is_outdated && !stream.receive.has_final_offset() => {
                self.end_stream(now, key, Outcome::Reset(Reason::UnknownService));
            }
            Signal::Data { offset, .. } => {
                stream.receive.insert(offset, data)?;
                if lane == Lane::Interactive {
                    stream.interactive_received_end = offset.saturating_add(data.len() as u64);
                }
                let session = &mut self.sessions[session];
                stream.pending.ack |= session.take_ack_request();
                stream.is_path_saturated = lane != Lane::Interactive && session.is_path_saturated(now);
                if lane == Lane::Bulk && now < session.get_ack_hold_end() && stream.held_until.is_none() {
                    stream.held_until = Some(session.get_ack_hold_end());
                    self.schedule_stream(now, key);
                }
                // The driver's response to the event schedules the stream, once for a whole batch of cells.
                self.signal_ready(key);
            }
            Signal::Fin { offset, .. } => {
                stream.receive.set_final_offset(offset)?;
                self.signal_ready(key);
            }
            Signal::Ack { confirmed, granted, .. } => {
                stream.send.apply_confirmation(confirmed)?;
                stream.send.apply_grant(granted);
                stream.release_surplus();
                if stream.take_read_wakeup() {
                    self.signal_ready(key);
                }
                self.advance_stream(now, key);
            }
            Signal::Flush { .. } => {
                stream.reader.start_flush(now);
                stream.ack_at = now;
                self.advance_stream(now, key);
            }
            Signal::Lease { lease, .. } if self.is_client => stream.lease = Some(lease),
            Signal::Lease { .. } => return Err(Violation::UnexpectedMessage),
            Signal::Reclaim { keep, .. } => {
                stream.pending.returned = Some(stream.send.return_credit(keep.max(stream.read_capacity as u64)));
                self.enqueue_stream(now, key);
            }
            Signal::Returned { total, .. } => {
                stream.receive.apply_return(total)?;
                stream.release_surplus();
                // Data that crossed the `Reclaim` may have used what was left.
                stream.pending.urgent_ack |= stream.needs_credit();
                self.enqueue_stream(now, key);
            }
            _ => unreachable!("the first match admits no other signal"),
        }
        Ok(())
    }

    fn handle_end(&mut self, now: Instant, key: StreamKey, outcome: Outcome, confirmed: u64) -> Result<(), Violation> {
        let stream = &mut self.streams[key];
        if stream.is_live() {
            stream.send.apply_confirmation(confirmed)?;
        }
        let outcome = match outcome {
            // An application sees a clean close only after it has been given the far end's FIN.
            Outcome::Complete if !stream.receive.is_fin_delivered() => {
                Outcome::Reset(Reason::Protocol(Violation::UnexpectedMessage))
            }
            // The far application has closed its socket, which needs no FIN and takes no more data.
            Outcome::Complete if stream.send.confirmed_offset() < stream.send.end() => {
                Outcome::Reset(Reason::ApplicationReset)
            }
            Outcome::Refused(reason) if !self.is_client || stream.phase == Phase::Open => Outcome::Reset(reason),
            outcome => outcome,
        };
        self.remove_stream(now, key, outcome);
        Ok(())
    }
}
