//! Ends the connections of a device that closes, and removes the settings that outlive it.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, UdpSocket},
    time::Duration,
};

use tokio::time::{sleep, timeout};

use super::{program::run_program, resolver::restore_resolver, routes::RouteTable, settings::replace_settings};
use crate::{Pool, device::Device, pool::Side, protocol::is_helper_running};

/// A client that has lost its helper closes the device within this time, unless it is stopped.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(4);
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Removes what a killed helper has left. It does nothing while a helper runs.
pub async fn restore_system(pool: Pool) -> io::Result<()> {
    if is_helper_running().await {
        return Ok(());
    }
    let restoration = restore_resolver();
    wait_for_device_closure(pool).await;
    // The next helper may have started meanwhile.
    if is_helper_running().await {
        return restoration;
    }
    restoration.and(remove_orphans(pool).await)
}

/// Aborts the connections of the previous device, which nothing has reset if its helper and its client were both killed,
/// and removes its rules.
pub async fn remove_leftovers(pool: Pool) -> io::Result<()> {
    wait_for_device_closure(pool).await;
    remove_orphans(pool).await
}

async fn wait_for_device_closure(pool: Pool) {
    let wait = async {
        while UdpSocket::bind((pool.get_address(Side::Application, false), 0)).is_ok() {
            sleep(CLOSE_POLL_INTERVAL).await;
        }
    };
    let _ = timeout(CLOSE_TIMEOUT, wait).await;
}

/// The sockets end first, because the rules keep their packets off other links.
async fn remove_orphans(pool: Pool) -> io::Result<()> {
    let result = abort_sockets(pool, &Side::ALL).await.map(drop);
    result.and(remove_settings().await)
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
