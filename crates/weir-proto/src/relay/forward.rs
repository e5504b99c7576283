//! The path of a cell through a relay.

use slotmap::SlotMap;

use super::{Circuit, CircuitKey, CircuitSide, Relay, Side, queue::BlockPool};
use crate::{
    Instant,
    link::{Attachment, CellSource, Connection, Fill, LinkId, LinkTable, credit::CreditPool},
    onion::{Layer, Recipient},
    wire::{CpuLoad, Lane, Payload, Reason, Violation},
};

#[derive(Default)]
pub(super) struct Forwarder {
    pool: BlockPool,
    /// Runs of cells that left during one record, by the lane that must return their credit.
    freed_runs: Vec<(Attachment, Lane, u64)>,
    /// Circuits whose queues have grown and may be trimmed once they are idle.
    grown_circuits: Vec<CircuitKey>,
    pub queued_cell_count: usize,
    pub forwarded_cell_count: u64,
    forwarded_at_last_release: u64,
}

impl Forwarder {
    pub fn write_record(
        &mut self,
        now: Instant,
        links: &mut LinkTable<CircuitSide>,
        circuits: &mut SlotMap<CircuitKey, Box<Circuit>>,
        link: LinkId,
        connection: Connection,
        buffer: &mut [u8],
    ) -> usize {
        let length = links.poll_transmit(now, link, connection, buffer, &mut Source { forwarder: self, circuits });
        for (attachment, lane, cell_count) in self.freed_runs.drain(..) {
            links.free_cells(attachment, lane, cell_count);
        }
        length
    }

    fn record_freed_cells(&mut self, source: Attachment, lane: Lane, count: usize) {
        self.queued_cell_count -= count;
        match self.freed_runs.last_mut() {
            Some((last, last_lane, total)) if (*last, *last_lane) == (source, lane) => *total += count as u64,
            _ => self.freed_runs.push((source, lane, count as u64)),
        }
    }

    pub fn release_idle_memory(&mut self, circuits: &mut SlotMap<CircuitKey, Box<Circuit>>) {
        if std::mem::replace(&mut self.forwarded_at_last_release, self.forwarded_cell_count)
            == self.forwarded_cell_count
        {
            self.pool = BlockPool::default();
        }
        self.grown_circuits.retain(|&key| {
            let Some(circuit) = circuits.get_mut(key) else { return false };
            let queues = circuit.queues.as_flattened_mut();
            circuit.has_grown_queue =
                queues.iter_mut().fold(false, |has_grown, it| it.release_unused_capacity() | has_grown);
            circuit.has_grown_queue
        });
    }
}

struct Source<'a> {
    forwarder: &'a mut Forwarder,
    circuits: &'a mut SlotMap<CircuitKey, Box<Circuit>>,
}

impl CellSource<CircuitSide> for Source<'_> {
    fn write_cells(
        &mut self,
        _: Instant,
        CircuitSide { key, side }: CircuitSide,
        lane: Lane,
        cells: &mut [Payload],
    ) -> Fill {
        let circuit = self.circuits.get_mut(key).filter(|it| side == Side::Previous || !it.is_awaiting_transfer);
        let Some(circuit) = circuit else { return Fill::NOTHING };
        let source = circuit.get_attachment(side.opposite());
        let queue = &mut circuit.queues[side as usize][lane as usize];
        // Backward cells gain the layer as they leave, so that this relay's own replies take their turn in the counter.
        let mut layer = circuit.layer.as_mut().filter(|_| side == Side::Previous);
        if let Some(layer) = &mut layer
            && let Some(reply) = circuit.reply.take_if(|_| lane == Lane::Interactive)
        {
            let size = layer.seal_fragment(&reply, &mut cells[0]);
            debug_assert_eq!(size, reply.len(), "every reply fits in one cell");
            return Fill { cell_count: 1, has_more: !queue.is_empty() };
        }
        let (cell_count, freed_count) = queue.pop_cells(cells, &mut self.forwarder.pool);
        self.forwarder.forwarded_cell_count += cell_count as u64;
        if let (Some(source), 1..) = (source, freed_count) {
            self.forwarder.record_freed_cells(source, lane, freed_count);
        }
        if let Some(layer) = layer {
            layer.encrypt_cells(lane, &mut cells[..cell_count]);
        }
        Fill { cell_count, has_more: !queue.is_empty() }
    }

    fn get_upstream_load(&self, CircuitSide { key, side }: CircuitSide) -> CpuLoad {
        self.circuits.get(key).map_or(CpuLoad::Normal, |circuit| circuit.upstream_loads[side as usize])
    }
}

impl Relay {
    /// For the driver, whose sockets hold the cells that have left this relay's queues.
    pub fn credit_pool(&self) -> &CreditPool {
        &self.shared.credit_pool
    }

    /// An error ends the circuit.
    pub(super) fn handle_cells(
        &mut self,
        now: Instant,
        CircuitSide { key, side }: CircuitSide,
        (lane, load, is_deferrable): (Lane, CpuLoad, bool),
        mut payloads: &mut [Payload],
    ) -> Result<(), Reason> {
        // A message for this relay may end the circuit.
        while !payloads.is_empty()
            && let Some(circuit) = self.circuits.get_mut(key)
        {
            let (passing_count, recipient) = match (side, &mut circuit.layer) {
                (Side::Next, _) => (payloads.len(), Recipient::DeeperLayer),
                (Side::Previous, Some(layer)) => remove_layer(layer, lane, payloads)?,
                (Side::Previous, None) => return Err(Violation::UnexpectedMessage.into()),
            };
            if side == Side::Previous {
                circuit.client_silent_at = Instant::NEVER;
            }
            circuit.upstream_loads[side.opposite() as usize] = load;
            if passing_count > 0 {
                // Without a next hop, this is a cell for this relay whose marker was altered.
                let destination = circuit.get_attachment(side.opposite()).filter(|_| circuit.is_extended);
                let destination = destination.ok_or(Reason::IntegrityFailure)?;
                let queue = &mut circuit.queues[side.opposite() as usize][lane as usize];
                if is_deferrable {
                    self.links.wake_deferrable_lane(destination, lane, passing_count);
                } else {
                    self.links.wake_lane(destination, lane);
                }
                queue.push_cells(&payloads[..passing_count], &mut self.forwarder.pool);
                self.forwarder.queued_cell_count += passing_count;
                circuit.activity.cell_count = circuit.activity.cell_count.wrapping_add(passing_count as u32);
                if queue.has_several_blocks() && !std::mem::replace(&mut circuit.has_grown_queue, true) {
                    self.forwarder.grown_circuits.push(key);
                }
            }
            let Recipient::ThisLayer(message) = recipient else { break };
            self.links.free_cells(circuit.previous, lane, 1);
            message.map_or(Ok(()), |message| self.handle_own_message(now, key, &message))?;
            payloads = &mut payloads[passing_count + 1..];
        }
        Ok(())
    }
}

/// Removes the layer from forward cells, up to and including the first that is addressed to this relay. Returns the
/// number of cells before that one, and its contents.
fn remove_layer(layer: &mut Layer, lane: Lane, cells: &mut [Payload]) -> Result<(usize, Recipient), Reason> {
    if lane != Lane::Interactive {
        layer.decrypt_cells(lane, cells);
        return Ok((cells.len(), Recipient::DeeperLayer));
    }
    for (index, cell) in cells.iter_mut().enumerate() {
        let recipient = layer.open_interactive_cell(cell).map_err(|_| Reason::IntegrityFailure)?;
        if recipient != Recipient::DeeperLayer {
            return Ok((index, recipient));
        }
    }
    Ok((cells.len(), Recipient::DeeperLayer))
}
