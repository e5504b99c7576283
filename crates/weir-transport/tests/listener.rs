//! The listener's bounds, and HTTPS beside links.

mod support;

use std::{net::SocketAddr, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use support::{mock::*, *};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use weir_transport::{ListenError, Listener, ListenerConfig, ModeSetting};

async fn assert_closed(stream: &mut TcpStream) {
    timeout(Duration::from_secs(5), stream.read_to_end(&mut Vec::new())).await.expect("the socket is still open").ok();
}

#[tokio::test]
async fn a_flood_evicts_neither_slow_handshakes_nor_links() {
    const LIMIT: usize = 16;
    let node = start_configured_node(|config| config.max_pending_handshakes = LIMIT).await;
    let dialer = build_dialer(ModeSetting::Auto, None);
    let mut established = dial_node(&dialer, &[node.address]).await.unwrap();
    assert_echo(&mut established).await;
    // It keeps its permit, because it has sent no record.
    let mut slow = dial_node(&dialer, &[node.address]).await.unwrap();

    let (mut flood, mut rng) = (Vec::new(), StdRng::seed_from_u64(1));
    for index in 0..300 {
        let mut stream = TcpStream::connect(node.address).await.unwrap();
        let mut garbage = [0; 64];
        rng.fill_bytes(&mut garbage);
        let payloads: [&[u8]; 3] = [&[], &garbage, &[22, 3, 1, 1, 0, 1]];
        stream.write_all(payloads[index % 3]).await.unwrap();
        flood.push(stream);
    }
    assert_echo(&mut dial_node(&dialer, &[node.address]).await.unwrap()).await;
    assert_echo(&mut slow).await;
    assert_echo(&mut established).await;
    for stream in &mut flood[..300 - 2 * LIMIT] {
        assert_closed(stream).await;
    }
    drop(flood);
    wait_until(|| node.pending.count() == 0).await;
}

#[tokio::test]
async fn stalled_handshakes_make_room_for_a_late_client_hello() {
    let node = start_configured_node(|config| config.max_pending_handshakes = 8).await;
    let (dialer, mut stalled) = (build_dialer(ModeSetting::Direct, None), Vec::new());
    for _ in 0..8 {
        stalled.push(dial_node(&dialer, &[node.address]).await.unwrap());
    }
    sleep(Duration::from_millis(1100)).await;
    // The later connection must evict a stalled handshake, although the late one has made less progress.
    let late = TcpStream::connect(node.address).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    let _later = dial_node(&dialer, &[node.address]).await.unwrap();
    let tls = weir_transport::LinkTls::new(&get_client_key());
    let connection = tls.connect(weir_transport::Socket::Tcp(late), get_server_key().verifying_key()).await;
    assert_echo(&mut connection.unwrap()).await;
    assert!(stalled[0].read_record().await.is_err() && stalled[1].read_record().await.is_err());
    assert_echo(&mut stalled[2]).await;
}

#[tokio::test]
async fn a_storm_of_slow_clients_above_the_limit_completes() {
    let node = start_configured_node(|config| config.max_pending_handshakes = 8).await;
    let run_client = async || {
        let mut connection = dial_node(&build_dialer(ModeSetting::Direct, None), &[node.address]).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        assert_echo(&mut connection).await;
    };
    futures_util::future::join_all((0..48).map(|_| run_client())).await;
}

/// A proxy connects one round trip before its client's ClientHello arrives.
#[tokio::test]
async fn a_storm_of_late_client_hellos_above_the_limit_completes() {
    let node = start_configured_node(|config| config.max_pending_handshakes = 4).await;
    let tls = weir_transport::LinkTls::new(&get_client_key());
    let run_client = async || {
        let socket = weir_transport::Socket::Tcp(TcpStream::connect(node.address).await.unwrap());
        sleep(Duration::from_millis(500)).await;
        assert_echo(&mut tls.connect(socket, get_server_key().verifying_key()).await.unwrap()).await;
    };
    futures_util::future::join_all((0..24).map(|_| run_client())).await;
    wait_until(|| node.pending.count_bytes() == 0).await;
}

#[tokio::test]
async fn the_timeout_applies_until_the_permit_is_released() {
    let node = start_configured_node(|config| config.handshake_timeout = Duration::from_millis(500)).await;
    let dialer = build_dialer(ModeSetting::Direct, None);
    let mut released = dial_node(&dialer, &[node.address]).await.unwrap();
    assert_echo(&mut released).await;
    let mut unreleased = dial_node(&dialer, &[node.address]).await.unwrap();
    let mut silent = TcpStream::connect(node.address).await.unwrap();
    wait_until(|| node.pending.count() == 2).await;
    assert_closed(&mut silent).await;
    assert!(unreleased.read_record().await.is_err());
    assert_echo(&mut released).await;
    assert_eq!(node.pending.count(), 0);
}

#[tokio::test]
async fn https_shares_the_port_with_links() {
    let (certificate, mut config) = (Certificate::generate(), ListenerConfig::new([get_loopback_address()]));
    certificate.configure_listener(&mut config);
    let listener = Listener::bind(config).await.unwrap();
    let address = listener.local_addresses()[0];
    tokio::spawn(listener.serve_with_https(
        echo_records,
        || (),
        |mut stream, _, ()| async move {
            let head = read_head(&mut stream).await.unwrap();
            stream.write_all(head.as_bytes()).await.and(stream.shutdown().await).unwrap();
        },
    ));
    let fetch = async |address, request: &str| {
        let (mut stream, mut response) = (certificate.connect(address).await.unwrap(), String::new());
        stream.write_all(request.as_bytes()).await.and(stream.read_to_string(&mut response).await).unwrap();
        response
    };
    let request = "GET /weir HTTP/1.1\r\nHost: relay.test\r\n\r\n";
    assert_eq!(fetch(address, request).await, request);
    for setting in [ModeSetting::Direct, ModeSetting::WebSocket] {
        assert_echo(&mut dial_node(&build_dialer(setting, None), &[address]).await.unwrap()).await;
    }
    let relay = start_configured_node(|config| certificate.configure_listener(config)).await;
    assert!(fetch(relay.address, request).await.starts_with("HTTP/1.1 404 "));
}

#[tokio::test]
async fn every_address_is_served() {
    let mut addresses = vec![get_loopback_address(); 2];
    // The host may have no IPv6.
    addresses.extend(std::net::TcpListener::bind("[::1]:0").map(|_| "[::1]:0".parse::<SocketAddr>().unwrap()));
    let listener = Listener::bind(ListenerConfig::new(addresses)).await.unwrap();
    let addresses = listener.local_addresses().to_vec();
    tokio::spawn(listener.serve(echo_records));
    for &address in &addresses {
        assert_echo(&mut dial_node(&build_dialer(ModeSetting::WebSocket, None), &[address]).await.unwrap()).await;
    }
    assert!(matches!(Listener::bind(ListenerConfig::new(addresses)).await, Err(ListenError::Bind { .. })));
    assert!(matches!(Listener::bind(ListenerConfig::new([])).await, Err(ListenError::InvalidConfig)));
}
