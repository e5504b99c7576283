//! How a relay divides its memory between floors and link credit. `journal/credit.md` has the reasons.

use super::CELL_COST;
use crate::budget::{Budget, Reservation};

/// The memory that backs link credit: whatever floors, links and transport buffers leave of the budget.
///
/// Every threshold is a fraction of the pool and not of the budget. A relay that is full of circuits therefore grants
/// credit by the same rules as an empty one, from a smaller pool.
#[derive(Debug, Clone)]
pub struct CreditPool {
    budget: Budget,
    /// Counts the part of `budget` that is outstanding link credit or cells held on it. It has no limit of its own.
    usage: Budget,
}

/// What pool memory is for. Each use stops while a part of the pool is still free for the more urgent ones.
#[derive(Debug, Clone, Copy)]
pub(super) enum Use {
    /// Raising an idle link's credit to its full amount.
    IdleCreditGrowth,
    IdleCredit,
    /// Windows of lanes that have no record of draining.
    InitialWindow,
    /// Windows that follow a lane's drain rate.
    EarnedWindow,
    LinkCredit,
}

impl CreditPool {
    pub fn new(limit: usize) -> Self {
        Self { budget: Budget::new(limit), usage: Budget::new(usize::MAX) }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// What credit and floors leave of the budget, for TLS buffers and handshakes.
    pub(super) fn get_transport_headroom(&self) -> usize {
        self.budget.limit() / 8
    }

    /// What a new circuit or client link must leave available, so that the pool keeps an eighth of the budget.
    pub fn get_admission_headroom(&self) -> usize {
        self.get_transport_headroom() + (self.budget.limit() / 8).saturating_sub(self.usage.reserved())
    }

    pub(super) fn create_usage_counter(&self) -> Reservation {
        self.usage.create_reservation()
    }

    /// Returns the free cells and all cells.
    fn count_cells(&self) -> (usize, usize) {
        let free_count = self.budget.available().saturating_sub(self.get_transport_headroom()) / CELL_COST;
        (free_count, free_count + self.usage.reserved() / CELL_COST)
    }

    pub(super) fn count_spare_cells(&self, purpose: Use) -> u64 {
        let free_eighths = match purpose {
            Use::IdleCreditGrowth => 6,
            Use::IdleCredit => 5,
            Use::InitialWindow => 4,
            Use::EarnedWindow => 1,
            Use::LinkCredit => 0,
        };
        let (free_count, total_count) = self.count_cells();
        free_count.saturating_sub(total_count / 8 * free_eighths) as u64
    }

    /// Whether stalled circuits may be holding the memory that others need.
    pub fn is_nearly_exhausted(&self) -> bool {
        let (free_count, total_count) = self.count_cells();
        free_count < total_count / 4
    }

    /// Returns how many cells must be released before lanes get initial windows again.
    pub fn count_shortfall(&self) -> usize {
        let (free_count, total_count) = self.count_cells();
        (total_count / 2).saturating_sub(free_count)
    }

    /// Returns how many of `stalled_count` cells one of `worker_count` workers must drop. Initial windows stop at half
    /// of the pool, so this is 0 unless many circuits with large windows have stalled together.
    pub fn count_excess_cells(&self, stalled_count: usize, worker_count: usize) -> usize {
        let (free_count, total_count) = self.count_cells();
        let shortfall = (total_count / 4).saturating_sub(free_count);
        stalled_count.saturating_sub(total_count / 4 * 3 / worker_count).min(shortfall)
    }
}
