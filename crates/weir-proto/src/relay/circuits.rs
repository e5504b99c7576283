//! The life of a circuit at a relay: creation, extension and teardown.

use std::{collections::hash_map::Entry, sync::atomic::Ordering::Relaxed, time::Duration};

use weir_directory::{Name, Role};

use super::{CircuitKey, CircuitSide, Relay, Side, queue::CellQueue, shedding::Activity};
use crate::{
    Instant,
    handshake::{CONNECTOR_HOP_INDEX, MAX_REQUEST_SIZE, Responder},
    handshake_queue::{HandshakeRequest, HandshakeTurn},
    link::{
        Attachment, LinkId,
        credit::{FLOOR_COST, Pressure},
    },
    onion::Layer,
    time::to_u32,
    wire::{
        AccountId, CircuitId, CloseReason, CpuLoad, Lane, Message, Notice, Reason, Teardown, Violation, read_message,
    },
};

const STARTING_RETRY_DELAY: Duration = Duration::from_millis(500);
const FULL_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Circuit {
    pub hop_index: u8,
    pub account: AccountId,
    pub previous: Attachment,
    pub next: Option<Attachment>,
    /// The next hop has answered.
    pub is_extended: bool,
    /// A connector's successor has not accepted the circuit yet. A paced cell could overtake the request, so all wait.
    pub is_awaiting_transfer: bool,
    /// The client's handshake message, while it waits in the queue. The circuit's unused floors pay for it.
    request: Option<Box<[u8]>>,
    pub layer: Option<Layer>,
    /// Cells by the side that they leave through, then by lane.
    pub queues: [[CellQueue; Lane::ALL.len()]; 2],
    pub has_grown_queue: bool,
    /// The mark on the latest cells for each side.
    pub upstream_loads: [CpuLoad; 2],
    pub activity: Activity,
    /// When `ClientSilent` passed, or `NEVER` if a cell has come from the client since.
    pub client_silent_at: Instant,
    /// `KeepWhileSilent` has passed.
    pub is_kept_while_silent: bool,
    /// This relay's own encoded message to the client. A newer one replaces it.
    pub reply: Option<Box<[u8]>>,
}

impl Circuit {
    pub fn get_attachment(&self, side: Side) -> Option<Attachment> {
        if side == Side::Previous { Some(self.previous) } else { self.next }
    }

    pub fn count_queued_cells(&self) -> usize {
        self.queues.as_flattened().iter().map(CellQueue::len).sum()
    }
}

impl Relay {
    pub(super) fn handle_create(
        &mut self,
        now: Instant,
        link: LinkId,
        id: CircuitId,
        request: HandshakeRequest,
        handshake: &[u8],
    ) -> Result<(), CloseReason> {
        let HandshakeRequest { account, hop_index, is_urgent } = request;
        let Some(peer) = self.links.get(link).map(|link| link.peer().clone()) else { return Ok(()) };
        let is_valid_position = match peer.role {
            Role::Client => hop_index == 0,
            Role::Relay => (1..CONNECTOR_HOP_INDEX).contains(&hop_index),
            Role::Connector => false,
        };
        if !is_valid_position {
            return Err(CloseReason::Protocol(Violation::UnexpectedFrame));
        }
        // An identity has one account for as long as it has a link, whatever its later circuits ask for.
        let account = self.client_links.get_mut(&peer.name).map_or(account, |it| *it.account.get_or_insert(account));
        let request = HandshakeRequest { account, ..request };
        // Standbys leave half of the limit to circuits that streams wait for.
        let max_circuit_count = self.shared.config.max_circuits_per_identity.div_ceil(if is_urgent { 1 } else { 2 });
        let (reason, retry_delay) = if self.shared.is_draining() {
            (Reason::Draining, FULL_RETRY_DELAY)
        } else if !self.shared.is_synchronized() {
            (Reason::Busy, STARTING_RETRY_DELAY)
        } else if !self.handshakes.has_room(request)
            || (!is_urgent && hop_index == 0 && self.shared.has_link_backlog(now))
        {
            (Reason::Busy, self.handshakes.get_retry_delay(is_urgent))
        } else if self.count_client_circuits(&peer.name) >= max_circuit_count {
            self.close_silent_links(now, &peer.name);
            (Reason::IdentityLimit, FULL_RETRY_DELAY)
        } else if self.has_room_for_circuit(account)
            && let Ok(key) = self.insert_circuit(link, id, hop_index, account, handshake)
        {
            *self.circuit_counts.entry(account).or_default() += 1;
            self.shared.circuit_count.fetch_add(1, Relaxed);
            self.handshakes.push(now, key, request);
            self.note_circuit_added(link);
            return Ok(());
        } else {
            (Reason::BufferLimit, FULL_RETRY_DELAY)
        };
        let teardown = self.record_refusal(reason, retry_delay);
        self.links.refuse_circuit(link, id, &teardown);
        Ok(())
    }

    fn record_refusal(&mut self, reason: Reason, retry_delay: Duration) -> Teardown {
        *self.statistics.refused_circuit_counts.entry(reason.code()).or_default() += 1;
        Teardown { retry_after_ms: to_u32(retry_delay.as_millis()), ..Teardown::reported_by(reason, &self.shared.name) }
    }

    /// An account's floors may take no more than they leave, so that one client cannot fill a relay with circuits.
    fn has_room_for_circuit(&self, account: AccountId) -> bool {
        let circuit_count = self.circuit_counts.get(&account).copied().unwrap_or(0);
        circuit_count * 2 * FLOOR_COST <= self.shared.credit_pool.count_admissible_bytes()
    }

    fn insert_circuit(
        &mut self,
        link: LinkId,
        id: CircuitId,
        hop_index: u8,
        account: AccountId,
        handshake: &[u8],
    ) -> Result<CircuitKey, ()> {
        self.circuits.try_insert_with_key(|key| {
            let owner = CircuitSide { key, side: Side::Previous };
            Ok(Box::new(Circuit {
                hop_index,
                account,
                previous: self.links.accept_circuit(link, id, owner, account).ok_or(())?,
                next: None,
                is_extended: false,
                is_awaiting_transfer: false,
                request: Some(handshake.into()),
                layer: None,
                queues: Default::default(),
                has_grown_queue: false,
                upstream_loads: Default::default(),
                activity: Activity::default(),
                client_silent_at: Instant::NEVER,
                is_kept_while_silent: false,
                reply: None,
            }))
        })
    }

    /// Returns whether more are waiting.
    pub(super) fn run_handshakes(&mut self, now: Instant) -> bool {
        for turn in self.handshakes.take_turns(now, |key| self.circuits.contains_key(key)) {
            match turn {
                HandshakeTurn::Run(key) => self.run_handshake(key),
                HandshakeTurn::Refuse(key, retry_delay) => {
                    let teardown = self.record_refusal(Reason::Busy, retry_delay);
                    self.destroy_circuit(key, &teardown);
                }
            }
        }
        self.shared.record_circuit_wait(self.worker_index, self.handshakes.estimate_urgent_wait());
        self.handshakes.len() > 0
    }

    fn run_handshake(&mut self, key: CircuitKey) {
        let circuit = &mut self.circuits[key];
        let request = circuit.request.take().unwrap_or_default();
        match Responder::start(circuit.hop_index, &self.shared.static_key, &request, &mut self.rng)
            .and_then(|(responder, _)| responder.finish(&[]))
        {
            Ok((layer, reply)) => {
                circuit.layer = Some(layer);
                self.links.send_created(circuit.previous, &reply);
                self.statistics.created_circuit_count += 1;
                if self.is_draining {
                    self.links.send_notice(circuit.previous, Notice::Draining { hop_index: circuit.hop_index });
                }
            }
            Err(violation) => self.fail_circuit(key, violation.into()),
        }
    }

    /// Handles a message that the client addressed to this relay.
    pub(super) fn handle_own_message(&mut self, now: Instant, key: CircuitKey, mut body: &[u8]) -> Result<(), Reason> {
        match read_message(&mut body)? {
            Some((Message::Unknown, _)) => {}
            Some((Message::Ping { sent_at }, _)) => self.send_reply(key, &Message::Pong { sent_at }),
            // A sample may be missing, so it replaces no other reply.
            Some((Message::SampleRequest { .. }, _)) if self.circuits[key].reply.is_some() => {}
            Some((Message::SampleRequest { round }, _)) => {
                let sample = Box::new(self.sample_circuit(now, key));
                self.send_reply(key, &Message::Sample { round, sample });
            }
            Some((Message::Extend { next_hop, is_urgent, handshake }, _))
                if self.circuits[key].next.is_none() && handshake.len() <= MAX_REQUEST_SIZE =>
            {
                if let Err(reason) = self.extend_circuit(now, key, &next_hop, is_urgent, handshake) {
                    if reason == Reason::InvalidNextHop {
                        tracing::warn!(event = "extend_refused", %next_hop, reason = reason.code());
                    }
                    let neighbor = (reason != Reason::BufferLimit).then_some(next_hop);
                    self.destroy_circuit(
                        key,
                        &Teardown { neighbor, ..Teardown::reported_by(reason, &self.shared.name) },
                    );
                }
            }
            _ => return Err(Violation::UnexpectedMessage.into()),
        }
        Ok(())
    }

    fn extend_circuit(
        &mut self,
        now: Instant,
        key: CircuitKey,
        next_hop: &Name,
        is_urgent: bool,
        handshake: &[u8],
    ) -> Result<(), Reason> {
        let circuit = &self.circuits[key];
        let (hop_index, account) = (circuit.hop_index + 1, circuit.account);
        let expected_role = if hop_index == CONNECTOR_HOP_INDEX { Role::Connector } else { Role::Relay };
        let role = self.directory.as_ref().and_then(|it| it.get_node(next_hop.as_str())).map(|(role, _)| role);
        let is_loop = *next_hop == self.shared.name
            || self.links.get(circuit.previous.link).is_some_and(|link| link.peer().name == *next_hop);
        if role != Some(expected_role) || is_loop {
            return Err(Reason::InvalidNextHop);
        }
        let link = match expected_role {
            Role::Connector => self.get_neighbor_link(next_hop).ok_or(Reason::ConnectorNotAttached)?,
            _ => self.connect_to_relay(now, next_hop).ok_or(Reason::RelayUnreachable)?,
        };
        let owner = CircuitSide { key, side: Side::Next };
        self.circuits[key].next =
            Some(self.links.create_circuit(link, owner, account, hop_index, is_urgent, handshake)?);
        self.note_circuit_added(link);
        Ok(())
    }

    pub(super) fn handle_created(&mut self, key: CircuitKey, handshake: &[u8]) {
        match self.circuits.get_mut(key).map(|circuit| std::mem::replace(&mut circuit.is_extended, true)) {
            Some(false) => self.send_reply(key, &Message::Extended { handshake }),
            _ => self.fail_circuit(key, Violation::UnexpectedFrame.into()),
        }
    }

    fn send_reply(&mut self, key: CircuitKey, message: &Message<'_>) {
        let circuit = &mut self.circuits[key];
        circuit.reply = Some(crate::wire::encode_item(message).into());
        self.links.wake_lane(circuit.previous, Lane::Interactive);
    }

    /// Ends a circuit for a reason that this relay found.
    pub(super) fn fail_circuit(&mut self, key: CircuitKey, reason: Reason) {
        tracing::warn!(event = "circuit_failed", reason = reason.code(), detail = %reason);
        self.destroy_circuit(key, &Teardown::reported_by(reason, &self.shared.name));
    }

    pub(super) fn destroy_circuits(&mut self, circuits: impl IntoIterator<Item = CircuitSide>, teardown: &Teardown) {
        circuits.into_iter().for_each(|circuit| self.destroy_circuit(circuit.key, teardown));
    }

    /// Drops the circuit's cells and tells each side that still has it.
    pub(super) fn destroy_circuit(&mut self, key: CircuitKey, teardown: &Teardown) {
        let Some(circuit) = self.circuits.remove(key) else { return };
        self.shared.circuit_count.fetch_sub(1, Relaxed);
        if let Entry::Occupied(mut entry) = self.circuit_counts.entry(circuit.account) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        self.forwarder.queued_cell_count -= circuit.count_queued_cells();
        *self.statistics.destroyed_circuit_counts.entry(teardown.reason.code()).or_default() += 1;
        for attachment in [Some(circuit.previous), circuit.next].into_iter().flatten() {
            self.links.destroy_circuit(attachment, teardown);
        }
    }

    /// Under pressure, ends the largest circuits of silent clients now instead of at `client_link_timeout`. The reason is
    /// the one that the timeout would give, so both ends hold the streams. No share depends on this, but each is larger.
    /// `sizes` has the queued cells of each candidate.
    pub(super) fn release_silent_circuits(&mut self, mut sizes: Vec<(usize, CircuitKey)>) {
        sizes.retain(|&(_, key)| self.circuits.get(key).is_some_and(|it| it.client_silent_at != Instant::NEVER));
        sizes.sort_unstable();
        let teardown = Teardown::reported_by(Reason::ClientLinkSilent, &self.shared.name);
        while self.shared.credit_pool.get_pressure() != Pressure::Low
            && let Some((_, key)) = sizes.pop()
        {
            self.destroy_circuit(key, &teardown);
        }
    }
}
