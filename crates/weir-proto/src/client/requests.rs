//! Assigns each new stream to a session, and moves it to another replica when that is safe.

use std::time::Duration;

use weir_directory::{AdmissionError, Name};

use super::Client;
use crate::{
    Instant,
    endpoint::{Phase, SessionKey, StreamKey},
    wire::{Outcome, Reason},
};

/// Covers a cold start over a satellite link and the connector's connect timeout.
const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a stream waits while no relay at all can be reached, and the same once several dials have failed.
const OFFLINE_TIMEOUT: Duration = Duration::from_secs(12);
pub(super) const KNOWN_OFFLINE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long it waits for a renewal when relays refuse the credential.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);

/// Streams share a circuit only if they have the same route.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub site: Name,
    pub isolation_key: u64,
}

pub(super) struct Request {
    isolation_key: u64,
    created_at: Instant,
    /// The connectors that have refused the stream, and the last reason.
    refusals: Vec<Name>,
    last_refusal: Option<Reason>,
}

impl Client {
    /// Opens a stream. An `Opened` or a `Closed` event follows, and data may be written before that. Streams with
    /// different isolation keys use different circuits.
    pub fn open_stream(&mut self, now: Instant, service: Name, isolation_key: u64) -> Result<StreamKey, Reason> {
        let key =
            self.engine.create_stream(now, service, Phase::Unsent, &self.memory_account).ok_or(Reason::BufferLimit)?;
        self.engine.streams[key].deadline = Some((now + OPEN_TIMEOUT, Reason::Timeout));
        self.engine.schedule_stream(now, key);
        self.requests.insert(key, Request { isolation_key, created_at: now, refusals: Vec::new(), last_refusal: None });
        if !self.is_online() {
            self.shorten_backoffs(now);
            self.request_tick();
        }
        if !self.route_stream(now, key) {
            self.unresolved_streams.push(key);
            self.request_tick();
        }
        Ok(key)
    }

    /// Starts to build the circuit that a stream to `service` would take. Does nothing for an unknown service.
    pub fn prepare_circuit(&mut self, now: Instant, service: &Name, isolation_key: u64) {
        let _ = self.find_session(now, service, isolation_key, Vec::new());
    }

    /// Returns `false` if the service is not in the directory.
    fn route_stream(&mut self, now: Instant, key: StreamKey) -> bool {
        let (Some(request), Some(stream)) = (self.requests.get(key), self.engine.streams.get(key)) else { return true };
        let (service, excluded_connectors) = (stream.service.clone(), request.refusals.clone());
        let session = match self.find_session(now, &service, request.isolation_key, excluded_connectors) {
            Ok(session) => session,
            Err(Reason::UnknownService) => return false,
            Err(reason) => {
                self.engine.end_stream(now, key, Outcome::Refused(reason));
                return true;
            }
        };
        self.engine.attach_stream(now, key, session, self.engine.sessions[session].next_stream_index);
        if let Some(subflow) = self.engine.sessions[session].preferred() {
            self.watch_link(now, self.circuits[subflow.circuit].link);
        }
        if self.engine.sessions[session].streams.len() == 1 {
            self.wake_session(session, now + super::SETTLED_TICK_INTERVAL);
        }
        true
    }

    /// Finds or creates a session for `service`.
    pub(super) fn find_session(
        &mut self,
        now: Instant,
        service: &Name,
        isolation_key: u64,
        excluded_connectors: Vec<Name>,
    ) -> Result<SessionKey, Reason> {
        let entry = self.directory.contents().services.get(service.as_str()).ok_or(Reason::UnknownService)?;
        let route = Route { site: entry.site.clone(), isolation_key };
        let candidates = self.routes.get(&route).into_iter().flatten().copied().filter(|&key| {
            let state = &self.sessions[key];
            state.is_accepting
                && match &self.engine.sessions[key].peer {
                    Some(connector) => !excluded_connectors.contains(connector),
                    None => state.excluded_connectors == excluded_connectors,
                }
        });
        let best = candidates.min_by_key(|&key| {
            let session = &self.engine.sessions[key];
            let is_unsuitable =
                session.peer.as_ref().is_some_and(|connector| !self.is_connector_suitable(connector, service));
            (is_unsuitable, session.outage.is_some() || session.subflows.is_empty())
        });
        let key = best.or_else(|| self.create_session(now, route, excluded_connectors)).ok_or(Reason::BufferLimit)?;
        self.sessions[key].last_used_at = now;
        Ok(key)
    }

    /// A relay has answered a query sent at `queried_at`, so the directory is at least that recent.
    pub(super) fn resolve_streams(&mut self, now: Instant, queried_at: Instant) {
        for key in std::mem::take(&mut self.unresolved_streams) {
            if self.route_stream(now, key) {
                continue;
            }
            if self.requests[key].created_at <= queried_at {
                self.engine.end_stream(now, key, Outcome::Refused(Reason::UnknownService));
            } else {
                self.unresolved_streams.push(key);
                self.request_tick();
            }
        }
    }

    /// Fails the streams that have waited too long for the network. Returns whether none is waiting.
    pub(super) fn maintain_requests(&mut self, now: Instant) -> bool {
        self.unresolved_streams.retain(|&key| self.engine.streams.contains_key(key));
        if self.is_online() {
            if !self.unresolved_streams.is_empty() {
                self.select_any_entry(now).into_iter().for_each(|link| self.entries.request_directory(link));
            }
            return self.unresolved_streams.is_empty();
        }
        let (timeout, reason) = match self.refusal() {
            None if let Some(error) = self.entries.refusals.get_any() => (REFUSAL_TIMEOUT, Reason::Refused(error)),
            None if self.have_dials_failed() => (KNOWN_OFFLINE_TIMEOUT, Reason::NetworkUnavailable),
            None => (OFFLINE_TIMEOUT, Reason::NetworkUnavailable),
            Some(error @ (AdmissionError::Expired | AdmissionError::RetiredKey)) => {
                (REFUSAL_TIMEOUT, Reason::Refused(error))
            }
            Some(error) => (Duration::ZERO, Reason::Refused(error)),
        };
        let is_expired = |(key, request): &(StreamKey, &Request)| {
            now - request.created_at >= timeout
                && self.engine.streams.get(*key).is_some_and(|it| it.phase == Phase::Unsent)
        };
        for key in self.requests.iter().filter(is_expired).map(|(key, _)| key).collect::<Vec<_>>() {
            self.engine.end_stream(now, key, Outcome::Refused(reason));
        }
        self.requests.is_empty()
    }

    /// Refuses the streams of a session that never reached a connector.
    pub(super) fn fail_requests(&mut self, now: Instant, session: SessionKey, reason: Reason) {
        for key in self.engine.get_stream_keys(session) {
            let reason = self.requests.get(key).and_then(|request| request.last_refusal).unwrap_or(reason);
            self.engine.end_stream(now, key, Outcome::Refused(reason));
        }
    }

    /// Closes the session to new streams and moves away those whose `Open` never left.
    pub(super) fn reroute_streams(&mut self, now: Instant, session: SessionKey) {
        self.sessions[session].is_accepting = false;
        for key in self.engine.get_stream_keys(session) {
            if self.requests.contains_key(key) && self.engine.streams[key].phase == Phase::Unsent {
                self.restart_stream(now, key);
            }
        }
    }

    fn restart_stream(&mut self, now: Instant, key: StreamKey) {
        self.engine.restart_stream(now, key);
        if !self.route_stream(now, key) {
            self.engine.end_stream(now, key, Outcome::Refused(Reason::UnknownService));
        }
    }

    /// Tries another replica if one connector has refused a stream. Returns whether it did.
    pub(super) fn retry_refused_stream(
        &mut self,
        now: Instant,
        session_key: SessionKey,
        index: u64,
        outcome: Outcome,
    ) -> bool {
        let Outcome::Refused(reason) = outcome else { return false };
        if !reason.is_specific_to_connector() {
            return false;
        }
        let session = &self.engine.sessions[session_key];
        let Some(&key) = session.streams.get(&index) else { return false };
        let stream = &self.engine.streams[key];
        let (Phase::Opening, Some(request)) = (stream.phase, self.requests.get_mut(key)) else { return false };
        request.refusals.extend(session.peer.clone());
        request.last_refusal = Some(reason);
        let site = &self.sessions[session_key].route.site;
        let mut replicas =
            self.directory.contents().connectors.iter().filter(|(_, it)| it.site == *site && it.keys.is_some());
        if !replicas.any(|(name, _)| !request.refusals.contains(name)) {
            return false;
        }
        drop(replicas);
        self.restart_stream(now, key);
        true
    }
}
