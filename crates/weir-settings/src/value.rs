//! Parsers for single values, with their range checks.

use std::{fmt::Display, num::NonZeroU16, str::FromStr, time::Duration};

use byte_unit::{Byte, UnitType};
use serde::{Deserialize, Deserializer, de::Error};
use toml::Value;
use weir_directory::{Destination, normalize_host};

pub const MIB: usize = 1 << 20;
const MAX_SIZE: u64 = 1 << 40;
/// Keeps sums of counts and of times far from overflow.
pub const MAX_COUNT: usize = 100_000_000;
const MAX_DURATION: Duration = Duration::from_secs(365 * 24 * 60 * 60);
const MIN_BYTES_PER_SECOND: u64 = 1000;

/// Parses a size such as `64MiB`, or an integer number of bytes.
pub fn parse_size<'de, const MIN: usize, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    let size = match Value::deserialize(deserializer)? {
        Value::Integer(size) => size.try_into().ok(),
        Value::String(text) => Byte::parse_str(text, true).ok().map(Byte::as_u64),
        _ => None,
    };
    let size = size.filter(|size| (MIN as u64..=MAX_SIZE).contains(size)).and_then(|size| size.try_into().ok());
    let minimum = Byte::from(MIN).get_appropriate_unit(UnitType::Binary);
    size.ok_or_else(|| Error::custom(format!("expected a size from {minimum} to 1 TiB, such as \"64MiB\"")))
}

/// Parses a rate such as `100Mbit` or `10MB/s` to bytes per second. A bare number could mean bits or bytes.
pub fn parse_rate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    let value = Value::deserialize(deserializer)?;
    let text = value.as_str().map(|text| text.strip_suffix("/s").or(text.strip_suffix("ps")).unwrap_or(text));
    let rate = text.filter(|text| text.ends_with(['b', 'B', 't'])).and_then(|text| Byte::parse_str(text, false).ok());
    let rate = rate.map(Byte::as_u64).filter(|rate| (MIN_BYTES_PER_SECOND..=MAX_SIZE).contains(rate));
    rate.map(Some).ok_or_else(|| Error::custom("expected a rate from 8kbit to 8Tbit, such as \"100Mbit\""))
}

pub fn parse_count<'de, const MIN: usize, const MAX: usize, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<usize, D::Error> {
    let count = Value::deserialize(deserializer)?.as_integer().and_then(|count| count.try_into().ok());
    let count = count.filter(|count| (MIN..=MAX).contains(count));
    count.ok_or_else(|| Error::custom(format!("expected an integer from {MIN} to {MAX}")))
}

pub fn parse_limit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    parse_count::<1, MAX_COUNT, D>(deserializer)
}

pub fn parse_duration<'de, const MIN_MILLISECONDS: u64, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Duration, D::Error> {
    let minimum = Duration::from_millis(MIN_MILLISECONDS);
    let duration = Value::deserialize(deserializer)?.as_str().and_then(|text| humantime::parse_duration(text).ok());
    duration.filter(|duration| (minimum..=MAX_DURATION).contains(duration)).ok_or_else(|| {
        let minimum = humantime::format_duration(minimum);
        Error::custom(format!("expected a duration from {minimum} to 365 days, such as \"60s\""))
    })
}

pub fn parse_optional_duration<'de, const MIN_MILLISECONDS: u64, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Duration>, D::Error> {
    parse_duration::<MIN_MILLISECONDS, D>(deserializer).map(Some)
}

pub fn parse_interval<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    parse_optional_duration::<10, D>(deserializer)
}

pub fn parse_text<'de, T: FromStr<Err: Display>, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(Error::custom)
}

pub fn parse_host_patterns<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    let patterns = Vec::<String>::deserialize(deserializer)?;
    let is_valid = |pattern: &&String| {
        let host = normalize_host(pattern);
        Destination::new(&host.replace('*', "a"), None).is_ok()
    };
    match patterns.iter().find(|pattern| !is_valid(pattern)) {
        Some(pattern) => Err(Error::custom(format!("{pattern:?} is not a host, such as \"*.corp.example\""))),
        None => Ok(patterns),
    }
}

/// A `HOST:PORT` whose host may be a name.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HostPort {
    pub host: String,
    pub port: NonZeroU16,
}

impl FromStr for HostPort {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_name = |host: &str| {
            !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        };
        let address = weir_transport::Address::parse(text);
        // The dialer would read `10.0.0.010` as octal, and `10.0.8` as `10.0.0.8`.
        let is_ip_address = address.as_ref().is_some_and(|address| address.ip().is_some());
        if is_ip_address && text.parse::<std::net::SocketAddr>().is_err() {
            return Err("expected an IPv4 address of four decimal numbers without leading zeros");
        }
        let target = text
            .rsplit_once(':')
            .filter(|(host, _)| is_name(host) || text.parse::<std::net::SocketAddr>().is_ok())
            .and_then(|(host, port)| Some(Self { host: host.into(), port: port.parse().ok()? }))
            .ok_or("expected HOST:PORT, with a port from 1 to 65535 and an IPv6 address in brackets")?;
        // A scoped IPv6 address is a socket address, but no `Address`.
        let is_usable = address.is_some() || text.parse::<std::net::SocketAddr>().is_ok();
        is_usable.then_some(target).ok_or("expected a valid host name or IP address before the port")
    }
}

impl Display for HostPort {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}
