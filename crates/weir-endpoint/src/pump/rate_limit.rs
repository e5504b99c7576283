//! A service's rate limit, shared equally by its clients on all workers, and in turns by each client's streams.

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
/// Beyond this, the oldest of a client's sparse streams waits with the others.
const MAX_SPARSE_COUNT: usize = 16;
const MAX_IDLE_CLIENT_COUNT: usize = 64;

/// A stream's position in the queue of a limiter. Dropping it leaves the queue.
pub(super) struct Turn {
    /// The bytes that the stream may move, once its turn has come. The limiter has spent them.
    granted_size: OnceLock<usize>,
    waker: Waker,
}

/// One client's waiting streams.
#[derive(Default)]
struct ClientQueue {
    /// The bytes that the client has moved, on the scale of `RateLimiter::served_size`.
    served_size: u64,
    /// Streams that were idle. They alternate with those that have used up a turn.
    sparse: VecDeque<Weak<Turn>>,
    backlogged: VecDeque<Weak<Turn>>,
    was_sparse_turn: bool,
}

impl ClientQueue {
    fn is_empty(&self) -> bool {
        self.sparse.is_empty() && self.backlogged.is_empty()
    }

    fn push_turn(&mut self, turn: Weak<Turn>, was_idle: bool) {
        if was_idle {
            self.sparse.push_back(turn)
        } else {
            self.backlogged.push_back(turn)
        }
        if self.sparse.len() > MAX_SPARSE_COUNT {
            self.backlogged.extend(self.sparse.pop_front());
        }
    }

    fn pop_turn(&mut self) -> Option<Weak<Turn>> {
        self.was_sparse_turn = !self.sparse.is_empty() && (!self.was_sparse_turn || self.backlogged.is_empty());
        if self.was_sparse_turn { self.sparse.pop_front() } else { self.backlogged.pop_front() }
    }
}

/// The name of a stream's client.
type ClientKey = Option<Name>;

/// One direction of one service.
struct RateLimiter {
    bucket: TokenBucket,
    clients: BTreeMap<ClientKey, ClientQueue>,
    /// The clients that have waiting streams, by `served_size`. The first gets the next turn.
    waiting: BTreeSet<(u64, ClientKey)>,
    /// What a client would have moved, had it always been waiting.
    served_size: u64,
    /// What a stream may move before the next one gets a turn.
    turn_size: usize,
}

impl RateLimiter {
    fn new(bytes_per_second: u64) -> Self {
        let burst = (bytes_per_second as f64 * BURST_DURATION.as_secs_f64()).max(2.0 * MIN_TURN_SIZE as f64);
        let turn_size = (burst as usize / 8).clamp(MIN_TURN_SIZE, super::BULK_BYTES_PER_ROUND);
        let (clients, waiting) = Default::default();
        Self { bucket: TokenBucket::new(bytes_per_second as f64, burst), clients, waiting, served_size: 0, turn_size }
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

    /// Applies `update`, and moves the client to its new position in `waiting`.
    fn update_client(&mut self, client: &ClientKey, update: impl FnOnce(&mut ClientQueue)) {
        if self.clients.len() > 2 * self.waiting.len() + MAX_IDLE_CLIENT_COUNT {
            self.clients.retain(|_, queue| !queue.is_empty());
        }
        let queue = self.clients.entry(client.clone()).or_default();
        self.waiting.remove(&(queue.served_size, client.clone()));
        // A client that has moved less than its share goes first, but for one turn only.
        queue.served_size = queue.served_size.max(self.served_size.saturating_sub(self.turn_size as u64));
        update(queue);
        if !queue.is_empty() {
            self.waiting.insert((queue.served_size, client.clone()));
        }
    }

    fn refund_bytes(&mut self, client: &ClientKey, size: usize) {
        self.bucket.refund(size);
        if size > 0 && self.clients.contains_key(client) {
            self.update_client(client, |queue| queue.served_size = queue.served_size.saturating_sub(size as u64));
        }
    }

    /// Returns when to call it again.
    fn grant_turns(&mut self, now: Instant) -> Instant {
        while self.bucket.refill(now) >= self.turn_size
            && let Some((served_size, client)) = self.waiting.pop_first()
        {
            let mut size = self.turn_size;
            self.served_size = self.served_size.max(served_size);
            self.update_client(&client, |queue| {
                size = queue.pop_turn().map_or(0, |turn| grant_turn(&turn, size));
                queue.served_size += size as u64;
            });
            self.bucket.spend(size);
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
        let turns = self.clients.values().flat_map(|queue| queue.sparse.iter().chain(&queue.backlogged));
        turns.for_each(|turn| _ = grant_turn(turn, 0));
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
        (service, client): (&Name, &ClientKey),
        turns: &mut PerDirection<Option<Arc<Turn>>>,
        (allowances, progress): (PerDirection<usize>, PerDirection<Progress>),
        waker: &Waker,
    ) {
        for (index, limiter) in self.limiters[service].iter().enumerate() {
            let mut limiter = limiter.lock();
            limiter.refund_bytes(client, allowances[index] - progress[index].byte_count);
            if progress[index].has_more && turns[index].is_none() {
                let turn = turns[index].insert(Arc::new(Turn { granted_size: OnceLock::new(), waker: waker.clone() }));
                limiter.update_client(client, |queue| queue.push_turn(Arc::downgrade(turn), allowances[index] == 0));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves a stream for each client name and size in `streams` for 2 s. The last one starts after 1 s.
    /// Returns the bytes that each has moved, and when it last did so in milliseconds.
    fn run_streams(streams: &[(String, usize)]) -> Vec<(usize, u64)> {
        let service: Name = "service".parse().unwrap();
        let mut limits = RateLimits::new([(service.clone(), 1_000_000)]);
        let (mut turns, mut results) = (vec![[None, None]; streams.len()], vec![(0, 0); streams.len()]);
        for milliseconds in 0..2000 {
            let now = Instant::ZERO + Duration::from_millis(milliseconds);
            limits.grant_turns(now);
            for (index, (client, size)) in
                streams[..streams.len() - usize::from(milliseconds < 1000)].iter().enumerate()
            {
                let allowances = limits.take_allowances(now, &service, &mut turns[index], usize::MAX).unwrap();
                let byte_count = allowances[0].min(size - results[index].0);
                if byte_count > 0 {
                    results[index] = (results[index].0 + byte_count, milliseconds);
                }
                let progress = [(byte_count, results[index].0 < *size), (0, false)]
                    .map(|(byte_count, has_more)| Progress { byte_count, has_more });
                limits.settle_transfer(
                    (&service, &client.parse().ok()),
                    &mut turns[index],
                    (allowances, progress),
                    Waker::noop(),
                );
            }
        }
        results
    }

    #[test]
    fn a_client_with_one_stream_gets_as_much_as_one_with_many() {
        let mut streams = vec![("greedy".to_owned(), usize::MAX); 100];
        streams.push(("other".to_owned(), usize::MAX));
        let (byte_count, _) = run_streams(&streams)[100];
        assert!((450_000..550_000).contains(&byte_count), "byte_count = {byte_count}");
    }

    #[test]
    fn a_keystroke_waits_neither_for_other_clients_nor_for_its_own_transfers() {
        for client_count in [1, 101] {
            let create_stream =
                |index| (format!("client-{}", index % client_count), if index < 100 { usize::MAX } else { 1 });
            let (byte_count, milliseconds) = run_streams(&(0..101).map(create_stream).collect::<Vec<_>>())[100];
            assert!(byte_count == 1 && milliseconds < 1020, "{milliseconds} ms with client_count = {client_count}");
        }
    }
}
