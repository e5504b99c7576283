//! Limits the rate of new streams whose path crosses an overloaded CPU.
//!
//! A short stream costs about ten interactive cells, and those have strict priority at every hop. Enough opens therefore
//! take the time of the streams in progress, and delay keystrokes. The connector sees every open and the load mark of its
//! path, so it is where they wait. `journal/overload-control.md` has the measurements.

use std::time::Duration;

use crate::{Instant, TokenBucket, wire::CpuLoad};

const PERIOD: Duration = Duration::from_millis(250);
/// The rate is multiplied by one of these in each period.
const DECREASE_FACTOR: f64 = 0.85;
const INCREASE_FACTOR: f64 = 1.06;
/// Opens per second. Fewer would free little CPU time, if the overload has another cause.
const MIN_RATE: f64 = 100.0;
/// The bucket covers two of the connector's ticks.
const BURST_SECONDS: f64 = 0.2;
/// The limit ends after this many periods in which it has held nothing back.
const MAX_UNUSED_PERIODS: u32 = 8;
/// While the overload lasts, a stream that has waited this long is refused, so that no backlog outlives the overload.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// A shorter burst of opens only waits.
const MIN_REFUSAL_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct OpenThrottle {
    /// The rate, and a bucket that counts opens.
    limit: Option<(f64, TokenBucket)>,
    period_started_at: Instant,
    /// This period's opens on paths with each mark.
    saturated_count: u32,
    overloaded_count: u32,
    was_limited: bool,
    unused_period_count: u32,
    /// The first and the last of the latest series of deferrals.
    deferral_times: (Instant, Instant),
}

impl OpenThrottle {
    /// Returns whether a stream that has just been opened on a path with `load` may connect at once.
    pub fn admit_open(&mut self, now: Instant, load: CpuLoad) -> bool {
        match load {
            CpuLoad::Normal => return true,
            CpuLoad::Saturated => self.saturated_count += 1,
            CpuLoad::Overloaded => self.overloaded_count += 1,
        }
        let is_admitted = self.take_token(now, 0.0);
        if !is_admitted {
            let (first, last) = self.deferral_times;
            self.deferral_times = (if now - last > MAX_WAIT { now } else { first }, now);
        }
        is_admitted
    }

    /// Whether a stream that has waited since `deferred_at` must be refused.
    pub fn is_expired(&self, now: Instant, deferred_at: Instant) -> bool {
        let (first, last) = self.deferral_times;
        now - deferred_at >= MAX_WAIT && last - first >= MIN_REFUSAL_DURATION
    }

    /// Returns whether a stream that has waited may connect. It leaves tokens for new ones, so that those are served
    /// promptly as soon as the load falls, whatever the backlog.
    pub fn admit_deferred(&mut self, now: Instant) -> bool {
        self.take_token(now, BURST_SECONDS / 2.0)
    }

    fn take_token(&mut self, now: Instant, reserve_seconds: f64) -> bool {
        let Some((rate, bucket)) = &mut self.limit else { return true };
        let has_token = bucket.refill(now) as f64 > *rate * reserve_seconds;
        bucket.spend(has_token.into());
        self.was_limited |= !has_token;
        has_token
    }

    /// Called on every tick.
    pub fn adjust_rate(&mut self, now: Instant) {
        let elapsed = now - self.period_started_at;
        if elapsed < PERIOD {
            return;
        }
        let Self { limit, saturated_count, overloaded_count, was_limited, unused_period_count, .. } = std::mem::replace(
            self,
            Self { period_started_at: now, deferral_times: self.deferral_times, ..Self::default() },
        );
        let offered_rate = f64::from(saturated_count + overloaded_count) / elapsed.as_secs_f64();
        let is_overloaded = overloaded_count > saturated_count;
        let rate = match &limit {
            None if is_overloaded && offered_rate > MIN_RATE => offered_rate * DECREASE_FACTOR,
            None => return,
            Some((rate, _)) if is_overloaded => rate * DECREASE_FACTOR,
            // Only a backlog is left, as after one burst, and nothing reports on its paths.
            Some((rate, _)) if was_limited && saturated_count == 0 => rate * 2.0,
            Some((rate, _)) if was_limited => rate * INCREASE_FACTOR,
            Some(_) if unused_period_count >= MAX_UNUSED_PERIODS => return,
            Some((rate, _)) => *rate,
        }
        .max(MIN_RATE);
        let mut bucket = limit.map_or_else(|| TokenBucket::new(rate, rate * BURST_SECONDS), |(_, bucket)| bucket);
        bucket.set_rate(now, rate, rate * BURST_SECONDS);
        self.limit = Some((rate, bucket));
        self.unused_period_count = if was_limited || is_overloaded { 0 } else { unused_period_count + 1 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that is overloaded while more than 400 streams a second connect. Time advances in ticks of 100 ms.
    #[derive(Default)]
    struct Model {
        throttle: OpenThrottle,
        now: Instant,
        deferred_count: usize,
        connected_count: usize,
    }

    impl Model {
        /// Returns how many streams have connected, and how many of the new ones were deferred.
        fn offer_opens(&mut self, opens_per_second: u32, seconds: u32) -> (usize, usize) {
            let mut totals = (0, 0);
            for _ in 0..10 * seconds {
                let is_overloaded = std::mem::take(&mut self.connected_count) > 40;
                let load = if is_overloaded { CpuLoad::Overloaded } else { CpuLoad::Saturated };
                for _ in 0..opens_per_second / 10 {
                    self.now = self.now + Duration::from_secs(1) / opens_per_second;
                    assert!(self.throttle.admit_open(self.now, CpuLoad::Normal));
                    match self.throttle.admit_open(self.now, load) {
                        true => self.connected_count += 1,
                        false => (self.deferred_count, totals.1) = (self.deferred_count + 1, totals.1 + 1),
                    }
                }
                self.throttle.adjust_rate(self.now);
                while self.deferred_count > 0 && self.throttle.admit_deferred(self.now) {
                    (self.deferred_count, self.connected_count) = (self.deferred_count - 1, self.connected_count + 1);
                }
                totals.0 += self.connected_count;
            }
            totals
        }
    }

    #[test]
    fn only_a_lasting_overload_refuses_streams() {
        for (seconds, is_expired) in [(3, false), (8, true)] {
            let mut model = Model::default();
            model.offer_opens(300, 5);
            assert!(model.offer_opens(1200, seconds).1 > 0);
            assert!(!model.throttle.is_expired(model.now + MAX_WAIT / 2, model.now));
            assert_eq!(model.throttle.is_expired(model.now + MAX_WAIT, model.now), is_expired);
        }
    }

    #[test]
    fn opens_follow_the_capacity_and_new_ones_pass_the_backlog() {
        let mut model = Model::default();
        assert_eq!(model.offer_opens(300, 5), (1500, 0));
        model.offer_opens(1200, 4);
        let (connected_count, _) = model.offer_opens(1200, 10);
        assert!((3400..4200).contains(&connected_count), "{connected_count}");
        model.offer_opens(200, 1);
        assert!(model.offer_opens(200, 5).1 == 0 && model.deferred_count > 5000);
        model.offer_opens(200, 90);
        assert!(model.deferred_count == 0 && model.throttle.limit.is_none());
    }
}
