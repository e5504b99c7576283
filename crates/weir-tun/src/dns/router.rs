//! The server that the computer's resolver asks. The helper and the client both serve its sockets, so other names than the
//! network's resolve while either is stopped.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use futures_util::future::select_ok;
use parking_lot::RwLock;
use simple_dns::RCODE;
use tokio::{
    net::{TcpStream, UdpSocket},
    sync::Semaphore,
    time::{Instant, sleep, timeout_at},
};

use super::{
    DNS_PORT, MAX_TASK_COUNT, Responder,
    answer::SITE_TIMEOUT,
    message::{Query, has_response_code},
    read_message, write_message,
};
use crate::names::CapturedNames;

/// Where the client answers. It refuses a name that is not the network's.
pub const CLIENT_SERVER: Ipv4Addr = Ipv4Addr::new(127, 119, 101, 54);
/// Below the 5 s after which a stub resolver turns to its next server.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(4);
/// The delay before the next of the computer's servers is asked too.
const FORWARD_STAGGER: Duration = Duration::from_millis(500);

pub struct Router {
    pub names: RwLock<CapturedNames>,
    /// The servers that the computer would use without Weir.
    pub resolvers: RwLock<Vec<SocketAddr>>,
    /// The queries that wait for a stopped client must leave tasks for the others.
    client_permits: Semaphore,
}

impl Default for Router {
    fn default() -> Self {
        let (names, resolvers) = Default::default();
        Self { names, resolvers, client_permits: Semaphore::new(MAX_TASK_COUNT / 2) }
    }
}

impl Responder for Router {
    async fn answer_request(&self, request: &[u8], is_udp: bool) -> Option<Vec<u8>> {
        let now = Instant::now();
        let Some(query) = Query::parse(request, is_udp) else {
            // The client counts it.
            UdpSocket::bind("0.0.0.0:0").await.ok()?.send_to(request, (CLIENT_SERVER, DNS_PORT)).await.ok()?;
            return None;
        };
        let is_answer = |reply: &Vec<u8>| !has_response_code(reply, RCODE::Refused);
        let is_listed = self.names.read().is_listed(&query.name);
        if is_listed
            && let Some(reply) = Some(self.query_client(request, is_udp, now + SITE_TIMEOUT).await?).filter(is_answer)
        {
            return Some(reply);
        }
        let deadline = Instant::now() + FORWARD_TIMEOUT;
        let mut reply = self.query_resolvers(request, is_udp, deadline).await;
        let is_unknown = reply.as_ref().is_none_or(|reply| has_response_code(reply, RCODE::NameError));
        if is_unknown && !is_listed && self.names.read().has_parent_domain(&query.name) {
            reply = self.query_client(request, is_udp, deadline).await.filter(is_answer).or(reply);
        }
        Some(reply.unwrap_or_else(|| query.reply_without_records(RCODE::ServerFailure)))
    }

    /// The helper has no metrics.
    fn record_drop(&self, cause: &'static str) {
        tracing::debug!(event = "tun_query_dropped", cause);
    }
}

impl Router {
    async fn query_client(&self, request: &[u8], is_udp: bool, deadline: Instant) -> Option<Vec<u8>> {
        let _permit = self.client_permits.try_acquire().ok()?;
        timeout_at(deadline, forward_request((CLIENT_SERVER, DNS_PORT).into(), request, is_udp)).await.ok()?.ok()
    }

    async fn query_resolvers(&self, request: &[u8], is_udp: bool, deadline: Instant) -> Option<Vec<u8>> {
        let resolvers = Some(self.resolvers.read().clone()).filter(|resolvers| !resolvers.is_empty())?;
        let attempts = (0..).zip(resolvers).map(|(index, resolver)| {
            Box::pin(async move {
                if index > 0 {
                    sleep(FORWARD_STAGGER * index).await;
                }
                forward_request(resolver, request, is_udp).await
            })
        });
        Some(timeout_at(deadline, select_ok(attempts)).await.ok()?.ok()?.0)
    }
}

async fn forward_request(resolver: SocketAddr, request: &[u8], is_udp: bool) -> io::Result<Vec<u8>> {
    if !is_udp {
        let mut socket = TcpStream::connect(resolver).await?;
        write_message(&mut socket, request).await?;
        return read_message(&mut socket).await;
    }
    let socket = UdpSocket::bind(if resolver.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).await?;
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
