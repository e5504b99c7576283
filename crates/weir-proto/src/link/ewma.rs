//! Tor's circuit scheduler: the lane with the lowest decaying count of cells goes next. See `journal/scheduler.md`.

use std::{cmp::Reverse, collections::BinaryHeap, marker::PhantomData, time::Duration};

use super::Slot;
use crate::{Instant, wire::CircuitId};

const HALF_LIFE: Duration = Duration::from_secs(30);
const RESCALE_INTERVAL: Duration = Duration::from_secs(10);

/// The bits of a count, which sort like the count because it is not negative, and the slot.
type Entry = Reverse<(u64, u32, u32)>;

/// Instead of decaying every count, it raises what a cell adds, and rescales the counts at intervals.
#[derive(Debug)]
pub(super) struct Scheduler<K> {
    heap: BinaryHeap<Entry>,
    /// By slot index, each with the circuit that it belongs to.
    counts: Vec<(CircuitId, f64)>,
    increment: f64,
    rescaled_at: Instant,
    key: PhantomData<K>,
}

impl Default for Scheduler<Slot> {
    fn default() -> Self {
        Self {
            heap: BinaryHeap::new(),
            counts: Vec::new(),
            increment: 1.0,
            rescaled_at: Instant::ZERO,
            key: PhantomData,
        }
    }
}

fn get_slot(&Reverse((_, index, id)): &Entry) -> Slot {
    Slot { index, id: CircuitId(id) }
}

impl Scheduler<Slot> {
    pub fn set_time(&mut self, now: Instant) {
        self.increment = (now - self.rescaled_at).div_duration_f64(HALF_LIFE).min(1000.0).exp2();
        if now - self.rescaled_at >= RESCALE_INTERVAL {
            let factor = std::mem::replace(&mut self.increment, 1.0).recip();
            self.counts.iter_mut().for_each(|(_, count)| *count *= factor);
            let rescale = |Reverse((bits, index, id))| Reverse(((f64::from_bits(bits) * factor).to_bits(), index, id));
            self.heap = std::mem::take(&mut self.heap).into_iter().map(rescale).collect();
            self.rescaled_at = now;
        }
    }

    pub fn push_sparse(&mut self, slot: Slot) {
        let index = slot.index as usize;
        if index >= self.counts.len() {
            self.counts.resize(index + 1, (slot.id, 0.0));
        }
        if self.counts[index].0 != slot.id {
            self.counts[index] = (slot.id, 0.0);
        }
        self.heap.push(Reverse((self.counts[index].1.to_bits(), slot.index, slot.id.0)));
    }

    pub fn push_backlogged(&mut self, slot: Slot) {
        self.push_sparse(slot);
    }

    pub fn current(&self) -> Option<Slot> {
        self.heap.peek().map(get_slot)
    }

    pub fn charge_current(&mut self, _is_in_burst: bool) {
        if let Some(mut entry) = self.heap.peek_mut() {
            let (bits, index, _) = &mut entry.0;
            self.counts[*index as usize].1 += self.increment;
            *bits = self.counts[*index as usize].1.to_bits();
        }
    }

    pub fn retire_current(&mut self, _is_in_burst: bool) -> bool {
        self.heap.pop();
        true
    }

    pub fn remove_current(&mut self) -> Option<Slot> {
        self.heap.pop().as_ref().map(get_slot)
    }

    pub fn is_empty(&self) -> bool {
        self.heap.is_empty()
    }

    pub fn len(&self) -> usize {
        self.heap.len()
    }

    pub fn retain(&mut self, is_live: impl Fn(&Slot) -> bool) {
        self.heap.retain(|entry| is_live(&get_slot(entry)));
    }
}
