//! Lengthens a link's bursts while the CPU at either end is busy.
//!
//! A millisecond of a slow flow is one packet, and thousands of those cost a host more than their bytes do. A link that
//! backs off would then add to that load. Longer bursts add a queue only on a slow path, so their spacing on arrival
//! limits them. `journal/round-priorities.md` and `journal/full-size.md` have the measurements.

use super::PACKET;
use crate::wire::CpuUse;

/// One turn of link credit, with its headers.
const MAX_BURST_SIZE: f64 = 132.0 * 1024.0;
/// A burst is at most this much of the rate, so that a flow never looks idle.
const MAX_BURST_TIME: f64 = 0.8;
/// A burst that takes longer than this to arrive is shortened.
const MAX_SPAN_MICROS: f64 = 2000.0;
/// A receiver with a full CPU is often descheduled within a burst. That burst counts as no longer than this, or one in
/// twenty would shorten them all and take away the slack. On a slow path every burst is long, so those still shrink.
const MAX_SATURATED_SPAN_MICROS: f64 = 3.0 * MAX_SPAN_MICROS;
const SPAN_DECAY: f64 = 0.9;
/// A single packet has no spacing, so the size grows by this much for each report until a burst has two.
const PROBE_STEP: f64 = PACKET / 16.0;
/// A busy worker serves a link up to this late.
const MAX_SLACK: f64 = 0.02;

/// Returns the part of a burst's span that counts as the path's.
pub(super) fn limit_span(span_micros: f64, cpu_use: CpuUse) -> f64 {
    if cpu_use == CpuUse::Saturated { span_micros.min(MAX_SATURATED_SPAN_MICROS) } else { span_micros }
}

#[derive(Debug, Default)]
pub(super) struct CoarseBurst {
    /// 0 unless a CPU is busy.
    size: f64,
    /// Decaying sums over recent bursts. Wi-Fi delivers most short bursts at once, so only their ratio shows its rate.
    train_bytes: f64,
    span_micros: f64,
}

impl CoarseBurst {
    /// `train_bytes` directly followed the first record of a burst, and arrived within `span_micros` of it.
    pub fn record_report(&mut self, is_cpu_busy: bool, train_bytes: f64, span_micros: f64) {
        let size = if train_bytes > 0.0 {
            self.train_bytes = SPAN_DECAY * self.train_bytes + train_bytes;
            self.span_micros = SPAN_DECAY * self.span_micros + span_micros;
            (self.train_bytes * MAX_SPAN_MICROS / self.span_micros).min(2.0 * self.size)
        } else {
            self.size.max((self.size + PROBE_STEP).min(2.0 * PACKET))
        };
        self.size = if is_cpu_busy { size.clamp(PACKET, MAX_BURST_SIZE) } else { 0.0 };
    }

    /// Returns the delay that is put down to the CPU and not to the path. It is small on a path that limits bursts.
    pub fn get_slack(&self) -> f64 {
        MAX_SLACK * (self.size / MAX_BURST_SIZE).powi(2)
    }

    /// Returns the least size of a record and of a burst. A burst has several records, so that it has a spacing.
    pub fn get_sizes(&self, rate: f64) -> (f64, f64) {
        let packet_count = (self.size.min(rate * MAX_BURST_TIME) / PACKET).floor();
        ((packet_count / 4.0).floor() * PACKET, packet_count * PACKET)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the largest burst of the last 40 of 80 reports. Every other one is requested by a burst's first record.
    fn find_burst_size(is_cpu_busy: bool, rate: f64, bottleneck_rate: f64) -> f64 {
        let mut burst = CoarseBurst::default();
        let send_burst = |index: u32| {
            let (record_size, size) = burst.get_sizes(rate);
            let train_bytes = (size - record_size.max(PACKET)).max(0.0) * f64::from(index % 2);
            burst.record_report(is_cpu_busy, train_bytes, train_bytes / bottleneck_rate * 1e6);
            size
        };
        (0..80).map(send_burst).collect::<Vec<_>>().split_off(40).into_iter().fold(0.0, f64::max)
    }

    #[test]
    fn bursts_grow_only_for_a_busy_cpu_and_only_as_far_as_the_path_and_the_rate_allow() {
        assert_eq!(find_burst_size(false, 1e6, 1e9), 0.0);
        assert!(find_burst_size(true, 2e5, 1e9) > MAX_BURST_SIZE - PACKET);
        assert!(find_burst_size(true, 1e4, 1e9) <= 1e4 * MAX_BURST_TIME);
        for bottleneck_rate in [250e3, 625e3, 2.5e6] {
            let queue_delay = find_burst_size(true, 0.9 * bottleneck_rate, bottleneck_rate) / bottleneck_rate;
            assert!(queue_delay < 0.015, "{queue_delay} s at {bottleneck_rate} bytes/s");
        }
    }

    /// Returns the last of 200 bursts to a saturated receiver, which pauses for 40 ms within every tenth.
    fn find_saturated_burst_size(bottleneck_rate: f64) -> f64 {
        let mut burst = CoarseBurst { size: MAX_BURST_SIZE, ..CoarseBurst::default() };
        for index in 1..=200 {
            let train_bytes = burst.size * 0.75;
            let span = train_bytes / bottleneck_rate * 1e6 + if index % 10 == 0 { 40_000.0 } else { 0.0 };
            burst.record_report(true, train_bytes, limit_span(span, CpuUse::Saturated));
        }
        burst.size
    }

    #[test]
    fn pauses_of_a_saturated_receiver_do_not_shorten_bursts_and_a_slow_path_does() {
        assert_eq!(find_saturated_burst_size(1e9), MAX_BURST_SIZE);
        for bottleneck_rate in [250e3, 625e3, 2.5e6] {
            let queue_delay = find_saturated_burst_size(bottleneck_rate) / bottleneck_rate;
            assert!(queue_delay < 0.015, "{queue_delay} s at {bottleneck_rate} bytes/s");
        }
    }
}
