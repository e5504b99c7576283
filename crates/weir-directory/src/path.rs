//! Path selection: three distinct relays with the lowest estimated RTT, randomized by spare capacity.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::{Directory, Name, Placement, RelayStatus, StatusBody, StatusTable};

/// Assumed between two regions until a relay has measured it.
const UNKNOWN_RTT: Duration = Duration::from_millis(150);
/// The mean random cost of an idle relay. Paths that differ by less than a few of these share the load.
const LOAD_COST_SCALE: Duration = Duration::from_millis(1);
/// Above any real RTT, so a standby path shares a relay with the active one only when there is no other way.
const SHARED_RELAY_COST: Duration = Duration::from_secs(20);
/// Counted once for each region, since a second relay there adds no outage that would take both paths.
const SHARED_REGION_COST: Duration = Duration::from_secs(1);
/// For a hop between relays that the mesh does not join. It is above any shortcut's gain and `SHARED_REGION_COST`,
/// because even rare exceptions link every pair of relays once there are enough clients.
const NEW_LINK_COST: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Path {
    pub relays: [Name; 3],
    pub connector: Name,
    /// From the entry relay to the connector.
    pub estimated_rtt: Duration,
}

pub struct PathRequest<'a> {
    pub directory: &'a Directory,
    pub statuses: &'a StatusTable,
    pub connector: &'a Name,
    pub entry: &'a Name,
    /// The path that this one is a standby for.
    pub active: Option<&'a Path>,
    /// The extra cost of a relay that failed recently or is kept for another path, or `None` if it must not be used.
    pub get_penalty: &'a dyn Fn(&Name) -> Option<Duration>,
}

struct Candidate<'a> {
    name: &'a Name,
    region: &'a Name,
    status: &'a RelayStatus,
    placement: Placement,
    cost: Duration,
    /// The bit of the first hop of the active path that is in this relay's region, if any.
    shared_region_bit: u8,
}

impl Candidate<'_> {
    fn get_link_cost(&self, other: &Self) -> Duration {
        if self.placement.is_adjacent(&other.placement) { Duration::ZERO } else { NEW_LINK_COST }
    }

    fn estimate_rtt(&self, other: &Self) -> Duration {
        let measured = self.status.region_rtts.get(other.region).or_else(|| other.status.region_rtts.get(self.region));
        match measured {
            Some(&microseconds) => Duration::from_micros(microseconds.into()),
            None if self.region == other.region => Duration::ZERO,
            None => UNKNOWN_RTT,
        }
    }
}

/// Draws a cost such that, among equally distant nodes, each is lowest in proportion to its spare capacity.
pub fn draw_load_cost(load_percent: u8, rng: &mut impl Rng) -> Duration {
    let spare_capacity = f64::from(100u8.saturating_sub(load_percent).max(1)) / 100.0;
    LOAD_COST_SCALE.mul_f64(-(1.0 - rng.random::<f64>()).ln() / spare_capacity)
}

/// Completes a path that starts at `request.entry`.
pub fn select_path(request: &PathRequest<'_>, rng: &mut impl Rng) -> Option<Path> {
    let mut candidates = collect_candidates(request, rng);
    let entry = candidates.swap_remove(candidates.iter().position(|candidate| candidate.name == request.entry)?);
    let mut best: Option<(Duration, [&Candidate; 3], Duration)> = None;
    for last in &candidates {
        let Some(&connector_rtt) = last.status.connector_rtts.get(request.connector) else { continue };
        for middle in candidates.iter().filter(|middle| middle.name != last.name) {
            let rtt =
                entry.estimate_rtt(middle) + middle.estimate_rtt(last) + Duration::from_micros(connector_rtt.into());
            let shared_regions = entry.shared_region_bit | middle.shared_region_bit | last.shared_region_bit;
            let link_cost = entry.get_link_cost(middle) + middle.get_link_cost(last);
            let cost = middle.cost + last.cost + rtt + link_cost + SHARED_REGION_COST * shared_regions.count_ones();
            if best.is_none_or(|(best_cost, ..)| cost < best_cost) {
                best = Some((cost, [&entry, middle, last], rtt));
            }
        }
    }
    best.map(|(_, relays, estimated_rtt)| Path {
        relays: relays.map(|relay| relay.name.clone()),
        connector: request.connector.clone(),
        estimated_rtt,
    })
}

fn collect_candidates<'a>(request: &PathRequest<'a>, rng: &mut impl Rng) -> Vec<Candidate<'a>> {
    let relays = &request.directory.contents().relays;
    let active_relays = request.active.map_or(&[][..], |path| &path.relays);
    let active_regions: Vec<_> = active_relays.iter().filter_map(|name| relays.get(name.as_str())).collect();
    let create_candidate = |status: &'a crate::Status| {
        let StatusBody::Relay(relay_status) = &status.body else { return None };
        let relay = relays.get(status.name.as_str()).filter(|_| !status.is_draining)?;
        let placement = request.directory.mesh().get_placement(&status.name)?;
        let mut cost = (request.get_penalty)(&status.name)? + draw_load_cost(status.load_percent, rng);
        if active_relays.contains(&status.name) {
            cost += SHARED_RELAY_COST;
        }
        let shared_hop = active_regions.iter().position(|active| active.region == relay.region);
        let shared_region_bit = shared_hop.map_or(0, |index| 1 << index);
        Some(Candidate {
            name: &status.name,
            region: &relay.region,
            status: relay_status,
            placement,
            cost,
            shared_region_bit,
        })
    };
    request.statuses.iter().filter_map(create_candidate).collect()
}
