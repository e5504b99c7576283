//! Paces a link's bulk cells so that the queue in the modem or router stays short.
//!
//! Each burst of bulk cells is followed by a ping on the interactive connection. Its one-way delay is the delay that a
//! keystroke would have seen, free of TCP's own retransmissions and send buffer on the bulk connection. The controller
//! holds that delay at a target:
//!
//! - The delay of a ping behind a burst also bounds the bottleneck's capacity from below, so the rate can double each
//!   round trip and still stop short of the capacity, with no overshoot.
//! - Above the target, the rate falls to the measured delivery rate, and pacing drains the excess.
//! - If the queue persists although this link has backed off, other traffic owns it. The controller then leaves the
//!   rate to the kernel's TCP, and tries again at the start of each period.
//!
//! `journal/congestion-control.md` has the measurements behind the constants. Times are in seconds and rates in bytes
//! per second.

use std::{collections::VecDeque, time::Duration};

use crate::{Instant, TokenBucket, wire::CELL_SIZE};

const CELL: f64 = CELL_SIZE as f64;
const MIN_BURST: f64 = 2.0 * CELL;
const MAX_BURST: f64 = 256.0 * CELL;
const MIN_RATE: f64 = 4.0 * CELL;
const INITIAL_CELLS_PER_ROUND: f64 = 24.0;
const MIN_ROUND: f64 = 0.004;
const MIN_TARGET: f64 = 0.002;
/// Each link may add this much to the queue. A slower link thereby has a higher target, and shares converge.
const QUEUED_BYTES_PER_LINK: f64 = 1.5 * CELL;
/// At the start of each period, all links drain the queue at once, so that each can see the path's base delay.
const PERIOD_MICROS: u64 = 8_000_000;
const BASE_DELAY_WINDOW: Duration = Duration::from_secs(60);
const MAX_PROBE_COUNT: usize = 64;

#[derive(Debug, Clone, Copy)]
struct Probe {
    sent_at: Instant,
    sent_bytes: u64,
    burst_bytes: u64,
    /// Since the previous probe, cells waited for the pacer.
    was_paced: bool,
    /// Since the previous probe, the pacer allowed more than was sent.
    was_idle: bool,
}

#[derive(Debug, Clone, Copy)]
struct Sample {
    probe: Probe,
    /// On the peer's clock.
    received_at: u64,
    queue_delay: f64,
}

/// Separates the queueing delay in the sending direction from the path's delay and the offset between the clocks.
#[derive(Debug, Default)]
struct BaseDelay {
    /// The minimum RTT of the previous and the current window.
    min_rtts: Option<[Duration; 2]>,
    window_started_at: Instant,
    one_way_micros: Option<i64>,
}

impl BaseDelay {
    fn min_rtt(&self) -> Option<Duration> {
        self.min_rtts.map(|[previous, current]| previous.min(current))
    }

    fn measure_queue_delay(&mut self, now: Instant, sent_at: Instant, received_at: u64) -> f64 {
        let rtt = now - sent_at;
        let [previous, current] = self.min_rtts.unwrap_or([rtt; 2]);
        let is_new_window = now - self.window_started_at > BASE_DELAY_WINDOW;
        if is_new_window {
            self.window_started_at = now;
        }
        let min_rtts = if is_new_window { [current, rtt] } else { [previous, current.min(rtt)] };
        self.min_rtts = Some(min_rtts);
        // One direction's queue cannot exceed the round trip's, which corrects for clock drift.
        let round_trip_queue = (rtt - min_rtts[0].min(min_rtts[1])).as_micros() as i64;
        let one_way = received_at.wrapping_sub(sent_at.as_micros()) as i64;
        let base = self.one_way_micros.unwrap_or(one_way).clamp(one_way.saturating_sub(round_trip_queue), one_way);
        self.one_way_micros = Some(base);
        (one_way - base) as f64 * 1e-6
    }
}

#[derive(Debug)]
pub(super) struct CongestionController {
    base_delay: BaseDelay,
    /// The estimate of this link's share of the bottleneck.
    rate: f64,
    pacer: TokenBucket,
    in_flight_limit: u64,
    sent_bytes: u64,
    acknowledged_bytes: u64,
    probes: VecDeque<Probe>,
    samples: VecDeque<Sample>,
    /// The fields of the next probe, as they accumulate.
    next_probe: Probe,
    last_probe: Probe,
    last_burst_at: Instant,
    /// Rounds of growth since the delay was last above the target.
    uncongested_rounds: f64,
    /// Rounds of growth that the capacity bound did not account for.
    blind_rounds: f64,
    /// Since when the delay has been above the target, and its peak.
    congested_since: Option<(Instant, f64)>,
    competing_until: Instant,
}

impl CongestionController {
    pub fn new() -> Self {
        let probe = Probe { sent_at: Instant::ZERO, sent_bytes: 0, burst_bytes: 0, was_paced: false, was_idle: false };
        let rate = INITIAL_CELLS_PER_ROUND * CELL / 0.2;
        Self {
            base_delay: BaseDelay::default(),
            rate,
            pacer: TokenBucket::new(rate, 2.0 * MIN_BURST),
            in_flight_limit: (INITIAL_CELLS_PER_ROUND * CELL) as u64,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            probes: VecDeque::new(),
            samples: VecDeque::new(),
            next_probe: probe,
            last_probe: probe,
            last_burst_at: Instant::ZERO,
            uncongested_rounds: 8.0,
            blind_rounds: 0.0,
            congested_since: None,
            competing_until: Instant::ZERO,
        }
    }

    pub fn min_rtt(&self) -> Option<Duration> {
        self.base_delay.min_rtt()
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn is_competing(&self, now: Instant) -> bool {
        now < self.competing_until
    }

    fn get_round(&self) -> f64 {
        self.min_rtt().map_or(0.2, |rtt| rtt.as_secs_f64().max(MIN_ROUND))
    }

    /// One millisecond of data, which is the resolution of the timers.
    pub fn get_burst_size(&self) -> usize {
        (self.rate * 0.001).clamp(MIN_BURST, MAX_BURST) as usize
    }

    fn get_probe_interval(&self) -> f64 {
        let round = self.get_round();
        (round / 8.0).clamp(0.001, 0.06).max((MIN_BURST / self.rate).min(round / 2.0))
    }

    fn get_base_target(&self) -> f64 {
        MIN_TARGET.max(0.02 * self.get_round())
    }

    fn get_target(&self) -> f64 {
        let base_target = self.get_base_target();
        base_target + (QUEUED_BYTES_PER_LINK / self.rate).min(0.01 + 2.0 * base_target)
    }

    /// Returns how many bytes of bulk cells may be sent now.
    pub fn get_allowance(&mut self, now: Instant) -> usize {
        if self.is_competing(now) {
            return usize::MAX;
        }
        let window = (self.acknowledged_bytes + self.in_flight_limit).saturating_sub(self.sent_bytes);
        let tokens = self.pacer.refill(now);
        // Waiting for a whole burst fills packets. A burst that has started is finished.
        if tokens < self.get_burst_size() && now != self.last_burst_at { 0 } else { tokens.min(window as usize) }
    }

    pub fn record_sent(&mut self, now: Instant, byte_count: usize) {
        if now != self.last_burst_at {
            self.next_probe.burst_bytes = 0;
        }
        self.last_burst_at = now;
        self.sent_bytes += byte_count as u64;
        self.next_probe.burst_bytes += byte_count as u64;
        if !self.is_competing(now) {
            self.pacer.spend(byte_count);
        }
    }

    /// Records why sending stopped: cells are waiting for the pacer, or there are none.
    pub fn record_limit(&mut self, is_paced: bool) {
        self.next_probe.was_paced |= is_paced;
        self.next_probe.was_idle |= !is_paced;
    }

    /// Returns when cells that wait for the pacer should be tried again.
    pub fn get_retry_time(&self) -> Instant {
        let has_window = self.acknowledged_bytes + self.in_flight_limit >= self.sent_bytes + CELL_SIZE as u64;
        let send_time = if has_window { self.pacer.get_ready_time(self.get_burst_size()) } else { Instant::NEVER };
        let probe_time = if self.probes.len() < MAX_PROBE_COUNT { self.get_idle_probe_time() } else { Instant::NEVER };
        send_time.min(probe_time)
    }

    /// Probing goes on while sending is held back, or nothing would show that the queue has drained.
    fn get_idle_probe_time(&self) -> Instant {
        self.last_probe.sent_at + Duration::from_secs_f64(3.0 * self.get_probe_interval())
    }

    pub fn is_probe_due(&self, now: Instant, is_paced: bool) -> bool {
        let unprobed_bytes = self.sent_bytes - self.last_probe.sent_bytes;
        let follows_burst = now == self.last_burst_at
            && unprobed_bytes as f64 >= if is_paced { CELL } else { 2.0 * MIN_BURST }
            && (now - self.last_probe.sent_at).as_secs_f64() >= self.get_probe_interval();
        self.probes.len() < MAX_PROBE_COUNT && (follows_burst || (is_paced && now >= self.get_idle_probe_time()))
    }

    /// Every ping is a probe.
    pub fn record_probe(&mut self, now: Instant) {
        let burst_bytes = if now == self.last_burst_at { self.next_probe.burst_bytes } else { 0 };
        self.last_probe = Probe { sent_at: now, sent_bytes: self.sent_bytes, burst_bytes, ..self.next_probe };
        (self.next_probe.was_paced, self.next_probe.was_idle) = (false, false);
        if self.probes.len() > MAX_PROBE_COUNT {
            self.probes.pop_back();
        }
        self.probes.push_back(self.last_probe);
    }

    /// Returns the RTT, unless the pong answers no probe. A pong also acknowledges all earlier probes.
    pub fn handle_pong(&mut self, now: Instant, sent_at: Instant, received_at: u64) -> Option<Duration> {
        let index = self.probes.iter().rposition(|probe| probe.sent_at == sent_at)?;
        let merge_flags = |earlier: Probe, later: Probe| Probe {
            was_paced: earlier.was_paced | later.was_paced,
            was_idle: earlier.was_idle | later.was_idle,
            ..later
        };
        let probe = self.probes.drain(..=index).reduce(merge_flags)?;
        let previous_round = self.get_round();
        let queue_delay = self.base_delay.measure_queue_delay(now, sent_at, received_at);
        if self.sent_bytes == 0 {
            self.rate *= previous_round / self.get_round();
        }
        self.acknowledged_bytes = probe.sent_bytes;
        self.record_sample(Sample { probe, received_at, queue_delay });
        self.update_rate(now);
        Some(now - sent_at)
    }

    fn record_sample(&mut self, sample: Sample) {
        let horizon = sample.probe.sent_at - Duration::from_secs_f64(self.get_round() / 2.0);
        while self.samples.len() > 4 && self.samples[1].probe.sent_at < horizon || self.samples.len() >= 16 {
            self.samples.pop_front();
        }
        // An idle link holds no history.
        if self.samples.back().is_some_and(|last| !sample.probe.was_paced && last.probe.sent_bytes == self.sent_bytes) {
            self.samples.clear();
        }
        self.samples.push_back(sample);
    }

    /// The rate at which the bottleneck passed this link's bytes, if the link had bytes to send throughout.
    fn measure_delivery_rate(&self) -> Option<f64> {
        let (first, last) = (self.samples.front()?, self.samples.back()?);
        let seconds = last.received_at.checked_sub(first.received_at).filter(|&micros| micros > 0)? as f64 * 1e-6;
        Some((last.probe.sent_bytes - first.probe.sent_bytes) as f64 / seconds)
    }

    fn update_rate(&mut self, now: Instant) {
        let (round, target) = (self.get_round(), self.get_target());
        let mut recent = self.samples.iter().rev();
        let Some(&latest) = recent.next() else { return };
        let previous = recent.next().copied().unwrap_or(latest);
        let round_fraction = ((latest.probe.sent_at - previous.probe.sent_at).as_secs_f64() / round).min(1.0);
        // One late ping is jitter. A queue delays them all.
        let delay = self.samples.iter().rev().take(3).map(|sample| sample.queue_delay).fold(f64::MAX, f64::min);

        if delay > target {
            (self.uncongested_rounds, self.blind_rounds) = (0.0, 0.0);
            self.reduce_rate(round_fraction, delay - target);
        } else if self.is_competing(now) {
            self.rate = self.measure_delivery_rate().map_or(self.rate, |measured| measured.max(MIN_RATE));
        } else if latest.probe.was_paced {
            self.increase_rate(round_fraction, (target - delay) / round);
        }
        self.detect_competition(now, &latest, delay, target);

        let is_draining = (now.as_micros() % PERIOD_MICROS) as f64 * 1e-6 < round + 0.05;
        let target = if is_draining { -self.get_base_target() / 2.0 } else { target };
        let rtt = (now - latest.probe.sent_at).as_secs_f64();
        // What was sent since the probe is already in the queue or on its way there.
        let predicted_delay = (delay + (self.sent_bytes - self.acknowledged_bytes) as f64 / self.rate - rtt).max(0.0);
        let correction = (1.0 + (target - predicted_delay) / (round / 2.0).max(MIN_ROUND)).clamp(0.0, 1.25);
        let capacity = (self.rate * 0.003).max(self.get_burst_size() as f64 + CELL);
        self.pacer.set_rate(now, (self.rate * correction).max(MIN_RATE / 2.0), capacity);
        // The window only guards against a sudden stall. The return path's queue must not count against it.
        let feedback_delay = (rtt - latest.queue_delay).max(round) + 2.0 * self.get_probe_interval();
        self.in_flight_limit = (self.rate * (1.25 * feedback_delay + target.max(0.0) + 0.004) + 4.0 * CELL) as u64;
    }

    fn reduce_rate(&mut self, round_fraction: f64, excess_delay: f64) {
        let Some(delivery_rate) = self.measure_delivery_rate() else { return };
        let was_idle = self.samples.iter().skip(1).any(|sample| sample.probe.was_idle);
        // A low delivery rate proves little if the link was idle, or held back to drain the queue.
        let is_queue_growing = self
            .samples
            .front()
            .zip(self.samples.back())
            .is_some_and(|(first, last)| last.queue_delay > first.queue_delay);
        let gentle_rate = self.rate * (1.0 - round_fraction * (excess_delay / self.get_round()).min(0.25));
        let lowest_rate = if is_queue_growing && !was_idle { MIN_RATE } else { gentle_rate.max(MIN_RATE) };
        self.rate = delivery_rate.clamp(lowest_rate, self.rate.max(lowest_rate));
    }

    /// `slack` is the unused part of the target, as a fraction of the round.
    fn increase_rate(&mut self, round_fraction: f64, slack: f64) {
        let capacity_bound = self
            .samples
            .iter()
            .map(|sample| sample.probe.burst_bytes as f64 / sample.queue_delay.max(50e-6))
            .fold(0.0, f64::max);
        self.uncongested_rounds = (self.uncongested_rounds + round_fraction).min(8.0);
        // A token-bucket shaper passes a burst at line rate, so growth soon after congestion is cautious regardless.
        let max_gain = (0.02 * self.uncongested_rounds.exp2()).min(1.5);
        let grow_rate = |gain: f64| self.rate * (1.0 + gain).powf(round_fraction);
        let measured_rate = grow_rate(max_gain).min(0.9 * capacity_bound);
        let blind_rate = grow_rate((0.5 * slack * self.blind_rounds.exp2()).min(max_gain));
        self.blind_rounds =
            if measured_rate > blind_rate { 0.0 } else { (self.blind_rounds + round_fraction).min(8.0) };
        self.rate = measured_rate.max(blind_rate).min(1e11);
    }

    fn detect_competition(&mut self, now: Instant, latest: &Sample, delay: f64, target: f64) {
        let is_sending = self.samples.iter().any(|sample| sample.probe.was_paced);
        if delay <= 1.5 * target || !is_sending || self.is_competing(now) {
            self.congested_since = None;
            return;
        }
        let (since, peak_delay) = self.congested_since.get_or_insert((now, delay));
        *peak_delay = peak_delay.max(delay);
        // A queue of this link's own making would have drained by now.
        let (elapsed, peak_delay) = ((latest.probe.sent_at - *since).as_secs_f64(), *peak_delay);
        if elapsed > peak_delay + 2.0 * self.get_round() + 0.2 {
            self.competing_until = Instant::from_micros(now.as_micros().next_multiple_of(PERIOD_MICROS));
        }
    }
}
