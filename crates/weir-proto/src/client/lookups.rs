//! Brings the directory up to date before a refusal becomes final, and applies each new version.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use weir_directory::{Directory, Name, StatusBody};

use super::{Client, requests::OPEN_TIMEOUT};
use crate::{
    Instant,
    endpoint::SessionKey,
    link::LinkId,
    time::Timer,
    wire::{Gossip, Reason},
};

/// An idle client fetches the directory this often, and ten times in its credential's lifetime, so that it learns of new
/// relays, controllers and signing keys while the old ones still work.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(15 * 60);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// How long a name that one relay lacks waits for a second relay's answer, beyond the round trips of a dial.
const SECOND_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const SECOND_ENTRY_HOLD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lookups {
    /// When the newest unfinished lookup started.
    requested_at: Option<Instant>,
    /// The two relays that have answered the newest queries, and when those were sent. The newest is first.
    answers: Vec<(Instant, Name)>,
    /// While it runs, a client without sessions keeps a second entry relay.
    pub second_link_demand: Timer,
    /// The directory that the statuses, sessions and requests were last checked against.
    applied: Option<Arc<Directory>>,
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
}

impl Client {
    /// Starts to fetch the newest directory. [`Self::check_lookup`] has the result.
    pub fn start_lookup(&mut self, now: Instant) {
        self.lookups.requested_at = self.lookups.requested_at.max(Some(now));
        self.record_user_demand(now);
        self.request_tick();
    }

    /// Returns `Ok` once the directory is at least as recent as `started_at`, and `None` while the lookup continues.
    pub fn check_lookup(&self, now: Instant, started_at: Instant) -> Option<Result<(), Reason>> {
        if self.is_directory_confirmed(now, started_at) {
            return Some(Ok(()));
        }
        let (timeout, reason) = self.get_offline_timeout().unwrap_or((OPEN_TIMEOUT, Reason::Timeout));
        (now - started_at.max(self.resumed_at) >= timeout).then_some(Err(reason))
    }

    pub(super) fn is_directory_current(&self, since: Instant) -> bool {
        self.get_answer_time(0) >= since
    }

    /// Like [`Self::is_directory_current`], by two relays. One alone may be revoked or cut off without knowing it.
    pub(super) fn is_directory_confirmed(&self, now: Instant, since: Instant) -> bool {
        let rtt = self.links.iter().filter_map(|(_, link)| link.min_rtt()).max().unwrap_or_default();
        !self.is_directory_outdated()
            && self.get_answer_time(usize::from(now - since < SECOND_ANSWER_TIMEOUT + 6 * rtt)) >= since
    }

    /// Whether an entry relay has announced a newer version.
    pub(super) fn is_directory_outdated(&self) -> bool {
        self.lookups.newer_versions.values().any(|&version| version > self.directory.version())
    }

    /// An answer has the status of each connector that the relay's directory gives to `sites`. That shows whether a
    /// pending update adds a replica. The status of an unknown relay may mean a new path to one.
    pub(super) fn record_replicas(&mut self, now: Instant, sites: Vec<Name>, answer: &Gossip) {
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
    pub(super) fn are_replicas_known(&self, site: &Name, since: Instant) -> bool {
        self.lookups.confirmed_sites.get(site).is_some_and(|&time| time >= since)
    }

    fn get_answer_time(&self, index: usize) -> Instant {
        self.lookups.answers.get(index).map_or(Instant::ZERO, |&(sent_at, _)| sent_at)
    }

    /// `relay` has answered a query that was sent at `sent_at`.
    pub(super) fn record_answer(&mut self, now: Instant, relay: Name, sent_at: Instant) {
        let answers = &mut self.lookups.answers;
        answers.push((sent_at, relay));
        answers.sort_by(|first, second| second.cmp(first));
        answers.dedup_by(|next, previous| next.1 == previous.1);
        answers.truncate(2);
        self.resolve_streams(now);
        self.maintain_lookups(now);
    }

    /// Queries the entry relays for the lookups and the deferred streams. Returns whether none is waiting.
    pub(super) fn maintain_lookups(&mut self, now: Instant) -> bool {
        self.lookups.requested_at = self.lookups.requested_at.filter(|&time| self.check_lookup(now, time).is_none());
        let since = self.lookups.requested_at.max(self.get_latest_lookup_time(now));
        let credential = self.identity.credential();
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

    /// Stops using the nodes and the resolved names that a new directory no longer has.
    pub(super) fn apply_directory(&mut self, now: Instant) {
        let previous = self.lookups.applied.replace(self.directory.clone());
        if previous.as_ref().is_some_and(|it| it.version() == self.directory.version()) {
            return;
        }
        self.statuses.remove_unlisted(&self.directory);
        previous.iter().for_each(|previous| self.abandon_revoked_connectors(now, previous));
        for key in self.sessions.keys().filter(|&key| self.has_connector_left(key)).collect::<Vec<_>>() {
            self.reroute_streams(now, key);
        }
        self.retarget_streams(now);
        // The tick closes the links to relays that are no longer listed.
        self.request_tick();
    }

    /// Ends the sessions and builds whose connector no longer has the keys that it had in `previous`. Honest relays close
    /// its links, but others need not.
    fn abandon_revoked_connectors(&mut self, now: Instant, previous: &Directory) {
        let is_revoked = |name: &Name| previous.get_node(name.as_str()) != self.directory.get_node(name.as_str());
        let has_revoked_connector = |&key: &SessionKey| {
            let paths = self.sessions[key].builds.iter().filter_map(|&build| self.get_path(build));
            self.engine.sessions[key].peer.iter().chain(paths.map(|path| &path.connector)).any(is_revoked)
        };
        for key in self.sessions.keys().filter(has_revoked_connector).collect::<Vec<_>>() {
            self.abandon_session(now, key, Reason::ConnectorLinkLost);
        }
    }

    /// Whether the session's connector has been revoked, or has moved to another site.
    pub(super) fn has_connector_left(&self, key: SessionKey) -> bool {
        let connectors = self.directory.mesh().get_connectors(&self.sessions[key].route.site);
        self.engine.sessions[key].peer.as_ref().is_some_and(|peer| !connectors.contains(peer))
    }
}
