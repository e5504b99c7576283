//! Connects to one target, racing its addresses.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::{
    net::{TcpSocket, TcpStream},
    time::{sleep, timeout},
};
use weir_transport::{Address, Resolver, local_socket, platform};

use super::Target;

/// The connection attempt delay of RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// A vanished host is noticed after 60 s.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(10)).with_retries(3);

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// Says nothing about the service.
    #[error("this host has no free descriptor or memory: {0}")]
    Shortage(io::Error),
    #[error("this host has no free local port")]
    NoPort,
    #[error(transparent)]
    Service(io::Error),
}

impl From<io::Error> for ConnectError {
    fn from(error: io::Error) -> Self {
        /// `ENFILE` and `EMFILE` on every Unix, and `WSAEMFILE`.
        const DESCRIPTOR_ERRORS: [i32; 3] = [23, 24, 10024];
        let is_shortage = error.kind() == io::ErrorKind::OutOfMemory
            || error.raw_os_error().is_some_and(|code| DESCRIPTOR_ERRORS.contains(&code));
        if is_shortage { Self::Shortage(error) } else { Self::Service(error) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// With the number of streams that the connector has.
    Stream(usize),
    /// The caller drops the socket at once, and the service's program never sees the connection.
    Probe,
}

pub struct TargetDialer {
    pub target: Target,
    address: Option<Address>,
    resolver: Arc<Resolver>,
    /// The address that answered last is tried first, so that a silent one delays no later stream.
    preferred_address: Mutex<Option<SocketAddr>>,
}

impl TargetDialer {
    pub fn new(target: Target, resolver: Arc<Resolver>) -> Self {
        Self { address: Address::parse(&target.address), target, resolver, preferred_address: Mutex::default() }
    }

    pub async fn connect(&self, purpose: Purpose) -> Result<TcpStream, ConnectError> {
        let connect = async {
            // A scoped IPv6 address is no URL host.
            if let Ok(address) = self.target.address.parse() {
                return connect_to_address(address, purpose).await;
            }
            let address = self.address.as_ref().ok_or(io::Error::other("the target is not HOST:PORT"))?;
            let mut addresses = self.resolver.resolve(address, self.target.connect_timeout).await?;
            let preferred_address = *self.preferred_address.lock();
            addresses.sort_by_key(|&address| Some(address) != preferred_address);
            let (address, socket) = race_addresses(addresses, purpose).await?;
            *self.preferred_address.lock() = Some(address);
            Ok(socket)
        };
        timeout(self.target.connect_timeout, connect).await.map_err(io::Error::from)?
    }
}

async fn race_addresses(addresses: Vec<SocketAddr>, purpose: Purpose) -> Result<(SocketAddr, TcpStream), ConnectError> {
    let (mut addresses, mut attempts, mut failure) = (addresses.into_iter(), FuturesUnordered::new(), None);
    loop {
        let connect = async |address| connect_to_address(address, purpose).await.map(|socket| (address, socket));
        attempts.extend(addresses.next().map(connect));
        let result = tokio::select! {
            biased;
            result = attempts.next() => result,
            () = sleep(ATTEMPT_DELAY), if addresses.len() > 0 => continue,
        };
        match result {
            Some(Ok(winner)) => return Ok(winner),
            // After a shortage, the service may be up at the address that could not be tried.
            Some(Err(_)) if matches!(failure, Some(ConnectError::Shortage(_) | ConnectError::NoPort)) => {}
            Some(Err(error)) => failure = Some(error),
            None => return Err(failure.expect("the resolver returns at least one address")),
        }
    }
}

async fn connect_to_address(address: SocketAddr, purpose: Purpose) -> Result<TcpStream, ConnectError> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let holder_count = if let Purpose::Stream(stream_count) = purpose { stream_count } else { usize::MAX };
    if local_socket::is_descriptor_reserved(SockRef::from(&socket), holder_count) {
        return Err(ConnectError::Shortage(io::Error::other("the last descriptors are kept for links")));
    }
    // The stream may end before the connect has been seen to finish, and that must not look like EOF to the service.
    local_socket::configure_socket(SockRef::from(&socket))?;
    match purpose {
        Purpose::Stream(_) => SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?,
        Purpose::Probe => local_socket::defer_handshake_ack(SockRef::from(&socket))?,
    }
    // An older kernel lacks the option, and connects all the same.
    let _ = platform::use_all_local_ports(SockRef::from(&socket));
    socket.connect(address).await.map_err(|error| match error.kind() {
        io::ErrorKind::AddrNotAvailable if !lacks_source_address(address) => ConnectError::NoPort,
        _ => error.into(),
    })
}

/// `EADDRNOTAVAIL` means that no port is free, or that the host has no address of the family. UDP has its own ports,
/// and its `connect` sends nothing.
fn lacks_source_address(address: SocketAddr) -> bool {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None);
    socket.is_ok_and(|socket| socket.connect(&address.into()).is_err())
}
