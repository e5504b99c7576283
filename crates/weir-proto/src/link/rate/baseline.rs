//! Separates the queue from the path's own delay, and Weir's queue from other traffic's.
//!
//! All of Weir's links back off when a queue forms, so a delay that outlasts a backoff is not theirs. If it is constant,
//! the path has become longer. If records still pass it close together, it is a queue that TCP holds, and a link that
//! yielded would starve. Otherwise the link itself has become slow.
//!
//! Other nodes' links that compete hold a queue just as TCP does. So a link tolerates a long one only once it has survived
//! a drain in which all links pause. `journal/confirmed-competition.md` has the measurements.

use std::time::Duration;

use super::{MIN_RATE, PACKET, SentRecord, competition::MAX_ADDED_DELAY, estimator::Estimator};
use crate::{Instant, wire::Delays};

/// Every link pauses at each multiple of this on the wall clock, so that a queue which they share empties. A link
/// with a confirmed competitor skips every second time, so only the others are common to all links.
const DRAIN_PERIOD: Duration = Duration::from_secs(4);
/// The base of an idle link rises by this much per second, which covers the drift between two clocks.
pub(super) const DRIFT: f64 = 0.0001;
/// A delay of this many times the target is standing if the bytes in flight have fallen to `BACKOFF_FRACTION`, and it then
/// falls by less than `MIN_DRAIN_SLOPE` seconds per second for `OBSERVATION_TIME`.
const STANDING_TARGETS: f64 = 1.5;
const BACKOFF_FRACTION: f64 = 0.6;
const MIN_DRAIN_SLOPE: f64 = 0.03;
const OBSERVATION_TIME: f64 = 0.5;
/// TCP raises a queue until it overflows. A shorter one than this without a loss in `LOSS_MEMORY` is that of other links.
const MIN_LOSSLESS_FOREIGN_DELAY: f64 = 0.06;
const LOSS_MEMORY: Duration = Duration::from_secs(15);
/// Delays within this range are constant.
const FLAT_RANGE: f64 = 0.003;
/// A long delay in both directions is the path's once it has been constant for this long.
const MIN_CONSTANT_TIME: Duration = Duration::from_millis(400);
/// A longer constant delay may be CUBIC's plateau, so the link competes with it.
const MAX_ROUTE_CHANGE: f64 = 0.1;
/// Behind TCP's queue, no record is delayed by this part of the queue more than the one before it.
const MAX_RELATIVE_RISE: f64 = 0.16;
const SLOW_PACKET_TIME: f64 = 0.02;
/// A competing link tolerates this many times the queue that the others hold without it, and at most `MAX_ADDED_DELAY`
/// more than the last common drain has left.
const COMPETING_GAIN: f64 = 4.0;
/// A competing link's queue changes too fast to be predicted, so its drain lasts for 1.2 times that queue and this long.
const DRAIN_MARGIN: f64 = 0.036;
/// A record that leaves this long after a drain meets the queue that other links have refilled.
const MAX_PROBE_LATENESS: Duration = Duration::from_millis(100);
/// A competing link's drain goes on while each probe finds less than this fraction of the queue that the last one did.
const MIN_REMAINING_FRACTION: f64 = 0.8;
/// TCP's queue keeps changing. A delay that the drains find unchanged for this long is part of the path.
const COMPETITION_TIMEOUT: f64 = 12.0;

/// The lowest one-way delay of a link's pings. It reveals a long queue that was there before the first paced record.
#[derive(Debug, Default, Clone, Copy)]
pub(in crate::link) struct PingBaseline {
    /// With the newest delay. Both are in microseconds, include the offset between the clocks, and wrap.
    min: Option<(u32, u32)>,
    /// The RTT of the ping with the lowest delay.
    pub(super) rtt: Duration,
}

impl PingBaseline {
    /// Whether the newest ping has met a long queue.
    pub fn has_queue(&self) -> bool {
        self.min.is_some_and(|(min, newest)| subtract_delays(newest, min) > MAX_ROUTE_CHANGE)
    }

    pub fn record_delay(&mut self, delay: u32, rtt: Duration) {
        let (min, previous) = self.min.unwrap_or((delay, delay));
        let is_new_path = subtract_delays(delay, previous).abs() < FLAT_RANGE / 6.0;
        *self = if is_new_path || subtract_delays(delay, min) < 0.0 {
            Self { min: Some((delay, delay)), rtt }
        } else {
            Self { min: Some((min, delay)), ..*self }
        };
    }
}

pub(super) fn subtract_delays(first: u32, second: u32) -> f64 {
    f64::from(first.wrapping_sub(second) as i32) * 1e-6
}

/// The delays since the link has backed off.
#[derive(Debug, Clone, Copy)]
struct Observation {
    started_at: Instant,
    /// The delay at `started_at`.
    first: f64,
    min: f64,
    max: f64,
    max_rise: f64,
    /// The longest spacing of two records that were sent together.
    max_spacing: f64,
}

impl Observation {
    fn new(started_at: Instant, first: f64) -> Self {
        Self { started_at, first, min: f64::INFINITY, max: 0.0, max_rise: 0.0, max_spacing: 0.0 }
    }
}

#[derive(Debug, Default)]
pub(super) struct Baseline {
    /// The newest report's one-way delay, which includes the offset between the clocks, and its queueing delay.
    reference: Option<(u32, f64)>,
    updated_at: Option<Instant>,
    /// The bytes in flight when the queue was last within its limit.
    pub normal_in_flight: f64,
    normal_at: Instant,
    /// When the link last lost a record.
    pub lost_at: Instant,
    observation: Option<Observation>,
    /// The queue that other traffic holds, or 0.
    pub foreign_delay: f64,
    /// The part of it that the last common drain has left.
    confirmed_delay: f64,
    /// The queue that a connector's port explains.
    pub port_delay: f64,
    /// `port_delay` is that of a crowded queue, and no other controller corrects the base.
    pub is_crowded: bool,
    /// When `foreign_delay` last changed.
    changed_at: Instant,
    /// The lowest queueing delay since the last drain.
    min_delay: f64,
    next_drain_at: Instant,
    drain_end: Instant,
    is_drain_result_due: bool,
    /// When the last drain's result arrived.
    resumed_at: Instant,
    is_drain_common: bool,
    /// The queue that the drain's last probe has met, or that at its start.
    probe_delay: f64,
    /// The path's RTT as of the last report without a long delay.
    normal_rtt: f64,
    /// No report has followed the link's last pause.
    has_paused: bool,
    /// A queueing delay, and the time since which all records have had about that one.
    constant: (f64, Instant),
}

impl Baseline {
    pub fn is_competing(&self) -> bool {
        self.foreign_delay > 0.0
    }

    pub fn is_observing(&self) -> bool {
        self.observation.is_some()
    }

    pub fn get_allowance(&self) -> f64 {
        (COMPETING_GAIN * self.foreign_delay).min(self.confirmed_delay + MAX_ADDED_DELAY)
    }

    /// Whether the link must send only one record after its drain, so that it does not refill the queue for the others.
    pub fn is_checking_competitor(&self) -> bool {
        self.is_competing() && self.is_drain_common && self.is_drain_result_due
    }

    /// Whether a competing link has paused for a drain between sending `previous` and `record`.
    pub fn has_drained_between(&self, previous: &SentRecord, record: &SentRecord) -> bool {
        self.is_competing()
            && record.sent_at >= self.drain_end
            && (self.is_drain_result_due || previous.sent_at < self.resumed_at)
    }

    /// `record` has arrived without a usable delay. If it was a drain's probe, the link does not wait for another one.
    pub fn cancel_probe(&mut self, record: &SentRecord) {
        self.is_drain_common &= record.sent_at < self.drain_end;
    }

    fn stop_competing(&mut self) {
        (self.foreign_delay, self.confirmed_delay) = (0.0, 0.0);
    }

    /// The pause before a restart has the effect of a drain.
    pub fn restart(&mut self, now: Instant) {
        (self.observation, self.drain_end, self.is_drain_result_due) = (None, now, true);
        (self.next_drain_at, self.is_drain_common) = (now.round_up(DRAIN_PERIOD), false);
    }

    /// Before the first report. Less than a long queue may be the records' own serialization, or clock drift.
    pub fn seed(&mut self, pings: PingBaseline, delays: Delays) {
        let min = pings.min.map(|(min, _)| min).filter(|&min| subtract_delays(delays.min, min) > MAX_ROUTE_CHANGE);
        if let (None, Some(min)) = (self.reference, min) {
            (self.reference, self.normal_rtt, self.has_paused) = (Some((min, 0.0)), pings.rtt.as_secs_f64(), true);
        }
    }

    pub fn record_pause(&mut self, path_rtt: f64) {
        self.has_paused = true;
        if self.reference.is_none_or(|(_, delay)| delay < MAX_ROUTE_CHANGE) {
            self.normal_rtt = path_rtt;
        }
    }

    /// Called before [`Self::record_report`]. Returns whether the path has become much longer, and then takes `delays` as
    /// the base. A competitor fills the queue of one direction, while a handover lengthens both. The new delay must have
    /// appeared during a pause, or be constant.
    pub fn detect_longer_path(&mut self, now: Instant, record: &SentRecord, delays: Delays, capacity: f64) -> bool {
        let has_paused = std::mem::take(&mut self.has_paused);
        let Some((sample, old_delay)) = self.reference else { return false };
        let (rise, rtt) = (subtract_delays(delays.min, sample), (now - record.sent_at).as_secs_f64());
        let delay = old_delay + rise;
        if (delay - self.constant.0).abs() > FLAT_RANGE / 2.0 {
            self.constant = (delay, record.sent_at);
        }
        let is_constant = delay > MAX_ROUTE_CHANGE && record.sent_at - self.constant.1 > MIN_CONSTANT_TIME;
        // On a narrow link, the session's own traffic can queue that much in both directions.
        let is_sudden = has_paused && rise > MAX_ROUTE_CHANGE.max(self.normal_rtt) && capacity > 6.0 * MIN_RATE;
        let reverse_rise = rtt - self.normal_rtt - delay - f64::from(delays.latest_above_min) * 1e-6;
        let is_longer = (is_sudden || is_constant) && reverse_rise > delay / 2.0;
        if is_longer {
            (self.reference, self.observation) = (None, None);
            self.stop_competing();
        }
        is_longer
    }

    /// Returns the queueing delay of a report without recording it.
    pub fn measure_delay(&self, delays: Delays) -> f64 {
        self.reference.map_or(0.0, |(sample, delay)| (delay + subtract_delays(delays.min, sample)).max(0.0))
    }

    pub fn drain_end(&self) -> Instant {
        self.drain_end
    }

    /// Returns the seconds for which the link must pause.
    pub fn start_due_drain(&mut self, now: Instant, estimator: &Estimator) -> Option<f64> {
        (now >= self.next_drain_at).then(|| {
            let get_next_multiple = |period| (now + Duration::from_micros(1)).round_up(period);
            self.probe_delay = estimator.queue_delay.max(self.foreign_delay);
            let (started_at, queue_delay) = if self.is_competing() {
                (get_next_multiple(DRAIN_PERIOD) - DRAIN_PERIOD, 1.2 * self.probe_delay + DRAIN_MARGIN)
            } else if self.is_crowded {
                (now, estimator.queue_delay + 0.8 * self.port_delay)
            } else {
                // A connector's port drains a longer queue by itself.
                (now, estimator.queue_delay + self.port_delay.min(MAX_ROUTE_CHANGE) / 2.0)
            };
            let duration = Duration::from_secs_f64(queue_delay + 3.0 * estimator.get_target()).min(DRAIN_PERIOD / 2);
            (self.drain_end, self.is_drain_result_due) = (started_at + duration, true);
            self.is_drain_common = get_next_multiple(2 * DRAIN_PERIOD) - now > DRAIN_PERIOD;
            self.next_drain_at = get_next_multiple(DRAIN_PERIOD * (1 + u32::from(self.confirmed_delay > 0.0)));
            (self.drain_end - now).as_secs_f64()
        })
    }

    /// Returns the queueing delay.
    pub fn record_report(
        &mut self,
        now: Instant,
        record: &SentRecord,
        delays: Delays,
        in_flight_bytes: f64,
        estimator: &Estimator,
    ) -> f64 {
        let elapsed = (now - self.updated_at.replace(now).unwrap_or(now)).as_secs_f64();
        let measure = |(sample, delay): (u32, f64)| delay + subtract_delays(delays.min, sample) - elapsed * DRIFT;
        // More than the RTT means that a clock has jumped.
        let is_possible = |delay: &f64| (0.0..(now - record.sent_at).as_secs_f64() + FLAT_RANGE).contains(delay);
        let mut delay = self.reference.map(measure).filter(is_possible).unwrap_or(0.0);
        let threshold = STANDING_TARGETS * estimator.get_standing_target() + self.port_delay;
        self.min_delay = self.min_delay.min(delay);
        if delay < MAX_ROUTE_CHANGE {
            self.normal_rtt = estimator.path_rtt;
        }
        if record.sent_at >= self.drain_end && self.is_drain_result_due {
            let is_timely = self.is_drain_common && record.sent_at - self.drain_end < MAX_PROBE_LATENESS;
            let is_falling = (threshold..MIN_REMAINING_FRACTION * self.probe_delay).contains(&delay);
            if is_timely && is_falling && self.is_competing() {
                // The drain lasts for another probe.
                (self.drain_end, self.probe_delay) = (now, delay);
            } else {
                (self.is_drain_result_due, self.resumed_at) = (false, now);
                delay = self.record_drain(now, delay, is_timely, estimator);
            }
        }
        if delay < threshold {
            self.stop_competing();
        }
        if delay <= threshold + self.get_allowance() {
            (self.normal_in_flight, self.normal_at, self.observation) = (in_flight_bytes, now, None);
        } else if let Some(observation) = &mut self.observation {
            // One report of a single record shows no spacing, which alone tells a slow link from a competitor.
            let has_earlier_report = observation.min.is_finite();
            (observation.min, observation.max) = (observation.min.min(delay), observation.max.max(delay));
            observation.max_rise = observation.max_rise.max(f64::from(delays.max_rise) * 1e-6);
            if record.train_bytes > 0 {
                observation.max_spacing = observation.max_spacing.max(f64::from(delays.latest_above_min) * 1e-6);
            }
            let age = (record.sent_at - observation.started_at).as_secs_f64();
            if age > OBSERVATION_TIME.max(estimator.get_round()) && has_earlier_report {
                if delay < observation.first - MIN_DRAIN_SLOPE * age {
                    *observation = Observation { min: delay, max: delay, ..Observation::new(record.sent_at, delay) };
                } else {
                    delay = self.finish_observation(now, delay);
                }
            }
        } else if in_flight_bytes <= (BACKOFF_FRACTION * self.normal_in_flight).max(3.0 * PACKET) {
            self.observation = Some(Observation::new(record.sent_at, delay));
        }
        self.reference = Some((delays.min, delay));
        delay
    }

    /// Returns what remains of `delay` as a queue.
    fn finish_observation(&mut self, now: Instant, delay: f64) -> f64 {
        let Some(Observation { min, max, max_rise, max_spacing, .. }) = self.observation.take() else { return delay };
        if max - min < FLAT_RANGE && delay < MAX_ROUTE_CHANGE {
            self.min_delay = 0.0;
            return delay - min;
        }
        if max < MIN_LOSSLESS_FOREIGN_DELAY && now - self.lost_at > LOSS_MEMORY {
            return delay;
        }
        // TCP's queue also rises between the rare records of a starved link. A fade would have ended by now.
        let is_lasting = max_spacing > 0.0 && now - self.normal_at > DRAIN_PERIOD;
        // On a slow link, a few packets of copies and handshakes make a long queue, so TCP's must hold twice as many.
        let max_allowed_rise = (MAX_RELATIVE_RISE * delay).min(SLOW_PACKET_TIME.max(MAX_RELATIVE_RISE * delay / 2.0));
        // A link of less than six times `MIN_RATE` needs no competition, and its own keystrokes can hold such a queue.
        if (if is_lasting { max_spacing } else { max_rise }) < max_allowed_rise.min(PACKET / (6.0 * MIN_RATE)) {
            (self.foreign_delay, self.changed_at) = (delay, now);
        }
        delay
    }

    /// Returns what remains of `delay` as a queue.
    fn record_drain(&mut self, now: Instant, delay: f64, may_confirm: bool, estimator: &Estimator) -> f64 {
        // A small step leaves an observation the time to recognize a competitor.
        let mut rise = (self.min_delay - self.port_delay).clamp(0.0, MAX_ROUTE_CHANGE / 4.0);
        if self.is_crowded {
            rise = self.min_delay.min(FLAT_RANGE);
        }
        if self.foreign_delay > 0.0 {
            if (delay - self.foreign_delay).abs() > FLAT_RANGE + estimator.get_target() {
                self.changed_at = now;
            }
            let has_ended = (now - self.changed_at).as_secs_f64() > COMPETITION_TIMEOUT;
            (self.foreign_delay, rise) =
                if has_ended { (0.0, delay) } else { (delay.max(self.foreign_delay / 2.0), 0.0) };
            self.confirmed_delay =
                self.foreign_delay.min(if may_confirm { delay } else { delay.min(self.confirmed_delay) });
        }
        self.min_delay = delay - rise;
        self.min_delay
    }
}
