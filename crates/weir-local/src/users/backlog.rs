//! Records the owners of connections that wait in a listener's backlog.
//!
//! The kernel forgets the owner of a closed socket when its FIN is acknowledged, about 40 ms later, and no option of an
//! unprivileged listener delays that. So a second process looks the owners up while the client is busy or stopped.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    io::{self, PipeReader, PipeWriter, Read},
    mem::MaybeUninit,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::{fd::OwnedFd, unix::process::CommandExt},
    process::{Child, Command, Stdio},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use tokio::net::{TcpListener, TcpStream};
use weir_transport::socket_table::SocketTable;

use super::{Owner, OwnerFinder};

/// The argument with which the client's executable must call [`watch_backlogs`].
pub const WATCHER_COMMAND: &str = "watch-backlogs";
/// A client that accepts within this time causes no walk of the kernel's table.
const ACCEPT_DELAY: Duration = Duration::from_millis(5);
/// The cookie of the listener's end of a connection, and then whether the other end's owner is trusted.
const RECORD_SIZE: usize = 9;
/// The oldest are those of connections that have been accepted.
const MAX_RECORD_COUNT: usize = 1 << 16;
/// In a listener's epoll data, above its port.
const IPV6_FLAG: u64 = 1 << 16;
/// The delay doubles for each process in a row that ends within `MAX_RESTART_DELAY`.
const MIN_RESTART_DELAY: Duration = Duration::from_millis(1);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(10);

/// The client's end. The process shares its epoll instance but holds no listener, and exits when this is dropped.
pub struct BacklogWatcher {
    epoll: Arc<OwnedFd>,
    output: Mutex<(PipeReader, VecDeque<[u8; RECORD_SIZE]>)>,
}

impl BacklogWatcher {
    pub fn start() -> io::Result<Self> {
        let (epoll, (pipe, writer)) = (Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC)?), io::pipe()?);
        rustix::io::ioctl_fionbio(&pipe, true)?;
        let (child, weak_epoll) = (spawn_watcher(&epoll, &writer)?, Arc::downgrade(&epoll));
        std::thread::Builder::new().spawn(move || supervise_watcher(child, &weak_epoll, &writer))?;
        Ok(Self { epoll, output: Mutex::new((pipe, VecDeque::new())) })
    }

    /// Closing `listener` removes it.
    pub fn add_listener(&self, listener: &TcpListener) -> io::Result<()> {
        let address = listener.local_addr()?;
        let data = epoll::EventData::new_u64(u64::from(address.port()) | if address.is_ipv6() { IPV6_FLAG } else { 0 });
        Ok(epoll::add(&self.epoll, listener, data, epoll::EventFlags::IN | epoll::EventFlags::ET)?)
    }

    /// Returns `owner`, or if that is unknown, the one that was recorded for `socket`. Each call empties the pipe.
    pub(super) fn complete_owner(&self, socket: &TcpStream, owner: Owner) -> Owner {
        let ((pipe, records), mut record) = (&mut *self.output.lock(), [0; RECORD_SIZE]);
        while pipe.read_exact(&mut record).is_ok() {
            records.truncate(MAX_RECORD_COUNT - 1);
            records.push_front(record);
        }
        let cookie = (owner == Owner::Unknown).then(|| socket2::SockRef::from(socket).cookie().ok()).flatten();
        match cookie.and_then(|cookie| records.iter().find(|record| record.starts_with(&cookie.to_ne_bytes()))) {
            Some([.., 1]) => Owner::Trusted,
            Some(_) => Owner::Other,
            None => owner,
        }
    }
}

fn spawn_watcher(epoll: &OwnedFd, output: &PipeWriter) -> io::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    // In the client's process group, a terminal would stop both.
    command.arg0("weir").arg(WATCHER_COMMAND).process_group(0);
    command.stdin(epoll.try_clone()?).stdout(output.try_clone()?).stderr(Stdio::null()).spawn()
}

/// Replaces each process that ends, until `epoll` is dropped. The epoll instance keeps the events that occur meanwhile.
fn supervise_watcher(child: Child, epoll: &Weak<OwnedFd>, output: &PipeWriter) {
    let (mut child, mut delay) = (Ok(child), Duration::ZERO);
    loop {
        let started_at = Instant::now();
        let error = child.and_then(|mut it| it.wait()).map_or_else(|error| error.to_string(), |it| it.to_string());
        let has_failed_early = started_at.elapsed() < MAX_RESTART_DELAY;
        delay = (2 * delay * u32::from(has_failed_early)).clamp(MIN_RESTART_DELAY, MAX_RESTART_DELAY);
        std::thread::sleep(delay);
        let Some(epoll) = epoll.upgrade() else { return };
        child = spawn_watcher(&epoll, output);
        tracing::warn!(event = "backlog_watcher_ended", error);
    }
}

/// Runs the process of a client's watcher, until the client exits.
pub fn watch_backlogs() -> io::Result<()> {
    // SAFETY: ignoring a signal has no preconditions. A reload may send it to every process of this executable.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
    let (epoll, output) = (io::stdin(), io::stdout());
    let (finder, mut table) = (OwnerFinder::new()?, SocketTable::open()?);
    let mut seen_cookies = HashMap::<SocketAddr, HashSet<u64>>::new();
    loop {
        let mut descriptors = [PollFd::new(&epoll, PollFlags::IN), PollFd::new(&output, PollFlags::empty())];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, None))?;
        if !descriptors[1].revents().is_empty() {
            return Ok(());
        }
        std::thread::sleep(ACCEPT_DELAY);
        // This omits a listener whose backlog has emptied meanwhile.
        let mut events = [MaybeUninit::uninit(); 64];
        for event in epoll::wait(&epoll, &mut events, Some(&Timespec::default()))?.0 {
            let data = event.data.u64();
            let ip: IpAddr =
                if data & IPV6_FLAG == 0 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
            let listener = SocketAddr::new(ip, data as u16);
            let backlog = table.list_backlog(listener)?;
            let previous_cookies =
                seen_cookies.insert(listener, backlog.iter().map(|entry| entry.cookie).collect()).unwrap_or_default();
            for entry in backlog.iter().filter(|entry| !previous_cookies.contains(&entry.cookie)) {
                let owner = finder.find_owner(entry.remote, entry.local);
                // After a reset, another connection may have the same addresses.
                let current_entry = table.find_socket(entry.local, entry.remote)?;
                if owner != Owner::Unknown && current_entry.is_some_and(|current| current.cookie == entry.cookie) {
                    let record = [&entry.cookie.to_ne_bytes()[..], &[(owner == Owner::Trusted).into()]].concat();
                    // A write of this size to a pipe is atomic.
                    rustix::io::write(&output, &record)?;
                }
            }
        }
    }
}
