//! Keeps the other users of a computer from using the client's identity.

#[cfg(target_os = "linux")]
pub mod backlog;
#[cfg(target_os = "linux")]
mod linux;
#[cfg(any(not(target_os = "linux"), test))]
#[cfg_attr(target_os = "linux", allow(dead_code))]
mod portable;

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use tokio::net::{TcpListener, TcpStream};
use weir_directory::Protocol;

#[cfg(target_os = "linux")]
use self::linux::OwnerFinder;
#[cfg(not(target_os = "linux"))]
use self::portable::OwnerFinder;

const NO_OWNER_MESSAGE: &str =
    "the system does not name the owner of a local socket; client.allow_other_users = true accepts every local user";

/// Whose a socket is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    /// The client's user, or the system, which can read the client's keys anyway and mounts file shares.
    Trusted,
    Other,
    /// The socket has been closed, or the system hides it.
    Unknown,
}

pub struct UserPolicy {
    allows_everyone: bool,
    finder: Option<std::sync::Arc<OwnerFinder>>,
    #[cfg(target_os = "linux")]
    watcher: Option<backlog::BacklogWatcher>,
}

#[cfg(target_os = "linux")]
pub(crate) struct UdpListenerGuard {
    finder: std::sync::Arc<OwnerFinder>,
    cookie: u64,
}

#[cfg(target_os = "linux")]
impl Drop for UdpListenerGuard {
    fn drop(&mut self) {
        self.finder.listener_cookies.lock().remove(&self.cookie);
    }
}

impl UserPolicy {
    pub fn new(allows_everyone: bool) -> Self {
        let finder = (!allows_everyone).then(create_working_finder).and_then(log_failure);
        Self {
            allows_everyone,
            #[cfg(target_os = "linux")]
            watcher: finder.is_some().then(backlog::BacklogWatcher::start).and_then(log_failure),
            finder: finder.map(Into::into),
        }
    }

    /// Keeps the owners of the connections to `listener` known while they wait to be accepted. Only Linux can.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub fn watch_listener(&self, listener: &TcpListener) {
        #[cfg(target_os = "linux")]
        self.watcher.as_ref().and_then(|watcher| log_failure(watcher.add_listener(listener)));
    }

    /// Until the result is dropped, a datagram from the port of `socket` does not count as the client's user's.
    #[cfg(target_os = "linux")]
    pub(crate) fn register_udp_listener(&self, socket: &tokio::net::UdpSocket) -> Option<UdpListenerGuard> {
        let (finder, cookie) = (self.finder.clone()?, log_failure(socket2::SockRef::from(socket).cookie())?);
        finder.listener_cookies.lock().insert(cookie);
        Some(UdpListenerGuard { finder, cookie })
    }

    #[cfg(target_os = "linux")]
    pub fn allows_everyone(&self) -> bool {
        self.allows_everyone
    }

    /// Like [`Self::allows_peer`], for the open TCP socket of an application from `local` to `remote`.
    #[cfg(target_os = "linux")]
    pub fn allows_socket(&self, local: SocketAddr, remote: SocketAddr) -> bool {
        check_owner(self.find_socket_owner(Protocol::Tcp, local, remote), Some(local))
    }

    /// Returns the owner of the socket that would receive a datagram from `remote` to `local`.
    pub(crate) fn find_receiver(&self, local: SocketAddr, remote: SocketAddr) -> Owner {
        self.find_socket_owner(Protocol::Udp, local, remote)
    }

    /// A datagram does not name its socket, so it counts as another user's if one has its source port too. The
    /// client's own listener is no evidence of a sender.
    pub(crate) fn infer_sender(&self, local: SocketAddr, remote: SocketAddr) -> Owner {
        match (self.find_receiver(local, remote), &self.finder) {
            #[cfg(target_os = "linux")]
            (Owner::Trusted, Some(finder)) if !finder.is_udp_port_private(local.port()) => Owner::Other,
            #[cfg(target_os = "linux")]
            (Owner::Trusted, Some(finder)) if finder.is_udp_listener(local, remote) => Owner::Unknown,
            (owner, _) => owner,
        }
    }

    /// Only Linux names an owner fast enough to be asked for each datagram.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    fn find_socket_owner(&self, protocol: Protocol, local: SocketAddr, remote: SocketAddr) -> Owner {
        match &self.finder {
            _ if self.allows_everyone => Owner::Trusted,
            #[cfg(target_os = "linux")]
            Some(finder) => finder.find_protocol_owner(protocol, local, remote),
            _ => Owner::Unknown,
        }
    }

    /// A refusal is logged.
    pub async fn allows_peer(&self, socket: &TcpStream) -> bool {
        if self.allows_everyone {
            return true;
        }
        let Some(finder) = self.finder.clone() else {
            tracing::warn!(event = "user_check_unavailable", error = NO_OWNER_MESSAGE);
            return false;
        };
        let addresses = socket.peer_addr().ok().zip(socket.local_addr().ok());
        let find_owner = move || addresses.map_or(Owner::Unknown, |(peer, own)| finder.find_owner(peer, own));
        let owner = match cfg!(target_os = "linux") {
            true => find_owner(),
            false => tokio::task::spawn_blocking(find_owner).await.unwrap_or(Owner::Other),
        };
        #[cfg(target_os = "linux")]
        let owner = self.watcher.as_ref().map_or(owner, |watcher| watcher.complete_owner(socket, owner));
        check_owner(owner, addresses.map(|(peer, _)| peer))
    }
}

/// Any user can make an owner unknown, by resetting the connection before it is accepted.
pub(crate) fn check_owner(owner: Owner, address: Option<SocketAddr>) -> bool {
    if owner != Owner::Trusted {
        let peer_address = address.map(tracing::field::display);
        tracing::warn!(event = "other_user_refused", peer_address, is_owner_known = owner == Owner::Other);
    }
    owner == Owner::Trusted
}

fn log_failure<T>(result: io::Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(event = "user_check_unavailable", %error)).ok()
}

/// Some sandboxes and containers cannot name a socket's owner.
fn create_working_finder() -> io::Result<OwnerFinder> {
    let (finder, listener) = (OwnerFinder::new()?, std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
    let socket = std::net::TcpStream::connect(listener.local_addr()?)?;
    match finder.find_owner(socket.local_addr()?, socket.peer_addr()?) {
        Owner::Trusted => Ok(finder),
        _ => Err(io::Error::other(NO_OWNER_MESSAGE)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_socket_is_trusted_until_it_has_closed() {
        let (native, portable) = (OwnerFinder::new().unwrap(), portable::OwnerFinder::new().unwrap());
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        // The portable finder matches only the local address, and Linux gives connections to different destinations the
        // same source port. So the socket gets a source address that no other process uses.
        let source_ip = match cfg!(target_os = "linux") {
            true => Ipv4Addr::new(127, 128, 0, 0) | Ipv4Addr::from(std::process::id()),
            false => Ipv4Addr::LOCALHOST,
        };
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&std::net::SocketAddr::from((source_ip, 0)).into()).unwrap();
        socket.connect(&listener.local_addr().unwrap().into()).unwrap();
        let socket = std::net::TcpStream::from(socket);
        let (local, remote) = (socket.local_addr().unwrap(), socket.peer_addr().unwrap());
        let find_owners = || [native.find_owner(local, remote), portable.find_owner(local, remote)];
        assert_eq!(find_owners(), [Owner::Trusted; 2]);
        socket2::SockRef::from(&socket).set_linger(Some(std::time::Duration::ZERO)).unwrap();
        drop(socket);
        assert_eq!(find_owners(), [Owner::Unknown; 2]);
    }
}
