//! The topology's `[client]` table, which supplies the keys that a laptop's own file leaves out.
//!
//! It has no key that admits another user or host, names a file, or changes how a client dials. A mistake in it can
//! therefore neither expose a laptop's identity nor keep the correction from arriving.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::de::Error;
use toml::{Table, Value};
use weir_directory::{Contents, Destination, normalize_host};

use crate::{
    optional_address,
    value::{MIB, parse_duration, parse_host_patterns, parse_size},
};

const KEYS: &str =
    "socks, http, forwards, allowed_hosts, tun, buffer_limit, idle_circuit_timeout, standby_circuits, pacing";
const MAX_FORWARD_COUNT: usize = 256;
/// Every client downloads each value.
const MAX_VALUE_SIZE: usize = 32 << 10;
/// An ordinary user cannot listen below it.
const MIN_PORT: u16 = 1024;

/// Returns the addresses on which the setting makes a client listen, each with its forward's destination, if any.
pub fn check_default(key: &str, value: &Value) -> Result<Vec<(Option<Destination>, SocketAddr)>, String> {
    if value.to_string().len() > MAX_VALUE_SIZE {
        return Err(format!("the value exceeds {MAX_VALUE_SIZE} bytes"));
    }
    let (value, mut listeners) = (value.clone(), Vec::new());
    let result = match key {
        "socks" | "http" => optional_address::deserialize(value).map(|it| listeners.extend(it.map(|it| (None, it)))),
        "forwards" => value.try_into().map(|forwards: BTreeMap<Destination, SocketAddr>| {
            listeners.extend(forwards.into_iter().map(|(destination, address)| (Some(destination), address)))
        }),
        "allowed_hosts" => parse_host_patterns(value).and_then(|it| check_wildcards(&it).map_err(Error::custom)),
        "buffer_limit" => parse_size::<MIB, _>(value).map(drop),
        "idle_circuit_timeout" => parse_duration::<1000, _>(value).map(drop),
        "tun" | "standby_circuits" | "pacing" => value.try_into::<bool>().map(drop),
        _ => return Err(format!("the topology cannot set this key; expected one of {KEYS}")),
    };
    result.map_err(|error| error.message().to_owned())?;
    if listeners.len() > MAX_FORWARD_COUNT {
        return Err(format!("{} forwards exceed the limit of {MAX_FORWARD_COUNT}", listeners.len()));
    }
    match listeners.iter().find(|(_, address)| !address.ip().is_loopback() || address.port() < MIN_PORT) {
        Some((_, address)) => Err(format!("expected a loopback address with a port from {MIN_PORT}, found {address}")),
        None => Ok(listeners),
    }
}

/// A pattern such as `*.com`, `*example.com` or `*.0.1` would let a page on anyone's host use every laptop's ports.
fn check_wildcards(patterns: &[String]) -> Result<(), String> {
    let is_unbounded = |pattern: &&String| {
        let is_address = |suffix: &str| suffix.bytes().all(|byte| byte == b'.' || byte.is_ascii_digit());
        let pattern = normalize_host(pattern);
        pattern.rsplit_once('*').is_some_and(|(_, suffix)| suffix.matches('.').count() < 2 || is_address(suffix))
    };
    patterns.iter().find(is_unbounded).map_or(Ok(()), |pattern| {
        Err(format!(
            "{pattern:?} matches anyone's domain; expected a domain after the wildcard, as in \"*.corp.example\""
        ))
    })
}

/// Leaves out what this release does not accept, such as a later release's key.
pub fn read_defaults(contents: &Contents) -> Table {
    let entries = contents.client_defaults.iter().filter_map(|(key, text)| Some((key.to_string(), text.parse().ok()?)));
    entries.filter(|(key, value)| check_default(key, value).is_ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_ignores_each_default_that_the_controller_would_refuse() {
        let mut contents = Contents::default();
        for (key, text) in [
            ("tun", "false"),
            ("allow_remote", "true"),
            ("allow_other_users", "true"),
            ("allowed_hosts", "['*']"),
            ("later_key", "1"),
            ("socks", "'0.0.0.0:1080'"),
            ("forwards", "{ ssh = '192.0.2.1:2222' }"),
            ("buffer_limit", "'unterminated"),
        ] {
            contents.client_defaults.insert(key.parse().unwrap(), text.into());
        }
        assert_eq!(read_defaults(&contents).to_string(), "tun = false\n");
    }
}
