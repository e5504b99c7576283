//! The cells that wait in a relay, stored in blocks of consecutive cells.
//!
//! The queue before a bottleneck holds megabytes, so its cells leave the cache. A block costs one address translation
//! and one buffer where single cells cost one each, and the hardware prefetches it. A block has no unused space, and
//! its credit is returned when its last cell leaves, so credit still covers all memory.

use crate::{
    scheduler::QUANTUM,
    small_queue::SmallQueue,
    wire::{CELL_SIZE, Payload},
};

/// One turn of the scheduler.
const MAX_BLOCK_LENGTH: usize = QUANTUM as usize;
/// A short queue stores blocks of this length, so that a lane with a small window gets its credit back without delay.
const SHORT_BLOCK_LENGTH: usize = MAX_BLOCK_LENGTH / 4;
/// How much of the next block is loaded ahead. The hardware follows from there.
const PREFETCH_SIZE: usize = 1 << 10;
/// Enough for a few batches. More would keep memory after a peak.
const MAX_SPARE_CELL_COUNT: usize = (2 << 20) / CELL_SIZE;

type Block = Box<[Payload]>;

#[derive(Default)]
pub(super) struct CellQueue {
    blocks: SmallQueue<Block>,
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

    pub fn has_several_blocks(&self) -> bool {
        self.blocks.len() > 1
    }

    /// Returns whether some capacity remains.
    pub fn release_unused_capacity(&mut self) -> bool {
        self.blocks.release_unused_capacity()
    }

    pub fn push_cells(&mut self, mut payloads: &[Payload], pool: &mut BlockPool) {
        while !payloads.is_empty() {
            let length = self.len().clamp(SHORT_BLOCK_LENGTH, MAX_BLOCK_LENGTH).min(payloads.len());
            self.blocks.push_back(pool.copy_to_block(&payloads[..length]));
            self.cell_count += length as u32;
            payloads = &payloads[length..];
        }
    }

    /// Copies cells to the start of `output`. Returns how many it has copied, and how many that has freed.
    pub fn pop_cells(&mut self, output: &mut [Payload], pool: &mut BlockPool) -> (usize, usize) {
        let (mut copied_count, mut freed_count) = (0, 0);
        while copied_count < output.len()
            && let Some(block) = self.blocks.front()
        {
            self.blocks.second().into_iter().for_each(|next| prefetch_block(next));
            let count = copy_cells(&mut output[copied_count..], &block[self.sent_count.into()..]);
            (copied_count, self.sent_count) = (copied_count + count, self.sent_count + count as u8);
            if block.len() == self.sent_count.into()
                && let Some(block) = self.blocks.pop_front()
            {
                (freed_count, self.sent_count) = (freed_count + block.len(), 0);
                pool.recycle_block(block);
            }
        }
        self.cell_count -= freed_count as u32;
        (copied_count, freed_count)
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
            prefetch_block(next);
        }
        copy_cells(&mut block, payloads);
        block
    }

    fn recycle_block(&mut self, block: Block) {
        if self.cell_count + block.len() <= MAX_SPARE_CELL_COUNT {
            self.cell_count += block.len();
            self.blocks[block.len() - 1].push(block);
        }
    }
}

/// Returns the number of cells copied. One large copy would use `rep movsb`, which some CPUs run 15 times slower at
/// some alignments.
fn copy_cells(destination: &mut [Payload], source: &[Payload]) -> usize {
    const PIECE_LENGTH: usize = (1 << 10) / CELL_SIZE;
    let count = destination.len().min(source.len());
    for (destination, source) in destination[..count].chunks_mut(PIECE_LENGTH).zip(source[..count].chunks(PIECE_LENGTH))
    {
        std::hint::black_box(destination).copy_from_slice(source);
    }
    count
}

/// Starts loading `block`, so that its cache misses overlap the work on the previous one.
fn prefetch_block(block: &[Payload]) {
    #[cfg(target_arch = "x86_64")]
    for line in block.as_flattened().chunks(64).take(PREFETCH_SIZE / 64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no effect on the program's state, and every x86-64 CPU has it.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(line.as_ptr().cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (block, PREFETCH_SIZE);
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #![proptest_config(crate::create_property_config(100))]

        #[test]
        fn cells_leave_in_order_and_are_counted_until_their_memory_is_freed(steps in vec((0..64usize, 0..64usize), 200)) {
            let (mut queue, mut pool) = (CellQueue::default(), BlockPool::default());
            let (mut expected, mut pushed_count, mut freed_count) = (VecDeque::new(), 0, 0);
            for (push_count, pop_count) in steps.into_iter().chain([(0, 64 * 200)]) {
                let payloads: Vec<_> = (0..push_count).map(|index| [(pushed_count + index) as u8; CELL_SIZE]).collect();
                queue.push_cells(&payloads, &mut pool);
                expected.extend(payloads);
                pushed_count += push_count;
                let mut output = vec![[0; CELL_SIZE]; pop_count];
                let (copied_count, newly_freed_count) = queue.pop_cells(&mut output, &mut pool);
                prop_assert!(expected.drain(..pop_count.min(expected.len())).eq(output.drain(..copied_count)));
                freed_count += newly_freed_count;
                let mut allocated_count = 0;
                for _ in 0..queue.blocks.len() {
                    let block = queue.blocks.pop_front().unwrap();
                    allocated_count += block.len();
                    queue.blocks.push_back(block);
                }
                prop_assert_eq!([queue.len(), pushed_count - freed_count], [allocated_count; 2]);
                prop_assert_eq!(queue.is_empty(), expected.is_empty());
                prop_assert_eq!(pool.cell_count, pool.blocks.iter().flatten().map(|block| block.len()).sum::<usize>());
                prop_assert!(pool.cell_count <= MAX_SPARE_CELL_COUNT);
            }
        }
    }
}
