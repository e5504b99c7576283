//! When a session's subflows are next compared with the paths that it could have.

use std::time::Duration;

use rand::{Rng, RngExt};
use weir_directory::{Name, path::is_clearly_lower};

use crate::{Instant, time::Timer};

/// The interval between reviews grows fourfold. After a move or a loss it starts again, and only doubles.
pub(super) const FIRST_INTERVAL: Duration = Duration::from_secs(2);
/// A review costs a status query of a few kilobytes, which a metered link pays for.
const LONGEST_INTERVAL: Duration = Duration::from_secs(15 * 60);
/// After a failure, this many reviews of an idle session, which take 30 to 60 s, only restore its hedge.
const ESSENTIAL_COUNT: u32 = 5;
/// A session that a failure has put on a longer path looks this often for the short one, for about ten minutes.
const DETOUR_INTERVAL: Duration = Duration::from_secs(12);
const DETOUR_COUNT: u32 = 64;
const ROLE_COUNT: usize = 3;

/// Each review is a pass over the roles of a session's subflows.
#[derive(Default)]
pub(in crate::client) struct ReviewSchedule {
    pub(super) due_at: Instant,
    /// The index of the subflow that is considered next.
    pub(super) role: usize,
    completed_count: u32,
    /// Whether the session was in use at the failure that this review follows, if any.
    was_in_use: Option<bool>,
    /// The lowest expected RTT that the preferred subflow has had at the end of a review.
    lowest_delay: Option<Duration>,
    /// The relay that was dialed for this role, which is waited for while the timer runs.
    pub(super) awaited_entry: Option<(Name, Timer)>,
    /// Copies have masked losses, and a third subflow would mask more.
    pub(super) needs_third: bool,
}

impl ReviewSchedule {
    pub(super) fn may_improve(&self, is_in_use: bool) -> bool {
        self.was_in_use.is_none_or(|was_in_use| was_in_use && is_in_use)
            || self.needs_third
            || self.completed_count >= ESSENTIAL_COUNT
    }

    pub fn request_third(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.needs_third, true) {
            self.due_at = self.due_at.min(now);
        }
    }

    /// Starts again after a move or a loss. A session in use waits 0.5 to 2.5 s and `drain_time`, which leaves the relays
    /// to the sessions that have no circuit. An idle one waits four times as long.
    pub(super) fn restart(&mut self, now: Instant, is_in_use: bool, drain_time: Duration, rng: &mut impl Rng) {
        let hold = (FIRST_INTERVAL / 4).mul_f64(rng.random_range(1.0..5.0)) * if is_in_use { 1 } else { 4 };
        // A review that is already waiting after a failure is not postponed by the next.
        let latest_time = if self.completed_count == 0 && now < self.due_at { self.due_at } else { Instant::NEVER };
        let due_at = latest_time.min(now + hold + drain_time);
        let Self { needs_third, lowest_delay, .. } = *self;
        *self = Self { due_at, needs_third, was_in_use: Some(is_in_use), lowest_delay, ..Self::default() };
    }

    /// `delay` is the preferred subflow's expected RTT.
    pub(super) fn finish_role(&mut self, now: Instant, delay: Duration, has_streams: bool, rng: &mut impl Rng) {
        (self.role, self.awaited_entry) = ((self.role + 1) % ROLE_COUNT, None);
        if self.role == 0 {
            let factor: u32 = if self.was_in_use.is_some() { 2 } else { 4 };
            let lowest_delay = self.lowest_delay.filter(|_| self.completed_count < DETOUR_COUNT).unwrap_or(delay);
            let is_detour = is_clearly_lower(*self.lowest_delay.insert(lowest_delay.min(delay)), delay) && has_streams;
            let interval = FIRST_INTERVAL * factor.pow(self.completed_count.min(8));
            let interval = interval.min(if is_detour { DETOUR_INTERVAL } else { LONGEST_INTERVAL });
            self.due_at = now + interval.mul_f64(rng.random_range(0.5..1.0));
            self.completed_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    /// Counts the reviews in ten minutes, after a move from a path of 10 ms to one of `delay_ms`.
    fn count_reviews(delay_ms: u64) -> u32 {
        let (mut schedule, rng) = (ReviewSchedule::default(), &mut StdRng::seed_from_u64(1));
        (0..ROLE_COUNT).for_each(|_| schedule.finish_role(Instant::ZERO, Duration::from_millis(10), true, rng));
        schedule.restart(Instant::ZERO, true, Duration::ZERO, rng);
        while schedule.due_at < Instant::ZERO + Duration::from_secs(600) {
            schedule.finish_role(schedule.due_at, Duration::from_millis(delay_ms), true, rng);
        }
        schedule.completed_count
    }

    #[test]
    fn reviews_back_off_unless_the_session_is_on_a_detour() {
        assert!((8..=10).contains(&count_reviews(11)));
        assert!((50..=70).contains(&count_reviews(100)));
    }

    #[test]
    fn a_series_of_failures_does_not_postpone_the_review() {
        let (mut schedule, rng) = (ReviewSchedule::default(), &mut StdRng::seed_from_u64(1));
        schedule.restart(Instant::ZERO, false, Duration::ZERO, rng);
        let due_at = schedule.due_at;
        schedule.restart(due_at - Duration::from_millis(1), false, Duration::ZERO, rng);
        assert_eq!(schedule.due_at, due_at);
        assert!(!schedule.may_improve(true));
    }
}
