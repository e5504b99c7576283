//! The application's side of a stream: a TCP socket, an adapter around one, or the library's pipe.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use socket2::SockRef;
use tokio::{io::ReadBuf, net::TcpStream};
use weir_proto::connector::FramingSizes;
use weir_transport::{
    local_socket::{self, BLIND_BUFFER_SIZE},
    platform,
};

use super::Pipe;
use crate::events::Addresses;

/// Without a limit, the kernel holds up to 4 MiB for each application that has stopped reading, outside any budget.
const UNSENT_LIMIT: usize = 64 << 10;

/// Translates between an application's TCP socket and a stream. The client's task calls it in place of the socket, and
/// drops it when the stream has ended. An error resets the stream, once the input has been read to its end.
pub trait SocketAdapter: Send {
    /// Calls `visit` while the adapter has the socket.
    fn visit_socket(&self, visit: &mut dyn FnMut(&TcpStream));
    /// Precedes each series of the calls below. The waker of `context` asks for another. `confirmed_offset` counts
    /// the input that the service's kernel has accepted, and is no older than the output if `is_confirmation_current`.
    fn start_transfer(&self, context: &Context<'_>, confirmed_offset: u64, is_confirmation_current: bool);
    /// Follows each [`Self::start_transfer`], with the input that the stream has taken and not yet sent.
    fn record_backlog(&self, _unsent_size: usize, _is_open: bool) {}
    /// Tells whether the stream has a rate limit. If it returns `true`, the adapter takes all output at once, and
    /// delivers it or drops it in [`Self::release_output`].
    fn set_output_paced(&self, _is_paced: bool) -> bool {
        false
    }
    /// Delivers up to `allowance` bytes of paced output. Returns their number, and whether more is waiting.
    fn release_output(&self, _allowance: usize) -> (usize, bool) {
        (0, false)
    }
    /// Offers the budget for buffers outside the engine, before the first transfer.
    fn set_budget(&self, _: &weir_proto::budget::Budget) {}
    /// Must ask the kernel, even if the runtime has not seen the socket become readable.
    fn poll_read(&self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>>;
    fn poll_write(&self, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>>;
    fn send_fin(&self) -> io::Result<()>;
    /// Returns an upper bound on the written bytes that the application's kernel has not accepted.
    fn count_unconfirmed(&self) -> io::Result<u64>;
    /// Whether the unconfirmed bytes wait for more of the stream, and not for the application.
    fn is_awaiting_output(&self) -> bool;
    /// Fails if the connection has, and otherwise returns whether the application's FIN has arrived.
    fn check_connection(&self) -> io::Result<bool>;
    /// Returns the counters of a UDP flow.
    fn get_framing_sizes(&self) -> Option<Arc<FramingSizes>> {
        None
    }
    /// Returns the state and the descriptor of a connector's UDP flow, for its successor.
    #[cfg(target_os = "linux")]
    fn capture_flow(&self) -> Option<(weir_proto::endpoint::snapshot::FlowSnapshot, std::os::fd::RawFd)> {
        None
    }
}

pub(crate) enum ApplicationSocket {
    Tcp(TcpStream, Option<Addresses>),
    Adapter(Box<dyn SocketAdapter>, Option<Addresses>),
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
        let addresses = configure_transfers(&socket, peer_address);
        Self::Tcp(socket, addresses)
    }

    pub fn from_adapter(adapter: Box<dyn SocketAdapter>) -> Self {
        let mut addresses = None;
        adapter.visit_socket(&mut |socket| addresses = configure_transfers(socket, socket.peer_addr().ok()));
        Self::Adapter(adapter, addresses)
    }

    pub fn get_addresses(&self) -> Option<Addresses> {
        if let Self::Tcp(_, addresses) | Self::Adapter(_, addresses) = self { *addresses } else { None }
    }

    pub fn get_framing_sizes(&self) -> Option<Arc<FramingSizes>> {
        if let Self::Adapter(adapter, _) = self { adapter.get_framing_sizes() } else { None }
    }

    /// Calls `visit` if there is a TCP socket.
    pub fn visit_socket(&self, mut visit: impl FnMut(&TcpStream)) {
        match self {
            Self::Tcp(socket, _) => visit(socket),
            Self::Adapter(adapter, _) => adapter.visit_socket(&mut visit),
            Self::Pipe(_) => {}
        }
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
            Self::Adapter(adapter, _) => adapter.poll_read(context, buffer),
            Self::Pipe(pipe) => pipe.poll_read(context, buffer),
        }
    }

    /// Like [`Self::poll_read`], but asks the kernel even if the runtime has not seen the socket become readable.
    pub fn poll_read_now(&mut self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        match self {
            Self::Tcp(socket, _) => local_socket::poll_read_now(socket, context, buffer),
            _ => self.poll_read(context, buffer),
        }
    }

    pub fn poll_write(&mut self, context: &mut Context<'_>, parts: [&[u8]; 2]) -> Poll<io::Result<usize>> {
        match self {
            Self::Tcp(socket, _) if parts[1].is_empty() => {
                local_socket::poll_write(socket, context, &[IoSlice::new(parts[0])])
            }
            Self::Tcp(socket, _) => local_socket::poll_write(socket, context, &parts.map(IoSlice::new)),
            Self::Adapter(adapter, _) => adapter.poll_write(context, parts[0]),
            Self::Pipe(pipe) => pipe.poll_write(context, parts[0]),
        }
    }

    pub fn send_fin(&mut self) -> io::Result<()> {
        match self {
            Self::Tcp(socket, _) => local_socket::send_fin(socket),
            Self::Adapter(adapter, _) => adapter.send_fin(),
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
            Self::Adapter(adapter, _) => {
                adapter.count_unconfirmed().map(|size| size + u64::from(has_sent_fin && size > 0))
            }
            // What a pipe holds stays readable after a reset.
            Self::Pipe(pipe) => pipe.check_reset().map(|()| 0),
        }
    }

    pub fn is_awaiting_output(&self) -> bool {
        matches!(self, Self::Adapter(adapter, _) if adapter.is_awaiting_output())
    }

    /// Returns how many bytes the application has read from its own end, if that is visible.
    pub fn find_read_offset(&self, application_address: Option<SocketAddr>) -> Option<u64> {
        let mut offset = if let Self::Pipe(pipe) = self { Some(pipe.get_peer_read_offset()) } else { None };
        self.visit_socket(|socket| {
            offset = match application_address {
                Some(address) => socket.peer_addr().ok().and_then(|peer| local_socket::find_read_offset(address, peer)),
                None => local_socket::find_peer_read_offset(socket.into()),
            }
        });
        offset
    }

    /// See [`local_socket::check_connection`].
    pub fn check_connection(&self) -> io::Result<bool> {
        match self {
            Self::Tcp(socket, _) => local_socket::check_connection(socket),
            Self::Adapter(adapter, _) => adapter.check_connection(),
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

fn configure_transfers(socket: &TcpStream, peer_address: Option<SocketAddr>) -> Option<Addresses> {
    let options = SockRef::from(socket);
    let _ = options.set_tcp_nodelay(true);
    if cfg!(windows) {
        let _ = options.set_send_buffer_size(BLIND_BUFFER_SIZE);
    }
    let _ = platform::set_tcp_unsent_limit(options, UNSENT_LIMIT);
    let (local, peer) = socket.local_addr().ok().zip(peer_address)?;
    if peer.ip().to_canonical().is_loopback() {
        let _ = platform::disable_kernel_pacing(SockRef::from(socket));
    }
    Some(Addresses { local, peer })
}
