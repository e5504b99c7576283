//! Which names and subnets of a directory the device captures.

use std::collections::BTreeSet;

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
    capture.names = CapturedNames::new(patterns);
    capture.domains = capture.names.select_domains();
}
