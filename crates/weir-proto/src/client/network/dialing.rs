//! Dials entry relays until the client has enough links, and closes the links that it does not need.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{Rng, RngExt};
use weir_directory::{
    Name,
    path::{Path, PathCost, PathModel, draw_load_cost, is_clearly_lower},
};

use super::{
    Entry, EntryState, IDLE_HEARTBEAT, Network,
    lookups::OFFLINE_TIMEOUT,
    search::{Candidate, Search},
};
use crate::{
    Instant,
    client::{TIMEOUT_CHECK_INTERVAL, budget::Priority, health::Symptom},
    endpoint::{
        CircuitKey,
        timeouts::{RESUME_TIMEOUT, UNKNOWN_RTT},
    },
    gossip::MAX_GOSSIP_SIZE,
    link::{Dial, Link, LinkHealth, LinkId, LinkOptions, credit::CreditPolicy},
    timeouts::CLIENT_LINK_TIMEOUT,
    wire::CloseReason,
};

/// The bounds of [`Network::get_dial_time`].
const MIN_DIAL_TIME: Duration = Duration::from_millis(300);
pub(in crate::client) const MAX_DIAL_TIME: Duration = Duration::from_secs(2);
/// A relay is dialed again beside a dial of this age and four round trips, which waits out doubled TCP timeouts.
const STALE_DIAL_AGE: Duration = Duration::from_secs(3);
const MAX_REPLACEMENT_DELAY: Duration = Duration::from_millis(1500);
/// Bounds how far pending dials lengthen the wait before the next.
const MAX_DIAL_TIME_FACTOR: usize = 4;
const MAX_DIAL_COUNT: usize = 12;
/// Of the token that a dial has taken from the budget. A refused connection has cost no handshake.
const REFUSED_DIAL_REFUND: f64 = 0.5;
/// A relay's `retry_after_ms` is not authenticated. A refusal of the credential counts as half of this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Sessions share links, so beyond this many they make do with those that exist.
const MAX_RESPONSIVE_COUNT: usize = 4;
pub(super) const MAX_LINK_COUNT: usize = 8;
/// A link that was dialed for a session gets this long to receive its circuit.
const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(3);

/// What the sessions need of the links.
#[derive(Debug, Clone, Copy)]
pub(in crate::client) struct LinkDemand<'a> {
    pub has_sessions: bool,
    /// A session has no subflow that can carry it.
    pub is_urgent: bool,
    /// Streams are interrupted.
    pub has_outage: bool,
    /// A preferred path, which a further entry relay should avoid.
    pub path: Option<&'a Path>,
}

impl Network {
    /// Keeps one link, or two while there are sessions. Returns when to check again.
    pub(in crate::client) fn maintain_entries(&mut self, now: Instant, demand: LinkDemand<'_>) -> Instant {
        if !self.is_online() && self.links.iter().any(|(_, link)| link.is_connected()) {
            self.entries.silent_at = now;
        }
        self.entries.overload_start = self.get_overload_start(now);
        // The pong that has waited out an outage is followed by a timely one before this counts.
        let overload_time = self.entries.overload_start.map_or(Duration::ZERO, |start| now - (start + MAX_DIAL_TIME));
        self.attempts.record_delay(now, overload_time, &mut self.rng);
        self.jitter.record_lateness(now, overload_time);
        let kept_count = if !demand.has_sessions && !self.lookups.second_link_demand.is_running(now) { 1 } else { 2 };
        let has_surplus = self.close_unused_links(now, kept_count, demand);
        let has_late_link = self.links.iter().any(|(_, link)| link.get_health(now) == LinkHealth::Late);
        let check_at = if has_late_link { self.jitter.get_poll_time(now) } else { now + TIMEOUT_CHECK_INTERVAL };
        let good: Vec<_> = self.entries.list.iter().filter(|it| self.is_good(now, it)).map(|it| &it.name).collect();
        if good.len() < if self.attempts.is_congested(now) { 1 } else { kept_count } {
            return check_at.min(self.continue_search(now, !good.is_empty(), demand));
        }
        let nearest = good.into_iter().min_by_key(|name| self.get_relay_rtt(name));
        self.entries.home_region = nearest.and_then(|name| self.get_region(name)).cloned();
        self.entries.search = Search::default();
        let unrequested: Vec<_> =
            self.select_dials().filter(|(it, _)| !it.is_requested).map(|(it, _)| it.link).collect();
        unrequested.into_iter().for_each(|id| self.links.close(id, CloseReason::Idle));
        if has_surplus || self.links.iter().any(|(_, link)| link.get_health(now) != LinkHealth::Responsive) {
            return check_at;
        }
        if !demand.has_sessions {
            self.improve_idle_entry(now);
        }
        Instant::NEVER
    }

    /// The dial from before the first measurement went to a random region. It starts again if that costs little.
    pub(super) fn cancel_uninformed_dial(&mut self, region_rtts: &BTreeMap<Name, Duration>) {
        let nearest = region_rtts.iter().min_by_key(|(_, rtt)| **rtt).filter(|(_, rtt)| 2 * **rtt < MIN_DIAL_TIME / 3);
        if let (Some((region, _)), [entry]) = (nearest, &self.entries.list[..])
            && self.select_dials().next().is_some()
            && self.get_region(&entry.name) != Some(region)
        {
            self.links.close(entry.link, CloseReason::Idle);
            (self.entries.search, self.entries.dialed_at) = Default::default();
        }
    }

    /// Iterates over the pending dials, oldest first.
    fn select_dials(&self) -> impl Iterator<Item = (&Entry, &Link<CircuitKey>)> {
        self.entries.list.iter().filter_map(|it| Some((it, self.links.get(it.link).filter(|it| !it.is_connected())?)))
    }

    /// Starts the next dial if it is due. Returns when the one after may be.
    fn continue_search(&mut self, now: Instant, has_good_link: bool, demand: LinkDemand<'_>) -> Instant {
        let priority = match has_good_link {
            true => Priority::Spare,
            false if !demand.has_sessions && !self.entries.user_demand.is_running(now) => Priority::Idle,
            false => Priority::Urgent,
        };
        let due_at =
            self.get_next_dial_time(now, has_good_link, demand).max(self.attempts.get_ready_time(now, priority));
        if now < due_at {
            return due_at;
        }
        let mut rng = self.fork_rng();
        let model = self.create_model(now, Vec::from_iter(demand.path), false, !has_good_link);
        let candidates = self.list_candidates(now, &model, &mut rng);
        let selected = self.entries.search.select_candidate(candidates.into_iter());
        let Some((name, region)) = selected.map(|it| (it.name.clone(), it.region.clone())) else {
            drop(model);
            return now + MIN_DIAL_TIME;
        };
        drop(model);
        self.entries.search.record_dial(&name, &region);
        self.entries.dialed_at = now;
        // The oldest dial runs until its own timeout, as a slow network needs.
        let dials: Vec<_> = self.select_dials().map(|(entry, _)| entry.link).collect();
        if dials.len() >= MAX_DIAL_COUNT {
            self.links.close(dials[1], CloseReason::Idle);
        }
        self.attempts.spend_tokens(now, priority, 1.0, &mut self.rng);
        self.dial_entry(now, name, !has_good_link);
        self.get_next_dial_time(now, has_good_link, demand)
    }

    /// A dial is raced once it is late. Two start together when every link has gone silent without a queue, since a region
    /// or this client's address may be the cause.
    fn get_next_dial_time(&self, now: Instant, has_good_link: bool, demand: LinkDemand<'_>) -> Instant {
        let has_lost_link = self.entries.list.iter().any(|entry| self.is_link_lost(now, entry.link));
        let is_paired =
            has_lost_link && !has_good_link && demand.has_sessions && self.get_access_delay() < MIN_DIAL_TIME;
        let start_times: Vec<_> = self.select_dials().map(|(_, link)| link.created_at()).collect();
        // Behind a queue or on a path of unknown length, each further handshake would delay the pending ones.
        let is_cautious = has_good_link || self.entries.last_rtt.is_zero();
        let factor = if is_cautious { start_times.len().saturating_sub(1).clamp(1, MAX_DIAL_TIME_FACTOR) } else { 1 };
        let timeout = self.get_dial_time() * factor as u32
            + 4 * self.get_access_delay()
            + self.jitter.margin()
            + self.attempts.get_delay(now);
        let late_at = start_times.into_iter().nth_back(is_paired.into()).map_or(Instant::ZERO, |time| time + timeout);
        let may_defer = has_good_link && (self.entries.restart.is_running(now) || !demand.is_urgent);
        // Refusals without a round trip, as from a stopped proxy, would otherwise empty the budget at once.
        let late_at = late_at.max(if is_paired { Instant::ZERO } else { self.entries.dialed_at + MIN_DIAL_TIME / 3 });
        let late_at = late_at.max(self.get_overload_dial_time(now));
        // A dial to a relay that has just restarted waits in a queue, to which each further one would add.
        let is_queued = self.select_dials().any(|(entry, _)| self.is_home(&entry.name));
        let late_at = late_at.max(if is_queued { self.entries.restart.expires_at() } else { Instant::ZERO });
        if may_defer { late_at.max(self.entries.replacement_delay.expires_at()) } else { late_at }
    }

    /// During an overload, the intervals between dials double, in case other relays are faster. They are shorter while
    /// nothing arrives, since the client may have moved to another network. A client with no link to stay on does not wait.
    fn get_overload_dial_time(&self, now: Instant) -> Instant {
        let may_stay = |entry: &Entry| {
            entry.state == EntryState::Active
                && !self.is_isolated(now, &entry.name)
                && self.is_link_queued(now, entry.link)
        };
        if !self.entries.list.iter().any(may_stay) {
            return Instant::ZERO;
        }
        let dialed_at = self.entries.dialed_at;
        let Some(start) = self.entries.overload_start.filter(|&start| start < dialed_at) else { return Instant::ZERO };
        let interval = CLIENT_LINK_TIMEOUT.min(dialed_at - start);
        let links = self.links.iter().map(|(_, link)| link).filter(|link| link.is_connected());
        let quiet_since = links.map(Link::last_received_at).fold(dialed_at, Instant::max);
        (dialed_at + interval).min(quiet_since + interval / 2)
    }

    fn is_home(&self, relay: &Name) -> bool {
        let nearest_region = self.entries.region_rtts.iter().min_by_key(|(_, rtt)| **rtt).map(|(region, _)| region);
        self.entries.home_region.as_ref().or(nearest_region) == self.get_region(relay)
    }

    /// A lost entry is replaced at a random time while another answers, which spreads a failed relay's TLS handshakes.
    pub(in crate::client) fn defer_replacement(&mut self, now: Instant) {
        let delay = MAX_REPLACEMENT_DELAY.mul_f64(self.rng.random()) + self.get_drain_time();
        self.entries.replacement_delay.set(now + delay);
    }

    /// How long a dial may take before it is late. TCP and TLS take two round trips.
    fn get_dial_time(&self) -> Duration {
        (self.entries.last_rtt * 5 / 2).clamp(MIN_DIAL_TIME, MAX_DIAL_TIME)
    }

    fn estimate_dial_rtt(&self) -> Duration {
        if self.entries.last_rtt.is_zero() { UNKNOWN_RTT } else { self.entries.last_rtt }
    }

    /// How long after a request it takes to start a dial beside the pending ones, and to finish it.
    pub(in crate::client) fn get_redial_time(&self) -> Duration {
        self.select_dials().next().map_or(Duration::ZERO, |_| STALE_DIAL_AGE + 6 * self.estimate_dial_rtt())
    }

    /// Lists the relays that may be dialed now.
    fn list_candidates(&self, now: Instant, model: &PathModel<'_>, rng: &mut impl Rng) -> Vec<Candidate<'_>> {
        let is_online = self.links.iter().any(|(_, link)| link.get_health(now) == LinkHealth::Responsive);
        let stale_age = STALE_DIAL_AGE + 4 * self.estimate_dial_rtt() + self.attempts.get_delay(now);
        let has_failed = |entry: &Entry| match self.links.get(entry.link) {
            Some(link) if !link.is_connected() => now - link.created_at() > stale_age,
            _ => self.is_link_lost(now, entry.link),
        };
        let relays = self.directory.enrolled_relays().filter(|(name, _)| self.health.is_dial_due(now, name));
        let candidates = relays.filter_map(|(name, relay)| {
            let mut entries =
                self.entries.list.iter().filter(|it| it.name == *name && it.state != EntryState::Superseded);
            let load_percent = self.statuses.get(name.as_str()).map_or(0, |status| status.load_percent);
            let PathCost { risk, delay } = self.rate_entry(model, name);
            // A client that hears no relay needs one that its network reaches, whatever circuits have met there.
            let is_avoided = is_online && risk.failed_count + risk.suspect_count > 0;
            entries.clone().all(has_failed).then(|| Candidate {
                name,
                region: &relay.region,
                is_home: self.is_home(name) && !is_avoided,
                has_failed: entries.next().is_some() || self.health.has_dial_failed(name),
                cost: PathCost { risk, delay: delay + draw_load_cost(load_percent, rng) },
            })
        });
        candidates.collect()
    }

    /// Sessions find better entries by themselves. Without any, the first circuit should not start far away.
    fn improve_idle_entry(&mut self, now: Instant) {
        let Some(link) = self.select_any_entry(now).filter(|_| self.entries.improvement_backoff.is_due(now)) else {
            return;
        };
        let mut rng = self.fork_rng();
        let name = self.find_better_entry(now, &self.create_model(now, Vec::new(), false, false), link, &mut rng);
        if let Some(name) = name {
            let [first, longest] = [1, 120].map(Duration::from_secs);
            self.entries.improvement_backoff.record_failure(now, first, longest, &mut rng);
            self.request_entry(now, &name);
        }
    }

    /// Returns a relay that would be a clearly better entry than that of `link`, and is being dialed or could be.
    pub(in crate::client) fn find_better_entry(
        &self,
        now: Instant,
        model: &PathModel<'_>,
        link: LinkId,
        rng: &mut impl Rng,
    ) -> Option<Name> {
        let current = self.rate_entry(model, &self.links.get(link)?.peer().name);
        let mut dialed = self.select_dials().map(|(entry, _)| &entry.name);
        if let Some(name) = dialed.find(|name| self.rate_entry(model, name).is_clearly_lower(&current)) {
            return Some(name.clone());
        }
        let is_nearest = self.entries.region_rtts.values().all(|&rtt| !is_clearly_lower(rtt, current.delay));
        // Under jitter, the last one is only for a way around a failure or a detour.
        let is_optional = is_nearest && current.risk.failure_overlap == 0 && current.risk.failed_count == 0;
        let max_count = MAX_RESPONSIVE_COUNT - usize::from(is_optional && !self.jitter.margin().is_zero());
        let is_crowded = self.entries.list.iter().filter(|it| self.is_good(now, it)).count() >= max_count;
        if (is_nearest && current.risk == Default::default()) || is_crowded || self.entries.list.len() >= MAX_LINK_COUNT
        {
            return None;
        }
        let mut candidates = self.list_candidates(now, model, rng);
        candidates.retain(|it| !self.entries.contains_relay(it.name) && it.cost.is_clearly_lower(&current));
        let lowest = candidates.iter().map(|it| it.cost).min()?;
        let best = candidates.iter().min_by_key(|it| (lowest.is_clearly_lower(&it.cost), it.has_failed, it.cost));
        best.map(|candidate| candidate.name.clone())
    }

    /// Dials `name` although there may be enough links.
    pub(in crate::client) fn request_entry(&mut self, now: Instant, name: &Name) {
        if self.select_dials().all(|(entry, _)| entry.name != *name) {
            self.attempts.spend_tokens(now, Priority::Optional, 1.0, &mut self.rng);
            self.dial_entry(now, name.clone(), false);
        }
        self.entries.list.iter_mut().filter(|it| it.name == *name).for_each(|it| it.is_requested = true);
        self.request_tick();
    }

    /// Until then a link has no RTT, and on a long path it looks late.
    pub(in crate::client) fn is_awaiting_welcome(&self, name: &Name) -> bool {
        self.links.iter().any(|(_, link)| link.peer().name == *name && !link.is_welcomed())
    }

    /// A user is waiting, so a client without sessions dials at the full rate.
    pub(in crate::client) fn record_user_demand(&mut self, now: Instant) {
        if self.refusal().is_none() {
            self.entries.user_demand.set(now + OFFLINE_TIMEOUT);
        }
    }

    fn dial_entry(&mut self, now: Instant, name: Name, is_urgent: bool) {
        let Some(dial) = Dial::new(&self.directory, &name, None, None) else { return };
        let options = LinkOptions {
            credit: CreditPolicy::for_endpoint(),
            heartbeat_interval: IDLE_HEARTBEAT,
            silence_grace: CLIENT_LINK_TIMEOUT,
            max_gossip_size: MAX_GOSSIP_SIZE,
            tuning: self.tuning,
        };
        self.health.record_dial(now, &name);
        self.check.record_dial(now, &name);
        self.entries.list.push(Entry {
            link: self.links.dial(now, Dial { is_urgent, ..dial }, options),
            name,
            state: EntryState::Active,
            is_requested: false,
            is_checking: false,
            is_late: false,
            unused_since: None,
            build_failed_at: Instant::ZERO,
            answered_sites: Default::default(),
            sent_query: None,
            next_query: Some(BTreeSet::new()),
        });
    }

    pub(in crate::client) fn handle_entry_connected(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        self.check.record_answer(now, &link.peer().name, link.created_at());
        let rtt = self.entries.last_rtt.max(self.get_relay_rtt(&link.peer().name));
        // A dial that has waited out an outage or a sleep says nothing about load. In a queue, the oldest is answered first.
        let is_oldest = self.select_dials().all(|(_, other)| other.created_at() >= link.created_at());
        if is_oldest && link.created_at() > self.get_last_silence() {
            self.attempts.record_delay(now, now - (link.created_at() + 4 * rtt + self.jitter.margin()), &mut self.rng);
        }
        self.entries.find_mut(id).into_iter().for_each(|entry| entry.unused_since = Some(now));
        // Other clients still wait for their first link.
        if self.entries.restart.is_running(now) {
            self.defer_replacement(now + MIN_DIAL_TIME);
        }
    }

    /// Returns whether the links of a former credential have begun to retire.
    pub(in crate::client) fn handle_welcome(&mut self, now: Instant, id: LinkId) -> bool {
        let Some((name, state)) = self.entries.find(id).map(|entry| (entry.name.clone(), entry.state)) else {
            return false;
        };
        tracing::info!(event = "relay_connected", relay = %name);
        self.health.record_admission(&name);
        self.entries.refusals.record_admission(now, &name);
        self.entries.failed_dial_count = 0;
        let is_superseded = |entry: &&mut Entry| entry.state == EntryState::Superseded;
        let is_renewed = state == EntryState::Active && self.entries.list.iter_mut().any(|entry| is_superseded(&entry));
        if is_renewed {
            self.entries.list.iter_mut().filter(is_superseded).for_each(|entry| entry.state = EntryState::Retiring);
            self.request_tick();
        }
        is_renewed
    }

    pub(in crate::client) fn handle_entry_closed(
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
            return self.check.cancel_dial(name, link.created_at());
        }
        if !link.is_connected() && matches!(reason, CloseReason::Unavailable { .. } | CloseReason::Refused(_)) {
            self.check.record_answer(now, name, link.created_at());
        }
        let retry_delay = match reason {
            CloseReason::Unavailable { retry_after_ms } => Duration::from_millis(retry_after_ms.into()),
            CloseReason::Refused(error) => {
                self.entries.refusals.record_refusal(now, name, error, false);
                MAX_RETRY_DELAY / 2
            }
            _ => Duration::ZERO,
        };
        let is_last_link = link.is_welcomed() && self.links.iter().all(|(_, other)| !other.is_connected());
        if (is_last_link && !link.is_silent()) || self.entries.restart.is_running(now) {
            self.entries.restart.set(now + STALE_DIAL_AGE);
        }
        if link.is_connected() {
            tracing::warn!(event = "link_closed", peer = %name, %reason, is_remote, circuits = link.circuit_count());
            self.check_all_links(now);
            self.defer_replacement(now);
        } else if let CloseReason::Unavailable { .. } = reason {
            // The relay is busy. One that is only starting or draining says so after its handshake.
            self.attempts.record_delay(now, retry_delay / 2, &mut self.rng);
        } else {
            self.entries.failed_dial_count += usize::from(!self.is_online());
            if now - link.created_at() < self.get_dial_time() {
                self.attempts.refund_tokens(REFUSED_DIAL_REFUND);
            }
        }
        let jitter = self.rng.random_range(1.0..2.0);
        self.health.record_link_failure(name, now + retry_delay.min(MAX_RETRY_DELAY).mul_f64(jitter));
    }

    /// Frees connections for the next dial. Something else may take them, so a link that may soon work again stays.
    pub(in crate::client) fn close_useless_link(&mut self, now: Instant) {
        let is_useless = |entry: &&Entry| {
            self.links.get(entry.link).is_some_and(|it| it.is_silent() && now - it.last_received_at() > RESUME_TIMEOUT)
                || self.health.has_symptom(now, &entry.name, |symptom| symptom == Symptom::Isolated)
                || self.is_isolated(now, &entry.name)
        };
        if let Some(entry) = self.entries.list.iter().find(is_useless) {
            self.links.close(entry.link, CloseReason::Silent);
            self.entries.dialed_at = Instant::ZERO;
            self.attempts.refund_tokens(1.0);
        }
    }

    /// Closes links that carry no circuit and are not among the nearest `needed_count`. Returns whether one is left for later.
    fn close_unused_links(&mut self, now: Instant, needed_count: usize, demand: LinkDemand<'_>) -> bool {
        let is_used = |entry: &Entry| self.links.get(entry.link).is_some_and(|link| link.circuit_count() > 0);
        let mut good: Vec<_> = self.entries.list.iter().filter(|entry| self.is_good(now, entry)).collect();
        good.sort_by_key(|entry| (!is_used(entry), self.get_relay_rtt(&entry.name)));
        let link_count = self.entries.list.len() - self.select_dials().count();
        let is_replaced = good.len() >= needed_count || link_count >= MAX_LINK_COUNT;
        // Silent links can fill the list. A relay at which circuits have failed is then the only way to build.
        let is_responsive =
            |it: &&Entry| it.state != EntryState::Retiring && self.get_health(now, it.link) == LinkHealth::Responsive;
        let fallback = self.entries.list.iter().rfind(is_responsive).filter(|_| good.is_empty());
        let kept: Vec<_> = good.into_iter().take(needed_count).chain(fallback).map(|entry| entry.link).collect();
        let mut has_surplus = false;
        for entry in &mut self.entries.list {
            let Some(link) = self.links.get(entry.link).filter(|link| link.is_connected()) else { continue };
            // An idle client pays for one connection only, so a link that has gained a second one is replaced.
            if !demand.has_sessions && link.has_bulk_connection() {
                entry.state = EntryState::Retiring;
            }
            entry.unused_since.take_if(|_| link.circuit_count() > 0);
            let is_unneeded = link.circuit_count() == 0
                && (entry.state == EntryState::Retiring || (is_replaced && !kept.contains(&entry.link)));
            let is_awaited = entry.unused_since.filter(|_| entry.is_requested).is_some_and(|since| {
                now - since.max(self.attempts.get_congestion_end()) < UNUSED_LINK_TIMEOUT + 2 * link.rtt()
            });
            entry.is_checking &= demand.has_outage;
            let is_awaited =
                is_awaited || (entry.is_checking && entry.state == EntryState::Active && !link.is_silent());
            has_surplus |= is_unneeded;
            if self.directory.get_node(entry.name.as_str()).is_none() || (is_unneeded && !is_awaited) {
                self.links.close(entry.link, CloseReason::Idle);
            }
        }
        has_surplus
    }
}
