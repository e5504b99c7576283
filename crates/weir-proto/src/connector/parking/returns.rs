//! Tells congestion from absence, by the streams that return from short outages.
//!
//! Nothing shows whether one silent client is asleep or behind a full queue. But under congestion about as many streams
//! return as are parked, so returns spare recently parked sessions, in proportion to their number.

use std::{cell::Cell, time::Duration};

use crate::{Instant, endpoint::timeouts::RESUME_TIMEOUT};

/// A longer outage of a client is not put down to congestion.
pub(super) const MAX_CONGESTION_OUTAGE: Duration = Duration::from_secs(30);
/// At five times the target load, a connector had up to 1.6 parked streams for each one that had just returned.
const MAX_PARKED_PER_RETURN: f64 = 8.0;

/// Those of one service, or of the whole connector.
#[derive(Default)]
pub(super) struct RecentReturns {
    returned_at: Instant,
    /// At `returned_at`. It halves with each `RESUME_TIMEOUT`.
    stream_count: f64,
    /// The result of `get_evictable_end` until the next tick.
    cached_end: Cell<Option<Instant>>,
}

impl RecentReturns {
    /// Counts one stream.
    pub fn record_return(&mut self, now: Instant) {
        let weight = 0.5f64.powf((now - self.returned_at).div_duration_f64(RESUME_TIMEOUT));
        (self.returned_at, self.stream_count) = (now, weight * self.stream_count + 1.0);
    }

    /// Returns whether the returns are still recent.
    pub fn run_tick(&mut self, now: Instant) -> bool {
        self.cached_end.set(None);
        now - self.returned_at < RESUME_TIMEOUT
    }

    /// Returns the time of failure from which sessions are spared. `list_stream_counts` gives the sizes of the parked
    /// sessions that have failed since its argument.
    pub fn get_evictable_end<I: Iterator<Item = usize>>(
        &self,
        list_stream_counts: impl FnOnce(Instant) -> I,
    ) -> Instant {
        let end = self.cached_end.get().unwrap_or_else(|| {
            let since = self.returned_at - MAX_CONGESTION_OUTAGE;
            let max_count = (MAX_PARKED_PER_RETURN * self.stream_count) as usize;
            list_stream_counts(since).try_fold(max_count, usize::checked_sub).map_or(Instant::NEVER, |_| since)
        });
        self.cached_end.set(Some(end));
        end
    }
}
