//! Keeps each session on a circuit that works: standby circuits, resumption, migration and giving up.

use std::time::Duration;

use rand::RngExt;
use weir_directory::{AdmissionError, Name, path::Path};

use super::{
    Client, Route,
    blame::{FAILURE_PENALTY, SHORT_PENALTY},
    builder::Stage,
    entries::is_clearly_lower,
};
use crate::{
    Instant,
    endpoint::{CircuitKey, RESUME_TIMEOUT, SessionKey},
    handshake::CONNECTOR_HOP_INDEX,
    link::LinkId,
    time::{Backoff, to_u32},
    wire::{CloseReason, Message, Notice, Reason, Teardown},
};

/// The time to dial and build again once the client's own network is back.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// After a failover, the new standby is built within one to two times this, which spreads a storm of rebuilds.
const STANDBY_REBUILD_DELAY: Duration = Duration::from_millis(500);
/// After a relay failure, standbys are also spread over this long. All at once, they would saturate the other relays.
const STANDBY_REBUILD_SPREAD: Duration = Duration::from_secs(10);
/// While a relay is down there may be no disjoint path, so looking for one early only prolongs the storm.
const OVERLAP_RETRY_HOLD: Duration = Duration::from_secs(60);
/// How long a standby waits for an entry relay of its own before it shares the active one.
const SECOND_ENTRY_WAIT: Duration = Duration::from_secs(2);
/// How long a new session tries a site that has no attached connector, which covers a connector's restart.
const SITE_OFFLINE_TIMEOUT: Duration = Duration::from_secs(2);
/// Two paths of three relays each.
const DISJOINT_RELAY_COUNT: usize = 6;

pub(super) struct SessionState {
    pub route: Route,
    pub excluded_connectors: Vec<Name>,
    /// The connector process that holds the streams. It is set by the first activation.
    incarnation: Option<u64>,
    /// The connector has answered an `Activate`, so it must know the session.
    is_established: bool,
    /// New streams may join.
    pub is_accepting: bool,
    /// The next circuit, ready or being built.
    pub spare: Option<CircuitKey>,
    /// Circuits that the session has left, until the connector has left them too, and a standby that is being
    /// replaced, until its successor is ready.
    pub previous_circuits: Vec<CircuitKey>,
    activation_sent_at: Option<Instant>,
    /// The connector may have reported an interruption that only an `Activate` ends.
    needs_activation: bool,
    backoff: Backoff,
    overlap_backoff: Backoff,
    /// When a relay failure last took a ready circuit, and the earliest time for the next standby.
    relay_failure: Option<(Instant, Instant)>,
    activated_at: Instant,
    /// When a build first found that the site has no connector for this session.
    offline_since: Option<Instant>,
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
            needs_activation: false,
            backoff: Backoff::default(),
            overlap_backoff: Backoff::default(),
            relay_failure: None,
            activated_at: now,
            offline_since: None,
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
    fn remove_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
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
    fn abandon_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        self.reroute_streams(now, key, false);
        self.remove_session(now, key, reason);
    }

    pub(super) fn get_active_path(&self, key: SessionKey) -> Option<&Path> {
        self.circuits.get(self.engine.sessions.get(key)?.circuit?)?.path.as_ref()
    }

    fn is_circuit_usable(&self, key: CircuitKey) -> bool {
        self.circuits.get(key).is_some_and(|state| state.is_ready() && self.is_link_usable(state.link))
    }

    fn is_circuit_draining(&self, key: CircuitKey) -> bool {
        self.circuits.get(key).is_none_or(|state| state.is_draining || self.entries.is_retiring(state.link))
    }

    fn estimate_rtt(&self, key: CircuitKey) -> Duration {
        let state = &self.circuits[key];
        self.get_entry_rtt(state.link) + state.path.as_ref().map_or(Duration::ZERO, |path| path.estimated_rtt)
    }

    pub(super) fn is_build_urgent(&self, key: SessionKey) -> bool {
        let active = self.engine.sessions[key].circuit;
        active.is_none_or(|circuit| !self.is_circuit_usable(circuit) || self.is_circuit_draining(circuit))
    }

    /// Takes the next step for the session. Returns whether nothing is in progress.
    pub(super) fn maintain_session(&mut self, now: Instant, key: SessionKey) -> bool {
        if !self.sessions.contains_key(key) || !self.check_deadlines(now, key) {
            return true;
        }
        if let Some(spare) = self.sessions[key].spare {
            if let Some(teardown) = self.check_build_timeout(now, spare) {
                self.handle_circuit_lost(now, spare, &teardown, now);
                return false;
            }
            // A ready spare on a silent link is kept while the client is offline, because that link may revive first.
            let link = self.circuits[spare].link;
            let is_stranded = (!self.is_link_usable(link) && self.is_online())
                || (self.is_build_urgent(key) && !self.circuits[spare].is_ready() && self.is_link_failing(now, link));
            if is_stranded {
                self.defer_standby(now, key);
            }
            if is_stranded || self.is_circuit_draining(spare) {
                self.remove_circuit(spare, Reason::Finished);
            } else if self.is_overlap_retry_due(now, key, spare) {
                let state = &mut self.sessions[key];
                state.previous_circuits.extend(state.spare.take());
            }
        }
        if let Some(circuit) = self.select_next_circuit(key) {
            self.activate_circuit(now, key, circuit);
        }
        let needs_spare =
            self.is_build_urgent(key) || (self.config.standby_circuits && self.sessions[key].is_established);
        let is_deferred =
            !self.is_build_urgent(key) && self.sessions[key].relay_failure.is_some_and(|(_, due_at)| now < due_at);
        if needs_spare && !is_deferred && self.sessions[key].spare.is_none() {
            self.build_spare(now, key);
        }
        let Some(state) = self.sessions.get(key) else { return true };
        let is_spare_settled = match state.spare {
            Some(spare) => self.circuits[spare].is_ready() && state.overlap_backoff.failure_count() != 1,
            None => !needs_spare || is_deferred || !state.backoff.is_due(now + super::SETTLED_TICK_INTERVAL),
        };
        is_spare_settled && state.activation_sent_at.is_none() && !self.is_build_urgent(key)
    }

    fn get_roaming_hold(&self) -> Duration {
        self.config.roaming_timeout.max(RESUME_TIMEOUT) + RECONNECT_TIMEOUT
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
            && now - sent_at > SHORT_PENALTY + 2 * session.rtt
            && self.is_circuit_usable(circuit)
            && self.links.get(self.circuits[circuit].link).is_some_and(|link| !link.is_overdue(now))
        {
            self.handle_circuit_lost(now, circuit, &Teardown::new(Reason::Timeout), now);
        }
        self.sessions.contains_key(key)
    }

    /// Holds or gives up the streams of an interrupted session. Returns whether the session still exists.
    fn check_interruption(&mut self, now: Instant, key: SessionKey) -> bool {
        let Some(interruption) = &self.engine.sessions[key].interruption else { return true };
        // Over a slow link, the deadline or the end of the outage can come before the second link is declared silent.
        let is_suspect = interruption.cause.reason == Reason::ClientLinkSilent || now >= interruption.deadline();
        let is_roaming = !self.is_online() || (is_suspect && self.have_links_failed(now, interruption.failed_at));
        let roaming_hold = self.get_roaming_hold();
        let Some(interruption) = &mut self.engine.sessions[key].interruption else { return true };
        if is_roaming {
            interruption.timeout = roaming_hold;
        }
        if now < interruption.deadline() {
            return true;
        }
        let reason = interruption.cause.reason;
        let mut streams = self.engine.sessions[key].streams.values();
        // The connector may already have resumed streams and accepted new ones, so it must hear which have ended.
        if self.sessions[key].activation_sent_at.is_some() && streams.any(|&it| self.engine.streams[it].is_live()) {
            self.engine.expire_interruption(now, key);
            return true;
        }
        self.abandon_session(now, key, reason);
        false
    }

    /// A standby that had to share a relay is built again from time to time, in case that relay is no longer needed.
    fn is_overlap_retry_due(&mut self, now: Instant, key: SessionKey, spare: CircuitKey) -> bool {
        let (Some(active), Some(standby)) = (self.get_active_path(key), &self.circuits[spare].path) else {
            return false;
        };
        let is_held = self.sessions[key].relay_failure.is_some_and(|(time, _)| now - time < OVERLAP_RETRY_HOLD);
        if !self.circuits[spare].is_ready() || self.is_build_urgent(key) || is_held {
            return false;
        }
        let is_overlapping = standby.relays.iter().any(|relay| active.relays.contains(relay))
            && self.directory.enrolled_relays().nth(DISJOINT_RELAY_COUNT - 1).is_some();
        let backoff = &mut self.sessions[key].overlap_backoff;
        if !is_overlapping {
            *backoff = Backoff::default();
            return false;
        }
        let (is_due, is_first) = (backoff.is_due(now), backoff.failure_count() == 0);
        if is_due {
            backoff.record_failure(now, Duration::from_secs(2), Duration::from_secs(300), &mut self.rng);
        }
        is_due && !is_first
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
            self.is_circuit_draining(active) || is_clearly_lower(self.estimate_rtt(spare), self.estimate_rtt(active))
        };
        spare.filter(|spare| state.activation_sent_at.is_none() && is_better(spare))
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
        state.backoff = Backoff::default();
        if state.is_established {
            state.backoff.postpone(now, STANDBY_REBUILD_DELAY, &mut self.rng);
        }
        (state.incarnation, state.activation_sent_at, state.needs_activation) = (Some(*incarnation), Some(now), false);
        state.activated_at = now;
        (session.peer, session.rtt) = (Some(path.connector.clone()), *rtt);
        session.epoch += 1;
        // The silent link has revived with its circuit, so no relay has failed and the answer is worth waiting for.
        if let Some(interruption) = session.interruption.as_mut().filter(|_| session.circuit == Some(circuit)) {
            interruption.timeout = interruption.timeout.max(now - interruption.failed_at + 3 * *rtt);
        }
        let message = Message::Activate {
            session: session.id,
            epoch: session.epoch,
            is_new: !state.is_established,
            rtt_us: to_u32(rtt.as_micros()),
            cause: session.interruption.as_ref().map(|interruption| interruption.cause.reason),
        };
        tracing::debug!(event = "circuit_activated", relays = ?path.relays, connector = %path.connector);
        let (link, has_streams) = (circuit_state.link, !session.streams.is_empty());
        self.engine.activate_session(now, key, circuit, message);
        if has_streams {
            self.watch_link(now, link);
        }
    }

    pub(super) fn handle_activated(&mut self, now: Instant, circuit: CircuitKey, epoch: u32, is_known: bool) {
        let Some(key) = self.engine.circuits.get(circuit).and_then(|circuit| circuit.session) else { return };
        if epoch != self.engine.sessions[key].epoch || self.sessions[key].needs_activation {
            return;
        }
        if !is_known {
            self.reroute_streams(now, key, true);
            return self.remove_session(now, key, Reason::StreamUnknown);
        }
        self.engine.confirm_session(now, key);
        let state = &mut self.sessions[key];
        (state.is_established, state.activation_sent_at) = (true, None);
        self.remove_previous_circuits(key);
        self.changed_sessions.push(key);
    }

    fn remove_previous_circuits(&mut self, key: SessionKey) {
        for previous in std::mem::take(&mut self.sessions[key].previous_circuits) {
            self.remove_circuit(previous, Reason::Finished);
        }
    }

    fn build_spare(&mut self, now: Instant, key: SessionKey) {
        let (is_urgent, state) = (self.is_build_urgent(key), &self.sessions[key]);
        if !state.backoff.is_due(now) || !self.can_start_build(is_urgent) {
            return;
        }
        let avoided_relays = self.get_active_path(key).map_or(&[][..], |path| &path.relays);
        let Some((link, is_disjoint)) = self.select_entry(now, avoided_relays) else { return };
        if self.entries.is_retiring(link)
            || (!is_urgent && !is_disjoint && now - state.activated_at < SECOND_ENTRY_WAIT)
        {
            return;
        }
        if !is_urgent
            && !is_disjoint
            && state.overlap_backoff.failure_count() > 0
            && self.replace_overlapping_entry(key)
        {
            // The next relay to be dialed may overlap too.
            return self.sessions[key].backoff.postpone(now, SECOND_ENTRY_WAIT, &mut self.rng);
        }
        match self.start_build(now, key, link) {
            Ok(circuit) => self.sessions[key].spare = Some(circuit),
            Err(reason) => self.record_build_failure(now, key, &Teardown::new(reason)),
        }
    }

    /// Retires an entry relay that is also on the session's active path and carries only the standby that is being
    /// replaced, so that another is dialed. Returns whether it did.
    fn replace_overlapping_entry(&mut self, key: SessionKey) -> bool {
        let (Some(path), previous) = (self.get_active_path(key), &self.sessions[key].previous_circuits) else {
            return false;
        };
        let overlapping = self.links.iter().find(|(id, link)| {
            path.relays[1..].contains(&link.peer().name)
                && !self.entries.is_retiring(*id)
                && link.circuits().all(|circuit| previous.contains(&circuit))
        });
        let Some(id) = overlapping.map(|(id, _)| id) else { return false };
        self.retire_entry(id);
        true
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
            self.record_build_failure(now, key, teardown);
        }
    }

    fn defer_standby(&mut self, now: Instant, key: SessionKey) {
        self.sessions[key].relay_failure = Some((now, now + STANDBY_REBUILD_SPREAD.mul_f64(self.rng.random())));
    }

    pub(super) fn get_next_standby_time(&self, now: Instant) -> Instant {
        let times = self.sessions.values().filter_map(|state| Some(state.relay_failure?.1));
        times.filter(|&due_at| now < due_at).min().unwrap_or(Instant::NEVER)
    }

    fn interrupt_session(
        &mut self,
        now: Instant,
        key: SessionKey,
        cause: &Teardown,
        failed_at: Instant,
        timeout: Duration,
    ) {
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

    fn record_build_failure(&mut self, now: Instant, key: SessionKey, teardown: &Teardown) {
        tracing::debug!(event = "circuit_lost", detail = %teardown);
        let is_urgent = self.is_build_urgent(key);
        let state = &mut self.sessions[key];
        let (first, longest) = if is_urgent { (20, 500) } else { (1000, 30_000) };
        state.backoff.record_failure(now, Duration::from_millis(first), Duration::from_millis(longest), &mut self.rng);
        // An urgent build goes on elsewhere, since the node that refused is now penalized.
        if !is_urgent || state.backoff.failure_count() > 1 {
            let retry_after =
                Duration::from_millis(teardown.retry_after_ms.min(if is_urgent { 500 } else { 10_000 }).into());
            state.backoff.postpone(now, retry_after, &mut self.rng);
        }
        let is_connector_missing =
            matches!(teardown.reason, Reason::SiteOffline | Reason::ConnectorNotAttached | Reason::ConnectorLinkLost);
        if state.incarnation.is_none() {
            let is_hopeless =
                is_connector_missing || matches!(teardown.reason, Reason::IdentityLimit | Reason::Refused(_));
            let has_no_replica = teardown.reason == Reason::SiteOffline && !state.excluded_connectors.is_empty();
            if is_hopeless && (now - *state.offline_since.get_or_insert(now) > SITE_OFFLINE_TIMEOUT || has_no_replica) {
                let reason = if is_connector_missing { Reason::SiteOffline } else { teardown.reason };
                self.fail_requests(now, key, reason);
                self.remove_session(now, key, reason);
            }
        } else if is_connector_missing && self.engine.sessions[key].circuit.is_none() {
            // The connector is probably gone. Its streams wait out their timeout, and new ones go to a replica.
            self.stop_accepting(now, key);
        }
    }

    fn stop_accepting(&mut self, now: Instant, key: SessionKey) {
        if let Some(connector) = self.engine.sessions[key].peer.clone() {
            self.penalize(&connector, now + FAILURE_PENALTY);
        }
        self.reroute_streams(now, key, false);
    }

    pub(super) fn handle_link_silent(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        tracing::warn!(event = "link_silent", peer = %link.peer().name);
        let teardown = link.create_teardown(now, Reason::ClientLinkSilent, CloseReason::Silent);
        let failed_at = now - teardown.silence() - link.rtt() / 2;
        let circuits: Vec<_> = link.circuits().collect();
        for key in circuits.into_iter().filter_map(|circuit| self.engine.circuits[circuit].session).collect::<Vec<_>>()
        {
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
            Notice::ClientSilent => {}
            Notice::Draining { hop_index: CONNECTOR_HOP_INDEX.. } => self.stop_accepting(now, key),
            Notice::Draining { hop_index } => {
                state.is_draining = true;
                let relay = state.path.as_ref().map(|path| path.relays[usize::from(hop_index)].clone());
                let link = state.link;
                relay.iter().for_each(|relay| self.penalize(relay, now + SHORT_PENALTY));
                if hop_index == 0 {
                    self.retire_entry(link);
                }
                // Spreads the moves of a draining relay's sessions over a short time.
                self.sessions[key].backoff = Backoff::default();
                self.sessions[key].backoff.postpone(now, Duration::from_millis(50), &mut self.rng);
                self.entries.invalidate_statuses(&self.sessions[key].route.site);
            }
        }
    }
}
