//! Spreads the directory and the statuses.
//!
//! Neighbors tell each other their directory version, and the one that is ahead pushes a delta. Each relay subscribes
//! to the statuses of the relays 1, 2, 4, ... positions after it by name, so a status reaches every relay in a
//! logarithmic number of steps and each receives it a logarithmic number of times. Clients are never pushed to. They
//! ask when they need a path, and get only the statuses that bear on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::seq::SliceRandom;
use weir_directory::{
    Directory, DirectoryError, Name, RelayStatus, Role, Scope, SignedStatus, Status, StatusBody, StatusTable,
};

use super::{Relay, neighbors::select_unreachable_relays};
use crate::{Instant, link::LinkId, time::to_u32, wire::Gossip};

pub(crate) const STATUS_REFRESH_INTERVAL: Duration = Duration::from_secs(45);
const LOAD_CHANGE_INTERVAL: Duration = Duration::from_secs(3);
const SIGNIFICANT_LOAD_CHANGE: u8 = 15;
/// How many relays of each nearby region a client is offered as middle relays.
const MIDDLES_PER_REGION: usize = 4;
const MIN_MIDDLE_COUNT: usize = 12;

/// The status that this relay last signed.
#[derive(Default)]
pub(super) struct Publication {
    last: Option<(Instant, Status)>,
    links_checked_at: Instant,
    links_checked_version: u64,
}

#[derive(Default)]
pub(super) struct GossipState {
    /// What the peer is known to hold, or has been sent.
    peer_version: Option<u64>,
    is_peer_subscribed: bool,
    is_subscribed: bool,
    /// When this relay last wanted the link for gossip or for measuring a region.
    needed_at: Instant,
    /// The version and flags in the last gossip sent.
    announced: Option<(u64, [bool; 3])>,
    status_cursor: u64,
    /// A client's unanswered query.
    query_sites: Option<Vec<Name>>,
}

impl GossipState {
    pub fn is_needed(&self, now: Instant) -> bool {
        self.is_peer_subscribed || now - self.needed_at < Duration::from_secs(10)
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
            return self.send_gossip(now, id);
        }
        state.gossip.peer_version = state.gossip.peer_version.max(Some(gossip.directory_version));
        state.gossip.is_peer_subscribed = gossip.is_subscribed;
        match gossip.update.take().map(|update| self.shared.apply_update(update)) {
            None | Some(Ok(()) | Err(DirectoryError::NotNewer { .. })) => {}
            Some(Err(error)) => tracing::warn!(event = "directory_refused", peer = %peer_name, %error),
        }
        if role == Role::Relay {
            self.shared.record_peer_version(gossip.directory_version, gossip.is_synchronized);
        }
        self.refresh_directory(now);
        if let Some(directory) = &self.directory {
            insert_statuses(&mut self.shared.statuses.lock(), directory, &mut gossip, now);
        }
        self.send_gossip(now, id);
    }

    /// Sends whatever the peer lacks, unless earlier gossip is still on its way out.
    pub(super) fn send_gossip(&mut self, now: Instant, id: LinkId) {
        let (Some(link), Some(state)) = (self.links.get(id), self.link_states.get_mut(id)) else { return };
        if !link.is_connected() || link.is_sending_gossip() {
            return;
        }
        let (state, peer) = (&mut state.gossip, link.peer());
        let version = self.directory.as_ref().map_or(0, |directory| directory.version());
        let mut gossip = Gossip {
            directory_version: version,
            is_synchronized: self.shared.is_synchronized(),
            is_draining: self.is_draining,
            is_subscribed: state.is_subscribed,
            ..Gossip::default()
        };
        if let (Some(directory), Some(peer_version)) = (&self.directory, state.peer_version)
            && peer_version < version
        {
            gossip.update = Some(directory.create_update(peer_version, Scope::from(peer.role)));
            state.peer_version = Some(version);
        }
        let table = self.shared.statuses.lock();
        let encode_status = |(signed, age): (&Arc<SignedStatus>, Duration)| (signed.clone(), to_u32(age.as_millis()));
        if let (Some(sites), Some(directory), Some(signed)) =
            (state.query_sites.take(), &self.directory, &peer.signed_credential)
        {
            gossip.unreachable_relays = select_unreachable_relays(&self.neighbors, directory).cloned().collect();
            let names = select_for_client(directory, &table, &self.shared.name, &sites, &gossip, &mut self.rng);
            let selected = table.select_changes(0, get_uptime(now)).filter(|(it, _)| names.contains(&it.status.name));
            gossip.statuses = selected.map(encode_status).collect();
            gossip.groups = directory.get_groups(&signed.credential).to_vec();
            gossip.unix_time = self.shared.unix_time();
            state.announced = None;
        } else if state.is_peer_subscribed && state.status_cursor < table.change_count() {
            gossip.statuses = table.select_changes(state.status_cursor, get_uptime(now)).map(encode_status).collect();
            state.status_cursor = table.change_count();
        }
        drop(table);
        let announcement = Some((version, [gossip.is_synchronized, gossip.is_draining, gossip.is_subscribed]));
        let has_news = std::mem::replace(&mut state.announced, announcement) != announcement;
        if has_news || gossip.update.is_some() || !gossip.statuses.is_empty() {
            self.links.send_gossip(id, &gossip);
        }
    }

    /// Keeps links to the relays that this one subscribes to, and to one relay of each region for its RTT.
    pub(super) fn maintain_gossip_links(&mut self, now: Instant) {
        let Some(directory) = self.directory.clone() else { return };
        {
            let mut publication = self.shared.publication.lock();
            let interval = Duration::from_millis(if self.shared.is_settled(now) { 1000 } else { 0 });
            if now - publication.links_checked_at < interval && publication.links_checked_version == directory.version()
            {
                return;
            }
            (publication.links_checked_at, publication.links_checked_version) = (now, directory.version());
        }
        self.shared.statuses.lock().remove_expired(get_uptime(now));
        let (before, after): (Vec<_>, Vec<_>) = directory
            .enrolled_relays()
            .filter(|(name, _)| **name != self.shared.name)
            .partition(|(name, _)| **name < self.shared.name);
        let own_index = before.len();
        let ring = [after, before].concat();
        let mut regions: BTreeMap<&Name, Vec<&Name>> = BTreeMap::new();
        for (name, relay) in &ring {
            regions.entry(&relay.region).or_default().push(name);
        }
        let mut subscriptions = Vec::new();
        for distance in (0..usize::BITS).map(|power| 1usize << power).take_while(|&distance| distance <= ring.len()) {
            let candidates = ring[distance - 1..].iter().take(distance.max(3)).map(|(name, _)| *name);
            subscriptions.extend(self.connect_to_first(now, candidates));
        }
        for members in regions.values() {
            self.connect_to_first(
                now,
                members.iter().copied().cycle().skip(own_index % members.len()).take(members.len()),
            );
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
        let mut body = RelayStatus::default();
        for name in self.neighbors.keys() {
            let Some(rtt) = self.get_neighbor_link(name).and_then(|id| self.links.get(id)?.min_rtt()) else { continue };
            let (rtts, key) = match directory.contents().relays.get(name.as_str()) {
                Some(relay) => (&mut body.region_rtts, &relay.region),
                None => (&mut body.connector_rtts, name),
            };
            let rtt = to_u32(rtt.as_micros());
            rtts.entry(key.clone()).and_modify(|lowest| *lowest = rtt.min(*lowest)).or_insert(rtt);
        }
        let (load_percent, is_draining) = (self.shared.get_load_percent(), self.is_draining);
        let mut publication = self.shared.publication.lock();
        let mut sequence = now.as_micros();
        if let Some((published_at, last)) = &publication.last
            && let StatusBody::Relay(last_body) = &last.body
        {
            let has_changed = is_draining != last.is_draining
                || !body.connector_rtts.keys().eq(last_body.connector_rtts.keys())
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
}

fn have_rtts_changed(published: &BTreeMap<Name, u32>, measured: &BTreeMap<Name, u32>) -> bool {
    measured.iter().any(|(name, &rtt)| published.get(name).is_none_or(|&old| old.abs_diff(rtt) > 2000 + old / 5))
}

/// Chooses a set whose size does not grow with the network: the entry relay, the sites' connectors, the relays that
/// they are attached to, and a random few middle relays near either end.
fn select_for_client(
    directory: &Directory,
    table: &StatusTable,
    entry: &Name,
    sites: &[Name],
    gossip: &Gossip,
    rng: &mut impl rand::Rng,
) -> BTreeSet<Name> {
    let contents = directory.contents();
    let is_requested = |name: &Name| contents.connectors.get(name.as_str()).is_some_and(|it| sites.contains(&it.site));
    let (mut selected, mut middles) = (BTreeSet::new(), Vec::new());
    for status in table.iter() {
        match &status.body {
            StatusBody::Connector(_) if is_requested(&status.name) => drop(selected.insert(status.name.clone())),
            StatusBody::Relay(relay) if status.name == *entry || relay.connector_rtts.keys().any(is_requested) => {
                selected.insert(status.name.clone());
            }
            StatusBody::Relay(_) if !status.is_draining && !gossip.unreachable_relays.contains(&status.name) => {
                middles.push(&status.name);
            }
            _ => {}
        }
    }
    if sites.is_empty() {
        return selected;
    }
    let get_region = |name: &Name| contents.relays.get(name.as_str()).map(|relay| &relay.region);
    let mut quotas: BTreeMap<_, _> = selected.iter().map(|name| (get_region(name), MIDDLES_PER_REGION)).collect();
    middles.shuffle(rng);
    let (mut chosen, others): (Vec<_>, Vec<_>) = middles.into_iter().partition(|name| {
        quotas.get_mut(&get_region(name)).and_then(|quota| quota.checked_sub(1).map(|rest| *quota = rest)).is_some()
    });
    chosen.extend(others.into_iter().take(MIN_MIDDLE_COUNT.saturating_sub(chosen.len()).max(2)));
    selected.extend(chosen.into_iter().cloned());
    selected
}
