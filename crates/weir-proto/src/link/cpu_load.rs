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
/// Rounds of this part of it are congested. A keystroke and its echo each wait for up to two rounds.
const CONGESTED_ROUND_DIVISOR: u32 = 10;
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
    /// When the first of those rounds ended.
    long_rounds_since: Instant,
    congested_round_count: u8,
    full_until: Instant,
    overloaded_until: Instant,
    /// Until then the worker may be idle only because connectors hold its load back, so it stays saturated.
    throttled_until: Instant,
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
        if self.long_round_count == 1 {
            self.long_rounds_since = now;
        }
        let is_congested = duration >= LONG_ROUND_TIME / CONGESTED_ROUND_DIVISOR;
        self.congested_round_count = if is_congested { self.congested_round_count.saturating_add(1) } else { 0 };
        if self.long_round_count >= LONG_ROUND_COUNT {
            (self.overloaded_until, self.throttled_until) = (now + HOLD_TIME, now + 3 * HOLD_TIME);
        } else if self.congested_round_count >= LONG_ROUND_COUNT && (self.is_saturated || now < self.throttled_until) {
            self.throttled_until = now + 3 * HOLD_TIME;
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

    /// Whether every round has been long for a while. One batch of streams that open or close together ends sooner.
    pub fn is_overload_sustained(&self, now: Instant) -> bool {
        self.long_round_count >= LONG_ROUND_COUNT
            && (self.long_rounds_since + HOLD_TIME / 2..self.overloaded_until).contains(&now)
    }

    pub fn get_load(&self, now: Instant) -> CpuLoad {
        match self.is_saturated || now < self.throttled_until {
            _ if now < self.overloaded_until => CpuLoad::Overloaded,
            true if self.congested_round_count >= LONG_ROUND_COUNT => CpuLoad::Congested,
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

    /// Records `round_count` rounds of `milliseconds` each, and returns the time of the last.
    fn run_rounds(monitor: &mut CpuMonitor, now: Instant, round_count: u32, milliseconds: u64) -> Instant {
        let duration = Duration::from_millis(milliseconds);
        (1..=round_count).for_each(|index| monitor.record_round(now + duration * index, duration));
        now + duration * round_count
    }

    #[test]
    fn congestion_ends_with_the_first_short_round_and_keeps_a_throttled_worker_saturated() {
        let mut monitor = CpuMonitor::default();
        let now = run_rounds(&mut monitor, Instant::ZERO, 5, 3);
        assert_eq!(monitor.get_load(now), CpuLoad::Normal);
        (0..20).for_each(|_| monitor.record_percent(100));
        let now = run_rounds(&mut monitor, now, 1, 3);
        assert_eq!(monitor.get_load(now), CpuLoad::Congested);
        (0..20).for_each(|_| monitor.record_percent(20));
        let now = run_rounds(&mut monitor, now, 1, 0);
        assert_eq!([now, now + 3 * HOLD_TIME].map(|it| monitor.get_load(it)), [CpuLoad::Saturated, CpuLoad::Normal]);
    }

    #[test]
    fn repeated_batches_of_long_rounds_are_no_sustained_overload() {
        let (mut monitor, mut now) = (CpuMonitor::default(), Instant::ZERO);
        for _ in 0..10 {
            now = run_rounds(&mut monitor, now, 10, 20);
            assert!(monitor.get_load(now) == CpuLoad::Overloaded && !monitor.is_overload_sustained(now));
            now = run_rounds(&mut monitor, now, 1, 1);
        }
        now = run_rounds(&mut monitor, now, 30, 20);
        assert!(monitor.is_overload_sustained(now) && !monitor.is_overload_sustained(now + HOLD_TIME));
    }
}
