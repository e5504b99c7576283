//! The output of `log.file`.

use std::{
    fs::{self, File},
    io::{self, Seek, Write},
    path::{Path, PathBuf},
};

#[cfg_attr(not(unix), allow(dead_code))]
pub struct LineFile {
    file: File,
    path: PathBuf,
}

pub fn open_file(path: &Path) -> io::Result<LineFile> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let file = File::options().create(true).append(true).open(path)?;
    Ok(LineFile { file, path: path.into() })
}

#[cfg(unix)]
impl LineFile {
    /// Opens `path` again once the file has been renamed or removed.
    fn follow_rotation(&mut self) -> io::Result<()> {
        use std::{os::unix::fs::MetadataExt, time::Duration};

        /// logrotate expects to create the new file itself.
        const CREATION_DELAY: Duration = Duration::from_millis(100);
        if !self.path.try_exists()? {
            std::thread::sleep(CREATION_DELAY);
        }
        let get_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        if fs::metadata(&self.path).ok().map(get_id) != Some(get_id(self.file.metadata()?)) {
            *self = open_file(&self.path)?;
        }
        Ok(())
    }
}

impl Write for LineFile {
    /// Takes whole lines only. A full disk cuts a line, and the rotation that frees the disk would separate its halves.
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        // Until the new file can be opened, the old one loses nothing, unless it has been removed.
        #[cfg(unix)]
        if let Err(error) = self.follow_rotation()
            && std::os::unix::fs::MetadataExt::nlink(&self.file.metadata()?) == 0
        {
            return Err(error);
        }
        let size = self.file.write(lines)?;
        let whole_size = lines[..size].iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1);
        let mut remove_partial_line = || {
            let end = self.file.stream_position()?.saturating_sub((size - whole_size) as u64);
            self.file.set_len(end.min(self.file.metadata()?.len()))
        };
        match whole_size {
            // A pipe cannot be truncated.
            _ if whole_size == size || remove_partial_line().is_err() => Ok(size),
            0 => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(whole_size),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn rotation_by_renaming_loses_no_line() {
        let directory = tempfile::tempdir().unwrap();
        let [path, rotated_path] = ["log", "log.1"].map(|name| directory.path().join(name));
        let mut file = open_file(&path).unwrap();
        for creates_file in [true, false] {
            file.write_all(b"before\n").and_then(|()| fs::rename(&path, &rotated_path)).unwrap();
            creates_file.then(|| File::create_new(&path).unwrap());
            file.write_all(b"after\n").unwrap();
            assert!(fs::read_to_string(&rotated_path).unwrap().ends_with("before\n"));
            assert_eq!(fs::read_to_string(&path).unwrap(), "after\n");
        }
    }

    #[test]
    fn write_fails_if_the_old_file_is_removed_and_the_new_one_cannot_be_opened() {
        let directory = tempfile::tempdir().unwrap();
        let [path, rotated_path] = ["log", "log.1"].map(|name| directory.path().join(name));
        let mut file = open_file(&path).unwrap();
        fs::rename(&path, &rotated_path).and_then(|()| fs::create_dir(&path)).unwrap();
        file.write_all(b"before\n").unwrap();
        assert_eq!(fs::read_to_string(&rotated_path).unwrap(), "before\n");
        fs::remove_file(&rotated_path).unwrap();
        assert_eq!(file.write(b"after\n").unwrap_err().kind(), io::ErrorKind::IsADirectory);
        fs::remove_dir(&path).and_then(|()| file.write_all(b"after\n")).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "after\n");
    }
}
