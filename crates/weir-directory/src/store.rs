//! The files that a node keeps between runs.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

use crate::{Directory, DirectoryError, Identity, KeyChain, Role, Scope, Update, migration};

const MAGIC: &[u8; 4] = b"weir";
const FORMAT_VERSION: u8 = 2;
const IDENTITY_FILE: &str = "identity";
const DIRECTORY_FILE: &str = "directory";

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot access {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{} is not a valid Weir state file", path.display())]
    Malformed { path: PathBuf },
    #[error("{} has format version {version}; this release reads versions up to {FORMAT_VERSION}; upgrade it", path.display())]
    UnsupportedVersion { path: PathBuf, version: u8 },
    #[error("{}: {error}", path.display())]
    Directory { path: PathBuf, error: DirectoryError },
}

/// A node's state directory. Every file in it is owner-only and is replaced atomically.
#[derive(Debug, Clone)]
pub struct StateDirectory(PathBuf);

impl StateDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Returns `None` if the node has not enrolled.
    pub fn load_identity(&self) -> Result<Option<Identity>, StoreError> {
        self.load_migrated_file::<_, migration::Identity>(IDENTITY_FILE)
    }

    pub fn save_identity(&self, identity: &Identity) -> Result<(), StoreError> {
        self.save_file(IDENTITY_FILE, identity)
    }

    /// Loads the cached directory and verifies it again.
    pub fn load_directory(&self, identity: &Identity) -> Result<Option<Directory>, StoreError> {
        // A renewal can bring a longer key chain than the cached directory has, so only the root is required.
        let root = KeyChain::new(identity.chain.root());
        self.load_update(DIRECTORY_FILE)?
            .map(|update| Directory::apply_update(None, &root, identity.credential().role.into(), update))
            .transpose()
            .map_err(|error| StoreError::Directory { path: self.0.join(DIRECTORY_FILE), error })
    }

    pub fn save_directory(&self, directory: &Directory) -> Result<(), StoreError> {
        self.save_file(DIRECTORY_FILE, &directory.create_update(0, Scope::Full))
    }

    /// Like [`Self::save_directory`], but a relay's full disk does not keep the older directory, with which it would
    /// vote against a revocation. The file is then overwritten in place, and an incomplete one fails to load. Any other
    /// `role` has no vote, and needs the older file's addresses to start without a controller.
    pub fn replace_directory(&self, directory: &Directory, role: Role) -> Result<(), StoreError> {
        match self.save_directory(directory) {
            Err(StoreError::Io { path, error })
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
                    && role == Role::Relay
                    && path.exists() =>
            {
                let bytes = encode_file(&directory.create_update(0, Scope::Full));
                let overwrite_file = || {
                    let mut file = fs::OpenOptions::new().write(true).open(&path)?;
                    file.write_all(&bytes)?;
                    file.set_len(bytes.len() as u64)?;
                    file.sync_all()
                };
                overwrite_file().map_err(|error| StoreError::Io { path, error })
            }
            result => result,
        }
    }

    /// Reads a file that holds a whole directory, without verifying it.
    pub fn load_update(&self, file_name: &str) -> Result<Option<Update>, StoreError> {
        self.load_migrated_file::<_, migration::Update>(file_name)
    }

    /// Reads a file that [`Self::save_file`] wrote. Returns `None` if it does not exist.
    pub fn load_file<T: DeserializeOwned>(&self, file_name: &str) -> Result<Option<T>, StoreError> {
        self.load_migrated_file::<T, T>(file_name)
    }

    /// Like [`Self::load_file`], for a value that format 1 encoded as a `Previous`.
    pub fn load_migrated_file<T: DeserializeOwned, Previous: DeserializeOwned + Into<T>>(
        &self,
        file_name: &str,
    ) -> Result<Option<T>, StoreError> {
        let path = self.0.join(file_name);
        let bytes = match fs::read(&path) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(StoreError::Io { path, error }),
        };
        let value = match bytes.strip_prefix(MAGIC) {
            Some([FORMAT_VERSION, payload @ ..]) => crate::decode(payload),
            Some([1, payload @ ..]) => crate::decode(payload).map(Previous::into),
            Some(&[version, ..]) => return Err(StoreError::UnsupportedVersion { path, version }),
            _ => None,
        };
        value.map(Some).ok_or(StoreError::Malformed { path })
    }

    pub fn save_file(&self, file_name: &str, value: &impl Serialize) -> Result<(), StoreError> {
        let path = self.0.join(file_name);
        write_private_file(&path, &encode_file(value)).map_err(|error| StoreError::Io { path, error })
    }
}

fn encode_file(value: &impl Serialize) -> Vec<u8> {
    crate::encode(&(MAGIC, FORMAT_VERSION, value))
}

/// Replaces `path` with an owner-only file, so that a power loss leaves either the old contents or the new. The
/// file keeps its owner, who would otherwise lose access after a command that root runs.
pub fn write_private_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let parent = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    fs::create_dir_all(parent)?;
    let mut file = tempfile::NamedTempFile::new_in(parent)?;
    file.write_all(contents)?;
    #[cfg(unix)]
    if let Ok(metadata) = fs::symlink_metadata(&path) {
        use std::os::unix::fs::{MetadataExt, fchown};
        // Only root may give a file away.
        let _ = fchown(&file, Some(metadata.uid()), Some(metadata.gid()));
    }
    file.as_file().sync_all()?;
    file.persist(&path)?;
    #[cfg(unix)]
    fs::File::open(parent)?.sync_all()?;
    Ok(())
}
