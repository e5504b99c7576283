//! Finds a path when the relays that report failures are themselves cut off.
//!
//! Penalties assume that the reported relay has failed. In a partition they mark the working side instead, and steer
//! every build across the cut.

use std::collections::{BTreeMap, BTreeSet};

use weir_directory::{
    Directory, Name,
    path::{Path, PathModel, Risk},
};

use crate::{
    Instant,
    client::{
        Client,
        blame::{FAILURE_PENALTY, SHORT_PENALTY},
    },
    endpoint::{MAX_SUBFLOW_COUNT, SessionKey},
    link::LinkHealth,
    wire::{Reason, Teardown},
};

/// One unreachable relay has probably failed. This many may be the other side of a partition.
const MIN_UNREACHABLE_COUNT: usize = 2;

/// The hops at which this client's circuits have failed or stalled: a relay and its next hop, with the expiry time.
#[derive(Default)]
pub(in crate::client) struct FailedHops(BTreeMap<(Name, Name), Instant>);

impl FailedHops {
    pub fn record_failure(&mut self, now: Instant, reporter: &Name, next_hop: &Name) {
        self.0.insert((reporter.clone(), next_hop.clone()), now + FAILURE_PENALTY);
    }

    /// A new circuit shows that the regions that its hops join are not partitioned.
    pub fn record_success(&mut self, directory: &Directory, path: &Path) {
        let get_regions = |from: &Name, to: &Name| (directory.get_relay_region(from), directory.get_relay_region(to));
        for hop in path.relays.windows(2) {
            self.0.retain(|(from, to), _| get_regions(from, to) != get_regions(&hop[0], &hop[1]));
        }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|_, until| now < *until);
    }
}

impl Client {
    /// An entry relay that cannot reach its next hop is a suspect too. After several, another entry is dialed.
    pub(in crate::client) fn record_failed_hop(
        &mut self,
        now: Instant,
        path: &Path,
        teardown: &Teardown,
        is_urgent: bool,
    ) {
        let (Some(reporter), Some(next_hop)) = (&teardown.reporter, &teardown.neighbor) else { return };
        if !matches!(teardown.reason, Reason::RelayLinkLost | Reason::RelayUnreachable)
            || !path.relays.windows(2).any(|hop| (&hop[0], &hop[1]) == (reporter, next_hop))
        {
            return;
        }
        self.isolation.failed_hops.record_failure(now, reporter, next_hop);
        if is_urgent && teardown.reason == Reason::RelayUnreachable && *reporter == path.relays[0] {
            self.suspects.insert(reporter.clone(), now + FAILURE_PENALTY);
            let unreachable_count = self.isolation.failed_hops.0.keys().filter(|(from, _)| from == reporter).count();
            if unreachable_count >= MIN_UNREACHABLE_COUNT {
                self.penalize(reporter, now + SHORT_PENALTY);
                self.request_tick();
            }
        }
    }

    /// Returns the region that has most recently failed to reach several relays of other regions, and the last of those
    /// regions.
    fn find_partitioned_regions(&self) -> Option<(&Name, &Name)> {
        let hops = self.isolation.failed_hops.0.iter().filter_map(|((from, to), until)| {
            let regions = self.get_region(from).zip(self.get_region(to))?;
            (regions.0 != regions.1).then_some((until, regions, to))
        });
        let count_unreachable = |region| {
            let reported = hops.clone().filter(|(_, (from, _), _)| *from == region);
            reported.map(|(.., relay)| relay).collect::<BTreeSet<_>>().len()
        };
        let repeated = hops.clone().filter(|(_, (from, _), _)| count_unreachable(*from) >= MIN_UNREACHABLE_COUNT);
        repeated.max().map(|(_, regions, _)| regions)
    }

    /// Builds a circuit that avoids a region that may be partitioned, and disregards that region's reports. They may be
    /// true, so the session's other urgent builds do not wait for this one.
    pub(in crate::client) fn start_partition_bypass(&mut self, now: Instant, key: SessionKey) {
        let (Some(state), Some(session)) = (self.sessions.get(key), self.engine.sessions.get(key)) else { return };
        let Some(connector) = session.peer.clone() else { return };
        if !state.backoff.is_due(now)
            || now < self.overload.ends_at()
            || !self.can_start_build(true)
            || session.subflows.len() + state.builds.len() >= MAX_SUBFLOW_COUNT
            || state.builds.iter().any(|&build| self.circuits[build].bypasses_partition)
        {
            return;
        }
        let Some((near_region, far_region)) = self.find_partitioned_regions() else { return };
        let (near_region, far_region) = (near_region.clone(), far_region.clone());
        let mut rng = self.fork_rng();
        let is_near = |name: &Name| self.get_region(name) == Some(&near_region);
        let is_excluded = |name: &Name| {
            is_near(name) || self.isolation.failed_hops.0.keys().any(|(from, to)| to == name && !is_near(from))
        };
        let get_risk = |name: &Name| Risk {
            failed_count: is_excluded(name).into(),
            suspect_count: (self.get_region(name) != Some(&far_region)).into(),
            ..Risk::default()
        };
        let model = PathModel::new(&self.directory, &self.statuses, Vec::new(), false, get_risk);
        let links = self.links.iter().filter(|&(id, link)| {
            link.get_health(now) == LinkHealth::Responsive
                && !self.entries.is_retiring(id)
                && !is_excluded(&link.peer().name)
        });
        let links: Vec<_> = links.map(|(id, _)| id).collect();
        let bypass = links.iter().find_map(|&link| {
            let path = self.find_path(&model, link, &connector, &mut rng)?;
            (!path.relays.iter().any(is_excluded)).then_some((link, path))
        });
        let near_link = self.select_entry(now, &model).filter(|_| links.is_empty());
        let far_entry = near_link.and_then(|link| self.find_better_entry(now, &model, link, &mut rng));
        let far_entry = far_entry.filter(|name| !is_excluded(name));
        drop(model);
        if let Some((link, path)) = bypass {
            if let Ok(circuit) = self.start_build(now, key, link, Some(path)) {
                self.circuits[circuit].bypasses_partition = true;
            }
        } else if let Some(&link) = links.first() {
            self.entries.request_statuses(now, link, &self.sessions[key].route.site, SHORT_PENALTY);
        } else if let Some(name) = far_entry {
            self.request_entry(now, &name);
        }
    }
}
