//! Asks the kernel for a socket's owner.

use std::{
    collections::HashSet,
    fs,
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    ops::RangeInclusive,
    os::unix::fs::fchown,
};

use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};
use weir_directory::Protocol;
use weir_transport::socket_table::SocketTable;

use super::{Owner, log_failure};

pub struct OwnerFinder {
    table: Mutex<SocketTable>,
    /// Otherwise a closed socket shows root, whoever owned it.
    has_closed_owners: bool,
    first_user_port: u16,
    ephemeral_ports: RangeInclusive<u16>,
    /// The cookies of the sockets of the client's UDP forwards and associations.
    pub(super) listener_cookies: Mutex<HashSet<u64>>,
}

impl OwnerFinder {
    pub fn new() -> io::Result<Self> {
        let mut table = SocketTable::open()?;
        let has_closed_owners = probe_closed_owner(&mut table).unwrap_or(false);
        let [first_user_port] = read_ports("ip_unprivileged_port_start").unwrap_or([1024]);
        let [first, last] = read_ports("ip_local_port_range").unwrap_or([32768, 60999]);
        let (table, ephemeral_ports, listener_cookies) = (Mutex::new(table), first..=last, Mutex::default());
        Ok(Self { table, has_closed_owners, first_user_port, ephemeral_ports, listener_cookies })
    }

    pub(super) fn find_owner(&self, local: SocketAddr, remote: SocketAddr) -> Owner {
        self.find_protocol_owner(Protocol::Tcp, local, remote)
    }

    /// Whether only trusted users have a UDP socket with `port`. One at another address can choose its datagrams' source.
    pub(super) fn is_udp_port_private(&self, port: u16) -> bool {
        let entries = log_failure(self.table.lock().list_udp_sockets(port));
        entries.is_some_and(|entries| entries.iter().all(|entry| [0, get_own_user_id()].contains(&entry.user_id)))
    }

    /// Whether the socket that would receive a reply from `remote` to `local` only listens, at a port that another user
    /// can bind too. Such a socket is always open, so that user could send from its port and close before any lookup.
    pub(super) fn is_udp_listener(&self, local: SocketAddr, remote: SocketAddr) -> bool {
        let entry = self.table.lock().find_udp_socket(local, remote).ok().flatten();
        entry.is_none_or(|entry| {
            self.listener_cookies.lock().contains(&entry.cookie)
                || (entry.remote.port() == 0 && self.is_fixed_user_port(local.port()) && is_address_shared(local))
        })
    }

    /// Whether any user may bind `port`, and the kernel does not assign it to a socket that has asked for none.
    fn is_fixed_user_port(&self, port: u16) -> bool {
        port >= self.first_user_port && !self.ephemeral_ports.contains(&port)
    }

    pub(super) fn find_protocol_owner(&self, protocol: Protocol, local: SocketAddr, remote: SocketAddr) -> Owner {
        let find_entry =
            if protocol == Protocol::Tcp { SocketTable::find_socket } else { SocketTable::find_udp_socket };
        let entry = match find_entry(&mut self.table.lock(), local, remote) {
            Ok(Some(entry)) => entry,
            Ok(None) => return Owner::Unknown,
            Err(error) => {
                tracing::warn!(event = "user_check_unavailable", %error);
                return Owner::Other;
            }
        };
        match entry.user_id {
            0 if entry.has_descriptor || (entry.is_fin_unacknowledged && self.has_closed_owners) => Owner::Trusted,
            0 => Owner::Unknown,
            user_id if user_id == get_own_user_id() => Owner::Trusted,
            _ => Owner::Other,
        }
    }
}

/// Whether the UDP socket at `address` has `SO_REUSEADDR`, which `sock_diag` does not report.
fn is_address_shared(address: SocketAddr) -> bool {
    let address = if address.ip().to_canonical().is_ipv4() {
        (address.ip().to_canonical(), address.port()).into()
    } else {
        address
    };
    let bind_socket = || {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())
    };
    bind_socket().is_ok()
}

/// Returns the numbers in the `sysctl` setting `net.ipv4.NAME`.
fn read_ports<const COUNT: usize>(name: &str) -> Option<[u16; COUNT]> {
    let text = fs::read_to_string(format!("/proc/sys/net/ipv4/{name}")).ok()?;
    text.split_whitespace().map(|field| field.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// Returns whether the kernel names the owner of a closed socket whose FIN is unacknowledged.
fn probe_closed_owner(table: &mut SocketTable) -> io::Result<bool> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut socket = TcpStream::connect(listener.local_addr()?)?;
    let local = socket.local_addr()?;
    if get_own_user_id() == 0 {
        fchown(&socket, Some(1), None)?;
    }
    // The FIN then waits behind data that the receive window excludes.
    socket2::SockRef::from(&socket).set_send_buffer_size(0)?;
    socket.set_nonblocking(true)?;
    while socket.write(&[0; 16 << 10]).is_ok() {}
    drop(socket);
    let entry = table.find_socket(local, listener.local_addr()?)?;
    Ok(entry.is_some_and(|entry| !entry.has_descriptor && entry.user_id != 0))
}

fn get_own_user_id() -> u32 {
    // SAFETY: the call has no preconditions.
    unsafe { libc::geteuid() }
}
