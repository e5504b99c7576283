//! Makes sure that a connector is not revoked, although every relay may withhold the directory that says so.
//!
//! A connector shows a controller's recent endorsement in each handshake, and on request. Without one, the driver asks a
//! controller, and new streams wait for the result. A check that fails counts too, since the network must run without
//! a controller.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{Endorsement, Name, Signed, UnixSeconds};

use super::Client;
use crate::{Instant, endpoint::SessionKey, handshake::CONNECTOR_HOP_INDEX, wire::Message};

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
    lifetime: Option<Duration>,
    /// The controllers' time, and when it was read.
    clock: (UnixSeconds, Instant),
    connectors: BTreeMap<Name, ConnectorState>,
    /// Until when the last check with a controller stands for every connector.
    checked_until: Instant,
    needs_check: bool,
}

#[derive(Default)]
struct ConnectorState {
    endorsed_until: Instant,
    request_at: Instant,
    /// When the connector has failed to show a newer endorsement.
    answer_deadline: Option<Instant>,
}

impl Client {
    /// From now on a connector gets new streams only for `lifetime` after an endorsement, or after
    /// [`Self::record_connector_check`].
    pub fn require_endorsements(&mut self, lifetime: Duration) {
        self.endorsements.lifetime = Some(lifetime);
    }

    /// `unix_time` must not come from a relay.
    pub fn set_controller_time(&mut self, now: Instant, unix_time: UnixSeconds) {
        self.endorsements.clock = (unix_time, now);
    }

    /// Whether the driver should compare its directory with a controller's.
    pub fn needs_connector_check(&self) -> bool {
        self.endorsements.needs_check
    }

    /// The driver has passed on a controller's directory, or has failed to get it. No check follows for `interval`.
    pub fn record_connector_check(&mut self, now: Instant, interval: Duration) {
        self.apply_directory(now);
        let Endorsements { connectors, checked_until, needs_check, .. } = &mut self.endorsements;
        (*checked_until, *needs_check) = (now + interval + CHECK_MARGIN, false);
        connectors.retain(|_, state| now < state.endorsed_until);
        for key in self.sessions.keys().filter(|&key| self.has_held_opens(key)).collect::<Vec<_>>() {
            self.probe_session(now, key);
        }
    }

    fn get_confirmation_end(&self, key: SessionKey) -> Instant {
        let Endorsements { lifetime, connectors, checked_until, .. } = &self.endorsements;
        let state = self.engine.sessions[key].peer.as_ref().and_then(|peer| connectors.get(peer));
        lifetime.map_or(Instant::NEVER, |_| state.map_or(*checked_until, |it| it.endorsed_until.max(*checked_until)))
    }

    pub(super) fn is_connector_confirmed(&self, now: Instant, key: SessionKey) -> bool {
        now < self.get_confirmation_end(key)
    }

    /// The session's connector has answered a handshake or a request with `signed`.
    pub(super) fn record_endorsement(&mut self, now: Instant, key: SessionKey, signed: Option<&Signed<Endorsement>>) {
        let Endorsements { lifetime, clock: (unix_time, read_at), connectors, .. } = &mut self.endorsements;
        let (Some(lifetime), Some(peer)) = (*lifetime, &self.engine.sessions[key].peer) else { return };
        let (state, unix_time) = (connectors.entry(peer.clone()).or_default(), *unix_time + (now - *read_at).as_secs());
        if let Some(signed) = signed.filter(|it| it.issued_at <= unix_time + MAX_CLOCK_ERROR)
            && let Some(remaining) =
                lifetime.checked_sub(Duration::from_secs(unix_time.saturating_sub(signed.issued_at)))
            && now + remaining > state.endorsed_until
            && self.directory.verify_endorsement(signed, peer)
        {
            state.endorsed_until = now + remaining;
        }
        let is_recent = now + REQUEST_MARGIN < state.endorsed_until;
        (state.request_at, state.answer_deadline) = (now + ANSWER_TIMEOUT, (!is_recent).then_some(now));
    }

    /// Keeps the connector of a session with streams confirmed. Returns when to check again.
    pub(super) fn review_endorsement(&mut self, now: Instant, key: SessionKey) -> Instant {
        let (session, ends_at) = (&self.engine.sessions[key], self.get_confirmation_end(key));
        let is_needed = ends_at != Instant::NEVER && !session.streams.is_empty() && session.outage().is_none();
        let (true, Some(peer), Some(subflow)) = (is_needed, &session.peer, session.preferred()) else {
            return Instant::NEVER;
        };
        if now + REQUEST_MARGIN < ends_at {
            return ends_at - REQUEST_MARGIN;
        }
        let (state, circuit) = (self.endorsements.connectors.entry(peer.clone()).or_default(), subflow.circuit);
        let deadline = now + ANSWER_TIMEOUT + 2 * session.rtt();
        let check_at = (*state.answer_deadline.get_or_insert(deadline)).max(ends_at - CHECK_MARGIN);
        if now >= state.request_at {
            state.request_at = deadline;
            self.engine.send_to_hop(circuit, CONNECTOR_HOP_INDEX.into(), &Message::EndorsementRequest);
        }
        let request_at = state.request_at;
        self.endorsements.needs_check |= now >= check_at;
        if now >= check_at { request_at } else { request_at.min(check_at) }
    }
}
