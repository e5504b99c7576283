//! Reports that fewer than three relays work, which resets streams. Only the first worker decides this.
//!
//! A relay that has just started, was paused or was cut off finds few others too, although they may all be about to
//! return. So it reports only a fall that it has witnessed: it has seen three relays work, and has heard a peer ever since.
//!
//! It watches the relays whose statuses it subscribes to. While two relays answer in time, three work. Otherwise it
//! watches all its links, and if those are late too, it dials all other relays at once. So it knows of a shortage within
//! one dial's timeout at any network size.
//!
//! The minority of a partition between relays sees the same fall. Connectors link to both sides, so endpoints are told
//! nothing while one of them has links to more relays than work here.

use std::{collections::BTreeSet, time::Duration};

use weir_directory::{Directory, Name, Role};

use super::{Relay, neighbors::LinkState};
use crate::{
    Instant,
    gossip::get_uptime,
    link::{Link, LinkHealth, SERVER_HEARTBEAT},
    time::to_u32,
    wire::{PATH_RELAY_COUNT, RelayShortage},
};

/// A longer gap between ticks, or between bytes from any peer, can hide an outage of all relays.
const MAX_OBSERVATION_GAP: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(super) struct Shortage {
    since: Instant,
    /// Includes this relay.
    working_relays: Vec<Name>,
    /// The other working relays have seen it too, and no connector reaches more relays. Otherwise it may be a partition.
    is_confirmed: bool,
}

impl Shortage {
    /// Clients and connectors are told only of a confirmed shortage.
    pub fn create_report(&self, now: Instant, role: Role) -> Option<RelayShortage> {
        let (working_relays, age_ms) = (self.working_relays.clone(), to_u32((now - self.since).as_millis()));
        (self.is_confirmed || role == Role::Relay).then_some(RelayShortage { working_relays, age_ms })
    }

    /// Changes whenever the report does, apart from its age.
    pub fn get_version(&self) -> (Instant, usize, bool) {
        (self.since, self.working_relays.len(), self.is_confirmed)
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Witness {
    /// Three relays have not been seen to work since this time.
    Uninformed {
        since: Instant,
    },
    Observing {
        checked_at: Instant,
    },
}

impl Relay {
    /// Iterates over the enrolled relays, this one included, whose last link or dial has not failed.
    fn select_working_relays<'a>(&'a self, directory: &'a Directory) -> impl Iterator<Item = &'a Name> {
        let relays = directory.enrolled_relays().map(|(name, _)| name);
        relays.filter(|&name| self.neighbors.get(name).is_none_or(|neighbor| !neighbor.is_down))
    }

    /// Runs on every tick.
    pub(super) fn observe_relays(&mut self, now: Instant) {
        let Some(directory) = self.directory.clone() else { return };
        self.path_seen_at = self.path_seen_at.max(self.get_path_answer_time());
        let relays = directory.enrolled_relays().filter_map(|(name, _)| self.neighbors.get(name));
        let silent_count = relays.filter(|neighbor| neighbor.silent_since > Some(self.path_seen_at)).count();
        self.witness = match self.witness {
            Witness::Observing { checked_at }
                if now - checked_at > MAX_OBSERVATION_GAP || self.is_isolated(now, silent_count) =>
            {
                Witness::Uninformed { since: now }
            }
            Witness::Uninformed { since } if self.path_seen_at <= since => self.witness,
            _ => Witness::Observing { checked_at: now },
        };
        let is_observing = matches!(self.witness, Witness::Observing { .. });
        self.watch_links(now, |_, state| state.gossip.is_subscribed);
        if is_observing && !self.has_responsive_path(now) {
            self.watch_links(now, |_, _| true);
            if !self.has_responsive_path(now) {
                self.watch_relays(now, &self.select_working_relays(&directory).cloned().collect());
            }
        }
        // A client resets the streams of a closed connector only once its entry finds these relays unreachable.
        let doubted_relays = self.shared.statuses.lock().select_doubted_relays(get_uptime(now));
        self.watch_relays(now, &doubted_relays);
        let working_relays: Vec<_> = self.select_working_relays(&directory).take(PATH_RELAY_COUNT).cloned().collect();
        let mut shortage = self.shared.shortage.lock();
        let is_short = working_relays.len() < PATH_RELAY_COUNT && is_observing;
        *shortage = is_short.then(|| {
            let relays = directory.enrolled_relays().filter_map(|(name, _)| self.neighbors.get(name));
            let last_loss_at = relays.filter_map(|neighbor| neighbor.loss).map(|loss| loss.failed_at).max();
            let is_confirmed = working_relays.iter().filter(|&name| *name != self.shared.name).all(|name| {
                let state = self.get_neighbor_link(name).and_then(|id| self.link_states.get(id));
                state.is_some_and(|state| state.gossip.has_peer_shortage)
            });
            // Without a spare relay, a partition leaves no path either.
            let has_spare_relay = directory.enrolled_relays().nth(PATH_RELAY_COUNT).is_some();
            let is_partition = has_spare_relay && self.get_linked_relay_count(now) > working_relays.len();
            Shortage {
                is_confirmed: is_confirmed && !is_partition,
                since: shortage.as_ref().map(|it| it.since).or(last_loss_at).unwrap_or(now),
                working_relays,
            }
        });
    }

    /// Returns the highest `linked_relay_count` of the connectors that are not silent.
    fn get_linked_relay_count(&self, now: Instant) -> usize {
        let is_heard =
            |link: &Link<_>| link.peer().role == Role::Connector && link.get_health(now) != LinkHealth::Silent;
        let ids = self.infrastructure_links.iter().filter(|&&id| self.links.get(id).is_some_and(is_heard));
        ids.map(|&id| self.link_states[id].gossip.linked_relay_count.into()).max().unwrap_or(0)
    }

    /// Returns the latest time from which on two other relays have each answered a ping.
    fn get_path_answer_time(&self) -> Instant {
        let links = self.neighbors.values().filter_map(|neighbor| self.links.get(neighbor.link?));
        let relay_links = links.filter(|link| link.peer().role == Role::Relay);
        let mut times: Vec<_> = relay_links.filter_map(|link| link.get_answered_ping_time()).collect();
        times.sort_unstable();
        times.into_iter().nth_back(PATH_RELAY_COUNT - 2).unwrap_or_default()
    }

    /// Whether no relay or connector answers. Links that are idle, or that their peers have closed, do not show that.
    fn is_isolated(&self, now: Instant, silent_count: usize) -> bool {
        let links = self.infrastructure_links.iter().filter_map(|&id| self.links.get(id)).filter(|it| it.is_welcomed());
        let is_unanswered =
            |link: &Link<_>| now - link.last_received_at() > MAX_OBSERVATION_GAP && !link.get_ping_age(now).is_zero();
        (silent_count > 0 || links.clone().next().is_some()) && links.clone().all(is_unanswered)
    }

    /// Whether two relays answer a short heartbeat in time. An idle link looks responsive for seconds after a failure.
    fn has_responsive_path(&self, now: Instant) -> bool {
        let ids = self.neighbors.values().filter_map(|neighbor| neighbor.link);
        let links = ids.filter_map(|id| Some((self.links.get(id)?, self.link_states.get(id)?)));
        let watched = links.filter(|(link, state)| link.peer().role == Role::Relay && state.is_watched(now, link));
        let mut responsive = watched.filter(|(link, _)| link.get_health(now) == LinkHealth::Responsive);
        responsive.nth(PATH_RELAY_COUNT - 2).is_some()
    }

    /// Keeps a link with a short heartbeat to each of `relays`, so that its failure is known in time.
    fn watch_relays(&mut self, now: Instant, relays: &BTreeSet<Name>) {
        for name in relays {
            if *name != self.shared.name {
                self.connect_to_relay(now, name);
            }
        }
        // Relays that have dialed each other at once have a second link, which would otherwise outlast the failure.
        self.watch_links(now, |name, _| relays.contains(name));
    }

    fn watch_links(&mut self, now: Instant, is_selected: impl Fn(&Name, &LinkState) -> bool) {
        for &id in &self.infrastructure_links {
            let peer = self.links.get(id).map(Link::peer).filter(|peer| peer.role == Role::Relay);
            if peer.is_some_and(|peer| is_selected(&peer.name, &self.link_states[id])) {
                self.link_states[id].watched_at = now;
                self.links.set_heartbeat_interval(id, SERVER_HEARTBEAT, false);
            }
        }
    }
}
