//! Tells the client which identity provider `weir login` is waiting for. The browser must reach that host without a
//! service, because the credential may have expired.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::Path,
};

const FILE_NAME: &str = "login-host";

/// The device does not capture the host's name while this exists. Its lock on the file also ends with a killed process.
pub struct LoginHost {
    _file: File,
}

impl LoginHost {
    pub fn publish(state_path: &Path, host: &str) -> io::Result<Self> {
        let mut file = File::create(state_path.join(FILE_NAME))?;
        file.write_all(host.trim_end_matches('.').as_bytes())?;
        file.lock_shared()?;
        Ok(Self { _file: file })
    }

    pub(crate) fn is_published(state_path: &Path, name: &str) -> bool {
        let path = state_path.join(FILE_NAME);
        fs::read(&path).is_ok_and(|host| host == name.as_bytes())
            && File::open(path).is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    }
}
