//! What the marks on arriving cells say about the CPUs on a subflow's path.
//!
//! A full CPU delays every session that crosses it. If each took that for a fault of its path, their hedges, moves and
//! builds would take the CPU's remaining time. `journal/overload-control.md` has the measurements.

use std::{ops::Range, time::Duration};

use super::{Session, Subflow};
use crate::{
    Instant,
    endpoint::{CircuitKey, Engine, SessionKey},
    link::SATURATED_MARK_LIFETIME,
    wire::CpuLoad,
};

/// A relay that fails while it is overloaded is suspected at most this much later.
const OVERLOADED_MARK_LIFETIME: Duration = Duration::from_millis(1500);
/// Bulk data that follows a gap of this length has waited for a turn. Its answers wait for a part of that gap.
const MIN_TURN_GAP: Duration = Duration::from_millis(80);
const ACK_HOLD_DIVISOR: u32 = 8;
/// A new stream whose data is still unconfirmed at this age, beyond two round trips, has waited for a CPU. An older stream
/// may have sent its data later.
const LATE_REPLY_AGES: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(10);
/// More than keystrokes leave unconfirmed, and less than a transfer that is meant to wait for its turns.
const LATE_REPLY_SIZES: Range<u64> = 2 << 10..128 << 10;
const MAX_CHECKED_STREAM_COUNT: usize = 16;
const MAX_ACK_HOLD: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct PathLoad {
    pub saturated_until: Instant,
    overloaded_until: Instant,
    /// The part of the latest load that limits new streams.
    open_load: CpuLoad,
}

impl PathLoad {
    fn record_mark(&mut self, now: Instant, load: CpuLoad, open_load: CpuLoad) {
        self.open_load = open_load;
        let get_end = |level, lifetime| if load >= level { now + lifetime } else { Instant::ZERO };
        self.saturated_until = get_end(CpuLoad::Saturated, SATURATED_MARK_LIFETIME);
        self.overloaded_until = get_end(CpuLoad::Overloaded, OVERLOADED_MARK_LIFETIME);
    }
}

impl Subflow {
    /// When the latest cells arrived, if they were marked as saturated, and otherwise `ZERO`.
    pub fn get_saturated_delivery_time(&self) -> Instant {
        self.load.saturated_until - SATURATED_MARK_LIFETIME
    }
}

/// Has one turn of bulk data answered in one cell, however many reads it takes and however often its application replies.
#[derive(Debug, Default)]
pub(super) struct AckHold {
    received_at: Instant,
    ends_at: Instant,
}

impl Session {
    pub(super) fn record_bulk_arrival(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.ack_hold.received_at, now);
        if (MIN_TURN_GAP..SATURATED_MARK_LIFETIME).contains(&gap) && self.is_path_saturated(now) {
            self.ack_hold.ends_at = now + (gap / ACK_HOLD_DIVISOR).min(MAX_ACK_HOLD);
        }
    }

    /// Until this time, the answers to bulk data wait for the rest of its turn.
    pub(in crate::endpoint) fn get_ack_hold_end(&self) -> Instant {
        self.ack_hold.ends_at
    }

    /// Whether a CPU on the preferred subflow's path is saturated.
    pub fn is_path_saturated(&self, now: Instant) -> bool {
        self.preferred().is_some_and(|subflow| now < subflow.load.saturated_until)
    }

    /// The running total that the paced lanes have delivered in both directions.
    pub fn count_paced_bytes(&self) -> u64 {
        self.channels[1..].iter().map(|channel| channel.receiver.received() + channel.sender.acknowledged()).sum()
    }

    pub fn is_path_overloaded(&self, now: Instant) -> bool {
        self.preferred().is_some_and(|subflow| now < subflow.load.overloaded_until)
    }

    /// Until this time every subflow crosses an overloaded node, so a late reply is no evidence against any of them.
    pub fn get_overload_end(&self) -> Instant {
        self.subflows.iter().map(|subflow| subflow.load.overloaded_until).min().unwrap_or(Instant::ZERO)
    }
}

impl Engine {
    /// Returns the load that a new stream of the session would meet. An open has priority over its reply, so a path
    /// whose CPU cannot keep up with short replies is overloaded too.
    pub(crate) fn estimate_open_load(&self, now: Instant, key: SessionKey) -> CpuLoad {
        let session = &self.sessions[key];
        let streams = session.streams.values().rev().take(MAX_CHECKED_STREAM_COUNT);
        let has_late_reply = || {
            streams.map(|&key| &self.streams[key]).any(|stream| {
                LATE_REPLY_AGES.contains(&(now - stream.created_at).saturating_sub(2 * session.rtt()))
                    && LATE_REPLY_SIZES.contains(&stream.send.end())
                    && LATE_REPLY_SIZES.contains(&stream.send.end().saturating_sub(stream.send.confirmed_offset()))
            })
        };
        match session.preferred().filter(|_| session.is_path_saturated(now)).map(|subflow| subflow.load.open_load) {
            None => CpuLoad::Normal,
            Some(CpuLoad::Overloaded) if session.is_path_overloaded(now) => CpuLoad::Overloaded,
            Some(_) if has_late_reply() => CpuLoad::Overloaded,
            Some(CpuLoad::Overloaded) => CpuLoad::Saturated,
            Some(load) => load,
        }
    }

    pub(crate) fn record_path_load(&mut self, now: Instant, circuit: CircuitKey, load: CpuLoad) {
        self.record_loads(now, circuit, load, load);
    }

    /// `open_load` is at most `load`, and is what [`Self::estimate_open_load`] starts from.
    pub(crate) fn record_loads(&mut self, now: Instant, circuit: CircuitKey, load: CpuLoad, open_load: CpuLoad) {
        let Some(key) = self.circuits.get(circuit).and_then(|circuit| circuit.session) else { return };
        let mut subflows = self.sessions[key].subflows.iter_mut();
        if let Some(subflow) = subflows.find(|subflow| subflow.circuit == circuit) {
            subflow.load.record_mark(now, load, open_load);
        }
    }
}
