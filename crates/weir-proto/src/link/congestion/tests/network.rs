//! The parts of the model: a bottleneck, a kernel's TCP, and a host that is not always scheduled.
//! Times are in microseconds.

use std::collections::VecDeque;

use rand::{RngExt, rngs::StdRng};

pub const PACKET_SIZE: u64 = 1448;
/// IP and TCP headers, and a packet's share of the TLS records.
const PACKET_OVERHEAD: u64 = 52 + 11;

#[derive(Debug, Clone, Copy)]
pub enum Content {
    /// Counts for `packet_count` packets, which keeps fast links cheap to model.
    Segment {
        flow: usize,
        packet_count: u64,
    },
    Ping {
        flow: usize,
    },
    Keystroke,
}

#[derive(Debug, Clone, Copy)]
pub struct Packet {
    pub content: Content,
    pub size: u64,
    pub sent_at: u64,
}

impl Packet {
    fn get_wire_size(&self) -> f64 {
        (self.size + self.size.div_ceil(PACKET_SIZE) * PACKET_OVERHEAD) as f64
    }
}

/// A tail-drop FIFO.
#[derive(Default)]
pub struct Bottleneck {
    pub limit_bytes: f64,
    /// What a token-bucket shaper passes at once after a pause.
    pub shaper_burst_bytes: f64,
    pub served_bytes: f64,
    queue: VecDeque<Packet>,
    queued_bytes: f64,
    tokens: f64,
}

impl Bottleneck {
    /// Returns whether the packet fitted.
    pub fn push_packet(&mut self, packet: Packet) -> bool {
        let has_room = self.queued_bytes < self.limit_bytes || !matches!(packet.content, Content::Segment { .. });
        if has_room {
            self.queued_bytes += packet.get_wire_size();
            self.queue.push_back(packet);
        }
        has_room
    }

    pub fn add_capacity(&mut self, byte_count: f64) {
        self.tokens += byte_count;
    }

    pub fn pop_packet(&mut self) -> Option<Packet> {
        if self.queue.is_empty() {
            self.tokens = self.tokens.min(self.shaper_burst_bytes);
        }
        let packet = self.queue.pop_front_if(|packet| packet.get_wire_size() <= self.tokens)?;
        self.tokens -= packet.get_wire_size();
        self.queued_bytes -= packet.get_wire_size();
        self.served_bytes += packet.get_wire_size();
        Some(packet)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Delivered,
    /// Lost at random. The window ignores it, as BBR's does.
    Corrupted,
    Dropped,
}

/// Slow start and CUBIC's window growth, with selective acknowledgements.
pub struct Tcp {
    pub unsent_bytes: u64,
    pub in_flight_bytes: u64,
    pub delivered_bytes: u64,
    pub has_lost_packet: bool,
    window_packets: f64,
    in_flight_packets: u64,
    /// The time of the last reduction, and the window before it.
    last_reduction: Option<(u64, f64)>,
    /// When the sender learns of each packet's fate.
    feedback: VecDeque<(u64, Packet, Fate)>,
}

impl Tcp {
    pub const INITIAL_WINDOW_PACKETS: f64 = 10.0;

    pub fn new() -> Self {
        Self {
            unsent_bytes: 0,
            in_flight_bytes: 0,
            delivered_bytes: 0,
            has_lost_packet: false,
            window_packets: Self::INITIAL_WINDOW_PACKETS,
            in_flight_packets: 0,
            last_reduction: None,
            feedback: VecDeque::new(),
        }
    }

    /// Stands for a new connection. The old one's packets stay in flight beside it.
    pub fn restart(&mut self) {
        self.feedback.iter_mut().for_each(|(_, packet, _)| packet.content = Content::Keystroke);
        self.window_packets = Self::INITIAL_WINDOW_PACKETS;
        self.in_flight_packets = 0;
    }

    pub fn schedule_feedback(&mut self, time: u64, packet: Packet, fate: Fate) {
        let index = self.feedback.partition_point(|&(other, ..)| other <= time);
        self.feedback.insert(index, (time, packet, fate));
    }

    pub fn handle_feedback(&mut self, now: u64) {
        while let Some((_, packet, fate)) = self.feedback.pop_front_if(|(time, ..)| *time <= now) {
            let packet_count =
                if let Content::Segment { packet_count, .. } = packet.content { packet_count } else { 0 };
            let is_window_used = self.window_packets < 2.0 * self.in_flight_packets as f64;
            self.in_flight_packets = self.in_flight_packets.saturating_sub(packet_count);
            self.in_flight_bytes -= packet.size;
            self.has_lost_packet |= fate != Fate::Delivered;
            *if fate == Fate::Delivered { &mut self.delivered_bytes } else { &mut self.unsent_bytes } += packet.size;
            match (fate, self.last_reduction) {
                (Fate::Dropped, last) if last.is_none_or(|(time, _)| packet.sent_at > time) => {
                    self.last_reduction = Some((now, self.window_packets));
                    self.window_packets = (0.7 * self.window_packets).max(2.0);
                }
                (Fate::Delivered, None) if is_window_used => self.window_packets += packet_count as f64,
                (Fate::Delivered, Some((time, peak))) if is_window_used => {
                    let cubic_window = 0.4 * ((now - time) as f64 * 1e-6 - (0.75 * peak).cbrt()).powi(3) + peak;
                    let growth = (cubic_window - self.window_packets).clamp(0.5, self.window_packets / 2.0);
                    self.window_packets += packet_count as f64 * growth / self.window_packets;
                }
                _ => {}
            }
        }
    }

    pub fn take_packet(&mut self, now: u64, flow: usize) -> Option<Packet> {
        let allowed_count = (self.window_packets as u64).saturating_sub(self.in_flight_packets);
        let size = self.unsent_bytes.min(PACKET_SIZE * allowed_count.min(1 + self.window_packets as u64 / 1000));
        let packet_count = size.div_ceil(PACKET_SIZE);
        self.unsent_bytes -= size;
        self.in_flight_bytes += size;
        self.in_flight_packets += packet_count;
        (size > 0).then_some(Packet { content: Content::Segment { flow, packet_count }, size, sent_at: now })
    }
}

/// A process that runs and stalls in turn, for exponentially distributed times.
#[derive(Default)]
pub struct Host {
    stall: std::ops::Range<u64>,
}

impl Host {
    pub fn is_running(&mut self, now: u64, (run_ms, stall_ms): (f64, f64), rng: &mut StdRng) -> bool {
        if now >= self.stall.end {
            let start = now + draw_exponential(run_ms * 1000.0, rng);
            self.stall = start..start + draw_exponential(stall_ms * 1000.0, rng);
        }
        !self.stall.contains(&now)
    }
}

pub fn draw_exponential(mean: f64, rng: &mut StdRng) -> u64 {
    (-mean * (1.0 - rng.random::<f64>()).ln()) as u64
}
