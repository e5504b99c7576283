//! The fixed-size cell: one tag slot per hop, and a body. It has no header, so the layers cover every bit.

use serde::{Deserialize, Serialize};

pub const CELL_SIZE: usize = 1024;
pub const TAG_SIZE: usize = 16;
/// Three relays and the connector.
pub const HOP_COUNT: usize = 4;
pub const BODY_SIZE: usize = CELL_SIZE - HOP_COUNT * TAG_SIZE;

/// The bytes of one cell.
pub type Payload = [u8; CELL_SIZE];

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
    pub const MAX: Self = Self((1 << 31) - 1);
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
