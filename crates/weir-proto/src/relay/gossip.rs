//! Spreads the directory and the statuses.
//!
//! Neighbors tell each other their directory version, and the one that is ahead pushes a delta. Each relay subscribes
//! to the statuses of the next running relay on the mesh's ring, which keeps the graph connected, and of three at
//! random, which makes its diameter logarithmic. A relay so receives each status four times at any network size.
//! Clients are never pushed to. They ask when they need a path, and get only the statuses that bear on it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use weir_directory::{
    Directory, DirectoryError, Name, RelayStatus, Role, Scope, SignedStatus, Status, StatusBody, StatusTable,
};

use super::{Relay, neighbors::select_unreachable_relays};
use crate::{Instant, link::LinkId, time::to_u32, wire::Gossip};

pub(crate) const STATUS_REFRESH_INTERVAL: Duration = Duration::from_secs(45);
const LOAD_CHANGE_INTERVAL: Duration = Duration::from_secs(3);
const SIGNIFICANT_LOAD_CHANGE: u8 = 15;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
const RANDOM_SUBSCRIPTION_COUNT: usize = 3;
/// With `MAX_REGION_CANDIDATES`, this keeps a relay from dialing the whole network while most of it is down.
const MAX_RANDOM_CANDIDATES: usize = 8;
const MAX_REGION_CANDIDATES: usize = 3;

/// The state of the work that only the first worker does.
#[derive(Default)]
pub(super) struct Publication {
    /// The status that this relay last signed.
    last: Option<(Instant, Status)>,
    status_checked_at: Instant,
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
                statuses.insert(directory, signed, Duration::from_millis(age_ms.into()), get_uptime(now));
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
        if has_news || gossip.update.is_some() || !gossip.statuses.is_empty() {
            self.links.send_gossip(id, &gossip);
        }
    }

    /// Keeps links to the relays that this one subscribes to, and to one relay of each region for its RTT.
    pub(super) fn maintain_gossip_links(&mut self, now: Instant) {
        let (shared, Some(directory)) = (self.shared.clone(), self.directory.clone()) else { return };
        let (mesh, mut publication) = (directory.mesh(), shared.publication.lock());
        if std::mem::replace(&mut publication.links_checked_version, directory.version()) != directory.version() {
            publication.random_candidates = mesh.select_random_relays(&shared.name, MAX_RANDOM_CANDIDATES);
        } else if shared.is_settled(now) && now - publication.links_checked_at < CHECK_INTERVAL {
            return;
        }
        publication.links_checked_at = now;
        if now - publication.expiry_checked_at >= EXPIRY_INTERVAL {
            publication.expiry_checked_at = now;
            shared.statuses.lock().remove_expired(get_uptime(now));
        }
        let successor = self.connect_to_first(now, mesh.select_successors(&shared.name));
        let mut candidates = publication.random_candidates.iter();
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

    pub(super) fn publish_status(&mut self, now: Instant) {
        let Some(directory) = self.directory.as_ref().filter(|_| self.shared.is_synchronized()) else { return };
        let (load_percent, is_draining) = (self.shared.get_load_percent(), self.is_draining);
        let mut publication = self.shared.publication.lock();
        let is_urgent = publication.last.as_ref().is_none_or(|(_, last)| {
            let connectors = self.select_neighbor_rtts(Role::Connector).map(|(name, _)| name);
            is_draining != last.is_draining
                || !matches!(&last.body, StatusBody::Relay(body) if body.connector_rtts.keys().eq(connectors))
        });
        if !is_urgent && now - publication.status_checked_at < CHECK_INTERVAL {
            return;
        }
        publication.status_checked_at = now;
        let body = self.measure_rtts(directory);
        let mut sequence = now.as_micros();
        if let Some((published_at, last)) = &publication.last
            && let StatusBody::Relay(last_body) = &last.body
        {
            let has_changed = is_urgent
                || (now - *published_at >= LOAD_CHANGE_INTERVAL
                    && (load_percent.abs_diff(last.load_percent) >= SIGNIFICANT_LOAD_CHANGE
                        || have_rtts_changed(&last_body.region_rtts, &body.region_rtts)
                        || have_rtts_changed(&last_body.connector_rtts, &body.connector_rtts)));
            if !has_changed && now - *published_at < STATUS_REFRESH_INTERVAL {
                // A status from before a restart can outrank this one if the wall clock was set back.
                let statuses = self.shared.statuses.lock();
                match statuses.get(last.name.as_str()).filter(|held| held.sequence > last.sequence) {
                    Some(held) => sequence = sequence.max(held.sequence + 1),
                    None => return,
                }
            }
            sequence = sequence.max(last.sequence + 1);
        }
        let status = Status {
            name: self.shared.name.clone(),
            sequence,
            load_percent,
            is_draining,
            body: StatusBody::Relay(body),
        };
        let signed = Arc::new(SignedStatus::new(&self.shared.identity, status.clone()));
        self.shared.statuses.lock().insert(directory, signed, Duration::ZERO, get_uptime(now));
        publication.last = Some((now, status));
    }

    fn measure_rtts(&self, directory: &Directory) -> RelayStatus {
        let mut body = RelayStatus::default();
        for (name, rtt) in self.select_neighbor_rtts(Role::Connector) {
            body.connector_rtts.insert(name.clone(), to_u32(rtt.as_micros()));
        }
        for (name, rtt) in self.select_neighbor_rtts(Role::Relay) {
            let Some(relay) = directory.contents().relays.get(name.as_str()) else { continue };
            let lowest = body.region_rtts.entry(relay.region.clone()).or_insert(u32::MAX);
            *lowest = to_u32(rtt.as_micros()).min(*lowest);
        }
        body
    }
}

fn have_rtts_changed(published: &BTreeMap<Name, u32>, measured: &BTreeMap<Name, u32>) -> bool {
    measured.iter().any(|(name, &rtt)| published.get(name).is_none_or(|&old| old.abs_diff(rtt) > 2000 + old / 5))
}
