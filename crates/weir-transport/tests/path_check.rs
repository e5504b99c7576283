//! Routes whose handshake completes and whose connection then stalls.

mod support;

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use support::{mock::*, *};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use weir_transport::{
    DialError, Dialer, LINK_ALPN, LinkTls, MAX_PROBE_SIZE, MIN_PROBE_SIZE, Mode, ModeSetting, PathCheck, Route,
};

const FLOW_LIMIT: usize = 20_000;

/// Forwards only [`FLOW_LIMIT`] bytes of a connection whose ClientHello matches `is_limited`.
async fn start_filter(upstream: SocketAddr, is_limited: impl Fn(&[u8]) -> bool + Clone + Send + 'static) -> Mock {
    start_mock(move |mut stream| {
        let is_limited = is_limited.clone();
        async move {
            let (mut hello, mut server) = (vec![0; 4096], TcpStream::connect(upstream).await?);
            let hello_size = stream.peek(&mut hello).await?;
            let limit = if is_limited(&hello[..hello_size]) { FLOW_LIMIT as u64 } else { u64::MAX };
            let ((mut request, mut to_client), (reply, mut to_server)) = (stream.split(), server.split());
            let forward_requests =
                async { tokio::io::copy(&mut request, &mut to_server).await.and(to_server.shutdown().await) };
            let mut reply = reply.take(limit);
            tokio::try_join!(forward_requests, tokio::io::copy(&mut reply, &mut to_client)).map(drop)
        }
    })
    .await
}

fn is_link_hello(hello: &[u8]) -> bool {
    hello.windows(LINK_ALPN.len()).any(|window| window == LINK_ALPN)
}

fn create_check(addresses: &[SocketAddr], probe_size: usize) -> PathCheck {
    let addresses = addresses.iter().map(ToString::to_string).collect();
    PathCheck { tls: LinkTls::new(&get_client_key()), addresses, key: get_server_key().verifying_key(), probe_size }
}

async fn dial_route(dialer: &Dialer, check: &PathCheck) -> Route {
    dialer.dial_route(&check.addresses, |socket| check.tls.connect(socket, check.key)).await.unwrap().1
}

#[tokio::test]
async fn route_that_carries_the_probe_is_kept_after_one_connection() {
    let filter = start_filter(start_node().await.address, |_| false).await;
    let (dialer, check) = (build_dialer(ModeSetting::Direct, None), create_check(&[filter.address], MAX_PROBE_SIZE));
    let route = dial_route(&dialer, &check).await;
    assert_eq!(dialer.check_route(&check, &route).await, Ok(route));
    assert_eq!((filter.take_connection_count(), dialer.get_workaround_version()), (2, 0));
}

#[tokio::test]
async fn mode_that_stalls_gives_way_until_a_recheck_finds_it_working() {
    let is_active = Arc::new(AtomicBool::new(true));
    let flag = is_active.clone();
    let is_limited = move |hello: &[u8]| flag.load(Ordering::Relaxed) && is_link_hello(hello);
    let filter = start_filter(start_node().await.address, is_limited).await;
    let (dialer, check) = (build_dialer(ModeSetting::Auto, None), create_check(&[filter.address], FLOW_LIMIT));
    let direct_route = dial_route(&build_dialer(ModeSetting::Direct, None), &check).await;
    let route = dialer.check_route(&check, &direct_route).await.unwrap();
    assert_eq!((route.mode, route.has_small_segments), (Mode::WebSocket, false));
    assert!(dialer.is_route_refuted(&direct_route) && !dialer.is_route_refuted(&route));
    assert_eq!(dialer.get_due_probe_size(&check.addresses), None);

    tokio::time::pause();
    tokio::time::advance(std::time::Duration::from_secs(600)).await;
    tokio::time::resume();
    assert_eq!(dial_route(&dialer, &check).await, route);
    assert_eq!(dialer.get_due_probe_size(&check.addresses), Some(FLOW_LIMIT));
    is_active.store(false, Ordering::Relaxed);
    assert_eq!(dialer.recheck_workarounds(&check, &route).await, Ok(direct_route));
    assert_eq!(dialer.get_mode(), Some(Mode::Direct));
}

#[tokio::test]
async fn route_that_stalls_by_chance_is_kept_if_it_passes_after_another_has() {
    // The link, the first probe, and the comparison's probes with both segment sizes.
    const STALLED_COUNT: usize = 4;
    let link_count = Arc::new(AtomicUsize::new(0));
    let is_limited =
        move |hello: &[u8]| is_link_hello(hello) && link_count.fetch_add(1, Ordering::Relaxed) < STALLED_COUNT;
    let filter = start_filter(start_node().await.address, is_limited).await;
    let (dialer, check) = (build_dialer(ModeSetting::Auto, None), create_check(&[filter.address], FLOW_LIMIT));
    let route = dial_route(&build_dialer(ModeSetting::Direct, None), &check).await;
    assert_eq!(dialer.check_route(&check, &route).await, Ok(route));
    assert_eq!(dialer.get_workaround_version(), 0);
}

#[tokio::test]
async fn address_that_stalls_in_every_mode_is_dialed_last() {
    let node = start_node().await.address;
    let filter = start_filter(node, |_| true).await;
    let (dialer, check) = (build_dialer(ModeSetting::Auto, None), create_check(&[filter.address, node], FLOW_LIMIT));
    let stalled_route = dial_route(&dialer, &create_check(&[filter.address], 0)).await;
    let route = dialer.check_route(&check, &stalled_route).await.unwrap();
    assert_eq!(route.get_target().to_string(), node.to_string());
    assert_eq!(dial_route(&dialer, &check).await.get_target(), route.get_target());
    dial_node(&dialer, &[filter.address]).await.unwrap();
}

#[tokio::test]
async fn check_changes_nothing_if_no_route_passes_or_the_relay_is_gone() {
    let filter = start_filter(start_node().await.address, |_| true).await;
    let (dialer, check) = (build_dialer(ModeSetting::Auto, None), create_check(&[filter.address], FLOW_LIMIT));
    let error = dialer.check_path(&check).await.unwrap_err();
    assert!(matches!(error, DialError::Stalled { echoed_size: 10_000..FLOW_LIMIT, .. }), "{error}");

    let listener = tokio::net::TcpListener::bind(get_loopback_address()).await.unwrap();
    let check = create_check(&[listener.local_addr().unwrap()], MIN_PROBE_SIZE);
    let (_, route) = dialer.dial_route(&check.addresses, |_| async { Ok(()) }).await.unwrap();
    drop(listener);
    assert!(matches!(dialer.check_route(&check, &route).await, Err(DialError::Refused { .. })));
    assert_eq!(dialer.get_workaround_version(), 0);
}

#[tokio::test]
async fn listener_echoes_a_limited_number_of_probe_records() {
    let node = start_node().await;
    let mut connection = dial_node(&build_dialer(ModeSetting::Direct, None), &[node.address]).await.unwrap();
    let mut echo_count = 0;
    while connection.write_record(b"\0probe").await.is_ok() && connection.read_record().await.is_ok() {
        echo_count += 1;
        assert!(echo_count <= 43);
    }
    assert_eq!(echo_count, 43);
}
