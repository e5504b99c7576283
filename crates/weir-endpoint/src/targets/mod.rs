//! The connector's connections to its services, and their health.

mod connect;
mod health;
mod lookup;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use weir_directory::{Name, ServiceHealth};
use weir_proto::{
    Instant,
    connector::{Connector, ServiceLimits},
    endpoint::{EndpointNode, ReportKind, StreamKey},
    wire::Reason,
};
use weir_transport::Resolver;

pub(crate) use self::connect::ConnectError;
use self::{
    connect::{Purpose, TargetDialer},
    health::HealthMonitor,
};
use crate::{
    BackgroundRuntime,
    pump::{ApplicationSocket, Attachment, ConnectResult, Owner, StreamPump},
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

pub(crate) struct Targets {
    dialers: BTreeMap<Name, Arc<TargetDialer>>,
    /// When each service that had no local port left may be dialed again.
    port_retry_times: BTreeMap<Name, Instant>,
    resolver: Arc<Resolver>,
    monitor: HealthMonitor,
    /// The services that have been reported as having no target.
    unconfigured_services: BTreeSet<Name>,
    /// For lookups and probes.
    runtime: BackgroundRuntime,
}

impl Targets {
    pub fn new() -> io::Result<Self> {
        let runtime = BackgroundRuntime::start("targets")?;
        let (handle, dialers) = (runtime.handle().clone(), BTreeMap::new());
        Ok(Self {
            monitor: HealthMonitor::start(&handle, &dialers),
            dialers,
            port_retry_times: BTreeMap::new(),
            resolver: Resolver::new(move |name| lookup::look_up_name(&handle, name)),
            unconfigured_services: BTreeSet::new(),
            runtime,
        })
    }

    pub fn replace(&mut self, node: &mut Connector, pump: &mut StreamPump, targets: BTreeMap<Name, Target>) {
        node.set_services(targets.iter().map(|(name, target)| (name.clone(), target.limits)).collect());
        pump.set_rate_limits(targets.iter().filter_map(|(name, target)| Some((name.clone(), target.rate_limit?))));
        self.port_retry_times.clear();
        self.resolver.expire_answers();
        let create_dialer = |target| Arc::new(TargetDialer::new(target, self.resolver.clone()));
        self.dialers = targets.into_iter().map(|(name, target)| (name, create_dialer(target))).collect();
        self.monitor = HealthMonitor::start(self.runtime.handle(), &self.dialers);
    }

    pub fn start_connect(
        &mut self,
        node: &mut Connector,
        pump: &mut StreamPump,
        now: Instant,
        key: StreamKey,
        service: Name,
    ) {
        let Some(dialer) = self.dialers.get(&service).cloned() else {
            return node.refuse_stream(now, key, Reason::ServiceNotConfigured);
        };
        if self.port_retry_times.get(&service).is_some_and(|&retry_at| now < retry_at) {
            return node.refuse_stream(now, key, Reason::ServiceLimit);
        }
        let purpose = Purpose::Stream(node.engine().stream_count());
        let connect = async move { dialer.connect(purpose).await.map(ApplicationSocket::from_tcp) };
        pump.start_connect(key, service, Box::pin(connect));
    }

    pub fn finish_connect(&mut self, node: &mut Connector, pump: &mut StreamPump, now: Instant, result: ConnectResult) {
        let ConnectResult { key, service, socket } = result;
        if let Ok(_) | Err(ConnectError::Service(_)) = socket {
            self.monitor.discard_result(&service);
            node.set_service_health(&service, socket.is_ok());
        }
        match socket {
            Ok(socket) => {
                node.accept_stream(now, key);
                let Some(mut report) = node.engine().describe_stream(now, key) else { return };
                let attachment = Attachment::new(socket, Owner { is_open: true, ..Owner::default() });
                pump.attach(key, Attachment { rate_limited_service: Some(service), ..attachment });
                (report.kind, report.cause) = (ReportKind::Active, None);
                pump.publish_report(key, &report);
            }
            Err(error) => {
                tracing::warn!(event = "service_connect_failed", %service, %error);
                if let ConnectError::NoPort = error {
                    self.port_retry_times.insert(service, now + PORT_RETRY_INTERVAL);
                }
                let is_down = matches!(error, ConnectError::Service(_));
                node.refuse_stream(now, key, if is_down { Reason::ServiceDown } else { Reason::ServiceLimit });
            }
        }
    }

    /// Called about once a second.
    pub fn update_health(&mut self, node: &mut Connector) {
        for (service, is_healthy) in self.monitor.take_results() {
            node.set_service_health(&service, is_healthy);
        }
        let unconfigured = node.list_service_health().filter(|(_, health)| *health == ServiceHealth::NotConfigured);
        let unconfigured: BTreeSet<_> = unconfigured.map(|(service, _)| service.clone()).collect();
        for service in unconfigured.difference(&self.unconfigured_services) {
            tracing::warn!(event = "service_not_configured", %service);
        }
        self.unconfigured_services = unconfigured;
    }
}
