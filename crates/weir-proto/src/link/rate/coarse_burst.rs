//! Lengthens a link's bursts while the CPU at either end is saturated.
//!
//! A millisecond of a slow flow is one packet, and thousands of those cost a relay more in system calls than in bytes.
//! Longer bursts add a queue only on a slow path, so their spacing on arrival limits them.
//! `journal/round-priorities.md` has the measurements.

use super::PACKET;
use crate::wire::Delays;

/// One turn of link credit, with its headers.
const MAX_BURST_SIZE: f64 = 132.0 * 1024.0;
/// A burst is at most this much of the rate, so that a flow never looks idle.
const MAX_BURST_TIME: f64 = 0.8;
/// A burst that takes longer than this to arrive is shortened.
const MAX_DISPERSION_MICROS: f64 = 5000.0;
/// A burst beyond this size gains less, and may take less time.
const SHORT_BURST_SIZE: f64 = 32.0 * 1024.0;
const MAX_LONG_DISPERSION_MICROS: f64 = 1000.0;
/// A saturated worker serves a link about this late.
const MAX_SLACK: f64 = 0.02;

#[derive(Debug, Default)]
pub(super) struct CoarseBurst {
    /// 0 unless a CPU is saturated.
    size: f64,
}

impl CoarseBurst {
    pub fn record_report(&mut self, is_cpu_saturated: bool, delays: Delays) {
        // The size at which a burst would take `micros` to arrive.
        let scale_size = |micros: f64| self.size * (micros / f64::from(delays.latest_above_min)).clamp(0.5, 4.0);
        let size = scale_size(MAX_DISPERSION_MICROS).min(SHORT_BURST_SIZE).max(scale_size(MAX_LONG_DISPERSION_MICROS));
        self.size = if is_cpu_saturated { size.clamp(PACKET, MAX_BURST_SIZE) } else { 0.0 };
    }

    /// Returns the delay that is put down to the CPU and not to the path. It is small on a path that limits bursts.
    pub fn get_slack(&self) -> f64 {
        MAX_SLACK * (self.size / SHORT_BURST_SIZE).min(1.0)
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

    /// Returns the largest burst of the last 20 of 40 reports.
    fn find_burst_size(is_cpu_saturated: bool, rate: f64, bottleneck_rate: f64) -> f64 {
        let mut burst = CoarseBurst::default();
        let send_burst = |_| {
            let (record_size, size) = burst.get_sizes(rate);
            let latest_above_min = ((size - record_size) / bottleneck_rate * 1e6) as u32;
            burst.record_report(is_cpu_saturated, Delays { min: 0, latest_above_min, max_rise: 0 });
            size
        };
        (0..40).map(send_burst).collect::<Vec<_>>().split_off(20).into_iter().fold(0.0, f64::max)
    }

    #[test]
    fn bursts_grow_only_under_saturation_and_only_as_far_as_the_path_and_the_rate_allow() {
        assert_eq!(find_burst_size(false, 1e6, 1e9), 0.0);
        assert!(find_burst_size(true, 2e5, 1e9) > MAX_BURST_SIZE - PACKET);
        assert!(find_burst_size(true, 1e4, 1e9) <= 1e4 * MAX_BURST_TIME);
        for bottleneck_rate in [250e3, 625e3, 2.5e6] {
            let queue_delay = find_burst_size(true, 0.9 * bottleneck_rate, bottleneck_rate) / bottleneck_rate;
            assert!(queue_delay < 0.015, "{queue_delay} s at {bottleneck_rate} bytes/s");
        }
    }
}
