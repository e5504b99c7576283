//! Asks clients to move circuits away from a relay that is nearly saturated or degraded, while a neighbor has room.
//!
//! A circuit is only asked, never closed, and under load only a few a second, so that the next relay is not overloaded in turn.
//! A relay with a queue that its circuits cannot avoid marks their cells instead, so that their ends add no load.
//! `journal/overload-control.md` has the reasons.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use rand::seq::IteratorRandom;
use weir_directory::{Directory, StatusBody};

use super::{CircuitKey, Relay, health::MIN_CONTENDING_COUNT};
use crate::{
    Instant,
    timeouts::SHED_TIME,
    wire::{CpuLoad, Notice},
};

/// Below the load at which the relay reports itself as saturated.
const SHEDDING_LOAD_PERCENT: u8 = 85;
/// A relay below this load has room. The gap keeps two relays from passing the same circuits back and forth.
const SPARE_LOAD_PERCENT: u8 = 70;
/// One in this many of the busier circuits is asked each second.
const SHED_DIVISOR: usize = 10;
const MAX_SHED_COUNT: usize = 100;
/// The burst after a neighbor's failure delays pongs by less at every relay. Moving all circuits would prolong it.
const EVACUATION_DELAY: Duration = Duration::from_millis(100);

/// A circuit's part in shedding.
#[derive(Debug, Default)]
pub(super) struct Activity {
    /// Cells received since the last sweep that found the relay hot. It wraps.
    pub cell_count: u32,
    asked_at: Instant,
}

/// What a sweep of the circuits does with their activity.
pub(super) enum Shedding {
    /// Loss and delay do not end when some circuits have left, so every circuit in use is asked.
    Evacuate,
    /// The first hot sweep only starts the counts, which also lets a short peak pass.
    StartCounts,
    /// Collects the cell counts of the circuits in use, and whether each may be asked.
    Compare(Vec<(CircuitKey, u32, bool)>),
}

impl Relay {
    /// Runs once a second.
    pub(super) fn plan_shedding(&mut self) -> Option<Shedding> {
        let (impairment, has_queue) = (self.shared.get_impairment(), self.shared.has_standing_queue.load(Relaxed));
        let is_busy = self.shared.get_load_percent() >= SHEDDING_LOAD_PERCENT || impairment.saturated_kbit_s.is_some();
        let is_hot = if is_busy { self.circuit_counts.len() >= MIN_CONTENDING_COUNT } else { impairment.is_degraded() };
        let is_slow = impairment.estimate_delay() >= EVACUATION_DELAY && impairment.saturated_kbit_s.is_none();
        let directory = self.directory.as_ref().filter(|_| is_hot || is_slow);
        let (spare_count, alternative_count) = directory.map_or((0, 0), |it| self.count_spare_relays(it));
        // If most alternatives have the queue too, load has caused it, and the rest have no room for all circuits.
        let must_evacuate = is_slow && spare_count > 0 && (!has_queue || 2 * spare_count >= alternative_count);
        self.links.port_load = if has_queue && !must_evacuate { CpuLoad::Overloaded } else { CpuLoad::Normal };
        if is_slow {
            return must_evacuate.then_some(Shedding::Evacuate);
        }
        let is_hot = is_hot && spare_count > 0;
        let was_hot = std::mem::replace(&mut self.is_hot, is_hot);
        is_hot.then(|| if was_hot { Shedding::Compare(Vec::new()) } else { Shedding::StartCounts })
    }

    pub(super) fn review_activity(&mut self, now: Instant, key: CircuitKey, shedding: &mut Shedding) {
        let Some(activity) = self.circuits.get_mut(key).map(|circuit| &mut circuit.activity) else { return };
        let cell_count @ 1.. = std::mem::take(&mut activity.cell_count) else { return };
        let may_ask = now - activity.asked_at >= SHED_TIME;
        match shedding {
            Shedding::Evacuate if may_ask => self.ask_to_leave(now, key),
            Shedding::Compare(counts) => counts.push((key, cell_count, may_ask)),
            _ => {}
        }
    }

    /// Follows the [`Self::review_activity`] of every circuit.
    pub(super) fn shed_circuits(&mut self, now: Instant, shedding: Shedding) {
        let Shedding::Compare(counts) = shedding else { return };
        let mean_count = counts.iter().map(|&(_, count, _)| count as usize).sum::<usize>() / counts.len().max(1);
        let busier = counts.into_iter().filter(|&(_, cell_count, _)| cell_count as usize >= mean_count / 2);
        let shed_count = busier.clone().count().div_ceil(SHED_DIVISOR).min(MAX_SHED_COUNT);
        let candidates = busier.filter_map(|(key, _, may_ask)| may_ask.then_some(key));
        for key in candidates.sample(&mut self.rng, shed_count) {
            self.ask_to_leave(now, key);
        }
    }

    fn ask_to_leave(&mut self, now: Instant, key: CircuitKey) {
        let Some(circuit) = self.circuits.get_mut(key) else { return };
        circuit.activity.asked_at = now;
        self.links.send_notice(circuit.previous, Notice::Overloaded { hop_index: circuit.hop_index });
        self.statistics.shed_circuit_count += 1;
    }

    /// Counts the other relays that have room, and all that are not draining. They are of this region, if it has another.
    fn count_spare_relays(&self, directory: &Directory) -> (usize, usize) {
        // Otherwise every path crosses this relay.
        if directory.enrolled_relays().nth(3).is_none() {
            return (0, 0);
        }
        let (statuses, name) = (self.shared.statuses.lock(), &self.shared.name);
        let region = directory.get_relay_region(name);
        let is_alone = region.is_none_or(|region| directory.mesh().select_peers(name, region).next().is_none());
        let alternatives = statuses.iter().filter(|status| {
            !status.is_draining
                && status.name != *name
                && (is_alone || directory.get_relay_region(&status.name) == region)
        });
        alternatives.fold((0, 0), |(spare_count, count), status| match &status.body {
            StatusBody::Relay(body) => {
                let has_room = !body.impairment.is_degraded() && status.load_percent < SPARE_LOAD_PERCENT;
                (spare_count + usize::from(has_room), count + 1)
            }
            StatusBody::Connector(_) => (spare_count, count),
        })
    }
}
