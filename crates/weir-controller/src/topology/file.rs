//! Parses and validates the topology file.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv6Addr, SocketAddr},
    num::NonZeroU16,
    ops::RangeInclusive,
    time::Duration,
};

use serde::{Deserialize, Deserializer, de::Error};
use toml::Spanned;
use weir_directory::{Name, Service};
use weir_enrollment::api::Refusal;

use super::{
    client_defaults::ClientTable,
    services::{HostClaims, ServiceEntry},
};
use crate::error::refuse_input;

type Names = Vec<Spanned<Name>>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct File {
    controllers: Option<Spanned<Vec<String>>>,
    roaming_timeout: Option<RoamingTimeout>,
    client: ClientTable,
    regions: Names,
    groups: Names,
    relay: Vec<RelayEntry>,
    site: Vec<SiteEntry>,
    service: Vec<ServiceEntry>,
    policy: Vec<Spanned<PolicyEntry>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RelayEntry {
    name: Spanned<Name>,
    region: Spanned<Name>,
    addresses: Spanned<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SiteEntry {
    name: Spanned<Name>,
    #[serde(default)]
    connectors: Names,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PolicyEntry {
    groups: Option<Names>,
    users: Option<Names>,
    services: Option<Names>,
    sites: Option<Names>,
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

/// A topology in which every name is unique and every reference resolves.
#[derive(Default)]
pub(crate) struct Topology<'a> {
    text: &'a str,
    pub controllers: Option<Vec<String>>,
    pub roaming_timeout: Option<Duration>,
    pub client_defaults: BTreeMap<Name, String>,
    pub regions: Declarations,
    pub groups: Declarations,
    pub sites: Declarations,
    /// Relays and connectors, which share a namespace.
    pub nodes: Declarations,
    /// The region and addresses of each relay.
    pub relays: BTreeMap<Name, (Name, Vec<String>)>,
    /// The site of each connector.
    pub connectors: BTreeMap<Name, Name>,
    pub services: BTreeMap<Name, ServiceDeclaration>,
}

/// The byte offset at which each name is declared.
pub(crate) type Declarations = BTreeMap<Name, usize>;

pub(crate) struct ServiceDeclaration {
    /// Its `allowed_groups` is empty, because new groups have no ids yet.
    pub service: Service,
    pub subjects: BTreeSet<Subject>,
}

/// Whom a policy allows.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Group(Name),
    /// The technician need not be invited yet.
    User(Name),
}

impl<'a> Topology<'a> {
    pub fn parse(text: &'a str) -> Result<Self, Refusal> {
        let mut topology = Self { text, ..Self::default() };
        let file: File = toml::from_str(text).map_err(|error| {
            let line = error.span().map(|span| topology.find_line(span.start));
            refuse_input(line, error.message().trim_end())
        })?;
        topology.roaming_timeout = file.roaming_timeout.map(|it| it.0);
        topology.regions = topology.declare_names("region", &file.regions)?;
        topology.groups = topology.declare_names("group", &file.groups)?;
        topology.sites = topology.declare_names("site", file.site.iter().map(|site| &site.name))?;
        let connector_names = file.site.iter().flat_map(|site| &site.connectors);
        let node_names = file.relay.iter().map(|relay| &relay.name).chain(connector_names);
        topology.nodes = topology.declare_names("relay or connector", node_names)?;
        if topology.nodes.is_empty() && topology.groups.is_empty() && topology.sites.is_empty() {
            return Err(refuse_input(None, "the topology declares no relay, site or group, and would remove them all"));
        }
        if let Some(addresses) = &file.controllers {
            topology.controllers = Some(topology.parse_addresses(addresses)?);
        }
        for relay in &file.relay {
            let region = topology.resolve_name("region", &topology.regions, &relay.region)?;
            let addresses = topology.parse_addresses(&relay.addresses)?;
            topology.relays.insert(relay.name.get_ref().clone(), (region, addresses));
        }
        for site in &file.site {
            let connectors = site.connectors.iter().map(|name| (name.get_ref().clone(), site.name.get_ref().clone()));
            topology.connectors.extend(connectors);
        }
        topology.services = topology.parse_services(&file)?;
        topology.client_defaults = topology.parse_client_defaults(&file.client)?;
        Ok(topology)
    }

    fn parse_services(&self, file: &File) -> Result<BTreeMap<Name, ServiceDeclaration>, Refusal> {
        let services = self.declare_names("service", file.service.iter().map(|service| &service.name))?;
        let mut service_subjects = BTreeMap::<Name, BTreeSet<Subject>>::new();
        let mut site_subjects = service_subjects.clone();
        for policy in &file.policy {
            let PolicyEntry { services: allowed_services, sites, .. } = policy.get_ref();
            if allowed_services.is_none() && sites.is_none() {
                return Err(self.refuse_at(policy.span().start, "a policy needs `services` or `sites`".into()));
            }
            let subjects = self.resolve_subjects(policy)?;
            for service in allowed_services.iter().flatten() {
                let name = self.resolve_name("service", &services, service)?;
                service_subjects.entry(name).or_default().extend(subjects.clone());
            }
            for site in sites.iter().flatten() {
                let name = self.resolve_name("site", &self.sites, site)?;
                site_subjects.entry(name).or_default().extend(subjects.clone());
            }
        }
        let mut claims = HostClaims::default();
        let declare_service = |entry: &ServiceEntry| {
            let (name, site) = (entry.name.get_ref(), self.resolve_name("site", &self.sites, &entry.site)?);
            let subjects =
                service_subjects.get(name).into_iter().chain(site_subjects.get(&site)).flatten().cloned().collect();
            Ok((name.clone(), ServiceDeclaration { service: entry.to_service(self, &mut claims)?, subjects }))
        };
        file.service.iter().map(declare_service).collect()
    }

    fn resolve_subjects(&self, policy: &Spanned<PolicyEntry>) -> Result<Vec<Subject>, Refusal> {
        let PolicyEntry { groups, users, .. } = policy.get_ref();
        if groups.is_none() && users.is_none() {
            return Err(self.refuse_at(policy.span().start, "a policy needs `groups` or `users`".into()));
        }
        let resolve_group = |name| self.resolve_name("group", &self.groups, name).map(Subject::Group);
        let users = users.iter().flatten().map(|name| Ok(Subject::User(name.get_ref().clone())));
        groups.iter().flatten().map(resolve_group).chain(users).collect()
    }

    fn declare_names<'n>(
        &self,
        kind: &str,
        names: impl IntoIterator<Item = &'n Spanned<Name>>,
    ) -> Result<Declarations, Refusal> {
        let mut declarations = Declarations::new();
        for name in names {
            let (name, offset) = (name.get_ref(), name.span().start);
            // These names become host names, file names and command arguments.
            if name.as_str().contains('\'') {
                return Err(
                    self.refuse_at(offset, format!("invalid name {name:?}: only a person's may have an apostrophe"))
                );
            }
            if let Some(other_offset) = declarations.insert(name.clone(), offset) {
                let first_line = self.find_line(offset.min(other_offset));
                let message = format!("duplicate {kind} name {name:?}, first on line {first_line}");
                return Err(self.refuse_at(offset.max(other_offset), message));
            }
        }
        Ok(declarations)
    }

    fn resolve_name(&self, kind: &str, declarations: &Declarations, name: &Spanned<Name>) -> Result<Name, Refusal> {
        if declarations.contains_key(name.get_ref()) {
            return Ok(name.get_ref().clone());
        }
        Err(self.refuse_at(name.span().start, format!("unknown {kind} {:?}", name.get_ref())))
    }

    fn parse_addresses(&self, addresses: &Spanned<Vec<String>>) -> Result<Vec<String>, Refusal> {
        check_addresses(addresses.get_ref()).map_err(|message| self.refuse_at(addresses.span().start, message))?;
        Ok(addresses.get_ref().iter().map(|address| address.to_ascii_lowercase()).collect())
    }

    pub fn refuse_at(&self, offset: usize, message: String) -> Refusal {
        refuse_input(Some(self.find_line(offset)), message)
    }

    pub(super) fn find_line(&self, offset: usize) -> u64 {
        self.text.bytes().take(offset).filter(|byte| *byte == b'\n').count() as u64 + 1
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
