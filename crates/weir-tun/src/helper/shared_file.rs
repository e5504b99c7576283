//! Edits a file that other programs read and write at any time, without losing their text or leaving it damaged.
//!
//! The file is often a symbolic link or a mount point, and a rename would lose the text of a writer that has it open. So
//! it is written in place, under a lease, which makes every other `open` wait.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Read},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::Path,
    time::Duration,
};

use tokio::time::{Instant, sleep};

/// A reader that keeps the file open prevents a lease. After this time, it is enough that no writer has it open.
const READER_TIMEOUT: Duration = Duration::from_millis(100);
const WRITER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// A program that has removed the file gets this time to create its own, or a link.
const CREATION_DELAY: Duration = Duration::from_millis(500);

/// What to do if another program keeps the file open for writing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriterPolicy {
    Fail,
    Overwrite,
}

/// Returns one character for each byte, since the file can have any encoding. A missing file is empty.
pub fn read_text(path: &Path) -> io::Result<String> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        result => Ok(decode_text(&result?)),
    }
}

fn decode_text(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

/// Replaces the text, as [`read_text`] returns it, with the result of `edit`. A cancellation changes nothing.
pub async fn edit_file(path: &Path, policy: WriterPolicy, edit: impl Fn(&str) -> String) -> io::Result<()> {
    let (started_at, mut writer_seen_at, mut contended_at) = (Instant::now(), None, None);
    while read_text(path).map(|text| edit(&text) != text)? {
        let has_writer = File::open(path).is_ok_and(|file| is_lease_contended(&file, libc::F_RDLCK));
        writer_seen_at = has_writer.then(|| writer_seen_at.unwrap_or_else(Instant::now));
        contended_at = contended_at.filter(|_| !has_writer);
        let is_overdue = writer_seen_at.is_some_and(|it| it.elapsed() >= WRITER_TIMEOUT);
        if is_overdue && policy == WriterPolicy::Fail {
            return Err(io::Error::other("another program keeps it open for writing"));
        }
        if (!has_writer || is_overdue) && (path.exists() || started_at.elapsed() >= CREATION_DELAY) {
            let file = OpenOptions::new().create(true).read(true).write(true).truncate(false).open(path)?;
            // A writer may have opened it since the test above, so the first refusal never counts.
            let has_only_readers = contended_at.is_some_and(|it: Instant| it.elapsed() >= READER_TIMEOUT);
            if !is_lease_contended(&file, libc::F_WRLCK) || has_only_readers || is_overdue {
                return replace_text(&file, edit);
            }
            contended_at.get_or_insert_with(Instant::now);
        }
        sleep(RETRY_INTERVAL).await;
    }
    Ok(())
}

/// Takes a lease until `file` is closed, unless another descriptor conflicts with it. Some file systems have no leases.
fn is_lease_contended(file: &File, lease_type: i32) -> bool {
    const F_SETSIG: i32 = 10;
    // SAFETY: both commands take an `int`. The notice of a waiting `open` would be SIGIO, which ends the process.
    let status = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG);
        libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, lease_type)
    };
    status == -1 && io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock
}

fn replace_text(mut file: &File, edit: impl Fn(&str) -> String) -> io::Result<()> {
    let mut previous = Vec::new();
    file.read_to_end(&mut previous)?;
    let bytes: Vec<_> = edit(&decode_text(&previous)).chars().map(|character| character as u8).collect();
    for version in list_versions(&previous, &bytes) {
        file.write_all_at(&version, 0)?;
        file.set_len(version.len() as u64)?;
        file.sync_data()?;
    }
    Ok(())
}

/// Returns the contents that lead from `previous` to `bytes`. A power loss can keep either of a change of the size and a
/// change of the bytes, so no step has both, and the size changes only by line breaks.
fn list_versions(previous: &[u8], bytes: &[u8]) -> Vec<Vec<u8>> {
    let pad = |text: &[u8]| [text, &vec![b'\n'; previous.len().max(bytes.len()) - text.len()]].concat();
    let mut versions = vec![previous.into(), pad(previous), pad(bytes), bytes.into()];
    versions.dedup();
    versions.split_off(1)
}

#[cfg(test)]
mod tests {
    use std::{io::Write, thread};

    use super::*;

    fn toggle_mark(text: &str) -> String {
        text.strip_prefix("# mark\n").map_or_else(|| format!("# mark\n{text}"), String::from)
    }

    #[test]
    fn power_loss_in_any_step_leaves_one_of_the_two_texts() {
        let texts = ["", "nameserver 10.0.0.1\n", "# mark\nnameserver 10.0.0.1\n", "nameserver 10.0.0.2\n"];
        for (previous, text) in texts.into_iter().flat_map(|previous| texts.map(|text| (previous, text))) {
            let versions = [vec![previous.into()], list_versions(previous.as_bytes(), text.as_bytes())].concat();
            assert_eq!(versions.last().unwrap(), text.as_bytes());
            for step in versions.windows(2) {
                for (bytes, size) in [(&step[0], step[1].len()), (&step[1], step[0].len())] {
                    let stored = decode_text(&bytes[..size.min(bytes.len())]);
                    assert!([previous, text].map(str::trim_end).contains(&stored.trim_end()), "{stored:?}");
                }
            }
        }
    }

    #[tokio::test]
    async fn text_of_a_concurrent_writer_survives() {
        let file = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let path = file.to_path_buf();
        let writer = thread::spawn(move || {
            for round in 0..300 {
                let (mut file, lines) = (File::create(&path).unwrap(), vec![format!("line {round}\n"); 1 + round % 4]);
                for line in &lines {
                    file.write_all(line.as_bytes()).unwrap();
                    thread::sleep(Duration::from_micros(round as u64 % 3 * 100));
                }
                drop(file);
                thread::sleep(Duration::from_micros(round as u64 % 5 * 500));
                assert_eq!(read_text(&path).unwrap().trim_start_matches("# mark\n"), lines.concat());
            }
        });
        while !writer.is_finished() {
            let _ = edit_file(&file, WriterPolicy::Fail, toggle_mark).await;
        }
        writer.join().unwrap();
    }

    #[tokio::test]
    async fn reader_delays_an_edit_and_a_writer_prevents_it() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::write(&path, b"r\xe9seau\n").unwrap();
        let _reader = File::open(&path).unwrap();
        edit_file(&path, WriterPolicy::Fail, toggle_mark).await.unwrap();
        let _writer = OpenOptions::new().append(true).open(&path).unwrap();
        edit_file(&path, WriterPolicy::Fail, toggle_mark).await.unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"# mark\nr\xe9seau\n");
        edit_file(&path, WriterPolicy::Overwrite, toggle_mark).await.unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"r\xe9seau\n");
    }
}
