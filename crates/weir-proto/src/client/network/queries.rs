//! Asks entry relays for the directory and for statuses, and applies their answers.

use std::{sync::Arc, time::Duration};

use weir_directory::{Directory, DirectoryError, Identity, Name, Scope, Update, health::HealthView};

use super::{Entries, EntryState, Network, has_connector};
use crate::{
    Instant,
    gossip::insert_statuses,
    link::{Link, LinkId, MIN_UPDATE_WINDOW},
    wire::Gossip,
};

const MAX_SITES_PER_QUERY: usize = 8;

impl Entries {
    pub fn has_statuses(&self, now: Instant, link: LinkId, site: &Name, max_age: Duration) -> bool {
        self.find(link).and_then(|entry| entry.answered_sites.get(site)).is_some_and(|&time| now - time <= max_age)
    }

    /// Asks the entry relay for the statuses of `site`, unless its last answer is at most `max_age` old.
    pub fn request_statuses(&mut self, now: Instant, link: LinkId, site: &Name, max_age: Duration) {
        if !self.has_statuses(now, link, site, max_age) {
            self.request_new_statuses(link, site);
        }
    }

    /// Asks the entry relay for the statuses of `site`, unless a query for them awaits its answer.
    pub fn request_new_statuses(&mut self, link: LinkId, site: &Name) {
        if let Some(entry) = self.find_mut(link)
            && entry.sent_query.as_ref().is_none_or(|(sites, _)| !sites.contains(site))
        {
            entry.next_query.get_or_insert_default().insert(site.clone());
        }
    }

    /// Asks the entry relay for its directory.
    pub fn request_directory(&mut self, link: LinkId) {
        if let Some(entry) = self.find_mut(link).filter(|entry| entry.sent_query.is_none()) {
            entry.next_query.get_or_insert_default();
        }
    }

    /// Asks every entry relay but `excluded` for its directory, so that a failed one delays nothing.
    pub fn request_directories(&mut self, excluded: Option<&Name>) {
        let links: Vec<_> = self.list.iter().filter(|it| Some(&it.name) != excluded).map(|it| it.link).collect();
        links.into_iter().for_each(|link| self.request_directory(link));
    }

    pub fn is_awaiting_statuses(&self, link: LinkId, site: &Name) -> bool {
        self.find(link).is_some_and(|entry| {
            entry.sent_query.as_ref().is_some_and(|(sites, _)| sites.contains(site))
                || entry.next_query.as_ref().is_some_and(|sites| sites.contains(site))
        })
    }

    pub fn list_queried_sites(&self, link: LinkId) -> Vec<Name> {
        self.find(link).and_then(|entry| Some(entry.sent_query.as_ref()?.0.clone())).unwrap_or_default()
    }

    /// Returns when the query was sent that awaits its answer on `link`.
    pub fn get_query_time(&self, link: LinkId) -> Option<Instant> {
        Some(self.find(link)?.sent_query.as_ref()?.1)
    }

    pub fn invalidate_statuses(&mut self, site: &Name) {
        for entry in &mut self.list {
            entry.answered_sites.remove(site);
        }
    }
}

impl Network {
    /// A query subscribes to its sites if `is_interrupted` accepts one.
    pub(in crate::client) fn send_queries(&mut self, now: Instant, is_interrupted: impl Fn(&Name) -> bool) {
        let update_link = self.select_update_link(now);
        for entry in self.entries.list.iter_mut().filter(|entry| entry.sent_query.is_none()) {
            if self.links.get(entry.link).is_some_and(Link::is_connected)
                && let Some(mut sites) = entry.next_query.take()
            {
                let query_sites: Vec<_> = std::iter::from_fn(|| sites.pop_first()).take(MAX_SITES_PER_QUERY).collect();
                entry.next_query = Some(sites).filter(|rest| !rest.is_empty());
                entry.sent_query = Some((query_sites.clone(), now));
                let directory_version = if self.needs_whole_directory { 0 } else { self.directory.version() };
                let update_window = if update_link == Some(entry.link) { MIN_UPDATE_WINDOW } else { 0 };
                let is_subscribed = query_sites.iter().any(&is_interrupted);
                let is_notification = self.lookups.is_subscribed;
                let query = Gossip { directory_version, query_sites, update_window, ..Gossip::default() };
                self.links.send_gossip(entry.link, &Gossip { is_subscribed, is_notification, ..query });
            }
        }
    }

    pub(in crate::client) fn is_receiving_update(&self, now: Instant) -> bool {
        self.links.iter().any(|(_, link)| link.is_receiving_update(now))
    }

    /// Chooses the one link whose next query asks for a large update. They take turns, so that no relay can withhold it.
    fn select_update_link(&mut self, now: Instant) -> Option<LinkId> {
        let entries = self.entries.list.iter().filter(|entry| entry.sent_query.is_none() && entry.next_query.is_some());
        let links =
            entries.filter_map(|entry| Some((entry.link, self.links.get(entry.link).filter(|it| it.is_connected())?)));
        let (id, _) =
            links.min_by_key(|(_, link)| link.get_update_request_time()).filter(|_| !self.is_receiving_update(now))?;
        self.links.expect_update(now, id, true);
        Some(id)
    }

    /// Returns whether the directory has changed.
    fn apply_update(&mut self, identity: &Identity, update: Update) -> bool {
        let is_delta = update.base_version > 0;
        let result = Directory::apply_update(Some(&self.directory), &identity.chain, Scope::Public, update);
        self.needs_whole_directory &= is_delta && result.is_err();
        match &result {
            Err(DirectoryError::HashMismatch) if is_delta => {
                self.needs_whole_directory = true;
                self.entries.request_directories(None);
            }
            Ok(_) | Err(DirectoryError::NotNewer { .. }) => {}
            Err(error) => tracing::warn!(event = "directory_refused", %error),
        }
        result.map(|directory| self.directory = Arc::new(directory)).is_ok()
    }

    pub(in crate::client) fn handle_update(&mut self, identity: &Identity, update: Update) {
        if self.apply_update(identity, update) {
            // Earlier answers may have had statuses of nodes that the directory did not list.
            self.entries.list.iter_mut().for_each(|entry| entry.answered_sites.clear());
            self.entries.request_directories(None);
        }
    }

    /// An answer has the status of every relay that leads to a queried site, so any other that says so is outdated,
    /// unless the sender is cut off from that relay.
    fn remove_former_attachments(&mut self, id: LinkId, gossip: &Gossip) {
        let Some((sites, _)) = self.entries.find(id).and_then(|entry| entry.sent_query.as_ref()) else { return };
        let connectors = sites.iter().flat_map(|site| self.directory.mesh().get_connectors(site));
        let outdated = self.statuses.iter().filter(|held| {
            connectors.clone().any(|connector| has_connector(held, connector))
                && !gossip.unreachable_relays.contains(&held.name)
                && gossip.statuses.iter().all(|(signed, _)| signed.status.name != held.name)
        });
        outdated.map(|held| held.name.clone()).collect::<Vec<_>>().iter().for_each(|name| self.statuses.remove(name));
    }

    /// Stores the directory and the statuses of an answer. [`Self::finish_query`] follows when sessions have seen them.
    pub(in crate::client) fn store_answer(
        &mut self,
        now: Instant,
        id: LinkId,
        identity: &Identity,
        gossip: &mut Gossip,
    ) {
        let has_update = gossip.update.take().map(|update| self.apply_update(identity, update)).is_some();
        let is_behind = !has_update && gossip.directory_version > self.directory.version();
        self.lookups.record_version(id, is_behind.then_some(gossip.directory_version));
        if is_behind {
            self.record_replicas(now, self.entries.list_queried_sites(id), gossip);
            self.request_tick();
        } else {
            self.links.expect_update(now, id, false);
        }
        self.remove_former_attachments(id, gossip);
        insert_statuses(&mut self.statuses, &self.directory, gossip, now);
        self.jitter.set_link_jitter(HealthView::new(&self.directory, &self.statuses).estimate_common_jitter());
        if let Some(entry) = self.entries.find(id) {
            self.health.record_list(now, &entry.name, gossip.unreachable_relays.clone());
        }
    }

    /// Returns whether the answer shows that the directory is current.
    pub(in crate::client) fn finish_query(&mut self, now: Instant, id: LinkId, is_draining: bool) -> bool {
        self.entries.last_rtt = self.links.get(id).and_then(Link::min_rtt).unwrap_or(self.entries.last_rtt);
        let Some(entry) = self.entries.find_mut(id) else { return false };
        if is_draining {
            entry.state = EntryState::Retiring;
        }
        let Some((sites, sent_at)) = entry.sent_query.take() else { return false };
        entry.answered_sites.extend(sites.into_iter().map(|site| (site, now)));
        self.lookups.record_answer(id, &entry.name, sent_at)
    }
}
