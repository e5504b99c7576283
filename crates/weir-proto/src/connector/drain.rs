//! Stops a connector without losing an `Open` in transit.
//!
//! A client cannot repeat an `Open` that got no answer, because the service may have accepted it. So the connector stays
//! until each client has seen its `Draining` notice, and has acknowledged the refusals of the streams that crossed it.

use super::{Connector, ConnectorShared, Session, find_session};
use crate::{Instant, endpoint::CircuitKey, handshake::CONNECTOR_HOP_INDEX, wire::Notice};

pub(super) const DRAINING_NOTICE: Notice = Notice::Draining { hop_index: CONNECTOR_HOP_INDEX };

impl ConnectorShared {
    /// Refuses new circuits from now on, and returns whether none can still carry an `Open` or its refusal. The driver
    /// repeats this after the last stream of a drain has ended.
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

impl Session {
    /// Returns whether the circuit may still carry an `Open` or an `End`, and if so asks for a reply on it.
    fn probe_draining_circuit(&mut self, now: Instant, key: CircuitKey, announced_at: Instant) -> bool {
        let Some(session) = self.engine.sessions.get(self.key) else { return false };
        let Some(subflow) = session.find_subflow(key) else { return true };
        // The notice precedes whatever was sent after `announced_at`.
        let is_finished = subflow.answered_at > announced_at
            && session.streams.is_empty()
            && self.engine.collect_statistics().buffered_bytes == 0;
        let is_pending = !is_finished && !subflow.is_reported();
        if is_pending {
            self.engine.probe_subflow(now, key);
        }
        is_pending
    }
}
