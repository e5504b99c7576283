//! Protocol time, deadline queues and retry backoff.

use std::{
    collections::BTreeSet,
    ops::{Add, Sub},
    time::Duration,
};

use rand::{Rng, RngExt};

/// Microseconds on a monotonic clock that started at the wall clock's value. Nodes with synchronized wall clocks
/// therefore agree roughly on it, which the congestion controller uses to drain a shared queue in step.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(u64);

impl Instant {
    pub const ZERO: Self = Self(0);
    pub const NEVER: Self = Self(u64::MAX);

    pub const fn from_micros(microseconds: u64) -> Self {
        Self(microseconds)
    }

    pub const fn as_micros(self) -> u64 {
        self.0
    }

    /// Rounds up to a multiple of `step`, so that many imprecise deadlines share one wake-up.
    pub(crate) fn round_up(self, step: Duration) -> Self {
        let step = to_micros(step);
        Self(self.0.div_ceil(step).saturating_mul(step))
    }
}

pub(crate) fn to_micros(duration: Duration) -> u64 {
    duration.as_secs().saturating_mul(1_000_000).saturating_add(duration.subsec_micros().into())
}

/// Converts to the 32-bit fields of the wire format, saturating.
pub(crate) fn to_u32(value: u128) -> u32 {
    value.try_into().unwrap_or(u32::MAX)
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(to_micros(duration)))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(to_micros(duration)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// A period that ends by itself. It is not running by default.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Timer(Instant);

impl Timer {
    pub fn set(&mut self, expires_at: Instant) {
        self.0 = expires_at;
    }

    /// Like [`Self::set`], but never shortens the period.
    pub fn extend_to(&mut self, expires_at: Instant) {
        self.0 = self.0.max(expires_at);
    }

    pub fn is_running(self, now: Instant) -> bool {
        now < self.0
    }

    pub fn expires_at(self) -> Instant {
        self.0
    }
}

/// Deadlines for many owners. An owner stores its earliest queued deadline; a later one is never queued beside it,
/// so an owner that fires must compute and schedule its next deadline again.
#[derive(Debug)]
pub(crate) struct TimerQueue<K> {
    /// Unlike a binary heap, a B-tree removes consecutive entries from the same cache lines.
    entries: BTreeSet<(Instant, K)>,
}

impl<K: Ord + Copy> Default for TimerQueue<K> {
    fn default() -> Self {
        Self { entries: BTreeSet::new() }
    }
}

impl<K: Ord + Copy> TimerQueue<K> {
    pub fn schedule(&mut self, key: K, queued_deadline: &mut Instant, deadline: Instant) {
        if deadline < *queued_deadline {
            *queued_deadline = deadline;
            self.entries.insert((deadline, key));
        }
    }

    /// Like [`Self::schedule`], but also moves a deadline later. It suits a timer that is usually cancelled, whose stale
    /// entry would cost a wakeup.
    pub fn reschedule(&mut self, key: K, queued_deadline: &mut Instant, deadline: Instant) {
        if deadline > *queued_deadline {
            self.entries.remove(&(std::mem::replace(queued_deadline, Instant::NEVER), key));
        } else if deadline < *queued_deadline && *queued_deadline != Instant::NEVER {
            self.entries.remove(&(*queued_deadline, key));
        }
        self.schedule(key, queued_deadline, deadline);
    }

    pub fn next_deadline(&self) -> Instant {
        self.entries.first().map_or(Instant::NEVER, |&(deadline, _)| deadline)
    }

    /// The entry is stale unless its deadline equals the one that its owner stores.
    pub fn pop_expired(&mut self, now: Instant) -> Option<(Instant, K)> {
        if self.next_deadline() > now {
            return None;
        }
        self.entries.pop_first()
    }
}

/// The lowest duration of the current window and the one before it.
#[derive(Debug, Clone, Default)]
pub(crate) struct WindowedMinimum {
    minimums: Option<[Duration; 2]>,
    window_started_at: Instant,
}

impl WindowedMinimum {
    pub fn get(&self) -> Option<Duration> {
        self.minimums.map(|[previous, current]| previous.min(current))
    }

    pub fn update(&mut self, now: Instant, sample: Duration, window: Duration) -> Duration {
        let [mut previous, mut current] = self.minimums.unwrap_or([sample; 2]);
        if now - self.window_started_at > window {
            (previous, current, self.window_started_at) = (current, sample, now);
        }
        self.minimums = Some([previous, current.min(sample)]);
        previous.min(current).min(sample)
    }
}

/// Exponential backoff with jitter.
#[derive(Debug, Clone, Default)]
pub(crate) struct Backoff {
    failure_count: u32,
    retry_at: Instant,
}

impl Backoff {
    pub fn record_failure(&mut self, now: Instant, first: Duration, longest: Duration, rng: &mut impl Rng) {
        let delay = (first * (1 << self.failure_count.min(16))).min(longest);
        self.failure_count += 1;
        self.postpone(now, delay / 2, rng);
    }

    /// Waits for between one and two times `delay`.
    pub fn postpone(&mut self, now: Instant, delay: Duration, rng: &mut impl Rng) {
        self.retry_at = self.retry_at.max(now + delay.mul_f64(rng.random_range(1.0..2.0)));
    }

    pub fn retry_time(&self) -> Instant {
        self.retry_at
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.retry_at
    }

    pub fn failure_count(&self) -> u32 {
        self.failure_count
    }
}
