//! The one dialer: direct, through an HTTP proxy, or in a WebSocket, whichever works.

mod bypass;
mod config;
mod error;
mod kerberos;
mod login;
mod nat64;
pub mod ntlm;
pub mod pac;
mod path_check;
mod portal;
mod proxy;
mod race;
mod resolver;
mod route;
#[cfg(test)]
mod tests;
mod tunnel_request;

use std::{
    fmt,
    sync::{Arc, Mutex, MutexGuard, Once, atomic::AtomicU64},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    net::TcpSocket,
    time::{Instant, timeout},
};
use weir_directory::StateDirectory;

pub use self::{
    bypass::DeviceBypass,
    config::{ConfigError, DialerConfig, Mode, ModeSetting, PROXY_VARIABLES},
    error::{DialError, Interception},
    kerberos::is_requesting_ticket,
    login::{FIRST_LOGIN_RETRY_DELAY, LOGIN_RETRY_INTERVAL, PROXY_LOGIN_FILE},
    path_check::PathCheck,
    proxy::ProxyException,
    resolver::{Address, Answer, Resolver},
    route::Route,
};
use self::{
    pac::PacFile,
    proxy::Proxy,
    race::{Attempt, Race, Timing},
    route::Workarounds,
};
use crate::{HandshakeError, Socket, platform};

const DEFAULT_STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// A WebSocket also works where it is not needed, so no failure reveals that the interceptor is gone.
const WEBSOCKET_RECHECK_INTERVAL: Duration = Duration::from_secs(600);

/// Opens connections to Weir nodes. Clones share what the dialer has learned about the network.
#[derive(Clone)]
pub struct Dialer {
    proxy: Option<Arc<Proxy>>,
    pac_file: Option<Arc<PacFile>>,
    proxy_exceptions: Arc<[ProxyException]>,
    ignored_proxy_variable: Option<&'static str>,
    setting: ModeSetting,
    congestion_control: Option<Arc<str>>,
    step_timeout: Duration,
    resolver: Arc<Resolver>,
    history: Arc<Mutex<History>>,
    /// Counts the changes of `History::workarounds`.
    workaround_version: Arc<AtomicU64>,
}

#[derive(Clone, Default)]
struct History {
    /// The mode that worked last, and when it was discovered.
    mode: Option<(Mode, Instant)>,
    timing: Timing,
    workarounds: Workarounds,
    /// When a path check last compared routes, and its probe size.
    last_check: Option<(Instant, usize)>,
}

impl History {
    fn get_current_mode(&self) -> Option<Mode> {
        let (mode, found_at) = self.mode?;
        (!mode.uses_websocket() || found_at.elapsed() < WEBSOCKET_RECHECK_INTERVAL).then_some(mode)
    }
}

impl Dialer {
    /// Builds a dialer from `config` alone.
    pub fn new(config: &DialerConfig) -> Result<Self, ConfigError> {
        let url = config.proxy.as_deref().filter(|url| !url.is_empty());
        let proxy = url.map(Proxy::parse).transpose()?;
        let ((resolver, script_resolver), pac_url) =
            (Resolver::for_dialer(), config.pac_url.as_deref().filter(|it| !it.is_empty()));
        let pac_file = pac_url.map(|url| PacFile::new(url, resolver.clone(), script_resolver)).transpose()?;
        if config.mode == ModeSetting::Proxy && proxy.is_none() && pac_file.is_none() {
            return Err(ConfigError::MissingProxy);
        }
        if let Some(name) = &config.congestion_control {
            TcpSocket::new_v4()
                .and_then(|socket| platform::configure_link_socket(SockRef::from(&socket), Some(name)))
                .map_err(|error| ConfigError::CongestionControl { name: name.clone(), reason: error.to_string() })?;
        }
        Ok(Self {
            proxy: proxy.map(Arc::new),
            pac_file,
            proxy_exceptions: config.no_proxy.iter().filter_map(|entry| ProxyException::parse(entry.trim())).collect(),
            ignored_proxy_variable: None,
            setting: config.mode,
            congestion_control: config.congestion_control.as_deref().map(Arc::from),
            step_timeout: DEFAULT_STEP_TIMEOUT,
            resolver,
            history: Arc::default(),
            workaround_version: Arc::default(),
        })
    }

    /// Builds a dialer from `config` and the process environment. See [`DialerConfig::with_environment`].
    pub fn from_environment(config: &DialerConfig) -> Result<Self, ConfigError> {
        let get_variable = |name: &str| std::env::var(name).ok().filter(|value| !value.trim().is_empty());
        let config = config.clone().with_environment(get_variable);
        let set_variable = PROXY_VARIABLES.into_iter().find(|name| get_variable(name).is_some());
        Ok(Self { ignored_proxy_variable: set_variable.filter(|_| config.proxy.is_none()), ..Self::new(&config)? })
    }

    /// Shares the record of rejected proxy logins with the other processes that use `state_directory`.
    pub fn set_state_directory(&self, state_directory: &StateDirectory) {
        if let Some(login) = self.proxy.as_ref().and_then(|proxy| proxy.login.as_ref()) {
            login.set_state_directory(state_directory.path());
        }
    }

    /// Returns the variable whose value would be the proxy if it were valid.
    pub fn get_ignored_proxy_variable(&self) -> Option<&'static str> {
        self.ignored_proxy_variable
    }

    /// Returns the proxy and the hosts that bypass it.
    pub fn get_proxy(&self) -> Option<(&Address, &[ProxyException])> {
        self.proxy.as_ref().map(|proxy| (&proxy.address, &*self.proxy_exceptions))
    }

    /// Applies to every clone of this dialer.
    pub fn set_device_bypass(&self, bypass: Option<Arc<dyn DeviceBypass>>) {
        self.resolver.bypass.set_bypass(bypass);
    }

    fn may_use_proxy(&self, target: &Address) -> bool {
        (self.proxy.is_some() || self.pac_file.is_some()) && !self.is_proxy_exception(target)
    }

    fn is_proxy_exception(&self, target: &Address) -> bool {
        self.proxy_exceptions.iter().any(|exception| exception.matches(target))
    }

    fn find_proxy(&self, address: Option<&Address>) -> Option<Arc<Proxy>> {
        let configured = self.proxy.clone().filter(|proxy| Some(&proxy.address) == address);
        configured.or_else(|| Some(self.pac_file.as_ref()?.get_proxy(address?)))
    }

    /// Replaces an attempt that lacks its proxy with those of the PAC file. Without an answer, the configured proxy serves.
    async fn select_proxies(&self, attempt: &Attempt) -> Result<Vec<Attempt>, DialError> {
        let Some(file) = self.pac_file.as_ref().filter(|_| attempt.lacks_proxy()) else {
            return Ok(vec![attempt.clone()]);
        };
        let result = timeout(self.step_timeout, file.find_routes(&attempt.target)).await;
        let result = result.unwrap_or_else(|_| Err(DialError::TimedOut { address: attempt.target.to_string() }));
        let routes = match (result, &self.proxy) {
            (Ok(routes), _) if !routes.is_empty() => routes,
            (_, Some(proxy)) => vec![Some(proxy.address.clone())],
            (result, None) => result.map(|_| vec![None])?,
        };
        let create_attempt = |proxy: Option<Address>| Attempt {
            mode: Mode::new(proxy.is_some(), attempt.mode.uses_websocket()),
            proxy,
            ..attempt.clone()
        };
        Ok(routes.into_iter().map(create_attempt).collect())
    }

    /// Sets the timeout of each step of an attempt: lookup, TCP connect, CONNECT and handshake. The default is 10 s.
    pub fn with_step_timeout(self, step_timeout: Duration) -> Self {
        Self { step_timeout, ..self }
    }

    /// Returns a dialer that starts with this one's history, and whose dials do not change it.
    pub fn fork_history(&self) -> Self {
        let history = Arc::new(Mutex::new(self.lock_history().clone()));
        Self { history, workaround_version: Arc::default(), ..self.clone() }
    }

    /// Like [`Self::fork_history`], with every workaround, for a request that has stalled after its handshake.
    pub fn fork_with_workarounds(&self) -> Self {
        let dialer = self.fork_history();
        let mut history = dialer.lock_history();
        (history.workarounds.needs_websocket, history.workarounds.needs_small_segments) = (true, true);
        drop(history);
        dialer
    }

    /// Returns the mode that worked last.
    pub fn get_mode(&self) -> Option<Mode> {
        self.lock_history().mode.map(|(mode, _)| mode)
    }

    /// Makes the next dial start with `mode`, if the configuration allows it.
    pub fn set_mode(&self, mode: Mode) {
        self.lock_history().mode = Some((mode, Instant::now()));
    }

    /// Races `addresses` (each `HOST:PORT`) and modes, and returns the first result of `handshake` that is `Ok`.
    ///
    /// `handshake` must authenticate the peer. It may run on several sockets at once and be cancelled at any point,
    /// so it must have no effect that cannot be repeated. Dropping the future closes every socket.
    pub async fn dial<T, Handshake>(
        &self,
        addresses: &[String],
        handshake: impl Fn(Socket) -> Handshake,
    ) -> Result<T, DialError>
    where
        Handshake: Future<Output = Result<T, HandshakeError>>,
    {
        Ok(self.dial_route(addresses, handshake).await?.0)
    }

    /// Like [`Self::dial`], and also returns the route, for [`Self::check_route`].
    pub async fn dial_route<T, Handshake>(
        &self,
        addresses: &[String],
        handshake: impl Fn(Socket) -> Handshake,
    ) -> Result<(T, Route), DialError>
    where
        Handshake: Future<Output = Result<T, HandshakeError>>,
    {
        let _seeding = start_seeding_generator();
        let (known_mode, needs_websocket) = {
            let history = self.lock_history();
            (history.get_current_mode(), history.workarounds.needs_websocket)
        };
        let attempts = self.plan_attempts(addresses, |uses_proxy| match self.setting {
            ModeSetting::Direct => (Mode::Direct, false),
            ModeSetting::WebSocket => (Mode::new(uses_proxy, true), false),
            ModeSetting::Auto | ModeSetting::Proxy if needs_websocket => (Mode::new(uses_proxy, true), true),
            // The need for a WebSocket on one route says nothing about the other.
            ModeSetting::Auto | ModeSetting::Proxy => (
                known_mode.filter(|mode| mode.uses_proxy() == uses_proxy).unwrap_or(Mode::new(uses_proxy, false)),
                true,
            ),
        })?;
        let winner = Box::pin(Race::new(self, attempts).run(&handshake)).await?;
        let hop = &winner.route.hop;
        self.resolver.record_authenticated_address(&hop.proxy.as_ref().unwrap_or(&hop.target).host, hop.endpoint.ip());
        let mut history = self.lock_history();
        history.timing = winner.timing;
        self.record_mode(&mut history, &winner.route);
        Ok((winner.value, winner.route))
    }

    fn record_mode(&self, history: &mut History, route: &Route) {
        // A host that bypasses the proxy says nothing about the way to other hosts.
        let is_exception =
            (self.proxy.is_some() || self.pac_file.is_some()) && self.is_proxy_exception(&route.hop.target);
        if history.get_current_mode() != Some(route.mode) && !is_exception {
            tracing::debug!(event = "dial_mode_found", mode = %route.mode);
            history.mode = Some((route.mode, Instant::now()));
        }
    }

    /// Like [`Self::dial`] for a server that is not a Weir node, so the socket is never a WebSocket.
    pub async fn dial_web_server<T, Handshake: Future<Output = Result<T, HandshakeError>>>(
        &self,
        address: String,
        handshake: impl Fn(Socket) -> Handshake,
    ) -> Result<T, DialError> {
        let attempts = self.plan_attempts(&[address], |uses_proxy| (Mode::new(uses_proxy, false), false))?;
        Ok(Box::pin(Race::new(self, attempts).run(&handshake)).await?.value)
    }

    /// Returns the TCP connect time, or the CONNECT reply time, of the first of `addresses` to answer.
    pub async fn measure_rtt(&self, addresses: &[String]) -> Result<Duration, DialError> {
        let attempts = self.plan_attempts(addresses, |uses_proxy| (Mode::new(uses_proxy, false), false))?;
        let race = Race::new(self, attempts);
        Ok(Box::pin(race.run(&|_| std::future::ready(Ok(())))).await?.timing.connect)
    }

    /// Returns one attempt for each address and route, with the route that worked last first.
    /// `choose_mode` maps the use of the proxy to an attempt's `mode` and `has_fallback`.
    fn plan_attempts(
        &self,
        addresses: &[String],
        choose_mode: impl Fn(bool) -> (Mode, bool),
    ) -> Result<Vec<Attempt>, DialError> {
        let mut attempts = Vec::new();
        for target in addresses.iter().filter_map(|text| Address::parse(text)) {
            let routes: &[bool] = match (self.setting, self.may_use_proxy(&target)) {
                (ModeSetting::Direct, _) | (_, false) => &[false],
                (ModeSetting::Auto, true) => &[true, false],
                (ModeSetting::Proxy | ModeSetting::WebSocket, true) => &[true],
            };
            for &uses_proxy in routes {
                let (mode, has_fallback) = choose_mode(uses_proxy);
                let proxy = self.proxy.as_ref().filter(|_| uses_proxy && self.pac_file.is_none());
                attempts.push(Attempt {
                    target: target.clone(),
                    proxy: proxy.map(|it| it.address.clone()),
                    mode,
                    has_fallback,
                });
            }
        }
        if attempts.is_empty() {
            let first = addresses.first().cloned();
            return Err(first.map_or(DialError::NoAddresses, |address| DialError::InvalidAddress { address }));
        }
        let proxy_first = self.get_mode().is_none_or(Mode::uses_proxy);
        attempts.sort_by_key(|attempt| attempt.mode.uses_proxy() != proxy_first);
        Ok(attempts)
    }

    fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no code panics while it holds the history")
    }
}

/// AWS-LC collects CPU jitter for about 60 ms before a process's first random bytes. This overlaps that with the first
/// TCP connect.
fn start_seeding_generator() -> JoinGuard {
    static STARTED: Once = Once::new();
    let mut thread = None;
    STARTED.call_once(|| thread = std::thread::Builder::new().spawn(|| _ = aws_lc_rs::rand::fill(&mut [0])).ok());
    JoinGuard(thread)
}

/// Joins a thread when it is dropped. AWS-LC aborts if a thread uses it while the process exits.
struct JoinGuard(Option<std::thread::JoinHandle<()>>);

impl Drop for JoinGuard {
    fn drop(&mut self) {
        if let Some(thread) = self.0.take() {
            let _ = thread.join();
        }
    }
}

impl fmt::Debug for Dialer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Dialer")
            .field("proxy", &self.proxy.as_ref().map(|proxy| proxy.address.to_string()))
            .field("setting", &self.setting)
            .field("mode", &self.get_mode())
            .finish_non_exhaustive()
    }
}
