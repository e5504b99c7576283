//! Controls a link whose share of a queue is a packet or two per RTT, as behind a router with many clients.
//!
//! The link's own controller and its kernels need several packets per RTT. Below that their minimum windows overflow the
//! queue, and each link takes the others for TCP and competes. So a loss behind a queue that has just filled starts this
//! slower law, under which every link keeps the same number of bytes queued, as in FAST TCP. Equal delays then give equal
//! rates, without a common endpoint. `journal/crowded-links.md` has the measurements.

use super::PACKET;
use crate::Instant;

/// A queue is long from this delay on.
const LONG_DELAY: f64 = 0.1;
/// Lasting loss shows a crowd behind a queue of this length too.
const MIN_OVERFLOWING_DELAY: f64 = 0.04;
/// A link that is dialed behind a full queue cannot measure it. Lasting loss with so little in flight needs no delay.
const MAX_TINY_FLIGHT: f64 = 5.0 * PACKET;
/// A queue is short only below this fraction of its recent peak, so that TCP's in a small buffer is not.
const SHORT_FRACTION: f64 = 0.5;
const MIN_SHORT_DELAY: f64 = 0.005;
/// Longer delays are retransmissions, or need no stronger response.
const MAX_DELAY: f64 = 3.0 * LONG_DELAY;
const MAX_CONSTANT_RANGE: f64 = 0.0003;
/// The links' drains empty their own queue at least this often. An older one is TCP's, or that of links which compete.
const MAX_OWN_QUEUE_AGE: f64 = 8.5;
/// After TCP has outlasted the law, only twice the usual lasting loss starts it for this long.
const FOREIGN_MEMORY: f64 = 60.0;
/// Loss is lasting at this score. It gains at most `MAX_LOSSES_PER_SECOND`, and each delivered packet takes
/// `MAX_RANDOM_LOSS` away.
const LASTING_LOSS_SCORE: f64 = 2.5;
const MAX_LOSSES_PER_SECOND: f64 = 3.0;
const MAX_RANDOM_LOSS: f64 = 0.06;

/// What each link keeps in the queue.
const QUEUED_BYTES: f64 = 0.45 * PACKET;
/// A response takes the RTT and this long, which covers the time between two packets.
const RESPONSE_MARGIN: f64 = 0.3;
const MIN_WINDOW: f64 = 0.75 * PACKET;
/// A link that queues this much, or whose window has reached 1.5 times as much, is left to its own controller.
const MAX_SMALL_FLIGHT: f64 = 16.0 * PACKET;
/// The part of the window that remains after a loss.
const LOSS_FRACTION: f64 = 0.7;
/// The growth per response rises by this much in each second of an empty queue, and twice as fast behind an old one.
const GROWTH_SLOPE: f64 = 0.25;

/// Lost packets of one connection. Times are in seconds.
#[derive(Debug, Clone, Copy)]
pub(super) struct LossSample {
    /// The kernel's smoothed RTT. It leaves out retransmissions, so it tells a queue from them.
    pub kernel_rtt: Option<f64>,
    pub path_rtt: f64,
    /// It is 0 until the first flight has arrived.
    pub delivered_rate: f64,
    /// The bytes in flight before the link backed off from the queue.
    pub normal_in_flight: f64,
}

#[derive(Debug, Clone, Copy)]
struct Share {
    /// The bytes to send in one response time.
    window: f64,
    /// The response time without a queue.
    min_response_time: f64,
    /// When the queue last held half of the link's target.
    queued_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Crowding {
    loss_score: f64,
    lost_at: Instant,
    reported_at: Instant,
    /// When the queue was last short, and when TCP last outlasted the law.
    drained_at: Instant,
    outlasted_at: Instant,
    /// The queueing delays of the last two reports, the latest first.
    delays: [f64; 2],
    peak_delay: f64,
    /// At either end, as of the last report.
    is_cpu_saturated: bool,
    share: Option<Share>,
}

impl Crowding {
    /// Called after a pause. `has_queue` if the link's latest ping has met a long one, which is then not its own.
    pub fn restart(&mut self, now: Instant, has_queue: bool) {
        if (now - self.reported_at).as_secs_f64() > MAX_OWN_QUEUE_AGE {
            let drained_at = if has_queue { Instant::ZERO } else { now };
            *self = Self { drained_at, outlasted_at: self.outlasted_at, ..Self::default() };
        }
    }

    /// Returns the link's rate in bytes per second while it is crowded.
    pub fn get_rate(&self) -> Option<f64> {
        self.share.map(|share| share.window / (share.min_response_time + self.delays[0]))
    }

    /// The delay that the link's own controller must ignore.
    pub fn get_slack(&self) -> f64 {
        self.share.map_or(0.0, |_| 1.5 * self.delays[0] + LONG_DELAY / 2.0)
    }

    /// Returns whether the loss may have lowered the rate.
    pub fn record_loss(&mut self, now: Instant, sample: LossSample) -> bool {
        let interval = (now - std::mem::replace(&mut self.lost_at, now)).as_secs_f64();
        self.loss_score = (self.loss_score + (interval * MAX_LOSSES_PER_SECOND).min(1.0)).min(LASTING_LOSS_SCORE + 1.0);
        let [latest, previous] = self.delays;
        // The kernel's mean lags behind a queue that has just filled.
        let confirming_delay = sample.kernel_rtt.map_or(previous, |rtt| 2.0 * (rtt - sample.path_rtt));
        if let Some(share) = &mut self.share {
            share.window *= if interval > RESPONSE_MARGIN { LOSS_FRACTION } else { 1.0 };
            return true;
        }
        let (delay, flight_bytes) = (latest.min(confirming_delay), sample.delivered_rate * (sample.path_rtt + latest));
        // A link with a larger flight can back off under its own controller, and has more likely met TCP than a crowd.
        if flight_bytes.max(sample.normal_in_flight) >= MAX_SMALL_FLIGHT {
            return false;
        }
        let is_sudden = delay >= LONG_DELAY && self.may_be_own_queue(now);
        let is_lasting =
            self.loss_score >= LASTING_LOSS_SCORE && (delay >= MIN_OVERFLOWING_DELAY || flight_bytes < MAX_TINY_FLIGHT);
        if (is_sudden && !self.is_cpu_saturated) || is_lasting {
            let min_response_time = sample.path_rtt + RESPONSE_MARGIN;
            self.share = Some(Share { window: MIN_WINDOW, min_response_time, queued_at: now });
            self.drained_at = now;
            tracing::debug!(event = "link_crowded", is_sudden, ?sample);
        }
        self.share.is_some()
    }

    /// A saturated CPU delays records and serves connections out of order, which looks like a loss behind a long queue.
    /// That delay does not fall with this link's rate, so only losses that go on can show a crowd.
    pub fn record_cpu_use(&mut self, is_saturated: bool) {
        self.is_cpu_saturated = is_saturated;
        self.share.take_if(|_| is_saturated && self.loss_score < 1.0);
    }

    fn may_be_own_queue(&self, now: Instant) -> bool {
        (now - self.drained_at).as_secs_f64() < MAX_OWN_QUEUE_AGE
            && (now - self.outlasted_at).as_secs_f64() > FOREIGN_MEMORY
    }

    /// `byte_count` bytes have arrived with a queueing delay of at least `delay`.
    pub fn record_report(&mut self, now: Instant, byte_count: f64, delay: f64) {
        let (delay, get_age) = (delay.min(MAX_DELAY), |time: Instant| (now - time).as_secs_f64());
        let interval = get_age(std::mem::replace(&mut self.reported_at, now));
        // A crowd's packets meet at random, so a constant delay is the path's.
        let is_constant =
            delay < LONG_DELAY && self.delays.iter().all(|earlier| (earlier - delay).abs() < MAX_CONSTANT_RANGE);
        self.delays = [delay, self.delays[0]];
        let max_loss = MAX_RANDOM_LOSS * if get_age(self.outlasted_at) < FOREIGN_MEMORY { 2.0 } else { 1.0 };
        self.loss_score = (self.loss_score - max_loss * byte_count / PACKET).max(0.0);
        self.peak_delay = (self.peak_delay * (-interval / MAX_OWN_QUEUE_AGE).exp()).max(delay.min(self.delays[1]));
        let is_short = delay < (SHORT_FRACTION * self.peak_delay).clamp(MIN_SHORT_DELAY, LONG_DELAY);
        self.drained_at = if is_short { now } else { self.drained_at };
        let Some(share) = &mut self.share else { return };
        let response_time = share.min_response_time + delay;
        let queued_bytes = share.window * delay / response_time;
        share.queued_at = if queued_bytes > QUEUED_BYTES / 2.0 { now } else { share.queued_at };
        // Behind a queue that does not drain, a link that answered delay would starve. It then answers only loss.
        let foreign_time = get_age(self.drained_at) - MAX_OWN_QUEUE_AGE;
        let (correction, probe_time) = match foreign_time > 0.0 {
            true => (0.0, 2.0 * foreign_time.min(get_age(self.lost_at) - response_time)),
            false => (QUEUED_BYTES - queued_bytes, get_age(share.queued_at) - 1.0),
        };
        let change = correction + (GROWTH_SLOPE * probe_time).clamp(0.0, 1.0) * share.window;
        share.window = (share.window + (interval / response_time).min(1.0) * change).max(MIN_WINDOW);
        let is_outlasted = foreign_time > MAX_OWN_QUEUE_AGE / 2.0;
        if is_outlasted || share.window > 1.5 * MAX_SMALL_FLIGHT || (is_constant && delay > LONG_DELAY / 10.0) {
            self.outlasted_at = if foreign_time > 0.0 { now } else { self.outlasted_at };
            (self.share, self.loss_score) = (None, 0.0);
            tracing::debug!(event = "link_uncrowded", foreign_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reports a packet with a delay of 200 ms in each 100 ms for 5 s. Returns whether the link is crowded at the end.
    fn is_crowded(first_saturated_step: u64, loss_interval: u64) -> bool {
        let get_time = |step: u64| Instant::from_micros(100_000 * (1000 + step));
        let mut crowding = Crowding::default();
        crowding.restart(get_time(0), false);
        for step in 0..50 {
            crowding.record_cpu_use(step >= first_saturated_step);
            crowding.record_report(get_time(step), PACKET, 0.2);
            if step % loss_interval == 2 {
                crowding.record_loss(
                    get_time(step),
                    LossSample { kernel_rtt: None, path_rtt: 0.001, delivered_rate: 4e4, normal_in_flight: 0.0 },
                );
            }
        }
        crowding.get_rate().is_some()
    }

    #[test]
    fn only_lasting_loss_shows_a_crowd_behind_a_saturated_cpu() {
        assert!(is_crowded(u64::MAX, 100));
        assert!(!is_crowded(0, 100) && !is_crowded(10, 100));
        assert!(is_crowded(0, 4));
    }
}
