//! Hosts that lose their CPU at random times, as under a hypervisor with other tenants.

use std::time::Duration;

use rand::{Rng, RngExt};
use weir_proto::Instant;

use crate::{Failure, HostId, Simulation, clock::Event};

/// Stalls have a uniform duration, and the intervals between them an exponential one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StallPattern {
    pub shortest: Duration,
    pub longest: Duration,
    /// The part of the time that is spent in stalls, from 1 to 99.
    pub percent: u8,
}

impl StallPattern {
    /// Returns the time until the next stall, and its duration.
    pub fn draw_stall(&self, rng: &mut impl Rng) -> (Duration, Duration) {
        let mean_interval = (self.shortest + self.longest) / 2 * u32::from(100 - self.percent) / self.percent.into();
        (mean_interval.mul_f64(-(1.0 - rng.random::<f64>()).ln()), rng.random_range(self.shortest..=self.longest))
    }
}

/// The stalls of one host that are still to come.
#[derive(Debug, Clone, Copy)]
pub(crate) struct StallSeries {
    pub host: HostId,
    pub pattern: StallPattern,
    pub ends_at: Instant,
}

impl Simulation {
    pub(crate) fn schedule_stall(&mut self, series: StallSeries) {
        let (interval, duration) = series.pattern.draw_stall(&mut self.rng);
        if self.clock.now + interval < series.ends_at {
            self.clock.schedule(self.clock.now + interval, Event::StartStall(series, duration));
        }
    }

    pub(crate) fn start_stall(&mut self, series: StallSeries, duration: Duration) {
        self.processes[series.host.0].stall_count += 1;
        self.clock.schedule(self.clock.now + duration, Event::EndStall(series));
    }

    pub(crate) fn end_stall(&mut self, series: StallSeries) -> Result<(), Failure> {
        self.processes[series.host.0].stall_count -= 1;
        self.schedule_stall(series);
        self.resume_process(series.host, false)
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn stalls_stay_within_their_bounds_and_take_their_share_of_the_time() {
        let [shortest, longest] = [5, 300].map(Duration::from_millis);
        let (pattern, mut rng) = (StallPattern { shortest, longest, percent: 33 }, StdRng::seed_from_u64(1));
        let (intervals, stalls): (Vec<_>, Vec<_>) = (0..20_000).map(|_| pattern.draw_stall(&mut rng)).unzip();
        assert!(stalls.iter().all(|stall| (shortest..=longest).contains(stall)));
        let [running_time, stalled_time] = [intervals, stalls].map(|times| times.iter().sum::<Duration>());
        assert!((0.32..0.34).contains(&stalled_time.div_duration_f64(running_time + stalled_time)));
    }
}
