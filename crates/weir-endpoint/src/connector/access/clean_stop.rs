//! Tells a connector's next process since when none has run. Every call blocks.
//!
//! The file holds the time of a clean stop, and is empty from the next start on. Emptying it works on a full disk.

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
            let stopped_at = text.ok().and_then(|text| text.strip_suffix('\n')?.parse().ok());
            (Coverage::Since(stopped_at.unwrap_or(now)), fs::File::create(&path).and_then(|file| file.sync_all()))
        }
    };
    if let Err(error) = result {
        tracing::error!(event = "access_entries_dropped", path = %path.display(), %error);
    }
    coverage
}

/// After a failure, the time until the next start is a gap.
pub(super) fn record_stop(state_path: &Path, now: UnixMilliseconds) {
    let _ = write_private_file(&state_path.join(FILE_NAME), format!("{now}\n").as_bytes());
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
}
