//! What the polls to this replica show of each relay and connector.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use weir_directory::{Credential, Name, UnixSeconds};
use weir_enrollment::{api::PollRequest, get_unix_seconds};

/// A node polls again within this time of a long poll's end or of a refusal.
const RETURN_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a node that has got an immediate answer, which is followed by no delay.
const FOLLOW_UP_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a write waits for relays that poll and do not save it.
pub(crate) const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
/// How many relays get each entry of the log at once.
const WITNESS_COUNT: usize = 3;

/// The versions of the newest command and of the directory that a relay has saved.
pub(crate) type SavedVersions = (u64, u64);

/// A listed relay's copy of the log.
#[derive(Clone, Copy)]
pub(crate) struct CopyStatus {
    /// Of its last complete entry.
    pub version: u64,
    /// Of its last entry that holds an admin's command.
    pub command_version: u64,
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
    /// When each node that speaks an earlier protocol last sent a request.
    outdated_nodes: watch::Sender<HashMap<Name, Instant>>,
    /// Of the newest entry that a relay is known to hold.
    replicated_version: AtomicU64,
    /// Of the latest catch-up.
    start_time: AtomicU64,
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

    pub fn has_polling_relay(&self) -> bool {
        self.contacts.borrow().values().any(|contact| contact.copy.is_some() && contact.is_polling())
    }

    pub fn record_outdated_node(&self, name: &Name) {
        self.outdated_nodes.send_modify(|nodes| _ = nodes.insert(name.clone(), Instant::now()));
    }

    /// Returns the nodes whose requests have been refused for their protocol within `max_age`.
    pub fn list_outdated_nodes(&self, max_age: Duration) -> Vec<Name> {
        let nodes = self.outdated_nodes.borrow();
        nodes.iter().filter(|(_, time)| time.elapsed() < max_age).map(|(name, _)| name.clone()).collect()
    }

    /// A catch-up begins, so each relay must show its copy again.
    pub fn clear_copies(&self) {
        self.start_time.store(get_unix_seconds(), Ordering::Relaxed);
        self.contacts.send_modify(|contacts| contacts.values_mut().for_each(|contact| contact.copy = None));
    }

    pub fn get_start_time(&self) -> UnixSeconds {
        self.start_time.load(Ordering::Relaxed)
    }

    pub fn list_saved_versions(&self) -> BTreeMap<Name, SavedVersions> {
        let get_entry =
            |(name, it): (&Name, &Contact)| Some((name.clone(), (it.copy?.command_version, it.held_version)));
        self.contacts.borrow().iter().filter_map(get_entry).collect()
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

    /// Returns whether a relay has saved the log up to `version`.
    pub async fn wait_for_relay(&self, version: u64) -> bool {
        self.wait_for_holders(1, false, |_, copy, _| copy.version >= version).await
    }

    /// Returns whether `required_count` relays satisfy `is_holder`, which gets a relay's name, copy and directory
    /// version. It gives up once no other relay is expected to poll, because administration must work without relays.
    /// With `is_shared`, any polling relay suggests that others poll another replica. A long transfer gets as long as
    /// it makes progress.
    pub async fn wait_for_holders(
        &self,
        required_count: usize,
        is_shared: bool,
        is_holder: impl Fn(&Name, &CopyStatus, u64) -> bool,
    ) -> bool {
        let (mut receiver, mut deadline, mut block_count) = (self.contacts.subscribe(), Instant::now(), None);
        loop {
            let expected_by = {
                let contacts = receiver.borrow_and_update();
                let relays = contacts.iter().filter_map(|(name, contact)| {
                    contact.copy.map(|copy| (contact, copy.block_count, is_holder(name, &copy, contact.held_version)))
                });
                if relays.clone().filter(|(.., is_holder)| *is_holder).count() >= required_count {
                    return true;
                }
                let count = relays.clone().filter(|(.., is_holder)| !is_holder).map(|(_, count, _)| count).max();
                if Some(count) > block_count {
                    (block_count, deadline) = (Some(count), Instant::now() + SAVE_TIMEOUT);
                }
                let pending = relays.filter(|(.., is_holder)| is_shared || !is_holder);
                pending.map(|(relay, ..)| if relay.poll_count > 0 { deadline } else { relay.expected_by }).max()
            };
            let Some(expected_by) = expected_by.map(|it| it.min(deadline)).filter(|it| *it > Instant::now()) else {
                return false;
            };
            let _ = timeout_at(expected_by, receiver.changed()).await;
        }
    }
}
