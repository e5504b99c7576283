//! Joins an application's TCP connection to a kernel socket of the client, without I/O.
//!
//! For each connection the client connects a *mirror* socket to the same destination, from another address of the device
//! and the same port. Each of the two SYNs is answered with a SYN-ACK that is made from the other. After that, a segment
//! of one socket becomes a segment to the other by its addresses alone, so an open connection has no state here. Both
//! sockets connect outward, so a firewall that drops inbound connections does not interfere, and there is no listener.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::SocketAddr,
};

use etherparse::TcpHeader;
use weir_local::FlowKey;

use crate::{
    handshake::{create_reset, create_syn_ack},
    packet::{Packet, Payload, build_segment},
    pool::{Pool, Side},
};

/// A further SYN is dropped, and its sender repeats it.
const MAX_HANDSHAKE_COUNT: usize = 16_384;

/// One attempt to connect. A later one with the same addresses has another initial sequence number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Attempt {
    pub key: FlowKey,
    pub mirror: SocketAddr,
    sequence_number: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// The caller connects the mirror socket, and then accepts, refuses or forgets the attempt.
    Connect(Attempt),
    Datagram(FlowKey, &'a [u8]),
    /// The application's FIN has been passed on. `reset` ends the TIME-WAIT of `mirror`, and must be sent in no other state.
    Fin {
        mirror: SocketAddr,
        remote: SocketAddr,
        reset: Vec<u8>,
    },
    /// With the cause, for a metric.
    Dropped(&'static str),
}

/// An application's SYN whose answer it has not acknowledged yet.
struct Handshake {
    syn: TcpHeader,
    /// The SYN-ACK has been sent, and is repeated for each repeated SYN.
    is_accepted: bool,
    is_mirror_connecting: bool,
    mirror_syn: Option<TcpHeader>,
    /// The mirror's reset, which means a refusal or follows the acceptance.
    reset: Option<Vec<u8>>,
}

/// `send_packet` writes a packet to the device.
pub struct Splicer<F> {
    pool: Pool,
    send_packet: F,
    handshakes: HashMap<FlowKey, Handshake>,
    /// The mirrors of privileged ports whose first choice was in use. An entry also serves later connections.
    moved_mirrors: HashMap<FlowKey, SocketAddr>,
    /// While it is set, a connection that was opened outside the device is not reset, so that it can leave the device again.
    pub spares_foreign_connections: bool,
}

impl<F: FnMut(&[u8])> Splicer<F> {
    pub fn new(pool: Pool, send_packet: F) -> Self {
        Self {
            pool,
            send_packet,
            handshakes: HashMap::new(),
            moved_mirrors: HashMap::new(),
            spares_foreign_connections: false,
        }
    }

    pub fn handle_packet<'a>(&mut self, bytes: &'a mut [u8]) -> Option<Event<'a>> {
        let Some(packet) = Packet::parse(bytes) else { return Some(Event::Dropped("unsupported_packet")) };
        let (source, remote) = (packet.source, packet.destination);
        let is_application = self.pool.find_side(source.ip()) == Some(Side::Application);
        let header = match &packet.payload {
            Payload::Tcp(header) => header,
            Payload::Udp => {
                return Some(Event::Datagram(
                    FlowKey { local: source, remote },
                    &bytes[bytes.len() - packet.data_size..],
                ));
            }
        };
        let Some(peer) = self.pool.mirror_address(source) else {
            if !header.rst && (header.syn || !self.spares_foreign_connections) {
                (self.send_packet)(&build_segment(remote, source, create_reset(header)));
            }
            return Some(Event::Dropped("foreign_source"));
        };
        let key = FlowKey { local: if is_application { source } else { peer }, remote };
        let peer = *self.moved_mirrors.get(&key).filter(|_| is_application).unwrap_or(&peer);
        if header.syn {
            return match (header.ack, is_application) {
                (false, true) => self.handle_application_syn(key, peer, header),
                (false, false) => self.handle_mirror_syn(key, source, header),
                (true, _) => Some(Event::Dropped("unexpected_segment")),
            };
        }
        packet.reflect_segment(bytes, peer);
        let handshake = match self.handshakes.entry(key) {
            Entry::Occupied(entry) if entry.get().is_accepted && (is_application || header.rst) => {
                entry.remove();
                None
            }
            Entry::Occupied(entry) => Some(entry.into_mut()).filter(|handshake| !handshake.is_accepted),
            Entry::Vacant(_) => None,
        };
        match handshake {
            None if is_application && header.fin => {
                (self.send_packet)(bytes);
                let sequence_number = header.sequence_number.wrapping_add(packet.data_size as u32 + 1);
                let reset =
                    build_segment(remote, peer, TcpHeader { rst: true, sequence_number, ..TcpHeader::default() });
                return Some(Event::Fin { mirror: peer, remote, reset });
            }
            None => (self.send_packet)(bytes),
            // The client writes only once the service has accepted.
            Some(Handshake { mirror_syn: Some(_), .. }) if !is_application && (packet.data_size > 0 || header.fin) => {
                self.send_syn_ack(key);
                (self.send_packet)(bytes);
            }
            Some(handshake @ Handshake { mirror_syn: Some(_), .. }) if !is_application && header.rst => {
                handshake.reset = Some(bytes.into());
            }
            Some(_) => {}
        }
        None
    }

    fn handle_application_syn(&mut self, key: FlowKey, mirror: SocketAddr, syn: &TcpHeader) -> Option<Event<'static>> {
        match self.handshakes.get(&key) {
            Some(handshake) if !handshake.is_accepted => return None,
            Some(handshake) if handshake.syn.sequence_number == syn.sequence_number => {
                self.send_syn_ack(key);
                return None;
            }
            None if self.handshakes.len() >= MAX_HANDSHAKE_COUNT => return Some(Event::Dropped("handshake_limit")),
            _ => {}
        }
        let (is_accepted, is_mirror_connecting, mirror_syn, reset) = Default::default();
        self.handshakes
            .insert(key, Handshake { syn: syn.clone(), is_accepted, is_mirror_connecting, mirror_syn, reset });
        Some(Event::Connect(Attempt { key, mirror, sequence_number: syn.sequence_number }))
    }

    /// Only a SYN that the client has announced is answered, because any user can bind the mirror's address.
    fn handle_mirror_syn(&mut self, key: FlowKey, mirror: SocketAddr, syn: &TcpHeader) -> Option<Event<'static>> {
        let Some(handshake) = self.handshakes.get_mut(&key).filter(|it| it.is_mirror_connecting && !it.is_accepted)
        else {
            return Some(Event::Dropped("unexpected_segment"));
        };
        (self.send_packet)(&build_segment(key.remote, mirror, create_syn_ack(syn, &handshake.syn)));
        handshake.mirror_syn = Some(syn.clone());
        None
    }

    fn send_syn_ack(&mut self, key: FlowKey) {
        let Some(Handshake { syn, is_accepted, mirror_syn: Some(mirror_syn), reset, .. }) =
            self.handshakes.get_mut(&key)
        else {
            return;
        };
        *is_accepted = true;
        (self.send_packet)(&build_segment(key.remote, key.local, create_syn_ack(syn, mirror_syn)));
        if let Some(reset) = reset {
            (self.send_packet)(reset);
            self.handshakes.remove(&key);
        }
    }

    /// Returns the handshake of `attempt` unless that has been accepted.
    fn find_handshake(&mut self, attempt: Attempt) -> Option<&mut Handshake> {
        let handshake = self.handshakes.get_mut(&attempt.key);
        handshake.filter(|it| it.syn.sequence_number == attempt.sequence_number && !it.is_accepted)
    }

    /// The client's socket has called `connect`, so no other socket has the mirror's addresses.
    pub fn announce_mirror(&mut self, attempt: Attempt) {
        self.find_handshake(attempt).into_iter().for_each(|handshake| handshake.is_mirror_connecting = true);
    }

    /// Sends the application's segments to `mirror` instead of `attempt.mirror`.
    pub fn move_mirror(&mut self, attempt: Attempt, mirror: SocketAddr) {
        self.moved_mirrors.insert(attempt.key, mirror);
    }

    /// Completes the application's handshake.
    pub fn accept_attempt(&mut self, attempt: Attempt) {
        if self.find_handshake(attempt).is_some() {
            self.send_syn_ack(attempt.key);
        }
    }

    /// Makes the application's `connect` fail.
    pub fn refuse_attempt(&mut self, attempt: Attempt) {
        if let Some(reset) = self.find_handshake(attempt).map(|handshake| create_reset(&handshake.syn)) {
            (self.send_packet)(&build_segment(attempt.key.remote, attempt.key.local, reset));
            self.forget_attempt(attempt);
        }
    }

    /// Makes every pending `connect` fail.
    pub fn refuse_all_attempts(&mut self) {
        for (key, handshake) in self.handshakes.extract_if(|_, handshake| !handshake.is_accepted) {
            (self.send_packet)(&build_segment(key.remote, key.local, create_reset(&handshake.syn)));
        }
    }

    /// The application's next SYN starts another attempt.
    pub fn forget_attempt(&mut self, attempt: Attempt) {
        if self.find_handshake(attempt).is_some() {
            self.handshakes.remove(&attempt.key);
        }
    }
}
