//! JSON-line logs, written by a background thread so that a slow or blocked output delays no stream.

mod file;
mod json;
mod queue;

use std::{
    io::{self, Write},
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, Thread},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use prometheus_client::{metrics::counter::ConstCounter, registry::Registry};
use tracing::{Event, Subscriber, level_filters::LevelFilter};
use tracing_subscriber::{
    Layer,
    filter::Targets,
    layer::{self, SubscriberExt},
};
use weir_endpoint::AUDIT_LOG_TARGET;

use self::{file::open_file, queue::LineQueue};
use crate::config::LogSettings;

/// Writes are at least this far apart, so that a busy node's lines share a write and a wakeup. It is also the longest
/// that a line waits for the writer, and so what SIGKILL can lose.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(1);
/// How long a process that ends waits for a slow output, or with audit lines for a blocked one.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const PRINT_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: LineQueue = LineQueue::new();
static IS_FILE: AtomicBool = AtomicBool::new(false);

/// Starts logging to the configured file, or to standard error.
pub fn start(settings: &LogSettings) -> Result<()> {
    let output: Box<dyn Write + Send> = match &settings.file {
        Some(path) => Box::new(open_file(path).with_context(|| format!("cannot open log.file {}", path.display()))?),
        None => Box::new(io::stderr()),
    };
    let is_file = settings.file.is_some();
    IS_FILE.store(is_file, Relaxed);
    let writer_thread = thread::Builder::new().name("log".into()).spawn(move || run_writer(&QUEUE, output, is_file))?;
    let layer = JsonLines(writer_thread.thread().clone());
    let filter = Targets::new().with_default(settings.level.min(LevelFilter::WARN)).with_target("weir", settings.level);
    Ok(tracing::subscriber::set_global_default(tracing_subscriber::registry().with(layer).with(filter))?)
}

fn run_writer(queue: &LineQueue, mut output: impl Write, is_file: bool) {
    let (mut reported_count, mut written_at) = (0, Instant::now());
    loop {
        thread::park();
        thread::sleep(MIN_WRITE_INTERVAL.saturating_sub(written_at.elapsed()));
        written_at = Instant::now();
        queue.write_lines(&mut output, |error| {
            if is_file {
                _ = writeln!(io::stderr(), "cannot write to log.file, and will keep trying: {error}");
            }
        });
        let line_count = queue.get_dropped_count() - reported_count;
        if line_count > 0 {
            reported_count += line_count;
            tracing::error!(target: AUDIT_LOG_TARGET, event = "log_lines_dropped", line_count);
        }
    }
}

/// Whether a connector's record of who reached what is turned on, and is not being written.
pub fn is_audit_blocked() -> bool {
    LevelFilter::current() >= LevelFilter::INFO && QUEUE.is_audit_blocked()
}

pub fn collect_metrics() -> Registry {
    let (mut registry, counter) = (Registry::default(), ConstCounter::new(QUEUE.get_dropped_count()));
    registry.register("weir_log_dropped_lines", "Diagnostic lines that a blocked log could not take", counter);
    registry
}

/// Waits until every line that has been logged is written. What a blocked `log.file` does not take goes to standard
/// error. Returns false if audit lines are lost.
pub fn flush() -> bool {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while !QUEUE.is_empty() {
        let (is_stalled, is_late) = (QUEUE.is_stalled(), Instant::now() >= deadline);
        let has_audit_lines = QUEUE.has_audit_lines();
        if (is_stalled && is_late) || ((is_stalled || is_late) && !has_audit_lines) {
            return (IS_FILE.load(Relaxed) && print_lines(QUEUE.copy_unwritten_lines())) || !has_audit_lines;
        }
        thread::sleep(MIN_WRITE_INTERVAL);
    }
    true
}

/// Returns whether standard error has taken `lines` in time.
fn print_lines(lines: Vec<u8>) -> bool {
    let (sender, receiver) = mpsc::channel();
    _ = thread::Builder::new().spawn(move || sender.send(io::stderr().write_all(&lines).is_ok()));
    receiver.recv_timeout(FLUSH_TIMEOUT).unwrap_or(false)
}

/// Ends the process after the log and `print_error`, even if standard error is blocked.
pub fn exit_with_error(status: i32, print_error: impl FnOnce()) -> ! {
    let exit_after = |delay| {
        _ = thread::Builder::new().spawn(move || {
            thread::sleep(delay);
            std::process::exit(status)
        });
    };
    // After a panic, other threads may go on logging.
    exit_after(2 * FLUSH_TIMEOUT + PRINT_TIMEOUT);
    flush();
    exit_after(PRINT_TIMEOUT);
    print_error();
    std::process::exit(status)
}

/// Makes a panic on any thread end the process. A node that has lost a thread could look alive and forward nothing.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        tracing::error!(event = "panicked", thread = thread::current().name(), error = %panic);
        exit_with_error(101, || print_panic(panic));
    }));
}

/// Queues lines for the thread that it holds.
struct JsonLines(Thread);

impl<S: Subscriber> Layer<S> for JsonLines {
    fn on_event(&self, event: &Event<'_>, _: layer::Context<'_, S>) {
        let line = json::format_event(event, SystemTime::now().max(SystemTime::UNIX_EPOCH));
        QUEUE.push_line(&line, event.metadata().target() == AUDIT_LOG_TARGET);
        self.0.unpark();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reports the time of each write.
    struct ObservedOutput(std::sync::mpsc::Sender<Instant>);

    impl Write for ObservedOutput {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.send(Instant::now()).map(|()| bytes.len()).map_err(io::Error::other)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    /// A busy machine can only lengthen the intervals, so the test looks at the shortest and at their sum.
    #[test]
    fn a_line_that_follows_a_write_waits_about_a_millisecond() {
        const LINE_COUNT: u32 = 200;
        static LINES: LineQueue = LineQueue::new();
        let ((sender, writes), started_at) = (std::sync::mpsc::channel(), Instant::now());
        let writer = thread::spawn(|| run_writer(&LINES, ObservedOutput(sender), false));
        let write_line = |_| {
            LINES.push_line(b"line\n", true);
            writer.thread().unpark();
            writes.recv().unwrap()
        };
        let times: Vec<_> = (0..LINE_COUNT).map(write_line).collect();
        assert!(started_at.elapsed() >= LINE_COUNT * Duration::from_millis(1));
        assert!(times.windows(2).any(|pair| pair[1] - pair[0] < Duration::from_millis(3)));
    }

    /// Runs itself again as a child, because the logger and the panic hook belong to the process.
    #[test]
    fn panic_on_another_thread_ends_the_process_after_writing_every_line() {
        const FILE_VARIABLE: &str = "WEIR_TEST_LOG_FILE";
        const LINE_COUNT: usize = 20_000;
        if let Some(path) = std::env::var_os(FILE_VARIABLE) {
            install_panic_hook();
            start(&LogSettings { file: Some(path.into()), ..LogSettings::default() }).unwrap();
            let padding = "x".repeat(queue::MAX_UNWRITTEN_BYTES / 2 / LINE_COUNT);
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
        let text = std::fs::read_to_string(path).unwrap();
        let lines: Vec<serde_json::Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!(lines.len(), LINE_COUNT + 2);
        assert!(lines[..LINE_COUNT].iter().enumerate().all(|(index, line)| line["index"] == index));
        let (timestamp, text) = (lines[LINE_COUNT]["timestamp"].as_str().unwrap(), "\"quoted\"\n\\ é");
        assert!(humantime::parse_rfc3339(timestamp).unwrap().elapsed().is_ok(), "{timestamp}");
        let expected_line = serde_json::json!({
            "timestamp": timestamp, "level": "WARN", "text": text, "shown": text, "debugged": "Some(1)",
            "negative": -1, "ratio": 0.5, "is_set": true, "event": "library_message",
        });
        assert_eq!(lines[LINE_COUNT], expected_line);
        assert_eq!(lines[LINE_COUNT + 1]["event"], "panicked");
    }
}
