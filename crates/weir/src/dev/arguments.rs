//! The syntax of `weir dev`.

use std::{path::PathBuf, str::FromStr};

use anyhow::{Context, Error, Result, anyhow, bail};
use clap::{Args, ValueEnum, value_parser};
use toml::{Table, Value};
use weir_controller::RoamingTimeout;

use super::plan::{NodeRole, Service};
use crate::config::value::HostPort;

/// The tables that every role reads.
const SHARED_TABLES: [&str; 2] = ["log", "dialer"];
/// `network.json` reports these, or the nodes find each other by them.
const RESERVED_KEYS: [[&str; 2]; 8] = [
    ["log", "file"],
    ["relay", "listen"],
    ["controller", "listen"],
    ["controller", "console_listen"],
    ["client", "socks"],
    ["client", "http"],
    ["client", "control"],
    ["client", "forwards"],
];

#[derive(Debug, Args)]
pub struct DevArgs {
    /// Where to write network.json and each node's configuration, keys and log [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    pub state_dir: Option<PathBuf>,
    /// How many relays to start; a path needs 3, and a standby path that shares none of them needs 6
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = value_parser!(u16).range(3..))]
    pub relays: u16,
    /// How many clients to start
    #[arg(long, value_name = "M", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub clients: u16,
    /// How many connectors to start, as replicas of the one site
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub connectors: u16,
    /// How many regions to spread the relays over
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub regions: u16,
    /// A service to publish; repeat for more [default: a demo HTTP service]
    #[arg(long = "service", value_name = "NAME=HOST:PORT")]
    pub services: Vec<Service>,
    /// A setting for every node of a role, such as relay.total_buffer_limit=64MiB or client.log.level=debug,
    /// or topology.roaming_timeout=5s
    #[arg(long = "set", value_name = "ROLE.KEY=VALUE")]
    pub overrides: Vec<Override>,
}

impl FromStr for Service {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, target) = text.split_once('=').context("expected NAME=HOST:PORT")?;
        let target: HostPort = target.parse().map_err(Error::msg)?;
        Ok(Self { name: name.parse()?, port: target.port.get(), target })
    }
}

/// One `--set`.
#[derive(Debug, Clone)]
pub struct Override {
    pub target: OverrideTarget,
    /// A file with only this setting.
    pub table: Table,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OverrideTarget {
    /// The configuration of each node of a role.
    Role(NodeRole),
    AllRoles,
    Topology,
}

impl FromStr for Override {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text.split_once('=').context("expected ROLE.KEY=VALUE")?;
        let (prefix, rest) = key.split_once('.').context("expected ROLE.KEY=VALUE")?;
        // A string needs no quotes, as the shell would remove them.
        let value = value.parse().unwrap_or_else(|_| Value::from(value));
        if prefix == "topology" {
            if rest != "roaming_timeout" {
                bail!("unknown key {key:?}: of the topology, only topology.roaming_timeout can be set");
            }
            value.clone().try_into::<RoamingTimeout>().map_err(|error| anyhow!("{}", error.message()))?;
            return Ok(Self { target: OverrideTarget::Topology, table: Table::from_iter([(rest.into(), value)]) });
        }
        let role = NodeRole::from_str(prefix, false).ok();
        if role.is_none() && !SHARED_TABLES.contains(&prefix) {
            bail!(
                "unknown role {prefix:?}: expected relay, connector, client or controller, log or dialer for all, or topology"
            );
        }
        let is_shared = role.is_some() && rest.split_once('.').is_some_and(|(table, _)| SHARED_TABLES.contains(&table));
        let key = if is_shared { rest } else { key };
        let table: Table = format!("{key} = {value}").parse().ok().with_context(|| format!("invalid key {key:?}"))?;
        let is_set = |[table_name, key]: &&[&str; 2]| table.get(*table_name).is_some_and(|it| it.get(key).is_some());
        if let Some(reserved_key) = RESERVED_KEYS.iter().find(is_set) {
            bail!("`weir dev` sets {} itself", reserved_key.join("."));
        }
        Ok(Self { target: role.map_or(OverrideTarget::AllRoles, OverrideTarget::Role), table })
    }
}
