//! What an endpoint tells its user about a stream.

use std::{fmt, time::Duration};

use weir_directory::Name;

use crate::wire::{Reason, Teardown};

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
}

impl StreamReport {
    /// Describes a stream that was refused before it had an id.
    pub fn for_refusal(service: Name, reason: Reason) -> Self {
        Self {
            kind: ReportKind::Refused,
            stream_id: StreamId::default(),
            service,
            peer: None,
            cause: Some(Teardown::new(reason)),
            sent_offset: 0,
            confirmed_offset: 0,
            received_offset: 0,
            age: Duration::ZERO,
        }
    }
}
