//! Lets a client process end the sessions of a predecessor that was killed.
//!
//! Each process keeps a file in the state directory, with its id in the name and its connectors as lines, and locks it.
//! So a file that another process can lock belongs to one that has ended, and never to one that runs concurrently.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use weir_proto::client::ProcessRecord;

const FILE_PREFIX: &str = "process-";
/// Each costs a circuit to each of its connectors. The others are left to a later process.
const MAX_PREDECESSOR_COUNT: usize = 32;
const MAX_FILE_SIZE: u64 = 64 << 10;

pub(crate) struct ProcessFiles {
    /// What the files are to say: this process's record, and whether its predecessors' are still needed.
    latest: Arc<Mutex<Option<(ProcessRecord, bool)>>>,
    files: Arc<Mutex<LockedFiles>>,
}

struct LockedFiles {
    directory: PathBuf,
    own: Option<File>,
    predecessors: Vec<(PathBuf, File)>,
}

impl ProcessFiles {
    /// Also returns the records of the processes that have ended, whose files it locks.
    pub fn open(directory: &Path) -> (Self, Vec<ProcessRecord>) {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        let (records, predecessors) =
            entries.filter_map(|entry| lock_predecessor(&entry)).take(MAX_PREDECESSOR_COUNT).unzip();
        let files = LockedFiles { directory: directory.into(), own: None, predecessors };
        (Self { latest: Arc::default(), files: Arc::new(Mutex::new(files)) }, records)
    }

    /// Writes on another thread. A record without connectors deletes this process's file.
    pub fn save_record(&self, record: ProcessRecord, has_predecessors: bool) -> JoinHandle<()> {
        *self.latest.lock() = Some((record, has_predecessors));
        let (latest, files) = (self.latest.clone(), self.files.clone());
        tokio::task::spawn_blocking(move || {
            let mut files = files.lock();
            let Some((record, has_predecessors)) = latest.lock().take() else { return };
            if !has_predecessors {
                files.predecessors.drain(..).for_each(|(path, _file)| _ = fs::remove_file(path));
            }
            // As in a read-only state directory, the sessions of a killed process then end with their leases.
            if let Err(error) = files.write_record(&record) {
                tracing::debug!(event = "process_not_recorded", %error);
            }
        })
    }
}

impl LockedFiles {
    fn write_record(&mut self, record: &ProcessRecord) -> io::Result<()> {
        let path = self.directory.join(format!("{FILE_PREFIX}{:016x}", record.process));
        if record.connectors.is_empty() {
            return self.own.take().map_or(Ok(()), |_file| fs::remove_file(path));
        }
        let file = match &mut self.own {
            Some(file) => file,
            own => own.insert(create_locked_file(&path)?),
        };
        let text: String = record.connectors.iter().map(|name| format!("{name}\n")).collect();
        file.rewind()?;
        file.write_all(text.as_bytes())?;
        file.set_len(text.len() as u64)
    }
}

fn create_locked_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let file = options.write(true).create_new(true).open(path)?;
    file.try_lock()?;
    Ok(file)
}

fn lock_predecessor(entry: &fs::DirEntry) -> Option<(ProcessRecord, (PathBuf, File))> {
    let process = u64::from_str_radix(entry.file_name().to_str()?.strip_prefix(FILE_PREFIX)?, 16).ok()?;
    // An empty file's process may be about to lock it.
    entry.metadata().ok().filter(|metadata| metadata.is_file() && metadata.len() > 0)?;
    let (file, mut text) = (File::open(entry.path()).ok()?, String::new());
    file.try_lock().ok()?;
    (&file).take(MAX_FILE_SIZE).read_to_string(&mut text).ok()?;
    let connectors = text.lines().filter_map(|line| line.parse().ok()).collect();
    Some((ProcessRecord { process, connectors }, (entry.path(), file)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(process: u64, connectors: &[&str]) -> ProcessRecord {
        ProcessRecord { process, connectors: connectors.iter().map(|name| name.parse().unwrap()).collect() }
    }

    #[tokio::test]
    async fn only_a_process_that_has_ended_is_a_predecessor_and_only_until_its_connectors_know() {
        let directory = tempfile::tempdir().unwrap();
        let (first, _) = ProcessFiles::open(directory.path());
        first.save_record(create_record(1, &["connector-a", "connector-b"]), false).await.unwrap();
        first.save_record(create_record(1, &["connector-b"]), false).await.unwrap();
        assert_eq!(ProcessFiles::open(directory.path()).1, []);
        drop(first);

        let (second, records) = ProcessFiles::open(directory.path());
        assert_eq!(records, [create_record(1, &["connector-b"])]);
        second.save_record(create_record(2, &[]), true).await.unwrap();
        drop(second);

        let (third, records) = ProcessFiles::open(directory.path());
        assert_eq!(records.len(), 1);
        third.save_record(create_record(3, &["connector-a"]), false).await.unwrap();
        third.save_record(create_record(3, &[]), false).await.unwrap();
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
