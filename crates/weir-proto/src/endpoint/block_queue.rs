//! A byte queue whose memory follows its length. A ring would be copied as it grows, and would keep its peak size in
//! every session that has carried a transfer. `journal/packet-cost.md` has the measurements.

use std::collections::VecDeque;

const BLOCK_SIZE: usize = 16 << 10;
/// An empty queue keeps this much capacity, so that a keystroke allocates nothing.
const MAX_SPARE_SIZE: usize = 512;

#[derive(Debug, Default)]
pub(super) struct BlockQueue {
    /// Each has `BLOCK_SIZE` bytes.
    full_blocks: VecDeque<Vec<u8>>,
    last_block: Vec<u8>,
    /// How many bytes of the first block have been removed.
    start: usize,
}

impl BlockQueue {
    pub fn len(&self) -> usize {
        self.full_blocks.len() * BLOCK_SIZE + self.last_block.len() - self.start
    }

    pub fn extend(&mut self, mut data: &[u8]) {
        while !data.is_empty() {
            if self.last_block.len() == BLOCK_SIZE {
                self.full_blocks.push_back(std::mem::replace(&mut self.last_block, Vec::with_capacity(BLOCK_SIZE)));
            }
            let length = self.last_block.len();
            let (part, rest) = data.split_at(data.len().min(BLOCK_SIZE - length));
            self.last_block.reserve_exact((length + part.len()).next_power_of_two() - length);
            self.last_block.extend_from_slice(part);
            data = rest;
        }
    }

    /// Fills `output` with the bytes from `offset` on.
    pub fn copy_range(&self, offset: usize, mut output: &mut [u8]) {
        assert!(
            offset + output.len() <= self.len(),
            "offset {offset} is too close to the end for {} bytes",
            output.len()
        );
        let mut position = self.start + offset;
        while !output.is_empty() {
            let bytes =
                &self.full_blocks.get(position / BLOCK_SIZE).unwrap_or(&self.last_block)[position % BLOCK_SIZE..];
            let (part, rest) = output.split_at_mut(output.len().min(bytes.len()));
            part.copy_from_slice(&bytes[..part.len()]);
            (position, output) = (position + part.len(), rest);
        }
    }

    pub fn remove_front(&mut self, byte_count: usize) {
        assert!(byte_count <= self.len(), "byte_count {byte_count} exceeds the length");
        self.start += byte_count;
        while self.start >= BLOCK_SIZE && self.full_blocks.pop_front().is_some() {
            self.start -= BLOCK_SIZE;
        }
        // At least as many bytes have been removed as are moved.
        if self.full_blocks.is_empty() && self.start >= self.len() {
            self.last_block.drain(..std::mem::take(&mut self.start));
            if self.last_block.is_empty() && self.last_block.capacity() > MAX_SPARE_SIZE {
                *self = Self::default();
            } else if self.last_block.capacity() > MAX_SPARE_SIZE.max(4 * self.last_block.len()) {
                self.trim();
            }
        }
    }

    /// Frees the spare capacity.
    pub fn trim(&mut self) {
        self.full_blocks.shrink_to_fit();
        self.last_block.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #![proptest_config(crate::create_property_config(100))]

        #[test]
        fn contents_match_a_vector_and_memory_follows_the_length(
            steps in vec((0..5, prop_oneof![0..100usize, 0..3 * BLOCK_SIZE, Just(BLOCK_SIZE)]), 1..40),
        ) {
            let (mut queue, mut expected) = (BlockQueue::default(), Vec::new());
            let mut source = (0..251).cycle();
            for (operation, size) in steps {
                match operation {
                    0 | 1 => {
                        let data: Vec<u8> = source.by_ref().take(size).collect();
                        queue.extend(&data);
                        expected.extend(data);
                    }
                    2 => queue.trim(),
                    _ => queue.remove_front(expected.drain(..size.min(expected.len())).count()),
                }
                for offset in [0, expected.len() / 3] {
                    let mut actual = vec![0; queue.len() - offset];
                    queue.copy_range(offset, &mut actual);
                    prop_assert!(actual == expected[offset..]);
                }
                let capacity: usize = queue.full_blocks.iter().chain([&queue.last_block]).map(Vec::capacity).sum();
                let max_capacity = if expected.is_empty() { MAX_SPARE_SIZE } else { expected.len() + 2 * BLOCK_SIZE };
                prop_assert!(capacity <= max_capacity, "capacity {capacity} for {} bytes", expected.len());
            }
        }
    }
}
