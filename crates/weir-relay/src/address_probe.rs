//! Checks each address of the next relays on the ring. A relay dials its own links, and open links outlast a change of
//! address or firewall, so nothing else would show that clients cannot connect to it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{sync::watch, task::JoinSet, time::sleep};
use weir_directory::{Directory, Identity, Name, VerifyingKey};
use weir_transport::{Dialer, LinkTls, Priority};

/// So many relays check each address, so that neither a stopped relay nor one broken route hides the result.
const PROBER_COUNT: usize = 3;
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// The delay after a failure doubles from the first to the second. A relay that is starting is then verified soon.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Target {
    relay: Name,
    address: String,
    key: VerifyingKey,
}

/// By relay and address, with whether the last handshake has succeeded. Dropping a receiver ends its probes.
type Probes = BTreeMap<(Name, String), (VerifyingKey, watch::Receiver<Option<bool>>)>;

#[derive(Clone, Default)]
pub(crate) struct AddressProber(watch::Sender<Probes>);

impl AddressProber {
    /// Leaves out the addresses whose first probe has not finished.
    pub fn collect_results(&self) -> BTreeMap<(Name, String), bool> {
        self.0.borrow().iter().filter_map(|(id, (_, is_open))| Some((id.clone(), (*is_open.borrow())?))).collect()
    }

    /// Follows `directories` until its sender is dropped.
    pub async fn run_probes(
        self,
        dialer: Dialer,
        identity: Arc<Identity>,
        mut directories: watch::Receiver<Option<Arc<Directory>>>,
    ) {
        let tls = Arc::new(LinkTls::new(&identity.keys.signing).with_priority(Priority::Infrastructure));
        let mut tasks = JoinSet::new();
        loop {
            let directory = directories.borrow_and_update().clone();
            self.0.send_modify(|probes| {
                let mut previous = std::mem::take(probes);
                for target in directory.iter().flat_map(|directory| list_targets(directory, identity.name())) {
                    let id = (target.relay.clone(), target.address.clone());
                    let probe = previous.remove(&id).filter(|(key, _)| *key == target.key).unwrap_or_else(|| {
                        let ((sender, receiver), key) = (watch::channel(None), target.key);
                        // The route to one address says nothing about another's.
                        tasks.spawn(probe_address(dialer.fork_history(), tls.clone(), target, sender));
                        (key, receiver)
                    });
                    probes.insert(id, probe);
                }
            });
            while tasks.try_join_next().is_some() {}
            if directories.changed().await.is_err() {
                return;
            }
        }
    }
}

fn list_targets(directory: &Directory, prober: &Name) -> Vec<Target> {
    let relays = directory.mesh().select_successors(prober).filter_map(|name| {
        let relay = directory.contents().relays.get(name.as_str())?;
        Some((name, &relay.addresses, relay.keys?.signing))
    });
    let targets = relays.take(PROBER_COUNT).flat_map(|(name, addresses, key)| {
        addresses.iter().map(move |address| Target { relay: name.clone(), address: address.clone(), key })
    });
    targets.collect()
}

async fn probe_address(dialer: Dialer, tls: Arc<LinkTls>, target: Target, is_open: watch::Sender<Option<bool>>) {
    let Target { relay, address, key } = target;
    let mut retry_delay = MIN_RETRY_DELAY;
    while !is_open.is_closed() {
        let result = dialer.dial(std::slice::from_ref(&address), |socket| tls.connect(socket, key)).await.map(drop);
        let was_open = is_open.send_replace(Some(result.is_ok()));
        if let Err(error) = result {
            if was_open != Some(false) {
                tracing::info!(event = "address_probe_failed", %relay, address, %error);
            }
            sleep(retry_delay).await;
            retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
        } else {
            sleep(PROBE_INTERVAL).await;
        }
    }
}
