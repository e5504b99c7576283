//! Decides whether a port's standing queue is Weir's own, other programs', or a longer route.
//!
//! A queue that Weir holds falls for as long as Weir yields. One that stops falling is not its own, and the port competes
//! with it for `COMPETING_TIME`. It then yields again, so no verdict outlives its cause, whatever the queue's length.
//! `journal/port-competition.md` has the measurements.

use std::time::Duration;

use crate::Instant;

/// The port yields once its control law has lowered the rate to this fraction, and the queue is still there.
const BACKOFF_FRACTION: f64 = 0.4;
const STANDING_TARGETS: f64 = 1.5;
/// It also yields to a queue that one of the links' periodic drains has not shortened.
const MAX_QUEUE_AGE: Duration = Duration::from_millis(4500);
/// It then sends this fraction of what it has delivered, and that much less after each window in which the queue falls.
const YIELD_FRACTION: f64 = 0.5;
/// The least delays of two windows of this length are compared.
const WINDOW_TIME: f64 = 0.35;
/// In seconds per second. It leaves room for heartbeats and keystrokes that take most of the port.
const MIN_DRAIN_SLOPE: f64 = 0.08;
const COMPETING_TIME: f64 = 4.0;
/// A competing port adds at most this many times the others' queue, and at most `MAX_ADDED_DELAY`.
const MAX_ADDED_GAIN: f64 = 3.0;
pub(super) const MAX_ADDED_DELAY: f64 = 0.5;
/// A competing rate grows by this factor in each feedback delay, up to `MAX_LEAD` times the delivered rate. A burst of
/// losses, or too long a queue, lowers it to `DECREASE`.
const GROWTH: f64 = 1.3;
const MAX_LEAD: f64 = 1.5;
const DECREASE: f64 = 0.85;
/// CUBIC refills the queue within this time of a loss.
const COMPETITOR_MEMORY: Duration = Duration::from_secs(15);
const NORMAL_RATE_MEMORY: f64 = 20.0;
/// Delays within this range are constant.
const FLAT_RANGE: f64 = 0.003;
/// A longer constant delay may be CUBIC's plateau, and is the route's only after `ROUTE_CHANGE_TIME`, or once the port
/// has raised its rate by `MIN_FLAT_GROWTH` without changing it.
const MAX_SUDDEN_ROUTE_CHANGE: f64 = 0.1;
const ROUTE_CHANGE_TIME: f64 = 12.0;
const MIN_FLAT_GROWTH: f64 = 1.4;
const MAX_ROUTE_ERROR: f64 = 0.01;

/// What the port knows at one step. Times are in seconds and rates in bytes per second.
#[derive(Debug, Clone, Copy)]
pub(super) struct Step {
    /// The queueing delay, and the one that the control law aims at.
    pub delay: f64,
    pub target: f64,
    /// How long a change of the rate takes to show in the delay, without the queue.
    pub feedback_time: f64,
    /// What the port's control law would allow.
    pub rate: f64,
    pub delivered_rate: f64,
    pub peak_rate: f64,
    pub min_rate: f64,
    /// The time since the last step.
    pub interval: f64,
    pub has_loss_burst: bool,
}

/// The state of a port that yields.
#[derive(Debug, Clone, Copy)]
struct Observation {
    started_at: Instant,
    /// What the bottleneck has delivered of the earlier traffic, and the fraction of that which the port now sends.
    earlier_rate: f64,
    fraction: f64,
    /// The least delay since `window_start`, and the least delay of the window before.
    window_start: Instant,
    min: f64,
    previous_min: f64,
}

impl Observation {
    fn new(now: Instant, earlier_rate: f64) -> Self {
        let (fraction, min, previous_min) = (YIELD_FRACTION, f64::INFINITY, f64::INFINITY);
        Self { started_at: now, earlier_rate, fraction, window_start: now, min, previous_min }
    }

    /// Returns whether the queue has stopped falling.
    fn record_step(&mut self, now: Instant, step: Step) -> bool {
        let (delay, age) = (step.delay, (now - self.started_at).as_secs_f64());
        // What arrives was sent before the port yielded, so its rate is the bottleneck's, which may have just fallen.
        if age <= delay {
            self.earlier_rate = self.earlier_rate.min(step.delivered_rate);
        }
        if age < delay + step.feedback_time {
            self.window_start = now;
            return false;
        }
        self.min = self.min.min(delay);
        let duration = (now - self.window_start).as_secs_f64();
        if duration >= WINDOW_TIME && self.min < self.previous_min - MIN_DRAIN_SLOPE * duration {
            self.fraction *= if self.previous_min.is_finite() { YIELD_FRACTION } else { 1.0 };
            (self.window_start, self.previous_min, self.min) = (now, self.min, f64::INFINITY);
            return false;
        }
        duration >= WINDOW_TIME
    }
}

#[derive(Debug, Clone, Copy, Default)]
enum Phase {
    #[default]
    Alone,
    Yielding(Observation),
    Competing {
        started_at: Instant,
        foreign_delay: f64,
        /// The rate at `started_at`, for as long as the delay has been constant and nothing has been lost.
        flat_rate: Option<f64>,
    },
}

#[derive(Debug, Default)]
pub(super) struct Competition {
    phase: Phase,
    /// The highest recent rate without excess delay.
    normal_rate: f64,
    /// The rate at which the next competition starts, or 0 if there has been none since the queue formed.
    competing_rate: f64,
    competed_at: Option<Instant>,
    final_rate: Option<f64>,
    /// When the queue was last short, unless the port has been idle since.
    drained_at: Option<Instant>,
    /// The last standing delay, and since when the port has found that one.
    standing: (f64, Instant),
    /// The part of the delay that a longer route explains.
    route_delay: f64,
}

impl Competition {
    pub fn is_alone(&self) -> bool {
        matches!(self.phase, Phase::Alone)
    }

    /// Whether other traffic held the queue at the last check.
    pub fn has_competitor(&self) -> bool {
        self.competing_rate > 0.0
    }

    pub fn has_recent_competitor(&self, now: Instant) -> bool {
        self.competed_at.is_some_and(|time| now - time < COMPETITOR_MEMORY)
    }

    pub fn stop_competing(&mut self) {
        (self.phase, self.competing_rate, self.drained_at) = (Phase::Alone, 0.0, None);
    }

    /// Returns the rate to go on from and whether a competitor has left, once after the queue has drained.
    pub fn take_final_rate(&mut self) -> Option<(f64, bool)> {
        let (own_rate, competing_rate) = (self.final_rate.take()?, std::mem::take(&mut self.competing_rate));
        if competing_rate == 0.0 {
            self.normal_rate = own_rate;
        }
        Some((own_rate.max(competing_rate), competing_rate > 0.0))
    }

    /// Returns the rate that replaces that of the control law.
    pub fn update_rate(&mut self, now: Instant, step: Step) -> Option<f64> {
        let delay = step.delay;
        let phase = self.phase;
        self.phase = match phase {
            Phase::Alone if self.is_check_due(now, step) => Phase::Yielding(Observation::new(now, step.delivered_rate)),
            Phase::Alone => Phase::Alone,
            _ if delay <= FLAT_RANGE.min(step.target / 2.0) => {
                let own_rate = if let Phase::Yielding(observation) = phase { observation.earlier_rate } else { 0.0 };
                (self.drained_at, self.final_rate) = (Some(now), Some(own_rate));
                Phase::Alone
            }
            Phase::Yielding(mut observation) => match observation.record_step(now, step) {
                true => self.classify_standing_delay(now, step, observation),
                false => Phase::Yielding(observation),
            },
            Phase::Competing { started_at, foreign_delay, flat_rate } => {
                let flat_rate =
                    flat_rate.filter(|_| (delay - foreign_delay).abs() < MAX_ROUTE_ERROR / 2.0 && !step.has_loss_burst);
                let is_too_long = delay > foreign_delay + (MAX_ADDED_GAIN * foreign_delay).min(MAX_ADDED_DELAY);
                self.competed_at = Some(now);
                if is_too_long {
                    self.competing_rate =
                        DECREASE * self.competing_rate.min(MAX_LEAD * step.delivered_rate).max(step.min_rate);
                } else if step.has_loss_burst {
                    self.competing_rate = (DECREASE * self.competing_rate).max(step.min_rate);
                } else if self.competing_rate < MAX_LEAD * step.delivered_rate {
                    self.competing_rate *= GROWTH.powf(step.interval / (step.feedback_time + delay));
                }
                if flat_rate.is_some_and(|rate| self.competing_rate.min(step.delivered_rate) > MIN_FLAT_GROWTH * rate) {
                    self.competed_at = None;
                    self.accept_route(now, foreign_delay.min(delay), step.delivered_rate)
                } else if is_too_long || (now - started_at).as_secs_f64() > COMPETING_TIME {
                    Phase::Yielding(Observation::new(now, self.competing_rate))
                } else {
                    Phase::Competing { started_at, foreign_delay: foreign_delay.min(delay), flat_rate }
                }
            }
        };
        match self.phase {
            Phase::Alone => None,
            Phase::Yielding(it) => Some((it.fraction * it.earlier_rate).max(step.min_rate)),
            Phase::Competing { .. } => Some(self.competing_rate),
        }
    }

    fn is_check_due(&mut self, now: Instant, step: Step) -> bool {
        let drained_at = self.drained_at.filter(|_| step.delay > step.target / 2.0).unwrap_or(now);
        self.drained_at = Some(drained_at);
        if step.delay <= STANDING_TARGETS * step.target {
            self.normal_rate = (self.normal_rate * (-step.interval / NORMAL_RATE_MEMORY).exp()).max(step.rate);
        } else if step.rate <= (BACKOFF_FRACTION * self.normal_rate).max(step.min_rate) {
            return true;
        }
        now - drained_at > MAX_QUEUE_AGE
    }

    pub fn get_route_delay(&self) -> f64 {
        self.route_delay
    }

    /// Returns the part of `delay` that a longer route explains. A route's delay cannot fall, and a queue's can.
    pub fn update_route_delay(&mut self, delay: f64) -> f64 {
        self.route_delay = if delay < self.route_delay - MAX_ROUTE_ERROR { 0.0 } else { self.route_delay.min(delay) };
        self.route_delay
    }

    fn classify_standing_delay(&mut self, now: Instant, step: Step, window: Observation) -> Phase {
        let delay = step.delay;
        if (window.min - self.standing.0).abs() > FLAT_RANGE {
            self.standing = (window.min, now);
        }
        let is_flat = (window.min - window.previous_min).abs() < FLAT_RANGE;
        if (is_flat && delay < MAX_SUDDEN_ROUTE_CHANGE && !self.has_recent_competitor(now))
            || (now - self.standing.1).as_secs_f64() > ROUTE_CHANGE_TIME
        {
            return self.accept_route(now, window.min, window.earlier_rate);
        }
        if !self.has_competitor() {
            let fraction = (MAX_ADDED_DELAY / (MAX_ADDED_DELAY + delay)).min(0.5);
            self.competing_rate = (fraction * step.peak_rate).max(step.min_rate);
        }
        Phase::Competing { started_at: now, foreign_delay: delay, flat_rate: Some(self.competing_rate) }
    }

    /// Adds `delay` to the route's. `own_rate` is one that the port has delivered.
    fn accept_route(&mut self, now: Instant, delay: f64, own_rate: f64) -> Phase {
        (self.route_delay, self.standing.1, self.drained_at) = (self.route_delay + delay, now, Some(now));
        self.competing_rate = self.competing_rate.max(self.normal_rate);
        self.final_rate = Some(own_rate);
        Phase::Alone
    }
}
