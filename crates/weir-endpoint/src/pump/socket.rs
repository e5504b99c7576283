//! The application's side of a stream: a TCP socket, or the library's pipe.

use std::{
    io::{self, IoSlice, Read},
    net::SocketAddr,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncWrite, ReadBuf},
    net::TcpStream,
};
use weir_transport::{
    local_socket::{self, BLIND_BUFFER_SIZE},
    platform,
};

use super::Pipe;
use crate::events::Addresses;

/// Without a limit, the kernel holds up to 4 MiB for each application that has stopped reading, outside any budget.
const UNSENT_LIMIT: usize = 64 << 10;

pub(crate) enum ApplicationSocket {
    Tcp(TcpStream, Option<Addresses>),
    Pipe(Pipe),
}

impl ApplicationSocket {
    /// `socket` must have the options of [`local_socket::configure_socket`].
    pub fn from_tcp(socket: TcpStream) -> Self {
        let peer_address = socket.peer_addr().ok();
        Self::with_peer_address(socket, peer_address)
    }

    /// Like [`Self::from_tcp`]. A socket that has been reset no longer reports `peer_address`.
    pub fn with_peer_address(socket: TcpStream, peer_address: Option<SocketAddr>) -> Self {
        let options = SockRef::from(&socket);
        let _ = options.set_tcp_nodelay(true);
        if cfg!(windows) {
            let _ = options.set_send_buffer_size(BLIND_BUFFER_SIZE);
        }
        let _ = platform::set_tcp_unsent_limit(options, UNSENT_LIMIT);
        let addresses = socket.local_addr().ok().zip(peer_address);
        if addresses.is_some_and(|(_, peer)| peer.ip().to_canonical().is_loopback()) {
            let _ = platform::disable_kernel_pacing(SockRef::from(&socket));
        }
        Self::Tcp(socket, addresses.map(|(local, peer)| Addresses { local, peer }))
    }

    pub fn get_addresses(&self) -> Option<Addresses> {
        if let Self::Tcp(_, addresses) = self { *addresses } else { None }
    }

    pub fn move_to_current_runtime(&mut self) {
        if let Self::Tcp(socket, _) = self {
            local_socket::move_to_current_runtime(socket);
        }
    }

    pub fn poll_read(&mut self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        match self {
            Self::Tcp(socket, _) => {
                let mut buffer = ReadBuf::new(buffer);
                local_socket::poll_read(socket, context, &mut buffer).map_ok(|()| buffer.filled().len())
            }
            Self::Pipe(pipe) => pipe.poll_read(context, buffer),
        }
    }

    /// Like [`Self::poll_read`], but asks the kernel even if the runtime has not seen the socket become readable.
    pub fn poll_read_now(&mut self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        if let Self::Tcp(socket, _) = self {
            match (&*SockRef::from(&*socket)).read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
        self.poll_read(context, buffer)
    }

    pub fn poll_write(&mut self, context: &mut Context<'_>, parts: [&[u8]; 2]) -> Poll<io::Result<usize>> {
        match self {
            Self::Tcp(socket, _) if cfg!(windows) || parts[1].is_empty() => {
                let length = if cfg!(windows) { parts[0].len().min(BLIND_BUFFER_SIZE) } else { parts[0].len() };
                Pin::new(socket).poll_write(context, &parts[0][..length])
            }
            Self::Tcp(socket, _) => Pin::new(socket).poll_write_vectored(context, &parts.map(IoSlice::new)),
            Self::Pipe(pipe) => pipe.poll_write(context, parts[0]),
        }
    }

    pub fn send_fin(&mut self) -> io::Result<()> {
        match self {
            Self::Tcp(socket, _) => local_socket::send_fin(socket),
            Self::Pipe(pipe) => {
                pipe.send_fin();
                Ok(())
            }
        }
    }

    /// Returns how many written bytes, counting a FIN as one, a reset would discard.
    pub fn count_unconfirmed(&self, has_sent_fin: bool) -> io::Result<u64> {
        match self {
            Self::Tcp(socket, _) => local_socket::count_unconfirmed(socket, has_sent_fin),
            // What a pipe holds stays readable after a reset.
            Self::Pipe(pipe) => pipe.check_reset().map(|()| 0),
        }
    }

    /// See [`local_socket::check_connection`].
    pub fn check_connection(&self) -> io::Result<bool> {
        match self {
            Self::Tcp(socket, _) => local_socket::check_connection(socket),
            Self::Pipe(pipe) => pipe.check_reset().map(|()| pipe.has_input_fin()),
        }
    }

    /// Resets the connection unless `is_clean`.
    pub fn close(self, is_clean: bool) {
        // Outside Linux, sending the FIN may have cleared the linger time.
        if let (Self::Tcp(socket, _), true) = (&self, is_clean || !cfg!(target_os = "linux")) {
            let _ = SockRef::from(socket).set_linger((!is_clean).then_some(Duration::ZERO));
        }
    }
}
