//! Finds the rate of new streams that the overloaded nodes on their paths can carry.

use std::time::Duration;

use crate::{Instant, TokenBucket, wire::CpuLoad};

const PERIOD: Duration = Duration::from_millis(250);
/// The rate is multiplied by one of these in each period.
const DECREASE_FACTOR: f64 = 0.85;
const INCREASE_FACTOR: f64 = 1.06;
/// A node keeps its mark for this many periods after an overload. A change that has lasted longer is far from its goal,
/// and doubles its step in each further period.
const SETTLING_PERIOD_COUNT: i32 = 4;
const MAX_STEP_FACTOR: f64 = 2.0;
/// Opens per second. Fewer would free little CPU time, if the overload has another cause.
const MIN_RATE: f64 = 100.0;
/// The bucket covers two of the connector's ticks.
const BURST_SECONDS: f64 = 0.2;
/// The limit ends after this many periods in which it has held nothing back.
const MAX_UNUSED_PERIODS: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct OpenThrottle {
    limit: Option<Limit>,
    period: Period,
}

#[derive(Debug)]
struct Limit {
    rate: f64,
    /// Counts opens.
    bucket: TokenBucket,
    /// The factor of the latest change before its acceleration, and how many periods in a row have had it.
    trend: (f64, u32),
}

#[derive(Debug, Default)]
struct Period {
    started_at: Instant,
    /// The opens on paths with each mark.
    saturated_count: u32,
    overloaded_count: u32,
    closed_count: u32,
    was_limited: bool,
}

impl OpenThrottle {
    /// Returns whether an open on a path with `load` needs a token.
    pub fn record_open(&mut self, load: CpuLoad) -> bool {
        match load {
            CpuLoad::Normal => return false,
            CpuLoad::Saturated => self.period.saturated_count += 1,
            CpuLoad::Overloaded => self.period.overloaded_count += 1,
        }
        self.limit.is_some()
    }

    pub fn record_close(&mut self) {
        self.period.closed_count += 1;
    }

    pub fn take_token(&mut self, now: Instant) -> bool {
        let Some(Limit { bucket, .. }) = &mut self.limit else { return true };
        let has_token = bucket.refill(now) > 0;
        bucket.spend(has_token.into());
        self.period.was_limited |= !has_token;
        has_token
    }

    /// Called on every tick.
    pub fn adjust_rate(&mut self, now: Instant) {
        let elapsed = now - self.period.started_at;
        if elapsed < PERIOD {
            return;
        }
        let Period { saturated_count, overloaded_count, closed_count, was_limited, .. } =
            std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        let offered_rate = f64::from(saturated_count + overloaded_count) / elapsed.as_secs_f64();
        let is_overloaded = overloaded_count > saturated_count;
        if self.limit.is_none() && is_overloaded && offered_rate > MIN_RATE {
            self.limit = Some(Limit { rate: offered_rate, bucket: TokenBucket::new(0.0, 0.0), trend: (1.0, 0) });
        }
        let Some(Limit { rate, bucket, trend }) = &mut self.limit else { return };
        let factor = match (is_overloaded, was_limited) {
            (true, _) => DECREASE_FACTOR,
            // Only a backlog is left, as after one burst, and nothing reports on its paths.
            (false, true) if saturated_count == 0 => MAX_STEP_FACTOR,
            (false, true) => INCREASE_FACTOR,
            (false, false) => 1.0,
        };
        *trend = (factor, if trend.0 == factor { trend.1.saturating_add(1) } else { 1 });
        let exponent = 2f64.powi((trend.1.min(MAX_UNUSED_PERIODS) as i32 - SETTLING_PERIOD_COUNT).max(0));
        // The streams that end show what the overloaded node can carry.
        let max_rate = if is_overloaded { f64::from(closed_count) / elapsed.as_secs_f64() } else { f64::INFINITY };
        let next_rate = (*rate * factor.powf(exponent)).min(max_rate);
        *rate = next_rate.clamp(*rate / MAX_STEP_FACTOR, *rate * MAX_STEP_FACTOR).max(MIN_RATE);
        bucket.set_rate(now, *rate, *rate * BURST_SECONDS);
        if trend.0 == 1.0 && trend.1 > MAX_UNUSED_PERIODS {
            self.limit = None;
        }
    }
}
