//! One hop's layer.

use serde::{Deserialize, Serialize};

use super::{
    IntegrityError,
    cipher::{Cipher, Key},
};
use crate::wire::{CELL_SIZE, HOP_COUNT, Lane, MAX_CHUNK_LENGTH, Payload, TAG_SIZE};

/// AEGIS allows 2^48 messages per key. A layer that reaches this fails, and its streams resume under new keys.
const MAX_CELL_COUNT: u64 = 1 << 44;
/// On the paced lanes, this many cells share a keystream, because starting one costs as much as producing 2 KiB.
const KEYSTREAM_LENGTH: usize = 16;
/// The zero bytes that start a relay's own cell. Under a deeper layer they have a probability of 2^-128.
const MARKER_SIZE: usize = 16;
/// After the marker and the tag, one byte says whether another fragment follows.
const FRAGMENT_SIZE: usize = CELL_SIZE - MARKER_SIZE - TAG_SIZE - 1;
/// Holds an `Extend` with the longest name and handshake.
pub const MAX_RELAY_MESSAGE_SIZE: usize = 5 * FRAGMENT_SIZE;

/// The keys and counters that the client shares with one hop.
pub struct Layer {
    is_relay: bool,
    sealing: Direction,
    opening: Direction,
    /// The fragments of a message to or from a relay, until the last one arrives.
    fragments: Vec<u8>,
}

/// Whom a cell is for, after one layer has been removed.
#[derive(Debug, PartialEq, Eq)]
pub enum Recipient {
    DeeperLayer,
    /// With the message, if this cell completes one.
    ThisLayer(Option<Vec<u8>>),
}

struct Direction {
    key: Key,
    cell_counts: [u64; Lane::ALL.len()],
}

/// A connector's layer, for its successor. The predecessor must seal nothing after the capture if that is restored.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerSnapshot {
    /// The encoding of the [`Cipher`] in a handshake.
    pub cipher_index: u8,
    pub sealing: DirectionSnapshot,
    pub opening: DirectionSnapshot,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectionSnapshot {
    secret: [u8; 32],
    pub cell_counts: [u64; Lane::ALL.len()],
}

impl std::fmt::Debug for DirectionSnapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("DirectionSnapshot").field("cell_counts", &self.cell_counts).finish_non_exhaustive()
    }
}

/// Keeps the nonces of the two uses of a key apart.
#[derive(Clone, Copy)]
enum KeyUse {
    Aead,
    Keystream,
}

fn create_nonce(index: u64, lane: Lane, key_use: KeyUse) -> u128 {
    u128::from(key_use as u8) << 72 | u128::from(lane as u8) << 64 | u128::from(index)
}

impl Direction {
    fn get_aead_nonce(&self, lane: Lane) -> u128 {
        create_nonce(self.cell_counts[lane as usize], lane, KeyUse::Aead)
    }

    /// Returns the nonce of the next `cell_count` cells, and counts them.
    fn take_aead_nonce(&mut self, lane: Lane, cell_count: usize) -> u128 {
        let nonce = self.get_aead_nonce(lane);
        self.cell_counts[lane as usize] += cell_count as u64;
        nonce
    }

    fn apply_keystream(&mut self, lane: Lane, mut cells: &mut [Payload]) {
        let length = if lane == Lane::Interactive { 1 } else { KEYSTREAM_LENGTH };
        let cell_count = &mut self.cell_counts[lane as usize];
        while !cells.is_empty() {
            let nonce = create_nonce(*cell_count / length as u64, lane, KeyUse::Keystream);
            let offset = (*cell_count % length as u64) as usize;
            let part = cells.split_off_mut(..cells.len().min(length - offset)).expect("the range is in bounds");
            if offset == 0 {
                self.key.apply_keystream(nonce, part.as_flattened_mut());
            } else {
                // A keystream can only be produced from its start.
                let padded = &mut [[0; CELL_SIZE]; KEYSTREAM_LENGTH][..offset + part.len()];
                padded[offset..].copy_from_slice(part);
                self.key.apply_keystream(nonce, padded.as_flattened_mut());
                part.copy_from_slice(&padded[offset..]);
            }
            *cell_count += part.len() as u64;
        }
    }

    /// `bytes` is a tag and the message after it.
    fn seal_after_tag(&self, nonce: u128, bytes: &mut [u8]) {
        let (tag, message) = bytes.split_first_chunk_mut().expect("a cell has room for a tag");
        *tag = self.key.seal(nonce, message);
    }

    fn open_after_tag(&self, nonce: u128, bytes: &mut [u8]) -> Result<(), IntegrityError> {
        let (tag, message) = bytes.split_first_chunk_mut().expect("a cell has room for a tag");
        self.key.open(nonce, message, tag)
    }
}

impl Layer {
    pub fn new(hop_index: u8, cipher: Cipher, sealing_key: &[u8; 32], opening_key: &[u8; 32]) -> Self {
        assert!(usize::from(hop_index) < HOP_COUNT, "hop_index {hop_index} is out of range");
        let create_direction = |key| Direction { key: Key::new(cipher, key), cell_counts: [0; _] };
        Self {
            is_relay: usize::from(hop_index) < HOP_COUNT - 1,
            sealing: create_direction(sealing_key),
            opening: create_direction(opening_key),
            fragments: Vec::new(),
        }
    }

    pub(super) fn capture_snapshot(&self) -> LayerSnapshot {
        let [sealing, opening] = [&self.sealing, &self.opening]
            .map(|it| DirectionSnapshot { secret: it.key.export_secret().1, cell_counts: it.cell_counts });
        LayerSnapshot { cipher_index: self.sealing.key.export_secret().0 as u8, sealing, opening }
    }

    /// Returns `None` if the cipher is unknown or a count is far beyond `MAX_CELL_COUNT`.
    pub fn restore_connector_layer(LayerSnapshot { cipher_index, sealing, opening }: &LayerSnapshot) -> Option<Self> {
        let cipher = *Cipher::ALL.get(usize::from(*cipher_index))?;
        let mut layer = Self::new(HOP_COUNT as u8 - 1, cipher, &sealing.secret, &opening.secret);
        (layer.sealing.cell_counts, layer.opening.cell_counts) = (sealing.cell_counts, opening.cell_counts);
        sealing.cell_counts.iter().chain(&opening.cell_counts).all(|&it| it <= 2 * MAX_CELL_COUNT).then_some(layer)
    }

    pub(super) fn is_relay(&self) -> bool {
        self.is_relay
    }

    /// Adds a relay's layer. Cells must be sent in the order in which they gain it, within each lane.
    pub fn encrypt_cells(&mut self, lane: Lane, cells: &mut [Payload]) {
        self.sealing.apply_keystream(lane, cells);
    }

    /// Removes a relay's layer from cells of a paced lane, which are never its own.
    pub fn decrypt_cells(&mut self, lane: Lane, cells: &mut [Payload]) {
        self.opening.apply_keystream(lane, cells);
    }

    /// Fills an interactive cell with the start of a message to or from a relay, and returns the number of bytes taken.
    pub fn seal_fragment(&mut self, message: &[u8], cell: &mut Payload) -> usize {
        let size = message.len().min(FRAGMENT_SIZE);
        cell.fill(0);
        let (header, fragment) = cell.split_at_mut(CELL_SIZE - FRAGMENT_SIZE);
        header[MARKER_SIZE + TAG_SIZE] = u8::from(size < message.len());
        fragment[..size].copy_from_slice(&message[..size]);
        self.sealing.seal_after_tag(self.sealing.get_aead_nonce(Lane::Interactive), &mut cell[MARKER_SIZE..]);
        self.encrypt_cells(Lane::Interactive, std::slice::from_mut(cell));
        size
    }

    /// Removes a relay's layer from an interactive cell.
    pub fn open_interactive_cell(&mut self, cell: &mut Payload) -> Result<Recipient, IntegrityError> {
        let nonce = self.opening.get_aead_nonce(Lane::Interactive);
        self.decrypt_cells(Lane::Interactive, std::slice::from_mut(cell));
        let (marker, sealed) = cell.split_first_chunk_mut::<MARKER_SIZE>().expect("a cell has room for a marker");
        if u128::from_ne_bytes(*marker) != 0 {
            return Ok(Recipient::DeeperLayer);
        }
        self.opening.open_after_tag(nonce, sealed)?;
        if self.fragments.len() == MAX_RELAY_MESSAGE_SIZE {
            return Err(IntegrityError);
        }
        self.fragments.reserve_exact(FRAGMENT_SIZE);
        self.fragments.extend_from_slice(&sealed[TAG_SIZE + 1..]);
        Ok(Recipient::ThisLayer((sealed[TAG_SIZE] == 0).then(|| std::mem::take(&mut self.fragments))))
    }

    /// Adds the connector's layer to a chunk whose body is in place.
    pub(super) fn seal_chunk(&mut self, lane: Lane, chunk: &mut [Payload]) {
        let (first, further) = chunk.split_first_mut().expect("a chunk has a cell");
        first[TAG_SIZE] = further.len() as u8;
        let nonce = self.sealing.take_aead_nonce(lane, 1);
        self.sealing.seal_after_tag(nonce, first);
        let nonce = self.sealing.take_aead_nonce(lane, further.len());
        if let Some((message, tag)) = further.as_flattened_mut().split_last_chunk_mut() {
            *tag = self.sealing.key.seal(nonce, message);
        }
    }

    /// Returns the number of cells in the chunk.
    pub(super) fn open_first_cell(&mut self, lane: Lane, cell: &mut Payload) -> Result<usize, IntegrityError> {
        let nonce = self.opening.take_aead_nonce(lane, 1);
        self.opening.open_after_tag(nonce, cell)?;
        let length = get_chunk_length(cell);
        let is_valid = length <= MAX_CHUNK_LENGTH && self.opening.cell_counts[lane as usize] < MAX_CELL_COUNT;
        is_valid.then_some(length).ok_or(IntegrityError)
    }

    pub(super) fn open_further_cells(&mut self, lane: Lane, cells: &mut [Payload]) -> Result<(), IntegrityError> {
        let nonce = self.opening.take_aead_nonce(lane, cells.len());
        let parts = cells.as_flattened_mut().split_last_chunk_mut();
        parts.map_or(Ok(()), |(message, tag)| self.opening.key.open(nonce, message, tag))
    }
}

/// `first_cell` must have been opened.
pub(super) fn get_chunk_length(first_cell: &Payload) -> usize {
    1 + usize::from(first_cell[TAG_SIZE])
}
