//! How much of one identity's traffic may have strict priority.
//!
//! Cells are charged whole, whatever they carry. An endpoint sends data on the interactive lane only within the
//! allowance. A link never drops or blocks what exceeds it, but schedules it like the identity's bulk cells.
//! `journal/identity-shares.md` has the reasons.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::{
    Instant, TokenBucket,
    wire::{AccountId, CELL_SIZE},
};

/// Bytes of whole cells per second in one direction. It covers 100 keystrokes a second in three copies, with their
/// acknowledgements.
pub const INTERACTIVE_RATE: usize = 600 * CELL_SIZE;
/// Bytes of whole cells. It covers several requests that are sent at once.
pub const INTERACTIVE_BURST: usize = 16 << 10;
/// A transfer earns one interactive cell for this many of its own, so that its acknowledgements fit at any rate.
const BULK_CELLS_PER_EARNED_CELL: usize = 16;

type SharedBuckets = Mutex<foldhash::HashMap<AccountId, Weak<Mutex<TokenBucket>>>>;

/// Where a worker gets its accounts' allowances.
#[derive(Debug, Clone)]
pub enum AllowanceSource {
    /// A relay sends in both directions, and a client's circuits stay on one worker.
    Relay,
    /// A client's circuits reach several workers of a connector, which hold clones of this.
    Connector(Arc<SharedBuckets>),
}

impl AllowanceSource {
    pub fn get_allowance(&self, account: AccountId) -> InteractiveAllowance {
        let Self::Connector(buckets) = self else { return InteractiveAllowance(Bucket::Own(create_bucket(2))) };
        let mut buckets = buckets.lock();
        if buckets.len() == buckets.capacity() {
            buckets.retain(|_, bucket| bucket.strong_count() > 0);
            // As many insertions as this scan has kept precede the next.
            let kept_count = buckets.len();
            buckets.reserve(kept_count);
        }
        let entry = buckets.entry(account).or_default();
        let bucket = entry.upgrade().unwrap_or_else(|| Arc::new(Mutex::new(create_bucket(1))));
        *entry = Arc::downgrade(&bucket);
        InteractiveAllowance(Bucket::Shared(bucket))
    }
}

fn create_bucket(direction_count: usize) -> TokenBucket {
    let [rate, burst] = [INTERACTIVE_RATE, INTERACTIVE_BURST].map(|bytes| (bytes * direction_count) as f64);
    TokenBucket::new(rate, burst)
}

/// One identity's allowance. It starts full.
#[derive(Debug, Clone)]
pub struct InteractiveAllowance(Bucket);

#[derive(Debug, Clone)]
enum Bucket {
    Own(TokenBucket),
    Shared(Arc<Mutex<TokenBucket>>),
}

impl InteractiveAllowance {
    fn use_bucket<R>(&mut self, operation: impl FnOnce(&mut TokenBucket) -> R) -> R {
        match &mut self.0 {
            Bucket::Own(bucket) => operation(bucket),
            Bucket::Shared(bucket) => operation(&mut bucket.lock()),
        }
    }

    /// Returns how many cells may be sent at `now`.
    pub fn count_cells(&mut self, now: Instant) -> usize {
        self.use_bucket(|bucket| bucket.refill(now)) / CELL_SIZE
    }

    /// Charges `cell_count` cells. What exceeds the allowance is not owed later, so there is never a debt.
    pub fn spend_cells(&mut self, now: Instant, cell_count: usize) {
        self.use_bucket(|bucket| {
            let available_count = bucket.refill(now) / CELL_SIZE;
            bucket.spend(cell_count.min(available_count) * CELL_SIZE);
        });
    }

    /// Credits the acknowledgements of `cell_count` bulk cells that this node has received for the identity.
    pub fn record_bulk_cells(&mut self, cell_count: usize) {
        self.use_bucket(|bucket| bucket.refund(cell_count * CELL_SIZE / BULK_CELLS_PER_EARNED_CELL));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_connectors_workers_spend_one_allowance_per_account() {
        let (source, now) = (AllowanceSource::Connector(Arc::default()), Instant::ZERO);
        let [mut first, mut second] = [source.clone(), source.clone()].map(|it| it.get_allowance(AccountId(1)));
        first.spend_cells(now, usize::MAX);
        (2..1000).for_each(|id| assert!(source.get_allowance(AccountId(id)).count_cells(now) > 0));
        assert_eq!([second.count_cells(now), source.get_allowance(AccountId(1)).count_cells(now)], [0, 0]);
        assert!(matches!(source, AllowanceSource::Connector(buckets) if buckets.lock().len() < 16));
    }

    /// Offers `offered_count` cells and receives `bulk_count` in each of 1,000 steps of 10 ms.
    fn count_allowed_cells(offered_count: usize, bulk_count: usize) -> usize {
        let mut allowance = AllowanceSource::Connector(Arc::default()).get_allowance(AccountId(0));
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
