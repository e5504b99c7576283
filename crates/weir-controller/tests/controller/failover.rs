//! Database failovers that lose no write.

use std::net::SocketAddr;

use futures_util::future::join_all;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
};

use crate::support::{postgresql::PostgreSql, *};

/// Starts a network whose new database connections lead to the address in the returned channel, as a DNS name does.
async fn start_behind_proxy(address: SocketAddr) -> (Network, watch::Sender<SocketAddr>) {
    let (listener, (sender, target)) = (TcpListener::bind(reserve_address()).await.unwrap(), watch::channel(address));
    let url = format!("postgres://weir@{}/postgres", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let address = *target.borrow();
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(address).await?).await
            });
        }
    });
    (Network::start_with(1, |config| config.database = Some(url)).await, sender)
}

async fn assert_nothing_is_lost(network: &Network, token: &str) {
    wait_until("a revocation succeeds", async || network.run_admin("revoke --force bo").await.is_ok()).await;
    assert!(!network.run_admin("audit").await.unwrap().contains("recover"));
    network.enroll(token, "ada").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_standby_is_not_taken_for_a_restored_database() {
    let (address, standby_address) = (reserve_address(), reserve_address());
    let primary = PostgreSql::start(address);
    let (network, target) = start_behind_proxy(address).await;
    let standby = primary.start_lagging_standby(standby_address);
    let token = network.invite("ada").await;

    primary.stop_server();
    target.send_replace(standby_address);
    // It reaches the standby, and may fail.
    let _ = network.run_admin("status").await;
    let _ = network.run_admin("status").await;
    standby.promote_standby();
    assert_nothing_is_lost(&network, &token).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_leaves_a_former_primary_that_still_runs() {
    let (address, standby_address) = (reserve_address(), reserve_address());
    let primary = PostgreSql::start(address);
    let (network, target) = start_behind_proxy(address).await;
    let standby = primary.start_lagging_standby(standby_address);
    let token = network.invite("ada").await;
    join_all((0..8).map(|_| network.run_admin("list"))).await;

    standby.promote_standby();
    target.send_replace(standby_address);
    let get_heartbeat_count = || standby.execute_sql("SELECT heartbeat_count FROM network");
    let heartbeat_count = get_heartbeat_count();
    wait_until("the replica writes to the new primary", async || get_heartbeat_count() != heartbeat_count).await;
    assert_nothing_is_lost(&network, &token).await;
}
