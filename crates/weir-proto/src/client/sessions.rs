//! The life of a session: its creation, its expiry and its removal.

use std::time::Duration;

use rand::RngExt;
use weir_directory::{AdmissionError, Name, path::Path};

use super::{Client, Route, copies::CopyPolicy, degradation::DegradedPeriod, moves::MoveHistory, planning::Review};
use crate::{
    Instant,
    endpoint::{
        CircuitKey, SessionKey,
        expiry::{MAX_IDLE_HOLD, RECONNECT_TIMEOUT, RESUME_TIMEOUT, get_roaming_hold},
    },
    time::Backoff,
    wire::{HOP_COUNT, Outcome, Reason},
};

/// For the reply to a handshake that reached the connector just in time. It is what `RESUME_TIMEOUT` and the poll
/// interval leave of the promised 5 s.
const REPLY_MARGIN: Duration = Duration::from_millis(450);

pub(super) struct SessionState {
    pub route: Route,
    pub excluded_connectors: Vec<Name>,
    /// Names the connector's state of this session. It is set by the first complete circuit.
    pub token: Option<u64>,
    /// New streams may join.
    pub is_accepting: bool,
    /// Circuits that are not subflows yet.
    pub builds: Vec<CircuitKey>,
    pub next_subflow_id: u32,
    /// Spaces builds after failed ones.
    pub backoff: Backoff,
    /// Until when the last build around suspect subflows counts as recent.
    pub bypass_expires_at: Instant,
    pub degraded_period: DegradedPeriod,
    pub review: Review,
    pub moves: MoveHistory,
    pub copies: CopyPolicy,
    /// When builds that find no connector stop being repeated. The first such build sets it.
    pub offline_at: Option<Instant>,
    /// When a teardown last said that the connector is gone or refuses the session.
    pub connector_lost_at: Option<Instant>,
    /// When an outage reset the streams. The session stays for `RECONNECT_TIMEOUT`, to tell a connector that holds them.
    pub expired_at: Option<Instant>,
    pub created_at: Instant,
    pub last_used_at: Instant,
    pub queued_deadline: Instant,
}

impl Client {
    /// Returns `None` if the budget is spent.
    pub(super) fn create_session(
        &mut self,
        now: Instant,
        route: Route,
        excluded_connectors: Vec<Name>,
    ) -> Option<SessionKey> {
        let key = self.engine.create_session(self.rng.random(), None, self.engine.create_account())?;
        self.routes.entry(route.clone()).or_default().push(key);
        let state = SessionState {
            route,
            excluded_connectors,
            token: None,
            is_accepting: true,
            builds: Vec::new(),
            next_subflow_id: 0,
            backoff: Backoff::default(),
            bypass_expires_at: Instant::ZERO,
            degraded_period: DegradedPeriod::default(),
            review: Review::default(),
            moves: MoveHistory::default(),
            copies: CopyPolicy::default(),
            offline_at: None,
            connector_lost_at: None,
            expired_at: None,
            created_at: now,
            last_used_at: now,
            queued_deadline: Instant::NEVER,
        };
        self.sessions.insert(key, state);
        self.wake_session(key, now);
        if self.sessions.len() == 1 {
            self.request_tick();
        }
        Some(key)
    }

    /// Resets the session's streams and destroys its circuits.
    pub(super) fn remove_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        let Some(state) = self.sessions.remove(key) else { return };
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
        self.fail_pings(key, reason);
    }

    /// Gives up a session whose connector cannot be reached. Streams that no service can have seen start again.
    pub(super) fn abandon_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        self.reroute_streams(now, key);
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
                && !session.has_signals_in_transit(now)
        };
        let mut idle: Vec<_> =
            self.sessions.iter().filter(|(key, _)| is_idle(*key)).map(|(key, it)| (it.last_used_at, key)).collect();
        idle.sort_unstable();
        idle.truncate(idle.len().div_ceil(2));
        idle.into_iter().for_each(|(_, key)| self.remove_session(now, key, Reason::Finished));
    }

    /// Counts the sessions whose connector may not have a stream's last signal, such as its `End`. An expired session is
    /// left out, because its connector has been unreachable for the whole hold.
    pub fn count_unacknowledged_sessions(&self) -> usize {
        let unexpired = self.sessions.iter().filter(|(_, state)| state.expired_at.is_none());
        let sessions = unexpired.map(|(key, _)| &self.engine.sessions[key]);
        sessions.filter(|session| !session.streams.is_empty() || session.has_unacknowledged_stream_signals()).count()
    }

    pub(super) fn record_session_use(&mut self, now: Instant) {
        let used = self.sessions.iter_mut().filter(|(key, _)| !self.engine.sessions[*key].streams.is_empty());
        used.for_each(|(_, state)| state.last_used_at = now);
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
        let steps = [Self::check_expiry, Self::check_circuits, Self::select_preferred, Self::plan_builds];
        for step in steps {
            if self.sessions.contains_key(key) {
                let time = step(self, now, key);
                self.wake_session(key, time.max(now + Duration::from_micros(1)));
            }
        }
    }

    fn check_expiry(&mut self, now: Instant, key: SessionKey) -> Instant {
        if let Some(expired_at) = self.sessions[key].expired_at {
            // A circuit that works may need longer for the data that precedes an `End`.
            let session = &self.engine.sessions[key];
            let removed_at = expired_at + if session.outage.is_some() { RECONNECT_TIMEOUT } else { MAX_IDLE_HOLD };
            if now >= removed_at || !session.is_awaited(now) {
                self.remove_session(now, key, Reason::Timeout);
            }
            return removed_at;
        }
        self.poll_lost_connector(now, key);
        self.check_degraded_relays(now, key);
        let (is_path_expected, reconnects_until) =
            (self.is_path_expected(now, key), self.get_reconnect_deadline(now, key));
        let (session, state) = (&mut self.engine.sessions[key], &mut self.sessions[key]);
        if session.is_awaited(now) {
            state.last_used_at = now;
        }
        // A session that is not working keeps trying only while something waits for it.
        let is_reusable = !session.subflows.is_empty() && state.is_accepting;
        let idle_at = state.last_used_at + if is_reusable { self.config.idle_circuit_timeout } else { RESUME_TIMEOUT };
        if now > idle_at {
            self.remove_session(now, key, Reason::Timeout);
            return Instant::NEVER;
        }
        let Some(outage) = &mut session.outage else { return idle_at };
        if is_path_expected {
            outage.path_expected_at = self.poll_timer.get_next_time(now);
        }
        let (expires_at, reason) =
            (outage.get_expiry_time(self.config.roaming_timeout).max(reconnects_until), outage.cause.reason);
        let deadline = outage.failed_at + outage.hold;
        if session.subflows.is_empty() && self.refusal() == Some(AdmissionError::Revoked) {
            self.abandon_session(now, key, Reason::Refused(AdmissionError::Revoked));
        } else if now >= expires_at {
            self.expire_session(now, key, reason);
        }
        expires_at.min(self.poll_timer.get_next_time(now).max(deadline))
    }

    /// Resets the streams of a session that has no path. Those that no service can have seen start again.
    fn expire_session(&mut self, now: Instant, key: SessionKey, reason: Reason) {
        self.reroute_streams(now, key);
        if self.engine.sessions[key].streams.is_empty() {
            return self.remove_session(now, key, reason);
        }
        for stream in self.engine.get_stream_keys(key) {
            self.engine.end_stream(now, stream, Outcome::Reset(reason));
        }
        self.fail_pings(key, reason);
        self.sessions[key].expired_at = Some(now);
    }

    /// Returns until when no evidence resets the session, because this client has been offline during its outage.
    fn get_reconnect_deadline(&self, now: Instant, key: SessionKey) -> Instant {
        let Some(outage) = &self.engine.sessions[key].outage else { return Instant::ZERO };
        let resumed_at = Some(self.resumed_at).filter(|&time| time > self.sessions[key].created_at);
        let offline_at = self.get_offline_time(now).max(resumed_at.unwrap_or(Instant::ZERO));
        if offline_at < outage.failed_at {
            return Instant::ZERO;
        }
        (offline_at + RECONNECT_TIMEOUT).min(outage.failed_at + get_roaming_hold(self.config.roaming_timeout))
    }

    /// Whether a path may exist. Evidence to the contrary waits for the subflows and the last hop that may yet answer,
    /// and until a client that has been offline has had the time to replace its circuits. That time does not extend the
    /// hold for a lost connector, which no new circuit reaches.
    fn is_path_expected(&self, now: Instant, key: SessionKey) -> bool {
        let session = &self.engine.sessions[key];
        let Some(outage) = &session.outage else { return true };
        let is_awaited =
            !session.streams.is_empty() || (session.is_awaited(now) && now < outage.failed_at + MAX_IDLE_HOLD);
        let awaits_connector = |&build: &CircuitKey| self.engine.circuits[build].layers.len() == HOP_COUNT - 1;
        session.subflows.iter().any(|subflow| !self.is_link_failing(now, self.circuits[subflow.circuit].link))
            || (now < outage.failed_at + outage.hold + REPLY_MARGIN
                && self.sessions[key].builds.iter().any(awaits_connector))
            || (now < self.get_reconnect_deadline(now, key) && !self.is_connector_lost(now, key))
            || (is_awaited && !self.is_path_ruled_out(now, key))
    }
}
