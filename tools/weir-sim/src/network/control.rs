//! What a scenario can do to the network while it runs.

use std::time::Duration;

use weir_link::LinkConfig;
use weir_proto::link::Connection;

use super::{Network, Port, PortStatistics, SocketId, TcpAlgorithm};
use crate::{HostId, Simulation, process::SocketState};

/// One direction of one link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkLocation {
    /// All that the host sends.
    Uplink(HostId),
    /// All that the host receives.
    Downlink(HostId),
    /// What the first host sends to the second.
    Pair(HostId, HostId),
}

impl Network {
    fn get_port(&self, location: LinkLocation) -> Option<&Port> {
        match location {
            LinkLocation::Uplink(host) => Some(&self.interfaces[host.0].uplink),
            LinkLocation::Downlink(host) => Some(&self.interfaces[host.0].downlink),
            LinkLocation::Pair(source, destination) => self.pair_links.get(&(source, destination)),
        }
    }
}

impl Simulation {
    /// A port starts with its [`crate::AccessLink`]'s rate and an unlimited queue, and a pair with no limit at all.
    pub fn get_link_config(&self, location: LinkLocation) -> LinkConfig {
        self.network.get_port(location).map(|port| *port.config()).unwrap_or_default()
    }

    /// Applies to the packets that enter the link from now on. Its delay adds to the topology's.
    ///
    /// # Panics
    /// If `config` is invalid.
    pub fn set_link_config(&mut self, location: LinkLocation, config: LinkConfig) {
        config.validate().unwrap_or_else(|error| panic!("{error}"));
        let (network, now) = (&mut self.network, self.clock.now);
        let seed = network.take_seed();
        let port = match location {
            LinkLocation::Uplink(host) => &mut network.interfaces[host.0].uplink,
            LinkLocation::Downlink(host) => &mut network.interfaces[host.0].downlink,
            LinkLocation::Pair(source, destination) => {
                network.pair_links.entry((source, destination)).or_insert_with(|| Port::new(config, seed, now))
            }
        };
        port.set_config(config, now);
    }

    /// Changes both directions of the host's port.
    pub fn update_port(&mut self, host: HostId, update: impl Fn(LinkConfig) -> LinkConfig) {
        for location in [LinkLocation::Uplink(host), LinkLocation::Downlink(host)] {
            self.set_link_config(location, update(self.get_link_config(location)));
        }
    }

    /// Puts `hosts` behind the port of `gateway`, as laptops are behind one router.
    pub fn share_port(&mut self, gateway: HostId, hosts: &[HostId]) {
        hosts.iter().for_each(|host| self.network.interfaces[host.0].gateway = gateway);
    }

    pub fn get_link_statistics(&self, location: LinkLocation) -> PortStatistics {
        self.network.get_port(location).map(|port| port.statistics).unwrap_or_default()
    }

    /// Returns how long a packet that enters the link now would wait.
    pub fn get_queue_delay(&self, location: LinkLocation) -> Duration {
        self.network.get_port(location).map_or(Duration::ZERO, |port| port.get_idle_time() - self.clock.now)
    }

    /// Returns the IP bytes that the link can carry in the next `duration`.
    pub fn compute_link_capacity(&self, location: LinkLocation, duration: Duration) -> f64 {
        let now = self.clock.now;
        self.network.get_port(location).map_or(f64::INFINITY, |port| port.compute_capacity(now, now + duration))
    }

    /// Returns `host`'s end of each established connection to `peer`, with its role in its link.
    pub fn find_connections(&self, host: HostId, peer: HostId) -> Vec<(SocketId, Connection)> {
        let describe_socket = |socket: SocketId| match self.socket_states[socket.0] {
            Some((_, SocketState::Linked(_, connection))) if self.network.get_host(socket.peer()) == peer => {
                Some((socket, connection))
            }
            _ => None,
        };
        self.network.select_sockets(host).into_iter().filter_map(describe_socket).collect()
    }

    /// Counts the connections that `host` has dialed so far, whether or not they were answered.
    pub fn count_dials(&self, host: HostId) -> usize {
        self.network.pipes.iter().step_by(2).filter(|pipe| pipe.source == host).count()
    }

    /// Drops every later packet of the connection, in both directions, and tells neither end.
    pub fn black_hole_connection(&mut self, socket: SocketId) {
        self.network.sever_connection(socket);
    }

    /// Delivers a TCP reset to `socket`. Its peer gets no further packet.
    pub fn reset_socket(&mut self, socket: SocketId) {
        self.network.deliver_reset(&mut self.clock, socket);
        self.network.sever_connection(socket);
    }

    /// Starts another program's endless TCP transfer. [`Self::black_hole_connection`] ends it.
    pub fn start_tcp_flow(&mut self, source: HostId, destination: HostId, algorithm: TcpAlgorithm) -> SocketId {
        let socket = self.network.create_connection(&self.topology, source, destination, algorithm);
        self.socket_states.extend([None, None]);
        self.network.pipes[socket.0].sender.written_offset = u64::MAX / 2;
        self.network.flush_socket(&mut self.clock, socket);
        socket
    }

    /// Returns how many of the bytes that `socket` has sent have arrived in order.
    pub fn count_delivered_bytes(&self, socket: SocketId) -> u64 {
        self.network.pipes[socket.0].receiver.offset
    }
}
