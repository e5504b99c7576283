//! The DNS server for the computer's resolver. It answers the network's names, and forwards all others.

mod answer;
pub mod message;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::future::select_ok;
use simple_dns::RCODE;
use socket2::{Socket, Type};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UdpSocket},
    task::JoinSet,
    time::{sleep, timeout},
};

use self::{answer::answer_query, message::Query};
use crate::{pool::Side, session::Session};

/// For each socket, of queries that wait for another server and of TCP connections.
const MAX_TASK_COUNT: usize = 512;
const MAX_MESSAGE_SIZE: usize = 4096;
/// Below the 5 s after which a stub resolver turns to its next server.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(4);
/// The delay before the next of the computer's servers is asked too.
const FORWARD_STAGGER: Duration = Duration::from_millis(500);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const ERROR_DELAY: Duration = Duration::from_millis(50);

/// `socket` is a bound UDP socket or a TCP listener, and does not block.
pub fn start_server(tasks: &mut JoinSet<()>, session: &Arc<Session>, socket: Socket) -> io::Result<()> {
    match socket.r#type()? {
        Type::DGRAM => tasks.spawn(serve_udp(session.clone(), UdpSocket::from_std(socket.into())?.into())),
        _ => tasks.spawn(serve_tcp(session.clone(), TcpListener::from_std(socket.into())?)),
    };
    Ok(())
}

/// Whether a request from `peer` may start a task. A neighbor on the network can reach the device's address too.
fn admit_request(session: &Session, tasks: &mut JoinSet<()>, peer: SocketAddr) -> bool {
    while tasks.try_join_next().is_some() {}
    let is_local = peer.ip().is_loopback() || session.pool.find_side(peer.ip()) == Some(Side::Application);
    let cause = if is_local { (tasks.len() >= MAX_TASK_COUNT).then_some("dns_limit") } else { Some("foreign_source") };
    cause.inspect(|cause| session.metrics.record_drop(cause)).is_none()
}

async fn serve_udp(session: Arc<Session>, socket: Arc<UdpSocket>) {
    let (mut tasks, mut buffer) = (JoinSet::new(), [0; MAX_MESSAGE_SIZE]);
    loop {
        match socket.recv_from(&mut buffer).await {
            Ok((size, peer)) if admit_request(&session, &mut tasks, peer) => {
                let (session, socket, request) = (session.clone(), socket.clone(), buffer[..size].to_vec());
                tasks.spawn(async move {
                    if let Some(reply) = handle_request(&session, &request, true).await {
                        let _ = socket.send_to(&reply, peer).await;
                    }
                });
            }
            Ok(_) => {}
            Err(_) => sleep(ERROR_DELAY).await,
        }
    }
}

async fn serve_tcp(session: Arc<Session>, listener: TcpListener) {
    let mut tasks = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((mut socket, peer)) if admit_request(&session, &mut tasks, peer) => {
                let session = session.clone();
                tasks.spawn(async move {
                    while let Ok(Ok(request)) = timeout(IDLE_TIMEOUT, read_message(&mut socket)).await
                        && let Some(reply) = handle_request(&session, &request, false).await
                        && let Ok(Ok(())) = timeout(IDLE_TIMEOUT, write_message(&mut socket, &reply)).await
                    {
                    }
                });
            }
            Ok(_) => {}
            Err(_) => sleep(ERROR_DELAY).await,
        }
    }
}

async fn handle_request(session: &Session, request: &[u8], is_udp: bool) -> Option<Vec<u8>> {
    let Some(query) = Query::parse(request, is_udp) else {
        session.metrics.record_drop("malformed_dns");
        return None;
    };
    if let Some(reply) = answer_query(session, &query).await {
        return Some(reply);
    }
    let resolvers = session.network.borrow().resolvers.clone();
    let attempts = (0..).zip(resolvers).map(|(index, resolver)| {
        Box::pin(async move {
            if index > 0 {
                sleep(FORWARD_STAGGER * index).await;
            }
            forward_request(resolver, request, is_udp).await
        })
    });
    let attempts: Vec<_> = attempts.collect();
    let reply = match attempts.is_empty() {
        true => None,
        false => timeout(FORWARD_TIMEOUT, select_ok(attempts)).await.ok().and_then(Result::ok),
    };
    Some(reply.map_or_else(|| query.reply_without_records(RCODE::ServerFailure), |(reply, _)| reply))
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

async fn read_message(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut message = vec![0; socket.read_u16().await?.into()];
    socket.read_exact(&mut message).await.map(|_| message)
}

async fn write_message(socket: &mut TcpStream, message: &[u8]) -> io::Result<()> {
    socket.write_all(&[&(message.len() as u16).to_be_bytes(), message].concat()).await
}
