//! A gossip that waits for its link. Links share the bytes of its directory update.

use std::sync::Arc;

use super::gossip_buffer::UNRESERVED_GOSSIP_SIZE;
use crate::{
    budget::{Budget, Reservation},
    wire::Gossip,
};

#[derive(Debug)]
pub(crate) struct EncodedUpdate {
    pub bytes: Box<[u8]>,
    /// Empty for a copy that counts as part of the directory.
    pub reservation: Reservation,
}

#[derive(Debug)]
pub(crate) struct OutgoingGossip {
    bytes: Box<[u8]>,
    /// With the offset in `bytes` at which it belongs.
    update: Option<(usize, Arc<EncodedUpdate>)>,
    sent_size: usize,
    reservation: Option<Reservation>,
}

impl OutgoingGossip {
    /// With an `update`, `gossip` must have none of its own.
    pub fn new(gossip: &Gossip, update: Option<Arc<EncodedUpdate>>) -> Self {
        let mut bytes = weir_directory::encode(gossip).into_boxed_slice();
        let update = update.map(|update| (Gossip::mark_encoded_update(&mut bytes), update));
        Self { bytes, update, sent_size: 0, reservation: None }
    }

    /// Reserves the bytes that are not shared, if that leaves `headroom` in `budget`.
    #[must_use]
    pub fn try_reserve(&mut self, budget: &Budget, headroom: usize) -> bool {
        self.bytes.len() <= UNRESERVED_GOSSIP_SIZE
            || self.reservation.insert(budget.create_reservation()).try_resize(self.bytes.len(), headroom)
    }

    pub(super) fn reserved_bytes(&self) -> usize {
        self.reservation.as_ref().map_or(0, Reservation::size)
    }

    /// Returns up to `max_size` unsent bytes, and whether they are the last.
    pub(super) fn get_fragment(&self, max_size: usize) -> (&[u8], bool) {
        let (offset, update) = self.update.as_ref().map_or((0, &[][..]), |(offset, update)| (*offset, &update.bytes));
        let part = match self.sent_size.checked_sub(offset) {
            None => &self.bytes[self.sent_size..offset],
            Some(size) if size < update.len() => &update[size..],
            Some(_) => &self.bytes[self.sent_size - update.len()..],
        };
        let size = part.len().min(max_size);
        (&part[..size], self.sent_size + size == self.bytes.len() + update.len())
    }

    pub(super) fn record_sent(&mut self, size: usize) {
        self.sent_size += size;
    }
}
