//! Decides how busy this worker is. `journal/overload-control.md` has the reasons.

use std::time::Duration;

use weir_directory::Role;

use crate::{
    Instant,
    wire::{CpuLoad, CpuUse},
};

/// Saturation starts at the first load and lasts down to the second, because the batching that it starts lowers the load.
const SATURATION_PERCENTS: (u8, u8) = (80, 50);
/// The same for long bursts alone. A thread that waited for saturation would first be split into two that never reach it.
const BUSY_PERCENTS: (u8, u8) = (55, 30);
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
    is_busy: bool,
    is_saturated: bool,
    long_round_count: u8,
    full_until: Instant,
    overloaded_until: Instant,
    path_saturated_until: Instant,
}

impl CpuMonitor {
    pub fn record_percent(&mut self, percent: u8) {
        self.percent = ((3 * u16::from(self.percent) + u16::from(percent)) / 4) as u8;
        for (state, (start, end)) in [(&mut self.is_busy, BUSY_PERCENTS), (&mut self.is_saturated, SATURATION_PERCENTS)]
        {
            *state = self.percent >= if *state { end } else { start };
        }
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

    /// A server's connection is read before those of clients, so it waits only for a CPU that is full.
    pub fn get_use(&self, now: Instant, peer_role: Role) -> CpuUse {
        match self.is_busy {
            _ if self.is_full(now) || (self.is_saturated && peer_role == Role::Client) => CpuUse::Saturated,
            true => CpuUse::Busy,
            false => CpuUse::Light,
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_bursts_start_before_saturation_and_outlast_the_load_that_they_save() {
        let mut monitor = CpuMonitor::default();
        let uses = [45, 65, 40, 25].map(|percent| {
            (0..20).for_each(|_| monitor.record_percent(percent));
            monitor.get_use(Instant::from_micros(1), Role::Relay)
        });
        assert_eq!(uses, [CpuUse::Light, CpuUse::Busy, CpuUse::Busy, CpuUse::Light]);
    }
}
