//! The stream type of the library API.

use std::{
    fmt, io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf},
    sync::watch,
};
use weir_proto::{
    endpoint::{ReportKind, StreamReport},
    wire::Reason,
};

/// Plays the part of a socket's kernel buffers.
const PIPE_CAPACITY: usize = 256 << 10;

/// Why a stream did not open, or was cut.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct StreamError {
    pub reason: Reason,
    /// The offsets at the break. `None` if the stream never started.
    pub report: Option<Box<StreamReport>>,
}

impl fmt::Display for StreamError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.report.as_deref().filter(|report| report.kind == ReportKind::Reset) {
            Some(StreamReport { confirmed_offset, sent_offset, .. }) => write!(
                formatter,
                "the stream was reset: {}; the far end confirmed {confirmed_offset} of {sent_offset} bytes",
                self.reason
            ),
            None => self.reason.fmt(formatter),
        }
    }
}

impl From<Reason> for StreamError {
    fn from(reason: Reason) -> Self {
        Self { reason, report: None }
    }
}

impl From<StreamError> for io::Error {
    fn from(error: StreamError) -> Self {
        let was_open = error.report.as_ref().is_some_and(|report| report.kind == ReportKind::Reset);
        Self::new(if was_open { io::ErrorKind::ConnectionReset } else { io::ErrorKind::ConnectionRefused }, error)
    }
}

/// Follows a stream's reports. The sender is dropped when the stream has closed.
#[derive(Debug, Clone)]
pub(crate) struct Reports(pub watch::Receiver<Option<Box<StreamReport>>>);

impl Reports {
    fn get_error(&self) -> StreamError {
        let report =
            self.0.borrow().clone().filter(|report| matches!(report.kind, ReportKind::Reset | ReportKind::Refused));
        // With no final report, the client itself has stopped.
        let reason =
            report.as_ref().and_then(|report| report.cause.as_ref()).map_or(Reason::Draining, |cause| cause.reason);
        StreamError { reason, report }
    }

    pub async fn wait_opened(&mut self) -> Result<(), StreamError> {
        // After a reset, only the service's data shows that it had accepted.
        let is_refused = |report: &StreamReport| {
            report.kind == ReportKind::Refused || (report.kind == ReportKind::Reset && report.received_offset == 0)
        };
        let is_open =
            self.0.wait_for(Option::is_some).await.is_ok_and(|report| !report.as_deref().is_some_and(is_refused));
        if is_open { Ok(()) } else { Err(self.get_error()) }
    }

    pub async fn wait_closed(&mut self) -> Result<StreamReport, StreamError> {
        while self.0.changed().await.is_ok() {}
        let report = self.0.borrow().as_deref().filter(|report| report.kind == ReportKind::Completed).cloned();
        report.ok_or_else(|| self.get_error())
    }
}

/// The engine's end of a [`Stream`].
pub(crate) struct Pipe {
    pub duplex: DuplexStream,
    pub flags: Arc<PipeFlags>,
}

/// A duplex pipe shows every close as EOF. These flags tell a clean one from a cut one, in each direction.
#[derive(Debug, Default)]
pub(crate) struct PipeFlags {
    pub is_fin_delivered: AtomicBool,
    pub is_aborted: AtomicBool,
}

/// A stream to a service. It behaves like a TCP stream, and a relay failure only pauses it.
///
/// A read returns EOF only after the service has closed its side. A cut stream gives an [`io::Error`] that holds a
/// [`StreamError`]. Dropping the stream closes it as dropping a socket does, except during a panic, which resets it.
#[derive(Debug)]
pub struct Stream {
    duplex: DuplexStream,
    flags: Arc<PipeFlags>,
    pub(crate) reports: Reports,
}

impl Stream {
    pub(crate) fn new(reports: Reports) -> (Self, Pipe) {
        let ((duplex, engine_end), flags) = (tokio::io::duplex(PIPE_CAPACITY), Arc::<PipeFlags>::default());
        (Self { duplex, flags: flags.clone(), reports }, Pipe { duplex: engine_end, flags })
    }

    /// Makes the coming drop reset the stream, so that the service cannot take a partial upload for a whole one.
    pub fn reset_on_drop(&mut self) {
        self.flags.is_aborted.store(true, Relaxed);
    }

    /// Follows the stream's reports: opened, interrupted, resumed, and how it ended. A slow reader sees the latest.
    pub fn watch_reports(&self) -> watch::Receiver<Option<Box<StreamReport>>> {
        self.reports.0.clone()
    }

    /// Resolves when the stream has ended. `Ok` means that both applications got all data and both FINs.
    pub fn wait_closed(&self) -> impl Future<Output = Result<StreamReport, StreamError>> + Send + use<> {
        let mut reports = self.reports.clone();
        async move { reports.wait_closed().await }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.reset_on_drop();
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.duplex).poll_read(context, buffer))?;
        let is_cut = room > 0 && buffer.remaining() == room && !self.flags.is_fin_delivered.load(Relaxed);
        Poll::Ready(if is_cut { Err(self.reports.get_error().into()) } else { Ok(()) })
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let result = ready!(Pin::new(&mut self.duplex).poll_write(context, bytes));
        let stream_error = result.is_err().then(|| self.reports.get_error()).filter(|error| error.report.is_some());
        Poll::Ready(stream_error.map_or(result, |error| Err(error.into())))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.duplex).poll_shutdown(context)
    }
}
