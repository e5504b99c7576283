//! When a link sends its pings, and what it remembers about each.

use std::time::Duration;

use super::{CELL, CongestionController, IDLE_THRESHOLD};
use crate::Instant;

const PROBES_PER_ROUND: f64 = 8.0;
const LOSSY_PROBES_PER_ROUND: f64 = 4.0;
const UNPACED_PROBES_PER_ROUND: f64 = 1.0;
/// Above this rate the CPU time of pings matters, and a burst is as long as it may be.
const FAST_RATE: f64 = 2.5e8;
/// A ping takes about 110 bytes of the link, so this keeps their share near 1%.
pub(super) const BYTES_PER_PROBE: f64 = 10.0 * CELL;
pub(super) const MAX_PROBE_COUNT: usize = 64;

/// What the sender knew when it sent a ping.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Probe {
    pub sent_at: Instant,
    /// The running total of bytes that had left this machine.
    pub wire_bytes: u64,
    /// Those of them that left directly before the ping.
    pub burst_bytes: u64,
    pub rate: f64,
    /// Since the previous probe, cells waited for the pacer.
    pub was_paced: bool,
    /// Since the previous probe, the pacer allowed more than the application or the kernel could send.
    pub was_underused: bool,
    /// The link had no transfer in progress, so it has no queue of its own.
    pub was_idle: bool,
    pub was_competing: bool,
    pub ends_drain: bool,
}

impl Probe {
    /// The time of this probe's burst, and the running total of bytes before it.
    pub fn get_position(&self) -> (Instant, u64) {
        (self.sent_at, self.wire_bytes - self.burst_bytes)
    }
}

impl CongestionController {
    pub(super) fn get_probe_interval(&self) -> f64 {
        let round = self.get_round() + self.estimator.queue_delay();
        let probe_count = if self.socket.in_flight_bytes.is_some() {
            // Under loss the interactive connection's own congestion window is about ten packets.
            LOSSY_PROBES_PER_ROUND
        } else if self.estimator.is_growing() && self.next_probe.was_paced {
            // The bottleneck has room for more pings, and they measure how much.
            return (round / (2.0 * PROBES_PER_ROUND)).max(0.001);
        } else {
            PROBES_PER_ROUND
        };
        // A ping and its pong cost four system calls. A link that nothing has paced lately needs few of them.
        let is_paced = (self.last_active_at - self.last_paced_at).as_secs_f64() < round.max(IDLE_THRESHOLD);
        let min_interval = if self.estimator.rate() > FAST_RATE { 0.002 } else { 0.001 };
        let probe_count = if is_paced { probe_count } else { UNPACED_PROBES_PER_ROUND };
        (round / probe_count).clamp(min_interval, 0.06).max((BYTES_PER_PROBE / self.estimator.rate()).min(round / 2.0))
    }

    /// Probing goes on while sending is held back, or nothing would show that the queue has drained.
    pub(super) fn get_held_probe_time(&self) -> Instant {
        if self.probes.len() >= MAX_PROBE_COUNT {
            return Instant::NEVER;
        }
        let burst_interval = self.get_min_burst() / self.estimator.rate();
        let timeout = (2.0 * self.get_probe_interval().max(burst_interval)).max(self.get_round() / 4.0);
        self.last_probe.sent_at + Duration::from_secs_f64(timeout)
    }

    pub fn is_probe_due(&self, now: Instant, is_paced: bool) -> bool {
        if let Some(ping_time) = self.drain.get_ping_time() {
            return now >= ping_time;
        }
        let unprobed_bytes = (self.get_wire_bytes() - self.last_probe.wire_bytes) as f64;
        let is_worthwhile = unprobed_bytes >= if is_paced { CELL } else { 4.0 * CELL }
            && (now - self.last_probe.sent_at).as_secs_f64() >= self.get_probe_interval();
        let follows_burst = now == self.last_burst.sent_at && (is_worthwhile || self.next_probe.was_idle);
        (follows_burst && self.probes.len() < MAX_PROBE_COUNT) || (is_paced && now >= self.get_held_probe_time())
    }

    /// Every ping is a probe.
    pub fn record_probe(&mut self, now: Instant) {
        let wire_bytes = self.get_wire_bytes();
        let follows_burst = now == self.last_burst.sent_at;
        self.last_probe = Probe {
            sent_at: now,
            wire_bytes,
            burst_bytes: if follows_burst { wire_bytes.saturating_sub(self.last_burst.wire_bytes) } else { 0 },
            rate: self.estimator.rate(),
            was_idle: self.next_probe.was_idle || self.is_idle(now),
            was_competing: self.drain.is_competing(),
            ends_drain: self.drain.record_ping(now),
            ..std::mem::take(&mut self.next_probe)
        };
        if self.probes.len() > MAX_PROBE_COUNT {
            self.probes.pop_back();
        }
        self.probes.push_back(self.last_probe);
    }
}
