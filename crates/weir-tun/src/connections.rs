//! Opens a stream for each connection of an application.

use std::{
    fs, io,
    net::SocketAddr,
    os::fd::{AsRawFd, BorrowedFd},
    sync::Arc,
    time::Duration,
};

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::{io::copy_bidirectional, net::TcpStream, task::spawn_blocking, time::timeout};
use weir_transport::{local_socket, platform};

use crate::{session::DeviceContext, splicer::Attempt};

/// The splicer answers a mirror's SYN at once, unless a firewall or a full queue drops it.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(10);
/// Connection tracking forgets a half-closed connection after 60 s, and a firewall then drops the service's reply.
const PROBE_INTERVAL: Duration = Duration::from_secs(20);
/// The GSSAPI library asks a KDC for the proxy's ticket through sockets of its own, which the dialer cannot keep out of
/// the device. No stream can carry them before the client has that ticket.
const KERBEROS_PORT: u16 = 88;
/// Limits one exchange with a KDC.
const KDC_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn serve_attempt(session: Arc<DeviceContext>, attempt: Attempt) {
    match open_stream(&session, attempt).await {
        Ok(()) => session.splicer.lock().accept_attempt(attempt),
        // The mirror of an earlier connection with these addresses is still open, or the SYN was a late duplicate.
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => session.splicer.lock().forget_attempt(attempt),
        Err(error) => {
            tracing::debug!(event = "tun_connection_refused", address = %attempt.key.remote, %error);
            session.splicer.lock().refuse_attempt(attempt);
        }
    }
}

async fn open_stream(session: &DeviceContext, attempt: Attempt) -> io::Result<()> {
    if !session.gateway.allows_socket(attempt.key.local, attempt.key.remote) {
        return Err(io::Error::other("the socket belongs to another user"));
    }
    let destination =
        session.find_destination(attempt.key.remote).ok_or(io::Error::other("no name has the address"))?;
    if attempt.key.remote.port() == KERBEROS_PORT && has_own_socket(attempt.key.local, |_| true) {
        let mut server = session.bypass.connect_directly(destination.host(), KERBEROS_PORT).await?;
        let mut socket = open_mirror(session, attempt).await?;
        session.splicer.lock().accept_attempt(attempt);
        return timeout(KDC_TIMEOUT, copy_bidirectional(&mut socket, &mut server)).await?.map(drop);
    }
    let service = session.gateway.client().resolve_stream_service(&destination).await.map_err(io::Error::other)?;
    let socket = open_mirror(session, attempt).await?;
    let uncaptured_hosts = session.bypass.infrastructure_hosts.lock().clone();
    let result = session.gateway.attach_socket(service, destination, socket, attempt.key.local, uncaptured_hosts).await;
    result.map(drop).map_err(|error| io::Error::other(error.reason))
}

/// Makes the mirror of an earlier connection send a keepalive probe. A connecting application answers it with a reset,
/// which frees the addresses for its next SYN. A firewall would drop that SYN if it were passed to the mirror instead.
fn probe_mirror(mirror: SocketAddr, remote: SocketAddr) {
    has_own_socket(mirror, |socket| {
        socket.peer_addr().is_ok_and(|peer| peer.as_socket() == Some(remote))
            && socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(1))).is_ok()
    });
}

/// Whether `is_match` holds for a TCP socket of this process that has the address `local`.
fn has_own_socket(local: SocketAddr, is_match: impl Fn(SockRef<'_>) -> bool) -> bool {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).any(|descriptor| {
        // SAFETY: nothing closes, reads or writes through it, and every call fails if its owner has closed it.
        let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let socket = SockRef::from(&descriptor);
        socket.local_addr().is_ok_and(|it| it.as_socket() == Some(local))
            && socket.r#type().is_ok_and(|it| it == Type::STREAM)
            && is_match(socket)
    })
}

async fn open_mirror(session: &DeviceContext, attempt: Attempt) -> io::Result<TcpStream> {
    let socket = {
        // While this lock is held, the splicer cannot see the SYN.
        let mut splicer = session.splicer.lock();
        let mut results =
            session.pool.list_mirrors(attempt.mirror).map(|it| (it, connect_mirror(it, attempt.key.remote)));
        let is_port_taken =
            |result: &io::Result<_>| result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::AddrInUse);
        let (mirror, result) = results.find(|(_, result)| !is_port_taken(result)).ok_or(io::ErrorKind::AddrInUse)?;
        // If an earlier connection holds `mirror`, the application's reset must reach that one.
        if mirror != attempt.mirror {
            splicer.move_mirror(attempt, mirror);
        }
        if result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::AddrNotAvailable) {
            spawn_blocking(move || probe_mirror(mirror, attempt.key.remote));
        }
        let socket = result?;
        splicer.announce_mirror(attempt);
        socket
    };
    timeout(MIRROR_TIMEOUT, socket.writable()).await??;
    socket.take_error()?.map_or(Ok(socket), Err)
}

/// No `connect` of the computer chooses a port that a socket has bound, so only a port that `connect` cannot give is bound.
fn connect_mirror(mirror: SocketAddr, remote: SocketAddr) -> io::Result<TcpStream> {
    match start_connect(remote, |socket| restrict_source(socket, mirror)) {
        Ok(socket) if socket.local_addr()? == mirror => Ok(socket),
        _ => start_connect(remote, |socket| socket.bind(&mirror.into())),
    }
}

fn start_connect(remote: SocketAddr, bind: impl FnOnce(&Socket) -> io::Result<()>) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(remote), Type::STREAM.nonblocking(), None)?;
    if local_socket::is_descriptor_reserved((&socket).into(), usize::MAX) {
        return Err(io::Error::other("the last descriptors are kept for links"));
    }
    local_socket::configure_socket((&socket).into())?;
    // Only a probe tells an application's close from a half-close.
    local_socket::enable_keepalive((&socket).into())?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_interval(PROBE_INTERVAL))?;
    let _ = platform::disable_kernel_pacing((&socket).into());
    // Applications use one port for connections to different destinations.
    socket.set_reuse_address(true)?;
    bind(&socket)?;
    match socket.connect(&remote.into()) {
        Err(error) if !local_socket::is_connect_pending(&error) => Err(error),
        _ => TcpStream::from_std(socket.into()),
    }
}

/// Leaves `connect` only the port of `address`, if that is ephemeral. It needs Linux 6.3.
fn restrict_source(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    const IP_LOCAL_PORT_RANGE: i32 = 51;
    let range = u32::from(address.port()) << 16 | u32::from(address.port());
    for (option, value) in [(libc::IP_BIND_ADDRESS_NO_PORT, 1), (IP_LOCAL_PORT_RANGE, range)] {
        // SAFETY: both options read a value of 4 bytes.
        if unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, option, (&raw const value).cast(), 4) } != 0
        {
            return Err(io::Error::last_os_error());
        }
    }
    socket.bind(&SocketAddr::new(address.ip(), 0).into())
}
