//! When a session that has no working subflow is given up. Both ends decide by this one rule: it is held while a path
//! may exist, up to the roaming timeout, and ends at `RESUME_TIMEOUT` on evidence that none does.

use std::time::Duration;

use weir_directory::{AdmissionError, Name};

use super::Session;
use crate::{
    Instant,
    wire::{HOP_COUNT, Lane, Reason, Teardown},
};

/// Counted from the failure, not from its detection. The rest of the promised 5 s covers timers and the teardown's trip.
pub(crate) const RESUME_TIMEOUT: Duration = Duration::from_millis(4500);
/// The time that a client needs to dial and build again, which takes 7 round trips, over a satellite link.
pub(crate) const RECONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// Dialing and building take 7 round trips, and a proxy adds up to 3.
pub(crate) const REDIAL_ROUND_TRIPS: u32 = 10;
/// A killed process closes its sockets only after its memory is freed, which takes this long on a busy host.
pub(crate) const MIN_DETECTION_DELAY: Duration = Duration::from_millis(400);
/// Heartbeats find a silent link within this time. A teardown that claims more cannot shorten the hold further.
pub(crate) const MAX_DETECTION_DELAY: Duration = Duration::from_millis(3200);

/// A subflow that is lost this soon after the deadline has probably failed with the others.
const LATE_TEARDOWN_DELAY: Duration = Duration::from_millis(1500);

/// How long a report of a failure counts. It outlasts the deadline, and one that has waited for a client to return
/// expires within the `RECONNECT_TIMEOUT` that follows. A failure that lasts is reported again to each build.
pub(crate) const EVIDENCE_LIFETIME: Duration = Duration::from_secs(7);
/// No heartbeat times out sooner, so a teardown with less silence reports a closed connection, as after a crash.
const MIN_LINK_SILENCE: Duration = Duration::from_millis(1700);
/// Ends early enough for the report of the failure to count as evidence then.
const MAX_DEGRADED_HOLD: Duration = Duration::from_millis(6500);
/// For a session without streams. Its client may have lost an `Open` or an `End`, and need a dial and two builds to
/// repeat it.
pub(crate) const MAX_IDLE_HOLD: Duration = Duration::from_secs(20);
/// The tag of a status extension. The connector has just lost a link with circuits, and still holds their sessions.
pub(crate) const SURVIVAL_EXTENSION: u16 = 16;
/// The last hop is the connector.
pub(crate) const PATH_RELAY_COUNT: usize = HOP_COUNT - 1;

/// A period in which no subflow is known to work.
#[derive(Debug, Clone)]
pub(crate) struct Outage {
    pub cause: Teardown,
    pub failed_at: Instant,
    /// A reply to a message that was sent from this time on ends the outage.
    pub noticed_at: Instant,
    /// When this end reported the streams as interrupted.
    pub reported_at: Instant,
    /// How long the session is held even on evidence that no path exists.
    pub hold: Duration,
    /// The last time without such evidence.
    pub path_expected_at: Instant,
    /// Connector only: the client's side has closed a circuit or its link, or the client had no path at its deadline.
    pub is_abandoned: bool,
    /// Connector only: a client that was awake when several relays failed is back by this time, or is gone too.
    pub return_deadline: Instant,
}

/// Dates the failure that a teardown reports. `silence` comes from a relay, so it counts only within bounds, and only
/// as far as this end has no reply to a later message.
pub(super) fn estimate_failure_time(now: Instant, silence: Duration, answered_at: Instant) -> Instant {
    (now - silence.clamp(MIN_DETECTION_DELAY, MAX_DETECTION_DELAY)).max(answered_at)
}

/// Returns the hold for a silence that this end has measured itself. Behind a long queue it is noticed later than
/// `MAX_DETECTION_DELAY`, which must not postpone the reset.
pub(crate) fn get_hold_after_silence(silence: Duration) -> Duration {
    RESUME_TIMEOUT - silence.saturating_sub(MAX_DETECTION_DELAY).min(Duration::from_millis(1100))
}

/// Whether the `working` relays suffice for a path. `failed_links` has the reporter, if known, and the relay that it
/// has lost. Those between working relays count as one failure, since a relay that cannot hear reports every neighbor.
pub(crate) fn has_enough_relays<'a>(
    working: &[&Name],
    mut failed_links: impl Iterator<Item = (Option<&'a Name>, &'a Name)>,
) -> bool {
    let is_unexplained = |(reporter, relay): (Option<&Name>, _)| {
        working.contains(&relay) && reporter.is_none_or(|name| working.contains(&name))
    };
    working.len() > PATH_RELAY_COUNT || (working.len() == PATH_RELAY_COUNT && !failed_links.any(is_unexplained))
}

impl Session {
    /// Whether an application at either end waits for the session, if only for a stream's `End`.
    pub fn is_awaited(&self, now: Instant) -> bool {
        !self.streams.is_empty()
            || self.is_in_use(now)
            || (self.outage.is_some() && !self.is_acknowledged((Lane::Interactive, self.answer_end)))
    }
}

impl Reason {
    /// Whether a renewal ends the refusal.
    pub(crate) fn is_outdated_credential(self) -> bool {
        matches!(self, Self::Refused(AdmissionError::Expired | AdmissionError::RetiredKey))
    }
}

impl Outage {
    /// Call this while only a failure among relays rules out a path, and three have answered requests that were sent at
    /// `worked_at` or later. If the link was silent by then, none hangs or is cut off, so the hold counts from the report, which leaves time for a build. Later answers add nothing, because
    /// relays also answer if the far end is gone, or if they cannot reach each other.
    pub fn extend_hold_for_degraded_relay(&mut self, worked_at: Instant) {
        if self.cause.silence() >= MIN_LINK_SILENCE && worked_at + MIN_LINK_SILENCE > self.reported_at {
            let hold = self.reported_at - self.failed_at + RESUME_TIMEOUT;
            self.hold = self.hold.max(hold.min(MAX_DEGRADED_HOLD));
        }
    }

    /// A session that has been held well beyond `hold` gets as long again, up to `RECONNECT_TIMEOUT`, once no path is
    /// expected any more. That lets a client whose network has returned replace all its circuits.
    pub fn get_expiry_time(&self, roaming_timeout: Duration) -> Instant {
        let deadline = self.failed_at + self.hold;
        let extended =
            self.path_expected_at + (self.path_expected_at - (deadline + LATE_TEARDOWN_DELAY)).min(RECONNECT_TIMEOUT);
        deadline.max(extended).min(self.failed_at + get_roaming_hold(roaming_timeout))
    }
}

pub(crate) fn get_roaming_hold(roaming_timeout: Duration) -> Duration {
    roaming_timeout.max(RESUME_TIMEOUT) + RECONNECT_TIMEOUT
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(milliseconds: u64) -> Instant {
        Instant::from_micros(milliseconds * 1000)
    }

    #[test]
    fn an_expected_path_extends_the_hold_up_to_the_roaming_timeout() {
        let get_expiry = |expected_at_ms| {
            let (cause, path_expected_at) = (Teardown::new(Reason::RelayLinkLost), get_time(expected_at_ms));
            let outage = Outage {
                cause,
                failed_at: Instant::ZERO,
                noticed_at: Instant::ZERO,
                reported_at: Instant::ZERO,
                hold: RESUME_TIMEOUT,
                path_expected_at,
                is_abandoned: false,
                return_deadline: Instant::NEVER,
            };
            outage.get_expiry_time(Duration::from_secs(60))
        };
        let expected = [4500, 4500, 4600, 38_000, 68_000].map(get_time);
        assert_eq!([0, 4400, 4600, 30_000, 67_000].map(get_expiry), expected);
    }

    #[test]
    fn no_reported_silence_leaves_less_than_a_second() {
        let now = get_time(100_000);
        assert!(estimate_failure_time(now, Duration::MAX, Instant::ZERO) + RESUME_TIMEOUT > get_time(101_000));
        assert_eq!(estimate_failure_time(now, Duration::MAX, get_time(99_000)), get_time(99_000));
    }
}
