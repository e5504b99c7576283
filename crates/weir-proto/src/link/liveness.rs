//! Heartbeats and failure detection.
//!
//! Each side pings once per heartbeat interval. The link is silent if a ping is unanswered and no byte of any kind has
//! arrived for the timeout. Timing from the ping makes the rule hold at any heartbeat interval and after this process
//! has itself been suspended.
//!
//! Only a pong dates a failure. Other bytes can come from a slow link's queue, or from a peer that no longer hears. So a
//! link is also silent at its report deadline, which counts from that date, whatever has arrived since.
//!
//! Before that deadline a silence is only a suspicion: sessions leave the link, and a pong retracts it. See
//! `journal/report-deadline.md`.

use std::time::Duration;

use super::Link;
use crate::{
    Instant,
    time::{WindowedMinimum, to_u32},
};

/// For a busy link between servers. With the liveness timeout, this finds a silent neighbor within 2.3 s.
pub(crate) const SERVER_HEARTBEAT: Duration = Duration::from_millis(500);
/// Long enough for a lost packet to be retransmitted twice, and short enough to resume a stream within 4 s.
const MIN_TIMEOUT: Duration = Duration::from_millis(1700);
const MAX_TIMEOUT: Duration = Duration::from_millis(3000);
/// A round trip of this length is no failure. The report deadline is this long after the failure and one heartbeat.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(3);
/// For a busy link between servers.
pub(crate) const SERVER_REPORT_DEADLINE: Duration = SERVER_HEARTBEAT.saturating_add(MAX_ROUND_TRIP);
const _: () = assert!(SERVER_REPORT_DEADLINE.as_millis() == crate::timeouts::RELAY_LINK_TIMEOUT.as_millis());
/// For a client's link in use. The rest of the promised 5 s is for the report's trip to the far end, and for a query that
/// decides on a reset.
pub(crate) const REPORT_DEADLINE: Duration = Duration::from_secs(4);
/// For a short link with a longer heartbeat.
pub(crate) const MAX_REPORT_DEADLINE: Duration = Duration::from_millis(4400);
/// A lowest RTT above this includes a queue through which the link was dialed, and must not postpone a report.
const MAX_PATH_RTT: Duration = Duration::from_secs(1);
/// A lease ends this long after its time, counted from the date of the failure, so no date may be earlier than that.
const MAX_DATING_ERROR: Duration = Duration::from_secs(2);
/// The longest heartbeat interval that leaves about `MAX_ROUND_TRIP` until the report deadline. A link has at most this one
/// for `DELAY_MEMORY` after a pong was `MIN_NOTED_DELAY` late.
const DELAYED_HEARTBEAT: Duration = Duration::from_millis(1500);
const DELAY_MEMORY: Duration = Duration::from_secs(300);
const MIN_NOTED_DELAY: Duration = Duration::from_secs(1);
/// Behind a queue that overflows, TCP can need four retransmissions, each after twice the last one's wait.
const BACKOFF_FACTOR: u32 = 16;
const MIN_RTT_WINDOW: Duration = Duration::from_secs(60);
/// How much longer than the RTT a reply may take before it is late.
const REPLY_MARGIN: Duration = Duration::from_millis(300);
/// A longer heartbeat interval means that no stream depends on the link.
const MAX_ACTIVE_INTERVAL: Duration = Duration::from_secs(3);
/// A heartbeat that is later than this means that this process was suspended.
pub(super) const MAX_HEARTBEAT_DELAY: Duration = Duration::from_secs(1);
/// Assumed until the first pong.
const INITIAL_RTT: Duration = Duration::from_millis(200);

/// What a link's heartbeats say, from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkHealth {
    Dialing,
    Responsive,
    /// A ping is overdue.
    Late,
    Silent,
}

impl<T: Copy> Link<T> {
    pub fn get_health(&self, now: Instant) -> LinkHealth {
        match self.liveness.is_silent {
            _ if !self.is_connected => LinkHealth::Dialing,
            true => LinkHealth::Silent,
            false if now >= self.liveness.overdue_at() => LinkHealth::Late,
            false => LinkHealth::Responsive,
        }
    }

    /// How much longer than the lowest RTT the last ping took, or the present one has taken.
    pub fn get_excess_delay(&self, now: Instant) -> Option<Duration> {
        Some(self.liveness.latest_rtt.max(self.get_ping_age(now)).saturating_sub(self.liveness.min_rtt.get()?))
    }

    pub fn get_latest_rtt(&self) -> Option<Duration> {
        self.liveness.smoothed_rtt.map(|_| self.liveness.latest_rtt)
    }

    /// When the last ping that the peer has answered was sent.
    pub fn get_answered_ping_time(&self) -> Option<Instant> {
        self.liveness.smoothed_rtt.map(|_| self.liveness.answered_ping_at)
    }

    /// The latest time after which the peer is known to have worked.
    pub fn get_confirmed_time(&self) -> Instant {
        self.get_answered_ping_time().unwrap_or(self.created_at())
    }

    /// Returns the heartbeat interval with which this end finds a silence within `detection_time`.
    pub fn find_heartbeat_interval(&self, now: Instant, detection_time: Duration) -> Duration {
        let max_interval = if now < self.liveness.delayed_until { DELAYED_HEARTBEAT } else { MAX_DATING_ERROR };
        // Each change costs a ping, so small changes of the RTT must not cause one.
        let spare_time =
            (detection_time + self.liveness.get_path_rtt() / 2).saturating_sub(self.liveness.get_timeout());
        (SERVER_HEARTBEAT * spare_time.div_duration_f64(SERVER_HEARTBEAT) as u32).min(max_interval)
    }

    /// Whether the last pong came too late to prevent a silence. The next silence is then probably a queue, to which
    /// probes of the route and early retransmissions would add.
    pub(super) fn has_long_queue(&self) -> bool {
        self.liveness.latest_rtt >= MIN_TIMEOUT
    }

    /// The delay of a queue that explains a silence, or zero if there is no sign of one.
    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        let is_queued = self.has_long_queue() || self.liveness.is_receiving(now);
        if is_queued { self.liveness.latest_rtt.max(MIN_TIMEOUT) } else { Duration::ZERO }
    }

    /// How much longer than the lowest RTT the last ping took, if it was sent after `since`.
    pub(super) fn get_pong_delay(&self, since: Instant) -> Option<Duration> {
        let liveness = &self.liveness;
        (liveness.answered_ping_at >= since).then_some(liveness.latest_rtt.saturating_sub(liveness.min_rtt.get()?))
    }

    /// When the unanswered ping stops being a suspicion, and the link's streams are reported as interrupted.
    pub fn get_report_deadline(&self) -> Instant {
        self.liveness.get_report_deadline()
    }

    pub fn log_silence(&self, now: Instant) {
        let [last_byte_age_ms, ping_age_ms, failure_age_ms] =
            [now - self.last_received_at(), self.get_ping_age(now), now - self.liveness.estimate_failure_time()]
                .map(|age| to_u32(age.as_millis()));
        tracing::warn!(event = "link_silent", peer = %self.peer.name, last_byte_age_ms, ping_age_ms, failure_age_ms);
    }

    /// How long a ping has been unanswered.
    pub fn get_ping_age(&self, now: Instant) -> Duration {
        self.liveness.unanswered_ping.map_or(Duration::ZERO, |ping| now - ping.queued_at)
    }
}

#[derive(Debug)]
pub(super) struct Liveness {
    pub heartbeat_interval: Duration,
    pub last_received_at: Instant,
    /// Pings only after an interval without a byte, which halves the heartbeats on a relay's many client links.
    is_passive: bool,
    /// When the last silence ended that had passed its report deadline. The deadline starts again then.
    revived_at: Instant,
    /// The link has been silent since the last pong.
    is_suspected: bool,
    /// A pong has ended that suspicion before the report deadline. The table takes this for its event.
    pub is_suspicion_retracted: bool,
    /// When the last ping that the peer has answered was sent.
    answered_ping_at: Instant,
    /// The longest heartbeat interval since its pong arrived.
    answered_interval: Duration,
    unanswered_ping: Option<UnansweredPing>,
    pub is_silent: bool,
    smoothed_rtt: Option<Duration>,
    /// How much longer the first pong may take, because the dial was slow.
    initial_delay: Duration,
    /// How much longer any pong may take before it is late or its link silent, because every link has that much jitter.
    pub margin: Duration,
    /// The queue that a client's other links have met since this one's ping. It lengthens the timeout.
    pub shared_delay: Duration,
    latest_rtt: Duration,
    delayed_until: Instant,
    pub min_rtt: WindowedMinimum,
}

#[derive(Debug, Clone, Copy)]
struct UnansweredPing {
    queued_at: Instant,
    earliest_failure_at: Instant,
    /// From `earliest_failure_at` to the report deadline.
    report_delay: Duration,
    is_deferred: bool,
    close_at: Option<Instant>,
}

impl Liveness {
    pub fn new(now: Instant, heartbeat_interval: Duration, is_passive: bool) -> Self {
        Self {
            heartbeat_interval,
            last_received_at: now,
            is_passive,
            revived_at: Instant::ZERO,
            is_suspected: false,
            is_suspicion_retracted: false,
            answered_ping_at: now,
            answered_interval: heartbeat_interval,
            unanswered_ping: None,
            is_silent: false,
            smoothed_rtt: None,
            initial_delay: Duration::ZERO,
            margin: Duration::ZERO,
            shared_delay: Duration::ZERO,
            latest_rtt: Duration::ZERO,
            delayed_until: Instant::ZERO,
            min_rtt: WindowedMinimum::default(),
        }
    }

    /// Returns whether the link had been silent.
    pub fn note_received(&mut self, now: Instant) -> bool {
        if self.is_silent && now >= self.get_report_deadline() {
            (self.revived_at, self.is_suspected) = (now, false);
        }
        self.last_received_at = now;
        std::mem::take(&mut self.is_silent)
    }

    pub fn set_heartbeat_interval(&mut self, interval: Duration) {
        (self.heartbeat_interval, self.answered_interval) = (interval, self.answered_interval.max(interval));
    }

    pub fn mark_silent(&mut self) {
        (self.is_silent, self.is_suspected) = (true, true);
    }

    /// A dial takes at least two round trips, and is the only measurement of the path before the first pong.
    pub fn record_dial_time(&mut self, dial_time: Duration) {
        self.initial_delay = (dial_time / 2).saturating_sub(INITIAL_RTT).min(MAX_TIMEOUT);
    }

    /// Starts the timeout. The caller queues a ping. This process last continued after a stall at `resumed_at`.
    pub fn expect_reply(&mut self, now: Instant, resumed_at: Instant) {
        let interval = if self.is_passive { self.heartbeat_interval } else { self.answered_interval };
        let was_watched =
            interval <= MAX_ACTIVE_INTERVAL && now - self.last_received_at <= interval + MAX_HEARTBEAT_DELAY;
        let travel_time = self.get_path_rtt() / 2;
        let earliest_failure_at = match (was_watched, self.is_passive) {
            (false, _) => now,
            (true, false) if self.smoothed_rtt.is_none() => now,
            (true, false) => self.answered_ping_at + travel_time,
            (true, true) => self.last_received_at - travel_time,
        };
        // A passive side's interval is its peer's and one `SERVER_HEARTBEAT`.
        let ping_interval = if self.is_passive { interval.saturating_sub(SERVER_HEARTBEAT) } else { interval };
        let max_delay =
            if was_watched { REPORT_DEADLINE.max(MAX_REPORT_DEADLINE - travel_time) } else { REPORT_DEADLINE };
        self.unanswered_ping.get_or_insert(UnansweredPing {
            queued_at: now,
            earliest_failure_at: earliest_failure_at.max(resumed_at),
            report_delay: (ping_interval + MAX_ROUND_TRIP).min(max_delay),
            is_deferred: false,
            close_at: None,
        });
    }

    pub fn record_rtt(&mut self, now: Instant, sample: Duration) {
        self.is_suspicion_retracted |= std::mem::take(&mut self.is_suspected) && now < self.get_report_deadline();
        (self.initial_delay, self.shared_delay) = (Duration::ZERO, Duration::ZERO);
        self.min_rtt.update(now, sample, MIN_RTT_WINDOW);
        if sample >= self.get_path_rtt() + MIN_NOTED_DELAY {
            self.delayed_until = now + DELAY_MEMORY;
        }
        (self.answered_ping_at, self.answered_interval, self.unanswered_ping) =
            (now - sample, self.heartbeat_interval, None);
        // A pong that waited out an outage says nothing about the path.
        let sample = sample.min(MAX_TIMEOUT);
        let smoothed = self.smoothed_rtt.map_or(sample, |smoothed| (smoothed * 3 + sample) / 4);
        // Two long samples in a row mean a longer path, and credit windows sized for the old one would not grow.
        self.smoothed_rtt = Some(smoothed.max(sample.min(std::mem::replace(&mut self.latest_rtt, sample))));
    }

    pub fn rtt(&self) -> Duration {
        self.smoothed_rtt.unwrap_or(INITIAL_RTT)
    }

    fn get_path_rtt(&self) -> Duration {
        self.min_rtt.get().unwrap_or_default().min(MAX_PATH_RTT)
    }

    fn get_timeout(&self) -> Duration {
        (self.get_base_timeout() + self.margin).min(MAX_TIMEOUT)
    }

    /// A relay pings a client only after this long without a byte, which passes the margin on to its timeout.
    pub fn get_announced_interval(&self) -> Duration {
        self.heartbeat_interval + (self.get_timeout() - self.get_base_timeout())
    }

    /// One round trip through the queues, and one retransmission.
    fn get_base_timeout(&self) -> Duration {
        (self.rtt() + self.min_rtt.get().unwrap_or(INITIAL_RTT) + Duration::from_millis(500))
            .clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    /// How often TCP retransmits on a silent link. Its own timeout would double until it is as long as the outage so far,
    /// and a new link and its circuits take seven round trips. See `journal/outage-recovery.md`.
    pub fn get_probe_interval(&self) -> Duration {
        // Linux accepts no limit below 1 s.
        (self.rtt() + REPLY_MARGIN).max(2 * SERVER_HEARTBEAT)
    }

    /// Since when a ping has been unanswered with no other byte arriving.
    fn get_quiet_start(&self) -> Option<Instant> {
        Some(self.unanswered_ping?.queued_at.max(self.last_received_at))
    }

    /// When the reply to the outstanding ping is late enough to start checking the alternatives.
    pub fn overdue_at(&self) -> Instant {
        let Some(ping) = self.unanswered_ping else { return Instant::NEVER };
        // Bytes that keep arriving without a pong may come from a peer that no longer hears.
        (ping.queued_at.max(self.last_received_at) + REPLY_MARGIN).min(ping.queued_at + MAX_TIMEOUT)
            + self.rtt()
            + self.initial_delay
            + self.margin
    }

    /// The earliest time at which a silent link can have failed while something depended on it.
    pub fn estimate_failure_time(&self) -> Instant {
        self.unanswered_ping.map_or(self.last_received_at, |ping| ping.earliest_failure_at)
    }

    /// The date that a silent link's streams get. The failure may have come as late as the next pong's return.
    pub fn get_failure_date(&self) -> Instant {
        let interval = self.answered_interval.min(MAX_DATING_ERROR);
        let excess = (interval + self.get_path_rtt() / 2).saturating_sub(MAX_DATING_ERROR);
        self.estimate_failure_time() + if self.is_passive { Duration::ZERO } else { excess }
    }

    /// When an unanswered ping makes the link silent, whatever other bytes, margins and stalls there have been.
    pub fn get_report_deadline(&self) -> Instant {
        let Some(ping) = self.unanswered_ping else { return Instant::NEVER };
        // A passive side pings too rarely for its pongs to date a failure. Its peer has the same deadline, by pongs.
        let heard_at = if self.is_passive { self.last_received_at } else { self.revived_at };
        ping.earliest_failure_at.max(heard_at) + ping.report_delay
    }

    /// How long after a failure either side declares the link silent, at most.
    pub fn estimate_detection_delay(&self) -> Duration {
        self.heartbeat_interval.min(MAX_ACTIVE_INTERVAL / 2) + self.get_timeout()
    }

    /// A timeout that is handled over `max_lateness` late has met a stall of this process, and the pong may be in the
    /// socket. Returns whether to read once more, which each ping allows once.
    pub fn defer_silence(&mut self, now: Instant, max_lateness: Duration) -> bool {
        let is_late = now - self.next_deadline() > max_lateness;
        is_late && self.unanswered_ping.as_mut().is_some_and(|ping| !std::mem::replace(&mut ping.is_deferred, true))
    }

    /// Returns when a link that is due to close does so. The first call for each ping decides.
    pub fn defer_close(&mut self, close_at: Instant) -> Instant {
        self.unanswered_ping.as_mut().map_or(close_at, |ping| *ping.close_at.get_or_insert(close_at))
    }

    /// When a further ping follows the unanswered one. With one ping at a time, two round trips of 2 s in a row would
    /// pass the deadline.
    pub fn get_repeat_time(&self, last_sent_at: Instant) -> Instant {
        let repeat_at = last_sent_at + self.heartbeat_interval;
        let is_reported = self.is_silent && repeat_at >= self.get_report_deadline();
        if self.is_awaiting_reply() && !self.is_passive && !is_reported { repeat_at } else { Instant::NEVER }
    }

    /// Whether bytes have arrived within the timeout, so that a silence is probably a queue.
    pub fn is_receiving(&self, now: Instant) -> bool {
        now - self.last_received_at < MIN_TIMEOUT
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.unanswered_ping.is_some()
    }

    /// When a ping is due or, if one is unanswered, when the link becomes silent.
    pub fn next_deadline(&self) -> Instant {
        match self.get_quiet_start() {
            _ if self.is_silent => Instant::NEVER,
            Some(since) => {
                let deadline = since + self.get_timeout().max(self.initial_delay + MIN_TIMEOUT / 2);
                let extension = BACKOFF_FACTOR * self.shared_delay.saturating_sub(REPLY_MARGIN / 5);
                let extended = deadline.max((deadline + extension).min(self.estimate_failure_time() + REPORT_DEADLINE));
                extended.min(self.get_report_deadline())
            }
            None if self.is_passive => self.last_received_at + self.heartbeat_interval,
            None => self.answered_ping_at + self.heartbeat_interval,
        }
    }
}
