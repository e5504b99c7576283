//! What the polls to this replica show of each relay and connector.

use std::{collections::HashMap, time::Duration};

use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use weir_directory::{Credential, Name, Role};
use weir_enrollment::api::{MAX_POLL_WAIT, PollRequest};

/// A node polls again within this time of a long poll's end or of a refusal.
const RETURN_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a node that has got an immediate answer, which is followed by no delay.
const FOLLOW_UP_TIMEOUT: Duration = Duration::from_millis(500);

struct Contact {
    role: Role,
    /// A node saves a directory before it polls with that version.
    held_version: u64,
    /// The node counts as gone if it has not polled again by then.
    expected_by: Instant,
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
        let (held_version, wait) = (request.held.map_or(0, |(version, _)| version), request.wait.min(MAX_POLL_WAIT));
        let update_contact = |select_time: fn(Instant, Instant) -> Instant, delay| {
            self.0.send_modify(|contacts| {
                let now = Instant::now();
                let expected_by = select_time(contacts.get(name).map_or(now, |it| it.expected_by), now + delay);
                contacts.insert(name.clone(), Contact { role: *role, held_version, expected_by });
            });
        };
        update_contact(Instant::max, if wait.is_zero() { wait } else { wait + RETURN_TIMEOUT });
        let result = answer_poll(request).await;
        match &result {
            Ok(_) if wait.is_zero() => update_contact(Instant::min, FOLLOW_UP_TIMEOUT),
            _ => update_contact(|_, time| time, RETURN_TIMEOUT),
        }
        result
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
                relays.map(|relay| relay.expected_by).max().filter(|_| !is_saved)
            };
            let Some(expected_by) = expected_by.map(|it| it.min(deadline)).filter(|it| *it > Instant::now()) else {
                return;
            };
            let _ = timeout_at(expected_by, receiver.changed()).await;
        }
    }
}
