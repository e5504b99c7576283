//! Decides how long a reset waits for an application to take the data that precedes it.
//!
//! The receiving end decides, because only it can tell an application that has stopped reading from a slow path, an
//! outage or a rate limit. Time counts only while the application's socket has data that it does not accept.

use std::time::Duration;

use crate::Instant;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
/// For a socket that shows reads only in large steps. On loopback, a reader of 10 kB/s shows none for up to 12 s.
const MIN_COARSE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);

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
}

impl ReaderMonitor {
    pub fn record_blocked(&mut self, now: Instant) {
        self.blocked_since.get_or_insert(now);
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
    /// If `is_writer_blocked`, it may not read again until the reset has failed its write.
    pub fn handle_timeout(&mut self, now: Instant, is_writer_blocked: bool) -> bool {
        let min_timeout = if self.is_progress_coarse && !is_writer_blocked { MIN_COARSE_TIMEOUT } else { MIN_TIMEOUT };
        self.check_at = Some(now + CHECK_INTERVAL);
        self.blocked_check_count += u32::from(self.blocked_since.is_some());
        CHECK_INTERVAL * self.blocked_check_count >= (min_timeout + 3 * self.longest_pause).min(MAX_TIMEOUT)
    }
}
