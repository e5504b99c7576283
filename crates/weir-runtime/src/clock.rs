//! The real clock, in protocol time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use weir_proto::Instant;

/// If `read_sleep_clock` gains this much on the monotonic clock, the machine was asleep.
const SLEEP_THRESHOLD: Duration = Duration::from_secs(2);

#[derive(Debug, Clone)]
pub struct Clock {
    origin: std::time::Instant,
    time_at_origin: Instant,
    /// `read_sleep_clock` and the protocol time at the last call of `detect_sleep`.
    last_reading: (Duration, Instant),
}

fn read_wall_clock() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// Reads a clock that runs while the machine sleeps, and that nobody sets.
#[cfg(target_os = "linux")]
fn read_sleep_clock() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().unwrap_or_default()
}

/// A forward step of this clock counts as sleep.
#[cfg(not(target_os = "linux"))]
fn read_sleep_clock() -> Duration {
    read_wall_clock()
}

impl Default for Clock {
    fn default() -> Self {
        let wall_time = read_wall_clock();
        // The minimum keeps subtraction from saturating on a machine whose clock starts at the epoch.
        let time_at_origin = Instant::ZERO + wall_time.max(Duration::from_secs(86_400));
        Self { origin: std::time::Instant::now(), time_at_origin, last_reading: (read_sleep_clock(), time_at_origin) }
    }
}

impl Clock {
    pub fn now(&self) -> Instant {
        self.time_at_origin + self.origin.elapsed()
    }

    pub(crate) fn to_deadline(&self, time: Instant) -> tokio::time::Instant {
        const FARTHEST: Duration = Duration::from_secs(100 * 365 * 86_400);
        (self.origin + (time - self.time_at_origin).min(FARTHEST)).into()
    }

    /// The monotonic clock stops while a machine sleeps. This adds the time slept, so that timeouts count it as the
    /// far end does, and returns whether there was any.
    pub fn detect_sleep(&mut self) -> bool {
        let (reading, now) = (read_sleep_clock(), self.now());
        let missed = reading.saturating_sub(self.last_reading.0).saturating_sub(now - self.last_reading.1);
        let has_slept = missed >= SLEEP_THRESHOLD;
        if has_slept {
            self.time_at_origin = self.time_at_origin + missed;
        }
        self.last_reading = (reading, self.now());
        has_slept
    }
}
