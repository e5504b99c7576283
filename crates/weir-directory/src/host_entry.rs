//! The entries of a service's `hosts`: names, wildcard suffixes and subnets.

use std::{fmt, net::IpAddr, num::NonZeroU16, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Destination, normalize_host};

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum HostPattern {
    Name(String),
    /// `*.SUFFIX` matches the names of any depth below `SUFFIX`, and not `SUFFIX` itself.
    Suffix(String),
    /// A single address has the longest prefix.
    Subnet(IpNet),
}

/// `PATTERN[:PORT]`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct HostEntry {
    pub pattern: HostPattern,
    /// A TCP port that replaces the service's ports for this entry.
    pub port: Option<u16>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum HostEntryError {
    #[error(
        "invalid host {0:?}: expected a name, \"*.SUFFIX\", an IP address or a subnet such as \"10.1.0.0/16\", \
         optionally with :PORT"
    )]
    Malformed(String),
    #[error("invalid subnet \"{0}\": its address has host bits; write \"{subnet}\" or \"{address}\"", subnet = .0.trunc(), address = .0.addr())]
    HostBits(IpNet),
}

impl HostPattern {
    /// Returns the name or address if the pattern matches exactly one.
    pub fn get_single_host(&self) -> Option<String> {
        match self {
            Self::Name(name) => Some(name.clone()),
            Self::Subnet(subnet) if subnet.prefix_len() == subnet.max_prefix_len() => Some(subnet.addr().to_string()),
            _ => None,
        }
    }

    /// Iterates over every pattern that matches `host`, from the most specific one. `host` is in the form of
    /// [`Destination::host`].
    pub fn list_matching(host: &str) -> impl Iterator<Item = Self> {
        let address = host.parse::<IpAddr>().ok();
        let subnets = std::iter::successors(address.map(IpNet::from), IpNet::supernet).map(Self::Subnet);
        let suffixes = host.match_indices('.').map(|(index, _)| Self::Suffix(host[index + 1..].into()));
        let names = address.is_none().then(|| std::iter::once(Self::Name(host.into())).chain(suffixes));
        subnets.chain(names.into_iter().flatten())
    }
}

impl FromStr for HostEntry {
    type Err = HostEntryError;

    fn from_str(text: &str) -> Result<Self, HostEntryError> {
        let create_error = || HostEntryError::Malformed(text.chars().take(300).collect());
        if let Some((address, rest)) = text.split_once('/') {
            let (length, port) = rest.split_once(':').map_or((rest, None), |(length, port)| (length, Some(port)));
            let port = port.map(str::parse::<NonZeroU16>).transpose().map_err(|_| create_error())?;
            // The parser of `IpNet` would accept leading zeros, which other programs read as octal.
            let fields = normalize_host(address).parse::<IpAddr>().ok().zip(length.parse().ok());
            let subnet = fields.and_then(|(address, length)| IpNet::new(address, length).ok());
            let subnet = subnet.filter(|it| it.addr() == it.addr().to_canonical()).ok_or_else(create_error)?;
            if subnet != subnet.trunc() {
                return Err(HostEntryError::HostBits(subnet));
            }
            return Ok(Self { pattern: HostPattern::Subnet(subnet), port: port.map(u16::from) });
        }
        let suffix = text.strip_prefix("*.");
        let destination: Destination = suffix.unwrap_or(text).parse().map_err(|_| create_error())?;
        let pattern = match (destination.get_address(), suffix) {
            (Some(_), Some(_)) => return Err(create_error()),
            (Some(address), None) => HostPattern::Subnet(address.into()),
            (None, Some(_)) => HostPattern::Suffix(destination.host().into()),
            (None, None) => HostPattern::Name(destination.host().into()),
        };
        Ok(Self { pattern, port: destination.port })
    }
}

impl TryFrom<String> for HostEntry {
    type Error = HostEntryError;

    fn try_from(text: String) -> Result<Self, HostEntryError> {
        text.parse()
    }
}

impl From<HostEntry> for String {
    fn from(entry: HostEntry) -> Self {
        entry.to_string()
    }
}

impl fmt::Display for HostPattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => formatter.write_str(name),
            Self::Suffix(suffix) => write!(formatter, "*.{suffix}"),
            Self::Subnet(IpNet::V4(subnet)) if subnet.prefix_len() == 32 => subnet.addr().fmt(formatter),
            Self::Subnet(subnet) => subnet.fmt(formatter),
        }
    }
}

impl fmt::Display for HostEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.pattern.fmt(formatter)?;
        self.port.map_or(Ok(()), |port| write!(formatter, ":{port}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_have_one_canonical_form_that_parses_again() {
        for (text, expected) in [
            ("Git.Example.:22", "git.example:22"),
            ("*.Corp.Example.", "*.corp.example"),
            ("10.1.0.0/16:502", "10.1.0.0/16:502"),
            ("10.1.2.3/32", "10.1.2.3"),
            ("[FD00::1]:22", "fd00::1/128:22"),
            ("fd00:0::/8:22", "fd00::/8:22"),
            ("::ffff:10.1.2.3", "10.1.2.3"),
        ] {
            let entry: HostEntry = text.parse().unwrap();
            assert_eq!((entry.to_string(), expected.parse()), (expected.into(), Ok(entry)));
        }
    }

    #[test]
    fn ambiguous_entries_are_refused() {
        for text in ["*", "*.", "a.*.b", "*a.b", "*.10.0.0.1", "10.0.0.0/33", "010.0.0.0/8", "10.0/8", "a/8", "a/udp"] {
            assert_eq!(text.parse::<HostEntry>(), Err(HostEntryError::Malformed(text.into())));
        }
        let error = "10.1.2.3/16".parse::<HostEntry>().unwrap_err().to_string();
        assert!(error.ends_with("write \"10.1.0.0/16\" or \"10.1.2.3\""), "{error}");
    }
}
