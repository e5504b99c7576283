//! The paths and JSON bodies of the control API. A failure has status 502 and a [`Diagnosis`](super::Diagnosis).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_directory::{DOMAIN_SUFFIX, HostEntry, Name, UnixSeconds, path::Path};
use weir_endpoint::{Client, ClientStatus, Event, Measurement, ReportKind};
use weir_transport::Mode;

use crate::{
    ListenAddresses,
    diagnosis::{Diagnosis, Observation},
};

/// GET: a [`Status`].
pub const STATUS_PATH: &str = "/v1/status";
/// GET, followed by `/SERVICE`: a [`Ping`].
pub const PING_PATH: &str = "/v1/ping";
/// GET, optionally followed by `/SERVICE`: a `Diagnosis`.
pub const DIAGNOSIS_PATH: &str = "/v1/diagnosis";
/// Followed by `/SERVICE`. PUT with the query `IP:PORT`: the bound address. DELETE: the address that it had, or null.
pub const FORWARD_PATH: &str = "/v1/forwards";
/// GET: JSON lines.
pub const EVENTS_PATH: &str = "/v1/events";
/// POST: a [`REPORT_HEADER`] at once. The body is a `Diagnosis`, sent when the stream of the CONNECT request with the
/// same header has ended.
pub const REPORT_PATH: &str = "/v1/reports";
pub const REPORT_HEADER: &str = "weir-report";
/// A POST with [`REPORT_HEADER`] says that the caller will reset that CONNECT once its remaining data has been read.
pub const RESET_PATH: &str = "/v1/resets";
/// With this query, a report's body has a [`ReportLine`] for each rise of the confirmed offset, for each interruption
/// and resumption, and for the service's reset.
pub const PROGRESS_QUERY: &str = "progress";

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ReportLine {
    End(Diagnosis),
    Progress(Progress),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    pub confirmed_offset: u64,
    /// The service has reset, and the stream ends once its remaining data has been read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_resetting: bool,
    /// The stream's latest interruption or resumption.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_break: Option<Event>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    pub name: Name,
    /// Whether a relay has answered since the request.
    pub connected: bool,
    /// Why the client is not connected.
    pub problem: Option<Diagnosis>,
    pub credential_expires_at: UnixSeconds,
    pub directory_version: u64,
    pub dial_mode: Option<Mode>,
    pub listeners: ListenAddresses,
    /// `None` unless a client on Linux runs with `client.tun`.
    #[serde(default)]
    pub tun: Option<TunStatus>,
    pub relays: Vec<RelayStatus>,
    pub sites: Vec<SiteStatus>,
    pub streams: Vec<StreamStatus>,
    /// Of each site's newest transfer that lasted long enough, newest first.
    #[serde(default)]
    pub measurements: Vec<Measurement>,
    /// Those that the policy allows.
    pub services: Vec<ServiceStatus>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum TunStatus {
    NoHelper,
    /// The helper serves another client, or has not set the routes yet.
    Waiting,
    Active {
        pool: String,
    },
    Failed {
        error: String,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RelayStatus {
    pub name: Name,
    pub rtt_ms: Option<f64>,
    pub last_heard_ms: f64,
    pub silent: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SiteStatus {
    pub name: Name,
    pub active_path: Option<PathStatus>,
    pub standby_path: Option<PathStatus>,
    pub stream_count: usize,
    pub interrupted: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PathStatus {
    pub relays: [Name; 3],
    pub connector: Name,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StreamStatus {
    pub stream_id: String,
    pub service: Name,
    pub interrupted: bool,
    /// The code of the interruption's cause.
    pub reason: Option<String>,
    /// The time until the lease resets an interrupted stream.
    pub lease_remaining_ms: Option<u64>,
    pub sent_offset: u64,
    pub confirmed_offset: u64,
    pub received_offset: u64,
    pub age_ms: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServiceStatus {
    pub name: Name,
    pub host: String,
    pub port: u16,
    /// Its real names, wildcards and subnets.
    #[serde(default)]
    pub hosts: Vec<HostEntry>,
    /// All ports and ranges, if it has any besides the TCP port `port`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ports: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Ping {
    pub service: Name,
    /// Three relays, then the connector.
    pub hops: Vec<Hop>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Hop {
    pub name: Name,
    /// From the client to this hop and back.
    pub rtt_ms: f64,
}

impl Status {
    pub(super) fn new(
        client: &Client,
        observation: Observation,
        listeners: ListenAddresses,
        tun: Option<TunStatus>,
    ) -> Self {
        let problem = observation.diagnose_connection(client);
        let ClientStatus { snapshot, credential, directory_version, streams, dial_mode, measurements, .. } =
            observation.status;
        let convert_path = |Path { relays, connector, .. }| PathStatus { relays, connector };
        let relays = snapshot.links.into_iter().map(|link| RelayStatus {
            name: link.relay,
            rtt_ms: link.rtt.map(to_milliseconds),
            last_heard_ms: to_milliseconds(link.silence),
            silent: link.is_silent,
        });
        let sites = snapshot.sessions.into_iter().map(|session| SiteStatus {
            name: session.site,
            active_path: session.active_path.map(convert_path),
            standby_path: session.standby_path.map(convert_path),
            stream_count: session.stream_count,
            interrupted: session.is_interrupted,
        });
        let streams = streams.into_iter().map(|report| StreamStatus {
            stream_id: report.stream_id.to_string(),
            service: report.service,
            interrupted: report.kind == ReportKind::Interrupted,
            reason: report.cause.map(|cause| cause.reason.code().into()),
            lease_remaining_ms: report.lease_remaining.map(|it| it.as_millis() as u64),
            sent_offset: report.sent_offset,
            confirmed_offset: report.confirmed_offset,
            received_offset: report.received_offset,
            age_ms: report.age.as_millis() as u64,
        });
        let directory = client.get_directory();
        let convert_service = |(name, port): (Name, _)| {
            let service = directory.contents().services.get(name.as_str());
            let hosts = service.map(|service| service.hosts.clone()).unwrap_or_default();
            let ports = service.iter().flat_map(|service| &service.ports).map(ToString::to_string).collect();
            ServiceStatus { host: format!("{name}{DOMAIN_SUFFIX}"), name, port, hosts, ports }
        };
        Self {
            name: credential.name,
            connected: problem.is_none(),
            problem,
            credential_expires_at: credential.expires_at,
            directory_version,
            dial_mode,
            listeners,
            tun,
            relays: relays.collect(),
            sites: sites.collect(),
            streams: streams.collect(),
            measurements,
            services: snapshot.services.into_iter().map(convert_service).collect(),
        }
    }
}

impl Ping {
    pub(super) fn new(service: Name, rtts: Vec<(Name, Duration)>) -> Self {
        Self { service, hops: rtts.into_iter().map(|(name, rtt)| Hop { name, rtt_ms: to_milliseconds(rtt) }).collect() }
    }
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
