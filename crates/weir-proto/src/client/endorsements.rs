//! Makes sure that a connector is not revoked, although every relay may withhold the directory that says so.
//!
//! A connector shows a controller's recent endorsement in each handshake, and on request. Without one, the driver asks a
//! controller, and new streams wait for the result. A check that fails counts too, since the network must run without
//! a controller.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{Directory, Endorsement, Name, Signed, UnixSeconds};

use crate::{
    Instant,
    endpoint::{Engine, Session, SessionKey},
    handshake::CONNECTOR_HOP_INDEX,
    wire::Message,
};

/// This long before a confirmation ends, a session in use asks its connector for an endorsement, and then a controller.
const REQUEST_MARGIN: Duration = Duration::from_secs(10);
const CHECK_MARGIN: Duration = Duration::from_secs(4);
/// The time for a connector's answer, beyond two round trips.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// An endorsement that is dated more seconds ahead shows that this client's clock is too late to judge its age.
const MAX_CLOCK_ERROR: UnixSeconds = 5;

#[derive(Default)]
pub(super) struct Endorsements {
    /// `None` if the driver cannot ask a controller, and so needs no endorsement.
    pub lifetime: Option<Duration>,
    /// The controllers' time, and when it was read.
    pub clock: (UnixSeconds, Instant),
    connectors: BTreeMap<Name, ConnectorState>,
    /// Until when the last check with a controller stands for every connector.
    checked_until: Instant,
    pub needs_check: bool,
}

#[derive(Default)]
struct ConnectorState {
    endorsed_until: Instant,
    request_at: Instant,
    /// When the connector has failed to show a newer endorsement.
    answer_deadline: Option<Instant>,
}

impl Endorsements {
    /// A controller has answered, or has failed to. No check follows for `interval`.
    pub fn record_check(&mut self, now: Instant, interval: Duration) {
        (self.checked_until, self.needs_check) = (now + interval + CHECK_MARGIN, false);
        self.connectors.retain(|_, state| now < state.endorsed_until);
    }

    fn get_confirmation_end(&self, session: &Session) -> Instant {
        let state = session.peer.as_ref().and_then(|peer| self.connectors.get(peer));
        self.lifetime.map_or(Instant::NEVER, |_| {
            state.map_or(self.checked_until, |it| it.endorsed_until.max(self.checked_until))
        })
    }

    pub fn is_confirmed(&self, now: Instant, session: &Session) -> bool {
        now < self.get_confirmation_end(session)
    }

    /// The connector of `session` has answered a handshake or a request with `signed`.
    pub fn record_answer(
        &mut self,
        now: Instant,
        directory: &Directory,
        session: &Session,
        signed: Option<&Signed<Endorsement>>,
    ) {
        let (Some(lifetime), Some(peer)) = (self.lifetime, &session.peer) else { return };
        let (state, unix_time) =
            (self.connectors.entry(peer.clone()).or_default(), self.clock.0 + (now - self.clock.1).as_secs());
        if let Some(signed) = signed.filter(|it| it.issued_at <= unix_time + MAX_CLOCK_ERROR)
            && let Some(remaining) =
                lifetime.checked_sub(Duration::from_secs(unix_time.saturating_sub(signed.issued_at)))
            && now + remaining > state.endorsed_until
            && directory.verify_endorsement(signed, peer)
        {
            state.endorsed_until = now + remaining;
        }
        let is_recent = now + REQUEST_MARGIN < state.endorsed_until;
        (state.request_at, state.answer_deadline) = (now + ANSWER_TIMEOUT, (!is_recent).then_some(now));
    }

    /// Keeps the connector of a session with streams confirmed. Returns when to check again.
    pub fn review_session(&mut self, now: Instant, engine: &mut Engine, key: SessionKey) -> Instant {
        let session = &engine.sessions[key];
        let ends_at = self.get_confirmation_end(session);
        let is_needed = ends_at != Instant::NEVER && !session.streams.is_empty() && session.outage().is_none();
        let (true, Some(peer), Some(subflow)) = (is_needed, &session.peer, session.preferred()) else {
            return Instant::NEVER;
        };
        if now + REQUEST_MARGIN < ends_at {
            return ends_at - REQUEST_MARGIN;
        }
        let (state, circuit) = (self.connectors.entry(peer.clone()).or_default(), subflow.circuit);
        let deadline = now + ANSWER_TIMEOUT + 2 * session.rtt();
        let check_at = (*state.answer_deadline.get_or_insert(deadline)).max(ends_at - CHECK_MARGIN);
        if now >= state.request_at {
            state.request_at = deadline;
            engine.send_to_hop(circuit, CONNECTOR_HOP_INDEX.into(), &Message::EndorsementRequest);
        }
        let request_at = state.request_at;
        self.needs_check |= now >= check_at;
        if now >= check_at { request_at } else { request_at.min(check_at) }
    }
}
