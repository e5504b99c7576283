//! The HTTP proxy's connection to a service.

use std::{
    future::poll_fn,
    io,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::{io::Interest, net::TcpStream};
use weir_endpoint::{Attached, Reason, ReportKind, SocketAdapter};

use super::{
    exchange::{ResponseError, Translator},
    head::RequestHead,
    peer::Peer,
};
use crate::{gateway::Gateway, target::Target};

/// The interval between checks for a confirmation doubles from the first to the second.
const MIN_DELIVERY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_DELIVERY_INTERVAL: Duration = Duration::from_millis(250);

/// Dropping it ends the stream.
pub struct Upstream {
    pub target: Target,
    shared: Arc<SharedState>,
    stream: Attached,
    is_reused: bool,
}

struct SharedState {
    translator: Mutex<Translator>,
    /// Makes the client's task serve the stream.
    stream_waker: AtomicWaker,
    /// Wakes the proxy's task when the exchange has ended.
    result_waker: AtomicWaker,
}

pub enum UpstreamError {
    /// The service has received nothing.
    Refused(Reason),
    /// The stream was reset, and the service may have acted on the request.
    Cut(Reason),
    Http(ResponseError),
    /// The service closed a reused connection without a byte of response, and may have acted on the request.
    ClosedOnReuse,
}

impl Upstream {
    /// Forwards `request` and its response, and returns whether the application's connection stays open. It uses the
    /// stream in `slot` if that is still open. Otherwise the request travels with the open of a new stream.
    pub async fn send_request(
        slot: &mut Option<Self>,
        gateway: &Gateway,
        target: &Target,
        request: &RequestHead,
        peer: &Arc<Peer>,
    ) -> Result<bool, UpstreamError> {
        if let Some(upstream) = slot.as_mut().filter(|upstream| upstream.target == *target)
            && upstream.shared.translator.lock().start_exchange(request)
        {
            upstream.is_reused = true;
            upstream.shared.stream_waker.wake();
            let result = upstream.wait_for_result(peer).await;
            if upstream.shared.translator.lock().has_request_started() {
                return result;
            }
        }
        Self::close_stream(slot).await;
        let (translator, (stream_waker, result_waker)) = (Translator::new(peer.clone(), request), Default::default());
        let shared = Arc::new(SharedState { translator: Mutex::new(translator), stream_waker, result_waker });
        let adapter = Box::new(StreamAdapter(shared.clone()));
        let Target { service, destination, isolation_key } = target.clone();
        let stream = gateway.client.attach_adapter(service, Some(destination), isolation_key, adapter);
        slot.insert(Self { target: target.clone(), shared, stream, is_reused: false }).wait_for_result(peer).await
    }

    /// Ends the stream in `slot` once the application's kernel has its data. Only then may others use the socket.
    pub async fn close_stream(slot: &mut Option<Self>) {
        let Some(upstream) = slot.take() else { return };
        upstream.wait_until(|translator| translator.peer.as_ref().is_none_or(|peer| !peer.has_queued_output())).await;
    }

    /// Returns whether the service's kernel has got every request body, once that is known.
    pub async fn confirm_requests(&self) -> bool {
        let is_confirmed =
            |translator: &Translator| translator.request_offsets.confirmed >= translator.request_offsets.body_end;
        self.wait_until(|translator| translator.peer.is_none() || is_confirmed(translator)).await;
        !self.is_request_cut()
    }

    /// Resolves if the stream is reset before the service has all of a request that it has answered.
    pub async fn wait_for_cut_request(&self) {
        poll_fn(|context| {
            self.shared.result_waker.register(context.waker());
            if self.is_request_cut() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    fn is_request_cut(&self) -> bool {
        let body_end = self.shared.translator.lock().request_offsets.body_end;
        self.stream
            .get_report()
            .is_some_and(|report| report.kind == ReportKind::Reset && report.confirmed_offset < body_end)
    }

    /// Neither the kernel nor the engine signals a confirmation, so both are asked repeatedly.
    async fn wait_until(&self, is_met: impl Fn(&Translator) -> bool) {
        let mut interval = MIN_DELIVERY_INTERVAL;
        while !is_met(&self.shared.translator.lock()) {
            self.shared.stream_waker.wake();
            tokio::time::sleep(interval).await;
            interval = (2 * interval).min(MAX_DELIVERY_INTERVAL);
        }
    }

    async fn wait_for_result(&self, peer: &Peer) -> Result<bool, UpstreamError> {
        let wait_for_end = || {
            poll_fn(|context| {
                self.shared.result_waker.register(context.waker());
                self.shared.translator.lock().get_result().map_or(Poll::Pending, Poll::Ready)
            })
        };
        let result = tokio::select! {
            result = wait_for_end() => result,
            // No read finds a reset that is behind a pipelined request.
            _ = peer.socket.ready(Interest::ERROR) => {
                if peer.check_connection().is_err() {
                    self.shared.stream_waker.wake();
                }
                wait_for_end().await
            }
        };
        let is_persistent = result.map_err(|error| self.classify_error(error))?;
        let suffix = self.shared.translator.lock().get_response_suffix();
        peer.write_all(suffix).await.map(|()| is_persistent).or(Err(UpstreamError::Http(ResponseError::TruncatedBody)))
    }

    fn classify_error(&self, error: ResponseError) -> UpstreamError {
        let stream_end = self.stream.get_report().and_then(|report| Some((report.kind, report.cause?.reason)));
        match (error, stream_end.filter(|(kind, _)| matches!(kind, ReportKind::Refused | ReportKind::Reset))) {
            (ResponseError::Missing, Some((ReportKind::Refused, reason))) => UpstreamError::Refused(reason),
            (ResponseError::Missing, None | Some((_, Reason::ApplicationReset))) if self.is_reused => {
                UpstreamError::ClosedOnReuse
            }
            (ResponseError::Missing | ResponseError::TruncatedHead, Some((_, reason))) => UpstreamError::Cut(reason),
            _ => UpstreamError::Http(error),
        }
    }
}

impl Drop for Upstream {
    fn drop(&mut self) {
        self.shared.translator.lock().release_socket();
        self.shared.stream_waker.wake();
    }
}

/// The client's handle to a [`Translator`].
struct StreamAdapter(Arc<SharedState>);

impl StreamAdapter {
    fn update_translator<T>(&self, update: impl FnOnce(&mut Translator) -> T) -> T {
        let mut translator = self.0.translator.lock();
        let value = update(&mut translator);
        if translator.get_result().is_some() {
            self.0.result_waker.wake();
        }
        value
    }
}

impl SocketAdapter for StreamAdapter {
    fn visit_socket(&self, visit: &mut dyn FnMut(&TcpStream)) {
        self.0.translator.lock().peer.iter().for_each(|peer| visit(&peer.socket));
    }

    fn start_transfer(&self, context: &Context<'_>, confirmed_offset: u64) {
        self.0.stream_waker.register(context.waker());
        self.0.translator.lock().request_offsets.confirmed = confirmed_offset;
    }

    fn poll_read(&self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        self.update_translator(|translator| translator.poll_request(context, buffer))
    }

    fn poll_write(&self, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.update_translator(|translator| translator.poll_response(context, data))
    }

    fn send_fin(&self) -> io::Result<()> {
        self.update_translator(Translator::handle_service_fin)
    }

    fn count_unconfirmed(&self) -> io::Result<u64> {
        self.0.translator.lock().count_unconfirmed()
    }

    fn is_awaiting_output(&self) -> bool {
        self.0.translator.lock().peer.as_ref().is_none_or(|peer| !peer.has_queued_output())
    }

    fn check_connection(&self) -> io::Result<bool> {
        self.0.translator.lock().check_connection()
    }
}

impl Drop for StreamAdapter {
    fn drop(&mut self) {
        self.update_translator(Translator::handle_stream_closed);
    }
}
