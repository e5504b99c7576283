//! Assigns each new stream to a session, and moves it to another replica when that is safe.

mod open_backoff;

use std::time::Duration;

use weir_directory::{Destination, Directory, Name, Protocol};

pub(super) use self::open_backoff::OpenBackoff;
use super::{
    Client,
    network::{OPEN_TIMEOUT, SITE_OFFLINE_TIMEOUT},
    refusals::is_outdated,
};
use crate::{
    Instant,
    endpoint::{Phase, SessionKey, StreamEvent, StreamKey},
    wire::{Lease, Outcome, Reason},
};

/// A connector's refusal is due this long before `OPEN_TIMEOUT`. After that the client could only report a reset.
const REFUSAL_MARGIN: Duration = Duration::from_secs(2);
/// An outage postpones the timeout of an open without data for this long. With `OPEN_TIMEOUT`, that is about as long as
/// TCP repeats a SYN.
const MAX_OPEN_OUTAGE: Duration = Duration::from_secs(90);
/// How long a connector and the entry relays may hold different versions of the directory.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay before a site's connectors are tried again. It doubles with each round.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Streams share a circuit only if they have the same route.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub site: Name,
    pub isolation_key: u64,
}

pub(super) struct Request {
    isolation_key: u64,
    /// Timeouts count from this time, which a suspension or an outage advances.
    created_at: Instant,
    /// The service and its site, as the directory last had them.
    target: Option<(Name, Name)>,
    attempts: Attempts,
    /// A stream without a session waits for the answer to a query that is sent from this time on.
    lookup_at: Instant,
    /// The refusal that stands if that answer takes too long.
    pending_refusal: Option<Reason>,
    /// The stream joined its session before any sign of an outage.
    precedes_outage: bool,
}

impl Request {
    fn get_refusal_deadline(&self) -> Instant {
        self.created_at + (OPEN_TIMEOUT - REFUSAL_MARGIN)
    }

    /// Returns the site if one of its connectors has accepted the name and failed to reach the service. Only another
    /// replica can change that result.
    fn get_refusing_site(&self) -> Option<&Name> {
        let has_failed = matches!(self.attempts.last_refusal, Some((Reason::ServiceDown | Reason::Timeout, _)));
        self.target.as_ref().filter(|_| has_failed && self.attempts.retry_period.is_none()).map(|(_, site)| site)
    }
}

/// The refusals of a stream by the connectors of its current target.
#[derive(Default)]
struct Attempts {
    /// The connectors that have refused the stream in this round.
    refusals: Vec<Name>,
    /// Those of them that did not try the service because of its last probe. They are tried again last, in order.
    unhealthy: Vec<Name>,
    is_last_resort: bool,
    last_refusal: Option<(Reason, Name)>,
    /// The first temporary refusal, and the time after which no further round starts.
    retry_period: Option<(Instant, Instant)>,
}

impl Client {
    /// Opens a stream. An `Opened` or a `Closed` event follows, and data may be written before that. Streams with
    /// different isolation keys use different circuits.
    pub fn open_stream(&mut self, now: Instant, service: Name, isolation_key: u64) -> Result<StreamKey, Reason> {
        self.open_destination(now, service, None, isolation_key)
    }

    /// Like [`Self::open_stream`], for a `service` that was resolved from `destination`. The connector checks that
    /// against its own directory, and the stream goes to another service if `destination` has moved.
    pub fn open_destination(
        &mut self,
        now: Instant,
        service: Name,
        destination: Option<Destination>,
        isolation_key: u64,
    ) -> Result<StreamKey, Reason> {
        self.detect_suspension(now);
        let key =
            self.engine.create_stream(now, service, Phase::Unsent, &self.memory_account).ok_or(Reason::BufferLimit)?;
        self.engine.streams[key].destination =
            destination.filter(|it| it.may_move() || it.port.is_some() || it.protocol == Protocol::Udp).map(Box::new);
        let (target, attempts) = Default::default();
        self.requests.insert(
            key,
            Request {
                isolation_key,
                created_at: now,
                target,
                attempts,
                lookup_at: now,
                pending_refusal: None,
                precedes_outage: false,
            },
        );
        if !self.network.is_online() {
            self.network.record_user_demand(now);
            self.network.request_tick();
        }
        self.route_stream(now, key);
        Ok(key)
    }

    /// Starts to build the circuit that a stream to `service` would take. Does nothing for an unknown service.
    pub fn prepare_circuit(&mut self, now: Instant, service: &Name, isolation_key: u64) {
        let _ = self.find_session(now, service, isolation_key, Vec::new());
    }

    /// Returns the service that the stream's name means in the current directory, and its site.
    fn resolve_target(&self, key: StreamKey) -> Option<(Name, Name)> {
        let stream = &self.engine.streams[key];
        let service = match &stream.destination {
            Some(destination) => self.network.directory.resolve_destination(destination)?,
            None => stream.service.clone(),
        };
        let site = self.network.directory.contents().services.get(service.as_str())?.site.clone();
        Some((service, site))
    }

    /// Attaches a stream that has no session, or defers it if its name is not in the directory.
    pub(super) fn route_stream(&mut self, now: Instant, key: StreamKey) {
        let (target, request) = (self.resolve_target(key), &mut self.requests[key]);
        if request.target != target {
            (request.target, request.attempts) = (target.clone(), Attempts::default());
        }
        let Some((service, site)) = target else { return self.defer_stream(key, now) };
        if let Some((reason, _)) = request.attempts.last_refusal
            && now >= request.get_refusal_deadline()
        {
            return self.engine.end_stream(now, key, Outcome::Refused(reason));
        }
        self.engine.streams[key].has_replica = !request.attempts.is_last_resort
            && self.network.directory.mesh().get_connectors(&site).len() + request.attempts.unhealthy.len()
                > request.attempts.refusals.len() + 1;
        self.engine.streams[key].refusal_deadline = request.get_refusal_deadline();
        let (isolation_key, excluded_connectors) = (request.isolation_key, request.attempts.refusals.clone());
        let session = self.find_session(now, &service, isolation_key, excluded_connectors);
        let lease = self.network.directory.get_service_roaming_timeout(service.as_str()).map(Lease::from);
        self.engine.streams[key].lease = lease.map(|lease| lease.limit_to(self.config.roaming_timeout));
        self.engine.streams[key].service = service;
        let session = match session {
            Ok(session) => session,
            Err(reason) => return self.engine.end_stream(now, key, Outcome::Refused(reason)),
        };
        if let Some(connector) = self.engine.sessions[session].peer.clone()
            && !self.sessions[session].open_backoff.take_permit(now)
        {
            return self.skip_busy_connector(now, key, connector);
        }
        self.requests[key].precedes_outage = !self.attach_stream(now, key, session);
        self.watch_session(now, session);
        if self.sessions[session].token.is_none() && self.sessions[session].open_backoff.has_busy_build {
            self.wake_session(session, now);
        }
        if self.engine.sessions[session].streams.len() == 1 {
            self.wake_session(session, now + super::SETTLED_TICK_INTERVAL);
        }
    }

    /// Continues as if `connector` had refused the stream.
    fn skip_busy_connector(&mut self, now: Instant, key: StreamKey, connector: Name) {
        let request = &mut self.requests[key];
        request.attempts.refusals.push(connector.clone());
        (request.attempts.last_refusal, request.pending_refusal) =
            (Some((Reason::Busy, connector)), Some(Reason::Busy));
        if self.has_untried_replica(key) { self.route_stream(now, key) } else { self.finish_round(now, key) }
    }

    fn defer_stream(&mut self, key: StreamKey, lookup_at: Instant) {
        self.requests[key].lookup_at = lookup_at;
        self.unresolved_streams.push(key);
        self.network.request_tick();
    }

    /// Finds or creates a session for `service`.
    pub(super) fn find_session(
        &mut self,
        now: Instant,
        service: &Name,
        isolation_key: u64,
        excluded_connectors: Vec<Name>,
    ) -> Result<SessionKey, Reason> {
        let entry = self.network.directory.contents().services.get(service.as_str()).ok_or(Reason::UnknownService)?;
        let route = Route { site: entry.site.clone(), isolation_key };
        let has_replica =
            self.network.directory.mesh().get_connectors(&route.site).len() > excluded_connectors.len() + 1;
        let candidates = self.routes.get(&route).into_iter().flatten().copied().filter(|&key| {
            let state = &self.sessions[key];
            // A replica serves the stream sooner than a connector that may be gone.
            let is_bypassed = has_replica && self.engine.sessions[key].outage().is_some() && self.network.is_online();
            state.is_accepting
                && !is_bypassed
                && match &self.engine.sessions[key].peer {
                    Some(connector) => !excluded_connectors.contains(connector),
                    None => state.excluded_connectors == excluded_connectors,
                }
        });
        let best = candidates.min_by_key(|&key| {
            let session = &self.engine.sessions[key];
            let is_unsuitable =
                session.peer.as_ref().is_some_and(|connector| !self.network.is_connector_suitable(connector, service));
            (is_unsuitable, session.outage().is_some() || session.subflows.is_empty())
        });
        let key = best.or_else(|| self.create_session(now, route, excluded_connectors)).ok_or(Reason::BufferLimit)?;
        let state = &mut self.sessions[key];
        state.last_used_at = now;
        self.site_history.record_use(&state.route.site);
        if std::mem::take(&mut state.is_prebuilt) {
            self.wake_session(key, now);
        }
        Ok(key)
    }

    /// Returns the latest time from which a deferred stream needs a query.
    pub(super) fn get_latest_lookup_time(&self, now: Instant) -> Option<Instant> {
        let requests = self.unresolved_streams.iter().filter_map(|&key| self.requests.get(key));
        requests.map(|request| request.lookup_at).filter(|&time| time <= now).max()
    }

    /// Routes or refuses the deferred streams whose target has changed, or whose lookup has finished.
    pub(super) fn resolve_streams(&mut self, now: Instant) {
        for key in std::mem::take(&mut self.unresolved_streams) {
            if !self.engine.streams.contains_key(key) {
                continue;
            }
            let (target, request) = (self.resolve_target(key), &self.requests[key]);
            // Only a final refusal waits for a large update, since each connector checks the name itself.
            let may_retry = self.network.is_directory_outdated()
                && now >= request.lookup_at
                && !matches!(request.pending_refusal, Some(Reason::UnknownService | Reason::SiteOffline))
                && self.has_untried_replica(key);
            if target.is_some() && (target != request.target || may_retry) {
                self.route_stream(now, key);
            } else if !(self.network.is_directory_current(request.lookup_at) || self.is_update_irrelevant(key))
                || (target.is_none() && !self.network.is_directory_confirmed(now, request.lookup_at))
            {
                if let Some(site) = request.get_refusing_site().filter(|_| self.network.is_directory_outdated())
                    && let Some(link) = self.network.select_any_entry(now)
                {
                    self.network.entries.request_statuses(now, link, site, now - request.created_at);
                }
                self.unresolved_streams.push(key);
            } else if target.is_none() {
                self.engine.end_stream(now, key, Outcome::Refused(Reason::UnknownService));
            } else if self.has_untried_replica(key) {
                self.route_stream(now, key);
            } else {
                self.finish_round(now, key);
            }
        }
    }

    /// Whether the pending update of the directory cannot change the stream's refusal.
    fn is_update_irrelevant(&self, key: StreamKey) -> bool {
        let request = &self.requests[key];
        request.get_refusing_site().is_some_and(|site| self.network.are_replicas_known(site, request.created_at))
    }

    /// Moves the streams whose `Open` has not left, and whose name has another target in a new directory.
    pub(super) fn retarget_streams(&mut self, now: Instant) {
        let has_moved = |(key, request): &(StreamKey, &Request)| {
            self.engine.streams.get(*key).is_some_and(|it| it.phase == Phase::Unsent && it.session.is_some())
                && self.resolve_target(*key) != request.target
        };
        for key in self.requests.iter().filter(has_moved).map(|(key, _)| key).collect::<Vec<_>>() {
            self.restart_stream(now, key);
        }
        self.resolve_streams(now);
    }

    /// Fails the streams that have waited too long. Returns when to check again.
    pub(super) fn maintain_requests(&mut self, now: Instant) -> Instant {
        self.resolve_streams(now);
        let (offline_timeout, mut check_at) = (self.network.get_offline_timeout(), Instant::NEVER);
        for (key, request) in &mut self.requests {
            let Some(stream) = self.engine.streams.get_mut(key).filter(|it| it.is_live() && it.phase != Phase::Open)
            else {
                continue;
            };
            let session = stream.session.and_then(|session| self.engine.sessions.get(session));
            // An open outlasts an outage that it or its probe of an idle session has met. One whose data may have reached
            // the service lasts as long as its session, like an open stream.
            let has_started = stream.phase == Phase::Opening || (stream.is_open_held && request.precedes_outage);
            let outage = session.and_then(|it| it.outage()).filter(|_| has_started);
            let is_interrupted =
                outage.is_some_and(|it| stream.send.has_sent_data() || now - it.failed_at < MAX_OPEN_OUTAGE);
            request.created_at = request.created_at.max(if is_interrupted { now } else { self.network.resumed_at });
            stream.refusal_deadline = request.get_refusal_deadline();
            // An earlier refusal is the result if a further replica's answer could arrive too late.
            let is_retry =
                stream.phase == Phase::Unsent && session.is_some() && request.attempts.last_refusal.is_some();
            let is_overdue = now >= stream.refusal_deadline;
            let due_at =
                if is_overdue && !is_retry { request.created_at + OPEN_TIMEOUT } else { stream.refusal_deadline };
            let may_resume =
                |reason| reason == Reason::NetworkUnavailable && session.is_some_and(|it| !it.subflows.is_empty());
            match offline_timeout.filter(|&(_, reason)| stream.phase == Phase::Unsent && !may_resume(reason)) {
                Some((timeout, reason))
                    if now - request.created_at >= timeout
                        && (reason != Reason::NetworkUnavailable || self.network.is_offline_for(now, timeout)) =>
                {
                    self.engine.end_stream(now, key, Outcome::Refused(reason));
                }
                _ if now >= due_at => {
                    let refusal = request.pending_refusal.filter(|_| stream.phase == Phase::Unsent);
                    self.engine.end_stream(now, key, refusal.map_or(Outcome::Reset(Reason::Timeout), Outcome::Refused));
                }
                _ => check_at = check_at.min(due_at),
            }
        }
        let is_waiting =
            !self.unresolved_streams.is_empty() || (offline_timeout.is_some() && !self.requests.is_empty());
        if is_waiting { self.network.jitter.get_poll_time(now) } else { check_at }
    }

    /// Refuses the streams of a session that never reached a connector.
    pub(super) fn fail_requests(&mut self, now: Instant, session: SessionKey, reason: Reason) {
        let awaits_directory = reason == Reason::SiteOffline && self.network.is_directory_outdated();
        let awaits_renewal = self.network.is_renewing && matches!(reason, Reason::Refused(error) if is_outdated(error));
        for key in self.engine.get_stream_keys(session) {
            if self.requests.contains_key(key)
                && (awaits_renewal || (awaits_directory && !self.is_update_irrelevant(key)))
            {
                self.engine.restart_stream(now, key);
                self.requests[key].pending_refusal = Some(reason);
                self.defer_stream(key, now + MIN_RETRY_DELAY);
            } else if self.requests.get(key).is_some_and(|request| request.attempts.last_refusal.is_some()) {
                self.engine.restart_stream(now, key);
                self.finish_round(now, key);
            } else {
                self.engine.end_stream(now, key, Outcome::Refused(reason));
            }
        }
    }

    /// No connector is left to try. A temporary refusal starts another round, and any other becomes final.
    fn finish_round(&mut self, now: Instant, key: StreamKey) {
        let attempts = &mut self.requests[key].attempts;
        if !attempts.unhealthy.is_empty() {
            let first = attempts.unhealthy.remove(0);
            attempts.refusals.retain(|connector| *connector != first);
            attempts.is_last_resort = true;
            self.defer_stream(key, now);
        } else if let Some((started_at, ends_at)) = attempts.retry_period.filter(|&(_, ends_at)| now < ends_at) {
            attempts.refusals.clear();
            self.defer_stream(key, (now + MIN_RETRY_DELAY.max(now - started_at)).min(ends_at));
        } else if let Some((reason, _)) = attempts.last_refusal {
            self.engine.end_stream(now, key, Outcome::Refused(reason));
        }
    }

    /// Closes the session to new streams and moves away those whose `Open` never left.
    pub(super) fn reroute_streams(&mut self, now: Instant, session: SessionKey) {
        self.sessions[session].retire();
        for key in self.engine.get_stream_keys(session) {
            if self.requests.contains_key(key) && self.engine.streams[key].phase == Phase::Unsent {
                self.restart_stream(now, key);
            }
        }
    }

    pub(super) fn restart_stream(&mut self, now: Instant, key: StreamKey) {
        self.engine.restart_stream(now, key);
        self.route_stream(now, key);
    }

    /// Starts a refused stream again if a replica or a newer directory may change the result. Returns whether it did.
    pub(super) fn retry_refused_stream(
        &mut self,
        now: Instant,
        session_key: SessionKey,
        index: u64,
        outcome: Outcome,
    ) -> bool {
        let Outcome::Refused(reason) = outcome else { return false };
        let retry_timeout = match reason {
            // The connector may be restarting, or a replica's status may be on its way.
            Reason::Draining => Some(SITE_OFFLINE_TIMEOUT),
            Reason::UnknownService => Some(PROPAGATION_TIMEOUT),
            _ if reason.is_specific_to_connector() => None,
            _ => return false,
        };
        let session = &self.engine.sessions[session_key];
        let Some(&key) = session.streams.get(&index) else { return false };
        let stream = &self.engine.streams[key];
        let (Phase::Opening, Some(Request { attempts, .. })) = (stream.phase, self.requests.get_mut(key)) else {
            return false;
        };
        // No replica's answer would arrive in time.
        if reason == Reason::Timeout && now + session.rtt() >= stream.refusal_deadline {
            return false;
        }
        attempts.refusals.extend(session.peer.clone());
        attempts.unhealthy.extend(session.peer.clone().filter(|_| reason == Reason::ServiceUnhealthy));
        let final_reason = if reason == Reason::ServiceUnhealthy { Reason::ServiceDown } else { reason };
        attempts.last_refusal = session.peer.clone().map(|connector| (final_reason, connector));
        attempts.retry_period = attempts.retry_period.or(retry_timeout.map(|timeout| (now, now + timeout)));
        self.requests[key].pending_refusal = Some(final_reason);
        self.engine.restart_stream(now, key);
        if reason == Reason::Busy {
            self.sessions[session_key].open_backoff.record_refusal(now, &mut self.network.rng);
        }
        if reason == Reason::Draining && self.sessions[session_key].is_accepting {
            self.stop_accepting(now, session_key);
        }
        if reason == Reason::ServiceUnhealthy
            && let Some(link) = self.network.select_any_entry(now)
        {
            // The connector's status then sends further streams straight to the replica.
            self.network.entries.request_statuses(
                now,
                link,
                &self.sessions[session_key].route.site,
                SITE_OFFLINE_TIMEOUT,
            );
        }
        if reason != Reason::UnknownService && self.has_untried_replica(key) {
            self.route_stream(now, key);
        } else {
            self.defer_stream(key, now);
        }
        true
    }

    fn has_untried_replica(&self, key: StreamKey) -> bool {
        let Request { target, attempts, .. } = &self.requests[key];
        let mut replicas = target.iter().flat_map(|(_, site)| self.network.directory.mesh().get_connectors(site));
        replicas.any(|name| !attempts.refusals.contains(name))
    }

    /// Forgets the request of a stream that has opened or closed.
    pub(super) fn finish_request(&mut self, event: &mut StreamEvent) {
        let (StreamEvent::Opened(key) | StreamEvent::Closed(key, ..)) = *event else { return };
        if let StreamEvent::Opened(_) = event
            && let Some(state) = self.engine.streams.get(key).and_then(|stream| self.sessions.get_mut(stream.session?))
        {
            state.open_backoff.record_acceptance();
        }
        let refusal = self.requests.remove(key).and_then(|request| request.attempts.last_refusal);
        // The stream has left the session of the connector that refused it.
        if let (StreamEvent::Closed(_, _, report), Some((_, connector))) = (event, refusal) {
            report.peer.get_or_insert(connector);
        }
    }

    /// Stops using the nodes and the resolved names that a new directory no longer has.
    pub(super) fn apply_directory(&mut self, now: Instant) {
        let previous = self.applied_directory.replace(self.network.directory.clone());
        if previous.as_ref().is_some_and(|it| it.version() == self.network.directory.version()) {
            return;
        }
        // The record has the directory's leases.
        self.is_record_changed = true;
        self.network.statuses.remove_unlisted(&self.network.directory);
        previous.iter().for_each(|previous| self.abandon_revoked_connectors(now, previous));
        for key in self.sessions.keys().filter(|&key| self.has_connector_left(key)).collect::<Vec<_>>() {
            self.reroute_streams(now, key);
        }
        self.retarget_streams(now);
        // The tick closes the links to relays that are no longer listed.
        self.network.request_tick();
    }

    /// Ends the sessions and builds whose connector no longer has the keys that it had in `previous`. Honest relays close
    /// its links, but others need not.
    fn abandon_revoked_connectors(&mut self, now: Instant, previous: &Directory) {
        let is_revoked =
            |name: &Name| previous.get_node(name.as_str()) != self.network.directory.get_node(name.as_str());
        let has_revoked_connector = |&key: &SessionKey| {
            let paths = self.sessions[key].builds.iter().filter_map(|&build| self.get_path(build));
            self.engine.sessions[key].peer.iter().chain(paths.map(|path| &path.connector)).any(is_revoked)
        };
        for key in self.sessions.keys().filter(has_revoked_connector).collect::<Vec<_>>() {
            self.abandon_session(now, key, Reason::ConnectorLinkLost);
        }
    }

    /// Whether the session's connector has been revoked, or has moved to another site.
    pub(super) fn has_connector_left(&self, key: SessionKey) -> bool {
        let connectors = self.network.directory.mesh().get_connectors(&self.sessions[key].route.site);
        self.engine.sessions[key].peer.as_ref().is_some_and(|peer| !connectors.contains(peer))
    }
}
