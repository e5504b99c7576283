//! When the hosts finished each phase and fault, and how they spent their CPU time until then.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde_json::{Value, json};

use super::HostResults;
use super::attribution::ReportDelays;
use super::series::NodeSeries;
use crate::measurements::{Measurements, Window};

/// The roles of the system under test. A `clients` process also generates their traffic.
const ROLES: [&str; 4] = ["relay", "connector", "client", "clients"];
/// A host's ramp has finished when it has this part of the streams that it has at the start of the load.
const RAMP_FRACTION: f64 = 0.95;
const LAST_HOST_COUNT: usize = 3;
const TRAFFIC_FIELDS: [&str; 7] =
    ["goodput_gbit_s", "round_trip_ms", "added_ms", "control_added_ms", "send_delay_ms", "interruptions", "errors"];

pub(super) struct Host {
    name: String,
    /// Of all its generators.
    measurements: Measurements,
    /// The indices of its nodes' logs among those of all hosts.
    pub log_indices: Range<usize>,
    /// For each fault.
    pub reports: Vec<ReportDelays>,
}

impl Host {
    pub fn new(name: &str, results: &HostResults, first_log_index: usize) -> anyhow::Result<Self> {
        let mut measurements = Measurements::default();
        results.generators.values().try_for_each(|generator| measurements.merge(generator.clone()))?;
        let log_indices = first_log_index..first_log_index + results.logs.len();
        Ok(Self { name: name.into(), measurements, log_indices, reports: Vec::new() })
    }

    fn get_ramp_seconds(&self) -> Option<f64> {
        let final_count = self.measurements.list_open_counts().nth(self.measurements.loaded.start.checked_sub(1)?)?;
        let is_finished = |count: i64| count as f64 >= RAMP_FRACTION * final_count as f64;
        self.measurements.list_open_counts().position(is_finished).map(|index| index as f64 + 1.0)
    }

    fn get_ramp_down_seconds(&self) -> Option<f64> {
        let last_index = self.measurements.seconds.iter().rposition(|second| second.closed_count > 0)?;
        Some((last_index + 1).saturating_sub(self.measurements.loaded.end) as f64)
    }

    /// Returns the time by which it had logged 99% of its events of `kind` for a fault.
    fn get_report_seconds(&self, fault_index: usize, kind: &str) -> Option<f64> {
        Some(self.reports[fault_index].delays.get(kind)?.get_percentile_ms(99.0)? / 1e3)
    }
}

pub(super) struct TimeUse<'a> {
    pub hosts: &'a [Host],
    /// Names are `HOST/NODE`.
    pub nodes: &'a BTreeMap<String, NodeSeries>,
}

impl TimeUse<'_> {
    /// `peak` is the loaded phase up to the first of `fault_times`, and `ramp_down_start` the end of that phase.
    pub fn summarize_run(&self, peak: Window, fault_times: &[f64], ramp_down_start: usize) -> Value {
        let summarize_fault = |(index, &start): (usize, &f64)| {
            let [reported, resumed] = ["interrupted", "resumed"]
                .map(|kind| self.summarize_phase(start as usize, |host| host.get_report_seconds(index, kind)));
            json!({"at_second": start, "reported": reported, "resumed": resumed})
        };
        let peak_hosts = self.hosts.iter().map(|host| (&host.name, self.summarize_host(host, &peak)));
        json!({
            "ramp": self.summarize_phase(0, Host::get_ramp_seconds),
            "peak": {"roles": self.summarize_roles(&peak), "hosts": peak_hosts.collect::<Value>()},
            "faults": fault_times.iter().enumerate().map(summarize_fault).collect::<Value>(),
            "ramp_down": self.summarize_phase(ramp_down_start, Host::get_ramp_down_seconds),
        })
    }

    /// `get_seconds` returns how long after the second `start` a host finished, if it took part.
    fn summarize_phase(&self, start: usize, get_seconds: impl Fn(&Host) -> Option<f64>) -> Option<Value> {
        let mut times: Vec<_> = self.hosts.iter().filter_map(|host| Some((get_seconds(host)?, host))).collect();
        times.sort_by(|left, right| left.0.total_cmp(&right.0));
        let get_percentile = |percent: usize| Some(times.get((times.len() * percent).div_ceil(100).checked_sub(1)?)?.0);
        let get_window = |seconds: f64| start..start + (seconds.ceil() as usize).max(1);
        let last_hosts = times.iter().rev().take(LAST_HOST_COUNT).map(|&(seconds, host)| {
            json!({"name": host.name, "seconds": seconds, "until_then": self.summarize_host(host, &get_window(seconds))})
        });
        Some(json!({
            "host_count": times.len(),
            "p50_s": get_percentile(50)?,
            "p90_s": get_percentile(90)?,
            "last_s": get_percentile(100)?,
            "roles_until_p90": self.summarize_roles(&get_window(get_percentile(90)?)),
            "last_hosts": last_hosts.collect::<Value>(),
        }))
    }

    fn summarize_host(&self, host: &Host, window: &Window) -> Value {
        let mut summary = json!({"cpu": self.summarize_cpu_time(&BTreeSet::from([host.name.as_str()]), window)});
        if !host.measurements.seconds.is_empty() {
            let mut traffic = host.measurements.summarize(window.clone());
            TRAFFIC_FIELDS.into_iter().for_each(|field| summary[field] = traffic[field].take());
        }
        summary
    }

    /// Returns the CPU time of the hosts that run each role.
    fn summarize_roles(&self, window: &Window) -> Value {
        let summarize_role = |role| {
            let nodes = self.nodes.iter().filter(|(_, node)| node.role == role);
            Some((role, self.summarize_cpu_time(&nodes.map(|(key, _)| get_host_name(key)).collect(), window)?))
        };
        ROLES.into_iter().filter_map(summarize_role).collect()
    }

    /// The values that end in `percent` divide all CPU time of the hosts.
    fn summarize_cpu_time(&self, host_names: &BTreeSet<&str>, window: &Window) -> Option<Value> {
        let sum_rates = |roles: &[&str], name: &str| -> f64 {
            let nodes = self.nodes.iter().filter(|(key, _)| host_names.contains(get_host_name(key)));
            let nodes = nodes.filter(|(_, node)| roles.contains(&node.role.as_str()));
            nodes.filter_map(|(_, node)| node.get_statistic(name, "rate", window)).sum()
        };
        let [busy, stolen, disk, idle, sent, retransmitted] =
            ["cpu_seconds", "steal_seconds", "disk_seconds", "idle_seconds", "sent_segments", "retransmitted_segments"]
                .map(|name| sum_rates(&["host"], name));
        let [nodes, kernel, run_queue] =
            ["cpu_seconds", "system_seconds", "run_queue_seconds"].map(|name| sum_rates(&ROLES, name));
        let (cpu_count, host_count) = (busy + stolen + disk + idle, host_names.len() as f64);
        let to_percent = |cpus: f64| (1e3 * cpus / cpu_count).round() / 10.0;
        (cpu_count > 0.0).then(|| {
            json!({
                "user_percent": to_percent(nodes - kernel),
                "kernel_percent": to_percent(kernel),
                "other_processes_percent": to_percent(busy - nodes),
                "stolen_percent": to_percent(stolen),
                "disk_percent": to_percent(disk),
                "idle_percent": to_percent(idle),
                "runnable_threads_per_host": run_queue / host_count,
                "segments_per_host_s": (sent / host_count).round(),
                "retransmitted_per_host_s": (retransmitted / host_count).round(),
            })
        })
    }
}

fn get_host_name(key: &str) -> &str {
    key.rsplit_once('/').map_or(key, |(host, _)| host)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_series(role: &str, rates: &[(&str, f64)]) -> NodeSeries {
        let mut series = NodeSeries { role: role.into(), ..NodeSeries::default() };
        for second in 0..30u8 {
            let values = rates.iter().map(|&(name, rate)| (name.into(), rate * f64::from(second)));
            series.add_sample(second.into(), values.collect());
        }
        series
    }

    #[test]
    fn the_last_host_of_a_phase_is_reported_with_its_own_cpu_time() {
        let (mut hosts, mut nodes) = (Vec::new(), BTreeMap::new());
        for index in 0..10 {
            let (opened_second, stolen) = if index == 4 { (14, 2.0) } else { (index, 0.0) };
            let mut measurements = Measurements { loaded: 15..20, ..Measurements::default() };
            measurements.get_second_mut(opened_second).opened_count = 100;
            measurements.get_second_mut(21).closed_count = 100;
            hosts.push(Host { name: index.to_string(), measurements, log_indices: 0..0, reports: Vec::new() });
            let host_rates = [("cpu_seconds", 2.0), ("steal_seconds", stolen), ("idle_seconds", 2.0 - stolen)];
            nodes.insert(format!("{index}/host"), create_series("host", &host_rates));
            let node_rates = [("cpu_seconds", 1.0), ("system_seconds", 0.25)];
            nodes.insert(format!("{index}/clients-0"), create_series("clients", &node_rates));
        }
        let summary = TimeUse { hosts: &hosts, nodes: &nodes }.summarize_run(15..20, &[], 20);
        let (ramp, last_host) = (&summary["ramp"], &summary["ramp"]["last_hosts"][0]);
        assert_eq!([&ramp["p50_s"], &ramp["p90_s"], &ramp["last_s"]], [6.0, 10.0, 15.0]);
        assert_eq!(last_host["name"], "4");
        assert_eq!(last_host["until_then"]["cpu"]["stolen_percent"], 50.0);
        let states = ["user", "kernel", "other_processes", "stolen", "disk", "idle"];
        let percents = states.map(|state| &ramp["roles_until_p90"]["clients"][format!("{state}_percent")]);
        assert_eq!(percents, [18.8, 6.3, 25.0, 5.0, 0.0, 45.0]);
        assert_eq!(summary["ramp_down"]["last_s"], 2.0);
    }
}
