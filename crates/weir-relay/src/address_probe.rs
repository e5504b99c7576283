//! Checks the addresses of the next relay on the ring after they change. Open links outlast such a change, so nothing
//! else would show that new links fail.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::{sync::watch, time::sleep};
use weir_directory::{Directory, Identity, Name};
use weir_transport::{Dialer, LinkTls, Priority};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// `unreachable_relay` names the next relay while none of its new addresses completes a handshake.
pub(crate) async fn probe_changed_addresses(
    dialer: Dialer,
    identity: Arc<Identity>,
    mut directories: watch::Receiver<Option<Arc<Directory>>>,
    unreachable_relay: watch::Sender<Option<Name>>,
) {
    let tls = LinkTls::new(&identity.keys.signing).with_priority(Priority::Infrastructure);
    let (mut previous, mut changed_relays) = (None::<Arc<Directory>>, BTreeSet::new());
    loop {
        let current = directories.borrow_and_update().clone();
        if let Some((previous, current)) = previous.take().zip(current.as_ref()) {
            changed_relays.extend(find_changed_relays(&previous, current).cloned());
        }
        previous.clone_from(&current);
        let target = current.as_ref().and_then(|directory| {
            let name = directory.mesh().select_successors(identity.name()).next()?;
            let relay = directory.contents().relays.get(name.as_str()).filter(|_| changed_relays.contains(name))?;
            Some((name, &relay.addresses, relay.keys?.signing))
        });
        if let Some((name, addresses, key)) = target {
            if dialer.dial(addresses, |socket| tls.connect(socket, key)).await.is_err() {
                unreachable_relay.send_replace(Some(name.clone()));
                sleep(RETRY_DELAY).await;
                continue;
            }
            changed_relays.remove(name);
        }
        unreachable_relay.send_replace(None);
        if directories.changed().await.is_err() {
            return;
        }
    }
}

fn find_changed_relays<'a>(previous: &Directory, current: &'a Directory) -> impl Iterator<Item = &'a Name> {
    current.enrolled_relays().filter_map(|(name, relay)| {
        (previous.contents().relays.get(name.as_str())?.addresses != relay.addresses).then_some(name)
    })
}
