//! The server that the computer's resolver asks. The helper and the client both serve its sockets, so other names than the
//! network's resolve while either is stopped.

use std::{
    collections::VecDeque,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use simple_dns::{RCODE, TYPE};
use tokio::{
    net::{TcpSocket, UdpSocket},
    sync::{Semaphore, oneshot},
    time::{Instant, timeout, timeout_at},
};
use weir_transport::tun_bypass::UNCAPTURED_DNS_PORT;

use super::{
    DNS_PORT, MAX_TASK_COUNT, Responder,
    answer::SITE_TIMEOUT,
    message::{Query, build_query, has_response_code, is_truncated, list_addresses},
    read_message,
    scope::{Scope, select_servers},
    write_message,
};
use crate::{helper::resolved::RESOLVED_STUB, names::CapturedNames, protocol::NetworkState};

/// Where the client answers. It refuses a name that is not the network's.
pub const CLIENT_SERVER: Ipv4Addr = Ipv4Addr::new(127, 119, 101, 54);
/// Each stands for the server of `/etc/resolv.conf` with the same index, so the resolver keeps its own order and timeouts.
pub const LOOPBACK_SERVERS: [Ipv4Addr; 3] =
    [Ipv4Addr::new(127, 119, 101, 53), Ipv4Addr::new(127, 119, 101, 55), Ipv4Addr::new(127, 119, 101, 56)];
/// The helper's filter passes the queries of a socket with this `SO_PRIORITY`. It needs no privilege, and has the default
/// band of `pfifo_fast`.
pub const UNFILTERED_PRIORITY: u32 = 4;
/// Below the 5 s after which a stub resolver turns to its next server.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(4);
/// The longest `timeout` of `/etc/resolv.conf`.
const MAX_RESOLVER_TIMEOUT: Duration = Duration::from_secs(30);
/// Of queries that wait for the computer's servers. A further one replaces the oldest.
const MAX_FORWARD_COUNT: usize = MAX_TASK_COUNT / 4;

/// What the router knows of the computer's resolver, besides its servers.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upstreams {
    pub search_domains: Vec<String>,
    /// Those of systemd-resolved, if programs use it.
    pub scopes: Option<Vec<Scope>>,
    /// A server that would send a query back. `scopes` stand in for it.
    pub looping_server: Option<IpAddr>,
}

pub struct Router {
    pub names: RwLock<CapturedNames>,
    /// The servers that the computer would use without Weir.
    resolvers: RwLock<(Vec<SocketAddr>, Upstreams)>,
    /// The queries that wait for a stopped client must leave tasks for the others.
    client_permits: Semaphore,
    /// Dropping one cancels its query.
    forwards: Mutex<VecDeque<oneshot::Sender<()>>>,
}

impl Default for Router {
    fn default() -> Self {
        let (names, resolvers, forwards) = Default::default();
        Self { names, resolvers, client_permits: Semaphore::new(MAX_TASK_COUNT / 2), forwards }
    }
}

/// The router at one of its addresses.
pub struct RouterEndpoint {
    router: Arc<Router>,
    /// Within `LOOPBACK_SERVERS`. `None` is the device's address, which systemd-resolved asks.
    server_index: Option<usize>,
    /// It answers a service's name too as the computer would without the device.
    is_uncaptured: bool,
}

impl Responder for RouterEndpoint {
    async fn answer_request(&self, request: &[u8], is_udp: bool) -> Option<Vec<u8>> {
        let (now, router) = (Instant::now(), &self.router);
        let Some(query) = Query::parse(request, is_udp) else {
            // The client counts it.
            UdpSocket::bind("0.0.0.0:0").await.ok()?.send_to(request, (CLIENT_SERVER, DNS_PORT)).await.ok()?;
            return None;
        };
        let is_answer = |reply: &Vec<u8>| !has_response_code(reply, RCODE::Refused);
        let is_listed = router.names.read().is_listed(&query.name);
        let has_listed_prefix = |it| router.names.read().is_listed(it);
        let is_captured = is_listed || router.strip_search_domains(&query.name).into_iter().any(has_listed_prefix);
        if is_captured && !self.is_uncaptured {
            let reply = router.query_client(request, is_udp, now + SITE_TIMEOUT).await?;
            if is_answer(&reply) {
                return Some(reply);
            }
        }
        let deadline = Instant::now() + FORWARD_TIMEOUT;
        let mut reply = tokio::select! {
            reply = timeout(MAX_RESOLVER_TIMEOUT, self.query_resolvers(&query.name, is_captured, request, is_udp)) => reply.ok()?,
            _ = router.register_forward() => return None,
        };
        // The name has become a service's meanwhile, and systemd-resolved would cache the other answer.
        if !is_listed && !self.is_uncaptured && router.names.read().is_listed(&query.name) {
            let own_reply = router.query_client(request, is_udp, Instant::now() + SITE_TIMEOUT).await?;
            return Some(own_reply).filter(is_answer).or(reply);
        }
        let is_unknown = reply.as_ref().is_none_or(|reply| has_response_code(reply, RCODE::NameError));
        if is_unknown && !is_listed && !self.is_uncaptured && router.names.read().has_parent_domain(&query.name) {
            reply = router.query_client(request, is_udp, deadline).await.filter(is_answer).or(reply);
        }
        // Over TCP, glibc takes any reply as final, and tries its next server only if the connection closes.
        if reply.is_none() && !is_udp && self.server_index.is_some() {
            return None;
        }
        // No server was reachable. systemd-resolved would keep a SERVFAIL after the network has returned.
        Some(reply.unwrap_or_else(|| query.reply_without_records(RCODE::Refused)))
    }

    /// The helper has no metrics.
    fn record_drop(&self, cause: &'static str) {
        tracing::debug!(event = "tun_query_dropped", cause);
    }
}

impl RouterEndpoint {
    async fn query_resolvers(&self, name: &str, is_captured: bool, request: &[u8], is_udp: bool) -> Option<Vec<u8>> {
        let server = match self.server_index {
            Some(index) => Some(*self.router.resolvers.read().0.get(index)?),
            None => self.is_uncaptured.then_some((RESOLVED_STUB, DNS_PORT).into()),
        };
        let is_looping = |server: &SocketAddr| {
            let (_, Upstreams { looping_server, scopes, .. }) = &*self.router.resolvers.read();
            // systemd-resolved would send a captured name to the device.
            *looping_server == Some(server.ip())
                || (self.is_uncaptured && is_captured && scopes.is_some() && server.ip() == RESOLVED_STUB)
        };
        if let Some(server) = server.filter(|it| !is_looping(it)) {
            return forward_request(server, request, is_udp).await.ok();
        }
        let server_lists = match &*self.router.resolvers.read() {
            (_, Upstreams { scopes: Some(scopes), .. }) => select_servers(scopes, name),
            (servers, _) => vec![servers.clone()],
        };
        // Like systemd-resolved, it takes the first success of any scope, and otherwise the last failure.
        let queries = server_lists.iter().map(|servers| query_scope(servers, request, is_udp));
        let (mut replies, mut last_reply) = (FuturesUnordered::from_iter(queries), None);
        while let Some(reply) = replies.next().await {
            last_reply = reply.or(last_reply);
            if last_reply.as_ref().is_some_and(|reply| has_response_code(reply, RCODE::NoError)) {
                break;
            }
        }
        last_reply
    }
}

impl Router {
    pub fn create_endpoint(self: &Arc<Self>, address: SocketAddr) -> Arc<RouterEndpoint> {
        let server_index = LOOPBACK_SERVERS.iter().position(|&server| address.ip() == server);
        let is_uncaptured = address.port() == UNCAPTURED_DNS_PORT;
        Arc::new(RouterEndpoint { router: self.clone(), server_index, is_uncaptured })
    }

    pub fn set_resolvers(&self, state: &NetworkState) {
        *self.resolvers.write() = (state.resolvers.clone(), state.upstreams.clone());
    }

    /// Returns `name` with each of the computer's search domains.
    pub fn list_search_names(&self, name: &str) -> Vec<String> {
        self.resolvers.read().1.search_domains.iter().map(|domain| format!("{name}.{domain}")).collect()
    }

    /// Returns each name that becomes `name` when a search domain is added.
    pub fn strip_search_domains<'a>(&self, name: &'a str) -> Vec<&'a str> {
        let domains = &self.resolvers.read().1.search_domains;
        domains.iter().filter_map(|domain| name.strip_suffix(domain)?.strip_suffix('.')).collect()
    }

    /// Asks the computer's own servers, even for a captured `name`.
    pub async fn resolve_without_device(self: &Arc<Self>, name: &str) -> Vec<IpAddr> {
        let query_addresses =
            async |record_type| Some(list_addresses(&self.query_without_device(name, record_type).await?));
        let (ipv4, ipv6) = tokio::join!(query_addresses(TYPE::A), query_addresses(TYPE::AAAA));
        ipv4.into_iter().chain(ipv6).flatten().collect()
    }

    /// Returns the reply of the computer's own servers, even for a captured `name`.
    pub async fn query_without_device(self: &Arc<Self>, name: &str, record_type: TYPE) -> Option<Vec<u8>> {
        let endpoint = RouterEndpoint { router: self.clone(), server_index: None, is_uncaptured: false };
        let request = build_query(name, record_type)?;
        match endpoint.query_resolvers(name, true, &request, true).await? {
            reply if is_truncated(&reply) => {
                endpoint.query_resolvers(name, true, &request, false).await.or(Some(reply))
            }
            reply => Some(reply),
        }
    }

    /// Lets the queries that wait for the computer's servers finish, for up to `FORWARD_TIMEOUT`.
    pub async fn wait_for_forwards(&self) {
        let mut senders = std::mem::take(&mut *self.forwards.lock());
        let _ = timeout(FORWARD_TIMEOUT, join_all(senders.iter_mut().map(oneshot::Sender::closed))).await;
    }

    /// The result completes when a newer query needs the slot.
    fn register_forward(&self) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut forwards) = (oneshot::channel(), self.forwards.lock());
        forwards.retain(|sender| !sender.is_closed());
        if forwards.len() >= MAX_FORWARD_COUNT {
            forwards.pop_front();
        }
        forwards.push_back(sender);
        receiver
    }

    async fn query_client(&self, request: &[u8], is_udp: bool, deadline: Instant) -> Option<Vec<u8>> {
        let _permit = self.client_permits.try_acquire().ok()?;
        timeout_at(deadline, forward_request((CLIENT_SERVER, DNS_PORT).into(), request, is_udp)).await.ok()?.ok()
    }
}

/// Asks each of `servers` only after the previous one has failed.
async fn query_scope(servers: &[SocketAddr], request: &[u8], is_udp: bool) -> Option<Vec<u8>> {
    let mut last_reply = None;
    for &server in servers {
        let Ok(Ok(reply)) = timeout(FORWARD_TIMEOUT, forward_request(server, request, is_udp)).await else { continue };
        if ![RCODE::ServerFailure, RCODE::Refused].into_iter().any(|code| has_response_code(&reply, code)) {
            return Some(reply);
        }
        last_reply = Some(reply);
    }
    last_reply
}

/// A sandbox that lacks the option has no filter either.
fn exempt_from_query_filter(socket: socket2::SockRef<'_>) {
    let _ = socket.set_priority(UNFILTERED_PRIORITY);
}

async fn forward_request(resolver: SocketAddr, request: &[u8], is_udp: bool) -> io::Result<Vec<u8>> {
    if !is_udp {
        let socket = if resolver.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        exempt_from_query_filter((&socket).into());
        let mut socket = socket.connect(resolver).await?;
        write_message(&mut socket, request).await?;
        return read_message(&mut socket).await;
    }
    let socket = UdpSocket::bind(if resolver.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).await?;
    exempt_from_query_filter((&socket).into());
    socket.connect(resolver).await?;
    socket.send(request).await?;
    loop {
        let mut reply = Vec::with_capacity(u16::MAX.into());
        socket.recv_buf(&mut reply).await?;
        if reply.starts_with(&request[..2]) {
            return Ok(reply);
        }
    }
}
