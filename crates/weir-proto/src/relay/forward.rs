//! The path of a cell through a relay.

use slotmap::SlotMap;

use super::{Circuit, CircuitKey, CircuitSide, Relay, Side};
use crate::{
    Instant,
    link::{Attachment, Connection, Fill, LinkId, LinkTable},
    node::CellSource,
    onion,
    wire::{Lane, Payload, Reason, Violation, get_body, get_body_mut},
};

/// Enough spare buffers for a few batches. More would keep memory after a peak.
const MAX_SPARE_BUFFERS: usize = 2048;
/// An empty queue keeps this much capacity, so that a busy circuit does not allocate.
const RETAINED_QUEUE_CAPACITY: usize = 16;

#[derive(Default)]
pub(super) struct Forwarder {
    /// Used last in, first out, so that the next cell goes to a buffer that is still in the cache.
    #[expect(clippy::vec_box, reason = "the boxes move between this list and the queues without a copy")]
    spare_buffers: Vec<Box<Payload>>,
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

    fn copy_to_buffer(&mut self, payload: &Payload) -> Box<Payload> {
        self.queued_cell_count += 1;
        match self.spare_buffers.pop() {
            Some(mut buffer) => {
                buffer.copy_from_slice(payload);
                buffer
            }
            None => Box::new(*payload),
        }
    }

    fn recycle_buffer(&mut self, buffer: Box<Payload>) {
        self.queued_cell_count -= 1;
        if self.spare_buffers.len() < MAX_SPARE_BUFFERS {
            self.spare_buffers.push(buffer);
        }
    }

    pub fn release_idle_memory(&mut self, circuits: &mut SlotMap<CircuitKey, Box<Circuit>>) {
        if std::mem::replace(&mut self.forwarded_at_last_release, self.forwarded_cell_count)
            == self.forwarded_cell_count
        {
            self.spare_buffers = Vec::new();
        }
        self.grown_circuits.retain(|&key| {
            let Some(circuit) = circuits.get_mut(key) else { return false };
            let queues = circuit.queues.as_flattened_mut();
            queues.iter_mut().for_each(|queue| queue.shrink_to(2 * queue.len()));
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
        now: Instant,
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
        } else if let (Some(buffer), Some(source)) = (queue.pop_front(), source) {
            payload.copy_from_slice(&*buffer);
            self.forwarder.recycle_buffer(buffer);
            self.forwarder.forwarded_cell_count += 1;
            circuit.last_progress_at = now;
            match self.forwarder.freed_runs.last_mut() {
                Some((last, last_lane, cell_count)) if (*last, *last_lane) == (source, lane) => *cell_count += 1,
                _ => self.forwarder.freed_runs.push((source, lane, 1)),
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
        payloads: &mut [Payload],
    ) -> Result<(), Reason> {
        for payload in payloads {
            // A cell for this relay may have ended the circuit.
            let Some(circuit) = self.circuits.get_mut(key) else { break };
            if side == Side::Previous {
                let layer = circuit.layer.as_mut().ok_or(Violation::UnexpectedMessage)?;
                layer.open(lane, payload).map_err(|_| Reason::IntegrityFailure)?;
                if onion::is_innermost(payload) {
                    self.links.free_cells(circuit.previous, lane, 1);
                    self.handle_own_cell(now, key, get_body(payload))?;
                    continue;
                }
            } else if !onion::are_slots_unused(payload, circuit.hop_index) || onion::is_innermost(payload) {
                return Err(Reason::IntegrityFailure);
            }
            let destination = circuit.get_attachment(side.opposite()).filter(|_| circuit.is_extended);
            let destination = destination.ok_or(Violation::UnexpectedMessage)?;
            let queue = &mut circuit.queues[side.opposite() as usize][lane as usize];
            queue.push_back(self.forwarder.copy_to_buffer(payload));
            if queue.len() == 1 {
                circuit.last_progress_at = now;
                self.links.wake_lane(destination, lane);
            } else if queue.len() > RETAINED_QUEUE_CAPACITY && !std::mem::replace(&mut circuit.has_grown_queue, true) {
                self.forwarder.grown_circuits.push(key);
            }
        }
        Ok(())
    }
}
