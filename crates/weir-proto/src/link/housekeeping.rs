//! A link's periodic work.

use std::time::Duration;

use super::{
    BURST_SIZE, CircuitControl, Class, Link, Slot,
    credit::{Permit, Urgency},
    get_circuit,
};
use crate::{Instant, wire::Lane};

/// Behind a saturated CPU, thousands of lanes wait a second for their credit, and each probe would cost it a read.
/// Interactive lanes are probed regardless, because they carry each `Break`.
const SATURATED_PROBE_INTERVAL: Duration = Duration::from_secs(5);

impl<T: Copy> Link<T> {
    /// Runs about once a second: adjusts link credit, probes for lost credit, and drops stale queue entries.
    pub(super) fn do_housekeeping(&mut self, now: Instant) {
        self.control.link_credit |= self.receiver.end_unneeded_turns(now);
        self.control.link_credit |= self.receiver.refill(now, self.liveness.rtt());
        self.control.reclaim = self.receiver.get_reclaim_target();
        // A sender cannot return a grant that it never heard of.
        self.control.link_credit |= self.control.reclaim.is_some();
        self.control.gossip_request |= self.incoming_gossip.take_request(now);
        if std::mem::take(&mut self.has_removed_circuits) {
            self.remove_stale_entries();
        }
        if !self.active_circuits.is_empty() {
            self.review_lanes(now);
        }
        let mut shares =
            std::mem::take(&mut self.overdue_shares).into_iter().filter_map(|it| self.shares.entries.get(it));
        if shares.any(|share| Lane::ALL.into_iter().any(|lane| self.receiver.is_report_overdue(&share.credit, lane))) {
            self.queue_overdue_reports();
        }
        // Whatever has found no write to join leaves now.
        self.control.circuit_credit |= !self.circuit_control.is_empty();
        self.control.link_credit |= self.receiver.get_report_urgency().is_some();
    }

    fn queue_overdue_reports(&mut self) {
        let mut overdue_lanes = Vec::new();
        for (index, circuit) in &self.circuits {
            let (slot, credit) =
                (Slot { index: index as u32, id: circuit.id }, &self.shares.entries[circuit.share].credit);
            let is_overdue =
                |&lane: &Lane| circuit.lanes[lane as usize].receiver.is_report_overdue(&self.receiver, credit, lane);
            overdue_lanes.extend(Lane::ALL.into_iter().filter(is_overdue).map(|lane| (slot, lane)));
        }
        overdue_lanes.into_iter().for_each(|(slot, lane)| self.queue_report(slot, lane, Urgency::NextWrite));
    }

    fn remove_stale_entries(&mut self) {
        let circuits = &self.circuits;
        let is_live = |slot: &Slot| circuits.get(slot.index as usize).is_some_and(|circuit| circuit.id == slot.id);
        self.circuit_control.retain(|(slot, _)| is_live(slot));
        self.held_reports.retain(|(slot, _)| is_live(slot));
        self.parked.iter_mut().for_each(|parked| parked.retain(is_live));
        self.shares.remove_stale_keys(self.active_circuits.iter().map(|&(_, key)| key), is_live);
        if self.circuits.is_empty() && self.circuits.capacity() > 4 {
            (self.circuits, self.indexes_by_id) = Default::default();
            (self.shares, self.parked, self.circuit_control, self.active_circuits) = Default::default();
        }
    }

    fn review_lanes(&mut self, now: Instant) {
        self.active_circuits.sort_unstable_by_key(|(slot, _)| slot.index);
        let is_probe_due = !self.receiver.is_saturated || now - self.probed_at >= SATURATED_PROBE_INTERVAL;
        // Probes are skipped while earlier control is unsent, which bounds the queue when the peer does not read.
        if self.circuit_control.iter().all(|(_, control)| matches!(control, CircuitControl::Credit(_))) {
            self.probed_at = if is_probe_due { now } else { self.probed_at };
            self.probe_blocked_lanes(is_probe_due);
        }
        let mut keys: Vec<_> = self.active_circuits.iter().map(|&(_, key)| key).collect();
        keys.sort_unstable();
        keys.dedup();
        for key in keys {
            let Some(share) = self.shares.entries.get_mut(key) else { continue };
            if share.circuits[Class::Paced as usize].is_empty() {
                share.recent_cell_count =
                    share.recent_cell_count.min(2 * u32::from(BURST_SIZE)).saturating_sub(BURST_SIZE.into());
                share.debt_count = 0;
            }
        }
        self.active_circuits.retain(|&(slot, key)| {
            let is_share_active = self.shares.entries.get(key).is_some_and(|share| share.recent_cell_count > 0);
            let Some(circuit) = get_circuit(&mut self.circuits, slot) else { return is_share_active };
            if !circuit.has_cells(Class::Paced) {
                circuit.recent_cell_count = circuit.recent_cell_count.min(2 * BURST_SIZE).saturating_sub(BURST_SIZE);
            }
            circuit.is_active = is_share_active
                || circuit.recent_cell_count > 0
                || circuit.is_scheduled.contains(&true)
                || circuit.lanes.iter().any(|lane| lane.has_cells);
            circuit.is_active
        });
        self.active_circuits.shrink_to(2 * self.active_circuits.len());
    }

    fn probe_blocked_lanes(&mut self, includes_paced: bool) {
        let is_paused = includes_paced && self.is_paused_for_credit();
        self.control.link_blocked |= is_paused;
        self.control.returned |= is_paused && self.sender.returned() > 0;
        for &(slot, _) in &self.active_circuits {
            let Some(circuit) = get_circuit(&mut self.circuits, slot) else { continue };
            for (lane, state) in Lane::ALL.into_iter().zip(&mut circuit.lanes) {
                let class = Class::from(lane) as usize;
                // A circuit stays scheduled for as long as one of its paced lanes can send.
                let get_permit =
                    || state.sender.get_permit(&self.sender, &self.shares.entries[circuit.share].credit, lane);
                let is_probed = state.has_cells && (includes_paced || lane == Lane::Interactive);
                if !is_probed || (circuit.is_scheduled[class] && get_permit() != Permit::WaitForLaneCredit) {
                    continue;
                }
                let sent_count = state.sender.sent() as u16;
                // Before the first `LinkCredit` the account's window is 0 too, so the circuit is not parked.
                self.control.link_blocked |= circuit.is_parked[class] || !self.sender.has_credit(lane);
                // A receiver that has missed a return takes that credit for outstanding, and grants no more.
                self.control.returned |= circuit.is_parked[class] && self.sender.returned() > 0;
                if std::mem::replace(&mut state.checked_sent_count, sent_count) == sent_count {
                    self.circuit_control.push_back((slot, CircuitControl::Blocked(lane)));
                }
            }
        }
    }
}
