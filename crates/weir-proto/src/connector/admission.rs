//! Decides which new streams connect to their services while there are more than the CPUs can carry.
//!
//! A short stream costs about ten interactive cells, and those have strict priority at every hop. Enough opens therefore
//! delay keystrokes. The connector sees every open, its identity and the load mark of its path, so it is where they
//! wait: first for the rate that an overloaded path allows, and then for a turn in their worker's round. In both queues
//! the identity with the fewest recent opens goes first. `journal/overload-control.md` has the measurements.

#[cfg(test)]
mod tests;
mod throttle;
mod usage;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use weir_directory::Name;

use self::{throttle::OpenThrottle, usage::UsageTable};
use crate::{Instant, wire::CpuLoad};

/// A stream takes about 100 µs of its worker, so a keystroke waits for less than 1 ms of them.
const OPENS_PER_ROUND: usize = 8;
/// While opens are refused anyway, a round that follows a long one takes fewer, down to this many.
const MIN_OPENS_PER_ROUND: usize = 3;
const REFUSALS_PER_OPEN: usize = 4;
/// Refusals start when an open has waited this long and opens of the same rank still arrive. One burst only waits.
const MAX_FIRST_WAIT: Duration = Duration::from_millis(1500);
/// The wait from then on, until no open has been refused for `MAX_FIRST_WAIT`. It leaves time to try replicas, and no
/// backlog that could outlive the overload.
const MAX_WAIT: Duration = Duration::from_millis(400);
/// A backlog of this many opens from this many identities is a surge, if the identities keep adding to it. Its opens would
/// otherwise pile up for `MAX_FIRST_WAIT`, and take many times as long to refuse.
const SURGE_OPEN_COUNT: usize = 2048;
const SURGE_IDENTITY_COUNT: usize = 256;
/// Leaves out an identity's first opens, as many as a browser makes at once.
const SURGE_RANK: u32 = 6000;

/// `T` is what the caller needs to connect or refuse a stream. Tickets rise with the time of arrival.
pub(super) struct Admission<T> {
    /// By ticket.
    waiting: BTreeMap<u64, WaitingOpen<T>>,
    throttle: OpenThrottle,
    throttled: OpenQueue,
    /// By index, up to the highest that has had a round or an open.
    workers: Vec<WorkerQueue>,
    /// Filled only while opens wait.
    usages: UsageTable,
    refusing_until: Instant,
}

/// By rank, and then the newest first, because the applications of the oldest are the most likely to have given up.
type OpenQueue = BTreeSet<(u32, Reverse<u64>)>;

#[derive(Default)]
struct WorkerQueue {
    opens: OpenQueue,
    /// In the current round.
    admitted_count: usize,
    /// How many fewer than `OPENS_PER_ROUND` the current round admits.
    withheld_count: usize,
    round_started_at: Instant,
}

impl WorkerQueue {
    fn start_round(&mut self, now: Instant, is_refusing: bool) {
        let milliseconds = 1e3 * (now - std::mem::replace(&mut self.round_started_at, now)).as_secs_f64();
        // A round that is long for another reason still admits an open for each millisecond.
        let count = (OPENS_PER_ROUND as f64 / milliseconds).max(milliseconds) as usize;
        let count = if is_refusing { count.clamp(MIN_OPENS_PER_ROUND, OPENS_PER_ROUND) } else { OPENS_PER_ROUND };
        (self.admitted_count, self.withheld_count) = (0, OPENS_PER_ROUND - count);
    }

    fn get_quota(&self) -> usize {
        OPENS_PER_ROUND - self.withheld_count
    }
}

pub(super) struct OpenRequest<'a> {
    pub ticket: u64,
    pub identity: &'a Name,
    pub worker_index: u8,
    pub load: CpuLoad,
}

struct WaitingOpen<T> {
    value: T,
    identity: Name,
    rank: u32,
    worker_index: u8,
    opened_at: Instant,
}

/// How many new streams wait for each limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WaitingOpenCounts {
    /// The rate that congested paths allow.
    pub throttle: usize,
    /// A turn in their worker's round.
    pub worker: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision<T> {
    /// With the ticket.
    Connect(u64, T),
    Refuse(u64, T),
    /// The worker at this index has a new queue, and must call [`Admission::start_round`].
    WakeWorker(u8),
}

impl<T> Default for Admission<T> {
    fn default() -> Self {
        let (waiting, throttle, throttled, workers, usages, refusing_until) = Default::default();
        Self { waiting, throttle, throttled, workers, usages, refusing_until }
    }
}

impl<T> Admission<T> {
    fn add_worker(&mut self, worker_index: u8) {
        self.workers.resize_with(self.workers.len().max(usize::from(worker_index) + 1), WorkerQueue::default);
    }

    fn get_longest_wait(&self, now: Instant) -> Duration {
        self.waiting.first_key_value().map_or(Duration::ZERO, |(_, oldest)| now - oldest.opened_at)
    }

    /// Returns whether an open of `identity` is part of a surge. The caller then refuses it before it has any state.
    pub fn shed_open(&mut self, now: Instant, identity: &Name) -> bool {
        let is_surge = self.waiting.len() >= SURGE_OPEN_COUNT
            && self.usages.count_identities() >= SURGE_IDENTITY_COUNT
            && (now < self.refusing_until || self.get_longest_wait(now) >= MAX_WAIT)
            && self.usages.get_rank(now, identity) >= SURGE_RANK;
        if is_surge {
            self.usages.record_open(now, identity);
            self.usages.record_refusal(now, identity, now);
            self.refusing_until = now + MAX_FIRST_WAIT;
        }
        is_surge
    }

    /// Returns `value` if the stream may connect at once. Otherwise the caller wakes the request's worker, and a later
    /// [`Self::start_round`] decides.
    pub fn admit_open(&mut self, now: Instant, request: OpenRequest<'_>, value: T) -> Option<T> {
        let OpenRequest { ticket, identity, worker_index, load } = request;
        self.add_worker(worker_index);
        let is_late = self.get_longest_wait(now) >= MAX_FIRST_WAIT;
        let (is_throttled, worker) =
            (self.throttle.record_open(now, load), &mut self.workers[usize::from(worker_index)]);
        if !is_throttled && worker.admitted_count < worker.get_quota() && worker.opens.is_empty() {
            worker.admitted_count += 1;
            return Some(value);
        }
        let rank = self.usages.record_open(now, identity);
        // When a surge begins, only its further opens tell an identity's first one from a light user's.
        if let Some(previous_ticket) = self.usages.replace_ticket(identity, ticket) {
            self.raise_rank(previous_ticket, rank.saturating_sub(1));
        }
        let queue = if is_throttled { &mut self.throttled } else { &mut self.workers[usize::from(worker_index)].opens };
        if is_late && queue.first().is_some_and(|&(first_rank, _)| rank >= first_rank) {
            self.refusing_until = now + MAX_FIRST_WAIT;
        }
        queue.insert((rank, Reverse(ticket)));
        let identity = identity.clone();
        self.waiting.insert(ticket, WaitingOpen { value, identity, rank, worker_index, opened_at: now });
        None
    }

    fn raise_rank(&mut self, ticket: u64, rank: u32) {
        let Some(open) = self.waiting.get_mut(&ticket).filter(|open| open.rank < rank) else { return };
        let previous_key = (std::mem::replace(&mut open.rank, rank), Reverse(ticket));
        for queue in [&mut self.throttled, &mut self.workers[usize::from(open.worker_index)].opens] {
            if queue.remove(&previous_key) {
                queue.insert((rank, Reverse(ticket)));
            }
        }
    }

    /// Returns the decisions of one round of the worker at `worker_index`. While there are any, it needs another round.
    pub fn start_round(&mut self, now: Instant, worker_index: u8) -> Vec<Decision<T>> {
        self.add_worker(worker_index);
        let (mut decisions, index) = (Vec::new(), usize::from(worker_index));
        while !self.throttled.is_empty() && self.throttle.take_token(now) {
            let key @ (_, Reverse(ticket)) = self.throttled.pop_first().expect("the queue is not empty");
            let owner_index = self.waiting[&ticket].worker_index;
            let queue = &mut self.workers[usize::from(owner_index)].opens;
            decisions
                .extend((queue.is_empty() && owner_index != worker_index).then_some(Decision::WakeWorker(owner_index)));
            queue.insert(key);
        }
        let worker = &mut self.workers[index];
        worker.start_round(now, now < self.refusing_until);
        while worker.admitted_count < worker.get_quota()
            && let Some((_, Reverse(ticket))) = worker.opens.pop_first()
        {
            worker.admitted_count += 1;
            decisions.extend(self.waiting.remove(&ticket).map(|open| Decision::Connect(ticket, open.value)));
        }
        let max_refusal_count = REFUSALS_PER_OPEN * worker.get_quota();
        decisions.extend(std::iter::from_fn(|| self.refuse_oldest(now)).take(max_refusal_count));
        decisions
    }

    fn refuse_oldest(&mut self, now: Instant) -> Option<Decision<T>> {
        let is_expired = |open: &WaitingOpen<T>| now < self.refusing_until && now - open.opened_at >= MAX_WAIT;
        let (&ticket, _) = self.waiting.first_key_value().filter(|(_, open)| is_expired(open))?;
        let open = self.remove_open(ticket)?;
        self.usages.record_refusal(now, &open.identity, open.opened_at);
        self.refusing_until = now + MAX_FIRST_WAIT;
        Some(Decision::Refuse(ticket, open.value))
    }

    /// Returns whether the open was still waiting.
    pub fn cancel_open(&mut self, ticket: u64) -> bool {
        self.remove_open(ticket).is_some()
    }

    fn remove_open(&mut self, ticket: u64) -> Option<WaitingOpen<T>> {
        let open = self.waiting.remove(&ticket)?;
        let key = (open.rank, Reverse(ticket));
        let _ = self.throttled.remove(&key) || self.workers[usize::from(open.worker_index)].opens.remove(&key);
        Some(open)
    }

    /// Returns when a throttled open may go on, for which some worker must then call [`Self::start_round`].
    pub fn next_deadline(&self) -> Instant {
        if self.throttled.is_empty() { Instant::NEVER } else { self.throttle.get_token_time() }
    }

    pub fn count_waiting_opens(&self) -> WaitingOpenCounts {
        WaitingOpenCounts { throttle: self.throttled.len(), worker: self.waiting.len() - self.throttled.len() }
    }

    pub fn run_tick(&mut self, now: Instant) {
        self.throttle.adjust_rate(now);
        if self.waiting.is_empty() && now >= self.refusing_until {
            self.usages.remove_batch();
        }
    }
}
