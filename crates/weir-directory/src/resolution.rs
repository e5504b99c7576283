//! What a destination means in one version of the directory. The client and the connector must agree on it.
//!
//! Of the entries that match a host and have the port, the most specific one wins: a name before the longest suffix,
//! and the longest prefix among subnets. The controller refuses two entries with the same pattern and a common port.

use std::{collections::HashMap, fmt, net::SocketAddr};

use crate::{
    DOMAIN_SUFFIX, Destination, Directory, GroupId, HostEntry, HostPattern, Name, PortRange, Protocol, RecordType,
    Service, format_port_ranges,
};

/// SSH, Telnet, SMB, RTSP, RDP and VNC. Their connections are users' sessions, and no pool reuses them for later requests.
const SESSION_PORTS: [u16; 6] = [22, 23, 445, 554, 3389, 5900];

/// For each pattern, the services that list it, each with the ports of that entry.
pub(crate) type HostIndex = HashMap<HostPattern, Vec<(Name, Vec<PortRange>)>>;

/// The destination's host exists, but its port selects no service.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct PortError {
    destination: Destination,
    /// Not empty.
    ports: Vec<PortRange>,
}

impl fmt::Display for PortError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (host, mut example) = (self.destination.host(), self.destination.clone());
        (example.port, example.protocol) = (Some(self.ports[0].first), self.ports[0].protocol);
        match self.ports[..] {
            [port] if port.first == port.last => {
                write!(formatter, "{host} has a service only on port {port}; use {example}")
            }
            _ => {
                let ports = format_port_ranges(&self.ports);
                write!(formatter, "{host} has services on the ports {ports}; name one, as in {example}")
            }
        }
    }
}

impl Directory {
    /// The first call builds it, because a connector checks every stream against each new directory.
    fn get_host_index(&self) -> &HostIndex {
        self.host_index.get_or_init(|| {
            let mut index = HostIndex::new();
            for (name, service) in self.contents.services.iter() {
                for entry in &service.hosts {
                    index
                        .entry(entry.pattern.clone())
                        .or_default()
                        .push((name.clone(), service.list_entry_ports(entry)));
                }
            }
            index
        })
    }

    pub fn has_pattern(&self, pattern: &HostPattern) -> bool {
        self.get_host_index().contains_key(pattern)
    }

    /// Iterates over the entries of each listed pattern that matches `host`, from the most specific one.
    fn match_patterns(&self, host: &str) -> impl Iterator<Item = &[(Name, Vec<PortRange>)]> {
        HostPattern::list_matching(host).filter_map(|pattern| self.get_host_index().get(&pattern).map(Vec::as_slice))
    }

    /// Like [`Self::match_host`], for the name of a DNS record. `_ldap._tcp.corp.example` also belongs to `corp.example`.
    pub fn match_record_name(&self, name: &str) -> impl Iterator<Item = &(Name, Vec<PortRange>)> {
        let last_attribute = name.rsplit_once("._").map(|(_, rest)| rest).or(name.strip_prefix('_'));
        let owner = last_attribute.and_then(|rest| rest.split_once('.')).map(|(_, owner)| owner);
        // The wildcards that match `owner` also match `name`.
        let mut patterns = HostPattern::list_matching(name);
        let names = patterns.next().into_iter().chain(owner.map(|owner| HostPattern::Name(owner.into())));
        names.chain(patterns).filter_map(|pattern| self.get_host_index().get(&pattern)).flatten()
    }

    /// Returns a service of `groups` that has `name`, and the destination by which its site is asked for the records.
    pub fn create_record_query(
        &self,
        name: &str,
        record_type: RecordType,
        groups: &[GroupId],
    ) -> Option<(Name, Destination)> {
        self.match_record_name(name).flat_map(|(_, ports)| ports).find_map(|range| {
            let destination = Destination::from_record_name(name, range.first, record_type).ok()?;
            let destination = destination.with_protocol(range.protocol);
            let service = self.resolve_destination(&destination)?;
            self.authorize(groups, service.as_str()).is_ok().then_some((service, destination))
        })
    }

    /// Whether `destination` is a record query that `groups` may make, for a name that `service` has too. A client of
    /// 0.3.0 selects the shorter of two nested wildcards.
    pub fn allows_record_query(&self, destination: &Destination, service: &Name, groups: &[GroupId]) -> bool {
        destination.record_type.is_some()
            && self.match_record_name(destination.host()).any(|(name, _)| name == service)
            && self.resolve_destination(destination).is_some_and(|it| self.authorize(groups, it.as_str()).is_ok())
    }

    /// Iterates over the services whose `hosts` match `host`, each with the ports of that entry, from the most specific
    /// one. `host` is in the form of [`Destination::host`].
    pub fn match_host(&self, host: &str) -> impl Iterator<Item = &(Name, Vec<PortRange>)> {
        self.match_patterns(host).flatten()
    }

    /// Returns the service whose `hosts` match `destination`. Without a port, only one service may have the most
    /// specific pattern, and no service may have that name. `None` leaves `destination` to the service of that name,
    /// which accepts its port or does not exist.
    pub fn find_host(&self, destination: &Destination) -> Result<Option<&Name>, PortError> {
        let (host, protocol) = (destination.host(), destination.protocol);
        let has_port = |(_, ports): &&(Name, Vec<PortRange>)| {
            destination.port.is_some_and(|port| ports.iter().any(|range| range.contains(protocol, port)))
        };
        if destination.record_type.is_some() {
            return Ok(self.match_record_name(host).find(has_port).map(|(service, _)| service));
        }
        let name = host.strip_suffix(DOMAIN_SUFFIX).unwrap_or(host);
        let named = self.contents.services.get(name).filter(|_| destination.get_address().is_none());
        let selected = match destination.port {
            Some(_) => self.match_host(host).find(has_port),
            None if named.is_some() => None,
            None => self.match_patterns(host).next().and_then(|entries| {
                let has_protocol = |(_, ports): &&(_, Vec<PortRange>)| ports.iter().any(|it| it.protocol == protocol);
                let mut entries = entries.iter().filter(has_protocol);
                entries.next().filter(|(first, _)| entries.all(|(service, _)| service == first))
            }),
        };
        if selected.is_some() || named.is_some_and(|service| service.accepts_port(protocol, destination.port)) {
            return Ok(selected.map(|(service, _)| service));
        }
        let listed_ports: Vec<_> = self.match_host(host).flat_map(|(_, ports)| ports).copied().collect();
        let own_ports = named.into_iter().flat_map(Service::list_ports).filter(|it| !listed_ports.contains(it));
        let ports: Vec<_> = own_ports.chain(listed_ports.clone()).collect();
        if ports.is_empty() { Ok(None) } else { Err(PortError { destination: destination.clone(), ports }) }
    }

    /// Returns the service that has an entry for exactly `address`, with its port. A wider subnet does not count.
    pub fn find_single_address(&self, address: SocketAddr, protocol: Protocol) -> Option<&Name> {
        let entries = self.get_host_index().get(&HostPattern::Subnet(address.ip().to_canonical().into()))?;
        let has_port = |ports: &[PortRange]| ports.iter().any(|range| range.contains(protocol, address.port()));
        entries.iter().find(|(_, ports)| has_port(ports)).map(|(service, _)| service)
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = (&Name, &HostEntry)> {
        self.contents.services.iter().flat_map(|(name, service)| service.hosts.iter().map(move |host| (name, host)))
    }

    /// Returns the name of the service that `destination` means, which need not exist.
    pub fn resolve_destination(&self, destination: &Destination) -> Option<Name> {
        self.find_host(destination).ok()?.cloned().or_else(|| destination.to_service_name())
    }

    /// Whether `destination` still leads to `service`. A host without a port does so although another service has come
    /// to share its pattern.
    pub fn is_destination_of(&self, destination: &Destination, service: &Name) -> bool {
        let lists_host = || {
            let mut entries = self.match_patterns(destination.host()).next().into_iter().flatten();
            entries.any(|(name, _)| name == service)
        };
        self.resolve_destination(destination)
            .map_or_else(|| destination.port.is_none() && lists_host(), |it| it == *service)
    }

    /// Whether a stream that was opened to `service` by `destination` must carry no further request, because that name
    /// now means something else. A change of the service's own port does not count.
    pub fn is_stream_outdated(&self, destination: &Destination, service: &Name) -> bool {
        let Some(entry) = self.contents.services.get(service.as_str()) else { return true };
        let port = destination.port.filter(|&port| port != 0).or(entry.ports.is_empty().then_some(entry.port));
        // An address does not move, so its removal withdraws the access.
        let is_session = destination.get_address().is_none() && port.is_some_and(|port| SESSION_PORTS.contains(&port));
        let is_own_name = destination.to_service_name().as_ref() == Some(service)
            && !matches!(self.find_host(destination), Ok(Some(_)));
        !(entry.keep_streams.unwrap_or(is_session) || is_own_name || self.is_destination_of(destination, service))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A service with the port 1 has the ports 1-1000 and 53/udp.
    fn create_directory(services: &[(&str, u16, &[&str])]) -> Directory {
        let mut contents = crate::Contents::default();
        for &(name, port, hosts) in services {
            let hosts = hosts.iter().map(|host| host.parse().unwrap()).collect();
            let ports = ["1-1000", "53/udp"].iter().filter(|_| port == 1).map(|it| it.parse().unwrap()).collect();
            let service = Service { hosts, ports, ..Service::new("york".parse().unwrap(), port, Vec::new()) };
            contents.services.insert(name.parse().unwrap(), service);
        }
        crate::Authority::new([1; 32].into(), Vec::new()).sign_directory(contents, 1, 0, 0)
    }

    #[test]
    fn name_without_a_port_means_the_service_of_that_name() {
        let directory = create_directory(&[("git", 443, &[]), ("git-ssh", 22, &["git:22", "code:22"])]);
        for (text, expected) in
            [("git", None), ("git:443", None), ("git:22", Some("git-ssh")), ("code", Some("git-ssh"))]
        {
            assert_eq!(directory.find_host(&text.parse().unwrap()).unwrap().map(Name::as_str), expected, "{text}");
        }
        assert_eq!(
            format_port_ranges(&directory.find_host(&"git:81".parse().unwrap()).unwrap_err().ports),
            "[443, 22]"
        );
    }

    #[test]
    fn service_name_accepts_only_the_ports_of_its_service() {
        let directory = create_directory(&[("ftp", 21, &[]), ("web", 80, &[]), ("app", 8443, &["app.example:443"])]);
        for (name, expected) in [("ftp", &[0, 21][..]), ("web", &[0, 80]), ("app", &[0, 22, 80, 443, 8443])] {
            for host in [name.into(), format!("{name}{DOMAIN_SUFFIX}")] {
                let resolve = |port| directory.resolve_destination(&Destination::new(&host, port).unwrap());
                let accepted: Vec<_> = (0..=u16::MAX).filter(|&port| resolve(Some(port)).is_some()).collect();
                assert_eq!((&accepted[..], resolve(None).unwrap().as_str()), (expected, name), "{host}");
            }
        }
        let error = directory.find_host(&"ftp.weir:50000".parse().unwrap()).unwrap_err();
        assert_eq!(error.to_string(), "ftp.weir has a service only on port 21; use ftp.weir:21");
    }

    #[test]
    fn stream_is_outdated_if_its_host_has_left_a_service_that_does_not_keep_streams() {
        let directory = create_directory(&[("web", 81, &["kept:80"]), ("shell", 22, &[]), ("new", 80, &["web:80"])]);
        for (destination, service, expected) in [
            ("kept:80", "web", false),
            ("web.weir:8080", "web", false),
            ("web:8080", "web", false),
            ("web:80", "web", true),
            ("removed:80", "web", true),
            ("removed:22", "web", false),
            ("removed", "shell", false),
            ("removed:443", "shell", true),
        ] {
            let is_outdated = directory.is_stream_outdated(&destination.parse().unwrap(), &service.parse().unwrap());
            assert_eq!(is_outdated, expected, "{destination}");
        }
    }

    #[test]
    fn most_specific_entry_with_the_port_wins() {
        let directory = create_directory(&[
            ("all", 1, &["*.example", "10.0.0.0/8", "fd00::/8"]),
            ("plant", 502, &["*.plant.example", "10.1.0.0/16"]),
            ("payroll", 443, &["pay.plant.example", "10.1.0.7"]),
            ("payroll-ssh", 22, &["pay.plant.example"]),
        ]);
        for (expected, destinations) in [
            (Some("payroll"), &["pay.plant.example:443", "10.1.0.7", "[::ffff:10.1.0.7]:443"][..]),
            (Some("plant"), &["pay.plant.example:502", "a.b.plant.example", "10.1.0.7:502", "10.1.255.255"]),
            (Some("all"), &["plant.example:502", "pay.plant.example:80", "10.2.0.0:502", "[fd00::1]:53/udp"]),
            (None, &["pay.plant.example", "a.example:1001", "a.example:54/udp", "11.0.0.0:80", "plant.weir:502/udp"]),
        ] {
            for text in destinations {
                let destination = text.parse().unwrap();
                assert_eq!(directory.resolve_destination(&destination).as_ref().map(Name::as_str), expected, "{text}");
                let is_wide = directory.is_destination_of(&destination, &"all".parse().unwrap());
                assert_eq!(is_wide, expected == Some("all"), "{text}");
            }
        }
        for text in ["example:80", "notexample:80"] {
            assert_eq!(directory.find_host(&text.parse().unwrap()), Ok(None), "{text}");
        }
    }

    #[test]
    fn record_query_needs_a_service_that_has_the_name() {
        let directory = create_directory(&[("domain", 445, &["corp.example"]), ("plant", 1, &["*.plant.example"])]);
        for (text, expected) in [
            ("_ldap._tcp.dc._msdcs.corp.example:445/srv", Some("domain")),
            ("corp.example:445/txt", Some("domain")),
            ("_sip._udp.plant.example:53/udp/srv", Some("plant")),
            ("_ldap._tcp.other.corp.example:445/srv", None),
            ("_ldap._tcp.corp.example:1/srv", None),
            ("domain:445/txt", None),
        ] {
            let destination: Destination = text.parse().unwrap();
            assert_eq!(destination.to_string(), text);
            assert_eq!(directory.resolve_destination(&destination).as_ref().map(Name::as_str), expected, "{text}");
        }
    }

    #[test]
    fn record_query_goes_to_the_most_specific_entry() {
        let directory = create_directory(&[
            ("parent", 445, &["*.corp.example"]),
            ("child", 445, &["*.leeds.corp.example", "*.york.corp.example"]),
            ("domain", 445, &["york.corp.example"]),
        ]);
        for (name, expected) in [
            ("_ldap._tcp.corp.example", "parent"),
            ("_ldap._tcp.leeds.corp.example", "child"),
            ("_ldap._tcp.dc._msdcs.leeds.corp.example", "child"),
            ("_ldap._tcp.york.corp.example", "domain"),
            ("leeds.corp.example", "parent"),
        ] {
            let destination = format!("{name}:445/srv").parse().unwrap();
            assert_eq!(directory.resolve_destination(&destination).unwrap().as_str(), expected, "{name}");
        }
    }

    #[test]
    fn record_query_at_a_wider_service_needs_access_to_the_most_specific_one() {
        let services = [("parent", 445, &["*.corp.example"][..]), ("child", 445, &["*.leeds.corp.example"])];
        let (mut contents, group) = (create_directory(&services).contents().clone(), GroupId(1));
        let mut child = contents.services.get("child").unwrap().clone();
        child.allowed_groups.push(group);
        contents.services.insert("child".parse().unwrap(), child);
        let directory = crate::Authority::new([1; 32].into(), Vec::new()).sign_directory(contents, 1, 0, 0);
        let is_allowed = |text: &str, service: &str, groups: &[GroupId]| {
            directory.allows_record_query(&text.parse().unwrap(), &service.parse().unwrap(), groups)
        };
        assert!(is_allowed("_ldap._tcp.leeds.corp.example:445/srv", "parent", &[group]));
        assert!(!is_allowed("_ldap._tcp.leeds.corp.example:445/srv", "parent", &[]));
        assert!(!is_allowed("_ldap._tcp.leeds.corp.example:445/srv", "other", &[group]));
        assert!(!is_allowed("dc.leeds.corp.example:445", "parent", &[group]));
    }

    #[test]
    fn session_ends_when_its_address_leaves_the_service() {
        let directory = create_directory(&[("shell", 22, &["10.1.0.0/16"])]);
        let is_outdated = |text: &str| directory.is_stream_outdated(&text.parse().unwrap(), &"shell".parse().unwrap());
        assert_eq!(["10.1.0.1:22", "10.2.0.1:22"].map(is_outdated), [false, true]);
    }
}
