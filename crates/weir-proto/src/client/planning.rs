//! Decides which circuits a session needs: a short one, a hedge that shares no relay with it, and a third if those two
//! could fail together or keep losing packets. See `journal/path-selection.md`.

use std::time::Duration;

use rand::RngExt;
use weir_directory::{
    Name,
    path::{Path, PathCost, PathModel, Risk, find_common_points, is_clearly_lower},
};

use super::{
    Client, TIMEOUT_CHECK_INTERVAL,
    blame::{FAILURE_PENALTY, SHORT_PENALTY},
    builder::STATUS_MAX_AGE,
};
use crate::{
    Instant,
    endpoint::{MAX_SUBFLOW_COUNT, SessionKey, Subflow, SubflowState, timeouts::RESUME_TIMEOUT},
    link::LinkId,
    wire::{Reason, Teardown},
};

/// The interval between reviews grows fourfold. After a move or a loss it starts again, and only doubles.
const FIRST_REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// A review costs a status query of a few kilobytes, which a metered link pays for.
const LONGEST_REVIEW_INTERVAL: Duration = Duration::from_secs(15 * 60);
/// After a failure, a session in use waits this long and up to four times more before it replaces a circuit. That
/// leaves the relays to the sessions that have none. An idle session waits four times as long.
const REBUILD_HOLD: Duration = Duration::from_millis(500);
/// How long a review waits for a link to a better entry relay, beyond the round trips of its dial.
const ENTRY_WAIT: Duration = Duration::from_secs(2);
/// All subflows must have been suspect for this long before a build is started to bypass them.
pub(super) const MIN_BYPASS_DELAY: Duration = Duration::from_millis(200);
const IDLE_BYPASS_DELAY: Duration = Duration::from_secs(1);
/// After a failure, this many reviews of an idle session, which take 30 to 60 s, only restore its hedge.
const ESSENTIAL_REVIEW_COUNT: u32 = 5;
/// How often the statuses of a site without connectors are requested while streams wait for it.
const OFFLINE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const BYPASS_MEMORY: Duration = Duration::from_secs(10);
/// A session that a failure has put on a longer path looks this often for the short one, for about ten minutes.
const DETOUR_REVIEW_INTERVAL: Duration = Duration::from_secs(12);
const DETOUR_REVIEW_COUNT: u32 = 64;
/// Each starts only when the one before it has stalled. Two degraded relays can hold up several.
const MAX_URGENT_BUILD_COUNT: usize = 4;
/// After this many consecutive failed builds, unresponsive relays are no longer a session's last resort.
const REPEATED_FAILURE_COUNT: u32 = 2;
/// A report of the last `SHORT_PENALTY` counts as much against a relay as this many late circuits through it.
const REPORT_WEIGHT: u8 = 2;
/// How long an overload defers the review of a session in use that has no disjoint standby.
const MAX_STANDBY_DEFERRAL: Duration = Duration::from_secs(10);
const ROLE_COUNT: usize = 3;

/// A pass over the roles of a session's subflows, each of which may get a better circuit.
#[derive(Default)]
pub(super) struct Review {
    due_at: Instant,
    /// The index of the subflow that is considered next.
    role: usize,
    completed_count: u32,
    /// Whether the session was in use at the failure that this review follows, if any.
    was_in_use: Option<bool>,
    /// The lowest expected RTT that the preferred subflow has had at the end of a review.
    lowest_delay: Option<Duration>,
    /// The relay that was dialed for this role, and until when it is waited for.
    awaited_entry: Option<(Name, Instant)>,
    /// Copies have masked losses, and a third subflow would mask more.
    pub needs_third: bool,
}

impl Review {
    fn may_improve(&self, is_in_use: bool) -> bool {
        self.was_in_use.is_none_or(|was_in_use| was_in_use && is_in_use)
            || self.needs_third
            || self.completed_count >= ESSENTIAL_REVIEW_COUNT
    }

    pub fn request_third(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.needs_third, true) {
            self.due_at = self.due_at.min(now);
        }
    }
}

impl Client {
    pub(super) fn defer_review(&mut self, now: Instant, key: SessionKey) {
        let is_in_use = self.engine.sessions[key].is_in_use(now);
        let due_at = now + REBUILD_HOLD.mul_f64(self.rng.random_range(1.0..5.0)) * if is_in_use { 1 } else { 4 };
        let review = &mut self.sessions[key].review;
        // A review that is already waiting after a failure is not postponed by the next.
        let due_at =
            if review.completed_count == 0 && now < review.due_at { review.due_at.min(due_at) } else { due_at };
        *review = Review {
            due_at,
            needs_third: review.needs_third,
            was_in_use: Some(is_in_use),
            lowest_delay: review.lowest_delay,
            ..Review::default()
        };
        self.wake_session(key, due_at);
    }

    /// Returns since when the session has needed a new circuit at once, because none of its subflows can carry it.
    pub(super) fn get_urgent_time(&self, now: Instant, key: SessionKey) -> Instant {
        let delay = if self.engine.sessions[key].is_in_use(now) || self.has_held_opens(key) {
            MIN_BYPASS_DELAY
        } else {
            IDLE_BYPASS_DELAY
        };
        let overload_end = self.engine.sessions[key].get_overload_end();
        let is_interrupted = self.engine.sessions[key].outage().is_some();
        let crosses_failed_relay = |subflow: &Subflow| {
            let worked_at = self.circuits[subflow.circuit].stage_started_at.max(subflow.answered_at);
            // Only a penalty that began after that lasts until this time.
            let time = worked_at.max(now - RESUME_TIMEOUT) + FAILURE_PENALTY;
            let mut relays = self.get_path(subflow.circuit).into_iter().flat_map(|path| &path.relays);
            relays.any(|relay| self.is_penalized(time, relay))
        };
        let is_degraded = self.sessions[key].degraded_period.allows_bypass(now) && self.is_session_degraded(now, key);
        let get_time = |subflow: &Subflow| match subflow.state {
            _ if self.is_draining(subflow.circuit) => self.circuits[subflow.circuit].move_at,
            _ if subflow.is_reported() || self.is_link_failing(now, self.circuits[subflow.circuit].link) => {
                Instant::ZERO
            }
            _ if is_interrupted && crosses_failed_relay(subflow) => Instant::ZERO,
            _ if is_degraded => overload_end,
            SubflowState::Suspect(since) => (since + subflow.rtt().max(delay)).max(overload_end),
            SubflowState::Ready => Instant::NEVER,
        };
        self.engine.sessions[key].subflows.iter().map(get_time).max().unwrap_or(Instant::ZERO)
    }

    /// Starts the build that the session needs next, if any. Returns when to decide again.
    pub(super) fn plan_builds(&mut self, now: Instant, key: SessionKey) -> Instant {
        if self.is_session_degraded(now, key) {
            self.sessions[key].degraded_period.record_degradation(now);
        }
        // For a further one, the connector would destroy a subflow that is only late, and that the session may move to.
        let may_work = |it: &&Subflow| !it.is_reported() && !self.is_link_failing(now, self.circuits[it.circuit].link);
        if self.engine.sessions[key].subflows.iter().filter(may_work).count() + self.sessions[key].builds.len()
            >= MAX_SUBFLOW_COUNT
        {
            return self.poll_timer.get_next_time(now);
        }
        let urgent_at = self.get_urgent_time(now, key);
        if now >= urgent_at {
            self.start_urgent_build(now, key, urgent_at);
            self.start_partition_bypass(now, key);
            return self.poll_timer.get_next_time(now);
        }
        while let state = &self.sessions[key]
            && state.builds.is_empty()
            && state.is_accepting | !self.engine.sessions[key].streams.is_empty()
        {
            let due_at = state.review.due_at.max(state.backoff.retry_time()).max(self.get_review_deferral(now, key));
            if now < due_at {
                return due_at.min(urgent_at);
            }
            // A new subflow may become the preferred one when it first answers.
            let session = &self.engine.sessions[key];
            let is_settled = session.outage().is_none()
                && session.subflows.iter().skip(1).all(|it| it.answered_at != Instant::ZERO || it.is_suspect());
            if !is_settled || !self.can_start_build(false) || !self.review_role(now, key) {
                break;
            }
            let state = &mut self.sessions[key];
            let review = &mut state.review;
            (review.role, review.awaited_entry) = (review.role + 1, None);
            if review.role == ROLE_COUNT {
                let factor: u32 = if review.was_in_use.is_some() { 2 } else { 4 };
                let interval =
                    (FIRST_REVIEW_INTERVAL * factor.pow(review.completed_count.min(8))).min(LONGEST_REVIEW_INTERVAL);
                let session = &self.engine.sessions[key];
                let delay = session.preferred().map_or(Duration::ZERO, |it| self.circuits[it.circuit].delay);
                let lowest_delay = review.lowest_delay.filter(|_| review.completed_count < DETOUR_REVIEW_COUNT);
                let lowest_delay = *review.lowest_delay.insert(lowest_delay.map_or(delay, |it| it.min(delay)));
                let is_detour = is_clearly_lower(lowest_delay, delay) && !session.streams.is_empty();
                let interval = if is_detour { interval.min(DETOUR_REVIEW_INTERVAL) } else { interval };
                (review.role, review.completed_count) = (0, review.completed_count + 1);
                review.due_at = now + interval.mul_f64(self.rng.random_range(0.5..1.0));
                review.needs_third &= state.copies.is_copying();
            }
        }
        urgent_at.min(now + TIMEOUT_CHECK_INTERVAL)
    }

    /// Returns until when an overload postpones the session's review. A busy node's marks may never end.
    fn get_review_deferral(&self, now: Instant, key: SessionKey) -> Instant {
        let session = &self.engine.sessions[key];
        let (state, overload_end) = (&self.sessions[key], self.overload.ends_at());
        if now >= overload_end || !session.is_in_use(now) || session.preferred().is_none_or(Subflow::is_suspect) {
            return overload_end;
        }
        let paths: Vec<_> = (0..2).filter_map(|index| self.get_subflow_path(key, index)).collect();
        if find_common_points(&self.directory, &paths).0.is_empty() {
            return overload_end;
        }
        overload_end.min(state.review.due_at.max(state.created_at) + MAX_STANDBY_DEFERRAL)
    }

    /// An entry relay has sent its welcome or statuses.
    pub(super) fn continue_reviews(&mut self, now: Instant) {
        let waiting = self.sessions.iter().filter(|(_, state)| state.review.due_at <= now && state.builds.is_empty());
        waiting.map(|(key, _)| key).collect::<Vec<_>>().into_iter().for_each(|key| self.wake_session(key, now));
    }

    fn start_urgent_build(&mut self, now: Instant, key: SessionKey, urgent_at: Instant) {
        let state = &self.sessions[key];
        let mut builds = state.builds.iter().filter(|&&build| !self.circuits[build].bypasses_partition);
        if !state.backoff.is_due(now) || !self.can_start_build(true) || builds.clone().count() >= MAX_URGENT_BUILD_COUNT
        {
            return;
        }
        // A stalled build goes on beside the new one, because its relay may only be busy.
        if let Some(&build) = builds.next_back() {
            if state.token.is_none() || !self.is_build_stalled(now, build) {
                return;
            }
            self.blame_stalled_build(now, build);
        }
        let model = self.create_urgent_model(now, key);
        let Some(link) = self.select_entry(now, &model) else { return };
        drop(model);
        // If this client's own network is down, the subflows that it has will be the first to work again.
        let is_heard = self
            .links
            .get(link)
            .is_some_and(|link| link.last_received_at() + link.rtt() >= urgent_at && !link.is_overdue(now));
        if self.entries.is_retiring(link) || (!self.engine.sessions[key].subflows.is_empty() && !is_heard) {
            return self.links.check_liveness(now, link);
        }
        if self.is_site_offline(now, key) {
            return self.poll_offline_site(now, key, link);
        }
        self.record_bypass(now, key);
        if let Err(reason) = self.start_build(now, key, link, None) {
            self.record_build_failure(now, key, &Teardown::new(reason));
        }
    }

    fn record_bypass(&mut self, now: Instant, key: SessionKey) {
        let session = &self.engine.sessions[key];
        let is_degraded = self.is_session_degraded(now, key);
        if !session.is_in_use(now) || !(is_degraded || session.subflows.iter().any(Subflow::is_suspect)) {
            return;
        }
        // An alternative that answers now and then must not displace the new circuit.
        for subflow in session.subflows[1..].iter().filter(|it| is_degraded || it.is_suspect()) {
            let state = &mut self.circuits[subflow.circuit];
            state.avoided_until = state.avoided_until.max(now + BYPASS_MEMORY);
        }
        // The last bypass has not helped, so the entry relays may be the cause.
        if now < std::mem::replace(&mut self.sessions[key].bypass_expires_at, now + BYPASS_MEMORY) {
            self.entries.third_needed_until = now + BYPASS_MEMORY;
            self.request_tick();
        }
    }

    /// The session's subflows may all have failed with one relay or region.
    pub(super) fn create_urgent_model(&self, now: Instant, key: SessionKey) -> PathModel<'_> {
        let session = &self.engine.sessions[key];
        let failing = session.subflows.iter().filter(|subflow| !self.is_draining(subflow.circuit));
        let others = failing.filter_map(|subflow| self.get_path(subflow.circuit)).collect();
        let get_risk = self.create_urgent_risk_function(now, key);
        if self.sessions[key].backoff.failure_count() < REPEATED_FAILURE_COUNT {
            return PathModel::new(&self.directory, &self.statuses, others, true, get_risk);
        }
        // Other relays may reach one that this client cannot hear, so it takes turns with those that builds have failed at.
        PathModel::new(&self.directory, &self.statuses, others, true, move |name| match get_risk(name) {
            risk if risk.unresponsive_count == 0 => risk,
            risk => Risk {
                unresponsive_count: 0,
                failed_count: 1,
                remaining_penalty: risk.remaining_penalty.max(FAILURE_PENALTY / 2),
                ..risk
            },
        })
    }

    pub(super) fn create_model<'a>(
        &'a self,
        now: Instant,
        others: Vec<&'a Path>,
        avoids_regions: bool,
        is_interrupted: bool,
    ) -> PathModel<'a> {
        let get_risk = self.create_risk_function(now, is_interrupted);
        PathModel::new(&self.directory, &self.statuses, others, avoids_regions, get_risk)
    }

    fn create_risk_function(&self, now: Instant, is_interrupted: bool) -> impl Fn(&Name) -> Risk {
        let unresponsive = self.select_unresponsive_entries(now);
        let failed = self.penalties.iter().filter(|(_, until)| now < **until).map(|(name, _)| name);
        let failed = failed.chain(unresponsive.iter().copied()).filter(|_| is_interrupted);
        let failed_regions: Vec<_> = failed.filter_map(|name| self.get_region(name)).collect();
        move |name: &Name| {
            let remaining_penalty = self.penalties.get(name).map_or(Duration::ZERO, |&until| until - now);
            Risk {
                unresponsive_count: unresponsive.contains(&name).into(),
                failed_count: (!remaining_penalty.is_zero()).into(),
                remaining_penalty,
                failed_region_count: self.get_region(name).is_some_and(|it| failed_regions.contains(&it)).into(),
                suspect_count: self.suspects.get(name).is_some_and(|&until| now < until).into(),
                ..Risk::default()
            }
        }
    }

    /// The session's late circuits outweigh older suspicions. They also outweigh older penalties if a relay may be
    /// degraded, because a build exposes a failed relay at once, and passes a degraded one.
    fn create_urgent_risk_function(&self, now: Instant, key: SessionKey) -> impl Fn(&Name) -> Risk {
        let (session, implicated) = (&self.engine.sessions[key], self.list_implicated_relays(now, key));
        let get_risk = self.create_risk_function(now, session.outage().is_some());
        let is_unexplained = session.outage().is_none() && session.is_in_use(now) && !implicated.is_empty();
        let (silent_regions, late_dials) = (self.list_silent_regions(now), self.list_late_dials(now));
        let may_be_degraded = silent_regions.is_empty() && (is_unexplained || self.is_session_degraded(now, key));
        move |name: &Name| {
            let (count, mut risk) = (implicated.iter().filter(|it| **it == name).count() as u8, get_risk(name));
            risk.suspect_count += 2 * count;
            // Relays find their idle links to a hung region silent only after the connector's deadline.
            if silent_regions.iter().any(|&region| self.get_region(name) == Some(region) || late_dials.contains(&name))
            {
                risk.failed_count = 1;
            }
            if may_be_degraded {
                let is_just_reported = risk.remaining_penalty > FAILURE_PENALTY - SHORT_PENALTY;
                // Each report shortens the earlier penalties, so two failed relays would otherwise take turns.
                let is_unreachable = session.outage().is_some()
                    && risk.failed_count > 0
                    && self.entries.select_relays().any(|entry| self.isolation.list_unreachable(entry).contains(name));
                risk.implication_count = count + REPORT_WEIGHT * u8::from(is_just_reported || is_unreachable);
            }
            risk
        }
    }

    fn create_role_model(&self, now: Instant, key: SessionKey, role: usize) -> PathModel<'_> {
        let others = (0..role).filter_map(|index| self.get_subflow_path(key, index)).collect();
        // Copies need a short third path more than the session needs a distant one.
        self.create_model(now, others, role == 2 && !self.sessions[key].review.needs_third, false)
    }

    /// Whether the session has a use for a subflow at `role`.
    fn is_role_needed(&self, key: SessionKey, role: usize) -> bool {
        let (session, review) = (&self.engine.sessions[key], &self.sessions[key].review);
        if role == 0 || !self.config.standby_circuits || session.subflows.len() < role {
            return role == 0;
        }
        let paths: Vec<_> = (0..role).filter_map(|index| self.get_subflow_path(key, index)).collect();
        let (relays, regions) = find_common_points(&self.directory, &paths);
        let has_common_point = (!relays.is_empty() && self.directory.enrolled_relays().nth(3).is_some())
            || (!regions.is_empty() && self.directory.mesh().regions().nth(1).is_some());
        role == 1 || (!session.streams.is_empty() && (review.needs_third || has_common_point))
    }

    /// Builds a circuit if one would be clearly better than the subflow at the review's role. Returns `false` while it
    /// waits for a link or for statuses.
    fn review_role(&mut self, now: Instant, key: SessionKey) -> bool {
        let review = &self.sessions[key].review;
        let (role, is_in_use) = (review.role, self.engine.sessions[key].is_in_use(now));
        // In an overload, a move to a shorter path would defer the standby again.
        let may_improve = review.may_improve(is_in_use) && now >= self.overload.ends_at();
        if !(may_improve || role == 1) || !self.is_role_needed(key, role) {
            return true;
        }
        let (mut rng, session) = (self.fork_rng(), &self.engine.sessions[key]);
        let existing = session.subflows.get(role).map(|it| it.circuit).filter(|&it| !self.is_draining(it));
        let (model, Some(connector)) = (self.create_role_model(now, key, role), session.peer.clone()) else {
            return true;
        };
        let rate_path = |path: &Path| {
            let cost = model.rate_path(path);
            PathCost { delay: cost.delay + self.get_relay_rtt(&path.relays[0]), ..cost }
        };
        let delays: Vec<_> = session
            .subflows
            .iter()
            .filter_map(|it| Some((it.circuit, rate_path(self.get_path(it.circuit)?).delay)))
            .collect();
        let existing_cost = existing.and_then(|circuit| self.get_path(circuit)).map(rate_path);
        if !may_improve && existing_cost.is_some_and(|cost| cost.risk.common_relay_count == 0) {
            return true;
        }
        // An alternative that is independent and about as short as the preferred path is not worth a query.
        let is_good = existing_cost.is_some_and(|cost| {
            role > 0 && cost.risk == Risk::default() && (role == 2 || !is_clearly_lower(delays[0].1, cost.delay))
        });
        let Some(link) = self.select_entry(now, &model) else { return true };
        let better_entry = self.find_better_entry(now, &model, link, &mut rng);
        let entry_rtt = self.links.get(link).map_or(Duration::ZERO, |link| self.get_relay_rtt(&link.peer().name));
        let has_nearer_entry = existing
            .and_then(|it| self.get_path(it))
            .is_some_and(|path| is_clearly_lower(entry_rtt, self.get_relay_rtt(&path.relays[0])));
        if is_good && better_entry.is_none() && !has_nearer_entry {
            return true;
        }
        let has_statuses = self.entries.has_statuses(now, link, &self.sessions[key].route.site, STATUS_MAX_AGE);
        let path = has_statuses.then(|| self.find_path(&model, link, &connector, &mut rng)).flatten();
        let cost = path.as_ref().map(rate_path);
        // In a small network, the path would only cross the relay that the new entry avoids at another hop.
        let has_better_path = |name: &Name| {
            let better_cost = model.select_path(name, &connector, &[], &mut rng).as_ref().map(rate_path);
            better_cost.is_some_and(|better| cost.is_none_or(|cost| better.is_clearly_lower(&cost)))
        };
        let better_entry = better_entry.filter(|_| has_statuses).filter(has_better_path);
        drop(model);
        delays.iter().for_each(|&(circuit, delay)| self.circuits[circuit].delay = delay);
        if self.await_entry(now, key, better_entry) || self.await_statuses(now, key, link) {
            return false;
        }
        let (Some(path), Some(cost)) = (path, cost) else { return true };
        let is_better = match existing_cost {
            _ if role == 2 && !self.is_useful_third(key, &path) => false,
            None => true,
            Some(_) if cost.risk.failed_count > 0 => false,
            // Suspicion is too vague to move a session that works, unless the relay itself has asked.
            Some(old) if role == 0 => {
                let is_shed = existing.is_some_and(|it| {
                    self.circuits[it].shedding_relay.is_some() && now < self.circuits[it].avoided_until
                });
                let has_equal = delays[1..].iter().any(|&(circuit, delay)| {
                    now >= self.circuits[circuit].avoided_until && !is_clearly_lower(cost.delay, delay)
                });
                let is_relief = is_shed && cost.risk < old.risk && !is_clearly_lower(old.delay, cost.delay);
                cost.risk <= old.risk && !has_equal && (is_clearly_lower(cost.delay, old.delay) || is_relief)
            }
            Some(old) if !may_improve => cost.risk.common_relay_count < old.risk.common_relay_count,
            Some(old) => cost.is_clearly_lower(&old),
        };
        if is_better && let Ok(circuit) = self.start_build(now, key, link, Some(path)) {
            self.circuits[circuit].replaces = existing.filter(|_| role > 0);
        }
        true
    }

    /// Dials `better_entry`, once per role. Returns whether a dial is still worth waiting for.
    fn await_entry(&mut self, now: Instant, key: SessionKey, better_entry: Option<Name>) -> bool {
        if let (None, Some(name)) = (&self.sessions[key].review.awaited_entry, better_entry) {
            let until = now + ENTRY_WAIT + 3 * self.engine.sessions[key].rtt();
            self.request_entry(now, &name);
            self.sessions[key].review.awaited_entry = Some((name, until));
        }
        self.sessions[key]
            .review
            .awaited_entry
            .as_ref()
            .is_some_and(|(name, until)| now < *until && self.is_awaiting_welcome(name))
    }

    fn await_statuses(&mut self, now: Instant, key: SessionKey, link: LinkId) -> bool {
        let site = &self.sessions[key].route.site;
        self.entries.request_statuses(now, link, site, STATUS_MAX_AGE);
        let is_waiting = self.entries.is_awaiting_statuses(link, site);
        if is_waiting && self.links.get(link).is_some_and(|it| now - it.last_received_at() > FIRST_REVIEW_INTERVAL) {
            self.links.check_liveness(now, link);
        }
        is_waiting
    }

    fn is_site_offline(&self, now: Instant, key: SessionKey) -> bool {
        let site = &self.sessions[key].route.site;
        // A session that has a connector never polls, because its streams have no round trip to spare.
        self.engine.sessions[key].peer.is_none()
            && self.offline_sites.get(site).is_some_and(|&until| now < until)
            && self.get_attached_connectors(site).next().is_none()
    }

    /// The record expires, so that a build and its timeout find an entry relay that withholds its answers.
    pub(super) fn record_offline_site(&mut self, now: Instant, key: SessionKey) -> Reason {
        self.offline_sites.insert(self.sessions[key].route.site.clone(), now + super::failures::SITE_OFFLINE_TIMEOUT);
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
}
