//! The privileged helper. While one user's client is connected, it keeps a device, its routes and the resolver's settings.

mod cleanup;
mod program;
mod query_filter;
mod reconciler;
pub mod resolved;
pub mod resolver;
pub mod routes;
mod servers;
mod settings;
mod shared_file;
mod tracking;

use std::{
    collections::BTreeSet,
    io,
    os::fd::{AsFd, OwnedFd},
};

use futures_util::FutureExt;
use tokio::net::{UnixListener, UnixStream};

pub use self::cleanup::restore_system;
use self::{
    cleanup::{acquire_cleanup_lock, end_connections, remove_leftovers, remove_settings},
    program::run_program,
    reconciler::follow_client,
    resolver::restore_resolver,
    routes::list_device_settings,
    servers::DnsServers,
    settings::replace_settings,
};
use crate::{
    Pool,
    device::Device,
    protocol::{self, NetworkState},
    sender_filter,
};

const DEVICE_NAME: &str = "weir0";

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
    let (stop, mut servers) = (stop.shared(), DnsServers::default());
    let result = loop {
        let accepted = tokio::select! {
            biased;
            () = stop.clone() => break Ok(()),
            never = servers.follow_resolver() => match never {},
            accepted = accept_client(&listener, options) => accepted,
        };
        match accepted {
            Ok(socket) => log_failure(serve_client(socket, options, &mut servers, stop.clone()).await),
            Err(error) => break Err(error),
        }
        servers.end_session().await;
    };
    servers.router.wait_for_forwards().await;
    result.and(restore_resolver().await).and(remove_settings().await)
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
    servers: &mut DnsServers,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let add_dns_sockets = |descriptor| Ok((descriptor, servers.start_session(pool)?));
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
    let [own, shared] = dns_sockets.each_ref().map(|sockets| Vec::from_iter(sockets.iter().map(AsFd::as_fd)));
    let state = NetworkState { pool, has_sender_filter, ..NetworkState::default() };
    match protocol::send_descriptors(&socket, &state, [&[&[descriptor.as_fd()], &own[..]].concat(), &shared]).await {
        // The peer only checked that the helper runs.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
        result => result?,
    }
    // The client's own ports must close with the client.
    drop(dns_sockets);
    let result = tokio::select! {
        () = stop => Ok(()),
        result = follow_client(socket, &servers.router, state) => result,
    };
    let restoration = restore_resolver().await;
    servers.end_session().await;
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
