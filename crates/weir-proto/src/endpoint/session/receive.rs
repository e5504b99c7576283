//! Handles the messages that arrive on a subflow.

use std::time::Duration;

use super::{INTERACTIVE, MAX_SUBFLOW_COUNT, SessionEvent, stall::Stall};
use crate::{
    Instant,
    endpoint::{CircuitKey, Engine, SessionKey, timeouts::get_ack_delay},
    wire::{Lane, Message, Progress, Signal, Violation, read_message},
};

pub(super) const ACK_MARGIN: Duration = Duration::from_millis(20);

/// What a node does with the signals that the engine cannot handle alone.
pub(crate) trait SignalHandler {
    fn get_engine(&mut self) -> &mut Engine;

    /// Returns the signal if it is left to the engine. It may remove the session.
    fn intercept_signal(&mut self, now: Instant, session: SessionKey, signal: Signal) -> Option<Signal>;

    /// A channel that has carried an invalid signal cannot continue on any subflow.
    fn fail_session(&mut self, now: Instant, session: SessionKey, violation: Violation);

    /// Handles a message from the far endpoint's layer. An error ends the circuit.
    fn handle_message(
        &mut self,
        now: Instant,
        circuit: CircuitKey,
        lane: Lane,
        message: Message<'_>,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let engine = self.get_engine();
        let Some(session) = engine.circuits.get(circuit).and_then(|circuit| circuit.session) else { return Ok(()) };
        match message {
            Message::Segment { offset, needs_ack } => {
                let result = engine.insert_segment(now, session, circuit, lane, (offset, bytes), needs_ack).and_then(
                    |(completed, rest)| {
                        self.handle_signals(now, session, lane, &completed)?;
                        self.handle_signals(now, session, lane, rest)
                    },
                );
                result.unwrap_or_else(|violation| self.fail_session(now, session, violation));
                Ok(())
            }
            Message::Progress(progress) if lane == Lane::Interactive => {
                engine.handle_progress(now, session, circuit, &progress)
            }
            Message::Ping { sent_at } => {
                engine.send_to_hop(circuit, engine.circuits[circuit].layers.len() - 1, &Message::Pong { sent_at });
                Ok(())
            }
            // No session has a flow, and a datagram of an unknown flow is dropped.
            Message::Datagram { .. } | Message::Pong { .. } | Message::Unknown => Ok(()),
            _ => Err(Violation::UnexpectedMessage),
        }
    }

    fn handle_signals(&mut self, now: Instant, key: SessionKey, lane: Lane, mut bytes: &[u8]) -> Result<(), Violation> {
        while self.get_engine().sessions.contains_key(key)
            && let Some((signal, data)) = read_message(&mut bytes)?
        {
            if lane != Lane::Interactive
                && !matches!(signal, Signal::Data { .. } | Signal::Fin { .. } | Signal::Unknown)
            {
                return Err(Violation::UnexpectedMessage);
            }
            if let Some(signal) = self.intercept_signal(now, key, signal) {
                self.get_engine().handle_signal(now, key, lane, signal, data)?;
            }
        }
        Ok(())
    }
}

impl Engine {
    fn insert_segment<'a>(
        &mut self,
        now: Instant,
        key: SessionKey,
        circuit: CircuitKey,
        lane: Lane,
        (offset, bytes): (u64, &'a [u8]),
        needs_ack: bool,
    ) -> Result<super::channel::Signals<'a>, Violation> {
        let session = &mut self.sessions[key];
        let receiver = &mut session.channels[lane as usize].receiver;
        let (previous_end, signals) = (receiver.received(), receiver.insert(offset, bytes)?);
        let added_count = receiver.received() - previous_end;
        if self.is_client && lane != Lane::Interactive && added_count > 0 {
            let rtt = session.rtt();
            session.throughput.record_delivery(now, added_count, rtt);
        }
        if lane != Lane::Interactive {
            session.interactive_allowance.pacer.record_paced_delivery(now, added_count as usize);
        }
        if lane == Lane::Bulk {
            session.record_bulk_arrival(now);
            session.throughput.bulk_delivered_at = now;
            session.bulk_received_at = self.is_client.then_some(now);
        }
        if lane == Lane::Interactive {
            if session.channels[INTERACTIVE].receiver.received() > previous_end {
                session.has_hedge_won = session.find_index(circuit) != Some(0);
            }
        } else if needs_ack || !session.owes_ack {
            session.owes_ack = true;
            // A stream's `Ack` is due a little sooner, and then serves for both.
            session.ack_at = session.ack_at.min(now + get_ack_delay(session.rtt()) + ACK_MARGIN);
            if needs_ack {
                session.is_ack_requested = true;
                match session.get_ack_hold_end() {
                    ends_at if now < ends_at => session.ack_at = session.ack_at.min(ends_at + ACK_MARGIN),
                    _ => session.request_progress(false),
                }
            }
            self.schedule_session(now, key);
        }
        Ok(signals)
    }

    fn handle_progress(
        &mut self,
        now: Instant,
        key: SessionKey,
        circuit: CircuitKey,
        progress: &Progress,
    ) -> Result<(), Violation> {
        let session = &mut self.sessions[key];
        let Some(index) = session.find_index(circuit) else { return Ok(()) };
        let subflow = &mut session.subflows[index];
        let (was_suspect, previous_answered_at) = (subflow.is_suspect(), subflow.answered_at);
        let sample = subflow.handle_progress(now, progress);
        let (answered_at, has_recovered) = (subflow.answered_at, was_suspect && !subflow.is_suspect());
        match sample {
            Some(rtt) if index == 0 => session.interactive_allowance.pacer.record_sample(now, subflow.id, rtt),
            Some(_) => session.interactive_allowance.pacer.record_alternative_delay(subflow.get_queue_delay()),
            None => {}
        }
        // A far end that is hedging has waited long enough.
        if progress.needs_reply && progress.is_hedging {
            subflow.due_progress.get_or_insert(false);
        }
        if progress.is_hedging && self.is_client && !session.subflows[0].is_awaiting_reply() {
            session.subflows[0].due_progress = Some(true);
        }
        if progress.needs_reply {
            session.answer_end = session.channels[INTERACTIVE].sender.end();
        }
        session.is_peer_hedging = progress.is_hedging;
        session.has_hedge_won &= progress.is_hedging;
        let (rtt, mut events) = (session.rtt(), [sample.map(|it| SessionEvent::Sample(circuit, it)), None, None]);
        events[1] = has_recovered.then_some(SessionEvent::Recovered);
        let is_saturated = session.is_path_saturated(now);
        let mut busy_carrier = None;
        for (lane, channel) in Lane::ALL.into_iter().zip(&mut session.channels) {
            let received = progress.received[lane as usize];
            // Bulk data waits behind its own circuit's short lane, which is no stall.
            if busy_carrier.is_some() && busy_carrier == channel.carrier {
                channel.stall.start_interval(now, received, channel.sender.retained() as u64);
            }
            let added_count = received.saturating_sub(channel.sender.acknowledged());
            if channel.sender.apply_ack(received)? {
                channel.is_blocked = false;
                if lane != Lane::Interactive {
                    channel.window.apply_ack(now, received, rtt, is_saturated);
                    channel.window.measure_backlog(now, received, channel.sender.end());
                    session.interactive_allowance.pacer.record_paced_delivery(now, added_count as usize);
                    if self.is_client {
                        session.throughput.record_delivery(now, added_count, rtt);
                    }
                    if lane == Lane::Bulk {
                        session.throughput.bulk_delivered_at = now;
                    }
                    busy_carrier = channel.carrier;
                    channel.stall.apply_ack(now, received, channel.sender.retained() as u64);
                }
            }
            if let Some(Stall { found_at, is_repeated, .. }) = channel.stall.get_stall()
                && sample.is_some()
                && found_at <= answered_at
            {
                events[2] = channel.carrier.map(|circuit| SessionEvent::Stalled { circuit, lane, is_repeated });
            }
        }
        session.memory.shrink_to(2 * session.count_excess_bytes(Lane::Interactive, 0));
        session.deferred.recent_refusal_count = 0;
        if self.is_client {
            self.session_events.extend(events.into_iter().flatten().map(|event| (key, event)));
        }
        // The first answer on a transferred circuit may have no sample, since its delay counts from the predecessor's message.
        let is_answer = sample.is_some() || answered_at > previous_answered_at;
        if is_answer && session.outage().is_some_and(|outage| answered_at >= outage.noticed_at) {
            self.end_outage(now, key);
        }
        self.schedule_session(now, key);
        Ok(())
    }

    fn handle_signal(
        &mut self,
        now: Instant,
        key: SessionKey,
        lane: Lane,
        signal: Signal,
        data: &[u8],
    ) -> Result<(), Violation> {
        let session = &mut self.sessions[key];
        match signal {
            Signal::Routing(routing)
                if !self.is_client && routing.order.len() <= MAX_SUBFLOW_COUNT && routing.relays.len() <= 3 =>
            {
                session.adopt_routing(now, *routing);
            }
            Signal::Stalled { subflow, lane, offset, is_repeated } if self.is_client => {
                // Behind a full queue, the data arrives before this signal does.
                if session.channels[lane as usize].receiver.received() <= offset
                    && let Some(subflow) = session.subflows.iter().find(|it| it.id == subflow)
                {
                    self.session_events
                        .push_back((key, SessionEvent::Stalled { circuit: subflow.circuit, lane, is_repeated }));
                }
            }
            Signal::Break(report) => self.handle_break(now, key, &report),
            Signal::Unknown => {}
            signal => return self.handle_stream_signal(now, key, lane, signal, data),
        }
        Ok(())
    }
}
