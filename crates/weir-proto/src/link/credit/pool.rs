//! How a relay divides its memory. `journal/credit.md` and `journal/identity-shares.md` have the reasons.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use super::{CELL_COST, CLIENT_IDLE_WINDOW};
use crate::budget::{Budget, Reservation};

/// The most that one account's bulk lanes may hold of a pool that others use too. An empty one gives twice that.
const ACCOUNT_POOL_DIVISOR: f64 = 8.0;
/// An idle link keeps this part of its full credit under any pressure.
pub(super) const MAX_IDLE_CREDIT_DIVISOR: u64 = 8;
/// One link's outstanding credit is at most this part of the free pool.
const LINK_WINDOW_DIVISOR: u64 = 4;

/// The memory that backs link credit: whatever floors, transport buffers and links, with their smallest idle credit,
/// leave of the budget.
///
/// Every threshold is a fraction of the pool and not of the budget. A relay that is full of circuits therefore grants
/// credit by the same rules as an empty one, from a smaller pool.
#[derive(Debug, Clone)]
pub struct CreditPool(Arc<Counters>);

#[derive(Debug)]
struct Counters {
    budget: Budget,
    /// The part of `budget` that is outstanding link credit or cells held on it. It has no limit of its own.
    usage: Budget,
    /// The part of `usage` that accounts decide about: held cells, and credit that a client may or may not return.
    account_usage: Budget,
    /// The part of `budget` that the send queues of clients' sockets hold. The driver keeps it.
    socket_usage: Budget,
    /// For each row of `GRANT_TABLE`, whether the pool has passed `enter_below` and not yet `leave_above`.
    has_reached: [AtomicBool; GRANT_TABLE.len()],
}

/// How full the pool is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    Low,
    Moderate,
    High,
}

/// What is granted in advance at one level of pressure. Thresholds are free sixteenths of the pool.
struct GrantRow {
    pressure: Pressure,
    enter_below: usize,
    leave_above: usize,
    /// An idle link keeps this part of its full credit.
    idle_credit_divisor: u64,
    /// A lane with no record of draining may hold this part of the pool. With `None` it starts on its floor.
    initial_window_divisor: Option<u64>,
}

/// Lanes that have never drained stop at half of the pool, however many there are. The rest is for those that do.
const GRANT_TABLE: [GrantRow; 3] = [
    GrantRow {
        pressure: Pressure::Low,
        enter_below: 17,
        leave_above: 17,
        idle_credit_divisor: 1,
        initial_window_divisor: Some(128),
    },
    GrantRow {
        pressure: Pressure::Moderate,
        enter_below: 10,
        leave_above: 12,
        idle_credit_divisor: MAX_IDLE_CREDIT_DIVISOR,
        initial_window_divisor: Some(1024),
    },
    GrantRow {
        pressure: Pressure::High,
        enter_below: 8,
        leave_above: 9,
        idle_credit_divisor: MAX_IDLE_CREDIT_DIVISOR,
        initial_window_divisor: None,
    },
];

/// What a link may grant now, in cells.
#[derive(Debug, Clone, Copy)]
pub(super) struct Grants {
    pub pressure: Pressure,
    pub idle_credit_divisor: u64,
    pub initial_window: u64,
    /// What one account's bulk lanes may have in flight and queued, on all links together.
    pub account_window: u64,
    /// The most link credit to have outstanding.
    pub link_window: u64,
}

/// A link's entries in the pool's counters.
#[derive(Debug)]
pub(super) struct PoolUsage {
    pub total: Reservation,
    pub by_accounts: Reservation,
}

impl CreditPool {
    pub fn new(limit: usize) -> Self {
        let [usage, account_usage, socket_usage] = [(); 3].map(|()| Budget::new(usize::MAX));
        let (budget, has_reached) = (Budget::new(limit), Default::default());
        Self(Arc::new(Counters { budget, usage, account_usage, socket_usage, has_reached }))
    }

    pub fn budget(&self) -> &Budget {
        &self.0.budget
    }

    /// What credit and floors leave of the budget, for TLS buffers and handshakes.
    pub(super) fn get_transport_headroom(&self) -> usize {
        self.budget().limit() / 8
    }

    /// What a new circuit or client link must leave available, so that the pool keeps an eighth of the budget.
    pub fn get_admission_headroom(&self) -> usize {
        self.get_transport_headroom() + (self.budget().limit() / 8).saturating_sub(self.0.usage.reserved())
    }

    /// What a new client link must leave available, so that it also gets its smallest idle credit at once, and so that
    /// floors of `floor_bytes` still fit beside the pool's eighth.
    pub fn get_client_link_headroom(&self, floor_bytes: usize) -> usize {
        let cell_count = CLIENT_IDLE_WINDOW / MAX_IDLE_CREDIT_DIVISOR * LINK_WINDOW_DIVISOR;
        let pool_surplus = self.0.usage.reserved().saturating_sub(self.budget().limit() / 8);
        self.get_admission_headroom() + floor_bytes.saturating_sub(pool_surplus) + cell_count as usize * CELL_COST
    }

    /// What a bulk connection must leave available, so that the pool keeps 3/8 of the budget, or 1/16 if `is_essential`.
    pub fn get_bulk_connection_headroom(&self, is_essential: bool) -> usize {
        let pool_bytes = self.budget().limit() / 16 * if is_essential { 1 } else { 6 };
        self.get_transport_headroom() + pool_bytes.saturating_sub(self.0.usage.reserved())
    }

    /// Returns how many more bytes of floors and links would fit if the pool gave up what it can.
    pub fn count_admissible_bytes(&self) -> usize {
        (self.budget().available() + self.0.usage.reserved()).saturating_sub(self.budget().limit() / 4)
    }

    /// Counts the part of a client's socket that is also reserved in the budget.
    pub fn create_socket_usage(&self) -> Reservation {
        self.0.socket_usage.create_reservation()
    }

    /// Returns how much the kernel may hold for a client's socket that has reserved `reserved_bytes`.
    ///
    /// Such sockets share up to half of the pool, by the same cube as accounts, and a single one gets a quarter. Credit
    /// gives way as they grow, and they leave it a sixteenth to grant meanwhile.
    pub fn get_socket_allowance(&self, reserved_bytes: usize) -> usize {
        let free_bytes = self.budget().available().saturating_sub(self.get_transport_headroom());
        let socket_bytes = self.0.socket_usage.reserved();
        let pool_bytes = free_bytes + self.0.usage.reserved() + socket_bytes;
        let unused_fraction = (1.0 - socket_bytes as f64 / (pool_bytes / 2).max(1) as f64).max(0.0);
        // The second term lets a few sockets fill long paths, and vanishes once they hold half of what all may.
        let share = (pool_bytes / 2) as f64 * (unused_fraction.powi(3) / 4.0 + (2.0 * unused_fraction).powi(8) / 2.0);
        (share as usize).min(reserved_bytes + free_bytes.saturating_sub(pool_bytes / 16) / 2)
    }

    pub(super) fn create_usage(&self) -> PoolUsage {
        PoolUsage { total: self.0.usage.create_reservation(), by_accounts: self.0.account_usage.create_reservation() }
    }

    pub fn get_pressure(&self) -> Pressure {
        self.compute_grants().pressure
    }

    pub(super) fn compute_grants(&self) -> Grants {
        let free_count = self.budget().available().saturating_sub(self.get_transport_headroom()) / CELL_COST;
        let total_count = (free_count + self.0.usage.reserved() / CELL_COST).max(1);
        let mut row = &GRANT_TABLE[0];
        for (candidate, has_reached) in GRANT_TABLE.iter().zip(&self.0.has_reached) {
            let was_reached = has_reached.load(Relaxed);
            let threshold = if was_reached { candidate.leave_above } else { candidate.enter_below };
            let is_reached = free_count * 16 < total_count * threshold;
            if is_reached != was_reached {
                has_reached.store(is_reached, Relaxed);
            }
            row = if is_reached { candidate } else { row };
        }
        // The cube leaves a newcomer about as much as each of any number of accounts that stalled together.
        let unused_fraction = 1.0 - (self.0.account_usage.reserved() / CELL_COST) as f64 / total_count as f64;
        let account_window =
            total_count as f64 / ACCOUNT_POOL_DIVISOR * unused_fraction.powi(3) * (1.0 + unused_fraction.powi(8));
        Grants {
            pressure: row.pressure,
            idle_credit_divisor: row.idle_credit_divisor,
            initial_window: row.initial_window_divisor.map_or(0, |it| round_down(total_count as u64 / it)),
            account_window: round_down(account_window as u64).min(u32::MAX.into()),
            link_window: free_count as u64 / LINK_WINDOW_DIVISOR,
        }
    }
}

/// Keeps three significant bits, so that small changes in available memory cost no frames.
fn round_down(cell_count: u64) -> u64 {
    let shift = cell_count.checked_ilog2().unwrap_or(0).saturating_sub(2);
    cell_count >> shift << shift
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 128 << 20;
    const POOL_CELLS: usize = LIMIT / 8 * 7 / CELL_COST;

    fn hold_cells(pool: &CreditPool, cell_count: usize) -> (Reservation, PoolUsage) {
        let (mut reservation, mut usage) = (pool.budget().create_reservation(), pool.create_usage());
        for counter in [&mut reservation, &mut usage.total, &mut usage.by_accounts] {
            counter.resize(cell_count * CELL_COST);
        }
        (reservation, usage)
    }

    #[test]
    fn pressure_falls_later_than_it_rises() {
        let pool = CreditPool::new(LIMIT);
        let pressures = [30, 40, 30, 24, 48, 52, 48, 42, 0].map(|used_percent| {
            let _held = hold_cells(&pool, POOL_CELLS * used_percent / 100);
            pool.get_pressure()
        });
        let (low, moderate, high) = (Pressure::Low, Pressure::Moderate, Pressure::High);
        assert_eq!(pressures, [low, moderate, moderate, low, moderate, high, high, moderate, low]);
    }

    /// Each account takes a cell in turn, until none is below the window.
    #[test]
    fn accounts_that_stall_together_leave_a_newcomer_as_much_as_each_holds() {
        for account_count in [1, 10, 100, 3000] {
            let pool = CreditPool::new(LIMIT);
            let get_window = |held_count| {
                let _held = hold_cells(&pool, held_count * account_count);
                pool.compute_grants().account_window as usize
            };
            let held_count = (0..).find(|&held_count| held_count >= get_window(held_count)).unwrap();
            assert!(held_count * account_count < POOL_CELLS * 9 / 10 && held_count <= POOL_CELLS / 8);
            assert!(get_window(held_count) * 4 >= held_count * 3, "account_count = {account_count}");
        }
    }
}
