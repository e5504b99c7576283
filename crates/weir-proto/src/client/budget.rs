//! The one budget for a client's dials, additional builds and optional moves.
//!
//! A race, a redial or a spare circuit helps one client past a failed relay. When thousands of clients wait for the same
//! CPU it only multiplies the work. So attempts draw on a token bucket, which refills more slowly in proportion to the
//! delay that the client has just seen. `journal/overload-control.md` has the measurements.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::{Instant, time::Timer, timeouts::HOP_TIMEOUT, wire::CpuLoad};

const CAPACITY: f64 = 12.0;
const REFILL_INTERVAL: Duration = Duration::from_secs(1);
/// How much more slowly the bucket refills for [`Priority::Idle`].
const IDLE_REFILL_FACTOR: u32 = 12;
/// Shorter delays are normal, and a lost packet can cause one.
pub(super) const MIN_DELAY: Duration = Duration::from_millis(400);
/// What an overloaded node is assumed to add. A failed link is still replaced before its heartbeat times out.
const MARK_DELAY: Duration = Duration::from_millis(700);
/// Each build that times out doubles the next ones' timeouts, up to this many times. An overloaded relay would otherwise
/// finish only handshakes that their clients have given up.
const MAX_TIMEOUT_EXPONENT: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    /// A stream or a user waits for the attempt.
    Urgent,
    /// The client has neither a link nor a use for one.
    Idle,
    /// The attempt improves something that works. It leaves half of the bucket to urgent ones.
    Optional,
    /// A dial beside a link that works. It leaves two thirds, so that a search that never ends starves nothing.
    Spare,
}

#[derive(Debug, Default)]
pub(super) struct AttemptBudget {
    /// The tokens that the bucket lacked at `spent_at`.
    deficit: f64,
    spent_at: Instant,
    /// The highest delay since `congestion` started.
    delay: Duration,
    congestion: Timer,
    timeout_exponent: u32,
}

impl AttemptBudget {
    /// Returns the time from which an attempt may start.
    pub fn get_ready_time(&self, now: Instant, priority: Priority) -> Instant {
        let max_deficit = match priority {
            Priority::Urgent | Priority::Idle => CAPACITY - 1.0,
            Priority::Optional => CAPACITY / 2.0,
            Priority::Spare => CAPACITY / 3.0,
        };
        self.spent_at + self.get_refill_interval(now, priority).mul_f64((self.deficit - max_deficit).max(0.0))
    }

    /// Takes `cost` tokens on average. The jitter separates clients that have lost their relays at the same time.
    pub fn spend_tokens(&mut self, now: Instant, priority: Priority, cost: f64, rng: &mut impl Rng) {
        let refilled = (now - self.spent_at).div_duration_f64(self.get_refill_interval(now, priority));
        self.deficit = (self.deficit - refilled).max(0.0) + cost * rng.random_range(0.5..1.5);
        self.spent_at = now;
    }

    pub fn refund_tokens(&mut self, count: f64) {
        self.deficit = (self.deficit - count).max(0.0);
    }

    /// An urgent attempt has succeeded. Unless that was slow, the failures before it were no sign of congestion.
    pub fn record_success(&mut self, now: Instant) {
        if !self.is_congested(now) {
            self.deficit = 0.0;
        }
    }

    fn get_refill_interval(&self, now: Instant, priority: Priority) -> Duration {
        REFILL_INTERVAL * if priority == Priority::Idle { IDLE_REFILL_FACTOR } else { 1 } + self.get_delay(now)
    }

    /// A dial or a hop has taken `delay` longer than its round trips, or was refused for that long.
    pub fn record_delay(&mut self, now: Instant, delay: Duration, rng: &mut impl Rng) {
        if delay >= MIN_DELAY {
            self.delay = delay.min(HOP_TIMEOUT).max(self.get_delay(now));
            self.congestion.extend_to(now + delay.min(HOP_TIMEOUT).mul_f64(rng.random_range(2.0..4.0)));
        }
    }

    pub fn record_build_timeout(&mut self) {
        self.timeout_exponent = MAX_TIMEOUT_EXPONENT.min(self.timeout_exponent + 1);
    }

    pub fn record_build(&mut self) {
        self.timeout_exponent = self.timeout_exponent.saturating_sub(1);
    }

    /// Returns what a hop that would take up to `timeout` gets under the present congestion.
    pub fn scale_timeout(&self, now: Instant, timeout: Duration) -> Duration {
        timeout * (1 << self.timeout_exponent) + self.get_delay(now)
    }

    /// A run has arrived with the mark `load`.
    pub fn record_mark(&mut self, now: Instant, load: CpuLoad, rng: &mut impl Rng) {
        if load == CpuLoad::Overloaded {
            self.record_delay(now, MARK_DELAY, rng);
        }
    }

    /// Returns how much longer than usual an answer may take before anything is tried beside it.
    pub fn get_delay(&self, now: Instant) -> Duration {
        if self.is_congested(now) { self.delay } else { Duration::ZERO }
    }

    /// While it is, no link or circuit is started that no stream waits for.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.congestion.is_running(now)
    }

    pub fn get_congestion_end(&self) -> Instant {
        self.congestion.expires_at()
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    /// Counts the attempts of a client that tries whenever it may for 600 s, and sees `delay` each time.
    fn count_attempts(seed: u64, priority: Priority, delay: Duration) -> u32 {
        let (mut budget, mut rng) = (AttemptBudget::default(), StdRng::seed_from_u64(seed));
        let (mut now, mut attempt_count) = (Instant::ZERO, 0);
        while now < Instant::ZERO + Duration::from_secs(600) {
            budget.record_delay(now, delay, &mut rng);
            budget.spend_tokens(now, priority, 1.0, &mut rng);
            (now, attempt_count) = (budget.get_ready_time(now, priority), attempt_count + 1);
        }
        attempt_count
    }

    #[test]
    fn the_rate_of_attempts_falls_without_demand_and_under_congestion() {
        for seed in 0..20 {
            assert!((570..660).contains(&count_attempts(seed, Priority::Urgent, Duration::ZERO)));
            assert!((50..75).contains(&count_attempts(seed, Priority::Idle, Duration::ZERO)));
            assert!((140..190).contains(&count_attempts(seed, Priority::Urgent, HOP_TIMEOUT)));
        }
    }

    #[test]
    fn attempts_of_a_low_priority_leave_tokens_for_a_higher_one() {
        use Priority::*;
        for (low, high, max_wait) in [(Spare, Optional, 0), (Optional, Urgent, 0), (Idle, Urgent, 2)] {
            let (mut budget, mut rng, now) = (AttemptBudget::default(), StdRng::seed_from_u64(1), Instant::ZERO);
            while budget.get_ready_time(now, low) <= now {
                budget.spend_tokens(now, low, 1.0, &mut rng);
            }
            assert!(budget.get_ready_time(now, high) <= now + max_wait * REFILL_INTERVAL, "{low:?}");
        }
    }

    #[test]
    fn a_success_refills_the_bucket_only_without_congestion() {
        let (mut budget, mut rng, now) = (AttemptBudget::default(), StdRng::seed_from_u64(1), Instant::ZERO);
        budget.spend_tokens(now, Priority::Urgent, 100.0 * CAPACITY, &mut rng);
        budget.record_delay(now, MIN_DELAY, &mut rng);
        budget.record_success(now);
        let later = budget.get_congestion_end();
        assert!(budget.get_ready_time(later, Priority::Urgent) > later);
        budget.record_success(later);
        assert!(budget.get_ready_time(later, Priority::Optional) <= later);
    }

    #[test]
    fn a_delay_is_bounded_and_expires() {
        let (mut budget, mut rng, now) = (AttemptBudget::default(), StdRng::seed_from_u64(1), Instant::ZERO);
        budget.record_delay(now, MIN_DELAY / 2, &mut rng);
        assert_eq!(budget.get_delay(now), Duration::ZERO);
        budget.record_delay(now, Duration::from_secs(3600), &mut rng);
        budget.record_delay(now, MIN_DELAY, &mut rng);
        assert_eq!(budget.get_delay(now + HOP_TIMEOUT), HOP_TIMEOUT);
        assert_eq!(budget.get_delay(now + 4 * HOP_TIMEOUT), Duration::ZERO);
    }
}
