//! Measures the bottleneck's rate, and how much of it other traffic uses, from the delay behind bursts.
//!
//! A ping waits at least as long as the bottleneck takes for the burst ahead of it, so each one bounds the capacity
//! from below. It waits longer if the burst found the bottleneck busy.

use std::collections::VecDeque;

use super::Probe;
use crate::Instant;

const MIN_BURST_COUNT: usize = 8;
const MAX_BURST_COUNT: usize = 32;
/// A delay below this is scheduling noise and bounds no capacity.
const MIN_MEASURABLE_DELAY: f64 = 50e-6;
const CAPACITY_HALF_LIFE: f64 = 10.0;

#[derive(Debug, Clone, Copy)]
struct Burst {
    sent_at: Instant,
    size: f64,
    delay: f64,
    /// This link's rate at the time.
    rate: f64,
}

#[derive(Debug, Default)]
pub(super) struct Bottleneck {
    /// Those of about the last round.
    bursts: VecDeque<Burst>,
    /// The highest recent bound. It decays slowly, because a standing queue hides the bound until the next drain.
    capacity: f64,
}

impl Bottleneck {
    pub fn capacity(&self) -> f64 {
        self.capacity
    }

    pub fn scale_capacity(&mut self, factor: f64) {
        self.capacity *= factor;
    }

    /// `interval` is the time since the previous probe.
    pub fn record_sample(&mut self, probe: &Probe, delay: f64, interval: f64, round: f64) {
        if probe.was_idle {
            self.bursts = VecDeque::new();
        }
        self.capacity *= (-interval / CAPACITY_HALF_LIFE).exp2();
        if probe.ends_drain {
            // A bound that was too high makes each burst look like a queue. The next bursts find none, and measure anew.
            self.capacity = self.capacity.min(self.measure_capacity_bound());
        }
        // A new minimum has no delay by definition.
        if probe.burst_bytes == 0 || delay <= 0.0 {
            return;
        }
        let is_old = |burst: &Burst| (probe.sent_at - burst.sent_at).as_secs_f64() > round;
        while self.bursts.len() >= MAX_BURST_COUNT || self.bursts.len() > MIN_BURST_COUNT && is_old(&self.bursts[0]) {
            self.bursts.pop_front();
        }
        let (size, delay) = (probe.burst_bytes as f64, delay.max(MIN_MEASURABLE_DELAY));
        self.bursts.push_back(Burst { sent_at: probe.sent_at, size, delay, rate: probe.rate });
        let bound = self.measure_capacity_bound();
        if bound > 3.0 * self.capacity {
            // The capacity has risen, and the older bursts would pass for a busy bottleneck.
            self.bursts.drain(..self.bursts.len().saturating_sub(2));
        }
        self.capacity = self.capacity.max(bound);
    }

    /// The second best bound is taken, because a ping can overtake its burst on the way out of this machine.
    fn measure_capacity_bound(&self) -> f64 {
        let (mut best, mut second_best) = (0.0, 0.0_f64);
        for bound in self.bursts.iter().map(|burst| burst.size / burst.delay) {
            (best, second_best) = (bound.max(best), second_best.max(bound.min(best)));
        }
        second_best
    }

    /// Returns the fractions of the bottleneck that this link at `rate` and other traffic use. A burst that waited
    /// longer than `margin` found it busy.
    pub fn estimate_shares(&self, rate: f64, margin: f64) -> (f64, f64) {
        let capacity = self.measure_capacity_bound();
        let busy_bursts = self.bursts.iter().filter(|burst| burst.delay > 1.1 * burst.size / capacity + margin);
        // The samples are a round old, and the other traffic may have grown as fast as this link since.
        let weighted_count: f64 = busy_bursts.map(|burst| rate / burst.rate).sum();
        (rate / capacity, weighted_count / self.bursts.len().max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_ends_the_effect_of_pings_that_overtook_their_bursts() {
        let mut bottleneck = Bottleneck::default();
        for index in 0..40 {
            let probe = Probe { sent_at: Instant::from_micros(index * 60_000), burst_bytes: 2000, ..Probe::default() };
            bottleneck.record_sample(&probe, if index < 2 { 0.0001 } else { 0.008 }, 0.06, 0.7);
        }
        assert!(bottleneck.capacity() > 1e7);
        bottleneck.record_sample(&Probe { ends_drain: true, ..Probe::default() }, 0.0, 0.06, 0.7);
        assert_eq!(bottleneck.capacity(), 250_000.0);
    }
}
