//! The HTTP proxy's connection to a service.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};

use hyper::{
    Request, Response,
    body::Incoming,
    client::conn::http1::{self, SendRequest},
};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use weir_endpoint::{Reason, ReportKind, Stream};

use crate::{gateway::Gateway, target::Target};

pub struct Upstream {
    pub target: Target,
    sender: SendRequest<Incoming>,
}

pub enum UpstreamError {
    Stream(Reason),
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
                Err(mut error) => request = error.take_message().ok_or(UpstreamError::ClosedOnReuse)?,
            }
        }
        let stream = gateway.client.open(target.service.clone(), target.isolation_key);
        let reports = stream.watch_reports();
        let classify_error = |error| {
            let report = reports.borrow();
            let report =
                report.as_ref().filter(|report| matches!(report.kind, ReportKind::Refused | ReportKind::Reset));
            let reason = report.and_then(|report| Some(report.cause.as_ref()?.reason));
            reason.map_or(UpstreamError::Http(error), UpstreamError::Stream)
        };
        let io = TokioIo::new(ResettingStream { stream, is_shut_down: false });
        let handshake = http1::Builder::new().preserve_header_case(true).handshake(io).await;
        let (mut sender, connection) = handshake.map_err(classify_error)?;
        // It ends with the sender and the response body, which also receive its errors.
        tokio::spawn(connection.with_upgrades());
        let response = sender.send_request(request).await.map_err(classify_error)?;
        Ok((response, Self { target: target.clone(), sender }))
    }
}

/// Gives the service EOF only after a shutdown, so that a cut upload or upgraded connection is a reset.
struct ResettingStream {
    stream: Stream,
    is_shut_down: bool,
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
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for ResettingStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, data)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_shut_down = true;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
