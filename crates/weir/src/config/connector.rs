//! The `[connector]` table.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{
    Deserialize, Deserializer,
    de::{Error, MapAccess, Visitor, value::MapAccessDeserializer},
};
use weir_directory::Name;
use weir_endpoint::{AllowedNetwork, Target, TargetSettings};
use weir_proto::{
    connector::{ConnectorConfig, ServiceLimits},
    link::Tuning,
};

use super::{
    DEFAULT_DRAIN_TIMEOUT,
    value::{
        HostPort, MIB, parse_count, parse_duration, parse_interval, parse_limit, parse_optional_duration, parse_rate,
        parse_size, parse_text,
    },
};

const MAX_DEFAULT_WORKER_COUNT: usize = 8;

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConnectorSettings {
    #[serde(deserialize_with = "parse_size::<MIB, _>")]
    buffer_limit: usize,
    #[serde(deserialize_with = "parse_count::<1, 1000, _>")]
    relay_count: usize,
    #[serde(deserialize_with = "parse_optional_duration::<0, _>")]
    roaming_timeout: Option<Duration>,
    #[serde(deserialize_with = "parse_limit")]
    max_streams_per_identity: usize,
    #[serde(deserialize_with = "parse_limit")]
    max_circuits_per_identity: usize,
    #[serde(deserialize_with = "parse_duration::<0, _>")]
    pub drain_timeout: Duration,
    #[serde(deserialize_with = "parse_count::<0, 64, _>")]
    workers: usize,
    /// The former name of the threads besides the first.
    socket_threads: Option<u8>,
    pub share_threads: bool,
    pacing: bool,
    bulk_connection: bool,
    #[serde(deserialize_with = "parse_networks")]
    allowed_networks: Vec<AllowedNetwork>,
    #[serde(deserialize_with = "parse_services")]
    services: BTreeMap<Name, ServiceEntry>,
}

fn parse_networks<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<AllowedNetwork>, D::Error> {
    Vec::<String>::deserialize(deserializer)?.iter().map(|text| text.parse().map_err(Error::custom)).collect()
}

fn parse_target<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<HostPort>, D::Error> {
    parse_text(deserializer).map(Some)
}

fn parse_services<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<Name, ServiceEntry>, D::Error> {
    let mut services = BTreeMap::new();
    for (key, entry) in BTreeMap::<String, ServiceEntry>::deserialize(deserializer)? {
        if services.insert(key.parse().map_err(serde::de::Error::custom)?, entry).is_some() {
            return Err(serde::de::Error::custom(format!("the service {key:?} is listed twice; names ignore case")));
        }
    }
    Ok(services)
}

impl Default for ConnectorSettings {
    fn default() -> Self {
        let config = ConnectorConfig::default();
        Self {
            buffer_limit: config.buffer_limit,
            relay_count: config.relay_count,
            roaming_timeout: config.roaming_timeout,
            max_streams_per_identity: config.max_streams_per_identity,
            max_circuits_per_identity: config.max_circuits_per_identity,
            drain_timeout: DEFAULT_DRAIN_TIMEOUT,
            workers: 0,
            socket_threads: None,
            share_threads: true,
            pacing: config.tuning.pacing,
            bulk_connection: config.tuning.bulk_connection,
            allowed_networks: Vec::new(),
            services: BTreeMap::new(),
        }
    }
}

impl ConnectorSettings {
    /// Unlike a relay's, the workers share a thread until they need their own, so by default each CPU has one.
    pub(super) fn count_workers(&self, cpu_count: usize) -> u8 {
        match (self.workers, self.socket_threads) {
            (0, None) => cpu_count.clamp(1, MAX_DEFAULT_WORKER_COUNT) as u8,
            (0, Some(thread_count)) => thread_count.saturating_add(1),
            (worker_count, _) => worker_count as u8,
        }
    }

    /// The connector fills in `descriptor_limit`, and `services` from [`Self::to_targets`].
    pub fn to_connector_config(&self) -> ConnectorConfig {
        ConnectorConfig {
            buffer_limit: self.buffer_limit,
            worker_count: self.count_workers(std::thread::available_parallelism().map_or(1, usize::from)),
            relay_count: self.relay_count,
            roaming_timeout: self.roaming_timeout,
            max_streams_per_identity: self.max_streams_per_identity,
            max_circuits_per_identity: self.max_circuits_per_identity,
            tuning: Tuning { pacing: self.pacing, bulk_connection: self.bulk_connection },
            ..ConnectorConfig::default()
        }
    }

    pub fn to_targets(&self) -> TargetSettings {
        let create_target = |service: &ServiceSettings| Target {
            address: service.target.as_ref().map(ToString::to_string),
            limits: ServiceLimits {
                max_streams: service.max_streams,
                max_pending_connects: service.max_pending_connects,
            },
            rate_limit: service.rate_limit,
            health_check_interval: service.health_check_interval,
            connect_timeout: service.connect_timeout,
        };
        let services = self.services.iter().map(|(name, ServiceEntry(service))| (name.clone(), create_target(service)));
        TargetSettings { services: services.collect(), allowed_networks: self.allowed_networks[..].into() }
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ServiceSettings {
    #[serde(default, deserialize_with = "parse_target")]
    target: Option<HostPort>,
    #[serde(default = "get_default_max_streams", deserialize_with = "parse_limit")]
    max_streams: usize,
    #[serde(default = "get_default_max_pending_connects", deserialize_with = "parse_limit")]
    max_pending_connects: usize,
    #[serde(default, deserialize_with = "parse_rate")]
    rate_limit: Option<u64>,
    #[serde(default, deserialize_with = "parse_interval")]
    health_check_interval: Option<Duration>,
    #[serde(default = "get_default_connect_timeout", deserialize_with = "parse_duration::<10, _>")]
    connect_timeout: Duration,
}

fn get_default_max_streams() -> usize {
    ServiceLimits::default().max_streams
}

fn get_default_max_pending_connects() -> usize {
    ServiceLimits::default().max_pending_connects
}

fn get_default_connect_timeout() -> Duration {
    Target::default().connect_timeout
}

/// A table, or only its `target`. An untagged enum would hide which key of the table is wrong.
#[derive(Debug)]
struct ServiceEntry(ServiceSettings);

impl<'de> Deserialize<'de> for ServiceEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ServiceVisitor).map(Self)
    }
}

struct ServiceVisitor;

impl<'de> Visitor<'de> for ServiceVisitor {
    type Value = ServiceSettings;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("\"HOST:PORT\" or a table with the key `target`")
    }

    fn visit_str<E: Error>(self, target: &str) -> Result<ServiceSettings, E> {
        ServiceSettings::deserialize(serde::de::value::MapDeserializer::new([("target", target)].into_iter()))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<ServiceSettings, A::Error> {
        ServiceSettings::deserialize(MapAccessDeserializer::new(map))
    }
}
