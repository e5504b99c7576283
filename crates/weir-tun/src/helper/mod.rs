//! The privileged helper. While one user's client is connected, it keeps a device, its routes and the resolver's settings.

mod cleanup;
mod program;
mod reconciler;
pub mod resolved;
pub mod resolver;
pub mod routes;
mod settings;
mod shared_file;

use std::{
    collections::BTreeSet,
    convert::Infallible,
    io,
    net::{IpAddr, SocketAddr},
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::Duration,
};

use futures_util::FutureExt;
use socket2::{Domain, Socket, Type};
use tokio::{
    net::{UnixListener, UnixStream},
    task::JoinSet,
    time::sleep,
};

pub use self::cleanup::restore_system;
use self::{
    cleanup::{acquire_cleanup_lock, end_connections, remove_leftovers, remove_settings},
    program::run_program,
    reconciler::follow_client,
    resolver::restore_resolver,
    routes::list_device_settings,
    settings::replace_settings,
};
use crate::{
    Pool,
    device::Device,
    dns::{
        self, DNS_PORT,
        router::{CLIENT_SERVER, LOOPBACK_SERVERS, Router},
    },
    pool::Side,
    protocol, sender_filter,
};

const DEVICE_NAME: &str = "weir0";
const RESTORE_INTERVAL: Duration = Duration::from_secs(1);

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
    // Each query that waits for another server has a socket.
    weir_transport::platform::raise_descriptor_limit()?;
    log_failure(restore_resolver().await);
    let lock = acquire_cleanup_lock().await;
    log_failure(remove_leftovers(options.pool).await);
    drop(lock);
    tracing::info!(event = "tun_helper_started", user_id = options.user_id, pool = %options.pool);
    let stop = stop.shared();
    let result = loop {
        tokio::select! {
            biased;
            () = stop.clone() => break Ok(()),
            never = keep_resolver_restored() => match never {},
            socket = accept_client(&listener, options) => match socket {
                Ok(socket) => log_failure(serve_client(socket, options, stop.clone()).await),
                Err(error) => break Err(error),
            },
        }
    };
    result.and(restore_resolver().await).and(remove_settings().await)
}

/// A VPN can put back a copy of `/etc/resolv.conf` that has the lines of an earlier session.
async fn keep_resolver_restored() -> Infallible {
    loop {
        sleep(RESTORE_INTERVAL).await;
        let _ = restore_resolver().await;
    }
}

fn log_failure(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(event = "tun_failed", %error);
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

async fn serve_client(
    socket: UnixStream,
    HelperOptions { user_id, pool }: HelperOptions,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let (router, mut dns_servers) = (Arc::<Router>::default(), JoinSet::new());
    let add_dns_sockets = |descriptor| {
        let mut sockets = bind_dns_sockets(CLIENT_SERVER.into())?;
        for address in
            [pool.get_address(Side::Application, false)].into_iter().chain(LOOPBACK_SERVERS.map(IpAddr::from))
        {
            for socket in bind_dns_sockets(address)? {
                dns::start_server(&mut dns_servers, &router.create_endpoint(address), pool, socket.try_clone()?)?;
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
    let result = tokio::select! {
        () = stop => Ok(()),
        result = follow_client(socket, &router, pool, has_sender_filter) => result,
    };
    let restoration = restore_resolver().await;
    dns_servers.shutdown().await;
    log_failure(end_connections(&Device::new(descriptor)?, pool).await);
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
    let _ = run_program("ip", &["link", "set", DEVICE_NAME, "addrgenmode", "none"], "").await;
    replace_settings(&BTreeSet::new(), &list_device_settings(pool, false)).await?;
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
