//! The privileged helper. While one user's client is connected, it keeps a device, its routes and the resolver's settings.

mod program;
mod resolver;
mod routes;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::{AsFd, OwnedFd},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::TryStreamExt;
use socket2::{Domain, Socket, Type};
use tokio::{
    net::{UnixListener, UnixStream},
    task::JoinSet,
    time::sleep,
};
use weir_directory::Destination;

pub use self::resolver::restore_resolver;
use self::{
    program::{run_ip, run_program},
    resolver::{LOOPBACK_SERVER, ResolverState},
    routes::{RouteMonitor, RouteTable},
};
use crate::{
    Pool,
    device::Device,
    dns::{
        self, DNS_PORT,
        router::{CLIENT_SERVER, Router},
    },
    names::MAX_DOMAIN_COUNT,
    packet::MAX_PACKET_SIZE,
    pool::Side,
    protocol::{self, Capture, NetworkState},
    sender_filter,
};

const DEVICE_NAME: &str = "weir0";
/// Holds a reset for each connection of a client that was killed. Linux accepts no more.
const QUEUE_LENGTH: usize = 32_767;
/// How often the resolver's files are read, and a failed change is repeated.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// That of fc00::/7. No client may take the default route.
const MIN_PREFIX_LENGTH: u8 = 7;

#[derive(Debug, Clone, Copy)]
pub struct HelperOptions {
    /// The user whose client gets the device. Root's does too.
    pub user_id: u32,
    pub pool: Pool,
}

/// Serves one client at a time, until `stop` completes.
pub async fn serve_helper(options: HelperOptions, stop: impl Future<Output = ()>) -> io::Result<()> {
    let listener = protocol::bind_helper_socket().map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => io::Error::new(error.kind(), "another helper is running"),
        _ => error,
    })?;
    restore_resolver()?;
    abort_orphaned_connections(options.pool).await;
    tracing::info!(event = "tun_helper_started", user_id = options.user_id, pool = %options.pool);
    let serve_clients = async {
        loop {
            let socket = accept_client(&listener, options).await?;
            if let Err(error) = serve_client(socket, options).await {
                tracing::warn!(event = "tun_failed", %error);
            }
        }
    };
    let result = tokio::select! {
        () = stop => Ok(()),
        result = serve_clients => result,
    };
    result.and(restore_resolver())
}

/// Aborts the connections through a device that has gone. If its helper and client were both killed, nothing reset them.
pub async fn abort_orphaned_connections(pool: Pool) {
    for address in [false, true].map(|is_ipv6| pool.get_address(Side::Application, is_ipv6)) {
        if std::net::UdpSocket::bind((address, 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
            && let Err(error) = run_program("ss", &["--kill", "--tcp", "-n", "src", &format!("[{address}]")], "").await
        {
            tracing::warn!(event = "tun_failed", %error);
        }
    }
}

/// A second client waits in the listener's backlog until the first has ended.
async fn accept_client(listener: &UnixListener, options: HelperOptions) -> io::Result<UnixStream> {
    loop {
        let (socket, _) = listener.accept().await?;
        if [0, options.user_id].contains(&socket.peer_cred()?.uid()) {
            return Ok(socket);
        }
        protocol::send_refusal(socket, &format!("it serves the user {}", options.user_id));
    }
}

async fn serve_client(socket: UnixStream, HelperOptions { user_id, pool }: HelperOptions) -> io::Result<()> {
    let (router, mut dns_servers) = (Arc::<Router>::default(), JoinSet::new());
    let add_dns_sockets = |descriptor| {
        let mut sockets = bind_dns_sockets(CLIENT_SERVER.into())?;
        for address in [pool.get_address(Side::Application, false), LOOPBACK_SERVER.into()] {
            for socket in bind_dns_sockets(address)? {
                dns::start_server(&mut dns_servers, &router, pool, socket.try_clone()?)?;
                sockets.push(socket);
            }
        }
        Ok((descriptor, sockets))
    };
    let (descriptor, dns_sockets) = match create_device(pool).await.and_then(add_dns_sockets) {
        Ok(result) => result,
        Err(error) => {
            protocol::send_refusal(socket, &error.to_string());
            return Ok(());
        }
    };
    // Root of a container may create a device, and load no filter.
    let filter = sender_filter::attach_filter(descriptor.as_fd(), user_id);
    let has_sender_filter =
        filter.inspect_err(|error| tracing::warn!(event = "tun_filter_unavailable", %error)).is_ok();
    let descriptors: Vec<_> = [descriptor.as_fd()].into_iter().chain(dns_sockets.iter().map(AsFd::as_fd)).collect();
    match protocol::send_descriptors(&socket, &descriptors).await {
        // The peer only checked that the helper runs.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
        result => result?,
    }
    // The ports must close with the client.
    drop(dns_sockets);
    let result = follow_client(socket, &router, pool, has_sender_filter).await;
    let restoration = restore_resolver();
    dns_servers.shutdown().await;
    // The resets of a client that has ended are still in the device.
    let device = Device::new(descriptor)?;
    device.drain_packets(&device.create_splicer(pool).into()).await;
    let has_ended =
        |error: &io::Error| matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset);
    result.or_else(|error| if has_ended(&error) { Ok(()) } else { Err(error) }).and(restoration)
}

/// The device exists until both the helper and the client have closed it.
async fn create_device(pool: Pool) -> io::Result<OwnedFd> {
    let device = tun_rs::DeviceBuilder::new().name(DEVICE_NAME).enable(false).build_sync();
    let device =
        device.map_err(|error| io::Error::other(format!("cannot create the device {DEVICE_NAME}: {error}")))?;
    device.set_nonblocking(true)?;
    // A kernel without IPv6 refuses it, and creates no link-local address either.
    let _ = run_ip(&format!("link set {DEVICE_NAME} addrgenmode none\n")).await;
    let addresses = Side::ALL.map(|side| format!("address add {} dev {DEVICE_NAME}\n", pool.get_address(side, false)));
    run_ip(&format!(
        "link set {DEVICE_NAME} mtu {MAX_PACKET_SIZE} txqueuelen {QUEUE_LENGTH} up\n{}",
        addresses.concat()
    ))
    .await?;
    device.as_fd().try_clone_to_owned()
}

/// Another server may listen on the port for all addresses. UDP can share it, and only large replies need TCP.
fn bind_dns_sockets(address: IpAddr) -> io::Result<Vec<Socket>> {
    let address = SocketAddr::new(address, DNS_PORT);
    let bind_socket = |socket_type: Type| {
        let socket = Socket::new(Domain::IPV4, socket_type.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into()).map(|()| socket)
    };
    let udp = bind_socket(Type::DGRAM).map_err(|error| io::Error::other(format!("cannot bind {address}: {error}")))?;
    let tcp = bind_socket(Type::STREAM).and_then(|socket| socket.listen(128).map(|()| socket));
    Ok([udp].into_iter().chain(tcp).collect())
}

/// Applies the client's captures to each state of the network, until the client ends.
async fn follow_client(mut socket: UnixStream, router: &Router, pool: Pool, has_sender_filter: bool) -> io::Result<()> {
    let (reader, mut writer) = socket.split();
    let (mut captures, monitor) = (pin!(protocol::receive_messages::<Capture>(reader)), RouteMonitor::open()?);
    let (server, mut table) = (pool.get_address(Side::Application, false), RouteTable::read().await?);
    let (mut capture, mut applied_routes, mut applied_domains) = (None::<Capture>, None, None);
    let (mut sent_state, mut previous_error) = (None, None);
    loop {
        let resolver = ResolverState::read(server);
        router.resolvers.write().clone_from(&resolver.servers);
        if let Some(Capture { domains, subnets, excluded_addresses, .. }) = &capture {
            let resolvers = resolver.servers.iter().map(SocketAddr::ip);
            let excluded: Vec<_> = resolvers.chain(excluded_addresses.iter().copied()).collect();
            let mut result = Ok(());
            if applied_routes.as_ref() != Some(&excluded) {
                result = table.replace_routes(pool, &table.plan_routes(pool, subnets, &excluded)).await;
                applied_routes = result.is_ok().then_some(excluded);
            }
            if applied_domains.as_ref().is_none_or(|(state, applied)| (state, applied) != (&resolver, domains)) {
                let routing = resolver.route_domains(server, domains).await;
                applied_domains = routing.is_ok().then(|| (resolver.clone(), domains.clone()));
                result = result.and(routing);
            }
            let error = result.err().map(|error| error.to_string());
            error
                .iter()
                .filter(|_| error != previous_error)
                .for_each(|error| tracing::warn!(event = "tun_failed", error));
            previous_error = error;
        }
        let is_configured = capture.is_some() && previous_error.is_none();
        let state = NetworkState {
            pool,
            has_sender_filter,
            resolvers: resolver.servers,
            routes: table.other_routes.clone(),
            is_configured,
            error: previous_error.clone(),
        };
        if sent_state.replace(state.clone()).as_ref() != Some(&state) {
            protocol::send_message(&mut writer, &state).await?;
        }
        tokio::select! {
            message = captures.try_next() => match message? {
                Some(mut message) => {
                    *router.names.write() = std::mem::take(&mut message.names);
                    capture = Some(check_capture(message)?);
                }
                None => return Ok(()),
            },
            result = monitor.wait_for_change() => result?,
            () = sleep(POLL_INTERVAL) => continue,
        }
        (table, applied_routes) = (RouteTable::read().await?, None);
    }
}

/// The client is not trusted with the arguments of a program that runs as root.
fn check_capture(mut capture: Capture) -> io::Result<Capture> {
    let is_name = |domain: &String| Destination::new(domain, None).is_ok_and(|it| it.host() == domain);
    // One label that is too long for DNS would make systemd-resolved refuse all domains.
    capture.domains.retain(|domain| is_name(domain) && domain.split('.').all(|label| (1..64).contains(&label.len())));
    capture.subnets.retain(|subnet| subnet.prefix_len() >= MIN_PREFIX_LENGTH && *subnet == subnet.trunc());
    match capture.domains.len() {
        1..=MAX_DOMAIN_COUNT => Ok(capture),
        count => Err(io::Error::other(format!("the client sent {count} domains, expected 1 to {MAX_DOMAIN_COUNT}"))),
    }
}
