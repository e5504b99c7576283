//! The lines that wait for the log's output. Only the writer's thread ever waits for that output.

use std::{
    io::{self, Write},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

/// Above this, diagnostic lines are dropped. It holds both lines of a break for 20,000 streams.
pub const MAX_UNWRITTEN_BYTES: usize = 16 << 20;
/// Above this, a connector takes no new streams, which bounds the audit lines.
const MAX_AUDIT_BYTES: usize = 8 << 20;
/// An output that takes nothing for this long is blocked.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A blocking write shows progress only when it returns.
const MAX_WRITE_SIZE: usize = 64 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub struct LineQueue(Mutex<State>);

struct State {
    lines: Vec<u8>,
    /// The lines that are being written.
    batch: Option<Arc<Vec<u8>>>,
    /// These two include the batch that is being written.
    unwritten_size: usize,
    audit_size: usize,
    dropped_count: u64,
    /// Since when the output has taken nothing, if any line is unwritten.
    waiting_since: Option<Instant>,
}

impl LineQueue {
    pub const fn new() -> Self {
        Self(Mutex::new(State {
            lines: Vec::new(),
            batch: None,
            unwritten_size: 0,
            audit_size: 0,
            dropped_count: 0,
            waiting_since: None,
        }))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// An audit line is never dropped.
    pub fn push_line(&self, line: &[u8], is_audit: bool) {
        let mut state = self.lock_state();
        if !is_audit && state.unwritten_size + line.len() > MAX_UNWRITTEN_BYTES {
            state.dropped_count += 1;
            return;
        }
        state.lines.extend_from_slice(line);
        state.unwritten_size += line.len();
        state.audit_size += if is_audit { line.len() } else { 0 };
        state.waiting_since.get_or_insert_with(Instant::now);
    }

    pub fn get_dropped_count(&self) -> u64 {
        self.lock_state().dropped_count
    }

    pub fn is_empty(&self) -> bool {
        self.lock_state().unwritten_size == 0
    }

    pub fn has_audit_lines(&self) -> bool {
        self.lock_state().audit_size > 0
    }

    pub fn copy_unwritten_lines(&self) -> Vec<u8> {
        let state = self.lock_state();
        let batch = state.batch.as_deref().map_or(&[][..], Vec::as_slice);
        [&batch[batch.len() + state.lines.len() - state.unwritten_size..], &state.lines].concat()
    }

    pub fn is_stalled(&self) -> bool {
        self.lock_state().waiting_since.is_some_and(|since| since.elapsed() >= STALL_TIMEOUT)
    }

    /// A flood of diagnostic lines does not count while the output moves, since anyone can cause one.
    pub fn is_audit_blocked(&self) -> bool {
        self.is_stalled() || self.lock_state().audit_size > MAX_AUDIT_BYTES
    }

    /// Writes the queued lines, and retries until `output` has taken them. `report_error` gets the first error.
    pub fn write_lines(&self, output: &mut impl Write, report_error: impl FnOnce(io::Error)) {
        let mut state = self.lock_state();
        let (lines, audit_size) = (Arc::new(std::mem::take(&mut state.lines)), state.audit_size);
        state.batch = Some(lines.clone());
        drop(state);
        let (mut rest, mut report_error) = (lines.as_slice(), Some(report_error));
        while !rest.is_empty() {
            // Whole lines, so that they do not mix with those of another process.
            let last_newline = rest.iter().take(MAX_WRITE_SIZE).rposition(|&byte| byte == b'\n');
            match output.write(&rest[..last_newline.map_or(rest.len(), |index| index + 1)]) {
                Ok(size @ 1..) => {
                    rest = &rest[size..];
                    let mut state = self.lock_state();
                    state.unwritten_size -= size;
                    state.waiting_since = (state.unwritten_size > 0).then(Instant::now);
                }
                result => {
                    if let Some(report_error) = report_error.take() {
                        report_error(result.err().unwrap_or(io::ErrorKind::WriteZero.into()));
                    }
                    thread::sleep(RETRY_INTERVAL);
                }
            }
        }
        let mut state = self.lock_state();
        state.audit_size -= audit_size;
        state.batch = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes ten bytes at a time, and fails once in between.
    struct UnreliableOutput(Vec<u8>, bool);

    impl Write for UnreliableOutput {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            if !self.0.is_empty() && !std::mem::replace(&mut self.1, true) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.0.write(&bytes[..bytes.len().min(10)])
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn full_queue_drops_and_counts_diagnostic_lines_and_keeps_audit_lines() {
        let (queue, line) = (LineQueue::new(), [b'\n'; 1 << 20]);
        (0..20).for_each(|_| queue.push_line(&line, false));
        assert_eq!((queue.get_dropped_count(), queue.lock_state().audit_size), (4, 0));
        (0..9).for_each(|_| queue.push_line(&line, true));
        assert!(queue.is_audit_blocked());
        let mut output = Vec::new();
        queue.write_lines(&mut output, |error| panic!("{error}"));
        assert_eq!((output.len(), queue.is_empty(), queue.is_audit_blocked()), (25 << 20, true, false));
    }

    #[test]
    fn failed_write_is_resumed_where_it_stopped() {
        let (queue, mut output, mut errors) = (LineQueue::new(), UnreliableOutput(Vec::new(), false), Vec::new());
        queue.push_line(b"a line of more than ten bytes\n", true);
        queue.write_lines(&mut output, |error| errors.push(error.kind()));
        assert_eq!(
            (&output.0[..], errors),
            (&b"a line of more than ten bytes\n"[..], vec![io::ErrorKind::StorageFull])
        );
    }
}
