//! What a client learns of an overloaded network from its own dials and builds, and from load marks.
//!
//! A race, a redial or a spare circuit helps one client past a failed relay. When thousands of clients wait for the same
//! CPU it only multiplies the work. So each waits in proportion to the delay that it has just seen.
//! `journal/overload-control.md` has the measurements.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::{Instant, wire::CpuLoad};

/// Shorter delays are normal, and a lost packet can cause one.
const MIN_DELAY: Duration = Duration::from_millis(400);
/// Relays refuse what would wait longer.
const MAX_DELAY: Duration = Duration::from_secs(3);
/// What an overloaded node is assumed to add. A failed link is still replaced before its heartbeat times out.
const MARK_DELAY: Duration = Duration::from_millis(700);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Overload {
    delay: Duration,
    ends_at: Instant,
}

impl Overload {
    /// A dial or a hop has taken `delay` longer than its round trips, or was refused for that long.
    pub fn record_delay(&mut self, now: Instant, delay: Duration, rng: &mut impl Rng) {
        if delay >= MIN_DELAY {
            self.delay = delay.min(MAX_DELAY).max(self.get_delay(now));
            self.ends_at = self.ends_at.max(now + delay.min(MAX_DELAY).mul_f64(rng.random_range(2.0..4.0)));
        }
    }

    /// A run has arrived with the mark `load`.
    pub fn record_mark(&mut self, now: Instant, load: CpuLoad, rng: &mut impl Rng) {
        if load == CpuLoad::Overloaded {
            self.record_delay(now, MARK_DELAY, rng);
        }
    }

    /// Returns how much longer than usual an answer may take before anything is tried beside it.
    pub fn get_delay(&self, now: Instant) -> Duration {
        if now < self.ends_at { self.delay } else { Duration::ZERO }
    }

    /// Links and circuits that no stream waits for are not started before this time.
    pub fn ends_at(&self) -> Instant {
        self.ends_at
    }
}

/// When a client with something in progress looks again. Everything shares the one wake-up, and a process that keeps
/// waking late, as one that runs thousands of clients does when they are all busy, wakes less often.
#[derive(Debug, Default)]
pub(super) struct PollTimer {
    due_at: Instant,
    lateness: Duration,
}

impl PollTimer {
    pub fn get_next_time(&mut self, now: Instant) -> Instant {
        if now >= self.due_at {
            // A timer that was not needed again, or that a sleep has delayed, says nothing about the CPU.
            let lateness = Some(now - self.due_at).filter(|&it| it < 2 * MAX_POLL_INTERVAL).unwrap_or_default();
            let repeated_lateness = lateness.min(std::mem::replace(&mut self.lateness, lateness));
            self.due_at = now + (8 * repeated_lateness).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        }
        self.due_at
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_delay_is_bounded_and_expires() {
        let (mut overload, mut rng, now) = (Overload::default(), StdRng::seed_from_u64(1), Instant::ZERO);
        overload.record_delay(now, MIN_DELAY / 2, &mut rng);
        assert_eq!(overload.get_delay(now), Duration::ZERO);
        overload.record_delay(now, Duration::from_secs(3600), &mut rng);
        overload.record_delay(now, MIN_DELAY, &mut rng);
        assert_eq!(overload.get_delay(now + MAX_DELAY), MAX_DELAY);
        assert_eq!(overload.get_delay(now + 4 * MAX_DELAY), Duration::ZERO);
    }

    #[test]
    fn polling_slows_only_after_two_late_wake_ups() {
        let mut timer = PollTimer::default();
        let mut due_at = timer.get_next_time(Instant::ZERO);
        let intervals_ms = [0, 40, 40, 900, 900, 0].map(|lateness_ms| {
            let now = due_at + Duration::from_millis(lateness_ms);
            due_at = timer.get_next_time(now);
            (due_at - now).as_millis()
        });
        assert_eq!(intervals_ms, [50, 50, 320, 320, 500, 50]);
    }
}
