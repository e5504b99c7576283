//! Circuits that wait for their handshake, and which of them a node refuses when it cannot keep up.
//!
//! Work that has been paid for goes first, new work is refused before anything is spent on it, and nothing is spent on
//! a circuit whose client must have given up. `journal/overload-control.md` has the measurements.

use std::{collections::VecDeque, time::Duration};

use crate::{Instant, round_quota::MIN_ROUND_TIME, timeouts::MAX_HOP_WAIT, wire::AccountId};

/// Handshakes get half as much time as the rest of the previous round took, from `MIN_ROUND_TIME` up to this.
const MAX_BATCH_TIME: Duration = Duration::from_millis(10);
/// A pause of the whole process says nothing about the next handshake.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(20);
/// An account's further urgent circuits wait for those of all other accounts.
const MAX_PROMPT_COUNT: u32 = 4;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Long enough that a storm's standbys do not return before its urgent circuits are built.
const STANDBY_RETRY_DELAY: Duration = Duration::from_secs(4);

/// In the order of service. A later hop precedes a first, since refusing it wastes the handshakes before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Class {
    LaterHop,
    FirstHop,
    Surplus,
    StandbyLaterHop,
    StandbyFirstHop,
}

impl Class {
    const COUNT: usize = Self::StandbyFirstHop as usize + 1;

    fn get_max_wait(self) -> Duration {
        Duration::from_millis(match self {
            Self::LaterHop => 2000,
            Self::FirstHop | Self::Surplus | Self::StandbyLaterHop => 1000,
            Self::StandbyFirstHop => 100,
        })
    }
}

/// What decides a circuit's turn.
#[derive(Debug, Clone, Copy)]
pub(crate) struct HandshakeRequest {
    pub account: AccountId,
    pub hop_index: u8,
    /// Streams wait for it.
    pub is_urgent: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum HandshakeTurn<K> {
    Run(K),
    /// The circuit has waited too long, and must be refused with this retry delay.
    Refuse(K, Duration),
}

#[derive(Debug)]
pub(crate) struct HandshakeQueue<K> {
    queues: [VecDeque<(K, AccountId, Instant)>; Class::COUNT],
    /// Counts the entries of the classes before `Surplus`.
    prompt_counts: foldhash::HashMap<AccountId, u32>,
    min_cost: Duration,
    /// The measured time of one handshake. With a fixed one, a slow CPU's batches would make each round longer than the last.
    cost: Duration,
    /// When the last batch started and how many handshakes it had, until the time of its end is known.
    running_batch: Option<(Instant, u32)>,
    batch_ended_at: Instant,
    /// The mean time per handshake while others were waiting, with everything else that the node did meanwhile.
    service_time: Duration,
    /// When the last round started and how many handshakes it had, if it left some waiting.
    last_round: Option<(Instant, u32)>,
}

impl<K: Copy> HandshakeQueue<K> {
    /// `min_cost` is the CPU time of one handshake on a fast machine.
    pub fn new(min_cost: Duration) -> Self {
        let (queues, prompt_counts, running_batch, batch_ended_at, last_round) = Default::default();
        let (cost, service_time) = (min_cost, min_cost);
        Self { queues, prompt_counts, min_cost, cost, running_batch, batch_ended_at, service_time, last_round }
    }

    /// The node passes on each reading of the clock for a transmission. The first after a batch dates its end.
    pub fn record_time(&mut self, now: Instant) {
        if let Some((started_at, count)) = self.running_batch.take() {
            (self.cost, self.batch_ended_at) = (self.average_time(self.cost, now - started_at, count), now);
        }
    }

    /// Adds `count` handshakes that took `elapsed` to a mean over about 128.
    fn average_time(&self, mean: Duration, elapsed: Duration, count: u32) -> Duration {
        let (sample, weight) = ((elapsed / count).clamp(self.min_cost, MAX_SERVICE_TIME), count.min(64));
        (mean * (128 - weight) + sample * weight) / 128
    }

    pub fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    fn classify(&self, HandshakeRequest { account, hop_index, is_urgent }: HandshakeRequest) -> Class {
        match (is_urgent, hop_index) {
            (true, _) if self.prompt_counts.get(&account).is_some_and(|&count| count >= MAX_PROMPT_COUNT) => {
                Class::Surplus
            }
            (true, 0) => Class::FirstHop,
            (true, _) => Class::LaterHop,
            (false, 0) => Class::StandbyFirstHop,
            (false, _) => Class::StandbyLaterHop,
        }
    }

    fn estimate_wait(&self, class: Class) -> Duration {
        self.service_time * self.queues[..=class as usize].iter().map(VecDeque::len).sum::<usize>() as u32
    }

    /// Returns how long an urgent circuit of a new client would wait.
    pub fn estimate_urgent_wait(&self) -> Duration {
        self.estimate_wait(Class::FirstHop)
    }

    pub fn get_retry_delay(&self, is_urgent: bool) -> Duration {
        if is_urgent {
            self.estimate_wait(Class::Surplus) + MIN_RETRY_DELAY
        } else {
            self.estimate_wait(Class::StandbyFirstHop) + STANDBY_RETRY_DELAY
        }
    }

    /// Whether the circuit's turn would come soon enough. If not, the caller refuses it.
    pub fn has_room(&self, request: HandshakeRequest) -> bool {
        let class = self.classify(request);
        self.estimate_wait(class) < class.get_max_wait()
    }

    pub fn push(&mut self, now: Instant, key: K, request: HandshakeRequest) {
        let class = self.classify(request);
        if let Class::LaterHop | Class::FirstHop = class {
            *self.prompt_counts.entry(request.account).or_default() += 1;
        }
        self.queues[class as usize].push_back((key, request.account, now));
    }

    /// Returns this round's turns. A circuit for which `exists` is false has been cancelled, and takes none.
    pub fn take_turns(&mut self, now: Instant, exists: impl Fn(K) -> bool) -> Vec<HandshakeTurn<K>> {
        self.record_time(now);
        let mut batch_time = MIN_ROUND_TIME;
        if let Some((started_at, count @ 1..)) = self.last_round.take() {
            self.service_time = self.average_time(self.service_time, now - started_at, count);
            batch_time = ((now - self.batch_ended_at) / 2).clamp(MIN_ROUND_TIME, MAX_BATCH_TIME);
        }
        let max_count = (batch_time.div_duration_f32(self.cost) as u32).max(1);
        let (mut run_count, mut turns) = (0, Vec::new());
        for index in 0..Class::COUNT {
            // A class that gets no turn must still lose its expired circuits.
            while let Some((key, account, queued_at)) = self.queues[index].pop_front_if(|&mut (key, _, queued_at)| {
                run_count < max_count || now - queued_at >= MAX_HOP_WAIT || !exists(key)
            }) {
                if index < Class::Surplus as usize {
                    self.release_prompt_count(account);
                }
                if !exists(key) {
                    continue;
                } else if now - queued_at >= MAX_HOP_WAIT {
                    turns.push(HandshakeTurn::Refuse(key, self.get_retry_delay(index <= Class::Surplus as usize)));
                } else {
                    run_count += 1;
                    turns.push(HandshakeTurn::Run(key));
                }
            }
        }
        self.last_round = (self.len() > 0).then_some((now, run_count));
        self.running_batch = (run_count > 0).then_some((now, run_count));
        turns
    }

    fn release_prompt_count(&mut self, account: AccountId) {
        match self.prompt_counts.get_mut(&account) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.prompt_counts.remove(&account),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_micros(125);

    fn create_request(account: u64, hop_index: u8, is_urgent: bool) -> HandshakeRequest {
        HandshakeRequest { account: AccountId(account), hop_index, is_urgent }
    }

    fn drain_queue(queue: &mut HandshakeQueue<u64>, now: Instant, exists: fn(u64) -> bool) -> Vec<HandshakeTurn<u64>> {
        std::iter::from_fn(|| (queue.len() > 0).then(|| queue.take_turns(now, exists))).flatten().collect()
    }

    #[test]
    fn later_hops_go_first_and_one_accounts_surplus_precedes_only_standbys() {
        let mut queue = HandshakeQueue::new(COST);
        let standbys = [create_request(1, 0, false), create_request(2, 2, false)];
        let others = [create_request(4, 0, true), create_request(5, 1, true)];
        for (key, request) in (0..).zip(standbys.into_iter().chain([create_request(3, 0, true); 6]).chain(others)) {
            queue.push(Instant::ZERO, key, request);
        }
        assert_eq!(
            drain_queue(&mut queue, Instant::ZERO, |_| true),
            [9, 2, 3, 4, 5, 8, 6, 7, 1, 0].map(HandshakeTurn::Run)
        );
        assert!(queue.prompt_counts.is_empty());
    }

    #[test]
    fn no_handshake_runs_for_a_cancelled_or_expired_circuit() {
        let mut queue = HandshakeQueue::new(COST);
        for (key, queued_at) in
            [(0, Instant::ZERO), (1, Instant::ZERO + MAX_HOP_WAIT), (2, Instant::ZERO + MAX_HOP_WAIT)]
        {
            queue.push(queued_at, key, create_request(key, 0, true));
        }
        let turns = drain_queue(&mut queue, Instant::ZERO + MAX_HOP_WAIT, |key| key != 1);
        assert!(matches!(turns[..], [HandshakeTurn::Refuse(0, _), HandshakeTurn::Run(2)]), "{turns:?}");
    }

    #[test]
    fn handshakes_take_a_third_of_a_busy_round_however_slow_the_cpu_is() {
        const OTHER_TIME: Duration = Duration::from_millis(12);
        for cost in [COST, 8 * COST] {
            let (mut queue, mut now, mut batch_time) = (HandshakeQueue::new(COST), Instant::ZERO, Duration::ZERO);
            for _ in 0..100 {
                (0..100).for_each(|account| queue.push(now, (), create_request(account, 0, true)));
                batch_time = cost * queue.take_turns(now, |()| true).len() as u32;
                queue.record_time(now + batch_time);
                now = now + batch_time + OTHER_TIME;
            }
            assert!(batch_time.abs_diff(OTHER_TIME / 2) <= cost, "{batch_time:?}");
        }
    }

    /// Three times as many circuits arrive as a slow node can serve.
    #[test]
    fn an_overloaded_node_serves_at_its_full_rate_and_refuses_the_rest_on_arrival() {
        for service_time in [1, 5].map(Duration::from_millis) {
            let (mut queue, mut now, mut next_account) = (HandshakeQueue::new(COST), Instant::ZERO, 0);
            let (mut run_count, mut expired_count, mut last_wait) = (0, 0, Duration::ZERO);
            while now < Instant::ZERO + Duration::from_secs(20) {
                let turns = queue.take_turns(now, |_| true);
                for &turn in &turns {
                    match turn {
                        HandshakeTurn::Run(queued_at) => (run_count, last_wait) = (run_count + 1, now - queued_at),
                        HandshakeTurn::Refuse(..) => expired_count += 1,
                    }
                }
                now = now + service_time * turns.len().max(1) as u32;
                for _ in 0..3 * turns.len().max(1) {
                    next_account += 1;
                    let request = create_request(next_account, 0, true);
                    if queue.has_room(request) {
                        queue.push(now, now, request);
                    }
                }
            }
            assert!(service_time * run_count > Duration::from_millis(19_500) && expired_count == 0);
            assert!(last_wait < Duration::from_millis(1100), "{last_wait:?}");
        }
    }
}
