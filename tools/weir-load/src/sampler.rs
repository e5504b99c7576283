//! Records each local node's metrics and resource use as JSON lines, and summarizes them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::deploy::read_node_table;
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
}

#[derive(Serialize, Deserialize)]
struct Sample {
    /// Seconds since the Unix epoch.
    time: f64,
    node: String,
    role: String,
    values: Values,
}

/// Returns only on an error.
pub async fn run_sampler(options: &SampleOptions) -> Result<()> {
    let nodes = read_node_table(&options.nodes)?;
    let output = File::options().create(true).append(true).open(&options.output);
    let mut output = output.with_context(|| format!("cannot open {}", options.output.display()))?;
    let mut timer = interval(options.interval.max(Duration::from_millis(10)));
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        timer.tick().await;
        let time = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as f64 / 1e3;
        let mut samples = JoinSet::new();
        samples.spawn(
            async move { Sample { time, node: "host".into(), role: "host".into(), values: read_host_values() } },
        );
        for node in &nodes {
            let Some(values) = read_process_values(&options.pid_directory.join(format!("{}.pid", node.name))) else {
                continue;
            };
            let (mut sample, address) =
                (Sample { time, node: node.name.clone(), role: node.role.clone(), values }, node.metrics_address);
            samples.spawn(async move {
                if let Some(address) = address
                    && let Ok(Ok(text)) = timeout(METRICS_TIMEOUT, fetch_metrics(address)).await
                {
                    sample.values.extend(parse_metrics(&text, &sample.role));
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
    Some(Values::from([
        ("cpu_seconds".into(), usage.cpu_seconds?),
        ("rss_bytes".into(), usage.rss_bytes? as f64),
        ("peak_rss_bytes".into(), usage.peak_rss_bytes? as f64),
        ("descriptors".into(), descriptor_count as f64),
    ]))
}

/// The busy CPU time and the TCP memory of the whole host.
fn read_host_values() -> Values {
    let read_numbers = |path: &str, prefix: &str| -> Vec<f64> {
        let text = fs::read_to_string(path).unwrap_or_default();
        let line = text.lines().find(|line| line.starts_with(prefix)).unwrap_or_default();
        line.split_whitespace().filter_map(|field| field.parse().ok()).collect()
    };
    let mut values = Values::new();
    if let [user, nice, system, _, _, interrupt, soft_interrupt, ..] = read_numbers("/proc/stat", "cpu ")[..] {
        let ticks = user + nice + system + interrupt + soft_interrupt;
        values.insert("cpu_seconds".into(), ticks / rustix::param::clock_ticks_per_second() as f64);
    }
    if let Some(page_count) = read_numbers("/proc/net/sockstat", "TCP:").last() {
        values.insert("socket_memory_bytes".into(), page_count * rustix::param::page_size() as f64);
    }
    values
}

async fn fetch_metrics(address: SocketAddr) -> std::io::Result<String> {
    let (mut socket, mut response) = (TcpStream::connect(address).await?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    socket.read_to_string(&mut response).await?;
    Ok(response)
}

/// Shortens `weir_ROLE_links{peer="client"}` to `links.client`.
fn parse_metrics(text: &str, role: &str) -> Values {
    let prefix = format!("weir_{role}_");
    let parse_line = |line: &str| {
        let (series, value) = line.strip_prefix(&prefix)?.rsplit_once(' ')?;
        let labels = series.split('"').skip(1).step_by(2);
        Some((series.split('{').take(1).chain(labels).collect::<Vec<_>>().join("."), value.parse().ok()?))
    };
    text.lines().filter_map(parse_line).collect()
}

/// One node over a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeSummary {
    pub role: String,
    /// For each value: the last sample before the run, the peak, and the last sample, which is 0 if the node has exited.
    pub values: BTreeMap<String, [f64; 3]>,
    /// Samples in which `buffer_bytes` or `reserved_bytes` exceeded `buffer_limit_bytes`.
    pub over_limit_count: u64,
}

/// Summarizes the run that started at the Unix time `since`.
pub(crate) fn summarize_samples(path: &Path, since: f64) -> Result<BTreeMap<String, NodeSummary>> {
    let (mut summaries, mut cpu_readings) = (BTreeMap::<_, NodeSummary>::new(), BTreeMap::new());
    for line in BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?).lines() {
        // A power loss can cut a line short.
        let Ok(Sample { time, node, role, mut values }) = serde_json::from_str(&line?) else { continue };
        if let Some(&seconds) = values.get("cpu_seconds")
            && let Some((previous_time, previous_seconds)) = cpu_readings.insert(node.clone(), (time, seconds))
        {
            values.insert(
                "cpu_percent".into(),
                (100.0 * (seconds - previous_seconds) / (time - previous_time)).max(0.0).round(),
            );
        }
        let summary = summaries.entry(node).or_default();
        summary.role = role;
        let is_over_limit =
            |name| values.get(name).zip(values.get("buffer_limit_bytes")).is_some_and(|(used, limit)| used > limit);
        summary.over_limit_count += u64::from(is_over_limit("buffer_bytes") || is_over_limit("reserved_bytes"));
        for (name, value) in values {
            let entry = summary.values.entry(name).or_default();
            *entry = if time <= since { [value; 3] } else { [entry[0], entry[1].max(value), value] };
        }
    }
    let end_time = cpu_readings.get("host").map_or(0.0, |reading| reading.0);
    for (node, _) in cpu_readings.iter().filter(|(_, reading)| reading.0 < end_time) {
        summaries.entry(node.clone()).or_default().values.values_mut().for_each(|entry| entry[2] = 0.0);
    }
    Ok(summaries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_has_idle_peak_and_final_values_and_counts_excess() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        for (time, buffer_bytes) in [(1, 50), (2, 3), (3, 101), (4, 5)] {
            let text = format!(
                "# HELP x\nweir_relay_buffer_bytes {buffer_bytes}\nweir_relay_buffer_limit_bytes 100\n\
                 weir_relay_links{{peer=\"client\"}} {time}\n"
            );
            let sample = Sample {
                time: time.into(),
                node: "a".into(),
                role: "relay".into(),
                values: parse_metrics(&text, "relay"),
            };
            writeln!(file, "{}\n{{\"time\":", serde_json::to_string(&sample).unwrap()).unwrap();
        }
        let summary = &summarize_samples(file.path(), 2.0).unwrap()["a"];
        assert_eq!(
            (summary.values["buffer_bytes"], summary.values["links.client"]),
            ([3.0, 101.0, 5.0], [2.0, 4.0, 4.0])
        );
        assert_eq!(summary.over_limit_count, 1);
    }
}
