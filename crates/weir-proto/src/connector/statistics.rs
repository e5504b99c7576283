//! Keeps the sum of all sessions' statistics, so that a metrics scrape visits only the sessions that have been used.

use std::collections::VecDeque;

use super::{ConnectorSession, ConnectorShared, SessionHandle};
use crate::endpoint::EngineStatistics;

/// Without scrapes, this many sessions are recounted in each tick, which releases those that have ended.
const RECOUNTS_PER_TICK: usize = 512;

type Counts = [usize; 7];

#[derive(Default)]
pub(super) struct StatisticsTable {
    /// The sum of the sessions' `counts`.
    totals: Counts,
    /// The sessions that have `is_outdated` set.
    outdated_sessions: VecDeque<SessionHandle>,
}

#[derive(Default)]
pub(super) struct SessionStatistics {
    counts: Counts,
    is_outdated: bool,
}

fn list_counts(statistics: &mut EngineStatistics) -> [&mut usize; 7] {
    let EngineStatistics {
        stream_count: streams,
        interrupted_count: interrupted,
        credit_blocked_count: credit_blocked,
        unconfirmed_count: unconfirmed,
        window_blocked_count: window_blocked,
        buffered_bytes: buffered,
        spare_capacity_bytes: spare,
        unbounded_wait: _,
    } = statistics;
    [streams, interrupted, credit_blocked, unconfirmed, window_blocked, buffered, spare]
}

impl ConnectorSession {
    /// The dispatcher calls this after each use of the session, which `handle` names.
    pub(super) fn invalidate_statistics(&mut self, handle: &SessionHandle) {
        if !std::mem::replace(&mut self.statistics.is_outdated, true) {
            self.shared.statistics.lock().outdated_sessions.push_back(handle.clone());
        }
    }
}

impl ConnectorShared {
    /// Leaves out `unbounded_wait`, which [`Self::audit_statistics`] finds.
    pub fn collect_statistics(&self) -> EngineStatistics {
        // One caller at a time, so that none returns while another holds a session that it has not recounted yet.
        let _guard = self.recount_lock.lock();
        let outdated_count = self.statistics.lock().outdated_sessions.len();
        self.recount_sessions(outdated_count);
        let mut statistics = EngineStatistics::default();
        list_counts(&mut statistics).into_iter().zip(self.statistics.lock().totals).for_each(|(it, total)| *it = total);
        statistics
    }

    /// Visits every stream, so it is for tests.
    pub fn audit_statistics(&self) -> EngineStatistics {
        let add_session = |statistics, handle: &SessionHandle| handle.0.lock().engine.add_statistics(statistics);
        self.list_sessions().iter().fold(EngineStatistics::default(), add_session)
    }

    /// Does nothing during a scrape.
    pub(super) fn recount_oldest_sessions(&self) {
        self.recount_lock.try_lock().into_iter().for_each(|_guard| self.recount_sessions(RECOUNTS_PER_TICK));
    }

    fn recount_sessions(&self, max_count: usize) {
        for handle in std::iter::from_fn(|| self.statistics.lock().outdated_sessions.pop_front()).take(max_count) {
            let session = &mut *handle.0.lock();
            let counts = list_counts(&mut session.engine.collect_statistics()).map(|count| *count);
            let previous = std::mem::replace(&mut session.statistics, SessionStatistics { counts, is_outdated: false });
            for ((total, count), previous) in self.statistics.lock().totals.iter_mut().zip(counts).zip(previous.counts)
            {
                *total = *total + count - previous;
            }
        }
    }
}
