//! Onion layers. The layer of hop `i` covers the body and every deeper tag slot, and puts its tag in slot `i`.
//! Shallower slots must be zero, so no bit of a payload is unauthenticated. The nonce is the lane and that lane's
//! cell counter, so a dropped, replayed, reordered or relabelled cell fails like an altered one.

use aegis::aegis128l::Aegis128L;

use crate::wire::{HOP_COUNT, Lane, Payload, TAG_SIZE};

/// AEGIS allows 2^48 messages per key. A layer that reaches this fails, and its streams resume under new keys.
const MAX_CELL_COUNT: u64 = 1 << 47;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a cell failed authentication")]
pub struct IntegrityError;

/// The keys and counters that the client shares with one hop.
pub struct Layer {
    hop_index: u8,
    sealing: Direction,
    opening: Direction,
}

struct Direction {
    key: [u8; 16],
    cell_counts: [u64; 2],
}

impl Direction {
    fn create_cipher(&mut self, lane: Lane) -> Aegis128L<TAG_SIZE> {
        let cell_count = &mut self.cell_counts[lane as usize];
        let nonce = (u128::from(lane as u8) << 64 | u128::from(*cell_count)).to_le_bytes();
        *cell_count += 1;
        Aegis128L::new(&self.key, &nonce)
    }
}

impl Layer {
    pub fn new(hop_index: u8, sealing_key: [u8; 16], opening_key: [u8; 16]) -> Self {
        assert!(usize::from(hop_index) < HOP_COUNT, "hop_index {hop_index} is out of range");
        let create_direction = |key| Direction { key, cell_counts: [0; 2] };
        Self { hop_index, sealing: create_direction(sealing_key), opening: create_direction(opening_key) }
    }

    fn covered_offset(&self) -> usize {
        (usize::from(self.hop_index) + 1) * TAG_SIZE
    }

    /// Adds this layer. Cells must be sent in the order in which they are sealed, within each lane.
    pub fn seal(&mut self, lane: Lane, payload: &mut Payload) {
        let (slots, covered) = payload.split_at_mut(self.covered_offset());
        let tag = self.sealing.create_cipher(lane).encrypt_in_place(covered, &[]);
        *slots.last_chunk_mut().expect("a layer has a slot") = tag;
    }

    /// Removes this layer and clears its slot.
    pub fn open(&mut self, lane: Lane, payload: &mut Payload) -> Result<(), IntegrityError> {
        let (slots, covered) = payload.split_at_mut(self.covered_offset());
        let (unused_slots, slot) = slots.split_last_chunk_mut().expect("a layer has a slot");
        if !is_zero(unused_slots) || self.opening.cell_counts[lane as usize] >= MAX_CELL_COUNT {
            return Err(IntegrityError);
        }
        let tag = std::mem::take(slot);
        self.opening.create_cipher(lane).decrypt_in_place(covered, &tag, &[]).map_err(|_| IntegrityError)
    }
}

/// Returns whether the body is in the clear. Otherwise the cell belongs to a deeper hop.
pub fn is_innermost(payload: &Payload) -> bool {
    is_zero(&payload[..HOP_COUNT * TAG_SIZE])
}

/// Prepares a payload for its first layer.
pub fn clear_slots(payload: &mut Payload) {
    payload[..HOP_COUNT * TAG_SIZE].fill(0);
}

/// Checks what a relay can check of a backward cell: that the slots up to its own are still unused.
pub fn are_slots_unused(payload: &Payload, hop_index: u8) -> bool {
    is_zero(&payload[..(usize::from(hop_index) + 1) * TAG_SIZE])
}

fn is_zero(slots: &[u8]) -> bool {
    slots.as_chunks::<TAG_SIZE>().0.iter().all(|slot| u128::from_ne_bytes(*slot) == 0)
}
