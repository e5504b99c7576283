//! Heartbeats and failure detection.
//!
//! A side that has heard nothing for a heartbeat interval sends a ping. The link is silent if no byte of any kind
//! follows within the timeout. Timing from the ping, and not from the last byte, makes the rule hold at any heartbeat
//! interval and after this process has itself been suspended.

use std::time::Duration;

use crate::{Instant, time::WindowedMinimum};

/// Long enough for a lost packet to be retransmitted twice, and short enough to resume a stream within 4 s.
const MIN_TIMEOUT: Duration = Duration::from_millis(1700);
const MAX_TIMEOUT: Duration = Duration::from_millis(3000);
const MIN_RTT_WINDOW: Duration = Duration::from_secs(60);
/// How much longer than the RTT a reply may take before it is late.
const REPLY_MARGIN: Duration = Duration::from_millis(300);
/// Assumed until the first pong.
const INITIAL_RTT: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) struct Liveness {
    pub heartbeat_interval: Duration,
    pub last_received_at: Instant,
    /// When the first ping since the last received byte was due.
    unanswered_since: Option<Instant>,
    /// No pong has arrived since the last heartbeat, although other bytes may have.
    is_pong_due: bool,
    pub is_silent: bool,
    smoothed_rtt: Option<Duration>,
    pub min_rtt: WindowedMinimum,
}

impl Liveness {
    pub fn new(now: Instant, heartbeat_interval: Duration) -> Self {
        Self {
            heartbeat_interval,
            last_received_at: now,
            unanswered_since: None,
            is_pong_due: false,
            is_silent: false,
            smoothed_rtt: None,
            min_rtt: WindowedMinimum::default(),
        }
    }

    /// Returns whether the link had been silent.
    pub fn note_received(&mut self, now: Instant) -> bool {
        self.last_received_at = now;
        self.unanswered_since = None;
        std::mem::take(&mut self.is_silent)
    }

    /// Starts the timeout. The caller queues a ping.
    pub fn expect_reply(&mut self, now: Instant) {
        self.unanswered_since.get_or_insert(now);
        self.is_pong_due = true;
    }

    pub fn record_rtt(&mut self, now: Instant, sample: Duration) {
        self.min_rtt.update(now, sample, MIN_RTT_WINDOW);
        self.is_pong_due = false;
        // A pong that waited out an outage says nothing about the path.
        let sample = sample.min(MAX_TIMEOUT);
        self.smoothed_rtt = Some(self.smoothed_rtt.map_or(sample, |smoothed| (smoothed * 3 + sample) / 4));
    }

    pub fn rtt(&self) -> Duration {
        self.smoothed_rtt.unwrap_or(INITIAL_RTT)
    }

    fn get_timeout(&self) -> Duration {
        (self.rtt() * 2 + Duration::from_millis(500)).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    /// When the reply to the outstanding ping is late enough to start checking the alternatives.
    pub fn overdue_at(&self) -> Instant {
        self.unanswered_since.map_or(Instant::NEVER, |since| since + self.rtt() + REPLY_MARGIN)
    }

    /// The earliest time at which a silent link can have failed unnoticed. After a sleep it is later than the last byte.
    pub fn estimate_failure_time(&self) -> Instant {
        let ping_time = self.unanswered_since.unwrap_or(self.last_received_at);
        self.last_received_at.max(ping_time - self.heartbeat_interval.min(Duration::from_secs(1)))
    }

    /// How long after a failure either side declares the link silent, at most.
    pub fn estimate_detection_delay(&self) -> Duration {
        self.heartbeat_interval.min(Duration::from_secs(1)) + self.get_timeout()
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.unanswered_since.is_some()
    }

    /// When a ping is due or, if one is unanswered, when the link becomes silent.
    pub fn next_deadline(&self) -> Instant {
        match self.unanswered_since {
            _ if self.is_silent => Instant::NEVER,
            Some(since) => since + self.get_timeout(),
            // A peer that cannot hear still sends its own ping, which must not delay detection by a whole interval.
            None if self.is_pong_due => self.last_received_at + self.heartbeat_interval.min(self.rtt() + REPLY_MARGIN),
            None => self.last_received_at + self.heartbeat_interval,
        }
    }
}
