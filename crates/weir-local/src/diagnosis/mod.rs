//! Finds out what is wrong with a running client.

mod message;
mod path;

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, sleep, timeout},
};
use weir_directory::{AdmissionError, DOMAIN_SUFFIX, Destination, Directory, GroupId, Name, Protocol, Service};
use weir_endpoint::{Client, ClientStatus, LookupError, Measurement, Reason, ReportKind, StreamError};
use weir_transport::DialError;

pub use self::message::Diagnosis;

/// Longer than a dial's timeout, so that a port that drops packets is reported as such.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(12);
/// Covers a new link over a satellite.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// After the first failure, other relays or a renewal may still succeed.
const FAILURE_GRACE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CLOCK_SKEW: u64 = 120;
/// A probe is a real connection, which the service may log.
const MAX_PROBE_COUNT: usize = 16;
/// How long a service has to answer a probe's FIN with its own.
const PROBE_CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The client's state after it has pinged its relays.
pub struct Observation {
    pub status: ClientStatus,
    has_round_trip: bool,
}

impl Observation {
    pub async fn take(client: &Client) -> Self {
        Self::take_within(client, REPLY_TIMEOUT).await
    }

    /// Returns when a relay has answered, when failures have lasted for [`FAILURE_GRACE`], or after `timeout`.
    async fn take_within(client: &Client, timeout: Duration) -> Self {
        let started_at = Instant::now();
        let mut deadline = started_at + timeout;
        client.refresh();
        loop {
            let elapsed = started_at.elapsed();
            let status = client.get_status().await;
            let snapshot = &status.snapshot;
            let is_heard = snapshot.links.iter().any(|link| !link.is_silent && link.silence < elapsed);
            let has_round_trip = is_heard && snapshot.relay_time.is_some();
            if snapshot.links.is_empty() && (snapshot.refusal.is_some() || status.last_dial_error.is_some()) {
                deadline = deadline.min(Instant::now() + FAILURE_GRACE);
            }
            // The list of services depends on the directory, which may arrive after a ping's reply.
            let is_current = has_round_trip && snapshot.directory_age < elapsed;
            if is_current || Instant::now() >= deadline || snapshot.refusal == Some(AdmissionError::Revoked) {
                return Self { status, has_round_trip };
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if the client is connected.
    pub fn diagnose_connection(&self, client: &Client) -> Option<Diagnosis> {
        (!self.has_round_trip).then(|| explain_outage(client, &self.status))
    }
}

fn explain_outage(client: &Client, status: &ClientStatus) -> Diagnosis {
    match (status.snapshot.refusal, client.dialer().get_ignored_proxy_variable(), &status.last_dial_error) {
        (Some(error), ..) => Diagnosis::from_admission_error(error),
        (None, variable, error) => {
            let outage = error.as_ref().map_or_else(Diagnosis::for_silence, Diagnosis::from_dial_error);
            variable.map(Diagnosis::for_invalid_proxy).map_or(outage.clone(), |proxy| proxy.append(&outage))
        }
    }
}

/// Like [`Diagnosis::from_reason`], but says why the network is unavailable.
pub async fn explain_refusal(client: &Client, service: &Name, reason: Reason) -> Diagnosis {
    if let Reason::NetworkUnavailable | Reason::Timeout = reason {
        let status = client.get_status().await;
        if reason == Reason::NetworkUnavailable || status.snapshot.links.is_empty() {
            return explain_outage(client, &status);
        }
    }
    let has_many_hosts = find_service(client, service).is_some_and(|entry| !entry.has_single_host());
    match reason {
        Reason::Denied => explain_denial(client, service).await,
        Reason::ServiceDown if has_many_hosts => Diagnosis::for_unreachable_host(service, "This host"),
        _ => Diagnosis::from_reason(service, reason),
    }
}

/// Like [`explain_refusal`], for a probe of `destination`, or else of the service's own name.
async fn explain_probe_failure(
    client: &Client,
    service: &Name,
    destination: Option<&Destination>,
    reason: Reason,
) -> Diagnosis {
    let host = destination.filter(|it| it.to_service_name().as_ref() != Some(service));
    match (reason, find_service(client, service), host) {
        (Reason::ServiceDown, Some(entry), Some(host)) if !entry.has_single_host() => {
            Diagnosis::for_unreachable_host(service, format_args!("The host {host}"))
        }
        (Reason::ServiceNotConfigured, Some(entry), None) if !entry.has_default_host() => {
            Diagnosis::for_missing_host(service)
        }
        (Reason::Timeout, ..) if client.ping(service).await.is_ok() => Diagnosis::for_silent_host(service),
        _ => explain_refusal(client, service, reason).await,
    }
}

fn find_service(client: &Client, name: &Name) -> Option<Service> {
    client.get_directory().contents().services.get(name.as_str()).cloned()
}

async fn explain_denial(client: &Client, service: &Name) -> Diagnosis {
    let (directory, identity) = (client.get_directory(), client.get_status().await.credential.name);
    let contents = directory.contents();
    let get_names = |ids: &[GroupId]| -> Vec<_> {
        contents.groups.iter().filter(|(_, id)| ids.contains(id)).map(|(name, _)| name.as_str()).collect()
    };
    let groups = client.get_groups();
    // The connector has a newer directory if this one would allow the stream.
    match contents.services.get(service.as_str()).filter(|_| directory.authorize(&groups, service.as_str()).is_err()) {
        Some(entry) => {
            Diagnosis::for_denial(service, &get_names(&entry.allowed_groups), &identity, &get_names(&groups))
        }
        None => Diagnosis::from_reason(service, Reason::Denied),
    }
}

pub async fn explain_lookup_error(client: &Client, destination: &Destination, error: LookupError) -> Diagnosis {
    match error {
        LookupError::Port(error) => Diagnosis::from_port_error(error),
        LookupError::Refused(Reason::UnknownService) => Diagnosis::for_unknown_service(destination),
        LookupError::Refused(_) => explain_outage(client, &client.get_status().await),
    }
}

fn is_known_destination(directory: &Directory, destination: &Destination) -> bool {
    directory
        .resolve_destination(destination)
        .is_some_and(|it| directory.contents().services.get(it.as_str()).is_some())
}

/// Checks the connection, its path, the forwards unless `target` is given, the services and the clock, and reports the first
/// problem. If there is none, it measures what limits the traffic.
pub async fn diagnose_client(
    client: &Client,
    target: Option<(Name, Destination)>,
    forwards: &[Destination],
) -> Diagnosis {
    let observation = Observation::take_within(client, CONNECTION_TIMEOUT).await;
    if let Some(problem) = observation.diagnose_connection(client) {
        return check_for_portal(client, problem).await;
    }
    // Heartbeats are small, and may have been sent before the relay stopped hearing this client.
    let route = match path::check_entry_path(client, &observation.status).await {
        Ok(route) => route,
        Err(DialError::NoAddresses) => return check_for_portal(client, Diagnosis::for_silence()).await,
        Err(error) => return check_for_portal(client, Diagnosis::from_dial_error(&error)).await,
    };
    let ClientStatus { snapshot, credential, .. } = observation.status;
    let skew = snapshot.relay_time.map_or(0, |time| weir_enrollment::get_unix_seconds().wrapping_sub(time) as i64);
    let allowed: BTreeSet<_> = snapshot.services.into_iter().map(|(name, _)| name).collect();
    let directory = client.get_directory();
    let (service, destination) = target.unzip();
    let site = service.as_ref().and_then(|it| Some(directory.contents().services.get(it.as_str())?.site.clone()));
    let services = match (service, forwards.iter().find(|forward| !is_known_destination(&directory, forward))) {
        // No stream can probe a UDP port.
        (Some(service), _) if destination.as_ref().is_some_and(|it| it.protocol != Protocol::Tcp) => {
            match client.ping(&service).await {
                Err(reason) => return explain_refusal(client, &service, reason).await,
                Ok(_) if !allowed.contains(&service) => return explain_denial(client, &service).await,
                Ok(_) => Vec::new(),
            }
        }
        (Some(service), _) => vec![service],
        (None, Some(forward)) => return Diagnosis::for_unknown_forward(forward),
        (None, None) if allowed.is_empty() => return Diagnosis::for_empty_policy(&credential.name),
        (None, None) => {
            let mut forwarded = forwards.iter().filter_map(|forward| directory.resolve_destination(forward));
            let denied = forwarded.find(|service| !allowed.contains(service));
            denied.into_iter().chain(select_probes(client, allowed).await).collect()
        }
    };
    let get_host =
        |service| destination.as_ref().map_or_else(|| format!("{service}{DOMAIN_SUFFIX}"), ToString::to_string);
    let hosts: Vec<_> = services.iter().map(get_host).collect();
    let results = join_all(hosts.iter().map(|host| probe_service(client, host))).await;
    if let Some((service, error)) = services.iter().zip(results).find_map(|(name, result)| Some((name, result.err()?)))
    {
        return explain_probe_failure(client, service, destination.as_ref(), error.reason).await;
    }
    if route.has_small_segments {
        return Diagnosis::for_small_segments();
    }
    if skew.unsigned_abs() > MAX_CLOCK_SKEW {
        return Diagnosis::from_clock_skew(skew);
    }
    Diagnosis::for_success(&credential.name, &services, measure_paths(client, site).await)
}

/// Returns the new measurements, the conclusive ones first, and then the last conclusive one of each other site.
async fn measure_paths(client: &Client, site: Option<Name>) -> Vec<Measurement> {
    let mut measurements = client.measure_paths(site.clone()).await;
    measurements.sort_by_key(|measurement| !measurement.diagnosis.is_conclusive());
    let mut earlier = client.get_status().await.measurements;
    earlier.retain(|old| {
        site.as_ref().is_none_or(|site| *site == old.site)
            && !measurements.iter().any(|new| new.site == old.site && new.diagnosis.is_conclusive())
    });
    measurements.extend(earlier);
    measurements
}

/// A portal that drops port 443 looks like a firewall, and shows itself only on port 80.
async fn check_for_portal(client: &Client, problem: Diagnosis) -> Diagnosis {
    if problem.may_hide_portal() && path::detect_portal(client).await { Diagnosis::for_portal() } else { problem }
}

/// Opens a stream and ends it. A service that ignores EOF would otherwise keep it, and one of its `max_streams`.
async fn probe_service(client: &Client, host: &str) -> Result<(), StreamError> {
    let mut stream = client.connect(host).await?;
    let _ = stream.shutdown().await;
    let _ = timeout(PROBE_CLOSE_TIMEOUT, stream.wait_closed()).await;
    let closed = stream.wait_closed();
    stream.reset_on_drop();
    drop(stream);
    let _ = timeout(REPLY_TIMEOUT, closed).await;
    Ok(())
}

/// Returns all of a few services, or else those of many that have recently refused a stream.
async fn select_probes(client: &Client, mut allowed: BTreeSet<Name>) -> Vec<Name> {
    let directory = client.get_directory();
    allowed.retain(|name| directory.contents().services.get(name.as_str()).is_some_and(|it| it.has_default_host()));
    if allowed.len() <= MAX_PROBE_COUNT {
        return allowed.into_iter().collect();
    }
    let mut receiver = client.subscribe().await;
    let events: Vec<_> = std::iter::from_fn(|| receiver.try_recv().ok()).collect();
    let refusals = events.into_iter().rev().filter(|event| event.event == ReportKind::Refused.event_name());
    refusals.filter_map(|event| allowed.take(&event.service)).take(MAX_PROBE_COUNT).collect()
}
