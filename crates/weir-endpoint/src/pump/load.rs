//! Tells whether the event loop is short of CPU time.

use std::time::Duration;

use weir_proto::Instant;

const WINDOW: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct LoadMeter {
    window_started_at: Instant,
    busy_time: Duration,
    is_busy: bool,
}

impl LoadMeter {
    /// Whether rounds took at least half of the last window.
    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub fn record_round(&mut self, started_at: Instant, ended_at: Instant) {
        self.busy_time += ended_at - started_at;
        let elapsed = ended_at - self.window_started_at;
        if elapsed >= WINDOW {
            *self =
                Self { window_started_at: ended_at, busy_time: Duration::ZERO, is_busy: 2 * self.busy_time >= elapsed };
        }
    }
}
