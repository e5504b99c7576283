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
//! The three middle rows are inferences from what relays say, and a relay can be behind a partition or answer from the
//! past. So each needs [`Evidence`]: a finished [`super::relay_check`], and answers from the time of the reset. Without
//! both, the stream is kept until it has them.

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
/// From the dated failure. Resumption needs a relay's return, so the rest of the 5 s is left for late timers and answers.
const SHORTAGE_TIMEOUT: Duration = Duration::from_millis(4200);
/// From the close, which a relay dates exactly.
pub(crate) const CLOSED_CONNECTOR_TIMEOUT: Duration = Duration::from_millis(4100);
const SILENT_CONNECTOR_TIMEOUT: Duration = Duration::from_secs(30);

/// What this end has gathered for one inferred row.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Evidence {
    /// Since when the row has been true.
    pub since: Instant,
    /// When this end's own dials to the relays that are said to have failed will have failed too.
    pub checked_at: Instant,
    /// The latest time for which the relays' last answers still hold. It counts from the query, which may have been queued.
    pub confirmed_until: Instant,
}

/// What is known about an interrupted session now. An observation that has stopped being true is `None`.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Observations {
    /// Why the session cannot resume even if a path exists.
    pub end_reason: Option<Reason>,
    pub relay_shortage: Option<Evidence>,
    pub closed_connector: Option<Evidence>,
    /// A replica is attached while the session's connector is not.
    pub silent_connector: Option<Evidence>,
}

/// An inferred row that is true now.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Inference {
    pub reason: Reason,
    pub due_at: Instant,
    /// Otherwise the row waits for newer answers.
    pub is_confirmed: bool,
}

impl Observations {
    /// Iterates over the inferred rows for a session that has been interrupted since `failed_at`.
    pub fn select_inferences(&self, failed_at: Instant) -> impl Iterator<Item = Inference> + use<> {
        let rows = [
            (self.relay_shortage, Reason::TooFewRelays, DATING_ERROR, SHORTAGE_TIMEOUT),
            (self.closed_connector, Reason::ConnectorClosed, Duration::ZERO, CLOSED_CONNECTOR_TIMEOUT),
            (self.silent_connector, Reason::ConnectorSilent, Duration::ZERO, SILENT_CONNECTOR_TIMEOUT + HOLD_MARGIN),
        ];
        rows.into_iter().filter_map(move |(evidence, reason, dating_error, timeout)| {
            let Evidence { since, checked_at, confirmed_until } = evidence?;
            let due_at = checked_at.max(failed_at.max(since - dating_error) + timeout);
            Some(Inference { reason, due_at, is_confirmed: confirmed_until >= due_at })
        })
    }
}

/// Returns when and why a stream that has been interrupted since `failed_at` is reset, unless it resumes first.
pub(crate) fn select_reset(failed_at: Instant, lease: Lease, observations: &Observations) -> (Instant, Reason) {
    let end = observations.end_reason.map(|reason| (Instant::ZERO, reason));
    let inferences = observations.select_inferences(failed_at).filter(|it| it.is_confirmed);
    // The shortest lease promises a reset within its time, and any other that none comes sooner.
    let hold = if lease == Lease::MIN { RESUME_TIMEOUT } else { lease.duration().saturating_add(HOLD_MARGIN) };
    let lease_end = (failed_at + hold, Reason::LeaseExpired);
    let rows = end.into_iter().chain(inferences.map(|it| (it.due_at, it.reason))).chain([lease_end]);
    rows.min_by_key(|&(reset_at, _)| reset_at).unwrap_or(lease_end)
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

    fn create_evidence(since_ms: u64) -> Option<Evidence> {
        Some(Evidence { since: get_time(since_ms), checked_at: Instant::ZERO, confirmed_until: Instant::NEVER })
    }

    fn select_default_reset(observations: Observations) -> (Instant, Reason) {
        select_reset(FAILED_AT, Lease::DEFAULT, &observations)
    }

    #[test]
    fn an_end_resets_at_once_whatever_else_is_observed() {
        for reason in [Reason::StreamUnknown, Reason::ClientRestarted, Reason::Refused(AdmissionError::Revoked)] {
            let observations = Observations {
                end_reason: Some(reason),
                closed_connector: create_evidence(100_000),
                ..Default::default()
            };
            assert_eq!(select_default_reset(observations), (Instant::ZERO, reason));
        }
    }

    #[test]
    fn too_few_relays_reset_within_5_seconds_of_the_later_failure() {
        for (since_ms, expected_ms) in [(0, 104_200), (100_700, 104_200), (300_000, 303_200)] {
            let observations = Observations { relay_shortage: create_evidence(since_ms), ..Default::default() };
            assert_eq!(select_default_reset(observations), (get_time(expected_ms), Reason::TooFewRelays));
        }
    }

    #[test]
    fn a_closed_connector_resets_within_5_seconds_of_the_later_failure() {
        for (closed_ms, expected_ms) in [(0, 104_100), (100_700, 104_800), (300_000, 304_100)] {
            let observations = Observations { closed_connector: create_evidence(closed_ms), ..Default::default() };
            assert_eq!(select_default_reset(observations), (get_time(expected_ms), Reason::ConnectorClosed));
        }
    }

    #[test]
    fn a_silent_connector_resets_30_seconds_after_a_replica_is_first_seen_without_it() {
        for (since_ms, expected_ms) in [(100_000, 132_000), (700_000, 732_000)] {
            let observations = Observations { silent_connector: create_evidence(since_ms), ..Default::default() };
            assert_eq!(select_default_reset(observations), (get_time(expected_ms), Reason::ConnectorSilent));
        }
    }

    #[test]
    fn each_inference_waits_for_its_check_and_for_answers_from_the_time_of_the_reset() {
        for row_index in 0..3 {
            let select_time = |checked_at, confirmed_until| {
                let evidence = Evidence { since: FAILED_AT, checked_at, confirmed_until };
                let [relay_shortage, closed_connector, silent_connector] =
                    [0, 1, 2].map(|index| (index == row_index).then_some(evidence));
                let observations =
                    Observations { end_reason: None, relay_shortage, closed_connector, silent_connector };
                select_default_reset(observations).0
            };
            let (checked_at, lease_end) = (get_time(200_000), get_time(1_002_000));
            assert_eq!(select_time(checked_at, checked_at), checked_at);
            assert_eq!(select_time(checked_at, get_time(199_999)), lease_end);
            assert_eq!(select_time(Instant::ZERO, get_time(104_000)), lease_end);
            assert_eq!(select_time(Instant::NEVER, checked_at), lease_end);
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
        let later = create_evidence(103_000);
        let observations =
            Observations { end_reason: None, relay_shortage: later, closed_connector: later, silent_connector: later };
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
