//! Paces a link's bulk cells so that the queue in the modem or router stays short.
//!
//! Pings follow bursts of bulk cells on the interactive connection. A ping's one-way delay is the delay that a
//! keystroke would have seen, free of TCP's retransmissions on the bulk connection. The controller holds that delay at
//! a target: it sends at the estimated rate, corrected by the queue that it predicts for the present.
//!
//! `journal/congestion-control.md` has the measurements behind the constants. Times are in seconds and rates in bytes
//! per second.

mod bottleneck;
mod delay;
mod drain;
mod estimator;
mod growth;
mod interface;
mod probe;
mod setpoint;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, time::Duration};

pub use self::interface::LinkEstimate;
pub(super) use self::interface::{BulkLimit, RateController};
use self::{
    delay::BaseDelay,
    drain::{Drain, Load},
    estimator::Estimator,
    probe::{BYTES_PER_PROBE, Probe},
    setpoint::{MIN_TOLERANCE, Setpoint},
};
use crate::{Instant, TokenBucket};

/// The unit in which the constants below were fitted.
const CELL: f64 = 1024.0;
const MAX_BURST: f64 = 256.0 * CELL;
/// Below this rate a burst is one cell, because two would hold a keystroke up for too long.
const SINGLE_CELL_RATE: f64 = 32.0 * CELL;
/// Seven cells fill five packets of an Ethernet path, and four nearly fill three. Other counts leave more of a packet empty.
const FULL_PACKETS_BURST: f64 = 7.0 * CELL;
const SHORT_BURST: f64 = 4.0 * CELL;
/// About TCP's initial window.
const INITIAL_WINDOW: f64 = 14.0 * CELL;
/// An idle link whose pings are delayed by more than this shares a busy bottleneck, and starts with this part of the window.
const BUSY_DELAY_PER_RTT: f64 = 0.02;
const BUSY_INITIAL_FRACTION: f64 = 0.35;
const MIN_ROUND: f64 = 0.004;
const MAX_SLOW_ROUND: f64 = 0.16;
const UNKNOWN_ROUND: f64 = 0.2;
const IDLE_THRESHOLD: f64 = 1.0;
/// Even a queue of seconds lets pongs through more often than this.
const MIN_OUTAGE: f64 = 2.0;

/// A queue that exceeds the tolerance by this much throughout a drain is other traffic's.
const MIN_FOREIGN_QUEUE: f64 = 0.006;
/// The pacer's rate is set to reach the target within this many rounds.
const CORRECTION_ROUNDS: f64 = 0.45;
const MAX_PACING_GAIN: f64 = 1.25;
const MAX_COMPETING_GAIN: f64 = 2.0;
const MIN_COMPETING_SHARE: f64 = 0.35;
/// A drain that leaves more than this has found a queue and says nothing about jitter.
const MAX_JITTER_DELAY: f64 = 0.04;
/// The time over which lateness is averaged, and the least by which one sample may exceed five times the average.
const LATENESS_MEMORY: f64 = 0.5;
const LATENESS_STEP: f64 = 0.005;
const MAX_LATENESS: f64 = 0.05;
/// A socket that has been full for longer than a retransmission timeout is polled less and less often.
const POLL_BACKOFF_DELAY: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What the kernel holds on the connection that carries bulk cells.
#[derive(Debug, Clone, Copy, Default)]
pub struct SocketState {
    /// Bytes that it has taken and not sent, because its own congestion window is the limit.
    pub unsent_bytes: usize,
    /// It takes no more, so the link will not be asked for cells.
    pub is_write_blocked: bool,
    /// Bytes that it has sent and that are neither acknowledged nor lost. Measured only after a packet loss.
    pub in_flight_bytes: Option<usize>,
    /// The fraction of recent packets that it had to send again while the path had no long queue.
    pub loss_rate: f32,
}

/// Whether other TCP traffic holds a queue at the bottleneck, so that the kernel's window decides a link's share.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Competition {
    #[default]
    Absent,
    Even,
    /// The link has less than `MIN_COMPETING_SHARE` of the bottleneck.
    Losing,
}

#[derive(Debug)]
struct CongestionController {
    base_delay: BaseDelay,
    estimator: Estimator,
    drain: Drain,
    pacer: TokenBucket,
    /// The newest sample, unfiltered.
    latest_delay: f64,
    /// How late this process wakes up for the pacer, averaged over time.
    lateness: f64,
    /// Whether cells have waited since `last_active_at`.
    has_waiting_cells: bool,
    /// They waited for the kernel, so a late wake-up is not this process's fault.
    was_socket_full: bool,
    /// Interactive bytes that were taken from the pacer since the last burst.
    charged_bytes: usize,

    /// The RTT without this direction's queue.
    feedback_delay: f64,
    in_flight_limit: f64,
    sent_bytes: u64,
    acknowledged_bytes: u64,
    socket: SocketState,
    socket_measured_at: Instant,

    probes: VecDeque<Probe>,
    /// The fields of the next probe, as they accumulate.
    next_probe: Probe,
    last_probe: Probe,
    /// When the last burst started, the wire bytes before it, and its size.
    last_burst: Probe,
    last_active_at: Instant,
    last_paced_at: Instant,
    last_pong_at: Instant,
    outage_ended_at: Instant,
}

impl CongestionController {
    pub fn new() -> Self {
        let rate = INITIAL_WINDOW / UNKNOWN_ROUND;
        Self {
            base_delay: BaseDelay::default(),
            estimator: Estimator::new(rate),
            drain: Drain::default(),
            pacer: TokenBucket::new(rate, 4.0 * CELL),
            latest_delay: 0.0,
            lateness: 0.0,
            has_waiting_cells: false,
            was_socket_full: false,
            charged_bytes: 0,
            feedback_delay: 0.0,
            in_flight_limit: INITIAL_WINDOW,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            socket: SocketState::default(),
            socket_measured_at: Instant::ZERO,
            probes: VecDeque::new(),
            next_probe: Probe::default(),
            last_probe: Probe::default(),
            last_burst: Probe::default(),
            last_active_at: Instant::ZERO,
            last_paced_at: Instant::ZERO,
            last_pong_at: Instant::ZERO,
            outage_ended_at: Instant::ZERO,
        }
    }

    pub fn get_competition(&self) -> Competition {
        match self.drain.is_competing() {
            false => Competition::Absent,
            true if self.estimator.sending_rate() < MIN_COMPETING_SHARE * self.drain.capacity() => Competition::Losing,
            true => Competition::Even,
        }
    }

    fn is_idle(&self, now: Instant) -> bool {
        (now - self.last_active_at).as_secs_f64() > IDLE_THRESHOLD + 2.0 * self.get_round()
    }

    /// The time that one step of control takes: a round trip, or two probes if a slow link takes longer for them.
    fn get_round(&self) -> f64 {
        self.get_path_rtt().max((2.0 * BYTES_PER_PROBE / self.estimator.get_capacity()).min(MAX_SLOW_ROUND))
    }

    fn get_path_rtt(&self) -> f64 {
        self.base_delay.min_rtt().map_or(UNKNOWN_ROUND, |rtt| rtt.as_secs_f64().max(MIN_ROUND))
    }

    /// A link that joins a busy bottleneck starts slower, because all that it sends in its first round is queued.
    fn get_initial_rate(&self) -> f64 {
        let is_busy = self.latest_delay.max(self.base_delay.jitter())
            > (BUSY_DELAY_PER_RTT * self.get_path_rtt()).max(2.0 * MIN_TOLERANCE);
        INITIAL_WINDOW / self.get_path_rtt() * if is_busy { BUSY_INITIAL_FRACTION } else { 1.0 }
    }

    fn get_min_burst(&self) -> f64 {
        if self.estimator.rate() < SINGLE_CELL_RATE { CELL } else { 2.0 * CELL }
    }

    /// Half a millisecond of data, which is the resolution of the timers. A slow link takes longer, to fill its packets.
    pub fn get_burst_size(&self) -> usize {
        let (rate, max_time) = (self.estimator.rate(), (self.get_lossy_queue() / 4.0).max(0.001));
        let size = match rate * max_time {
            FULL_PACKETS_BURST.. => (rate * 0.0005).clamp(FULL_PACKETS_BURST, MAX_BURST),
            size if 2.0 * size >= SHORT_BURST => SHORT_BURST,
            _ => self.get_min_burst(),
        };
        size as usize
    }

    /// A ping overtakes whatever the kernel still holds, so those bytes must be few and must not count as sent.
    pub fn record_socket_state(&mut self, now: Instant, state: SocketState) {
        (self.socket, self.socket_measured_at) = (state, now);
        self.was_socket_full |= self.is_socket_full();
        self.next_probe.was_underused |= state.is_write_blocked;
    }

    /// The kernel starts with a small window again, because bulk cells have moved to a new connection or it has timed out.
    pub fn record_connection_change(&mut self, now: Instant) {
        self.estimator.limit_rate(INITIAL_WINDOW / self.get_path_rtt());
        self.set_pacer_rate(now, self.estimator.rate());
    }

    /// How many bytes one wake-up may send. A process that is often late must catch up, or the link would be idle.
    fn get_bucket_size(&self) -> f64 {
        (self.estimator.rate() * (0.003 + 2.0 * self.lateness))
            .max(1.5 * self.get_burst_size() as f64)
            .max(self.get_min_burst() + CELL)
    }

    fn is_socket_full(&self) -> bool {
        let kernel_bytes = self.socket.in_flight_bytes.map_or(0, |in_flight| in_flight + self.socket.unsent_bytes);
        self.socket.is_write_blocked
            || self.socket.unsent_bytes as f64 > self.get_bucket_size() - CELL
            || kernel_bytes as f64 > self.in_flight_limit
    }

    /// The bytes that have left this machine.
    fn get_wire_bytes(&self) -> u64 {
        self.sent_bytes.saturating_sub(self.socket.unsent_bytes as u64).max(self.last_probe.wire_bytes)
    }

    /// The window only guards against a sudden drop in capacity.
    fn get_window(&self) -> u64 {
        // A lost ping or pong stops the pongs for a round trip. The kernel's acknowledgements go on.
        let margin = if self.socket.in_flight_bytes.is_some() { 3.0 } else { 1.0 };
        let unprobed_bytes = 2.0 * self.get_probe_interval() * self.estimator.rate() + 2.0 * CELL;
        let limit = margin * self.in_flight_limit + unprobed_bytes;
        (self.acknowledged_bytes + limit as u64).saturating_sub(self.sent_bytes)
    }

    /// Returns how many bytes of bulk cells may be sent now.
    pub fn get_allowance(&mut self, now: Instant) -> usize {
        if self.is_idle(now) {
            self.drain.stop_competing();
        } else {
            if std::mem::take(&mut self.has_waiting_cells) && !self.was_socket_full {
                self.record_lateness(now);
            }
            if self.drain.is_period_over(now) {
                self.start_period(now);
            }
        }
        if self.drain.get_ping_time().is_some() {
            return 0;
        }
        let tokens = self.pacer.refill(now);
        // Waiting for a whole burst fills packets. A burst that has started is finished.
        let must_wait = now != self.last_burst.sent_at && (tokens < self.get_burst_size() || self.is_socket_full());
        if must_wait {
            return 0;
        }
        let spent = if now == self.last_burst.sent_at { self.last_burst.burst_bytes as usize } else { 0 };
        let total = spent + tokens.min(self.get_window() as usize);
        let remainder = if total > FULL_PACKETS_BURST as usize { total % FULL_PACKETS_BURST as usize } else { 0 };
        (total - remainder).saturating_sub(spent)
    }

    fn start_period(&mut self, now: Instant) {
        let (Setpoint { target, .. }, queue_delay) = (self.get_setpoint(), self.estimator.queue_delay());
        let length = queue_delay.max(self.latest_delay) + queue_delay / 2.0 + target.min(0.03) + 0.002;
        let load = Load { rate: self.estimator.sending_rate(), delay: self.latest_delay, round: self.get_round() };
        self.drain.start_period(now, length, load);
    }

    fn record_lateness(&mut self, now: Instant) {
        // Timers are up to a millisecond late on any machine.
        let lateness = (now - self.get_retry_time().max(self.last_active_at)).as_secs_f64() - 0.001;
        let weight = (now - self.last_active_at).as_secs_f64().min(MAX_LATENESS) / LATENESS_MEMORY;
        // A single stall is no reason to raise the target.
        self.lateness +=
            (lateness.clamp(0.0, (LATENESS_STEP + 5.0 * self.lateness).min(MAX_LATENESS)) - self.lateness) * weight;
    }

    pub fn record_bulk(&mut self, now: Instant, byte_count: usize) {
        if now != self.last_burst.sent_at {
            self.last_burst = Probe { sent_at: now, wire_bytes: self.get_wire_bytes(), ..Probe::default() };
            self.charged_bytes = 0;
        }
        self.next_probe.was_idle |= self.is_idle(now);
        self.last_active_at = now;
        self.sent_bytes += byte_count as u64;
        self.last_burst.burst_bytes += byte_count as u64;
        self.pacer.spend(byte_count);
    }

    /// Interactive cells never wait for the pacer, but bulk cells make room for them.
    pub fn record_interactive(&mut self, byte_count: usize) {
        // The bound leaves bulk cells half of the rate under a flood of interactive ones.
        let charged = byte_count.min(self.get_burst_size().saturating_sub(self.charged_bytes));
        if self.has_waiting_cells && charged > 0 {
            self.charged_bytes += charged;
            self.sent_bytes += charged as u64;
            self.pacer.spend(charged);
        }
    }

    /// Records why sending stopped: cells are waiting for the pacer, or there are none.
    pub fn record_limit(&mut self, now: Instant, has_cells: bool) {
        (self.has_waiting_cells, self.was_socket_full) = (has_cells, self.is_socket_full());
        if has_cells {
            self.next_probe.was_idle |= self.is_idle(now);
            (self.last_active_at, self.last_paced_at) = (now, now);
        }
        // A kernel that paces by itself often holds a burst. It is the limit only once tokens go unspent.
        let is_paced = has_cells && (!self.is_socket_full() || self.pacer.refill(now) <= self.get_burst_size());
        self.next_probe.was_paced |= is_paced;
        self.next_probe.was_underused |= !is_paced;
    }

    /// Returns when cells that wait for the pacer should be tried again.
    pub fn get_retry_time(&self) -> Instant {
        if let Some(ping_time) = self.drain.get_ping_time() {
            return ping_time;
        }
        let has_window = self.get_window() >= CELL as u64;
        let mut send_time = if has_window { self.pacer.get_ready_time(self.get_burst_size()) } else { Instant::NEVER };
        if self.is_socket_full() {
            // The kernel wakes a writer only by whole segments of up to 64 KiB, which is too coarse here.
            let poll_interval = Duration::from_secs_f64((CELL / self.estimator.rate()).clamp(0.0005, 0.02));
            // A thousand peers that have stopped reading would otherwise take a whole CPU.
            let stall = (self.socket_measured_at - self.last_burst.sent_at).saturating_sub(POLL_BACKOFF_DELAY);
            send_time = send_time.max(self.socket_measured_at + poll_interval.max((stall / 8).min(MAX_POLL_INTERVAL)));
        }
        send_time.min(self.get_held_probe_time())
    }

    /// Returns the RTT, unless the pong answers no probe. A pong also acknowledges all earlier probes.
    pub fn handle_pong(&mut self, now: Instant, sent_at: Instant, received_at: u64) -> Option<Duration> {
        let index = self.probes.iter().rposition(|probe| probe.sent_at == sent_at)?;
        self.detect_outage(now);
        let merge_flags = |earlier: Probe, later: Probe| Probe {
            was_paced: earlier.was_paced | later.was_paced,
            was_underused: earlier.was_underused | later.was_underused,
            ..later
        };
        let probe = self.probes.drain(..=index).reduce(merge_flags)?;
        let (rtt, previous_rtt) = (now - sent_at, self.get_path_rtt());
        self.acknowledged_bytes = probe.wire_bytes;
        if sent_at < self.outage_ended_at {
            return Some(rtt);
        }
        self.measure_delay(now, &probe, received_at.wrapping_sub(sent_at.as_micros()) as i64);
        if self.sent_bytes == 0 || self.get_path_rtt() > 2.0 * previous_rtt + 0.01 {
            self.estimator = Estimator::new(self.get_initial_rate());
        }
        let setpoint = self.get_setpoint();
        let wait = self.estimator.record_sample(&probe, self.latest_delay, setpoint);
        let has_queue = !probe.was_idle && wait > setpoint.tolerance + MIN_FOREIGN_QUEUE + self.get_lossy_queue();
        let was_competing = self.drain.is_competing();
        self.drain.record_sample(&probe, self.latest_delay, has_queue, setpoint);
        if self.drain.is_competing() && !was_competing {
            self.estimator.restore_rate();
        }
        self.update_pacer(now, rtt.as_secs_f64(), wait);
        Some(rtt)
    }

    /// Called at each pong. Pings that waited out an outage would pass for a long queue and stop the pacer.
    fn detect_outage(&mut self, now: Instant) {
        let quiet_since = std::mem::replace(&mut self.last_pong_at, now).max(self.probes[0].sent_at);
        let expected_gap = self.get_round() + self.latest_delay;
        if self.base_delay.min_rtt().is_some() && (now - quiet_since).as_secs_f64() > MIN_OUTAGE + 2.0 * expected_gap {
            self.outage_ended_at = now;
            self.record_connection_change(now);
        }
    }

    /// Updates `latest_delay` and the base that it is measured from.
    fn measure_delay(&mut self, now: Instant, probe: &Probe, one_way: i64) {
        let (rtt, excess) = (now - probe.sent_at, self.base_delay.get_excess(one_way));
        let may_expire = !self.drain.is_competing() || probe.was_idle;
        let has_path_changed = if probe.ends_drain {
            self.drain.record_result(now, one_way, excess, self.get_setpoint().tolerance + MIN_FOREIGN_QUEUE)
        } else {
            // A small rise is more likely another link's queue than a new path.
            probe.was_idle && rtt.as_secs_f64() > 1.5 * self.get_path_rtt() + 0.02
        };
        if has_path_changed {
            self.base_delay.reset();
        }
        let delay = self.base_delay.record_sample(now, rtt, one_way, may_expire);
        // While this link is idle, another link's queue looks like jitter too. The drains correct that.
        if probe.ends_drain && may_expire && delay < MAX_JITTER_DELAY {
            self.base_delay.record_drain([self.latest_delay, delay]);
        } else if probe.was_idle && probe.burst_bytes == 0 {
            self.base_delay.record_idle_variation((delay - self.latest_delay).abs());
        }
        self.latest_delay = delay;
    }

    fn update_pacer(&mut self, now: Instant, rtt: f64, wait: f64) {
        let (Setpoint { round, target, tolerance }, rate) = (self.get_setpoint(), self.estimator.rate());
        let delay = self.estimator.queue_delay();
        let outstanding = self.probes.iter().map(Probe::get_position);
        // The unspent part of the next burst counts as sent, or the prediction would vary with the time since the last.
        let owed_bytes = self.get_burst_size().saturating_sub(self.pacer.refill(now)) as u64;
        let present = (now, self.get_wire_bytes().saturating_sub(owed_bytes));
        let predicted_delay = self.estimator.predict_queue_delay(outstanding.chain([present]));
        let correction = (target - predicted_delay) / (CORRECTION_ROUNDS * round).max(MIN_ROUND);
        // A sample far above the estimate is worth a pause until the next ones confirm or refute it.
        let is_outlier = wait > delay + round / 3.0 + 4.0 * tolerance;
        let max_gain = if self.drain.is_competing() { MAX_COMPETING_GAIN } else { MAX_PACING_GAIN };
        let gain = if is_outlier { 0.0 } else { (1.0 + correction).clamp(0.0, max_gain) };
        self.set_pacer_rate(now, (rate * gain).max(CELL));
        // The return path's queue must not count against the window.
        let feedback_delay = (rtt - self.latest_delay).max(self.get_path_rtt());
        // One late pong has been retransmitted.
        self.feedback_delay = feedback_delay.min(1.02 * self.feedback_delay.max(self.get_path_rtt()));
        self.in_flight_limit = rate * (self.feedback_delay + target + tolerance) + 2.0 * CELL;
    }

    fn set_pacer_rate(&mut self, now: Instant, rate: f64) {
        self.pacer.set_rate(now, rate, self.get_bucket_size());
    }
}
