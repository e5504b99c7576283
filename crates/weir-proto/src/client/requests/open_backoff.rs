//! Keeps the opens that an overloaded connector would refuse from reaching it.
//!
//! A refused open costs every node on its path about a third of an admitted one, so refusals alone cannot end a surge.

use std::{ops::Range, time::Duration};

use rand::{Rng, RngExt};

use crate::{
    Instant,
    client::Client,
    endpoint::SessionKey,
    wire::{Outcome, Reason},
};

/// How long a `Busy` refusal limits the session's opens. The spread keeps clients from returning together.
const BACKOFF_MILLISECONDS: Range<u64> = 1000..2000;
/// Each accepted open allows this many more, so that the rate can rise to the client's share.
const PERMITS_PER_ACCEPTANCE: u32 = 2;
/// A session sheds its opens once this many wait for its first circuit, and they span `MAX_BUILD_WAIT`. One burst, as at a
/// login, only waits.
const MIN_SHED_COUNT: usize = 4;
const MAX_BUILD_WAIT: Duration = Duration::from_millis(1500);

#[derive(Debug, Default)]
pub(in crate::client) struct OpenBackoff {
    ends_at: Instant,
    permit_count: u32,
    /// A node has refused one of the session's circuits as busy.
    pub has_busy_build: bool,
    is_shedding: bool,
}

impl OpenBackoff {
    pub fn record_refusal(&mut self, now: Instant, rng: &mut impl Rng) {
        if now >= self.ends_at {
            self.permit_count = 0;
        }
        self.ends_at = now + Duration::from_millis(rng.random_range(BACKOFF_MILLISECONDS));
    }

    pub fn record_acceptance(&mut self) {
        self.permit_count = self.permit_count.saturating_add(PERMITS_PER_ACCEPTANCE);
    }

    /// Returns whether an open may be sent.
    pub fn take_permit(&mut self, now: Instant) -> bool {
        let is_allowed = now >= self.ends_at || self.permit_count > 0;
        self.permit_count = self.permit_count.saturating_sub(1);
        is_allowed
    }
}

impl Client {
    /// Refuses the opens that keep arriving while an overload delays the session's first circuit, since they would all
    /// leave at once and prolong that overload. Returns when to check again.
    pub(in crate::client) fn shed_opens(&mut self, now: Instant, key: SessionKey) -> Instant {
        let state = &mut self.sessions[key];
        if state.token.is_some() || !state.open_backoff.has_busy_build {
            return Instant::NEVER;
        }
        let get_expiry = |stream| Some((self.requests.get(stream)?.created_at + MAX_BUILD_WAIT, stream));
        let mut expiries: Vec<_> = self.engine.get_stream_keys(key).into_iter().filter_map(get_expiry).collect();
        expiries.sort_unstable();
        state.open_backoff.is_shedding |=
            expiries.len() >= MIN_SHED_COUNT && expiries[expiries.len() - 1].0 - expiries[0].0 >= MAX_BUILD_WAIT;
        if !state.open_backoff.is_shedding {
            return Instant::NEVER;
        }
        let (expired, waiting) = expiries.split_at(expiries.partition_point(|&(expires_at, _)| now >= expires_at));
        expired.iter().for_each(|&(_, stream)| self.engine.end_stream(now, stream, Outcome::Refused(Reason::Busy)));
        waiting.first().map_or(Instant::NEVER, |&(expires_at, _)| expires_at)
    }
}
