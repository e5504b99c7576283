//! Names the host and the measured cause of each interruption that no fault explains.

use std::collections::BTreeMap;

use super::series::NodeSeries;
use crate::stall_monitor::{CPU_STALL, ROUND_TRIP_PREFIX};

/// In the series of a host, the longest time by which its generators were late in each second.
pub(super) const GENERATOR_STALL: &str = "generator_stall_seconds";
/// How long before a report its cause can have ended.
const REPORT_SECONDS: f32 = 5.0;
/// A delay is sampled up to this long after its end.
const SAMPLE_SECONDS: f32 = 1.0;
/// Only a round trip of this length makes a report without a failure right.
const LONG_DELAY_SECONDS: f32 = 3.0;
const MIN_DELAY_SECONDS: f32 = 1.0;
const MAX_IDLE_FRACTION: f64 = 0.125;

pub(super) struct CauseFinder<'a> {
    /// Names are `HOST/NODE`.
    nodes: &'a BTreeMap<String, NodeSeries>,
    hosts_by_node: BTreeMap<&'a str, &'a str>,
}

impl<'a> CauseFinder<'a> {
    pub fn new(nodes: &'a BTreeMap<String, NodeSeries>) -> Self {
        let servers = nodes.iter().filter(|(_, node)| matches!(node.role.as_str(), "relay" | "connector"));
        let hosts_by_node = servers.filter_map(|(key, _)| key.rsplit_once('/')).map(|(host, node)| (node, host));
        Self { nodes, hosts_by_node: hosts_by_node.collect() }
    }

    /// Returns the cause of an interruption that a client on `client_host` logged at `time` with `detail`, and its host.
    /// Only the hosts at the ends of the named link count. The cause is the longest delay that was measured there.
    pub fn find_cause(&self, client_host: &'a str, detail: &str, time: f32) -> (String, String) {
        let mut hosts: Vec<_> =
            detail.split([' ', '(', ')']).filter_map(|word| self.hosts_by_node.get(word).copied()).collect();
        if hosts.len() < 2 {
            hosts.insert(0, client_host);
        }
        let mut delays = Vec::new();
        for &host in &hosts {
            delays.push((self.get_longest_delay(host, CPU_STALL, time), "cpu_stall", host.to_string()));
        }
        if hosts[0] == client_host {
            let delay = self.get_longest_delay(client_host, GENERATOR_STALL, time);
            delays.push((delay, "client_stall", client_host.into()));
        }
        // A stall also lengthens a round trip, so a queue is only what a stall leaves unexplained.
        let (mut delay, mut cause, mut location) =
            delays.into_iter().rev().max_by(|left, right| left.0.total_cmp(&right.0)).expect("hosts is not empty");
        if let [near, far, ..] = hosts[..] {
            let get_round_trip = |from, to| self.get_longest_delay(from, &format!("{ROUND_TRIP_PREFIX}{to}"), time);
            let round_trip = get_round_trip(near, far).max(get_round_trip(far, near));
            if round_trip > 2.0 * delay {
                (cause, location) = ("queue", format!("{near} {far}"));
            }
            delay = delay.max(round_trip);
        }
        match delay {
            LONG_DELAY_SECONDS.. => (format!("{cause}_over_3_s"), location),
            MIN_DELAY_SECONDS.. => (format!("{cause}_1_to_3_s"), location),
            _ => match hosts.iter().find(|host| self.is_cpu_full(host, time) == Some(true)) {
                Some(&host) => ("cpu_full".into(), host.into()),
                None => ("unknown".into(), hosts.join(" ")),
            },
        }
    }

    /// A busy thread then waits for a CPU, although one that has slept does not.
    fn is_cpu_full(&self, host: &str, time: f32) -> Option<bool> {
        let (node, window) =
            (self.nodes.get(&format!("{host}/host"))?, (time - REPORT_SECONDS) as usize..time as usize);
        let [busy, stolen, idle] =
            ["cpu_seconds", "steal_seconds", "idle_seconds"].map(|name| node.get_statistic(name, "rate", &window));
        Some(idle? < MAX_IDLE_FRACTION * (busy? + stolen? + idle?))
    }

    /// Returns the longest of the delays that had begun at `time` and had not ended long before it.
    fn get_longest_delay(&self, host: &str, name: &str, time: f32) -> f32 {
        let series = self.nodes.get(&format!("{host}/host")).and_then(|node| node.values.get(name));
        let series = series.map_or(&[][..], Vec::as_slice);
        let recent = &series[series.partition_point(|&(end, _)| end < time - REPORT_SECONDS)..];
        let overlapping = recent.iter().filter(|&&(end, delay)| end - SAMPLE_SECONDS - delay <= time);
        overlapping.map(|&(_, delay)| delay).fold(0.0, f32::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_delay_at_the_named_link_and_at_that_time_is_a_cause() {
        let mut nodes = BTreeMap::<String, NodeSeries>::new();
        for (key, role) in [("a/relay-1", "relay"), ("b/relay-2", "relay")] {
            nodes.entry(key.into()).or_default().role = role.into();
        }
        for (host, name, end, delay) in [
            ("a", CPU_STALL, 10.0, 2.0),
            ("c", "round_trip_seconds.a", 10.0, 2.2),
            ("c", "round_trip_seconds.a", 32.0, 4.0),
            ("c", GENERATOR_STALL, 50.0, 3.5),
            ("b", "round_trip_seconds.a", 70.0, 1.5),
        ] {
            nodes.entry(format!("{host}/host")).or_default().add_sample(end, [(name.into(), delay)].into());
        }
        for (second, busy, idle) in [(80.0, 0.0, 0.0), (85.0, 19.0, 1.0), (90.0, 29.0, 11.0)] {
            let values = [("cpu_seconds", busy), ("steal_seconds", 0.0), ("idle_seconds", idle)];
            nodes.get_mut("b/host").unwrap().add_sample(second, values.map(|(name, it)| (name.into(), it)).into());
        }
        let finder = CauseFinder::new(&nodes);
        for (detail, time, cause, location) in [
            ("client_link_silent (relay-1)", 9.5, "cpu_stall_1_to_3_s", "a"),
            ("client_link_silent (relay-2)", 9.5, "unknown", "c b"),
            ("client_link_silent (relay-1)", 20.0, "unknown", "c a"),
            ("client_link_silent (relay-1)", 30.0, "queue_over_3_s", "c a"),
            ("client_link_silent (relay-2)", 50.0, "client_stall_over_3_s", "c"),
            ("link_silent (relay-1 to relay-2)", 50.0, "unknown", "a b"),
            ("link_silent (relay-1 to relay-2)", 71.0, "queue_1_to_3_s", "a b"),
            ("client_link_silent (relay-2)", 85.0, "cpu_full", "b"),
            ("client_link_silent (relay-2)", 90.0, "unknown", "c b"),
        ] {
            assert_eq!(finder.find_cause("c", detail, time), (cause.into(), location.into()), "{detail} at {time}");
        }
    }
}
