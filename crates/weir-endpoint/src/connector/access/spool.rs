//! The batches that no controller has confirmed, one in each file. Every call blocks.
//!
//! A file never changes: a small one grows by being written under a new name. So during an upgrade either process may
//! send and delete any file without a lock. Its contents are those that version 0.3.0 reads and writes, so its name has
//! the rest: `PROCESS-NUMBER-COVERAGE-CHECKSUM.batch`.

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    path::{Path, PathBuf},
    vec,
};

use parking_lot::Mutex;
use weir_directory::{
    Name,
    access::{AccessBatch, AccessEntry, Coverage, SpoolFileName, UnixMilliseconds},
    write_private_file,
};

const EXTENSION: &str = "batch";
/// A file with fewer entries is replaced by one that has the next entries too.
const MIN_FILE_LENGTH: usize = 256;
/// The most entries in a file, and the number from which a request gets no further file.
const MAX_BATCH_LENGTH: usize = 8192;
/// Users' shares apply once the files exceed this fraction of the limit.
const BACKLOG_DIVISOR: u64 = 16;

pub(super) struct Spool {
    directory: PathBuf,
    max_size: u64,
    writer: Mutex<Writer>,
    /// Those that have been logged. Each upload tries them again.
    unreadable_paths: Mutex<HashSet<PathBuf>>,
}

#[derive(Default)]
struct Writer {
    /// The newest batch, without the entries that are in full files or have been delivered.
    batch: AccessBatch,
    /// The file that holds `batch`.
    path: Option<PathBuf>,
    file_count: u64,
    /// Of all files at the last listing, and those that this process has written since.
    size: u64,
    is_dropping: bool,
    /// The bytes of each user's entries since the backlog began.
    user_sizes: HashMap<Name, u64>,
    /// The entries beyond a share that have no sequence numbers yet, and the time of the first. They get theirs once in
    /// each [`AccessBatch::MAX_INTERVAL_MS`], so that a flood makes few files and gaps.
    excess: Option<(u64, UnixMilliseconds)>,
}

impl Writer {
    /// Starts a batch after the current one and `skipped_count` dropped entries.
    fn start_batch(&mut self, skipped_count: u64) {
        self.batch.first_sequence = self.batch.get_end_sequence() + skipped_count;
        (self.batch.entries, self.path) = (Vec::new(), None);
    }

    /// Drops the entries of each user who has filled more of the spool than is free. One user thus gets half of it.
    fn drop_excess(&mut self, entries: &mut Vec<AccessEntry>, max_size: u64) {
        if self.size < max_size / BACKLOG_DIVISOR {
            self.user_sizes = HashMap::new();
        } else if self.size < max_size {
            let is_excess = |entry: &mut AccessEntry| {
                self.user_sizes.get(&entry.accessor.user).is_some_and(|&size| size > max_size - self.size)
            };
            for AccessEntry { recorded_at, accessor, .. } in entries.extract_if(.., is_excess) {
                let (count, _) = self.excess.get_or_insert_with(|| {
                    tracing::error!(event = "access_entries_dropped", error = "the user exceeds a share of the spool", user = %accessor.user);
                    (0, recorded_at)
                });
                *count += 1;
            }
            for entry in entries {
                *self.user_sizes.entry(entry.accessor.user.clone()).or_default() +=
                    weir_directory::encode(entry).len() as u64;
            }
        }
    }
}

impl Spool {
    pub fn new(directory: PathBuf, process: u64, max_size: u64) -> Self {
        let batch = AccessBatch { process, ..AccessBatch::default() };
        let writer = Writer { batch, ..Writer::default() };
        Self { directory, max_size, writer: Mutex::new(writer), unreadable_paths: Mutex::default() }
    }

    /// Returns a batch without entries that makes the process known. The first call sets the coverage of all batches.
    pub fn get_announcement(&self, find_coverage: impl FnOnce() -> Coverage) -> AccessBatch {
        let batch = &mut self.writer.lock().batch;
        let coverage = Some(*batch.coverage.get_or_insert_with(find_coverage));
        AccessBatch { process: batch.process, coverage, ..AccessBatch::default() }
    }

    /// `take_entries` returns the new entries, how many were dropped after them, and the time.
    pub fn append_entries(
        &self,
        is_final: bool,
        take_entries: impl FnOnce() -> (Vec<AccessEntry>, u64, UnixMilliseconds),
    ) {
        let writer = &mut *self.writer.lock();
        let (mut entries, dropped_count, now) = take_entries();
        writer.drop_excess(&mut entries, self.max_size);
        let is_due = is_final || now.abs_diff(writer.batch.complete_until) >= AccessBatch::MAX_INTERVAL_MS;
        for chunk in entries.chunks(MAX_BATCH_LENGTH) {
            if writer.batch.entries.len() >= MIN_FILE_LENGTH {
                writer.start_batch(0);
            }
            let previous_length = writer.batch.entries.len();
            writer.batch.entries.extend_from_slice(chunk);
            let result = match writer.size < self.max_size {
                true => self.write_batch(writer, chunk[chunk.len() - 1].recorded_at),
                false => Err(io::Error::other(format!("the spool holds its limit of {} bytes", self.max_size))),
            };
            if let Err(error) = &result {
                if !writer.is_dropping {
                    tracing::error!(event = "access_entries_dropped", directory = %self.directory.display(), %error);
                }
                // A file without entries only marks the time, so the next one may still replace it.
                let path = writer.path.take().filter(|_| previous_length == 0);
                writer.start_batch(0);
                writer.path = path;
            }
            writer.is_dropping = result.is_err();
        }
        let dropped_count = dropped_count + writer.excess.take_if(|_| is_due).map_or(0, |(count, _)| count);
        if dropped_count > 0 {
            writer.start_batch(dropped_count);
        }
        if is_due {
            if writer.batch.entries.len() >= MIN_FILE_LENGTH {
                writer.start_batch(0);
            }
            writer.batch.is_final |= is_final;
            // It adds no entry, so the limit does not apply. After a failure, the controller sees the silence.
            let _ = self.write_batch(writer, now);
        }
    }

    fn write_batch(&self, writer: &mut Writer, complete_until: UnixMilliseconds) -> io::Result<()> {
        let complete_until = writer.excess.map_or(complete_until, |(_, dropped_at)| dropped_at.min(complete_until));
        (writer.batch.complete_until, writer.file_count) = (complete_until, writer.file_count + 1);
        let bytes = weir_directory::encode(&writer.batch);
        let name = SpoolFileName {
            process: writer.batch.process,
            number: writer.file_count,
            coverage: writer.batch.coverage,
            checksum: Some(crc32fast::hash(&bytes)),
        };
        let path = self.directory.join(format!("{name}.{EXTENSION}"));
        write_private_file(&path, &bytes).map_err(io::Error::other)?;
        writer.size += bytes.len() as u64;
        if let Some(previous) = writer.path.replace(path) {
            writer.size = writer.size.saturating_sub(remove_file(&previous));
        }
        Ok(())
    }

    /// Returns the files of all processes, oldest first.
    pub fn list_files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let entries: Vec<_> = entries.filter(|it| it.path().extension().is_some_and(|it| it == EXTENSION)).collect();
        let size = entries.iter().filter_map(|entry| Some(entry.metadata().ok()?.len())).sum();
        self.writer.lock().size = size;
        let mut paths: Vec<_> = entries.iter().map(fs::DirEntry::path).collect();
        paths.sort_unstable();
        paths
    }

    /// Joins the consecutive files at the start of `paths`, and returns the result with the paths that it has used.
    pub fn read_batch(&self, paths: &mut vec::IntoIter<PathBuf>) -> Option<(AccessBatch, Vec<PathBuf>)> {
        // A file that cannot be read holds up no other. One that is gone has been replaced, so the listing is outdated.
        let (mut batch, mut used_paths) = loop {
            let path = paths.next()?;
            match read_file(&path) {
                Ok(batch) => break (batch, vec![path]),
                Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
                Err(error) => {
                    if self.unreadable_paths.lock().insert(path.clone()) {
                        tracing::error!(event = "access_file_damaged", path = %path.display(), %error);
                    }
                }
            }
        };
        while batch.entries.len() < MAX_BATCH_LENGTH
            && let Some(next) = paths.as_slice().first().and_then(|path| read_file(path).ok())
            && (next.process, next.first_sequence) == (batch.process, batch.get_end_sequence())
        {
            (batch.complete_until, batch.is_final) = (next.complete_until, next.is_final);
            batch.entries.extend(next.entries);
            used_paths.extend(paths.next());
        }
        Some((batch, used_paths))
    }

    /// A controller has stored `paths`, which hold the entries of `process` below `end_sequence`.
    pub fn remove_delivered(&self, paths: &[PathBuf], (process, end_sequence): (u64, u64)) {
        let removed_size: u64 = paths.iter().map(remove_file).sum();
        let Writer { batch, size, .. } = &mut *self.writer.lock();
        *size = size.saturating_sub(removed_size);
        if batch.process == process && (batch.first_sequence..=batch.get_end_sequence()).contains(&end_sequence) {
            batch.entries.drain(..(end_sequence - batch.first_sequence) as usize);
            batch.first_sequence = end_sequence;
        }
    }
}

/// A damaged file is renamed, so that it does not hold up the later ones. The controller sees its gap.
fn read_file(path: &Path) -> io::Result<AccessBatch> {
    let decode_file = |bytes: Vec<u8>| {
        let name = SpoolFileName::parse(path.file_stem()?.to_str()?);
        let SpoolFileName { coverage, .. } =
            name.filter(|it| it.checksum.is_none_or(|it| it == crc32fast::hash(&bytes)))?;
        Some(AccessBatch { coverage, ..weir_directory::decode(&bytes)? })
    };
    let result = fs::read(path).and_then(|bytes| decode_file(bytes).ok_or(io::ErrorKind::InvalidData.into()));
    if let Err(error) = &result
        && error.kind() == io::ErrorKind::InvalidData
    {
        tracing::error!(event = "access_file_damaged", path = %path.display());
        let _ = fs::rename(path, path.with_extension("damaged"));
    }
    result
}

/// Returns the bytes that it has freed.
fn remove_file(path: &PathBuf) -> u64 {
    fs::metadata(path).and_then(|metadata| fs::remove_file(path).map(|()| metadata.len())).unwrap_or(0)
}

#[cfg(test)]
pub(super) mod tests {
    use weir_directory::{
        access::{AccessEvent, Accessor},
        diagnosis::{ClientRelease, ClientReport},
    };

    use super::*;

    pub fn create_user_entry(user: &str, recorded_at: UnixMilliseconds) -> AccessEntry {
        let name = || user.parse().unwrap();
        AccessEntry {
            recorded_at,
            accessor: Accessor { user: name(), device: name() },
            event: AccessEvent::Client(ClientReport::Release(ClientRelease {
                version: name(),
                operating_system: name(),
            })),
        }
    }

    /// The time of each entry is its sequence number.
    fn append_entries(spool: &Spool, sequences: std::ops::Range<u64>, dropped_count: u64, is_final: bool) {
        let create_entry = |recorded_at| create_user_entry("a", recorded_at);
        spool
            .append_entries(is_final, || (sequences.clone().map(create_entry).collect(), dropped_count, sequences.end));
    }

    /// Delivers every file, and returns each batch's process, sequence numbers and `is_final`.
    fn deliver_files(spool: &Spool) -> Vec<(u64, std::ops::Range<u64>, bool)> {
        let (mut paths, mut batches) = (spool.list_files().into_iter(), Vec::new());
        while let Some((batch, used_paths)) = spool.read_batch(&mut paths) {
            let sequences = batch.first_sequence..batch.get_end_sequence();
            assert!(batch.entries.iter().map(|entry| entry.recorded_at).eq(sequences.clone()));
            spool.remove_delivered(&used_paths, (batch.process, sequences.end));
            batches.push((batch.process, sequences, batch.is_final));
        }
        batches
    }

    #[test]
    fn the_next_process_delivers_each_entry_once_and_in_order() {
        let directory = tempfile::tempdir().unwrap();
        let first = Spool::new(directory.path().into(), 1, 1 << 20);
        append_entries(&first, 0..10, 0, false);
        assert_eq!(deliver_files(&first), [(1, 0..10, false)]);
        (1..100).for_each(|index| append_entries(&first, 10 * index..10 * index + 10, 0, index == 99));
        assert_eq!(first.list_files().len(), 4);
        let second = Spool::new(directory.path().into(), 2, 1 << 20);
        append_entries(&second, 0..5, 0, false);
        assert_eq!(deliver_files(&second), [(1, 10..1000, true), (2, 0..5, false)]);
        assert_eq!(deliver_files(&second), []);
    }

    #[test]
    fn entries_beyond_either_limit_keep_their_sequence_numbers() {
        let directory = tempfile::tempdir().unwrap();
        let spool = Spool::new(directory.path().into(), 1, 1000);
        append_entries(&spool, 0..5, 5, false);
        append_entries(&spool, 10..200, 0, false);
        append_entries(&spool, 200..300, 0, false);
        assert_eq!(deliver_files(&spool), [(1, 0..5, false), (1, 10..200, false)]);
        append_entries(&spool, 300..500, 0, false);
        append_entries(&spool, 500..600, 0, true);
        assert_eq!(deliver_files(&spool), [(1, 300..500, false), (1, 600..600, true)]);
    }

    #[test]
    fn flood_of_one_user_drops_no_entry_of_another_and_lies_within_the_gaps() {
        let directory = tempfile::tempdir().unwrap();
        let spool = Spool::new(directory.path().into(), 1, 100_000);
        let times = (1..=60).map(|second| 1000 * second);
        for time in times.clone() {
            let mut entries = vec![create_user_entry("flood", time); 200];
            entries.push(create_user_entry("ada", time));
            spool.append_entries(time == 60_000, || (entries, 0, time));
        }
        let (mut paths, mut entries, mut gaps) = (spool.list_files().into_iter(), Vec::new(), Vec::new());
        let (mut end_sequence, mut complete_until) = (0, 0);
        while let Some((batch, _)) = spool.read_batch(&mut paths) {
            let resumed_at = batch.entries.first().map_or(batch.complete_until, |entry| entry.recorded_at);
            gaps.extend((batch.first_sequence > end_sequence).then_some(complete_until..=resumed_at));
            (end_sequence, complete_until) = (batch.get_end_sequence(), batch.complete_until);
            entries.extend(batch.entries);
        }
        assert_eq!((end_sequence, gaps.len()), (60 * 201, 3));
        for time in times {
            assert!(entries.contains(&create_user_entry("ada", time)), "{time}");
            assert!(entries.contains(&create_user_entry("flood", time)) || gaps.iter().any(|gap| gap.contains(&time)));
        }
    }

    #[test]
    fn no_flipped_bit_gives_a_batch() {
        let directory = tempfile::tempdir().unwrap();
        let spool = Spool::new(directory.path().into(), 1, 1 << 20);
        append_entries(&spool, 0..3, 0, false);
        let path = spool.list_files().remove(0);
        let original = fs::read(&path).unwrap();
        for bit_index in 0..8 * original.len() {
            let mut bytes = original.clone();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            fs::write(&path, bytes).unwrap();
            assert_eq!(read_file(&path).ok(), None, "bit {bit_index}");
        }
    }

    #[test]
    fn files_are_exchanged_with_version_0_3_0() {
        let directory = tempfile::tempdir().unwrap();
        let earlier = AccessBatch { process: 1, entries: vec![create_user_entry("a", 0)], ..AccessBatch::default() };
        fs::write(directory.path().join("0000000000000001-0000000000000001.batch"), weir_directory::encode(&earlier))
            .unwrap();
        for (process, coverage) in [(2, Coverage::SinceEnrollment), (3, Coverage::Since(9))] {
            let spool = Spool::new(directory.path().into(), process, 1 << 20);
            spool.get_announcement(|| coverage);
            append_entries(&spool, 0..3, 0, false);
            let path = spool.list_files().pop().unwrap();
            assert_eq!(read_file(&path).unwrap().coverage, Some(coverage));
            assert_eq!(weir_directory::decode::<AccessBatch>(&fs::read(path).unwrap()).unwrap().entries.len(), 3);
        }
        // A directory stands for a file that cannot be read.
        fs::create_dir(directory.path().join("0-0.batch")).unwrap();
        let spool = Spool::new(directory.path().into(), 4, 1 << 20);
        assert_eq!(deliver_files(&spool), [(1, 0..1, false), (2, 0..3, false), (3, 0..3, false)]);
    }

    #[test]
    fn a_damaged_file_does_not_hold_up_the_later_ones() {
        let directory = tempfile::tempdir().unwrap();
        let spool = Spool::new(directory.path().into(), 1, 1 << 20);
        append_entries(&spool, 0..300, 0, false);
        append_entries(&spool, 300..310, 0, false);
        fs::write(&spool.list_files()[0], b"\xff").unwrap();
        assert_eq!([deliver_files(&spool), deliver_files(&spool)].concat(), [(1, 300..310, false)]);
    }
}
