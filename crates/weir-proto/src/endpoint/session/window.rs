//! Limits the bytes of a paced channel in flight to what its path delivers within a target delay.
//!
//! A lane is FIFO at every relay, and credit lets it queue hundreds of kilobytes before a slow link. With this limit the
//! backlog stays at the sender, whose scheduler shares the lane among streams, and a move repeats little. The receiver
//! does not enforce it. `journal/bulk-window.md` has the alternatives.

use std::{collections::VecDeque, time::Duration};

use super::datagram_limit::DatagramLimit;
use crate::Instant;

/// Covers a 100 KB reply while `REQUEST_INTERVAL` earlier bytes are unacknowledged.
const INITIAL_SIZE: u64 = 160 << 10;
/// A path this long may be so slow that `INITIAL_SIZE` of one stream holds up the others for many seconds. It starts at
/// `MIN_SIZE`, which costs a session's first large reply one round trip.
const LONG_RTT: Duration = Duration::from_millis(400);
/// A request that is answered this many times sooner than the target delay shows that the path is not that slow.
const MIN_FAST_GAIN: f64 = 3.0;
const MIN_SIZE: u64 = 24 << 10;
/// With its headers, this fills four cells, which fit in one packet.
const SLOW_SEGMENT_SIZE: usize = 960;
/// The fewest bytes between two requests, if the window has room for twice as many.
const REQUEST_INTERVAL: u64 = 40 << 10;
/// The target delay is two RTTs and this margin, which covers scheduling rounds and a TCP retransmission.
/// On a long path a retransmission takes longer, and the margin is 1.5 RTTs.
const DELAY_MARGIN: Duration = Duration::from_millis(300);
/// A window that has not limited the sender for the target delay and this long is at least `INITIAL_SIZE` again.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// After this long without a segment, a window is at most `INITIAL_SIZE`, since the access link may have changed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// A request for an acknowledgement that has not been answered.
#[derive(Debug, Clone, Copy)]
struct Request {
    offset: u64,
    in_flight: u64,
    sent_at: Instant,
}

#[derive(Debug)]
pub(super) struct Window {
    size: u64,
    pub datagram_limit: DatagramLimit,
    /// The offset in the last request.
    requested: u64,
    requests: VecDeque<Request>,
    /// When the window was last full or too slow to meet the target delay.
    limited_at: Instant,
    /// The path delivers less than `MIN_SIZE` within the target delay.
    is_slow: bool,
    /// When the last segment was sent.
    sent_at: Instant,
    /// An offset that has not been acknowledged, and a time at which it was already in the log.
    timed_offset: Option<(u64, Instant)>,
    /// How long the previous such offset has waited.
    drain_time: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: MIN_SIZE,
            datagram_limit: DatagramLimit::default(),
            requested: 0,
            requests: VecDeque::new(),
            limited_at: Instant::ZERO,
            is_slow: false,
            sent_at: Instant::ZERO,
            timed_offset: None,
            drain_time: Duration::ZERO,
        }
    }
}

fn get_target_delay(rtt: Duration) -> Duration {
    2 * rtt + DELAY_MARGIN.max(rtt * 3 / 2)
}

impl Window {
    /// A window that has shrunk below the bytes since the last request lets more through, to carry a request.
    pub fn is_full(&self, in_flight: u64) -> bool {
        in_flight >= self.size.min(self.datagram_limit.get_size()) && !self.requests.is_empty()
    }

    /// Times how long the log, which ends at `end_offset`, takes to drain.
    pub fn measure_backlog(&mut self, now: Instant, acknowledged: u64, end_offset: u64) {
        if let Some((_, written_at)) = self.timed_offset.take_if(|(offset, _)| *offset <= acknowledged) {
            self.timed_offset = (end_offset > acknowledged).then_some((end_offset, now));
            self.drain_time = if end_offset > acknowledged { now - written_at } else { Duration::ZERO };
        }
    }

    /// Whether the `retained` bytes need much longer than the target delay, as after a change to a slower link.
    pub fn is_backlogged(&self, now: Instant, retained: u64, rtt: Duration) -> bool {
        let delay = self.timed_offset.map_or(Duration::ZERO, |(_, written_at)| now - written_at).max(self.drain_time);
        retained > 2 * MIN_SIZE && delay > 2 * get_target_delay(rtt)
    }

    /// Returns by how much streams' turns are shortened, so that a window holds several.
    pub fn get_turn_divisor(&self) -> usize {
        (INITIAL_SIZE / self.size).max(1) as usize
    }

    /// A receiver can use only whole segments, and a slow path needs seconds for one of full size.
    pub fn get_max_segment_size(&self) -> usize {
        let max_size = usize::try_from(self.datagram_limit.get_step_size()).unwrap_or(usize::MAX);
        if self.is_slow && self.size == MIN_SIZE { SLOW_SEGMENT_SIZE } else { max_size.max(SLOW_SEGMENT_SIZE) }
    }

    /// Counts a segment that ends at `offset`, and returns whether it must ask for an acknowledgement.
    pub fn record_segment(&mut self, now: Instant, offset: u64, in_flight: u64, rtt: Duration) -> bool {
        self.timed_offset.get_or_insert((offset, now));
        self.datagram_limit.record_segment(offset - in_flight);
        if now - std::mem::replace(&mut self.sent_at, now) > IDLE_TIMEOUT {
            self.size = self.size.min(INITIAL_SIZE);
        }
        if self.size < INITIAL_SIZE && rtt < LONG_RTT && now - self.limited_at > get_target_delay(rtt) + RESTART_DELAY {
            self.size = INITIAL_SIZE;
        }
        if in_flight >= self.size {
            self.limited_at = now;
        }
        // The receiver's own acknowledgements serve a sender that stays far below the window.
        let unrequested = offset.saturating_sub(self.requested).min(in_flight);
        // Only a request shrinks a window from a faster link, of which the sender may never fill a quarter again.
        let is_stale = self.requests.is_empty() && self.drain_time > 2 * get_target_delay(rtt);
        let is_due = unrequested >= (self.size / 2).min(REQUEST_INTERVAL).max(if is_stale { 0 } else { self.size / 4 })
            || unrequested >= self.datagram_limit.get_step_size();
        if is_due {
            self.requested = offset;
            self.requests.push_back(Request { offset, in_flight, sent_at: now });
        }
        is_due
    }

    /// Scales the bytes that were in flight at a request by the target delay over the delay that they caused.
    pub fn apply_ack(&mut self, now: Instant, offset: u64, rtt: Duration, is_saturated: bool) {
        while let Some(request) = self.requests.pop_front_if(|request| request.offset <= offset) {
            let delay = (now - request.sent_at).max(Duration::from_millis(1));
            if !is_saturated {
                self.datagram_limit.record_answer((request.offset, self.requested), request.in_flight, delay, rtt);
            }
            let gain = get_target_delay(rtt).div_duration_f64(delay);
            let size = (request.in_flight as f64 * gain) as u64;
            self.is_slow = gain < 1.0 && size < MIN_SIZE && !is_saturated;
            if gain < 1.0 {
                // A pacer that is starting takes up to twice the target delay for the initial window on any path.
                // Behind a saturated CPU, the acknowledgements of smaller windows would take the time that is left.
                let may_shrink = (gain < 0.5 || self.size < INITIAL_SIZE) && !is_saturated;
                let min_size = if may_shrink { MIN_SIZE } else { INITIAL_SIZE };
                (self.size, self.limited_at) = (size.max(min_size), now);
            } else {
                // A sender with little to send says nothing against a larger window.
                self.size = self.size.max(size).max(if gain > MIN_FAST_GAIN { INITIAL_SIZE } else { 0 });
            }
        }
    }

    /// Starts an idle window at the size of `other`, if that has shrunk and still limits its sender. If `other` has
    /// found the path fast, this window does not spend another round trip on that.
    pub fn inherit_size(&mut self, other: &Self) {
        if other.size >= INITIAL_SIZE {
            self.size = self.size.max(INITIAL_SIZE);
        } else if !other.requests.is_empty() {
            (self.size, self.is_slow, self.limited_at) = (other.size, other.is_slow, other.limited_at);
        }
    }

    /// Forgets the requests on the previous subflow. The size stays, since the slow link is usually an access link.
    pub fn restart(&mut self, now: Instant) {
        if self.limited_at != Instant::ZERO {
            self.limited_at = now;
        }
        (self.requested, self.requests) = (0, VecDeque::new());
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const SEGMENT_SIZE: u64 = 1000;

    /// Sends for `duration` through a FIFO queue that drains `segments_per_second`, and returns the segments that were
    /// delivered and the delay of the last request.
    fn run_transfer(
        window: &mut Window,
        now: &mut Instant,
        (segments_per_second, rtt): (u32, Duration),
        duration: Duration,
    ) -> (u64, Duration) {
        let (end, mut sent, mut acknowledged) = (*now + duration, 0, 0);
        let (mut acks, mut busy_until, mut delay) = (VecDeque::new(), *now, Duration::ZERO);
        loop {
            while *now < end && !window.is_full(sent - acknowledged) {
                busy_until = busy_until.max(*now) + Duration::from_secs(1) / segments_per_second;
                sent += SEGMENT_SIZE;
                let needs_ack = window.record_segment(*now, sent, sent - acknowledged, rtt);
                acks.extend(needs_ack.then_some((sent, *now, busy_until + rtt)));
            }
            let Some((offset, sent_at, arrives_at)) = acks.pop_front() else { return (sent / SEGMENT_SIZE, delay) };
            (*now, delay, acknowledged) = (arrives_at, arrives_at - sent_at, offset);
            window.apply_ack(*now, offset, rtt, false);
        }
    }

    #[test]
    fn a_transfer_fills_its_path_within_the_target_delay() {
        for (rate, rtt_ms) in [(14, 600), (230, 700), (1100, 20), (11_000, 200), (100_000, 2)] {
            let (mut window, mut now, rtt) = (Window::default(), Instant::ZERO, Duration::from_millis(rtt_ms));
            let (segment_count, delay) = run_transfer(&mut window, &mut now, (rate, rtt), Duration::from_secs(60));
            let utilization = segment_count as f64 / f64::from(rate) / (now - Instant::ZERO).as_secs_f64();
            let min_delay = Duration::from_secs(MIN_SIZE.div_ceil(SEGMENT_SIZE) + 1) / rate + rtt;
            assert!(utilization > 0.96, "{utilization} at {rate} segments/s");
            assert!(delay <= get_target_delay(rtt).mul_f64(1.1).max(min_delay), "{delay:?} at {rate}");
        }
    }

    #[test]
    fn datagrams_fill_their_path_with_a_short_queue_and_the_limit_ends_with_them() {
        for (rate, rtt_ms) in [(60, 80), (230, 700), (600, 80), (11_000, 200), (100_000, 2)] {
            let (mut window, mut now, rtt) = (Window::default(), Instant::ZERO, Duration::from_millis(rtt_ms));
            window.datagram_limit.end_offset = u64::MAX;
            let (segment_count, delay) = run_transfer(&mut window, &mut now, (rate, rtt), Duration::from_secs(60));
            let utilization = segment_count as f64 / f64::from(rate) / (now - Instant::ZERO).as_secs_f64();
            assert!(utilization > 0.8, "{utilization} at {rate} segments/s");
            assert!(delay <= rtt + Duration::from_millis(45), "{delay:?} at {rate} segments/s");
            window.datagram_limit.end_offset = 0;
            window.record_segment(now, segment_count * SEGMENT_SIZE, SEGMENT_SIZE, rtt);
            assert_eq!(window.datagram_limit.get_size(), u64::MAX);
        }
    }

    #[test]
    fn a_reply_after_a_slow_transfer_needs_no_acknowledgement() {
        let (mut window, mut now, rtt) = (Window::default(), Instant::ZERO, Duration::from_millis(50));
        let sent = run_transfer(&mut window, &mut now, (14, rtt), Duration::from_secs(60)).0 * SEGMENT_SIZE;
        assert_eq!(window.size, MIN_SIZE);
        for in_flight in (1..=110).map(|count| count * SEGMENT_SIZE) {
            assert!(!window.is_full(in_flight - SEGMENT_SIZE));
            window.record_segment(now + Duration::from_secs(2), sent + in_flight, in_flight, rtt);
        }
    }

    #[test]
    fn a_window_from_a_faster_link_shrinks_although_the_sender_does_not_fill_it() {
        let (mut window, mut now) = (Window { size: 2_500_000, ..Window::default() }, Instant::ZERO);
        let (rtt, in_flight) = (Duration::from_millis(80), 150 * SEGMENT_SIZE);
        for sent in (1..=1000).map(|count| count * SEGMENT_SIZE) {
            now = now + Duration::from_millis(10);
            window.record_segment(now, sent, in_flight.min(sent), rtt);
            window.apply_ack(now, sent.saturating_sub(in_flight), rtt, false);
            window.measure_backlog(now, sent.saturating_sub(in_flight), sent);
        }
        assert!(window.size < in_flight, "size = {}", window.size);
    }

    proptest! {
        #![proptest_config(crate::create_property_config(200))]

        #[test]
        fn answering_every_request_opens_the_window(steps in vec((0..2000u64, 0..5000u64, any::<u32>()), 1..40)) {
            let (mut window, mut now, mut sent, mut acknowledged) = (Window::default(), Instant::ZERO, 0, 0);
            for (segment_count, delay_ms, rtt_us) in steps {
                let (mut requested, rtt) = (acknowledged, Duration::from_micros((rtt_us >> (rtt_us % 32)).into()));
                for _ in 0..segment_count {
                    if !window.is_full(sent - acknowledged) {
                        sent += SEGMENT_SIZE;
                        if window.record_segment(now, sent, sent - acknowledged, rtt) {
                            requested = sent;
                        }
                    }
                }
                (now, acknowledged) = (now + Duration::from_millis(delay_ms), requested);
                window.apply_ack(now, acknowledged, rtt, false);
                prop_assert!(!window.is_full(sent - acknowledged) && window.size >= MIN_SIZE);
            }
        }
    }
}
