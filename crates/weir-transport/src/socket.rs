//! The byte stream under a link.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::Tunnel;

/// A byte stream to a peer. A tunnel buffers one write, so follow writes with a flush.
#[derive(Debug)]
pub enum Socket {
    /// A direct connection, or one through an HTTP CONNECT proxy.
    Tcp(TcpStream),
    /// A WebSocket inside ordinary TLS.
    Tunnel(Box<Tunnel>),
}

impl Socket {
    /// The TCP connection that carries this socket, for socket options. I/O on it would corrupt a tunnel.
    pub fn tcp_stream(&self) -> &TcpStream {
        match self {
            Self::Tcp(stream) => stream,
            Self::Tunnel(tunnel) => tunnel.tcp_stream(),
        }
    }

    /// The remote address of the TCP connection, which is the proxy's if there is one.
    pub fn peer_address(&self) -> io::Result<SocketAddr> {
        self.tcp_stream().peer_addr().map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()))
    }

    /// Deregisters a TCP socket from its runtime. A tunnel stays registered, so its runtime must keep running.
    pub fn detach(self) -> io::Result<DetachedSocket> {
        Ok(DetachedSocket(match self {
            Self::Tcp(stream) => Detached::Tcp(stream.into_std()?),
            Self::Tunnel(tunnel) => Detached::Tunnel(tunnel),
        }))
    }
}

/// A socket in transit between two tokio runtimes.
#[derive(Debug)]
pub struct DetachedSocket(Detached);

#[derive(Debug)]
enum Detached {
    Tcp(std::net::TcpStream),
    Tunnel(Box<Tunnel>),
}

impl DetachedSocket {
    pub fn is_tunnel(&self) -> bool {
        matches!(self.0, Detached::Tunnel(_))
    }

    /// Registers the socket with the current runtime.
    pub fn attach(self) -> io::Result<Socket> {
        Ok(match self.0 {
            Detached::Tcp(stream) => Socket::Tcp(TcpStream::from_std(stream)?),
            Detached::Tunnel(tunnel) => Socket::Tunnel(tunnel),
        })
    }
}

macro_rules! delegate {
    ($socket:ident.$method:ident($($argument:expr),*)) => {
        match $socket.get_mut() {
            Socket::Tcp(stream) => Pin::new(stream).$method($($argument),*),
            Socket::Tunnel(tunnel) => Pin::new(tunnel).$method($($argument),*),
        }
    };
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_read(context, buffer))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        delegate!(self.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_shutdown(context))
    }
}

/// Appends at least one byte from `stream` to `buffer`, whose length and capacity stay within `limit`.
/// End of stream and a full buffer are errors. It is cancel-safe.
pub(crate) async fn read_more(
    stream: &mut (impl AsyncRead + Unpin),
    buffer: &mut Vec<u8>,
    limit: usize,
) -> io::Result<()> {
    const MIN_CAPACITY: usize = 1024;
    if buffer.len() >= limit {
        return Err(io::Error::new(io::ErrorKind::InvalidData, format!("the peer's message exceeds {limit} bytes")));
    }
    if buffer.len() == buffer.capacity() {
        buffer.reserve_exact((2 * buffer.len()).max(MIN_CAPACITY).min(limit) - buffer.len());
    }
    match stream.read_buf(buffer).await? {
        0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection")),
        _ => Ok(()),
    }
}

/// A stream whose first bytes were already read, and are returned again.
#[derive(Debug)]
pub(crate) struct Prefixed<S> {
    prefix: Vec<u8>,
    pub stream: S,
}

impl<S> Prefixed<S> {
    pub fn new(mut prefix: Vec<u8>, stream: S) -> Self {
        prefix.shrink_to_fit();
        Self { prefix, stream }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Prefixed<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.prefix.is_empty() {
            return Pin::new(&mut this.stream).poll_read(context, buffer);
        }
        let length = this.prefix.len().min(buffer.remaining());
        buffer.put_slice(&this.prefix[..length]);
        this.prefix = this.prefix.split_off(length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Prefixed<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    // rustls writes a flight of records as one vector, which should leave as one segment.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
