//! Brings the directory up to date before a refusal becomes final.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{Credential, Name, StatusBody};

use super::{MAX_DIAL_TIME, Network};
use crate::{
    Instant,
    client::refusals::is_outdated,
    link::LinkId,
    time::Timer,
    wire::{Gossip, Reason},
};

/// Covers a cold start over a satellite link and the connector's connect timeout.
pub(in crate::client) const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a stream waits while no relay at all can be reached, and the same once several dials have failed.
pub(super) const OFFLINE_TIMEOUT: Duration = Duration::from_secs(12);
pub(in crate::client) const KNOWN_OFFLINE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long it waits for a renewal when relays refuse the credential.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// An idle client fetches the directory this often, and ten times in its credential's lifetime, so that it learns of new
/// relays, controllers and signing keys while the old ones still work.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(15 * 60);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const SECOND_ENTRY_HOLD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::client) struct Lookups {
    /// When the newest unfinished lookup started.
    requested_at: Option<Instant>,
    /// The two relays that have answered the newest queries, and when those were sent. The newest is first.
    answers: Vec<(Instant, Name)>,
    /// Each query asks its relay for a notification of the next change to the public records or the groups.
    pub is_subscribed: bool,
    /// While it runs, a client without sessions keeps a second entry relay.
    pub second_link_demand: Timer,
    /// The links whose last answer has left out an update, with their relay's version.
    newer_versions: BTreeMap<LinkId, u64>,
    /// By site: when the last answer arrived, if it named only connectors that this client knows there.
    confirmed_sites: BTreeMap<Name, Instant>,
}

impl Lookups {
    pub fn record_version(&mut self, link: LinkId, newer_version: Option<u64>) {
        self.newer_versions.remove(&link);
        self.newer_versions.extend(newer_version.map(|version| (link, version)));
    }

    /// `relay` has answered a query that was sent at `sent_at`. Returns false if it has left out an update.
    pub fn record_answer(&mut self, link: LinkId, relay: &Name, sent_at: Instant) -> bool {
        let is_current = !self.newer_versions.contains_key(&link);
        self.answers.extend(is_current.then(|| (sent_at, relay.clone())));
        self.answers.sort_by(|first, second| second.cmp(first));
        self.answers.dedup_by(|next, previous| next.1 == previous.1);
        self.answers.truncate(2);
        is_current
    }
}

impl Network {
    pub fn start_lookup(&mut self, now: Instant) {
        self.lookups.requested_at = self.lookups.requested_at.max(Some(now));
        self.record_user_demand(now);
        self.request_tick();
    }

    pub fn subscribe_to_directory(&mut self) {
        self.lookups.is_subscribed = true;
        // A query that awaits its answer has not subscribed, so another follows it.
        self.entries.list.iter_mut().for_each(|entry| _ = entry.next_query.get_or_insert_default());
        self.request_tick();
    }

    pub fn check_lookup(&self, now: Instant, started_at: Instant) -> Option<Result<(), Reason>> {
        if self.is_directory_confirmed(now, started_at) {
            return Some(Ok(()));
        }
        let (timeout, reason) = self.get_offline_timeout().unwrap_or((OPEN_TIMEOUT, Reason::Timeout));
        (now - started_at.max(self.resumed_at) >= timeout).then_some(Err(reason))
    }

    pub(in crate::client) fn is_directory_current(&self, since: Instant) -> bool {
        self.get_answer_time(0) >= since
    }

    /// Like [`Self::is_directory_current`], by two relays. One alone may be revoked or cut off without knowing it.
    pub(in crate::client) fn is_directory_confirmed(&self, now: Instant, since: Instant) -> bool {
        let rtt = self.links.iter().filter_map(|(_, link)| link.min_rtt()).max().unwrap_or_default();
        !self.is_directory_outdated()
            && self.get_answer_time(usize::from(now - since < MAX_DIAL_TIME + 6 * rtt)) >= since
    }

    /// Whether an entry relay has announced a newer version.
    pub(in crate::client) fn is_directory_outdated(&self) -> bool {
        self.lookups.newer_versions.values().any(|&version| version > self.directory.version())
    }

    /// An answer has the status of each connector that the relay's directory gives to `sites`. That shows whether a
    /// pending update adds a replica. The status of an unknown relay may mean a new path to one.
    pub(in crate::client) fn record_replicas(&mut self, now: Instant, sites: Vec<Name>, answer: &Gossip) {
        let are_nodes_known = answer.statuses.iter().all(|(it, _)| it.verify(&self.directory));
        for site in sites {
            let (known, statuses) = (self.directory.mesh().get_connectors(&site), answer.statuses.iter());
            let mut connectors = statuses.filter(|(it, _)| matches!(it.status.body, StatusBody::Connector(_)));
            if are_nodes_known && connectors.all(|(it, _)| known.contains(&it.status.name)) {
                self.lookups.confirmed_sites.insert(site, now);
            } else {
                self.lookups.confirmed_sites.remove(&site);
            }
        }
    }

    /// Whether an answer from `since` on has shown that the pending update adds no replica to `site`.
    pub(in crate::client) fn are_replicas_known(&self, site: &Name, since: Instant) -> bool {
        self.lookups.confirmed_sites.get(site).is_some_and(|&time| time >= since)
    }

    fn get_answer_time(&self, index: usize) -> Instant {
        self.lookups.answers.get(index).map_or(Instant::ZERO, |&(sent_at, _)| sent_at)
    }

    /// Queries the entry relays for the lookups, and for streams that need an answer from `lookup_at` on. Returns whether none is waiting.
    pub(in crate::client) fn query_directory(
        &mut self,
        now: Instant,
        credential: &Credential,
        lookup_at: Option<Instant>,
    ) -> bool {
        self.lookups.requested_at = self.lookups.requested_at.filter(|&time| self.check_lookup(now, time).is_none());
        let since = self.lookups.requested_at.max(lookup_at);
        let interval = Duration::from_secs(credential.expires_at.saturating_sub(credential.issued_at) / 10);
        self.lookups
            .newer_versions
            .retain(|&link, version| self.links.get(link).is_some() && *version > self.directory.version());
        let is_behind = self.is_directory_outdated();
        if is_behind {
            if !self.is_receiving_update(now) {
                self.entries.request_directories(None);
            }
        } else if let Some(since) = since {
            let answered = self.lookups.answers.first().filter(|(sent_at, _)| *sent_at >= since);
            self.entries.request_directories(answered.map(|(_, relay)| relay));
            self.lookups.second_link_demand.set(now + SECOND_ENTRY_HOLD);
        } else if now - self.get_answer_time(0) > interval.clamp(MIN_REFRESH_INTERVAL, MAX_REFRESH_INTERVAL) {
            self.entries.request_directories(None);
        }
        since.is_none() && !is_behind
    }

    /// Returns how long a request waits while no relay can be heard, and why it then fails. `None` while online.
    pub(in crate::client) fn get_offline_timeout(&self) -> Option<(Duration, Reason)> {
        Some(match self.refusal() {
            _ if self.is_online() => return None,
            _ if let Some(error) = self.entries.refusals.get_any().filter(|&error| is_outdated(error)) => {
                (if self.is_renewing { OPEN_TIMEOUT } else { REFUSAL_TIMEOUT }, Reason::Refused(error))
            }
            None if let Some(error) = self.entries.refusals.get_any() => (REFUSAL_TIMEOUT, Reason::Refused(error)),
            None if self.have_dials_failed() => {
                (self.get_redial_time().clamp(KNOWN_OFFLINE_TIMEOUT, OFFLINE_TIMEOUT), Reason::NetworkUnavailable)
            }
            None => (OFFLINE_TIMEOUT, Reason::NetworkUnavailable),
            Some(error) => (Duration::ZERO, Reason::Refused(error)),
        })
    }

    /// Whether no link has delivered a byte for `duration`, and no queue explains that. Behind a queue of seconds, all
    /// links are silent at times.
    pub(in crate::client) fn is_offline_for(&self, now: Instant, duration: Duration) -> bool {
        let mut links = self.links.iter().map(|(_, link)| link).filter(|link| link.is_welcomed());
        links.all(|link| now - link.last_received_at() >= duration) && self.get_overload_start(now).is_none()
    }
}
