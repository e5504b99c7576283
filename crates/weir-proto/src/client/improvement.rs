//! Moves a session to a clearly shorter or less busy path when one exists. See `journal/path-selection.md`.
//!
//! A session can be far off the best path for good reasons that then lapse: its first circuit left before the regions
//! were measured, or it failed over to a standby, which avoids the best path's regions on purpose.

use std::time::Duration;

use rand::{Rng, RngExt};
use weir_directory::{Name, path::Path};

use super::{Client, builder::STATUS_MAX_AGE, entries::is_clearly_lower};
use crate::{
    Instant,
    endpoint::{CircuitKey, SessionKey},
    link::{Link, LinkId},
    time::Backoff,
};

/// The interval between reviews doubles from the first to the longest, and an activation starts it again.
const FIRST_REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// A review costs a status query of a few kilobytes, which a metered link pays for.
const LONGEST_REVIEW_INTERVAL: Duration = Duration::from_secs(15 * 60);
/// A session with bulk traffic is also reviewed after one to two times this.
const LOAD_REVIEW_INTERVAL: Duration = Duration::from_secs(30);
const BUSY_LOAD_PERCENT: u8 = 70;
/// Above the change in load that a relay leaves unpublished.
const MIN_LOAD_GAIN_PERCENT: u8 = 20;

#[derive(Default)]
pub(super) struct PathReview {
    backoff: Backoff,
    /// Until this is due, load is ignored: after a failure, every relay nearby is briefly busy with handshakes.
    load_backoff: Backoff,
    /// The circuit that the last review built.
    pub replacement: Option<CircuitKey>,
}

impl PathReview {
    pub fn start(now: Instant, rng: &mut impl Rng) -> Self {
        let mut review = Self::default();
        review.load_backoff.postpone(now, LOAD_REVIEW_INTERVAL, rng);
        review
    }
}

impl Client {
    /// Starts a build if a review is due and finds a better path. Returns `false` while it waits for statuses.
    pub(super) fn review_path(&mut self, now: Instant, key: SessionKey) -> bool {
        let state = &self.sessions[key];
        let is_steady = state.activation_sent_at.is_none()
            && state.is_accepting
            && state.previous_circuits.is_empty()
            && state.spare.is_none_or(|spare| self.circuits[spare].is_ready());
        let is_load_due = state.review.load_backoff.is_due(now) && self.has_bulk_traffic(now, key);
        let is_due = (is_load_due || state.review.backoff.is_due(now)) && state.backoff.is_due(now);
        if !is_due || !is_steady || self.is_build_urgent(key) || !self.can_start_build(false) {
            return true;
        }
        let (Some(active), Some((link, _))) = (self.engine.sessions[key].circuit, self.select_entry(now, &[])) else {
            return true;
        };
        self.entries.request_statuses(now, link, &state.route.site, STATUS_MAX_AGE);
        if self.entries.is_awaiting_statuses(link, &state.route.site) {
            return false;
        }
        let review = &mut self.sessions[key].review;
        review.backoff.record_failure(now, FIRST_REVIEW_INTERVAL, LONGEST_REVIEW_INTERVAL, &mut self.rng);
        if is_load_due {
            review.load_backoff.postpone(now, LOAD_REVIEW_INTERVAL, &mut self.rng);
        }
        // All of a busy relay's sessions see the same load, so only some may leave before it is measured again.
        let may_rebalance = is_load_due && self.rng.random();
        let Some(connector) = self.engine.sessions[key].peer.clone() else { return true };
        let path = self.find_path(now, link, &connector, None, false).filter(|path| {
            (self.is_path_shorter(link, path, active) || (may_rebalance && self.is_path_less_busy(link, path, active)))
                && !self.entries.is_retiring(link)
                && !path.relays.iter().any(|relay| self.is_penalized(now, relay))
        });
        if path.is_some()
            && let Ok(circuit) = self.start_build(now, key, link)
        {
            self.circuits[circuit].path = path;
            let state = &mut self.sessions[key];
            state.previous_circuits.extend(state.spare.replace(circuit));
            state.review.replacement = Some(circuit);
        }
        true
    }

    /// Whether `path`, from the entry relay of `link`, is clearly shorter than that of the circuit `active`.
    pub(super) fn is_path_shorter(&self, link: LinkId, path: &Path, active: CircuitKey) -> bool {
        let state = &self.circuits[active];
        // Estimates for the same regions differ only by noise.
        state.path.as_ref().is_some_and(|active_path| {
            self.get_regions(active_path) != self.get_regions(path)
                && is_clearly_lower(self.estimate_rtt(link, path), self.estimate_rtt(state.link, active_path))
        })
    }

    /// Whether `active` has a busy relay after its entry, and `path` is about as short without one.
    fn is_path_less_busy(&self, link: LinkId, path: &Path, active: CircuitKey) -> bool {
        let get_load = |path: &Path| {
            let statuses = path.relays[1..].iter().filter_map(|relay| self.statuses.get(relay.as_str()));
            statuses.map(|status| status.load_percent).max().unwrap_or(0)
        };
        let state = &self.circuits[active];
        state.path.as_ref().is_some_and(|active_path| {
            get_load(active_path) >= BUSY_LOAD_PERCENT.max(get_load(path).saturating_add(MIN_LOAD_GAIN_PERCENT))
                && !is_clearly_lower(self.estimate_rtt(state.link, active_path), self.estimate_rtt(link, path))
        })
    }

    fn estimate_rtt(&self, link: LinkId, path: &Path) -> Duration {
        self.get_entry_rtt(link) + path.estimated_rtt
    }

    /// Other sessions add little load, and would pay more for the status queries than for their own traffic.
    fn has_bulk_traffic(&self, now: Instant, key: SessionKey) -> bool {
        let session = &self.engine.sessions[key];
        let link = session.circuit.and_then(|circuit| self.links.get(self.circuits[circuit].link));
        now - session.received_at < LOAD_REVIEW_INTERVAL && link.is_some_and(Link::has_bulk_connection)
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
