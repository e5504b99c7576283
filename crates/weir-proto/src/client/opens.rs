//! Keeps an `Open` repeatable for as long as that is safe.
//!
//! The bytes that have left with it may have reached the service. So it waits while its session is in doubt, and
//! afterwards only the connector can say that they never arrived. An `Open` that no byte has followed can be withdrawn
//! and repeated, which shows the service at most an empty connection.

use std::time::Duration;

use super::Client;
use crate::{
    Instant,
    endpoint::{Phase, SessionKey, StreamKey, Subflow, timeouts::RESUME_TIMEOUT},
    wire::{EndedSession, Reason},
};

/// How long an answer shows that the connector lives, beyond two round trips. The absence of a teardown does not, since a
/// hung connector is reported only after 3 s, and a client with a new address misses the report.
const ANSWER_LIFETIME: Duration = Duration::from_secs(5);

impl Client {
    /// Attaches the stream, and holds its `Open` unless a subflow is known to work and the connector is confirmed.
    /// Returns whether the session is
    /// interrupted or in doubt for another reason than having been idle.
    pub(super) fn attach_stream(&mut self, now: Instant, stream: StreamKey, key: SessionKey) -> bool {
        let session = &self.engine.sessions[key];
        let is_unproven = |since: Instant| {
            let is_doubtful = |subflow: &Subflow| {
                subflow.is_suspect() || subflow.answered_at.max(self.circuits[subflow.circuit].stage_started_at) < since
            };
            // Without subflows nothing leaves before a handshake.
            !session.subflows.is_empty() && (session.outage().is_some() || session.subflows.iter().all(is_doubtful))
        };
        let is_doubtful = is_unproven(self.network.resumed_at);
        // `Open`s must leave in the order of their indexes.
        let is_held =
            self.has_held_opens(key) || is_doubtful || is_unproven(now - (ANSWER_LIFETIME + 2 * session.rtt()));
        let is_held = is_held || !self.endorsements.is_confirmed(now, session);
        self.engine.streams[stream].is_open_held = is_held;
        self.engine.attach_stream(now, stream, key, session.next_stream_index);
        if is_held {
            self.probe_session(now, key);
        }
        is_doubtful
    }

    /// An answer releases the held `Open`s.
    pub(super) fn probe_session(&mut self, now: Instant, key: SessionKey) {
        for circuit in self.engine.sessions[key].subflows.iter().map(|subflow| subflow.circuit).collect::<Vec<_>>() {
            self.engine.probe_subflow(now, circuit);
            self.network.links.check_liveness(now, self.circuits[circuit].link);
            self.wake_session(key, now);
        }
    }

    pub(super) fn has_held_opens(&self, key: SessionKey) -> bool {
        self.engine.sessions[key].streams.values().next_back().is_some_and(|&it| self.engine.streams[it].is_open_held)
    }

    /// The connector has answered on one of the session's circuits.
    pub(super) fn release_opens(&mut self, now: Instant, key: SessionKey) {
        if self.engine.sessions.get(key).is_none_or(|it| it.outage().is_some())
            || !self.has_held_opens(key)
            || !self.endorsements.is_confirmed(now, &self.engine.sessions[key])
        {
            return;
        }
        for stream in self.engine.get_stream_keys(key) {
            if std::mem::take(&mut self.engine.streams[stream].is_open_held) {
                self.engine.schedule_stream(now, stream);
            }
        }
    }

    fn is_repeatable(&self, key: StreamKey) -> bool {
        let stream = &self.engine.streams[key];
        matches!(stream.phase, Phase::Unsent | Phase::Opening)
            && !stream.send.has_sent_data()
            && self.requests.contains_key(key)
    }

    /// Closes a failed session to new streams, and moves away the unanswered ones of which no byte has left.
    pub(super) fn withdraw_opens(&mut self, now: Instant, key: SessionKey) {
        self.sessions[key].is_accepting = false;
        for stream in self.engine.get_stream_keys(key) {
            if self.is_repeatable(stream) {
                let (index, phase) = (self.engine.streams[stream].id.index, self.engine.streams[stream].phase);
                self.engine.restart_stream(now, stream);
                // If the session resumes, the connector must release the service's connection.
                if phase == Phase::Opening {
                    let _ = self.engine.send_refusal(now, key, index, Reason::OpenWithdrawn);
                }
                self.route_stream(now, stream);
            }
        }
    }

    /// Sends an interrupted session's repeatable opens to a replica: at once if relays have lost only its connector,
    /// and otherwise when it has failed to resume although relays answer. Returns when to check again.
    pub(super) fn review_opens(&mut self, now: Instant, key: SessionKey) -> Instant {
        let (session, state) = (&self.engine.sessions[key], &self.sessions[key]);
        let has_alternative = session.outage().is_some()
            && self.network.is_online()
            && session.streams.values().any(|&stream| self.is_repeatable(stream))
            && self.network.get_attached_connectors(&state.route.site).any(|name| Some(name) != session.peer.as_ref());
        let state = &mut self.sessions[key];
        state.withdraw_at = has_alternative.then(|| state.withdraw_at.unwrap_or(now + RESUME_TIMEOUT));
        match state.withdraw_at {
            Some(time) if now >= time || state.watch.is_replica_only() => {
                self.suspend_opens(now, key);
                self.withdraw_opens(now, key);
                Instant::NEVER
            }
            time => time.unwrap_or(Instant::NEVER),
        }
    }

    /// Moves the streams whose `Open` had not reached the connector when it ended the session.
    pub(super) fn restart_lost_opens(&mut self, now: Instant, key: SessionKey, ended: EndedSession) {
        if self.sessions[key].token != Some(ended.token) {
            return;
        }
        self.sessions[key].retire();
        let streams = self.engine.sessions[key].streams.range(ended.stream_limit..).map(|(_, &stream)| stream);
        let is_opening =
            |&it: &StreamKey| self.engine.streams[it].phase == Phase::Opening && self.requests.contains_key(it);
        streams.filter(is_opening).collect::<Vec<_>>().into_iter().for_each(|stream| self.restart_stream(now, stream));
    }
}
