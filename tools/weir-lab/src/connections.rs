//! The diverted connections of a loopback or machine host, and the processes that own them.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Instant;

use crate::packet::Header;
use crate::rules::Rules;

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
    lookup_requests: Sender<Lookup>,
    /// When a rule last named a further process. Earlier look-ups are repeated.
    pub candidates_changed_at: Instant,
}

/// A request for the owners of a connection.
pub(crate) struct Lookup {
    pub connection: Connection,
    pub candidates: Vec<u32>,
    /// A time by which both the sockets and the candidates existed.
    pub known_at: Instant,
    pub requested_at: Instant,
}

struct Ownership {
    owners: Owners,
    requested_at: Instant,
    /// Held until the look-up has ended.
    packets: Vec<(Header, Vec<u8>)>,
}

impl LoopbackState {
    pub fn new(bypass_device: Arc<File>, lookup_requests: Sender<Lookup>) -> Self {
        Self { bypass_device, connections: HashMap::new(), lookup_requests, candidates_changed_at: Instant::now() }
    }

    /// Returns the owners of the source and destination with the packet, or holds it until [`Self::record_owners`].
    pub fn classify_packet(&mut self, header: Header, bytes: Vec<u8>, rules: &Rules) -> Option<(Owners, Vec<u8>)> {
        let connection = Connection([header.source.min(header.destination), header.source.max(header.destination)]);
        let previous_owners = match self.connections.get_mut(&connection) {
            Some(entry) if !entry.packets.is_empty() => {
                entry.packets.push((header, bytes));
                return None;
            }
            // After a SYN the same addresses may belong to other processes.
            _ if header.is_initial_syn => None,
            Some(entry) if entry.requested_at > self.candidates_changed_at => {
                return Some((connection.orient_owners(&header, entry.owners), bytes));
            }
            entry => Some(entry.map(|entry| entry.owners).unwrap_or_default()),
        };
        let requested_at = Instant::now();
        let known_at = previous_owners.map_or(requested_at, |_| self.candidates_changed_at);
        let owners = previous_owners.unwrap_or_default();
        self.connections.insert(connection, Ownership { owners, requested_at, packets: vec![(header, bytes)] });
        self.request_lookup(connection, rules, known_at, requested_at);
        None
    }

    /// Returns the owners of `connection`, and the packets that were held for it. An earlier owner stays, because the
    /// socket of a process that has exited still sends. If a rule has named a further process since the request, the
    /// packets stay held for another look-up.
    pub fn record_owners(
        &mut self,
        connection: Connection,
        owners: Owners,
        rules: &Rules,
    ) -> (Owners, Vec<(Header, Vec<u8>)>) {
        let entry = self.connections.get_mut(&connection).expect("a look-up has an entry");
        entry.owners = [0, 1].map(|index| owners[index].or(entry.owners[index]));
        let owners = entry.owners;
        if entry.requested_at >= self.candidates_changed_at {
            return (owners, std::mem::take(&mut entry.packets));
        }
        let requested_at = Instant::now();
        entry.requested_at = requested_at;
        self.request_lookup(connection, rules, requested_at, requested_at);
        (owners, Vec::new())
    }

    fn request_lookup(&self, connection: Connection, rules: &Rules, known_at: Instant, requested_at: Instant) {
        let lookup = Lookup { connection, candidates: rules.list_process_ids(), known_at, requested_at };
        self.lookup_requests.send(lookup).expect("the look-up thread outlives the router");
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Routing the packet without its owner would exempt the connection from the new rule.
    #[test]
    fn lookup_that_a_new_candidate_overtakes_is_repeated() {
        let (sender, requests) = std::sync::mpsc::channel();
        let mut state = LoopbackState::new(Arc::new(File::open("/dev/null").unwrap()), sender);
        let [source, destination] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let (header, rules) =
            (Header { protocol: crate::packet::TCP, source, destination, is_initial_syn: false }, Rules::default());
        assert!(state.classify_packet(header, vec![0], &rules).is_none());
        let connection = requests.try_recv().unwrap().connection;
        state.candidates_changed_at = Instant::now();
        assert!(state.record_owners(connection, [None; 2], &rules).1.is_empty());
        assert!(requests.try_recv().is_ok());
        let (owners, packets) = state.record_owners(connection, [Some(7), None], &rules);
        assert_eq!((owners, packets.len()), ([Some(7), None], 1));
    }
}
