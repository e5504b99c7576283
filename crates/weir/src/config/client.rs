//! The `[client]` table.

use std::time::Duration;

use serde::Deserialize;
use toml::Table;
use weir_local::LocalConfig;
use weir_proto::{client::ClientConfig, link::Tuning};

use super::{
    KeyError, deserialize_table,
    value::{MIB, parse_duration, parse_optional_duration, parse_size},
};

#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientSettings {
    #[serde(deserialize_with = "parse_size::<MIB, _>")]
    buffer_limit: usize,
    #[serde(deserialize_with = "parse_optional_duration::<0, _>")]
    roaming_timeout: Option<Duration>,
    #[serde(deserialize_with = "parse_duration::<1000, _>")]
    idle_circuit_timeout: Duration,
    standby_circuits: bool,
    prebuilt_circuits: bool,
    pacing: bool,
    bulk_connection: bool,
    /// Whether the client uses the TUN device when its helper is installed.
    pub tun: bool,
    #[serde(skip)]
    pub local: LocalConfig,
}

impl Default for ClientSettings {
    fn default() -> Self {
        let config = ClientConfig::default();
        Self {
            buffer_limit: config.buffer_limit,
            roaming_timeout: config.roaming_timeout,
            idle_circuit_timeout: config.idle_circuit_timeout,
            standby_circuits: config.standby_circuits,
            prebuilt_circuits: config.prebuilt_circuits,
            pacing: config.tuning.pacing,
            bulk_connection: config.tuning.bulk_connection,
            tun: true,
            local: LocalConfig::default(),
        }
    }
}

impl ClientSettings {
    /// Splits the table between `local` and the other fields, because `serde(flatten)` would lose the key of an error.
    pub(super) fn from_table(table: Table) -> Result<Self, KeyError> {
        let local_defaults = Table::try_from(LocalConfig::default()).expect("LocalConfig is a TOML table");
        let (local_table, own_table) = table.into_iter().partition(|(key, _)| local_defaults.contains_key(key));
        let settings = deserialize_table("client", own_table).map_err(|mut error| {
            if error.message.starts_with("unknown field") {
                error.message.extend(local_defaults.keys().map(|key| format!(", `{key}`")));
            }
            error
        })?;
        Ok(Self { local: deserialize_table("client", local_table)?, ..settings })
    }

    pub fn to_client_config(&self) -> ClientConfig {
        ClientConfig {
            buffer_limit: self.buffer_limit,
            roaming_timeout: self.roaming_timeout,
            idle_circuit_timeout: self.idle_circuit_timeout,
            standby_circuits: self.standby_circuits,
            prebuilt_circuits: self.prebuilt_circuits,
            tuning: Tuning { pacing: self.pacing, bulk_connection: self.bulk_connection },
        }
    }
}
