//! Runs one role as a process: logs, metrics, signals and shutdown.

use std::{convert::Infallible, future::pending, pin::pin};

use anyhow::{Context, Result};
use prometheus_client::{
    encoding::text::{encode, encode_registry},
    registry::Registry,
};
use tokio::net::TcpListener;
use weir_directory::StateDirectory;
use weir_endpoint::{Client, ClientOptions};
use weir_local::{BindError, Interfaces, Listeners, LocalConfig};

use crate::{
    config::{Config, select_default_forwards},
    http, logging,
    signals::{ReloadSignal, StopSignals},
};

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
pub const NEW_KEYS_ERROR: &str = "`weir enroll` has replaced the node's keys; start the node again to use them";

pub async fn run_client(config: Config) -> Result<()> {
    let reload_signal = ReloadSignal::new()?;
    let process = Process::start("client", &config).await?;
    let state_directory = config.get_state_directory()?;
    let settings = config.load_client_settings();
    let listeners = bind_listeners(settings.local.clone(), &config, &state_directory).await?;
    let client = Client::start(ClientOptions {
        state_directory: state_directory.clone(),
        dialer: config.create_dialer()?,
        config: settings.to_client_config(),
    })
    .await?;
    let interfaces = listeners.serve(client.clone());
    #[cfg(target_os = "linux")]
    let tun =
        settings.tun.then(|| weir_tun::Tun::start(interfaces.device_gateway.clone(), state_directory)).transpose()?;
    let collect_metrics = async || {
        #[cfg_attr(not(target_os = "linux"), allow(unused_mut))]
        let mut registry = client.collect_metrics().await;
        #[cfg(target_os = "linux")]
        tun.iter().for_each(|tun| tun.add_metrics(&mut registry));
        registry
    };
    // It owns the ports, which therefore close before the shutdown.
    let update_interfaces = update_interfaces(config, interfaces, client.clone(), reload_signal);
    process.run(collect_metrics, update_interfaces, client.drain_streams(), client.shutdown()).await
}

/// Binds `merged`. Each address of the network's defaults that fails gives way to the built-in one, and that to no proxy,
/// because a client that did not start could never receive a corrected default.
async fn bind_listeners(
    mut merged: LocalConfig,
    config: &Config,
    state_directory: &StateDirectory,
) -> Result<Listeners> {
    let (own, default_keys) = (&config.client.local, config.list_default_keys());
    loop {
        let error = match Listeners::bind(&merged, state_directory).await {
            Ok(listeners) => return Ok(listeners),
            Err(error) => error,
        };
        let keys = match &error {
            BindError::Listen { key, .. } | BindError::NotLoopback { key, .. } => vec![key],
            BindError::SharedPort { key, other_key, .. } => vec![key, other_key],
            BindError::AlreadyRunning { .. } | BindError::ControlFile { .. } => Vec::new(),
        };
        let revert_default = |key: &String| {
            let (address, built_in) = match key.as_str() {
                "socks" => (&mut merged.socks, own.socks),
                "http" => (&mut merged.http, own.http),
                _ => return false,
            };
            *address = built_in.filter(|_| *address != built_in);
            true
        };
        if !keys.into_iter().filter(|key| default_keys.contains(key)).any(revert_default) {
            return Err(error.into());
        }
        tracing::warn!(event = "default_not_applied", error = format!("{:#}", anyhow::Error::from(error)));
    }
}

/// Applies the file's forwards on SIGHUP, and the network's forwards and `allowed_hosts` whenever they change.
async fn update_interfaces(
    config: Config,
    interfaces: Interfaces,
    mut client: Client,
    mut reload_signal: ReloadSignal,
) -> Result<Infallible> {
    let mut applied_forwards = None;
    loop {
        let directory = client.get_directory();
        interfaces.set_allowed_hosts(&config.merge_client_settings(&directory).local.allowed_hosts);
        let forwards = select_default_forwards(&directory, &client.get_groups());
        if applied_forwards.as_ref() != Some(&forwards) {
            for error in interfaces.replace_default_forwards(applied_forwards.insert(forwards)).await {
                tracing::warn!(event = "default_not_applied", error = format!("{:#}", anyhow::Error::from(error)));
            }
        }
        tokio::select! {
            () = client.wait_for_change() => {}
            () = reload_signal.receive() => {
                reload_forwards(&config, &interfaces).await;
                applied_forwards = None;
            }
        }
    }
}

async fn reload_forwards(config: &Config, interfaces: &Interfaces) {
    let result = Config::load(config.path.as_deref());
    let errors = match result.and_then(|config| config.check_client_addresses().map(|()| config)) {
        Ok(config) => {
            interfaces.replace_forwards(config.client.local.forwards).await.into_iter().map(Into::into).collect()
        }
        Err(error) => vec![error],
    };
    errors.iter().for_each(|error| tracing::error!(event = "reload_failed", error = format!("{error:#}")));
    if errors.is_empty() {
        tracing::info!(event = "forwards_reloaded");
    }
}

#[cfg(feature = "server")]
pub async fn run_relay(config: Config) -> Result<()> {
    let process = Process::start("relay", &config).await?;
    let relay = weir_relay::Relay::start(weir_relay::RelayOptions {
        state_directory: config.get_state_directory()?,
        dialer: config.create_dialer()?,
        listener: config.relay.to_listener_config(),
        config: config.relay.to_relay_config(),
        drain_timeout: config.relay.drain_timeout,
    })
    .await?;
    let serve_until_enrolled = async {
        relay.wait_for_new_keys().await;
        anyhow::bail!(NEW_KEYS_ERROR)
    };
    process.run(async || relay.collect_metrics().await, serve_until_enrolled, relay.shutdown(), async {}).await
}

#[cfg(feature = "server")]
pub async fn run_controller(config: Config) -> Result<()> {
    let process = Process::start("controller", &config).await?;
    let mut registry = Registry::default();
    let metrics = weir_controller::Metrics::register(&mut registry);
    let server =
        weir_controller::Server::bind(config.controller.clone(), config.get_state_directory()?, metrics).await?;
    // Only the requests to an identity provider use the dialer.
    let server = if config.controller.oidc.is_some() { server.with_dialer(config.create_dialer()?) } else { server };
    let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel::<()>();
    let server_task = tokio::spawn(server.serve(async { _ = stop_receiver.await }));
    let shutdown = async {
        drop(stop_sender);
        _ = server_task.await;
    };
    process.run(async || &registry, pending(), shutdown, async {}).await
}

/// What every role has around its node.
pub struct Process {
    stop_signals: StopSignals,
    pub metrics_listener: Option<TcpListener>,
}

impl Process {
    async fn start(role: &str, config: &Config) -> Result<Self> {
        Self::start_with_listener(role, config, None).await
    }

    /// Binds `metrics.listen` unless `inherited_listener` has that address.
    pub async fn start_with_listener(
        role: &str,
        config: &Config,
        inherited_listener: Option<std::net::TcpListener>,
    ) -> Result<Self> {
        let stop_signals = StopSignals::new()?;
        // The handler stays installed, so SIGHUP does not end a role that has nothing to reload.
        ReloadSignal::new()?;
        let descriptor_limit = weir_transport::platform::raise_descriptor_limit()
            .inspect(|&limit| weir_transport::platform::reserve_descriptor_table(limit));
        logging::start(&config.log)?;
        let descriptor_limit =
            descriptor_limit.inspect_err(|error| tracing::warn!(event = "descriptor_limit_not_raised", %error)).ok();
        let (version, pid) = (env!("CARGO_PKG_VERSION"), std::process::id());
        tracing::info!(event = "starting", role, version, pid, descriptor_limit);
        let mut metrics_listener = inherited_listener.map(TcpListener::from_std).transpose()?;
        if let (Some(address), None) = (config.metrics.listen, &metrics_listener) {
            let result = TcpListener::bind(address).await;
            metrics_listener = Some(result.with_context(|| format!("cannot listen on metrics.listen {address}"))?);
        }
        Ok(Self { stop_signals, metrics_listener })
    }

    /// Polls `task` until a stop signal, then `shutdown` until it completes or a second signal arrives, and then
    /// the brief `cleanup`. Metrics are served until then.
    pub async fn run<R: std::borrow::Borrow<Registry>>(
        mut self,
        collect_metrics: impl AsyncFn() -> R,
        task: impl Future<Output = Result<Infallible>>,
        shutdown: impl Future<Output = ()>,
        cleanup: impl Future<Output = ()>,
    ) -> Result<()> {
        let encode_metrics = async || {
            let mut text = String::new();
            encode_registry(&mut text, collect_metrics().await.borrow())
                .and_then(|()| encode(&mut text, &logging::collect_metrics()))
                .expect("writing to a String cannot fail");
            text
        };
        let mut serve_metrics = pin!(async {
            if let Some(listener) = self.metrics_listener {
                http::serve_document(listener, "/metrics", METRICS_CONTENT_TYPE, encode_metrics).await;
            }
            pending::<Infallible>().await
        });
        tokio::select! {
            () = self.stop_signals.receive() => tracing::info!(event = "stopping"),
            Err(error) = task => return Err(error),
            never = &mut serve_metrics => match never {},
        }
        tokio::select! {
            () = shutdown => {}
            () = self.stop_signals.receive() => tracing::warn!(event = "drain_interrupted"),
            never = serve_metrics => match never {},
        }
        cleanup.await;
        tracing::info!(event = "stopped");
        Ok(())
    }
}
