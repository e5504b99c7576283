//! Answers a client's request for a sample of its circuit.

use super::{CircuitKey, Relay, Side, queue::CellQueue};
use crate::{
    Instant,
    wire::{CELL_SIZE, CpuLoad, HopSample, LinkSample},
};

impl Relay {
    pub(super) fn sample_circuit(&mut self, now: Instant, key: CircuitKey) -> HopSample {
        let circuit = &self.circuits[key];
        let mut sample_side = |side: Side| {
            let cell_count: usize = circuit.queues[side as usize].iter().map(CellQueue::len).sum();
            let sample_link = |attachment| self.links.sample_link(now, attachment, cell_count * CELL_SIZE);
            circuit.get_attachment(side).map_or(LinkSample::default(), sample_link)
        };
        HopSample {
            taken_at: now.as_micros(),
            forward: sample_side(Side::Next),
            backward: sample_side(Side::Previous),
            is_impaired: self.links.get_cpu_load(now) > CpuLoad::Normal
                || self.shared.get_measured_impairment().is_degraded(),
            endpoint: None,
        }
    }
}
