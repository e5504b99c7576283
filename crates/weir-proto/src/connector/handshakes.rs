//! The handshakes that admit a circuit and assign it to a session.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rand::RngExt;
use weir_directory::{AdmissionError, Directory, Role, SignedCredential};

use super::{
    CircuitState, Connector, LinkCircuit, LinkCircuitKey, SessionHandle, inbox::SessionAddress,
    session::SessionCircuit, shared::ClientState,
};
use crate::{
    Instant,
    budget::{Budget, Reservation},
    endpoint::{Circuit, CircuitKey, MemoryAccount, timeouts::RECONNECT_TIMEOUT},
    handshake::{CONNECTOR_HOP_INDEX, Responder},
    handshake_queue::{HandshakeRequest, HandshakeTurn},
    link::LinkId,
    time::to_u32,
    timeouts::CLIENT_LINK_TIMEOUT,
    wire::{
        Acceptance, Capabilities, CircuitId, CloseReason, Introduction, Reason, Teardown, Violation, decode_prefix,
    },
};

/// Beyond this many circuits that have not joined, the oldest is destroyed. A client needs one round trip.
const MAX_UNJOINED_COUNT: usize = 16_384;

/// By the time of the handshake, the session's number and the circuit's key in it.
pub(super) type UnjoinedCircuits = BTreeMap<(Instant, u64, CircuitKey), Arc<SessionAddress>>;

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
        let is_available = (self.shared.is_standby.load(Relaxed) || self.shared.is_synchronized())
            && self.handshakes.has_room(request);
        if !is_available && self.shared.is_refusing_circuits() {
            self.links.refuse_circuit(link, id, &self.shared.create_teardown(Reason::Draining));
            return Ok(());
        }
        // A draining connector still takes circuits, because its open streams may need to resume.
        let create_circuit = |key| {
            let attachment = is_available.then(|| self.links.accept_circuit(link, id, key, request.account)).flatten();
            let (attachment, mut counted) = (attachment.ok_or(())?, self.shared.circuit_count.create_reservation());
            counted.resize(1);
            let state = CircuitState::Queued(handshake.into(), request.is_urgent);
            Ok::<_, ()>(LinkCircuit { attachment, state, _counted: counted })
        };
        if let Ok(key) = self.circuits.try_insert_with_key(create_circuit) {
            self.handshakes.push(now, key, request);
            self.note_circuit_added(link);
        } else {
            let teardown = self.create_refusal(self.handshakes.get_retry_delay(request.is_urgent));
            self.links.refuse_circuit(link, id, &teardown);
        }
        Ok(())
    }

    fn create_refusal(&self, retry_delay: Duration) -> Teardown {
        Teardown { retry_after_ms: to_u32(retry_delay.as_millis()), ..self.shared.create_teardown(Reason::Busy) }
    }

    /// Returns whether more are waiting.
    pub(super) fn run_handshakes(&mut self, now: Instant) -> bool {
        if self.shared.is_standby.load(Relaxed) {
            return false;
        }
        for turn in self.handshakes.take_turns(now, |key| self.circuits.contains_key(key)) {
            match turn {
                HandshakeTurn::Run(key) => match self.run_handshake(now, key) {
                    Ok(()) => self.expire_unjoined_circuits(now),
                    Err(reason) => self.destroy_circuit(now, key, &self.shared.record_circuit_failure(reason)),
                },
                HandshakeTurn::Refuse(key, retry_delay) => {
                    self.destroy_circuit(now, key, &self.create_refusal(retry_delay))
                }
            }
        }
        self.handshakes.len() > 0
    }

    fn run_handshake(&mut self, now: Instant, link_key: LinkCircuitKey) -> Result<(), Reason> {
        let Some(&LinkCircuit { attachment, state: CircuitState::Queued(ref request, is_urgent), .. }) =
            self.circuits.get(link_key)
        else {
            return Ok(());
        };
        let (responder, payload) =
            Responder::start(CONNECTOR_HOP_INDEX, &self.shared.static_key, request, &mut self.rng)?;
        let introduction: Introduction = decode_prefix(&payload).ok_or(Violation::HandshakeFailed)?;
        let Introduction { session: id, subflow, predecessor, .. } = introduction;
        let directory = self.shared.get_directory().ok_or(Reason::Busy)?;
        let signed_credential = self.admit_client(&directory, &responder, &introduction.signed_credential)?;
        if let Some(predecessor) = predecessor {
            self.supersede_sessions(now, &signed_credential.credential.name, predecessor);
        }
        let verified_credential = (signed_credential.clone(), directory.version());
        let (handle, reservation) = self.find_or_create_session(now, verified_credential, &introduction, is_urgent)?;
        if self.shared.is_refusing_circuits() {
            let (worker_index, announced_at) = (self.worker_index, self.drain_announced_at.unwrap_or(now));
            self.use_session(&handle, |session| session.admit_draining_circuit(worker_index, announced_at))?;
        }
        // The key exchange runs without the session's lock, which the worker of another subflow may need.
        let (token, lease) = self
            .use_session(&handle, |session| Some((session.token, session.engine.sessions.get(session.key)?.lease)))
            .ok_or(Reason::Busy)?;
        let ended = self.shared.registry.lock().ended_sessions.get(&id);
        let acceptance = Acceptance {
            token,
            ended,
            process: self.shared.process,
            lease,
            endorsement: self.shared.get_endorsement(),
            capabilities: introduction.capabilities.intersect(Capabilities::SUPPORTED),
        };
        let (layer, reply) = responder.finish(&weir_directory::encode(&acceptance))?;
        let (worker_index, position) = (self.worker_index, self.locate_circuit(attachment));
        let add_circuit = |session: &mut super::ConnectorSession| {
            if session.has_ended() {
                return Err(Reason::Busy);
            }
            let (key, created_at) = (session.engine.circuits.insert(Circuit::new(attachment)), now);
            session.engine.circuits[key].layers.push(layer);
            session.circuits.reserve_exact(1);
            session.circuits.push(SessionCircuit {
                key,
                worker_index,
                link_key,
                attachment,
                position,
                signed_credential,
                subflow,
                created_at,
                reservation,
            });
            session.shared.unjoined_circuits.lock().insert((now, session.number, key), session.address.clone());
            // Another worker may have enforced a newer directory before this circuit could be found.
            if session.shared.get_directory().is_some_and(|current| !Arc::ptr_eq(&current, &directory)) {
                session.enforce_directory(now);
            }
            Ok(key)
        };
        let key = self.dispatcher.use_session(&handle, add_circuit)?;
        self.circuits[link_key].state = CircuitState::Established(handle, key);
        self.links.send_created(attachment, &reply);
        Ok(())
    }

    fn admit_client(
        &self,
        directory: &Directory,
        responder: &Responder,
        signed: &SignedCredential,
    ) -> Result<Arc<SignedCredential>, Reason> {
        let name = &signed.credential.name;
        let verified = self.shared.registry.lock().clients.get(name).map(|it| it.verified_credential.clone());
        let verified = verified.filter(|(known, version)| **known == *signed && *version == directory.version());
        let (is_verified, signed) =
            (verified.is_some(), verified.map_or_else(|| Arc::new(signed.clone()), |(known, _)| known));
        let credential = &signed.credential;
        let verdict = if responder.remote_key() != Some(&credential.keys.agreement) {
            Err(AdmissionError::KeyMismatch)
        } else if credential.role != Role::Client {
            Err(AdmissionError::WrongRole)
        } else if is_verified {
            directory.admit_verified(&signed, self.shared.get_unix_time())
        } else {
            directory.admit(&signed, self.shared.get_unix_time())
        };
        if let Err(error) = verdict {
            tracing::warn!(event = "client_refused", peer = %credential.name, reason = %error);
            return Err(Reason::Refused(error));
        }
        Ok(signed)
    }

    /// Also returns an empty reservation of the identity's circuit count.
    pub(super) fn find_or_create_session(
        &mut self,
        now: Instant,
        verified_credential: (Arc<SignedCredential>, u64),
        introduction: &Introduction,
        is_urgent: bool,
    ) -> Result<(SessionHandle, Reservation), Reason> {
        let registry = &mut *self.shared.registry.lock();
        let (name, id) = (verified_credential.0.credential.name.clone(), introduction.session);
        let client = registry.clients.entry(name.clone()).or_insert_with(|| ClientState {
            sessions: BTreeMap::new(),
            verified_credential: verified_credential.clone(),
            account: MemoryAccount::new(&self.shared.budget),
            circuit_count: Budget::new(self.shared.config.max_circuits_per_identity),
        });
        client.verified_credential = verified_credential;
        // Standbys leave half of the limit to the circuits that streams wait for.
        let limit = client.circuit_count.limit().div_ceil(if is_urgent { 1 } else { 2 });
        let may_replace = is_urgent && client.sessions.contains_key(&id);
        if client.circuit_count.reserved() >= limit && !may_replace {
            return Err(Reason::IdentityLimit);
        }
        if !client.sessions.contains_key(&id) {
            registry.last_session_number += 1;
            let number = registry.last_session_number;
            self.shared.parking.lock().make_room(0);
            let Some(handle) =
                SessionHandle::create(now, &self.shared, client, introduction, number, self.rng.random())
            else {
                registry.remove_unused_client(&name);
                return Err(Reason::BufferLimit);
            };
            registry.sessions.insert(number, handle);
            client.sessions.insert(id, number);
        }
        Ok((registry.sessions[&client.sessions[&id]].clone(), client.circuit_count.create_reservation()))
    }

    pub(super) fn expire_unjoined_circuits(&mut self, now: Instant) {
        let timeout = self.shared.config.roaming_timeout.map_or(CLIENT_LINK_TIMEOUT, |it| it + RECONNECT_TIMEOUT);
        let timeout = timeout.min(CLIENT_LINK_TIMEOUT);
        let pop_expired = || {
            let mut circuits = self.shared.unjoined_circuits.lock();
            let is_full = circuits.len() > MAX_UNJOINED_COUNT;
            circuits.first_entry().filter(|it| is_full || now - it.key().0 >= timeout).map(|it| it.remove_entry())
        };
        for ((.., key), address) in std::iter::from_fn(pop_expired) {
            let Some(handle) = address.get_handle() else { continue };
            self.dispatcher.use_session(&handle, |session| session.fail_circuit(now, key, Reason::Timeout));
        }
    }
}
