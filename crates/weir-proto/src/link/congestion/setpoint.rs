//! How long a queue the controller aims for.

use super::CongestionController;

/// The tolerance is a floor, which grows with the path's RTT and this host's lateness, combined with the variation of
/// the delay: the path's jitter, or the noise in the samples.
pub(super) const MIN_TOLERANCE: f64 = 0.0007;
const TOLERANCE_PER_RTT: f64 = 0.003;
const TOLERANCE_PER_JITTER: f64 = 5.5;
const TOLERANCE_PER_NOISE: f64 = 0.25;
const TOLERANCE_PER_LATENESS: f64 = 3.5;
/// Each link keeps this many of its shortest bursts queued. A slower link thereby has a higher target, so that shares
/// converge.
const QUEUED_BURSTS: f64 = 0.5;
/// On a fast bottleneck that would be lost in the noise, so a link keeps this much of the bottleneck's time queued.
const QUEUED_TIME: f64 = 0.0004;
/// Caps that at 20 ms for a starved link.
const MIN_SHARE: f64 = 0.02;
/// At this loss rate a keystroke's p99 includes a retransmission anyway, so a queue of `LOSSY_QUEUE_PER_RTT` adds little
/// to it. That queue keeps the bottleneck busy while TCP's recovery and the wait for credit leave gaps.
const HIGH_LOSS_RATE: f64 = 0.008;
const LOSSY_QUEUE_PER_RTT: f64 = 0.2;
const MAX_LOSSY_QUEUE: f64 = 0.04;
/// Half of the shortest liveness timeout. Beside a longer foreign queue, a link yields.
const MAX_COMPETING_DELAY: f64 = 0.85;

/// The controller's parameters at one time.
#[derive(Debug, Clone, Copy)]
pub(super) struct Setpoint {
    pub round: f64,
    /// How long a burst should wait in the queue.
    pub target: f64,
    /// How much a ping can be delayed without a queue.
    pub tolerance: f64,
}

impl CongestionController {
    /// How much longer the queue may be because of random loss.
    pub(super) fn get_lossy_queue(&self) -> f64 {
        let weight = (f64::from(self.socket.loss_rate) / HIGH_LOSS_RATE).min(1.0).powi(2);
        weight * (LOSSY_QUEUE_PER_RTT * self.get_path_rtt()).min(MAX_LOSSY_QUEUE)
    }

    pub(super) fn get_setpoint(&self) -> Setpoint {
        let variation =
            (TOLERANCE_PER_JITTER * self.base_delay.jitter()).max(TOLERANCE_PER_NOISE * self.estimator.noise());
        let floor = MIN_TOLERANCE.max(TOLERANCE_PER_RTT * self.get_path_rtt());
        let tolerance = (floor + TOLERANCE_PER_LATENESS * self.lateness).hypot(variation);
        let share_term = (QUEUED_BURSTS * self.get_min_burst() / self.estimator.rate())
            .max(QUEUED_TIME / self.estimator.get_share().max(MIN_SHARE));
        // This lets all links together have about as much in flight as the other traffic. A link that has
        // mistaken other links for foreign traffic therefore cannot fill a deep queue.
        let competing_term = self
            .drain
            .get_foreign_delay()
            .map_or(0.0, |delay| (self.get_path_rtt() + 2.5 * delay).min(MAX_COMPETING_DELAY));
        let target = tolerance + share_term + competing_term.max(self.get_lossy_queue());
        Setpoint { round: self.get_round() + competing_term, target, tolerance }
    }
}
