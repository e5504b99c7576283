//! Returns freed heap memory to the operating system after a peak. glibc keeps it otherwise.

use std::time::Duration;

use weir_proto::Instant;

const MIN_DECREASE: usize = 4 << 20;
/// Trimming locks the heap and costs page faults later, so a gap between bursts must not cause it.
const TRIM_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct HeapTrimmer {
    peak_bytes: usize,
    last_busy_at: Instant,
}

impl HeapTrimmer {
    /// Trims the heap once `reserved_bytes` has stayed below a quarter of its peak for `TRIM_DELAY`.
    pub fn record_usage(&mut self, now: Instant, reserved_bytes: usize) {
        if self.take_due_trim(now, reserved_bytes) {
            tokio::task::spawn_blocking(weir_transport::platform::trim_heap);
        }
    }

    fn take_due_trim(&mut self, now: Instant, reserved_bytes: usize) -> bool {
        self.peak_bytes = self.peak_bytes.max(reserved_bytes);
        if reserved_bytes > self.peak_bytes / 4 || self.peak_bytes - reserved_bytes < MIN_DECREASE {
            self.last_busy_at = now;
        }
        let is_due = now - self.last_busy_at >= TRIM_DELAY;
        if is_due {
            self.peak_bytes = reserved_bytes;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_decrease_trims_and_only_once() {
        let mut trimmer = HeapTrimmer::default();
        let is_due = |second: &u64| {
            let reserved_bytes = if matches!(second, 1 | 5) { 100 << 20 } else { 2 << 20 };
            trimmer.take_due_trim(Instant::ZERO + Duration::from_secs(*second), reserved_bytes)
        };
        assert_eq!((0..30).filter(is_due).collect::<Vec<_>>(), [10]);
    }
}
