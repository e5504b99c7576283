//! Tells a connector's next process since when none has run. Every call blocks.
//!
//! The file holds the time of a clean stop, and is empty from the next start on. Emptying it works on a full disk.
//! It also holds the spool's change time, which differs if version 0.3.0 has run since, or if the files are a copy.
//!
//! The rollback of a block device restores all of that, so the file counts only together with a copy in the host's memory.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use weir_directory::{
    IDENTITY_FILE,
    access::{Coverage, UnixMilliseconds},
    write_private_file,
};

use super::SPOOL_DIRECTORY;

const FILE_NAME: &str = "access-stop-time";
const MEMORY_DIRECTORY: &str = "/dev/shm";
/// A larger shift of the boot time means a step of the clock, as after the rollback of a virtual machine's memory.
const MAX_BOOT_TIME_SHIFT_MS: u64 = 2000;

/// The file's copy in a tmpfs. It begins with a line that has the boot time.
pub(super) struct MemoryCopy {
    path: PathBuf,
    /// `None` without Linux.
    booted_at: Option<UnixMilliseconds>,
}

impl MemoryCopy {
    pub fn new(state_path: &Path) -> Self {
        let uptime = fs::read_to_string("/proc/uptime").ok();
        let seconds = uptime.and_then(|text| text.split(' ').next()?.parse::<f64>().ok());
        let booted_at = seconds.map(|it| super::get_unix_milliseconds().saturating_sub((it * 1000.0) as u64));
        let state_path = fs::canonicalize(state_path).unwrap_or(state_path.into());
        // A collision causes only a gap.
        let hash = crc32fast::hash(state_path.as_os_str().as_encoded_bytes());
        Self { path: Path::new(MEMORY_DIRECTORY).join(format!("weir-{FILE_NAME}-{hash:08x}")), booted_at }
    }

    fn has_text(&self, state_path: &Path, expected: &str) -> bool {
        // Any user may create a file in that directory, such as a FIFO, and none may replace another's.
        #[cfg(unix)]
        let is_trusted = |file: fs::Metadata| {
            use std::os::unix::fs::MetadataExt;
            file.uid() == 0 || fs::metadata(state_path).is_ok_and(|directory| directory.uid() == file.uid())
        };
        #[cfg(not(unix))]
        let is_trusted = |_| state_path.exists();
        let compare_text = |text: String| {
            let (booted_at, text) = text.split_once('\n')?;
            Some(text == expected && self.booted_at?.abs_diff(booted_at.parse().ok()?) <= MAX_BOOT_TIME_SHIFT_MS)
        };
        fs::symlink_metadata(&self.path).is_ok_and(is_trusted)
            && fs::read_to_string(&self.path).ok().and_then(compare_text) == Some(true)
    }

    /// Returns whether the node has enrolled since the boot, and no process has started since that.
    fn is_first_start(&self, state_path: &Path) -> bool {
        let read_time = |path: &Path| fs::symlink_metadata(path).ok()?.modified().ok()?.duration_since(UNIX_EPOCH).ok();
        let (enrolled_at, started_at) = (read_time(&state_path.join(IDENTITY_FILE)), read_time(&self.path));
        started_at < enrolled_at
            && self.booted_at.is_some_and(|time| enrolled_at.unwrap_or_default().as_millis() >= time.into())
    }

    /// After a failure there is no copy, which causes only a gap.
    fn save_text(&self, text: &str) {
        let Some(booted_at) = self.booted_at else { return };
        let _ = fs::remove_file(&self.path);
        if self.path.parent().is_some_and(Path::is_dir) {
            let _ = write_private_file(&self.path, format!("{booted_at}\n{text}").as_bytes());
        }
    }
}

/// Returns the coverage of a process that starts at `now`.
pub(super) fn take_coverage(state_path: &Path, memory_copy: &MemoryCopy, now: UnixMilliseconds) -> Coverage {
    let path = state_path.join(FILE_NAME);
    let (coverage, result) = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            // Version 0.3.0 leaves only its spool.
            let has_run = state_path.join(SPOOL_DIRECTORY).exists() || !memory_copy.is_first_start(state_path);
            (if has_run { Coverage::Since(now) } else { Coverage::SinceEnrollment }, write_private_file(&path, &[]))
        }
        text => {
            let text = text.ok().filter(|text| memory_copy.has_text(state_path, text));
            let stopped_at = text.and_then(|text| text.strip_suffix(&format_spool_stamp(state_path))?.parse().ok());
            (Coverage::Since(stopped_at.unwrap_or(now)), fs::File::create(&path).and_then(|file| file.sync_all()))
        }
    };
    memory_copy.save_text("");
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
pub(super) fn record_stop(state_path: &Path, memory_copy: &MemoryCopy, now: UnixMilliseconds) {
    let text = format!("{now}{}", format_spool_stamp(state_path));
    let _ = write_private_file(&state_path.join(FILE_NAME), text.as_bytes());
    memory_copy.save_text(&text);
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// File times advance with the kernel's tick, or once a second on some file systems.
    const FILE_TIME_RESOLUTION: Duration = Duration::from_millis(1100);

    /// An enrolled connector, on a host that has booted at the epoch.
    struct Host {
        directory: tempfile::TempDir,
        memory_copy: MemoryCopy,
    }

    impl Host {
        fn new() -> Self {
            let directory = tempfile::tempdir().unwrap();
            fs::write(directory.path().join(IDENTITY_FILE), []).unwrap();
            Self { memory_copy: MemoryCopy { path: directory.path().join("memory"), booted_at: Some(0) }, directory }
        }

        fn get_path(&self, name: &str) -> PathBuf {
            self.directory.path().join(name)
        }

        fn take_coverage(&self, now: UnixMilliseconds) -> Coverage {
            take_coverage(self.directory.path(), &self.memory_copy, now)
        }

        fn record_stop(&self, now: UnixMilliseconds) {
            record_stop(self.directory.path(), &self.memory_copy, now);
        }
    }

    #[test]
    fn only_the_first_process_after_a_clean_stop_covers_the_time_since() {
        let host = Host::new();
        assert_eq!([host.take_coverage(1), host.take_coverage(2)], [Coverage::SinceEnrollment, Coverage::Since(2)]);
        host.record_stop(3);
        assert_eq!([host.take_coverage(4), host.take_coverage(5)], [Coverage::Since(3), Coverage::Since(5)]);
        let host = Host::new();
        fs::create_dir(host.get_path(SPOOL_DIRECTORY)).unwrap();
        assert_eq!(host.take_coverage(6), Coverage::Since(6));
    }

    #[test]
    fn stop_time_does_not_count_in_a_copy_or_after_another_process_has_written() {
        let hosts = [Host::new(), Host::new()];
        let [original, copy] = &hosts;
        hosts.iter().for_each(|host| fs::create_dir(host.get_path(SPOOL_DIRECTORY)).unwrap());
        original.record_stop(1);
        for name in [FILE_NAME, "memory"] {
            fs::copy(original.get_path(name), copy.get_path(name)).unwrap();
        }
        assert_eq!([original.take_coverage(2), copy.take_coverage(2)], [Coverage::Since(1), Coverage::Since(2)]);
        original.record_stop(3);
        std::thread::sleep(FILE_TIME_RESOLUTION);
        fs::write(original.get_path(SPOOL_DIRECTORY).join("file"), []).unwrap();
        assert_eq!(original.take_coverage(4), Coverage::Since(4));
    }

    /// Restoring the file beside an unchanged spool stands for the rollback.
    #[test]
    fn stop_time_does_not_count_after_the_rollback_of_a_block_device() {
        for case in ["crash", "stop", "reboot", "memory_snapshot"] {
            let mut host = Host::new();
            host.record_stop(1);
            let [disk, memory] = [FILE_NAME, "memory"].map(|name| fs::read(host.get_path(name)).unwrap());
            host.take_coverage(2);
            match case {
                "stop" => host.record_stop(3),
                "reboot" => fs::remove_file(host.get_path("memory")).unwrap(),
                "memory_snapshot" => {
                    fs::write(host.get_path("memory"), memory).unwrap();
                    host.memory_copy.booted_at = Some(60_000);
                }
                _ => {}
            }
            fs::write(host.get_path(FILE_NAME), disk).unwrap();
            assert_eq!(host.take_coverage(4), Coverage::Since(4), "{case}: the process in between is hidden");
        }
    }

    #[test]
    fn rollback_to_the_enrollment_hides_no_process() {
        for is_rebooted in [false, true] {
            let mut host = Host::new();
            assert_eq!(host.take_coverage(1), Coverage::SinceEnrollment);
            fs::remove_file(host.get_path(FILE_NAME)).unwrap();
            std::thread::sleep(FILE_TIME_RESOLUTION);
            if is_rebooted {
                fs::remove_file(host.get_path("memory")).unwrap();
                host.memory_copy.booted_at = Some(super::super::get_unix_milliseconds());
            }
            assert_eq!(host.take_coverage(2), Coverage::Since(2), "is_rebooted {is_rebooted}");
        }
    }
}
