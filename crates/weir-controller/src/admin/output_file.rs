//! The files that commands create. None is overwritten, and none appears before it is complete.

use std::{fs, io, path::Path};

use weir_directory::write_private_file;

use crate::error::Error;

/// An empty file also fits on a full disk. This is larger than an admin's credential.
const PROBE_SIZE: usize = 4096;

/// Fails a command before it changes anything, if `path` cannot be created.
pub(super) fn check_creatable(path: &Path) -> Result<(), Error> {
    if path.exists() {
        return Err(Error::FileExists(path.into()));
    }
    // A probe under the final name would block the repetition of a command that is killed meanwhile.
    let probe = create_temporary_file(path).map_err(describe_failure(path))?;
    write_private_file(&probe, &[0; PROBE_SIZE]).map_err(describe_failure(path))
}

pub(super) fn write_file(path: &Path, contents: &[u8]) -> Result<(), Error> {
    create_file(path, |temporary| write_private_file(temporary, contents).map_err(describe_failure(path)))
}

/// Calls `write_contents` with a temporary path, and renames that to `path` unless another command has created it.
pub(super) fn create_file(path: &Path, write_contents: impl FnOnce(&Path) -> Result<(), Error>) -> Result<(), Error> {
    let temporary = create_temporary_file(path).map_err(describe_failure(path))?;
    write_contents(&temporary)?;
    let parent = temporary.with_file_name("");
    match temporary.persist_noclobber(path).map_err(io::Error::from) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Err(Error::FileExists(path.into())),
        result => result.and_then(|()| fs::File::open(parent)?.sync_all()).map_err(describe_failure(path)),
    }
}

fn create_temporary_file(path: &Path) -> io::Result<tempfile::TempPath> {
    let path = std::path::absolute(path)?;
    let parent = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    fs::create_dir_all(parent)?;
    Ok(tempfile::NamedTempFile::new_in(parent)?.into_temp_path())
}

fn describe_failure(path: &Path) -> impl FnOnce(io::Error) -> Error + use<> {
    Error::from_io(format!("cannot write {}", path.display()))
}
