//! Stops a connector without losing an `Open` in transit.
//!
//! A client cannot repeat an `Open` that got no answer, because the service may have accepted it. So the connector stays
//! until each client has seen its `Draining` notice, and has acknowledged the refusals of the streams that crossed it.

use super::{Connector, ConnectorSession, ConnectorShared, find_session};
use crate::{
    Instant,
    endpoint::CircuitKey,
    handshake::CONNECTOR_HOP_INDEX,
    wire::{Notice, Reason},
};

pub(super) const DRAINING_NOTICE: Notice = Notice::Draining { hop_index: CONNECTOR_HOP_INDEX };

impl ConnectorShared {
    /// Returns whether no circuit can still carry an `Open` or its refusal. From now on, only a session with such a circuit
    /// gets another. The driver repeats this after the last stream of a drain has ended.
    pub fn finish_drain(&self) -> bool {
        let drained_count = self.drained_workers.lock().get_or_insert_default().len();
        self.wake_workers();
        drained_count == usize::from(self.config.worker_count)
    }

    pub(super) fn is_refusing_circuits(&self) -> bool {
        self.is_draining() && self.drained_workers.lock().is_some()
    }
}

impl Connector {
    pub(super) fn maintain_drain(&mut self, now: Instant) {
        if !self.shared.is_draining() {
            return;
        }
        // Later circuits get the notice when they join their session.
        let announced_at = *self.drain_announced_at.get_or_insert_with(|| {
            self.circuits.values().for_each(|circuit| self.links.send_notice(circuit.attachment, DRAINING_NOTICE));
            now
        });
        let is_pending = |&link_key: &_| {
            find_session(&self.circuits, link_key).is_none_or(|(handle, key)| {
                self.dispatcher.use_session(handle, |session| session.probe_draining_circuit(now, key, announced_at))
            })
        };
        if self.shared.is_refusing_circuits() && self.circuits.keys().filter(is_pending).count() == 0 {
            self.shared.drained_workers.lock().get_or_insert_default().insert(self.worker_index);
        }
    }
}

impl ConnectorSession {
    /// Resets the open streams. Those that the service has not accepted are refused, so that a replica can take them.
    pub fn end_draining_streams(&mut self, now: Instant) {
        for key in self.connect_tickets.keys().copied().collect::<Vec<_>>() {
            self.refuse_stream(now, key, Reason::Draining);
        }
        self.engine.reset_all_streams(now, Reason::Draining);
    }

    /// A client whose reply the drain awaits may have lost its circuits, and needs a new one to get a refusal.
    pub(super) fn admit_draining_circuit(&self, worker_index: u8, announced_at: Instant) -> Result<(), Reason> {
        if !self.circuits.iter().any(|circuit| self.is_circuit_pending(circuit.key, announced_at)) {
            return Err(Reason::Draining);
        }
        // The session's lock keeps the worker of the pending circuit from finishing first.
        self.shared.drained_workers.lock().get_or_insert_default().remove(&worker_index);
        Ok(())
    }

    /// Returns whether the circuit is pending, and if so asks for a reply on it.
    fn probe_draining_circuit(&mut self, now: Instant, key: CircuitKey, announced_at: Instant) -> bool {
        let is_pending = self.is_circuit_pending(key, announced_at);
        if is_pending && self.engine.sessions[self.key].find_subflow(key).is_some() {
            self.engine.probe_subflow(now, key);
        }
        is_pending
    }

    /// Whether the circuit may still carry an `Open` or an `End`.
    fn is_circuit_pending(&self, key: CircuitKey, announced_at: Instant) -> bool {
        let Some(session) = self.engine.sessions.get(self.key) else { return false };
        let Some(subflow) = session.find_subflow(key) else { return true };
        // The notice precedes whatever was sent after `announced_at`.
        let is_finished = subflow.answered_at > announced_at
            && session.streams.is_empty()
            && self.engine.collect_statistics().buffered_bytes == 0;
        !is_finished && !subflow.is_reported()
    }
}
