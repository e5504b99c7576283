//! One circuit of a session: what it has carried, how long its replies take, and whether one is overdue.

use std::{collections::VecDeque, time::Duration};

use super::{path_load::PathLoad, suspicion::Suspicion};
use crate::{
    Instant,
    endpoint::{CircuitKey, snapshot::SubflowSnapshot},
    time::to_u32,
    wire::{CELL_SIZE, Lane, Progress},
};

/// How long a reply waits for data to travel with. An echo usually comes much sooner.
pub(super) const REPLY_DELAY: Duration = Duration::from_millis(30);
/// For the timers and scheduling rounds of both ends.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(15);
/// With this, a hedge leaves at most two RTTs and 100 ms after the data that it repeats.
const MAX_TIMEOUT_MARGIN: Duration = Duration::from_millis(50);
/// A longer handshake has waited out an outage.
const MAX_INITIAL_RTT: Duration = Duration::from_secs(2);
/// This many unanswered messages ask for a reply even if their data does not.
const MAX_UNREQUESTED_COUNT: usize = 32;
/// A far end that leaves this many messages unanswered gets no more data on the subflow, and older ones are forgotten.
pub(super) const MAX_UNANSWERED_COUNT: usize = 512;
/// A suspect subflow sends this many more messages at once, which lets TCP notice a loss. After that it sends one per
/// `SUSPECT_INTERVAL`, so that an outage does not queue a cell for every keystroke.
const SUSPECT_BURST: u8 = 6;
const SUSPECT_INTERVAL: Duration = Duration::from_millis(500);
/// Nor is it slowed for this many RTTs, in which TCP repairs a loss. A pause would add to the time that it carries nothing.
const REPAIR_RTT_COUNT: u32 = 2;
/// The time that a subflow has been suspect decays by half in this much time without suspicion.
const OVERDUE_HALF_LIFE: Duration = Duration::from_millis(1500);
/// Bounds how long one outage counts.
const MAX_OVERDUE_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SubflowState {
    Ready,
    /// A reply is overdue, and none has come since this time.
    Suspect(Instant),
}

/// A `Progress` that the far end has not acknowledged.
#[derive(Debug, Clone, Copy)]
struct Sent {
    sent_at: Instant,
    needs_reply: bool,
    /// The end of the interactive segment that travelled with it, or 0.
    segment_end: u64,
    segment_size: u16,
}

#[derive(Debug)]
pub(crate) struct Subflow {
    pub id: u32,
    pub circuit: CircuitKey,
    pub state: SubflowState,
    /// For each lane, the end of the channel's bytes that this subflow has carried.
    pub(super) cursors: [u64; Lane::ALL.len()],
    /// When the newest message that the far end has acknowledged was sent.
    pub answered_at: Instant,
    /// The session left this subflow at this time and stream count, and has had no reply on it since. Its loss is then
    /// still a break for those streams.
    pub(super) unreleased: Option<(Instant, u64)>,
    pub(super) load: PathLoad,
    rtt: RttEstimator,
    /// The lowest RTT. It rises slowly, in case the path has become longer.
    base_rtt: Duration,
    latest_rtt: Duration,
    unanswered: VecDeque<Sent>,
    /// The number of `Progress` messages before those in `unanswered`.
    answered_count: u64,
    received_count: u64,
    /// When the first `Progress` arrived that this end has not acknowledged.
    unacknowledged_since: Option<Instant>,
    /// This subflow has failed, and has not answered since. With a `suspicion`, the report of its break is deferred.
    pub(super) is_reported: bool,
    pub(super) suspicion: Option<Box<Suspicion>>,
    pub(super) is_reply_awaited: bool,
    /// The link may pull an interactive body.
    pub(super) is_due: bool,
    /// When the awaited reply leaves without data.
    pub(super) reply_at: Instant,
    /// Copies of interactive data are due at this time.
    pub(super) copy_at: Instant,
    /// A `Progress` leaves as soon as the link has room, with this value of `needs_reply`.
    pub(super) due_progress: Option<bool>,
    suspect_sent_count: u8,
    /// When the interactive lane of a suspect subflow is padded.
    pub(super) padding_at: Instant,
    /// When the last suspicion ended, and the value of [`Self::get_overdue_time`] then.
    last_recovery: (Instant, Duration),
}

impl Subflow {
    pub(super) fn new(id: u32, circuit: CircuitKey, rtt: Duration) -> Self {
        Self {
            id,
            circuit,
            state: SubflowState::Ready,
            cursors: Default::default(),
            answered_at: Instant::ZERO,
            unreleased: None,
            load: PathLoad::default(),
            rtt: RttEstimator { smoothed: rtt.min(MAX_INITIAL_RTT), deviation: rtt.min(MAX_INITIAL_RTT) / 4 },
            unanswered: VecDeque::new(),
            answered_count: 0,
            received_count: 0,
            unacknowledged_since: None,
            is_reported: false,
            suspicion: None,
            is_reply_awaited: false,
            is_due: false,
            reply_at: Instant::NEVER,
            copy_at: Instant::NEVER,
            base_rtt: rtt,
            latest_rtt: Duration::ZERO,
            due_progress: None,
            suspect_sent_count: 0,
            padding_at: Instant::NEVER,
            last_recovery: Default::default(),
        }
    }

    pub fn capture_snapshot(&self, now: Instant) -> SubflowSnapshot {
        SubflowSnapshot {
            id: self.id,
            rtt: self.rtt(),
            sent_count: self.answered_count + self.unanswered.len() as u64,
            received_count: self.received_count,
            unacknowledged_age: self.unacknowledged_since.map(|since| now - since),
            owes_reply: self.is_reply_awaited || self.due_progress.is_some(),
        }
    }

    /// The predecessor's messages count as answered, since their replies would give no RTT sample.
    pub(super) fn restore_counts(&mut self, snapshot: &SubflowSnapshot, restored_at: Instant) {
        self.unacknowledged_since = snapshot.unacknowledged_age.map(|age| restored_at - age);
        (self.answered_count, self.received_count) = (snapshot.sent_count, snapshot.received_count);
        self.due_progress = snapshot.owes_reply.then_some(false);
    }

    pub fn is_suspect(&self) -> bool {
        self.state != SubflowState::Ready
    }

    pub fn is_reported(&self) -> bool {
        self.is_reported
    }

    pub fn is_released(&self) -> bool {
        self.unreleased.is_none() && self.suspicion.as_ref().is_none_or(|it| it.stream_limit.is_none())
    }

    pub fn rtt(&self) -> Duration {
        self.rtt.smoothed
    }

    /// Whether the latest reply has met a long queue.
    pub fn is_queued(&self) -> bool {
        self.latest_rtt > self.get_queued_rtt()
    }

    /// Returns how much longer than the lowest RTT the latest reply took.
    pub(super) fn get_queue_delay(&self) -> Duration {
        self.latest_rtt.saturating_sub(self.base_rtt)
    }

    /// Whether the recent replies have on average.
    pub fn has_standing_queue(&self) -> bool {
        self.rtt.smoothed > self.get_queued_rtt()
    }

    /// Whether the latest reply has met a queue that is longer than the hosts' delays, and than a quarter of `base_rtt`.
    /// On a long path, the start of any paced reply queues less than that.
    pub fn has_short_queue(&self) -> bool {
        self.latest_rtt > self.base_rtt + MIN_TIMEOUT_MARGIN.max(self.base_rtt / 4)
    }

    fn get_queued_rtt(&self) -> Duration {
        self.base_rtt * 5 / 4 + 2 * MAX_TIMEOUT_MARGIN
    }

    pub fn rtt_deviation(&self) -> Duration {
        self.rtt.deviation
    }

    /// How long after a message its reply is overdue.
    pub fn get_timeout(&self) -> Duration {
        self.rtt.get_timeout()
    }

    /// Returns the decaying sum of the periods in which the subflow was suspect, without the present one.
    pub fn get_overdue_time(&self, now: Instant) -> Duration {
        let (recovered_at, overdue_time) = self.last_recovery;
        let ready_until = if let SubflowState::Suspect(since) = self.state { since } else { now };
        overdue_time.mul_f64((-(ready_until - recovered_at).div_duration_f64(OVERDUE_HALF_LIFE)).exp2())
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.due_progress == Some(true) || self.unanswered.iter().any(|sent| sent.needs_reply)
    }

    /// When the oldest unanswered message that needs a reply was sent.
    pub fn get_request_time(&self) -> Instant {
        self.unanswered.iter().find(|sent| sent.needs_reply).map_or(Instant::NEVER, |sent| sent.sent_at)
    }

    pub(super) fn get_suspect_time(&self, margin: Duration) -> Instant {
        let oldest = self.unanswered.iter().find(|sent| sent.needs_reply).filter(|_| !self.is_suspect());
        oldest.map_or(Instant::NEVER, |sent| sent.sent_at + self.get_timeout() + margin)
    }

    /// Returns the end of the segment whose reply is overdue, or 0 if the message had none.
    pub(super) fn mark_suspect(&mut self, now: Instant) -> u64 {
        (self.state, self.suspect_sent_count) = (SubflowState::Suspect(now), 0);
        if self.get_max_unanswered_size() >= CELL_SIZE {
            // On a saturated path the cells are probably queued, and padding would delay those behind them.
            self.padding_at = (now + SUSPECT_INTERVAL).max(self.load.saturated_until);
        }
        self.unanswered.iter().find(|sent| sent.needs_reply).map_or(0, |sent| sent.segment_end)
    }

    /// A cell that was dropped from the end of the lane is noticed only when another follows it.
    pub(super) fn get_probe_time(&self) -> Instant {
        match (self.state, self.unanswered.back()) {
            (SubflowState::Suspect(since), Some(last)) if last.sent_at <= since && self.due_progress.is_none() => {
                since + SUSPECT_INTERVAL
            }
            _ => Instant::NEVER,
        }
    }

    /// The earliest time for the next message.
    pub(super) fn get_send_time(&self) -> Instant {
        let last = self.unanswered.back().filter(|_| self.is_suspect() && self.suspect_sent_count >= SUSPECT_BURST);
        let is_repair_over = |sent: &&Sent| matches!(self.state, SubflowState::Suspect(since) if sent.sent_at >= since + REPAIR_RTT_COUNT * self.base_rtt);
        last.filter(is_repair_over).map_or(Instant::ZERO, |sent| sent.sent_at + SUSPECT_INTERVAL)
    }

    /// Fills in this subflow's fields of a `Progress` that is about to be sent.
    pub(super) fn prepare_progress(&mut self, now: Instant, progress: &mut Progress) {
        progress.progress_count = self.received_count;
        progress.delay_us = self.unacknowledged_since.take().map_or(0, |since| to_u32((now - since).as_micros()));
        progress.needs_reply |= self.due_progress.take() == Some(true);
        progress.needs_reply |= self.unanswered.len() % MAX_UNREQUESTED_COUNT == MAX_UNREQUESTED_COUNT - 1;
        (self.reply_at, self.is_reply_awaited) = (Instant::NEVER, false);
    }

    pub(super) fn record_sent(&mut self, now: Instant, needs_reply: bool, (offset, size): (u64, usize)) {
        if self.unanswered.len() == MAX_UNANSWERED_COUNT {
            self.unanswered.pop_front();
            self.answered_count += 1;
        }
        let segment_end = if size > 0 { offset + size as u64 } else { 0 };
        self.unanswered.push_back(Sent { sent_at: now, needs_reply, segment_end, segment_size: size as u16 });
        self.suspect_sent_count = self.suspect_sent_count.saturating_add(1);
    }

    pub(super) fn get_max_unanswered_size(&self) -> usize {
        self.unanswered.iter().map(|sent| sent.segment_size.into()).max().unwrap_or(0)
    }

    /// Returns how long the oldest unanswered message has been in flight.
    pub(super) fn get_unanswered_age(&self, now: Instant) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |sent| now - sent.sent_at)
    }

    pub(super) fn count_unanswered(&self) -> usize {
        self.unanswered.len()
    }

    /// Returns an RTT sample if `progress` acknowledges anything new. It is that of the oldest such message, which a
    /// TCP retransmission has delayed the most.
    pub(super) fn handle_progress(&mut self, now: Instant, progress: &Progress) -> Option<Duration> {
        self.received_count += 1;
        self.unacknowledged_since.get_or_insert(now);
        if progress.needs_reply {
            (self.reply_at, self.is_reply_awaited) = (self.reply_at.min(now + REPLY_DELAY), true);
        }
        let count = progress.progress_count.saturating_sub(self.answered_count).min(self.unanswered.len() as u64);
        let (oldest, newest) = (*self.unanswered.front()?, self.unanswered[(count as usize).checked_sub(1)?]);
        self.unanswered.drain(..count as usize);
        (self.answered_count, self.answered_at) = (self.answered_count + count, newest.sent_at);
        // An answer that has waited out the failure in a socket does not show that the circuit has survived it.
        self.is_reported &= matches!(self.state, SubflowState::Suspect(noticed_at) if newest.sent_at < noticed_at);
        self.suspicion.take_if(|_| !self.is_reported);
        // Without a later answer, the next failure would count as the one that has been reported.
        if self.is_reported && !self.is_awaiting_reply() {
            self.due_progress = Some(true);
        }
        if let SubflowState::Suspect(since) = self.state {
            self.last_recovery = (now, (self.get_overdue_time(now) + (now - since)).min(MAX_OVERDUE_TIME));
        }
        (self.state, self.padding_at) = (SubflowState::Ready, Instant::NEVER);
        self.unreleased.take_if(|(left_at, _)| *left_at <= newest.sent_at);
        // If this process was suspended meanwhile, its clock has counted less time than the far end's.
        let sample = (now - oldest.sent_at).checked_sub(Duration::from_micros(progress.delay_us.into()))?;
        // A handshake may have waited for a busy node.
        if self.answered_count == count && sample < self.rtt.smoothed {
            self.rtt = RttEstimator { smoothed: sample, deviation: sample / 4 };
        }
        self.rtt.update(sample);
        (self.base_rtt, self.latest_rtt) = (sample.min((self.base_rtt * 255 + self.rtt.smoothed) / 256), sample);
        Some(sample)
    }
}

#[derive(Debug, Clone, Copy)]
struct RttEstimator {
    smoothed: Duration,
    deviation: Duration,
}

impl RttEstimator {
    fn get_timeout(self) -> Duration {
        self.smoothed + REPLY_DELAY + (4 * self.deviation).clamp(MIN_TIMEOUT_MARGIN, self.smoothed + MAX_TIMEOUT_MARGIN)
    }

    /// A retransmission or an outage says nothing about the path, so a sample counts only up to the timeout. A real
    /// rise still raises the estimate, by a constant factor per sample.
    fn update(&mut self, sample: Duration) {
        let sample = sample.min(self.get_timeout());
        self.deviation = (self.deviation * 7 + sample.abs_diff(self.smoothed)) / 8;
        self.smoothed = (self.smoothed * 7 + sample) / 8;
    }
}
