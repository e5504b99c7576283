//! Tor's end-to-end circuit window with Vegas, for the bulk lane. See `journal/credit.md`.
//!
//! The parameters are C Tor's for exit circuits. They count its cells, which are half the size of Weir's.

use std::{collections::VecDeque, time::Duration};

use crate::{Instant, wire::Violation};

const CELLS_PER_SENDME: u64 = 16;
const UNITS_PER_CELL: u64 = 2;
const SENDME_INCREMENT: u64 = CELLS_PER_SENDME * UNITS_PER_CELL;
const MIN_WINDOW: u64 = 128;
const ALPHA: u64 = 186;
const BETA: u64 = 248;
const GAMMA: u64 = 186;
const DELTA: u64 = 310;
const SLOW_START_CAP: u64 = 600;
const SLOW_START_MAX: u64 = 5000;
const UPDATES_PER_WINDOW: u64 = 31;

#[derive(Debug)]
pub(super) struct VegasWindow {
    window: u64,
    in_flight: u64,
    is_slow_start: bool,
    is_full: bool,
    sendmes_until_update: u64,
    /// When each cell that a `Sendme` will answer was sent.
    sent_times: VecDeque<Instant>,
    min_rtt: Duration,
    smoothed_rtt: Duration,
    received_count: u64,
    owed_sendme_count: u32,
}

impl VegasWindow {
    pub fn new() -> Self {
        Self {
            window: MIN_WINDOW,
            in_flight: 0,
            is_slow_start: true,
            is_full: false,
            sendmes_until_update: 0,
            sent_times: VecDeque::new(),
            min_rtt: Duration::MAX,
            smoothed_rtt: Duration::ZERO,
            received_count: 0,
            owed_sendme_count: 0,
        }
    }

    pub fn can_send(&self) -> bool {
        self.in_flight < self.window
    }

    pub fn record_sent(&mut self, now: Instant) {
        self.in_flight += UNITS_PER_CELL;
        if self.in_flight.is_multiple_of(SENDME_INCREMENT) {
            self.sent_times.push_back(now);
        }
    }

    /// Returns whether a `Sendme` is due.
    pub fn record_received(&mut self) -> bool {
        self.received_count += 1;
        let is_due = self.received_count.is_multiple_of(CELLS_PER_SENDME);
        self.owed_sendme_count += u32::from(is_due);
        is_due
    }

    pub fn take_owed_sendmes(&mut self) -> u32 {
        std::mem::take(&mut self.owed_sendme_count)
    }

    pub fn handle_sendme(&mut self, now: Instant) -> Result<(), Violation> {
        let sent_at = self.sent_times.pop_front().ok_or(Violation::UnexpectedMessage)?;
        let rtt = (now - sent_at).max(Duration::from_micros(1));
        let sendmes_per_update = (self.window / (UPDATES_PER_WINDOW * SENDME_INCREMENT)).max(1);
        let sample_count = if self.is_slow_start { 2 } else { (sendmes_per_update / 2).clamp(2, 10) as u32 };
        self.smoothed_rtt = if self.smoothed_rtt.is_zero() {
            rtt
        } else {
            (2 * rtt + (sample_count - 1) * self.smoothed_rtt) / (sample_count + 1)
        };
        self.min_rtt = self.min_rtt.min(self.smoothed_rtt);
        let bdp = (self.window as f64 * self.min_rtt.div_duration_f64(self.smoothed_rtt)) as u64;
        let queue = self.window.saturating_sub(bdp);
        if self.in_flight + 4 * SENDME_INCREMENT >= self.window {
            self.is_full = true;
        } else if self.in_flight * 4 < self.window {
            self.is_full = false;
        }
        self.sendmes_until_update = self.sendmes_until_update.saturating_sub(1);
        if self.is_slow_start {
            self.update_slow_start(bdp, queue);
        } else if self.sendmes_until_update == 0 {
            self.sendmes_until_update = sendmes_per_update;
            if queue > DELTA {
                self.window = bdp + DELTA - 1;
            } else if queue > BETA {
                self.window -= 1;
            } else if self.is_full && queue < ALPHA {
                self.window += 1;
            }
        }
        self.window = self.window.max(MIN_WINDOW);
        self.in_flight -= SENDME_INCREMENT;
        Ok(())
    }

    fn update_slow_start(&mut self, bdp: u64, queue: u64) {
        if queue >= GAMMA {
            (self.window, self.is_slow_start) = (bdp + GAMMA, false);
        } else if self.is_full {
            // RFC 3742.
            let limited_increment = (SENDME_INCREMENT * SLOW_START_CAP / (2 * self.window)).max(1);
            self.window += if self.window <= SLOW_START_CAP { SENDME_INCREMENT } else { limited_increment };
            self.is_slow_start = self.window < SLOW_START_MAX;
        }
    }
}
