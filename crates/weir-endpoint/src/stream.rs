//! The stream type of the library API.

use std::{
    fmt, io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::watch,
    task::coop,
};
use weir_proto::{
    endpoint::{ReportKind, StreamReport},
    wire::Reason,
};

use crate::pump::Pipe;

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

/// A stream to a service. It behaves like a TCP stream, and a relay failure only pauses it.
///
/// A read returns EOF only after the service has closed its side. A cut stream gives an [`io::Error`] that holds a
/// [`StreamError`]. Dropping the stream closes it as dropping a socket does: with a reset if data is unread or the
/// thread is panicking, and otherwise with a FIN.
#[derive(Debug)]
pub struct Stream {
    pipe: Pipe,
    pub(crate) reports: Reports,
}

impl Stream {
    pub(crate) fn new(reports: Reports) -> (Self, Pipe) {
        let [pipe, mut engine_end] = Pipe::create_pair();
        engine_end.resets_on_drop = true;
        (Self { pipe, reports }, engine_end)
    }

    /// Makes the coming drop reset the stream, so that the service cannot take a partial upload for a whole one.
    pub fn reset_on_drop(&mut self) {
        self.pipe.resets_on_drop = true;
    }

    /// Follows the stream's reports: opened, interrupted, resumed, and how it ended. A slow reader sees the latest.
    pub fn watch_reports(&self) -> watch::Receiver<Option<Box<StreamReport>>> {
        self.reports.0.clone()
    }

    /// Resolves when the stream has ended. `Ok` means that both applications got all data, and that the service
    /// closed cleanly.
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
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let task_budget = ready!(coop::poll_proceed(context));
        // An empty read would return at once, and a larger one would initialize more of `buffer` than it fills.
        let free_space = buffer.initialize_unfilled_to(buffer.remaining().min(self.pipe.count_input_bytes().max(1)));
        let size = ready!(self.pipe.poll_read(context, free_space)).map_err(|_| self.reports.get_error())?;
        task_budget.made_progress();
        buffer.advance(size);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let task_budget = ready!(coop::poll_proceed(context));
        let result = ready!(self.pipe.poll_write(context, bytes));
        task_budget.made_progress();
        let stream_error = result.is_err().then(|| self.reports.get_error()).filter(|error| error.report.is_some());
        Poll::Ready(stream_error.map_or(result, |error| Err(error.into())))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.pipe.send_fin();
        Poll::Ready(Ok(()))
    }
}
