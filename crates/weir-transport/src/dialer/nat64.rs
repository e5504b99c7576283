//! Reaches IPv4 addresses from a network that has only IPv6, through its NAT64.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};

use url::Host;

use super::{Address, Resolver};

/// DNS64 answers for this name with its two IPv4 addresses in the network's prefix (RFC 7050).
const DISCOVERY_NAME: &str = "ipv4only.arpa";
const DISCOVERY_ADDRESSES: [Ipv4Addr; 2] = [Ipv4Addr::new(192, 0, 0, 170), Ipv4Addr::new(192, 0, 0, 171)];
/// A computer that is offline has no route either, and should learn that soon. A later answer serves the next dial.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// In bytes (RFC 6052, section 2.2).
const PREFIX_LENGTHS: [usize; 6] = [12, 8, 7, 6, 5, 4];
/// An embedded address skips this byte.
const RESERVED_INDEX: usize = 8;

/// Puts the translations of `endpoints` first, if all of them are IPv4 addresses to which this computer has no route.
pub async fn add_translations(resolver: &Arc<Resolver>, endpoints: Vec<SocketAddr>) -> Vec<SocketAddr> {
    if endpoints.iter().any(|endpoint| endpoint.is_ipv6() || has_ipv4_route(endpoint)) {
        return endpoints;
    }
    let name = Address { host: Host::Domain(DISCOVERY_NAME.into()), port: 0 };
    let answers = resolver.resolve(&name, DISCOVERY_TIMEOUT).await.unwrap_or_default();
    let mut translations = Vec::new();
    for (answer, endpoint) in answers.iter().flat_map(|answer| endpoints.iter().map(move |it| (answer, it))) {
        if let (IpAddr::V6(answer), IpAddr::V4(ip)) = (answer.ip(), endpoint.ip())
            && let Some(translation) = translate_address(answer, ip).map(|ip| (ip, endpoint.port()).into())
            && !translations.contains(&translation)
        {
            translations.push(translation);
        }
    }
    [translations, endpoints].concat()
}

/// Connecting a UDP socket sends nothing.
fn has_ipv4_route(endpoint: &SocketAddr) -> bool {
    UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).and_then(|socket| socket.connect(endpoint)).is_ok()
}

/// Returns `ip` in the prefix of `answer`, which is an address of [`DISCOVERY_NAME`].
fn translate_address(answer: Ipv6Addr, ip: Ipv4Addr) -> Option<Ipv6Addr> {
    let is_match = |&length: &usize| DISCOVERY_ADDRESSES.iter().any(|&it| embed_address(answer, length, it) == answer);
    let prefix_length = PREFIX_LENGTHS.into_iter().find(is_match).filter(|_| answer.to_ipv4_mapped().is_none())?;
    Some(embed_address(answer, prefix_length, ip))
}

fn embed_address(prefix: Ipv6Addr, prefix_length: usize, ip: Ipv4Addr) -> Ipv6Addr {
    let mut bytes = prefix.octets();
    let indexes = (prefix_length..bytes.len()).filter(|&index| index != RESERVED_INDEX);
    indexes.zip(ip.octets()).for_each(|(index, byte)| bytes[index] = byte);
    bytes.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The translations are the examples of RFC 6052, section 2.4.
    #[test]
    fn address_is_embedded_at_each_prefix_length() {
        let cases = [
            ("2001:db8:c000:aa::", Some("2001:db8:c000:221::")),
            ("2001:db8:1c0:0:aa::", Some("2001:db8:1c0:2:21::")),
            ("2001:db8:122:c000:0:aa00::", Some("2001:db8:122:c000:2:2100::")),
            ("2001:db8:122:3c0:0:ab::", Some("2001:db8:122:3c0:0:221::")),
            ("2001:db8:122:344:c0:0:aa00:0", Some("2001:db8:122:344:c0:2:2100:0")),
            ("2001:db8:122:344::192.0.0.171", Some("2001:db8:122:344::192.0.2.33")),
            ("64:ff9b::192.0.0.170", Some("64:ff9b::192.0.2.33")),
            ("2001:db8::1", None),
            ("::ffff:192.0.0.170", None),
        ];
        for (answer, expected) in cases {
            let translation = translate_address(answer.parse().unwrap(), Ipv4Addr::new(192, 0, 2, 33));
            assert_eq!(translation, expected.map(|text| text.parse().unwrap()), "{answer}");
        }
    }
}
