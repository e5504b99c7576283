//! The proxy auto-configuration file.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use serde_json::{Value, json};
use weir_directory::{DOMAIN_SUFFIX, Directory, HostPattern, Name, Protocol};
use weir_endpoint::Client;
use weir_transport::{Dialer, ProxyException};

use crate::browser::is_bare_name_routed;

pub const PAC_PATH: &str = "/proxy.pac";
pub const PAC_TYPE: &str = "application/x-ns-proxy-autoconfig";
/// A browser loads no page while it waits for the file, so an offline client answers from its cached directory.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// In the JavaScript of 1999, which is all that some systems run. It makes no DNS lookup.
const FUNCTION: &str = r#"function hasPort(ranges, port) {
  for (var index = 0; ranges && index < ranges.length; index += 2) {
    if (ranges[index] <= port && port <= ranges[index + 1]) return true;
  }
  return false;
}
function matchesPattern(host, port) {
  if (/^[\d.]+$/.test(host)) {
    for (var index = 0; index < rules.subnets.length; index++) {
      var subnet = rules.subnets[index];
      if (isInNet(host, subnet.host, subnet.mask) && hasPort(subnet.ports, port)) return true;
    }
    return false;
  }
  for (var offset = host.indexOf("."); offset >= 0; offset = host.indexOf(".", offset + 1)) {
    if (hasPort(rules.ports["*" + host.substring(offset)], port)) return true;
  }
  return hasPort(rules.ports["=" + host], port);
}
function FindProxyForURL(url, host) {
  host = host.toLowerCase().replace(/\.$|^\[|\]$/g, "");
  var explicitPort = /^[^:]+:\/\/[^\/]*:(\d+)(\/|$)/.exec(url);
  var port = explicitPort ? Number(explicitPort[1]) : /^(https|wss):/.test(url) ? 443 : 80;
  if (dnsDomainIs(host, rules.suffix) || rules.hosts[host] == 1 || rules.hosts[host + ":" + port]) return rules.weir;
  if (matchesPattern(host, port)) return rules.weir;
  for (var index = 0; index < rules.exceptions.length; index++) {
    var entry = rules.exceptions[index];
    var isMatch = entry.mask
      ? /^[\d.]+$/.test(host) && isInNet(host, entry.host, entry.mask)
      : host == entry.host || dnsDomainIs(host, "." + entry.host);
    if (isMatch && (!entry.port || entry.port == port)) return "DIRECT";
  }
  return rules.others;
}
"#;

/// Fetches the newest directory first, because a browser keeps the file until it restarts.
pub async fn create_pac_file(own_address: SocketAddr, client: &Client) -> String {
    let _ = tokio::time::timeout(FETCH_TIMEOUT, client.fetch_directory()).await;
    let allowed = client.get_status().await.snapshot.services.into_iter().map(|(name, _)| name).collect();
    format_pac_file(own_address, Routes::new(&client.get_directory(), &allowed), client.dialer())
}

/// What the file sends to the client. Port ranges are flat lists of first and last ports.
#[derive(Default)]
struct Routes {
    /// `HOST:PORT`, or a `NAME` for every port.
    hosts: BTreeMap<String, u8>,
    /// By `=HOST` or `*.SUFFIX`.
    ports: BTreeMap<String, Vec<u16>>,
    subnets: Vec<Value>,
}

impl Routes {
    /// A service's name or subnet must not capture a local host of a user who may not use that service.
    fn new(directory: &Directory, allowed: &BTreeSet<Name>) -> Self {
        let names = allowed.iter().filter(|name| is_bare_name_routed(name)).map(|name| (name.to_string(), 1));
        let mut routes = Self { hosts: names.collect(), ..Self::default() };
        for (name, service) in directory.contents().services.iter() {
            for entry in &service.hosts {
                let ranges = service.list_entry_ports(entry).into_iter().filter(|it| it.protocol == Protocol::Tcp);
                let ports = ranges.flat_map(|range| [range.first, range.last]);
                match &entry.pattern {
                    HostPattern::Name(_) if entry.port.is_some() => drop(routes.hosts.insert(entry.to_string(), 1)),
                    HostPattern::Name(host) => routes.ports.entry(format!("={host}")).or_default().extend(ports),
                    HostPattern::Suffix(_) => routes.ports.entry(entry.pattern.to_string()).or_default().extend(ports),
                    HostPattern::Subnet(subnet) if subnet.addr().is_ipv4() && allowed.contains(name) => {
                        let ports: Vec<_> = ports.collect();
                        routes.subnets.push(json!({ "host": subnet.addr(), "mask": subnet.netmask(), "ports": ports }));
                    }
                    HostPattern::Subnet(_) => {}
                }
            }
        }
        routes
    }
}

/// Sends services to `own_address`, and other hosts the way that `dialer` goes: through the user's proxy if it answers.
fn format_pac_file(own_address: SocketAddr, routes: Routes, dialer: &Dialer) -> String {
    let proxy = dialer.get_proxy().filter(|(_, exceptions)| !exceptions.contains(&ProxyException::All));
    let describe_exception = |exception: &ProxyException| match exception {
        ProxyException::All => None,
        ProxyException::Domain(name, port) => Some(json!({ "host": name, "port": port })),
        ProxyException::Network(network, port) => {
            let mask = Some(network.netmask()).filter(IpAddr::is_ipv4);
            Some(json!({ "host": network.addr(), "mask": mask, "port": port }))
        }
    };
    let exceptions = proxy.into_iter().flat_map(|(_, exceptions)| exceptions).filter_map(describe_exception);
    let rules = json!({
        "weir": format!("PROXY {}", SocketAddr::new(own_address.ip().to_canonical(), own_address.port())),
        "suffix": DOMAIN_SUFFIX,
        "hosts": routes.hosts,
        "ports": routes.ports,
        "subnets": routes.subnets,
        "others": proxy.map_or("DIRECT".into(), |(address, _)| format!("PROXY {address}; DIRECT")),
        "exceptions": exceptions.collect::<Vec<_>>(),
    });
    format!("var rules = {rules};\n{FUNCTION}")
}
