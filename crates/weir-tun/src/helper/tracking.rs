//! Makes a stateful firewall admit the replies to half-closed connections again, after a stall of the client.
//!
//! Connection tracking forgets such a connection after 60 s without a packet, and picks it up only from an outbound one.
//! The application's socket has nothing more to send.

use std::{io, net::SocketAddr};

use etherparse::TcpHeader;
use socket2::{Domain, Socket, Type};

use super::{DEVICE_NAME, program::run_program};
use crate::{Pool, packet::build_segment, pool::Side};

/// Sends an empty segment for each application's socket in FIN-WAIT-2. Its numbers are arbitrary: connection tracking
/// checks no window of a connection that it has picked up, and the mirror only answers with its own.
pub async fn restore_tracking(pool: Pool) -> io::Result<()> {
    let filter = [false, true].map(|is_ipv6| format!("src [{}]", pool.get_address(Side::Application, is_ipv6)));
    let arguments = ["--tcp", "--numeric", "--no-header", "state", "fin-wait-2", &filter.join(" or ")];
    for line in String::from_utf8_lossy(&run_program("ss", &arguments, "").await?).lines() {
        let parse_address = |word: &str| word.replace(&format!("%{DEVICE_NAME}"), "").parse::<SocketAddr>().ok();
        let addresses = line.split_ascii_whitespace().filter_map(parse_address);
        let addresses = Vec::from_iter(addresses.map(|it| SocketAddr::new(it.ip().to_canonical(), it.port())));
        let [local, remote] = addresses[..] else { continue };
        let socket = Socket::new(Domain::for_address(remote), Type::RAW, Some(libc::IPPROTO_RAW.into()))?;
        // The destination may no longer be captured.
        socket.bind_device(Some(DEVICE_NAME.as_bytes()))?;
        let segment = build_segment(local, remote, TcpHeader { ack: true, ..TcpHeader::default() });
        super::log_failure(socket.send_to(&segment, &SocketAddr::new(remote.ip(), 0).into()).map(drop));
    }
    Ok(())
}
