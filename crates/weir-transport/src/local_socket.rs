//! System calls on the sockets of applications and services, whose every byte must arrive and be accounted for.

use std::{
    io::{self, IoSlice},
    net::Shutdown,
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::{io::ReadBuf, net::TcpStream};

use crate::platform;

/// The send buffer's size where the kernel cannot say what it still holds. Twice this is assumed held, because
/// Winsock accepts a whole write whenever its buffer is below the limit.
pub const BLIND_BUFFER_SIZE: usize = 256 << 10;

/// Makes any close a reset until the linger time is cleared, even if this process is killed, and keeps urgent bytes in
/// the stream. Call it before `connect` or `listen`: accepted sockets inherit both options.
pub fn configure_socket(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_out_of_band_inline(true)
}

/// Probes an idle connection, which shows that its peer has closed or restarted. Silence ends it only after 2 hours, as
/// with the defaults of RFC 1122, so that it outlasts any outage that the peer's own socket does.
///
/// No other timeout applies to such a socket. `TCP_USER_TIMEOUT` and `TCP_RTO_MAX_MS` would end it before plain TCP.
pub fn enable_keepalive(socket: SockRef<'_>) -> io::Result<()> {
    /// The highest that Linux accepts.
    const PROBE_COUNT: u32 = 127;
    let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(15)).with_interval(Duration::from_secs(60));
    socket.set_tcp_keepalive(&keepalive.with_retries(PROBE_COUNT))
}

/// Whether `socket` has one of the highest descriptors, which are kept for links, so that streams cannot leave an
/// endpoint unable to replace a relay. The kernel gives out the lowest free number, so all below are then in use.
///
/// `holder_count` is the number of streams or client links that compete with links. No more descriptors than that are
/// reserved, so that a node whose own links take most of its limit still serves some.
pub fn is_descriptor_reserved(socket: SockRef<'_>, holder_count: usize) -> bool {
    #[cfg(unix)]
    {
        const MAX_RESERVED_COUNT: u64 = 256;
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&*socket) as u64;
        let max_count = MAX_RESERVED_COUNT.min(holder_count as u64);
        platform::get_descriptor_limit().is_ok_and(|limit| descriptor >= limit - (limit / 4).min(max_count))
    }
    #[cfg(not(unix))]
    {
        let _ = (socket, holder_count);
        false
    }
}

/// Registers `socket` with the current runtime instead of its own, after which the caller polls it again. Without a spare
/// descriptor it stays, which costs a wakeup of the other runtime for each event.
pub fn move_to_current_runtime(socket: &mut TcpStream) {
    let duplicate =
        SockRef::from(&*socket).try_clone().ok().filter(|it| !is_descriptor_reserved(it.into(), usize::MAX));
    if let Some(Ok(moved)) = duplicate.map(|it| it.set_nonblocking(true).and_then(|()| TcpStream::from_std(it.into())))
    {
        *socket = moved;
    }
}

/// Makes a `connect` hold back its last ACK for up to 200 ms, so that a reset within that time ends the connection
/// before the service can accept it. Only Linux can.
pub fn defer_handshake_ack(socket: SockRef<'_>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    return socket.set_tcp_quickack(false);
    #[cfg(not(target_os = "linux"))]
    {
        let _ = socket;
        Ok(())
    }
}

/// Whether `error`, from a non-blocking `connect`, means that the handshake has started.
pub fn is_connect_pending(error: &io::Error) -> bool {
    #[cfg(unix)]
    return error.raw_os_error() == Some(libc::EINPROGRESS);
    #[cfg(not(unix))]
    return error.kind() == io::ErrorKind::WouldBlock;
}

/// Tokio's `poll_read` takes a short read for an empty socket and waits for new data, but a read also stops at the
/// urgent mark. This waits only after the kernel has said that the socket is empty.
pub fn poll_read(socket: &TcpStream, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
    loop {
        ready!(socket.poll_read_ready(context))?;
        match socket.try_read_buf(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result.map(drop)),
        }
    }
}

/// Like [`poll_read`], but asks the kernel even if the runtime has not seen the socket become readable.
pub fn poll_read_now(socket: &TcpStream, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
    match io::Read::read(&mut &*SockRef::from(socket), buffer) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
        result => return Poll::Ready(result),
    }
    let mut buffer = ReadBuf::new(buffer);
    poll_read(socket, context, &mut buffer).map_ok(|()| buffer.filled().len())
}

/// Writes the start of `slices`. On Windows it writes at most a quarter of [`BLIND_BUFFER_SIZE`].
pub fn poll_write(socket: &TcpStream, context: &mut Context<'_>, slices: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
    loop {
        ready!(socket.poll_write_ready(context))?;
        match try_write(socket, slices) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

#[cfg(not(windows))]
fn try_write(socket: &TcpStream, slices: &[IoSlice<'_>]) -> io::Result<usize> {
    match slices {
        [data] => socket.try_write(data),
        _ => socket.try_write_vectored(slices),
    }
}

/// Writes only what fits the send buffer. Wine 10 reports any write as complete, and discards the part that did not fit
/// if the peer has sent its FIN. A third of the buffer is free while `select` finds the socket writable.
#[cfg(windows)]
fn try_write(socket: &TcpStream, slices: &[IoSlice<'_>]) -> io::Result<usize> {
    use std::{os::windows::io::AsRawSocket, ptr::null_mut};

    use windows_sys::Win32::Networking::WinSock::{FD_SET, TIMEVAL, select};

    let data = slices.iter().find(|slice| !slice.is_empty()).map_or(&[][..], |slice| slice);
    socket.try_io(tokio::io::Interest::WRITABLE, || {
        let mut sockets = FD_SET { fd_count: 1, fd_array: [socket.as_raw_socket() as _; _] };
        // SAFETY: the set and the timeout are valid, and the other sets may be null.
        match unsafe { select(0, null_mut(), &raw mut sockets, null_mut(), &TIMEVAL { tv_sec: 0, tv_usec: 0 }) } {
            ..0 => Err(io::Error::last_os_error()),
            // An empty write returns the error of a connection that has failed.
            0 => SockRef::from(socket).send(&[]).and(Err(io::ErrorKind::WouldBlock.into())),
            _ => SockRef::from(socket).send(&data[..data.len().min(BLIND_BUFFER_SIZE / 4)]),
        }
    })
}

/// Shuts down the sending direction. macOS refuses to set options once both directions are shut down, so there the
/// linger time is cleared now. Otherwise a clean close would discard the unsent data.
pub fn send_fin(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    if cfg!(target_vendor = "apple") {
        socket.set_linger(None)?;
    }
    // After a reset, `shutdown` fails with `ENOTCONN` and leaves the cause pending.
    socket.shutdown(Shutdown::Write).map_err(|error| socket.take_error().ok().flatten().unwrap_or(error))
}

/// Takes the error that has ended the connection, which an idle socket reports in no other way. Otherwise returns
/// whether the peer's FIN is known to have arrived, even behind unread data.
#[cfg(target_os = "linux")]
pub fn check_connection(socket: &TcpStream) -> io::Result<bool> {
    let Ok(peer) = platform::get_peer_state(&SockRef::from(socket)) else { return Ok(false) };
    if peer.has_error
        && let Some(error) = socket.take_error()?
    {
        // A kernel forgets a socket about a minute after a clean close, and then answers a keepalive probe with a reset.
        let is_clean_close = error.kind() == io::ErrorKind::BrokenPipe
            && peer.probe_count > 0
            && platform::get_unacknowledged_bytes(socket)? == 0;
        return if is_clean_close { Ok(true) } else { Err(error) };
    }
    Ok(peer.is_input_closed)
}

#[cfg(not(target_os = "linux"))]
pub fn check_connection(socket: &TcpStream) -> io::Result<bool> {
    socket.take_error()?.map_or(Ok(false), Err)
}

/// Returns how many bytes the program at the other end of `socket` has read. Only Linux tells, and only on the same host.
pub fn find_peer_read_offset(socket: SockRef<'_>) -> Option<u64> {
    let (own, peer) = (socket.local_addr().ok()?.as_socket()?, socket.peer_addr().ok()?.as_socket()?);
    (peer.ip() == own.ip() || peer.ip().to_canonical().is_loopback()).then(|| find_read_offset(peer, own)).flatten()
}

/// Like [`find_peer_read_offset`], for this host's socket from `local` to `remote`.
pub fn find_read_offset(local: std::net::SocketAddr, remote: std::net::SocketAddr) -> Option<u64> {
    #[cfg(target_os = "linux")]
    return crate::socket_table::SocketTable::open().ok()?.find_socket(local, remote).ok()??.read_offset;
    #[cfg(not(target_os = "linux"))]
    {
        let _ = (local, remote);
        None
    }
}

/// What a kernel says about the bytes that were written to a socket.
#[derive(Debug, Clone, Copy)]
enum SendQueue {
    /// Linux: unacknowledged bytes, counting a FIN as one.
    WithFin(u64),
    /// macOS: the same without the FIN.
    WithoutFin(u64),
    /// Windows gives no count, only the connection's state.
    Unknown { is_fin_acknowledged: bool },
}

impl SendQueue {
    fn count_unconfirmed(self, has_sent_fin: bool) -> u64 {
        match self {
            Self::WithFin(byte_count) => byte_count,
            // Once the queue is empty, only the FIN is in doubt, and `send_fin` has made sure that a close delivers it.
            Self::WithoutFin(byte_count) => byte_count + u64::from(has_sent_fin && byte_count > 0),
            Self::Unknown { is_fin_acknowledged: true } => 0,
            Self::Unknown { is_fin_acknowledged: false } => 2 * BLIND_BUFFER_SIZE as u64 + u64::from(has_sent_fin),
        }
    }
}

/// Returns an upper bound on the written bytes, counting a FIN as one, that the peer's kernel has not accepted.
/// An error means that the connection has failed.
pub fn count_unconfirmed(socket: &TcpStream, has_sent_fin: bool) -> io::Result<u64> {
    let queue = match platform::get_unacknowledged_bytes(socket) {
        Ok(byte_count) if cfg!(target_os = "linux") => SendQueue::WithFin(byte_count as u64),
        Ok(byte_count) => SendQueue::WithoutFin(byte_count as u64),
        Err(_) => SendQueue::Unknown { is_fin_acknowledged: has_sent_fin && is_fin_acknowledged(socket)? },
    };
    // A reset empties the queue everywhere but on Linux, so the answer holds only if there is still no error.
    if !cfg!(target_os = "linux")
        && let Some(error) = socket.take_error()?
    {
        return Err(error);
    }
    Ok(queue.count_unconfirmed(has_sent_fin))
}

#[cfg(windows)]
fn is_fin_acknowledged(socket: &TcpStream) -> io::Result<bool> {
    use std::{mem::MaybeUninit, os::windows::io::AsRawSocket, ptr::null_mut};

    use windows_sys::Win32::Networking::WinSock::{
        SIO_TCP_INFO, TCP_INFO_v0, TCPSTATE_CLOSED, TCPSTATE_FIN_WAIT_2, TCPSTATE_TIME_WAIT, WSAIoctl,
    };

    let (version, mut info, mut length) = (0u32, TCP_INFO_v0::default(), 0);
    // SAFETY: each pointer is valid for the size that is passed with it, and the call is not overlapped.
    let status = unsafe {
        WSAIoctl(
            socket.as_raw_socket() as _,
            SIO_TCP_INFO,
            (&raw const version).cast(),
            size_of_val(&version) as u32,
            (&raw mut info).cast(),
            size_of_val(&info) as u32,
            &raw mut length,
            null_mut(),
            None,
        )
    };
    // A reset also leads to the closed state. Winsock reports it to every later read.
    let has_read_fin = match SockRef::from(socket).peek(&mut [MaybeUninit::uninit()]) {
        Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
        result => result.is_ok_and(|size| size == 0),
    };
    if status == 0 {
        Ok(matches!(info.State, TCPSTATE_FIN_WAIT_2 | TCPSTATE_TIME_WAIT | TCPSTATE_CLOSED))
    } else {
        // A connection that has closed has no statistics. With both FINs sent and no linger, the kernel delivers all.
        Ok(has_read_fin && SockRef::from(socket).set_linger(None).is_ok())
    }
}

#[cfg(not(windows))]
fn is_fin_acknowledged(_: &TcpStream) -> io::Result<bool> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_platform_confirms_a_byte_that_its_kernel_still_holds() {
        const WRITTEN_SIZE: u64 = 1 << 20;
        const HELD_SIZE: u64 = 1000;
        for has_sent_fin in [false, true] {
            let fin_size = u64::from(has_sent_fin);
            let unknown = SendQueue::Unknown { is_fin_acknowledged: false };
            for queue in [SendQueue::WithFin(HELD_SIZE + fin_size), SendQueue::WithoutFin(HELD_SIZE), unknown] {
                let confirmed_offset = WRITTEN_SIZE + fin_size - queue.count_unconfirmed(has_sent_fin);
                assert!(confirmed_offset <= WRITTEN_SIZE - HELD_SIZE, "{queue:?} {has_sent_fin}");
            }
        }
        for queue in [SendQueue::WithFin(0), SendQueue::WithoutFin(0), SendQueue::Unknown { is_fin_acknowledged: true }]
        {
            assert_eq!(queue.count_unconfirmed(true), 0, "{queue:?}");
        }
    }
}
