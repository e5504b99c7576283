//! The TOML description of a deployment.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use toml::Table;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Specification {
    pub regions: Vec<String>,
    /// Indexed like `regions`. Empty means zero.
    #[serde(default)]
    pub rtt_ms: Vec<Vec<f64>>,
    /// In the direction from the row's region to the column's.
    #[serde(default)]
    pub loss_percent: Vec<Vec<f64>>,
    /// Dealt to the sites in turn.
    pub services: usize,
    #[serde(default)]
    pub ports: Ports,
    /// For each role, tables that are merged into its configuration files.
    #[serde(default)]
    pub settings: Settings,
    #[serde(rename = "host")]
    pub hosts: Vec<Host>,
}

/// The first port of each kind on every host.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Ports {
    pub controller: u16,
    pub relay: u16,
    pub service: u16,
    pub metrics: u16,
    /// If set, each host with a relay or a connector also runs a forwarder for control probes.
    pub forwarder: Option<u16>,
}

impl Default for Ports {
    fn default() -> Self {
        Self { controller: 6999, relay: 7000, service: 9000, metrics: 10_000, forwarder: None }
    }
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Settings {
    pub controller: Table,
    pub relay: Table,
    pub connector: Table,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Host {
    /// A DNS name or an IPv4 address. A range such as `10.0.0.{1..5}` stands for several like hosts.
    pub address: String,
    pub region: String,
    pub controller: bool,
    pub relays: usize,
    pub site: Option<String>,
    pub connectors: usize,
    pub clients: usize,
    pub client_processes: Option<usize>,
    /// A further name by which a scenario selects the nodes.
    #[serde(skip_serializing)]
    pub tag: Option<String>,
}

impl Host {
    pub fn list_tags(&self) -> Vec<String> {
        [self.address.clone(), self.region.clone()]
            .into_iter()
            .chain(self.site.clone())
            .chain(self.tag.clone())
            .collect()
    }

    pub fn has_forwarder(&self) -> bool {
        self.relays + self.connectors > 0
    }

    /// A loopback address is bound exactly, so that one machine can stand for many hosts.
    pub fn get_bind_address(&self, default: Ipv4Addr) -> IpAddr {
        self.address.parse().ok().filter(IpAddr::is_loopback).unwrap_or(default.into())
    }
}

impl Specification {
    pub fn parse(text: &str) -> Result<Self> {
        let mut specification: Self = toml::from_str(text)?;
        let Self { regions, rtt_ms, loss_percent, hosts, services, .. } = &mut specification;
        let count = regions.len();
        for (key, matrix) in [("rtt_ms", rtt_ms), ("loss_percent", loss_percent)] {
            if matrix.is_empty() {
                *matrix = vec![vec![0.0; count]; count];
            }
            let is_square = matrix.len() == count && matrix.iter().all(|row| row.len() == count);
            ensure!(is_square, "{key} must have {count} rows of {count} values, one for each region");
            let is_valid = matrix.iter().flatten().all(|value| value.is_finite() && *value >= 0.0);
            ensure!(is_valid, "every value in {key} must be finite and at least 0");
        }
        let mut addresses = BTreeSet::new();
        for group in std::mem::take(hosts) {
            let context = format!("host {:?}", group.address);
            ensure!(regions.contains(&group.region), "{context}: region {:?} is not in regions", group.region);
            ensure!(group.site.is_some() == (group.connectors > 0), "{context}: site and connectors go together");
            ensure!(group.client_processes != Some(0), "{context}: client_processes must be at least 1");
            for address in
                expand_range(&group.address).with_context(|| format!("{context}: expected {{FIRST..LAST}}"))?
            {
                let is_valid = address.starts_with(|character: char| character.is_ascii_alphanumeric())
                    && address.chars().all(|character| character.is_ascii_alphanumeric() || ".-".contains(character));
                ensure!(is_valid, "{context}: the address must be a DNS name or an IPv4 address");
                ensure!(addresses.insert(address.clone()), "host {address} is listed twice");
                hosts.push(Host { address, ..group.clone() });
            }
        }
        let controller_count = hosts.iter().filter(|host| host.controller).count();
        ensure!(controller_count == 1, "{controller_count} hosts have controller = true; expected 1");
        let relay_count: usize = hosts.iter().map(|host| host.relays).sum();
        ensure!(relay_count >= 3, "the hosts have {relay_count} relays; expected at least 3");
        let site_count = hosts.iter().filter_map(|host| host.site.as_ref()).collect::<BTreeSet<_>>().len();
        ensure!((1..=*services).contains(&site_count), "the hosts have {site_count} sites; expected 1 to {services}");
        Ok(specification)
    }

    pub fn get_region_index(&self, host: &Host) -> usize {
        self.regions.iter().position(|region| *region == host.region).expect("validated region")
    }
}

pub(crate) fn expand_range(pattern: &str) -> Option<Vec<String>> {
    let Some((prefix, rest)) = pattern.split_once('{') else { return Some(vec![pattern.into()]) };
    let (range, suffix) = rest.split_once('}')?;
    let (first, last) = range.split_once("..")?;
    let indices = first.parse::<u16>().ok()?..=last.parse().ok()?;
    (!indices.is_empty()).then(|| indices.map(|index| format!("{prefix}{index}{suffix}")).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const JORVIK: &str = include_str!("../../../../examples/jorvik.toml");

    #[test]
    fn example_has_the_target_size() {
        let Specification { regions, services, hosts, .. } = Specification::parse(JORVIK).unwrap();
        let sum = |get_count: fn(&Host) -> usize| hosts.iter().map(get_count).sum::<usize>();
        assert_eq!(
            (regions.len(), services, sum(|host| host.relays), sum(|host| host.clients)),
            (12, 1200, 60, 40_120)
        );
    }

    #[test]
    fn invalid_specifications_name_the_problem() {
        for (original, replacement, expected) in [
            ("controller = true", "", "0 hosts have controller"),
            ("services = 1200", "services = 8", "9 sites"),
            ("10.0.1.{1..11}", "10.0.2.{1..6}", "listed twice"),
            ("10.0.1.{1..11}", "10.0.1.{5..1}", "FIRST..LAST"),
            ("10.0.1.{1..11}", "../host", "DNS name"),
            ("regions = [", "regions = [\"extra\", ", "13 rows"),
        ] {
            let error = Specification::parse(&JORVIK.replacen(original, replacement, 1)).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
