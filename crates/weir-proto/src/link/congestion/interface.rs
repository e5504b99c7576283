//! All that a link knows about rate control.

use std::time::Duration;

use super::{Competition, CongestionController, SocketState};
use crate::Instant;

const UNPACED_BATCH_SIZE: usize = 64 << 10;

/// What a link has measured about the direction in which it sends.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct LinkEstimate {
    /// The fraction of recent packets that were lost.
    pub loss_rate: f32,
    /// The one-way delay above the path's minimum.
    pub queue_delay: Duration,
    /// Recent bulk traffic. It is 0 on an idle link.
    pub delivered_bytes_per_second: u64,
}

/// Why a link has stopped writing paced cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::link) enum BulkLimit {
    None,
    Pacing,
}

/// Decides how many bytes of paced cells a link may write. Interactive cells and frames never wait for it.
#[derive(Debug)]
pub(in crate::link) struct RateController {
    is_enabled: bool,
    controller: CongestionController,
}

impl RateController {
    pub fn new(is_enabled: bool) -> Self {
        Self { is_enabled, controller: CongestionController::new() }
    }

    pub fn get_allowance(&mut self, now: Instant) -> usize {
        if self.is_enabled { self.controller.get_allowance(now) } else { usize::MAX }
    }

    /// `limit` is `None` if the record is full and more cells follow.
    pub fn record_paced(&mut self, now: Instant, byte_count: usize, limit: Option<BulkLimit>) {
        if byte_count > 0 {
            self.controller.record_bulk(now, byte_count);
        }
        if let Some(limit) = limit {
            self.controller.record_limit(now, limit == BulkLimit::Pacing);
        }
    }

    pub fn record_interactive(&mut self, byte_count: usize) {
        self.controller.record_interactive(byte_count);
    }

    /// When cells that wait for an allowance should be tried again.
    pub fn get_retry_time(&self) -> Instant {
        self.controller.get_retry_time()
    }

    /// How many bytes the driver should pull for one write of paced cells.
    pub fn get_batch_size(&self) -> usize {
        if self.is_enabled { 4 * self.controller.get_burst_size() } else { UNPACED_BATCH_SIZE }
    }

    pub fn is_ping_due(&self, now: Instant, limit: BulkLimit) -> bool {
        self.is_enabled && self.controller.is_probe_due(now, limit == BulkLimit::Pacing)
    }

    pub fn record_ping(&mut self, now: Instant) {
        self.controller.record_probe(now);
    }

    /// `received_at` is on the peer's clock.
    pub fn record_pong(&mut self, now: Instant, sent_at: Instant, received_at: u64) {
        self.controller.handle_pong(now, sent_at, received_at);
    }

    pub fn record_connection_change(&mut self, now: Instant) {
        self.controller.record_connection_change(now);
    }

    pub fn record_socket_state(&mut self, now: Instant, state: SocketState) {
        self.controller.record_socket_state(now, state);
    }

    pub fn get_competition(&self) -> Competition {
        self.controller.get_competition()
    }

    pub fn get_estimate(&self, now: Instant) -> LinkEstimate {
        let controller = &self.controller;
        let is_idle = controller.is_idle(now);
        let delay = if is_idle { controller.latest_delay } else { controller.estimator.queue_delay() };
        LinkEstimate {
            loss_rate: controller.socket.loss_rate,
            queue_delay: Duration::try_from_secs_f64(delay).unwrap_or_default(),
            delivered_bytes_per_second: if is_idle { 0 } else { controller.estimator.sending_rate() as u64 },
        }
    }
}
