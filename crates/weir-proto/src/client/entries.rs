//! The client's links to entry relays.
//!
//! A client with sessions keeps two, in different regions if it can. The second carries the standby circuits, and
//! tells a failed relay from a failed access network: in the second case both links go silent.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::RngExt;
use weir_directory::{Directory, DirectoryError, Name, Scope, path::draw_load_cost};

use super::Client;
use crate::{
    Instant,
    endpoint::{
        CircuitKey,
        timeouts::{DIAL_TIMEOUT, UNKNOWN_RTT},
    },
    link::{Dial, Link, LinkId, LinkOptions, credit::CreditPolicy},
    relay::{MAX_GOSSIP_SIZE, insert_statuses},
    time::Backoff,
    wire::{CloseReason, Gossip},
};

/// For a link that carries streams.
const ACTIVE_HEARTBEAT: Duration = Duration::from_secs(1);
/// Below the idle timeout of nearly every NAT and proxy.
const IDLE_HEARTBEAT: Duration = Duration::from_secs(25);
const MIN_DIAL_STAGGER: Duration = Duration::from_millis(300);
/// For one relay. Whatever made a new link unnecessary would otherwise do so again, once per handshake.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
/// Shorter than the time that a standby waits for an entry of its own.
const REPLACEMENT_SPREAD: Duration = Duration::from_millis(1500);
const MAX_CONCURRENT_DIALS: usize = 4;
const MAX_ENTRY_COUNT: usize = 8;
const STATUS_MAX_AGE: Duration = Duration::from_secs(30);
const MAX_SITES_PER_QUERY: usize = 8;
const UNREACHABLE_PENALTY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Entries {
    list: Vec<Entry>,
    backoffs: BTreeMap<Name, Backoff>,
    region_rtts: BTreeMap<Name, Duration>,
    next_dial_at: Instant,
    recent_dials: Vec<(Name, Instant)>,
    /// Spreads the TLS handshakes of a failed relay's clients. See [`Client::is_replacement_deferred`].
    replace_at: Instant,
    /// Spaces the dials for a better entry relay, since the new link may turn out to be no better.
    improvement_backoff: Backoff,
    /// The RTT of the last link that worked.
    last_rtt: Duration,
    /// The last two relays whose links went silent, and when.
    silent_relays: [Option<(Name, Instant)>; 2],
}

struct Entry {
    link: LinkId,
    name: Name,
    /// The relay is draining, or better ones are in use. Sessions move off, and then the link closes.
    is_retiring: bool,
    /// The alternatives have been pinged because this link's reply is late.
    is_overdue: bool,
    build_failed_at: Instant,
    /// When another relay last said that it cannot reach this one.
    failure_reported_at: Instant,
    answered_sites: BTreeMap<Name, Instant>,
    /// The sites of the query that awaits its answer, and when it was sent.
    sent_query: Option<(Vec<Name>, Instant)>,
    next_query: Option<BTreeSet<Name>>,
}

impl Entries {
    pub fn clear_backoffs(&mut self) {
        self.backoffs.clear();
    }

    fn find(&self, link: LinkId) -> Option<&Entry> {
        self.list.iter().find(|entry| entry.link == link)
    }

    fn find_mut(&mut self, link: LinkId) -> Option<&mut Entry> {
        self.list.iter_mut().find(|entry| entry.link == link)
    }

    pub fn contains_relay(&self, name: &Name) -> bool {
        self.list.iter().any(|entry| entry.name == *name)
    }

    pub fn is_retiring(&self, link: LinkId) -> bool {
        self.find(link).is_none_or(|entry| entry.is_retiring)
    }

    /// Asks the entry relay for the statuses of `site`, unless its last answer is recent.
    pub fn request_statuses(&mut self, now: Instant, link: LinkId, site: &Name) {
        if let Some(entry) = self.find_mut(link)
            && entry.answered_sites.get(site).is_none_or(|&answered_at| now - answered_at > STATUS_MAX_AGE)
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

    pub fn is_awaiting_statuses(&self, link: LinkId, site: &Name) -> bool {
        self.find(link).is_some_and(|entry| {
            entry.sent_query.as_ref().is_some_and(|(sites, _)| sites.contains(site))
                || entry.next_query.as_ref().is_some_and(|sites| sites.contains(site))
        })
    }

    pub fn record_build_failure(&mut self, now: Instant, link: LinkId) {
        if let Some(entry) = self.find_mut(link) {
            entry.build_failed_at = now;
        }
    }

    pub fn record_failure_report(&mut self, now: Instant, relay: &Name) {
        self.list.iter_mut().filter(|entry| entry.name == *relay).for_each(|entry| entry.failure_reported_at = now);
    }

    pub fn get_failure_report_time(&self, link: LinkId) -> Instant {
        self.find(link).map_or(Instant::ZERO, |entry| entry.failure_reported_at)
    }

    pub fn record_silence(&mut self, now: Instant, relay: &Name) {
        if self.silent_relays[0].as_ref().is_some_and(|(last, _)| last != relay) {
            self.silent_relays.swap(0, 1);
        }
        self.silent_relays[0] = Some((relay.clone(), now));
    }

    pub fn invalidate_statuses(&mut self, site: &Name) {
        for entry in &mut self.list {
            entry.answered_sites.remove(site);
        }
    }
}

/// Whether `candidate` is lower by more than measurements vary.
pub(super) fn is_clearly_lower(candidate: Duration, current: Duration) -> bool {
    candidate * 6 / 5 + Duration::from_millis(5) < current
}

impl Client {
    /// The driver measures these when it starts and when the client has been offline.
    pub fn set_region_rtts(&mut self, region_rtts: BTreeMap<Name, Duration>) {
        (self.entries.region_rtts, self.entries.improvement_backoff) = (region_rtts, Backoff::default());
        self.request_tick();
    }

    pub(super) fn is_link_usable(&self, id: LinkId) -> bool {
        self.links.get(id).is_some_and(|link| link.is_connected() && !link.is_silent())
    }

    /// Whether any relay can be heard.
    pub fn is_online(&self) -> bool {
        self.entries.list.iter().any(|entry| self.is_link_usable(entry.link))
    }

    fn is_preferred(&self, now: Instant, entry: &Entry) -> bool {
        self.is_link_usable(entry.link) && !entry.is_retiring && !self.is_penalized(now, &entry.name)
    }

    /// The entry relays whose reply is late on all their links.
    pub(super) fn select_unresponsive_entries(&self, now: Instant) -> Vec<Name> {
        let links = self.links.iter().map(|(_, link)| link).filter(|link| link.is_connected());
        let (late, timely): (Vec<_>, Vec<_>) = links.partition(|link| link.is_overdue(now));
        let names = late.into_iter().map(|link| link.peer().name.clone());
        names.filter(|name| timely.iter().all(|link| link.peer().name != *name)).collect()
    }

    /// Whether this client's own network failed at `time`: links to two relays have gone silent since, or two or more
    /// links existed then and none of them answers.
    pub(super) fn have_links_failed(&self, now: Instant, time: Instant) -> bool {
        let links = self.links.iter().map(|(_, link)| link).filter(|it| it.is_welcomed() && it.created_at() < time);
        let links: Vec<_> = links.collect();
        // All links share the access link's queue, which only the busy ones have measured.
        let longest_rtt = links.iter().map(|link| link.rtt()).max().unwrap_or_default();
        let is_late = |link: &&Link<_>| link.is_silent() || link.is_overdue(now - (longest_rtt - link.rtt()));
        self.entries.silent_relays.iter().all(|it| it.as_ref().is_some_and(|&(_, silent_at)| silent_at > time))
            || (links.len() >= 2 && links.iter().all(is_late))
    }

    /// Whether the link's reply is late, and another link has been heard since.
    pub(super) fn is_link_failing(&self, now: Instant, id: LinkId) -> bool {
        let overdue_at = self.links.get(id).map_or(Instant::NEVER, Link::overdue_at);
        let is_heard = |link: &Link<_>| link.last_received_at() >= overdue_at && !link.is_overdue(now);
        let mut others = self.entries.list.iter().filter(|it| self.is_link_usable(it.link) && !it.is_retiring);
        others.any(|entry| self.links.get(entry.link).is_some_and(is_heard))
    }

    pub(super) fn get_region(&self, relay: &Name) -> Option<&Name> {
        self.directory.get_relay_region(relay)
    }

    fn get_region_rtt(&self, relay: &Name) -> Duration {
        self.get_region(relay).and_then(|region| self.entries.region_rtts.get(region)).copied().unwrap_or(UNKNOWN_RTT)
    }

    pub(super) fn get_entry_rtt(&self, id: LinkId) -> Duration {
        self.links.get(id).map_or(UNKNOWN_RTT, |link| link.min_rtt().unwrap_or(self.get_region_rtt(&link.peer().name)))
    }

    /// Returns the best link for a new circuit, and whether it avoids all of `avoided_relays`.
    pub(super) fn select_entry(&self, now: Instant, avoided_relays: &[Name]) -> Option<(LinkId, bool)> {
        let usable = self.entries.list.iter().filter(|entry| self.is_link_usable(entry.link));
        let best = usable.min_by_key(|entry| {
            let is_doubtful = !self.is_preferred(now, entry) || entry.is_overdue;
            // Doubtful entries take turns, because the nearest may be one from which no path exists.
            let doubt = is_doubtful.then_some((entry.is_retiring, entry.is_overdue, entry.build_failed_at));
            (doubt, avoided_relays.contains(&entry.name), self.get_entry_rtt(entry.link))
        })?;
        Some((best.link, !avoided_relays.contains(&best.name)))
    }

    /// Returns whether nothing is in progress.
    pub(super) fn maintain_entries(&mut self, now: Instant) -> bool {
        let needed_count = if self.sessions.is_empty() { 1 } else { 2 };
        self.retire_surplus_entries(now, needed_count);
        let preferred: Vec<_> = self.entries.list.iter().filter(|entry| self.is_preferred(now, entry)).collect();
        let nearest = preferred.iter().min_by_key(|entry| self.get_region_rtt(&entry.name));
        let nearest_region = nearest.and_then(|entry| self.get_region(&entry.name)).cloned();
        // The second entry counts too: a failover moves the sessions to it.
        let farthest_rtt = preferred.iter().map(|entry| self.get_region_rtt(&entry.name)).max().unwrap_or_default();
        let shares_region =
            matches!(preferred[..], [first, second] if self.get_region(&first.name) == self.get_region(&second.name));
        let is_short = preferred.len() < needed_count;
        let is_better = |region: &Name, rtt: Duration| {
            Some(region) != nearest_region.as_ref() && (shares_region || is_clearly_lower(rtt, farthest_rtt))
        };
        let dials: Vec<_> = self.entries.list.iter().map(|it| it.link).filter(|&id| self.is_dialing(id)).collect();
        let has_nearer_region = self.entries.region_rtts.iter().any(|(region, &rtt)| is_better(region, rtt));
        let has_other_region = shares_region && self.directory.contents().regions.iter().nth(1).is_some();
        if !is_short && !has_nearer_region && !has_other_region {
            dials.iter().for_each(|&id| self.links.close(id, CloseReason::Idle));
            return self.entries.list.len() == needed_count;
        }
        let max_dial_count = if is_short { MAX_CONCURRENT_DIALS } else { 1 };
        let is_improvement = |client: &Self, name: &Name| {
            let is_better = client.get_region(name).is_some_and(|it| is_better(it, client.get_region_rtt(name)));
            is_short || (is_better && !client.is_penalized(now, name))
        };
        if dials.len() < max_dial_count
            && (is_short || self.entries.improvement_backoff.is_due(now))
            && (preferred.is_empty() || !self.is_replacement_deferred(now))
            && (dials.is_empty() || now >= self.entries.next_dial_at)
            && let Some(name) = self.select_relay_to_dial(now, is_improvement)
        {
            if !is_short {
                let (first, longest) = (Duration::from_secs(1), Duration::from_secs(120));
                self.entries.improvement_backoff.record_failure(now, first, longest, &mut self.rng);
            }
            self.dial_entry(now, name);
            return false;
        }
        !is_short && dials.is_empty()
    }

    /// A lost entry is replaced at leisure while another answers and no session waits for a build.
    fn is_replacement_deferred(&self, now: Instant) -> bool {
        let has_circuit = |key| {
            !self.is_build_urgent(key) || self.sessions[key].spare.is_some_and(|spare| self.is_circuit_usable(spare))
        };
        now < self.entries.replace_at
            && self.entries.list.iter().any(|entry| self.is_preferred(now, entry) && !entry.is_overdue)
            && self.sessions.keys().all(has_circuit)
    }

    pub(super) fn defer_replacement(&mut self, now: Instant) {
        self.entries.replace_at = now + REPLACEMENT_SPREAD.mul_f64(self.rng.random());
    }

    fn is_dialing(&self, id: LinkId) -> bool {
        self.links.get(id).is_some_and(|link| !link.is_connected())
    }

    fn retire_surplus_entries(&mut self, now: Instant, needed_count: usize) {
        let mut preferred: Vec<_> = self.entries.list.iter().filter(|entry| self.is_preferred(now, entry)).collect();
        // A link that carries circuits gets a margin, so that noise moves nothing.
        preferred.sort_by_key(|entry| {
            // A single sample can be inflated by any amount, and relays of one region are equally near.
            let region = self.get_region(&entry.name);
            let neighbors = self.entries.list.iter().filter(|other| self.get_region(&other.name) == region);
            let rtt = neighbors.fold(Duration::MAX, |rtt, other| rtt.min(self.get_entry_rtt(other.link)));
            let is_used = self.links.get(entry.link).is_some_and(|link| link.circuit_count() > 0);
            if is_used { rtt } else { rtt * 6 / 5 + Duration::from_millis(4) }
        });
        if let Some((nearest, others)) = preferred.split_first_mut() {
            others.sort_by_key(|entry| self.get_region(&entry.name) == self.get_region(&nearest.name));
        }
        let has_enough = preferred.len() >= needed_count;
        let kept: Vec<_> = preferred.iter().take(needed_count).map(|entry| entry.link).collect();
        let surplus: Vec<_> = preferred.iter().skip(needed_count).map(|entry| entry.link).collect();
        let is_crowded = self.entries.list.len() >= MAX_ENTRY_COUNT;
        for entry in &mut self.entries.list {
            let Some(link) = self.links.get(entry.link).filter(|link| link.is_connected()) else { continue };
            let is_listed = self.directory.get_node(entry.name.as_str()).is_some();
            // An idle client pays for one connection only, so a link that has gained a second one is replaced.
            entry.is_retiring |=
                surplus.contains(&entry.link) || (self.sessions.is_empty() && link.has_bulk_connection());
            let is_unneeded = entry.is_retiring || ((has_enough || is_crowded) && !kept.contains(&entry.link));
            if !is_listed || (is_unneeded && link.circuit_count() == 0) {
                self.links.close(entry.link, CloseReason::Idle);
            }
        }
    }

    fn select_relay_to_dial(&mut self, now: Instant, is_acceptable: impl Fn(&Self, &Name) -> bool) -> Option<Name> {
        let directory = self.directory.clone();
        let working =
            self.entries.list.iter().filter(|entry| self.links.get(entry.link).is_some_and(|link| !link.is_silent()));
        let working: Vec<_> = working.map(|entry| entry.name.clone()).collect();
        let active_paths = self.sessions.keys().take(16).filter_map(|key| self.get_active_path(key));
        let relays_in_use: BTreeSet<_> = active_paths.flat_map(|path| path.relays.clone()).collect();
        self.entries.recent_dials.retain(|&(_, dialed_at)| now - dialed_at < MIN_REDIAL_INTERVAL);
        let mut best = None;
        for (name, relay) in directory.enrolled_relays() {
            if working.contains(name)
                || self.entries.recent_dials.iter().any(|(dialed, _)| dialed == name)
                || self.entries.backoffs.get(name).is_some_and(|backoff| !backoff.is_due(now))
                || !is_acceptable(self, name)
            {
                continue;
            }
            let load_percent = self.statuses.get(name.as_str()).map_or(0, |status| status.load_percent);
            let rank = (
                self.is_penalized(now, name) || self.entries.contains_relay(name),
                relays_in_use.contains(name),
                working.iter().any(|other| self.get_region(other) == Some(&relay.region)),
                self.get_region_rtt(name) + draw_load_cost(load_percent, &mut self.rng),
            );
            if best.as_ref().is_none_or(|(best_rank, _)| rank < *best_rank) {
                best = Some((rank, name));
            }
        }
        best.map(|(_, name)| name.clone())
    }

    fn dial_entry(&mut self, now: Instant, name: Name) {
        let Some(dial) = Dial::new(&self.directory, &name, None, DIAL_TIMEOUT) else { return };
        let options = LinkOptions {
            credit: CreditPolicy::for_endpoint(),
            heartbeat_interval: IDLE_HEARTBEAT,
            silence_grace: self.config.roaming_timeout.max(Duration::from_secs(1)),
            max_gossip_size: MAX_GOSSIP_SIZE,
            tuning: self.config.tuning,
        };
        // TCP and TLS take two round trips. A relay that needs much longer is raced by another.
        self.entries.next_dial_at = now + MIN_DIAL_STAGGER.max(self.entries.last_rtt * 5 / 2).min(2 * ACTIVE_HEARTBEAT);
        self.entries.recent_dials.push((name.clone(), now));
        self.entries.list.push(Entry {
            link: self.links.dial(now, dial, options),
            name,
            is_retiring: false,
            is_overdue: false,
            build_failed_at: Instant::ZERO,
            failure_reported_at: Instant::ZERO,
            answered_sites: BTreeMap::new(),
            sent_query: None,
            next_query: Some(BTreeSet::new()),
        });
    }

    pub(super) fn update_heartbeats(&mut self) {
        let mut active_links = Vec::new();
        for session in self.engine.sessions.values().filter(|session| !session.streams.is_empty()) {
            let link = session.circuit.map(|circuit| self.engine.circuits[circuit].attachment.link);
            active_links.extend(link.filter(|link| !active_links.contains(link)));
        }
        for entry in &self.entries.list {
            let interval = if active_links.contains(&entry.link) { ACTIVE_HEARTBEAT } else { IDLE_HEARTBEAT };
            self.links.set_heartbeat_interval(entry.link, interval, true);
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
        let mut has_become_overdue = false;
        for entry in &mut self.entries.list {
            let is_overdue = self.links.get(entry.link).is_some_and(|link| link.is_overdue(now));
            has_become_overdue |= !std::mem::replace(&mut entry.is_overdue, is_overdue) && is_overdue;
        }
        if has_become_overdue {
            self.check_all_links(now);
        }
    }

    /// Pings every link. The driver calls this when the machine wakes from sleep.
    pub fn check_all_links(&mut self, now: Instant) {
        self.entries.list.iter().for_each(|entry| self.links.check_liveness(now, entry.link));
    }

    pub(super) fn get_overdue_time(&self) -> Instant {
        let links = self.entries.list.iter().filter(|entry| !entry.is_overdue).filter_map(|it| self.links.get(it.link));
        links.map(Link::overdue_at).min().unwrap_or(Instant::NEVER)
    }

    pub(super) fn handle_welcome(&mut self, id: LinkId) {
        if let Some(entry) = self.entries.find(id) {
            tracing::info!(event = "relay_connected", relay = %entry.name);
            self.entries.backoffs.remove(&entry.name.clone());
        }
        self.refusal = None;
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
        if reason == CloseReason::Idle && !is_remote {
            return;
        }
        if link.is_connected() {
            tracing::warn!(event = "link_closed", peer = %name, %reason, is_remote, circuits = link.circuit_count());
            self.check_all_links(now);
            self.defer_replacement(now);
        }
        // Without streams to hold, an offline client has no reason to retry quickly.
        let longest = Duration::from_secs(if self.sessions.is_empty() { 30 } else { 2 });
        let backoff = self.entries.backoffs.entry(name.clone()).or_default();
        backoff.record_failure(now, Duration::from_millis(200), longest, &mut self.rng);
        match reason {
            CloseReason::Unavailable { retry_after_ms } => {
                backoff.postpone(now, Duration::from_millis(retry_after_ms.min(10_000).into()), &mut self.rng);
            }
            CloseReason::Refused(error) => {
                backoff.postpone(now, Duration::from_secs(5), &mut self.rng);
                self.refusal = Some(error);
            }
            _ => {}
        }
    }

    /// A user is waiting, so relays that failed long ago are tried again at once.
    pub(super) fn shorten_backoffs(&mut self, now: Instant) {
        if !self.is_online() && self.refusal.is_none() {
            self.entries.backoffs.retain(|_, backoff| backoff.is_due(now + Duration::from_secs(2)));
        }
    }

    pub(super) fn send_queries(&mut self, now: Instant) {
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

    pub(super) fn handle_gossip(&mut self, now: Instant, id: LinkId, mut gossip: Gossip) {
        if let Some(update) = gossip.update.take() {
            match Directory::apply_update(Some(&self.directory), &self.identity.chain, Scope::Public, update) {
                Ok(directory) => self.directory = Arc::new(directory),
                Err(DirectoryError::NotNewer { .. }) => {}
                Err(error) => tracing::warn!(event = "directory_refused", %error),
            }
        }
        insert_statuses(&mut self.statuses, &self.directory, &mut gossip, now);
        for name in &gossip.unreachable_relays {
            self.entries.record_failure_report(now, name);
            // This client has its own evidence about its entry relays.
            if self.directory.get_node(name.as_str()).is_some() && !self.entries.contains_relay(name) {
                self.penalize(name, now + UNREACHABLE_PENALTY);
            }
        }
        (self.groups, self.relay_clock) = (gossip.groups, Some((gossip.unix_time, now)));
        self.entries.last_rtt = self.links.get(id).and_then(Link::min_rtt).unwrap_or(self.entries.last_rtt);
        let Some(entry) = self.entries.find_mut(id) else { return };
        entry.is_retiring |= gossip.is_draining;
        if let Some((sites, sent_at)) = entry.sent_query.take() {
            entry.answered_sites.extend(sites.into_iter().map(|site| (site, now)));
            self.resolve_streams(now, sent_at);
        }
        self.continue_waiting_builds(now, id);
    }

    pub(super) fn retire_entry(&mut self, id: LinkId) {
        if let Some(entry) = self.entries.find_mut(id).filter(|entry| !entry.is_retiring) {
            entry.is_retiring = true;
            self.request_tick();
        }
    }
}
