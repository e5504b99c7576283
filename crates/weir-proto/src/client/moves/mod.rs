//! Feeds each session's events to its [`MovePolicy`], and carries out the decisions.

mod condition;
mod copies;
mod policy;

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{Name, StatusBody};

use self::{
    condition::{Condition, are_all_degraded, exceeds_one_loss},
    policy::{Circumstances, Decision, MoveReason},
};
pub(super) use self::{
    condition::{History, get_far_limit},
    policy::{MIN_BYPASS_DELAY, MovePolicy},
};
use super::{
    Client,
    budget::Priority,
    health::{LONG_LIFETIME, Symptom},
};
use crate::{
    Instant,
    endpoint::{CircuitKey, SessionEvent, SessionKey, Subflow, SubflowState},
    wire::{CpuLoad, Lane, Reason, Routing},
};

/// A relay that asks circuits to leave and publishes this load may be limiting their rate.
const HIGH_LOAD_PERCENT: u8 = 70;

#[derive(Debug, Clone, Default)]
pub struct SubflowStatistics {
    /// By reason.
    pub move_counts: BTreeMap<&'static str, u64>,
    /// Overdue replies, by whether a copy had delivered the data or a hedge had to.
    pub late_reply_counts: BTreeMap<&'static str, u64>,
    pub copying_session_count: usize,
}

impl Subflow {
    /// Whether a reply is overdue, or recent ones have been for long.
    pub(super) fn is_in_doubt(&self, now: Instant) -> bool {
        self.is_suspect() || exceeds_one_loss(self.get_overdue_time(now), self.rtt())
    }
}

impl Client {
    pub fn collect_subflow_statistics(&self) -> SubflowStatistics {
        let copying = self.engine.sessions.values().filter(|session| !session.routing.copy_delays_ms.is_empty());
        SubflowStatistics { copying_session_count: copying.count(), ..self.subflow_statistics.clone() }
    }

    /// Describes the session's subflows, the preferred one first.
    pub(super) fn list_conditions(&self, now: Instant, key: SessionKey) -> Vec<Condition<'_>> {
        let describe_subflow = |subflow: &Subflow| {
            let state = &self.circuits[subflow.circuit];
            let path_rtt = state.path.as_ref().map_or(Duration::ZERO, |path| path.estimated_rtt);
            let max_rtt =
                get_far_limit(self.network.estimate_access_rtt(state.link) + path_rtt) + self.network.jitter.margin();
            Condition {
                circuit: subflow.circuit,
                id: subflow.id,
                relays: state.path.as_ref().map_or(&[], |path| &path.relays),
                history: &state.history,
                delay: state.delay,
                rtt: subflow.rtt(),
                timeout: subflow.get_timeout(),
                overdue_time: subflow.get_overdue_time(now),
                suspect_since: if let SubflowState::Suspect(since) = subflow.state { Some(since) } else { None },
                answered_at: subflow.answered_at,
                built_at: state.stage_started_at,
                move_at: state.move_at,
                is_reported: subflow.is_reported(),
                is_draining: self.is_draining(subflow.circuit),
                is_slow: state.history.stall.is_running(now) || subflow.rtt() > max_rtt,
                is_queued: subflow.is_queued(),
                is_link_failing: self.network.is_link_failing(now, state.link),
                is_link_silent: self.is_subflow_silent(subflow),
            }
        };
        self.engine.sessions[key].subflows.iter().map(describe_subflow).collect()
    }

    /// Calls `operation` with the session's policy and the conditions of its subflows.
    fn use_policy<R>(
        &mut self,
        now: Instant,
        key: SessionKey,
        operation: impl FnOnce(&mut MovePolicy, Vec<Condition<'_>>) -> R,
    ) -> R {
        let mut policy = std::mem::take(&mut self.sessions[key].moves);
        let result = operation(&mut policy, self.list_conditions(now, key));
        self.sessions[key].moves = policy;
        result
    }

    pub(super) fn is_draining(&self, circuit: CircuitKey) -> bool {
        self.circuits.get(circuit).is_none_or(|state| state.is_draining || self.network.entries.is_retiring(state.link))
    }

    /// Whether a session in use has no healthy subflow, for a reason that another path may avoid.
    pub(super) fn is_session_degraded(&self, now: Instant, key: SessionKey) -> bool {
        let session = &self.engine.sessions[key];
        session.subflows.iter().any(|it| it.is_in_doubt(now))
            && session.is_in_use(now)
            && !session.is_path_saturated(now)
            && are_all_degraded(now, &self.list_conditions(now, key))
    }

    pub(super) fn handle_session_event(&mut self, now: Instant, key: SessionKey, event: SessionEvent) {
        let (Some(session), Some(state)) = (self.engine.sessions.get_mut(key), self.sessions.get_mut(key)) else {
            return;
        };
        if let Some(circuit) = state.moves.planned_from.take_if(|_| session.is_routing_acknowledged()) {
            session.finish_move(circuit);
        }
        let preferred = session.preferred().map(|it| it.circuit);
        match event {
            SessionEvent::Sample(circuit, rtt) if !self.record_sample(now, key, circuit, rtt) => return,
            SessionEvent::Timeout { circuit, is_masked } => self.record_timeout(now, key, circuit, is_masked),
            SessionEvent::Stalled { circuit, lane, is_repeated } => {
                if Some(circuit) == preferred {
                    self.use_policy(now, key, |policy, subflows| {
                        policy.record_stall(now, &subflows, lane, is_repeated)
                    });
                }
                self.circuits.get_mut(circuit).into_iter().for_each(|state| state.history.record_stall(now));
            }
            SessionEvent::Sample(..) | SessionEvent::Recovered | SessionEvent::Reported => {}
        }
        self.wake_session(key, now);
    }

    /// A queue that the first two subflows both meet is at the client's or the site's access link.
    fn check_shared_queue(&mut self, now: Instant, key: SessionKey) {
        let [preferred, alternative, ..] = self.engine.sessions[key].subflows.as_slice() else { return };
        let is_shared = preferred.is_queued() && alternative.is_queued();
        self.sessions[key].moves.copies.record_queue(now, is_shared, preferred.has_standing_queue());
        let (paced_bytes, has_queue) = (
            self.engine.sessions[key].count_paced_bytes(),
            preferred.has_short_queue() && alternative.has_short_queue(),
        );
        self.sessions[key].moves.copies.record_transfer(now, paced_bytes, has_queue);
        // Dials and builds would add to a queue that overflows. Two relays that stutter look alike, but leave a link prompt.
        let is_overflowing = is_shared && (preferred.is_in_doubt(now) || alternative.is_in_doubt(now));
        if is_overflowing && self.network.links.get_shared_delay(now) > get_far_limit(Duration::ZERO) {
            self.network.attempts.record_mark(now, CpuLoad::Overloaded, &mut self.network.rng);
        }
    }

    /// Returns whether the session needs a look.
    fn record_sample(&mut self, now: Instant, key: SessionKey, circuit: CircuitKey, rtt: Duration) -> bool {
        let was_copying = self.sessions[key].moves.is_copying();
        self.check_shared_queue(now, key);
        let session = &self.engine.sessions[key];
        // The reply may be the one that a subflow's removal waits for.
        let mut needs_look = session.subflows.iter().any(|it| self.is_draining(it.circuit));
        let policy = &mut self.sessions[key].moves;
        // Another program's TCP overflows its queue only every 10 to 20 s, which a trial must outlast.
        if session
            .preferred()
            .is_some_and(|it| it.circuit == circuit && rtt < get_far_limit(self.circuits[circuit].delay))
        {
            policy.copies.record_reply();
        }
        if now < session.get_overload_end() {
            policy.copies.stop_copying();
        } else if let [preferred, alternative, ..] = session.subflows.as_slice() {
            let noise = self.network.jitter.margin().max(2 * preferred.rtt_deviation());
            if circuit == alternative.circuit {
                policy.record_alternative_sample(rtt, noise);
            }
            if circuit != preferred.circuit {
                // A suspect preferred subflow, a new one or one that is being left may be waiting for this reply.
                needs_look |= preferred.is_suspect() || !policy.is_copying() || policy.has_excess_delay();
            } else if policy.record_preferred_sample(rtt, alternative.rtt(), noise) {
                self.engine.probe_subflow(now, alternative.circuit);
            }
        }
        needs_look || policy.is_copying() != was_copying
    }

    fn record_timeout(&mut self, now: Instant, key: SessionKey, circuit: CircuitKey, is_masked: bool) {
        *self.subflow_statistics.late_reply_counts.entry(if is_masked { "copy" } else { "hedge" }).or_default() += 1;
        let (session, state) = (&self.engine.sessions[key], &mut self.sessions[key]);
        if !session.is_in_use(now) {
            // Nothing was waiting for the reply, and idle sessions ask for one only in the burst after a failure.
        } else if session.is_path_overloaded(now) {
            // Neither a copy nor a ping would pass the queue at that node.
            return;
        } else if session.preferred().is_some_and(|it| it.circuit == circuit) {
            state.moves.copies.record_timeout(is_masked);
            let copy_count = if is_masked { session.routing.copy_delays_ms.len() } else { 0 };
            for subflow in session.subflows.iter().skip(1).take(copy_count) {
                let count = &mut self.circuits[subflow.circuit].history.masked_count;
                *count = count.saturating_add(1);
            }
            if is_masked && state.moves.is_copying() {
                state.review.request_third(now);
            }
        } else {
            self.use_policy(now, key, |policy, subflows| {
                let late = subflows.iter().find(|it| it.circuit == circuit);
                late.into_iter().for_each(|late| policy.record_late_alternative(now, &subflows, late));
            });
        }
        self.circuits.get_mut(circuit).into_iter().for_each(|state| state.history.record_late_reply(now));
        if !is_masked {
            self.network.check_all_links(now);
        }
    }

    /// Moves the session if there is a reason to, and passes the order on. Returns when to decide again.
    pub(super) fn select_preferred(&mut self, now: Instant, key: SessionKey) -> Instant {
        let session = &self.engine.sessions[key];
        let Some(current) = session.preferred().map(|it| it.circuit) else { return Instant::NEVER };
        let shedding_relay = self.circuits[current].history.shedding_relay.as_ref();
        let context = Circumstances {
            ready_at: self.network.attempts.get_ready_time(now, Priority::Urgent),
            margin: self.network.jitter.margin(),
            is_interrupted: session.outage().is_some(),
            has_undelivered_data: session.has_undelivered_data(),
            bulk_delivered_at: session.throughput.get_bulk_progress_time(now, session.rtt()),
            is_transfer_steady: session.throughput.is_near_peak(),
            has_paced_flow: session.throughput.is_running(now, session.rtt()),
            has_good_transfer: session.throughput.is_transfer_healthy(now, session.rtt())
                && !shedding_relay.is_some_and(|relay| self.may_limit_rate(relay)),
        };
        let previous_id = session.routing.order.first().copied();
        let decision = self.use_policy(now, key, |policy, subflows| policy.decide_move(now, &subflows, context));
        let (next, reason, wake_at) = match decision {
            Decision::Move(next, reason) => (next, Some(reason), now),
            Decision::StayUntil(time) => (current, None, time),
            Decision::Probe(circuit, time) => {
                self.engine.probe_subflow(now, circuit);
                (current, None, time)
            }
        };
        if let Some(reason) = reason.filter(|&reason| reason != MoveReason::Planned) {
            self.avoid_subflow(now, key, current, reason);
        }
        let has_changed = previous_id != self.engine.sessions[key].find_subflow(next).map(|it| it.id);
        if has_changed && previous_id.is_some() {
            self.sessions[key].moves.record_move(now, current, reason);
            *self.subflow_statistics.move_counts.entry(get_label(reason)).or_default() += 1;
            self.defer_review(now, key);
        }
        let routing = self.sessions[key].moves.create_routing(now, self.list_conditions(now, key), next);
        if has_changed {
            tracing::debug!(event = "circuit_activated", relays = ?routing.relays, ?reason);
            self.engine.sessions[key].subflows.iter().for_each(|it| self.circuits[it.circuit].history.masked_count = 0);
            self.network.request_tick();
        }
        self.engine.set_routing(now, key, Routing { margin_ms: context.margin.as_millis() as u16, ..routing });
        if has_changed {
            return now;
        }
        self.remove_surplus_subflows(now, key);
        wake_at
    }

    /// The session is leaving `circuit` because it was late.
    fn avoid_subflow(&mut self, now: Instant, key: SessionKey, circuit: CircuitKey, reason: MoveReason) {
        // Every session would replace its alternatives through the other two relays.
        let is_explained = self.engine.sessions[key].find_subflow(circuit).is_some_and(|it| self.is_subflow_silent(it));
        let relays = self.get_path(circuit).filter(|_| !is_explained).map(|path| path.relays.clone());
        relays.into_iter().flatten().for_each(|relay| self.network.record_symptom(now, &relay, Symptom::Slow));
        self.circuits[circuit].history.avoidance.set(now + LONG_LIFETIME);
        // What it still holds would compete with the repetition of the same data.
        self.circuits[circuit].is_draining |= reason == MoveReason::Stalled(Lane::Bulk);
        self.network.entries.invalidate_statuses(&self.sessions[key].route.site);
        self.spend_session_token(now, Priority::Urgent);
    }

    /// Whether the status of `relay` is unknown, or shows loss or a high load.
    fn may_limit_rate(&self, relay: &Name) -> bool {
        self.network.statuses.get(relay.as_str()).is_none_or(|status| {
            let StatusBody::Relay(body) = &status.body else { return true };
            status.load_percent >= HIGH_LOAD_PERCENT
                || body.impairment.loss_permille > 0
                || body.impairment.saturated_kbit_s.is_some()
        })
    }

    /// Destroys one subflow that the session has no use for, once the connector has left it too.
    fn remove_surplus_subflows(&mut self, now: Instant, key: SessionKey) {
        let (session, conditions) = (&self.engine.sessions[key], self.list_conditions(now, key));
        // In an overload, every link is silent in turn.
        let is_unsettled = session.outage().is_some() || self.network.get_overload_start(now).is_some();
        if is_unsettled || !conditions[0].is_usable() || !conditions[0].has_answered() {
            return;
        }
        let mut released =
            conditions.iter().enumerate().skip(1).filter(|&(index, _)| session.subflows[index].is_released());
        let is_surplus = |&(index, it): &(usize, &Condition<'_>)| {
            // A new subflow may become the preferred one when it first answers.
            let is_needed = index == 1
                || (index == 2 && self.get_path(it.circuit).is_some_and(|path| self.is_useful_third(key, path)))
                || (!it.has_answered() && !it.is_suspect());
            // A teardown that overtook the `Routing` would look like a break to the connector.
            let is_left = session.is_routing_acknowledged() || !it.has_answered() || it.is_link_silent;
            (!is_needed || it.is_link_silent || it.is_draining || !self.config.standby_circuits) && is_left
        };
        if let Some((index, &Condition { circuit, is_link_silent, .. })) = released.clone().find(is_surplus) {
            // The teardown cannot cross a silent link, and the connector would count on the subflow in its next outage.
            if is_link_silent {
                self.engine.schedule_flush(now, key, now);
            }
            // If that link revives, `Finished` could overtake the `Routing`, and say that the client has given up.
            self.remove_circuit(now, circuit, if is_link_silent { Reason::ClientLinkSilent } else { Reason::Finished });
            if index == 1 {
                self.defer_review(now, key);
            }
            self.wake_session(key, now);
        } else if !session.is_routing_acknowledged() && released.any(|(_, it)| it.is_draining) {
            // An idle session would not send its `Routing` before the relay's `drain_timeout`.
            self.engine.probe_subflow(now, session.subflows[0].circuit);
        }
    }
}

fn get_label(reason: Option<MoveReason>) -> &'static str {
    match reason {
        Some(MoveReason::Unanswered) => "unanswered",
        Some(MoveReason::Slower) => "slower",
        Some(MoveReason::Stalled(_)) => "stalled",
        Some(MoveReason::Planned) => "planned",
        None => "lost",
    }
}
