//! The dialer against a real listener, through mock proxies and interceptors.

mod support;

use support::*;
use weir_transport::{Mode, ModeSetting, Socket};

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
