//! The client's side: gets the device from the helper, and serves it until either ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{
    io::AsyncWrite,
    net::UnixStream,
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};
use weir_directory::{Destination, StateDirectory};
use weir_endpoint::{BackgroundRuntime, FlowEvent};
use weir_local::{DeviceGateway, FlowKey, FlowTable, Owner, control::TunStatus};
use weir_transport::socket_table::SocketTable;

use crate::{
    Pool,
    address_book::AddressBook,
    bypass::Bypass,
    capture::{list_infrastructure_hosts, select_patterns},
    connections::serve_attempt,
    device::{Device, DeviceSplicer},
    dns::{
        self,
        router::{CLIENT_SERVER, Router},
    },
    metrics::Metrics,
    packet::{MAX_PACKET_SIZE, Packet, Payload, build_datagram, build_port_unreachable},
    pool::Side,
    protocol::{self, Capture, NetworkState},
    sender_filter::{MARK_SIZE, detach_filter},
    splicer::Event,
};

const ADDRESS_FILE: &str = "tun-addresses";
/// How often a client without a helper looks for one.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The routes wait this long for the addresses of the relays and the proxy, which may be within a subnet.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// Those addresses are looked up again this often, and after each change of the network.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(300);
/// The helper gets the list of flows at most this often.
const FLOW_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// How often the client checks whether the last connection to an address that it no longer dials has closed.
const USED_ADDRESS_INTERVAL: Duration = Duration::from_secs(1);
/// Connection tracking forgets a half-closed connection 40 s after a missed probe at the earliest.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// After a change of the subnets, a connector on this host has this time to bind its open connections to their link.
const FOREIGN_GRACE_PERIOD: Duration = Duration::from_secs(3);

/// Uses the TUN device whenever a helper offers it. Its thread ends when this is dropped.
pub struct Tun {
    metrics: Metrics,
    _runtime: BackgroundRuntime,
}

impl Tun {
    pub fn start(gateway: DeviceGateway, state_directory: StateDirectory) -> io::Result<Self> {
        let (runtime, metrics) = (BackgroundRuntime::start("tun")?, Metrics::default());
        report_status(&gateway, TunStatus::NoHelper);
        runtime.handle().spawn(follow_helper(gateway, state_directory, metrics.clone()));
        Ok(Self { metrics, _runtime: runtime })
    }

    pub fn add_metrics(&self, registry: &mut Registry) {
        self.metrics.register(registry);
    }
}

async fn follow_helper(gateway: DeviceGateway, state_directory: StateDirectory, metrics: Metrics) {
    let mut address_book = None;
    loop {
        let result = match protocol::connect_to_helper().await {
            Ok(socket) => run_session(socket, &gateway, &state_directory, &metrics, &mut address_book)
                .await
                .map(|()| TunStatus::Waiting),
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Ok(TunStatus::NoHelper),
            Err(error) => Err(error),
        };
        if metrics.is_active.set(0) == 1 {
            tracing::info!(event = "tun_stopped");
        }
        report_status(&gateway, result.unwrap_or_else(|error| TunStatus::Failed { error: error.to_string() }));
        sleep(RETRY_INTERVAL).await;
    }
}

/// Logs a failure once, however often it repeats.
fn report_status(gateway: &DeviceGateway, status: TunStatus) {
    if gateway.replace_status(status.clone()).as_ref() != Some(&status)
        && let TunStatus::Failed { error } = status
    {
        tracing::warn!(event = "tun_failed", error);
    }
}

/// What the tasks of one device share.
pub(crate) struct DeviceContext {
    pub gateway: DeviceGateway,
    pub metrics: Metrics,
    pub pool: Pool,
    pub device: Device,
    pub splicer: Mutex<DeviceSplicer>,
    pub address_book: Arc<AddressBook>,
    pub network: watch::Sender<NetworkState>,
    pub bypass: Arc<Bypass>,
    pub has_dns_over_tcp: bool,
    pub state_directory: StateDirectory,
    /// Set while the last fetch for an unknown name has failed, so that the name may be a new service's.
    pub fetch_failed_at: Mutex<Option<Instant>>,
    /// The names below wildcards that their sites have resolved.
    pub verified_names: Mutex<BTreeSet<String>>,
    router: Arc<Router>,
    flows: watch::Sender<FlowCounts>,
}

/// By source port and destination. A flow that has been replaced can outlive its successor's start.
type FlowCounts = BTreeMap<(u16, SocketAddr), usize>;

/// Lists a flow for the helper until it is dropped.
struct FlowRegistration {
    flows: watch::Sender<FlowCounts>,
    key: (u16, SocketAddr),
}

impl FlowRegistration {
    fn new(flows: watch::Sender<FlowCounts>, key: (u16, SocketAddr)) -> Self {
        flows.send_modify(|counts| *counts.entry(key).or_default() += 1);
        Self { flows, key }
    }
}

impl Drop for FlowRegistration {
    fn drop(&mut self) {
        self.flows.send_modify(|counts| {
            if let Some(count @ 2..) = counts.remove(&self.key) {
                counts.insert(self.key, count - 1);
            }
        });
    }
}

/// `address_book` outlives the session, because an allocation can still be writing its file.
async fn run_session(
    mut socket: UnixStream,
    gateway: &DeviceGateway,
    state_directory: &StateDirectory,
    metrics: &Metrics,
    address_book: &mut Option<Arc<AddressBook>>,
) -> io::Result<()> {
    if timeout(RETRY_INTERVAL, socket.readable()).await.is_err() {
        report_status(gateway, TunStatus::Waiting);
    }
    let (device, dns_sockets) = protocol::receive_descriptors(&mut socket).await?;
    let (reader, mut writer) = socket.split();
    let mut states = pin!(protocol::receive_messages::<NetworkState>(reader));
    let state = states.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
    if gateway.allows_other_users() && state.has_sender_filter {
        detach_filter(device.as_fd())?;
    }
    let (device, router) = (Device::new(device)?, Arc::<Router>::default());
    router.set_resolvers(&state);
    let dns_sockets = Vec::from_iter(dns_sockets.into_iter().map(socket2::Socket::from));
    let has_dns_over_tcp = dns_sockets.iter().any(|socket| socket.r#type().is_ok_and(|it| it == socket2::Type::STREAM));
    let book = match address_book.take().filter(|book| book.pool == state.pool) {
        Some(book) => book,
        None => AddressBook::load(state.pool, state_directory.path().join(ADDRESS_FILE))?.into(),
    };
    let session = Arc::new(DeviceContext {
        gateway: gateway.clone(),
        metrics: metrics.clone(),
        pool: state.pool,
        splicer: Mutex::new(device.create_splicer(state.pool)),
        device,
        address_book: address_book.insert(book.clone()).clone(),
        network: watch::Sender::new(state),
        bypass: Bypass::new(router.clone(), book).into(),
        has_dns_over_tcp,
        state_directory: state_directory.clone(),
        fetch_failed_at: Mutex::default(),
        verified_names: Mutex::default(),
        router,
        flows: watch::Sender::default(),
    });
    let (mut dns_servers, mut tasks) = (JoinSet::new(), JoinSet::new());
    for socket in dns_sockets {
        match socket.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidData)? {
            address if address.ip() == CLIENT_SERVER => {
                dns::start_server(&mut dns_servers, &session, session.pool, socket)?
            }
            address => {
                dns::start_server(&mut dns_servers, &session.router.create_endpoint(address), session.pool, socket)?
            }
        }
    }
    let follow_network = states.try_for_each(async |state| {
        if state.is_configured && metrics.is_active.set(1) == 0 {
            tracing::info!(event = "tun_started", pool = %state.pool);
        }
        report_status(
            gateway,
            match state.error.clone() {
                Some(error) => TunStatus::Failed { error },
                None if state.is_configured => TunStatus::Active { pool: state.pool.to_string() },
                None => TunStatus::Waiting,
            },
        );
        session.router.set_resolvers(&state);
        session.network.send_replace(state);
        Ok(())
    });
    let controllers = state_directory.load_identity().ok().flatten().map(|it| it.controllers).unwrap_or_default();
    let captures = watch::Sender::default();
    gateway.client().dialer().set_device_bypass(Some(session.bypass.clone()));
    gateway.client().subscribe_to_directory();
    let result = tokio::select! {
        result = follow_network => result,
        never = session.select_captures(&captures, &controllers) => match never {},
        result = session.send_captures(&mut writer, captures.subscribe()) => result,
        error = session.serve_packets(&mut tasks) => Err(error),
    };
    gateway.client().dialer().set_device_bypass(None);
    dns_servers.shutdown().await;
    // An attempt that attached after the resets would get none.
    tasks.shutdown().await;
    session.splicer.lock().refuse_all_attempts();
    // Without the device, neither socket of a connection would learn that it has ended.
    let pool = session.pool;
    gateway
        .client()
        .reset_sockets(move |local| matches!(pool.find_side(local.ip()), Some(Side::Mirror | Side::PrivilegedMirror)));
    session.device.drain_packets(&session.splicer).await;
    result
}

impl DeviceContext {
    /// Returns only if the device fails.
    async fn serve_packets(self: &Arc<Self>, tasks: &mut JoinSet<()>) -> io::Error {
        let (mut flows, mut buffer) = (self.gateway.create_flow_table(), vec![0; MAX_PACKET_SIZE + MARK_SIZE]);
        let mut sockets = SocketTable::open();
        let unmarked_sender = self.network.borrow().has_sender_filter.then_some(Owner::Trusted);
        loop {
            let size = tokio::select! {
                biased;
                never = flows.remove_unused_flows() => match never {},
                result = self.device.receive_packet(&mut buffer) => match result {
                    Ok(size) => size,
                    Err(error) => return error,
                },
            };
            let event = self.splicer.lock().handle_packet(&mut buffer[..size]);
            match event {
                Some(Event::Connect(attempt)) => {
                    while tasks.try_join_next().is_some() {}
                    tasks.spawn(serve_attempt(self.clone(), attempt));
                }
                Some(Event::Datagram(key, data)) => self.send_datagram(&mut flows, key, unmarked_sender, data),
                // Plain TCP leaves that state to the server. Here it would keep a port from every program for a minute.
                Some(Event::Fin { mirror, remote, reset }) => {
                    let is_closed = sockets.as_mut().is_ok_and(|it| it.is_closed(mirror, remote).unwrap_or(false));
                    if is_closed {
                        self.device.send_packet(&reset);
                    }
                }
                Some(Event::Dropped(cause)) => match Packet::parse(&buffer[..size + MARK_SIZE]) {
                    Some(Packet { source: local, destination: remote, payload: Payload::Udp, .. }) => {
                        self.metrics.record_drop("other_user");
                        self.send_datagram(&mut flows, FlowKey { local, remote }, Some(Owner::Other), &[]);
                    }
                    _ => self.metrics.record_drop(cause),
                },
                None => {}
            }
        }
    }

    fn send_datagram(
        &self,
        flows: &mut FlowTable,
        key @ FlowKey { local, remote }: FlowKey,
        sender: Option<Owner>,
        data: &[u8],
    ) {
        let create_route = || {
            // WebRTC binds its sockets to the address of another link. Only a local address can be bound.
            if self.pool.find_side(local.ip()).is_none() && std::net::UdpSocket::bind((local.ip(), 0)).is_err() {
                self.metrics.record_drop("foreign_source");
                return None;
            }
            // A flow must not keep the device after its session.
            let device = self.device.downgrade();
            let registration = FlowRegistration::new(self.flows.clone(), (local.port(), remote));
            let handle_event = move |event: FlowEvent<'_>| {
                let _registration = &registration;
                let packet = match event {
                    FlowEvent::Datagram(data) => build_datagram(remote, local, data),
                    FlowEvent::Unreachable => Some(build_port_unreachable(local, remote)),
                };
                device().zip(packet).iter().for_each(|(device, packet)| device.send_packet(packet));
            };
            Some((self.find_destination(remote)?, handle_event))
        };
        if !flows.send_datagram((key, ()), sender, data, create_route) {
            self.device.send_packet(&build_port_unreachable(local, remote));
        }
    }

    /// Returns the name or address that an application means by `remote`.
    pub fn find_destination(&self, remote: SocketAddr) -> Option<Destination> {
        let port = Some(remote.port()).filter(|&port| port != 0)?;
        match remote.ip() {
            IpAddr::V4(address) if self.pool.subnet().contains(&address) => {
                Destination::new(&self.address_book.get_name(address)?, Some(port)).ok()
            }
            address => Some(Destination::from_address(address, Some(port))),
        }
    }

    /// Tells the helper what to capture, what to exclude and which flows exist, whenever one of them changes.
    async fn send_captures(
        &self,
        writer: &mut (impl AsyncWrite + Unpin),
        mut captures: watch::Receiver<Option<Capture>>,
    ) -> io::Result<()> {
        let (mut flows, mut exclusions) = (self.flows.subscribe(), self.bypass.exclusions.subscribe());
        let (mut previous_addresses, mut sent_capture) = (BTreeSet::new(), None);
        let mut connections = self.bypass.direct_connections.subscribe();
        let mut spared_until = Instant::now();
        let (mut stall_count, mut started_at) = (0, Instant::now());
        loop {
            let previous_start = std::mem::replace(&mut started_at, Instant::now());
            stall_count += u64::from(started_at - previous_start > 2 * STALL_CHECK_INTERVAL);
            let capture = captures.borrow_and_update().clone();
            let keys = flows.borrow_and_update().keys().copied().collect();
            let mut excluded_addresses =
                BTreeSet::from_iter(exclusions.borrow_and_update().values().flatten().copied());
            let is_in_subnet =
                |address: &&IpAddr| capture.iter().flat_map(|it| &it.subnets).any(|it| it.contains(*address));
            let removed_addresses = previous_addresses.difference(&excluded_addresses).filter(is_in_subnet);
            let used_addresses = self.bypass.select_used_addresses(removed_addresses.copied().collect());
            excluded_addresses.extend(&used_addresses);
            previous_addresses.clone_from(&excluded_addresses);
            let direct_connections = connections.borrow_and_update().clone();
            let capture = capture.map(|capture| Capture {
                flows: keys,
                excluded_addresses,
                stall_count,
                direct_connections,
                ..capture
            });
            if let Some(capture) = capture.filter(|it| Some(it) != sent_capture.as_ref()) {
                if sent_capture.as_ref().is_none_or(|it: &Capture| it.subnets != capture.subnets) {
                    spared_until = Instant::now() + FOREIGN_GRACE_PERIOD;
                    self.splicer.lock().spares_foreign_connections = true;
                }
                protocol::send_message(writer, sent_capture.insert(capture)).await?;
            }
            let is_sparing = Instant::now() < spared_until;
            self.splicer.lock().spares_foreign_connections = is_sparing;
            tokio::select! {
                _ = captures.changed() => {}
                _ = exclusions.changed() => {}
                _ = connections.changed() => {}
                () = sleep(STALL_CHECK_INTERVAL) => {}
                () = sleep_until(spared_until), if is_sparing => {}
                () = sleep(USED_ADDRESS_INTERVAL), if !used_addresses.is_empty() => {}
                _ = sleep(FLOW_REPORT_INTERVAL).then(|()| flows.changed()) => {}
            }
        }
    }

    /// Keeps `captures` current. `controllers` are those of the enrollment.
    async fn select_captures(&self, captures: &watch::Sender<Option<Capture>>, controllers: &[String]) -> Infallible {
        let (mut client, mut network) = (self.gateway.client().clone(), self.network.subscribe());
        let (mut capture, mut is_lookup_due, mut location) = (Capture::default(), true, None);
        loop {
            select_patterns(&mut capture, &client.get_directory(), &client.get_groups(), self.pool);
            let hosts = Arc::new(list_infrastructure_hosts(&client, controllers, &self.router));
            capture.infrastructure_hosts = Some(BTreeSet::clone(&hosts));
            is_lookup_due |= std::mem::replace(&mut *self.bypass.infrastructure_hosts.lock(), hosts.clone()) != hosts;
            if !capture.subnets.is_empty() && is_lookup_due {
                let current = network.borrow_and_update().get_location();
                let has_moved = location.replace(current.clone()).is_some_and(|previous| previous != current);
                is_lookup_due = !self.bypass.exclude_hosts(&hosts, has_moved, LOOKUP_TIMEOUT).await;
            }
            if captures.borrow().as_ref() != Some(&capture) {
                self.router.names.write().clone_from(&capture.names);
                captures.send_replace(Some(capture.clone()));
            }
            let is_incomplete = is_lookup_due && !capture.subnets.is_empty();
            tokio::select! {
                () = client.wait_for_change() => {}
                _ = network.changed() => is_lookup_due = true,
                () = sleep(if is_incomplete { LOOKUP_TIMEOUT * 5 } else { LOOKUP_INTERVAL }) => is_lookup_due = true,
            }
        }
    }
}
