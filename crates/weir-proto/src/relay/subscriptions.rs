//! Tells clients when the answer about a site's connectors has changed, so that their parked sessions need not poll.
//!
//! A subscription ends with its one notification, and the client's next query renews it. A tick costs one comparison for
//! each site with subscribers, however many they are. See `journal/site-subscriptions.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use weir_directory::{Directory, Name, Scope};

use super::{Relay, updates::get_gossip_headroom, witness::Shortage};
use crate::{
    link::{LinkId, OutgoingGossip},
    wire::Gossip,
};

#[derive(Default)]
pub(super) struct SiteSubscriptions {
    /// By site: the digest at the last answer, and the subscribers.
    sites: BTreeMap<Name, (u64, BTreeSet<LinkId>)>,
    /// The links whose notification has not been sent yet.
    due_links: BTreeSet<LinkId>,
}

impl Relay {
    /// Hashes everything that the reset rule and a build to `site` depend on.
    fn compute_site_digest(&self, directory: &Directory, site: &Name, unreachable_relays: &[Name]) -> u64 {
        let (mut hasher, shortage) =
            (DefaultHasher::new(), self.shared.shortage.lock().as_ref().map(Shortage::get_version));
        (directory.version(), self.is_draining, shortage, unreachable_relays).hash(&mut hasher);
        let statuses = self.shared.statuses.lock();
        directory.mesh().get_connectors(site).iter().for_each(|it| statuses.hash_presence(it, &mut hasher));
        hasher.finish()
    }

    /// Subscribes the link to those of `sites` that exist, and returns them. The answer's statuses must be selected
    /// afterwards, since another worker may store one in between.
    pub(super) fn subscribe_client(&mut self, id: LinkId, sites: &[Name]) -> Vec<Name> {
        let Some(directory) = self.directory.clone() else { return Vec::new() };
        let unreachable_relays = self.list_unreachable_relays(&directory);
        let sites: Vec<_> =
            sites.iter().filter(|it| !directory.mesh().get_connectors(it).is_empty()).cloned().collect();
        for site in &sites {
            let digest = self.compute_site_digest(&directory, site, &unreachable_relays);
            let (last_digest, links) = self.subscriptions.sites.entry(site.clone()).or_default();
            if std::mem::replace(last_digest, digest) != digest {
                self.subscriptions.due_links.append(links);
            }
            if links.len() > 2 * self.link_states.len() {
                links.retain(|&link| self.link_states.contains_key(link));
            }
            links.insert(id);
        }
        sites
    }

    /// Runs on every tick.
    pub(super) fn notify_subscribers(&mut self) {
        let mut subscriptions = std::mem::take(&mut self.subscriptions);
        if let Some(directory) = self.directory.as_ref().filter(|_| !subscriptions.sites.is_empty()) {
            let unreachable_relays = self.list_unreachable_relays(directory);
            let changed = subscriptions.sites.extract_if(.., |site, (digest, _)| {
                *digest != self.compute_site_digest(directory, site, &unreachable_relays)
            });
            subscriptions.due_links.extend(changed.flat_map(|(_, (_, links))| links));
        }
        subscriptions.due_links.retain(|&id| !self.send_notification(id));
        self.subscriptions = subscriptions;
    }

    /// Returns false if it must wait for memory or for earlier gossip. It must not overtake the answer that it ends.
    pub(super) fn send_notification(&mut self, id: LinkId) -> bool {
        let (Some(link), Some(state)) = (self.links.get(id), self.link_states.get(id)) else { return true };
        let mut gossip = OutgoingGossip::new(&Gossip { is_notification: true, ..Gossip::default() }, None);
        let budget = self.shared.budget();
        let is_ready = !link.is_sending_gossip()
            && !state.gossip.has_query()
            && gossip.try_reserve(budget, get_gossip_headroom(budget, Scope::Public, 0));
        if is_ready {
            self.links.send_encoded_gossip(id, gossip);
        }
        is_ready
    }
}
