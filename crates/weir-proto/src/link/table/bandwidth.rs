//! Shares a worker's bandwidth limit among its links.
//!
//! While tokens are plentiful, any link spends them. Otherwise links queue, and each is granted a quantum for every
//! circuit that waits on it. A link keeps its grant while its pacer or socket holds it back, so that no other link
//! waits for it. See `journal/bandwidth-limit.md`.

use std::{collections::VecDeque, time::Duration};

use slotmap::SecondaryMap;

use crate::{Instant, TokenBucket, link::LinkId, wire::CELL_SIZE};

/// The bucket covers a wake-up that is this late.
const BURST_SECONDS: f64 = 0.01;
const MIN_BURST_CELLS: usize = 16;
/// A circuit's quantum is this much of the rate, within `QUANTUM_CELLS`.
const QUANTUM_SECONDS: f64 = 0.001;
const QUANTUM_CELLS: (usize, usize) = (2, 32);
const MIN_TURN_INTERVAL: Duration = Duration::from_micros(500);

#[derive(Debug, Default)]
struct Share {
    granted_cells: usize,
    is_queued: bool,
}

#[derive(Debug)]
pub(super) struct BandwidthLimiter {
    bucket: TokenBucket,
    quantum_cells: usize,
    max_grant_cells: usize,
    shares: SecondaryMap<LinkId, Share>,
    queue: VecDeque<LinkId>,
    retry_at: Instant,
}

impl BandwidthLimiter {
    pub fn new(bytes_per_second: u64) -> Self {
        let count_cells = |seconds| (bytes_per_second as f64 * seconds) as usize / CELL_SIZE;
        let burst_cells = count_cells(BURST_SECONDS).max(MIN_BURST_CELLS);
        Self {
            bucket: TokenBucket::new(bytes_per_second as f64, (burst_cells * CELL_SIZE) as f64),
            quantum_cells: count_cells(QUANTUM_SECONDS).clamp(QUANTUM_CELLS.0, QUANTUM_CELLS.1),
            max_grant_cells: burst_cells,
            shares: SecondaryMap::new(),
            queue: VecDeque::new(),
            retry_at: Instant::NEVER,
        }
    }

    pub fn next_deadline(&self) -> Instant {
        self.retry_at
    }

    /// Returns how many bulk cells the link may send now.
    pub fn get_allowance(&mut self, now: Instant, id: LinkId) -> usize {
        let spare_bytes = self.bucket.refill(now);
        let spare_cells = if self.queue.is_empty() { spare_bytes / CELL_SIZE } else { 0 };
        spare_cells + self.shares.get(id).map_or(0, |share| share.granted_cells)
    }

    /// Interactive cells never wait, so they can leave the bucket in debt. A link without further bulk cells returns
    /// the rest of its grant.
    pub fn record_cells(&mut self, id: LinkId, cell_count: usize, has_bulk_cells: bool) {
        let granted_cells = self.shares.get_mut(id).map(|share| &mut share.granted_cells);
        let used_cells = granted_cells.map_or(0, |granted_cells| {
            let used_cells = if has_bulk_cells { cell_count.min(*granted_cells) } else { *granted_cells };
            *granted_cells -= used_cells;
            used_cells
        });
        self.bucket.refund(used_cells * CELL_SIZE);
        self.bucket.spend(cell_count * CELL_SIZE);
    }

    /// A link that still has a grant waits for its socket, and further grants would pile up.
    pub fn enqueue_link(&mut self, now: Instant, id: LinkId) {
        let Some(share) = self.shares.entry(id).map(|entry| entry.or_default()) else { return };
        if share.granted_cells == 0 && !std::mem::replace(&mut share.is_queued, true) {
            self.queue.push_back(id);
            self.retry_at = self.retry_at.min(now + MIN_TURN_INTERVAL);
        }
    }

    /// Grants a turn to the next link if the tokens allow, and returns that link. `count_circuits` gives the number of
    /// a link's circuits that wait.
    pub fn grant_turn(&mut self, now: Instant, count_circuits: impl Fn(LinkId) -> usize) -> Option<LinkId> {
        if now < self.retry_at {
            return None;
        }
        let quantum_bytes = self.quantum_cells * CELL_SIZE;
        if self.queue.is_empty() || self.bucket.refill(now) < quantum_bytes {
            let ready_at = self.bucket.get_ready_time(quantum_bytes).max(now + MIN_TURN_INTERVAL);
            self.retry_at = if self.queue.is_empty() { Instant::NEVER } else { ready_at };
            return None;
        }
        let id = self.queue.pop_front()?;
        // A later link may have taken the slot of one that has closed.
        if let Some(share) = self.shares.get_mut(id) {
            let cell_count = (self.quantum_cells * count_circuits(id)).min(self.max_grant_cells);
            *share = Share { granted_cells: cell_count, is_queued: false };
            self.bucket.spend(cell_count * CELL_SIZE);
        }
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn a_link_that_cannot_send_gets_one_grant() {
        let (mut limiter, id) = (BandwidthLimiter::new(1_000_000), SlotMap::<LinkId, ()>::with_key().insert(()));
        let mut grant_count = 0;
        for now in (0..1000).map(|milliseconds| Instant::ZERO + Duration::from_millis(milliseconds)) {
            limiter.enqueue_link(now, id);
            grant_count += std::iter::from_fn(|| limiter.grant_turn(now, |_| 1)).count();
        }
        assert_eq!(grant_count, 1);
    }
}
