//! Checks what the endpoints report against what the applications saw and the faults that were injected.

use std::time::Duration;

use weir_directory::{Role, path::Path};
use weir_proto::{
    Instant,
    endpoint::{ReportKind, StreamReport},
    wire::{Outcome, Reason, Teardown},
};

use crate::{Failure, HostId, Side, Simulation, StreamEnd, StreamHandle, clock::Event, process::Machine};

const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// On a path with a higher RTT only a standby resumes a stream within `FAILOVER_TIMEOUT`.
const MAX_REBUILD_RTT: Duration = Duration::from_millis(150);
/// Without a standby, such a stream must resume within this many further round trips, for a dial and two builds.
const REBUILD_ROUND_TRIPS: u32 = 10;
/// How long after its end a disturbance can still cause a report, through TCP's backoff and the protocol's timeouts.
const AFTEREFFECT: Duration = Duration::from_secs(15);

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
                if has_just_left
                    && paths.iter().copied().any(has_relay)
                    && !stream.exposures.contains(&index)
                    && !has_relay(paths[0])
                {
                    stream.exposures.push(index);
                }
                let Some(active) = paths.first().filter(|&path| has_relay(path) && !stream.exposures.contains(&index))
                else {
                    continue;
                };
                stream.exposures.push(index);
                let path_rtt = self.topology.hosts[state.host.0].access.rtt + active.estimated_rtt;
                let can_rebuild = path_rtt <= MAX_REBUILD_RTT && self.topology.select_hosts(Role::Relay).len() > 3;
                stream.lacked_alternative = !can_rebuild && paths.iter().copied().all(has_relay);
                if now == disturbance.started_at && stream.service.is_some() {
                    self.clock.schedule(now + FAILOVER_TIMEOUT, Event::VerifyFailover(handle, index));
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
        let stream = &mut self.streams[handle.0];
        if let Some(index) = self.disturbances.iter().rposition(is_named).filter(|it| !stream.exposures.contains(it)) {
            stream.exposures.push(index);
            stream.lacked_alternative = self.topology.hosts[stream.plan.client_host.0].access.rtt > MAX_REBUILD_RTT;
        }
    }

    /// Nothing is promised to a raw socket's stream.
    fn is_availability_expected(&self, handle: StreamHandle) -> bool {
        let stream = &self.streams[handle.0];
        self.expectation == Expectation::Availability && (stream.client.is_some() || stream.service.is_none())
    }

    /// Whether a matching disturbance of the stream's client, or of a connector of its site, can explain an event now.
    fn is_endpoint_disturbed(&self, handle: StreamHandle, is_match: impl Fn(&Disturbance, Side) -> bool) -> bool {
        let stream = &self.streams[handle.0];
        let created_at = stream.client.as_ref().map_or(self.clock.now, |end| end.created_at);
        self.disturbances.iter().filter(|it| created_at <= it.ended_at + AFTEREFFECT).any(|disturbance| {
            let is_site_host = self.topology.hosts[disturbance.host.0].site == Some(stream.plan.site);
            (disturbance.host == stream.plan.client_host && is_match(disturbance, Side::Client))
                || (is_site_host && is_match(disturbance, Side::Service))
        })
    }

    /// Returns how much later than `FAILOVER_TIMEOUT` the stream may resume, because it has a path but no standby.
    fn get_rebuild_time(&self, handle: StreamHandle) -> Duration {
        let stream = &self.streams[handle.0];
        if !stream.lacked_alternative || self.topology.select_hosts(Role::Relay).len() <= 3 {
            return Duration::ZERO;
        }
        REBUILD_ROUND_TRIPS * self.topology.hosts[stream.plan.client_host.0].access.rtt.max(MAX_REBUILD_RTT)
    }

    /// Runs 5 s after a relay of the stream's path failed, and again at the end of its rebuild time.
    pub(crate) fn verify_failover(&mut self, handle: StreamHandle, disturbance_index: usize) -> Result<(), Failure> {
        let deadline =
            self.disturbances[disturbance_index].started_at + FAILOVER_TIMEOUT + self.get_rebuild_time(handle);
        if self.clock.now < deadline {
            self.clock.schedule(deadline, Event::VerifyFailover(handle, disturbance_index));
        }
        let (stream, disturbance) = (&self.streams[handle.0], &self.disturbances[disturbance_index]);
        let has_lasted = disturbance.kind == DisturbanceKind::Crash
            || (disturbance.kind == DisturbanceKind::Silence
                && disturbance.ended_at >= disturbance.started_at + FAILOVER_TIMEOUT);
        if self.expectation == Expectation::Safety || !has_lasted {
            return Ok(());
        }
        let has_reported = |end: &StreamEnd| end.reports.iter().any(|(time, _)| *time >= disturbance.started_at);
        // A session that was moving anyway has no break to report.
        let has_moved = !stream.client.as_ref().is_some_and(has_reported)
            && self.get_path(handle).is_some_and(|path| !path.contains(&disturbance.host));
        for (side, end) in [Side::Client, Side::Service].into_iter().zip(stream.ends()) {
            if end.is_closed() {
                continue;
            }
            if self.clock.now == disturbance.started_at + FAILOVER_TIMEOUT && !has_reported(end) && !has_moved {
                return Err(self.create_stream_failure(handle, &format!("{side:?}: no report 5 s after the failure")));
            }
            if end.get_interruption_time().is_some()
                && self.clock.now >= deadline
                && !self.is_endpoint_disturbed(handle, |_, _| true)
            {
                let message = format!("{side:?}: neither resumed nor reset 5 s after the failure");
                return Err(self.create_stream_failure(handle, &message));
            }
        }
        Ok(())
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
        let interrupted_at = end.get_interruption_time();
        end.reports.push((now, report));
        (end.outcome, end.closed_at) = (outcome, outcome.map(|_| now));
        verdict.map_err(|message| self.create_stream_failure(handle, &format!("{side:?}: {message}")))?;
        if let (Side::Service, Some(cause)) = (side, &cause) {
            self.record_late_exposure(handle, cause);
        }
        if let Some(Outcome::Reset(reason) | Outcome::Refused(reason)) = outcome {
            self.check_loss(handle, reason)?;
        }
        if !self.is_availability_expected(handle) || self.is_endpoint_disturbed(handle, |_, _| true) {
            return Ok(());
        }
        let message = if kind == ReportKind::Interrupted && self.streams[handle.0].exposures.is_empty() {
            format!("{side:?}: interrupted by {cause:?} although no fault touched its path")
        } else if interrupted_at.is_some_and(|time| now - time > FAILOVER_TIMEOUT + self.get_rebuild_time(handle)) {
            format!("{side:?}: interrupted for more than 5 s")
        } else {
            return Ok(());
        };
        Err(self.create_stream_failure(handle, &message))
    }

    /// Fails unless an application or a fault explains why the stream was reset or refused.
    pub(crate) fn check_loss(&self, handle: StreamHandle, reason: Reason) -> Result<(), Failure> {
        let stream = &self.streams[handle.0];
        let is_aborted = stream.ends().any(|end| end.is_aborted);
        if reason == Reason::ApplicationReset && !is_aborted {
            return Err(self.create_stream_failure(handle, "ApplicationReset although no application aborted"));
        }
        let is_unopened = stream.client.as_ref().is_none_or(|end| end.opened_at.is_none());
        let is_fatal = |disturbance: &Disturbance, side| {
            let duration = disturbance.ended_at.min(self.clock.now) - disturbance.started_at;
            let is_roaming = (side, disturbance.kind) == (Side::Client, DisturbanceKind::Silence)
                && duration < self.topology.client_config.roaming_timeout;
            is_unopened || !(is_roaming || disturbance.kind == DisturbanceKind::Drain)
        };
        let lacks_relays = self.topology.select_hosts(Role::Relay).len() <= 3 && !self.disturbances.is_empty();
        let is_explained = !self.is_availability_expected(handle)
            || is_aborted
            || stream.refused_count > 0
            || lacks_relays
            || self.is_endpoint_disturbed(handle, is_fatal);
        if is_explained { Ok(()) } else { Err(self.create_stream_failure(handle, &format!("lost: {reason:?}"))) }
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
