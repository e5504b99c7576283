//! How late a reply may be before it is evidence against its path.
//!
//! A delay that every path has is no reason to hedge, move, build or dial, and each of those adds load. Relays publish the
//! delay that is normal among them, and the client measures its own stalls. Together they give one margin, which every
//! timeout for a reply includes. It is zero on healthy hosts. See `journal/stability.md`.

use std::time::Duration;

use weir_directory::health::DEGRADED_DELAY;

use super::TIMEOUT_CHECK_INTERVAL;
use crate::Instant;

/// Bounds how much later a session leaves a path that has failed. A silent link is still reported by its deadline.
const MAX_MARGIN: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const STALL_HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct JitterEstimator {
    /// Of one link between servers, by the last statuses.
    link_jitter: Duration,
    /// The longest recent stall of this process, and the longest that has been repeated. Both decay from `stalled_at`.
    stalls: [Duration; 2],
    stalled_at: Instant,
    margin: Duration,
    poll_at: Instant,
}

impl JitterEstimator {
    pub fn set_link_jitter(&mut self, jitter: Duration) {
        self.link_jitter = jitter;
    }

    /// A timer has expired `lateness` after its deadline. A single stall may be a sleep, and counts for nothing.
    pub fn record_lateness(&mut self, now: Instant, lateness: Duration) {
        if lateness >= DEGRADED_DELAY {
            let ([longest, repeated], lateness) = (self.get_stalls(now), lateness.min(MAX_MARGIN));
            (self.stalls, self.stalled_at) = ([longest.max(lateness), repeated.max(longest.min(lateness))], now);
        }
    }

    fn get_stalls(&self, now: Instant) -> [Duration; 2] {
        self.stalls.map(|stall| stall.mul_f64((-(now - self.stalled_at).div_duration_f64(STALL_HALF_LIFE)).exp2()))
    }

    /// Returns when a client with something in progress looks again. Everything shares the one wake-up, and a process that
    /// keeps waking late, as one that runs thousands of busy clients does, wakes less often.
    pub fn get_poll_time(&mut self, now: Instant) -> Instant {
        if now >= self.poll_at {
            self.poll_at = now + (2 * self.get_stall_time(now)).clamp(MIN_POLL_INTERVAL, TIMEOUT_CHECK_INTERVAL);
        }
        self.poll_at
    }

    /// Returns how long this process is usually stopped, when it is.
    fn get_stall_time(&self, now: Instant) -> Duration {
        self.get_stalls(now)[1]
    }

    /// Returns whether the margin has changed. It ignores small changes, because each costs every session a signal.
    pub fn update_margin(&mut self, now: Instant) -> bool {
        let ignore_noise = |jitter| if jitter < DEGRADED_DELAY { Duration::ZERO } else { jitter };
        // A path has two pairs of servers, which rarely have their longest stalls together.
        let margin = (ignore_noise(self.link_jitter) * 3 / 2 + ignore_noise(self.get_stall_time(now))).min(MAX_MARGIN);
        let has_changed = 2 * margin.max(self.margin) > 3 * margin.min(self.margin);
        if has_changed {
            self.margin = margin;
        }
        has_changed
    }

    pub fn margin(&self) -> Duration {
        self.margin
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_margin_ms(estimator: &mut JitterEstimator, now: Instant) -> u128 {
        estimator.update_margin(now);
        estimator.margin().as_millis()
    }

    #[test]
    fn only_a_repeated_stall_counts_and_it_expires() {
        let (mut estimator, now) = (JitterEstimator::default(), Instant::ZERO);
        estimator.record_lateness(now, Duration::from_secs(3600));
        assert_eq!(get_margin_ms(&mut estimator, now), 0);
        estimator.record_lateness(now, Duration::from_millis(200));
        assert_eq!(get_margin_ms(&mut estimator, now), 200);
        assert_eq!(estimator.get_poll_time(now) - now, Duration::from_millis(400));
        assert_eq!(get_margin_ms(&mut estimator, now + 4 * STALL_HALF_LIFE), 0);
    }

    #[test]
    fn the_margin_is_bounded_and_ignores_noise_and_small_changes() {
        let mut estimator = JitterEstimator::default();
        let margins_ms = [20, 100, 130, 200, 60_000, 0].map(|jitter_ms| {
            estimator.set_link_jitter(Duration::from_millis(jitter_ms));
            get_margin_ms(&mut estimator, Instant::ZERO)
        });
        assert_eq!(margins_ms, [0, 150, 150, 300, 1000, 0]);
    }
}
