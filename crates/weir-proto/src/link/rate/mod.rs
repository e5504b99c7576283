//! Paces a link's records so that the queue at the bottleneck stays short.
//!
//! The peer reports the one-way delay of the records themselves. From those the controller estimates its share of the
//! bottleneck, and sends at that rate, corrected by the queue that it predicts for the present. It asks the kernel
//! nothing, so it behaves the same on every system, through a proxy and in the simulator.
//!
//! `journal/congestion-control.md` has the measurements. Times are in seconds and rates in bytes per second.

mod baseline;
mod coarse_burst;
mod estimator;
mod loss_limit;

use std::time::Duration;

pub(super) use self::baseline::PingBaseline;
use self::{baseline::Baseline, coarse_burst::CoarseBurst, estimator::Estimator, loss_limit::LossLimit};
use crate::{
    Instant, TokenBucket,
    wire::{Delays, MAX_RECORD_SIZE},
};

/// The plaintext of a TLS record that fills one TCP packet on an Ethernet path.
pub(super) const PACKET_SIZE: usize = 1426;
const PACKET: f64 = PACKET_SIZE as f64;
/// TCP's, in packets.
pub(super) const INITIAL_WINDOW: f64 = 10.0;
const MIN_RATE: f64 = 3.0 * PACKET;

/// A burst is this much of the rate, in whole packets. A wake-up may be twice as late without loss of throughput.
const BURST_TIME: f64 = 0.001;
const REPORTS_PER_ROUND: f64 = 5.0;
/// The pacing rate is set to reach the target within this many rounds.
const CORRECTION_ROUNDS: f64 = 0.58;
/// The range of the pacing rate, relative to the estimated rate.
const MIN_GAIN: f64 = 0.1;
const MAX_GAIN: f64 = 1.22;
/// The window has room for a queue of this many times the target.
const WINDOW_TARGETS: f64 = 1.35;
/// A single report is believed to show a rise of at most this many times the target. More is often a retransmission.
const OUTLIER_TARGETS: f64 = 1.8;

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
    /// The running total of paced bytes, with this record.
    pub end_offset: u64,
    pub size: u32,
    /// The bytes that were written directly ahead of it.
    burst_bytes: u32,
    /// The running total of the times that the link has sent less than the controller allowed.
    underuse_count: u32,
    sending_rate: f32,
    was_accelerating: bool,
}

#[derive(Debug)]
pub(super) struct RateController {
    baseline: Baseline,
    estimator: Estimator,
    loss_limit: LossLimit,
    coarse_burst: CoarseBurst,
    pacer: TokenBucket,
    pacing_rate: f64,
    window: f64,
    /// The newest report's queueing delay, unfiltered.
    latest_delay: f64,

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
            coarse_burst: CoarseBurst::default(),
            pacer: TokenBucket::new(MIN_RATE, PACKET),
            pacing_rate: MIN_RATE,
            window: INITIAL_WINDOW * PACKET,
            latest_delay: 0.0,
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

    /// Returns the size of a record and of a burst. Longer bursts are trains, whose spacing on arrival shows the
    /// bottleneck's rate.
    fn get_sizes(&self) -> (f64, f64) {
        let burst = (self.estimator.rate * BURST_TIME / PACKET).floor().max(1.0) * PACKET;
        let train_length =
            if self.estimator.is_probing() { 3.0 } else { 1.0 + f64::from(self.baseline.is_observing()) };
        let (min_record, min_burst) = self.coarse_burst.get_sizes(self.estimator.rate);
        (burst.max(min_record).min(MAX_RECORD_SIZE as f64), (burst * train_length).max(min_burst))
    }

    fn get_bucket_size(&self) -> f64 {
        self.pacing_rate * (2.0 * BURST_TIME + self.coarse_burst.get_slack())
    }

    pub fn get_batch_size(&self) -> usize {
        (self.get_sizes().1 + self.get_bucket_size() + PACKET) as usize
    }

    fn count_burst_bytes(&self, now: Instant) -> u32 {
        if now == self.last_sent.sent_at { self.last_sent.burst_bytes + self.last_sent.size } else { 0 }
    }

    /// Returns the size of the record that may be sent now, and whether it should ask for a report.
    pub fn poll_record(&mut self, now: Instant) -> Option<(usize, bool)> {
        if self.is_idle(now) && self.count_in_flight_bytes() < self.window && now >= self.baseline.drain_end() {
            self.restart(now);
        }
        let (record_size, burst_size) = self.get_sizes();
        let burst_bytes = f64::from(self.count_burst_bytes(now));
        let is_in_burst = burst_bytes > 0.0 && burst_bytes + record_size <= burst_size;
        let has_tokens = self.pacer.refill(now) > 0 && now >= self.baseline.drain_end();
        if self.is_window_full() || !(is_in_burst || has_tokens) {
            self.limited_at = now;
            return None;
        }
        let ends_burst = burst_bytes + 2.0 * record_size > burst_size;
        Some((record_size as usize, self.is_report_due(now, record_size, ends_burst)))
    }

    /// Each report costs both sides a system call, so a link that nothing limits asks for few.
    fn is_report_due(&self, now: Instant, record_size: f64, ends_burst: bool) -> bool {
        let round = self.estimator.get_round();
        let elapsed_rounds = (now - self.last_requested.sent_at).as_secs_f64() / round;
        let unrequested_bytes = (self.last_sent.end_offset - self.last_requested.end_offset) as f64 + record_size;
        let min_rounds = match (now - self.limited_at).as_secs_f64() < round {
            true if !ends_burst => f64::INFINITY,
            true if unrequested_bytes > 2.0 * PACKET => 1.0 / REPORTS_PER_ROUND,
            true => 0.75,
            false => 4.0,
        };
        let would_block = self.count_in_flight_bytes() + record_size >= self.window && !self.is_awaiting_report();
        elapsed_rounds >= min_rounds || unrequested_bytes >= self.window / 2.0 || would_block
    }

    /// After a pause the path may have changed, and the kernel starts from its initial window too.
    fn restart(&mut self, now: Instant) {
        self.baseline.restart(now);
        self.estimator.restart();
        self.last_sent = SentRecord { sent_at: now, end_offset: self.last_sent.end_offset, ..SentRecord::default() };
        self.limited_at = now;
        self.record_underuse();
        self.set_limits(now, self.estimator.rate);
    }

    pub fn record_sent(&mut self, now: Instant, byte_count: usize, is_report_requested: bool) -> SentRecord {
        let in_flight_bytes = self.count_in_flight_bytes() + byte_count as f64;
        self.last_sent = SentRecord {
            sent_at: now,
            end_offset: self.last_sent.end_offset + byte_count as u64,
            size: byte_count as u32,
            burst_bytes: self.count_burst_bytes(now),
            underuse_count: self.underuse_count,
            sending_rate: self.pacing_rate.min(in_flight_bytes / self.estimator.get_rtt()) as f32,
            was_accelerating: self.estimator.is_accelerating(),
        };
        if is_report_requested {
            self.last_requested = self.last_sent;
        }
        self.pacer.spend(byte_count);
        // A competing link's queue changes too fast to be predicted, so it waits for all that is in flight.
        let margin = if self.baseline.is_competing() { self.estimator.path_rtt + 0.2 * self.latest_delay } else { 0.0 };
        self.baseline.start_due_drain(now, self.latest_delay + margin + 3.0 * self.estimator.get_target());
        self.last_sent
    }

    pub fn record_underuse(&mut self) {
        self.underuse_count = self.underuse_count.wrapping_add(1);
    }

    /// A report ends a wait for the window.
    pub fn get_retry_time(&self) -> Instant {
        if self.is_window_full() {
            return Instant::NEVER;
        }
        self.pacer.get_ready_time(1).max(self.baseline.drain_end())
    }

    pub fn record_loss(&mut self, now: Instant, record: &SentRecord) {
        if self.baseline.is_competing() {
            self.loss_limit.record_competing_loss(now, record, self.estimator.get_rtt());
        } else if self.loss_limit.record_loss(now, record, self.estimator.get_rtt()) {
            self.estimator.reduce_target();
        }
    }

    /// Called before [`Self::handle_report`], with whether the CPU at either end is saturated.
    pub fn adapt_burst(&mut self, is_cpu_saturated: bool, delays: Delays) {
        self.coarse_burst.record_report(is_cpu_saturated, delays);
    }

    pub fn seed_baseline(&mut self, pings: PingBaseline, delays: Delays) {
        self.baseline.seed(pings, delays);
    }

    /// `record` is the newest that the report adds, and `byte_count` the size of all that it adds.
    pub fn handle_report(&mut self, now: Instant, record: &SentRecord, byte_count: u64, delays: Option<Delays>) {
        self.loss_limit.record_delivery(byte_count as f64);
        if record.end_offset <= self.last_reported.end_offset {
            return;
        }
        let previous = std::mem::replace(&mut self.last_reported, *record);
        let Some(delays) = delays else { return };
        let (rtt, in_flight_bytes) = ((now - record.sent_at).as_secs_f64(), self.count_in_flight_bytes());
        let was_competing = self.baseline.is_competing();
        let delay = self.baseline.record_report(now, record, delays, in_flight_bytes, &self.estimator);
        let delay = (delay - self.coarse_burst.get_slack()).max(0.0);
        if was_competing != self.baseline.is_competing() {
            self.loss_limit.clear();
        }
        self.estimator.set_allowance(self.baseline.get_allowance());
        let max_delay = self.latest_delay + OUTLIER_TARGETS * self.estimator.get_target();
        self.latest_delay = delay;
        let sample = estimator::Sample {
            rtt,
            queue_delay: delay.min(max_delay),
            latest_delay: delay + f64::from(delays.latest_above_min) * 1e-6,
            max_rise: f64::from(delays.max_rise) * 1e-6,
            interval: (record.sent_at - previous.sent_at).as_secs_f64(),
            byte_count: (record.end_offset - previous.end_offset) as f64,
            train_bytes: record.burst_bytes.into(),
            was_backlogged: record.underuse_count == previous.underuse_count,
            was_limited: (record.sent_at - self.limited_at).as_secs_f64() < self.estimator.get_round(),
        };
        self.estimator.record_sample(&sample, self.loss_limit.get_window(now));
        let Estimator { rate, allowance, .. } = self.estimator;
        let predicted_delay = (delay + in_flight_bytes / rate - rtt).max(0.0);
        let error = self.estimator.get_target() + allowance - predicted_delay;
        let gain = (1.0 + error / (CORRECTION_ROUNDS * self.estimator.get_round())).clamp(MIN_GAIN, MAX_GAIN);
        self.set_limits(now, rate * gain);
        tracing::trace!(event = "report", pacing_rate = self.pacing_rate, in_flight_bytes, estimator = ?self.estimator);
    }

    /// The window only guards against a sudden drop in capacity.
    fn set_limits(&mut self, now: Instant, pacing_rate: f64) {
        let (estimator, loss_window) = (&self.estimator, self.loss_limit.get_window(now));
        let queue_delay = estimator.allowance + WINDOW_TARGETS * estimator.get_target() + self.coarse_burst.get_slack();
        let feedback_delay = estimator.path_rtt + 1.5 * estimator.get_round() / REPORTS_PER_ROUND;
        self.window =
            (estimator.rate * (feedback_delay + queue_delay)).min(1.5 * loss_window) + PACKET + self.get_sizes().1;
        self.pacing_rate = pacing_rate.min(loss_window / estimator.get_rtt()).max(MIN_RATE);
        self.pacer.set_rate(now, self.pacing_rate, self.get_bucket_size());
    }
}
