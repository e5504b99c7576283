//! CPU time and memory of local processes, from `/proc`.

use std::fs;

use serde::{Deserialize, Serialize};

use crate::network::Node;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    let read_file = |file_name| fs::read_to_string(format!("/proc/{pid}/{file_name}")).unwrap_or_default();
    let status = read_file("status");
    let tick_rate = rustix::param::clock_ticks_per_second() as f64;
    NodeUsage {
        name: name.into(),
        role: role.into(),
        pid,
        cpu_seconds: parse_cpu_ticks(&read_file("stat")).map(|ticks| ticks as f64 / tick_rate),
        rss_bytes: parse_status_bytes(&status, "VmRSS:"),
        peak_rss_bytes: parse_status_bytes(&status, "VmHWM:"),
    }
}

fn parse_cpu_ticks(stat: &str) -> Option<u64> {
    // The command name can contain spaces and parentheses. The 12th and 13th fields after it are utime and stime.
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).map(|field| field.parse::<u64>().ok());
    Some(fields.next()?? + fields.next()??)
}

fn parse_status_bytes(status: &str, key: &str) -> Option<u64> {
    let value = status.lines().find_map(|line| line.strip_prefix(key))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proc_files_are_parsed() {
        assert_eq!(parse_cpu_ticks("9 (a) b) S 1 9 9 0 -1 4194304 100 0 0 0 25 17 3 4 20 0"), Some(42));
        assert_eq!(parse_status_bytes("VmHWM:\t  12 kB\nVmRSS:\t  8 kB\n", "VmRSS:"), Some(8192));
        assert_eq!((parse_cpu_ticks(""), parse_status_bytes("", "VmRSS:")), (None, None));
    }
}
