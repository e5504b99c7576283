//! The life of a session: its creation, its lease and its removal.

use std::time::Duration;

use rand::RngExt;
use weir_directory::{Name, path::Path};

use super::{
    Client, Route, TIMEOUT_CHECK_INTERVAL, moves::MovePolicy, network::SiteTarget, observations::ConnectorWatch,
    prebuilds::MIN_PREBUILD_RTT, requests::OpenBackoff, retries::BuildRetries, reviews::ReviewSchedule,
};
use crate::{
    Instant,
    endpoint::{CircuitKey, Session, SessionKey, Subflow, timeouts::RESUME_TIMEOUT},
    link::LinkId,
    wire::{Gossip, HOP_COUNT, Lease, Outcome, Reason},
};

pub(super) struct SessionState {
    pub route: Route,
    pub excluded_connectors: Vec<Name>,
    /// Names the connector's state of this session. It is set by the first complete circuit.
    pub token: Option<u64>,
    /// New streams may join.
    pub is_accepting: bool,
    /// Since when new streams have avoided the session only because it did not work. It takes them again once it does.
    pub bypassed_at: Option<Instant>,
    /// No stream has used the session yet. It has no standby, and ends with its circuit.
    pub is_prebuilt: bool,
    /// As of the last tick. Its link then has fewer heartbeats.
    pub is_quiet: bool,
    /// Circuits that are not subflows yet.
    pub builds: Vec<CircuitKey>,
    pub next_subflow_id: u32,
    pub retries: BuildRetries,
    pub open_backoff: OpenBackoff,
    pub review: ReviewSchedule,
    pub moves: MovePolicy,
    /// When builds that find no connector stop being repeated. The first such build sets it.
    pub offline_at: Option<Instant>,
    pub watch: ConnectorWatch,
    /// When the opens that an outage delays go to a replica.
    pub withdraw_at: Option<Instant>,
    /// The earlier process whose end this session is to tell its connector, and until when it tries.
    pub predecessor: Option<(u64, Instant)>,
    pub created_at: Instant,
    pub last_used_at: Instant,
    pub queued_deadline: Instant,
}

impl SessionState {
    /// No new stream joins again.
    pub fn retire(&mut self) {
        (self.is_accepting, self.bypassed_at) = (false, None);
    }

    pub fn get_target<'a>(&'a self, session: &'a Session) -> SiteTarget<'a> {
        let (site, excluded_connectors) = (&self.route.site, &self.excluded_connectors);
        SiteTarget { site, excluded_connectors, connector: session.peer.as_ref() }
    }
}

impl Client {
    /// Returns `None` if the budget is spent.
    pub(super) fn create_session(
        &mut self,
        now: Instant,
        route: Route,
        excluded_connectors: Vec<Name>,
    ) -> Option<SessionKey> {
        let key = self.engine.create_session(self.network.rng.random(), None, self.engine.create_account())?;
        self.engine.sessions[key].lease = Lease::DEFAULT.limit_to(self.config.roaming_timeout);
        self.routes.entry(route.clone()).or_default().push(key);
        let state = SessionState {
            route,
            excluded_connectors,
            token: None,
            is_accepting: true,
            bypassed_at: None,
            is_prebuilt: false,
            is_quiet: false,
            builds: Vec::new(),
            next_subflow_id: 0,
            retries: BuildRetries::default(),
            open_backoff: OpenBackoff::default(),
            review: ReviewSchedule::default(),
            moves: MovePolicy::default(),
            offline_at: None,
            watch: ConnectorWatch::default(),
            withdraw_at: None,
            predecessor: None,
            created_at: now,
            last_used_at: now,
            queued_deadline: Instant::NEVER,
        };
        self.sessions.insert(key, state);
        self.wake_session(key, now);
        if self.sessions.len() == 1 {
            self.network.request_tick();
        }
        Some(key)
    }

    /// A stream has waited for the first circuit of a session.
    pub(super) fn prebuild_sessions(&mut self, now: Instant, rtt: Duration) {
        if !self.config.prebuilt_circuits || rtt < MIN_PREBUILD_RTT || self.network.attempts.is_congested(now) {
            return;
        }
        for site in self.site_history.list_likely_sites(&self.network.directory, &self.groups) {
            let route = Route { site, isolation_key: 0 };
            if self.routes.keys().all(|other| other.site != route.site)
                && let Some(key) = self.create_session(now, route, Vec::new())
            {
                self.sessions[key].is_prebuilt = true;
            }
        }
    }

    /// Resets the session's streams and destroys its circuits.
    pub(super) fn remove_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        let Some(state) = self.sessions.remove(key) else { return };
        self.is_record_changed = true;
        let subflows: Vec<_> = self.engine.sessions[key].subflows.iter().map(|subflow| subflow.circuit).collect();
        self.engine.remove_session(now, key, reason);
        for circuit in state.builds.into_iter().chain(subflows) {
            self.remove_circuit(now, circuit, Reason::Finished);
        }
        if let Some(keys) = self.routes.get_mut(&state.route) {
            keys.retain(|&other| other != key);
            if keys.is_empty() {
                self.routes.remove(&state.route);
            }
        }
        self.pings.fail_session(key, reason);
    }

    /// Gives up a session whose connector cannot be reached. Streams of which no byte has left start again.
    pub(super) fn abandon_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        self.withdraw_opens(now, key);
        self.remove_session(now, key, reason);
    }

    /// Frees circuits when the identity's limit is near, by removing the older half of the sessions without streams.
    pub(super) fn remove_idle_sessions(&mut self, now: Instant, spared: SessionKey) {
        let is_idle = |key: SessionKey| {
            let session = &self.engine.sessions[key];
            key != spared
                && session.streams.is_empty()
                && session.next_stream_index > 0
                && !session.has_undelivered_data()
        };
        let mut idle: Vec<_> =
            self.sessions.iter().filter(|(key, _)| is_idle(*key)).map(|(key, it)| (it.last_used_at, key)).collect();
        // A `Destroy` would discard an `End` that is queued on the way. One that left as an answer has asked for no reply.
        for (_, key) in
            idle.extract_if(.., |(_, key)| self.engine.sessions[*key].has_unacknowledged_end()).collect::<Vec<_>>()
        {
            let circuit = self.engine.sessions[key].preferred().map(|subflow| subflow.circuit);
            circuit.into_iter().for_each(|circuit| self.engine.probe_subflow(now, circuit));
        }
        idle.sort_unstable();
        idle.truncate(idle.len().div_ceil(2));
        idle.into_iter().for_each(|(_, key)| self.remove_session(now, key, Reason::Finished));
    }

    /// Counts the sessions whose connector may not have a stream's last signal, such as its `End`. A closed session is
    /// left out, because its connector has been unreachable for too long.
    pub fn count_unacknowledged_sessions(&self) -> usize {
        let sessions = self.engine.sessions.values().filter(|session| !session.is_closed());
        sessions.filter(|session| !session.streams.is_empty() || session.has_unacknowledged_stream_signals()).count()
    }

    pub(super) fn record_session_use(&mut self, now: Instant) {
        let used = self.sessions.iter_mut().filter(|(key, _)| !self.engine.sessions[*key].streams.is_empty());
        used.for_each(|(_, state)| state.last_used_at = now);
        self.pings.select_sessions().for_each(|key| self.sessions[key].last_used_at = now);
    }

    pub(super) fn wake_session(&mut self, key: SessionKey, time: Instant) {
        if let Some(state) = self.sessions.get_mut(key) {
            self.session_timers.schedule(key, &mut state.queued_deadline, time);
        }
    }

    pub(super) fn get_path(&self, circuit: CircuitKey) -> Option<&Path> {
        self.circuits.get(circuit)?.path.as_ref()
    }

    /// Returns the path of the session's subflow at `index`, where 0 is the preferred one.
    pub(super) fn get_subflow_path(&self, key: SessionKey, index: usize) -> Option<&Path> {
        self.get_path(self.engine.sessions.get(key)?.subflows.get(index)?.circuit)
    }

    /// Takes the session's next steps, and arms its timer for the one after.
    pub(super) fn maintain_session(&mut self, now: Instant, key: SessionKey) {
        let steps: [fn(&mut Self, Instant, SessionKey) -> Instant; _] = [
            Self::review_lease,
            Self::review_opens,
            |Self { sessions, engine, requests, network, .. }: &mut Self, now, key| match sessions[key].token {
                None => {
                    let rtt = network.links.iter().filter_map(|(_, link)| link.min_rtt()).min().unwrap_or_default();
                    sessions[key].open_backoff.shed_opens(now, engine, requests, key, HOP_COUNT as u32 * rtt)
                }
                Some(_) => Instant::NEVER,
            },
            |client: &mut Self, now, key| client.endorsements.review_session(now, &mut client.engine, key),
            Self::check_circuits,
            Self::select_preferred,
            Self::plan_builds,
        ];
        for step in steps {
            if self.sessions.contains_key(key) {
                let time = step(self, now, key);
                self.wake_session(key, time.max(now + Duration::from_micros(1)));
            }
        }
    }

    /// A session that works again replaces those that its outage has caused. Otherwise each outage would add a session
    /// and its circuits, for as long as one old stream lives.
    fn review_bypass(&mut self, now: Instant, key: SessionKey) {
        let (session, state) = (&self.engine.sessions[key], &mut self.sessions[key]);
        if session.outage().is_some() || session.subflows.iter().all(Subflow::is_reported) {
            state.bypassed_at = state.bypassed_at.or((state.is_accepting && state.token.is_some()).then_some(now));
        } else if let Some(bypassed_at) = state.bypassed_at.take()
            && !session.streams.is_empty()
        {
            state.is_accepting = true;
            for other in self.routes[&state.route].clone() {
                if other != key && self.sessions[other].created_at >= bypassed_at {
                    self.sessions[other].retire();
                    self.wake_session(other, now);
                }
            }
        }
    }

    /// Removes a session that nothing waits for, and applies the reset rule to one in an outage.
    fn review_lease(&mut self, now: Instant, key: SessionKey) -> Instant {
        self.review_bypass(now, key);
        let (session, state) = (&self.engine.sessions[key], &mut self.sessions[key]);
        let is_awaited = session.is_awaited(now) || state.predecessor.is_some_and(|(_, until)| now < until);
        if is_awaited {
            state.last_used_at = now;
        }
        // A session that is not working keeps trying only while something waits for it.
        let is_reusable = !session.subflows.is_empty() && state.is_accepting;
        let idle_at = state.last_used_at + if is_reusable { self.config.idle_circuit_timeout } else { RESUME_TIMEOUT };
        // The wait ends when the suspect subflow answers or is removed. The lease bounds an outage that follows.
        let idle_at = if now > idle_at && session.is_end_in_transit() { now + TIMEOUT_CHECK_INTERVAL } else { idle_at };
        let has_failed = session.outage().is_some() || state.retries.backoff.failure_count() > 0;
        if now > idle_at || (state.is_prebuilt && has_failed) || (session.is_closed() && !is_awaited) {
            self.remove_session(now, key, Reason::Timeout);
            return Instant::NEVER;
        }
        if session.outage().is_none() {
            state.watch.clear_outage();
            return idle_at;
        }
        let observations = state.watch.collect_observations(now, &mut self.network, &self.relay_reports, session);
        match self.engine.review_outage(now, key, &observations) {
            Ok(review_at) => {
                let (session, has_build) = ((&*self.engine.sessions[key], &state.route.site), !state.builds.is_empty());
                let (network, reports) = (&mut self.network, &self.relay_reports);
                let poll_at = state.watch.request_answers(now, network, reports, session, has_build);
                let poll_at = poll_at.min(state.watch.request_evidence(now, network, reports, session, &observations));
                review_at.min(idle_at).min(poll_at)
            }
            Err(reason) => {
                self.close_session(now, key, reason);
                now
            }
        }
    }

    /// Resets the session's streams. Those of which no byte has left start again.
    fn close_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        self.withdraw_opens(now, key);
        self.sessions[key].retire();
        let session = &mut self.engine.sessions[key];
        let has_connector_state = !matches!(reason, Reason::StreamUnknown | Reason::Refused(_));
        let is_awaited = !session.streams.is_empty() || session.has_unacknowledged_end();
        if session.is_closed() || !is_awaited || !has_connector_state {
            return self.remove_session(now, key, reason);
        }
        session.state.close();
        for stream in self.engine.get_stream_keys(key) {
            self.engine.end_stream(now, stream, Outcome::Reset(reason));
        }
        self.pings.fail_session(key, reason);
    }

    /// Passes an answer of the entry relay of `link` to the sessions in an outage.
    pub(super) fn record_observations(&mut self, now: Instant, link: LinkId, answer: &Gossip) {
        self.relay_reports.record_answer(now, &self.network, link, answer);
        let sites = self.network.entries.list_queried_sites(link);
        for (key, state) in self.sessions.iter_mut().filter(|(key, _)| self.engine.sessions[*key].outage().is_some()) {
            let (session, mut watch) = (&self.engine.sessions[key], std::mem::take(&mut state.watch));
            if sites.contains(&state.route.site)
                && watch.record_answer(now, &self.network, (link, answer), session, state.get_target(session))
            {
                state.retries.backoff = Default::default();
            }
            state.watch = watch;
            self.session_timers.schedule(key, &mut state.queued_deadline, now);
        }
    }

    /// Sessions that nothing waits for ask again a little later, since all of the site's clients are notified at once.
    pub(super) fn handle_notification(&mut self, now: Instant, link: LinkId) {
        for (key, state) in self.sessions.iter_mut().filter(|(_, it)| it.watch.subscribed_links.contains(&link)) {
            let is_awaited = self.engine.sessions[key].has_undelivered_data();
            let poll_at = now + if is_awaited { Duration::ZERO } else { self.engine.get_idle_delay(now, key, now) };
            state.watch.end_subscription(link, poll_at);
            self.session_timers.schedule(key, &mut state.queued_deadline, poll_at);
        }
        self.network.entries.invalidate_link(link);
        if self.network.lookups.is_subscribed {
            self.network.entries.request_directory(link);
            self.network.request_tick();
        }
    }
}
