//! The fixed-size cell. It has no header, so the layers cover every bit.

use serde::{Deserialize, Serialize};

/// Holds a keystroke with its acknowledgement. `journal/cell-format.md` compares other sizes.
pub const CELL_SIZE: usize = 256;
/// Three relays and the connector.
pub const HOP_COUNT: usize = 4;
/// The last hop is the connector.
pub const PATH_RELAY_COUNT: usize = HOP_COUNT - 1;

/// The bytes of one cell.
pub type Payload = [u8; CELL_SIZE];

/// Local to a link. The dialer's ids are odd and the listener's even.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CircuitId(pub u32);

impl CircuitId {
    pub const MAX: Self = Self((1 << 31) - 1);
}

/// A circuit has three lanes in each direction, each with its own queue, credit and cell counter, so that neither a
/// keystroke nor a short reply waits behind its own user's download.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    Interactive,
    /// The first part of a transfer. It goes before its circuit's bulk lane, within the share that the two have together.
    Short,
    Bulk,
}

impl Lane {
    /// In order of priority.
    pub const ALL: [Self; 3] = [Self::Interactive, Self::Short, Self::Bulk];
}
