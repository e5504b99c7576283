//! Builds a Prometheus registry from a snapshot, so that the event loops update no shared counters.

use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use weir_directory::{Directory, Identity};
use weir_proto::link::WaitCounts;

use crate::LinkStatistics;

pub struct Snapshot(Registry);

impl Snapshot {
    pub fn new(prefix: &'static str) -> Self {
        Self(Registry::with_prefix(prefix))
    }

    pub fn into_registry(self) -> Registry {
        self.0
    }

    pub fn add_gauge(&mut self, name: &str, help: &str, value: impl TryInto<i64>) {
        self.0.register(name, help, ConstGauge::new(value.try_into().unwrap_or(i64::MAX)));
    }

    /// The encoder appends `_total` to the name.
    pub fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    pub fn add_gauges(&mut self, name: &str, help: &str, label: &'static str, values: &[(&'static str, usize)]) {
        let family = Family::<[(&str, &str); 1], Gauge>::default();
        for &(key, value) in values {
            family.get_or_create(&[(label, key)]).inc_by(value as i64);
        }
        self.0.register(name, help, family);
    }

    /// Values with the same key are added up.
    pub fn add_counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl Iterator<Item = (&'static str, u64)>,
    ) {
        let family = Family::<[(&str, &str); 1], Counter>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key)]).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    /// Adds what every role reports about its links, given one entry per worker.
    pub fn add_links(&mut self, workers: &[(LinkStatistics, WaitCounts)]) {
        let sum =
            |get_value: fn(&LinkStatistics) -> u64| workers.iter().map(|(links, _)| get_value(links)).sum::<u64>();
        self.add_counter("link_received_bytes", "TLS bytes read from links", sum(|links| links.received_bytes));
        self.add_counter("link_sent_bytes", "TLS bytes written to links", sum(|links| links.sent_bytes));
        self.add_gauge("socket_memory_bytes", "Kernel memory of link sockets", sum(|links| links.kernel_bytes as u64));
        let list_limits = |(_, waiting): &(_, WaitCounts)| {
            [
                ("circuit_credit", waiting.circuit_credit),
                ("link_credit", waiting.link_credit),
                ("pacing", waiting.pacing),
                ("bandwidth_limit", waiting.bandwidth_limit),
                ("socket", waiting.socket),
            ]
        };
        let waiting: Vec<_> = workers.iter().flat_map(list_limits).collect();
        self.add_gauges("waiting_lanes", "Circuit lanes with cells to send, by what they wait for", "limit", &waiting);
    }

    pub fn add_expiry_times(&mut self, identity: &Identity, directory: Option<&Directory>) {
        let (version, expires_at) =
            directory.map_or((0, 0), |directory| (directory.version(), directory.head().expires_at));
        self.add_gauge(
            "credential_expiry_seconds",
            "Unix time at which the credential expires",
            identity.credential().expires_at,
        );
        self.add_gauge("directory_version", "Version of the directory in use", version);
        self.add_gauge("directory_expiry_seconds", "Unix time at which the directory expires", expires_at);
    }
}
