//! The FIFO and the counters of one directional link. It has no clock: the caller supplies the time of every event.

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use weir_link::{Channel, LinkConfig};

/// Late enough that a token bucket is full at the start.
const START_NANOSECONDS: u64 = 1 << 60;

/// A link's counters since its creation or last reset.
#[derive(Clone, Debug, Default)]
pub struct LinkStatistics {
    /// Packets serialized, including those then lost.
    pub packet_count: u64,
    /// IP bytes of those packets.
    pub byte_count: u64,
    /// Packets dropped because the FIFO was full.
    pub queue_drop_count: u64,
    /// Packets dropped by random loss.
    pub loss_count: u64,
    pub busy_time: Duration,
    pub elapsed_time: Duration,
    /// Time from entering the FIFO to the start of serialization.
    pub queue_delay: DelayHistogram,
}

impl LinkStatistics {
    /// Returns the fraction of the elapsed time spent serializing.
    pub fn get_utilization(&self) -> f64 {
        if self.elapsed_time.is_zero() { 0.0 } else { self.busy_time.div_duration_f64(self.elapsed_time) }
    }
}

impl fmt::Display for LinkStatistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { packet_count, byte_count, queue_drop_count, loss_count, queue_delay, .. } = self;
        let percent = self.get_utilization() * 100.0;
        write!(
            formatter,
            "{packet_count} packets, {byte_count} bytes, {queue_drop_count} queue drops, {loss_count} lost, \
             {percent:.1}% busy, queue delay {queue_delay}"
        )
    }
}

/// A distribution of durations. Quantiles are within 1%, and the maximum is exact.
#[derive(Clone, Debug)]
pub struct DelayHistogram {
    nanoseconds: Histogram<u64>,
    maximum: Duration,
}

impl Default for DelayHistogram {
    fn default() -> Self {
        Self { nanoseconds: Histogram::new(2).expect("2 is a valid precision"), maximum: Duration::ZERO }
    }
}

impl DelayHistogram {
    pub fn record(&mut self, delay: Duration) {
        self.nanoseconds.record(delay.as_nanos() as u64).expect("the histogram resizes itself");
        self.maximum = self.maximum.max(delay);
    }

    /// `quantile` is between 0 and 1.
    pub fn get_quantile(&self, quantile: f64) -> Duration {
        Duration::from_nanos(self.nanoseconds.value_at_quantile(quantile)).min(self.maximum)
    }

    pub fn get_maximum(&self) -> Duration {
        self.maximum
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.nanoseconds.add(&other.nanoseconds).expect("the histogram resizes itself");
        self.maximum = self.maximum.max(other.maximum);
    }
}

impl fmt::Display for DelayHistogram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, maximum] = [0.5, 0.99, 0.999, 1.0].map(|q| self.get_quantile(q).as_secs_f64() * 1e3);
        write!(formatter, "p50 {p50:.3} p99 {p99:.3} p99.9 {p999:.3} max {maximum:.3} ms")
    }
}

/// Whenever a method returns a completion time, the caller must call [`Self::finish_transmission`] at that time.
pub(crate) struct LinkModel<P> {
    channel: Channel,
    /// When the channel's time was `START_NANOSECONDS`.
    origin: Instant,
    queue: VecDeque<Entry<P>>,
    queued_bytes: u64,
    transmission: Option<Entry<P>>,
    statistics: LinkStatistics,
    reset_time: Instant,
}

struct Entry<P> {
    packet: P,
    size: u64,
    /// When the packet entered the FIFO or, once it has left it, when its serialization started.
    start_time: Instant,
}

pub(crate) struct Completion<P> {
    /// The packet and when it reaches the far end, unless it was lost.
    pub arrival: Option<(Instant, P)>,
    pub next_completion_time: Option<Instant>,
}

impl<P> LinkModel<P> {
    pub fn new(config: LinkConfig, seed: u64, now: Instant) -> Self {
        Self {
            channel: Channel::new(config, seed, START_NANOSECONDS),
            origin: now,
            queue: VecDeque::new(),
            queued_bytes: 0,
            transmission: None,
            statistics: LinkStatistics::default(),
            reset_time: now,
        }
    }

    pub fn config(&self) -> LinkConfig {
        *self.channel.config()
    }

    /// A change applies from the next packet to be serialized, so a rate step affects packets already queued.
    pub fn set_config(&mut self, config: LinkConfig, now: Instant) {
        self.channel.set_config(config, self.to_channel_time(now));
    }

    fn to_channel_time(&self, time: Instant) -> u64 {
        START_NANOSECONDS + (time - self.origin).as_nanos() as u64
    }

    fn to_instant(&self, channel_time: u64) -> Instant {
        self.origin + Duration::from_nanos(channel_time.saturating_sub(START_NANOSECONDS))
    }

    /// Queues or drops a packet. Returns its completion time if the link was idle.
    #[must_use]
    pub fn enqueue(&mut self, packet: P, size: u64, now: Instant) -> Option<Instant> {
        let entry = Entry { packet, size, start_time: now };
        let is_idle = self.transmission.is_none();
        let needs_room = !is_idle || !self.channel.passes_at_once(self.to_channel_time(now), size);
        if needs_room && !self.channel.config().has_queue_room(self.queue.len(), self.queued_bytes, size) {
            self.statistics.queue_drop_count += 1;
        } else if is_idle {
            return Some(self.start_transmission(entry, now));
        } else {
            self.queued_bytes += size;
            self.queue.push_back(entry);
        }
        None
    }

    #[must_use]
    pub fn finish_transmission(&mut self, now: Instant) -> Completion<P> {
        self.statistics.busy_time += self.get_current_busy_time(now);
        let entry = self.transmission.take().expect("a completion time is returned once per transmission");
        self.statistics.packet_count += 1;
        self.statistics.byte_count += entry.size;
        let arrival = self.channel.propagate_packet(self.to_channel_time(now), entry.size);
        self.statistics.loss_count += u64::from(arrival.is_none());
        let arrival = arrival.map(|time| (self.to_instant(time), entry.packet));
        let next_completion_time = self.queue.pop_front().map(|next| {
            self.queued_bytes -= next.size;
            self.start_transmission(next, now)
        });
        Completion { arrival, next_completion_time }
    }

    pub fn get_statistics(&self, now: Instant) -> LinkStatistics {
        let busy_time = self.statistics.busy_time + self.get_current_busy_time(now);
        LinkStatistics { busy_time, elapsed_time: now - self.reset_time, ..self.statistics.clone() }
    }

    pub fn reset_statistics(&mut self, now: Instant) {
        self.statistics = LinkStatistics::default();
        self.reset_time = now;
    }

    fn start_transmission(&mut self, entry: Entry<P>, now: Instant) -> Instant {
        self.statistics.queue_delay.record(now - entry.start_time);
        let departure = self.channel.serialize_packet(self.to_channel_time(entry.start_time), entry.size);
        let completion_time = self.to_instant(departure).max(now);
        self.transmission = Some(Entry { start_time: now, ..entry });
        completion_time
    }

    fn get_current_busy_time(&self, now: Instant) -> Duration {
        self.transmission.as_ref().map_or(Duration::ZERO, |entry| now - entry.start_time.max(self.reset_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// 1,500 bytes take exactly 1 ms at this rate.
    fn make_config() -> LinkConfig {
        LinkConfig::default().with_rate_mbit(12.0)
    }

    /// Offers packets `0..packet_count` at `now` and returns the first completion time.
    fn enqueue_burst(link: &mut LinkModel<u32>, packet_count: u32, now: Instant) -> Option<Instant> {
        (0..packet_count).fold(None, |first, index| first.or(link.enqueue(index, 1500, now)))
    }

    fn drain_link(link: &mut LinkModel<u32>, mut next: Option<Instant>, origin: Instant) -> Vec<(u32, Duration)> {
        let mut arrivals = Vec::new();
        while let Some(now) = next {
            let completion = link.finish_transmission(now);
            arrivals.extend(completion.arrival.map(|(time, index)| (index, time - origin)));
            next = completion.next_completion_time;
        }
        arrivals
    }

    #[test]
    fn burst_is_serialized_and_tail_dropped() {
        for config in [make_config().with_queue_time(2 * MILLISECOND), make_config().with_queue_bytes(3000)] {
            let origin = Instant::now();
            let mut link = LinkModel::new(config.with_delay(10 * MILLISECOND), 0, origin);
            let first = enqueue_burst(&mut link, 5, origin);
            let expected = [(0, 11 * MILLISECOND), (1, 12 * MILLISECOND), (2, 13 * MILLISECOND)];
            assert_eq!(drain_link(&mut link, first, origin), expected);
            let statistics = link.get_statistics(origin + 6 * MILLISECOND);
            assert_eq!((statistics.packet_count, statistics.byte_count, statistics.queue_drop_count), (3, 4500, 2));
            assert_eq!(statistics.get_utilization(), 0.5);
            assert_eq!(statistics.queue_delay.get_maximum(), 2 * MILLISECOND);
        }
    }

    #[test]
    fn policer_drops_what_exceeds_its_bucket_and_delays_nothing() {
        let origin = Instant::now();
        let mut link = LinkModel::new(make_config().with_policer(4500), 0, origin);
        let arrivals = (0..10).flat_map(|index| {
            let completion_time = link.enqueue(index, 1500, origin);
            drain_link(&mut link, completion_time, origin)
        });
        assert_eq!(arrivals.collect::<Vec<_>>(), [0, 1, 2].map(|index| (index, Duration::ZERO)));
        assert_eq!(link.get_statistics(origin).queue_drop_count, 7);
    }

    #[test]
    fn rate_step_applies_to_queued_packets() {
        let origin = Instant::now();
        let mut link = LinkModel::new(make_config(), 0, origin);
        let first = enqueue_burst(&mut link, 3, origin);
        link.set_config(link.config().with_rate_mbit(1.2), origin);
        let expected = [(0, MILLISECOND), (1, 11 * MILLISECOND), (2, 21 * MILLISECOND)];
        assert_eq!(drain_link(&mut link, first, origin), expected);
    }

    #[test]
    fn reset_splits_the_current_transmission() {
        let origin = Instant::now();
        let mut link = LinkModel::new(make_config(), 0, origin);
        let first = enqueue_burst(&mut link, 1, origin);
        link.reset_statistics(origin + MILLISECOND / 4);
        assert_eq!(link.get_statistics(origin + MILLISECOND / 2).get_utilization(), 1.0);
        drain_link(&mut link, first, origin);
        assert_eq!(link.get_statistics(origin + 2 * MILLISECOND).busy_time, 3 * MILLISECOND / 4);
    }

    #[test]
    fn loss_and_jitter_follow_the_seed_and_keep_order() {
        let simulate = |seed| {
            let origin = Instant::now();
            let config = make_config().with_queue_bytes(u64::MAX).with_loss(0.1).with_jitter(5 * MILLISECOND);
            let mut link = LinkModel::new(config, seed, origin);
            let first = enqueue_burst(&mut link, 10_000, origin);
            drain_link(&mut link, first, origin)
        };
        let arrivals = simulate(1);
        assert_eq!(arrivals, simulate(1));
        assert_ne!(arrivals, simulate(2));
        assert!((8_800..9_200).contains(&arrivals.len()), "{} packets arrived", arrivals.len());
        assert!(arrivals.is_sorted_by_key(|&(_, time)| time));
        let maximum_jitter = arrivals.iter().map(|&(index, time)| time - (index + 1) * MILLISECOND).max().unwrap();
        assert!((4 * MILLISECOND..=5 * MILLISECOND).contains(&maximum_jitter));
    }

    #[test]
    fn invalid_configurations_are_rejected() {
        for config in
            [make_config().with_rate_mbit(0.0), make_config().with_loss(1.5), make_config().with_loss(f64::NAN)]
        {
            assert!(config.validate().is_err(), "{config:?}");
        }
    }
}
