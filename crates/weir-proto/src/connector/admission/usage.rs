//! Counts each identity's recent opens, which decide its position among those that wait.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::Name;

use crate::Instant;

/// Long enough to tell an identity with an open every 10 s from one with an open each second.
const HALF_LIFE: Duration = Duration::from_secs(10);
/// Refused opens cost CPU time too, so they count. The limit leaves heavy identities equal shares among themselves.
const MAX_REFUSED_COUNT: f32 = 16.0;
const REMOVALS_PER_CALL: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct UsageTable(BTreeMap<Name, Usage>);

/// Both counts decay with `HALF_LIFE`.
#[derive(Debug, Default)]
struct Usage {
    /// Admitted or waiting.
    open_count: f32,
    refused_count: f32,
    updated_at: Instant,
    /// Of the latest open that has waited.
    latest_ticket: Option<u64>,
}

impl Usage {
    fn get_rank(&self) -> u32 {
        (1000.0 * (self.open_count + self.refused_count)) as u32
    }
}

fn compute_decay(elapsed: Duration) -> f32 {
    (-elapsed.div_duration_f32(HALF_LIFE)).exp2()
}

impl UsageTable {
    fn get_current(&mut self, now: Instant, identity: &Name) -> &mut Usage {
        let usage = self.0.entry(identity.clone()).or_default();
        let decay = compute_decay(now - usage.updated_at);
        (usage.open_count, usage.refused_count) = (usage.open_count * decay, usage.refused_count * decay);
        usage.updated_at = usage.updated_at.max(now);
        usage
    }

    pub fn count_identities(&self) -> usize {
        self.0.len()
    }

    /// The identity's usage, in thousandths of an open.
    pub fn get_rank(&mut self, now: Instant, identity: &Name) -> u32 {
        self.get_current(now, identity).get_rank()
    }

    /// Returns the identity's rank before the open.
    pub fn record_open(&mut self, now: Instant, identity: &Name) -> u32 {
        let usage = self.get_current(now, identity);
        let rank = usage.get_rank();
        usage.open_count += 1.0;
        rank
    }

    /// Returns the ticket of the previous call for `identity`.
    pub fn replace_ticket(&mut self, identity: &Name, ticket: u64) -> Option<u64> {
        self.0.get_mut(identity)?.latest_ticket.replace(ticket)
    }

    /// The open that was recorded at `opened_at` has been refused.
    pub fn record_refusal(&mut self, now: Instant, identity: &Name, opened_at: Instant) {
        let usage = self.get_current(now, identity);
        usage.open_count = (usage.open_count - compute_decay(now - opened_at)).max(0.0);
        usage.refused_count = (usage.refused_count + 1.0).min(MAX_REFUSED_COUNT);
    }

    /// Empties the table in a bounded step.
    pub fn remove_batch(&mut self) {
        (0..REMOVALS_PER_CALL).map_while(|_| self.0.pop_first()).for_each(drop);
    }
}
