//! Decides when a session leaves its preferred subflow, and how it orders the others. It reads only [`Condition`]s.
//!
//! Keystrokes do not wait for a move, because hedges and copies carry them. A move can therefore wait for clear
//! evidence, and each recent one doubles the evidence that the next needs. See `journal/subflows.md`.

use std::time::Duration;

use weir_directory::path::is_clearly_lower;

use super::{
    condition::{Condition, get_far_limit},
    copies::CopyPolicy,
};
use crate::{
    Instant,
    client::health::LONG_LIFETIME,
    endpoint::{CircuitKey, MAX_SUBFLOW_COUNT},
    time::Timer,
    wire::{Lane, Routing},
};

/// All subflows must have been suspect for this long before a build is started to bypass them.
pub(in crate::client) const MIN_BYPASS_DELAY: Duration = Duration::from_millis(200);
/// Covers a TCP retransmission. A suspect subflow gets at least this long, and one reply counts at most this late.
const LOSS_DELAY: Duration = Duration::from_millis(250);
/// The session moves when its replies have together been as late as after this many losses.
const MAX_LOSS_COUNT: u32 = 2;
/// After a late reply on an alternative, late replies and stalls are taken for losses of the access link for this long.
pub(super) const SHARED_LOSS_MEMORY: Duration = Duration::from_secs(20);
const SHARED_LOSS_DAMPING: u32 = 4;
const MAX_DAMPING_EXPONENT: u32 = 4;
/// Damping postpones no move by more than this while a transfer waits, because a second fault needs time too. A planned
/// move needs an answer that is no older.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// While the alternative has a queue too, a move waits for this many times `MAX_WAIT`. TCP is probably repairing that
/// queue's losses, and a move would add a first flight and a repeated window to it.
const SHARED_QUEUE_DAMPING: u32 = 3;
const COPY_DELAYS_MS: [u8; 2] = [0, 25];
/// A burst of loss on the access link takes all copies that leave together.
const SPACED_COPY_DELAYS_MS: [u8; 2] = [20, 55];
/// The session moves to an alternative that has carried copies through this many late replies without one of its own.
/// On a lossy access link that happens by chance, so one that has been late before needs twice as many.
const MAX_MASKED_COUNT: u8 = 4;
/// A move costs a transfer about ten round trips of slow start, which is seconds from this RTT on.
const LONG_RTT: Duration = Duration::from_millis(400);
/// A transfer's acknowledgements double the preferred subflow's packets, and so its share of the access link's losses.
const TRANSFER_MASKED_FACTOR: u8 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum MoveReason {
    Unanswered,
    Slower,
    Stalled(Lane),
    /// A relay is draining or overloaded, or another path is shorter.
    Planned,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Decision {
    Move(CircuitKey, MoveReason),
    /// The move waits for an answer on this subflow, and is decided again at the given time at the latest.
    Probe(CircuitKey, Instant),
    StayUntil(Instant),
}

/// What bears on a move apart from the subflows.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Circumstances {
    /// When the client's budget allows a move.
    pub ready_at: Instant,
    pub margin: Duration,
    pub is_interrupted: bool,
    pub has_undelivered_data: bool,
    /// A healthy transfer runs, and no relay that limits its rate has asked it to leave.
    pub has_good_transfer: bool,
    /// When a running transfer, which only the preferred subflow carries, last delivered bytes.
    pub bulk_delivered_at: Option<Instant>,
    /// That transfer's rate is near its peak, which a relay that has started to lose packets would not allow.
    pub is_transfer_steady: bool,
    /// A transfer or a stream such as video keeps a paced lane in use.
    pub has_paced_flow: bool,
}

impl Circumstances {
    /// Returns `bulk_delivered_at` if a move would cost that transfer seconds. Its progress shows that `preferred` works,
    /// so a late reply is then a lost packet, which a hedge or a copy has already replaced.
    fn get_costly_progress_time(&self, preferred: &Condition<'_>, is_loss_shared: bool) -> Option<Instant> {
        self.bulk_delivered_at.filter(|_| preferred.rtt >= LONG_RTT && (self.is_transfer_steady || is_loss_shared))
    }
}

/// The evidence against the preferred subflow.
#[derive(Debug, Default)]
struct Evidence {
    /// A cumulative sum of how much later its replies are than the alternative's.
    excess_delay: Duration,
    /// Its highest RTT since the alternative's last sample, and that sample.
    highest_rtt: Option<Duration>,
    alternative_rtt: Duration,
    stalled_lane: Option<Lane>,
    /// The first of the recent stalls that a shared queue has explained.
    excused_at: Instant,
}

#[derive(Debug, Default)]
pub(in crate::client) struct MovePolicy {
    recent_count: u32,
    moved_at: Instant,
    /// While it runs, late replies are taken for losses of the access link.
    shared_loss: Timer,
    evidence: Evidence,
    pub(super) copies: CopyPolicy,
    /// The subflow that still worked when the session left it, until the connector has acknowledged the move.
    pub(super) planned_from: Option<CircuitKey>,
}

impl MovePolicy {
    pub fn is_copying(&self) -> bool {
        self.copies.is_copying()
    }

    fn count_recent_moves(&self, now: Instant) -> u32 {
        if now - self.moved_at > LONG_LIFETIME { 0 } else { self.recent_count }
    }

    fn get_damping(&self, now: Instant) -> u32 {
        let min_damping = if self.shared_loss.is_running(now) { SHARED_LOSS_DAMPING } else { 1 };
        min_damping.max(1 << self.count_recent_moves(now).min(MAX_DAMPING_EXPONENT))
    }

    /// Samples are compared in pairs, because the access link's queue and losses are part of both. `noise` is how much
    /// they differ by chance. Returns whether the first alternative must be probed for the other half of a pair.
    pub(super) fn record_preferred_sample(
        &mut self,
        rtt: Duration,
        alternative_rtt: Duration,
        noise: Duration,
    ) -> bool {
        let evidence = &mut self.evidence;
        let is_late = rtt > get_rtt_limit(evidence.alternative_rtt.max(alternative_rtt), noise);
        if is_late {
            evidence.highest_rtt = evidence.highest_rtt.max(Some(rtt));
        } else if evidence.highest_rtt.is_none() {
            let slack = get_rtt_limit(evidence.alternative_rtt, noise).saturating_sub(rtt);
            evidence.excess_delay = evidence.excess_delay.saturating_sub(slack.min(LOSS_DELAY));
        }
        is_late
    }

    pub(super) fn record_alternative_sample(&mut self, rtt: Duration, noise: Duration) {
        let excess = self.evidence.highest_rtt.take().unwrap_or_default().saturating_sub(get_rtt_limit(rtt, noise));
        self.evidence.alternative_rtt = rtt;
        self.evidence.excess_delay += excess.min(LOSS_DELAY);
    }

    pub(super) fn has_excess_delay(&self) -> bool {
        self.evidence.excess_delay >= MAX_LOSS_COUNT * LOSS_DELAY
    }

    /// The reply of `late`, which is not the preferred one of `subflows`, is overdue.
    pub(super) fn record_late_alternative(&mut self, now: Instant, subflows: &[Condition<'_>], late: &Condition<'_>) {
        let shares_relay = |it: &Condition<'_>| it.relays.iter().any(|relay| subflows[0].relays.contains(relay));
        // A relay of the preferred path explains the loss as well, so a disjoint subflow decides if there is one.
        if !late.history.avoidance.is_running(now) && (!shares_relay(late) || subflows.iter().all(shares_relay)) {
            self.shared_loss.set(now + SHARED_LOSS_MEMORY);
        }
    }

    /// `lane` has stalled on the first of `subflows`.
    pub(super) fn record_stall(&mut self, now: Instant, subflows: &[Condition<'_>], lane: Lane, is_repeated: bool) {
        let is_timely =
            |it: &Condition<'_>| !it.history.lateness.is_running(now) && !it.is_suspect() && it.has_answered();
        if subflows.get(1).is_some_and(|it| it.is_queued) {
            if now - self.evidence.excused_at > SHARED_LOSS_MEMORY {
                self.evidence.excused_at = now;
            }
            if now - self.evidence.excused_at < SHARED_QUEUE_DAMPING * MAX_WAIT {
                return;
            }
        }
        if is_repeated || subflows[1..].iter().any(is_timely) || !self.shared_loss.is_running(now) {
            self.evidence.stalled_lane = Some(lane);
        }
    }

    /// The session has another preferred subflow. Without a `reason`, the previous one was lost.
    pub(super) fn record_move(&mut self, now: Instant, previous: CircuitKey, reason: Option<MoveReason>) {
        let is_planned = reason == Some(MoveReason::Planned);
        (self.evidence, self.planned_from) = (Evidence::default(), is_planned.then_some(previous));
        if reason.is_some() && !is_planned {
            (self.recent_count, self.moved_at) = (self.count_recent_moves(now) + 1, now);
        }
        if !self.shared_loss.is_running(now) {
            self.copies.stop_copying();
        }
    }

    /// `subflows` starts with the preferred one.
    pub(super) fn decide_move(&mut self, now: Instant, subflows: &[Condition<'_>], context: Circumstances) -> Decision {
        let (preferred, alternatives) = (&subflows[0], &subflows[1..]);
        match preferred.suspect_since {
            _ if let Some(decision) = self.leave_slower(now, preferred, alternatives, context) => decision,
            Some(since) => self.leave_suspect(now, since, subflows, context),
            None if now < preferred.move_at && !context.has_undelivered_data => Decision::StayUntil(preferred.move_at),
            None => plan_move(now, preferred, alternatives, context),
        }
    }

    /// Uses up the evidence that the preferred subflow has stalled or is slower, whether or not the session can move.
    fn leave_slower(
        &mut self,
        now: Instant,
        preferred: &Condition<'_>,
        alternatives: &[Condition<'_>],
        context: Circumstances,
    ) -> Option<Decision> {
        // A move cannot escape the access link's losses, and restarts a flow on a link that knows nothing of them.
        let is_futile = self.shared_loss.is_running(now) && context.has_paced_flow;
        let is_costly = context.get_costly_progress_time(preferred, self.shared_loss.is_running(now)).is_some();
        let factor = if is_futile || is_costly { TRANSFER_MASKED_FACTOR } else { 1 };
        let is_lossless = |it: &&Condition<'_>| {
            it.history.masked_count >= (factor * MAX_MASKED_COUNT) << u8::from(it.history.loss.is_running(now))
                && !it.is_suspect()
                && !is_clearly_lower(preferred.rtt, it.rtt)
        };
        if let Some(next) = alternatives.iter().find(is_lossless) {
            return Some(Decision::Move(next.circuit, MoveReason::Slower));
        }
        let threshold = MAX_LOSS_COUNT * LOSS_DELAY * self.get_damping(now);
        // A stall may come from the access link, so its moves are spaced too. Only the first alternative has been compared.
        let (reason, spacing, candidate_count) = match self.evidence.stalled_lane.take() {
            Some(lane) => (MoveReason::Stalled(lane), threshold.min(MAX_WAIT), usize::MAX),
            None if self.evidence.excess_delay >= threshold * if is_futile { factor.into() } else { 1 } => {
                (MoveReason::Slower, threshold, 1)
            }
            None => return None,
        };
        self.evidence.excess_delay = self.evidence.excess_delay.min(LOSS_DELAY);
        let next = alternatives.iter().take(candidate_count).find(|it| it.is_usable())?;
        (now >= (self.moved_at + spacing).max(context.ready_at)).then_some(Decision::Move(next.circuit, reason))
    }

    fn leave_suspect(
        &self,
        now: Instant,
        since: Instant,
        subflows: &[Condition<'_>],
        context: Circumstances,
    ) -> Decision {
        // Even a subflow that is being replaced is better than one that does not answer.
        let (preferred, working) = (&subflows[0], subflows[1..].iter().filter(|it| !it.is_suspect()));
        let Some(next) = working.min_by_key(|it| !it.is_usable()) else { return Decision::StayUntil(Instant::NEVER) };
        let timeout = preferred.timeout.max(LOSS_DELAY);
        let is_queued = next.is_queued;
        let wait =
            if is_queued { SHARED_QUEUE_DAMPING * MAX_WAIT } else { (timeout * self.get_damping(now)).min(MAX_WAIT) };
        let progress_at = context.get_costly_progress_time(preferred, self.shared_loss.is_running(now));
        let move_at = progress_at.map_or(since, |time| since.max(time + preferred.rtt)) + wait.max(timeout);
        // Each suspicion of an intermittent subflow may end before `move_at`.
        let is_intermittent =
            progress_at.is_none() && preferred.is_intermittent() && preferred.overdue_time > 2 * next.overdue_time;
        let is_outperformed = (is_intermittent || (progress_at.is_none() && next.built_at >= since + MIN_BYPASS_DELAY))
            && !next.is_degraded()
            && !is_queued;
        if now < move_at && !preferred.is_reported && !is_outperformed {
            Decision::StayUntil(move_at)
        } else if next.answered_at >= since {
            Decision::Move(next.circuit, MoveReason::Unanswered)
        } else if context.is_interrupted {
            // An idle session's outage has its own time for the probe.
            Decision::StayUntil(Instant::NEVER)
        } else {
            Decision::Probe(next.circuit, Instant::NEVER)
        }
    }

    /// Puts the alternative first that shares the fewest relays with `preferred`, and among those the shortest.
    pub(super) fn create_routing(
        &self,
        now: Instant,
        mut subflows: Vec<Condition<'_>>,
        preferred: CircuitKey,
    ) -> Routing {
        let relays = subflows.iter().find(|it| it.circuit == preferred).map_or(&[][..], |it| it.relays);
        subflows.sort_by_key(|it| {
            let shared_count = it.relays.iter().filter(|relay| relays.contains(relay)).count();
            let (is_leaving, is_avoided) = (it.is_draining || it.is_link_silent, it.history.avoidance.is_running(now));
            (it.circuit != preferred, is_leaving, it.is_degraded(), is_avoided, shared_count, it.delay, it.id)
        });
        // A copy on a much longer path would arrive after the retransmission.
        let max_rtt = get_far_limit(subflows[0].rtt);
        let copy_count = subflows[1..].iter().take_while(|it| self.is_copying() && it.rtt <= max_rtt).count();
        let are_all_lossy = subflows[..=copy_count].iter().all(|it| it.history.loss.is_running(now));
        let delays_ms = if are_all_lossy { SPACED_COPY_DELAYS_MS } else { COPY_DELAYS_MS };
        Routing {
            order: subflows.iter().take(MAX_SUBFLOW_COUNT).map(|it| it.id).collect(),
            copy_delays_ms: delays_ms.into_iter().take(copy_count).collect(),
            relays: relays.to_vec(),
            ..Routing::default()
        }
    }
}

fn get_rtt_limit(rtt: Duration, noise: Duration) -> Duration {
    rtt * 11 / 10 + Duration::from_millis(5) + noise
}

/// Decides whether a subflow that works is left for a shorter path, or because a relay has asked.
fn plan_move(
    now: Instant,
    preferred: &Condition<'_>,
    alternatives: &[Condition<'_>],
    context: Circumstances,
) -> Decision {
    let mut usable = alternatives.iter().filter(|it| it.is_usable());
    if preferred.is_draining {
        let decision = usable.next().map(|next| Decision::Move(next.circuit, MoveReason::Planned));
        return decision.unwrap_or(Decision::StayUntil(Instant::NEVER));
    }
    let is_better = |it: &&Condition<'_>| {
        let is_proven = it.has_answered()
            && !it.history.avoidance.is_running(now)
            && !it.is_intermittent()
            && (!it.is_slow || preferred.is_degraded());
        let is_shorter =
            is_clearly_lower(it.delay, preferred.delay) && !is_clearly_lower(preferred.rtt + context.margin, it.rtt);
        let is_relief = preferred.history.get_shedding_relay(now).is_some_and(|relay| !it.relays.contains(relay))
            && !is_clearly_lower(preferred.delay, it.delay);
        is_proven && (is_shorter || is_relief)
    };
    // The expected delays include the entry link's lowest RTT, which a handover leaves far too low.
    let is_worth_restart = |it: &&Condition<'_>| {
        let saved_delay = preferred.delay.saturating_sub(it.delay);
        !context.has_good_transfer || it.rtt < LONG_RTT || is_clearly_lower(it.rtt, it.rtt + saved_delay)
    };
    let mut candidates = usable.filter(is_better).peekable();
    // No event tells that a transfer has slowed or ended.
    let retry_at = candidates.peek().map_or(Instant::NEVER, |_| now + LONG_RTT);
    match candidates.find(is_worth_restart) {
        // Nothing watches the entry link of an idle alternative.
        Some(next) if now - next.answered_at > MAX_WAIT + next.timeout => Decision::Probe(next.circuit, now + MAX_WAIT),
        Some(next) => Decision::Move(next.circuit, MoveReason::Planned),
        None => Decision::StayUntil(retry_at),
    }
}

#[cfg(test)]
mod tests {
    use slotmap::KeyData;

    use super::*;
    use crate::client::{health::tests::parse_name, moves::condition::History};

    const NOW: Instant = Instant::from_micros(1_000_000_000);
    const RTT: Duration = Duration::from_millis(20);
    const STAY: Decision = Decision::StayUntil(Instant::NEVER);

    /// Both subflows are healthy and equally long.
    fn create_subflows<'a>(histories: [&'a History; 2]) -> [Condition<'a>; 2] {
        [0, 1].map(|id| Condition {
            circuit: KeyData::from_ffi(id.into()).into(),
            id,
            relays: &[],
            history: histories[id as usize],
            delay: RTT,
            rtt: RTT,
            timeout: 3 * RTT,
            overdue_time: Duration::ZERO,
            suspect_since: None,
            answered_at: NOW,
            built_at: Instant::ZERO,
            move_at: Instant::ZERO,
            is_reported: false,
            is_draining: false,
            is_slow: false,
            is_queued: false,
            is_link_failing: false,
            is_link_silent: false,
        })
    }

    #[test]
    fn each_recent_move_doubles_the_wait_for_a_suspect_subflow_up_to_a_limit() {
        let (history, mut policy) = (History::default(), MovePolicy::default());
        let mut subflows = create_subflows([&history; 2]);
        subflows[0].suspect_since = Some(NOW);
        for wait_ms in [250, 500, 1000, 1000] {
            let move_at = NOW + Duration::from_millis(wait_ms);
            assert_eq!(policy.decide_move(NOW, &subflows, Circumstances::default()), Decision::StayUntil(move_at));
            let expected = Decision::Move(subflows[1].circuit, MoveReason::Unanswered);
            assert_eq!(policy.decide_move(move_at, &subflows, Circumstances::default()), expected);
            policy.record_move(NOW, subflows[0].circuit, Some(MoveReason::Unanswered));
        }
    }

    #[test]
    fn late_replies_move_a_session_only_if_the_alternative_is_faster_by_more_than_the_noise() {
        let (history, late_rtt) = (History::default(), Duration::from_millis(600));
        let subflows = create_subflows([&history; 2]);
        let expected = Decision::Move(subflows[1].circuit, MoveReason::Slower);
        for (alternative_rtt, noise, expected) in
            [(RTT, Duration::ZERO, expected), (late_rtt, Duration::ZERO, STAY), (RTT, late_rtt, STAY)]
        {
            let mut policy = MovePolicy::default();
            for _ in 0..MAX_LOSS_COUNT {
                assert_eq!(policy.decide_move(NOW, &subflows, Circumstances::default()), STAY);
                policy.record_preferred_sample(late_rtt, RTT, noise);
                policy.record_alternative_sample(alternative_rtt, noise);
            }
            assert_eq!(policy.decide_move(NOW, &subflows, Circumstances::default()), expected);
        }
    }

    #[test]
    fn a_stall_moves_nothing_while_the_budget_is_spent() {
        let (history, mut policy) = (History::default(), MovePolicy::default());
        let subflows = create_subflows([&history; 2]);
        let expected = Decision::Move(subflows[1].circuit, MoveReason::Stalled(Lane::Bulk));
        for (ready_at, expected) in [(NOW + RTT, STAY), (NOW, expected)] {
            policy.record_stall(NOW, &subflows, Lane::Bulk, false);
            assert_eq!(policy.decide_move(NOW, &subflows, Circumstances { ready_at, ..Default::default() }), expected);
        }
    }

    #[test]
    fn a_request_to_leave_moves_no_session_to_a_slow_subflow() {
        let (mut shed, history) = (History::default(), History::default());
        shed.shedding_relay = Some(parse_name("a1"));
        shed.avoidance.set(Instant::NEVER);
        let mut subflows = create_subflows([&shed, &history]);
        for (is_slow, expected) in [(true, STAY), (false, Decision::Move(subflows[1].circuit, MoveReason::Planned))] {
            subflows[1].is_slow = is_slow;
            assert_eq!(MovePolicy::default().decide_move(NOW, &subflows, Circumstances::default()), expected);
        }
    }
}
