//! A copy of the controllers' log, whose disk never delays a directory for long.

use std::{
    io,
    sync::{Arc, PoisonError},
    time::Duration,
};

use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    task::spawn_blocking,
    time::{Instant, timeout},
};
use weir_directory::{LogBlock, LogFile, LogPosition, Signed, StateDirectory};

use crate::api::HeldLog;

/// How long a poll waits for a write in progress.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the copy takes no blocks after an error.
const RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct LogCopy {
    state_directory: StateDirectory,
    /// Opened at the first use.
    file: Arc<Mutex<Option<LogFile>>>,
    /// The result of the latest operation: the position once it is known, and the time of a failure.
    status: Arc<std::sync::Mutex<(Option<LogPosition>, Option<Instant>)>>,
}

impl LogCopy {
    pub fn new(state_directory: StateDirectory) -> Self {
        Self { state_directory, file: Arc::default(), status: Arc::default() }
    }

    /// The first call waits until the file has been read, because a restored controller counts the result as a vote.
    pub async fn get_held_log(&self) -> HeldLog {
        let get_status = || *self.status.lock().unwrap_or_else(PoisonError::into_inner);
        if get_status() == (None, None) {
            let _ = self.run_operation(|_| Ok(())).await;
        }
        let is_idle = timeout(WRITE_TIMEOUT, self.file.lock()).await.is_ok();
        let (position, failed_at) = get_status();
        let is_writable = is_idle && failed_at.is_none_or(|time| time.elapsed() >= RETRY_DELAY);
        HeldLog { position: position.unwrap_or_default(), is_writable }
    }

    /// Returns before the write ends. It drops `blocks` if an earlier operation does not end in time.
    pub async fn start_append(&self, blocks: Vec<Signed<LogBlock>>) {
        if !blocks.is_empty()
            && let Ok(file) = timeout(WRITE_TIMEOUT, self.file.clone().lock_owned()).await
        {
            let copy = self.clone();
            spawn_blocking(move || copy.use_file(file, |file| file.append_blocks(&blocks)));
        }
    }

    pub async fn read_blocks(&self, sequence: u64) -> io::Result<Vec<Signed<LogBlock>>> {
        self.run_operation(move |file| file.read_blocks(sequence)).await
    }

    pub async fn truncate(&self, sequence: u64) -> io::Result<()> {
        self.run_operation(move |file| file.truncate(sequence)).await
    }

    /// Waits until no write is in progress.
    pub async fn flush(&self) {
        drop(self.file.lock().await);
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut LogFile) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (copy, file) = (self.clone(), self.file.clone().lock_owned().await);
        spawn_blocking(move || copy.use_file(file, operation)).await?
    }

    /// After an error the file is read again, so that the copy ends before any damage.
    fn use_file<T>(
        &self,
        mut slot: OwnedMutexGuard<Option<LogFile>>,
        operation: impl FnOnce(&mut LogFile) -> io::Result<T>,
    ) -> io::Result<T> {
        let open_file = || LogFile::open(&self.state_directory);
        let result = slot.take().map_or_else(open_file, Ok).and_then(|file| operation(slot.insert(file)));
        if let Err(error) = &result {
            if error.kind() == io::ErrorKind::InvalidData {
                *slot = open_file().ok();
            }
            tracing::error!(event = "log_not_saved", %error);
        }
        let status = (slot.as_ref().map(LogFile::position), result.is_err().then(Instant::now));
        *self.status.lock().unwrap_or_else(PoisonError::into_inner) = status;
        result
    }
}
