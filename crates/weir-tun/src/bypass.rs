//! Keeps the client's own lookups and connections out of the device. What they find never changes which names are captured.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, SocketAddr, SocketAddrV4, ToSocketAddrs, UdpSocket},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::{
    net::{TcpSocket, TcpStream, lookup_host},
    runtime::Handle,
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use weir_transport::{
    DeviceBypass,
    tun_bypass::{bind_outside_device, find_capturing_device},
};

use crate::{address_book::AddressBook, connections::map_own_sockets, dns::router::Router};

/// A dial waits this long for the helper to withdraw a route.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(1);
const EXCLUSION_POLL_INTERVAL: Duration = Duration::from_millis(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// From a dial's lookup until its socket has a peer.
const DIAL_GRACE_PERIOD: Duration = Duration::from_secs(3);
const STRICT_RP_FILTER: u8 = 1;
/// A PAC file can name any number of hosts.
const MAX_HOST_COUNT: usize = 4096;

pub struct Bypass {
    pub router: Arc<Router>,
    pub address_book: Arc<AddressBook>,
    /// Their names are never captured.
    pub infrastructure_hosts: Mutex<Arc<BTreeSet<String>>>,
    /// The latest addresses, on this network, of each host that the client dials.
    pub exclusions: watch::Sender<BTreeMap<String, BTreeSet<IpAddr>>>,
    /// The addresses that a later answer has replaced in `exclusions`, with that time. A dial may be about to use one.
    replaced_addresses: Mutex<BTreeMap<IpAddr, Instant>>,
    /// See [`crate::protocol::Capture::direct_connections`].
    pub direct_connections: watch::Sender<DirectConnections>,
    runtime: Handle,
}

type DirectConnections = BTreeSet<(SocketAddrV4, SocketAddrV4)>;

/// Lists a connection for the helper until it is dropped.
pub struct DirectRegistration {
    connections: watch::Sender<DirectConnections>,
    addresses: (SocketAddrV4, SocketAddrV4),
}

impl Drop for DirectRegistration {
    fn drop(&mut self) {
        self.connections.send_if_modified(|connections| connections.remove(&self.addresses));
    }
}

impl Bypass {
    pub fn new(router: Arc<Router>, address_book: Arc<AddressBook>) -> Self {
        let (infrastructure_hosts, exclusions, replaced_addresses, direct_connections) = Default::default();
        Self {
            router,
            address_book,
            infrastructure_hosts,
            exclusions,
            replaced_addresses,
            direct_connections,
            runtime: Handle::current(),
        }
    }

    /// Returns those of `addresses`, which have left `exclusions`, that a dial or an open connection still needs. The
    /// device would reset that connection.
    pub fn select_used_addresses(&self, mut addresses: BTreeSet<IpAddr>) -> BTreeSet<IpAddr> {
        let mut replaced_addresses = self.replaced_addresses.lock();
        replaced_addresses.retain(|_, time| time.elapsed() < DIAL_GRACE_PERIOD);
        let mut used = BTreeSet::from_iter(addresses.extract_if(.., |it| replaced_addresses.contains_key(it)));
        drop(replaced_addresses);
        if !addresses.is_empty() {
            used.extend(map_own_sockets(|socket| {
                let peer = socket.peer_addr().ok()?.as_socket()?.ip().to_canonical();
                let local = socket.local_addr().ok()?.as_socket()?.ip().to_canonical();
                // A socket from the previous network has lost its address, and only a local one can be bound.
                let is_direct =
                    || self.address_book.pool.find_side(local).is_none() && UdpSocket::bind((local, 0)).is_ok();
                (addresses.contains(&peer) && is_direct()).then_some(peer)
            }));
        }
        used
    }

    /// Excludes the addresses of `hosts`, and with `has_moved` those of no other host. Returns whether every lookup has
    /// ended within `lookup_timeout`.
    pub async fn exclude_hosts(&self, hosts: &BTreeSet<String>, has_moved: bool, lookup_timeout: Duration) -> bool {
        let previous = self.exclusions.borrow().clone();
        let results = join_all(hosts.iter().map(|host| timeout(lookup_timeout, lookup_host((host.as_str(), 0))))).await;
        let is_complete = results.iter().all(Result::is_ok);
        self.exclusions.send_modify(|exclusions| {
            // A dial may have added an entry meanwhile.
            exclusions.retain(|host, addresses| !has_moved || previous.get(host) != Some(addresses));
            for (host, result) in hosts.iter().zip(results) {
                if let Ok(Ok(addresses)) = result {
                    exclusions.insert(
                        host.clone(),
                        addresses.map(|it| it.ip()).filter(|&it| !self.is_synthetic(it)).collect(),
                    );
                }
            }
        });
        is_complete
    }

    /// Returns the addresses that `host` has without the device.
    pub async fn resolve_host(self: &Arc<Self>, host: &str) -> io::Result<Vec<IpAddr>> {
        let (bypass, name) = (self.clone(), host.to_owned());
        match host.parse() {
            Ok(address) => Ok(vec![address]),
            Err(_) => spawn_blocking(move || bypass.look_up_name(&name)).await?,
        }
    }

    /// Connects to `host` as if there were no device. Its addresses stay captured for every other socket.
    pub async fn connect_directly(
        self: &Arc<Self>,
        host: &str,
        port: u16,
    ) -> io::Result<(TcpStream, Option<DirectRegistration>)> {
        let connect = async |address: IpAddr| {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            bind_outside_device((&socket).into(), address)?;
            let remote = SocketAddr::new(address, port);
            let registration = self.register_connection((&socket).into(), remote)?;
            Ok((timeout(CONNECT_TIMEOUT, socket.connect(remote)).await??, registration))
        };
        let mut result = Err(io::ErrorKind::NotFound.into());
        for address in self.resolve_host(host).await? {
            result = connect(address).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// If `socket` is bound to a link with a strict `rp_filter`, binds its address and asks the helper to admit its replies.
    /// A SYN-ACK that precedes the helper's rule is repeated after 1 s.
    fn register_connection(&self, socket: SockRef<'_>, remote: SocketAddr) -> io::Result<Option<DirectRegistration>> {
        let (SocketAddr::V4(remote), Some(link)) = (remote, socket.device()?) else { return Ok(None) };
        let read_mode = |name: &str| {
            std::fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{name}/rp_filter")).ok()?.trim().parse::<u8>().ok()
        };
        if read_mode("all").max(read_mode(&String::from_utf8_lossy(&link))) != Some(STRICT_RP_FILTER) {
            return Ok(None);
        }
        let get_address = |socket: &Socket| {
            socket.local_addr()?.as_socket_ipv4().ok_or(io::Error::from(io::ErrorKind::AddrNotAvailable))
        };
        let probe = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        probe.bind_device(Some(&link)).and_then(|()| probe.connect(&remote.into()))?;
        // No other socket can have a port that is bound without `SO_REUSEADDR`.
        socket.bind(&SocketAddrV4::new(*get_address(&probe)?.ip(), 0).into())?;
        let addresses = (get_address(&socket)?, remote);
        self.direct_connections.send_if_modified(|connections| connections.insert(addresses));
        Ok(Some(DirectRegistration { connections: self.direct_connections.clone(), addresses }))
    }

    fn is_synthetic(&self, address: IpAddr) -> bool {
        matches!(address, IpAddr::V4(address) if self.address_book.get_name(address).is_some())
    }

    pub fn is_captured(&self, address: IpAddr) -> bool {
        matches!(find_capturing_device(address), Ok(Some(_)))
    }

    pub fn is_name_captured(&self, name: &str) -> bool {
        self.router.names.read().is_listed(name) && !self.infrastructure_hosts.lock().contains(name)
    }
}

impl DeviceBypass for Bypass {
    fn look_up_name(&self, name: &str) -> io::Result<Vec<IpAddr>> {
        let name = name.trim_end_matches('.');
        let mut candidates = self.router.list_search_names(name);
        candidates.insert(if name.contains('.') { 0 } else { candidates.len() }, name.into());
        // A name with a dot gets a search domain only after a failure.
        let mut likely_names = candidates.iter().take(if name.contains('.') { 1 } else { usize::MAX });
        if !likely_names.any(|it| self.is_name_captured(it)) || is_in_hosts_file(name) {
            let addresses = (name, 0).to_socket_addrs()?.map(|it| it.ip()).filter(|&it| !self.is_synthetic(it));
            return Some(Vec::from_iter(addresses)).filter(|it| !it.is_empty()).ok_or(io::ErrorKind::NotFound.into());
        }
        let ((sender, receiver), router) = (mpsc::channel(), self.router.clone());
        self.runtime.spawn(async move {
            for candidate in candidates {
                let addresses = router.resolve_without_device(&candidate).await;
                if !addresses.is_empty() {
                    return drop(sender.send(addresses));
                }
            }
        });
        receiver
            .recv()
            .map_err(|_| io::Error::new(io::ErrorKind::NotFound, "the computer's name servers gave no address"))
    }

    fn exclude_addresses(&self, host: String, addresses: Vec<IpAddr>) -> BoxFuture<'_, ()> {
        let addresses = BTreeSet::from_iter(addresses.into_iter().filter(|&it| !self.is_synthetic(it)));
        self.exclusions.send_if_modified(|exclusions| {
            if exclusions.len() >= MAX_HOST_COUNT && !exclusions.contains_key(&host) {
                return false;
            }
            let previous = exclusions.insert(host, addresses.clone()).unwrap_or_default();
            let mut replaced_addresses = self.replaced_addresses.lock();
            replaced_addresses.retain(|_, time| time.elapsed() < DIAL_GRACE_PERIOD);
            replaced_addresses.extend(previous.difference(&addresses).map(|&it| (it, Instant::now())));
            previous != addresses
        });
        let wait_for_routes = async move {
            while addresses.iter().any(|&address| self.is_captured(address)) {
                sleep(EXCLUSION_POLL_INTERVAL).await;
            }
        };
        timeout(EXCLUSION_TIMEOUT, wait_for_routes).map(drop).boxed()
    }
}

fn is_in_hosts_file(name: &str) -> bool {
    let bytes = std::fs::read("/etc/hosts").unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let mut entries = text.lines().filter_map(|line| line.split('#').next());
    entries.any(|entry| entry.split_ascii_whitespace().any(|word| word.eq_ignore_ascii_case(name)))
}
