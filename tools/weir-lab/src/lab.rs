//! Builds a topology and changes it at run time.

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use weir_link::LinkConfig;

use crate::affinity::ReservedCpus;
use crate::delivery::RouterStatistics;
use crate::error::{Error, Result};
use crate::host::{AddressAllocator, AddressFamilies, Host};
use crate::link::{LinkModel, LinkStatistics};
use crate::loopback::{divert_connections, remove_diversion};
use crate::namespace::Namespace;
use crate::nat::{ForgetMode, NatTable};
use crate::router::AddressOwner;
use crate::router_thread::RouterHandle;
use crate::rules::{Filter, Rules, Selector, Stage};

#[derive(Clone, Copy, Debug, Default)]
pub struct LabOptions {
    /// Seeds loss and jitter. Each link derives its own sequence from this and from its order of creation.
    pub seed: u64,
    /// Makes the router poll instead of sleeping, which removes its wake-up latency from every packet. It is off
    /// because it occupies a core; turn it on for benchmarks that have one to spare (journal/network-emulator.md).
    /// The thread that creates the lab, and whatever it starts, stays off the polling threads' CPUs until the drop.
    pub spin: bool,
    /// Threads that write packets to hosts, which otherwise the router does. They also poll if `spin` is set. The
    /// default is 0 because they need cores; set 2, with `spin`, when several links are saturated at 100 Mbit/s, to
    /// keep p99 lateness well below 0.5 ms (journal/network-emulator.md).
    pub delivery_thread_count: usize,
}

/// An isolated network. Hosts reach each other without delay or limit until links are routed between them.
/// Dropping the lab kills every process on its hosts.
pub struct Lab {
    seed: u64,
    router: RouterHandle,
    allocator: Arc<AddressAllocator>,
    registry: Mutex<Registry>,
    _reserved_cpus: Option<ReservedCpus>,
}

#[derive(Default)]
struct Registry {
    hosts: Vec<Host>,
    links: Vec<Link>,
    rule_generation: u32,
    emulated_ports: Vec<u16>,
}

/// A handle to a directional link. Clones refer to the same link.
#[derive(Clone)]
pub struct Link {
    name: Arc<str>,
    index: usize,
    router: RouterHandle,
}

/// The two independent directions of a link.
#[derive(Clone)]
pub struct DuplexLink {
    /// From the first selector to the second, or an access link's uplink.
    pub forward: Link,
    pub reverse: Link,
}

/// Identifies a black hole for [`Lab::remove_black_hole`].
#[derive(Debug)]
pub struct BlackHole(u64);

/// A handle to a NAT.
#[derive(Clone)]
pub struct Nat {
    public_address: Ipv4Addr,
    index: usize,
    router: RouterHandle,
}

impl Lab {
    pub fn new() -> Result<Self> {
        Self::with_options(LabOptions::default())
    }

    pub fn with_options(LabOptions { seed, spin, delivery_thread_count }: LabOptions) -> Result<Self> {
        crate::support::require_root()?;
        let reserved_cpus = spin.then(|| ReservedCpus::reserve(1 + delivery_thread_count)).transpose()?;
        let spin_cpus = reserved_cpus.as_ref().map_or(&[][..], |cpus| &cpus.indexes);
        let router = RouterHandle::start(delivery_thread_count, spin_cpus)?;
        Ok(Self { seed, router, allocator: Arc::default(), registry: Mutex::default(), _reserved_cpus: reserved_cpus })
    }

    /// Adds a host with an IPv4 address.
    pub fn add_host(&self, name: &str) -> Result<Host> {
        self.add_host_with_families(name, AddressFamilies::Ipv4)
    }

    pub fn add_host_with_families(&self, name: &str, families: AddressFamilies) -> Result<Host> {
        self.create_host(name, Namespace::create()?, Some(families))
    }

    /// Adds a host that has no default route and reaches only itself. Links and black holes apply to its TCP
    /// connections on 127.0.0.0/8, including those that are already open.
    pub fn add_loopback_host(&self, name: &str) -> Result<Host> {
        self.create_host(name, Namespace::create()?, None)
    }

    /// Like a loopback host, but it is this machine's own network, with its TCP connections to other machines. It
    /// turns on IP forwarding and changes the routing rules, so it is for test machines only.
    pub fn add_machine_host(&self, name: &str) -> Result<Host> {
        self.create_host(name, Namespace::open_machine()?, None)
    }

    /// On loopback and machine hosts, keeps later rules from every connection unless one of its ends has one of
    /// `ports`. That spares the others the look-up of their owners.
    pub fn limit_emulation(&self, ports: &[u16]) {
        self.lock_registry().emulated_ports = ports.to_vec();
    }

    /// Adds a link that carries nothing until [`Self::add_route`] names it.
    pub fn add_link(&self, name: &str, config: LinkConfig) -> Result<Link> {
        config.validate()?;
        let mut registry = self.lock_registry();
        if registry.links.iter().any(|link| link.get_name() == name) {
            return Err(Error::InvalidArgument(format!("a link named {name:?} already exists")));
        }
        let index = registry.links.len();
        let seed = self.seed.rotate_left(32) ^ index as u64;
        self.router.call(move |router| {
            let now = router.advance_clock();
            router.links.push(LinkModel::new(config, seed, now));
        });
        let link = Link { name: name.into(), index, router: self.router.clone() };
        registry.links.push(link.clone());
        Ok(link)
    }

    /// Makes packets from `source` to `destination` cross `link`. A packet crosses the link of every route that it
    /// matches, in the order in which the routes were added.
    pub fn add_route(&self, source: impl Into<Selector>, destination: impl Into<Selector>, link: &Link) -> Result<()> {
        self.add_hop(Stage::Path, source.into(), destination.into(), link)
    }

    /// Later packets no longer cross `link`, and may overtake those that are on it.
    pub fn remove_routes(&self, link: &Link) -> Result<()> {
        let link_index = link.index;
        self.change_rules(move |rules| rules.remove_hops(link_index))
    }

    /// Adds the links `NAME.forward` and `NAME.reverse` between two selectors, which should not overlap.
    pub fn connect(
        &self,
        name: &str,
        first: impl Into<Selector>,
        second: impl Into<Selector>,
        config: LinkConfig,
    ) -> Result<DuplexLink> {
        let (first, second) = (first.into(), second.into());
        let forward = self.add_link(&format!("{name}.forward"), config)?;
        let reverse = self.add_link(&format!("{name}.reverse"), config)?;
        self.add_route(&first, &second, &forward)?;
        self.add_route(second, first, &reverse)?;
        Ok(DuplexLink { forward, reverse })
    }

    /// Adds the links `NAME.up` and `NAME.down`, which `members` share for all traffic with non-members. The uplink
    /// comes before every route's link, and the downlink after.
    pub fn add_access_link(
        &self,
        name: &str,
        members: impl Into<Selector>,
        uplink: LinkConfig,
        downlink: LinkConfig,
    ) -> Result<DuplexLink> {
        let members = members.into();
        let forward = self.add_link(&format!("{name}.up"), uplink)?;
        let reverse = self.add_link(&format!("{name}.down"), downlink)?;
        self.add_hop(Stage::Uplink, members.clone(), !members.clone(), &forward)?;
        self.add_hop(Stage::Downlink, !members.clone(), members, &reverse)?;
        Ok(DuplexLink { forward, reverse })
    }

    /// Returns every link, in order of creation.
    pub fn get_links(&self) -> Vec<Link> {
        self.lock_registry().links.clone()
    }

    /// Silently drops packets from `source` to `destination`, including those in flight.
    pub fn add_black_hole(&self, source: impl Into<Selector>, destination: impl Into<Selector>) -> Result<BlackHole> {
        let filter = Filter { source: source.into(), destination: destination.into() };
        self.change_rules(|rules| BlackHole(rules.add_black_hole(vec![filter])))
    }

    /// Adds a black hole in both directions.
    pub fn add_partition(&self, first: impl Into<Selector>, second: impl Into<Selector>) -> Result<BlackHole> {
        let (first, second) = (first.into(), second.into());
        let forward = Filter { source: first.clone(), destination: second.clone() };
        let reverse = Filter { source: second, destination: first };
        self.change_rules(|rules| BlackHole(rules.add_black_hole(vec![forward, reverse])))
    }

    /// Adds a partition between `members` and everything else.
    pub fn isolate(&self, members: impl Into<Selector>) -> Result<BlackHole> {
        let members = members.into();
        self.add_partition(members.clone(), !members)
    }

    pub fn remove_black_hole(&self, black_hole: BlackHole) {
        self.router.call(move |router| router.rules.remove_black_hole(black_hole.0));
    }

    /// Puts the IPv4 addresses of `hosts` behind a new NAT. IPv6 is unaffected.
    pub fn add_nat<'a>(&self, hosts: impl IntoIterator<Item = &'a Host>) -> Result<Nat> {
        let get_index = |host: &Host| host.require_families("add a NAT").map(|_| host.get_index());
        let host_indices = hosts.into_iter().map(get_index).collect::<Result<Vec<_>>>()?;
        let (public_address, _) = self.allocator.allocate()?;
        let index = self.router.call(move |router| {
            let index = router.nats.len();
            router.nats.push(NatTable::new(public_address));
            router.addresses.insert(public_address.into(), AddressOwner::Nat(index));
            for host_index in host_indices {
                router.hosts[host_index].nat_index = Some(index);
            }
            index
        });
        Ok(Nat { public_address, index, router: self.router.clone() })
    }

    pub fn get_statistics(&self) -> RouterStatistics {
        self.router.call(|router| router.collect_statistics().clone())
    }

    /// Resets the router's counters and those of every link at the same instant.
    pub fn reset_statistics(&self) {
        self.router.call(|router| {
            let now = router.advance_clock();
            router.links.iter_mut().for_each(|link| link.reset_statistics(now));
            *router.collect_statistics() = RouterStatistics::default();
        });
    }

    fn create_host(&self, name: &str, namespace: Namespace, families: Option<AddressFamilies>) -> Result<Host> {
        let host = Host::create(name, namespace, families, self.router.clone(), self.allocator.clone())?;
        let mut registry = self.lock_registry();
        if host.is_loopback() && registry.rule_generation > 0 {
            divert_connections(host.get_namespace(), registry.rule_generation, &registry.emulated_ports)?;
        }
        registry.hosts.push(host.clone());
        Ok(host)
    }

    /// Like [`Self::add_route`], whose links have the stage [`Stage::Path`].
    pub fn add_hop(&self, stage: Stage, source: Selector, destination: Selector, link: &Link) -> Result<()> {
        let link_index = link.index;
        self.change_rules(move |rules| rules.add_hop(stage, Filter { source, destination }, link_index))
    }

    /// The router gets the new rules before the generation changes. In the other order, a connection could bypass
    /// the router in the new generation because of the old rules.
    fn change_rules<T: Send + 'static>(&self, change: impl FnOnce(&mut Rules) -> T + Send + 'static) -> Result<T> {
        let mut registry = self.lock_registry();
        let result = self.router.call(|router| router.change_rules(change));
        registry.rule_generation += 1;
        for host in registry.hosts.iter().filter(|host| host.is_loopback()) {
            divert_connections(host.get_namespace(), registry.rule_generation, &registry.emulated_ports)?;
        }
        Ok(result)
    }

    fn lock_registry(&self) -> MutexGuard<'_, Registry> {
        self.registry.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        for host in &self.lock_registry().hosts {
            host.get_namespace().kill_processes();
            if host.get_namespace().is_machine() {
                remove_diversion(host.get_namespace());
            }
        }
    }
}

impl Link {
    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_config(&self) -> LinkConfig {
        let index = self.index;
        self.router.call(move |router| router.links[index].config())
    }

    /// Changes the link. Queued packets are kept, even above a smaller limit, and leave at the new rate.
    pub fn set_config(&self, config: LinkConfig) -> Result<()> {
        config.validate()?;
        let index = self.index;
        self.router.call(move |router| {
            let now = router.advance_clock();
            router.links[index].set_config(config, now);
        });
        Ok(())
    }

    pub fn get_statistics(&self) -> LinkStatistics {
        let index = self.index;
        self.router.call(move |router| {
            let now = router.advance_clock();
            router.links[index].get_statistics(now)
        })
    }

    pub fn reset_statistics(&self) {
        let index = self.index;
        self.router.call(move |router| {
            let now = router.advance_clock();
            router.links[index].reset_statistics(now);
        });
    }
}

impl Nat {
    pub fn get_public_address(&self) -> Ipv4Addr {
        self.public_address
    }

    /// Forgets every mapping. New connections work as before.
    pub fn forget_mappings(&self, mode: ForgetMode) {
        let index = self.index;
        self.router.call(move |router| router.nats[index].forget_mappings(mode));
    }
}
