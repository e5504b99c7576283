//! Connects to one target, racing its addresses.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout},
};
use weir_directory::TargetAddress;
use weir_proto::connector::AddressPolicy;
use weir_transport::{Address, Resolver, local_socket, platform};

use super::{AllowedNetwork, FlowFailures, PortShortages, Target, is_refusal};
use crate::{
    events::Addresses,
    flow::{FlowOrigin, open_service_socket},
    pump::ApplicationSocket,
};

/// The connection attempt delay of RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// An address that fails later than this delays each stream, so its error outranks another address's refusal.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// Says nothing about the service.
    #[error("this host has no free descriptor or memory: {0}")]
    Shortage(io::Error),
    #[error("this host has no free local port towards {address}")]
    NoPort {
        address: SocketAddr,
        /// The result is that of a recent connect, from [`PortShortages`].
        is_cached: bool,
    },
    #[error("connector.allowed_networks does not allow the address {0}")]
    NotAllowed(IpAddr),
    #[error("the address {0} belongs to a service that the policy denies to this client")]
    Excluded(SocketAddr),
    #[error("the site's DNS gave no answer: {0}")]
    Lookup(io::Error),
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

#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    /// With the number of streams that the connector has, and a cell for the addresses of the latest attempt.
    Stream(usize, &'a Mutex<Option<Addresses>>),
    /// The caller drops the socket at once, and the service's program never sees the connection.
    Probe,
}

/// A connection whose handshake has completed, so the service may have accepted it.
pub struct ServiceSocket {
    pub socket: TcpStream,
    pub address: SocketAddr,
    /// The service has already reset the connection. What it wrote before can still be read.
    pub error: Option<io::Error>,
}

pub struct TargetDialer {
    pub target: Target,
    /// `None` allows every address.
    networks: Option<Arc<[AllowedNetwork]>>,
    resolver: Arc<Resolver>,
    port_shortages: Arc<PortShortages>,
    /// The address that answered last is tried first, so that a silent one delays no later stream.
    preferred_address: Mutex<Option<IpAddr>>,
}

impl TargetDialer {
    pub fn new(
        target: Target,
        networks: Option<Arc<[AllowedNetwork]>>,
        resolver: Arc<Resolver>,
        port_shortages: Arc<PortShortages>,
    ) -> Self {
        Self { target, networks, resolver, port_shortages, preferred_address: Mutex::default() }
    }

    /// Without `policy`, every allowed address is dialed.
    pub async fn connect(
        &self,
        target: &TargetAddress,
        policy: Option<AddressPolicy>,
        purpose: Purpose<'_>,
    ) -> Result<ServiceSocket, ConnectError> {
        self.connect_with_preference(target, policy, purpose, None).await
    }

    /// Like [`Self::connect`], but `stream_address` is tried first if `target` still has it.
    pub async fn connect_with_preference(
        &self,
        target: &TargetAddress,
        policy: Option<AddressPolicy>,
        purpose: Purpose<'_>,
        stream_address: Option<IpAddr>,
    ) -> Result<ServiceSocket, ConnectError> {
        let connect = async {
            let mut addresses = self.resolve_target(target, policy).await?;
            addresses.sort_by_key(|address| Some(address.ip()) != stream_address);
            let socket = race_addresses(addresses, purpose, &self.port_shortages).await?;
            *self.preferred_address.lock() = Some(socket.address.ip());
            Ok(socket)
        };
        timeout(self.target.connect_timeout, connect).await.map_err(io::Error::from)?
    }

    /// UDP has no handshake to race, so the flow takes the first address that has a route, in the order of `failures`.
    /// `stream_count` is as in [`Purpose::Stream`].
    pub async fn open_flow(
        &self,
        target: &TargetAddress,
        policy: Option<AddressPolicy>,
        source_port: Option<u16>,
        stream_count: usize,
        (origin, failures): (&FlowOrigin, &FlowFailures),
        stream_address: Option<IpAddr>,
    ) -> Result<ApplicationSocket, ConnectError> {
        let addresses = self.resolve_target(target, policy).await?;
        let socket = failures.open_first_address(addresses, stream_address, |address, trials| {
            open_service_socket(address, source_port, stream_count, &FlowOrigin { trials, ..origin.clone() })
        })?;
        origin.port_holds.wait_for_write().await;
        Ok(socket)
    }

    /// Returns whether a stream to `name` would find an address.
    pub async fn has_address(&self, name: &str) -> Result<bool, ConnectError> {
        let Some(address) = Address::parse(&format!("{name}:1")) else { return Ok(false) };
        match self.resolver.resolve(&address, self.target.connect_timeout).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true).map_err(ConnectError::Lookup),
        }
    }

    /// Returns the allowed addresses of `target`, in the order in which to try them. There is at least one.
    pub async fn resolve_target(
        &self,
        target: &TargetAddress,
        policy: Option<AddressPolicy>,
    ) -> Result<Vec<SocketAddr>, ConnectError> {
        let text = target.to_string();
        // A scoped IPv6 address is no URL host.
        let mut addresses = match text.parse() {
            Ok(address) => vec![address],
            Err(_) => {
                let address = Address::parse(&text).ok_or(io::Error::other("the target is not HOST:PORT"))?;
                self.resolver.resolve(&address, self.target.connect_timeout).await?
            }
        };
        let (first_address, preferred_address) = (addresses[0].ip(), *self.preferred_address.lock());
        if let Some(networks) = &self.networks {
            addresses.retain(|address| networks.iter().any(|network| network.allows_address(address.ip())));
        }
        let first_allowed = *addresses.first().ok_or(ConnectError::NotAllowed(first_address))?;
        addresses.retain(|&address| policy.as_ref().is_none_or(|policy| policy.allows_address(address)));
        addresses.sort_by_key(|address| Some(address.ip()) != preferred_address);
        if addresses.is_empty() { Err(ConnectError::Excluded(first_allowed)) } else { Ok(addresses) }
    }
}

async fn race_addresses(
    addresses: Vec<SocketAddr>,
    purpose: Purpose<'_>,
    port_shortages: &PortShortages,
) -> Result<ServiceSocket, ConnectError> {
    let (mut addresses, mut attempts, mut failure) = (addresses.into_iter(), FuturesUnordered::new(), None);
    let started_at = Instant::now();
    loop {
        attempts.extend(addresses.next().map(|address| connect_to_address(address, purpose, port_shortages)));
        let result = tokio::select! {
            biased;
            result = attempts.next() => result,
            () = sleep(ATTEMPT_DELAY), if addresses.len() > 0 => continue,
        };
        match result {
            Some(Ok(winner)) => return Ok(winner),
            // After a shortage, the service may be up at the address that could not be tried.
            Some(Err(_)) if matches!(failure, Some(ConnectError::Shortage(_) | ConnectError::NoPort { .. })) => {}
            // An address without a route fails at once, and must not hide that the host has answered at another.
            Some(Err(ConnectError::Service(_)))
                if started_at.elapsed() < MAX_REFUSAL_DELAY
                    && matches!(&failure, Some(ConnectError::Service(error)) if is_refusal(error)) => {}
            Some(Err(error)) => failure = Some(error),
            None => return Err(failure.expect("the resolver returns at least one address")),
        }
    }
}

async fn connect_to_address(
    address: SocketAddr,
    purpose: Purpose<'_>,
    port_shortages: &PortShortages,
) -> Result<ServiceSocket, ConnectError> {
    if port_shortages.contains(address) {
        return Err(ConnectError::NoPort { address, is_cached: true });
    }
    let socket = create_nonblocking_socket(address)?;
    let holder_count = if let Purpose::Stream(stream_count, _) = purpose { stream_count } else { usize::MAX };
    if local_socket::is_descriptor_reserved(SockRef::from(&socket), holder_count) {
        return Err(ConnectError::Shortage(io::Error::other("the last descriptors are kept for links")));
    }
    // The stream may end before the connect has been seen to finish, and that must not look like EOF to the service.
    local_socket::configure_socket(SockRef::from(&socket))?;
    match purpose {
        Purpose::Stream(..) => local_socket::enable_keepalive(SockRef::from(&socket))?,
        Purpose::Probe => local_socket::defer_handshake_ack(SockRef::from(&socket))?,
    }
    #[cfg(target_os = "linux")]
    weir_transport::tun_bypass::bind_outside_device(SockRef::from(&socket), address.ip())?;
    // An older kernel lacks the option, and connects all the same.
    let _ = platform::use_all_local_ports(SockRef::from(&socket));
    complete_handshake(socket, address, purpose).await.map_err(|error| match error.kind() {
        io::ErrorKind::AddrNotAvailable if !lacks_source_address(address) => {
            port_shortages.insert(address);
            ConnectError::NoPort { address, is_cached: false }
        }
        _ => error.into(),
    })
}

fn create_nonblocking_socket(address: SocketAddr) -> io::Result<Socket> {
    #[cfg(target_os = "linux")]
    return Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None);
    #[cfg(not(target_os = "linux"))]
    Socket::new(Domain::for_address(address), Type::STREAM, None).and_then(|it| it.set_nonblocking(true).map(|()| it))
}

/// Tokio's `connect` would take a reset that closely follows the handshake for a failed connect, and close the socket.
async fn complete_handshake(socket: Socket, address: SocketAddr, purpose: Purpose<'_>) -> io::Result<ServiceSocket> {
    match socket.connect(&address.into()) {
        Err(error) if !local_socket::is_connect_pending(&error) => return Err(error),
        _ => {}
    }
    let socket = TcpStream::from_std(socket.into())?;
    // With no listener on an ephemeral port, the kernel may choose that port as the source, and the socket then
    // completes a simultaneous open with itself.
    let source = socket.local_addr()?;
    if source.port() == address.port() && (source.ip() == address.ip() || address.ip().is_unspecified()) {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    if let Purpose::Stream(_, addresses) = purpose {
        *addresses.lock() = Some(Addresses { local: source, peer: address });
    }
    socket.writable().await?;
    match socket.take_error()? {
        Some(error) if !matches!(error.kind(), io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe) => {
            Err(error)
        }
        error => Ok(ServiceSocket { socket, address, error }),
    }
}

/// `EADDRNOTAVAIL` means that no port is free, or that the host has no address of the family. UDP has its own ports,
/// and its `connect` sends nothing.
fn lacks_source_address(address: SocketAddr) -> bool {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None);
    socket.is_ok_and(|socket| socket.connect(&address.into()).is_err())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn address_without_a_route_does_not_hide_the_refusal_of_another() {
        let closed = tokio::net::TcpSocket::new_v4().unwrap();
        closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
        // A connect to the loopback network's broadcast address fails with `ENETUNREACH`.
        let (refusing, unreachable) = (closed.local_addr().unwrap(), ([127, 255, 255, 255], 9).into());
        for addresses in [[refusing, unreachable], [unreachable, refusing]] {
            let error =
                race_addresses(addresses.into(), Purpose::Stream(0, &Mutex::default()), &PortShortages::default())
                    .await
                    .err()
                    .unwrap();
            assert!(matches!(&error, ConnectError::Service(error) if is_refusal(error)), "{addresses:?}: {error}");
        }
    }
}
