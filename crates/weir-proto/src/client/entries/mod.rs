//! The client's links to entry relays.
//!
//! A client with sessions keeps at least two. They give its subflows separate TCP connections and relays, and tell a
//! failed relay from a failed access network: in the second case all links go silent.

mod dialing;
mod queries;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use weir_directory::{
    AdmissionError, Name,
    path::{PathCost, PathModel},
};

use super::{
    Client,
    refusals::{REFUSAL_QUORUM, Refusals},
};
use crate::{
    Instant,
    endpoint::{
        CircuitKey,
        timeouts::{DIAL_TIMEOUT, RESUME_TIMEOUT, UNKNOWN_RTT},
    },
    link::{Link, LinkHealth, LinkId},
    time::Backoff,
    wire::CloseReason,
};

/// For a link that carries streams.
const ACTIVE_HEARTBEAT: Duration = Duration::from_secs(1);
/// Below the idle timeout of nearly every NAT and proxy.
const IDLE_HEARTBEAT: Duration = Duration::from_secs(25);
/// A late link is replaced only after this much silence, because cellular links often stall for less.
const MIN_REPLACEMENT_SILENCE: Duration = Duration::from_secs(1);
const SLOW_LINK_MARGIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Entries {
    list: Vec<Entry>,
    backoffs: BTreeMap<Name, Backoff>,
    region_rtts: BTreeMap<Name, Duration>,
    next_dial_at: Instant,
    /// When a user last made a request while no relay could be heard.
    requested_at: Instant,
    recent_dials: Vec<(Name, Instant)>,
    /// By relay: when a recent dial failed before its timeout.
    refused_dials: BTreeMap<Name, Instant>,
    /// By relay: how many dials have ended without an answer since there were last enough links.
    unanswered_dial_counts: BTreeMap<Name, usize>,
    /// See [`Client::defer_replacement`].
    pub replace_at: Instant,
    pub third_needed_until: Instant,
    /// Spaces the dials for a nearer entry relay, since the new link may turn out to be no better.
    improvement_backoff: Backoff,
    /// The RTT of the last link that worked.
    last_rtt: Duration,
    /// How long the last successful dial took.
    last_dial_time: Duration,
    /// When this client last had links, and all were silent.
    silent_at: Instant,
    /// The relays whose connections have recently failed, and when.
    closed_links: Vec<(Name, Instant)>,
    pub refusals: Refusals,
    /// Since a relay last admitted this client: how many dials have failed.
    failed_dial_count: usize,
}

struct Entry {
    link: LinkId,
    name: Name,
    /// The relay is draining. Sessions move off, and then the link closes.
    is_retiring: bool,
    /// The link was dialed with a credential that has been renewed since. It retires once another has been admitted.
    is_superseded: bool,
    /// A session has asked for this link, although there were enough.
    is_requested: bool,
    /// The other links have been pinged because this one's reply is late.
    is_late: bool,
    /// When the link connected, until it has had a circuit.
    used_at: Instant,
    /// When another connection to the same relay was last dialed.
    redialed_at: Instant,
    build_failed_at: Instant,
    answered_sites: BTreeMap<Name, Instant>,
    /// The sites of the query that awaits its answer, and when it was sent.
    sent_query: Option<(Vec<Name>, Instant)>,
    next_query: Option<BTreeSet<Name>>,
}

impl Entries {
    /// The credential has changed. The links and circuits of the old one are replaced before it ends.
    pub fn clear_refusals(&mut self) {
        self.list.iter_mut().for_each(|entry| entry.is_superseded = true);
        self.backoffs.clear();
        self.refusals = Refusals::default();
    }

    fn find(&self, link: LinkId) -> Option<&Entry> {
        self.list.iter().find(|entry| entry.link == link)
    }

    fn find_mut(&mut self, link: LinkId) -> Option<&mut Entry> {
        self.list.iter_mut().find(|entry| entry.link == link)
    }

    pub fn select_relays(&self) -> impl Iterator<Item = &Name> {
        self.list.iter().map(|entry| &entry.name)
    }

    pub fn contains_relay(&self, name: &Name) -> bool {
        self.select_relays().any(|relay| relay == name)
    }

    pub fn is_retiring(&self, link: LinkId) -> bool {
        self.find(link).is_none_or(|entry| entry.is_retiring)
    }

    pub fn record_build_failure(&mut self, now: Instant, link: LinkId) {
        if let Some(entry) = self.find_mut(link) {
            entry.build_failed_at = now;
        }
    }
}

impl Client {
    /// The driver measures these when it starts and when the client has been offline.
    pub fn set_region_rtts(&mut self, region_rtts: BTreeMap<Name, Duration>) {
        (self.entries.region_rtts, self.entries.improvement_backoff) = (region_rtts, Backoff::default());
        self.request_tick();
    }

    pub(super) fn get_health(&self, now: Instant, id: LinkId) -> LinkHealth {
        self.links.get(id).map_or(LinkHealth::Silent, |link| link.get_health(now))
    }

    pub(super) fn is_link_silent(&self, id: LinkId) -> bool {
        self.links.get(id).is_none_or(Link::is_silent)
    }

    /// Whether the link has been quiet for long enough to dial another.
    fn is_link_lost(&self, now: Instant, id: LinkId) -> bool {
        self.get_health(now, id) >= LinkHealth::Late
            && self.links.get(id).is_none_or(|link| {
                link.is_silent() || link.get_ping_age(now) >= MIN_REPLACEMENT_SILENCE + self.overload.get_delay(now)
            })
    }

    /// Whether the link is silent, or is late although another has been heard since.
    pub(super) fn is_link_failing(&self, now: Instant, id: LinkId) -> bool {
        let Some(link) = self.links.get(id).filter(|link| !link.is_silent()) else { return true };
        let is_heard = |other: &Link<_>| {
            other.get_health(now) == LinkHealth::Responsive && other.last_received_at() >= link.overdue_at()
        };
        link.is_overdue(now - self.overload.get_delay(now)) && self.links.iter().any(|(_, other)| is_heard(other))
    }

    /// Whether another good link would finish a new circuit before this one has finished a hop.
    pub(super) fn has_faster_entry(&self, now: Instant, id: LinkId) -> bool {
        let Some(link) = self.links.get(id) else { return false };
        let excess = link.rtt().saturating_sub(self.get_relay_rtt(&link.peer().name));
        let others = self.entries.list.iter().filter(|entry| self.is_good(now, entry) && !entry.is_late);
        let mut measured = others.filter_map(|entry| self.links.get(entry.link)).filter(|it| it.min_rtt().is_some());
        link.min_rtt().is_some() && measured.any(|other| excess > 4 * other.rtt() + 3 * SLOW_LINK_MARGIN)
    }

    /// Whether any relay can be heard.
    pub fn is_online(&self) -> bool {
        self.links.iter().any(|(_, link)| link.is_connected() && !link.is_silent())
    }

    /// Whether the client has tried enough relays in vain to say that it can reach none.
    pub(super) fn have_dials_failed(&self) -> bool {
        self.entries.failed_dial_count >= REFUSAL_QUORUM
    }

    /// Returns when this client was last suspended, or had links of which all were silent.
    pub(super) fn get_last_silence(&self) -> Instant {
        self.entries.silent_at.max(self.resumed_at)
    }

    /// Why the network refuses this client's credential, once enough nodes agree. An admitted link clears it.
    pub fn refusal(&self) -> Option<AdmissionError> {
        self.entries.refusals.get_verdict()
    }

    /// Whether the link counts toward those that the client needs.
    fn is_good(&self, now: Instant, entry: &Entry) -> bool {
        self.get_health(now, entry.link) != LinkHealth::Dialing
            && !self.is_link_lost(now, entry.link)
            && !entry.is_retiring
            && !entry.is_superseded
            && !self.is_penalized(now, &entry.name)
    }

    /// The entry relays whose reply is late on all their links.
    pub(super) fn select_unresponsive_entries(&self, now: Instant) -> Vec<&Name> {
        let has_health = |name: &Name, health| {
            self.entries.list.iter().any(|it| it.name == *name && self.get_health(now, it.link) == health)
        };
        let late = self.entries.list.iter().filter(|entry| self.get_health(now, entry.link) >= LinkHealth::Late);
        late.map(|entry| &entry.name).filter(|name| !has_health(name, LinkHealth::Responsive)).collect()
    }

    /// The relays to which a dial is late.
    pub(super) fn list_late_dials(&self, now: Instant) -> Vec<&Name> {
        let dials = self.links.iter().map(|(_, link)| link).filter(|link| !link.is_connected());
        dials.filter(|link| now - link.created_at() > self.get_dial_time()).map(|link| &link.peer().name).collect()
    }

    /// The regions in which several relays are late and none answers, while a relay of another region does.
    pub(super) fn list_silent_regions(&self, now: Instant) -> Vec<&Name> {
        if self.links.iter().all(|(_, link)| link.get_health(now) != LinkHealth::Responsive) {
            return Vec::new();
        }
        self.list_failed_regions(
            now,
            self.select_unresponsive_entries(now).into_iter().chain(self.list_late_dials(now)),
        )
    }

    /// The regions that have several of `failed_relays`, and no relay with a responsive link.
    fn list_failed_regions<'a>(&'a self, now: Instant, failed_relays: impl Iterator<Item = &'a Name>) -> Vec<&'a Name> {
        let mut relays_by_region = BTreeMap::<_, BTreeSet<_>>::new();
        for relay in failed_relays {
            relays_by_region.entry(self.get_region(relay)).or_default().insert(relay);
        }
        for (_, link) in self.links.iter().filter(|(_, link)| link.get_health(now) == LinkHealth::Responsive) {
            relays_by_region.remove(&self.get_region(&link.peer().name));
        }
        relays_by_region.into_iter().filter(|(_, relays)| relays.len() > 1).filter_map(|(region, _)| region).collect()
    }

    pub(super) fn get_region(&self, relay: &Name) -> Option<&Name> {
        self.directory.get_relay_region(relay)
    }

    /// A single sample can be inflated by any amount, and relays of one region are equally near.
    pub(super) fn get_relay_rtt(&self, relay: &Name) -> Duration {
        let region = self.get_region(relay);
        let links = self.links.iter().map(|(_, link)| link).filter(|link| self.get_region(&link.peer().name) == region);
        let measured = region.and_then(|region| self.entries.region_rtts.get(region)).copied();
        links.filter_map(Link::min_rtt).chain(measured).min().unwrap_or(UNKNOWN_RTT)
    }

    fn rate_entry(&self, model: &PathModel<'_>, relay: &Name) -> PathCost {
        let cost = model.rate_entry(relay);
        PathCost { delay: cost.delay + self.get_relay_rtt(relay), ..cost }
    }

    /// Returns the best link for a new circuit.
    pub(super) fn select_entry(&self, now: Instant, model: &PathModel<'_>) -> Option<LinkId> {
        let is_usable =
            |entry: &&Entry| matches!(self.get_health(now, entry.link), LinkHealth::Responsive | LinkHealth::Late);
        let get_excess_delay = |entry: &Entry| self.links.get(entry.link)?.get_excess_delay(now);
        // The access link's queue delays all links alike.
        let lowest_excess = self.entries.list.iter().filter(is_usable).filter_map(get_excess_delay).min();
        let max_excess = lowest_excess.map(|excess| 2 * excess + SLOW_LINK_MARGIN);
        let best = self.entries.list.iter().filter(is_usable).min_by_key(|entry| {
            // Doubtful entries take turns, because the nearest may be one from which no path exists.
            let is_doubtful = !self.is_good(now, entry) || entry.is_late || get_excess_delay(entry) > max_excess;
            (
                self.has_faster_entry(now, entry.link),
                is_doubtful.then_some((entry.is_retiring, entry.is_late, entry.build_failed_at)),
                self.rate_entry(model, &entry.name),
            )
        });
        best.map(|entry| entry.link)
    }

    /// Returns a link that can answer a query.
    pub(super) fn select_any_entry(&self, now: Instant) -> Option<LinkId> {
        self.select_entry(now, &self.create_model(now, Vec::new(), false, false))
    }

    /// A link is watched closely while it carries the preferred subflow of a session with streams, or during an outage.
    pub(super) fn update_heartbeats(&mut self, now: Instant) {
        let mut active_links = Vec::new();
        for (key, session) in self.engine.sessions.iter().filter(|(_, session)| !session.streams.is_empty()) {
            // The loss of a subflow that the session has just left is still a break.
            let subflows =
                session.preferred().into_iter().chain(session.subflows.iter().filter(|it| !it.is_released()));
            let builds = self.sessions[key].builds.iter().copied().filter(|_| session.outage().is_some());
            for circuit in subflows.map(|it| it.circuit).chain(builds) {
                let link = self.circuits[circuit].link;
                active_links.extend(Some(link).filter(|link| !active_links.contains(link)));
            }
        }
        for id in self.entries.list.iter().map(|entry| entry.link).collect::<Vec<_>>() {
            if active_links.contains(&id) {
                self.watch_link(now, id);
            } else {
                self.links.set_heartbeat_interval(id, IDLE_HEARTBEAT, true);
            }
        }
    }

    /// Starts to watch the link closely, because a stream now depends on it.
    pub(super) fn watch_link(&mut self, now: Instant, id: LinkId) {
        if self.links.set_heartbeat_interval(id, ACTIVE_HEARTBEAT, true) {
            self.links.check_liveness(now, id);
        }
    }

    /// When one link's reply is late, pings the others, so that their state is known by the time it is declared silent.
    pub(super) fn check_alternatives(&mut self, now: Instant) {
        let mut has_become_late = false;
        for entry in &mut self.entries.list {
            let is_late = self.links.get(entry.link).is_some_and(|link| link.is_overdue(now));
            has_become_late |= !std::mem::replace(&mut entry.is_late, is_late) && is_late;
        }
        if has_become_late {
            self.check_all_links(now);
            self.request_tick();
        }
    }

    /// Pings every link. The driver calls this when the machine wakes from sleep.
    pub fn check_all_links(&mut self, now: Instant) {
        self.entries.list.iter().for_each(|entry| self.links.check_liveness(now, entry.link));
    }

    pub(super) fn get_overdue_time(&self) -> Instant {
        let links = self.entries.list.iter().filter(|entry| !entry.is_late).filter_map(|it| self.links.get(it.link));
        links.map(Link::overdue_at).min().unwrap_or(Instant::NEVER)
    }

    pub(super) fn handle_entry_connected(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        let name = &link.peer().name;
        self.entries.closed_links.retain(|(_, closed_at)| now - *closed_at < RESUME_TIMEOUT);
        let rtt = Some(self.entries.last_rtt).filter(|rtt| !rtt.is_zero()).unwrap_or_else(|| self.get_relay_rtt(name));
        // A dial that has waited out an outage or a sleep says nothing about the relay's load.
        if link.created_at() > self.get_last_silence() {
            self.overload.record_delay(now, now - (link.created_at() + 4 * rtt), &mut self.rng);
        }
        self.entries.last_dial_time = now - link.created_at();
        self.entries.find_mut(id).into_iter().for_each(|entry| entry.used_at = now);
    }

    pub(super) fn handle_entry_revived(&mut self, now: Instant, id: LinkId) {
        let circuits: Vec<_> = self.links.get(id).into_iter().flat_map(Link::circuits).collect();
        for circuit in circuits {
            let session = self.circuits.get(circuit).and_then(|state| self.engine.sessions.get(state.session));
            if session.and_then(|session| session.find_subflow(circuit)).is_some_and(|subflow| subflow.is_suspect()) {
                self.engine.probe_subflow(now, circuit);
            }
        }
    }

    pub(super) fn handle_welcome(&mut self, now: Instant, id: LinkId) {
        if let Some(entry) = self.entries.find(id) {
            tracing::info!(event = "relay_connected", relay = %entry.name);
            let name = entry.name.clone();
            self.entries.backoffs.remove(&name);
            self.entries.refusals.record_admission(now, &name);
        }
        self.entries.failed_dial_count = 0;
        if self.entries.find(id).is_some_and(|entry| !entry.is_superseded)
            && self.entries.list.iter().any(|entry| entry.is_superseded && !entry.is_retiring)
        {
            self.entries.list.iter_mut().for_each(|entry| entry.is_retiring |= entry.is_superseded);
            self.request_tick();
            self.wake_all_sessions(now);
        }
        self.continue_reviews(now);
    }

    pub(super) fn handle_entry_closed(
        &mut self,
        now: Instant,
        id: LinkId,
        link: &Link<CircuitKey>,
        reason: CloseReason,
        is_remote: bool,
    ) {
        let name = &link.peer().name;
        self.entries.list.retain(|entry| entry.link != id);
        if !link.is_connected() {
            self.record_unfinished_dial(name, now - link.created_at());
        }
        if reason == CloseReason::Idle && !is_remote {
            return;
        }
        if link.is_connected() {
            tracing::warn!(event = "link_closed", peer = %name, %reason, is_remote, circuits = link.circuit_count());
            self.check_all_links(now);
            self.defer_replacement(now);
        } else if !matches!(reason, CloseReason::Unavailable { .. }) {
            // A relay that refuses a dial as busy has been reached.
            self.entries.failed_dial_count += usize::from(!self.is_online());
            if now - link.created_at() < DIAL_TIMEOUT {
                self.record_refused_dial(now, name);
            }
        }
        if link.is_welcomed() && matches!(reason, CloseReason::ConnectionLost | CloseReason::Silent) {
            self.entries.closed_links.retain(|(closed, _)| closed != name);
            self.entries.closed_links.push((name.clone(), now));
        }
        // Without streams to hold, an offline client has no reason to retry quickly.
        let longest = Duration::from_secs(if self.sessions.is_empty() { 30 } else { 2 });
        let backoff = self.entries.backoffs.entry(name.clone()).or_default();
        backoff.record_failure(now, Duration::from_millis(200), longest, &mut self.rng);
        match reason {
            CloseReason::Unavailable { retry_after_ms } => {
                // A relay that is only starting or draining says so after its handshake.
                if !link.is_connected() {
                    self.overload.record_delay(now, Duration::from_millis(retry_after_ms.into()) / 2, &mut self.rng);
                }
                backoff.postpone(now, Duration::from_millis(retry_after_ms.min(10_000).into()), &mut self.rng);
            }
            CloseReason::Refused(error) => {
                backoff.postpone(now, Duration::from_secs(5), &mut self.rng);
                self.entries.refusals.record_refusal(now, name, error, false);
            }
            _ => {}
        }
    }

    /// A user is waiting, so relays that failed long ago are tried again at once.
    pub(super) fn shorten_backoffs(&mut self, now: Instant) {
        if !self.is_online() && self.refusal().is_none() {
            self.entries.backoffs.retain(|_, backoff| backoff.is_due(now + Duration::from_secs(2)));
            self.entries.requested_at = now;
        }
    }

    pub(super) fn retire_entry(&mut self, id: LinkId) {
        if let Some(entry) = self.entries.find_mut(id).filter(|entry| !entry.is_retiring) {
            entry.is_retiring = true;
            self.request_tick();
        }
    }
}
