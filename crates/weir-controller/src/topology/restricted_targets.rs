//! Finds the services whose target a connector refuses to some of their users, because another service restricts it.

use std::{collections::BTreeSet, net::IpAddr};

use weir_directory::{Directory, HostEntry, HostPattern, Name, PortRange, Service};

use crate::{account::Kind, snapshot::Snapshot};

/// Only a site can resolve a name, so a name counts if the restricting service lists it beside an address.
pub(crate) fn find_restricted_targets(snapshot: &Snapshot) -> BTreeSet<Name> {
    let directory = &snapshot.directory;
    let services = directory.contents().services.iter();
    let mut pairs: Vec<_> = services
        .flat_map(|(name, service)| list_restricting_services(directory, name, service).map(move |other| (name, other)))
        .collect();
    let (mut names, mut accounts) = (BTreeSet::new(), snapshot.accounts.iter());
    while !pairs.is_empty()
        && let Some((user, account)) = accounts.next()
    {
        if account.get_active_kind() == Some(Kind::Technician) {
            let mut groups = account.get_effective_groups();
            groups.extend(directory.contents().users.get(user.as_str()));
            let is_allowed = |service: &Name| directory.authorize(&groups, service.as_str()).is_ok();
            let restricted = pairs.extract_if(.., |(name, other)| is_allowed(name) && !is_allowed(other));
            names.extend(restricted.map(|(name, _)| name.clone()));
        }
    }
    names
}

/// Iterates over the services of the same site that list the target of `service`, and lack one of its groups.
fn list_restricting_services<'a>(
    directory: &'a Directory,
    name: &Name,
    service: &'a Service,
) -> impl Iterator<Item = &'a Name> + use<'a> {
    directory.contents().get_target(name, service).into_iter().flat_map(move |target| {
        let address = target.host.parse::<IpAddr>().ok().map(|address| address.to_canonical());
        let host = address.map_or_else(|| target.host.to_ascii_lowercase(), |address| address.to_string());
        let ports = list_target_ports(service, target.port);
        let is_restricting = |name: &&Name| {
            let Some(other) = directory.contents().services.get(name.as_str()) else { return false };
            let has_port = |entry: &&HostEntry| {
                other.list_entry_ports(entry).iter().any(|range| ports.iter().any(|port| port.overlaps(*range)))
            };
            let entries = || other.hosts.iter().filter(has_port).map(|entry| &entry.pattern);
            other.site == service.site
                && service.allowed_groups.iter().any(|group| !other.allowed_groups.contains(group))
                && entries().any(|pattern| pattern.get_single_host().as_ref() == Some(&host))
                && entries().any(|it| matches!(it, HostPattern::Subnet(_)) && it.get_single_host().is_some())
        };
        directory.match_host(&host).map(|(name, _)| name).filter(is_restricting).collect::<Vec<_>>()
    })
}

/// Returns the ports that [`Service::select_address`] can choose at a target whose port is `target_port`.
fn list_target_ports(service: &Service, target_port: Option<u16>) -> Vec<PortRange> {
    let mut ports = Vec::new();
    for range in service.list_ports() {
        match target_port.filter(|_| range.first == service.port) {
            Some(port) => {
                ports.push(PortRange::from_port(range.protocol, port));
                ports.extend((range.first < range.last).then(|| PortRange { first: range.first + 1, ..range }));
            }
            None => ports.push(range),
        }
    }
    let entries = service.hosts.iter().filter(|entry| entry.port.is_some() && target_port.is_none());
    ports.extend(entries.flat_map(|entry| service.list_entry_ports(entry)));
    ports
}
