//! How many queued tasks, such as teardowns to clients, a round may run.
//!
//! A fixed count starves them when thousands of links make each round long. So a backlog gets about a third of the
//! time, however long a round is.

use std::time::Duration;

use crate::Instant;

/// The least CPU time that a round gives to a queue of tasks.
pub(crate) const MIN_ROUND_TIME: Duration = Duration::from_micros(500);
/// Bounds the round that follows a pause of the whole process.
const MAX_ROUND_TIME: Duration = Duration::from_millis(25);

#[derive(Debug, Default)]
pub(crate) struct RoundQuota {
    /// When the previous round's tasks started, if some were left waiting.
    backlog_at: Option<Instant>,
}

impl RoundQuota {
    /// Returns how many of `pending_count` tasks to run now. `cost` is the approximate CPU time of one.
    pub fn take_count(&mut self, now: Instant, pending_count: usize, cost: Duration) -> usize {
        let elapsed = self.backlog_at.map_or(Duration::ZERO, |time| now - time);
        let count = ((elapsed / 3).clamp(MIN_ROUND_TIME, MAX_ROUND_TIME).as_micros() / cost.as_micros()) as usize;
        self.backlog_at = (pending_count > count).then_some(now);
        count.min(pending_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_follows_the_round_length_only_during_a_backlog() {
        let mut quota = RoundQuota::default();
        let counts =
            [(0, 0), (60, 900), (61, 900), (91, 900), (9000, 900), (9030, 7), (9060, 900)].map(|(ms, pending)| {
                quota.take_count(Instant::ZERO + Duration::from_millis(ms), pending, Duration::from_micros(125))
            });
        assert_eq!(counts, [0, 4, 4, 80, 200, 7, 4]);
    }
}
