//! The quotas of parked sessions.
//!
//! An outage alone evicts only what exceeds the total quota of memory. Beyond that, parked sessions give way when a live
//! client needs their memory, their descriptors, or their part of a limit on streams. The oldest goes first, among those
//! of the identities that hold more than their share if there are any.
//!
//! An outage on the connector's side, such as an upgrade, says nothing about a client. None of the sessions that it has
//! interrupted gives way until they have had time to return, and for as long as some of them still do.
//!
//! Nor does a short silence while other sessions [return](returns) from theirs. That is congestion, and an eviction would
//! trade an online client's streams for a new one. A service's limit counts only the returns of that service's streams.

mod returns;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    ops::{Bound, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use weir_directory::Name;

use self::returns::{MAX_CONGESTION_OUTAGE, RecentReturns};
use super::inbox::{Message, SessionAddress};
use crate::{Instant, budget::Budget, endpoint::timeouts::RESUME_TIMEOUT, wire::Reason};

/// An identity's share is one in this many of the bytes and of the descriptors.
const IDENTITY_SHARE_DIVISOR: usize = 8;
/// What the admission of a stream frees under pressure. It covers the floors of a stream and a session.
const ADMISSION_SIZE: usize = 32 << 10;
/// From the end of the connector's outage, for its clients to notice that and to resume.
const RETURN_TIMEOUT: Duration = RESUME_TIMEOUT.saturating_mul(2);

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
    /// One for each of its sockets.
    pub peer_addresses: Vec<SocketAddr>,
    pub stream_count: usize,
    pub reserved_bytes: usize,
    /// Congestion closes no client's link, as the end of its process does. So other sessions' returns do not spare it.
    pub has_closed_link: bool,
}

impl ParkedSession {
    fn count_service_streams(&self, service: &Name) -> usize {
        self.services.iter().find(|(name, _)| name == service).map_or(0, |it| it.1)
    }
}

#[derive(Default)]
struct IdentityUsage {
    keys: BTreeSet<ParkingKey>,
    stream_count: usize,
    reserved_bytes: usize,
}

struct Exemption {
    /// The times of failure of the sessions that are exempt.
    failure_times: RangeInclusive<Instant>,
    ends_at: Instant,
}

pub(super) struct Parking {
    budget: Budget,
    /// The streams, live and parked, for which the process has descriptors to spare.
    stream_capacity: usize,
    sessions: BTreeMap<ParkingKey, ParkedSession>,
    /// Their workers have yet to end them, and what they hold counts as free.
    evicted: BTreeMap<ParkingKey, ParkedSession>,
    /// Of the sessions with `has_closed_link`.
    closed_keys: BTreeSet<ParkingKey>,
    by_identity: BTreeMap<Name, IdentityUsage>,
    by_service: BTreeMap<Name, BTreeSet<ParkingKey>>,
    /// At most `2 * IDENTITY_SHARE_DIVISOR` identities exceed their share.
    large_identities: BTreeSet<Name>,
    exemption: Option<Exemption>,
    /// From short outages that were not on the connector's side.
    returns: Option<RecentReturns>,
    returns_by_service: BTreeMap<Name, RecentReturns>,
    /// The streams of recently evicted sessions whose sockets no failed connect has claimed.
    released_count: usize,
    /// The value of `evicted_session_count` at the last tick.
    previous_evicted_count: u64,
    statistics: ParkingStatistics,
}

impl Parking {
    pub fn new(budget: Budget, descriptor_limit: usize) -> Self {
        let (sessions, evicted, by_identity, by_service, large_identities, statistics) = Default::default();
        // Links, probes and the streams whose eviction is under way have the rest.
        let stream_capacity = descriptor_limit / 4 * 3 - (descriptor_limit / 4).min(128);
        let (exemption, released_count, previous_evicted_count) = Default::default();
        Self {
            budget,
            stream_capacity,
            sessions,
            evicted,
            closed_keys: BTreeSet::new(),
            by_identity,
            by_service,
            large_identities,
            exemption,
            returns: None,
            returns_by_service: BTreeMap::new(),
            released_count,
            previous_evicted_count,
            statistics,
        }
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
        self.closed_keys.extend(session.has_closed_link.then_some(key));
        self.statistics.session_count += 1;
        self.statistics.stream_count += session.stream_count;
        self.statistics.reserved_bytes += session.reserved_bytes;
        self.classify_identity(&session.identity);
        self.sessions.insert(key, session);
        self.enforce_memory_quota();
    }

    fn enforce_memory_quota(&mut self) {
        while self.statistics.reserved_bytes > self.budget.limit() / 8 * 7 && self.evict_oldest() {}
    }

    /// A session is being parked because of an outage on the connector's side that began at `failed_at`.
    pub fn record_interruption(&mut self, failed_at: Instant, noticed_at: Instant) {
        // Each session dates a common failure by its own last answer.
        let (first, last) = (failed_at - RESUME_TIMEOUT, failed_at + RESUME_TIMEOUT);
        let ends_at = noticed_at + RETURN_TIMEOUT;
        let exemption = self.exemption.get_or_insert(Exemption { failure_times: first..=last, ends_at });
        exemption.failure_times =
            first.min(*exemption.failure_times.start())..=last.max(*exemption.failure_times.end());
        exemption.ends_at = exemption.ends_at.max(ends_at);
    }

    /// A session has returned from an outage that began at `failed_at`. `services` has the service of each stream.
    pub fn record_return<'a>(
        &mut self,
        now: Instant,
        failed_at: Instant,
        is_connector_side: bool,
        services: impl Iterator<Item = &'a Name>,
    ) {
        if !is_connector_side {
            if now - failed_at < MAX_CONGESTION_OUTAGE {
                for service in services {
                    self.returns.get_or_insert_default().record_return(now);
                    self.returns_by_service.entry(service.clone()).or_default().record_return(now);
                }
            }
        } else if let Some(exemption) = self.exemption.as_mut().filter(|it| it.failure_times.contains(&failed_at)) {
            exemption.ends_at = exemption.ends_at.max(now + RESUME_TIMEOUT);
        }
    }

    /// The connector has no relay, so no session can return.
    pub fn record_detachment(&mut self, now: Instant) {
        self.exemption.iter_mut().for_each(|exemption| exemption.ends_at = now + RETURN_TIMEOUT);
    }

    pub fn run_tick(&mut self, now: Instant) {
        self.exemption.take_if(|exemption| now >= exemption.ends_at);
        self.returns.take_if(|returns| !returns.run_tick(now));
        self.returns_by_service.retain(|_, returns| returns.run_tick(now));
        self.enforce_memory_quota();
        let evicted_count = self.statistics.evicted_session_count;
        if std::mem::replace(&mut self.previous_evicted_count, evicted_count) == evicted_count
            && self.evicted.is_empty()
        {
            self.released_count = 0;
        }
    }

    /// Returns the ranges of the keys that may be evicted, the oldest first.
    fn list_evictable_ranges(&self) -> impl Iterator<Item = (Bound<ParkingKey>, Bound<ParkingKey>)> + use<> {
        let times = self.exemption.as_ref().map(|exemption| &exemption.failure_times);
        let older = (Bound::Unbounded, times.map_or(Bound::Unbounded, |it| Bound::Excluded((*it.start(), 0))));
        [older].into_iter().chain(times.map(|it| (Bound::Excluded((*it.end(), u64::MAX)), Bound::Unbounded)))
    }

    fn list_evictable_keys<'a>(
        &self,
        keys: &'a BTreeSet<ParkingKey>,
    ) -> impl Iterator<Item = &'a ParkingKey> + use<'a> {
        self.list_evictable_ranges().flat_map(|range| keys.range(range))
    }

    /// Leaves out those of `keys` that are spared: the ones from `end` on whose client has closed no link. `keys` is sorted,
    /// and has every evictable session that `is_member` accepts.
    fn select_unspared_keys<'a>(
        &'a self,
        keys: impl Iterator<Item = &'a ParkingKey>,
        end: Instant,
        is_member: impl Fn(&ParkedSession) -> bool,
    ) -> impl Iterator<Item = &'a ParkingKey> {
        let is_exempt = |key: &ParkingKey| self.exemption.as_ref().is_some_and(|it| it.failure_times.contains(&key.0));
        let closed = self.closed_keys.range((end, 0)..);
        keys.take_while(move |key| key.0 < end)
            .chain(closed.filter(move |key| !is_exempt(key) && is_member(&self.sessions[key])))
    }

    /// Sessions that have failed since this time may only be congested.
    fn get_evictable_end(&self) -> Instant {
        let list_stream_counts = |since| {
            let sessions = self.sessions.range((since, 0)..).map(|(_, session)| session);
            sessions.filter(|it| !it.has_closed_link).map(|it| it.stream_count)
        };
        self.returns.as_ref().map_or(Instant::NEVER, |returns| returns.get_evictable_end(list_stream_counts))
    }

    /// The same for the limit of `service`.
    fn get_service_evictable_end(&self, service: &Name) -> Instant {
        let Some((returns, keys)) = self.returns_by_service.get(service).zip(self.by_service.get(service)) else {
            return Instant::NEVER;
        };
        returns.get_evictable_end(|since| {
            let sessions = keys.range((since, 0)..).map(|key| &self.sessions[key]);
            sessions.filter(|it| !it.has_closed_link).map(|it| it.count_service_streams(service))
        })
    }

    fn list_evictable_sessions(&self) -> impl Iterator<Item = (&ParkingKey, &ParkedSession)> {
        let keys = self.list_evictable_ranges().flat_map(|range| self.sessions.range(range)).map(|(key, _)| key);
        self.select_unspared_keys(keys, self.get_evictable_end(), |_| true).map(|key| (key, &self.sessions[key]))
    }

    /// Returns whether the session was being evicted.
    pub fn remove(&mut self, key: ParkingKey) -> bool {
        self.take_session(key);
        self.evicted.remove(&key).is_some()
    }

    fn take_session(&mut self, key: ParkingKey) -> Option<ParkedSession> {
        let session = self.sessions.remove(&key)?;
        self.closed_keys.remove(&key);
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

    /// Makes room for a stream of `identity` to `service`. Each comes with the number of its streams beyond its limit,
    /// if it has reached that. If either limit must refuse the stream, no session is evicted.
    pub fn evict_for_limits(
        &mut self,
        (service, service_excess): (&Name, Option<usize>),
        (identity, identity_excess): (&Name, Option<usize>),
    ) -> Result<(), Reason> {
        let count_streams = |it: &ParkedSession| it.count_service_streams(service);
        let count_own_streams = |it: &ParkedSession| if it.identity == *identity { it.stream_count } else { 0 };
        let mut keys = BTreeSet::new();
        if let Some(count) = identity_excess {
            let candidates =
                self.by_identity.get(identity).into_iter().flat_map(|it| self.list_evictable_keys(&it.keys));
            self.select_sessions(&mut keys, candidates, count, count_own_streams).ok_or(Reason::IdentityLimit)?;
        }
        if let Some(count) = service_excess {
            let end = self.get_service_evictable_end(service);
            let candidates = self.by_service.get(service).into_iter().flat_map(|keys| self.list_evictable_keys(keys));
            let candidates = self.select_unspared_keys(candidates, end, |it| count_streams(it) > 0);
            self.select_sessions(&mut keys, candidates, count, count_streams).ok_or(Reason::ServiceLimit)?;
        }
        keys.into_iter().for_each(|key| _ = self.evict_session(Some(key)));
        Ok(())
    }

    /// Adds the oldest of `candidates` to `keys`, until those and the evicted sessions have more than `excess_count`
    /// streams. Returns `None` if all of them have too few.
    fn select_sessions<'a>(
        &self,
        keys: &mut BTreeSet<ParkingKey>,
        mut candidates: impl Iterator<Item = &'a ParkingKey>,
        excess_count: usize,
        count_streams: impl Fn(&ParkedSession) -> usize,
    ) -> Option<()> {
        let selected_count: usize = keys.iter().map(|key| count_streams(&self.sessions[key])).sum();
        let mut freed_count = self.count_evicted(&count_streams) + selected_count;
        while freed_count <= excess_count {
            let key = *candidates.next()?;
            let stream_count = count_streams(&self.sessions[&key]);
            if stream_count > 0 && keys.insert(key) {
                freed_count += stream_count;
            }
        }
        Some(())
    }

    /// Frees a socket for a connect that has found no descriptor, or no local port towards `address`. Returns whether
    /// one is about to be free.
    pub fn release_socket(&mut self, address: Option<SocketAddr>) -> bool {
        while self.released_count == 0 {
            let has_evicted = match address {
                Some(address) => self.evict_session(self.find_connected_session(address)),
                None => self.statistics.stream_count > 0 && self.evict_oldest(),
            };
            if !has_evicted {
                return false;
            }
        }
        self.released_count -= 1;
        true
    }

    fn find_connected_session(&self, address: SocketAddr) -> Option<ParkingKey> {
        self.list_evictable_sessions()
            .find(|(_, session)| session.peer_addresses.contains(&address))
            .map(|(&key, _)| key)
    }

    fn evict_oldest(&mut self) -> bool {
        let find_oldest = |identity: &Name| {
            let keys = self.list_evictable_keys(&self.by_identity[identity].keys);
            self.select_unspared_keys(keys, self.get_evictable_end(), |it| it.identity == *identity).next()
        };
        let oldest = self.large_identities.iter().filter_map(find_oldest).min();
        self.evict_session(oldest.or_else(|| self.list_evictable_sessions().next().map(|it| it.0)).copied())
    }

    /// The caller may hold another session's lock, so this one's worker ends it.
    fn evict_session(&mut self, key: Option<ParkingKey>) -> bool {
        let Some((key, session)) = key.and_then(|key| Some((key, self.take_session(key)?))) else { return false };
        self.statistics.evicted_session_count += 1;
        self.released_count += session.stream_count;
        session.address.get_inbox().post_message(Message::Evict(session.address.session.clone()));
        self.evicted.insert(key, session);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Weak;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::connector::inbox::Inbox;

    fn create_session(identity: &Name, service: &Name, stream_count: usize, has_closed_link: bool) -> ParkedSession {
        let inboxes = Arc::new([Inbox::default()]);
        let address = Arc::new(SessionAddress { session: Weak::new(), worker_index: 0.into(), inboxes });
        let (identity, services) = (identity.clone(), vec![(service.clone(), stream_count)]);
        let (peer_addresses, reserved_bytes) = (Vec::new(), 0);
        ParkedSession { address, identity, services, peer_addresses, stream_count, reserved_bytes, has_closed_link }
    }

    /// Parks random sessions, and evicts at a service's limit or for descriptors until none gives way.
    #[test]
    fn a_closed_link_ends_a_sessions_sparing_and_keeps_its_order() {
        let [service, identity] = ["full", "laptop"].map(|name| name.parse::<Name>().unwrap());
        let now = Instant::ZERO + Duration::from_secs(1000);
        for seed in 0..400 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (has_return, is_service_limit, is_identity_large) = (rng.random(), rng.random(), rng.random());
            let mut parking = Parking::new(Budget::new(1 << 30), if is_identity_large { 16 } else { usize::MAX });
            let mut expected_keys = BTreeSet::new();
            for number in 0..8 {
                let (age, has_closed_link) = (Duration::from_millis(rng.random_range(4500..60_000)), rng.random());
                parking.insert((now - age, number), create_session(&identity, &service, 1, has_closed_link));
                let is_spared = has_return && !has_closed_link && age <= MAX_CONGESTION_OUTAGE;
                expected_keys.extend((!is_spared).then_some((now - age, number)));
            }
            if has_return {
                parking.record_return(now, now - RESUME_TIMEOUT, false, std::iter::once(&service));
            }
            let evict_next = || {
                match is_service_limit {
                    true => _ = parking.evict_for_limits((&service, Some(0)), (&identity, None)),
                    false => _ = parking.evict_oldest(),
                }
                parking.evicted.pop_first().map(|(key, _)| key)
            };
            assert_eq!(Vec::from_iter(std::iter::from_fn(evict_next)), Vec::from_iter(expected_keys), "seed {seed}");
        }
    }

    #[test]
    fn only_a_services_own_returns_spare_its_sessions_at_its_limit() {
        let [full, other, identity] = ["full", "other", "laptop"].map(|name| name.parse::<Name>().unwrap());
        for (returning, expected) in [(&other, Ok(())), (&full, Err(Reason::ServiceLimit))] {
            let mut parking = Parking::new(Budget::new(1 << 30), usize::MAX);
            let session = create_session(&identity, &full, 2, false);
            let failed_at = Instant::ZERO + Duration::from_secs(100);
            parking.insert((failed_at, 1), session);
            parking.record_return(failed_at + 2 * RESUME_TIMEOUT, failed_at, false, std::iter::once(returning));
            assert_eq!(parking.evict_for_limits((&full, Some(0)), (&other, None)), expected);
        }
    }
}
