//! Per-hop credit, counted in cells.
//!
//! A cell needs credit on its lane and memory at the receiver. The memory is either the lane's floor, one cell that
//! is reserved for as long as the circuit lives, or link credit, which all circuits of a link share. Floors guarantee
//! progress. Link credit lets a new transfer start at full speed although idle circuits pin almost nothing.
//! A cell on link credit also needs room in its account's window, so that no client can hold the pool.

mod pool;
mod share;
mod turns;

use std::time::Duration;

pub use self::pool::{CreditPool, Pressure};
use self::{
    pool::{MAX_IDLE_CREDIT_DIVISOR, PoolUsage},
    share::get_share_window,
    turns::TURN_CELLS,
};
pub(super) use self::{share::ShareCredit, turns::TurnQueue};
use crate::{
    Instant,
    budget::Reservation,
    link::LinkId,
    scheduler::QUANTUM,
    window::{MIN_RTT, SATURATED_MIN_RTT, WindowEstimator},
    wire::{CELL_SIZE, Lane, RunHeader, Violation},
};

/// What one queued cell costs, with the allocator's header and the queue's pointer.
pub const CELL_COST: usize = CELL_SIZE + 32;
/// The floors of one side of a circuit.
pub(crate) const FLOOR_COST: usize = Lane::ALL.len() * CELL_COST;
/// Covers a 100 KB reply while a quarter of the window is unreported.
const INITIAL_BULK_WINDOW: u64 = count_cells(160 << 10);
const INITIAL_SHORT_WINDOW: u64 = count_cells(128 << 10);
const INITIAL_INTERACTIVE_WINDOW: u64 = count_cells(64 << 10);
const CLIENT_IDLE_WINDOW: u64 = count_cells(16 << 10);
/// A lane that drains at all gets one turn of the scheduler. With less it would fall behind the lanes that have one.
const MIN_EARNED_WINDOW: u64 = QUANTUM as u64;
/// A link stops taking turns this long after its last one.
const TURN_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

const fn count_cells(byte_count: usize) -> u64 {
    (byte_count / CELL_SIZE) as u64
}

/// One side's view of link credit, in cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CreditBalance {
    /// What this side may still send.
    pub spendable: u64,
    /// What this side has granted and neither received nor got back.
    pub outstanding: u64,
    /// What this side has received and not yet freed.
    pub held: u64,
    pub sent: u64,
    pub received: u64,
    /// What this side keeps outstanding on an idle link.
    pub idle_window: u64,
}

impl CreditBalance {
    pub(super) fn new(sender: &LinkSender, receiver: &LinkReceiver) -> Self {
        Self {
            spendable: sender.limit - sender.spent,
            outstanding: receiver.outstanding(),
            held: receiver.held,
            sent: sender.spent - sender.returned,
            received: receiver.received,
            idle_window: receiver.policy.idle_link_window,
        }
    }
}

/// How much a receiver grants on one link.
#[derive(Debug, Clone)]
pub struct CreditPolicy {
    pool: CreditPool,
    /// The most that the lanes of one direction hold together.
    direction_cells: u64,
    initial_window: u64,
    /// Link credit to keep outstanding on an idle link, while memory is plentiful.
    idle_link_window: u64,
    /// Enforces the account's window with link credit, for a peer that is not trusted to respect it.
    is_capped: bool,
}

impl CreditPolicy {
    pub fn for_relay(pool: CreditPool, circuit_buffer_limit: usize, is_client_link: bool) -> Self {
        let (min_window, max_window) = (CLIENT_IDLE_WINDOW, count_cells(512 << 10));
        let pool_window = ((pool.budget().limit() / 256 / CELL_COST) as u64).clamp(min_window, max_window);
        Self {
            pool,
            direction_cells: (circuit_buffer_limit / 2 / CELL_COST).max(Lane::ALL.len()) as u64,
            initial_window: INITIAL_BULK_WINDOW,
            idle_link_window: if is_client_link { min_window } else { pool_window },
            is_capped: is_client_link,
        }
    }

    /// An endpoint consumes each cell as it arrives, so its credit needs no memory.
    pub fn for_endpoint() -> Self {
        Self {
            pool: CreditPool::new(usize::MAX / 2),
            direction_cells: count_cells(128 << 20),
            initial_window: count_cells(32 << 20),
            idle_link_window: count_cells(64 << 20),
            is_capped: false,
        }
    }

    fn get_max_window(&self, lane: Lane) -> u64 {
        let interactive_cells = (self.direction_cells / 8).clamp(1, count_cells(256 << 10));
        let short_cells = (self.direction_cells / 4).clamp(1, count_cells(1 << 20));
        match lane {
            Lane::Interactive => interactive_cells,
            Lane::Short => short_cells,
            Lane::Bulk => self.direction_cells - interactive_cells - short_cells,
        }
    }
}

/// What a lane may have outstanding without a grant of its own.
fn get_lane_initial_window(initial_window: u64, lane: Lane) -> u64 {
    match lane {
        Lane::Interactive => initial_window.div_ceil(8).max(initial_window / 3).min(INITIAL_INTERACTIVE_WINDOW),
        Lane::Short => (initial_window - initial_window / 3).min(INITIAL_SHORT_WINDOW),
        Lane::Bulk => initial_window,
    }
}

/// The values of a `Credit` frame.
#[derive(Debug, Clone, Copy)]
pub(super) struct LaneReport {
    pub freed: u64,
    pub limit: u64,
    pub part_count: u32,
}

/// The values of a `LinkCredit` frame.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct LinkReport {
    pub limit: u64,
    pub initial_window: u32,
    pub account_window: u32,
    pub interactive_reserve: u32,
}

/// The sending side of one lane.
#[derive(Debug, Default)]
pub(super) struct LaneSender {
    sent: u64,
    freed: u64,
    limit: u64,
    /// The floor is occupied until `freed` reaches this.
    floor_end: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Permit {
    LinkCredit,
    Floor,
    WaitForLaneCredit,
    WaitForLinkCredit,
}

impl LaneSender {
    pub fn sent_count(&self) -> u64 {
        self.sent
    }

    /// Link credit is preferred, because a cell on the floor is reported at once and that costs a packet.
    pub fn get_permit(&self, link: &LinkSender, share: &ShareCredit, lane: Lane) -> Permit {
        let has_lane_credit = self.count_lane_credit(link, share, lane) > 0;
        if has_lane_credit && link.has_credit(lane) {
            Permit::LinkCredit
        } else if self.freed >= self.floor_end {
            Permit::Floor
        } else if has_lane_credit {
            Permit::WaitForLinkCredit
        } else {
            Permit::WaitForLaneCredit
        }
    }

    /// A lane that waits for its account's window needs no wake-up of its own. Its floor is occupied, so a `Credit`
    /// for it will come.
    pub fn count_lane_credit(&self, link: &LinkSender, share: &ShareCredit, lane: Lane) -> u64 {
        let limit = self.limit.max(self.freed + get_lane_initial_window(link.initial_window, lane));
        limit.saturating_sub(self.sent).min(share.count_room(link.account_window, lane, self.count_unfreed()))
    }

    /// Returns how many cells in a row would get [`Permit::LinkCredit`].
    pub fn count_link_permits(&self, link: &LinkSender, share: &ShareCredit, lane: Lane) -> u64 {
        self.count_lane_credit(link, share, lane).min(link.count_credit(lane))
    }

    /// `cell_count` is 1 on the floor.
    pub fn spend(&mut self, link: &mut LinkSender, share: &mut ShareCredit, header: RunHeader, cell_count: usize) {
        self.sent += cell_count as u64;
        if header.uses_floor {
            self.floor_end = self.sent;
        } else {
            link.spent += cell_count as u64;
            share.unfreed_counts[header.lane as usize] += cell_count as u32;
        }
    }

    pub fn apply_credit(&mut self, share: &mut ShareCredit, lane: Lane, report: LaneReport) {
        self.release(share, lane);
        self.freed = self.freed.max(report.freed.min(self.sent));
        self.limit = self.limit.max(report.limit);
        share.unfreed_counts[lane as usize] += self.count_unfreed() as u32;
        share.peer_part_count = report.part_count;
    }

    /// A cell on the floor takes nothing from the pool, and is not counted.
    fn count_unfreed(&self) -> u64 {
        self.sent - self.freed - u64::from(self.floor_end > self.freed)
    }

    /// Takes the lane's cells out of its account's total.
    pub fn release(&self, share: &mut ShareCredit, lane: Lane) {
        share.unfreed_counts[lane as usize] -= self.count_unfreed() as u32;
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }
}

/// The sending side of link credit.
#[derive(Debug, Default)]
pub(super) struct LinkSender {
    limit: u64,
    /// Cells sent on link credit, plus `returned`.
    spent: u64,
    returned: u64,
    initial_window: u64,
    account_window: u64,
    interactive_reserve: u64,
}

impl LinkSender {
    fn count_credit(&self, lane: Lane) -> u64 {
        (self.limit - self.spent).saturating_sub(if lane == Lane::Interactive { 0 } else { self.interactive_reserve })
    }

    pub fn has_credit(&self, lane: Lane) -> bool {
        self.count_credit(lane) > 0
    }

    /// Whether paced cells lack link credit although the receiver has memory, so that more is on its way.
    pub fn is_credit_in_transit(&self) -> bool {
        !self.has_credit(Lane::Bulk) && self.initial_window > 0
    }

    pub fn apply_credit(&mut self, report: LinkReport) {
        if report.limit >= self.limit {
            self.limit = report.limit;
            [self.initial_window, self.account_window, self.interactive_reserve] =
                [report.initial_window, report.account_window, report.interactive_reserve].map(u64::from);
        }
    }

    pub fn return_credit(&mut self, keep: u32) {
        let surplus = (self.limit - self.spent).saturating_sub(keep.into());
        self.spent += surplus;
        self.returned += surplus;
    }

    pub fn returned(&self) -> u64 {
        self.returned
    }
}

/// When credit must be sent. A write that holds only credit costs each side as much CPU time as 10 KiB of cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// The sender knows of at least half of its window. A busy link has several pongs per round trip to join.
    NextWrite,
    Immediate,
}

/// The receiving side of one lane.
#[derive(Debug, Default)]
pub(super) struct LaneReceiver {
    received: u64,
    freed: u64,
    /// The floor is occupied until `freed` reaches this.
    floor_end: u64,
    limit: u64,
    /// The value of `freed` at which the next report is due.
    report_at: u64,
    /// How far `freed` may pass `report_at` while the report waits for another write.
    report_slack: u32,
    unreported_count: u32,
    estimator: WindowEstimator,
}

impl LaneReceiver {
    pub fn received_count(&self) -> u64 {
        self.received
    }

    pub fn held(&self) -> u64 {
        self.received - self.freed
    }

    fn held_on_link_credit(&self) -> u64 {
        self.held() - u64::from(self.floor_end > self.freed)
    }

    /// Called before cells are accepted. The time for which the lane was empty says nothing about its drain rate.
    /// Counting it would keep a small window small whenever credit takes longer to return than a ping does.
    pub fn skip_idle_time(&mut self, now: Instant, rtt: Duration) {
        if self.held() == 0 {
            self.estimator.finish_epoch(now, self.freed, rtt.max(MIN_RTT));
        }
    }

    /// Checks a run against the lane's credit. Its link credit has already been counted.
    pub fn accept_cells(
        &mut self,
        link: &mut LinkReceiver,
        lane: Lane,
        uses_floor: bool,
        cell_count: u64,
    ) -> Result<(), Violation> {
        if uses_floor {
            if self.floor_end > self.freed {
                return Err(Violation::CircuitCreditExceeded);
            }
            self.floor_end = self.received + 1;
        } else {
            // The sender may not have seen a reduction of the initial window yet, so the full one is enforced.
            let initial_window = get_lane_initial_window(link.full_initial_window, lane);
            if self.received + cell_count > self.limit.max(self.freed + initial_window) {
                return Err(Violation::CircuitCreditExceeded);
            }
            link.held += cell_count;
        }
        self.received += cell_count;
        Ok(())
    }

    /// Returns the urgency of a report, if one is due.
    #[must_use]
    pub fn free_cells(
        &mut self,
        link: &mut LinkReceiver,
        share: &mut ShareCredit,
        lane: Lane,
        cell_count: u64,
    ) -> Option<Urgency> {
        let (held_before, was_floor_occupied) = (self.held_on_link_credit(), self.floor_end > self.freed);
        let cell_count = cell_count.min(self.held());
        self.freed += cell_count;
        self.unreported_count += cell_count as u32;
        share.unreported_counts[lane as usize] += cell_count as u32;
        link.held -= held_before - self.held_on_link_credit();
        if self.report_at == 0 {
            self.report_at = get_lane_initial_window(link.initial_window, lane) / 4;
        }
        let is_floor_freed = was_floor_occupied && self.floor_end <= self.freed;
        let share_urgency = share.get_report_urgency(link.account_window, lane);
        if is_floor_freed || self.freed >= self.report_at + u64::from(self.report_slack) {
            Some(Urgency::Immediate)
        } else {
            (self.freed >= self.report_at).then_some(Urgency::NextWrite).max(share_urgency)
        }
    }

    /// Whether the lane has freed cells that, unreported, keep its account's other lanes from the window.
    pub fn is_report_overdue(&self, link: &LinkReceiver, share: &ShareCredit, lane: Lane) -> bool {
        self.unreported_count > 0 && link.is_report_overdue(share, lane)
    }

    /// For a report, and for a circuit that has ended.
    pub fn clear_unreported(&mut self, share: &mut ShareCredit, lane: Lane) {
        share.unreported_counts[lane as usize] -= std::mem::take(&mut self.unreported_count);
    }

    pub fn create_report(
        &mut self,
        link: &LinkReceiver,
        (share, part_count): (&mut ShareCredit, u32),
        lane: Lane,
        now: Instant,
        rtt: Duration,
    ) -> LaneReport {
        self.clear_unreported(share, lane);
        share.part_count = link.count_window_parts(part_count);
        let window = self
            .estimator
            .update(now, self.freed, rtt.max(MIN_RTT))
            .max(if self.freed > 0 { MIN_EARNED_WINDOW } else { 0 })
            .min(get_share_window(link.account_window, share.part_count, lane))
            // The floor comes on top of the window.
            .min(link.policy.get_max_window(lane) - 1);
        self.limit = self.limit.max(self.freed + window);
        let quarter_window = window.max(get_lane_initial_window(link.initial_window, lane)) / 4;
        (self.report_at, self.report_slack) = (self.freed + quarter_window.max(1), quarter_window as u32);
        LaneReport { freed: self.freed, limit: self.limit, part_count: share.part_count }
    }
}

/// The receiving side of link credit. Its reservation always covers the floors, the credit that is outstanding and
/// the cells that are held.
#[derive(Debug)]
pub(super) struct LinkReceiver {
    policy: CreditPolicy,
    reservation: Reservation,
    /// The part of `reservation` that is not for floors.
    pool_usage: PoolUsage,
    circuit_count: usize,
    limit: u64,
    received: u64,
    returned: u64,
    held: u64,
    window: u64,
    estimator: WindowEstimator,
    initial_window: u64,
    full_initial_window: u64,
    account_window: u64,
    /// The links that the peer's identity has to this relay, if it is a client.
    pub sibling_count: u32,
    last_report: LinkReport,
    interactive_reserve: u64,
    /// The CPU of this node or of one behind it is saturated.
    pub is_saturated: bool,
    /// While paced cells get link credit only in [turns](turns): the timeout of its last one, or `ZERO`.
    turn_timeout_at: Option<Instant>,
    /// The size of that turn.
    turn_cell_count: u64,
    /// The link is in the [`TurnQueue`].
    is_awaiting_turn: bool,
}

impl LinkReceiver {
    pub fn new(mut policy: CreditPolicy) -> Self {
        // A lane must be able to hold its initial window and its floor.
        let mut full_initial_window = policy.initial_window;
        while Lane::ALL.iter().any(|&it| get_lane_initial_window(full_initial_window, it) >= policy.get_max_window(it))
        {
            full_initial_window -= 1;
        }
        policy.initial_window = full_initial_window;
        let account_window = policy.pool.compute_grants().account_window;
        Self {
            reservation: policy.pool.budget().create_reservation(),
            pool_usage: policy.pool.create_usage(),
            policy,
            circuit_count: 0,
            limit: 0,
            received: 0,
            returned: 0,
            held: 0,
            window: 0,
            estimator: WindowEstimator::default(),
            initial_window: 0,
            full_initial_window,
            account_window,
            sibling_count: 1,
            last_report: LinkReport::default(),
            interactive_reserve: 0,
            is_saturated: false,
            turn_timeout_at: None,
            turn_cell_count: TURN_CELLS,
            is_awaiting_turn: false,
        }
    }

    /// Whether the freed cells of the share's circuits, unreported, take much of its window for `lane`.
    pub fn is_report_overdue(&self, share: &ShareCredit, lane: Lane) -> bool {
        share.get_report_urgency(self.account_window, lane).is_some()
    }

    pub fn pool(&self) -> &CreditPool {
        &self.policy.pool
    }

    fn outstanding(&self) -> u64 {
        self.limit - self.received - self.returned
    }

    /// What the reservation must cover.
    pub fn committed_bytes(&self) -> usize {
        self.circuit_count * FLOOR_COST + self.count_pool_bytes()
    }

    fn count_pool_bytes(&self) -> usize {
        (self.outstanding() + self.held) as usize * CELL_COST
    }

    /// Returns into how many parts to divide the window of an account whose links need `part_count`.
    pub fn count_window_parts(&self, part_count: u32) -> u32 {
        if self.account_window == u32::MAX.into() { 1 } else { part_count.max(self.sibling_count) }
    }

    pub fn reserved_bytes(&self) -> usize {
        self.reservation.size()
    }

    #[must_use]
    pub fn reserve_floors(&mut self) -> bool {
        self.release_surplus();
        let headroom = self.policy.pool.get_admission_headroom();
        let is_reserved = self.reservation.try_resize(self.committed_bytes() + FLOOR_COST, headroom);
        self.circuit_count += usize::from(is_reserved);
        is_reserved
    }

    /// The one path by which a circuit's memory is released, however the circuit ended.
    pub fn release_circuit(&mut self, lanes: [&LaneReceiver; Lane::ALL.len()]) {
        self.held -= lanes.iter().map(|lane| lane.held_on_link_credit()).sum::<u64>();
        self.circuit_count -= 1;
        self.release_surplus();
    }

    pub fn release_surplus(&mut self) {
        self.reservation.shrink_to(self.committed_bytes());
        self.record_pool_usage();
    }

    fn record_pool_usage(&mut self) {
        let unreturned_count = self.outstanding().saturating_sub(self.policy.idle_link_window);
        let account_count = self.held + if self.policy.is_capped { unreturned_count } else { 0 };
        // No pressure reclaims this credit, so like a floor it is of no use to other links.
        let min_idle_count = self.policy.idle_link_window / MAX_IDLE_CREDIT_DIVISOR;
        let total_count = (self.outstanding() + self.held).saturating_sub(min_idle_count);
        self.pool_usage.total.resize(total_count as usize * CELL_COST);
        self.pool_usage.by_accounts.resize(account_count.min(total_count) as usize * CELL_COST);
    }

    /// Counts a run before its circuit is looked up, so that cells for destroyed circuits leak no credit.
    pub fn count_cells(&mut self, cell_count: u64) -> Result<(), Violation> {
        if self.outstanding() < cell_count {
            return Err(Violation::LinkCreditExceeded);
        }
        self.received += cell_count;
        Ok(())
    }

    pub fn apply_return(&mut self, total: u64) -> Result<(), Violation> {
        let newly_returned = total.saturating_sub(self.returned);
        if newly_returned > self.outstanding() {
            return Err(Violation::LinkCreditExceeded);
        }
        self.returned += newly_returned;
        self.release_surplus();
        Ok(())
    }

    /// The part of the window that is refilled without waiting for a turn.
    fn get_prompt_window(&self) -> u64 {
        if self.turn_timeout_at.is_some() { self.interactive_reserve } else { self.window }
    }

    pub fn is_refill_due(&self) -> bool {
        self.outstanding() * 4 <= self.get_prompt_window() * 3
    }

    /// Grants what the link needs and memory allows. Returns whether the peer must be told.
    #[must_use]
    pub fn refill(&mut self, now: Instant, rtt: Duration) -> bool {
        self.grant_credit(now, rtt, 0)
    }

    /// `turn_count` is the number of cells that a turn adds, or 0.
    fn grant_credit(&mut self, now: Instant, rtt: Duration, turn_count: u64) -> bool {
        self.release_surplus();
        let policy = &self.policy;
        let grants = policy.pool.compute_grants();
        self.account_window = grants.account_window;
        let idle_window = policy.idle_link_window / grants.idle_credit_divisor;
        let mut allowed = grants.link_window;
        if policy.is_capped {
            let share_windows = Lane::ALL.map(|lane| get_share_window(self.account_window, self.sibling_count, lane));
            allowed = allowed.min(share_windows.iter().sum::<u64>().saturating_sub(self.held));
        }
        let rtt = rtt.max(if self.is_saturated && !policy.is_capped { SATURATED_MIN_RTT } else { MIN_RTT });
        let target = if self.turn_timeout_at.is_some() {
            let needed = self.estimator.update_saturated(now, self.received, rtt);
            self.interactive_reserve = idle_window.min(allowed / 4);
            self.window = self.interactive_reserve + needed.max(self.turn_cell_count);
            self.outstanding().max(self.interactive_reserve) + turn_count
        } else {
            self.window = self.estimator.update(now, self.received, rtt).max(idle_window);
            self.interactive_reserve = if policy.is_capped { 0 } else { self.window.min(allowed) / 8 };
            self.window
        };
        let initial_window = grants.initial_window.min(policy.initial_window);
        let growth = target.min(allowed).saturating_sub(self.outstanding());
        let headroom = policy.pool.get_transport_headroom();
        // Small grants are skipped while plenty is outstanding, or a short budget would cost a frame per cell.
        let has_grown = growth > (self.outstanding() / 4).min(self.turn_cell_count - 1)
            && self.reservation.try_resize(self.committed_bytes() + growth as usize * CELL_COST, headroom);
        if has_grown {
            self.limit += growth;
            self.record_pool_usage();
        }
        std::mem::replace(&mut self.initial_window, initial_window) != initial_window || has_grown
    }

    /// Called for each run of paced cells, before the refill.
    pub fn start_turns_if_saturated(&mut self) {
        if self.is_saturated && self.policy.is_capped && self.turn_timeout_at.is_none() {
            self.turn_timeout_at = Some(Instant::ZERO);
        }
    }

    /// Called about once a second, before the refill. Returns whether the link has stopped taking turns.
    pub fn end_unneeded_turns(&mut self, now: Instant) -> bool {
        let is_unneeded = |at: &mut Instant| !self.is_saturated || now - *at > TURN_IDLE_TIMEOUT;
        let has_ended = !self.is_awaiting_turn && self.turn_timeout_at.take_if(is_unneeded).is_some();
        if has_ended {
            self.estimator.restart(now, self.received);
            self.turn_cell_count = TURN_CELLS;
        }
        has_ended
    }

    pub fn is_awaiting_turn(&self) -> bool {
        self.is_awaiting_turn
    }

    /// Queues the link for a turn if it has used half of the last one.
    pub fn request_turn(&mut self, now: Instant, id: LinkId, turns: &mut TurnQueue) {
        let window = self.window.max(self.interactive_reserve + self.turn_cell_count);
        if let Some(timeout_at) = self.turn_timeout_at
            && self.outstanding() + self.turn_cell_count / 2 <= window
            && !std::mem::replace(&mut self.is_awaiting_turn, true)
        {
            turns.push_link(now, id, timeout_at);
        }
    }

    /// Returns whether the peer must be told.
    #[must_use]
    pub fn take_turn(&mut self, now: Instant, rtt: Duration, turn: (LinkId, u64), turns: &mut TurnQueue) -> bool {
        let (id, cell_count) = turn;
        (self.turn_timeout_at, self.is_awaiting_turn) = (Some(turns.start_turn(now, turn, rtt)), false);
        self.turn_cell_count = cell_count;
        let limit = self.limit;
        let has_changed = self.grant_credit(now, rtt, cell_count);
        // A fast link needs several turns in flight.
        if self.limit > limit {
            self.request_turn(now, id, turns);
        }
        has_changed
    }

    /// Returns the urgency of a `LinkCredit` frame, if the peer does not have the current values.
    pub fn get_report_urgency(&self) -> Option<Urgency> {
        let LinkReport { limit, initial_window, .. } = self.last_report;
        let has_window_changed = u64::from(initial_window) != self.initial_window;
        let is_sender_short = limit.saturating_sub(self.received + self.returned) * 2 <= self.get_prompt_window();
        let urgency = if has_window_changed || is_sender_short { Urgency::Immediate } else { Urgency::NextWrite };
        (has_window_changed || limit < self.limit).then_some(urgency)
    }

    /// Returns the values of a `LinkCredit` frame, and whether the peer lacks them. A change of `account_window` alone
    /// causes no write, since a link that it concerns has other frames to send.
    pub fn create_report(&mut self) -> (LinkReport, bool) {
        let (initial_window, account_window) = (self.initial_window as u32, self.account_window as u32);
        let interactive_reserve = self.interactive_reserve as u32;
        let report = LinkReport { limit: self.limit, initial_window, account_window, interactive_reserve };
        (report, std::mem::replace(&mut self.last_report, report) != report)
    }

    /// Returns how much the sender should keep, if it holds far more credit than it uses.
    pub fn get_reclaim_target(&self) -> Option<u32> {
        // Under pressure, the surplus of thousands of idle links would add up to the whole pool.
        let is_minimal = self.window <= self.policy.idle_link_window / MAX_IDLE_CREDIT_DIVISOR;
        (self.outstanding() > self.window * if is_minimal { 1 } else { 2 }).then_some(self.window as u32)
    }
}
