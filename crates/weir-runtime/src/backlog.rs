//! The connections that wait for a turn to read, or for one to write.

use std::collections::VecDeque;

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
    /// By class.
    queues: [VecDeque<Token>; 3],
    is_client_turn: bool,
}

impl Backlog {
    pub fn push(&mut self, token: Token, class: TrafficClass) {
        self.queues[class as usize].push_back(token);
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn count_urgent(&self) -> usize {
        self.queues[TrafficClass::Urgent as usize].len()
    }

    pub fn pop_urgent(&mut self) -> Option<Token> {
        self.queues[TrafficClass::Urgent as usize].pop_front()
    }

    /// Shared connections and clients take turns, so neither kind waits for all of the other.
    pub fn pop_bulk(&mut self) -> Option<Token> {
        let [_, shared, clients] = &mut self.queues;
        self.is_client_turn = !clients.is_empty() && (!self.is_client_turn || shared.is_empty());
        if self.is_client_turn { clients.pop_front() } else { shared.pop_front() }
    }
}

#[cfg(test)]
mod tests {
    use weir_proto::link::{Connection, LinkId};

    use super::*;

    #[test]
    fn a_shared_connection_gets_every_other_turn_among_many_clients() {
        let mut links = slotmap::SlotMap::<LinkId, ()>::with_key();
        let mut create_token = || (links.insert(()), Connection::Interactive);
        let (mut backlog, urgent, shared) = (Backlog::default(), create_token(), create_token());
        let clients: Vec<_> = (0..100).map(|_| create_token()).collect();
        clients.iter().for_each(|&token| backlog.push(token, TrafficClass::Client));
        backlog.push(urgent, TrafficClass::Urgent);
        assert_eq!([backlog.pop_urgent(), backlog.pop_urgent()], [Some(urgent), None]);
        for client in clients {
            backlog.push(shared, TrafficClass::Shared);
            assert_eq!([backlog.pop_bulk(), backlog.pop_bulk()], [Some(client), Some(shared)]);
        }
        assert!(backlog.is_empty());
    }
}
