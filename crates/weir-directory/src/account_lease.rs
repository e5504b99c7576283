//! The random account that the concurrent client processes of one state directory share.

use std::{
    fs::{File, TryLockError},
    io::{self, Read, Seek, Write},
};

use crate::StateDirectory;

const ACCOUNT_FILE: &str = "account";

/// A shared lock on the account file. A process that finds no other lease replaces the account, so relays cannot link
/// its circuits to those of earlier processes.
#[derive(Debug)]
pub struct AccountLease {
    pub account: u64,
    _file: File,
}

impl AccountLease {
    /// Joins the current leases, or stores `new_account` if there are none. Fails with [`io::ErrorKind::WouldBlock`]
    /// while another process stores one.
    pub fn try_acquire(directory: &StateDirectory, new_account: u64) -> io::Result<Self> {
        let mut file = open_account_file(directory)?;
        match file.try_lock() {
            Ok(()) => file.write_all(&new_account.to_le_bytes()).and_then(|()| file.unlock())?,
            Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(error)) => return Err(error),
        }
        file.try_lock_shared()?;
        let mut bytes = [0; 8];
        file.rewind().and_then(|()| file.read_exact(&mut bytes))?;
        Ok(Self { account: u64::from_le_bytes(bytes), _file: file })
    }
}

#[cfg(not(unix))]
fn open_account_file(directory: &StateDirectory) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(directory.path().join(ACCOUNT_FILE))
}

/// Root may run a command in a user's state directory. It must then leave the user access, and follow no link.
#[cfg(unix)]
fn open_account_file(directory: &StateDirectory) -> io::Result<File> {
    use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};

    let path = directory.path().join(ACCOUNT_FILE);
    if let Ok(file) = File::options().write(true).create_new(true).mode(0o600).open(&path) {
        // Only root may give a file away.
        let _ = fchown(file, Some(directory.path().metadata()?.uid()), None);
    }
    let file = File::options().read(true).write(true).open(&path)?;
    let [opened, listed] = [file.metadata()?, path.symlink_metadata()?].map(|it| (it.dev(), it.ino()));
    if opened == listed { Ok(file) } else { Err(io::Error::other(format!("{} is a symbolic link", path.display()))) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_leases_share_an_account_and_a_later_one_replaces_it() {
        let root = tempfile::tempdir().unwrap();
        let acquire_lease = |account| AccountLease::try_acquire(&StateDirectory::new(root.path()), account).unwrap();
        let (first, second) = (acquire_lease(1), acquire_lease(2));
        drop(first);
        assert_eq!((second.account, acquire_lease(3).account), (1, 1));
        drop(second);
        assert_eq!(acquire_lease(4).account, 4);
    }
}
