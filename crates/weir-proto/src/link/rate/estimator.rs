//! Estimates the link's share of the bottleneck, and chooses the queueing delay to hold.
//!
//! While there is a queue, the rate at which records arrive is that share. An empty queue says nothing about it, so
//! the estimate then grows, slowly at first and ever faster.

use super::{INITIAL_WINDOW, MIN_RATE, PACKET};

const MAX_RATE: f64 = 1e11;
const MIN_ROUND: f64 = 0.02;
/// A slow link's round is at least the time of an initial window, up to this.
const MAX_SLOW_ROUND: f64 = 0.062;
/// The rates are averaged over this many rounds.
const RATE_MEMORY: f64 = 0.67;
const PEAK_MEMORY: f64 = 20.0;
/// A link that starts to compete goes back to this part of its recent peak rate.
const ENTRY_FRACTION: f64 = 0.43;

/// The target of a link of 1 MB/s on a smooth path. It falls with the fourth root of the rate, which makes links that
/// share a queue converge.
const TARGET: f64 = 0.0012;
/// A path that serves in bursts is filled only with a queue that bridges its gaps. The target rises by this many times
/// the jitter above `JITTER_FLOOR`, which other links' bursts explain, and by `MAX_JITTER_TARGET` at most.
const JITTER_GAIN: f64 = 2.9;
const JITTER_FLOOR: f64 = 0.0016;
const MAX_JITTER_TARGET: f64 = 0.018;
const JITTER_MEMORY: f64 = 1.1;
/// A queue below this part of the target counts as empty.
const EMPTY_FRACTION: f64 = 0.75;

/// The first round of growth would queue this part of the target, and adds `MIN_GROWTH` at least.
const GROWTH: f64 = 0.32;
const MIN_GROWTH: f64 = 0.0065;
/// A round with an empty queue multiplies the growth by this, and a round at the target divides it by `DECELERATION`.
const ACCELERATION: f64 = 3.2;
const DECELERATION: f64 = 170.0;
/// A longer queue slows it no more than one of this many times the target, so that one late report does not end a start.
const MAX_EXCESS_TARGETS: f64 = 1.2;
/// Faster growth than this is checked by trains, and stops at `TRAIN_MARGIN` of the rate that they show.
const TRAIN_GROWTH: f64 = 0.024;
const TRAIN_MARGIN: f64 = 0.92;
/// The estimate grows to at most this many times the delivered rate.
const MAX_LEAD: f64 = 3.7;

/// What one report says about the records since the previous one.
#[derive(Debug)]
pub(super) struct Sample {
    pub rtt: f64,
    pub queue_delay: f64,
    /// The newest record's own queueing delay, and the bytes that were written directly ahead of it.
    pub latest_delay: f64,
    pub train_bytes: f64,
    pub max_rise: f64,
    /// The time in which `byte_count` bytes were sent.
    pub interval: f64,
    pub byte_count: f64,
    /// The link sent all that the controller allowed.
    pub was_backlogged: bool,
    /// The controller held cells back at least once.
    pub was_limited: bool,
}

#[derive(Debug)]
pub(super) struct Estimator {
    pub rate: f64,
    pub delivered_rate: f64,
    peak_rate: f64,
    /// The RTT without this direction's queue.
    pub path_rtt: f64,
    pub queue_delay: f64,
    /// How much queue the link tolerates beyond its target, because other traffic holds it.
    pub allowance: f64,
    /// The mean of each report's largest rise in delay. It does not depend on this link's own errors of rate.
    pub jitter: f64,
    /// The fraction by which the rate grows in a round with an empty queue, unless `get_min_growth` is more.
    growth: f64,
    /// The bottleneck's rate according to recent trains, or 0.
    train_rate: f64,
}

impl Estimator {
    pub fn new(path_rtt: f64) -> Self {
        let [delivered_rate, peak_rate, queue_delay, allowance, jitter, growth, train_rate] = [0.0; _];
        Self { rate: MAX_RATE, delivered_rate, peak_rate, path_rtt, queue_delay, allowance, jitter, growth, train_rate }
    }

    pub fn restart(&mut self) {
        self.rate = self.rate.min(INITIAL_WINDOW * PACKET / self.path_rtt.max(MIN_ROUND / 4.0));
        (self.delivered_rate, self.growth, self.train_rate) = (self.rate / 2.0, 1.0, 0.0);
        self.queue_delay = self.queue_delay.min(self.allowance);
    }

    pub fn get_rtt(&self) -> f64 {
        (self.path_rtt + self.queue_delay).max(1e-4)
    }

    /// The time that one step of control takes.
    pub fn get_round(&self) -> f64 {
        let min_round = (INITIAL_WINDOW * PACKET / self.rate).clamp(MIN_ROUND, MAX_SLOW_ROUND);
        min_round.max(self.path_rtt + self.queue_delay.min(self.allowance))
    }

    pub fn get_target(&self) -> f64 {
        TARGET * (1e6 / self.rate).sqrt().sqrt()
            + (JITTER_GAIN * (self.jitter - JITTER_FLOOR)).clamp(0.0, MAX_JITTER_TARGET)
    }

    /// The queue may be shorter than the target.
    pub fn reduce_target(&mut self) {
        self.jitter /= 2.0;
    }

    pub fn set_allowance(&mut self, allowance: f64) {
        if allowance > 0.0 && self.allowance == 0.0 {
            self.rate = self
                .rate
                .max(ENTRY_FRACTION * self.peak_rate)
                .max(INITIAL_WINDOW * PACKET / self.get_rtt().max(MIN_ROUND));
            self.delivered_rate = self.rate;
        }
        self.allowance = allowance;
    }

    fn get_min_growth(&self) -> f64 {
        (GROWTH * self.get_target() / self.get_round()).max(MIN_GROWTH)
    }

    /// The queue has been empty for more than a round.
    pub fn is_accelerating(&self) -> bool {
        self.growth > ACCELERATION * self.get_min_growth()
    }

    pub fn is_probing(&self) -> bool {
        self.growth > TRAIN_GROWTH && self.allowance == 0.0 && self.is_accelerating()
    }

    /// `max_window` is the limit that losses have set.
    pub fn record_sample(&mut self, sample: &Sample, max_window: f64) {
        let (round, target) = (self.get_round(), self.get_target());
        let round_fraction = (sample.interval / round).min(1.0);
        self.measure_path(sample, round, target);
        let rise = sample.queue_delay - std::mem::replace(&mut self.queue_delay, sample.queue_delay);
        let excess = self.queue_delay - self.allowance;
        let is_empty = excess < EMPTY_FRACTION * target;

        let (memory, arrival_time) = (RATE_MEMORY * round, (sample.interval + rise).max(0.0));
        let average = |rate: f64, time: f64| (rate * memory + sample.byte_count) / (memory + time);
        self.delivered_rate = average(self.delivered_rate, arrival_time);
        self.peak_rate = self.delivered_rate.max(self.peak_rate * (1.0 - sample.interval / PEAK_MEMORY));
        if sample.was_backlogged || excess > target {
            // Time in which the link had nothing to send says nothing about the bottleneck.
            let busy_time =
                if sample.was_backlogged { arrival_time } else { arrival_time.max(sample.byte_count / self.rate) };
            self.rate = average(self.rate, busy_time).max(if is_empty { self.rate } else { 0.0 });
        }

        self.train_rate *= 1.0 - round_fraction / 4.0;
        if sample.train_bytes > 0.0 {
            self.train_rate = self.train_rate.max((sample.train_bytes / sample.latest_delay).min(MAX_LEAD * self.rate));
        }
        if !is_empty {
            self.growth /= DECELERATION.powf(round_fraction * (excess / target).min(MAX_EXCESS_TARGETS));
        } else if sample.was_limited && self.rate < MAX_LEAD * self.delivered_rate {
            self.grow_rate(sample.byte_count / round.max(self.get_rtt()), round_fraction);
        }
        let max_rate = max_window / self.get_rtt();
        if self.allowance > 0.0 {
            // Only losses limit a competing link.
            self.growth = 1.0;
        } else if self.rate > max_rate {
            self.growth = self.growth.min(TRAIN_GROWTH);
        }
        self.rate = self.rate.min(max_rate).clamp(MIN_RATE, MAX_RATE);
    }

    fn measure_path(&mut self, sample: &Sample, round: f64, target: f64) {
        // A report that was itself delayed or retransmitted has little effect.
        let change = ((sample.rtt - sample.latest_delay).max(0.0) - self.path_rtt).min(round);
        self.path_rtt += if change < 0.0 { change } else { change * (sample.interval / round).min(1.0) / 4.0 };
        let weight = (sample.interval / JITTER_MEMORY.max(4.0 * round)).min(0.2);
        self.jitter += (sample.max_rise.min(6.0 * self.jitter + target) - self.jitter) * weight;
    }

    /// As in TCP, growth follows the bytes that arrive, so it stops when they do.
    fn grow_rate(&mut self, reported_rate: f64, round_fraction: f64) {
        self.growth = self.growth.max(self.get_min_growth());
        if self.is_probing() && self.train_rate > 0.0 {
            let headroom = TRAIN_MARGIN * self.train_rate / self.rate - 1.0;
            if headroom < 0.0 {
                self.growth = self.get_min_growth();
            }
            self.rate += self.growth.min(4.0 * headroom.max(0.0)) * reported_rate;
        } else {
            self.rate += self.growth * reported_rate;
        }
        self.growth = (self.growth * ACCELERATION.powf(round_fraction)).min(1.0);
    }
}
