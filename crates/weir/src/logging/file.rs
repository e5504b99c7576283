//! The output of `log.file`.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

/// logrotate expects to create the new file itself.
const CREATION_DELAY: Duration = Duration::from_millis(100);
/// Another process's write is visible page by page, so a line counts as partial only if the file stops growing.
const PARTIAL_LINE_DELAY: Duration = Duration::from_millis(100);

#[cfg_attr(not(unix), allow(dead_code))]
pub struct LineFile {
    file: File,
    /// `None` unless `file` is a regular file that this process may read.
    reader: Option<File>,
    path: PathBuf,
    /// What `read_descriptor_path` returned when `file` was opened.
    descriptor_path: Option<PathBuf>,
}

pub fn open_file(path: &Path) -> io::Result<LineFile> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let file = File::options().create(true).append(true).open(path)?;
    let reader = file.metadata()?.is_file().then(|| File::open(path).ok()).flatten();
    Ok(LineFile { descriptor_path: read_descriptor_path(&file), file, reader, path: path.into() })
}

/// Returns the current path of `file`, which needs no access to its directory.
#[cfg(target_os = "linux")]
fn read_descriptor_path(file: &File) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))).ok()
}

#[cfg(not(target_os = "linux"))]
fn read_descriptor_path(_: &File) -> Option<PathBuf> {
    None
}

impl LineFile {
    /// Whether `file` has been renamed or removed.
    #[cfg(unix)]
    fn is_rotated(&self) -> bool {
        use std::os::unix::fs::MetadataExt;

        let get_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match fs::metadata(&self.path) {
            Ok(metadata) => self.file.metadata().ok().map(get_id) != Some(get_id(metadata)),
            Err(error) if error.kind() == io::ErrorKind::NotFound || self.descriptor_path.is_none() => true,
            Err(_) => read_descriptor_path(&self.file) != self.descriptor_path,
        }
    }

    #[cfg(not(unix))]
    fn is_rotated(&self) -> bool {
        false
    }

    /// Opens `path` again after a rotation. The old file is no fallback, because a compressor may have read its end.
    fn follow_rotation(&mut self) -> io::Result<()> {
        if self.is_rotated() {
            if !self.path.try_exists()? {
                thread::sleep(CREATION_DELAY);
            }
            *self = open_file(&self.path)?;
        }
        Ok(())
    }

    /// Appends a newline if another process has left a partial line, as it does if SIGKILL interrupts its write.
    fn terminate_partial_line(&mut self) -> io::Result<()> {
        let Some(reader) = &mut self.reader else { return Ok(()) };
        let mut previous_size = None;
        loop {
            let (size, mut last_byte) = (self.file.metadata()?.len(), [b'\n']);
            if size > 0 && size != self.file.stream_position()? {
                // The read returns nothing if the file has been truncated meanwhile.
                let _ = reader.seek(SeekFrom::Start(size - 1)).and_then(|_| reader.read(&mut last_byte))?;
            }
            if last_byte == [b'\n'] {
                return Ok(());
            } else if previous_size.replace(size) == Some(size) {
                return self.file.write_all(b"\n");
            }
            thread::sleep(PARTIAL_LINE_DELAY);
        }
    }

    /// Writes `lines`, and moves them to the new file if a rotation has happened since `follow_rotation`.
    fn append_lines(&mut self, lines: &[u8]) -> io::Result<usize> {
        self.terminate_partial_line()?;
        let size = self.file.write(lines)?;
        if !self.is_rotated() {
            return Ok(size);
        }
        // If another process has appended since, a duplicate is better than the loss of its lines.
        if let (Ok(end), Ok(metadata)) = (self.file.stream_position(), self.file.metadata())
            && end == metadata.len()
        {
            _ = self.file.set_len(end.saturating_sub(size as u64));
        }
        self.follow_rotation()?;
        self.terminate_partial_line()?;
        self.file.write(lines)
    }
}

impl Write for LineFile {
    /// Takes whole lines only. A full disk cuts a line, and the rotation that frees the disk would separate its halves.
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        self.follow_rotation()?;
        let size = self.append_lines(lines)?;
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
    fn write_fails_after_a_rotation_until_the_new_file_can_be_opened() {
        let directory = tempfile::tempdir().unwrap();
        let [path, rotated_path] = ["log", "log.1"].map(|name| directory.path().join(name));
        let mut file = open_file(&path).unwrap();
        fs::rename(&path, &rotated_path).and_then(|()| fs::create_dir(&path)).unwrap();
        assert_eq!(file.write(b"after\n").unwrap_err().kind(), io::ErrorKind::IsADirectory);
        assert_eq!(fs::read_to_string(&rotated_path).unwrap(), "");
        fs::remove_file(&rotated_path).unwrap();
        assert_eq!(file.write(b"after\n").unwrap_err().kind(), io::ErrorKind::IsADirectory);
        fs::remove_dir(&path).and_then(|()| file.write_all(b"after\n")).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "after\n");
    }

    #[test]
    fn rotation_between_the_check_and_the_write_moves_the_lines_to_the_new_file() {
        let directory = tempfile::tempdir().unwrap();
        let [path, rotated_path] = ["log", "log.1"].map(|name| directory.path().join(name));
        let mut file = open_file(&path).unwrap();
        file.write_all(b"before\n").and_then(|()| file.follow_rotation()).unwrap();
        fs::rename(&path, &rotated_path).unwrap();
        assert_eq!(file.append_lines(b"after\n").unwrap(), 6);
        assert_eq!(fs::read_to_string(&rotated_path).unwrap(), "before\n");
        assert_eq!(fs::read_to_string(&path).unwrap(), "after\n");
    }

    /// A symlink loop makes the lookup fail for root too, unlike a directory's permissions.
    #[test]
    #[cfg(target_os = "linux")]
    fn file_with_an_inaccessible_path_takes_lines_until_it_is_renamed() {
        use std::os::unix::fs::symlink;

        let directory = tempfile::tempdir().unwrap();
        let [path, rotated_path, link_path] = ["log", "log.1", "link"].map(|name| directory.path().join(name));
        let mut file = symlink(".", &link_path).and_then(|()| open_file(&link_path.join("log"))).unwrap();
        fs::remove_file(&link_path).and_then(|()| symlink("link", &link_path)).unwrap();
        file.write_all(b"before\n").and_then(|()| fs::rename(&path, &rotated_path)).unwrap();
        file.write(b"after\n").unwrap_err();
        assert_eq!(fs::read_to_string(&rotated_path).unwrap(), "before\n");
    }

    #[test]
    fn line_after_a_partial_line_is_whole() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        let append_text = |text: &str| File::options().append(true).open(&path).unwrap().write_all(text.as_bytes());
        fs::write(&path, "predecess").unwrap();
        let mut file = open_file(&path).unwrap();
        file.write_all(b"first\n").unwrap();
        append_text("concurr").and_then(|()| file.write_all(b"second\n")).unwrap();
        append_text("whole\n").and_then(|()| file.write_all(b"third\n")).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "predecess\nfirst\nconcurr\nsecond\nwhole\nthird\n");
    }
}
