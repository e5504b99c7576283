//! Periodic pauses that empty the queue, and the detection of traffic that does not pause.
//!
//! Periods are aligned by the wall clock, so all links behind one bottleneck pause together and each sees the path's
//! base delay. A queue that outlasts a drain belongs to other traffic. A short target would then only starve the link,
//! so it competes with a long one until a later drain finds the queue gone.

use std::time::Duration;

use super::{Probe, Setpoint};
use crate::Instant;

const PERIOD_MICROS: u64 = 4_000_000;
const MAX_DRAIN_TIME: f64 = 2.0;
/// Links differ in the length of their drains, so the last ping may come after another link has resumed.
const PINGS_PER_DRAIN: u32 = 4;
/// How long a queue must have lasted, beyond its own delay and the feedback, to count as other traffic's.
const MIN_CONGESTION_TIME: f64 = 0.7;
/// Another flow's queue changes by more than this from one drain to the next, and a longer path does not.
const MAX_PATH_VARIATION: f64 = 0.003;
/// A drain of many rounds sends a ping in each, and ends early once one of them has found the queue empty.
const MIN_EXTRA_PING_INTERVAL: f64 = 0.06;
/// A queue that stays above the target for this many rounds, although the link backs off, is other traffic's.
const MAX_BACKOFF_ROUNDS: f64 = 2.0;
const MIN_MEASURABLE_SHARE: f64 = 0.12;
/// Per drain.
const CAPACITY_DECAY: f64 = 0.8;
const COMPETITOR_MEMORY: Duration = Duration::from_secs(32);

#[derive(Debug, Clone, Copy, Default)]
enum State {
    #[default]
    Clear,
    /// Every sample since `since` has shown a queue.
    Congested { since: Instant, peak_delay: f64 },
    /// `foreign_delay` is the queue that the last drain left.
    Competing { foreign_delay: f64, is_confirmed: bool },
}

/// The pings that a drain in progress has yet to send.
#[derive(Debug, Clone, Copy)]
struct PendingPings {
    count: u32,
    next_at: Instant,
    interval: Duration,
    started_at: Instant,
}

/// What the link was sending when a drain started, and the queueing delay then.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Load {
    pub rate: f64,
    pub delay: f64,
    pub round: f64,
}

#[derive(Debug, Default)]
pub(super) struct Drain {
    load: Load,
    /// The rate of a bottleneck that is shared with other traffic, once this link has had enough of it to tell.
    capacity: Option<f64>,
    state: State,
    next_period_at: Instant,
    pending_pings: Option<PendingPings>,
    /// The one-way delay at the end of the previous drain, in microseconds.
    previous_one_way: i64,
    /// Until then, a lasting queue is taken for the same competitor without a drain.
    suspect_until: Instant,
    /// When the newest probe that met the target was sent, and the link's rate then.
    last_on_target: (Instant, f64),
}

impl Drain {
    pub fn is_competing(&self) -> bool {
        matches!(self.state, State::Competing { .. })
    }

    /// Returns the length of the other traffic's queue, if this link is competing with it.
    pub fn get_foreign_delay(&self) -> Option<f64> {
        if let State::Competing { foreign_delay, .. } = self.state { Some(foreign_delay) } else { None }
    }

    pub fn capacity(&self) -> f64 {
        self.capacity.unwrap_or(f64::MAX)
    }

    /// A drain takes this link's bytes out of the path, so the fall of the RTT is its share of all bytes in flight.
    fn measure_capacity(&mut self, remaining_delay: f64) {
        let Load { rate, delay, round } = self.load;
        let share = ((delay - remaining_delay) / (round + delay)).min(1.0);
        // A loss that shortens the other traffic's window during the drain makes the share look larger.
        let floor = self.capacity.map_or(0.0, |capacity| CAPACITY_DECAY * capacity);
        self.capacity = (share > MIN_MEASURABLE_SHARE).then(|| floor.max(rate / share));
    }

    /// Returns when the next ping is due, if bulk cells must wait for a drain.
    pub fn get_ping_time(&self) -> Option<Instant> {
        self.pending_pings.map(|pings| pings.next_at)
    }

    pub fn is_period_over(&self, now: Instant) -> bool {
        now >= self.next_period_at
    }

    /// Starts a drain of `length`, if this period has one.
    pub fn start_period(&mut self, now: Instant, length: f64, load: Load) {
        self.next_period_at = Instant::from_micros((now.as_micros() + 1).next_multiple_of(PERIOD_MICROS));
        // A competing link's drain takes longer than the full queue, so it is less frequent.
        let is_confirmed = matches!(self.state, State::Competing { is_confirmed: true, .. }) && self.capacity.is_some();
        let period = if is_confirmed { 3 * PERIOD_MICROS } else { PERIOD_MICROS };
        let start = Instant::from_micros(now.as_micros() / period * period);
        // A drain that decides whether to compete must leave no doubt.
        let length = match self.state {
            State::Congested { .. } => 2.5 * length,
            State::Competing { is_confirmed: false, .. } => 1.25 * length,
            _ => length,
        };
        let length = Duration::from_secs_f64(length.min(MAX_DRAIN_TIME));
        // A link that had nothing to send while the others paused would measure their new queue.
        if now < start + length {
            self.load = load;
            let count = PINGS_PER_DRAIN.max((length.as_secs_f64() / load.round.max(MIN_EXTRA_PING_INTERVAL)) as u32);
            let interval = length / count;
            self.pending_pings = Some(PendingPings { count, next_at: now + interval, interval, started_at: now });
        }
    }

    /// Returns whether this ping ends a drain.
    pub fn record_ping(&mut self, now: Instant) -> bool {
        let Some(pings) = self.pending_pings.as_mut().filter(|pings| now >= pings.next_at) else { return false };
        (pings.count, pings.next_at) = (pings.count - 1, pings.next_at + pings.interval);
        self.pending_pings.take_if(|pings| pings.count == 0).is_some()
    }

    /// `has_queue` says whether the probe's `delay` is more than noise.
    pub fn record_sample(&mut self, probe: &Probe, delay: f64, has_queue: bool, setpoint: Setpoint) {
        let Setpoint { round, target, .. } = setpoint;
        if delay <= target || !self.is_competing() {
            self.last_on_target = (probe.sent_at, probe.rate);
        }
        match &mut self.state {
            State::Competing { foreign_delay, .. } => {
                // The other traffic has grown since the last drain, and the link would starve until the next.
                let (since, previous_rate) = self.last_on_target;
                let has_backed_off = (probe.sent_at - since).as_secs_f64() > MAX_BACKOFF_ROUNDS * round
                    && probe.rate < 0.5 * previous_rate;
                if has_backed_off {
                    *foreign_delay = foreign_delay.max(delay / 2.0);
                }
            }
            _ if !has_queue => {
                self.state = State::Clear;
                if let Some(pings) = self.pending_pings.as_mut().filter(|pings| probe.sent_at > pings.started_at) {
                    pings.count = pings.count.min(PINGS_PER_DRAIN);
                }
            }
            State::Clear => self.state = State::Congested { since: probe.sent_at, peak_delay: delay },
            State::Congested { since, peak_delay } => {
                *peak_delay = peak_delay.max(delay);
                // A drop in capacity leaves a queue too, but that one is gone after its own delay.
                let min_duration = 2.0 * *peak_delay + round + MIN_CONGESTION_TIME;
                let is_foreign = probe.ends_drain || probe.sent_at < self.suspect_until;
                if is_foreign && (probe.sent_at - *since).as_secs_f64() > min_duration {
                    self.capacity = None;
                    self.state = State::Competing { foreign_delay: delay, is_confirmed: false };
                }
            }
        }
    }

    /// Judges the last ping of a drain, which was `excess` above the base delay. Returns whether the path has changed.
    pub fn record_result(&mut self, now: Instant, one_way: i64, excess: f64, threshold: f64) -> bool {
        let change = one_way.abs_diff(std::mem::replace(&mut self.previous_one_way, one_way)) as f64 * 1e-6;
        let State::Competing { foreign_delay, is_confirmed } = self.state else { return false };
        self.measure_capacity(excess.max(0.0));
        // Far below the base, the base itself included part of the other traffic's queue.
        let is_queue_gone = excess.abs() < threshold || change < MAX_PATH_VARIATION;
        if is_queue_gone && !is_confirmed {
            self.state = State::Clear;
            return excess >= threshold;
        }
        if !is_queue_gone {
            self.suspect_until = now + COMPETITOR_MEMORY;
        }
        // A loss shortens the other traffic's queue only for a while, so it takes two drains to stop competing.
        let foreign_delay = excess.max(0.7 * foreign_delay);
        self.state = State::Competing { foreign_delay, is_confirmed: !is_queue_gone };
        false
    }

    /// Forgets the other traffic, when this link's transfers have ended.
    pub fn stop_competing(&mut self) {
        self.state = State::Clear;
    }
}
