//! Returns freed heap memory to the operating system after a peak. glibc keeps it otherwise.

use std::time::Duration;

use weir_proto::Instant;

/// What a link, circuit or session can keep resident, since each of its allocations may be alone on its page.
const BYTES_PER_OBJECT: usize = 16 << 10;
const MIN_DECREASE: usize = 1 << 20;
/// Trimming locks the heap and costs page faults later, so a gap between bursts must not cause it.
const TRIM_DELAY: Duration = Duration::from_secs(5);

/// Trims the heap once the temporary copies of a large directory have been freed.
pub(crate) async fn trim_after_delay() {
    tokio::time::sleep(TRIM_DELAY).await;
    tokio::task::spawn_blocking(weir_transport::platform::trim_heap);
}

/// Follows buffers and objects separately, because objects outlive the traffic, and idle links keep their credit.
#[derive(Default)]
pub struct HeapTrimmer {
    buffers: Usage,
    objects: Usage,
}

impl HeapTrimmer {
    /// Trims the heap whenever `reserved_bytes` or `object_count` has stayed below half of its peak for `TRIM_DELAY`.
    /// `object_count` is the number of links, circuits and sessions.
    pub fn record_usage(&mut self, now: Instant, reserved_bytes: usize, object_count: usize) {
        if self.take_due_trim(now, reserved_bytes, object_count) {
            tokio::task::spawn_blocking(weir_transport::platform::trim_heap);
        }
    }

    fn take_due_trim(&mut self, now: Instant, reserved_bytes: usize, object_count: usize) -> bool {
        self.buffers.take_decrease(now, reserved_bytes)
            | self.objects.take_decrease(now, object_count * BYTES_PER_OBJECT)
    }
}

#[derive(Default)]
struct Usage {
    /// Since the last decrease.
    peak_bytes: usize,
    last_busy_at: Instant,
}

impl Usage {
    fn take_decrease(&mut self, now: Instant, byte_count: usize) -> bool {
        self.peak_bytes = self.peak_bytes.max(byte_count);
        if byte_count > self.peak_bytes / 2 || self.peak_bytes - byte_count < MIN_DECREASE {
            self.last_busy_at = now;
        }
        let has_decreased = now - self.last_busy_at >= TRIM_DELAY;
        if has_decreased {
            (self.peak_bytes, self.last_busy_at) = (byte_count, now);
        }
        has_decreased
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_usage` returns the reserved bytes and the object count at a second.
    fn list_trim_seconds(get_usage: impl Fn(u64) -> (usize, usize)) -> Vec<u64> {
        let mut trimmer = HeapTrimmer::default();
        let is_due = |second: &u64| {
            let (reserved_bytes, object_count) = get_usage(*second);
            trimmer.take_due_trim(Instant::ZERO + Duration::from_secs(*second), reserved_bytes, object_count)
        };
        (0..60).filter(is_due).collect()
    }

    #[test]
    fn only_a_lasting_decrease_trims_and_only_once() {
        assert_eq!(list_trim_seconds(|second| (if matches!(second, 1 | 5) { 100 << 20 } else { 2 << 20 }, 10)), [10]);
    }

    #[test]
    fn objects_that_outlive_the_traffic_cause_another_trim() {
        let get_usage = |second| (if second <= 1 { 200 << 20 } else { 46 << 20 }, if second <= 30 { 900 } else { 70 });
        assert_eq!(list_trim_seconds(get_usage), [6, 35]);
    }
}
