//! Limits the window where congestion shows as loss: at a policer, in a shallow queue, or beside other TCP traffic.
//!
//! Losses at the path's usual rate are the radio's, and are ignored. A cluster of them sets a limit that recovers along
//! a cubic curve. If clusters go on although the limit keeps falling, they are not congestion either.

use std::time::Duration;

use super::{PACKET, SentRecord};
use crate::Instant;

/// CUBIC's constants, made bolder by as much as pacing, drains and small windows cost against a kernel's CUBIC.
const COMPETING_SCALE: f64 = 1.31;
const COMPETING_DECREASE: f64 = 0.88;

/// Loss rates are averaged over about this many packets.
const MEMORY_PACKETS: f64 = 6000.0;
/// Losses are unusual beyond this many times the rate of random loss, within these bounds.
const TOLERANCE_GAIN: f64 = 3.9;
const MIN_TOLERANCE: f64 = 0.0095;
const MAX_TOLERANCE: f64 = 0.04;
/// This many unusual losses are a cluster. One that directly follows another counts as `WEAK_WEIGHT`, and so does one at
/// a rate that has been steady.
const CLUSTER_SIZE: f64 = 2.3;
const WEAK_WEIGHT: f64 = 0.33;
const DECREASE: f64 = 0.91;
/// The time to recover doubles each time that the losses return after `CONFIRMATION` of it.
const MIN_RECOVERY_TIME: f64 = 2.0;
const MAX_RECOVERY_TIME: f64 = 21.0;
const CONFIRMATION: f64 = 0.6;
const CONFIRMATION_PACKETS: f64 = 200.0;
/// If they return earlier or after fewer packets this many times in a row, the limit is lifted.
const MAX_FAILURE_COUNT: u8 = 3;

#[derive(Debug, Clone, Copy)]
struct Curve {
    started_at: Instant,
    /// The running total at the start.
    delivered_bytes: f64,
    /// The window at which the losses occurred, and how long the limit takes to return to it.
    plateau: f64,
    recovery_time: f64,
    is_competing: bool,
    failure_count: u8,
}

impl Curve {
    /// It is 1 at the plateau.
    fn get_progress(&self, now: Instant) -> f64 {
        (now - self.started_at).as_secs_f64() / self.recovery_time
    }

    fn get_window(&self, now: Instant) -> f64 {
        let progress = self.get_progress(now);
        if self.is_competing {
            return self.plateau * (1.0 + (1.0 - COMPETING_DECREASE) * (progress - 1.0).powi(3));
        }
        // A policer's bucket hides a small excess for a while, so its plateau is too high to stay at.
        self.plateau * (DECREASE + (1.0 - DECREASE) * progress.powi(3))
    }
}

#[derive(Debug, Default)]
pub(super) struct LossLimit {
    curve: Option<Curve>,
    delivered_bytes: f64,
    /// Decaying totals: of packets, of losses, and of the losses that were not congestion.
    packet_count: f64,
    loss_count: f64,
    random_count: f64,
    /// Recent losses beyond what random loss explains.
    excess: f64,
    last_lost: SentRecord,
}

impl LossLimit {
    pub fn get_loss_rate(&self) -> f64 {
        self.loss_count / self.count_packets()
    }

    /// The constant keeps the first loss from counting as a high rate.
    fn count_packets(&self) -> f64 {
        self.packet_count + 100.0
    }

    pub fn record_delivery(&mut self, byte_count: f64) {
        let retention = MEMORY_PACKETS / (MEMORY_PACKETS + byte_count / PACKET);
        self.packet_count = (self.packet_count + byte_count / PACKET) * retention;
        self.loss_count *= retention;
        self.random_count *= retention;
        self.delivered_bytes += byte_count;
    }

    pub fn get_window(&self, now: Instant) -> f64 {
        self.curve.map_or(f64::INFINITY, |curve| curve.get_window(now))
    }

    pub fn clear(&mut self) {
        self.curve = None;
    }

    /// Counts the loss, and returns a curve that starts from it unless the present one has answered it.
    fn count_loss(&mut self, now: Instant, record: &SentRecord, rtt: f64) -> Option<Curve> {
        self.loss_count += 1.0;
        let is_new =
            self.curve.is_none_or(|curve| record.sent_at >= curve.started_at + Duration::from_secs_f64(rtt / 2.0));
        is_new.then_some(Curve {
            started_at: now,
            delivered_bytes: self.delivered_bytes,
            plateau: (f64::from(record.sending_rate) * rtt).max(1.0),
            recovery_time: MIN_RECOVERY_TIME,
            is_competing: false,
            failure_count: 0,
        })
    }

    pub fn record_competing_loss(&mut self, now: Instant, record: &SentRecord, rtt: f64) {
        if let Some(curve) = self.count_loss(now, record, rtt) {
            let decrease_packets = (1.0 - COMPETING_DECREASE) * curve.plateau / PACKET;
            // With a short RTT, CUBIC grows at least as fast as Reno.
            let recovery_time = (decrease_packets / COMPETING_SCALE).cbrt().min(4.0 * decrease_packets * rtt);
            self.curve = Some(Curve { recovery_time, is_competing: true, ..curve });
        }
    }

    /// Returns whether the loss has lowered the limit.
    pub fn record_loss(&mut self, now: Instant, record: &SentRecord, rtt: f64) -> bool {
        let Some(mut curve) = self.count_loss(now, record, rtt) else { return false };
        if !self.detect_cluster(record, rtt, self.get_window(now) < 1.1 * curve.plateau) {
            return false;
        }
        if let Some(earlier) = self.curve.filter(|earlier| earlier.get_progress(now) < 3.0) {
            let byte_count = self.delivered_bytes - earlier.delivered_bytes;
            let is_early = earlier.get_progress(now) < CONFIRMATION;
            if is_early {
                // A policer's bucket is empty at each cluster, so the mean between two close ones is its rate.
                let mean_rate = byte_count / (now - earlier.started_at).as_secs_f64();
                curve.plateau = curve.plateau.min(mean_rate * rtt).max(0.75 * curve.plateau);
            }
            curve.recovery_time = (earlier.recovery_time * if is_early { 1.0 } else { 2.0 }).min(MAX_RECOVERY_TIME);
            if is_early || byte_count < CONFIRMATION_PACKETS * PACKET {
                curve.failure_count = earlier.failure_count + 1;
            }
        }
        self.curve = Some(curve).filter(|curve| curve.failure_count < MAX_FAILURE_COUNT);
        if self.curve.is_none() {
            self.random_count = self.loss_count;
        }
        self.curve.is_some()
    }

    /// At the limit of a path that has no random loss, one loss is enough.
    fn detect_cluster(&mut self, record: &SentRecord, rtt: f64, is_at_limit: bool) -> bool {
        let previous = std::mem::replace(&mut self.last_lost, *record);
        let is_in_burst = (record.sent_at.as_micros().abs_diff(previous.sent_at.as_micros()) as f64) < rtt * 1e6 / 4.0;
        let is_steady = !record.was_accelerating && !is_at_limit;
        let tolerance = TOLERANCE_GAIN * self.random_count / self.count_packets();
        let packet_count = record.end_offset.saturating_sub(previous.end_offset) as f64 / PACKET;
        self.excess = (self.excess - tolerance.clamp(MIN_TOLERANCE, MAX_TOLERANCE) * packet_count).max(0.0);
        self.excess += WEAK_WEIGHT.powi(i32::from(is_in_burst) + i32::from(is_steady));
        let is_cluster = self.excess >= CLUSTER_SIZE || (is_at_limit && tolerance < MIN_TOLERANCE);
        self.random_count =
            (self.random_count + 1.0 - if is_cluster { std::mem::take(&mut self.excess) } else { 0.0 }).max(0.0);
        is_cluster
    }
}
