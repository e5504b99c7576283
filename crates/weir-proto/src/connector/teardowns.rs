//! Ends the connector's circuits, and reports their loss to the sessions that they carried.

use super::{
    CircuitState, Connector, ConnectorSession, ConnectorShared, LinkCircuitKey, find_session, inbox::LinkCommand,
};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, Silence,
        timeouts::{MAX_DETECTION_DELAY, MAX_MEASURED_SILENCE},
    },
    handshake::CONNECTOR_HOP_INDEX,
    time::to_u32,
    wire::{Notice, Reason, Teardown},
};

/// About half a millisecond of reports. All of a failed relay's circuits at once would hold up the others for 0.1 s.
const LOST_CIRCUITS_PER_ROUND: usize = 32;

/// Circuits whose link has failed and whose sessions have not been told yet.
pub(super) struct LostCircuits {
    keys: Vec<LinkCircuitKey>,
    teardown: Teardown,
    lost_at: Instant,
    link_state: LostLinkState,
}

#[derive(Clone, Copy)]
enum LostLinkState {
    Closed,
    /// The link still has the circuits, and has its report deadline at this time.
    Silent(Instant),
    /// It has answered before that deadline.
    Retracted,
}

impl ConnectorShared {
    /// Returns the teardown for a failure that this connector found.
    pub(super) fn record_circuit_failure(&self, reason: Reason) -> Teardown {
        if matches!(reason, Reason::IntegrityFailure | Reason::Protocol(_)) {
            tracing::warn!(event = "circuit_failed", reason = reason.code(), detail = %reason);
        }
        self.create_teardown(reason)
    }
}

impl Connector {
    pub(super) fn queue_lost_circuits(&mut self, now: Instant, keys: Vec<LinkCircuitKey>, teardown: Teardown) {
        self.lost_circuits.push_back(LostCircuits { keys, teardown, lost_at: now, link_state: LostLinkState::Closed });
    }

    pub(super) fn queue_silent_circuits(
        &mut self,
        now: Instant,
        keys: Vec<LinkCircuitKey>,
        teardown: Teardown,
        report_at: Instant,
    ) {
        self.lost_circuits.push_back(LostCircuits {
            keys,
            teardown,
            lost_at: now,
            link_state: LostLinkState::Silent(report_at),
        });
    }

    /// The retraction takes the same queue as the silence, so that it does not overtake it.
    pub(super) fn queue_retracted_circuits(&mut self, now: Instant, keys: Vec<LinkCircuitKey>) {
        let teardown = Teardown::new(Reason::ConnectorLinkLost);
        self.lost_circuits.push_back(LostCircuits {
            keys,
            teardown,
            lost_at: now,
            link_state: LostLinkState::Retracted,
        });
    }

    fn retract_circuit_silence(&mut self, now: Instant, link_key: LinkCircuitKey) {
        if let Some((handle, key)) = find_session(&self.circuits, link_key) {
            self.dispatcher
                .use_session(handle, |session| session.engine.retract_silence(now, key, CONNECTOR_HOP_INDEX));
        }
    }

    /// The probe is answered if the link revives.
    fn report_silent_circuit(
        &mut self,
        now: Instant,
        link_key: LinkCircuitKey,
        teardown: &Teardown,
        report_at: Instant,
    ) {
        if let Some((handle, key)) = find_session(&self.circuits, link_key) {
            self.dispatcher.use_session(handle, |session| {
                session.engine.report_silence(
                    now,
                    key,
                    teardown,
                    Silence { hop_index: CONNECTOR_HOP_INDEX, report_at },
                );
                session.engine.probe_subflow(now, key);
                session.review_at = now;
            });
        }
    }

    /// Returns whether more are waiting.
    pub(super) fn remove_lost_circuits(&mut self, now: Instant) -> bool {
        let mut quota = LOST_CIRCUITS_PER_ROUND;
        while quota > 0
            && let Some(mut lost) = self.lost_circuits.pop_front()
        {
            let silence_ms = lost.teardown.silence_ms.saturating_add(to_u32((now - lost.lost_at).as_millis()));
            let (teardown, count) = (Teardown { silence_ms, ..lost.teardown.clone() }, lost.keys.len().min(quota));
            for key in lost.keys.drain(lost.keys.len() - count..) {
                match lost.link_state {
                    LostLinkState::Closed => self.destroy_circuit(now, key, &teardown),
                    LostLinkState::Silent(report_at) => self.report_silent_circuit(now, key, &teardown, report_at),
                    LostLinkState::Retracted => self.retract_circuit_silence(now, key),
                }
            }
            quota -= count;
            if !lost.keys.is_empty() {
                self.lost_circuits.push_front(lost);
            }
        }
        !self.lost_circuits.is_empty()
    }

    pub(super) fn destroy_circuit(&mut self, now: Instant, link_key: LinkCircuitKey, teardown: &Teardown) {
        match self.circuits.get(link_key).map(|circuit| &circuit.state) {
            Some(CircuitState::Established(handle, key)) => {
                self.dispatcher.use_session(handle, |session| session.destroy_circuit(now, *key, teardown));
            }
            _ => self.run_link_command(LinkCommand::Destroy(link_key, Box::new(teardown.clone()))),
        }
    }
}

impl ConnectorSession {
    pub(super) fn handle_notice(&mut self, now: Instant, circuit: CircuitKey, notice: Notice) {
        match notice {
            Notice::ClientSilent | Notice::ClientOverdue => {
                self.handle_silent_client(now, circuit, notice == Notice::ClientOverdue)
            }
            Notice::RelaySilent { hop_index: hop_index @ 1..CONNECTOR_HOP_INDEX, silence_ms } => {
                let [reporter, neighbor] = [hop_index, hop_index - 1]
                    .map(|index| self.engine.sessions.get(self.key)?.find_relay(circuit, index));
                let cause = Teardown {
                    reporter,
                    neighbor,
                    silence_ms: silence_ms.into(),
                    ..Teardown::new(Reason::RelayLinkLost)
                };
                self.engine.report_silence(
                    now,
                    circuit,
                    &cause,
                    Silence::from_notice(now, hop_index, silence_ms, &cause),
                );
                self.review_at = now;
            }
            Notice::SilenceRetracted { hop_index: hop_index @ 1..CONNECTOR_HOP_INDEX } => {
                self.engine.retract_silence(now, circuit, hop_index);
            }
            _ => {}
        }
    }

    fn handle_silent_client(&mut self, now: Instant, circuit: CircuitKey, is_overdue: bool) {
        let Some(session) = self.engine.sessions.get(self.key) else { return };
        let cause =
            Teardown { reporter: session.find_relay(circuit, 0), ..session.describe_client_silence(now, is_overdue) };
        self.engine.report_failure(now, circuit, &cause, MAX_MEASURED_SILENCE);
        self.review_at = now;
    }

    /// Ends a circuit for a reason that this connector found.
    pub(super) fn fail_circuit(&mut self, now: Instant, key: CircuitKey, reason: Reason) {
        self.destroy_circuit(now, key, &self.shared.record_circuit_failure(reason));
    }

    fn destroy_circuit(&mut self, now: Instant, key: CircuitKey, teardown: &Teardown) {
        self.engine.report_failure(now, key, teardown, MAX_DETECTION_DELAY);
        self.remove_circuit(now, key, teardown);
    }

    /// Destroys a circuit without a report.
    pub(super) fn remove_circuit(&mut self, now: Instant, key: CircuitKey, teardown: &Teardown) {
        let Some(index) = self.circuits.iter().rposition(|circuit| circuit.key == key) else { return };
        let circuit = self.circuits.remove(index);
        if circuit.reservation.size() == 0 {
            self.shared.unjoined_circuits.lock().remove(&(circuit.created_at, self.number, key));
        } else if let Some(index) = self.find_replacement() {
            self.circuits[index].reservation = circuit.reservation;
        }
        (self.last_used_at, self.review_at) = (now, now);
        self.engine.detach_circuit(now, key);
        self.teardowns.push((circuit.worker_index, LinkCommand::Destroy(circuit.link_key, Box::new(teardown.clone()))));
    }
}
