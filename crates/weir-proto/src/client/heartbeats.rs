//! Chooses each link's heartbeat from the sessions that depend on it. See `journal/quiet-links.md`.

use std::{collections::BTreeMap, time::Duration};

use super::{
    Client,
    network::{ACTIVE_HEARTBEAT, IDLE_HEARTBEAT},
};
use crate::{
    Instant,
    endpoint::{MAX_SUBFLOW_COUNT, SessionKey, timeouts::QUIET_DELAY},
    wire::Lease,
};

/// It leaves time for one round trip on a standby, but not for a dial and a build.
const QUIET_DETECTION_TIME: Duration = Duration::from_millis(3700);

impl Client {
    /// A link is watched while it carries the preferred subflow of a session with streams, or during an outage.
    pub(super) fn update_heartbeats(&mut self, now: Instant) {
        self.prepare_bulk_connections();
        let mut intervals: BTreeMap<_, _> = self.network.links.iter().map(|(id, _)| (id, IDLE_HEARTBEAT)).collect();
        for (key, session) in self.engine.sessions.iter().filter(|(_, session)| !session.streams.is_empty()) {
            self.sessions[key].is_quiet = self.is_session_quiet(now, key);
            let state = &self.sessions[key];
            // The loss of a subflow that the session has just left is still a break.
            let subflows =
                session.preferred().into_iter().chain(session.subflows.iter().filter(|it| !it.is_released()));
            let builds = state.builds.iter().copied().filter(|_| session.outage().is_some());
            let links = subflows.map(|it| it.circuit).chain(builds).map(|circuit| self.circuits[circuit].link);
            for id in links.chain(state.watch.subscribed_links.first().copied()) {
                let interval = match self.network.links.get(id).filter(|_| state.is_quiet) {
                    None => ACTIVE_HEARTBEAT,
                    Some(link) => link.find_heartbeat_interval(now, QUIET_DETECTION_TIME).max(ACTIVE_HEARTBEAT),
                };
                intervals.entry(id).and_modify(|lowest| *lowest = interval.min(*lowest));
            }
        }
        intervals.into_iter().for_each(|(id, interval)| self.network.set_heartbeat(now, id, interval));
    }

    /// Only idle sessions count: a handshake would delay data that is on its way, and a transfer dials for itself. On a
    /// lossy link a typist counts too, whose keystrokes would wait behind the losses of a transfer's start.
    fn prepare_bulk_connections(&mut self) {
        let sessions = self.engine.sessions.values();
        let sessions = sessions
            .filter(|it| !it.has_undelivered_data() || (it.routing.has_spaced_copies() && !it.has_paced_data()));
        for subflow in sessions.filter_map(|it| it.preferred()) {
            self.network.links.prepare_bulk_connection(self.circuits[subflow.circuit].link);
        }
    }

    /// Whether the session is unused, and would resume on a subflow that it has after any relay or region failed.
    /// See `journal/quiet-links.md`.
    fn is_session_quiet(&self, now: Instant, key: SessionKey) -> bool {
        let session = &self.engine.sessions[key];
        !session.is_in_use(now - QUIET_DELAY)
            && session.outage().is_none()
            && session.subflows.iter().all(|it| !it.is_reported() && !self.is_draining(it.circuit))
            && session.streams.values().all(|&it| self.engine.streams[it].lease.unwrap_or(session.lease) != Lease::MIN)
            && !self.has_common_point(key, MAX_SUBFLOW_COUNT)
    }

    /// A session that has stopped being quiet cannot wait for the next periodic tick.
    pub(super) fn review_quiet_session(&mut self, now: Instant, key: SessionKey) {
        if self.sessions[key].is_quiet && !self.is_session_quiet(now, key) {
            self.sessions[key].is_quiet = false;
            self.watch_session(now, key);
        }
    }

    /// Starts to watch the link of the session's preferred subflow, because a stream now depends on it.
    pub(super) fn watch_session(&mut self, now: Instant, key: SessionKey) {
        if let Some(subflow) = self.engine.sessions[key].preferred() {
            self.network.set_heartbeat(now, self.circuits[subflow.circuit].link, ACTIVE_HEARTBEAT);
        }
    }
}
