//! The wake-up that everything in progress shares.

use std::time::Duration;

use crate::Instant;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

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
    use super::*;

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
