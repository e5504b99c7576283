//! Reads, writes and closes an application's socket where the client's engine does not, and loses no byte.

use std::{
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    time::{sleep, timeout},
};
use weir_transport::local_socket;

/// How long a connection that is closing waits for its peer.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const DELIVERY_POLL_INTERVAL: Duration = Duration::from_millis(5);
const COPY_BUFFER_SIZE: usize = 64 * 1024;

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
        loop {
            ready!(self.0.poll_write_ready(context))?;
            match self.0.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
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

/// Resets the connection once the peer's kernel has what was written, or has stopped taking it.
pub async fn reset_after_delivery(socket: TcpStream) {
    let count_unconfirmed = || local_socket::count_unconfirmed(&socket, false).unwrap_or(0);
    // A connection that the peer has reset has no peer address.
    while let size @ 1.. = count_unconfirmed()
        && socket.peer_addr().is_ok()
    {
        let wait_for_progress = async {
            while count_unconfirmed() == size {
                sleep(DELIVERY_POLL_INTERVAL).await;
            }
        };
        if timeout(DRAIN_TIMEOUT, wait_for_progress).await.is_err() {
            return;
        }
    }
}

pub enum CopyError {
    Read(io::Error),
    Write(io::Error),
}

/// Joins `socket` to `stream` until both directions have ended. If either fails, what it had sent is still delivered,
/// and the other gets no EOF.
pub async fn join_streams(socket: TcpStream, stream: impl AsyncRead + AsyncWrite + Send) {
    let (reader, writer) = tokio::io::split(stream);
    let (mut reader, mut writer) = (pin!(reader), pin!(writer));
    let (mut input, mut output) = (SocketIo(&socket), SocketIo(&socket));
    // After a write has taken a socket's error, a read returns EOF.
    let has_write_failed = AtomicBool::new(false);
    let is_complete = {
        let mut upload = pin!(copy_direction(&mut input, &mut writer, &has_write_failed));
        let mut download = pin!(copy_direction(&mut reader, &mut output, &has_write_failed));
        tokio::select! {
            result = &mut upload => finish_copy(result, download).await,
            result = &mut download => finish_copy(result, upload).await,
        }
    };
    if is_complete { close_with_reply(socket, b"").await } else { reset_after_delivery(socket).await }
}

/// Runs the other direction after one has ended with `result`, and returns whether both were complete.
async fn finish_copy(result: Result<(), CopyError>, other: impl Future<Output = Result<(), CopyError>>) -> bool {
    match result {
        Ok(()) => other.await.is_ok(),
        Err(CopyError::Write(_)) => {
            let _ = timeout(DRAIN_TIMEOUT, other).await;
            false
        }
        Err(CopyError::Read(_)) => false,
    }
}

async fn copy_direction(
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
    has_write_failed: &AtomicBool,
) -> Result<(), CopyError> {
    let mut buffer = vec![0; COPY_BUFFER_SIZE];
    let record_failure = |error| {
        has_write_failed.store(true, Relaxed);
        CopyError::Write(error)
    };
    loop {
        match reader.read(&mut buffer).await.map_err(CopyError::Read)? {
            0 if has_write_failed.load(Relaxed) => return Err(CopyError::Read(io::ErrorKind::ConnectionReset.into())),
            0 => return writer.shutdown().await.map_err(record_failure),
            size => writer.write_all(&buffer[..size]).await.map_err(record_failure)?,
        }
    }
}
