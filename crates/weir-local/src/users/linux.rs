//! Asks the kernel for a socket's owner.

use std::{
    collections::HashSet,
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    os::unix::fs::fchown,
};

use parking_lot::Mutex;
use weir_directory::Protocol;
use weir_transport::socket_table::SocketTable;

use super::{Owner, log_failure};

pub struct OwnerFinder {
    table: Mutex<SocketTable>,
    /// Otherwise a closed socket shows root, whoever owned it.
    has_closed_owners: bool,
    /// The cookies of the sockets of the client's UDP forwards and associations.
    pub(super) listener_cookies: Mutex<HashSet<u64>>,
}

impl OwnerFinder {
    pub fn new() -> io::Result<Self> {
        let mut table = SocketTable::open()?;
        let has_closed_owners = probe_closed_owner(&mut table).unwrap_or(false);
        Ok(Self { table: Mutex::new(table), has_closed_owners, listener_cookies: Mutex::default() })
    }

    pub(super) fn find_owner(&self, local: SocketAddr, remote: SocketAddr) -> Owner {
        self.find_protocol_owner(Protocol::Tcp, local, remote)
    }

    /// Whether only trusted users have a UDP socket with `port`. One at another address can choose its datagrams' source.
    pub(super) fn is_udp_port_private(&self, port: u16) -> bool {
        let entries = log_failure(self.table.lock().list_udp_sockets(port));
        entries.is_some_and(|entries| entries.iter().all(|entry| [0, get_own_user_id()].contains(&entry.user_id)))
    }

    /// Whether the socket that would receive a reply from `remote` to `local` is one of the client's own. Such a socket is
    /// always open, so another user could send from its port and close before any lookup.
    pub(super) fn is_udp_listener(&self, local: SocketAddr, remote: SocketAddr) -> bool {
        let entry = self.table.lock().find_udp_socket(local, remote).ok().flatten();
        entry.is_none_or(|entry| self.listener_cookies.lock().contains(&entry.cookie))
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
