//! The files in the state directory by which commands find the running client.
//!
//! The client locks a file while it runs. Without that lock the control file is stale, and its port may belong to
//! another user's process.

use std::{
    fs::{self, File, TryLockError},
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use weir_directory::{StateDirectory, write_private_file};

use crate::BindError;

const CONTROL_FILE: &str = "control.json";
const LOCK_FILE: &str = "control.lock";
/// A command holds the lock for a moment, and so does a killed client until it has exited.
const LOCK_ATTEMPT_COUNT: usize = 100;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Serialize, Deserialize)]
pub struct ControlFile {
    pub address: SocketAddr,
    pub token: String,
}

impl ControlFile {
    pub fn generate(mut address: SocketAddr) -> Self {
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() {
                IpAddr::V4(Ipv4Addr::LOCALHOST)
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        Self { address, token: HEXLOWER.encode(&rand::random::<[u8; 32]>()) }
    }

    /// Returns `None` if no client is running.
    pub fn load(state_directory: &StateDirectory) -> io::Result<Option<Self>> {
        let load_if_locked = || match File::open(state_directory.path().join(LOCK_FILE))?.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => {
                Ok(Some(serde_json::from_slice(&fs::read(state_directory.path().join(CONTROL_FILE))?)?))
            }
        };
        load_if_locked().or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
    }
}

/// Keeps the control file valid until it is dropped.
pub struct Publication {
    file: ControlFile,
    path: PathBuf,
    _lock: File,
}

impl Publication {
    pub async fn acquire_lock(state_directory: &StateDirectory) -> Result<File, BindError> {
        let path = state_directory.path().join(LOCK_FILE);
        let wrap_error = |error| BindError::ControlFile { path: path.clone(), error };
        let mut options = File::options();
        // Whoever can open the file can lock it.
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        fs::create_dir_all(state_directory.path()).map_err(wrap_error)?;
        let lock = options.create(true).write(true).open(&path).map_err(wrap_error)?;
        for _ in 0..LOCK_ATTEMPT_COUNT {
            match lock.try_lock() {
                Ok(()) => {
                    // A killed client's file. If it cannot be removed, replacing it fails too and is reported.
                    let _ = fs::remove_file(state_directory.path().join(CONTROL_FILE));
                    return Ok(lock);
                }
                Err(TryLockError::WouldBlock) => tokio::time::sleep(LOCK_RETRY_DELAY).await,
                Err(TryLockError::Error(error)) => return Err(wrap_error(error)),
            }
        }
        Err(BindError::AlreadyRunning { path: state_directory.path().into() })
    }

    pub fn new(state_directory: &StateDirectory, lock: File, file: ControlFile) -> Result<Self, BindError> {
        let path = state_directory.path().join(CONTROL_FILE);
        match serde_json::to_vec(&file).map_err(io::Error::from).and_then(|json| write_private_file(&path, &json)) {
            Ok(()) => Ok(Self { file, path, _lock: lock }),
            Err(error) => Err(BindError::ControlFile { path, error }),
        }
    }

    pub fn file(&self) -> &ControlFile {
        &self.file
    }
}

impl Drop for Publication {
    fn drop(&mut self) {
        // A file that stays is ignored once the lock is released.
        let _ = fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn control_file_is_valid_only_while_its_client_holds_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let state_directory = StateDirectory::new(directory.path());
        let load_address = || ControlFile::load(&state_directory).unwrap().map(|file| file.address.to_string());
        assert_eq!(load_address(), None);

        let lock = Publication::acquire_lock(&state_directory).await.unwrap();
        let file = ControlFile::generate("0.0.0.0:9".parse().unwrap());
        let publication = Publication::new(&state_directory, lock, file).unwrap();
        assert_eq!(load_address().as_deref(), Some("127.0.0.1:9"));
        assert!(matches!(Publication::acquire_lock(&state_directory).await, Err(BindError::AlreadyRunning { .. })));

        let (path, contents) = (publication.path.clone(), fs::read(&publication.path).unwrap());
        drop(publication);
        fs::write(path, contents).unwrap();
        assert_eq!(load_address(), None);
    }
}
