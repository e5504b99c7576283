//! The path of a cell through a relay.

use slotmap::SlotMap;

use super::{Circuit, CircuitKey, CircuitSide, Relay, Side, queue::BlockPool};
use crate::{
    Instant,
    link::{Attachment, Connection, Fill, LinkId, LinkTable},
    node::CellSource,
    onion,
    wire::{Lane, Payload, Reason, Violation, get_body, get_body_mut},
};

/// An empty queue keeps this much capacity, so that a busy circuit does not allocate.
const RETAINED_QUEUE_CAPACITY: usize = 16;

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
            queues.iter_mut().for_each(|queue| queue.release_unused_capacity());
            circuit.has_grown_queue = queues.iter().any(|queue| queue.capacity() > RETAINED_QUEUE_CAPACITY);
            circuit.has_grown_queue
        });
    }
}

struct Source<'a> {
    forwarder: &'a mut Forwarder,
    circuits: &'a mut SlotMap<CircuitKey, Box<Circuit>>,
}

impl CellSource<CircuitSide> for Source<'_> {
    fn write_cell(
        &mut self,
        _: Instant,
        CircuitSide { key, side }: CircuitSide,
        lane: Lane,
        payload: &mut Payload,
    ) -> Fill {
        let Some(circuit) = self.circuits.get_mut(key) else { return Fill::Nothing };
        let source = circuit.get_attachment(side.opposite());
        let queue = &mut circuit.queues[side as usize][lane as usize];
        if let Some(reply) = circuit.reply.take_if(|_| (side, lane) == (Side::Previous, Lane::Interactive)) {
            payload.fill(0);
            get_body_mut(payload)[..reply.len()].copy_from_slice(&reply);
        } else if let (Some(freed_count), Some(source)) = (queue.pop_cell(payload, &mut self.forwarder.pool), source) {
            self.forwarder.forwarded_cell_count += 1;
            if freed_count > 0 {
                self.forwarder.record_freed_cells(source, lane, freed_count);
            }
        } else {
            return Fill::Nothing;
        }
        // Backward cells are sealed as they leave, so that this relay's own replies take their turn in the counter.
        if let (Side::Previous, Some(layer)) = (side, &mut circuit.layer) {
            layer.seal(lane, payload);
        }
        if queue.is_empty() { Fill::Last } else { Fill::More }
    }
}

impl Relay {
    /// An error ends the circuit.
    pub(super) fn handle_cells(
        &mut self,
        now: Instant,
        CircuitSide { key, side }: CircuitSide,
        lane: Lane,
        mut payloads: &mut [Payload],
    ) -> Result<(), Reason> {
        // A cell for this relay may end the circuit.
        while !payloads.is_empty()
            && let Some(circuit) = self.circuits.get_mut(key)
        {
            let own_index = check_cells(circuit, side, lane, payloads)?;
            let (passing, rest) = payloads.split_at_mut(own_index);
            if !passing.is_empty() {
                let destination = circuit.get_attachment(side.opposite()).filter(|_| circuit.is_extended);
                let destination = destination.ok_or(Violation::UnexpectedMessage)?;
                let queue = &mut circuit.queues[side.opposite() as usize][lane as usize];
                if queue.is_empty() {
                    self.links.wake_lane(destination, lane);
                }
                queue.push_cells(passing, &mut self.forwarder.pool);
                self.forwarder.queued_cell_count += passing.len();
                if queue.capacity() > RETAINED_QUEUE_CAPACITY && !std::mem::replace(&mut circuit.has_grown_queue, true)
                {
                    self.forwarder.grown_circuits.push(key);
                }
            }
            let Some((own_cell, rest)) = rest.split_first_mut() else { break };
            self.links.free_cells(circuit.previous, lane, 1);
            self.handle_own_cell(now, key, get_body(own_cell))?;
            payloads = rest;
        }
        Ok(())
    }
}

/// Checks cells from `side` and opens forward ones, up to and including the first that is addressed to this relay.
/// Returns that cell's index, or the number of cells if there is none.
fn check_cells(circuit: &mut Circuit, side: Side, lane: Lane, payloads: &mut [Payload]) -> Result<usize, Reason> {
    if side == Side::Next {
        let is_valid = |payload| onion::are_slots_unused(payload, circuit.hop_index) && !onion::is_innermost(payload);
        return if payloads.iter().all(is_valid) { Ok(payloads.len()) } else { Err(Reason::IntegrityFailure) };
    }
    let layer = circuit.layer.as_mut().ok_or(Violation::UnexpectedMessage)?;
    for (index, payload) in payloads.iter_mut().enumerate() {
        layer.open(lane, payload).map_err(|_| Reason::IntegrityFailure)?;
        if onion::is_innermost(payload) {
            return Ok(index);
        }
    }
    Ok(payloads.len())
}
