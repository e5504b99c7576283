//! How much of one identity's traffic may have strict priority.
//!
//! Cells are charged whole, whatever they carry. An endpoint sends data on the interactive lane only within the
//! allowance. A link never drops or blocks what exceeds it, but schedules it like the identity's bulk cells.
//! `journal/identity-shares.md` has the reasons.

use crate::{Instant, TokenBucket, wire::CELL_SIZE};

/// Bytes of whole cells per second in one direction. It covers 100 keystrokes a second in three copies, with their
/// acknowledgements.
pub const INTERACTIVE_RATE: usize = 600 * CELL_SIZE;
/// Bytes of whole cells. It covers several requests that are sent at once.
pub const INTERACTIVE_BURST: usize = 16 << 10;
/// A transfer earns one interactive cell for this many of its own, so that its acknowledgements fit at any rate.
const BULK_CELLS_PER_EARNED_CELL: usize = 16;

/// One identity's allowance. It starts full.
#[derive(Debug, Clone)]
pub struct InteractiveAllowance(TokenBucket);

impl Default for InteractiveAllowance {
    /// For an endpoint, which sends in one direction.
    fn default() -> Self {
        Self::for_directions(1)
    }
}

impl InteractiveAllowance {
    pub fn for_directions(direction_count: usize) -> Self {
        let [rate, burst] = [INTERACTIVE_RATE, INTERACTIVE_BURST].map(|bytes| (bytes * direction_count) as f64);
        Self(TokenBucket::new(rate, burst))
    }

    /// Returns how many cells may be sent at `now`.
    pub fn count_cells(&mut self, now: Instant) -> usize {
        self.0.refill(now) / CELL_SIZE
    }

    /// Charges `cell_count` cells. What exceeds the allowance is not owed later, so there is never a debt.
    pub fn spend_cells(&mut self, now: Instant, cell_count: usize) {
        let available_count = self.count_cells(now);
        self.0.spend(cell_count.min(available_count) * CELL_SIZE);
    }

    /// Credits the acknowledgements of `cell_count` bulk cells that this node has received for the identity.
    pub fn record_bulk_cells(&mut self, cell_count: usize) {
        self.0.refund(cell_count * CELL_SIZE / BULK_CELLS_PER_EARNED_CELL);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Offers `offered_count` cells and receives `bulk_count` in each of 1,000 steps of 10 ms.
    fn count_allowed_cells(offered_count: usize, bulk_count: usize) -> usize {
        let mut allowance = InteractiveAllowance::default();
        let count_step = |step| {
            let now = Instant::ZERO + Duration::from_millis(10) * step;
            allowance.record_bulk_cells(bulk_count);
            let allowed_count = allowance.count_cells(now).min(offered_count);
            allowance.spend_cells(now, offered_count);
            allowed_count
        };
        (1..=1000).map(count_step).sum()
    }

    #[test]
    fn three_copies_of_100_keystrokes_a_second_and_their_acknowledgements_fit() {
        assert_eq!(count_allowed_cells(6, 0), 6000);
    }

    #[test]
    fn a_flood_gets_the_rate_and_one_burst() {
        let limit = (10 * INTERACTIVE_RATE + INTERACTIVE_BURST) / CELL_SIZE;
        assert!((limit * 99 / 100..=limit).contains(&count_allowed_cells(1000, 0)));
    }

    #[test]
    fn the_acknowledgements_of_a_fast_transfer_fit() {
        assert_eq!(count_allowed_cells(14, 14 * 20), 14_000);
    }
}
