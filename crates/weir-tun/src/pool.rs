//! The device's own addresses, and the range of its synthetic ones.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::Range,
    str::FromStr,
};

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize};

/// A unique local prefix, of which only the last byte varies.
const IPV6_PREFIX: Ipv6Addr = Ipv6Addr::new(0xfd77, 0x6569, 0x72ff, 0, 0, 0, 0, 0);
/// An unprivileged process cannot bind a lower port.
const FIRST_USER_PORT: u16 = 1024;
const FIRST_SYNTHETIC_OFFSET: u32 = 8;

/// What an address of the device is for. The value is its offset in the pool.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Side {
    /// The source of applications' connections.
    Application = 1,
    /// The source of the client's socket for such a connection, which has the same port.
    Mirror = 2,
    /// The same for an application's privileged port, to which a multiple of `FIRST_USER_PORT` is added.
    PrivilegedMirror = 3,
}

impl Side {
    pub const ALL: [Self; 3] = [Self::Application, Self::Mirror, Self::PrivilegedMirror];
}

/// An IPv4 subnet with a prefix length from 16 to 24.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pool(Ipv4Net);

impl Default for Pool {
    /// Half of the range for benchmarks. Carriers and other overlays use 100.64.0.0/10, and some proxies the other half.
    fn default() -> Self {
        Self(Ipv4Net::new_assert(Ipv4Addr::new(198, 19, 0, 0), 16))
    }
}

impl FromStr for Pool {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_valid = |subnet: &Ipv4Net| {
            let is_unicast = matches!(subnet.addr().octets()[0], 1..=126 | 128..=223);
            is_unicast && *subnet == subnet.trunc() && (16..=24).contains(&subnet.prefix_len())
        };
        text.parse().ok().filter(is_valid).map(Self).ok_or("expected an IPv4 subnet from /16 to /24")
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Pool {
    pub(crate) fn subnet(self) -> Ipv4Net {
        self.0
    }

    pub(crate) fn get_address(self, side: Side, is_ipv6: bool) -> IpAddr {
        match is_ipv6 {
            true => Ipv6Addr::from(IPV6_PREFIX.to_bits() + side as u128).into(),
            false => Ipv4Addr::from(self.0.network().to_bits() + side as u32).into(),
        }
    }

    /// Returns the smallest subnet with the addresses of all sides.
    pub(crate) fn get_device_subnet(self, is_ipv6: bool) -> IpNet {
        IpNet::new_assert(self.get_address(Side::Application, is_ipv6), if is_ipv6 { 126 } else { 30 }).trunc()
    }

    pub(crate) fn get_synthetic_range(self) -> Range<u32> {
        self.0.network().to_bits() + FIRST_SYNTHETIC_OFFSET..self.0.broadcast().to_bits()
    }

    pub(crate) fn find_side(self, address: IpAddr) -> Option<Side> {
        Side::ALL.into_iter().find(|&side| self.get_address(side, address.is_ipv6()) == address)
    }

    /// Maps the source of an application's socket to that of the client's socket for it, and back.
    pub(crate) fn mirror_address(self, address: SocketAddr) -> Option<SocketAddr> {
        let (side, port) = match (self.find_side(address.ip())?, address.port()) {
            (Side::Application, port @ ..FIRST_USER_PORT) => (Side::PrivilegedMirror, port + FIRST_USER_PORT),
            (Side::Application, port) => (Side::Mirror, port),
            (Side::Mirror, port @ FIRST_USER_PORT..) => (Side::Application, port),
            (Side::PrivilegedMirror, port @ FIRST_USER_PORT..) => (Side::Application, port % FIRST_USER_PORT),
            _ => return None,
        };
        Some(SocketAddr::new(self.get_address(side, address.is_ipv6()), port))
    }

    /// Returns `mirror`, and then the other addresses that map back to the same application's. Only a privileged port has
    /// any, since only its mirror can have the port of another program's listener.
    pub(crate) fn list_mirrors(self, mirror: SocketAddr) -> impl Iterator<Item = SocketAddr> {
        let is_privileged = self.find_side(mirror.ip()) == Some(Side::PrivilegedMirror);
        let ports = (FIRST_USER_PORT + mirror.port() % FIRST_USER_PORT..=u16::MAX).step_by(FIRST_USER_PORT.into());
        let other_ports = ports.filter(move |&port| is_privileged && port != mirror.port());
        [mirror].into_iter().chain(other_ports.map(move |port| SocketAddr::new(mirror.ip(), port)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_application_port_has_one_unprivileged_mirror() {
        let pool = Pool::default();
        for (side, is_ipv6) in Side::ALL.into_iter().flat_map(|side| [(side, false), (side, true)]) {
            for port in 0..=u16::MAX {
                let address = SocketAddr::new(pool.get_address(side, is_ipv6), port);
                let mirror = pool.mirror_address(address);
                assert!(side != Side::Application || mirror.unwrap().port() >= FIRST_USER_PORT);
                if let Some(mirror) = mirror {
                    let mut images = pool.list_mirrors(mirror).map(|it| pool.mirror_address(it).unwrap());
                    assert!(images.all(|it| pool.list_mirrors(it).any(|it| it == address)), "{address}");
                }
            }
        }
    }
}
