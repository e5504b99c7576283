//! Chooses which entry relays to dial, and which links to close.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::Rng;
use weir_directory::{
    Name,
    path::{PathCost, PathModel, draw_load_cost, is_clearly_lower},
};

use super::{ACTIVE_HEARTBEAT, Entry, IDLE_HEARTBEAT};
use crate::{
    Instant,
    client::{Client, TIMEOUT_CHECK_INTERVAL},
    endpoint::timeouts::{DIAL_TIMEOUT, REDIAL_ROUND_TRIPS, RESUME_TIMEOUT, UNKNOWN_RTT},
    gossip::MAX_GOSSIP_SIZE,
    link::{Dial, LinkHealth, LinkId, LinkOptions, credit::CreditPolicy},
    wire::CloseReason,
};

const MIN_DIAL_STAGGER: Duration = Duration::from_millis(300);
const RESTART_DIAL_STAGGER: Duration = Duration::from_secs(3);
/// For one relay. Whatever made a new link unnecessary would otherwise do so again, once per handshake.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_DIALS: usize = 4;
/// See [`Client::count_exempt_dials`].
const MAX_EXEMPT_DIALS: usize = 6;
/// A dial is replaced after this long and four round trips.
const STALE_DIAL_AGE: Duration = Duration::from_secs(3);
/// The same for a dial that began before a user's request, since the network may have changed in between.
const OUTDATED_DIAL_AGE: Duration = Duration::from_secs(1);
/// How long a refused dial counts against its region. Over a satellite link, this covers two dials to each of 8 regions.
const REFUSED_DIAL_LIFETIME: Duration = Duration::from_secs(10);
/// Sessions share links, so beyond this many they make do with those that exist.
const MAX_RESPONSIVE_COUNT: usize = 4;
const MAX_ENTRY_COUNT: usize = 8;
/// A link that was dialed for a session gets this long to receive its circuit.
const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// A silent link may revive until its relay gives it up, which is after this time by default.
const SILENT_LINK_TIMEOUT: Duration = Duration::from_secs(60);

impl Client {
    /// Keeps one link, or two while there are sessions. Returns when to check again.
    pub(in crate::client) fn maintain_entries(&mut self, now: Instant) -> Instant {
        if !self.is_online() && self.links.iter().any(|(_, link)| link.is_connected()) {
            self.entries.silent_at = now;
        }
        let kept_count = if self.sessions.is_empty() && now >= self.lookups.second_needed_until {
            1
        } else {
            2 + usize::from(now < self.entries.third_needed_until)
        };
        let has_surplus = self.close_unused_links(now, kept_count);
        let needed_count = if now < self.overload.ends_at() { 1 } else { kept_count };
        let good_rtts: Vec<_> = self
            .entries
            .list
            .iter()
            .filter(|it| self.is_good(now, it))
            .map(|it| self.get_relay_rtt(&it.name))
            .collect();
        let dials: Vec<_> =
            self.entries.list.iter().filter(|it| self.get_health(now, it.link) == LinkHealth::Dialing).collect();
        let is_settled = dials.is_empty()
            && !has_surplus
            && self.links.iter().all(|(_, link)| link.get_health(now) == LinkHealth::Responsive);
        if good_rtts.len() >= needed_count {
            self.entries.unanswered_dial_counts.clear();
            let unrequested: Vec<_> = dials.iter().filter(|it| !it.is_requested).map(|it| it.link).collect();
            unrequested.into_iter().for_each(|id| self.links.close(id, CloseReason::Idle));
            // Sessions find better entries by themselves. Without any, the first circuit should not start far away.
            let has_nearer_region = self.entries.region_rtts.values().any(|&rtt| is_clearly_lower(rtt, good_rtts[0]));
            if self.sessions.is_empty()
                && is_settled
                && has_nearer_region
                && self.entries.improvement_backoff.is_due(now)
            {
                let (mut rng, model) = (self.fork_rng(), self.create_model(now, Vec::new(), false, false));
                let name =
                    self.select_entry(now, &model).and_then(|it| self.find_better_entry(now, &model, it, &mut rng));
                drop(model);
                self.entries.improvement_backoff.record_failure(
                    now,
                    Duration::from_secs(1),
                    Duration::from_secs(120),
                    &mut self.rng,
                );
                name.into_iter().for_each(|name| self.request_entry(now, &name));
            }
            let is_late = self.links.iter().any(|(_, link)| link.get_health(now) == LinkHealth::Late);
            return match is_settled {
                true => Instant::NEVER,
                false if is_late => self.poll_timer.get_next_time(now),
                false => now + TIMEOUT_CHECK_INTERVAL,
            };
        }
        // A dial that began during an outage waits out doubled timeouts, and a new one does not. A small network
        // has no relay left to dial before `MAX_CONCURRENT_DIALS` is reached.
        let dial_limit = MAX_CONCURRENT_DIALS + self.count_exempt_dials(now);
        let max_dial_count = self.directory.enrolled_relays().take(dial_limit).count();
        let has_candidate = || self.directory.enrolled_relays().any(|(name, _)| self.may_dial(now, name));
        if dials.len() >= max_dial_count || !(self.is_online() || has_candidate()) {
            self.replace_stale_dial(now);
            return self.poll_timer.get_next_time(now);
        }
        let is_deferred = !good_rtts.is_empty()
            && now < self.entries.replace_at
            && self.sessions.keys().all(|key| now < self.get_urgent_time(now, key));
        // Whether the same relay answers on a new connection tells its failure from one of this client's network.
        let lost = self.entries.list.iter().filter(|entry| self.is_link_lost(now, entry.link));
        let is_first_redial = lost.clone().all(|entry| now - entry.redialed_at > DIAL_TIMEOUT);
        let lost_relay = lost.filter(|it| self.may_dial(now, &it.name)).min_by_key(|it| it.redialed_at);
        let lost_relay = lost_relay.map(|it| it.name.clone());
        if !is_deferred
            && (dials.is_empty() || now >= self.entries.next_dial_at || (is_first_redial && lost_relay.is_some()))
        {
            let mut rng = self.fork_rng();
            let paths = self.sessions.keys().take(1).filter_map(|key| self.get_subflow_path(key, 0)).collect();
            let model = self.create_model(now, paths, false, good_rtts.is_empty());
            let avoided_regions = self.list_refusing_regions(now);
            let other_relay = self.select_relay_to_dial(now, &model, &avoided_regions, &mut rng).map(|(name, _)| name);
            drop(model);
            lost_relay.into_iter().chain(other_relay).for_each(|name| self.dial_entry(now, name, good_rtts.is_empty()));
        }
        self.poll_timer.get_next_time(now)
    }

    /// Counts the overdue dials that `MAX_CONCURRENT_DIALS` does not apply to. If the entry relays have failed, the
    /// failover is due within `RESUME_TIMEOUT`, which ends before a dial to another failed relay is stale.
    fn count_exempt_dials(&self, now: Instant) -> usize {
        let lost = self.links.iter().filter(|&(id, _)| self.is_link_lost(now, id));
        if lost.map(|(_, link)| link.get_ping_age(now)).all(|silence| silence >= RESUME_TIMEOUT)
            || self.entries.list.iter().any(|entry| self.is_good(now, entry))
            || self.engine.sessions.values().all(|session| session.streams.is_empty())
        {
            return 0;
        }
        // On a slow link or at busy relays, a further handshake would delay the pending ones.
        let timeout = 2 * self.get_dial_time().max(self.entries.last_dial_time) + self.overload.get_delay(now);
        let overdue = self.links.iter().filter(|(_, link)| !link.is_connected() && now - link.created_at() >= timeout);
        overdue.take(MAX_EXEMPT_DIALS).count()
    }

    /// Cancels a stale dial, which makes room for another. The oldest runs until its own timeout, as a slower network
    /// needs. The others are replaced in turn at even intervals, so that one starts soon after the network returns.
    fn replace_stale_dial(&mut self, now: Instant) {
        let links = self.entries.list.iter().filter_map(|entry| Some((entry.link, self.links.get(entry.link)?)));
        let dials: Vec<_> = links.filter(|(_, link)| !link.is_connected()).skip(1).collect();
        let (Some(&(id, link)), Some((_, newest))) = (dials.first(), dials.last()) else { return };
        let min_age = if newest.created_at() < self.entries.requested_at { OUTDATED_DIAL_AGE } else { STALE_DIAL_AGE };
        let stale_age = min_age + 4 * self.estimate_dial_rtt();
        if (!self.entries.last_rtt.is_zero() || self.have_dials_failed())
            && now - link.created_at() > stale_age
            && now - newest.created_at() > stale_age / dials.len() as u32
        {
            self.links.close(id, CloseReason::Idle);
        }
    }

    fn estimate_dial_rtt(&self) -> Duration {
        if self.entries.last_rtt.is_zero() { UNKNOWN_RTT } else { self.entries.last_rtt }
    }

    /// How long after a request it takes to replace a pending dial and to finish the new one.
    pub(in crate::client) fn get_redial_time(&self) -> Duration {
        let is_dialing = self.links.iter().any(|(_, link)| !link.is_connected());
        if is_dialing { 2 * (OUTDATED_DIAL_AGE + 4 * self.estimate_dial_rtt()) } else { Duration::ZERO }
    }

    /// How long a dial may take before it is late. TCP and TLS take two round trips.
    pub(super) fn get_dial_time(&self) -> Duration {
        MIN_DIAL_STAGGER.max(self.entries.last_rtt * 5 / 2).min(2 * ACTIVE_HEARTBEAT)
    }

    /// Closes links that carry no circuit and are not among the nearest `needed_count`. Returns whether one is left for later.
    fn close_unused_links(&mut self, now: Instant, needed_count: usize) -> bool {
        let is_used = |entry: &Entry| self.links.get(entry.link).is_some_and(|link| link.circuit_count() > 0);
        let mut good: Vec<_> = self.entries.list.iter().filter(|entry| self.is_good(now, entry)).collect();
        good.sort_by_key(|entry| (!is_used(entry), self.get_relay_rtt(&entry.name)));
        let is_replaced = good.len() >= needed_count || self.entries.list.len() >= MAX_ENTRY_COUNT;
        // Silent links and dials can fill the list. A penalized relay that answers is then the only way to build.
        let is_responsive = |it: &&Entry| !it.is_retiring && self.get_health(now, it.link) == LinkHealth::Responsive;
        let fallback = self.entries.list.iter().rfind(is_responsive).filter(|_| good.is_empty());
        let kept: Vec<_> = good.into_iter().take(needed_count).chain(fallback).map(|entry| entry.link).collect();
        let mut has_surplus = false;
        for entry in &mut self.entries.list {
            let Some(link) = self.links.get(entry.link).filter(|link| link.is_connected()) else { continue };
            // An idle client pays for one connection only, so a link that has gained a second one is replaced.
            entry.is_retiring |= self.sessions.is_empty() && link.has_bulk_connection();
            entry.used_at = if link.circuit_count() > 0 { Instant::ZERO } else { entry.used_at };
            let is_unneeded =
                link.circuit_count() == 0 && (entry.is_retiring || (is_replaced && !kept.contains(&entry.link)));
            let is_awaited = entry.is_requested
                && now - entry.used_at.max(self.overload.ends_at()) < UNUSED_LINK_TIMEOUT + 2 * link.rtt();
            has_surplus |= is_unneeded;
            if self.directory.get_node(entry.name.as_str()).is_none() || (is_unneeded && !is_awaited) {
                self.links.close(entry.link, CloseReason::Idle);
            }
        }
        has_surplus
    }

    pub(in crate::client) fn is_dialing_relay(&self, name: &Name) -> bool {
        self.entries
            .list
            .iter()
            .any(|it| it.name == *name && self.links.get(it.link).is_some_and(|link| !link.is_connected()))
    }

    /// Until then a link has no RTT, and on a long path it looks late.
    pub(in crate::client) fn is_awaiting_welcome(&self, name: &Name) -> bool {
        let mut links = self.entries.list.iter().filter(|it| it.name == *name).filter_map(|it| self.links.get(it.link));
        links.any(|link| !link.is_welcomed())
    }

    pub(super) fn may_dial(&self, now: Instant, name: &Name) -> bool {
        self.entries
            .list
            .iter()
            .all(|entry| entry.name != *name || entry.is_superseded || self.is_link_lost(now, entry.link))
            && self
                .entries
                .recent_dials
                .iter()
                .all(|(dialed, time)| dialed != name || now - *time >= MIN_REDIAL_INTERVAL)
            && self.entries.backoffs.get(name).is_none_or(|backoff| backoff.is_due(now))
    }

    fn select_closed_relays(&self, now: Instant) -> impl Iterator<Item = &Name> {
        self.entries.closed_links.iter().filter(move |(_, time)| now - *time < RESUME_TIMEOUT).map(|(name, _)| name)
    }

    fn may_relays_have_restarted(&self, now: Instant) -> bool {
        self.select_closed_relays(now).count() >= 2
    }

    pub(super) fn record_unfinished_dial(&mut self, relay: &Name, age: Duration) {
        if age > OUTDATED_DIAL_AGE {
            *self.entries.unanswered_dial_counts.entry(relay.clone()).or_default() += 1;
        }
    }

    /// Sums the unanswered dials by region, so that regions take turns. The nearest is left out and so always has a dial
    /// pending, because this client's own network may be at fault.
    fn count_unanswered_dials(&self) -> BTreeMap<Option<&Name>, usize> {
        let mut counts = BTreeMap::new();
        for (relay, count) in &self.entries.unanswered_dial_counts {
            *counts.entry(self.get_region(relay)).or_default() += count;
        }
        counts.remove(&self.entries.region_rtts.iter().min_by_key(|(_, rtt)| **rtt).map(|(region, _)| region));
        counts
    }

    pub(super) fn record_refused_dial(&mut self, now: Instant, relay: &Name) {
        self.entries.refused_dials.retain(|_, refused_at| now - *refused_at < REFUSED_DIAL_LIFETIME);
        self.entries.refused_dials.insert(relay.clone(), now);
        if self.get_region(relay).is_some_and(|region| self.list_refusing_regions(now).contains(&region)) {
            self.entries.next_dial_at = now;
        }
    }

    /// The regions that the successor of a refused dial avoids. On a long path, the first backoffs end before each relay
    /// of a region has refused a dial, so they alone never lead to another region. Later dials may find it restarted.
    fn list_refusing_regions(&self, now: Instant) -> Vec<&Name> {
        if self.entries.refused_dials.values().all(|&refused_at| now - refused_at > MIN_REDIAL_INTERVAL) {
            return Vec::new();
        }
        self.list_failed_regions(now, self.entries.refused_dials.keys())
    }

    /// Returns the best relay to which there is no link, and its cost. Those of `avoided_regions` rank last.
    fn select_relay_to_dial(
        &self,
        now: Instant,
        model: &PathModel<'_>,
        avoided_regions: &[&Name],
        rng: &mut impl Rng,
    ) -> Option<(Name, PathCost)> {
        let candidates = self.directory.enrolled_relays().map(|(name, _)| name);
        let candidates = candidates.filter(|name| !self.entries.contains_relay(name) && self.may_dial(now, name));
        let dials: Vec<_> =
            self.links.iter().filter(|(_, it)| !it.is_connected()).map(|(_, it)| &it.peer().name).collect();
        // If a proxy has closed the links, their relays still work, whereas any other may be dead.
        let prefers_closed = self.may_relays_have_restarted(now)
            && !dials.is_empty()
            && !self.select_closed_relays(now).any(|closed| dials.contains(&closed));
        // Without a good entry, any region may have failed, so the dials are spread evenly.
        let has_lost_link = self.entries.list.iter().any(|entry| self.is_link_lost(now, entry.link));
        let is_cut_off = has_lost_link && !self.entries.list.iter().any(|entry| self.is_good(now, entry));
        let unanswered_counts = self.count_unanswered_dials();
        let rank = |(name, cost): &(&Name, PathCost)| {
            let load_percent = self.statuses.get(name.as_str()).map_or(0, |status| status.load_percent);
            let dial_count = dials.iter().filter(|it| self.get_region(it) == self.get_region(name)).count();
            let region_rank = if is_cut_off { dial_count } else { usize::from(dial_count >= 2) };
            let is_untried = prefers_closed && !self.select_closed_relays(now).any(|closed| closed == *name);
            let is_avoided = self.get_region(name).is_some_and(|region| avoided_regions.contains(&region));
            let delay = cost.delay + draw_load_cost(load_percent, rng);
            let (region_count, relay_count) =
                (unanswered_counts.get(&self.get_region(name)), self.entries.unanswered_dial_counts.get(*name));
            (is_avoided, region_rank, is_untried, region_count, cost.risk, relay_count, delay)
        };
        candidates
            .map(|name| (name, self.rate_entry(model, name)))
            .min_by_key(rank)
            .map(|(name, cost)| (name.clone(), cost))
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
        let is_better = |name: &&Name| self.rate_entry(model, name).is_clearly_lower(&current);
        if let Some(name) =
            self.entries.list.iter().map(|it| &it.name).filter(|it| self.is_dialing_relay(it)).find(is_better)
        {
            return Some(name.clone());
        }
        let is_nearest = self.entries.region_rtts.values().all(|&rtt| !is_clearly_lower(rtt, current.delay));
        let is_crowded = self.entries.list.iter().filter(|it| self.is_good(now, it)).count() >= MAX_RESPONSIVE_COUNT;
        if (is_nearest && current.risk == Default::default())
            || is_crowded
            || self.entries.list.len() >= MAX_ENTRY_COUNT
        {
            return None;
        }
        self.select_relay_to_dial(now, model, &[], rng)
            .filter(|(_, cost)| cost.is_clearly_lower(&current))
            .map(|(name, _)| name)
    }

    /// Dials `name` although there may be enough links.
    pub(in crate::client) fn request_entry(&mut self, now: Instant, name: &Name) {
        if !self.is_dialing_relay(name) {
            self.dial_entry(now, name.clone(), false);
        }
        self.entries.list.iter_mut().filter(|it| it.name == *name).for_each(|it| it.is_requested = true);
        self.request_tick();
    }

    fn dial_entry(&mut self, now: Instant, name: Name, is_urgent: bool) {
        let Some(dial) = Dial::new(&self.directory, &name, None, None) else { return };
        let options = LinkOptions {
            credit: CreditPolicy::for_endpoint(),
            heartbeat_interval: IDLE_HEARTBEAT,
            silence_grace: SILENT_LINK_TIMEOUT,
            max_gossip_size: MAX_GOSSIP_SIZE,
            tuning: self.config.tuning,
        };
        // A relay that needs much longer is raced by another.
        // One whose neighbors have all just closed their links has probably restarted with them, and has a queue.
        // The next dial and its build must still fit in a failover.
        let restart_delay = if self.may_relays_have_restarted(now) {
            RESTART_DIAL_STAGGER.saturating_sub(REDIAL_ROUND_TRIPS * self.entries.last_rtt)
        } else {
            Duration::ZERO
        };
        self.entries.next_dial_at = now + self.get_dial_time() + restart_delay.max(self.overload.get_delay(now));
        self.entries.recent_dials.retain(|&(_, dialed_at)| now - dialed_at < MIN_REDIAL_INTERVAL);
        self.entries.recent_dials.push((name.clone(), now));
        self.entries.list.iter_mut().filter(|it| it.name == name).for_each(|it| it.redialed_at = now);
        self.entries.list.push(Entry {
            link: self.links.dial(now, Dial { is_urgent, ..dial }, options),
            name,
            is_retiring: false,
            is_superseded: false,
            is_requested: false,
            is_late: false,
            used_at: now,
            redialed_at: Instant::ZERO,
            build_failed_at: Instant::ZERO,
            answered_sites: BTreeMap::new(),
            sent_query: None,
            next_query: Some(BTreeSet::new()),
        });
    }
}
