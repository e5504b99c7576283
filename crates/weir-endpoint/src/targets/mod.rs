//! The connector's connections to its services, and their health.

mod connect;
mod flow_addresses;
mod health;
mod lookup;
mod networks;
mod port_shortages;
mod records;
mod requested_names;
mod stream_addresses;
mod system_resolver;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use weir_directory::{Destination, Directory, Name, Protocol, RecordType, Service, ServiceHealth, TargetAddress};
use weir_proto::{
    Instant,
    connector::{AddressPolicy, ConnectorSession, ConnectorShared, DialedAddress, ExclusionScope, ServiceLimits},
    endpoint::{StreamKey, StreamReport},
    wire::Reason,
};
use weir_transport::Resolver;

pub(crate) use self::connect::ConnectError;
pub use self::networks::AllowedNetwork;
use self::{
    connect::{Purpose, ServiceSocket, TargetDialer},
    flow_addresses::FlowFailures,
    health::HealthMonitor,
    lookup::TargetLookup,
    port_shortages::{PORT_RETRY_INTERVAL, PortShortages},
    records::RecordResponse,
    requested_names::RequestedNames,
};
use crate::{
    BackgroundRuntime,
    flow::{AddressStatus, FlowOrigin, PortHolds},
    pump::{ApplicationSocket, Attachment, AttemptAddresses, ConnectFuture, Owner},
};

/// What a connector's own file says about a service.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Target {
    /// `HOST:PORT`, which replaces the topology's target and needs no allowed network.
    pub address: Option<String>,
    pub limits: ServiceLimits,
    /// Bytes per second in each direction, for all streams together.
    pub rate_limit: Option<u64>,
    /// How often the service is probed, if not every 10 s.
    pub health_check_interval: Option<Duration>,
    pub connect_timeout: Duration,
}

impl Default for Target {
    fn default() -> Self {
        let (limits, connect_timeout) = (ServiceLimits::default(), Duration::from_secs(10));
        Self { address: None, limits, rate_limit: None, health_check_interval: None, connect_timeout }
    }
}

impl Target {
    pub fn new(address: impl Into<String>) -> Self {
        Self { address: Some(address.into()), ..Self::default() }
    }

    fn parse_address(&self) -> Option<TargetAddress> {
        let (host, port) = self.address.as_ref()?.rsplit_once(':')?;
        Some(TargetAddress { host: host.trim_matches(['[', ']']).into(), port: Some(port.parse().ok()?) })
    }
}

/// Everything that a connector may dial.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct TargetSettings {
    pub services: BTreeMap<Name, Target>,
    /// For the targets and hosts of the topology. Without any, only `services` with an address are served.
    pub allowed_networks: Arc<[AllowedNetwork]>,
}

/// All workers share it.
pub(crate) struct Targets {
    connector: Arc<ConnectorShared>,
    table: RwLock<TargetTable>,
    /// What `table` is derived from: the settings, and the services of the connector's site. It is locked first.
    sources: Mutex<(TargetSettings, BTreeMap<Name, Service>)>,
    resolver: Arc<Resolver>,
    requested_names: RequestedNames,
    port_shortages: Arc<PortShortages>,
    pub port_holds: Arc<PortHolds>,
    flow_failures: Arc<FlowFailures>,
    stream_addresses: stream_addresses::StreamAddresses,
    /// The services that have been reported as having no target.
    unconfigured_services: Mutex<BTreeSet<Name>>,
    /// A connect to a service that is not probed got no answer, and no stream has connected since.
    has_silent_unprobed_host: AtomicBool,
    /// For probes.
    runtime: BackgroundRuntime,
}

/// What a reload or a new topology replaces.
struct TargetTable {
    services: BTreeMap<Name, ServiceTarget>,
    monitor: HealthMonitor,
}

struct ServiceTarget {
    entry: Service,
    /// That of the connector's file, or else the topology's.
    address: Option<TargetAddress>,
    dialer: Arc<TargetDialer>,
    /// The address that stands for the service's health. A service with several hosts has none.
    probed_address: Option<TargetAddress>,
}

impl ServiceTarget {
    /// Returns the address if it is the only one that the service has, so that one connect shows the service's health.
    fn get_only_address(&self) -> Option<&TargetAddress> {
        let has_one_port = self.address.is_some() || self.entry.hosts.len() == 1;
        self.probed_address.as_ref().filter(|_| self.entry.ports.is_empty() && has_one_port)
    }
}

impl TargetTable {
    fn new(runtime: &BackgroundRuntime, services: BTreeMap<Name, ServiceTarget>) -> Self {
        let probes = services
            .iter()
            .filter_map(|(name, it)| Some((name.clone(), it.dialer.clone(), it.probed_address.clone()?)));
        Self { monitor: HealthMonitor::start(runtime.handle(), probes), services }
    }
}

/// Whether the target's host has answered. Any other error can take seconds, as after an unanswered ARP request. Its
/// duration does not show that, because all connects that wait for one request fail together.
fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ConnectionRefused
}

impl Targets {
    pub fn new(connector: Arc<ConnectorShared>) -> io::Result<Self> {
        let runtime = BackgroundRuntime::start("targets")?;
        let (lookup, table) = (TargetLookup::default(), RwLock::new(TargetTable::new(&runtime, BTreeMap::new())));
        let resolver = Resolver::with_interim_answers(move |name, set_answer| lookup.look_up_name(name, set_answer));
        let (requested_names, port_shortages, sources, unconfigured_services) =
            (RequestedNames::new(), Arc::default(), Mutex::default(), Mutex::default());
        Ok(Self {
            connector,
            table,
            sources,
            resolver,
            requested_names,
            port_shortages,
            port_holds: Arc::default(),
            flow_failures: Arc::default(),
            stream_addresses: Default::default(),
            unconfigured_services,
            has_silent_unprobed_host: AtomicBool::new(false),
            runtime,
        })
    }

    pub fn set_settings(&self, settings: TargetSettings) {
        let mut sources = self.sources.lock();
        sources.0 = settings;
        self.resolver.expire_answers();
        self.requested_names.resolver.expire_answers();
        self.replace_table(&sources.0, &sources.1);
    }

    /// Adopts the services that `directory` has at the site of `connector_name`.
    pub fn set_directory(&self, connector_name: &Name, directory: &Directory) {
        let contents = directory.contents();
        let site = contents.connectors.get(connector_name.as_str()).map(|entry| &entry.site);
        let list_services = || contents.services.iter().filter(|(_, service)| Some(&service.site) == site);
        let mut sources = self.sources.lock();
        let is_unchanged = |((name, service), (stored_name, stored)): ((&Name, &Service), (&Name, &Service))| {
            name == stored_name && service.equals_with_target(contents.get_target(name, service), stored)
        };
        if list_services().count() != sources.1.len() || !list_services().zip(&sources.1).all(is_unchanged) {
            let add_target = |(name, service): (&Name, &Service)| {
                (name.clone(), Service { target: contents.get_target(name, service).cloned(), ..service.clone() })
            };
            sources.1 = list_services().map(add_target).collect();
            self.replace_table(&sources.0, &sources.1);
        }
    }

    fn replace_table(&self, settings: &TargetSettings, entries: &BTreeMap<Name, Service>) {
        let create_target = |(name, entry): (&Name, &Service)| {
            let mut target = settings.services.get(name).cloned().unwrap_or_default();
            let own_address = target.parse_address();
            let networks = own_address.is_none().then(|| settings.allowed_networks.clone());
            let address = own_address.or(entry.target.clone());
            if networks.as_ref().is_some_and(|it| it.is_empty()) || (address.is_none() && entry.hosts.is_empty()) {
                return None;
            }
            let has_single_host = address.is_some() || entry.has_single_host();
            // No accept queue is shared, and connects to absent hosts must not delay those to the others.
            if !has_single_host && target.limits.max_pending_connects == ServiceLimits::default().max_pending_connects {
                target.limits.max_pending_connects = target.limits.max_streams;
            }
            let resolver = if has_single_host { &self.resolver } else { &self.requested_names.resolver };
            let dialer = Arc::new(TargetDialer::new(target, networks, resolver.clone(), self.port_shortages.clone()));
            let is_probed = has_single_host && entry.has_port(Protocol::Tcp, entry.port);
            let probed_address = entry.select_address(name, address.as_ref(), None).filter(|_| is_probed);
            Some((name.clone(), ServiceTarget { entry: entry.clone(), address, dialer, probed_address }))
        };
        self.requested_names
            .set_patterns(entries.values().flat_map(|it| &it.hosts).map(|it| it.pattern.clone()).collect());
        let services: BTreeMap<_, _> = entries.iter().filter_map(create_target).collect();
        let limits = services.iter().map(|(name, it)| (name.clone(), it.dialer.target.limits)).collect();
        let mut table = self.table.write();
        for (name, target) in &services {
            // A result concerns the address that was probed.
            if table.services.get(name).is_some_and(|previous| previous.probed_address != target.probed_address) {
                self.connector.clear_service_health(name);
            }
        }
        *table = TargetTable::new(&self.runtime, services);
        self.connector.set_services(limits);
    }

    /// Records that the stream `key` is connected to `address`.
    pub fn watch_address(&self, now: Instant, session: &mut ConnectorSession, key: StreamKey, address: SocketAddr) {
        let Some(report) = session.engine().describe_stream(now, key) else { return };
        let (table, destination) = (self.table.read(), report.destination.as_ref());
        let service = table.services.get(&report.service);
        let is_target = service.is_some_and(|it| it.address.is_some());
        if destination.is_none_or(|it| it.protocol == Protocol::Tcp && (is_target || it.get_address().is_none()))
            && let Some(target) =
                service.and_then(|it| it.entry.select_address(&report.service, it.address.as_ref(), destination))
            && let Some(client) = report.peer.clone()
        {
            self.stream_addresses.record_stream(client, report.service.clone(), target.host, address.ip());
        }
        drop(table);
        if report.destination.as_ref().is_none_or(|it| it.protocol == Protocol::Tcp) {
            self.has_silent_unprobed_host.store(false, Relaxed);
        }
        session.watch_resolved_address(now, key, DialedAddress { address, is_target });
    }

    /// Returns the reason if the stream must be refused.
    pub fn create_connect(
        self: &Arc<Self>,
        stream: &StreamReport,
        policy: Option<AddressPolicy>,
    ) -> Result<(ConnectFuture, AttemptAddresses), Reason> {
        let (service, destination) = (&stream.service, stream.destination.as_ref());
        let table = self.table.read();
        let ServiceTarget { entry, address, dialer, .. } =
            table.services.get(service).ok_or(Reason::ServiceNotConfigured)?;
        let owner = Owner { is_open: true, is_connector: true, ..Owner::default() };
        if let Some((name, record_type)) = destination.and_then(|it| Some((it.host().to_owned(), it.record_type?))) {
            let (has_target, dialer) = (address.is_some(), dialer.clone());
            let (targets, service) = (self.clone(), service.clone());
            let future = Box::pin(async move {
                let response = match record_type {
                    RecordType::A => RecordResponse::from_existence(has_target || dialer.has_address(&name).await?),
                    _ => {
                        let permit =
                            targets.requested_names.start_query(&name, &service).map_err(ConnectError::Lookup)?;
                        RecordResponse::query(name, record_type, permit).await?
                    }
                };
                Ok(Attachment::new(ApplicationSocket::from_adapter(Box::new(response)), owner))
            });
            return Ok((future, AttemptAddresses::default()));
        }
        // The table can be newer than the directory that authorized the stream.
        let is_name_unlisted = destination.is_some_and(|it| entry.is_name_unlisted(service, it));
        let scope = ExclusionScope::select(address.is_some(), is_name_unlisted);
        let policy = policy.map(|policy| policy.with_scope(scope));
        let (address, dialer) = (entry.select_address(service, address.as_ref(), destination), dialer.clone());
        let is_own_name = destination.is_none_or(|it| it.to_service_name().as_ref() == Some(service));
        let address = address.ok_or(if is_own_name { Reason::ServiceNotConfigured } else { Reason::UnknownService })?;
        let (stream_count, addresses) = (self.connector.count_open_streams(), AttemptAddresses::default());
        let find_address =
            |service| self.stream_addresses.find_address(stream.peer.clone()?, service, address.host.clone());
        let stream_address = find_address(Some(service.clone()));
        if let Some(source_port) = destination.filter(|it| it.protocol == Protocol::Udp).map(|it| it.source_port) {
            let origin = self.create_flow_origin(stream).ok_or(Reason::UnknownService)?;
            // A service with only UDP ports has no stream of its own.
            let stream_address = stream_address.or_else(|| find_address(None));
            let failures = self.flow_failures.clone();
            let open_flow = async move {
                Ok(Attachment::new(
                    dialer
                        .open_flow(&address, policy, source_port, stream_count, (&origin, &failures), stream_address)
                        .await?,
                    owner,
                ))
            };
            return Ok((Box::pin(open_flow), addresses));
        }
        let shared_addresses = addresses.clone();
        let future = Box::pin(async move {
            let purpose = Purpose::Stream(stream_count, &shared_addresses);
            let ServiceSocket { socket, address, error } =
                dialer.connect_with_preference(&address, policy, purpose, stream_address).await?;
            let socket = ApplicationSocket::with_peer_address(socket, Some(address));
            Ok(Attachment { socket_error: error, ..Attachment::new(socket, owner) })
        });
        Ok((future, addresses))
    }

    pub fn create_flow_origin(self: &Arc<Self>, stream: &StreamReport) -> Option<FlowOrigin> {
        let (targets, service, destination) =
            (Arc::downgrade(self), stream.service.clone(), stream.destination.clone());
        let check_address = Arc::new(move |peer, has_failed| {
            let check = targets
                .upgrade()
                .and_then(|it| it.create_address_check(&service, destination.as_ref(), peer, has_failed));
            check.unwrap_or_else(|| Box::pin(std::future::ready(AddressStatus::Current)))
        });
        Some(FlowOrigin {
            client: stream.peer.clone()?,
            port_holds: self.port_holds.clone(),
            check_address,
            trials: Vec::new(),
        })
    }

    /// See [`FlowFailures::review_address`]. A flow stays if a new one would find no address.
    fn create_address_check(
        &self,
        service: &Name,
        destination: Option<&Destination>,
        peer: SocketAddr,
        has_failed: bool,
    ) -> Option<BoxFuture<'static, AddressStatus>> {
        let table = self.table.read();
        let ServiceTarget { entry, address, dialer, .. } = table.services.get(service)?;
        let address = entry.select_address(service, address.as_ref(), destination)?;
        let (dialer, failures) = (dialer.clone(), self.flow_failures.clone());
        Some(Box::pin(async move {
            let Ok(addresses) = dialer.resolve_target(&address, None).await else { return AddressStatus::Current };
            match failures.review_address(peer, has_failed, &addresses) {
                // An address literal has no other answers.
                AddressStatus::Unlisted if address.to_string().parse::<SocketAddr>().is_ok() => AddressStatus::Outdated,
                status => status,
            }
        }))
    }

    /// One of a service's several hosts or ports says nothing about the others, so it is ignored.
    pub fn record_health(&self, service: &Name, is_healthy: bool) {
        let table = self.table.read();
        if table.services.get(service).is_some_and(|target| target.get_only_address().is_some()) {
            table.monitor.discard_result(service);
            drop(table);
            self.connector.set_service_health(service, is_healthy);
        }
    }

    /// Returns when to connect again, if a parked session is giving up what the connect has lacked.
    pub fn find_retry_delay(&self, error: &ConnectError) -> Option<Duration> {
        let address = match error {
            ConnectError::Shortage(_) => None,
            ConnectError::NoPort { address, .. } => Some(*address),
            _ => return None,
        };
        self.connector.release_parked_socket(address).then_some(())?;
        address.inspect(|&address| self.port_shortages.remove(address));
        Some(PORT_RETRY_INTERVAL)
    }

    /// Returns the reason with which to refuse the stream.
    pub fn record_failure(&self, service: Name, error: &ConnectError) -> Reason {
        if !matches!(error, ConnectError::NoPort { is_cached: true, .. }) {
            tracing::warn!(event = "service_connect_failed", %service, %error);
        }
        match error {
            ConnectError::Service(error) => {
                if is_refusal(error) {
                    self.connector.record_connect_refusal(&service);
                } else {
                    self.connector.record_connect_timeout(&service);
                    let is_unprobed =
                        self.table.read().services.get(&service).is_some_and(|it| it.probed_address.is_none());
                    self.has_silent_unprobed_host.fetch_or(is_unprobed, Relaxed);
                }
                self.record_health(&service, false);
            }
            ConnectError::NoPort { .. }
            | ConnectError::Shortage(_)
            | ConnectError::NotAllowed(_)
            | ConnectError::Excluded(_)
            | ConnectError::Lookup(_) => {}
        }
        match error {
            ConnectError::Service(error) if error.kind() == io::ErrorKind::TimedOut => Reason::Timeout,
            ConnectError::Service(_) | ConnectError::Lookup(_) => Reason::ServiceDown,
            ConnectError::NotAllowed(_) | ConnectError::Excluded(_) => Reason::AddressNotAllowed,
            ConnectError::NoPort { .. } | ConnectError::Shortage(_) => Reason::ServiceLimit,
        }
    }

    /// Returns the code of each service whose last probe has failed.
    pub fn list_down_causes(&self) -> BTreeMap<Name, Name> {
        self.table.read().monitor.list_causes()
    }

    /// Called about once a second.
    pub fn update_health(&self) {
        self.requested_names.limit_names();
        let results = self.table.read().monitor.take_results();
        if !results.is_empty() {
            self.connector.set_cut_off(
                self.table.read().monitor.is_every_host_silent(self.has_silent_unprobed_host.load(Relaxed)),
            );
        }
        for (service, result) in results {
            self.connector.set_service_health(&service, result.is_ok());
            match result {
                Err(ConnectError::Service(error)) if !is_refusal(&error) => {
                    self.connector.record_connect_timeout(&service)
                }
                // An attempt fails at once, and gives the client the exact reason.
                Err(ConnectError::NotAllowed(_)) => self.connector.record_connect_refusal(&service),
                _ => {}
            }
        }
        let services = self.connector.list_service_health().into_iter();
        let unconfigured = services.filter(|(_, health)| *health == ServiceHealth::NotConfigured);
        let unconfigured: BTreeSet<_> = unconfigured.map(|(service, _)| service).collect();
        let mut reported = self.unconfigured_services.lock();
        for service in unconfigured.difference(&reported) {
            tracing::warn!(event = "service_not_configured", %service);
        }
        *reported = unconfigured;
    }
}
