//! Carries a large directory update to a client beside the link's gossip, within a window that the client grants.
//!
//! Inside an answer, the update would hold up the statuses that a failover needs, and fill a slow link's queue.

use std::time::Duration;

use super::{GossipBuffer, Incoming, Link, OutgoingGossip};
use crate::{
    Instant,
    window::{MIN_RTT, WindowEstimator},
    wire::{CloseReason, Violation},
};

/// A larger update is sent separately, with this first window. It takes 0.25 s at 256 kbit/s.
pub(crate) const MIN_UPDATE_WINDOW: u32 = 8 << 10;
const MAX_UPDATE_WINDOW: u64 = 1 << 20;
/// Another relay is asked too after this long and two RTTs without a fragment, or after `MAX_EXCLUSIVE_TIME` in all.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_EXCLUSIVE_TIME: Duration = Duration::from_secs(60);

/// The relay's side.
#[derive(Debug)]
pub(super) struct UpdateSender {
    pub gossip: OutgoingGossip,
    pub credit_size: usize,
}

/// The client's side.
#[derive(Debug)]
pub(super) struct UpdateReceiver {
    buffer: GossipBuffer,
    requested_at: Instant,
    /// The time of the request or of the latest fragment, while an update is expected.
    active_at: Option<Instant>,
    /// Of the current update. `granted_size` leaves out the first window.
    received_size: u64,
    granted_size: u64,
    estimator: WindowEstimator,
}

impl<T: Copy> Link<T> {
    /// When a query on this link last asked for a separate update.
    pub fn get_update_request_time(&self) -> Instant {
        self.update_receiver.as_ref().map_or(Instant::ZERO, |receiver| receiver.requested_at)
    }

    pub fn is_receiving_update(&self, now: Instant) -> bool {
        self.update_receiver.as_ref().is_some_and(|receiver| {
            receiver.active_at.is_some_and(|time| now - time < STALL_TIMEOUT + 2 * self.rtt())
                && now - receiver.requested_at < MAX_EXCLUSIVE_TIME
        })
    }

    /// A query has granted the first window, or with `false`, its answer has shown that no update follows.
    pub(super) fn expect_update(&mut self, now: Instant, is_expected: bool) {
        let receiver = self.update_receiver.get_or_insert_with(|| {
            let (requested_at, active_at, received_size, granted_size, estimator) = Default::default();
            let buffer = self.incoming_gossip.create_sibling();
            Box::new(UpdateReceiver { buffer, requested_at, active_at, received_size, granted_size, estimator })
        });
        receiver.active_at = is_expected.then_some(now);
        receiver.requested_at = receiver.active_at.unwrap_or(receiver.requested_at);
    }

    pub(super) fn append_update<'a>(
        &mut self,
        now: Instant,
        is_last: bool,
        fragment: &[u8],
    ) -> Result<Option<Incoming<'a, T>>, CloseReason> {
        let rtt = self.min_rtt().unwrap_or_default().max(MIN_RTT);
        let receiver = self.update_receiver.as_mut().ok_or(CloseReason::Protocol(Violation::UnexpectedFrame))?;
        let gossip = receiver.buffer.append_fragment(now, is_last, fragment)?;
        if is_last {
            (receiver.active_at, receiver.received_size, receiver.granted_size, receiver.estimator) =
                Default::default();
        } else {
            (receiver.active_at, receiver.received_size) = (Some(now), receiver.received_size + fragment.len() as u64);
            // Half of a lane's window doubles the rate in each round trip, and queues no more than one.
            let window = (receiver.estimator.update(now, receiver.received_size, rtt) / 2).min(MAX_UPDATE_WINDOW);
            let limit = receiver.received_size + window.saturating_sub(MIN_UPDATE_WINDOW.into());
            self.control.update_credit += limit.saturating_sub(receiver.granted_size) as u32;
            receiver.granted_size = receiver.granted_size.max(limit);
        }
        Ok(gossip.and_then(|gossip| gossip.update).map(|update| Incoming::Update(Box::new(update))))
    }
}
