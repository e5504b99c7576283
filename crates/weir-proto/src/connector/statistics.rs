//! Keeps the sum of all sessions' statistics, so that a metrics scrape visits only the sessions that have been used.

use std::collections::BTreeMap;

use super::{ConnectorSession, ConnectorShared, SessionHandle};
use crate::endpoint::EngineStatistics;

type Counts = [usize; 7];

#[derive(Default)]
pub(super) struct StatisticsTable {
    /// The sum of the sessions' `counts`.
    totals: Counts,
    /// The sessions that have `is_outdated` set, by number.
    outdated_sessions: BTreeMap<u64, SessionHandle>,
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
        if self.has_ended() {
            // The table must not keep the session until the next scrape.
            self.recount_statistics();
        } else if !std::mem::replace(&mut self.statistics.is_outdated, true) {
            self.shared.statistics.lock().outdated_sessions.insert(self.number, handle.clone());
        }
    }

    fn recount_statistics(&mut self) {
        let counts = list_counts(&mut self.engine.collect_statistics()).map(|count| *count);
        let previous = std::mem::replace(&mut self.statistics, SessionStatistics { counts, is_outdated: false });
        let mut table = self.shared.statistics.lock();
        table.outdated_sessions.remove(&self.number);
        for ((total, count), previous) in table.totals.iter_mut().zip(counts).zip(previous.counts) {
            *total = *total + count - previous;
        }
    }
}

impl ConnectorShared {
    /// Leaves out `unbounded_wait`, which [`Self::audit_statistics`] finds.
    pub fn collect_statistics(&self) -> EngineStatistics {
        let mut first_number = 0;
        let find_next = |first_number| {
            let table = self.statistics.lock();
            table.outdated_sessions.range(first_number..).next().map(|(&number, handle)| (number, handle.clone()))
        };
        while let Some((number, handle)) = find_next(first_number) {
            handle.0.lock().recount_statistics();
            first_number = number + 1;
        }
        let mut statistics = EngineStatistics::default();
        list_counts(&mut statistics).into_iter().zip(self.statistics.lock().totals).for_each(|(it, total)| *it = total);
        statistics
    }

    /// Visits every stream, so it is for tests.
    pub fn audit_statistics(&self) -> EngineStatistics {
        let add_session = |statistics, handle: &SessionHandle| handle.0.lock().engine.add_statistics(statistics);
        self.list_sessions().iter().fold(EngineStatistics::default(), add_session)
    }
}
