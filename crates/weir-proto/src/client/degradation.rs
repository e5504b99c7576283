//! Recognizes subflows that answer but do not carry a session well.
//!
//! A lossy or stuttering relay ends each suspicion with a late reply, so a subflow's present state says little about it.
//! See `journal/bugs/failover-73.md`.

use std::time::Duration;

use weir_directory::Name;

use super::{Client, moves::LATENESS_MEMORY};
use crate::{
    Instant,
    endpoint::{SessionKey, Subflow, SubflowState, timeouts::UNKNOWN_RTT},
    link::LinkId,
};

/// Beyond one RTT, this is more than a single TCP timeout causes.
const MAX_OVERDUE_TIME: Duration = Duration::from_millis(300);
/// Beyond twice the expected RTT.
const MAX_RTT_EXCESS: Duration = Duration::from_millis(100);
/// Degradations with a shorter interval between them are one period.
const MIN_PERIOD_INTERVAL: Duration = Duration::from_secs(3);
/// If new circuits have not ended a period within this time, its cause is common to all paths.
const BYPASS_TIMEOUT: Duration = Duration::from_secs(8);

/// The last period in which all subflows of a session were degraded or suspect.
#[derive(Default)]
pub(super) struct DegradedPeriod {
    started_at: Instant,
    observed_at: Instant,
}

impl DegradedPeriod {
    fn get_start_time(&self, now: Instant) -> Instant {
        if now - self.observed_at < MIN_PERIOD_INTERVAL { self.started_at } else { now }
    }

    pub fn record_degradation(&mut self, now: Instant) {
        *self = Self { started_at: self.get_start_time(now), observed_at: now };
    }

    pub fn allows_bypass(&self, now: Instant) -> bool {
        now - self.get_start_time(now) < BYPASS_TIMEOUT
    }
}

impl Subflow {
    /// Whether recent replies have together been overdue for longer than one lost packet explains.
    pub(super) fn is_intermittent(&self, now: Instant) -> bool {
        self.get_overdue_time(now) > MAX_OVERDUE_TIME + self.rtt()
    }

    fn is_unresponsive(&self, now: Instant) -> bool {
        matches!(self.state, SubflowState::Suspect(since) if now - since > MAX_OVERDUE_TIME + self.rtt())
    }
}

impl Client {
    /// Returns the RTT of `link` with a healthy entry relay.
    pub(super) fn estimate_access_rtt(&self, link: LinkId) -> Duration {
        self.links.get(link).and_then(|link| link.min_rtt()).unwrap_or(UNKNOWN_RTT) + self.get_access_delay()
    }

    /// Whether the subflow is intermittent, has stalled a transfer, or is far slower than its path should be.
    pub(super) fn is_degraded(&self, now: Instant, subflow: &Subflow) -> bool {
        let state = &self.circuits[subflow.circuit];
        let path_rtt = state.path.as_ref().map_or(Duration::ZERO, |path| path.estimated_rtt);
        subflow.is_intermittent(now)
            || state.stalled_at.is_some_and(|time| now - time < LATENESS_MEMORY)
            || subflow.rtt()
                > 2 * (self.estimate_access_rtt(state.link) + path_rtt) + MAX_RTT_EXCESS + self.jitter.margin()
    }

    /// Whether a session in use has a degraded subflow and no healthy one. A queue at the site's link or at a CPU slows
    /// all subflows, and builds would only add to it, so one must also fail to answer.
    pub(super) fn is_session_degraded(&self, now: Instant, key: SessionKey) -> bool {
        let session = &self.engine.sessions[key];
        session.subflows.iter().any(|it| it.is_intermittent(now) || it.is_unresponsive(now))
            && session.is_in_use(now)
            && !session.is_path_saturated(now)
            && session.subflows.iter().any(|it| self.is_degraded(now, it))
            && session.subflows.iter().all(|it| self.is_degraded(now, it) || it.is_unresponsive(now))
    }

    /// Lists the relays of each late subflow of the session, and those that each stalled build has reached.
    pub(super) fn list_late_circuits(&self, now: Instant, key: SessionKey) -> Vec<&[Name]> {
        let subflows = self.engine.sessions[key].subflows.iter();
        let late = subflows.filter(|it| it.is_suspect() || self.is_degraded(now, it)).map(|it| it.circuit);
        let stalled = self.sessions[key].builds.iter().copied().filter(|&build| self.circuits[build].is_stalled);
        let get_relays = |circuit| {
            let relays = &self.get_path(circuit)?.relays;
            Some(&relays[..relays.len().min(self.engine.circuits[circuit].layers.len() + 1)])
        };
        late.chain(stalled).filter_map(get_relays).collect()
    }
}
