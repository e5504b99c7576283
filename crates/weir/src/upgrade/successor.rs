//! The new process's side of an upgrade.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    os::{fd::AsFd, unix::net::UnixListener},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::{net::sockopt::set_socket_reuseport, process::Pid};
use tokio::{
    net::TcpSocket,
    time::{Instant, sleep},
};
use weir_endpoint::{Connector, DirectoryState, StoppedConnector};
use weir_proto::connector::Predecessor;

use super::{
    START_TIMEOUT, TRANSFER_TIMEOUT,
    channel::{Channel, Frame},
    instance_lock::InstanceLock,
    messages::{Hello, Instruction, Progress},
    monitor::watch_monitor,
    predecessor::UpgradeServer,
};
use crate::{config::Config, connector::ConnectorNode};

const METRICS_BACKLOG: u32 = 128;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A relay sends new circuits to a connector's newest link, where they wait. So with one relay attached, the others
/// get only this long. It covers six round trips of 160 ms, for the first link and then those to the relay's other workers.
const ATTACH_MARGIN: Duration = Duration::from_secs(1);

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
        let metrics_listener = match self.metrics_listener.take().zip(config.metrics.listen) {
            Some((listener, address)) if self.hello.metrics_address == Some(address) => Some(listener),
            Some((listener, address)) => Some(
                bind_beside_listener(&listener, address)
                    .with_context(|| format!("cannot listen on metrics.listen {address}"))?,
            ),
            None => None,
        };
        let state_directory = config.get_state_directory()?;
        let node = ConnectorNode::start(config, metrics_listener, Some(predecessor)).await?;
        let server = UpgradeServer::new(&node, self.hello.monitor_pid, None)?;
        self.receive_handover(&node.connector).await?;
        // A standby that hangs must not prevent a restart.
        let lock = InstanceLock::share_lock(&state_directory);
        server.run_node(node, Ok(self.control_listener), lock).await
    }

    /// Returns once the standby `connector` serves the predecessor's sessions.
    async fn receive_handover(&self, connector: &Connector) -> Result<()> {
        ensure!(
            connector.get_public_keys() == self.hello.keys,
            "the state directory has other keys than the connector"
        );
        // As long as a standby runs, the relays send it circuits, and no client turns to a replica.
        let report_readiness = async {
            self.wait_until_ready(connector).await?;
            self.channel
                .send_message(&Progress::Ready { version: env!("CARGO_PKG_VERSION").into(), accepts_circuits: true })?;
            sleep(TRANSFER_TIMEOUT).await;
            bail!("the old process did not begin the handover within {} s", TRANSFER_TIMEOUT.as_secs())
        };
        let frame = tokio::select! {
            biased;
            result = self.channel.spawn_receive() => result.context("the old process has ended")?,
            result = report_readiness => return result,
        };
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
    async fn wait_until_ready(&self, connector: &Connector) -> Result<()> {
        let (shared, relays) = (connector.shared(), &self.hello.relays);
        let is_started = || {
            (relays.is_empty() || !shared.get_attached_relays().is_empty())
                && shared.get_directory_version() >= self.hello.directory_version
        };
        let timeout = START_TIMEOUT / 2;
        ensure!(wait_until(timeout, is_started).await, "no relay was attached within {} s", timeout.as_secs());
        // A relay without a link of this process cannot transfer its circuits. They may be more than `relay_count`.
        let has_all_relays = || {
            let attached = shared.get_attached_relays();
            relays.iter().all(|relay| attached.contains(relay))
        };
        wait_until(ATTACH_MARGIN, has_all_relays).await;
        Ok(())
    }

    fn receive_sessions(&self, mut stopped: StoppedConnector<'_, '_>, directory: DirectoryState) -> Result<()> {
        loop {
            let Frame { message, data, descriptors } = self.channel.receive_frame()?;
            match message {
                Instruction::Snapshot => stopped.import_sessions(&data, descriptors)?,
                Instruction::End => {
                    stopped.import_supplement(&data)?;
                    self.channel.send_message(&Progress::Restored)?;
                }
                Instruction::Commit => break,
                Instruction::Begin(_) => bail!("the old process has sent Begin twice"),
            }
        }
        stopped.take_over(directory);
        Ok(())
    }
}

/// Listens on `address`, which may overlap that of `previous`. That stays open until the predecessor ends.
fn bind_beside_listener(previous: &TcpListener, address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true).and_then(|()| socket.set_reuseport(true))?;
    set_socket_reuseport(previous, true)?;
    let result = socket.bind(address).and_then(|()| socket.listen(METRICS_BACKLOG)?.into_std());
    // No third socket may share the port.
    [previous].into_iter().chain(&result).try_for_each(|listener| set_socket_reuseport(listener, false))?;
    result
}

/// Returns whether `is_met` became true within `timeout`.
async fn wait_until(timeout: Duration, is_met: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !is_met() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
    is_met()
}
