//! Deficit round robin with fq_codel's rule for sparse flows, used among circuits and among streams.
//!
//! A flow whose owner says that it is in a short burst stays sparse beyond one quantum. `journal/scheduler.md` compares
//! this with plain round robin and with Tor's EWMA.

use crate::small_queue::SmallQueue;

/// Cells per turn.
pub(crate) const QUANTUM: u8 = ((8 << 10) / crate::wire::CELL_SIZE) as u8;
/// With more bursts at once, none would finish soon, and a flow that was idle would wait behind all of them.
const MAX_BURST_COUNT: usize = 8;

/// Every operation is O(1). The owner of a key remembers whether it is queued, so that it is never queued twice.
#[derive(Debug)]
pub(crate) struct Scheduler<K> {
    /// Flows that were idle. They go first, for one quantum.
    sparse: SmallQueue<K>,
    backlogged: SmallQueue<K>,
    quantum: u8,
    sparse_spent: u8,
    backlogged_spent: u8,
    /// Cells of bursts since the last backlogged turn. Bursts take at most every other quantum.
    burst_spent: u8,
    /// How many further quanta a backlogged turn has, and how many of those the current one has started.
    extra_quantum_count: u8,
    extra_spent: u8,
}

impl<K> Default for Scheduler<K> {
    fn default() -> Self {
        let (sparse, backlogged) = Default::default();
        Self {
            sparse,
            backlogged,
            quantum: QUANTUM,
            sparse_spent: 0,
            backlogged_spent: 0,
            burst_spent: 0,
            extra_quantum_count: 0,
            extra_spent: 0,
        }
    }
}

impl<K: Copy> Scheduler<K> {
    pub fn push_sparse(&mut self, key: K) {
        self.sparse.push_back(key);
    }

    /// For a flow that was waiting for credit. It was not idle, so it has not earned priority.
    pub fn push_backlogged(&mut self, key: K) {
        self.backlogged.push_back(key);
    }

    /// Lengthens the turns of backlogged flows to at most `cell_count`, in whole quanta. Sparse flows still preempt them.
    pub fn set_backlogged_quantum(&mut self, cell_count: usize) {
        self.extra_quantum_count = (cell_count / usize::from(QUANTUM)).saturating_sub(1).try_into().unwrap_or(u8::MAX);
    }

    pub fn has_long_turns(&self) -> bool {
        self.extra_quantum_count > 0
    }

    pub fn quantum(&self) -> u8 {
        self.quantum
    }

    /// Shortens all turns to `cell_count`, if that is below `QUANTUM`.
    pub fn set_quantum(&mut self, cell_count: usize) {
        self.quantum = cell_count.clamp(1, QUANTUM.into()) as u8;
    }

    fn is_sparse_turn(&self) -> bool {
        !self.sparse.is_empty() && (self.burst_spent < self.quantum || self.backlogged.is_empty())
    }

    pub fn current(&self) -> Option<K> {
        if self.is_sparse_turn() { self.sparse.front() } else { self.backlogged.front() }.copied()
    }

    /// Returns how many cells the current flow may send before another can be current. It is at least 1.
    pub fn count_turn_cells(&self) -> u8 {
        match (self.is_sparse_turn(), self.backlogged.is_empty()) {
            (false, _) => self.quantum.saturating_sub(self.backlogged_spent).max(1),
            (true, true) => self.quantum.saturating_sub(self.sparse_spent).max(1),
            (true, false) => self.quantum.saturating_sub(self.sparse_spent.max(self.burst_spent)).max(1),
        }
    }

    /// Charges `cell_count` cells to the current flow. What exceeds its turn is not carried over.
    pub fn charge_current(&mut self, cell_count: usize, is_in_burst: bool) {
        let cell_count = cell_count.min(self.quantum.into()) as u8;
        let is_sparse_turn = self.is_sparse_turn();
        let spent = if is_sparse_turn { &mut self.sparse_spent } else { &mut self.backlogged_spent };
        *spent += cell_count;
        if *spent >= self.quantum && !is_sparse_turn && self.extra_spent < self.extra_quantum_count {
            (self.backlogged_spent, self.burst_spent, self.extra_spent) = (0, 0, self.extra_spent + 1);
        } else if *spent >= self.quantum {
            let key = self.remove_current();
            let stays_sparse = is_in_burst && self.sparse.len() < MAX_BURST_COUNT;
            let queue = if stays_sparse { &mut self.sparse } else { &mut self.backlogged };
            key.into_iter().for_each(|key| queue.push_back(key));
        }
        if is_sparse_turn && is_in_burst {
            self.burst_spent = self.burst_spent.saturating_add(cell_count);
        }
    }

    /// The same for flows that may be created at any rate. All sparse ones together take at most every other quantum.
    pub fn charge_current_with_sparse_limit(&mut self, cell_count: usize) {
        let sparse_count = if self.is_sparse_turn() { cell_count.min(self.quantum.into()) as u8 } else { 0 };
        self.charge_current(cell_count, false);
        self.burst_spent = self.burst_spent.saturating_add(sparse_count);
    }

    /// Handles a current flow that has nothing to send, and returns whether it left the scheduler. Outside a burst, a
    /// sparse flow first passes through the backlogged list, so that pausing between cells cannot starve the others.
    pub fn retire_current(&mut self, is_in_burst: bool) -> bool {
        let must_stay = self.is_sparse_turn() && !self.backlogged.is_empty() && !is_in_burst;
        let key = self.remove_current();
        if let Some(key) = key.filter(|_| must_stay) {
            self.backlogged.push_back(key);
        }
        !must_stay
    }

    pub fn remove_current(&mut self) -> Option<K> {
        if self.is_sparse_turn() {
            self.sparse_spent = 0;
            self.sparse.pop_front()
        } else {
            // A flow that has sent nothing does not use up the turn of the backlogged ones.
            self.burst_spent = self.burst_spent.min(self.quantum).saturating_sub(self.backlogged_spent);
            (self.backlogged_spent, self.extra_spent) = (0, 0);
            self.backlogged.pop_front()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.sparse.is_empty() && self.backlogged.is_empty()
    }

    pub fn len(&self) -> usize {
        self.sparse.len() + self.backlogged.len()
    }

    pub fn retain(&mut self, is_live: impl Fn(&K) -> bool) {
        self.sparse.retain(&is_live);
        self.backlogged.retain(&is_live);
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const BACKLOGGED_COUNT: usize = 3;
    const FLOW_COUNT: usize = 6;

    proptest! {
        #![proptest_config(crate::create_property_config(300))]

        /// Before each cell, one of the other flows may gain cells, however it times its pauses.
        #[test]
        fn no_flow_starves_a_backlogged_one(arrivals in vec((BACKLOGGED_COUNT..2 * FLOW_COUNT, 1..10u32), 1000)) {
            let (mut scheduler, mut backlogs) = (Scheduler::default(), [0; FLOW_COUNT]);
            let (mut is_queued, mut sent_counts) = ([false; FLOW_COUNT], [0usize; FLOW_COUNT]);
            for (flow, cell_count) in (0..BACKLOGGED_COUNT).map(|flow| (flow, u32::MAX)).chain(arrivals) {
                if flow < FLOW_COUNT && backlogs[flow] == 0 {
                    backlogs[flow] = cell_count;
                    if !std::mem::replace(&mut is_queued[flow], true) {
                        scheduler.push_sparse(flow);
                    }
                }
                while let Some(idle_flow) = scheduler.current().filter(|&flow| backlogs[flow] == 0) {
                    is_queued[idle_flow] = !scheduler.retire_current(false);
                }
                let flow = scheduler.current().unwrap();
                (backlogs[flow], sent_counts[flow]) = (backlogs[flow] - 1, sent_counts[flow] + 1);
                scheduler.charge_current(1, false);
                prop_assert_eq!(scheduler.len(), is_queued.iter().filter(|&&is_queued| is_queued).count());
            }
            let (lowest, quantum) = (*sent_counts[..BACKLOGGED_COUNT].iter().min().unwrap(), usize::from(QUANTUM));
            prop_assert!(sent_counts[..BACKLOGGED_COUNT].iter().all(|&count| count <= lowest + quantum));
            // A flow that pauses can have a sparse turn and a backlogged one in the same round.
            prop_assert!(sent_counts.iter().all(|&count| count <= 2 * (lowest + quantum)), "{sent_counts:?}");
        }

        #[test]
        fn bursts_and_backlogged_flows_each_get_half(burst_count in 1..=MAX_BURST_COUNT, backlogged_count in 1..50usize) {
            let mut scheduler = Scheduler::default();
            (0..burst_count).for_each(|flow| scheduler.push_sparse(flow));
            (0..backlogged_count).for_each(|flow| scheduler.push_backlogged(burst_count + flow));
            let mut burst_cell_count = 0;
            for _ in 0..100 * usize::from(QUANTUM) {
                let is_in_burst = scheduler.current().unwrap() < burst_count;
                burst_cell_count += usize::from(is_in_burst);
                scheduler.charge_current(1, is_in_burst);
            }
            prop_assert_eq!(burst_cell_count, 50 * usize::from(QUANTUM));
        }

        #[test]
        fn an_idle_flow_goes_next(flow_count in 1..50usize, cell_count in 0..500usize) {
            let mut scheduler = Scheduler::default();
            (0..flow_count).for_each(|flow| scheduler.push_backlogged(flow));
            (0..cell_count).for_each(|_| scheduler.charge_current(1, false));
            scheduler.push_sparse(flow_count);
            prop_assert_eq!(scheduler.current(), Some(flow_count));
        }
    }
}
