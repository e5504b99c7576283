//! Decides when a failure resets an interrupted stream. Both ends apply this one rule.
//!
//! | Observation | Reset |
//! |---|---|
//! | The far end has ended or restarted, access is revoked, or a quota evicts the session | At once |
//! | The relays in contact have seen their number fall below three | Within 5 s of that failure |
//! | The connector has closed its links at all its relays, and has not returned | Within 5 s of that failure |
//! | The connector is silent while a replica of its site is attached | After 30 s |
//! | Anything else | When the lease ends |
//!
//! Each observation is another node's positive statement. Silence is none, and neither is a failed dial or build.

use std::time::Duration;

use weir_directory::Name;

use super::timeouts::RESUME_TIMEOUT;
use crate::{
    Instant,
    wire::{Lease, Reason, RelayShortage},
};

/// A failure is dated by the last heartbeat before it, so up to this much too early.
const HOLD_MARGIN: Duration = Duration::from_secs(2);
/// A relay's report dates a failure up to this much too late, since its age leaves out the time in transit.
pub(crate) const DATING_ERROR: Duration = Duration::from_secs(1);
const SILENT_CONNECTOR_TIMEOUT: Duration = Duration::from_secs(30);

/// What is known about an interrupted session now. An observation that has stopped being true is `None`.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Observations {
    /// Why the session cannot resume even if a path exists.
    pub end_reason: Option<Reason>,
    pub relay_shortage_since: Option<Instant>,
    pub connector_closed_at: Option<Instant>,
    /// Since when a replica has been attached while the session's connector has not.
    pub replica_only_since: Option<Instant>,
}

/// Returns when and why a stream that has been interrupted since `failed_at` is reset, unless it resumes first.
pub(crate) fn select_reset(failed_at: Instant, lease: Lease, observations: &Observations) -> (Instant, Reason) {
    let get_deadline = |observed_at: Instant| failed_at.max(observed_at - DATING_ERROR) + RESUME_TIMEOUT;
    let rows = [
        observations.end_reason.map(|reason| (Instant::ZERO, reason)),
        observations.relay_shortage_since.map(|since| (get_deadline(since), Reason::TooFewRelays)),
        observations.connector_closed_at.map(|closed_at| (get_deadline(closed_at), Reason::ConnectorClosed)),
        observations
            .replica_only_since
            .map(|since| (since + SILENT_CONNECTOR_TIMEOUT + HOLD_MARGIN, Reason::ConnectorSilent)),
    ];
    // The shortest lease promises a reset within its time, and any other that none comes sooner.
    let hold = if lease == Lease::MIN { RESUME_TIMEOUT } else { lease.duration().saturating_add(HOLD_MARGIN) };
    let lease_end = (failed_at + hold, Reason::LeaseExpired);
    rows.into_iter().flatten().chain([lease_end]).min_by_key(|&(reset_at, _)| reset_at).unwrap_or(lease_end)
}

/// A relay's [`RelayShortage`], dated by this endpoint's clock.
#[derive(Debug, Clone)]
pub(crate) struct ShortageReport {
    working_relays: Vec<Name>,
    since: Instant,
}

impl ShortageReport {
    pub fn new(now: Instant, RelayShortage { working_relays, age_ms }: RelayShortage) -> Self {
        Self { working_relays, since: now - Duration::from_millis(age_ms.into()) }
    }

    pub fn is_working(&self, relay: &Name) -> bool {
        self.working_relays.contains(relay)
    }

    /// Whether an answer of `relay` at `answered_at` shows that it has been cut off from the reporter, and has not failed.
    pub fn is_refuted_by(&self, relay: &Name, answered_at: Instant) -> bool {
        !self.is_working(relay) && answered_at > self.since + DATING_ERROR
    }
}

/// Returns since when fewer than three relays have worked, given the relays that this endpoint hears and their `reports`.
/// One of them that reports nothing, or that another one cannot reach, shows a partition, which a path may avoid,
/// unless the network has no relay to spare.
pub(crate) fn find_relay_shortage<'a>(
    heard_relays: &[&Name],
    reports: impl Iterator<Item = Option<&'a ShortageReport>>,
    has_spare_relay: bool,
) -> Option<Instant> {
    let is_complete =
        |report: &&ShortageReport| !has_spare_relay || heard_relays.iter().all(|name| report.is_working(name));
    let times: Option<Vec<_>> = reports.map(|report| Some(report.filter(is_complete)?.since)).collect();
    times?.into_iter().min()
}

#[cfg(test)]
mod tests {
    use weir_directory::AdmissionError;

    use super::*;

    const FAILED_AT: Instant = get_time(100_000);

    const fn get_time(milliseconds: u64) -> Instant {
        Instant::from_micros(milliseconds * 1000)
    }

    fn select_default_reset(observations: Observations) -> (Instant, Reason) {
        select_reset(FAILED_AT, Lease::DEFAULT, &observations)
    }

    #[test]
    fn an_end_resets_at_once_whatever_else_is_observed() {
        for reason in [Reason::StreamUnknown, Reason::ClientRestarted, Reason::Refused(AdmissionError::Revoked)] {
            let observations =
                Observations { end_reason: Some(reason), connector_closed_at: Some(FAILED_AT), ..Default::default() };
            assert_eq!(select_default_reset(observations), (Instant::ZERO, reason));
        }
    }

    #[test]
    fn too_few_relays_reset_within_5_seconds_of_the_later_failure() {
        for (since_ms, expected_ms) in [(0, 104_500), (100_700, 104_500), (300_000, 303_500)] {
            let observations = Observations { relay_shortage_since: Some(get_time(since_ms)), ..Default::default() };
            assert_eq!(select_default_reset(observations), (get_time(expected_ms), Reason::TooFewRelays));
        }
    }

    #[test]
    fn a_closed_connector_resets_within_5_seconds_of_the_later_failure() {
        for (closed_ms, expected_ms) in [(0, 104_500), (100_700, 104_500), (300_000, 303_500)] {
            let observations = Observations { connector_closed_at: Some(get_time(closed_ms)), ..Default::default() };
            assert_eq!(select_default_reset(observations), (get_time(expected_ms), Reason::ConnectorClosed));
        }
    }

    #[test]
    fn a_silent_connector_resets_30_seconds_after_a_replica_is_first_seen_without_it() {
        for (since_ms, expected_ms) in [(100_000, 132_000), (700_000, 732_000)] {
            let observations = Observations { replica_only_since: Some(get_time(since_ms)), ..Default::default() };
            assert_eq!(select_default_reset(observations), (get_time(expected_ms), Reason::ConnectorSilent));
        }
    }

    #[test]
    fn without_an_observation_the_reset_is_at_the_end_of_the_lease() {
        assert_eq!(select_default_reset(Observations::default()), (get_time(1_002_000), Reason::LeaseExpired));
        let reset = select_reset(FAILED_AT, Lease::from(Duration::MAX), &Observations::default());
        assert_eq!(reset, (Instant::NEVER, Reason::LeaseExpired));
    }

    #[test]
    fn no_observation_extends_a_lease() {
        let later = Some(get_time(103_000));
        let observations = Observations {
            end_reason: None,
            relay_shortage_since: later,
            connector_closed_at: later,
            replica_only_since: later,
        };
        assert_eq!(select_reset(FAILED_AT, Lease::MIN, &observations), (get_time(104_500), Reason::LeaseExpired));
    }

    #[test]
    fn a_shortage_needs_the_agreement_of_every_relay_that_is_heard() {
        let [first, second, third] = ["a", "b", "c"].map(|name| name.parse::<Name>().unwrap());
        let create_report = |names: &[&Name]| ShortageReport {
            working_relays: names.iter().copied().cloned().collect(),
            since: FAILED_AT,
        };
        let (pair, isolated) = (create_report(&[&first, &second]), create_report(&[&first]));
        let find = |heard: &[&Name], reports: &[_]| find_relay_shortage(heard, reports.iter().copied(), true);
        assert_eq!(find(&[&first, &second], &[Some(&pair), Some(&pair)]), Some(FAILED_AT));
        assert_eq!(find(&[&first], &[Some(&isolated)]), Some(FAILED_AT));
        assert_eq!(find(&[], &[]), None);
        assert_eq!(find(&[&first, &second], &[Some(&pair), None]), None);
        assert_eq!(find(&[&first, &third], &[Some(&pair)]), None);
        assert_eq!(find(&[&first, &second], &[Some(&isolated), Some(&pair)]), None);
        let find_among_three = |reports: [_; 2]| find_relay_shortage(&[&first, &second], reports.into_iter(), false);
        assert_eq!(find_among_three([Some(&isolated), Some(&pair)]), Some(FAILED_AT));
        assert_eq!(find_among_three([Some(&isolated), None]), None);
    }
}
