//! What a client knows of the network, and its links to entry relays. It knows no session, only a [`LinkDemand`].
//!
//! A client with sessions keeps at least two. They give its subflows separate TCP connections and relays, and tell a
//! failed relay from a failed access network: in the second case all links go silent.

mod checks;
mod dialing;
mod lookups;
mod queries;
mod search;
mod sites;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};
use weir_directory::{
    AdmissionError, Directory, Name, StatusTable,
    path::{Path, PathCost, PathModel},
};

pub(super) use self::{
    dialing::{LinkDemand, MAX_DIAL_TIME},
    lookups::{KNOWN_OFFLINE_TIMEOUT, OPEN_TIMEOUT},
    sites::{SITE_OFFLINE_TIMEOUT, SiteTarget, has_connector},
};
use self::{lookups::Lookups, search::Search};
use super::{
    budget::{AttemptBudget, MIN_DELAY},
    health::{HealthTable, Observation, Symptom},
    jitter::JitterEstimator,
    moves::get_far_limit,
    refusals::{REFUSAL_QUORUM, Refusals},
    risk::RiskView,
};
use crate::{
    Instant,
    endpoint::{CircuitKey, relay_check::RelayCheck, timeouts::UNKNOWN_RTT},
    link::{Link, LinkHealth, LinkId, LinkTable, Tuning},
    time::{Backoff, Timer},
};

/// For a link that carries streams.
pub(super) const ACTIVE_HEARTBEAT: Duration = Duration::from_secs(1);
/// Below the idle timeout of nearly every NAT and proxy.
pub(super) const IDLE_HEARTBEAT: Duration = Duration::from_secs(25);
/// A late link is replaced only after this much silence, because cellular links often stall for less.
const MIN_REPLACEMENT_SILENCE: Duration = Duration::from_secs(1);
/// See [`Network::get_drain_time`].
const DRAIN_FACTOR: u32 = 8;
/// A queue explains a link's silence for this many of its round trips, which covers a lost packet and its retransmission.
const QUEUE_SILENCE_FACTOR: u32 = 6;
/// A pong that took longer has probably waited out an outage.
const MAX_QUEUE_RTT: Duration = Duration::from_secs(5);

pub(super) struct Network {
    pub directory: Arc<Directory>,
    pub statuses: StatusTable,
    pub links: LinkTable<CircuitKey>,
    pub entries: Entries,
    pub lookups: Lookups,
    pub health: HealthTable,
    pub attempts: AttemptBudget,
    pub check: RelayCheck,
    pub jitter: JitterEstimator,
    pub rng: StdRng,
    pub tick_at: Instant,
    /// When this process last continued after a suspension, or replaced a credential that had no link.
    pub resumed_at: Instant,
    /// The driver is asking a controller for a new credential.
    pub is_renewing: bool,
    /// A delta did not apply, since a restoration has lost `directory`.
    needs_whole_directory: bool,
    /// Sites that had no attached connector, and until when they are polled instead of built to.
    offline_sites: BTreeMap<Name, Instant>,
    tuning: Tuning,
}

#[derive(Default)]
pub(super) struct Entries {
    /// The links and the pending dials, oldest first.
    list: Vec<Entry>,
    region_rtts: BTreeMap<Name, Duration>,
    /// The region of the nearest link when there were last enough.
    home_region: Option<Name>,
    search: Search,
    /// When the last dial of a search started.
    dialed_at: Instant,
    /// See [`Network::defer_replacement`].
    replacement_delay: Timer,
    /// Runs after the last link has been closed, as by a restart of all relays, and while dials are then refused.
    restart: Timer,
    /// While it runs, a client without sessions dials as often as one with sessions.
    user_demand: Timer,
    /// Spaces the dials for a nearer entry relay, since the new link may turn out to be no better.
    improvement_backoff: Backoff,
    /// The RTT of the last link that worked.
    last_rtt: Duration,
    /// When this client last had links, and all were silent.
    silent_at: Instant,
    /// [`Network::get_overload_start`] as of the last tick.
    overload_start: Option<Instant>,
    pub refusals: Refusals,
    /// Since a relay last admitted this client: how many dials have failed.
    failed_dial_count: usize,
}

struct Entry {
    link: LinkId,
    name: Name,
    state: EntryState,
    /// A session has asked for this link, although there were enough.
    is_requested: bool,
    /// The dial checks another relay's report. The link stays during an outage, since its relay's answers are evidence.
    is_checking: bool,
    /// The other links have been pinged because this one's reply is late.
    is_late: bool,
    /// When the link connected, until it has had a circuit.
    unused_since: Option<Instant>,
    build_failed_at: Instant,
    answered_sites: BTreeMap<Name, Instant>,
    /// The sites of the query that awaits its answer, and when it was sent.
    sent_query: Option<(Vec<Name>, Instant)>,
    next_query: Option<BTreeSet<Name>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EntryState {
    Active,
    /// The link was dialed with a credential that has been renewed since. It retires once another has been admitted.
    Superseded,
    /// Sessions move off, and then the link closes.
    Retiring,
}

impl Entries {
    /// The credential has changed. The links and circuits of the old one are replaced before it ends.
    pub fn clear_refusals(&mut self) {
        self.list.iter_mut().for_each(|entry| entry.state = entry.state.max(EntryState::Superseded));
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

    pub fn invalidate_link(&mut self, link: LinkId) {
        self.find_mut(link).into_iter().for_each(|entry| entry.answered_sites.clear());
    }

    pub fn is_retiring(&self, link: LinkId) -> bool {
        self.find(link).is_none_or(|entry| entry.state == EntryState::Retiring)
    }

    pub fn record_build_failure(&mut self, now: Instant, link: LinkId) {
        if let Some(entry) = self.find_mut(link) {
            entry.build_failed_at = now;
        }
    }
}

impl Network {
    pub fn new(directory: Arc<Directory>, tuning: Tuning, rng: StdRng) -> Self {
        Self {
            directory,
            statuses: StatusTable::default(),
            links: LinkTable::for_client(),
            entries: Entries::default(),
            lookups: Lookups::default(),
            health: HealthTable::default(),
            attempts: AttemptBudget::default(),
            check: RelayCheck::default(),
            jitter: JitterEstimator::default(),
            rng,
            tick_at: Instant::ZERO,
            resumed_at: Instant::ZERO,
            is_renewing: false,
            needs_whole_directory: false,
            offline_sites: BTreeMap::new(),
            tuning,
        }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.offline_sites.retain(|_, until| now < *until);
        self.statuses.remove_expired(crate::gossip::get_uptime(now));
        self.health.remove_expired(now);
    }

    /// A generator for code that borrows the rest of the client. Its draws follow from the seed all the same.
    pub fn fork_rng(&mut self) -> StdRng {
        StdRng::seed_from_u64(self.rng.random())
    }

    pub fn request_tick(&mut self) {
        self.tick_at = Instant::ZERO;
    }

    /// The next tick replaces an entry relay at which circuits fail.
    pub fn record_observation(&mut self, now: Instant, observation: Observation) {
        if self.directory.get_node(observation.to.as_str()).is_none() {
            return;
        }
        if self.entries.contains_relay(&observation.to) {
            self.request_tick();
        }
        self.health.record_observation(now, observation);
    }

    pub fn record_symptom(&mut self, now: Instant, node: &Name, symptom: Symptom) {
        self.record_observation(now, Observation::at_node(node, symptom));
    }

    pub fn set_region_rtts(&mut self, region_rtts: BTreeMap<Name, Duration>) {
        if self.entries.region_rtts.is_empty() {
            self.cancel_uninformed_dial(&region_rtts);
        }
        (self.entries.region_rtts, self.entries.improvement_backoff) = (region_rtts, Backoff::default());
        self.entries.home_region = None;
        self.request_tick();
    }

    pub fn get_health(&self, now: Instant, id: LinkId) -> LinkHealth {
        self.links.get(id).map_or(LinkHealth::Silent, |link| link.get_health(now))
    }

    pub fn is_link_silent(&self, id: LinkId) -> bool {
        self.links.get(id).is_none_or(Link::is_silent)
    }

    /// Whether the link has been quiet for long enough to dial another.
    fn is_link_lost(&self, now: Instant, id: LinkId) -> bool {
        self.get_health(now, id) >= LinkHealth::Late
            && self.links.get(id).is_none_or(|link| {
                link.is_silent() || link.get_ping_age(now) >= MIN_REPLACEMENT_SILENCE + self.attempts.get_delay(now)
            })
    }

    /// Whether the link is silent, or is late although another has been heard since.
    pub fn is_link_failing(&self, now: Instant, id: LinkId) -> bool {
        let Some(link) = self.links.get(id).filter(|link| !link.is_silent()) else { return true };
        let is_heard = |other: &Link<_>| {
            other.get_health(now) == LinkHealth::Responsive && other.last_received_at() >= link.overdue_at()
        };
        link.is_overdue(now - self.attempts.get_delay(now)) && self.links.iter().any(|(_, other)| is_heard(other))
    }

    /// Whether another good link would finish a new circuit before this one has finished a hop.
    pub fn has_faster_entry(&self, now: Instant, id: LinkId) -> bool {
        let Some(link) = self.links.get(id) else { return false };
        let excess = link.rtt().saturating_sub(self.get_relay_rtt(&link.peer().name));
        let others = self.entries.list.iter().filter(|entry| self.is_good(now, entry) && !entry.is_late);
        let mut measured = others.filter_map(|entry| self.links.get(entry.link)).filter(|it| it.min_rtt().is_some());
        link.min_rtt().is_some()
            && measured.any(|other| excess > get_far_limit(get_far_limit(other.rtt())) + self.jitter.margin())
    }

    /// Whether another link has answered clearly sooner while link `id` was late. A delay that all links have, such as that
    /// of a busy client, is no reason to build beside one. Neither is a pong from before that delay.
    pub fn is_entry_slow(&self, now: Instant, id: LinkId) -> bool {
        let Some(excess) = self.links.get(id).and_then(|link| link.get_excess_delay(now)) else { return false };
        let is_sooner = |other: &Link<_>| {
            other.get_answered_ping_time().is_some_and(|time| time + excess + other.rtt() >= now)
                && other.get_excess_delay(now).is_some_and(|other_excess| excess >= other_excess + MIN_DELAY)
        };
        excess >= self.get_access_delay() + MIN_DELAY && self.links.iter().any(|(_, other)| is_sooner(other))
    }

    /// Whether any relay can be heard.
    pub fn is_online(&self) -> bool {
        self.links.iter().any(|(_, link)| link.is_connected() && !link.is_silent())
    }

    /// Whether the client has tried enough relays in vain to say that it can reach none.
    pub fn have_dials_failed(&self) -> bool {
        self.entries.failed_dial_count >= REFUSAL_QUORUM
    }

    /// Returns when this client was last suspended, or had links of which all were silent.
    pub fn get_last_silence(&self) -> Instant {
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
            && entry.state == EntryState::Active
            // The link itself shows whether its relay is silent.
            && !self.health.has_symptom(now, &entry.name, |symptom| !symptom.is_silence())
            && !self.is_isolated(now, &entry.name)
    }

    /// Without `late_circuits`, it rates relays for a circuit that no stream waits for.
    pub fn create_risk_view<'a>(&'a self, now: Instant, late_circuits: Option<Vec<&'a [Name]>>) -> RiskView<'a> {
        let links = || self.links.iter().map(|(_, link)| (link, link.get_health(now)));
        let responsive = links().filter(|(_, health)| *health == LinkHealth::Responsive);
        let heard_entries: Vec<_> = responsive.map(|(link, _)| (&link.peer().name, link.last_received_at())).collect();
        let late = links().filter(|(_, health)| *health >= LinkHealth::Late).map(|(link, _)| &link.peer().name);
        let late_entries = late.filter(|name| heard_entries.iter().all(|(heard, _)| heard != name)).collect();
        let get_region = Box::new(|relay: &Name| self.get_region(relay));
        RiskView {
            now,
            get_region,
            regions: Default::default(),
            health: &self.health,
            heard_entries,
            isolated_entries: self
                .health
                .select_lists(now)
                .map(|(it, _)| it)
                .filter(|it| self.is_isolated(now, it))
                .collect(),
            late_entries,
            late_circuits,
        }
    }

    pub fn get_region(&self, relay: &Name) -> Option<&Name> {
        self.directory.get_relay_region(relay)
    }

    /// A single sample can be inflated by any amount, and relays of one region are equally near.
    pub fn get_relay_rtt(&self, relay: &Name) -> Duration {
        let region = self.get_region(relay);
        let links = self.links.iter().map(|(_, link)| link).filter(|link| self.get_region(&link.peer().name) == region);
        let measured = region.and_then(|region| self.entries.region_rtts.get(region)).copied();
        links.filter_map(Link::min_rtt).chain(measured).min().unwrap_or(UNKNOWN_RTT)
    }

    /// Returns the RTT of `link` with a healthy entry relay.
    pub fn estimate_access_rtt(&self, link: LinkId) -> Duration {
        self.links.get(link).and_then(|link| link.min_rtt()).unwrap_or(UNKNOWN_RTT) + self.get_access_delay()
    }

    /// Returns the delay in the access link's queue, which all links share.
    pub fn get_access_delay(&self) -> Duration {
        let links = self.links.iter().map(|(_, link)| link).filter(|link| !link.is_silent());
        links.filter_map(|link| Some(link.rtt().saturating_sub(link.min_rtt()?))).min().unwrap_or_default()
    }

    /// Returns since when pongs have come a second late and none in time. Dials, builds and queries would cross the same
    /// queue, and the clients behind it would keep it full with them. An outage delivers no late pong, and ends
    /// an overload once no link's silence can be a queue.
    pub fn get_overload_start(&self, now: Instant) -> Option<Instant> {
        let links = || self.links.iter().filter_map(|(_, link)| Some((link, link.get_latest_rtt()?)));
        // The lowest RTT of a link that was dialed through the queue includes it.
        let get_limit = |link: &Link<_>| {
            self.get_relay_rtt(&link.peer().name).min(MIN_REPLACEMENT_SILENCE) + MIN_REPLACEMENT_SILENCE
        };
        let has_timely_link = links().any(|(link, rtt)| rtt.max(link.get_ping_age(now)) < get_limit(link));
        // An idle link's last pong may have waited out an earlier outage.
        let newest = links().max_by_key(|(link, _)| link.get_answered_ping_time());
        let is_late = newest.is_some_and(|(link, rtt)| rtt >= get_limit(link));
        let start = self.entries.overload_start.or(is_late.then_some(now)).filter(|_| !has_timely_link)?;
        self.links.iter().any(|(_, link)| self.may_be_queued(now, link)).then_some(start)
    }

    fn may_be_queued(&self, now: Instant, link: &Link<CircuitKey>) -> bool {
        let rtt = self.links.iter().filter_map(|(_, link)| link.get_latest_rtt()).max().unwrap_or_default();
        let silence = link.get_ping_age(now).min(now - link.last_received_at());
        link.is_connected() && silence < QUEUE_SILENCE_FACTOR * rtt.min(MAX_QUEUE_RTT)
    }

    /// Whether the link still delivers through an overload, so that a circuit or a link beside it would gain nothing.
    pub fn is_link_queued(&self, now: Instant, id: LinkId) -> bool {
        self.get_overload_start(now).is_some() && self.links.get(id).is_some_and(|link| self.may_be_queued(now, link))
    }

    /// How long spare links and circuits wait after a failure, while the repeated data needs a full access link.
    pub fn get_drain_time(&self) -> Duration {
        DRAIN_FACTOR * self.get_access_delay()
    }

    fn rate_entry(&self, model: &PathModel<'_>, relay: &Name) -> PathCost {
        let cost = model.rate_entry(relay);
        PathCost { delay: cost.delay + self.get_relay_rtt(relay), ..cost }
    }

    /// Returns the best link for a new circuit.
    pub fn select_entry(&self, now: Instant, model: &PathModel<'_>) -> Option<LinkId> {
        self.select_entry_among(now, model, |_| true)
    }

    /// Like [`Self::select_entry`], for the links to the relays that `is_selected` accepts.
    pub fn select_entry_among(
        &self,
        now: Instant,
        model: &PathModel<'_>,
        is_selected: impl Fn(&Name) -> bool,
    ) -> Option<LinkId> {
        let is_usable = |entry: &&Entry| {
            matches!(self.get_health(now, entry.link), LinkHealth::Responsive | LinkHealth::Late)
                && is_selected(&entry.name)
        };
        let get_excess_delay = |entry: &Entry| self.links.get(entry.link)?.get_excess_delay(now);
        // The access link's queue delays all links alike.
        let lowest_excess = self.entries.list.iter().filter(is_usable).filter_map(get_excess_delay).min();
        let max_excess = lowest_excess.map(|excess| get_far_limit(excess) + self.jitter.margin());
        let best = self.entries.list.iter().filter(is_usable).min_by_key(|entry| {
            // Doubtful entries take turns, because the nearest may be one from which no path exists.
            let is_doubtful = !self.is_good(now, entry) || entry.is_late || get_excess_delay(entry) > max_excess;
            (
                self.has_faster_entry(now, entry.link),
                is_doubtful.then_some((entry.state == EntryState::Retiring, entry.is_late, entry.build_failed_at)),
                self.rate_entry(model, &entry.name),
            )
        });
        best.map(|entry| entry.link)
    }

    /// Returns a link that can answer a query.
    pub fn select_any_entry(&self, now: Instant) -> Option<LinkId> {
        self.select_entry(now, &self.create_model(now, Vec::new(), false, false))
    }

    pub fn set_heartbeat(&mut self, now: Instant, id: LinkId, interval: Duration) {
        if self.links.set_heartbeat_interval(id, interval, true) && interval == ACTIVE_HEARTBEAT {
            self.links.check_liveness(now, id);
        }
    }

    /// When one link's reply is late, pings the others, so that their state is known by the time it is declared silent.
    pub fn check_alternatives(&mut self, now: Instant) {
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

    pub fn check_all_links(&mut self, now: Instant) {
        self.entries.list.iter().for_each(|entry| self.links.check_liveness(now, entry.link));
    }

    pub fn get_overdue_time(&self) -> Instant {
        let links = self.entries.list.iter().filter(|entry| !entry.is_late).filter_map(|it| self.links.get(it.link));
        links.map(Link::overdue_at).min().unwrap_or(Instant::NEVER)
    }

    pub fn retire_entry(&mut self, id: LinkId) {
        self.entries.find_mut(id).into_iter().for_each(|entry| entry.state = EntryState::Retiring);
        self.request_tick();
    }

    pub fn create_model<'a>(
        &'a self,
        now: Instant,
        others: Vec<&'a Path>,
        avoids_regions: bool,
        is_urgent: bool,
    ) -> PathModel<'a> {
        let view = self.create_risk_view(now, is_urgent.then(Vec::new));
        let get_risk = move |entry: &_, relay: &_| view.rate_relay(entry, relay);
        PathModel::new(&self.directory, &self.statuses, others, avoids_regions, get_risk)
    }

    pub fn has_several_regions(&self) -> bool {
        self.directory.mesh().regions().nth(1).is_some()
    }

    /// Whether a relay that has accepted the credential can be heard.
    pub fn is_admitted(&self) -> bool {
        self.links.iter().any(|(_, link)| link.is_welcomed() && !link.is_silent())
    }

    /// Finds the best path from the entry relay of `link`.
    pub fn find_path(&self, model: &PathModel<'_>, link: LinkId, connector: &Name, rng: &mut impl Rng) -> Option<Path> {
        let entries: Vec<_> = self.entries.select_relays().collect();
        model.select_path(&self.links.get(link)?.peer().name, connector, &entries, rng)
    }
}
