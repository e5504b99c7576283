//! One onion layer, with the cipher that this CPU would negotiate and a key that is in the cache.

use std::time::Instant;

use anyhow::{Result, ensure};
use weir_proto::{
    onion::{Cipher, Layer},
    wire::{CELL_SIZE, Lane, get_body_mut},
};

use crate::{RUN_DURATION, compute_cost_per_kibibyte};

const BATCH_CELL_COUNT: usize = 32;
const MIDDLE_HOP_INDEX: u8 = 1;

/// Returns the mean of seal and open, because a relay does one of the two to each cell.
pub fn measure_layer() -> Result<f64> {
    let key = rand::random();
    let mut layer = Layer::new(MIDDLE_HOP_INDEX, Cipher::detect_fastest(), &key, &key);
    let mut plaintext = [[0; CELL_SIZE]; BATCH_CELL_COUNT];
    plaintext.iter_mut().for_each(|cell| rand::fill(get_body_mut(cell)));
    let (mut cells, start, mut byte_count) = (plaintext, Instant::now(), 0);
    while start.elapsed() < RUN_DURATION {
        cells.iter_mut().for_each(|cell| layer.seal(Lane::Bulk, cell));
        cells.iter_mut().try_for_each(|cell| layer.open(Lane::Bulk, cell))?;
        byte_count += 2 * size_of_val(&cells);
    }
    let duration = start.elapsed();
    ensure!(cells == plaintext, "the opened cells differ from the plaintext");
    Ok(compute_cost_per_kibibyte(duration, byte_count))
}
