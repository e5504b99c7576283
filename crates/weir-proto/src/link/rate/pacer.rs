//! Divides a rate into bursts and records.

use super::{INITIAL_WINDOW_BYTES, MIN_RATE, MIN_SAMPLE_SIZE, PACKET, PACKET_SIZE, coarse_burst::CoarseBurst};
use crate::{Instant, TokenBucket, wire::MAX_RECORD_SIZE};

/// A burst is this much of the rate, in whole packets. A wake-up may be twice as late without loss of throughput.
const BURST_TIME: f64 = 0.001;
/// A lower rate extends the wait for the next record to at most this many seconds, or to the time of `MAX_TRAIN_SIZE`.
/// Only a report raises the rate, and only a record brings a report. A long burst that one late report repriced at a
/// hundredth of its rate would therefore stop the link for a minute.
const MAX_EXTENDED_WAIT: f64 = 1.0;
/// The most that a slow link sends at once while no CPU is busy.
const MAX_TRAIN_SIZE: f64 = 4.0 * PACKET;
/// The IP, TCP and TLS headers of a record that has a packet to itself.
const PACKET_OVERHEAD: usize = 1500 - PACKET_SIZE;

/// The records that have been written at one instant.
#[derive(Debug, Clone, Copy, Default)]
struct Burst {
    sent_at: Instant,
    byte_count: usize,
    train_bytes: usize,
    /// The single packet that has preceded the burst's full records, or 0.
    lead_bytes: usize,
}

#[derive(Debug)]
pub(super) struct Pacer {
    pub coarse_burst: CoarseBurst,
    bucket: TokenBucket,
    rate: f64,
    /// How many bursts are joined into a train, whose spacing on arrival shows the bottleneck's rate.
    train_length: f64,
    burst: Burst,
    /// After a pause, this many bytes leave at `capacity` and not at `rate`.
    initial_bytes: f64,
    capacity: f64,
    /// What the interactive connection has sent and no paced record has been charged for.
    interactive_bytes: usize,
}

impl Pacer {
    pub fn new() -> Self {
        let (coarse_burst, burst, initial_bytes, capacity, interactive_bytes) = Default::default();
        let (bucket, rate, train_length) = (TokenBucket::new(MIN_RATE, PACKET), MIN_RATE, 1.0);
        Self { coarse_burst, bucket, rate, train_length, burst, initial_bytes, capacity, interactive_bytes }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn set_rate(&mut self, now: Instant, rate: f64, train_length: u8) {
        let wait = (self.get_ready_time() - now).as_secs_f64();
        (self.rate, self.train_length) = (rate, train_length.into());
        self.bucket.set_rate(now, self.rate, self.get_bucket_size());
        self.bucket.limit_debt(MAX_TRAIN_SIZE.max(rate * wait.max(MAX_EXTENDED_WAIT)));
    }

    /// Lets `byte_count` bytes pass as fast as the bottleneck can carry it, so that a short request does not wait.
    pub fn resume(&mut self, byte_count: f64, capacity: f64) {
        (self.initial_bytes, self.capacity, self.interactive_bytes) = (byte_count, capacity, 0);
    }

    pub fn pause(&mut self, seconds: f64) {
        self.bucket.spend((self.rate * seconds) as usize);
    }

    /// A record needs one whole token, which a smaller bucket would never hold.
    fn get_bucket_size(&self) -> f64 {
        (self.rate * (2.0 * BURST_TIME + self.coarse_burst.get_slack())).max(1.0)
    }

    fn get_current_rate(&self) -> f64 {
        if self.initial_bytes > 0.0 { self.rate.max(self.capacity) } else { self.rate }
    }

    /// Returns the size of a record and of a burst.
    pub fn get_sizes(&self) -> (f64, f64) {
        let round_down = |byte_count: f64| (byte_count / PACKET).floor().max(1.0) * PACKET;
        let initial_record = round_down((self.get_current_rate() * BURST_TIME).min(self.initial_bytes));
        let burst = round_down(self.rate * BURST_TIME);
        let (coarse_record, coarse_burst) = self.coarse_burst.get_sizes(self.rate);
        let record_size = burst.max(coarse_record).max(initial_record);
        (record_size.min(MAX_RECORD_SIZE as f64), (burst * self.train_length).max(coarse_burst))
    }

    /// The most that one write can be given.
    pub fn get_batch_size(&self) -> usize {
        (self.get_sizes().1.max(INITIAL_WINDOW_BYTES) + self.get_bucket_size() + PACKET) as usize
    }

    fn count_burst_bytes(&self, now: Instant) -> f64 {
        if now == self.burst.sent_at { self.burst.byte_count as f64 } else { 0.0 }
    }

    pub fn is_in_coarse_burst(&self, now: Instant) -> bool {
        (1.0..self.coarse_burst.get_sizes(self.rate).1).contains(&self.count_burst_bytes(now))
    }

    /// Returns the size of the record that may be sent now, and whether it ends its burst.
    ///
    /// The delay of a long record includes its serialization. So each report and each train starts with a single
    /// packet, which measures the queue, and against which the rest of the burst shows the capacity.
    pub fn poll_record(&mut self, now: Instant, starts_report: bool) -> Option<(f64, bool)> {
        let ((record_size, burst_size), burst_bytes) = (self.get_sizes(), self.count_burst_bytes(now));
        let is_measured = (starts_report || self.train_length > 1.0) && self.coarse_burst.get_slack() == 0.0;
        if burst_bytes == 0.0 && record_size > PACKET && (is_measured || self.is_resuming()) {
            return (self.bucket.refill(now) > 0).then_some((PACKET, false));
        }
        let has_lead = burst_bytes > 0.0 && self.burst.lead_bytes > 0;
        let burst_size = burst_size + if has_lead { PACKET } else { 0.0 };
        let is_in_burst = burst_bytes > 0.0 && burst_bytes + record_size <= burst_size;
        (self.bucket.refill(now) > 0 || is_in_burst)
            .then_some((record_size, burst_bytes + 2.0 * record_size > burst_size))
    }

    /// Returns the bytes to count for the record, and those of its train from the second record on. The former include
    /// interactive bytes, which cross the same bottleneck, but never more than the record's own.
    pub fn record_sent(&mut self, now: Instant, byte_count: usize) -> (usize, usize) {
        if now != self.burst.sent_at {
            let is_lead = byte_count <= PACKET_SIZE && self.get_sizes().0 > PACKET;
            self.burst = Burst { sent_at: now, lead_bytes: if is_lead { byte_count } else { 0 }, ..Burst::default() };
        }
        if self.burst.byte_count.min(byte_count) > MIN_SAMPLE_SIZE {
            self.burst.train_bytes += byte_count;
        }
        self.burst.byte_count += byte_count;
        let charged_bytes = byte_count + self.interactive_bytes.min(byte_count);
        self.interactive_bytes -= charged_bytes - byte_count;
        self.bucket.spend((charged_bytes as f64 * self.rate / self.get_current_rate()) as usize);
        self.initial_bytes -= byte_count as f64;
        (charged_bytes, self.burst.train_bytes)
    }

    pub fn record_interactive_bytes(&mut self, byte_count: usize) {
        self.interactive_bytes = (self.interactive_bytes + byte_count + PACKET_OVERHEAD).min(2 * PACKET_SIZE);
    }

    pub fn is_resuming(&self) -> bool {
        self.initial_bytes > 0.0
    }

    pub fn get_ready_time(&self) -> Instant {
        self.bucket.get_ready_time(1)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #![proptest_config(crate::create_property_config(200))]

        /// Each step sends what the pacer allows, and a report then sets any rate.
        #[test]
        fn no_change_of_rate_stops_a_link_with_long_bursts_for_2_seconds(exponents in vec(0.0..14.0f64, 1..30)) {
            let (mut pacer, mut now) = (Pacer::new(), Instant::ZERO + Duration::from_secs(1));
            (0..10).for_each(|_| pacer.coarse_burst.record_report(true, 1e5, 1.0));
            for exponent in exponents {
                while let Some((size, _)) = pacer.poll_record(now, false) {
                    pacer.record_sent(now, size as usize);
                }
                pacer.set_rate(now, MIN_RATE * exponent.exp2(), 1);
                let wait = pacer.get_ready_time() - now;
                prop_assert!(wait < Duration::from_secs(2), "a wait of {wait:?} at {} bytes/s", pacer.rate());
                now = now + wait.max(Duration::from_millis(1));
            }
        }
    }
}
