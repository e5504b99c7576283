//! Tells an entry relay that is cut off from a site whose last relays have all failed.
//!
//! One entry cannot know the difference, so the client leaves it and asks one in another region.

mod partitions;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use weir_directory::Name;

use self::partitions::FailedHops;
use super::{Client, blame::FAILURE_PENALTY, builder::has_connector};
use crate::{Instant, endpoint::SessionKey};

/// In a network of one region, this many entry relays must agree that a site is unreachable.
const ENTRY_QUORUM: usize = 3;
/// An entry relay that has lost this many relays, or a third of them, may lack a site's statuses for that reason.
const MIN_PARTITION_SIZE: usize = 8;
const LIST_LIFETIME: Duration = super::builder::STATUS_MAX_AGE;

/// Each report has its expiry time.
#[derive(Default)]
pub(super) struct Isolation {
    /// By entry relay: the relays that its last answer listed as unreachable.
    listed: BTreeMap<Name, (Vec<Name>, Instant)>,
    /// The entry relay of a failed build, and the relay that the build could not reach.
    failed: BTreeMap<(Name, Name), Instant>,
    /// A site, the connectors that a session excludes, and an entry relay that reaches no last relay of the others.
    cut_off: BTreeMap<(Name, Vec<Name>, Name), Instant>,
    pub failed_hops: FailedHops,
}

impl Isolation {
    pub fn record_list(&mut self, now: Instant, entry: &Name, relays: &[Name]) {
        self.listed.insert(entry.clone(), (relays.to_vec(), now + LIST_LIFETIME));
    }

    pub fn record_failure(&mut self, now: Instant, entry: &Name, relay: &Name) {
        self.failed.insert((entry.clone(), relay.clone()), now + FAILURE_PENALTY);
    }

    pub fn record_success(&mut self, entry: &Name, site: &Name) {
        self.failed.retain(|(other, _), _| other != entry);
        self.cut_off.retain(|(other, ..), _| other != site);
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.listed.retain(|_, (relays, until)| now < *until && !relays.is_empty());
        self.failed.retain(|_, until| now < *until);
        self.cut_off.retain(|_, until| now < *until);
        self.failed_hops.remove_expired(now);
    }

    pub fn list_unreachable(&self, entry: &Name) -> BTreeSet<Name> {
        let failed = self.failed.keys().filter(|(other, _)| other == entry).map(|(_, relay)| relay);
        self.listed.get(entry).into_iter().flat_map(|(relays, _)| relays).chain(failed).cloned().collect()
    }
}

impl Client {
    /// Iterates over the relays that list `connector` and are not draining. A stopped relay's status lists it until the
    /// status expires, even if the connector has stopped too.
    pub(super) fn select_last_relays(&self, connector: &Name) -> impl Iterator<Item = &Name> {
        self.statuses.iter().filter(|it| !it.is_draining && has_connector(it, connector)).map(|it| &it.name)
    }

    /// Starts to replace `entry` if it reaches no last relay of the session's site, and returns
    /// whether it did. A later build may try it all the same, since its reports can be outdated.
    pub(super) fn leave_isolated_entry(&mut self, now: Instant, key: SessionKey, entry: &Name) -> bool {
        let (site, unreachable) = (&self.sessions[key].route.site, self.isolation.list_unreachable(entry));
        let excluded = self.get_excluded_connectors(key).to_vec();
        let connectors: Vec<_> =
            self.directory.mesh().get_connectors(site).iter().filter(|it| !excluded.contains(it)).collect();
        let lasts: Vec<_> =
            self.statuses.iter().filter(|it| connectors.iter().any(|name| has_connector(it, name))).collect();
        let partition_size = MIN_PARTITION_SIZE.min(self.directory.mesh().relay_count().div_ceil(3));
        let is_cut_off = lasts.iter().all(|last| unreachable.contains(&last.name))
            && (!lasts.is_empty() || unreachable.len() >= partition_size);
        if !is_cut_off {
            return false;
        }
        let is_known =
            self.isolation.cut_off.insert((site.clone(), excluded, entry.clone()), now + FAILURE_PENALTY).is_some();
        // The entry stays while others agree with it, and is left when their reports have expired.
        if self.is_site_unreachable(key) || (is_known && self.is_penalized(now, entry)) {
            return false;
        }
        let is_cut_off = |name: &Name| self.isolation.cut_off.keys().any(|(.., other)| other == name);
        self.penalties.retain(|name, _| !unreachable.contains(name) || is_cut_off(name));
        let region = self.directory.get_relay_region(entry);
        let neighbors = self
            .directory
            .enrolled_relays()
            .filter(|(name, it)| Some(&it.region) == region && !unreachable.contains(*name));
        self.suspects.extend(neighbors.map(|(name, _)| (name.clone(), now + FAILURE_PENALTY)));
        self.penalize(entry, now + FAILURE_PENALTY);
        self.request_tick();
        true
    }

    /// The connectors that have refused the session's streams, until the session has one of its own.
    fn get_excluded_connectors(&self, key: SessionKey) -> &[Name] {
        if self.engine.sessions[key].peer.is_none() { &self.sessions[key].excluded_connectors } else { &[] }
    }

    /// Whether enough entry relays agree that the last relays of the session's site are unreachable.
    pub(super) fn is_site_unreachable(&self, key: SessionKey) -> bool {
        let entries = self.isolation.cut_off.keys().filter(|(site, excluded, _)| {
            *site == self.sessions[key].route.site && excluded == self.get_excluded_connectors(key)
        });
        match self.directory.mesh().regions().nth(1) {
            Some(_) => entries.map(|(.., entry)| self.get_region(entry)).collect::<BTreeSet<_>>().len() > 1,
            None => entries.count() >= ENTRY_QUORUM,
        }
    }
}
