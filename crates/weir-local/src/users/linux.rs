//! Asks the kernel for one socket's owner, by hash. `/proc/net/tcp` would list every socket of the machine.

use std::{
    io::{self, Read},
    net::{IpAddr, SocketAddr},
    os::unix::fs::MetadataExt,
    sync::Mutex,
};

use socket2::{Socket, Type};

use super::{Owner, canonicalize_address, get_own_user_id, is_other_person};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_LISTEN: u8 = 10;
/// Offsets in `struct nlmsghdr` followed by `struct inet_diag_msg`.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 17;
const USER_OFFSET: usize = 80;
const INODE_OFFSET: usize = 84;
/// Of the negated `errno` in a reply of another type.
const ERROR_OFFSET: usize = 16;

pub struct OwnerFinder(Mutex<Socket>);

impl OwnerFinder {
    pub fn new() -> io::Result<Self> {
        let socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, Some(libc::NETLINK_SOCK_DIAG.into()))?;
        // The kernel answers within the call that sends the request.
        socket.set_nonblocking(true)?;
        Ok(Self(Mutex::new(socket)))
    }

    pub(super) fn find_owner(&self, local: SocketAddr, remote: SocketAddr) -> Owner {
        let (local, remote) = (canonicalize_address(local), canonicalize_address(remote));
        // A socket that is bound to a device is found only under that device's index.
        let find_bound_owner = || {
            let mut owners = list_interface_indexes()?.into_iter().map(|index| self.query_owner(local, remote, index));
            owners.find(|owner| !matches!(owner, Ok(Owner::Unknown))).unwrap_or(Ok(Owner::Unknown))
        };
        match self.query_owner(local, remote, 0) {
            Ok(Owner::Unknown) => find_bound_owner(),
            result => result,
        }
        .unwrap_or_else(|error| {
            tracing::warn!(event = "user_check_unavailable", %error);
            Owner::Other
        })
    }

    fn query_owner(&self, local: SocketAddr, remote: SocketAddr, interface_index: u32) -> io::Result<Owner> {
        let (socket, mut reply) = (self.0.lock().expect("no code panics while it holds the socket"), [0; 1024]);
        socket.send(&encode_request(local, remote, interface_index)).and_then(|_| (&*socket).read(&mut reply))?;
        let read_field = |offset: usize| u32::from_ne_bytes(std::array::from_fn(|index| reply[offset + index]));
        if !reply[TYPE_OFFSET..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes()) {
            return match read_field(ERROR_OFFSET).cast_signed().wrapping_neg() {
                libc::ENOENT => Ok(Owner::Unknown),
                code => Err(io::Error::from_raw_os_error(code)),
            };
        }
        Ok(match (read_field(USER_OFFSET), read_field(INODE_OFFSET)) {
            _ if reply[STATE_OFFSET] == TCP_LISTEN => Owner::Unknown,
            // A closed socket has no inode, and may show root whoever owned it.
            (0, 0) => Owner::Unknown,
            (user_id, _) if user_id == 0 || user_id == get_own_user_id() => Owner::Trusted,
            _ => Owner::Other,
        })
    }
}

fn list_interface_indexes() -> io::Result<Vec<u32>> {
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

/// `struct nlmsghdr`, then `struct inet_diag_req_v2` for any state and cookie.
fn encode_request(local: SocketAddr, remote: SocketAddr, interface_index: u32) -> Vec<u8> {
    let encode_ip = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let fields: [&[u8]; 12] = [
        &72u32.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &[0xff; 4],
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &encode_ip(local),
        &encode_ip(remote),
        &interface_index.to_ne_bytes(),
        &[0xff; 8],
    ];
    fields.concat()
}

/// Whether another person may have a process running. A `/proc` that hides other users' processes hides the first one.
pub fn has_other_users() -> bool {
    let is_foreign = |entry: std::fs::DirEntry| entry.metadata().is_ok_and(|metadata| is_other_person(metadata.uid()));
    std::fs::metadata("/proc/1").is_err()
        || std::fs::read_dir("/proc").map_or(true, |entries| entries.flatten().any(is_foreign))
}
