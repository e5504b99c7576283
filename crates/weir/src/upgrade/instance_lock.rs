//! Keeps a second connector from starting with the keys of a running one, whose circuits the relays would send to it.
//!
//! Every serving process holds a shared lock on the state directory. A first process must find no other holder.

use std::{
    fs::File,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustix::{
    fs::{FlockOperation, flock},
    io::Errno,
};
use weir_directory::StateDirectory;

/// A process that has just been killed or told to stop releases its lock within this time.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);

/// It has no file if the directory is missing or cannot be locked, as on some network file systems.
pub struct InstanceLock {
    _directory: Option<File>,
}

impl InstanceLock {
    /// For a first process.
    pub async fn acquire_lock(state_directory: &StateDirectory) -> Result<Self> {
        let Ok(directory) = File::open(state_directory.path()) else { return Ok(Self { _directory: None }) };
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while flock(&directory, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK) {
            ensure!(
                Instant::now() < deadline,
                "a connector with state_directory {} is already running; use `weir connector upgrade` to replace it",
                state_directory.path().display()
            );
            tokio::time::sleep(LOCK_RETRY_DELAY).await;
        }
        _ = flock(&directory, FlockOperation::NonBlockingLockShared);
        Ok(Self { _directory: Some(directory) })
    }

    /// For a successor that has taken over.
    pub fn share_lock(state_directory: &StateDirectory) -> Self {
        let directory = File::open(state_directory.path()).ok();
        Self { _directory: directory.filter(|it| flock(it, FlockOperation::NonBlockingLockShared).is_ok()) }
    }
}
