//! The connector's connections to its services, and their health.

use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc, time::Duration};

use socket2::SockRef;
use tokio::{
    net::{TcpSocket, TcpStream},
    task::JoinSet,
};
use weir_directory::Name;
use weir_proto::{
    Instant,
    connector::{Connector, ServiceLimits},
    endpoint::{EndpointNode, ReportKind, StreamKey},
    wire::Reason,
};
use weir_transport::{local_socket, platform};

use crate::pump::{ApplicationSocket, Attachment, ConnectResult, Owner, StreamPump};

/// How often a service that failed is tried again, if it has no health check of its own.
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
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
        let try_addresses = async {
            let mut failure = io::Error::new(io::ErrorKind::InvalidInput, "the host name has no address");
            for address in tokio::net::lookup_host(&self.address).await? {
                match connect_to_address(address).await {
                    Ok(socket) => return Ok(socket),
                    // The service may be up at an address that could not be tried.
                    Err(_) if is_local_shortage(&failure) => {}
                    Err(error) => failure = error,
                }
            }
            Err(failure)
        };
        tokio::time::timeout(self.connect_timeout, try_addresses).await?
    }
}

async fn connect_to_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // The stream may end before the connect has been seen to finish, and that must not look like EOF to the service.
    local_socket::configure_socket(SockRef::from(&socket))?;
    // An older kernel lacks the option, and connects all the same.
    let _ = platform::use_all_local_ports(SockRef::from(&socket));
    socket.connect(address).await.map_err(|error| match error.kind() {
        io::ErrorKind::AddrNotAvailable if lacks_source_address(address) => {
            io::Error::new(io::ErrorKind::NetworkUnreachable, format!("no local address can reach {address}"))
        }
        _ => error,
    })
}

/// `EADDRNOTAVAIL` means that no port is free, or that the host has no address of the family. UDP has its own ports,
/// and its `connect` sends nothing.
fn lacks_source_address(address: SocketAddr) -> bool {
    let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::DGRAM, None);
    socket.is_ok_and(|socket| socket.connect(&address.into()).is_err())
}

#[derive(Default)]
pub(crate) struct Targets {
    targets: BTreeMap<Name, Arc<Target>>,
    /// When each service that had no local port left may be dialed again.
    port_retry_times: BTreeMap<Name, Instant>,
    /// When each service that needs a health check is due for one. `NEVER` while one is running.
    check_times: BTreeMap<Name, Instant>,
    checks: JoinSet<(Name, bool)>,
}

impl Targets {
    pub fn replace(&mut self, node: &mut Connector, pump: &mut StreamPump, targets: BTreeMap<Name, Target>) {
        node.set_services(targets.iter().map(|(name, target)| (name.clone(), target.limits)).collect());
        pump.set_rate_limits(targets.iter().filter_map(|(name, target)| Some((name.clone(), target.rate_limit?))));
        self.port_retry_times.clear();
        self.check_times.retain(|name, _| targets.contains_key(name));
        let checked = targets.iter().filter(|(_, target)| target.health_check_interval.is_some());
        self.check_times.extend(checked.map(|(name, _)| (name.clone(), Instant::ZERO)));
        self.targets = targets.into_iter().map(|(name, target)| (name, Arc::new(target))).collect();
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
        if self.port_retry_times.get(&service).is_some_and(|&retry_at| now < retry_at) {
            return node.refuse_stream(now, key, Reason::ServiceLimit);
        }
        let target = target.clone();
        pump.start_connect(key, service, Box::pin(async { target.connect().await.map(ApplicationSocket::from_tcp) }));
    }

    pub fn finish_connect(&mut self, node: &mut Connector, pump: &mut StreamPump, now: Instant, result: ConnectResult) {
        let ConnectResult { key, service, socket } = result;
        match socket {
            Ok(socket) => {
                node.set_service_health(&service, true);
                node.accept_stream(now, key);
                let Some(mut report) = node.engine().describe_stream(now, key) else { return };
                let attachment = Attachment::new(socket, Owner { is_open: true, ..Owner::default() });
                pump.attach(key, Attachment { rate_limited_service: Some(service), ..attachment });
                (report.kind, report.cause) = (ReportKind::Active, None);
                pump.publish_report(key, &report);
            }
            Err(error) => {
                tracing::warn!(event = "service_connect_failed", %service, %error);
                if error.kind() == io::ErrorKind::AddrNotAvailable {
                    self.port_retry_times.insert(service.clone(), now + PORT_RETRY_INTERVAL);
                }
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
                    (
                        service,
                        connect.await.map(close_cleanly).map_or_else(|error| is_local_shortage(&error), |()| true),
                    )
                });
            }
            is_needed
        });
    }
}

fn close_cleanly(socket: TcpStream) {
    let _ = SockRef::from(&socket).set_linger(None);
}

/// Whether this machine ran out of descriptors, ports or memory, which says nothing about the service.
fn is_local_shortage(error: &io::Error) -> bool {
    /// `ENFILE` and `EMFILE` on every Unix, and `WSAEMFILE`.
    const DESCRIPTOR_ERRORS: [i32; 3] = [23, 24, 10024];
    matches!(error.kind(), io::ErrorKind::AddrNotAvailable | io::ErrorKind::OutOfMemory)
        || error.raw_os_error().is_some_and(|code| DESCRIPTOR_ERRORS.contains(&code))
}
