//! Asks entry relays for the directory and for statuses, and applies their answers.

use std::{sync::Arc, time::Duration};

use weir_directory::{Directory, DirectoryError, Name, Scope};

use super::Entries;
use crate::{
    Instant,
    client::Client,
    link::{Link, LinkId},
    relay::insert_statuses,
    wire::Gossip,
};

const MAX_SITES_PER_QUERY: usize = 8;
const UNREACHABLE_PENALTY: Duration = Duration::from_secs(5);

impl Entries {
    pub fn has_statuses(&self, now: Instant, link: LinkId, site: &Name, max_age: Duration) -> bool {
        self.find(link).and_then(|entry| entry.answered_sites.get(site)).is_some_and(|&time| now - time <= max_age)
    }

    /// Asks the entry relay for the statuses of `site`, unless its last answer is at most `max_age` old.
    pub fn request_statuses(&mut self, now: Instant, link: LinkId, site: &Name, max_age: Duration) {
        if !self.has_statuses(now, link, site, max_age)
            && let Some(entry) = self.find_mut(link)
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

    pub fn invalidate_statuses(&mut self, site: &Name) {
        for entry in &mut self.list {
            entry.answered_sites.remove(site);
        }
    }
}

impl Client {
    pub(in crate::client) fn send_queries(&mut self, now: Instant) {
        for entry in self.entries.list.iter_mut().filter(|entry| entry.sent_query.is_none()) {
            if self.links.get(entry.link).is_some_and(Link::is_connected)
                && let Some(mut sites) = entry.next_query.take()
            {
                let query_sites: Vec<_> = std::iter::from_fn(|| sites.pop_first()).take(MAX_SITES_PER_QUERY).collect();
                entry.next_query = Some(sites).filter(|rest| !rest.is_empty());
                entry.sent_query = Some((query_sites.clone(), now));
                let directory_version = self.directory.version();
                self.links.send_gossip(entry.link, &Gossip { directory_version, query_sites, ..Gossip::default() });
            }
        }
    }

    pub(in crate::client) fn handle_gossip(&mut self, now: Instant, id: LinkId, mut gossip: Gossip) {
        if let Some(update) = gossip.update.take() {
            match Directory::apply_update(Some(&self.directory), &self.identity.chain, Scope::Public, update) {
                Ok(directory) => self.directory = Arc::new(directory),
                Err(DirectoryError::NotNewer { .. }) => {}
                Err(error) => tracing::warn!(event = "directory_refused", %error),
            }
        }
        insert_statuses(&mut self.statuses, &self.directory, &mut gossip, now);
        self.apply_directory(now);
        self.record_unreachable_relays(now, &gossip.unreachable_relays);
        for name in &gossip.unreachable_relays {
            // This client has its own evidence about its entry relays.
            if self.directory.get_node(name.as_str()).is_some() && !self.entries.contains_relay(name) {
                self.penalize(name, now + UNREACHABLE_PENALTY);
            }
        }
        (self.groups, self.relay_clock) = (gossip.groups, Some((gossip.unix_time, now)));
        self.entries.last_rtt = self.links.get(id).and_then(Link::min_rtt).unwrap_or(self.entries.last_rtt);
        let Some(entry) = self.entries.find_mut(id) else { return };
        entry.is_retiring |= gossip.is_draining;
        self.isolation.record_list(now, &entry.name, &gossip.unreachable_relays);
        if let Some((sites, sent_at)) = entry.sent_query.take() {
            entry.answered_sites.extend(sites.into_iter().map(|site| (site, now)));
            let relay = entry.name.clone();
            self.record_answer(now, relay, sent_at);
        }
        self.continue_waiting_builds(now, id);
        self.continue_reviews(now);
    }
}
