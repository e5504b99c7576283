//! The buffer that sockets are read into and written from.

use std::cell::RefCell;

/// One system call moves up to this much. Larger calls save little, and leave the second-level cache.
pub const SCRATCH_SIZE: usize = 272 << 10;

thread_local! {
    /// Per thread, so that an idle socket holds no buffer and thousands of clients in one process share one.
    static SCRATCH: RefCell<Box<[u8]>> = RefCell::new(vec![0; SCRATCH_SIZE].into());
}

/// Calls must not nest.
pub fn with_scratch<R>(operation: impl FnOnce(&mut [u8]) -> R) -> R {
    SCRATCH.with_borrow_mut(|scratch| operation(scratch))
}
