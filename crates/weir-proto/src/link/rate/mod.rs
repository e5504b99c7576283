//! Paces a link's records so that the queue at the bottleneck stays short.
//!
//! The peer reports the one-way delay of the records themselves. From those the controller estimates its share of the
//! bottleneck, and sends at that rate, corrected by the queue that it predicts for the present. It needs nothing
//! from the kernel, so it works on every system and through a proxy.
//!
//! `journal/congestion-control.md` has the measurements. Times are in seconds and rates in bytes per second.

mod baseline;
mod bottleneck;
mod coarse_burst;
mod competition;
mod crowding;
mod estimator;
mod loss_limit;
mod pacer;
mod port;
mod port_loss;
mod reverse_queue;
mod spread;

use std::time::Duration;

use self::{
    baseline::Baseline,
    crowding::{Crowding, LossSample},
    estimator::Estimator,
    loss_limit::LossLimit,
    pacer::Pacer,
    reverse_queue::{ReverseQueue, ReverseSample},
};
pub(super) use self::{
    baseline::PingBaseline,
    port::{Membership, PortMembership},
    spread::Usage,
};
pub use self::{bottleneck::BottleneckEstimate, port::Port};
use crate::{
    Instant,
    wire::{Allocation, CELL_SIZE, CpuUse, Delays, Demand},
};

/// The plaintext of a TLS record that fills one TCP packet on an Ethernet path.
pub(super) const PACKET_SIZE: usize = 1426;
/// A shorter record is serialized sooner and would make all others look queued, so its delay is not measured.
pub(super) const MIN_SAMPLE_SIZE: usize = PACKET_SIZE - CELL_SIZE;
const PACKET: f64 = PACKET_SIZE as f64;
/// TCP's, in packets.
pub(super) const INITIAL_WINDOW: f64 = 10.0;
pub(super) const INITIAL_WINDOW_BYTES: f64 = INITIAL_WINDOW * PACKET;
const MIN_RATE: f64 = 3.0 * PACKET;

const REPORTS_PER_ROUND: f64 = 5.0;
/// Each report costs both sides a system call, so a link that nothing limits asks for one in this many rounds.
const UNLIMITED_REPORT_ROUNDS: f64 = 8.0;
/// The estimated rate stays within this many times a cap that losses have set.
const CAP_LEAD: f64 = 1.5;
/// A link whose queue has exceeded the target within this many rounds is limited by that queue.
const QUEUE_MEMORY: f64 = 15.0;
/// A rise in delay by this part of a round from one report to the next is a step.
const MIN_STEP: f64 = 0.125;
/// A report that takes this many RTTs and this long has needed more than one retransmission timeout.
const LATE_REPORT_RTTS: f64 = 3.0;
const LATE_REPORT_MARGIN: f64 = 0.2;
/// A link that reaches this part of its shares of a port without a queue of its own follows the port's rate.
const FOLLOW_FRACTION: f64 = 0.9;
/// A link of unknown capacity sends this many packets at once, unless its path is long and therefore likely to be slow.
const FIRST_BURST_PACKETS: f64 = 6.0;
pub(super) const LONG_RTT: f64 = 0.25;

/// What a link has measured about the direction in which it sends.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct LinkEstimate {
    /// The fraction of recent paced packets that were lost.
    pub loss_rate: f32,
    /// The one-way delay above the path's minimum.
    pub queue_delay: Duration,
    /// Recent paced traffic. It is 0 on an idle link.
    pub delivered_bytes_per_second: u64,
}

/// What the sender knew when it sent a record.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct SentRecord {
    pub sent_at: Instant,
    /// The running total of charged bytes, with this record.
    pub end_offset: u64,
    pub size: u32,
    /// The bytes of its burst from the second record to the last whose delay is measured.
    train_bytes: u32,
    /// The running total of the times that the link has sent less than the controller allowed.
    underuse_count: u32,
    sending_rate: f32,
    was_bottleneck_hidden: bool,
    /// A queue or the application limited the rate, so the record's loss is no evidence of a policer.
    was_limited_otherwise: bool,
}

impl SentRecord {
    /// The controller ignores it.
    pub fn for_keepalive(sent_at: Instant) -> Self {
        Self { sent_at, ..Self::default() }
    }

    /// It takes room in its connection's window, and the controller ignores it too.
    pub fn for_repair(sent_at: Instant, size: usize) -> Self {
        Self { sent_at, size: size as u32, ..Self::default() }
    }
}

#[derive(Debug)]
pub(super) struct RateController {
    baseline: Baseline,
    estimator: Estimator,
    loss_limit: LossLimit,
    crowding: Crowding,
    reverse_queue: ReverseQueue,
    /// The peer is behind an access link. A relay's late reports are its host's stalls, and no queue.
    pub may_have_narrow_uplink: bool,
    /// As of the last record.
    pub pings: PingBaseline,
    /// The last report has shown a step of delay that has been ignored.
    is_step_pending: bool,
    /// The backlog is longer than a reply or a frame.
    is_transfer: bool,
    pacer: Pacer,
    window: f64,
    /// The pacing rate without the limits of losses and of the port.
    own_rate: f64,
    /// One client's rate at a connector's port, and how many clients wait on this link.
    share_rate: f64,
    share_count: f64,
    /// What a connector's port lets the link have in flight after an idle period, beside what it has delivered since.
    initial_window: f64,
    start_offset: u64,

    last_sent: SentRecord,
    last_reported: SentRecord,
    /// The last record that asked for a report.
    last_requested: SentRecord,
    underuse_count: u32,
    /// When the pacer or the window last held cells back.
    limited_at: Instant,
}

impl RateController {
    pub fn new(rtt: Duration) -> Self {
        Self {
            baseline: Baseline::default(),
            estimator: Estimator::new(rtt.as_secs_f64()),
            loss_limit: LossLimit::default(),
            crowding: Crowding::default(),
            reverse_queue: ReverseQueue::default(),
            may_have_narrow_uplink: false,
            pings: PingBaseline::default(),
            is_step_pending: false,
            is_transfer: false,
            pacer: Pacer::new(),
            window: INITIAL_WINDOW_BYTES,
            own_rate: MIN_RATE,
            share_rate: f64::INFINITY,
            share_count: 1.0,
            initial_window: f64::INFINITY,
            start_offset: 0,
            last_sent: SentRecord::default(),
            last_reported: SentRecord::default(),
            last_requested: SentRecord::default(),
            underuse_count: 0,
            limited_at: Instant::ZERO,
        }
    }

    pub fn get_path_rtt(&self) -> Duration {
        Duration::from_secs_f64(self.estimator.path_rtt)
    }

    pub fn get_rtt(&self) -> Duration {
        Duration::from_secs_f64(self.estimator.get_rtt())
    }

    /// The RTT with only the queue that other traffic holds.
    pub fn get_foreign_rtt(&self) -> Duration {
        Duration::from_secs_f64(self.estimator.path_rtt + self.baseline.foreign_delay)
    }

    pub fn is_path_long(&self) -> bool {
        self.estimator.path_rtt > LONG_RTT
    }

    pub fn is_competing(&self) -> bool {
        self.baseline.is_competing()
    }

    /// Whether losses limit the rate.
    pub fn is_capped(&self, now: Instant) -> bool {
        self.loss_limit.get_rate(now) < self.estimator.rate
    }

    /// Whether nothing but the application limits the rate.
    pub fn has_spare_capacity(&self, now: Instant) -> bool {
        self.estimator.delivered_rate < FOLLOW_FRACTION * self.estimator.rate
            && !self.loss_limit.is_overloaded()
            && !(self.is_capped(now) || self.is_competing() || self.is_port_limited() || self.is_cpu_busy())
    }

    /// Whether the last request for a report is as old as it gets on a link that the controller limits.
    pub fn is_report_old(&self, now: Instant) -> bool {
        (now - self.last_requested.sent_at).as_secs_f64() >= self.estimator.get_round() / REPORTS_PER_ROUND
    }

    pub fn window(&self) -> f64 {
        self.window
    }

    /// The bytes sent after the newest record that has arrived. Earlier ones have left the queue, arrived or not.
    pub fn count_in_flight_bytes(&self) -> f64 {
        (self.last_sent.end_offset - self.last_reported.end_offset) as f64
    }

    pub fn is_awaiting_report(&self) -> bool {
        self.last_requested.end_offset > self.last_reported.end_offset
    }

    /// A report can shrink the window below what is in flight. One more record must then ask for the next report.
    fn is_window_full(&self) -> bool {
        self.count_in_flight_bytes() >= self.window && self.is_awaiting_report()
    }

    fn is_idle(&self, now: Instant) -> bool {
        (now - self.last_sent.sent_at).as_secs_f64() > 1.0 + 2.0 * self.estimator.get_rtt()
    }

    pub fn get_estimate(&self, now: Instant) -> LinkEstimate {
        if self.is_idle(now) {
            return LinkEstimate::default();
        }
        LinkEstimate {
            loss_rate: self.loss_limit.get_loss_rate() as f32,
            queue_delay: Duration::from_secs_f64(self.estimator.queue_delay),
            delivered_bytes_per_second: self.estimator.delivered_rate as u64,
        }
    }

    pub fn get_batch_size(&self) -> usize {
        self.pacer.get_batch_size()
    }

    /// Whether bursts are long because a CPU at either end is busy.
    pub fn is_cpu_busy(&self) -> bool {
        self.pacer.coarse_burst.get_slack() > 0.0
    }

    pub fn is_in_coarse_burst(&self, now: Instant) -> bool {
        self.pacer.is_in_coarse_burst(now)
    }

    /// Returns the size of the record that may be sent now, and whether it should ask for a report.
    /// `has_backlog` if cells have been waiting ever since the last record.
    pub fn poll_record(&mut self, now: Instant, has_backlog: bool) -> Option<(usize, bool)> {
        let is_blocked = self.is_window_full() || now < self.baseline.drain_end();
        let has_paused = !has_backlog
            && (now - self.last_sent.sent_at.max(self.limited_at)).as_secs_f64() > self.estimator.get_round();
        // A small share can leave seconds between two records of a backlog.
        if !is_blocked && (has_paused || (self.is_idle(now) && !(has_backlog && self.is_port_limited()))) {
            self.resume(now, has_backlog);
        }
        let Some((size, ends_burst)) = self
            .pacer
            .poll_record(now, self.last_sent.end_offset == self.last_requested.end_offset)
            .filter(|_| !is_blocked)
        else {
            self.limited_at = now;
            return None;
        };
        Some((size as usize, self.is_report_due(now, size, ends_burst)))
    }

    fn is_report_due(&self, now: Instant, record_size: f64, ends_burst: bool) -> bool {
        let round = self.estimator.get_round();
        let elapsed_rounds = (now - self.last_requested.sent_at).as_secs_f64() / round;
        let unrequested_bytes = (self.last_sent.end_offset - self.last_requested.end_offset) as f64 + record_size;
        let min_rounds = match (now - self.limited_at).as_secs_f64() < round {
            _ if self.reverse_queue.needs_report() && ends_burst => 0.0,
            _ if self.is_port_limited() && ends_burst => 1.0 / REPORTS_PER_ROUND,
            true if !ends_burst || unrequested_bytes <= 2.0 * PACKET => f64::INFINITY,
            true => 1.0 / REPORTS_PER_ROUND,
            false => UNLIMITED_REPORT_ROUNDS,
        };
        let would_block = self.count_in_flight_bytes() + record_size >= self.window && !self.is_awaiting_report();
        elapsed_rounds >= min_rounds || unrequested_bytes >= self.window / 2.0 || would_block
    }

    fn resume(&mut self, now: Instant, has_backlog: bool) {
        // A burst would overflow a crowded queue.
        let max_bytes = self.crowding.get_rate().map_or(self.initial_window, |_| 0.0);
        if self.estimator.is_capacity_known() {
            self.pacer.resume(INITIAL_WINDOW_BYTES.min(max_bytes), self.estimator.get_capacity());
        } else if !self.is_path_long() {
            self.pacer.resume((FIRST_BURST_PACKETS * PACKET).min(max_bytes), f64::INFINITY);
        }
        self.estimator.resume();
        self.baseline.record_pause(self.estimator.path_rtt);
        // After a long pause the path may have changed.
        if self.is_idle(now) {
            // The pause is no part of the first sample, whose delivered rate bounds the growth.
            (self.start_offset, self.last_reported.sent_at) = (self.last_reported.end_offset, now);
            self.baseline.restart(now);
            if !has_backlog {
                self.crowding.restart(now, self.pings.has_queue());
            }
            // A backlog has waited for reports, so the path has failed or slowed. Only on a long one is a start too costly.
            self.estimator.restart(!has_backlog || self.is_path_long());
        }
        self.last_sent.sent_at = now;
        self.set_limits(now, self.estimator.rate);
    }

    pub fn record_sent(&mut self, now: Instant, byte_count: usize, is_report_requested: bool) -> SentRecord {
        if self.pacer.is_resuming() || self.is_capped(now) {
            self.record_underuse();
        }
        let ((charged_bytes, train_bytes), estimator) = (self.pacer.record_sent(now, byte_count), &self.estimator);
        let window_rate = (self.count_in_flight_bytes() + charged_bytes as f64) / estimator.get_round();
        self.last_sent = SentRecord {
            sent_at: now,
            end_offset: self.last_sent.end_offset + charged_bytes as u64,
            size: byte_count as u32,
            train_bytes: train_bytes as u32,
            underuse_count: self.underuse_count,
            sending_rate: self.pacer.rate().min(window_rate.max(estimator.delivered_rate)) as f32,
            was_bottleneck_hidden: estimator.is_bottleneck_hidden,
            was_limited_otherwise: estimator.empty_round_count < QUEUE_MEMORY || !self.is_transfer,
        };
        if is_report_requested {
            self.last_requested = self.last_sent;
            if let Some(seconds) = self.reverse_queue.record_request(self.last_sent.end_offset) {
                self.pacer.pause(seconds);
                self.underuse_count = self.underuse_count.wrapping_add(1);
            }
        }
        if let Some(seconds) = self.baseline.start_due_drain(now, estimator) {
            // Links whose pacers all became ready during the pause would refill the queue at once.
            self.pacer.pause(if self.is_port_limited() { seconds } else { 0.0 });
            self.limit_window_to_probe();
        }
        self.last_sent
    }

    pub fn record_interactive_bytes(&mut self, byte_count: usize) {
        // A port that limits the link charges each client for its own.
        if !self.is_port_limited() {
            self.pacer.record_interactive_bytes(byte_count);
        }
    }

    /// `weight` is the number of clients that wait. It raises the queue's target only if `is_transfer`.
    pub fn set_weight(&mut self, now: Instant, weight: f64, is_transfer: bool) {
        self.is_transfer = is_transfer;
        self.estimator.weight = if is_transfer { weight } else { 1.0 };
        if std::mem::replace(&mut self.share_count, weight) != weight && self.is_port_limited() {
            self.set_limits(now, self.own_rate);
        }
    }

    /// What the link asks of a connector's port, in a record that requests a report.
    pub fn get_demand(&self, now: Instant) -> Demand {
        let max_rate = self.estimator.rate.min(self.loss_limit.get_rate(now));
        let (interval, last) = ((now - self.last_requested.sent_at).as_secs_f64(), &self.last_requested);
        let rate = match last.underuse_count == self.underuse_count {
            true => max_rate,
            false => max_rate.min(
                ((self.last_sent.end_offset - last.end_offset) as f64 + PACKET)
                    / interval.max(self.estimator.get_round() / REPORTS_PER_ROUND),
            ),
        };
        Demand::new(rate, self.share_count, self.estimator.train_rate)
    }

    pub fn apply_allocation(&mut self, now: Instant, allocation: Allocation) {
        let is_following = self.share_rate.is_finite() && self.estimator.rate >= FOLLOW_FRACTION * self.get_port_rate();
        self.share_rate = allocation.share_rate.map_or(f64::INFINITY, |rate| rate.max(1).into());
        if is_following && self.share_rate.is_finite() && self.estimator.queue_delay < self.estimator.get_target() {
            self.estimator.rate = self.estimator.rate.max(CAP_LEAD * self.get_port_rate());
            self.own_rate = self.estimator.rate;
        }
        if allocation.share_rate.is_some() {
            (self.crowding, self.baseline.is_crowded) = (Crowding::default(), false);
        }
        self.baseline.port_delay = f64::from(allocation.queue_delay) * 1e-6 + self.crowding.get_slack();
        let packet_count = f64::from(allocation.initial_window);
        self.initial_window =
            if (1.0..INITIAL_WINDOW).contains(&packet_count) { (packet_count - 0.5) * PACKET } else { f64::INFINITY };
        self.set_limits(now, self.own_rate);
    }

    pub fn get_share_rate(&self) -> f64 {
        self.share_rate
    }

    pub fn get_port_delay(&self) -> Duration {
        Duration::from_secs_f64(self.baseline.port_delay)
    }

    /// Whether the link has a share of a port: a connector's, or one that it has found crowded.
    pub fn is_port_limited(&self) -> bool {
        self.get_port_rate().is_finite()
    }

    fn get_port_rate(&self) -> f64 {
        self.crowding.get_rate().unwrap_or(self.share_rate * self.share_count)
    }

    pub fn record_underuse(&mut self) {
        self.underuse_count = self.underuse_count.wrapping_add(1);
    }

    /// A report ends a wait for the window.
    pub fn get_retry_time(&self) -> Instant {
        if self.is_window_full() {
            return Instant::NEVER;
        }
        self.pacer.get_ready_time().max(self.baseline.drain_end())
    }

    /// A kernel has found that `packet_count` more packets are lost.
    pub fn count_lost_packets(&mut self, packet_count: u32) {
        self.loss_limit.count_lost_packets(packet_count);
    }

    fn get_crowding_sample(&self, kernel_rtt: Option<Duration>) -> LossSample {
        // Until the first flight has arrived, the delivered rate is a guess.
        let is_measured = (self.last_reported.end_offset - self.start_offset) as f64 > INITIAL_WINDOW_BYTES;
        LossSample {
            kernel_rtt: kernel_rtt.map(|rtt| rtt.as_secs_f64()),
            // Reports that look like retransmissions let the estimate take in a full queue.
            path_rtt: self.estimator.path_rtt.min(self.pings.rtt.as_secs_f64()),
            delivered_rate: if is_measured { self.estimator.delivered_rate } else { 0.0 },
            normal_in_flight: self.baseline.normal_in_flight,
        }
    }

    /// Checks whether a loss shows a crowded queue. `kernel_rtt` is that of the connection which has had it.
    pub fn check_crowding(&mut self, now: Instant, kernel_rtt: Option<Duration>) {
        if self.share_rate.is_infinite() && self.crowding.record_loss(now, self.get_crowding_sample(kernel_rtt)) {
            self.baseline.port_delay = self.crowding.get_slack();
            self.pacer.resume(0.0, 0.0);
            self.set_limits(now, self.own_rate);
        }
    }

    /// Called before [`Self::handle_report`], also for delays that look like a retransmission, as a crowded queue's do.
    pub fn update_crowding(&mut self, now: Instant, byte_count: u64, delays: Delays, is_cpu_saturated: bool) {
        if self.share_rate.is_infinite() {
            self.crowding.record_cpu_use(is_cpu_saturated);
            let delay = self.baseline.measure_delay(delays);
            self.crowding.record_report(now, byte_count as f64, delay);
            self.baseline.is_crowded = self.crowding.get_rate().is_some();
            self.baseline.port_delay = self.crowding.get_slack();
        }
    }

    pub fn record_loss(&mut self, now: Instant, record: &SentRecord) {
        // A keepalive or a repair has no offset or sending rate to estimate a limit from.
        if record.end_offset == 0 {
            return;
        }
        self.loss_limit.count_loss();
        self.baseline.lost_at = now;
        let was_capped = self.is_capped(now);
        // A competing link leaves the response to its kernels, and one at a full port to the port's controller.
        if !self.is_competing()
            && !self.is_port_limited()
            && self.loss_limit.handle_loss(now, record, self.estimator.get_round())
        {
            self.set_limits(now, self.pacer.rate());
            // A pause refills a policer's bucket for the retransmissions.
            self.pacer.pause(if record.was_bottleneck_hidden { self.estimator.path_rtt / 2.0 } else { 0.0 });
        } else if was_capped && !self.is_capped(now) {
            self.estimator.start_probing();
        }
        tracing::trace!(event = "loss", ?record, limit = ?self.loss_limit);
    }

    /// Called before [`Self::handle_report`], with the higher `cpu_use` of the two ends.
    pub fn adapt_burst(&mut self, cpu_use: CpuUse, record: &SentRecord, delays: Delays) {
        // A policer drops the end of a long burst, and a port's controller takes the bursts of its links for a queue.
        let is_needed = cpu_use >= if self.is_port_limited() { CpuUse::Saturated } else { CpuUse::Busy };
        let is_enabled = is_needed && !self.is_capped(record.sent_at);
        let span = coarse_burst::limit_span(delays.burst_span.into(), cpu_use);
        self.pacer.coarse_burst.record_report(is_enabled, record.train_bytes.into(), span);
    }

    /// Called before [`Self::handle_report`], also for delays that look like a retransmission, as a slow link's do.
    pub fn check_kept_rate(&mut self, record: &SentRecord, delays: Delays) {
        let flight_bytes = record.end_offset.saturating_sub(self.start_offset) as f64;
        self.estimator.check_kept_rate(flight_bytes, f64::from(delays.latest_above_min) * 1e-6);
    }

    pub fn seed_baseline(&mut self, pings: PingBaseline, delays: Delays) {
        self.baseline.seed(pings, delays);
    }

    /// A report has added `byte_count` bytes. All records have arrived that were sent before `complete_until`.
    pub fn record_delivery(&mut self, now: Instant, byte_count: u64, complete_until: Instant) {
        self.loss_limit.record_delivery(now, byte_count as f64, complete_until);
    }

    /// `record` is the newest that the report adds. `may_be_held` if its kernel's window was full or in recovery.
    pub fn handle_report(&mut self, now: Instant, record: &SentRecord, delays: Option<Delays>, may_be_held: bool) {
        if record.end_offset <= self.last_reported.end_offset {
            return;
        }
        let previous = std::mem::replace(&mut self.last_reported, *record);
        let (rtt, in_flight_bytes) = ((now - record.sent_at).as_secs_f64(), self.count_in_flight_bytes());
        let delay = match delays {
            Some(delays) => {
                if self.baseline.detect_longer_path(now, record, delays, self.estimator.get_capacity()) {
                    self.estimator.path_rtt = rtt;
                    self.estimator.restart(false);
                }
                let delay = self.baseline.record_report(now, record, delays, in_flight_bytes, &self.estimator);
                let sample = ReverseSample {
                    rtt: rtt - delay - f64::from(delays.latest_above_min) * 1e-6,
                    end_offset: record.end_offset,
                    interval: (record.sent_at - previous.sent_at).as_secs_f64(),
                };
                // A slow transfer has few acknowledgements, and a port's or a CPU's other links delay reports too.
                let may_test = self.may_have_narrow_uplink
                    && !self.estimator.is_narrow()
                    && self.is_transfer
                    && !self.is_port_limited()
                    && !self.is_cpu_busy();
                delay + self.reverse_queue.record_report(now, sample, may_test) - self.get_slack()
            }
            None => {
                self.baseline.cancel_probe(record);
                // The RTT includes the other direction's queue, so it can only show that this one has become shorter.
                self.estimator.queue_delay.min(rtt - self.estimator.path_rtt)
            }
        };
        // A step of delay that a kernel may have caused counts once the next report confirms it.
        let is_step = may_be_held && delay > self.estimator.queue_delay + MIN_STEP * self.estimator.get_round();
        self.is_step_pending = is_step && !self.is_step_pending;
        let (delay, delays) =
            if self.is_step_pending { (self.estimator.queue_delay, None) } else { (delay.max(0.0), delays) };
        if self.is_competing() || self.share_rate.is_finite() {
            self.loss_limit.lift_cap();
        }
        self.estimator.allowance = self.baseline.get_allowance();
        let byte_count = (record.end_offset - previous.end_offset) as f64;
        // A competing rate follows the delivered one, so a pause that counted as service time would halve it in each round.
        let max_interval = match self.baseline.has_drained_between(&previous, record) {
            true => byte_count / self.estimator.delivered_rate,
            false => f64::INFINITY,
        };
        let sample = estimator::Sample {
            rtt,
            queue_delay: delay,
            latest_delay: delay + delays.map_or(0.0, |it| f64::from(it.latest_above_min) * 1e-6),
            max_rise: delays.filter(|_| !may_be_held).map(|it| f64::from(it.max_rise) * 1e-6),
            interval: (record.sent_at - previous.sent_at).as_secs_f64().min(max_interval),
            byte_count,
            train_bytes: if delays.is_some() { record.train_bytes.into() } else { 0.0 },
            was_backlogged: record.underuse_count == previous.underuse_count,
            was_limited: (record.sent_at - self.limited_at).as_secs_f64() < self.estimator.get_round()
                && !self.reverse_queue.is_testing(),
        };
        let port_rate = self.get_port_rate();
        self.estimator.record_sample(&sample, self.loss_limit.get_rate(now).min(port_rate));
        if self.estimator.rate >= FOLLOW_FRACTION * port_rate && delay < self.estimator.get_target() {
            self.estimator.rate = (CAP_LEAD * port_rate).max(MIN_RATE);
        }
        let rate = self.estimator.rate;
        // The minimum of a report misses the packets that wait for part of the time.
        let delay = sample.latest_delay.min(delay + PACKET / rate);
        let predicted_delay = (delay + in_flight_bytes / rate - rtt).max(0.0);
        self.set_limits(now, self.estimator.get_pacing_rate(predicted_delay, self.estimator.get_round()));
        // Such a late report describes the path as it was, and the capacity may have dropped since.
        if rtt > LATE_REPORT_RTTS * self.estimator.get_rtt() + LATE_REPORT_MARGIN && !self.is_cpu_busy() {
            self.window = self.window.min(INITIAL_WINDOW_BYTES);
        }
        tracing::trace!(event = "report", pacing_rate = self.pacer.rate(), in_flight_bytes, estimator = ?self.estimator);
    }

    /// The delay that is not this link's to correct.
    fn get_slack(&self) -> f64 {
        self.pacer.coarse_burst.get_slack() + self.baseline.port_delay
    }

    /// The window only guards against a sudden drop in capacity.
    fn set_limits(&mut self, now: Instant, pacing_rate: f64) {
        self.own_rate = pacing_rate;
        let (estimator, max_rate) =
            (&self.estimator, self.loss_limit.get_rate(now).max(MIN_RATE).min(self.get_port_rate()));
        let train_length = if pacing_rate > self.get_port_rate() {
            1
        } else if estimator.is_probing() {
            3
        } else {
            1 + u8::from(self.baseline.is_observing())
        };
        self.pacer.set_rate(now, pacing_rate.max(MIN_RATE).min(max_rate), train_length);
        let queue_delay = estimator.allowance + estimator.get_target() + self.get_slack();
        // All that is in flight queues in a fade, so a transfer that has just had one keeps no margin for late reports.
        let report_count = if estimator.fade_time > 0.0 && self.is_transfer { 0.75 } else { 1.5 };
        let feedback_delay = estimator.path_rtt + report_count * estimator.get_round() / REPORTS_PER_ROUND;
        self.window = estimator.rate.min(max_rate) * (feedback_delay + queue_delay) + PACKET + self.pacer.get_sizes().1;
        let delivered_bytes = (self.last_reported.end_offset - self.start_offset) as f64;
        self.window = self.window.min(self.initial_window.min(estimator.get_unconfirmed_window()) + delivered_bytes);
        self.limit_window_to_probe();
    }

    fn limit_window_to_probe(&mut self) {
        if self.baseline.is_checking_competitor() {
            self.window = 1.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_keepalive_does_not_change_the_loss_cap() {
        let get_time = |milliseconds: u64| Instant::from_micros(milliseconds * 1000);
        let mut controller = RateController::new(Duration::from_millis(50));
        for index in 1..=2 {
            let (sent_at, end_offset) = (get_time(10_000 + 100 * index), 50_000 * index);
            let record = SentRecord {
                sent_at,
                end_offset,
                size: 1000,
                sending_rate: 5e5,
                was_bottleneck_hidden: true,
                ..SentRecord::default()
            };
            controller.record_loss(sent_at, &record);
        }
        controller.record_delivery(get_time(10_300), 50_000, get_time(10_300));
        let now = get_time(11_000);
        let expected_rate = controller.loss_limit.get_rate(now);
        assert!(expected_rate.is_finite() && expected_rate > 1e5);
        controller.record_loss(now, &SentRecord::for_keepalive(get_time(10_900)));
        assert_eq!(controller.loss_limit.get_rate(now), expected_rate);
    }
}
