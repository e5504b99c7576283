//! The connector's connections to its services, and their health.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use slotmap::SecondaryMap;
use tokio::{net::TcpStream, task::JoinSet};
use weir_directory::Name;
use weir_proto::{
    Instant,
    connector::{Connector, ServiceLimits},
    endpoint::{EndpointNode, StreamKey},
    wire::Reason,
};
use weir_runtime::{ReadyQueue, TokenWaker};

use crate::pump::{ApplicationSocket, Attachment, StreamPump};

/// How often a service that failed is tried again, if it has no health check of its own.
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Where a service is. A connector dials nothing else.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Target {
    /// `HOST:PORT`.
    pub address: String,
    pub limits: ServiceLimits,
    /// Bytes per second in each direction, for all streams together.
    pub rate_limit: Option<u64>,
    /// Without it, health is learned from the streams' own connections, and only a failed service is checked.
    pub health_check_interval: Option<Duration>,
    pub connect_timeout: Duration,
}

impl Target {
    pub fn new(address: impl Into<String>) -> Self {
        let (limits, connect_timeout) = (ServiceLimits::default(), Duration::from_secs(10));
        Self { address: address.into(), limits, rate_limit: None, health_check_interval: None, connect_timeout }
    }

    async fn connect(self: Arc<Self>) -> io::Result<TcpStream> {
        tokio::time::timeout(self.connect_timeout, TcpStream::connect(&self.address)).await?
    }
}

struct PendingConnect {
    service: Name,
    future: Pin<Box<dyn Future<Output = io::Result<TcpStream>> + Send>>,
    waker: TokenWaker<StreamKey>,
}

#[derive(Default)]
pub(crate) struct Targets {
    targets: BTreeMap<Name, Arc<Target>>,
    connects: SecondaryMap<StreamKey, PendingConnect>,
    ready: ReadyQueue<StreamKey>,
    tokens: Vec<StreamKey>,
    /// When each service that needs a health check is due for one. `NEVER` while one is running.
    check_times: BTreeMap<Name, Instant>,
    checks: JoinSet<(Name, bool)>,
}

impl Targets {
    pub fn replace(&mut self, node: &mut Connector, pump: &mut StreamPump, targets: BTreeMap<Name, Target>) {
        node.set_services(targets.iter().map(|(name, target)| (name.clone(), target.limits)).collect());
        pump.set_rate_limits(targets.iter().filter_map(|(name, target)| Some((name.clone(), target.rate_limit?))));
        self.check_times.retain(|name, _| targets.contains_key(name));
        let checked = targets.iter().filter(|(_, target)| target.health_check_interval.is_some());
        self.check_times.extend(checked.map(|(name, _)| (name.clone(), Instant::ZERO)));
        self.targets = targets.into_iter().map(|(name, target)| (name, Arc::new(target))).collect();
    }

    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.ready.poll_ready(context)
    }

    pub fn start_connect(
        &mut self,
        node: &mut Connector,
        pump: &mut StreamPump,
        now: Instant,
        key: StreamKey,
        service: Name,
    ) {
        let Some(target) = self.targets.get(&service) else { return node.refuse_stream(now, key, Reason::ServiceDown) };
        let future = Box::pin(target.clone().connect());
        self.connects.insert(key, PendingConnect { service, future, waker: self.ready.create_waker(key) });
        self.poll_connect(node, pump, now, key);
    }

    pub fn cancel_connect(&mut self, key: StreamKey) {
        self.connects.remove(key);
    }

    pub fn poll_connects(&mut self, node: &mut Connector, pump: &mut StreamPump, now: Instant) {
        let mut tokens = std::mem::take(&mut self.tokens);
        self.ready.take_tokens(&mut tokens);
        tokens.drain(..).for_each(|key| self.poll_connect(node, pump, now, key));
        self.tokens = tokens;
    }

    fn poll_connect(&mut self, node: &mut Connector, pump: &mut StreamPump, now: Instant, key: StreamKey) {
        let Some(connect) = self.connects.get_mut(key) else { return };
        connect.waker.rearm();
        let Poll::Ready(result) = connect.future.as_mut().poll(&mut connect.waker.context()) else { return };
        let Some(PendingConnect { service, .. }) = self.connects.remove(key) else { return };
        match result {
            Ok(socket) => {
                node.set_service_health(&service, true);
                node.accept_stream(now, key);
                let socket = ApplicationSocket::from_tcp(socket);
                let Some(report) = node.engine().describe_stream(now, key) else { return };
                pump.attach(
                    key,
                    Attachment { is_open: true, rate_limited_service: Some(service), ..Attachment::new(socket) },
                );
                pump.publish_report(
                    key,
                    Box::new(weir_proto::endpoint::StreamReport {
                        kind: crate::ReportKind::Active,
                        cause: None,
                        ..*report
                    }),
                );
            }
            Err(error) => {
                tracing::warn!(event = "service_connect_failed", %service, %error);
                let is_service_at_fault = !is_local_shortage(&error);
                if is_service_at_fault {
                    node.set_service_health(&service, false);
                    self.check_times.entry(service).or_insert(now + RECOVERY_CHECK_INTERVAL);
                }
                node.refuse_stream(
                    now,
                    key,
                    if is_service_at_fault { Reason::ServiceDown } else { Reason::ServiceLimit },
                );
            }
        }
    }

    /// Called about once a second.
    pub fn run_health_checks(&mut self, node: &mut Connector, now: Instant) {
        while let Some(Ok((service, is_healthy))) = self.checks.try_join_next() {
            let Some(target) = self.targets.get(&service) else { continue };
            node.set_service_health(&service, is_healthy);
            match target.health_check_interval.or((!is_healthy).then_some(RECOVERY_CHECK_INTERVAL)) {
                Some(interval) => self.check_times.insert(service, now + interval),
                None => self.check_times.remove(&service),
            };
        }
        self.check_times.retain(|service, check_at| {
            let Some(target) = self.targets.get(service) else { return false };
            // A stream's own connection may have shown that the service is back.
            let is_needed = target.health_check_interval.is_some() || !node.is_service_healthy(service);
            if is_needed && now >= *check_at {
                *check_at = Instant::NEVER;
                let (service, connect) = (service.clone(), target.clone().connect());
                self.checks.spawn(async move {
                    (service, connect.await.map_or_else(|error| is_local_shortage(&error), |_| true))
                });
            }
            is_needed
        });
    }
}

/// Whether this machine ran out of descriptors, ports or memory, which says nothing about the service.
fn is_local_shortage(error: &io::Error) -> bool {
    /// `ENFILE` and `EMFILE` on every Unix, and `WSAEMFILE`.
    const DESCRIPTOR_ERRORS: [i32; 3] = [23, 24, 10024];
    matches!(error.kind(), io::ErrorKind::AddrNotAvailable | io::ErrorKind::OutOfMemory)
        || error.raw_os_error().is_some_and(|code| DESCRIPTOR_ERRORS.contains(&code))
}
