//! Shares a worker's bandwidth limit among its accounts.
//!
//! While tokens are plentiful, anyone spends them. Otherwise accounts queue, and each turn grants a quantum to one of
//! the account's links. A link keeps its grant while its pacer or socket holds it back, so that no other waits for it.
//! See `journal/bandwidth-limit.md`.

use std::{collections::VecDeque, time::Duration};

use slotmap::SlotMap;

use super::{
    Account, AccountKey, ShareKey,
    bandwidth_pool::{BandwidthPool, MIN_BURST_BYTES, PRIORITY_FRACTION, get_burst_bytes},
};
use crate::{
    Instant, TokenBucket,
    link::LinkId,
    wire::{CELL_SIZE, CpuLoad},
};

/// An account's quantum is this much of the rate, within `QUANTUM_BYTES`.
const QUANTUM_SECONDS: f64 = 0.001;
const QUANTUM_BYTES: (f64, f64) = (2048.0, 32768.0);
/// The quantum shrinks, down to one cell, so that a turn for every waiting account takes at most this long.
const MAX_ROUND_SECONDS: f64 = 0.2;
/// The limit counts as saturated for this long after the quantum has had to shrink.
const LOAD_HOLD_TIME: Duration = Duration::from_secs(2);
const SATURATED_BULK_TURN_INTERVAL: u8 = 8;
const MIN_TURN_INTERVAL: Duration = Duration::from_micros(500);
/// One account's interactive cells beyond this part of the limit wait for turns, so that under a low limit it takes
/// several to use up the others' priority.
const ACCOUNT_PRIORITY_FRACTION: f64 = PRIORITY_FRACTION / 8.0;
/// For this long after its last bulk cell, an account leaves half of the priority burst to those without a transfer.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_KEYSTROKE_CELLS: u64 = 3;
/// An account is typing once it has had only short interactive runs for this long, with no gap above `MAX_TYPING_GAP`.
const MIN_TYPING_TIME: Duration = Duration::from_secs(4);
const MAX_TYPING_GAP: Duration = Duration::from_secs(3);
/// The most that an account's later turns repay for its interactive cells.
const MAX_DEBT_CELLS: u32 = ((64 << 10) / CELL_SIZE) as u32;
/// Nor do they repay more than its share of the limit in this time.
const MAX_DEBT_SECONDS: f64 = 0.3;
/// An account that has not waited for `SPARSE_IDLE_TIME` goes ahead of the backlogged ones for the turns that it has
/// left out, up to a 100 KB reply.
const SPARSE_CELLS: u32 = ((128 << 10) / CELL_SIZE) as u32;
const SPARSE_IDLE_TIME: Duration = Duration::from_secs(1);
/// With more at once, none would finish soon.
const MAX_SPARSE_COUNT: usize = 8;

/// Who gets a turn.
#[derive(Debug, Clone, Copy)]
pub(in crate::link) enum Recipient {
    Share(ShareKey),
    /// The turn is for the share's interactive cells, if it has any.
    DemotedShare(ShareKey),
    Gossip,
}

#[derive(Debug)]
pub(super) struct WaitingShare {
    pub link: LinkId,
    pub key: ShareKey,
    pub is_demoted: bool,
}

/// One account's part of the limiter.
#[derive(Debug)]
pub(super) struct BandwidthState {
    /// The account is in one of the limiter's queues exactly while this is not empty.
    recipients: VecDeque<WaitingShare>,
    /// Wraps.
    turn_count: u8,
    debt_count: u32,
    sparse_count: u32,
    granted_at: Instant,
    /// The limiter's `fair_count` at `granted_at`.
    granted_fair_count: f64,
    transfer_until: Instant,
    received_at: Instant,
    typing_since: Instant,
    priority_bucket: TokenBucket,
}

impl Default for BandwidthState {
    fn default() -> Self {
        let (recipients, debt_count, granted_at, granted_fair_count, transfer_until) = Default::default();
        Self {
            recipients,
            debt_count,
            turn_count: 0,
            sparse_count: SPARSE_CELLS,
            granted_at,
            granted_fair_count,
            transfer_until,
            received_at: Instant::ZERO,
            typing_since: Instant::ZERO,
            priority_bucket: TokenBucket::new(0.0, MIN_BURST_BYTES),
        }
    }
}

impl BandwidthState {
    /// While the limit is saturated, interactive cells get most of the turns, because a circuit times out without them.
    fn pop_recipient(&mut self, is_saturated: bool) -> Option<(LinkId, Recipient)> {
        self.turn_count = self.turn_count.wrapping_add(1);
        let is_interactive_turn = is_saturated && !self.turn_count.is_multiple_of(SATURATED_BULK_TURN_INTERVAL);
        match self.recipients.iter().position(|share| is_interactive_turn && share.is_demoted) {
            Some(index) => self.recipients.remove(index).map(|share| (share.link, Recipient::DemotedShare(share.key))),
            None => self.recipients.pop_front().map(|share| (share.link, Recipient::Share(share.key))),
        }
    }

    pub fn record_demotion(&mut self, link: LinkId, key: ShareKey) {
        self.recipients.iter_mut().for_each(|share| share.is_demoted |= (share.link, share.key) == (link, key));
    }

    fn is_typing(&self, now: Instant) -> bool {
        now - self.typing_since >= MIN_TYPING_TIME
    }

    /// A long interactive run starts a transfer, unless the account has been typing: then it is a delayed batch.
    pub fn record_arrival(&mut self, now: Instant, is_paced: bool, cell_count: u64) {
        if now - std::mem::replace(&mut self.received_at, now) > MAX_TYPING_GAP || now < self.transfer_until {
            self.typing_since = now;
        }
        if is_paced || (cell_count > MAX_KEYSTROKE_CELLS && !self.is_typing(now)) {
            self.transfer_until = now + TRANSFER_TIMEOUT;
        }
    }
}

#[derive(Debug)]
pub(super) struct BandwidthLimiter {
    pub pool: BandwidthPool,
    bytes_per_second: f64,
    sparse: VecDeque<AccountKey>,
    backlogged: VecDeque<AccountKey>,
    /// The two queues alternate.
    was_sparse_turn: bool,
    /// The links that wait to send a client's separate update. Together they get every second turn.
    gossip_links: VecDeque<LinkId>,
    was_gossip_turn: bool,
    /// The cells that an account would have had as its equal share, had it always been waiting.
    fair_count: f64,
    granted_at: Instant,
    saturated_until: Instant,
    priority_exhausted_until: Instant,
    retry_at: Instant,
}

impl BandwidthLimiter {
    pub fn new(pool: BandwidthPool) -> Self {
        let (sparse, backlogged, was_sparse_turn, fair_count, granted_at, saturated_until, priority_exhausted_until) =
            Default::default();
        let (bytes_per_second, retry_at) = (pool.get_rate(), Instant::NEVER);
        let (gossip_links, was_gossip_turn) = Default::default();
        Self {
            gossip_links,
            was_gossip_turn,
            pool,
            bytes_per_second,
            sparse,
            backlogged,
            was_sparse_turn,
            fair_count,
            granted_at,
            saturated_until,
            priority_exhausted_until,
            retry_at,
        }
    }

    pub fn next_deadline(&self) -> Instant {
        self.retry_at
    }

    fn count_waiting(&self) -> usize {
        self.sparse.len() + self.backlogged.len() + self.gossip_links.len()
    }

    /// Returns how many cells anyone may send without a grant.
    pub fn count_spare_cells(&mut self, now: Instant) -> usize {
        if self.count_waiting() == 0 { self.pool.count_spare_tokens(now) / CELL_SIZE } else { 0 }
    }

    pub fn spend_cells(&mut self, cell_count: usize) {
        self.pool.add_spare_tokens(-((cell_count * CELL_SIZE) as isize));
    }

    pub fn refund_cells(&mut self, cell_count: usize) {
        self.pool.add_spare_tokens((cell_count * CELL_SIZE) as isize);
    }

    /// Sessions that took the wait for a fault would hedge and move, and their copies would use up the limit.
    pub fn get_load(&self, now: Instant) -> CpuLoad {
        match (now < self.saturated_until, now < self.priority_exhausted_until) {
            (false, _) => CpuLoad::Normal,
            (true, false) => CpuLoad::Saturated,
            (true, true) => CpuLoad::Overloaded,
        }
    }

    pub fn count_priority_cells(&mut self, now: Instant, account: &mut BandwidthState) -> usize {
        let rate = self.bytes_per_second * ACCOUNT_PRIORITY_FRACTION;
        account.priority_bucket.set_rate(now, rate, get_burst_bytes(rate));
        let reserve = match get_burst_bytes(self.bytes_per_second) as usize {
            burst_size if now < account.transfer_until => burst_size / 2,
            burst_size if !account.is_typing(now) => burst_size / 4,
            _ => 0,
        };
        let shared_count = self.pool.count_priority_tokens(now).saturating_sub(reserve) / CELL_SIZE;
        if shared_count == 0 {
            self.priority_exhausted_until = now + LOAD_HOLD_TIME;
        }
        shared_count.min(account.priority_bucket.refill(now) / CELL_SIZE)
    }

    /// These cells have not waited, so they can leave the pool in debt, by one burst at most.
    pub fn spend_priority_cells(&mut self, account: &mut BandwidthState, cell_count: usize) {
        self.pool.spend_priority_tokens(cell_count * CELL_SIZE);
        account.priority_bucket.spend(cell_count * CELL_SIZE);
        if self.count_waiting() > 0 {
            account.debt_count = (account.debt_count + cell_count as u32).min(MAX_DEBT_CELLS);
        }
    }

    pub fn enqueue_share(
        &mut self,
        now: Instant,
        key: AccountKey,
        account: &mut BandwidthState,
        recipient: WaitingShare,
    ) {
        account.recipients.push_back(recipient);
        if account.recipients.len() == 1 {
            if self.retry_at == Instant::NEVER {
                let idle_time = now - std::mem::replace(&mut self.granted_at, now);
                self.fair_count +=
                    (idle_time.as_secs_f64() * self.bytes_per_second / CELL_SIZE as f64).min(SPARSE_CELLS.into());
            }
            if now - account.granted_at >= SPARSE_IDLE_TIME {
                let earned_count = (self.fair_count - account.granted_fair_count) as u32;
                account.sparse_count = account.sparse_count.saturating_add(earned_count).min(SPARSE_CELLS);
                account.debt_count = 0;
            }
            self.enqueue_account(now, key, account);
            self.request_turns(now);
        }
    }

    pub fn enqueue_gossip(&mut self, now: Instant, link: LinkId) {
        self.gossip_links.push_back(link);
        self.request_turns(now);
    }

    fn pop_gossip_link(&mut self) -> Option<LinkId> {
        self.was_gossip_turn = !self.was_gossip_turn || self.gossip_links.len() == self.count_waiting();
        self.gossip_links.pop_front_if(|_| self.was_gossip_turn)
    }

    fn request_turns(&mut self, now: Instant) {
        self.pool.settle_turns(0, self.count_waiting());
        self.retry_at = self.retry_at.min(now + MIN_TURN_INTERVAL);
    }

    fn enqueue_account(&mut self, now: Instant, key: AccountKey, account: &BandwidthState) {
        // A few new transfers must not take every second turn while the interactive cells of all others wait for turns.
        let must_yield = now < account.transfer_until && self.get_load(now) == CpuLoad::Overloaded;
        let is_sparse = account.sparse_count > 0 && self.sparse.len() < MAX_SPARSE_COUNT && !must_yield;
        if is_sparse { self.sparse.push_back(key) } else { self.backlogged.push_back(key) }
    }

    fn pop_account(&mut self) -> Option<AccountKey> {
        self.was_sparse_turn = !self.sparse.is_empty() && (!self.was_sparse_turn || self.backlogged.is_empty());
        if self.was_sparse_turn { self.sparse.pop_front() } else { self.backlogged.pop_front() }
    }

    /// Returns the quantum in cells.
    fn update_quantum(&mut self, now: Instant) -> usize {
        let size = (self.bytes_per_second * QUANTUM_SECONDS).clamp(QUANTUM_BYTES.0, QUANTUM_BYTES.1);
        let max_size = self.bytes_per_second * MAX_ROUND_SECONDS / self.pool.count_waiting().max(1) as f64;
        if max_size < size {
            self.saturated_until = now + LOAD_HOLD_TIME;
        }
        (size.min(max_size) as usize / CELL_SIZE).max(1)
    }

    /// Grants turns for as long as there are tokens.
    pub fn grant_turns(
        &mut self,
        now: Instant,
        accounts: &mut SlotMap<AccountKey, Account>,
        mut grant_cells: impl FnMut(LinkId, Recipient, usize) -> bool,
    ) {
        if now < self.retry_at {
            return;
        }
        let (waiting_count, quantum_cells) = (self.count_waiting(), self.update_quantum(now));
        let (available_count, mut granted_count) = (self.pool.count_worker_tokens(now) / CELL_SIZE, 0);
        // Tokens that outlast the queue would all go to the link that transmits first.
        let turn_cells = (available_count / waiting_count.max(1)).max(quantum_cells);
        let max_debt_count =
            (self.bytes_per_second * MAX_DEBT_SECONDS / (CELL_SIZE * self.pool.count_waiting().max(1)) as f64) as u32;
        while granted_count + quantum_cells <= available_count {
            if let Some(link) = self.pop_gossip_link() {
                granted_count += if grant_cells(link, Recipient::Gossip, turn_cells) { turn_cells } else { 0 };
                continue;
            }
            let Some(key) = self.pop_account() else { break };
            let Some(Account { bandwidth: account, .. }) = accounts.get_mut(key) else { continue };
            // Interactive cells may be waiting for this turn.
            account.debt_count = account.debt_count.min(max_debt_count);
            let repaid_count = turn_cells.min(account.debt_count as usize);
            account.debt_count -= repaid_count as u32;
            account.sparse_count = account.sparse_count.saturating_sub(turn_cells as u32);
            self.fair_count += turn_cells as f64 / waiting_count as f64;
            (account.granted_at, account.granted_fair_count, self.granted_at) = (now, self.fair_count, now);
            if let cell_count @ 1.. = turn_cells - repaid_count
                && let Some((link, recipient)) = account.pop_recipient(now < self.saturated_until)
                && grant_cells(link, recipient, cell_count)
            {
                granted_count += cell_count;
            }
            if !account.recipients.is_empty() {
                self.enqueue_account(now, key, account);
            }
        }
        // Most accounts queue again once their link has sent the grant, so they count until the next call.
        self.pool.settle_turns(granted_count * CELL_SIZE, waiting_count);
        let wait =
            if self.count_waiting() == 0 { Duration::ZERO } else { self.pool.estimate_wait(quantum_cells * CELL_SIZE) };
        self.retry_at = if waiting_count == 0 { Instant::NEVER } else { now + wait.max(MIN_TURN_INTERVAL) };
    }
}
