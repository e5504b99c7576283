//! The one listener: links, WebSocket tunnels and HTTPS on the same port.

mod backlog;
mod hints;
mod pending;

use std::{
    io,
    mem::MaybeUninit,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::future::join_all;
use rustls::server::Acceptor;
use socket2::{Domain, SockRef, Type};
use tokio::{
    io::{AsyncRead, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Notify,
    time::{Instant, sleep},
};
use tokio_rustls::TlsAcceptor;

use self::{
    backlog::{Class, Waiting},
    pending::BACKLOG_BYTES_PER_SLOT,
};
pub use self::{
    hints::Priority,
    pending::{HandshakePermit, PENDING_HANDSHAKE_BYTES, PendingHandshakes},
};
pub(crate) use self::{hints::decode_refusal, pending::Stage};
use crate::{
    HttpsStream, LINK_ALPN, Socket, Tunnel, http, local_socket::is_descriptor_reserved, outer_tls, platform,
    record::HANDSHAKE, socket::read_more,
};

/// The kernel lowers it to its own limit, `net.core.somaxconn` on Linux.
const BACKLOG: i32 = 65_535;
const MAX_CLIENT_HELLO_SIZE: usize = 8 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Between two handshakes while the node is busy with the connections that it has.
const BUSY_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(10);
/// One reserved descriptor for this many clients may hold a tunnel whose dialer is not yet known. With
/// `MAX_PROVISIONAL_COUNT`, that is at most half of them.
const CLIENTS_PER_PROVISIONAL_TUNNEL: usize = 8;
const MAX_PROVISIONAL_COUNT: usize = 128;

#[derive(Debug, Clone)]
pub struct ListenerConfig {
    /// `[::]:PORT` also accepts IPv4, unless an IPv4 address with that port is listed.
    pub addresses: Vec<SocketAddr>,
    /// Each holds at most [`PENDING_HANDSHAKE_BYTES`].
    pub max_pending_handshakes: usize,
    pub handshake_timeout: Duration,
    /// See [`platform::configure_link_socket`].
    pub congestion_control: Option<String>,
    /// The PEM certificate chain for WebSocket and HTTPS. The default is a self-signed certificate.
    pub certificate_file: Option<PathBuf>,
    /// The PEM private key of `certificate_file`.
    pub key_file: Option<PathBuf>,
}

impl ListenerConfig {
    pub fn new(addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self {
            addresses: addresses.into_iter().collect(),
            max_pending_handshakes: 512,
            handshake_timeout: Duration::from_secs(15),
            congestion_control: None,
            certificate_file: None,
            key_file: None,
        }
    }

    /// The most that [`PendingHandshakes::count_bytes`] can be.
    pub fn get_max_bytes(&self) -> usize {
        self.max_pending_handshakes * (PENDING_HANDSHAKE_BYTES + BACKLOG_BYTES_PER_SLOT)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    #[error("a listener needs at least one address, and max_pending_handshakes of at least 1")]
    InvalidConfig,
    #[error("cannot listen on {address}: {error}")]
    Bind { address: SocketAddr, error: io::Error },
    #[error("cannot load the TLS certificate: {0}")]
    Certificate(String),
}

/// An accepted connection that is ready for [`LinkTls::accept`](crate::LinkTls::accept).
#[derive(Debug)]
pub struct Incoming {
    pub socket: Socket,
    /// Bytes of link TLS that were already read from `socket`.
    pub received: Vec<u8>,
    /// How long it waited for its turn.
    pub queue_delay: Duration,
    pub(crate) permit: Option<HandshakePermit>,
}

impl From<Socket> for Incoming {
    fn from(socket: Socket) -> Self {
        Self { socket, received: Vec::new(), queue_delay: Duration::ZERO, permit: None }
    }
}

/// A connection and its ClientHello.
#[derive(Debug)]
struct Greeted {
    stream: TcpStream,
    received: Vec<u8>,
    /// `None` if the ClientHello is not for a link.
    priority: Option<Priority>,
    /// Outer TLS on a reserved descriptor, which it may keep only for a relay's or a connector's link.
    provisional: Option<ProvisionalCount>,
}

/// Its clones count the provisional connections.
type ProvisionalCount = Arc<()>;

impl Greeted {
    /// A dialer sends nothing after its ClientHello, so only the end of the connection can be waiting.
    fn is_abandoned(&self) -> bool {
        let result = SockRef::from(&self.stream).peek(&mut [MaybeUninit::uninit()]);
        result.map_or_else(|error| error.kind() != io::ErrorKind::WouldBlock, |length| length == 0)
    }

    fn refuse(self, retry_delay: Duration) {
        if self.priority.is_some() {
            let _ = self.stream.try_write(&hints::encode_refusal(retry_delay));
        }
    }
}

/// Bound sockets. Connections wait in the kernel's backlog until [`Self::serve`] runs.
pub struct Listener {
    sockets: Vec<TcpListener>,
    local_addresses: Vec<SocketAddr>,
    pending: PendingHandshakes,
    acceptor: TlsAcceptor,
    config: ListenerConfig,
    is_busy: Box<dyn Fn() -> bool + Send + Sync>,
    count_clients: Option<Arc<ClientCounter>>,
}

type ClientCounter = dyn Fn() -> usize + Send + Sync;

impl Listener {
    /// Binds every address and registers the sockets with the current runtime.
    pub async fn bind(config: ListenerConfig) -> Result<Self, ListenError> {
        if config.addresses.is_empty() || config.max_pending_handshakes == 0 {
            return Err(ListenError::InvalidConfig);
        }
        let acceptor = outer_tls::build_acceptor(config.certificate_file.as_deref(), config.key_file.as_deref())?;
        let bind = |&address| bind_socket(address, &config).map_err(|error| ListenError::Bind { address, error });
        let (sockets, local_addresses) = config.addresses.iter().map(bind).collect::<Result<_, _>>()?;
        let pending = PendingHandshakes::new(config.max_pending_handshakes);
        Ok(Self {
            sockets,
            local_addresses,
            pending,
            acceptor,
            config,
            is_busy: Box::new(|| false),
            count_clients: None,
        })
    }

    /// While `is_busy` returns true, new handshakes start slowly, so that admitted connections finish their work first.
    pub fn set_busy_check(&mut self, is_busy: impl Fn() -> bool + Send + Sync + 'static) {
        self.is_busy = Box::new(is_busy);
    }

    /// Refuses clients the last descriptors, so that they cannot leave a relay unable to link to its neighbors.
    /// `count_clients` returns the number of established client links.
    pub fn reserve_descriptors(&mut self, count_clients: impl Fn() -> usize + Send + Sync + 'static) {
        self.count_clients = Some(Arc::new(count_clients));
    }

    /// The bound addresses, in the order of the configuration.
    pub fn local_addresses(&self) -> &[SocketAddr] {
        &self.local_addresses
    }

    /// Returns a handle that gives the live count of pending handshakes.
    pub fn pending_handshakes(&self) -> PendingHandshakes {
        self.pending.clone()
    }

    /// Runs `handle_link` in a new task for each link, and answers other HTTPS requests with status 404.
    ///
    /// The future never completes. Dropping it closes the listening sockets, and running handlers continue.
    pub async fn serve<Link>(self, handle_link: impl Fn(Incoming, HandshakePermit) -> Link + Send + Sync + 'static)
    where
        Link: Future<Output = ()> + Send + 'static,
    {
        self.serve_with_https(
            handle_link,
            || (),
            |mut stream, _, ()| async move {
                let response = b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
                if stream.write_all(response).await.is_ok() {
                    let _ = stream.shutdown().await;
                }
            },
        )
        .await
    }

    /// Like [`Self::serve`], but `handle_https` gets each HTTP/1.1 connection whose first request is not for a tunnel.
    /// It also gets what `create_context` returned before the TLS handshake, and so before the request was sent.
    pub async fn serve_with_https<Link, Https, Context: Send>(
        self,
        handle_link: impl Fn(Incoming, HandshakePermit) -> Link + Send + Sync + 'static,
        create_context: impl Fn() -> Context + Send + Sync + 'static,
        handle_https: impl Fn(HttpsStream, HandshakePermit, Context) -> Https + Send + Sync + 'static,
    ) where
        Link: Future<Output = ()> + Send + 'static,
        Https: Future<Output = ()> + Send + 'static,
    {
        let shared = Arc::new((self.acceptor.clone(), handle_link, create_context, handle_https));
        let timeout = self.config.handshake_timeout;
        let pending = self.pending.clone();
        let spawn_handler = move |greeted, queue_delay, permit: HandshakePermit| {
            let (shared, supervisor, pending) = (shared.clone(), permit.clone(), pending.clone());
            // The box keeps `supervise` from holding a second copy of this large future.
            let connection = Box::pin(async move {
                let (acceptor, handle_link, create_context, handle_https) = &*shared;
                let context = create_context();
                match classify_connection(greeted, acceptor, &permit, &pending).await {
                    Ok(Classified::Link(incoming)) => handle_link(Incoming { queue_delay, ..incoming }, permit).await,
                    Ok(Classified::Https(stream)) => handle_https(stream, permit, context).await,
                    Err(error) => tracing::trace!(%error, "an incoming connection failed before its handshake"),
                }
            });
            tokio::spawn(supervisor.supervise(timeout, connection));
        };
        let (spawn_handler, arrival) = (Arc::new(spawn_handler), Arc::new(Notify::new()));
        let provisional = ProvisionalCount::default();
        let spawn_reader = |stream, permit: HandshakePermit| {
            let (spawn_handler, arrival, pending) = (spawn_handler.clone(), arrival.clone(), self.pending.clone());
            let (count_clients, provisional) = (self.count_clients.clone(), Arc::downgrade(&provisional));
            tokio::spawn(async move {
                let deadline = Instant::now() + timeout;
                // A connection that sends nothing gets no buffers.
                let Some(permit) = permit.wait_for_first_byte(&stream, deadline).await else { return };
                let (supervisor, timeout) = (permit.clone(), deadline.duration_since(Instant::now()));
                let connection = Box::pin(async move {
                    match read_client_hello(stream).await {
                        Ok(greeted) if greeted.priority == Some(Priority::Infrastructure) => {
                            if let Some(permit) = permit.transfer_slot() {
                                spawn_handler(greeted, Duration::ZERO, permit);
                            }
                        }
                        Ok(greeted) => {
                            permit.release();
                            queue_connection(&pending, greeted, count_clients.as_deref(), &provisional);
                            arrival.notify_one();
                        }
                        Err(error) => tracing::trace!(%error, "an incoming connection sent no valid ClientHello"),
                    }
                });
                supervisor.supervise(timeout, connection).await;
            });
        };
        let mut accept_loops = Vec::new();
        for socket in &self.sockets {
            accept_loops.push(self.run_accept_loop(socket, &spawn_reader));
        }
        tokio::join!(join_all(accept_loops), self.run_handshake_loop(&arrival, &*spawn_handler));
    }

    /// Starts one handshake at a time, so that those in progress and new connections get the CPU in between.
    async fn run_handshake_loop(&self, arrival: &Notify, spawn_handler: &impl Fn(Greeted, Duration, HandshakePermit)) {
        loop {
            while self.pending.count_waiting() == 0 {
                arrival.notified().await;
            }
            if (self.is_busy)() {
                sleep(BUSY_HANDSHAKE_INTERVAL).await;
            }
            self.pending.wait_for_room().await;
            let is_expected = |it: &Waiting<Greeted>| {
                it.since.elapsed() < self.config.handshake_timeout && !it.connection.is_abandoned()
            };
            if let Some(waiting) =
                std::iter::from_fn(|| self.pending.lock_backlog().pop(Instant::now())).find(is_expected)
            {
                spawn_handler(waiting.connection, waiting.since.elapsed(), self.pending.acquire_permit().await);
                tokio::task::yield_now().await;
            }
        }
    }

    async fn run_accept_loop(&self, socket: &TcpListener, spawn_handler: &impl Fn(TcpStream, HandshakePermit)) {
        const WARNING_INTERVAL: Duration = Duration::from_secs(10);
        let mut last_warning: Option<std::time::Instant> = None;
        loop {
            match socket.accept().await {
                Ok((stream, _)) => {
                    // Only Linux copies every option from the listening socket. A failure means a reset connection.
                    let congestion_control = self.config.congestion_control.as_deref();
                    if platform::configure_link_socket(SockRef::from(&stream), congestion_control).is_ok() {
                        spawn_handler(stream, self.pending.acquire_permit().await);
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                // Descriptors or memory are exhausted. The socket stays readable, so retrying at once would spin.
                Err(error) => {
                    if last_warning.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                        last_warning = Some(std::time::Instant::now());
                        tracing::warn!(event = "accept_failed", %error, "cannot accept connections");
                    }
                    let has_evicted = self.pending.evict_connection();
                    sleep(if has_evicted { Duration::from_millis(1) } else { ACCEPT_RETRY_DELAY }).await;
                }
            }
        }
    }
}

fn queue_connection(
    pending: &PendingHandshakes,
    mut greeted: Greeted,
    count_clients: Option<&ClientCounter>,
    provisional: &Weak<()>,
) {
    let class = match greeted.priority {
        None => Class::OuterTls,
        Some(Priority::Background) => Class::Background,
        Some(_) => Class::Urgent,
    };
    let size = greeted.received.capacity();
    let holder_count =
        count_clients.map_or(0, |count_clients| count_clients() + pending.count() + pending.count_waiting());
    let mut is_reserved = holder_count > 0 && is_descriptor_reserved(SockRef::from(&greeted.stream), holder_count);
    // Only the ClientHello inside a tunnel has a priority. The listener holds one more reference.
    let max_provisional_count = holder_count.div_ceil(CLIENTS_PER_PROVISIONAL_TUNNEL).min(MAX_PROVISIONAL_COUNT);
    if is_reserved && class == Class::OuterTls && provisional.strong_count() <= max_provisional_count {
        (greeted.provisional, is_reserved) = (provisional.upgrade(), false);
    }
    let mut backlog = pending.lock_backlog();
    let result = if is_reserved { Err(greeted) } else { backlog.push(Instant::now(), class, greeted, size) };
    if let Err(greeted) = result {
        let retry_delay = backlog.get_retry_delay(if is_reserved { Class::Background } else { class });
        drop(backlog);
        greeted.refuse(retry_delay);
    }
}

fn bind_socket(address: SocketAddr, config: &ListenerConfig) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // On Windows the option would let another process take the port, and a restart does not need it.
    socket.set_reuse_address(cfg!(unix))?;
    if address.is_ipv6() {
        socket.set_only_v6(config.addresses.iter().any(|other| other.is_ipv4() && other.port() == address.port()))?;
    }
    platform::configure_link_socket(SockRef::from(&socket), config.congestion_control.as_deref())?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    let listener = TcpListener::from_std(socket.into())?;
    let local_address = listener.local_addr()?;
    Ok((listener, local_address))
}

enum Classified {
    Link(Incoming),
    Https(HttpsStream),
}

async fn classify_connection(
    Greeted { stream, received, priority, provisional }: Greeted,
    acceptor: &TlsAcceptor,
    permit: &HandshakePermit,
    pending: &PendingHandshakes,
) -> io::Result<Classified> {
    permit.record_progress(Stage::HelloReceived);
    if priority.is_some() {
        return Ok(Classified::Link(Incoming { received, permit: Some(permit.clone()), ..Socket::Tcp(stream).into() }));
    }
    let mut stream = HttpsStream::accept(acceptor, stream, received).await?;
    permit.record_progress(Stage::OuterTlsEstablished);
    let request = http::read_request(&mut stream).await?;
    let Some(accept_key) = Tunnel::get_accept_key(&request) else {
        return Ok(Classified::Https(stream.with_prefix(request.received)));
    };
    let tunnel = Tunnel::accept(stream.with_prefix(request.into_remainder()), &accept_key).await?;
    permit.record_progress(Stage::Upgraded);
    let (mut socket, mut received) = (Socket::Tunnel(Box::new(tunnel)), Vec::new());
    if provisional.is_some() && read_priority(&mut socket, &mut received).await? != Some(Priority::Infrastructure) {
        let retry_delay = pending.lock_backlog().get_retry_delay(Class::Background);
        socket.write_all(&hints::encode_refusal(retry_delay)).await?;
        socket.flush().await?;
        return Err(io::Error::other("the descriptor is reserved for relays and connectors"));
    }
    Ok(Classified::Link(Incoming { received, permit: Some(permit.clone()), ..socket.into() }))
}

async fn read_client_hello(mut stream: TcpStream) -> io::Result<Greeted> {
    let mut received = Vec::new();
    let priority = read_priority(&mut stream, &mut received).await?;
    Ok(Greeted { stream, received, priority, provisional: None })
}

/// Reads a ClientHello into `received`. Returns `None` if it is not for a link.
async fn read_priority(stream: &mut (impl AsyncRead + Unpin), received: &mut Vec<u8>) -> io::Result<Option<Priority>> {
    let mut parser = Box::new(Acceptor::default());
    loop {
        let start = received.len();
        read_more(stream, received, MAX_CLIENT_HELLO_SIZE).await?;
        if received[0] != HANDSHAKE {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the first record is not a TLS handshake"));
        }
        let mut unparsed = &received[start..];
        while !unparsed.is_empty() {
            parser.read_tls(&mut unparsed)?;
            if let Some(accepted) = parser.accept().map_err(|(error, _alert)| io::Error::other(error))? {
                let hello = accepted.client_hello();
                let is_link = hello.alpn().is_some_and(|mut names| names.any(|name| name == LINK_ALPN));
                let priority = hello.alpn().and_then(|mut names| names.find_map(Priority::from_alpn_name));
                received.shrink_to_fit();
                return Ok(is_link.then(|| priority.unwrap_or_default()));
            }
        }
    }
}
