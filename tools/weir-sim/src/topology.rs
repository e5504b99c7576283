//! The hosts of a simulated network, their links and their configuration.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{Name, Role};
use weir_proto::{client::ClientConfig, connector::ConnectorConfig, relay::RelayConfig};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId(pub(crate) usize);

/// A host's link to its region. Each direction is one FIFO that all the host's connections share.
#[derive(Debug, Clone, Copy)]
pub struct AccessLink {
    pub uplink_bits_per_second: u64,
    pub downlink_bits_per_second: u64,
    /// Added to the RTT of each of the host's connections.
    pub rtt: Duration,
}

impl AccessLink {
    pub const DATA_CENTER: Self = Self::new(10_000_000_000, Duration::ZERO);
    pub const BROADBAND: Self = Self::new(50_000_000, Duration::from_millis(10));
    pub const SATELLITE: Self = Self::new(4_000_000, Duration::from_millis(700));
    pub const NARROWBAND: Self = Self::new(128_000, Duration::from_millis(600));

    pub const fn new(bits_per_second: u64, rtt: Duration) -> Self {
        Self { uplink_bits_per_second: bits_per_second, downlink_bits_per_second: bits_per_second, rtt }
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Host {
    pub name: Name,
    pub role: Role,
    pub region: usize,
    /// For a connector.
    pub site: Option<usize>,
    pub access: AccessLink,
    /// Replaces [`Topology::relay_config`].
    pub relay_config: Option<RelayConfig>,
    /// Added to the wall clock of a relay or a connector.
    pub clock_offset_seconds: i64,
}

/// Regions and sites are numbered from 0. Each site has one service.
#[derive(Debug, Clone)]
pub struct Topology {
    pub relay_config: RelayConfig,
    pub client_config: ClientConfig,
    pub connector_config: ConnectorConfig,
    pub intra_region_rtt: Duration,
    /// For pairs of regions without a [`Self::set_region_rtt`].
    pub inter_region_rtt: Duration,
    /// Sizes send buffers: one connection can queue about this much delay at its bottleneck.
    pub max_queue_delay: Duration,
    /// A starting node gets the newest directory at once. Otherwise it has to ask its peers.
    pub has_controller: bool,
    /// As on Linux, kernels report their windows and offer BBR.
    pub has_linux_kernels: bool,
    region_rtts: BTreeMap<(usize, usize), Duration>,
    pub(crate) hosts: Vec<Host>,
    hosts_by_name: BTreeMap<Name, HostId>,
    /// Indexed by role.
    hosts_by_role: [Vec<HostId>; 3],
    /// The relay that endpoints measure each region by.
    relays_by_region: BTreeMap<Name, HostId>,
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            relay_config: RelayConfig::default(),
            client_config: ClientConfig::default(),
            connector_config: ConnectorConfig::default(),
            intra_region_rtt: Duration::from_millis(2),
            inter_region_rtt: Duration::from_millis(30),
            max_queue_delay: Duration::from_millis(100),
            has_controller: true,
            has_linux_kernels: true,
            region_rtts: BTreeMap::new(),
            hosts: Vec::new(),
            hosts_by_name: BTreeMap::new(),
            hosts_by_role: Default::default(),
            relays_by_region: BTreeMap::new(),
        }
    }
}

impl Topology {
    pub fn add_relay(&mut self, region: usize) -> HostId {
        let relay = self.add_host(Role::Relay, region, None, AccessLink::DATA_CENTER);
        self.relays_by_region.insert(create_name("region", region), relay);
        relay
    }

    /// Connectors of the same site are replicas.
    pub fn add_connector(&mut self, region: usize, site: usize) -> HostId {
        self.add_host(Role::Connector, region, Some(site), AccessLink::DATA_CENTER)
    }

    pub fn add_client(&mut self, region: usize, access: AccessLink) -> HostId {
        self.add_host(Role::Client, region, None, access)
    }

    fn add_host(&mut self, role: Role, region: usize, site: Option<usize>, access: AccessLink) -> HostId {
        let (id, peers) = (HostId(self.hosts.len()), &mut self.hosts_by_role[role as usize]);
        let name = create_name(&role.to_string(), peers.len());
        peers.push(id);
        self.hosts_by_name.insert(name.clone(), id);
        self.hosts.push(Host { name, role, region, site, access, relay_config: None, clock_offset_seconds: 0 });
        id
    }

    pub fn set_access_link(&mut self, host: HostId, access: AccessLink) {
        self.hosts[host.0].access = access;
    }

    pub fn set_relay_config(&mut self, relay: HostId, config: RelayConfig) {
        self.hosts[relay.0].relay_config = Some(config);
    }

    pub fn set_clock_offset(&mut self, host: HostId, offset_seconds: i64) {
        self.hosts[host.0].clock_offset_seconds = offset_seconds;
    }

    pub fn get_relay_config(&self, relay: HostId) -> &RelayConfig {
        self.hosts[relay.0].relay_config.as_ref().unwrap_or(&self.relay_config)
    }

    pub fn set_region_rtt(&mut self, first: usize, second: usize, rtt: Duration) {
        self.region_rtts.insert((first.min(second), first.max(second)), rtt);
    }

    pub fn select_hosts(&self, role: Role) -> Vec<HostId> {
        self.hosts_by_role[role as usize].clone()
    }

    pub fn get_name(&self, host: HostId) -> &Name {
        &self.hosts[host.0].name
    }

    pub fn get_role(&self, host: HostId) -> Role {
        self.hosts[host.0].role
    }

    pub fn find_host(&self, name: &Name) -> Option<HostId> {
        self.hosts_by_name.get(name).copied()
    }

    /// The RTT without queues.
    pub fn get_rtt(&self, first: HostId, second: HostId) -> Duration {
        let (first, second) = (&self.hosts[first.0], &self.hosts[second.0]);
        let regions = (first.region.min(second.region), first.region.max(second.region));
        let default_rtt = if first.region == second.region { self.intra_region_rtt } else { self.inter_region_rtt };
        first.access.rtt + second.access.rtt + self.region_rtts.get(&regions).copied().unwrap_or(default_rtt)
    }

    /// What the driver of a client or connector would measure.
    pub(crate) fn measure_region_rtts(&self, host: HostId) -> BTreeMap<Name, Duration> {
        self.relays_by_region.iter().map(|(region, &relay)| (region.clone(), self.get_rtt(host, relay))).collect()
    }
}

pub(crate) fn create_name(prefix: &str, index: usize) -> Name {
    format!("{prefix}-{index}").parse().expect("a prefix and an index form a valid name")
}
