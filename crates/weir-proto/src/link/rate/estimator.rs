//! Estimates the link's share of the bottleneck, and chooses the queueing delay to hold.
//!
//! While there is a queue, the rate at which records arrive is that share. An empty queue says nothing about it, so
//! the estimate then grows, by twice as much in each round.

use super::{CAP_LEAD, INITIAL_WINDOW_BYTES, LONG_RTT, MIN_RATE, PACKET};

const MAX_RATE: f64 = 1e11;
pub(super) const MIN_ROUND: f64 = 0.02;
/// The pacing rate is at least this part of the estimated rate.
const MIN_GAIN: f64 = 0.1;
/// A competing link may send this much per RTT, whatever it has delivered. More would let a crowd overflow its queue.
const MIN_COMPETING_BYTES: f64 = 4.0 * PACKET;
/// Otherwise its rate is at most this many times the delivered one. A higher lead sends the kernels' windows in bursts.
const MAX_COMPETING_LEAD: f64 = 1.4;
/// A queue is corrected over at least this part of a round, which is longer than the time between two reports.
const MIN_CORRECTION_FRACTION: f64 = 0.3;
/// The estimate is averaged over this many rounds, and the delivered rate over one.
const RATE_MEMORY: f64 = 2.0;
/// The estimate grows to at most this many times the delivered rate.
const MAX_LEAD: f64 = 3.0;
/// The first round of growth would queue a third of the target, and adds at least this part of the rate.
const MIN_GROWTH: f64 = 0.01;
/// Outside a start, growth pauses while a queue rises that has reached this part of the target.
const FILLING_FRACTION: f64 = 0.25;
/// Fast growth stops at this part of the rate that trains show.
const TRAIN_MARGIN: f64 = 0.92;
/// A queue of half an RTT, and at least this long, shows a drop in capacity. It is remembered for `FADE_MEMORY`.
const MIN_FADE_DELAY: f64 = 0.03;
const FADE_MEMORY: f64 = 8.0;
/// Hosts cannot time a train more precisely.
const MIN_DISPERSION: f64 = 0.0002;
/// While trains show this many times the rate, it grows twice as fast as the kernels' windows, which then set the pace.
const FAR_HEADROOM: f64 = 6.0;
/// While trains show headroom, a delay of this part of the RTT is the hosts' noise and does not end a start.
const START_NOISE: f64 = 1.0 / 64.0;
/// Until a train confirms it, a kept rate sends one RTT of this rate, or two initial windows. That bounds the queue if the
/// path has become slow.
const UNCONFIRMED_RATE: f64 = 250e3;
/// The growth per round on a long path whose trains show less than it delivers, because jitter has delayed them.
const MAX_UNCHECKED_GROWTH: f64 = 0.125;
/// For this many rounds of a start on a long path, one fast train overrides the delays that have ended the growth.
const START_ROUND_COUNT: f64 = 12.0;
/// A train is fast from this many times the rate on.
const MIN_VACANT_LEAD: f64 = 1.2;

/// The target is the sum of three delays. The first covers the noise of the hosts.
const MIN_TARGET: f64 = 0.0004;
/// The second is the time of this many bytes. It rises as the share falls, so links that share a queue converge, and an
/// error in the base delay starves none. It is at most `MAX_SHARED_TARGET` plus the time of a few packets at the
/// bottleneck, which the jitter shows, so that a short queue of other traffic is still recognized.
const QUEUED_BYTES: f64 = PACKET / 2.0;
const MAX_SHARED_TARGET: f64 = 0.004;
/// Up to this part of its maximum, the second delay is proportional to the link's weight.
const LINEAR_TARGET_FRACTION: f64 = 0.75;
/// The third bridges the gaps of a path that serves in bursts. It is this many times the jitter above `JITTER_FLOOR`,
/// which other links' bursts explain, and at most `MAX_JITTER_TARGET` plus the time of `QUEUED_BYTES`.
const JITTER_GAIN: f64 = 3.0;
const JITTER_FLOOR: f64 = 0.0016;
const MAX_JITTER_TARGET: f64 = 0.016;

/// What one report says about the records since the previous one.
#[derive(Debug)]
pub(super) struct Sample {
    pub rtt: f64,
    pub queue_delay: f64,
    /// The newest record's own queueing delay, and the bytes that were written directly ahead of it.
    pub latest_delay: f64,
    pub train_bytes: f64,
    pub max_rise: Option<f64>,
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
    /// The RTT without this direction's queue.
    pub path_rtt: f64,
    pub queue_delay: f64,
    /// How much queue the link tolerates beyond its target, because other traffic holds it.
    pub allowance: f64,
    /// How many clients' shares of a common bottleneck the link claims.
    pub weight: f64,
    /// The rounds since a queue has last exceeded the target.
    pub empty_round_count: f64,
    /// For how much longer a recent fade makes another one likely.
    pub fade_time: f64,
    /// The mean of each report's largest rise in delay. It does not depend on this link's own errors of rate.
    jitter: f64,
    /// The fraction by which the rate grows in a round with an empty queue, unless `get_min_growth` is more.
    growth: f64,
    /// A lower bound of the bottleneck's rate from recent trains, or 0.
    pub train_rate: f64,
    /// The latest train's rate, which does not decay.
    latest_train_rate: f64,
    /// The rounds that reports have covered since the last restart.
    round_count: f64,
    /// The last restart has kept a rate above the initial one.
    is_rate_kept: bool,
    /// The latest train has passed far faster than the rate, as trains do at a policer.
    pub is_bottleneck_hidden: bool,
}

impl Estimator {
    pub fn new(path_rtt: f64) -> Self {
        let [delivered_rate, queue_delay, allowance, jitter, growth, train_rate] = [0.0; _];
        Self {
            rate: MAX_RATE,
            delivered_rate,
            path_rtt,
            queue_delay,
            allowance,
            weight: 1.0,
            empty_round_count: f64::INFINITY,
            fade_time: 0.0,
            jitter,
            growth,
            train_rate,
            latest_train_rate: 0.0,
            round_count: 0.0,
            is_rate_kept: false,
            is_bottleneck_hidden: false,
        }
    }

    /// Whether a train has measured the capacity, or a queue has lowered the rate.
    pub fn is_capacity_known(&self) -> bool {
        self.train_rate > 0.0 || self.rate < self.get_initial_rate() / 2.0
    }

    /// The rate at which the bottleneck is believed to pass a short burst.
    pub fn get_capacity(&self) -> f64 {
        self.rate.max(self.train_rate)
    }

    /// The rate of TCP's second round trip.
    fn get_initial_rate(&self) -> f64 {
        2.0 * INITIAL_WINDOW_BYTES / self.get_rtt()
    }

    /// A link that sends little cannot grow, so the noise in its delays would only ever lower its rate.
    pub fn resume(&mut self) {
        self.rate = self.rate.max(self.train_rate.min(self.get_initial_rate()));
    }

    /// Doubles the rate in each round, as far as trains allow.
    pub fn start_probing(&mut self) {
        self.growth = 1.0;
    }

    /// After a pause, the rate is kept until the first train confirms or refutes it. On a new path it is not.
    pub fn restart(&mut self, is_same_path: bool) {
        self.queue_delay = self.queue_delay.min(self.allowance);
        self.is_rate_kept = is_same_path && (self.get_initial_rate()..MAX_RATE).contains(&self.rate);
        if !self.is_rate_kept {
            self.rate = self.rate.min(self.get_initial_rate());
        }
        (self.delivered_rate, self.growth, self.train_rate) = (self.rate / 2.0, 1.0, 0.0);
        self.round_count = 0.0;
    }

    /// Lowers a kept rate that no train has confirmed, if the `flight_bytes` since the restart have queued for `delay`.
    pub fn check_kept_rate(&mut self, flight_bytes: f64, delay: f64) {
        if self.is_rate_kept && self.train_rate == 0.0 && self.allowance == 0.0 && flight_bytes > 0.0 {
            self.rate = self.rate.min(flight_bytes / delay.max(MIN_DISPERSION)).max(MIN_RATE);
            self.delivered_rate = self.delivered_rate.min(self.rate);
        }
    }

    /// What may be in flight after a restart, beside what has arrived since.
    pub fn get_unconfirmed_window(&self) -> f64 {
        match self.is_rate_kept {
            _ if self.train_rate > 0.0 => f64::INFINITY,
            true => (UNCONFIRMED_RATE * self.path_rtt).max(2.0 * INITIAL_WINDOW_BYTES),
            false => INITIAL_WINDOW_BYTES,
        }
    }

    pub fn get_rtt(&self) -> f64 {
        (self.path_rtt + self.queue_delay).max(MIN_TARGET)
    }

    /// The time that one step of control takes.
    pub fn get_round(&self) -> f64 {
        MIN_ROUND.max(self.path_rtt + self.queue_delay.min(self.allowance))
    }

    /// Whether a single packet takes longer than the jitter that the target may cover.
    pub fn is_narrow(&self) -> bool {
        self.rate * MAX_JITTER_TARGET < PACKET
    }

    pub fn get_target(&self) -> f64 {
        self.get_weighted_target(self.weight)
    }

    /// The queue that the node's own links may hold. One with a small weight must not take it for other traffic's.
    pub fn get_standing_target(&self) -> f64 {
        self.get_weighted_target(self.weight.max(1.0))
    }

    fn get_weighted_target(&self, weight: f64) -> f64 {
        // On a long path, a keystroke or a retransmission ahead of a record makes most of the jitter.
        let min_jitter =
            JITTER_FLOOR + if self.path_rtt > LONG_RTT && !self.is_narrow() { PACKET / self.rate } else { 0.0 };
        MIN_TARGET
            + self.get_shared_target(weight)
            + (JITTER_GAIN * (self.jitter - min_jitter)).clamp(0.0, MAX_JITTER_TARGET + QUEUED_BYTES / self.rate)
    }

    fn get_shared_target(&self, weight: f64) -> f64 {
        let max_target = MAX_SHARED_TARGET + (JITTER_GAIN * self.jitter).min(MAX_JITTER_TARGET);
        let (target, knee) = (QUEUED_BYTES / self.rate, max_target * LINEAR_TARGET_FRACTION);
        // A large weight only approaches `max_target`, so that a starved link's target is still the highest.
        let (excess, margin) = ((weight * target - knee).max(0.0), max_target - knee);
        let weighted_target = (weight * target).min(knee) + margin * excess / (margin + excess);
        (weight.min(1.0) * target).min(max_target).max(weighted_target)
    }

    fn get_min_growth(&self) -> f64 {
        (self.get_target() / 3.0 / self.get_round()).max(MIN_GROWTH)
    }

    /// Whether the queue has been empty for more than a round, so that trains should check the growth.
    pub fn is_probing(&self) -> bool {
        self.allowance == 0.0 && self.growth > (2.0 * self.get_min_growth()).min(0.99)
    }

    /// Returns the rate that brings `queue_delay` to its target in `duration`.
    pub fn get_pacing_rate(&self, queue_delay: f64, duration: f64) -> f64 {
        // A prediction includes what is in flight, so on a long path an excess need not last for a whole round.
        let is_excess = queue_delay > self.get_target() && self.allowance == 0.0 && !self.is_narrow();
        let duration =
            if is_excess { duration.min(LONG_RTT).max(MIN_CORRECTION_FRACTION * duration) } else { duration };
        self.rate * (1.0 + (self.get_target() + self.allowance - queue_delay) / duration).max(MIN_GAIN)
    }

    /// `max_rate` is the limit that losses have set.
    pub fn record_sample(&mut self, sample: &Sample, max_rate: f64) {
        let (round, target) = (self.get_round(), self.get_target());
        let round_fraction = (sample.interval / round).min(1.0);
        self.measure_path(sample, round, round_fraction);
        let rise = sample.queue_delay - std::mem::replace(&mut self.queue_delay, sample.queue_delay);
        let excess = self.queue_delay - self.allowance;
        let standing_excess = excess - rise.max(0.0);
        self.empty_round_count = if standing_excess > target { 0.0 } else { self.empty_round_count + round_fraction };
        let is_fade = standing_excess > target + MIN_FADE_DELAY.max(self.path_rtt / 2.0);
        self.fade_time = if is_fade { FADE_MEMORY } else { self.fade_time - sample.interval };

        let arrival_time = (sample.interval + rise).max(0.0);
        let average = |rate: f64, memory: f64, time: f64| (rate * memory + sample.byte_count) / (memory + time);
        self.delivered_rate = average(self.delivered_rate, round, arrival_time);
        if sample.was_backlogged {
            self.rate = average(self.rate, RATE_MEMORY * round, arrival_time).max(if excess < target {
                self.rate
            } else {
                0.0
            });
        } else if excess > target {
            // Time in which the link had nothing to send says nothing about the bottleneck.
            let sending_time = sample.byte_count / self.rate;
            self.rate =
                average(self.rate, RATE_MEMORY * round, arrival_time.clamp(sending_time, sending_time + excess));
        }

        // One late report does not end a start. On a long path, neither does a kernel that holds records back.
        let has_headroom = |factor: f64| self.growth == 1.0 && self.train_rate > factor * self.rate;
        let may_be_held =
            self.path_rtt > LONG_RTT && (has_headroom(1.5) || (self.growth == 1.0 && !sample.was_backlogged));
        let noise = if has_headroom(1.2) { (START_NOISE * self.path_rtt).min(MAX_SHARED_TARGET) } else { 0.0 };
        // The rate already exceeds the capacity, and more growth would go unnoticed for another round.
        let is_filling = rise > 0.0 && excess > FILLING_FRACTION * target && self.growth < 1.0;
        if (standing_excess > target + noise && !may_be_held) || self.rate > max_rate {
            self.growth = 0.0;
        } else if excess < target + noise
            && !is_filling
            && sample.was_limited
            && self.rate < MAX_LEAD * self.delivered_rate
        {
            self.grow_rate(sample.byte_count / round.max(self.get_rtt()), round_fraction);
        }
        if self.allowance > 0.0 && excess < target {
            // Only the kernels' windows limit a competing link.
            self.rate =
                self.rate.min(MAX_COMPETING_LEAD * self.delivered_rate).max(MIN_COMPETING_BYTES / self.get_rtt());
            self.growth = 1.0;
        }
        self.rate = self.rate.min(CAP_LEAD * max_rate).clamp(MIN_RATE, MAX_RATE);
    }

    fn measure_path(&mut self, sample: &Sample, round: f64, round_fraction: f64) {
        // A report that was itself delayed or retransmitted has little effect.
        let change = ((sample.rtt - sample.latest_delay).max(0.0) - self.path_rtt).min(round);
        let weight = round_fraction / 4.0;
        self.path_rtt += if change < 0.0 { change } else { change * weight };
        if let Some(max_rise) = sample.max_rise {
            let max_rise = max_rise.min(6.0 * self.jitter + self.get_target());
            self.jitter += (max_rise - self.jitter) * weight.min(sample.interval);
        }
        self.train_rate *= 1.0 - weight;
        self.round_count += round_fraction;
        if sample.train_bytes > 0.0 {
            let train_rate = TRAIN_MARGIN * sample.train_bytes / sample.latest_delay.max(MIN_DISPERSION);
            if self.train_rate == 0.0 && self.allowance == 0.0 && !self.is_rate_kept {
                self.rate = self.rate.min(train_rate);
            }
            (self.train_rate, self.latest_train_rate) = (self.train_rate.max(train_rate), train_rate);
            // A start on a long path stays far below the capacity for long enough to meet random losses.
            let min_lead = MAX_LEAD.powi(if self.path_rtt > LONG_RTT { 2 } else { 1 });
            self.is_bottleneck_hidden = train_rate > min_lead * self.rate;
            // After a move, the previous link's last records delay the first trains.
            let is_vacant = train_rate > MIN_VACANT_LEAD * self.rate && sample.queue_delay < self.get_target();
            if (self.is_bottleneck_hidden || is_vacant)
                && self.path_rtt > LONG_RTT
                && self.round_count < START_ROUND_COUNT
            {
                self.resume();
                self.start_probing();
            }
        }
    }

    /// As in TCP, growth follows the bytes that arrive, so it stops when they do.
    fn grow_rate(&mut self, reported_rate: f64, round_fraction: f64) {
        if self.is_rate_kept && self.train_rate == 0.0 && self.is_probing() && self.round_count < RATE_MEMORY {
            return;
        }
        let headroom = if !self.is_probing() || self.train_rate == 0.0 {
            MAX_RATE
        } else if self.path_rtt > LONG_RTT
            && self.rate * MAX_JITTER_TARGET > 2.0 * PACKET
            && self.train_rate.max(self.latest_train_rate) < TRAIN_MARGIN * TRAIN_MARGIN * self.delivered_rate
        {
            self.growth = self.growth.min(MAX_UNCHECKED_GROWTH);
            MAX_RATE
        } else {
            self.train_rate - self.rate
        };
        self.growth = self.get_min_growth().max(if headroom > 0.0 { self.growth } else { 0.0 });
        let is_far_below = self.growth == 1.0 && self.allowance == 0.0 && self.train_rate > FAR_HEADROOM * self.rate;
        let gain = if is_far_below { 2.0 } else { self.growth };
        // Other links may be starting too, so a round takes only a part of the headroom.
        self.rate += (gain * reported_rate).min((headroom * round_fraction).max(MIN_GROWTH * reported_rate));
        self.growth = (self.growth * round_fraction.exp2()).min(1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: f64 = 0.7;

    /// Records one round at the estimated rate, with a train that takes `dispersion` seconds to arrive.
    fn record_round(estimator: &mut Estimator, dispersion: f64) {
        let sample = Sample {
            rtt: RTT + dispersion,
            queue_delay: 0.0,
            latest_delay: dispersion,
            train_bytes: 2.0 * PACKET,
            max_rise: Some(dispersion),
            interval: RTT,
            byte_count: estimator.rate * RTT,
            was_backlogged: true,
            was_limited: true,
        };
        estimator.record_sample(&sample, f64::INFINITY);
    }

    #[test]
    fn a_second_report_on_one_burst_does_not_end_the_start() {
        let mut estimator = Estimator::new(0.15);
        estimator.restart(true);
        let sample = Sample {
            rtt: 0.15,
            queue_delay: 0.0,
            latest_delay: 0.0,
            train_bytes: 5.0 * PACKET,
            max_rise: Some(0.0),
            interval: 0.0,
            byte_count: 5.0 * PACKET,
            was_backlogged: false,
            was_limited: true,
        };
        estimator.record_sample(&sample, f64::INFINITY);
        assert_eq!(estimator.growth, 1.0);
    }

    #[test]
    fn a_delayed_first_train_does_not_end_the_start_on_a_long_path() {
        let mut estimator = Estimator::new(RTT);
        estimator.restart(true);
        record_round(&mut estimator, 0.3);
        assert!(estimator.rate < 25e3, "rate = {}", estimator.rate);
        (0..4).for_each(|_| record_round(&mut estimator, 0.0005));
        assert!(estimator.rate > 100e3, "rate = {}", estimator.rate);
    }
}
