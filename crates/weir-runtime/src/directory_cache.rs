//! Keeps the directory on disk current, so that a restart forgets no revocation.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use tokio::sync::watch;
use weir_directory::{Directory, DirectoryWriter, GroupId, Role, StateDirectory, StoreError};

/// How long a stalled disk may delay a revocation or an exit.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Decoding and encoding a directory of this size leaves a few MiB of freed heap.
const MIN_TRIMMED_FILE_SIZE: u64 = 256 << 10;

/// A directory's version, and the groups whose services a client's copy has. Lookups are not saved.
type SavedState = (u64, Option<Vec<GroupId>>);

fn get_saved_state(directory: &Directory) -> SavedState {
    (directory.version(), directory.get_held_groups().map(<[_]>::to_vec))
}

#[derive(Clone)]
pub(crate) struct DirectoryCache {
    pub state_directory: StateDirectory,
    /// Locked during a write, so that an older version never replaces a newer one.
    writer: Arc<Mutex<(DirectoryWriter, SavedState)>>,
}

impl DirectoryCache {
    pub fn new(state_directory: StateDirectory, role: Role, saved: Option<&Directory>) -> Self {
        let writer = DirectoryWriter::new(state_directory.clone(), role);
        Self { state_directory, writer: Arc::new(Mutex::new((writer, saved.map(get_saved_state).unwrap_or_default()))) }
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
            let (writer, saved_state) = &mut *writer.lock().unwrap_or_else(PoisonError::into_inner);
            let state = get_saved_state(&directory);
            if state.0 >= saved_state.0 && state != *saved_state {
                writer.save_directory(&directory)?;
                *saved_state = state;
                if writer
                    .get_base_size()
                    .is_some_and(|(version, size)| version == saved_state.0 && size >= MIN_TRIMMED_FILE_SIZE)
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
