//! The connector's links: which relays it attaches to, with one link per relay worker.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::RngExt;
use weir_directory::{ConnectorStatus, Directory, DirectoryError, Name, SignedStatus, Status, StatusBody};

use super::Connector;
use crate::{
    Instant,
    endpoint::{
        CircuitKey,
        timeouts::{DIAL_TIMEOUT, UNKNOWN_RTT},
    },
    link::{Dial, Link, LinkId, LinkOptions, credit::CreditPolicy},
    relay::{ACTIVE_HEARTBEAT, MAX_GOSSIP_SIZE, STATUS_REFRESH_INTERVAL},
    time::Backoff,
    wire::{CloseReason, Gossip},
};

/// A relay that has not answered by then is passed over, although its dial goes on.
const SLOW_DIAL: Duration = Duration::from_secs(1);
const SETTLED_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const LOAD_CHANGE_INTERVAL: Duration = Duration::from_secs(3);
/// The status must fit in one gossip, so it lists this many unhealthy services at most.
const MAX_LISTED_SERVICES: usize = 256;

#[derive(Default)]
pub(super) struct Attachments {
    relays: BTreeMap<Name, RelayState>,
    region_rtts: BTreeMap<Name, Duration>,
    check_at: Instant,
    published: Option<(Instant, Arc<SignedStatus>)>,
    last_refusal: Option<CloseReason>,
}

struct RelayState {
    /// By worker index.
    links: Vec<Option<LinkId>>,
    backoff: Backoff,
    is_draining: bool,
    /// Spreads the connectors of a region over its relays.
    random_cost: Duration,
    /// The sequence number of the status that this relay was last sent.
    sent_sequence: u64,
}

impl Connector {
    pub fn set_region_rtts(&mut self, region_rtts: BTreeMap<Name, Duration>) {
        self.attachments.region_rtts = region_rtts;
    }

    /// The relays that have admitted this connector on all their workers.
    pub fn get_attached_relays(&self) -> Vec<Name> {
        self.attachments
            .relays
            .iter()
            .filter(|(_, relay)| self.is_attached(relay))
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// Why a relay last refused this connector's credential.
    pub fn take_refusal(&mut self) -> Option<CloseReason> {
        self.attachments.last_refusal.take()
    }

    fn is_attached(&self, relay: &RelayState) -> bool {
        relay.links.iter().all(|link| link.and_then(|id| self.links.get(id)).is_some_and(Link::is_welcomed))
    }

    pub(super) fn maintain_attachments(&mut self, now: Instant) {
        let Some(directory) = self.directory.clone().filter(|_| now >= self.attachments.check_at) else { return };
        let selected = self.select_relays(now, &directory);
        let is_settled = selected.iter().all(|name| self.is_attached(&self.attachments.relays[name]));
        let is_complete = is_settled && selected.len() >= self.config.relay_count.min(self.attachments.relays.len());
        self.attachments.check_at = if is_complete { now + SETTLED_CHECK_INTERVAL } else { now };
        for name in &selected {
            self.dial_missing_links(now, name);
        }
        for (name, relay) in &self.attachments.relays {
            let ids = || relay.links.iter().flatten().copied();
            let is_unused = ids().all(|id| self.links.get(id).is_none_or(|link| link.circuit_count() == 0));
            let is_listed = directory.get_node(name.as_str()).is_some();
            if !is_listed || (is_settled && is_unused && !selected.contains(name) && self.is_attached(relay)) {
                ids().for_each(|id| self.links.close(id, CloseReason::Idle));
            }
        }
        self.attachments.relays.retain(|name, _| directory.get_node(name.as_str()).is_some());
    }

    /// Chooses the nearest usable relays, with a third of them outside the nearest region if there is another.
    fn select_relays(&mut self, now: Instant, directory: &Directory) -> Vec<Name> {
        let mut candidates = Vec::new();
        for (name, entry) in directory.enrolled_relays() {
            let relay = self.attachments.relays.entry(name.clone()).or_insert_with(|| RelayState {
                links: vec![None],
                backoff: Backoff::default(),
                is_draining: false,
                random_cost: Duration::from_micros(self.rng.random_range(0..1000)),
                sent_sequence: 0,
            });
            let first_link = relay.links.iter().flatten().find_map(|&id| self.links.get(id));
            let rtt = self.attachments.region_rtts.get(&entry.region).copied().unwrap_or(UNKNOWN_RTT);
            // A relay in use gets a margin, so that noise in the measurements moves nothing.
            let cost = match first_link {
                _ if relay.is_draining => continue,
                Some(link) if link.is_welcomed() || now - link.created_at() < SLOW_DIAL + 4 * rtt.min(SLOW_DIAL) => {
                    rtt * 4 / 5
                }
                None if relay.backoff.is_due(now) => rtt + Duration::from_millis(2),
                _ => continue,
            };
            candidates.push((cost + relay.random_cost, name, &entry.region));
        }
        candidates.sort_unstable();
        let count = self.config.relay_count;
        let nearest_region = candidates.first().map(|(.., region)| *region);
        let (near, mut far): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|(.., region)| Some(*region) == nearest_region);
        // With a third region, a standby can end outside both regions of a path that comes from the second.
        if let Some(index) = far.iter().position(|(.., region)| *region != far[0].2) {
            far[1..=index].rotate_right(1);
        }
        let near_count = count - far.len().min(count.div_ceil(3)).min(count.saturating_sub(1));
        near.into_iter().take(near_count).chain(far).take(count).map(|(_, name, _)| name.clone()).collect()
    }

    fn dial_missing_links(&mut self, now: Instant, name: &Name) {
        let (Some(directory), Some(relay)) = (&self.directory, self.attachments.relays.get_mut(name)) else { return };
        for (worker_index, link) in relay.links.iter_mut().enumerate() {
            if link.is_none()
                && relay.backoff.is_due(now)
                && let Some(dial) = Dial::new(directory, name, Some(worker_index as u8), DIAL_TIMEOUT)
            {
                let options = LinkOptions {
                    credit: CreditPolicy::for_endpoint(),
                    heartbeat_interval: ACTIVE_HEARTBEAT,
                    silence_grace: Duration::ZERO,
                    max_gossip_size: MAX_GOSSIP_SIZE,
                    tuning: self.config.tuning,
                };
                *link = Some(self.links.dial(now, dial, options));
            }
        }
    }

    pub(super) fn handle_welcome(&mut self, now: Instant, id: LinkId, worker_count: u8) {
        let Some(name) = self.links.get(id).map(|link| link.peer().name.clone()) else { return };
        let Some(relay) = self.attachments.relays.get_mut(&name).filter(|relay| relay.links[0] == Some(id)) else {
            return;
        };
        tracing::info!(event = "relay_attached", relay = %name, worker_count);
        relay.links.resize(usize::from(worker_count.max(1)), None);
        (relay.backoff, relay.sent_sequence) = (Backoff::default(), 0);
        self.dial_missing_links(now, &name);
        self.publish_status(now);
    }

    pub(super) fn handle_link_closed(
        &mut self,
        now: Instant,
        id: LinkId,
        link: &Link<CircuitKey>,
        reason: CloseReason,
        is_remote: bool,
    ) {
        let name = &link.peer().name;
        if link.is_connected() && reason != CloseReason::Idle {
            tracing::warn!(event = "link_closed", peer = %name, %reason, is_remote, circuits = link.circuit_count());
        }
        self.attachments.check_at = now;
        let Some(relay) = self.attachments.relays.get_mut(name) else { return };
        relay.links.iter_mut().filter(|slot| **slot == Some(id)).for_each(|slot| *slot = None);
        if relay.links.iter().all(Option::is_none) {
            (relay.links, relay.is_draining) = (vec![None], false);
        }
        match reason {
            CloseReason::Unavailable { retry_after_ms } => {
                relay.backoff.postpone(now, Duration::from_millis(retry_after_ms.min(10_000).into()), &mut self.rng);
            }
            // A backoff would change the selection that closed this link, and the two would oscillate.
            CloseReason::Idle if !is_remote => {}
            _ => relay.backoff.record_failure(now, Duration::from_millis(100), Duration::from_secs(4), &mut self.rng),
        }
        if let CloseReason::Refused(_) = reason {
            self.attachments.last_refusal = Some(reason);
        }
    }

    pub(super) fn handle_gossip(&mut self, now: Instant, id: LinkId, mut gossip: Gossip) {
        let Some(name) = self.links.get(id).map(|link| link.peer().name.clone()) else { return };
        match gossip.update.take().map(|update| self.apply_update(now, update)) {
            None | Some(Ok(()) | Err(DirectoryError::NotNewer { .. })) => {}
            Some(Err(error)) => tracing::warn!(event = "directory_refused", peer = %name, %error),
        }
        self.synchronization.record_gossip(&gossip, self.directory.as_deref(), &self.identity.chain);
        if let Some(relay) = self.attachments.relays.get_mut(&name) {
            relay.is_draining |= gossip.is_draining;
            self.attachments.check_at = now;
        }
    }

    pub(super) fn get_load_percent(&self) -> u8 {
        // Up to half the budget goes to initial windows that idle streams do not use, and that is no load.
        self.cpu_percent.max(self.engine.budget().used_percent().saturating_sub(50) * 2)
    }

    /// Signs a new status when something has changed, and sends the newest to each relay that lacks it.
    pub(super) fn publish_status(&mut self, now: Instant) {
        let unhealthy_services = self.services.unhealthy.iter().take(MAX_LISTED_SERVICES).cloned().collect();
        let body = StatusBody::Connector(ConnectorStatus { unhealthy_services, ..ConnectorStatus::default() });
        let load_percent = self.get_load_percent();
        let is_current = self.attachments.published.as_ref().is_some_and(|(published_at, signed)| {
            let (last, age) = (&signed.status, now - *published_at);
            let has_load_changed = age >= LOAD_CHANGE_INTERVAL && last.load_percent.abs_diff(load_percent) >= 15;
            age < STATUS_REFRESH_INTERVAL
                && !has_load_changed
                && last.body == body
                && last.is_draining != self.is_accepting_streams()
        });
        if !is_current {
            let (name, is_draining) = (self.identity.name().clone(), !self.is_accepting_streams());
            let status = Status { name, sequence: now.as_micros(), load_percent, is_draining, body };
            self.attachments.published = Some((now, Arc::new(SignedStatus::new(&self.identity, status))));
        }
        let Some((published_at, signed)) = &self.attachments.published else { return };
        let directory_version = self.directory.as_ref().map_or(0, |directory| directory.version());
        for relay in self.attachments.relays.values_mut().filter(|relay| relay.sent_sequence != signed.status.sequence)
        {
            if let Some(id) = relay.links[0]
                && self.links.get(id).is_some_and(|link| link.is_welcomed() && !link.is_sending_gossip())
            {
                let statuses = vec![(signed.clone(), (now - *published_at).as_millis() as u32)];
                self.links.send_gossip(id, &Gossip { directory_version, statuses, ..Gossip::default() });
                relay.sent_sequence = signed.status.sequence;
            }
        }
    }
}
