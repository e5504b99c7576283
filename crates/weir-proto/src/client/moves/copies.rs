//! Decides whether a session sends copies of its interactive data before any reply is overdue.
//!
//! A copy helps against a lost packet, and only adds load behind a queue that all subflows share. So a late reply starts
//! a trial, and the copies continue for as long as they mask late replies. See `journal/copies.md`.

use std::time::Duration;

use super::policy::SHARED_LOSS_MEMORY;
use crate::Instant;

/// Counts are replies on the preferred subflow. Copies stay on while one in a few hundred is masked, which is rare
/// enough not to matter for the 99th percentile.
const MASKED_CREDIT: u32 = 600;
const TRIAL_CREDIT: u32 = 200;
const UNMASKED_COST: u32 = 50;
/// After each trial that masks nothing, twice as many late replies are ignored, up to this many.
const MAX_IGNORED_COUNT: u32 = 64;
/// Typing with two copies takes about a quarter of this many bytes per second.
const MIN_COPYING_RATE: f64 = 24e3;
const RATE_PERIOD: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct CopyPolicy {
    credit: u32,
    /// The late replies to ignore after the present trial fails, and those still to ignore now.
    backoff_count: u32,
    ignored_count: u32,
    /// When all subflows last had a queue, unless a copy has masked a late reply since.
    queued_at: Option<Instant>,
    /// When the period started over which the paced lanes' rate is measured, and their total of bytes then.
    period: (Instant, u64),
    is_transfer_slow: bool,
}

impl CopyPolicy {
    pub fn is_copying(&self) -> bool {
        self.credit > 0
    }

    pub fn record_reply(&mut self) {
        self.credit = self.credit.saturating_sub(1);
    }

    /// The losses of a queue that has overflowed end with it. `is_queued` if the latest replies on all subflows have met a
    /// queue, and `is_standing` if their mean has.
    pub fn record_queue(&mut self, now: Instant, is_queued: bool, is_standing: bool) {
        if is_queued && (is_standing || self.queued_at.is_none()) {
            self.queued_at = Some(now);
        } else if self.queued_at.take_if(|queued_at| now - *queued_at > SHARED_LOSS_MEMORY / 2).is_some() {
            self.credit = 0;
        }
    }

    /// A slow transfer behind a queue on all subflows shows that the session's share of its access link has no room for
    /// copies. `paced_bytes` is the running total of the paced lanes.
    pub fn record_transfer(&mut self, now: Instant, paced_bytes: u64, has_shared_queue: bool) {
        let (duration, byte_count) = (now - self.period.0, paced_bytes.saturating_sub(self.period.1));
        if duration >= RATE_PERIOD {
            self.is_transfer_slow = (1.0..MIN_COPYING_RATE * duration.as_secs_f64()).contains(&(byte_count as f64))
                && duration < 2 * RATE_PERIOD;
            self.period = (now, paced_bytes);
        }
        if self.is_transfer_slow && has_shared_queue {
            self.stop_copying();
        }
    }

    /// `is_masked` if a copy had delivered the data when its reply became overdue.
    pub fn record_timeout(&mut self, is_masked: bool) {
        if !self.is_copying() {
            if self.ignored_count == 0 {
                (self.credit, self.ignored_count) = (TRIAL_CREDIT, self.backoff_count);
                self.backoff_count = (2 * self.backoff_count).clamp(1, MAX_IGNORED_COUNT);
            } else {
                self.ignored_count -= 1;
            }
        } else if is_masked {
            (self.credit, self.backoff_count, self.ignored_count, self.queued_at) = (MASKED_CREDIT, 0, 0, None);
        } else {
            self.credit = self.credit.saturating_sub(UNMASKED_COST);
        }
    }

    /// The session has left the subflow whose replies were late, or all are overloaded.
    pub fn stop_copying(&mut self) {
        self.credit = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of 20,000 replies that are copied if one in `interval` is late.
    fn measure_copied_share(interval: u32, can_mask: bool) -> f64 {
        let mut policy = CopyPolicy::default();
        let is_copied = |index: &u32| {
            if index.is_multiple_of(interval) {
                policy.record_timeout(can_mask && policy.is_copying());
            }
            policy.record_reply();
            policy.is_copying()
        };
        (1..=20_000).filter(is_copied).count() as f64 / 20_000.0
    }

    #[test]
    fn copies_stay_on_only_where_they_mask_frequent_losses() {
        assert!(measure_copied_share(100, true) > 0.99);
        assert!(measure_copied_share(5000, true) < 0.05);
        assert!(measure_copied_share(20, false) < 0.15);
    }
}
