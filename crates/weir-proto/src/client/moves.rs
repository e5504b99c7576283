//! Orders a session's subflows, and moves it off a preferred one that fails or is slower than another.
//!
//! Keystrokes do not wait for a move, because hedges and copies carry them. A move can therefore wait for clear
//! evidence, and each recent one doubles the evidence that the next needs. See `journal/subflows.md`.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{
    Name, StatusBody,
    path::{find_common_points, is_clearly_lower},
};

use super::{Client, budget::Priority, health::Symptom, planning::MIN_BYPASS_DELAY};
use crate::{
    Instant,
    endpoint::{CircuitKey, MAX_SUBFLOW_COUNT, SessionEvent, SessionKey, Subflow, SubflowState},
    time::Timer,
    wire::{Lane, Reason, Routing},
};

/// A suspect subflow gets at least this long to answer, which covers a TCP retransmission.
const MIN_SUSPECT_TIME: Duration = Duration::from_millis(250);
/// The session moves when its replies have together been this much later than the alternative's.
const MAX_EXCESS_DELAY: Duration = Duration::from_millis(500);
/// One reply counts at most this much, so a single loss moves nothing.
const MAX_SAMPLE_EXCESS: Duration = Duration::from_millis(250);
/// How long a move counts as recent, and how long the subflow that was left and its relays are avoided.
const MOVE_MEMORY: Duration = Duration::from_secs(60);
/// Replies that take twice the path's RTT and this much do not count towards the end of copies.
const LONG_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// After a late reply on an alternative, late replies and stalls are taken for losses of the access link for this long.
const SHARED_LOSS_MEMORY: Duration = Duration::from_secs(20);
/// A session that works moves only to a subflow that has answered this recently.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(1);
/// How long a stall or a late reply counts as the subflow's present condition.
pub(super) const LATENESS_MEMORY: Duration = Duration::from_secs(2);
/// Statuses take this long to show the degradation that has caused a move.
const STATUS_DELAY: Duration = Duration::from_secs(10);
const SHARED_LOSS_DAMPING: u32 = 4;
const MAX_DAMPING_EXPONENT: u32 = 4;
/// Damping postpones no move by more than this while a transfer waits for it, because a second fault needs time too.
const MAX_DAMPED_WAIT: Duration = Duration::from_secs(1);
const COPY_DELAYS_MS: [u8; 2] = [0, 25];
/// A burst of loss on the access link takes all copies that leave together.
const SPACED_COPY_DELAYS_MS: [u8; 2] = [20, 55];
/// The session moves to an alternative that has carried copies through this many late replies without one of its own.
/// On a lossy access link that happens by chance, so one that has been late before needs twice as many.
const MAX_MASKED_COUNT: u8 = 4;
/// A move costs a transfer about ten round trips of slow start, which is seconds from this RTT on.
const LONG_RTT: Duration = Duration::from_millis(400);
/// A relay that asks circuits to leave and publishes this load may be limiting their rate.
const HIGH_LOAD_PERCENT: u8 = 70;

#[derive(Debug, Clone, Copy)]
enum MoveReason {
    Unanswered,
    Slower,
    Stalled(Lane),
    /// A relay is draining or overloaded, or another path is shorter.
    Planned,
}

impl MoveReason {
    fn get_label(self) -> &'static str {
        match self {
            Self::Unanswered => "unanswered",
            Self::Slower => "slower",
            Self::Stalled(_) => "stalled",
            Self::Planned => "planned",
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct SubflowStatistics {
    /// By reason.
    pub move_counts: BTreeMap<&'static str, u64>,
    /// Overdue replies, by whether a copy had delivered the data or a hedge had to.
    pub late_reply_counts: BTreeMap<&'static str, u64>,
    pub copying_session_count: usize,
}

#[derive(Default)]
pub(super) struct MoveHistory {
    recent_count: u32,
    moved_at: Instant,
    /// While it runs, late replies are taken for losses of the access link.
    shared_loss: Timer,
    /// A cumulative sum of how much later the preferred subflow's replies are than the alternative's.
    excess_delay: Duration,
    /// The highest RTT of the preferred subflow since the alternative's last sample, and that sample.
    highest_rtt: Option<Duration>,
    alternative_rtt: Duration,
    /// The paced lane that has stalled on the preferred subflow.
    stalled_lane: Option<Lane>,
    /// The subflow that still worked when the session left it, until the connector has acknowledged the move.
    planned_from: Option<CircuitKey>,
}

impl MoveHistory {
    fn is_loss_shared(&self, now: Instant) -> bool {
        self.shared_loss.is_running(now)
    }

    fn count_recent_moves(&self, now: Instant) -> u32 {
        if now - self.moved_at > MOVE_MEMORY { 0 } else { self.recent_count }
    }

    fn get_damping(&self, now: Instant) -> u32 {
        let min_damping = if self.is_loss_shared(now) { SHARED_LOSS_DAMPING } else { 1 };
        min_damping.max(1 << self.count_recent_moves(now).min(MAX_DAMPING_EXPONENT))
    }
}

impl Client {
    pub fn collect_subflow_statistics(&self) -> SubflowStatistics {
        let copying = self.engine.sessions.values().filter(|session| !session.routing.copy_delays_ms.is_empty());
        SubflowStatistics { copying_session_count: copying.count(), ..self.subflow_statistics.clone() }
    }

    pub(super) fn handle_session_event(&mut self, now: Instant, key: SessionKey, event: SessionEvent) {
        if self.engine.sessions.get(key).is_some_and(|session| session.is_routing_acknowledged())
            && let Some(circuit) = self.sessions.get_mut(key).and_then(|state| state.moves.planned_from.take())
        {
            self.engine.sessions[key].finish_move(circuit);
        }
        let (Some(session), Some(state)) = (self.engine.sessions.get(key), self.sessions.get_mut(key)) else { return };
        let (preferred, was_copying) = (session.preferred().map(|it| it.circuit), state.copies.is_copying());
        match event {
            SessionEvent::Sample(circuit, rtt) => {
                // Another program's TCP overflows its queue only every 10 to 20 s, which a trial must outlast.
                let path_rtt = self.circuits.get(circuit).map(|it| it.delay);
                if Some(circuit) == preferred && path_rtt.is_none_or(|it| rtt < 2 * it + LONG_QUEUE_DELAY) {
                    state.copies.record_reply();
                }
                let is_overloaded = now < session.get_overload_end();
                if is_overloaded {
                    state.copies.stop_copying();
                }
                // The reply may be the one that a subflow's removal waits for.
                let has_leaving = session.subflows.iter().any(|it| self.is_draining(it.circuit));
                let needs_review = (!is_overloaded && self.record_sample(now, key, circuit, rtt)) || has_leaving;
                if !needs_review && self.sessions[key].copies.is_copying() == was_copying {
                    return;
                }
            }
            SessionEvent::Timeout { circuit, is_masked } => {
                *self
                    .subflow_statistics
                    .late_reply_counts
                    .entry(if is_masked { "copy" } else { "hedge" })
                    .or_default() += 1;
                if !session.is_in_use(now) {
                    // Nothing was waiting for the reply, and idle sessions ask for one only in the burst after a failure.
                } else if session.is_path_overloaded(now) {
                    // Neither a copy nor a ping would pass the queue at that node.
                    return self.wake_session(key, now);
                } else if Some(circuit) == preferred {
                    state.copies.record_timeout(is_masked);
                    let copy_count = if is_masked { session.routing.copy_delays_ms.len() } else { 0 };
                    for subflow in session.subflows.iter().skip(1).take(copy_count) {
                        let count = &mut self.circuits[subflow.circuit].masked_count;
                        *count = count.saturating_add(1);
                    }
                    if is_masked && state.copies.is_copying() {
                        state.review.request_third(now);
                    }
                } else if self.circuits.get(circuit).is_some_and(|it| !it.avoidance.is_running(now)) {
                    let shares_relay = |circuit: CircuitKey| {
                        let mut relays = self.circuits[circuit].path.iter().flat_map(|path| &path.relays);
                        relays.any(|relay| session.routing.relays.contains(relay))
                    };
                    // A relay of the preferred path explains the loss as well, so a disjoint subflow decides if there is one.
                    if !shares_relay(circuit) || session.subflows.iter().all(|it| shares_relay(it.circuit)) {
                        state.moves.shared_loss.set(now + SHARED_LOSS_MEMORY);
                    }
                }
                if let Some(state) = self.circuits.get_mut(circuit) {
                    (state.masked_count, state.late_reply_at) = (0, Some(now));
                }
                if !is_masked {
                    self.check_all_links(now);
                }
            }
            SessionEvent::Stalled { circuit, lane, is_repeated } => {
                let has_timely_alternative = session.subflows.iter().skip(1).any(|it| {
                    let was_late = self.circuits[it.circuit].was_late_within(now, LATENESS_MEMORY);
                    !was_late && !it.is_suspect() && it.answered_at != Instant::ZERO
                });
                if Some(circuit) == preferred
                    && (is_repeated || has_timely_alternative || !state.moves.is_loss_shared(now))
                {
                    state.moves.stalled_lane = Some(lane);
                }
                if let Some(state) = self.circuits.get_mut(circuit) {
                    state.stalled_at = Some(now);
                }
            }
            SessionEvent::Recovered => {}
        }
        self.wake_session(key, now);
    }

    /// Compares the preferred subflow with the first alternative in pairs of samples, because the access link's queue and
    /// losses are part of both. Returns whether the session needs a look.
    fn record_sample(&mut self, now: Instant, key: SessionKey, circuit: CircuitKey, rtt: Duration) -> bool {
        let state = &mut self.sessions[key];
        let ([preferred, alternative, ..], moves) = (self.engine.sessions[key].subflows.as_slice(), &mut state.moves)
        else {
            return false;
        };
        let margin = Duration::from_millis(5) + self.jitter.margin().max(2 * preferred.rtt_deviation());
        let get_limit = |rtt: Duration| rtt * 11 / 10 + margin;
        if circuit == preferred.circuit {
            if rtt > get_limit(moves.alternative_rtt.max(alternative.rtt())) {
                moves.highest_rtt = moves.highest_rtt.max(Some(rtt));
                self.engine.probe_subflow(now, alternative.circuit);
            } else if moves.highest_rtt.is_none() {
                moves.excess_delay = moves
                    .excess_delay
                    .saturating_sub(get_limit(moves.alternative_rtt).saturating_sub(rtt).min(MAX_SAMPLE_EXCESS));
            }
            return false;
        }
        if circuit == alternative.circuit {
            moves.alternative_rtt = rtt;
            let excess = moves.highest_rtt.take().unwrap_or_default().saturating_sub(get_limit(rtt));
            moves.excess_delay += excess.min(MAX_SAMPLE_EXCESS);
        }
        // A suspect preferred subflow, a new one or one that is being left may be waiting for this reply.
        preferred.is_suspect() || !state.copies.is_copying() || moves.excess_delay >= MAX_EXCESS_DELAY
    }

    /// Whether the subflow can take over the session.
    pub(super) fn is_usable(&self, now: Instant, subflow: &Subflow) -> bool {
        let state = &self.circuits[subflow.circuit];
        !subflow.is_suspect() && !self.is_draining(subflow.circuit) && !self.is_link_failing(now, state.link)
    }

    pub(super) fn is_draining(&self, circuit: CircuitKey) -> bool {
        self.circuits.get(circuit).is_none_or(|state| state.is_draining || self.entries.is_retiring(state.link))
    }

    /// Moves the session if there is a reason to, and passes the order on. Returns when to decide again.
    pub(super) fn select_preferred(&mut self, now: Instant, key: SessionKey) -> Instant {
        let Some(current) = self.engine.sessions[key].preferred().map(|it| it.circuit) else { return Instant::NEVER };
        let (next, wake_at) = self.find_successor(now, key);
        if let Some((_, MoveReason::Unanswered | MoveReason::Slower | MoveReason::Stalled(_))) = next {
            // Every session would replace its alternatives through the other two relays.
            let is_explained = self.is_link_silent(self.circuits[current].link);
            let relays = self.get_path(current).filter(|_| !is_explained).map(|path| path.relays.clone());
            let relays = relays.into_iter().flatten();
            relays.for_each(|relay| self.record_symptom(now, &relay, Symptom::Slow));
            self.circuits[current].avoidance.set(now + MOVE_MEMORY);
            // What it still holds would compete with the repetition of the same data.
            self.circuits[current].is_draining |= matches!(next, Some((_, MoveReason::Stalled(Lane::Bulk))));
            self.entries.invalidate_statuses(&self.sessions[key].route.site);
            self.spend_session_token(now, Priority::Urgent);
            let moves = &mut self.sessions[key].moves;
            moves.recent_count = moves.count_recent_moves(now) + 1;
            moves.moved_at = now;
        }
        let mut routing = self.create_routing(now, key, next.map_or(current, |(circuit, _)| circuit));
        let previous = self.engine.sessions[key].routing.order.first().copied();
        if previous != routing.order.first().copied() {
            tracing::debug!(event = "circuit_activated", relays = ?routing.relays, reason = ?next.map(|(_, reason)| reason));
            self.engine.sessions[key].subflows.iter().for_each(|it| self.circuits[it.circuit].masked_count = 0);
            let state = &mut self.sessions[key];
            state.moves = MoveHistory {
                recent_count: state.moves.recent_count,
                moved_at: state.moves.moved_at,
                shared_loss: state.moves.shared_loss,
                planned_from: matches!(next, Some((_, MoveReason::Planned))).then_some(current),
                ..MoveHistory::default()
            };
            if previous.is_some() && !state.moves.is_loss_shared(now) {
                state.copies.stop_copying();
                routing.copy_delays_ms.clear();
            }
            if previous.is_some() {
                let label = next.map_or("lost", |(_, reason)| reason.get_label());
                *self.subflow_statistics.move_counts.entry(label).or_default() += 1;
                self.defer_review(now, key);
            }
            self.request_tick();
            self.engine.set_routing(now, key, routing);
            return now;
        }
        self.engine.set_routing(now, key, routing);
        self.remove_surplus_subflows(now, key);
        wake_at
    }

    /// Uses up the evidence that the preferred subflow has stalled or is slower, whether or not the session can move.
    fn find_faster_subflow(&mut self, now: Instant, key: SessionKey) -> Option<(CircuitKey, MoveReason)> {
        let moves = &mut self.sessions[key].moves;
        let mut alternatives = self.engine.sessions[key].subflows.iter().skip(1).filter(|it| !it.is_suspect());
        let rtt = self.engine.sessions[key].rtt();
        let is_lossless = |it: &&Subflow| {
            let state = &self.circuits[it.circuit];
            state.masked_count >= MAX_MASKED_COUNT << u8::from(state.was_late_within(now, MOVE_MEMORY))
                && !is_clearly_lower(rtt, it.rtt())
        };
        if let Some(subflow) = alternatives.find(is_lossless) {
            return Some((subflow.circuit, MoveReason::Slower));
        }
        let threshold = MAX_EXCESS_DELAY * moves.get_damping(now);
        let reason = moves.stalled_lane.take().map(MoveReason::Stalled);
        let reason = reason.or((moves.excess_delay >= threshold).then_some(MoveReason::Slower))?;
        moves.excess_delay = moves.excess_delay.min(MAX_SAMPLE_EXCESS);
        // A stall may come from the access link, so its moves are spaced like the others.
        let spacing = if matches!(reason, MoveReason::Slower) { threshold } else { threshold.min(MAX_DAMPED_WAIT) };
        if now < (moves.moved_at + spacing).max(self.attempts.get_ready_time(now, Priority::Urgent)) {
            return None;
        }
        // Only the first alternative has been compared.
        let candidate_count = if matches!(reason, MoveReason::Slower) { 1 } else { usize::MAX };
        let mut candidates = self.engine.sessions[key].subflows.iter().skip(1).take(candidate_count);
        candidates.find(|subflow| self.is_usable(now, subflow)).map(|subflow| (subflow.circuit, reason))
    }

    /// Returns the subflow to move to and why, and when to decide again.
    fn find_successor(&mut self, now: Instant, key: SessionKey) -> (Option<(CircuitKey, MoveReason)>, Instant) {
        if let Some(next) = self.find_faster_subflow(now, key) {
            return (Some(next), now);
        }
        let (session, moves) = (&self.engine.sessions[key], &self.sessions[key].moves);
        let (preferred, damping) = (&session.subflows[0], moves.get_damping(now));
        let state = &self.circuits[preferred.circuit];
        let mut alternatives = session.subflows[1..].iter().filter(|subflow| self.is_usable(now, subflow));
        if let SubflowState::Suspect(since) = preferred.state {
            // Even a subflow that is being replaced is better than one that does not answer.
            let Some(next) = alternatives.next().or(session.subflows[1..].iter().find(|it| !it.is_suspect())) else {
                return (None, Instant::NEVER);
            };
            let timeout = preferred.get_timeout().max(MIN_SUSPECT_TIME);
            let move_at = since + (timeout * damping).min(MAX_DAMPED_WAIT).max(timeout);
            // Each suspicion of an intermittent subflow may end before `move_at`.
            let is_intermittent =
                preferred.is_intermittent(now) && preferred.get_overdue_time(now) > 2 * next.get_overdue_time(now);
            let is_bypass = self.circuits[next.circuit].stage_started_at >= since + MIN_BYPASS_DELAY;
            let is_outperformed = (is_intermittent || is_bypass) && !self.is_degraded(now, next);
            if now < move_at && !preferred.is_reported() && !is_outperformed {
                return (None, move_at);
            }
            if next.answered_at >= since {
                return (Some((next.circuit, MoveReason::Unanswered)), now);
            }
            // An idle session's outage has its own time for the probe.
            if session.outage().is_none() {
                self.engine.probe_subflow(now, next.circuit);
            }
            return (None, Instant::NEVER);
        }
        if now < state.move_at && !session.has_undelivered_data() {
            return (None, state.move_at);
        }
        let is_better = |subflow: &&Subflow| {
            let other = &self.circuits[subflow.circuit];
            let is_proven = !other.avoidance.is_running(now)
                && subflow.answered_at != Instant::ZERO
                && !subflow.is_intermittent(now)
                && (!self.is_degraded(now, subflow) || self.is_degraded(now, preferred));
            let is_shorter = is_clearly_lower(other.delay, state.delay)
                && !is_clearly_lower(preferred.rtt() + self.jitter.margin(), subflow.rtt())
                && (now - moves.moved_at > STATUS_DELAY || is_clearly_lower(subflow.rtt(), preferred.rtt()));
            let avoids_relay = |relay| other.path.as_ref().is_some_and(|path| !path.relays.contains(relay));
            let is_relief = state.avoidance.is_running(now)
                && state.shedding_relay.as_ref().is_some_and(avoids_relay)
                && !is_clearly_lower(state.delay, other.delay);
            self.is_draining(preferred.circuit) || (is_proven && (is_shorter || is_relief))
        };
        let mut candidates = alternatives.filter(is_better).peekable();
        // No event tells that a transfer has slowed or ended.
        let retry_at = candidates.peek().map_or(Instant::NEVER, |_| now + LONG_RTT);
        match candidates
            .find(|it| self.is_draining(preferred.circuit) || !self.is_move_too_costly(now, key, it))
            .map(|it| (it.circuit, now - it.answered_at <= MAX_ANSWER_AGE + it.get_timeout()))
        {
            // Nothing watches the entry link of an idle alternative.
            Some((circuit, false)) if !self.is_draining(preferred.circuit) => {
                self.engine.probe_subflow(now, circuit);
                (None, now + MAX_ANSWER_AGE)
            }
            Some((circuit, _)) => (Some((circuit, MoveReason::Planned)), Instant::NEVER),
            None => (None, retry_at),
        }
    }

    /// Whether a planned move to `next` would restart a healthy transfer on a long path, for a small part of its RTT.
    fn is_move_too_costly(&self, now: Instant, key: SessionKey, next: &Subflow) -> bool {
        let session = &self.engine.sessions[key];
        let (state, rtt) = (&self.circuits[session.subflows[0].circuit], next.rtt());
        // The expected delays include the entry link's lowest RTT, which a handover leaves far too low.
        let saved_delay = state.delay.saturating_sub(self.circuits[next.circuit].delay);
        rtt >= LONG_RTT
            && session.throughput.is_transfer_healthy(now, session.rtt())
            && !is_clearly_lower(rtt, rtt + saved_delay)
            && !state.shedding_relay.as_ref().is_some_and(|relay| self.may_limit_rate(relay))
    }

    /// Whether the status of `relay` is unknown, or shows loss or a high load.
    fn may_limit_rate(&self, relay: &Name) -> bool {
        self.statuses.get(relay.as_str()).is_none_or(|status| {
            let StatusBody::Relay(body) = &status.body else { return true };
            status.load_percent >= HIGH_LOAD_PERCENT
                || body.impairment.loss_permille > 0
                || body.impairment.saturated_kbit_s.is_some()
        })
    }

    /// Puts the alternative first that shares the fewest relays with `preferred`, and among those the shortest.
    fn create_routing(&self, now: Instant, key: SessionKey, preferred: CircuitKey) -> Routing {
        let relays = self.get_path(preferred).map(|path| path.relays.to_vec()).unwrap_or_default();
        let mut subflows: Vec<_> = self.engine.sessions[key].subflows.iter().collect();
        subflows.sort_by_key(|subflow| {
            let state = &self.circuits[subflow.circuit];
            let shared_count = state.path.iter().flat_map(|path| &path.relays).filter(|it| relays.contains(it)).count();
            let is_leaving = self.is_draining(subflow.circuit) || self.is_link_silent(state.link);
            let (is_degraded, is_avoided) = (self.is_degraded(now, subflow), state.avoidance.is_running(now));
            (subflow.circuit != preferred, is_leaving, is_degraded, is_avoided, shared_count, state.delay, subflow.id)
        });
        // A copy on a much longer path would arrive after the retransmission.
        let max_rtt = 2 * subflows[0].rtt() + Duration::from_millis(100);
        let is_copying = self.sessions[key].copies.is_copying();
        let copy_count = subflows[1..].iter().take_while(|it| is_copying && it.rtt() <= max_rtt).count();
        let are_all_lossy =
            subflows[..=copy_count].iter().all(|it| self.circuits[it.circuit].was_late_within(now, MOVE_MEMORY));
        let delays_ms = if are_all_lossy { SPACED_COPY_DELAYS_MS } else { COPY_DELAYS_MS };
        let copy_delays_ms = delays_ms.into_iter().take(copy_count).collect();
        Routing {
            order: subflows.iter().take(MAX_SUBFLOW_COUNT).map(|subflow| subflow.id).collect(),
            copy_delays_ms,
            margin_ms: self.jitter.margin().as_millis() as u16,
            relays,
        }
    }

    /// Whether `candidate` would carry the session through a failure that takes all of `subflows`, or its copies.
    pub(super) fn is_useful_third(&self, key: SessionKey, candidate: &weir_directory::path::Path) -> bool {
        let mut paths: Vec<_> = (0..2).filter_map(|index| self.get_subflow_path(key, index)).collect();
        let has_own_entry = paths.iter().all(|path| path.relays[0] != candidate.relays[0]);
        let (relays, regions) = find_common_points(&self.directory, &paths);
        paths.push(candidate);
        let (remaining_relays, remaining_regions) = find_common_points(&self.directory, &paths);
        (remaining_relays.len(), remaining_regions.len()) < (relays.len(), regions.len())
            || (has_own_entry && self.sessions[key].review.needs_third)
    }

    /// Destroys one subflow that the session has no use for, once the connector has left it too.
    fn remove_surplus_subflows(&mut self, now: Instant, key: SessionKey) {
        let session = &self.engine.sessions[key];
        if session.outage().is_some()
            || !session.preferred().is_some_and(|it| self.is_usable(now, it) && it.answered_at != Instant::ZERO)
        {
            return;
        }
        let is_surplus = |&(index, subflow): &(usize, &Subflow)| {
            let is_needed = match index {
                1 => true,
                2 => self.get_path(subflow.circuit).is_some_and(|path| self.is_useful_third(key, path)),
                _ => false,
            };
            // A new subflow may become the preferred one when it first answers.
            let is_needed = is_needed || (subflow.answered_at == Instant::ZERO && !subflow.is_suspect());
            let is_silent = self.is_link_silent(self.circuits[subflow.circuit].link);
            // A teardown that overtook the `Routing` would look like a break to the connector.
            let is_left = session.is_routing_acknowledged() || subflow.answered_at == Instant::ZERO || is_silent;
            (!is_needed || is_silent || self.is_draining(subflow.circuit) || !self.config.standby_circuits)
                && subflow.is_released()
                && is_left
        };
        if let Some((index, subflow)) = session.subflows.iter().enumerate().skip(1).find(is_surplus) {
            let circuit = subflow.circuit;
            // The teardown cannot cross a silent link, and the connector would count on the subflow in its next outage.
            let is_silent = self.is_link_silent(self.circuits[circuit].link);
            if is_silent {
                self.engine.schedule_flush(now, key, now);
            }
            // If that link revives, `Finished` could overtake the `Routing`, and say that the client has given up.
            self.remove_circuit(now, circuit, if is_silent { Reason::ClientLinkSilent } else { Reason::Finished });
            if index == 1 {
                self.defer_review(now, key);
            }
            self.wake_session(key, now);
        } else if !session.is_routing_acknowledged()
            && session.subflows[1..].iter().any(|it| it.is_released() && self.is_draining(it.circuit))
        {
            // An idle session would not send its `Routing` before the relay's `drain_timeout`.
            self.engine.probe_subflow(now, session.subflows[0].circuit);
        }
    }
}
