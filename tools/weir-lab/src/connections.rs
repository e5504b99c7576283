//! The diverted connections of a loopback or machine host, and the processes that own them.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use crate::packet::Header;

/// The two addresses of a TCP connection, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Connection(pub [SocketAddr; 2]);

/// The process ids that own two sockets, where they were found.
pub(crate) type Owners = [Option<u32>; 2];

/// The router's state for one loopback host.
pub(crate) struct LoopbackState {
    bypass_device: Arc<File>,
    /// An entry lasts until its addresses are reused, so the ephemeral port range bounds the entries per listener.
    connections: HashMap<Connection, Ownership>,
    lookup_requests: Sender<Connection>,
}

enum Ownership {
    Pending(Vec<(Header, Vec<u8>)>),
    Known(Owners),
}

impl LoopbackState {
    pub fn new(bypass_device: Arc<File>, lookup_requests: Sender<Connection>) -> Self {
        Self { bypass_device, connections: HashMap::new(), lookup_requests }
    }

    /// Returns the owners of the source and destination with the packet, or holds it until [`Self::record_owners`].
    pub fn classify_packet(&mut self, header: Header, bytes: Vec<u8>) -> Option<(Owners, Vec<u8>)> {
        let connection = Connection([header.source.min(header.destination), header.source.max(header.destination)]);
        match self.connections.get_mut(&connection) {
            // After a SYN the same addresses may belong to other processes.
            Some(Ownership::Known(owners)) if !header.is_initial_syn => {
                return Some((connection.orient_owners(&header, *owners), bytes));
            }
            Some(Ownership::Pending(packets)) => packets.push((header, bytes)),
            _ => {
                self.connections.insert(connection, Ownership::Pending(vec![(header, bytes)]));
                self.lookup_requests.send(connection).expect("the look-up thread outlives the router");
            }
        }
        None
    }

    /// Returns the packets that were held for `connection`.
    pub fn record_owners(&mut self, connection: Connection, owners: Owners) -> Vec<(Header, Vec<u8>)> {
        match self.connections.insert(connection, Ownership::Known(owners)) {
            Some(Ownership::Pending(packets)) => packets,
            _ => Vec::new(),
        }
    }

    /// Delivers a packet and stops the diversion of its connection.
    pub fn bypass_router(&self, bytes: &[u8]) -> io::Result<()> {
        (&*self.bypass_device).write_all(bytes)
    }
}

impl Connection {
    /// Reorders `owners` from the connection's address order to (source, destination) of `header`.
    pub fn orient_owners(&self, header: &Header, [first, second]: Owners) -> Owners {
        if header.source == self.0[0] { [first, second] } else { [second, first] }
    }
}
