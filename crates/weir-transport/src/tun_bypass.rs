//! Lets one socket or lookup avoid a TUN device of this network namespace, without changing what other programs reach.

use std::{
    fs,
    io::{self, Read},
    mem::MaybeUninit,
    net::{IpAddr, Ipv4Addr, SocketAddrV4},
    num::NonZeroU32,
    os::fd::{AsRawFd, BorrowedFd},
    path::Path,
    thread,
    time::Duration,
};

use socket2::{SockRef, Socket, Type};

use crate::socket_table::{SocketTable, find_attribute, list_interface_indexes, read_field, take_message};

/// At this port, the helper's servers answer every name as the computer would without the device.
pub const UNCAPTURED_DNS_PORT: u16 = 54;
/// The helper's server that stands for systemd-resolved's stub.
pub const UNCAPTURED_STUB: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(127, 119, 101, 54), UNCAPTURED_DNS_PORT);
/// While a device exists, each connector has a UDP socket here, which it never reads.
const CONNECTOR_MARKER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(127, 119, 101, 54), 30_565);
const RESOLVED_STUB: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 53);
/// Unlike `if_nametoindex`, a test of this path does not make the kernel look for a module.
const DEVICE_PATH: &str = "/proc/sys/net/ipv4/conf/weir0";
const SECOND_PASS_DELAY: Duration = Duration::from_millis(500);
const RTM_F_FIB_MATCH: u32 = 0x2000;
const RTA_IP_PROTO: u16 = 27;
/// Of `struct rtmsg`.
const ROUTE_HEADER_SIZE: usize = 12;
const PREFIX_LENGTH_OFFSET: usize = 1;
const TABLE_OFFSET: usize = 4;

struct Route {
    /// `None` for a route with several next hops.
    interface_index: Option<u32>,
    prefix_length: u8,
    is_in_main_table: bool,
    metric: u32,
}

/// Binds `socket` to the link that would carry its packets to `address`, if the device has taken that address. The
/// replies need a loose `rp_filter`, since the route back to their source is the device's.
pub fn bind_outside_device(socket: SockRef<'_>, address: IpAddr) -> io::Result<()> {
    let Some(device_index) = find_capturing_device(address)? else { return Ok(()) };
    let mut candidates = Vec::new();
    for index in list_interface_indexes()?.into_iter().filter(|&index| index != device_index) {
        // A VPN's table precedes the main one, apart from the networks that it leaves to more specific routes.
        let get_rank = |route: Route| (route.prefix_length, !route.is_in_main_table, !route.metric, index);
        let route = find_route(address, index)?;
        candidates.extend(route.filter(|it| it.interface_index.is_none_or(|it| it == index)).map(get_rank));
    }
    let (.., index) = candidates.into_iter().max().ok_or(io::ErrorKind::NetworkUnreachable)?;
    socket.bind_device_by_index_v4(NonZeroU32::new(index))
}

/// Whether a connector runs beside the device. It may ask any name server for a service's name.
pub fn has_local_connector() -> bool {
    let address = CONNECTOR_MARKER.into();
    let find_marker = || SocketTable::open().ok()?.find_udp_socket(address, address).ok()?;
    find_marker().is_some_and(|it| it.local == address)
}

/// Several connectors can share the address, as both processes of an upgrade do.
fn bind_connector_marker() -> Option<Socket> {
    let socket =
        Path::new(DEVICE_PATH).exists().then(|| Socket::new(socket2::Domain::IPV4, Type::DGRAM, None))?.ok()?;
    socket.set_reuse_address(true).and_then(|()| socket.bind(&CONNECTOR_MARKER.into())).ok().map(|()| socket)
}

/// Starts a thread that applies [`bind_outside_device`] to this process's connected sockets after each change of the routes,
/// since a device may start to capture their peers. It ends with the process.
pub fn keep_sockets_outside_device() -> io::Result<()> {
    let mut netlink = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, Some(libc::NETLINK_ROUTE.into()))?;
    // SAFETY: zero is valid for every field, and `bind` reads as many bytes as `address` has.
    let status = unsafe {
        let mut address: libc::sockaddr_nl = std::mem::zeroed();
        address.nl_family = libc::AF_NETLINK as _;
        address.nl_groups = (libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV6_ROUTE) as _;
        libc::bind(netlink.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as _)
    };
    if status != 0 {
        return Err(io::Error::last_os_error());
    }
    let mut marker = bind_connector_marker();
    let follow_routes = move || loop {
        // An overflow is an error, and a change too.
        let _ = netlink.read(&mut [0; 1]);
        marker = marker.take().or_else(bind_connector_marker);
        // The second pass finds the sockets whose handshake was pending in the first.
        for delay in [Duration::ZERO, SECOND_PASS_DELAY] {
            if Path::new(DEVICE_PATH).exists() {
                thread::sleep(delay);
                bind_connected_sockets();
            }
            while delay.is_zero() && netlink.recv_with_flags(&mut [MaybeUninit::uninit()], libc::MSG_DONTWAIT).is_ok() {
            }
        }
    };
    thread::Builder::new().name("tun-bypass".into()).spawn(follow_routes).map(drop)
}

fn bind_connected_sockets() {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    for descriptor in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
        // SAFETY: it is only queried and duplicated, and both fail if its owner has closed it.
        let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let find_peer = |socket: SockRef<'_>| socket.peer_addr().ok()?.as_socket();
        // Closing the duplicate of a file would release its locks. The duplicate keeps the number from being reused.
        if find_peer((&descriptor).into()).is_some_and(|peer| !peer.ip().is_loopback())
            && let Ok(socket) = descriptor.try_clone_to_owned().map(Socket::from)
            && let Some(peer) = find_peer((&socket).into())
            && matches!(socket.device_index_v4(), Ok(None))
        {
            let _ = bind_outside_device((&socket).into(), peer.ip());
        }
    }
}

/// Returns the device's interface index if the route to `address` leads to it.
pub fn find_capturing_device(address: IpAddr) -> io::Result<Option<u32>> {
    if !Path::new(DEVICE_PATH).exists() {
        return Ok(None);
    }
    // SAFETY: the name is a C string.
    let device_index = unsafe { libc::if_nametoindex(c"weir0".as_ptr()) };
    Ok(find_route(address, 0)?.and_then(|route| route.interface_index).filter(|&index| index == device_index))
}

/// Returns the kernel's route to `address`, among those of `interface_index` unless that is 0.
fn find_route(address: IpAddr, interface_index: u32) -> io::Result<Option<Route>> {
    let (family, octets) = match address.to_canonical() {
        IpAddr::V4(address) => (libc::AF_INET, address.octets().to_vec()),
        IpAddr::V6(address) => (libc::AF_INET6, address.octets().to_vec()),
    };
    // `struct nlmsghdr`, `struct rtmsg` and three attributes.
    let fields: [&[u8]; 15] = [
        &(48 + octets.len() as u32).to_ne_bytes(),
        &libc::RTM_GETROUTE.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, 8 * octets.len() as u8, 0, 0, 0, 0, 0, 0],
        &RTM_F_FIB_MATCH.to_ne_bytes(),
        &(4 + octets.len() as u16).to_ne_bytes(),
        &libc::RTA_DST.to_ne_bytes(),
        &octets,
        &8u16.to_ne_bytes(),
        &libc::RTA_OIF.to_ne_bytes(),
        &interface_index.to_ne_bytes(),
        // The device's rules for IPv6 select TCP and UDP.
        &5u16.to_ne_bytes(),
        &RTA_IP_PROTO.to_ne_bytes(),
        &[libc::IPPROTO_TCP as u8, 0, 0, 0],
    ];
    let mut netlink = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, Some(libc::NETLINK_ROUTE.into()))?;
    // The kernel answers within the call that sends the request.
    netlink.send(&fields.concat())?;
    let mut reply = [0; 4096];
    let size = netlink.read(&mut reply)?;
    Ok(decode_route(&reply[..size]))
}

/// Returns `None` for an error, which means that no route matches.
fn decode_route(mut reply: &[u8]) -> Option<Route> {
    let (_, body) = take_message(&mut reply).filter(|&(message_type, _)| message_type == libc::RTM_NEWROUTE)?;
    let (header, attributes) = body.split_at_checked(ROUTE_HEADER_SIZE)?;
    let read_word = |attribute| Some(u32::from_ne_bytes(read_field(find_attribute(attributes, attribute)?, 0)?));
    Some(Route {
        interface_index: read_word(libc::RTA_OIF),
        prefix_length: header[PREFIX_LENGTH_OFFSET],
        is_in_main_table: header[TABLE_OFFSET] == libc::RT_TABLE_MAIN,
        metric: read_word(libc::RTA_PRIORITY).unwrap_or(0),
    })
}

/// Whether there is a device, and its helper serves [`UNCAPTURED_DNS_PORT`]. That of release 0.3.0 does not.
pub fn has_uncaptured_servers() -> bool {
    let address = UNCAPTURED_STUB.into();
    let find_server = || SocketTable::open().ok()?.find_udp_socket(address, address).ok()?;
    Path::new(DEVICE_PATH).exists() && find_server().is_some_and(|it| it.local == address && it.user_id == 0)
}

/// Returns the server that answers as `server` of `/etc/resolv.conf` would without the device.
pub fn get_uncaptured_server(server: SocketAddrV4) -> SocketAddrV4 {
    match server.ip().octets() {
        _ if *server.ip() == RESOLVED_STUB => UNCAPTURED_STUB,
        [127, 119, 101, _] => SocketAddrV4::new(*server.ip(), UNCAPTURED_DNS_PORT),
        _ => server,
    }
}
