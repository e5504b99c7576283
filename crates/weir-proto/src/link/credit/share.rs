//! The window of one account on one link, which bounds the sum of its lanes' windows.
//!
//! The receiver announces one `account_window` for all accounts, and the sender adds up each account's unfreed cells.
//! One frame therefore lowers every window at once, and an idle circuit's window takes nothing from the others.

use super::Urgency;
use crate::wire::Lane;

/// Returns what the account's lanes of one kind may have unfreed on one link.
pub(super) fn get_share_window(account_window: u64, part_count: u32, lane: Lane) -> u64 {
    let lane_divisor = if lane == Lane::Bulk { 1 } else { 4 };
    account_window / (lane_divisor * u64::from(part_count.max(1)))
}

/// Both directions of an account's credit on a link. Arrays are by lane.
#[derive(Debug, Default)]
pub(in crate::link) struct ShareCredit {
    pub circuit_count: u32,
    /// Cells sent on link credit that the peer has not reported as freed.
    pub(super) unfreed_counts: [u32; Lane::ALL.len()],
    /// Into how many parts the peer divides `account_window` for this account.
    pub(super) peer_part_count: u32,
    /// Cells freed that the peer has not been told of.
    pub(super) unreported_counts: [u32; Lane::ALL.len()],
    /// What the peer was last told.
    pub part_count: u32,
}

impl ShareCredit {
    /// Returns how many more cells a lane may send that has `lane_count` unfreed ones. It may take an equal part of the
    /// window, and more while a quarter stays unused for the lanes that have less.
    pub(super) fn count_room(&self, account_window: u64, lane: Lane, lane_count: u64) -> u64 {
        let get_window = |lane| get_share_window(account_window, self.peer_part_count, lane);
        // The short lanes may borrow what the bulk lanes leave, because every transfer starts on one.
        let count_left = |other: Lane| {
            (get_window(Lane::Short) + get_window(Lane::Bulk))
                .saturating_sub(self.unfreed_counts[other as usize].into())
        };
        let window = match lane {
            Lane::Interactive => get_window(lane),
            Lane::Short => count_left(Lane::Bulk).clamp(get_window(lane), get_window(Lane::Bulk)),
            Lane::Bulk => count_left(Lane::Short).min(get_window(lane)),
        };
        let unused_count = window.saturating_sub(self.unfreed_counts[lane as usize].into());
        let equal_room = (window / u64::from(self.circuit_count)).saturating_sub(lane_count);
        // Otherwise one bulk lane would take more than all the short lanes that wait for their own window.
        let is_short_lane_limited =
            u64::from(self.unfreed_counts[Lane::Short as usize]) * 4 >= get_window(Lane::Short) * 3;
        let is_limited = lane == Lane::Bulk && self.circuit_count > 4 && is_short_lane_limited;
        equal_room.min(unused_count).max(if is_limited { 0 } else { unused_count.saturating_sub(window / 4) })
    }

    /// Many lanes that are each below their own threshold can leave most of the window unreported together.
    pub(super) fn get_report_urgency(&self, account_window: u64, lane: Lane) -> Option<Urgency> {
        let window = get_share_window(account_window, self.part_count, lane);
        let unreported_count = u64::from(self.unreported_counts[lane as usize]);
        let urgency = if unreported_count * 5 >= window * 2 { Urgency::Immediate } else { Urgency::NextWrite };
        (unreported_count * 5 >= window).then_some(urgency)
    }
}
