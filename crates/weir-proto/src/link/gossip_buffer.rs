//! Joins the fragments of a gossip, within the node's memory budget.

use crate::{
    budget::{Budget, Reservation},
    wire::{CloseReason, Violation},
};

/// Up to this size a gossip may use the last free bytes, so that a revocation gets through a full relay.
const SMALL_GOSSIP_SIZE: usize = 64 << 10;
const RETRY_AFTER_MS: u32 = 2000;

#[derive(Debug)]
pub(super) struct GossipBuffer {
    bytes: Vec<u8>,
    max_size: usize,
    /// Covers the capacity of `bytes`.
    reservation: Reservation,
}

impl GossipBuffer {
    pub fn new(max_size: usize, budget: &Budget) -> Self {
        Self { bytes: Vec::new(), max_size, reservation: budget.create_reservation() }
    }

    pub fn reserved_bytes(&self) -> usize {
        self.reservation.size()
    }

    /// A large gossip must leave an eighth of the budget and as much as it takes, so that no peer can fill the budget with one.
    pub fn append_fragment(&mut self, fragment: &[u8]) -> Result<(), CloseReason> {
        let size = self.bytes.len() + fragment.len();
        if size > self.max_size {
            return Err(CloseReason::Protocol(Violation::InvalidGossip));
        }
        if size > self.reservation.size() {
            let capacity = size.max(self.bytes.len() / 4 * 5).min(self.max_size);
            let headroom = if size <= SMALL_GOSSIP_SIZE { 0 } else { self.reservation.budget().limit() / 8 + capacity };
            if !self.reservation.try_resize(capacity, headroom) {
                return Err(CloseReason::Unavailable { retry_after_ms: RETRY_AFTER_MS });
            }
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(fragment);
        Ok(())
    }

    pub fn take_bytes(&mut self) -> Vec<u8> {
        self.reservation.shrink_to(0);
        std::mem::take(&mut self.bytes)
    }
}
