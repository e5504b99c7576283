//! The connector's circuits and sessions: handshakes, activation and revocation.

use std::{collections::BTreeMap, collections::VecDeque, sync::Arc, time::Duration};

use weir_directory::{AdmissionError, Name, Role, SignedCredential};

use super::{Connector, retired::RetiredSession};
use crate::{
    Instant,
    endpoint::{Circuit, CircuitKey, SessionKey, timeouts::RESUME_TIMEOUT},
    handshake::{CONNECTOR_HOP_INDEX, Responder},
    link::LinkId,
    wire::{
        AccountId, CircuitId, CloseReason, Introduction, Lane, Message, Outcome, Payload, Reason, Teardown, Violation,
        read_message,
    },
};

const HANDSHAKE_COST: Duration = Duration::from_micros(250);
/// About one second of work. Standby circuits may fill only a quarter of it.
const MAX_PENDING_HANDSHAKES: usize = 4096;
const BUSY_RETRY_MS: u32 = 500;
/// A session without streams or a circuit is remembered for this long beyond the roaming timeout, so that a retried
/// `Open` is recognized. No client retries for that long.
const SESSION_RETENTION: Duration = Duration::from_secs(120);
/// The active circuit, a standby and a build that replaces either.
const RECENT_CIRCUIT_COUNT: usize = 3;

pub(super) enum CircuitState {
    Queued(Box<[u8]>),
    Established(Arc<SignedCredential>),
}

pub(super) struct SessionState {
    pub signed_credential: Arc<SignedCredential>,
    pub last_used_at: Instant,
    /// The latest circuits that were built for the session, oldest first. Some may have ended.
    pub recent_circuits: [CircuitKey; RECENT_CIRCUIT_COUNT],
    /// `Interrupted` has been sent on all of `recent_circuits`.
    pub is_interruption_reported: bool,
}

impl SessionState {
    fn record_circuit(&mut self, key: CircuitKey, is_open: impl Fn(CircuitKey) -> bool) {
        if !self.recent_circuits.contains(&key) {
            let index = self.recent_circuits.iter().position(|&other| !is_open(other)).unwrap_or(0);
            self.recent_circuits[index..].rotate_left(1);
            self.recent_circuits[RECENT_CIRCUIT_COUNT - 1] = key;
            self.is_interruption_reported = false;
        }
    }
}

#[derive(Default)]
pub(super) struct ClientState {
    pub sessions: BTreeMap<[u8; 16], SessionKey>,
    /// The last credential whose signature was checked, and the version of the directory that it was checked with.
    verified_credential: Option<(Arc<SignedCredential>, u64)>,
    pub circuit_count: usize,
    pub stream_count: usize,
}

impl Connector {
    pub(super) fn handle_create(
        &mut self,
        link: LinkId,
        id: CircuitId,
        hop_index: u8,
        is_urgent: bool,
        handshake: &[u8],
        account: AccountId,
    ) -> Result<(), CloseReason> {
        if hop_index != CONNECTOR_HOP_INDEX {
            return Err(CloseReason::Protocol(Violation::UnexpectedFrame));
        }
        let pending_count: usize = self.handshake_queues.iter().map(VecDeque::len).sum();
        // A draining connector still takes circuits, because its open streams may need to resume.
        let is_available =
            self.is_synchronized() && pending_count < MAX_PENDING_HANDSHAKES / if is_urgent { 1 } else { 4 };
        let create_circuit = |key| {
            let attachment = is_available.then(|| self.links.accept_circuit(link, id, key, account)).flatten();
            attachment.map(Circuit::new).ok_or(())
        };
        if let Ok(key) = self.engine.circuits.try_insert_with_key(create_circuit) {
            self.circuits.insert(key, CircuitState::Queued(handshake.into()));
            self.handshake_queues[usize::from(!is_urgent)].push_back(key);
        } else {
            let teardown = Teardown { retry_after_ms: BUSY_RETRY_MS, ..self.create_teardown(Reason::Busy) };
            self.links.refuse_circuit(link, id, &teardown);
        }
        Ok(())
    }

    /// Returns whether more are waiting.
    pub(super) fn run_handshakes(&mut self, now: Instant) -> bool {
        let pending_count = self.handshake_queues.iter().map(VecDeque::len).sum();
        for _ in 0..self.handshake_quota.take_count(now, pending_count, HANDSHAKE_COST) {
            let Some(key) = self.handshake_queues.iter_mut().find_map(VecDeque::pop_front) else { return false };
            if let Some(CircuitState::Queued(request)) = self.circuits.remove(key)
                && let Err(reason) = self.run_handshake(now, key, &request)
            {
                self.fail_circuit(now, key, reason);
            }
        }
        self.handshake_queues.iter().any(|queue| !queue.is_empty())
    }

    fn run_handshake(&mut self, now: Instant, key: CircuitKey, request: &[u8]) -> Result<(), Reason> {
        let (responder, payload) = Responder::start(CONNECTOR_HOP_INDEX, &self.static_key, request, &mut self.rng)?;
        let Introduction { signed_credential: signed, session } =
            weir_directory::decode(&payload).ok_or(Violation::HandshakeFailed)?;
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
        let client = self.clients.entry(credential.name.clone()).or_default();
        client.verified_credential = Some((signed.clone(), directory.version()));
        if client.circuit_count >= self.config.max_circuits_per_identity {
            return Err(Reason::IdentityLimit);
        }
        let (layer, reply) = responder.finish(&weir_directory::encode(&self.incarnation))?;
        client.circuit_count += 1;
        let session = client.sessions.get(&session).copied();
        let circuit = &mut self.engine.circuits[key];
        circuit.layers.push(layer);
        self.links.send_created(circuit.attachment, &reply);
        self.circuits.insert(key, CircuitState::Established(signed));
        if let Some(session) = session {
            self.sessions[session].record_circuit(key, |other| self.engine.circuits.contains_key(other));
            self.report_interruption(now, session);
        }
        Ok(())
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
            self.handle_body(now, key, &body.bytes)?;
        }
        Ok(())
    }

    fn handle_body(&mut self, now: Instant, key: CircuitKey, mut body: &[u8]) -> Result<(), Reason> {
        while let Some((message, data)) = read_message(&mut body)? {
            match message {
                Message::Activate { session, epoch, is_new, rtt_us, cause } => {
                    match self.find_session(now, key, session, is_new)? {
                        Some(session) => self.activate_session(now, key, session, epoch, rtt_us, cause)?,
                        None => self.engine.send_to_hop(
                            key,
                            0,
                            &Message::Activated { epoch, is_known: false, dropped_below: 0 },
                        ),
                    }
                }
                Message::Open { stream, service, limit } => {
                    if let Some(session) = self.engine.circuits[key].session {
                        self.handle_open(now, session, stream, service, limit);
                    }
                }
                message => self.engine.handle_message(now, key, message, data, false)?,
            }
        }
        Ok(())
    }

    /// Sessions are keyed by the client's identity, so one client cannot take over another's streams.
    fn find_session(
        &mut self,
        now: Instant,
        circuit: CircuitKey,
        id: [u8; 16],
        is_new: bool,
    ) -> Result<Option<SessionKey>, Reason> {
        let Some(CircuitState::Established(signed)) = self.circuits.get(circuit) else { return Ok(None) };
        let name = &signed.credential.name;
        let client = self.clients.entry(name.clone()).or_default();
        let key = match client.sessions.get(&id) {
            Some(&key) => key,
            None => {
                let retired = self.retired_sessions.take(name, id);
                if retired.is_none() && !is_new {
                    return Ok(None);
                }
                let session_count = client.sessions.len() + self.retired_sessions.count_sessions(name);
                if session_count >= 4 * self.config.max_circuits_per_identity {
                    return Err(Reason::IdentityLimit);
                }
                let key = self.engine.create_session(id, Some(name.clone()));
                retired.into_iter().for_each(|retired| retired.restore(&mut self.engine.sessions[key]));
                client.sessions.insert(id, key);
                key
            }
        };
        let recent_circuits = self.sessions.get(key).map(|state| state.recent_circuits).unwrap_or_default();
        let mut state = SessionState {
            signed_credential: signed.clone(),
            last_used_at: now,
            recent_circuits,
            is_interruption_reported: false,
        };
        state.record_circuit(circuit, |other| self.engine.circuits.contains_key(other));
        self.sessions.insert(key, state);
        Ok(Some(key))
    }

    fn activate_session(
        &mut self,
        now: Instant,
        circuit: CircuitKey,
        key: SessionKey,
        epoch: u32,
        rtt_us: u32,
        cause: Option<Box<Teardown>>,
    ) -> Result<(), Violation> {
        if self.engine.circuits[circuit].session.is_some_and(|carried| carried != key) {
            return Err(Violation::UnexpectedMessage);
        }
        // An `Activate` that a paused relay delivers late must not take the session back.
        if epoch <= self.engine.sessions[key].epoch {
            return Ok(());
        }
        // Either end may be the only one to notice a break. Both report it all the same.
        if let Some(cause) = &cause {
            self.engine.interrupt_session(now, key, cause, now, RESUME_TIMEOUT);
        }
        let session = &mut self.engine.sessions[key];
        (session.epoch, session.rtt, session.interruption) = (epoch, Duration::from_micros(rtt_us.into()), None);
        let answer = Message::Activated { epoch, is_known: true, dropped_below: session.dropped_below };
        self.engine.activate_session(now, key, circuit, answer);
        for stream in self.engine.get_stream_keys(key) {
            let state = &self.engine.streams[stream];
            if let Some(unnamed_cause) = state.interruption.clone().filter(|_| cause.is_none()) {
                self.engine.send_reply(key, Message::Resumed { stream: state.id.index, cause: unnamed_cause });
            }
            self.engine.resume_stream(now, stream);
        }
        Ok(())
    }

    /// Includes the streams that have ended and await their `EndAck`.
    pub(super) fn count_held_streams(&self, client: &Name) -> usize {
        let sessions = self.clients.get(client).into_iter().flat_map(|client| client.sessions.values());
        sessions.map(|&key| self.engine.sessions[key].streams.len()).sum()
    }

    fn destroy_circuits_where(&mut self, now: Instant, check: impl Fn(&SignedCredential) -> Option<AdmissionError>) {
        let get_refusal = |(key, state): (CircuitKey, &CircuitState)| match state {
            CircuitState::Established(signed) => Some((key, check(signed)?)),
            CircuitState::Queued(_) => None,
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
                self.engine.reset_session(now, key, Reason::Refused(AdmissionError::Revoked));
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
        let retention = self.config.roaming_timeout + SESSION_RETENTION;
        let mut retired = Vec::new();
        self.clients.retain(|name, client| {
            client.sessions.retain(|_, &mut key| {
                let session = &self.engine.sessions[key];
                let is_unused =
                    session.circuit.is_none() && session.streams.is_empty() && session.interruption.is_none();
                if is_unused {
                    retired.push(RetiredSession::new(name, session, self.sessions[key].last_used_at + retention));
                    self.engine.sessions.remove(key);
                    self.sessions.remove(key);
                }
                !is_unused
            });
            !client.sessions.is_empty() || client.circuit_count > 0 || client.stream_count > 0
        });
        self.retired_sessions.update(now, retired);
    }
}
