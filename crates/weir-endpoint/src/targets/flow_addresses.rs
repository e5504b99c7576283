//! Selects among a name's addresses for UDP, which has no handshake to race.

use std::{
    cmp::Reverse,
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

/// New flows avoid an address for this long. It is short, since the next address may drop datagrams without an error.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);
/// No flow ends in favor of an address that has failed within this time.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_FAILURE_COUNT: usize = 4096;
const MAX_STREAM_ADDRESS_COUNT: usize = 16_384;

#[derive(Default)]
pub struct FlowFailures {
    /// When each address last refused a new flow, or had no route.
    failure_times: Mutex<HashMap<SocketAddr, Instant>>,
    /// When a TCP stream last connected to each address of a name.
    stream_times: Mutex<HashMap<IpAddr, Instant>>,
}

impl FlowFailures {
    pub fn record_stream(&self, address: IpAddr) {
        let mut stream_times = self.stream_times.lock();
        if stream_times.len() >= MAX_STREAM_ADDRESS_COUNT {
            stream_times.clear();
        }
        stream_times.insert(address, Instant::now());
    }

    pub fn record_failure(&self, address: SocketAddr) {
        let mut failures = self.failure_times.lock();
        if failures.len() >= MAX_FAILURE_COUNT {
            failures.clear();
        }
        failures.insert(address, Instant::now());
    }

    fn find_failure(&self, address: SocketAddr, max_age: Duration) -> Option<Instant> {
        self.failure_times.lock().get(&address).copied().filter(|it| it.elapsed() < max_age)
    }

    /// Puts the latest failure last, and the latest stream's address first, since RTSP, SIP and mosh use the addresses
    /// of their TCP connection. Otherwise IPv4 precedes IPv6, since far more servers listen on it alone.
    pub fn sort_addresses(&self, addresses: &mut [SocketAddr]) {
        addresses.sort_by_cached_key(|&address| {
            let stream_time = self.stream_times.lock().get(&address.ip()).copied();
            (self.find_failure(address, FAILURE_LIFETIME), Reverse(stream_time), address.is_ipv6())
        });
    }

    /// Returns whether a flow to `peer` should end, now that its destination has `addresses`. `has_failed` says that
    /// `peer` has refused the flow from the start. A flow that has worked stays through its server's restart.
    pub fn review_address(&self, peer: SocketAddr, has_failed: bool, addresses: &[SocketAddr]) -> bool {
        // The kernel replaces an unspecified address in `connect`.
        let is_peer = |it: &SocketAddr| it.port() == peer.port() && (it.ip() == peer.ip() || it.ip().is_unspecified());
        let is_usable = |it: &SocketAddr| !is_peer(it) && self.find_failure(*it, RETRY_INTERVAL).is_none();
        if has_failed && addresses.len() > 1 {
            self.record_failure(peer);
        }
        !addresses.iter().any(is_peer) || (has_failed && addresses.iter().any(is_usable))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn flows_try_each_address_once_and_then_wait() {
        let addresses = ["[fd20::1]:53", "10.0.0.2:53", "10.0.0.1:53"].map(|it| it.parse().unwrap());
        let failures = FlowFailures::default();
        let select_address = || {
            let mut sorted = addresses;
            failures.sort_addresses(&mut sorted);
            sorted[0]
        };
        assert!(!failures.review_address(addresses[0], false, &addresses));
        assert!(failures.review_address(addresses[0], false, &addresses[1..]));
        for (index, is_outdated) in [(1, true), (2, true), (0, false), (1, false)] {
            assert_eq!(select_address(), addresses[index]);
            assert_eq!(failures.review_address(addresses[index], true, &addresses), is_outdated);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        tokio::time::advance(RETRY_INTERVAL).await;
        assert!(failures.review_address(addresses[1], true, &addresses));
        tokio::time::advance(FAILURE_LIFETIME).await;
        assert_eq!(select_address(), addresses[1]);
    }
}
