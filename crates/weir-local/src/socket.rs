//! Reads, writes and closes an application's socket where the client's engine does not, and loses no byte.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    time::timeout,
};
use weir_transport::local_socket;

/// How long a connection that is closing waits for its peer.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Unlike a plain `TcpStream`, it does not stall at an urgent byte.
#[derive(Clone, Copy)]
pub struct SocketIo<'a>(pub &'a TcpStream);

impl AsyncRead for SocketIo<'_> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        local_socket::poll_read(self.0, context, buffer)
    }
}

impl AsyncWrite for SocketIo<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        local_socket::poll_write(self.0, context, slices)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(local_socket::send_fin(self.0))
    }
}

/// Closes with a FIN. Input is drained, because closing with unread data sends a reset, which can discard the reply.
pub async fn close_with_reply(socket: TcpStream, reply: &[u8]) {
    let mut io = SocketIo(&socket);
    let close = async {
        io.write_all(reply).await?;
        SockRef::from(&socket).set_linger(None)?;
        io.shutdown().await?;
        tokio::io::copy(&mut io, &mut tokio::io::sink()).await
    };
    // The peer has gone or does not close, and neither can be reported to it.
    let _ = timeout(DRAIN_TIMEOUT, close).await;
}

pub enum CopyError {
    Read(io::Error),
    Write(io::Error),
}
