//! Finds the queue that a link's own acknowledgements build in the opposite direction, as on a narrow uplink.
//!
//! A report's RTT, less the forward queue, shows the reverse queue. That may be another program's upload, to which a
//! download must not yield. So the link pauses once: a queue of its own acknowledgements shrinks by about the length of
//! the pause, and any other stays. Its own counts as queueing delay. `journal/acknowledgements.md` has the measurements.

use std::time::Duration;

use crate::{Instant, time::WindowedMinimum};

/// The delay of a few cells on a narrow uplink, which is no queue of acknowledgements.
const TOLERANCE: f64 = 0.04;
/// A queue is tested once it has exceeded this for `MIN_QUEUE_AGE`. The pause is as long as the queue, up to `MAX_PAUSE`.
const MIN_TESTED_DELAY: f64 = 0.12;
const MAX_PAUSE: f64 = 0.4;
const MIN_QUEUE_AGE: Duration = Duration::from_millis(400);
const TEST_INTERVAL: Duration = Duration::from_secs(2);
/// After a test has found another program's queue, the next one waits this long, or until the queue has grown
/// by `FOREIGN_GROWTH`.
const FOREIGN_TEST_INTERVAL: Duration = Duration::from_secs(16);
const FOREIGN_GROWTH: f64 = 1.5;
/// A queue is the link's own if it shrinks by this part of the pause, which is the acknowledgements' share of the uplink.
const MIN_OWN_FRACTION: f64 = 0.45;
/// A link that its acknowledgements limit keeps meeting their queue. After this long without one, it tests again.
const OWN_TIMEOUT: Duration = Duration::from_secs(10);
const BASE_WINDOW: Duration = Duration::from_secs(60);

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Test {
    #[default]
    Idle,
    /// The pause follows the next record that asks for a report.
    Due,
    /// The pause has followed the record that ends at this offset.
    Paused { end_offset: u64, is_result_requested: bool },
}

/// What one report shows. Times are in seconds.
#[derive(Debug, Clone, Copy)]
pub(super) struct ReverseSample {
    /// The RTT without the forward queue.
    pub rtt: f64,
    /// Of the report's newest record, with the time since the previous report's was sent.
    pub end_offset: u64,
    pub interval: f64,
}

#[derive(Debug, Default)]
pub(super) struct ReverseQueue {
    base_rtt: WindowedMinimum,
    /// The queueing delays of the last two reports, the latest first. The lesser ignores a retransmitted report.
    delays: [f64; 2],
    /// Since when the queue has been long enough for a test.
    long_since: Option<Instant>,
    test: Test,
    tested_at: Instant,
    /// The queue that the last test has found to be another program's, or 0.
    foreign_delay: f64,
    own_until: Instant,
}

impl ReverseQueue {
    /// Whether the next burst must ask for a report, so that the reports on both sides of the pause differ only by it.
    pub fn needs_report(&self) -> bool {
        matches!(self.test, Test::Due | Test::Paused { is_result_requested: false, .. })
    }

    /// Whether a queue has appeared whose owner is unknown.
    pub fn is_testing(&self) -> bool {
        self.test != Test::Idle
    }

    /// The record that ends at `end_offset` has asked for a report. Returns the seconds for which the link must pause.
    pub fn record_request(&mut self, end_offset: u64) -> Option<f64> {
        let is_due = self.test == Test::Due;
        match &mut self.test {
            Test::Idle => {}
            Test::Due => self.test = Test::Paused { end_offset, is_result_requested: false },
            Test::Paused { is_result_requested, .. } => *is_result_requested = true,
        }
        is_due.then_some(self.delays[0].min(MAX_PAUSE))
    }

    /// Returns the queueing delay that the link's own acknowledgements cause. Without `may_test` that is 0.
    pub fn record_report(&mut self, now: Instant, sample: ReverseSample, may_test: bool) -> f64 {
        let rtt = Duration::from_secs_f64(sample.rtt.max(0.0));
        self.base_rtt.update(now, rtt, BASE_WINDOW);
        let latest = rtt.saturating_sub(self.base_rtt.get().unwrap_or(rtt)).as_secs_f64();
        let [previous, earlier] = self.delays;
        self.delays = [latest, previous];
        let delay = latest.min(previous);
        let is_long = delay >= MIN_TESTED_DELAY && may_test;
        self.long_since = is_long.then(|| self.long_since.unwrap_or(now));
        let is_lasting = self.long_since.is_some_and(|since| now - since > MIN_QUEUE_AGE);
        let interval = if delay > FOREIGN_GROWTH * self.foreign_delay { TEST_INTERVAL } else { FOREIGN_TEST_INTERVAL };
        match self.test {
            Test::Paused { end_offset, .. } if sample.end_offset > end_offset => {
                (self.test, self.tested_at) = (Test::Idle, now);
                self.apply_result(now, earlier.min(previous), previous - latest, sample.interval);
            }
            Test::Idle if is_lasting && now - self.tested_at > interval => self.test = Test::Due,
            Test::Due if !is_long => self.test = Test::Idle,
            _ => {}
        }
        if now >= self.own_until || delay <= TOLERANCE || !may_test {
            return 0.0;
        }
        self.own_until = now + OWN_TIMEOUT;
        delay - TOLERANCE
    }

    /// A queue of `delay` has shrunk by `decrease` in a pause of `interval`.
    fn apply_result(&mut self, now: Instant, delay: f64, decrease: f64, interval: f64) {
        // A queue that had already ended shows nothing.
        if delay < MIN_TESTED_DELAY {
            return;
        }
        // No queue shrinks faster than time passes, so more is a retransmitted report or jitter.
        let has_shrunk = (MIN_OWN_FRACTION * interval.min(delay)..interval + TOLERANCE).contains(&decrease);
        // Another program's backoff can coincide with one pause, so its queue must shrink in two.
        let was_foreign = std::mem::take(&mut self.foreign_delay) > 0.0;
        match has_shrunk {
            true if was_foreign => {}
            true => self.own_until = now + OWN_TIMEOUT,
            false => (self.own_until, self.foreign_delay) = (now, self.delays[0].max(MIN_TESTED_DELAY)),
        }
    }
}
