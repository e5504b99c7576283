//! Maps the host names and usernames that applications send to services and circuits.

use std::{
    hash::{DefaultHasher, Hasher},
    net::IpAddr,
};

use weir_directory::Name;

pub const DOMAIN_SUFFIX: &str = ".weir";

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Target {
    pub service: Name,
    pub isolation_key: u64,
}

impl Target {
    /// Distinct usernames select distinct circuits. The empty one selects the default circuit.
    pub fn new(service: Name, username: &[u8]) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(username);
        Self { service, isolation_key: if username.is_empty() { 0 } else { hasher.finish() } }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    #[error("expected a service's NAME or NAME.weir, not an IP address")]
    IpAddress,
    #[error("expected a service's NAME or NAME.weir")]
    InvalidName,
}

/// Accepts `NAME` and `NAME.weir`, in any letter case and with an optional trailing dot.
pub fn parse_service(host: &str) -> Result<Name, HostError> {
    let host = normalize_host(host);
    if host.parse::<IpAddr>().is_ok() {
        return Err(HostError::IpAddress);
    }
    host.strip_suffix(DOMAIN_SUFFIX).unwrap_or(&host).parse().map_err(|_| HostError::InvalidName)
}

/// Returns `host` in lowercase, without a trailing dot and without the brackets of an IPv6 address.
pub fn normalize_host(host: &str) -> String {
    let address = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    address.or(host.strip_suffix('.')).unwrap_or(host).to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_selects_the_same_service() {
        for host in ["git.paris", "git.paris.", "git.paris.weir", "Git.Paris.WEIR."] {
            assert_eq!(parse_service(host).unwrap().as_str(), "git.paris", "{host}");
        }
        assert_eq!(parse_service("weir").unwrap().as_str(), "weir");
    }

    #[test]
    fn addresses_and_malformed_names_are_refused() {
        for host in ["127.0.0.1", "::1", "[::1]"] {
            assert_eq!(parse_service(host), Err(HostError::IpAddress), "{host}");
        }
        for host in ["", ".", ".weir", "a b.weir", "a\0.weir", "é.weir", &"a".repeat(65)] {
            assert_eq!(parse_service(host), Err(HostError::InvalidName), "{host}");
        }
    }

    #[test]
    fn username_selects_the_isolation_key() {
        let get_key = |username: &[u8]| Target::new("ssh".parse().unwrap(), username).isolation_key;
        assert_eq!(get_key(b""), 0);
        assert_eq!(get_key(b"a"), get_key(b"a"));
        assert_ne!(get_key(b"a"), get_key(b"b"));
    }
}
