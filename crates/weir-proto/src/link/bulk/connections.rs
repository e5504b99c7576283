//! Which bulk connections a link has, and which it needs.

use std::time::Duration;

use crate::{
    Instant,
    link::Connection,
    wire::{MAX_BULK_CONNECTION_COUNT, Purpose},
};

/// The first connection is dialed after this many recent paced bytes. Small replies are not worth a TLS handshake.
const DIAL_THRESHOLD: u32 = 32 << 10;
/// Without loss, a link has at most one connection for this many recent bytes.
const BYTES_PER_CONNECTION: u32 = 128 << 10;
/// Handshakes are not paced, and several at once would overflow a short queue.
const DIAL_INTERVAL: Duration = Duration::from_millis(20);
/// Each costs the relay a handshake and a descriptor, so a link uses fewer than the protocol allows.
const MAX_COUNT: u8 = 11;
/// Drivers choose Reno or CUBIC for this many. The others may have BBR, for a path that is too fast and too lossy for those.
pub const RENO_CONNECTION_COUNT: u8 = 7;
/// From this jitter on, a stalled host looks like a retransmission, and each would ask for further connections.
const MIN_MISLEADING_JITTER: Duration = Duration::from_millis(200);
const MAX_COUNT_UNDER_JITTER: u8 = 1;
const REDIAL_INTERVAL: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

/// A set of connections, with one bit for each index.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct ConnectionSet(u16);

impl ConnectionSet {
    pub fn contains(self, connection: Connection) -> bool {
        self.0 & (1 << connection.index()) != 0
    }

    pub fn insert(&mut self, connection: Connection) {
        self.0 |= 1 << connection.index();
    }

    /// Returns whether it was present.
    pub fn remove(&mut self, connection: Connection) -> bool {
        let was_present = self.contains(connection);
        self.0 &= !(1 << connection.index());
        was_present
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(mut self) -> impl Iterator<Item = Connection> + Clone {
        std::iter::from_fn(move || {
            let index = (self.0 != 0).then(|| self.0.trailing_zeros())?;
            self.0 &= self.0 - 1;
            Some(Connection::from_index(index as usize))
        })
    }
}

#[derive(Debug, Default)]
pub(in crate::link) struct BulkConnections {
    /// Without pacing, one connection is all that this side asks for.
    is_paced: bool,
    /// The worker index and the token from `Welcome`, on the dialer's side.
    pub address: Option<(u8, u64)>,
    /// The listener may yet refuse these, so they count as dialing until a record arrives on them.
    dialing: ConnectionSet,
    pub open: ConnectionSet,
    /// These must send a record, to confirm that they are open or to keep a NAT's mapping.
    pub keepalives: ConnectionSet,
    /// These take no more records, and are read until they end. Those also in `keepalives` have yet to send `Retire`.
    pub retiring: ConnectionSet,
    /// The keepalives of these must be confirmed by a report, even on the listener's side.
    pub probes: ConnectionSet,
    keepalive_at: Instant,
    /// A paced record has passed since the last keepalives.
    is_active: bool,
    /// It halves with each `KEEPALIVE_INTERVAL`.
    paced_bytes: u32,
    /// How many either side has asked for.
    requested_count: u8,
    pub is_request_pending: bool,
    redial_at: Instant,
    has_jitter: bool,
}

impl BulkConnections {
    pub fn new(is_paced: bool) -> Self {
        Self { is_paced, ..Self::default() }
    }

    pub fn count_bytes(&mut self, byte_count: usize) {
        self.is_active = true;
        self.paced_bytes = self.paced_bytes.saturating_add(byte_count as u32);
        self.requested_count = self.requested_count.max((self.paced_bytes >= DIAL_THRESHOLD).into());
    }

    /// How many connections the recent traffic is worth, if their only use is their initial windows.
    pub fn count_amortized(&self) -> u8 {
        (self.paced_bytes / BYTES_PER_CONNECTION).min(MAX_COUNT.into()) as u8
    }

    pub fn requested_count(&self) -> u8 {
        self.requested_count
    }

    pub fn is_complete(&self) -> bool {
        self.open.len() >= usize::from(MAX_COUNT)
    }

    pub fn request_count(&mut self, count: u8) {
        let earlier_count = self.requested_count;
        self.apply_request(if self.is_paced { count } else { 0 });
        self.is_request_pending |= self.requested_count > earlier_count && self.address.is_none();
    }

    pub fn apply_request(&mut self, count: u8) {
        self.requested_count = self.requested_count.max(count.min(MAX_COUNT));
    }

    pub fn set_jitter(&mut self, jitter: Duration) {
        self.has_jitter = jitter >= MIN_MISLEADING_JITTER;
    }

    /// Returns what to dial, if anything is due.
    pub fn start_dial(&mut self, now: Instant) -> Option<Purpose> {
        let count = self.requested_count.min(if self.has_jitter { MAX_COUNT_UNDER_JITTER } else { MAX_COUNT });
        let is_due = self.open.len() + self.dialing.len() < count.into() && now >= self.redial_at;
        let (worker_index, token) = self.address.filter(|_| is_due)?;
        let is_free = |connection| !self.is_established(connection) && !self.dialing.contains(connection);
        let index = (0..MAX_BULK_CONNECTION_COUNT).find(|&index| is_free(Connection::Bulk(index)))?;
        self.dialing.insert(Connection::Bulk(index));
        self.redial_at = now + DIAL_INTERVAL;
        Some(Purpose::Bulk { worker_index, token, index })
    }

    pub fn insert(&mut self, now: Instant, connection: Connection) {
        self.dialing.remove(connection);
        self.open.insert(connection);
        self.keepalive_at = now + KEEPALIVE_INTERVAL;
    }

    /// A connection has ended that has retired or has carried no paced record.
    pub fn remove(&mut self, now: Instant, connection: Connection) {
        for set in [&mut self.dialing, &mut self.open, &mut self.keepalives, &mut self.probes] {
            set.remove(connection);
        }
        if !self.retiring.remove(connection) {
            self.redial_at = now + REDIAL_INTERVAL;
        }
    }

    pub fn is_established(&self, connection: Connection) -> bool {
        connection == Connection::Interactive || self.open.contains(connection) || self.retiring.contains(connection)
    }

    pub fn retire(&mut self, connection: Connection) {
        if self.open.remove(connection) {
            self.retiring.insert(connection);
            self.keepalives.insert(connection);
            self.requested_count = 1;
        }
    }

    /// Returns whether there is a connection to probe.
    pub fn schedule_probes(&mut self) -> bool {
        // A listener's first keepalive accepts the connection, and must stay `Padding`.
        for connection in self.open.iter() {
            if !self.keepalives.contains(connection) {
                self.keepalives.insert(connection);
                self.probes.insert(connection);
            }
        }
        !self.open.is_empty()
    }

    /// An idle link keeps only its first bulk connection.
    pub fn schedule_keepalives(&mut self, now: Instant) {
        if now < self.keepalive_at {
            return;
        }
        self.keepalive_at = now + KEEPALIVE_INTERVAL;
        self.paced_bytes /= 2;
        if self.address.is_some() {
            self.open.iter().for_each(|connection| self.keepalives.insert(connection));
            if !std::mem::take(&mut self.is_active) {
                self.open.iter().skip(1).for_each(|connection| self.retire(connection));
            }
        }
    }
}
