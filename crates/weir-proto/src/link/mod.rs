//! Links: circuits, credit, scheduling, pacing and heartbeats between two neighbors.
//!
//! A link starts on one connection. Once it carries bulk traffic it gains others, so that a packet lost from a
//! download does not hold up keystrokes and control frames. A link stores no cells: it pulls each one from its node
//! when the socket has room. Everything else that waits to be sent is state that coalesces.

mod accounts;
mod bulk;
mod cell_source;
mod cpu_load;
pub mod credit;
mod gossip_buffer;
mod housekeeping;
mod liveness;
mod outgoing_gossip;
mod ping;
mod rate;
mod receive;
mod sample;
mod segment_loss;
mod selection;
mod table;
#[cfg(test)]
mod test_support;
mod transfer;
mod transmit;
mod update_transfer;
mod urgency;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use slab::Slab;
use weir_directory::{Name, Role, SignedCredential, SignedHead};

pub(crate) use self::cpu_load::SATURATED_MARK_LIFETIME;
pub(crate) use self::table::ENDPOINT_GOSSIP_BUDGET;
pub use self::{
    accounts::BandwidthPool,
    bulk::{ConnectionSet, KernelState, RENO_CONNECTION_COUNT},
    cell_source::Fill,
    gossip_buffer::UpdateSlot,
    liveness::LinkHealth,
    rate::{BottleneckEstimate, LinkEstimate, Port},
    receive::Incoming,
    table::{Action, Dial, LinkEvent, LinkTable},
    urgency::OutputUrgency,
};
use self::{
    accounts::{Accounts, GossipGrant, ShareKey, Shares},
    bulk::{BulkLimit, BulkTransport},
    credit::{CreditPolicy, LaneReceiver, LaneSender, LinkReceiver, LinkSender, Permit, Urgency},
    gossip_buffer::{GossipBuffer, GossipMemory},
    liveness::Liveness,
    ping::PingTracker,
    segment_loss::SegmentLoss,
    selection::Class,
    table::Deferral,
    update_transfer::{UpdateReceiver, UpdateSender},
};
pub(crate) use self::{
    cell_source::CellSource,
    gossip_buffer::{MEMORY_REFUSAL, SMALL_GOSSIP_SIZE},
    liveness::{MAX_REPORT_DEADLINE, REPORT_DEADLINE, SERVER_HEARTBEAT, SERVER_REPORT_DEADLINE},
    outgoing_gossip::{EncodedUpdate, OutgoingGossip},
    update_transfer::MIN_UPDATE_WINDOW,
};
use crate::{
    Instant,
    wire::{
        AccountId, CELL_SIZE, Capabilities, CircuitId, CpuLoad, Frame, Lane, MAX_RECORD_SIZE, Notice, Purpose, Teardown,
    },
};

/// How many cells a circuit whose paced lanes have been quiet sends ahead of backlogged ones. It covers a 100 KB reply.
const BURST_SIZE: u16 = ((128 << 10) / CELL_SIZE) as u16;

slotmap::new_key_type! {
    pub struct LinkId;
}

/// One of a link's TCP connections.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Connection {
    Interactive,
    /// The value is below `MAX_BULK_CONNECTION_COUNT`.
    Bulk(u8),
}

impl Connection {
    pub fn index(self) -> usize {
        match self {
            Self::Interactive => 0,
            Self::Bulk(index) => usize::from(index) + 1,
        }
    }

    fn from_index(index: usize) -> Self {
        index.checked_sub(1).map_or(Self::Interactive, |index| Self::Bulk(index as u8))
    }
}

impl From<Purpose> for Connection {
    fn from(purpose: Purpose) -> Self {
        if let Purpose::Bulk { index, .. } = purpose { Self::Bulk(index) } else { Self::Interactive }
    }
}

/// A circuit's position on one link. It never refers to a later circuit, because ids are not reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Slot {
    index: u32,
    id: CircuitId,
}

/// One end of a hop: a link and the circuit's slot on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Attachment {
    pub link: LinkId,
    pub slot: Slot,
}

#[derive(Debug, Clone)]
pub struct Peer {
    pub name: Name,
    pub role: Role,
    /// What the peer presented, if it dialed. A dialer knows its peer from the directory instead.
    pub signed_credential: Option<Arc<SignedCredential>>,
}

impl From<SignedCredential> for Peer {
    fn from(signed: SignedCredential) -> Self {
        let (name, role) = (signed.credential.name.clone(), signed.credential.role);
        Self { name, role, signed_credential: Some(Arc::new(signed)) }
    }
}

#[derive(Debug, Clone)]
pub struct LinkOptions {
    pub credit: CreditPolicy,
    pub heartbeat_interval: Duration,
    /// How long a silent link stays open. Zero for links between relays.
    pub silence_grace: Duration,
    pub max_gossip_size: usize,
    pub tuning: Tuning,
}

/// Mechanisms that are on by default. Each can be turned off to measure what it gains.
#[derive(Debug, Clone, Copy)]
pub struct Tuning {
    /// Pace bulk cells by queueing delay. See `journal/congestion-control.md`.
    pub pacing: bool,
    /// Dial further connections for bulk cells. See `journal/bulk-connection.md`.
    pub bulk_connection: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { pacing: true, bulk_connection: true }
    }
}

/// How many lanes that have cells to send are waiting for each limit.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct WaitCounts {
    pub circuit_credit: usize,
    pub link_credit: usize,
    pub pacing: usize,
    pub bandwidth_limit: usize,
    pub socket: usize,
}

#[derive(Debug, Default)]
struct LaneState {
    sender: LaneSender,
    receiver: LaneReceiver,
    has_cells: bool,
    /// The latest of those cells came in a deferrable run.
    is_deferrable: bool,
    is_report_queued: bool,
    /// The low bits of the sent count at the last housekeeping, to notice a lane that stays blocked.
    checked_sent_count: u16,
}

#[derive(Debug)]
struct Circuit<T> {
    id: CircuitId,
    owner: T,
    share: ShareKey,
    lanes: [LaneState; Lane::ALL.len()],
    /// By class.
    is_scheduled: [bool; Class::COUNT],
    is_parked: [bool; Class::COUNT],
    /// The circuit is in `Link::active_circuits`.
    is_active: bool,
    /// Paced cells sent, less `BURST_SIZE` for each housekeeping that found those lanes empty.
    recent_cell_count: u16,
    /// Cells sent on the short lane while the bulk lane had some, less those sent on the bulk lane since.
    short_lead_count: u16,
    /// An encoded `Create` or `Created` that has not been sent.
    handshake_frame: Option<Box<[u8]>>,
    /// One bit per kind of notice that is queued.
    queued_notices: u16,
}

/// Control that concerns one circuit. Flags in the circuit keep each kind from being queued twice.
#[derive(Debug, Clone, Copy)]
enum CircuitControl {
    Handshake,
    Credit(Lane),
    Blocked(Lane),
    Notice(Notice),
}

/// Control that concerns the whole link.
#[derive(Debug, Default)]
struct PendingControl {
    welcome: Option<Frame<'static>>,
    has_sent_capabilities: bool,
    ping: bool,
    /// The latest ping's `sent_at`, and when it arrived.
    pong: Option<(u64, Instant)>,
    link_credit: bool,
    /// A `Credit` frame in `circuit_control` is urgent.
    circuit_credit: bool,
    /// `circuit_control` holds something that more than a transfer waits for.
    circuit_frames: bool,
    link_blocked: bool,
    reclaim: Option<u32>,
    returned: bool,
    gossip_request: bool,
    update_credit: u32,
}

#[derive(Debug)]
pub struct Link<T> {
    id: LinkId,
    peer: Peer,
    /// `Some` on the side that dialed.
    dial: Option<Box<Dial>>,
    is_connected: bool,
    /// The peer has admitted this side. Always true for a listener.
    is_welcomed: bool,
    /// The head of the peer's directory, if it has sent one before a refusal. It is not verified.
    pub(crate) refusal_head: Option<Box<SignedHead>>,
    created_at: Instant,
    silence_grace: Duration,
    tuning: Tuning,

    circuits: Slab<Circuit<T>>,
    indexes_by_id: foldhash::HashMap<CircuitId, u32>,
    /// Cells arrive in runs, so this saves most lookups.
    last_received_slot: Option<Slot>,
    next_circuit_id: u32,
    highest_peer_circuit_id: u32,
    peak_circuit_count: u32,

    sender: LinkSender,
    receiver: LinkReceiver,
    shares: Shares,
    /// A circuit has ended since the last housekeeping, and may have left entries in queues.
    has_removed_circuits: bool,
    /// Lanes that wait for link credit, in order of arrival.
    parked: [VecDeque<Slot>; Class::COUNT],
    /// The circuits that have cells or have sent some recently, with their shares. Periodic work visits no others.
    active_circuits: Vec<(Slot, ShareKey)>,
    /// The shares of several circuits that have had much of their window unreported since the last housekeeping.
    overdue_shares: BTreeSet<ShareKey>,
    /// Of this node, when the link last wrote a record.
    cpu_load: CpuLoad,
    peer_capabilities: Capabilities,
    /// A `Credit` in the current record has let a lane send again.
    has_unblocked_lane: bool,
    deferral: Deferral,
    bulk_limit: BulkLimit,
    bulk: BulkTransport,
    pub(crate) segment_loss: SegmentLoss,
    liveness: Liveness,
    peer_heartbeat_interval: Duration,
    pings: PingTracker,

    control: PendingControl,
    circuit_control: VecDeque<(Slot, CircuitControl)>,
    /// Paced lanes whose `Credit` waits for the link's turn. Until then it would only bring one more cell on the floor.
    held_reports: Vec<(Slot, Lane)>,
    /// Runs of circuits that end for the same reason.
    destroyed: VecDeque<(Teardown, Vec<CircuitId>)>,
    destroyed_count: usize,
    outgoing_gossip: Option<Box<OutgoingGossip>>,
    update_sender: Option<Box<UpdateSender>>,
    update_receiver: Option<Box<UpdateReceiver>>,
    gossip_grant: GossipGrant,
    incoming_gossip: GossipBuffer,
    /// The peer has discarded a gossip.
    is_gossip_requested: bool,

    housekeeping_at: Instant,
    /// When blocked lanes were last probed.
    probed_at: Instant,
    queued_deadline: Instant,
    is_transmit_queued: bool,
}

impl<T: Copy> Link<T> {
    fn new(
        now: Instant,
        id: LinkId,
        peer: Peer,
        dial: Option<Dial>,
        options: LinkOptions,
        memory: &GossipMemory,
    ) -> Self {
        let is_peer_endpoint = peer.role != Role::Relay;
        let (is_dialer, is_client_link) = (dial.is_some(), peer.role == Role::Client);
        Self {
            id,
            peer,
            dial: dial.map(Box::new),
            is_connected: false,
            is_welcomed: !is_dialer,
            refusal_head: None,
            created_at: now,
            silence_grace: options.silence_grace,
            tuning: options.tuning,
            circuits: Slab::new(),
            indexes_by_id: foldhash::HashMap::default(),
            last_received_slot: None,
            next_circuit_id: if is_dialer { 1 } else { 2 },
            highest_peer_circuit_id: 0,
            peak_circuit_count: 0,
            sender: LinkSender::default(),
            receiver: LinkReceiver::new(options.credit),
            shares: Shares::default(),
            has_removed_circuits: false,
            parked: Default::default(),
            active_circuits: Vec::new(),
            overdue_shares: BTreeSet::new(),
            cpu_load: CpuLoad::Normal,
            peer_capabilities: Capabilities::default(),
            has_unblocked_lane: false,
            deferral: Deferral::default(),
            bulk_limit: BulkLimit::None,
            bulk: BulkTransport::new(options.tuning.pacing, is_peer_endpoint),
            segment_loss: SegmentLoss::default(),
            liveness: Liveness::new(now, options.heartbeat_interval, is_client_link),
            peer_heartbeat_interval: Duration::ZERO,
            pings: PingTracker::default(),
            control: PendingControl::default(),
            circuit_control: VecDeque::new(),
            held_reports: Vec::new(),
            destroyed: VecDeque::new(),
            destroyed_count: 0,
            outgoing_gossip: None,
            update_sender: None,
            update_receiver: None,
            gossip_grant: GossipGrant::default(),
            is_gossip_requested: false,
            incoming_gossip: GossipBuffer::new(options.max_gossip_size, memory),
            housekeeping_at: now,
            probed_at: now,
            queued_deadline: Instant::NEVER,
            is_transmit_queued: false,
        }
    }

    pub fn peer(&self) -> &Peer {
        &self.peer
    }

    pub fn is_dialer(&self) -> bool {
        self.dial.is_some()
    }

    /// The TLS handshake is complete. A dialer may send before the listener has admitted it.
    pub fn is_connected(&self) -> bool {
        self.is_connected
    }

    pub fn is_welcomed(&self) -> bool {
        self.is_welcomed
    }

    pub fn is_silent(&self) -> bool {
        self.liveness.is_silent
    }

    pub fn silence_grace(&self) -> Duration {
        self.silence_grace
    }

    /// Returns the connections that [`Action::LimitRetransmissionTimeout`] applies to. On a client's link, a full packet each
    /// second from each bulk connection would delay the keystrokes on its other links.
    pub fn get_probed_connections(&self) -> ConnectionSet {
        // Only a client lets the relay choose its worker.
        let is_own_client = self.dial.as_ref().is_some_and(|dial| dial.purpose == Purpose::Link { worker_index: None });
        let has_client = is_own_client || self.peer.role == Role::Client;
        let mut connections = if has_client { ConnectionSet::default() } else { self.bulk.connections.open };
        connections.insert(Connection::Interactive);
        connections
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        now >= self.overdue_at()
    }

    pub fn overdue_at(&self) -> Instant {
        self.liveness.overdue_at()
    }

    pub fn created_at(&self) -> Instant {
        self.created_at
    }

    pub fn last_received_at(&self) -> Instant {
        self.liveness.last_received_at
    }

    pub fn min_rtt(&self) -> Option<Duration> {
        self.liveness.min_rtt.get()
    }

    pub fn rtt(&self) -> Duration {
        self.liveness.rtt()
    }

    pub fn get_estimate(&self, now: Instant) -> LinkEstimate {
        self.bulk.get_estimate(now)
    }

    /// Whether the connections beyond `RENO_CONNECTION_COUNT` should have BBR.
    pub fn prefers_bbr(&self) -> bool {
        self.bulk.prefers_bbr()
    }

    pub fn has_bulk_connection(&self) -> bool {
        self.count_bulk_connections() > 0
    }

    pub fn count_bulk_connections(&self) -> usize {
        self.bulk.connections.open.len()
    }

    /// How many bytes the driver should pull for one write. More would commit cells long before they can be sent.
    pub fn get_batch_size(&self, connection: Connection) -> usize {
        let bulk_size = self.bulk.get_batch_size();
        // A busy node writes once per round, and a neighbor's link has thousands of clients' interactive cells.
        let record_count = if self.peer.role == Role::Client { 1 } else { 16 };
        if connection == Connection::Interactive { bulk_size.max(record_count * MAX_RECORD_SIZE) } else { bulk_size }
    }

    /// The bulk connections that may have something to send.
    pub fn get_bulk_outputs(&self) -> ConnectionSet {
        let bulk = Class::Paced as usize;
        self.bulk.get_outputs(!self.shares.schedulers[bulk].is_empty() || !self.parked[bulk].is_empty())
    }

    pub fn circuit_count(&self) -> usize {
        self.circuits.len()
    }

    pub fn circuits(&self) -> impl Iterator<Item = T> {
        self.circuits.iter().map(|(_, circuit)| circuit.owner)
    }

    pub fn is_sending_gossip(&self) -> bool {
        self.outgoing_gossip.is_some()
    }

    pub fn is_sending_update(&self) -> bool {
        self.update_sender.is_some()
    }

    /// The bytes that credit and floors promise, and the bytes reserved for them, which are never fewer.
    pub fn get_credit_bytes(&self) -> (usize, usize) {
        (self.receiver.committed_bytes(), self.receiver.reserved_bytes())
    }

    /// What incomplete and unsent gossip has reserved.
    pub fn count_gossip_bytes(&self) -> usize {
        self.incoming_gossip.reserved_bytes()
            + self.update_sender.as_ref().map_or(0, |it| it.gossip.reserved_bytes())
            + self.outgoing_gossip.as_ref().map_or(0, |it| it.reserved_bytes())
    }

    /// What the copies of records that may have to be repeated have reserved.
    pub fn count_repair_bytes(&self) -> usize {
        self.bulk.count_repair_bytes()
    }

    pub fn get_credit_balance(&self) -> credit::CreditBalance {
        credit::CreditBalance::new(&self.sender, &self.receiver)
    }

    fn select_active_circuits(&self) -> impl Iterator<Item = &Circuit<T>> {
        let slots = self.active_circuits.iter().map(|(slot, _)| slot);
        slots.filter_map(|slot| self.circuits.get(slot.index as usize).filter(|circuit| circuit.id == slot.id))
    }

    /// Includes every circuit that has cells to send.
    pub(crate) fn list_active_circuits(&self) -> impl Iterator<Item = T> {
        self.select_active_circuits().map(|circuit| circuit.owner)
    }

    pub(crate) fn count_waiting(&self, counts: &mut WaitCounts) {
        for circuit in self.select_active_circuits() {
            for lane in Lane::ALL.into_iter().filter(|&lane| circuit.lanes[lane as usize].has_cells) {
                let (state, share) = (&circuit.lanes[lane as usize], &self.shares.entries[circuit.share]);
                let class = Class::from(lane) as usize;
                let is_paced = lane != Lane::Interactive || share.is_demoted;
                let count = match (state.sender.get_permit(&self.sender, &share.credit, lane), self.bulk_limit) {
                    (Permit::WaitForLaneCredit, _) => &mut counts.circuit_credit,
                    (Permit::WaitForLinkCredit, _) => &mut counts.link_credit,
                    // A larger initial window takes effect with the lane's next `Credit`.
                    _ if !circuit.is_scheduled[class] && !circuit.is_parked[class] => &mut counts.circuit_credit,
                    _ if is_paced && share.is_awaiting_grant => &mut counts.bandwidth_limit,
                    (_, BulkLimit::Pacing) if is_paced => &mut counts.pacing,
                    _ => &mut counts.socket,
                };
                *count += 1;
            }
        }
    }

    /// Reserves the circuit's floors, or returns `None` if memory is short.
    fn insert_circuit(&mut self, id: CircuitId, owner: T, accounts: &mut Accounts, account: AccountId) -> Option<Slot> {
        if !self.receiver.reserve_floors() {
            return None;
        }
        let share = self.shares.add_circuit(accounts, account);
        let (lanes, is_scheduled, is_parked, recent_cell_count, handshake_frame, queued_notices) = Default::default();
        let circuit = Circuit {
            id,
            owner,
            share,
            lanes,
            is_scheduled,
            is_parked,
            is_active: false,
            recent_cell_count,
            short_lead_count: 0,
            handshake_frame,
            queued_notices,
        };
        if self.circuits.len() == self.circuits.capacity() {
            // Most client links have one or two circuits, and the default growth would start at four.
            self.circuits.reserve_exact(self.circuits.len().div_ceil(2).max(1));
        }
        let index = self.circuits.insert(circuit) as u32;
        self.indexes_by_id.insert(id, index);
        self.peak_circuit_count = self.peak_circuit_count.max(self.circuits.len() as u32);
        Some(Slot { index, id })
    }

    /// Tells the peer of a new circuit if its account's window here is not the whole one.
    fn announce_window_parts(&mut self, slot: Slot, accounts: &Accounts) {
        let share = &self.shares.entries[self.circuits[slot.index as usize].share];
        if self.receiver.count_window_parts(accounts.count_window_parts(share)) > share.credit.part_count.max(1) {
            self.queue_report(slot, Lane::Bulk, Urgency::NextWrite);
        }
    }

    fn remove_circuit(&mut self, slot: Slot, accounts: &mut Accounts) -> Option<Circuit<T>> {
        get_circuit(&mut self.circuits, slot)?;
        let mut circuit = self.circuits.remove(slot.index as usize);
        self.indexes_by_id.remove(&slot.id);
        self.bulk.receiver.early_records.remove_circuit(slot.id);
        self.receiver.release_circuit(circuit.lanes.each_ref().map(|lane| &lane.receiver));
        let credit = &mut self.shares.entries[circuit.share].credit;
        for (lane, state) in Lane::ALL.into_iter().zip(&mut circuit.lanes) {
            state.sender.release(credit, lane);
            state.receiver.clear_unreported(credit, lane);
        }
        self.shares.remove_circuit(accounts, circuit.share);
        self.has_removed_circuits = true;
        Some(circuit)
    }

    fn find_slot(&mut self, id: CircuitId) -> Option<Slot> {
        if self.last_received_slot.is_none_or(|slot| slot.id != id) {
            self.last_received_slot = self.indexes_by_id.get(&id).map(|&index| Slot { index, id });
        }
        self.last_received_slot
    }

    fn is_local_id(&self, id: CircuitId) -> bool {
        id.0 % 2 == self.next_circuit_id % 2
    }

    fn queue_handshake(&mut self, slot: Slot, frame: &Frame<'_>) {
        if let Some(circuit) = get_circuit(&mut self.circuits, slot) {
            circuit.handshake_frame = Some(weir_directory::encode(frame).into());
            self.circuit_control.push_back((slot, CircuitControl::Handshake));
            self.control.circuit_frames = true;
        }
    }

    fn queue_destroy(&mut self, id: CircuitId, teardown: &Teardown) {
        self.destroyed_count += 1;
        match self.destroyed.back_mut() {
            Some((last, ids)) if last == teardown => ids.push(id),
            _ => self.destroyed.push_back((teardown.clone(), vec![id])),
        }
    }

    fn queue_report(&mut self, slot: Slot, lane: Lane, urgency: Urgency) {
        let is_held = lane != Lane::Interactive && self.receiver.is_awaiting_turn();
        self.control.circuit_credit |= urgency == Urgency::Immediate && !is_held;
        self.control.circuit_frames |= urgency == Urgency::Immediate && lane == Lane::Interactive;
        if let Some(circuit) = get_circuit(&mut self.circuits, slot)
            && !std::mem::replace(&mut circuit.lanes[lane as usize].is_report_queued, true)
        {
            match is_held {
                true => self.held_reports.push((slot, lane)),
                false => self.circuit_control.push_back((slot, CircuitControl::Credit(lane))),
            }
        }
    }
}

fn get_circuit<T>(circuits: &mut Slab<Circuit<T>>, slot: Slot) -> Option<&mut Circuit<T>> {
    circuits.get_mut(slot.index as usize).filter(|circuit| circuit.id == slot.id)
}

fn get_notice_bit(notice: Notice) -> u16 {
    match notice {
        Notice::ClientSilent => 1,
        Notice::Draining { hop_index } => 2 << hop_index.min(3),
        Notice::Overloaded { hop_index } => 32 << hop_index.min(2),
        Notice::ClientOverdue => 1 << 15,
        Notice::KeepWhileSilent => 1 << 8,
        Notice::ConnectorSilent { .. } => 1 << 9,
        Notice::RelaySilent { hop_index, .. } => 1 << (9 + hop_index.clamp(1, 2)),
        Notice::SilenceRetracted { hop_index } => 1 << (11 + hop_index.clamp(1, 3)),
    }
}
