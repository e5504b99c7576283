//! The device's metrics, which outlast its sessions.

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};

#[derive(Clone, Default)]
pub struct Metrics {
    pub is_active: Gauge,
    drops: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    pub fn record_drop(&self, cause: &'static str) {
        self.drops.get_or_create(&[("cause", cause)]).inc();
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register("tun_active", "1 while the client has the TUN device", self.is_active.clone());
        registry.register("tun_drops", "Packets and DNS messages that were dropped", self.drops.clone());
    }
}
