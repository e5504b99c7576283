//! Shares a worker's bandwidth limit among its accounts.
//!
//! While tokens are plentiful, anyone spends them. Otherwise accounts queue, and each turn grants a quantum to one of
//! the account's links. A link keeps its grant while its pacer or socket holds it back, so that no other waits for it.
//! See `journal/bandwidth-limit.md`.

use std::{collections::VecDeque, time::Duration};

use slotmap::SlotMap;

use super::{Account, AccountKey, ShareKey};
use crate::{Instant, TokenBucket, link::LinkId, wire::CELL_SIZE};

/// The bucket covers a wake-up that is this late.
const BURST_SECONDS: f64 = 0.01;
const MIN_BURST_BYTES: f64 = 16384.0;
/// An account's quantum is this much of the rate, within `QUANTUM_BYTES`.
const QUANTUM_SECONDS: f64 = 0.001;
const QUANTUM_BYTES: (f64, f64) = (2048.0, 32768.0);
const MIN_TURN_INTERVAL: Duration = Duration::from_micros(500);
/// Interactive cells beyond this part of the limit wait for turns, so that they can neither exceed it nor stop others.
const PRIORITY_FRACTION: f64 = 0.5;
/// The same for one account, so that under a low limit it takes several to use up the others' priority.
const ACCOUNT_PRIORITY_FRACTION: f64 = PRIORITY_FRACTION / 8.0;
/// The most that an account's later turns repay for its interactive cells.
const MAX_DEBT_CELLS: u32 = ((64 << 10) / CELL_SIZE) as u32;
/// An account that has not waited for `SPARSE_IDLE_TIME` goes ahead of the backlogged ones for a 100 KB reply.
const SPARSE_CELLS: u32 = ((128 << 10) / CELL_SIZE) as u32;
const SPARSE_IDLE_TIME: Duration = Duration::from_secs(1);
/// With more at once, none would finish soon.
const MAX_SPARSE_COUNT: usize = 8;

/// One account's part of the limiter.
#[derive(Debug)]
pub(super) struct BandwidthState {
    /// The account is in one of the limiter's queues exactly while this is not empty.
    recipients: VecDeque<(LinkId, ShareKey)>,
    debt_count: u32,
    sparse_count: u32,
    granted_at: Instant,
    priority_bucket: TokenBucket,
}

impl Default for BandwidthState {
    fn default() -> Self {
        let (recipients, debt_count, sparse_count, granted_at) = Default::default();
        Self {
            recipients,
            debt_count,
            sparse_count,
            granted_at,
            priority_bucket: TokenBucket::new(0.0, MIN_BURST_BYTES),
        }
    }
}

#[derive(Debug)]
pub(super) struct BandwidthLimiter {
    bucket: TokenBucket,
    priority_bucket: TokenBucket,
    bytes_per_second: f64,
    quantum_cells: usize,
    sparse: VecDeque<AccountKey>,
    backlogged: VecDeque<AccountKey>,
    /// The two queues alternate.
    was_sparse_turn: bool,
    retry_at: Instant,
}

impl BandwidthLimiter {
    pub fn new(bytes_per_second: u64) -> Self {
        let (bucket, priority_bucket) = (TokenBucket::new(0.0, f64::MAX), TokenBucket::new(0.0, f64::MAX));
        let (sparse, backlogged) = Default::default();
        let retry_at = Instant::NEVER;
        let mut limiter = Self {
            bucket,
            priority_bucket,
            bytes_per_second: 0.0,
            quantum_cells: 0,
            sparse,
            backlogged,
            was_sparse_turn: false,
            retry_at,
        };
        limiter.set_rate(Instant::ZERO, bytes_per_second);
        limiter
    }

    pub fn set_rate(&mut self, now: Instant, bytes_per_second: u64) {
        let rate = bytes_per_second as f64;
        let burst_bytes = (rate * BURST_SECONDS).max(MIN_BURST_BYTES);
        self.bytes_per_second = rate;
        self.bucket.set_rate(now, rate, burst_bytes);
        self.priority_bucket.set_rate(now, rate * PRIORITY_FRACTION, burst_bytes);
        self.quantum_cells = (rate * QUANTUM_SECONDS).clamp(QUANTUM_BYTES.0, QUANTUM_BYTES.1) as usize / CELL_SIZE;
        if self.count_waiting() > 0 {
            self.retry_at = self.retry_at.min(now + MIN_TURN_INTERVAL);
        }
    }

    pub fn next_deadline(&self) -> Instant {
        self.retry_at
    }

    fn count_waiting(&self) -> usize {
        self.sparse.len() + self.backlogged.len()
    }

    /// Returns how many cells anyone may send without a grant.
    pub fn count_spare_cells(&mut self, now: Instant) -> usize {
        if self.count_waiting() == 0 { self.bucket.refill(now) / CELL_SIZE } else { 0 }
    }

    pub fn spend_cells(&mut self, cell_count: usize) {
        self.bucket.spend(cell_count * CELL_SIZE);
    }

    pub fn refund_cells(&mut self, cell_count: usize) {
        self.bucket.refund(cell_count * CELL_SIZE);
    }

    pub fn count_priority_cells(&mut self, now: Instant, account: &mut BandwidthState) -> usize {
        let rate = self.bytes_per_second * ACCOUNT_PRIORITY_FRACTION;
        account.priority_bucket.set_rate(now, rate, (rate * BURST_SECONDS).max(MIN_BURST_BYTES));
        self.bucket.refill(now);
        self.priority_bucket.refill(now).min(account.priority_bucket.refill(now)) / CELL_SIZE
    }

    /// These cells have not waited, so they can leave the bucket in debt, by one burst at most.
    pub fn spend_priority_cells(&mut self, account: &mut BandwidthState, cell_count: usize) {
        self.priority_bucket.spend(cell_count * CELL_SIZE);
        account.priority_bucket.spend(cell_count * CELL_SIZE);
        self.spend_cells(cell_count);
        if self.count_waiting() > 0 {
            account.debt_count = (account.debt_count + cell_count as u32).min(MAX_DEBT_CELLS);
        }
    }

    pub fn enqueue_share(
        &mut self,
        now: Instant,
        key: AccountKey,
        account: &mut BandwidthState,
        recipient: (LinkId, ShareKey),
    ) {
        account.recipients.push_back(recipient);
        if account.recipients.len() == 1 {
            if now - account.granted_at >= SPARSE_IDLE_TIME {
                (account.sparse_count, account.debt_count) = (SPARSE_CELLS, 0);
            }
            self.enqueue_account(key, account);
            self.retry_at = self.retry_at.min(now + MIN_TURN_INTERVAL);
        }
    }

    fn enqueue_account(&mut self, key: AccountKey, account: &BandwidthState) {
        let is_sparse = account.sparse_count > 0 && self.sparse.len() < MAX_SPARSE_COUNT;
        if is_sparse { self.sparse.push_back(key) } else { self.backlogged.push_back(key) }
    }

    fn pop_account(&mut self) -> Option<AccountKey> {
        self.was_sparse_turn = !self.sparse.is_empty() && (!self.was_sparse_turn || self.backlogged.is_empty());
        if self.was_sparse_turn { self.sparse.pop_front() } else { self.backlogged.pop_front() }
    }

    /// Grants turns for as long as there are tokens.
    pub fn grant_turns(
        &mut self,
        now: Instant,
        accounts: &mut SlotMap<AccountKey, Account>,
        mut grant_cells: impl FnMut(LinkId, ShareKey, usize) -> bool,
    ) {
        if now < self.retry_at {
            return;
        }
        let quantum_bytes = self.quantum_cells * CELL_SIZE;
        // Tokens that outlast the queue would all go to the link that transmits first.
        let turn_cells = (self.bucket.refill(now) / CELL_SIZE / self.count_waiting().max(1)).max(self.quantum_cells);
        while self.bucket.refill(now) >= quantum_bytes
            && let Some(key) = self.pop_account()
        {
            let Some(Account { bandwidth: account, .. }) = accounts.get_mut(key) else { continue };
            let repaid_count = turn_cells.min(account.debt_count as usize);
            account.debt_count -= repaid_count as u32;
            account.sparse_count = account.sparse_count.saturating_sub(turn_cells as u32);
            account.granted_at = now;
            if let cell_count @ 1.. = turn_cells - repaid_count
                && let Some((link, share)) = account.recipients.pop_front()
                && grant_cells(link, share, cell_count)
            {
                self.spend_cells(cell_count);
            }
            if !account.recipients.is_empty() {
                self.enqueue_account(key, account);
            }
        }
        let ready_at = self.bucket.get_ready_time(quantum_bytes).max(now + MIN_TURN_INTERVAL);
        self.retry_at = if self.count_waiting() == 0 { Instant::NEVER } else { ready_at };
    }
}
