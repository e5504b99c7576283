//! The HTTP proxy's connection to a service.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Fuse},
};
use hyper::{
    Request, Response,
    body::{Body, Bytes, Frame, Incoming, SizeHint},
    client::conn::http1::{self, SendRequest},
    header,
};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::watch,
};
use weir_endpoint::{Reason, ReportKind, Stream, StreamReport};

use super::{
    MAX_HEADER_COUNT,
    peer::{InputEnd, Peer},
};
use crate::{gateway::Gateway, target::Target};

pub struct Upstream {
    pub target: Target,
    sender: SendRequest<RequestBody>,
    reports: Reports,
    /// hyper has taken all of the latest request, and no data of another protocol will follow it.
    is_request_complete: Arc<AtomicBool>,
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
        peer: &Peer,
    ) -> Result<(Response<Incoming>, Self), UpstreamError> {
        let mut input_end = peer.watch_input_end();
        if let Some(mut upstream) = previous
            && upstream.sender.ready().await.is_ok()
            && input_end.borrow().is_none()
        {
            match upstream.sender.try_send_request(RequestBody::wrap(request, &upstream.is_request_complete)).await {
                Ok(response) => return Ok((response, upstream)),
                Err(mut error) => {
                    let unsent = error.take_message().ok_or_else(|| match get_stream_error(&upstream.reports) {
                        None | Some(UpstreamError::Cut(Reason::ApplicationReset)) => UpstreamError::ClosedOnReuse,
                        Some(error) => error,
                    })?;
                    request = unsent.map(|body| body.body);
                }
            }
        }
        let stream = gateway.client.open_destination(
            target.service.clone(),
            Some(target.destination.clone()),
            target.isolation_key,
        );
        let (reports, is_request_complete) = (stream.watch_reports(), Arc::<AtomicBool>::default());
        let classify_error = |error| get_stream_error(&reports).unwrap_or(UpstreamError::Http(error));
        let io = TokioIo::new(ServiceIo {
            stream,
            is_shut_down: false,
            has_read_eof: false,
            is_request_complete: is_request_complete.clone(),
            input_end: async move { *input_end.wait_for(Option::is_some).await.ok()? }.boxed().fuse(),
        });
        let mut builder = http1::Builder::new();
        builder
            .preserve_header_case(true)
            .allow_spaces_after_header_name_in_responses(true)
            .allow_obsolete_multiline_headers_in_responses(true)
            .ignore_invalid_headers_in_responses(true)
            .max_headers(MAX_HEADER_COUNT);
        let (mut sender, connection) = builder.handshake(io).await.map_err(classify_error)?;
        // It ends with the sender and the response body, which also receive its errors.
        tokio::spawn(connection.with_upgrades());
        let response =
            sender.send_request(RequestBody::wrap(request, &is_request_complete)).await.map_err(classify_error)?;
        Ok((response, Self { target: target.clone(), sender, reports, is_request_complete }))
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

struct RequestBody {
    body: Incoming,
    end: RequestEnd,
}

/// hyper drops a body once it has buffered the whole request.
struct RequestEnd {
    is_complete: bool,
    /// `None` for an upgrade.
    flag: Option<Arc<AtomicBool>>,
}

impl Drop for RequestEnd {
    fn drop(&mut self) {
        self.flag.iter().for_each(|flag| flag.store(self.is_complete, Relaxed));
    }
}

impl RequestBody {
    fn wrap(request: Request<Incoming>, is_request_complete: &Arc<AtomicBool>) -> Request<Self> {
        is_request_complete.store(false, Relaxed);
        let flag = (!request.headers().contains_key(header::UPGRADE)).then(|| is_request_complete.clone());
        request.map(|body| Self { end: RequestEnd { is_complete: body.is_end_stream(), flag }, body })
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context)).transpose()?;
        self.end.is_complete = frame.as_ref().is_none_or(Frame::is_trailers) || self.body.is_end_stream();
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Gives the service EOF only after a shutdown, so that a cut upload or upgraded connection is a reset.
struct ServiceIo {
    stream: Stream,
    is_shut_down: bool,
    has_read_eof: bool,
    is_request_complete: Arc<AtomicBool>,
    input_end: Fuse<BoxFuture<'static, Option<InputEnd>>>,
}

impl Drop for ServiceIo {
    fn drop(&mut self) {
        if !self.is_shut_down {
            self.stream.reset_on_drop();
        }
    }
}

impl AsyncRead for ServiceIo {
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

impl AsyncWrite for ServiceIo {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        match ready!(Pin::new(&mut self.stream).poll_write(context, data)) {
            // hyper would drop the response that it has not read yet. The error follows that response.
            Err(_) if !self.has_read_eof => Poll::Pending,
            result => Poll::Ready(result),
        }
    }

    /// hyper calls this whenever its buffer is empty. The end of the application's input follows its request at once,
    /// as it would without a proxy, so that the service learns that the request was abandoned.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.is_request_complete.load(Relaxed).then(|| self.input_end.poll_unpin(context)) {
            Some(Poll::Ready(Some(InputEnd::Fin))) => self.poll_shutdown(context),
            Some(Poll::Ready(Some(InputEnd::Reset))) => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
            _ => Poll::Ready(Ok(())),
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_shut_down = true;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
