//! Finds a socket's owner through its process, on Windows and macOS. Every call blocks.

use std::{io, net::SocketAddr};

use listeners::Protocol;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};

use super::Owner;

/// The process of Windows' own file-sharing client.
const WINDOWS_SYSTEM_PID: u32 = 4;

pub struct OwnerFinder(Pid);

impl OwnerFinder {
    pub fn new() -> io::Result<Self> {
        Ok(Self(Pid::from_u32(std::process::id())))
    }

    /// macOS hides the sockets of other users, so there they are unknown.
    pub(super) fn find_owner(&self, local: SocketAddr, _remote: SocketAddr) -> Owner {
        let sockets = listeners::get_all().unwrap_or_default().into_iter().filter(|entry| {
            entry.protocol == Protocol::TCP && canonicalize_address(entry.socket) == canonicalize_address(local)
        });
        let pids: Vec<_> = sockets.map(|entry| entry.process.pid).filter(|&pid| pid != 0).map(Pid::from_u32).collect();
        let system = read_processes(&[&pids[..], &[self.0]].concat());
        let get_user = |pid| system.as_ref()?.process(pid)?.user_id();
        let is_trusted = |&pid: &Pid| {
            (cfg!(windows) && pid.as_u32() == WINDOWS_SYSTEM_PID)
                || get_user(pid).is_some_and(|user| Some(user) == get_user(self.0))
        };
        match pids.iter().all(is_trusted) {
            _ if pids.is_empty() => Owner::Unknown,
            true => Owner::Trusted,
            false => Owner::Other,
        }
    }
}

fn canonicalize_address(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

fn read_processes(pids: &[Pid]) -> Option<System> {
    let mut system = System::new().ok()?;
    let fields = ProcessRefreshKind::nothing().with_user(UpdateKind::Always);
    system.refresh_processes_specifics(ProcessesToUpdate::Some(pids), false, fields);
    Some(system)
}
