//! Reliable, ordered connections over shared FIFO bottlenecks.
//!
//! A packet crosses the sender's uplink, the path's delay and the receiver's downlink. It counts against the send
//! buffer until the receiving process has read it. Across a cut it waits for TCP's retransmission backoff.

use std::{collections::VecDeque, time::Duration};

use weir_proto::Instant;

use crate::{
    HostId, Topology,
    clock::{Clock, Event},
};

/// TCP, IP and TLS framing.
const PACKET_OVERHEAD: usize = 74;
const MIN_PACKET_SIZE: usize = 1400;
/// A record that takes longer than this at its bottleneck travels in several packets.
const MAX_PACKET_SECONDS: f64 = 0.002;
const MIN_SEND_BUFFER: usize = 8 << 10;
const MAX_SEND_BUFFER: usize = 16 << 20;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_BACKOFF_EXPONENT: u32 = 6;

/// One end of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SocketId(pub(crate) usize);

impl SocketId {
    pub(crate) fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Debug)]
pub(crate) enum Segment {
    /// One of the four flights of the TCP and TLS handshakes.
    Handshake(u8),
    /// Part of a record. The record's plaintext travels in its last packet.
    Fragment,
    Record(Vec<u8>),
    Fin,
}

/// Each names the sending socket.
pub(crate) enum NetworkEvent {
    ReachDownlink(SocketId),
    LeaveDownlink(SocketId),
    Retransmit(SocketId),
    Writable(SocketId),
}

struct Bottleneck {
    bytes_per_second: f64,
    /// In nanoseconds, so that small packets on fast links add up.
    busy_until: u64,
    byte_count: u64,
}

impl Bottleneck {
    fn new(bits_per_second: u64) -> Self {
        Self { bytes_per_second: bits_per_second as f64 / 8.0, busy_until: 0, byte_count: 0 }
    }

    /// Returns when the packet has left.
    fn enqueue_packet(&mut self, now: Instant, size: usize) -> Instant {
        let start = self.busy_until.max(now.as_micros() * 1000);
        self.busy_until = start + (size as f64 * 1e9 / self.bytes_per_second) as u64;
        self.byte_count += size as u64;
        Instant::from_micros(self.busy_until / 1000)
    }
}

pub(crate) struct Interface {
    uplink: Bottleneck,
    downlink: Bottleneck,
    pub is_inbound_cut: bool,
    pub is_outbound_cut: bool,
}

/// The packets that one socket has sent, at each stage of their trip.
struct Pipe {
    source: HostId,
    delay: Duration,
    packet_size: usize,
    send_buffer_size: usize,
    buffered_bytes: usize,
    /// Read by the receiver, whose acknowledgements are cut.
    unacknowledged_bytes: usize,
    propagating: VecDeque<(Segment, usize)>,
    lost: VecDeque<(Segment, usize)>,
    in_downlink: VecDeque<(Segment, usize)>,
    received: VecDeque<(Segment, usize)>,
    /// `Some` while the retransmission timer runs.
    backoff_exponent: Option<u32>,
    is_writer_waiting: bool,
    is_closed: bool,
    /// One end has changed its address, so no packet will ever arrive.
    is_severed: bool,
}

pub(crate) struct Network {
    pub interfaces: Vec<Interface>,
    /// Source and destination.
    pub cut_pairs: Vec<(HostId, HostId)>,
    pipes: Vec<Pipe>,
}

impl Network {
    pub fn new(topology: &Topology) -> Self {
        let interfaces = topology.hosts.iter().map(|host| Interface {
            uplink: Bottleneck::new(host.access.uplink_bits_per_second),
            downlink: Bottleneck::new(host.access.downlink_bits_per_second),
            is_inbound_cut: false,
            is_outbound_cut: false,
        });
        Self { interfaces: interfaces.collect(), cut_pairs: Vec::new(), pipes: Vec::new() }
    }

    /// Returns the dialer's socket.
    pub fn create_connection(&mut self, topology: &Topology, dialer: HostId, listener: HostId) -> SocketId {
        let delay = topology.get_rtt(dialer, listener) / 2;
        for (source, destination) in [(dialer, listener), (listener, dialer)] {
            let uplink_rate = self.interfaces[source.0].uplink.bytes_per_second;
            let rate = uplink_rate.min(self.interfaces[destination.0].downlink.bytes_per_second);
            let send_buffer_size = (rate * (delay + topology.max_queue_delay).as_secs_f64()) as usize;
            self.pipes.push(Pipe {
                source,
                delay,
                packet_size: ((rate * MAX_PACKET_SECONDS) as usize).max(MIN_PACKET_SIZE),
                send_buffer_size: send_buffer_size.clamp(MIN_SEND_BUFFER, MAX_SEND_BUFFER),
                buffered_bytes: 0,
                unacknowledged_bytes: 0,
                propagating: VecDeque::new(),
                lost: VecDeque::new(),
                in_downlink: VecDeque::new(),
                received: VecDeque::new(),
                backoff_exponent: None,
                is_writer_waiting: false,
                is_closed: false,
                is_severed: false,
            });
        }
        SocketId(self.pipes.len() - 2)
    }

    pub fn get_host(&self, socket: SocketId) -> HostId {
        self.pipes[socket.0].source
    }

    /// Returns the bytes that have entered the host's uplink and its downlink.
    pub fn get_byte_counts(&self, host: HostId) -> (u64, u64) {
        (self.interfaces[host.0].uplink.byte_count, self.interfaces[host.0].downlink.byte_count)
    }

    pub fn select_sockets(&self, host: HostId) -> Vec<SocketId> {
        let is_selected = |&index: &usize| self.pipes[index].source == host && !self.pipes[index].is_closed;
        (0..self.pipes.len()).filter(is_selected).map(SocketId).collect()
    }

    pub fn sever_connection(&mut self, socket: SocketId) {
        self.pipes[socket.0].is_severed = true;
        self.pipes[socket.peer().0].is_severed = true;
    }

    pub fn deliver_reset(&mut self, clock: &mut Clock, socket: SocketId) {
        self.enter_downlink(clock, socket.peer(), (Segment::Fin, 0));
    }

    /// Returns the free space in the send buffer. After 0, a `Writable` event follows when there is some.
    pub fn poll_send_capacity(&mut self, socket: SocketId) -> usize {
        let pipe = &mut self.pipes[socket.0];
        let capacity = pipe.send_buffer_size.saturating_sub(pipe.buffered_bytes);
        pipe.is_writer_waiting = capacity == 0;
        capacity
    }

    pub fn send_segment(&mut self, clock: &mut Clock, socket: SocketId, segment: Segment) {
        let mut size = if let Segment::Record(record) = &segment { record.len() } else { 0 };
        let packet_size = self.pipes[socket.0].packet_size;
        while size > packet_size {
            self.send_packet(clock, socket, Segment::Fragment, packet_size);
            size -= packet_size;
        }
        self.send_packet(clock, socket, segment, size);
    }

    fn send_packet(&mut self, clock: &mut Clock, socket: SocketId, segment: Segment, payload_size: usize) {
        let (pipe, size) = (&mut self.pipes[socket.0], payload_size + PACKET_OVERHEAD);
        let departure = self.interfaces[pipe.source.0].uplink.enqueue_packet(clock.now, size);
        pipe.buffered_bytes += size;
        pipe.propagating.push_back((segment, size));
        clock.schedule(departure + pipe.delay, Event::Network(NetworkEvent::ReachDownlink(socket)));
    }

    pub fn close_socket(&mut self, clock: &mut Clock, socket: SocketId) {
        if !std::mem::replace(&mut self.pipes[socket.0].is_closed, true) {
            self.send_segment(clock, socket, Segment::Fin);
        }
    }

    pub fn receive_segment(&mut self, clock: &mut Clock, socket: SocketId) -> Option<Segment> {
        let sender = socket.peer();
        let (segment, size) = self.pipes[sender.0].received.pop_front()?;
        self.pipes[sender.0].unacknowledged_bytes += size;
        if self.is_cut(socket) {
            self.start_retransmission_timer(clock, sender, 0);
        } else {
            self.acknowledge_bytes(clock, sender);
        }
        Some(segment)
    }

    fn acknowledge_bytes(&mut self, clock: &mut Clock, socket: SocketId) {
        let pipe = &mut self.pipes[socket.0];
        pipe.buffered_bytes -= std::mem::take(&mut pipe.unacknowledged_bytes);
        if std::mem::take(&mut pipe.is_writer_waiting) {
            clock.schedule(clock.now, Event::Network(NetworkEvent::Writable(socket)));
        }
    }

    /// Whether the packets that `socket` sends are lost.
    fn is_cut(&self, socket: SocketId) -> bool {
        let (source, destination) = (self.get_host(socket), self.get_host(socket.peer()));
        self.pipes[socket.0].is_severed
            || self.interfaces[source.0].is_outbound_cut
            || self.interfaces[destination.0].is_inbound_cut
            || self.cut_pairs.contains(&(source, destination))
    }

    fn start_retransmission_timer(&mut self, clock: &mut Clock, socket: SocketId, exponent: u32) {
        let is_abandoned = self.pipes[socket.0].is_closed && self.pipes[socket.peer().0].is_closed;
        let pipe = &mut self.pipes[socket.0];
        if pipe.backoff_exponent.is_none() && !pipe.is_severed && !is_abandoned {
            pipe.backoff_exponent = Some(exponent);
            let timeout = (MIN_RETRANSMISSION_TIMEOUT + 2 * pipe.delay) * (1 << exponent);
            clock.schedule(clock.now + timeout, Event::Network(NetworkEvent::Retransmit(socket)));
        }
    }

    fn enter_downlink(&mut self, clock: &mut Clock, socket: SocketId, packet: (Segment, usize)) {
        let destination = self.get_host(socket.peer());
        let arrival = self.interfaces[destination.0].downlink.enqueue_packet(clock.now, packet.1);
        self.pipes[socket.0].in_downlink.push_back(packet);
        clock.schedule(arrival, Event::Network(NetworkEvent::LeaveDownlink(socket)));
    }

    /// Returns the socket that has become readable or writable.
    pub fn handle_event(&mut self, clock: &mut Clock, event: NetworkEvent) -> Option<SocketId> {
        match event {
            NetworkEvent::ReachDownlink(socket) => {
                let packet = self.pipes[socket.0].propagating.pop_front()?;
                if self.is_cut(socket) || !self.pipes[socket.0].lost.is_empty() {
                    self.pipes[socket.0].lost.push_back(packet);
                    self.start_retransmission_timer(clock, socket, 0);
                } else {
                    self.enter_downlink(clock, socket, packet);
                }
                None
            }
            NetworkEvent::LeaveDownlink(socket) => {
                let pipe = &mut self.pipes[socket.0];
                pipe.received.extend(pipe.in_downlink.pop_front());
                Some(socket.peer())
            }
            NetworkEvent::Retransmit(socket) => {
                let exponent = self.pipes[socket.0].backoff_exponent.take()?;
                if self.is_cut(socket) || self.is_cut(socket.peer()) {
                    self.start_retransmission_timer(clock, socket, (exponent + 1).min(MAX_BACKOFF_EXPONENT));
                    return None;
                }
                self.acknowledge_bytes(clock, socket);
                for packet in std::mem::take(&mut self.pipes[socket.0].lost) {
                    self.enter_downlink(clock, socket, packet);
                }
                None
            }
            NetworkEvent::Writable(socket) => Some(socket),
        }
    }
}
