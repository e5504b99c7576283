//! Validates a `[[service]]` of the topology file.

use std::{collections::HashMap, net::IpAddr, num::NonZeroU16};

use serde::{Deserialize, Deserializer, de::Error};
use toml::Spanned;
use weir_directory::{
    DOMAIN_SUFFIX, Destination, HostEntry, HostPattern, Name, PortRange, Protocol, Service, TargetAddress,
};
use weir_enrollment::api::Refusal;

use super::values::{RoamingTimeout, Source, is_dialable};

/// That of 10.0.0.0/8 and of fc00::/7. A shorter prefix would take a part of the internet from every client.
const MIN_PREFIX_LENGTHS: [u8; 2] = [8, 7];
/// Bounds the cost of matching a port, and of checking for overlaps.
const MAX_PORT_RANGE_COUNT: usize = 256;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ServiceEntry {
    pub name: Spanned<Name>,
    pub site: Spanned<Name>,
    port: Option<NonZeroU16>,
    #[serde(default)]
    ports: Vec<Spanned<PortsEntry>>,
    #[serde(default)]
    hosts: Vec<Spanned<HostEntry>>,
    target: Option<Spanned<String>>,
    keep_streams: Option<bool>,
    roaming_timeout: Option<RoamingTimeout>,
}

/// A number, or the text of a [`PortRange`].
struct PortsEntry(PortRange);

impl<'de> Deserialize<'de> for PortsEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = toml::Value::deserialize(deserializer)?;
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse).map(Self).map_err(Error::custom)
    }
}

/// The ports of each pattern that earlier entries have, with the byte offsets of those entries.
pub(super) type HostClaims = HashMap<HostPattern, Vec<(PortRange, usize)>>;

impl ServiceEntry {
    /// Returns the service without its groups, and adds its hosts to `claims`.
    pub fn to_service(&self, source: Source<'_>, claims: &mut HostClaims) -> Result<Service, Refusal> {
        let mut ports = self.list_ports(source)?;
        let port = ports[0].first;
        if ports == [PortRange::from_port(Protocol::Tcp, port)] {
            ports.clear();
        }
        let mut service = Service {
            ports,
            keep_streams: self.keep_streams,
            roaming_timeout: self.roaming_timeout.map(|it| it.0),
            ..Service::new(self.site.get_ref().clone(), port, Vec::new())
        };
        if let Some(text) = &self.target {
            let target = self.parse_target(text.get_ref(), &service);
            service.target = Some(target.map_err(|message| source.refuse_at(text.span().start, message))?);
        }
        for entry in &self.hosts {
            let (mut host, offset) = (entry.get_ref().clone(), entry.span().start);
            host.port = host.port.or(service.ports.is_empty().then_some(port));
            let refuse = |cause| source.refuse_at(offset, format!("invalid host \"{host}\": {cause}"));
            check_host(&host).map_err(refuse)?;
            let (claimed, ports) = (claims.entry(host.pattern.clone()).or_default(), service.list_entry_ports(&host));
            let find_claim = |range: &PortRange| claimed.iter().find(|(other, _)| other.overlaps(*range));
            if let Some((range, first_offset)) = ports.iter().find_map(find_claim) {
                let line = source.find_line(*first_offset);
                let message = format!("duplicate host \"{host}\", first on line {line} with port {range}");
                return Err(source.refuse_at(offset, message));
            }
            claimed.extend(ports.into_iter().map(|range| (range, offset)));
            service.hosts.push(host);
        }
        Ok(service)
    }

    /// Returns `port` and then `ports`. There is at least one.
    fn list_ports(&self, source: Source<'_>) -> Result<Vec<PortRange>, Refusal> {
        let refuse = |message: String| source.refuse_at(self.name.span().start, message);
        if self.ports.len() > MAX_PORT_RANGE_COUNT {
            return Err(refuse(format!("`ports` has {} entries, more than {MAX_PORT_RANGE_COUNT}", self.ports.len())));
        }
        let main_port = self.port.map(|port| PortRange::from_port(Protocol::Tcp, port.get()));
        let mut ports = Vec::from_iter(main_port);
        for range in self.ports.iter().map(|entry| entry.get_ref().0) {
            if !ports.contains(&range) {
                ports.push(range);
            }
        }
        if ports.is_empty() {
            return Err(refuse(format!("the service {:?} needs `port` or `ports`", self.name.get_ref())));
        }
        Ok(ports)
    }

    fn parse_target(&self, text: &str, service: &Service) -> Result<TargetAddress, String> {
        let is_valid = |it: &Destination| {
            let is_host = it.get_address().map_or_else(|| is_dns_name(it.host()), |it| !it.is_unspecified());
            is_host && it.port != Some(0) && !text.contains('/')
        };
        let destination = text.parse().ok().filter(is_valid).ok_or_else(|| {
            format!("invalid target {text:?}: expected HOST or HOST:PORT, with an IPv6 address in brackets")
        })?;
        let has_other_port = service.list_ports().any(|range| [range.first, range.last] != [service.port; 2]);
        if destination.port.is_some() && self.port.is_none() && has_other_port {
            return Err(format!(
                "invalid target {text:?}: the service has several ports; remove the target's, or set `port` to the \
                 one that it replaces"
            ));
        }
        // A final dot keeps the connector from trying its search domains.
        let is_absolute =
            destination.get_address().is_none() && text.split(':').next().is_some_and(|it| it.ends_with('.'));
        let host = format!("{}{}", destination.host(), if is_absolute { "." } else { "" });
        Ok(TargetAddress { host, port: destination.port })
    }
}

fn check_host(host: &HostEntry) -> Result<(), String> {
    if host.port == Some(0) {
        return Err("expected a port from 1 to 65535".into());
    }
    match &host.pattern {
        HostPattern::Name(name) if is_dns_name(name) && !name.ends_with(DOMAIN_SUFFIX) => Ok(()),
        HostPattern::Suffix(name) if is_dns_name(name) && !format!(".{name}").ends_with(DOMAIN_SUFFIX) => Ok(()),
        HostPattern::Name(_) | HostPattern::Suffix(_) => {
            Err(format!("expected a DNS name outside {DOMAIN_SUFFIX}, or an IP address without leading zeros"))
        }
        HostPattern::Subnet(subnet) => {
            let (address, min_length) = (subnet.addr(), MIN_PREFIX_LENGTHS[usize::from(subnet.addr().is_ipv6())]);
            let is_link_local = match address {
                IpAddr::V4(address) => address.is_link_local(),
                IpAddr::V6(address) => address.is_unicast_link_local(),
            };
            if subnet.prefix_len() < min_length {
                Err(format!("expected a prefix length of at least {min_length}"))
            } else if address.is_unspecified() || address.is_loopback() || address.is_multicast() || is_link_local {
                Err("a client cannot give up its loopback, link-local or multicast addresses; use `target`".into())
            } else {
                Ok(())
            }
        }
    }
}

/// A resolver would read a name whose last label is a number, such as `10.0.8` or `10.0.0.010`, as an address.
fn is_dns_name(name: &str) -> bool {
    let is_number = |label: &str| label.bytes().all(|byte| byte.is_ascii_digit());
    is_dialable(&format!("{name}:1")) && !name.contains("..") && !name.rsplit('.').next().is_some_and(is_number)
}
