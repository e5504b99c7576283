//! Prometheus metrics.

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};

/// The default value counts without being exported.
#[derive(Debug, Clone, Default)]
pub struct Metrics {
    pub(crate) requests: Family<[(&'static str, &'static str); 2], Counter>,
    pub(crate) ready: Gauge,
    pub(crate) directory_version: Gauge,
    pub(crate) directory_expiry: Gauge,
}

impl Metrics {
    /// Registers the `weir_controller_*` metrics in a registry that has no prefix.
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let Self { requests, ready, directory_version, directory_expiry } = metrics.clone();
        let registry = registry.sub_registry_with_prefix("weir_controller");
        registry.register("requests", "Requests answered, by endpoint and result", requests);
        registry.register("ready", "1 if the database accepts writes and has caught up with the network", ready);
        registry.register("directory_version", "Version of the newest directory", directory_version);
        registry.register("directory_expiry_timestamp_seconds", "When the newest directory expires", directory_expiry);
        metrics
    }
}
