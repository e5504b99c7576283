//! Lets a client process end the sessions of a predecessor that was killed.
//!
//! Each process keeps a file in the state directory, with its id in the name and its connectors and longest lease as lines,
//! and locks it. So a file that another process can lock belongs to one that has ended, and never to one that runs concurrently.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use weir_proto::{
    Instant,
    client::{Client, ProcessRecord},
};

const FILE_PREFIX: &str = "process-";
/// No connector's name has an equals sign.
const LEASE_PREFIX: &str = "lease_seconds=";
/// Each costs a descriptor, and a circuit to each of its connectors. The others wait for their turn.
const MAX_PREDECESSOR_COUNT: usize = 32;
const MAX_FILE_SIZE: u64 = 64 << 10;
/// A younger file that is empty may belong to a process that is about to lock it.
const MIN_EMPTY_FILE_AGE: Duration = Duration::from_secs(60);

pub(crate) struct ProcessFiles {
    /// The other processes' files at the start, until they have been read.
    unread_paths: Vec<PathBuf>,
    latest: Arc<Mutex<PendingState>>,
    own_file: Arc<Mutex<OwnFile>>,
}

/// What the files are to say.
#[derive(Default)]
struct PendingState {
    record: Option<ProcessRecord>,
    /// The processes whose files are still needed.
    needed_processes: Vec<u64>,
    predecessors: Vec<Predecessor>,
}

struct Predecessor {
    process: u64,
    path: PathBuf,
    _lock: File,
}

struct OwnFile {
    directory: PathBuf,
    /// With its contents.
    file: Option<(File, String)>,
}

impl ProcessFiles {
    pub fn open(directory: &Path) -> Self {
        let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
        Self {
            unread_paths: paths.filter(|path| parse_process(path).is_some()).collect(),
            latest: Arc::default(),
            own_file: Arc::new(Mutex::new(OwnFile { directory: directory.into(), file: None })),
        }
    }

    /// Gives `node` the records of further processes that have ended, as far as it has finished earlier ones.
    pub fn end_predecessors(&mut self, now: Instant, node: &mut Client) {
        let pending_count = BTreeSet::from_iter(node.list_predecessors()).len();
        let records = self.lock_predecessors(MAX_PREDECESSOR_COUNT.saturating_sub(pending_count));
        records.into_iter().for_each(|record| node.end_predecessor(now, record));
    }

    fn lock_predecessors(&mut self, max_count: usize) -> Vec<ProcessRecord> {
        let paths = std::iter::from_fn(|| self.unread_paths.pop());
        let (records, predecessors): (Vec<_>, Vec<_>) = paths.filter_map(lock_predecessor).take(max_count).unzip();
        let mut latest = self.latest.lock();
        latest.needed_processes.extend(records.iter().map(|record| record.process));
        latest.predecessors.extend(predecessors);
        records
    }

    /// Writes on another thread, and deletes the files of predecessors other than `needed_processes`. A record without
    /// connectors deletes this process's file.
    pub fn save_record(&self, record: ProcessRecord, needed_processes: Vec<u64>) -> JoinHandle<()> {
        let mut state = self.latest.lock();
        (state.record, state.needed_processes) = (Some(record), needed_processes);
        let (latest, own_file) = (self.latest.clone(), self.own_file.clone());
        tokio::task::spawn_blocking(move || {
            let (mut own_file, mut state) = (own_file.lock(), latest.lock());
            let PendingState { record, needed_processes, predecessors } = &mut *state;
            let Some(record) = record.take() else { return };
            let ended: Vec<_> = predecessors.extract_if(.., |it| !needed_processes.contains(&it.process)).collect();
            drop(state);
            ended.into_iter().for_each(|predecessor| _ = fs::remove_file(&predecessor.path));
            // As in a read-only state directory, the sessions of a killed process then end with their leases.
            if let Err(error) = own_file.write_record(&record) {
                tracing::debug!(event = "process_not_recorded", %error);
            }
        })
    }
}

impl OwnFile {
    /// The record must outlast a power loss, which leaves sessions behind as a kill does.
    fn write_record(&mut self, record: &ProcessRecord) -> io::Result<()> {
        let path = self.directory.join(format!("{FILE_PREFIX}{:016x}", record.process));
        if record.connectors.is_empty() {
            return self.file.take().map_or(Ok(()), |_file| fs::remove_file(path));
        }
        let (file, written_text) = match &mut self.file {
            Some(file) => file,
            own => own.insert((create_locked_file(&path)?, String::new())),
        };
        let names = record.connectors.iter().map(|name| format!("{name}\n"));
        let text: String = names.chain([format!("{LEASE_PREFIX}{}\n", record.lease.as_secs())]).collect();
        if text != *written_text {
            file.rewind()?;
            file.write_all(text.as_bytes())?;
            file.set_len(text.len() as u64)?;
            file.sync_all()?;
            if cfg!(unix) && written_text.is_empty() {
                File::open(&self.directory)?.sync_all()?;
            }
            *written_text = text;
        }
        Ok(())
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

fn parse_process(path: &Path) -> Option<u64> {
    u64::from_str_radix(path.file_name()?.to_str()?.strip_prefix(FILE_PREFIX)?, 16).ok()
}

fn lock_predecessor(path: PathBuf) -> Option<(ProcessRecord, Predecessor)> {
    let (process, metadata) = (parse_process(&path)?, fs::symlink_metadata(&path).ok()?);
    let is_old = || metadata.modified().is_ok_and(|time| time.elapsed().is_ok_and(|age| age >= MIN_EMPTY_FILE_AGE));
    if !metadata.is_file() || (metadata.len() == 0 && !is_old()) {
        return None;
    }
    let (file, mut text) = (File::open(&path).ok()?, String::new());
    file.try_lock().ok()?;
    (&file).take(MAX_FILE_SIZE).read_to_string(&mut text).ok()?;
    let connectors = text.lines().filter_map(|line| line.parse().ok()).collect();
    let seconds = text.lines().find_map(|line| line.strip_prefix(LEASE_PREFIX)?.parse().ok());
    let record = ProcessRecord { process, connectors, lease: Duration::from_secs(seconds.unwrap_or(0)) };
    Some((record, Predecessor { process, path, _lock: file }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(process: u64, connectors: &[&str]) -> ProcessRecord {
        let connectors = connectors.iter().map(|name| name.parse().unwrap()).collect();
        ProcessRecord { process, connectors, lease: Duration::from_secs(8 * 3600) }
    }

    fn open_files(directory: &Path) -> (ProcessFiles, Vec<ProcessRecord>) {
        let mut files = ProcessFiles::open(directory);
        let records = files.lock_predecessors(MAX_PREDECESSOR_COUNT);
        (files, records)
    }

    #[tokio::test]
    async fn only_a_process_that_has_ended_is_a_predecessor_and_only_until_its_connectors_know() {
        let directory = tempfile::tempdir().unwrap();
        let (first, _) = open_files(directory.path());
        first.save_record(create_record(1, &["connector-a", "connector-b"]), vec![]).await.unwrap();
        first.save_record(create_record(1, &["connector-b"]), vec![]).await.unwrap();
        assert_eq!(open_files(directory.path()).1, []);
        drop(first);

        let (second, records) = open_files(directory.path());
        assert_eq!(records, [create_record(1, &["connector-b"])]);
        second.save_record(create_record(2, &[]), vec![1]).await.unwrap();
        drop(second);

        let (third, records) = open_files(directory.path());
        assert_eq!(records.len(), 1);
        third.save_record(create_record(3, &["connector-a"]), vec![]).await.unwrap();
        third.save_record(create_record(3, &[]), vec![]).await.unwrap();
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }

    /// The files have no lease, as those of earlier releases.
    #[tokio::test]
    async fn every_predecessor_gets_its_turn_while_one_keeps_waiting() {
        let directory = tempfile::tempdir().unwrap();
        for process in 1..=100 {
            fs::write(directory.path().join(format!("{FILE_PREFIX}{process:016x}")), "connector-a\n").unwrap();
        }
        let (mut files, mut records) = open_files(directory.path());
        let (waiting_process, mut processes) = (records[0].process, BTreeSet::new());
        while !records.is_empty() {
            assert!(records.iter().all(|record| record.connectors.len() == 1 && processes.insert(record.process)));
            files.save_record(create_record(0, &[]), vec![waiting_process]).await.unwrap();
            records = files.lock_predecessors(MAX_PREDECESSOR_COUNT - 1);
        }
        assert_eq!((processes.len(), fs::read_dir(directory.path()).unwrap().count()), (100, 1));
    }

    #[tokio::test]
    async fn an_empty_file_is_deleted_only_once_its_process_cannot_be_starting() {
        let directory = tempfile::tempdir().unwrap();
        let paths = [1, 2].map(|process| directory.path().join(format!("{FILE_PREFIX}{process:016x}")));
        let files = paths.each_ref().map(|path| File::create(path).unwrap());
        files[0].set_modified(std::time::SystemTime::now() - 2 * MIN_EMPTY_FILE_AGE).unwrap();
        open_files(directory.path()).0.save_record(create_record(3, &[]), vec![]).await.unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, true]);
    }
}
