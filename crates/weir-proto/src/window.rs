//! Window sizing from the drain rate, shared by lane, link and stream credit.

use std::time::Duration;

use crate::Instant;

/// A quarter of a window can be unreported, so a window of one bandwidth-delay product would stall. A gain of 4 lets
/// a window-limited sender triple its rate every round trip, and covers a TCP retransmission, which takes 1.3 more.
const GAIN: f64 = 4.0;
/// Epochs per halving of a window that is larger than needed.
const DECAY_EPOCHS: u32 = 8;
/// A link's windows are sized for at least this RTT, which covers batching and scheduling delay on a fast link.
pub(crate) const MIN_RTT: Duration = Duration::from_millis(4);
pub(crate) const SATURATED_MIN_RTT: Duration = Duration::from_millis(40);
const SATURATED_EPOCH: Duration = Duration::from_millis(200);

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

    /// Replaces [`Self::update`] behind a saturated CPU. Data then arrives in large turns, each of which would look like
    /// a high rate, and waits longer than a ping does.
    pub fn update_saturated(&mut self, now: Instant, drained: u64, rtt: Duration) -> u64 {
        let epoch = rtt.max(SATURATED_EPOCH);
        (self.update(now, drained, epoch) as f64 * rtt.max(SATURATED_MIN_RTT).div_duration_f64(epoch)) as u64
    }

    pub fn restart(&mut self, now: Instant, drained: u64) {
        *self = Self { epoch_started_at: now, drained_at_epoch_start: drained, window: 0 };
    }

    /// Starts a new epoch if the current one is over. Unlike [`Self::update`], it is cheap enough to call per cell.
    pub fn finish_epoch(&mut self, now: Instant, drained: u64, rtt: Duration) {
        if now >= self.epoch_started_at + rtt {
            self.update(now, drained, rtt);
        }
    }
}
