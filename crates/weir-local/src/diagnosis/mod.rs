//! Finds out what is wrong with a running client.

mod message;

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use weir_directory::{AdmissionError, Name};
use weir_endpoint::{Client, ClientStatus, Reason, ReportKind};

pub use self::message::Diagnosis;

/// Longer than a dial's timeout, so that a port that drops packets is reported as such.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(12);
/// After the first failure, other relays or a renewal may still succeed.
const FAILURE_GRACE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CLOCK_SKEW: u64 = 120;
/// A probe is a real connection, which the service may log.
const MAX_PROBE_COUNT: usize = 16;

/// The client's state after it has pinged its relays.
pub struct Observation {
    pub status: ClientStatus,
    has_round_trip: bool,
}

impl Observation {
    /// Returns when a relay has answered, when failures have lasted for [`FAILURE_GRACE`], or after `timeout`.
    pub async fn take(client: &Client, timeout: Duration) -> Self {
        let started_at = Instant::now();
        let mut deadline = started_at + timeout;
        client.refresh();
        loop {
            let elapsed = started_at.elapsed();
            let status = client.get_status().await;
            let snapshot = &status.snapshot;
            let is_heard = snapshot.links.iter().any(|link| !link.is_silent && link.silence < elapsed);
            // The relay's time comes with its directory, which the list of services depends on.
            let has_round_trip = is_heard && snapshot.relay_time.is_some();
            if snapshot.links.is_empty() && (snapshot.refusal.is_some() || status.last_dial_error.is_some()) {
                deadline = deadline.min(Instant::now() + FAILURE_GRACE);
            }
            if has_round_trip || Instant::now() >= deadline || snapshot.refusal == Some(AdmissionError::Revoked) {
                return Self { status, has_round_trip };
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if the client is connected.
    pub fn diagnose_connection(&self) -> Option<Diagnosis> {
        (!self.has_round_trip).then(|| explain_outage(&self.status))
    }
}

fn explain_outage(status: &ClientStatus) -> Diagnosis {
    match (status.snapshot.refusal, &status.last_dial_error) {
        (Some(error), _) => Diagnosis::from_admission_error(error),
        (None, Some(error)) => Diagnosis::from_dial_error(error),
        (None, None) => Diagnosis::for_silence(),
    }
}

/// Like [`Diagnosis::from_reason`], but says why the network is unavailable.
pub async fn explain_refusal(client: &Client, service: &Name, reason: Reason) -> Diagnosis {
    match reason {
        Reason::NetworkUnavailable => explain_outage(&client.get_status().await),
        _ => Diagnosis::from_reason(service, reason),
    }
}

/// Checks the connection, then the services, then the clock, and reports the first problem.
pub async fn diagnose_client(client: &Client, service: Option<Name>) -> Diagnosis {
    let observation = Observation::take(client, CONNECTION_TIMEOUT).await;
    if let Some(problem) = observation.diagnose_connection() {
        return problem;
    }
    let ClientStatus { snapshot, credential, .. } = observation.status;
    let skew = snapshot.relay_time.map_or(0, |time| weir_enrollment::get_unix_seconds().wrapping_sub(time) as i64);
    let allowed: BTreeSet<_> = snapshot.services.into_iter().map(|(name, _)| name).collect();
    let services = match service {
        Some(service) => vec![service],
        None if allowed.is_empty() => return Diagnosis::for_empty_policy(&credential.name),
        None => select_probes(client, allowed).await,
    };
    let results = join_all(services.iter().map(|service| client.connect(service.as_str()))).await;
    if let Some((service, error)) = services.iter().zip(results).find_map(|(name, result)| Some((name, result.err()?)))
    {
        return explain_refusal(client, service, error.reason).await;
    }
    if skew.unsigned_abs() > MAX_CLOCK_SKEW {
        return Diagnosis::from_clock_skew(skew);
    }
    Diagnosis::for_success(&credential.name, &services)
}

/// Returns all of a few services, or else those of many that have recently refused a stream.
async fn select_probes(client: &Client, mut allowed: BTreeSet<Name>) -> Vec<Name> {
    if allowed.len() <= MAX_PROBE_COUNT {
        return allowed.into_iter().collect();
    }
    let mut receiver = client.subscribe().await;
    let events: Vec<_> = std::iter::from_fn(|| receiver.try_recv().ok()).collect();
    let refusals = events.into_iter().rev().filter(|event| event.event == ReportKind::Refused.event_name());
    refusals.filter_map(|event| allowed.take(&event.service)).take(MAX_PROBE_COUNT).collect()
}
