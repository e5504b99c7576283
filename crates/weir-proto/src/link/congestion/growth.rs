//! Chooses how fast the rate grows while the queue is empty. Growth is a fraction of the rate per round.
//!
//! Growth of `g` overshoots by a queue of about `g` rounds, so it must be small by the time the bottleneck is full.

use super::Setpoint;

/// The fraction of the bottleneck's idle time that one round takes, if no other traffic is seen.
const IDLE_TIME_GAIN: f64 = 0.4;
/// Other links see the same idle time, and the estimate of their share is coarse. A share of 10% halves the gain.
const SHARED_CAUTION: f64 = 7.0;
/// Per round.
const FOREIGN_SHARE_DECAY: f64 = 0.6;
/// A rate that the kernel or the application does not use has not been tested, so it counts as this many times its share.
const UNTESTED_WEIGHT: f64 = 2.0;
const MAX_GROWTH: f64 = 1.0;
/// The kernel's window is still open from before a dip, so the rate may more than double.
const MAX_RECOVERY_GROWTH: f64 = 4.0;
/// The first overshoot that each limit allows, as a fraction of the target and of the tolerance, and how often per
/// round that doubles.
const INITIAL_CAUTIOUS_OVERSHOOT: f64 = 0.35;
const CAUTIOUS_DOUBLINGS: f64 = 1.4;
const INITIAL_BLIND_OVERSHOOT: f64 = 0.15;
const BLIND_DOUBLINGS: f64 = 0.8;
const MAX_BLIND_GROWTH: f64 = 0.35;
const MAX_ROUND_COUNT: f64 = 20.0;
const RECOVERY_ROUND_COUNT: f64 = 5.0;
/// How many rounds of an empty queue are forgotten in one round with a queue as long as the tolerance.
const FORGOTTEN_ROUNDS: f64 = 5.0;

#[derive(Debug)]
pub(super) struct Growth {
    /// Rounds in which the pacer was the limit and the queue was empty.
    empty_rounds: f64,
    /// Those of them in which the bursts showed no idle time.
    blind_rounds: f64,
    /// The highest recent estimate. Two paced links can miss each other's bursts for a whole round.
    foreign_share: f64,
    is_recovering: bool,
}

impl Growth {
    pub fn new() -> Self {
        Self { empty_rounds: MAX_ROUND_COUNT, blind_rounds: 0.0, foreign_share: 0.0, is_recovering: false }
    }

    pub fn is_growing(&self) -> bool {
        self.empty_rounds > 2.0
    }

    /// The path has carried much more lately and has room for it again, so that room is not a shaper's illusion.
    pub fn skip_caution(&mut self) {
        self.empty_rounds = self.empty_rounds.max(RECOVERY_ROUND_COUNT);
        self.is_recovering = true;
    }

    /// Forgets gradually, so that one noisy sample does not end the growth on a fast link.
    pub fn record_queue(&mut self, round_fraction: f64, queue_over_tolerance: f64) {
        self.is_recovering = false;
        let forgotten_rounds = FORGOTTEN_ROUNDS * round_fraction * queue_over_tolerance;
        self.empty_rounds = (self.empty_rounds - forgotten_rounds).max(0.0);
        self.blind_rounds = (self.blind_rounds - forgotten_rounds).max(0.0);
    }

    /// Returns the factor by which the rate grows in `round_fraction`.
    pub fn record_empty_queue(
        &mut self,
        round_fraction: f64,
        (own_share, foreign_share): (f64, f64),
        was_underused: bool,
        Setpoint { round, target, tolerance }: Setpoint,
    ) -> f64 {
        self.empty_rounds = (self.empty_rounds + round_fraction).min(MAX_ROUND_COUNT);
        self.foreign_share = foreign_share.max(self.foreign_share * FOREIGN_SHARE_DECAY.powf(round_fraction));
        let gain = IDLE_TIME_GAIN / (1.0 + SHARED_CAUTION * self.foreign_share);
        let utilization = own_share * if was_underused { UNTESTED_WEIGHT } else { 1.0 } + foreign_share;
        let measured =
            (gain * (1.0 / utilization - 1.0)).min(if self.is_recovering { MAX_RECOVERY_GROWTH } else { MAX_GROWTH });
        // Where noise hides the idle time, a queue that stays empty is the only sign of it.
        let blind = INITIAL_BLIND_OVERSHOOT * tolerance / round * (BLIND_DOUBLINGS * self.blind_rounds).exp2();
        if measured > 2.0 * blind {
            self.blind_rounds = (self.blind_rounds - round_fraction).max(0.0);
        } else if blind > measured && !was_underused {
            self.blind_rounds = (self.blind_rounds + round_fraction).min(MAX_ROUND_COUNT);
        }
        // A token-bucket shaper passes bursts at line rate and so always shows idle time.
        let cautious =
            INITIAL_CAUTIOUS_OVERSHOOT * target / round * ((CAUTIOUS_DOUBLINGS * self.empty_rounds).exp2() - 1.0);
        (1.0 + measured.max(blind.min(MAX_BLIND_GROWTH)).min(cautious)).powf(round_fraction)
    }
}
