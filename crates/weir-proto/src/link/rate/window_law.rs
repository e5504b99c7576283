//! An alternative to estimating the rate: a window that is scaled until the queue is at its target, as in FAST TCP.

use super::{INITIAL_WINDOW, PACKET};

/// Off: it needs no growth rule and no trains, but is slower to follow a path. See `journal/congestion-control.md`.
pub(super) const IS_ENABLED: bool = false;

#[derive(Debug)]
pub(super) struct WindowLaw {
    pub window: f64,
    is_in_slow_start: bool,
}

impl Default for WindowLaw {
    fn default() -> Self {
        Self { window: INITIAL_WINDOW * PACKET, is_in_slow_start: true }
    }
}

impl WindowLaw {
    /// `byte_count` bytes have been reported, with `queue_delay` on a path of `path_rtt`.
    pub fn record_report(&mut self, byte_count: f64, was_limited: bool, path_rtt: f64, queue_delay: f64, target: f64) {
        self.is_in_slow_start &= queue_delay < target;
        let factor = if self.is_in_slow_start { 2.0 } else { (path_rtt + target) / (path_rtt + queue_delay) };
        // One packet more per round trip makes windows that share a queue converge.
        let change = (factor - 1.0 + PACKET / self.window) * byte_count.min(self.window);
        if change < 0.0 || was_limited {
            self.window = (self.window + change).max(2.0 * PACKET);
        }
    }
}
