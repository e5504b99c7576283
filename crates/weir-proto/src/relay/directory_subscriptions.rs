//! Tells subscribed clients when the public records or their own groups have changed. A TUN device must capture a new
//! name or subnet before a program uses it.
//!
//! A subscription ends with its one notification, and the client's next query renews it.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use super::Relay;
use crate::link::LinkId;

/// Each notification causes a query, so this bounds the burst after a change of the topology.
const MAX_NOTIFICATIONS_PER_TICK: usize = 32;
const MAX_CHECKS_PER_TICK: usize = 256;

#[derive(Default)]
pub(super) struct DirectorySubscriptions {
    /// By link: the digest at its last query.
    digests: BTreeMap<LinkId, u64>,
    /// The directory's version when `unchecked_links` was last filled.
    checked_version: u64,
    unchecked_links: Vec<LinkId>,
    /// The links whose notification had to wait.
    deferred_links: Vec<LinkId>,
}

impl Relay {
    /// Returns `None` if the link has closed. Other clients' enrollments and revocations do not change the result.
    fn compute_directory_digest(&self, id: LinkId) -> Option<u64> {
        let (directory, signed) = (self.directory.as_ref()?, self.links.get(id)?.peer().signed_credential.as_ref()?);
        let mut hasher = DefaultHasher::new();
        (directory.head().public_hash, directory.get_policy_groups(&signed.credential)).hash(&mut hasher);
        Some(hasher.finish())
    }

    pub(super) fn subscribe_to_directory(&mut self, id: LinkId) {
        let digest = self.compute_directory_digest(id);
        let digests = &mut self.directory_subscriptions.digests;
        if digests.len() > 2 * self.link_states.len() {
            digests.retain(|&link, _| self.link_states.contains_key(link));
        }
        digests.extend(digest.map(|digest| (id, digest)));
    }

    /// Runs on every tick. A pass over the subscribers ends before the next starts, so frequent changes starve none.
    pub(super) fn notify_directory_subscribers(&mut self) {
        let mut subscriptions = std::mem::take(&mut self.directory_subscriptions);
        let DirectorySubscriptions { digests, checked_version, unchecked_links, deferred_links } = &mut subscriptions;
        let version = self.directory.as_ref().map_or(0, |directory| directory.version());
        if unchecked_links.is_empty() {
            std::mem::swap(unchecked_links, deferred_links);
            if std::mem::replace(checked_version, version) != version {
                *unchecked_links = digests.keys().copied().collect();
            }
        }
        let (mut check_count, mut notification_count) = (0, 0);
        while check_count < MAX_CHECKS_PER_TICK
            && notification_count < MAX_NOTIFICATIONS_PER_TICK
            && let Some(id) = unchecked_links.pop()
        {
            check_count += 1;
            if digests.get(&id).is_none_or(|&digest| Some(digest) == self.compute_directory_digest(id)) {
                continue;
            }
            if self.send_notification(id) {
                digests.remove(&id);
                notification_count += 1;
            } else {
                deferred_links.push(id);
            }
        }
        self.directory_subscriptions = subscriptions;
    }
}
