//! Tells a connector's next process since when none has run. Every call blocks.
//!
//! The file holds the time of a clean stop, and is empty from the next start on. Emptying it works on a full disk.
//! It also holds the spool's change time, which differs if version 0.3.0 has run since, or if the files are a copy.

use std::{fs, io, path::Path};

use weir_directory::{
    access::{Coverage, UnixMilliseconds},
    write_private_file,
};

use super::SPOOL_DIRECTORY;

const FILE_NAME: &str = "access-stop-time";

/// Returns the coverage of a process that starts at `now`.
pub(super) fn take_coverage(state_path: &Path, now: UnixMilliseconds) -> Coverage {
    let path = state_path.join(FILE_NAME);
    let (coverage, result) = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            // Version 0.3.0 leaves only its spool.
            let has_run = state_path.join(SPOOL_DIRECTORY).exists();
            (if has_run { Coverage::Since(now) } else { Coverage::SinceEnrollment }, write_private_file(&path, &[]))
        }
        text => {
            let stopped_at =
                text.ok().and_then(|text| text.strip_suffix(&format_spool_stamp(state_path))?.parse().ok());
            (Coverage::Since(stopped_at.unwrap_or(now)), fs::File::create(&path).and_then(|file| file.sync_all()))
        }
    };
    if let Err(error) = result {
        tracing::error!(event = "access_entries_dropped", path = %path.display(), %error);
    }
    coverage
}

/// Returns the text that follows the time in the file.
fn format_spool_stamp(state_path: &Path) -> String {
    let metadata = fs::metadata(state_path.join(SPOOL_DIRECTORY)).ok();
    #[cfg(unix)]
    let stamp = {
        use std::os::unix::fs::MetadataExt;
        metadata.map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
    };
    #[cfg(not(unix))]
    let stamp = metadata.map(|it| (it.created().ok(), it.modified().ok()));
    format!(" {stamp:?}\n")
}

/// After a failure or a later change of the spool, the time until the next start is a gap.
pub(super) fn record_stop(state_path: &Path, now: UnixMilliseconds) {
    let text = format!("{now}{}", format_spool_stamp(state_path));
    let _ = write_private_file(&state_path.join(FILE_NAME), text.as_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_process_after_a_clean_stop_covers_the_time_since() {
        let directory = tempfile::tempdir().unwrap();
        let take_coverage = |now| take_coverage(directory.path(), now);
        assert_eq!([take_coverage(1), take_coverage(2)], [Coverage::SinceEnrollment, Coverage::Since(2)]);
        record_stop(directory.path(), 3);
        assert_eq!([take_coverage(4), take_coverage(5)], [Coverage::Since(3), Coverage::Since(5)]);
        fs::remove_file(directory.path().join(FILE_NAME)).unwrap();
        fs::create_dir(directory.path().join(SPOOL_DIRECTORY)).unwrap();
        assert_eq!(take_coverage(6), Coverage::Since(6));
    }

    #[test]
    fn stop_time_does_not_count_in_a_copy_or_after_another_process_has_written() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [original, copy] = directories.each_ref().map(|it| it.path());
        [original, copy].iter().for_each(|path| fs::create_dir(path.join(SPOOL_DIRECTORY)).unwrap());
        record_stop(original, 1);
        fs::copy(original.join(FILE_NAME), copy.join(FILE_NAME)).unwrap();
        assert_eq!([take_coverage(original, 2), take_coverage(copy, 2)], [Coverage::Since(1), Coverage::Since(2)]);
        record_stop(original, 3);
        // File times advance with the kernel's tick, or once a second on some file systems.
        std::thread::sleep(std::time::Duration::from_millis(1100));
        fs::write(original.join(SPOOL_DIRECTORY).join("file"), []).unwrap();
        assert_eq!(take_coverage(original, 4), Coverage::Since(4));
    }

    mod known_issues {
        use super::*;

        /// See `journal/bugs/stale-stop-time.md`. Restoring the file beside an unchanged spool stands for the rollback.
        #[test]
        #[should_panic(expected = "the process in between is hidden")]
        fn stop_time_does_not_count_after_the_rollback_of_a_block_device() {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join(FILE_NAME);
            record_stop(directory.path(), 1);
            let snapshot = fs::read(&path).unwrap();
            take_coverage(directory.path(), 2);
            fs::write(path, snapshot).unwrap();
            assert_eq!(take_coverage(directory.path(), 3), Coverage::Since(3), "the process in between is hidden");
        }
    }
}
