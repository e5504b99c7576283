//! A service's rate limit, shared in turns by its streams on all workers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, OnceLock, Weak},
    task::Waker,
    time::Duration,
};

use parking_lot::Mutex;
use weir_directory::Name;
use weir_proto::{Instant, TokenBucket};

use super::application::{PerDirection, Progress};

const BURST_DURATION: Duration = Duration::from_millis(50);
const MIN_TURN_SIZE: usize = 1024;

/// A stream's position in the queue of a limiter. Dropping it leaves the queue.
pub(super) struct Turn {
    /// The bytes that the stream may move, once its turn has come. The limiter has spent them.
    granted_size: OnceLock<usize>,
    waker: Waker,
}

/// One direction of one service.
struct RateLimiter {
    bucket: TokenBucket,
    waiting: VecDeque<Weak<Turn>>,
    /// What a stream may move before the next one gets a turn.
    turn_size: usize,
}

impl RateLimiter {
    fn new(bytes_per_second: u64) -> Self {
        let burst = (bytes_per_second as f64 * BURST_DURATION.as_secs_f64()).max(2.0 * MIN_TURN_SIZE as f64);
        let turn_size = (burst as usize / 8).clamp(MIN_TURN_SIZE, super::BULK_BYTES_PER_ROUND);
        Self { bucket: TokenBucket::new(bytes_per_second as f64, burst), waiting: VecDeque::new(), turn_size }
    }

    /// Spends and returns the bytes that a stream may move now.
    fn take_allowance(&mut self, now: Instant, turn: &mut Option<Arc<Turn>>, max_size: usize) -> usize {
        if turn.is_some() {
            let granted_size = turn.as_ref().and_then(|turn| turn.granted_size.get().copied());
            return granted_size.inspect(|_| *turn = None).unwrap_or(0);
        }
        let is_available = self.waiting.is_empty() && self.bucket.refill(now) >= self.turn_size;
        let size = if is_available { self.turn_size.min(max_size) } else { 0 };
        self.bucket.spend(size);
        size
    }

    /// Returns when to call it again.
    fn grant_turns(&mut self, now: Instant) -> Instant {
        while self.bucket.refill(now) >= self.turn_size
            && let Some(turn) = self.waiting.pop_front()
        {
            self.bucket.spend(grant_turn(&turn, self.turn_size));
        }
        if self.waiting.is_empty() { Instant::NEVER } else { self.bucket.get_ready_time(self.turn_size) }
    }
}

/// Returns `size`, or 0 if the stream has closed.
fn grant_turn(turn: &Weak<Turn>, size: usize) -> usize {
    let Some(turn) = turn.upgrade() else { return 0 };
    turn.granted_size.get_or_init(|| size);
    turn.waker.wake_by_ref();
    size
}

impl Drop for RateLimiter {
    /// After a reload, the streams ask the new limiter.
    fn drop(&mut self) {
        self.waiting.iter().for_each(|turn| _ = grant_turn(turn, 0));
    }
}

/// A worker's view of the limiters. Its clones share them.
#[derive(Clone)]
pub(crate) struct RateLimits {
    /// Each direction has the whole rate.
    limiters: Arc<BTreeMap<Name, PerDirection<Mutex<RateLimiter>>>>,
    /// Services for which this worker grants turns, because it has queued a stream or returned bytes.
    watched_services: BTreeSet<Name>,
    deadline: Instant,
}

impl RateLimits {
    /// `limits` has bytes per second.
    pub fn new(limits: impl IntoIterator<Item = (Name, u64)>) -> Self {
        let create_pair = |(service, limit)| (service, [(); 2].map(|()| Mutex::new(RateLimiter::new(limit))));
        let limiters = Arc::new(limits.into_iter().map(create_pair).collect());
        Self { limiters, watched_services: BTreeSet::new(), deadline: Instant::NEVER }
    }

    pub fn next_deadline(&self) -> Instant {
        self.deadline
    }

    /// Returns `None` if `service` has no limit. Otherwise the caller must report to [`Self::settle_transfer`].
    pub(super) fn take_allowances(
        &self,
        now: Instant,
        service: &Name,
        turns: &mut PerDirection<Option<Arc<Turn>>>,
        max_size: usize,
    ) -> Option<PerDirection<usize>> {
        let limiters = self.limiters.get(service)?;
        Some([0, 1].map(|index| limiters[index].lock().take_allowance(now, &mut turns[index], max_size)))
    }

    /// Returns the unused part of `allowances`, and queues each direction that has more.
    pub(super) fn settle_transfer(
        &mut self,
        service: &Name,
        turns: &mut PerDirection<Option<Arc<Turn>>>,
        (allowances, progress): (PerDirection<usize>, PerDirection<Progress>),
        waker: &Waker,
    ) {
        for (index, limiter) in self.limiters[service].iter().enumerate() {
            let mut limiter = limiter.lock();
            limiter.bucket.refund(allowances[index] - progress[index].byte_count);
            if progress[index].has_more && turns[index].is_none() {
                let turn = turns[index].insert(Arc::new(Turn { granted_size: OnceLock::new(), waker: waker.clone() }));
                limiter.waiting.push_back(Arc::downgrade(turn));
            }
            if !limiter.waiting.is_empty() {
                self.watched_services.insert(service.clone());
                self.deadline = Instant::ZERO;
            }
        }
    }

    /// Wakes the streams whose turn has come.
    pub fn grant_turns(&mut self, now: Instant) {
        if now < self.deadline {
            return;
        }
        self.deadline = Instant::NEVER;
        self.watched_services.retain(|service| {
            let [first, second] = self.limiters[service].each_ref().map(|limiter| limiter.lock().grant_turns(now));
            self.deadline = self.deadline.min(first).min(second);
            first.min(second) != Instant::NEVER
        });
    }
}
