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
