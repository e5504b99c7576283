//! Builds circuits, one hop at a time.
//!
//! The first hop starts at once, beside a query for fresh statuses. The rest of the path is chosen when both answers
//! have arrived, so that learning about the network costs no round trip.

use std::{collections::BTreeSet, time::Duration};

use weir_directory::{
    Name,
    path::{Path, draw_load_cost},
};

use super::{
    Client,
    budget::MIN_DELAY,
    health::{Observation, Symptom},
    moves::History,
    network::has_connector,
    presence::KnownProcess,
};
use crate::{
    Instant,
    endpoint::{
        Circuit, CircuitKey, SessionKey,
        timeouts::{RECONNECT_TIMEOUT, UNKNOWN_RTT},
    },
    handshake::{CONNECTOR_HOP_INDEX, Initiator},
    link::LinkId,
    timeouts::HOP_TIMEOUT,
    wire::{Acceptance, HOP_COUNT, Introduction, Message, Notice, Reason, Teardown, Violation, decode_prefix},
};

/// Bounds the handshakes that one client has in flight. Standby circuits may use half.
const MAX_CONCURRENT_BUILDS: usize = 128;
pub(super) const STATUS_MAX_AGE: Duration = Duration::from_secs(30);

pub(super) struct CircuitState {
    pub session: SessionKey,
    pub link: LinkId,
    subflow_id: u32,
    pub path: Option<Path>,
    stage: Stage,
    /// The build is late, which the health table has recorded.
    pub is_stalled: bool,
    started_at: Instant,
    /// When the current stage began.
    pub stage_started_at: Instant,
    /// The expected RTT of the whole path, as last estimated.
    pub delay: Duration,
    /// The subflow that this circuit makes unnecessary.
    pub replaces: Option<CircuitKey>,
    /// A relay on the path is shutting down, or a better circuit has replaced this one.
    pub is_draining: bool,
    /// An idle session stays until then, so that a relay's sessions do not all move at once.
    pub move_at: Instant,
    pub history: History,
    /// When the last relay last said that its link to the connector is silent.
    pub connector_silent_at: Option<Instant>,
}

enum Stage {
    Handshaking(Initiator),
    AwaitingPath,
    Ready,
}

impl CircuitState {
    pub fn is_ready(&self) -> bool {
        matches!(self.stage, Stage::Ready)
    }
}

impl Client {
    pub(super) fn can_start_build(&self, is_urgent: bool) -> bool {
        self.build_count < MAX_CONCURRENT_BUILDS / if is_urgent { 1 } else { 2 }
    }

    /// Without `path`, the circuit is one that streams wait for, and its path is chosen after the first hop.
    pub(super) fn start_build(
        &mut self,
        now: Instant,
        session: SessionKey,
        link: LinkId,
        path: Option<Path>,
    ) -> Result<CircuitKey, Reason> {
        let entry = self.network.links.get(link).ok_or(Reason::NetworkUnavailable)?.peer().name.clone();
        let (initiator, request) = self.start_handshake(0, &entry, &[])?;
        let is_urgent = path.is_none();
        tracing::debug!(event = "circuit_started", %entry, is_urgent);
        let key = self.engine.circuits.try_insert_with_key(|key| {
            self.network.links.create_circuit(link, key, self.account, 0, is_urgent, &request).map(Circuit::new)
        })?;
        let state = &mut self.sessions[session];
        let circuit = CircuitState {
            session,
            link,
            subflow_id: state.next_subflow_id,
            path,
            stage: Stage::Handshaking(initiator),
            is_stalled: false,
            started_at: now,
            stage_started_at: now,
            delay: Duration::ZERO,
            replaces: None,
            is_draining: false,
            move_at: now,
            history: History::default(),
            connector_silent_at: None,
        };
        self.circuits.insert(key, circuit);
        state.next_subflow_id = state.next_subflow_id.wrapping_add(1);
        state.builds.push(key);
        self.build_count += 1;
        // A refusal or a choice of last resort rests on a new query or on the one in flight, never on a cached answer.
        let is_pinned = self.engine.sessions[session].peer.is_some();
        let has_candidate = self.rank_connectors(now, session).any(|(rank, _)| is_pinned || rank == (false, false));
        let max_age = if has_candidate { STATUS_MAX_AGE } else { Duration::ZERO };
        let site = &self.sessions[session].route.site;
        self.network.entries.request_statuses(now, link, site, max_age);
        self.network.links.check_liveness(now, link);
        Ok(key)
    }

    fn start_handshake(&mut self, hop_index: u8, name: &Name, payload: &[u8]) -> Result<(Initiator, Vec<u8>), Reason> {
        let (_, keys) = self.network.directory.get_node(name.as_str()).ok_or(Reason::InvalidNextHop)?;
        Ok(Initiator::start(hop_index, &self.static_key, &keys.agreement, payload, &mut self.network.rng)?)
    }

    /// Handles the handshake reply of the hop at `hop_index`. An error ends the circuit.
    pub(super) fn handle_reply(
        &mut self,
        now: Instant,
        key: CircuitKey,
        hop_index: usize,
        reply: &[u8],
    ) -> Result<(), Reason> {
        let (Some(state), Some(circuit)) = (self.circuits.get_mut(key), self.engine.circuits.get_mut(key)) else {
            return Ok(());
        };
        if hop_index != circuit.layers.len() || !matches!(state.stage, Stage::Handshaking(_)) {
            return Err(Violation::UnexpectedMessage.into());
        }
        // A relay that has no link to the next hop needs two more round trips to dial.
        let path_rtt = state.path.as_ref().map_or(Duration::ZERO, |path| 3 * path.estimated_rtt);
        let rtt = self.network.links.get(state.link).and_then(|link| link.min_rtt()).unwrap_or(UNKNOWN_RTT);
        // A bypass may have met the relay that it was to avoid, which says nothing about the others.
        if !self.engine.sessions[state.session].subflows.iter().any(|it| it.is_in_doubt(now)) {
            let expected_at = state.stage_started_at + 2 * rtt + path_rtt + self.network.jitter.margin();
            self.network.attempts.record_delay(now, now - expected_at, &mut self.network.rng);
        }
        let Stage::Handshaking(initiator) = std::mem::replace(&mut state.stage, Stage::AwaitingPath) else {
            unreachable!()
        };
        let (layer, payload) = initiator.finish(reply)?;
        circuit.layers.push(layer);
        if circuit.layers.len() < HOP_COUNT {
            self.continue_build(now, key);
            return Ok(());
        }
        self.finish_build(now, key, decode_prefix(&payload).ok_or(Violation::HandshakeFailed)?);
        Ok(())
    }

    /// Makes the circuit a subflow, if the connector still has the session that `token` names.
    fn finish_build(&mut self, now: Instant, circuit: CircuitKey, acceptance: Acceptance) {
        let Acceptance { token, ended, process, lease, endorsement, .. } = acceptance;
        let state = &self.circuits[circuit];
        let (key, rtt, Some(path)) = (state.session, now - state.stage_started_at, &state.path) else { return };
        let delay = self.network.create_model(now, Vec::new(), false, false).rate_path(path).delay
            + self.network.get_relay_rtt(&path.relays[0]);
        if *self.engine.sessions[key].peer.get_or_insert_with(|| path.connector.clone()) != path.connector {
            self.remove_circuit(now, circuit, Reason::Finished);
            return;
        }
        let has_other_session = self.routes[&self.sessions[key].route].iter().any(|&it| self.sessions[it].is_accepting);
        let session = &mut self.sessions[key];
        let is_first = session.token.is_none();
        self.is_record_changed |= is_first;
        if *session.token.get_or_insert(token) != token {
            // Bytes that the connector may have delivered before it forgot the session are never sent again.
            ended.into_iter().for_each(|ended| self.restart_lost_opens(now, key, ended));
            return self.abandon_session(now, key, Reason::StreamUnknown);
        }
        // The circuit that ends a predecessor's sessions also leads to a site that was used recently.
        if session.predecessor.is_some() && !has_other_session {
            (session.is_accepting, session.is_prebuilt) = (true, true);
        }
        (session.predecessor, self.engine.sessions[key].lease) = (None, lease.limit_to(self.config.roaming_timeout));
        let status_sequence = self.network.statuses.get(path.connector.as_str()).map_or(0, |status| status.sequence);
        session.watch.process = Some(KnownProcess { id: process, seen_at: now, status_sequence });
        tracing::debug!(event = "circuit_built", relays = ?path.relays, ?rtt);
        self.network.entries.refusals.record_admission(now, &path.relays[0]);
        // A path that leaves a region shows that none of its relays is behind a partition.
        let regions: BTreeSet<_> =
            path.relays.iter().map(|relay| self.network.directory.get_relay_region(relay)).collect();
        let is_connected =
            |relay: &Name| regions.len() > 1 && regions.contains(&self.network.directory.get_relay_region(relay));
        self.network.health.record_success(|relay| path.relays.contains(relay) || is_connected(relay));
        self.network.health.record_path(&path.relays);
        session.builds.retain(|&build| build != circuit);
        session.retries.backoff = Default::default();
        self.network.attempts.record_build();
        self.build_count -= 1;
        let state = &mut self.circuits[circuit];
        (state.stage, state.delay) = (Stage::Ready, delay);
        self.engine.add_subflow(key, circuit, state.subflow_id, rtt);
        let preferred = self.engine.sessions[key].subflows[0].circuit;
        if let Some(replaced) = state.replaces.filter(|&it| it != preferred).and_then(|it| self.circuits.get_mut(it)) {
            replaced.is_draining = true;
        }
        self.engine.probe_subflow(now, circuit);
        // The token shows that the session lives. The connector learns that from this circuit's first cell, and if that
        // may come after the end of a lease, only its reply shows that the streams have resumed.
        if !self.engine.is_lease_ending(now + rtt, key) {
            if self.engine.sessions[key].outage().is_some() || self.engine.sessions[key].subflows.len() == 1 {
                self.network.attempts.record_success(now);
            }
            self.engine.end_outage(now, key);
        }
        self.sessions[key].watch.clear_outage();
        if self.has_connector_left(key) {
            self.reroute_streams(now, key);
        }
        self.endorsements.record_answer(
            now,
            &self.network.directory,
            &self.engine.sessions[key],
            endorsement.as_deref(),
        );
        self.release_opens(now, key);
        if is_first && !self.engine.sessions[key].streams.is_empty() {
            self.prebuild_sessions(now, self.network.estimate_access_rtt(self.circuits[circuit].link));
        }
        self.maintain_session(now, key);
    }

    pub(super) fn continue_waiting_builds(&mut self, now: Instant, link: LinkId) {
        let builds = self.sessions.values().flat_map(|session| session.builds.iter().copied());
        let is_waiting = |&key: &CircuitKey| {
            self.circuits[key].link == link && matches!(self.circuits[key].stage, Stage::AwaitingPath)
        };
        for key in builds.filter(is_waiting).collect::<Vec<_>>() {
            self.continue_build(now, key);
        }
    }

    fn continue_build(&mut self, now: Instant, key: CircuitKey) {
        if let Err(reason) = self.extend_circuit(now, key) {
            self.handle_circuit_lost(now, key, &Teardown::new(reason));
        }
    }

    fn extend_circuit(&mut self, now: Instant, key: CircuitKey) -> Result<(), Reason> {
        let Some(&CircuitState { session, link, subflow_id, .. }) = self.circuits.get(key) else { return Ok(()) };
        let path = match self.circuits[key].path.clone() {
            Some(path) => path,
            None if self.network.entries.is_awaiting_statuses(link, &self.sessions[session].route.site) => {
                return Ok(());
            }
            None => self.select_urgent_path(now, session, link)?,
        };
        let hop_index = self.engine.circuits[key].layers.len();
        let next_hop = path.relays.get(hop_index).unwrap_or(&path.connector).clone();
        let payload = if hop_index == usize::from(CONNECTOR_HOP_INDEX) {
            let (signed_credential, id) = (self.identity.signed_credential.clone(), self.engine.sessions[session].id);
            weir_directory::encode(&Introduction {
                process: self.process,
                predecessor: self.sessions[session].predecessor.map(|(process, _)| process),
                lease_limit: self.config.roaming_timeout.map(Into::into),
                ..Introduction::new(signed_credential, id, subflow_id)
            })
        } else {
            Vec::new()
        };
        let (initiator, handshake) = self.start_handshake(hop_index as u8, &next_hop, &payload)?;
        if hop_index == usize::from(CONNECTOR_HOP_INDEX) {
            self.network.links.send_notice(self.engine.circuits[key].attachment, Notice::KeepWhileSilent);
        }
        let is_urgent = now >= self.get_urgent_time(now, session);
        self.engine.send_to_hop(key, hop_index - 1, &Message::Extend { next_hop, is_urgent, handshake: &handshake });
        let state = &mut self.circuits[key];
        (state.path, state.stage, state.stage_started_at) = (Some(path), Stage::Handshaking(initiator), now);
        Ok(())
    }

    fn select_urgent_path(&mut self, now: Instant, session: SessionKey, link: LinkId) -> Result<Path, Reason> {
        let entry = self.network.links.get(link).ok_or(Reason::NetworkUnavailable)?.peer().name.clone();
        if self.network.leave_isolated_entry(
            now,
            self.sessions[session].get_target(&self.engine.sessions[session]),
            &entry,
        ) {
            return Err(Reason::RelayUnreachable);
        }
        let connector = match &self.engine.sessions[session].peer {
            Some(pinned) => pinned.clone(),
            None => self
                .select_connector(now, session, &entry)
                .ok_or_else(|| self.network.record_offline_site(now, &self.sessions[session].route.site))?,
        };
        let mut rng = self.network.fork_rng();
        let path = self.network.find_path(&self.create_urgent_model(now, session), link, &connector, &mut rng);
        let is_usable =
            path.as_ref().is_some_and(|it| !self.network.health.list_unreachable(now, &entry).contains(&it.relays[2]));
        if !is_usable && self.network.statuses.get(entry.as_str()).is_some_and(|it| has_connector(it, &connector)) {
            // The entry relay is the only working one that reaches the connector, so the path must start at another.
            self.network.record_symptom(now, &entry, Symptom::Refused);
            self.sessions[session].offline_at.get_or_insert(now + RECONNECT_TIMEOUT);
        }
        path.ok_or(Reason::SiteOffline)
    }

    /// Whether a build that streams wait for is late. It may lead through a failed relay, and its own timeout would come
    /// after theirs.
    pub(super) fn is_build_stalled(&self, now: Instant, key: CircuitKey) -> bool {
        let state = &self.circuits[key];
        // A relay that has no link to the next hop needs two more round trips to dial.
        let path_time = state.path.as_ref().map(|path| 3 * path.estimated_rtt);
        // A degraded entry inflates its link's RTT, and a slow relay may delay each hop by less than the margin.
        let hop_time = 2 * self.network.estimate_access_rtt(state.link) + path_time.unwrap_or_default();
        let build_time = hop_time * (self.engine.circuits[key].layers.len() as u32 + 1) + MIN_DELAY;
        let has_slow_entry =
            self.engine.sessions[state.session].outage().is_some() && self.network.is_entry_slow(now, state.link);
        if now - state.started_at > build_time && (has_slow_entry || self.is_session_degraded(now, state.session)) {
            return true;
        }
        let (Some(path_time), Some(link)) = (path_time, self.network.links.get(state.link)) else { return false };
        let expected_time = link.rtt() + path_time + MIN_DELAY.max(link.rtt()) + self.network.jitter.margin();
        now - state.stage_started_at
            > self.network.attempts.scale_timeout(now, expected_time) + self.network.attempts.get_delay(now)
    }

    pub(super) fn record_stall(&mut self, now: Instant, key: CircuitKey) {
        let state = &mut self.circuits[key];
        if let (false, Some(path)) = (std::mem::replace(&mut state.is_stalled, true), &state.path) {
            let observation = Observation::from_stall(path, self.engine.circuits[key].layers.len());
            self.network.record_observation(now, observation);
        }
    }

    /// Returns why a build should be abandoned, naming the hop that has not answered.
    pub(super) fn check_build_timeout(&mut self, now: Instant, key: CircuitKey) -> Option<Teardown> {
        let state = self.circuits.get(key)?;
        let link = self.network.links.get(state.link)?;
        let timeout =
            self.network.attempts.scale_timeout(now, HOP_TIMEOUT) + link.rtt() * 3 + self.network.jitter.margin();
        if now - state.stage_started_at <= timeout {
            return None;
        }
        // A link that answers nothing is no sign of a slow relay.
        if !link.is_overdue(now) {
            self.network.attempts.record_build_timeout();
        }
        let stall =
            state.path.as_ref().map(|path| Observation::from_stall(path, self.engine.circuits[key].layers.len()));
        self.record_stall(now, key);
        Some(Teardown { neighbor: stall.map(|it| it.to), ..Teardown::new(Reason::Timeout) })
    }

    /// Destroys a circuit without a report, and returns its state.
    pub(super) fn remove_circuit(&mut self, now: Instant, key: CircuitKey, reason: Reason) -> Option<CircuitState> {
        let state = self.circuits.remove(key)?;
        self.build_count -= usize::from(!state.is_ready());
        if let Some(session) = self.sessions.get_mut(state.session) {
            session.builds.retain(|&build| build != key);
            session.open_backoff.has_busy_build |= reason == Reason::Busy;
        }
        self.engine.remove_circuit(now, &mut self.network.links, key, &Teardown::new(reason));
        Some(state)
    }

    /// Iterates over the connectors that the session may use, with whether each has failed, and is unsuitable.
    pub(super) fn rank_connectors(
        &self,
        now: Instant,
        session: SessionKey,
    ) -> impl Iterator<Item = ((bool, bool), &Name)> {
        let state = &self.sessions[session];
        let first_stream = self.engine.sessions[session].streams.values().next();
        let service = first_stream.map(|&stream| &self.engine.streams[stream].service);
        let connectors = self.network.get_attached_connectors(&state.route.site);
        connectors.filter(|name| !state.excluded_connectors.contains(name)).map(move |name| {
            let is_unsuitable = service.is_some_and(|service| !self.network.is_connector_suitable(name, service));
            let is_interrupted =
                self.engine.sessions.values().any(|it| it.peer.as_ref() == Some(name) && it.outage().is_some());
            ((self.network.health.has_failed(now, name) || is_interrupted, is_unsuitable), name)
        })
    }

    /// Spreads sessions over a site's replicas by spare capacity.
    pub(super) fn select_connector(&mut self, now: Instant, session: SessionKey, entry: &Name) -> Option<Name> {
        let (unreachable, mut candidates) = (self.network.health.list_unreachable(now, entry), Vec::new());
        for (rank, name) in self.rank_connectors(now, session) {
            let load_percent = self.network.statuses.get(name.as_str()).map_or(0, |status| status.load_percent);
            let last_relays: Vec<_> =
                self.network.select_last_relays(name).filter(|it| !unreachable.contains(it)).collect();
            let has_no_path = last_relays.iter().all(|&relay| relay == entry);
            candidates.push(((last_relays.is_empty(), rank, has_no_path), load_percent, name.clone()));
        }
        let best = candidates
            .into_iter()
            .min_by_key(|&(rank, load_percent, _)| (rank, draw_load_cost(load_percent, &mut self.network.rng)));
        best.map(|(.., name)| name)
    }
}
