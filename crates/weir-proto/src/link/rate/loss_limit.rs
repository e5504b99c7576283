//! Limits the rate where congestion shows as loss and not as delay: at a policer, or in a queue of a few packets.
//!
//! Losses are a radio's while a queue or the application limits the rate. Counting the others cannot tell their cause,
//! so the link experiments. It caps its rate a little below what has been delivered. If the losses stop, and return when
//! the cap has risen, each cap is held for longer. If they go on, they are random: the cap is lifted, and only a far
//! higher loss rate starts another experiment.

use super::{CAP_LEAD, PACKET, SentRecord};
use crate::Instant;

/// A cap starts at this part of the estimated limit, and reaches that limit after its hold time.
const DECREASE: f64 = 0.93;
/// The first hold time is a second or this many RTTs. Each confirmation multiplies it by `HOLD_GAIN`.
const MIN_HOLD_RTTS: f64 = 6.0;
const HOLD_GAIN: f64 = 4.0;
const MAX_HOLD_TIME: f64 = 24.0;
/// A cap is confirmed if this many packets pass without a loss, or twice as many as usual.
const CONFIRMATION_PACKETS: f64 = 250.0;
/// Loss rates are averaged over about this many packets.
const MEMORY_PACKETS: f64 = 10000.0;
/// This many lost packets beyond `MAX_RANDOM_RATE` always start an experiment. If a queue or the application limits the
/// rate, they must be spread over more than three losses or exceed `MAX_BURST_SIZE`, since a radio loses bursts too.
const OVERLOAD_SIZE: f64 = 12.0;
const MAX_BURST_SIZE: f64 = 30.0;
const MAX_RANDOM_RATE: f64 = 0.1;
/// Without the kernels' counts, two losses within a hold time start an experiment where trains show no bottleneck.
/// Otherwise it takes this many losses more than this many times the rate of random loss explains, or half as many after
/// a cap that had no loss.
const CLUSTER_SIZE: f64 = 3.5;
const MIN_RANDOM_RATE: f64 = 0.005;

#[derive(Debug, Clone, Copy)]
struct Cap {
    /// The records sent before this time include the losses that the cap answers.
    set_at: Instant,
    /// When all of those had arrived.
    recovered_at: Instant,
    estimated_limit: f64,
    hold_time: f64,
}

impl Cap {
    fn get_next_hold_time(&self) -> f64 {
        (HOLD_GAIN * self.hold_time).min(MAX_HOLD_TIME)
    }

    /// A policer's bucket hides a small excess for a while, so the cap rises ever faster and has no plateau.
    fn get_rate(&self, now: Instant) -> f64 {
        let progress = (now - self.recovered_at).as_secs_f64() / self.hold_time;
        self.estimated_limit * DECREASE.powf(1.0 - progress.powi(3))
    }
}

#[derive(Debug, Default)]
pub(super) struct LossLimit {
    cap: Option<Cap>,
    /// The highest mean rate between two related losses. A policer's bucket is empty at each, so its rate is no lower.
    sustained_rate: f64,
    /// Decaying totals.
    packet_count: f64,
    loss_count: f64,
    /// The losses that no policer explains.
    unexplained_count: f64,
    /// The loss rate when a cap was last lifted. It decays too.
    random_rate: f64,
    /// Recent losses beyond what random loss explains.
    excess_count: f64,
    last_lost: SentRecord,
    /// The packets that have been lost since then, if the kernels report them.
    recent_count: Option<f64>,
    /// Recent lost packets beyond `MAX_RANDOM_RATE`.
    overload_count: f64,
}

impl LossLimit {
    pub fn get_loss_rate(&self) -> f64 {
        // The constant keeps the first loss from counting as a high rate.
        self.loss_count / (self.packet_count + CONFIRMATION_PACKETS)
    }

    pub fn get_rate(&self, now: Instant) -> f64 {
        self.cap.map_or(f64::INFINITY, |cap| cap.get_rate(now))
    }

    /// Whether more packets have been lost recently than a radio explains.
    pub fn is_overloaded(&self) -> bool {
        self.overload_count > OVERLOAD_SIZE
    }

    pub fn lift_cap(&mut self) {
        self.cap = None;
    }

    /// All records have arrived that were sent before `complete_until`.
    pub fn record_delivery(&mut self, now: Instant, byte_count: f64, complete_until: Instant) {
        let retention = MEMORY_PACKETS / (MEMORY_PACKETS + byte_count / PACKET);
        self.packet_count = (self.packet_count + byte_count / PACKET) * retention;
        self.loss_count *= retention;
        self.random_rate *= retention;
        self.unexplained_count *= retention;
        if let Some(cap) = self.cap.as_mut().filter(|cap| complete_until >= cap.set_at) {
            cap.recovered_at = cap.recovered_at.min(now);
        }
    }

    fn has_random_loss(&self) -> bool {
        self.random_rate > MIN_RANDOM_RATE / 4.0
    }

    /// Random loss leaves a gap of four times its mean in 2% of cases.
    fn count_confirmation_packets(&self) -> f64 {
        let mean_gap = 1.0 / self.get_loss_rate();
        if self.has_random_loss() { 4.0 * mean_gap } else { CONFIRMATION_PACKETS.min(2.0 * mean_gap) }
    }

    /// A kernel has found that `packet_count` more packets are lost.
    pub fn count_lost_packets(&mut self, packet_count: u32) {
        *self.recent_count.get_or_insert(0.0) += f64::from(packet_count);
    }

    pub fn count_loss(&mut self) {
        self.loss_count += 1.0;
    }

    /// Returns whether the loss has set a cap.
    pub fn handle_loss(&mut self, now: Instant, record: &SentRecord, rtt: f64) -> bool {
        // A burst of losses on several connections is one event, and so are the losses until a cap has taken effect.
        let interval = (record.sent_at - self.last_lost.sent_at).as_secs_f64();
        if interval < rtt / 4.0 || self.cap.is_some_and(|cap| record.sent_at < cap.recovered_at) {
            return false;
        }
        let byte_count = record.end_offset.saturating_sub(self.last_lost.end_offset) as f64;
        self.last_lost = *record;
        let lost_count = self.recent_count.as_mut().map(std::mem::take);
        let overload_count = lost_count.unwrap_or(0.0) - MAX_RANDOM_RATE * byte_count / PACKET;
        let max_count = if record.was_limited_otherwise && overload_count < MAX_BURST_SIZE {
            OVERLOAD_SIZE / 3.0
        } else {
            f64::INFINITY
        };
        self.overload_count = (self.overload_count.min(OVERLOAD_SIZE) + overload_count.min(max_count)).max(0.0);
        let is_overloaded = self.is_overloaded();
        let explained_count = CLUSTER_SIZE * self.random_rate.max(MIN_RANDOM_RATE) * byte_count / PACKET;
        self.excess_count = (self.excess_count - explained_count).max(0.0) + 1.0;

        let (sending_rate, min_hold_time) = (f64::from(record.sending_rate), (MIN_HOLD_RTTS * rtt).max(1.0));
        // A cap that has risen far above the rate has ended.
        let is_active = |cap: &Cap| cap.get_rate(record.sent_at) < CAP_LEAD * sending_rate.max(cap.estimated_limit);
        let unrefuted = self.cap.filter(|_| !self.has_random_loss());
        let cluster_size = if unrefuted.is_some() { CLUSTER_SIZE / 2.0 } else { CLUSTER_SIZE };
        let earlier = self.cap.filter(is_active);
        let is_policer_likely = lost_count.is_none()
            && record.was_bottleneck_hidden
            && interval < min_hold_time
            && self.unexplained_count < CLUSTER_SIZE;
        self.unexplained_count += f64::from(!record.was_bottleneck_hidden);
        let hold_time = match earlier {
            // The limit has fallen.
            Some(cap) if is_overloaded && cap.get_rate(record.sent_at) < self.sustained_rate => {
                self.sustained_rate = 0.0;
                min_hold_time
            }
            Some(cap) if cap.get_rate(record.sent_at) < self.sustained_rate => {
                // A confirmed cap gets another try, since other traffic may have taken a part of the policer's rate.
                self.sustained_rate = 0.0;
                cap.hold_time / HOLD_GAIN
            }
            Some(cap)
                if byte_count > self.count_confirmation_packets() * PACKET
                    && (record.sent_at - cap.recovered_at).as_secs_f64() > min_hold_time / 2.0 =>
            {
                cap.get_next_hold_time()
            }
            Some(cap) => cap.hold_time,
            // Without counts, nothing would notice a policer whose recoveries look like a queue.
            None if record.was_limited_otherwise && !is_overloaded && lost_count.is_some() => {
                self.excess_count = 0.0;
                return false;
            }
            None if is_policer_likely || is_overloaded || self.excess_count >= cluster_size => {
                self.sustained_rate = 0.0;
                unrefuted
                    .filter(|_| !record.was_bottleneck_hidden)
                    .map_or(min_hold_time, |cap| cap.get_next_hold_time())
            }
            None => return false,
        };
        if hold_time < min_hold_time / 2.0 {
            (self.cap, self.random_rate, self.excess_count) = (None, self.get_loss_rate(), 0.0);
            self.unexplained_count += 2.0;
            return false;
        }
        let estimated_limit = if earlier.is_some() {
            self.sustained_rate = self.sustained_rate.max(byte_count / interval);
            // The limit is between the two rates.
            (self.sustained_rate * sending_rate).sqrt().max(self.sustained_rate)
        } else {
            // Only a bucket lets the sending rate exceed the limit by much.
            sending_rate / if record.was_bottleneck_hidden { 2.0 } else { 1.0 }
        };
        self.cap = Some(Cap { set_at: now, recovered_at: Instant::NEVER, estimated_limit, hold_time });
        true
    }
}
