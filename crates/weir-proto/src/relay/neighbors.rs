//! A relay's links: accepting, dialing, choosing among and retiring them.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use weir_directory::{AdmissionError, Directory, Name, Role};

use super::{CircuitSide, Relay, gossip::GossipState};
use crate::{
    Instant, Node,
    budget::Reservation,
    endpoint::reset_rule::CLOSED_CONNECTOR_TIMEOUT,
    gossip::MAX_GOSSIP_SIZE,
    link::{
        Dial, Link, LinkHealth, LinkId, LinkOptions, LinkTable, MEMORY_REFUSAL, Peer, SERVER_HEARTBEAT,
        credit::{CreditPolicy, FLOOR_COST},
    },
    time::Backoff,
    timeouts::{CONNECTOR_LINK_TIMEOUT, RELAY_LINK_TIMEOUT},
    wire::{AccountId, CloseReason, Gossip, Purpose, Reason, Teardown},
};

const IDLE_HEARTBEAT: Duration = Duration::from_secs(5);
const MAX_CLIENT_HEARTBEAT: Duration = Duration::from_secs(60);
/// Shorter than a failover, so that a client learns in time that it must choose another relay.
const DIAL_TIMEOUT: Duration = Duration::from_millis(2500);
/// A relay that returns with an old disk cannot dial the relays that were added since. They must reach it before it
/// takes the relays that it knows for a majority.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// A link between relays that carries neither circuits nor gossip closes after this many sweeps.
const MAX_IDLE_SWEEPS: u32 = 300;
/// For the smallest write on the interactive connection, which must be possible however full the budget is, and a client's query.
pub(super) const LINK_RESERVATION: usize = 4 << 10;
/// What one relay or connector may dial to all workers together. A peer has at most 255 workers, with a link each.
const MAX_LINKS_PER_NEIGHBOR: usize = 256;
/// The same for one worker at least, since links that have failed can outlast their replacements' dials.
const MIN_LINKS_PER_NEIGHBOR: usize = 8;
/// An identity's further links leave an eighth of the budget to other clients.
const GUARANTEED_LINKS_PER_IDENTITY: usize = 16;
/// New client links leave memory for this many circuits for each link. Otherwise they would fill a relay while a site is
/// offline, and no circuit would fit afterwards.
const CIRCUITS_PER_CLIENT_LINK: usize = 2;
/// A peer that finds a link silent closes it. By then this end's ping has been unanswered for at least this long.
const MIN_SILENT_PING_AGE: Duration = Duration::from_secs(1);
/// After a longer stall of this relay, a connector that still runs has closed the link for its silence.
const MAX_CLOSE_UNCERTAINTY: Duration = CONNECTOR_LINK_TIMEOUT.saturating_sub(Duration::from_secs(2));
/// A link keeps its short heartbeat for this long after it was last watched.
const WATCH_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct LinkState {
    pub gossip: GossipState,
    pub watched_at: Instant,
    /// A connector's earlier process has closed a link, or this link's process has said that it has taken over.
    has_succeeded: bool,
    idle_sweep_count: u32,
    pub reservation: Option<Reservation>,
}

impl LinkState {
    /// Whether `link`, which leads to a relay, keeps a short heartbeat.
    pub fn is_watched(&self, now: Instant, link: &Link<CircuitSide>) -> bool {
        link.circuit_count() > 0 || now - self.watched_at < WATCH_TIMEOUT
    }
}

/// What one client identity has at this relay.
#[derive(Default)]
pub(super) struct ClientLinks {
    ids: Vec<LinkId>,
    /// From its first `Create`.
    pub account: Option<AccountId>,
}

#[derive(Default)]
pub(super) struct Neighbor {
    /// Where new circuits go.
    pub link: Option<LinkId>,
    /// The last link or dial failed. Until one succeeds, extensions fail at once instead of waiting for a timeout.
    pub is_down: bool,
    /// When it went down, if it did so by silence, as it would behind a partition.
    pub silent_since: Option<Instant>,
    /// How its last admitted link ended, until it has another.
    pub loss: Option<LinkLoss>,
    /// When `link` was last cleared.
    released_at: Instant,
    backoff: Backoff,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct LinkLoss {
    pub failed_at: Instant,
    /// The peer's side closed a link that had been answering, as it does when its process ends.
    pub is_closed: bool,
    /// Statuses leave it out until then. `ZERO` if they do not wait.
    pub withheld_until: Instant,
}

impl LinkLoss {
    /// Dates a connector's close that may have waited out `stall` of this process. Returns `None` if it shows nothing.
    ///
    /// It lies between the last answered ping and `now`, and each use takes the safe end. The early one is its date, so
    /// that it outvotes no later loss at another relay. From the late one, the connector gets its time to attach again.
    fn from_late_close(now: Instant, link: &Link<CircuitSide>, stall: Range<Instant>) -> Option<Self> {
        let (confirmed_at, ping_age) = (link.get_confirmed_time(), link.get_ping_age(now));
        let stalled_time = stall.end - stall.start.max(now - ping_age);
        (now - confirmed_at < MAX_CLOSE_UNCERTAINTY).then(|| Self {
            failed_at: now.min(confirmed_at + SERVER_HEARTBEAT),
            is_closed: ping_age.saturating_sub(stalled_time) < MIN_SILENT_PING_AGE,
            withheld_until: now + CLOSED_CONNECTOR_TIMEOUT,
        })
    }
}

/// How a link to a relay or connector has closed or become silent.
pub(super) struct Departure {
    name: Name,
    reason: CloseReason,
    /// Since when its pong was overdue, if it had been admitted and then stopped answering.
    overdue_at: Option<Instant>,
    /// It, or its dial, went unanswered.
    is_silent: bool,
    /// `None` if it was never admitted.
    loss: Option<LinkLoss>,
}

impl Departure {
    pub fn new(now: Instant, link: &Link<CircuitSide>, reason: CloseReason, is_remote: bool) -> Self {
        let was_unanswered = link.is_welcomed()
            && link.is_overdue(now)
            && matches!(reason, CloseReason::Silent | CloseReason::ConnectionLost);
        let waited = if link.is_connected() { link.get_ping_age(now) } else { now - link.created_at() };
        let is_silent = reason == CloseReason::Silent || waited >= MIN_SILENT_PING_AGE;
        let loss = link.is_welcomed().then(|| LinkLoss {
            failed_at: now - link.create_teardown(now, Reason::RelayLinkLost, reason).silence(),
            is_closed: !is_silent && is_closed_by_peer(reason, is_remote),
            withheld_until: Instant::ZERO,
        });
        let overdue_at = was_unanswered.then(|| link.overdue_at());
        Self { name: link.peer().name.clone(), reason, overdue_at, is_silent, loss }
    }
}

fn is_closed_by_peer(reason: CloseReason, is_remote: bool) -> bool {
    is_remote && matches!(reason, CloseReason::ConnectionLost | CloseReason::Shutdown)
}

pub(super) fn select_unreachable_relays<'a>(
    neighbors: &'a BTreeMap<Name, Neighbor>,
    directory: &'a Directory,
) -> impl Iterator<Item = &'a Name> {
    let down = neighbors.iter().filter(|(_, neighbor)| neighbor.is_down).map(|(name, _)| name);
    down.filter(|name| directory.contents().relays.get(name.as_str()).is_some())
}

/// A link over the limit replaces the quietest one, so that a peer that has changed address is never locked out.
fn make_room_for_link(links: &mut LinkTable<CircuitSide>, ids: &[LinkId], limit: usize) {
    if ids.len() >= limit
        && let Some(&quietest) = ids.iter().min_by_key(|&&id| links.get(id).map(Link::last_received_at))
    {
        links.close(quietest, CloseReason::Replaced);
    }
}

impl Relay {
    /// Refuses a connection for which the driver would reserve `cost` bytes that admitted links and circuits need.
    pub fn check_connection_memory(&self, role: Role, purpose: Purpose, cost: usize) -> Result<(), CloseReason> {
        let spare_bytes = self.shared.budget().available().saturating_sub(self.get_connection_headroom(role, purpose));
        if cost <= spare_bytes { Ok(()) } else { Err(MEMORY_REFUSAL) }
    }

    fn get_connection_headroom(&self, role: Role, purpose: Purpose) -> usize {
        let pool = &self.shared.credit_pool;
        match (role, purpose) {
            (Role::Client, Purpose::Link { .. }) => {
                let expected_count = self.shared.count_client_links() * CIRCUITS_PER_CLIENT_LINK;
                let missing_count = expected_count.saturating_sub(self.shared.circuit_count.load(Relaxed));
                pool.get_client_link_headroom(missing_count * 2 * FLOOR_COST)
            }
            // A link works without bulk connections, so they leave a quarter of the budget to new links and circuits.
            (Role::Client, Purpose::Bulk { .. }) => pool.get_admission_headroom() + pool.budget().limit() / 4,
            (_, Purpose::Link { .. }) => 0,
            (_, Purpose::Bulk { .. }) => pool.get_admission_headroom(),
        }
    }

    /// Takes over a connection that [`super::RelayShared::admit`] accepted. Returns the link that it belongs to.
    pub fn accept_connection(&mut self, now: Instant, peer: Peer, purpose: Purpose) -> Result<LinkId, CloseReason> {
        if let Purpose::Bulk { token, index, .. } = purpose {
            return self.accept_bulk_connection(now, &peer, (token, index));
        }
        self.refresh_directory(now);
        if let (Some(directory), Some(signed)) = (&self.directory, &peer.signed_credential) {
            match directory.check_revocation(signed) {
                // A node leaves the directory only with a revocation, so this one was admitted for its newer head.
                Ok(()) | Err(AdmissionError::NotListed) => {}
                Err(error) => return Err(CloseReason::Refused(error)),
            }
        }
        self.check_identity_links(now, &peer.name)?;
        let mut reservation = self.shared.budget().create_reservation();
        if !reservation.try_resize(LINK_RESERVATION, self.get_connection_headroom(peer.role, purpose)) {
            return Err(MEMORY_REFUSAL);
        }
        let (name, role) = (peer.name.clone(), peer.role);
        let worker = (self.worker_index, self.shared.config.worker_count);
        let id = self.links.accept(now, peer, self.create_link_options(role), worker);
        self.register_link(id, role, Some(reservation));
        if role == Role::Client {
            self.register_client_link(name, id);
        } else {
            self.limit_neighbor_links(&name, id);
            self.handle_link_ready(now, id);
        }
        self.process_link_events(now);
        Ok(id)
    }

    /// What this worker's links reserve apart from credit. The first worker adds the updates that all of them share.
    pub fn count_link_overhead_bytes(&self) -> usize {
        self.link_states.keys().map(|id| self.count_overhead_bytes(id)).sum::<usize>() + self.count_update_cache_bytes()
    }

    pub(super) fn count_overhead_bytes(&self, id: LinkId) -> usize {
        let reservation = self.link_states.get(id).and_then(|state| state.reservation.as_ref());
        let buffer_bytes = self.links.get(id).map_or(0, |link| link.count_gossip_bytes() + link.count_repair_bytes());
        reservation.map_or(0, Reservation::size) + buffer_bytes
    }

    pub(super) fn count_update_cache_bytes(&self) -> usize {
        let caches = self.shared.update_caches.iter().filter(|_| self.worker_index == 0);
        caches.map(|cache| cache.lock().list_reserved_sizes().sum::<usize>()).sum()
    }

    fn create_link_options(&self, role: Role) -> LinkOptions {
        let (config, is_client) = (&self.shared.config, role == Role::Client);
        LinkOptions {
            credit: CreditPolicy::for_relay(self.shared.credit_pool.clone(), config.circuit_buffer_limit, is_client),
            heartbeat_interval: if role == Role::Connector { SERVER_HEARTBEAT } else { IDLE_HEARTBEAT },
            silence_grace: match role {
                Role::Client => config.client_link_timeout,
                Role::Connector => CONNECTOR_LINK_TIMEOUT,
                Role::Relay => RELAY_LINK_TIMEOUT,
            },
            max_gossip_size: if is_client { Gossip::MAX_QUERY_SIZE } else { MAX_GOSSIP_SIZE },
            tuning: config.tuning,
        }
    }

    fn register_link(&mut self, id: LinkId, role: Role, reservation: Option<Reservation>) {
        let (gossip, watched_at) = (GossipState::default(), Instant::ZERO);
        let state = LinkState { gossip, watched_at, has_succeeded: false, idle_sweep_count: 0, reservation };
        self.link_states.insert(id, state);
        if role != Role::Client {
            self.infrastructure_links.push(id);
        }
    }

    /// Makes room for a client's further link. It replaces one that carries no circuit or does not answer, so that a
    /// client that has changed address is never locked out. A link in use belongs to another process, and stays.
    fn check_identity_links(&mut self, now: Instant, name: &Name) -> Result<(), CloseReason> {
        let Some(ClientLinks { ids, .. }) = self.client_links.get(name) else { return Ok(()) };
        let (pool, limit) = (&self.shared.credit_pool, self.shared.config.max_links_per_identity);
        let is_memory_short = pool.count_admissible_bytes() < pool.budget().limit() / 8;
        if ids.len() < if is_memory_short { limit.min(GUARANTEED_LINKS_PER_IDENTITY) } else { limit } {
            return Ok(());
        }
        let links = ids.iter().filter_map(|&id| Some((id, self.links.get(id)?)));
        let unused =
            links.filter(|(_, link)| (ids.len() >= limit && link.circuit_count() == 0) || link.is_overdue(now));
        let Some((id, _)) = unused.min_by_key(|(_, link)| link.last_received_at()) else {
            ids.iter().for_each(|&id| self.links.check_liveness(now, id));
            return Err(CloseReason::Unavailable { retry_after_ms: 500 });
        };
        self.links.close(id, CloseReason::Replaced);
        Ok(())
    }

    fn register_client_link(&mut self, name: Name, id: LinkId) {
        self.shared.client_link_count.fetch_add(1, Relaxed);
        let ids = &mut self.client_links.entry(name).or_default().ids;
        ids.reserve_exact(1);
        ids.push(id);
        ids.iter().for_each(|&id| self.links.set_sibling_count(id, ids.len()));
    }

    fn limit_neighbor_links(&mut self, name: &Name, new_id: LinkId) {
        let is_other = |&id: &LinkId| {
            id != new_id && self.links.get(id).is_some_and(|link| link.peer().name == *name && !link.is_dialer())
        };
        let ids: Vec<_> = self.infrastructure_links.iter().copied().filter(is_other).collect();
        let limit = MAX_LINKS_PER_NEIGHBOR.div_ceil(self.shared.config.worker_count.into());
        make_room_for_link(&mut self.links, &ids, limit.max(MIN_LINKS_PER_NEIGHBOR));
    }

    /// A connector has handed its sessions to the process that has link `id`. The clients of its earlier links must build
    /// again. A later link belongs to the next successor.
    pub(super) fn close_predecessor_links(&mut self, id: LinkId) {
        let Some(current) = self.links.get(id).filter(|link| link.peer().role == Role::Connector) else { return };
        self.link_states.get_mut(id).into_iter().for_each(|state| state.has_succeeded = true);
        let is_earlier =
            |link: &Link<_>| link.peer().name == current.peer().name && link.created_at() < current.created_at();
        let ids = self.infrastructure_links.iter().copied().filter(|&id| self.links.get(id).is_some_and(is_earlier));
        ids.collect::<Vec<_>>().into_iter().for_each(|id| self.links.close(id, CloseReason::Restarting));
    }

    /// Whether the connector of `closed` has a later link from a standby. One of an earlier release does not say that it is
    /// a standby, but only a standby opens a link while another still answers.
    fn has_successor(&self, now: Instant, closed: &Link<CircuitSide>) -> bool {
        let links = self.infrastructure_links.iter().filter_map(|&id| self.links.get(id));
        let mut later =
            links.filter(|it| it.peer().name == closed.peer().name && it.created_at() > closed.created_at());
        later.any(|link| {
            link.accepts_transfers() || (!closed.is_overdue(now) && link.created_at() < closed.last_received_at())
        })
    }

    /// The connector's process has ended `closed`, so a standby with a later link is all that is left of that connector.
    fn promote_standby_links(&mut self, closed: &Link<CircuitSide>) {
        for &id in &self.infrastructure_links {
            if let (Some(link), Some(state)) = (self.links.get(id), self.link_states.get_mut(id)) {
                state.has_succeeded |=
                    link.peer().name == closed.peer().name && link.created_at() > closed.created_at();
            }
        }
    }

    pub(super) fn count_client_circuits(&self, name: &Name) -> usize {
        let ids = self.client_links.get(name).into_iter().flat_map(|links| &links.ids);
        ids.filter_map(|&id| self.links.get(id)).map(Link::circuit_count).sum()
    }

    /// Frees the circuits that a client at its limit has left at an old address. Links that may be dead are pinged.
    pub(super) fn close_silent_links(&mut self, now: Instant, name: &Name) {
        for &id in self.client_links.get(name).into_iter().flat_map(|links| &links.ids) {
            match self.links.get(id).is_some_and(Link::is_silent) {
                true => self.links.close(id, CloseReason::Silent),
                false => self.links.check_liveness(now, id),
            }
        }
    }

    /// Both sides have admitted a link to a relay or a connector.
    pub(super) fn handle_link_ready(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        let peer = link.peer();
        tracing::debug!(event = "link_opened", peer = %peer.name, role = %peer.role);
        let neighbor = self.neighbors.entry(peer.name.clone()).or_default();
        // When two relays dial each other at once, both settle on the link that the lower name dialed, so that one
        // scheduler and one congestion controller see all traffic between them.
        let current = neighbor.link.and_then(|id| self.links.get(id));
        let is_dialed_by_lower = |link: &Link<_>| link.is_dialer() == (self.shared.name < peer.name);
        let is_crossed =
            peer.role == Role::Relay && current.is_some_and(is_dialed_by_lower) && !is_dialed_by_lower(link);
        let keeps_current = is_crossed && !neighbor.is_down;
        let link = if keeps_current { neighbor.link } else { Some(id) };
        *neighbor = Neighbor { link, ..Neighbor::default() };
        self.send_gossip(now, id);
    }

    /// Gives each neighbor that lacks a working link any link that has answered since. Runs on every tick.
    ///
    /// A relay cannot dial a connector, and a connector does not replace a link that answers.
    pub(super) fn adopt_answering_links(&mut self, now: Instant) {
        for &id in &self.infrastructure_links {
            if let Some(link) = self.links.get(id).filter(|link| link.get_health(now) == LinkHealth::Responsive)
                && let Some(neighbor) = self.neighbors.get_mut(&link.peer().name)
                && (neighbor.is_down || neighbor.link.is_none())
                && link.is_welcomed()
                && link.has_answered_since(neighbor.released_at)
            {
                *neighbor = Neighbor { link: Some(id), ..Neighbor::default() };
            }
        }
    }

    /// Link `id` has answered after a silence, so a dial that was to replace it would only leave a second link.
    pub(super) fn cancel_replacement(&mut self, id: LinkId) {
        let Some(link) = self.links.get(id).filter(|link| link.is_welcomed()) else { return };
        let Some(neighbor) = self.neighbors.get_mut(&link.peer().name).filter(|it| it.is_down) else { return };
        let dial = std::mem::replace(neighbor, Neighbor { link: Some(id), ..Neighbor::default() }).link;
        if let Some(dial) = dial.filter(|&dial| self.links.get(dial).is_some_and(|it| !it.is_welcomed())) {
            self.links.close(dial, CloseReason::Idle);
        }
    }

    pub(super) fn share_unreachable_relays(&self) {
        let relays = self.directory.iter().flat_map(|directory| select_unreachable_relays(&self.neighbors, directory));
        *self.shared.unreachable_relays.lock() = relays.cloned().collect();
    }

    /// The relays that this worker or the first one cannot reach.
    pub(super) fn list_unreachable_relays(&self, directory: &Directory) -> Vec<Name> {
        let mut relays =
            if self.worker_index == 0 { Default::default() } else { self.shared.unreachable_relays.lock().clone() };
        relays.extend(select_unreachable_relays(&self.neighbors, directory).cloned());
        relays.into_iter().collect()
    }

    pub(super) fn get_neighbor_link(&self, name: &Name) -> Option<LinkId> {
        self.neighbors.get(name).filter(|neighbor| !neighbor.is_down)?.link
    }

    /// Iterates over the neighbors with `role` whose RTT has been measured.
    pub(super) fn select_neighbor_rtts(&self, role: Role) -> impl Iterator<Item = (&Name, Duration)> {
        let links = self.neighbors.values().filter(|it| !it.is_down).filter_map(|it| self.links.get(it.link?));
        links.filter(move |link| link.peer().role == role).filter_map(|link| Some((&link.peer().name, link.min_rtt()?)))
    }

    /// Returns a link that is open or being dialed, or `None` while the relay is known to be down.
    pub(super) fn connect_to_relay(&mut self, now: Instant, name: &Name) -> Option<LinkId> {
        if self.neighbors.get(name).is_none_or(|neighbor| neighbor.link.is_none() && neighbor.backoff.is_due(now)) {
            let dial = Dial::new(self.directory.as_ref()?, name, Some(self.worker_index), Some(DIAL_TIMEOUT))?;
            let dial = Dial { directory_head: self.directory.as_deref().map(Directory::get_signed_head), ..dial };
            let id = self.links.dial(now, dial, self.create_link_options(Role::Relay));
            let mut reservation = self.shared.budget().create_reservation();
            let reservation = reservation.try_resize(LINK_RESERVATION, 0).then_some(reservation);
            self.register_link(id, Role::Relay, reservation);
            self.neighbors.entry(name.clone()).or_default().link = Some(id);
        }
        self.get_neighbor_link(name)
    }

    pub(super) fn note_circuit_added(&mut self, id: LinkId) {
        if self.links.get(id).is_some_and(|link| link.peer().role == Role::Relay) {
            self.links.set_heartbeat_interval(id, SERVER_HEARTBEAT, false);
        }
    }

    /// A client sets the pace, since it pays for the bytes. The margin lets its own pings come first.
    pub(super) fn handle_peer_heartbeat(&mut self, id: LinkId, interval: Duration) {
        if self.links.get(id).is_some_and(|link| link.peer().role == Role::Client) {
            let interval = interval.clamp(SERVER_HEARTBEAT, MAX_CLIENT_HEARTBEAT);
            self.links.set_heartbeat_interval(id, interval + (interval / 10).max(SERVER_HEARTBEAT), false);
        }
    }

    /// Returns what to tell the other ends of the link's circuits.
    pub(super) fn handle_link_closed(
        &mut self,
        now: Instant,
        id: LinkId,
        link: &Link<CircuitSide>,
        reason: CloseReason,
        is_remote: bool,
    ) -> Teardown {
        let Peer { name, role, .. } = link.peer();
        let is_routine = match reason {
            CloseReason::Refused(_) | CloseReason::Protocol(_) => false,
            CloseReason::Restarting => true,
            _ => *role == Role::Client || link.circuit_count() == 0,
        };
        if is_routine {
            tracing::debug!(event = "link_closed", peer = %name, %role, %reason, is_remote);
        } else {
            tracing::warn!(event = "link_closed", peer = %name, %role, %reason, is_remote, circuits = link.circuit_count());
        }
        let is_standby = self.link_states.remove(id).is_some_and(|it| link.accepts_transfers() && !it.has_succeeded);
        if let Some(ClientLinks { ids, .. }) = self.client_links.get_mut(name) {
            self.shared.client_link_count.fetch_sub(usize::from(*role == Role::Client), Relaxed);
            ids.retain(|&other| other != id);
            ids.iter().for_each(|&id| self.links.set_sibling_count(id, ids.len()));
            if ids.is_empty() {
                self.client_links.remove(name);
                self.shared.placements.lock().queue_review(now, name);
            }
        }
        if *role != Role::Client {
            self.infrastructure_links.retain(|&other| other != id);
            let mut departure = Departure::new(now, link, reason, is_remote);
            if *role == Role::Connector
                && is_closed_by_peer(reason, is_remote)
                && let Some(stall) = self.links.find_unconfirmed_stall(now, link)
            {
                departure.loss = departure.loss.and(LinkLoss::from_late_close(now, link, stall));
            }
            if is_standby {
                // It has no sessions, and exits if the process that has them is stalled.
                departure.loss.iter_mut().for_each(|loss| loss.is_closed = false);
            } else if *role == Role::Connector
                && (departure.loss.is_some_and(|loss| loss.is_closed)
                    || (is_remote && reason == CloseReason::Restarting))
            {
                self.promote_standby_links(link);
            }
            self.replace_neighbor_link(now, id, departure);
        }
        let circuit_reason = match (role, reason) {
            (Role::Client, CloseReason::Refused(error)) => Reason::Refused(error),
            (Role::Client, CloseReason::Silent) => Reason::ClientLinkSilent,
            // The `Close` of an unused link can overtake the `Destroy` of its last circuit.
            (Role::Client, CloseReason::Idle) if is_remote => Reason::Finished,
            (Role::Client, _) => Reason::ClientLinkLost,
            (Role::Connector, CloseReason::Restarting) => Reason::ConnectorRestarting,
            // The end of a bulk connection, or a reset, can overtake that `Close` and the successor's announcement.
            (Role::Connector, CloseReason::ConnectionLost) if self.has_successor(now, link) => {
                Reason::ConnectorRestarting
            }
            (Role::Connector, _) => Reason::ConnectorLinkLost,
            (Role::Relay, _) if link.is_welcomed() => Reason::RelayLinkLost,
            (Role::Relay, _) => Reason::RelayUnreachable,
        };
        link.create_teardown(now, circuit_reason, reason)
    }

    /// Stops sending new circuits to link `id`, which has closed or is silent.
    pub(super) fn replace_neighbor_link(&mut self, now: Instant, id: LinkId, departure: Departure) {
        let Departure { name, reason, overdue_at, is_silent, loss } = departure;
        // The cause of a silence may have cut idle links too, which their own heartbeats show seconds later.
        if overdue_at.is_some() {
            self.infrastructure_links.iter().for_each(|&id| self.links.check_liveness(now, id));
        } else if reason == CloseReason::Silent && loss.is_some() {
            // Pings passed, so a bulk connection has stalled. Idle ones that failed with it would each stall a new circuit.
            self.infrastructure_links.iter().for_each(|&id| self.links.check_bulk_connections(now, id));
        }
        let Some(neighbor) = self.neighbors.get_mut(&name).filter(|it| it.link == Some(id)) else { return };
        neighbor.released_at = now;
        let is_alternative = |link: &Link<_>| {
            link.peer().name == name
                && link.is_welcomed()
                && link.get_health(now) == LinkHealth::Responsive
                && overdue_at.is_none_or(|time| link.last_received_at() > time)
        };
        let mut others = self.infrastructure_links.iter().copied().filter(|&other| other != id);
        neighbor.link = others.find(|&other| self.links.get(other).is_some_and(is_alternative));
        if neighbor.link.is_some() {
            // Nothing is dialed while there is a link, so no later event would clear this.
            (neighbor.is_down, neighbor.silent_since, neighbor.loss) = (false, None, None);
        } else if !matches!(reason, CloseReason::Idle | CloseReason::Restarting) {
            if !std::mem::replace(&mut neighbor.is_down, true) {
                neighbor.silent_since = is_silent.then_some(now);
            }
            neighbor.loss = loss.or(neighbor.loss);
            if overdue_at.is_some() {
                self.connect_to_relay(now, &name);
            } else {
                neighbor.backoff.record_failure(now, Duration::from_millis(100), MAX_REDIAL_DELAY, &mut self.rng);
            }
        }
    }

    /// Adopts a newer directory, and closes the links of identities that it no longer admits.
    pub(super) fn refresh_directory(&mut self, now: Instant) {
        self.shared.update_synchronization(now);
        let Some(directory) = self.shared.get_directory() else { return };
        if self.directory.as_ref().is_some_and(|current| Arc::ptr_eq(current, &directory)) {
            return;
        }
        let previous = self.directory.replace(directory.clone());
        // A revoked relay or connector carries many clients' circuits, so it does not wait for the sweep.
        self.close_revoked_links(self.infrastructure_links.clone());
        self.sweeps.revocation.request_pass();
        self.continue_revocation_sweep();
        // A dialed relay that has enrolled again under a new key is no longer the one on this link.
        self.close_links_where(self.infrastructure_links.clone(), |link, peer| {
            let get_keys = |directory: &Directory| directory.get_node(peer.name.as_str());
            let has_new_keys = link.is_dialer() && previous.as_deref().and_then(get_keys) != get_keys(&directory);
            has_new_keys.then_some(AdmissionError::Revoked)
        });
        self.neighbors.retain(|name, _| directory.get_node(name.as_str()).is_some());
    }

    pub(super) fn close_revoked_links(&mut self, ids: Vec<LinkId>) {
        let Some(directory) = self.directory.clone().filter(|_| !ids.is_empty()) else { return };
        self.close_links_where(ids, |_, peer| match &peer.signed_credential {
            Some(signed) => directory.check_revocation(signed).err(),
            None => directory.get_node(peer.name.as_str()).is_none().then_some(AdmissionError::NotListed),
        });
    }

    pub(super) fn close_links_where(
        &mut self,
        ids: Vec<LinkId>,
        check: impl Fn(&Link<CircuitSide>, &Peer) -> Option<AdmissionError>,
    ) {
        let links = ids.into_iter().filter_map(|id| Some((id, self.links.get(id)?)));
        let refusals: Vec<_> = links.filter_map(|(id, link)| Some((id, check(link, link.peer())?))).collect();
        for (id, error) in refusals {
            if !self.has_peer_renewed(id, error) {
                self.links.close(id, CloseReason::Refused(error));
            }
        }
    }

    /// Runs once a second.
    pub(super) fn sweep_links(&mut self, now: Instant) {
        if self.shared.unix_time().is_multiple_of(4) {
            self.sweeps.expiry.request_pass();
        }
        self.shared.placements.lock().remove_unused(now, self.worker_index, |it| self.client_links.contains_key(it));
        // Clients avoid a relay that is listed as down, so no extension would ever show that it has returned.
        let down = self.neighbors.iter().filter(|(_, neighbor)| neighbor.is_down).map(|(name, _)| name.clone());
        for name in down.collect::<Vec<_>>() {
            self.connect_to_relay(now, &name);
        }
        for &id in &self.infrastructure_links {
            let (Some(link), Some(state)) = (self.links.get(id), self.link_states.get_mut(id)) else { continue };
            if link.peer().role != Role::Relay || state.is_watched(now, link) {
                state.idle_sweep_count = 0;
                continue;
            }
            state.idle_sweep_count = if state.gossip.is_needed(now) { 0 } else { state.idle_sweep_count + 1 };
            if link.is_dialer() && state.idle_sweep_count > MAX_IDLE_SWEEPS {
                self.links.close(id, CloseReason::Idle);
            } else {
                self.links.set_heartbeat_interval(id, IDLE_HEARTBEAT, false);
            }
        }
    }
}
