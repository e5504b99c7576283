//! Decides which circuits a session needs: a short one, a hedge that shares no relay with it, and a third if those two
//! could fail together or keep losing packets. See `journal/path-selection.md`.

mod schedule;

use std::time::Duration;

use weir_directory::{
    Name,
    path::{Path, PathCost, PathModel, Risk, find_common_points, is_clearly_lower},
};

use self::schedule::FIRST_INTERVAL;
pub(super) use self::schedule::ReviewSchedule;
use super::{Client, TIMEOUT_CHECK_INTERVAL, budget::Priority, builder::STATUS_MAX_AGE, network::MAX_DIAL_TIME};
use crate::{
    Instant,
    endpoint::{SessionKey, Subflow},
    link::LinkId,
    time::Timer,
    wire::PATH_RELAY_COUNT,
};

/// How long an overload defers the review of a session in use that has no disjoint standby.
const MAX_STANDBY_DEFERRAL: Duration = Duration::from_secs(10);

impl Client {
    pub(super) fn defer_review(&mut self, now: Instant, key: SessionKey) {
        let (is_in_use, drain_time) = (self.engine.sessions[key].is_in_use(now), self.network.get_drain_time());
        self.sessions[key].review.restart(now, is_in_use, drain_time, &mut self.network.rng);
        self.wake_session(key, self.sessions[key].review.due_at);
    }

    /// Takes the steps of the review that are due. Returns when to continue.
    pub(super) fn continue_review(&mut self, now: Instant, key: SessionKey) -> Instant {
        if self.sessions[key].is_prebuilt {
            return Instant::NEVER;
        }
        while let state = &self.sessions[key]
            && state.builds.is_empty()
            && state.is_accepting | !self.engine.sessions[key].streams.is_empty()
        {
            let due_at =
                state.review.due_at.max(state.retries.backoff.retry_time()).max(self.get_review_deferral(now, key));
            let due_at = due_at.max(self.network.attempts.get_ready_time(now, Priority::Optional));
            if now < due_at {
                return due_at;
            }
            // A new subflow may become the preferred one when it first answers.
            let session = &self.engine.sessions[key];
            let is_settled = session.outage().is_none()
                && session.subflows.iter().skip(1).all(|it| it.answered_at != Instant::ZERO || it.is_suspect());
            if !is_settled || !self.can_start_build(false) || !self.review_role(now, key) {
                break;
            }
            let (session, state) = (&self.engine.sessions[key], &mut self.sessions[key]);
            let delay = session.preferred().map_or(Duration::ZERO, |it| self.circuits[it.circuit].delay);
            state.review.finish_role(now, delay, !session.streams.is_empty(), &mut self.network.rng);
            state.review.needs_third &= state.review.role > 0 || state.moves.is_copying();
        }
        now + TIMEOUT_CHECK_INTERVAL
    }

    /// Returns until when an overload postpones the session's review. A busy node's marks may never end.
    fn get_review_deferral(&self, now: Instant, key: SessionKey) -> Instant {
        let session = &self.engine.sessions[key];
        let (state, overload_end) = (&self.sessions[key], self.network.attempts.get_congestion_end());
        if now >= overload_end || !session.is_in_use(now) || session.preferred().is_none_or(Subflow::is_suspect) {
            return overload_end;
        }
        if find_common_points(&self.network.directory, &self.list_subflow_paths(key, 2)).0.is_empty() {
            return overload_end;
        }
        overload_end.min(state.review.due_at.max(state.created_at) + MAX_STANDBY_DEFERRAL)
    }

    /// An entry relay has sent its welcome or statuses.
    pub(super) fn continue_reviews(&mut self, now: Instant) {
        let waiting = self.sessions.iter().filter(|(_, state)| state.review.due_at <= now && state.builds.is_empty());
        waiting.map(|(key, _)| key).collect::<Vec<_>>().into_iter().for_each(|key| self.wake_session(key, now));
    }

    fn create_role_model(&self, now: Instant, key: SessionKey, role: usize) -> PathModel<'_> {
        let others = self.list_subflow_paths(key, role);
        // Copies need a short third path more than the session needs a distant one.
        self.network.create_model(now, others, role == 2 && !self.sessions[key].review.needs_third, false)
    }

    /// Whether the session has a use for a subflow at `role`.
    fn is_role_needed(&self, key: SessionKey, role: usize) -> bool {
        let (session, review) = (&self.engine.sessions[key], &self.sessions[key].review);
        if role == 0 || !self.config.standby_circuits || session.subflows.len() < role {
            return role == 0;
        }
        let has_spare_relay = self.network.directory.enrolled_relays().nth(PATH_RELAY_COUNT).is_some();
        let is_exposed = has_spare_relay && self.has_common_point(key, role);
        role == 1 || (!session.streams.is_empty() && (review.needs_third || is_exposed))
    }

    /// Whether the session's first `count` subflows could fail together while other relays work.
    pub(super) fn has_common_point(&self, key: SessionKey, count: usize) -> bool {
        let (relays, regions) = find_common_points(&self.network.directory, &self.list_subflow_paths(key, count));
        !relays.is_empty() || (!regions.is_empty() && self.network.has_several_regions())
    }

    /// Whether `candidate` would carry the session through a failure that takes both other subflows, or its copies.
    pub(super) fn is_useful_third(&self, key: SessionKey, candidate: &Path) -> bool {
        let mut paths = self.list_subflow_paths(key, 2);
        let has_own_entry = paths.iter().all(|path| path.relays[0] != candidate.relays[0]);
        let (relays, regions) = find_common_points(&self.network.directory, &paths);
        paths.push(candidate);
        let (remaining_relays, remaining_regions) = find_common_points(&self.network.directory, &paths);
        (remaining_relays.len(), remaining_regions.len()) < (relays.len(), regions.len())
            || (has_own_entry && self.sessions[key].review.needs_third)
    }

    fn list_subflow_paths(&self, key: SessionKey, count: usize) -> Vec<&Path> {
        (0..count).filter_map(|index| self.get_subflow_path(key, index)).collect()
    }

    /// Builds a circuit if one would be clearly better than the subflow at the review's role. Returns `false` while it
    /// waits for a link or for statuses.
    fn review_role(&mut self, now: Instant, key: SessionKey) -> bool {
        let review = &self.sessions[key].review;
        let (role, is_in_use) = (review.role, self.engine.sessions[key].is_in_use(now));
        // In an overload, a move to a shorter path would defer the standby again.
        let may_improve = review.may_improve(is_in_use) && !self.network.attempts.is_congested(now);
        if !(may_improve || role == 1) || !self.is_role_needed(key, role) {
            return true;
        }
        let (mut rng, session) = (self.network.fork_rng(), &self.engine.sessions[key]);
        let existing = session.subflows.get(role).map(|it| it.circuit).filter(|&it| !self.is_draining(it));
        let (model, Some(connector)) = (self.create_role_model(now, key, role), session.peer.clone()) else {
            return true;
        };
        let rate_path = |path: &Path| {
            let cost = model.rate_path(path);
            PathCost { delay: cost.delay + self.network.get_relay_rtt(&path.relays[0]), ..cost }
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
        let Some(link) = self.network.select_entry(now, &model) else { return true };
        let better_entry = self.network.find_better_entry(now, &model, link, &mut rng);
        let entry_rtt =
            self.network.links.get(link).map_or(Duration::ZERO, |link| self.network.get_relay_rtt(&link.peer().name));
        let has_nearer_entry = existing
            .and_then(|it| self.get_path(it))
            .is_some_and(|path| is_clearly_lower(entry_rtt, self.network.get_relay_rtt(&path.relays[0])));
        if is_good && better_entry.is_none() && !has_nearer_entry {
            return true;
        }
        let has_statuses = self.network.entries.has_statuses(now, link, &self.sessions[key].route.site, STATUS_MAX_AGE);
        let path = has_statuses.then(|| self.network.find_path(&model, link, &connector, &mut rng)).flatten();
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
                let is_shed = existing.is_some_and(|it| self.circuits[it].history.get_shedding_relay(now).is_some());
                let has_equal = delays[1..].iter().any(|&(circuit, delay)| {
                    !self.circuits[circuit].history.avoidance.is_running(now) && !is_clearly_lower(cost.delay, delay)
                });
                let is_relief = is_shed && cost.risk < old.risk && !is_clearly_lower(old.delay, cost.delay);
                cost.risk <= old.risk && !has_equal && (is_clearly_lower(cost.delay, old.delay) || is_relief)
            }
            Some(old) if !may_improve => cost.risk.common_relay_count < old.risk.common_relay_count,
            Some(old) => PathCost { delay: cost.delay + self.network.jitter.margin(), ..cost }.is_clearly_lower(&old),
        };
        if is_better && let Ok(circuit) = self.start_build(now, key, link, Some(path)) {
            self.circuits[circuit].replaces = existing.filter(|_| role > 0);
            self.spend_session_token(now, Priority::Optional);
        }
        true
    }

    /// Dials `better_entry`, once per role. Returns whether a dial is still worth waiting for.
    fn await_entry(&mut self, now: Instant, key: SessionKey, better_entry: Option<Name>) -> bool {
        if let (None, Some(name)) = (&self.sessions[key].review.awaited_entry, better_entry) {
            let mut timer = Timer::default();
            timer.set(now + MAX_DIAL_TIME + 3 * self.engine.sessions[key].rtt());
            self.network.request_entry(now, &name);
            self.sessions[key].review.awaited_entry = Some((name, timer));
        }
        let awaited_entry = self.sessions[key].review.awaited_entry.as_ref();
        awaited_entry.is_some_and(|(name, timer)| timer.is_running(now) && self.network.is_awaiting_welcome(name))
    }

    fn await_statuses(&mut self, now: Instant, key: SessionKey, link: LinkId) -> bool {
        let site = &self.sessions[key].route.site;
        self.network.entries.request_statuses(now, link, site, STATUS_MAX_AGE);
        let is_waiting = self.network.entries.is_awaiting_statuses(link, site);
        if is_waiting && self.network.links.get(link).is_some_and(|it| now - it.last_received_at() > FIRST_INTERVAL) {
            self.network.links.check_liveness(now, link);
        }
        is_waiting
    }
}
