//! The UDP flows of one local interface, each from one application's socket to one destination.

use std::{collections::HashMap, hash::Hash, net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};
use weir_directory::{Destination, Protocol};
use weir_endpoint::{Client, Flow, FlowEvent};

use crate::users::{Owner, UserPolicy, check_owner};

/// A quarter of a connector's default limit for one identity. A further flow replaces the one that was idle longest.
const MAX_FLOW_COUNT: usize = 1024;
/// What RFC 4787 recommends for a NAT.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// A refused sender starts another flow, and so causes another log line, only after this time.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A port can pass to another user, so its owner is checked for each datagram from it, and this often for those to it.
/// The slower search for other sockets with that port has this interval too.
const OWNER_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// The addresses of an application's socket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct FlowKey {
    pub local: SocketAddr,
    pub remote: SocketAddr,
}

struct Entry {
    /// `None` after a refusal.
    flow: Option<Flow>,
    created_at: Instant,
    /// The time of the last datagram in either direction.
    used_at: Arc<Mutex<Instant>>,
    sender_inferred_at: Instant,
}

/// `K` tells apart the flows that have the same [`FlowKey`].
pub struct FlowTable<K = ()> {
    client: Client,
    pub(crate) users: Arc<UserPolicy>,
    isolation_key: u64,
    entries: HashMap<(FlowKey, K), Entry>,
    sweep_timer: Interval,
}

impl<K: Clone + Eq + Hash> FlowTable<K> {
    pub(crate) fn new(client: Client, users: Arc<UserPolicy>, isolation_key: u64) -> Self {
        let mut sweep_timer = interval(SWEEP_INTERVAL);
        sweep_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { client, users, isolation_key, entries: HashMap::new(), sweep_timer }
    }

    /// For a new flow, `create_route` returns its destination and the handler of its events. Returns `false` if it has
    /// none, or if the socket's user may not use the client. `sender` is that user, if the kernel has named it.
    pub fn send_datagram<F: FnMut(FlowEvent<'_>) + Send + 'static>(
        &mut self,
        key: (FlowKey, K),
        sender: Option<Owner>,
        data: &[u8],
        create_route: impl FnOnce() -> Option<(Destination, F)>,
    ) -> bool {
        let (now, FlowKey { local, remote }) = (Instant::now(), key.0);
        let is_current = |entry: &&mut Entry| {
            entry.flow.as_ref().is_some_and(|flow| !flow.has_ended()) || now - entry.created_at < RETRY_DELAY
        };
        if let Some(entry) = self.entries.get_mut(&key).filter(is_current) {
            if sender.is_some_and(|sender| sender != Owner::Trusted) {
                return false;
            }
            *entry.used_at.lock() = now;
            let mut find_sender = || match now - entry.sender_inferred_at < OWNER_CHECK_INTERVAL {
                true => self.users.find_receiver(local, remote),
                false => {
                    entry.sender_inferred_at = now;
                    self.users.infer_sender(local, remote)
                }
            };
            entry.flow.take_if(|_| !check_owner(sender.unwrap_or_else(&mut find_sender), Some(local)));
            return entry.flow.as_ref().inspect(|flow| flow.send_datagram(data)).is_some();
        }
        if self.entries.len() >= MAX_FLOW_COUNT {
            let get_rank = |entry: &Entry| (entry.flow.is_some(), *entry.used_at.lock());
            let oldest = self.entries.iter().min_by_key(|(_, entry)| get_rank(entry)).map(|(key, _)| key.clone());
            oldest.iter().for_each(|key| drop(self.entries.remove(key)));
        }
        let used_at = Arc::new(Mutex::new(now));
        let sender = sender.unwrap_or_else(|| self.users.infer_sender(local, remote));
        let route = check_owner(sender, Some(local)).then(create_route).flatten();
        let flow = route.map(|(destination, mut handle_event)| {
            let (users, used_at, mut checked_at) = (self.users.clone(), used_at.clone(), None::<Instant>);
            let mut destination = destination.with_protocol(Protocol::Udp);
            destination.source_port = Some(local.port());
            self.client.open_flow(destination, self.isolation_key, move |event| {
                if checked_at.is_none_or(|it| it.elapsed() >= OWNER_CHECK_INTERVAL) {
                    if users.find_receiver(local, remote) != Owner::Trusted {
                        return;
                    }
                    checked_at = Some(Instant::now());
                }
                *used_at.lock() = Instant::now();
                handle_event(event);
            })
        });
        let is_sent = flow.as_ref().inspect(|flow| flow.send_datagram(data)).is_some();
        self.entries.insert(key, Entry { flow, created_at: now, used_at, sender_inferred_at: now });
        is_sent
    }

    /// Ends the flows that are idle or whose socket has closed. It never returns, and can be cancelled.
    pub async fn remove_unused_flows(&mut self) -> std::convert::Infallible {
        while !self.entries.is_empty() {
            let now = self.sweep_timer.tick().await;
            self.entries.retain(|(FlowKey { local, remote }, _), entry| {
                entry.flow.as_ref().is_some_and(|flow| !flow.has_ended())
                    && now.saturating_duration_since(*entry.used_at.lock()) < IDLE_TIMEOUT
                    && self.users.find_receiver(*local, *remote) == Owner::Trusted
            });
        }
        std::future::pending().await
    }
}
