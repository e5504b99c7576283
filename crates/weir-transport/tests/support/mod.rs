//! An echo node and a dialer for it, on loopback.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

pub mod mock;

use std::{net::SocketAddr, time::Duration};

use tokio::time::{Instant, sleep};
use weir_directory::SigningKey;
use weir_transport::{
    DialError, Dialer, DialerConfig, HandshakePermit, Incoming, LinkTls, Listener, ListenerConfig, ModeSetting,
    PendingHandshakes, SecureConnection,
};

pub fn get_server_key() -> SigningKey {
    SigningKey::from([1; 32])
}

pub fn get_client_key() -> SigningKey {
    SigningKey::from([2; 32])
}

pub fn get_loopback_address() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

pub struct Node {
    pub address: SocketAddr,
    pub pending: PendingHandshakes,
}

/// Echoes the records of one link. The permit is released after the first record.
pub async fn echo_records(incoming: Incoming, permit: HandshakePermit) {
    let Ok(mut connection) = LinkTls::new(&get_server_key()).accept(incoming).await else { return };
    assert_eq!(connection.peer_key, get_client_key().verifying_key());
    while let Ok(record) = connection.read_first_record().await {
        permit.release();
        if connection.write_record(&record).await.is_err() {
            return;
        }
    }
}

pub async fn start_node() -> Node {
    start_configured_node(|_| {}).await
}

pub async fn start_configured_node(configure: impl FnOnce(&mut ListenerConfig)) -> Node {
    let mut config = ListenerConfig::new([get_loopback_address()]);
    configure(&mut config);
    let listener = Listener::bind(config).await.unwrap();
    let node = Node { address: listener.local_addresses()[0], pending: listener.pending_handshakes() };
    tokio::spawn(listener.serve(echo_records));
    node
}

pub fn build_dialer(mode: ModeSetting, proxy: Option<String>) -> Dialer {
    Dialer::new(&DialerConfig { mode, proxy, ..DialerConfig::default() }).unwrap()
}

/// Dials in a new task, which also checks that the future is `Send`.
pub async fn dial_node(dialer: &Dialer, addresses: &[impl ToString]) -> Result<SecureConnection, DialError> {
    let (dialer, addresses): (_, Vec<_>) = (dialer.clone(), addresses.iter().map(ToString::to_string).collect());
    let (tls, expected) = (LinkTls::new(&get_client_key()), get_server_key().verifying_key());
    tokio::spawn(async move { dialer.dial(&addresses, |socket| tls.connect(socket, expected)).await }).await.unwrap()
}

pub async fn assert_echo(connection: &mut SecureConnection) {
    for length in [1, 1000, 16_384] {
        let record: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        connection.write_record(&record).await.unwrap();
        assert_eq!(connection.read_record().await.unwrap(), record);
    }
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(10);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition was not met within 10 s");
        sleep(Duration::from_millis(5)).await;
    }
}
