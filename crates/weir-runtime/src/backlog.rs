//! The connections that wait for a turn to read, or for one to write.

use std::{collections::VecDeque, time::Duration};

use weir_proto::Instant;

use crate::connection::Token;

/// `journal/round-priorities.md` has the reasons.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum TrafficClass {
    /// The interactive connection to a relay or connector. Its sender polices it, so it is served in every round.
    Urgent,
    /// A bulk connection to a relay or connector. It carries many clients' traffic, so it does not queue among them.
    Shared,
    /// A client's bulk connection, or its interactive one while that holds more than its allowance explains.
    Client,
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// By class, each with the start of the round in which it was queued.
    queues: [VecDeque<(Token, Instant)>; 3],
    /// How much more the clients' turns have cost than the shared connections', while both were waiting.
    client_excess_cost: i64,
    is_client_turn: bool,
}

impl Backlog {
    pub fn push(&mut self, now: Instant, token: Token, class: TrafficClass) {
        self.queues[class as usize].push_back((token, now));
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn count_urgent(&self) -> usize {
        self.queues[TrafficClass::Urgent as usize].len()
    }

    /// How long the oldest client's connection has waited.
    pub fn get_client_delay(&self, now: Instant) -> Duration {
        self.queues[TrafficClass::Client as usize].front().map_or(Duration::ZERO, |&(_, queued_at)| now - queued_at)
    }

    pub fn pop_urgent(&mut self) -> Option<Token> {
        Some(self.queues[TrafficClass::Urgent as usize].pop_front()?.0)
    }

    /// Shared connections and clients each get half of the time, so neither kind waits for all of the other. The caller
    /// reports each turn's cost with [`Self::charge_turn`].
    pub fn pop_bulk(&mut self) -> Option<Token> {
        let [_, shared, clients] = &mut self.queues;
        if shared.is_empty() {
            self.client_excess_cost = self.client_excess_cost.min(0);
        }
        if clients.is_empty() {
            self.client_excess_cost = self.client_excess_cost.max(0);
        }
        self.is_client_turn = !clients.is_empty() && self.client_excess_cost <= 0;
        Some(if self.is_client_turn { clients.pop_front() } else { shared.pop_front() }?.0)
    }

    pub fn charge_turn(&mut self, cost: u64) {
        self.client_excess_cost += if self.is_client_turn { cost as i64 } else { -(cost as i64) };
    }
}

#[cfg(test)]
mod tests {
    use weir_proto::link::{Connection, LinkId};

    use super::*;

    #[test]
    fn a_shared_connection_and_many_clients_each_get_half_of_the_cost() {
        let mut links = slotmap::SlotMap::<LinkId, ()>::with_key();
        let mut create_token = || (links.insert(()), Connection::Interactive);
        let (mut backlog, urgent, shared, now) = (Backlog::default(), create_token(), create_token(), Instant::ZERO);
        let clients: Vec<_> = (0..101).map(|_| create_token()).collect();
        clients.iter().for_each(|&token| backlog.push(now, token, TrafficClass::Client));
        backlog.push(now, urgent, TrafficClass::Urgent);
        assert_eq!([backlog.pop_urgent(), backlog.pop_urgent()], [Some(urgent), None]);
        assert_eq!(backlog.get_client_delay(now + Duration::from_millis(7)), Duration::from_millis(7));
        for group in clients.chunks_exact(10) {
            backlog.push(now, shared, TrafficClass::Shared);
            for &token in [group[0], shared].iter().chain(&group[1..]) {
                assert_eq!(backlog.pop_bulk(), Some(token));
                backlog.charge_turn(if token == shared { 10 } else { 1 });
            }
        }
    }
}
