//! Charges a relay's budget for what its sockets hold unsent or unacknowledged, and limits writes accordingly.
//!
//! The kernel sizes its buffers freely, as long paths need. The relay bounds what it puts into them. Received bytes need
//! no charge, because the credit that allowed them is already reserved.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use weir_proto::{Instant, budget::Reservation, link::credit::CreditPool};

use crate::{backlog::TrafficClass, connection::Token};

/// A socket may always hold this much, so heartbeats and keystrokes pass a full relay. Up to this much is left to the
/// link's own reservation, and is not measured.
const MIN_ALLOWANCE: usize = 4 << 10;
/// What the kernel adds to each write, beside an eighth of its size.
const WRITE_OVERHEAD: usize = 1 << 10;
/// Until its next review, a socket is charged its estimate while that has risen by less than this size and this part of
/// its allowance. A path with delay would otherwise cost a system call for each write.
const MAX_UNMEASURED_SIZE: usize = 256 << 10;
const UNMEASURED_DIVISOR: usize = 16;
/// No event reports an acknowledgement, so a socket is measured again after a delay. It doubles while nothing leaves.
const MIN_BLOCKED_REVIEW_DELAY: Duration = Duration::from_millis(1);
const MIN_REVIEW_DELAY: Duration = Duration::from_millis(50);
const MAX_REVIEW_DELAY: Duration = Duration::from_millis(500);

/// One socket's part of the relay's budget.
pub(crate) struct SendMemory {
    class: TrafficClass,
    /// The last measurement, and the cost of the writes since.
    estimate: usize,
    measured_size: usize,
    charge: Reservation,
    client_charge: Reservation,
    /// A write waits for the socket to drain.
    is_blocked: bool,
    review_at: Instant,
    review_delay: Duration,
}

impl SendMemory {
    /// Whether nothing has left the socket for about a second.
    pub fn is_stalled(&self) -> bool {
        self.review_delay == MAX_REVIEW_DELAY
    }

    fn record_measurement(&mut self, size: usize) {
        if size < self.estimate {
            self.review_delay = Duration::ZERO;
        }
        (self.estimate, self.measured_size) = (size, size);
        self.charge_estimate();
    }

    fn charge_estimate(&mut self) {
        let charged_size = if self.estimate > MIN_ALLOWANCE { self.estimate } else { 0 };
        // The memory is in use whether or not the budget has room.
        if !self.charge.try_resize(charged_size, 0) {
            let _ = self.charge.try_resize(charged_size.min(self.charge.size() + self.charge.budget().available()), 0);
        }
        if self.class == TrafficClass::Client {
            self.client_charge.resize(self.charge.size());
        }
    }
}

/// One worker's sockets. Each `measure` returns the kernel memory of a socket's send queue.
pub(crate) struct SendLimiter {
    pool: CreditPool,
    /// What sockets leave of the budget for handshakes.
    headroom: usize,
    /// Only sockets that are charged or blocked.
    reviews: BinaryHeap<Reverse<(Instant, Token)>>,
}

impl SendLimiter {
    pub fn new(pool: CreditPool, headroom: usize) -> Self {
        Self { pool, headroom, reviews: BinaryHeap::new() }
    }

    /// Returns how much the socket may hold.
    fn get_allowance(&self, memory: &SendMemory) -> usize {
        let allowance = match memory.class {
            // Neighbors are few, and a silent one loses its link within seconds.
            TrafficClass::Urgent | TrafficClass::Shared => {
                (self.pool.budget().available().saturating_sub(self.headroom) + memory.charge.size()) / 2
            }
            TrafficClass::Client => self.pool.get_socket_allowance(memory.charge.size()),
        };
        allowance.max(MIN_ALLOWANCE)
    }

    pub fn add_socket(&self, class: TrafficClass) -> SendMemory {
        SendMemory {
            class,
            estimate: 0,
            measured_size: 0,
            charge: self.pool.budget().create_reservation(),
            client_charge: self.pool.create_socket_usage(),
            is_blocked: false,
            review_at: Instant::NEVER,
            review_delay: Duration::ZERO,
        }
    }

    /// Returns how many of `max_size` bytes may be written now. With less than `min_size` it is `None`, and a later
    /// [`Self::review_socket`] asks for the write again.
    pub fn limit_write(
        &mut self,
        now: Instant,
        (token, memory): (Token, &mut SendMemory),
        (min_size, max_size): (usize, usize),
        measure: impl FnOnce() -> usize,
    ) -> Option<usize> {
        let get_room = |memory: &SendMemory| {
            let allowance = self.get_allowance(memory);
            allowance.saturating_sub(memory.estimate + WRITE_OVERHEAD) / 9 * 8
        };
        let mut room = get_room(memory);
        if room < max_size && memory.estimate > 0 {
            memory.record_measurement(measure());
            room = get_room(memory);
        }
        memory.is_blocked = room < min_size;
        self.schedule_review(now, token, memory);
        (!memory.is_blocked).then_some(room.min(max_size))
    }

    pub fn record_write(
        &mut self,
        now: Instant,
        (token, memory): (Token, &mut SendMemory),
        size: usize,
        measure: impl FnOnce() -> usize,
    ) {
        memory.estimate += size + size / 8 + WRITE_OVERHEAD;
        if memory.estimate <= MIN_ALLOWANCE {
            return;
        }
        let get_max_size = || MAX_UNMEASURED_SIZE.min(self.get_allowance(memory) / UNMEASURED_DIVISOR);
        if memory.review_at <= now + MIN_REVIEW_DELAY && memory.estimate - memory.measured_size < get_max_size() {
            return memory.charge_estimate();
        }
        memory.record_measurement(measure());
        self.schedule_review(now, token, memory);
    }

    pub fn next_deadline(&self) -> Instant {
        self.reviews.peek().map_or(Instant::NEVER, |&Reverse((deadline, _))| deadline)
    }

    pub fn pop_due_review(&mut self, now: Instant) -> Option<Token> {
        (self.next_deadline() <= now).then(|| self.reviews.pop()).flatten().map(|Reverse((_, token))| token)
    }

    /// Returns whether a write is waiting. Its [`Self::limit_write`] then schedules the next review.
    pub fn review_socket(
        &mut self,
        now: Instant,
        (token, memory): (Token, &mut SendMemory),
        measure: impl FnOnce() -> usize,
    ) -> bool {
        // An earlier review has replaced this one.
        if now < memory.review_at {
            return false;
        }
        memory.review_at = Instant::NEVER;
        let was_blocked = std::mem::take(&mut memory.is_blocked);
        memory.review_delay = (2 * get_review_delay(memory, was_blocked)).min(MAX_REVIEW_DELAY);
        memory.record_measurement(measure());
        if !was_blocked {
            self.schedule_review(now, token, memory);
        }
        was_blocked
    }

    fn schedule_review(&mut self, now: Instant, token: Token, memory: &mut SendMemory) {
        let deadline = now + get_review_delay(memory, memory.is_blocked);
        if (memory.is_blocked || memory.estimate > MIN_ALLOWANCE) && deadline < memory.review_at {
            memory.review_at = deadline;
            self.reviews.push(Reverse((deadline, token)));
        }
    }
}

fn get_review_delay(memory: &SendMemory, is_blocked: bool) -> Duration {
    memory.review_delay.max(if is_blocked { MIN_BLOCKED_REVIEW_DELAY } else { MIN_REVIEW_DELAY })
}

#[cfg(test)]
mod tests {
    use weir_proto::{
        budget::Budget,
        link::{Connection, LinkId},
    };

    use super::*;

    const LIMIT: usize = 64 << 20;
    const BATCH_SIZES: (usize, usize) = (1400, 64 << 10);

    fn create_limiter() -> (SendLimiter, Budget, Token) {
        let pool = CreditPool::new(LIMIT);
        let (budget, limiter) = (pool.budget().clone(), SendLimiter::new(pool, LIMIT / 16));
        (limiter, budget, (LinkId::default(), Connection::Interactive))
    }

    /// Writes one batch to a socket from which nothing leaves. Returns whether that was allowed.
    fn write_batch(limiter: &mut SendLimiter, token: Token, memory: &mut SendMemory) -> bool {
        let held_size = memory.estimate;
        let size = limiter.limit_write(Instant::ZERO, (token, memory), BATCH_SIZES, || held_size);
        size.inspect(|&size| limiter.record_write(Instant::ZERO, (token, memory), size, || held_size + size + 900))
            .is_some()
    }

    fn fill_socket(limiter: &mut SendLimiter, token: Token, class: TrafficClass) -> SendMemory {
        let mut memory = limiter.add_socket(class);
        while write_batch(limiter, token, &mut memory) {}
        memory
    }

    #[test]
    fn clients_that_stall_in_turn_stay_within_half_of_the_budget_and_leave_room_for_others() {
        let (mut limiter, budget, token) = create_limiter();
        let stalled: Vec<_> = (0..100).map(|_| fill_socket(&mut limiter, token, TrafficClass::Client)).collect();
        assert!(stalled[0].estimate > LIMIT / 5 && stalled[99].estimate > 8 << 10, "{}", stalled[99].estimate);
        assert_eq!(budget.reserved(), stalled.iter().map(|memory| memory.estimate).sum());
        assert!(budget.reserved() <= LIMIT / 2);
        assert!(fill_socket(&mut limiter, token, TrafficClass::Shared).estimate > LIMIT / 5);
        drop(stalled);
        assert_eq!((budget.reserved(), limiter.pool.get_socket_allowance(0)), (0, LIMIT / 8 * 7 * 15 / 16 / 2));
    }

    #[test]
    fn paced_writes_are_charged_at_once_and_measured_only_by_reviews() {
        const HELD_SIZE: usize = 50 << 10;
        let (mut limiter, budget, token) = create_limiter();
        let (mut memory, measurement_count) = (limiter.add_socket(TrafficClass::Client), std::cell::Cell::new(0));
        let measure = || {
            measurement_count.update(|count| count + 1);
            HELD_SIZE
        };
        for milliseconds in (0..1000).step_by(2) {
            let now = Instant::ZERO + Duration::from_millis(milliseconds);
            while limiter.pop_due_review(now).is_some() {
                limiter.review_socket(now, (token, &mut memory), measure);
            }
            limiter.limit_write(now, (token, &mut memory), BATCH_SIZES, measure).unwrap();
            limiter.record_write(now, (token, &mut memory), 4000, measure);
            assert!((HELD_SIZE..HELD_SIZE + MAX_UNMEASURED_SIZE).contains(&budget.reserved()));
        }
        assert!(measurement_count.get() <= 22, "{} measurements for 500 writes", measurement_count.get());
    }

    #[test]
    fn full_relay_still_sends_the_smallest_batch_to_an_empty_socket() {
        let (mut limiter, budget, token) = create_limiter();
        let mut reservation = budget.create_reservation();
        reservation.resize(LIMIT);
        let memory = fill_socket(&mut limiter, token, TrafficClass::Client);
        assert!((BATCH_SIZES.0..=MIN_ALLOWANCE).contains(&memory.estimate));
    }

    #[test]
    fn stalled_socket_is_measured_twice_a_second_and_a_drained_one_never() {
        let (mut limiter, budget, token) = create_limiter();
        let mut memory = fill_socket(&mut limiter, token, TrafficClass::Client);
        let (held_size, mut measurement_count, mut now) = (memory.estimate, 0, Instant::ZERO);
        while now < Instant::ZERO + Duration::from_secs(60) {
            now = limiter.next_deadline();
            assert_eq!(limiter.pop_due_review(now), Some(token));
            if limiter.review_socket(now, (token, &mut memory), || held_size) {
                assert_eq!(limiter.limit_write(now, (token, &mut memory), BATCH_SIZES, || held_size), None);
                measurement_count += 1;
            }
        }
        assert!(memory.is_stalled() && (120..135).contains(&measurement_count), "{measurement_count}");
        now = limiter.next_deadline();
        limiter.pop_due_review(now);
        assert!(limiter.review_socket(now, (token, &mut memory), || 0));
        assert_eq!((budget.reserved(), limiter.next_deadline()), (0, Instant::NEVER));
    }
}
