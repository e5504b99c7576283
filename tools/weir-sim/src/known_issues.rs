//! The violations of the failure promises that `docs/known-issues.md` lists.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{Instant, wire::Reason};

use crate::{
    Failure, Simulation, StreamHandle,
    promises::{AFTEREFFECT, DisturbanceKind, FAILOVER_TIMEOUT, MAX_REBUILD_RTT},
};

/// For a dial and two builds.
const REBUILD_ROUND_TRIPS: u32 = 10;
const MAX_DEGRADATION_EXCESS: Duration = Duration::from_secs(10);
/// For the turns of four other streams.
const SLOW_CIRCUIT_ROUND_TRIPS: u32 = 20;
/// The lowest value that a relay's configuration file may have.
const MIN_CIRCUIT_BUFFER_LIMIT: usize = 16 << 10;

/// A class of violations. Each fails a run unless [`Simulation::known_issues`] collects them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum KnownIssue {
    /// Above an RTT of 150 ms, a stream resumes up to `REBUILD_ROUND_TRIPS` after its deadline.
    DelayOnLongPath,
    /// A degraded relay delays data by up to `MAX_DEGRADATION_EXCESS` beyond its deadline.
    DelayByDegradedRelay,
    /// Every path crosses a relay that is degraded, or that has returned before the deadline. The wait ends within 5 s
    /// and `REBUILD_ROUND_TRIPS` of the relay's recovery, and within `MAX_DEGRADATION_EXCESS` of its deadline.
    DelayAmongThreeRelays,
    /// A `circuit_buffer_limit` below `MIN_CIRCUIT_BUFFER_LIMIT` leaves a session three cells per round trip, so after a
    /// failover a stream waits for its turn up to `SLOW_CIRCUIT_ROUND_TRIPS` beyond its deadline.
    DelayOnSlowCircuit,
    /// One of three relays is so degraded that the other two cannot link to it, and report that too few relays work.
    LossAmongThreeRelays,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wait {
    /// From `stream_interrupted` to the next report.
    Interruption,
    /// The application has read all that was delivered, and the far one has sent more.
    Data,
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Violation {
    Loss(Reason),
    /// No recent fault explains a `stream_interrupted`.
    Interruption,
    Delay {
        wait: Wait,
        since: Instant,
        excess: Duration,
    },
}

impl Simulation {
    pub(crate) fn report_violation(
        &mut self,
        handle: StreamHandle,
        violation: Violation,
        message: &str,
    ) -> Result<(), Failure> {
        match (self.classify_violation(handle, violation), &mut self.known_issues) {
            (Some(issue), Some(issues)) => {
                tracing::warn!(event = "known_issue", ?issue, stream = handle.0, detail = message);
                issues.insert(issue);
                Ok(())
            }
            _ => Err(self.create_stream_failure(handle, message)),
        }
    }

    fn classify_violation(&self, handle: StreamHandle, violation: Violation) -> Option<KnownIssue> {
        let is_exposed_to = |kind: DisturbanceKind, since: Instant| {
            self.select_exposures(handle, since).any(|it| self.disturbances[it.disturbance_index].kind == kind)
        };
        let is_relay_degraded = |since: Instant| {
            is_exposed_to(DisturbanceKind::Degradation, since) || is_exposed_to(DisturbanceKind::ConnectionLoss, since)
        };
        let rtt = self.topology.hosts[self.streams[handle.0].plan.client_host.0].access.rtt;
        let has_three_relays = self.topology.select_hosts(Role::Relay).len() == 3;
        let (wait, since, excess) = match violation {
            Violation::Delay { wait, since, excess } => (wait, since, excess),
            Violation::Loss(Reason::TooFewRelays)
                if has_three_relays && is_relay_degraded(self.clock.now - AFTEREFFECT) =>
            {
                return Some(KnownIssue::LossAmongThreeRelays);
            }
            Violation::Loss(_) | Violation::Interruption => return None,
        };
        if wait == Wait::Data && is_relay_degraded(since) && excess <= MAX_DEGRADATION_EXCESS {
            return Some(KnownIssue::DelayByDegradedRelay);
        }
        let needs_rebuild = !has_three_relays && self.select_exposures(handle, since).any(|it| it.lacked_alternative);
        let is_long_path = needs_rebuild || (wait == Wait::Data && rtt > MAX_REBUILD_RTT);
        let rebuild_time = REBUILD_ROUND_TRIPS * rtt.max(MAX_REBUILD_RTT);
        if is_long_path && excess <= rebuild_time {
            return Some(KnownIssue::DelayOnLongPath);
        }
        let awaits_relay = self.select_exposures(handle, since).any(|exposure| {
            let disturbance = &self.disturbances[exposure.disturbance_index];
            let is_brief = disturbance.ended_at < disturbance.started_at + FAILOVER_TIMEOUT;
            let recovered_at = match disturbance.kind {
                DisturbanceKind::Degradation => disturbance.ended_at,
                DisturbanceKind::ConnectionLoss => since,
                DisturbanceKind::Silence if is_brief => disturbance.ended_at,
                DisturbanceKind::Crash if is_brief && rtt > MAX_REBUILD_RTT => disturbance.ended_at,
                _ => return false,
            };
            self.clock.now <= recovered_at + FAILOVER_TIMEOUT + rebuild_time
        });
        if has_three_relays && awaits_relay && excess <= MAX_DEGRADATION_EXCESS {
            return Some(KnownIssue::DelayAmongThreeRelays);
        }
        let is_circuit_slow = self.topology.relay_config.circuit_buffer_limit < MIN_CIRCUIT_BUFFER_LIMIT;
        (wait == Wait::Data && is_circuit_slow && excess <= SLOW_CIRCUIT_ROUND_TRIPS * rtt.max(MAX_REBUILD_RTT))
            .then_some(KnownIssue::DelayOnSlowCircuit)
    }
}
