//! Deficit round robin with fq_codel's rule for sparse flows, used among circuits and among streams.

use std::collections::VecDeque;

/// Cells per turn.
const QUANTUM: u8 = 8;

/// Every operation is O(1). The owner of a key remembers whether it is queued, so that it is never queued twice.
#[derive(Debug)]
pub(crate) struct Scheduler<K> {
    /// Flows that were idle. They go first, for one quantum.
    sparse: VecDeque<K>,
    backlogged: VecDeque<K>,
    sparse_spent: u8,
    backlogged_spent: u8,
}

impl<K> Default for Scheduler<K> {
    fn default() -> Self {
        Self { sparse: VecDeque::new(), backlogged: VecDeque::new(), sparse_spent: 0, backlogged_spent: 0 }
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

    pub fn current(&self) -> Option<K> {
        self.sparse.front().or(self.backlogged.front()).copied()
    }

    /// Charges one cell to the current flow.
    pub fn charge_current(&mut self) {
        let spent = if self.sparse.is_empty() { &mut self.backlogged_spent } else { &mut self.sparse_spent };
        *spent += 1;
        if *spent == QUANTUM {
            let key = self.remove_current();
            self.backlogged.extend(key);
        }
    }

    /// Handles a current flow that has nothing to send, and returns whether it left the scheduler. A sparse flow
    /// first passes through the backlogged list, so that pausing between cells cannot starve the others.
    pub fn retire_current(&mut self) -> bool {
        let must_stay = !self.sparse.is_empty() && !self.backlogged.is_empty();
        let key = self.remove_current();
        if must_stay {
            self.backlogged.extend(key);
        }
        !must_stay
    }

    pub fn remove_current(&mut self) -> Option<K> {
        if self.sparse.is_empty() {
            self.backlogged_spent = 0;
            self.backlogged.pop_front()
        } else {
            self.sparse_spent = 0;
            self.sparse.pop_front()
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
