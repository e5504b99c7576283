//! Memory accounting. Credit is granted only against a [`Reservation`], and dropping one returns its bytes, so no
//! way of ending a link, circuit or stream can leak budget.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// A byte limit that a node's workers share.
#[derive(Debug, Clone)]
pub struct Budget(Arc<Counter>);

#[derive(Debug)]
struct Counter {
    limit: usize,
    reserved: AtomicUsize,
    borrowers: Arc<()>,
    urgent_quota: OnceLock<Budget>,
}

/// Counts as one of the parties that compete for a budget, until it is dropped.
#[derive(Debug)]
pub(crate) struct Borrower {
    _registration: Arc<()>,
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Counter {
            limit,
            reserved: AtomicUsize::new(0),
            borrowers: Arc::default(),
            urgent_quota: OnceLock::new(),
        }))
    }

    pub fn limit(&self) -> usize {
        self.0.limit
    }

    pub fn reserved(&self) -> usize {
        self.0.reserved.load(Relaxed)
    }

    pub fn available(&self) -> usize {
        self.limit() - self.reserved()
    }

    pub fn used_percent(&self) -> u8 {
        (self.reserved() as u128 * 100 / self.limit().max(1) as u128) as u8
    }

    /// Limits what admitted work may take, in all, of the headroom that is kept for new work.
    pub(crate) fn get_urgent_quota(&self) -> &Budget {
        self.0.urgent_quota.get_or_init(|| Budget::new(self.limit() / 64))
    }

    pub(crate) fn add_borrower(&self) -> Borrower {
        Borrower { _registration: self.0.borrowers.clone() }
    }

    pub(crate) fn count_borrowers(&self) -> usize {
        Arc::strong_count(&self.0.borrowers) - 1
    }

    pub fn create_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), size: 0 }
    }
}

#[derive(Debug)]
pub struct Reservation {
    budget: Budget,
    size: usize,
}

impl Reservation {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// Changes the size to `size`. Growth fails unless it leaves `headroom` bytes available for more urgent uses.
    #[must_use]
    pub fn try_resize(&mut self, size: usize, headroom: usize) -> bool {
        let Some(growth) = size.checked_sub(self.size).filter(|&growth| growth > 0) else {
            self.shrink_to(size);
            return true;
        };
        let ceiling = self.budget.limit().saturating_sub(headroom);
        let add_growth = |reserved: usize| reserved.checked_add(growth).filter(|&total| total <= ceiling);
        let has_grown = self.budget.0.reserved.fetch_update(Relaxed, Relaxed, add_growth).is_ok();
        if has_grown {
            self.size = size;
        }
        has_grown
    }

    /// For a budget that only counts, whose limit cannot be reached.
    pub fn resize(&mut self, size: usize) {
        assert!(self.try_resize(size, 0), "{size} bytes exceed {:?}", self.budget);
    }

    pub fn shrink_to(&mut self, size: usize) {
        if size < self.size {
            self.budget.0.reserved.fetch_sub(self.size - size, Relaxed);
            self.size = size;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
