//! While a CPU is saturated, clients take turns at large grants of link credit for their paced cells.
//!
//! A thousand uploaders that all send at once each send single packets, and the relay pays a system call, a report and an
//! acknowledgement for each. With turns the backlog stays at the clients, and the few that hold a grant send full bursts.
//! As many hold one as the worker can read promptly, and turns shrink when a cycle through all links would take too long.
//! `journal/round-priorities.md` has the figures.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{Instant, link::LinkId, wire::CELL_SIZE};

pub(super) const TURN_CELLS: u64 = ((128 << 10) / CELL_SIZE) as u64;
/// Four whole chunks. A shorter turn would spend nearly all of its CPU time on the grant and the acknowledgement.
const MIN_TURN_CELLS: u64 = TURN_CELLS / 8;
/// Turns are sized so that every waiting link gets one in this time, at the recent rate of grants.
const TARGET_CYCLE_TIME: Duration = Duration::from_millis(1500);
/// A link that has waited this long gets a turn of `MIN_TURN_CELLS`, whatever the limit.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// The time constant of the rate of grants.
const RATE_MEMORY: Duration = Duration::from_millis(500);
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
    /// The two queues alternate. Each link has the time at which its wait reaches `MAX_WAIT`.
    sparse: VecDeque<(Instant, LinkId)>,
    backlogged: VecDeque<(Instant, LinkId)>,
    was_sparse_turn: bool,
    /// The cell counts of the turns in progress, by timeout, and their sum.
    active: BTreeMap<(Instant, LinkId), u64>,
    active_cell_count: u64,
    /// In turns of `TURN_CELLS`.
    active_limit: f64,
    /// The cells per second that `active_limit` has admitted, as of `granted_at`.
    grant_rate: f64,
    granted_at: Instant,
    period_ends_at: Instant,
    min_read_delay: Duration,
    /// `active_limit` has held a link back in this period.
    was_limited: bool,
}

impl Default for TurnQueue {
    fn default() -> Self {
        let (sparse, backlogged, was_sparse_turn, active, period_ends_at, min_read_delay, was_limited) =
            Default::default();
        Self {
            sparse,
            backlogged,
            was_sparse_turn,
            active,
            active_cell_count: 0,
            active_limit: INITIAL_ACTIVE_LIMIT,
            grant_rate: 0.0,
            granted_at: Instant::ZERO,
            period_ends_at,
            min_read_delay,
            was_limited,
        }
    }
}

impl TurnQueue {
    /// Ends the link's turn whose timeout was `timeout_at`, and queues it for the next.
    pub fn push_link(&mut self, now: Instant, id: LinkId, timeout_at: Instant) {
        self.active_cell_count -= self.active.remove(&(timeout_at, id)).unwrap_or(0);
        let queue = if now - timeout_at > SPARSE_INTERVAL { &mut self.sparse } else { &mut self.backlogged };
        queue.push_back((now + MAX_WAIT, id));
    }

    fn is_empty(&self) -> bool {
        self.sparse.is_empty() && self.backlogged.is_empty()
    }

    fn is_full(&self) -> bool {
        self.active_cell_count >= self.active_limit as u64 * TURN_CELLS
    }

    /// Returns the link whose turn is due, and the turn's cell count. The caller then calls [`Self::start_turn`], unless
    /// the link has closed.
    pub fn pop_link(&mut self, now: Instant) -> Option<(LinkId, u64)> {
        while let Some(entry) = self.active.first_entry().filter(|entry| entry.key().0 <= now) {
            self.active_cell_count -= entry.remove();
        }
        if self.is_empty() {
            return None;
        }
        if self.is_full() {
            self.was_limited = true;
            let mut queues = [&mut self.backlogged, &mut self.sparse].into_iter();
            let (_, id) = queues.find_map(|queue| queue.pop_front_if(|&mut (deadline, _)| deadline <= now))?;
            return Some((id, MIN_TURN_CELLS));
        }
        let cell_count = self.size_turn(now);
        self.was_sparse_turn = !self.sparse.is_empty() && (!self.was_sparse_turn || self.backlogged.is_empty());
        let (_, id) = if self.was_sparse_turn { self.sparse.pop_front() } else { self.backlogged.pop_front() }?;
        Some((id, cell_count))
    }

    /// Returns the cell count of the next turn within the limit, and adds it to the rate.
    fn size_turn(&mut self, now: Instant) -> u64 {
        let elapsed = now - std::mem::replace(&mut self.granted_at, now);
        self.grant_rate *= (-elapsed.div_duration_f64(RATE_MEMORY)).exp();
        // Without a recent rate, the limit still admits this much at once.
        let min_count = self.active_limit * TURN_CELLS as f64;
        let cycle_cell_count = min_count.max(self.grant_rate * TARGET_CYCLE_TIME.as_secs_f64());
        let share = cycle_cell_count as u64 / (self.sparse.len() + self.backlogged.len()) as u64;
        let cell_count = (share / MIN_TURN_CELLS * MIN_TURN_CELLS).clamp(MIN_TURN_CELLS, TURN_CELLS);
        self.grant_rate += cell_count as f64 / RATE_MEMORY.as_secs_f64();
        cell_count
    }

    /// Returns the time of the turn's timeout.
    pub fn start_turn(&mut self, now: Instant, (id, cell_count): (LinkId, u64), rtt: Duration) -> Instant {
        let timeout_at = now + TURN_TIMEOUT + SLOW_START_RTT_COUNT * rtt;
        *self.active.entry((timeout_at, id)).or_default() += cell_count;
        self.active_cell_count += cell_count;
        timeout_at
    }

    pub fn next_deadline(&self) -> Instant {
        let deadlines = [&self.sparse, &self.backlogged].into_iter().filter_map(|queue| Some(queue.front()?.0));
        match (deadlines.min(), self.active.first_key_value()) {
            (None, _) => Instant::NEVER,
            (Some(deadline), Some((&(timeout_at, _), _))) if self.is_full() => deadline.min(timeout_at),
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
            let active_count = self.active_cell_count as f64 / TURN_CELLS as f64;
            self.active_limit = self.active_limit.min(DECREASE_FACTOR * active_count).max(MIN_ACTIVE_LIMIT);
        } else if was_limited {
            self.active_limit *= INCREASE_FACTOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn start_turns(queue: &mut TurnQueue, now: Instant) -> Vec<(LinkId, Instant)> {
        std::iter::from_fn(|| queue.pop_link(now).map(|it| (it.0, queue.start_turn(now, it, Duration::ZERO)))).collect()
    }

    #[test]
    fn turns_follow_completions_timeouts_and_the_read_delay() {
        let (mut links, mut queue) = (slotmap::SlotMap::<LinkId, ()>::with_key(), TurnQueue::default());
        let mut now = Instant::ZERO + Duration::from_secs(60);
        (0..INITIAL_ACTIVE_LIMIT as usize).for_each(|_| queue.push_link(now, links.insert(()), now));
        let turns = start_turns(&mut queue, now);
        (0..1000).for_each(|_| queue.push_link(now, links.insert(()), now));
        assert_eq!((turns.len(), queue.next_deadline()), (INITIAL_ACTIVE_LIMIT as usize, now + TURN_TIMEOUT));

        let newcomer = links.insert(());
        queue.push_link(now, newcomer, Instant::ZERO);
        queue.push_link(now, turns[0].0, turns[0].1);
        assert_eq!(start_turns(&mut queue, now)[0], (newcomer, now + TURN_TIMEOUT));
        assert_eq!(queue.active_cell_count, INITIAL_ACTIVE_LIMIT as u64 * TURN_CELLS);

        let counts = [4 * TARGET_READ_DELAY, Duration::ZERO].map(|delay| {
            let run_period = |_, _| {
                now = now + TURN_TIMEOUT;
                queue.record_read_delay(now, delay);
                start_turns(&mut queue, now);
                while queue.backlogged.len() < 100 {
                    queue.push_link(now, links.insert(()), now);
                }
                queue.active_cell_count / TURN_CELLS
            };
            (0..30).fold(0, run_period)
        });
        assert!(counts[0] == MIN_ACTIVE_LIMIT as u64 && counts[1] > 2 * counts[0], "{counts:?}");
    }

    /// A worker reads `cells_per_ms` of the turns in order, each from `latency` after its grant, and its links always ask for
    /// more. Returns the longest wait for a turn, and the cells of each link and the number of turns in the last 20 of 30 s.
    fn run_worker(link_count: usize, cells_per_ms: u64, latency: Duration) -> (Duration, Vec<u64>, u64) {
        let (mut links, mut queue) = (slotmap::SlotMap::<LinkId, (Instant, u64)>::with_key(), TurnQueue::default());
        let (start, mut reads) = (Instant::ZERO + Duration::from_secs(60), VecDeque::new());
        (0..link_count).for_each(|_| queue.push_link(start, links.insert((start, 0)), Instant::ZERO));
        let (mut longest_wait, mut turn_count, mut budget) = (Duration::ZERO, 0, 0);
        for milliseconds in 0..30_000 {
            let now = start + Duration::from_millis(milliseconds);
            let deadline = queue.next_deadline();
            while let Some(turn @ (id, cell_count)) = queue.pop_link(now) {
                assert!(deadline <= now, "a turn is due before next_deadline");
                reads.push_back((now + latency, turn, queue.start_turn(now, turn, Duration::ZERO)));
                longest_wait = longest_wait.max(now - links[id].0);
                if milliseconds >= 10_000 {
                    (links[id].1, turn_count) = (links[id].1 + cell_count, turn_count + 1);
                }
            }
            budget = if reads.front().is_some_and(|read| read.0 <= now) { budget + cells_per_ms } else { 0 };
            while let Some((_, (id, cell_count), timeout_at)) = reads.pop_front_if(|it| it.0 <= now && it.1.1 <= budget)
            {
                (budget, links[id].0) = (budget - cell_count, now);
                queue.push_link(now, id, timeout_at);
            }
            queue.record_read_delay(now, reads.front().map_or(Duration::ZERO, |read| now - read.0));
        }
        (longest_wait, links.values().map(|link| link.1).collect(), turn_count)
    }

    proptest! {
        #![proptest_config(crate::create_property_config(40))]

        #[test]
        fn every_link_gets_a_turn_within_max_wait_and_turns_shrink_only_as_needed(
            link_count in 20..3000usize,
            cells_per_ms in 20..600u64,
            latency_ms in 1..150u64,
        ) {
            let (longest_wait, counts, turn_count) = run_worker(link_count, cells_per_ms, Duration::from_millis(latency_ms));
            prop_assert!(longest_wait <= MAX_WAIT, "a link has waited {longest_wait:?}");
            let total = counts.iter().sum::<u64>();
            prop_assert!(total > cells_per_ms * 20_000 / 2 || link_count < 200, "{total} cells");
            prop_assert!(counts.iter().all(|&count| 2 * count > total / link_count as u64), "{counts:?}");
            let share = (total / 20 / link_count as u64).min(TURN_CELLS);
            prop_assert!(2 * total / turn_count >= share, "{turn_count} turns for {total} cells");
        }
    }
}
