//! Limits a session's bulk cells in flight to what its path delivers within a target delay.
//!
//! A lane is FIFO at every relay, and credit lets it queue hundreds of cells before a slow link. With this limit the
//! backlog stays at the sender, whose scheduler can put a new stream first. It protects no memory, so the receiver does
//! not enforce it. `journal/bulk-window.md` has the alternatives.

use std::{collections::VecDeque, time::Duration};

use crate::Instant;

/// Covers a 100 KB reply while `REQUEST_INTERVAL` earlier cells are unacknowledged.
const INITIAL_SIZE: u64 = 160;
/// An acknowledgement takes a cell and is needed twice per window, so this bounds their share at 6%.
const MIN_SIZE: u64 = 32;
/// The fewest cells between two requests, if the window has room for twice as many.
const REQUEST_INTERVAL: u64 = 40;
/// The target delay is two RTTs and this margin, which covers scheduling rounds and a TCP retransmission.
const DELAY_MARGIN: Duration = Duration::from_millis(300);
/// A window that has not limited the sender for the target delay and this long is at least `INITIAL_SIZE` again.
const RESTART_DELAY: Duration = Duration::from_secs(1);
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(32);

/// An `AckRequest` that has not been answered.
#[derive(Debug, Clone, Copy)]
struct Request {
    cell_count: u64,
    in_flight: u64,
    sent_at: Instant,
}

/// All counts are KiB of bulk data, which this module calls cells. The totals continue across the session's circuits.
#[derive(Debug)]
pub(crate) struct BulkWindow {
    size: u64,
    sent: u64,
    /// Bytes that do not yet add up to a unit of `sent`.
    remainder: usize,
    acknowledged: u64,
    /// The value of `sent` in the last request.
    requested: u64,
    requested_at: Instant,
    requests: VecDeque<Request>,
    /// Of the interactive lane, as the receiver last reported it.
    rtt: Duration,
    /// When the window was last full or too slow to meet the target delay.
    limited_at: Instant,
    probed_at: Instant,
}

impl Default for BulkWindow {
    fn default() -> Self {
        Self {
            size: INITIAL_SIZE,
            sent: 0,
            remainder: 0,
            acknowledged: 0,
            requested: 0,
            requested_at: Instant::ZERO,
            requests: VecDeque::new(),
            rtt: Duration::ZERO,
            limited_at: Instant::ZERO,
            probed_at: Instant::ZERO,
        }
    }
}

impl BulkWindow {
    fn get_target_delay(&self) -> Duration {
        2 * self.rtt + DELAY_MARGIN
    }

    fn count_in_flight(&self) -> u64 {
        self.sent.saturating_sub(self.acknowledged)
    }

    /// A window that has shrunk below the cells since the last request lets one more through, to carry a request.
    pub fn is_full(&self) -> bool {
        self.count_in_flight() >= self.size && !self.requests.is_empty()
    }

    /// Counts data that is about to be sent, and returns the `cell_count` of an `AckRequest` if it must carry one.
    pub fn record_bytes(&mut self, now: Instant, size: usize) -> Option<u64> {
        let total = self.remainder + size;
        self.remainder = total % 1024;
        (0..total / 1024).fold(None, |request, _| self.record_cell(now).or(request))
    }

    fn record_cell(&mut self, now: Instant) -> Option<u64> {
        if self.size < INITIAL_SIZE && now - self.limited_at > self.get_target_delay() + RESTART_DELAY {
            self.size = INITIAL_SIZE;
        }
        self.sent += 1;
        let (unrequested, in_flight) = (self.sent - self.requested, self.count_in_flight());
        if in_flight >= self.size {
            self.limited_at = now;
        }
        let is_due = unrequested >= (self.size / 2).min(REQUEST_INTERVAL)
            && (unrequested >= self.size / 4 || now - self.requested_at >= self.get_target_delay() / 4);
        if !is_due || in_flight == 0 {
            return None;
        }
        (self.requested, self.requested_at) = (self.sent, now);
        self.requests.push_back(Request { cell_count: self.sent, in_flight, sent_at: now });
        Some(self.sent)
    }

    /// Scales the cells that were in flight at the request by the target delay over the delay that they caused.
    pub fn apply_ack(&mut self, now: Instant, cell_count: u64, rtt: Duration) {
        if self.is_full() {
            self.limited_at = now;
        }
        (self.acknowledged, self.rtt) = (self.acknowledged.max(cell_count), rtt);
        while let Some(request) = self.requests.pop_front_if(|request| request.cell_count <= cell_count) {
            let gain = self.get_target_delay().div_duration_f64((now - request.sent_at).max(Duration::from_millis(1)));
            let size = (request.in_flight as f64 * gain) as u64;
            if gain < 1.0 {
                // A pacer that is starting takes up to twice the target delay for the initial window on any path.
                let min_size = if gain < 0.5 || self.size < INITIAL_SIZE { MIN_SIZE } else { INITIAL_SIZE };
                (self.size, self.limited_at) = (size.max(min_size), now);
            } else {
                // A sender with little to send says nothing against a larger window.
                self.size = self.size.max(size);
            }
        }
    }

    /// Returns the `cell_count` of an `AckRequest` to send past a full window whose acknowledgement is overdue. A cell
    /// that was dropped from the end of either lane is noticed only when another follows it.
    pub fn take_probe(&mut self, now: Instant) -> Option<u64> {
        let oldest = self.requests.front().filter(|_| self.is_full())?;
        let waiting_since = oldest.sent_at.max(self.limited_at) + self.get_target_delay();
        let interval = (self.probed_at - waiting_since).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        (now >= waiting_since.max(self.probed_at) + interval).then(|| {
            self.probed_at = now;
            self.sent
        })
    }

    /// Forgets the cells on the previous circuit. The size stays, since the slow link is usually an access link.
    pub fn restart(&mut self, now: Instant) {
        if self.is_full() {
            self.limited_at = now;
        }
        (self.acknowledged, self.requested, self.requests) = (self.sent, self.sent, VecDeque::new());
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    /// Sends for `duration` through a FIFO queue that drains `cells_per_second`, and returns the cells that were
    /// delivered and the delay of the last request.
    fn run_transfer(
        window: &mut BulkWindow,
        now: &mut Instant,
        (cells_per_second, rtt): (u32, Duration),
        duration: Duration,
    ) -> (u64, Duration) {
        let (end, start_count) = (*now + duration, window.sent);
        let (mut acks, mut busy_until, mut delay) = (VecDeque::new(), *now, Duration::ZERO);
        loop {
            while *now < end && !window.is_full() {
                busy_until = busy_until.max(*now) + Duration::from_secs(1) / cells_per_second;
                acks.extend(window.record_cell(*now).map(|cell_count| (cell_count, *now, busy_until + rtt)));
            }
            let Some((cell_count, sent_at, arrives_at)) = acks.pop_front() else {
                return (window.sent - start_count, delay);
            };
            (*now, delay) = (arrives_at, arrives_at - sent_at);
            window.apply_ack(*now, cell_count, rtt);
        }
    }

    #[test]
    fn a_transfer_fills_its_path_within_the_target_delay() {
        for (cells_per_second, rtt_ms) in [(14, 600), (230, 700), (1100, 20), (11_000, 200), (100_000, 2)] {
            let (mut window, mut now, rtt) = (BulkWindow::default(), Instant::ZERO, Duration::from_millis(rtt_ms));
            let (cell_count, delay) =
                run_transfer(&mut window, &mut now, (cells_per_second, rtt), Duration::from_secs(60));
            let utilization = cell_count as f64 / f64::from(cells_per_second) / (now - Instant::ZERO).as_secs_f64();
            let min_delay = Duration::from_secs(MIN_SIZE) / cells_per_second + rtt;
            assert!(utilization > 0.96, "{utilization} at {cells_per_second} cells/s");
            assert!(delay <= window.get_target_delay().mul_f64(1.1).max(min_delay), "{delay:?} at {cells_per_second}");
        }
    }

    #[test]
    fn a_reply_after_a_slow_transfer_needs_no_acknowledgement() {
        let (mut window, mut now) = (BulkWindow::default(), Instant::ZERO);
        run_transfer(&mut window, &mut now, (14, Duration::from_millis(50)), Duration::from_secs(60));
        assert_eq!(window.size, MIN_SIZE);
        for _ in 0..110 {
            assert!(!window.is_full());
            window.record_cell(now + Duration::from_secs(2));
        }
    }

    #[test]
    fn a_full_window_probes_with_backoff() {
        let mut window = BulkWindow::default();
        while !window.is_full() {
            window.record_cell(Instant::ZERO);
        }
        let is_probe_due = |&second: &u64| window.take_probe(Instant::ZERO + Duration::from_secs(second)).is_some();
        assert_eq!((0..120).filter(is_probe_due).collect::<Vec<_>>(), [3, 6, 12, 24, 48, 80, 112]);
    }

    proptest! {
        #![proptest_config(crate::create_property_config(200))]

        #[test]
        fn answering_every_request_opens_the_window(steps in vec((0..2000u64, 0..5000u64, any::<u32>()), 1..40)) {
            let (mut window, mut now) = (BulkWindow::default(), Instant::ZERO);
            for (cell_count, delay_ms, rtt_us) in steps {
                let mut last_request = 0;
                for _ in 0..cell_count {
                    if !window.is_full() {
                        last_request = window.record_cell(now).unwrap_or(last_request);
                    }
                }
                now = now + Duration::from_millis(delay_ms);
                window.apply_ack(now, last_request, Duration::from_micros((rtt_us >> (rtt_us % 32)).into()));
                prop_assert!(!window.is_full() && window.size >= MIN_SIZE);
            }
        }
    }
}
