//! A chunk: consecutive cells of one lane that carry one body between the endpoints. Relays do not see its boundaries.
//!
//! ```text
//! first cell     tag | number of further cells | body...
//! further cells  ...body | tag
//! ```
//!
//! The first cell has a tag of its own, so a receiver never waits for cells on the word of an unauthenticated count.

use super::{CELL_SIZE, Payload};

pub const TAG_SIZE: usize = 16;
/// Larger chunks would save under 1% more, and take longer to complete on a slow link.
pub const MAX_CHUNK_LENGTH: usize = 16;
pub(crate) const CHUNK_HEADER_SIZE: usize = TAG_SIZE + 1;
/// A link may have room for only one cell, so every message between the endpoints must fit in this.
pub const MIN_BODY_SIZE: usize = get_body_size(1);
pub const MAX_BODY_SIZE: usize = get_body_size(MAX_CHUNK_LENGTH);

/// Returns the size of the body of a chunk of `cell_count` cells, which must be at least 1.
pub const fn get_body_size(cell_count: usize) -> usize {
    cell_count * CELL_SIZE - CHUNK_HEADER_SIZE - if cell_count > 1 { TAG_SIZE } else { 0 }
}

/// Returns the number of cells in the shortest chunk whose body holds `body_size` bytes.
pub const fn count_chunk_cells(body_size: usize) -> usize {
    if body_size <= MIN_BODY_SIZE { 1 } else { (body_size + CHUNK_HEADER_SIZE + TAG_SIZE).div_ceil(CELL_SIZE) }
}

/// Returns the body of the longest chunk that starts `cells`, which must not be empty.
pub fn get_body_mut(cells: &mut [Payload]) -> &mut [u8] {
    let body_size = get_body_size(cells.len().min(MAX_CHUNK_LENGTH));
    &mut cells.as_flattened_mut()[CHUNK_HEADER_SIZE..][..body_size]
}
