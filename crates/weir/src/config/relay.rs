//! The `[relay]` table.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    path::PathBuf,
    time::Duration,
};

use serde::{Deserialize, Deserializer, de::Error};
use toml::Value;
use weir_proto::{link::Tuning, relay::RelayConfig};
use weir_transport::ListenerConfig;

use super::{
    DEFAULT_DRAIN_TIMEOUT,
    value::{MIB, parse_count, parse_duration, parse_limit, parse_rate, parse_size},
};

const MAX_DEFAULT_WORKER_COUNT: u64 = 8;
/// What one worker forwards of mixed traffic with room to spare.
const BYTES_PER_SECOND_PER_WORKER: u64 = 1_000_000_000 / 8;

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelaySettings {
    #[serde(deserialize_with = "parse_addresses")]
    listen: Option<Vec<SocketAddr>>,
    #[serde(deserialize_with = "parse_count::<1, { u8::MAX as usize }, _>")]
    /// 0 unless it is set.
    workers: usize,
    #[serde(deserialize_with = "parse_size::<{ 4 * MIB }, _>")]
    total_buffer_limit: usize,
    #[serde(deserialize_with = "parse_size::<{ 16 << 10 }, _>")]
    circuit_buffer_limit: usize,
    #[serde(deserialize_with = "parse_rate")]
    bandwidth_limit: Option<u64>,
    #[serde(deserialize_with = "parse_limit")]
    max_links_per_identity: usize,
    #[serde(deserialize_with = "parse_limit")]
    max_circuits_per_identity: usize,
    #[serde(deserialize_with = "parse_duration::<1000, _>")]
    client_link_timeout: Duration,
    #[serde(deserialize_with = "parse_duration::<0, _>")]
    pub drain_timeout: Duration,
    pub certificate_file: Option<PathBuf>,
    pub key_file: Option<PathBuf>,
    pub congestion_control: Option<String>,
    pacing: bool,
    bulk_connection: bool,
}

impl Default for RelaySettings {
    fn default() -> Self {
        let config = RelayConfig::default();
        Self {
            listen: None,
            workers: 0,
            total_buffer_limit: config.total_buffer_limit,
            circuit_buffer_limit: config.circuit_buffer_limit,
            bandwidth_limit: config.bandwidth_limit,
            max_links_per_identity: config.max_links_per_identity,
            max_circuits_per_identity: config.max_circuits_per_identity,
            client_link_timeout: config.client_link_timeout,
            drain_timeout: DEFAULT_DRAIN_TIMEOUT,
            certificate_file: None,
            key_file: None,
            congestion_control: None,
            pacing: config.tuning.pacing,
            bulk_connection: config.tuning.bulk_connection,
        }
    }
}

impl RelaySettings {
    /// Workers share a thread until they need their own, so by default each CPU has one. They divide `bandwidth_limit`
    /// equally, and each has its own links, so there are no more than the limit needs.
    pub(super) fn count_workers(&self, cpu_count: usize) -> u8 {
        let needed_count = self.bandwidth_limit.map_or(u64::MAX, |limit| limit.div_ceil(BYTES_PER_SECOND_PER_WORKER));
        let default_count = (cpu_count as u64).min(needed_count).clamp(1, MAX_DEFAULT_WORKER_COUNT);
        if self.workers > 0 { self.workers as u8 } else { default_count as u8 }
    }

    pub fn to_relay_config(&self) -> RelayConfig {
        RelayConfig {
            total_buffer_limit: self.total_buffer_limit,
            circuit_buffer_limit: self.circuit_buffer_limit,
            worker_count: self.count_workers(std::thread::available_parallelism().map_or(1, usize::from)),
            bandwidth_limit: self.bandwidth_limit,
            max_links_per_identity: self.max_links_per_identity,
            max_circuits_per_identity: self.max_circuits_per_identity,
            client_link_timeout: self.client_link_timeout,
            tuning: Tuning { pacing: self.pacing, bulk_connection: self.bulk_connection },
        }
    }

    pub fn to_listener_config(&self) -> ListenerConfig {
        ListenerConfig {
            congestion_control: self.congestion_control.clone(),
            certificate_file: self.certificate_file.clone(),
            key_file: self.key_file.clone(),
            ..ListenerConfig::new(self.listen.clone().unwrap_or_else(|| vec![get_default_address()]))
        }
    }
}

/// Port 443 on every interface. An IPv6 socket accepts IPv4 too, but some kernels have no IPv6.
fn get_default_address() -> SocketAddr {
    match UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)) {
        Ok(_) => (Ipv6Addr::UNSPECIFIED, 443).into(),
        Err(_) => (Ipv4Addr::UNSPECIFIED, 443).into(),
    }
}

fn parse_addresses<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Vec<SocketAddr>>, D::Error> {
    let values = match Value::deserialize(deserializer)? {
        Value::Array(values) if !values.is_empty() => values,
        value => vec![value],
    };
    let addresses: Option<_> = values.iter().map(|value| value.as_str()?.parse().ok()).collect();
    addresses.map(Some).ok_or_else(|| Error::custom("expected \"IP:PORT\" or a list of them"))
}
