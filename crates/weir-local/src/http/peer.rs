//! An application's socket, shared by hyper and a request's handler for what hyper does not offer: interim responses,
//! and the end of the input while a request is in progress.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    sync::watch,
};

use crate::socket::SocketIo;

/// What hyper sends by itself when the body of a request with `Expect: 100-continue` is first read.
const AUTOMATIC_CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// How the application's sending direction ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InputEnd {
    Fin,
    Reset,
}

pub struct Peer {
    pub socket: TcpStream,
    /// Whether hyper's write buffer is empty.
    is_flushed: watch::Sender<bool>,
    /// hyper's next write starts a message.
    is_at_message_start: AtomicBool,
    input_end: watch::Sender<Option<InputEnd>>,
}

impl Peer {
    pub fn new(socket: TcpStream) -> Self {
        let (is_flushed, input_end) = (watch::Sender::new(true), watch::Sender::new(None));
        Self { socket, is_flushed, is_at_message_start: AtomicBool::new(false), input_end }
    }

    pub fn is_flushed(&self) -> bool {
        *self.is_flushed.borrow()
    }

    /// Waits until earlier responses have left. From then on, only [`Self::write_interim`] sends an interim response.
    pub async fn start_exchange(&self) {
        let _ = self.is_flushed.subscribe().wait_for(|&is_flushed| is_flushed).await;
        self.is_at_message_start.store(true, Relaxed);
    }

    /// An error is left to the write of the final response.
    pub async fn write_interim(&self, head: &[u8]) {
        let _ = SocketIo(&self.socket).write_all(head).await;
    }

    pub fn watch_input_end(&self) -> watch::Receiver<Option<InputEnd>> {
        self.input_end.subscribe()
    }

    /// Must be called from hyper's task, because a socket wakes only one reader.
    pub fn poll_input_end(&self, context: &mut Context<'_>) {
        if self.input_end.borrow().is_none()
            && let Poll::Ready(result @ (Ok(0) | Err(_))) = self.socket.poll_peek(context, &mut ReadBuf::new(&mut [0]))
        {
            self.input_end.send_replace(Some(if result.is_ok() { InputEnd::Fin } else { InputEnd::Reset }));
            // hyper may not have seen this end yet.
            context.waker().wake_by_ref();
        }
    }

    fn set_flushed(&self, value: bool) {
        self.is_flushed.send_if_modified(|is_flushed| std::mem::replace(is_flushed, value) != value);
    }
}

pub struct PeerIo(pub Arc<Peer>);

impl AsyncRead for PeerIo {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut SocketIo(&self.0.socket)).poll_read(context, buffer)
    }
}

impl AsyncWrite for PeerIo {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.0.set_flushed(false);
        if self.0.is_at_message_start.swap(false, Relaxed) && slices[0].starts_with(AUTOMATIC_CONTINUE) {
            return Poll::Ready(Ok(AUTOMATIC_CONTINUE.len()));
        }
        Pin::new(&mut SocketIo(&self.0.socket)).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.set_flushed(true);
        Poll::Ready(Ok(()))
    }

    /// The server decides between a FIN and a reset.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
