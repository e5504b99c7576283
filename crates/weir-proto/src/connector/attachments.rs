//! The connector's links: which relays it attaches to, with one link per relay worker, and which of its own workers
//! has each link. Any worker may decide, and only the owner of a link dials, closes or writes to it.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rand::{RngExt, rngs::StdRng, seq::IteratorRandom};
use weir_directory::{
    AdmissionError, ConnectorStatus, Directory, DirectoryError, Name, Scope, SignedStatus, Status, StatusBody,
};

use super::{Connector, ConnectorShared, LinkCircuitKey, TICK_INTERVAL};
use crate::{
    Instant,
    endpoint::{
        relay_check::{MIN_STALL, RelayCheck, Suspect},
        reset_rule::{Evidence, Observations, ShortageReport, find_relay_shortage},
        timeouts::{RESUME_TIMEOUT, UNKNOWN_RTT},
    },
    gossip::{MAX_GOSSIP_SIZE, STATUS_REFRESH_INTERVAL},
    link::{Dial, Link, LinkId, LinkOptions, LinkTable, SERVER_HEARTBEAT, credit::CreditPolicy},
    time::{Backoff, to_u32},
    timeouts::CONNECTOR_LINK_TIMEOUT,
    wire::{CloseReason, Gossip, PATH_RELAY_COUNT, Reason, RelayShortage},
};

/// A relay that has not answered by then is passed over, although its dial goes on.
const SLOW_DIAL: Duration = Duration::from_secs(1);
/// Between the dials of a connector that has just lost its last link.
const REDIAL_INTERVAL: Duration = Duration::from_millis(150);
/// A relay is heard while it has answered a ping that is at most this old.
const MAX_ANSWER_AGE: Duration = Duration::from_millis(1500);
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
    /// The highest sequence of this connector's statuses that a relay has shown.
    held_sequence: u64,
    last_refusal: Option<CloseReason>,
    pub check: RelayCheck,
    /// When `collect_observations` last ran.
    observed_at: Instant,
    /// When three relays were last heard at once.
    path_heard_at: Instant,
    /// When `redial_relay` may next start a dial.
    redial_at: Instant,
}

struct RelayState {
    /// By the index of the relay's worker.
    links: Vec<Option<LinkState>>,
    backoff: Backoff,
    /// When the last ping that this relay has answered was sent.
    answered_at: Instant,
    /// From its last gossip.
    shortage: Option<ShortageReport>,
    /// By its last gossip, it reaches too few relays for a path. Its links stay, so that it can say when that ends.
    is_isolated: bool,
    /// A dial is to start whatever the backoff, for the check or in place of a stale one.
    needs_check_dial: bool,
    /// The lowest RTT of its first link, and how much longer that link's last ping took.
    delays: (Duration, Duration),
    /// The relay has closed its last link only because this connector's credential was outdated.
    needs_renewal: bool,
    /// From when `redial_relay` may choose it. Never after a silence, a refusal or a request for a delay.
    redial_at: Instant,
    /// The relay has closed its last link because this connector is revoked.
    has_revoked: bool,
    is_draining: bool,
    /// Spreads the connectors of a region over its relays.
    random_cost: Duration,
    /// The sequence number of the status that this relay was last sent.
    sent_sequence: u64,
    /// How many relays the last `relay_shortage` for this relay listed.
    sent_relay_count: Option<usize>,
    /// The version that this relay has announced, if that is older than the connector's and no update has been sent.
    outdated_version: Option<u64>,
}

#[derive(Default)]
struct LinkState {
    /// The connector's worker that owns the link.
    worker_index: u8,
    /// `None` until that worker has dialed.
    id: Option<LinkId>,
    created_at: Instant,
    is_welcomed: bool,
    has_circuits: bool,
    must_close: bool,
    /// This process has taken over, and has not said so on this link.
    must_announce_takeover: bool,
}

/// The relay's worker that a link leads to, and how many workers the relay has.
#[derive(Clone, Copy)]
pub(super) struct LinkSlot {
    index: usize,
    count: usize,
}

impl LinkState {
    fn is_usable(&self) -> bool {
        self.is_welcomed && !self.must_close
    }
}

impl RelayState {
    fn is_attached(&self) -> bool {
        self.links.iter().all(|link| link.as_ref().is_some_and(LinkState::is_usable))
    }

    fn has_usable_link(&self) -> bool {
        self.links.iter().flatten().any(LinkState::is_usable)
    }

    fn is_heard(&self, now: Instant) -> bool {
        self.has_usable_link() && now - self.answered_at <= MAX_ANSWER_AGE + self.delays.0
    }

    fn find_index(&self, worker_index: u8, id: LinkId) -> Option<usize> {
        let is_match = |link: &LinkState| (link.worker_index, link.id) == (worker_index, Some(id));
        self.links.iter().position(|link| link.as_ref().is_some_and(is_match))
    }

    fn find_link(&mut self, worker_index: u8, id: LinkId) -> Option<&mut LinkState> {
        self.find_index(worker_index, id).and_then(|index| self.links[index].as_mut())
    }

    fn clear_slot(&mut self, index: usize) {
        self.links[index] = None;
        if self.links.iter().all(Option::is_none) {
            self.links = vec![None];
        }
    }

    /// The links to all of a relay's workers fail together, which counts once.
    fn record_failure(&mut self, now: Instant, rng: &mut StdRng) {
        if self.backoff.is_due(now) {
            self.backoff.record_failure(now, Duration::from_millis(100), Duration::from_secs(4), rng);
        }
    }

    fn count_links(&self, worker_index: u8) -> usize {
        self.links.iter().flatten().filter(|link| link.worker_index == worker_index).count()
    }
}

impl ConnectorShared {
    pub fn set_region_rtts(&self, region_rtts: BTreeMap<Name, Duration>) {
        self.attachments.lock().region_rtts = region_rtts;
    }

    pub fn has_region_rtts(&self) -> bool {
        !self.attachments.lock().region_rtts.is_empty()
    }

    /// The relays that have admitted this connector on all their workers.
    pub fn get_attached_relays(&self) -> Vec<Name> {
        let attachments = self.attachments.lock();
        attachments.relays.iter().filter(|(_, relay)| relay.is_attached()).map(|(name, _)| name.clone()).collect()
    }

    /// Why a relay last refused this connector's credential.
    pub fn take_refusal(&self) -> Option<CloseReason> {
        self.attachments.lock().last_refusal.take()
    }
}

impl Attachments {
    /// The credential has changed, so the relays that refused the old one are dialed at once.
    pub fn clear_refusals(&mut self) {
        self.relays
            .values_mut()
            .filter(|relay| relay.needs_renewal)
            .for_each(|relay| relay.backoff = Backoff::default());
    }

    /// Empties the slot of a silent link. Its relay is not dialed for at least `dial_delay`.
    pub fn release_link(
        &mut self,
        now: Instant,
        (name, worker_index, id): (&Name, u8, LinkId),
        dial_delay: Duration,
        rng: &mut StdRng,
    ) -> Option<LinkSlot> {
        let relay = self.relays.get_mut(name)?;
        let slot = LinkSlot { index: relay.find_index(worker_index, id)?, count: relay.links.len() };
        relay.clear_slot(slot.index);
        relay.record_failure(now, rng);
        relay.backoff.postpone(now, dial_delay, rng);
        relay.redial_at = Instant::NEVER;
        self.check_at = now;
        Some(slot)
    }

    pub fn is_slot_usable(&self, name: &Name, slot: LinkSlot) -> bool {
        self.relays.get(name).and_then(|relay| relay.links.get(slot.index)?.as_ref()).is_some_and(LinkState::is_usable)
    }

    /// Returns whether link `id` has `slot` again. It replaces a dial that has not connected.
    pub fn restore_link(
        &mut self,
        now: Instant,
        links: &mut LinkTable<LinkCircuitKey>,
        (worker_index, id): (u8, LinkId),
        slot: LinkSlot,
    ) -> bool {
        let Some(link) = links.get(id) else { return false };
        let Some(relay) = self.relays.get_mut(&link.peer().name) else { return false };
        let (created_at, has_circuits) = (link.created_at(), link.circuit_count() > 0);
        relay.links.resize_with(relay.links.len().max(slot.count), || None);
        if let Some(state) = &mut relay.links[slot.index] {
            // Only its own worker knows whether a dial has connected.
            let is_pending = state.id.is_none_or(|it| {
                state.worker_index == worker_index && links.get(it).is_none_or(|link| !link.is_connected())
            });
            if !is_pending {
                return false;
            }
            state.id.into_iter().for_each(|it| links.close(it, CloseReason::Idle));
        }
        let state = LinkState { worker_index, id: Some(id), created_at, is_welcomed: true, ..LinkState::default() };
        relay.links[slot.index] = Some(LinkState { has_circuits, ..state });
        (relay.backoff, self.check_at) = (Backoff::default(), now);
        // The end of a dial has cleared what the relay announced, and the relay repeats that only if it changes.
        links.request_gossip(id);
        true
    }

    /// The predecessor's `Close` can wait behind its queued data, or be discarded with that when it exits. So each relay
    /// is also told on this process's links, which are still empty.
    pub fn announce_takeover(&mut self) {
        let links = self.relays.values_mut().flat_map(|relay| relay.links.iter_mut().flatten());
        links.for_each(|link| link.must_announce_takeover = true);
    }

    /// Every gossip has this. A relay reports no shortage while a connector has links to more relays than it finds working.
    fn create_shortage(&self) -> Option<RelayShortage> {
        let linked = self.relays.iter().filter(|(_, relay)| relay.has_usable_link()).map(|(name, _)| name);
        let is_short = linked.clone().nth(PATH_RELAY_COUNT - 1).is_none();
        is_short.then(|| RelayShortage { working_relays: linked.cloned().collect(), age_ms: 0 })
    }

    /// Returns what is known that concerns every session. It runs on each tick, and starts the dials that check it.
    pub fn collect_observations(&mut self, now: Instant, shared: &ConnectorShared, rng: &mut StdRng) -> Observations {
        // One relay with a wrong directory must not end anything. Every network has this many.
        let is_revoked = self.relays.values().filter(|relay| relay.has_revoked).count() >= PATH_RELAY_COUNT
            && !self.relays.values().any(RelayState::has_usable_link);
        Observations {
            end_reason: is_revoked.then_some(Reason::Refused(AdmissionError::Revoked)),
            relay_shortage: self.check_shortage(now, shared, rng),
            ..Observations::default()
        }
    }

    fn check_shortage(&mut self, now: Instant, shared: &ConnectorShared, rng: &mut StdRng) -> Option<Evidence> {
        let heard: BTreeMap<_, _> = self.relays.iter().filter(|(_, relay)| relay.is_heard(now)).collect();
        let has_stalled = now - std::mem::replace(&mut self.observed_at, now) >= TICK_INTERVAL + MIN_STALL;
        self.check.update_contact(now, !heard.is_empty(), has_stalled);
        if heard.len() >= PATH_RELAY_COUNT {
            self.path_heard_at = now;
        }
        let (directory, online_at) = (shared.get_directory()?, self.check.get_online_time());
        let has_spare_relay = directory.mesh().relay_count() > PATH_RELAY_COUNT;
        let names: Vec<_> = heard.keys().copied().collect();
        let since = find_relay_shortage(&names, heard.values().map(|relay| relay.shortage.as_ref()), has_spare_relay);
        // A report is sent when it changes, so a pong shows that it still held at the ping.
        let pinged_at = heard.values().map(|relay| relay.answered_at).min().filter(|&time| time >= online_at)?;
        let (rtt, excess_delay) =
            heard.values().map(|relay| relay.delays).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        let confirmed_until = pinged_at + MAX_ANSWER_AGE + rtt;
        // The relays that a connector stops hearing have failed, unless a queue of its own delays those that it hears too.
        let is_likely = heard.len() < PATH_RELAY_COUNT
            && shared.config.relay_count > PATH_RELAY_COUNT
            && (online_at..).contains(&self.path_heard_at)
            && now - self.path_heard_at < RESUME_TIMEOUT
            && excess_delay < MIN_STALL;
        if !has_spare_relay || (since.is_none() && !is_likely) {
            return since.map(|since| Evidence { since, checked_at: Instant::ZERO, confirmed_until });
        }
        let relays = directory.enrolled_relays().filter(|(name, _)| !heard.contains_key(name));
        let suspects = relays.map(|(name, entry)| {
            let rtt = self.region_rtts.get(&entry.region).copied().unwrap_or(UNKNOWN_RTT).max(rtt);
            Suspect { name, region: &entry.region, rtt, has_connector: false }
        });
        let (suspects, failed_at): (Vec<_>, _) = (suspects.collect(), since.unwrap_or(self.path_heard_at));
        self.check.record_excess_delay(now, excess_delay);
        self.dial_suspects(now, failed_at, &suspects, shared, rng);
        let checked_at = self.check.get_end_time(now, failed_at, &suspects);
        // A connector that was offline or stalled at the time of the failure takes a whole row's time for its check.
        Some(Evidence { since: since?.max(online_at), checked_at, confirmed_until })
    }

    /// Starts the dials that the check needs now, whatever their relays' backoff.
    fn dial_suspects(
        &mut self,
        now: Instant,
        failed_at: Instant,
        suspects: &[Suspect<'_>],
        shared: &ConnectorShared,
        rng: &mut StdRng,
    ) {
        // A relay is dialed again only when its link has been found silent.
        let is_dialable = |it: &Suspect<'_>| self.relays.get(it.name).is_some_and(|relay| !relay.has_usable_link());
        let suspects: Vec<_> = suspects.iter().copied().filter(is_dialable).collect();
        while let Some(name) = self.check.select_relay(now, failed_at, &suspects, rng)
            && let Some(relay) = self.relays.get_mut(name)
        {
            // A pending dial waits out TCP's doubled timeouts. Its worker closes it, and then dials again.
            relay.links.iter_mut().flatten().for_each(|link| link.must_close = true);
            (relay.needs_check_dial, self.check_at) = (true, now);
            self.check.record_dial(now, name);
            shared.wake_workers();
        }
    }

    /// Returns whether a link must be dialed or closed.
    fn plan_links(&mut self, now: Instant, shared: &ConnectorShared, rng: &mut StdRng) -> bool {
        let Some(directory) = shared.get_directory() else { return false };
        let relay_count = shared.config.relay_count;
        let mut selected = self.select_relays(now, &directory, relay_count, true, rng);
        // The clients' cached paths end at the predecessor's relays.
        if let Some(predecessor) = shared.config.predecessor.as_ref().filter(|_| shared.is_standby.load(Relaxed)) {
            selected.retain(|name| !predecessor.relays.contains(name));
            selected.truncate(relay_count.saturating_sub(predecessor.relays.len()));
            selected.extend(predecessor.relays.iter().filter(|name| self.relays.contains_key(*name)).cloned());
        }
        // While too few relays are attached, streams cannot wait for the dials of failed ones to turn out slow.
        // Beyond `relay_count`, a replacement would be closed as surplus as soon as it is attached, and be dialed again.
        let attached = self.relays.values().filter(|relay| relay.is_attached() && !relay.is_isolated);
        if attached.count() < PATH_RELAY_COUNT.min(relay_count) {
            let mut replacements = self.select_relays(now, &directory, relay_count, false, rng);
            replacements.retain(|name| !selected.contains(name));
            selected.extend(replacements);
        }
        let is_settled = selected.iter().all(|name| self.relays[name].is_attached());
        let is_complete = is_settled && selected.len() >= relay_count.min(self.relays.len());
        self.check_at = if is_complete { now + SETTLED_CHECK_INTERVAL } else { now };
        let mut has_changed = self.replace_stale_dial(now);
        self.redial_relay(now, rng);
        // A relay's status lists this connector while any of its workers has a link, so every worker needs one.
        let in_use =
            self.relays.iter().filter(|(_, it)| it.needs_check_dial || (!it.is_draining && it.has_usable_link()));
        let in_use: Vec<_> = in_use.map(|(name, _)| name.clone()).collect();
        for name in selected.iter().chain(&in_use) {
            has_changed |= self.assign_missing_links(now, name, shared.config.worker_count);
        }
        self.relays.retain(|name, relay| {
            let is_unused = !relay.is_isolated && relay.links.iter().flatten().all(|link| !link.has_circuits);
            let is_listed = directory.get_node(name.as_str()).is_some();
            if !is_listed || (is_settled && is_unused && !selected.contains(name) && relay.is_attached()) {
                for link in relay.links.iter_mut().flatten() {
                    has_changed |= !std::mem::replace(&mut link.must_close, true);
                }
            }
            is_listed || relay.links.iter().any(Option::is_some)
        });
        has_changed
    }

    /// Clients reset their streams once this connector's links have been closed for a few seconds, and the backoffs of
    /// all relays grow in step. So until then, a connector without any link tries some relay again at once.
    fn redial_relay(&mut self, now: Instant, rng: &mut StdRng) {
        let answered_at = self.relays.values().map(|relay| relay.answered_at).max().unwrap_or_default();
        let is_recent = answered_at != Instant::ZERO && now - answered_at < RESUME_TIMEOUT + MAX_ANSWER_AGE;
        if !is_recent || now < self.redial_at || self.relays.values().any(RelayState::has_usable_link) {
            return;
        }
        let has_failed = |relay: &&mut RelayState| {
            now >= relay.redial_at && !relay.backoff.is_due(now) && relay.links.iter().all(Option::is_none)
        };
        if let Some(relay) = self.relays.values_mut().filter(has_failed).choose(rng) {
            (relay.needs_check_dial, self.redial_at) = (true, now + REDIAL_INTERVAL);
        }
    }

    /// Every relay may have a pending dial from an address that this host has lost. While none has a link, one of those is
    /// replaced at a time. The oldest runs until its own timeout, as a slow network needs. Returns whether one must close.
    fn replace_stale_dial(&mut self, now: Instant) -> bool {
        if self.relays.values().any(|relay| relay.has_usable_link() || relay.needs_check_dial) {
            return false;
        }
        let get_dial_time = |relay: &RelayState| Some(relay.links.iter().flatten().next()?.created_at);
        let mut dials: Vec<_> = self.relays.values_mut().filter_map(|it| Some((get_dial_time(it)?, it))).collect();
        dials.sort_by_key(|&(created_at, _)| created_at);
        let rtt = self.region_rtts.values().min().copied().unwrap_or(UNKNOWN_RTT);
        let is_due = dials.last().is_some_and(|&(created_at, _)| now - created_at >= 2 * SLOW_DIAL + 4 * rtt);
        let Some((_, relay)) = dials.get_mut(1).filter(|_| is_due) else { return false };
        relay.links.iter_mut().flatten().for_each(|link| link.must_close = true);
        relay.needs_check_dial = true;
        true
    }

    /// The nearest relays carry the most, so each relay's own links are spread first. Returns whether any was missing.
    fn assign_missing_links(&mut self, now: Instant, name: &Name, worker_count: u8) -> bool {
        let mut has_assigned = false;
        while let Some(relay) =
            self.relays.get(name).filter(|relay| relay.backoff.is_due(now) || relay.needs_check_dial)
            && let Some(index) = relay.links.iter().position(Option::is_none)
        {
            let count_all = |worker_index| self.relays.values().map(|it| it.count_links(worker_index)).sum::<usize>();
            let worker_index = (0..worker_count).min_by_key(|&it| (relay.count_links(it), count_all(it))).unwrap_or(0);
            let link = LinkState { worker_index, created_at: now, ..LinkState::default() };
            let relay = self.relays.get_mut(name).expect("it was found above");
            (relay.links[index], relay.needs_check_dial) = (Some(link), false);
            has_assigned = true;
        }
        has_assigned
    }

    /// Chooses the nearest usable relays, with a third of them outside the nearest region if there is another.
    fn select_relays(
        &mut self,
        now: Instant,
        directory: &Directory,
        count: usize,
        includes_failed: bool,
        rng: &mut StdRng,
    ) -> Vec<Name> {
        let mut candidates = Vec::new();
        for (name, entry) in directory.enrolled_relays() {
            let relay = self.relays.entry(name.clone()).or_insert_with(|| RelayState {
                links: vec![None],
                backoff: Backoff::default(),
                answered_at: Instant::ZERO,
                shortage: None,
                is_isolated: false,
                needs_check_dial: false,
                delays: Default::default(),
                needs_renewal: false,
                redial_at: Instant::NEVER,
                has_revoked: false,
                is_draining: false,
                random_cost: Duration::from_micros(rng.random_range(0..1000)),
                sent_sequence: 0,
                sent_relay_count: None,
                outdated_version: None,
            });
            let first_link = relay.links.iter().flatten().next();
            let rtt = self.region_rtts.get(&entry.region).copied().unwrap_or(UNKNOWN_RTT);
            // A relay in use gets a margin, so that noise in the measurements moves nothing.
            let cost = match first_link {
                _ if relay.is_draining || relay.is_isolated => continue,
                _ if !includes_failed && relay.backoff.failure_count() > 0 && !relay.is_attached() => continue,
                Some(link) if link.is_welcomed || now - link.created_at < SLOW_DIAL + 4 * rtt.min(SLOW_DIAL) => {
                    rtt * 4 / 5
                }
                None if relay.backoff.is_due(now) => rtt + Duration::from_millis(2),
                _ => continue,
            };
            candidates.push((cost + relay.random_cost, name, &entry.region));
        }
        candidates.sort_unstable();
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
}

impl Connector {
    pub(super) fn maintain_attachments(&mut self, now: Instant) {
        let shared = self.shared.clone();
        let attachments = &mut *shared.attachments.lock();
        if now >= attachments.check_at && attachments.plan_links(now, &shared, &mut self.rng) {
            shared.wake_workers();
        }
        if !attachments.relays.values().any(|relay| relay.is_attached()) {
            shared.parking.lock().record_detachment(now);
        }
        let shortage = attachments.create_shortage();
        for (name, relay) in &mut attachments.relays {
            for (relay_worker_index, slot) in relay.links.iter_mut().enumerate() {
                let Some(link) = slot.as_mut().filter(|link| link.worker_index == self.worker_index) else { continue };
                if link.id.is_none() && !link.must_close {
                    link.id = self.dial_link(now, name, relay_worker_index as u8);
                    attachments.check.record_dial(now, name);
                }
                if let Some(link) = link.id.and_then(|id| self.links.get(id)).filter(|_| relay_worker_index == 0) {
                    relay.delays = link.min_rtt().zip(link.get_excess_delay(now)).unwrap_or_default();
                }
                let answered_at = link.id.and_then(|id| self.links.get(id)?.get_answered_ping_time());
                relay.answered_at = relay.answered_at.max(answered_at.unwrap_or_default());
                match link.id {
                    Some(id) if link.must_close => self.links.close(id, CloseReason::Idle),
                    Some(id) => link.has_circuits = self.links.get(id).is_some_and(|it| it.circuit_count() > 0),
                    None => *slot = None,
                }
                if let Some(link) = slot.as_mut().filter(|link| link.must_announce_takeover) {
                    self.send_takeover(link, shortage.clone());
                }
            }
        }
        self.publish_status(now, attachments);
    }

    fn send_takeover(&mut self, state: &mut LinkState, relay_shortage: Option<RelayShortage>) {
        let is_ready =
            |&id: &LinkId| self.links.get(id).is_some_and(|link| link.is_welcomed() && !link.is_sending_gossip());
        if let Some(id) = state.id.filter(is_ready) {
            let directory_version = self.shared.get_directory_version();
            let gossip = Gossip { directory_version, has_taken_over: true, relay_shortage, ..Gossip::default() };
            self.links.send_gossip(id, &gossip);
            state.must_announce_takeover = false;
        }
    }

    fn dial_link(&mut self, now: Instant, name: &Name, relay_worker_index: u8) -> Option<LinkId> {
        let directory = self.shared.get_directory()?;
        let dial = Dial::new(&directory, name, Some(relay_worker_index), None)?;
        let accepts_transfers = self.shared.is_standby.load(Relaxed);
        let dial = Dial { directory_head: Some(directory.get_signed_head()), accepts_transfers, ..dial };
        let options = LinkOptions {
            credit: CreditPolicy::for_endpoint(),
            heartbeat_interval: SERVER_HEARTBEAT,
            silence_grace: CONNECTOR_LINK_TIMEOUT,
            max_gossip_size: MAX_GOSSIP_SIZE,
            tuning: self.shared.config.tuning,
        };
        Some(self.links.dial(now, dial, options))
    }

    /// Keeps other workers from retiring the link as unused.
    pub(super) fn note_circuit_added(&mut self, id: LinkId) {
        if let Some(link) = self.links.get(id).filter(|link| link.circuit_count() == 1)
            && let Some(relay) = self.shared.attachments.lock().relays.get_mut(&link.peer().name)
            && let Some(state) = relay.find_link(self.worker_index, id)
        {
            state.has_circuits = true;
        }
    }

    pub(super) fn handle_welcome(&mut self, now: Instant, id: LinkId, worker_count: u8) {
        let Some((name, dialed_at)) = self.links.get(id).map(|it| (&it.peer().name, it.created_at())) else { return };
        let mut attachments = self.shared.attachments.lock();
        attachments.check.record_answer(now, name, dialed_at);
        let Some(relay) = attachments.relays.get_mut(name) else { return };
        relay.find_link(self.worker_index, id).into_iter().for_each(|link| link.is_welcomed = true);
        if relay.find_index(self.worker_index, id) != Some(0) {
            return;
        }
        tracing::info!(event = "relay_attached", relay = %name, worker_count);
        relay.links.resize_with(usize::from(worker_count.max(1)), || None);
        (relay.backoff, relay.sent_sequence) = (Backoff::default(), 0);
        attachments.assign_missing_links(now, name, self.shared.config.worker_count);
        self.shared.wake_workers();
    }

    pub(super) fn handle_link_closed(
        &mut self,
        now: Instant,
        id: LinkId,
        link: &Link<LinkCircuitKey>,
        reason: CloseReason,
        is_remote: bool,
    ) {
        let name = &link.peer().name;
        if link.is_connected() && reason != CloseReason::Idle {
            tracing::warn!(event = "link_closed", peer = %name, %reason, is_remote, circuits = link.circuit_count());
        }
        let mut attachments = self.shared.attachments.lock();
        attachments.check_at = now;
        match reason {
            _ if link.is_welcomed() => {}
            CloseReason::Idle if !is_remote => attachments.check.cancel_dial(name, link.created_at()),
            CloseReason::Unavailable { .. } | CloseReason::Refused(_) => {
                attachments.check.record_answer(now, name, link.created_at());
            }
            _ => {}
        }
        let Some(relay) = attachments.relays.get_mut(name) else { return };
        let index = relay.find_index(self.worker_index, id);
        index.into_iter().for_each(|index| relay.clear_slot(index));
        if relay.links.iter().all(Option::is_none) {
            (relay.is_draining, relay.is_isolated, relay.shortage) = (false, false, None);
        }
        // A link without a slot was silent, and has been counted as a failure then.
        if index.is_none() && !matches!(reason, CloseReason::Refused(_)) {
            return;
        }
        let has_declined = matches!(reason, CloseReason::Refused(_) | CloseReason::Unavailable { .. });
        relay.redial_at = if has_declined { Instant::NEVER } else { now + 3 * REDIAL_INTERVAL };
        relay.has_revoked = reason == CloseReason::Refused(AdmissionError::Revoked);
        relay.needs_renewal =
            matches!(reason, CloseReason::Refused(error) if Reason::Refused(error).is_outdated_credential());
        match reason {
            CloseReason::Unavailable { retry_after_ms } => {
                relay.backoff.postpone(now, Duration::from_millis(retry_after_ms.min(10_000).into()), &mut self.rng);
            }
            // A backoff would change the selection that closed this link, and the two would oscillate.
            CloseReason::Idle if !is_remote => {}
            _ => relay.record_failure(now, &mut self.rng),
        }
        if let CloseReason::Refused(_) = reason {
            attachments.last_refusal = Some(reason);
        }
    }

    pub(super) fn handle_gossip(&mut self, now: Instant, id: LinkId, mut gossip: Gossip) {
        let Some(name) = self.links.get(id).map(|link| link.peer().name.clone()) else { return };
        match gossip.update.take().map(|update| self.apply_update(now, update)) {
            None | Some(Ok(()) | Err(DirectoryError::NotNewer { .. })) => {}
            Some(Err(error)) => tracing::warn!(event = "directory_refused", peer = %name, %error),
        }
        let directory = self.shared.get_directory();
        self.shared.synchronization.lock().record_gossip(&gossip, directory.as_deref(), &self.shared.identity.chain);
        let mut attachments = self.shared.attachments.lock();
        if let (Some((held, _)), Some(directory)) = (gossip.statuses.first(), &directory)
            && held.status.name == *self.shared.identity.name()
            && held.status.sequence > attachments.held_sequence
            && held.verify(directory)
        {
            attachments.held_sequence = held.status.sequence;
        }
        if let Some(relay) = attachments.relays.get_mut(&name) {
            relay.is_draining |= gossip.is_draining;
            relay.shortage = gossip.relay_shortage.map(|shortage| ShortageReport::new(now, shortage));
            relay.is_isolated = !gossip.unreachable_relays.is_empty();
            let own_version = directory.as_ref().map_or(0, |directory| directory.version());
            relay.outdated_version = Some(gossip.directory_version).filter(|&version| version < own_version);
            attachments.check_at = now;
        }
    }

    /// Signs a new status when something has changed, and sends the newest to each relay that lacks it and whose first
    /// link is this worker's.
    fn publish_status(&mut self, now: Instant, attachments: &mut Attachments) {
        let shared = &self.shared;
        let unhealthy_services = shared.services.lock().list_avoided_services(MAX_LISTED_SERVICES);
        let status = ConnectorStatus { unhealthy_services, process: shared.process };
        let body = StatusBody::Connector(status);
        let load_percent = shared.get_load_percent();
        let is_current = attachments.published.as_ref().is_some_and(|(published_at, signed)| {
            let (last, age) = (&signed.status, now - *published_at);
            let has_load_changed = age >= LOAD_CHANGE_INTERVAL && last.load_percent.abs_diff(load_percent) >= 15;
            age < STATUS_REFRESH_INTERVAL
                && !has_load_changed
                && last.sequence >= attachments.held_sequence
                && last.body == body
                && last.is_draining != shared.is_accepting_streams()
        });
        if !is_current {
            let (name, is_draining) = (shared.identity.name().clone(), !shared.is_accepting_streams());
            // Another worker may have read the clock later and signed sooner.
            let last_sequence = attachments.published.as_ref().map_or(0, |(_, signed)| signed.status.sequence);
            let sequence = now.as_micros().max(last_sequence.max(attachments.held_sequence).saturating_add(1));
            let status = Status { name, sequence, load_percent, is_draining, body };
            attachments.published = Some((now, Arc::new(SignedStatus::new(&shared.identity, status))));
        }
        let Some((published_at, signed)) = &attachments.published else { return };
        let directory = shared.get_directory();
        let directory_version = directory.as_ref().map_or(0, |directory| directory.version());
        let shortage = attachments.create_shortage();
        let relay_count = shortage.as_ref().map(|it| it.working_relays.len());
        let is_due = |relay: &&mut RelayState| {
            (relay.sent_sequence, relay.sent_relay_count) != (signed.status.sequence, relay_count)
                || relay.outdated_version.is_some()
        };
        for relay in attachments.relays.values_mut().filter(is_due) {
            if let Some(LinkState { worker_index, id: Some(id), .. }) = relay.links[0]
                && worker_index == self.worker_index
                && self.links.get(id).is_some_and(|link| link.is_welcomed() && !link.is_sending_gossip())
            {
                let is_new = relay.sent_sequence != signed.status.sequence || relay.outdated_version.is_some();
                let statuses =
                    Vec::from_iter(is_new.then(|| (signed.clone(), to_u32((now - *published_at).as_millis()))));
                let update = directory.as_ref().zip(relay.outdated_version.take());
                let update = update.map(|(directory, version)| directory.create_update(version, Scope::Full));
                let gossip = Gossip {
                    directory_version,
                    update,
                    statuses,
                    relay_shortage: shortage.clone(),
                    ..Gossip::default()
                };
                self.links.send_gossip(id, &gossip);
                (relay.sent_sequence, relay.sent_relay_count) = (signed.status.sequence, relay_count);
            }
        }
    }
}
