//! Parses the command line and runs shell commands in small topologies.

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use weir_lab::{AddressFamilies, Host, Lab, LabOptions, LinkConfig, Nodes};

use crate::measure;

/// A wide-area network emulator. Needs root.
#[derive(Parser)]
struct Arguments {
    /// Poll instead of sleeping; occupies one core per thread
    #[arg(long, global = true)]
    spin: bool,
    /// Threads that write packets to hosts, beside the router's thread
    #[arg(long, global = true, default_value_t = 0)]
    delivery_threads: usize,
    /// Seed for loss and jitter
    #[arg(long, global = true, default_value_t = 0)]
    seed: u64,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Report whether the lab can run on this machine
    Check,
    /// Measure the emulator's timing error, throughput and queueing
    Measure {
        /// Duration of each measurement
        #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=600))]
        seconds: u64,
    },
    /// Run shell commands on two hosts, named `client` and `server`, joined by a link
    Pair {
        #[command(flatten)]
        path: PathArguments,
        /// Runs in the background on `server`
        #[arg(long)]
        server: String,
        /// Runs on `client`; the lab ends with it
        #[arg(long)]
        client: String,
    },
    /// Start a network on an isolated loopback interface, shape it, and run a shell command there
    Loopback {
        #[command(flatten)]
        path: PathArguments,
        /// Runs in the background and writes the network file
        #[arg(long)]
        launcher: String,
        /// Path of the launcher's network.json; an existing file is removed first
        #[arg(long)]
        network: PathBuf,
        /// Adds a link between two node names or roles; may be repeated
        #[arg(long, value_name = "FIRST:SECOND", value_parser = parse_pair, required = true)]
        between: Vec<(String, String)>,
        /// Runs once the links exist; the lab ends with it
        #[arg(long)]
        client: String,
    },
}

/// Link settings apply to each direction.
#[derive(Args)]
struct PathArguments {
    /// Rate [default: unlimited]
    #[arg(long)]
    rate_mbit: Option<f64>,
    /// FIFO size
    #[arg(long, default_value = "100", value_parser = parse_milliseconds)]
    queue_ms: Duration,
    /// One-way delay
    #[arg(long, default_value = "0", value_parser = parse_milliseconds)]
    delay_ms: Duration,
    /// Maximum extra delay
    #[arg(long, default_value = "0", value_parser = parse_milliseconds)]
    jitter_ms: Duration,
    /// Loss probability, from 0 to 1
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// TCP congestion control on every host
    #[arg(long, default_value = "cubic")]
    congestion_control: String,
}

impl PathArguments {
    fn build_link_config(&self) -> LinkConfig {
        let config = LinkConfig { delay: self.delay_ms, jitter: self.jitter_ms, loss: self.loss, ..Default::default() };
        self.rate_mbit.map_or(config, |rate| config.with_rate_mbit(rate)).with_queue_time(self.queue_ms)
    }
}

pub fn run_command_line() -> Result<ExitCode> {
    let Arguments { spin, delivery_threads, seed, action } = Arguments::parse();
    let options = LabOptions { seed, spin, delivery_thread_count: delivery_threads };
    weir_lab::check_support()?;
    match action {
        Action::Check => println!("the lab can run on this machine"),
        Action::Measure { seconds } => measure::run_measurements(options, Duration::from_secs(seconds))?,
        Action::Pair { path, server, client } => {
            let lab = Lab::with_options(options)?;
            let client_host = lab.add_host_with_families("client", AddressFamilies::Both)?;
            let server_host = lab.add_host_with_families("server", AddressFamilies::Both)?;
            let hosts = [&client_host, &server_host];
            let entries = hosts.map(|host| host.get_addresses().into_iter().map(|address| (host.get_name(), address)));
            let entries: Vec<_> = entries.into_iter().flatten().collect();
            for host in hosts {
                host.set_congestion_control(&path.congestion_control)?;
                host.set_hosts_entries(&entries)?;
            }
            lab.connect("client:server", &client_host, &server_host, path.build_link_config())?;
            build_shell_command(&server_host, &server).stdin(Stdio::null()).spawn().context("start the server")?;
            return run_client(&lab, &client_host, &client);
        }
        Action::Loopback { path, launcher, network, between, client } => {
            let lab = Lab::with_options(options)?;
            let host = lab.add_loopback_host("loopback")?;
            host.set_congestion_control(&path.congestion_control)?;
            let nodes = launch_network(&host, &launcher, &network)?;
            for (first, second) in &between {
                let name = format!("{first}:{second}");
                lab.connect(&name, nodes.select(first)?, nodes.select(second)?, path.build_link_config())?;
            }
            return run_client(&lab, &host, &client);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn launch_network(host: &Host, launcher: &str, network_path: &Path) -> Result<Nodes> {
    if network_path.exists() {
        std::fs::remove_file(network_path).with_context(|| format!("remove {}", network_path.display()))?;
    }
    let mut process = build_shell_command(host, launcher).stdin(Stdio::null()).spawn().context("start the launcher")?;
    weir_lab::wait_for_network(network_path, || !matches!(process.try_wait(), Ok(None)))?;
    Ok(Nodes::load(network_path)?)
}

/// Runs `script`, prints the counters on stderr and returns the script's exit code.
fn run_client(lab: &Lab, host: &Host, script: &str) -> Result<ExitCode> {
    lab.reset_statistics();
    let status = build_shell_command(host, script).status().context("start the client")?;
    for link in lab.get_links() {
        eprintln!("{}: {}", link.get_name(), link.get_statistics());
    }
    eprintln!("router: {}", lab.get_statistics());
    Ok(status.code().map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)))
}

fn build_shell_command(host: &Host, script: &str) -> Command {
    let mut command = host.command("sh");
    command.args(["-c", script]);
    command
}

fn parse_milliseconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse::<f64>()? / 1e3)?)
}

fn parse_pair(text: &str) -> Result<(String, String)> {
    let (first, second) = text.split_once(':').context("expected FIRST:SECOND")?;
    Ok((first.to_owned(), second.to_owned()))
}
