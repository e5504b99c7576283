//! The dialer against a real listener, through mock proxies and interceptors.

mod support;

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, Instant},
};

use rustls::version::{TLS12, TLS13};
use support::{mock::*, *};
use weir_transport::{
    DialError, Dialer, DialerConfig, HandshakeError, Interception, LinkTls, Listener, ListenerConfig, Mode,
    ModeSetting, Socket,
};

/// `ModeSetting::Proxy` keeps [`PROXY_TARGET`] away from the system resolver.
fn build_proxy_dialer(proxy: &Mock) -> Dialer {
    build_dialer(ModeSetting::Proxy, Some(format!("http://{PROXY_CREDENTIALS}@{}", proxy.address)))
}

#[tokio::test]
async fn dials_directly_and_by_websocket() {
    let node = start_node().await;
    for (setting, mode) in [(ModeSetting::Auto, Mode::Direct), (ModeSetting::WebSocket, Mode::WebSocket)] {
        let dialer = build_dialer(setting, None);
        let mut connection = dial_node(&dialer, &[node.address]).await.unwrap();
        assert_echo(&mut connection).await;
        assert_eq!(dialer.get_mode(), Some(mode));
        assert_eq!(matches!(connection.socket, Socket::Tunnel(_)), mode.uses_websocket());
        assert_eq!(connection.socket.peer_address().unwrap(), node.address);
    }
}

#[tokio::test]
async fn a_proxy_gets_the_credentials_and_the_unresolved_name() {
    let proxy = start_proxy(start_node().await.address, Duration::ZERO).await;
    let dialer = build_proxy_dialer(&proxy);
    let mut connection = dial_node(&dialer, &[PROXY_TARGET]).await.unwrap();
    assert_echo(&mut connection).await;
    assert!(matches!(connection.socket, Socket::Tcp(_)));
    assert_eq!(dialer.get_mode(), Some(Mode::Proxy));
}

#[tokio::test]
async fn no_proxy_bypasses_the_proxy() {
    let (node, proxy) = (start_node().await, start_responder("").await);
    let config = DialerConfig {
        proxy: Some(proxy.address.to_string()),
        no_proxy: vec!["127.0.0.0/8".into()],
        ..DialerConfig::default()
    };
    assert_echo(&mut dial_node(&Dialer::new(&config).unwrap(), &[node.address]).await.unwrap()).await;
    assert_eq!(proxy.take_connection_count(), 0);
}

#[tokio::test]
async fn an_intercepting_proxy_is_discovered_and_remembered() {
    for version in [&TLS12, &TLS13] {
        let (_, interceptor) = start_intercepted_node(version, true).await;
        let proxy = start_proxy(interceptor.address, Duration::ZERO).await;
        let dialer = build_proxy_dialer(&proxy);
        for expected_connection_count in [2, 1] {
            assert_echo(&mut dial_node(&dialer, &[PROXY_TARGET]).await.unwrap()).await;
            assert_eq!(dialer.get_mode(), Some(Mode::ProxyWebSocket));
            assert_eq!(proxy.take_connection_count(), expected_connection_count);
        }
        let restarted = build_proxy_dialer(&proxy);
        restarted.set_mode(Mode::ProxyWebSocket);
        dial_node(&restarted, &[PROXY_TARGET]).await.unwrap();
        assert_eq!(proxy.take_connection_count(), 1);
    }
}

#[tokio::test]
async fn the_mode_follows_a_change_of_network() {
    let (node, interceptor) = start_intercepted_node(&TLS13, true).await;
    let silent_proxy = start_responder("").await;
    let dialer = build_dialer(ModeSetting::Auto, Some(silent_proxy.address.to_string()));
    dialer.set_mode(Mode::ProxyWebSocket);
    for (address, expected) in [(node.address, Mode::Direct), (interceptor.address, Mode::WebSocket)] {
        let start = Instant::now();
        assert_echo(&mut dial_node(&dialer, &[address]).await.unwrap()).await;
        assert_eq!(dialer.get_mode(), Some(expected));
        assert!(start.elapsed() < Duration::from_secs(1));
    }
}

#[tokio::test]
async fn a_silent_address_costs_under_a_second() {
    let (node, silent) = (start_node().await, start_responder("").await);
    let (dialer, start) = (build_dialer(ModeSetting::Auto, None), Instant::now());
    let connection = dial_node(&dialer, &[silent.address, node.address]).await.unwrap();
    assert!((Duration::from_millis(250)..Duration::from_secs(1)).contains(&start.elapsed()));
    assert_eq!(connection.socket.peer_address().unwrap(), node.address);
    assert_eq!((dialer.get_mode(), silent.take_connection_count()), (Some(Mode::Direct), 1));
}

#[tokio::test]
async fn a_known_slow_link_gets_one_connection() {
    let forwarder = start_delayed_forwarder(start_node().await.address, Duration::from_millis(700)).await;
    let (dialer, addresses) = (build_dialer(ModeSetting::Auto, None), [forwarder.address; 3]);
    dial_node(&dialer, &addresses).await.unwrap();
    assert!(forwarder.take_connection_count() > 1);
    dial_node(&dialer, &addresses).await.unwrap();
    assert_eq!(forwarder.take_connection_count(), 1);
}

#[tokio::test]
async fn a_slow_connect_limits_handshakes_without_any_history() {
    let delay = Duration::from_millis(700);
    let forwarder = start_delayed_forwarder(start_node().await.address, delay).await;
    let proxy = start_proxy(forwarder.address, delay).await;
    let (tls, handshake_count) = (LinkTls::new(&get_client_key()), AtomicUsize::new(0));
    let handshake = |socket| {
        handshake_count.fetch_add(1, Ordering::Relaxed);
        tls.connect(socket, get_server_key().verifying_key())
    };
    build_proxy_dialer(&proxy).dial(&[PROXY_TARGET; 3].map(String::from), handshake).await.unwrap();
    assert_eq!((proxy.take_connection_count(), handshake_count.into_inner()), (3, 1));
}

#[tokio::test]
async fn refused_connections_fail_without_a_stagger() {
    let ((_socket, address), start) = (reserve_closed_port(), Instant::now());
    let error = dial_node(&build_dialer(ModeSetting::Auto, None), &[address; 8]).await.unwrap_err();
    assert_eq!(error, DialError::Refused { address: address.to_string() });
    assert!(start.elapsed() < Duration::from_millis(250));
}

#[tokio::test]
async fn errors_name_what_is_in_the_way() {
    let dialer = build_dialer(ModeSetting::Auto, None).with_step_timeout(Duration::from_secs(1));
    let get_error =
        async |mock: &Mock| (dial_node(&dialer, &[mock.address]).await.unwrap_err(), mock.address.to_string());

    let (error, address) = get_error(&start_responder("").await).await;
    assert_eq!(error, DialError::TimedOut { address });
    let (error, address) = get_error(&start_responder("HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n").await).await;
    assert_eq!(error, DialError::Intercepted { address, evidence: Interception::PlainHttp });
    let (error, address) = get_error(&start_intercepted_node(&TLS13, false).await.1).await;
    assert_eq!(error, DialError::Intercepted { address, evidence: Interception::WebSocketRefused(403) });
    let (error, _) = get_error(&start_responder("SSH-2.0-server\r\n").await).await;
    assert!(matches!(error, DialError::Intercepted { evidence: Interception::ForeignTls(_), .. }), "{error}");

    assert_eq!(dial_node(&dialer, &[""; 0]).await.unwrap_err(), DialError::NoAddresses);
    assert_eq!(dial_node(&dialer, &["a"]).await.unwrap_err(), DialError::InvalidAddress { address: "a".into() });
}

#[tokio::test]
async fn an_answer_from_a_node_has_a_fallback_only_if_its_key_is_wrong() {
    let forwarder = start_delayed_forwarder(start_node().await.address, Duration::ZERO).await;
    let (dialer, tls) = (build_dialer(ModeSetting::Auto, None), LinkTls::new(&get_client_key()));
    let addresses = [forwarder.address.to_string()];
    let result = dialer.dial(&addresses, |socket| tls.connect(socket, get_client_key().verifying_key())).await;
    assert_eq!(result.unwrap_err(), DialError::WrongKey { address: addresses[0].clone() });
    assert_eq!(forwarder.take_connection_count(), 2);
    let error = HandshakeError::Rejected("revoked".into());
    let result = dialer.dial(&addresses, |_| async { Err::<(), _>(error.clone()) }).await;
    assert_eq!(result.unwrap_err(), DialError::Handshake { address: addresses[0].clone(), error });
    // A last connection shows that the forwarder has accepted every earlier one.
    dial_node(&dialer, &addresses).await.unwrap();
    assert_eq!(forwarder.take_connection_count(), 2);
}

#[tokio::test]
async fn a_load_balancer_that_routes_by_server_name_is_passed_by_websocket() {
    let (node, default_backend) = (start_node().await.address, start_node_with_other_key().await);
    let balancer = start_mock(move |stream| async move {
        let mut hello = [0; 4096];
        let length = stream.peek(&mut hello).await?;
        let has_name = hello[..length].windows(9).any(|bytes| bytes == b"localhost");
        forward_stream(stream, if has_name { node } else { default_backend }).await
    });
    let balancer = balancer.await;
    let (dialer, port) = (build_dialer(ModeSetting::Auto, None), balancer.address.port());
    assert_echo(&mut dial_node(&dialer, &[format!("localhost:{port}")]).await.unwrap()).await;
    assert_eq!(dialer.get_mode(), Some(Mode::WebSocket));
}

async fn start_node_with_other_key() -> SocketAddr {
    let listener = Listener::bind(ListenerConfig::new([get_loopback_address()])).await.unwrap();
    let address = listener.local_addresses()[0];
    tokio::spawn(listener.serve(|incoming, _permit| async move {
        let _ = LinkTls::new(&get_client_key()).accept(incoming).await;
    }));
    address
}

#[tokio::test]
async fn proxy_errors_are_specific() {
    let (_socket, closed) = reserve_closed_port();
    let mock = start_proxy(closed, Duration::ZERO).await;
    let proxy = mock.address.to_string();
    for (url, has_credentials) in [(proxy.clone(), false), (format!("user:secret@{proxy}"), true)] {
        let error = dial_node(&build_dialer(ModeSetting::Auto, Some(url)), &[closed]).await.unwrap_err();
        let schemes = ["NTLM", "Digest", "Basic"].map(String::from).to_vec();
        assert_eq!(error, DialError::ProxyAuthentication { proxy: proxy.clone(), schemes, has_credentials });
        assert!(!format!("{error} {error:?}").contains("secret"));
    }
    let error = dial_node(&build_proxy_dialer(&mock), &[closed]).await.unwrap_err();
    assert_eq!(error, DialError::ProxyRefused { proxy, address: closed.to_string(), status: 403 });
    let error = dial_node(&build_dialer(ModeSetting::Auto, Some(closed.to_string())), &[closed]).await.unwrap_err();
    assert!(matches!(error, DialError::ProxyUnreachable { .. }), "{error}");
}

/// Linux drops SYNs while the accept queue is full, as a firewall does.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn dropped_syns_do_not_hide_the_answer_of_the_proxy() {
    let (socket, address) = reserve_closed_port();
    let _listener = socket.listen(0).unwrap();
    let _queued = tokio::net::TcpStream::connect(address).await.unwrap();
    let (proxy, start) = (start_proxy(address, Duration::ZERO).await, Instant::now());
    let error = dial_node(&build_dialer(ModeSetting::Auto, Some(proxy.address.to_string())), &[address]).await;
    assert!(matches!(error, Err(DialError::ProxyAuthentication { .. })), "{error:?}");
    assert!((Duration::from_secs(2)..Duration::from_secs(5)).contains(&start.elapsed()));
}

#[tokio::test]
async fn a_block_page_on_the_direct_route_does_not_cancel_a_slow_proxy() {
    let (node, firewall) = (start_node().await, start_responder("HTTP/1.1 403 Forbidden\r\n\r\n").await);
    let upstream = node.address;
    let proxy = start_mock(move |mut stream| async move {
        read_head(&mut stream).await?;
        tokio::time::sleep(Duration::from_secs(4)).await;
        tokio::io::AsyncWriteExt::write_all(&mut stream, b"HTTP/1.1 200 OK\r\n\r\n").await?;
        forward_stream(stream, upstream).await
    });
    let dialer = build_dialer(ModeSetting::Auto, Some(proxy.await.address.to_string()));
    dial_node(&dialer, &[firewall.address]).await.unwrap();
    assert!(dialer.get_mode().unwrap().uses_proxy());
}

#[tokio::test]
async fn cancellation_closes_every_socket() {
    let node = start_node().await;
    let (dialer, addresses) = (build_dialer(ModeSetting::Direct, None), vec![node.address.to_string(); 2]);
    let dial = dialer.dial(&addresses, |socket| async move {
        let _socket = socket;
        std::future::pending::<Result<(), HandshakeError>>().await
    });
    tokio::select! {
        result = dial => panic!("the dial ended with {result:?}"),
        () = wait_until(|| node.pending.count() == 2) => {}
    }
    wait_until(|| node.pending.count() == 0).await;
}

#[tokio::test]
async fn rtt_is_the_connect_time_or_the_reply_time() {
    let (silent, delay) = (start_responder("").await, Duration::from_millis(200));
    let dialer = build_dialer(ModeSetting::WebSocket, None);
    assert!(dialer.measure_rtt(&[silent.address.to_string()]).await.unwrap() < delay);
    let dialer = build_proxy_dialer(&start_proxy(silent.address, delay).await);
    assert!((delay..5 * delay).contains(&dialer.measure_rtt(&[PROXY_TARGET.into()]).await.unwrap()));
    assert_eq!(dialer.get_mode(), None);
}
