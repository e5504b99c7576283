//! Ends the connections of a device that closes, and removes the settings that outlive it.

use std::{
    collections::BTreeSet,
    io,
    net::IpAddr,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    path::Path,
    time::Duration,
};

use futures_util::FutureExt;
use tokio::time::{sleep, timeout};

use super::{
    DEVICE_NAME, program::run_program, resolver::restore_resolver, routes::RouteTable, settings::replace_settings,
};
use crate::{Pool, device::Device, pool::Side, protocol::is_helper_running};

/// A client that has lost its helper closes the device within this time, unless it is stopped.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const EXIT_DELAY: Duration = Duration::from_millis(500);
const LOCK_NAME: &str = "weir-tun-cleanup";

/// Removes what a killed helper has left. It does nothing while a helper runs.
pub async fn restore_system(pool: Pool) -> io::Result<()> {
    // A process that is exiting closes its descriptors one by one.
    if is_helper_running().await && sleep(EXIT_DELAY).then(|()| is_helper_running()).await {
        return Ok(());
    }
    let restoration = restore_resolver().await;
    let _lock = acquire_cleanup_lock().await;
    if is_helper_running().await {
        return restoration;
    }
    restoration.and(remove_leftovers(pool).await)
}

/// Keeps a new helper from serving a client while [`restore_system`] removes its predecessor's settings. Any user can bind
/// the name, so the wait has a timeout.
pub async fn acquire_cleanup_lock() -> Option<UnixDatagram> {
    let address = SocketAddr::from_abstract_name(LOCK_NAME).expect("LOCK_NAME is short");
    poll_until(2 * CLOSE_TIMEOUT, || UnixDatagram::bind_addr(&address).ok()).await
}

/// Aborts the connections of the previous device, which nothing has reset if its helper and its client were both killed.
/// Then it removes the rules, which have kept their packets off other links.
pub async fn remove_leftovers(pool: Pool) -> io::Result<()> {
    let device_path = Path::new("/proc/sys/net/ipv4/conf").join(DEVICE_NAME);
    poll_until(CLOSE_TIMEOUT, || (!device_path.exists()).then_some(())).await;
    let conflicts = RouteTable::read().await?.list_pool_conflicts(pool, &[]);
    let sides = Vec::from_iter(Side::ALL.into_iter().filter(|&it| !conflicts.contains(&pool.get_address(it, false))));
    let result = if sides.is_empty() { Ok(()) } else { abort_sockets(pool, &sides).await.map(drop) };
    result.and(remove_settings().await)
}

async fn poll_until<T>(max_wait: Duration, get_value: impl Fn() -> Option<T>) -> Option<T> {
    let poll = async {
        loop {
            match get_value() {
                Some(value) => return value,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    };
    timeout(max_wait, poll).await.ok()
}

/// Removes the rules and the routes that the kernel does not remove with the device.
pub async fn remove_settings() -> io::Result<()> {
    replace_settings(&RouteTable::read().await?.own_settings, &BTreeSet::new()).await
}

/// Leaves no application's socket waiting for a mirror, whether the client has ended, was killed or is stopped.
pub async fn end_connections(device: &Device, pool: Pool) -> io::Result<()> {
    let splicer = device.create_splicer(pool).into();
    // The resets of a client that has ended are still in the device.
    device.drain_packets(&splicer).await;
    if abort_sockets(pool, &[Side::Mirror, Side::PrivilegedMirror]).await? {
        device.drain_packets(&splicer).await;
    }
    // The client may have read a mirror's last segment and not passed it on.
    abort_sockets(pool, &[Side::Application]).await.map(drop)
}

/// No rule precedes the route of another link's broadcast `address`, so a connection to it cannot stay on the device.
pub async fn abort_broadcast_connections(pool: Pool, address: IpAddr) -> io::Result<()> {
    abort_matching_sockets(&format!("src {} dst {address}", pool.get_device_subnet(false))).await.map(drop)
}

/// Returns whether any TCP socket had an address of `sides`.
async fn abort_sockets(pool: Pool, sides: &[Side]) -> io::Result<bool> {
    let addresses = sides.iter().flat_map(|&side| [false, true].map(|is_ipv6| pool.get_address(side, is_ipv6)));
    abort_matching_sockets(&addresses.map(|it| format!("src [{it}]")).collect::<Vec<_>>().join(" or ")).await
}

async fn abort_matching_sockets(filter: &str) -> io::Result<bool> {
    let output = run_program("ss", &["--kill", "--tcp", "--numeric", "--no-header", filter], "").await?;
    Ok(!output.is_empty())
}
