//! Onion layers. The layer of hop `i` covers the body and every deeper tag slot, and puts its tag in slot `i`.
//! Shallower slots must be zero, so no bit of a cell is unauthenticated. The nonce is the lane and that lane's
//! cell counter, so a dropped, replayed, reordered or relabelled cell fails like an altered one.

mod cipher;

pub use self::cipher::Cipher;
use self::cipher::Key;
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
    key: Key,
    cell_counts: [u64; 2],
}

impl Direction {
    fn take_nonce(&mut self, lane: Lane) -> u128 {
        let cell_count = &mut self.cell_counts[lane as usize];
        let nonce = u128::from(lane as u8) << 64 | u128::from(*cell_count);
        *cell_count += 1;
        nonce
    }
}

impl Layer {
    pub fn new(hop_index: u8, cipher: Cipher, sealing_key: &[u8; 32], opening_key: &[u8; 32]) -> Self {
        assert!(usize::from(hop_index) < HOP_COUNT, "hop_index {hop_index} is out of range");
        let create_direction = |key| Direction { key: Key::new(cipher, key), cell_counts: [0; 2] };
        Self { hop_index, sealing: create_direction(sealing_key), opening: create_direction(opening_key) }
    }

    fn covered_offset(&self) -> usize {
        (usize::from(self.hop_index) + 1) * TAG_SIZE
    }

    /// Adds this layer. Cells must be sent in the order in which they are sealed, within each lane.
    pub fn seal(&mut self, lane: Lane, payload: &mut Payload) {
        let (slots, covered) = payload.split_at_mut(self.covered_offset());
        let nonce = self.sealing.take_nonce(lane);
        *slots.last_chunk_mut().expect("a layer has a slot") = self.sealing.key.seal(nonce, covered);
    }

    /// Removes this layer and clears its slot.
    pub fn open(&mut self, lane: Lane, payload: &mut Payload) -> Result<(), IntegrityError> {
        let (slots, covered) = payload.split_at_mut(self.covered_offset());
        let (unused_slots, slot) = slots.split_last_chunk_mut().expect("a layer has a slot");
        if !is_zero(unused_slots) || self.opening.cell_counts[lane as usize] >= MAX_CELL_COUNT {
            return Err(IntegrityError);
        }
        let (nonce, tag) = (self.opening.take_nonce(lane), std::mem::take(slot));
        if self.opening.key.open(nonce, covered, &tag) { Ok(()) } else { Err(IntegrityError) }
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

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;
    use crate::wire::{BODY_SIZE, CELL_SIZE, get_body, get_body_mut};

    /// Returns the sealing side and the opening side of each hop.
    fn create_layers(key: [u8; 32], cipher: Cipher) -> (Vec<Layer>, Vec<Layer>) {
        let create_pair = |hop_index| {
            let key = key.map(|byte| byte ^ hop_index);
            (Layer::new(hop_index, cipher, &key, &[0; 32]), Layer::new(hop_index, cipher, &[0; 32], &key))
        };
        (0..HOP_COUNT as u8).map(create_pair).unzip()
    }

    fn seal_body(layers: &mut [Layer], lane: Lane, body: &[u8]) -> Payload {
        let mut payload = [0; CELL_SIZE];
        get_body_mut(&mut payload).copy_from_slice(body);
        layers.iter_mut().rev().for_each(|layer| layer.seal(lane, &mut payload));
        payload
    }

    /// Every cipher, hop index and bit index.
    fn list_bit_flips() -> impl Iterator<Item = (Cipher, usize, usize)> {
        let hops = Cipher::ALL.into_iter().flat_map(|cipher| (0..HOP_COUNT).map(move |hop| (cipher, hop)));
        hops.flat_map(|(cipher, hop)| (0..8 * CELL_SIZE).map(move |bit| (cipher, hop, bit)))
    }

    fn flip_bit(payload: &mut Payload, bit: usize) {
        payload[bit / 8] ^= 1 << (bit % 8);
    }

    #[test]
    fn the_next_hop_catches_every_flipped_bit_of_a_forward_cell() {
        for (cipher, hop, bit) in list_bit_flips() {
            let (mut sealing, mut opening) = create_layers([1; 32], cipher);
            let mut payload = seal_body(&mut sealing[hop..], Lane::Bulk, &[7; BODY_SIZE]);
            flip_bit(&mut payload, bit);
            assert_eq!(
                opening[hop].open(Lane::Bulk, &mut payload),
                Err(IntegrityError),
                "{cipher:?}, bit {bit} at hop {hop}"
            );
        }
    }

    #[test]
    fn a_relay_or_the_client_catches_every_flipped_bit_of_a_backward_cell() {
        for (cipher, hop, bit) in list_bit_flips() {
            let (mut sealing, mut opening) = create_layers([1; 32], cipher);
            let mut payload = seal_body(&mut sealing[hop..], Lane::Bulk, &[7; BODY_SIZE]);
            flip_bit(&mut payload, bit);
            let is_forwarded = sealing[..hop].iter_mut().rev().all(|layer| {
                let is_valid = are_slots_unused(&payload, layer.hop_index);
                layer.seal(Lane::Bulk, &mut payload);
                is_valid
            });
            let mut results =
                opening.iter_mut().map(|it| it.open(Lane::Bulk, &mut payload).map(|()| is_innermost(&payload)));
            let result = results.find(|result| *result != Ok(false));
            assert!(!is_forwarded || result == Some(Err(IntegrityError)), "{cipher:?}, bit {bit} after hop {hop}");
        }
    }

    proptest! {
        #![proptest_config(crate::create_property_config(300))]

        #[test]
        fn a_cell_is_clear_at_its_own_hop_only(
            key: [u8; 32],
            cipher in select(&Cipher::ALL),
            body in vec(any::<u8>(), BODY_SIZE),
            cells in vec((0..HOP_COUNT, 0..2usize), 1..20),
        ) {
            let (mut sealing, mut opening) = create_layers(key, cipher);
            for (last_hop, lane) in cells.into_iter().map(|(hop, lane_index)| (hop, Lane::ALL[lane_index])) {
                let mut payload = seal_body(&mut sealing[..=last_hop], lane, &body);
                for (hop, layer) in opening[..=last_hop].iter_mut().enumerate() {
                    prop_assert_eq!(layer.open(lane, &mut payload), Ok(()));
                    prop_assert_eq!([is_innermost(&payload), get_body(&payload) == body], [hop == last_hop; 2]);
                }
            }
        }

        #[test]
        fn only_the_next_cell_of_its_lane_opens(
            key: [u8; 32],
            cipher in select(&Cipher::ALL),
            opened_count in 0..4usize,
            index in 0..5usize,
            lane_index in 0..2usize,
        ) {
            let (mut sealing, mut opening) = create_layers(key, cipher);
            let cells = [(); 5].map(|()| seal_body(&mut sealing, Lane::Interactive, &[7; BODY_SIZE]));
            for mut cell in cells.into_iter().take(opened_count) {
                prop_assert_eq!(opening[0].open(Lane::Interactive, &mut cell), Ok(()));
            }
            let is_opened = opening[0].open(Lane::ALL[lane_index], &mut cells[index].clone()).is_ok();
            prop_assert_eq!(is_opened, index == opened_count && lane_index == 0);
        }
    }
}
