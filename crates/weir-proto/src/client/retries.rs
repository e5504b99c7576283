//! When a session may build again after a failed build, and for how long it builds around degraded subflows.

use std::time::Duration;

use rand::Rng;

use crate::{
    Instant,
    time::{Backoff, Timer},
    wire::{Reason, Teardown},
};

/// How many last relays a new session tries before it reports the site as unreachable.
pub(super) const LAST_RELAY_ATTEMPT_COUNT: u32 = 4;
/// Degradations with a shorter interval between them are one period.
const MIN_PERIOD_INTERVAL: Duration = Duration::from_secs(3);
/// If new circuits have not ended a period within this time, its cause is common to all paths.
const BYPASS_TIMEOUT: Duration = Duration::from_secs(8);

/// What waits for a build, from the longest backoff to the shortest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Demand {
    Standby,
    /// A long outage that ends with a query's answer, or that no stream waits out.
    Dormant,
    LongOutage,
    /// Nothing is interrupted, so a storm can pass first.
    Open,
    /// Interrupted streams are to resume within seconds.
    Resumption,
}

#[derive(Debug, Default)]
pub(super) struct BuildRetries {
    pub backoff: Backoff,
    /// Runs while all subflows keep being degraded, and `bypass` for the start of that period.
    degradation: Timer,
    bypass: Timer,
}

impl BuildRetries {
    /// `has_detour` if the node that refused was full and another path may have room. `margin` is the client's.
    pub fn record_failure(
        &mut self,
        now: Instant,
        (demand, has_detour): (Demand, bool),
        teardown: &Teardown,
        margin: Duration,
        rng: &mut impl Rng,
    ) {
        let is_busy = teardown.reason == Reason::Busy;
        let is_overloaded =
            !has_detour && (is_busy || matches!(teardown.reason, Reason::BufferLimit | Reason::Timeout));
        let [first, longest] = match demand {
            Demand::Standby => [1000, 30_000],
            Demand::Dormant => [500, 30_000],
            Demand::LongOutage => [20, if is_overloaded { 4000 } else { 1000 }],
            Demand::Open if is_overloaded => [50, 4000],
            _ if is_busy => [50, 2000],
            _ => [20, 500],
        }
        .map(Duration::from_millis);
        let (is_urgent, retry_after) =
            (demand != Demand::Standby, Duration::from_millis(teardown.retry_after_ms.into()));
        // The count of failures includes those of a relay's absence, which say nothing about how long it will be busy.
        let max_delay = if is_urgent && is_busy { longest.min(4 * retry_after) } else { longest };
        self.backoff.record_failure(now, first + margin / 2, max_delay.max(first + margin / 2), rng);
        // An urgent build goes on elsewhere, since the health table has the node that refused.
        let immediate_count = if teardown.reason == Reason::BufferLimit { LAST_RELAY_ATTEMPT_COUNT } else { 1 };
        if !is_urgent || (!has_detour && self.backoff.failure_count() > immediate_count) {
            self.backoff.postpone(now, retry_after.min(longest), rng);
        }
    }

    pub fn record_degradation(&mut self, now: Instant) {
        if !self.degradation.is_running(now) {
            self.bypass.set(now + BYPASS_TIMEOUT);
        }
        self.degradation.set(now + MIN_PERIOD_INTERVAL);
    }

    pub fn allows_bypass(&self, now: Instant) -> bool {
        !self.degradation.is_running(now) || self.bypass.is_running(now)
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    /// Counts the builds in 3 s, of which each fails at once.
    fn count_builds(demand: Demand, teardown: &Teardown, margin: Duration) -> u32 {
        let (mut retries, rng) = (BuildRetries::default(), &mut StdRng::seed_from_u64(1));
        while retries.backoff.retry_time() < Instant::ZERO + Duration::from_secs(3) {
            retries.record_failure(retries.backoff.retry_time(), (demand, false), teardown, margin, rng);
        }
        retries.backoff.failure_count()
    }

    #[test]
    fn builds_slow_down_without_demand_under_jitter_and_at_a_busy_relay() {
        let (lost, margin) = (Teardown::new(Reason::ConnectorNotAttached), Duration::from_millis(600));
        let busy = Teardown { retry_after_ms: 1000, ..Teardown::new(Reason::Busy) };
        assert!(count_builds(Demand::Resumption, &lost, Duration::ZERO) >= 11);
        assert!(count_builds(Demand::Resumption, &lost, margin) <= 10);
        assert!(count_builds(Demand::Resumption, &busy, Duration::ZERO) <= 4);
        assert!(count_builds(Demand::Standby, &lost, Duration::ZERO) <= 3);
    }

    #[test]
    fn a_lasting_degradation_allows_bypasses_only_at_its_start() {
        let (mut retries, get_time) = (BuildRetries::default(), |seconds| Instant::ZERO + Duration::from_secs(seconds));
        for seconds in 0..20 {
            retries.record_degradation(get_time(seconds));
            assert_eq!(retries.allows_bypass(get_time(seconds)), seconds < BYPASS_TIMEOUT.as_secs());
        }
        assert!(retries.allows_bypass(get_time(19) + MIN_PERIOD_INTERVAL));
    }
}
