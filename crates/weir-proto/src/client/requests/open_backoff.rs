//! Keeps the opens that an overloaded connector would refuse from reaching it.
//!
//! A refused open costs every node on its path about a third of an admitted one, so refusals alone cannot end a surge.

use std::{ops::Range, time::Duration};

use rand::{Rng, RngExt};
use slotmap::SecondaryMap;

use super::Request;
use crate::{
    Instant,
    endpoint::{Engine, SessionKey, StreamKey},
    wire::{Outcome, Reason},
};

/// After a `Busy` refusal, the session sends one open after this long. The spread keeps clients from returning together.
const BACKOFF_MILLISECONDS: Range<u64> = 1000..2000;
/// Until this long after that open is due, only acceptances permit further ones. Otherwise a client would send all that
/// its programs offer until the next refusal has arrived.
const PROBATION_MILLISECONDS: u64 = 1000;
/// Each accepted open allows this many more, so that the rate can rise to the client's share.
const PERMITS_PER_ACCEPTANCE: u32 = 2;
/// A session sheds its opens once this many wait for its first circuit, and they span `MAX_BUILD_WAIT`. One burst, as at a
/// login, only waits.
const MIN_SHED_COUNT: usize = 4;
const MAX_BUILD_WAIT: Duration = Duration::from_millis(1500);

#[derive(Debug, Default)]
pub(in crate::client) struct OpenBackoff {
    ends_at: Instant,
    /// The permit for the first open after a refusal has not been issued.
    is_probe_pending: bool,
    permit_count: u32,
    /// A node has refused one of the session's circuits as busy.
    pub has_busy_build: bool,
    is_shedding: bool,
}

impl OpenBackoff {
    pub fn record_refusal(&mut self, now: Instant, rng: &mut impl Rng) {
        let duration = Duration::from_millis(rng.random_range(BACKOFF_MILLISECONDS) + PROBATION_MILLISECONDS);
        (self.ends_at, self.is_probe_pending, self.permit_count) = (now + duration, true, 0);
    }

    pub fn record_acceptance(&mut self) {
        self.permit_count = self.permit_count.saturating_add(PERMITS_PER_ACCEPTANCE);
    }

    /// Returns whether an open may be sent.
    pub fn take_permit(&mut self, now: Instant) -> bool {
        if now + Duration::from_millis(PROBATION_MILLISECONDS) >= self.ends_at {
            self.permit_count = self.permit_count.max(std::mem::take(&mut self.is_probe_pending).into());
        }
        let is_allowed = now >= self.ends_at || self.permit_count > 0;
        self.permit_count = self.permit_count.saturating_sub(1);
        is_allowed
    }

    /// Refuses the opens that keep arriving while an overload delays the session's first circuit, since they would all
    /// leave at once and prolong that overload. `build_time` is what a circuit takes without one. Returns when to check again.
    pub fn shed_opens(
        &mut self,
        now: Instant,
        engine: &mut Engine,
        requests: &SecondaryMap<StreamKey, Request>,
        key: SessionKey,
        build_time: Duration,
    ) -> Instant {
        if !self.has_busy_build {
            return Instant::NEVER;
        }
        // One refusal, as by a relay that is starting, costs a further build.
        let max_wait = MAX_BUILD_WAIT.max(2 * build_time);
        let get_expiry = |stream| Some((requests.get(stream)?.created_at + max_wait, stream));
        let mut expiries: Vec<_> = engine.get_stream_keys(key).into_iter().filter_map(get_expiry).collect();
        expiries.sort_unstable();
        self.is_shedding |=
            expiries.len() >= MIN_SHED_COUNT && expiries[expiries.len() - 1].0 - expiries[0].0 >= max_wait;
        if !self.is_shedding {
            return Instant::NEVER;
        }
        let (expired, waiting) = expiries.split_at(expiries.partition_point(|&(expires_at, _)| now >= expires_at));
        expired.iter().for_each(|&(_, stream)| engine.end_stream(now, stream, Outcome::Refused(Reason::Busy)));
        waiting.first().map_or(Instant::NEVER, |&(expires_at, _)| expires_at)
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn after_a_refusal_only_acceptances_permit_further_opens_until_3_seconds_have_passed() {
        let (mut backoff, get_time) = (OpenBackoff::default(), |ms| Instant::ZERO + Duration::from_millis(ms));
        (0..50).for_each(|_| backoff.record_acceptance());
        backoff.record_refusal(get_time(0), &mut StdRng::seed_from_u64(1));
        let probe_ms = (0..3000).find(|&ms| backoff.take_permit(get_time(ms))).unwrap();
        assert!(BACKOFF_MILLISECONDS.contains(&probe_ms));
        assert!(!backoff.take_permit(get_time(probe_ms + 400)));
        backoff.record_acceptance();
        assert_eq!([(); 3].map(|()| backoff.take_permit(get_time(probe_ms + 500))), [true, true, false]);
        assert!((0..50).all(|_| backoff.take_permit(get_time(3000))));
    }
}
