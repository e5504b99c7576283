//! Decides how long a reset waits for an application to take the data that precedes it.
//!
//! The receiving end decides, because only it can tell an application that has stopped reading from a slow path, an
//! outage or a rate limit. Time counts only while the application's socket has data that it does not accept.

use std::time::Duration;

use crate::Instant;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct ReaderMonitor {
    /// Since when the socket has had data and accepted none.
    blocked_since: Option<Instant>,
    /// The longest recent such period, and its end. A kernel accepts a slow reader's data in large, rare steps.
    longest_pause: Duration,
    longest_pause_end: Instant,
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
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        self.check_at = Some(now + CHECK_INTERVAL);
        self.blocked_check_count += u32::from(self.blocked_since.is_some());
        CHECK_INTERVAL * self.blocked_check_count >= (MIN_TIMEOUT + 3 * self.longest_pause).min(MAX_TIMEOUT)
    }
}
