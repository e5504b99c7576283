//! Tells the driver who has reached what, for the network's access record.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use weir_directory::{
    Credential, Destination, Name,
    access::{AccessEvent, StreamAccess, StreamEnd},
};

use super::{ConnectorSession, ConnectorShared};
use crate::{
    endpoint::{ReportKind, StreamId, StreamKey, StreamReport},
    wire::Reason,
};

pub(super) type AccessObserver = Box<dyn Fn(&Credential, AccessEvent) + Send + Sync>;

/// The bytes of a UDP flow's stream that are no part of a datagram. The driver counts them.
#[derive(Debug, Default)]
pub struct FramingSizes {
    pub received: AtomicU64,
    pub sent: AtomicU64,
}

impl ConnectorShared {
    /// Whether this process has yet to take over from its predecessor, and so has nothing to record.
    pub fn is_standby(&self) -> bool {
        self.is_standby.load(Relaxed)
    }

    /// `observer` runs under a session's lock, so it must not wait.
    pub fn set_access_observer(&self, observer: impl Fn(&Credential, AccessEvent) + Send + Sync + 'static) {
        let _ = self.access_observer.set(Box::new(observer));
    }
}

impl ConnectorSession {
    pub fn set_framing_sizes(&mut self, key: StreamKey, sizes: Arc<FramingSizes>) {
        self.framing_sizes.insert(key, sizes);
    }

    /// Records that a stream has opened or ended.
    pub(super) fn record_access(&self, report: &StreamReport, framing: &FramingSizes) {
        let Some(observer) = self.shared.access_observer.get() else { return };
        let has_ended = matches!(report.kind, ReportKind::Completed | ReportKind::Reset | ReportKind::Refused);
        let end = has_ended.then(|| StreamEnd {
            is_refused: report.kind == ReportKind::Refused,
            reason: report.cause.as_ref().and_then(|cause| cause.reason.code().parse().ok()),
            uploaded_bytes: report.received_offset.saturating_sub(framing.received.load(Relaxed)),
            downloaded_bytes: report.sent_offset.saturating_sub(framing.sent.load(Relaxed)),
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
        self.record_access(
            &StreamReport {
                stream_id: StreamId { session, index },
                destination: destination.cloned(),
                ..StreamReport::for_refusal(service.clone(), reason)
            },
            &FramingSizes::default(),
        );
    }
}
