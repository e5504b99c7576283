//! One session at a connector: its circuits, their joins, and revocation.
//!
//! The last relay can replay a first handshake message, but cannot use the keys that result. So a circuit counts for
//! its identity and its session only from its first cell, when it joins.

use std::{
    any::Any,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    task::Waker,
};

use parking_lot::Mutex;
use weir_directory::{AdmissionError, Destination, SignedCredential};

use super::{
    ConnectorShared, FramingSizes, LinkCircuitKey,
    address_policy::DialedAddress,
    drain::DRAINING_NOTICE,
    inbox::{LinkCommand, SessionAddress},
    parking::ParkingKey,
    shared::ClientState,
    statistics::SessionStatistics,
    transfers::LinkPosition,
};
use crate::{
    Instant,
    budget::Reservation,
    endpoint::{
        CircuitKey, Engine, MAX_SUBFLOW_COUNT, Phase, SessionKey, SignalHandler, StreamKey, timeouts::RECONNECT_TIMEOUT,
    },
    link::{Attachment, LinkTable},
    wire::{Introduction, Lane, Lease, Message, Outcome, Payload, Reason, Routing, Signal, Violation, read_message},
};

/// Names a session for [`super::Connector::use_session`].
#[derive(Clone)]
pub struct SessionHandle(pub(super) Arc<Mutex<ConnectorSession>>);

pub struct ConnectorSession {
    pub(super) shared: Arc<ConnectorShared>,
    pub(super) address: Arc<SessionAddress>,
    /// It has no other session, so that the session's lock covers nothing else.
    pub(super) engine: Engine,
    /// Missing from `engine` once the session has ended.
    pub(super) key: SessionKey,
    pub(super) number: u64,
    /// The credential of the circuit that joined last.
    pub(super) signed_credential: Arc<SignedCredential>,
    /// Names this state. A client whose session has been forgotten, or whose connector has restarted, gets another
    /// token and sends nothing again, so no request reaches a service twice.
    pub(super) token: u64,
    /// Includes those that have not joined.
    pub(super) circuits: Vec<SessionCircuit>,
    /// A circuit has joined at some time.
    pub(super) has_joined: bool,
    pub(super) last_used_at: Instant,
    /// When the last cell arrived on any circuit.
    pub(super) heard_at: Instant,
    /// These two are from the first [`Introduction`].
    pub(super) client_process: u64,
    pub(super) client_lease_limit: Option<Lease>,
    /// When another process of the identity said that `client_process` had ended.
    pub(super) superseded_at: Option<Instant>,
    /// The timer of [`Self::review_lease`], which is the only one of a parked session without circuits.
    pub(super) review_at: Instant,
    /// What the quotas count while the session is parked: its key there, its live streams, and `has_closed_link`.
    pub(super) parking_entry: Option<(ParkingKey, usize, bool)>,
    /// The ticket of each stream that connects to its service or waits to.
    pub(super) connect_tickets: BTreeMap<StreamKey, (u64, super::services::QueueKey)>,
    /// Of each stream that has a socket.
    pub(super) resolved_addresses: BTreeMap<StreamKey, DialedAddress>,
    /// Of each UDP flow that has a socket.
    pub(super) framing_sizes: BTreeMap<StreamKey, Arc<FramingSizes>>,
    /// With the index of the worker that has the link.
    pub(super) teardowns: Vec<(u8, LinkCommand)>,
    /// The deadline that is queued, and the index of the worker that has it.
    pub(super) timer: (Instant, u8),
    /// The index of the worker that has queued the session for its events, until the driver asks for one.
    pub(super) queued_at: Option<u8>,
    pub(super) statistics: SessionStatistics,
    /// The driver's sockets, which the same lock covers.
    pub driver_state: Option<Box<dyn Any + Send>>,
}

pub(super) struct SessionCircuit {
    pub key: CircuitKey,
    /// The owner of the link. The next two fields have a meaning only there.
    pub worker_index: u8,
    pub link_key: LinkCircuitKey,
    pub attachment: Attachment,
    pub position: Option<LinkPosition>,
    pub signed_credential: Arc<SignedCredential>,
    pub subflow: u32,
    pub created_at: Instant,
    /// Of its identity's circuit count. It is empty until the circuit joins.
    pub reservation: Reservation,
}

impl SessionHandle {
    /// Returns `None` if the budget is spent.
    pub(super) fn create(
        now: Instant,
        shared: &Arc<ConnectorShared>,
        client: &ClientState,
        introduction: &Introduction,
        number: u64,
        token: u64,
    ) -> Option<Self> {
        let (mut engine, signed_credential) =
            (Engine::new(shared.budget.clone(), false), &client.verified_credential.0);
        let peer = Some(signed_credential.credential.name.clone());
        let key = engine.create_session(introduction.session, peer, client.account.clone())?;
        let (worker_index, inboxes) = (AtomicU8::new(0), shared.inboxes.clone());
        Some(Self(Arc::new_cyclic(|session| {
            let mut session = ConnectorSession {
                shared: shared.clone(),
                address: Arc::new(SessionAddress { session: session.clone(), worker_index, inboxes }),
                engine,
                key,
                number,
                signed_credential: signed_credential.clone(),
                token,
                circuits: Vec::new(),
                has_joined: false,
                client_process: introduction.process,
                client_lease_limit: introduction.lease_limit,
                superseded_at: None,
                review_at: now + RECONNECT_TIMEOUT,
                parking_entry: None,
                last_used_at: now,
                heard_at: now,
                connect_tickets: BTreeMap::new(),
                resolved_addresses: BTreeMap::new(),
                framing_sizes: BTreeMap::new(),
                teardowns: Vec::new(),
                timer: (Instant::NEVER, 0),
                queued_at: None,
                statistics: SessionStatistics::default(),
                driver_state: None,
            };
            session.engine.sessions[key].lease = session.select_lease(None);
            Mutex::new(session)
        })))
    }
}

impl ConnectorSession {
    pub fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    /// No other session of this connector has it.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Returns the index of the worker that has the preferred subflow, and so should serve the session's sockets.
    pub fn get_worker_index(&self) -> u8 {
        self.address.worker_index.load(Relaxed)
    }

    /// Waking it makes that worker's [`super::Connector::poll_session`] return this session.
    pub fn create_waker(&self) -> Waker {
        self.address.clone().into()
    }

    pub(super) fn find_preferred_circuit(&self) -> Option<&SessionCircuit> {
        let key = self.engine.sessions.get(self.key)?.preferred()?.circuit;
        self.circuits.iter().find(|circuit| circuit.key == key)
    }

    /// An error ends the circuit.
    pub(super) fn handle_cells(
        &mut self,
        now: Instant,
        links: &mut LinkTable<LinkCircuitKey>,
        key: CircuitKey,
        lane: Lane,
        cells: &mut [Payload],
    ) -> Result<(), Reason> {
        self.heard_at = now;
        let mut run = self.engine.start_run(links, key, lane, cells)?;
        let outage =
            self.engine.sessions.get(self.key).and_then(|it| it.outage()).map(|it| (it.failed_at, it.cause.reason));
        while let Some(body) = self.engine.read_body(key, &mut run)? {
            if self.engine.circuits[key].session.is_none() {
                self.join_circuit(now, key)?;
                if self.shared.is_draining() {
                    links.send_notice(self.engine.circuits[key].attachment, DRAINING_NOTICE);
                }
            }
            let mut rest = &*body.bytes;
            while let Some((message, bytes)) = read_message(&mut rest)? {
                match message {
                    Message::EndorsementRequest => {
                        self.engine.send_to_hop(key, 0, &Message::Endorsement(self.shared.get_endorsement()));
                    }
                    Message::SampleRequest { round } => {
                        if let Some(sample) = self.engine.sample_circuit(now, links, key) {
                            self.engine.send_to_hop(key, 0, &Message::Sample { round, sample: Box::new(sample) });
                        }
                    }
                    Message::ClientReport(report) => self.record_client_report(now, *report),
                    message => self.handle_message(now, key, lane, message, bytes)?,
                }
            }
        }
        outage.inspect(|&(failed_at, reason)| self.record_return(now, failed_at, reason));
        Ok(())
    }

    fn join_circuit(&mut self, now: Instant, key: CircuitKey) -> Result<(), Reason> {
        self.finish_replacement(now);
        let may_replace = self.circuits.iter().any(|circuit| circuit.reservation.size() > 0);
        let circuit = self.circuits.iter_mut().find(|circuit| circuit.key == key).ok_or(Reason::Finished)?;
        if !circuit.reservation.try_resize(1, 0) && !may_replace {
            return Err(Reason::IdentityLimit);
        }
        self.shared.unjoined_circuits.lock().remove(&(circuit.created_at, self.number, key));
        (self.signed_credential, self.has_joined) = (circuit.signed_credential.clone(), true);
        self.engine.add_subflow(self.key, key, circuit.subflow, now - circuit.created_at);
        // The handshake and this cell have crossed the path in both directions.
        self.engine.end_outage(now, self.key);
        self.evict_subflow(now, key);
        self.schedule_expiry();
        // Signals may have waited for a subflow, and the first cell need not be a `Progress`.
        self.engine.schedule_session(now, self.key);
        Ok(())
    }

    /// Returns the index of the subflow that exceeds `max_circuits_per_identity`, because it replaces another one.
    pub(super) fn find_replacement(&self) -> Option<usize> {
        self.circuits.iter().position(|it| it.reservation.size() == 0 && self.engine.circuits[it.key].session.is_some())
    }

    /// Destroys a standby if the session exceeds the limit, since the client has not dropped the replaced subflow.
    fn finish_replacement(&mut self, now: Instant) {
        if self.find_replacement().is_some_and(|index| !self.circuits[index].reservation.try_resize(1, 0))
            && let Some(standby) = self.engine.sessions[self.key].subflows.iter().skip(1).next_back()
        {
            self.remove_circuit(now, standby.circuit, &self.shared.create_teardown(Reason::IdentityLimit));
        }
    }

    /// Makes room for the circuit that has `joined`, which is the one subflow known to work. The others may all lead to
    /// addresses that the client has left. The preferred subflow stays, because its loss would be a break.
    fn evict_subflow(&mut self, now: Instant, joined: CircuitKey) {
        let session = &self.engine.sessions[self.key];
        let candidates = session.subflows.iter().skip(1).filter(|it| it.circuit != joined);
        if session.subflows.len() > MAX_SUBFLOW_COUNT
            && let Some(evicted) = candidates.min_by_key(|it| (!it.is_reported(), it.id))
        {
            self.remove_circuit(now, evicted.circuit, &self.shared.create_teardown(Reason::Finished));
        }
    }

    /// A `Routing` names all of the client's subflows, so one that it stops naming has been destroyed. That teardown
    /// never arrives from an address that the client has left, and the subflow would count as a path that may return.
    fn remove_dropped_subflows(&mut self, now: Instant, routing: &Routing) {
        let session = &self.engine.sessions[self.key];
        let is_dropped = |id: &u32| session.routing.order.contains(id) && !routing.order.contains(id);
        let dropped: Vec<_> = session.subflows.iter().filter(|it| is_dropped(&it.id)).map(|it| it.circuit).collect();
        // The last subflow must end with a report, which starts the session's outage.
        if dropped.len() < session.subflows.len() {
            for key in dropped {
                self.remove_circuit(now, key, &self.shared.create_teardown(Reason::Finished));
            }
        }
    }

    fn destroy_circuits_where(&mut self, now: Instant, check: impl Fn(&SignedCredential) -> Option<AdmissionError>) {
        let get_refusal = |circuit: &SessionCircuit| Some((circuit.key, check(&circuit.signed_credential)?));
        for (key, error) in self.circuits.iter().filter_map(get_refusal).collect::<Vec<_>>() {
            self.fail_circuit(now, key, Reason::Refused(error));
        }
    }

    /// Ends the session if its identity is revoked, and cuts the streams that the policy no longer allows.
    pub(super) fn enforce_directory(&mut self, now: Instant) {
        let Some(directory) = self.shared.get_directory().filter(|_| !self.has_ended()) else { return };
        if directory.check_revocation(&self.signed_credential) == Err(AdmissionError::Revoked) {
            return self.end_session(now, Reason::Refused(AdmissionError::Revoked));
        }
        for stream in self.engine.get_stream_keys(self.key) {
            let state = &self.engine.streams[stream];
            // An expired directory admits no circuit, and the streams wait for a newer one within their leases.
            let is_outdated =
                state.destination.as_ref().is_some_and(|it| directory.is_stream_outdated(it, &state.service));
            let is_opening = state.phase == Phase::Opening;
            let has_moved = |it: &Destination| !directory.is_destination_of(it, &state.service);
            let outcome = match self.check_policy(&directory, &state.service) {
                Err(reason) => Some(Outcome::Reset(reason)),
                // `keep_streams` covers only the streams that a service has accepted.
                Ok(()) if is_opening && state.destination.as_deref().is_some_and(has_moved) => {
                    Some(Outcome::Refused(Reason::UnknownService))
                }
                // A pool notices this reset before it sends another request.
                Ok(()) => (is_outdated && !state.is_peer_passive()).then_some(Outcome::Reset(Reason::UnknownService)),
            };
            self.engine.streams[stream].is_outdated = is_outdated;
            outcome.into_iter().for_each(|outcome| self.engine.end_stream(now, stream, outcome));
            self.enforce_address_policy(now, stream);
        }
        // A credential that is merely outdated loses its circuits. Its streams resume under the renewed one.
        self.destroy_circuits_where(now, |signed| directory.check_revocation(signed).err());
    }

    pub(super) fn enforce_expiry(&mut self, now: Instant, is_directory_expired: bool) {
        let unix_time = self.shared.get_unix_time();
        self.destroy_circuits_where(now, |signed| match unix_time >= signed.credential.expires_at {
            true => Some(AdmissionError::Expired),
            false => is_directory_expired.then_some(AdmissionError::DirectoryExpired),
        });
        if self.find_replacement().is_some_and(|index| now - self.circuits[index].created_at > RECONNECT_TIMEOUT) {
            self.finish_replacement(now);
        }
    }
}

impl SignalHandler for ConnectorSession {
    fn get_engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    fn intercept_signal(&mut self, now: Instant, session: SessionKey, signal: Signal) -> Option<Signal> {
        if let Signal::Routing(routing) = &signal {
            self.remove_dropped_subflows(now, routing);
        }
        let Signal::Open { stream, service, granted, destination, has_replica, timeout_ms } = signal else {
            return Some(signal);
        };
        if stream < self.engine.sessions[session].next_stream_index || stream == u64::MAX {
            self.fail_session(now, session, Violation::UnexpectedMessage);
        } else if let Err(reason) = self
            .handle_open(now, stream, service, destination, has_replica, granted)
            .map(|key| self.set_accept_timeout(now, key, timeout_ms))
            && !self.engine.send_refusal(now, session, stream, reason)
        {
            self.fail_session(now, session, Violation::ReplyBacklog);
        }
        None
    }

    fn fail_session(&mut self, now: Instant, _: SessionKey, violation: Violation) {
        tracing::warn!(event = "circuit_failed", reason = Reason::from(violation).code(), detail = %violation);
        self.end_session(now, violation.into());
    }
}
