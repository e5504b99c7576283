//! Measures how much of its share of a connector's port each client uses elsewhere, so that it gets one share in all.

use crate::{Instant, wire::AccountId};

/// The part of a link's usage that is kept from one second to the next.
const RETENTION: f32 = 0.6;
/// Interactive cells per second that cost nothing. They cover typing, with its copies and acknowledgements.
const FREE_INTERACTIVE_RATE: f32 = 20.0;

/// An account's recent cells in one direction of one link.
#[derive(Debug, Clone, Copy, Default)]
pub(in crate::link) struct Usage {
    interactive_count: f32,
    paced_count: f32,
}

impl Usage {
    pub fn add_cells(&mut self, is_paced: bool, cell_count: usize) {
        *if is_paced { &mut self.paced_count } else { &mut self.interactive_count } += cell_count as f32;
    }

    pub fn is_empty(self) -> bool {
        self.interactive_count + self.paced_count < 1.0
    }
}

/// The same on all links.
#[derive(Debug, Clone, Copy, Default)]
struct TotalUsage {
    sum: Usage,
    max_paced_count: f32,
}

impl TotalUsage {
    fn get_spread(self) -> f32 {
        let charged_count = (self.sum.interactive_count - FREE_INTERACTIVE_RATE / (1.0 - RETENTION)).max(0.0);
        ((self.sum.paced_count + charged_count) / self.max_paced_count.max(1.0)).max(1.0)
    }
}

/// Every link adds to it once a second while the port is limiting.
#[derive(Debug, Default)]
pub(in crate::link) struct UsageTable {
    second: u64,
    /// For `second`, and for the one before. Each entry has both directions.
    totals: [foldhash::HashMap<AccountId, [TotalUsage; 2]>; 2],
}

impl UsageTable {
    /// Adds and ages one link's `usages`. Returns the account's spread in each direction: all its traffic over the paced
    /// traffic on its busiest link. If each link gives it that part of a share, they add up to one.
    pub fn add_link(&mut self, now: Instant, account: AccountId, usages: &mut [Usage; 2]) -> [f32; 2] {
        let second = now.as_micros() / 1_000_000;
        if second > self.second {
            let previous = std::mem::take(&mut self.totals[0]);
            self.totals[1] = if second == self.second + 1 { previous } else { Default::default() };
            self.second = second;
        }
        for (total, usage) in self.totals[0].entry(account).or_default().iter_mut().zip(usages) {
            total.max_paced_count = total.max_paced_count.max(usage.paced_count);
            total.sum.interactive_count += usage.interactive_count;
            total.sum.paced_count += usage.paced_count;
            usage.interactive_count *= RETENTION;
            usage.paced_count *= RETENTION;
        }
        self.totals[1].get(&account).copied().unwrap_or_default().map(TotalUsage::get_spread)
    }
}
