//! Tells the client which identity provider `weir login` is waiting for. The browser must reach that host without a
//! service, because the credential may have expired.

use std::{
    fs::{File, TryLockError},
    io::{self, Write},
    path::Path,
};

const FILE_NAME: &str = "login-host";

/// The device does not capture the host's name while this exists. Its lock on the file also ends with a killed process.
pub struct LoginHost {
    _file: File,
}

impl LoginHost {
    pub fn publish(state_path: &Path, host: &str, port: u16) -> io::Result<Self> {
        let mut file = File::create(state_path.join(FILE_NAME))?;
        file.write_all(format!("{} {port}", host.trim_end_matches('.').trim_matches(['[', ']'])).as_bytes())?;
        file.lock_shared()?;
        Ok(Self { _file: file })
    }

    /// Returns the provider's host and port while a login waits.
    pub(crate) fn read(state_path: &Path) -> Option<(String, u16)> {
        let file = File::open(state_path.join(FILE_NAME)).ok()?;
        let text = matches!(file.try_lock(), Err(TryLockError::WouldBlock)).then(|| io::read_to_string(file))?.ok()?;
        let (host, port) = text.split_once(' ')?;
        Some((host.into(), port.parse().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_login_does_not_wait_for_the_first() {
        let directory = tempfile::tempdir().unwrap();
        let _logins = ["a.example", "[fd00::1]"].map(|host| LoginHost::publish(directory.path(), host, 443).unwrap());
        assert_eq!(LoginHost::read(directory.path()), Some(("fd00::1".into(), 443)));
    }
}
