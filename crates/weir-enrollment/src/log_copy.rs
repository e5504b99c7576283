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
use weir_directory::{LogBlock, LogFile, LogPosition, LogTransfer, Signed, StateDirectory};

use crate::api::{CopyDetails, HeldLog};

/// How long a poll waits for a write in progress.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the copy takes no blocks after an error.
const RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct LogCopy {
    state_directory: StateDirectory,
    /// Opened at the first use.
    file: Arc<Mutex<Option<LogFile>>>,
    /// `None` before the first operation.
    status: Arc<std::sync::Mutex<Option<Status>>>,
}

/// The result of the latest operation.
#[derive(Clone, Copy)]
struct Status {
    position: LogPosition,
    details: CopyDetails,
    failed_at: Option<Instant>,
}

impl Status {
    /// `file` is `None` if it cannot be opened.
    fn new(file: Option<&LogFile>, has_failed: bool) -> Self {
        let (is_partial, replacement) =
            (file.is_none_or(LogFile::is_partial), file.and_then(LogFile::get_replacement_position));
        Self {
            position: file.map(LogFile::position).unwrap_or_default(),
            details: CopyDetails { is_partial, replacement },
            failed_at: has_failed.then(Instant::now),
        }
    }
}

/// Returns the transfer in a [`crate::api::PollReply::Changes`] to a poll with `held`, unless it changes nothing.
pub fn create_transfer(held: HeldLog, has_update: bool, blocks: Vec<Signed<LogBlock>>) -> Option<LogTransfer> {
    // A controller leaves a long transfer out of a reply with an update.
    let is_last = !(has_update && blocks.is_empty())
        && blocks.iter().map(|block| block.bytes().len()).sum::<usize>() < LogBlock::TRANSFER_SIZE;
    let is_completed = is_last && held.is_writable && held.details.is_some_and(|it| it.is_partial);
    (is_completed || !blocks.is_empty()).then_some(LogTransfer { previous: held.position, blocks, is_last })
}

impl LogCopy {
    pub fn new(state_directory: StateDirectory) -> Self {
        Self { state_directory, file: Arc::default(), status: Arc::default() }
    }

    /// The first call waits until the file has been read, because a restored controller counts the result as a vote.
    pub async fn get_held_log(&self) -> HeldLog {
        let get_status = || *self.status.lock().unwrap_or_else(PoisonError::into_inner);
        if get_status().is_none() {
            let _ = self.run_operation(|_| Ok(())).await;
        }
        let is_idle = timeout(WRITE_TIMEOUT, self.file.lock()).await.is_ok();
        let Status { position, details, failed_at } = get_status().unwrap_or(Status::new(None, true));
        let is_writable = is_idle && failed_at.is_none_or(|time| time.elapsed() >= RETRY_DELAY);
        HeldLog { position, is_writable, details: Some(details) }
    }

    /// Returns before the write ends. It drops `transfer` if an earlier operation does not end in time, or if the copy
    /// no longer ends at `end`, which the controller has compared with its log.
    pub async fn start_transfer(&self, end: LogPosition, transfer: LogTransfer) {
        if let Ok(file) = timeout(WRITE_TIMEOUT, self.file.clone().lock_owned()).await {
            let copy = self.clone();
            let save_transfer =
                move |file: &mut LogFile| if file.position() == end { file.save_transfer(&transfer) } else { Ok(()) };
            spawn_blocking(move || copy.use_file(file, save_transfer));
        }
    }

    pub async fn read_blocks(&self, sequence: u64) -> io::Result<Vec<Signed<LogBlock>>> {
        self.run_operation(move |file| file.read_blocks(sequence)).await
    }

    /// Does nothing unless the copy still ends at `end`.
    pub async fn truncate(&self, end: LogPosition, sequence: u64) -> io::Result<()> {
        self.run_operation(move |file| if file.position() == end { file.truncate(sequence) } else { Ok(()) }).await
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
        let status = Some(Status::new(slot.as_ref(), result.is_err()));
        *self.status.lock().unwrap_or_else(PoisonError::into_inner) = status;
        result
    }
}
