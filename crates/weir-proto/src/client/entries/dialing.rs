//! Chooses which entry relays to dial, and which to retire.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use weir_directory::{Name, path::draw_load_cost};

use super::{ACTIVE_HEARTBEAT, Entry, IDLE_HEARTBEAT, is_clearly_lower};
use crate::{
    Instant,
    client::Client,
    endpoint::timeouts::DIAL_TIMEOUT,
    link::{Dial, LinkId, LinkOptions, credit::CreditPolicy},
    relay::MAX_GOSSIP_SIZE,
    wire::CloseReason,
};

const MIN_DIAL_STAGGER: Duration = Duration::from_millis(300);
/// For one relay. Whatever made a new link unnecessary would otherwise do so again, once per handshake.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
/// Shorter than the time that a standby waits for an entry of its own.
const REPLACEMENT_SPREAD: Duration = Duration::from_millis(1500);
const MAX_CONCURRENT_DIALS: usize = 4;
const MAX_ENTRY_COUNT: usize = 8;

impl Client {
    /// Returns whether nothing is in progress.
    pub(in crate::client) fn maintain_entries(&mut self, now: Instant) -> bool {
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

    pub(in crate::client) fn defer_replacement(&mut self, now: Instant) {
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
}
