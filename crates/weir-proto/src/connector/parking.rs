//! The quotas of parked sessions.
//!
//! An outage alone evicts only what exceeds the total quota of memory. Beyond that, parked sessions give way when a live
//! client needs their memory, their descriptors, or their part of a limit on streams. The oldest goes first, among those
//! of the identities that hold more than their share if there are any.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use weir_directory::Name;

use super::inbox::{Message, SessionAddress};
use crate::{Instant, budget::Budget};

/// An identity's share is one in this many of the bytes and of the descriptors.
const IDENTITY_SHARE_DIVISOR: usize = 8;
/// What the admission of a stream frees under pressure. It covers the floors of a stream and a session.
const ADMISSION_SIZE: usize = 32 << 10;

/// The time of the failure and the session's number, so that the oldest sorts first.
pub(super) type ParkingKey = (Instant, u64);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ParkingStatistics {
    pub session_count: usize,
    pub stream_count: usize,
    /// Of `buffer_limit`.
    pub reserved_bytes: usize,
    pub evicted_session_count: u64,
}

pub(super) struct ParkedSession {
    pub address: Arc<SessionAddress>,
    pub identity: Name,
    /// Each with its number of streams.
    pub services: Vec<(Name, usize)>,
    pub stream_count: usize,
    pub reserved_bytes: usize,
}

#[derive(Default)]
struct IdentityUsage {
    keys: BTreeSet<ParkingKey>,
    stream_count: usize,
    reserved_bytes: usize,
}

pub(super) struct Parking {
    budget: Budget,
    /// The streams, live and parked, for which the process has descriptors to spare.
    stream_capacity: usize,
    sessions: BTreeMap<ParkingKey, ParkedSession>,
    /// Their workers have yet to end them, and what they hold counts as free.
    evicted: BTreeMap<ParkingKey, ParkedSession>,
    by_identity: BTreeMap<Name, IdentityUsage>,
    by_service: BTreeMap<Name, BTreeSet<ParkingKey>>,
    /// At most `2 * IDENTITY_SHARE_DIVISOR` identities exceed their share.
    large_identities: BTreeSet<Name>,
    statistics: ParkingStatistics,
}

impl Parking {
    pub fn new(budget: Budget, descriptor_limit: usize) -> Self {
        let (sessions, evicted, by_identity, by_service, large_identities, statistics) = Default::default();
        // Links, probes and the streams whose eviction is under way have the rest.
        let stream_capacity = descriptor_limit / 4 * 3 - (descriptor_limit / 4).min(128);
        Self { budget, stream_capacity, sessions, evicted, by_identity, by_service, large_identities, statistics }
    }

    pub fn statistics(&self) -> ParkingStatistics {
        self.statistics
    }

    pub fn insert(&mut self, key: ParkingKey, session: ParkedSession) {
        let usage = self.by_identity.entry(session.identity.clone()).or_default();
        usage.keys.insert(key);
        usage.stream_count += session.stream_count;
        usage.reserved_bytes += session.reserved_bytes;
        session.services.iter().for_each(|(name, _)| _ = self.by_service.entry(name.clone()).or_default().insert(key));
        self.statistics.session_count += 1;
        self.statistics.stream_count += session.stream_count;
        self.statistics.reserved_bytes += session.reserved_bytes;
        self.classify_identity(&session.identity);
        self.sessions.insert(key, session);
        while self.statistics.reserved_bytes > self.budget.limit() / 8 * 7 && self.evict_oldest() {}
    }

    /// Returns whether the session was being evicted.
    pub fn remove(&mut self, key: ParkingKey) -> bool {
        self.take_session(key);
        self.evicted.remove(&key).is_some()
    }

    fn take_session(&mut self, key: ParkingKey) -> Option<ParkedSession> {
        let session = self.sessions.remove(&key)?;
        let usage = self.by_identity.get_mut(&session.identity).expect("`insert` has listed the session");
        usage.keys.remove(&key);
        usage.stream_count -= session.stream_count;
        usage.reserved_bytes -= session.reserved_bytes;
        session.services.iter().for_each(|(name, _)| _ = self.by_service.get_mut(name).map(|keys| keys.remove(&key)));
        self.statistics.session_count -= 1;
        self.statistics.stream_count -= session.stream_count;
        self.statistics.reserved_bytes -= session.reserved_bytes;
        self.classify_identity(&session.identity);
        Some(session)
    }

    fn classify_identity(&mut self, identity: &Name) {
        let usage = &self.by_identity[identity];
        if usage.reserved_bytes > self.budget.limit() / IDENTITY_SHARE_DIVISOR
            || usage.stream_count > self.stream_capacity / IDENTITY_SHARE_DIVISOR
        {
            self.large_identities.insert(identity.clone());
        } else {
            self.large_identities.remove(identity);
        }
        if usage.keys.is_empty() {
            self.by_identity.remove(identity);
        }
    }

    /// Keeps memory and descriptors ready for further streams. `stream_count` includes the parked ones.
    pub fn make_room(&mut self, stream_count: usize) {
        let stream_count = stream_count.saturating_sub(self.count_evicted(|session| session.stream_count));
        let available = self.budget.available() + self.count_evicted(|session| session.reserved_bytes);
        let limit = self.budget.limit();
        let (parked_bytes, parked_count) = (self.statistics.reserved_bytes, self.statistics.stream_count);
        // Few parked sessions are not what has filled the budget, so they stay until an admission is about to fail.
        let headroom = if parked_bytes > limit / 4 { limit / 8 } else { limit / 32 };
        let max_bytes = parked_bytes.saturating_sub(if available < headroom { ADMISSION_SIZE } else { 0 });
        let max_count = parked_count.saturating_sub(usize::from(stream_count >= self.stream_capacity));
        while (self.statistics.reserved_bytes > max_bytes || self.statistics.stream_count > max_count)
            && self.evict_oldest()
        {}
    }

    fn count_evicted(&self, measure: impl Fn(&ParkedSession) -> usize) -> usize {
        self.evicted.values().map(measure).sum()
    }

    /// Makes room for a stream to `service`, which has `excess_count` streams beyond its limit. Returns whether it could.
    pub fn evict_from_service(&mut self, service: &Name, excess_count: usize) -> bool {
        let count_streams =
            |it: &ParkedSession| it.services.iter().find(|(name, _)| name == service).map_or(0, |it| it.1);
        self.count_evicted(count_streams) > excess_count
            || self.evict_session(self.by_service.get(service).and_then(|keys| keys.first().copied()))
    }

    /// Like [`Self::evict_from_service`], for the limit of `identity`.
    pub fn evict_from_identity(&mut self, identity: &Name, excess_count: usize) -> bool {
        let mut keys = self.by_identity.get(identity).into_iter().flat_map(|usage| &usage.keys);
        let oldest = keys.find(|key| self.sessions[key].stream_count > 0).copied();
        self.count_evicted(|it| if it.identity == *identity { it.stream_count } else { 0 }) > excess_count
            || self.evict_session(oldest)
    }

    fn evict_oldest(&mut self) -> bool {
        let large = self.large_identities.iter().filter_map(|identity| self.by_identity[identity].keys.first());
        self.evict_session(large.min().or(self.sessions.keys().next()).copied())
    }

    /// The caller may hold another session's lock, so this one's worker ends it.
    fn evict_session(&mut self, key: Option<ParkingKey>) -> bool {
        let Some((key, session)) = key.and_then(|key| Some((key, self.take_session(key)?))) else { return false };
        self.statistics.evicted_session_count += 1;
        session.address.get_inbox().post_message(Message::Evict(session.address.session.clone()));
        self.evicted.insert(key, session);
        true
    }
}
