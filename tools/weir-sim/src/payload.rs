//! Pseudo-random payload, addressed by stream offset. The load generator uses it too.
//!
//! Each block of a stream is a slice of one shared table, so sending needs no buffer and verifying is a `memcmp`.

use std::sync::LazyLock;

use rand::{Rng, RngExt};

const BLOCK_SIZE: u64 = 128 * 1024;
/// Prime, so that a nonzero stride visits every start index: no block repeats within 32 GiB of a stream.
const START_COUNT: u64 = 262_139;

static TABLE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    (0..(START_COUNT + BLOCK_SIZE).div_ceil(8)).flat_map(|index| hash_pair(0, index).to_le_bytes()).collect()
});

/// Hashes two integers with the SplitMix64 finalizer. Bijective in either argument.
pub fn hash_pair(first: u64, second: u64) -> u64 {
    let mix = |value: u64| {
        let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    };
    mix(mix(first) ^ second)
}

/// The expected content of one direction of one stream.
#[derive(Clone, Copy, Debug)]
pub struct Payload {
    first_start: u64,
    stride: u64,
}

impl Payload {
    pub fn new(key: u64) -> Self {
        Self { first_start: hash_pair(key, 0) % START_COUNT, stride: 1 + hash_pair(key, 1) % (START_COUNT - 1) }
    }

    pub(crate) fn generate(rng: &mut impl Rng) -> Self {
        Self { first_start: rng.random_range(0..START_COUNT), stride: rng.random_range(1..START_COUNT) }
    }

    /// Returns the bytes at `offset`, up to `max_length` or the end of the block.
    pub fn get_slice(&self, offset: u64, max_length: u64) -> &'static [u8] {
        let (block_index, block_offset) = (offset / BLOCK_SIZE, offset % BLOCK_SIZE);
        let start = (self.first_start + block_index % START_COUNT * self.stride) % START_COUNT + block_offset;
        &TABLE[start as usize..][..max_length.min(BLOCK_SIZE - block_offset) as usize]
    }

    /// Returns the length of the longest prefix of `bytes` that equals the payload at `offset`.
    pub fn count_matching_bytes(&self, offset: u64, bytes: &[u8]) -> usize {
        let mut count = 0;
        while count < bytes.len() {
            let expected = self.get_slice(offset + count as u64, (bytes.len() - count) as u64);
            let actual = &bytes[count..][..expected.len()];
            if actual != expected {
                return count + actual.iter().zip(expected).take_while(|(left, right)| left == right).count();
            }
            count += expected.len();
        }
        count
    }
}
