//! Finds the rate of new streams that the congested nodes on their paths can carry.
//!
//! While opens arrive marked, only a low rate is admitted, which relieves a node within milliseconds. Between the marks
//! a learned rate applies, so that no burst passes before the next mark has crossed a long path.

use crate::{Instant, TokenBucket, wire::CpuLoad};

/// In each tick the rate changes by up to this part: upward for the unmarked opens, and downward for the marked ones.
const STEP_FRACTION: f64 = 0.15;
/// Opens per second on paths with each mark. Fewer would free little CPU time, if the load has another cause.
const CONGESTED_RATE: f64 = 400.0;
const OVERLOADED_RATE: f64 = 100.0;
/// The bucket holds the tokens of this time, and at least those of two ticks at `OVERLOADED_RATE`.
const BURST_SECONDS: f64 = 0.005;
const MIN_BURST_COUNT: f64 = 20.0;
/// The limit ends after this many ticks in which it has held nothing back. They outlast the backoff of clients.
const MAX_UNUSED_TICKS: u32 = 30;

#[derive(Debug, Default)]
pub(super) struct OpenThrottle {
    limit: Option<Limit>,
    period: Period,
}

#[derive(Debug)]
struct Limit {
    /// Opens per second between marks.
    rate: f64,
    /// Of the latest open. It selects the bucket's rate.
    load: CpuLoad,
    /// Counts opens.
    bucket: TokenBucket,
    /// The previous period had an unmarked open, so `rate` may have caused the marks of this one.
    was_rate_used: bool,
    unused_tick_count: u32,
}

#[derive(Debug, Default)]
struct Period {
    started_at: Instant,
    /// The opens on paths with each mark.
    saturated_count: u32,
    congested_count: u32,
    overloaded_count: u32,
    was_limited: bool,
}

impl Limit {
    fn set_load(&mut self, now: Instant, load: CpuLoad) {
        let rate = match load {
            CpuLoad::Normal | CpuLoad::Saturated => self.rate,
            CpuLoad::Congested => self.rate.min(CONGESTED_RATE),
            CpuLoad::Overloaded => OVERLOADED_RATE,
        };
        self.load = load;
        self.bucket.set_rate(now, rate, (rate * BURST_SECONDS).max(MIN_BURST_COUNT));
    }
}

impl OpenThrottle {
    /// Returns whether an open on a path with `load` needs a token.
    pub fn record_open(&mut self, now: Instant, load: CpuLoad) -> bool {
        match load {
            CpuLoad::Normal => return false,
            CpuLoad::Saturated => self.period.saturated_count += 1,
            CpuLoad::Congested => self.period.congested_count += 1,
            CpuLoad::Overloaded => self.period.overloaded_count += 1,
        }
        self.limit.iter_mut().filter(|limit| limit.load != load).for_each(|limit| limit.set_load(now, load));
        self.limit.is_some()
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
        let Period { started_at, saturated_count, congested_count, overloaded_count, was_limited } =
            std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        let marked_count = f64::from(congested_count + overloaded_count);
        let (open_count, seconds) = (marked_count + f64::from(saturated_count), (now - started_at).as_secs_f64());
        if self.limit.is_none() && seconds > 0.0 && marked_count > OVERLOADED_RATE * seconds {
            let (rate, bucket) = (open_count / seconds / 2.0, TokenBucket::new(0.0, 0.0));
            let load = CpuLoad::Congested;
            self.limit = Some(Limit { rate, load, bucket, was_rate_used: true, unused_tick_count: 0 });
        }
        let Some(limit) = &mut self.limit else { return };
        let marked_fraction = marked_count / open_count.max(1.0);
        let may_decrease = std::mem::replace(&mut limit.was_rate_used, saturated_count > 0) || saturated_count > 0;
        let increase = if was_limited { 1.0 - marked_fraction } else { 0.0 };
        let decrease = if may_decrease { marked_fraction } else { 0.0 };
        // Without opens only a backlog is left, as after one burst, and nothing reports on its paths.
        let step = STEP_FRACTION * (increase - decrease);
        let factor = if open_count == 0.0 { 1.0 + increase } else { 1.0 + step };
        let min_rate = if overloaded_count > 0 { OVERLOADED_RATE } else { CONGESTED_RATE.min(limit.rate) };
        limit.rate = (limit.rate * factor).max(min_rate).max(OVERLOADED_RATE);
        limit.set_load(now, if open_count == 0.0 { CpuLoad::Saturated } else { limit.load });
        limit.unused_tick_count = if was_limited { 0 } else { limit.unused_tick_count + 1 };
        self.limit.take_if(|limit| limit.unused_tick_count > MAX_UNUSED_TICKS);
    }
}
