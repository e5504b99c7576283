//! Ends the connector's circuits, and holds and expires the sessions that they carried.

use std::time::Duration;

use super::{Connector, sessions::CircuitState};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, SessionKey, Subflow, SubflowState,
        expiry::{RECONNECT_TIMEOUT, RESUME_TIMEOUT, get_roaming_hold},
    },
    time::to_u32,
    wire::{Reason, Teardown},
};

/// About half a millisecond of reports. All of a failed relay's circuits at once would hold up the others for 0.1 s.
const LOST_CIRCUITS_PER_ROUND: usize = 32;
/// Dialing and building take 7 round trips, and a proxy adds up to 3.
const REDIAL_ROUND_TRIPS: u32 = 10;
const REDIAL_MARGIN: Duration = Duration::from_secs(2);
/// The part of the promised 5 s that is spent on a circuit whose first cell is probably on its way.
const JOIN_MARGIN: Duration = Duration::from_millis(300);
/// A silent client is reported this long after its last byte, at most.
const CLIENT_SILENCE_MS: u32 = 2000;

/// Circuits that their link has released and whose sessions have not been told yet.
pub(super) struct LostCircuits {
    pub keys: Vec<CircuitKey>,
    pub teardown: Teardown,
    pub lost_at: Instant,
}

impl Connector {
    pub(super) fn handle_silent_client(&mut self, now: Instant, circuit: CircuitKey) {
        let cause = Teardown { silence_ms: CLIENT_SILENCE_MS, ..Teardown::new(Reason::ClientLinkSilent) };
        self.report_failure(now, circuit, &cause);
    }

    /// The cause comes from a relay, so it can only lengthen the hold.
    fn report_failure(&mut self, now: Instant, circuit: CircuitKey, cause: &Teardown) {
        let Some(key) = self.engine.circuits.get(circuit).and_then(|circuit| circuit.session) else { return };
        let Some(session) = self.engine.sessions.get(key) else { return };
        let hold = match cause.reason {
            // An `Open` may have been lost with the circuit, and no application is waiting here.
            _ if session.streams.is_empty() => RECONNECT_TIMEOUT,
            Reason::ClientLinkSilent => get_roaming_hold(self.config.roaming_timeout),
            // A client whose link closed is either dead or already dialing again.
            Reason::ClientLinkLost => {
                (REDIAL_MARGIN + REDIAL_ROUND_TRIPS * session.rtt()).clamp(RESUME_TIMEOUT, RECONNECT_TIMEOUT)
            }
            Reason::Refused(_) => RECONNECT_TIMEOUT,
            _ => RESUME_TIMEOUT,
        };
        self.engine.report_failure(now, circuit, cause, hold);
        if self.engine.sessions[key].outage.is_some() {
            self.held_sessions.insert(key);
        }
    }

    pub(super) fn expire_sessions(&mut self, now: Instant) {
        let mut expired = Vec::new();
        self.recovering_until.take_if(|_| self.held_sessions.is_empty() && self.lost_circuits.is_empty());
        let is_recovering = self.recovering_until.is_some_and(|until| now < until);
        self.held_sessions.retain(|&key| {
            let Some(session) = self.engine.sessions.get_mut(key) else { return false };
            let Some(outage) = &mut session.outage else { return false };
            // A subflow that was lost before this outage, as one of the client's old address was, is no sign of a path.
            let started_at = outage.failed_at.min(outage.noticed_at);
            let is_stale = |it: &Subflow| {
                it.is_reported() && matches!(it.state, SubflowState::Suspect(since) if since < started_at)
            };
            if !session.subflows.iter().all(is_stale) || is_recovering {
                outage.path_expected_at = now + super::TICK_INTERVAL;
            } else if self.sessions[key].circuits.len() > session.subflows.len() {
                // A circuit that has not joined may be a replayed handshake, so an application hardly waits for one.
                let max_time = if session.streams.is_empty() {
                    Instant::NEVER
                } else {
                    outage.failed_at + outage.hold + JOIN_MARGIN
                };
                outage.path_expected_at = outage.path_expected_at.max(max_time.min(now + super::TICK_INTERVAL));
            }
            if now >= outage.get_expiry_time(self.config.roaming_timeout) {
                expired.push((key, outage.cause.reason));
            }
            true
        });
        expired.into_iter().for_each(|(key, reason)| self.remove_session(now, key, reason));
    }

    /// Resets the session's streams and destroys its circuits. A later circuit gets another token, which tells the
    /// client that the streams are gone.
    pub(super) fn remove_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        let Some(state) = self.sessions.remove(key) else { return };
        if let Some(client) = self.clients.get_mut(&state.signed_credential.credential.name) {
            client.sessions.remove(&self.engine.sessions[key].id);
        }
        self.engine.remove_session(now, key, reason);
        let is_refusal = matches!(reason, Reason::Refused(_) | Reason::Protocol(_));
        let teardown = self.create_teardown(if is_refusal { reason } else { Reason::StreamUnknown });
        state.circuits.into_iter().for_each(|circuit| self.destroy_circuit(now, circuit, &teardown));
    }

    /// Ends a circuit for a reason that this connector found.
    pub(super) fn fail_circuit(&mut self, now: Instant, key: CircuitKey, reason: Reason) {
        if matches!(reason, Reason::IntegrityFailure | Reason::Protocol(_)) {
            tracing::warn!(event = "circuit_failed", reason = reason.code(), detail = %reason);
        }
        self.destroy_circuit(now, key, &self.create_teardown(reason));
    }

    /// Returns whether more are waiting.
    pub(super) fn remove_lost_circuits(&mut self, now: Instant) -> bool {
        let mut quota = LOST_CIRCUITS_PER_ROUND;
        while quota > 0
            && let Some(mut lost) = self.lost_circuits.pop_front()
        {
            let silence_ms = lost.teardown.silence_ms.saturating_add(to_u32((now - lost.lost_at).as_millis()));
            let (teardown, count) = (Teardown { silence_ms, ..lost.teardown.clone() }, lost.keys.len().min(quota));
            lost.keys.drain(lost.keys.len() - count..).for_each(|key| self.destroy_circuit(now, key, &teardown));
            quota -= count;
            if !lost.keys.is_empty() {
                self.lost_circuits.push_front(lost);
            }
        }
        !self.lost_circuits.is_empty()
    }

    pub(super) fn destroy_circuit(&mut self, now: Instant, key: CircuitKey, teardown: &Teardown) {
        self.report_failure(now, key, teardown);
        self.remove_circuit(now, key, teardown);
    }

    /// Destroys a circuit without a report.
    pub(super) fn remove_circuit(&mut self, now: Instant, key: CircuitKey, teardown: &Teardown) {
        if let Some(CircuitState::Established(circuit)) = self.circuits.remove(key) {
            if let Some(client) = self.clients.get_mut(&circuit.signed_credential.credential.name) {
                client.circuit_count -= usize::from(circuit.has_joined);
            }
            if let Some(session) = self.sessions.get_mut(circuit.session) {
                session.circuits.retain(|&other| other != key);
                session.last_used_at = now;
            }
        }
        self.engine.remove_circuit(now, &mut self.links, key, teardown);
    }
}
