//! An emulated host: its addresses, its settings and the ways to run code on it.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;

use crate::error::{Error, Result};
use crate::firewall::Firewall;
use crate::loopback::attach_loopback_host;
use crate::namespace::Namespace;
use crate::router::{AddressOwner, Attachment};
use crate::router_thread::RouterHandle;
use crate::rules::Selector;

const DEVICE_NAME: &str = "wan";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddressFamilies {
    Ipv4,
    Ipv6,
    Both,
}

/// A handle to a host. Clones refer to the same host.
#[derive(Clone)]
pub struct Host(Arc<HostState>);

struct HostState {
    name: String,
    index: usize,
    /// `None` for a loopback or machine host.
    families: Option<AddressFamilies>,
    /// IPv4 first.
    addresses: Mutex<Vec<IpAddr>>,
    namespace: Namespace,
    router: RouterHandle,
    allocator: Arc<AddressAllocator>,
}

/// Allocates from the benchmarking range 198.18.0.0/15 and a unique local IPv6 prefix. No address is reused.
#[derive(Default)]
pub(crate) struct AddressAllocator(AtomicU32);

impl AddressAllocator {
    pub fn allocate(&self) -> Result<(Ipv4Addr, Ipv6Addr)> {
        let offset = self.0.fetch_add(1, Ordering::Relaxed) + 1;
        if offset >= 1 << 17 {
            return Err(Error::InvalidArgument("198.18.0.0/15 has no unused address".to_owned()));
        }
        let ipv4 = Ipv4Addr::new(198, 18, 0, 0).to_bits() + offset;
        let ipv6 = Ipv6Addr::new(0xfd77, 0x6569, 0x7200, 0, 0, 0, 0, 0).to_bits() + u128::from(offset);
        Ok((ipv4.into(), ipv6.into()))
    }
}

impl Host {
    pub(crate) fn create(
        name: &str,
        namespace: Namespace,
        families: Option<AddressFamilies>,
        router: RouterHandle,
        allocator: Arc<AddressAllocator>,
    ) -> Result<Self> {
        let (index, addresses) = if families.is_some() {
            let device = namespace.create_tun(DEVICE_NAME)?;
            (router.attach_host(Attachment { device, nat_index: None, loopback: None })?, Vec::new())
        } else {
            (attach_loopback_host(&namespace, &router)?, vec![Ipv4Addr::LOCALHOST.into()])
        };
        let (name, addresses) = (name.to_owned(), Mutex::new(addresses));
        let host = Self(Arc::new(HostState { name, index, families, addresses, namespace, router, allocator }));
        if !host.is_loopback() {
            host.change_addresses()?;
            host.replace_routes("")?;
        }
        Ok(host)
    }

    pub fn get_name(&self) -> &str {
        &self.0.name
    }

    /// Returns the IPv4 address, or the IPv6 address of an IPv6-only host.
    pub fn get_address(&self) -> IpAddr {
        self.lock_addresses()[0]
    }

    /// Returns every address, IPv4 first.
    pub fn get_addresses(&self) -> Vec<IpAddr> {
        self.lock_addresses().clone()
    }

    /// Returns a command that runs on this host. The process and its descendants are killed when the lab ends.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        self.0.namespace.command(program)
    }

    /// Calls `function` on a new thread on this host and waits for it. Sockets, threads and processes that it creates
    /// stay on the host, so it can return a socket or a multi-threaded runtime.
    pub fn run<T: Send>(&self, function: impl FnOnce() -> T + Send) -> T {
        self.0.namespace.run(function)
    }

    /// Like [`Self::run`], but does not wait.
    pub fn spawn<T: Send + 'static>(&self, function: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        self.0.namespace.spawn(function)
    }

    /// Sets a sysctl under `net`, such as `net.ipv4.tcp_rmem`.
    pub fn set_sysctl(&self, key: &str, value: &str) -> Result<()> {
        self.0.namespace.set_sysctl(key, value)
    }

    /// Sets the congestion control of TCP sockets created from now on.
    ///
    /// An algorithm outside the machine's `tcp_allowed_congestion_control` cannot be a namespace's default, so it is
    /// set on the routes instead. It then overrides a `TCP_CONGESTION` option set before the handshake.
    pub fn set_congestion_control(&self, algorithm: &str) -> Result<()> {
        match self.set_sysctl("net.ipv4.tcp_congestion_control", algorithm) {
            Ok(()) => self.replace_routes(""),
            Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::PermissionDenied => {
                self.replace_routes(&format!("congctl {algorithm}"))
            }
            Err(error) => Err(error),
        }
    }

    /// Replaces this host's `/etc/hosts` with `localhost` and `entries`. A name may appear more than once.
    pub fn set_hosts_entries(&self, entries: &[(&str, IpAddr)]) -> Result<()> {
        let lines: String = entries.iter().map(|(name, address)| format!("{address} {name}\n")).collect();
        self.0.namespace.write_hosts_file(&lines)
    }

    /// Replaces the previous preset.
    pub fn set_firewall(&self, firewall: Firewall) -> Result<()> {
        self.require_families("set a firewall")?;
        self.0.namespace.run_nft(&firewall.build_script())
    }

    /// Runs an `nft -f` script on this host.
    pub fn run_nftables(&self, script: &str) -> Result<()> {
        self.0.namespace.run_nft(script)
    }

    /// Replaces the host's addresses with new ones, as roaming does. Existing connections go silent, with no error.
    /// Links, black holes and NAT membership follow the host.
    pub fn change_addresses(&self) -> Result<()> {
        let families = self.require_families("change addresses")?;
        let (ipv4, ipv6) = self.0.allocator.allocate()?;
        let new: Vec<IpAddr> = match families {
            AddressFamilies::Ipv4 => vec![ipv4.into()],
            AddressFamilies::Ipv6 => vec![ipv6.into()],
            AddressFamilies::Both => vec![ipv4.into(), ipv6.into()],
        };
        let mut addresses = self.lock_addresses();
        // Additions come first, because the kernel removes a device's routes with its last address.
        let additions = new.iter().map(|address| {
            format!("address add {address} dev {DEVICE_NAME} {}\n", if address.is_ipv6() { "nodad" } else { "" })
        });
        let deletions = addresses.iter().map(|address| {
            format!("address delete {address}/{} dev {DEVICE_NAME}\n", if address.is_ipv6() { 128 } else { 32 })
        });
        self.0.namespace.run_ip(&additions.chain(deletions).collect::<String>())?;
        let (old, index) = (std::mem::replace(&mut *addresses, new.clone()), self.0.index);
        self.0.router.call(move |router| {
            router.addresses.retain(|address, _| !old.contains(address));
            router.addresses.extend(new.into_iter().map(|address| (address, AddressOwner::Host(index))));
        });
        Ok(())
    }

    /// Returns how many packets the kernel dropped before the router read them. It is 0 unless the router was
    /// overloaded.
    pub fn get_overload_drop_count(&self) -> Result<u64> {
        self.0.namespace.get_transmit_drop_count()
    }

    pub(crate) fn get_index(&self) -> usize {
        self.0.index
    }

    pub(crate) fn get_namespace(&self) -> &Namespace {
        &self.0.namespace
    }

    pub(crate) fn is_loopback(&self) -> bool {
        self.0.families.is_none()
    }

    pub(crate) fn require_families(&self, operation: &str) -> Result<AddressFamilies> {
        let build_error = || Error::InvalidArgument(format!("cannot {operation} on loopback host {:?}", self.0.name));
        self.0.families.ok_or_else(build_error)
    }

    fn replace_routes(&self, options: &str) -> Result<()> {
        let script: String = if self.is_loopback() {
            let format_route =
                |prefix| format!("route replace local {prefix} dev lo src 127.0.0.1 table local {options}\n");
            ["127.0.0.0/8", "127.0.0.1"].map(format_route).concat()
        } else {
            let prefixes = self.get_addresses().into_iter().map(|ip| if ip.is_ipv4() { "0.0.0.0/0" } else { "::/0" });
            prefixes.map(|prefix| format!("route replace {prefix} dev {DEVICE_NAME} {options}\n")).collect()
        };
        self.0.namespace.run_ip(&script)
    }

    fn lock_addresses(&self) -> MutexGuard<'_, Vec<IpAddr>> {
        self.0.addresses.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl From<&Host> for Selector {
    fn from(host: &Host) -> Self {
        [host].into()
    }
}

impl<const N: usize> From<[&Host; N]> for Selector {
    fn from(hosts: [&Host; N]) -> Self {
        Self::from_host_indices(hosts.map(Host::get_index))
    }
}

impl From<&[Host]> for Selector {
    fn from(hosts: &[Host]) -> Self {
        Self::from_host_indices(hosts.iter().map(Host::get_index))
    }
}
