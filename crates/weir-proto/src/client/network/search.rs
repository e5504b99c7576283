//! The order in which a client dials relays while it lacks a link.
//!
//! An unanswered dial does not tell whether the relay, its region, a firewall or the client's own network is at fault,
//! and the order does not guess. Every third dial goes to the home region, which has last worked on this network, and
//! the other regions take the remaining dials in turn. Within either group, no relay is dialed twice while another is
//! untried. See `journal/health-table.md`.

use std::collections::BTreeMap;

use weir_directory::{Name, path::PathCost};

const HOME_PERIOD: usize = 3;

/// A relay that may be dialed now.
#[derive(Debug, Clone)]
pub(super) struct Candidate<'a> {
    pub name: &'a Name,
    pub region: &'a Name,
    pub is_home: bool,
    /// Its last dial or link has failed, possibly before this search.
    pub has_failed: bool,
    pub cost: PathCost,
}

/// The dials since the client last had enough links.
#[derive(Debug, Default)]
pub(super) struct Search {
    dial_count: usize,
    /// By relay and by region: the index of its last dial.
    relay_indexes: BTreeMap<Name, usize>,
    region_indexes: BTreeMap<Name, usize>,
}

impl Search {
    pub fn select_candidate<'a>(&self, candidates: impl Iterator<Item = Candidate<'a>>) -> Option<Candidate<'a>> {
        let is_home_turn = self.dial_count.is_multiple_of(HOME_PERIOD);
        candidates.min_by_key(|candidate| {
            let relay_index = self.relay_indexes.get(candidate.name);
            let is_repeat = relay_index.is_some() && !(is_home_turn && candidate.is_home);
            let turn = (candidate.is_home != is_home_turn, self.region_indexes.get(candidate.region), relay_index);
            (is_repeat, turn, candidate.has_failed, candidate.cost)
        })
    }

    pub fn record_dial(&mut self, relay: &Name, region: &Name) {
        self.relay_indexes.insert(relay.clone(), self.dial_count);
        self.region_indexes.insert(region.clone(), self.dial_count);
        self.dial_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, time::Duration};

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Returns the region index and the relay index of each of `dial_count` dials that all fail. Region 0 is the home
    /// region, and regions with higher indexes are farther.
    fn list_dials(region_sizes: &[usize], dial_count: usize, rng: &mut StdRng) -> Vec<(usize, usize)> {
        let relays = region_sizes.iter().enumerate().flat_map(|(region, &size)| (0..size).map(move |it| (region, it)));
        let create_names = |(region, index)| [format!("relay-{region}-{index}"), format!("region-{region}")];
        let relays: Vec<(_, [Name; 2])> =
            relays.map(|it| (it, create_names(it).map(|it| it.parse().unwrap()))).collect();
        let mut search = Search::default();
        let select_relay = |_| {
            let candidates = relays.iter().map(|((region_index, _), [name, region])| {
                let delay = Duration::from_millis(20 * *region_index as u64 + rng.random_range(0..5));
                let cost = PathCost { delay, ..PathCost::default() };
                Candidate { name, region, is_home: *region_index == 0, has_failed: false, cost }
            });
            let selected = search.select_candidate(candidates).unwrap();
            search.record_dial(selected.name, selected.region);
            relays.iter().find(|(_, [name, _])| name == selected.name).unwrap().0
        };
        (0..dial_count).map(select_relay).collect()
    }

    #[test]
    fn regions_take_turns_from_the_nearest() {
        let dials = list_dials(&[5; 5], 9, &mut StdRng::seed_from_u64(1));
        assert_eq!(dials.iter().map(|&(region, _)| region).collect::<Vec<_>>(), [0, 1, 2, 0, 3, 4, 0, 1, 2]);
    }

    #[test]
    fn no_relay_or_region_is_starved() {
        for seed in 0..200 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let sizes: Vec<usize> = (0..rng.random_range(1..13)).map(|_| rng.random_range(1..8)).collect();
            let (relay_count, dials) = (sizes.iter().sum::<usize>(), list_dials(&sizes, 300, rng));
            for is_home in [true, false] {
                let group_size = if is_home { sizes[0] } else { relay_count - sizes[0] };
                let first_dials = dials.iter().filter(|(region, _)| (*region == 0) == is_home).take(group_size);
                assert_eq!(first_dials.collect::<BTreeSet<_>>().len(), group_size, "seed {seed}: a relay is repeated");
            }
            assert!(dials.iter().step_by(HOME_PERIOD).all(|&(region, _)| region == 0), "seed {seed}");
            let regions: BTreeSet<_> = dials[..=sizes.len() * 3 / 2].iter().map(|&(region, _)| region).collect();
            assert_eq!(regions.len(), sizes.len(), "seed {seed}: a region waits for more than one turn");
            assert_eq!(dials[150..].iter().collect::<BTreeSet<_>>().len(), relay_count, "seed {seed}");
        }
    }
}
