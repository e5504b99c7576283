//! Diverts TCP connections on 127.0.0.0/8 through the router, inside one isolated namespace.
//!
//! nftables marks outgoing TCP packets, and a policy route sends marked packets to the TUN device `shaped`. The router
//! holds a connection's first packets until it knows which processes own the two sockets. If a rule applies, it
//! writes the packets back to `shaped` after they have crossed their links. Otherwise it writes them to `bypass`,
//! where nftables stores the current rule generation in the conntrack mark. Connections with that mark are no longer
//! diverted, so unshaped traffic cannot load the router. A rule change starts a new generation.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};

use crate::error::Result;
use crate::namespace::{MTU, Namespace};
use crate::packet::Header;
use crate::router::Attachment;
use crate::router_thread::RouterHandle;
use crate::socket_owner::OwnerFinder;

const DIVERT_MARK: u32 = 0x1ab;

/// The two addresses of a TCP connection, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Connection([SocketAddr; 2]);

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

/// Configures `namespace` as a loopback host and returns its index. Nothing is diverted before [`divert_connections`].
pub(crate) fn attach_loopback_host(namespace: &Namespace, router: &RouterHandle) -> Result<usize> {
    let (device, bypass_device) = (namespace.create_tun("shaped")?, namespace.create_tun("bypass")?);
    for device_name in ["all", "shaped", "bypass"] {
        for (key, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
            namespace.set_sysctl(&format!("net.ipv4.conf.{device_name}.{key}"), value)?;
        }
    }
    namespace.run_ip(&format!(
        "link set lo mtu {MTU} gso_max_segs 1
         route add 127.0.0.0/8 dev shaped table 100
         rule add preference 10 fwmark {DIVERT_MARK} lookup 100
         rule add preference 20 lookup local
         rule delete preference 0"
    ))?;
    let network_inode = namespace.get_network_inode()?;
    let mut finder = namespace.run(|| OwnerFinder::new(network_inode))?;
    let (lookup_requests, requests) = mpsc::channel();
    let loopback = LoopbackState { bypass_device, connections: HashMap::new(), lookup_requests };
    let host_index = router.attach_host(Attachment { device, nat_index: None, loopback: Some(loopback) })?;
    // A look-up can take milliseconds, which the router thread cannot spare.
    let router = router.downgrade();
    std::thread::spawn(move || {
        for connection @ Connection([first, second]) in requests {
            let owners = [finder.find_owner(first, second), finder.find_owner(second, first)];
            router.post(move |router| router.resolve_connection(host_index, connection, owners));
        }
    });
    Ok(host_index)
}

/// Sends the next packet of every connection to the router. `generation` must be non-zero and not used before.
pub(crate) fn divert_connections(namespace: &Namespace, generation: u32) -> Result<()> {
    namespace.run_nft(&format!(
        "table ip lab_divert
         delete table ip lab_divert
         table ip lab_divert {{
             chain output {{
                 type route hook output priority mangle
                 ct mark {generation} accept
                 meta l4proto tcp meta mark set {DIVERT_MARK}
             }}
             chain prerouting {{
                 type filter hook prerouting priority mangle
                 iif bypass ct mark set {generation}
             }}
         }}"
    ))?;
    // Conntrack sees each diverted packet twice, the second time late, and must not call it out of window.
    namespace.set_sysctl("net.netfilter.nf_conntrack_tcp_be_liberal", "1")
}

impl LoopbackState {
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
