//! Ports and port ranges by protocol.

use std::{fmt, num::NonZeroU16, str::FromStr};

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Protocol {
    #[default]
    Tcp,
    Udp,
}

impl Protocol {
    /// Splits a final `/tcp` or `/udp` from `text`. Without one, the protocol is TCP.
    pub(crate) fn split_suffix(text: &str) -> (&str, Self) {
        match text.rsplit_once('/') {
            Some((start, suffix)) if suffix.eq_ignore_ascii_case("udp") => (start, Self::Udp),
            Some((start, suffix)) if suffix.eq_ignore_ascii_case("tcp") => (start, Self::Tcp),
            _ => (text, Self::Tcp),
        }
    }

    pub(crate) fn get_suffix(self) -> &'static str {
        if self == Self::Udp { "/udp" } else { "" }
    }
}

/// `FIRST[-LAST][/tcp|/udp]`, where both ends are included.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PortRange {
    pub protocol: Protocol,
    pub first: u16,
    pub last: u16,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid port {0:?}: expected a port from 1 to 65535 or an ascending range, as in 443, \"8000-8099\" or \"53/udp\""
)]
pub struct PortRangeError(String);

impl PortRange {
    pub fn from_port(protocol: Protocol, port: u16) -> Self {
        Self { protocol, first: port, last: port }
    }

    pub fn contains(self, protocol: Protocol, port: u16) -> bool {
        self.overlaps(Self::from_port(protocol, port))
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.protocol == other.protocol && self.first <= other.last && other.first <= self.last
    }
}

impl FromStr for PortRange {
    type Err = PortRangeError;

    fn from_str(text: &str) -> Result<Self, PortRangeError> {
        let (ports, protocol) = Protocol::split_suffix(text.trim());
        let (first, last) = ports.split_once('-').unwrap_or((ports, ports));
        match [first, last].map(|port| port.trim().parse::<NonZeroU16>()) {
            [Ok(first), Ok(last)] if first <= last => Ok(Self { protocol, first: first.get(), last: last.get() }),
            _ => Err(PortRangeError(text.chars().take(32).collect())),
        }
    }
}

impl fmt::Display for PortRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.first)?;
        if self.last != self.first {
            write!(formatter, "-{}", self.last)?;
        }
        formatter.write_str(self.protocol.get_suffix())
    }
}

/// Returns `ranges` as `[80, 8000-8099, 53/udp]`.
pub fn format_port_ranges(ranges: &[PortRange]) -> String {
    format!("[{}]", ranges.iter().map(PortRange::to_string).collect::<Vec<_>>().join(", "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_have_one_canonical_form() {
        for (text, expected) in [("80", "80"), ("80/TCP", "80"), (" 1 - 65535/Udp", "1-65535/udp"), ("7-7", "7")] {
            assert_eq!(text.parse::<PortRange>().unwrap().to_string(), expected);
        }
        for text in ["", "0", "65536", "9-8", "1-", "-1", "1-2-3", "80/sctp", "udp/53", "80,443", "http"] {
            assert!(text.parse::<PortRange>().is_err(), "{text}");
        }
    }
}
