//! One onion layer: an in-place AEAD operation with a 16-byte tag and one byte of associated data.

use std::time::{Duration, Instant};

use aegis::aegis128l::Aegis128L;
use anyhow::{Result, ensure};

use crate::{RUN_DURATION, compute_cost_per_kibibyte, generate_random_bytes};

const ASSOCIATED_DATA: [u8; 1] = [1];
const BATCH_CELL_COUNT: usize = 32;
const CELL_SIZE: usize = 1024;
/// The part of a cell that the layer covers. It is unaligned, as it is inside a TLS record.
const MESSAGE_RANGE: std::ops::Range<usize> = 4..992;
/// Each circuit has a sealing and an opening key.
const CIRCUIT_COUNT: usize = 30_000;

/// A key inside a larger circuit structure, so that keys do not share cache lines.
#[derive(Clone)]
#[repr(C, align(64))]
struct Layer {
    key: [u8; 16],
    counter: u64,
    _padding: [u8; 216],
}

/// Loads the keys of a whole batch before any is used, so that the cache misses overlap.
fn load_ciphers(layers: &mut [Layer], indexes: [usize; BATCH_CELL_COUNT]) -> [Aegis128L<16>; BATCH_CELL_COUNT] {
    indexes.map(|index| {
        let layer = &mut layers[index];
        layer.counter += 1;
        Aegis128L::new(&layer.key, &u128::from(layer.counter).to_le_bytes())
    })
}

/// Returns the mean of seal and open, because a relay does one of the two to each cell.
pub fn measure_layer() -> Result<f64> {
    let create_layer = |_| Layer { key: rand::random(), counter: 0, _padding: [0; _] };
    let mut sealers: Vec<_> = (0..CIRCUIT_COUNT).map(create_layer).collect();
    // A separate table: a seal must not load the key of the following open into the cache.
    let mut openers = sealers.clone();
    let plaintext = generate_random_bytes(BATCH_CELL_COUNT * CELL_SIZE);
    let (mut cells, mut tags) = (plaintext.clone(), [[0; 16]; BATCH_CELL_COUNT]);
    let (mut duration, mut byte_count) = (Duration::ZERO, 0);
    while duration < RUN_DURATION {
        let indexes = std::array::from_fn(|_| rand::random_range(0..CIRCUIT_COUNT));
        let start = Instant::now();
        for ((cell, tag), cipher) in cells.chunks_mut(CELL_SIZE).zip(&mut tags).zip(load_ciphers(&mut sealers, indexes))
        {
            *tag = cipher.encrypt_in_place(&mut cell[MESSAGE_RANGE], &ASSOCIATED_DATA);
        }
        for ((cell, tag), cipher) in cells.chunks_mut(CELL_SIZE).zip(&tags).zip(load_ciphers(&mut openers, indexes)) {
            cipher.decrypt_in_place(&mut cell[MESSAGE_RANGE], tag, &ASSOCIATED_DATA)?;
        }
        duration += start.elapsed();
        byte_count += 2 * cells.len();
    }
    ensure!(cells == plaintext, "the opened cells differ from the plaintext");
    Ok(compute_cost_per_kibibyte(duration, byte_count))
}
