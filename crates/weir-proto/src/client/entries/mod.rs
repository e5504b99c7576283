//! The client's links to entry relays.
//!
//! A client with sessions keeps two, in different regions if it can. The second carries the standby circuits, and
//! tells a failed relay from a failed access network: in the second case both links go silent.

mod dialing;
mod queries;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use weir_directory::Name;

use super::Client;
use crate::{
    Instant,
    endpoint::{CircuitKey, timeouts::UNKNOWN_RTT},
    link::{Link, LinkId},
    time::Backoff,
    wire::CloseReason,
};

/// For a link that carries streams.
const ACTIVE_HEARTBEAT: Duration = Duration::from_secs(1);
/// Below the idle timeout of nearly every NAT and proxy.
const IDLE_HEARTBEAT: Duration = Duration::from_secs(25);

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

    pub(super) fn retire_entry(&mut self, id: LinkId) {
        if let Some(entry) = self.entries.find_mut(id).filter(|entry| !entry.is_retiring) {
            entry.is_retiring = true;
            self.request_tick();
        }
    }
}
