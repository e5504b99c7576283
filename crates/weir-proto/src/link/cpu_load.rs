//! Decides how busy this worker is. `journal/overload-control.md` has the reasons.

use std::time::Duration;

use crate::{Instant, wire::CpuLoad};

/// Saturation starts at the first load and lasts down to the second, because the batching that it starts lowers the load.
const SATURATION_PERCENTS: (u8, u8) = (80, 50);
/// From this load the CPU, and not a link, is what limits the worker.
const FULL_PERCENT: u8 = 90;
/// Without the round's bulk I/O.
const LONG_ROUND_TIME: Duration = Duration::from_millis(10);
/// One or two long rounds in a row may be a pause of the whole process.
const LONG_ROUND_COUNT: u8 = 3;
const HOLD_TIME: Duration = Duration::from_secs(1);
/// Covers the wait for a turn among thousands of transfers.
pub(crate) const SATURATED_MARK_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct CpuMonitor {
    /// The average of the recent loads.
    percent: u8,
    is_saturated: bool,
    long_round_count: u8,
    full_until: Instant,
    overloaded_until: Instant,
    path_saturated_until: Instant,
}

impl CpuMonitor {
    pub fn record_percent(&mut self, percent: u8) {
        self.percent = ((3 * u16::from(self.percent) + u16::from(percent)) / 4) as u8;
        self.is_saturated =
            self.percent >= if self.is_saturated { SATURATION_PERCENTS.1 } else { SATURATION_PERCENTS.0 };
    }

    pub fn record_round(&mut self, now: Instant, duration: Duration) {
        self.long_round_count = if duration < LONG_ROUND_TIME { 0 } else { self.long_round_count.saturating_add(1) };
        if self.long_round_count >= LONG_ROUND_COUNT {
            self.overloaded_until = now + HOLD_TIME;
        }
        if self.percent >= FULL_PERCENT {
            self.full_until = now + HOLD_TIME;
        }
    }

    /// A relay or connector has sent a run that is marked as saturated.
    pub fn record_mark(&mut self, now: Instant) {
        self.path_saturated_until = now + SATURATED_MARK_LIFETIME;
    }

    /// Whether this worker is saturated, or a node that some of its circuits cross.
    pub fn is_any_saturated(&self, now: Instant) -> bool {
        now < self.path_saturated_until || self.get_load(now) > CpuLoad::Normal
    }

    pub fn is_full(&self, now: Instant) -> bool {
        now < self.full_until.max(self.overloaded_until)
    }

    pub fn get_load(&self, now: Instant) -> CpuLoad {
        match self.is_saturated {
            _ if now < self.overloaded_until => CpuLoad::Overloaded,
            true => CpuLoad::Saturated,
            false => CpuLoad::Normal,
        }
    }
}
