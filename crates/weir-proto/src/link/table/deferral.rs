//! Merges the single packets of a slow transfer into the writes that a relay makes anyway.
//!
//! A sender marks a bulk run as deferrable if more cells follow it. The last run is not marked and takes the others
//! along, so no transfer ends later. A link to a relay or connector writes for marked cells only if it has not written
//! lately. `journal/packet-cost.md` has the measurements.

use std::time::Duration;

use super::{LinkTable, queue_transmit};
use crate::{
    Instant,
    link::{Attachment, BulkLimit, Link, LinkId},
    wire::{CELL_SIZE, Lane},
};

/// How long after a link's last write its deferred cells leave, at the latest.
const MAX_DEFERRAL: Duration = Duration::from_millis(9);
/// A worker that is awake anyway sends them this much sooner, so that a busy one needs no timer.
const DEFERRAL_SLACK: Duration = Duration::from_millis(2);
/// This many cells are worth a write of their own. A lane that has less credit left marks nothing.
pub(in crate::link) const MAX_DEFERRED_COUNT: usize = (32 << 10) / CELL_SIZE;

#[derive(Debug)]
pub(in crate::link) struct Deferral {
    last_write_at: Instant,
    cell_count: usize,
    /// `NEVER` unless the link holds cells back.
    deadline: Instant,
}

impl Default for Deferral {
    fn default() -> Self {
        Self { last_write_at: Instant::ZERO, cell_count: 0, deadline: Instant::NEVER }
    }
}

impl<T: Copy> Link<T> {
    /// Whether all the cells that the link could send wait for its next write.
    pub(super) fn is_deferring(&self) -> bool {
        self.deferral.deadline != Instant::NEVER
    }

    pub(super) fn has_scheduled_cells(&self) -> bool {
        self.shares.schedulers.iter().any(|it| !it.is_empty()) || self.parked.iter().any(|it| !it.is_empty())
    }

    /// A client's link has no other circuits' writes to share.
    fn may_defer(&self) -> bool {
        self.silence_grace.is_zero()
            && self.bulk_limit == BulkLimit::None
            && (self.is_deferring() || !self.has_scheduled_cells())
    }
}

impl<T: Copy> LinkTable<T> {
    /// Like [`Self::wake_lane`], for `cell_count` cells that came in a deferrable run.
    pub(crate) fn wake_deferrable_lane(&mut self, attachment: Attachment, lane: Lane, cell_count: usize) {
        let id = attachment.link;
        let may_defer = self.links.get(id).is_some_and(|link| link.may_defer());
        let needs_transmit = self.schedule_lane(attachment, lane, true);
        let Some(link) = self.links.get_mut(id) else { return };
        let deferral = &mut link.deferral;
        if may_defer && deferral.cell_count + cell_count < MAX_DEFERRED_COUNT {
            deferral.cell_count += cell_count;
            self.deferrals.schedule(id, &mut deferral.deadline, deferral.last_write_at + MAX_DEFERRAL);
        } else if needs_transmit || link.is_deferring() {
            queue_transmit(&mut self.actions, id, link);
        }
    }

    /// The driver is about to write whatever the link has.
    pub(super) fn end_deferral(&mut self, id: LinkId) {
        if let Some(Deferral { cell_count, deadline, .. }) = self.links.get_mut(id).map(|link| &mut link.deferral) {
            *cell_count = 0;
            self.deferrals.reschedule(id, deadline, Instant::NEVER);
        }
    }

    pub(super) fn record_write(&mut self, now: Instant, id: LinkId) {
        self.links[id].deferral.last_write_at = now;
    }

    pub(super) fn release_deferred_cells(&mut self, now: Instant) {
        while let Some((_, id)) = self.deferrals.pop_expired(now + DEFERRAL_SLACK) {
            self.links.get_mut(id).into_iter().for_each(|link| queue_transmit(&mut self.actions, id, link));
        }
    }
}
