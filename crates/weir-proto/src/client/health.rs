//! The one table of what a client has measured about the network.
//!
//! A record names the edge that failed, its symptom, and the entry relay through which that was seen. It does not say who
//! is at fault: [`super::risk`] rates paths by their overlap with all records. See `journal/health-table.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use weir_directory::{Name, path::Path};

use super::builder::STATUS_MAX_AGE;
use crate::{
    Instant,
    wire::{Reason, Teardown},
};

/// For one relay. Whatever has ended a new link would otherwise do so again, once per handshake.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
const FAILURE_LIFETIME: Duration = Duration::from_secs(20);
/// For slow relays and subflows, moves and failed dials, which no report corrects.
pub(super) const LONG_LIFETIME: Duration = Duration::from_secs(60);
/// A failure's weight halves in this time, and a refusal no longer excludes its node.
const HALF_LIFE: Duration = Duration::from_secs(3);
/// Bounds the weight of a failure that keeps repeating, so that its edge gets another turn.
const MAX_WEIGHT: f64 = 4.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Symptom {
    /// The link failed under a circuit.
    LinkLost,
    /// A build was told that the link is down.
    Unreachable,
    /// A build got no answer in time.
    Stalled,
    /// The node refused a circuit for a reason that passes within seconds.
    Refused,
    /// The node is full or leaving, or may have altered cells.
    Unusable,
    /// The entry relay reaches no last relay of a site.
    Isolated,
    /// A circuit was late there, or was asked to leave.
    Slow,
}

impl Symptom {
    /// Whether the edge passed nothing, for which either end, or the region of either, may be the cause.
    pub fn is_silence(self) -> bool {
        matches!(self, Self::LinkLost | Self::Unreachable | Self::Stalled)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Observation {
    pub to: Name,
    /// `None` if the symptom does not depend on the previous hop, or if that has carried a new circuit since.
    pub from: Option<Name>,
    /// The same for the entry relay.
    pub entry: Option<Name>,
    pub symptom: Symptom,
}

impl Observation {
    pub fn at_node(node: &Name, symptom: Symptom) -> Self {
        Self { to: node.clone(), from: None, entry: None, symptom }
    }

    /// The hop at `hop_index` of `path` has not answered. The last relay stands for the connector.
    pub fn from_stall(path: &Path, hop_index: usize) -> Self {
        let (earlier, to) = (&path.relays[..hop_index.min(2)], path.relays[hop_index.min(2)].clone());
        Self { to, from: earlier.last().cloned(), entry: earlier.first().cloned(), symptom: Symptom::Stalled }
    }

    /// Lists what the teardown of a circuit over `path` says. A build has no path before its first hop has answered.
    pub fn list_from_teardown(path: Option<&Path>, teardown: &Teardown) -> Vec<Self> {
        let (reporter, neighbor) = (teardown.reporter.iter(), teardown.neighbor.iter());
        let relays = path.into_iter().flat_map(|path| &path.relays);
        let at_edge = |symptom| {
            let (from, entry) = (teardown.reporter.clone(), path.map(|path| path.relays[0].clone()));
            teardown.neighbor.clone().map(|to| Self { to, from, entry, symptom }).into_iter().collect()
        };
        let (nodes, symptom): (Vec<_>, _) = match teardown.reason {
            Reason::RelayLinkLost => return at_edge(Symptom::LinkLost),
            Reason::RelayUnreachable | Reason::InvalidNextHop => return at_edge(Symptom::Unreachable),
            Reason::ConnectorLinkLost | Reason::ConnectorNotAttached => {
                (reporter.chain(neighbor).collect(), Symptom::Refused)
            }
            Reason::Busy | Reason::Refused(_) | Reason::Draining | Reason::IdentityLimit => {
                (reporter.collect(), Symptom::Refused)
            }
            Reason::BufferLimit => (reporter.collect(), Symptom::Unusable),
            // Any relay on the path may have altered or withheld cells.
            Reason::IntegrityFailure | Reason::Protocol(_) => (relays.collect(), Symptom::Unusable),
            Reason::Timeout if teardown.neighbor.is_none() => (relays.collect(), Symptom::Slow),
            _ => return Vec::new(),
        };
        nodes.into_iter().map(|node| Self::at_node(node, symptom)).collect()
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Record {
    pub observed_at: Instant,
    weight: f64,
}

impl Record {
    /// Each observation adds 1, which then decays.
    pub fn get_weight(&self, now: Instant) -> f64 {
        self.weight * (-(now - self.observed_at).div_duration_f64(HALF_LIFE)).exp2()
    }
}

/// The edge from this client to a relay.
#[derive(Debug)]
struct DialRecord {
    /// The last dial is unanswered, or its link has failed.
    has_failed: bool,
    retry_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct HealthTable {
    dials: BTreeMap<Name, DialRecord>,
    records: BTreeMap<Observation, Record>,
    /// By entry relay: the relays that its last answer listed as unreachable, and when that arrived.
    lists: BTreeMap<Name, (Vec<Name>, Instant)>,
}

impl HealthTable {
    pub fn record_observation(&mut self, now: Instant, observation: Observation) {
        let record = self.records.entry(observation).or_insert(Record { observed_at: now, weight: 0.0 });
        // The circuits of one link fail together, which is one observation.
        let weight = if now == record.observed_at { record.weight.max(1.0) } else { record.get_weight(now) + 1.0 };
        *record = Record { observed_at: now, weight: weight.min(MAX_WEIGHT) };
    }

    pub fn record_list(&mut self, now: Instant, entry: &Name, unreachable_relays: Vec<Name>) {
        self.lists.insert(entry.clone(), (unreachable_relays, now));
    }

    /// A circuit has been built over `relays`, so they reach each other, whatever their last answers said.
    pub fn record_path(&mut self, relays: &[Name]) {
        let lists = self.lists.iter_mut().filter(|(entry, _)| relays.contains(entry));
        lists.for_each(|(_, (unreachable, _))| unreachable.retain(|relay| !relays.contains(relay)));
    }

    /// A circuit has been built, so the relays that `is_cleared` accepts are not the cause of what they have reported.
    pub fn record_success(&mut self, is_cleared: impl Fn(&Name) -> bool) {
        let is_affected = |it: &Observation| it.from.iter().chain(&it.entry).any(&is_cleared);
        for (mut observation, record) in self.records.extract_if(.., |it, _| is_affected(it)).collect::<Vec<_>>() {
            observation.from.take_if(|relay| is_cleared(relay));
            observation.entry.take_if(|relay| is_cleared(relay));
            self.records.insert(observation, record);
        }
    }

    /// A dial counts as failed until [`Self::record_admission`].
    pub fn record_dial(&mut self, now: Instant, relay: &Name) {
        self.record_link_failure(relay, now + MIN_REDIAL_INTERVAL);
    }

    pub fn record_link_failure(&mut self, relay: &Name, retry_at: Instant) {
        let retry_at = self.dials.get(relay).map_or(retry_at, |record| record.retry_at.max(retry_at));
        self.dials.insert(relay.clone(), DialRecord { has_failed: true, retry_at });
    }

    /// `relay` has answered a new dial, which refutes earlier reports of its silence.
    pub fn record_admission(&mut self, relay: &Name) {
        self.dials.get_mut(relay).into_iter().for_each(|record| record.has_failed = false);
        self.records.retain(|it, _| it.to != *relay || !it.symptom.is_silence());
    }

    pub fn clear_dials(&mut self) {
        self.dials.clear();
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.dials.retain(|_, record| now < record.retry_at + LONG_LIFETIME);
        self.records.retain(|observation, record| is_current(now, observation, record));
        self.lists.retain(|_, (_, received_at)| now - *received_at < STATUS_MAX_AGE);
    }

    pub fn has_dial_failed(&self, relay: &Name) -> bool {
        self.dials.get(relay).is_some_and(|record| record.has_failed)
    }

    pub fn is_dial_due(&self, now: Instant, relay: &Name) -> bool {
        self.dials.get(relay).is_none_or(|record| now >= record.retry_at)
    }

    pub fn select_records(&self, now: Instant) -> impl Iterator<Item = (&Observation, &Record)> + Clone {
        self.records.iter().filter(move |(observation, record)| is_current(now, observation, record))
    }

    /// Iterates over the records for which a path through their node is a last resort.
    pub fn select_failures(&self, now: Instant) -> impl Iterator<Item = (&Observation, &Record)> + Clone {
        self.select_records(now).filter(move |(observation, record)| match observation.symptom {
            Symptom::Slow => false,
            Symptom::Refused => now - record.observed_at < HALF_LIFE,
            _ => true,
        })
    }

    pub fn has_failed(&self, now: Instant, node: &Name) -> bool {
        self.has_symptom(now, node, |_| true)
    }

    pub fn has_symptom(&self, now: Instant, node: &Name, is_selected: impl Fn(Symptom) -> bool) -> bool {
        self.select_failures(now).any(|(observation, _)| observation.to == *node && is_selected(observation.symptom))
    }

    pub fn has_gone_silent_since(&self, now: Instant, relay: &Name, since: Instant) -> bool {
        self.select_failures(now)
            .any(|(it, record)| it.to == *relay && it.symptom.is_silence() && record.observed_at > since)
    }

    /// Iterates over the entry relays that have answered recently, each with the relays that it cannot reach.
    pub fn select_lists(&self, now: Instant) -> impl Iterator<Item = (&Name, &[Name])> {
        let current = self.lists.iter().filter(move |(_, (_, received_at))| now - *received_at < STATUS_MAX_AGE);
        current.map(|(entry, (relays, _))| (entry, relays.as_slice()))
    }

    /// The relays that `entry` has listed as unreachable, or that builds from it could not reach.
    pub fn list_unreachable(&self, now: Instant, entry: &Name) -> BTreeSet<&Name> {
        let listed = self.select_lists(now).filter(|(other, _)| *other == entry).flat_map(|(_, relays)| relays);
        let is_seen = |it: &&Observation| it.symptom == Symptom::Unreachable && it.entry.as_ref() == Some(entry);
        listed.chain(self.select_records(now).map(|(it, _)| it).filter(is_seen).map(|it| &it.to)).collect()
    }
}

fn is_current(now: Instant, observation: &Observation, record: &Record) -> bool {
    now - record.observed_at < if observation.symptom == Symptom::Slow { LONG_LIFETIME } else { FAILURE_LIFETIME }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn parse_name(text: &str) -> Name {
        text.parse().unwrap()
    }

    pub fn create_path(relays: [&str; 3]) -> Path {
        Path { relays: relays.map(parse_name), connector: parse_name("connector"), estimated_rtt: Duration::ZERO }
    }

    /// The relay at `hop_index` of `relays` reports its next hop.
    pub fn record_report(table: &mut HealthTable, now: Instant, relays: [&str; 3], hop_index: usize, reason: Reason) {
        let neighbor = Some(parse_name(relays[hop_index + 1]));
        let teardown = Teardown { neighbor, ..Teardown::reported_by(reason, &parse_name(relays[hop_index])) };
        for observation in Observation::list_from_teardown(Some(&create_path(relays)), &teardown) {
            table.record_observation(now, observation);
        }
    }

    #[test]
    fn each_symptom_excludes_its_node_for_its_own_time() {
        let cases =
            [(Symptom::Slow, Duration::ZERO), (Symptom::Refused, HALF_LIFE), (Symptom::LinkLost, FAILURE_LIFETIME)];
        for (symptom, period) in cases {
            let (mut table, node, now) = (HealthTable::default(), parse_name("a1"), Instant::ZERO);
            table.record_observation(now, Observation::at_node(&node, symptom));
            assert_eq!(table.has_failed(now + period / 2, &node), !period.is_zero(), "{symptom:?}");
            assert!(!table.has_failed(now + period, &node), "{symptom:?}");
            table.remove_expired(now + LONG_LIFETIME);
            assert!(table.records.is_empty());
        }
    }

    #[test]
    fn the_circuits_of_one_link_count_once_and_repetitions_are_bounded() {
        let (mut table, now) = (HealthTable::default(), Instant::ZERO);
        let get_weight =
            |table: &HealthTable, now| table.select_records(now).map(|(_, it)| it.get_weight(now)).sum::<f64>();
        (0..100).for_each(|_| record_report(&mut table, now, ["a1", "a2", "b1"], 1, Reason::RelayLinkLost));
        assert_eq!((get_weight(&table, now), get_weight(&table, now + HALF_LIFE)), (1.0, 0.5));
        let times = (1..=100).map(Instant::from_micros);
        times.for_each(|now| record_report(&mut table, now, ["a1", "a2", "b1"], 1, Reason::RelayLinkLost));
        assert_eq!(get_weight(&table, Instant::from_micros(100)), MAX_WEIGHT);
    }

    #[test]
    fn an_entry_cannot_reach_what_its_builds_have_met_until_one_succeeds() {
        let (mut table, entry, now) = (HealthTable::default(), parse_name("a1"), Instant::ZERO);
        record_report(&mut table, now, ["a1", "b1", "b2"], 0, Reason::RelayLinkLost);
        record_report(&mut table, now, ["a1", "a2", "b2"], 1, Reason::RelayUnreachable);
        record_report(&mut table, now, ["a2", "b3", "b1"], 0, Reason::RelayUnreachable);
        assert_eq!(table.list_unreachable(now, &entry), [&parse_name("b2")].into());
        table.record_success(|relay| *relay == entry);
        assert!(table.list_unreachable(now, &entry).is_empty() && table.has_failed(now, &parse_name("b2")));
    }

    #[test]
    fn an_admission_refutes_silence_but_no_refusal() {
        let (mut table, relay, now) = (HealthTable::default(), parse_name("b1"), Instant::ZERO);
        record_report(&mut table, now, ["a1", "b1", "b2"], 0, Reason::RelayUnreachable);
        table.record_dial(now, &relay);
        assert!(table.has_dial_failed(&relay));
        table.record_admission(&relay);
        assert!(!table.has_dial_failed(&relay) && !table.has_failed(now, &relay) && !table.is_dial_due(now, &relay));
        table.record_observation(now, Observation::at_node(&relay, Symptom::Unusable));
        table.record_admission(&relay);
        assert!(table.has_failed(now, &relay));
    }
}
