//! Chooses what a link sends next: control frames, then interactive cells, then paced bulk cells.

use weir_directory::Role;

use super::{
    BulkLimit, CircuitControl, Class, Connection, Link, OutputUrgency, Slot,
    accounts::Accounts,
    credit::{LaneReport, LinkReport},
    get_circuit, get_notice_bit,
};
use crate::{
    Instant,
    link::CellSource,
    time::to_u32,
    wire::{CELL_SIZE, Capabilities, Frame, RUN_HEADER_SIZE, RecordWriter},
};

/// Room for any frame that has no variable-length field.
const SMALL_FRAME_SIZE: usize = 48;
const MAX_IDS_PER_DESTROY: usize = 128;
const MAX_GOSSIP_FRAGMENT_SIZE: usize = 4096;
/// A quarter of the first window, so that credit returns before it is used up.
const MAX_UPDATE_FRAGMENT_SIZE: usize = super::MIN_UPDATE_WINDOW as usize / 4;

impl<T: Copy> Link<T> {
    pub(super) fn write_record(
        &mut self,
        now: Instant,
        connection: Connection,
        writer: &mut RecordWriter<'_>,
        accounts: &mut Accounts,
        source: &mut impl CellSource<T>,
    ) {
        if self.bulk.connections.retiring.contains(connection) {
            if self.bulk.connections.keepalives.remove(connection) {
                writer.write_frame(&Frame::Retire);
            }
            return;
        }
        for frame in self.bulk.take_report_frames(now, connection).iter().flatten() {
            writer.write_frame(frame);
        }
        if let Some((header, runs)) = self.bulk.take_repair(now, connection, writer.remaining() - SMALL_FRAME_SIZE) {
            writer.write_frame(&Frame::Paced(header));
            return writer.write_runs(&runs);
        }
        if connection == Connection::Interactive {
            if self.get_output_urgency() != OutputUrgency::None {
                self.write_control(now, writer, accounts);
            }
            let cell_count = self.write_cells(now, (Class::Interactive, usize::MAX), writer, accounts, source);
            self.write_gossip(now, writer, accounts);
            self.write_ping(now, writer);
            // A paced record has already counted the prepaid cells.
            self.bulk.record_interactive_bytes(now, writer.len().min(cell_count * CELL_SIZE + SMALL_FRAME_SIZE));
        }
        // Paced cells get their own record on the interactive connection, since it may have to wait for its turn.
        if connection == self.bulk.current_connection() && (connection != Connection::Interactive || writer.is_empty())
        {
            self.write_paced_record(now, writer, accounts, source);
        }
        if self.bulk.connections.keepalives.remove(connection) && writer.is_empty() {
            writer.write_frame(&self.bulk.create_keepalive(now, connection, self.liveness.rtt()));
        }
    }

    /// Whether a received record has left something that must not wait for another write.
    pub(super) fn has_urgent_output(&self) -> bool {
        let control = &self.control;
        control.ping
            || control.pong.is_some()
            || control.link_credit
            || control.link_blocked
            || control.returned
            || control.gossip_request
            || control.update_credit > 0
            || self.update_sender.as_ref().is_some_and(|sender| sender.credit_size > 0)
            || control.reclaim.is_some()
            || self.bulk.has_interactive_output()
            || control.circuit_credit
    }

    fn write_control(&mut self, now: Instant, writer: &mut RecordWriter<'_>, accounts: &Accounts) {
        // The writer starts with `MIN_RECORD_CAPACITY` bytes, so these fixed-size frames fit.
        let control = &mut self.control;
        let (LinkReport { limit, initial_window, account_window, interactive_reserve }, is_new) =
            self.receiver.create_report();
        control.link_credit |= is_new;
        let frames = [
            control.welcome.take(),
            (!std::mem::replace(&mut control.has_sent_capabilities, true)).then_some(Frame::Capabilities(
                Capabilities {
                    has_transfers: self.dial.as_ref().is_some_and(|dial| dial.accepts_transfers),
                    ..Capabilities::LINK
                },
            )),
            self.bulk.take_allocation(),
            control.pong.and_then(|_| self.bulk.receiver.take_confirmation()),
            control
                .pong
                .take()
                .map(|(sent_at, received_at)| Frame::Pong { sent_at, received_at: received_at.as_micros() }),
            std::mem::take(&mut control.link_credit).then_some(Frame::LinkCredit {
                limit,
                initial_window,
                account_window,
                interactive_reserve,
            }),
            std::mem::take(&mut control.link_blocked).then_some(Frame::Blocked(None)),
            std::mem::take(&mut control.returned).then_some(Frame::Returned { total: self.sender.returned() }),
            std::mem::take(&mut control.gossip_request).then_some(Frame::GossipRequest),
            Some(std::mem::take(&mut control.update_credit))
                .filter(|&size| size > 0)
                .map(|size| Frame::UpdateCredit { size }),
            control.reclaim.take().map(|keep| Frame::Reclaim { keep }),
            std::mem::take(&mut self.bulk.connections.is_request_pending)
                .then_some(Frame::ConnectionRequest { count: self.bulk.connections.requested_count() }),
        ];
        for frame in frames.iter().flatten() {
            writer.write_frame(frame);
        }
        while self.shares.spread_frames.pop_if(|frame| writer.write_frame(frame)).is_some() {}
        while let Some(&(slot, control)) = self.circuit_control.front()
            && writer.remaining() >= SMALL_FRAME_SIZE
            && self.write_circuit_control(now, slot, control, writer, accounts)
        {
            self.circuit_control.pop_front();
        }
        if self.circuit_control.is_empty() {
            (self.control.circuit_credit, self.control.circuit_frames) = (false, false);
        }
        self.write_destroys(writer);
    }

    /// Returns whether the entry is done with.
    fn write_circuit_control(
        &mut self,
        now: Instant,
        slot: Slot,
        control: CircuitControl,
        writer: &mut RecordWriter<'_>,
        accounts: &Accounts,
    ) -> bool {
        let Some(circuit) = get_circuit(&mut self.circuits, slot) else { return true };
        match control {
            CircuitControl::Handshake => {
                let frame = circuit.handshake_frame.as_deref().and_then(weir_directory::decode::<Frame>);
                let is_written = frame.is_none_or(|frame| writer.write_frame(&frame));
                circuit.handshake_frame.take_if(|_| is_written);
                is_written
            }
            CircuitControl::Credit(lane) => {
                let state = &mut circuit.lanes[lane as usize];
                state.is_report_queued = false;
                let share = &mut self.shares.entries[circuit.share];
                let (part_count, rtt) = (accounts.count_window_parts(share), self.liveness.rtt());
                let LaneReport { freed, limit, part_count } =
                    state.receiver.create_report(&self.receiver, (&mut share.credit, part_count), lane, now, rtt);
                writer.write_frame(&Frame::Credit { circuit: slot.id, lane, freed, limit, part_count })
            }
            CircuitControl::Blocked(lane) => writer.write_frame(&Frame::Blocked(Some((slot.id, lane)))),
            CircuitControl::Notice(notice) => {
                circuit.queued_notices &= !get_notice_bit(notice);
                writer.write_frame(&Frame::Notice { circuit: slot.id, notice })
            }
        }
    }

    fn write_destroys(&mut self, writer: &mut RecordWriter<'_>) {
        while let Some((teardown, ids)) = self.destroyed.front_mut() {
            let remaining_count = ids.len().saturating_sub(MAX_IDS_PER_DESTROY);
            let circuits = ids[remaining_count..].to_vec();
            if !writer.write_frame(&Frame::Destroy { teardown: teardown.clone(), circuits }) {
                return;
            }
            self.destroyed_count -= ids.len() - remaining_count;
            ids.truncate(remaining_count);
            self.destroyed.pop_front_if(|(_, ids)| ids.is_empty());
        }
    }

    /// Writes one fragment of the gossip, or else of the separate update.
    fn write_gossip(&mut self, now: Instant, writer: &mut RecordWriter<'_>, accounts: &mut Accounts) {
        let is_update = self.outgoing_gossip.is_none();
        let (gossip, max_size) = match (&mut self.outgoing_gossip, &mut self.update_sender) {
            (Some(gossip), _) => (&mut **gossip, MAX_GOSSIP_FRAGMENT_SIZE),
            (None, Some(sender)) => (&mut sender.gossip, sender.credit_size.min(MAX_UPDATE_FRAGMENT_SIZE)),
            (None, None) => return,
        };
        let mut room = writer.remaining().saturating_sub(2 * SMALL_FRAME_SIZE).min(max_size);
        // A revocation or a failover may be waiting for gossip, so that is paid for afterwards.
        if is_update {
            room = self.gossip_grant.request_bytes(now, self.id, accounts, room);
        }
        let (fragment, is_last) = gossip.get_fragment(room);
        let size = fragment.len();
        let frame = if is_update { Frame::Update { is_last, fragment } } else { Frame::Gossip { is_last, fragment } };
        if size == 0 || !writer.write_frame(&frame) {
            return;
        }
        self.gossip_grant.spend_bytes(size);
        gossip.record_sent(size);
        if is_update {
            self.update_sender.iter_mut().for_each(|sender| sender.credit_size -= size);
            self.update_sender.take_if(|_| is_last);
        } else {
            self.outgoing_gossip.take_if(|_| is_last);
        }
    }

    fn write_ping(&mut self, now: Instant, writer: &mut RecordWriter<'_>) {
        let is_refresh_due = !writer.is_empty() && self.pings.is_refresh_due(now, writer.len() >= CELL_SIZE);
        let heartbeat_ms = to_u32(self.liveness.get_announced_interval().as_millis());
        if (self.control.ping || is_refresh_due)
            && writer.write_frame(&Frame::Ping { sent_at: now.as_micros(), heartbeat_ms })
        {
            self.control.ping = false;
            self.pings.record_ping(now);
        }
    }

    fn write_paced_record(
        &mut self,
        now: Instant,
        writer: &mut RecordWriter<'_>,
        accounts: &mut Accounts,
        source: &mut impl CellSource<T>,
    ) {
        self.bulk_limit = BulkLimit::None;
        if self.select_turn(now, Class::Paced, accounts).is_none() {
            self.bulk.record_underuse();
            return self.bulk.select_connection(now);
        }
        let Some((header, size)) = self.bulk.poll_record(now, self.liveness.rtt()) else {
            self.bulk_limit = BulkLimit::Pacing;
            return self.bulk.select_connection(now);
        };
        self.adapt_quantum(now);
        self.bulk.set_weight(now, self.shares.get_weight());
        let start = writer.len();
        if header.is_report_requested
            && let Some(demand) = self.bulk.update_demand(now)
            && self.peer.role == Role::Connector
        {
            self.bulk.take_loss_frame().iter().chain([&demand]).for_each(|frame| _ = writer.write_frame(frame));
        }
        writer.write_frame(&Frame::Paced(header));
        let max_count = (size.saturating_sub(writer.len() + RUN_HEADER_SIZE) / CELL_SIZE).max(1);
        let runs_start = writer.len();
        let cell_count = self.write_cells(now, (Class::Paced, max_count), writer, accounts, source);
        if cell_count == 0 {
            self.bulk.record_underuse();
            return writer.truncate(start);
        }
        // Prepaid cells follow on the interactive connection, and count as part of this record.
        let byte_count = (writer.len() - start).max(cell_count * CELL_SIZE);
        let (runs, may_repeat) = (writer.get_bytes(runs_start), self.peer_capabilities.has_repeated_records);
        self.bulk.record_sent(now, header, byte_count, runs, may_repeat);
        self.bulk.reserve_repair_memory(self.receiver.pool());
    }
}
