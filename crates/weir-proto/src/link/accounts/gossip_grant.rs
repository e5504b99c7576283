//! One link's turns at the bandwidth limit for large gossip.

use super::Accounts;
use crate::{Instant, link::LinkId, wire::CELL_SIZE};

#[derive(Debug, Default)]
pub(in crate::link) struct GossipGrant {
    size: usize,
    is_waiting: bool,
    /// What the current record has used of the grant.
    spent_size: usize,
}

impl GossipGrant {
    /// Returns how many of `max_size` bytes the link may send. With none, it is queued for a turn.
    pub fn request_bytes(&mut self, now: Instant, link: LinkId, accounts: &mut Accounts, max_size: usize) -> usize {
        let Some(limiter) = accounts.limiter.as_mut().filter(|_| max_size > 0) else { return max_size };
        if self.size == 0 {
            let cell_count = limiter.count_spare_cells(now).min(max_size.div_ceil(CELL_SIZE));
            limiter.spend_cells(cell_count);
            self.size = cell_count * CELL_SIZE;
        }
        if self.size == 0 && !std::mem::replace(&mut self.is_waiting, true) {
            limiter.enqueue_gossip(now, link);
        }
        self.size.min(max_size)
    }

    pub fn add_cells(&mut self, cell_count: usize) {
        (self.size, self.is_waiting) = (self.size + cell_count * CELL_SIZE, false);
    }

    pub fn spend_bytes(&mut self, size: usize) {
        let size = size.min(self.size);
        (self.size, self.spent_size) = (self.size - size, self.spent_size + size);
    }

    pub fn take_spent_size(&mut self) -> usize {
        std::mem::take(&mut self.spent_size)
    }
}
