//! The settings of the local interfaces.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
};

use serde::{Deserialize, Serialize};
use weir_directory::{Destination, Protocol};
use weir_settings::{optional_address, value::parse_host_patterns};

use crate::BindError;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LocalConfig {
    /// The SOCKS5 listener. In a file, `None` is `"off"` or `false`.
    #[serde(with = "optional_address")]
    pub socks: Option<SocketAddr>,
    /// The HTTP proxy, which also serves the PAC file.
    #[serde(with = "optional_address")]
    pub http: Option<SocketAddr>,
    /// The control API. Commands find its port in the state directory.
    #[serde(with = "optional_address")]
    pub control: Option<SocketAddr>,
    /// Allows listen addresses other than loopback. Whoever reaches them uses this client's identity.
    pub allow_remote: bool,
    /// Lets every user of this computer use the proxies and forwards, and so this client's identity.
    pub allow_other_users: bool,
    /// Further host names that a browser may use for a local port, and whose pages may send requests to services.
    /// `*` stands for any text, and alone it turns the check of browser requests off.
    #[serde(deserialize_with = "parse_host_patterns")]
    pub allowed_hosts: Vec<String>,
    /// The listen address for each forwarded service.
    pub forwards: BTreeMap<Destination, SocketAddr>,
}

impl Default for LocalConfig {
    fn default() -> Self {
        let create_address = |port: u16| Some(SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        Self {
            socks: create_address(1080),
            http: create_address(8118),
            control: create_address(0),
            allow_remote: false,
            allow_other_users: false,
            allowed_hosts: Vec::new(),
            forwards: BTreeMap::new(),
        }
    }
}

impl LocalConfig {
    /// Checks that every address is allowed, and that no two conflict.
    pub fn check_addresses(&self) -> Result<(), BindError> {
        [Protocol::Tcp, Protocol::Udp]
            .into_iter()
            .try_for_each(|protocol| self.check_settings(&self.list_settings(protocol)))
    }

    fn check_settings(&self, settings: &[(String, SocketAddr)]) -> Result<(), BindError> {
        for (index, (key, address)) in settings.iter().enumerate() {
            self.check_address(key, *address)?;
            if let Some((other_key, _)) = settings[..index].iter().find(|(_, other)| is_same_port(*address, *other)) {
                return Err(BindError::SharedPort {
                    key: key.clone(),
                    address: *address,
                    other_key: other_key.clone(),
                });
            }
        }
        Ok(())
    }

    /// Returns the key of the setting that cannot listen beside the TCP port `address`.
    pub fn find_conflicting_setting(&self, address: SocketAddr) -> Option<String> {
        self.list_settings(Protocol::Tcp)
            .into_iter()
            .find(|(_, other)| is_same_port(address, *other))
            .map(|(key, _)| key)
    }

    fn list_settings(&self, protocol: Protocol) -> Vec<(String, SocketAddr)> {
        let proxies = [("control", self.control), ("socks", self.socks), ("http", self.http)];
        let proxies = proxies
            .into_iter()
            .filter_map(|(key, address)| Some((key.to_owned(), address.filter(|_| protocol == Protocol::Tcp)?)));
        let forwards = self.forwards.iter().filter(|(destination, _)| destination.protocol == protocol);
        let forwards = forwards.map(|(destination, &address)| (format!("forwards.{destination}"), address));
        proxies.chain(forwards).collect()
    }

    /// `key` names the setting in the error.
    pub fn check_address(&self, key: &str, address: SocketAddr) -> Result<(), BindError> {
        let is_allowed = self.allow_remote || address.ip().to_canonical().is_loopback();
        if is_allowed { Ok(()) } else { Err(BindError::NotLoopback { key: key.into(), address }) }
    }
}

/// Whether only one of two listeners could be bound. `[::]` takes IPv4 too.
pub(crate) fn is_same_port(first: SocketAddr, second: SocketAddr) -> bool {
    let includes = |outer: IpAddr, inner: IpAddr| {
        outer == inner
            || (outer.is_unspecified() && (outer.is_ipv4() == inner.is_ipv4() || (outer.is_ipv6() && cfg!(unix))))
    };
    let (first_ip, second_ip) = (first.ip().to_canonical(), second.ip().to_canonical());
    first.port() != 0
        && first.port() == second.port()
        && (includes(first_ip, second_ip) || includes(second_ip, first_ip))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listeners_can_be_turned_off_and_the_setting_survives_serialization() {
        let text = "socks = false\nhttp = 'off'\nforwards = { Files = '[::1]:4450' }";
        let config: LocalConfig = toml::from_str(text).unwrap();
        assert_eq!((config.socks, config.http, config.control), (None, None, LocalConfig::default().control));
        assert_eq!(config.forwards[&"files".parse().unwrap()].port(), 4450);
        assert_eq!(toml::from_str::<LocalConfig>(&toml::to_string(&config).unwrap()).unwrap(), config);
    }

    #[test]
    fn allowed_host_that_could_never_match_is_refused() {
        let parse = |pattern| toml::from_str::<LocalConfig>(&format!("allowed_hosts = ['{pattern}']"));
        assert!(["*", "*.Corp.example.", "web-*.example", "[::1]", "192.0.2.1"].map(parse).iter().all(Result::is_ok));
        assert!(["", ".corp.example", "https://a.example", "a.example:80"].map(parse).iter().all(Result::is_err));
    }

    #[test]
    fn invalid_address_is_quoted_in_the_error() {
        let error = toml::from_str::<LocalConfig>("socks = 'localhost'").unwrap_err();
        assert_eq!(error.message(), "invalid value: string \"localhost\", expected \"IP:PORT\" or \"off\"");
    }
}
