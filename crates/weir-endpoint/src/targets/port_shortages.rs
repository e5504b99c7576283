//! The addresses towards which this host has no local port left.
//!
//! A `connect` to one of them searches every port, which blocks its worker for milliseconds. The kernel counts ports by
//! destination, so all services at an address share one result.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// From the end of one failed search to the next search.
pub(super) const PORT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct PortShortages {
    retry_times: Mutex<BTreeMap<SocketAddr, Instant>>,
}

impl PortShortages {
    pub fn contains(&self, address: SocketAddr) -> bool {
        self.retry_times.lock().get(&address).is_some_and(|&retry_at| Instant::now() < retry_at)
    }

    pub fn insert(&self, address: SocketAddr) {
        let (mut retry_times, now) = (self.retry_times.lock(), Instant::now());
        retry_times.retain(|_, retry_at| now < *retry_at);
        retry_times.insert(address, now + PORT_RETRY_INTERVAL);
    }

    pub fn remove(&self, address: SocketAddr) {
        self.retry_times.lock().remove(&address);
    }
}
