//! A service's rate limit, shared in turns by its streams.

use std::{collections::VecDeque, time::Duration};

use weir_proto::{Instant, TokenBucket, endpoint::StreamKey};

const BURST_DURATION: Duration = Duration::from_millis(50);
const MIN_TURN_SIZE: usize = 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    FromApplication,
    ToApplication,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::FromApplication, Self::ToApplication];
}

/// Each direction has the whole rate.
pub(super) struct RateLimiter {
    buckets: [TokenBucket; 2],
    waiting: [VecDeque<StreamKey>; 2],
    /// What a stream may move before the next one gets a turn.
    turn_size: usize,
}

impl RateLimiter {
    pub fn new(bytes_per_second: u64) -> Self {
        let burst = (bytes_per_second as f64 * BURST_DURATION.as_secs_f64()).max(2.0 * MIN_TURN_SIZE as f64);
        let bucket = TokenBucket::new(bytes_per_second as f64, burst);
        Self {
            buckets: [bucket.clone(), bucket],
            waiting: Default::default(),
            turn_size: (burst as usize / 8).max(MIN_TURN_SIZE),
        }
    }

    /// Returns the bytes that a stream may move now. After 0, the stream must call [`Self::wait`].
    pub fn get_allowance(&mut self, now: Instant, direction: Direction, has_turn: bool) -> usize {
        let is_available = self.buckets[direction as usize].refill(now) >= self.turn_size;
        if has_turn || (is_available && self.waiting[direction as usize].is_empty()) { self.turn_size } else { 0 }
    }

    pub fn spend(&mut self, direction: Direction, byte_count: usize) {
        self.buckets[direction as usize].spend(byte_count);
    }

    pub fn wait(&mut self, direction: Direction, key: StreamKey) {
        self.waiting[direction as usize].push_back(key);
    }

    /// Returns a waiting stream whose turn has come.
    pub fn take_turn(&mut self, now: Instant) -> Option<(StreamKey, Direction)> {
        Direction::ALL.into_iter().find_map(|direction| {
            let is_available = self.buckets[direction as usize].refill(now) >= self.turn_size;
            self.waiting[direction as usize].pop_front_if(|_| is_available).map(|key| (key, direction))
        })
    }

    pub fn next_deadline(&self) -> Instant {
        let waiting = self.buckets.iter().zip(&self.waiting).filter(|(_, waiting)| !waiting.is_empty());
        waiting.map(|(bucket, _)| bucket.get_ready_time(self.turn_size)).min().unwrap_or(Instant::NEVER)
    }
}
