//! The DNS servers. The helper's routes each query of the computer's resolver, and the client's answers the network's names.

mod answer;
pub mod message;
pub mod router;
pub mod scope;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use socket2::{Socket, Type};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UdpSocket},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{Pool, pool::Side};

pub const DNS_PORT: u16 = 53;
/// For each socket, of queries that wait for another server and of TCP connections.
const MAX_TASK_COUNT: usize = 2048;
const MAX_MESSAGE_SIZE: usize = 4096;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const ERROR_DELAY: Duration = Duration::from_millis(50);

pub trait Responder: Send + Sync + 'static {
    /// Returns `None` if the request gets no reply.
    fn answer_request(&self, request: &[u8], is_udp: bool) -> impl Future<Output = Option<Vec<u8>>> + Send;
    fn record_drop(&self, cause: &'static str);
}

/// `socket` is a bound UDP socket or a TCP listener, and does not block.
pub fn start_server(
    tasks: &mut JoinSet<()>,
    responder: &Arc<impl Responder>,
    pool: Pool,
    socket: Socket,
) -> io::Result<()> {
    match socket.r#type()? {
        Type::DGRAM => tasks.spawn(serve_udp(responder.clone(), pool, UdpSocket::from_std(socket.into())?.into())),
        _ => tasks.spawn(serve_tcp(responder.clone(), pool, TcpListener::from_std(socket.into())?)),
    };
    Ok(())
}

/// Whether a request from `peer` may start a task. A neighbor on the network can reach the device's address too.
fn admit_request(responder: &impl Responder, pool: Pool, tasks: &mut JoinSet<()>, peer: SocketAddr) -> bool {
    while tasks.try_join_next().is_some() {}
    let is_local = peer.ip().is_loopback() || pool.find_side(peer.ip()) == Some(Side::Application);
    let cause = if is_local { (tasks.len() >= MAX_TASK_COUNT).then_some("dns_limit") } else { Some("foreign_source") };
    cause.inspect(|cause| responder.record_drop(cause)).is_none()
}

async fn serve_udp(responder: Arc<impl Responder>, pool: Pool, socket: Arc<UdpSocket>) {
    let (mut tasks, mut buffer) = (JoinSet::new(), [0; MAX_MESSAGE_SIZE]);
    loop {
        match socket.recv_from(&mut buffer).await {
            Ok((size, peer)) if admit_request(&*responder, pool, &mut tasks, peer) => {
                let (responder, socket, request) = (responder.clone(), socket.clone(), buffer[..size].to_vec());
                tasks.spawn(async move {
                    if let Some(reply) = responder.answer_request(&request, true).await {
                        let _ = socket.send_to(&reply, peer).await;
                    }
                });
            }
            Ok(_) => {}
            Err(_) => sleep(ERROR_DELAY).await,
        }
    }
}

async fn serve_tcp(responder: Arc<impl Responder>, pool: Pool, listener: TcpListener) {
    let mut tasks = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((mut socket, peer)) if admit_request(&*responder, pool, &mut tasks, peer) => {
                let responder = responder.clone();
                tasks.spawn(async move {
                    while let Ok(Ok(request)) = timeout(IDLE_TIMEOUT, read_message(&mut socket)).await
                        && let Some(reply) = responder.answer_request(&request, false).await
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

async fn read_message(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut message = vec![0; socket.read_u16().await?.into()];
    socket.read_exact(&mut message).await.map(|_| message)
}

async fn write_message(socket: &mut TcpStream, message: &[u8]) -> io::Result<()> {
    socket.write_all(&[&(message.len() as u16).to_be_bytes(), message].concat()).await
}
