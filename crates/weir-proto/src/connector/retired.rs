//! What a connector remembers of sessions that have no stream and no circuit, so that it recognizes a retried `Open`.
//!
//! They outlive a peak by minutes. As separate allocations each would keep several pages of the heap resident, so they
//! share one sorted vector and contain no pointers.

use std::ops::Range;

use aws_lc_rs::digest::{SHA256, digest};
use weir_directory::Name;

use crate::{Instant, endpoint::Session};

type ClientDigest = [u8; 16];

#[derive(Debug, Clone, Copy)]
pub(super) struct RetiredSession {
    client: ClientDigest,
    id: [u8; 16],
    epoch: u32,
    next_stream_index: u64,
    dropped_below: u64,
    /// `None` once the session has been taken.
    expires_at: Option<Instant>,
}

impl RetiredSession {
    pub fn new(client: &Name, session: &Session, expires_at: Instant) -> Self {
        let Session { id, epoch, next_stream_index, dropped_below, .. } = *session;
        let (client, expires_at) = (compute_digest(client), Some(expires_at));
        Self { client, id, epoch, next_stream_index, dropped_below, expires_at }
    }

    pub fn restore(self, session: &mut Session) {
        (session.epoch, session.next_stream_index, session.dropped_below) =
            (self.epoch, self.next_stream_index, self.dropped_below);
    }
}

/// Sorted by client.
#[derive(Default)]
pub(super) struct RetiredSessions(Vec<RetiredSession>);

impl RetiredSessions {
    /// Adds `sessions`, and forgets those that have expired.
    pub fn update(&mut self, now: Instant, sessions: Vec<RetiredSession>) {
        self.0.extend(sessions);
        self.0.retain(|session| session.expires_at.is_some_and(|expires_at| now <= expires_at));
        self.0.sort_by_key(|session| session.client);
        self.0.shrink_to(2 * self.0.len());
    }

    pub fn take(&mut self, client: &Name, id: [u8; 16]) -> Option<RetiredSession> {
        let range = self.find_client(client);
        let session = self.0[range].iter_mut().find(|session| session.id == id)?;
        session.expires_at.take().map(|_| *session)
    }

    pub fn count_sessions(&self, client: &Name) -> usize {
        self.0[self.find_client(client)].iter().filter(|session| session.expires_at.is_some()).count()
    }

    fn find_client(&self, client: &Name) -> Range<usize> {
        let client = compute_digest(client);
        self.0.partition_point(|it| it.client < client)..self.0.partition_point(|it| it.client <= client)
    }
}

fn compute_digest(client: &Name) -> ClientDigest {
    *digest(&SHA256, client.as_str().as_bytes()).as_ref().first_chunk().expect("16 is less than 32")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::endpoint::Engine;

    #[test]
    fn only_its_own_client_restores_a_session_and_only_until_it_expires() {
        let [alice, bob] = ["alice", "bob"].map(|name| name.parse::<Name>().unwrap());
        let (mut engine, mut retired) = (Engine::new(1 << 20), RetiredSessions::default());
        let sessions = [(&alice, 1), (&bob, 2), (&alice, 3)].map(|(client, number)| {
            let key = engine.create_session([number; 16], None);
            let session = &mut engine.sessions[key];
            (session.epoch, session.next_stream_index, session.dropped_below) = (number.into(), 9, 5);
            RetiredSession::new(client, session, Instant::from_micros(number.into()))
        });
        retired.update(Instant::ZERO, sessions.into());
        assert_eq!([&alice, &bob].map(|client| retired.count_sessions(client)), [2, 1]);
        assert!(retired.take(&bob, [3; 16]).is_none());

        let key = engine.create_session([3; 16], None);
        let session = &mut engine.sessions[key];
        retired.take(&alice, [3; 16]).unwrap().restore(session);
        assert_eq!((session.epoch, session.next_stream_index, session.dropped_below), (3, 9, 5));
        assert!(retired.take(&alice, [3; 16]).is_none());

        retired.update(Instant::from_micros(2), Vec::new());
        assert_eq!([&alice, &bob].map(|client| retired.count_sessions(client)), [0, 1]);
    }
}
