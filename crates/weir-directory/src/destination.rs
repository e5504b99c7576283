//! The names and addresses by which applications ask for a service.

use std::{fmt, net::IpAddr, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Name, Protocol};

pub const DOMAIN_SUFFIX: &str = ".weir";
const MAX_HOST_LENGTH: usize = 253;

/// `HOST[:PORT][/udp]`, where `HOST` is a service's `NAME` or `NAME.weir`, or matches one of its `hosts`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Destination {
    host: String,
    pub port: Option<u16>,
    pub protocol: Protocol,
    /// Asks the site's DNS for the records of `host`. The port then only selects the service. In text it is a further
    /// suffix, such as `/srv`.
    pub record_type: Option<RecordType>,
    /// The port of the application's UDP socket. On the wire it follows a final semicolon, and it is not displayed.
    pub source_port: Option<u16>,
}

/// The value is the type's number in DNS.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecordType {
    A = 1,
    Txt = 16,
    Srv = 33,
}

impl RecordType {
    const ALL: [Self; 3] = [Self::A, Self::Txt, Self::Srv];

    fn get_suffix(self) -> &'static str {
        match self {
            Self::A => "/a",
            Self::Txt => "/txt",
            Self::Srv => "/srv",
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("expected a service's name, a host name or an IP address, optionally with :PORT")]
pub struct DestinationError;

impl Destination {
    /// Accepts any letter case and a trailing dot. The protocol is TCP.
    pub fn new(host: &str, port: Option<u16>) -> Result<Self, DestinationError> {
        let host = normalize_host(host);
        if let Ok(address) = host.parse() {
            return Ok(Self::from_address(address, port));
        }
        let is_valid = host.len() <= MAX_HOST_LENGTH
            && !host.ends_with('.')
            && host.starts_with(|first: char| first.is_ascii_alphanumeric())
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@+".contains(&byte));
        is_valid
            .then_some(Self { host, port, protocol: Protocol::Tcp, record_type: None, source_port: None })
            .ok_or(DestinationError)
    }

    /// Unlike a host's name, `name` may start with an underscore.
    pub fn from_record_name(name: &str, port: u16, record_type: RecordType) -> Result<Self, DestinationError> {
        let checked = Self::new(&name.replace('_', "a"), Some(port)).ok().filter(|it| it.get_address().is_none());
        Ok(Self { host: normalize_host(name), record_type: Some(record_type), ..checked.ok_or(DestinationError)? })
    }

    pub fn from_address(address: IpAddr, port: Option<u16>) -> Self {
        Self {
            host: address.to_canonical().to_string(),
            port,
            protocol: Protocol::Tcp,
            record_type: None,
            source_port: None,
        }
    }

    pub fn with_protocol(self, protocol: Protocol) -> Self {
        Self { protocol, ..self }
    }

    /// A name in lowercase, or an IP address in its canonical form without brackets.
    pub fn host(&self) -> &str {
        &self.host
    }

    pub fn get_address(&self) -> Option<IpAddr> {
        self.host.parse().ok()
    }

    /// Returns the service that the destination means if it matches no service's `hosts`.
    pub fn to_service_name(&self) -> Option<Name> {
        let name = self.host.strip_suffix(DOMAIN_SUFFIX).unwrap_or(&self.host);
        name.parse().ok().filter(|_| self.get_address().is_none() && self.record_type.is_none())
    }

    /// Whether a directory can give the destination to another service. `NAME.weir` always means `NAME`.
    pub fn may_move(&self) -> bool {
        !self.host.ends_with(DOMAIN_SUFFIX)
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
        let query = RecordType::ALL.into_iter().find_map(|it| Some((text.strip_suffix(it.get_suffix())?, it)));
        let (text, protocol) = Protocol::split_suffix(query.map_or(text, |(start, _)| start));
        if let Some((_, record_type)) = query {
            let (name, port) = text.rsplit_once(':').ok_or(DestinationError)?;
            let destination = Self::from_record_name(name, port.parse().or(Err(DestinationError))?, record_type)?;
            return Ok(destination.with_protocol(protocol));
        }
        let destination = match text.rsplit_once(':').filter(|_| normalize_host(text).parse::<IpAddr>().is_err()) {
            Some((host, port)) => Self::new(host, Some(port.parse().or(Err(DestinationError))?)),
            None => Self::new(text, None),
        };
        Ok(destination?.with_protocol(protocol))
    }
}

impl TryFrom<String> for Destination {
    type Error = DestinationError;

    fn try_from(text: String) -> Result<Self, DestinationError> {
        let Some((text, port)) = text.rsplit_once(';') else { return text.parse() };
        Ok(Self { source_port: Some(port.parse().or(Err(DestinationError))?), ..text.parse()? })
    }
}

impl From<Destination> for String {
    fn from(destination: Destination) -> Self {
        destination.source_port.map_or_else(|| destination.to_string(), |port| format!("{destination};{port}"))
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]", self.host)?,
            false => formatter.write_str(&self.host)?,
        }
        self.port.map_or(Ok(()), |port| write!(formatter, ":{port}"))?;
        write!(formatter, "{}{}", self.protocol.get_suffix(), self.record_type.map_or("", RecordType::get_suffix))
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
    fn address_has_one_form_and_names_no_service() {
        for (text, expected) in [
            ("10.0.0.1", "10.0.0.1"),
            ("[::FFFF:10.0.0.1]:80", "10.0.0.1:80"),
            ("FD00:0::1", "[fd00::1]"),
            ("[fd00::1]:53/udp", "[fd00::1]:53/udp"),
        ] {
            let destination: Destination = text.parse().unwrap();
            assert_eq!((destination.to_string(), destination.to_service_name()), (expected.into(), None));
        }
    }

    #[test]
    fn malformed_names_are_refused() {
        for text in ["", ".", ".weir", "a b.weir", "a\0.weir", "é.weir", "a:", "a:65536", "*.a", &"a".repeat(254)] {
            assert_eq!(text.parse::<Destination>(), Err(DestinationError), "{text}");
        }
    }
}
