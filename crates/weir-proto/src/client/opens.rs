//! Keeps an `Open` repeatable for as long as that is safe.
//!
//! Once it has left, the service may have accepted it. So it waits while its session is in doubt, and afterwards only the
//! connector can say that it never arrived.

use super::Client;
use crate::{
    Instant,
    endpoint::{Phase, SessionKey, StreamKey, Subflow},
    wire::EndedSession,
};

impl Client {
    /// Attaches the stream, and holds its `Open` unless a subflow is known to work.
    pub(super) fn attach_stream(&mut self, now: Instant, stream: StreamKey, key: SessionKey) {
        let session = &self.engine.sessions[key];
        let is_doubtful = |subflow: &Subflow| {
            subflow.is_suspect()
                || subflow.answered_at.max(self.circuits[subflow.circuit].stage_started_at) < self.resumed_at
        };
        // Without subflows nothing leaves before a handshake. `Open`s must leave in the order of their indexes.
        let is_held = self.has_held_opens(key)
            || (!session.subflows.is_empty() && (session.outage.is_some() || session.subflows.iter().all(is_doubtful)));
        let probed: Vec<_> = session.subflows.iter().filter(|_| is_held).map(|subflow| subflow.circuit).collect();
        self.engine.streams[stream].is_open_held = is_held;
        self.engine.attach_stream(now, stream, key, session.next_stream_index);
        for circuit in probed {
            self.engine.probe_subflow(now, circuit);
            self.links.check_liveness(now, self.circuits[circuit].link);
            self.wake_session(key, now);
        }
    }

    pub(super) fn has_held_opens(&self, key: SessionKey) -> bool {
        self.engine.sessions[key].streams.values().next_back().is_some_and(|&it| self.engine.streams[it].is_open_held)
    }

    /// The connector has answered on one of the session's circuits.
    pub(super) fn release_opens(&mut self, now: Instant, key: SessionKey) {
        if self.engine.sessions.get(key).is_none_or(|it| it.outage.is_some()) || !self.has_held_opens(key) {
            return;
        }
        for stream in self.engine.get_stream_keys(key) {
            if std::mem::take(&mut self.engine.streams[stream].is_open_held) {
                self.engine.schedule_stream(now, stream);
            }
        }
    }

    /// Moves the streams whose `Open` had not reached the connector when it ended the session.
    pub(super) fn restart_lost_opens(&mut self, now: Instant, key: SessionKey, ended: EndedSession) {
        if self.sessions[key].token != Some(ended.token) {
            return;
        }
        self.sessions[key].is_accepting = false;
        let streams = self.engine.sessions[key].streams.range(ended.stream_limit..).map(|(_, &stream)| stream);
        let is_opening =
            |&it: &StreamKey| self.engine.streams[it].phase == Phase::Opening && self.requests.contains_key(it);
        streams.filter(is_opening).collect::<Vec<_>>().into_iter().for_each(|stream| self.restart_stream(now, stream));
    }
}
