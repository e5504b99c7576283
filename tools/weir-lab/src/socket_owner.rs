//! Finds which of some processes owns a TCP socket: sock_diag gives the socket's inode, and `/proc/PID/fd` its process.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::path::Path;
use std::time::Instant;

use nix::sys::socket::{AddressFamily, SockFlag, SockProtocol, SockType, socket};

use crate::error::{IoContext, Result};

const SOCK_DIAG_BY_FAMILY: u16 = 20;

/// How many of each process's highest descriptors are tried before all descriptors are scanned.
const PROBE_DEPTH: u64 = 16;

pub(crate) struct OwnerFinder {
    netlink: File,
    /// The start of the last scan, and the candidates that it covered.
    scanned_at: Instant,
    scanned_candidates: Vec<u32>,
    owners_by_inode: HashMap<u32, u32>,
}

impl OwnerFinder {
    /// Must be called inside the network namespace of the sockets.
    pub fn new() -> Result<Self> {
        let netlink =
            socket(AddressFamily::Netlink, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::NetlinkSockDiag)
                .with_operation("open a sock_diag socket")?;
        Ok(Self {
            netlink: netlink.into(),
            scanned_at: Instant::now(),
            scanned_candidates: Vec::new(),
            owners_by_inode: HashMap::new(),
        })
    }

    /// Returns the owner of the socket at `local`, if it is one of `candidates`. Until a connection is accepted, that
    /// is the listener's owner. Neither the socket nor the list is newer than `known_at`.
    pub fn find_owner(
        &mut self,
        [local, remote]: [SocketAddr; 2],
        candidates: &[u32],
        known_at: Instant,
    ) -> Option<u32> {
        let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else { return None };
        // A listener on every address would otherwise seem to own the same port of another machine.
        if !local.ip().is_loopback() && UdpSocket::bind((*local.ip(), 0)).is_err() {
            return None;
        }
        let no_remote = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
        // A socket has its inode before `accept` gives it a descriptor, and may be accepted after the last scan.
        [remote, no_remote].into_iter().find_map(|remote| {
            let inode = self.query_inode(local, remote)?;
            self.find_inode_owner(inode, candidates, known_at)
        })
    }

    fn find_inode_owner(&mut self, inode: u32, candidates: &[u32], known_at: Instant) -> Option<u32> {
        let is_scan_current = self.scanned_at > known_at && self.scanned_candidates == candidates;
        let is_settled = self.owners_by_inode.contains_key(&inode) || is_scan_current;
        if !is_settled && !self.probe_newest_descriptors(inode, candidates) {
            self.scan_descriptors(candidates);
        }
        self.owners_by_inode.get(&inode).copied()
    }

    /// Looks up one socket by hash. `/proc/net/tcp` would walk the machine's whole connection table instead.
    fn query_inode(&mut self, local: SocketAddrV4, remote: SocketAddrV4) -> Option<u32> {
        // struct nlmsghdr (16 bytes), then struct inet_diag_req_v2 (56 bytes).
        let mut request = [0; 72];
        request[0..4].copy_from_slice(&72u32.to_ne_bytes());
        request[4..6].copy_from_slice(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
        request[6..8].copy_from_slice(&(libc::NLM_F_REQUEST as u16).to_ne_bytes());
        request[16] = libc::AF_INET as u8;
        request[17] = libc::IPPROTO_TCP as u8;
        request[20..24].fill(0xff); // Every TCP state.
        request[24..26].copy_from_slice(&local.port().to_be_bytes());
        request[26..28].copy_from_slice(&remote.port().to_be_bytes());
        request[28..32].copy_from_slice(&local.ip().octets());
        request[44..48].copy_from_slice(&remote.ip().octets());
        request[64..72].fill(0xff); // INET_DIAG_NOCOOKIE.
        self.netlink.write_all(&request).ok()?;

        // struct nlmsghdr, then struct inet_diag_msg, whose last field is the inode; or an error message.
        let mut response = [0; 1024];
        let length = self.netlink.read(&mut response).ok()?;
        let inode = u32::from_ne_bytes(response[..length].get(84..88)?.try_into().ok()?);
        (response[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() && inode != 0).then_some(inode)
    }

    /// The kernel allocates the lowest free descriptor, so while a process accumulates connections its newest is just
    /// below its descriptor count. Since Linux 6.2 that count is the size of `/proc/PID/fd`.
    fn probe_newest_descriptors(&mut self, inode: u32, candidates: &[u32]) -> bool {
        let get_count = |id: u32| fs::metadata(format!("/proc/{id}/fd")).map_or(0, |metadata| metadata.len());
        let counts: Vec<_> = candidates.iter().map(|&id| (id, get_count(id))).collect();
        for depth in 1..=PROBE_DEPTH {
            for &(process_id, count) in counts.iter().filter(|(_, count)| *count >= depth) {
                if read_socket_inode(format!("/proc/{process_id}/fd/{}", count - depth)) == Some(inode) {
                    self.owners_by_inode.insert(inode, process_id);
                    return true;
                }
            }
        }
        false
    }

    fn scan_descriptors(&mut self, candidates: &[u32]) {
        (self.scanned_at, self.scanned_candidates) = (Instant::now(), candidates.to_vec());
        self.owners_by_inode.clear();
        // A process that moves a socket to another thread gives it a new descriptor, which one pass can miss.
        for &process_id in candidates.iter().chain(candidates) {
            // Processes exit and descriptors close during a scan, so errors only shorten the list.
            let entries = fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
            self.owners_by_inode.extend(entries.filter_map(|it| Some((read_socket_inode(it.path())?, process_id))));
        }
    }
}

fn read_socket_inode(path: impl AsRef<Path>) -> Option<u32> {
    fs::read_link(path).ok()?.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// A look-up that was queued before a rule named the process can scan after that.
    #[test]
    fn scan_of_earlier_candidates_does_not_hide_a_new_one() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let addresses = [stream.local_addr().unwrap(), stream.peer_addr().unwrap()];
        let (mut finder, process_id) = (OwnerFinder::new().unwrap(), std::process::id());
        let known_at = Instant::now();
        assert_eq!(finder.find_owner(addresses, &[], known_at), None);
        assert_eq!(finder.find_owner(addresses, &[process_id], known_at), Some(process_id));
    }

    /// Without an owner, the connection would escape every rule that names the process.
    #[test]
    fn connection_that_is_accepted_after_a_scan_has_the_listeners_owner() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let addresses = [stream.peer_addr().unwrap(), stream.local_addr().unwrap()];
        let (mut finder, process_id, known_at) = (OwnerFinder::new().unwrap(), std::process::id(), Instant::now());
        finder.scan_descriptors(&[process_id]);
        let _accepted = listener.accept().unwrap();
        assert_eq!(finder.find_owner(addresses, &[process_id], known_at), Some(process_id));
    }
}
