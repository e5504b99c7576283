//! CPU time and memory of local processes, from `/proc`.

use std::fs;
use std::time::Duration;

use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;
use serde::Serialize;

use crate::network::Node;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NodeUsage {
    pub name: String,
    pub role: String,
    pub pid: u32,
    /// User and system time of all threads in the measurement window. `None`, like the rest, if the process is gone.
    pub cpu_seconds: Option<f64>,
    /// At the end of the window.
    pub rss_bytes: Option<u64>,
    /// Since the process started.
    pub peak_rss_bytes: Option<u64>,
}

/// Measures the nodes that have a pid, and this process as a node with the role `generator`.
pub(crate) struct UsageMeter(Vec<NodeUsage>);

impl UsageMeter {
    pub fn start(nodes: &[Node]) -> Self {
        let processes = nodes.iter().filter_map(|node| Some((node.name.as_str(), node.role.as_str(), node.pid?)));
        let processes = processes.chain([("weir-load", "generator", std::process::id())]);
        Self(processes.map(|(name, role, pid)| read_usage(name, role, pid)).collect())
    }

    pub fn finish(self) -> Vec<NodeUsage> {
        let measure_node = |before: &NodeUsage| {
            let after = read_usage(&before.name, &before.role, before.pid);
            let cpu_seconds = after.cpu_seconds.zip(before.cpu_seconds).map(|(after, before)| after - before);
            NodeUsage { cpu_seconds, ..after }
        };
        self.0.iter().map(measure_node).collect()
    }
}

pub(crate) fn read_usage(name: &str, role: &str, pid: u32) -> NodeUsage {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let cpu_time = clock_getcpuclockid(Pid::from_raw(pid as i32)).and_then(clock_gettime);
    NodeUsage {
        name: name.into(),
        role: role.into(),
        pid,
        cpu_seconds: cpu_time.ok().map(|time| Duration::from(time).as_secs_f64()),
        rss_bytes: parse_status_bytes(&status, "VmRSS:"),
        peak_rss_bytes: parse_status_bytes(&status, "VmHWM:"),
    }
}

fn parse_status_bytes(status: &str, key: &str) -> Option<u64> {
    let value = status.lines().find_map(|line| line.strip_prefix(key))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}
