//! The HTTP proxy: its URL, its exceptions, and the choice among its methods of authentication.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use ipnet::IpNet;
use percent_encoding::percent_decode_str;
use tokio::{
    net::TcpStream,
    task::spawn_blocking,
    time::{Instant, timeout},
};
use url::{Host, Url};

use super::{
    ConfigError, DialError, kerberos,
    login::{Login, LoginResult},
    resolver::Address,
    tunnel_request::{Method, TunnelRequest},
};

/// How long the reply to a password is awaited in the background. A proxy whose login backend is slow rejects late.
const LOGIN_REPLY_TIMEOUT: Duration = Duration::from_secs(60);

const BASIC: &str = "Basic";
const NTLM: &str = "NTLM";
const NEGOTIATE: &str = "Negotiate";
/// A request that learns the schemes, one with a ticket, and one with the password.
const MAX_METHOD_COUNT: usize = 3;

pub struct Proxy {
    pub address: Address,
    pub login: Option<Login>,
    /// Those of its last challenge.
    schemes: Mutex<Vec<String>>,
    kerberos_lock: Arc<tokio::sync::Mutex<()>>,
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
    pub fn new(address: Address, login: Option<Login>) -> Self {
        Self { address, login, schemes: Mutex::default(), kerberos_lock: Arc::default() }
    }

    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let scheme = if text.contains("://") { "" } else { "http://" };
        let url = Url::parse(&format!("{scheme}{}", text.trim())).or(Err(ConfigError::InvalidProxy))?;
        // An unescaped `/`, `?` or `#` in a password would make a part of the credentials parse as the address.
        let has_suffix = url.path() != "/" || url.query().is_some() || url.fragment().is_some();
        let host = url.host().filter(|_| url.scheme() == "http" && !has_suffix).ok_or(ConfigError::InvalidProxy)?;
        let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
        let address = Address { host: host.to_owned(), port: url.port().unwrap_or(80) };
        let login =
            (credentials != ":").then(|| Login::new(address.to_string(), percent_decode_str(&credentials).collect()));
        Ok(Self::new(address, login))
    }

    pub fn build_unreachable_error(&self, reason: impl ToString) -> DialError {
        DialError::ProxyUnreachable { proxy: self.address.to_string(), reason: reason.to_string() }
    }

    /// Turns `stream`, which is connected to the proxy, into a connection to `target`. Also returns the reply time. A
    /// proxy may close the connection after a refusal, so each further method gets one from `reconnect`.
    pub async fn open_connection<F: Future<Output = Result<TcpStream, DialError>>>(
        self: &Arc<Self>,
        mut stream: TcpStream,
        target: &Address,
        reply_timeout: Duration,
        reconnect: impl Fn() -> F,
    ) -> Result<(TcpStream, Duration), DialError> {
        let (mut may_use_kerberos, mut remaining_count) = (true, MAX_METHOD_COUNT);
        // A proxy may admit anyone to some targets, so only one that has demanded a login can test a rejected password.
        let mut is_challenged = false;
        loop {
            let schemes = self.schemes.lock().expect("no code panics while it holds the schemes").clone();
            let token = self.create_token(&schemes, may_use_kerberos, reply_timeout).await;
            let is_probe = match &self.login {
                Some(login) if !is_challenged && token.is_none() => login.is_retry_due().await,
                _ => false,
            };
            let (has_token, scheme) = (token.is_some(), self.select_password_scheme(&schemes).filter(|_| !is_probe));
            let error = match self.try_method(stream, target, reply_timeout, token, scheme, is_challenged).await {
                Ok(connection) => return Ok(connection),
                Err(error) => error,
            };
            is_challenged = true;
            // Some proxies answer a request without a password with no challenge, such as with a login page or a close.
            if is_probe && !matches!(error, DialError::ProxyAuthentication { .. } | DialError::TimedOut { .. }) {
                stream = reconnect().await?;
                continue;
            }
            // A proxy with NTLM that forbids the target refuses alike, so Basic follows only if it exposes nothing new.
            if let (DialError::ProxyRefused { status: 300..500, .. }, Some(login), None) = (&error, &self.login, scheme)
                && schemes.is_empty()
                && login.was_sent_by_basic().await
            {
                {
                    let mut schemes = self.schemes.lock().expect("no code panics while it holds the schemes");
                    if schemes.is_empty() {
                        schemes.push(BASIC.into());
                    }
                }
                stream = reconnect().await?;
                continue;
            }
            let DialError::ProxyAuthentication { schemes: offered, .. } = &error else { return Err(error) };
            // A proxy that demands a login and names no scheme has none but Basic, which needs no challenge.
            let offered =
                if offered.is_empty() && !has_token && scheme.is_none() { &vec![BASIC.into()] } else { offered };
            self.schemes.lock().expect("no code panics while it holds the schemes").clone_from(offered);
            may_use_kerberos &= !has_scheme(&schemes, NEGOTIATE);
            // A password that one scheme has rejected is not sent by another, which would count against its account twice.
            let is_password_untried = has_token || scheme.is_none_or(|scheme| !is_rejection(scheme, offered));
            let has_method = (may_use_kerberos && has_scheme(offered, NEGOTIATE))
                || (is_password_untried && self.select_password_scheme(offered).is_some());
            remaining_count -= 1;
            if !has_method || remaining_count == 0 {
                return Err(error);
            }
            stream = reconnect().await?;
        }
    }

    async fn create_token(&self, schemes: &[String], may_use_kerberos: bool, kdc_timeout: Duration) -> Option<Vec<u8>> {
        let host = (may_use_kerberos && has_scheme(schemes, NEGOTIATE)).then(|| self.address.host.to_string())?;
        // A KDC that does not answer must not collect a thread from each dial.
        let create = async {
            let permit = self.kerberos_lock.clone().lock_owned().await;
            spawn_blocking(move || (kerberos::create_token(&host), permit).0).await.ok()
        };
        let result = timeout(kdc_timeout / 2, create).await.ok()??;
        result.inspect_err(|error| tracing::debug!(event = "kerberos_failed", error)).ok()
    }

    /// Before the proxy has named its `schemes`, Basic saves a round trip. It would expose a domain's password, though.
    fn select_password_scheme(&self, schemes: &[String]) -> Option<&'static str> {
        let account = self.login.as_ref()?.credentials.split(|&byte| byte == b':').next()?;
        let is_domain_account = account.iter().any(|byte| b"\\@".contains(byte));
        let order = if is_domain_account { [NTLM, BASIC, NEGOTIATE] } else { [BASIC, NTLM, NEGOTIATE] };
        order
            .into_iter()
            .find(|scheme| has_scheme(schemes, scheme))
            .or((schemes.is_empty() && !is_domain_account).then_some(BASIC))
    }

    /// Sends `token`, or else the password by `scheme` if that is permitted now.
    async fn try_method(
        self: &Arc<Self>,
        mut stream: TcpStream,
        target: &Address,
        reply_timeout: Duration,
        token: Option<Vec<u8>>,
        scheme: Option<&'static str>,
        is_challenged: bool,
    ) -> Result<(TcpStream, Duration), DialError> {
        let permit = match &self.login {
            Some(login) if token.is_none() && scheme.is_some() => login.acquire_permit().await,
            _ => None,
        };
        let timeout_error = DialError::TimedOut { address: target.to_string() };
        let (proxy, target, late_error) = (self.clone(), target.clone(), timeout_error.clone());
        let exchange = async move {
            let (login, start) = (proxy.login.as_ref().zip(permit).zip(scheme), Instant::now());
            let method = match login {
                Some(((login, _), BASIC)) => Method::Basic(login),
                Some(((login, _), scheme)) => Method::Ntlm(scheme, login),
                None => token.map_or(Method::Anonymous, Method::Kerberos),
            };
            let request =
                TunnelRequest { proxy: &proxy.address, target: &target, has_credentials: proxy.login.is_some() };
            let result = timeout(reply_timeout.max(LOGIN_REPLY_TIMEOUT), request.send(&mut stream, &method)).await;
            let (result, reply_time) = (result.unwrap_or(Err(late_error)), start.elapsed());
            if let Some(((login, permit), scheme)) = login {
                let login_result = match &result {
                    Ok(()) if is_challenged => LoginResult::Accepted,
                    Ok(()) => LoginResult::Unchallenged,
                    Err(DialError::ProxyAuthentication { schemes, .. }) if is_rejection(scheme, schemes) => {
                        LoginResult::Rejected
                    }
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
}

fn has_scheme(schemes: &[String], name: &str) -> bool {
    schemes.iter().any(|scheme| scheme.eq_ignore_ascii_case(name))
}

/// Whether a challenge with `offered` schemes means that the password was checked. A proxy without Basic ignores it.
fn is_rejection(scheme: &str, offered: &[String]) -> bool {
    scheme != BASIC || has_scheme(offered, BASIC) || ![NTLM, NEGOTIATE].iter().any(|name| has_scheme(offered, name))
}

impl ProxyException {
    pub(super) fn parse(entry: &str) -> Option<Self> {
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

    pub(super) fn matches(&self, target: &Address) -> bool {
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
