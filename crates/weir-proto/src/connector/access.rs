//! Tells the driver who has reached what, for the network's access record.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use weir_directory::{
    Credential, Destination, Name,
    access::{AccessEvent, StreamAccess, StreamEnd},
};

use super::{Connector, ConnectorSession, ConnectorShared};
use crate::{
    Instant,
    endpoint::{Phase, ReportKind, StreamId, StreamKey, StreamReport},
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

    /// Records the openings of the open streams again, in the sessions whose numbers follow `cursor`, which starts at 0.
    /// It stops after the session that reaches `max_count` entries, and then returns the next cursor.
    pub fn repeat_openings(&self, now: Instant, mut cursor: u64, max_count: usize) -> Option<u64> {
        let mut entry_count = 0;
        while entry_count < max_count {
            let (handles, next_cursor) = self.list_session_batch(cursor, u64::MAX, 1);
            cursor = next_cursor?;
            // The lock keeps each entry before that of its stream's end.
            let session = handles[0].0.lock();
            for key in session.engine.sessions.get(session.key).into_iter().flat_map(|it| it.streams.values()) {
                if session.engine.streams.get(*key).is_some_and(|stream| stream.phase == Phase::Open) {
                    session.record_opening(now, *key);
                    entry_count += 1;
                }
            }
        }
        Some(cursor)
    }
}

/// The received and the sent size of each UDP flow's framing, by session token and stream index.
type FramingTable = BTreeMap<(u64, u64), [u64; 2]>;

impl Connector {
    pub fn collect_framing_sizes(&mut self) -> FramingTable {
        let mut table = FramingTable::new();
        self.visit_framing_sizes(|id, sizes| _ = table.insert(id, sizes.map(|size| size.load(Relaxed))));
        table
    }

    /// Adds a predecessor's sizes, since the streams' offsets include them.
    pub fn restore_framing_sizes(&mut self, table: &FramingTable) {
        self.visit_framing_sizes(|id, sizes| {
            for (size, &earlier_size) in sizes.into_iter().zip(table.get(&id).into_iter().flatten()) {
                size.fetch_add(earlier_size, Relaxed);
            }
        });
    }

    fn visit_framing_sizes(&mut self, mut visit: impl FnMut((u64, u64), [&AtomicU64; 2])) {
        self.use_all_sessions(|session| {
            for (key, sizes) in &session.framing_sizes {
                if let Some(stream) = session.engine.streams.get(*key) {
                    visit((session.token, stream.id.index), [&sizes.received, &sizes.sent]);
                }
            }
        });
    }
}

impl ConnectorSession {
    pub fn set_framing_sizes(&mut self, key: StreamKey, sizes: Arc<FramingSizes>) {
        self.framing_sizes.insert(key, sizes);
    }

    pub(super) fn record_opening(&self, now: Instant, key: StreamKey) {
        self.engine.describe_stream(now, key).inspect(|report| self.record_access(report, &FramingSizes::default()));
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
