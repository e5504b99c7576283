//! Opens a stream for each connection of an application.

use std::{
    fs, io,
    net::{IpAddr, SocketAddr},
    os::fd::{AsRawFd, BorrowedFd},
    sync::Arc,
    time::Duration,
};

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::TcpStream,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use weir_endpoint::AttachError;
use weir_transport::{local_socket, platform, socket_table::SocketTable};

use crate::{LoginHost, session::DeviceContext, splicer::Attempt};

/// The splicer answers a mirror's SYN at once, unless a firewall or a full queue drops it.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(10);
/// Connection tracking forgets a half-closed connection after 60 s, and a firewall then drops the service's reply.
const PROBE_INTERVAL: Duration = Duration::from_secs(20);
/// The GSSAPI library asks a KDC for the proxy's ticket through sockets of its own, which the dialer cannot keep out of
/// the device. No stream can carry them before the client has that ticket.
const KERBEROS_PORT: u16 = 88;
/// Limits one exchange with a KDC.
const KDC_TIMEOUT: Duration = Duration::from_secs(30);
/// A direct connection to the identity provider ends this long after `weir login` at most.
const LOGIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);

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

/// The helper reports an error if the resolver bypasses it for a name without a dot. That of release 0.3.0 does not.
fn captures_single_labels(session: &DeviceContext) -> bool {
    let has_single_label = session.bypass.router.names.read().find_single_label().is_some();
    let is_active = {
        let state = session.network.borrow();
        state.is_configured && state.error.is_none()
    };
    has_single_label && is_active && weir_transport::tun_bypass::has_uncaptured_servers()
}

async fn open_stream(session: &DeviceContext, attempt: Attempt) -> io::Result<()> {
    if !session.gateway.allows_socket(attempt.key.local, attempt.key.remote) {
        return Err(io::Error::other("the socket belongs to another user"));
    }
    let destination =
        session.find_destination(attempt.key.remote).ok_or(io::Error::other("no name has the address"))?;
    if attempt.key.remote.port() == KERBEROS_PORT && is_own_attempt(attempt) {
        return timeout(KDC_TIMEOUT, join_direct_connection(session, attempt, destination.host(), None, &[])).await?;
    }
    let (error, mirror) = match session.gateway.client().resolve_stream_service(&destination).await {
        Ok(service) => {
            let (socket, local) = (open_mirror(session, attempt).await?, attempt.key.local);
            let uncaptured_hosts = session.bypass.infrastructure_hosts.lock().clone();
            match session
                .gateway
                .attach_socket(service, destination, socket, local, uncaptured_hosts, captures_single_labels(session))
                .await
            {
                Ok(_) => return Ok(()),
                Err(AttachError { reason, socket: socket @ Some(_), report: None }) => {
                    (io::Error::other(reason), socket)
                }
                Err(error) => return Err(io::Error::other(error.reason)),
            }
        }
        Err(error) => (io::Error::other(error), None),
    };
    // The credential may have expired, so no stream need lead to an identity provider within a service's subnet.
    let (state_path, remote) = (session.state_directory.path(), attempt.key.remote);
    let provider = LoginHost::read(state_path).filter(|&(_, port)| port == remote.port());
    let Some((host, _)) = &provider else { return Err(error) };
    if !session.bypass.resolve_host(host).await?.contains(&remote.ip()) {
        return Err(error);
    }
    let wait_for_login = async {
        while LoginHost::read(state_path) == provider {
            sleep(LOGIN_POLL_INTERVAL).await;
        }
    };
    let join_provider = async {
        let address = remote.ip().to_string();
        if host.parse::<IpAddr>().is_ok() {
            return join_direct_connection(session, attempt, &address, mirror, &[]).await;
        }
        // The access network has chosen the address, so only the application can show that it means the provider.
        let mut socket = match mirror {
            Some(socket) => socket,
            None => open_mirror(session, attempt).await?,
        };
        session.splicer.lock().accept_attempt(attempt);
        let hello = timeout(HELLO_TIMEOUT, read_client_hello(&mut socket, host)).await??;
        join_direct_connection(session, attempt, &address, Some(socket), &hello).await
    };
    tokio::select! {
        result = join_provider => result,
        () = wait_for_login => Err(error),
    }
}

/// Returns the first TLS record, if it is a handshake with the extension `server_name` (RFC 6066) for `host`.
async fn read_client_hello(socket: &mut TcpStream, host: &str) -> io::Result<Vec<u8>> {
    const HANDSHAKE_TYPE: u8 = 22;
    let create_error = || io::Error::other(format!("the connection does not start with a TLS handshake for {host}"));
    let mut header = [0; 5];
    socket.read_exact(&mut header).await?;
    let [HANDSHAKE_TYPE, _, _, high, low] = header else { return Err(create_error()) };
    let mut body = vec![0; u16::from_be_bytes([high, low]).into()];
    socket.read_exact(&mut body).await?;
    let encode_size = |extra_size: usize| ((host.len() + extra_size) as u16).to_be_bytes();
    let extension = [&[0, 0], &encode_size(5), &encode_size(3), &[0][..], &encode_size(0), host.as_bytes()].concat();
    let has_name = body.windows(extension.len()).any(|window| window == extension);
    has_name.then(|| [&header[..], &body].concat()).ok_or_else(create_error)
}

/// Connects the application to `host` outside the device, and returns when both have closed.
async fn join_direct_connection(
    session: &DeviceContext,
    attempt: Attempt,
    host: &str,
    mirror: Option<TcpStream>,
    initial_data: &[u8],
) -> io::Result<()> {
    let (mut server, _registration) = session.bypass.connect_directly(host, attempt.key.remote.port()).await?;
    let mut socket = match mirror {
        Some(socket) => socket,
        None => open_mirror(session, attempt).await?,
    };
    session.splicer.lock().accept_attempt(attempt);
    server.write_all(initial_data).await?;
    copy_bidirectional(&mut socket, &mut server).await?;
    // A reset would discard the end of the server's data.
    SockRef::from(&socket).set_linger(None)
}

/// Another program's connection to another destination can have the same local address and port.
fn is_own_attempt(attempt: Attempt) -> bool {
    let entry = SocketTable::open().and_then(|mut table| table.find_socket(attempt.key.local, attempt.key.remote));
    entry.ok().flatten().is_some_and(|entry| {
        has_own_socket(attempt.key.local, |socket| socket.cookie().is_ok_and(|cookie| cookie == entry.cookie))
    })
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
    let has_address = |socket: &SockRef<'_>| socket.local_addr().is_ok_and(|it| it.as_socket() == Some(local));
    map_own_sockets(|socket| (has_address(&socket) && is_match(socket)).then_some(())).next().is_some()
}

/// Applies `get_value` to each TCP socket of this process.
pub fn map_own_sockets<T>(get_value: impl Fn(SockRef<'_>) -> Option<T>) -> impl Iterator<Item = T> {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).filter_map(move |descriptor| {
        // SAFETY: nothing closes, reads or writes through it, and every call fails if its owner has closed it.
        let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
        Some(SockRef::from(&descriptor))
            .filter(|it| it.r#type().is_ok_and(|it| it == Type::STREAM))
            .and_then(&get_value)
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
