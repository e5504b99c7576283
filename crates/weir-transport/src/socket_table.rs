//! Reads Linux's tables of TCP and UDP sockets through `sock_diag`, which finds one socket by hash. `/proc/net/tcp` would list
//! every socket of the machine.

use std::{
    io::{self, Read},
    net::{IpAddr, SocketAddr},
};

use socket2::{Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_INFO: u16 = 2;
const TCP_ESTABLISHED: u8 = 1;
const TCP_SYN_RECV: u8 = 3;
const TCP_FIN_WAIT1: u8 = 4;
const TCP_CLOSE_WAIT: u8 = 8;
const TCP_LISTEN: u8 = 10;
/// The `idiag_timer` of what remains of a closed socket once its FIN is acknowledged.
const TIME_WAIT_TIMER: u8 = 3;
/// Of `struct nlmsghdr`.
const HEADER_SIZE: usize = 16;
/// The kernel makes no datagram of a dump larger than this.
const MAX_REPLY_SIZE: usize = 32 << 10;

/// Offsets in `struct inet_diag_msg`.
const STATE_OFFSET: usize = 1;
const TIMER_OFFSET: usize = 2;
const PORTS_OFFSET: usize = 4;
const ADDRESSES_OFFSET: usize = 8;
const COOKIE_OFFSET: usize = 44;
const RECEIVE_QUEUE_OFFSET: usize = 56;
const USER_OFFSET: usize = 64;
const INODE_OFFSET: usize = 68;
const ATTRIBUTES_OFFSET: usize = 72;
/// Offset in `struct tcp_info`.
const BYTES_RECEIVED_OFFSET: usize = 128;

/// One end of a connection in this network namespace.
#[derive(Debug, Clone, Copy)]
pub struct SocketEntry {
    pub local: SocketAddr,
    pub remote: SocketAddr,
    /// The value of `SO_COOKIE`, which the kernel never reuses.
    pub cookie: u64,
    /// Older kernels report 0 unless `has_descriptor`.
    pub user_id: u32,
    /// `false` before the socket's `accept` and after its `close`.
    pub has_descriptor: bool,
    pub is_fin_unacknowledged: bool,
    /// The bytes that the program has read.
    pub read_offset: Option<u64>,
}

pub struct SocketTable {
    socket: Socket,
    reply: Vec<u8>,
}

impl SocketTable {
    pub fn open() -> io::Result<Self> {
        let socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, Some(libc::NETLINK_SOCK_DIAG.into()))?;
        // The kernel answers within the call that sends the request.
        socket.set_nonblocking(true)?;
        Ok(Self { socket, reply: vec![0; MAX_REPLY_SIZE] })
    }

    /// Returns `None` once the socket has been reset, or has been closed and has had its FIN acknowledged.
    pub fn find_socket(&mut self, local: SocketAddr, remote: SocketAddr) -> io::Result<Option<SocketEntry>> {
        self.find_entry(libc::IPPROTO_TCP, local, remote)
    }

    /// Whether the TCP socket, which was bound to no device, has ended or is in TIME-WAIT.
    pub fn is_closed(&mut self, local: SocketAddr, remote: SocketAddr) -> io::Result<bool> {
        Ok(self.query_sockets(libc::IPPROTO_TCP, local, remote, Some(0))?.is_empty())
    }

    /// Returns the UDP socket that would receive a datagram from `remote` to `local`.
    pub fn find_udp_socket(&mut self, local: SocketAddr, remote: SocketAddr) -> io::Result<Option<SocketEntry>> {
        // For UDP the kernel takes the source and the destination of a packet.
        self.find_entry(libc::IPPROTO_UDP, remote, local)
    }

    /// Returns the UDP sockets of both address families that are bound to `port`. The kernel walks its whole table for this.
    pub fn list_udp_sockets(&mut self, port: u16) -> io::Result<Vec<SocketEntry>> {
        let mut entries = Vec::new();
        for any in [IpAddr::from([0; 4]), IpAddr::from([0; 16])] {
            entries.extend(self.query_sockets(libc::IPPROTO_UDP, (any, port).into(), (any, 0).into(), None)?);
        }
        Ok(entries)
    }

    fn find_entry(&mut self, protocol: i32, local: SocketAddr, remote: SocketAddr) -> io::Result<Option<SocketEntry>> {
        let [local, remote] = [local, remote].map(|it| SocketAddr::new(it.ip().to_canonical(), it.port()));
        let mut query_interface =
            |index| self.query_sockets(protocol, local, remote, Some(index)).map(|mut it| it.pop());
        if let Some(entry) = query_interface(0)? {
            return Ok(Some(entry));
        }
        // A socket that is bound to a device is found only under that device's index.
        list_interface_indexes()?.into_iter().find_map(|index| query_interface(index).transpose()).transpose()
    }

    /// Returns the connections that wait for an `accept` at the port and address family of `listener`. The kernel walks
    /// its whole table for this.
    pub fn list_backlog(&mut self, listener: SocketAddr) -> io::Result<Vec<SocketEntry>> {
        let mut entries = self.query_sockets(libc::IPPROTO_TCP, listener, SocketAddr::new(listener.ip(), 0), None)?;
        entries.retain(|entry| !entry.has_descriptor);
        Ok(entries)
    }

    /// Without `interface_index`, it lists the open connections or the UDP sockets that have the port of `local`.
    fn query_sockets(
        &mut self,
        protocol: i32,
        local: SocketAddr,
        remote: SocketAddr,
        interface_index: Option<u32>,
    ) -> io::Result<Vec<SocketEntry>> {
        self.socket.send(&encode_request(protocol, local, remote, interface_index))?;
        let mut entries = Vec::new();
        loop {
            let size = self.socket.read(&mut self.reply)?;
            let mut messages = &self.reply[..size];
            while let Some((message_type, body)) = take_message(&mut messages) {
                if message_type != SOCK_DIAG_BY_FAMILY {
                    // `NLMSG_DONE` and `NLMSG_ERROR` both start with a negated `errno`.
                    return match read_field(body, 0).map_or(libc::EPROTO, |it| -i32::from_ne_bytes(it)) {
                        0 | libc::ENOENT => Ok(entries),
                        code => Err(io::Error::from_raw_os_error(code)),
                    };
                }
                entries.extend(decode_entry(body));
                if interface_index.is_some() {
                    return Ok(entries);
                }
            }
        }
    }
}

pub(crate) fn read_field<const SIZE: usize>(bytes: &[u8], offset: usize) -> Option<[u8; SIZE]> {
    bytes.get(offset..)?.first_chunk().copied()
}

/// Returns the type and the body of the first message.
pub(crate) fn take_message<'a>(messages: &mut &'a [u8]) -> Option<(u16, &'a [u8])> {
    let size = u32::from_ne_bytes(read_field(messages, 0)?) as usize;
    let message = messages.split_off(..size.next_multiple_of(4))?;
    Some((u16::from_ne_bytes(read_field(message, 4)?), message.get(HEADER_SIZE..size)?))
}

pub(crate) fn find_attribute(mut attributes: &[u8], attribute_type: u16) -> Option<&[u8]> {
    loop {
        let size = usize::from(u16::from_ne_bytes(read_field(attributes, 0)?));
        let attribute = attributes.split_off(..size.next_multiple_of(4))?;
        if u16::from_ne_bytes(read_field(attribute, 2)?) == attribute_type {
            return attribute.get(4..size);
        }
    }
}

/// Returns `None` for a listener, which the kernel finds in place of a missing connection, and for the remains of one.
fn decode_entry(body: &[u8]) -> Option<SocketEntry> {
    let (message, attributes) = body.split_at_checked(ATTRIBUTES_OFFSET)?;
    if matches!(message[STATE_OFFSET], TCP_LISTEN | TCP_SYN_RECV) || message[TIMER_OFFSET] == TIME_WAIT_TIMER {
        return None;
    }
    let read_word = |bytes, offset| read_field(bytes, offset).map(u32::from_ne_bytes);
    let read_address = |index: usize| {
        let ip = match i32::from(message[0]) {
            libc::AF_INET => IpAddr::from(read_field::<4>(message, ADDRESSES_OFFSET + 16 * index)?),
            _ => IpAddr::from(read_field::<16>(message, ADDRESSES_OFFSET + 16 * index)?),
        };
        Some(SocketAddr::new(ip, u16::from_be_bytes(read_field(message, PORTS_OFFSET + 2 * index)?)))
    };
    let decode_read_offset = || {
        let received_size = read_field(find_attribute(attributes, INET_DIAG_INFO)?, BYTES_RECEIVED_OFFSET)?;
        Some(u64::from_ne_bytes(received_size).saturating_sub(read_word(message, RECEIVE_QUEUE_OFFSET)?.into()))
    };
    let [cookie_low, cookie_high] = [0, 4].map(|offset| read_word(message, COOKIE_OFFSET + offset).map(u64::from));
    Some(SocketEntry {
        local: read_address(0)?,
        remote: read_address(1)?,
        cookie: cookie_high? << 32 | cookie_low?,
        user_id: read_word(message, USER_OFFSET)?,
        has_descriptor: read_word(message, INODE_OFFSET)? != 0,
        is_fin_unacknowledged: message[STATE_OFFSET] == TCP_FIN_WAIT1,
        read_offset: decode_read_offset(),
    })
}

pub fn list_interface_indexes() -> io::Result<Vec<u32>> {
    // SAFETY: a list that is not null ends with an entry whose index is 0, and is freed after its last use.
    unsafe {
        let list = libc::if_nameindex();
        if list.is_null() {
            return Err(io::Error::last_os_error());
        }
        let indexes = (0..).map(|offset| (*list.add(offset)).if_index).take_while(|&index| index != 0).collect();
        libc::if_freenameindex(list);
        Ok(indexes)
    }
}

/// `struct nlmsghdr`, then `struct inet_diag_req_v2` for any cookie.
fn encode_request(protocol: i32, local: SocketAddr, remote: SocketAddr, interface_index: Option<u32>) -> Vec<u8> {
    let encode_ip = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (flags, attribute_mask, state_mask) = match interface_index {
        Some(_) => (libc::NLM_F_REQUEST, 1 << (INET_DIAG_INFO - 1), u32::MAX),
        None if protocol == libc::IPPROTO_UDP => (libc::NLM_F_REQUEST | libc::NLM_F_DUMP, 0, u32::MAX),
        None => (libc::NLM_F_REQUEST | libc::NLM_F_DUMP, 0, 1 << TCP_ESTABLISHED | 1 << TCP_CLOSE_WAIT),
    };
    let fields: [&[u8]; 12] = [
        &72u32.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(flags as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, protocol as u8, attribute_mask, 0],
        &state_mask.to_ne_bytes(),
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &encode_ip(local),
        &encode_ip(remote),
        &interface_index.unwrap_or(0).to_ne_bytes(),
        &[0xff; 8],
    ];
    fields.concat()
}
