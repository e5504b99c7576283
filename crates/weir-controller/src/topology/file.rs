//! Parses and validates the topology file.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::Deserialize;
use toml::Spanned;
use weir_directory::{Name, Service};
use weir_enrollment::api::Refusal;

use super::{
    client_defaults::ClientTable,
    services::{HostClaims, ServiceEntry},
    values::{RoamingTimeout, Source, check_addresses},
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

/// A topology in which every name is unique and every reference resolves.
#[derive(Default)]
pub(crate) struct Topology<'a> {
    source: Source<'a>,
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
        let mut topology = Self { source: Source(text), ..Self::default() };
        let file: File = toml::from_str(text).map_err(|error| {
            let line = error.span().map(|span| topology.source.find_line(span.start));
            refuse_input(line, weir_settings::syntax::describe_toml_error(text, &error))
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
            Ok((name.clone(), ServiceDeclaration { service: entry.to_service(self.source, &mut claims)?, subjects }))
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
                let first_line = self.source.find_line(offset.min(other_offset));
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
        self.source.refuse_at(offset, message)
    }
}
