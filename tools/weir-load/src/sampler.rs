//! Records each local node's metrics and resource use as JSON lines.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::param::clock_ticks_per_second;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::deploy::read_node_table;
use crate::generator::get_unix_time;
use crate::stall_monitor::StallMonitor;
use crate::usage::read_usage;

/// A paused node accepts a connection and never answers.
const METRICS_TIMEOUT: Duration = Duration::from_millis(800);

type Values = BTreeMap<String, f64>;

#[derive(clap::Args)]
pub struct SampleOptions {
    /// The host's `nodes` table
    #[arg(long)]
    nodes: PathBuf,
    /// The directory that holds NAME.pid for each node
    #[arg(long)]
    pid_directory: PathBuf,
    /// The file to append to
    #[arg(long)]
    output: PathBuf,
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Also record stalls of this host's CPUs, and long round trips to these forwarders
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    forwarders: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sample {
    /// Seconds since the Unix epoch.
    pub time: f64,
    pub node: String,
    pub role: String,
    pub values: Values,
}

/// Samples are taken at multiples of `interval` in Unix time, so that they bound the windows of a report.
pub(crate) fn get_time_to_next_sample(interval: Duration) -> Duration {
    interval - Duration::from_nanos((get_unix_time().as_nanos() % interval.as_nanos()) as u64)
}

/// Returns only on an error.
pub async fn run_sampler(options: &SampleOptions) -> Result<()> {
    let nodes = read_node_table(&options.nodes)?;
    let output = File::options().create(true).append(true).open(&options.output);
    let mut output = output.with_context(|| format!("cannot open {}", options.output.display()))?;
    let monitor = StallMonitor::start(&options.forwarders)?;
    loop {
        sleep(get_time_to_next_sample(options.interval.max(Duration::from_millis(10)))).await;
        let time = get_unix_time().as_millis() as f64 / 1e3;
        let mut samples = JoinSet::new();
        let values = read_host_values().into_iter().chain(monitor.take_values()).collect();
        samples.spawn(async move { Sample { time, node: "host".into(), role: "host".into(), values } });
        for node in &nodes {
            let Some(values) = read_process_values(&options.pid_directory.join(format!("{}.pid", node.name))) else {
                continue;
            };
            let mut sample = Sample { time, node: node.name.clone(), role: node.role.clone(), values };
            let address = node.address.filter(|_| !matches!(node.role.as_str(), "service" | "forwarder"));
            samples.spawn(async move {
                if let Some(address) = address {
                    sample.values.extend(fetch_metrics(address, &sample.role).await);
                }
                sample
            });
        }
        let mut lines = Vec::new();
        for sample in samples.join_all().await {
            serde_json::to_writer(&mut lines, &sample)?;
            lines.push(b'\n');
        }
        output.write_all(&lines)?;
    }
}

fn read_process_values(pid_file: &Path) -> Option<Values> {
    let pid = fs::read_to_string(pid_file).ok()?.split_whitespace().next()?.parse().ok()?;
    let (usage, descriptors) = (read_usage("", "", pid), format!("/proc/{pid}/fd"));
    // Since Linux 6.2 the directory's size is the count, which is far cheaper than listing it.
    let descriptor_count = match fs::metadata(&descriptors).ok()?.len() {
        0 => fs::read_dir(&descriptors).ok()?.count() as u64,
        count => count,
    };
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The command's name, which may contain spaces, ends at the last parenthesis. `stime` is the 13th field after it.
    let system_ticks: f64 = stat.rsplit_once(')')?.1.split_whitespace().nth(12)?.parse().ok()?;
    let read_run_queue_nanoseconds = |task: io::Result<fs::DirEntry>| -> Option<f64> {
        fs::read_to_string(task.ok()?.path().join("schedstat")).ok()?.split(' ').nth(1)?.parse().ok()
    };
    let run_queue_nanoseconds: f64 =
        fs::read_dir(format!("/proc/{pid}/task")).ok()?.filter_map(read_run_queue_nanoseconds).sum();
    Some(Values::from([
        ("cpu_seconds".into(), usage.cpu_seconds?),
        ("system_seconds".into(), system_ticks / clock_ticks_per_second() as f64),
        ("run_queue_seconds".into(), run_queue_nanoseconds / 1e9),
        ("rss_bytes".into(), usage.rss_bytes? as f64),
        ("peak_rss_bytes".into(), usage.peak_rss_bytes? as f64),
        ("descriptors".into(), descriptor_count as f64),
    ]))
}

/// The whole host's CPU time by state, its sent TCP segments and its TCP memory.
fn read_host_values() -> Values {
    let read_numbers = |path: &str, prefix: &str| -> Vec<f64> {
        let text = fs::read_to_string(path).unwrap_or_default();
        let line = text.lines().rfind(|line| line.starts_with(prefix)).unwrap_or_default();
        line.split_whitespace().filter_map(|field| field.parse().ok()).collect()
    };
    let mut values = Values::new();
    if let [user, nice, system, idle, disk, irq, soft_irq, steal, ..] = read_numbers("/proc/stat", "cpu ")[..] {
        let busy = user + nice + system + irq + soft_irq;
        let states = [("cpu", busy), ("interrupt", irq + soft_irq), ("steal", steal), ("disk", disk), ("idle", idle)];
        values.extend(states.map(|(name, ticks)| (format!("{name}_seconds"), ticks / clock_ticks_per_second() as f64)));
    }
    if let Some(&[sent_count, retransmitted_count]) = read_numbers("/proc/net/snmp", "Tcp:").get(10..12) {
        values.extend([("sent_segments".into(), sent_count), ("retransmitted_segments".into(), retransmitted_count)]);
    }
    if let Some(page_count) = read_numbers("/proc/net/sockstat", "TCP:").last() {
        values.insert("socket_memory_bytes".into(), page_count * rustix::param::page_size() as f64);
    }
    values
}

/// Returns no values if the node does not answer.
pub(crate) async fn fetch_metrics(address: SocketAddr, role: &str) -> Values {
    let mut response = String::new();
    let request = async {
        let mut socket = TcpStream::connect(address).await?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
        socket.read_to_string(&mut response).await
    };
    _ = timeout(METRICS_TIMEOUT, request).await;
    parse_metrics(&response, role)
}

/// Shortens `weir_ROLE_links{peer="client"}` to `links.client`.
pub(crate) fn parse_metrics(text: &str, role: &str) -> Values {
    let prefix = format!("weir_{role}_");
    let parse_line = |line: &str| {
        let (series, value) = line.strip_prefix(&prefix)?.rsplit_once(' ')?;
        let labels = series.split('"').skip(1).step_by(2);
        Some((series.split('{').take(1).chain(labels).collect::<Vec<_>>().join("."), value.parse().ok()?))
    };
    text.lines().filter_map(parse_line).collect()
}
