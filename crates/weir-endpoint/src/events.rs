//! Stream reports, as log lines and as events for subscribers.

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use weir_directory::Name;
use weir_proto::endpoint::{ReportKind, StreamReport};

/// A subscriber that falls this far behind is disconnected, so that it cannot miss events unknowingly.
const SUBSCRIBER_CAPACITY: usize = 1 << 16;
const HISTORY_LENGTH: usize = 64;
/// The `tracing` target of the lines that a log must not drop: a connector's record of each stream's start and end.
pub const AUDIT_LOG_TARGET: &str = "weir::audit";

/// The addresses of an application's socket, as this endpoint sees them.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Addresses {
    pub local: SocketAddr,
    pub peer: SocketAddr,
}

/// A break, or what followed it. It has the fields of the log line.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Microseconds since the Unix epoch.
    pub unix_micros: u64,
    pub event: String,
    pub stream_id: String,
    pub service: Name,
    pub reason: Option<String>,
    pub detail: Option<String>,
    pub sent_offset: u64,
    pub confirmed_offset: u64,
    pub received_offset: u64,
    /// In an interruption: the time until the lease resets the stream.
    pub lease_remaining_ms: Option<u64>,
    /// In a reset: the `reason` of the interruption before it.
    pub interrupted_by: Option<String>,
}

impl From<&StreamReport> for Event {
    fn from(report: &StreamReport) -> Self {
        Self {
            unix_micros: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
            event: report.kind.event_name().into(),
            stream_id: report.stream_id.to_string(),
            service: report.service.clone(),
            reason: report.cause.as_ref().map(|cause| cause.reason.code().into()),
            detail: report.cause.as_ref().map(ToString::to_string),
            sent_offset: report.sent_offset,
            confirmed_offset: report.confirmed_offset,
            received_offset: report.received_offset,
            lease_remaining_ms: report.lease_remaining.map(|it| it.as_millis() as u64),
            interrupted_by: report.interrupted_by.map(|reason| reason.code().into()),
        }
    }
}

#[derive(Default)]
pub(crate) struct Reporter {
    /// A connector logs every stream, as its record of who reached what.
    pub is_auditing: bool,
    /// By event name.
    pub counts: BTreeMap<&'static str, u64>,
    /// A client's refusals, until its worker takes them at the end of the round.
    pub refusals: Vec<StreamReport>,
    subscribers: Vec<mpsc::Sender<Event>>,
    history: VecDeque<Event>,
}

impl Reporter {
    /// The receiver starts with the most recent events.
    pub fn subscribe(&mut self) -> mpsc::Receiver<Event> {
        let (sender, receiver) = mpsc::channel(SUBSCRIBER_CAPACITY);
        self.history.iter().for_each(|event| drop(sender.try_send(event.clone())));
        self.subscribers.retain(|subscriber| !subscriber.is_closed());
        self.subscribers.push(sender);
        receiver
    }

    pub fn publish(&mut self, report: &StreamReport, addresses: Option<Addresses>) {
        *self.counts.entry(report.kind.event_name()).or_default() += 1;
        let is_routine = matches!(report.kind, ReportKind::Active | ReportKind::Completed);
        if is_routine && !self.is_auditing {
            return;
        }
        // A target must be a constant.
        macro_rules! log_report {
            ($target:expr) => {
                tracing::info!(
                    target: $target,
                    event = report.kind.event_name(),
                    stream_id = %report.stream_id,
                    service = report.service.as_str(),
                    destination = report.destination.as_ref().map(display),
                    peer = report.peer.as_ref().map(Name::as_str),
                    reason = report.cause.as_ref().map(|cause| cause.reason.code()),
                    detail = report.cause.as_ref().map(display),
                    sent_offset = report.sent_offset,
                    confirmed_offset = report.confirmed_offset,
                    received_offset = report.received_offset,
                    lease_remaining_ms = report.lease_remaining.map(|it| it.as_millis() as u64),
                    interrupted_by = report.interrupted_by.map(|reason| reason.code()),
                    age_ms = report.age.as_millis() as u64,
                    local_address = addresses.map(|addresses| display(addresses.local)),
                    peer_address = addresses.map(|addresses| display(addresses.peer)),
                )
            };
        }
        // One stream can have any number of breaks, so refusing new streams would not bound their lines.
        if self.is_auditing && !matches!(report.kind, ReportKind::Interrupted | ReportKind::Resumed) {
            log_report!(AUDIT_LOG_TARGET);
        } else {
            log_report!(module_path!());
        }
        if !self.is_auditing {
            self.refusals.extend((report.kind == ReportKind::Refused).then(|| report.clone()));
            let event = Event::from(report);
            self.subscribers.retain(|subscriber| subscriber.try_send(event.clone()).is_ok());
            if self.history.len() == HISTORY_LENGTH {
                self.history.pop_front();
            }
            self.history.push_back(event);
        }
    }
}
