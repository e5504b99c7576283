//! The two ends of one direction of a TCP connection, with Linux's timers and its windows counted in packets.
//!
//! The path never reorders packets, so an acknowledgement of one packet shows the fate of all earlier ones, as
//! selective acknowledgements do. Timers run only after a real loss: a spurious timeout is taken to be undone.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use weir_proto::{Instant, link::KernelState};

use super::PathLimits;

pub(super) const MAX_SEGMENT_SIZE: u64 = 1448;
const INITIAL_WINDOW: f64 = 10.0;
const MIN_WINDOW: f64 = 2.0;
const MIN_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_BACKOFF_EXPONENT: u32 = 6;
const CUBIC_SCALE: f64 = 0.4;
const CUBIC_DECREASE: f64 = 0.7;

/// How a kernel's congestion window follows loss.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TcpAlgorithm {
    Reno,
    Cubic,
    /// Reno, which the driver replaces by CUBIC after a loss on a long path.
    RenoThenCubic,
    /// Stands for BBR, without its pacing and its probes of the RTT: only a timeout reduces the window.
    LossTolerant,
}

#[derive(Debug, Clone)]
pub(crate) struct Packet {
    /// Counts transmissions, so a retransmission has a new one.
    pub number: u64,
    pub range: Range<u64>,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Acknowledgement {
    pub packet_number: u64,
    pub offset: u64,
}

struct Transmission {
    packet: Packet,
    sent_at: Instant,
    is_lost: bool,
}

/// A merged packet counts as the packets that it stands for.
fn count_packets(range: &Range<u64>) -> u64 {
    (range.end - range.start).div_ceil(MAX_SEGMENT_SIZE)
}

pub(super) struct Sender {
    algorithm: TcpAlgorithm,
    pub written_offset: u64,
    pub sent_offset: u64,
    pub acknowledged_offset: u64,
    in_flight: VecDeque<Transmission>,
    in_flight_count: u64,
    retransmissions: VecDeque<Range<u64>>,
    next_number: u64,
    retransmission_count: u32,
    /// One more than the number of the last packet that was lost or whose acknowledgement was.
    loss_end: u64,

    window: f64,
    threshold: f64,
    /// The most packets in flight in the current flight. A window that is not used does not grow.
    peak_count: (u64, u64),
    /// The window stays as it is until this packet has been acknowledged.
    recovery_end: u64,
    /// The time of the last reduction, and the window before it.
    cubic_epoch: (Instant, f64),

    rtt: Duration,
    rtt_variation: Duration,
    timer_started_at: Instant,
    has_sent_probe: bool,
    backoff_exponent: u32,
    /// `TCP_RTO_MAX_MS`, and its value at the last timeout. It does not shorten a running timer.
    pub max_timeout: Option<Duration>,
    applied_max_timeout: Duration,
}

impl Sender {
    pub fn new(algorithm: TcpAlgorithm, rtt: Duration) -> Self {
        Self {
            algorithm,
            written_offset: 0,
            sent_offset: 0,
            acknowledged_offset: 0,
            in_flight: VecDeque::new(),
            in_flight_count: 0,
            retransmissions: VecDeque::new(),
            next_number: 0,
            retransmission_count: 0,
            loss_end: 0,
            window: INITIAL_WINDOW,
            threshold: f64::INFINITY,
            peak_count: (0, 0),
            recovery_end: 0,
            cubic_epoch: (Instant::ZERO, 0.0),
            rtt,
            rtt_variation: Duration::ZERO,
            timer_started_at: Instant::ZERO,
            has_sent_probe: false,
            backoff_exponent: 0,
            max_timeout: None,
            applied_max_timeout: Duration::MAX,
        }
    }

    pub fn get_state(&self) -> KernelState {
        let window_bytes = self.window as u64 * MAX_SEGMENT_SIZE;
        KernelState {
            window_bytes,
            rtt: self.rtt,
            is_in_slow_start: self.window < self.threshold,
            lost_count: self.retransmission_count + self.retransmissions.len() as u32,
        }
    }

    /// Whether an acknowledgement can make it send.
    pub fn needs_acknowledgement(&self) -> bool {
        self.sent_offset < self.written_offset || !self.retransmissions.is_empty() || self.has_undetected_loss()
    }

    fn has_undetected_loss(&self) -> bool {
        self.in_flight.front().is_some_and(|first| first.packet.number < self.loss_end)
    }

    /// Returns the next packet that the window allows.
    pub fn take_packet(&mut self, now: Instant, limits: PathLimits) -> Option<Packet> {
        while self.retransmissions.pop_front_if(|range| range.end <= self.acknowledged_offset).is_some() {}
        if self.retransmissions.is_empty() && self.sent_offset == self.written_offset {
            return None;
        }
        if self.in_flight.is_empty() {
            self.restart_after_idle(now);
        }
        let window = if limits.has_window { self.window as u64 } else { u32::MAX.into() };
        let room = window.checked_sub(self.in_flight_count).filter(|&room| room > 0)?;
        self.retransmission_count += u32::from(!self.retransmissions.is_empty());
        let range = self.retransmissions.pop_front().unwrap_or_else(|| {
            let end = self.written_offset.min(self.sent_offset + limits.packet_size.min(room * MAX_SEGMENT_SIZE));
            std::mem::replace(&mut self.sent_offset, end)..end
        });
        // New data restarts the timer of the tail-loss probe.
        if self.in_flight.is_empty() || !self.has_sent_probe {
            self.timer_started_at = now;
        }
        Some(self.record_transmission(now, range))
    }

    fn restart_after_idle(&mut self, now: Instant) {
        let timeout_count = (now - self.timer_started_at).div_duration_f64(self.get_timeout()).floor();
        if timeout_count >= 1.0 && self.window > INITIAL_WINDOW && self.algorithm != TcpAlgorithm::LossTolerant {
            self.threshold = self.threshold.max(0.75 * self.window);
            self.window = (self.window * (-timeout_count).exp2()).max(INITIAL_WINDOW);
        }
    }

    fn record_transmission(&mut self, now: Instant, range: Range<u64>) -> Packet {
        self.in_flight_count += count_packets(&range);
        let packet = Packet { number: self.next_number, range };
        self.next_number += 1;
        let is_new_flight = self.in_flight.front().is_none_or(|first| first.packet.number >= self.peak_count.1);
        if is_new_flight || self.in_flight_count >= self.peak_count.0 {
            self.peak_count = (self.in_flight_count, self.next_number);
        }
        self.in_flight.push_back(Transmission { packet: packet.clone(), sent_at: now, is_lost: false });
        packet
    }

    /// The network reports a lost packet or acknowledgement. The sender acts only once it could have known.
    pub fn record_loss(&mut self, packet_number: u64, is_acknowledgement: bool) {
        self.loss_end = self.loss_end.max(packet_number + 1);
        let index = self.in_flight.front().and_then(|first| packet_number.checked_sub(first.packet.number));
        if let Some(transmission) = index.and_then(|index| self.in_flight.get_mut(index as usize)) {
            transmission.is_lost |= !is_acknowledgement;
        }
    }

    pub fn handle_acknowledgement(&mut self, now: Instant, acknowledgement: Acknowledgement) {
        self.acknowledged_offset = self.acknowledged_offset.max(acknowledgement.offset);
        while let Some(Transmission { packet, sent_at, is_lost }) =
            self.in_flight.pop_front_if(|first| first.packet.number <= acknowledgement.packet_number)
        {
            self.in_flight_count -= count_packets(&packet.range);
            if packet.number == acknowledgement.packet_number {
                let sample = now - sent_at;
                self.rtt_variation = (self.rtt_variation * 3 + sample.abs_diff(self.rtt)) / 4;
                self.rtt = (self.rtt * 7 + sample) / 8;
            }
            if packet.number >= self.recovery_end {
                if is_lost {
                    self.reduce_window(now);
                    self.recovery_end = self.next_number;
                } else {
                    self.grow_window(now, count_packets(&packet.range) as f64);
                }
            }
            if is_lost {
                self.retransmissions.push_back(packet.range);
            }
        }
        (self.timer_started_at, self.has_sent_probe, self.backoff_exponent) = (now, false, 0);
        self.applied_max_timeout = Duration::MAX;
    }

    fn reduce_window(&mut self, now: Instant) {
        if self.algorithm == TcpAlgorithm::LossTolerant {
            return;
        }
        let is_yielding = self.window < self.cubic_epoch.1;
        self.cubic_epoch = (now, self.window * if is_yielding { (1.0 + CUBIC_DECREASE) / 2.0 } else { 1.0 });
        let factor = if self.algorithm == TcpAlgorithm::Cubic { CUBIC_DECREASE } else { 0.5 };
        self.threshold = (self.window * factor).max(MIN_WINDOW);
        self.window = self.threshold;
        if self.algorithm == TcpAlgorithm::RenoThenCubic && self.get_state().prefers_cubic() {
            (self.algorithm, self.cubic_epoch.1) = (TcpAlgorithm::Cubic, self.window);
        }
    }

    fn grow_window(&mut self, now: Instant, packet_count: f64) {
        let peak_count = self.peak_count.0 as f64;
        if self.window < self.threshold {
            self.window = (self.window + packet_count).min(self.threshold).min(self.window.max(2.0 * peak_count));
        } else if peak_count >= self.window.floor() {
            let increase_per_rtt = match self.algorithm {
                TcpAlgorithm::Reno | TcpAlgorithm::RenoThenCubic | TcpAlgorithm::LossTolerant => 1.0,
                TcpAlgorithm::Cubic => {
                    let (start, plateau) = self.cubic_epoch;
                    let plateau_time = ((plateau - self.threshold).max(0.0) / CUBIC_SCALE).cbrt();
                    let time = (now - start + self.rtt).as_secs_f64() - plateau_time;
                    let reno_increase = 3.0 * (1.0 - CUBIC_DECREASE) / (1.0 + CUBIC_DECREASE);
                    let reno_window = self.threshold + reno_increase * (now - start).div_duration_f64(self.rtt);
                    let target = (plateau.max(self.threshold) + CUBIC_SCALE * time.powi(3)).max(reno_window);
                    (target - self.window).clamp(0.01, self.window / 2.0)
                }
            };
            self.window += packet_count * increase_per_rtt / self.window;
        }
    }

    fn get_timeout(&self) -> Duration {
        self.rtt + (4 * self.rtt_variation).max(MIN_TIMEOUT)
    }

    /// When the tail-loss probe or the retransmission timeout is due.
    pub fn get_deadline(&self) -> Instant {
        if !self.has_undetected_loss() {
            return Instant::NEVER;
        }
        let timeout = (self.get_timeout() * (1 << self.backoff_exponent)).min(self.applied_max_timeout);
        // The acknowledgement of a lone packet may be delayed.
        let margin = if self.in_flight_count == 1 { MIN_TIMEOUT } else { Duration::from_millis(2) };
        let deadline = self.timer_started_at + if self.has_sent_probe { timeout } else { 2 * self.rtt + margin };
        deadline.min(self.timer_started_at + timeout)
    }

    /// Returns the tail-loss probe. After a retransmission timeout, `take_packet` has the retransmissions.
    pub fn handle_deadline(&mut self, now: Instant) -> Option<Packet> {
        (self.timer_started_at, self.applied_max_timeout) = (now, self.max_timeout.unwrap_or(Duration::MAX));
        if !std::mem::replace(&mut self.has_sent_probe, true) {
            let range = self.in_flight.back()?.packet.range.clone();
            self.retransmission_count += 1;
            return Some(self.record_transmission(now, range));
        }
        if self.backoff_exponent == 0 {
            self.reduce_window(now);
        }
        (self.window, self.in_flight_count) = (1.0, 0);
        self.backoff_exponent = (self.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT);
        self.retransmissions.extend(self.in_flight.drain(..).map(|transmission| transmission.packet.range));
        let mut ranges = Vec::from(std::mem::take(&mut self.retransmissions));
        ranges.sort_by_key(|range| range.start);
        ranges.dedup();
        self.retransmissions = ranges.into();
        None
    }
}

#[derive(Default)]
pub(super) struct Receiver {
    /// All bytes before it have arrived.
    pub offset: u64,
    /// The end of each range that has arrived behind a gap, by its start.
    early_ranges: BTreeMap<u64, u64>,
}

impl Receiver {
    pub fn handle_packet(&mut self, Packet { number, range }: Packet) -> Acknowledgement {
        if range.start > self.offset {
            self.early_ranges.insert(range.start, range.end);
        } else {
            self.offset = self.offset.max(range.end);
            while let Some(first) = self.early_ranges.first_entry().filter(|first| *first.key() <= self.offset) {
                self.offset = self.offset.max(first.remove());
            }
        }
        Acknowledgement { packet_number: number, offset: self.offset }
    }
}
