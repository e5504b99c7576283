//! Paces a link's bulk cells so that the queue in the modem or router stays short.
//!
//! Each burst of bulk cells is followed by a ping on the interactive connection. Its one-way delay is the delay that a
//! keystroke would have seen, free of TCP's retransmissions on the bulk connection. The controller holds that delay at
//! a target:
//!
//! - The delay of a ping behind a burst also bounds the bottleneck's capacity from below, so the rate can double each
//!   round trip and still stop short of the capacity, with no overshoot.
//! - While the bottleneck is busy, the rate follows the measured delivery rate, and pacing corrects the queue.
//! - If the queue persists although this link has backed off, other traffic owns it. The controller then leaves the
//!   rate to the kernel's TCP, and tries again at the start of a later period.
//!
//! `journal/congestion-control.md` has the measurements behind the constants. Times are in seconds and rates in bytes
//! per second.

mod delay;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, time::Duration};

use self::delay::{DelayHistory, Probe};
use crate::{Instant, TokenBucket, wire::CELL_SIZE};

const CELL: f64 = CELL_SIZE as f64;
const MIN_BURST: f64 = 2.0 * CELL;
const MAX_BURST: f64 = 256.0 * CELL;
const MIN_RATE: f64 = 4.0 * CELL;
const MAX_RATE: f64 = 1e11;
/// About TCP's initial window.
const INITIAL_CELLS_PER_ROUND: f64 = 14.0;
const MIN_ROUND: f64 = 0.004;
const MAX_SLOW_ROUND: f64 = 0.15;
/// A ping takes about 100 bytes of the link, so this keeps their share below 2%.
const BYTES_PER_PROBE: f64 = 6.0 * CELL;
const UNKNOWN_ROUND: f64 = 0.2;
const MIN_TARGET: f64 = 0.0015;
/// Each link may add this much to the queue. A slower link thereby has a higher target, and shares converge.
const QUEUED_BYTES_PER_LINK: f64 = 1.6 * CELL;
const CAPACITY_HALF_LIFE: f64 = 16.0;
const MAX_JITTER: f64 = 0.01;
/// At the start of each period, all links drain the queue at once, so that each can see the path's base delay.
const PERIOD_MICROS: u64 = 8_000_000;
const MAX_COMPETITION_PERIODS: u64 = 4;
const IDLE_THRESHOLD: f64 = 1.0;
/// After this many rounds without congestion, growth is as fast as at the start.
const MAX_GROWTH_ROUNDS: f64 = 8.0;
const LOSS_MEMORY: Duration = Duration::from_secs(10);
const MAX_PROBE_COUNT: usize = 64;

#[derive(Debug)]
pub(super) struct CongestionController {
    history: DelayHistory,
    /// The estimate of this link's share of the bottleneck.
    rate: f64,
    /// The highest recent capacity bound. A standing queue hides the bound until the next period.
    capacity: f64,
    pacer: TokenBucket,
    in_flight_limit: u64,
    sent_bytes: u64,
    acknowledged_bytes: u64,
    /// Bytes that the kernel has taken and not sent, because its own congestion window is the limit.
    socket_backlog: u64,
    backlog_measured_at: Instant,

    probes: VecDeque<Probe>,
    /// The fields of the next probe, as they accumulate.
    next_probe: Probe,
    last_probe: Probe,
    last_base_probe_at: Instant,
    last_burst_at: Instant,
    last_active_at: Instant,
    last_pong_at: Instant,
    /// Until then, a gap in the pongs is more likely a retransmission than a drop in capacity.
    lossy_until: Instant,

    /// The mean change in delay between pings that this link's own traffic cannot have caused.
    jitter: f64,
    /// Rounds of growth since the delay was last above the target.
    uncongested_rounds: f64,
    /// Rounds in which the queue stayed short although the capacity bound showed no room.
    blind_rounds: f64,
    /// Since when the delay has been above the target, and its peak.
    congested_since: Option<(Instant, f64)>,
    competition: Competition,
}

#[derive(Debug, Default)]
struct Competition {
    ends_at: Instant,
    /// Doubles each time the other traffic is still there after a pause.
    period_count: u64,
}

impl CongestionController {
    pub fn new() -> Self {
        let rate = INITIAL_CELLS_PER_ROUND * CELL / UNKNOWN_ROUND;
        Self {
            history: DelayHistory::default(),
            rate,
            capacity: 0.0,
            pacer: TokenBucket::new(rate, 2.0 * MIN_BURST),
            in_flight_limit: (INITIAL_CELLS_PER_ROUND * CELL) as u64,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            socket_backlog: 0,
            backlog_measured_at: Instant::ZERO,
            probes: VecDeque::new(),
            next_probe: Probe::default(),
            last_probe: Probe::default(),
            last_base_probe_at: Instant::ZERO,
            last_burst_at: Instant::ZERO,
            last_active_at: Instant::ZERO,
            last_pong_at: Instant::ZERO,
            lossy_until: Instant::ZERO,
            jitter: 0.0,
            uncongested_rounds: MAX_GROWTH_ROUNDS,
            blind_rounds: 0.0,
            congested_since: None,
            competition: Competition::default(),
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn is_competing(&self, now: Instant) -> bool {
        now < self.competition.ends_at
    }

    fn is_idle(&self, now: Instant) -> bool {
        (now - self.last_active_at).as_secs_f64() > IDLE_THRESHOLD + 2.0 * self.get_round()
    }

    /// The time that one step of control takes: a round trip, or two probes if a slow link takes longer for them.
    fn get_round(&self) -> f64 {
        self.get_path_rtt().max((2.0 * BYTES_PER_PROBE / self.capacity.max(self.rate)).min(MAX_SLOW_ROUND))
    }

    fn get_path_rtt(&self) -> f64 {
        self.history.min_rtt().map_or(UNKNOWN_ROUND, |rtt| rtt.as_secs_f64().max(MIN_ROUND))
    }

    /// One millisecond of data, which is the resolution of the timers.
    pub fn get_burst_size(&self) -> usize {
        (self.rate * 0.001).clamp(MIN_BURST, MAX_BURST) as usize
    }

    fn get_probe_interval(&self) -> f64 {
        let round = self.get_round();
        (round / 8.0).clamp(0.001, 0.06).max((BYTES_PER_PROBE / self.rate).min(round / 2.0))
    }

    fn get_base_target(&self) -> f64 {
        MIN_TARGET.max(0.012 * self.get_round()) + 3.0 * self.jitter
    }

    fn get_target(&self) -> f64 {
        let base_target = self.get_base_target();
        let share_target = (QUEUED_BYTES_PER_LINK / self.rate)
            .min((32.0 * QUEUED_BYTES_PER_LINK / self.capacity.max(self.rate)).min(0.02) + 2.0 * base_target);
        // Below the time of one burst, the bottleneck would be idle between bursts.
        base_target + share_target.max(1.2 * MIN_BURST / self.capacity.max(self.rate).max(12.0 * CELL))
    }

    /// A ping overtakes whatever the kernel still holds, so those bytes must be few and must not count as sent.
    pub fn record_socket_backlog(&mut self, now: Instant, byte_count: usize) {
        (self.socket_backlog, self.backlog_measured_at) = (byte_count as u64, now);
    }

    pub fn is_socket_full(&self) -> bool {
        self.socket_backlog as f64 > (self.rate * 0.003).max(MIN_BURST)
    }

    /// The bytes that have left this machine.
    fn get_wire_bytes(&self) -> u64 {
        self.sent_bytes.saturating_sub(self.socket_backlog).max(self.last_probe.wire_bytes)
    }

    /// Returns how many bytes of bulk cells may be sent now.
    pub fn get_allowance(&mut self, now: Instant) -> usize {
        if self.is_competing(now) {
            return usize::MAX;
        }
        if self.get_base_probe_time(now).is_some() {
            return 0;
        }
        let window = (self.acknowledged_bytes + self.in_flight_limit).saturating_sub(self.sent_bytes);
        let tokens = self.pacer.refill(now);
        // Waiting for a whole burst fills packets. A burst that has started is finished.
        let must_wait = now != self.last_burst_at && (tokens < self.get_burst_size() || self.is_socket_full());
        if must_wait { 0 } else { tokens.min(window as usize) }
    }

    /// At the start of a period a busy link pauses until the queue has drained, and then pings with no burst ahead.
    /// Returns when that ping is due, until it has been sent.
    fn get_base_probe_time(&self, now: Instant) -> Option<Instant> {
        let period_start = Instant::from_micros(now.as_micros() / PERIOD_MICROS * PERIOD_MICROS);
        let is_due =
            self.last_base_probe_at < period_start && period_start - self.last_burst_at < Duration::from_millis(100);
        let pause = || {
            self.history
                .iter()
                .map(|sample| sample.queue_delay)
                .fold(self.get_target(), f64::max)
                .min(3.0 * self.get_target())
        };
        (is_due && self.probes.len() < MAX_PROBE_COUNT).then(|| period_start + Duration::from_secs_f64(2.0 * pause()))
    }

    pub fn record_bulk(&mut self, now: Instant, byte_count: usize) {
        if now != self.last_burst_at {
            self.next_probe.burst_bytes = 0;
        }
        self.next_probe.was_idle |= self.is_idle(now);
        self.next_probe.burst_bytes += byte_count as u64;
        (self.last_burst_at, self.last_active_at) = (now, now);
        self.sent_bytes += byte_count as u64;
        if !self.is_competing(now) {
            self.pacer.spend(byte_count);
        }
    }

    /// Interactive cells never wait for the pacer, but bulk cells make room for them.
    pub fn record_interactive(&mut self, now: Instant, byte_count: usize) {
        if self.next_probe.was_paced
            || self.last_probe.was_paced && now - self.last_burst_at < Duration::from_millis(50)
        {
            // The bound keeps a flood of interactive cells from stopping bulk ones altogether.
            let charged = byte_count.min(self.pacer.refill(now) + CELL_SIZE);
            if self.pacer.get_ready_time(0) <= now + Duration::from_millis(1) {
                self.sent_bytes += charged as u64;
                self.pacer.spend(charged);
            }
        }
    }

    /// Records why sending stopped: cells are waiting for the pacer, or there are none.
    pub fn record_limit(&mut self, now: Instant, has_cells: bool) {
        if has_cells {
            self.next_probe.was_idle |= self.is_idle(now);
            self.last_active_at = now;
        }
        // A kernel that paces by itself often holds a burst. It is the limit only once tokens go unspent.
        let is_paced = has_cells && (!self.is_socket_full() || self.pacer.refill(now) <= self.get_burst_size());
        self.next_probe.was_paced |= is_paced;
        self.next_probe.was_underused |= !is_paced;
    }

    /// Returns when cells that wait for the pacer should be tried again.
    pub fn get_retry_time(&self) -> Instant {
        if let Some(probe_time) = self.get_base_probe_time(self.last_active_at) {
            return probe_time;
        }
        let has_window = self.acknowledged_bytes + self.in_flight_limit >= self.sent_bytes + CELL_SIZE as u64;
        let mut send_time = if has_window { self.pacer.get_ready_time(self.get_burst_size()) } else { Instant::NEVER };
        if self.is_socket_full() {
            // The kernel wakes a writer only by whole segments of up to 64 KiB, which is too coarse here.
            let poll_interval = Duration::from_secs_f64((CELL / self.rate).clamp(0.0005, 0.02));
            send_time = send_time.max(self.backlog_measured_at + poll_interval);
        }
        let probe_time = if self.probes.len() < MAX_PROBE_COUNT { self.get_held_probe_time() } else { Instant::NEVER };
        send_time.min(probe_time)
    }

    /// Probing goes on while sending is held back, or nothing would show that the queue has drained.
    fn get_held_probe_time(&self) -> Instant {
        self.last_probe.sent_at + Duration::from_secs_f64(3.0 * self.get_probe_interval())
    }

    pub fn is_probe_due(&self, now: Instant, is_paced: bool) -> bool {
        if let Some(probe_time) = self.get_base_probe_time(now).filter(|_| is_paced) {
            return now >= probe_time;
        }
        let unprobed_bytes = (self.get_wire_bytes() - self.last_probe.wire_bytes) as f64;
        let is_worthwhile = unprobed_bytes >= if is_paced { CELL } else { 2.0 * MIN_BURST }
            && (now - self.last_probe.sent_at).as_secs_f64() >= self.get_probe_interval();
        let follows_burst = now == self.last_burst_at && (is_worthwhile || self.next_probe.was_idle);
        self.probes.len() < MAX_PROBE_COUNT && (follows_burst || (is_paced && now >= self.get_held_probe_time()))
    }

    /// Every ping is a probe.
    pub fn record_probe(&mut self, now: Instant) {
        let base_probe_time = self.get_base_probe_time(now);
        if base_probe_time.is_none_or(|probe_time| now >= probe_time) {
            self.last_base_probe_at = now;
            self.next_probe.follows_drain = base_probe_time.is_some();
            self.next_probe.was_underused |= base_probe_time.is_some();
        }
        let Probe { burst_bytes, was_idle, .. } = self.next_probe;
        self.last_probe = Probe {
            sent_at: now,
            wire_bytes: self.get_wire_bytes(),
            rate: self.rate,
            burst_bytes: if now == self.last_burst_at { burst_bytes.saturating_sub(self.socket_backlog) } else { 0 },
            was_idle: was_idle || self.is_idle(now),
            ..std::mem::take(&mut self.next_probe)
        };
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
            was_underused: earlier.was_underused | later.was_underused,
            ..later
        };
        let probe = self.probes.drain(..=index).reduce(merge_flags)?;
        let (previous_round, previous_sent_at) =
            (self.get_round(), self.history.iter().next().map(|it| it.probe.sent_at));
        let previous_rtt = self.get_path_rtt();
        // A small rise is more likely another link's queue than a new path.
        let has_path_changed = (now - sent_at).as_secs_f64() > 1.5 * previous_rtt + 0.02;
        if probe.was_idle && has_path_changed {
            self.history = DelayHistory::default();
        }
        let delay_change = self.history.record(now, probe, received_at, Duration::from_secs_f64(previous_round));
        let path_rtt = self.get_path_rtt();
        if self.sent_bytes == 0 || path_rtt > 2.0 * previous_rtt + 0.01 {
            (self.rate, self.uncongested_rounds) = (INITIAL_CELLS_PER_ROUND * CELL / path_rtt, MAX_GROWTH_ROUNDS);
        }
        let round = self.get_round();
        self.acknowledged_bytes = probe.wire_bytes;
        let pong_gap = (now - std::mem::replace(&mut self.last_pong_at, now)).as_secs_f64();
        let is_queue_short =
            self.history.iter().take(2).all(|sample| sample.queue_delay < 2.0 * self.get_target() + 0.25 * round);
        if probe.was_paced && !probe.was_idle && is_queue_short && pong_gap > round + self.get_probe_interval() {
            self.lossy_until = now + LOSS_MEMORY;
        }
        let capacity = self.history.measure_capacity_bound();
        self.capacity = capacity.max(self.capacity * (-pong_gap / CAPACITY_HALF_LIFE).exp2());
        self.update_jitter(&probe, delay_change, capacity);
        let round_fraction =
            previous_sent_at.map_or(0.0, |previous| ((sent_at - previous).as_secs_f64() / round).min(1.0));
        self.update_rate(now, &probe, round_fraction);
        self.detect_competition(now, sent_at);
        self.update_pacer(now, &probe);
        Some(now - sent_at)
    }

    /// While this link is idle, another link's queue looks like jitter too. The ping after each drain corrects that.
    fn update_jitter(&mut self, probe: &Probe, delay_change: Option<f64>, capacity: f64) {
        let (observed, weight) = match delay_change {
            _ if probe.follows_drain => (self.history.iter().next().map_or(0.0, |sample| sample.queue_delay), 0.4),
            Some(change) if probe.was_idle && probe.burst_bytes == 0 => (change, 0.25),
            Some(change) if capacity > 8.0 * self.rate => (change - 2.0 * MIN_BURST / capacity, 0.25),
            _ => return,
        };
        // A single stall or retransmission is not jitter.
        self.jitter += (observed.clamp(0.0, (3.0 * self.jitter + 0.002).min(MAX_JITTER)) - self.jitter) * weight;
    }

    fn update_rate(&mut self, now: Instant, probe: &Probe, round_fraction: f64) {
        let (delay, target) = (self.history.get_queue_delay(), self.get_target());
        let Some(delivery_rate) = self.history.measure_delivery_rate(usize::MAX) else { return };
        let was_underused = self.history.iter().any(|sample| sample.probe.was_underused);
        let follow =
            |rate: f64, measured: f64, speed: f64| rate + (measured - rate) * (speed * round_fraction).min(1.0);
        if self.is_competing(now) {
            self.rate = follow(self.rate, delivery_rate, 0.25);
        } else if delay > target {
            (self.uncongested_rounds, self.blind_rounds) = (0.0, 0.0);
            let recent_rate = self.history.measure_delivery_rate(3).unwrap_or(delivery_rate);
            let trend = self.history.measure_trend();
            self.rate = if trend > target && recent_rate < 0.75 * self.rate {
                // The capacity has dropped, or the start overshot it.
                recent_rate
            } else if trend < -target {
                // A link that holds back while the queue drains delivers less than it could.
                follow(self.rate, delivery_rate.max(self.rate), 1.0)
            } else {
                follow(self.rate, delivery_rate, if was_underused && delay < 2.0 * target { 0.1 } else { 1.0 })
            };
        } else if probe.was_paced {
            self.uncongested_rounds = (self.uncongested_rounds + round_fraction).min(MAX_GROWTH_ROUNDS);
            // A token-bucket shaper passes a burst at line rate, so growth soon after congestion is cautious regardless.
            let gain = (0.02 * self.uncongested_rounds.exp2()).min(1.0);
            let (available_rate, is_shared) = self.estimate_available_rate();
            // Others see the same room, and a round trip passes before anyone sees it taken.
            let gain = if is_shared { gain.min(0.3 * (available_rate / self.rate - 1.0).max(0.0)) } else { gain };
            let measured_rate = (self.rate * (1.0 + gain).powf(round_fraction)).min(available_rate);
            if measured_rate > self.rate {
                (self.rate, self.blind_rounds) = (measured_rate, 0.0);
            } else if !was_underused {
                let has_room = self.history.iter().filter(|sample| sample.queue_delay >= target).count() <= 1;
                self.blind_rounds =
                    if has_room { (self.blind_rounds + round_fraction).min(2.0 * MAX_GROWTH_ROUNDS) } else { 0.0 };
                // Without a queue, the delivery rate says only how much was sent a round trip ago.
                let has_queue = !has_room && self.history.measure_capacity_bound() < self.rate;
                self.rate =
                    follow(self.rate, if has_queue { delivery_rate } else { delivery_rate.max(self.rate) }, 1.0);
            }
        }
        self.rate = self.rate.clamp(MIN_RATE, MAX_RATE);
    }

    /// The share of bursts that found the bottleneck busy is other traffic's share of it. That is a round trip old, and
    /// the other traffic may have been starting up as fast as this link.
    fn estimate_available_rate(&self) -> (f64, bool) {
        let capacity = self.history.measure_capacity_bound();
        let (mut sample_count, mut weighted_busy_count) = (0.0, 0.0);
        for sample in self.history.iter().filter(|sample| sample.probe.burst_bytes > 0) {
            let own_delay = 1.2 * sample.probe.burst_bytes as f64 / capacity + 2.5 * self.jitter + MIN_TARGET / 3.0;
            sample_count += 1.0;
            weighted_busy_count += if sample.queue_delay > own_delay { self.rate / sample.probe.rate } else { 0.0 };
        }
        (0.95 * capacity * (1.0 - weighted_busy_count / f64::max(sample_count, 1.0)), weighted_busy_count > 0.0)
    }

    /// Plays what has been sent since `probe` through the queue that it found.
    fn predict_queue_delay(&self, now: Instant, probe: &Probe, mut delay: f64) -> f64 {
        let mut previous = (probe.sent_at, probe.wire_bytes);
        let outstanding = self.probes.iter().map(|probe| (probe.sent_at, probe.wire_bytes));
        for (time, wire_bytes) in outstanding.chain([(now, self.get_wire_bytes())]) {
            // Time in which the bottleneck was idle cannot be made up for.
            delay = (delay + (wire_bytes - previous.1) as f64 / self.rate - (time - previous.0).as_secs_f64()).max(0.0);
            previous = (time, wire_bytes);
        }
        delay
    }

    fn update_pacer(&mut self, now: Instant, probe: &Probe) {
        let rtt = (now - probe.sent_at).as_secs_f64();
        let (round, delay) = (self.get_round(), self.history.get_queue_delay());
        let target = self.get_target();
        let error = (target - self.predict_queue_delay(now, probe, delay)) / (round / 2.0).max(MIN_ROUND);
        // Where noise hides the capacity bound, a queue that stays short is the only sign of room.
        let boost =
            ((target - delay).max(0.0) / round * (((self.blind_rounds - 4.0).max(0.0) / 1.5).exp2() - 1.0)).min(0.5);
        let correction = (1.0 + error).clamp(0.0, 1.25) + boost;
        let capacity = (self.rate * 0.003).max(self.get_burst_size() as f64 + CELL);
        self.pacer.set_rate(now, (self.rate * correction).max(MIN_RATE / 2.0), capacity);
        // The window only guards against a sudden stall. The return path's queue must not count against it.
        let latest_delay = self.history.iter().next().map_or(0.0, |sample| sample.queue_delay);
        let feedback_delay = (rtt - latest_delay).max(round) + 2.0 * self.get_probe_interval();
        let margin = if now < self.lossy_until { 2.2 } else { 1.1 };
        self.in_flight_limit = (self.rate * ((margin + boost) * feedback_delay + target + 0.004) + 4.0 * CELL) as u64;
    }

    fn detect_competition(&mut self, now: Instant, probe_sent_at: Instant) {
        let (delay, target, round) = (self.history.get_queue_delay(), self.get_target(), self.get_round());
        let is_sending = self.history.iter().any(|sample| sample.probe.was_paced);
        if delay <= 2.0 * target || !is_sending || self.is_competing(now) {
            self.congested_since = None;
            return;
        }
        let (since, peak_delay) = self.congested_since.get_or_insert((now, delay));
        *peak_delay = peak_delay.max(delay);
        // A queue of this link's own making would have drained by now. A short one may be other links' fair share.
        let timeout = *peak_delay + if delay > 4.0 * target { 2.0 * round + 0.2 } else { 16.0 * round + 2.0 };
        if (probe_sent_at - *since).as_secs_f64() > timeout {
            let competition = &mut self.competition;
            let is_repeated = now - competition.ends_at < Duration::from_micros(PERIOD_MICROS);
            competition.period_count =
                if is_repeated { (2 * competition.period_count).min(MAX_COMPETITION_PERIODS) } else { 1 };
            // Every link ends on a multiple of its own length, so links that hold each other up stop together.
            competition.ends_at =
                Instant::from_micros(now.as_micros().next_multiple_of(competition.period_count.max(1) * PERIOD_MICROS));
        }
    }
}
