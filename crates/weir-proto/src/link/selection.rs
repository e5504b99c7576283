//! Chooses whose cells a link sends next: an account by round robin, then one of its circuits.
//!
//! Interactive cells within their account's allowance go first, and are paid for by the account's later bulk turns.
//! Beyond the allowance they wait for a bulk turn to pay in advance. Either way an account gets one share in all.
//! A circuit's paced turn goes to its short lane before its bulk lane, so that lane takes nothing from other circuits.
//! Once the short lane leads by `BURST_SIZE` cells or `MAX_LEAD_SECONDS`, the two share the turns equally.

use std::time::Duration;

use super::{
    BURST_SIZE, BulkLimit, Circuit, Link, Slot,
    accounts::{Accounts, Share, ShareKey},
    credit::{LinkSender, Permit, ShareCredit},
    get_circuit,
    rate::PACKET_SIZE,
    table::MAX_DEFERRED_COUNT,
};
use crate::{
    Instant,
    link::CellSource,
    scheduler::QUANTUM,
    wire::{CELL_SIZE, Lane, MAX_CHUNK_LENGTH, RecordWriter, RunHeader},
};

/// The most that an account's later bulk turns repay for its interactive cells.
const MAX_DEBT_CELLS: u32 = ((32 << 10) / CELL_SIZE) as u32;
/// The debt up to which an account's short lanes go ahead of its turn.
const MAX_ADVANCE_CELLS: u32 = 2 * BURST_SIZE as u32;
/// While a CPU is saturated, turns are sized so that every waiting account has one within this time. A debt can be worth
/// many such cycles, so an account that has not sent for this long sends a quantum before it repays more.
const SATURATED_CYCLE_TIME: Duration = Duration::from_secs(1);
/// The longest time for which a circuit's short lane keeps its bulk lane waiting.
const MAX_LEAD_SECONDS: u64 = 1;
/// What one turn pays for in advance when no other cells wait, so that an unopposed flood makes full writes.
const MAX_PREPAID_CELLS: usize = (64 << 10) / CELL_SIZE;
/// The longest run while other circuits wait for link credit.
const CONTENDED_RUN_LENGTH: usize = (1 << 10) / CELL_SIZE;
/// While a CPU is saturated, a backlogged account's turn is this part of the link's rate, up to the size.
const SATURATED_TURNS_PER_SECOND: u64 = 50;
const MAX_SATURATED_QUANTUM_SIZE: usize = 120 << 10;

/// At a full port of a connector, a turn is this much of one client's share, in whole packets.
const PORT_TURN_SECONDS: f64 = 0.05;
const CELLS_PER_PACKET: usize = PACKET_SIZE / CELL_SIZE;

/// The lanes that share a circuit's turns.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Interactive,
    Paced,
}

impl Class {
    pub const COUNT: usize = 2;

    /// In order of priority.
    fn get_lanes(self) -> &'static [Lane] {
        if self == Self::Interactive { &[Lane::Interactive] } else { &[Lane::Short, Lane::Bulk] }
    }
}

impl From<Lane> for Class {
    fn from(lane: Lane) -> Self {
        if lane == Lane::Interactive { Self::Interactive } else { Self::Paced }
    }
}

/// Whose turn it is.
#[derive(Debug, Clone, Copy)]
pub(super) struct Turn {
    share: ShareKey,
    /// The circuit and its next run. `None` if the turn pays for interactive cells.
    circuit: Option<(Slot, RunHeader)>,
    /// What the allowance or the bandwidth limit permits. It is at least 1.
    max_count: usize,
    /// A later turn of the account pays for it.
    is_advance: bool,
}

impl Share {
    fn is_in_burst(&self, class: Class) -> bool {
        class == Class::Paced && self.recent_cell_count < BURST_SIZE.into()
    }
}

impl<T> Circuit<T> {
    fn is_in_burst(&self, class: Class) -> bool {
        class == Class::Paced && self.recent_cell_count < BURST_SIZE
    }

    pub(super) fn has_cells(&self, class: Class) -> bool {
        class.get_lanes().iter().any(|&lane| self.lanes[lane as usize].has_cells)
    }

    /// `bytes_per_second` is a waiting account's share of the link's rate, or 0 if that is unknown.
    fn record_paced_run(&mut self, lane: Lane, cell_count: u16, bytes_per_second: u64) {
        self.recent_cell_count = self.recent_cell_count.saturating_add(cell_count);
        // At a small share a cell counts several times, so that the lead is used up in `MAX_LEAD_SECONDS`.
        let weight = (u64::from(BURST_SIZE) * CELL_SIZE as u64).checked_div(bytes_per_second * MAX_LEAD_SECONDS);
        let cell_count = cell_count * weight.unwrap_or(1).clamp(1, QUANTUM.into()) as u16;
        if lane == Lane::Bulk {
            self.short_lead_count = self.short_lead_count.saturating_sub(cell_count);
        } else if self.lanes[Lane::Bulk as usize].has_cells {
            self.short_lead_count = self.short_lead_count.min(BURST_SIZE) + cell_count;
        }
    }

    /// Returns the permit of each lane that has cells, in order of priority.
    fn list_permits(
        &self,
        class: Class,
        link: &LinkSender,
        share: &ShareCredit,
    ) -> impl Iterator<Item = (Lane, Permit)> {
        let is_bulk_first = class == Class::Paced && self.short_lead_count >= BURST_SIZE;
        let lanes = if is_bulk_first { &[Lane::Bulk, Lane::Short] } else { class.get_lanes() };
        let lanes = lanes.iter().filter(|&&lane| self.lanes[lane as usize].has_cells);
        lanes.map(|&lane| (lane, self.lanes[lane as usize].sender.get_permit(link, share, lane)))
    }
}

impl<T: Copy> Link<T> {
    /// Returns the number of cells to charge to the class. Prepaid cells count when a bulk turn pays for them, and not
    /// when they are written.
    pub(super) fn write_cells(
        &mut self,
        now: Instant,
        (class, max_count): (Class, usize),
        writer: &mut RecordWriter<'_>,
        accounts: &mut Accounts,
        source: &mut impl CellSource<T>,
    ) -> usize {
        let mut cell_count = 0;
        while cell_count < max_count
            && writer.has_room_for_cell()
            && let Some(turn) = self.select_turn(now, class, accounts)
        {
            let max_count = turn.max_count.min(max_count - cell_count);
            if let (true, Some(run)) = (turn.is_advance, turn.circuit) {
                let max_count = max_count.min(self.shares.advances.count_turn_cells().into());
                let run_length = self.write_run(now, run, max_count, writer, source);
                self.charge_advance(turn.share, run_length, accounts);
                cell_count += run_length;
                continue;
            }
            let turn_count = usize::from(self.shares.schedulers[class as usize].count_turn_cells());
            let run_length = match turn.circuit {
                Some(run) => self.write_run(now, run, max_count.min(turn_count), writer, source),
                None => self.prepay_cells(turn.share, max_count, turn_count),
            };
            let (share, scheduler) =
                (&mut self.shares.entries[turn.share], &mut self.shares.schedulers[class as usize]);
            if class == Class::Paced {
                share.recent_cell_count = share
                    .recent_cell_count
                    .saturating_add(run_length.min(turn_count) as u32 * self.shares.burst_divisor.max(1));
            }
            scheduler.charge_current(run_length.min(turn_count), share.is_in_burst(class));
            if class == Class::Interactive {
                let prepaid_count = run_length.min(share.prepaid_count as usize);
                let priority_count = run_length - prepaid_count;
                share.prepaid_count -= prepaid_count as u32;
                // A port that limits the link charges these through the account's spread.
                let owed_count = if self.bulk.get_share_rate().is_finite() { 0 } else { priority_count as u32 };
                share.debt_count = (share.debt_count + owed_count).min(MAX_DEBT_CELLS).max(share.debt_count);
                accounts.spend_priority_cells(now, share, priority_count);
                cell_count += priority_count;
            } else {
                self.shares.advance_excess = self.shares.advance_excess.saturating_sub(run_length);
                share.has_just_prepaid = turn.circuit.is_none();
                if run_length >= turn_count {
                    share.quantum_sent_at = now;
                }
                accounts.spend_bandwidth_cells(share, run_length);
                self.shares.charge_other_links(turn.share, run_length);
                cell_count += run_length;
            }
        }
        cell_count
    }

    /// Each turn costs every later hop its cache misses, and the receiver an acknowledgement, whatever its length.
    pub(super) fn adapt_quantum(&mut self, now: Instant) {
        let rate = if self.receiver.is_saturated { self.get_estimate(now).delivered_bytes_per_second } else { 0 };
        let account_count = self.shares.schedulers[Class::Paced as usize].len().max(1);
        let cycle_size = (rate as f64 * SATURATED_CYCLE_TIME.as_secs_f64()) as usize / account_count;
        let size = ((rate / SATURATED_TURNS_PER_SECOND) as usize).min(cycle_size).min(MAX_SATURATED_QUANTUM_SIZE);
        self.shares.schedulers[Class::Paced as usize].set_backlogged_quantum(size / CELL_SIZE);
        // A receiver can use only whole chunks, so shorter turns would deliver no sooner.
        let max_count = if rate == 0 { usize::MAX } else { (cycle_size / CELL_SIZE).max(MAX_CHUNK_LENGTH) };
        // At a small share of a connector's port, a whole quantum would keep the other accounts waiting for seconds.
        let share_cells = self.bulk.get_share_rate() / CELL_SIZE as f64;
        let packet_count = ((share_cells * PORT_TURN_SECONDS) as usize / CELLS_PER_PACKET).max(1);
        self.shares.schedulers[Class::Paced as usize].set_quantum(max_count.min(packet_count * CELLS_PER_PACKET));
        // A burst then lasts for about a second of that share.
        self.shares.burst_divisor = (f64::from(BURST_SIZE) / share_cells).min(BURST_SIZE.into()) as u32;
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
        let (circuit, lane, class) = (&mut self.circuits[slot.index as usize], header.lane, Class::from(header.lane));
        let (state, share) = (&mut circuit.lanes[lane as usize], &mut *self.shares.entries[circuit.share]);
        let scheduler = &mut share.circuits[class as usize];
        let permit_count =
            if header.uses_floor { 1 } else { state.sender.count_link_permits(&self.sender, &share.credit, lane) };
        // Parked circuits rejoin one per selection, and must not wait longer because this one sends a long run.
        let turn_count = usize::from(scheduler.count_turn_cells());
        let fair_count = if self.parked[class as usize].is_empty() { usize::MAX } else { CONTENDED_RUN_LENGTH };
        let load = header.load.max(source.get_upstream_load(circuit.owner));
        let header = RunHeader { load: load.limit_to(self.peer_capabilities), ..header };
        let space = writer.get_cell_space(header);
        let run_limit = space.len().min(max_count).min(turn_count).min(fair_count).min(permit_count as usize);
        let mut run_length = 0;
        while run_length < run_limit && state.has_cells {
            let fill = source.write_cells(now, circuit.owner, lane, &mut space[run_length..run_limit]);
            (run_length, state.has_cells) = (run_length + fill.cell_count, fill.has_more);
        }
        if run_length > 0 {
            state.sender.spend(&mut self.sender, &mut share.credit, header, run_length);
            let is_deferrable = lane == Lane::Bulk
                && (state.has_cells || state.is_deferrable)
                && state.sender.count_lane_credit(&self.sender, &share.credit, lane) >= MAX_DEFERRED_COUNT as u64
                && !header.uses_floor;
            share.usages[0].add_cells(class == Class::Paced, run_length);
            writer.commit_cells(RunHeader { is_deferrable, ..header }, run_length);
            if class == Class::Paced {
                let account_count = self.shares.schedulers[class as usize].len().max(1) as u64;
                let share_rate = self.bulk.get_estimate(now).delivered_bytes_per_second.div_ceil(account_count);
                circuit.record_paced_run(lane, run_length as u16, share_rate);
            }
            scheduler.charge_current(run_length, circuit.is_in_burst(class));
        }
        run_length
    }

    /// Spends a bulk turn on the share's interactive cells, and returns how many it has paid for.
    fn prepay_cells(&mut self, key: ShareKey, max_count: usize, turn_count: usize) -> usize {
        let (share, bulk) = (&mut self.shares.entries[key], Class::Paced as usize);
        let is_unopposed = self.shares.schedulers[bulk].len() == 1 && share.circuits[bulk].is_empty();
        let cell_count = max_count.min(if is_unopposed { MAX_PREPAID_CELLS } else { turn_count });
        (share.is_demoted, share.prepaid_count) = (false, share.prepaid_count + cell_count as u32);
        self.shares.schedule_share(key, Class::Interactive, false);
        self.shares.has_changed_lane = true;
        cell_count
    }

    /// Each step removes an entry or a debt that some earlier event added, so the cost per cell is constant on average.
    pub(super) fn select_turn(&mut self, now: Instant, class: Class, accounts: &mut Accounts) -> Option<Turn> {
        if class == Class::Paced && self.is_paused_for_credit() {
            return None;
        }
        self.unpark_circuit(class);
        if class == Class::Paced
            && let Some(turn) = self.select_advance(now, accounts)
        {
            return Some(turn);
        }
        loop {
            let key = self.shares.schedulers[class as usize].current()?;
            if !self.shares.entries.contains_key(key) {
                self.shares.schedulers[class as usize].remove_current();
                continue;
            }
            let circuit = self.select_circuit(key, class);
            let (share, scheduler) = (&mut *self.shares.entries[key], &mut self.shares.schedulers[class as usize]);
            if class == Class::Interactive {
                if circuit.is_none() {
                    (share.is_scheduled[class as usize], share.is_demoted) = (!scheduler.retire_current(false), false);
                    continue;
                }
                let max_count = accounts.count_priority_cells(now, share).saturating_add(share.prepaid_count as usize);
                if max_count > 0 {
                    return Some(Turn { share: key, circuit, max_count, is_advance: false });
                }
                scheduler.remove_current();
                (share.is_scheduled[class as usize], share.is_demoted) = (false, true);
                accounts.record_demotion(share, (self.id, key));
                self.shares.schedule_share(key, Class::Paced, true);
                self.shares.has_changed_lane |= self.bulk_limit == BulkLimit::None;
            } else if circuit.is_none() && !share.is_demoted {
                share.is_scheduled[class as usize] = !scheduler.retire_current(share.is_in_burst(class));
                accounts.return_grant(share);
            } else if share.debt_count >= scheduler.quantum().into()
                && !share.is_in_burst(class)
                && !(self.receiver.is_saturated && now - share.quantum_sent_at > SATURATED_CYCLE_TIME)
            {
                share.debt_count -= u32::from(scheduler.quantum());
                scheduler.charge_current(scheduler.quantum().into(), false);
            } else if let max_count @ 1.. = accounts.count_bandwidth_cells(now, share) {
                let circuit = circuit.filter(|_| !share.is_demoted || share.has_just_prepaid);
                return Some(Turn { share: key, circuit, max_count, is_advance: false });
            } else {
                scheduler.remove_current();
                (share.is_scheduled[class as usize], share.is_awaiting_grant) = (false, true);
                accounts.request_grant(now, share, (self.id, key));
            }
        }
    }

    /// The share keeps its position in the link's scheduler, which also handles every reason to wait.
    fn select_advance(&mut self, now: Instant, accounts: &mut Accounts) -> Option<Turn> {
        while self.shares.advance_excess < QUANTUM.into() {
            let key = self.shares.advances.current()?;
            if self.shares.entries.contains_key(key) {
                let circuit = self.select_circuit(key, Class::Paced).filter(|(_, header)| header.lane == Lane::Short);
                let share = &mut self.shares.entries[key];
                if circuit.is_some()
                    && share.debt_count < MAX_ADVANCE_CELLS
                    && let max_count @ 1.. = accounts.count_bandwidth_cells(now, share)
                {
                    return Some(Turn { share: key, circuit, max_count, is_advance: true });
                }
                share.is_awaiting_advance = false;
            }
            self.shares.advances.remove_current();
        }
        None
    }

    fn charge_advance(&mut self, key: ShareKey, cell_count: usize, accounts: &mut Accounts) {
        let share = &mut self.shares.entries[key];
        share.debt_count += cell_count as u32;
        share.recent_cell_count = share.recent_cell_count.saturating_add(cell_count as u32);
        accounts.spend_bandwidth_cells(share, cell_count);
        self.shares.advances.charge_current(cell_count, false);
        self.shares.advance_excess += cell_count;
    }

    /// Otherwise each of a thousand accounts would send one cell on its floor, and get an acknowledgement for it.
    pub(super) fn is_paused_for_credit(&self) -> bool {
        self.sender.is_credit_in_transit() && self.shares.entries.len() > 1
    }

    /// Circuits that waited for link credit rejoin one per run, so a grant does not cost a pass over all of them.
    fn unpark_circuit(&mut self, class: Class) {
        while self.sender.has_credit(class.get_lanes()[0])
            && let Some(slot) = self.parked[class as usize].pop_front()
        {
            let Some(circuit) = get_circuit(&mut self.circuits, slot) else { continue };
            let credit = &self.shares.entries[circuit.share].credit;
            circuit.is_parked[class as usize] = false;
            if circuit.list_permits(class, &self.sender, credit).any(|(_, permit)| permit == Permit::LinkCredit)
                && !std::mem::replace(&mut circuit.is_scheduled[class as usize], true)
            {
                return self.shares.schedule_circuit(circuit.share, class, slot, false);
            }
        }
    }

    /// Returns the share's circuit whose turn it is, and the header of its next run.
    fn select_circuit(&mut self, key: ShareKey, class: Class) -> Option<(Slot, RunHeader)> {
        let share = &mut *self.shares.entries[key];
        let scheduler = &mut share.circuits[class as usize];
        loop {
            let slot = scheduler.current()?;
            let Some(circuit) = get_circuit(&mut self.circuits, slot) else {
                scheduler.remove_current();
                continue;
            };
            if !circuit.has_cells(class) {
                circuit.is_scheduled[class as usize] = !scheduler.retire_current(circuit.is_in_burst(class));
                continue;
            }
            let mut needs_link_credit = false;
            for (lane, permit) in circuit.list_permits(class, &self.sender, &share.credit) {
                if let Permit::LinkCredit | Permit::Floor = permit {
                    let (uses_floor, load) = (permit == Permit::Floor, self.cpu_load);
                    return Some((slot, RunHeader { circuit: slot.id, lane, uses_floor, load, is_deferrable: false }));
                }
                needs_link_credit |= permit == Permit::WaitForLinkCredit;
            }
            scheduler.remove_current();
            circuit.is_scheduled[class as usize] = false;
            if needs_link_credit && !std::mem::replace(&mut circuit.is_parked[class as usize], true) {
                self.parked[class as usize].push_back(slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        link::{Connection, Fill, test_support::create_unpaced_link},
        wire::{AccountId, CircuitId, Frame, MAX_RECORD_SIZE, Payload},
    };

    /// Every lane always has cells. It counts those taken, by circuit and lane.
    #[derive(Default)]
    struct EndlessSource([[usize; Lane::ALL.len()]; 2]);

    impl CellSource<usize> for EndlessSource {
        fn write_cells(&mut self, _: Instant, circuit: usize, lane: Lane, cells: &mut [Payload]) -> Fill {
            self.0[circuit][lane as usize] += cells.len();
            Fill { cell_count: cells.len(), has_more: true }
        }
    }

    #[test]
    fn a_short_lane_passes_its_own_bulk_lane_and_takes_nothing_from_another_circuit() {
        for second_account in [AccountId(0), AccountId(1)] {
            let now = Instant::ZERO + Duration::from_secs(1);
            let (mut table, id) = create_unpaced_link(now);
            let first = table.accept_circuit(id, CircuitId(1), 0, AccountId(0)).unwrap();
            let second = table.accept_circuit(id, CircuitId(3), 1, second_account).unwrap();
            let credit = Frame::LinkCredit {
                limit: u64::MAX,
                initial_window: u32::MAX,
                account_window: u32::MAX,
                interactive_reserve: 0,
            };
            table.read_incoming(now, id, Connection::Interactive, &mut credit.encode_record().as_mut_slice());
            for (attachment, lane) in [(first, Lane::Bulk), (second, Lane::Bulk), (first, Lane::Short)] {
                table.wake_lane(attachment, lane);
            }
            let mut source = EndlessSource::default();
            let mut send_records = |record_count| {
                for _ in 0..record_count {
                    table.poll_transmit(now, id, Connection::Interactive, &mut [0; MAX_RECORD_SIZE], &mut source);
                }
                source.0
            };
            let [[_, short, bulk], [.., other]] = send_records(8);
            assert!(bulk == 0 && short.abs_diff(other) <= QUANTUM.into(), "{short}, {bulk} and {other} cells");
            // The short lane has used its window, which holds up neither the bulk lane nor the other circuit.
            let [[_, short, bulk], [.., other]] = send_records(100);
            assert!(bulk > short && (short + bulk).abs_diff(other) <= other / 10, "{short}, {bulk} and {other} cells");
        }
    }

    #[test]
    fn an_account_in_debt_sends_in_every_second_behind_a_saturated_cpu_and_still_repays() {
        const STEP: Duration = Duration::from_millis(100);
        let mut now = Instant::ZERO + Duration::from_secs(10);
        let (mut table, id) = create_unpaced_link(now);
        let credit = Frame::LinkCredit {
            limit: u64::MAX,
            initial_window: u32::MAX,
            account_window: u32::MAX,
            interactive_reserve: 0,
        };
        table.read_incoming(now, id, Connection::Interactive, &mut credit.encode_record().as_mut_slice());
        for (index, circuit, account) in [(0, CircuitId(1), AccountId(0)), (1, CircuitId(3), AccountId(1))] {
            let attachment = table.accept_circuit(id, circuit, index, account).unwrap();
            table.wake_lane(attachment, Lane::Bulk);
        }
        (0..20).for_each(|_| table.record_cpu_load(100));
        let debtor = table.get_mut(id).unwrap().shares.entries.values_mut().next().unwrap();
        (debtor.debt_count, debtor.recent_cell_count) = (4 * MAX_ADVANCE_CELLS, BURST_SIZE.into());
        let (mut source, mut progress_at) = (EndlessSource::default(), now);
        for _ in 0..200 {
            let sent_counts = source.0[0];
            now = now + STEP;
            table.poll_transmit(now, id, Connection::Interactive, &mut [0; MAX_RECORD_SIZE], &mut source);
            progress_at = if source.0[0] == sent_counts { progress_at } else { now };
            assert!(now - progress_at <= SATURATED_CYCLE_TIME + STEP, "no cell for {:?}", now - progress_at);
        }
        let [debtor_count, other_count] = source.0.map(|counts| counts[Lane::Bulk as usize]);
        let lag = other_count - debtor_count;
        assert!(lag.abs_diff(4 * MAX_ADVANCE_CELLS as usize) <= 2 * usize::from(QUANTUM), "a lag of {lag} cells");
    }
}
