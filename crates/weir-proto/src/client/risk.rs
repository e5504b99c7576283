//! Rates relays for the next attempt, as a pure function of the health table and the present state of the links.
//!
//! No record decides who is at fault. A relay is rated by how much it shares with each failure, so consecutive attempts
//! differ in whatever their predecessors had in common, be it a relay, a reporter or a region.

use std::{cell::RefCell, collections::BTreeMap};

use weir_directory::{Name, path::Risk};

use super::health::{HealthTable, Observation, Symptom};
use crate::Instant;

/// The overlap of a relay with one new failure at that relay. The others are relative to this.
const FULL_OVERLAP: f64 = 16.0;
/// For another relay of its region, for a relay of a late circuit, and for one that only another entry has lost.
const PARTIAL_SHARE: f64 = 0.25;
/// For a relay that is isolated, or that the path's entry says it cannot reach. In a partition, the relays that work have
/// reported many failures, and must still be rated below it.
const UNREACHABLE_SHARE: f64 = 8.0;
/// For each failure that a relay has reported beyond its first. One that cannot hear reports all its neighbors.
const REPORTER_SHARE: f64 = 1.5;
/// The same for the reports of its region about other regions, which may be a partition.
const REPORTING_REGION_SHARE: f64 = 0.75;
/// From this overlap on, an entry relay is a likely cause of the failures.
pub(super) const SUSPECT_OVERLAP: u16 = FULL_OVERLAP as u16 / 2;

type RegionLookup<'a> = dyn Fn(&Name) -> Option<&'a Name> + 'a;

pub(super) struct RiskView<'a> {
    pub now: Instant,
    pub get_region: Box<RegionLookup<'a>>,
    pub health: &'a HealthTable,
    /// The entry relays with a responsive link, and when each was last heard.
    pub heard_entries: Vec<(&'a Name, Instant)>,
    /// The entry relays that reach too few others for a path. What they report is about themselves.
    pub isolated_entries: Vec<&'a Name>,
    /// The other entry relays, whose reply is late.
    pub late_entries: Vec<&'a Name>,
    /// For an attempt that streams wait for: the relays of each of the session's late circuits.
    pub late_circuits: Option<Vec<&'a [Name]>>,
    /// Caches [`Self::summarize_region`], which would otherwise run for each pair of a relay and a record.
    pub regions: RefCell<BTreeMap<Option<&'a Name>, RegionSummary>>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct RegionSummary {
    /// Of the failed edges that leave the region, apart from the highest.
    report_weight: f64,
    has_isolated_entry: bool,
}

impl RiskView<'_> {
    /// Rates `relay` as a hop of a path that starts at `entry`.
    pub fn rate_relay(&self, entry: &Name, relay: &Name) -> Risk {
        let lists = self.health.select_lists(self.now).filter(|(_, relays)| relays.contains(relay));
        let listers: Vec<_> = lists.map(|(lister, _)| lister).filter(|it| self.is_relevant(entry, Some(it))).collect();
        let is_listed = !listers.is_empty() && self.heard_entries.iter().all(|(heard, _)| *heard != relay);
        // An entry relay's own list is nearer to the path than another's, but there is none before its link.
        let is_down = self.late_entries.contains(&relay)
            || self.isolated_entries.contains(&relay)
            || listers.contains(&entry)
            || (is_listed && relay == entry);
        let is_failure = |it: &Observation| it.to == *relay && self.is_relevant(entry, it.from.as_ref());
        let is_suspect = |it: &Observation| match it.symptom {
            Symptom::Isolated => self.share_region(&it.to, relay),
            // Leaving a busy entry relay would cause more handshakes still.
            Symptom::Refused => it.to == *relay && relay != entry,
            _ => is_failure(it),
        };
        // After several moves most relays are suspect, and those of the path that has just been left must stand out.
        let suspicions = self.health.select_records(self.now).filter(|(it, _)| is_suspect(it)).map(|(it, record)| {
            if it.symptom == Symptom::Slow && record.get_weight(self.now) > PARTIAL_SHARE { 2 } else { 1 }
        });
        let listed_share = match is_down {
            true if listers.contains(&entry) || self.isolated_entries.contains(&relay) => UNREACHABLE_SHARE,
            true => 1.0,
            false => f64::from(is_listed) * PARTIAL_SHARE,
        };
        Risk {
            failure_overlap: self.late_circuits.as_ref().map_or(0, |late_circuits| {
                (FULL_OVERLAP * (listed_share + self.sum_shares(entry, relay, late_circuits))) as u16
            }),
            failed_count: (is_down || self.health.select_failures(self.now).any(|(it, _)| is_failure(it))).into(),
            suspect_count: suspicions.max().unwrap_or(is_listed.into()),
            ..Risk::default()
        }
    }

    fn sum_shares(&self, entry: &Name, relay: &Name, late_circuits: &[&[Name]]) -> f64 {
        let records = self.health.select_records(self.now).map(|(it, record)| {
            let share = match it.symptom {
                Symptom::Slow => return 0.0,
                _ if it.to == *relay => 1.0,
                symptom if symptom.is_silence() && self.may_fail_together(&it.to, relay, record.observed_at) => {
                    PARTIAL_SHARE
                }
                _ => return 0.0,
            };
            record.get_weight(self.now)
                * share
                * if self.is_relevant(entry, it.from.as_ref()) { 1.0 } else { PARTIAL_SHARE }
        });
        let late_neighbors = self.late_entries.iter().filter(|late| self.may_fail_together(late, relay, Instant::ZERO));
        let crossing = late_circuits.iter().filter(|relays| relays.contains(relay) && !self.is_explained(relays));
        records.sum::<f64>()
            + (late_neighbors.count() + crossing.count()) as f64 * PARTIAL_SHARE
            + self.sum_further_reports(|from, _| from == relay) * REPORTER_SHARE
            + self.summarize_region(relay).report_weight * REPORTING_REGION_SHARE
    }

    /// Sums the weights of the failed edges that `is_selected` accepts, apart from the highest.
    fn sum_further_reports(&self, is_selected: impl Fn(&Name, &Name) -> bool) -> f64 {
        let records = self.health.select_records(self.now);
        let selected = records.filter(|(it, _)| it.from.as_ref().is_some_and(|from| is_selected(from, &it.to)));
        // A stall and a report of the same hop, or reports by two relays, have one explanation.
        let mut weights = BTreeMap::<_, f64>::new();
        for (observation, record) in selected {
            let weight = weights.entry(&observation.to).or_default();
            *weight = weight.max(record.get_weight(self.now));
        }
        weights.values().sum::<f64>() - weights.into_values().fold(0.0, f64::max)
    }

    fn summarize_region(&self, relay: &Name) -> RegionSummary {
        let is_inside = |other: &Name| self.share_region(other, relay);
        let mut records = self.health.select_records(self.now);
        *self.regions.borrow_mut().entry((self.get_region)(relay)).or_insert_with(|| RegionSummary {
            report_weight: self.sum_further_reports(|from, to| is_inside(from) && !is_inside(to)),
            has_isolated_entry: records.any(|(it, _)| it.symptom == Symptom::Isolated && is_inside(&it.to)),
        })
    }

    /// Whether what `reporter` says bears on a path from `entry`. In a partition, it describes the side that works.
    fn is_relevant(&self, entry: &Name, reporter: Option<&Name>) -> bool {
        if reporter.is_some_and(|reporter| reporter != entry && self.isolated_entries.contains(&reporter)) {
            return false;
        }
        reporter.filter(|reporter| !self.share_region(reporter, entry)).is_none_or(|reporter| {
            let region = self.summarize_region(reporter);
            !region.has_isolated_entry && (self.late_circuits.is_none() || region.report_weight < PARTIAL_SHARE)
        })
    }

    /// Whether a late circuit crosses a relay that is known to have failed, or a silent region in which another has. That
    /// clears its other relays.
    fn is_explained(&self, relays: &[Name]) -> bool {
        let explains = |it: &Observation, relay: &Name| match it.to == *relay {
            true => it.symptom != Symptom::Stalled,
            false => !relays.contains(&it.to) && self.may_fail_together(&it.to, relay, Instant::ZERO),
        };
        let recent = self.health.select_records(self.now).filter(|(_, record)| record.get_weight(self.now) > 0.5);
        let mut failures = recent.map(|(it, _)| it).filter(|it| it.symptom.is_silence());
        relays.iter().any(|relay| self.late_entries.contains(&relay))
            || failures.any(|it| relays.iter().any(|relay| explains(it, relay)))
    }

    /// Whether the two relays are in one region, of which no entry has been heard since `failed_at`.
    fn may_fail_together(&self, failed: &Name, relay: &Name, failed_at: Instant) -> bool {
        let is_sign_of_life =
            |&(heard, heard_at): &(&Name, Instant)| heard_at >= failed_at && self.share_region(heard, relay);
        self.share_region(failed, relay) && !self.heard_entries.iter().any(is_sign_of_life)
    }

    fn share_region(&self, first: &Name, second: &Name) -> bool {
        (self.get_region)(first) == (self.get_region)(second)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        client::health::tests::{parse_name, record_report},
        wire::Reason,
    };

    const RELAYS: [&str; 9] = ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"];

    /// A relay's first letter is its region. The client hears `entry`.
    fn rate_relays(health: &HealthTable, now: Instant, entry: &str, late_circuits: &[[&str; 3]]) -> [u16; 9] {
        let (regions, entry) = (["a", "b", "c"].map(parse_name), parse_name(entry));
        let late_circuits: Vec<_> = late_circuits.iter().map(|relays| relays.map(parse_name)).collect();
        let view = RiskView {
            now,
            get_region: Box::new(|relay| regions.iter().find(|region| relay.as_str().starts_with(region.as_str()))),
            health,
            heard_entries: vec![(&entry, now)],
            isolated_entries: Vec::new(),
            late_entries: Vec::new(),
            regions: RefCell::default(),
            late_circuits: Some(late_circuits.iter().map(|relays| relays.as_slice()).collect()),
        };
        RELAYS.map(|relay| view.rate_relay(&entry, &parse_name(relay)).failure_overlap)
    }

    #[test]
    fn a_report_explains_a_late_circuit_and_extends_to_a_region_that_is_not_heard() {
        let (mut health, now, path) = (HealthTable::default(), Instant::ZERO, ["a1", "c1", "b1"]);
        assert_eq!(rate_relays(&health, now, "a2", &[path]), [4, 0, 0, 4, 0, 0, 4, 0, 0]);
        record_report(&mut health, now, path, 1, Reason::RelayLinkLost);
        assert_eq!(rate_relays(&health, now, "a2", &[path]), [0, 0, 0, 16, 4, 4, 0, 0, 0]);
        assert_eq!(rate_relays(&health, now, "b2", &[path]), [0, 0, 0, 16, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn a_relay_that_reports_two_neighbors_is_rated_above_them() {
        let (mut health, now) = (HealthTable::default(), Instant::ZERO);
        record_report(&mut health, now, ["a1", "b1", "b2"], 1, Reason::RelayLinkLost);
        record_report(&mut health, now, ["a1", "b1", "b3"], 1, Reason::RelayLinkLost);
        assert_eq!(rate_relays(&health, now, "a1", &[]), [0, 0, 0, 32, 20, 20, 0, 0, 0]);
    }

    #[test]
    fn the_far_side_of_a_partition_is_preferred_from_its_own_entry() {
        let (mut health, now) = (HealthTable::default(), Instant::ZERO);
        record_report(&mut health, now, ["a1", "b1", "b2"], 0, Reason::RelayUnreachable);
        record_report(&mut health, now, ["a1", "a2", "b2"], 1, Reason::RelayUnreachable);
        health.record_list(now, &parse_name("a1"), ["b1", "b2", "b3"].map(parse_name).into());
        assert_eq!(rate_relays(&health, now, "b3", &[]), [12, 12, 12, 4, 4, 0, 0, 0, 0]);
    }

    /// Each attempt takes the middle relay with the lowest overlap, and fails.
    #[test]
    fn no_relay_is_tried_twice_while_another_is_untried() {
        for seed in 0..100 {
            let (mut health, mut now, mut rng) = (HealthTable::default(), Instant::ZERO, StdRng::seed_from_u64(seed));
            let mut untried: Vec<_> = (0..RELAYS.len()).collect();
            while !untried.is_empty() {
                let overlaps = rate_relays(&health, now, "d1", &[]);
                let index = (0..RELAYS.len()).min_by_key(|&index| (overlaps[index], rng.random::<u32>())).unwrap();
                assert!(untried.contains(&index), "seed {seed}: {} is repeated before {untried:?}", RELAYS[index]);
                untried.retain(|&other| other != index);
                record_report(&mut health, now, ["d1", RELAYS[index], "d2"], 0, Reason::RelayUnreachable);
                now = now + Duration::from_millis(rng.random_range(10..500));
            }
        }
    }
}
