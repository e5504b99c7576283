//! Describes a link for the diagnosis of a path.

use super::{Class, Link, LinkTable, credit::Permit};
use crate::{
    Instant,
    diagnosis::{LinkSample, LinkWait},
    link::Attachment,
    time::to_u32,
    wire::Lane,
};

impl<T: Copy> LinkTable<T> {
    /// `backlog_bytes` is what the node holds for the circuit of `attachment`.
    pub(crate) fn sample_link(&self, now: Instant, attachment: Attachment, backlog_bytes: usize) -> LinkSample {
        let Some(link) = self.get(attachment.link) else { return LinkSample::default() };
        let estimate = link.get_estimate(now);
        let queue_delay = match estimate.delivered_bytes_per_second {
            0 => link.min_rtt().map(|min_rtt| link.rtt().saturating_sub(min_rtt)).unwrap_or_default(),
            _ => estimate.queue_delay,
        };
        LinkSample {
            wait: link.find_wait(attachment).unwrap_or_default(),
            backlog_bytes: to_u32(backlog_bytes as u128),
            bytes_per_second: to_u32(estimate.delivered_bytes_per_second.into()),
            loss_permille: (estimate.loss_rate.max(link.segment_loss.get_rate()) * 1000.0) as u16,
            queue_delay_us: to_u32(queue_delay.as_micros()),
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
