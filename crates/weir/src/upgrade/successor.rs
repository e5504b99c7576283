//! The new process's side of an upgrade.

use std::{
    io,
    net::TcpListener,
    os::{fd::AsFd, unix::net::UnixListener},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Pid;
use tokio::time::{Instant, sleep};
use weir_endpoint::{Connector, DirectoryState, StoppedConnector};
use weir_proto::connector::Predecessor;

use super::{
    START_TIMEOUT, TRANSFER_TIMEOUT,
    channel::{Channel, Frame},
    messages::{Hello, Instruction, Progress},
    monitor::watch_monitor,
    predecessor::UpgradeServer,
};
use crate::{config::Config, connector::ConnectorNode};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A relay sends new circuits to a connector's newest link, where they wait. So with one relay attached, the others
/// get only this long.
const ATTACH_MARGIN: Duration = Duration::from_millis(500);

/// What a successor has been given by its predecessor.
struct Takeover {
    channel: Channel,
    hello: Hello,
    control_listener: UnixListener,
    metrics_listener: Option<TcpListener>,
}

/// Standard input is the predecessor's socket, which gets any error.
pub(super) fn run_successor(config_path: Option<&Path>) -> Result<()> {
    let channel = Channel::new(io::stdin().as_fd().try_clone_to_owned()?.into());
    let run = || {
        let Frame { message: hello, descriptors, .. } = channel.receive_frame::<Hello>()?;
        watch_monitor(Pid::from_raw(hello.monitor_pid.max(0)).context("monitor_pid is not positive")?)?;
        let mut descriptors = descriptors.into_iter();
        let control_listener = descriptors.next().context("the control socket is missing")?.into();
        let metrics_listener = descriptors.next().map(TcpListener::from);
        let takeover = Takeover { channel: channel.clone(), hello, control_listener, metrics_listener };
        crate::run_single_threaded(takeover.run_connector(Config::load(config_path)?))
    };
    run().inspect_err(|error| _ = channel.send_message(&Progress::Failed(format!("{error:#}"))))
}

impl Takeover {
    async fn run_connector(mut self, config: Config) -> Result<()> {
        let predecessor = Predecessor { process: self.hello.process, relays: self.hello.relays.clone() };
        let metrics_listener =
            self.metrics_listener.take().filter(|_| self.hello.metrics_address == config.metrics.listen);
        let node = ConnectorNode::start(config, metrics_listener, Some(predecessor)).await?;
        let server = UpgradeServer::new(&node, self.hello.monitor_pid)?;
        let relay_count = node.config.connector.to_connector_config().relay_count;
        self.receive_handover(&node.connector, relay_count).await?;
        server.run_node(node, Ok(self.control_listener)).await
    }

    /// Returns once the standby `connector` serves the predecessor's sessions.
    async fn receive_handover(&self, connector: &Connector, relay_count: usize) -> Result<()> {
        ensure!(
            connector.get_public_keys() == self.hello.keys,
            "the state directory has other keys than the connector"
        );
        let begin = self.channel.spawn_receive();
        let report_readiness = async {
            self.wait_until_ready(connector, relay_count).await?;
            self.channel.send_message(&Progress::Ready { version: env!("CARGO_PKG_VERSION").into() })?;
            anyhow::Ok(())
        };
        let (frame, ()) =
            tokio::try_join!(async { begin.await.context("the old process has ended") }, report_readiness)?;
        let Instruction::Begin(directory) = frame.message else { bail!("expected Begin, got {:?}", frame.message) };
        // An older directory could admit a client that the predecessor has just cut off.
        let is_current = || connector.shared().get_directory_version() >= directory.version;
        ensure!(wait_until(TRANSFER_TIMEOUT / 2, is_current).await, "the directory changed, and has not arrived here");
        connector.stop_workers(|stopped| self.receive_sessions(stopped, directory))?;
        tracing::info!(event = "took_over", session_count = connector.shared().count_sessions());
        _ = self.channel.send_message(&Progress::Serving);
        Ok(())
    }

    /// A predecessor without relays is in an outage, which its successor need not end.
    async fn wait_until_ready(&self, connector: &Connector, relay_count: usize) -> Result<()> {
        let (shared, expected_count) = (connector.shared(), self.hello.relays.len().min(relay_count));
        let is_started = || {
            shared.get_attached_relays().len() >= expected_count.min(1)
                && shared.get_directory_version() >= self.hello.directory_version
        };
        let timeout = START_TIMEOUT / 2;
        ensure!(wait_until(timeout, is_started).await, "no relay was attached within {} s", timeout.as_secs());
        wait_until(ATTACH_MARGIN, || shared.get_attached_relays().len() >= expected_count).await;
        Ok(())
    }

    fn receive_sessions(&self, mut stopped: StoppedConnector<'_, '_>, directory: DirectoryState) -> Result<()> {
        loop {
            let Frame { message, data, descriptors } = self.channel.receive_frame()?;
            match message {
                Instruction::Snapshot => stopped.import_sessions(&data, descriptors)?,
                Instruction::End => self.channel.send_message(&Progress::Restored)?,
                Instruction::Commit => break,
                Instruction::Begin(_) => bail!("the old process has sent Begin twice"),
            }
        }
        stopped.take_over(directory);
        Ok(())
    }
}

/// Returns whether `is_met` became true within `timeout`.
async fn wait_until(timeout: Duration, is_met: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !is_met() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
    is_met()
}
