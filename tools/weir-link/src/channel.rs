//! What happens to a packet once the FIFO has taken it. Times are in nanoseconds, and never decrease.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::{LinkConfig, MTU};

/// A varying rate changes this many times per `variation_time`.
const VARIATION_STEP_COUNT: u64 = 8;

/// Each random process has its own generator, so that a seed gives the same link whatever traffic crosses it.
#[derive(Debug, Clone)]
pub struct Channel {
    config: LinkConfig,
    /// When the last packet has been serialized. Tokens in the bucket put it in the past.
    busy_until: u64,
    last_arrival: u64,
    trace_start: u64,
    /// The trace's bytes that have been used or have passed unused.
    trace_offset: u64,
    rate_steps: RateSteps,
    next_release: (u64, SmallRng),
    next_cross_packet: (u64, SmallRng),
    loss_period: (std::ops::Range<u64>, SmallRng),
    packet_random: SmallRng,
}

/// A rate that is constant within each step.
#[derive(Debug, Clone)]
struct RateSteps {
    /// `step_rate` applies.
    is_stepped: bool,
    /// A first-order autoregressive process with a variance of 1.
    value: f64,
    ends_at: u64,
    random: SmallRng,
}

impl RateSteps {
    /// Returns the factor on the mean rate at `time`.
    fn advance_to(&mut self, time: u64, config: &LinkConfig) -> f64 {
        if let (Some(step_rate), Some(rate)) = (config.step_rate, config.rate) {
            while self.ends_at <= time {
                (self.is_stepped, self.ends_at) = (!self.is_stepped, self.ends_at + to_nanos(config.step_time));
            }
            return if self.is_stepped { step_rate as f64 / rate as f64 } else { 1.0 };
        }
        let retention = (-1.0 / VARIATION_STEP_COUNT as f64).exp();
        while self.ends_at <= time {
            let normal = (2.0 * draw_exponential(&mut self.random)).sqrt()
                * (std::f64::consts::TAU * self.random.random::<f64>()).cos();
            self.value = self.value * retention + normal * (1.0 - retention * retention).sqrt();
            self.ends_at += to_nanos(config.variation_time) / VARIATION_STEP_COUNT;
        }
        (config.variation * (self.value - config.variation / 2.0)).exp()
    }
}

impl Channel {
    pub fn new(config: LinkConfig, seed: u64, now: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut fork_random = || SmallRng::seed_from_u64(random.random());
        Self {
            config,
            busy_until: 0,
            last_arrival: now,
            trace_start: now,
            trace_offset: 0,
            rate_steps: RateSteps { is_stepped: true, value: 0.0, ends_at: now, random: fork_random() },
            next_release: (now, fork_random()),
            next_cross_packet: (now, fork_random()),
            loss_period: (now..now, fork_random()),
            packet_random: fork_random(),
        }
    }

    pub fn config(&self) -> &LinkConfig {
        &self.config
    }

    /// Applies from the next packet to be serialized, and starts the trace again.
    pub fn set_config(&mut self, config: LinkConfig, now: u64) {
        (self.config, self.trace_start, self.trace_offset) = (config, now, 0);
        (self.rate_steps.ends_at, self.next_release.0, self.next_cross_packet.0) = (now, now, now);
        (self.loss_period.0, self.rate_steps.is_stepped) = (now..now, true);
    }

    /// Whether a packet that finds the FIFO empty needs no room in it.
    pub fn passes_at_once(&self, now: u64, size: u64) -> bool {
        let Some(rate) = self.config.rate.filter(|_| self.config.bucket_bytes > 0) else { return true };
        self.busy_until + size * 8_000_000_000 / rate <= now
    }

    /// Returns when a packet that entered the FIFO at `entered_at` has been serialized.
    pub fn serialize_packet(&mut self, entered_at: u64, size: u64) -> u64 {
        let Some(rate) = self.config.rate else { return entered_at.max(self.busy_until) };
        while self.config.cross_traffic > 0.0 && self.next_cross_packet.0 < entered_at {
            let (time, random) = &mut self.next_cross_packet;
            let interval = draw_exponential(random) * MTU as f64 * 8e9 / (rate as f64 * self.config.cross_traffic);
            let arrival = std::mem::replace(time, time.saturating_add(interval as u64));
            let backlog = (self.busy_until.saturating_sub(arrival) as f64 * rate as f64 / 8e9) as u64;
            if (backlog == 0 && self.passes_at_once(arrival, MTU))
                || self.config.has_queue_room((backlog / MTU) as usize, backlog, MTU)
            {
                self.occupy_link(arrival, MTU, rate);
            }
        }
        self.occupy_link(entered_at, size + self.config.overhead_bytes, rate);
        self.busy_until.max(entered_at)
    }

    fn occupy_link(&mut self, entered_at: u64, size: u64, rate: u64) {
        if let Some(trace) = self.config.trace {
            let passed_bytes = trace.count_opportunities(entered_at.saturating_sub(self.trace_start)) * MTU;
            self.trace_offset = self.trace_offset.max(passed_bytes) + size;
            self.busy_until = self.trace_start + trace.get_opportunity_time((self.trace_offset - 1) / MTU);
            return;
        }
        let refill_time = self.config.bucket_bytes.saturating_mul(8_000_000_000) / rate;
        self.busy_until = self.busy_until.max(entered_at.saturating_sub(refill_time));
        let mut remaining_time = (size * 8_000_000_000).div_ceil(rate) as f64;
        while self.config.variation > 0.0 || self.config.step_rate.is_some() {
            let factor = self.rate_steps.advance_to(self.busy_until, &self.config);
            let step_capacity = (self.rate_steps.ends_at - self.busy_until) as f64 * factor;
            if remaining_time <= step_capacity {
                remaining_time /= factor;
                break;
            }
            (remaining_time, self.busy_until) = (remaining_time - step_capacity, self.rate_steps.ends_at);
        }
        self.busy_until += remaining_time as u64;
    }

    /// Returns when a packet that was serialized at `departure` arrives, unless it is lost.
    pub fn propagate_packet(&mut self, mut departure: u64, size: u64) -> Option<u64> {
        if !self.config.aggregation.is_zero() {
            let (time, random) = &mut self.next_release;
            while *time < departure {
                *time += 1 + (draw_exponential(random) * to_nanos(self.config.aggregation) as f64) as u64;
            }
            departure = *time;
        }
        if self.config.loss > 0.0 && size >= self.config.min_loss_size && self.draw_loss(departure) {
            return None;
        }
        let jitter = match to_nanos(self.config.jitter) {
            0 => 0,
            bound => self.packet_random.random_range(0..=bound),
        };
        self.last_arrival = self.last_arrival.max(departure + to_nanos(self.config.delay) + jitter);
        Some(self.last_arrival)
    }

    fn draw_loss(&mut self, time: u64) -> bool {
        let (loss, burst) = (self.config.loss, to_nanos(self.config.loss_burst) as f64);
        if burst == 0.0 {
            return self.packet_random.random_bool(loss);
        }
        let (period, random) = &mut self.loss_period;
        while period.end <= time {
            let start = period.end.saturating_add((draw_exponential(random) * burst * (1.0 - loss) / loss) as u64);
            *period = start..start.saturating_add(1 + (draw_exponential(random) * burst) as u64);
        }
        period.contains(&time)
    }

    /// Returns the IP bytes that the link could carry from `start` to `end`, less the mean of its cross traffic.
    /// No packet may have been serialized after `start`.
    pub fn compute_capacity(&self, start: u64, end: u64) -> f64 {
        let mean_bytes = self.config.rate.map_or(f64::INFINITY, |rate| rate as f64 / 8e9 * (end - start) as f64);
        let bytes = if let Some(trace) = self.config.trace {
            let [before, after] = [start, end].map(|time| trace.count_opportunities(time - self.trace_start));
            ((after - before) * MTU) as f64
        } else {
            let (mut steps, mut time, mut weighted_time) = (self.rate_steps.clone(), start, 0.0);
            while time < end {
                let factor = steps.advance_to(time, &self.config);
                weighted_time += factor * (steps.ends_at.min(end) - time) as f64;
                time = steps.ends_at;
            }
            mean_bytes * weighted_time / (end - start) as f64
        };
        if self.config.cross_traffic > 0.0 { bytes - mean_bytes * self.config.cross_traffic } else { bytes }
    }
}

fn to_nanos(duration: Duration) -> u64 {
    duration.as_nanos() as u64
}

/// With a mean of 1.
fn draw_exponential(random: &mut SmallRng) -> f64 {
    -(1.0 - random.random::<f64>()).ln()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Trace;

    const MILLISECOND: u64 = 1_000_000;
    const MINUTE: u64 = 60_000 * MILLISECOND;

    fn create_channel(text: &str) -> Channel {
        Channel::new(text.parse().unwrap(), 1, MINUTE)
    }

    #[test]
    fn trace_opportunities_are_shared_by_small_packets_lost_when_unused_and_repeated() {
        let trace = Box::leak(Box::new(Trace::parse("test", "2\r\n2\r\n\r\n7\r\n10\r\n").unwrap()));
        let mut channel = Channel::new(LinkConfig::default().with_trace(trace), 1, 0);
        assert_eq!(channel.config().rate, Some(4_800_000));
        assert_eq!(channel.compute_capacity(0, 21 * MILLISECOND), 8.0 * 1500.0);
        let departures = [(0, 1000), (0, 1000), (0, 1000), (0, 1), (10, 1500), (10, 100), (13, 100)]
            .map(|(time, size)| channel.serialize_packet(time * MILLISECOND, size) / MILLISECOND);
        assert_eq!(departures, [2, 2, 2, 7, 10, 12, 17]);
    }

    #[test]
    fn policer_passes_its_bucket_and_then_its_rate() {
        let mut channel = create_channel("rate=12 bucket=15000 queue=0");
        let mut count_passed = |time| {
            let mut send = || channel.passes_at_once(time, MTU) && channel.serialize_packet(time, MTU) == time;
            (0..100).filter(|_| send()).count()
        };
        assert_eq!([0, 3, 1000].map(|time| count_passed(MINUTE + time * MILLISECOND)), [10, 3, 10]);
    }

    #[test]
    fn bursty_loss_has_the_configured_rate_and_duration_and_spares_small_packets() {
        let mut channel = create_channel("loss=0.05 loss_burst=20 min_loss_size=1000");
        let times = (0..600_000).map(|index| MINUTE + index * MILLISECOND);
        let losses: Vec<_> = times.clone().map(|time| channel.propagate_packet(time, MTU).is_none()).collect();
        let loss_count = losses.iter().filter(|&&is_lost| is_lost).count();
        let burst_count = losses.windows(2).filter(|pair| !pair[0] && pair[1]).count();
        assert!((27_000..33_000).contains(&loss_count), "{loss_count} of 600,000 packets were lost");
        assert!((18..24).contains(&(loss_count / burst_count)), "{loss_count} losses in {burst_count} bursts");
        assert!(times.into_iter().all(|time| channel.propagate_packet(time + 10 * MINUTE, 999).is_some()));
    }

    #[test]
    fn a_backlogged_link_delivers_its_computed_capacity() {
        for text in
            ["rate=12", "rate=12 step_rate=0", "rate=12 variation=1 variation_time=200", "rate=12 cross_traffic=0.3"]
        {
            let mut channel = create_channel(text);
            let capacity = channel.compute_capacity(MINUTE, 2 * MINUTE);
            let departures = std::iter::successors(Some(MINUTE), |&time| Some(channel.serialize_packet(time, MTU)));
            let byte_count = departures.take_while(|&time| time < 2 * MINUTE).count() as f64 * MTU as f64;
            assert!((byte_count / capacity - 1.0).abs() < 0.02, "{text}: {byte_count} of {capacity} bytes");
        }
    }
}
