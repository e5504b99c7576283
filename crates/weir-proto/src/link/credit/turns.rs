//! While a CPU is saturated, clients take turns at large grants of link credit for their paced cells.
//!
//! A thousand uploaders that all send at once each send single packets, and the relay pays a system call, a report and an
//! acknowledgement for each. With turns the backlog stays at the clients, and the few that hold a grant send full bursts.
//! As many hold one as the worker can read promptly. `journal/round-priorities.md` has the figures.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use crate::{Instant, link::LinkId, wire::CELL_SIZE};

pub(super) const TURN_CELLS: u64 = ((128 << 10) / CELL_SIZE) as u64;
/// A turn ends when the link asks for the next, or after this long and the round trips of TCP's slow start.
const TURN_TIMEOUT: Duration = Duration::from_millis(200);
const SLOW_START_RTT_COUNT: u32 = 4;
/// A link whose last turn ended this long ago goes ahead of the others.
const SPARSE_INTERVAL: Duration = Duration::from_secs(2);
/// The limit is adjusted once per period, by the shortest time that a client's connection waited to be read.
const PERIOD: Duration = Duration::from_millis(25);
const TARGET_READ_DELAY: Duration = Duration::from_millis(3);
const INCREASE_FACTOR: f64 = 1.03;
const DECREASE_FACTOR: f64 = 0.9;
const MIN_ACTIVE_LIMIT: f64 = 4.0;
const INITIAL_ACTIVE_LIMIT: f64 = 16.0;

#[derive(Debug)]
pub(in crate::link) struct TurnQueue {
    /// The two queues alternate.
    sparse: VecDeque<LinkId>,
    backlogged: VecDeque<LinkId>,
    was_sparse_turn: bool,
    /// The turns in progress, by timeout.
    active: BTreeSet<(Instant, LinkId)>,
    active_limit: f64,
    period_ends_at: Instant,
    min_read_delay: Duration,
    /// `active_limit` has held a link back in this period.
    was_limited: bool,
}

impl Default for TurnQueue {
    fn default() -> Self {
        let (sparse, backlogged, was_sparse_turn, active, period_ends_at, min_read_delay, was_limited) =
            Default::default();
        let active_limit = INITIAL_ACTIVE_LIMIT;
        Self { sparse, backlogged, was_sparse_turn, active, active_limit, period_ends_at, min_read_delay, was_limited }
    }
}

impl TurnQueue {
    /// Ends the link's turn whose timeout was `timeout_at`, and queues it for the next.
    pub fn push_link(&mut self, now: Instant, id: LinkId, timeout_at: Instant) {
        self.active.remove(&(timeout_at, id));
        if now - timeout_at > SPARSE_INTERVAL { self.sparse.push_back(id) } else { self.backlogged.push_back(id) }
    }

    fn is_empty(&self) -> bool {
        self.sparse.is_empty() && self.backlogged.is_empty()
    }

    fn is_full(&self) -> bool {
        self.active.len() >= self.active_limit as usize
    }

    /// Returns the link whose turn is due. The caller then calls [`Self::start_turn`], unless the link has closed.
    pub fn pop_link(&mut self, now: Instant) -> Option<LinkId> {
        while self.active.first().is_some_and(|&(timeout_at, _)| timeout_at <= now) {
            self.active.pop_first();
        }
        if self.is_empty() || self.is_full() {
            self.was_limited |= !self.is_empty();
            return None;
        }
        self.was_sparse_turn = !self.sparse.is_empty() && (!self.was_sparse_turn || self.backlogged.is_empty());
        if self.was_sparse_turn { self.sparse.pop_front() } else { self.backlogged.pop_front() }
    }

    /// Returns the time of the turn's timeout.
    pub fn start_turn(&mut self, now: Instant, id: LinkId, rtt: Duration) -> Instant {
        let timeout_at = now + TURN_TIMEOUT + SLOW_START_RTT_COUNT * rtt;
        self.active.insert((timeout_at, id));
        timeout_at
    }

    pub fn next_deadline(&self) -> Instant {
        match self.active.first() {
            _ if self.is_empty() => Instant::NEVER,
            Some(&(timeout_at, _)) if self.is_full() => timeout_at,
            _ => Instant::ZERO,
        }
    }

    /// `delay` is how long the oldest unread connection of a client has waited at the end of a round.
    pub fn record_read_delay(&mut self, now: Instant, delay: Duration) {
        self.min_read_delay = self.min_read_delay.min(delay);
        if now < self.period_ends_at {
            return;
        }
        self.period_ends_at = now + PERIOD;
        let was_limited = std::mem::take(&mut self.was_limited);
        if std::mem::replace(&mut self.min_read_delay, Duration::MAX) > TARGET_READ_DELAY {
            // Turns beyond the limit show that the last decrease has yet to take effect.
            self.active_limit = self.active_limit.min(DECREASE_FACTOR * self.active.len() as f64).max(MIN_ACTIVE_LIMIT);
        } else if was_limited {
            self.active_limit *= INCREASE_FACTOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_turns(queue: &mut TurnQueue, now: Instant) -> Vec<(LinkId, Instant)> {
        std::iter::from_fn(|| queue.pop_link(now).map(|id| (id, queue.start_turn(now, id, Duration::ZERO)))).collect()
    }

    #[test]
    fn turns_follow_completions_timeouts_and_the_read_delay() {
        let (mut links, mut queue) = (slotmap::SlotMap::<LinkId, ()>::with_key(), TurnQueue::default());
        let mut now = Instant::ZERO + Duration::from_secs(60);
        (0..1000).for_each(|_| queue.push_link(now, links.insert(()), now));
        let turns = start_turns(&mut queue, now);
        assert_eq!((turns.len(), queue.next_deadline()), (INITIAL_ACTIVE_LIMIT as usize, now + TURN_TIMEOUT));

        let newcomer = links.insert(());
        queue.push_link(now, newcomer, Instant::ZERO);
        queue.push_link(now, turns[0].0, turns[0].1);
        assert_eq!(start_turns(&mut queue, now), [(newcomer, now + TURN_TIMEOUT)]);

        let counts = [4 * TARGET_READ_DELAY, Duration::ZERO].map(|delay| {
            let run_period = |_, _| {
                now = now + TURN_TIMEOUT;
                queue.record_read_delay(now, delay);
                start_turns(&mut queue, now).len()
            };
            (0..30).fold(0, run_period)
        });
        assert!(counts[0] == MIN_ACTIVE_LIMIT as usize && counts[1] > 2 * counts[0], "{counts:?}");
    }
}
