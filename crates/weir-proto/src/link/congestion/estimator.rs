//! Estimates the bottleneck's queue and this link's share of its rate.
//!
//! The model is one FIFO that serves this link at `rate`. It predicts how long each burst waits from the bytes sent
//! since the previous one, and the prediction's error corrects `rate`. An empty queue gives no error to learn from, so
//! the rate then grows.

use super::{CELL, Probe, Setpoint, bottleneck::Bottleneck, growth::Growth};
use crate::Instant;

const MIN_RATE: f64 = 2.0 * CELL;
const MAX_RATE: f64 = 1e11;
/// The fraction of the rate's error that one round corrects.
const RATE_GAIN: f64 = 0.75;
/// The largest drop in capacity that one sample is believed to show.
const MAX_SLOWDOWN: f64 = 10.0;
/// A burst that waited less than this is not evidence of other traffic.
const MIN_BUSY_WAIT: f64 = 0.0004;
const PEAK_RATE_HALF_LIFE: f64 = 30.0;
/// A dip in capacity is over if the rate is below this fraction of its recent peak, and neither this link nor other
/// traffic uses `MAX_RECOVERY_SHARE` of the bottleneck.
const RECOVERY_FRACTION: f64 = 0.2;
const MAX_RECOVERY_SHARE: f64 = 0.3;
/// While the kernel or the application is the limit, the rate grows to at most this many times what is sent.
const MAX_UNTESTED_GAIN: f64 = 2.0;
const NOISE_GAIN: f64 = 0.05;
/// A queue below this fraction of the tolerance counts as empty.
const EMPTY_FRACTION: f64 = 0.4;
/// While there is a queue, each round gives up the bottleneck's time for this many cells, within `MAX_BACKOFF` of the
/// rate. On a slow link that leaves a few percent for other clients' keystrokes, whose random arrivals would
/// otherwise move the queue by several cells within one round trip.
const BACKOFF_CELLS: f64 = 3.0;
const MAX_BACKOFF: f64 = 0.055;

#[derive(Debug)]
pub(super) struct Estimator {
    rate: f64,
    /// The highest recent rate. A starved link's bursts are too small to measure the capacity.
    peak_rate: f64,
    /// What has left this machine in about the last half round.
    sending_rate: f64,
    /// How long the newest probe's burst waited. Scheduling noise and retransmissions delay single pings and a queue
    /// delays them all, so this is the lowest of three samples.
    queue_delay: f64,
    /// The newest two samples, as the model projects them to the time of the newest.
    recent_waits: [f64; 2],
    /// The mean excess of a sample over `queue_delay`.
    noise: f64,
    /// When the newest probe was sent, and the total of bytes ahead of its burst.
    position: Option<(Instant, u64)>,
    bottleneck: Bottleneck,
    growth: Growth,
}

impl Estimator {
    pub fn new(rate: f64) -> Self {
        Self {
            rate,
            peak_rate: rate,
            sending_rate: rate,
            queue_delay: 0.0,
            recent_waits: [0.0; 2],
            noise: 0.0,
            position: None,
            bottleneck: Bottleneck::default(),
            growth: Growth::new(),
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn sending_rate(&self) -> f64 {
        self.sending_rate
    }

    pub fn queue_delay(&self) -> f64 {
        self.queue_delay
    }

    pub fn noise(&self) -> f64 {
        self.noise
    }

    /// A lower bound on the bottleneck's rate.
    pub fn get_capacity(&self) -> f64 {
        self.bottleneck.capacity().max(self.rate)
    }

    /// The fraction of the bottleneck that this link uses. A shaper inflates the capacity, so that counts only so far.
    pub fn get_share(&self) -> f64 {
        self.rate / self.get_capacity().min(10.0 * self.rate).max(self.peak_rate)
    }

    pub fn is_growing(&self) -> bool {
        self.growth.is_growing()
    }

    /// Undoes most of the backing off that a competitor has caused.
    pub fn restore_rate(&mut self) {
        self.rate = self.rate.max(self.peak_rate / 2.0);
    }

    pub fn limit_rate(&mut self, max_rate: f64) {
        self.rate = self.rate.min(max_rate);
    }

    /// Returns how long the probe's burst waited, which is `delay` without the burst's own transmission.
    pub fn record_sample(&mut self, probe: &Probe, delay: f64, setpoint: Setpoint) -> f64 {
        let previous = self.position.replace(probe.get_position()).filter(|_| !probe.was_idle);
        let (interval, service_time) = previous.map_or((0.0, 0.0), |it| self.measure_step(it, probe.get_position()));
        self.bottleneck.record_sample(probe, delay, interval, setpoint.round);
        let wait = (delay - probe.burst_bytes as f64 / self.get_capacity()).max(0.0);
        if previous.is_none() {
            (self.queue_delay, self.recent_waits) = (wait, [wait; 2]);
            return wait;
        }
        let project = |delay: f64| (delay + service_time - interval).max(0.0);
        let (predicted_delay, [newer, older]) = (project(self.queue_delay), self.recent_waits.map(project));
        (self.queue_delay, self.recent_waits) = (wait.min(newer).min(older), [wait, newer]);
        if probe.burst_bytes > 0 {
            self.noise += ((wait - self.queue_delay).min(3.0 * self.noise + 0.002) - self.noise) * NOISE_GAIN;
        }
        let round_fraction = (interval / setpoint.round).min(1.0);
        let sending_rate = service_time * self.rate / interval.max(1e-6);
        self.sending_rate += (sending_rate - self.sending_rate) * (2.0 * round_fraction).min(1.0);
        if probe.was_competing {
            self.compete(probe, wait, sending_rate, round_fraction, setpoint.target);
            return wait;
        }
        // A ping with no bytes ahead of it says little about the rate, however late it is.
        let error = (self.queue_delay - predicted_delay).min(interval.max(MAX_SLOWDOWN * service_time));
        if error > 0.0 || probe.was_paced && (!probe.was_underused || self.rate < self.sending_rate) {
            self.correct_rate(error, service_time, setpoint.round);
        }
        self.probe_capacity(probe, round_fraction, setpoint);
        self.rate = self.rate.clamp(MIN_RATE, MAX_RATE);
        self.peak_rate = self.rate.max(self.peak_rate * (-interval / PEAK_RATE_HALF_LIFE).exp2());
        wait
    }

    /// Returns the time between two positions, and how long the model takes for the bytes between them.
    fn measure_step(&self, from: (Instant, u64), to: (Instant, u64)) -> (f64, f64) {
        ((to.0 - from.0).as_secs_f64(), to.1.saturating_sub(from.1) as f64 / self.rate)
    }

    fn correct_rate(&mut self, error: f64, service_time: f64, round: f64) {
        // At the largest possible weight, this gives the rate at which the bytes were delivered.
        let factor = 1.0 - error / (round / RATE_GAIN).max(service_time + error.max(0.0));
        self.rate *= factor;
        if factor < 0.7 {
            // A capacity that is too high would make each burst's transmission look like a queue. One that is too low
            // lasts only until the queue is empty.
            self.bottleneck.scale_capacity(factor * factor);
        }
    }

    /// The queue never empties and is mostly other traffic's, so the model does not hold. The rate follows the room
    /// below the target instead, and stays within twice what the kernel has been sending.
    fn compete(&mut self, probe: &Probe, wait: f64, sending_rate: f64, round_fraction: f64, target: f64) {
        self.queue_delay = wait;
        let factor = if probe.was_underused { 2.0 * sending_rate / self.rate } else { f64::MAX };
        self.rate *= factor.min(target / wait).clamp(0.5, 2.0).powf(round_fraction);
        self.rate = self.rate.clamp(MIN_RATE, MAX_RATE);
    }

    /// Raises the rate while the queue is empty, and lowers it a little while it is not.
    fn probe_capacity(&mut self, probe: &Probe, round_fraction: f64, setpoint: Setpoint) {
        let Setpoint { round, tolerance, .. } = setpoint;
        if self.queue_delay > tolerance {
            self.rate *= 1.0 - (BACKOFF_CELLS * CELL / self.get_capacity() / round).min(MAX_BACKOFF) * round_fraction;
        }
        if self.queue_delay > EMPTY_FRACTION * tolerance {
            self.growth.record_queue(round_fraction, self.queue_delay / tolerance);
        } else if probe.was_paced && (!probe.was_underused || self.rate < MAX_UNTESTED_GAIN * self.sending_rate) {
            let shares = self.bottleneck.estimate_shares(self.rate, MIN_BUSY_WAIT + 0.5 * self.noise + 0.1 * tolerance);
            let is_recovering = self.rate < RECOVERY_FRACTION * self.peak_rate;
            if is_recovering && shares.0.max(shares.1) < MAX_RECOVERY_SHARE {
                self.growth.skip_caution();
            }
            self.rate *= self.growth.record_empty_queue(round_fraction, shares, probe.was_underused, setpoint);
        }
    }

    /// Plays what has been sent since the newest sample through the model. Each position is a time and the total of
    /// bytes sent before it.
    pub fn predict_queue_delay(&self, positions: impl Iterator<Item = (Instant, u64)>) -> f64 {
        let mut delay = self.queue_delay;
        let Some(mut previous) = self.position else { return delay };
        for position in positions {
            let (interval, service_time) = self.measure_step(previous, position);
            // Time in which the bottleneck was idle cannot be made up for.
            delay = (delay + service_time - interval).max(0.0);
            previous = (position.0, position.1.max(previous.1));
        }
        delay
    }
}
