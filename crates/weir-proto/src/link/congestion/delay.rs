//! Turns pongs into samples of the queueing delay in the sending direction.

use std::{collections::VecDeque, time::Duration};

use crate::{Instant, time::WindowedMinimum};

/// Longer than the period at which links drain their queue, so that each window sees the path without one.
const BASE_DELAY_WINDOW: Duration = Duration::from_micros(super::PERIOD_MICROS + 1_000_000);
const MAX_SAMPLE_COUNT: usize = 24;
/// A delay below this is scheduling noise and bounds no capacity.
const MIN_MEASURABLE_DELAY: f64 = 50e-6;

/// What the sender knew when it sent a ping.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Probe {
    pub sent_at: Instant,
    /// The running total of bytes that had left this machine.
    pub wire_bytes: u64,
    pub rate: f64,
    /// The bytes that left directly before the ping.
    pub burst_bytes: u64,
    /// Since the previous probe, cells waited for the pacer.
    pub was_paced: bool,
    /// Since the previous probe, the pacer allowed more than the application or the kernel could send.
    pub was_underused: bool,
    /// The link had no transfer in progress, so it has no queue of its own.
    pub was_idle: bool,
    /// Every link has just paused, so no link has a queue.
    pub follows_drain: bool,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Sample {
    pub probe: Probe,
    /// On the peer's clock.
    received_at: u64,
    pub queue_delay: f64,
}

/// The samples of about the last round trip.
#[derive(Debug, Default)]
pub(super) struct DelayHistory {
    min_rtt: WindowedMinimum,
    /// The one-way delay of an empty path, plus the offset between the two clocks.
    base_one_way: Option<i64>,
    samples: VecDeque<Sample>,
}

impl DelayHistory {
    pub fn min_rtt(&self) -> Option<Duration> {
        self.min_rtt.get()
    }

    /// Returns the change in one-way delay since the previous sample, if there is one.
    pub fn record(&mut self, now: Instant, probe: Probe, received_at: u64, round: Duration) -> Option<f64> {
        let get_one_way = |received_at: u64, probe: &Probe| received_at.wrapping_sub(probe.sent_at.as_micros()) as i64;
        let (rtt, one_way) = (now - probe.sent_at, get_one_way(received_at, &probe));
        let change = self.samples.back().map(|last| one_way.abs_diff(get_one_way(last.received_at, &last.probe)));
        if probe.was_idle {
            self.samples.clear();
            self.samples.shrink_to(1);
        }
        // One direction's queue cannot exceed the round trip's, which corrects for clock drift.
        let round_trip_queue = (rtt - self.min_rtt.update(now, rtt, BASE_DELAY_WINDOW)).as_micros() as i64;
        let base = self.base_one_way.unwrap_or(one_way).clamp(one_way.saturating_sub(round_trip_queue), one_way);
        self.base_one_way = Some(base);
        let horizon = probe.sent_at - round;
        while self.samples.len() >= MAX_SAMPLE_COUNT
            || (self.samples.len() > 4 && self.samples[1].probe.sent_at < horizon)
        {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample { probe, received_at, queue_delay: (one_way - base) as f64 * 1e-6 });
        change.map(|micros| micros as f64 * 1e-6)
    }

    /// Newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Sample> {
        self.samples.iter().rev()
    }

    /// One late ping is jitter or a retransmission. A queue delays them all.
    pub fn get_queue_delay(&self) -> f64 {
        self.iter().take(3).map(|sample| sample.queue_delay).fold(f64::MAX, f64::min)
    }

    /// How much the queue has grown over the samples.
    pub fn measure_trend(&self) -> f64 {
        let oldest = self.samples.iter().take(2).map(|sample| sample.queue_delay).fold(f64::MAX, f64::min);
        self.iter().take(2).map(|sample| sample.queue_delay).fold(f64::MAX, f64::min) - oldest
    }

    /// The rate at which the bottleneck passed this link's bytes, over the newest `sample_count` samples. A newest
    /// sample that is suddenly late is left out, since it may have been retransmitted.
    pub fn measure_delivery_rate(&self, sample_count: usize) -> Option<f64> {
        let (first, latest, previous) =
            (self.iter().take(sample_count).last()?, self.samples.back()?, self.iter().nth(1)?);
        let last = if latest.queue_delay > 2.0 * previous.queue_delay + 0.002 { previous } else { latest };
        let micros = last.received_at.checked_sub(first.received_at).filter(|&micros| micros > 0)?;
        Some((last.probe.wire_bytes - first.probe.wire_bytes) as f64 / (micros as f64 * 1e-6))
    }

    /// A ping waits at least as long as the bottleneck takes for the burst ahead of it. The second best sample is
    /// taken, because a ping can overtake its burst on the way out of this machine.
    pub fn measure_capacity_bound(&self) -> f64 {
        let (mut best, mut second_best) = (0.0, 0.0_f64);
        for sample in self.iter().take(8) {
            let bound = sample.probe.burst_bytes as f64 / sample.queue_delay.max(MIN_MEASURABLE_DELAY);
            (best, second_best) = (bound.max(best), second_best.max(bound.min(best)));
        }
        second_best
    }
}
