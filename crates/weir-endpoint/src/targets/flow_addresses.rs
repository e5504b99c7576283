//! Selects among a name's addresses for UDP, which has no handshake to race.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::flow::{AddressStatus, FallbackTrial};

/// New flows avoid an address for this long after its refusal, unless their trial fails. It is also the longest trial.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);
/// It has ended before a program's usual retry after 1 s. Each further trial is twice as long, so that the time at a
/// silent address is proportional to the server's outage.
const FIRST_TRIAL_DURATION: Duration = Duration::from_millis(500);
/// A refusal this long after the end of a trial starts again with `FIRST_TRIAL_DURATION`.
const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(120);
/// No flow ends in favor of an address that has failed within this time.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_FAILURE_COUNT: usize = 4096;

struct Refusal {
    refused_at: Instant,
    trial_duration: Duration,
    /// The first flow that avoids the address starts it, so that a program's retry reaches the next address.
    trial: Option<Arc<FallbackTrial>>,
}

impl Refusal {
    fn is_active(&self) -> bool {
        match &self.trial {
            Some(trial) if !trial.has_reply() => !trial.has_failed(),
            _ => self.refused_at.elapsed() < FAILURE_LIFETIME,
        }
    }

    fn join_trial(&mut self) -> Arc<FallbackTrial> {
        self.trial.get_or_insert_with(|| Arc::new(FallbackTrial::new(self.trial_duration))).clone()
    }
}

#[derive(Default)]
pub struct FlowFailures {
    /// When each address last refused a new flow, or had no route.
    failure_times: Mutex<HashMap<SocketAddr, Instant>>,
    refusals: Mutex<HashMap<SocketAddr, Refusal>>,
}

impl FlowFailures {
    fn record_failure(&self, address: SocketAddr) {
        let mut failures = self.failure_times.lock();
        if failures.len() >= MAX_FAILURE_COUNT {
            failures.clear();
        }
        failures.insert(address, Instant::now());
    }

    fn record_refusal(&self, address: SocketAddr) {
        self.record_failure(address);
        let mut refusals = self.refusals.lock();
        if refusals.len() >= MAX_FAILURE_COUNT {
            refusals.clear();
        }
        let (trial_duration, trial) = match refusals.remove(&address) {
            Some(refusal) if refusal.is_active() => (refusal.trial_duration, refusal.trial),
            Some(Refusal { trial: Some(trial), trial_duration, .. })
                if trial.has_failed() && trial.ends_at.elapsed() < BACKOFF_RESET_INTERVAL =>
            {
                (FAILURE_LIFETIME.min(2 * trial_duration), None)
            }
            _ => (FIRST_TRIAL_DURATION, None),
        };
        refusals.insert(address, Refusal { refused_at: Instant::now(), trial_duration, trial });
    }

    fn find_failure(&self, address: SocketAddr, max_age: Duration) -> Option<Instant> {
        self.failure_times.lock().get(&address).copied().filter(|it| it.elapsed() < max_age)
    }

    /// Calls `open_socket` for each of `addresses` until it succeeds, with the trials of the addresses that it avoids.
    ///
    /// The latest refusal is last, and `stream_address` first, since RTSP, SIP and mosh use the addresses of
    /// their TCP connection. Otherwise IPv4 precedes IPv6, since far more servers listen on it alone.
    pub fn open_first_address<T>(
        &self,
        mut addresses: Vec<SocketAddr>,
        stream_address: Option<IpAddr>,
        open_socket: impl Fn(SocketAddr, Vec<Arc<FallbackTrial>>) -> io::Result<T>,
    ) -> io::Result<T> {
        addresses.sort_by_key(|it| (Some(it.ip()) != stream_address, it.is_ipv6()));
        loop {
            let mut refusals = self.refusals.lock();
            let find_refusal = |address| refusals.get(address).filter(|it| it.is_active()).map(|it| it.refused_at);
            let index = (0..addresses.len()).min_by_key(|&it| find_refusal(&addresses[it]));
            let index = index.expect("the resolver returns at least one address");
            let trials = addresses[..index].iter().filter_map(|it| Some(refusals.get_mut(it)?.join_trial())).collect();
            drop(refusals);
            let address = addresses.remove(index);
            let result = open_socket(address, trials).inspect_err(|_| self.record_failure(address));
            if result.is_ok() || addresses.is_empty() {
                return result;
            }
        }
    }

    /// Returns the status of a flow to `peer`, now that its destination has `addresses`. `has_failed` says that `peer`
    /// has refused the flow from the start. A flow that has worked stays through its server's restart.
    pub fn review_address(&self, peer: SocketAddr, has_failed: bool, addresses: &[SocketAddr]) -> AddressStatus {
        // The kernel replaces an unspecified address in `connect`.
        let is_peer = |it: &SocketAddr| it.port() == peer.port() && (it.ip() == peer.ip() || it.ip().is_unspecified());
        let is_usable = |it: &SocketAddr| !is_peer(it) && self.find_failure(*it, RETRY_INTERVAL).is_none();
        if has_failed && addresses.len() > 1 {
            self.record_refusal(peer);
        }
        if !addresses.iter().any(is_peer) {
            AddressStatus::Unlisted
        } else if has_failed && addresses.iter().any(is_usable) {
            AddressStatus::Outdated
        } else {
            AddressStatus::Current
        }
    }
}

#[cfg(test)]
mod tests {
    use AddressStatus::*;

    use super::*;

    fn create_addresses() -> [SocketAddr; 3] {
        ["[fd20::1]:53", "10.0.0.2:53", "10.0.0.1:53"].map(|it| it.parse().unwrap())
    }

    /// Returns the index of the flow's address, and its trials.
    fn open_flow(failures: &FlowFailures) -> (usize, Vec<Arc<FallbackTrial>>) {
        let addresses = create_addresses();
        let find_index = |address| addresses.iter().position(|&it| it == address).unwrap();
        failures
            .open_first_address(addresses.into(), None, |address, trials| Ok((find_index(address), trials)))
            .unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn flows_try_each_address_once_and_then_wait() {
        let (addresses, failures) = (create_addresses(), FlowFailures::default());
        assert_eq!(failures.review_address(addresses[0], false, &addresses), Current);
        assert_eq!(failures.review_address(addresses[0], false, &addresses[1..]), Unlisted);
        for (index, status) in [(1, Outdated), (2, Outdated), (0, Current), (1, Current)] {
            assert_eq!(open_flow(&failures).0, index);
            assert_eq!(failures.review_address(addresses[index], true, &addresses), status);
            tokio::time::advance(Duration::from_millis(100)).await;
        }
        tokio::time::advance(Duration::from_secs(4)).await;
        assert_eq!(failures.review_address(addresses[1], true, &addresses), Current);
        tokio::time::advance(RETRY_INTERVAL).await;
        assert_eq!(failures.review_address(addresses[1], true, &addresses), Outdated);
        tokio::time::advance(FAILURE_LIFETIME).await;
        assert_eq!(open_flow(&failures).0, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn time_at_a_silent_address_doubles_with_each_refusal() {
        let (addresses, failures) = (create_addresses(), FlowFailures::default());
        for _ in 0..2 {
            for step_count in [1, 2, 4, 8, 16, 32, 64, 120, 120] {
                failures.review_address(addresses[1], true, &addresses);
                // The program's retry.
                tokio::time::advance(Duration::from_secs(5)).await;
                let (_, trials) = open_flow(&failures);
                for _ in 0..step_count {
                    assert_eq!((open_flow(&failures).0, trials[0].has_failed()), (2, false));
                    tokio::time::advance(Duration::from_millis(500)).await;
                }
                assert_eq!((open_flow(&failures).0, trials[0].has_failed()), (1, true));
            }
            tokio::time::advance(BACKOFF_RESET_INTERVAL).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reply_keeps_new_flows_at_the_fallback_address_unless_it_refuses_one() {
        let (addresses, failures) = (create_addresses(), FlowFailures::default());
        failures.review_address(addresses[1], true, &addresses);
        open_flow(&failures).1[0].record_reply();
        tokio::time::advance(FAILURE_LIFETIME / 2).await;
        assert_eq!(open_flow(&failures).0, 2);
        failures.review_address(addresses[2], true, &addresses);
        assert_eq!(open_flow(&failures).0, 0);
        tokio::time::advance(FIRST_TRIAL_DURATION).await;
        assert_eq!(open_flow(&failures).0, 2);
        tokio::time::advance(FAILURE_LIFETIME / 2).await;
        assert_eq!(open_flow(&failures).0, 1);
    }

    #[test]
    fn address_without_a_route_starts_no_trial() {
        let failures = FlowFailures::default();
        let open_socket = |address: SocketAddr, trials: Vec<_>| {
            if address.is_ipv6() { Ok(trials.len()) } else { Err(io::ErrorKind::NetworkUnreachable.into()) }
        };
        for _ in 0..2 {
            assert_eq!(failures.open_first_address(create_addresses().into(), None, open_socket).unwrap(), 0);
        }
    }
}
