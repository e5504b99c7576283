//! A relay's statuses, indexed so that neither a subscriber nor a client's query costs a scan of the whole network.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{Hash, Hasher},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use rand::{Rng, seq::IteratorRandom};
use weir_directory::{
    Directory, MAX_STATUS_SIZE, Name, SignedStatus, Status, StatusBody, StatusTable, health::HealthView,
};

use crate::{Instant, TokenBucket, time::to_u32};

/// How many relays of each nearby region a client is offered as middle relays.
const MIDDLES_PER_REGION: usize = 4;
const MIN_MIDDLE_COUNT: usize = 12;
/// From other regions, in case a detour is faster or a standby needs one.
const MIN_DETOUR_COUNT: usize = 2;
const MAX_DEGRADED_COUNT: usize = 8;
/// After a connector has closed a link: from when its other relays' statuses are due, until its streams' reset is.
const DOUBT_PERIOD: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(5);

/// What a node may publish, in bytes per second. Relays accept twice as much, since delays can bunch statuses up.
const SOURCE_RATE: f64 = 2048.0;
/// What a small status counts as, since its signature costs the same.
const MIN_STATUS_COST: usize = 1024;

/// Limits the statuses of one node, each of which reaches every relay.
pub(super) struct StatusQuota(TokenBucket);

impl StatusQuota {
    fn new(factor: f64) -> Self {
        Self(TokenBucket::new(factor * SOURCE_RATE, factor * 2.0 * MAX_STATUS_SIZE as f64))
    }

    pub fn for_source() -> Self {
        Self::new(1.0)
    }

    /// `size` is that of the status's signed bytes.
    fn get_cost(size: usize) -> usize {
        size.clamp(MIN_STATUS_COST, MAX_STATUS_SIZE)
    }

    fn has_room(&mut self, uptime: Duration, size: usize) -> bool {
        self.0.refill(Instant::ZERO + uptime) >= Self::get_cost(size)
    }

    pub fn try_spend(&mut self, uptime: Duration, size: usize) -> bool {
        let has_room = self.has_room(uptime, size);
        self.0.spend(if has_room { Self::get_cost(size) } else { 0 });
        has_room
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Insertion {
    Stored,
    /// It is old, of an unknown node, needs a later release, or is beyond its node's quota. No signature was checked.
    Skipped,
    Forged,
}

/// A status and its age in milliseconds, as gossip carries it.
type AgedStatus = (Arc<SignedStatus>, u32);

#[derive(Default)]
pub(super) struct StatusStore {
    table: StatusTable,
    change_count: u64,
    /// The sources of the latest changes, oldest first. It is no longer than the table.
    changes: VecDeque<Name>,
    /// For each connector, the relays whose status has listed it as attached or lost. Some may no longer do so.
    attachments: BTreeMap<Name, BTreeSet<Name>>,
    /// The uptime at which each connector last closed a link, for those that did so recently.
    close_times: BTreeMap<Name, Duration>,
    quotas: BTreeMap<Name, StatusQuota>,
    /// Each degraded relay, with the neighbors whose statuses show it. `None` after a change, until it is needed.
    degraded_relays: Option<BTreeMap<Name, Vec<Name>>>,
}

fn is_attached(table: &StatusTable, relay: &Name, connector: &Name) -> bool {
    let body = table.get(relay.as_str()).map(|status| &status.body);
    matches!(body, Some(StatusBody::Relay(body)) if body.connector_rtts.contains_key(connector))
}

fn has_lost(table: &StatusTable, relay: &Name, connector: &Name) -> bool {
    let body = table.get(relay.as_str()).map(|status| &status.body);
    matches!(body, Some(StatusBody::Relay(body)) if body.lost_connectors.contains_key(connector))
}

fn mentions_health(status: &Status) -> bool {
    matches!(&status.body, StatusBody::Relay(body) if body.impairment.is_degraded() || !body.degraded_links.is_empty())
}

impl StatusStore {
    pub fn table(&self) -> &StatusTable {
        &self.table
    }

    pub fn get(&self, name: &str) -> Option<&Status> {
        self.table.get(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Status> {
        self.table.iter()
    }

    /// Stores `signed` if it is new, authentic and within its node's quota.
    pub fn insert(
        &mut self,
        directory: &Directory,
        signed: Arc<SignedStatus>,
        age: Duration,
        uptime: Duration,
    ) -> Insertion {
        let status @ Status { name, body, .. } = &*signed.status;
        let (held, size) = (self.table.get(name.as_str()), signed.status.bytes().len());
        if held.is_some_and(|held| held.sequence >= status.sequence)
            || age >= StatusTable::LIFETIME
            || signed.status.check_records().is_err()
            || directory.get_node(name.as_str()).is_none()
            || self.quotas.get_mut(name).is_some_and(|quota| !quota.has_room(uptime, size))
        {
            return Insertion::Skipped;
        }
        let concerns_health = mentions_health(status) || held.is_some_and(mentions_health);
        if !self.table.insert(directory, signed.clone(), age, uptime) {
            return Insertion::Forged;
        }
        self.degraded_relays.take_if(|_| concerns_health);
        self.quotas.entry(name.clone()).or_insert_with(|| StatusQuota::new(2.0)).try_spend(uptime, size);
        if let StatusBody::Relay(body) = body {
            for connector in body.connector_rtts.keys().chain(body.lost_connectors.keys()) {
                self.attachments.entry(connector.clone()).or_default().insert(name.clone());
            }
            for (connector, loss) in body.lost_connectors.iter().filter(|(_, loss)| loss.is_closed) {
                let closed_at = uptime.saturating_sub(age + Duration::from_millis(loss.age_ms.into()));
                let latest = self.close_times.entry(connector.clone()).or_default();
                *latest = closed_at.max(*latest);
            }
        }
        self.change_count += 1;
        self.changes.push_back(name.clone());
        self.changes.drain(..self.changes.len().saturating_sub(self.table.iter().len()));
        Insertion::Stored
    }

    pub fn remove_expired(&mut self, uptime: Duration) {
        self.table.remove_expired(uptime);
        self.quotas.retain(|name, _| self.table.get(name.as_str()).is_some());
        self.close_times.retain(|_, closed_at| uptime < *closed_at + DOUBT_PERIOD.end);
        self.degraded_relays = None;
        self.attachments.retain(|connector, relays| {
            relays
                .retain(|relay| is_attached(&self.table, relay, connector) || has_lost(&self.table, relay, connector));
            !relays.is_empty()
        });
    }

    /// How many statuses have been stored. It serves as a cursor for [`Self::select_changes`].
    pub fn change_count(&self) -> u64 {
        self.change_count
    }

    /// Returns the statuses stored after `cursor`, or all of them if it is older than the remembered changes.
    pub fn select_changes(&self, cursor: u64, uptime: Duration) -> Vec<AgedStatus> {
        let names = match self.changes.len().checked_sub((self.change_count - cursor) as usize) {
            Some(first_index) => self.changes.range(first_index..).collect(),
            None => self.table.iter().map(|status| &status.name).collect(),
        };
        self.collect_statuses(names, uptime)
    }

    fn collect_statuses(&self, names: BTreeSet<&Name>, uptime: Duration) -> Vec<AgedStatus> {
        let statuses = names.into_iter().filter_map(|name| self.table.get_signed(name.as_str(), uptime));
        statuses.map(|(signed, age)| (signed.clone(), to_u32(age.as_millis()))).collect()
    }

    /// Returns the statuses that bear on a path from `entry` to `sites`: those of the entry relay, the sites'
    /// connectors, the relays that they are attached to, and a random few healthy middle relays. For each of
    /// them that is degraded, and each degraded relay near the entry, it adds the statuses that show it. For a
    /// connector that no reachable relay has, it adds those of the relays that have lost it.
    pub fn select_for_client(
        &mut self,
        directory: &Directory,
        entry: &Name,
        sites: &[Name],
        unreachable_relays: &[Name],
        uptime: Duration,
        rng: &mut impl Rng,
    ) -> Vec<AgedStatus> {
        let degraded_relays = self.degraded_relays.take().unwrap_or_else(|| self.find_degraded_relays(directory));
        let mut selected = BTreeSet::from([entry]);
        for connector in sites.iter().flat_map(|site| directory.mesh().get_connectors(site)) {
            let relays = self.attachments.get(connector).into_iter().flatten();
            selected.extend(relays.filter(|relay| is_attached(&self.table, relay, connector)).chain([connector]));
        }
        if !sites.is_empty() {
            let is_usable = |name: &Name, is_degraded_allowed: bool| {
                let status = self.get(name.as_str()).filter(|status| matches!(status.body, StatusBody::Relay(_)));
                status.is_some_and(|status| !status.is_draining)
                    && !unreachable_relays.contains(name)
                    && (is_degraded_allowed || !degraded_relays.contains_key(name))
            };
            self.add_middles(directory, entry, &mut selected, is_usable, rng);
        }
        for connector in sites.iter().flat_map(|site| directory.mesh().get_connectors(site)) {
            let relays = self.attachments.get(connector).into_iter().flatten();
            if !relays.clone().any(|it| is_attached(&self.table, it, connector) && !unreachable_relays.contains(it)) {
                selected.extend(relays.filter(|relay| has_lost(&self.table, relay, connector)));
            }
        }
        // The client may hold an older status of a degraded relay, which it would otherwise trust until it expires.
        let is_adjacent = |name| {
            directory
                .mesh()
                .get_placement(name)
                .zip(directory.mesh().get_placement(entry))
                .is_some_and(|(it, entry)| it.is_adjacent(&entry))
        };
        let adjacent = degraded_relays.keys().filter(|name| !sites.is_empty() && is_adjacent(name));
        selected.extend(adjacent.sample(rng, MAX_DEGRADED_COUNT));
        let reporters: Vec<_> = selected.iter().filter_map(|&name| degraded_relays.get(name)).flatten().collect();
        selected.extend(reporters);
        let statuses = self.collect_statuses(selected, uptime);
        self.degraded_relays = Some(degraded_relays);
        statuses
    }

    /// Hashes the connector's process, and which relays have it or have lost it.
    pub fn hash_presence(&self, connector: &Name, hasher: &mut impl Hasher) {
        if let Some(StatusBody::Connector(body)) = self.get(connector.as_str()).map(|status| &status.body) {
            body.process.hash(hasher);
        }
        for relay in self.attachments.get(connector).into_iter().flatten() {
            let Some(StatusBody::Relay(body)) = self.get(relay.as_str()).map(|status| &status.body) else { continue };
            let is_closed = body.lost_connectors.get(connector).map(|loss| loss.is_closed);
            (relay, body.connector_rtts.contains_key(connector), is_closed).hash(hasher);
        }
    }

    /// Returns the relays that still list a connector which has just closed a link and has signed nothing since. One that
    /// has failed with the connector lists it until its status expires.
    pub fn select_doubted_relays(&self, uptime: Duration) -> BTreeSet<Name> {
        let mut doubted_relays = BTreeSet::new();
        for (connector, &closed_at) in &self.close_times {
            let close_age = uptime.saturating_sub(closed_at);
            let has_signed = self.table.get_signed(connector.as_str(), uptime).is_some_and(|(_, age)| age < close_age);
            if DOUBT_PERIOD.contains(&close_age) && !has_signed {
                let relays = self.attachments.get(connector).into_iter().flatten();
                doubted_relays.extend(relays.filter(|relay| is_attached(&self.table, relay, connector)).cloned());
            }
        }
        doubted_relays
    }

    /// Returns the uptime at which a relay last lost `connector`, if that has signed nothing since. It is zero for a
    /// connector that no relay has, or has lost.
    pub fn find_absence_start(&self, connector: &Name, uptime: Duration) -> Option<Duration> {
        let get_signing_time =
            |name: &Name| Some(uptime.saturating_sub(self.table.get_signed(name.as_str(), uptime)?.1));
        let relays = self.attachments.get(connector).into_iter().flatten();
        let loss_times = relays.clone().filter_map(|relay| {
            let StatusBody::Relay(body) = &self.get(relay.as_str())?.body else { return None };
            let age = Duration::from_millis(body.lost_connectors.get(connector)?.age_ms.into());
            Some(get_signing_time(relay)?.saturating_sub(age))
        });
        let is_unattached = !relays.clone().any(|relay| is_attached(&self.table, relay, connector));
        let lost_at = loss_times.max().filter(|&time| is_unattached || get_signing_time(connector) <= Some(time));
        lost_at.or(is_unattached.then_some(Duration::ZERO))
    }

    fn find_degraded_relays(&self, directory: &Directory) -> BTreeMap<Name, Vec<Name>> {
        let view = HealthView::new(directory, &self.table);
        let names = self.iter().map(|status| &status.name).filter(|name| view.is_relay_degraded(name));
        names.map(|name| (name.clone(), view.select_reporters(name).cloned().collect())).collect()
    }

    /// Prefers relays that are adjacent to both ends: the entry relay's peers in a last relay's region, and the last
    /// relays' peers in the entry relay's region.
    fn add_middles<'a>(
        &'a self,
        directory: &'a Directory,
        entry: &'a Name,
        selected: &mut BTreeSet<&'a Name>,
        is_usable: impl Fn(&Name, bool) -> bool,
        rng: &mut impl Rng,
    ) {
        let (mesh, ends) = (directory.mesh(), selected.clone());
        let get_region = |name: &Name| directory.get_relay_region(name);
        // Returns how many middle relays have been added so far.
        let mut add_sample = |candidates: &mut dyn Iterator<Item = &'a Name>, count, is_degraded_allowed| {
            let candidates: BTreeSet<_> = candidates.filter(|name| !selected.contains(name)).collect();
            selected
                .extend(candidates.into_iter().filter(|name| is_usable(name, is_degraded_allowed)).sample(rng, count));
            selected.len() - ends.len()
        };
        let mut middle_count = 0;
        for region in ends.iter().filter_map(|name| get_region(name)).collect::<BTreeSet<_>>() {
            let is_entry_region = Some(region) == get_region(entry);
            let far_ends = ends.iter().filter(|&&end| (end == entry) != is_entry_region);
            let mut peers = far_ends.flat_map(|end| mesh.select_peers(end, region));
            middle_count = add_sample(&mut peers, MIDDLES_PER_REGION, false);
        }
        let mut peers = mesh.regions().flat_map(|region| mesh.select_peers(entry, region));
        middle_count =
            add_sample(&mut peers, MIN_MIDDLE_COUNT.saturating_sub(middle_count).max(MIN_DETOUR_COUNT), false);
        if middle_count < MIDDLES_PER_REGION {
            // The network is small, or most of its relays are down or degraded.
            add_sample(&mut self.iter().map(|status| &status.name), MIDDLES_PER_REGION, true);
        }
    }
}
