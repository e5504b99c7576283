//! Keeps the client's own lookups and connections out of the device. What they find never changes which names are captured.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket},
    sync::{Arc, mpsc},
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use parking_lot::Mutex;
use tokio::{
    net::{TcpStream, lookup_host},
    runtime::Handle,
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use weir_transport::DeviceBypass;

use crate::{address_book::AddressBook, dns::router::Router};

/// A dial waits this long for the helper to withdraw a route.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(1);
const EXCLUSION_POLL_INTERVAL: Duration = Duration::from_millis(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A PAC file can name any number of hosts.
const MAX_HOST_COUNT: usize = 4096;

pub struct Bypass {
    pub router: Arc<Router>,
    pub address_book: Arc<AddressBook>,
    /// Their names are never captured.
    pub infrastructure_hosts: Mutex<Arc<BTreeSet<String>>>,
    /// The latest addresses, on this network, of each host that the client dials.
    pub exclusions: watch::Sender<BTreeMap<String, BTreeSet<IpAddr>>>,
    runtime: Handle,
}

impl Bypass {
    pub fn new(router: Arc<Router>, address_book: Arc<AddressBook>) -> Self {
        let (infrastructure_hosts, exclusions) = Default::default();
        Self { router, address_book, infrastructure_hosts, exclusions, runtime: Handle::current() }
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

    /// Connects to `host` as if there were no device.
    pub async fn connect_directly(self: &Arc<Self>, host: &str, port: u16) -> io::Result<TcpStream> {
        let (bypass, name) = (self.clone(), host.to_owned());
        let addresses = match host.parse() {
            Ok(address) => vec![address],
            Err(_) => spawn_blocking(move || bypass.look_up_name(&name)).await??,
        };
        self.exclude_addresses(host.into(), addresses.clone()).await;
        let addresses = addresses.into_iter().filter(|&it| !self.is_captured(it)).map(|it| SocketAddr::new(it, port));
        timeout(CONNECT_TIMEOUT, TcpStream::connect(&*Vec::from_iter(addresses))).await?
    }

    fn is_synthetic(&self, address: IpAddr) -> bool {
        matches!(address, IpAddr::V4(address) if self.address_book.get_name(address).is_some())
    }

    /// A UDP socket's `connect` sends nothing, and selects the source address.
    fn is_captured(&self, address: IpAddr) -> bool {
        let socket = UdpSocket::bind(if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" });
        let source = socket.and_then(|socket| socket.connect((address, 1)).and_then(|()| socket.local_addr()));
        source.is_ok_and(|source| self.address_book.pool.find_side(source.ip()).is_some())
    }

    fn is_name_captured(&self, name: &str) -> bool {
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
            (exclusions.len() < MAX_HOST_COUNT || exclusions.contains_key(&host))
                && exclusions.insert(host, addresses.clone()).as_ref() != Some(&addresses)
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
