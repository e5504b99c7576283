//! TCP connections over shared FIFO bottlenecks.
//!
//! A packet crosses the sender's uplink, the link between the two hosts if one is set, the path's delay and the
//! receiver's downlink. Its acknowledgement returns the same way.

mod control;
mod port;
pub(crate) use port::create_ideal_config;
mod tcp;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use weir_proto::{Instant, link::KernelState};

pub use self::{control::LinkLocation, port::PortStatistics, tcp::TcpAlgorithm};
use self::{
    port::Port,
    tcp::{Acknowledgement, MAX_SEGMENT_SIZE, Packet, Receiver, Sender},
};
use crate::{
    HostId, Topology,
    clock::{Clock, Event},
};

const PACKET_OVERHEAD: u64 = 52;
const RECORD_OVERHEAD: u64 = 22;
/// Every packet is acknowledged, where a kernel would acknowledge every second one.
const ACKNOWLEDGEMENT_SIZE: u64 = PACKET_OVERHEAD / 2;
/// On a path of ideal ports, packets are merged up to this much time at the bottleneck, to save events.
const MAX_PACKET_SECONDS: f64 = 0.002;
const MIN_BUFFER_SIZE: u64 = 8 << 10;
const MAX_BUFFER_SIZE: u64 = 16 << 20;
/// As with `TCP_NOTSENT_LOWAT`, a socket takes writes while it holds fewer unsent bytes than this or one packet.
const UNSENT_LIMIT: u64 = 16 << 10;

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
    /// Part of a record has arrived.
    Fragment,
    Record(Vec<u8>),
    Fin,
}

/// Each names the socket that sends the data.
pub(crate) enum NetworkEvent {
    ReachDownlink(SocketId, Packet),
    LeaveDownlink(SocketId, Packet),
    AcknowledgementReachesDownlink(SocketId, Acknowledgement),
    /// An acknowledgement has arrived or a timer is due.
    WakeSender(SocketId),
    Writable(SocketId),
    Reset(SocketId),
}

pub(crate) struct Interface {
    uplink: Port,
    downlink: Port,
    /// The host whose two ports this one uses.
    gateway: HostId,
    pub is_inbound_cut: bool,
    pub is_outbound_cut: bool,
    pub is_proxy_stopped: bool,
}

/// The bytes that one socket sends.
struct Pipe {
    source: HostId,
    delay: Duration,
    sender: Sender,
    receiver: Receiver,
    /// What the receiving process has not read, each with the offset of its end.
    segments: VecDeque<(u64, Segment)>,
    read_offset: u64,
    /// With their arrival times. The sender takes them when it next runs, so most need no event.
    acknowledgements: VecDeque<(Instant, Acknowledgement)>,
    wakes_at: Instant,
    is_writer_waiting: bool,
    is_closed: bool,
    /// One end has changed its address, so no packet will ever arrive.
    is_severed: bool,
    /// The receiver has been told that the connection is gone.
    is_reset: bool,
}

/// What the ports between two hosts allow.
#[derive(Clone, Copy)]
struct PathLimits {
    /// A path of ideal ports has no congestion window, so that tests of other limits meet only those.
    has_window: bool,
    packet_size: u64,
    /// For bytes that are written and that the receiving process has not read.
    buffer_size: u64,
}

pub(crate) struct Network {
    pub interfaces: Vec<Interface>,
    /// Source and destination.
    pub cut_pairs: Vec<(HostId, HostId)>,
    pair_links: BTreeMap<(HostId, HostId), Port>,
    pipes: Vec<Pipe>,
    max_queue_delay: Duration,
    seed: u64,
}

impl Network {
    pub fn new(topology: &Topology, seed: u64, now: Instant) -> Self {
        let mut network = Self {
            interfaces: Vec::new(),
            cut_pairs: Vec::new(),
            pair_links: BTreeMap::new(),
            pipes: Vec::new(),
            max_queue_delay: topology.max_queue_delay,
            seed: seed << 24,
        };
        for (index, access) in topology.hosts.iter().map(|host| host.access).enumerate() {
            let [uplink, downlink] = [access.uplink_bits_per_second, access.downlink_bits_per_second]
                .map(|rate| Port::new(create_ideal_config(rate), network.take_seed(), now));
            network.interfaces.push(Interface {
                uplink,
                downlink,
                gateway: HostId(index),
                is_inbound_cut: false,
                is_outbound_cut: false,
                is_proxy_stopped: false,
            });
        }
        network
    }

    fn take_seed(&mut self) -> u64 {
        self.seed = self.seed.wrapping_add(1);
        self.seed
    }

    /// Returns the dialer's socket.
    pub fn create_connection(
        &mut self,
        topology: &Topology,
        dialer: HostId,
        listener: HostId,
        algorithm: TcpAlgorithm,
    ) -> SocketId {
        let delay = topology.get_rtt(dialer, listener) / 2;
        let ports = self.select_ports(dialer, listener).chain(self.select_ports(listener, dialer));
        let rtt = 2 * delay + ports.map(|port| port.config().delay).sum::<Duration>();
        for source in [dialer, listener] {
            self.pipes.push(Pipe {
                source,
                delay,
                sender: Sender::new(algorithm, rtt),
                receiver: Receiver::default(),
                segments: VecDeque::new(),
                read_offset: 0,
                acknowledgements: VecDeque::new(),
                wakes_at: Instant::NEVER,
                is_writer_waiting: false,
                is_closed: false,
                is_severed: false,
                is_reset: false,
            });
        }
        SocketId(self.pipes.len() - 2)
    }

    pub fn limit_retransmission_timeout(&mut self, socket: SocketId, limit: Option<Duration>) {
        self.pipes[socket.0].sender.max_timeout = limit;
    }

    pub fn get_host(&self, socket: SocketId) -> HostId {
        self.pipes[socket.0].source
    }

    fn get_gateway(&self, host: HostId) -> &Interface {
        &self.interfaces[self.interfaces[host.0].gateway.0]
    }

    fn get_gateway_mut(&mut self, host: HostId) -> &mut Interface {
        let gateway = self.interfaces[host.0].gateway;
        &mut self.interfaces[gateway.0]
    }

    fn select_ports(&self, source: HostId, destination: HostId) -> impl Iterator<Item = &Port> + Clone {
        let ports = [&self.get_gateway(source).uplink, &self.get_gateway(destination).downlink];
        ports.into_iter().chain(self.pair_links.get(&(source, destination)))
    }

    fn get_path_limits(&self, socket: SocketId) -> PathLimits {
        let mut ports = self.select_ports(self.get_host(socket), self.get_host(socket.peer()));
        let rate = ports.clone().map(Port::get_bytes_per_second).fold(f64::INFINITY, f64::min);
        if !ports.all(Port::is_ideal) {
            return PathLimits { has_window: true, packet_size: MAX_SEGMENT_SIZE, buffer_size: MAX_BUFFER_SIZE };
        }
        // An ideal port drops nothing, so only the buffer bounds its queue.
        let buffer_size = (rate * (self.pipes[socket.0].delay + self.max_queue_delay).as_secs_f64()) as u64;
        PathLimits {
            has_window: false,
            packet_size: ((rate * MAX_PACKET_SECONDS) as u64).max(MAX_SEGMENT_SIZE),
            buffer_size: buffer_size.clamp(MIN_BUFFER_SIZE, MAX_BUFFER_SIZE),
        }
    }

    /// Returns the bytes that have entered the host's uplink and its downlink.
    pub fn get_byte_counts(&self, host: HostId) -> (u64, u64) {
        let Interface { uplink, downlink, .. } = &self.interfaces[host.0];
        (uplink.statistics.byte_count, downlink.statistics.byte_count)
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
        clock.schedule(clock.now, Event::Network(NetworkEvent::Reset(socket.peer())));
    }

    /// Returns `None` on a path that has no congestion window.
    pub fn get_kernel_state(&mut self, clock: &mut Clock, socket: SocketId) -> Option<KernelState> {
        self.get_path_limits(socket).has_window.then(|| {
            self.flush_socket(clock, socket);
            self.pipes[socket.0].sender.get_state()
        })
    }

    /// Returns how many bytes the socket takes. After 0, a `Writable` event follows when it takes some.
    pub fn poll_send_capacity(&mut self, clock: &mut Clock, socket: SocketId) -> usize {
        if self.get_send_capacity(socket) == 0 {
            self.flush_socket(clock, socket);
        }
        let capacity = self.get_send_capacity(socket);
        self.pipes[socket.0].is_writer_waiting = capacity == 0;
        capacity as usize
    }

    fn get_send_capacity(&self, socket: SocketId) -> u64 {
        let (Pipe { sender, read_offset, .. }, limits) = (&self.pipes[socket.0], self.get_path_limits(socket));
        if sender.written_offset - sender.sent_offset >= UNSENT_LIMIT.max(limits.packet_size) {
            return 0;
        }
        limits.buffer_size.saturating_sub(sender.written_offset - read_offset)
    }

    fn wake_writer(&mut self, clock: &mut Clock, socket: SocketId) {
        if self.pipes[socket.0].is_writer_waiting && self.get_send_capacity(socket) > 0 {
            self.pipes[socket.0].is_writer_waiting = false;
            clock.schedule(clock.now, Event::Network(NetworkEvent::Writable(socket)));
        }
    }

    /// Segments that are written before one `flush_socket` share packets.
    pub fn write_segment(&mut self, socket: SocketId, segment: Segment) {
        let pipe = &mut self.pipes[socket.0];
        let size = if let Segment::Record(record) = &segment { record.len() as u64 } else { 0 };
        pipe.sender.written_offset += size + RECORD_OVERHEAD;
        pipe.segments.push_back((pipe.sender.written_offset, segment));
    }

    pub fn send_segment(&mut self, clock: &mut Clock, socket: SocketId, segment: Segment) {
        self.write_segment(socket, segment);
        self.flush_socket(clock, socket);
    }

    /// Runs the sender: takes the acknowledgements that have arrived, and sends what the window allows.
    pub fn flush_socket(&mut self, clock: &mut Clock, socket: SocketId) {
        let (now, limits) = (clock.now, self.get_path_limits(socket));
        let is_abandoned = self.pipes[socket.0].is_closed && self.pipes[socket.peer().0].is_closed;
        let pipe = &mut self.pipes[socket.0];
        if pipe.is_severed || is_abandoned {
            return;
        }
        while let Some((time, acknowledgement)) = pipe.acknowledgements.pop_front_if(|(time, _)| *time <= now) {
            pipe.sender.handle_acknowledgement(time, acknowledgement);
        }
        let mut probe = (now >= pipe.sender.get_deadline()).then(|| pipe.sender.handle_deadline(now)).flatten();
        while let Some(packet) = probe.take().or_else(|| self.pipes[socket.0].sender.take_packet(now, limits)) {
            match self.cross_path(now, socket, get_wire_size(&packet)) {
                Some(time) => clock.schedule(time, Event::Network(NetworkEvent::ReachDownlink(socket, packet))),
                None => self.pipes[socket.0].sender.record_loss(packet.number, false),
            }
        }
        self.schedule_sender(clock, socket);
        self.wake_writer(clock, socket);
    }

    fn schedule_sender(&mut self, clock: &mut Clock, socket: SocketId) {
        let pipe = &mut self.pipes[socket.0];
        if pipe.sender.needs_acknowledgement() {
            let arrival = pipe.acknowledgements.front().map_or(Instant::NEVER, |&(time, _)| time);
            let time = arrival.min(pipe.sender.get_deadline()).max(clock.now);
            if time < pipe.wakes_at {
                pipe.wakes_at = time;
                clock.schedule(time, Event::Network(NetworkEvent::WakeSender(socket)));
            }
        }
    }

    /// Returns when a packet from `socket` reaches the peer's downlink, unless it is lost before.
    fn cross_path(&mut self, now: Instant, socket: SocketId, size: u64) -> Option<Instant> {
        let (source, destination) = (self.get_host(socket), self.get_host(socket.peer()));
        let mut time = self.get_gateway_mut(source).uplink.send_packet(now, size)?;
        if let Some(port) = self.pair_links.get_mut(&(source, destination)) {
            time = port.send_packet(time, size)?;
        }
        Some(time + self.pipes[socket.0].delay)
    }

    /// Returns when a packet from `socket` leaves the peer's downlink, unless it is lost.
    fn cross_downlink(&mut self, now: Instant, socket: SocketId, size: u64) -> Option<Instant> {
        let destination = self.get_host(socket.peer());
        (!self.is_cut(socket)).then(|| self.get_gateway_mut(destination).downlink.send_packet(now, size)).flatten()
    }

    /// Whether the packets that `socket` sends are lost.
    fn is_cut(&self, socket: SocketId) -> bool {
        let (source, destination) = (self.get_host(socket), self.get_host(socket.peer()));
        self.pipes[socket.0].is_severed
            || self.interfaces[source.0].is_outbound_cut
            || self.interfaces[destination.0].is_inbound_cut
            || self.cut_pairs.contains(&(source, destination))
    }

    fn send_acknowledgement(&mut self, clock: &mut Clock, socket: SocketId, acknowledgement: Acknowledgement) {
        let time = self.cross_path(clock.now, socket.peer(), ACKNOWLEDGEMENT_SIZE);
        let downlink = &self.get_gateway(self.get_host(socket)).downlink;
        if let Some(time) = time.filter(|_| !downlink.is_ideal()) {
            let event = NetworkEvent::AcknowledgementReachesDownlink(socket, acknowledgement);
            return clock.schedule(time, Event::Network(event));
        }
        let queue_delay = downlink.get_idle_time() - clock.now;
        let arrival = time.filter(|_| !self.is_cut(socket.peer())).map(|time| time + queue_delay);
        self.queue_acknowledgement(clock, socket, arrival, acknowledgement);
    }

    fn queue_acknowledgement(
        &mut self,
        clock: &mut Clock,
        socket: SocketId,
        arrival: Option<Instant>,
        acknowledgement: Acknowledgement,
    ) {
        let pipe = &mut self.pipes[socket.0];
        match arrival {
            Some(time) => {
                let previous_time = pipe.acknowledgements.back().map_or(time, |&(time, _)| time);
                pipe.acknowledgements.push_back((time.max(previous_time), acknowledgement));
            }
            None => pipe.sender.record_loss(acknowledgement.packet_number, true),
        }
        self.schedule_sender(clock, socket);
    }

    pub fn close_socket(&mut self, clock: &mut Clock, socket: SocketId) {
        if !std::mem::replace(&mut self.pipes[socket.0].is_closed, true) {
            self.send_segment(clock, socket, Segment::Fin);
        }
    }

    pub fn receive_segment(&mut self, clock: &mut Clock, socket: SocketId) -> Option<Segment> {
        let pipe = &mut self.pipes[socket.peer().0];
        let (offset, segment) = match pipe.segments.pop_front_if(|(end, _)| *end <= pipe.receiver.offset) {
            Some(entry) => entry,
            None if pipe.read_offset < pipe.receiver.offset => (pipe.receiver.offset, Segment::Fragment),
            None => return std::mem::take(&mut pipe.is_reset).then_some(Segment::Fin),
        };
        pipe.read_offset = offset;
        self.wake_writer(clock, socket.peer());
        Some(segment)
    }

    /// Returns the socket that has become readable or writable.
    pub fn handle_event(&mut self, clock: &mut Clock, event: NetworkEvent) -> Option<SocketId> {
        match event {
            NetworkEvent::ReachDownlink(socket, packet) => {
                match self.cross_downlink(clock.now, socket, get_wire_size(&packet)) {
                    Some(time) => clock.schedule(time, Event::Network(NetworkEvent::LeaveDownlink(socket, packet))),
                    None => {
                        self.pipes[socket.0].sender.record_loss(packet.number, false);
                        self.schedule_sender(clock, socket);
                    }
                }
            }
            NetworkEvent::LeaveDownlink(socket, packet) => {
                let receiver = &mut self.pipes[socket.0].receiver;
                let (previous_offset, acknowledgement) = (receiver.offset, receiver.handle_packet(packet));
                self.send_acknowledgement(clock, socket, acknowledgement);
                return (acknowledgement.offset > previous_offset).then_some(socket.peer());
            }
            NetworkEvent::AcknowledgementReachesDownlink(socket, acknowledgement) => {
                let arrival = self.cross_downlink(clock.now, socket.peer(), ACKNOWLEDGEMENT_SIZE);
                self.queue_acknowledgement(clock, socket, arrival, acknowledgement);
            }
            NetworkEvent::WakeSender(socket) if self.pipes[socket.0].wakes_at == clock.now => {
                self.pipes[socket.0].wakes_at = Instant::NEVER;
                self.flush_socket(clock, socket);
            }
            NetworkEvent::WakeSender(_) => {}
            NetworkEvent::Writable(socket) => return Some(socket),
            NetworkEvent::Reset(socket) => {
                self.pipes[socket.0].is_reset = true;
                return Some(socket.peer());
            }
        }
        None
    }
}

fn get_wire_size(packet: &Packet) -> u64 {
    packet.range.end - packet.range.start + PACKET_OVERHEAD
}
