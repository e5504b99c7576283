//! Interrupts a session when its circuit fails, and decides how long its streams are held.

use std::time::Duration;

use rand::RngExt;
use weir_directory::{AdmissionError, Name};

use super::{
    Client,
    blame::{FAILURE_PENALTY, SHORT_PENALTY},
};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, SessionKey,
        timeouts::{CLOSE_DELAY, RECONNECT_TIMEOUT, RESUME_TIMEOUT, estimate_failure_time},
    },
    handshake::CONNECTOR_HOP_INDEX,
    link::{Link, LinkId},
    time::Backoff,
    wire::{CloseReason, Notice, Reason, Teardown},
};

/// The part of the margin in [`RESUME_TIMEOUT`] that is spent on an `Activate` in flight, which the connector has
/// probably accepted.
const ACTIVATION_GRACE: Duration = Duration::from_millis(300);

/// An unconfirmed failure's deadline is extended by this much at a time, which covers a brief second silence.
const UNCONFIRMED_EXTENSION: Duration = Duration::from_secs(1);
/// A queue this long is probably full and dropping packets.
const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(600);
/// Idle sessions leave a failed or draining relay within this time. All at once, their activations would queue ahead of
/// other sessions' keystrokes at the connector. See `journal/failover-storm.md`.
const IDLE_MOVE_SPREAD: Duration = Duration::from_millis(900);
/// A session is idle if it received nothing for this long before the failure, and has nothing to deliver.
const IDLE_THRESHOLD: Duration = Duration::from_millis(250);

/// Returns the earliest time of the failure behind a teardown that has just crossed `link`, through any queue on it.
pub(super) fn date_teardown(now: Instant, link: &Link<CircuitKey>, teardown: &Teardown) -> Instant {
    estimate_failure_time(now, teardown) - link.rtt().saturating_sub(link.min_rtt().unwrap_or_default() / 2)
}

impl Client {
    pub(super) fn handle_circuit_lost(
        &mut self,
        now: Instant,
        circuit: CircuitKey,
        teardown: &Teardown,
        failed_at: Instant,
    ) {
        let was_spare =
            self.circuits.get(circuit).is_some_and(|state| self.sessions[state.session].spare == Some(circuit));
        let Some((state, was_active)) = self.remove_circuit(circuit, teardown.reason) else { return };
        let key = state.session;
        // A busy relay refuses standbys first. Leaving it as an entry for that would cause more handshakes still.
        if teardown.reason != Reason::Busy || self.is_build_urgent(key) {
            self.assign_blame(now, state.path.as_ref(), teardown);
        }
        if state.is_ready() {
            self.defer_standby(now, key);
        }
        self.entries.invalidate_statuses(&self.sessions[key].route.site);
        self.changed_sessions.push(key);
        if let Reason::Refused(error) = teardown.reason {
            self.refusal = Some(error);
            if error == AdmissionError::Revoked && (was_active || self.engine.sessions[key].circuit.is_none()) {
                return self.remove_session(now, key, teardown.reason);
            }
        }
        if was_active {
            let timeout =
                if matches!(teardown.reason, Reason::Refused(_)) { RECONNECT_TIMEOUT } else { RESUME_TIMEOUT };
            self.interrupt_session(now, key, teardown, failed_at, timeout);
        } else if was_spare {
            self.entries.record_build_failure(now, state.link);
            self.confirm_entry_failure(now, key, teardown);
            self.record_build_failure(now, key, teardown);
        }
    }

    /// The loss of the only entry looks like an outage of the client's own network, and starts the roaming hold. That
    /// ends if a relay soon says that it cannot reach the entry either, because the connector does not wait for roaming.
    fn confirm_entry_failure(&mut self, now: Instant, key: SessionKey, teardown: &Teardown) {
        if let Some(interruption) = &mut self.engine.sessions[key].interruption
            && (interruption.cause.reason, teardown.reason) == (Reason::ClientLinkLost, Reason::RelayUnreachable)
            && interruption.cause.neighbor == teardown.neighbor
            && now < interruption.failed_at + RESUME_TIMEOUT
        {
            interruption.timeout = RESUME_TIMEOUT;
        }
    }

    /// The connector reports on `circuit` that it has lost the session's circuit of `epoch`. This confirms a failure
    /// that the client could only suspect, or has not noticed yet.
    pub(super) fn handle_interrupted(&mut self, now: Instant, circuit: CircuitKey, epoch: u32, cause: &Teardown) {
        let Some(state) = self.circuits.get(circuit) else { return };
        let (Some(link), Some(path)) = (self.links.get(state.link), &state.path) else { return };
        let failed_at = date_teardown(now, link, cause) - path.estimated_rtt / 2;
        let (active, previous) =
            (self.engine.sessions[state.session].circuit, &self.sessions[state.session].previous_circuits);
        let mut candidates = active.into_iter().chain(previous.iter().copied());
        if let Some(lost) = candidates.find(|&it| it != circuit && self.circuits[it].epoch == Some(epoch)) {
            self.handle_circuit_lost(now, lost, cause, failed_at);
        }
    }

    pub(super) fn handle_link_silent(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        tracing::warn!(event = "link_silent", peer = %link.peer().name);
        self.entries.record_silence(now, &link.peer().name);
        let teardown = link.create_teardown(now, Reason::ClientLinkSilent, CloseReason::Silent);
        let failed_at = now - teardown.silence();
        // On a congested link, a pong can wait seconds for a retransmission although no relay has failed. The streams
        // could then not resume before the deadline.
        let is_congested = teardown.silence() + link.rtt() > RESUME_TIMEOUT
            || link.min_rtt().is_some_and(|min_rtt| link.rtt() > min_rtt + CONGESTED_QUEUE_DELAY);
        let circuits: Vec<_> = link.circuits().collect();
        self.defer_replacement(now);
        for circuit in circuits {
            // An earlier interruption in this loop may have removed the circuit.
            let Some(key) = self.engine.circuits.get(circuit).and_then(|it| it.session) else { continue };
            self.sessions[key].silent_circuit.get_or_insert((circuit, is_congested));
            // The answer to the next query says whether other relays have lost this one too.
            self.entries.invalidate_statuses(&self.sessions[key].route.site);
            self.interrupt_session(now, key, &teardown, failed_at, RESUME_TIMEOUT);
        }
    }

    pub(super) fn handle_notice(&mut self, now: Instant, circuit: CircuitKey, notice: Notice) {
        let Some(state) = self.circuits.get_mut(circuit) else { return };
        let key = state.session;
        self.changed_sessions.push(key);
        match notice {
            Notice::ClientSilent if self.engine.sessions[key].circuit == Some(circuit) => {
                // This client's own network is at fault, perhaps only its uplink, and the connector holds the streams.
                let timeout = self.get_roaming_hold();
                self.interrupt_session(now, key, &Teardown::new(Reason::ClientLinkSilent), now, timeout);
            }
            Notice::ClientSilent | Notice::Overloaded { .. } => {}
            Notice::Draining { hop_index: CONNECTOR_HOP_INDEX.. } => self.stop_accepting(now, key),
            Notice::Draining { hop_index } => {
                state.is_draining = true;
                let relay = state.path.as_ref().map(|path| path.relays[usize::from(hop_index)].clone());
                let link = state.link;
                relay.iter().for_each(|relay| self.penalize(relay, now + SHORT_PENALTY));
                if hop_index == 0 {
                    self.retire_entry(link);
                    self.defer_replacement(now);
                }
                if self.engine.sessions[key].circuit == Some(circuit) {
                    self.defer_move(now, key, now);
                    self.defer_standby(now, key);
                }
                // Spreads the builds of the sessions that have no standby.
                self.sessions[key].backoff = Backoff::default();
                self.sessions[key].backoff.postpone(now, Duration::from_millis(50), &mut self.rng);
                self.entries.invalidate_statuses(&self.sessions[key].route.site);
            }
        }
    }

    fn interrupt_session(
        &mut self,
        now: Instant,
        key: SessionKey,
        cause: &Teardown,
        failed_at: Instant,
        timeout: Duration,
    ) {
        // After a second break, no time is left to spare.
        self.sessions[key].move_at = now;
        if self.engine.sessions[key].interruption.is_none() {
            self.defer_move(now, key, failed_at);
        }
        self.engine.interrupt_session(now, key, cause, failed_at, timeout);
        self.defer_standby(now, key);
        // A build that waits for the failed relay would time out too late.
        let is_suspect = |relay: &Name| cause.neighbor.as_ref() == Some(relay) || self.is_penalized(now, relay);
        let is_doomed = |spare: &CircuitKey| {
            let state = &self.circuits[*spare];
            !state.is_ready() && state.path.as_ref().is_some_and(|path| path.relays[1..].iter().any(is_suspect))
        };
        if let Some(spare) = self.sessions[key].spare.filter(is_doomed) {
            self.remove_circuit(spare, Reason::Finished);
        }
        let state = &mut self.sessions[key];
        (state.needs_activation, state.activation_sent_at, state.backoff) = (true, None, Backoff::default());
        self.changed_sessions.push(key);
    }

    /// Uses a third of the time that would be left after the move. Without a standby that shares no relay with the path
    /// in use, the move may take two builds, for which only a failure that was noticed at once leaves time to spare.
    fn defer_move(&mut self, now: Instant, key: SessionKey, failed_at: Instant) {
        let (session, state) = (&self.engine.sessions[key], &mut self.sessions[key]);
        let standby = state.spare.and_then(|spare| self.circuits[spare].path.as_ref());
        let is_disjoint = standby.is_some_and(|path| path.relays.iter().all(|it| !state.relays.contains(it)));
        if (is_disjoint || now - failed_at < 2 * CLOSE_DELAY) && failed_at - session.received_at > IDLE_THRESHOLD {
            let round_trip_count = if is_disjoint { 3 } else { 10 };
            let slack = (failed_at + RESUME_TIMEOUT) - (now + round_trip_count * session.rtt);
            // The rate of moves rises from zero, as the TCP windows of lightly used links have to.
            state.move_at = now + IDLE_MOVE_SPREAD.min(slack / 3).mul_f64(self.rng.random::<f64>().sqrt());
        }
    }

    /// Whether the session is still idle and waits for its turn to move.
    pub(super) fn is_move_deferred(&self, now: Instant, key: SessionKey) -> bool {
        now < self.sessions[key].move_at && !self.engine.has_undelivered_data(key)
    }

    /// Holds or gives up the streams of an interrupted session. Returns whether the session still exists.
    pub(super) fn check_interruption(&mut self, now: Instant, key: SessionKey) -> bool {
        let Some(interruption) = &self.engine.sessions[key].interruption else { return true };
        // Over a slow link, the deadline or the end of the outage can come before the second link is declared silent.
        let is_suspect = interruption.cause.reason == Reason::ClientLinkSilent || now >= interruption.deadline();
        let is_roaming = !self.is_online() || (is_suspect && self.have_links_failed(now, interruption.failed_at));
        let (roaming_hold, is_unconfirmed) = (self.get_roaming_hold(), self.is_failure_unconfirmed(key));
        let Some(interruption) = &mut self.engine.sessions[key].interruption else { return true };
        if is_roaming {
            interruption.timeout = roaming_hold;
        }
        if is_unconfirmed && now >= interruption.deadline() {
            interruption.timeout = (now - interruption.failed_at + UNCONFIRMED_EXTENSION).min(roaming_hold);
        }
        let is_answer_due = self.sessions[key].activation_sent_at.is_some();
        if now < interruption.deadline() + if is_answer_due { ACTIVATION_GRACE } else { Duration::ZERO } {
            return true;
        }
        let reason = interruption.cause.reason;
        let mut streams = self.engine.sessions[key].streams.values();
        // The connector may already have resumed streams and accepted new ones, so it must hear which have ended.
        if is_answer_due && streams.any(|&it| self.engine.streams[it].is_live()) {
            self.engine.expire_interruption(now, key);
            return true;
        }
        self.abandon_session(now, key, reason);
        false
    }

    /// Whether congestion may be all that interrupted the session, in which case the connector has no deadline running.
    /// That is so if the silent link has revived with its circuit. Until another relay reports that link's relay as
    /// failed, it is also so if the link was congested or an `Activate` is on its way around that relay.
    fn is_failure_unconfirmed(&self, key: SessionKey) -> bool {
        let (session, state) = (&self.engine.sessions[key], &self.sessions[key]);
        let Some((circuit, was_congested)) = state.silent_circuit.filter(|it| self.circuits.contains_key(it.0)) else {
            return false;
        };
        let entry = self.circuits[circuit].path.as_ref().map(|path| &path.relays[0]);
        let is_bypassed = state.activation_sent_at.is_some()
            && session.circuit.is_some_and(|active| self.is_circuit_usable(active))
            && entry.is_some_and(|entry| !state.relays.contains(entry));
        let reported_at = self.entries.get_failure_report_time(self.circuits[circuit].link);
        let is_reported = session.interruption.as_ref().is_some_and(|it| reported_at > it.failed_at);
        self.is_circuit_usable(circuit) || ((is_bypassed || was_congested) && !is_reported)
    }

    fn get_roaming_hold(&self) -> Duration {
        self.config.roaming_timeout.max(RESUME_TIMEOUT) + RECONNECT_TIMEOUT
    }

    pub(super) fn stop_accepting(&mut self, now: Instant, key: SessionKey) {
        if let Some(connector) = self.engine.sessions[key].peer.clone() {
            self.penalize(&connector, now + FAILURE_PENALTY);
        }
        self.reroute_streams(now, key, false);
    }
}
