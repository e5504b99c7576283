//! JSON-line logs, written by a background thread so that a slow disk does not delay forwarding.

mod json;

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::{Mutex, MutexGuard, PoisonError},
    thread::{self, Thread},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use tracing::{Event, Subscriber, level_filters::LevelFilter};
use tracing_subscriber::{
    Layer,
    filter::Targets,
    layer::{self, SubscriberExt},
};

use crate::config::LogSettings;

/// Above this, the thread that logs waits for the output, which bounds memory without dropping a line.
const MAX_PENDING_BYTES: usize = 8 << 20;
/// The writer pauses this long after each write, so that a busy node's lines share a write and never wake a thread.
const WRITE_INTERVAL: Duration = Duration::from_millis(1);

static PENDING_LINES: Mutex<Vec<u8>> = Mutex::new(Vec::new());
/// Locked before `PENDING_LINES` and for the whole write, so that lines stay in order.
static OUTPUT: Mutex<Option<Box<dyn Write + Send>>> = Mutex::new(None);

/// Starts logging to the configured file, or to standard error.
pub fn start(settings: &LogSettings) -> Result<()> {
    *lock_mutex(&OUTPUT) = Some(match &settings.file {
        Some(path) => Box::new(open_file(path).with_context(|| format!("cannot open log.file {}", path.display()))?),
        None => Box::new(io::stderr()),
    });
    let writer_thread = thread::Builder::new().name("log".into()).spawn(|| {
        loop {
            thread::park();
            flush();
            thread::sleep(WRITE_INTERVAL);
        }
    })?;
    let layer = JsonLines(writer_thread.thread().clone());
    let filter = Targets::new().with_default(settings.level.min(LevelFilter::WARN)).with_target("weir", settings.level);
    Ok(tracing::subscriber::set_global_default(tracing_subscriber::registry().with(layer).with(filter))?)
}

/// Returns once every line that has been logged is written.
pub fn flush() {
    let mut output = lock_mutex(&OUTPUT);
    let lines = std::mem::take(&mut *lock_mutex(&PENDING_LINES));
    if let Some(Err(error)) = output.as_mut().map(|output| output.write_all(&lines)) {
        _ = writeln!(io::stderr(), "cannot write {} bytes to the log: {error}", lines.len());
    }
}

/// Makes a panic on any thread end the process. A node that has lost a thread could look alive and forward nothing.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        tracing::error!(event = "panicked", thread = thread::current().name(), error = %panic);
        flush();
        print_panic(panic);
        std::process::exit(101);
    }));
}

fn open_file(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    File::options().create(true).append(true).open(path)
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Queues lines for the thread that it holds.
struct JsonLines(Thread);

impl<S: Subscriber> Layer<S> for JsonLines {
    fn on_event(&self, event: &Event<'_>, _: layer::Context<'_, S>) {
        let line = json::format_event(event, SystemTime::now().max(SystemTime::UNIX_EPOCH));
        let mut pending_lines = lock_mutex(&PENDING_LINES);
        pending_lines.extend_from_slice(&line);
        let is_full = pending_lines.len() > MAX_PENDING_BYTES;
        drop(pending_lines);
        if is_full {
            flush();
        } else {
            self.0.unpark();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs itself again as a child, because the logger and the panic hook belong to the process.
    #[test]
    fn panic_on_another_thread_ends_the_process_after_writing_every_line() {
        const FILE_VARIABLE: &str = "WEIR_TEST_LOG_FILE";
        const LINE_COUNT: usize = 20_000;
        if let Some(path) = std::env::var_os(FILE_VARIABLE) {
            install_panic_hook();
            start(&LogSettings { file: Some(path.into()), ..LogSettings::default() }).unwrap();
            let padding = "x".repeat(2 * MAX_PENDING_BYTES / LINE_COUNT);
            (0..LINE_COUNT).for_each(|index| tracing::info!(event = "counted", index, padding));
            let (text, absent) = ("\"quoted\"\n\\ é", None::<u64>);
            tracing::warn!(text, shown = %text, debugged = ?Some(1), negative = -1, ratio = 0.5, is_set = true, absent);
            _ = thread::spawn(|| panic!("deliberate")).join();
            return;
        }
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log.jsonl");
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let output = command.arg("panic_on_another_thread").env(FILE_VARIABLE, &path).output().unwrap();
        assert_eq!(output.status.code(), Some(101));
        let text = fs::read_to_string(path).unwrap();
        let lines: Vec<serde_json::Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!(lines.len(), LINE_COUNT + 2);
        assert!(lines[..LINE_COUNT].iter().enumerate().all(|(index, line)| line["index"] == index));
        let (timestamp, text) = (lines[LINE_COUNT]["timestamp"].as_str().unwrap(), "\"quoted\"\n\\ é");
        assert!(humantime::parse_rfc3339(timestamp).unwrap().elapsed().is_ok(), "{timestamp}");
        let expected_line = serde_json::json!({
            "timestamp": timestamp, "level": "WARN", "text": text, "shown": text, "debugged": "Some(1)",
            "negative": -1, "ratio": 0.5, "is_set": true,
        });
        assert_eq!(lines[LINE_COUNT], expected_line);
        assert_eq!(lines[LINE_COUNT + 1]["event"], "panicked");
    }
}
