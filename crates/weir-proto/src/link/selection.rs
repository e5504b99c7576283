//! Chooses whose cells a link sends next: an account by round robin, then one of its circuits.
//!
//! Interactive cells within their account's allowance go first, and are paid for by the account's later bulk turns.
//! Beyond the allowance they wait for a bulk turn to pay in advance. Either way an account gets one share in all.

use super::{
    BURST_SIZE, BulkLimit, Link, Slot,
    accounts::{Accounts, Share, ShareKey},
    credit::Permit,
    get_circuit,
    transmit::Fill,
};
use crate::{
    Instant,
    node::CellSource,
    scheduler::QUANTUM,
    wire::{CELL_SIZE, Lane, RecordWriter, RunHeader},
};

/// The most that an account's later bulk turns repay for its interactive cells.
const MAX_DEBT_CELLS: u32 = ((32 << 10) / CELL_SIZE) as u32;
/// What one turn pays for in advance when no other cells wait, so that an unopposed flood makes full writes.
const MAX_PREPAID_CELLS: usize = (64 << 10) / CELL_SIZE;

/// Whose turn it is.
#[derive(Debug, Clone, Copy)]
pub(super) struct Turn {
    share: ShareKey,
    /// The circuit, and whether its cell must use the floor. `None` if the turn pays for interactive cells.
    circuit: Option<(Slot, bool)>,
    /// What the allowance or the bandwidth limit permits. It is at least 1.
    max_count: usize,
}

impl Share {
    fn is_in_burst(&self, lane: Lane) -> bool {
        lane == Lane::Bulk && self.recent_cell_count < BURST_SIZE.into()
    }
}

impl<T: Copy> Link<T> {
    /// Returns the number of cells to charge to the lane. Prepaid cells count when a bulk turn pays for them, and not
    /// when they are written.
    pub(super) fn write_cells(
        &mut self,
        now: Instant,
        (lane, max_count): (Lane, usize),
        writer: &mut RecordWriter<'_>,
        accounts: &mut Accounts,
        source: &mut impl CellSource<T>,
    ) -> usize {
        let mut cell_count = 0;
        while cell_count < max_count
            && writer.has_room_for_cell()
            && let Some(turn) = self.select_turn(now, lane, accounts)
        {
            let max_count = turn.max_count.min(max_count - cell_count);
            let turn_count = usize::from(self.shares.schedulers[lane as usize].count_turn_cells());
            let run_length = match turn.circuit {
                Some((slot, uses_floor)) => {
                    let header = RunHeader { circuit: slot.id, lane, uses_floor };
                    self.write_run(now, (slot, header), max_count.min(turn_count), writer, source)
                }
                None => self.prepay_cells(turn.share, max_count, turn_count),
            };
            let (share, scheduler) = (&mut self.shares.entries[turn.share], &mut self.shares.schedulers[lane as usize]);
            for _ in 0..run_length.min(turn_count) {
                share.recent_cell_count = share.recent_cell_count.saturating_add((lane == Lane::Bulk).into());
                scheduler.charge_current(share.is_in_burst(lane));
            }
            if lane == Lane::Interactive {
                let prepaid_count = run_length.min(share.prepaid_count as usize);
                let priority_count = run_length - prepaid_count;
                share.prepaid_count -= prepaid_count as u32;
                share.debt_count = (share.debt_count + priority_count as u32).min(MAX_DEBT_CELLS);
                accounts.spend_priority_cells(now, share, priority_count);
                cell_count += priority_count;
            } else {
                share.has_just_prepaid = turn.circuit.is_none();
                accounts.spend_bandwidth_cells(share, run_length);
                cell_count += run_length;
            }
        }
        cell_count
    }

    /// Returns the number of cells written, which is 0 if the circuit had none after all.
    fn write_run(
        &mut self,
        now: Instant,
        (slot, header): (Slot, RunHeader),
        max_count: usize,
        writer: &mut RecordWriter<'_>,
        source: &mut impl CellSource<T>,
    ) -> usize {
        let (circuit, lane) = (&mut self.circuits[slot.index as usize], header.lane);
        let (state, share) = (&mut circuit.lanes[lane as usize], &mut *self.shares.entries[circuit.share]);
        let scheduler = &mut share.circuits[lane as usize];
        // Parked lanes rejoin one per selection, and must not wait longer because this lane sends a run.
        let run_limit = if header.uses_floor || !self.parked[lane as usize].is_empty() {
            1
        } else {
            let permit_count = state.sender.count_link_permits(&self.sender, &share.credit, lane);
            permit_count.min(scheduler.count_turn_cells().into()) as usize
        };
        let mut run_length = 0;
        for payload in writer.get_cell_space(header).iter_mut().take(run_limit.min(max_count)) {
            let fill = source.write_cell(now, circuit.owner, lane, payload);
            state.has_cells = fill == Fill::More;
            if fill != Fill::Nothing {
                state.recent_cell_count = state.recent_cell_count.saturating_add(1);
                scheduler.charge_current(state.is_in_burst(lane));
                run_length += 1;
            }
            if !state.has_cells {
                break;
            }
        }
        if run_length > 0 {
            state.sender.spend(&mut self.sender, &mut share.credit, header, run_length);
            writer.commit_cells(header, run_length);
        }
        run_length
    }

    /// Spends a bulk turn on the share's interactive cells, and returns how many it has paid for.
    fn prepay_cells(&mut self, key: ShareKey, max_count: usize, turn_count: usize) -> usize {
        let (share, bulk) = (&mut self.shares.entries[key], Lane::Bulk as usize);
        let is_unopposed = self.shares.schedulers[bulk].len() == 1 && share.circuits[bulk].is_empty();
        let cell_count = max_count.min(if is_unopposed { MAX_PREPAID_CELLS } else { turn_count });
        (share.is_demoted, share.prepaid_count) = (false, share.prepaid_count + cell_count as u32);
        self.shares.schedule_share(key, Lane::Interactive, false);
        self.shares.has_changed_lane = true;
        cell_count
    }

    /// Each step removes an entry or a debt that some earlier event added, so the cost per cell is constant on average.
    pub(super) fn select_turn(&mut self, now: Instant, lane: Lane, accounts: &mut Accounts) -> Option<Turn> {
        self.unpark_lane(lane);
        loop {
            let key = self.shares.schedulers[lane as usize].current()?;
            if !self.shares.entries.contains_key(key) {
                self.shares.schedulers[lane as usize].remove_current();
                continue;
            }
            let circuit = self.select_circuit(key, lane);
            let (share, scheduler) = (&mut *self.shares.entries[key], &mut self.shares.schedulers[lane as usize]);
            if lane == Lane::Interactive {
                if circuit.is_none() {
                    (share.is_scheduled[lane as usize], share.is_demoted) = (!scheduler.retire_current(false), false);
                    continue;
                }
                let max_count = accounts.count_priority_cells(now, share).saturating_add(share.prepaid_count as usize);
                if max_count > 0 {
                    return Some(Turn { share: key, circuit, max_count });
                }
                scheduler.remove_current();
                (share.is_scheduled[lane as usize], share.is_demoted) = (false, true);
                self.shares.schedule_share(key, Lane::Bulk, true);
                self.shares.has_changed_lane |= self.bulk_limit == BulkLimit::None;
            } else if circuit.is_none() && !share.is_demoted {
                share.is_scheduled[lane as usize] = !scheduler.retire_current(share.is_in_burst(lane));
                accounts.return_grant(share);
            } else if share.debt_count >= QUANTUM.into() && !share.is_in_burst(lane) {
                share.debt_count -= u32::from(QUANTUM);
                scheduler.remove_current();
                scheduler.push_backlogged(key);
            } else if let max_count @ 1.. = accounts.count_bandwidth_cells(now, share) {
                let circuit = circuit.filter(|_| !share.is_demoted || share.has_just_prepaid);
                return Some(Turn { share: key, circuit, max_count });
            } else {
                scheduler.remove_current();
                (share.is_scheduled[lane as usize], share.is_awaiting_grant) = (false, true);
                accounts.request_grant(now, share, (self.id, key));
            }
        }
    }

    /// Lanes that waited for link credit rejoin one per cell, so a grant does not cost a pass over all of them.
    fn unpark_lane(&mut self, lane: Lane) {
        while self.sender.has_credit()
            && let Some(slot) = self.parked[lane as usize].pop_front()
        {
            let Some(circuit) = get_circuit(&mut self.circuits, slot) else { continue };
            let (state, share) = (&mut circuit.lanes[lane as usize], &self.shares.entries[circuit.share]);
            state.is_parked = false;
            if state.has_cells
                && state.sender.get_permit(&self.sender, &share.credit, lane) == Permit::LinkCredit
                && !std::mem::replace(&mut state.is_scheduled, true)
            {
                return self.shares.schedule_circuit(circuit.share, lane, slot, false);
            }
        }
    }

    /// Returns the share's circuit whose turn it is, and whether its cell must use the floor.
    fn select_circuit(&mut self, key: ShareKey, lane: Lane) -> Option<(Slot, bool)> {
        let share = &mut *self.shares.entries[key];
        let scheduler = &mut share.circuits[lane as usize];
        loop {
            let slot = scheduler.current()?;
            let Some(circuit) = get_circuit(&mut self.circuits, slot) else {
                scheduler.remove_current();
                continue;
            };
            let state = &mut circuit.lanes[lane as usize];
            if !state.has_cells {
                state.is_scheduled = !scheduler.retire_current(state.is_in_burst(lane));
                continue;
            }
            match state.sender.get_permit(&self.sender, &share.credit, lane) {
                Permit::LinkCredit => return Some((slot, false)),
                Permit::Floor => return Some((slot, true)),
                permit => {
                    scheduler.remove_current();
                    state.is_scheduled = false;
                    if permit == Permit::WaitForLinkCredit && !std::mem::replace(&mut state.is_parked, true) {
                        self.parked[lane as usize].push_back(slot);
                    }
                }
            }
        }
    }
}
