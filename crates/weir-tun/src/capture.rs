//! Which names and subnets of a directory the device captures.

use std::{collections::BTreeSet, time::Duration};

use tokio::{net::lookup_host, time::timeout};
use weir_directory::{DOMAIN_SUFFIX, Directory, GroupId, HostPattern, normalize_host};
use weir_endpoint::Client;

use crate::{Pool, names::CapturedNames, protocol::Capture};

/// Returns the hosts that the client itself dials: the relays, the controllers and the proxies.
pub fn list_infrastructure_hosts(client: &Client, enrolled_controllers: &[String]) -> BTreeSet<String> {
    let directory = client.get_directory();
    let relays = directory.contents().relays.iter().flat_map(|(_, relay)| &relay.addresses);
    let addresses = relays.chain(&directory.head().controllers).chain(enrolled_controllers);
    addresses
        .filter_map(|address| Some(normalize_host(address.rsplit_once(':')?.0)))
        .chain(list_proxy_hosts(client))
        .collect()
}

/// A PAC file can name another one at any dial.
pub fn list_proxy_hosts(client: &Client) -> impl Iterator<Item = String> {
    client.dialer().list_proxy_hosts().into_iter().map(|address| normalize_host(&address.host.to_string()))
}

/// Adds the addresses of `hosts`. Earlier ones stay, because a link may still use them. Returns whether every lookup has
/// ended within `lookup_timeout`.
pub async fn exclude_hosts(capture: &mut Capture, hosts: BTreeSet<String>, lookup_timeout: Duration) -> bool {
    let resolve = |host: String| timeout(lookup_timeout, lookup_host((host, 0)));
    let results = futures_util::future::join_all(hosts.into_iter().map(resolve)).await;
    let is_complete = results.iter().all(Result::is_ok);
    capture.excluded_addresses.extend(results.into_iter().flatten().flatten().flatten().map(|address| address.ip()));
    is_complete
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
