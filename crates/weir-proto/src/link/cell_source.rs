//! The interface through which a link pulls cells from its node.

use crate::{
    Instant,
    wire::{CpuLoad, Lane, Payload},
};

/// Produces a circuit's cells when its link has room for them, so that scheduling decisions are made late.
pub(crate) trait CellSource<T> {
    /// Fills the start of `cells`, which is not empty. The link asks again if it has room left.
    fn write_cells(&mut self, now: Instant, circuit: T, lane: Lane, cells: &mut [Payload]) -> Fill;

    /// Returns the mark on the latest cells that a relay has received for this side of the circuit.
    fn get_upstream_load(&self, _circuit: T) -> CpuLoad {
        CpuLoad::Normal
    }
}

/// What a node did when it was asked for cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fill {
    pub cell_count: usize,
    /// It may be true only if `cell_count` is not 0.
    pub has_more: bool,
}

impl Fill {
    pub const NOTHING: Self = Self { cell_count: 0, has_more: false };
}
