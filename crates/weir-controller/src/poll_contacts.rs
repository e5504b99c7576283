//! What the polls to this replica show of each relay and connector.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use weir_directory::{Credential, Name, Role};
use weir_enrollment::api::PollRequest;

/// A node polls again within this time of a long poll's end or of a refusal.
const RETURN_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a node that has got an immediate answer, which is followed by no delay.
const FOLLOW_UP_TIMEOUT: Duration = Duration::from_millis(500);

struct Contact {
    role: Role,
    /// A node saves a directory before it polls with that version.
    held_version: u64,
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
        self.contacts.0.send_modify(|contacts| {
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
pub(crate) struct PollContacts(watch::Sender<HashMap<Name, Contact>>);

impl PollContacts {
    /// Records the poll `request` of an authenticated node, and runs `answer_poll` for it.
    pub async fn track_poll<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        Credential { name, role, .. }: &Credential,
        request: PollRequest,
        answer_poll: impl FnOnce(PollRequest) -> F,
    ) -> Result<T, E> {
        let (held_version, is_immediate) = (request.held.map_or(0, |(version, _)| version), request.wait.is_zero());
        self.0.send_modify(|contacts| {
            let (poll_count, expected_by) =
                contacts.get(name).map_or((0, Instant::now()), |contact| (contact.poll_count, contact.expected_by));
            contacts
                .insert(name.clone(), Contact { role: *role, held_version, poll_count: poll_count + 1, expected_by });
        });
        let mut guard = PollGuard { contacts: self, name, is_answered_at_once: false };
        let result = answer_poll(request).await;
        guard.is_answered_at_once = is_immediate && result.is_ok();
        result
    }

    /// Returns the nodes that hold a poll or are about to repeat one.
    pub fn list_polling_nodes(&self) -> HashSet<Name> {
        self.0.borrow().iter().filter(|(_, contact)| contact.is_polling()).map(|(name, _)| name.clone()).collect()
    }

    /// Waits until a relay has saved `version`, so that the loss of the controller's disk cannot undo it. It gives up
    /// once no relay is expected to poll, because administration must work without relays.
    pub async fn wait_for_relay(&self, version: u64) {
        let (mut receiver, deadline) = (self.0.subscribe(), Instant::now() + RETURN_TIMEOUT);
        loop {
            let expected_by = {
                let contacts = receiver.borrow_and_update();
                let relays = contacts.values().filter(|contact| contact.role == Role::Relay);
                let is_saved = relays.clone().any(|relay| relay.held_version >= version);
                relays
                    .map(|relay| if relay.poll_count > 0 { deadline } else { relay.expected_by })
                    .max()
                    .filter(|_| !is_saved)
            };
            let Some(expected_by) = expected_by.map(|it| it.min(deadline)).filter(|it| *it > Instant::now()) else {
                return;
            };
            let _ = timeout_at(expected_by, receiver.changed()).await;
        }
    }
}
