//! Divides a relay's bandwidth limit among its workers, by the number of accounts that wait at each.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;

use crate::{Instant, TokenBucket};

/// The bucket covers a wake-up that is this late.
const BURST_SECONDS: f64 = 0.01;
pub(super) const MIN_BURST_BYTES: f64 = 16384.0;
/// Interactive cells beyond this part of the limit wait for turns, so that they can neither exceed it nor stop others.
pub(super) const PRIORITY_FRACTION: f64 = 0.5;
/// Headers and control frames never wait. They are paid for afterwards, with at most this part of the limit.
const OVERHEAD_FRACTION: f64 = 0.45;
/// Overhead that would take longer than this to pay for is not owed, so that a burst does not slow transfers for long.
const MAX_OVERHEAD_SECONDS: f64 = 1.0;

pub(super) fn get_burst_bytes(bytes_per_second: f64) -> f64 {
    (bytes_per_second * BURST_SECONDS).max(MIN_BURST_BYTES)
}

/// One worker's handle of the tokens that all workers share. A token is one byte.
#[derive(Debug, Clone)]
pub struct BandwidthPool {
    state: Arc<Mutex<PoolState>>,
    worker_index: usize,
}

#[derive(Debug)]
struct PoolState {
    bytes_per_second: f64,
    updated_at: Instant,
    /// Tokens that no worker waits for. Cells that have not waited can make it negative.
    spare_tokens: f64,
    overhead_debt: f64,
    priority_bucket: TokenBucket,
    workers: Box<[WorkerState]>,
}

#[derive(Debug, Clone, Default)]
struct WorkerState {
    waiting_count: usize,
    tokens: f64,
}

impl PoolState {
    fn count_waiting(&self) -> usize {
        self.workers.iter().map(|worker| worker.waiting_count).sum()
    }

    fn refill_tokens(&mut self, now: Instant) {
        let new_tokens = (now - self.updated_at).as_secs_f64() * self.bytes_per_second;
        let (repaid, burst_bytes) =
            (self.overhead_debt.min(new_tokens * OVERHEAD_FRACTION), get_burst_bytes(self.bytes_per_second));
        self.updated_at = self.updated_at.max(now);
        self.overhead_debt -= repaid;
        self.spare_tokens = (self.spare_tokens + new_tokens - repaid).min(burst_bytes);
        let tokens_per_account = self.spare_tokens.max(0.0) / self.count_waiting().max(1) as f64;
        for worker in &mut self.workers {
            let tokens = (tokens_per_account * worker.waiting_count as f64).min(burst_bytes - worker.tokens);
            worker.tokens += tokens;
            self.spare_tokens -= tokens;
        }
    }
}

impl BandwidthPool {
    pub(crate) fn new(bytes_per_second: u64, worker_count: u8) -> Self {
        let (bytes_per_second, workers) = (bytes_per_second as f64, vec![WorkerState::default(); worker_count.into()]);
        let state = PoolState {
            bytes_per_second,
            updated_at: Instant::ZERO,
            spare_tokens: get_burst_bytes(bytes_per_second),
            overhead_debt: 0.0,
            priority_bucket: TokenBucket::new(bytes_per_second * PRIORITY_FRACTION, get_burst_bytes(bytes_per_second)),
            workers: workers.into(),
        };
        Self { state: Arc::new(Mutex::new(state)), worker_index: 0 }
    }

    pub(crate) fn for_worker(&self, worker_index: u8) -> Self {
        Self { state: self.state.clone(), worker_index: worker_index.into() }
    }

    pub(super) fn get_rate(&self) -> f64 {
        self.state.lock().bytes_per_second
    }

    /// Over all workers.
    pub(super) fn count_waiting(&self) -> usize {
        self.state.lock().count_waiting()
    }

    pub(super) fn count_spare_tokens(&self, now: Instant) -> usize {
        let mut state = self.state.lock();
        state.refill_tokens(now);
        state.spare_tokens as usize
    }

    /// A negative `byte_count` spends tokens.
    pub(super) fn add_spare_tokens(&self, byte_count: isize) {
        if byte_count != 0 {
            self.state.lock().spare_tokens += byte_count as f64;
        }
    }

    pub(super) fn record_overhead(&self, now: Instant, byte_count: usize) {
        let mut state = self.state.lock();
        state.refill_tokens(now);
        let max_debt = state.bytes_per_second * OVERHEAD_FRACTION * MAX_OVERHEAD_SECONDS;
        state.overhead_debt = (state.overhead_debt + byte_count as f64).min(max_debt);
    }

    pub(super) fn count_priority_tokens(&self, now: Instant) -> usize {
        let mut state = self.state.lock();
        state.refill_tokens(now);
        state.priority_bucket.refill(now)
    }

    pub(super) fn spend_priority_tokens(&self, byte_count: usize) {
        let mut state = self.state.lock();
        state.priority_bucket.spend(byte_count);
        state.spare_tokens -= byte_count as f64;
    }

    /// Returns the tokens for this worker's turns. The caller reports what it has granted to [`Self::settle_turns`].
    pub(super) fn count_worker_tokens(&self, now: Instant) -> usize {
        let mut state = self.state.lock();
        state.refill_tokens(now);
        state.workers[self.worker_index].tokens as usize
    }

    pub(super) fn settle_turns(&self, granted_bytes: usize, waiting_count: usize) {
        let state = &mut *self.state.lock();
        let worker = &mut state.workers[self.worker_index];
        (worker.tokens, worker.waiting_count) = (worker.tokens - granted_bytes as f64, waiting_count);
        if waiting_count == 0 {
            state.spare_tokens += std::mem::take(&mut worker.tokens);
        }
    }

    /// Returns the least time until this worker has `byte_count` tokens.
    pub(super) fn estimate_wait(&self, byte_count: usize) -> Duration {
        let state = self.state.lock();
        let missing_tokens = byte_count as f64 - state.workers[self.worker_index].tokens - state.spare_tokens;
        Duration::from_secs_f64(missing_tokens.max(0.0) / state.bytes_per_second.max(1.0)) + Duration::from_micros(2)
    }
}
