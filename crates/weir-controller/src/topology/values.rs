//! The values that several tables of the topology file have, and the lines that its errors name.

use std::{
    net::{Ipv6Addr, SocketAddr},
    num::NonZeroU16,
    ops::RangeInclusive,
    time::Duration,
};

use serde::{Deserialize, Deserializer, de::Error};
use weir_enrollment::api::Refusal;

use crate::error::refuse_input;

/// The text of the file.
#[derive(Clone, Copy, Default)]
pub(super) struct Source<'a>(pub &'a str);

impl Source<'_> {
    pub fn refuse_at(self, offset: usize, message: String) -> Refusal {
        refuse_input(Some(self.find_line(offset)), message)
    }

    pub fn find_line(self, offset: usize) -> u64 {
        self.0.bytes().take(offset).filter(|byte| *byte == b'\n').count() as u64 + 1
    }
}

/// How long an interrupted stream waits for a new path, as the topology file writes it.
#[derive(Debug, Clone, Copy)]
pub struct RoamingTimeout(pub(super) Duration);

impl RoamingTimeout {
    /// Endpoints would raise a shorter value to the minimum of a lease.
    const RANGE: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(7 * 24 * 3600);
}

impl<'de> Deserialize<'de> for RoamingTimeout {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = toml::Value::deserialize(deserializer)?;
        let duration = value.as_str().and_then(|text| humantime::parse_duration(text).ok());
        duration.filter(|duration| Self::RANGE.contains(duration)).map(Self).ok_or_else(|| {
            Error::custom(format!(
                "invalid roaming_timeout {value}: expected a duration from 5s to 7days, such as \"15m\""
            ))
        })
    }
}

const MAX_ADDRESS_COUNT: usize = 8;

/// Checks the addresses at which others dial one relay, or the controllers.
pub(crate) fn check_addresses(addresses: &[String]) -> Result<(), String> {
    if !(1..=MAX_ADDRESS_COUNT).contains(&addresses.len()) {
        return Err(format!("expected 1 to {MAX_ADDRESS_COUNT} addresses, found {}", addresses.len()));
    }
    match addresses.iter().find(|address| !is_dialable(address)) {
        Some(address) => Err(format!("invalid address {address:?}: expected a HOST:PORT that other machines can dial")),
        None => Ok(()),
    }
}

pub(super) fn is_dialable(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_host_name = (1..=253).contains(&host.len())
        && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
    let is_ipv6 = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')?.parse::<Ipv6Addr>().ok()).is_some();
    let is_wildcard = address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified());
    (is_host_name || is_ipv6) && !is_wildcard && port.parse::<NonZeroU16>().is_ok()
}
