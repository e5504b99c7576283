//! The connector's connections to its services, and their health.

mod connect;
mod health;
mod lookup;
mod system_resolver;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use weir_directory::{Name, ServiceHealth};
use weir_proto::{
    Instant,
    connector::{ConnectorShared, ServiceLimits},
    wire::Reason,
};
use weir_transport::Resolver;

pub(crate) use self::connect::ConnectError;
use self::{
    connect::{Purpose, ServiceSocket, TargetDialer},
    health::HealthMonitor,
    lookup::TargetLookup,
};
use crate::{
    BackgroundRuntime,
    pump::{ApplicationSocket, Attachment, AttemptAddresses, ConnectFuture, Owner},
};

/// With no local port left, each `connect` searches them all, which takes milliseconds. It is tried this often.
const PORT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Where a service is. A connector dials nothing else.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Target {
    /// `HOST:PORT`.
    pub address: String,
    pub limits: ServiceLimits,
    /// Bytes per second in each direction, for all streams together.
    pub rate_limit: Option<u64>,
    /// How often the service is probed, if not every 10 s.
    pub health_check_interval: Option<Duration>,
    pub connect_timeout: Duration,
}

impl Target {
    pub fn new(address: impl Into<String>) -> Self {
        let (limits, connect_timeout) = (ServiceLimits::default(), Duration::from_secs(10));
        Self { address: address.into(), limits, rate_limit: None, health_check_interval: None, connect_timeout }
    }
}

/// All workers share it.
pub(crate) struct Targets {
    connector: Arc<ConnectorShared>,
    table: RwLock<TargetTable>,
    resolver: Arc<Resolver>,
    /// The services that have been reported as having no target.
    unconfigured_services: Mutex<BTreeSet<Name>>,
    /// For probes.
    runtime: BackgroundRuntime,
}

/// What a reload replaces.
struct TargetTable {
    dialers: BTreeMap<Name, Arc<TargetDialer>>,
    /// When each service that had no local port left may be dialed again.
    port_retry_times: BTreeMap<Name, Instant>,
    monitor: HealthMonitor,
}

impl TargetTable {
    fn new(runtime: &BackgroundRuntime, dialers: BTreeMap<Name, Arc<TargetDialer>>) -> Self {
        Self { monitor: HealthMonitor::start(runtime.handle(), &dialers), dialers, port_retry_times: BTreeMap::new() }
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
        Ok(Self { connector, table, resolver, unconfigured_services: Mutex::default(), runtime })
    }

    pub fn replace(&self, targets: BTreeMap<Name, Target>) {
        let limits = targets.iter().map(|(name, target)| (name.clone(), target.limits)).collect();
        self.resolver.expire_answers();
        let create_dialer = |target| Arc::new(TargetDialer::new(target, self.resolver.clone()));
        let dialers = targets.into_iter().map(|(name, target)| (name, create_dialer(target))).collect();
        *self.table.write() = TargetTable::new(&self.runtime, dialers);
        self.connector.set_services(limits);
    }

    /// Returns the reason if the stream must be refused.
    pub fn create_connect(&self, now: Instant, service: &Name) -> Result<(ConnectFuture, AttemptAddresses), Reason> {
        let table = self.table.read();
        let dialer = table.dialers.get(service).cloned().ok_or(Reason::ServiceNotConfigured)?;
        if table.port_retry_times.get(service).is_some_and(|&retry_at| now < retry_at) {
            return Err(Reason::ServiceLimit);
        }
        let (stream_count, addresses) = (self.connector.count_open_streams(), AttemptAddresses::default());
        let shared_addresses = addresses.clone();
        let future = Box::pin(async move {
            let purpose = Purpose::Stream(stream_count, &shared_addresses);
            let ServiceSocket { socket, address, error } = dialer.connect(purpose).await?;
            let socket = ApplicationSocket::with_peer_address(socket, Some(address));
            Ok(Attachment {
                socket_error: error,
                ..Attachment::new(socket, Owner { is_open: true, is_connector: true, ..Owner::default() })
            })
        });
        Ok((future, addresses))
    }

    pub fn record_health(&self, service: &Name, is_healthy: bool) {
        self.table.read().monitor.discard_result(service);
        self.connector.set_service_health(service, is_healthy);
    }

    /// Returns the reason with which to refuse the stream.
    pub fn record_failure(&self, now: Instant, service: Name, error: &ConnectError) -> Reason {
        tracing::warn!(event = "service_connect_failed", %service, %error);
        match error {
            ConnectError::Service(error) => {
                if is_refusal(error) {
                    self.connector.record_connect_refusal(&service);
                } else {
                    self.connector.record_connect_timeout(&service);
                }
                self.record_health(&service, false);
            }
            ConnectError::NoPort => {
                self.table.write().port_retry_times.insert(service, now + PORT_RETRY_INTERVAL);
            }
            ConnectError::Shortage(_) => {}
        }
        match error {
            ConnectError::Service(error) if error.kind() == io::ErrorKind::TimedOut => Reason::Timeout,
            ConnectError::Service(_) => Reason::ServiceDown,
            ConnectError::NoPort | ConnectError::Shortage(_) => Reason::ServiceLimit,
        }
    }

    /// Called about once a second.
    pub fn update_health(&self) {
        for (service, result) in self.table.read().monitor.take_results() {
            self.connector.set_service_health(&service, result.is_ok());
            if matches!(result, Err(ConnectError::Service(error)) if !is_refusal(&error)) {
                self.connector.record_connect_timeout(&service);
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
