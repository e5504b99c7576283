//! Runs a connector as a process.

use std::{convert::Infallible, net::TcpListener};

use anyhow::{Result, bail};
use weir_endpoint::{Connector, ConnectorOptions};
use weir_proto::connector::{ConnectorConfig, Predecessor};

use crate::{
    config::Config,
    logging,
    node::{NEW_KEYS_ERROR, Process},
    signals::ReloadSignal,
};

pub struct ConnectorNode {
    pub config: Config,
    pub process: Process,
    pub connector: Connector,
    reload_signal: ReloadSignal,
}

impl ConnectorNode {
    /// The successor of an upgrade gets the last two arguments from its predecessor.
    pub async fn start(
        config: Config,
        metrics_listener: Option<TcpListener>,
        predecessor: Option<Predecessor>,
    ) -> Result<Self> {
        let reload_signal = ReloadSignal::new()?;
        let process = Process::start_with_listener("connector", &config, metrics_listener).await?;
        #[cfg(target_os = "linux")]
        if let Err(error) = weir_transport::tun_bypass::keep_sockets_outside_device() {
            tracing::debug!(event = "routes_not_followed", %error);
        }
        let connector = Connector::start(ConnectorOptions {
            state_directory: config.get_state_directory()?,
            dialer: config.create_dialer()?,
            config: ConnectorConfig { predecessor, ..config.connector.to_connector_config() },
            targets: config.connector.to_targets(),
            drain_timeout: config.connector.drain_timeout,
            shares_threads: config.connector.share_threads,
        })
        .await?;
        connector.watch_audit_log(logging::is_audit_blocked);
        Ok(Self { config, process, connector, reload_signal })
    }

    /// `serve_requests` runs until the connector begins to stop.
    pub async fn run(self, serve_requests: impl AsyncFnOnce(&Connector, &Config) -> Infallible) -> Result<()> {
        let Self { config, process, connector, mut reload_signal } = self;
        let reload_on_signals = async {
            loop {
                reload_signal.receive().await;
                _ = reload_services(&connector, &config);
            }
        };
        let serve_until_enrolled = async {
            tokio::select! {
                never = reload_on_signals => return Ok(never),
                never = serve_requests(&connector, &config) => return Ok(never),
                () = connector.wait_for_new_keys() => {}
            }
            connector.reset_streams().await;
            bail!(NEW_KEYS_ERROR)
        };
        let collect_metrics = async || connector.collect_metrics().await;
        process.run(collect_metrics, serve_until_enrolled, connector.drain_streams(), connector.reset_streams()).await
    }
}

/// Reads the file of `config` again, applies what a running process can, and logs the result.
pub fn reload_services(connector: &Connector, config: &Config) -> Result<()> {
    let result = Config::load(config.path.as_deref()).map(|config| config.connector);
    let settings =
        result.inspect_err(|error| tracing::error!(event = "reload_failed", error = format!("{error:#}")))?;
    connector.set_thread_sharing(settings.share_threads);
    let targets = settings.to_targets();
    let service_count = targets.services.len();
    connector.set_targets(targets);
    tracing::info!(event = "services_reloaded", service_count);
    Ok(())
}
