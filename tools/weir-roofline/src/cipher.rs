//! One onion layer, with the cipher that this CPU would negotiate and a key that is in the cache.

use std::time::Instant;

use anyhow::{Result, ensure};
use weir_proto::{
    onion::{Cipher, Layer},
    wire::{CELL_SIZE, Lane},
};

use crate::{RUN_DURATION, compute_cost_per_kibibyte};

const BATCH_CELL_COUNT: usize = 31;
const MIDDLE_HOP_INDEX: u8 = 1;

/// Runs have about the length of a turn, and do not start where a keystream does.
pub fn measure_layer() -> Result<f64> {
    let key = rand::random();
    let mut layer = Layer::new(MIDDLE_HOP_INDEX, Cipher::detect_fastest(), &key, &key);
    let mut plaintext = [[0; CELL_SIZE]; BATCH_CELL_COUNT];
    plaintext.iter_mut().for_each(|cell| rand::fill(&mut cell[..]));
    let (mut cells, start, mut byte_count) = (plaintext, Instant::now(), 0);
    while start.elapsed() < RUN_DURATION {
        layer.encrypt_cells(Lane::Bulk, &mut cells);
        layer.decrypt_cells(Lane::Bulk, &mut cells);
        byte_count += 2 * size_of_val(&cells);
    }
    let duration = start.elapsed();
    ensure!(cells == plaintext, "the opened cells differ from the plaintext");
    Ok(compute_cost_per_kibibyte(duration, byte_count))
}
