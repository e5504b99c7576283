//! Applies a change to every session, a few sessions in each round, so that no keystroke waits for all of them.

use std::{
    ops::Bound,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use weir_directory::{Directory, DirectoryError};

use super::{Connector, ConnectorSession, ConnectorShared, SessionHandle};
use crate::Instant;

/// About 0.1 ms.
const SESSIONS_PER_ROUND: usize = 128;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
/// Spreads an expiry sweep over its interval, up to 200,000 sessions.
const EXPIRY_ROUNDS_PER_TICK: usize = 32;

#[derive(Debug, Clone, Copy)]
pub(super) enum Sweep {
    /// The connector has adopted a directory.
    Directory,
    /// The relays have started to report a reason for a reset.
    Lease,
    Expiry,
}

#[derive(Default)]
pub(super) struct Sweeps {
    /// By [`Sweep`].
    passes: [Option<Pass>; 3],
    next_expiry_at: Instant,
    expiry_round_count: usize,
}

/// A change during a pass extends it, without a return to the first session, so that frequent changes starve no session.
#[derive(Clone, Copy)]
struct Pass {
    /// The number of the last session that was visited. Numbers start at 1.
    cursor: u64,
    /// After the last session, the pass continues from the first up to this number.
    wrap_limit: u64,
    limit: u64,
}

impl Sweeps {
    pub fn start_sweep(&mut self, sweep: Sweep) {
        let pass = &mut self.passes[sweep as usize];
        let cursor = pass.map_or(0, |pass| pass.cursor);
        *pass = Some(Pass { cursor, wrap_limit: cursor, limit: u64::MAX });
    }

    pub fn run_tick(&mut self, now: Instant, shared: &ConnectorShared) {
        self.expiry_round_count = EXPIRY_ROUNDS_PER_TICK;
        if now >= self.next_expiry_at
            && (shared.get_unix_time() >= shared.earliest_expiry.load(Relaxed) || shared.is_directory_expired())
        {
            self.next_expiry_at = now + EXPIRY_INTERVAL;
            // The pass visits every session after this, and each lowers it again.
            shared.earliest_expiry.store(u64::MAX, Relaxed);
            self.start_sweep(Sweep::Expiry);
        }
    }

    /// Returns the sweep that the next round continues.
    pub fn find_due_sweep(&self) -> Option<Sweep> {
        let expiry = (self.expiry_round_count > 0).then_some(Sweep::Expiry);
        [Sweep::Directory, Sweep::Lease].into_iter().chain(expiry).find(|&it| self.passes[it as usize].is_some())
    }

    fn take_batch(&mut self, sweep: Sweep, shared: &ConnectorShared) -> Vec<SessionHandle> {
        let Some(Pass { cursor, wrap_limit, limit }) = self.passes[sweep as usize] else { return Vec::new() };
        let (handles, next_cursor) = shared.list_session_batch(cursor, limit, SESSIONS_PER_ROUND);
        self.passes[sweep as usize] = match next_cursor {
            Some(cursor) => Some(Pass { cursor, wrap_limit, limit }),
            None => (wrap_limit > 0).then_some(Pass { cursor: 0, wrap_limit: 0, limit: wrap_limit }),
        };
        self.expiry_round_count -= usize::from(matches!(sweep, Sweep::Expiry));
        handles
    }
}

impl ConnectorSession {
    /// Has an expiry sweep start when one of the circuits needs it, and returns that Unix time.
    pub(super) fn schedule_expiry(&self) -> u64 {
        let times = self.circuits.iter().map(|circuit| circuit.signed_credential.credential.expires_at);
        let time = times.chain(self.find_replacement().map(|_| 0)).min().unwrap_or(u64::MAX);
        self.shared.earliest_expiry.fetch_min(time, Relaxed);
        time
    }
}

impl ConnectorShared {
    fn is_directory_expired(&self) -> bool {
        self.get_directory().is_some_and(|directory| self.get_unix_time() >= directory.head().expires_at)
    }

    /// Returns up to `count` sessions whose numbers follow `cursor` and are at most `limit`, and the next cursor if more
    /// may follow.
    pub(super) fn list_session_batch(
        &self,
        cursor: u64,
        limit: u64,
        count: usize,
    ) -> (Vec<SessionHandle>, Option<u64>) {
        let (registry, mut last_number) = (self.registry.lock(), cursor);
        let batch = registry.sessions.range((Bound::Excluded(cursor), Bound::Included(limit))).take(count);
        let handles: Vec<_> = batch.inspect(|it| last_number = *it.0).map(|(_, handle)| handle.clone()).collect();
        let next_cursor = (handles.len() == count).then_some(last_number);
        (handles, next_cursor)
    }
}

impl Connector {
    /// Like [`Self::apply_update`], for a directory that the caller has verified.
    pub fn adopt_directory(&mut self, now: Instant, directory: Arc<Directory>) -> Result<(), DirectoryError> {
        self.shared.adopt_directory(directory)?;
        self.sweeps.start_sweep(Sweep::Directory);
        self.continue_sweeps(now);
        Ok(())
    }

    /// Visits the next batch of the most urgent sweep.
    pub(super) fn continue_sweeps(&mut self, now: Instant) {
        let Some(sweep) = self.sweeps.find_due_sweep() else { return };
        let (unix_time, is_directory_expired) = (self.shared.get_unix_time(), self.shared.is_directory_expired());
        let needs_expiry = |session: &ConnectorSession| {
            unix_time >= session.schedule_expiry() || (is_directory_expired && !session.circuits.is_empty())
        };
        for handle in self.sweeps.take_batch(sweep, &self.shared) {
            match sweep {
                Sweep::Directory => self.use_session(&handle, |session| session.enforce_directory(now)),
                Sweep::Lease => self.use_session(&handle, |session| session.review_at = now),
                Sweep::Expiry if !needs_expiry(&handle.0.lock()) => {}
                Sweep::Expiry => self.use_session(&handle, |session| session.enforce_expiry(now, is_directory_expired)),
            }
        }
    }
}
