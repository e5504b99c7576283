//! Continues a predecessor's circuits on this process's links, without a handshake. See `journal/circuit-transfer.md`.
//!
//! The snapshot has each circuit's keys and counters, and the last relay says how many cells have crossed its old link.
//! If the counts agree, no cell was lost with that link, and both ends of the layer continue where they were. Each key is
//! taken once, and only after the predecessor has retired, so no nonce is used twice.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use weir_directory::{Name, SignedCredential};

use super::{
    CircuitState, Connector, ConnectorSession, LinkCircuit, LinkCircuitKey, SessionHandle, inbox::SessionAddress,
    session::SessionCircuit,
};
use crate::{
    Instant,
    budget::Reservation,
    endpoint::{
        Circuit, CircuitKey, MAX_SUBFLOW_COUNT,
        snapshot::{CircuitAddress, CircuitSetSnapshot, CircuitSnapshot, SnapshotError, WireValue, validate_part},
        timeouts::RECONNECT_TIMEOUT,
    },
    link::{Attachment, LinkId},
    onion::Layer,
    round_quota::RoundQuota,
    wire::{AccountId, CellCounts, CircuitId, CloseReason, Reason, Routing, Transfer, Violation, decode_prefix},
};

const TRANSFER_COST: Duration = Duration::from_micros(10);

/// A worker's accepted transfers. All at once would hold up the refusals and the builds of the sessions that are in use.
#[derive(Default)]
pub(super) struct TransferQueue {
    /// Preferred subflows, and then standbys.
    queues: [VecDeque<(LinkCircuitKey, InheritedCircuit)>; 2],
    quota: RoundQuota,
}

/// The circuits that no relay has transferred yet.
#[derive(Default)]
pub(super) struct InheritedCircuits {
    by_address: foldhash::HashMap<CircuitAddress, InheritedCircuit>,
    /// Set by the takeover.
    expires_at: Option<Instant>,
}

struct InheritedCircuit {
    session: Arc<SessionAddress>,
    credential: Arc<SignedCredential>,
    routing: Arc<Routing>,
    layer: Layer,
    snapshot: CircuitSnapshot,
    restored_at: Instant,
}

/// How a circuit's last relay knows it.
pub(super) struct LinkPosition {
    address: CircuitAddress,
    /// The layer's counts when the circuit came to its present link, unless it was built there.
    initial_counts: Option<Box<CellCounts>>,
}

impl InheritedCircuits {
    pub fn start_timeout(&mut self, now: Instant) {
        self.expires_at = Some(now + RECONNECT_TIMEOUT);
    }

    pub fn remove_expired(&mut self, now: Instant) {
        if self.expires_at.is_some_and(|time| now >= time) {
            *self = Self::default();
        }
    }
}

impl Connector {
    /// Returns `None` before the link's `Welcome`.
    pub(super) fn locate_circuit(&self, attachment: Attachment) -> Option<LinkPosition> {
        let (relay, worker_index, token) = self.describe_link(attachment.link)?;
        let address = CircuitAddress { relay, worker_index, token, id: attachment.slot.id().0 };
        Some(LinkPosition { address, initial_counts: None })
    }

    fn describe_link(&self, id: LinkId) -> Option<(Name, u8, u64)> {
        let link = self.links.get(id)?;
        link.get_welcome_address().map(|(worker_index, token)| (link.peer().name.clone(), worker_index, token))
    }

    pub(super) fn restore_circuits(
        &mut self,
        now: Instant,
        handle: &SessionHandle,
        CircuitSetSnapshot { routing, circuits }: &CircuitSetSnapshot,
    ) -> Result<(), SnapshotError> {
        let routing: Arc<Routing> = Arc::new(routing.decode()?);
        let lengths = [circuits.len(), routing.order.len(), routing.copy_delays_ms.len()];
        validate_part("number of subflows", &[], lengths.iter().all(|&it| it <= MAX_SUBFLOW_COUNT))?;
        let (session, credential) = self.use_session(handle, |it| (it.address.clone(), it.signed_credential.clone()));
        for snapshot in circuits {
            validate_part("subflow", &[snapshot.subflow.sent_count, snapshot.subflow.received_count], true)?;
            let layer = Layer::restore_connector_layer(&snapshot.layer).ok_or(SnapshotError::Invalid("layer"))?;
            let (session, credential, routing) = (session.clone(), credential.clone(), routing.clone());
            let circuit =
                InheritedCircuit { session, credential, routing, layer, snapshot: snapshot.clone(), restored_at: now };
            self.shared.inherited_circuits.lock().by_address.insert(snapshot.address.clone(), circuit);
        }
        Ok(())
    }

    /// The client of a refused circuit builds another, as after any restart.
    pub(super) fn handle_transfer(
        &mut self,
        (link, id): (LinkId, CircuitId),
        account: AccountId,
        request: &[u8],
    ) -> Result<(), CloseReason> {
        let transfer: Transfer = decode_prefix(request).ok_or(CloseReason::Protocol(Violation::MalformedFrame))?;
        let teardown = self.shared.create_teardown(Reason::ConnectorRestarting);
        let inherited = self.take_inherited_circuit(link, &transfer);
        let create_circuit = |key| {
            let attachment = inherited.as_ref().and_then(|_| self.links.accept_circuit(link, id, key, account));
            let (attachment, mut counted) = (attachment.ok_or(())?, self.shared.circuit_count.create_reservation());
            counted.resize(1);
            Ok::<_, ()>(LinkCircuit { attachment, state: CircuitState::Queued([].into(), false), _counted: counted })
        };
        let (Ok(link_key), Some(inherited)) = (self.circuits.try_insert_with_key(create_circuit), inherited) else {
            self.links.refuse_circuit(link, id, &teardown);
            return Ok(());
        };
        let is_standby = inherited.routing.order.first() != Some(&inherited.snapshot.subflow.id);
        self.transfers.queues[usize::from(is_standby)].push_back((link_key, inherited));
        self.note_circuit_added(link);
        Ok(())
    }

    /// Returns whether more are waiting.
    pub(super) fn run_transfers(&mut self, now: Instant) -> bool {
        let pending_count = self.transfers.queues.iter().map(VecDeque::len).sum();
        let count = self.transfers.quota.take_count(now, pending_count, TRANSFER_COST);
        for _ in 0..count {
            if let Some((link_key, inherited)) = self.transfers.queues.iter_mut().find_map(VecDeque::pop_front)
                && self.finish_transfer(now, link_key, inherited).is_none()
            {
                self.destroy_circuit(now, link_key, &self.shared.create_teardown(Reason::ConnectorRestarting));
            }
        }
        if count > 0 && count == pending_count {
            self.transfers = TransferQueue::default();
        }
        count < pending_count
    }

    fn finish_transfer(&mut self, now: Instant, link_key: LinkCircuitKey, inherited: InheritedCircuit) -> Option<()> {
        let (attachment, worker_index) = (self.circuits.get(link_key)?.attachment, self.worker_index);
        let (handle, position) = (inherited.session.get_handle()?, self.locate_circuit(attachment)?);
        let identity = &inherited.credential.credential.name;
        let reservation = self.shared.registry.lock().clients.get(identity)?.circuit_count.create_reservation();
        let key = self.dispatcher.use_session(&handle, |session| {
            session.adopt_circuit(now, inherited, (worker_index, link_key, attachment), position, reservation)
        })?;
        self.circuits[link_key].state = CircuitState::Established(handle, key);
        self.links.send_created(attachment, &[]);
        Some(())
    }

    /// Returns the circuit if no cell of it was lost. It can be requested once, and only by the relay that had it.
    fn take_inherited_circuit(&self, link: LinkId, transfer: &Transfer) -> Option<InheritedCircuit> {
        let is_serving = !self.shared.is_standby.load(Relaxed);
        let (relay, worker_index, _) = self.describe_link(link).filter(|_| is_serving)?;
        let address = CircuitAddress { relay, worker_index, token: transfer.token, id: transfer.circuit.0 };
        let circuit = self.shared.inherited_circuits.lock().by_address.remove(&address)?;
        let CellCounts { forward, backward } = transfer.cell_counts;
        (circuit.snapshot.link_cell_counts == [forward, backward]).then_some(circuit)
    }
}

impl ConnectorSession {
    /// Returns `None` unless the session works and has a circuit that a successor could continue.
    pub(super) fn capture_circuits(&self, now: Instant) -> Option<CircuitSetSnapshot> {
        let session = self.engine.sessions.get(self.key).filter(|session| session.outage().is_none())?;
        let capture_circuit = |circuit: &SessionCircuit| {
            let LinkPosition { address, initial_counts } = circuit.position.as_ref()?;
            let subflow = session.find_subflow(circuit.key).filter(|it| !it.is_reported())?.capture_snapshot(now);
            let layer = self.engine.circuits[circuit.key].layers.capture_connector_layer()?;
            let initial_counts = initial_counts.as_deref().copied().unwrap_or_default();
            let link_cell_counts = [
                std::array::from_fn(|lane| layer.opening.cell_counts[lane] - initial_counts.forward[lane]),
                std::array::from_fn(|lane| layer.sealing.cell_counts[lane] - initial_counts.backward[lane]),
            ];
            Some(CircuitSnapshot { address: address.clone(), link_cell_counts, layer, subflow })
        };
        // The snapshot has only the session's credential.
        let circuits = self.circuits.iter().filter(|circuit| circuit.signed_credential == self.signed_credential);
        let circuits: Vec<_> = circuits.filter_map(capture_circuit).take(MAX_SUBFLOW_COUNT).collect();
        (!circuits.is_empty()).then(|| CircuitSetSnapshot { routing: WireValue::encode(&session.routing), circuits })
    }

    fn adopt_circuit(
        &mut self,
        now: Instant,
        InheritedCircuit { routing, layer, snapshot, credential, restored_at, .. }: InheritedCircuit,
        (worker_index, link_key, attachment): (u8, LinkCircuitKey, Attachment),
        position: LinkPosition,
        mut reservation: Reservation,
    ) -> Option<CircuitKey> {
        self.engine.sessions.get(self.key).filter(|it| it.subflows.len() < MAX_SUBFLOW_COUNT)?;
        // The circuit may have missed the notice of a drain.
        (!self.shared.is_draining()).then_some(())?;
        // A later directory is enforced under this session's lock, and then finds the circuit.
        self.shared.get_directory()?.admit_verified(&credential, self.shared.get_unix_time()).ok()?;
        reservation.try_resize(1, 0).then_some(())?;
        let (forward, backward) = (snapshot.layer.opening.cell_counts, snapshot.layer.sealing.cell_counts);
        let initial_counts = Some(Box::new(CellCounts { forward, backward }));
        let key = self.engine.circuits.insert(Circuit::new(attachment));
        self.engine.circuits[key].layers.push(layer);
        self.circuits.reserve_exact(1);
        self.circuits.push(SessionCircuit {
            key,
            worker_index,
            link_key,
            attachment,
            position: Some(LinkPosition { initial_counts, ..position }),
            signed_credential: credential,
            subflow: snapshot.subflow.id,
            created_at: now,
            reservation,
        });
        self.engine.restore_subflow(now, (self.key, key), (&snapshot.subflow, restored_at), &routing);
        self.schedule_expiry();
        Some(key)
    }
}
