//! The running connector's side of an upgrade.

use std::{
    cell::Cell,
    convert::Infallible,
    env, fs, io,
    net::{SocketAddr, TcpListener},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{
            fs::MetadataExt,
            net::{self, UnixStream},
            process::CommandExt,
        },
    },
    path::PathBuf,
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::FutureExt;
use rustix::process::{Pid, Signal, getpid, kill_process, set_child_subreaper};
use tokio::{net::UnixListener, time::sleep};
use toml::{Table, Value};
use weir_endpoint::{Connector, HandoverCounts, StoppedConnector};
use weir_proto::connector::Predecessor;

use super::{
    START_TIMEOUT, TRANSFER_TIMEOUT,
    channel::{Channel, Frame},
    control::{self, Request, Response},
    instance_lock::InstanceLock,
    messages::{Hello, Instruction, Progress, SUCCESSOR_COMMAND},
    monitor::{SignalThread, exec_monitor, spawn_unmasked},
};
use crate::{
    config::Config,
    connector::{ConnectorNode, reload_services},
    logging,
    signals::{ReloadSignal, StopSignals},
};

/// The keys of `[connector]` that a running process applies.
const RELOADABLE_KEYS: [&str; 3] = ["services", "allowed_networks", "share_threads"];
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const RESUMPTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Lets the runtime deliver a signal that arrived while the workers were stopped.
const SIGNAL_DELAY: Duration = Duration::from_millis(2);

pub struct UpgradeServer {
    /// The connector's first process, which may be this one.
    monitor_pid: i32,
    /// Only the first process has one.
    signal_thread: Cell<Option<SignalThread>>,
    metrics: Option<(SocketAddr, TcpListener)>,
    config_path: Option<PathBuf>,
    /// What only a new process applies, as this one started with it.
    fixed_settings: Option<Table>,
}

impl UpgradeServer {
    pub fn new(
        ConnectorNode { config, process, .. }: &ConnectorNode,
        monitor_pid: i32,
        signal_thread: Option<SignalThread>,
    ) -> io::Result<Self> {
        let metrics_listener =
            process.metrics_listener.as_ref().map(|it| it.as_fd().try_clone_to_owned()).transpose()?;
        Ok(Self {
            monitor_pid,
            signal_thread: signal_thread.into(),
            metrics: config.metrics.listen.zip(metrics_listener.map(TcpListener::from)),
            config_path: config.path.clone(),
            fixed_settings: read_fixed_settings(config.path.as_ref()),
        })
    }

    /// Without a `listener`, as on a full disk, the connector runs and cannot be upgraded. `lock` is released when it
    /// begins to stop.
    pub async fn run_node(
        self,
        node: ConnectorNode,
        listener: io::Result<net::UnixListener>,
        lock: InstanceLock,
    ) -> Result<()> {
        let listener = listener.and_then(|it| it.set_nonblocking(true).and_then(|()| UnixListener::from_std(it)));
        node.run(async move |connector, config| {
            let _lock = lock;
            match listener {
                Ok(listener) => self.serve_requests(&listener, connector, config).await,
                Err(error) => {
                    tracing::warn!(event = "upgrades_unavailable", %error);
                    std::future::pending().await
                }
            }
        })
        .await
    }

    /// Answers one request at a time. A successful upgrade ends the process.
    async fn serve_requests(&self, listener: &UnixListener, connector: &Connector, config: &Config) -> Infallible {
        loop {
            let Ok((channel, request)) = accept_request(listener).await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let result = if request == Request::Reload && self.is_process_current() {
                reload_services(connector, config).map(|()| "Reloaded the services.".to_owned())
            } else {
                let Err(error) = self.upgrade_process(connector, listener, &channel).await;
                tracing::error!(event = "upgrade_failed", error = format!("{error:#}"));
                Err(error.context("the upgrade failed, and the old process keeps serving"))
            };
            _ = channel.send_message(&result.map_err(|error| format!("{error:#}")));
        }
    }

    /// Whether a new process would have the same binary and the same fixed settings.
    fn is_process_current(&self) -> bool {
        let get_inode = |path: PathBuf| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
        let program = get_program();
        let inode = match program.components().count() {
            1 => env::split_paths(&env::var_os("PATH").unwrap_or_default()).find_map(|it| get_inode(it.join(&program))),
            _ => get_inode(program),
        };
        inode == get_inode("/proc/self/exe".into())
            && self.fixed_settings == read_fixed_settings(self.config_path.as_ref())
    }

    async fn upgrade_process(
        &self,
        connector: &Connector,
        listener: &UnixListener,
        requester: &Channel,
    ) -> Result<Infallible> {
        while connector.shared().has_resuming_sessions() {
            sleep(RESUMPTION_POLL_INTERVAL).await;
        }
        // The records that wait in this process's memory would be lost.
        ensure!(!logging::is_audit_blocked(), "the connector cannot write its log");
        let (mut reload_signal, mut stop_signals) = (ReloadSignal::new()?, StopSignals::new()?);
        tracing::info!(event = "upgrade_started");
        connector.flush_directory().await;
        let mut successor = self.spawn_successor()?;
        let Predecessor { process, relays } = connector.shared().describe_process();
        let hello = Hello {
            keys: connector.get_public_keys(),
            process,
            relays,
            directory_version: connector.shared().get_directory_version(),
            monitor_pid: self.monitor_pid,
            metrics_address: self.metrics.as_ref().map(|(address, _)| *address),
        };
        let descriptors =
            Vec::from_iter([listener.as_fd()].into_iter().chain(self.metrics.as_ref().map(|it| it.1.as_fd())));
        successor.channel.start_timeout(START_TIMEOUT);
        let channel = successor.channel.clone();
        channel.send_frame(&hello, &[], &descriptors).map_err(|error| successor.explain_failure(error))?;
        let Progress::Ready { version, accepts_circuits } = successor.read_progress(channel.spawn_receive().await)?
        else {
            bail!("the new process did not begin with Ready")
        };
        successor.channel.start_timeout(TRANSFER_TIMEOUT);
        let stopped_at = Instant::now();
        let HandoverCounts { session_count, socket_count } =
            connector.stop_workers(|stopped| successor.transfer_sessions(stopped, accepts_circuits))?;

        let (pid, transfer_ms) = (successor.child.id(), stopped_at.elapsed().as_millis() as u64);
        let retirement = Retirement { successor: Pid::from_child(&successor.child), monitor_pid: self.monitor_pid };
        self.signal_thread.take().into_iter().for_each(SignalThread::join);
        successor.channel.start_timeout(TRANSFER_TIMEOUT);
        let response: Response = match successor.read_progress(successor.channel.receive_frame()) {
            Ok(_) => {
                tracing::info!(event = "handed_over", pid, version, session_count, socket_count, transfer_ms);
                Ok(format!(
                    "Process {pid} (weir {version}) has taken over. Streams: {socket_count}, in {transfer_ms} ms."
                ))
            }
            Err(error) => {
                tracing::error!(event = "upgrade_failed", error = format!("{error:#}"));
                Err(format!("the new process failed after it had been given the streams: {error:#}"))
            }
        };
        connector.close_access_record().await;
        _ = requester.send_message(&response);
        sleep(SIGNAL_DELAY).await;
        // The successor may have read its file before the edit that this signal announces.
        if reload_signal.receive().now_or_never().is_some() {
            _ = kill_process(retirement.successor, Signal::HUP);
        }
        if stop_signals.receive().now_or_never().is_some() {
            retirement.stop_successor();
        }
        retirement.end_process()
    }

    fn spawn_successor(&self) -> Result<Successor> {
        let ((socket, remote_socket), program) = (UnixStream::pair()?, get_program());
        let mut command = Command::new(&program);
        // A release without this subcommand fails, instead of starting as a second connector.
        command.args(["connector", SUCCESSOR_COMMAND]).stdin(OwnedFd::from(remote_socket));
        if let Some(path) = &self.config_path {
            command.arg("--config").arg(path);
        }
        // Later successors inherit the group. A terminal's signals reach it only through the monitor, and so only once.
        if self.monitor_pid == getpid().as_raw_pid() {
            command.process_group(0);
            // A later successor becomes this process's child when its own predecessor exits, even before the `exec`.
            set_child_subreaper(Some(getpid()))?;
        }
        let child = spawn_unmasked(&mut command).with_context(|| format!("cannot run {}", program.display()))?;
        Ok(Successor { child, channel: Channel::new(socket), is_committed: false })
    }
}

/// Returns the path by which this process was started. Unlike `current_exe`, it follows a link that has been changed.
fn get_program() -> PathBuf {
    env::args_os().next().unwrap_or_default().into()
}

fn read_fixed_settings(path: Option<&PathBuf>) -> Option<Table> {
    let mut table: Table = fs::read_to_string(path?).ok()?.parse().ok()?;
    if let Some(Value::Table(connector)) = table.get_mut("connector") {
        connector.retain(|key, _| !RELOADABLE_KEYS.contains(&key));
    }
    Some(table)
}

async fn accept_request(listener: &UnixListener) -> io::Result<(Channel, Request)> {
    loop {
        let socket = listener.accept().await?.0.into_std()?;
        if control::is_peer_trusted(&socket) {
            let mut channel = Channel::new(socket);
            channel.start_timeout(TRANSFER_TIMEOUT);
            return channel.spawn_receive().await.map(|frame| (channel, frame.message));
        }
    }
}

/// Dropping it before the commit kills the process, which may hold copies of the sockets and the relays' newest links.
struct Successor {
    child: Child,
    channel: Channel,
    is_committed: bool,
}

impl Successor {
    fn transfer_sessions(
        &mut self,
        mut stopped: StoppedConnector<'_, '_>,
        accepts_circuits: bool,
    ) -> Result<HandoverCounts> {
        let channel = self.channel.clone();
        let mut send_sessions = || {
            channel.send_message(&Instruction::Begin(stopped.get_directory_state()))?;
            let counts = stopped
                .export_sessions(accepts_circuits, |data, fds| channel.send_frame(&Instruction::Snapshot, data, fds))?;
            channel.send_frame(&Instruction::End, &stopped.export_supplement(), &[]).map(|()| counts)
        };
        let counts = send_sessions().map_err(|error| self.explain_failure(error))?;
        ensure!(matches!(self.read_progress(channel.receive_frame())?, Progress::Restored), "expected Restored");
        // The commit point. The successor acts only on the whole frame, which it cannot get if this write fails.
        channel.send_message(&Instruction::Commit).map_err(|error| self.explain_failure(error))?;
        self.is_committed = true;
        stopped.retire();
        Ok(counts)
    }

    fn read_progress(&mut self, result: io::Result<Frame<Progress>>) -> Result<Progress> {
        match result.map(|frame| frame.message) {
            Ok(Progress::Failed(error)) => Err(anyhow!(error)),
            Ok(progress) => Ok(progress),
            Err(error) => Err(self.explain_failure(error)),
        }
    }

    /// Prefers the successor's own error, and then its exit status, to the channel's `error`.
    fn explain_failure(&mut self, error: io::Error) -> anyhow::Error {
        if error.kind() == io::ErrorKind::TimedOut {
            return anyhow!("the new process did not answer in time");
        }
        self.channel.close();
        if let Ok(Frame { message: Progress::Failed(error), .. }) = self.channel.receive_frame() {
            return anyhow!(error);
        }
        match self.child.kill().and_then(|()| self.child.wait()) {
            Ok(status) => anyhow!("the new process ended ({status}); its standard error may say why"),
            Err(_) => error.into(),
        }
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        if !self.is_committed {
            self.channel.close();
            _ = self.child.kill().and_then(|()| self.child.wait());
        }
    }
}

/// Ends a process that has handed over. It is dropped only by a stop signal, which it passes to the successor.
struct Retirement {
    successor: Pid,
    monitor_pid: i32,
}

impl Retirement {
    fn is_first_process(&self) -> bool {
        self.monitor_pid == getpid().as_raw_pid()
    }

    fn stop_successor(&self) {
        // Otherwise the monitor has sent the signal to the whole group.
        if self.is_first_process() {
            _ = kill_process(self.successor, Signal::TERM);
        }
    }

    fn end_process(&self) -> ! {
        logging::flush();
        if !self.is_first_process() {
            std::process::exit(0);
        }
        let error = exec_monitor(self.successor);
        logging::exit_with_error(1, || eprintln!("error: cannot start the monitor: {error}"))
    }
}

impl Drop for Retirement {
    fn drop(&mut self) {
        self.stop_successor();
        self.end_process();
    }
}
