//! Decides when and from which entry relay a session's next circuit is built.

use std::time::Duration;

use rand::RngExt;

use super::{Client, blame::FAILURE_PENALTY};
use crate::{
    Instant,
    endpoint::{CircuitKey, SessionKey},
    link::LinkId,
    time::Backoff,
    wire::{Reason, Teardown},
};

/// After a relay failure, standbys leave the relays and connectors to the interrupted sessions for this long.
const STANDBY_REBUILD_HOLD: Duration = Duration::from_secs(2);
/// They are then spread over this long. All at once, they would saturate the other relays.
const STANDBY_REBUILD_SPREAD: Duration = Duration::from_secs(10);
/// While a relay is down there may be no disjoint path, so looking for one early only prolongs the storm.
const OVERLAP_RETRY_HOLD: Duration = Duration::from_secs(60);
/// How long a standby waits for an entry relay of its own before it shares the active one.
const SECOND_ENTRY_WAIT: Duration = Duration::from_secs(2);
/// How long a new session tries a site that has no attached connector, which covers a connector's restart.
const SITE_OFFLINE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often such a site's statuses are requested while streams wait for it.
const OFFLINE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How much longer than expected a hop may take before a second build races it.
const STALL_MARGIN: Duration = Duration::from_millis(500);
/// The same for an `Activate` that crosses the region of a silent relay.
const ACTIVATION_MARGIN: Duration = Duration::from_millis(200);
/// The default number of relays that a connector attaches to.
const LAST_RELAY_ATTEMPT_COUNT: u32 = 4;
/// Two paths of three relays each.
const DISJOINT_RELAY_COUNT: usize = 6;

impl Client {
    pub(super) fn build_spare(&mut self, now: Instant, key: SessionKey) {
        let (is_urgent, state) = (self.is_build_urgent(key), &self.sessions[key]);
        if !state.backoff.is_due(now) || !self.can_start_build(is_urgent) {
            return;
        }
        let avoided_relays = self.get_active_path(key).map_or(&[][..], |path| &path.relays);
        let Some((link, is_disjoint)) = self.select_entry(now, avoided_relays) else { return };
        if self.entries.is_retiring(link)
            || (!is_urgent && !is_disjoint && now - state.activated_at < SECOND_ENTRY_WAIT)
        {
            return;
        }
        if !is_urgent
            && !is_disjoint
            && state.overlap_backoff.failure_count() > 0
            && self.replace_overlapping_entry(key)
        {
            // The next relay to be dialed may overlap too.
            return self.sessions[key].backoff.postpone(now, SECOND_ENTRY_WAIT, &mut self.rng);
        }
        if self.is_site_offline(now, key) {
            return self.poll_offline_site(now, key, link);
        }
        match self.start_build(now, key, link) {
            Ok(circuit) => self.sessions[key].spare = Some(circuit),
            Err(reason) => self.record_build_failure(now, key, &Teardown::new(reason)),
        }
    }

    /// A session that has a connector never polls, because its streams have no round trip to spare.
    fn is_site_offline(&self, now: Instant, key: SessionKey) -> bool {
        let site = &self.sessions[key].route.site;
        self.engine.sessions[key].peer.is_none()
            && self.offline_sites.get(site).is_some_and(|&until| now < until)
            && self.get_attached_connectors(site).next().is_none()
    }

    /// The record expires, so that a build and its timeout find an entry relay that withholds its answers.
    pub(super) fn record_offline_site(&mut self, now: Instant, key: SessionKey) -> Reason {
        self.offline_sites.insert(self.sessions[key].route.site.clone(), now + SITE_OFFLINE_TIMEOUT);
        Reason::SiteOffline
    }

    /// Replaces a build that would cost the entry relay a handshake. All sessions to the site share the query.
    fn poll_offline_site(&mut self, now: Instant, key: SessionKey, link: LinkId) {
        let site = &self.sessions[key].route.site;
        self.entries.request_statuses(now, link, site, OFFLINE_POLL_INTERVAL);
        if self.entries.is_awaiting_statuses(link, site) {
            self.links.check_liveness(now, link);
        } else {
            let reason = self.record_offline_site(now, key);
            self.entries.record_build_failure(now, link);
            self.record_build_failure(now, key, &Teardown::new(reason));
        }
    }

    /// Whether a build that interrupted streams wait for has stalled. It may lead through the failed relay, and its
    /// own timeout would come after theirs.
    pub(super) fn is_build_stalled(&self, now: Instant, key: SessionKey, spare: CircuitKey) -> bool {
        let state = &self.circuits[spare];
        let (Some(path), Some(link)) = (&state.path, self.links.get(state.link)) else { return false };
        // A relay that has no link to the next hop needs two more round trips to dial.
        let expected_time = link.rtt() + 3 * path.estimated_rtt;
        !state.is_ready()
            && self.engine.sessions[key].interruption.is_some()
            && self.sessions[key].previous_circuits.iter().all(|&other| self.circuits[other].is_ready())
            && now - state.stage_started_at > expected_time + STALL_MARGIN.max(link.rtt())
    }

    /// A standby cannot always avoid the relays and regions of the active path. If it has failed with one of them, its
    /// idle links would show that too late. So a build races an `Activate` through the silent relay at once, and one
    /// through its region when the answer is late.
    pub(super) fn check_activation(&mut self, now: Instant, key: SessionKey) {
        let (session, state) = (&self.engine.sessions[key], &self.sessions[key]);
        let (Some(interruption), Some(sent_at), Some(path)) =
            (&session.interruption, state.activation_sent_at, self.get_active_path(key))
        else {
            return;
        };
        let Some(silent_relay) = interruption.cause.neighbor.as_ref().filter(|_| interruption.cause.silence_ms > 0)
        else {
            return;
        };
        // A circuit that is activated again has revived, and nothing suggests that a build would be faster.
        let has_revived = state.silent_circuit.is_some_and(|(circuit, _)| Some(circuit) == session.circuit);
        let is_region_suspect = now - sent_at > session.rtt + ACTIVATION_MARGIN
            && path.relays.iter().any(|relay| self.get_region(relay) == self.get_region(silent_relay))
            && self.directory.contents().regions.iter().nth(1).is_some();
        if !state.is_activation_stalled && (is_region_suspect || (path.relays.contains(silent_relay) && !has_revived)) {
            let state = &mut self.sessions[key];
            (state.is_activation_stalled, state.backoff) = (true, Backoff::default());
        }
    }

    /// Lets a second build race the stalled one, which goes on because its relay may only be busy.
    pub(super) fn race_stalled_build(&mut self, now: Instant, key: SessionKey, spare: CircuitKey) {
        if let Some(relay) = self.get_awaited_relay(spare).cloned() {
            self.penalize(&relay, now + FAILURE_PENALTY);
        }
        let state = &mut self.sessions[key];
        state.previous_circuits.extend(state.spare.take());
    }

    /// A standby that had to share a relay is built again from time to time, in case that relay is no longer needed.
    pub(super) fn is_overlap_retry_due(&mut self, now: Instant, key: SessionKey, spare: CircuitKey) -> bool {
        let (Some(active), Some(standby)) = (self.get_active_path(key), &self.circuits[spare].path) else {
            return false;
        };
        let is_held = self.sessions[key].relay_failure.is_some_and(|(time, _)| now - time < OVERLAP_RETRY_HOLD);
        if !self.circuits[spare].is_ready() || self.is_build_urgent(key) || is_held {
            return false;
        }
        let is_overlapping = standby.relays.iter().any(|relay| active.relays.contains(relay))
            && self.directory.enrolled_relays().nth(DISJOINT_RELAY_COUNT - 1).is_some();
        let backoff = &mut self.sessions[key].overlap_backoff;
        if !is_overlapping {
            *backoff = Backoff::default();
            return false;
        }
        let (is_due, is_first) = (backoff.is_due(now), backoff.failure_count() == 0);
        if is_due {
            backoff.record_failure(now, Duration::from_secs(2), Duration::from_secs(300), &mut self.rng);
        }
        is_due && !is_first
    }

    /// Retires an entry relay that is also on the session's active path and carries only the standby that is being
    /// replaced, so that another is dialed. Returns whether it did.
    fn replace_overlapping_entry(&mut self, key: SessionKey) -> bool {
        let (Some(path), previous) = (self.get_active_path(key), &self.sessions[key].previous_circuits) else {
            return false;
        };
        let overlapping = self.links.iter().find(|(id, link)| {
            path.relays[1..].contains(&link.peer().name)
                && !self.entries.is_retiring(*id)
                && link.circuits().all(|circuit| previous.contains(&circuit))
        });
        let Some(id) = overlapping.map(|(id, _)| id) else { return false };
        self.retire_entry(id);
        true
    }

    pub(super) fn defer_standby(&mut self, now: Instant, key: SessionKey) {
        let delay = STANDBY_REBUILD_HOLD + STANDBY_REBUILD_SPREAD.mul_f64(self.rng.random());
        self.sessions[key].relay_failure = Some((now, now + delay));
    }

    pub(super) fn get_next_standby_time(&self, now: Instant) -> Instant {
        let times = self.sessions.values().filter_map(|state| Some(state.relay_failure?.1));
        times.filter(|&due_at| now < due_at).min().unwrap_or(Instant::NEVER)
    }

    pub(super) fn record_build_failure(&mut self, now: Instant, key: SessionKey, teardown: &Teardown) {
        tracing::debug!(event = "circuit_lost", detail = %teardown);
        let is_urgent = self.is_build_urgent(key);
        let state = &mut self.sessions[key];
        let (first, longest) = if is_urgent { (20, 500) } else { (1000, 30_000) };
        state.backoff.record_failure(now, Duration::from_millis(first), Duration::from_millis(longest), &mut self.rng);
        // An urgent build goes on elsewhere, since the node that refused is now penalized.
        if !is_urgent || state.backoff.failure_count() > 1 {
            let retry_after =
                Duration::from_millis(teardown.retry_after_ms.min(if is_urgent { 500 } else { 10_000 }).into());
            state.backoff.postpone(now, retry_after, &mut self.rng);
        }
        let is_connector_missing =
            matches!(teardown.reason, Reason::SiteOffline | Reason::ConnectorNotAttached | Reason::ConnectorLinkLost);
        if state.incarnation.is_none() {
            // One last relay knows only its own links, and over a slow link two attempts take longer than the timeout.
            let is_hopeless =
                matches!(teardown.reason, Reason::SiteOffline | Reason::IdentityLimit | Reason::Refused(_))
                    || (is_connector_missing && state.backoff.failure_count() > LAST_RELAY_ATTEMPT_COUNT);
            let has_no_replica = teardown.reason == Reason::SiteOffline && !state.excluded_connectors.is_empty();
            if is_hopeless && (now > *state.offline_at.get_or_insert(now + SITE_OFFLINE_TIMEOUT) || has_no_replica) {
                let reason = if is_connector_missing { Reason::SiteOffline } else { teardown.reason };
                self.fail_requests(now, key, reason);
                self.remove_session(now, key, reason);
            }
        } else if is_connector_missing && self.engine.sessions[key].circuit.is_none() {
            // The connector is probably gone. Its streams wait out their timeout, and new ones go to a replica.
            self.stop_accepting(now, key);
        }
    }
}
