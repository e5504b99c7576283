//! The HTTP proxy's connection to a service.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::{io::Interest, net::TcpStream, time::timeout};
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
/// About 8 s, which covers a failover. Unlike a deadline, a count does not expire while the process is paused.
const MAX_HEAD_DELAY_CHECKS: usize = 40;
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Dropping it ends the stream.
pub struct Upstream {
    pub target: Target,
    shared: Arc<SharedState>,
    stream: Attached,
    is_reused: bool,
    /// The end of the latest request body whose response has been forwarded whole.
    answered_body_end: u64,
}

struct SharedState {
    translator: Mutex<Translator>,
    /// Makes the client's task serve the stream.
    stream_waker: AtomicWaker,
    /// Wakes the proxy's task when the exchange has ended, or a head is delayed.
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
    /// The request was not sent, because the body of an earlier one was lost after its response.
    PreviousRequestCut,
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
        if !Self::finish_stream(slot).await {
            return Err(UpstreamError::PreviousRequestCut);
        }
        let (translator, (stream_waker, result_waker)) = (Translator::new(peer.clone(), request), Default::default());
        let shared = Arc::new(SharedState { translator: Mutex::new(translator), stream_waker, result_waker });
        let adapter = Box::new(StreamAdapter(shared.clone()));
        let Target { service, destination, isolation_key } = target.clone();
        let stream = gateway.client.attach_adapter(service, Some(destination), isolation_key, adapter);
        let upstream = Self { target: target.clone(), shared, stream, is_reused: false, answered_body_end: 0 };
        slot.insert(upstream).wait_for_result(peer).await
    }

    /// Ends the stream in `slot` once the application's kernel has its data. Only then may others use the socket.
    pub async fn close_stream(slot: &mut Option<Self>) {
        let Some(upstream) = slot.take() else { return };
        upstream.wait_until(|translator| translator.peer.as_ref().is_none_or(|peer| !peer.has_queued_output())).await;
    }

    /// Like [`Self::close_stream`], but first waits until the service's kernel has the body of every answered request.
    /// Returns `false` if one was lost, after which the application's connection must be reset.
    #[must_use]
    pub async fn finish_stream(slot: &mut Option<Self>) -> bool {
        let Some(upstream) = slot else { return true };
        let body_end = upstream.answered_body_end;
        upstream
            .wait_until(|translator| translator.peer.is_none() || translator.request_offsets.confirmed >= body_end)
            .await;
        let is_cut = upstream.is_request_cut();
        Self::close_stream(slot).await;
        !is_cut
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
        self.stream
            .get_report()
            .is_some_and(|report| report.kind == ReportKind::Reset && report.confirmed_offset < self.answered_body_end)
    }

    /// Neither the kernel nor the engine signals a confirmation, so both are asked repeatedly.
    async fn wait_until(&self, mut is_met: impl FnMut(&Translator) -> bool) {
        let mut interval = MIN_DELIVERY_INTERVAL;
        while !is_met(&self.shared.translator.lock()) {
            self.shared.stream_waker.wake();
            tokio::time::sleep(interval).await;
            interval = (2 * interval).min(MAX_DELIVERY_INTERVAL);
        }
    }

    /// No read finds a reset or a FIN that is behind a pipelined request.
    async fn watch_connection(&self, peer: &Peer) -> Infallible {
        loop {
            let has_error = timeout(CONNECTION_CHECK_INTERVAL, peer.socket.ready(Interest::ERROR)).await.is_ok();
            let state = peer.check_connection();
            if !matches!(state, Ok(false)) || has_error {
                self.shared.stream_waker.wake();
            }
            // A FIN waits behind the early data of an upgrade, and a reset may follow it.
            if state.is_err() || has_error {
                return std::future::pending().await;
            }
        }
    }

    async fn wait_for_exchange(&self) -> Result<bool, ResponseError> {
        loop {
            let wait_for_event = poll_fn(|context| {
                self.shared.result_waker.register(context.waker());
                let translator = self.shared.translator.lock();
                let result = translator.get_result();
                if result.is_some() || translator.is_head_delayed() { Poll::Ready(result) } else { Poll::Pending }
            });
            if let Some(result) = wait_for_event.await {
                return result;
            }
            let mut remaining_checks = 1..MAX_HEAD_DELAY_CHECKS;
            self.wait_until(|translator| !translator.is_head_delayed() || remaining_checks.next().is_none()).await;
            self.shared.translator.lock().end_head_delay();
            self.shared.stream_waker.wake();
        }
    }

    async fn wait_for_result(&mut self, peer: &Peer) -> Result<bool, UpstreamError> {
        let result = tokio::select! {
            result = self.wait_for_exchange() => result,
            never = self.watch_connection(peer) => match never {},
        };
        // A stream can complete before the application's input ends, which must not cost it an unread response.
        if result.is_err() && self.stream.get_report().is_some_and(|report| report.kind == ReportKind::Completed) {
            peer.clear_linger_after_fin();
        }
        let is_persistent = result.map_err(|error| self.classify_error(error))?;
        self.answered_body_end = self.shared.translator.lock().request_offsets.body_end;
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
        if translator.get_result().is_some() || translator.is_head_delayed() {
            self.0.result_waker.wake();
        }
        value
    }
}

impl SocketAdapter for StreamAdapter {
    fn visit_socket(&self, visit: &mut dyn FnMut(&TcpStream)) {
        self.0.translator.lock().peer.iter().for_each(|peer| visit(&peer.socket));
    }

    fn start_transfer(&self, context: &Context<'_>, confirmed_offset: u64, is_confirmation_current: bool) {
        self.0.stream_waker.register(context.waker());
        let mut translator = self.0.translator.lock();
        translator.request_offsets.confirmed = confirmed_offset;
        translator.request_offsets.is_confirmation_current = is_confirmation_current;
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
