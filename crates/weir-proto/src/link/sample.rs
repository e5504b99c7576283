//! Describes a link for the diagnosis of a path.

use super::{Class, Link, LinkId, LinkTable, credit::Permit};
use crate::{
    Instant,
    link::Attachment,
    time::to_u32,
    wire::{CELL_SIZE, Lane, LinkSample, LinkWait},
};

impl<T: Copy> LinkTable<T> {
    /// `backlog_bytes` is what the node holds for the circuit of `attachment`.
    pub(crate) fn sample_link(&mut self, now: Instant, attachment: Attachment, backlog_bytes: usize) -> LinkSample {
        let Some(link) = self.get_mut(attachment.link) else { return LinkSample::default() };
        link.segment_loss.is_sampled = true;
        let estimate = link.get_estimate(now);
        let is_transferring = estimate.delivered_bytes_per_second > 0;
        let idle_delay = link.min_rtt().map(|min_rtt| link.rtt().saturating_sub(min_rtt)).unwrap_or_default();
        // The link's own estimate counts a burst of losses once, and misses those that are repaired quickly.
        let loss_rate = link.segment_loss.get_measured_rate().unwrap_or(estimate.loss_rate);
        LinkSample {
            wait: link.find_wait(attachment).unwrap_or_default(),
            backlog_bytes: to_u32(backlog_bytes as u128),
            sent_bytes: link.get_credit_balance().sent * CELL_SIZE as u64,
            loss_permille: is_transferring.then_some((loss_rate * 1000.0) as u16),
            queue_delay_us: to_u32(if is_transferring { estimate.queue_delay } else { idle_delay }.as_micros()),
        }
    }

    /// If the link has been sampled since the last call, adds the TCP segments and losses that `take_counts` returns.
    pub fn record_sampled_segments(&mut self, id: LinkId, take_counts: impl FnOnce() -> (u32, i32)) {
        if let Some(link) = self.get_mut(id)
            && std::mem::take(&mut link.segment_loss.is_sampled)
        {
            let (sent_count, lost_count) = take_counts();
            link.segment_loss.record_segments(sent_count, lost_count);
        }
    }
}

impl<T: Copy> Link<T> {
    fn find_wait(&self, Attachment { slot, .. }: Attachment) -> Option<LinkWait> {
        let circuit = self.circuits.get(slot.index as usize).filter(|circuit| circuit.id == slot.id)?;
        let share = &self.shares.entries[circuit.share];
        let lanes = Lane::ALL.into_iter().zip(&circuit.lanes);
        let waiting_lanes = lanes.filter(|(lane, state)| Class::from(*lane) == Class::Paced && state.has_cells);
        let waits =
            waiting_lanes.map(|(lane, state)| match state.sender.get_permit(&self.sender, &share.credit, lane) {
                Permit::WaitForLaneCredit | Permit::WaitForLinkCredit => LinkWait::Credit,
                _ if share.is_awaiting_grant => LinkWait::BandwidthLimit,
                _ => LinkWait::Capacity,
            });
        waits.max()
    }
}
