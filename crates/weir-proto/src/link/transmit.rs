//! Chooses what a link sends next: control frames, then interactive cells, then paced bulk cells.

use super::{BulkLimit, CircuitControl, Connection, Link, Slot, credit::Permit, get_circuit, get_notice_bit};
use crate::{
    Instant,
    node::CellSource,
    time::to_u32,
    wire::{CELL_SIZE, Frame, Lane, RecordWriter, RunHeader},
};

/// Room for any frame that has no variable-length field.
const SMALL_FRAME_SIZE: usize = 48;
const MAX_IDS_PER_DESTROY: usize = 128;
const MAX_GOSSIP_FRAGMENT_SIZE: usize = 4096;

/// What a node did when it was asked for a cell.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fill {
    Nothing,
    Last,
    More,
}

impl<T: Copy> Link<T> {
    /// Returns the number of cells written. `allowance` is what the bandwidth limit leaves for bulk cells.
    pub(super) fn write_record(
        &mut self,
        now: Instant,
        connection: Connection,
        writer: &mut RecordWriter<'_>,
        allowance: usize,
        source: &mut impl CellSource<T>,
    ) -> usize {
        match connection {
            Connection::Interactive => {
                self.write_control(now, writer);
                let mut cell_count = self.write_cells(now, Lane::Interactive, usize::MAX, writer, source);
                if cell_count > 0 {
                    self.rate.record_interactive(cell_count * CELL_SIZE);
                }
                self.write_gossip(writer);
                if !self.bulk_connection.has_moved() {
                    cell_count += self.write_bulk_cells(now, writer, allowance, source);
                }
                self.write_ping(now, writer);
                cell_count
            }
            Connection::Bulk if self.bulk_connection.has_moved() => {
                let cell_count = self.write_bulk_cells(now, writer, allowance, source);
                if std::mem::take(&mut self.bulk_connection.is_keepalive_due) && writer.is_empty() {
                    writer.write_frame(&Frame::Padding);
                }
                if !writer.is_empty() {
                    self.bulk_connection.record_sent(now, writer.len());
                }
                cell_count
            }
            Connection::Bulk => 0,
        }
    }

    /// Whether `write_record` may have something for the interactive connection or, if not paced, for either.
    pub(super) fn has_pending_output(&self) -> bool {
        self.has_urgent_output() || !self.circuit_control.is_empty() || self.receiver.get_report_urgency().is_some()
    }

    /// Whether a received record has left something that must not wait for another write.
    pub(super) fn has_urgent_output(&self) -> bool {
        let control = &self.control;
        control.ping
            || control.pong.is_some()
            || control.link_credit
            || control.link_blocked
            || control.returned
            || control.reclaim.is_some()
            || self.bulk_connection.is_keepalive_due
            || self.bulk_connection.is_move_pending()
            || control.circuit_credit
    }

    fn write_control(&mut self, now: Instant, writer: &mut RecordWriter<'_>) {
        // The writer starts with room for a cell, so these fixed-size frames fit.
        let control = &mut self.control;
        control.link_credit |= self.receiver.get_report_urgency().is_some();
        control.circuit_credit = false;
        let (limit, initial_window) = self.receiver.create_report();
        let bulk_connection_bytes = self.bulk_connection.received_bytes;
        let frames = [
            control.welcome.take(),
            control.pong.take().map(|(sent_at, received_at)| Frame::Pong {
                sent_at,
                received_at: received_at.as_micros(),
                bulk_connection_bytes,
            }),
            std::mem::take(&mut control.link_credit).then_some(Frame::LinkCredit { limit, initial_window }),
            std::mem::take(&mut control.link_blocked).then_some(Frame::Blocked(None)),
            std::mem::take(&mut control.returned).then_some(Frame::Returned { total: self.sender.returned() }),
            control.reclaim.take().map(|keep| Frame::Reclaim { keep }),
            self.bulk_connection.is_move_pending().then_some(Frame::BulkMoved),
        ];
        for frame in frames.iter().flatten() {
            writer.write_frame(frame);
        }
        if self.bulk_connection.is_move_pending() {
            self.bulk_connection.finish_move();
            self.rate.record_connection_change(now);
        }
        while let Some(&(slot, control)) = self.circuit_control.front()
            && writer.remaining() >= SMALL_FRAME_SIZE
            && self.write_circuit_control(now, slot, control, writer)
        {
            self.circuit_control.pop_front();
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
                let (freed, limit) = state.receiver.create_report(&self.receiver, lane, now, self.liveness.rtt());
                writer.write_frame(&Frame::Credit { circuit: slot.id, lane, freed, limit })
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

    fn write_gossip(&mut self, writer: &mut RecordWriter<'_>) {
        let Some((bytes, offset)) = &mut self.outgoing_gossip else { return };
        let room = writer.remaining().saturating_sub(2 * SMALL_FRAME_SIZE).min(MAX_GOSSIP_FRAGMENT_SIZE);
        let end = bytes.len().min(*offset + room);
        let is_last = end == bytes.len();
        if end > *offset && writer.write_frame(&Frame::Gossip { is_last, fragment: &bytes[*offset..end] }) {
            *offset = end;
            self.outgoing_gossip.take_if(|_| is_last);
        }
    }

    fn write_ping(&mut self, now: Instant, writer: &mut RecordWriter<'_>) {
        let is_refresh_due = !writer.is_empty() && self.pings.is_refresh_due(now, writer.len() >= CELL_SIZE);
        let heartbeat_ms = to_u32(self.liveness.heartbeat_interval.as_millis());
        if (self.control.ping || self.rate.is_ping_due(now, self.bulk_limit) || is_refresh_due)
            && writer.write_frame(&Frame::Ping { sent_at: now.as_micros(), heartbeat_ms })
        {
            self.control.ping = false;
            self.pings.record_ping(now);
            self.rate.record_ping(now);
        }
    }

    fn write_bulk_cells(
        &mut self,
        now: Instant,
        writer: &mut RecordWriter<'_>,
        allowance: usize,
        source: &mut impl CellSource<T>,
    ) -> usize {
        if self.select_lane(Lane::Bulk).is_none() {
            self.bulk_limit = BulkLimit::None;
            return 0;
        }
        let paced_count = self.rate.get_allowance(now) / CELL_SIZE;
        let cell_count = self.write_cells(now, Lane::Bulk, paced_count.min(allowance), writer, source);
        self.bulk_connection.count_cells(cell_count as u32);
        let limit = if self.select_lane(Lane::Bulk).is_none() {
            Some(BulkLimit::None)
        } else if cell_count == paced_count {
            Some(BulkLimit::Pacing)
        } else {
            (cell_count == allowance).then_some(BulkLimit::Bandwidth)
        };
        self.bulk_limit = limit.unwrap_or(BulkLimit::None);
        self.rate.record_paced(now, cell_count * CELL_SIZE, limit);
        cell_count
    }

    /// Returns the number of cells written.
    fn write_cells(
        &mut self,
        now: Instant,
        lane: Lane,
        max_count: usize,
        writer: &mut RecordWriter<'_>,
        source: &mut impl CellSource<T>,
    ) -> usize {
        let mut cell_count = 0;
        while cell_count < max_count
            && writer.has_room_for_cell()
            && let Some((slot, uses_floor)) = self.select_lane(lane)
        {
            let circuit = &mut self.circuits[slot.index as usize];
            let state = &mut circuit.lanes[lane as usize];
            let header = RunHeader { circuit: slot.id, lane, uses_floor };
            let scheduler = &mut self.schedulers[lane as usize];
            // Parked lanes rejoin one per selection, and must not wait longer because this lane sends a run.
            let run_limit = if uses_floor || !self.parked[lane as usize].is_empty() {
                1
            } else {
                state.sender.count_link_permits(&self.sender, lane).min(scheduler.count_turn_cells().into()) as usize
            };
            let mut run_length = 0;
            for payload in writer.get_cell_space(header).iter_mut().take(run_limit.min(max_count - cell_count)) {
                let fill = source.write_cell(now, circuit.owner, lane, payload);
                state.has_cells = fill == Fill::More;
                if fill != Fill::Nothing {
                    state.sender.spend(&mut self.sender, uses_floor);
                    state.recent_cell_count = state.recent_cell_count.saturating_add(1);
                    scheduler.charge_current(state.is_in_burst(lane));
                    run_length += 1;
                }
                if !state.has_cells {
                    break;
                }
            }
            if run_length > 0 {
                writer.commit_cells(header, run_length);
                cell_count += run_length;
            }
        }
        cell_count
    }

    /// Returns the circuit whose turn it is, and whether its cell must use the floor. Each step removes an entry
    /// that some earlier event added, so the cost per cell is constant on average.
    fn select_lane(&mut self, lane: Lane) -> Option<(Slot, bool)> {
        let (scheduler, parked) = (&mut self.schedulers[lane as usize], &mut self.parked[lane as usize]);
        // Lanes that waited for link credit rejoin one per cell, so a grant does not cost a pass over all of them.
        while self.sender.has_credit()
            && let Some(slot) = parked.pop_front()
        {
            let Some(circuit) = get_circuit(&mut self.circuits, slot) else { continue };
            let state = &mut circuit.lanes[lane as usize];
            state.is_parked = false;
            if let (true, Permit::LinkCredit) = (state.has_cells, state.sender.get_permit(&self.sender, lane))
                && !std::mem::replace(&mut state.is_scheduled, true)
            {
                scheduler.push_backlogged(slot);
                break;
            }
        }
        loop {
            let slot = scheduler.current()?;
            let Some(circuit) = get_circuit(&mut self.circuits, slot) else {
                scheduler.remove_current();
                continue;
            };
            let state = &mut circuit.lanes[lane as usize];
            if !state.has_cells {
                state.is_scheduled = !scheduler.retire_current(state.is_in_burst(lane));
                continue;
            }
            match state.sender.get_permit(&self.sender, lane) {
                Permit::LinkCredit => return Some((slot, false)),
                Permit::Floor => return Some((slot, true)),
                permit => {
                    scheduler.remove_current();
                    state.is_scheduled = false;
                    if permit == Permit::WaitForLinkCredit && !std::mem::replace(&mut state.is_parked, true) {
                        parked.push_back(slot);
                    }
                }
            }
        }
    }
}
