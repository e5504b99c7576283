//! A FIFO and its link. It serves packets in order, so each one's fate is known as it enters.

use std::collections::VecDeque;

use weir_link::{Channel, LinkConfig, QueueLimit};
use weir_proto::Instant;

use super::{PACKET_OVERHEAD, tcp::MAX_SEGMENT_SIZE};

const UNLIMITED_QUEUE: QueueLimit = QueueLimit::Bytes(1 << 60);

/// Counters of one direction of a host's port, since the start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PortStatistics {
    /// IP bytes that the FIFO has taken.
    pub byte_count: u64,
    pub packet_count: u64,
    /// Packets that found the FIFO full or the policer's bucket empty.
    pub drop_count: u64,
}

pub(super) struct Port {
    channel: Channel,
    /// It only serializes, so packets may be merged and acknowledgements need no events.
    is_ideal: bool,
    /// The departure time and the size of each packet in the FIFO. An ideal port keeps none.
    queue: VecDeque<(u64, u64)>,
    queued_bytes: u64,
    last_departure: u64,
    pub statistics: PortStatistics,
}

/// Returns a link that has a rate and nothing else.
pub(crate) fn create_ideal_config(bits_per_second: u64) -> LinkConfig {
    LinkConfig { rate: Some(bits_per_second), queue_limit: UNLIMITED_QUEUE, ..LinkConfig::default() }
}

fn to_nanos(time: Instant) -> u64 {
    time.as_micros() * 1000
}

impl Port {
    pub fn new(config: LinkConfig, seed: u64, now: Instant) -> Self {
        let mut port = Self {
            channel: Channel::new(config, seed, to_nanos(now)),
            is_ideal: false,
            queue: VecDeque::new(),
            queued_bytes: 0,
            last_departure: 0,
            statistics: PortStatistics::default(),
        };
        port.set_config(config, now);
        port
    }

    pub fn config(&self) -> &LinkConfig {
        self.channel.config()
    }

    pub fn set_config(&mut self, config: LinkConfig, now: Instant) {
        self.is_ideal = config.rate.is_some_and(|rate| config == create_ideal_config(rate));
        self.channel.set_config(config, to_nanos(now));
    }

    pub fn is_ideal(&self) -> bool {
        self.is_ideal
    }

    pub fn get_bytes_per_second(&self) -> f64 {
        self.config().rate.map_or(f64::INFINITY, |rate| rate as f64 / 8.0)
    }

    pub fn compute_capacity(&self, start: Instant, end: Instant) -> f64 {
        self.channel.compute_capacity(to_nanos(start), to_nanos(end))
    }

    /// When the packets that the FIFO holds have left.
    pub fn get_idle_time(&self) -> Instant {
        Instant::from_micros(self.last_departure / 1000)
    }

    /// Returns when the packet reaches the far end, unless it is dropped or lost.
    pub fn send_packet(&mut self, now: Instant, size: u64) -> Option<Instant> {
        let now = to_nanos(now);
        while let Some((_, size)) = self.queue.pop_front_if(|(departure, _)| *departure <= now) {
            self.queued_bytes -= size;
        }
        let has_room = match self.queue.front() {
            Some((_, first)) => self.config().has_queue_room(self.queue.len() - 1, self.queued_bytes - first, size),
            // A packet that was merged while the port was ideal stands for many, which would not pass at once.
            None if size <= MAX_SEGMENT_SIZE + PACKET_OVERHEAD && self.channel.passes_at_once(now, size) => true,
            None => self.config().has_queue_room(0, 0, size),
        };
        if !has_room {
            self.statistics.drop_count += 1;
            return None;
        }
        self.statistics.byte_count += size;
        self.statistics.packet_count += 1;
        self.last_departure = self.channel.serialize_packet(now, size);
        if !self.is_ideal {
            self.queue.push_back((self.last_departure, size));
            self.queued_bytes += size;
        }
        self.channel.propagate_packet(self.last_departure, size).map(|time| Instant::from_micros(time / 1000))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_merged_packet_does_not_block_a_port_that_has_become_slow() {
        let mut port = Port::new(create_ideal_config(1 << 30), 1, Instant::ZERO);
        let queue_limit = QueueLimit::Time(Duration::from_millis(200));
        port.set_config(LinkConfig { rate: Some(64_000), queue_limit, ..LinkConfig::default() }, Instant::ZERO);
        assert_eq!(port.send_packet(Instant::ZERO, 44_000), None);
        assert_eq!(port.send_packet(Instant::ZERO, 1000), Some(Instant::ZERO + Duration::from_millis(125)));
    }
}
