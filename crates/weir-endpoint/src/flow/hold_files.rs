//! Tells a connector's next process which source ports the flows have had, however this one ends.
//!
//! Each minute has a file with a line for each flow that was open in it. Files are only appended to and deleted, so both
//! processes of an upgrade share them, and the end of a flow needs no write.

use std::{
    fmt,
    fs::{self, File},
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};
use weir_directory::Name;

use super::port_holds::HOLD_TIME;

const DIRECTORY_NAME: &str = "udp-ports";
const PERIOD: Duration = Duration::from_secs(60);
/// A power loss forgets the flows that have started within this time. A new period is noticed as late.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// From the start of a file's period until its holds end.
const FILE_LIFETIME: Duration = PERIOD.saturating_add(SYNC_INTERVAL).saturating_add(HOLD_TIME);
/// A stalled disk delays a new flow by no more.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
/// Of the lines that wait for a stalled disk.
const MAX_PENDING_SIZE: usize = 16 << 20;
const MAX_WAITER_COUNT: usize = 1024;

/// One line of a file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HoldRecord {
    pub client: Name,
    pub port: u16,
    pub peer: SocketAddr,
}

impl HoldRecord {
    /// Returns `None` for a line that a full disk or a power loss has truncated.
    pub fn parse(line: &str) -> Option<Self> {
        let (client, addresses) = line.strip_suffix(';')?.split_once(' ')?;
        let (port, peer) = addresses.split_once(' ')?;
        Some(Self { client: client.parse().ok()?, port: port.parse().ok()?, peer: peer.parse().ok()? })
    }
}

impl fmt::Display for HoldRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {} {};", self.client, self.port, self.peer)
    }
}

#[derive(Default)]
struct PendingWrite {
    text: String,
    /// Dropped once `text` is written.
    waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
struct WriterState {
    pending: Mutex<PendingWrite>,
    unsynced_period: Mutex<Option<u64>>,
}

pub(super) struct HoldFiles {
    state: Arc<WriterState>,
    wakeups: mpsc::SyncSender<()>,
}

impl HoldFiles {
    /// Starts two threads, which end with the result. `start_period` must append the records of the open flows.
    pub fn start(state_path: &Path, start_period: impl Fn() + Send + 'static) -> io::Result<Self> {
        let (directory, state) = (state_path.join(DIRECTORY_NAME), Arc::<WriterState>::default());
        let (wakeups, receiver) = mpsc::sync_channel(1);
        let (writer_directory, writer_state, weak_state) = (directory.clone(), state.clone(), Arc::downgrade(&state));
        let write_records = move || {
            let mut failed_period = None;
            while receiver.recv().is_ok() {
                let PendingWrite { text, waiters: _waiters } = std::mem::take(&mut *writer_state.pending.lock());
                let period = get_period();
                if text.is_empty() {
                    continue;
                }
                match open_file(&writer_directory, period).and_then(|mut file| file.write_all(text.as_bytes())) {
                    Ok(()) => *writer_state.unsynced_period.lock() = Some(period),
                    Err(_) if failed_period.replace(period) == Some(period) => {}
                    Err(error) => tracing::warn!(event = "udp_ports_not_saved", %error),
                }
            }
        };
        let mut period = get_period();
        // New flows wait for the writer, so it must not wait for the disk.
        let maintain_files = move || {
            while let Some(unsynced_period) = weak_state.upgrade().map(|state| state.unsynced_period.lock().take()) {
                if let Some(period) = unsynced_period {
                    let _ = open_file(&directory, period).and_then(|file| file.sync_data());
                    let _ = File::open(&directory).and_then(|it| it.sync_all());
                }
                if std::mem::replace(&mut period, get_period()) != period {
                    start_period();
                    remove_expired_files(&directory, period);
                }
                thread::sleep(SYNC_INTERVAL);
            }
        };
        thread::Builder::new().name("udp-ports".into()).spawn(write_records)?;
        thread::Builder::new().name("udp-ports-sync".into()).spawn(maintain_files)?;
        Ok(Self { state, wakeups })
    }

    pub fn append_record(&self, record: &HoldRecord) {
        let mut pending = self.state.pending.lock();
        if pending.text.len() < MAX_PENDING_SIZE {
            // The file may end with a truncated line.
            pending.text += &format!("\n{record}");
        }
        let _ = self.wakeups.try_send(());
    }

    /// Returns once the kernel has the earlier records, or after `WRITE_TIMEOUT`.
    pub async fn wait_for_write(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let waiters = &mut self.state.pending.lock().waiters;
            waiters.extend((waiters.len() < MAX_WAITER_COUNT).then_some(sender));
        }
        let _ = self.wakeups.try_send(());
        let _ = timeout(WRITE_TIMEOUT, receiver).await;
    }
}

fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// Returns the name of the present file.
pub(super) fn get_period() -> u64 {
    get_unix_time().as_secs() / PERIOD.as_secs()
}

fn open_file(directory: &Path, period: u64) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let open =
        |options: &mut fs::OpenOptions| options.append(true).create(true).open(directory.join(period.to_string()));
    open(&mut options).or_else(|error| fs::create_dir(directory).map_err(|_| error).and_then(|()| open(&mut options)))
}

/// Returns each file's period and path, from the oldest.
fn list_files(directory: &Path) -> Vec<(u64, PathBuf)> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(entries.filter_map(|it| Some((it.file_name().to_str()?.parse().ok()?, it.path()))));
    files.sort();
    files
}

/// A file is from the future if the clock has been set back.
fn remove_expired_files(directory: &Path, present_period: u64) {
    for (period, path) in list_files(directory) {
        if period.abs_diff(present_period) > FILE_LIFETIME.as_secs() / PERIOD.as_secs() {
            let _ = fs::remove_file(path);
        }
    }
}

/// Calls `add_hold` with each record and its remaining time, from the oldest.
pub(super) fn read_records(state_path: &Path, mut add_hold: impl FnMut(HoldRecord, Duration)) {
    let now = get_unix_time();
    for (period, path) in list_files(&state_path.join(DIRECTORY_NAME)) {
        let age = now.saturating_sub(Duration::from_secs(period.saturating_mul(PERIOD.as_secs())));
        let Some(duration) = FILE_LIFETIME.checked_sub(age) else { continue };
        let bytes = fs::read(path).unwrap_or_default();
        String::from_utf8_lossy(&bytes).lines().filter_map(HoldRecord::parse).for_each(|it| add_hold(it, duration));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_lines_of_unexpired_files_are_read() {
        let state_directory = tempfile::tempdir().unwrap();
        let (directory, now) = (state_directory.path().join(DIRECTORY_NAME), get_period());
        let create_record = |port| HoldRecord::parse(&format!("alice {port} [fe80::1%2]:554;")).unwrap();
        for (port, period) in [(1, now - 7), (2, now - 4), (3, now), (4, now + 1000)] {
            let (line, mut file) = (format!("\n{}", create_record(port)), open_file(&directory, period).unwrap());
            (0..=line.len()).for_each(|size| file.write_all(&line.as_bytes()[..size]).unwrap());
        }
        let mut holds = Vec::new();
        read_records(state_directory.path(), |record, duration| holds.push((record, duration)));
        assert_eq!(Vec::from_iter(holds.iter().map(|it| it.0.clone())), [2, 3, 4].map(create_record));
        assert!(holds[0].1 + 3 * PERIOD < holds[1].1 && holds[2].1 == FILE_LIFETIME, "{holds:?}");
        remove_expired_files(&directory, now);
        assert_eq!(Vec::from_iter(list_files(&directory).iter().map(|it| it.0)), [now - 4, now]);
    }
}
