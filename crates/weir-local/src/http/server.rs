//! Serves HTTP/1.1 on one socket, and gives the socket back when a request turns it into a tunnel.

use std::{
    convert::Infallible,
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use hyper::{
    Request, Response, StatusCode,
    body::{Bytes, Frame, Incoming, SizeHint},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

use super::{
    Body, MAX_HEADER_COUNT,
    peer::{InputEnd, Peer, PeerIo},
};
use crate::{
    gateway::HANDSHAKE_TIMEOUT,
    socket::{close_with_reply, reset_after_delivery},
};

pub const CONNECT_REPLY: &[u8] = b"HTTP/1.1 200 Connection established\r\n\r\n";
const KEEPALIVE_TIME: Duration = Duration::from_secs(15);

pub enum Reply<T> {
    Response(Response<Body>),
    /// Ends HTTP after this response, which has status 101.
    Upgrade(Response<Body>, T),
    /// Ends HTTP without a response.
    Detach(T),
    /// Resets the connection.
    Abort,
}

pub struct Detached<T> {
    pub socket: TcpStream,
    /// What the peer sent after the request.
    pub unread_data: Vec<u8>,
    pub value: T,
}

/// The socket is closed with a FIN only if every response was complete.
pub async fn serve_requests<T, F>(
    socket: TcpStream,
    handle_request: impl Fn(Request<Incoming>, Arc<Peer>) -> F,
) -> Option<Detached<T>>
where
    F: Future<Output = Reply<T>>,
{
    let peer = Arc::new(Peer::new(socket));
    let is_cut = &Arc::new(AtomicBool::new(false));
    let (has_request, is_detached, slot) = (&AtomicBool::new(false), &AtomicBool::new(false), &Mutex::new(None));
    let store_value = |value| *slot.lock().expect("no code panics while it holds the slot") = Some(value);
    let service = service_fn(|request| {
        has_request.store(true, Relaxed);
        let reply = handle_request(request, peer.clone());
        Box::pin(async move {
            let response = match reply.await {
                Reply::Response(response) => response,
                Reply::Upgrade(response, value) => {
                    debug_assert_eq!(response.status(), StatusCode::SWITCHING_PROTOCOLS);
                    store_value(value);
                    response
                }
                Reply::Detach(value) => {
                    store_value(value);
                    is_detached.store(true, Relaxed);
                    std::future::pending().await
                }
                Reply::Abort => {
                    is_cut.store(true, Relaxed);
                    std::future::pending().await
                }
            };
            Ok::<_, Infallible>(response.map(|body| ResponseBody { body, is_cut: is_cut.clone() }))
        })
    });
    let mut connection = http1::Builder::new()
        .half_close(true)
        .preserve_header_case(true)
        .auto_date_header(false)
        .header_read_timeout(None)
        .max_headers(MAX_HEADER_COUNT)
        .serve_connection(TokioIo::new(PeerIo(peer.clone())), service);
    let serve = poll_fn(|context| match connection.poll_without_shutdown(context) {
        // A response may still be in hyper's buffer.
        Poll::Pending if (is_detached.load(Relaxed) || is_cut.load(Relaxed)) && peer.is_flushed() => {
            Poll::Ready(Ok(()))
        }
        Poll::Pending => {
            peer.poll_input_end(context);
            Poll::Pending
        }
        poll => poll,
    });
    let result = tokio::select! {
        result = serve => result,
        () = wait_until_abandoned(&peer.socket, has_request) => return None,
    };
    let unread_data = connection.into_parts().read_buf.to_vec();
    let is_reset = *peer.watch_input_end().borrow() == Some(InputEnd::Reset);
    let socket = Arc::into_inner(peer)?.socket;
    let value = slot.lock().ok()?.take();
    match (result, value) {
        // The socket's error has been taken, so a further read would find EOF.
        _ if is_reset => {}
        _ if is_cut.load(Relaxed) => reset_after_delivery(socket).await,
        (Ok(()), Some(value)) => return Some(Detached { socket, unread_data, value }),
        // After a parse error, hyper has sent an error response of its own.
        (Err(error), _) if !error.is_parse() => tracing::debug!(event = "http_connection_reset", %error),
        _ => close_with_reply(socket, b"").await,
    }
    None
}

/// A peer that has closed looks like one that has half-closed and awaits its response, until a keepalive probe fails.
async fn wait_until_abandoned(socket: &TcpStream, has_request: &AtomicBool) {
    loop {
        tokio::time::sleep(HANDSHAKE_TIMEOUT).await;
        let keepalive = SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME));
        if !has_request.load(Relaxed) || !matches!(keepalive.and(socket.take_error()), Ok(None)) {
            return;
        }
    }
}

/// Keeps a body's error from hyper, which would drop what it has buffered.
struct ResponseBody {
    body: Body,
    is_cut: Arc<AtomicBool>,
}

impl hyper::body::Body for ResponseBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if !self.is_cut.load(Relaxed) {
            match ready!(Pin::new(&mut self.body).poll_frame(context)).transpose() {
                Ok(frame) => return Poll::Ready(frame.map(Ok)),
                Err(error) => tracing::debug!(event = "http_connection_reset", %error),
            }
        }
        self.is_cut.store(true, Relaxed);
        Poll::Pending
    }

    fn is_end_stream(&self) -> bool {
        !self.is_cut.load(Relaxed) && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
