//! Measures the rate of a session's paced lanes, to tell whether its path limits a transfer.

use std::time::Duration;

use crate::Instant;

/// The length of a measurement period, which covers the bulk window.
const PERIOD_RTT_COUNT: u32 = 4;
/// A transfer is in slow start while each period's rate is this many times the previous one's.
const MIN_GROWTH_FACTOR: f64 = 1.25;
/// Slow start needs about ten round trips to reach this, and a path with 1% loss stays below it.
const HIGH_BYTES_PER_RTT: f64 = 384.0 * 1024.0;
/// A rate below this fraction of the transfer's peak is not high.
const MIN_PEAK_FRACTION: f64 = 0.25;
const NEAR_PEAK_FRACTION: f64 = 0.75;
/// A transfer delivers nothing for up to this many RTTs while TCP repairs a lost retransmission.
const MAX_DELIVERY_GAP_RTTS: u32 = 4;

/// Rates are in bytes per second, and count both directions.
#[derive(Debug, Default)]
pub(crate) struct ThroughputMeter {
    period_started_at: Option<Instant>,
    byte_count: u64,
    /// Of the last complete period, and of the one before it.
    rate: f64,
    previous_rate: f64,
    peak_rate: f64,
    /// When bytes of the bulk lane last arrived or were acknowledged.
    pub(super) bulk_delivered_at: Instant,
}

impl ThroughputMeter {
    /// Returns the age of the current period, or `None` if the transfer has ended or stalled.
    fn get_period_age(&self, now: Instant, rtt: Duration) -> Option<Duration> {
        self.period_started_at.map(|time| now - time).filter(|&age| age < 2 * PERIOD_RTT_COUNT * rtt)
    }

    /// Counts bytes that have arrived or have been acknowledged.
    pub fn record_delivery(&mut self, now: Instant, byte_count: u64, rtt: Duration) {
        match self.get_period_age(now, rtt) {
            None => {
                *self =
                    Self { period_started_at: Some(now), bulk_delivered_at: self.bulk_delivered_at, ..Self::default() }
            }
            Some(age) if age >= PERIOD_RTT_COUNT * rtt => {
                let rate = std::mem::take(&mut self.byte_count) as f64 / age.as_secs_f64();
                (self.previous_rate, self.rate, self.peak_rate) = (self.rate, rate, self.peak_rate.max(rate));
                self.period_started_at = Some(now);
            }
            Some(_) => {}
        }
        self.byte_count += byte_count;
    }

    /// Returns when the bulk lane last delivered bytes in either direction, unless its transfer has ended or stalled.
    pub fn get_bulk_progress_time(&self, now: Instant, rtt: Duration) -> Option<Instant> {
        Some(self.bulk_delivered_at).filter(|&time| now - time < MAX_DELIVERY_GAP_RTTS * rtt)
    }

    /// Whether bytes have been delivered for over a period, and still are.
    pub fn is_running(&self, now: Instant, rtt: Duration) -> bool {
        self.rate > 0.0 && self.get_period_age(now, rtt).is_some()
    }

    /// Whether the last complete period has had most of the transfer's highest rate.
    pub fn is_near_peak(&self) -> bool {
        self.rate >= NEAR_PEAK_FRACTION * self.peak_rate
    }

    /// Whether a transfer is in slow start or runs at a high rate.
    pub fn is_transfer_healthy(&self, now: Instant, rtt: Duration) -> bool {
        let min_high_rate = (HIGH_BYTES_PER_RTT / rtt.as_secs_f64()).max(MIN_PEAK_FRACTION * self.peak_rate);
        self.get_period_age(now, rtt).is_some()
            && self.rate >= min_high_rate.min(MIN_GROWTH_FACTOR * self.previous_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_secs(1);

    /// Delivers for one period at each of `rates`, in kB/s, and then nothing for `idle_seconds`.
    fn is_healthy_after(rates: &[u64], idle_seconds: u32) -> bool {
        let (mut meter, mut now) = (ThroughputMeter::default(), Instant::ZERO);
        for rate in rates {
            meter.record_delivery(now, 1000 * rate * u64::from(PERIOD_RTT_COUNT), RTT);
            now = now + PERIOD_RTT_COUNT * RTT;
        }
        meter.record_delivery(now, 1, RTT);
        meter.is_transfer_healthy(now + idle_seconds * RTT, RTT)
    }

    #[test]
    fn only_a_growing_or_fast_transfer_is_healthy() {
        assert!(is_healthy_after(&[], 0) && is_healthy_after(&[20, 60], 0) && is_healthy_after(&[4000, 2000], 0));
        assert!(!is_healthy_after(&[200, 200], 0) && !is_healthy_after(&[4000, 800], 0));
        assert!(!is_healthy_after(&[4000, 4000], 8));
    }
}
