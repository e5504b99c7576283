//! What an endpoint tells its user about a stream.

use std::{fmt, time::Duration};

use weir_directory::{Destination, Name};

use super::{Engine, Phase, StreamEvent, StreamKey};
use crate::{
    Instant,
    wire::{Outcome, Reason, Teardown},
};

/// The same at both ends.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId {
    /// The first half of the session's id.
    pub session: u64,
    pub index: u64,
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{}", self.session, self.index)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReportKind {
    /// A snapshot of a stream that is working.
    Active,
    /// The circuit broke. `Resumed` or `Reset` follows.
    Interrupted,
    Resumed,
    Reset,
    /// The stream never opened.
    Refused,
    Completed,
}

impl ReportKind {
    /// The value of `event` in the log.
    pub fn event_name(self) -> &'static str {
        match self {
            Self::Active => "stream_opened",
            Self::Interrupted => "stream_interrupted",
            Self::Resumed => "stream_resumed",
            Self::Reset => "stream_reset",
            Self::Refused => "stream_refused",
            Self::Completed => "stream_closed",
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StreamReport {
    pub kind: ReportKind,
    pub stream_id: StreamId,
    pub service: Name,
    /// The host and port that the application asked for.
    pub destination: Option<Destination>,
    /// The far endpoint, once it is known.
    pub peer: Option<Name>,
    pub cause: Option<Teardown>,
    /// Bytes taken from the local application.
    pub sent_offset: u64,
    /// Bytes that the far application's kernel is known to have accepted.
    pub confirmed_offset: u64,
    /// Bytes given to the local application.
    pub received_offset: u64,
    pub age: Duration,
    /// While the stream is interrupted: the time until its lease ends.
    pub lease_remaining: Option<Duration>,
    /// For a reset that has ended an interruption: the reason of that interruption.
    pub interrupted_by: Option<Reason>,
}

impl StreamReport {
    /// Describes a stream that was refused before it had an id.
    pub fn for_refusal(service: Name, reason: Reason) -> Self {
        Self {
            kind: ReportKind::Refused,
            stream_id: StreamId::default(),
            service,
            destination: None,
            peer: None,
            cause: Some(Teardown::new(reason)),
            sent_offset: 0,
            confirmed_offset: 0,
            received_offset: 0,
            age: Duration::ZERO,
            lease_remaining: None,
            interrupted_by: None,
        }
    }
}

impl Engine {
    pub(super) fn report_closed(&mut self, now: Instant, key: StreamKey, outcome: Outcome) {
        let stream = &self.streams[key];
        let (kind, reason) = match outcome {
            Outcome::Complete => (ReportKind::Completed, None),
            Outcome::Refused(reason) if stream.interruption.is_none() => (ReportKind::Refused, Some(reason)),
            Outcome::Reset(reason) if stream.phase == Phase::Unsent => (ReportKind::Refused, Some(reason)),
            Outcome::Refused(reason) | Outcome::Reset(reason) => (ReportKind::Reset, Some(reason)),
        };
        // Every reset that no application asked for is a break, and a break is first reported as an interruption.
        match reason {
            None => self.resume_stream(now, key),
            Some(reason) if kind == ReportKind::Reset && reason != Reason::ApplicationReset => {
                self.interrupt_stream(now, key, &Teardown::new(reason));
            }
            Some(_) => {}
        }
        let interruption = self.streams[key].interruption.take().map(|cause| *cause);
        let interrupted_by = interruption.as_ref().map(|cause| cause.reason);
        let cause = interruption.filter(|cause| Some(cause.reason) == reason).or(reason.map(Teardown::new));
        let mut report = self.create_report(now, key, kind, cause);
        report.interrupted_by = interrupted_by;
        self.events.push_back(StreamEvent::Closed(key, outcome, report));
    }

    pub(super) fn interrupt_stream(&mut self, now: Instant, key: StreamKey, cause: &Teardown) {
        let stream = &mut self.streams[key];
        if matches!(stream.phase, Phase::Opening | Phase::Open) && stream.interruption.is_none() {
            stream.interruption = Some(Box::new(cause.clone()));
            let report = self.create_report(now, key, ReportKind::Interrupted, Some(cause.clone()));
            self.events.push_back(StreamEvent::Report(key, report));
        }
    }

    pub(crate) fn resume_stream(&mut self, now: Instant, key: StreamKey) {
        if let Some(cause) = self.streams[key].interruption.take() {
            let report = self.create_report(now, key, ReportKind::Resumed, Some(*cause));
            self.events.push_back(StreamEvent::Report(key, report));
        }
    }

    pub fn describe_stream(&self, now: Instant, key: StreamKey) -> Option<Box<StreamReport>> {
        let cause = self.streams.get(key).filter(|stream| stream.is_live())?.interruption.as_deref().cloned();
        let kind = if cause.is_some() { ReportKind::Interrupted } else { ReportKind::Active };
        Some(self.create_report(now, key, kind, cause))
    }

    /// Counts the bytes that have been written and that no link has pulled yet.
    pub fn count_unsent_bytes(&self, key: StreamKey) -> usize {
        self.streams.get(key).map_or(0, |stream| stream.send.unsent())
    }

    /// Whether the far end has confirmed all that the application has written, and its FIN if it has sent one.
    pub fn is_stream_confirmed(&self, key: StreamKey) -> bool {
        self.streams.get(key).is_some_and(|stream| stream.send.is_confirmed())
    }

    fn create_report(
        &self,
        now: Instant,
        key: StreamKey,
        kind: ReportKind,
        cause: Option<Teardown>,
    ) -> Box<StreamReport> {
        let stream = &self.streams[key];
        Box::new(StreamReport {
            kind,
            stream_id: stream.id,
            service: stream.service.clone(),
            destination: stream.destination.as_deref().cloned(),
            peer: stream.session.and_then(|session| self.sessions.get(session)?.peer.clone()),
            cause,
            sent_offset: stream.send.end(),
            confirmed_offset: stream.send.confirmed_offset(),
            received_offset: stream.receive.delivered(),
            age: now - stream.created_at,
            lease_remaining: self.get_remaining_lease(now, stream).filter(|_| kind == ReportKind::Interrupted),
            interrupted_by: None,
        })
    }
}
