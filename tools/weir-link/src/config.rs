//! The description of a link.

use std::time::Duration;

use crate::{MTU, Trace};

#[derive(Debug, thiserror::Error)]
#[error("invalid link: {0}")]
pub struct ConfigError(pub(crate) String);

/// A packet waits in the FIFO, is serialized, may then be lost, and otherwise arrives after the delay and jitter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkConfig {
    /// Mean bits per second, counting IP headers. `None` is unlimited, and then nothing queues.
    pub rate: Option<u64>,
    /// Each packet takes as long to serialize as one that has this many more bytes. A large value limits the packet rate.
    pub overhead_bytes: u64,
    pub queue_limit: QueueLimit,
    /// One-way propagation delay.
    pub delay: Duration,
    /// Upper bound of a uniformly distributed extra delay. A packet never overtakes an earlier one.
    pub jitter: Duration,
    /// Probability, from 0 to 1, that a packet is lost.
    pub loss: f64,
    /// Mean duration of the periods in which every packet is lost. With zero, losses are independent.
    pub loss_burst: Duration,
    /// `loss` spares packets of fewer bytes.
    pub min_loss_size: u64,
    /// A token bucket of this size passes bursts at once. With a `queue_limit` of zero it is a policer.
    pub bucket_bytes: u64,
    /// Replaces `rate` in every second period of `step_time`, starting with the second.
    pub step_rate: Option<u64>,
    pub step_time: Duration,
    /// Standard deviation of the rate's natural logarithm.
    pub variation: f64,
    /// The time over which `variation` stays correlated.
    pub variation_time: Duration,
    /// Mean time between the moments at which serialized packets are released together, as on Wi-Fi.
    pub aggregation: Duration,
    /// The fraction of `rate` that is taken by full packets which arrive at random and ignore congestion.
    pub cross_traffic: f64,
    /// Replaces serialization at `rate`. It starts when it is configured, and repeats.
    pub trace: Option<&'static Trace>,
}

/// The capacity of a tail-drop FIFO, not counting the packet being serialized.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueueLimit {
    /// The bytes that the link sends in this time at its mean rate.
    Time(Duration),
    Bytes(u64),
    Packets(u64),
}

impl Default for LinkConfig {
    /// Unlimited rate, no delay, no loss, and a 100 ms queue once a rate is set.
    fn default() -> Self {
        Self {
            rate: None,
            overhead_bytes: 0,
            queue_limit: QueueLimit::Time(Duration::from_millis(100)),
            delay: Duration::ZERO,
            jitter: Duration::ZERO,
            loss: 0.0,
            loss_burst: Duration::ZERO,
            min_loss_size: 0,
            bucket_bytes: 0,
            step_rate: None,
            step_time: Duration::from_secs(5),
            variation: 0.0,
            variation_time: Duration::from_secs(1),
            aggregation: Duration::ZERO,
            cross_traffic: 0.0,
            trace: None,
        }
    }
}

impl LinkConfig {
    pub fn with_rate_mbit(self, megabits_per_second: f64) -> Self {
        Self { rate: Some((megabits_per_second * 1e6).round() as u64), ..self }
    }

    pub fn with_queue_time(self, time: Duration) -> Self {
        Self { queue_limit: QueueLimit::Time(time), ..self }
    }

    pub fn with_queue_bytes(self, byte_count: u64) -> Self {
        Self { queue_limit: QueueLimit::Bytes(byte_count), ..self }
    }

    pub fn with_delay(self, delay: Duration) -> Self {
        Self { delay, ..self }
    }

    pub fn with_jitter(self, jitter: Duration) -> Self {
        Self { jitter, ..self }
    }

    pub fn with_loss(self, loss: f64) -> Self {
        Self { loss, ..self }
    }

    /// Drops what exceeds `rate` and a burst of `bucket_bytes`, and queues nothing.
    pub fn with_policer(self, bucket_bytes: u64) -> Self {
        Self { bucket_bytes, ..self.with_queue_bytes(0) }
    }

    /// Also sets `rate` to the trace's mean.
    pub fn with_trace(self, trace: &'static Trace) -> Self {
        Self { trace: Some(trace), rate: Some(trace.get_mean_rate()), ..self }
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        let message = if self.rate == Some(0) {
            "rate must be at least 1 bit/s".to_owned()
        } else if !(0.0..=1.0).contains(&self.loss) {
            format!("loss {} is not between 0 and 1", self.loss)
        } else if !(0.0..1.0).contains(&self.cross_traffic) {
            format!("cross_traffic {} is not at least 0 and below 1", self.cross_traffic)
        } else if !(0.0..=3.0).contains(&self.variation) {
            format!("variation {} is not between 0 and 3", self.variation)
        } else if self.variation_time < Duration::from_millis(1) {
            format!("variation_time {:?} is below 1 ms", self.variation_time)
        } else if self.step_time < Duration::from_millis(1) {
            format!("step_time {:?} is below 1 ms", self.step_time)
        } else if self.step_rate.is_some() && self.variation > 0.0 {
            "step_rate and variation exclude each other".to_owned()
        } else if (1..MTU).contains(&self.bucket_bytes) {
            format!("a bucket of {} bytes is smaller than a packet of {MTU}", self.bucket_bytes)
        } else {
            return Ok(());
        };
        Err(ConfigError(message))
    }

    /// Whether a FIFO that holds `packet_count` packets of `byte_count` bytes in all takes another of `size` bytes.
    pub fn has_queue_room(&self, packet_count: usize, byte_count: u64, size: u64) -> bool {
        match (self.rate, self.queue_limit) {
            (None, _) => true,
            (_, QueueLimit::Packets(limit)) => (packet_count as u64) < limit,
            (_, QueueLimit::Bytes(limit)) => byte_count + size <= limit,
            (Some(rate), QueueLimit::Time(time)) => {
                u128::from(byte_count + size) * 8_000_000_000 <= time.as_nanos() * u128::from(rate)
            }
        }
    }
}
