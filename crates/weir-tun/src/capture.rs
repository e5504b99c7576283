//! Which names and subnets of a directory the device captures.

use std::{collections::BTreeSet, time::Duration};

use tokio::{net::lookup_host, time::timeout};
use weir_directory::{DOMAIN_SUFFIX, Directory, GroupId, HostPattern, normalize_host};
use weir_endpoint::Client;

use crate::{
    Pool,
    protocol::{Capture, MAX_DOMAIN_COUNT},
};

/// Returns the hosts that the client itself dials: the relays, the controllers and the proxy.
pub fn list_infrastructure_hosts(client: &Client, enrolled_controllers: &[String]) -> BTreeSet<String> {
    let (directory, proxy) = (client.get_directory(), client.dialer().get_proxy().map(|(it, _)| it.to_string()));
    let relays = directory.contents().relays.iter().flat_map(|(_, relay)| &relay.addresses);
    let addresses = relays.chain(&directory.head().controllers).chain(enrolled_controllers).chain(&proxy);
    addresses.filter_map(|address| Some(normalize_host(address.rsplit_once(':')?.0))).collect()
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
    let mut domains = BTreeSet::from([DOMAIN_SUFFIX[1..].into(), format!("{second_byte}.{first_byte}.in-addr.arpa")]);
    capture.subnets.clear();
    for (service, entry) in directory.list_hosts() {
        match &entry.pattern {
            HostPattern::Name(name) if name.contains('.') => drop(domains.insert(name.clone())),
            HostPattern::Suffix(name) => drop(domains.insert(name.clone())),
            HostPattern::Subnet(subnet) if directory.authorize(groups, service.as_str()).is_ok() => {
                capture.subnets.insert(*subnet);
            }
            _ => {}
        }
    }
    capture.domains = reduce_domains(domains, MAX_DOMAIN_COUNT);
}

/// Returns at most `max_count` domains that cover `domains`. It replaces the largest groups with their common
/// ancestor, and uses a top-level domain only if nothing else suffices.
fn reduce_domains(mut domains: BTreeSet<String>, max_count: usize) -> BTreeSet<String> {
    fn list_ancestors(name: &str) -> impl Iterator<Item = &str> {
        name.match_indices('.').map(|(index, _)| &name[index + 1..])
    }
    loop {
        let is_covered = |name: &&String| list_ancestors(name).any(|ancestor| domains.contains(ancestor));
        domains = domains.iter().filter(|name| !is_covered(name)).cloned().collect();
        let mut counts = std::collections::BTreeMap::<_, usize>::new();
        domains.iter().flat_map(|name| list_ancestors(name)).for_each(|name| *counts.entry(name).or_default() += 1);
        let candidates = counts.into_iter().filter(|&(_, count)| count > 1 && domains.len() > max_count);
        match candidates.max_by_key(|&(name, count)| (name.contains('.'), count, name.len())) {
            Some((name, _)) => drop(domains.insert(name.into())),
            None => return domains.into_iter().take(max_count).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_names_are_routed_by_their_narrowest_common_domain() {
        let reduce = |count: usize| {
            let hosts = (0..count).map(|index| format!("host-{index}.york.corp.example"));
            let others = ["a.other.example", "b.other.example", "deep.b.other.example"].map(String::from);
            Vec::from_iter(reduce_domains(hosts.chain(others).collect(), 4))
        };
        assert_eq!(reduce(1), ["a.other.example", "b.other.example", "host-0.york.corp.example"]);
        assert_eq!(reduce(1200), ["a.other.example", "b.other.example", "york.corp.example"]);
    }
}
