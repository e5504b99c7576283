//! Runs a client's path monitor, and answers those who wait for its measurements.

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use weir_directory::{
    Name,
    diagnosis::{ClientRelease, PathDiagnosis},
};
use weir_proto::{
    Instant,
    client::Client,
    diagnosis::{PathMeasurement, PathMonitor},
    endpoint::StreamReport,
    wire::Reason,
};

/// What limits the traffic to one site, and the figures of each part of the path.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurement {
    pub site: Name,
    pub relays: [Name; 3],
    pub connector: Name,
    pub age_ms: u64,
    /// `diagnosis` in sentences.
    pub verdict: String,
    pub diagnosis: PathDiagnosis,
}

impl Measurement {
    fn new(now: Instant, PathMeasurement { site, path, finished_at, diagnosis }: PathMeasurement) -> Self {
        let (age_ms, verdict) = ((now - finished_at).as_millis() as u64, diagnosis.to_string());
        Self { site, relays: path.relays, connector: path.connector, age_ms, verdict, diagnosis }
    }
}

struct Request {
    site: Option<Name>,
    results: Vec<Measurement>,
    sender: oneshot::Sender<Vec<Measurement>>,
}

pub(crate) struct Measurements {
    monitor: PathMonitor,
    requests: Vec<Request>,
}

impl Default for Measurements {
    fn default() -> Self {
        let [version, operating_system] = [env!("CARGO_PKG_VERSION"), std::env::consts::OS]
            .map(|text| text.parse().expect("both have only the characters of a name"));
        Self { monitor: PathMonitor::new(ClientRelease { version, operating_system }), requests: Vec::new() }
    }
}

impl Measurements {
    pub fn start_request(
        &mut self,
        now: Instant,
        client: &Client,
        site: Option<Name>,
        sender: oneshot::Sender<Vec<Measurement>>,
    ) {
        self.monitor.start_measurements(now, client, site.as_ref());
        self.requests.push(Request { site, results: Vec::new(), sender });
    }

    /// Returns each site's newest conclusive measurement, newest first.
    pub fn list_recent(&self, now: Instant) -> Vec<Measurement> {
        let mut recent: Vec<_> = self.monitor.list_measurements().map(|it| Measurement::new(now, it.clone())).collect();
        recent.sort_by_key(|measurement| measurement.age_ms);
        recent
    }

    /// A connector records the other reasons itself.
    pub fn record_refusal(&mut self, now: Instant, report: StreamReport) {
        use Reason::{NetworkUnavailable, Refused, SiteOffline, Timeout, UnknownService};
        if let Some(cause) = report.cause
            && matches!(cause.reason, NetworkUnavailable | Refused(_) | SiteOffline | Timeout | UnknownService)
        {
            self.monitor.record_error(now, report.service, cause.reason);
        }
    }

    pub fn next_deadline(&self) -> Instant {
        self.monitor.next_deadline()
    }

    pub fn advance(&mut self, now: Instant, client: &mut Client) {
        for finished in self.monitor.advance(now, client) {
            let requests = self.requests.iter_mut().filter(|it| it.site.as_ref().is_none_or(|it| *it == finished.site));
            requests.for_each(|request| request.results.push(Measurement::new(now, finished.clone())));
        }
        if !self.monitor.is_measuring() {
            self.requests.drain(..).for_each(|request| _ = request.sender.send(request.results));
        }
    }
}
