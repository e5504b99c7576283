//! Checks the addresses of the next relay on the ring after they change or it enrolls. Open links outlast a change, and
//! a new relay dials its own, so nothing else would show that links to it fail.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::{sync::watch, time::sleep};
use weir_directory::{Directory, Identity, Name, StateDirectory};
use weir_transport::{Dialer, LinkTls, Priority};

/// The relays whose changed addresses have completed no handshake.
const FILE_NAME: &str = "changed-relays";
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// `unreachable_relay` names the next relay while none of its new addresses completes a handshake.
pub(crate) async fn probe_changed_addresses(
    dialer: Dialer,
    identity: Arc<Identity>,
    state_directory: StateDirectory,
    mut directories: watch::Receiver<Option<Arc<Directory>>>,
    unreachable_relay: watch::Sender<Option<Name>>,
) {
    let tls = LinkTls::new(&identity.keys.signing).with_priority(Priority::Infrastructure);
    let mut saved_relays: BTreeSet<Name> = state_directory.load_file(FILE_NAME).ok().flatten().unwrap_or_default();
    let (mut previous, mut changed_relays) = (None::<Arc<Directory>>, saved_relays.clone());
    loop {
        let current = directories.borrow_and_update().clone();
        if let Some((previous, current)) = previous.take().zip(current.as_ref()) {
            changed_relays.extend(find_changed_relays(&previous, current).cloned());
        }
        previous.clone_from(&current);
        if saved_relays != changed_relays {
            saved_relays.clone_from(&changed_relays);
            save_changed_relays(state_directory.clone(), changed_relays.clone()).await;
        }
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
            continue;
        }
        unreachable_relay.send_replace(None);
        if directories.changed().await.is_err() {
            return;
        }
    }
}

async fn save_changed_relays(state_directory: StateDirectory, names: BTreeSet<Name>) {
    if let Ok(Err(error)) = tokio::task::spawn_blocking(move || state_directory.save_file(FILE_NAME, &names)).await {
        tracing::error!(event = "changed_relays_not_saved", %error);
    }
}

fn find_changed_relays<'a>(previous: &Directory, current: &'a Directory) -> impl Iterator<Item = &'a Name> {
    current.enrolled_relays().filter_map(|(name, relay)| {
        let enrolled = previous.contents().relays.get(name.as_str()).filter(|it| it.keys.is_some());
        enrolled.is_none_or(|it| it.addresses != relay.addresses).then_some(name)
    })
}
