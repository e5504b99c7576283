//! Packs a session's messages into cells, when the link asks for one.

use std::time::Duration;

use super::{CircuitKey, Engine, Phase, SessionKey, Stream, StreamKey};
use crate::{
    Instant,
    link::Fill,
    node::CellSource,
    wire::{BodyWriter, Lane, Message, Payload, count_chunk_cells, get_body_mut},
};

/// While a transfer needs credit, the RTT that sizes its window is measured this often.
const RTT_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Each answer takes a cell, so once a second would cost 0.8% of 1 Mbit/s.
const STABLE_RTT_REFRESH_INTERVAL: Duration = Duration::from_secs(4);
/// Bounds the share of those answers in a transfer that gets only a few cells per second.
const ACK_REQUESTS_PER_PING: u8 = 3;

impl Stream {
    fn has_output(&self, lane: Lane) -> bool {
        let pending = &self.pending;
        let has_control = match lane {
            Lane::Interactive => {
                pending.open || pending.probe || pending.end || (pending.ack && self.phase == Phase::Open)
            }
            Lane::Short => false,
            Lane::Bulk => pending.bulk_probe,
        };
        has_control || (self.is_live() && self.send.get_pending_lane() == Some(lane))
    }

    /// Returns whether everything fitted.
    fn write_control(&mut self, now: Instant, rtt: Duration, writer: &mut BodyWriter<'_>) -> bool {
        let stream = self.id.index;
        if self.pending.open {
            let limit = self.grant_credit(now, rtt);
            if !writer.write_message(&Message::Open { stream, service: self.service.clone(), limit }) {
                return false;
            }
            (self.pending.open, self.phase) = (false, Phase::Opening);
        }
        let (received, confirmed) = self.receive.get_ack();
        if self.phase == Phase::Open && (self.pending.ack || (received, confirmed) != self.acknowledged) {
            let limit = self.grant_credit(now, rtt);
            if !writer.write_message(&Message::Ack { stream, received, confirmed, limit }) {
                self.pending.ack = true;
                return false;
            }
            (self.pending.ack, self.acknowledged, self.ack_at) = (false, (received, confirmed), Instant::NEVER);
        }
        self.pending.probe = self.pending.probe && !writer.write_message(&Message::Probe { stream });
        if let (true, Phase::Ended(outcome)) = (self.pending.end, self.phase) {
            self.pending.end = !writer.write_message(&Message::End { stream, outcome, confirmed });
        }
        !self.pending.probe && !self.pending.end
    }

    fn write_data(&mut self, lane: Lane, writer: &mut BodyWriter<'_>) {
        if !self.is_live() {
            return;
        }
        let (stream, (offset, length)) = (self.id.index, self.send.get_pending_range(lane));
        if let Some(output) = writer.write_data(stream, offset, length) {
            self.send.transmit(output);
        }
        if let Some(offset) = self.send.get_pending_fin()
            && writer.write_message(&Message::Fin { stream, offset })
        {
            self.send.mark_fin_sent();
        }
    }
}

impl Engine {
    /// Puts the stream in the queue of each lane for which it has something.
    pub(super) fn enqueue_stream(&mut self, key: StreamKey) {
        for lane in Lane::ALL {
            let stream = &mut self.streams[key];
            let Some(session_key) = stream.session.filter(|_| stream.has_output(lane)) else { continue };
            if !std::mem::replace(&mut stream.is_queued[lane as usize], true) {
                let session = &mut self.sessions[session_key];
                match lane {
                    Lane::Interactive => session.interactive_queue.push_back(key),
                    Lane::Short | Lane::Bulk => session.bulk_scheduler.push_sparse(key),
                }
            }
            self.wake_session(session_key, lane);
        }
    }

    /// Returns whether more is waiting.
    fn write_interactive_messages(
        &mut self,
        now: Instant,
        session_key: SessionKey,
        writer: &mut BodyWriter<'_>,
    ) -> bool {
        let session = &mut self.sessions[session_key];
        while session.replies.pop_front_if(|reply| writer.write_message(reply)).is_some() {}
        if !session.replies.is_empty() {
            return true;
        }
        while let session = &mut self.sessions[session_key]
            && let Some(&key) = session.interactive_queue.front()
        {
            let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.session == Some(session_key)) else {
                session.interactive_queue.pop_front();
                continue;
            };
            let rtt_interval = if session.is_rtt_stable { STABLE_RTT_REFRESH_INTERVAL } else { RTT_REFRESH_INTERVAL };
            let needs_rtt = session.ack_request_count >= ACK_REQUESTS_PER_PING || stream.is_ack_urgent();
            let is_rtt_due = now - session.ping_sent_at > rtt_interval && stream.is_live() && needs_rtt;
            if !stream.write_control(now, session.rtt, writer) {
                return true;
            }
            if is_rtt_due && stream.phase == Phase::Open && stream.receive.delivered() > 0 {
                writer.write_message(&Message::Ping { sent_at: now.as_micros() });
                (session.ping_sent_at, session.ack_request_count) = (now, 0);
            }
            stream.write_data(Lane::Interactive, writer);
            let (is_cell_full, has_room) = (stream.has_output(Lane::Interactive), stream.take_read_wakeup());
            session.interactive_queue.pop_front();
            stream.is_queued[Lane::Interactive as usize] = false;
            self.enqueue_stream(key);
            if has_room {
                self.signal_ready(key);
            }
            if is_cell_full {
                return true;
            }
        }
        false
    }

    /// Returns whether more is waiting.
    fn write_bulk_messages(&mut self, now: Instant, session_key: SessionKey, writer: &mut BodyWriter<'_>) -> bool {
        let session = &mut self.sessions[session_key];
        let window_probe = session.window_probe.take();
        if session.bulk_window.is_full() {
            if let Some((stream, cell_count)) = window_probe {
                writer.write_message(&Message::AckRequest { stream, cell_count });
            }
            return false;
        }
        while let session = &mut self.sessions[session_key]
            && let Some(key) = session.bulk_scheduler.current().filter(|_| session.is_bulk_allowed)
        {
            let Some(stream) = self.streams.get_mut(key).filter(|stream| stream.session == Some(session_key)) else {
                session.bulk_scheduler.remove_current();
                continue;
            };
            if !stream.has_output(Lane::Bulk) {
                stream.is_queued[Lane::Bulk as usize] = !session.bulk_scheduler.retire_current(false);
                continue;
            }
            let size = stream.send.get_pending_range(Lane::Bulk).1.min(writer.remaining());
            if let Some(cell_count) = session.bulk_window.record_bytes(now, size) {
                writer.write_message(&Message::AckRequest { stream: stream.id.index, cell_count });
            }
            let probe = Message::Probe { stream: stream.id.index };
            stream.pending.bulk_probe = stream.pending.bulk_probe && !writer.write_message(&probe);
            stream.write_data(Lane::Bulk, writer);
            session.bulk_scheduler.charge_current(count_chunk_cells(size), false);
            let (is_cell_full, is_fin_left) = (stream.has_output(Lane::Bulk), stream.send.get_pending_fin().is_some());
            if stream.take_read_wakeup() {
                self.signal_ready(key);
            }
            if is_fin_left {
                self.enqueue_stream(key);
            }
            if is_cell_full {
                return true;
            }
        }
        false
    }
}

impl CellSource<CircuitKey> for Engine {
    fn write_cells(&mut self, now: Instant, key: CircuitKey, lane: Lane, cells: &mut [Payload]) -> Fill {
        let Some(circuit) = self.circuits.get_mut(key) else { return Fill::NOTHING };
        if lane == Lane::Interactive && circuit.write_outbox_cell(&mut cells[0]) {
            return Fill { cell_count: 1, has_more: !circuit.outbox.is_empty() || circuit.session.is_some() };
        }
        let Some(session) = circuit.session else { return Fill::NOTHING };
        let mut writer = BodyWriter::new(get_body_mut(cells));
        let has_more = match lane {
            Lane::Interactive => self.write_interactive_messages(now, session, &mut writer),
            Lane::Short => false,
            Lane::Bulk => self.write_bulk_messages(now, session, &mut writer),
        };
        match writer.finish() {
            0 => Fill::NOTHING,
            body_size => Fill { cell_count: self.circuits[key].layers.seal_chunk(lane, cells, body_size), has_more },
        }
    }
}
