//! A child process that runs a network and describes it in `network.json`.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::BenchOptions;
use crate::{Error, Network};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(240);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const OUTPUT_FILE_NAME: &str = "launcher.log";

/// Dropping it stops the network and removes its state directory.
pub(super) struct Launcher {
    system_name: String,
    child: Child,
    state_directory: TempDir,
}

impl Launcher {
    pub fn spawn(system_name: &str, command: &str, service: SocketAddr, options: &BenchOptions) -> Result<Self, Error> {
        let words = shlex::split(command).filter(|words| !words.is_empty());
        let words = words
            .ok_or_else(|| Error::InvalidArgument(format!("--system {system_name}: invalid command {command:?}")))?;
        let spawn_child = || {
            let state_directory = TempDir::with_prefix("weir-load-")?;
            let output = File::create(state_directory.path().join(OUTPUT_FILE_NAME))?;
            let child = Command::new(&words[0])
                .args(&words[1..])
                .arg("--state-dir")
                .arg(state_directory.path().join("state"))
                .args(["--relays", &options.relays.to_string(), "--clients", &options.clients.to_string()])
                .args(["--service", &format!("load={service}")])
                .stdin(Stdio::null())
                .stdout(output.try_clone()?)
                .stderr(output)
                .spawn()?;
            Ok(Self { system_name: system_name.into(), child, state_directory })
        };
        spawn_child().map_err(Error::from_io(format!("launch system {system_name} with {command:?}")))
    }

    pub async fn wait_for_network(&mut self) -> Result<Network, Error> {
        let (path, deadline) =
            (self.state_directory.path().join("state/network.json"), Instant::now() + STARTUP_TIMEOUT);
        let problem = loop {
            if let Some(status) = self.child.try_wait().map_err(Error::from_io("wait for the launcher"))? {
                break format!("ended during startup ({status})");
            } else if path.exists() {
                return Network::load(&path);
            } else if Instant::now() > deadline {
                break format!("wrote no network.json within {STARTUP_TIMEOUT:?}");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let output = fs::read_to_string(self.state_directory.path().join(OUTPUT_FILE_NAME)).unwrap_or_default();
        Err(Error::Launcher { system: self.system_name.clone(), problem, output })
    }

    fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        // The pid of a child that has been reaped may already belong to another process.
        if self.is_running() {
            _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        }
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while self.is_running() && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
