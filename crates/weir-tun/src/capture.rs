//! Which names and subnets of a directory the device captures.

use std::{collections::BTreeSet, net::IpAddr};

use ipnet::IpNet;
use weir_directory::{DOMAIN_SUFFIX, Directory, GroupId, HostPattern, normalize_host};
use weir_endpoint::Client;

use crate::{Pool, dns::router::Router, names::CapturedNames, protocol::Capture};

/// Returns the relays, the controllers and the configured proxy. The access network chooses what a PAC file names, so
/// those hosts are not among them.
pub fn list_infrastructure_hosts(
    client: &Client,
    enrolled_controllers: &[String],
    router: &Router,
) -> BTreeSet<String> {
    let directory = client.get_directory();
    let relays = directory.contents().relays.iter().flat_map(|(_, relay)| &relay.addresses);
    let addresses = relays.chain(&directory.head().controllers).chain(enrolled_controllers);
    let proxy = client.dialer().get_proxy().map(|(address, _)| normalize_host(&address.host.to_string()));
    // The resolver adds a search domain to a name such as `proxy`.
    let proxy_names =
        proxy.iter().filter(|host| !host.contains(['.', ':'])).flat_map(|it| router.list_search_names(it));
    let hosts = addresses.filter_map(|address| Some(normalize_host(address.rsplit_once(':')?.0)));
    hosts.chain(proxy_names).chain(proxy.clone()).collect()
}

/// A subnet must not take a local host from a user who may not use its service.
pub fn select_patterns(capture: &mut Capture, directory: &Directory, groups: &[GroupId], pool: Pool) {
    let [first_byte, second_byte, ..] = pool.subnet().addr().octets();
    let mut patterns =
        BTreeSet::from([format!("*{DOMAIN_SUFFIX}"), format!("*.{second_byte}.{first_byte}.in-addr.arpa")]);
    capture.subnets.clear();
    for (service, entry) in directory.list_hosts() {
        match &entry.pattern {
            HostPattern::Name(_) | HostPattern::Suffix(_) => drop(patterns.insert(entry.pattern.to_string())),
            HostPattern::Subnet(subnet) if directory.authorize(groups, service.as_str()).is_ok() => {
                capture.subnets.insert(*subnet);
            }
            HostPattern::Subnet(_) => {}
        }
    }
    let zones = capture.subnets.iter().flat_map(|&subnet| list_reverse_zones(subnet)).collect();
    capture.names = CapturedNames::new(patterns).with_subnets(capture.subnets.clone(), zones);
    capture.domains = capture.names.select_domains();
}

/// Returns domains that cover the reverse names of `subnet`. They are coarse, so that many subnets need few domains.
fn list_reverse_zones(subnet: IpNet) -> impl Iterator<Item = String> {
    let prefix_length = match subnet {
        IpNet::V4(_) => (subnet.prefix_len() / 8 * 8).clamp(8, 16),
        IpNet::V6(_) => (subnet.prefix_len() / 4 * 4).clamp(8, 48),
    };
    list_zones_with_length(subnet, prefix_length)
}

/// `prefix_length` is that of each zone, and ends at a label.
pub fn list_zones_with_length(subnet: IpNet, prefix_length: u8) -> impl Iterator<Item = String> {
    let zones = IpNet::new_assert(subnet.addr(), prefix_length.min(subnet.prefix_len())).trunc().subnets(prefix_length);
    zones.into_iter().flatten().map(move |zone| {
        let (labels, suffix) = match zone.addr() {
            IpAddr::V4(it) => {
                (Vec::from_iter(it.octets()[..usize::from(prefix_length / 8)].iter().map(u8::to_string)), "in-addr")
            }
            IpAddr::V6(it) => (
                Vec::from_iter(
                    format!("{:032x}", it.to_bits()).chars().take((prefix_length / 4).into()).map(String::from),
                ),
                "ip6",
            ),
        };
        format!("{}.{suffix}.arpa", Vec::from_iter(labels.into_iter().rev()).join("."))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reverse_zones_cover_each_subnet() {
        for (subnet, expected) in [
            ("10.20.5.9/32", &["20.10.in-addr.arpa"][..]),
            ("172.16.0.0/12", &["172.in-addr.arpa"]),
            ("10.0.0.0/7", &["10.in-addr.arpa", "11.in-addr.arpa"]),
            ("fd20:1:2:3::/64", &["2.0.0.0.1.0.0.0.0.2.d.f.ip6.arpa"]),
            ("fc00::/7", &["c.f.ip6.arpa", "d.f.ip6.arpa"]),
        ] {
            assert_eq!(Vec::from_iter(list_reverse_zones(subnet.parse().unwrap())), expected);
        }
    }
}
