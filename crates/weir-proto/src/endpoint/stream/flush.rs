//! Decides how long a reset waits for an application to take the data that precedes it.
//!
//! The receiving end decides, because only it can tell an application that has stopped reading from a slow path, an
//! outage or a rate limit. Time counts only while the application's socket has data that it does not accept.
//!
//! Only a reset can fail an application's write, and it discards the remaining data. Writes do not shorten the timeout,
//! because an application that writes may still read later.

use std::time::Duration;

use crate::{
    Instant,
    endpoint::{Engine, StreamKey},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
/// For a socket that shows reads only in large steps. On loopback, a reader of 10 kB/s shows none for up to 12 s.
const MIN_COARSE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);

/// In bytes per second. An application may still be processing all that it has read into a buffer of its own.
const MIN_PROCESSING_RATE: u32 = 250;

/// Returns how long a reset waits for the next read of an application that has read `read_offset` bytes.
pub fn get_reader_timeout(read_offset: u64) -> Duration {
    (Duration::from_secs(read_offset) / MIN_PROCESSING_RATE).clamp(MIN_COARSE_TIMEOUT, MAX_TIMEOUT)
}

impl Engine {
    /// Whether the far application has reset, and data that preceded its reset may be undelivered.
    pub fn is_peer_flushing(&self, key: StreamKey) -> bool {
        self.streams.get(key).is_some_and(|stream| stream.reader.is_peer_flushing())
    }

    /// Reports how many bytes the application itself has read. A driver that knows calls this on each `Check` event
    /// while [`Self::is_peer_flushing`].
    pub fn record_read_offset(&mut self, key: StreamKey, read_offset: u64) {
        if let Some(stream) = self.streams.get_mut(key) {
            stream.reader.record_read_offset(read_offset);
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct ReaderMonitor {
    /// Since when the socket has had data and accepted none.
    blocked_since: Option<Instant>,
    /// The longest recent such period, and its end. A kernel accepts a slow reader's data in large, rare steps.
    longest_pause: Duration,
    longest_pause_end: Instant,
    pub is_progress_coarse: bool,
    /// Set once the far application has reset its connection.
    check_at: Option<Instant>,
    /// The checks in a row that found the socket blocked. Unlike a clock, it stands still while this process is paused.
    blocked_check_count: u32,
    /// What the application has read, or 0 if the driver does not know.
    read_offset: u64,
}

impl ReaderMonitor {
    pub fn record_blocked(&mut self, now: Instant) {
        self.blocked_since.get_or_insert(now);
    }

    fn record_read_offset(&mut self, read_offset: u64) {
        if std::mem::replace(&mut self.read_offset, read_offset) != read_offset {
            self.blocked_check_count = 0;
        }
    }

    pub fn record_progress(&mut self, now: Instant) {
        self.blocked_check_count = 0;
        let pause = self.blocked_since.take().map_or(Duration::ZERO, |since| now - since);
        if pause >= self.longest_pause || now - self.longest_pause_end > 2 * self.longest_pause {
            (self.longest_pause, self.longest_pause_end) = (pause, now);
        } else if pause >= self.longest_pause / 4 {
            self.longest_pause_end = now;
        }
    }

    pub fn start_flush(&mut self, now: Instant) {
        self.check_at.get_or_insert(now + CHECK_INTERVAL);
    }

    pub fn is_peer_flushing(&self) -> bool {
        self.check_at.is_some()
    }

    pub fn next_deadline(&self) -> Instant {
        self.check_at.unwrap_or(Instant::NEVER)
    }

    /// Returns whether the application has stopped reading, so that the reset must pass the remaining data.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        let min_timeout = if self.is_progress_coarse { get_reader_timeout(self.read_offset) } else { MIN_TIMEOUT };
        self.check_at = Some(now + CHECK_INTERVAL);
        self.blocked_check_count += u32::from(self.blocked_since.is_some());
        CHECK_INTERVAL * self.blocked_check_count >= (min_timeout + 3 * self.longest_pause).min(MAX_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_read_offset` takes the index of a check of a full socket. Returns the seconds until the reset, if they are
    /// at most 600.
    fn measure_timeout(get_read_offset: impl Fn(u64) -> u64) -> Option<u64> {
        let mut monitor = ReaderMonitor { is_progress_coarse: true, ..ReaderMonitor::default() };
        monitor.record_blocked(Instant::ZERO);
        let check_count = (1..=1200).find(|&index| {
            monitor.record_read_offset(get_read_offset(index));
            monitor.handle_timeout(Instant::ZERO + CHECK_INTERVAL * index as u32)
        });
        check_count.map(|count| count / 2)
    }

    #[test]
    fn reads_that_open_no_window_prevent_the_timeout() {
        assert_eq!(measure_timeout(|index| index / 2), None);
        assert_eq!(measure_timeout(|index| index / 50), None);
    }

    #[test]
    fn timeout_covers_the_processing_of_buffered_data() {
        for (read_offset, expected_seconds) in [(0, 30), (2500, 30), (16_000, 64), (u64::MAX, 120)] {
            assert_eq!(measure_timeout(|_| read_offset), Some(expected_seconds));
        }
        // 2 kB/s through a buffer of 128 KiB.
        assert_eq!(measure_timeout(|index| (index / 131 + 1) * (128 << 10)), None);
    }
}
