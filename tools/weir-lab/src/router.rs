//! Forwards packets between TUN devices as a discrete-event simulation that follows the real clock.
//!
//! Every event is processed with its scheduled time, not with the time at which the thread reached it. A late wake-up
//! therefore delays one delivery, but neither accumulates over hops nor lowers a link's rate.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::fs::File;
use std::io::Read;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use crate::connections::{Connection, LoopbackState, Owners};
use crate::delivery::{Delivery, DeliveryPool, OrderingKey, RouterStatistics};
use crate::link::LinkModel;
use crate::namespace::{MAX_PACKET_SIZE, MTU};
use crate::nat::NatTable;
use crate::packet::{Header, clamp_segment_size, parse_header};
use crate::rules::{Endpoint, Rules};

/// Packets read from one device before the other devices get a turn.
const READ_BUDGET: usize = 16;
/// `MTU` without the IPv4 and TCP headers.
const MAX_SEGMENT_SIZE: u16 = MTU as u16 - 40;

#[derive(Default)]
pub(crate) struct Router {
    pub hosts: Vec<Attachment>,
    pub links: Vec<LinkModel<Box<Packet>>>,
    pub nats: Vec<NatTable>,
    pub addresses: HashMap<IpAddr, AddressOwner>,
    pub rules: Rules,
    statistics: RouterStatistics,
    delivery_pool: DeliveryPool,
    events: BinaryHeap<Event>,
    event_count: u64,
    read_buffer: Vec<u8>,
}

/// A host as the router sees it.
pub(crate) struct Attachment {
    pub device: Arc<File>,
    pub nat_index: Option<usize>,
    pub loopback: Option<LoopbackState>,
}

#[derive(Clone, Copy)]
pub(crate) enum AddressOwner {
    Host(usize),
    Nat(usize),
}

pub(crate) struct Packet {
    bytes: Vec<u8>,
    source: Endpoint,
    destination: Endpoint,
    remaining_links: std::vec::IntoIter<usize>,
    last_link_index: Option<usize>,
}

struct Event {
    time: Instant,
    /// Keeps packets with equal times in order.
    sequence_number: u64,
    action: Action,
}

enum Action {
    FinishTransmission { link_index: usize },
    Forward(Box<Packet>),
}

impl Router {
    pub fn new(delivery_pool: DeliveryPool) -> Self {
        Self { delivery_pool, read_buffer: vec![0; MAX_PACKET_SIZE], ..Self::default() }
    }

    pub fn collect_statistics(&mut self) -> &mut RouterStatistics {
        self.delivery_pool.collect_statistics(&mut self.statistics);
        &mut self.statistics
    }

    pub fn change_rules<T>(&mut self, change: impl FnOnce(&mut Rules) -> T) -> T {
        let (previous_ids, result) = (self.rules.list_process_ids(), change(&mut self.rules));
        if self.rules.list_process_ids().iter().any(|id| !previous_ids.contains(id)) {
            let states = self.hosts.iter_mut().flat_map(|host| &mut host.loopback);
            states.for_each(|state| state.candidates_changed_at = Instant::now());
        }
        result
    }

    pub fn get_next_event_time(&self) -> Option<Instant> {
        self.events.peek().map(|event| event.time)
    }

    /// Processes every event that is due and returns the current time. Links need times that never decrease, so
    /// this is the only source of "now" for anything that touches one.
    pub fn advance_clock(&mut self) -> Instant {
        let now = Instant::now();
        while let Some(event) = self.events.peek_mut().filter(|event| event.time <= now).map(PeekMut::pop) {
            match event.action {
                Action::Forward(packet) => self.forward_packet(packet, event.time),
                Action::FinishTransmission { link_index } => {
                    let completion = self.links[link_index].finish_transmission(event.time);
                    if let Some((time, packet)) = completion.arrival {
                        self.schedule_event(time, Action::Forward(packet));
                    }
                    if let Some(time) = completion.next_completion_time {
                        self.schedule_event(time, Action::FinishTransmission { link_index });
                    }
                }
            }
        }
        now
    }

    pub fn read_packets(&mut self, host_index: usize) {
        for _ in 0..READ_BUDGET {
            let Ok(length) = (&*self.hosts[host_index].device).read(&mut self.read_buffer) else { return };
            self.receive_packet(host_index, self.read_buffer[..length].to_vec());
        }
    }

    /// Records the owners of a loopback connection and routes the packets that waited for them.
    pub fn resolve_connection(&mut self, host_index: usize, connection: Connection, owners: Owners, held_at: Instant) {
        self.statistics.lookup_time.record(held_at.elapsed());
        let loopback = self.hosts[host_index].loopback.as_mut().expect("only loopback hosts look up owners");
        let (owners, packets) = loopback.record_owners(connection, owners, &self.rules);
        for (header, bytes) in packets {
            self.route_loopback_packet(host_index, &header, connection.orient_owners(&header, owners), bytes);
        }
    }

    fn receive_packet(&mut self, host_index: usize, mut bytes: Vec<u8>) {
        let Some(header) = parse_header(&bytes) else {
            self.statistics.unroutable_count += 1;
            return;
        };
        if let Some(loopback) = &mut self.hosts[host_index].loopback {
            if let Some((owners, bytes)) = loopback.classify_packet(header, bytes, &self.rules) {
                self.route_loopback_packet(host_index, &header, owners, bytes);
            }
        } else if let Some(destination) = self.find_destination(host_index, &header, &mut bytes) {
            let source = Endpoint { host_index, address: header.source, process_id: None };
            self.route_packet(source, destination, bytes);
        } else {
            self.statistics.unroutable_count += 1;
        }
    }

    /// Applies the NATs on both sides, which rewrite `bytes`. Hosts behind the same NAT reach each other directly.
    fn find_destination(&mut self, source_index: usize, header: &Header, bytes: &mut [u8]) -> Option<Endpoint> {
        let mut header = *header;
        let get_nat_index = |host_index: usize| self.hosts[host_index].nat_index.filter(|_| header.source.is_ipv4());
        let source_nat_index = get_nat_index(source_index);
        let mut owner = *self.addresses.get(&header.destination.ip())?;
        let is_same_network = match owner {
            AddressOwner::Host(index) if get_nat_index(index) == source_nat_index => true,
            AddressOwner::Host(index) if get_nat_index(index).is_some() => return None,
            _ => false,
        };
        if let Some(nat_index) = source_nat_index.filter(|_| !is_same_network) {
            header.source = self.nats[nat_index].translate_outbound(&header, bytes)?;
        }
        if let AddressOwner::Nat(nat_index) = owner {
            header.destination = self.nats[nat_index].translate_inbound(&header, bytes)?;
            owner = *self.addresses.get(&header.destination.ip())?;
        }
        let AddressOwner::Host(host_index) = owner else { return None };
        Some(Endpoint { host_index, address: header.destination, process_id: None })
    }

    fn route_loopback_packet(&mut self, host_index: usize, header: &Header, owners: Owners, mut bytes: Vec<u8>) {
        let source = Endpoint { host_index, address: header.source, process_id: owners[0] };
        let destination = Endpoint { host_index, address: header.destination, process_id: owners[1] };
        if self.rules.affects_connection(&source, &destination) {
            clamp_segment_size(&mut bytes, MAX_SEGMENT_SIZE);
            self.route_packet(source, destination, bytes);
        } else if self.hosts[host_index].loopback.as_ref().is_none_or(|state| state.bypass_router(&bytes).is_err()) {
            self.statistics.unroutable_count += 1;
        }
    }

    fn route_packet(&mut self, source: Endpoint, destination: Endpoint, bytes: Vec<u8>) {
        if self.rules.is_black_holed(&source, &destination) {
            self.statistics.black_hole_drop_count += 1;
            return;
        }
        let route = self.rules.find_route(&source, &destination);
        let (last_link_index, remaining_links) = (route.last().copied(), route.into_iter());
        let now = self.advance_clock();
        self.forward_packet(Box::new(Packet { bytes, source, destination, remaining_links, last_link_index }), now);
    }

    fn forward_packet(&mut self, mut packet: Box<Packet>, time: Instant) {
        let Some(link_index) = packet.remaining_links.next() else { return self.deliver_packet(*packet, time) };
        let size = packet.bytes.len() as u64;
        if let Some(completion_time) = self.links[link_index].enqueue(packet, size, time) {
            self.schedule_event(completion_time, Action::FinishTransmission { link_index });
        }
    }

    fn deliver_packet(&mut self, packet: Packet, scheduled_time: Instant) {
        // A second check, so that a new black hole also drops the packets in flight.
        if self.rules.is_black_holed(&packet.source, &packet.destination) {
            self.statistics.black_hole_drop_count += 1;
            return;
        }
        let key = OrderingKey { host_index: packet.destination.host_index, last_link_index: packet.last_link_index };
        let delivery =
            Delivery { device: self.hosts[key.host_index].device.clone(), bytes: packet.bytes, scheduled_time };
        self.delivery_pool.submit(key, delivery, &mut self.statistics);
    }

    fn schedule_event(&mut self, time: Instant, action: Action) {
        self.event_count += 1;
        self.events.push(Event { time, sequence_number: self.event_count, action });
    }
}

impl Ord for Event {
    /// Reversed, so that the max-heap yields the earliest event.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.sequence_number).cmp(&(self.time, self.sequence_number))
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.sequence_number == other.sequence_number
    }
}

impl Eq for Event {}
