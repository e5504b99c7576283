//! The cells that wait in a relay, stored in blocks of consecutive cells.
//!
//! The queue before a bottleneck holds megabytes, so its cells leave the cache. A block costs one address translation
//! and one buffer where single cells cost one each, and the hardware prefetches it. A block has no unused space, and
//! its credit is returned when its last cell leaves, so credit still covers all memory.

use std::collections::VecDeque;

use crate::wire::Payload;

/// One turn of the scheduler.
const MAX_BLOCK_LENGTH: usize = 8;
/// A shorter queue stores single cells, so that a lane with a small window gets its credit back without delay.
const MIN_LENGTH_FOR_BLOCKS: usize = 2 * MAX_BLOCK_LENGTH;
/// Enough for a few batches. More would keep memory after a peak.
const MAX_SPARE_CELL_COUNT: usize = 2048;

type Block = Box<[Payload]>;

#[derive(Default)]
pub(super) struct CellQueue {
    blocks: VecDeque<Block>,
    /// Includes the cells of the first block that have been sent.
    cell_count: u32,
    sent_count: u8,
}

impl CellQueue {
    /// The number of cells in memory.
    pub fn len(&self) -> usize {
        self.cell_count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.cell_count == 0
    }

    pub fn capacity(&self) -> usize {
        self.blocks.capacity()
    }

    pub fn release_unused_capacity(&mut self) {
        self.blocks.shrink_to(2 * self.blocks.len());
    }

    pub fn push_cells(&mut self, mut payloads: &[Payload], pool: &mut BlockPool) {
        while !payloads.is_empty() {
            let length = if self.len() < MIN_LENGTH_FOR_BLOCKS { 1 } else { payloads.len().min(MAX_BLOCK_LENGTH) };
            self.blocks.push_back(pool.copy_to_block(&payloads[..length]));
            self.cell_count += length as u32;
            payloads = &payloads[length..];
        }
    }

    /// Copies the next cell to `payload`. Returns how many cells that has freed, or `None` if the queue is empty.
    pub fn pop_cell(&mut self, payload: &mut Payload, pool: &mut BlockPool) -> Option<usize> {
        let block = self.blocks.front()?;
        let (index, length) = (usize::from(self.sent_count), block.len());
        *payload = block[index];
        if let Some(next) = block.get(index + 1).or_else(|| self.blocks.get(1)?.first()) {
            prefetch_cell(next);
        }
        if index + 1 < length {
            self.sent_count += 1;
            return Some(0);
        }
        (self.sent_count, self.cell_count) = (0, self.cell_count - length as u32);
        pool.recycle_block(self.blocks.pop_front()?);
        Some(length)
    }
}

/// Spare blocks by length. They are used last in, first out, so that cells go to memory that is still in the cache.
#[derive(Default)]
pub(super) struct BlockPool {
    blocks: [Vec<Block>; MAX_BLOCK_LENGTH],
    cell_count: usize,
}

impl BlockPool {
    fn copy_to_block(&mut self, payloads: &[Payload]) -> Block {
        let Some(mut block) = self.blocks[payloads.len() - 1].pop() else {
            if self.cell_count + payloads.len() > MAX_SPARE_CELL_COUNT {
                // Blocks of other lengths fill the pool, and must make room for this length.
                let evicted = self.blocks.iter_mut().max_by_key(|blocks| blocks.len()).and_then(Vec::pop);
                self.cell_count -= evicted.map_or(0, |block| block.len());
            }
            return payloads.into();
        };
        self.cell_count -= block.len();
        if let Some(next) = self.blocks[payloads.len() - 1].last() {
            prefetch_cell(&next[0]);
        }
        // One large copy would use `rep movsb`, which some CPUs run 15 times slower at some alignments.
        for (destination, source) in block.iter_mut().zip(payloads) {
            *std::hint::black_box(destination) = *source;
        }
        block
    }

    fn recycle_block(&mut self, block: Block) {
        if self.cell_count + block.len() <= MAX_SPARE_CELL_COUNT {
            self.cell_count += block.len();
            self.blocks[block.len() - 1].push(block);
        }
    }
}

/// Starts loading `payload`, so that its cache misses overlap the work on the previous cell.
fn prefetch_cell(payload: &Payload) {
    #[cfg(target_arch = "x86_64")]
    for line in payload.chunks(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no effect on the program's state, and every x86-64 CPU has it.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(line.as_ptr().cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = payload;
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::wire::CELL_SIZE;

    proptest! {
        #![proptest_config(crate::create_property_config(100))]

        #[test]
        fn cells_leave_in_order_and_are_counted_until_their_memory_is_freed(steps in vec((0..16usize, 0..16usize), 200)) {
            let (mut queue, mut pool) = (CellQueue::default(), BlockPool::default());
            let (mut expected, mut pushed_count, mut freed_count) = (VecDeque::new(), 0, 0);
            for (push_count, pop_count) in steps.into_iter().chain([(0, 16 * 200)]) {
                let payloads: Vec<_> = (0..push_count).map(|index| [(pushed_count + index) as u8; CELL_SIZE]).collect();
                queue.push_cells(&payloads, &mut pool);
                expected.extend(payloads);
                pushed_count += push_count;
                for _ in 0..pop_count {
                    let mut payload = [0; CELL_SIZE];
                    let result = queue.pop_cell(&mut payload, &mut pool);
                    prop_assert_eq!(result.map(|_| payload), expected.pop_front());
                    freed_count += result.unwrap_or(0);
                }
                let allocated_count: usize = queue.blocks.iter().map(|block| block.len()).sum();
                prop_assert_eq!([queue.len(), pushed_count - freed_count], [allocated_count; 2]);
                prop_assert_eq!(queue.is_empty(), expected.is_empty());
                prop_assert_eq!(pool.cell_count, pool.blocks.iter().flatten().map(|block| block.len()).sum::<usize>());
                prop_assert!(pool.cell_count <= MAX_SPARE_CELL_COUNT);
            }
        }
    }
}
