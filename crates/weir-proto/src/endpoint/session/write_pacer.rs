//! Spaces a session's small writes while its interactive lane meets a queue.
//!
//! Each write takes a cell and a packet, and a relay can neither merge sealed cells nor reorder them. So the sender
//! measures the queueing delay, and collects the writes of one interval into a batch. Without a queue the interval is 0.
//! `journal/lanes.md` has the measurements.

use std::time::Duration;

use crate::{Instant, TokenBucket, wire::get_body_size};

/// The signals of one interval. With a `Progress` they fill two cells.
pub(super) const BATCH_SIZE: usize = get_body_size(2) - 32;
/// Queueing delay up to this much is the noise of the hosts, or a pacer's own target.
const DELAY_TOLERANCE: f64 = 0.005;
/// The interval rises once the queue is longer than this many intervals.
const QUEUED_BATCH_COUNT: f64 = 2.0;
/// It then rises by at least this factor, so that the queue drains and shows the base RTT again.
const MIN_INCREASE: f64 = 1.5;
/// The interval halves in this many seconds, or in `HALF_LIFE_RTT_COUNT` base RTTs if those are longer.
const HALF_LIFE: f64 = 6.0;
const HALF_LIFE_RTT_COUNT: f64 = 32.0;
/// A shorter interval is below the resolution of timers, and counts as 0.
const MIN_INTERVAL: f64 = 0.001;
/// The queue may belong to other traffic. So the interval exceeds this only as a fraction of the present RTT.
const MAX_INTERVAL: f64 = 0.025;
const MAX_RTT_FRACTION: f64 = 0.125;
const OVERLOAD_RTT_FRACTION: f64 = 0.2;
/// In bytes per second. It covers a key that repeats every 30 ms.
const TYPING_RATE: f64 = 2000.0;
/// Batches at the longest interval, with their copies, cannot fill a link that has delivered this many bytes per second
/// within `FAST_MEMORY`. Late replies then come from degraded relays, which only the interactive lane bypasses at once.
const FAST_RATE: f64 = 64_000.0;
const FAST_MEMORY: Duration = Duration::from_secs(30);
/// Retransmissions can delay all replies of a period by less, and an overload would then stop the copies that mask them.
const MIN_OVERLOAD_DELAY: f64 = 0.7;
const OVERLOAD_HOLD_TIME: Duration = Duration::from_secs(4);
/// The replies that one retransmission releases arrive within this many seconds of each other.
const BURST_GAP: f64 = 0.002;
/// The base RTT follows a route that has become longer within about this many seconds.
const BASE_MEMORY: f64 = 120.0;
/// Unused intervals that a session can save, so that irregular writes do not wait while their mean rate is below one for
/// each interval. Batches would save few of their cells.
const SAVED_BATCH_COUNT: u32 = 8;
/// A sparse stream may use this many intervals in advance.
const SPARSE_LEAD_COUNT: u32 = 4;

/// Times are in seconds.
#[derive(Debug)]
pub(super) struct WritePacer {
    interval: f64,
    /// When the batches so far are paid for.
    ready_at: Instant,
    /// The subflow whose samples `base_rtt` has seen.
    subflow_id: Option<u32>,
    base_rtt: f64,
    /// A period lasts for an RTT and two bursts of samples. Its least sample ignores a TCP retransmission.
    period_started_at: Instant,
    period_min_rtt: Option<f64>,
    sampled_at: Instant,
    /// The queue has asked for more than the longest interval, which has yet to decay.
    is_saturated: bool,
    typing_tokens: TokenBucket,
    overloaded_until: Instant,
    delivery_tokens: TokenBucket,
    fast_until: Instant,
}

impl Default for WritePacer {
    fn default() -> Self {
        let (interval, ready_at, subflow_id, base_rtt, period_started_at, period_min_rtt) = Default::default();
        Self {
            interval,
            ready_at,
            subflow_id,
            base_rtt,
            period_started_at,
            period_min_rtt,
            sampled_at: Instant::ZERO,
            is_saturated: false,
            typing_tokens: TokenBucket::new(TYPING_RATE, TYPING_RATE),
            overloaded_until: Instant::ZERO,
            delivery_tokens: TokenBucket::new(FAST_RATE, FAST_RATE),
            fast_until: Instant::ZERO,
        }
    }
}

impl WritePacer {
    /// Whether a stream that last wrote `idle_time` ago sends too little to be the cause of a queue.
    pub fn is_sparse(idle_time: Duration) -> bool {
        idle_time.as_secs_f64() >= f64::from(SPARSE_LEAD_COUNT) * MAX_INTERVAL
    }

    pub fn is_active(&self) -> bool {
        self.interval > 0.0
    }

    /// In seconds, once there is a sample.
    pub fn get_base_rtt(&self) -> Option<f64> {
        self.subflow_id.map(|_| self.base_rtt)
    }

    fn get_interval(&self) -> Duration {
        Duration::from_secs_f64(self.interval)
    }

    /// Returns when a write at `now` may leave. No write waits for longer than one interval.
    pub fn get_release_time(&self, now: Instant, is_sparse: bool) -> Instant {
        let lead = if is_sparse { self.get_interval() * SPARSE_LEAD_COUNT } else { Duration::ZERO };
        if self.ready_at <= now + lead { now } else { self.ready_at.min(now + self.get_interval()) }
    }

    /// Counts `size` bytes of held writes, and returns whether they overload the lane: the longest interval leaves a queue,
    /// and they are more than typing.
    pub fn record_demand(&mut self, now: Instant, size: usize) -> bool {
        let is_typing = self.typing_tokens.refill(now) >= size;
        self.typing_tokens.spend(if is_typing { size } else { 0 });
        let is_overload = self.is_saturated && !is_typing && now >= self.fast_until;
        if is_overload {
            self.overloaded_until = now + OVERLOAD_HOLD_TIME;
        }
        is_overload || (self.is_saturated && self.is_overloaded())
    }

    /// A paced lane has delivered `size` bytes, in either direction.
    pub fn record_paced_delivery(&mut self, now: Instant, size: usize) {
        if self.delivery_tokens.refill(now) >= size {
            self.delivery_tokens.spend(size);
        } else {
            self.fast_until = now + FAST_MEMORY;
        }
    }

    /// Starts the longest interval without a sample, while the oldest message has been unanswered for `unanswered_age`.
    pub fn saturate(&mut self, unanswered_age: Duration) {
        self.interval = self.interval.max(MAX_INTERVAL);
        self.is_saturated |= unanswered_age.as_secs_f64() - self.base_rtt > MIN_OVERLOAD_DELAY;
    }

    /// Whether small writes have recently overloaded the lane, as of the last sample. Copies would multiply that load.
    pub fn is_overloaded(&self) -> bool {
        self.sampled_at < self.overloaded_until
    }

    /// Charges a batch of `size` bytes. It costs at least one interval, unless it `is_joining` a body that has yet to leave.
    pub fn record_batch(&mut self, now: Instant, size: usize, is_joining: bool) {
        let (interval, batch_count) = (self.get_interval(), size as f64 / BATCH_SIZE as f64);
        let cost = interval.mul_f64(if is_joining { batch_count } else { batch_count.max(1.0) });
        self.ready_at = (self.ready_at.max(now - interval * SAVED_BATCH_COUNT) + cost)
            .min(now + interval * (SPARSE_LEAD_COUNT + 1));
    }

    /// Takes an RTT sample of the preferred subflow.
    pub fn record_sample(&mut self, now: Instant, subflow_id: u32, rtt: Duration) {
        let rtt = rtt.as_secs_f64();
        if self.subflow_id.replace(subflow_id) != Some(subflow_id) {
            (self.base_rtt, self.period_started_at, self.period_min_rtt) = (rtt, now, None);
        }
        self.base_rtt = self.base_rtt.min(rtt);
        let (elapsed, earlier_rtt) = ((now - self.period_started_at).as_secs_f64(), self.period_min_rtt);
        let min_rtt = earlier_rtt.map_or(rtt, |earlier_rtt| earlier_rtt.min(rtt));
        self.period_min_rtt = Some(min_rtt);
        let is_new_burst = (now - std::mem::replace(&mut self.sampled_at, now)).as_secs_f64() > BURST_GAP;
        if earlier_rtt.is_some() && is_new_burst && elapsed >= self.base_rtt {
            (self.period_started_at, self.period_min_rtt) = (now, None);
            self.base_rtt += (min_rtt - self.base_rtt) * (elapsed / BASE_MEMORY).min(1.0);
            self.update_interval(min_rtt - self.base_rtt - DELAY_TOLERANCE, elapsed);
        }
    }

    /// Takes a sample of another subflow, as the time by which it exceeds that subflow's base RTT. A queue at an access
    /// link delays all subflows, while a retransmission delays one.
    pub fn record_alternative_delay(&mut self, queue_delay: Duration) {
        let rtt = self.base_rtt + queue_delay.as_secs_f64();
        self.period_min_rtt = self.period_min_rtt.map(|min_rtt| min_rtt.min(rtt));
    }

    fn update_interval(&mut self, queue_delay: f64, elapsed: f64) {
        let interval = if queue_delay > QUEUED_BATCH_COUNT * self.interval {
            (queue_delay / QUEUED_BATCH_COUNT).max(MIN_INCREASE * self.interval)
        } else {
            self.interval * (-elapsed / HALF_LIFE.max(HALF_LIFE_RTT_COUNT * self.base_rtt)).exp2()
        };
        let fraction = if self.is_overloaded() { OVERLOAD_RTT_FRACTION } else { MAX_RTT_FRACTION };
        let max_interval = MAX_INTERVAL.max(fraction * (self.base_rtt + queue_delay));
        let has_long_queue = interval > max_interval && queue_delay >= MIN_OVERLOAD_DELAY;
        self.is_saturated = has_long_queue || (self.is_saturated && interval > MAX_INTERVAL / 2.0);
        self.interval = if interval < MIN_INTERVAL { 0.0 } else { interval.min(max_interval) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a sample of `get_rtt_ms(index)` every 30 ms for `seconds`.
    fn record_samples(pacer: &mut WritePacer, now: &mut Instant, seconds: u64, get_rtt_ms: impl Fn(u64) -> u64) {
        for index in 0..seconds * 1000 / 30 {
            *now = *now + Duration::from_millis(30);
            pacer.record_sample(*now, 0, Duration::from_millis(get_rtt_ms(index)));
        }
    }

    #[test]
    fn only_a_standing_queue_starts_the_pacer_and_its_end_stops_it() {
        let (mut pacer, mut now) = (WritePacer::default(), Instant::ZERO);
        record_samples(&mut pacer, &mut now, 10, |index| if index % 3 == 2 { 300 } else { 80 + index % 5 });
        assert!(!pacer.is_active());
        record_samples(&mut pacer, &mut now, 1, |_| 120);
        assert!(pacer.is_active());
        record_samples(&mut pacer, &mut now, 30, |_| 80);
        assert!(!pacer.is_active());
    }

    #[test]
    fn the_replies_that_a_retransmission_releases_do_not_start_the_pacer() {
        let (mut pacer, mut now) = (WritePacer::default(), Instant::ZERO);
        for _ in 0..20 {
            record_samples(&mut pacer, &mut now, 1, |_| 700);
            now = now + Duration::from_millis(700);
            (0..=14).for_each(|index| pacer.record_sample(now, 0, Duration::from_millis(1400 - 50 * index)));
            assert!(!pacer.is_active());
        }
    }

    #[test]
    fn only_a_delay_beyond_a_retransmission_lets_small_writes_overload_the_lane() {
        for (rtt_ms, expected_overload) in [(200, false), (600, false), (900, true)] {
            let (mut pacer, mut now) = (WritePacer::default(), Instant::ZERO);
            record_samples(&mut pacer, &mut now, 1, |_| 80);
            record_samples(&mut pacer, &mut now, 1, |_| rtt_ms);
            assert_eq!(pacer.record_demand(now, 3000), expected_overload, "rtt_ms = {rtt_ms}");
        }
    }

    #[test]
    fn small_writes_do_not_overload_a_link_that_has_recently_been_fast() {
        for (size, expected_overload) in [(2000, true), (20_000, false)] {
            let (mut pacer, mut now) = (WritePacer::default(), Instant::ZERO);
            for _ in 0..20 {
                now = now + Duration::from_millis(100);
                pacer.record_paced_delivery(now, size);
            }
            pacer.saturate(Duration::from_secs(1));
            assert_eq!(pacer.record_demand(now, 3000), expected_overload, "size = {size}");
        }
    }

    #[test]
    fn a_delay_that_another_subflow_does_not_have_is_no_queue() {
        let (mut pacer, mut now) = (WritePacer::default(), Instant::ZERO);
        record_samples(&mut pacer, &mut now, 1, |_| 80);
        for _ in 0..100 {
            now = now + Duration::from_millis(30);
            pacer.record_sample(now, 0, Duration::from_millis(200));
            pacer.record_alternative_delay(Duration::from_millis(2));
        }
        assert!(!pacer.is_active());
    }

    #[test]
    fn a_write_behind_a_foreign_queue_waits_for_at_most_an_eighth_of_the_rtt() {
        let (mut pacer, mut now) = (WritePacer::default(), Instant::ZERO);
        record_samples(&mut pacer, &mut now, 1, |_| 80);
        record_samples(&mut pacer, &mut now, 10, |_| 560);
        (0..100).for_each(|_| pacer.record_batch(now, 10 * BATCH_SIZE, false));
        let delay = pacer.get_release_time(now, false) - now;
        assert!(!delay.is_zero() && delay <= Duration::from_millis(70), "delay = {delay:?}");
    }

    #[test]
    fn irregular_writes_below_the_rate_of_batches_do_not_wait() {
        let (mut pacer, mut now) = (WritePacer { interval: 0.02, ..WritePacer::default() }, Instant::ZERO);
        for gap_ms in [190, 4, 4, 4, 4, 4, 4].into_iter().cycle().take(70) {
            now = now + Duration::from_millis(gap_ms);
            assert_eq!(pacer.get_release_time(now, false), now);
            pacer.record_batch(now, 64, false);
        }
    }

    #[test]
    fn a_sparse_write_passes_streams_that_use_every_interval() {
        let (mut pacer, mut now) = (WritePacer { interval: 0.02, ..WritePacer::default() }, Instant::ZERO);
        for _ in 0..100 {
            now = pacer.get_release_time(now, false);
            pacer.record_batch(now, BATCH_SIZE, false);
            assert_eq!(pacer.get_release_time(now, true), now);
        }
    }
}
