//! Ends the connector's circuits, and holds, reports and expires the sessions that they carried.

use std::time::Duration;

use super::{Connector, sessions::CircuitState};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, Interruption, SessionKey,
        timeouts::{CLOSE_DELAY, RECONNECT_TIMEOUT, RESUME_TIMEOUT, estimate_failure_time},
    },
    time::to_u32,
    wire::{Message, Reason, Teardown},
};

/// About half a millisecond of reports. All of a failed relay's circuits at once would hold up the others for 0.1 s.
const LOST_CIRCUITS_PER_ROUND: usize = 32;
/// Dialing and building take 7 round trips, and a proxy adds up to 3.
const REDIAL_ROUND_TRIPS: u32 = 10;
const REDIAL_MARGIN: Duration = Duration::from_secs(2);
/// A silent client is reported this long after its last byte, at most.
const CLIENT_SILENCE: Duration = Duration::from_secs(2);
/// `Interrupted` leaves this long, and two round trips, before the deadline.
const REPORT_MARGIN: Duration = Duration::from_millis(500);

/// Circuits that their link has released and whose sessions have not been interrupted yet.
pub(super) struct LostCircuits {
    pub keys: Vec<CircuitKey>,
    pub teardown: Teardown,
    pub lost_at: Instant,
}

impl Connector {
    pub(super) fn handle_silent_client(&mut self, now: Instant, circuit: CircuitKey) {
        if let Some(session) = self.engine.circuits.get(circuit).and_then(|circuit| circuit.session) {
            let silence_ms = CLIENT_SILENCE.as_millis() as u32;
            self.hold_session(now, session, &Teardown { silence_ms, ..Teardown::new(Reason::ClientLinkSilent) });
        }
    }

    fn hold_session(&mut self, now: Instant, key: SessionKey, cause: &Teardown) {
        let timeout = match cause.reason {
            // The margin is the time that the client needs to come back once its network has.
            Reason::ClientLinkSilent => self.config.roaming_timeout + RECONNECT_TIMEOUT,
            // A client whose link closed is either dead or already dialing again.
            Reason::ClientLinkLost => (REDIAL_MARGIN + REDIAL_ROUND_TRIPS * self.engine.sessions[key].rtt)
                .clamp(RESUME_TIMEOUT, RECONNECT_TIMEOUT),
            Reason::Refused(_) => RECONNECT_TIMEOUT,
            _ => RESUME_TIMEOUT,
        };
        if self.engine.sessions[key].interruption.is_none() {
            self.interrupted_sessions.push(key);
        }
        self.sessions[key].last_used_at = now;
        self.engine.interrupt_session(now, key, cause, estimate_failure_time(now, cause), timeout);
    }

    pub(super) fn expire_interruptions(&mut self, now: Instant) {
        for index in 0..self.interrupted_sessions.len() {
            self.report_interruption(now, self.interrupted_sessions[index]);
        }
        self.interrupted_sessions.retain(|&key| {
            let Some(interruption) = self.engine.sessions.get(key).and_then(|it| it.interruption.as_ref()) else {
                return false;
            };
            let (is_held, reason) = (now < interruption.deadline(), interruption.cause.reason);
            if !is_held {
                self.engine.reset_session(now, key, reason);
            }
            is_held
        });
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

    fn destroy_circuit(&mut self, now: Instant, key: CircuitKey, teardown: &Teardown) {
        if let Some(CircuitState::Established(signed)) = self.circuits.remove(key)
            && let Some(client) = self.clients.get_mut(&signed.credential.name)
        {
            client.circuit_count -= 1;
        }
        if let Some(session) = self.engine.remove_circuit(&mut self.links, key, teardown) {
            self.hold_session(now, session, teardown);
        }
    }

    /// Tells the client, on the session's other circuits, that a silent relay has interrupted the session. A closed
    /// connection's teardown reaches the client by itself, but one for silence is lost if the entry is silent too.
    ///
    /// It is sent as late as the deadline allows. Most sessions have resumed by then, and a cell for each of a failed
    /// relay's sessions would delay their activations. See `journal/failover-storm.md`.
    pub(super) fn report_interruption(&mut self, now: Instant, key: SessionKey) {
        let (Some(session), Some(state)) = (self.engine.sessions.get(key), self.sessions.get_mut(key)) else { return };
        if let Some(interruption @ Interruption { cause, failed_at, .. }) = &session.interruption
            && now + 2 * session.rtt + REPORT_MARGIN >= interruption.deadline()
            && matches!(cause.reason, Reason::RelayLinkLost | Reason::ConnectorLinkLost)
            && cause.silence() > CLOSE_DELAY
            && session.circuit.is_none()
            && !session.streams.is_empty()
            && !std::mem::replace(&mut state.is_interruption_reported, true)
        {
            let cause = Box::new(Teardown { silence_ms: to_u32((now - *failed_at).as_millis()), ..cause.clone() });
            let message = Message::Interrupted { epoch: session.epoch, cause };
            state.recent_circuits.into_iter().for_each(|circuit| self.engine.send_to_hop(circuit, 0, &message));
        }
    }
}
