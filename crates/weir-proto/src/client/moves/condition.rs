//! What the client knows of one subflow, as a value that the move policy and the planner decide from.
//!
//! A lossy or stuttering relay ends each suspicion with a late reply, so a subflow's present state says little about it.
//! See `journal/bugs/failover-73.md`.

use std::time::Duration;

use weir_directory::Name;

use crate::{Instant, client::health::LONG_LIFETIME, endpoint::CircuitKey, time::Timer};

/// Beyond one RTT, this is more than a single TCP timeout causes.
const MAX_OVERDUE_TIME: Duration = Duration::from_millis(300);
/// How much more than twice a delay is another order of delay.
const FAR_MARGIN: Duration = Duration::from_millis(100);
/// How long a stall or a late reply counts as the subflow's present condition.
const LATENESS_MEMORY: Duration = Duration::from_secs(2);

/// Returns the delay above which something is far slower than `expected`.
pub(in crate::client) fn get_far_limit(expected: Duration) -> Duration {
    2 * expected + FAR_MARGIN
}

/// The events on one circuit that outlast its present state.
#[derive(Debug, Clone, Default)]
pub(in crate::client) struct History {
    /// The session does not return to this subflow for a shorter path while it runs.
    pub avoidance: Timer,
    /// The relay on the path that is overloaded, and has asked the circuit to leave.
    pub shedding_relay: Option<Name>,
    /// The preferred subflow's late replies for which this one has carried copies, since its own last.
    pub masked_count: u8,
    /// Both run after a late reply.
    pub lateness: Timer,
    pub loss: Timer,
    /// Runs after a transfer has stalled.
    pub stall: Timer,
}

impl History {
    pub fn record_late_reply(&mut self, now: Instant) {
        self.masked_count = 0;
        self.lateness.set(now + LATENESS_MEMORY);
        self.loss.set(now + LONG_LIFETIME);
    }

    pub fn record_stall(&mut self, now: Instant) {
        self.stall.set(now + LATENESS_MEMORY);
    }

    /// Returns the relay whose request to leave still stands.
    pub fn get_shedding_relay(&self, now: Instant) -> Option<&Name> {
        self.shedding_relay.as_ref().filter(|_| self.avoidance.is_running(now))
    }
}

#[derive(Debug, Clone)]
pub(in crate::client) struct Condition<'a> {
    pub circuit: CircuitKey,
    pub id: u32,
    pub relays: &'a [Name],
    pub history: &'a History,
    /// The expected RTT with the delay that statuses announce, and the measured one.
    pub delay: Duration,
    pub rtt: Duration,
    /// How long after a message its reply is overdue.
    pub timeout: Duration,
    /// The decaying sum of the earlier periods of suspicion.
    pub overdue_time: Duration,
    pub suspect_since: Option<Instant>,
    pub answered_at: Instant,
    pub built_at: Instant,
    /// An idle session stays until then, so that a relay's sessions do not all move at once.
    pub move_at: Instant,
    pub is_reported: bool,
    pub is_draining: bool,
    /// It has stalled a transfer, or is far slower than its path should be.
    pub is_slow: bool,
    /// Its latest reply has met a long queue.
    pub is_queued: bool,
    pub is_link_failing: bool,
    pub is_link_silent: bool,
}

/// Whether replies have been overdue for longer than one lost packet explains.
pub(super) fn exceeds_one_loss(overdue_time: Duration, rtt: Duration) -> bool {
    overdue_time > MAX_OVERDUE_TIME + rtt
}

impl Condition<'_> {
    pub fn is_suspect(&self) -> bool {
        self.suspect_since.is_some()
    }

    pub fn has_answered(&self) -> bool {
        self.answered_at != Instant::ZERO
    }

    /// Whether the subflow can take over the session.
    pub fn is_usable(&self) -> bool {
        !self.is_suspect() && !self.is_draining && !self.is_link_failing
    }

    pub fn is_intermittent(&self) -> bool {
        exceeds_one_loss(self.overdue_time, self.rtt)
    }

    fn is_unresponsive(&self, now: Instant) -> bool {
        self.suspect_since.is_some_and(|since| exceeds_one_loss(now - since, self.rtt))
    }

    pub fn is_degraded(&self) -> bool {
        self.is_slow || self.is_intermittent()
    }
}

/// Whether there is a degraded subflow and no healthy one. A queue at the site's link or at a CPU slows all subflows, and
/// builds would only add to it, so one must also fail to answer.
pub(super) fn are_all_degraded(now: Instant, subflows: &[Condition<'_>]) -> bool {
    subflows.iter().any(|it| it.is_intermittent() || it.is_unresponsive(now))
        && subflows.iter().any(Condition::is_degraded)
        && subflows.iter().all(|it| it.is_degraded() || it.is_unresponsive(now))
}
