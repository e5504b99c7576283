//! Moves a connector's sessions to another process. `journal/handover.md` has the reasons.
//!
//! The successor attaches to the relays as a *standby*, which queues circuits and answers none. It restores the
//! snapshots while the predecessor is stopped. Only when the predecessor has promised never to run again does it take
//! over, so each offset is used by one process. The last relays then [transfer](super::transfers) the circuits. A client
//! whose circuits have lost cells builds new ones, and finds its session's token.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use weir_directory::{Name, SignedCredential};

use super::{Connector, ConnectorSession, ConnectorShared, SessionHandle, shared::ClientState};
use crate::{
    Instant,
    budget::Budget,
    endpoint::{
        MemoryAccount, StreamKey,
        snapshot::{SessionSnapshot, SnapshotError, StateSnapshot, WireValue},
    },
    wire::{CloseReason, Introduction, Lease, Reason},
};

/// What a standby needs to know about the process that it replaces.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Predecessor {
    /// The successor keeps it, because another one tells clients that their sessions are gone.
    pub process: u64,
    /// The clients' cached paths end at these relays.
    pub relays: Vec<Name>,
}

impl ConnectorShared {
    /// Returns the `predecessor` for the configuration of a successor.
    pub fn describe_process(&self) -> Predecessor {
        Predecessor { process: self.process, relays: self.get_attached_relays() }
    }

    /// Whether streams are still resuming from the handover that started this process. Another one would end their new
    /// circuits while their leases run on, so it must wait. A session that has not resumed is parked after `RESUME_TIMEOUT`.
    pub fn has_resuming_sessions(&self) -> bool {
        self.list_sessions().iter().any(|handle| {
            let ConnectorSession { engine, key, .. } = &*handle.0.lock();
            engine.sessions.get(*key).is_some_and(|session| {
                session.outage().is_some_and(|outage| outage.cause.reason == Reason::ConnectorRestarting)
                    && !session.is_parked()
                    && !session.streams.is_empty()
            })
        })
    }

    /// A client whose session has ended needs this record to repeat the opens that never arrived.
    pub fn encode_ended_sessions(&self) -> Vec<u8> {
        self.registry.lock().ended_sessions.encode_entries()
    }

    pub fn restore_ended_sessions(&self, bytes: &[u8]) -> Result<(), SnapshotError> {
        self.registry.lock().ended_sessions.decode_entries(bytes, self.config.buffer_limit)
    }

    pub fn get_directory_version(&self) -> u64 {
        self.get_directory().map_or(0, |directory| directory.version())
    }
}

impl Connector {
    /// Returns the sessions of all workers.
    pub fn list_sessions(&self) -> Vec<SessionHandle> {
        self.shared.list_sessions()
    }

    /// Adds one of the predecessor's sessions to a standby. After an error, the standby must not take over.
    pub fn restore_session(
        &mut self,
        now: Instant,
        snapshot: &SessionSnapshot,
    ) -> Result<SessionHandle, SnapshotError> {
        let SessionSnapshot {
            token,
            credential,
            verified_version,
            client_process,
            client_lease_limit,
            is_superseded,
            transport,
            circuits,
        } = snapshot;
        let signed_credential: SignedCredential = credential.decode()?;
        let mut registry = self.shared.registry.lock();
        registry.last_session_number += 1;
        let number = registry.last_session_number;
        let verified_credential = (Arc::new(signed_credential.clone()), *verified_version);
        let client = registry.clients.entry(signed_credential.credential.name.clone()).or_insert_with(|| ClientState {
            sessions: BTreeMap::new(),
            verified_credential: verified_credential.clone(),
            account: MemoryAccount::new(&self.shared.budget),
            circuit_count: Budget::new(self.shared.config.max_circuits_per_identity),
        });
        if client.sessions.contains_key(&transport.id) {
            return Err(SnapshotError::Invalid("session id"));
        }
        // The session takes its credential from here.
        client.verified_credential = verified_credential;
        let introduction = Introduction {
            process: *client_process,
            lease_limit: client_lease_limit.map(Lease::from),
            ..Introduction::new(signed_credential, transport.id, 0)
        };
        let handle = SessionHandle::create(now, &self.shared, client, &introduction, number, *token);
        let handle = handle.ok_or(SnapshotError::BufferLimit)?;
        client.sessions.insert(transport.id, number);
        registry.sessions.insert(number, handle.clone());
        drop(registry);
        let cause = self.shared.create_teardown(Reason::ConnectorRestarting);
        self.use_session(&handle, |session| {
            session.engine.restore_session(now, session.key, transport, cause)?;
            session.engine.get_stream_keys(session.key).into_iter().for_each(|key| session.adopt_stream(key));
            session.has_joined = transport.state != StateSnapshot::Connecting;
            (session.superseded_at, session.review_at) = (is_superseded.then_some(now), now);
            Ok(())
        })?;
        circuits.iter().try_for_each(|circuits| self.restore_circuits(now, &handle, circuits))?;
        Ok(handle)
    }

    /// Ends the standby, once the predecessor has retired. That had enforced `directory_version`, which must not be newer
    /// than this connector's, and knew it to be current if `is_synchronized`.
    pub fn take_over(&mut self, now: Instant, directory_version: u64, is_synchronized: bool) {
        if self.shared.get_directory_version() > directory_version {
            self.use_all_sessions(|session| session.enforce_directory(now));
        }
        // The predecessor may have stopped in the middle of its sweep.
        self.sweeps.start_sweep(super::Sweep::Directory);
        if is_synchronized {
            self.shared.mark_synchronized();
        }
        self.shared.inherited_circuits.lock().start_timeout(now);
        self.shared.is_standby.store(false, Relaxed);
        self.shared.attachments.lock().announce_takeover();
        self.shared.wake_workers();
    }

    /// Announces the restart by closing this worker's links. The driver performs those actions, and nothing after them.
    pub fn retire(&mut self) {
        // No link may pull a cell that the snapshots lack.
        self.circuits.clear();
        for id in self.links.iter().map(|(id, _)| id).collect::<Vec<_>>() {
            self.links.close(id, CloseReason::Restarting);
        }
    }
}

impl ConnectorSession {
    /// Changes nothing, so the session goes on if the handover fails. The driver must have taken all of its events.
    /// Returns `None` if it has ended.
    pub fn capture_snapshot(&self, now: Instant) -> Option<SessionSnapshot> {
        let Self {
            shared,
            engine,
            key,
            signed_credential,
            token,
            client_process,
            client_lease_limit,
            superseded_at,
            // See `capture_circuits`.
            circuits: _,
            // These end with the process, or follow from the engine's state.
            address: _,
            number: _,
            has_joined: _,
            last_used_at: _,
            heard_at: _,
            review_at: _,
            parking_entry: _,
            connect_tickets: _,
            teardowns: _,
            timer: _,
            queued_at: _,
            statistics: _,
            driver_state: _,
            // The driver finds them in its sockets.
            resolved_addresses: _,
            framing_sizes: _,
        } = self;
        let (transport, session) = (engine.capture_session(now, *key)?, &engine.sessions[*key]);
        let answers = session.subflows.iter().map(|it| it.answered_at).chain(session.outage().map(|it| it.answered_at));
        let answered_at = answers.max().unwrap_or_default();
        let registry = shared.registry.lock();
        let verified = registry.clients.get(&signed_credential.credential.name).map(|it| &it.verified_credential);
        Some(SessionSnapshot {
            token: *token,
            credential: WireValue::encode(signed_credential),
            verified_version: verified.filter(|(known, _)| known == signed_credential).map_or(0, |it| it.1),
            client_process: *client_process,
            client_lease_limit: client_lease_limit.map(Lease::duration),
            is_superseded: superseded_at.is_some_and(|time| answered_at < time),
            transport,
            circuits: self.capture_circuits(now),
        })
    }

    /// Returns the key of the stream that a snapshot lists under `index`.
    pub fn find_stream(&self, index: u64) -> Option<StreamKey> {
        self.engine.sessions.get(self.key)?.streams.get(&index).copied()
    }
}
