//! Moves a session to a clearly shorter path when one exists. See `journal/path-selection.md`.
//!
//! A session can be far off the best path for good reasons that then lapse: its first circuit left before the regions
//! were measured, or it failed over to a standby, which avoids the best path's regions on purpose.

use std::time::Duration;

use weir_directory::{Name, path::Path};

use super::{Client, entries::is_clearly_lower};
use crate::{
    Instant,
    endpoint::{CircuitKey, SessionKey},
    link::LinkId,
};

/// The interval between reviews doubles from the first to the longest, and an activation starts it again.
const FIRST_REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// A review costs a status query of a few kilobytes, which a metered link pays for.
const LONGEST_REVIEW_INTERVAL: Duration = Duration::from_secs(15 * 60);

impl Client {
    /// Starts a build if a review is due and finds a shorter path. Returns `false` while it waits for statuses.
    pub(super) fn review_path(&mut self, now: Instant, key: SessionKey) -> bool {
        let state = &self.sessions[key];
        let is_steady = state.activation_sent_at.is_none()
            && state.is_accepting
            && state.previous_circuits.is_empty()
            && state.spare.is_none_or(|spare| self.circuits[spare].is_ready());
        let is_due = state.review_backoff.is_due(now) && state.backoff.is_due(now);
        if !is_due || !is_steady || self.is_build_urgent(key) || !self.can_start_build(false) {
            return true;
        }
        let (Some(active), Some((link, _))) = (self.engine.sessions[key].circuit, self.select_entry(now, &[])) else {
            return true;
        };
        self.entries.request_statuses(now, link, &state.route.site);
        if self.entries.is_awaiting_statuses(link, &state.route.site) {
            return false;
        }
        let backoff = &mut self.sessions[key].review_backoff;
        backoff.record_failure(now, FIRST_REVIEW_INTERVAL, LONGEST_REVIEW_INTERVAL, &mut self.rng);
        let Some(connector) = self.engine.sessions[key].peer.clone() else { return true };
        let path = self.find_path(now, link, &connector, None, false).filter(|path| {
            self.is_path_shorter(link, path, active)
                && !self.entries.is_retiring(link)
                && !path.relays.iter().any(|relay| self.is_penalized(now, relay))
        });
        if path.is_some()
            && let Ok(circuit) = self.start_build(now, key, link)
        {
            self.circuits[circuit].path = path;
            let state = &mut self.sessions[key];
            state.previous_circuits.extend(state.spare.replace(circuit));
        }
        true
    }

    /// Whether `path`, from the entry relay of `link`, is clearly shorter than that of the circuit `active`.
    pub(super) fn is_path_shorter(&self, link: LinkId, path: &Path, active: CircuitKey) -> bool {
        let state = &self.circuits[active];
        let estimate_rtt = |link, path: &Path| self.get_entry_rtt(link) + path.estimated_rtt;
        // Estimates for the same regions differ only by noise.
        state.path.as_ref().is_some_and(|active_path| {
            self.get_regions(active_path) != self.get_regions(path)
                && is_clearly_lower(estimate_rtt(link, path), estimate_rtt(state.link, active_path))
        })
    }

    /// Whether `circuit`, which the session has left, would survive the failure of any region of the active path.
    pub(super) fn is_standby_candidate(&self, key: SessionKey, circuit: CircuitKey) -> bool {
        let (Some(active), Some(path)) = (self.get_active_path(key), &self.circuits[circuit].path) else {
            return false;
        };
        self.config.standby_circuits
            && self.is_circuit_usable(circuit)
            && !self.is_circuit_draining(circuit)
            && self.get_regions(path).iter().all(|region| !self.get_regions(active).contains(region))
    }

    fn get_regions(&self, path: &Path) -> [Option<&Name>; 3] {
        path.relays.each_ref().map(|relay| self.get_region(relay))
    }
}
