//! Window sizing from the drain rate, shared by lane, link and stream credit.

use std::time::Duration;

use crate::Instant;

/// A quarter of a window can be unreported, so a window of one bandwidth-delay product would stall. A gain of 4 lets
/// a window-limited sender triple its rate every round trip, and covers a TCP retransmission, which takes 1.3 more.
const GAIN: f64 = 4.0;
/// Epochs per halving of a window that is larger than needed.
const DECAY_EPOCHS: u32 = 8;

/// Estimates `GAIN` × drain rate × RTT, in the caller's units. It rises at once and decays over several round trips.
#[derive(Debug, Clone, Default)]
pub(crate) struct WindowEstimator {
    epoch_started_at: Instant,
    drained_at_epoch_start: u64,
    window: u32,
}

impl WindowEstimator {
    /// `drained` is the running total of what has left the buffer.
    pub fn update(&mut self, now: Instant, drained: u64, rtt: Duration) -> u64 {
        let epoch_count = (now - self.epoch_started_at).div_duration_f64(rtt);
        let needed = GAIN * (drained - self.drained_at_epoch_start) as f64 / epoch_count.max(1.0);
        if epoch_count >= 1.0 {
            self.window = (f64::from(self.window) * (-epoch_count / f64::from(DECAY_EPOCHS)).exp2()) as u32;
            (self.epoch_started_at, self.drained_at_epoch_start) = (now, drained);
        }
        self.window = self.window.max(needed as u32);
        self.window.into()
    }

    /// Starts a new epoch if the current one is over. Unlike [`Self::update`], it is cheap enough to call per cell.
    pub fn finish_epoch(&mut self, now: Instant, drained: u64, rtt: Duration) {
        if now >= self.epoch_started_at + rtt {
            self.update(now, drained, rtt);
        }
    }
}
