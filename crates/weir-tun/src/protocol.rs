//! What the helper and the client tell each other: the descriptors, and then lines of JSON.

use std::{
    collections::BTreeSet,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    net::{IpAddr, SocketAddr, SocketAddrV4},
    os::{
        fd::{BorrowedFd, OwnedFd},
        linux::net::SocketAddrExt,
        unix::net,
    },
};

use futures_util::{Stream, stream};
use ipnet::IpNet;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, Interest},
    net::{UnixListener, UnixStream},
};

use crate::{Pool, dns::router::Upstreams, names::CapturedNames};

/// An abstract name belongs to the network namespace, as the device does, and leaves no file behind.
const SOCKET_NAME: &str = "weir-tun";
/// The device, and a UDP and a TCP socket for each of five DNS addresses.
const MAX_DESCRIPTOR_COUNT: usize = 11;
const ROUTER_BYTE: u8 = b' ';
const MAX_MESSAGE_SIZE: u64 = 4 << 20;

/// From the client: what it serves.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capture {
    /// The resolver sends these names and those below them to the helper.
    pub domains: BTreeSet<String>,
    pub names: CapturedNames,
    pub subnets: BTreeSet<IpNet>,
    /// The addresses that the client itself dials.
    pub excluded_addresses: BTreeSet<IpAddr>,
    /// The source port and the destination of each UDP flow.
    #[serde(default)]
    pub flows: BTreeSet<(u16, SocketAddr)>,
    /// How often the client has not run for so long that a firewall may have forgotten its connections.
    #[serde(default)]
    pub stall_count: u64,
    /// Their names are never captured. A client of release 0.3.0 sends none, and its own queries would not pass the filter.
    #[serde(default)]
    pub infrastructure_hosts: Option<BTreeSet<String>>,
    /// The client's own connections to captured addresses whose replies a strict `rp_filter` would drop, each with its local
    /// and its remote address.
    #[serde(default)]
    pub direct_connections: BTreeSet<(SocketAddrV4, SocketAddrV4)>,
}

/// From the helper: at the start, and after each change.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkState {
    pub pool: Pool,
    /// The device marks the datagrams of other users.
    pub has_sender_filter: bool,
    /// The name servers of the computer. A change may mean that a relay has another address.
    pub resolvers: Vec<SocketAddr>,
    #[serde(default)]
    pub upstreams: Upstreams,
    /// Other links' routes. A change may mean that the computer has moved.
    pub routes: BTreeSet<(IpNet, Option<IpAddr>)>,
    /// The addresses of the pool that lead to another link.
    #[serde(default)]
    pub pool_conflicts: BTreeSet<IpAddr>,
    /// The routes and the resolver follow a `Capture`.
    pub is_configured: bool,
    /// Why they do not.
    pub error: Option<String>,
}

impl NetworkState {
    /// Returns the name servers and the gateways, which tell one access network from another.
    pub fn get_location(&self) -> BTreeSet<IpAddr> {
        self.resolvers
            .iter()
            .map(SocketAddr::ip)
            .chain(self.routes.iter().filter_map(|&(_, gateway)| gateway))
            .collect()
    }
}

fn get_socket_address() -> net::SocketAddr {
    net::SocketAddr::from_abstract_name(SOCKET_NAME).expect("SOCKET_NAME is short")
}

pub fn bind_helper_socket() -> io::Result<UnixListener> {
    let listener = net::UnixListener::bind_addr(&get_socket_address())?;
    listener.set_nonblocking(true)?;
    UnixListener::from_std(listener)
}

/// Any user can bind the name, so the peer must be root.
pub async fn connect_to_helper() -> io::Result<UnixStream> {
    let socket = UnixStream::connect(format!("\0{SOCKET_NAME}")).await?;
    match socket.peer_cred()?.uid() {
        0 => Ok(socket),
        user_id => Err(io::Error::other(format!("the helper's socket belongs to the user {user_id}, not to root"))),
    }
}

pub async fn is_helper_running() -> bool {
    connect_to_helper().await.is_ok()
}

/// Sends the device and the client's own DNS sockets, and then the router's with `state`. A client of release 0.3.0 would
/// serve the latter wrongly. It reads their byte as white space, which closes them.
pub async fn send_descriptors(
    socket: &UnixStream,
    state: &NetworkState,
    [own, shared]: [&[BorrowedFd<'_>]; 2],
) -> io::Result<()> {
    send_bytes(socket, &[0], own).await?;
    send_bytes(socket, &[&[ROUTER_BYTE], &serde_json::to_vec(state)?[..], b"\n"].concat(), shared).await
}

/// `bytes` must fit the socket's buffer.
async fn send_bytes(socket: &UnixStream, bytes: &[u8], descriptors: &[BorrowedFd<'_>]) -> io::Result<()> {
    let send = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(descriptors));
        Ok(rustix::net::sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL)?)
    };
    socket.async_io(Interest::WRITABLE, send).await.map(drop)
}

/// Sends the first byte without descriptors, and then `cause`. The client logs it, once for all its attempts.
pub fn send_refusal(socket: UnixStream, cause: &str) {
    let _ = rustix::net::send(socket, format!("\0{cause}").as_bytes(), SendFlags::NOSIGNAL);
}

/// Returns the device and the DNS sockets.
pub async fn receive_descriptors(socket: &mut UnixStream) -> io::Result<(OwnedFd, Vec<OwnedFd>)> {
    let receive = |socket: &UnixStream| {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        let lists = control.drain().filter_map(|message| match message {
            RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors),
            _ => None,
        });
        Ok(lists.flatten().collect())
    };
    let mut descriptors: Vec<_> = socket.async_io(Interest::READABLE, || receive(socket)).await?;
    if descriptors.is_empty() {
        let mut cause = String::new();
        socket.take(MAX_MESSAGE_SIZE).read_to_string(&mut cause).await?;
        return Err(io::Error::other(format!("the helper has refused this client: {cause}")));
    }
    let mut next_byte = [0];
    let peek = || Ok(rustix::net::recv(&*socket, &mut next_byte, RecvFlags::PEEK)?);
    socket.async_io(Interest::READABLE, peek).await?;
    if next_byte == [ROUTER_BYTE] {
        descriptors.extend(socket.async_io(Interest::READABLE, || receive(socket)).await?);
    }
    Ok((descriptors.remove(0), descriptors))
}

pub async fn send_message(writer: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    writer.write_all(&[serde_json::to_vec(message)?, vec![b'\n']].concat()).await
}

/// It ends when the peer closes the socket. Unlike a read, its `next` can be cancelled.
pub fn receive_messages<T: DeserializeOwned>(reader: impl AsyncRead + Unpin) -> impl Stream<Item = io::Result<T>> {
    stream::try_unfold(BufReader::new(reader), |mut reader| async move {
        let mut line = String::new();
        match (&mut reader).take(MAX_MESSAGE_SIZE).read_line(&mut line).await? {
            0 => Ok(None),
            _ => Ok(Some((serde_json::from_str(&line)?, reader))),
        }
    })
}
