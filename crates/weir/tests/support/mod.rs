//! Runs `weir dev` and acts on its nodes. Every helper panics on failure.

// Each test binary uses a part of this module.
#![allow(dead_code)]

#[cfg(target_os = "linux")]
pub mod deployment;
pub mod isolation;
mod node;
pub mod paths;
pub mod raw_client;
mod traffic;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::{SocketAddr, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant, SystemTime},
};

pub use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;

pub use self::{node::*, traffic::*};

/// Generous, so that only a defect exceeds it on a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINE_COUNT: usize = 6;

/// Polls until `get_value` returns a value.
#[track_caller]
pub fn wait_for_value<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let polled_at = Instant::now();
        if let Some(value) = get_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout after {TIMEOUT:?} waiting until {description}");
        // A poll that starts a process or parses a log must leave the CPU to the nodes under test.
        thread::sleep((3 * polled_at.elapsed()).clamp(POLL_INTERVAL, MAX_POLL_INTERVAL));
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    wait_for_value(description, || is_met().then_some(()));
}

/// Returns a command for the binary under test.
pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_weir"));
    command.args(arguments).env_remove("WEIR_CONFIG").stdin(Stdio::null());
    command
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
pub fn read_output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}\n{}", output.status, String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the standard error of a command that must fail.
#[track_caller]
pub fn read_error(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

/// Prints the last `LOG_TAIL_LINE_COUNT` lines of each `event` in a log, because CI keeps only a failed test's output.
pub fn print_log_tail(node_name: &str, log_path: &Path) {
    // A test may have replaced it with a device.
    if !log_path.is_file() {
        return;
    }
    let text = fs::read_to_string(log_path).unwrap_or_default();
    let mut line_counts = BTreeMap::<String, usize>::new();
    let tail = text.lines().rev().filter(|line| {
        let fields: serde_json::Value = serde_json::from_str(line).unwrap_or_default();
        let line_count = line_counts.entry(fields["event"].to_string()).or_default();
        *line_count += 1;
        *line_count <= LOG_TAIL_LINE_COUNT
    });
    eprintln!("Log of {node_name} at {}:", humantime::format_rfc3339_micros(SystemTime::now()));
    tail.collect::<Vec<_>>().iter().rev().for_each(|line| eprintln!("  {line}"));
}

/// A child that is killed when this is dropped.
#[derive(Debug)]
pub struct Process(pub Child);

impl Process {
    #[track_caller]
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    #[track_caller]
    pub fn send_signal(&mut self, signal: Signal) {
        assert_eq!(self.0.try_wait().unwrap(), None, "the process has ended");
        send_signal(self.0.id(), signal);
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_for_value("the process ends", || self.0.try_wait().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// The contents of `network.json`.
#[derive(Debug, Default, Deserialize)]
pub struct Description {
    pub clients: Vec<Client>,
    pub services: BTreeMap<String, Service>,
    pub admin_config: PathBuf,
    pub topology: PathBuf,
    pub nodes: Vec<Node>,
}

#[derive(Debug, Clone, Deserialize)]
pub struct Client {
    pub name: String,
    pub socks: SocketAddr,
    pub http: SocketAddr,
    pub forwards: BTreeMap<String, SocketAddr>,
    pub config: PathBuf,
}

impl Client {
    /// Returns `weir ARGUMENTS --config` with this client's file.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.arg("--config").arg(&self.config);
        command
    }

    /// Returns the output of `weir status --json`.
    #[track_caller]
    pub fn get_status(&self) -> serde_json::Value {
        serde_json::from_str(&read_output(&mut self.create_command(&["status", "--json"]))).unwrap()
    }
}

#[derive(Debug, Clone, Deserialize)]
pub struct Service {
    pub host: String,
    pub port: u16,
}

/// A running `weir dev`. Dropping it stops every node. If the test has failed, the state directory is kept.
#[derive(Debug)]
pub struct DevNetwork {
    pub process: Process,
    pub description: Description,
    restarted_nodes: Vec<Process>,
    directory: TempDir,
}

impl std::ops::Deref for DevNetwork {
    type Target = Description;

    fn deref(&self) -> &Description {
        &self.description
    }
}

impl DevNetwork {
    /// Runs `weir dev ARGUMENTS` and waits for `network.json`.
    #[track_caller]
    pub fn start(arguments: &[&str]) -> Self {
        Self::start_command(create_command(&["dev"]).args(arguments))
    }

    /// Like [`Self::start`], for a `weir dev` command with its own environment or wrapper. Adds `--state-dir`.
    #[track_caller]
    pub fn start_command(command: &mut Command) -> Self {
        let directory = TempDir::with_prefix("weir-test-").unwrap();
        let output = File::create(directory.path().join("output.txt")).unwrap();
        command.arg("--state-dir").arg(directory.path()).stdout(output.try_clone().unwrap()).stderr(output);
        let process = Process::spawn(command);
        let mut network = Self { process, description: Description::default(), restarted_nodes: Vec::new(), directory };
        let text = wait_for_value("network.json exists", || {
            assert_eq!(network.process.0.try_wait().unwrap(), None, "{}", network.read_output());
            fs::read_to_string(network.get_network_file()).ok()
        });
        network.description = serde_json::from_str(&text).unwrap();
        network
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_network_file(&self) -> PathBuf {
        self.directory().join("network.json")
    }

    /// Returns what `weir dev` has printed.
    pub fn read_output(&self) -> String {
        fs::read_to_string(self.directory().join("output.txt")).unwrap()
    }

    #[track_caller]
    pub fn get_node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).unwrap_or_else(|| panic!("no node is named {name}"))
    }

    pub fn select_nodes(&self, role: &str) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.role == role).collect()
    }

    /// Runs the `command` of a node that has ended, and waits until it serves metrics.
    #[track_caller]
    pub fn restart_node(&mut self, name: &str) {
        let node = self.description.nodes.iter_mut().find(|node| node.name == name).unwrap();
        assert!(!node.is_running(), "{name} is still running");
        let process = Process::spawn(Command::new(&node.command[0]).args(&node.command[1..]).stdin(Stdio::null()));
        node.pid = process.0.id();
        node.wait_until_started();
        self.restarted_nodes.push(process);
    }

    /// Opens a stream through a client's SOCKS5 proxy. The error is the SOCKS5 reply code.
    #[track_caller]
    pub fn open_stream(&self, client_index: usize, service: &str) -> Result<TcpStream, u8> {
        let Service { host, port } = &self.services[service];
        connect_socks(self.clients[client_index].socks, host, *port)
    }

    /// Runs `weir admin ARGUMENTS` and returns its output.
    #[track_caller]
    pub fn run_admin(&self, arguments: &[&str]) -> String {
        read_output(create_command(&["admin"]).args(arguments).arg("--config").arg(&self.admin_config))
    }
}

impl Drop for DevNetwork {
    fn drop(&mut self) {
        if thread::panicking() {
            self.nodes.iter().for_each(|node| print_log_tail(&node.name, &node.log));
        }
        self.restarted_nodes.clear();
        if let Ok(None) = self.process.0.try_wait() {
            send_signal(self.process.0.id(), Signal::TERM);
            // A test may have paused it.
            send_signal(self.process.0.id(), Signal::CONT);
            let deadline = Instant::now() + TIMEOUT;
            while matches!(self.process.0.try_wait(), Ok(None)) && Instant::now() < deadline {
                thread::sleep(POLL_INTERVAL);
            }
        }
        if thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("The network's logs are in {}", self.directory().display());
        }
    }
}
