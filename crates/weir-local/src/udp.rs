//! UDP through a local port: forwards, and SOCKS5's `UDP ASSOCIATE`.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use socket2::SockRef;
use tokio::net::UdpSocket;
use weir_directory::Destination;
use weir_endpoint::FlowEvent;

use crate::flows::{FlowKey, FlowTable};

const ERROR_DELAY: Duration = Duration::from_millis(1);

pub fn bind_udp_address(address: SocketAddr) -> io::Result<(UdpSocket, SocketAddr)> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    let address = socket.local_addr()?;
    Ok((UdpSocket::from_std(socket)?, address))
}

/// Never returns. `split_request` takes a datagram's sender and bytes, and returns its destination and the size of the
/// header that precedes its data and each reply.
pub async fn relay_datagrams(
    mut flows: FlowTable<Vec<u8>>,
    socket: UdpSocket,
    split_request: impl Fn(SocketAddr, &[u8]) -> Option<(Destination, usize)>,
) {
    let Ok(own_address) = socket.local_addr() else { return };
    #[cfg(target_os = "linux")]
    let _guard = flows.users.register_udp_listener(&socket);
    let (socket, mut buffer) = (Arc::new(socket), Vec::with_capacity(u16::MAX.into()));
    loop {
        buffer.clear();
        let result = tokio::select! {
            result = socket.recv_buf_from(&mut buffer) => result,
            never = flows.remove_unused_flows() => match never {},
        };
        // Windows reports here that an earlier reply has found no socket.
        let Ok((_, sender)) = result else {
            tokio::time::sleep(ERROR_DELAY).await;
            continue;
        };
        let Some((destination, header_size)) = split_request(sender, &buffer) else {
            weir_endpoint::record_malformed_datagram();
            continue;
        };
        let (header, data) = buffer.split_at(header_size);
        let create_route = || {
            // A strong reference would keep the port open after its forward is removed.
            let (socket, header) = (Arc::downgrade(&socket), header.to_vec());
            Some((destination, move |event: FlowEvent<'_>| {
                if let (FlowEvent::Datagram(data), Some(socket)) = (event, socket.upgrade()) {
                    let _ = SockRef::from(&*socket).send_to(&[&header, data].concat(), &sender.into());
                }
            }))
        };
        flows.send_datagram((FlowKey { local: sender, remote: own_address }, header.into()), None, data, create_route);
    }
}

pub async fn serve_forward(flows: FlowTable<Vec<u8>>, socket: UdpSocket, destination: Destination) {
    relay_datagrams(flows, socket, |_, _| Some((destination.clone(), 0))).await;
}
