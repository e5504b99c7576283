//! Handles the stream messages that the far endpoint sends.

use std::time::Duration;

use super::{CircuitKey, Engine, Phase, SessionKey, StreamKey};
use crate::{
    Instant,
    time::to_u32,
    wire::{Lane, Message, Outcome, Reason, Violation, count_chunk_cells, get_body_size},
};

/// What a full chunk holds at most beside its data: a `Data` header and an `AckRequest`.
const MAX_HEADER_SIZE: usize = 48;

impl Engine {
    /// Handles a message from the far endpoint's layer that both roles treat alike. An error ends the circuit.
    pub(crate) fn handle_message(
        &mut self,
        now: Instant,
        circuit_key: CircuitKey,
        message: Message<'_>,
        data: &[u8],
        is_client: bool,
    ) -> Result<(), Violation> {
        let Some(circuit) = self.circuits.get(circuit_key) else { return Ok(()) };
        let index = match message {
            Message::Data { stream, .. }
            | Message::Ack { stream, .. }
            | Message::Fin { stream, .. }
            | Message::Probe { stream }
            | Message::End { stream, .. }
            | Message::EndAck { stream }
            | Message::AckRequest { stream, .. } => stream,
            Message::Resumed { stream, .. } if is_client => stream,
            Message::BulkAck { cell_count, rtt_us } => {
                if let Some(session_key) = circuit.session {
                    let session = &mut self.sessions[session_key];
                    session.bulk_window.apply_ack(now, cell_count, Duration::from_micros(rtt_us.into()));
                    if !session.bulk_scheduler.is_empty() {
                        self.wake_session(session_key, Lane::Bulk);
                    }
                }
                return Ok(());
            }
            Message::Ping { sent_at } => {
                self.send_to_hop(circuit_key, circuit.layers.len() - 1, &Message::Pong { sent_at });
                return Ok(());
            }
            Message::Pong { sent_at } => {
                let session = circuit.session.map(|session| &mut self.sessions[session]);
                if let Some(session) = session.filter(|session| session.ping_sent_at.as_micros() == sent_at) {
                    let rtt = now - session.ping_sent_at;
                    (session.is_rtt_stable, session.rtt) = (rtt.abs_diff(session.rtt) < rtt / 4, rtt);
                }
                return Ok(());
            }
            _ => return Err(Violation::UnexpectedMessage),
        };
        // Late cells from a circuit that the session has left stop here.
        let Some(session_key) = circuit.session else { return Ok(()) };
        let session = &mut self.sessions[session_key];
        session.received_at = now;
        match (session.streams.get(&index).copied(), message) {
            (key, Message::End { outcome, confirmed, .. }) => {
                self.send_reply(session_key, Message::EndAck { stream: index });
                key.into_iter().for_each(|key| self.handle_end(now, key, outcome, confirmed, is_client));
            }
            (key, Message::AckRequest { cell_count, .. }) => {
                session.ack_request_count = session.ack_request_count.saturating_add(1);
                let rtt_us = to_u32(session.rtt.as_micros());
                self.send_reply(session_key, Message::BulkAck { cell_count, rtt_us });
                if let Some(key) = key.filter(|&key| self.streams[key].phase == Phase::Open) {
                    self.streams[key].pending.ack = true;
                    self.enqueue_stream(key);
                }
            }
            (None, Message::Ack { .. } | Message::Probe { .. }) => self.reply_unknown_stream(session_key, index),
            (None, _) => {}
            (Some(key), message) if self.streams[key].is_live() => {
                self.handle_stream_message(now, key, message, data, is_client)?;
            }
            (Some(key), Message::EndAck { .. }) => self.remove_stream(now, key, Outcome::Complete),
            (Some(_), _) => {}
        }
        Ok(())
    }

    pub(crate) fn reply_unknown_stream(&mut self, session: SessionKey, stream: u64) {
        self.send_reply(session, Message::End { stream, outcome: Outcome::Reset(Reason::StreamUnknown), confirmed: 0 });
    }

    /// The client has sent the `Open` of a stream that exists again, after a break.
    pub(crate) fn handle_repeated_open(&mut self, key: StreamKey, limit: u64) {
        if self.streams[key].is_live() {
            self.streams[key].send.raise_limit(limit);
        }
    }

    fn handle_stream_message(
        &mut self,
        now: Instant,
        key: StreamKey,
        message: Message<'_>,
        data: &[u8],
        is_client: bool,
    ) -> Result<(), Violation> {
        match (self.streams[key].phase, &message) {
            (Phase::Unsent, _) => return Err(Violation::UnexpectedMessage),
            // A connector sends nothing but probes for a stream until the service has accepted it.
            (Phase::Opening, Message::Data { .. } | Message::Ack { .. } | Message::Fin { .. }) if is_client => {
                self.mark_stream_open(now, key, true);
            }
            _ => {}
        }
        let stream = &mut self.streams[key];
        match message {
            Message::Data { offset, .. } => {
                stream.receive.insert(offset, data)?;
                stream.is_in_transfer =
                    offset > 0 && get_body_size(count_chunk_cells(data.len())) - data.len() <= MAX_HEADER_SIZE;
                // The driver's response to the event schedules the stream, once for a whole batch of cells.
                self.signal_ready(key);
            }
            Message::Fin { offset, .. } => {
                stream.receive.set_final_offset(offset)?;
                self.signal_ready(key);
            }
            Message::Ack { received, confirmed, limit, .. } => {
                stream.send.apply_ack(received, confirmed)?;
                stream.send.raise_limit(limit);
                stream.release_surplus();
                if stream.take_read_wakeup() {
                    self.signal_ready(key);
                }
                self.advance_stream(now, key);
            }
            Message::Resumed { cause, .. } if stream.interruption.is_none() => {
                self.interrupt_stream(now, key, &cause);
                self.resume_stream(now, key);
            }
            Message::Probe { .. } => {
                stream.pending.ack = true;
                self.schedule_stream(now, key);
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_end(&mut self, now: Instant, key: StreamKey, outcome: Outcome, confirmed: u64, is_client: bool) {
        let stream = &mut self.streams[key];
        stream.send.apply_final_confirmation(confirmed);
        let has_finished = stream.send.is_finished() && stream.receive.is_fin_delivered();
        let outcome = match outcome {
            // An application sees a clean close only after it has been given the far end's FIN.
            Outcome::Complete if !has_finished => Outcome::Reset(Violation::UnexpectedMessage.into()),
            Outcome::Refused(reason) if !is_client || stream.phase == Phase::Open => Outcome::Reset(reason),
            outcome => outcome,
        };
        self.remove_stream(now, key, outcome);
    }
}
