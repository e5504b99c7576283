//! Notices that a paced channel's data has stopped, or has slowed to a fraction of its usual rate.
//!
//! Time is divided into intervals. One ends when a quarter of what was in flight at its start has been acknowledged,
//! so a trickle does not end it, unless the channel has not been faster.
//! An interval that lasts far longer than the recent ones is a stall.

use std::time::Duration;

use crate::{Instant, endpoint::timeouts::get_ack_delay};

/// A channel is stalled this long after a delayed acknowledgement is due, which is 2 RTTs and 300 ms in all.
const MARGIN: Duration = Duration::from_millis(130);
/// On a long path, TCP needs this many round trips to repair a lost retransmission.
const RECOVERY_RTT_COUNT: u32 = 4;
/// Between two timeouts. A crowded link starves a new circuit for a second.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(1800);
const MAX_BACKOFF_EXPONENT: u8 = 4;
/// An outage says nothing about the link's pace.
const MAX_USUAL_INTERVAL: Duration = Duration::from_secs(2);
/// In bytes per second.
const MIN_STEADY_RATE: f64 = 500.0;
/// Below this rate an interval holds a few chunks, so its rate varies too much for a drop to half to mean anything.
const MIN_PEAK_RATE: f64 = 32e3;
/// A channel's first bytes pass before the links have found their shares.
const FIRST_FLIGHTS_SIZE: u64 = 32 << 10;
/// After this many intervals on one subflow, the first timeout is evidence against it.
const ESTABLISHED_COUNT: u8 = 4;
/// Behind a saturated CPU a transfer waits seconds for its turn, and only this many timeouts are evidence.
const SATURATED_TIMEOUT_COUNT: u8 = 3;

#[derive(Debug, Clone, Copy)]
pub(super) struct Stall {
    pub found_at: Instant,
    /// The receiver should have passed this offset by then.
    pub offset: u64,
    /// It has lasted for two timeouts.
    pub is_repeated: bool,
}

#[derive(Debug, Default)]
pub(super) struct StallDetector {
    started_at: Instant,
    /// The interval ends with an acknowledgement beyond this offset.
    awaited_offset: u64,
    start_offset: u64,
    /// The highest bytes per second of a recent interval.
    peak_rate: f64,
    /// The longest recent interval.
    usual_interval: Duration,
    completed_count: u8,
    /// The log's end at the last restart. The previous subflow may deliver up to there, while the new one is still starting.
    restart_offset: u64,
    /// How often the timeout has expired in this interval, and when it last did.
    timeout_count: u8,
    timed_out_at: Instant,
    /// A CPU on the path was saturated then.
    was_saturated: bool,
}

impl StallDetector {
    pub fn start_interval(&mut self, now: Instant, acknowledged: u64, in_flight: u64) {
        (self.started_at, self.awaited_offset, self.timeout_count) = (now, acknowledged + in_flight / 4, 0);
        self.start_offset = acknowledged;
    }

    /// The channel has a new subflow, which must repeat what was in flight and may have to dial first.
    pub fn restart(&mut self, now: Instant, acknowledged: u64, end_offset: u64) {
        self.start_interval(now, acknowledged, 0);
        (self.completed_count, self.restart_offset) = (0, end_offset);
    }

    pub fn apply_ack(&mut self, now: Instant, acknowledged: u64, in_flight: u64) {
        let is_complete = acknowledged > self.awaited_offset;
        let rate =
            acknowledged.saturating_sub(self.start_offset) as f64 / (now - self.started_at).max(MARGIN).as_secs_f64();
        // At a small share of a full link, a quarter of the first window takes many seconds.
        let min_rate = if self.peak_rate < MIN_PEAK_RATE { MIN_STEADY_RATE } else { self.peak_rate / 2.0 };
        let is_steady = self.has_timed_out() && rate > min_rate;
        if is_complete || is_steady {
            self.peak_rate = if acknowledged < FIRST_FLIGHTS_SIZE { 0.0 } else { rate.max(self.peak_rate * 7.0 / 8.0) };
            // The first slow interval of a fault must not excuse the second.
            let growth = if self.has_timed_out() { 4 } else { 2 };
            let limit =
                if self.completed_count >= ESTABLISHED_COUNT { growth * self.usual_interval } else { Duration::MAX };
            self.usual_interval =
                (self.usual_interval * 7 / 8).max((now - self.started_at).min(limit).min(MAX_USUAL_INTERVAL));
            let max_count = if acknowledged > self.restart_offset { u8::MAX } else { ESTABLISHED_COUNT - 1 };
            self.completed_count = self.completed_count.saturating_add(is_complete.into()).min(max_count);
            self.start_interval(now, acknowledged, in_flight);
        }
    }

    pub fn get_deadline(&self, rtt: Duration) -> Instant {
        let timeout =
            (rtt + get_ack_delay(rtt) + MARGIN).max(RECOVERY_RTT_COUNT * rtt).max(5 * self.usual_interval / 2);
        match self.timeout_count.checked_sub(1) {
            None => self.started_at + timeout,
            Some(count) => {
                self.timed_out_at + (2 * timeout).max(MIN_REPEAT_INTERVAL) * (1 << count.min(MAX_BACKOFF_EXPONENT))
            }
        }
    }

    pub fn record_timeout(&mut self, now: Instant, is_saturated: bool) {
        self.was_saturated = is_saturated;
        (self.timeout_count, self.timed_out_at) = (self.timeout_count.saturating_add(1), now);
    }

    pub fn has_timed_out(&self) -> bool {
        self.timeout_count > 0
    }

    pub fn get_stall(&self) -> Option<Stall> {
        let min_count = match self.completed_count {
            _ if self.was_saturated => SATURATED_TIMEOUT_COUNT,
            ESTABLISHED_COUNT.. => 1,
            _ => 2,
        };
        let stall =
            Stall { found_at: self.timed_out_at, offset: self.awaited_offset, is_repeated: self.timeout_count > 1 };
        (self.timeout_count >= min_count).then_some(stall)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(50);

    fn get_time(milliseconds: u64) -> Instant {
        Instant::from_micros(milliseconds * 1000)
    }

    #[test]
    fn a_trickle_is_a_stall_at_the_first_timeout_of_an_established_transfer() {
        let mut detector = StallDetector::default();
        (1..=10).for_each(|index| detector.apply_ack(get_time(50 * index), 100_000 * index, 100_000));
        (1..=7).for_each(|index| detector.apply_ack(get_time(500 + 50 * index), 1_000_000 + 1000 * index, 100_000));
        assert_eq!(detector.get_deadline(RTT), get_time(900));
        detector.record_timeout(get_time(900), false);
        assert!(detector.get_stall().is_some_and(|stall| stall.offset == 1_025_000 && !stall.is_repeated));
    }

    #[test]
    fn a_transfer_that_has_always_been_a_trickle_is_no_stall() {
        let mut detector = StallDetector::default();
        for index in 1..=80 {
            let now = get_time(500 * index);
            while detector.get_deadline(RTT) <= now {
                detector.record_timeout(detector.get_deadline(RTT), false);
            }
            assert!(detector.get_stall().is_none(), "index = {index}");
            detector.apply_ack(now, 2000 * index, 160_000);
        }
    }

    #[test]
    fn data_from_before_a_restart_does_not_establish_the_new_subflow() {
        for (end_offset, is_stall_expected) in [(1_000_000, false), (900_000, true)] {
            let mut detector = StallDetector::default();
            detector.restart(get_time(0), 0, end_offset);
            (1..=10).for_each(|index| detector.apply_ack(get_time(50 * index), 100_000 * index, 100_000));
            detector.record_timeout(detector.get_deadline(RTT), false);
            assert_eq!(detector.get_stall().is_some(), is_stall_expected, "end_offset = {end_offset}");
        }
    }

    #[test]
    fn a_new_transfer_needs_two_timeouts_and_later_ones_back_off() {
        let mut detector = StallDetector::default();
        let expire_timeout = |_| {
            let now = detector.get_deadline(RTT);
            detector.record_timeout(now, false);
            ((now - Instant::ZERO).as_millis(), detector.get_stall().is_some())
        };
        let expected = [(400, false), (2200, true), (5800, true), (13_000, true)];
        assert_eq!([(); 4].map(expire_timeout), expected);
    }
}
