//! The bound on connections that have not finished their handshake, and the choice of which one to evict.

use std::{
    collections::BTreeMap,
    future::pending,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    net::TcpStream,
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{Greeted, backlog::Backlog};
use crate::local_socket::is_descriptor_reserved;

/// The most process memory that one pending handshake holds, until its handler has read the first record.
///
/// Most of it is the 64 KiB that rustls may buffer for a fragmented message of the outer TLS. It includes the
/// slot's overflow connections, which have sent nothing and have no buffers.
/// The handler's own state and the kernel's socket buffers are not included.
pub const PENDING_HANDSHAKE_BYTES: usize = 128 * 1024;

/// What each slot adds to the memory for connections that wait for one.
pub(super) const BACKLOG_BYTES_PER_SLOT: usize = 32 * 1024;
/// For each slot, this many evicted connections that have sent no byte may stay open for `OVERFLOW_TIMEOUT`.
const OVERFLOW_COUNT_PER_SLOT: usize = 8;
const MAX_OVERFLOW_COUNT: usize = 192;
const OVERFLOW_TIMEOUT: Duration = Duration::from_secs(3);

/// Time for a new connection's task to read a ClientHello that is already in the kernel.
const MIN_SILENT_AGE: Duration = Duration::from_millis(50);
/// Time for a round trip on a satellite link. Without it, a reconnection storm evicts every handshake unfinished.
const MIN_STAGE_AGE: Duration = Duration::from_secs(1);
const EVICTION_INTERVAL: Duration = Duration::from_millis(10);

/// How far a connection has progressed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// No complete ClientHello has arrived.
    Silent,
    HelloReceived,
    /// The outer TLS handshake is complete.
    OuterTlsEstablished,
    /// The WebSocket upgrade is complete.
    Upgraded,
    /// Link TLS is complete.
    Authenticated,
}

const STAGE_COUNT: usize = Stage::Authenticated as usize + 1;

/// A listener's pending handshakes.
#[derive(Debug, Clone)]
pub struct PendingHandshakes(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    limit: usize,
    slots: Arc<Semaphore>,
    overflow_limit: usize,
    overflow_slots: Semaphore,
    table: Mutex<Table>,
    backlog: Mutex<Backlog<Greeted>>,
}

/// For each stage, its connections in the order in which they reached it.
#[derive(Debug, Default)]
struct Table {
    stages: [BTreeMap<u64, Entry>; STAGE_COUNT],
    next_sequence: u64,
}

#[derive(Debug)]
struct Entry {
    since: Instant,
    eviction: Arc<Notify>,
}

/// The stage and the sequence number of an entry.
type EntryKey = (Stage, u64);

impl Table {
    fn insert(&mut self, stage: Stage, eviction: Arc<Notify>) -> EntryKey {
        self.next_sequence += 1;
        self.stages[stage as usize].insert(self.next_sequence, Entry { since: Instant::now(), eviction });
        (stage, self.next_sequence)
    }

    fn remove(&mut self, (stage, sequence): EntryKey) -> Option<Entry> {
        self.stages[stage as usize].remove(&sequence)
    }
}

impl PendingHandshakes {
    pub(crate) fn new(limit: usize) -> Self {
        let limit = limit.min(Semaphore::MAX_PERMITS);
        let backlog = Mutex::new(Backlog::new(limit.saturating_mul(BACKLOG_BYTES_PER_SLOT)));
        let overflow_limit = limit.saturating_mul(OVERFLOW_COUNT_PER_SLOT).min(MAX_OVERFLOW_COUNT);
        #[cfg(unix)]
        let overflow_limit = overflow_limit.min(crate::platform::get_descriptor_limit().unwrap_or(0) as usize / 16);
        let (slots, overflow_slots) = (Arc::new(Semaphore::new(limit)), Semaphore::new(overflow_limit));
        Self(Arc::new(Shared { limit, slots, overflow_limit, overflow_slots, table: Mutex::default(), backlog }))
    }

    /// The number of connections that hold a permit now.
    pub fn count(&self) -> usize {
        self.0.limit - self.0.slots.available_permits()
    }

    /// The number of connections that wait for their handshake to start.
    pub fn count_waiting(&self) -> usize {
        self.lock_backlog().len()
    }

    /// The most memory that the connections of both kinds hold now.
    pub fn count_bytes(&self) -> usize {
        let overflow_count = self.0.overflow_limit - self.0.overflow_slots.available_permits();
        let slot_count = self.count().max(overflow_count.div_ceil(OVERFLOW_COUNT_PER_SLOT));
        slot_count * PENDING_HANDSHAKE_BYTES + self.lock_backlog().size()
    }

    pub(super) fn lock_backlog(&self) -> MutexGuard<'_, Backlog<Greeted>> {
        self.0.backlog.lock().expect("no code panics while it holds the backlog")
    }

    /// Waits until a handshake can start and leave a quarter of the slots to new connections, whose priority is not
    /// known before they have had one. It does not wait for handshakes that have stalled.
    pub(super) async fn wait_for_room(&self) {
        let must_wait = || {
            let started = &self.lock_table().stages[Stage::HelloReceived as usize..];
            let mut oldest_entries = started.iter().filter_map(|stage| stage.values().next());
            started.iter().map(BTreeMap::len).sum::<usize>() >= self.0.limit - self.0.limit / 4
                && oldest_entries.all(|entry| entry.since.elapsed() < MIN_STAGE_AGE)
        };
        while must_wait() {
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Waits for a free slot, evicting if there is none. An evicted connection holds its slot until it is dropped.
    pub(crate) async fn acquire_permit(&self) -> HandshakePermit {
        let slot = loop {
            if self.0.slots.available_permits() == 0 {
                self.evict_connection();
            }
            if let Ok(Ok(slot)) = timeout(EVICTION_INTERVAL, self.0.slots.clone().acquire_owned()).await {
                break slot;
            }
        };
        self.create_permit(slot)
    }

    fn create_permit(&self, slot: OwnedSemaphorePermit) -> HandshakePermit {
        let eviction = Arc::new(Notify::new());
        let key = self.lock_table().insert(Stage::Silent, eviction.clone());
        HandshakePermit(Arc::new(PermitState { pending: self.clone(), eviction, held: Mutex::new(Some((key, slot))) }))
    }

    /// Evicts the oldest connection of the lowest stage that has one old enough. Returns whether there was one.
    pub(crate) fn evict_connection(&self) -> bool {
        let stages = &mut self.lock_table().stages;
        // Silent connections are evicted early only while they hold a quarter of the slots. Otherwise connections
        // that stall at a later stage would keep their slots while each new connection evicted the previous one.
        let is_flooded = 4 * stages[Stage::Silent as usize].len() >= stages.iter().map(BTreeMap::len).sum();
        let (stage_count, min_age) = if is_flooded { (1, MIN_SILENT_AGE) } else { (STAGE_COUNT, MIN_STAGE_AGE) };
        let mut oldest_entries = stages[..stage_count].iter_mut().filter_map(BTreeMap::first_entry);
        let victim = oldest_entries.find(|entry| entry.get().since.elapsed() >= min_age);
        victim.map(|entry| entry.remove().eviction.notify_one()).is_some()
    }

    fn lock_table(&self) -> MutexGuard<'_, Table> {
        self.0.table.lock().expect("no code panics while it holds the table")
    }
}

/// A connection's slot among the pending handshakes, held until its handler returns or calls [`Self::release`].
///
/// While the slot is held, the listener cancels the handler at the handshake timeout or to evict the connection.
/// Dropping this handle does not release the slot.
#[derive(Debug, Clone)]
pub struct HandshakePermit(Arc<PermitState>);

#[derive(Debug)]
struct PermitState {
    pending: PendingHandshakes,
    eviction: Arc<Notify>,
    held: Mutex<Option<(EntryKey, OwnedSemaphorePermit)>>,
}

impl HandshakePermit {
    /// Frees the slot. From then on the handler has no timeout, and the caller accounts for the connection.
    pub fn release(&self) {
        if let Some((key, _slot)) = self.lock_held().take() {
            self.0.pending.lock_table().remove(key);
        }
    }

    /// Moves the slot to a new permit, for another task.
    pub(super) fn transfer_slot(&self) -> Option<Self> {
        let (key, slot) = self.lock_held().take()?;
        self.0.pending.lock_table().remove(key);
        Some(self.0.pending.create_permit(slot))
    }

    pub(crate) fn record_progress(&self, stage: Stage) {
        if let Some((key, _)) = &mut *self.lock_held() {
            let mut table = self.0.pending.lock_table();
            if let Some(entry) = table.remove(*key) {
                *key = table.insert(stage, entry.eviction);
            }
        }
    }

    /// Waits until `stream` has a byte, and returns the permit with which to read it, or `None` if it must be closed.
    ///
    /// A proxy connects one round trip before its client's ClientHello arrives. In a reconnection storm, later dials would
    /// evict every such connection within that time. An evicted connection therefore gives up only its slot, if an
    /// overflow slot is free. Nothing evicts it from that, so some dials succeed at any rate of arrivals.
    pub(super) async fn wait_for_first_byte(self, stream: &TcpStream, deadline: Instant) -> Option<Self> {
        let has_byte = async |deadline| matches!(timeout_at(deadline, stream.peek(&mut [0])).await, Ok(Ok(1)));
        let is_evicted = tokio::select! {
            biased;
            () = self.0.eviction.notified() => true,
            has_byte = has_byte(deadline) => if has_byte { return Some(self.clone()) } else { false },
        };
        self.release();
        if !is_evicted || is_descriptor_reserved(SockRef::from(stream), usize::MAX) {
            return None;
        }
        let _overflow_slot = self.0.pending.0.overflow_slots.try_acquire().ok()?;
        if !has_byte(deadline.min(Instant::now() + OVERFLOW_TIMEOUT)).await {
            return None;
        }
        timeout_at(deadline, self.0.pending.acquire_permit()).await.ok()
    }

    /// Runs `connection` until it ends or, while the slot is held, until eviction or `handshake_timeout`.
    pub(crate) async fn supervise(self, handshake_timeout: Duration, connection: impl Future<Output = ()>) {
        /// Frees the slot even if the handler panics or keeps a clone of the permit.
        struct ReleaseOnDrop<'a>(&'a HandshakePermit);
        impl Drop for ReleaseOnDrop<'_> {
            fn drop(&mut self) {
                self.0.release();
            }
        }
        let _guard = ReleaseOnDrop(&self);
        let cancellation = async {
            let _ = timeout(handshake_timeout, self.0.eviction.notified()).await;
            if self.lock_held().is_none() {
                pending().await
            }
        };
        tokio::select! {
            biased;
            () = cancellation => {}
            () = connection => {}
        }
    }

    fn lock_held(&self) -> MutexGuard<'_, Option<(EntryKey, OwnedSemaphorePermit)>> {
        self.0.held.lock().expect("no code panics while it holds the permit")
    }
}
