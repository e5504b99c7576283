//! What a listener does when connections arrive faster than it can serve them.

mod support;

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use support::*;
use tokio::{net::TcpStream, task::JoinSet};
use weir_transport::{HandshakeError, LinkTls, Listener, ListenerConfig, ModeSetting, Priority, Socket};

const CROWD_SIZE: usize = 200;

/// Returns a node that starts at most 100 handshakes a second, and the count of those that it has started.
async fn start_busy_node() -> (Node, Arc<AtomicUsize>) {
    let mut listener = Listener::bind(ListenerConfig::new([get_loopback_address()])).await.unwrap();
    listener.set_busy_check(|| true);
    let node = Node { address: listener.local_addresses()[0], pending: listener.pending_handshakes() };
    let started_count = Arc::new(AtomicUsize::new(0));
    let counter = started_count.clone();
    tokio::spawn(listener.serve(move |incoming, permit| {
        counter.fetch_add(1, Relaxed);
        echo_records(incoming, permit)
    }));
    (node, started_count)
}

async fn connect_link(address: SocketAddr, priority: Priority) -> Result<(), HandshakeError> {
    let (tls, socket) = (LinkTls::new(&get_client_key()), Socket::Tcp(TcpStream::connect(address).await?));
    tls.with_priority(priority).connect(socket, get_server_key().verifying_key()).await.map(drop)
}

/// Returns once the listener has measured its rate, and at least half of the crowd still waits.
async fn start_crowd(node: &Node, started_count: &AtomicUsize) -> JoinSet<Result<(), HandshakeError>> {
    let crowd = (0..CROWD_SIZE).map(|_| connect_link(node.address, Priority::Urgent)).collect();
    wait_until(|| started_count.load(Relaxed) >= 20 && node.pending.count_waiting() >= CROWD_SIZE / 2).await;
    crowd
}

#[tokio::test]
async fn a_neighbors_link_passes_waiting_clients_which_are_all_served() {
    let (node, started_count) = start_busy_node().await;
    let crowd = start_crowd(&node, &started_count).await;
    connect_link(node.address, Priority::Infrastructure).await.unwrap();
    assert!(node.pending.count_waiting() > 0);
    assert!(crowd.join_all().await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn no_handshake_is_started_for_a_dialer_that_has_given_up() {
    let (node, started_count) = start_busy_node().await;
    start_crowd(&node, &started_count).await.shutdown().await;
    let count_before = started_count.load(Relaxed);
    wait_until(|| node.pending.count_waiting() == 0).await;
    assert!(started_count.load(Relaxed) <= count_before + 2);
}

#[tokio::test]
async fn a_spare_link_is_refused_with_a_retry_time_and_tries_no_websocket() {
    let (node, started_count) = start_busy_node().await;
    let _crowd = start_crowd(&node, &started_count).await;
    let (tls, addresses) =
        (LinkTls::new(&get_client_key()).with_priority(Priority::Background), [node.address.to_string()]);
    let dialer = build_dialer(ModeSetting::Auto, None);
    let error =
        dialer.dial(&addresses, |socket| tls.connect(socket, get_server_key().verifying_key())).await.unwrap_err();
    assert!(error.get_retry_after_ms() > Some(4000), "{error}");
}
