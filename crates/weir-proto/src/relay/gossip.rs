//! Spreads the directory and the statuses.
//!
//! Neighbors tell each other their directory version, and the one that is ahead pushes a delta. Each relay subscribes
//! to the statuses of the next running relay on the mesh's ring, which keeps the graph connected, and of three at
//! random, which makes its diameter logarithmic. A relay so receives each status four times at any network size.
//! Clients are never pushed statuses. They ask when they need a path, and get only the statuses that bear on it.

use std::time::Duration;

use weir_directory::{DirectoryError, MAX_CREDENTIAL_SIZE, Name, Role, Scope};

use super::{
    Relay, neighbors::LinkState, renewal::RenewedCredential, statuses::Insertion, updates::get_gossip_headroom,
    witness::Shortage,
};
use crate::{
    Instant, TokenBucket,
    gossip::{get_uptime, is_relay_isolated},
    link::{LinkId, MIN_UPDATE_WINDOW, OutgoingGossip},
    wire::{Gossip, PATH_RELAY_COUNT},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
const RANDOM_SUBSCRIPTION_COUNT: usize = 3;
/// With `MAX_REGION_CANDIDATES`, this keeps a relay from dialing the whole network while most of it is down.
const MAX_RANDOM_CANDIDATES: usize = 8;
const MAX_REGION_CANDIDATES: usize = 3;
/// A tick stops answering queued queries after this many have again found no memory.
const MAX_FAILED_ANSWERS_PER_TICK: usize = 16;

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
    shortage: Option<(Instant, usize, bool)>,
    /// This relay is on no path, so connectors must attach to others.
    is_isolated: bool,
}

#[derive(Default)]
pub(super) struct GossipState {
    /// What the peer is known to hold, or has been sent.
    peer_version: Option<u64>,
    /// What it last said that it holds.
    reported_version: Option<u64>,
    is_peer_synchronized: bool,
    is_peer_subscribed: bool,
    pub has_peer_shortage: bool,
    /// By a connector's last gossip, up to `PATH_RELAY_COUNT`.
    pub linked_relay_count: u8,
    pub is_subscribed: bool,
    /// When this relay last wanted the link for gossip or for measuring a region.
    needed_at: Instant,
    /// What the last gossip announced, and its `is_subscribed`.
    announced: Option<(Announcement, bool)>,
    status_cursor: u64,
    /// A client's unanswered query.
    query_sites: Option<Vec<Name>>,
    update_window: u32,
    /// The sites of that query to which the client has subscribed.
    subscribed_sites: Vec<Name>,
    /// The link is in `Relay::unanswered_links`.
    is_answer_queued: bool,
    forgeries: Option<Box<TokenBucket>>,
    pub renewed_credential: Option<RenewedCredential>,
}

impl GossipState {
    pub fn is_needed(&self, now: Instant) -> bool {
        self.is_peer_subscribed || now - self.needed_at < Duration::from_secs(10)
    }

    pub fn has_query(&self) -> bool {
        self.query_sites.is_some()
    }

    fn is_current(&self, announcement: Announcement, change_count: u64) -> bool {
        self.announced == Some((announcement, self.is_subscribed))
            && self.peer_version.is_none_or(|version| version >= announcement.directory_version)
            && (!self.is_peer_subscribed || self.status_cursor == change_count)
    }
}

impl Relay {
    pub(super) fn handle_gossip(&mut self, now: Instant, id: LinkId, mut gossip: Gossip) {
        let (Some(link), Some(state)) = (self.links.get(id), self.link_states.get_mut(id)) else { return };
        let (peer_name, role) = (link.peer().name.clone(), link.peer().role);
        if role == Role::Client {
            state.gossip.peer_version = Some(gossip.directory_version);
            state.gossip.update_window = gossip.update_window;
            self.refresh_directory(now);
            if gossip.is_notification {
                self.subscribe_to_directory(id);
            }
            let sites = if gossip.is_subscribed { self.subscribe_client(id, &gossip.query_sites) } else { Vec::new() };
            let Some(LinkState { gossip: state, .. }) = self.link_states.get_mut(id) else { return };
            (state.query_sites, state.subscribed_sites) = (Some(gossip.query_sites), sites);
            self.answer_query(now, id);
            return;
        }
        // A connector's status that is dated after its close would make clients ignore that close.
        let may_have_waited = role == Role::Connector && self.links.find_unconfirmed_stall(now, link).is_some();
        let max_wait = if may_have_waited { now - link.get_confirmed_time() } else { Duration::ZERO };
        state.gossip.reported_version = Some(gossip.directory_version);
        state.gossip.peer_version = state.gossip.peer_version.max(Some(gossip.directory_version));
        state.gossip.is_peer_subscribed = gossip.is_subscribed;
        state.gossip.has_peer_shortage = gossip.relay_shortage.is_some();
        state.gossip.linked_relay_count =
            gossip.relay_shortage.as_ref().map_or(PATH_RELAY_COUNT, |it| it.working_relays.len().min(PATH_RELAY_COUNT))
                as u8;
        state.gossip.is_peer_synchronized = gossip.is_synchronized;
        // It is stored before it is verified.
        if let Some(signed) = gossip.credential.take().filter(|it| it.credential.bytes().len() <= MAX_CREDENTIAL_SIZE) {
            state.gossip.renewed_credential = Some(RenewedCredential::new(signed));
        }
        match gossip.update.take().map(|update| self.shared.apply_update(update)) {
            None | Some(Ok(()) | Err(DirectoryError::NotNewer { .. })) => {}
            Some(Err(error)) => tracing::warn!(event = "directory_refused", peer = %peer_name, %error),
        }
        if gossip.has_taken_over {
            self.close_predecessor_links(id);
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
                let age = Duration::from_millis(age_ms.into()) + max_wait;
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
            shortage: self.shared.shortage.lock().as_ref().map(Shortage::get_version),
            is_isolated: (self.directory.as_ref())
                .is_some_and(|it| is_relay_isolated(it, self.shared.unreachable_relays.lock().len())),
        }
    }

    /// Runs on every tick, so a link that lacks nothing costs only a comparison.
    pub(super) fn send_pending_gossip(&mut self, now: Instant) {
        let (announcement, change_count) = (self.get_announcement(), self.shared.statuses.lock().change_count());
        for index in 0..self.infrastructure_links.len() {
            let id = self.infrastructure_links[index];
            let state = &mut self.link_states[id].gossip;
            if self.links.take_gossip_request(id) {
                (state.peer_version, state.announced, state.status_cursor) = (state.reported_version, None, 0);
            }
            if !state.is_current(announcement, change_count) {
                self.send_gossip(now, id);
            }
        }
        let mut failure_count = 0;
        let max_failure_count = self.unanswered_links.len().min(MAX_FAILED_ANSWERS_PER_TICK);
        while failure_count < max_failure_count
            && let Some(id) = self.unanswered_links.pop_front()
        {
            self.link_states.get_mut(id).into_iter().for_each(|state| state.gossip.is_answer_queued = false);
            failure_count += usize::from(!self.answer_query(now, id));
        }
        self.notify_subscribers();
        self.notify_directory_subscribers();
    }

    /// Returns false if the client's query must wait for a later tick.
    fn answer_query(&mut self, now: Instant, id: LinkId) -> bool {
        if self.link_states.get(id).is_some_and(|state| state.gossip.has_query()) {
            self.send_gossip(now, id);
        }
        let Some(state) = self.link_states.get_mut(id).filter(|it| it.gossip.has_query()) else {
            return true;
        };
        if !std::mem::replace(&mut state.gossip.is_answer_queued, true) {
            self.unanswered_links.push_back(id);
        }
        false
    }

    /// Sends whatever the peer lacks, unless earlier gossip is still on its way out or memory is short.
    pub(super) fn send_gossip(&mut self, now: Instant, id: LinkId) {
        let announcement @ Announcement { directory_version, is_synchronized, is_draining, .. } =
            self.get_announcement();
        let (Some(link), Some(state)) = (self.links.get(id), self.link_states.get(id)) else { return };
        if !link.is_connected() || link.is_sending_gossip() {
            return;
        }
        let (state, peer) = (&state.gossip, link.peer());
        let (is_subscribed, scope, mut status_cursor) =
            (state.is_subscribed, Scope::from(peer.role), state.status_cursor);
        let mut gossip = Gossip { directory_version, is_synchronized, is_draining, is_subscribed, ..Gossip::default() };
        let mut update = None;
        if let (Some(directory), Some(peer_version)) = (&self.directory, state.peer_version)
            && peer_version < directory_version
            && !link.is_sending_update()
        {
            update = self.shared.get_update(directory, peer_version, scope);
        }
        let is_separate = peer.role == Role::Client;
        let separate_update = update.take_if(|it| is_separate && it.bytes.len() > MIN_UPDATE_WINDOW as usize);
        let mut has_news = state.announced != Some((announcement, is_subscribed));
        if let (Some(sites), Some(directory), Some(signed)) =
            (&state.query_sites, &self.directory, &peer.signed_credential)
        {
            gossip.unreachable_relays = self.list_unreachable_relays(directory);
            gossip.statuses = self.shared.statuses.lock().select_for_client(
                directory,
                &self.shared.name,
                sites,
                &gossip.unreachable_relays,
                get_uptime(now),
                &mut self.rng,
            );
            gossip.groups = directory.get_policy_groups(&signed.credential).into_owned();
            (gossip.unix_time, gossip.query_sites) = (self.shared.unix_time(), state.subscribed_sites.clone());
            has_news = true;
        } else if state.is_peer_subscribed {
            let statuses = self.shared.statuses.lock();
            gossip.statuses = statuses.select_changes(status_cursor, get_uptime(now));
            status_cursor = statuses.change_count();
        } else if has_news && peer.role == Role::Connector {
            // A status from before its restart outranks its new ones if its clock was set back.
            let statuses = self.shared.statuses.lock();
            let held = statuses.table().get_signed(peer.name.as_str(), get_uptime(now));
            gossip.statuses.extend(held.map(|(signed, age)| (signed.clone(), crate::time::to_u32(age.as_millis()))));
        }
        if has_news && peer.role != Role::Client && !state.is_peer_synchronized {
            let create_evidence = |directory| self.shared.with_synchronization(|it, _| it.create_evidence(directory));
            gossip.catch_up = self.directory.as_deref().map(create_evidence);
        }
        if announcement.is_isolated && peer.role == Role::Connector {
            gossip.unreachable_relays = self.shared.unreachable_relays.lock().iter().cloned().collect();
        }
        gossip.relay_shortage = self.shared.shortage.lock().as_ref().and_then(|it| it.create_report(now, peer.role));
        if has_news && link.is_dialer() {
            gossip.credential = self.shared.renewed_credential.lock().clone();
        }
        let peer_version = if update.is_some() { Some(directory_version) } else { state.peer_version };
        if has_news || update.is_some() || !gossip.statuses.is_empty() {
            let (mut gossip, budget) = (OutgoingGossip::new(&gossip, update), self.shared.budget());
            if !gossip.try_reserve(budget, get_gossip_headroom(budget, scope, 0)) {
                return;
            }
            self.links.send_encoded_gossip(id, gossip);
        }
        let state = &mut self.link_states[id].gossip;
        if let (Some(update), window @ 1..) = (separate_update, state.update_window) {
            self.links.send_update(id, OutgoingGossip::new(&Gossip::default(), Some(update)), window);
        }
        (state.peer_version, state.status_cursor) = (peer_version, status_cursor);
        (state.query_sites, state.announced) = (None, Some((announcement, is_subscribed)));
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
