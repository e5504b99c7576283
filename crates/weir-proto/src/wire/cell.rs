//! The fixed-size cell: a header, one tag slot per hop, and a body.

use serde::{Deserialize, Serialize};

pub const CELL_SIZE: usize = 1024;
pub const HEADER_SIZE: usize = 4;
pub const TAG_SIZE: usize = 16;
/// Three relays and the connector.
pub const HOP_COUNT: usize = 4;
pub const PAYLOAD_SIZE: usize = CELL_SIZE - HEADER_SIZE;
pub const BODY_SIZE: usize = PAYLOAD_SIZE - HOP_COUNT * TAG_SIZE;

/// The tag slots and the body.
pub type Payload = [u8; PAYLOAD_SIZE];

pub fn get_body(payload: &Payload) -> &[u8] {
    &payload[HOP_COUNT * TAG_SIZE..]
}

pub fn get_body_mut(payload: &mut Payload) -> &mut [u8] {
    &mut payload[HOP_COUNT * TAG_SIZE..]
}

/// Local to a link. The dialer's ids are odd and the listener's even.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CircuitId(pub u32);

impl CircuitId {
    pub const MAX: Self = Self((1 << 29) - 1);
}

/// A circuit has two lanes in each direction, each with its own queue, credit and cell counter, so that a keystroke
/// never waits behind its own user's download.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    Interactive,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Interactive, Self::Bulk];
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CellHeader {
    pub circuit: CircuitId,
    pub lane: Lane,
    /// The cell occupies its lane's reserved floor instead of spending link credit.
    pub uses_floor: bool,
}

const CELL_BIT: u32 = 1 << 31;
const BULK_BIT: u32 = 1 << 30;
const FLOOR_BIT: u32 = 1 << 29;

impl CellHeader {
    pub fn encode(self) -> [u8; HEADER_SIZE] {
        let lane_bit = if self.lane == Lane::Bulk { BULK_BIT } else { 0 };
        let floor_bit = if self.uses_floor { FLOOR_BIT } else { 0 };
        (CELL_BIT | lane_bit | floor_bit | self.circuit.0).to_be_bytes()
    }

    pub fn decode(bytes: [u8; HEADER_SIZE]) -> Self {
        let word = u32::from_be_bytes(bytes);
        Self {
            circuit: CircuitId(word & CircuitId::MAX.0),
            lane: if word & BULK_BIT == 0 { Lane::Interactive } else { Lane::Bulk },
            uses_floor: word & FLOOR_BIT != 0,
        }
    }
}
