//! The links' deadlines: heartbeats, silence, housekeeping, pacing and turns at the bandwidth limit.

use std::{ops::Range, time::Duration};

use super::{Action, LinkEvent, LinkTable, queue_transmit};
use crate::{
    Instant,
    link::{BulkLimit, Link, LinkId, accounts::Recipient, liveness::MAX_HEARTBEAT_DELAY},
    wire::CloseReason,
};

const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(5);
pub(super) const COARSE_TIMER_STEP: Duration = Duration::from_millis(20);
/// A timer this late means that this process was not running. Its peers get this long again to be heard, up to the
/// report deadline.
const STALL_THRESHOLD: Duration = Duration::from_millis(400);

impl<T: Copy> Link<T> {
    fn get_repeat_time(&self) -> Instant {
        if self.control.ping { Instant::NEVER } else { self.liveness.get_repeat_time(self.pings.last_sent_at) }
    }

    /// The grace counts from the failure, because an idle link's last byte can be older than the whole grace.
    fn get_close_time(&self) -> Instant {
        if self.is_silent() { self.liveness.estimate_failure_time() + self.silence_grace } else { Instant::NEVER }
    }

    pub(super) fn next_deadline(&self) -> Instant {
        if !self.is_connected {
            return Instant::NEVER;
        }
        let coarse_deadline = self
            .liveness
            .next_deadline()
            .min(self.get_repeat_time())
            .min(self.get_close_time())
            .min(self.housekeeping_at)
            .round_up(COARSE_TIMER_STEP);
        let is_paced = self.bulk_limit == BulkLimit::Pacing;
        coarse_deadline.min(if is_paced { self.bulk.get_retry_time() } else { Instant::NEVER })
    }
}

impl<T: Copy> LinkTable<T> {
    pub(crate) fn next_deadline(&self) -> Instant {
        if !self.pending_teardowns.is_empty() {
            return Instant::ZERO;
        }
        let link_deadline = self.timers.next_deadline().min(self.deferrals.next_deadline());
        link_deadline.min(self.accounts.next_deadline()).min(self.turns.next_deadline())
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        // A deadline that was already past when it was scheduled is no sign of a stall. Counting it would let one
        // overdue link postpone the detection of silence on all links for as long as it is used.
        let due_at = self.timers.next_deadline().max(std::mem::replace(&mut self.timers_handled_at, now));
        if now - due_at > STALL_THRESHOLD {
            self.silence_suppressed_until = now + STALL_THRESHOLD;
        }
        if now - due_at > MAX_HEARTBEAT_DELAY {
            (self.stalled_at, self.resumed_at) = (due_at, now);
        }
        while let Some((deadline, id)) = self.timers.pop_expired(now) {
            if self.links.get(id).is_some_and(|link| link.queued_deadline == deadline) {
                self.handle_link_timeout(now, id);
            }
        }
        self.grant_bandwidth(now);
        self.grant_credit_turns(now);
        self.release_teardowns(now);
        self.release_deferred_cells(now);
    }

    /// Returns this process's last stall, unless `link` has answered a ping from after it. Until then, what arrives on
    /// the link may have waited out that stall in the socket. The timers may not have run since the stall.
    pub(crate) fn find_unconfirmed_stall(&self, now: Instant, link: &Link<T>) -> Option<Range<Instant>> {
        let due_at = self.timers.next_deadline().max(self.timers_handled_at);
        let stall = if now - due_at > MAX_HEARTBEAT_DELAY { due_at..now } else { self.stalled_at..self.resumed_at };
        (stall.end > link.get_confirmed_time()).then_some(stall)
    }

    fn grant_bandwidth(&mut self, now: Instant) {
        self.accounts.grant_turns(now, |id, recipient, cell_count| {
            let Some(link) = self.links.get_mut(id) else { return false };
            queue_transmit(&mut self.actions, id, link);
            match recipient {
                Recipient::Share(key) => link.shares.grant_cells(key, cell_count),
                Recipient::DemotedShare(key) => {
                    link.shares.entries.get_mut(key).into_iter().for_each(|share| share.has_just_prepaid = false);
                    link.shares.grant_cells(key, cell_count)
                }
                Recipient::Gossip => {
                    link.gossip_grant.add_cells(cell_count);
                    true
                }
            }
        });
    }

    /// The link carries a session, so if it is long, it dials a bulk connection with its next record.
    pub(crate) fn prepare_bulk_connection(&mut self, id: LinkId) {
        if let Some(link) = self.links.get_mut(id) {
            link.bulk.prepare_connection(link.min_rtt().unwrap_or_default());
        }
    }

    /// For a client. The least delay of the recent pongs is the queue of its access link.
    pub(crate) fn get_shared_delay(&self, now: Instant) -> Duration {
        let since = now - 2 * HOUSEKEEPING_INTERVAL;
        let delays = self.links.values().filter(|link| !link.is_overdue(now)).filter_map(|it| it.get_pong_delay(since));
        delays.min().unwrap_or_default()
    }

    /// Lets a client's links that await a pong wait longer behind that queue.
    pub(crate) fn update_shared_delay(&mut self, now: Instant) {
        let delay = self.get_shared_delay(now);
        for link in self.links.values_mut().filter(|link| link.liveness.is_awaiting_reply()) {
            link.liveness.shared_delay = link.liveness.shared_delay.max(delay);
        }
    }

    /// Sends a keepalive on each bulk connection of the link, which closes if one is not reported.
    pub(crate) fn check_bulk_connections(&mut self, now: Instant, id: LinkId) {
        self.update_link(id, |link| {
            if link.bulk.connections.schedule_probes() {
                link.housekeeping_at = link.housekeeping_at.min(now + HOUSEKEEPING_INTERVAL);
            }
        });
    }

    fn handle_link_timeout(&mut self, now: Instant, id: LinkId) {
        let link = &mut self.links[id];
        link.queued_deadline = Instant::NEVER;
        let mut earliest_deadline = now + Duration::from_micros(1);
        let is_ping_due = !link.liveness.is_awaiting_reply() && now >= link.liveness.next_deadline();
        if is_ping_due {
            link.liveness.expect_reply(now, self.resumed_at);
            // If every late pong caused a ping, the repeated ones would multiply behind a queue, and add to it.
            link.control.ping |= !link.pings.has_outstanding_since(now - link.liveness.heartbeat_interval);
        }
        // After a pong that is older than the report deadline, the new ping's deadline has already passed.
        if now >= link.liveness.next_deadline() {
            if !is_ping_due && link.liveness.defer_silence(now, 2 * COARSE_TIMER_STEP) {
                earliest_deadline = now + COARSE_TIMER_STEP;
            } else if let suppressed_until = self.silence_suppressed_until.min(link.liveness.get_report_deadline())
                && now < suppressed_until
            {
                earliest_deadline = suppressed_until;
            } else {
                link.liveness.mark_silent();
                let is_queued = !link.get_queue_delay(now).is_zero();
                self.stalled_link = (link.is_dialer() && !is_queued).then_some(id).or(self.stalled_link);
                if !link.silence_grace.is_zero() {
                    let limit = link.liveness.get_probe_interval() * if is_queued { 4 } else { 1 };
                    self.actions.push_back(Action::LimitRetransmissionTimeout(id, Some(limit)));
                    self.events.push_back((id, LinkEvent::Silent));
                }
            }
        }
        link.control.ping |= now >= link.get_repeat_time();
        if now >= link.get_close_time() {
            // After a stall, the pong may be in the socket.
            earliest_deadline = link.liveness.defer_close(self.silence_suppressed_until);
            if now >= earliest_deadline {
                return self.remove_link(id, CloseReason::Silent, false);
            }
        }
        // A link that has become active must not wait out an idle one's interval before it probes for lost credit.
        let has_woken = link.liveness.heartbeat_interval <= IDLE_HOUSEKEEPING_INTERVAL
            && link.housekeeping_at > now + HOUSEKEEPING_INTERVAL;
        if now >= link.housekeeping_at || has_woken {
            link.receiver.is_saturated = self.cpu.is_any_saturated(now);
            link.do_housekeeping(now);
            link.bulk.do_housekeeping(now, link.liveness.is_silent);
            if let Some(port) = self.port.as_ref().filter(|_| link.bulk.is_port_limiting() || link.shares.has_usage) {
                link.shares.update_spreads(now, link.bulk.is_port_limiting().then_some(port));
            }
            // Only a pong shows whether the bulk connections still work.
            link.control.ping |= link.bulk.has_unreported_records() && !link.is_silent();
            let is_idle =
                link.liveness.heartbeat_interval > IDLE_HOUSEKEEPING_INTERVAL && !link.bulk.has_unreported_records();
            link.housekeeping_at = now + if is_idle { IDLE_HOUSEKEEPING_INTERVAL } else { HOUSEKEEPING_INTERVAL };
        }
        if link.bulk_limit == BulkLimit::Pacing && now >= link.bulk.get_retry_time() {
            // The next transmission sets this again. If the socket is full, no timer is needed until it has room.
            link.bulk_limit = BulkLimit::None;
            queue_transmit(&mut self.actions, id, link);
        } else if link.has_urgent_output() || link.bulk.has_bulk_frames() {
            queue_transmit(&mut self.actions, id, link);
        }
        // Expecting the usual pong saves a second entry in the timer queue.
        let next_heartbeat = (now + link.liveness.heartbeat_interval).round_up(COARSE_TIMER_STEP);
        let deadline = link.next_deadline().min(next_heartbeat).max(earliest_deadline);
        self.timers.schedule(id, &mut link.queued_deadline, deadline);
    }
}

#[cfg(test)]
mod tests {
    use weir_directory::Role;

    use super::*;
    use crate::{
        link::{LinkOptions, Peer, Tuning, credit::CreditPolicy},
        wire::Gossip,
    };

    fn get_time(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(milliseconds)
    }

    /// The first ping is unanswered, and times out at 1.7 s.
    fn create_pinged_link() -> (LinkTable<()>, LinkId) {
        let mut table = LinkTable::<()>::for_client();
        let peer = Peer { name: "peer".parse().unwrap(), role: Role::Relay, signed_credential: None };
        let options = LinkOptions {
            credit: CreditPolicy::for_endpoint(),
            heartbeat_interval: Duration::from_millis(500),
            silence_grace: Duration::ZERO,
            max_gossip_size: 0,
            tuning: Tuning::default(),
        };
        let id = table.accept(get_time(0), peer, options, (0, 1));
        table.handle_timeout(get_time(1000));
        (table, id)
    }

    #[test]
    fn a_timeout_that_falls_into_a_short_stall_waits_for_one_more_read() {
        let (mut table, id) = create_pinged_link();
        let mut is_open_at = |milliseconds| {
            table.handle_timeout(get_time(milliseconds));
            table.get(id).is_some()
        };
        assert_eq!([1500, 2000, 2100].map(&mut is_open_at), [true, true, false]);
    }

    #[test]
    fn silence_is_detected_after_a_stall_while_the_link_is_in_use() {
        let (mut table, id) = create_pinged_link();
        let closed_at = (5000..10_000).step_by(100).find(|&milliseconds| {
            table.send_gossip(id, &Gossip::default());
            table.handle_timeout(get_time(milliseconds));
            table.get(id).is_none()
        });
        assert_eq!(closed_at, Some(5000 + STALL_THRESHOLD.as_millis() as u64));
    }
}
