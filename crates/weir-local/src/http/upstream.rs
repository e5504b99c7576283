//! The HTTP proxy's connection to a service.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use hyper::{
    Request, Response,
    body::Incoming,
    client::conn::http1::{self, SendRequest},
};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::watch,
};
use weir_endpoint::{Reason, ReportKind, Stream, StreamReport};

use crate::{gateway::Gateway, target::Target};

pub struct Upstream {
    pub target: Target,
    sender: SendRequest<Incoming>,
    reports: Reports,
}

type Reports = watch::Receiver<Option<Box<StreamReport>>>;

pub enum UpstreamError {
    /// The service has received nothing.
    Refused(Reason),
    /// The stream was reset, and the service may have acted on the request.
    Cut(Reason),
    Http(hyper::Error),
    /// The service closed a reused connection, and may have acted on the request.
    ClosedOnReuse,
}

impl Upstream {
    /// Uses `previous` if it is still open. Otherwise the request travels with the open of a new stream.
    pub async fn send_request(
        gateway: &Gateway,
        target: &Target,
        previous: Option<Self>,
        mut request: Request<Incoming>,
    ) -> Result<(Response<Incoming>, Self), UpstreamError> {
        if let Some(mut upstream) = previous
            && upstream.sender.ready().await.is_ok()
        {
            match upstream.sender.try_send_request(request).await {
                Ok(response) => return Ok((response, upstream)),
                Err(mut error) => {
                    request = error.take_message().ok_or_else(|| match get_stream_error(&upstream.reports) {
                        None | Some(UpstreamError::Cut(Reason::ApplicationReset)) => UpstreamError::ClosedOnReuse,
                        Some(error) => error,
                    })?;
                }
            }
        }
        let stream = gateway.client.open(target.service.clone(), target.isolation_key);
        let reports = stream.watch_reports();
        let classify_error = |error| get_stream_error(&reports).unwrap_or(UpstreamError::Http(error));
        let io = TokioIo::new(ResettingStream { stream, is_shut_down: false, has_read_eof: false });
        let handshake = http1::Builder::new().preserve_header_case(true).handshake(io).await;
        let (mut sender, connection) = handshake.map_err(classify_error)?;
        // It ends with the sender and the response body, which also receive its errors.
        tokio::spawn(connection.with_upgrades());
        let response = sender.send_request(request).await.map_err(classify_error)?;
        Ok((response, Self { target: target.clone(), sender, reports }))
    }
}

fn get_stream_error(reports: &Reports) -> Option<UpstreamError> {
    let report = reports.borrow();
    let (kind, reason) = report.as_ref().and_then(|report| Some((report.kind, report.cause.as_ref()?.reason)))?;
    match kind {
        ReportKind::Refused => Some(UpstreamError::Refused(reason)),
        ReportKind::Reset => Some(UpstreamError::Cut(reason)),
        _ => None,
    }
}

/// Gives the service EOF only after a shutdown, so that a cut upload or upgraded connection is a reset.
struct ResettingStream {
    stream: Stream,
    is_shut_down: bool,
    has_read_eof: bool,
}

impl Drop for ResettingStream {
    fn drop(&mut self) {
        if !self.is_shut_down {
            self.stream.reset_on_drop();
        }
    }
}

impl AsyncRead for ResettingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let free_size = buffer.remaining();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        if buffer.remaining() == free_size && !std::mem::replace(&mut self.has_read_eof, true) {
            // A write may be waiting for this.
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ResettingStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        match ready!(Pin::new(&mut self.stream).poll_write(context, data)) {
            // hyper would drop the response that it has not read yet. The error follows that response.
            Err(_) if !self.has_read_eof => Poll::Pending,
            result => Poll::Ready(result),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_shut_down = true;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
