//! Pseudo-random stream contents, addressed by offset.

use std::sync::LazyLock;

use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

const BLOCK_SIZE: u64 = 64 << 10;
/// Prime, so that a nonzero stride visits every start index and no block repeats within 4 GiB.
const START_COUNT: u64 = 65_521;

static TABLE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut table = vec![0; (START_COUNT + BLOCK_SIZE) as usize];
    StdRng::seed_from_u64(0).fill_bytes(&mut table);
    table
});

/// The contents of one direction of one stream. Each block is a slice of a shared table.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Payload {
    first_start: u64,
    stride: u64,
}

impl Payload {
    pub fn generate(rng: &mut impl Rng) -> Self {
        Self { first_start: rng.random_range(0..START_COUNT), stride: rng.random_range(1..START_COUNT) }
    }

    /// Returns the bytes at `offset`, up to `max_length` or the end of the block.
    pub fn get_slice(&self, offset: u64, max_length: u64) -> &'static [u8] {
        let start = (self.first_start + offset / BLOCK_SIZE * self.stride) % START_COUNT + offset % BLOCK_SIZE;
        &TABLE[start as usize..][..max_length.min(BLOCK_SIZE - offset % BLOCK_SIZE) as usize]
    }
}
