//! The files that a node keeps between runs.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde::{Serialize, de::DeserializeOwned};

use crate::{Directory, DirectoryError, Identity, KeyChain, Role, Scope, Update, migration};

const MAGIC: &[u8; 4] = b"weir";
const FORMAT_VERSION: u8 = 2;
pub const IDENTITY_FILE: &str = "identity";
const DIRECTORY_FILE: &str = "directory";
/// The digest of the head in [`DIRECTORY_FILE`], and the changes since.
const DELTA_FILE: &str = "directory-delta";
/// The whole directory is saved again once it is less than this many times the size of the delta.
const MIN_BASE_TO_DELTA_RATIO: u64 = 64;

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
        let apply_update = |file_name, base: Option<&Directory>, update| {
            Directory::apply_update(base, &root, identity.credential().role.into(), update)
                .map_err(|error| StoreError::Directory { path: self.0.join(file_name), error })
        };
        // The delta is read first, so that a concurrent save cannot remove it after its base has been read.
        let delta = self.load_file::<([u8; 32], Update)>(DELTA_FILE);
        let Some(update) = self.load_update(DIRECTORY_FILE)? else { return Ok(None) };
        let base = apply_update(DIRECTORY_FILE, None, update)?;
        match delta?.filter(|(digest, _)| *digest == base.head().compute_digest()) {
            Some((_, delta)) => apply_update(DELTA_FILE, Some(&base), delta).map(Some),
            None => Ok(Some(base)),
        }
    }

    pub fn save_directory(&self, directory: &Directory) -> Result<(), StoreError> {
        self.save_file(DIRECTORY_FILE, &directory.create_update(0, Scope::Full))?;
        // A delta that remains has another base's digest, and is ignored.
        let _ = fs::remove_file(self.0.join(DELTA_FILE));
        Ok(())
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

/// Saves successive versions of a directory, at a cost that follows the size of their changes.
#[derive(Debug)]
pub struct DirectoryWriter {
    state_directory: StateDirectory,
    role: Role,
    /// What this writer last saved whole, with the file's size and modification time.
    base: Option<(Directory, (u64, SystemTime))>,
    /// What it last saved, whole or as a delta.
    latest: Option<Directory>,
}

impl DirectoryWriter {
    pub fn new(state_directory: StateDirectory, role: Role) -> Self {
        Self { state_directory, role, base: None, latest: None }
    }

    /// Fails as [`StateDirectory::replace_directory`] does.
    pub fn save_directory(&mut self, directory: &Directory) -> Result<(), StoreError> {
        if self.save_delta(directory).is_none() {
            self.base = None;
            self.state_directory.replace_directory(directory, self.role)?;
            self.base = self.read_base_metadata().map(|metadata| (directory.clone(), metadata));
        }
        self.latest = Some(directory.clone());
        Ok(())
    }

    /// Replaces the writer's own copies of `directory`. One that was built separately shares no memory with it.
    pub fn share_directory(&mut self, directory: &Directory) {
        for copy in self.base.iter_mut().map(|(base, _)| base).chain(&mut self.latest) {
            if copy.head() == directory.head() {
                *copy = directory.clone();
            }
        }
    }

    /// Returns the version and the size of the whole directory that this writer last saved.
    pub fn get_base_size(&self) -> Option<(u64, u64)> {
        self.base.as_ref().map(|(base, (size, _))| (base.version(), *size))
    }

    /// Returns `None` if the whole directory must be saved.
    fn save_delta(&self, directory: &Directory) -> Option<()> {
        // A renewal also writes the file.
        let (base, (base_size, _)) = self.base.as_ref().filter(|it| Some(it.1) == self.read_base_metadata())?;
        let delta = directory.create_update(base.version(), Scope::Full);
        let bytes = encode_file(&(base.head().compute_digest(), &delta));
        if bytes.len() as u64 * MIN_BASE_TO_DELTA_RATIO > *base_size {
            return None;
        }
        // No delta leads to a directory of another branch. The earlier changes were checked when they were saved.
        let latest = self.latest.as_ref()?;
        let increment = directory.create_update(latest.version(), Scope::Full);
        Directory::apply_update(Some(latest), &base.head().chain, self.role.into(), increment).ok()?;
        write_private_file(&self.state_directory.0.join(DELTA_FILE), &bytes).ok()
    }

    fn read_base_metadata(&self) -> Option<(u64, SystemTime)> {
        let metadata = fs::metadata(self.state_directory.0.join(DIRECTORY_FILE)).ok()?;
        Some((metadata.len(), metadata.modified().ok()?))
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
