//! Replaces a running connector's process and keeps its streams. `journal/handover.md` has the reasons.
//!
//! | Predecessor | Successor | If either fails here |
//! |---|---|---|
//! | Starts the successor, sends `Hello`, and keeps serving | Loads its files, attaches to the relays, sends `Ready` | The predecessor keeps serving |
//! | Stops its workers, sends `Begin`, each `Snapshot` and `End` | Restores them, uses no socket, sends `Restored` | The predecessor continues |
//! | Sends `Commit`, closes its links, and never runs again | Serves, and sends `Serving` | The streams are reset |
//!
//! The first process of a connector then becomes its [`monitor`], so whatever started it keeps a valid process id.

mod channel;
mod control;
mod instance_lock;
mod messages;
mod monitor;
mod predecessor;
mod successor;

use std::{path::Path, process::ExitCode, time::Duration};

use anyhow::Result;
use clap::Subcommand;

use self::{control::Request, instance_lock::InstanceLock, monitor::SignalThread, predecessor::UpgradeServer};
use crate::{config::Config, connector::ConnectorNode};

/// From the start of a successor until it has attached to the relays. Streams keep running meanwhile.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// For all reads and writes together while the streams are stopped.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub enum ConnectorCommand {
    /// Restart the running connector with the binary and the file that are on disk now, and keep its streams
    Upgrade,
    /// Apply a changed file or binary to the running connector, by an upgrade only if more than its services changed
    Reload,
    #[command(name = messages::SUCCESSOR_COMMAND, hide = true)]
    TakeOver,
    #[command(name = monitor::COMMAND, hide = true)]
    Monitor { process_group: i32 },
}

/// Without a `command`, it runs a connector's first process.
pub fn run_command(command: Option<ConnectorCommand>, config_path: Option<&Path>) -> Result<ExitCode> {
    let Some(command) = command else {
        let connector = run_connector(SignalThread::spawn()?, Config::load(config_path)?);
        return crate::run_single_threaded(connector).map(|()| ExitCode::SUCCESS);
    };
    let request = match command {
        ConnectorCommand::Upgrade => Request::Upgrade,
        ConnectorCommand::Reload => Request::Reload,
        ConnectorCommand::Monitor { process_group } => return monitor::run_monitor(process_group),
        ConnectorCommand::TakeOver => return successor::run_successor(config_path).map(|()| ExitCode::SUCCESS),
    };
    println!("{}", control::send_request(&Config::load(config_path)?.get_state_directory()?, request)?);
    Ok(ExitCode::SUCCESS)
}

async fn run_connector(signal_thread: SignalThread, config: Config) -> Result<()> {
    let lock = InstanceLock::acquire_lock(&config.get_state_directory()?).await?;
    let node = ConnectorNode::start(config, None, None).await?;
    let listener = control::bind_listener(&node.config.get_state_directory()?);
    UpgradeServer::new(&node, rustix::process::getpid().as_raw_pid(), Some(signal_thread))?
        .run_node(node, listener, lock)
        .await
}
