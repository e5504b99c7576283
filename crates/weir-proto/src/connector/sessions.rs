//! The connector's circuits and sessions: handshakes, joins and revocation.
//!
//! The last relay can replay a first handshake message, but cannot use the keys that result. So a circuit counts for
//! its identity and its session only from its first cell, when it joins.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::RngExt;
use weir_directory::{AdmissionError, Role, SignedCredential};

use super::Connector;
use crate::{
    Instant,
    endpoint::{
        Circuit, CircuitKey, Engine, MAX_SUBFLOW_COUNT, MemoryAccount, SessionKey, SignalHandler,
        expiry::{RECONNECT_TIMEOUT, get_roaming_hold},
    },
    handshake::{CONNECTOR_HOP_INDEX, Responder},
    handshake_queue::{HandshakeRequest, HandshakeTurn},
    link::LinkId,
    time::to_u32,
    wire::{
        CircuitId, CloseReason, Introduction, Lane, Outcome, Payload, Reason, Routing, Signal, Teardown, Violation,
        decode_prefix, read_message,
    },
};

/// Clients that return further apart than this are not waiting for their turn at the relays.
const RECOVERY_GAP: Duration = Duration::from_secs(1);
/// Beyond this many handshakes, the oldest circuit that has not joined is destroyed. A client needs one round trip.
const MAX_UNJOINED_COUNT: usize = 16_384;

pub(super) enum CircuitState {
    /// The first handshake message, and whether streams wait for the circuit.
    Queued(Box<[u8]>, bool),
    Established(EstablishedCircuit),
}

pub(super) struct EstablishedCircuit {
    pub signed_credential: Arc<SignedCredential>,
    pub session: SessionKey,
    subflow: u32,
    created_at: Instant,
    pub has_joined: bool,
}

pub(super) struct SessionState {
    /// The credential of the circuit that joined last.
    pub signed_credential: Arc<SignedCredential>,
    /// Names this state. A client whose session has been forgotten, or whose connector has restarted, gets another
    /// token and sends nothing again, so no request reaches a service twice.
    token: u64,
    /// Includes those that have not joined.
    pub circuits: Vec<CircuitKey>,
    pub last_used_at: Instant,
}

pub(super) struct ClientState {
    /// Sessions are keyed by the client's identity, so one client cannot take over another's streams.
    pub sessions: BTreeMap<[u8; 16], SessionKey>,
    /// The last credential whose signature was checked, and the version of the directory that it was checked with.
    verified_credential: Option<(Arc<SignedCredential>, u64)>,
    pub account: MemoryAccount,
    /// The circuits that have joined.
    pub circuit_count: usize,
}

impl Connector {
    pub(super) fn handle_create(
        &mut self,
        now: Instant,
        link: LinkId,
        id: CircuitId,
        request: HandshakeRequest,
        handshake: &[u8],
    ) -> Result<(), CloseReason> {
        if request.hop_index != CONNECTOR_HOP_INDEX {
            return Err(CloseReason::Protocol(Violation::UnexpectedFrame));
        }
        // A draining connector still takes circuits, because its open streams may need to resume.
        let is_available = self.is_synchronized() && self.handshakes.has_room(request);
        let create_circuit = |key| {
            let attachment = is_available.then(|| self.links.accept_circuit(link, id, key, request.account)).flatten();
            attachment.map(Circuit::new).ok_or(())
        };
        if let Ok(key) = self.engine.circuits.try_insert_with_key(create_circuit) {
            self.circuits.insert(key, CircuitState::Queued(handshake.into(), request.is_urgent));
            self.handshakes.push(now, key, request);
        } else {
            let teardown = self.create_refusal(self.handshakes.get_retry_delay(request.is_urgent));
            self.links.refuse_circuit(link, id, &teardown);
        }
        Ok(())
    }

    fn create_refusal(&self, retry_delay: Duration) -> Teardown {
        Teardown { retry_after_ms: to_u32(retry_delay.as_millis()), ..self.create_teardown(Reason::Busy) }
    }

    /// Returns whether more are waiting.
    pub(super) fn run_handshakes(&mut self, now: Instant) -> bool {
        for turn in self.handshakes.take_turns(now, |key| self.circuits.contains_key(key)) {
            match turn {
                HandshakeTurn::Run(key) => {
                    if let Some(CircuitState::Queued(request, is_urgent)) = self.circuits.remove(key)
                        && let Err(reason) = self.run_handshake(now, key, &request, is_urgent)
                    {
                        self.fail_circuit(now, key, reason);
                    }
                }
                HandshakeTurn::Refuse(key, retry_delay) => {
                    self.destroy_circuit(now, key, &self.create_refusal(retry_delay))
                }
            }
        }
        self.handshakes.len() > 0
    }

    fn run_handshake(&mut self, now: Instant, key: CircuitKey, request: &[u8], is_urgent: bool) -> Result<(), Reason> {
        let (responder, payload) = Responder::start(CONNECTOR_HOP_INDEX, &self.static_key, request, &mut self.rng)?;
        let Introduction { signed_credential: signed, session: id, subflow } =
            decode_prefix(&payload).ok_or(Violation::HandshakeFailed)?;
        let directory = self.directory.as_ref().ok_or(Reason::Busy)?;
        let verified = self.clients.get(&signed.credential.name).and_then(|it| it.verified_credential.clone());
        let verified = verified.filter(|(known, version)| **known == signed && *version == directory.version());
        let (is_verified, signed) = (verified.is_some(), verified.map_or_else(|| Arc::new(signed), |(known, _)| known));
        let credential = &signed.credential;
        let verdict = if responder.remote_key() != Some(&credential.keys.agreement) {
            Err(AdmissionError::KeyMismatch)
        } else if credential.role != Role::Client {
            Err(AdmissionError::WrongRole)
        } else if is_verified {
            directory.admit_verified(&signed, self.unix_time)
        } else {
            directory.admit(&signed, self.unix_time)
        };
        if let Err(error) = verdict {
            tracing::warn!(event = "client_refused", peer = %credential.name, reason = %error);
            return Err(Reason::Refused(error));
        }
        let client = self.clients.entry(credential.name.clone()).or_insert_with(|| ClientState {
            sessions: BTreeMap::new(),
            verified_credential: None,
            account: self.engine.create_account(),
            circuit_count: 0,
        });
        client.verified_credential = Some((signed.clone(), directory.version()));
        // Standbys leave half of the limit to the circuits that streams wait for.
        if client.circuit_count >= self.config.max_circuits_per_identity.div_ceil(if is_urgent { 1 } else { 2 }) {
            return Err(Reason::IdentityLimit);
        }
        let session = match client.sessions.get(&id) {
            Some(&session) => {
                if let Some(until) = self.recovering_until.as_mut().filter(|_| self.held_sessions.contains(&session)) {
                    *until = now + RECOVERY_GAP;
                }
                session
            }
            None => {
                let session = self.engine.create_session(id, Some(credential.name.clone()), client.account.clone());
                let (session, signed_credential) = (session.ok_or(Reason::BufferLimit)?, signed.clone());
                let state = SessionState {
                    signed_credential,
                    token: self.rng.random(),
                    circuits: Vec::new(),
                    last_used_at: now,
                };
                self.sessions.insert(session, state);
                *client.sessions.entry(id).or_insert(session)
            }
        };
        let (layer, reply) = responder.finish(&weir_directory::encode(&self.sessions[session].token))?;
        let circuit = &mut self.engine.circuits[key];
        circuit.layers.push(layer);
        self.links.send_created(circuit.attachment, &reply);
        let circuit =
            EstablishedCircuit { signed_credential: signed, session, subflow, created_at: now, has_joined: false };
        self.circuits.insert(key, CircuitState::Established(circuit));
        self.sessions[session].circuits.push(key);
        self.unjoined_circuits.push_back((now, key));
        self.expire_unjoined_circuits(now);
        Ok(())
    }

    /// A client that loses its network just after the handshake may come back within the roaming timeout.
    fn expire_unjoined_circuits(&mut self, now: Instant) {
        while let Some(&(created_at, key)) = self.unjoined_circuits.front() {
            let is_unjoined = matches!(self.circuits.get(key), Some(CircuitState::Established(it)) if !it.has_joined);
            let is_held = now - created_at < get_roaming_hold(self.config.roaming_timeout);
            if is_unjoined && is_held && self.unjoined_circuits.len() <= MAX_UNJOINED_COUNT {
                return;
            }
            self.unjoined_circuits.pop_front();
            if is_unjoined {
                self.fail_circuit(now, key, Reason::Timeout);
            }
        }
        self.unjoined_circuits.shrink_to(64);
    }

    /// An error ends the circuit.
    pub(super) fn handle_cells(
        &mut self,
        now: Instant,
        key: CircuitKey,
        lane: Lane,
        cells: &mut [Payload],
    ) -> Result<(), Reason> {
        let mut run = self.engine.start_run(&mut self.links, key, lane, cells)?;
        while let Some(body) = self.engine.read_body(key, &mut run)? {
            if self.engine.circuits[key].session.is_none() {
                self.join_session(now, key)?;
            }
            let mut rest = &*body.bytes;
            while let Some((message, bytes)) = read_message(&mut rest)? {
                self.handle_message(now, key, lane, message, bytes)?;
            }
        }
        Ok(())
    }

    fn join_session(&mut self, now: Instant, key: CircuitKey) -> Result<(), Reason> {
        let Some(CircuitState::Established(circuit)) = self.circuits.get_mut(key) else { return Err(Reason::Finished) };
        let client = self.clients.get_mut(&circuit.signed_credential.credential.name).ok_or(Reason::StreamUnknown)?;
        if client.circuit_count >= self.config.max_circuits_per_identity {
            return Err(Reason::IdentityLimit);
        }
        (client.circuit_count, circuit.has_joined) = (client.circuit_count + 1, true);
        self.sessions[circuit.session].signed_credential = circuit.signed_credential.clone();
        self.engine.add_subflow(circuit.session, key, circuit.subflow, now - circuit.created_at);
        // The handshake and this cell have crossed the path in both directions.
        let session = circuit.session;
        self.engine.end_outage(now, session);
        self.evict_subflow(now, session, key);
        Ok(())
    }

    /// Makes room for the circuit that has `joined`, which is the one subflow known to work. The others may all lead to
    /// addresses that the client has left. The preferred subflow stays, because its loss would be a break.
    fn evict_subflow(&mut self, now: Instant, key: SessionKey, joined: CircuitKey) {
        let session = &self.engine.sessions[key];
        let candidates = session.subflows.iter().skip(1).filter(|it| it.circuit != joined);
        if session.subflows.len() > MAX_SUBFLOW_COUNT
            && let Some(evicted) = candidates.min_by_key(|it| (!it.is_reported(), it.id))
        {
            self.remove_circuit(now, evicted.circuit, &self.create_teardown(Reason::Finished));
        }
    }

    /// A `Routing` names all of the client's subflows, so one that it stops naming has been destroyed. That teardown
    /// never arrives from an address that the client has left, and the subflow would count as a path that may return.
    fn remove_dropped_subflows(&mut self, now: Instant, key: SessionKey, routing: &Routing) {
        let session = &self.engine.sessions[key];
        let is_dropped = |id: &u32| session.routing.order.contains(id) && !routing.order.contains(id);
        let dropped: Vec<_> = session.subflows.iter().filter(|it| is_dropped(&it.id)).map(|it| it.circuit).collect();
        // The last subflow must end with a report, which starts the session's expiry.
        if dropped.len() < session.subflows.len() {
            dropped.into_iter().for_each(|it| self.remove_circuit(now, it, &self.create_teardown(Reason::Finished)));
        }
    }

    fn destroy_circuits_where(&mut self, now: Instant, check: impl Fn(&SignedCredential) -> Option<AdmissionError>) {
        let get_refusal = |(key, state): (CircuitKey, &CircuitState)| match state {
            CircuitState::Established(circuit) => Some((key, check(&circuit.signed_credential)?)),
            CircuitState::Queued(..) => None,
        };
        for (key, error) in self.circuits.iter().filter_map(get_refusal).collect::<Vec<_>>() {
            self.fail_circuit(now, key, Reason::Refused(error));
        }
    }

    /// Cuts the streams of revoked identities and those that the policy no longer allows.
    pub(super) fn enforce_directory(&mut self, now: Instant) {
        let Some(directory) = self.directory.clone() else { return };
        for key in self.sessions.keys().collect::<Vec<_>>() {
            let signed = self.sessions[key].signed_credential.clone();
            if directory.check_revocation(&signed) == Err(AdmissionError::Revoked) {
                self.remove_session(now, key, Reason::Refused(AdmissionError::Revoked));
                continue;
            }
            for stream in self.engine.get_stream_keys(key) {
                if let Err(reason) = self.authorize(&signed.credential, &self.engine.streams[stream].service) {
                    self.engine.end_stream(now, stream, Outcome::Reset(reason));
                }
            }
        }
        // A credential that is merely outdated loses its circuits. Its streams resume under the renewed one.
        self.destroy_circuits_where(now, |signed| directory.check_revocation(signed).err());
    }

    pub(super) fn sweep_sessions(&mut self, now: Instant) {
        let unix_time = self.unix_time;
        let is_directory_expired = self.directory.as_ref().is_some_and(|it| unix_time >= it.head().expires_at);
        self.destroy_circuits_where(now, |signed| match unix_time >= signed.credential.expires_at {
            true => Some(AdmissionError::Expired),
            false => is_directory_expired.then_some(AdmissionError::DirectoryExpired),
        });
        self.expire_unjoined_circuits(now);
        // A session that no circuit has joined has no outage to expire.
        let is_unused = |(key, state): &(SessionKey, &SessionState)| {
            state.circuits.is_empty()
                && self.engine.sessions[*key].outage.is_none()
                && now - state.last_used_at > RECONNECT_TIMEOUT
        };
        for key in self.sessions.iter().filter(is_unused).map(|(key, _)| key).collect::<Vec<_>>() {
            self.remove_session(now, key, Reason::Timeout);
        }
        self.clients.retain(|_, client| !client.sessions.is_empty());
    }
}

impl SignalHandler for Connector {
    fn get_engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    fn intercept_signal(&mut self, now: Instant, session: SessionKey, signal: Signal) -> Option<Signal> {
        if let Signal::Routing(routing) = &signal {
            self.remove_dropped_subflows(now, session, routing);
        }
        let Signal::Open { stream, service, granted } = signal else { return Some(signal) };
        if stream < self.engine.sessions[session].next_stream_index || stream == u64::MAX {
            self.fail_session(now, session, Violation::UnexpectedMessage);
        } else if let Err(reason) = self.handle_open(now, session, stream, service, granted)
            && !self.engine.send_refusal(now, session, stream, reason)
        {
            self.fail_session(now, session, Violation::ReplyBacklog);
        }
        None
    }

    fn fail_session(&mut self, now: Instant, session: SessionKey, violation: Violation) {
        tracing::warn!(event = "circuit_failed", reason = Reason::from(violation).code(), detail = %violation);
        self.remove_session(now, session, violation.into());
    }
}
