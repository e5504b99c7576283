//! One node's process, metrics and log.

use std::{collections::BTreeMap, fs, net::SocketAddr, path::PathBuf};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use weir_directory::{Identity, StateDirectory};

use super::{fetch_document, wait_for_value, wait_until};

/// An entry of `nodes` in `network.json`. `pid` follows restarts.
#[derive(Debug, Clone, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: u32,
    pub listen: Option<SocketAddr>,
    pub command: Vec<String>,
    pub config: PathBuf,
    pub log: PathBuf,
    pub metrics: SocketAddr,
}

/// After SIGSTOP it waits until every thread has stopped. One that still ran could take input that is meant for later.
#[track_caller]
pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.try_into().unwrap()).unwrap(), signal).unwrap();
    if signal == Signal::STOP {
        let tasks = || fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let statuses = || tasks().filter_map(|task| fs::read_to_string(task.path().join("status")).ok());
        wait_until("the process stops", || statuses().all(|status| status.contains("State:\tT")));
    }
}

impl Node {
    pub fn get_state_directory(&self) -> StateDirectory {
        StateDirectory::new(self.config.with_file_name("state"))
    }

    pub fn load_identity(&self) -> Identity {
        self.get_state_directory().load_identity().unwrap().unwrap()
    }

    /// Returns a field of `/proc/PID/status`, or `None` once the process has been reaped.
    pub fn read_process_field(&self, name: &str) -> Option<String> {
        let text = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        text.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim().into()))
    }

    /// A main thread can be a zombie while other threads still hold the sockets.
    pub fn is_running(&self) -> bool {
        self.read_process_field("State").is_some_and(|state| !state.starts_with(['Z', 'X']))
            || self.read_process_field("Threads").is_some_and(|count| count.parse::<u32>().unwrap() > 1)
    }

    #[track_caller]
    pub fn get_resident_bytes(&self) -> u64 {
        1024 * self.read_process_field("VmRSS").unwrap().trim_end_matches(" kB").parse::<u64>().unwrap()
    }

    #[track_caller]
    pub fn send_signal(&self, signal: Signal) {
        assert!(self.is_running(), "{} has ended", self.name);
        send_signal(self.pid, signal);
    }

    /// Waits until the node serves metrics. A client has published its control API by then; until then `weir ping`
    /// would start an embedded client and succeed without it.
    #[track_caller]
    pub fn wait_until_started(&self) {
        wait_until(&format!("{} serves metrics", self.name), || {
            assert!(self.is_running(), "{} ended during startup", self.name);
            fetch_document(self.metrics, "/metrics").is_ok()
        });
    }

    #[track_caller]
    pub fn wait_for_exit(&self) {
        wait_until(&format!("{} ends", self.name), || !self.is_running());
    }

    /// Sends SIGKILL and waits until the process has ended.
    #[track_caller]
    pub fn kill(&self) {
        self.send_signal(Signal::KILL);
        self.wait_for_exit();
    }

    /// Sends SIGSTOP and waits until the process has stopped.
    #[track_caller]
    pub fn pause(&self) {
        self.send_signal(Signal::STOP);
    }

    #[track_caller]
    pub fn resume(&self) {
        self.send_signal(Signal::CONT);
    }

    /// Returns each sample by its name and labels, as in `name{label="value"}`.
    #[track_caller]
    pub fn read_metrics(&self) -> BTreeMap<String, f64> {
        let text = fetch_document(self.metrics, "/metrics").unwrap();
        let samples = text.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit_once(' ').unwrap());
        samples.map(|(series, value)| (series.into(), value.parse().unwrap())).collect()
    }

    /// Returns the sum of the samples of a metric that must exist.
    #[track_caller]
    pub fn read_metric(&self, name: &str) -> f64 {
        let samples = self.read_metrics().into_iter().filter(|(series, _)| series.split('{').next() == Some(name));
        let sum = samples.map(|(_, value)| value).reduce(|sum, value| sum + value);
        sum.unwrap_or_else(|| panic!("{} has no metric {name}", self.name))
    }

    /// Returns every complete line of the log.
    #[track_caller]
    pub fn read_log(&self) -> Vec<Value> {
        let text = fs::read_to_string(&self.log).unwrap();
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        lines.map(|line| serde_json::from_str(line).unwrap_or_else(|error| panic!("{error}: {line}"))).collect()
    }

    #[track_caller]
    pub fn read_events(&self, event: &str) -> Vec<Value> {
        self.read_log().into_iter().filter(|line| line["event"] == event).collect()
    }

    /// Waits until the log has at least `count` lines with this `event`, and returns them all.
    #[track_caller]
    pub fn wait_for_events(&self, event: &str, count: usize) -> Vec<Value> {
        let description = format!("{} logs {event} {count} times", self.name);
        wait_for_value(&description, || Some(self.read_events(event)).filter(|events| events.len() >= count))
    }
}
