//! Spreads the directory and the statuses.
//!
//! Neighbors tell each other their directory version, and the one that is ahead pushes a delta. Each relay subscribes
//! to the statuses of the next running relay on the mesh's ring, which keeps the graph connected, and of three at
//! random, which makes its diameter logarithmic. A relay so receives each status four times at any network size.
//! Clients are never pushed to. They ask when they need a path, and get only the statuses that bear on it.

use std::time::Duration;

use weir_directory::{Directory, DirectoryError, Name, Role, Scope, StatusTable};

use super::{
    Relay,
    neighbors::{LinkState, select_unreachable_relays},
    renewal::RenewedCredential,
    statuses::Insertion,
};
use crate::{Instant, TokenBucket, link::LinkId, wire::Gossip};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
const RANDOM_SUBSCRIPTION_COUNT: usize = 3;
/// With `MAX_REGION_CANDIDATES`, this keeps a relay from dialing the whole network while most of it is down.
const MAX_RANDOM_CANDIDATES: usize = 8;
const MAX_REGION_CANDIDATES: usize = 3;

/// A neighbor that passes on statuses with bad signatures faster than this is not heard. An honest one passes on only
/// those of a node that has just changed its keys.
const MAX_FORGERIES_PER_SECOND: f64 = 100.0;

/// The state of the search for peers to gossip with, which only the first worker does.
#[derive(Default)]
pub(super) struct PeerSearch {
    links_checked_at: Instant,
    links_checked_version: u64,
    expiry_checked_at: Instant,
    random_candidates: Vec<Name>,
}

/// What a relay says about itself in every gossip.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Announcement {
    directory_version: u64,
    is_synchronized: bool,
    /// How many relays' directories this one has collected, or 0 once it has caught up.
    reporter_count: usize,
    /// The key index and expiry of the renewed credential.
    renewal: Option<(u32, u64)>,
    is_draining: bool,
}

#[derive(Default)]
pub(super) struct GossipState {
    /// What the peer is known to hold, or has been sent.
    peer_version: Option<u64>,
    is_peer_synchronized: bool,
    is_peer_subscribed: bool,
    is_subscribed: bool,
    /// When this relay last wanted the link for gossip or for measuring a region.
    needed_at: Instant,
    /// What the last gossip announced, and its `is_subscribed`.
    announced: Option<(Announcement, bool)>,
    status_cursor: u64,
    /// A client's unanswered query.
    query_sites: Option<Vec<Name>>,
    forgeries: Option<Box<TokenBucket>>,
    pub renewed_credential: Option<RenewedCredential>,
}

impl GossipState {
    pub fn is_needed(&self, now: Instant) -> bool {
        self.is_peer_subscribed || now - self.needed_at < Duration::from_secs(10)
    }

    fn is_current(&self, announcement: Announcement, change_count: u64) -> bool {
        self.announced == Some((announcement, self.is_subscribed))
            && self.peer_version.is_none_or(|version| version >= announcement.directory_version)
            && (!self.is_peer_subscribed || self.status_cursor == change_count)
    }
}

pub(crate) fn get_uptime(now: Instant) -> Duration {
    now - Instant::ZERO
}

/// Stores the statuses of a gossip that are new and authentic.
pub(crate) fn insert_statuses(table: &mut StatusTable, directory: &Directory, gossip: &mut Gossip, now: Instant) {
    for (signed, age_ms) in gossip.statuses.drain(..) {
        table.insert(directory, signed, Duration::from_millis(age_ms.into()), get_uptime(now));
    }
}

impl Relay {
    pub(super) fn handle_gossip(&mut self, now: Instant, id: LinkId, mut gossip: Gossip) {
        let (Some(link), Some(state)) = (self.links.get(id), self.link_states.get_mut(id)) else { return };
        let (peer_name, role) = (link.peer().name.clone(), link.peer().role);
        if role == Role::Client {
            state.gossip.peer_version = Some(gossip.directory_version);
            state.gossip.query_sites = Some(gossip.query_sites);
            self.refresh_directory(now);
            return self.send_gossip(now, id);
        }
        state.gossip.peer_version = state.gossip.peer_version.max(Some(gossip.directory_version));
        state.gossip.is_peer_subscribed = gossip.is_subscribed;
        state.gossip.is_peer_synchronized = gossip.is_synchronized;
        // Only clients have groups, and without them a credential's size is bounded.
        if let Some(signed) = gossip.credential.take().filter(|it| it.credential.groups.is_empty()) {
            state.gossip.renewed_credential = Some(RenewedCredential::new(signed));
        }
        match gossip.update.take().map(|update| self.shared.apply_update(update)) {
            None | Some(Ok(()) | Err(DirectoryError::NotNewer { .. })) => {}
            Some(Err(error)) => tracing::warn!(event = "directory_refused", peer = %peer_name, %error),
        }
        if role == Role::Relay {
            let chain = &self.shared.identity.chain;
            self.shared.with_synchronization(|it, directory| it.record_gossip(&gossip, directory, chain));
        }
        self.refresh_directory(now);
        if let Some(directory) = &self.directory {
            let mut statuses = self.shared.statuses.lock();
            for (signed, age_ms) in gossip.statuses {
                let Some(LinkState { gossip: GossipState { forgeries, .. }, .. }) = self.link_states.get_mut(id) else {
                    break;
                };
                if forgeries.as_mut().is_some_and(|bucket| bucket.refill(now) == 0) {
                    break;
                }
                let age = Duration::from_millis(age_ms.into());
                if statuses.insert(directory, signed, age, get_uptime(now)) == Insertion::Forged {
                    let create_bucket =
                        || Box::new(TokenBucket::new(MAX_FORGERIES_PER_SECOND, MAX_FORGERIES_PER_SECOND));
                    forgeries.get_or_insert_with(create_bucket).spend(1);
                }
            }
        }
        self.send_gossip(now, id);
    }

    fn get_announcement(&self) -> Announcement {
        let is_synchronized = self.shared.is_synchronized();
        Announcement {
            directory_version: self.directory.as_ref().map_or(0, |directory| directory.version()),
            is_synchronized,
            reporter_count: if is_synchronized {
                0
            } else {
                self.shared.with_synchronization(|it, _| it.reporter_count())
            },
            renewal: self.shared.renewed_credential.lock().as_ref().map(|it| (it.key_index, it.credential.expires_at)),
            is_draining: self.is_draining,
        }
    }

    /// Runs on every tick, so a link that lacks nothing costs only a comparison.
    pub(super) fn send_pending_gossip(&mut self, now: Instant) {
        let (announcement, change_count) = (self.get_announcement(), self.shared.statuses.lock().change_count());
        for index in 0..self.infrastructure_links.len() {
            let id = self.infrastructure_links[index];
            if !self.link_states[id].gossip.is_current(announcement, change_count) {
                self.send_gossip(now, id);
            }
        }
    }

    /// Sends whatever the peer lacks, unless earlier gossip is still on its way out.
    pub(super) fn send_gossip(&mut self, now: Instant, id: LinkId) {
        let announcement @ Announcement { directory_version, is_synchronized, is_draining, .. } =
            self.get_announcement();
        let (Some(link), Some(state)) = (self.links.get(id), self.link_states.get_mut(id)) else { return };
        if !link.is_connected() || link.is_sending_gossip() {
            return;
        }
        let (state, peer) = (&mut state.gossip, link.peer());
        let is_subscribed = state.is_subscribed;
        let mut gossip = Gossip { directory_version, is_synchronized, is_draining, is_subscribed, ..Gossip::default() };
        if let (Some(directory), Some(peer_version)) = (&self.directory, state.peer_version)
            && peer_version < directory_version
        {
            gossip.update = Some(self.shared.create_update(directory, peer_version, Scope::from(peer.role)));
            state.peer_version = Some(directory_version);
        }
        if let (Some(sites), Some(directory), Some(signed)) =
            (state.query_sites.take(), &self.directory, &peer.signed_credential)
        {
            gossip.unreachable_relays = select_unreachable_relays(&self.neighbors, directory).cloned().collect();
            gossip.statuses = self.shared.statuses.lock().select_for_client(
                directory,
                &self.shared.name,
                &sites,
                &gossip.unreachable_relays,
                get_uptime(now),
                &mut self.rng,
            );
            gossip.groups = directory.get_groups(&signed.credential).to_vec();
            gossip.unix_time = self.shared.unix_time();
            state.announced = None;
        } else if state.is_peer_subscribed {
            let statuses = self.shared.statuses.lock();
            gossip.statuses = statuses.select_changes(state.status_cursor, get_uptime(now));
            state.status_cursor = statuses.change_count();
        }
        let has_news = state.announced.replace((announcement, is_subscribed)) != Some((announcement, is_subscribed));
        if has_news && peer.role != Role::Client && !state.is_peer_synchronized {
            let create_evidence = |directory| self.shared.with_synchronization(|it, _| it.create_evidence(directory));
            gossip.catch_up = self.directory.as_deref().map(create_evidence);
        }
        if has_news && link.is_dialer() {
            gossip.credential = self.shared.renewed_credential.lock().clone();
        }
        if has_news || gossip.update.is_some() || !gossip.statuses.is_empty() {
            self.links.send_gossip(id, &gossip);
        }
    }

    /// Keeps links to the relays that this one subscribes to, and to one relay of each region for its RTT.
    pub(super) fn maintain_gossip_links(&mut self, now: Instant) {
        let (shared, Some(directory)) = (self.shared.clone(), self.directory.clone()) else { return };
        let (mesh, search) = (directory.mesh(), &mut self.peer_search);
        if std::mem::replace(&mut search.links_checked_version, directory.version()) != directory.version() {
            search.random_candidates = mesh.select_random_relays(&shared.name, MAX_RANDOM_CANDIDATES);
        } else if shared.is_settled(now) && now - search.links_checked_at < CHECK_INTERVAL {
            return;
        }
        search.links_checked_at = now;
        if now - search.expiry_checked_at >= EXPIRY_INTERVAL {
            search.expiry_checked_at = now;
            shared.statuses.lock().remove_expired(get_uptime(now));
        }
        let successor = self.connect_to_first(now, mesh.select_successors(&shared.name));
        let random_candidates = self.peer_search.random_candidates.clone();
        let mut candidates = random_candidates.iter();
        let random = std::iter::from_fn(|| self.connect_to_first(now, &mut candidates));
        let random = random.filter(|&id| Some(id) != successor).take(RANDOM_SUBSCRIPTION_COUNT);
        let subscriptions: Vec<_> = random.chain(successor).collect();
        for region in mesh.regions() {
            self.connect_to_first(now, mesh.select_peers(&shared.name, region).take(MAX_REGION_CANDIDATES));
        }
        for &id in &self.infrastructure_links {
            self.link_states[id].gossip.is_subscribed = subscriptions.contains(&id);
        }
    }

    /// Passes over relays that are down. They are still dialed, so each is taken up again when it returns.
    fn connect_to_first<'a>(&mut self, now: Instant, names: impl Iterator<Item = &'a Name>) -> Option<LinkId> {
        let id = names.into_iter().find_map(|name| self.connect_to_relay(now, name))?;
        self.link_states.get_mut(id)?.gossip.needed_at = now;
        Some(id)
    }
}
