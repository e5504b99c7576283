//! Turns a ping's timestamps into the queueing delay in the sending direction.

use std::time::Duration;

use crate::{Instant, time::WindowedMinimum};

/// Holds two drains, so that each window sees the path without a queue.
const BASE_DELAY_WINDOW: Duration = Duration::from_secs(9);
const JITTER_GAIN: f64 = 0.16;
/// The least by which one sample may exceed three times the estimate.
const JITTER_STEP: f64 = 0.003;
/// Two pings without a queue are rarely both below this fraction of the true jitter.
const REFUTING_FRACTION: f64 = 0.7;
const MAX_JITTER_GAIN: f64 = 0.85;
const MAX_JITTER: f64 = 0.005;

/// The delay of the path without a queue.
#[derive(Debug, Default)]
pub(super) struct BaseDelay {
    min_rtt: WindowedMinimum,
    /// In microseconds. It includes the offset between the two clocks.
    one_way: Option<i64>,
    /// How much the delay varies, in seconds, when no link has a queue.
    jitter: f64,
    jitter_sample_count: f64,
    /// Samples from drains since the link was last idle.
    drain_count: f64,
}

impl BaseDelay {
    pub fn min_rtt(&self) -> Option<Duration> {
        self.min_rtt.get()
    }

    pub fn jitter(&self) -> f64 {
        self.jitter
    }

    /// Returns how far `one_way` is above the base, in seconds. It is negative for a new minimum.
    pub fn get_excess(&self, one_way: i64) -> f64 {
        self.one_way.map_or(0.0, |base| one_way.saturating_sub(base) as f64 * 1e-6)
    }

    /// Returns the queueing delay in seconds. With `may_expire` false, the base can only fall.
    pub fn record_sample(&mut self, now: Instant, rtt: Duration, one_way: i64, may_expire: bool) -> f64 {
        let window = if may_expire { BASE_DELAY_WINDOW } else { Duration::MAX };
        // One direction's queue cannot exceed the round trip's, which corrects for clock drift.
        let round_trip_queue = (rtt - self.min_rtt.update(now, rtt, window)).as_micros() as i64;
        self.one_way = Some(self.one_way.unwrap_or(one_way).clamp(one_way.saturating_sub(round_trip_queue), one_way));
        self.get_excess(one_way)
    }

    /// Takes the difference between the delays of two pings on an idle link.
    pub fn record_idle_variation(&mut self, seconds: f64) {
        self.drain_count = 0.0;
        self.record_jitter(seconds, 0.0);
    }

    /// Takes the delays of a drain's last two pings.
    pub fn record_drain(&mut self, [first, second]: [f64; 2]) {
        self.drain_count += 1.0;
        // Then what the idle link took for jitter was the queue of other links, which have paused too.
        let is_refuted = first.max(second) < REFUTING_FRACTION * self.jitter;
        self.record_jitter(first.min(second), if is_refuted { MAX_JITTER_GAIN / self.drain_count } else { 0.0 });
    }

    fn record_jitter(&mut self, seconds: f64, min_weight: f64) {
        self.jitter_sample_count += 1.0;
        let weight = JITTER_GAIN.max(1.0 / (self.jitter_sample_count + 1.0)).max(min_weight);
        // A single stall or retransmission is not jitter.
        self.jitter += (seconds.min(3.0 * self.jitter + JITTER_STEP).min(MAX_JITTER) - self.jitter) * weight;
    }

    /// Makes the next sample the base.
    pub fn reset(&mut self) {
        *self = Self { min_rtt: WindowedMinimum::default(), one_way: None, ..*self };
    }
}
