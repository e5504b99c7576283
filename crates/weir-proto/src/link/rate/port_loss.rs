//! Finds the rate of a policer at a port, where congestion shows as loss on all links and not as delay.
//!
//! Bursts of losses that recur at one rate cap the port a little below it. A policer then drops nothing until the cap has
//! risen again. So what is lost below the limit is random loss, and only a far higher loss rate counts as a burst.
//! `journal/port-competition.md` has the measurements.

use std::{ops::Range, time::Duration};

use super::PACKET;
use crate::Instant;

/// A burst is this many lost packets beyond `MIN_TOLERATED_LOSS` and twice the random loss.
const BURST_SIZE: f64 = 6.0;
const MIN_TOLERATED_LOSS: f64 = 0.01;
/// A higher loss rate below the limit means that the limit is too high.
const MAX_RANDOM_LOSS: f64 = 0.08;
/// Unless it lasts until the delivered rate has fallen to this fraction. No cap is then set for `BURST_MEMORY`.
const MIN_POLICED_FRACTION: f64 = 0.5;
/// Random loss is averaged over this many packets, and counts less until `PRIOR_PACKETS` have arrived.
const MEMORY_PACKETS: f64 = 1000.0;
const PRIOR_PACKETS: f64 = 50.0;
/// A burst recurs if the delivered rate is within this range of that at the last one. An outage's bursts do not.
const SAME_RATE_RATIOS: Range<f64> = 0.7..1.4;
const BURST_MEMORY: Duration = Duration::from_secs(15);
/// A cap starts at this fraction of the limit, reaches the limit after its hold time, and then rises ever faster.
const DECREASE: f64 = 0.9;
/// The hold time doubles with each cap that has prevented losses.
const HOLD_TIMES: Range<f64> = 1.0..4.0;
/// The limit is the delivered rate over about this long, since retransmissions release records in clumps.
const RATE_MEMORY: f64 = 0.7;

#[derive(Debug, Clone, Copy)]
struct Cap {
    /// When the links have followed it.
    effective_at: Instant,
    limit: f64,
    hold_time: f64,
}

impl Cap {
    fn get_rate(self, now: Instant) -> f64 {
        let progress = (now - self.effective_at).as_secs_f64() / self.hold_time - 1.0;
        self.limit * DECREASE.powf(-progress.powi(3))
    }
}

/// Packets that were sent below a limit.
#[derive(Debug, Clone, Copy, Default)]
struct Counts {
    delivered: f64,
    lost: f64,
}

impl Counts {
    fn get_loss_rate(self) -> f64 {
        self.lost / (self.lost + self.delivered + PRIOR_PACKETS)
    }
}

/// What the links have reported in one step of `interval` seconds.
#[derive(Debug, Clone, Copy)]
pub(super) struct LossStep {
    pub interval: f64,
    pub byte_count: f64,
    pub lost_count: f64,
    /// How long a change of the rate takes to show in the losses.
    pub feedback_time: f64,
    /// Neither a queue nor a competitor explains losses.
    pub may_be_policed: bool,
}

#[derive(Debug, Default)]
pub(super) struct PortLoss {
    cap: Option<Cap>,
    mean_rate: f64,
    /// Lost packets beyond the tolerated rate.
    excess_count: f64,
    /// When the last burst's losses have ended, and `mean_rate` at that burst.
    last_burst: (Instant, f64),
    /// Under the present cap, and under the earlier ones.
    held_counts: Counts,
    random_counts: Counts,
    /// `mean_rate` at the first of the latest holds that all had more than `MAX_RANDOM_LOSS`.
    first_failed_rate: Option<f64>,
    refuted_until: Instant,
}

impl PortLoss {
    pub fn get_max_rate(&self, now: Instant) -> f64 {
        self.cap.map_or(f64::INFINITY, |cap| cap.get_rate(now))
    }

    /// Returns whether the step completes a burst.
    pub fn record_step(&mut self, now: Instant, step: LossStep) -> bool {
        self.mean_rate += (step.byte_count - self.mean_rate * step.interval) / (step.interval + RATE_MEMORY);
        self.cap.take_if(|_| !step.may_be_policed || now < self.refuted_until);
        if now < self.last_burst.0 {
            return false;
        }
        let (delivered_count, is_held) =
            (step.byte_count / PACKET, self.cap.is_some_and(|it| it.get_rate(now) < it.limit));
        if is_held {
            self.held_counts.delivered += delivered_count;
            self.held_counts.lost += step.lost_count;
        }
        let tolerated_count = (MIN_TOLERATED_LOSS + 2.0 * self.random_counts.get_loss_rate()) * delivered_count;
        self.excess_count = (self.excess_count + step.lost_count - tolerated_count).max(0.0);
        let is_burst = self.excess_count >= BURST_SIZE;
        let is_random = (is_burst || !is_held) && self.finish_hold(now);
        if !is_burst {
            return false;
        }
        let effective_at = now + Duration::from_secs_f64(step.feedback_time);
        let (ended_at, last_rate) = std::mem::replace(&mut self.last_burst, (effective_at, self.mean_rate));
        let has_recurred = now - ended_at < BURST_MEMORY && SAME_RATE_RATIOS.contains(&(self.mean_rate / last_rate));
        let confirmed = self.cap.filter(|cap| !is_held && cap.get_rate(now) < SAME_RATE_RATIOS.end * self.mean_rate);
        let hold_time = confirmed.map_or(HOLD_TIMES.start, |cap| (2.0 * cap.hold_time).min(HOLD_TIMES.end));
        let cap = Cap { effective_at, limit: self.mean_rate.min(self.get_max_rate(now)), hold_time };
        self.cap = (has_recurred && step.may_be_policed && now >= self.refuted_until && !(is_held && is_random))
            .then_some(cap);
        self.excess_count = 0.0;
        true
    }

    /// Returns whether the losses below the limit may have been random.
    fn finish_hold(&mut self, now: Instant) -> bool {
        let (held, earlier) = (std::mem::take(&mut self.held_counts), self.random_counts);
        let is_random = held.get_loss_rate() < MAX_RANDOM_LOSS;
        if held.delivered + held.lost > 0.0 {
            self.first_failed_rate = self.first_failed_rate.or(Some(self.mean_rate)).filter(|_| !is_random);
        }
        if self.first_failed_rate.take_if(|rate| self.mean_rate < MIN_POLICED_FRACTION * *rate).is_some() {
            self.refuted_until = now + BURST_MEMORY;
        }
        if is_random {
            let retention = MEMORY_PACKETS / (MEMORY_PACKETS + held.delivered);
            self.random_counts = Counts {
                delivered: earlier.delivered * retention + held.delivered,
                lost: earlier.lost * retention + held.lost,
            };
        }
        is_random
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: f64 = 0.02;

    /// Offers `rate` for 20 s to a path that delivers `get_delivered_rate(seconds, sent_rate)` and loses the rest.
    /// Returns the lowest cap, and the fraction that was lost in the last 10 s.
    fn run_path(rate: f64, get_delivered_rate: impl Fn(f64, f64) -> f64) -> (f64, f64) {
        let (mut loss, mut min_cap, mut counts) = (PortLoss::default(), f64::INFINITY, Counts::default());
        for seconds in (0..1000).map(|index| f64::from(index) * INTERVAL) {
            let now = Instant::ZERO + Duration::from_secs_f64(100.0 + seconds);
            min_cap = min_cap.min(loss.get_max_rate(now));
            let sent_rate = rate.min(loss.get_max_rate(now));
            let byte_count = get_delivered_rate(seconds, sent_rate) * INTERVAL;
            let lost_count = (sent_rate * INTERVAL - byte_count) / PACKET;
            let step =
                LossStep { interval: INTERVAL, byte_count, lost_count, feedback_time: 0.3, may_be_policed: true };
            loss.record_step(now, step);
            if seconds >= 10.0 {
                counts = Counts { delivered: counts.delivered + byte_count / PACKET, lost: counts.lost + lost_count };
            }
        }
        (min_cap, counts.get_loss_rate())
    }

    #[test]
    fn a_policer_sets_a_cap_at_which_it_drops_little() {
        for policer_rate in [2e5, 1e6, 1e7] {
            let (min_cap, loss_rate) = run_path(3.0 * policer_rate, |_, rate| rate.min(policer_rate));
            assert!(min_cap > policer_rate / 3.0 && loss_rate < 0.02, "{policer_rate}: {min_cap}, {loss_rate}");
        }
    }

    #[test]
    fn heavy_random_loss_does_not_lower_the_cap_without_end() {
        for loss_rate in [0.15, 0.25] {
            let (min_cap, _) = run_path(1e6, |_, rate| (1.0 - loss_rate) * rate);
            assert!(min_cap > 2e5, "loss_rate = {loss_rate}: min_cap = {min_cap}");
        }
    }

    #[test]
    fn an_outage_sets_no_cap_far_below_the_rate() {
        for duration in [0.1, 0.5, 3.0] {
            let (min_cap, _) =
                run_path(1e6, |seconds, rate| if (5.0..5.0 + duration).contains(&seconds) { 0.0 } else { rate });
            assert!(min_cap > 5e5, "{duration} s: min_cap = {min_cap}");
        }
    }
}
