//! The link frame that carries a run: consecutive cells of one lane, behind one header with the hop-local fields.

use super::{CELL_SIZE, Capabilities, CircuitId, Lane, MAX_RECORD_SIZE, Payload};

pub const RUN_HEADER_SIZE: usize = 6;
pub const MAX_RUN_LENGTH: usize = (MAX_RECORD_SIZE - RUN_HEADER_SIZE) / CELL_SIZE;

/// Distinguishes a run from a control frame, whose length prefix never has this bit.
pub(super) const RUN_BIT: u8 = 0x80;
/// Replaces the cell count for one cell on the floor. It differs from every count in at least two bits.
const FLOOR_CODE: u8 = 0xc0;
const _: () = assert!(MAX_RUN_LENGTH < 64);

const LANE_MASK: u8 = 0x03;
/// Both bits are set or neither is, so that one flipped bit makes the header invalid.
const DEFERRABLE_MASK: u8 = 0x0c;
const LOAD_MASK: u8 = 0x70;

/// How busy a node's CPU is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum CpuLoad {
    #[default]
    Normal,
    /// Paced cells wait for it.
    Saturated,
    /// Interactive cells wait for a few milliseconds, so connectors admit fewer streams.
    Congested,
    /// Interactive cells wait long enough to look like a failure.
    Overloaded,
}

impl CpuLoad {
    pub const ALL: [Self; 4] = [Self::Normal, Self::Saturated, Self::Congested, Self::Overloaded];

    /// Returns its bits of a run's first byte. Any two codes differ in two bits.
    fn get_code(self) -> u8 {
        match self {
            Self::Normal => 0,
            Self::Saturated => 0x30,
            Self::Congested => 0x60,
            Self::Overloaded => 0x50,
        }
    }

    /// Returns the mark for a peer with `capabilities`.
    pub(crate) fn limit_to(self, capabilities: Capabilities) -> Self {
        if self == Self::Congested && !capabilities.has_congested_mark { Self::Saturated } else { self }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RunHeader {
    pub circuit: CircuitId,
    pub lane: Lane,
    /// The run is one cell, which occupies its lane's reserved floor instead of spending link credit.
    pub uses_floor: bool,
    /// The highest load among the relays and the connector that the circuit's latest cells have passed.
    pub load: CpuLoad,
    /// More bulk cells follow, so a relay may hold these until it writes to their link anyway.
    pub is_deferrable: bool,
}

impl RunHeader {
    pub fn new(circuit: CircuitId, lane: Lane, uses_floor: bool) -> Self {
        Self { circuit, lane, uses_floor, load: CpuLoad::Normal, is_deferrable: false }
    }

    pub(super) fn encode(self, cell_count: usize) -> [u8; RUN_HEADER_SIZE] {
        debug_assert!((1..=if self.uses_floor { 1 } else { MAX_RUN_LENGTH }).contains(&cell_count));
        let mut bytes = [RUN_BIT | self.load.get_code() | self.lane as u8; _];
        bytes[0] |= if self.is_deferrable { DEFERRABLE_MASK } else { 0 };
        bytes[1] = if self.uses_floor { FLOOR_CODE } else { cell_count as u8 };
        bytes[2..].copy_from_slice(&self.circuit.0.to_be_bytes());
        bytes
    }

    /// Returns the header and the number of cells that follow it.
    pub(super) fn decode([first, code, id @ ..]: [u8; RUN_HEADER_SIZE]) -> Option<(Self, usize)> {
        let uses_floor = code == FLOOR_CODE;
        let cell_count = if uses_floor { 1 } else { usize::from(code) };
        let lane = *Lane::ALL.get(usize::from(first & LANE_MASK))?;
        let load = CpuLoad::ALL.into_iter().find(|&load| load.get_code() == first & LOAD_MASK)?;
        let is_deferrable =
            [false, true].into_iter().find(|&it| u8::from(it) * DEFERRABLE_MASK == first & DEFERRABLE_MASK)?;
        let header = Self { circuit: CircuitId(u32::from_be_bytes(id)), lane, uses_floor, load, is_deferrable };
        (1..=MAX_RUN_LENGTH).contains(&cell_count).then_some((header, cell_count))
    }

    /// Encodes each of `cells` as a run of its own.
    pub fn encode_runs(self, cells: &[Payload]) -> Vec<u8> {
        cells.iter().flat_map(|cell| self.encode(1).into_iter().chain(*cell)).collect()
    }
}
