//! When a link sends pings, and which pongs answer them.

use std::{collections::VecDeque, time::Duration};

use super::{Class, Link};
use crate::Instant;

/// A link that is sending cells anyway adds a ping this often, to keep its RTT estimate current.
const REFRESH_INTERVAL: Duration = Duration::from_secs(4);
/// The same for a record without cells, such as the answer to a heartbeat. Each ping costs this side a wakeup.
const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(20);
const MAX_OUTSTANDING_COUNT: usize = 64;
/// Pongs within this time give one observation, since those after a late one only repeat its delay in part.
const OBSERVATION_TIME: Duration = Duration::from_millis(50);

impl<T: Copy> Link<T> {
    /// Returns when the latest pongs arrived, and the longest that a ping had waited for them.
    pub fn get_slowest_pong(&self) -> Option<(Instant, Duration)> {
        self.pings.slowest_pong
    }

    /// Whether a pong has arrived from `time` on.
    pub fn has_answered_since(&self, time: Instant) -> bool {
        self.pings.slowest_pong.is_some_and(|(answered_at, _)| answered_at >= time)
    }

    /// Returns how many accounts have cells that wait because the path takes no more. At a connector's full port
    /// they would wait on any relay, so they do not count.
    pub fn count_backlogged_accounts(&self) -> usize {
        if self.bulk.get_share_rate().is_finite() { 0 } else { self.shares.schedulers[Class::Paced as usize].len() }
    }
}

#[derive(Debug, Default)]
pub(super) struct PingTracker {
    /// The send times of the unanswered pings, oldest first.
    outstanding: VecDeque<Instant>,
    pub last_sent_at: Instant,
    slowest_pong: Option<(Instant, Duration)>,
}

impl PingTracker {
    /// Whether a record that is being sent anyway should carry a ping.
    pub fn is_refresh_due(&self, now: Instant, has_cells: bool) -> bool {
        now - self.last_sent_at >= if has_cells { REFRESH_INTERVAL } else { IDLE_REFRESH_INTERVAL }
    }

    /// Whether a ping that was sent after `time` is unanswered.
    pub fn has_outstanding_since(&self, time: Instant) -> bool {
        self.outstanding.back().is_some_and(|&sent_at| sent_at > time)
    }

    pub fn record_ping(&mut self, now: Instant) {
        // A peer answers its newest ping, so that one and the oldest ones are kept.
        self.outstanding.truncate(MAX_OUTSTANDING_COUNT);
        self.outstanding.push_back(now);
        self.last_sent_at = now;
    }

    /// Returns the RTT, unless no outstanding ping was sent at `sent_at`. A pong also answers all earlier pings.
    pub fn record_pong(&mut self, now: Instant, sent_at: Instant) -> Option<Duration> {
        let index = self.outstanding.iter().rposition(|&time| time == sent_at)?;
        let longest_wait = now - self.outstanding[0];
        let recent = self.slowest_pong.filter(|&(answered_at, _)| now - answered_at < OBSERVATION_TIME);
        self.slowest_pong = Some(recent.map_or((now, longest_wait), |(time, wait)| (time, wait.max(longest_wait))));
        self.outstanding.drain(..=index);
        Some(now - sent_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pong_counts_once_and_only_for_a_ping_that_was_sent() {
        let mut tracker = PingTracker::default();
        (1..=1000).for_each(|time| tracker.record_ping(Instant::from_micros(time)));
        let mut record_pong = |sent_at| tracker.record_pong(Instant::from_micros(2000), Instant::from_micros(sent_at));
        assert_eq!(record_pong(1001), None);
        assert_eq!(record_pong(2), Some(Duration::from_micros(1998)));
        assert_eq!([record_pong(1), record_pong(2)], [None, None]);
        assert_eq!(record_pong(1000), Some(Duration::from_micros(1000)));
    }
}
