//! Merges the single packets of a slow transfer into the writes that a relay makes anyway.
//!
//! A sender marks a bulk run as deferrable if more cells follow it. The last run is not marked and takes the others
//! along, so no transfer ends later. A link to a relay or connector writes for marked cells only if it has not written
//! lately. `journal/packet-cost.md` has the measurements.

use std::time::Duration;

use weir_directory::Role;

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
        self.peer.role != Role::Client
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        link::{CellSource, Connection, Fill, test_support::create_unpaced_link},
        wire::{AccountId, CircuitId, Frame, Item, MAX_RECORD_SIZE, Payload, read_item},
    };

    const START: Instant = Instant::from_micros(1_000_000);

    /// The number of queued cells, by lane.
    struct Queues([usize; Lane::ALL.len()]);

    impl CellSource<()> for Queues {
        fn write_cells(&mut self, _: Instant, (): (), lane: Lane, cells: &mut [Payload]) -> Fill {
            let cell_count = cells.len().min(self.0[lane as usize]);
            self.0[lane as usize] -= cell_count;
            Fill { cell_count, has_more: self.0[lane as usize] > 0 }
        }
    }

    /// One circuit on a link to a relay, which has last written at `START`.
    struct Fixture {
        table: LinkTable<()>,
        attachment: Attachment,
        queues: Queues,
    }

    impl Fixture {
        fn new(initial_window: u32) -> Self {
            let (mut table, id) = create_unpaced_link(START);
            let attachment = table.accept_circuit(id, CircuitId(1), (), AccountId(0)).unwrap();
            let credit =
                Frame::LinkCredit { limit: u64::MAX, initial_window, account_window: u32::MAX, interactive_reserve: 0 };
            table.read_incoming(START, id, Connection::Interactive, &mut credit.encode_record().as_mut_slice());
            let mut fixture = Self { table, attachment, queues: Queues([0; _]) };
            fixture.transmit_runs(START);
            fixture
        }

        fn push_cells(&mut self, lane: Lane, cell_count: usize, is_deferrable: bool) {
            self.queues.0[lane as usize] += cell_count;
            if is_deferrable {
                self.table.wake_deferrable_lane(self.attachment, lane, cell_count);
            } else {
                self.table.wake_lane(self.attachment, lane);
            }
        }

        /// Returns each run's lane, length and mark.
        fn transmit_runs(&mut self, now: Instant) -> Vec<(Lane, usize, bool)> {
            let (Self { table, attachment, queues }, mut runs, mut buffer) = (self, Vec::new(), [0; MAX_RECORD_SIZE]);
            table.handle_timeout(now);
            while table.poll_action().is_some() {
                while let length @ 1.. =
                    table.poll_transmit(now, attachment.link, Connection::Interactive, &mut buffer, queues)
                {
                    let mut record = &mut buffer[..length];
                    while !record.is_empty() {
                        if let Item::Run(header, cells) = read_item(&mut record).unwrap() {
                            runs.push((header.lane, cells.len(), header.is_deferrable));
                        }
                    }
                }
            }
            runs
        }
    }

    #[test]
    fn deferred_cells_leave_together_at_the_deadline_and_keep_their_mark() {
        let mut fixture = Fixture::new(1000);
        for milliseconds in 1..=5 {
            fixture.push_cells(Lane::Bulk, 5, true);
            assert_eq!(fixture.transmit_runs(START + Duration::from_millis(milliseconds)), []);
        }
        assert_eq!(fixture.table.next_deadline(), START + MAX_DEFERRAL);
        assert_eq!(fixture.transmit_runs(START + MAX_DEFERRAL), [(Lane::Bulk, 25, true)]);
        // A link that has been quiet has no write to wait for.
        fixture.push_cells(Lane::Bulk, 5, true);
        assert_eq!(fixture.transmit_runs(START + 2 * MAX_DEFERRAL), [(Lane::Bulk, 5, true)]);
    }

    #[test]
    fn a_keystroke_a_last_run_or_a_full_write_ends_the_deferral() {
        let cases = [
            ((Lane::Interactive, 1, false), vec![(Lane::Interactive, 1, false), (Lane::Bulk, 5, true)]),
            ((Lane::Bulk, 60, false), vec![(Lane::Bulk, 63, true), (Lane::Bulk, 2, false)]),
            ((Lane::Bulk, 123, true), vec![(Lane::Bulk, 63, true), (Lane::Bulk, 63, true), (Lane::Bulk, 2, true)]),
        ];
        for ((lane, cell_count, is_deferrable), expected) in cases {
            let mut fixture = Fixture::new(1000);
            fixture.push_cells(Lane::Bulk, 5, true);
            fixture.push_cells(lane, cell_count, is_deferrable);
            assert_eq!(fixture.transmit_runs(START), expected);
        }
    }

    #[test]
    fn a_lane_that_is_short_of_credit_marks_nothing() {
        let mut fixture = Fixture::new(MAX_DEFERRED_COUNT as u32);
        fixture.push_cells(Lane::Bulk, 70, false);
        assert_eq!(fixture.transmit_runs(START), [(Lane::Bulk, 63, false), (Lane::Bulk, 7, false)]);
    }
}
