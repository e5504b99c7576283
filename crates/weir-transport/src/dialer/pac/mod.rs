//! Asks a proxy auto-configuration (PAC) file which proxies lead to a target.

mod download;
mod runner;
mod script;
mod system;

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout},
};
use url::Url;

pub use self::{
    download::{decode_text, parse_url, redact_url},
    runner::{enable_pac_processes, serve_pac_process},
    script::{Evaluation, run_script},
    system::has_desktop,
};
use self::{
    runner::{Request, ScriptRunner},
    script::Lookups,
    system::{WPAD_URL, find_system_url},
};
use super::{Address, ConfigError, DialError, Resolver, proxy::Proxy};

/// The value of `pac_url` that stands for the desktop's setting.
pub const SYSTEM_PAC_URL: &str = "system";
const LOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// A dial loads an older file again, in the background. Without a file, a dial does so after [`LOAD_TIMEOUT`].
const RELOAD_INTERVAL: Duration = Duration::from_secs(60);
/// A network that needs a proxy may drop queries for outside names. The script then learns that they do not resolve.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LOOKUP_COUNT: usize = 16;
/// Of the proxies that are remembered.
const MAX_HISTORY_LENGTH: usize = 64;

/// `None` if the system uses no file.
type LoadResult = Result<Option<Arc<Script>>, DialError>;

struct Script {
    url: Url,
    text: String,
}

pub struct PacFile {
    /// `None` follows the desktop's setting.
    url: Option<Url>,
    resolver: Arc<Resolver>,
    script_resolver: Arc<Resolver>,
    state: Mutex<State>,
    runner: ScriptRunner,
}

#[derive(Default)]
struct State {
    /// The last one that loaded, which serves while its server does not.
    script: Option<Arc<Script>>,
    /// The latest load, and its start.
    load: Option<(Shared<BoxFuture<'static, LoadResult>>, Instant)>,
    /// Each remembers its methods of authentication.
    proxies: VecDeque<Arc<Proxy>>,
}

impl PacFile {
    pub fn new(url: &str, resolver: Arc<Resolver>, script_resolver: Arc<Resolver>) -> Result<Arc<Self>, ConfigError> {
        let url = (url != SYSTEM_PAC_URL).then(|| parse_url(url).ok_or(ConfigError::InvalidPacUrl)).transpose()?;
        Ok(Arc::new(Self { url, resolver, script_resolver, state: Mutex::default(), runner: ScriptRunner::default() }))
    }

    /// Returns the proxies for `target` in their order, with `None` for `DIRECT`. It is empty without a file.
    pub async fn find_routes(self: &Arc<Self>, target: &Address) -> Result<Vec<Option<Address>>, DialError> {
        let Some(script) = self.get_script().await? else { return Ok(Vec::new()) };
        self.evaluate_script(&script, target).await.map_err(|error| report_failure(&script.url, error))
    }

    /// Returns the proxy at `address`, which gets no password.
    pub fn get_proxy(&self, address: &Address) -> Arc<Proxy> {
        let proxies = &mut self.lock_state().proxies;
        proxies.iter().find(|proxy| proxy.address == *address).cloned().unwrap_or_else(|| {
            proxies.truncate(MAX_HISTORY_LENGTH - 1);
            proxies.push_front(Arc::new(Proxy::new(address.clone(), None)));
            proxies[0].clone()
        })
    }

    /// The load is a task of its own, so that it outlasts a dial that the direct route wins.
    async fn get_script(self: &Arc<Self>) -> LoadResult {
        let (script, load) = {
            let state = &mut *self.lock_state();
            let max_age = if state.script.is_some() { RELOAD_INTERVAL } else { LOAD_TIMEOUT };
            state.load.take_if(|(_, started_at)| started_at.elapsed() > max_age);
            let start_load = || tokio::spawn(self.clone().load_script()).map(|result| result.unwrap_or(Ok(None)));
            let (load, _) = state.load.get_or_insert_with(|| (start_load().boxed().shared(), Instant::now()));
            (state.script.clone(), load.clone())
        };
        if script.is_some() { Ok(script) } else { load.await }
    }

    async fn load_script(self: Arc<Self>) -> LoadResult {
        let url = match &self.url {
            Some(url) => Some(url.clone()),
            None => {
                timeout(LOAD_TIMEOUT, spawn_blocking(find_system_url)).await.ok().and_then(|it| parse_url(&it.ok()??))
            }
        };
        self.lock_state().script.take_if(|script| Some(&script.url) != url.as_ref());
        let Some(url) = url else { return Ok(None) };
        let result = timeout(LOAD_TIMEOUT, self.download_script(url.clone())).await;
        match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            // A captive portal answers with its own page.
            Ok(text) if !text.contains("FindProxyForURL") => Err(report_failure(&url, "it has no FindProxyForURL")),
            Ok(text) => Ok(Some(self.lock_state().script.insert(Arc::new(Script { url, text })).clone())),
            // Most networks have no such server.
            Err(_) if url.as_str() == WPAD_URL => Ok(None),
            Err(error) => Err(report_failure(&url, error)),
        }
    }

    async fn evaluate_script(&self, script: &Arc<Script>, target: &Address) -> Result<Vec<Option<Address>>, String> {
        let mut lookups = Lookups::new();
        while lookups.len() <= MAX_LOOKUP_COUNT {
            let request = Request { script: script.text.clone(), target: target.clone(), lookups: lookups.clone() };
            let name = match self.runner.run_request(request).await? {
                Evaluation::Routes(routes) => return Ok(routes),
                Evaluation::NeedsLookup(name) => name,
            };
            let addresses = match Address::parse(&format!("{name}:0")) {
                Some(address) => self.script_resolver.resolve(&address, LOOKUP_TIMEOUT).await.unwrap_or_default(),
                None => Vec::new(),
            };
            lookups.insert(name, addresses.iter().map(|address| address.ip()).find(|address| address.is_ipv4()));
        }
        Err(format!("it looks up more than {MAX_LOOKUP_COUNT} names"))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no code panics while it holds the state")
    }
}

fn report_failure(url: &Url, reason: impl ToString) -> DialError {
    let reason = reason.to_string().lines().next().unwrap_or_default().chars().take(300).collect();
    let error = DialError::PacFile { url: redact_url(url), reason };
    tracing::debug!(event = "pac_failed", %error);
    error
}
