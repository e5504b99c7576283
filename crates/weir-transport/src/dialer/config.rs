//! The dialer's settings, and the environment variables that stand in for them.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{
    pac::{SYSTEM_PAC_URL, has_desktop, parse_url, redact_url},
    proxy::Proxy,
};

pub const PROXY_VARIABLES: [&str; 4] = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"];
/// Chromium reads these too.
const PAC_VARIABLES: [&str; 2] = ["auto_proxy", "AUTO_PROXY"];
const LOOPBACK_HOSTS: [&str; 3] = ["localhost", "127.0.0.0/8", "::1"];

/// How a connection reaches its peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    Direct,
    /// Through HTTP CONNECT.
    Proxy,
    /// In a WebSocket, for a transparent interceptor.
    WebSocket,
    /// In a WebSocket through HTTP CONNECT, for a proxy that terminates TLS.
    #[serde(rename = "proxy-websocket")]
    ProxyWebSocket,
}

impl Mode {
    pub(super) fn new(uses_proxy: bool, uses_websocket: bool) -> Self {
        match (uses_proxy, uses_websocket) {
            (false, false) => Self::Direct,
            (true, false) => Self::Proxy,
            (false, true) => Self::WebSocket,
            (true, true) => Self::ProxyWebSocket,
        }
    }

    pub fn uses_proxy(self) -> bool {
        matches!(self, Self::Proxy | Self::ProxyWebSocket)
    }

    pub fn uses_websocket(self) -> bool {
        matches!(self, Self::WebSocket | Self::ProxyWebSocket)
    }
}

impl fmt::Display for Mode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Which modes the dialer may use.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ModeSetting {
    /// All of them.
    #[default]
    Auto,
    /// Neither the proxy nor WebSocket.
    Direct,
    /// Only the proxy, with or without WebSocket. Hosts in `no_proxy` are still dialed directly.
    Proxy,
    /// Only WebSocket, through the proxy if there is one.
    WebSocket,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DialerConfig {
    /// `[http://][USER:PASSWORD@]HOST[:PORT]`. An empty string means no proxy, whatever the environment says.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy: Option<String>,
    /// The URL or path of a PAC file, which then selects the proxies. `system` follows the desktop's setting, and an empty
    /// string means none. Only the proxy in `proxy` gets its password.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pac_url: Option<String>,
    /// Hosts that bypass the proxy: `*`, domain suffixes, IP addresses or CIDR blocks. Names and addresses take `:PORT`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub no_proxy: Vec<String>,
    pub mode: ModeSetting,
    /// See [`configure_link_socket`](crate::platform::configure_link_socket).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub congestion_control: Option<String>,
}

impl DialerConfig {
    /// Fills an unset `proxy` and `pac_url` and an empty `no_proxy` from the variables that `get_variable` returns.
    ///
    /// A proxy from the environment was set for other programs, so it is skipped if its URL is unsupported,
    /// and it is not used for loopback addresses.
    pub fn with_environment(mut self, get_variable: impl Fn(&str) -> Option<String>) -> Self {
        let get_value = |name: &str| get_variable(name).filter(|value| !value.trim().is_empty());
        if self.no_proxy.is_empty() {
            let list = get_value("NO_PROXY").or_else(|| get_value("no_proxy")).unwrap_or_default();
            self.no_proxy = list.split([',', ' ']).filter(|entry| !entry.is_empty()).map(String::from).collect();
        }
        if self.proxy.is_none() && self.pac_url.is_none() {
            self.pac_url = PAC_VARIABLES.into_iter().filter_map(get_value).find(|url| parse_url(url).is_some());
            let has_variable = |name: &str| get_value(name).is_some();
            let is_unset = self.mode == ModeSetting::Auto && !PROXY_VARIABLES.into_iter().any(has_variable);
            if is_unset && has_desktop(has_variable) {
                self.pac_url.get_or_insert_with(|| SYSTEM_PAC_URL.into());
            }
            if self.pac_url.is_some() {
                self.no_proxy.extend(LOOPBACK_HOSTS.map(String::from));
            }
        }
        if self.proxy.is_none() {
            self.proxy = PROXY_VARIABLES.into_iter().find_map(|variable| {
                let url = get_value(variable)?;
                let parsed = Proxy::parse(&url);
                parsed
                    .inspect_err(|error| tracing::warn!(event = "proxy_ignored", variable, %error))
                    .is_ok()
                    .then_some(url)
            });
            if self.proxy.is_some() {
                self.no_proxy.extend(LOOPBACK_HOSTS.map(String::from));
            }
        }
        self
    }
}

impl fmt::Debug for DialerConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let proxy = self.proxy.as_deref().map(|url| url.rsplit_once('@').map_or(url, |(_credentials, host)| host));
        let pac_url = self.pac_url.as_deref().map(|text| match text {
            "" | SYSTEM_PAC_URL => text.into(),
            _ => parse_url(text).map_or("invalid".into(), |url| redact_url(&url)),
        });
        formatter
            .debug_struct("DialerConfig")
            .field("proxy", &proxy)
            .field("pac_url", &pac_url)
            .field("no_proxy", &self.no_proxy)
            .field("mode", &self.mode)
            .field("congestion_control", &self.congestion_control)
            .finish()
    }
}

/// An invalid [`DialerConfig`]. No message quotes the proxy URL, which may hold a password.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    #[error("proxy is not of the form http://[USER:PASSWORD@]HOST[:PORT], with USER and PASSWORD percent-encoded")]
    InvalidProxy,
    #[error("pac_url is not \"system\", an absolute path, or an http, https or file URL without a password")]
    InvalidPacUrl,
    #[error("mode is \"proxy\", but no proxy is set")]
    MissingProxy,
    #[error("cannot use congestion_control {name:?}: {reason}")]
    CongestionControl { name: String, reason: String },
}
