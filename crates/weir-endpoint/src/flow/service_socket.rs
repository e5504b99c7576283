//! A connector's UDP socket for one flow. Only the host and port that were authorized can answer.

use std::{
    cell::RefCell,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    task::{Context, Poll},
};

use futures_util::{StreamExt, stream::BoxStream};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::{io::Interest, net::UdpSocket, time::Instant};
use weir_directory::Name;
use weir_transport::local_socket;

use super::{
    FlowAdapter, FlowEvent, FlowSocket, PortHolds,
    address_review::{AddressCheck, AddressReview, FallbackTrial},
    framing::decode_frame,
    port_holds::DatagramCounts,
    queue::SendQueue,
};
use crate::{events::Addresses, pump::ApplicationSocket};

/// Some servers trust a lower source port.
const FIRST_USER_PORT: u16 = 1024;
/// One flow's turn, after which others are served.
const MAX_RECEIVE_COUNT: usize = 64;
/// If other clients hold this many ports in a row, a flow takes a spare one.
const SPARE_PORT_ATTEMPT: usize = 24;
/// Without any, it is refused after this many.
const MAX_PORT_ATTEMPTS: usize = 128;

thread_local! {
    static RECEIVE_BUFFER: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(u16::MAX.into()));
}

/// Whom a connector's flow serves.
#[derive(Clone)]
pub struct FlowOrigin {
    pub client: Name,
    pub port_holds: Arc<PortHolds>,
    pub check_address: AddressCheck,
    pub trials: Vec<Arc<FallbackTrial>>,
}

/// The socket gets `source_port` if that is free, as behind most NATs. RTSP and SIP name that port in their messages.
/// `stream_count` is the number of streams that compete with links for descriptors.
pub fn open_service_socket(
    peer: SocketAddr,
    source_port: Option<u16>,
    stream_count: usize,
    origin: &FlowOrigin,
) -> io::Result<ApplicationSocket> {
    let FlowOrigin { port_holds, client, .. } = origin;
    // The kernel replaces an unspecified address in `connect`, so only a socket has the address that is held.
    let connect = |port| {
        let socket = connect_socket(peer, port, stream_count)?;
        io::Result::Ok((Addresses { local: socket.local_addr()?, peer: socket.peer_addr()? }, socket))
    };
    let connect_from = |port| connect(Some(port)).ok().filter(|(addresses, _)| addresses.local.port() == port);
    let first = connect(source_port)?;
    let reused = port_holds.list_reused_ports(first.0, client).into_iter().filter_map(connect_from);
    let candidates = reused.chain([first]).map(Ok).chain((0..MAX_PORT_ATTEMPTS).map(|_| connect(None)));
    for (attempt, candidate) in candidates.enumerate() {
        let (addresses, socket) = candidate?;
        let selected = match port_holds.check_port(addresses, client)? {
            true => Some((addresses, socket)),
            false if attempt == SPARE_PORT_ATTEMPT => {
                port_holds.list_spare_ports(addresses.peer).into_iter().find_map(connect_from)
            }
            false => None,
        };
        if let Some((_, socket)) = selected {
            let (adapter, addresses) = create_adapter(socket, origin.clone())?;
            return Ok(ApplicationSocket::Adapter(Box::new(adapter), Some(addresses)));
        }
    }
    Err(io::Error::new(io::ErrorKind::OutOfMemory, "other clients' ended flows hold the source ports"))
}

fn connect_socket(peer: SocketAddr, source_port: Option<u16>, stream_count: usize) -> io::Result<std::net::UdpSocket> {
    let socket = Socket::new(Domain::for_address(peer), Type::DGRAM, None)?;
    if local_socket::is_descriptor_reserved((&socket).into(), stream_count) {
        return Err(io::Error::new(io::ErrorKind::OutOfMemory, "the last descriptors are kept for links"));
    }
    // With the peer's own port, a socket on the peer's host would be connected to itself.
    if let Some(port) =
        source_port.filter(|&port| port >= FIRST_USER_PORT && (port != peer.port() || is_foreign_address(peer)))
    {
        let any: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let _ = socket.bind(&SocketAddr::new(any, port).into());
    }
    #[cfg(target_os = "linux")]
    weir_transport::tun_bypass::bind_outside_device((&socket).into(), peer.ip())?;
    socket.connect(&peer.into())?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}

/// Only an address of this host can be bound.
fn is_foreign_address(mut address: SocketAddr) -> bool {
    address.set_port(0);
    std::net::UdpSocket::bind(address).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}

/// `socket` must be connected and non-blocking.
pub(super) fn create_adapter(socket: std::net::UdpSocket, origin: FlowOrigin) -> io::Result<(FlowAdapter, Addresses)> {
    let addresses = Addresses { local: socket.local_addr()?, peer: socket.peer_addr()? };
    Ok((FlowAdapter::new(ServiceSocket::new(UdpSocket::from_std(socket)?, addresses, origin)), addresses))
}

struct ServiceSocket {
    socket: Arc<UdpSocket>,
    /// Encoded events. Unlike `poll_recv`, it also wakes for an ICMP error.
    frames: BoxStream<'static, Option<Vec<u8>>>,
    addresses: Addresses,
    origin: FlowOrigin,
    review: AddressReview,
    counts: DatagramCounts,
    /// A connected socket keeps its source address, although the host has got another.
    has_lost_source: bool,
}

impl Drop for ServiceSocket {
    fn drop(&mut self) {
        self.origin.port_holds.hold_port(self.addresses, self.origin.client.clone(), self.counts);
    }
}

impl ServiceSocket {
    fn new(socket: UdpSocket, addresses: Addresses, mut origin: FlowOrigin) -> Self {
        let (socket, peer) = (Arc::new(socket), addresses.peer);
        let frames = futures_util::stream::unfold(socket.clone(), move |socket| async move {
            let receive_frame = || {
                RECEIVE_BUFFER.with_borrow_mut(|buffer| {
                    buffer.clear();
                    let (size, source) = SockRef::from(&*socket).recv_from(buffer.spare_capacity_mut())?;
                    // SAFETY: `recv_from` has initialized `size` bytes.
                    unsafe { buffer.set_len(size) };
                    // The socket keeps what any host sent between its `bind` and its `connect`.
                    let is_reply =
                        source.as_socket().is_some_and(|it| (it.ip(), it.port()) == (peer.ip(), peer.port()));
                    Ok(FlowEvent::Datagram(buffer).encode().filter(|_| is_reply))
                })
            };
            let result = socket.async_io(Interest::READABLE | Interest::ERROR, receive_frame).await;
            Some((result.unwrap_or_else(encode_error), socket))
        });
        origin.port_holds.record_flow(addresses, origin.client.clone());
        let review = AddressReview::new(std::mem::take(&mut origin.trials));
        Self {
            socket,
            frames: frames.boxed(),
            addresses,
            origin,
            review,
            counts: DatagramCounts::default(),
            has_lost_source: false,
        }
    }

    fn queue_frame(&mut self, frame: Vec<u8>, queue: &mut SendQueue) {
        match decode_frame(&frame) {
            FlowEvent::Datagram(_) => {
                self.review.record_reply();
                self.counts.reply_count += 1;
            }
            FlowEvent::Unreachable => self.review.record_error(),
        }
        queue.push_frame(Instant::now(), frame);
    }
}

fn encode_error(error: io::Error) -> Option<Vec<u8>> {
    let is_unreachable = matches!(error.kind(), io::ErrorKind::ConnectionRefused | io::ErrorKind::HostUnreachable);
    FlowEvent::Unreachable.encode().filter(|_| is_unreachable)
}

impl FlowSocket for ServiceSocket {
    fn deliver_event(&mut self, event: FlowEvent<'_>, queue: &mut SendQueue) {
        let FlowEvent::Datagram(data) = event else { return };
        self.review.record_datagram();
        self.counts.request_count += 1;
        let Err(error) = SockRef::from(&*self.socket).send(data) else { return };
        if !matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::ConnectionRefused) {
            self.has_lost_source = is_foreign_address(self.addresses.local);
        }
        encode_error(error).into_iter().for_each(|frame| self.queue_frame(frame, queue));
    }

    fn receive_events(&mut self, context: &mut Context<'_>, queue: &mut SendQueue) {
        for _ in 0..MAX_RECEIVE_COUNT {
            let Poll::Ready(Some(frame)) = self.frames.poll_next_unpin(context) else { return };
            frame.into_iter().for_each(|frame| self.queue_frame(frame, queue));
        }
        context.waker().wake_by_ref();
    }

    fn poll_outdated(&mut self, context: &mut Context<'_>) -> bool {
        self.has_lost_source
            || self
                .review
                .poll_outdated(context, |has_failed| (self.origin.check_address)(self.addresses.peer, has_failed))
    }

    #[cfg(target_os = "linux")]
    fn get_descriptor(&self) -> Option<std::os::fd::RawFd> {
        Some(std::os::fd::AsRawFd::as_raw_fd(&*self.socket))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    const SESSION_COUNTS: DatagramCounts = DatagramCounts { request_count: 1, reply_count: 100 };

    pub fn create_origin() -> FlowOrigin {
        let check_address: AddressCheck =
            Arc::new(|_, _| Box::pin(std::future::ready(crate::flow::AddressStatus::Current)));
        FlowOrigin { client: "laptop".parse().unwrap(), port_holds: Arc::default(), check_address, trials: Vec::new() }
    }

    #[tokio::test]
    async fn port_that_the_kernel_selects_is_checked_against_the_holds() {
        let (origin, service) = (create_origin(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let peer = service.local_addr().unwrap();
        for port in (0..=u16::MAX).step_by(16) {
            origin.port_holds.hold_port(
                Addresses { local: (peer.ip(), port).into(), peer },
                "other".parse().unwrap(),
                SESSION_COUNTS,
            );
        }
        for _ in 0..200 {
            let port = open_service_socket(peer, None, 0, &origin).unwrap().get_addresses().unwrap().local.port();
            assert_ne!(port % 16, 0);
        }
    }

    /// There are more flows than ephemeral ports.
    #[tokio::test(start_paused = true)]
    async fn no_port_passes_to_another_client_however_many_flows_one_service_has() {
        let (origin, service) = (create_origin(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let (peer, mut holders) = (service.local_addr().unwrap(), std::collections::HashMap::new());
        for index in 0..40_000u32 {
            let client: Name = format!("client-{}", index % (1 + index / 100)).parse().unwrap();
            let origin = FlowOrigin { client: client.clone(), ..origin.clone() };
            let port = open_service_socket(peer, None, 0, &origin).unwrap().get_addresses().unwrap().local.port();
            assert_eq!(*holders.entry(port).or_insert(client.clone()), client, "index = {index}");
        }
        assert!(holders.len() < 6000, "{} ports are held", holders.len());
    }

    #[tokio::test]
    async fn flow_takes_only_a_spare_port_if_other_clients_hold_every_port() {
        let (origin, peer) = (create_origin(), SocketAddr::from(([127, 0, 0, 1], 9)));
        for port in 0..=u16::MAX {
            origin.port_holds.hold_port(
                Addresses { local: (peer.ip(), port).into(), peer },
                "other".parse().unwrap(),
                SESSION_COUNTS,
            );
        }
        assert!(open_service_socket(peer, None, 0, &origin).is_err_and(|it| it.kind() == io::ErrorKind::OutOfMemory));
        let (spare_ports, counts) = (20_000..20_100, DatagramCounts { request_count: 1, reply_count: 1 });
        for port in spare_ports.clone() {
            origin.port_holds.hold_port(
                Addresses { local: (peer.ip(), port).into(), peer },
                "other".parse().unwrap(),
                counts,
            );
        }
        let port = open_service_socket(peer, None, 0, &origin).unwrap().get_addresses().unwrap().local.port();
        assert!(spare_ports.contains(&port), "port = {port}");
    }

    #[tokio::test]
    async fn datagram_that_precedes_the_connect_is_delivered_only_from_the_peer() {
        let [socket, peer, other] = [(); 3].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let [address, peer_address] = [&socket, &peer].map(|it| it.local_addr().unwrap());
        other.send_to(b"foreign", address).unwrap();
        socket.peek_from(&mut [0; 16]).unwrap();
        socket.connect(peer_address).and_then(|()| socket.set_nonblocking(true)).unwrap();
        peer.send_to(b"reply", address).unwrap();
        let addresses = Addresses { local: address, peer: peer_address };
        let frames = &mut ServiceSocket::new(UdpSocket::from_std(socket).unwrap(), addresses, create_origin()).frames;
        assert_eq!(frames.filter_map(std::future::ready).next().await, FlowEvent::Datagram(b"reply").encode());
    }
}
