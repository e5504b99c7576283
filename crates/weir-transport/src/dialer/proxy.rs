//! The HTTP proxy: its URL, its exceptions and the CONNECT exchange.

use std::{net::IpAddr, sync::Arc, time::Duration};

use base64::prelude::{BASE64_STANDARD, Engine};
use ipnet::IpNet;
use percent_encoding::percent_decode_str;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{Instant, timeout},
};
use url::{Host, Url};

use super::{
    ConfigError, DialError, Interception,
    login::{Login, LoginResult},
    resolver::Address,
};
use crate::http;

/// How long the reply to a password is awaited in the background. A proxy whose login backend is slow rejects late.
const LOGIN_REPLY_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Proxy {
    pub address: Address,
    pub login: Option<Login>,
    pub exceptions: Vec<ProxyException>,
}

/// An entry of `no_proxy`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ProxyException {
    All,
    /// With an optional port.
    Network(IpNet, Option<u16>),
    /// A name and its subdomains, with an optional port.
    Domain(String, Option<u16>),
}

impl Proxy {
    pub fn parse(text: &str, no_proxy: &[String]) -> Result<Self, ConfigError> {
        let scheme = if text.contains("://") { "" } else { "http://" };
        let url = Url::parse(&format!("{scheme}{}", text.trim())).or(Err(ConfigError::InvalidProxy))?;
        // An unescaped `/`, `?` or `#` in a password would make a part of the credentials parse as the address.
        let has_suffix = url.path() != "/" || url.query().is_some() || url.fragment().is_some();
        let host = url.host().filter(|_| url.scheme() == "http" && !has_suffix).ok_or(ConfigError::InvalidProxy)?;
        let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
        let address = Address { host: host.to_owned(), port: url.port().unwrap_or(80) };
        let authorization = BASE64_STANDARD.encode(percent_decode_str(&credentials).collect::<Vec<_>>());
        Ok(Self {
            login: (credentials != ":").then(|| Login::new(address.to_string(), authorization)),
            address,
            exceptions: no_proxy.iter().filter_map(|entry| ProxyException::parse(entry.trim())).collect(),
        })
    }

    pub fn is_used_for(&self, target: &Address) -> bool {
        !self.exceptions.iter().any(|exception| exception.matches(target))
    }

    pub fn build_unreachable_error(&self, reason: impl ToString) -> DialError {
        DialError::ProxyUnreachable { proxy: self.address.to_string(), reason: reason.to_string() }
    }

    /// Turns `stream`, which is connected to the proxy, into a connection to `target`. Also returns the reply time.
    pub async fn open_connection(
        self: &Arc<Self>,
        mut stream: TcpStream,
        target: &Address,
        reply_timeout: Duration,
    ) -> Result<(TcpStream, Duration), DialError> {
        let permit = match &self.login {
            Some(login) => login.acquire_permit().await,
            None => None,
        };
        let timeout_error = DialError::TimedOut { address: target.to_string() };
        let (proxy, target, late_error) = (self.clone(), target.clone(), timeout_error.clone());
        let exchange = async move {
            let (login, start) = (proxy.login.as_ref().zip(permit), Instant::now());
            let request = proxy.request_tunnel(&mut stream, &target, login.map(|(login, _)| login));
            let result = timeout(reply_timeout.max(LOGIN_REPLY_TIMEOUT), request).await;
            let (result, reply_time) = (result.unwrap_or(Err(late_error)), start.elapsed());
            if let Some((login, permit)) = login {
                let login_result = match result {
                    Ok(()) => LoginResult::Accepted,
                    Err(DialError::ProxyAuthentication { .. }) => LoginResult::Rejected,
                    Err(_) => LoginResult::Unknown,
                };
                login.record_result(permit, login_result).await;
            }
            result.map(|()| (stream, reply_time))
        };
        let reply = async {
            match permit {
                // The proxy counts a failed login even after this dial has ended, so a task of its own reads the reply.
                Some(_) => {
                    tokio::spawn(exchange).await.unwrap_or_else(|error| Err(self.build_unreachable_error(error)))
                }
                None => exchange.await,
            }
        };
        timeout(reply_timeout, reply).await.unwrap_or(Err(timeout_error))
    }

    async fn request_tunnel(
        &self,
        stream: &mut TcpStream,
        target: &Address,
        login: Option<&Login>,
    ) -> Result<(), DialError> {
        let mut request = format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n");
        if let Some(login) = login {
            request += &format!("Proxy-Authorization: Basic {}\r\n", login.authorization);
        }
        request += "\r\n";
        stream.write_all(request.as_bytes()).await.map_err(|error| self.build_unreachable_error(error))?;
        let response = http::read_response(stream).await.map_err(|error| self.build_unreachable_error(error))?;
        let (proxy, address) = (self.address.to_string(), target.to_string());
        let challenge_header = match response.start_line {
            // The dialer speaks first in every mode, so bytes after the head are the body of a web page.
            200..300 => {
                let error = DialError::Intercepted { address, evidence: Interception::PlainHttp };
                return if response.into_remainder().is_empty() { Ok(()) } else { Err(error) };
            }
            407 => "proxy-authenticate",
            // Older releases of Tinyproxy answer a wrong password with this status.
            401 if login.is_some() => "www-authenticate",
            status => return Err(DialError::ProxyRefused { proxy, address, status }),
        };
        Err(DialError::ProxyAuthentication {
            proxy,
            schemes: response.get_headers(challenge_header).into_iter().flat_map(parse_schemes).collect(),
            has_credentials: self.login.is_some(),
        })
    }
}

impl ProxyException {
    fn parse(entry: &str) -> Option<Self> {
        if entry == "*" {
            return Some(Self::All);
        }
        if let Ok(network) = entry.parse::<IpNet>().or_else(|_| entry.parse::<IpAddr>().map(IpNet::from)) {
            return Some(Self::Network(network, None));
        }
        let entry = entry.trim_start_matches(['*', '.']);
        let (host, port) = match Address::parse(entry) {
            Some(address) => (address.host, Some(address.port)),
            None => (Host::parse(entry).ok()?, None),
        };
        Some(match host {
            Host::Domain(name) => Self::Domain(name.trim_end_matches('.').into(), port),
            Host::Ipv4(address) => Self::Network(IpAddr::from(address).into(), port),
            Host::Ipv6(address) => Self::Network(IpAddr::from(address).into(), port),
        })
    }

    fn matches(&self, target: &Address) -> bool {
        match (self, &target.host) {
            (Self::All, _) => true,
            (Self::Network(_, Some(port)) | Self::Domain(_, Some(port)), _) if *port != target.port => false,
            (Self::Network(network, _), _) => target.ip().is_some_and(|ip| network.contains(&ip)),
            (Self::Domain(suffix, _), Host::Domain(name)) => {
                let prefix = name.trim_end_matches('.').strip_suffix(suffix.as_str());
                prefix.is_some_and(|prefix| prefix.is_empty() || prefix.ends_with('.'))
            }
            (Self::Domain(..), _) => false,
        }
    }
}

/// Returns the scheme names of a list of challenges (RFC 9110, section 11.3), whose parameters also use commas.
fn parse_schemes(challenges: &str) -> Vec<String> {
    let unescaped = challenges.replace("\\\\", "").replace("\\\"", "");
    let unquoted: String = unescaped.split('"').step_by(2).collect();
    let parse_scheme = |element: &str| {
        let mut words = element.split_whitespace();
        let word = words.next().filter(|word| word.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-'))?;
        words.next().is_none_or(|next| !next.starts_with('=')).then(|| word.to_owned())
    };
    unquoted.split(',').filter_map(parse_scheme).collect()
}
