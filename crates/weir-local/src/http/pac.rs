//! The proxy auto-configuration file.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use serde_json::json;
use weir_directory::DOMAIN_SUFFIX;
use weir_endpoint::Client;
use weir_transport::{Dialer, ProxyException};

use crate::browser::is_bare_name_routed;

pub const PAC_PATH: &str = "/proxy.pac";
pub const PAC_TYPE: &str = "application/x-ns-proxy-autoconfig";
/// A browser loads no page while it waits for the file, so an offline client answers from its cached directory.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// In the JavaScript of 1999, which is all that some systems run. It makes no DNS lookup.
const FUNCTION: &str = r#"function FindProxyForURL(url, host) {
  host = host.toLowerCase().replace(/\.$|^\[|\]$/g, "");
  var explicitPort = /^[^:]+:\/\/[^\/]*:(\d+)(\/|$)/.exec(url);
  var port = explicitPort ? Number(explicitPort[1]) : /^(https|wss):/.test(url) ? 443 : 80;
  if (dnsDomainIs(host, rules.suffix) || rules.hosts[host] == 1 || rules.hosts[host + ":" + port]) return rules.weir;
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
    // A service's name must not capture a local host of a user who may not use that service.
    let names = client.get_status().await.snapshot.services.into_iter().map(|(name, _)| name);
    let (names, directory) = (names.filter(is_bare_name_routed).map(|name| name.to_string()), client.get_directory());
    format_pac_file(own_address, names.chain(directory.list_hosts().map(|(_, host)| host.to_string())), client.dialer())
}

/// Sends services to `own_address`, and other hosts the way that `dialer` goes: through the user's proxy if it answers.
/// An entry of `hosts` without a port covers every port.
fn format_pac_file(own_address: SocketAddr, hosts: impl Iterator<Item = String>, dialer: &Dialer) -> String {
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
        "hosts": hosts.map(|host| (host, json!(1))).collect::<serde_json::Map<_, _>>(),
        "others": proxy.map_or("DIRECT".into(), |(address, _)| format!("PROXY {address}; DIRECT")),
        "exceptions": exceptions.collect::<Vec<_>>(),
    });
    format!("var rules = {rules};\n{FUNCTION}")
}
