//! A service's entry in the directory, and what a connector knows about it.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Destination, GroupId, HostEntry, HostPattern, Name, PortRange, Protocol};

/// What ssh and an `http://` URL pass on when their user has named no port.
const IMPLICIT_PORTS: [u16; 2] = [22, 80];
/// A lower port is assigned to a protocol, so a request for another one means another protocol.
const FIRST_USER_PORT: u16 = 1024;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    pub site: Name,
    /// The port that applications are told to use, and that a target's port replaces.
    pub port: u16,
    /// Members of any of these groups may connect. Nobody else may.
    pub allowed_groups: Vec<GroupId>,
    /// The service's real names and addresses.
    pub hosts: Vec<HostEntry>,
    /// Replaces the network's value for the service's streams.
    pub roaming_timeout: Option<Duration>,
    /// Whether open streams outlast the move of the host that they were opened by. `None` leaves that to the port.
    pub keep_streams: Option<bool>,
    /// All ports, starting with `port`. It is empty if the only one is the TCP port `port`.
    pub ports: Vec<PortRange>,
    /// What a connector dials unless its file has a target. Without either, it dials the host that was asked for.
    /// In a directory it may be a placeholder: see [`crate::Contents::get_target`].
    pub target: Option<TargetAddress>,
}

/// A host name, an IPv4 address, or an IPv6 address without brackets.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetAddress {
    pub host: String,
    pub port: Option<u16>,
}

impl fmt::Display for TargetAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]", self.host)?,
            false => formatter.write_str(&self.host)?,
        }
        self.port.map_or(Ok(()), |port| write!(formatter, ":{port}"))
    }
}

impl Service {
    /// Creates a service that has no optional field.
    pub fn new(site: Name, port: u16, allowed_groups: Vec<GroupId>) -> Self {
        let (hosts, ports, roaming_timeout, keep_streams, target) = Default::default();
        Self { site, port, allowed_groups, hosts, roaming_timeout, keep_streams, ports, target }
    }

    pub fn list_ports(&self) -> impl Iterator<Item = PortRange> {
        let only_port = self.ports.is_empty().then_some(PortRange::from_port(Protocol::Tcp, self.port));
        self.ports.iter().copied().chain(only_port)
    }

    /// Returns the ports on which `entry` leads to this service.
    pub fn list_entry_ports(&self, entry: &HostEntry) -> Vec<PortRange> {
        entry.port.map_or_else(|| self.list_ports().collect(), |port| vec![PortRange::from_port(Protocol::Tcp, port)])
    }

    pub fn has_port(&self, protocol: Protocol, port: u16) -> bool {
        self.list_ports().any(|range| range.contains(protocol, port))
    }

    pub fn get_default_port(&self, protocol: Protocol) -> Option<u16> {
        self.list_ports().find(|range| range.protocol == protocol).map(|range| range.first)
    }

    /// Whether `NAME.weir` can lead to a TCP port. It cannot if the service has only wildcards and subnets, and no target.
    pub fn has_default_host(&self) -> bool {
        let has_host = self.target.is_some() || self.hosts.is_empty() || self.find_default_entry().is_some();
        has_host && self.get_default_port(Protocol::Tcp).is_some()
    }

    /// Whether all of its streams go to one host, even if a connector's file has no target for it.
    pub fn has_single_host(&self) -> bool {
        let is_single =
            |entry: &HostEntry| entry.pattern == self.hosts[0].pattern && entry.pattern.get_single_host().is_some();
        self.target.is_some() || self.hosts.iter().all(is_single)
    }

    /// Whether `destination` is a name that only its client has chosen: no entry of this service, which is called `name`,
    /// has it, or only a wildcard.
    pub fn is_name_unlisted(&self, name: &Name, destination: &Destination) -> bool {
        match self.find_matching_entry(destination) {
            Some(entry) => matches!(entry.pattern, HostPattern::Suffix(_)),
            None => destination.get_address().is_none() && destination.to_service_name().as_ref() != Some(name),
        }
    }

    /// Whether a program that asks for `port` under the service's own name means this service. 0 is no port.
    pub(crate) fn accepts_port(&self, protocol: Protocol, port: Option<u16>) -> bool {
        let Some(port) = port.filter(|&port| port != 0) else { return self.get_default_port(protocol).is_some() };
        let is_implicit = IMPLICIT_PORTS.contains(&port) && self.ports.is_empty() && self.port >= FIRST_USER_PORT;
        self.has_port(protocol, port)
            || (protocol == Protocol::Tcp && (is_implicit || self.hosts.iter().any(|host| host.port == Some(port))))
    }

    /// Returns the most specific entry that has the host and the port of `destination`.
    fn find_matching_entry(&self, destination: &Destination) -> Option<&HostEntry> {
        HostPattern::list_matching(destination.host()).find_map(|pattern| self.find_entry(&pattern, Some(destination)))
    }

    /// For a `destination` that names no port, the entry with the service's default port comes first.
    fn find_entry(&self, pattern: &HostPattern, destination: Option<&Destination>) -> Option<&HostEntry> {
        let entries = self.hosts.iter().filter(|it| it.pattern == *pattern && self.has_entry_port(it, destination));
        entries.min_by_key(|entry| entry.port.is_some_and(|port| port != self.port))
    }

    /// Any port of the protocol serves a `destination` that names none.
    fn has_entry_port(&self, entry: &HostEntry, destination: Option<&Destination>) -> bool {
        let protocol = destination.map_or(Protocol::Tcp, |it| it.protocol);
        let port = destination.and_then(|it| it.port).filter(|&port| port != 0);
        self.list_entry_ports(entry).iter().any(|range| range.contains(protocol, port.unwrap_or(range.first)))
    }

    fn find_default_entry(&self) -> Option<&HostEntry> {
        self.hosts.iter().find(|entry| entry.pattern.get_single_host().is_some())
    }

    /// Returns the host and port that a connector dials for `destination`, or for `NAME.weir` without one. `name` is the
    /// service's, and `target` the one in effect. `None` means that the destination leads to no host of this service.
    pub fn select_address(
        &self,
        name: &Name,
        target: Option<&TargetAddress>,
        destination: Option<&Destination>,
    ) -> Option<TargetAddress> {
        let protocol = destination.map_or(Protocol::Tcp, |it| it.protocol);
        let requested_port = destination.and_then(|it| it.port).filter(|&port| port != 0);
        let own_port = requested_port.filter(|&port| self.has_port(protocol, port));
        let matched = destination.and_then(|it| self.find_matching_entry(it));
        let is_own_name = |it: &Destination| it.to_service_name().as_ref() == Some(name);
        if matched.is_none() && destination.is_some_and(|it| !is_own_name(it) || !self.accepts_port(protocol, it.port))
        {
            return None;
        }
        // Under the service's own name, a port that only an entry has means that entry.
        let has_requested_port = |entry: &&HostEntry| entry.port.is_some() && entry.port == requested_port;
        let port_entry = self.hosts.iter().find(has_requested_port).filter(|_| own_port.is_none());
        let service_port = own_port.or(self.get_default_port(protocol));
        if let Some(target) = target {
            let port = match matched.or(port_entry).and_then(|entry| entry.port) {
                Some(entry_port) => target.port.unwrap_or(entry_port),
                None => {
                    let port = service_port.unwrap_or(self.port);
                    target.port.filter(|_| port == self.port).unwrap_or(port)
                }
            };
            return Some(TargetAddress { host: target.host.clone(), port: Some(port) });
        }
        let is_selected =
            |entry: &&HostEntry| entry.pattern.get_single_host().is_some() && self.has_entry_port(entry, destination);
        let entry = matched.or_else(|| self.find_entry(&self.hosts.iter().find(is_selected)?.pattern, destination));
        let entry = entry.or_else(|| self.find_default_entry().filter(|_| port_entry.is_none()))?;
        let host = if matched.is_some() { destination?.host().into() } else { entry.pattern.get_single_host()? };
        let port = if entry.port.is_some() { entry.port.filter(|_| protocol == Protocol::Tcp) } else { service_port };
        Some(TargetAddress { host, port: Some(port?) })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceHealth {
    /// The first check has not finished.
    Unknown,
    Healthy,
    Down,
    /// The topology has the service, and the connector has neither a target nor `allowed_networks` for it.
    NotConfigured,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connector_dials_the_target_or_the_requested_host() {
        let service = Service {
            ports: ["21", "50000-50099", "69/udp"].map(|it| it.parse().unwrap()).into(),
            hosts: ["*.corp", "ftp.corp", "old.example:2121", "10.0.0.0/8"].map(|it| it.parse().unwrap()).into(),
            ..Service::new("york".parse().unwrap(), 21, Vec::new())
        };
        let target = TargetAddress { host: "fd00::1".into(), port: Some(8021) };
        let name = "ftp".parse().unwrap();
        for (destination, expected, expected_with_target) in [
            ("a.corp:50001", "a.corp:50001", "[fd00::1]:50001"),
            ("10.9.8.7", "10.9.8.7:21", "[fd00::1]:8021"),
            ("10.9.8.7/udp", "10.9.8.7:69", "[fd00::1]:69"),
            ("old.example", "old.example:2121", "[fd00::1]:8021"),
            ("ftp.weir:2121", "old.example:2121", "[fd00::1]:8021"),
            ("ftp.weir:50099", "ftp.corp:50099", "[fd00::1]:50099"),
        ] {
            let select = |target| {
                service.select_address(&name, target, Some(&destination.parse().unwrap())).unwrap().to_string()
            };
            assert_eq!([select(None), select(Some(&target))], [expected, expected_with_target], "{destination}");
        }
        for destination in ["unlisted.example:21", "unlisted.example", "a.corp:23", "ftp.weir:23", "other.weir:21"] {
            let select = |target| service.select_address(&name, target, Some(&destination.parse().unwrap()));
            assert_eq!([select(None), select(Some(&target))], [None, None], "{destination}");
        }
        let service = Service { hosts: vec!["*.corp".parse().unwrap()], ..service };
        assert_eq!((service.select_address(&name, None, None), service.has_default_host()), (None, false));
    }

    #[test]
    fn request_without_a_port_gets_the_default_port_in_any_order_of_entries() {
        let (name, target) = ("erp".parse().unwrap(), TargetAddress { host: "10.0.0.1".into(), port: None });
        for hosts in [["erp.corp:8443", "erp.corp"], ["erp.corp", "erp.corp:8443"], ["erp.corp:8443", "erp.corp:443"]] {
            let hosts = hosts.map(|it| it.parse().unwrap()).into();
            let service = Service { hosts, ..Service::new("york".parse().unwrap(), 443, Vec::new()) };
            for (destination, port) in [("erp.corp", 443), ("erp.weir", 443), ("erp.corp:8443", 8443)] {
                for target in [None, Some(&target)] {
                    let address = service.select_address(&name, target, Some(&destination.parse().unwrap()));
                    assert_eq!(address.unwrap().port, Some(port), "{destination}, {target:?}, {:?}", service.hosts);
                }
            }
        }
    }
}
