//! The violations of the failure promises that the README lists as known issues.

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{Instant, wire::Reason};

use crate::{
    Failure, Simulation, StreamHandle,
    promises::{AFTEREFFECT, DisturbanceKind, MAX_REBUILD_RTT},
};

/// For a dial and two builds.
const REBUILD_ROUND_TRIPS: u32 = 10;
const MAX_DEGRADATION_EXCESS: Duration = Duration::from_secs(10);

/// A class of violations. Each fails a run unless [`Simulation::known_issues`] collects them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum KnownIssue {
    /// Above an RTT of 150 ms, a stream resumes up to `REBUILD_ROUND_TRIPS` after its deadline.
    DelayOnLongPath,
    /// A degraded relay delays data by up to `MAX_DEGRADATION_EXCESS` beyond its deadline.
    DelayByDegradedRelay,
    /// A degraded relay among three loses a link, and streams are reset although it is about to return.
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
    Delay { wait: Wait, since: Instant, excess: Duration },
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
        let is_relay_degraded = |since: Instant| {
            self.select_exposures(handle, since).any(|exposure| {
                let kind = self.disturbances[exposure.disturbance_index].kind;
                matches!(kind, DisturbanceKind::Degradation | DisturbanceKind::ConnectionLoss)
            })
        };
        let has_three_relays = self.topology.select_hosts(Role::Relay).len() == 3;
        let (wait, since, excess) = match violation {
            Violation::Delay { wait, since, excess } => (wait, since, excess),
            Violation::Loss(reason) => {
                let is_link_loss =
                    matches!(reason, Reason::RelayLinkLost | Reason::ConnectorLinkLost | Reason::ClientLinkSilent);
                let is_known = has_three_relays && is_link_loss && is_relay_degraded(self.clock.now - AFTEREFFECT);
                return is_known.then_some(KnownIssue::LossAmongThreeRelays);
            }
        };
        if wait == Wait::Data && is_relay_degraded(since) && excess <= MAX_DEGRADATION_EXCESS {
            return Some(KnownIssue::DelayByDegradedRelay);
        }
        let rtt = self.topology.hosts[self.streams[handle.0].plan.client_host.0].access.rtt;
        let needs_rebuild = !has_three_relays && self.select_exposures(handle, since).any(|it| it.lacked_alternative);
        let is_long_path = needs_rebuild || (wait == Wait::Data && rtt > MAX_REBUILD_RTT);
        (is_long_path && excess <= REBUILD_ROUND_TRIPS * rtt.max(MAX_REBUILD_RTT))
            .then_some(KnownIssue::DelayOnLongPath)
    }
}
