//! Checks what the endpoints report against what the applications saw and the faults that were injected.

use std::time::Duration;

use weir_directory::{Role, path::Path};
use weir_proto::{
    Instant,
    endpoint::{ReportKind, StreamReport},
    wire::{Lease, Outcome, PATH_RELAY_COUNT, Reason, Teardown},
};

use crate::{
    Failure, HostId, Side, Simulation, StreamEnd, StreamHandle,
    clock::Event,
    known_issues::{Violation, Wait},
    process::Machine,
};

pub(crate) const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// On a path with a higher RTT only a standby resumes a stream within `FAILOVER_TIMEOUT`.
pub(crate) const MAX_REBUILD_RTT: Duration = Duration::from_millis(150);
/// How long a connector may be silent beside a replica, less the error in dating its failure.
const MIN_CONNECTOR_SILENCE: Duration = Duration::from_secs(25);
/// For a dial and a build over a satellite link.
const REDIAL_TIMEOUT: Duration = Duration::from_secs(8);
/// How rarely a client tries to deliver the `End` of a stream that has closed there.
const END_RETRY_INTERVAL: Duration = Duration::from_secs(30);
const RECHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long after its end a disturbance can still cause a report, through TCP's backoff and the protocol's timeouts.
pub(crate) const AFTEREFFECT: Duration = Duration::from_secs(15);
/// How long after the end of its lease a stream may be reset, unless that lease is the shortest.
const LEASE_TOLERANCE: Duration = Duration::from_secs(2);
/// A client finds an idle link of its former address dead within a heartbeat of 25 s and its timeout.
const IDLE_LINK_TIMEOUT: Duration = Duration::from_secs(28);

/// What a run must satisfy.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Expectation {
    /// Right bytes, honest reports, bounded memory, and nothing stuck or leaked. This holds under any faults.
    Safety,
    /// Also the 5 s deadlines, and no interruption or loss that the faults do not explain. This holds while one fault
    /// happens at a time and no buffer limit is reached.
    Availability,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum DisturbanceKind {
    Crash,
    Silence,
    Partition,
    Degradation,
    /// It never ends, because an idle connection is found dead only when it is next used.
    ConnectionLoss,
    Drain,
    Revocation,
}

#[derive(Debug)]
pub(crate) struct Disturbance {
    pub host: HostId,
    pub kind: DisturbanceKind,
    pub started_at: Instant,
    pub ended_at: Instant,
}

/// A disturbance of a relay that has carried a stream.
#[derive(Debug)]
pub(crate) struct Exposure {
    pub disturbance_index: usize,
    /// When the stream's session last had a circuit through the relay.
    seen_at: Instant,
    /// The session had no standby, on a path whose RTT is above `MAX_REBUILD_RTT`.
    pub lacked_alternative: bool,
    /// Another circuit of the session avoided the relay.
    had_standby: bool,
}

impl Simulation {
    pub(crate) fn record_disturbance(&mut self, host: HostId, kind: DisturbanceKind) {
        self.disturbances.push(Disturbance { host, kind, started_at: self.clock.now, ended_at: Instant::NEVER });
        (0..self.workers.len()).for_each(|worker| self.record_exposures(worker));
    }

    /// The host has lost connections, and can make new ones at once.
    pub(crate) fn record_connection_change(&mut self, host: HostId) {
        self.record_disturbance(host, DisturbanceKind::Silence);
        self.disturbances.last_mut().expect("one was just recorded").ended_at = self.clock.now;
    }

    /// Notes the client's streams whose active path has a relay that is failing or has just failed.
    pub(crate) fn record_exposures(&mut self, worker: usize) {
        let (now, state) = (self.clock.now, &self.workers[worker]);
        let Machine::Client(client) = &state.machine else { return };
        for (index, disturbance) in self.disturbances.iter().enumerate() {
            if disturbance.kind == DisturbanceKind::Drain && now <= disturbance.ended_at {
                for (&(_, key), &handle) in &state.streams {
                    let paths = client.get_stream_paths(key);
                    if paths.first().is_some_and(|it| it.relays.contains(self.topology.get_name(disturbance.host))) {
                        self.streams[handle.0].draining_relay = Some((disturbance.host, now));
                    }
                }
            }
            if self.topology.get_role(disturbance.host) != Role::Relay
                || disturbance.kind == DisturbanceKind::Drain
                || now > disturbance.ended_at + AFTEREFFECT
            {
                continue;
            }
            let has_relay = |path: &Path| path.relays.contains(self.topology.get_name(disturbance.host));
            for (&(_, key), &handle) in &state.streams {
                let (stream, paths) = (&mut self.streams[handle.0], client.get_stream_paths(key));
                // A session that has just left a draining relay may still have had data on it.
                let has_just_left = stream.draining_relay.is_some_and(|(host, time)| {
                    host == disturbance.host && disturbance.started_at - time < FAILOVER_TIMEOUT / 2
                });
                let (is_active, is_used) =
                    (paths.first().is_some_and(|it| has_relay(it)), paths.iter().copied().any(has_relay));
                let lacks_alternative = is_active
                    && self.topology.hosts[state.host.0].access.rtt + paths[0].estimated_rtt > MAX_REBUILD_RTT
                    && paths.iter().copied().all(has_relay);
                if let Some(exposure) = stream.exposures.iter_mut().find(|it| it.disturbance_index == index) {
                    exposure.seen_at = if is_used { now } else { exposure.seen_at };
                } else if is_active || (has_just_left && is_used) {
                    stream.exposures.push(Exposure {
                        disturbance_index: index,
                        seen_at: now,
                        lacked_alternative: lacks_alternative,
                        had_standby: !paths.iter().copied().all(has_relay),
                    });
                    if is_active && now == disturbance.started_at && stream.service.is_some() {
                        self.clock.schedule(now + FAILOVER_TIMEOUT, Event::VerifyFailover(handle, index));
                    }
                }
            }
        }
    }

    /// The connector can still be on a circuit that the client has left, or hold a stream that the client has closed.
    pub(crate) fn record_late_exposure(&mut self, handle: StreamHandle, cause: &Teardown) {
        let is_named = |disturbance: &Disturbance| {
            let name = Some(self.topology.get_name(disturbance.host));
            self.clock.now <= disturbance.ended_at + AFTEREFFECT
                && disturbance.kind != DisturbanceKind::Drain
                && (cause.reporter.as_ref() == name || cause.neighbor.as_ref() == name)
        };
        let Some(disturbance_index) = self.disturbances.iter().rposition(is_named) else { return };
        let (stream, seen_at) = (&mut self.streams[handle.0], self.clock.now);
        let lacked_alternative = self.topology.hosts[stream.plan.client_host.0].access.rtt > MAX_REBUILD_RTT;
        match stream.exposures.iter_mut().find(|it| it.disturbance_index == disturbance_index) {
            Some(exposure) => exposure.seen_at = seen_at,
            None => {
                stream.exposures.push(Exposure { disturbance_index, seen_at, lacked_alternative, had_standby: true })
            }
        }
    }

    /// Nothing is promised to a raw socket's stream.
    fn is_availability_expected(&self, handle: StreamHandle) -> bool {
        let stream = &self.streams[handle.0];
        self.expectation == Expectation::Availability && (stream.client.is_some() || stream.service.is_none())
    }

    /// Iterates over the disturbances of the stream's client and connector that can explain an event from `since` on.
    fn select_endpoint_disturbances(
        &self,
        handle: StreamHandle,
        since: Instant,
    ) -> impl Iterator<Item = (&Disturbance, Side)> {
        let stream = &self.streams[handle.0];
        self.disturbances.iter().filter(move |it| since <= it.ended_at + AFTEREFFECT).filter_map(|disturbance| {
            let is_connector = self.topology.hosts[disturbance.host.0].site == Some(stream.plan.site)
                && stream.service.as_ref().is_none_or(|end| end.host == disturbance.host);
            let side = if is_connector { Side::Service } else { Side::Client };
            (is_connector || disturbance.host == stream.plan.client_host).then_some((disturbance, side))
        })
    }

    /// Iterates over the stream's exposures that can explain an event from `since` on.
    pub(crate) fn select_exposures(&self, handle: StreamHandle, since: Instant) -> impl Iterator<Item = &Exposure> {
        self.streams[handle.0].exposures.iter().filter(move |it| since <= it.seen_at + FAILOVER_TIMEOUT)
    }

    /// Returns the lease that the configuration gives every stream.
    pub fn get_lease(&self) -> Duration {
        let lease = self.topology.connector_config.roaming_timeout.map_or(Lease::DEFAULT, Lease::from);
        lease.limit_to(self.topology.client_config.roaming_timeout).duration()
    }

    /// Returns when the end at `side`, which has waited from `since` on, must have resumed or been reset.
    fn get_deadline(&self, handle: StreamHandle, side: Side, wait: Wait, since: Instant) -> Instant {
        let has_client_closed = self.streams[handle.0].client.as_ref().is_some_and(|end| end.outcome.is_some());
        let get_endpoint_deadline = |(disturbance, disturbed_side): (&Disturbance, Side)| {
            let retry_delay = if has_client_closed { END_RETRY_INTERVAL } else { Duration::ZERO };
            let recovery_deadline = disturbance.ended_at + AFTEREFFECT + retry_delay;
            let has_outlasted_lease = disturbance.ended_at - disturbance.started_at >= self.get_lease();
            match (disturbance.kind, disturbed_side) {
                (DisturbanceKind::Drain, _) => Instant::ZERO,
                (DisturbanceKind::Revocation, _) | (DisturbanceKind::Crash, Side::Service) => {
                    disturbance.started_at + FAILOVER_TIMEOUT
                }
                // A process that was paused counts the lease from when it wakes.
                _ if disturbed_side == side && has_outlasted_lease => {
                    recovery_deadline.max(disturbance.ended_at + self.get_lease())
                }
                // A paused process resets nothing, and data can wait before any report.
                _ if disturbed_side == side || wait == Wait::Data => recovery_deadline,
                _ if self.get_lease() == Lease::MIN.duration() => recovery_deadline.min(since + self.get_lease()),
                _ => recovery_deadline.min(since + self.get_lease() + LEASE_TOLERANCE),
            }
        };
        self.select_endpoint_disturbances(handle, since)
            .map(get_endpoint_deadline)
            .fold(since + FAILOVER_TIMEOUT, Instant::max)
    }

    /// Fails if a wait that began at `since` has passed its deadline.
    fn check_deadline(&mut self, handle: StreamHandle, side: Side, wait: Wait, since: Instant) -> Result<(), Failure> {
        let excess = self.clock.now - self.get_deadline(handle, side, wait, since);
        if excess.is_zero() {
            return Ok(());
        }
        let state = if wait == Wait::Data { "waited for data" } else { "interrupted" };
        let message = format!("{side:?}: {state} for more than 5 s, by {excess:?}");
        self.report_violation(handle, Violation::Delay { wait, since, excess }, &message)
    }

    /// Runs when a wait for data ends that began at `since`. Data must flow within 5 s of a relay's failure or degradation.
    pub(crate) fn check_data_wait(&mut self, handle: StreamHandle, side: Side, since: Instant) -> Result<(), Failure> {
        let exposed_at =
            self.select_exposures(handle, since).map(|it| self.disturbances[it.disturbance_index].started_at).max();
        match exposed_at.map(|time| time.max(since)) {
            Some(since) if self.clock.now - since > FAILOVER_TIMEOUT && self.is_availability_expected(handle) => {
                self.check_deadline(handle, side, Wait::Data, since)
            }
            _ => Ok(()),
        }
    }

    /// Runs 5 s after a relay of the stream's path failed.
    pub(crate) fn verify_failover(&mut self, handle: StreamHandle, disturbance_index: usize) -> Result<(), Failure> {
        let (stream, disturbance) = (&self.streams[handle.0], &self.disturbances[disturbance_index]);
        // Other faults need not break a circuit, so only `check_data_wait` and `record_report` apply to them.
        let has_lasted = disturbance.kind == DisturbanceKind::Crash
            || (disturbance.kind == DisturbanceKind::Silence && disturbance.ended_at >= self.clock.now);
        if self.expectation == Expectation::Safety || !has_lasted {
            return Ok(());
        }
        // An end that an earlier fault has interrupted has nothing to add, and its deadline is checked below.
        let has_reported = |end: &StreamEnd| {
            end.get_interruption_time().is_some() || end.reports.iter().any(|(time, _)| *time >= disturbance.started_at)
        };
        // A session that was moving anyway has no break to report.
        let has_moved = !stream.client.as_ref().is_some_and(has_reported)
            && self.get_path(handle).is_some_and(|path| !path.contains(&disturbance.host));
        for (side, end) in [Side::Client, Side::Service].into_iter().zip(stream.ends()) {
            if !end.is_closed() && !has_reported(end) && !has_moved {
                return Err(self.create_stream_failure(handle, &format!("{side:?}: no report 5 s after the failure")));
            }
        }
        // An interruption that still lasts counts from the failure, so `record_report` rejects its end.
        let (failed_at, stream) = (disturbance.started_at, &mut self.streams[handle.0]);
        for end in
            stream.client.iter_mut().chain(&mut stream.service).filter(|end| end.get_interruption_time().is_some())
        {
            end.failed_at.get_or_insert(failed_at);
        }
        self.verify_resumption(handle)
    }

    /// Repeats while an end is interrupted beyond the time of `verify_failover`, since its next report may never come.
    pub(crate) fn verify_resumption(&mut self, handle: StreamHandle) -> Result<(), Failure> {
        let ends = [Side::Client, Side::Service].into_iter().zip(self.streams[handle.0].ends());
        let waits: Vec<_> = ends.filter_map(|(side, end)| Some((side, end.failed_at?))).collect();
        if !waits.is_empty() {
            self.clock.schedule(self.clock.now + RECHECK_INTERVAL, Event::VerifyResumption(handle));
        }
        waits.into_iter().try_for_each(|(side, since)| self.check_deadline(handle, side, Wait::Interruption, since))
    }

    /// `outcome` is given with a stream's last report.
    pub(crate) fn record_report(
        &mut self,
        handle: StreamHandle,
        side: Side,
        report: StreamReport,
        outcome: Option<Outcome>,
    ) -> Result<(), Failure> {
        tracing::info!(event = report.kind.event_name(), stream = handle.0, cause = ?report.cause);
        let (now, kind, cause) = (self.clock.now, report.kind, report.cause.clone());
        let (end, far_end) = self.streams[handle.0].split_ends(side);
        let verdict = check_report(end, far_end, &report, outcome);
        let interrupted_at = end.get_interruption_time().into_iter().chain(end.failed_at.take()).min();
        let waiting_since = end.waiting_since.take_if(|_| outcome.is_some());
        end.reports.push((now, report));
        (end.outcome, end.closed_at) = (outcome, outcome.map(|_| now));
        verdict.map_err(|message| self.create_stream_failure(handle, &format!("{side:?}: {message}")))?;
        if let (Side::Service, Some(cause)) = (side, &cause) {
            self.record_late_exposure(handle, cause);
        }
        if let Some(Outcome::Reset(reason) | Outcome::Refused(reason)) = outcome {
            let host = self.streams[handle.0].split_ends(side).0.host;
            if let Some(message) = self.refute_inference(handle, host, reason) {
                return Err(self.create_stream_failure(handle, &format!("{side:?}: {message}")));
            }
            self.check_loss(handle, reason, interrupted_at.unwrap_or(now))?;
        }
        if !self.is_availability_expected(handle) {
            return Ok(());
        }
        if kind == ReportKind::Interrupted && !self.is_interruption_explained(handle, side, cause.as_ref()) {
            let message = format!("{side:?}: interrupted by {cause:?} although no fault touched its path");
            self.report_violation(handle, Violation::Interruption, &message)?;
        }
        if let Some(since) = interrupted_at {
            self.check_deadline(handle, side, Wait::Interruption, since)?;
        }
        waiting_since.map_or(Ok(()), |since| self.check_data_wait(handle, side, since))
    }

    fn is_interruption_explained(&self, handle: StreamHandle, side: Side, cause: Option<&Teardown>) -> bool {
        let (now, stream) = (self.clock.now, &self.streams[handle.0]);
        // `check_loss` has judged the client's reset. An `Open` that was in transit then must end in a report too.
        let is_late_open = side == Side::Service
            && stream.client.as_ref().zip(stream.service.as_ref()).is_some_and(|(client, service)| {
                !client.is_aborted && client.closed_at.is_some_and(|time| time < service.created_at)
            });
        let has_lost_idle_link = |disturbance: &Disturbance| {
            (disturbance.host, disturbance.kind) == (stream.plan.client_host, DisturbanceKind::Silence)
                && disturbance.started_at == disturbance.ended_at
                && now <= disturbance.ended_at + IDLE_LINK_TIMEOUT
                && cause.is_some_and(|it| it.reason == Reason::ClientLinkSilent)
        };
        // A stream that opens during an outage is first reported with its reset, which `check_loss` judges.
        let is_lease_end = cause.is_some_and(|it| it.reason == Reason::LeaseExpired);
        // The client tells a connector that returns, however late.
        let is_told = side == Side::Service
            && stream.client.as_ref().and_then(|end| end.outcome) == Some(Outcome::Reset(Reason::ConnectorSilent));
        is_late_open
            || is_told
            || is_lease_end
            || self.disturbances.iter().any(has_lost_idle_link)
            || self.select_exposures(handle, now).next().is_some()
            || self.select_endpoint_disturbances(handle, now).any(|(it, _)| it.kind != DisturbanceKind::Drain)
    }

    /// Fails unless an application or a row of the reset rule explains why a stream that has been interrupted from `since`
    /// on was reset or refused.
    pub(crate) fn check_loss(&mut self, handle: StreamHandle, reason: Reason, since: Instant) -> Result<(), Failure> {
        let stream = &self.streams[handle.0];
        let is_aborted = stream.ends().any(|end| end.is_aborted);
        if reason == Reason::ApplicationReset && !is_aborted {
            return Err(self.create_stream_failure(handle, "ApplicationReset although no application aborted"));
        }
        // The first end's loss has been judged.
        let has_both_lost =
            stream.ends().filter(|end| end.outcome.is_some_and(|it| it != Outcome::Complete)).count() > 1;
        let is_unsent = stream.service.is_none() && stream.client.as_ref().is_none_or(|end| end.opened_at.is_none());
        let is_unopened = stream.client.as_ref().is_none_or(|end| end.opened_at.is_none());
        let is_open_failure = (is_unopened && stream.refused_count > 0)
            || (is_unsent || (is_unopened && reason == Reason::Timeout))
                && (self.select_endpoint_disturbances(handle, since).next().is_some()
                    || self.has_lacked_relays(|kind| kind != DisturbanceKind::ConnectionLoss));
        if !self.is_availability_expected(handle)
            || is_aborted
            || has_both_lost
            || is_open_failure
            || self.is_reset_allowed(handle, reason, since)
        {
            Ok(())
        } else {
            self.report_violation(handle, Violation::Loss(reason), &format!("lost: {reason:?}"))
        }
    }

    /// Whether recent disturbances of the kinds that `is_counted` accepts have left one or two relays.
    fn has_lacked_relays(&self, is_counted: impl Fn(DisturbanceKind) -> bool) -> bool {
        let is_recent = |it: &&Disturbance| is_counted(it.kind) && self.clock.now <= it.ended_at + REDIAL_TIMEOUT;
        let mut relays = self.topology.select_hosts(Role::Relay);
        relays.retain(|&relay| self.disturbances.iter().filter(is_recent).all(|it| it.host != relay));
        (1..PATH_RELAY_COUNT).contains(&relays.len())
    }

    /// Whether the injected faults make true the row of the reset rule that `reason` names.
    fn is_reset_allowed(&self, handle: StreamHandle, reason: Reason, since: Instant) -> bool {
        let (now, lease) = (self.clock.now, self.get_lease());
        let mut disturbances = self.select_endpoint_disturbances(handle, since);
        let get_duration = |disturbance: &Disturbance| disturbance.ended_at.min(now) - disturbance.started_at;
        match reason {
            Reason::Refused(_) => disturbances.any(|(it, _)| it.kind == DisturbanceKind::Revocation),
            Reason::ClientRestarted => {
                disturbances.any(|(it, side)| (it.kind, side) == (DisturbanceKind::Crash, Side::Client))
            }
            Reason::StreamUnknown | Reason::ConnectorClosed => {
                disturbances.any(|(it, side)| (it.kind, side) == (DisturbanceKind::Crash, Side::Service))
                    || (reason == Reason::StreamUnknown && self.is_reset_allowed(handle, Reason::LeaseExpired, since))
            }
            Reason::TooFewRelays => {
                self.has_lacked_relays(|kind| matches!(kind, DisturbanceKind::Crash | DisturbanceKind::Silence))
            }
            Reason::ConnectorSilent => {
                let site = Some(self.streams[handle.0].plan.site);
                let is_absent = |index: usize| {
                    let mut faults = self.disturbances.iter().filter(|it| it.host == HostId(index));
                    faults.any(|it| {
                        matches!(it.kind, DisturbanceKind::Crash | DisturbanceKind::Silence)
                            && it.ended_at >= now
                            && get_duration(it) >= MIN_CONNECTOR_SILENCE
                    })
                };
                let replicas = self.topology.hosts.iter().enumerate().filter(|(_, host)| host.site == site);
                replicas.clone().count() > 1
                    && replicas.clone().any(|(index, _)| !is_absent(index))
                    && disturbances.any(|(it, side)| side == Side::Service && get_duration(it) >= MIN_CONNECTOR_SILENCE)
            }
            // With the shortest lease, a stream must survive only a failover to a standby over a short path.
            Reason::LeaseExpired if lease == Lease::MIN.duration() => {
                let rtt = self.topology.hosts[self.streams[handle.0].plan.client_host.0].access.rtt;
                let is_slow = |exposure: &Exposure| {
                    let kind = self.disturbances[exposure.disturbance_index].kind;
                    !exposure.had_standby
                        || matches!(kind, DisturbanceKind::Degradation | DisturbanceKind::ConnectionLoss)
                };
                disturbances.any(|(it, _)| it.kind != DisturbanceKind::Drain)
                    || self.has_lacked_relays(|_| true)
                    || (rtt > MAX_REBUILD_RTT && self.disturbances.iter().any(|it| since <= it.ended_at + AFTEREFFECT))
                    || self.select_exposures(handle, since).any(is_slow)
            }
            Reason::LeaseExpired => {
                let is_fatal =
                    |it: &Disturbance| it.kind == DisturbanceKind::Crash || get_duration(it) + AFTEREFFECT >= lease;
                disturbances.any(|(it, _)| is_fatal(it) && now + FAILOVER_TIMEOUT >= it.started_at + lease)
            }
            _ => false,
        }
    }
}

fn check_report(
    end: &StreamEnd,
    far_end: Option<&StreamEnd>,
    report: &StreamReport,
    outcome: Option<Outcome>,
) -> Result<(), String> {
    let accepted_bytes = far_end.map_or(0, StreamEnd::get_accepted_bytes);
    if report.confirmed_offset > accepted_bytes {
        return Err(format!("{report:?} confirms more than the {accepted_bytes} bytes that were accepted"));
    }
    // The application can move bytes between an earlier report's creation and its delivery.
    let is_honest = |reported: u64, actual: u64| reported == actual || (outcome.is_none() && reported < actual);
    if !is_honest(report.sent_offset, end.sent_bytes) || !is_honest(report.received_offset, end.delivered_bytes) {
        return Err(format!("{report:?} after {} bytes sent and {} delivered", end.sent_bytes, end.delivered_bytes));
    }
    let is_interrupted = end.get_interruption_time().is_some();
    let is_in_order = match report.kind {
        ReportKind::Resumed => is_interrupted,
        ReportKind::Reset => is_interrupted || outcome == Some(Outcome::Reset(Reason::ApplicationReset)),
        _ => !is_interrupted,
    };
    if !is_in_order {
        return Err(format!("{:?} follows {:?}", report.kind, end.reports.last().map(|(_, last)| last.kind)));
    }
    let has_everything = |receiver: &StreamEnd| receiver.has_received_fin;
    match outcome {
        Some(Outcome::Complete) if !has_everything(end) || !far_end.is_some_and(has_everything) => {
            Err("closed as complete before both applications had EOF".into())
        }
        Some(Outcome::Refused(_)) if far_end.is_some_and(|far| far.delivered_bytes > 0) => {
            Err("refused although the far application received bytes".into())
        }
        _ => Ok(()),
    }
}
