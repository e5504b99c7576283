//! Finds a client's silence while no entry relay would report it in time.
//!
//! A client has the entry relay of its preferred subflow watch their link, and its other links may have the idle
//! heartbeat. After a break, another subflow can carry the session before the client's `Routing` says that it is preferred.
//! Until then the connector asks for replies itself. See `journal/bugs/second-outage-report.md`.

use std::time::Duration;

use super::ConnectorSession;
use crate::{
    Instant,
    endpoint::{Subflow, timeouts::MAX_MEASURED_SILENCE},
    link::REPORT_DEADLINE,
    time::to_u32,
    wire::{Reason, Teardown},
};

/// With this delay, a round trip has as long until `REPORT_DEADLINE` as on a client's link in use.
const PROBE_DELAY: Duration = Duration::from_secs(1);

impl ConnectorSession {
    fn find_unwatched_carrier(&self) -> Option<&Subflow> {
        let session =
            self.engine.sessions.get(self.key).filter(|it| it.outage().is_none() && !it.streams.is_empty())?;
        let (carrier, preferred_id) = (session.find_carrier()?, *session.routing.order.first()?);
        (carrier.id != preferred_id || carrier.is_reported()).then_some(carrier)
    }

    /// Returns when [`Self::check_carrier`] is due.
    pub(super) fn get_carrier_check_time(&self) -> Instant {
        match self.find_unwatched_carrier() {
            None => Instant::NEVER,
            Some(carrier) if carrier.is_awaiting_reply() => {
                carrier.get_request_time().max(self.heard_at + PROBE_DELAY) + (REPORT_DEADLINE - PROBE_DELAY)
            }
            Some(_) => self.heard_at + PROBE_DELAY,
        }
    }

    pub(super) fn check_carrier(&mut self, now: Instant) {
        let Some(carrier) = self.find_unwatched_carrier().filter(|_| now >= self.get_carrier_check_time()) else {
            return;
        };
        let circuit = carrier.circuit;
        if carrier.is_awaiting_reply() {
            let cause = Teardown { silence_ms: to_u32(REPORT_DEADLINE.as_millis()), ..Teardown::new(Reason::Timeout) };
            self.engine.report_failure(now, circuit, &cause, MAX_MEASURED_SILENCE);
            // If that starts no outage, the next carrier has a whole period.
            (self.heard_at, self.review_at) = (now, now);
        } else {
            self.engine.probe_subflow(now, circuit);
        }
    }
}
