//! Gives slow bulk lanes their credit in turn, when the pool is too small for a useful window each.
//!
//! Divided evenly, the pool would give each of 30,000 backlogged lanes about three cells. Nearly every cell would then
//! cost a `Credit` frame, a system call, an `Ack` and a cache miss on each structure of its circuit.

use std::{collections::VecDeque, time::Duration};

use super::{CreditPool, pool::Use};
use crate::{Instant, TokenBucket, link::Attachment};

/// In cells. About one TLS record.
pub(super) const BATCH_SIZE: u64 = 16;
/// A batch takes memory only when its cells arrive, so the spare cells are granted over about a long round trip.
const GRANT_PERIOD_SECONDS: f64 = 0.125;
const RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// After this long a lane gets its floor back without a batch, so that it progresses however full the pool is.
const MAX_WAIT: Duration = Duration::from_secs(3);

/// Bulk lanes that are empty and whose report is held back, in order of arrival.
#[derive(Debug)]
pub(in crate::link) struct BatchQueue {
    lanes: VecDeque<(Attachment, Instant)>,
    /// In cells.
    allowance: TokenBucket,
    retry_at: Instant,
    /// Known from the first lane on. All links of a table share it.
    pool: Option<CreditPool>,
}

impl BatchQueue {
    pub fn new() -> Self {
        Self { lanes: VecDeque::new(), allowance: TokenBucket::new(0.0, 0.0), retry_at: Instant::NEVER, pool: None }
    }

    pub fn push_lane(&mut self, now: Instant, attachment: Attachment, pool: &CreditPool) {
        self.pool.get_or_insert_with(|| pool.clone());
        self.lanes.push_back((attachment, now));
        self.retry_at = self.retry_at.min(now);
    }

    pub fn next_deadline(&self) -> Instant {
        self.retry_at
    }

    /// Returns the next lane whose report is due, and whether it gets a batch.
    pub fn pop_due_lane(&mut self, now: Instant) -> Option<(Attachment, bool)> {
        if now < self.retry_at {
            return None;
        }
        let Some((&(attachment, queued_at), pool)) = self.lanes.front().zip(self.pool.as_ref()) else {
            self.retry_at = Instant::NEVER;
            return None;
        };
        let spare_cells = pool.count_spare_cells(Use::Batch) as f64;
        self.allowance.set_rate(now, spare_cells / GRANT_PERIOD_SECONDS, (spare_cells / 4.0).max(BATCH_SIZE as f64));
        let has_batch = self.allowance.refill(now) >= BATCH_SIZE as usize;
        if has_batch {
            self.allowance.spend(BATCH_SIZE as usize);
        } else if now - queued_at < MAX_WAIT {
            self.retry_at = now + RETRY_INTERVAL;
            return None;
        }
        self.lanes.pop_front();
        Some((attachment, has_batch))
    }
}
