//! Serves HTTP/1.1 on one socket, and gives the socket back when a request turns it into a tunnel.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    pin::Pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    task::{Context, Poll},
};

use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::{io::AsyncWrite, net::TcpStream};
use weir_transport::local_socket;

use super::{Body, MAX_HEADER_COUNT};
use crate::{
    gateway::HANDSHAKE_TIMEOUT,
    socket::{SocketIo, close_with_reply},
};

pub const CONNECT_REPLY: &[u8] = b"HTTP/1.1 200 Connection established\r\n\r\n";

pub enum Reply<T> {
    Response(Response<Body>),
    /// Ends HTTP without a response.
    Detach(T),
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
    handle_request: impl Fn(Request<Incoming>) -> F,
) -> Option<Detached<T>>
where
    F: Future<Output = Reply<T>>,
{
    let (has_request, is_flushed, slot) = (&AtomicBool::new(false), &AtomicBool::new(true), &Mutex::new(None));
    let service = service_fn(|request| {
        has_request.store(true, Relaxed);
        let reply = handle_request(request);
        Box::pin(async move {
            match reply.await {
                Reply::Response(response) => return Ok::<_, Infallible>(response),
                Reply::Detach(value) => *slot.lock() = Some(value),
            }
            std::future::pending().await
        })
    });
    let io = tokio::io::join(SocketIo(&socket), TrackedWriter { socket: SocketIo(&socket), is_flushed });
    let mut connection = http1::Builder::new()
        .half_close(true)
        .auto_date_header(false)
        .header_read_timeout(None)
        .max_headers(MAX_HEADER_COUNT)
        .serve_connection(TokioIo::new(io), service);
    let serve = poll_fn(|context| match connection.poll_without_shutdown(context) {
        // A response may still be in hyper's buffer.
        Poll::Pending if slot.lock().is_some() && is_flushed.load(Relaxed) => Poll::Ready(Ok(())),
        poll => poll,
    });
    let result = tokio::select! {
        result = serve => result,
        () = wait_until_abandoned(&socket, has_request) => return None,
    };
    let unread_data = connection.into_parts().read_buf.to_vec();
    let value = slot.lock().take();
    match (result, value) {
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
        let _ = local_socket::enable_keepalive(socket.into());
        // Linux also returns ICMP errors that the connection survives.
        let is_connected = cfg!(target_os = "linux") && socket.peer_addr().is_ok();
        if !has_request.load(Relaxed) || !(is_connected || matches!(socket.take_error(), Ok(None))) {
            return;
        }
    }
}

/// Records whether hyper's write buffer is empty.
struct TrackedWriter<'a> {
    socket: SocketIo<'a>,
    is_flushed: &'a AtomicBool,
}

impl AsyncWrite for TrackedWriter<'_> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.is_flushed.store(false, Relaxed);
        Pin::new(&mut self.socket).poll_write(context, data)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_flushed.store(true, Relaxed);
        Poll::Ready(Ok(()))
    }

    /// The server decides between a FIN and a reset.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
