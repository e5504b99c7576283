//! Keeps the queue at the relays short while a paced channel carries datagrams.
//!
//! A relay cannot drop a cell, so the excess of a fast flow must wait at its sender, which drops what is old. A transfer
//! prefers the margin of [`super::window`], so this limit applies only while datagrams are in flight.

use std::time::Duration;

/// The queue that the least delayed request of a round trip may meet.
const TARGET_DELAY: Duration = Duration::from_millis(15);
/// A TCP retransmission delays the requests of a round or two, so only this many late rounds in a row are a queue.
const LATE_ROUND_COUNT: u8 = 3;
const MIN_SIZE: u64 = 4 << 10;

#[derive(Debug, Default)]
pub(super) struct DatagramLimit {
    /// The channel's offset after the latest datagram.
    pub end_offset: u64,
    size: Option<u64>,
    /// The part of `size` that the path delivers in `TARGET_DELAY`.
    step_fraction: f64,
    /// The fraction by which `size` grew in the last round. It doubles while most requests are timely, and a late round
    /// undoes it.
    growth: f64,
    /// A round lasts until this offset has been acknowledged.
    round_end: u64,
    /// Whether a request of this round has met the target, and whether one has used most of `size`.
    has_met_target: bool,
    is_used: bool,
    /// The requests of this round that have met the target, minus those that have missed it.
    timely_surplus: i64,
    /// The rounds in a row without a timely request, and the largest size that one of theirs has justified.
    late_round_count: u8,
    justified_size: u64,
}

impl DatagramLimit {
    pub fn get_size(&self) -> u64 {
        self.size.unwrap_or(u64::MAX)
    }

    /// Returns the most bytes between two requests. Each answer releases that many at once.
    pub fn get_step_size(&self) -> u64 {
        self.size.map_or(u64::MAX, |size| (size as f64 * self.step_fraction) as u64)
    }

    /// Lifts the limit if the channel sends other data, with only bytes from `acknowledged` on in flight.
    pub fn record_segment(&mut self, acknowledged: u64) {
        if self.end_offset <= acknowledged {
            *self = Self::default();
        }
    }

    /// The request at `offset` left with `in_flight` bytes, and its answer took `delay`. `requested` is the newest one.
    pub fn record_answer(&mut self, (offset, requested): (u64, u64), in_flight: u64, delay: Duration, rtt: Duration) {
        if self.end_offset == 0 {
            return;
        }
        let gain = (rtt + TARGET_DELAY).div_duration_f64(delay);
        self.justified_size = self.justified_size.max((in_flight as f64 * gain) as u64);
        self.has_met_target |= gain >= 1.0;
        self.timely_surplus += if gain >= 1.0 { 1 } else { -1 };
        self.is_used |= in_flight >= self.get_size() / 4 * 3;
        if offset <= self.round_end {
            return;
        }
        self.step_fraction = TARGET_DELAY.div_duration_f64(rtt + TARGET_DELAY).min(0.25);
        self.late_round_count = if self.has_met_target { 0 } else { (self.late_round_count + 1) % LATE_ROUND_COUNT };
        if !self.has_met_target {
            let growth = std::mem::take(&mut self.growth);
            self.size = match self.late_round_count {
                0 => Some(self.justified_size.max(MIN_SIZE)),
                _ => self.size.map(|size| (size as f64 / (1.0 + growth)) as u64),
            };
        } else if let Some(size) = self.size.as_mut().filter(|_| self.is_used) {
            self.growth = match self.timely_surplus > 0 {
                true => (2.0 * self.growth).clamp(self.step_fraction / 4.0, 1.0),
                false => self.step_fraction / 16.0,
            };
            *size += (*size as f64 * self.growth) as u64;
        }
        self.justified_size = if self.late_round_count == 0 { 0 } else { self.justified_size };
        (self.round_end, self.has_met_target, self.is_used, self.timely_surplus) = (requested, false, false, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the factor by which the size grows in eight rounds whose answers take `delays_ms`.
    fn measure_growth(delays_ms: [u64; 4]) -> f64 {
        let (size, rtt) = (60_000, Duration::from_millis(80));
        let mut limit = DatagramLimit { end_offset: u64::MAX, size: Some(size), round_end: 3, ..Default::default() };
        for (offset, delay_ms) in (1..=32).zip(delays_ms.into_iter().cycle()) {
            limit.record_answer((offset, offset + 3), limit.get_size(), Duration::from_millis(delay_ms), rtt);
        }
        limit.get_size() as f64 / size as f64
    }

    #[test]
    fn one_timely_request_in_each_round_does_not_accelerate_growth() {
        assert!((1.0..1.1).contains(&measure_growth([110, 92, 110, 110])));
        assert!(measure_growth([85, 85, 110, 85]) > 4.0);
    }
}
