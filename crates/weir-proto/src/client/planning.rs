//! Starts the builds that streams wait for, and races them when they stall.

use std::time::Duration;

use weir_directory::{Name, path::PathModel};

use super::{Client, TIMEOUT_CHECK_INTERVAL, budget::Priority, moves::MIN_BYPASS_DELAY, risk::SUSPECT_OVERLAP};
use crate::{
    Instant,
    endpoint::{MAX_SUBFLOW_COUNT, SessionKey, Subflow, SubflowState, timeouts::RESUME_TIMEOUT},
    link::LinkId,
    wire::Teardown,
};

/// How often the statuses of a site without connectors are requested while streams wait for it.
const OFFLINE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_BYPASS_DELAY: Duration = Duration::from_secs(1);
const BYPASS_MEMORY: Duration = Duration::from_secs(10);
/// Each starts only when the one before it has stalled. Two degraded relays can hold up several.
const MAX_URGENT_BUILD_COUNT: usize = 4;

impl Client {
    /// Returns since when the session has needed a new circuit at once, because none of its subflows can carry it.
    pub(super) fn get_urgent_time(&self, now: Instant, key: SessionKey) -> Instant {
        let delay = if self.engine.sessions[key].is_in_use(now) || self.has_held_opens(key) {
            MIN_BYPASS_DELAY
        } else {
            IDLE_BYPASS_DELAY
        };
        let overload_end = self.engine.sessions[key].get_overload_end();
        let is_interrupted = self.engine.sessions[key].outage().is_some();
        let crosses_failed_relay = |subflow: &Subflow| {
            let worked_at = self.circuits[subflow.circuit].stage_started_at.max(subflow.answered_at);
            let mut relays = self.get_path(subflow.circuit).into_iter().flat_map(|path| &path.relays);
            relays
                .any(|relay| self.network.health.has_gone_silent_since(now, relay, worked_at.max(now - RESUME_TIMEOUT)))
        };
        let is_degraded = self.sessions[key].retries.allows_bypass(now) && self.is_session_degraded(now, key);
        let get_time = |subflow: &Subflow| match subflow.state {
            _ if self.is_draining(subflow.circuit) => self.circuits[subflow.circuit].move_at,
            _ if subflow.is_reported() || self.network.is_link_failing(now, self.circuits[subflow.circuit].link) => {
                Instant::ZERO
            }
            _ if is_interrupted && crosses_failed_relay(subflow) => Instant::ZERO,
            _ if is_degraded => overload_end,
            SubflowState::Suspect(since) => (since + subflow.rtt().max(delay)).max(overload_end),
            SubflowState::Ready => Instant::NEVER,
        };
        self.engine.sessions[key].subflows.iter().map(get_time).max().unwrap_or(Instant::ZERO)
    }

    /// Starts the build that the session needs next, if any. Returns when to decide again.
    pub(super) fn plan_builds(&mut self, now: Instant, key: SessionKey) -> Instant {
        if self.sessions[key].watch.is_awaiting_connector(&self.network) {
            // Its streams wait for the reset rule, and new ones go to a replica.
            if self.sessions[key].is_accepting {
                self.suspend_opens(now, key);
            }
            return if self.sessions[key].builds.is_empty() { Instant::NEVER } else { now + TIMEOUT_CHECK_INTERVAL };
        }
        if self.is_session_degraded(now, key) {
            self.sessions[key].retries.record_degradation(now);
        }
        // For a further one, the connector would destroy a subflow that is only late, and that the session may move to.
        let may_work =
            |it: &&Subflow| !it.is_reported() && !self.network.is_link_failing(now, self.circuits[it.circuit].link);
        if self.engine.sessions[key].subflows.iter().filter(may_work).count() + self.sessions[key].builds.len()
            >= MAX_SUBFLOW_COUNT
        {
            return self.network.jitter.get_poll_time(now);
        }
        let urgent_at = self.get_urgent_time(now, key);
        if now >= urgent_at {
            self.start_urgent_build(now, key, urgent_at);
            // Each event of a link wakes all sessions.
            return if self.network.is_online() {
                self.network.jitter.get_poll_time(now)
            } else {
                now + TIMEOUT_CHECK_INTERVAL
            };
        }
        urgent_at.min(self.continue_review(now, key))
    }

    fn start_urgent_build(&mut self, now: Instant, key: SessionKey, urgent_at: Instant) {
        let (state, session) = (&self.sessions[key], &self.engine.sessions[key]);
        // Only the first build of a session that has no working circuit is free.
        let is_additional = !state.builds.is_empty() || (session.outage().is_none() && state.token.is_some());
        let has_token = now >= self.network.attempts.get_ready_time(now, Priority::Urgent);
        // Two builds of a new session could reach different connectors.
        let is_first_pending = state.token.is_none() && !state.builds.is_empty();
        // A further circuit would wait in the same queue.
        let mut circuits = session.subflows.iter().map(|it| it.circuit).chain(state.builds.iter().copied());
        let has_queued_circuit =
            circuits.any(|it| !self.is_draining(it) && self.network.is_link_queued(now, self.circuits[it].link));
        if !state.retries.backoff.is_due(now)
            || has_queued_circuit
            || !self.can_start_build(true)
            || is_first_pending
            || self.engine.is_rebuild_deferred(now, key)
            || (is_additional && !has_token)
        {
            return;
        }
        // A stalled build goes on beside the new one, because its relay may only be busy.
        let mut pending = state.builds.last().copied();
        if let Some(build) = pending.take_if(|build| self.is_build_stalled(now, *build)) {
            self.record_stall(now, build);
        }
        let state = &self.sessions[key];
        if pending.is_some() && state.builds.len() == 1 && state.retries.backoff.failure_count() == 0 {
            return;
        }
        let (mut rng, model) = (self.network.fork_rng(), self.create_urgent_model(now, key));
        let Some(link) = self.network.select_entry(now, &model) else { return };
        let pinned = self.engine.sessions[key].peer.as_ref().zip(self.network.links.get(link));
        let detours = pinned.map(|(connector, it)| self.network.list_detour_entries(now, &it.peer().name, connector));
        let detours = detours.unwrap_or_default();
        let link = self.network.select_entry_among(now, &model, |relay| detours.contains(&relay)).unwrap_or(link);
        let get_overlap =
            |id| self.network.links.get(id).map_or(0, |it| model.rate_entry(&it.peer().name).risk.failure_overlap);
        let is_outdone = pending
            .is_none_or(|it| get_overlap(self.circuits[it].link) >= get_overlap(link).saturating_add(SUSPECT_OVERLAP));
        // Even the best entry relay may be the cause. No build waits for another, since it may not be.
        let may_dial = has_token && !self.network.attempts.is_congested(now);
        let better_entry = may_dial.then(|| {
            self.network.select_detour_dial(now, &detours, &mut rng).or_else(|| {
                (get_overlap(link) >= SUSPECT_OVERLAP)
                    .then(|| self.network.find_better_entry(now, &model, link, &mut rng))?
            })
        });
        let better_entry = better_entry.flatten();
        drop(model);
        // If this client's own network is down, the subflows that it has will be the first to work again.
        let is_heard = self
            .network
            .links
            .get(link)
            .is_some_and(|link| link.last_received_at() + link.rtt() >= urgent_at && !link.is_overdue(now));
        if self.network.entries.is_retiring(link) || (!self.engine.sessions[key].subflows.is_empty() && !is_heard) {
            return self.network.links.check_liveness(now, link);
        }
        // A session that has a connector never polls, because its streams have no round trip to spare.
        if self.engine.sessions[key].peer.is_none() && self.network.is_site_offline(now, &self.sessions[key].route.site)
        {
            return self.poll_offline_site(now, key, link);
        }
        if let Some(name) = better_entry.filter(|name| !self.network.is_awaiting_welcome(name)) {
            self.network.request_entry(now, &name);
        }
        if !is_outdone || self.sessions[key].builds.len() >= MAX_URGENT_BUILD_COUNT {
            return;
        }
        self.record_bypass(now, key);
        if is_additional {
            self.spend_session_token(now, Priority::Urgent);
        }
        if let Err(reason) = self.start_build(now, key, link, None) {
            self.record_build_failure(now, key, &Teardown::new(reason), false);
        }
    }

    /// One attempt by each session costs as much as one dial, since a failure may affect all of them at once.
    pub(super) fn spend_session_token(&mut self, now: Instant, priority: Priority) {
        self.network.attempts.spend_tokens(
            now,
            priority,
            1.0 / self.sessions.len().max(1) as f64,
            &mut self.network.rng,
        );
    }

    fn record_bypass(&mut self, now: Instant, key: SessionKey) {
        let session = &self.engine.sessions[key];
        let is_degraded = self.is_session_degraded(now, key);
        if !session.is_in_use(now) || !(is_degraded || session.subflows.iter().any(Subflow::is_suspect)) {
            return;
        }
        // An alternative that answers now and then must not displace the new circuit.
        for subflow in session.subflows[1..].iter().filter(|it| is_degraded || it.is_suspect()) {
            self.circuits[subflow.circuit].history.avoidance.extend_to(now + BYPASS_MEMORY);
        }
    }

    /// Lists the relays of each late subflow of the session, and those that each stalled build has reached.
    fn list_late_circuits(&self, now: Instant, key: SessionKey) -> Vec<&[Name]> {
        let late = self.list_conditions(now, key).into_iter().filter(|it| it.is_suspect() || it.is_degraded());
        let stalled = self.sessions[key].builds.iter().filter(|&&build| self.circuits[build].is_stalled);
        let get_reached =
            |&build| Some(&self.get_path(build)?.relays[..3.min(self.engine.circuits[build].layers.len() + 1)]);
        late.map(|it| it.relays).chain(stalled.filter_map(get_reached)).collect()
    }

    /// The session's subflows may all have failed with one relay or region.
    pub(super) fn create_urgent_model(&self, now: Instant, key: SessionKey) -> PathModel<'_> {
        let session = &self.engine.sessions[key];
        let failing = session.subflows.iter().filter(|subflow| !self.is_draining(subflow.circuit));
        let others = failing.filter_map(|subflow| self.get_path(subflow.circuit)).collect();
        let view = self.network.create_risk_view(now, Some(self.list_late_circuits(now, key)));
        PathModel::new(&self.network.directory, &self.network.statuses, others, true, move |entry, relay| {
            view.rate_relay(entry, relay)
        })
    }

    /// Replaces a build that would cost the entry relay a handshake. All sessions to the site share the query.
    fn poll_offline_site(&mut self, now: Instant, key: SessionKey, link: LinkId) {
        let site = &self.sessions[key].route.site;
        self.network.entries.request_statuses(now, link, site, OFFLINE_POLL_INTERVAL);
        if self.network.entries.is_awaiting_statuses(link, site) {
            self.network.links.check_liveness(now, link);
        } else {
            let reason = self.network.record_offline_site(now, &site.clone());
            self.network.entries.record_build_failure(now, link);
            self.record_build_failure(now, key, &Teardown::new(reason), false);
        }
    }
}
