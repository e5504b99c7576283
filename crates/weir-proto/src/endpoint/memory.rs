//! Shares an endpoint's budget among accounts and streams. See `journal/stream-credit.md`.
//!
//! Credit that is filled cannot be taken back, so a stream that stalls keeps its whole window. Windows are therefore
//! sized such that any number of stalled streams leave room for the next one.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;

use crate::budget::{Borrower, Budget, Reservation};

/// What a client may send before the connector has answered, and the receive window that every stream in use keeps.
pub(crate) const MIN_WINDOW: usize = 8 << 10;
/// What an idle stream keeps once a quarter of the budget is reserved. A longer write then takes one more round trip.
pub(super) const DORMANT_WINDOW: usize = 2 << 10;
/// Covers a 100 KB reply while a quarter of the window is unreported.
pub(super) const INITIAL_WINDOW: usize = 160 << 10;
const MAX_WINDOW: usize = 32 << 20;
/// No window or buffer takes more than one in this many of the bytes that its account may still use.
const SHARE_DIVISOR: usize = 8;
/// A shorter path reaches the same rate with a smaller part of its account's share, down to `MIN_RTT_WEIGHT`.
const FULL_SHARE_RTT: Duration = Duration::from_millis(50);
const MIN_RTT_WEIGHT: f64 = 0.1;

/// An identity at a connector, or a session at a client.
#[derive(Debug, Clone)]
pub(crate) struct MemoryAccount {
    total: Budget,
    /// Counts the bytes above the floors.
    own: Budget,
    /// Counts the streams whose window is above the floor.
    window_count: Budget,
    /// Counts the streams that hold a floor, including those that have closed and not told the far end.
    stream_count: Budget,
    transfers: Arc<Mutex<Weak<TransferGroup>>>,
}

/// The streams of one account that need more than the initial window. Each holds a reference.
#[derive(Debug)]
struct TransferGroup {
    _borrower: Borrower,
    /// Counts the bytes of their windows.
    windows: Budget,
}

impl MemoryAccount {
    pub fn new(total: &Budget) -> Self {
        let [own, window_count, stream_count] = [(); 3].map(|()| Budget::new(usize::MAX));
        Self { total: total.clone(), own, window_count, stream_count, transfers: Arc::default() }
    }

    pub fn count_streams(&self) -> usize {
        self.stream_count.reserved()
    }

    /// Reserves `floor` bytes and leaves a little for refusals, or returns `None` if the budget is spent.
    pub(super) fn create_holding(&self, floor: usize) -> Option<Holding> {
        let budgets = [&self.total, &self.own, &self.window_count, &self.stream_count];
        let [mut total, own, window, stream] = budgets.map(Budget::create_reservation);
        let has_room = total.try_resize(floor, self.total.limit() / 64);
        has_room.then(|| Holding {
            floor,
            total,
            own,
            window,
            stream,
            urgent: None,
            transfers: self.transfers.clone(),
            transfer: None,
        })
    }

    pub(super) fn create_stream_holding(&self, floor: usize) -> Option<Holding> {
        let mut holding = self.create_holding(floor)?;
        holding.stream.resize(1);
        Some(holding)
    }
}

/// What one stream or session has reserved.
#[derive(Debug)]
pub(super) struct Holding {
    floor: usize,
    total: Reservation,
    own: Reservation,
    window: Reservation,
    stream: Reservation,
    urgent: Option<Reservation>,
    transfers: Arc<Mutex<Weak<TransferGroup>>>,
    /// The group and this stream's part of its `windows`, during a transfer.
    transfer: Option<(Arc<TransferGroup>, Reservation)>,
}

impl Holding {
    pub fn move_to(&mut self, account: &MemoryAccount) {
        let budgets = [&account.own, &account.window_count, &account.stream_count];
        for (reservation, budget) in [&mut self.own, &mut self.window, &mut self.stream].into_iter().zip(budgets) {
            let size = std::mem::replace(reservation, budget.create_reservation()).size();
            reservation.resize(size);
        }
        (self.transfers, self.transfer) = (account.transfers.clone(), None);
    }

    pub fn floor(&self) -> usize {
        self.floor
    }

    /// Leaves the floor as it is if a higher one does not fit, by the same rule as for a new holding.
    pub fn request_floor(&mut self, floor: usize) {
        if self.total.try_resize(floor + self.size(), self.total.budget().limit() / 64) {
            self.floor = floor;
        }
    }

    /// Sets the bytes above the floor. Growth leaves a sixteenth of the budget for the floors of new streams.
    #[must_use]
    pub fn try_resize(&mut self, size: usize) -> bool {
        self.try_resize_above(size, self.total.budget().limit() / 16)
    }

    /// Lets a session's logs use the rest of the budget, up to a quarter of what is left of its urgent quota.
    #[must_use]
    pub fn try_resize_urgently(&mut self, size: usize) -> bool {
        let quota = self.total.budget().get_urgent_quota();
        let urgent = self.urgent.get_or_insert_with(|| quota.create_reservation());
        let has_quota = size <= (quota.available() + urgent.size()) / 4 && urgent.try_resize(size, 0);
        let has_room = has_quota && self.try_resize_above(size, 0);
        self.shrink_to(self.size());
        has_room
    }

    /// Sets the bytes above the floor, if that leaves `headroom` bytes of the budget.
    pub fn try_resize_above(&mut self, size: usize, headroom: usize) -> bool {
        let has_room = self.total.try_resize(self.floor + size, headroom);
        if has_room {
            self.own.resize(size);
        }
        has_room
    }

    pub fn shrink_to(&mut self, size: usize) {
        self.total.shrink_to(self.floor + size);
        self.own.shrink_to(size);
        self.urgent.iter_mut().for_each(|urgent| urgent.shrink_to(size));
    }

    pub fn size(&self) -> usize {
        self.own.size()
    }

    /// Includes the floor.
    pub fn total_size(&self) -> usize {
        self.total.size()
    }

    pub fn set_window(&mut self, window: usize) {
        self.window.resize(usize::from(window > MIN_WINDOW));
        self.transfer.iter_mut().for_each(|(_, reservation)| reservation.resize(window));
    }

    /// Counts the stream as a transfer until [`Self::finish_transfer`], and returns its part of the account's share.
    ///
    /// Each of the accounts that have transfers may stall with its share, and nobody knows how many will follow. So a
    /// share falls with the root of their number and the square of what is left, which then falls only with that root.
    pub fn request_transfer_window(&mut self, rtt: Duration) -> usize {
        let budget = self.total.budget();
        let (group, reservation) = self.transfer.get_or_insert_with(|| {
            let mut shared_group = self.transfers.lock();
            let create_group = || TransferGroup { _borrower: budget.add_borrower(), windows: Budget::new(usize::MAX) };
            let group = shared_group.upgrade().unwrap_or_else(|| Arc::new(create_group()));
            *shared_group = Arc::downgrade(&group);
            let reservation = group.windows.create_reservation();
            (group, reservation)
        });
        let other_count = budget.count_borrowers() - 1;
        if other_count == 0 {
            return MAX_WINDOW;
        }
        let spare = (budget.available() + reservation.size()).saturating_sub(budget.limit() / 16) as f64;
        let share = spare * spare / budget.limit() as f64 / (2.0 * (other_count as f64 + 4.0).sqrt());
        let weight = rtt.div_duration_f64(FULL_SHARE_RTT).clamp(MIN_RTT_WEIGHT, 1.0);
        let share = (share * weight).max(share.min(INITIAL_WINDOW as f64)) as usize;
        // The account's stalled transfers keep more than an equal part, and must not stop its next one.
        let equal_part = share / Arc::strong_count(group);
        (share + reservation.size()).saturating_sub(group.windows.reserved()).clamp(equal_part / 4, equal_part)
    }

    pub fn finish_transfer(&mut self) {
        self.transfer = None;
    }

    /// The most that one window or buffer may hold. It reaches zero when the account has four times what is available,
    /// so every other account finds room.
    pub fn get_max_size(&self) -> usize {
        (self.total.budget().available() + self.size()).saturating_sub(self.own.budget().reserved() / 4) / SHARE_DIVISOR
    }

    /// Whether at least half of the budget is available to the account.
    pub fn has_spare_memory(&self) -> bool {
        self.get_max_size() * SHARE_DIVISOR > self.total.budget().limit() / 2
    }

    /// The largest window for a stream whose application has read `delivered` bytes.
    ///
    /// The k-th window of an account may start at 1/k of [`Self::get_max_size`]. Beyond that a stream earns its window
    /// by reading, more slowly as the budget fills or the account nears its limit, so a long transfer reaches full
    /// speed beside any number of streams that stalled early.
    pub fn get_max_window(&self, delivered: u64) -> usize {
        let (budget, max_size) = (self.total.budget(), self.get_max_size());
        let unearned = max_size / self.window.budget().reserved().max(1);
        let available_share =
            budget.available().min(max_size.saturating_mul(2 * SHARE_DIVISOR)) as f64 / budget.limit() as f64;
        let earned = (delivered as f64 * available_share * available_share) as usize / SHARE_DIVISOR;
        unearned.max(earned).min(max_size).clamp(MIN_WINDOW, MAX_WINDOW)
    }

    /// The window of a stream that is not in a transfer.
    pub fn get_initial_window(&self) -> usize {
        if self.has_spare_memory() { INITIAL_WINDOW } else { MIN_WINDOW }
    }

    /// The least window of a transfer behind a saturated CPU, where each `Ack` takes time from the data. It falls with
    /// the last third of the budget.
    pub fn get_saturated_window(&self) -> usize {
        let budget = self.total.budget();
        let spare_fraction = budget.available().saturating_sub(budget.limit() / 12) as f64 / budget.limit() as f64;
        (INITIAL_WINDOW as f64 * (4.0 * spare_fraction).min(1.0)) as usize
    }

    /// The window that an idle stream keeps. Reclaiming costs a message each way, so it waits for pressure.
    pub fn get_idle_window(&self) -> usize {
        let budget = self.total.budget();
        if budget.available() <= budget.limit() / 4 * 3 {
            DORMANT_WINDOW
        } else if self.window.budget().reserved() * INITIAL_WINDOW < budget.limit() / 16 {
            INITIAL_WINDOW
        } else {
            MIN_WINDOW
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 256 << 20;

    /// Adds streams that each read `delivered` bytes, take the largest window and stall.
    fn add_stalled_streams(account: &MemoryAccount, count: usize, delivered: u64) -> Vec<Holding> {
        let add_stream = |_| {
            let mut holding = account.create_holding(13 << 10).expect("floors are left");
            let window = holding.get_max_window(delivered).min(8 << 20);
            if holding.try_resize(window - MIN_WINDOW) {
                holding.set_window(window);
            }
            holding
        };
        (0..count).map(add_stream).collect()
    }

    #[test]
    fn another_account_gets_a_large_window_beside_any_stalled_streams() {
        for delivered in [0, 200 << 10, 20 << 20, 1 << 40] {
            let budget = Budget::new(4 * LIMIT);
            let _stalled = add_stalled_streams(&MemoryAccount::new(&budget), 4096, delivered);
            let window = MemoryAccount::new(&budget).create_holding(0).unwrap().get_max_window(0);
            assert!(window >= 16 << 20, "{window} beside streams that read {delivered}");
        }
    }

    #[test]
    fn a_long_transfer_gets_its_fair_share_beside_its_own_accounts_stalled_streams() {
        for (count, delivered) in [(44, 18 << 20), (150, 18 << 20), (1000, 200 << 10)] {
            let account = MemoryAccount::new(&Budget::new(LIMIT));
            let _stalled = add_stalled_streams(&account, count, delivered);
            let window = account.create_holding(0).unwrap().get_max_window(1 << 30);
            assert!(window >= (LIMIT / (count + 1)).min(2 << 20), "{window} beside {count} streams");
        }
    }
}
