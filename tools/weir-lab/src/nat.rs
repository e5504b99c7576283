//! An IPv4 NAT for TCP and UDP, with one mapping per flow. Mappings do not time out.

use std::collections::{HashMap, HashSet};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use crate::packet::{Header, Side, TCP, rewrite_address};

const FIRST_PORT: u16 = 1024;

/// What a NAT does with the next outbound packet of a TCP connection whose mapping it has forgotten.
/// Inbound packets without a mapping are always dropped, and an outbound UDP datagram always gets a mapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForgetMode {
    /// Drops it, so that both ends see only silence.
    Drop,
    /// Maps it to a new public port, so that the server answers with a reset.
    Remap,
}

/// A flow as seen on one side of the NAT: `local` is the private address inside and the public address outside.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Flow {
    protocol: u8,
    local: SocketAddrV4,
    remote: SocketAddrV4,
}

pub(crate) struct NatTable {
    public_address: Ipv4Addr,
    outbound: HashMap<Flow, SocketAddrV4>,
    inbound: HashMap<Flow, SocketAddrV4>,
    dropped_flows: HashSet<Flow>,
    next_port: u16,
}

impl NatTable {
    pub fn new(public_address: Ipv4Addr) -> Self {
        let (outbound, inbound, dropped_flows) = Default::default();
        Self { public_address, outbound, inbound, dropped_flows, next_port: FIRST_PORT }
    }

    /// Rewrites the source of `packet` and returns it, or returns `None` if the packet is to be dropped.
    pub fn translate_outbound(&mut self, header: &Header, packet: &mut [u8]) -> Option<SocketAddr> {
        let flow = Flow::new(header.protocol, header.source, header.destination)?;
        if header.is_initial_syn {
            self.dropped_flows.remove(&flow);
        } else if self.dropped_flows.contains(&flow) {
            return None;
        }
        let public = self.outbound.get(&flow).copied().unwrap_or_else(|| self.create_mapping(flow));
        rewrite_address(packet, Side::Source, public);
        Some(public.into())
    }

    /// Rewrites the destination of `packet` and returns it, or returns `None` if the packet is to be dropped.
    pub fn translate_inbound(&self, header: &Header, packet: &mut [u8]) -> Option<SocketAddr> {
        let private = *self.inbound.get(&Flow::new(header.protocol, header.destination, header.source)?)?;
        rewrite_address(packet, Side::Destination, private);
        Some(private.into())
    }

    pub fn forget_mappings(&mut self, mode: ForgetMode) {
        match mode {
            ForgetMode::Drop => self.dropped_flows.extend(self.outbound.keys().filter(|flow| flow.protocol == TCP)),
            ForgetMode::Remap => self.dropped_flows.clear(),
        }
        self.outbound.clear();
        self.inbound.clear();
    }

    /// Ports are used in rotation. After a wrap-around, a new flow evicts an old one with the same port and remote.
    fn create_mapping(&mut self, flow: Flow) -> SocketAddrV4 {
        let public = SocketAddrV4::new(self.public_address, self.next_port);
        self.next_port = self.next_port.checked_add(1).unwrap_or(FIRST_PORT);
        if let Some(evicted) = self.inbound.insert(Flow { local: public, ..flow }, flow.local) {
            self.outbound.remove(&Flow { local: evicted, ..flow });
        }
        self.outbound.insert(flow, public);
        public
    }
}

impl Flow {
    fn new(protocol: u8, local: SocketAddr, remote: SocketAddr) -> Option<Self> {
        match (local, remote) {
            (SocketAddr::V4(local), SocketAddr::V4(remote)) if local.port() != 0 => {
                Some(Self { protocol, local, remote })
            }
            _ => None,
        }
    }
}
