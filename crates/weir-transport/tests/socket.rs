//! Sockets of both kinds as byte streams, and their kernel options.

mod support;

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng};
use support::{mock::*, *};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};
use tungstenite::{
    Message,
    protocol::frame::{
        Frame,
        coding::{Data, OpCode},
    },
};
use weir_transport::{Listener, ListenerConfig, ModeSetting, SecureConnection, Socket};

/// Starts a listener that echoes the bytes of each tunnel.
async fn start_tunnel_echo(certificate: &Certificate) -> std::net::SocketAddr {
    let mut config = ListenerConfig::new([get_loopback_address()]);
    certificate.configure_listener(&mut config);
    let listener = Listener::bind(config).await.unwrap();
    let address = listener.local_addresses()[0];
    tokio::spawn(listener.serve(|incoming, permit| async move {
        permit.release();
        let (mut reader, mut writer) = tokio::io::split(incoming.socket);
        if tokio::io::copy(&mut reader, &mut writer).await.is_ok() {
            writer.shutdown().await.unwrap();
        }
    }));
    address
}

async fn dial_socket(setting: ModeSetting, address: std::net::SocketAddr) -> Socket {
    build_dialer(setting, None).dial(&[address.to_string()], |socket| async { Ok(socket) }).await.unwrap()
}

#[tokio::test]
async fn a_tunnel_carries_both_directions_and_a_half_close() {
    let socket = dial_socket(ModeSetting::WebSocket, start_tunnel_echo(&Certificate::generate()).await).await;
    let (mut reader, mut writer) = tokio::io::split(socket);
    let (mut sent, mut received) = (vec![0; 4 << 20], Vec::<u8>::new());
    StdRng::seed_from_u64(1).fill_bytes(&mut sent);
    let write = async {
        for chunk in sent.chunks(50_001) {
            writer.write_all(chunk).await?;
        }
        writer.shutdown().await
    };
    let read = async {
        // An odd size splits frames inside a word of the mask.
        let mut buffer = [0; 1001];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            received.extend(&buffer[..length]);
        }
        Ok(())
    };
    tokio::try_join!(write, read).unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn a_tunnel_blocks_its_writer_when_the_peer_does_not_read() {
    let mut socket = dial_socket(ModeSetting::WebSocket, start_tunnel_echo(&Certificate::generate()).await).await;
    let mut written = 0;
    while let Ok(length) = timeout(Duration::from_millis(300), socket.write(&[0; 65_536])).await {
        written += length.unwrap();
        assert!(written < 128 << 20, "the tunnel buffers without a limit");
    }
    let (mut reader, mut writer) = tokio::io::split(socket);
    let mut sink = tokio::io::sink();
    let (_, echoed) = tokio::try_join!(writer.shutdown(), tokio::io::copy(&mut reader, &mut sink)).unwrap();
    assert_eq!(echoed, written as u64);
}

#[tokio::test]
async fn a_tunnel_interoperates_with_tungstenite() {
    let certificate = Certificate::generate();
    let address = start_tunnel_echo(&certificate).await;
    let client = tokio::task::spawn_blocking(move || {
        let mut websocket = certificate.connect_websocket(address);
        let expected: Vec<u8> = (0..70_003).map(|index| (index % 251) as u8).collect();
        let build_frame = |payload: &[u8], opcode, is_final| {
            Message::Frame(Frame::message(payload.to_vec(), OpCode::Data(opcode), is_final))
        };
        websocket.send(build_frame(&expected[..3], Data::Binary, false)).unwrap();
        websocket.send(Message::Ping("ping".into())).unwrap();
        websocket.send(build_frame(&[], Data::Continue, false)).unwrap();
        websocket.send(build_frame(&expected[3..], Data::Continue, true)).unwrap();
        let (mut received, mut pongs) = (Vec::new(), Vec::new());
        while received.len() < expected.len() {
            match websocket.read().unwrap() {
                Message::Binary(payload) => received.extend(payload),
                message => pongs.push(message),
            }
        }
        assert_eq!((received, pongs), (expected, vec![Message::Pong("ping".into())]));
        websocket.close(None).unwrap();
        assert_eq!(websocket.read().unwrap(), Message::Close(None));

        let mut websocket = certificate.connect_websocket(address);
        websocket.send(Message::text("text frames are invalid")).unwrap();
        assert!(websocket.read().is_err());
    });
    client.await.unwrap();
}

#[tokio::test]
async fn a_socket_moves_to_another_runtime() {
    let node = start_node().await;
    for setting in [ModeSetting::Direct, ModeSetting::WebSocket] {
        let SecureConnection { socket, records, received, peer_key } =
            dial_node(&build_dialer(setting, None), &[node.address]).await.unwrap();
        let detached = socket.detach().unwrap();
        let worker = tokio::task::spawn_blocking(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
                let socket = detached.attach().unwrap();
                assert_echo(&mut SecureConnection { socket, records, received, peer_key }).await;
            })
        });
        worker.await.unwrap();
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn kernel_options_and_counters_follow_the_socket() {
    use weir_transport::platform;

    let listener = tokio::net::TcpListener::bind(get_loopback_address()).await.unwrap();
    let mut socket = dial_socket(ModeSetting::Direct, listener.local_addr().unwrap()).await;
    let mut peer = Socket::Tcp(listener.accept().await.unwrap().0);
    let options = socket2::SockRef::from(socket.tcp_stream());
    assert!(options.tcp_nodelay().unwrap() && !options.tcp_congestion().unwrap().starts_with(b"bbr"));
    assert_eq!(options.tcp_notsent_lowat().unwrap() as usize, platform::UNSENT_LIMIT);
    platform::set_unsent_limit(&socket, 32_768).unwrap();
    assert_eq!(options.tcp_notsent_lowat().unwrap(), 32_768);
    platform::set_buffer_limits(&socket, 50_000, 40_000).unwrap();

    let mut written = 0;
    while let Ok(length) = timeout(Duration::from_millis(300), socket.write(&[0; 4096])).await {
        written += length.unwrap();
    }
    let unacknowledged = platform::get_unacknowledged_bytes(socket.tcp_stream()).unwrap();
    platform::prefer_congestion_control(&socket, "unknown");
    assert!(socket2::SockRef::from(socket.tcp_stream()).tcp_congestion().unwrap().starts_with(b"reno"));
    let state = platform::get_send_state(&socket).unwrap();
    assert!(state.window_bytes > 0 && !state.rtt.is_zero(), "{state:?}");
    let memory = platform::get_socket_memory(&socket).unwrap();
    assert!((1..written).contains(&unacknowledged) && memory.send_bytes >= unacknowledged, "{memory:?}");
    assert_eq!((memory.send_limit, memory.receive_limit, memory.receive_bytes), (100_000, 80_000, 0));
    assert!(platform::get_socket_memory(&peer).unwrap().receive_bytes >= written - unacknowledged);
    peer.read_exact(&mut vec![0; written]).await.unwrap();
    wait_until(|| platform::get_unacknowledged_bytes(socket.tcp_stream()).unwrap() == 0).await;
}

#[tokio::test]
async fn a_tunnel_yields_between_frames_without_data() {
    // An empty ping, pong and binary frame.
    for frame in [[0x89, 0], [0x8a, 0], [0x82, 0]] {
        let input = [frame.repeat(10_000), vec![0x82, 1, 7]].concat();
        let mut tunnel = weir_transport::Tunnel::new(tokio::io::join(input.as_slice(), tokio::io::sink()), true);
        let (mut read, mut poll_count) = (std::pin::pin!(tunnel.read_u8()), 0);
        let byte = std::future::poll_fn(|context| {
            poll_count += 1;
            read.as_mut().poll(context)
        });
        assert_eq!(byte.await.unwrap(), 7);
        assert!(poll_count >= 100, "poll_count = {poll_count}");
    }
}

/// The kernel keeps a closed socket until its user timeout. A kernel without `TCP_RTO_MAX_MS` sets neither option.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_limit_on_the_retransmission_timeout_ends_a_minute_after_the_grace() {
    let socket = dial_socket(ModeSetting::Auto, start_node().await.address).await;
    let get_user_timeout = || socket2::SockRef::from(socket.tcp_stream()).tcp_user_timeout().unwrap();
    for grace in [20, 900].map(Duration::from_secs) {
        weir_transport::platform::limit_retransmission_timeout(&socket, Some(Duration::from_secs(1)), grace);
        assert!(get_user_timeout().is_none_or(|timeout| timeout == grace + Duration::from_secs(60)));
        weir_transport::platform::limit_retransmission_timeout(&socket, None, grace);
        assert_eq!(get_user_timeout(), None);
    }
}
