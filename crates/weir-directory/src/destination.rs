//! The names by which applications ask for a service.

use std::{fmt, net::IpAddr, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Directory, Name, Service};

pub const DOMAIN_SUFFIX: &str = ".weir";
const MAX_HOST_LENGTH: usize = 253;
/// What ssh and an `http://` URL pass on when their user has named no port.
const IMPLICIT_PORTS: [u16; 2] = [22, 80];
/// A lower port is assigned to a protocol, so a request for another one means another protocol.
const FIRST_USER_PORT: u16 = 1024;

/// `HOST[:PORT]`, where `HOST` is a service's `NAME`, `NAME.weir` or one of its `hosts`. Only those need the port.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Destination {
    host: String,
    pub port: Option<u16>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DestinationError {
    #[error("expected a service's name or host name, not an IP address")]
    IpAddress,
    #[error("expected a service's name or host name, optionally with :PORT")]
    InvalidName,
}

/// The destination's name exists, but its port selects no service.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct PortError {
    host: String,
    ports: Vec<u16>,
}

impl fmt::Display for PortError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, ports } = self;
        match ports[..] {
            [port] => write!(formatter, "{host} has a service only on port {port}; use {host}:{port}"),
            _ => write!(formatter, "{host} has services on the ports {ports:?}; name one, as in {host}:{}", ports[0]),
        }
    }
}

impl Destination {
    /// Accepts any letter case and a trailing dot.
    pub fn new(host: &str, port: Option<u16>) -> Result<Self, DestinationError> {
        let host = normalize_host(host);
        if host.parse::<IpAddr>().is_ok() {
            Err(DestinationError::IpAddress)
        } else if host.len() <= MAX_HOST_LENGTH
            && host.starts_with(|first: char| first.is_ascii_alphanumeric())
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@+".contains(&byte))
        {
            Ok(Self { host, port })
        } else {
            Err(DestinationError::InvalidName)
        }
    }

    pub fn host(&self) -> &str {
        &self.host
    }

    /// Returns the service that the destination means if it is none of the directory's host names.
    pub fn to_service_name(&self) -> Option<Name> {
        self.host.strip_suffix(DOMAIN_SUFFIX).unwrap_or(&self.host).parse().ok()
    }
}

/// Returns `host` in lowercase, without a trailing dot and without the brackets of an IPv6 address.
pub fn normalize_host(host: &str) -> String {
    let address = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    address.or(host.strip_suffix('.')).unwrap_or(host).to_ascii_lowercase()
}

impl FromStr for Destination {
    type Err = DestinationError;

    fn from_str(text: &str) -> Result<Self, DestinationError> {
        match text.rsplit_once(':').filter(|_| normalize_host(text).parse::<IpAddr>().is_err()) {
            Some((host, port)) => Self::new(host, Some(port.parse().or(Err(DestinationError::InvalidName))?)),
            None => Self::new(text, None),
        }
    }
}

impl TryFrom<String> for Destination {
    type Error = DestinationError;

    fn try_from(text: String) -> Result<Self, DestinationError> {
        text.parse()
    }
}

impl From<Destination> for String {
    fn from(destination: Destination) -> Self {
        destination.to_string()
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.host)?;
        self.port.map_or(Ok(()), |port| write!(formatter, ":{port}"))
    }
}

impl Directory {
    /// Returns the service that lists `destination` among its `hosts`. Without a port, it must be the only one, and
    /// no service may have that name. `None` leaves `destination` to the service of that name, which accepts its port
    /// or does not exist.
    pub fn find_host(&self, destination: &Destination) -> Result<Option<&Name>, PortError> {
        let listed = self.get_host_entries(&destination.host);
        let name = destination.host.strip_suffix(DOMAIN_SUFFIX).unwrap_or(&destination.host);
        let named = self.contents.services.get(name);
        let selected = match destination.port {
            Some(_) => listed.iter().find(|(_, host)| host.port == destination.port),
            None if named.is_some() => None,
            None => listed.first().filter(|(first, _)| listed.iter().all(|(service, _)| service == first)),
        };
        let is_named = named.is_some_and(|service| destination.port.is_none_or(|port| accepts_port(service, port)));
        if selected.is_some() || is_named || (listed.is_empty() && named.is_none()) {
            return Ok(selected.map(|(service, _)| service));
        }
        let listed_ports = listed.iter().flat_map(|(_, host)| host.port);
        let own_port = named.map(|service| service.port).filter(|port| !listed_ports.clone().any(|it| it == *port));
        Err(PortError { host: destination.host.clone(), ports: own_port.into_iter().chain(listed_ports).collect() })
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = (&Name, &Destination)> {
        self.contents.services.iter().flat_map(|(name, service)| service.hosts.iter().map(move |host| (name, host)))
    }
}

/// Whether a program that asks for `port` under the name of `service` means that service. 0 is no port.
fn accepts_port(service: &Service, port: u16) -> bool {
    [0, service.port].contains(&port)
        || service.hosts.iter().any(|host| host.port == Some(port))
        || (IMPLICIT_PORTS.contains(&port) && service.port >= FIRST_USER_PORT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_selects_the_same_service() {
        let parse_service = |text: &str| text.parse::<Destination>().unwrap().to_service_name().unwrap();
        for text in ["git.paris", "git.paris.", "git.paris.weir", "Git.Paris.WEIR.", "git.paris.weir:22"] {
            assert_eq!(parse_service(text).as_str(), "git.paris", "{text}");
        }
        assert_eq!(parse_service("weir").as_str(), "weir");
    }

    fn create_directory(services: &[(&str, u16, &[&str])]) -> Directory {
        let mut contents = crate::Contents::default();
        for &(name, port, hosts) in services {
            let hosts = hosts.iter().map(|host| host.parse().unwrap()).collect();
            let service = Service { hosts, ..Service::new("york".parse().unwrap(), port, Vec::new()) };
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
        assert_eq!(directory.find_host(&"git:81".parse().unwrap()).unwrap_err().ports, [443, 22]);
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
            ("removed:2222", "shell", false),
        ] {
            let is_outdated = directory.is_stream_outdated(&destination.parse().unwrap(), &service.parse().unwrap());
            assert_eq!(is_outdated, expected, "{destination}");
        }
    }

    #[test]
    fn addresses_and_malformed_names_are_refused() {
        for text in ["127.0.0.1", "127.0.0.1:80", "::1", "[::1]", "[::1]:80"] {
            assert_eq!(text.parse::<Destination>(), Err(DestinationError::IpAddress), "{text}");
        }
        for text in ["", ".", ".weir", "a b.weir", "a\0.weir", "é.weir", "a:", "a:65536", "*.a", &"a".repeat(254)] {
            assert_eq!(text.parse::<Destination>(), Err(DestinationError::InvalidName), "{text}");
        }
    }
}
