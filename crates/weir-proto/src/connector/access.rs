//! Tells the driver who has reached what, for the network's access record.

use weir_directory::{
    Credential, Destination, Name,
    access::{AccessEvent, StreamAccess, StreamEnd},
};

use super::{ConnectorSession, ConnectorShared};
use crate::{
    endpoint::{ReportKind, StreamId, StreamReport},
    wire::Reason,
};

pub(super) type AccessObserver = Box<dyn Fn(&Credential, AccessEvent) + Send + Sync>;

impl ConnectorShared {
    /// Whether this process has yet to take over from its predecessor, and so has nothing to record.
    pub fn is_standby(&self) -> bool {
        self.is_standby.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// `observer` runs under a session's lock, so it must not wait.
    pub fn set_access_observer(&self, observer: impl Fn(&Credential, AccessEvent) + Send + Sync + 'static) {
        let _ = self.access_observer.set(Box::new(observer));
    }
}

impl ConnectorSession {
    /// Records that a stream has opened or ended.
    pub(super) fn record_access(&self, report: &StreamReport) {
        let Some(observer) = self.shared.access_observer.get() else { return };
        let has_ended = matches!(report.kind, ReportKind::Completed | ReportKind::Reset | ReportKind::Refused);
        let end = has_ended.then(|| StreamEnd {
            is_refused: report.kind == ReportKind::Refused,
            reason: report.cause.as_ref().and_then(|cause| cause.reason.code().parse().ok()),
            uploaded_bytes: report.received_offset,
            downloaded_bytes: report.sent_offset,
        });
        let access = StreamAccess {
            session_token: self.token,
            session_id: report.stream_id.session,
            stream_index: report.stream_id.index,
            service: report.service.clone(),
            destination: report.destination.clone(),
            age_ms: report.age.as_millis() as u64,
            end,
        };
        observer(&self.signed_credential.credential, AccessEvent::Stream(access));
    }

    /// Records the refusal of a stream that has no state.
    pub(super) fn record_refusal(&self, index: u64, service: &Name, destination: Option<&Destination>, reason: Reason) {
        let session = u64::from_be_bytes(*self.engine.sessions[self.key].id.first_chunk().expect("8 is less than 16"));
        self.record_access(&StreamReport {
            stream_id: StreamId { session, index },
            destination: destination.cloned(),
            ..StreamReport::for_refusal(service.clone(), reason)
        });
    }
}
