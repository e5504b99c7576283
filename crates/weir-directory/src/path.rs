//! Path selection: three distinct relays with the lowest risk, and then the lowest expected RTT, randomized by spare
//! capacity.

use std::{ops::Add, time::Duration};

use rand::{Rng, RngExt};

use crate::{Directory, Name, RelayStatus, StatusBody, StatusTable, health::HealthView, mesh::Placement};

/// Assumed between two regions until a relay has measured it.
const UNKNOWN_RTT: Duration = Duration::from_millis(150);
/// The mean random cost of an idle relay. Paths that differ by less than a few of these share the load.
const LOAD_COST_SCALE: Duration = Duration::from_millis(1);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Path {
    pub relays: [Name; 3],
    pub connector: Name,
    /// From the entry relay to the connector.
    pub estimated_rtt: Duration,
}

/// What speaks against a path, apart from its length. Each field outweighs all later ones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Risk {
    /// How much the path shares with the last seconds' failures and late circuits, if streams wait for it.
    pub failure_overlap: u16,
    /// Relays that the client or another relay has recently found failed.
    pub failed_count: u8,
    /// Relays that all of the session's other paths cross.
    pub common_relay_count: u8,
    /// Another path of the session starts at the same relay, so one lost packet of the client's link would delay both.
    pub shared_entry_count: u8,
    /// Relays that may be slow or may have failed.
    pub suspect_count: u8,
    /// Hops between relays that the mesh does not join. Even rare exceptions would link every pair of relays.
    pub new_link_count: u8,
    /// Regions that all of the session's other paths cross, if the path is meant to survive the loss of one.
    pub common_region_count: u8,
    /// Relays that any of the session's other paths crosses.
    pub shared_relay_count: u8,
}

impl Add for Risk {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            failure_overlap: self.failure_overlap.saturating_add(other.failure_overlap),
            failed_count: self.failed_count + other.failed_count,
            common_relay_count: self.common_relay_count + other.common_relay_count,
            shared_entry_count: self.shared_entry_count + other.shared_entry_count,
            suspect_count: self.suspect_count + other.suspect_count,
            new_link_count: self.new_link_count + other.new_link_count,
            common_region_count: self.common_region_count + other.common_region_count,
            shared_relay_count: self.shared_relay_count + other.shared_relay_count,
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PathCost {
    pub risk: Risk,
    /// The RTT, and the extra delay that statuses announce.
    pub delay: Duration,
}

impl Add for PathCost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { risk: self.risk + other.risk, delay: self.delay + other.delay }
    }
}

impl PathCost {
    pub fn is_clearly_lower(&self, other: &Self) -> bool {
        self.risk < other.risk || (self.risk == other.risk && is_clearly_lower(self.delay, other.delay))
    }
}

/// Whether `candidate` is lower by more than measurements vary.
pub fn is_clearly_lower(candidate: Duration, current: Duration) -> bool {
    candidate * 6 / 5 + Duration::from_millis(5) < current
}

/// Draws a cost such that, among equally distant nodes, each is lowest in proportion to its spare capacity.
pub fn draw_load_cost(load_percent: u8, rng: &mut impl Rng) -> Duration {
    let spare_capacity = f64::from(100u8.saturating_sub(load_percent).max(1)) / 100.0;
    LOAD_COST_SCALE.mul_f64(-(1.0 - rng.random::<f64>()).ln() / spare_capacity)
}

/// Returns the relays that all of `paths` cross, and the regions that they all cross.
pub fn find_common_points<'a>(directory: &'a Directory, paths: &[&'a Path]) -> (Vec<&'a Name>, Vec<&'a Name>) {
    let get_regions = |path: &'a Path| path.relays.iter().filter_map(|relay| directory.get_relay_region(relay));
    let Some((first, others)) = paths.split_first() else { return Default::default() };
    let relays = first.relays.iter().filter(|relay| others.iter().all(|path| path.relays.contains(relay)));
    let mut regions: Vec<_> = get_regions(first)
        .filter(|region| others.iter().all(|path| get_regions(path).any(|it| it == *region)))
        .collect();
    regions.sort_unstable();
    regions.dedup();
    (relays.collect(), regions)
}

type RiskFunction<'a> = dyn Fn(&Name, &Name) -> Risk + 'a;

/// Rates and chooses paths for one role in a session.
pub struct PathModel<'a> {
    directory: &'a Directory,
    statuses: &'a StatusTable,
    health: HealthView<'a>,
    others: Vec<&'a Path>,
    common_relays: Vec<&'a Name>,
    common_regions: Vec<&'a Name>,
    get_risk: Box<RiskFunction<'a>>,
}

/// A relay and its own share of a path's cost.
struct Hop<'a> {
    name: &'a Name,
    region: Option<&'a Name>,
    placement: Option<Placement>,
    status: Option<&'a RelayStatus>,
    cost: PathCost,
}

impl<'a> PathModel<'a> {
    /// The path should work when all of `others` fail with a relay or, if `avoids_regions`, with a region. `get_risk`
    /// takes an entry relay and a relay of a path from it, and gives the client's own experience of the second.
    pub fn new(
        directory: &'a Directory,
        statuses: &'a StatusTable,
        others: Vec<&'a Path>,
        avoids_regions: bool,
        get_risk: impl Fn(&Name, &Name) -> Risk + 'a,
    ) -> Self {
        let (common_relays, mut common_regions) = find_common_points(directory, &others);
        common_regions.retain(|_| avoids_regions);
        let (health, get_risk) = (HealthView::new(directory, statuses), Box::new(get_risk));
        Self { directory, statuses, health, others, common_relays, common_regions, get_risk }
    }

    fn create_hop<'b>(&'b self, entry: &Name, name: &'b Name) -> Hop<'b> {
        let overlap = Risk {
            common_relay_count: self.common_relays.contains(&name).into(),
            shared_relay_count: self.others.iter().any(|path| path.relays.contains(name)).into(),
            ..Risk::default()
        };
        let status = self.statuses.get(name.as_str()).and_then(|status| match &status.body {
            StatusBody::Relay(body) => Some(body),
            StatusBody::Connector(_) => None,
        });
        let cost =
            PathCost { risk: (self.get_risk)(entry, name) + overlap, delay: self.health.estimate_relay_delay(name) };
        let placement = self.directory.mesh().get_placement(name);
        Hop { name, region: self.directory.get_relay_region(name), placement, status, cost }
    }

    /// Rates `relay` as the start of a path, without the way to it.
    pub fn rate_entry(&self, relay: &Name) -> PathCost {
        let Hop { region, mut cost, .. } = self.create_hop(relay, relay);
        cost.risk.shared_entry_count = self.count_shared_entries(relay);
        cost.risk.common_region_count = region.is_some_and(|region| self.common_regions.contains(&region)).into();
        cost
    }

    fn count_shared_entries(&self, entry: &Name) -> u8 {
        self.others.iter().any(|path| path.relays[0] == *entry).into()
    }

    pub fn rate_path(&self, path: &Path) -> PathCost {
        let hops = path.relays.each_ref().map(|relay| self.create_hop(&path.relays[0], relay));
        let [entry, middle, last] = &hops;
        let cost = self.rate_first_link(entry, middle) + self.rate_last_hop(last, &path.connector);
        self.join_hops(hops.each_ref(), cost, path.estimated_rtt)
    }

    fn rate_link(&self, first: &Hop, second: &Hop) -> PathCost {
        let is_new = first.placement.zip(second.placement).is_some_and(|(first, second)| !first.is_adjacent(&second));
        let has_reports = |hop: &Hop| hop.status.is_some_and(|status| !status.degraded_links.is_empty());
        let delay = match has_reports(first) || has_reports(second) {
            true => self.health.estimate_link_delay(first.name, second.name),
            false => Duration::ZERO,
        };
        PathCost { risk: Risk { new_link_count: is_new.into(), ..Risk::default() }, delay }
    }

    /// Rates the first two relays of a path and their link.
    fn rate_first_link(&self, entry: &Hop, middle: &Hop) -> PathCost {
        let mut cost = entry.cost + middle.cost + self.rate_link(entry, middle);
        cost.risk.shared_entry_count += self.count_shared_entries(entry.name);
        cost
    }

    /// Rates the last relay of a path and its link to `connector`.
    fn rate_last_hop(&self, last: &Hop, connector: &Name) -> PathCost {
        PathCost { delay: last.cost.delay + self.health.estimate_link_delay(last.name, connector), ..last.cost }
    }

    /// Adds what depends on both the middle and the last relay to `partial_cost`, the sum of the two ratings above.
    fn join_hops(&self, hops: [&Hop; 3], partial_cost: PathCost, rtt: Duration) -> PathCost {
        let mut cost = partial_cost + self.rate_link(hops[1], hops[2]);
        cost.delay += rtt;
        let is_crossed = |&&region: &&&Name| hops.iter().any(|hop| hop.region == Some(region));
        cost.risk.common_region_count = self.common_regions.iter().filter(is_crossed).count() as u8;
        cost
    }

    /// Completes a path that starts at `entry`. Among about equal paths it spares the relays that another path needs:
    /// `other_entries`, and the last two that reach the connector.
    pub fn select_path(
        &self,
        entry: &Name,
        connector: &Name,
        other_entries: &[&Name],
        rng: &mut impl Rng,
    ) -> Option<Path> {
        let usable = self.statuses.iter().filter(|status| !status.is_draining && status.name != *entry);
        let hops =
            usable.map(|status| (self.create_hop(entry, &status.name), draw_load_cost(status.load_percent, rng)));
        let hops: Vec<_> = hops.filter(|(hop, _)| hop.status.is_some() && hop.region.is_some()).collect();
        let get_connector_rtt = |hop: &Hop| hop.status?.connector_rtts.get(connector).copied();
        let lasts: Vec<_> = hops.iter().filter_map(|it| Some((it, get_connector_rtt(&it.0)?))).collect();
        let free_last_count = lasts.iter().filter(|((hop, _), _)| !other_entries.contains(&hop.name)).count();
        let (entry, mut options) = (self.create_hop(entry, entry), Vec::new());
        // There are hundreds of pairs, so whatever depends on one relay alone is computed before their loop.
        let count_entries = |hop: &Hop| usize::from(other_entries.contains(&hop.name));
        let rate_middle = |(middle, _): &(Hop, _)| {
            let needed_count = (count_entries(middle), free_last_count == 2 && get_connector_rtt(middle).is_some());
            (self.rate_first_link(&entry, middle), estimate_rtt(&entry, middle), needed_count)
        };
        let middles: Vec<_> = hops.iter().map(|it| (it, rate_middle(it))).collect();
        for ((last, last_load), connector_rtt) in lasts {
            let (last_cost, last_count) = (self.rate_last_hop(last, connector), count_entries(last));
            for &((middle, middle_load), (first_cost, first_rtt, (middle_count, is_needed))) in &middles {
                if std::ptr::eq(middle, last) {
                    continue;
                }
                let rtt = first_rtt + estimate_rtt(middle, last) + Duration::from_micros(connector_rtt.into());
                let cost = self.join_hops([&entry, middle, last], first_cost + last_cost, rtt);
                let rank = ((middle_count + last_count, is_needed), cost.delay + *middle_load + *last_load);
                options.push((cost, rank, [middle.name, last.name], rtt));
            }
        }
        let lowest = options.iter().map(|(cost, ..)| *cost).min()?;
        let best =
            options.into_iter().filter(|(cost, ..)| !lowest.is_clearly_lower(cost)).min_by_key(|option| option.1);
        best.map(|(.., [middle, last], estimated_rtt)| Path {
            relays: [entry.name, middle, last].map(Name::clone),
            connector: connector.clone(),
            estimated_rtt,
        })
    }
}

fn estimate_rtt(first: &Hop, second: &Hop) -> Duration {
    let get_measured = |from: &Hop, to: &Hop| from.status?.region_rtts.get(to.region?).copied();
    match get_measured(first, second).or_else(|| get_measured(second, first)) {
        Some(microseconds) => Duration::from_micros(microseconds.into()),
        None if first.region == second.region => Duration::ZERO,
        None => UNKNOWN_RTT,
    }
}
