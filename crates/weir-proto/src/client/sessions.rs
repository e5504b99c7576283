//! The life of a session: its creation, its activation on a circuit, and its removal.

use std::time::Duration;

use rand::RngExt;
use weir_directory::{Name, path::Path};

use super::{
    Client, Route,
    builder::{CircuitState, Stage},
    improvement::PathReview,
};
use crate::{
    Instant,
    endpoint::{CircuitKey, SessionKey, timeouts::RESUME_TIMEOUT},
    time::{Backoff, to_u32},
    wire::{Message, Reason, Teardown},
};

/// After a failover, the new standby is built within one to two times this, which spreads a storm of rebuilds.
const STANDBY_REBUILD_DELAY: Duration = Duration::from_millis(500);
/// Heartbeats find a failed relay sooner. This is for one that withholds cells, and must not expire in a long queue.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct SessionState {
    pub route: Route,
    pub excluded_connectors: Vec<Name>,
    /// The connector process that holds the streams. It is set by the first activation.
    pub incarnation: Option<u64>,
    /// The connector has answered an `Activate`, so it must know the session.
    pub is_established: bool,
    /// New streams may join.
    pub is_accepting: bool,
    /// The next circuit, ready or being built.
    pub spare: Option<CircuitKey>,
    /// Circuits that the session has left, until the connector has left them too, a standby that is being replaced,
    /// until its successor is ready, and a stalled build that `spare` races.
    pub previous_circuits: Vec<CircuitKey>,
    pub activation_sent_at: Option<Instant>,
    /// The `Activate` has probably gone into a failed region, so a new circuit races it.
    pub is_activation_stalled: bool,
    /// The connector may have reported an interruption that only an `Activate` ends.
    pub needs_activation: bool,
    pub backoff: Backoff,
    pub overlap_backoff: Backoff,
    pub review: PathReview,
    /// When a relay failure last took a ready circuit, and the earliest time for the next standby.
    pub relay_failure: Option<(Instant, Instant)>,
    /// An idle session stays off its standby until then, so that a relay's sessions do not all move at once.
    pub move_at: Instant,
    /// The circuit whose silent link caused the interruption, and whether that link was congested.
    pub silent_circuit: Option<(CircuitKey, bool)>,
    pub activated_at: Instant,
    /// The relays of the last activation.
    pub relays: Vec<Name>,
    /// When builds that find no connector stop being repeated. The first such build sets it.
    pub offline_at: Option<Instant>,
    pub last_used_at: Instant,
}

impl Client {
    pub(super) fn create_session(&mut self, now: Instant, route: Route, excluded_connectors: Vec<Name>) -> SessionKey {
        let key = self.engine.create_session(self.rng.random(), None);
        self.routes.entry(route.clone()).or_default().push(key);
        let state = SessionState {
            route,
            excluded_connectors,
            incarnation: None,
            is_established: false,
            is_accepting: true,
            spare: None,
            previous_circuits: Vec::new(),
            activation_sent_at: None,
            is_activation_stalled: false,
            needs_activation: false,
            backoff: Backoff::default(),
            overlap_backoff: Backoff::default(),
            review: PathReview::default(),
            relay_failure: None,
            move_at: now,
            silent_circuit: None,
            activated_at: now,
            relays: Vec::new(),
            offline_at: None,
            last_used_at: now,
        };
        self.sessions.insert(key, state);
        self.changed_sessions.push(key);
        if self.sessions.len() == 1 {
            self.request_tick();
        }
        key
    }

    /// Resets the session's streams and destroys its circuits.
    pub(super) fn remove_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        self.engine.reset_session(now, key, reason);
        let Some(state) = self.sessions.remove(key) else { return };
        for circuit in state.previous_circuits.into_iter().chain(state.spare).chain(self.engine.sessions[key].circuit) {
            self.remove_circuit(circuit, Reason::Finished);
        }
        self.engine.sessions.remove(key);
        if let Some(keys) = self.routes.get_mut(&state.route) {
            keys.retain(|&other| other != key);
            if keys.is_empty() {
                self.routes.remove(&state.route);
            }
        }
        self.fail_pings(key, reason);
    }

    /// Gives up a session whose connector cannot be reached. Streams that no service can have seen start again.
    pub(super) fn abandon_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        self.reroute_streams(now, key, false);
        self.remove_session(now, key, reason);
    }

    pub(super) fn get_active_path(&self, key: SessionKey) -> Option<&Path> {
        self.circuits.get(self.engine.sessions.get(key)?.circuit?)?.path.as_ref()
    }

    pub(super) fn is_circuit_usable(&self, key: CircuitKey) -> bool {
        self.circuits.get(key).is_some_and(|state| state.is_ready() && self.is_link_usable(state.link))
    }

    pub(super) fn is_circuit_draining(&self, key: CircuitKey) -> bool {
        self.circuits.get(key).is_none_or(|state| state.is_draining || self.entries.is_retiring(state.link))
    }

    pub(super) fn is_build_urgent(&self, key: SessionKey) -> bool {
        let active = self.engine.sessions[key].circuit;
        active.is_none_or(|circuit| !self.is_circuit_usable(circuit) || self.is_circuit_draining(circuit))
            || self.sessions[key].is_activation_stalled
    }

    /// Takes the next step for the session. Returns whether nothing is in progress.
    pub(super) fn maintain_session(&mut self, now: Instant, key: SessionKey) -> bool {
        if !self.sessions.contains_key(key) || !self.check_deadlines(now, key) {
            return true;
        }
        self.check_activation(now, key);
        if let Some(spare) = self.sessions[key].spare {
            if let Some(teardown) = self.check_build_timeout(now, spare) {
                self.handle_circuit_lost(now, spare, &teardown, now);
                return false;
            }
            // A ready spare on a silent link is kept while the client is offline, because that link may revive first.
            let link = self.circuits[spare].link;
            let is_stranded = (!self.is_link_usable(link) && self.is_online())
                || (self.is_build_urgent(key) && !self.circuits[spare].is_ready() && self.is_link_failing(now, link));
            if is_stranded || self.is_circuit_draining(spare) {
                self.defer_standby(now, key);
                self.remove_circuit(spare, Reason::Finished);
            } else if self.is_build_stalled(now, key, spare) {
                self.race_stalled_build(now, key, spare);
            } else if self.is_overlap_retry_due(now, key, spare) {
                let state = &mut self.sessions[key];
                state.previous_circuits.extend(state.spare.take());
            }
        }
        if self.is_move_deferred(now, key) {
            return false;
        }
        if let Some(circuit) = self.select_next_circuit(key) {
            self.activate_circuit(now, key, circuit);
        }
        let needs_spare =
            self.is_build_urgent(key) || (self.config.standby_circuits && self.sessions[key].is_established);
        let is_deferred =
            !self.is_build_urgent(key) && self.sessions[key].relay_failure.is_some_and(|(_, due_at)| now < due_at);
        // A shorter path goes before a standby, because the circuit that it replaces can then be the standby.
        let is_reviewing = !is_deferred && !self.review_path(now, key);
        if needs_spare && !is_deferred && !is_reviewing && self.sessions[key].spare.is_none() {
            self.build_spare(now, key);
        }
        let Some(state) = self.sessions.get(key) else { return true };
        let is_spare_settled = match state.spare {
            Some(spare) => self.circuits[spare].is_ready() && state.overlap_backoff.failure_count() != 1,
            None => !needs_spare || is_deferred || !state.backoff.is_due(now + super::SETTLED_TICK_INTERVAL),
        };
        is_spare_settled && !is_reviewing && state.activation_sent_at.is_none() && !self.is_build_urgent(key)
    }

    /// Returns whether the session still exists.
    fn check_deadlines(&mut self, now: Instant, key: SessionKey) -> bool {
        let (session, state) = (&self.engine.sessions[key], &mut self.sessions[key]);
        if !session.streams.is_empty() {
            state.last_used_at = now;
        }
        // A session that is not working keeps trying only while something waits for it.
        let idle_timeout = if session.circuit.is_some() && state.is_accepting {
            self.config.idle_circuit_timeout
        } else {
            RESUME_TIMEOUT
        };
        if now - state.last_used_at > idle_timeout {
            self.remove_session(now, key, Reason::Timeout);
            return false;
        }
        if !self.check_interruption(now, key) {
            return false;
        }
        let (session, state) = (&self.engine.sessions[key], &self.sessions[key]);
        if let (Some(sent_at), Some(circuit)) = (state.activation_sent_at, session.circuit)
            && now - sent_at > ACTIVATION_TIMEOUT + 2 * session.rtt
            && self.is_circuit_usable(circuit)
            && self.links.get(self.circuits[circuit].link).is_some_and(|link| !link.is_overdue(now))
        {
            self.handle_circuit_lost(now, circuit, &Teardown::new(Reason::Timeout), now);
        }
        self.sessions.contains_key(key)
    }

    /// Returns the circuit that the session should be activated on now, if any.
    fn select_next_circuit(&self, key: SessionKey) -> Option<CircuitKey> {
        let (session, state) = (&self.engine.sessions[key], &self.sessions[key]);
        let spare = state.spare.filter(|&spare| self.is_circuit_usable(spare));
        let Some(active) = session.circuit else {
            return spare.or(state.previous_circuits.iter().copied().find(|&it| self.is_circuit_usable(it)));
        };
        if !self.is_circuit_usable(active) {
            // If the client's own network is down, the spare's link is silent too but may not have been declared so.
            let silent_since = self.links.get(self.circuits[active].link)?.overdue_at();
            let was_heard = |circuit: &CircuitKey| {
                self.is_circuit_usable(*circuit)
                    && self
                        .links
                        .get(self.circuits[*circuit].link)
                        .is_some_and(|link| link.last_received_at() >= silent_since)
            };
            return spare.into_iter().chain(state.previous_circuits.iter().copied()).find(was_heard);
        }
        if state.needs_activation {
            return Some(active);
        }
        let is_better = |&spare: &CircuitKey| {
            let CircuitState { link, path, .. } = &self.circuits[spare];
            self.is_circuit_draining(active)
                || state.review.replacement == Some(spare)
                || path.as_ref().is_some_and(|it| self.is_path_shorter(*link, it, active))
        };
        spare.filter(|spare| state.is_activation_stalled || (state.activation_sent_at.is_none() && is_better(spare)))
    }

    fn activate_circuit(&mut self, now: Instant, key: SessionKey, circuit: CircuitKey) {
        let (session, state) = (&mut self.engine.sessions[key], &mut self.sessions[key]);
        let circuit_state = &self.circuits[circuit];
        let (Stage::Ready { incarnation, rtt }, Some(path)) = (&circuit_state.stage, &circuit_state.path) else {
            return;
        };
        state.spare.take_if(|spare| *spare == circuit);
        state.previous_circuits.retain(|&previous| previous != circuit);
        state.previous_circuits.extend(session.circuit.filter(|&active| active != circuit));
        (state.backoff, state.review) = (Backoff::default(), PathReview::start(now, &mut self.rng));
        if state.is_established {
            state.backoff.postpone(now, STANDBY_REBUILD_DELAY, &mut self.rng);
        }
        (state.incarnation, state.activation_sent_at, state.needs_activation) = (Some(*incarnation), Some(now), false);
        (state.activated_at, state.is_activation_stalled, state.relays) = (now, false, path.relays.to_vec());
        (session.peer, session.rtt) = (Some(path.connector.clone()), *rtt);
        session.epoch += 1;
        let message = Message::Activate {
            session: session.id,
            epoch: session.epoch,
            is_new: !state.is_established,
            rtt_us: to_u32(rtt.as_micros()),
            cause: session.interruption.as_ref().map(|interruption| Box::new(interruption.cause.clone())),
        };
        tracing::debug!(event = "circuit_activated", relays = ?path.relays, connector = %path.connector);
        let (link, has_streams) = (circuit_state.link, !session.streams.is_empty());
        self.circuits[circuit].epoch = Some(session.epoch);
        self.engine.activate_session(now, key, circuit, message);
        if has_streams {
            self.watch_link(now, link);
        }
    }

    /// `dropped_below` is `None` if the connector does not know the session.
    pub(super) fn handle_activated(
        &mut self,
        now: Instant,
        circuit: CircuitKey,
        epoch: u32,
        dropped_below: Option<u64>,
    ) {
        let Some(key) = self.engine.circuits.get(circuit).and_then(|circuit| circuit.session) else { return };
        if epoch != self.engine.sessions[key].epoch || self.sessions[key].needs_activation {
            return;
        }
        let Some(dropped_below) = dropped_below else {
            self.reroute_streams(now, key, true);
            return self.remove_session(now, key, Reason::StreamUnknown);
        };
        self.engine.confirm_session(now, key, dropped_below);
        let state = &mut self.sessions[key];
        (state.is_established, state.activation_sent_at, state.is_activation_stalled) = (true, None, false);
        state.silent_circuit = None;
        let state = &self.sessions[key];
        if state.spare.is_none()
            && let Some(index) = state.previous_circuits.iter().position(|&it| self.is_standby_candidate(key, it))
        {
            let state = &mut self.sessions[key];
            state.spare = Some(state.previous_circuits.swap_remove(index));
        }
        self.remove_previous_circuits(key);
        self.changed_sessions.push(key);
    }

    fn remove_previous_circuits(&mut self, key: SessionKey) {
        for previous in std::mem::take(&mut self.sessions[key].previous_circuits) {
            self.remove_circuit(previous, Reason::Finished);
        }
    }

    pub(super) fn handle_circuit_ready(&mut self, now: Instant, circuit: CircuitKey, incarnation: u64) {
        let key = self.circuits[circuit].session;
        if self.sessions[key].incarnation.is_some_and(|pinned| pinned != incarnation) {
            // The connector has restarted. Bytes that its predecessor may have delivered are never sent again.
            return self.abandon_session(now, key, Reason::StreamUnknown);
        }
        if self.sessions[key].activation_sent_at.is_none() && !self.is_build_urgent(key) {
            self.remove_previous_circuits(key);
        }
        self.changed_sessions.push(key);
        // A build slot is free, and other sessions may be waiting for one.
        if self.build_count.is_multiple_of(16) && self.sessions.len() > 16 {
            self.tick_at = self.tick_at.min(now + Duration::from_micros(self.sessions.len() as u64));
        }
    }
}
