//! What the client does when a circuit ends, goes silent or is asked to leave a relay.

use std::time::Duration;

use weir_directory::path::Path;

use super::{
    Client,
    health::{Observation, Symptom},
    network::SITE_OFFLINE_TIMEOUT,
    retries::{Demand, LAST_RELAY_ATTEMPT_COUNT},
    sessions::SessionState,
};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, SessionKey, Silence, Subflow, SubflowState,
        timeouts::{MAX_DETECTION_DELAY, MAX_MEASURED_SILENCE, MIN_DETECTION_DELAY},
    },
    handshake::CONNECTOR_HOP_INDEX,
    link::{Link, LinkHealth, LinkId, REPORT_DEADLINE},
    time::{Backoff, to_u32},
    timeouts::{CONNECTOR_LINK_TIMEOUT, SHED_TIME},
    wire::{CloseReason, Notice, Reason, Teardown, Violation},
};

/// How many builds a new session spends on a detour around full relays before it is refused.
const FULL_RELAY_ATTEMPT_COUNT: u32 = 16;
/// A subflow that is suspect for this long while its entry relay answers is lost. Heartbeats find a failed link sooner.
/// This is for a relay that withholds cells, and must not expire in a queue.
const SUBFLOW_TIMEOUT: Duration = Duration::from_secs(10);
/// While a saturated path delivers cells, the circuit of a lost subflow is kept up to this much longer after its report.
const MAX_SATURATED_DELAY: Duration = Duration::from_secs(30);

/// Adds the time that a teardown has spent crossing `link`, through any queue on it, to the silence that it reports.
pub(super) fn add_transit_time(link: &Link<CircuitKey>, teardown: Teardown) -> Teardown {
    let transit_time = link.rtt().saturating_sub(link.min_rtt().unwrap_or_default() / 2);
    Teardown {
        silence_ms: to_u32((teardown.silence().max(MIN_DETECTION_DELAY) + transit_time).as_millis()),
        ..teardown
    }
}

impl Client {
    pub(super) fn handle_circuit_lost(&mut self, now: Instant, circuit: CircuitKey, teardown: &Teardown) {
        self.engine.report_failure(now, circuit, teardown, MAX_DETECTION_DELAY);
        if teardown.reason == Reason::Busy {
            self.network.attempts.record_delay(
                now,
                Duration::from_millis(teardown.retry_after_ms.into()) / 2,
                &mut self.network.rng,
            );
        }
        let Some(state) = self.remove_circuit(now, circuit, teardown.reason) else { return };
        let (key, is_urgent) = (state.session, now >= self.get_urgent_time(now, state.session));
        if teardown.reason == Reason::IdentityLimit
            && is_urgent
            && !state.is_ready()
            && self.remove_standby(now, state.link)
        {
            // A `Create` in the same record would overtake the `Destroy`.
            self.sessions[key].retries.backoff.postpone(now, Duration::from_millis(20), &mut self.network.rng);
            return self.wake_session(key, now);
        }
        let has_detour = self.has_detour(now, key, teardown);
        // A busy relay refuses standbys first. Leaving it as an entry for that would cause more handshakes still.
        if !matches!(teardown.reason, Reason::Busy | Reason::IdentityLimit) || is_urgent {
            self.record_teardown(now, state.path.as_ref(), teardown);
            self.network.entries.invalidate_statuses(&self.sessions[key].route.site);
        }
        if let (Reason::Refused(error), Some(link)) = (teardown.reason, self.network.links.get(state.link)) {
            let is_from_connector =
                state.path.as_ref().is_some_and(|path| teardown.reporter.as_ref() == Some(&path.connector));
            self.network.entries.refusals.record_refusal(now, &link.peer().name, error, is_from_connector);
        }
        if teardown.reason == Reason::IdentityLimit {
            self.remove_idle_sessions(now, key);
        }
        self.wake_session(key, now);
        if state.is_ready() {
            self.prepare_recovery(now, key);
        } else {
            self.network.entries.record_build_failure(now, state.link);
            self.record_build_failure(now, key, teardown, has_detour);
        }
    }

    fn record_teardown(&mut self, now: Instant, path: Option<&Path>, teardown: &Teardown) {
        match (teardown.reason, &teardown.reporter) {
            // A query returns only the relays that lead to the site, so nothing would replace this outdated status.
            (Reason::ConnectorNotAttached, Some(relay)) if !self.network.entries.contains_relay(relay) => {
                self.network.statuses.remove(relay)
            }
            // An entry relay that has been revoked reaches no other, and only another entry has the directory that says so.
            (Reason::RelayUnreachable, relay) if relay.as_ref() == path.map(|it| &it.relays[0]) => {
                self.network.entries.request_directories(relay.as_ref());
            }
            // The pending update may have the reporter's new keys. Leaving the entry relay would start it again.
            (Reason::Protocol(Violation::HandshakeFailed), Some(node)) if self.network.is_directory_outdated() => {
                return self.network.record_symptom(now, node, Symptom::Unusable);
            }
            _ => {}
        }
        Observation::list_from_teardown(path, teardown)
            .into_iter()
            .for_each(|it| self.network.record_observation(now, it));
    }

    /// Destroys one standby on `link`, so that a circuit that streams wait for fits within the identity's limit.
    /// Returns whether there was one.
    fn remove_standby(&mut self, now: Instant, link: LinkId) -> bool {
        let mut standbys = self.engine.sessions.values().flat_map(|session| session.subflows.iter().skip(1));
        let standby =
            standbys.find(|it| self.circuits[it.circuit].link == link && it.is_released()).map(|it| it.circuit);
        let state = standby.and_then(|circuit| self.remove_circuit(now, circuit, Reason::IdentityLimit));
        state.map(|state| self.defer_review(now, state.session)).is_some()
    }

    /// Finds out which entry links still work, and drops the builds that would wait for the failed relay.
    fn prepare_recovery(&mut self, now: Instant, key: SessionKey) {
        self.defer_review(now, key);
        self.review_quiet_session(now, key);
        if self.engine.sessions[key].outage().is_none() {
            return;
        }
        self.sessions[key].retries.backoff = Backoff::default();
        self.network.check_all_links(now);
        let crosses_failed_relay = |&build: &CircuitKey| {
            self.get_path(build)
                .is_some_and(|path| path.relays[1..].iter().any(|it| self.network.health.has_failed(now, it)))
        };
        for build in self.sessions[key].builds.iter().copied().filter(crosses_failed_relay).collect::<Vec<_>>() {
            self.remove_circuit(now, build, Reason::Finished);
        }
    }

    /// The circuits stay, because the link may revive before any other path works.
    pub(super) fn handle_link_silent(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.network.links.get(id) else { return };
        link.log_silence(now);
        let teardown = link.create_teardown(now, Reason::ClientLinkSilent, CloseReason::Silent);
        let link_deadline = link.get_report_deadline();
        for circuit in link.circuits().collect::<Vec<_>>() {
            // A link with the idle heartbeat dates its failure by a ping that may have left long after the subflow's message.
            let session = self.circuits.get(circuit).and_then(|state| self.engine.sessions.get(state.session));
            let requested_at = session.and_then(|it| it.find_subflow(circuit)).map(Subflow::get_request_time);
            let report_at = link_deadline.min(requested_at.unwrap_or(Instant::NEVER) + REPORT_DEADLINE);
            let silence = Silence { hop_index: 0, report_at };
            self.handle_circuit_silent(now, circuit, &teardown, Some(silence));
        }
        self.network.defer_replacement(now);
    }

    pub(super) fn handle_silence_retracted(&mut self, now: Instant, id: LinkId) {
        let circuits: Vec<_> = self.network.links.get(id).into_iter().flat_map(Link::circuits).collect();
        circuits.into_iter().for_each(|circuit| self.engine.retract_silence(now, circuit, 0));
    }

    /// Without `silence`, the streams are reported at once.
    fn handle_circuit_silent(
        &mut self,
        now: Instant,
        circuit: CircuitKey,
        teardown: &Teardown,
        silence: Option<Silence>,
    ) {
        let Some(key) = self.circuits.get(circuit).map(|state| state.session) else { return };
        match silence {
            Some(silence) => self.engine.report_silence(now, circuit, teardown, silence),
            None => self.engine.report_failure(now, circuit, teardown, MAX_MEASURED_SILENCE),
        }
        // The answer to the next query says whether other relays have lost this one too.
        self.network.entries.invalidate_statuses(&self.sessions[key].route.site);
        self.prepare_recovery(now, key);
        self.wake_session(key, now);
    }

    /// The circuit stays, and its probe is answered if the connector's link revives.
    fn handle_connector_silent(&mut self, now: Instant, circuit: CircuitKey, silence_ms: u16) {
        let state = &mut self.circuits[circuit];
        let (Some(path), Some(link)) = (state.path.clone(), self.network.links.get(state.link)) else { return };
        let cause = Teardown::reported_by(Reason::ConnectorLinkLost, &path.relays[2]);
        let cause = Teardown { neighbor: Some(path.connector.clone()), silence_ms: silence_ms.into(), ..cause };
        let cause = add_transit_time(link, cause);
        if state.is_ready() {
            state.connector_silent_at = Some(now);
            self.record_teardown(now, Some(&path), &cause);
            let silence = Silence::from_notice(now, CONNECTOR_HOP_INDEX, silence_ms, &cause);
            self.handle_circuit_silent(now, circuit, &cause, Some(silence));
            self.engine.probe_subflow(now, circuit);
        } else if self.sessions[state.session].retries.backoff.failure_count() < LAST_RELAY_ATTEMPT_COUNT {
            // Another last relay or a replica may answer at once. After those have failed, a build waits for its timeout.
            self.handle_circuit_lost(now, circuit, &cause);
        }
    }

    /// The circuit stays until the link between the relays at `hop_index` and before it answers or is closed.
    fn handle_relay_silent(&mut self, now: Instant, circuit: CircuitKey, hop_index: u8, silence_ms: u16) {
        let state = &self.circuits[circuit];
        let (Some(path), Some(link)) = (state.path.clone(), self.network.links.get(state.link)) else { return };
        let [.., reporter, neighbor] = path.relays.get(..=hop_index.into()).unwrap_or_default() else { return };
        let cause = Teardown::reported_by(Reason::RelayLinkLost, reporter);
        let cause = Teardown { neighbor: Some(neighbor.clone()), silence_ms: silence_ms.into(), ..cause };
        let cause = add_transit_time(link, cause);
        if !state.is_ready() {
            return self.handle_circuit_lost(now, circuit, &cause);
        }
        self.record_teardown(now, Some(&path), &cause);
        self.handle_circuit_silent(
            now,
            circuit,
            &cause,
            Some(Silence::from_notice(now, hop_index, silence_ms, &cause)),
        );
    }

    /// Whether a link of the subflow is silent, as far as this client knows.
    pub(super) fn is_subflow_silent(&self, subflow: &Subflow) -> bool {
        let state = &self.circuits[subflow.circuit];
        self.network.is_link_silent(state.link)
            || subflow.has_suspicion()
            || (subflow.is_suspect() && state.connector_silent_at > Some(subflow.answered_at))
    }

    pub(super) fn handle_notice(&mut self, now: Instant, circuit: CircuitKey, notice: Notice) {
        let Some(key) = self.circuits.get(circuit).map(|state| state.session) else { return };
        self.wake_session(key, now);
        let get_relay = |hop_index: u8| self.get_path(circuit)?.relays.get(usize::from(hop_index)).cloned();
        let move_at = now + self.engine.get_idle_delay(now, key, now);
        match notice {
            Notice::ClientSilent | Notice::ClientOverdue => {
                let teardown = Teardown {
                    reporter: get_relay(0),
                    ..self.engine.sessions[key].describe_client_silence(now, notice == Notice::ClientOverdue)
                };
                self.handle_circuit_silent(now, circuit, &teardown, None);
                self.engine.probe_subflow(now, circuit);
            }
            Notice::ConnectorSilent { silence_ms } => self.handle_connector_silent(now, circuit, silence_ms),
            Notice::RelaySilent { hop_index, silence_ms } => {
                self.handle_relay_silent(now, circuit, hop_index, silence_ms)
            }
            Notice::SilenceRetracted { hop_index } => self.engine.retract_silence(now, circuit, hop_index.max(1)),
            Notice::KeepWhileSilent => {}
            Notice::Draining { hop_index: CONNECTOR_HOP_INDEX.. } => self.stop_accepting(now, key),
            Notice::Draining { hop_index } => {
                get_relay(hop_index).iter().for_each(|relay| self.network.record_symptom(now, relay, Symptom::Refused));
                let state = &mut self.circuits[circuit];
                (state.is_draining, state.move_at) = (true, move_at);
                if hop_index == 0 {
                    self.network.retire_entry(self.circuits[circuit].link);
                    self.network.defer_replacement(now);
                }
                self.sessions[key].retries.backoff = Backoff::default();
                self.network.entries.invalidate_statuses(&self.sessions[key].route.site);
            }
            Notice::Overloaded { hop_index } => {
                let relay = get_relay(hop_index);
                relay.iter().for_each(|relay| self.network.record_symptom(now, relay, Symptom::Slow));
                let state = &mut self.circuits[circuit];
                (state.history.shedding_relay, state.move_at) = (relay, move_at);
                state.history.avoidance.set(now + SHED_TIME);
                self.network.entries.invalidate_statuses(&self.sessions[key].route.site);
                self.defer_review(now, key);
            }
        }
    }

    pub(super) fn stop_accepting(&mut self, now: Instant, key: SessionKey) {
        if let Some(connector) = self.engine.sessions[key].peer.clone() {
            self.network.record_symptom(now, &connector, Symptom::Unusable);
        }
        self.reroute_streams(now, key);
    }

    /// Like [`Self::stop_accepting`], until the session works again.
    pub(super) fn suspend_opens(&mut self, now: Instant, key: SessionKey) {
        let state = &self.sessions[key];
        let bypassed_at = state.bypassed_at.or(state.is_accepting.then_some(now));
        self.stop_accepting(now, key);
        self.sessions[key].bypassed_at = bypassed_at;
    }

    /// Ends one build or subflow that has waited too long. Returns when to check again.
    pub(super) fn check_circuits(&mut self, now: Instant, key: SessionKey) -> Instant {
        for build in self.sessions[key].builds.clone() {
            let link = self.circuits[build].link;
            if let Some(teardown) = self.check_build_timeout(now, build) {
                self.handle_circuit_lost(now, build, &teardown);
                return now;
            }
            // On a link that is merely late, only an urgent build cannot afford to wait.
            let is_failing = self.network.is_link_failing(now, link)
                && (self.network.is_link_silent(link) || now >= self.get_urgent_time(now, key));
            // A link whose RTT exceeds the heartbeat's timeout is silent in every round trip.
            let is_reply_due = self.network.links.get(link).is_none_or(|it| it.get_ping_age(now) > it.rtt() * 3 / 2);
            if (is_failing && is_reply_due && self.network.is_online() && !self.network.is_link_queued(now, link))
                || self.is_draining(build)
                || self.network.has_faster_entry(now, link)
            {
                self.remove_circuit(now, build, Reason::Finished);
                self.defer_review(now, key);
            }
        }
        let subflows = &self.engine.sessions[key].subflows;
        // A saturated path that still delivers cells may only be slow. The session's subflows take turns there.
        let delivered_at = subflows.iter().map(Subflow::get_saturated_delivery_time).max().unwrap_or(Instant::ZERO);
        let mut next_deadline = Instant::NEVER;
        for subflow in subflows {
            let (SubflowState::Suspect(since), circuit) = (subflow.state, subflow.circuit) else { continue };
            let is_responsive = self.network.get_health(now, self.circuits[circuit].link) == LinkHealth::Responsive;
            let started_at = if is_responsive { since.max(self.network.get_last_silence()) } else { now };
            // The last relay ends the circuit of a connector that stays silent.
            let silent_at = self.circuits[circuit].connector_silent_at.filter(|&time| time > subflow.answered_at);
            let started_at = silent_at.map_or(started_at, |_| started_at.max(since + CONNECTOR_LINK_TIMEOUT));
            let timeout = SUBFLOW_TIMEOUT + 2 * subflow.rtt();
            let report_at = if subflow.is_reported() { Instant::NEVER } else { started_at + timeout };
            let delivered_at = if self.network.get_overload_start(now).is_none() { delivered_at } else { now };
            let destroy_at = started_at.max(delivered_at.min(since + MAX_SATURATED_DELAY)) + timeout;
            if now >= destroy_at {
                self.handle_circuit_lost(now, circuit, &Teardown::new(Reason::Timeout));
                return now;
            }
            if now >= report_at {
                self.handle_circuit_silent(now, circuit, &Teardown::new(Reason::Timeout), None);
                return now;
            }
            next_deadline = next_deadline.min(report_at).min(destroy_at);
        }
        next_deadline
    }

    pub(super) fn record_build_failure(
        &mut self,
        now: Instant,
        key: SessionKey,
        teardown: &Teardown,
        has_detour: bool,
    ) {
        tracing::debug!(event = "circuit_lost", detail = %teardown);
        // The long backoff of a standby must not delay a move that is already scheduled.
        let is_urgent = self.get_urgent_time(now, key) != Instant::NEVER;
        let has_failed =
            |it: &Subflow| it.is_reported() || self.network.is_link_failing(now, self.circuits[it.circuit].link);
        let has_no_subflow = self.engine.sessions[key].subflows.iter().all(has_failed);
        let target = self.sessions[key].get_target(&self.engine.sessions[key]);
        let is_site_unreachable =
            teardown.reason == Reason::RelayUnreachable && self.network.is_site_unreachable(now, target);
        let SessionState { route, excluded_connectors, .. } = &self.sessions[key];
        // A replica that is attached only to the entry relay has a path from another.
        let has_no_replica = teardown.reason == Reason::SiteOffline
            && !excluded_connectors.is_empty()
            && self.network.get_attached_connectors(&route.site).all(|name| {
                excluded_connectors.contains(name) || self.network.select_last_relays(name).next().is_none()
            });
        let is_full = teardown.reason == Reason::BufferLimit && self.sessions[key].token.is_none();
        let (session, state) = (&self.engine.sessions[key], &mut self.sessions[key]);
        let is_long_outage = session.is_parked() || session.is_closed() || state.predecessor.is_some();
        let demand = match is_long_outage {
            _ if !is_urgent => Demand::Standby,
            // The queries of `request_answers` end this backoff when the connector is back.
            true if state.watch.is_connector_absent() || session.streams.is_empty() => Demand::Dormant,
            true => Demand::LongOutage,
            false if session.outage().is_none() || session.streams.is_empty() => Demand::Open,
            false => Demand::Resumption,
        };
        state.retries.record_failure(
            now,
            (demand, has_detour),
            teardown,
            self.network.jitter.margin(),
            &mut self.network.rng,
        );
        let is_connector_missing = is_site_unreachable
            || matches!(
                teardown.reason,
                Reason::SiteOffline | Reason::ConnectorNotAttached | Reason::ConnectorLinkLost
            );
        if state.token.is_none() && state.predecessor.is_none() {
            // One last relay knows only its own links, and over a slow link two attempts take longer than the timeout.
            let is_final = matches!(teardown.reason, Reason::SiteOffline | Reason::IdentityLimit | Reason::Refused(_))
                || is_site_unreachable
                || (is_full && !has_detour)
                || (is_connector_missing && state.retries.backoff.failure_count() > LAST_RELAY_ATTEMPT_COUNT);
            if is_connector_missing && let Some(end) = self.network.find_silence_end(now, &state.route.site) {
                state.offline_at = state.offline_at.max(Some(end.max(now + SITE_OFFLINE_TIMEOUT)));
            }
            if is_final && (now > *state.offline_at.get_or_insert(now + SITE_OFFLINE_TIMEOUT) || has_no_replica) {
                let reason = if is_connector_missing { Reason::SiteOffline } else { teardown.reason };
                self.fail_requests(now, key, reason);
                self.remove_session(now, key, reason);
            }
        } else if is_connector_missing && has_no_subflow {
            // The connector is probably gone. Its streams wait for the reset rule, and new ones go to a replica.
            self.suspend_opens(now, key);
        } else if !is_urgent {
            self.defer_review(now, key);
        }
    }

    /// Whether a node has refused a new session for lack of memory, and another path may have room.
    fn has_detour(&self, now: Instant, key: SessionKey, teardown: &Teardown) -> bool {
        let (state, is_dialing) = (&self.sessions[key], self.network.links.iter().any(|(_, link)| !link.is_welcomed()));
        // Path selection takes a node that has already failed only as a last resort.
        teardown.reason == Reason::BufferLimit
            && state.token.is_none()
            && state.retries.backoff.failure_count() < FULL_RELAY_ATTEMPT_COUNT
            && teardown.reporter.as_ref().is_some_and(|node| is_dialing || !self.network.health.has_failed(now, node))
    }

    pub(super) fn handle_entry_revived(&mut self, now: Instant, id: LinkId) {
        let circuits: Vec<_> = self.network.links.get(id).into_iter().flat_map(Link::circuits).collect();
        for circuit in circuits {
            let session = self.circuits.get(circuit).and_then(|state| self.engine.sessions.get(state.session));
            if session.and_then(|session| session.find_subflow(circuit)).is_some_and(|subflow| subflow.is_suspect()) {
                self.engine.probe_subflow(now, circuit);
            }
        }
    }
}
