//! What the polls to this replica show of each relay and connector.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use weir_directory::{Credential, Name};
use weir_enrollment::api::PollRequest;

/// A node polls again within this time of a long poll's end or of a refusal.
const RETURN_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a node that has got an immediate answer, which is followed by no delay.
const FOLLOW_UP_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a write waits for relays that poll and do not save it.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
/// How many relays get each entry of the log at once.
const WITNESS_COUNT: usize = 3;

/// A listed relay's copy of the log.
#[derive(Clone, Copy)]
pub(crate) struct CopyStatus {
    /// Of its last complete entry.
    pub version: u64,
    pub block_count: u64,
    pub is_writable: bool,
}

struct Contact {
    /// A node saves a directory before it polls with that version.
    held_version: u64,
    copy: Option<CopyStatus>,
    poll_count: usize,
    /// A node without polls counts as gone from then on.
    expected_by: Instant,
}

impl Contact {
    fn is_polling(&self) -> bool {
        self.poll_count > 0 || self.expected_by > Instant::now()
    }
}

/// Ends a poll, even if its connection closes before the answer.
struct PollGuard<'a> {
    contacts: &'a PollContacts,
    name: &'a Name,
    is_answered_at_once: bool,
}

impl Drop for PollGuard<'_> {
    fn drop(&mut self) {
        self.contacts.contacts.send_modify(|contacts| {
            let Some(contact) = contacts.get_mut(self.name) else { return };
            contact.poll_count -= 1;
            contact.expected_by = match self.is_answered_at_once {
                true => contact.expected_by.min(Instant::now() + FOLLOW_UP_TIMEOUT),
                false => Instant::now() + RETURN_TIMEOUT,
            };
        });
    }
}

#[derive(Default)]
pub(crate) struct PollContacts {
    contacts: watch::Sender<HashMap<Name, Contact>>,
    /// Of the newest entry that a relay is known to hold.
    replicated_version: AtomicU64,
}

impl PollContacts {
    /// Records the poll `request` of an authenticated node, and runs `answer_poll` for it.
    pub async fn track_poll<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        Credential { name, .. }: &Credential,
        request: PollRequest,
        answer_poll: impl FnOnce(PollRequest) -> F,
    ) -> Result<T, E> {
        let (held_version, is_immediate) = (request.held.map_or(0, |(version, _)| version), request.wait.is_zero());
        self.contacts.send_modify(|contacts| {
            let new_contact = || Contact { held_version, copy: None, poll_count: 0, expected_by: Instant::now() };
            let contact = contacts.entry(name.clone()).or_insert_with(new_contact);
            (contact.held_version, contact.poll_count) = (held_version, contact.poll_count + 1);
        });
        let mut guard = PollGuard { contacts: self, name, is_answered_at_once: false };
        let result = answer_poll(request).await;
        guard.is_answered_at_once = is_immediate && result.is_ok();
        result
    }

    /// Returns the nodes that hold a poll or are about to repeat one.
    pub fn list_polling_nodes(&self) -> HashSet<Name> {
        self.contacts
            .borrow()
            .iter()
            .filter(|(_, contact)| contact.is_polling())
            .map(|(name, _)| name.clone())
            .collect()
    }

    pub fn record_copy(&self, name: &Name, copy: CopyStatus) {
        self.raise_replicated_version(copy.version);
        self.contacts.send_modify(|contacts| {
            contacts.get_mut(name).into_iter().for_each(|contact| contact.copy = Some(copy));
        });
    }

    pub fn raise_replicated_version(&self, version: u64) {
        self.replicated_version.fetch_max(version, Ordering::Relaxed);
    }

    pub fn get_replicated_version(&self) -> u64 {
        self.replicated_version.load(Ordering::Relaxed)
    }

    /// Returns whether the relay `name` is among the first that can take entries.
    pub fn is_witness(&self, name: &Name) -> bool {
        let is_before = |(other, it): &(&Name, &Contact)| {
            *other < name && it.is_polling() && it.copy.is_some_and(|it| it.is_writable)
        };
        self.contacts.borrow().iter().filter(is_before).count() < WITNESS_COUNT
    }

    pub fn list_unwritable_copies(&self) -> BTreeSet<Name> {
        let is_unwritable = |(_, it): &(&Name, &Contact)| it.is_polling() && it.copy.is_some_and(|it| !it.is_writable);
        self.contacts.borrow().iter().filter(is_unwritable).map(|(name, _)| name.clone()).collect()
    }

    /// Returns whether a relay has saved the log up to `version` and the directory `directory_version`, so that the loss
    /// of the database cannot undo them. It gives up once no relay is expected to poll, because administration must
    /// work without relays. A long transfer gets as long as it makes progress.
    pub async fn wait_for_relay(&self, version: u64, directory_version: u64) -> bool {
        let (mut receiver, mut deadline, mut block_count) = (self.contacts.subscribe(), Instant::now(), None);
        loop {
            let expected_by = {
                let contacts = receiver.borrow_and_update();
                let relays = contacts.values().filter_map(|contact| Some((contact, contact.copy.as_ref()?)));
                let is_saved = |(it, copy): (&Contact, &CopyStatus)| {
                    copy.version >= version && it.held_version >= directory_version
                };
                if relays.clone().any(is_saved) {
                    return true;
                }
                let count =
                    relays.clone().filter(|(_, copy)| copy.version < version).map(|(_, copy)| copy.block_count).max();
                if Some(count) > block_count {
                    (block_count, deadline) = (Some(count), Instant::now() + SAVE_TIMEOUT);
                }
                relays.map(|(relay, _)| if relay.poll_count > 0 { deadline } else { relay.expected_by }).max()
            };
            let Some(expected_by) = expected_by.map(|it| it.min(deadline)).filter(|it| *it > Instant::now()) else {
                return false;
            };
            let _ = timeout_at(expected_by, receiver.changed()).await;
        }
    }
}
