//! The names by which applications ask for a service.

use std::{fmt, net::IpAddr, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Directory, Name};

pub const DOMAIN_SUFFIX: &str = ".weir";
const MAX_HOST_LENGTH: usize = 253;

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

/// A host name is listed, but the destination's port selects none of its services.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{host} has services on the ports {ports:?}; name one, as in {host}:{}", ports[0])]
pub struct PortError {
    host: String,
    ports: Vec<u16>,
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
    /// no service may have that name.
    pub fn find_host(&self, destination: &Destination) -> Result<Option<&Name>, PortError> {
        let is_service_name = self.contents.services.get(&destination.host).is_some();
        if destination.host.ends_with(DOMAIN_SUFFIX) || (is_service_name && destination.port.is_none()) {
            return Ok(None);
        }
        let listed = self.get_host_entries(&destination.host);
        let selected = match destination.port {
            Some(_) => listed.iter().find(|(_, host)| host.port == destination.port),
            None => listed.first().filter(|(first, _)| listed.iter().all(|(service, _)| service == first)),
        };
        if selected.is_some() || listed.is_empty() || is_service_name {
            return Ok(selected.map(|(service, _)| service));
        }
        Err(PortError {
            host: destination.host.clone(),
            ports: listed.iter().flat_map(|(_, host)| host.port).collect(),
        })
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = (&Name, &Destination)> {
        self.contents.services.iter().flat_map(|(name, service)| service.hosts.iter().map(move |host| (name, host)))
    }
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

    #[test]
    fn name_without_a_port_means_the_service_of_that_name() {
        let mut contents = crate::Contents::default();
        for (name, hosts) in [("git", &[][..]), ("git-ssh", &["git:22", "code:22"])] {
            let hosts = hosts.iter().map(|host| host.parse().unwrap()).collect();
            let service = crate::Service { site: "york".parse().unwrap(), port: 22, allowed_groups: Vec::new(), hosts };
            contents.services.insert(name.parse().unwrap(), service);
        }
        let directory = crate::Authority::new([1; 32].into(), Vec::new()).sign_directory(contents, 1, 0, 0);
        for (text, expected) in
            [("git", None), ("git:443", None), ("git:22", Some("git-ssh")), ("code", Some("git-ssh"))]
        {
            assert_eq!(directory.find_host(&text.parse().unwrap()).unwrap().map(Name::as_str), expected, "{text}");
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
