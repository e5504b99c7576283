//! A relay's statuses, indexed so that neither a subscriber nor a client's query costs a scan of the whole network.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, seq::IteratorRandom};
use weir_directory::{Directory, Name, SignedStatus, Status, StatusBody, StatusTable};

use crate::time::to_u32;

/// How many relays of each nearby region a client is offered as middle relays.
const MIDDLES_PER_REGION: usize = 4;
const MIN_MIDDLE_COUNT: usize = 12;
/// From other regions, in case a detour is faster or a standby needs one.
const MIN_DETOUR_COUNT: usize = 2;

/// A status and its age in milliseconds, as gossip carries it.
type AgedStatus = (Arc<SignedStatus>, u32);

#[derive(Default)]
pub(super) struct StatusStore {
    table: StatusTable,
    change_count: u64,
    /// The sources of the latest changes, oldest first. It is no longer than the table.
    changes: VecDeque<Name>,
    /// For each connector, the relays whose status has listed it. Some may no longer do so.
    attachments: BTreeMap<Name, BTreeSet<Name>>,
}

fn is_attached(table: &StatusTable, relay: &Name, connector: &Name) -> bool {
    let body = table.get(relay.as_str()).map(|status| &status.body);
    matches!(body, Some(StatusBody::Relay(body)) if body.connector_rtts.contains_key(connector))
}

impl StatusStore {
    pub fn get(&self, name: &str) -> Option<&Status> {
        self.table.get(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Status> {
        self.table.iter()
    }

    /// Stores `signed` if it is new and authentic.
    pub fn insert(&mut self, directory: &Directory, signed: Arc<SignedStatus>, age: Duration, uptime: Duration) {
        if !self.table.insert(directory, signed.clone(), age, uptime) {
            return;
        }
        let Status { name, body, .. } = &signed.status;
        if let StatusBody::Relay(body) = body {
            for connector in body.connector_rtts.keys() {
                self.attachments.entry(connector.clone()).or_default().insert(name.clone());
            }
        }
        self.change_count += 1;
        self.changes.push_back(name.clone());
        self.changes.drain(..self.changes.len().saturating_sub(self.table.iter().len()));
    }

    pub fn remove_expired(&mut self, uptime: Duration) {
        self.table.remove_expired(uptime);
        self.attachments.retain(|connector, relays| {
            relays.retain(|relay| is_attached(&self.table, relay, connector));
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
    /// connectors, the relays that they are attached to, and a random few middle relays.
    pub fn select_for_client(
        &self,
        directory: &Directory,
        entry: &Name,
        sites: &[Name],
        unreachable_relays: &[Name],
        uptime: Duration,
        rng: &mut impl Rng,
    ) -> Vec<AgedStatus> {
        let mut selected = BTreeSet::from([entry]);
        for connector in sites.iter().flat_map(|site| directory.mesh().get_connectors(site)) {
            let relays = self.attachments.get(connector).into_iter().flatten();
            selected.extend(relays.filter(|relay| is_attached(&self.table, relay, connector)).chain([connector]));
        }
        if !sites.is_empty() {
            let is_usable = |name: &Name| {
                let status = self.get(name.as_str()).filter(|status| matches!(status.body, StatusBody::Relay(_)));
                status.is_some_and(|status| !status.is_draining) && !unreachable_relays.contains(name)
            };
            self.add_middles(directory, entry, &mut selected, is_usable, rng);
        }
        self.collect_statuses(selected, uptime)
    }

    /// Prefers relays that are adjacent to both ends: the entry relay's peers in a last relay's region, and the last
    /// relays' peers in the entry relay's region.
    fn add_middles<'a>(
        &'a self,
        directory: &'a Directory,
        entry: &'a Name,
        selected: &mut BTreeSet<&'a Name>,
        is_usable: impl Fn(&Name) -> bool,
        rng: &mut impl Rng,
    ) {
        let (mesh, ends) = (directory.mesh(), selected.clone());
        let get_region = |name: &Name| directory.get_relay_region(name);
        // Returns how many middle relays have been added so far.
        let mut add_sample = |candidates: &mut dyn Iterator<Item = &'a Name>, count| {
            let candidates: BTreeSet<_> = candidates.filter(|name| !selected.contains(name)).collect();
            selected.extend(candidates.into_iter().filter(|name| is_usable(name)).sample(rng, count));
            selected.len() - ends.len()
        };
        let mut middle_count = 0;
        for region in ends.iter().filter_map(|name| get_region(name)).collect::<BTreeSet<_>>() {
            let is_entry_region = Some(region) == get_region(entry);
            let far_ends = ends.iter().filter(|&&end| (end == entry) != is_entry_region);
            let mut peers = far_ends.flat_map(|end| mesh.select_peers(end, region));
            middle_count = add_sample(&mut peers, MIDDLES_PER_REGION);
        }
        let mut peers = mesh.regions().flat_map(|region| mesh.select_peers(entry, region));
        middle_count = add_sample(&mut peers, MIN_MIDDLE_COUNT.saturating_sub(middle_count).max(MIN_DETOUR_COUNT));
        if middle_count < MIDDLES_PER_REGION {
            // The network is small, or most of its relays are down.
            add_sample(&mut self.iter().map(|status| &status.name), MIDDLES_PER_REGION);
        }
    }
}
