//! Joins the fragments of a gossip, within the node's memory budget.
//!
//! A gossip that finds no memory is discarded and requested again, and its link stays open.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use weir_directory::{Head, KeyChain, SignedHead};

use crate::{
    Instant,
    budget::{Budget, Reservation},
    wire::{CloseReason, Gossip, Violation, decode_prefix},
};

/// A link's own reservation covers a gossip of this size in each direction.
pub(super) const UNRESERVED_GOSSIP_SIZE: usize = 1 << 10;
/// Up to this size a gossip may use the last free bytes, so that a revocation gets through a full relay.
pub(crate) const SMALL_GOSSIP_SIZE: usize = 64 << 10;
pub(crate) const MEMORY_REFUSAL: CloseReason = CloseReason::Unavailable { retry_after_ms: 2000 };
const REQUEST_DELAY: Duration = Duration::from_millis(500);

/// Lets a relay receive one directory update outside its budget, which does not cover the directory either.
/// Only an update that starts with a newer, validly signed head gets the slot.
#[derive(Debug, Clone)]
pub struct UpdateSlot(Arc<Mutex<SlotState>>);

#[derive(Debug)]
struct SlotState {
    /// Of the relay's directory.
    version: u64,
    chain: KeyChain,
    is_taken: bool,
}

#[derive(Debug)]
struct SlotGuard {
    slot: UpdateSlot,
    /// Of the update.
    version: u64,
}

impl UpdateSlot {
    pub(crate) fn new(version: u64, chain: KeyChain) -> Self {
        Self(Arc::new(Mutex::new(SlotState { version, chain, is_taken: false })))
    }

    pub(crate) fn set_head(&self, head: &Head) {
        let mut state = self.0.lock();
        (state.version, state.chain) = (head.version, head.chain.clone());
    }

    /// `update` is the start of an encoded update.
    fn try_acquire(&self, update: &[u8]) -> Option<SlotGuard> {
        let (signed, mut state) = (decode_prefix::<SignedHead>(update)?, self.0.lock());
        (!state.is_taken && signed.head.version > state.version && signed.verify(&state.chain)).then(|| {
            state.is_taken = true;
            SlotGuard { slot: self.clone(), version: signed.head.version }
        })
    }
}

impl Drop for SlotGuard {
    fn drop(&mut self) {
        self.slot.0.lock().is_taken = false;
    }
}

/// What all links of a node share for their incomplete gossip.
#[derive(Debug)]
pub(super) struct GossipMemory {
    pub budget: Budget,
    pub slot: Option<UpdateSlot>,
}

#[derive(Debug)]
enum Storage {
    Budget,
    Slot(SlotGuard),
    Discarded { size: usize, has_update: bool },
}

#[derive(Debug)]
pub(super) struct GossipBuffer {
    bytes: Vec<u8>,
    max_size: usize,
    storage: Storage,
    /// Covers the capacity of `bytes` with [`Storage::Budget`].
    reservation: Reservation,
    slot: Option<UpdateSlot>,
    /// When to ask the peer to repeat what was discarded.
    request_at: Instant,
}

impl GossipBuffer {
    pub fn new(max_size: usize, GossipMemory { budget, slot }: &GossipMemory) -> Self {
        let (reservation, slot) = (budget.create_reservation(), slot.clone());
        Self { bytes: Vec::new(), max_size, storage: Storage::Budget, reservation, slot, request_at: Instant::NEVER }
    }

    /// Returns an empty buffer with the same limits.
    pub fn create_sibling(&self) -> Self {
        Self::new(self.max_size, &GossipMemory { budget: self.reservation.budget().clone(), slot: self.slot.clone() })
    }

    pub fn reserved_bytes(&self) -> usize {
        self.reservation.size()
    }

    /// Returns the gossip that `fragment` completes, unless it was discarded.
    pub fn append_fragment(
        &mut self,
        now: Instant,
        is_last: bool,
        fragment: &[u8],
    ) -> Result<Option<Box<Gossip>>, CloseReason> {
        const INVALID: CloseReason = CloseReason::Protocol(Violation::InvalidGossip);
        let size =
            fragment.len() + if let Storage::Discarded { size, .. } = self.storage { size } else { self.bytes.len() };
        if size > self.max_size {
            return Err(INVALID);
        }
        let has_memory = match &self.storage {
            Storage::Discarded { .. } => false,
            _ if is_last => true,
            Storage::Slot(guard) => guard.version > guard.slot.0.lock().version,
            Storage::Budget => self.reserve_capacity(size) || self.acquire_slot(),
        };
        if has_memory {
            self.bytes.reserve_exact(if is_last { fragment.len() } else { 0 });
            self.bytes.extend_from_slice(fragment);
        } else {
            self.discard_fragment(size, fragment)?;
        }
        if !is_last {
            return Ok(None);
        }
        let bytes = self.take_bytes(Storage::Budget);
        if !has_memory {
            self.request_at = self.request_at.min(now + REQUEST_DELAY);
            return Ok(None);
        }
        Gossip::decode(&bytes).map(Some).ok_or(INVALID)
    }

    /// A large gossip must leave an eighth of the budget and as much as it takes, so that no peer can fill the budget with one.
    fn reserve_capacity(&mut self, size: usize) -> bool {
        if size <= self.bytes.capacity() {
            return true;
        }
        let capacity = size.max(self.bytes.len() / 4 * 5).min(self.max_size);
        let headroom = if size <= SMALL_GOSSIP_SIZE { 0 } else { self.reservation.budget().limit() / 8 + capacity };
        let is_reserved = capacity <= UNRESERVED_GOSSIP_SIZE || self.reservation.try_resize(capacity, headroom);
        if is_reserved {
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        is_reserved
    }

    fn acquire_slot(&mut self) -> bool {
        let update = Gossip::find_encoded_update(&self.bytes);
        let Some(guard) = update.and_then(|update| self.slot.as_ref()?.try_acquire(update)) else { return false };
        self.storage = Storage::Slot(guard);
        self.reservation.shrink_to(0);
        true
    }

    /// Fails for a gossip without an update once even an empty budget would not hold its `size`.
    fn discard_fragment(&mut self, size: usize, fragment: &[u8]) -> Result<(), CloseReason> {
        let has_update = match self.storage {
            Storage::Discarded { has_update, .. } => has_update,
            _ => Gossip::find_encoded_update(if self.bytes.is_empty() { fragment } else { &self.bytes }).is_some(),
        };
        self.take_bytes(Storage::Discarded { size, has_update });
        let is_oversize = !has_update && size > self.reservation.budget().limit() / 16 * 7;
        if is_oversize { Err(MEMORY_REFUSAL) } else { Ok(()) }
    }

    fn take_bytes(&mut self, storage: Storage) -> Vec<u8> {
        self.storage = storage;
        self.reservation.shrink_to(0);
        std::mem::take(&mut self.bytes)
    }

    /// Returns whether to send `GossipRequest`. While the slot is taken, a repetition would be discarded too.
    pub fn take_request(&mut self, now: Instant) -> bool {
        let is_due = now >= self.request_at && self.slot.as_ref().is_none_or(|slot| !slot.0.lock().is_taken);
        if is_due {
            self.request_at = Instant::NEVER;
        }
        is_due
    }
}
