//! Finds the rate of new streams that the congested relays on their paths can carry.
//!
//! While opens arrive marked, only a low rate is admitted, which relieves a relay within milliseconds. Between the marks
//! a learned rate applies, so that no burst passes before the next mark has crossed a long path.

use crate::{Instant, TokenBucket, connector::TICK_INTERVAL, wire::CpuLoad};

/// In each tick the rate falls by this part of the marked opens' share, and rises by this part of the others'. It settles
/// where a quarter of the opens are marked.
const DECREASE_FRACTION: f64 = 0.18;
const INCREASE_FRACTION: f64 = 0.06;
/// After this many ticks without a mark the rate is far from its goal, and each further tick lengthens the step.
const SETTLING_TICK_COUNT: u32 = 5;
/// Opens per second on congested paths. Fewer take under a third of a relay's core, and so are not the cause.
const MIN_CONGESTED_RATE: f64 = 1000.0;
/// Nor are opens the cause unless they have risen, so congestion leaves this multiple of their usual rate.
const USUAL_RATE_FACTOR: f64 = 1.5;
const USUAL_RATE_SECONDS: f64 = 30.0;
/// One stall of a host causes an overload mark for a second. Only after this many ticks does it lower the rate further.
const HELD_TICK_COUNT: u32 = 12;
/// Opens per second on overloaded paths. Fewer would free little CPU time.
const MIN_OVERLOADED_RATE: f64 = 100.0;
/// The bucket holds the tokens of this time, and at least those of two ticks at `MIN_OVERLOADED_RATE`.
const BURST_SECONDS: f64 = 0.005;
const MIN_BURST_COUNT: f64 = 20.0;
/// The limit ends after this many ticks in which it has held nothing back. They outlast the backoff of clients.
const MAX_UNUSED_TICKS: u32 = 30;

#[derive(Debug, Default)]
pub(super) struct OpenThrottle {
    limit: Option<Limit>,
    period: Period,
    /// Opens per second on all paths, averaged over the ticks in which none was held back.
    usual_rate: f64,
}

#[derive(Debug)]
struct Limit {
    /// Opens per second between marks.
    rate: f64,
    /// Opens per second while they arrive congested.
    congested_rate: f64,
    /// Of the latest open. It selects the bucket's rate.
    load: CpuLoad,
    /// Counts opens.
    bucket: TokenBucket,
    /// These count the latest ticks in a row: with only marked opens, with none, and with none held back.
    marked_tick_count: u32,
    unmarked_tick_count: u32,
    unused_tick_count: u32,
}

#[derive(Debug, Default)]
struct Period {
    started_at: Instant,
    /// The opens on paths with each mark.
    normal_count: u32,
    saturated_count: u32,
    congested_count: u32,
    overloaded_count: u32,
    was_limited: bool,
}

impl Limit {
    fn new(rate: f64) -> Self {
        Self {
            rate,
            congested_rate: rate,
            load: CpuLoad::Congested,
            bucket: TokenBucket::new(0.0, 0.0),
            marked_tick_count: 0,
            unmarked_tick_count: 0,
            unused_tick_count: 0,
        }
    }

    fn set_load(&mut self, now: Instant, load: CpuLoad) {
        let rate = match load {
            CpuLoad::Normal | CpuLoad::Saturated => self.rate,
            CpuLoad::Congested => self.rate.min(self.congested_rate),
            CpuLoad::Overloaded => (self.rate / 2.0).clamp(MIN_OVERLOADED_RATE, self.congested_rate),
        };
        self.load = load;
        self.bucket.set_rate(now, rate, (rate * BURST_SECONDS).max(MIN_BURST_COUNT));
    }

    fn apply_period(&mut self, now: Instant, period: &Period) {
        let open_count = period.saturated_count + period.congested_count + period.overloaded_count;
        // Below `congested_rate`, congestion neither limits opens nor delays the recovery from an overload.
        let congested_count = if self.rate < self.congested_rate { 0 } else { period.congested_count };
        let marked_count = congested_count + period.overloaded_count;
        self.marked_tick_count =
            if marked_count < open_count.max(1) { 0 } else { self.marked_tick_count.saturating_add(1) };
        let marked_fraction = f64::from(marked_count) / f64::from(open_count.max(1));
        self.unmarked_tick_count = if marked_count == 0 { self.unmarked_tick_count.saturating_add(1) } else { 0 };
        self.unused_tick_count = if period.was_limited { 0 } else { self.unused_tick_count + 1 };
        let step_count = f64::from(self.unmarked_tick_count.saturating_sub(SETTLING_TICK_COUNT) + 1);
        let increase = match (period.was_limited, open_count) {
            (false, _) => 0.0,
            // Only a backlog is left, as after one burst, and nothing reports on its paths.
            (true, 0) => 1.0,
            (true, _) => (INCREASE_FRACTION * step_count).min(1.0) * (1.0 - marked_fraction),
        };
        let is_held = (2..=HELD_TICK_COUNT).contains(&self.marked_tick_count);
        let decrease = if is_held { 0.0 } else { DECREASE_FRACTION * marked_fraction };
        let min_rate =
            if period.overloaded_count > 0 { MIN_OVERLOADED_RATE } else { self.congested_rate.min(self.rate) };
        self.rate = (self.rate * (1.0 + increase - decrease)).max(min_rate);
        self.set_load(now, if open_count == 0 { CpuLoad::Saturated } else { self.load });
    }
}

impl OpenThrottle {
    /// Returns whether an open on a path with `load` needs a token.
    pub fn record_open(&mut self, now: Instant, load: CpuLoad) -> bool {
        *match load {
            CpuLoad::Normal => &mut self.period.normal_count,
            CpuLoad::Saturated => &mut self.period.saturated_count,
            CpuLoad::Congested => &mut self.period.congested_count,
            CpuLoad::Overloaded => &mut self.period.overloaded_count,
        } += 1;
        let Some(limit) = self.limit.as_mut().filter(|_| load > CpuLoad::Normal) else { return false };
        if limit.load != load {
            limit.set_load(now, load);
        }
        true
    }

    pub fn take_token(&mut self, now: Instant) -> bool {
        let Some(Limit { bucket, .. }) = &mut self.limit else { return true };
        let has_token = bucket.refill(now) > 0;
        bucket.spend(has_token.into());
        self.period.was_limited |= !has_token;
        has_token
    }

    /// Returns when [`Self::take_token`] will succeed.
    pub fn get_token_time(&self) -> Instant {
        self.limit.as_ref().map_or(Instant::ZERO, |limit| limit.bucket.get_ready_time(1))
    }

    /// Called on every tick.
    pub fn adjust_rate(&mut self, now: Instant) {
        let seconds = (now - self.period.started_at).as_secs_f64();
        // A change of the connector's state runs a tick early, and its few opens would give no rate.
        if seconds < TICK_INTERVAL.as_secs_f64() / 2.0 {
            return;
        }
        let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        let [normal_rate, saturated_rate, congested_rate, overloaded_rate] =
            [period.normal_count, period.saturated_count, period.congested_count, period.overloaded_count]
                .map(|count| f64::from(count) / seconds);
        let total_rate = normal_rate + saturated_rate + congested_rate + overloaded_rate;
        let min_congested_rate = MIN_CONGESTED_RATE.max(USUAL_RATE_FACTOR * self.usual_rate);
        if self.limit.is_none() && overloaded_rate > MIN_OVERLOADED_RATE {
            self.limit = Some(Limit::new((total_rate / 2.0).max(MIN_OVERLOADED_RATE)));
        } else if self.limit.is_none() && congested_rate > min_congested_rate {
            self.limit = Some(Limit::new((total_rate / 2.0).max(min_congested_rate)));
        }
        if !period.was_limited {
            self.usual_rate += (total_rate - self.usual_rate) * (seconds / USUAL_RATE_SECONDS).min(1.0);
        }
        if let Some(limit) = &mut self.limit {
            limit.congested_rate = min_congested_rate;
            limit.apply_period(now, &period);
        }
        self.limit.take_if(|limit| limit.unused_tick_count > MAX_UNUSED_TICKS);
    }
}
