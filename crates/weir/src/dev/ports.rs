//! Reserves loopback ports that stay free while their node is down.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Result, bail};

/// Above the ports of most well-known programs, and below every system's default ephemeral range.
const DEFAULT_RANGE: Range<u16> = 10_000..32_768;
const MIN_RANGE_LENGTH: u16 = 4096;

/// Hands out ports below the ephemeral range, which no outgoing connection can take.
///
/// Each TCP port is reserved by holding the UDP port of the same number. Every `weir dev` in the network namespace
/// respects that lock, and the kernel releases it however the process ends.
pub struct PortAllocator {
    range: Range<u16>,
    candidates: std::iter::Chain<Range<u16>, Range<u16>>,
    locks: Vec<UdpSocket>,
}

impl PortAllocator {
    pub fn new() -> Self {
        let end = read_first_ephemeral_port().filter(|&port| port >= DEFAULT_RANGE.start + MIN_RANGE_LENGTH);
        let range = DEFAULT_RANGE.start..end.unwrap_or(DEFAULT_RANGE.end);
        let first_port = rand::random_range(range.clone());
        Self { candidates: (first_port..range.end).chain(range.start..first_port), range, locks: Vec::new() }
    }

    pub fn reserve_address(&mut self) -> Result<SocketAddr> {
        for port in &mut self.candidates {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            match UdpSocket::bind(address).and_then(|lock| TcpListener::bind(address).map(|_| lock)) {
                Ok(lock) => {
                    self.locks.push(lock);
                    return Ok(address);
                }
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                Err(error) => bail!("cannot bind {address} after reserving {} ports: {error}", self.locks.len()),
            }
        }
        bail!("no loopback port in {:?} is free after reserving {}", self.range, self.locks.len())
    }
}

fn read_first_ephemeral_port() -> Option<u16> {
    fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?.split_whitespace().next()?.parse().ok()
}
