//! Handles the items that arrive on a link.

use std::time::Duration;

use weir_directory::{AdmissionError, Role, Update};

use super::{
    Class, Connection, Link, MEMORY_REFUSAL, Slot,
    accounts::Accounts,
    credit::{LaneReport, LinkReport, Urgency},
    get_circuit,
};
use crate::{
    Instant,
    handshake::{MAX_REPLY_SIZE, MAX_REQUEST_SIZE},
    wire::{
        AccountId, CircuitId, CloseReason, CpuLoad, Frame, Gossip, Item, Lane, Notice, Payload, RunHeader, Teardown,
        Violation, read_item,
    },
};

/// A peer that opens circuits without reading the refusals loses its link at this backlog.
const MAX_DESTROY_BACKLOG: usize = 4096;

/// What a link passes up to its node.
#[derive(Debug)]
pub enum Incoming<'a, T> {
    Welcome {
        worker_count: u8,
    },
    /// The node must call `free_cells` for each cell that has left its memory.
    Cells {
        circuit: T,
        lane: Lane,
        load: CpuLoad,
        is_deferrable: bool,
        payloads: &'a mut [Payload],
    },
    /// The node must answer with `accept_circuit` or `refuse_circuit`.
    Create {
        id: CircuitId,
        hop_index: u8,
        is_urgent: bool,
        handshake: &'a [u8],
        account: AccountId,
    },
    Created {
        circuit: T,
        handshake: &'a [u8],
    },
    /// The link has already released these circuits.
    Destroyed {
        circuits: Vec<T>,
        teardown: Teardown,
    },
    /// The peer broke the protocol on one circuit, which the node must destroy.
    Violated {
        circuit: T,
        violation: Violation,
    },
    Notice {
        circuit: T,
        notice: Notice,
    },
    Gossip(Box<Gossip>),
    /// Only for a client that has granted an `update_window`.
    Update(Box<Update>),
    /// The peer changed its heartbeat interval.
    Heartbeat(Duration),
}

/// Why the link must close.
pub(super) enum Failure {
    Local(CloseReason),
    Remote(CloseReason),
}

impl From<Violation> for Failure {
    fn from(violation: Violation) -> Self {
        Self::Local(CloseReason::Protocol(violation))
    }
}

impl<T: Copy> Link<T> {
    /// Removes the next item from `record`, or all of it if it is a paced record that has arrived early.
    pub(super) fn read_item<'a>(
        &mut self,
        now: Instant,
        connection: Connection,
        record: &mut &'a mut [u8],
        accounts: &mut Accounts,
    ) -> Result<Option<Incoming<'a, T>>, Failure> {
        let item = read_item(record)?;
        if !self.bulk.connections.is_established(connection) {
            // The refusal of a bulk connection does not concern the link. The connection's end follows.
            if let Item::Frame(Frame::Close(_)) = item {
                return Ok(None);
            }
            self.bulk.confirm_connection(now, connection);
        }
        let Item::Frame(Frame::Paced(header)) = item else {
            let incoming = self.handle_item(now, connection, item, accounts)?;
            return self.check_early_credit().map(|()| incoming);
        };
        // A cell on a floor can outlive its circuit.
        let cell_limit =
            self.get_credit_balance().outstanding as usize + Lane::ALL.len() * self.peak_circuit_count as usize;
        self.bulk.connections.count_bytes(record.len());
        self.bulk.receiver.handle_header(now, connection, header, record, cell_limit)?;
        self.bulk.receiver.early_records.retain_circuits(|id| self.indexes_by_id.contains_key(id));
        self.check_early_credit()?;
        if self.bulk.connections.retiring.contains(connection) {
            self.bulk.receiver.redirect_report(connection);
        }
        Ok(None)
    }

    /// Early cells spend their credit only in their turn. Until then the peer must neither spend nor return it.
    fn check_early_credit(&self) -> Result<(), Failure> {
        let is_covered =
            self.bulk.receiver.early_records.credited_count() as u64 <= self.get_credit_balance().outstanding;
        if is_covered { Ok(()) } else { Err(Violation::LinkCreditExceeded.into()) }
    }

    fn handle_item<'a>(
        &mut self,
        now: Instant,
        connection: Connection,
        item: Item<'a>,
        accounts: &mut Accounts,
    ) -> Result<Option<Incoming<'a, T>>, Failure> {
        match (item, connection) {
            (Item::Run(header, payloads), _) => Ok(self.handle_run(now, connection, header, payloads, accounts)?),
            (Item::Frame(Frame::Padding | Frame::Unknown), _) => Ok(None),
            // Like a refused credential, this lasts until the node's user acts.
            (Item::Frame(Frame::Close(CloseReason::UnsupportedVersion)), _) => {
                Err(Failure::Remote(CloseReason::Refused(AdmissionError::UnsupportedVersion)))
            }
            (Item::Frame(Frame::Report { record_counts, delays, cpu_use }), _) => {
                Ok(self.bulk.handle_report(now, &record_counts, delays, cpu_use).map(|()| None)?)
            }
            (Item::Frame(Frame::Demand(demand)), _) => {
                self.bulk.handle_demand(demand.limit_weight(self.shares.entries.len()));
                Ok(None)
            }
            (Item::Frame(Frame::LostPackets { count }), _) => {
                self.bulk.port.iter().for_each(|port| port.inbound.record_loss(now, count));
                Ok(None)
            }
            (Item::Frame(Frame::Allocation(allocation)), _) if self.peer.role == Role::Connector => {
                self.bulk.handle_allocation(now, allocation);
                Ok(None)
            }
            (Item::Frame(Frame::Retire), Connection::Bulk(_)) => {
                self.bulk.handle_retire(now, connection, self.is_dialer())?;
                Ok(None)
            }
            (Item::Frame(Frame::Close(reason)), _) => Err(Failure::Remote(reason)),
            (Item::Frame(frame), Connection::Interactive) => self.handle_frame(now, frame, accounts),
            (Item::Frame(_), Connection::Bulk(_)) => Err(Violation::UnexpectedFrame.into()),
        }
    }

    fn handle_run<'a>(
        &mut self,
        now: Instant,
        connection: Connection,
        RunHeader { circuit: id, lane, uses_floor, load, is_deferrable }: RunHeader,
        payloads: &'a mut [Payload],
        accounts: &mut Accounts,
    ) -> Result<Option<Incoming<'a, T>>, Violation> {
        let (is_paced, cell_count) = (lane != Lane::Interactive, payloads.len() as u64);
        if connection != Connection::Interactive && !is_paced {
            return Err(Violation::UnexpectedFrame);
        }
        if !uses_floor {
            self.receiver.count_cells(cell_count)?;
        }
        let load = if self.peer.role == Role::Client { CpuLoad::Normal } else { load };
        let (slot, mut is_first) = (self.find_slot(id), false);
        let incoming = slot.and_then(|slot| get_circuit(&mut self.circuits, slot)).map(|circuit| {
            is_first = is_paced && accounts.activate_share(&mut self.shares.entries[circuit.share]);
            accounts.record_arrival(now, &self.shares.entries[circuit.share], is_paced, cell_count);
            self.shares.entries[circuit.share].usages[1].add_cells(is_paced, payloads.len());
            let receiver = &mut circuit.lanes[lane as usize].receiver;
            receiver.skip_idle_time(now, self.liveness.rtt());
            match receiver.accept_cells(&mut self.receiver, lane, uses_floor, cell_count) {
                Ok(()) => Incoming::Cells { circuit: circuit.owner, lane, load, is_deferrable, payloads },
                Err(violation) => Incoming::Violated { circuit: circuit.owner, violation },
            }
        });
        slot.filter(|_| is_first).into_iter().for_each(|slot| self.announce_window_parts(slot, accounts));
        if self.receiver.is_refill_due() {
            if is_paced {
                self.receiver.start_turns_if_saturated();
            }
            let _ = self.receiver.refill(now, self.liveness.rtt());
        }
        self.control.link_credit |= self.receiver.get_report_urgency() == Some(Urgency::Immediate);
        Ok(incoming)
    }

    fn handle_frame<'a>(
        &mut self,
        now: Instant,
        frame: Frame<'a>,
        accounts: &mut Accounts,
    ) -> Result<Option<Incoming<'a, T>>, Failure> {
        match frame {
            Frame::Welcome { token, worker_index, worker_count } if !self.is_welcomed => {
                self.is_welcomed = true;
                self.bulk.connections.address = Some((worker_index, token));
                return Ok(Some(Incoming::Welcome { worker_count }));
            }
            Frame::Head(head) if !self.is_welcomed => self.refusal_head = Some(head),
            Frame::Ping { sent_at, heartbeat_ms } => {
                self.control.pong = Some((sent_at, now));
                self.bulk.handle_ping(now, sent_at, self.min_rtt().unwrap_or_default());
                let interval = Duration::from_millis(heartbeat_ms.into());
                let has_changed = std::mem::replace(&mut self.peer_heartbeat_interval, interval) != interval;
                return Ok(has_changed.then_some(Incoming::Heartbeat(interval)));
            }
            Frame::Pong { sent_at, received_at } => {
                let sent_at = Instant::from_micros(sent_at);
                let Some(rtt) = self.pings.record_pong(now, sent_at) else { return Ok(None) };
                self.liveness.record_rtt(now, rtt);
                if self.bulk.handle_pong(
                    now,
                    sent_at,
                    received_at,
                    (self.liveness.rtt(), self.min_rtt().unwrap_or_default()),
                ) {
                    // The peer has not closed anything, so a connector must not take a client for dead.
                    return Err(Failure::Local(CloseReason::Silent));
                }
            }
            Frame::LinkCredit { limit, initial_window, account_window, interactive_reserve } => {
                self.sender.apply_credit(LinkReport { limit, initial_window, account_window, interactive_reserve });
            }
            Frame::Capabilities(capabilities) => self.peer_capabilities = capabilities,
            Frame::Reclaim { keep } => {
                self.sender.return_credit(keep);
                self.control.returned = true;
            }
            Frame::Returned { total } => {
                self.receiver.apply_return(total)?;
                self.control.link_credit |= self.receiver.refill(now, self.liveness.rtt());
            }
            Frame::Credit { circuit, lane, freed, limit, part_count } => {
                if let Some(slot) = self.find_slot(circuit) {
                    self.apply_lane_credit(slot, lane, LaneReport { freed, limit, part_count });
                }
            }
            Frame::Blocked(None) => {
                let _ = self.receiver.refill(now, self.liveness.rtt());
                self.control.link_credit |= !self.receiver.is_awaiting_turn();
            }
            Frame::Blocked(Some((circuit, lane))) => {
                if let Some(slot) = self.find_slot(circuit) {
                    self.queue_report(slot, lane, Urgency::Immediate);
                }
            }
            Frame::Create { circuit: id, hop_index, is_urgent, handshake, account } => {
                self.check_create(id, handshake)?;
                return Ok(Some(Incoming::Create { id, hop_index, is_urgent, handshake, account }));
            }
            Frame::Created { circuit: id, handshake } => {
                if !self.is_local_id(id) || handshake.len() > MAX_REPLY_SIZE {
                    return Err(Violation::UnexpectedFrame.into());
                }
                return Ok(self.find_owner(id).map(|circuit| Incoming::Created { circuit, handshake }));
            }
            Frame::Destroy { teardown, circuits } => {
                let remove_circuit = |id| self.find_slot(id).and_then(|slot| self.remove_circuit(slot, accounts));
                let circuits = circuits.into_iter().filter_map(remove_circuit).map(|circuit| circuit.owner).collect();
                return Ok(Some(Incoming::Destroyed { circuits, teardown }));
            }
            Frame::Notice { circuit, notice } => {
                return Ok(self.find_owner(circuit).map(|circuit| Incoming::Notice { circuit, notice }));
            }
            Frame::Spread { account, percent } if self.peer.role == Role::Connector => {
                self.shares.set_spread(account, f32::from(percent) / 100.0);
            }
            Frame::ConnectionRequest { count } => self.bulk.connections.apply_request(count),
            Frame::Gossip { is_last, fragment } => {
                let gossip = self.incoming_gossip.append_fragment(now, is_last, fragment).map_err(Failure::Local)?;
                return Ok(gossip.map(Incoming::Gossip));
            }
            Frame::Update { is_last, fragment } => {
                return self.append_update(now, is_last, fragment).map_err(Failure::Local);
            }
            Frame::UpdateCredit { size } => {
                self.update_sender
                    .iter_mut()
                    .for_each(|it| it.credit_size = it.credit_size.saturating_add(size as usize));
            }
            // A client's query is not kept. It asks again on a new link.
            Frame::GossipRequest if self.peer.role == Role::Client => return Err(Failure::Local(MEMORY_REFUSAL)),
            Frame::GossipRequest => self.is_gossip_requested = true,
            Frame::Welcome { .. }
            | Frame::Close(_)
            | Frame::Padding
            | Frame::Paced(_)
            | Frame::Report { .. }
            | Frame::Demand(_)
            | Frame::LostPackets { .. }
            | Frame::Spread { .. }
            | Frame::Allocation(_)
            | Frame::Retire
            | Frame::Head(_)
            | Frame::Unknown => {
                return Err(Violation::UnexpectedFrame.into());
            }
        }
        Ok(None)
    }

    fn find_owner(&mut self, id: CircuitId) -> Option<T> {
        let slot = self.find_slot(id)?;
        get_circuit(&mut self.circuits, slot).map(|circuit| circuit.owner)
    }

    fn apply_lane_credit(&mut self, slot: Slot, lane: Lane, report: LaneReport) {
        let Some(circuit) = get_circuit(&mut self.circuits, slot) else { return };
        let state = &mut circuit.lanes[lane as usize];
        state.sender.apply_credit(&mut self.shares.entries[circuit.share].credit, lane, report);
        if state.has_cells && lane == Lane::Short {
            self.shares.request_advance(circuit.share);
        }
        let class = Class::from(lane);
        if state.has_cells && !std::mem::replace(&mut circuit.is_scheduled[class as usize], true) {
            self.shares.schedule_circuit(circuit.share, class, slot, false);
            self.has_unblocked_lane = true;
        }
    }

    fn check_create(&mut self, id: CircuitId, handshake: &[u8]) -> Result<(), Violation> {
        if self.is_local_id(id) || id.0 <= self.highest_peer_circuit_id || id > CircuitId::MAX {
            return Err(Violation::InvalidCircuitId);
        }
        if handshake.len() > MAX_REQUEST_SIZE {
            return Err(Violation::MalformedFrame);
        }
        let max_backlog = MAX_DESTROY_BACKLOG * if self.peer.role == Role::Client { 1 } else { 64 };
        if self.destroyed_count > max_backlog {
            return Err(Violation::ReplyBacklog);
        }
        self.highest_peer_circuit_id = id.0;
        Ok(())
    }
}
