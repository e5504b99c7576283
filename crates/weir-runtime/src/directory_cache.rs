//! Keeps the directory on disk current, so that a restart forgets no revocation.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use tokio::sync::watch;
use weir_directory::{Directory, DirectoryWriter, Role, StateDirectory, StoreError};

/// How long a stalled disk may delay a revocation or an exit.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Decoding and encoding a directory of this size leaves a few MiB of freed heap.
const MIN_TRIMMED_FILE_SIZE: u64 = 256 << 10;

#[derive(Clone)]
pub(crate) struct DirectoryCache {
    pub state_directory: StateDirectory,
    /// With the saved version. Locked during a write, so that an older version never replaces a newer one.
    writer: Arc<Mutex<(DirectoryWriter, u64)>>,
}

impl DirectoryCache {
    pub fn new(state_directory: StateDirectory, role: Role, saved_version: u64) -> Self {
        let writer = DirectoryWriter::new(state_directory.clone(), role);
        Self { state_directory, writer: Arc::new(Mutex::new((writer, saved_version))) }
    }

    /// Saves each directory that is published, and repeats a failed write until it succeeds.
    pub async fn save_changes(self, mut directories: watch::Receiver<Option<Arc<Directory>>>) {
        let mut has_failed = false;
        while has_failed || directories.changed().await.is_ok() {
            let Some(directory) = directories.borrow_and_update().clone() else { continue };
            let result = self.save(directory, true).await;
            if let Err(error) = &result {
                if !has_failed {
                    tracing::error!(event = "directory_not_saved", %error);
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
            has_failed = result.is_err();
        }
    }

    /// Leaves a failure to [`Self::save_changes`].
    pub async fn save_with_timeout(&self, directory: Arc<Directory>) {
        let _ = tokio::time::timeout(SAVE_TIMEOUT, self.save(directory, false)).await;
    }

    /// `is_published` says that the node keeps this copy of the directory in memory.
    async fn save(&self, directory: Arc<Directory>, is_published: bool) -> Result<(), StoreError> {
        let (writer, runtime) = (self.writer.clone(), tokio::runtime::Handle::current());
        let write_file = move || {
            let (writer, saved_version) = &mut *writer.lock().unwrap_or_else(PoisonError::into_inner);
            if *saved_version < directory.version() {
                writer.save_directory(&directory)?;
                *saved_version = directory.version();
                if writer
                    .get_base_size()
                    .is_some_and(|(version, size)| version == *saved_version && size >= MIN_TRIMMED_FILE_SIZE)
                {
                    runtime.spawn(crate::heap::trim_after_delay());
                }
            }
            if is_published {
                writer.share_directory(&directory);
            }
            Ok(())
        };
        // The task is cancelled only when the runtime shuts down.
        tokio::task::spawn_blocking(write_file).await.unwrap_or(Ok(()))
    }
}
